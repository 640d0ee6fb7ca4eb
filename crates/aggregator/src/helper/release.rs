//! Releasing the IDs of reports that a job rejected for a passing reason, so that a later job can claim them.
//!
//! One job may reach two nodes whose times differ. One finds a report in time and claims its ID, while the other's
//! "too early" is committed first. The job then owns an ID that it will never count, and the Leader's next job with
//! that report would be told that it is a replay. The same can happen as a task's start is lifted, or
//! as a lost key is imported.
//!
//! A claim cannot be undone, so two more kinds of record go into the ID index. Before each reply, a job writes a
//! *release* for every report that its stored verdicts call too early. A job that loses a claim reads who won it. If
//! the winner has released the report, the loser claims the report's *successor key*, which follows from the winner,
//! and so on along the chain.
//!
//! No report counts twice, whatever the Leader sends:
//! - A release is written only for a committed verdict, which never changes, so its job never counts the report.
//! - The owner of each key fixes the next key, so every job walks the same chain. Every owner but the last has
//!   released the report, and a resent job stops at the key that it won before.
//! - A release names the report's expiry, so the whole chain expires together. Otherwise a report with the same ID
//!   and a later timestamp could win a successor key, and later win the first key once that had been forgotten.

use dap::{Reason, ReportId, Time, job::Init};
use state::{
    control::TaskSettings,
    shard::{Claim, Claimed, Expiry, JobKey},
};

use crate::{
    batching::claims::{ClaimBatcher, read_owners},
    core::{
        Core,
        metadata::{KnownTask, MetadataCache},
    },
    error::TransientError,
    wire::lost_keys::is_unread,
};

/// Writes a release for each report that the job's committed verdicts reject, though another send may have claimed its ID. It
/// is safe to repeat.
pub(super) async fn release_rejected(
    core: &Core,
    claimer: &ClaimBatcher,
    task: &KnownTask,
    job: JobKey,
    inits: &[Init<'_>],
    rejected: &[(u32, Reason)],
) -> Result<(), TransientError> {
    let key_of = |at: u32| usize::from(inits[at as usize].share.ciphertext.config_id);
    let mut accepted_by_key = [0_u32; 256];
    (0..inits.len() as u32).for_each(|at| accepted_by_key[key_of(at)] += 1);
    rejected.iter().for_each(|&(at, _)| accepted_by_key[key_of(at)] -= 1);
    // What fails under a key that has decrypted another of the job's reports is junk, which no send claims.
    let is_junk = |at, reason| is_unread(reason) && accepted_by_key[key_of(at)] > 0;
    let passing = rejected.iter().filter(|&&(at, reason)| may_pass(reason) && !is_junk(at, reason));
    let reports =
        Vec::from_iter(passing.map(|&(at, _)| inits[at as usize].share.metadata).map(|it| (it.id, it.time)));
    if reports.is_empty() {
        return Ok(());
    }
    release(core, claimer, task, job, reports).await
}

/// Whether a report that was rejected for this reason may be accepted a moment later.
fn may_pass(reason: Reason) -> bool {
    matches!(reason, Reason::ReportTooEarly | Reason::TaskNotStarted) || is_unread(reason)
}

/// Whether a job with these verdicts may have a report to release.
pub(super) fn may_release(rejected: &[(u32, Reason)]) -> bool {
    rejected.iter().any(|(_, reason)| may_pass(*reason))
}

/// Writes a release for each of `reports`, which a committed entry must keep the job from ever counting.
pub(super) async fn release(
    core: &Core,
    claimer: &ClaimBatcher,
    task: &KnownTask,
    job: JobKey,
    reports: Vec<(ReportId, Time)>,
) -> Result<(), TransientError> {
    let cache = core.cache_with(|cache| cache.is_ready).await?;
    // A wild timestamp must not keep a record for ever. The watermark stands in for a time that has been set back.
    let now = core.now().max(cache.metadata.watermark).ok_or(TransientError::Starting)?;
    let latest = now.plus(TaskSettings::MAX_LEAD_SECS);
    let release = |(id, time)| {
        let key = cache.hasher.release(&claim_of(&cache, task, job, id, time), job.body);
        let time = time.min(latest);
        (task.dap().bucket_of(time), Claim { key, owner: job.body, expiry: expiry_of(task, time) })
    };
    let releases = reports.into_iter().map(release).collect();
    claimer.claim(task, releases).await.map(drop)
}

/// Tries again for each lost claim whose winner has released the report, and updates its outcome.
///
/// `outcomes[i]` is that of the job's claim on the report at position `claimed[i]` of `inits`.
pub(super) async fn claim_released(
    core: &Core,
    claimer: &ClaimBatcher,
    task: &KnownTask,
    job: JobKey,
    inits: &[Init<'_>],
    claimed: &[u32],
    outcomes: &mut [Claimed],
) -> Result<(), TransientError> {
    if !outcomes.contains(&Claimed::Lost) {
        return Ok(());
    }
    let cache = core.cache_with(|cache| cache.is_ready).await?;
    let mut lost: Vec<_> = (0..outcomes.len())
        .filter(|&at| outcomes[at] == Claimed::Lost)
        .map(|at| (at, inits[claimed[at] as usize].share.metadata))
        .map(|(at, report)| Link::first(at, claim_of(&cache, task, job, report.id, report.time)))
        .collect();
    while !lost.is_empty() {
        lost = successors(core, &cache, lost).await?;
        let bucket = |link: &Link| task.dap().bucket_of(inits[claimed[link.at] as usize].share.metadata.time);
        let claims = lost.iter().map(|link| (bucket(link), Claim { key: link.key, ..link.first })).collect();
        for (link, outcome) in lost.iter().zip(claimer.claim(task, claims).await?) {
            outcomes[link.at] = outcome;
        }
        lost.retain(|link| outcomes[link.at] == Claimed::Lost);
    }
    Ok(())
}

/// How far a job has come along one report's chain of keys.
struct Link {
    /// Which of the job's claims this is.
    at: usize,
    /// The claim on the report's own key.
    first: Claim,
    /// The key that the job claimed last, or claims next.
    key: u128,
}

impl Link {
    fn first(at: usize, first: Claim) -> Self {
        Self { at, first, key: first.key }
    }
}

/// The next link after each of these whose key's owner has released the report.
async fn successors(
    core: &Core,
    cache: &MetadataCache,
    lost: Vec<Link>,
) -> Result<Vec<Link>, TransientError> {
    let owners = read_owners(core, cache, lost.iter().map(|link| link.key).collect()).await?;
    let owned: Vec<_> =
        lost.into_iter().zip(owners).filter_map(|(link, owner)| Some((link, owner?))).collect();
    let keys = owned.iter().map(|(link, owner)| cache.hasher.release(&link.first, *owner)).collect();
    let releases = read_owners(core, cache, keys).await?;
    let released = owned.into_iter().zip(releases).filter(|(_, release)| release.is_some());
    Ok(released
        .map(|((link, owner), _)| Link { key: cache.hasher.successor(&link.first, owner), ..link })
        .collect())
}

/// The job's claim on a report's own key.
fn claim_of(cache: &MetadataCache, task: &KnownTask, job: JobKey, id: ReportId, time: Time) -> Claim {
    Claim { key: cache.hasher.report(task.key, id), owner: job.body, expiry: expiry_of(task, time) }
}

fn expiry_of(task: &KnownTask, time: Time) -> Expiry {
    Expiry::at(task.settings.remembers_until(task.dap().bucket_of(time)))
}
