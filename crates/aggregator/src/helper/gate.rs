//! Each job's *gate*, by which the Helper answers [inquiries](crate::wire::vouching) without the job's body.
//!
//! A gate is three claims in the ID index, under the job's [name](JobName). A send of the job claims them before it
//! claims any report, and stores the job's key as their owners. A cancellation claims the first for nobody. So the log
//! of the gate's shard settles which came first:
//!
//! - If the cancellation did, no send of the job claims or counts anything.
//! - If a send did, the cancellation has the job's key. It then commits a *tombstone*, which is an empty job with that ID
//!   and another body, and the home shard's log settles the rest. A job that loses there, to any other body, never counts a report, so
//!   any of its claims may be [released](super::release).
//!
//! No collection deletes a gate, since the job may have other buckets. Its first word lasts until all of them have
//! expired. The others last only as long as the job's IDs, to save room, and a send that comes later stores them again.

use dap::{Bucket, Time};
use state::{
    GroupId, Stamped,
    shard::{Claim, Claimed, Commit, Decided, Expiry, JobKey, ReadDecided, ReadOwners},
};

use super::release::{may_release, release};
use crate::{
    batching::claims::ClaimBatcher,
    core::{
        Core,
        metadata::{KnownTask, MetadataCache},
    },
    error::TransientError,
    wire::vouching::{Ask, JobName, Outcome},
};

/// The owner of a gate that a cancellation reached first. A job's key is a keyed hash, so none has this.
const NOBODY: u64 = 0;
/// The place of a fourth word, which says that the job has released the reports that a later job may count.
const RELEASED: usize = 3;

/// One job's gate.
pub(super) struct Gate<'a> {
    pub core: &'a Core,
    pub claims: &'a ClaimBatcher,
    pub cache: &'a MetadataCache,
    pub task: &'a KnownTask,
    pub name: JobName,
    /// The job holds so much of the Leader's memory that an entry costs less than a wait for the next round of claims.
    pub is_large: bool,
}

fn words_of(job: JobKey) -> [u64; 4] {
    [job.body, job.id as u64, (job.id >> u64::BITS) as u64, job.body]
}

fn tombstone_of(job: JobKey) -> JobKey {
    JobKey { body: !job.body, ..job }
}

impl Gate<'_> {
    fn keys(&self) -> [u128; 4] {
        self.cache.job_hasher(self.task, self.name.latest).gate(
            self.task.key,
            self.name.id,
            &self.name.digest.0,
        )
    }

    fn bucket(&self) -> Bucket {
        self.task.dap().bucket_of(self.name.latest)
    }

    /// When the job's last bucket expires, and so nothing more can come of it.
    fn end(&self) -> Time {
        self.task.settings.expires_at(self.bucket())
    }

    /// Claims the first words for `owners`, in one entry. Returns whether the very first is theirs, or is too old to be.
    async fn claim(&self, owners: &[u64]) -> Result<bool, TransientError> {
        let claim_until = async |others_end| {
            let ends = std::iter::once(self.end()).chain(std::iter::repeat(others_end));
            let words = self.keys().into_iter().zip(owners).zip(ends);
            let claims = Vec::from_iter(words.map(|((key, &owner), end)| Claim {
                key,
                owner,
                expiry: Expiry::at(end),
            }));
            match self.is_large {
                true => self.claims.claim_at_once(self.cache, claims).await,
                false => self.claims.claim_until_expiry(self.task, claims.into_iter()).await,
            }
        };
        let mut outcomes = claim_until(self.task.settings.remembers_until(self.bucket())).await?;
        if outcomes[1..].contains(&Claimed::TooOld) {
            outcomes = claim_until(self.end()).await?;
        }
        Ok(outcomes[0] != Claimed::Lost)
    }

    /// Notes that a send of the job has arrived. Returns whether it may go on.
    pub(super) async fn enter(&self, job: JobKey) -> Result<bool, TransientError> {
        self.claim(&words_of(job)[..RELEASED]).await
    }

    /// See [`RELEASED`].
    pub(super) async fn note_released(&self, job: JobKey) -> Result<(), TransientError> {
        self.claim(&words_of(job)).await.map(drop)
    }

    /// Does what an inquiry asks.
    pub(super) async fn answer(&self, ask: Ask) -> Result<Outcome, TransientError> {
        if matches!(ask, Ask::Cancel(_)) {
            self.claim(&[NOBODY]).await?;
        }
        let keys = self.keys();
        let shard = self.cache.shards()?[self.cache.shard_number(keys[0])];
        let owners = self.core.read(shard, &ReadOwners(keys.into())).await?;
        let (cache, now) = self.core.metadata_and_time()?;
        let job = match owners[..] {
            [Some(NOBODY), ..] => return Ok(Outcome::Cancelled { holds_ids: false }),
            [Some(body), Some(low), Some(high), _] => {
                JobKey { id: u128::from(high) << u64::BITS | u128::from(low), body }
            }
            [Some(_), ..] => return Ok(Outcome::Forgotten),
            _ if Some(now).max(cache.metadata.watermark) >= Some(self.end()) => {
                return Ok(Outcome::Forgotten);
            }
            _ => return Ok(Outcome::Unseen),
        };
        let home = home_of(self.cache, job)?;
        if matches!(ask, Ask::Cancel(_)) {
            let expiry = Expiry::at(self.end());
            let (rejected, parts) = Default::default();
            let tombstone = Commit { key: tombstone_of(job), task: self.task.key, expiry, rejected, parts };
            let tombstone = Stamped { resets: self.task.closed.resets(), command: tombstone };
            self.core.propose_idempotent(home, &tombstone).await?;
        }
        match self.core.read(home, &ReadDecided(job)).await? {
            None => return Ok(Outcome::Begun),
            Some(Decided::OtherBody) => {}
            // The Leader would put reports in a later job while this one may still own their IDs.
            Some(Decided::Rejected(rejected)) if owners[RELEASED].is_none() && may_release(&rejected) => {
                return Ok(Outcome::Begun);
            }
            Some(decided) => return Ok(Outcome::Decided(decided)),
        }
        if let Ask::Cancel(reports) = ask {
            release(self.core, self.claims, self.task, job, reports).await?;
        }
        Ok(match self.core.read(home, &ReadDecided(tombstone_of(job))).await? {
            Some(Decided::Rejected(rejected)) if rejected.is_empty() => {
                Outcome::Cancelled { holds_ids: true }
            }
            _ => Outcome::Decided(Decided::OtherBody),
        })
    }
}

/// The shard that holds a job's verdicts and sums.
pub(super) fn home_of(cache: &MetadataCache, key: JobKey) -> Result<GroupId, TransientError> {
    Ok(cache.shards()?[cache.shard_number(key.id)])
}
