//! A read-only FUSE file system over a [`Namespace`]. See `journal/mount-and-gateway.md`.

mod filesystem;
mod inodes;
mod options;
mod reader_thread;
mod signals;
mod split_reads;

use std::io;
use std::path::Path;
use std::sync::Arc;

use cep_vfs::{CHECK_INTERVAL, Namespace};
use fuser::{Config, MountOption, Notifier, Session, SessionACL, SessionUnmounter};
use tokio::sync::oneshot;

use filesystem::{Adapter, Filesystem};
pub use options::MountOptions;

/// The limit of the threads that receive requests, and copy cached bytes to their readers.
const MAX_THREAD_COUNT: usize = 8;

/// A mounted file system. Dropping it unmounts it.
pub struct Mount {
    filesystem: Arc<Filesystem>,
    notifier: Notifier,
    unmounter: SessionUnmounter,
    session_result: oneshot::Receiver<io::Result<()>>,
}

impl Mount {
    /// Mounts `namespace` at the directory `mountpoint`. Must be called within a tokio runtime.
    pub fn start(
        namespace: Namespace,
        mountpoint: &Path,
        options: MountOptions,
    ) -> io::Result<Self> {
        let filesystem = Arc::new(Filesystem::new(namespace, options));
        let mut config = Config::default();
        // Without `AutoUnmount`, a crash gives readers `ENOTCONN`, and not an empty directory.
        config.mount_options = vec![
            MountOption::FSName("cep".to_owned()),
            MountOption::Subtype("cep".to_owned()),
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
        let mut session = Session::new(Adapter::new(filesystem.clone()), mountpoint, &config)?;
        let (notifier, unmounter) = (session.notifier(), session.unmount_callable());
        let (sender, session_result) = oneshot::channel();
        std::thread::Builder::new().spawn(move || sender.send(session.run()))?;
        Ok(Self {
            filesystem,
            notifier,
            unmounter,
            session_result,
        })
    }

    /// Returns when another process has unmounted the file system. Until then it drops the mapped
    /// and cached pages of versions that may no longer be read.
    pub async fn serve(mut self) -> io::Result<()> {
        let invalidate_pages = async {
            loop {
                tokio::time::sleep(CHECK_INTERVAL / 2).await;
                self.filesystem.remove_abandoned_calls();
                let (inodes, notifier) = (
                    self.filesystem.list_invalid_open_files().await,
                    self.notifier.clone(),
                );
                // The kernel waits for the reads in progress. It fails for an inode that it has forgotten.
                let invalidate = move || {
                    for inode in inodes {
                        let _ = notifier.inval_inode(inode, 0, 0);
                    }
                };
                let _ = tokio::task::spawn_blocking(invalidate).await;
            }
        };
        tokio::select! {
            result = &mut self.session_result => result.map_err(io::Error::other)?,
            never = invalidate_pages => never,
        }
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        if let Err(error) = self.unmounter.unmount() {
            tracing::warn!("cannot unmount the file system: {error}");
        }
    }
}
