//! Detects the threads that may be queued in the kernel behind a lookup, and that a signal should end.
//!
//! Such a thread sends no request. `/proc` shows its state and signals without the right to trace it.

use std::fs;
use std::time::Duration;

use rustc_hash::FxHashSet;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::reader_thread::read_thread_file;
use crate::signals::find_interruption;

const SCAN_INTERVAL: Duration = Duration::from_secs(1);

struct Scan {
    finished_at: Instant,
    thread_ids: FxHashSet<u32>,
}

/// All waiting lookups share the latest scan.
#[derive(Default)]
pub struct BlockedThreads(Mutex<Option<Scan>>);

impl BlockedThreads {
    /// Returns once two scans in a row have found the same thread with a signal in an uninterruptible wait.
    pub async fn wait_for_thread(&self) {
        let mut previous_ids = FxHashSet::default();
        loop {
            let thread_ids = self.list_threads().await;
            if !thread_ids.is_disjoint(&previous_ids) {
                return;
            }
            previous_ids = thread_ids;
            sleep(SCAN_INTERVAL).await;
        }
    }

    async fn list_threads(&self) -> FxHashSet<u32> {
        let mut latest = self.0.lock().await;
        if let Some(scan) = (latest.as_ref()).filter(|it| it.finished_at.elapsed() < SCAN_INTERVAL)
        {
            return scan.thread_ids.clone();
        }
        let thread_ids = (tokio::task::spawn_blocking(scan_threads).await).unwrap_or_default();
        *latest = Some(Scan {
            finished_at: Instant::now(),
            thread_ids: thread_ids.clone(),
        });
        thread_ids
    }
}

/// The first thread of a killed process is either blocked itself or a zombie.
fn scan_threads() -> FxHashSet<u32> {
    let has_state = |id: u32, states: &[char]| {
        let text = read_thread_file(id, "stat").unwrap_or_default();
        (text.rsplit_once(") ")).is_some_and(|(_, fields)| fields.starts_with(states))
    };
    (list_ids("/proc").filter(|id| has_state(*id, &['D', 'Z'])))
        .flat_map(|id| list_ids(&format!("/proc/{id}/task")))
        .filter(|id| has_state(*id, &['D']) && find_interruption(*id, false).is_some())
        .collect()
}

fn list_ids(directory: &str) -> impl Iterator<Item = u32> + use<> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}
