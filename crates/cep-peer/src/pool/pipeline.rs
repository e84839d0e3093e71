//! The unanswered requests of one connection. It does no I/O.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Weak;
use std::time::Duration;

use bytes::Bytes;
use cep_layout::{LEAF_BYTES, NodeId, VersionId};
use cep_messages::absence_filter::AbsenceFilter;
use cep_messages::pull::{
    BlockHeader, BlockOutcome, FromSource, MAX_PENDING_PULL_COUNT, MAX_PULL_BLOCK_COUNT, Pull,
    ToSource,
};

use super::request::{Event, Handler, Request, Response, ResponseBlock};

/// Direct pulls are merged until they have this many bytes.
const MERGED_PULL_BYTES: u64 = 256 << 10;
/// No direct pull is sent while this many bytes are outstanding.
const DIRECT_WINDOW_BYTES: u64 = 4 << 20;
/// The limit of the outstanding pulls. A source may still count some that it has just answered.
const MAX_SENT_PULL_COUNT: usize = MAX_PENDING_PULL_COUNT / 2;

pub(super) type Recipient = Weak<dyn Handler>;
/// The events to deliver once the pool is unlocked.
pub(super) type Outbox = Vec<(Recipient, Event)>;

#[derive(Debug, thiserror::Error)]
pub(super) enum ProtocolError {
    #[error("a response does not match its request")]
    Malformed,
    #[error("another node listens at that address")]
    WrongNode(Option<NodeId>),
    #[error("the source is at its connection limit")]
    Evicted,
}

/// One pull on the wire, and the pulls of readers that it consists of.
struct SentPull {
    members: Vec<(Recipient, Pull)>,
    byte_count: u64,
    sent_at: Duration,
    is_cancelled: bool,
}

#[derive(Default)]
pub(super) struct Pipeline {
    holder: Option<NodeId>,
    is_direct: bool,
    queue: VecDeque<(Recipient, Pull)>,
    /// By wire ID, and so oldest first.
    sent: BTreeMap<u64, SentPull>,
    sent_bytes: u64,
    last_id: u64,
    /// Only the first has been requested, because a list does not name its version.
    lists: VecDeque<(Recipient, (VersionId, AbsenceFilter))>,
    /// The recipients of the replies to probes.
    probes: Vec<Recipient>,
    /// The unsent messages other than pulls.
    controls: Vec<ToSource>,
}

fn is_alive(recipient: &Recipient) -> bool {
    recipient.strong_count() > 0
}

fn count_pull_bytes(pull: &Pull) -> u64 {
    let leaf_counts = pull.blocks.iter().map(|block| block.leaves.count());
    leaf_counts.sum::<u64>() * LEAF_BYTES
}

/// Returns whether two direct pulls of one source differ only in their blocks.
fn can_merge(left: &Pull, right: &Pull) -> bool {
    let get_key = |pull: &Pull| {
        (
            pull.version,
            pull.share,
            pull.is_optional,
            pull.is_referable,
        )
    };
    get_key(left) == get_key(right)
        && left.read_ahead == right.read_ahead
        && !(left.is_test || right.is_test)
}

impl Pipeline {
    pub fn new(holder: Option<NodeId>, is_direct: bool) -> Self {
        Self {
            holder,
            is_direct,
            ..Self::default()
        }
    }

    pub fn is_direct(&self) -> bool {
        self.is_direct
    }

    pub fn count_pulls(&self) -> usize {
        self.queue.len() + self.sent.len()
    }

    pub fn get_sent_bytes(&self) -> u64 {
        self.sent_bytes
    }

    /// Returns whether another pull would wait for those of other readers, which a relay may defer.
    pub fn is_full(&self) -> bool {
        !self.is_direct && self.count_pulls() >= MAX_SENT_PULL_COUNT
    }

    /// Returns whether the source owes an answer, even one that no reader awaits.
    pub fn is_waiting(&self) -> bool {
        self.count_pulls() + self.lists.len() > 0
    }

    pub fn has_reader(&self) -> bool {
        self.iter_recipients(Duration::MAX).any(is_alive)
    }

    pub fn has_request_of(&self, recipient: &Recipient) -> bool {
        (self.iter_recipients(Duration::MAX)).any(|other| other.ptr_eq(recipient))
    }

    pub fn get_oldest_pull_time(&self) -> Option<Duration> {
        self.sent.values().next().map(|sent| sent.sent_at)
    }

    pub fn add_request(&mut self, recipient: Recipient, request: Request) {
        match request {
            Request::Pull(pull) if pull.is_test => self.queue.push_front((recipient, pull)),
            Request::Pull(pull) => self.queue.push_back((recipient, pull)),
            Request::ListAbsences(version, filter) => {
                self.lists.push_back((recipient, (version, filter)));
                if self.lists.len() == 1 {
                    self.request_first_list();
                }
            }
        }
    }

    pub fn add_probe(&mut self, recipient: Option<Recipient>) {
        self.probes.extend(recipient);
        if !self.controls.contains(&ToSource::Probe) {
            self.controls.push(ToSource::Probe);
        }
    }

