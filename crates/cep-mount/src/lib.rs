//! A read-only FUSE file system over a [`Namespace`]. See `journal/mount-and-gateway.md`.

mod adapter;
mod blocked_threads;
mod filesystem;
mod inodes;
mod invalidator;
mod mountpoint;
mod open_files;
mod options;
mod page_reads;
mod reader_thread;
mod signals;
mod split_reads;
mod substitutes;
mod unchecked_readers;
mod waits;
mod zarr_readers;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use cep_vfs::Namespace;
use fuser::{Config, MountOption, SessionACL};
use futures_util::future::join_all;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use adapter::Adapter;
use filesystem::Filesystem;
pub use mountpoint::Mountpoint;
use mountpoint::SUBTYPE;
pub use options::MountOptions;

/// The limit of the threads that receive requests, and copy cached bytes to their readers.
const MAX_THREAD_COUNT: usize = 8;
/// The interval of the reports and invalidations.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(500);
/// The exit waits for this long without a read, since the kernel may be about to continue a call.
const QUIET_PERIOD: Duration = Duration::from_millis(500);
/// The same if a call is known to have more requests. A bad buffer can end one without them.
const UNFINISHED_CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// A mounted file system. It never unmounts itself: the path may have another mount by then, and
/// readers would take the empty directory for absent files. After the exit they get `ENOTCONN`.
pub struct Mount {
    filesystem: Arc<Filesystem>,
    session_result: oneshot::Receiver<io::Result<()>>,
}

impl Mount {
    /// Mounts `namespace` at `mountpoint`. Must be called within a tokio runtime.
    pub fn start(
        namespace: Namespace,
        mountpoint: Mountpoint,
        options: MountOptions,
    ) -> io::Result<Self> {
        let filesystem = Arc::new(Filesystem::new(namespace, options));
        let mut config = Config::default();
        config.mount_options = vec![
            MountOption::FSName("cep".to_owned()),
            MountOption::Subtype(SUBTYPE.to_owned()),
            MountOption::RO,
        ];
        if options.allows_other_users {
            config.acl = SessionACL::All;
        }
        config.n_threads = Some(
            std::thread::available_parallelism()?
                .get()
                .min(MAX_THREAD_COUNT),
        );
        let session = mountpoint.create_session(Adapter::new(filesystem.clone()), &config)?;
        filesystem.invalidator.set_notifier(session.notifier());
        let (sender, session_result) = oneshot::channel();
        std::thread::Builder::new().spawn(move || sender.send(session.run()))?;
        Ok(Self {
            filesystem,
            session_result,
        })
    }

    /// Returns when another process has unmounted the file system, or after `termination` when the
    /// exit of this process would make no call return short.
    pub async fn serve(self, termination: impl Future<Output = ()>) -> io::Result<()> {
        let filesystem = &self.filesystem;
        let report = async {
            loop {
                sleep(MAINTENANCE_INTERVAL).await;
                filesystem.waits.report_requests();
            }
        };
        let result = tokio::select! {
            result = self.session_result => result.map_err(io::Error::other)?,
            () = async { termination.await; finish_calls(filesystem).await } => Ok(()),
            never = report => never,
            never = invalidate_files(filesystem) => never,
        };
        filesystem.files.clear();
        result
    }
}

/// Keeps dropping the mapped and cached pages of versions that may no longer be read.
async fn invalidate_files(filesystem: &Filesystem) -> io::Result<()> {
    let mut refused_inodes = Vec::new();
    loop {
        sleep(MAINTENANCE_INTERVAL).await;
        // The calls that had started before these lost their attributes have ended by now.
        for inode in refused_inodes.drain(..) {
            filesystem.invalidator.drop_pages(inode, 0, 0);
        }
        filesystem.substitutes.remove_expired_retries();
        let files = filesystem.files.list_handles();
        let checks = files.iter().map(|file| file.reader.file.version().check());
        for (file, result) in files.iter().zip(join_all(checks).await) {
            file.reader.remove_abandoned_calls();
            if result.is_err() {
                filesystem.invalidator.drop_attributes(file.inode);
                refused_inodes.push(file.inode);
            }
            file.pages.set_refused(result.is_err());
        }
    }
}

/// Makes new calls fail, and returns when those in progress have ended.
async fn finish_calls(filesystem: &Filesystem) {
    filesystem.waits.start_exit();
    for file in filesystem.files.list_handles() {
        filesystem.invalidator.drop_attributes(file.inode);
    }
    let (mut read_count, mut read_at) = (filesystem.count_reads(), Instant::now());
    loop {
        let files = filesystem.files.list_handles();
        let quiet_period = match files.iter().any(|file| file.reader.has_unfinished_call()) {
            true => UNFINISHED_CALL_TIMEOUT,
            false if files.is_empty() => Duration::ZERO,
            false => QUIET_PERIOD,
        };
        let count = filesystem.count_reads();
        if count.is_none() || count != read_count {
            (read_count, read_at) = (count, Instant::now());
        } else if read_at.elapsed() >= quiet_period {
            return;
        }
        sleep(QUIET_PERIOD / 10).await;
    }
}
