//! The default size of the cache. It counts against the memory limit of the job that has started the agent.

use std::path::Path;

use crate::MIN_CACHE_BYTES;

const MEMORY_DIVISOR: u64 = 8;
const MAX_DEFAULT_BYTES: u64 = 16 << 30;

/// Returns an eighth of the memory that this process may use, within bounds. Blocks.
pub fn select_cache_memory() -> u64 {
    let system = rustix::system::sysinfo();
    let total_bytes = system.totalram.saturating_mul(system.mem_unit.into());
    let cgroups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limit = find_cgroup_limit(Path::new("/sys/fs/cgroup"), &cgroups).unwrap_or(u64::MAX);
    (total_bytes.min(limit) / MEMORY_DIVISOR).clamp(MIN_CACHE_BYTES, MAX_DEFAULT_BYTES)
}

/// Returns the lowest memory limit of the `cgroups` of a process, and of their ancestors below `root`.
fn find_cgroup_limit(root: &Path, cgroups: &str) -> Option<u64> {
    let directories = cgroups.lines().filter_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        match controllers {
            "" => Some((root.to_owned(), path, "memory.max")),
            "memory" => Some((root.join("memory"), path, "memory.limit_in_bytes")),
            _ => None,
        }
    });
    let files = directories.flat_map(|(root, path, name)| {
        (Path::new(path).ancestors()).map(move |directory| root.join(directory).join(name))
    });
    files
        .filter_map(|file| std::fs::read_to_string(file).ok()?.trim().parse().ok())
        .min()
}

#[test]
fn limit_is_the_lowest_of_the_ancestors() {
    let root = tempfile::tempdir().unwrap();
    for (path, text) in [
        ("job/memory.max", "3000\n"),
        ("job/step/memory.max", "max\n"),
        ("memory/job/memory.limit_in_bytes", "2000\n"),
    ] {
        let path = root.path().join(path);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, text).unwrap();
    }
    let limits = [
        "0::/job/step\n",
        "4:memory:/job/step\n3:cpu:/\n",
        "0::/other\n",
    ];
    let limits = limits.map(|cgroups| find_cgroup_limit(root.path(), cgroups));
    assert_eq!(limits, [Some(3000), Some(2000), None]);
}
