//! The rules that the model can break on purpose, to show that its checks detect their absence.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    RefuseReplacedSender,
    IgnoreReplyFromFormerAddress,
    LearnMovesFromReplies,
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
    // Violations without the following rules are too rare for a search, so they have their own tests.
    ReturnAfterConflict,
    RetireAddressFirst,
    ConfirmMove,
    ConfirmReturn,
    KeepReportsPerAddress,
}

impl Rule {
    /// Each rule, and the seed from which to search for a violation. It only shortens the test.
    pub const SEARCHED: [(Self, u64); 17] = [
        (Self::RefuseReplacedSender, 0),
        (Self::IgnoreReplyFromFormerAddress, 105),
        (Self::LearnMovesFromReplies, 105),
        (Self::DiscardRepliesAtExpiry, 1101),
        (Self::RefuseReturnOfOldDisk, 18),
        (Self::RequireAllConsents, 31),
        (Self::RecordOnlyUnanimousReturn, 29),
        (Self::ConsentOnlyWithoutBound, 105),
        (Self::ConsentOnlyWithoutSuccessor, 45),
        (Self::ConsentOnlyToConfiguredAddress, 110),
        (Self::IgnoreDivergedReply, 3),
        (Self::IgnoreContestedReply, 10),
        (Self::RefuseDivergedLeader, 3),
        (Self::ArchiveOnlyForLaterHistory, 504),
        (Self::CommitMarkerFirst, 98),
        (Self::RefuseExcludedLeader, 10),
        (Self::ExpireReports, 168),
    ];

    /// Returns whether its absence only prevents progress.
    pub fn is_for_progress(self) -> bool {
        matches!(self, Self::IgnoreDivergedReply | Self::ExpireReports)
    }
}
