//! Searches the file system of a blocked file for further blocked files, with one uncached read each.
//!
//! Each read that does not return starts [`BRANCHING_FACTOR`] further ones. The search thus covers a
//! blocked file system in three rounds, and ends after one on a file system that is slow or healthy.
//! See `journal/absence-list.md`.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use cep_session::run_blocking;
use cep_store::holder::FileSample;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::calls::{Calls, Lane};

const BRANCHING_FACTOR: usize = 16;
/// A round ends when none of its reads has returned for this long. It is also the pause between searches.
const ROUND_TIMEOUT: Duration = Duration::from_secs(1);

/// The searches of one file system of a version, of which one runs at a time.
#[derive(Default)]
pub(super) struct Search {
    lane: Arc<Lane>,
    state: Mutex<SearchState>,
}

#[derive(Default)]
struct SearchState {
    is_running: bool,
    /// The blocked file from which the next search starts.
    next_origin: Option<Arc<Path>>,
}

impl Search {
    /// Searches the result of `list_files`, now or after the running search, since `origin` is blocked.
    pub fn request_search(
        self: &Arc<Self>,
        calls: &Calls,
        origin: Arc<Path>,
        list_files: impl Fn() -> Vec<FileSample> + Clone + Send + 'static,
    ) {
        let mut state = self.state.lock();
        state.next_origin = Some(origin);
        if std::mem::replace(&mut state.is_running, true) {
            return;
        }
        let (search, calls) = (self.clone(), calls.clone());
        tokio::spawn(async move {
            while let Some(origin) = search.take_origin() {
                let list_files = list_files.clone();
                let files = run_blocking(move || order_files(list_files(), &origin)).await;
                search
                    .read_files(&calls, files, FileSample::read_uncached)
                    .await;
                sleep(ROUND_TIMEOUT).await;
            }
        });
    }

    fn take_origin(&self) -> Option<Arc<Path>> {
        let mut state = self.state.lock();
        state.is_running = state.next_origin.is_some();
        state.next_origin.take()
    }

    /// Once no thread is left, the remaining `files` are untested until their own `read_file` returns,
    /// or a round finds no blocked file.
    async fn read_files(
        &self,
        calls: &Calls,
        mut files: VecDeque<FileSample>,
        read_file: impl Fn(&FileSample) + Clone + Send + 'static,
    ) {
        let (mut round_size, mut untested_paths) = (BRANCHING_FACTOR, Vec::new());
        while round_size > 0 && !files.is_empty() {
            let thread_count = calls.count_free_threads(&self.lane);
            if thread_count < BRANCHING_FACTOR {
                if untested_paths.is_empty() {
                    untested_paths.extend(files.iter().map(|file| file.path.clone()));
                    calls.set_untested(&untested_paths, true);
                }
                round_size = BRANCHING_FACTOR;
                sleep(ROUND_TIMEOUT).await;
                continue;
            }
            let mut round: FuturesUnordered<_> = std::iter::from_fn(|| files.pop_front())
                .filter(|file| !calls.is_stalled(&file.path))
                .take(round_size.min(thread_count))
                .map(|file| {
                    let call = calls.register_call(&self.lane, &file.path, None);
                    let (calls, read_file) = (calls.clone(), read_file.clone());
                    tokio::task::spawn_blocking(move || {
                        call.observe_reads(|| read_file(&file));
                        calls.set_untested([&file.path], false);
                    })
                })
                .collect();
            while let Ok(Some(_)) = timeout(ROUND_TIMEOUT, round.next()).await {}
            round_size = BRANCHING_FACTOR * round.len();
        }
        calls.set_untested(&untested_paths, false);
    }
}

/// Alternates between the files that follow `origin`, which its reader needs next, and files that are
/// spread evenly over all.
fn order_files(files: Vec<FileSample>, origin: &Path) -> VecDeque<FileSample> {
    let start = files
        .iter()
        .position(|file| *file.path == *origin)
        .unwrap_or(0);
    let (file_count, index_count) = (files.len(), files.len().next_power_of_two());
    let shift = (index_count - 1).leading_zeros();
    let indexes = (0..index_count).flat_map(|index| {
        [
            (start + index) % file_count.max(1),
            index.reverse_bits().unbounded_shr(shift),
        ]
    });
    let mut files = Vec::from_iter(files.into_iter().map(Some));
    indexes
        .filter_map(|index| files.get_mut(index)?.take())
        .collect()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use parking_lot::RwLock;

    use super::*;

    /// Searches `file_count` files, starting at the first. Returns how many reads have started, and
    /// how many of them have blocked.
    #[expect(clippy::await_holding_lock, reason = "the lock blocks the reads")]
    async fn count_reads(file_count: u64, is_blocked: fn(u64) -> bool) -> [usize; 2] {
        let create_file = |position: u64| FileSample {
            path: Path::new(&position.to_string()).into(),
            position,
        };
        let files = order_files((0..file_count).map(create_file).collect(), Path::new("0"));
        let (gate, counts) = (
            Arc::new(RwLock::new(())),
            Arc::new([0, 0].map(AtomicUsize::new)),
        );
        let _closed_gate = gate.write();
        let (shared_gate, shared_counts) = (gate.clone(), counts.clone());
        let read_file = move |file: &FileSample| {
            shared_counts[0].fetch_add(1, Ordering::Relaxed);
            if is_blocked(file.position) {
                shared_counts[1].fetch_add(1, Ordering::Relaxed);
                drop(shared_gate.read());
            }
        };
        let calls = Calls::new(Duration::MAX);
        Search::default().read_files(&calls, files, read_file).await;
        assert!(
            calls
                .list_blocked_files()
                .values()
                .all(|&reason| reason == cep_messages::pull::Absence::Blocked)
        );
        [0, 1].map(|index| counts[index].load(Ordering::Relaxed))
    }

    #[tokio::test]
    async fn search_of_a_healthy_file_system_ends_after_one_round() {
        assert_eq!(count_reads(60_000, |_| false).await, [BRANCHING_FACTOR, 0]);
    }

    #[tokio::test]
    async fn search_finds_all_files_of_a_mostly_blocked_file_system() {
        assert_eq!(count_reads(110, |index| index % 11 != 0).await, [110, 100]);
    }

    #[tokio::test]
    async fn search_finds_the_blocked_successors_of_its_origin_without_reading_all_files() {
        let [read_count, blocked_count] = count_reads(60_000, |index| index < 50).await;
        assert_eq!(blocked_count, 50);
        assert!(read_count < 1_000, "{read_count} reads");
    }
}
