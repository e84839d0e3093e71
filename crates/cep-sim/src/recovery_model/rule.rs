//! The real recovery rule and its weakened variants.
//!
//! A variant distorts the input of the real state machine, so production code has no switches.

use cep_messages::raft::{LogPosition, Probe, ProbeReply};

/// The rule that a restarted replica follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The rule that the scheduler uses.
    Real,
    /// Trusts its disk, like plain Raft.
    NoRecovery,
    /// Waits only for replies from a majority of the cluster, itself excluded.
    MajorityOfReplies,
    /// Accepts one round of replies from every other replica.
    OneRound,
    /// Requires two rounds but does not compare the incarnations in them.
    IgnoreIncarnations,
    /// Accepts a leader's last entry after a heartbeat to a majority, without a new entry.
    ReadIndex,
    /// Does not raise its vote to the bound's term.
    IgnoreTerm,
    /// Votes for a log below the bound's.
    IgnoreLog,
    /// Accepts a reply to a probe of an earlier round or start.
    IgnoreEcho,
    /// Starts an epoch without raising its terms above those of the earlier one.
    KeepTerms,
}

impl Rule {
    /// Every rule, the real one first.
    pub const ALL: [Rule; 10] = [
        Rule::Real,
        Rule::NoRecovery,
        Rule::MajorityOfReplies,
        Rule::OneRound,
        Rule::IgnoreIncarnations,
        Rule::ReadIndex,
        Rule::IgnoreTerm,
        Rule::IgnoreLog,
        Rule::IgnoreEcho,
        Rule::KeepTerms,
    ];

    /// Returns `reply` as a replica with this rule sees it, while it sends `current_probe`.
    pub(super) fn distort_reply(self, mut reply: ProbeReply, current_probe: Probe) -> ProbeReply {
        match self {
            Rule::OneRound | Rule::IgnoreIncarnations => reply.incarnation = 0,
            Rule::IgnoreTerm => reply.position.term = 0,
            Rule::IgnoreLog => reply.position.last_log = LogPosition::default(),
            Rule::IgnoreEcho => reply.probe = current_probe,
            Rule::Real
            | Rule::KeepTerms
            | Rule::NoRecovery
            | Rule::MajorityOfReplies
            | Rule::ReadIndex => {}
        }
        reply
    }
}
