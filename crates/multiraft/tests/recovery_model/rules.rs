//! The clauses of the recovery rules, each of which a test can switch off.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clause {
    /// A start without a matching mark is a recovery.
    Recover,
    /// A second round begins once everyone has answered the first.
    SecondRound,
    /// The first round's answers count too.
    KeepFirstRound,
    /// An answer counts only for the life that asked.
    FreshAnswers,
    /// Every other member must answer. Off: more than half of the voters, none of them recovering.
    AskEveryone,
    /// Learners are among those who must answer.
    AskLearners,
    /// Who must answer follows from the longest log heard of. Off: from the replica's own.
    AdoptMembership,
    /// "Empty" is an answer.
    EmptyAnswers,
    /// A node that was removed from the cluster counts as empty.
    RemovedIsEmpty,
    /// Only a replica that has shut out every node that the asker has gives an answer.
    AnswerersShutOutRemoved,
    /// The asker hears of removals from an answerer that lists learners.
    LearnOfRemovals,
    /// The replica and those who are not empty must make a quorum.
    QuorumPresent,
    /// An answer's position includes unsynced entries.
    ReportUnsynced,
    /// A replica answers without syncing first. Safety does not rest on this one.
    AnswerAtOnce,
    /// A replica that neither votes nor leads gives no position to reach.
    IgnoreLearnerPositions,
    /// The learnt term is adopted with its vote spent.
    SpendLearntTerm,
    /// So is the replica's own term: it does not repeat a vote from before the recovery.
    SpendOwnTerm,
    /// No vote goes to a candidate behind the learnt position.
    RefuseCandidatesBehind,
    /// A recovering replica does not stand.
    NeverStand,
    /// A recovering replica that hears no leader asks afresh.
    AskAfresh,
    /// A recovering replica has no mark.
    NoMarkWhileRecovering,
    /// The position in a mark that is ahead of its disk counts as its replica's.
    CountLosses,
    /// It does so only if the voters that are empty or behind their marks make a quorum.
    OnlyIfAQuorumHasLost,
    /// A loss is recorded on the disk, where it outlasts a reboot.
    RecordLossOnDisk,
    /// A loss is recorded beside the marks, where it outlasts a restore.
    RecordLossBesideMarks,
    /// A sole voter that starts without a mark gives up its identity.
    SoleVoterResigns,
    /// A replaced voter stays on as a learner until it is dropped.
    DemoteFirst,
    /// The membership is committed once more, unchanged, before learners are dropped.
    RepeatBeforeDrop,
    /// Every voter has synced the membership before learners are dropped. Rules that heed the directory do without.
    AllSyncedBeforeDrop,
    /// If a voter is empty or recovering, the directory must have the group settled on these voters, or else
    /// every replica in it must answer.
    HeedDirectory,
    /// While the group moves, those that it has been placed on since it was last settled must. Off: none must.
    AskMovers,
    /// The directory was read since the replica started. Off, as for control itself: it is as old as the disk,
    /// unless an answerer deleted its replica under a newer one.
    FreshDirectory,
    /// A voter is swapped out only once the one before it has synced its own demotion, or is empty.
    AwaitReplaced,
    /// The same is asked of the voters that stayed.
    AwaitStayers,
    /// An assumption, for rules with no directory: once two voters have been replaced, no disk is restored while
    /// a removed replica still has its data.
    NoRestoreBesideRemoved,
    /// The fault model's clause on control: three replicas that once voted together never all have old or wiped
    /// disks at one time.
    OneOfThreeRemembers,
    /// The fault model: one member at a time has a bad disk. Off: any disk that still has its mark or its record of
    /// a loss may be restored too, short of a reboot.
    OneBadDisk,
    /// No replica is forced while a node is silent that the operator has not called lost.
    SilenceObjects,
    /// Nor while a node keeps files of the group, and cannot say how far they reach.
    UntoldFilesObject,
    /// Should a node that was called lost come back with a longer log, it is kept and the group halts.
    HaltForNamed,
    /// So it does for a node that nobody knew of.
    HaltForForgotten,
    /// A witness that is ahead of its disk gives a position to reach, whatever the other disks have lost.
    CountWitness,
    /// An empty member tells what its witness recorded.
    EmptyTellsWitness,
    /// A commit is acknowledged only once a witness has it. Off: every disk may be restored after any commit.
    WitnessBeforeAnswer,
    /// A witness tells only of what its replica knew to be committed. Off: of all that it had synced.
    WitnessOnlyCommits,
    /// A disk that is behind its witness has lost entries only if it had synced them.
    WitnessTellsSynced,
    /// A replica whose witness is ahead of its disk recovers, even if its mark is not.
    RecoverBehindWitness,
    /// A replica halts rather than take a log that contradicts its witness.
    HaltForFork,
    /// It judges no leader whose term is before its own. Off: none whose term is before that of the witnessed entry.
    SpareDeposedLeaders,
    /// A loan that contradicts its witness is only refused, unless the lender's witness contradicts it too.
    SpareLenders,
    /// A replica witnesses a commit only once it has reached the term that made it.
    WitnessOnlyInTerm,
    /// A follower acknowledges only what it has synced.
    SyncBeforeAck,
    /// Any quorum elects, as under release 0.7.0. Off: only one with the two voters that the term names.
    AnyQuorumElects,
    /// Raft's messages are refused between a superseded incarnation and a replica that knows it to be one.
    RefuseSuperseded,
    /// A replica that recovers learns of the incarnations that its answerers know.
    AnswersTellIncarnations,
    /// A recovery need not hear from a member that is excused.
    SkipExcused,
    /// No entry is sent to an absent member.
    SendAbsentNoEntries,
    /// Nor is it asked for its vote.
    AskAbsentForNoVote,
    /// A replica whose own log calls it absent does not stand.
    AbsentNeverStands,
    /// So if that log is the furthest, the others recover and borrow its end.
    BorrowFromAbsent,
    /// A member is excused only once its absence is committed.
    AbsentBeforeExcused,
    /// It is present again only once the end of its excuse is committed.
    AbsentAfterExcused,
    /// A leader commits an entry of its own term before it changes anyone's presence.
    OwnTermFirst,
    /// An excused member is skipped only if the asker and the recovered voters make a quorum without it.
    RecoveredQuorum,
    /// A replica calls on absent members once too many of the others have said that they are empty.
    RecallAbsent,
    /// It does so only if no present voter's log goes beyond its own.
    RecallOnlyIfFurthest,
    /// Nor may an empty voter's witness.
    RecallHeedsWitness,
    /// It no longer takes a replica for empty that has asked it where it stands.
    AskerIsNotEmpty,
    /// It syncs its log before it answers that one.
    SyncAfterRecall,
}

