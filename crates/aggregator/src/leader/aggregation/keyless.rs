//! Holding back acknowledged reports for a key that the Helper has [lost](crate::wire::lost_keys). They count once it is back.
//!
//! A job of such reports is not sent. It waits until the key is back or abandoned, or its IDs expire. A loss takes a moment to
//! be recorded, and a job may have other reports too. So a splitsum Helper's verdict on a report for a lost key is not final,
//! and that report goes into a [successor](super::retry). Other software may never judge a report again, so there the whole
//! job waits.
//!
//! Nor does it help that the Helper holds the key when its verdict arrives, since it may have imported it just before. So the
//! verdict is final only if the Helper made that key itself, or said that it held it before the job's only send.

use std::collections::{BTreeMap, BTreeSet};

use dap::{JobId, Reason, Time};
use state::{
    TaskKey,
    control::Phase,
    lane::{Stretch, TaskWork},
};

use super::{
    attempt::{Attempt, Failure},
    prepare::{PreparedJob, Verdicts},
};
use crate::{
    core::metadata::{KnownTask, MetadataCache},
    leader::{log_reader::Head, peer::client::PeerError},
    wire::{
        lost_keys::{AllOwnKeys, Answer, is_unread, names_to_ask},
        vouching::Inquiry,
    },
};

/// Why a job waits.
#[derive(Clone, Copy, Debug)]
pub(super) struct Wait {
    /// The ID of a lost key.
    pub key: u8,
    /// The watermark at which it goes without that key.
    until: Time,
}

impl Wait {
    /// The wait of a job, given the ID of each report's key and its timestamp. Its end may have passed.
    fn of(
        task: &KnownTask,
        is_awaited: impl Fn(u8) -> bool,
        reports: impl Iterator<Item = (u8, Time)> + Clone,
    ) -> Option<Self> {
        let (key, last) =
            reports.clone().filter(|&(key, _)| is_awaited(key)).max_by_key(|&(_, time)| time)?;
        if task.partner.is_splitsum() && reports.into_iter().any(|(key, _)| !is_awaited(key)) {
            return None;
        }
        let until = task.settings.remembers_until(task.dap().bucket_of(last));
        Some(Self { key, until })
    }

    pub(super) fn is_over(&self, cache: &MetadataCache) -> bool {
        cache.metadata.watermark >= Some(self.until)
    }
}

/// What a job of these `reports` must wait for, if anything. They lie in `stretches`.
pub(super) fn wait_of<'a>(
    attempt: &Attempt,
    task: TaskKey,
    stretches: &[Stretch],
    reports: impl Iterator<Item = &'a Head> + Clone,
) -> Option<Wait> {
    let cache = attempt.core.cache()?;
    let task = cache.task_by_key(task)?;
    let mut awaited = Some(task.partner.awaited_keys()).filter(|keys| !keys.is_empty())?;
    awaited.retain(|&id| {
        task.partner.key_replaced_at(id).is_none_or(|at| stretches.iter().any(|it| it.run.since.time <= at))
    });
    let reports = reports.map(|head| (head.helper_key_id, head.time));
    Wait::of(task, |key| awaited.contains(&key), reports).filter(|wait| !wait.is_over(&cache))
}

/// Asks a splitsum Helper which keys it lacks. The answer's `advertised` keys are ones that it has never lacked.
pub(super) async fn ask(attempt: &Attempt, task: &KnownTask) -> Result<Answer, PeerError> {
    let inquiry = Inquiry::Keys(names_to_ask(&task.helper_keys));
    let encode = |nonce| inquiry.encode_with_rider(&task.settings, nonce, &AllOwnKeys(true));
    attempt.context.helper.send_inquiry_anywhere(task, encode, attempt.timeout()).await
}

/// Has the reports sent again that a splitsum Helper may have failed to decrypt for want of their key. If none under a known key
/// has passed, the Helper is asked about that key, since junk gets the same verdict. `before` is its answer before this attempt's send.
pub(super) async fn spare(
    attempt: &Attempt,
    task: &KnownTask,
    mut before: Option<Answer>,
    after: &tokio::sync::OnceCell<Result<Answer, PeerError>>,
    prepared: &PreparedJob,
    verdicts: &mut Verdicts,
) -> Result<(), Failure> {
    let Verdicts { accepted, rejected, .. } = verdicts;
    let unread = Vec::from_iter(rejected.iter_mut().filter(|(_, reason)| is_unread(*reason)));
    if unread.is_empty() || !task.partner.is_splitsum() {
        return Ok(());
    }
    let passed = BTreeSet::from_iter(accepted.iter().map(|&at| prepared.helper_key_of(at)));
    let failed = BTreeSet::from_iter(unread.iter().map(|(at, _)| prepared.helper_key_of(*at)));
    let (mut awaited, abandoned) = (task.partner.awaited_keys(), &task.partner.abandoned_keys);
    let held = task.helper_keys.iter().filter(|key| key.lost_at.is_none()).map(|key| key.name);
    let doubted = Vec::from_iter(held.filter(|name| failed.contains(&name.id) && !passed.contains(&name.id)));
    if !doubted.is_empty() {
        let Answer { lost, advertised } = after.get_or_init(|| Box::pin(ask(attempt, task))).await.clone()?;
        if before.is_some() && attempt.open_job().await?.is_none_or(|job| job.sends_in_doubt > 1) {
            before = None;
        }
        let was_held =
            |name| advertised.contains(name) || before.as_ref().is_some_and(|it| !it.lost.contains(name));
        let lacked = doubted.iter().filter(|&name| lost.contains(name) || !was_held(name));
        awaited.extend(lacked.filter(|name| !abandoned.contains(name)).map(|name| name.id));
    }
    for (_, reason) in unread.into_iter().filter(|(at, _)| awaited.contains(&prepared.helper_key_of(*at))) {
        *reason = Reason::ReportTooEarly;
    }
    Ok(())
}

/// One lane's jobs that wait for a key.
#[derive(Default)]
pub(super) struct KeylessJobs(BTreeMap<TaskKey, BTreeMap<JobId, Wait>>);

impl KeylessJobs {
    pub(super) fn add(&mut self, task: TaskKey, id: JobId, wait: Wait) {
        self.0.entry(task).or_default().insert(id, wait);
    }

    /// Takes them out of `work`, and forgets those whose wait is over.
    pub(super) fn set_aside(&mut self, cache: &MetadataCache, work: &mut BTreeMap<TaskKey, TaskWork>) {
        self.0.retain(|&key, jobs| {
            let Some((task, work)) = cache.task_by_key(key).zip(work.get_mut(&key)) else { return false };
            let awaited = task.partner.awaited_keys();
            let may_count = task.standing.phase != Phase::Withdrawn;
            jobs.retain(|_, wait| may_count && awaited.contains(&wait.key) && !wait.is_over(cache));
            let held = work.jobs.extract_if(.., |job| jobs.contains_key(&job.id));
            *jobs = held.map(|job| (job.id, jobs[&job.id])).collect();
            !jobs.is_empty()
        });
    }

    /// Each task that has such jobs, with the IDs of their keys.
    pub(super) fn tasks(&self) -> impl Iterator<Item = (TaskKey, BTreeSet<u8>)> {
        self.0.iter().map(|(&task, jobs)| (task, jobs.values().map(|wait| wait.key).collect()))
    }
}
