//! The threads on which a busy leader searches.

use std::num::NonZeroU8;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use rayon::{ThreadPool, ThreadPoolBuilder};

/// A thread is woken for each of this many searches, which together outlast its wake-up.
const SEARCHES_PER_THREAD: usize = 4;

/// The threads start with the first batch. If they cannot, the caller's thread searches alone.
#[derive(Debug, Default)]
pub struct SearchThreads(OnceLock<Option<ThreadPool>>);

impl SearchThreads {
    /// Returns the result of `search` for each index below `search_count`. It uses up to
    /// `thread_count` threads, including the caller's.
    pub fn run_searches<T: Send + Sync>(
        &self,
        thread_count: NonZeroU8,
        search_count: usize,
        search: impl Fn(usize) -> T + Sync,
    ) -> impl Iterator<Item = T> {
        let results = Vec::from_iter((0..search_count).map(|_| OnceLock::new()));
        let next_index = AtomicUsize::new(0);
        let run_remaining = || {
            let indexes = std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed));
            for index in indexes.take_while(|&index| index < search_count) {
                results[index].get_or_init(|| search(index));
            }
        };
        let helper_count = usize::from(thread_count.get() - 1);
        let pool = self.0.get_or_init(|| {
            let builder = ThreadPoolBuilder::new().thread_name(|_| "search".into());
            builder.num_threads(helper_count).build().ok()
        });
        match pool {
            Some(pool) => pool.in_place_scope(|scope| {
                for _ in 0..helper_count.min(search_count / SEARCHES_PER_THREAD) {
                    scope.spawn(|_| run_remaining());
                }
                run_remaining();
            }),
            None => run_remaining(),
        }
        results.into_iter().filter_map(OnceLock::into_inner)
    }
}
