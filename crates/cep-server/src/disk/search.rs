//! Searches the file system of a blocked file for further blocked files, with one uncached read each.
//!
//! Each read that does not return starts [`BRANCHING_FACTOR`] further ones. The search thus covers a
//! blocked file system in three rounds, and ends after one on a file system that is slow or healthy.
//! See `journal/absence-list.md`.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cep_messages::pull::BLOCKED_READ_THRESHOLD;
use cep_session::run_blocking;
use cep_store::holder::FileSample;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::calls::{CALL_STALL_THRESHOLD, CallLimiter, Calls, StalledRead};

const BRANCHING_FACTOR: usize = 16;
/// A round ends when no read in it or ahead of it has returned for this long. It is also the pause between searches.
const ROUND_TIMEOUT: Duration = Duration::from_secs(1);
/// The pause after a round of which no read has returned. A disk that only spins up or resets would
/// have to serve each further read afterwards.
const STALL_PAUSE: Duration = Duration::from_secs(2);

/// The reads of one round that have not returned, and the stalled ones that were ahead of them.
struct Round {
    reads: FuturesUnordered<JoinHandle<()>>,
    earlier_reads: Vec<StalledRead>,
    /// Whether a read has returned late. The others may then only be queued.
    is_slow: bool,
}

impl Round {
    /// Returns whether a read of the round, or an earlier one, returns within `duration`.
    async fn wait_for_return(&mut self, duration: Duration) -> bool {
        match timeout(duration, self.reads.next()).await {
            Ok(result) => result.is_some(),
            Err(_) => {
                let returned = self
                    .earlier_reads
                    .extract_if(.., |read| read.has_returned());
                let has_advanced = returned.count() > 0;
                self.is_slow |= has_advanced;
                has_advanced
            }
        }
    }
}

/// The searches of one file system of a version, of which one runs at a time.
#[derive(Default)]
pub(super) struct Search {
    limiter: Arc<CallLimiter>,
    state: Mutex<SearchState>,
}

#[derive(Default)]
struct SearchState {
    is_running: bool,
    /// The blocked file from which the next search starts.
    next_origin: Option<Arc<Path>>,
}

