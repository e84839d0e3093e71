//! The rules that the model can break on purpose, to show that its checks detect their absence.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    RefuseReplacedSender,
    IgnoreReplyFromFormerAddress,
    LearnMovesFromReplies,
    DiscardRepliesAtExpiry,
    RefuseReturnOfOldDisk,
    RequireAllApprovals,
    RecordOnlyUnanimousReturn,
    ApproveOnlyWithoutBound,
    ApproveOnlyWithoutSuccessor,
    ApproveOnlyConfiguredAddress,
    IgnoreDivergedReply,
    IgnoreReplyWithDivergedPeer,
    ArchiveOnlyForLaterHistory,
    CommitMarkerFirst,
    JoinOnlyInbound,
    ExpireReports,
    // Violations without the following rules are too rare for a search, so they have their own tests.
    ReturnAfterConflict,
    RetireAddressFirst,
    ConfirmMove,
    ConfirmReturn,
    KeepReportsPerAddress,
    RefuseOtherEpoch,
    JoinOnlyIfAdmitted,
    RefuseDivergedLeader,
}

impl Rule {
    /// Each rule, and the seed from which to search for a violation. It only shortens the test.
    pub const SEARCHED: [(Self, u64); 16] = [
        (Self::RefuseReplacedSender, 0),
        (Self::IgnoreReplyFromFormerAddress, 105),
        (Self::LearnMovesFromReplies, 105),
        (Self::DiscardRepliesAtExpiry, 1101),
        (Self::RefuseReturnOfOldDisk, 18),
        (Self::RequireAllApprovals, 31),
        (Self::RecordOnlyUnanimousReturn, 29),
        (Self::ApproveOnlyWithoutBound, 105),
        (Self::ApproveOnlyWithoutSuccessor, 45),
        (Self::ApproveOnlyConfiguredAddress, 110),
        (Self::IgnoreDivergedReply, 3),
        (Self::IgnoreReplyWithDivergedPeer, 1089),
        (Self::ArchiveOnlyForLaterHistory, 873),
        (Self::CommitMarkerFirst, 98),
        (Self::JoinOnlyInbound, 19),
        (Self::ExpireReports, 1796),
    ];

    /// Returns whether its absence only prevents progress.
    pub fn is_for_progress(self) -> bool {
        matches!(self, Self::IgnoreDivergedReply | Self::ExpireReports)
    }
}
