"""The operations that confirm something as durable, each with the checks of its result.

An instance prepares a dataset of its own. Its sources are unsynced files on the disks of the nodes, and its output is on
the disk `worker`. A check raises `ViolationError`.
"""

import json
import os
import shutil

from harness.recorder import MIB, generate_bytes, run_shell, wait_until

NODES = ["node-0", "node-1", "node-2"]


class ViolationError(Exception):
    """A promise is broken."""


def require(is_kept, description):
    if not is_kept:
        raise ViolationError(description)


def read_path(path):
    """Return the content of a file, the files of a directory by their names, or `None`."""
    if path.is_dir():
        return {str(x.relative_to(path)): x.read_bytes() for x in path.rglob("*") if x.is_file()}
    return path.read_bytes() if path.exists() else None


def write_files(directory, files):
    for name, content in files.items():
        if read_path(directory / name) != content:
            (directory / name).parent.mkdir(parents=True, exist_ok=True)
            (directory / name).write_bytes(content)


def generate_files(seed, **lengths):
    return {name.replace("_", "/"): generate_bytes(length, f"{seed} {name}") for name, length in lengths.items()}


class Operation:
    lengths = {"a": 300_000, "s_b": 70_001, "s_t_c": 9}

    def __init__(self, cluster, index):
        self.cluster, self.dataset = cluster, f"data{index}"
        self.version, self.next_version = f"{self.dataset}@v1", f"{self.dataset}@v2"
        self.source, self.other_source = (cluster.directory / node / self.dataset for node in NODES[:2])
        self.output = cluster.directory / "worker" / self.dataset / "output"
        self.files = generate_files(index, **self.lengths)
        self.prepare()

    def prepare(self):
        self.run_command(*self.build_publication(self.version, self.source, self.files))
        self.run_command("seal", self.version)

    def build_command(self):
        """Return the arguments of the operation. It is called again for each repetition."""
        raise NotImplementedError

    def is_confirmed(self):
        """Return whether the work has ended that follows a successful command."""
        return True

    def check_interrupted(self):
        """Check the state after a power loss during the operation."""

    def check_confirmed(self):
        """Check the state after a power loss that has followed the operation."""
        self.check_version(self.version, self.files)

    def run_command(self, *arguments):
        result = self.cluster.run_command(*arguments, check=False)
        require(not result.returncode, f"cep {arguments[0]} exits with {result.returncode}: {result.stderr[-400:]}")
        return result.stdout

    def run_json(self, *arguments):
        return json.loads(self.run_command(*arguments, "--json").splitlines()[-1])

    def build_publication(self, version, source, files, *options):
        write_files(source, files)
        return ["publish", version, source, "--as=d", "--node", source.parent, *options]

    def check_download(self, version, expected, *arguments):
        output = self.cluster.directory / "check"
        run_shell(f"rm -rf {output} {output}.*")
        self.run_command("get", version, *arguments, "-o", output, "--timeout=60s")
        require(read_path(output) == expected, f"{version} has other bytes")

    def check_version(self, version, files):
        self.run_command("scrub", version)
        self.check_download(version, files, "d")

    def check_copies(self, version, files):
        """Check that the pinned copies are intact and complete."""
        self.run_command("scrub", version)
        run_shell(f"rm -rf {self.source} {self.other_source}")
        self.check_download(version, files, "d")

    def remove_dataset(self):
        for version in (self.next_version, self.version):
            self.cluster.run_command("rm", version, "--delete-pinned-copies", check=False)
        run_shell(f"rm -rf {self.source} {self.other_source} {self.output.parent}")


class Publish(Operation):
    options = ()

    def prepare(self):
        pass

    def build_command(self):
        return self.build_publication(self.version, self.source, self.files, *self.options)

    def check_confirmed(self):
        self.run_command("seal", self.version)
        super().check_confirmed()


class PublishManyFiles(Publish):
    lengths = {f"s{index % 2}_f{index}": 700 + index for index in range(300)}


