//! The events of the simulation, and the messages that they deliver.

use cep_core::worker::{Delivery, PlannedPull};
use cep_messages::pull::{Absences, ProbeReply};
use cep_messages::session::{FromScheduler, ToScheduler};

use super::dataset::Leaves;
use super::ids::{ConnectionId, HostId, ProcessId};
use super::schedule::Fault;

#[derive(Debug)]
pub enum Message {
    ClientHello,
    ServerHello,
    ToScheduler(ToScheduler),
    FromScheduler(FromScheduler),
    ToSource(ToSource),
    FromSource(FromSource),
    Ping,
    PingReply(ProbeReply),
    Closed,
    /// From the process's own kernel.
    TimedOut,
    /// From the kernel of a connection to a source, which stays open.
    Unacknowledged,
}

#[derive(Debug)]
pub enum ToSource {
    Pull(PlannedPull),
    Cancel(u64),
    Probe,
    ListHoldings,
    /// A block with these leaves has failed verification.
    Check(Leaves),
}

#[derive(Debug)]
pub enum FromSource {
    /// `corrupt` has the served leaves whose bytes are wrong.
    Blocks {
        delivery: Delivery,
        corrupt: Leaves,
    },
    /// A part of a long response.
    Fragment,
    Deferred(u64),
    ProbeReply,
    Absences(Absences),
}

/// A process has at most one pending timer of each kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Timer {
    /// The timeout of its state machine.
    Step,
    /// Its session's heartbeat, and the search for the leader.
    Session,
    /// Its send queue.
    Serve,
    /// A holder's heartbeats, which have a thread of their own.
    Heartbeat,
}

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "most events are messages")]
pub enum Event {
    Message {
        connection: ConnectionId,
        from: ProcessId,
        to: ProcessId,
        message: Message,
    },
    Timer(ProcessId, Timer),
    Start(HostId),
    Fault(Fault),
    /// The end of an election, or of a loss of the quorum within a term.
    QuorumRestored,
    /// The leader of this term notices that it has no quorum.
    ContactTimeout(usize),
    Check,
}
