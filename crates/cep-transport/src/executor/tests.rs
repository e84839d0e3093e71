//! Runs an executor with one core, whose supervisor is the thread of the test.

use std::sync::mpsc;
use std::thread::{self, ThreadId};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::*;

const TEST_TIMEOUT: Duration = Duration::from_secs(60);

fn run_test<F: Future<Output = ()>>(test: impl FnOnce(&'static Executor) -> F) {
    let executor = Executor::start_with(1).unwrap();
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let test = async { timeout(TEST_TIMEOUT, test(executor)).await };
    executor.supervise(&runtime, test).unwrap();
}

async fn run_task<T: Send + 'static>(
    executor: &Executor,
    task: impl Future<Output = T> + Send + 'static,
) -> T {
    let (sender, result) = oneshot::channel();
    let _task = spawn_connection(executor.handle(), task.map(|it| drop(sender.send(it))));
    result.await.unwrap()
}

#[test]
fn job_runs_on_the_thread_of_its_task() {
    run_test(|executor| async {
        let get_thread = || thread::current().id();
        let queue = JobQueue::new(executor.handle());
        let task = async move { (get_thread(), queue.run(get_thread).await) };

        let (task_thread, job_thread): (ThreadId, _) = run_task(executor, task).await;

        assert_eq!(task_thread, job_thread);
    });
}

#[test]
fn blocked_job_delays_only_the_jobs_of_its_queue() {
    run_test(|executor| async {
        let [blocked, healthy] = [(); 2].map(|()| JobQueue::new(executor.handle()));
        let (unblock, blocker) = mpsc::channel::<()>();
        let (sender, mut postponed) = oneshot::channel();
        let task = async move {
            blocked.submit(move || _ = blocker.recv());
            blocked.submit(move || _ = sender.send(()));
            // Its own task, the timers and the runtime's tasks all continue.
            tokio::spawn(sleep(Duration::from_millis(1))).await.unwrap();
            healthy.run(|| 7).await
        };

        assert_eq!(run_task(executor, task).await, 7);

        assert!(postponed.try_recv().is_err());
        drop(unblock);
        postponed.await.unwrap();
    });
}

#[test]
fn each_of_many_blocked_queues_gets_its_own_thread() {
    run_test(|executor| async {
        let barrier = std::sync::Arc::new(std::sync::Barrier::new(5));
        let queues = [(); 5].map(|()| JobQueue::new(executor.handle()));
        let jobs = queues.iter().map(|queue| {
            let barrier = barrier.clone();
            queue.run(move || barrier.wait().is_leader())
        });

        let results = futures_util::future::join_all(jobs).await;

        assert_eq!(results.into_iter().filter(|&it| it).count(), 1);
        while executor.lock_state().idle_thread_count > 0
            || executor.lock_state().active_thread_count > 1
        {
            sleep(Duration::from_millis(10)).await;
        }
    });
}

#[test]
fn task_that_never_waits_leaves_the_runtime_running() {
    run_test(|executor| async {
        let spin = async {
            loop {
                tokio::task::yield_now().await;
            }
        };
        let _task = spawn_connection(executor.handle(), spin);

        let timer = (executor.handle()).spawn(async { sleep(Duration::from_millis(5)).await });

        timer.await.unwrap();
    });
}

#[test]
fn dropped_or_panicked_task_releases_its_state_and_spares_the_others() {
    run_test(|executor| async {
        let (sender, released) = oneshot::channel::<()>();
        let wait = async move {
            let _sender = sender;
            std::future::pending().await
        };
        let _panicked = spawn_connection(executor.handle(), async { panic!("in a task") });
        JobQueue::new(executor.handle()).submit(|| panic!("in a job"));

        drop(spawn_connection(executor.handle(), wait));

        assert!(released.await.is_err());
        assert_eq!(run_task(executor, async { 7 }).await, 7);
    });
}
