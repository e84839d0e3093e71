//! How many threads a node can spare for calls that do not return.

use std::fs;
use std::path::Path;
use std::sync::LazyLock;

use rustix::process::{Resource, getrlimit};

const MAX_SHARED_THREAD_COUNT: u64 = 2048;

/// Leaves three quarters of the process's threads and descriptors. A call keeps its data file open.
pub(super) static SHARED_THREAD_COUNT: LazyLock<usize> = LazyLock::new(|| {
    let limits = [
        getrlimit(Resource::Nproc).current,
        read_cgroup_limit(),
        Some(cep_transport::get_descriptor_limit()),
    ];
    let quarters = limits.into_iter().flatten().map(|limit| limit / 4);
    quarters.fold(MAX_SHARED_THREAD_COUNT, u64::min) as usize
});

/// Returns the lowest `pids.max` of this process's control group and its ancestors.
fn read_cgroup_limit() -> Option<u64> {
    let groups = fs::read_to_string("/proc/self/cgroup").ok()?;
    let group = groups.lines().find_map(|line| line.strip_prefix("0::/"))?;
    let read_limit = |group| {
        let path = Path::new("/sys/fs/cgroup").join(group).join("pids.max");
        fs::read_to_string(path).ok()?.trim().parse().ok()
    };
    Path::new(group).ancestors().filter_map(read_limit).min()
}
