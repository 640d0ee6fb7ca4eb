//! What each command of a lane or a shard is for, which decides how full a disk may be and still take it.

use crate::{
    Commands, Request, Several, Switch,
    aggregates::{Close, CloseInPart},
    control::{NumberBatch, TakePlaces, TakeTimelyPlaces},
    lane::{
        CreateJob, CreateJobWithSizes, CutJob, FinishJob, GateJob, HoldUploads, Move, MoveMembers,
        NoteInvalid, NoteRefusal, Resend, SiftJob, SplitJob, SplitJobUnlessRevised, Store, WaiveProof,
        WriteOff, v1,
    },
    refusals::CountRefusals,
    shard::{BareClaims, Claims, Commit, CommitWithSizes},
};

/// Why a lane or a shard is given a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// It comes with clients' traffic or with time, and brings no report nearer to its end.
    Intake,
    /// It copies pending reports, so that the log behind them can be deleted.
    Relocation,
    /// It is a step of an aggregation job.
    Job,
    /// It carries out a decision of control or of the operator, such as a seal, a new format version or a withdrawal.
    Decision,
}

impl Purpose {
    /// The purpose of an encoded command, or `None` if no lane or shard knows it.
    pub fn of(command: &[u8]) -> Option<Self> {
        let (_, command) = crate::stamped::unstamp(command);
        let is_any = |kinds: &[fn(&[u8]) -> bool]| kinds.iter().any(|is| is(command));
        let job_steps = [
            Several::is,
            Claims::is,
            BareClaims::is,
            Commit::is,
            CommitWithSizes::is,
            CreateJob::is,
            CreateJobWithSizes::is,
            FinishJob::is,
            SplitJob::is,
            SplitJobUnlessRevised::is,
            CutJob::is,
            SiftJob::is,
            GateJob::is,
            WaiveProof::is,
            WriteOff::is,
            Resend::is,
            NoteInvalid::is,
            NoteRefusal::is,
            v1::CreateJob::is,
            v1::FinishJob::is,
        ];
        // A switch begins with the version that it leads to.
        let is_switch = matches!(command, &[format, Switch::TAG] if format >= u8::from(Switch::FORMAT));
        if is_any(&[Store::is, CountRefusals::is]) {
            Some(Self::Intake)
        } else if is_any(&job_steps) {
            Some(Self::Job)
        } else if is_any(&[Move::is, MoveMembers::is, v1::Move::is]) {
            Some(Self::Relocation)
        } else if Close::is(command) {
            let only_tells_the_time = Close::decode(command).is_ok_and(|close| close.tasks.is_empty());
            Some(if only_tells_the_time { Self::Intake } else { Self::Decision })
        } else if is_switch || is_any(&[HoldUploads::is, CloseInPart::is]) {
            Some(Self::Decision)
        } else {
            None
        }
    }
}

/// Whether the other operator may count a job once this encoded command has been applied: a Leader sends it, or a Helper
/// answers it. If the command were then forgotten, their sums would differ for good.
pub fn concerns_partner(command: &[u8]) -> bool {
    let (_, command) = crate::stamped::unstamp(command);
    let has_one = |all: Vec<bytes::Bytes>| all.iter().any(|one| concerns_partner(one));
    [
        CreateJob::is,
        CreateJobWithSizes::is,
        Resend::is,
        Commit::is,
        CommitWithSizes::is,
        TakePlaces::is,
        TakeTimelyPlaces::is,
        NumberBatch::is,
    ]
    .iter()
    .any(|is| is(command))
        || Several::is(command) && Several::decode(command).is_ok_and(|it| has_one(it.0))
        || Commands::is(command) && Commands::decode(command).is_ok_and(|it| has_one(it.0))
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;
    use crate::{
        Machine,
        lane::Lane,
        message::Message,
        shard::{Accounts, Shard},
    };

    #[test]
    fn every_command_that_a_lane_or_a_shard_knows_states_its_purpose() {
        let is_unknown = |error: &str| error.contains("is unknown to this version");
        let formats = (0..=u8::MAX).filter(|&format| Message::parse(&[format, 0]).is_ok());
        for (format, tag) in formats.cartesian_product(0..=u8::MAX) {
            let command = [format, tag];
            let index = replay::Memory::default;
            let mut shard = Shard { accounts: Accounts::default(), ids: index(), jobs: index() };
            let is_known = [Lane::default().apply(1, &command), shard.apply(1, &command)]
                .into_iter()
                .any(|outcome| !outcome.is_err_and(|error| is_unknown(&error.to_string())));
            assert_eq!(Purpose::of(&command).is_some(), is_known, "command {tag} of format {format}");
        }
    }
}