class PublishAppendable(Publish):
    options = ("--appendable",)

    def prepare(self):
        self.files["a"] = b"CDF\x01" + self.files["a"]

    def check_confirmed(self):
        super().check_confirmed()
        self.check_after_append()

    def check_after_append(self):
        with open(self.source / "a", "r+b") as file:
            os.pwrite(file.fileno(), b"another record count", 4)
            os.pwrite(file.fileno(), b"another record", len(self.files["a"]))
        self.check_version(self.version, self.files)


class Seal(Operation):
    def prepare(self):
        self.run_command(*self.build_publication(self.version, self.source, self.files))

    def build_command(self):
        return ["seal", self.version]


class SealAppendable(PublishAppendable):
    def prepare(self):
        super().prepare()
        self.run_command(*super().build_command())

    def build_command(self):
        return ["seal", self.version]

    def check_confirmed(self):
        self.check_after_append()


class PublishReplica(Operation):
    def build_command(self):
        write_files(self.other_source, {"piece": self.files["a"][1001:200_003]})
        options = ["--as=d/a", "--offset=1001", f"--file-size={len(self.files['a'])}", "--node", self.other_source.parent]
        return ["publish", self.version, self.other_source / "piece", *options]

    def check_confirmed(self):
        super().check_confirmed()
        shutil.rmtree(self.source)
        self.check_download(self.version, self.files["a"][1001:200_003], "d/a", "--range=1001:199002")


class ChildOperation(Operation):
    """The child replaces a file, adds one, removes one, and inherits `a`."""

    def prepare(self):
        super().prepare()
        self.new_files = generate_files(self.next_version, s_b=80_000, n=200_000)
        self.next_files = {"a": self.files["a"], **self.new_files}

    def build_child_publication(self):
        options = ["--parent", self.version, "--remove=d/s/t"]
        return self.build_publication(self.next_version, self.other_source, self.new_files, *options)

    def check_confirmed(self):
        super().check_confirmed()
        self.check_version(f"{self.dataset}@latest", self.next_files)


class PublishChild(ChildOperation):
    def build_command(self):
        return self.build_child_publication()

    def check_confirmed(self):
        self.run_command("seal", self.next_version)
        super().check_confirmed()


class SealChild(ChildOperation):
    def prepare(self):
        super().prepare()
        self.run_command(*self.build_child_publication())

    def build_command(self):
        return ["seal", self.next_version]


class RemoveParent(SealChild):
    def prepare(self):
        super().prepare()
        self.run_command("seal", self.next_version)
        self.run_command("replicate", self.version, "--copies=2")
        self.run_command("replicate", self.next_version, "--copies=2")

    def is_listed(self):
        return any(x["name"] == self.version for x in self.run_json("ls"))

    def build_command(self):
        return ["rm", self.version, "--delete-pinned-copies"] if self.is_listed() else ["ls"]

    def check_interrupted(self):
        self.check_version(self.next_version, self.next_files)

    def check_confirmed(self):
        require(not self.is_listed(), "the removed version is listed")
        self.check_copies(self.next_version, self.next_files)


class Replicate(Operation):
    def build_command(self):
        return ["replicate", self.version, "--copies=3"]

    def check_confirmed(self):
        require(not self.run_json(*self.build_command())["copied_bytes"], "confirmed copies are made again")
        self.check_copies(self.version, self.files)


class Drain(Operation):
    def build_command(self):
        return ["drain", NODES[0]]

    def check_confirmed(self):
        self.check_copies(self.version, self.files)

    def remove_dataset(self):
        super().remove_dataset()
        self.cluster.run_command("drain", NODES[0], "--cancel", check=False)


class RepairCopy(Operation):
    def build_command(self):
        return ["dataset", "set", self.dataset, "--copies=2"]

    def is_confirmed(self):
        versions = self.cluster.get_status().get("versions") or []
        return any(x["name"] == self.version and x["target_copies"] and x["below_target_bytes"] == 0 for x in versions)

    def check_confirmed(self):
        settings = {x["name"]: x["copies"] for x in self.run_json("dataset", "ls")}
        require(settings.get(self.dataset) == 2, f"the targets are {settings}")
        self.check_copies(self.version, self.files)


