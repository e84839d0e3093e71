//! The messages between processes, and their sizes on the wire.

use std::sync::Arc;
use std::time::Duration;

use cep_layout::Selection;
use cep_messages::pull::{BlockOutcome, Pull};

use super::ids::{HostIndex, PeerIndex};
use super::network::Route;
use super::scheduler::{SessionInput, SessionOutput};

/// A packet with one small message: Ethernet, IP, TCP, TLS and frame headers, and the message.
const SMALL_MESSAGE_BYTES: u64 = 110;
/// A report or a command, with the acknowledgement of one in the other direction.
const SESSION_MESSAGE_BYTES: u64 = 250;
/// The packets that acknowledge a response. They are counted with its pull.
const ACKNOWLEDGEMENT_BYTES: u64 = 100;
/// The flights of a TCP and a mutual TLS handshake, which start with the client's.
pub(super) const HANDSHAKE_BYTES: [u64; 5] = [74, 74, 400, 1500, 1300];

pub(super) enum Event {
    HostStart(HostIndex),
    HostStop(HostIndex),
    /// A shared host starts a receiver for a larger selection.
    Replacement(HostIndex, Arc<Selection>),
    /// The workload's fault with this index begins.
    Fault(usize),
    LeaseCheck(HostIndex),
    Election,
    /// A message reaches its next link, or its destination.
    Transit(Box<(Route, Message)>),
    /// The leader has finished the call that produced a message.
    Departure(Box<Message>),
    SchedulerTimer,
    SessionTick(PeerIndex),
    WorkerTimer(PeerIndex),
    DeferralTimer(PeerIndex),
    SendTimer(HostIndex),
    AgentTick(PeerIndex),
    /// The cores of the machine with this index have finished a job.
    JobEnd(usize, Job),
    /// The tasks report the bytes whose holders have all ended.
    LossReport,
    /// The links' counters are read for the timeline.
    Sample,
}

/// The work of a machine's cores.
pub(super) enum Job {
    /// Answers the first pull in the send queue of a host.
    Send(HostIndex),
    Receive(Connection, Box<Response>),
    /// Writes a part of the backlog of the task with this index.
    Write(usize),
}

/// One TCP connection from a receiver to the range server of a process.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Connection {
    pub receiver: PeerIndex,
    pub server: PeerIndex,
    pub id: u64,
}

pub(super) enum Message {
    /// Session messages are lost if their term has ended.
    ToLeader(u64, PeerIndex, SessionInput),
    FromLeader(u64, PeerIndex, SessionOutput),
    ToSource(Connection, Request),
    FromSource(Connection, Response),
}

pub(super) enum Request {
    /// The flight with this index in [`HANDSHAKE_BYTES`].
    Handshake(usize),
    Pull(Pull),
    Probe,
}

pub(super) enum Response {
    Handshake(usize),
    Deferred(u64),
    Blocks {
        pull: Pull,
        outcomes: Vec<BlockOutcome>,
        payload_bytes: u64,
        source_wait: Duration,
    },
    ProbeReply,
    Reset,
}

impl Message {
    pub fn count_wire_bytes(&self) -> u64 {
        match self {
            Self::ToLeader(..) | Self::FromLeader(..) => SESSION_MESSAGE_BYTES,
            Self::ToSource(_, Request::Handshake(index))
            | Self::FromSource(_, Response::Handshake(index)) => HANDSHAKE_BYTES[*index],
            Self::ToSource(_, Request::Pull(pull)) => {
                let runs = pull.blocks.iter().map(|block| block.leaves.ranges().len());
                // Each run has a gap, a length and about one anchor.
                SMALL_MESSAGE_BYTES + ACKNOWLEDGEMENT_BYTES + 3 * runs.sum::<usize>() as u64
            }
            Self::FromSource(_, Response::Blocks { payload_bytes, .. }) => {
                SMALL_MESSAGE_BYTES + payload_bytes
            }
            _ => SMALL_MESSAGE_BYTES,
        }
    }
}