    /// Cancels the pull `id` of `recipient`, which still gets a response.
    pub fn cancel_pull(&mut self, recipient: &Recipient, id: u64) {
        for (&id, sent) in self.sent.iter_mut().filter(|(_, sent)| {
            matches!(&sent.members[..], [(other, pull)] if pull.id == id && other.ptr_eq(recipient))
        }) {
            sent.is_cancelled = true;
            self.controls.push(ToSource::Cancel { id });
        }
    }

    /// Cancels the requests whose recipients have been dropped.
    pub fn cancel_abandoned(&mut self) {
        self.queue.retain(|(recipient, _)| is_alive(recipient));
        let mut is_first = true;
        (self.lists).retain(|(recipient, _)| std::mem::take(&mut is_first) || is_alive(recipient));
        self.probes.retain(is_alive);
        for (&id, sent) in self.sent.iter_mut().filter(|(_, sent)| !sent.is_cancelled) {
            sent.is_cancelled = !(sent.members.iter()).any(|(recipient, _)| is_alive(recipient));
            (self.controls).extend(sent.is_cancelled.then_some(ToSource::Cancel { id }));
        }
    }

    pub fn has_unsent_messages(&self) -> bool {
        !self.controls.is_empty() || !self.queue.is_empty() && self.has_window()
    }

    /// Appends to `messages` what may be sent now.
    pub fn take_messages(&mut self, now: Duration, messages: &mut Vec<ToSource>) {
        messages.append(&mut self.controls);
        while self.has_window()
            && let Some((recipient, first)) = self.queue.pop_front()
        {
            if !is_alive(&recipient) {
                continue;
            }
            self.last_id += 1;
            let mut merged = first.clone();
            merged.id = self.last_id;
            let mut sent = SentPull {
                byte_count: count_pull_bytes(&first),
                members: vec![(recipient, first)],
                sent_at: now,
                is_cancelled: false,
            };
            while self.is_direct
                && sent.byte_count < MERGED_PULL_BYTES
                && let Some((recipient, next)) = self.queue.pop_front_if(|(_, next)| {
                    can_merge(&merged, next)
                        && merged.blocks.len() + next.blocks.len() <= MAX_PULL_BLOCK_COUNT
                })
            {
                if is_alive(&recipient) {
                    sent.byte_count += count_pull_bytes(&next);
                    merged.blocks.extend_from_slice(&next.blocks);
                    sent.members.push((recipient, next));
                }
            }
            self.sent_bytes += sent.byte_count;
            self.sent.insert(merged.id, sent);
            messages.push(ToSource::Pull(merged));
        }
    }

    /// Passes a frame on to the readers. Returns the version of which it refuses needed leaves, if any.
    pub fn handle_frame(
        &mut self,
        message: FromSource,
        payload: Bytes,
        outbox: &mut Outbox,
    ) -> Result<Option<VersionId>, ProtocolError> {
        match message {
            FromSource::Blocks {
                id,
                blocks,
                wait_us,
            } => return self.deliver_blocks(id, blocks, payload, wait_us, outbox),
            FromSource::Deferred { id } => {
                let sent = self.sent.get(&id).ok_or(ProtocolError::Malformed)?;
                let members = sent.members.iter().filter(|_| !self.is_direct);
                outbox.extend(members.map(|(to, pull)| (to.clone(), Event::Deferred(pull.id))));
            }
            FromSource::Busy { id } => {
                let members = self.remove_pull(id, |pull| pull.is_optional)?.members;
                let queue = std::mem::take(&mut self.queue).into_iter();
                let (refused, kept): (VecDeque<_>, _) =
                    queue.partition(|(_, pull)| pull.is_optional);
                self.queue = kept;
                for (index, (recipient, _)) in members.into_iter().chain(refused).enumerate() {
                    let is_first = index == 0;
                    outbox.push((recipient, Event::Busy { is_first }));
                }
            }
            FromSource::Referred { id, caches } => {
                let mut caches = caches.into_iter();
                for (recipient, pull) in self.remove_pull(id, |pull| pull.is_referable)?.members {
                    let cache = caches.by_ref().take(pull.blocks.len()).last().flatten();
                    outbox.push((recipient, Event::Referred(cache)));
                }
            }
            FromSource::RenewLease | FromSource::Grants(_) => {}
            FromSource::Evicted => return Err(ProtocolError::Evicted),
            FromSource::WrongNode { node, .. } => return Err(ProtocolError::WrongNode(node)),
            FromSource::ProbeReply(reply) if self.holder.is_some() && reply.node != self.holder => {
                return Err(ProtocolError::WrongNode(reply.node));
            }
            FromSource::ProbeReply(_) => {
                outbox.extend(self.probes.drain(..).map(|to| (to, Event::ProbeReply)));
            }
            FromSource::Absences(absences) => {
                let (recipient, _) = self.lists.pop_front().ok_or(ProtocolError::Malformed)?;
                outbox.push((recipient, Event::Absences(absences)));
                self.request_first_list();
            }
        }
        Ok(None)
    }

