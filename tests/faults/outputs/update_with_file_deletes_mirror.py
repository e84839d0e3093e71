"""`cep get VERSION DIRECTORY/FILE --output MIRROR --update` deletes the mirror of another directory, and exits with 0.

The mirror's version has been removed, so it is the last copy. Expected: status 2 and an unchanged mirror, as for the
request of that other directory. CONTROL=1 requests the directory in place of its file.
"""

import shutil

from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

NAMES = ["ocean/day-1.nc", "ocean/day-2.nc", "ocean/day-3.nc", "ice/day-1.nc"]


def find_violations():
    with start_cluster() as cluster:
        sources = [cluster.create_directory() for _ in range(2)]
        for source in sources:
            for name in NAMES:
                (source / name).parent.mkdir(exist_ok=True)
                (source / name).write_text(f"{source}/{name}")
        earlier, later = map(cluster.create_version, sources)
        mirror = cluster.create_directory() / "mirror"
        cluster.run_command("get", earlier, "ocean", "--output", mirror, "--update")
        cluster.run_command("rm", earlier)
        shutil.rmtree(sources[0])
        assert len(list(mirror.iterdir())) == 3
        path = "ice" if IS_CONTROL else "ice/day-1.nc"
        result = cluster.run_command("get", later, path, "--output", mirror, "--update", check=False)
        if not (mirror / "day-2.nc").exists():
            entries = sorted(entry.name for entry in mirror.parent.iterdir())
            yield f"status {result.returncode}; mirror is a file: {mirror.is_file()}; entries {entries}; {result.stderr!r}"
        else:
            assert result.returncode == 2, result.stderr


run_reproduction(find_violations)
