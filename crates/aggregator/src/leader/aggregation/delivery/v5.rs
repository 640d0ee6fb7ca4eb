//! When a job must not be sent again to a Helper of 0.5.0.
//!
//! Suppose that one send has had its reports rejected for want of a key, and the Helper then imports that key. At another send
//! it claims their IDs, which it never releases, so that they can count in no later job. Such a job is cancelled instead,
//! which gives its verdicts if it has any.

use std::collections::BTreeSet;

use super::inquiry::Inquirer;
use crate::{
    leader::{aggregation::keyless, peer::client::PeerError},
    lost_keys::Answer,
    vouching::Outcome,
};

/// Whether no earlier send of the job can have been judged without one of its keys, or can yet be.
pub(super) async fn may_resend(inquirer: Inquirer<'_>) -> Result<bool, PeerError> {
    let Inquirer { attempt, task, prepared } = inquirer;
    let Answer { lost, advertised } = keyless::ask(attempt, task).await?;
    let ids = BTreeSet::from_iter(prepared.sent.iter().map(|&(at, _)| prepared.helper_key_of(at)));
    let mut doubted = Vec::from_iter(task.helper_keys.iter().map(|key| key.name));
    doubted.retain(|name| {
        ids.contains(&name.id) && !advertised.contains(name) && !task.partner.abandoned_keys.contains(name)
    });
    if doubted.iter().any(|name| lost.contains(name)) {
        return Ok(false);
    }
    Ok(doubted.is_empty() || matches!(inquirer.outcome().await?, Outcome::Unseen | Outcome::Forgotten))
}