impl Search {
    /// Searches those results of `list_files` whose paths satisfy `contains_file`, now or after
    /// the running search, since `origin` is blocked.
    pub fn request_search(
        self: &Arc<Self>,
        calls: &Calls,
        origin: Arc<Path>,
        list_files: impl Fn() -> Vec<FileSample> + Clone + Send + 'static,
        contains_file: impl Fn(&Path) -> bool + Clone + Send + Sync + 'static,
    ) {
        let mut state = self.state.lock();
        state.next_origin = Some(origin);
        if std::mem::replace(&mut state.is_running, true) {
            return;
        }
        let (search, calls) = (self.clone(), calls.clone());
        tokio::spawn(async move {
            while let Some(origin) = search.take_origin() {
                let (list_files, start) = (list_files.clone(), origin.clone());
                let is_searched = contains_file.clone();
                let files = run_blocking(move || {
                    let mut files = list_files();
                    files.retain(|file| is_searched(&file.path));
                    order_files(files, &start)
                })
                .await;
                search
                    .read_files(
                        &calls,
                        &origin,
                        files,
                        &contains_file,
                        FileSample::read_uncached,
                    )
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

    /// Runs `read_file` on the first of `files`, in rounds, until a round finds no blocked file.
    ///
    /// If no read of a round returns, or no thread is left, the whole file system may be blocked. The
    /// remaining files are then untested until their own reads return or block, or the search ends.
    /// While the reads ahead of a round return, it is only queued, and starts no further one.
    async fn read_files(
        &self,
        calls: &Calls,
        origin: &Path,
        mut files: VecDeque<FileSample>,
        contains_file: impl Fn(&Path) -> bool,
        read_file: impl Fn(&FileSample) + Clone + Send + 'static,
    ) {
        let is_blocked = || calls.has_blocked_call(origin, &self.limiter);
        let (mut round_size, mut untested_paths) = (BRANCHING_FACTOR, Vec::new());
        while round_size > 0 && !files.is_empty() && is_blocked() {
            let thread_count = calls.count_free_threads(&self.limiter);
            let has_threads = thread_count >= BRANCHING_FACTOR;
            let earlier_reads = calls.list_stalled_reads(&contains_file);
            let reads: FuturesUnordered<_> = std::iter::from_fn(|| files.pop_front())
                .filter(|file| !calls.is_stalled(&file.path))
                .take(if has_threads {
                    round_size.min(thread_count)
                } else {
                    0
                })
                .map(|file| self.start_read(calls, file, read_file.clone()))
                .collect();
            let started_count = reads.len();
            let mut round = Round {
                reads,
                earlier_reads,
                is_slow: false,
            };
            while round.wait_for_return(ROUND_TIMEOUT).await && !round.is_slow {}
            let is_silent = round.reads.len() == started_count && !round.is_slow;
            if is_silent && !files.is_empty() && is_blocked() {
                if untested_paths.is_empty() {
                    untested_paths.extend(files.iter().map(|file| file.path.clone()));
                    calls.set_untested(&untested_paths, true);
                }
                if started_count > 0 {
                    round.is_slow = round.wait_for_return(STALL_PAUSE).await;
                } else {
                    wait_while(is_blocked, STALL_PAUSE).await;
                }
            }
            if round.is_slow {
                calls.set_untested(&std::mem::take(&mut untested_paths), false);
                while round.wait_for_return(BLOCKED_READ_THRESHOLD).await {}
            }
            round_size = BRANCHING_FACTOR
                * if has_threads {
                    round
                        .reads
                        .iter()
                        .filter(|read| !read.is_finished())
                        .count()
                } else {
                    1
                };
        }
        calls.set_untested(files.iter().map(|file| &file.path), false);
        // A gap between `Untested` and `Blocked` would look like a recovery.
        wait_while(
            || !untested_paths.is_empty() && is_blocked(),
            BLOCKED_READ_THRESHOLD,
        )
        .await;
        calls.set_untested(&untested_paths, false);
    }

    fn start_read(
        &self,
        calls: &Calls,
        file: FileSample,
        read_file: impl FnOnce(&FileSample) + Send + 'static,
    ) -> JoinHandle<()> {
        let (call, calls) = (
            calls.register_call(&self.limiter, &file.path, None),
            calls.clone(),
        );
        tokio::task::spawn_blocking(move || {
            call.observe_reads(|| read_file(&file));
            calls.set_untested([&file.path], false);
        })
    }
}

async fn wait_while(predicate: impl Fn() -> bool, max_duration: Duration) {
    let started_at = Instant::now();
    while predicate() && started_at.elapsed() < max_duration {
        sleep(CALL_STALL_THRESHOLD).await;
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

    /// What a search has done.
    #[derive(Debug, PartialEq, Eq)]
    struct Counts {
        read_count: usize,
        blocked_count: usize,
        /// The most healthy files that were listed at one time.
        listed_count: usize,
    }

    /// Searches `file_count` files beside one that stays blocked for `origin_duration`.
    #[expect(clippy::await_holding_lock, reason = "the lock blocks the reads")]
    async fn run_search(
        file_count: u64,
        is_blocked: fn(u64) -> bool,
        origin_duration: Duration,
    ) -> Counts {
        let get_path = |position: u64| Arc::from(Path::new(&position.to_string()));
        let files = (0..file_count).map(|position| FileSample {
            path: get_path(position),
            position,
        });
        let (calls, origin) = (Calls::new(Duration::MAX), get_path(file_count));
        let origin_call = calls.register_blocked_call(&origin);
        tokio::spawn(async move {
            sleep(origin_duration).await;
            drop(origin_call);
        });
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
        let count_listed = || {
            let files = calls.list_blocked_files().into_keys();
            let positions = files.map(|path| path.to_string_lossy().parse::<u64>().unwrap());
            positions
                .filter(|&position| position < file_count && !is_blocked(position))
                .count()
        };
        let (search, mut listed_count) = (Search::default(), 0);
        let files = order_files(files.collect(), &origin);
        let mut search =
            std::pin::pin!(search.read_files(&calls, &origin, files, |_| true, read_file));
        while timeout(CALL_STALL_THRESHOLD, &mut search).await.is_err() {
            listed_count = listed_count.max(count_listed());
        }
        assert_eq!(count_listed(), 0);
        let [read_count, blocked_count] = [0, 1].map(|index| counts[index].load(Ordering::Relaxed));
        Counts {
            read_count,
            blocked_count,
            listed_count,
        }
    }

    #[tokio::test]
    async fn search_of_a_healthy_file_system_ends_after_one_round() {
        let expected = Counts {
            read_count: BRANCHING_FACTOR,
            blocked_count: 0,
            listed_count: 0,
        };
        assert_eq!(run_search(60_000, |_| false, Duration::MAX).await, expected);
    }

    #[tokio::test]
    async fn files_of_a_blocked_file_system_are_untested_until_their_own_reads_return() {
        let expected = Counts {
            read_count: 110,
            blocked_count: 107,
            listed_count: 3,
        };
        let is_blocked = |position| ![99, 101, 103].contains(&position);
        assert_eq!(run_search(110, is_blocked, Duration::MAX).await, expected);
    }

    #[tokio::test]
    async fn search_ends_when_its_origin_recovers() {
        let counts = run_search(60_000, |_| true, ROUND_TIMEOUT / 2).await;
        assert_eq!(counts.read_count, BRANCHING_FACTOR);
    }

    #[tokio::test]
    async fn search_finds_the_blocked_successors_of_its_origin_without_reading_all_files() {
        let counts = run_search(60_000, |position| position < 50, Duration::MAX).await;
        assert_eq!((counts.blocked_count, counts.listed_count), (50, 0));
        assert!(counts.read_count < 1_000, "{counts:?}");
    }
}