    /// Sends an event to each reader that has an unsent request, or a pull from before `time`.
    pub fn notify_readers(&self, time: Duration, create: impl Fn() -> Event, outbox: &mut Outbox) {
        let mut recipients = Vec::from_iter(self.iter_recipients(time));
        recipients.sort_unstable_by_key(|recipient| recipient.as_ptr().cast::<()>());
        recipients.dedup_by(|left, right| left.ptr_eq(right));
        outbox.extend(recipients.into_iter().map(|to| (to.clone(), create())));
    }

    /// Returns the unanswered requests that have a reader, for another connection.
    pub fn into_requests(self) -> impl Iterator<Item = (Recipient, Request)> {
        let sent = self.sent.into_values().flat_map(|sent| sent.members);
        let pulls =
            (sent.chain(self.queue)).map(|(recipient, pull)| (recipient, Request::Pull(pull)));
        let lists = self.lists.into_iter();
        let lists =
            lists.map(|(to, (version, filter))| (to, Request::ListAbsences(version, filter)));
        lists
            .chain(pulls)
            .filter(|(recipient, _)| is_alive(recipient))
    }

    fn iter_recipients(&self, sent_before: Duration) -> impl Iterator<Item = &Recipient> {
        let sent = self.sent.values();
        let sent = sent.take_while(move |sent| sent.sent_at < sent_before);
        let pulls = sent.flat_map(|sent| &sent.members).chain(&self.queue);
        let lists = self.lists.iter().map(|(recipient, _)| recipient);
        pulls.map(|(recipient, _)| recipient).chain(lists)
    }

    fn has_window(&self) -> bool {
        // The source accepts more pulls than this limit, so tests need not wait.
        self.queue.front().is_some_and(|(_, pull)| pull.is_test)
            && self.sent.len() < MAX_SENT_PULL_COUNT * 3 / 2
            || self.sent.len() < MAX_SENT_PULL_COUNT
                && (!self.is_direct || self.sent_bytes < DIRECT_WINDOW_BYTES)
    }

    fn request_first_list(&mut self) {
        let (first, node) = (self.lists.front(), self.holder);
        let request = first.map(|(_, (version, filter))| ToSource::ListHoldings {
            version: *version,
            node,
            filter: filter.clone(),
        });
        self.controls.extend(request);
    }

    /// Removes pull `id` if it exists and `accepts_answer`.
    fn remove_pull(
        &mut self,
        id: u64,
        accepts_answer: impl Fn(&Pull) -> bool,
    ) -> Result<SentPull, ProtocolError> {
        let is_valid = (self.sent.get(&id)).is_some_and(|sent| accepts_answer(&sent.members[0].1));
        let sent = is_valid.then(|| self.sent.remove(&id)).flatten();
        let sent = sent.ok_or(ProtocolError::Malformed)?;
        self.sent_bytes -= sent.byte_count;
        Ok(sent)
    }

    fn deliver_blocks(
        &mut self,
        id: u64,
        headers: Vec<BlockHeader>,
        mut payload: Bytes,
        wait_us: u64,
        outbox: &mut Outbox,
    ) -> Result<Option<VersionId>, ProtocolError> {
        let is_valid = (self.sent.get(&id)).is_some_and(|sent| sent.matches(&headers, &payload));
        let sent = self.remove_pull(id, |_| is_valid)?;
        let is_partial = (headers.iter()).any(|header| header.outcome != BlockOutcome::Complete);
        let refused = (is_partial && !sent.is_cancelled).then_some(sent.members[0].1.version);
        let mut headers = headers.into_iter();
        for (index, (recipient, pull)) in sent.members.into_iter().enumerate() {
            let blocks = pull.blocks.into_iter().zip(&mut headers);
            let blocks = blocks.map(|(request, header)| ResponseBlock {
                request,
                outcome: header.outcome,
                payload: payload.split_to(header.payload_bytes as usize),
            });
            let response = Response {
                id: pull.id,
                peer: pull.source,
                blocks: blocks.collect(),
                source_wait: Duration::from_micros(wait_us),
                is_first: index == 0,
            };
            outbox.push((recipient, Event::Response(response)));
        }
        Ok(refused)
    }
}

impl SentPull {
    /// Returns whether `headers` describe all of `payload`, and serve only requested leaves.
    fn matches(&self, headers: &[BlockHeader], payload: &[u8]) -> bool {
        let requests = self.members.iter().flat_map(|(_, pull)| &pull.blocks);
        let lengths = headers.iter().map(|header| u64::from(header.payload_bytes));
        requests.clone().count() == headers.len()
            && lengths.sum::<u64>() == payload.len() as u64
            && requests
                .zip(headers)
                .all(|(request, header)| match &header.outcome {
                    BlockOutcome::Complete => true,
                    BlockOutcome::Partial { served, .. } => {
                        served.subtract(&request.leaves).is_empty()
                    }
                })
    }
}
