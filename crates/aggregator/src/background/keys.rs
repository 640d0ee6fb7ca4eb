//! Each node's part in rotating the HPKE keys.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use dap::Secret;
use state::{
    GroupId,
    control::{
        Declined, HoldKey, Key, KeyState, NoteKeyUseAt, RotateKey, RotateKeyAvoiding, RotateKeyOnSchedule,
        RotateKeyPair,
    },
};
use tokio::time::Instant;

use super::watermark::FIRST_WAIT_SECS;
use crate::{core::Core, error::TransientError, failure_watch::FailureWatch};

/// How often a node looks for something to tell control about its keys.
const REPORT_EVERY: Duration = Duration::from_millis(500);
/// When a node says again that it holds a key that is still pending: just after the wait for silent members is over.
const HOLD_AGAIN_AFTER: Duration = Duration::from_secs(Key::WAIT_FOR_SILENT_SECS + 2);
/// How often control's leader looks whether a rotation is due.
const CHECK_SCHEDULE_EVERY: Duration = Duration::from_secs(60);

/// Tells control of each pending key that this node holds, and of the keys that reports still arrive under.
pub(super) async fn hold_keys(core: Arc<Core>) {
    let mut told = None;
    let mut used = BTreeSet::new();
    let mut watch = FailureWatch::new(&core, "record which HPKE keys are in use");
    let mut holding = FailureWatch::new(&core, "tell control that it holds the new HPKE key");
    loop {
        if let Ok((cache, now)) = core.metadata_and_time()
            && let key = cache.metadata.newest_key()
            && key.state == KeyState::Pending
            && told.is_none_or(|(id, at): (u8, Instant)| id != key.id || at.elapsed() >= HOLD_AGAIN_AFTER)
        {
            // This node has timed the wait itself, so it is over even if the clocks have stepped back since the key was made.
            let has_waited = told.is_some_and(|(id, _)| id == key.id);
            let waited_until = key.since.filter(|_| has_waited).map(|at| at.plus(Key::WAIT_FOR_SILENT_SECS));
            let now = now.max(waited_until.unwrap_or_default());
            let outcome = core.propose(GroupId::CONTROL, &HoldKey { node: core.id, id: key.id, now }).await;
            told = holding.note(outcome).map(|_| (key.id, Instant::now()));
        } else {
            holding.reset();
        }
        watch.note(note_use(&core, &mut used).await);
        core.rest(core.settings.paced(REPORT_EVERY)).await;
    }
}

/// Tells control which keys have decrypted reports. `used` keeps the IDs that it has yet to hear of, so that a rare
/// key's one report is not forgotten in an election.
async fn note_use(core: &Core, used: &mut BTreeSet<u8>) -> Result<(), TransientError> {
    let Ok((cache, now)) = core.metadata_and_time() else { return Ok(()) };
    used.extend(cache.keys.take_used());
    used.retain(|&id| cache.metadata.wants_use_noted(id, now));
    if !used.is_empty() {
        let ids = used.iter().copied().collect();
        core.propose(GroupId::CONTROL, &NoteKeyUseAt { ids, now }).await?;
        used.clear();
    }
    Ok(())
}

/// Rotates the HPKE key whenever that is due. It runs on control's leader.
pub(super) async fn rotate_on_schedule(core: Arc<Core>) {
    let mut watch = FailureWatch::new(&core, "rotate the HPKE key on schedule");
    let mut wait = Duration::from_secs(FIRST_WAIT_SECS);
    loop {
        core.rest(std::mem::replace(&mut wait, CHECK_SCHEDULE_EVERY)).await;
        if let Some((cache, proven)) = core.cache().zip(core.clock.proven())
            && (cache.metadata.is_rotation_due(proven.time())
                || core.time_bounds().is_ok_and(|it| cache.metadata.is_schedule_ahead_of(it.latest.0)))
        {
            let (after, has_x_wing) = (cache.metadata.newest_key().id, cache.metadata.offers_x_wing());
            let outcome = async {
                let (rotation, x_wing) = draw_keys(&core, after, has_x_wing, Vec::new()).await?;
                core.propose(GroupId::CONTROL, &RotateKeyOnSchedule { rotation, x_wing }).await
            }
            .await;
            tracing::info!(?outcome, "rotating the HPKE key, as scheduled");
            watch.note(
                outcome.and_then(|answer| answer.map_err(|Declined(cause)| TransientError::Local(cause))),
            );
        } else {
            watch.reset();
        }
    }
}

/// Makes the key that follows the one with the ID `after`, unless that has been done, and an X-Wing key too if
/// `has_x_wing`. Neither gets one of the IDs that are `lost`.
pub(crate) async fn rotate_key(
    core: &Core,
    after: u8,
    has_x_wing: bool,
    lost: Vec<u8>,
) -> Result<Result<(), Declined>, TransientError> {
    match draw_keys(core, after, has_x_wing, lost).await? {
        (rotation, Some(x_wing)) => core.propose(GroupId::CONTROL, &RotateKeyPair { rotation, x_wing }).await,
        (rotation, None) => core.propose(GroupId::CONTROL, &rotation).await,
    }
}

async fn draw_keys(
    core: &Core,
    after: u8,
    has_x_wing: bool,
    lost: Vec<u8>,
) -> Result<(RotateKeyAvoiding, Option<Secret>), TransientError> {
    crate::era::check(core).await?;
    let draw = || Secret::new([(); 2].map(|()| core.env.platform.random()).as_flattened());
    let now = core.now().ok_or(TransientError::Starting)?;
    let rotation = RotateKeyAvoiding { rotation: RotateKey { after, secret: draw(), now }, lost };
    Ok((rotation, has_x_wing.then(draw)))
}
