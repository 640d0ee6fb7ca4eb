//! When a job must not be sent to a Helper of 0.5.0.
//!
//! Suppose that one copy of a job has had its reports rejected for want of a key, and the Helper then imports that key. At another
//! copy it claims their IDs, which it never releases, so that they can count in no later job. A proxy may make such a copy unseen.
//! So the Helper is asked for its keys before each send, and a job with a report for one that it lacks waits.
//!
//! A job that may have been judged without a key all the same is cancelled, which gives its verdicts if it has any.

use std::collections::BTreeSet;

use super::inquiry::Inquirer;
use crate::{
    leader::{aggregation::keyless, peer::client::PeerError},
    lost_keys::Answer,
    vouching::Outcome,
};

/// What to do with a job that is ready to be sent.
pub(super) enum Step {
    Send,
    /// For the lost key with this ID.
    Wait(u8),
    Cancel,
}

/// A job `may_be_cancelled` if it is gated, and an earlier send of it is in doubt.
pub(super) async fn step(inquirer: Inquirer<'_>, may_be_cancelled: bool) -> Result<Step, PeerError> {
    let Inquirer { attempt, task, prepared } = inquirer;
    let Answer { lost, advertised } = keyless::ask(attempt, task).await?;
    let reports = prepared.sent.iter().map(|&(at, _)| (prepared.helper_key_of(at), prepared.time_of(at)));
    let reports = Vec::from_iter(reports);
    let ids = BTreeSet::from_iter(reports.iter().map(|&(key, _)| key));
    let mut doubted = Vec::from_iter(task.helper_keys.iter().map(|key| key.name));
    doubted.retain(|name| {
        ids.contains(&name.id) && !advertised.contains(name) && !task.partner.abandoned_keys.contains(name)
    });
    let lacked = BTreeSet::from_iter(doubted.iter().filter(|name| lost.contains(name)).map(|name| name.id));
    if !may_be_cancelled {
        let wait = keyless::Wait::of(task, |key| lacked.contains(&key), reports.into_iter(), true);
        let wait = wait.filter(|wait| attempt.core.cache().is_none_or(|cache| !wait.is_over(&cache)));
        return Ok(wait.map_or(Step::Send, |wait| Step::Wait(wait.key)));
    }
    let is_safe = doubted.is_empty()
        || lacked.is_empty() && matches!(inquirer.outcome().await?, Outcome::Unseen | Outcome::Forgotten);
    Ok(if is_safe { Step::Send } else { Step::Cancel })
}
