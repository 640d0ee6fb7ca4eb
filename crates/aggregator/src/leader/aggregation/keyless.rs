//! Holding back acknowledged reports for a key that the Helper has [lost](crate::wire::lost_keys). They count once it is back.
//!
//! A job of such reports is not sent. It waits until the key is back or abandoned, or its IDs expire. A loss takes a moment to
//! be recorded, and a job may have other reports too. So a splitsum Helper's verdict on a report for a lost key is not final,
//! and that report goes into a [successor](super::retry). Other software may never judge a report again, so there the whole
//! job waits.
//!
//! Nor does it help that the Helper holds the key when its verdict arrives, since it may have imported it just before. So the
//! verdict is final only if the Helper made that key itself, or said that it held it before the job's only send.

use std::collections::BTreeSet;

use dap::Reason;
use state::{TaskKey, lane::Stretch};

use super::{
    attempt::Attempt,
    failure::Failure,
    held::KeyWait,
    prepare::{PreparedJob, Verdicts},
};
use crate::{
    core::metadata::KnownTask,
    leader::{log_reader::Head, peer::client::PeerError},
    wire::{
        lost_keys::{AllOwnKeys, Answer, is_unread, names_to_ask},
        vouching::Inquiry,
    },
};

/// What a job of these `reports` must wait for, if anything. They lie in `stretches`.
pub(super) fn wait_of<'a>(
    attempt: &Attempt,
    task: TaskKey,
    stretches: &[Stretch],
    reports: impl Iterator<Item = &'a Head> + Clone,
) -> Option<KeyWait> {
    let cache = attempt.core.cache()?;
    let task = cache.task_by_key(task)?;
    let mut awaited = Some(task.partner.awaited_keys()).filter(|keys| !keys.is_empty())?;
    awaited.retain(|&id| {
        task.partner.key_replaced_at(id).is_none_or(|at| stretches.iter().any(|it| it.run.since.time <= at))
    });
    let reports = reports.map(|head| (head.helper_key_id, head.time));
    KeyWait::of(task, |key| awaited.contains(&key), reports).filter(|wait| !wait.is_over(&cache))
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
