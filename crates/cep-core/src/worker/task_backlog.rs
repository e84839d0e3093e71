//! Divides an agent's cache among the *backlogs* of its tasks: the cached bytes that they have yet to take.

/// The backlogs of all tasks together get this fraction of the cache. Pulls in flight may add as much.
const BACKLOG_DIVISOR: u64 = 3;
/// A download may have this fraction of what the other tasks leave of that.
const SPARE_DIVISOR: u64 = 4;
pub const MIN_SHARE_BYTES: u64 = 1 << 20;

/// Returns the backlog that each of `task_count` tasks may have at any time.
pub fn compute_backlog_share(cache_bytes: u64, task_count: usize) -> u64 {
    MIN_SHARE_BYTES.max(cache_bytes / BACKLOG_DIVISOR / task_count.max(1) as u64)
}

/// Returns the backlog from which nothing more is pulled for a download, while the other tasks have
/// `other_backlog_bytes`. It exceeds the share while those keep up, since the bytes of one task arrive together.
pub fn compute_backlog_limit(cache_bytes: u64, task_count: usize, other_backlog_bytes: u64) -> u64 {
    let spare_bytes = (cache_bytes / BACKLOG_DIVISOR).saturating_sub(other_backlog_bytes);
    compute_backlog_share(cache_bytes, task_count).max(spare_bytes / SPARE_DIVISOR)
}

#[test]
fn backlog_limit_falls_to_the_share_as_other_tasks_fall_behind() {
    let compute_limit = |other_mib: u64| compute_backlog_limit(960 << 20, 160, other_mib << 20);
    assert_eq!(
        [0, 160, 316, 999].map(|it| compute_limit(it) >> 20),
        [80, 40, 2, 2]
    );
}