class RepairDeletion(RepairCopy):
    def prepare(self):
        super().prepare()
        wait_until(lambda: not self.count_pinned_files(), "deletion of earlier copies")
        self.run_command("dataset", "set", self.dataset, "--copies=3")
        wait_until(lambda: RepairCopy.is_confirmed(self), "third copy")

    def count_pinned_files(self):
        return sum(len(list((self.cluster.directory / node).glob("versions/*/*.data"))) for node in NODES)

    def is_confirmed(self):
        return self.count_pinned_files() < 2

    def check_interrupted(self):
        require(self.count_pinned_files(), "no pinned copy is left")


class GetTree(Operation):
    arguments, has_index = ("d",), False

    def prepare(self):
        super().prepare()
        self.requested_version, self.allowed_outputs = self.version, [None]
        self.expected = self.select_output(self.files)
        self.output.parent.mkdir()
        run_shell(f"sync --file-system {self.output.parent}")

    def select_output(self, files):
        return files

    def build_command(self):
        return ["get", self.requested_version, *self.arguments, "-o", self.output]

    def check_interrupted(self):
        require(read_path(self.output) in [self.expected, *self.allowed_outputs], "the output is neither the old nor the new one")

    def check_confirmed(self):
        require(read_path(self.output) == self.expected, f"the output is wrong, beside {os.listdir(self.output.parent)}")
        index = read_path(self.output.with_suffix(".index.json")) or b""
        require(not self.has_index or f'"{self.requested_version}"'.encode() in index, f"the index is {index}")
        self.run_command("verify", self.output)
        summary = self.run_json(*self.build_command())
        require(not summary["received_bytes"], f"a rerun receives {summary['received_bytes']} bytes")
        require(summary["request_id"] in self.run_command("requests", "--json"), "the request is not listed")


class GetManyFiles(GetTree):
    lengths = PublishManyFiles.lengths


class GetFile(GetTree):
    lengths, arguments = {"a": 9 * MIB + 5, "b": 1}, ("d/a",)

    def select_output(self, files):
        return files["a"]


class GetRanges(GetTree):
    arguments, has_index = ("d/a", "--range=5:250000", "--index"), True

    def select_output(self, files):
        return files["a"][5:250_005]


class GetThroughAgent(GetFile):
    """The file exceeds the agent's memory, so its disk cache is in use."""

    lengths = {"a": 40 * MIB, "b": 1}

    def build_command(self):
        os.environ["CEP_AGENT"] = ""
        return super().build_command()

    def check_confirmed(self):
        super().check_confirmed()
        require(not os.listdir(self.cluster.directory / "worker" / "cache"), "the agent's cache has left files")
        self.check_download(self.version, self.expected, "d/a")

    def remove_dataset(self):
        os.environ["CEP_AGENT"] = "off"
        super().remove_dataset()


class UpdateTree(GetTree):
    """One file grows, one is unchanged, one is removed and one is added."""

    option, may_be_absent = "--update", False

    def prepare(self):
        super().prepare()
        self.run_command(*super().build_command())
        files = {"a": b"new" + self.files["a"][3:] + bytes(5000), "s/b": self.files["s/b"], "n": b"added"}
        self.run_command(*self.build_publication(self.next_version, self.other_source, files))
        self.run_command("seal", self.next_version)
        self.allowed_outputs = [self.expected, None] if self.may_be_absent else [self.expected]
        self.requested_version, self.expected = self.next_version, self.select_output(files)

    def build_command(self):
        return [*super().build_command(), self.option]

    def check_interrupted(self):
        super().check_interrupted()
        if self.output.exists():
            self.run_command("verify", self.output)


class UpdateFile(UpdateTree):
    arguments, select_output = GetFile.arguments, GetFile.select_output


class UpdateRanges(UpdateTree):
    arguments, has_index, may_be_absent = ("d/a", "--range=1:250000", "--index"), True, True

    def select_output(self, files):
        return files["a"][1:250_001]


class OverwriteTree(UpdateTree):
    option, may_be_absent = "--overwrite", True


OPERATIONS = [
    *(Publish, PublishManyFiles, PublishAppendable, PublishReplica, PublishChild, Seal, SealAppendable, SealChild),
    *(GetTree, GetManyFiles, GetFile, GetRanges, GetThroughAgent, UpdateTree, UpdateFile, UpdateRanges, OverwriteTree),
    *(RemoveParent, Replicate, Drain, RepairCopy, RepairDeletion),
]
