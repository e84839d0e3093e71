//! Keeps the holder's absence list current, and answers the requests for it.
//!
//! It has a thread of its own, since blocked calls may take all others.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};

use cep_layout::VersionId;
use cep_messages::pull::Absences;
use cep_store::MountWatcher;
use cep_store::holder::{AbsenceList, HolderStore};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::calls::{CALL_STALL_THRESHOLD, Calls};

type Request = (VersionId, oneshot::Sender<Absences>);

/// The handle of the thread, which ends when this is dropped.
pub(crate) struct AbsenceService {
    requests: mpsc::Sender<Request>,
    status: Arc<Status>,
}

struct Status {
    revision: Mutex<Option<u32>>,
    was_attached: AtomicBool,
}

impl AbsenceService {
    pub(super) fn start(store: Arc<HolderStore>, calls: Calls) -> std::io::Result<Self> {
        let (requests, receiver) = mpsc::channel();
        let list = AbsenceList::new(store.clone(), rand::random());
        let status = Arc::new(Status {
            revision: Mutex::new(Some(list.get_revision())),
            was_attached: AtomicBool::new(false),
        });
        let shared_status = status.clone();
        std::thread::Builder::new()
            .name("absences".to_owned())
            .spawn(move || answer_requests(&store, &calls, list, &shared_status, &receiver))?;
        Ok(Self { requests, status })
    }

    /// Returns what the holder does not serve of `version`.
    pub async fn list_absences(&self, version: VersionId) -> Absences {
        let (sender, reply) = oneshot::channel();
        let _ = self.requests.send((version, sender));
        reply
            .await
            .expect("the thread runs as long as its handle exists")
    }

    /// See [`ProbeReply::absence_revision`](cep_messages::pull::ProbeReply::absence_revision).
    pub fn get_revision(&self) -> Option<u32> {
        *self.status.revision.lock()
    }

    /// Until this call the node always has a revision: no leader has seen whether it has lost whole
    /// versions while it was down.
    pub fn record_attachment(&self) {
        self.status.was_attached.store(true, Ordering::Relaxed);
    }
}

fn answer_requests(
    store: &HolderStore,
    calls: &Calls,
    mut list: AbsenceList,
    status: &Status,
    receiver: &mpsc::Receiver<Request>,
) {
    let publish_revision = |list: &AbsenceList| {
        let may_lack_bytes = list.has_entries() || !status.was_attached.load(Ordering::Relaxed);
        let revision = may_lack_bytes.then(|| list.get_revision());
        *status.revision.lock() = revision;
        revision
    };
    let mut mounts = MountWatcher::start();
    loop {
        let requests = match receiver.recv_timeout(CALL_STALL_THRESHOLD) {
            Err(RecvTimeoutError::Disconnected) => return,
            first => Vec::from_iter(first.into_iter().chain(receiver.try_iter())),
        };
        if let Some(is_remounted) = mounts.take_change() {
            store.close_files(&is_remounted);
            calls.abandon_calls(is_remounted);
        }
        let replaced_files = store.take_replaced_files();
        calls.abandon_calls(|path| replaced_files.contains(path));
        store.set_blocked_files(calls.list_blocked_files());
        list.apply_changes();
        publish_revision(&list);
        for (version, reply) in requests {
            let absences = list.list_absences(version);
            let revision = publish_revision(&list);
            let _ = reply.send(Absences {
                revision,
                ..absences
            });
        }
    }
}
