//! The rules that the model can break on purpose, to show that its checks detect their absence.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    RefuseReplacedSender,
    IgnoreReplyFromFormerAddress,
    LearnMovesFromReplies,
    ConfirmMove,
    KeepReportsPerAddress,
    DiscardRepliesAtExpiry,
    RefuseReturnOfOldDisk,
    RequireAllConsents,
    RecordOnlyUnanimousReturn,
    ConsentOnlyWithoutBound,
    ConsentOnlyWithoutSuccessor,
    ConsentOnlyToConfiguredAddress,
    IgnoreDivergedReply,
    IgnoreContestedReply,
    RefuseDivergedLeader,
    ArchiveOnlyForLaterHistory,
    CommitMarkerFirst,
    RefuseExcludedLeader,
    ExpireReports,
    /// Too rare for a search, so it has a test of its own.
    ReturnAfterConflict,
}

impl Rule {
    /// Each rule, and the seed from which to search for a violation. It only shortens the test.
    pub const SEARCHED: [(Self, u64); 19] = [
        (Self::RefuseReplacedSender, 0),
        (Self::IgnoreReplyFromFormerAddress, 42),
        (Self::LearnMovesFromReplies, 49),
        (Self::ConfirmMove, 788),
        (Self::KeepReportsPerAddress, 391),
        (Self::DiscardRepliesAtExpiry, 103),
        (Self::RefuseReturnOfOldDisk, 11),
        (Self::RequireAllConsents, 29),
        (Self::RecordOnlyUnanimousReturn, 29),
        (Self::ConsentOnlyWithoutBound, 99),
        (Self::ConsentOnlyWithoutSuccessor, 45),
        (Self::ConsentOnlyToConfiguredAddress, 78),
        (Self::IgnoreDivergedReply, 3),
        (Self::IgnoreContestedReply, 10),
        (Self::RefuseDivergedLeader, 3),
        (Self::ArchiveOnlyForLaterHistory, 504),
        (Self::CommitMarkerFirst, 98),
        (Self::RefuseExcludedLeader, 10),
        (Self::ExpireReports, 120),
    ];

    /// Returns whether its absence only prevents progress.
    pub fn is_for_progress(self) -> bool {
        matches!(self, Self::IgnoreDivergedReply | Self::ExpireReports)
    }
}
