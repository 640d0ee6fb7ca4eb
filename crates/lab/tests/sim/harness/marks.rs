//! Coverage marks: rare branches, as they show at the seams. The node does not know of them.

use bytes::Bytes;
use state::{
    BucketState, Request, Several,
    control::{Fail, Finish, Seal},
    lane::{CreateJob, FinishJob, Move, NotStarted, NoteInvalid, QueueName, Source, SplitJob, Store},
    shard::{Claimed, Claims},
};

macro_rules! marks {
    ($($name:ident),* $(,)?) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Mark { $($name),* }

        impl Mark {
            pub const ALL: &[Self] = &[$(Self::$name),*];
        }
    };
}

marks! {
    // Replication
    TailDropped, OrphanCommitted, CommittedAfterTimeout, StaleLeaderDrove, EntryUnavailable, LogPurged,
    CheckpointRestored, SnapshotInstalled, GroupMoved, GroupScrapped,
    // Uploads
    LaneNotStarted, StoreFoundBucketClosed, UploadDeferred, UploadRefusedAsLate,
    // Jobs
    ClaimLost, ClaimTooOld, FixFoundReportsTaken, SettledTwice, SettledLocally, JobHalved, RefusedAlone,
    RunMoved, JobMoved, JobResent, JobResentByAnotherNode, ReplyRepeated, AnswerPolled, HelperSaidTooEarly,
    JobRetried, JobSpannedBuckets, LateRunMoved,
    // Collection
    SealDeclined, ShareAskedTwice, SecondResultIgnored, BatchFailed, BatchOverlapped, BatchExpired,
    BatchGivenUp,
}

/// A command and its reply, if the command is an `R`.
pub fn decode<R: Request>(command: &[u8], reply: &[u8]) -> Option<(R, R::Reply)> {
    Some((fields(command)?, R::decode_reply(reply).unwrap()))
}

fn fields<R: Request>(request: &[u8]) -> Option<R> {
    R::is(request).then(|| R::decode(request).unwrap())
}

/// The requests that travel as this one.
pub fn unpack(request: &Bytes) -> Vec<Bytes> {
    let several = fields::<Several>(request).map(|it| it.0);
    let bundled = fields::<state::Commands>(request)
        .map(|it| it.0)
        .or(fields::<state::Queries>(request).map(|it| it.0));
    several.or(bundled).unwrap_or_else(|| vec![request.clone()])
}

/// Each request of an entry, with its reply.
pub fn answered(command: &Bytes, reply: &Bytes) -> impl Iterator<Item = (Bytes, Bytes)> + use<> {
    let replies = if Several::is(command) || state::Commands::is(command) {
        Several::decode_reply(reply).unwrap()
    } else {
        vec![reply.clone()]
    };
    unpack(command).into_iter().zip(replies)
}

/// The mark that a committed command earns.
pub fn of_command(command: &[u8], reply: &[u8]) -> Option<Mark> {
    match command[1] {
        Store::TAG => match Store::decode_reply(reply).unwrap() {
            Err(NotStarted) => Some(Mark::LaneNotStarted),
            Ok(states) => {
                states.iter().any(|state| *state != BucketState::Open).then_some(Mark::StoreFoundBucketClosed)
            }
        },
        Claims::TAG => Claims::decode_reply(reply).unwrap().into_iter().find_map(|claimed| match claimed {
            Claimed::Won | Claimed::Collected => None,
            Claimed::Lost => Some(Mark::ClaimLost),
            Claimed::TooOld => Some(Mark::ClaimTooOld),
        }),
        CreateJob::TAG => decode::<CreateJob>(command, reply).and_then(|(fix, job)| {
            (job.is_none() && fix.lost.is_empty()).then_some(Mark::FixFoundReportsTaken)
        }),
        FinishJob::TAG => match decode::<FinishJob>(command, reply)? {
            (_, false) => Some(Mark::SettledTwice),
            (FinishJob { retry: Some(_), .. }, true) => Some(Mark::JobRetried),
            (settle, true) if settle.buckets.len() > 1 => Some(Mark::JobSpannedBuckets),
            (settle, true) => (!settle.answered).then_some(Mark::SettledLocally),
        },
        SplitJob::TAG => SplitJob::decode_reply(reply).unwrap().then_some(Mark::JobHalved),
        NoteInvalid::TAG => NoteInvalid::decode_reply(reply).unwrap().then_some(Mark::RefusedAlone),
        Move::TAG => match decode::<Move>(command, reply)? {
            (Move { source: Source::Run(_, run), .. }, true) if run.queue() == QueueName::Late => {
                Some(Mark::LateRunMoved)
            }
            (Move { source: Source::Run(..), .. }, true) => Some(Mark::RunMoved),
            (Move { source: Source::Job(_), .. }, true) => Some(Mark::JobMoved),
            (_, false) => None,
        },
        Seal::TAG => (!Seal::decode_reply(reply).unwrap()).then_some(Mark::SealDeclined),
        Fail::TAG => Some(Mark::BatchFailed),
        Finish::TAG => {
            let (finish, stored) = decode::<Finish>(command, reply)?;
            stored.is_ok_and(|first| first != finish.result).then_some(Mark::SecondResultIgnored)
        }
        _ => None,
    }
}
