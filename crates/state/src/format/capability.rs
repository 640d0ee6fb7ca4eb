//! What each format version brought.
//!
//! A capability that every served version has stays only while old logs replay by it, or while a cluster that waits for
//! its raise needs it to replace a member.

use super::Format;

macro_rules! capabilities {
    ($($(#[$doc:meta])* $name:ident: $format:ident,)*) => {
        /// Something that a cluster can do only from some version on. Code asks for one of these, never for a version.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Capability {
            $($(#[$doc])* $name,)*
        }

        impl Capability {
            pub(super) fn since(self) -> Format {
                match self {
                    $(Self::$name => Format::$format,)*
                }
            }
        }
    };
}

capabilities! {
    /// Control knows whether a task is in use, and checks each repair against that.
    TaskStanding: V3,
    /// No run of a lane grows past the end of its block of the log.
    Blocks: V3,
    /// Control itself keeps an imported key from opening the buckets that a task has had elsewhere.
    ImportGuards: V4,
    /// Control knows when a task ends at its Helper, and releases nothing of a task that has been withdrawn.
    HelperEnds: V4,
    /// Control can apply a command to one version of the metadata alone.
    Conditions: V5,
    /// Control numbers admin changes, and refuses one that another has overtaken.
    AdminRevisions: V6,
    /// Control keeps an audit log, and tokens that may do only some things.
    Audit: V6,
    /// Every node of a Helper records each job's gate, and a Leader's control knows whether its Helper does.
    Vouching: V5,
    /// A Leader's control knows which keys its Helper has advertised, and which of them it has lost.
    HelperKeys: V5,
    /// A task that moves to another partner takes along every key that is known of its Helper.
    AllHelperKeys: V7,
    /// Tasks have revisions, and nodes and groups are told only of those that have changed.
    TaskTable: V6,
    /// Groups keep their history in an archive, which leaves memory and can be deleted.
    Archives: V6,
    /// A Helper keeps each share for as long as its Leader may lack it.
    LastingShares: V7,
    /// Control remembers the collectors' tokens that have been replaced, and gives them to nothing new.
    ReplacedTokens: V7,
    /// A launch is held to the limit on open sums, and a task takes a partner's room until its end is near.
    LaunchLimits: V7,
    /// Every new admin token ends the invitations at once.
    PromptInvitationEnds: V7,
    /// A Leader can repair a task of any vector type.
    VectorRepairs: V7,
    /// Control remembers which nodes a moving group may be on.
    KnownMoves: V7,
    /// A member may join again from another zone, and two triples share a node of a zone that has too few.
    MovedMembers: V7,
    /// A revocation can name one limited token, and spare a later one of the same name.
    ExactRevocations: V7,
    /// An admin's call must be made again if it could undo a partner's.
    PartnersOrders: V7,
    /// A launch gives a moved task its `collect_early` at the Helper.
    MovedEarlyTasks: V7,
    /// Every group answers many queries in one message, and control applies many commands in one entry.
    Bundles: V6,
    /// Each node knows when a replaced token lapses, and a rotation that is made again can shorten the overlap.
    TokenLapses: V5,
    /// The lanes themselves refuse the uploads of a task that was ended at once, or withdrawn.
    FirmEnds: V5,
    /// A sealed batch that cannot be released leaves its buckets to other intervals.
    LooseEdges: V5,
    /// A key's use, and its wait for silent members, go by cluster time and not by the watermark.
    KeyTimes: V5,
    /// Control knows when a new cluster could first take tasks.
    FoundingTime: V6,
    /// The collector's key can be repaired while its task is in use.
    CollectorRepairs: V6,
    /// Control can be told what a recovery made it forget, and its voters share their timers.
    Mending: V5,
    /// A shard keeps report IDs after their batch is collected.
    CollectedIds: V5,
    /// Every node knows a task's options, such as its noise.
    TaskOptions: V6,
    /// Invitations end when cluster time steps back.
    DatedInvitations: V6,
    /// Control keeps a timeline, and remembers its partners'.
    Timelines: V6,
    /// Control keeps every epoch, so that no number of elections hides such a restore, and tells partners how many lanes it has.
    EarlyEpochs: V7,
    /// Control can be backed up and restored, and dates each of its eras.
    Backups: V6,
    /// Control remembers old copies, lets each task go on from one alone, and tells a moved task's Leaders apart.
    LossesByTask: V7,
    /// Any change to a task or a partner outdates a backup, and no repair lets a restore release a bucket twice.
    ExactBackups: V7,
    /// A partner's software is declared, and a task is confirmed and ended by agreement with it.
    Partners: V6,
    /// A Helper limits the sums that selected batches have, and not those that they could have.
    CountedSums: V7,
    /// A job's places can be dated by the latest report that it keeps, and none is taken or kept in a batch that has expired.
    RedatedPlaces: V7,
    /// Control remembers when it last heard that a lane or a shard was recovered.
    DatedRecoveries: V7,
    /// All that release 0.8.0 stores or sends beyond 0.7.0.
    Format8: V8,
    /// All that release 0.9.0 stores or sends beyond 0.8.0.
    Format9: V9,
}