/// The clauses in force.
#[derive(Clone, Copy, Debug)]
pub struct Rules {
    off: u128,
}

impl Rules {
    const ALL: Self = Self { off: 0 };
    const UNPACED: Self = Self::ALL
        .without(Clause::AwaitReplaced)
        .without(Clause::AwaitStayers)
        .without(Clause::OneOfThreeRemembers);
    /// For lanes and shards.
    pub const DATA: Self = Self::UNPACED.without(Clause::NoRestoreBesideRemoved);
    /// For the control group.
    pub const CONTROL: Self =
        Self::ALL.without(Clause::NoRestoreBesideRemoved).without(Clause::FreshDirectory);
    /// What the two share: the rules that need no directory, under the assumption.
    pub const BARE: Self = Self::UNPACED.without(Clause::HeedDirectory).without(Clause::FreshDirectory);
    /// Syncing before each answer, and using only the second round. Sound only while members are fixed.
    pub const SYNC_FIRST: Self = Self::BARE.without(Clause::AnswerAtOnce).without(Clause::KeepFirstRound);

    pub const fn without(self, clause: Clause) -> Self {
        Self { off: self.off | 1 << clause as u32 }
    }

    pub fn has(self, clause: Clause) -> bool {
        self.off >> clause as u32 & 1 == 0
    }
}
