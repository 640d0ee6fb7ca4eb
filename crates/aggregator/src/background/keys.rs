//! Each node's part in rotating the HPKE keys.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use dap::Secret;
use state::{
    GroupId,
    control::{Declined, HoldKey, KeyState, NoteKeyUse, RotateKey},
};
use tokio::time::sleep;

use crate::{Node, TransientError, failure_watch::FailureWatch};

/// Tells control of each pending key that this node holds, and of the keys that reports still arrive under.
pub(super) async fn hold_keys(node: Arc<Node>) {
    let mut told = None;
    let mut used = BTreeSet::new();
    let mut watch = FailureWatch::new(&node, "record which HPKE keys are in use");
    let mut holding = FailureWatch::new(&node, "tell control that it holds the new HPKE key");
    loop {
        if let Ok((cache, now)) = node.metadata_and_time()
            && let key = cache.metadata.newest_key()
            && key.state == KeyState::Pending
            && told != Some(key.id)
        {
            let outcome = node.propose(GroupId::CONTROL, &HoldKey { node: node.id, id: key.id, now }).await;
            told = holding.note(outcome).map(|_| key.id);
        } else {
            holding.reset();
        }
        watch.note(note_use(&node, &mut used).await);
        sleep(node.settings.paced(Duration::from_millis(500))).await;
    }
}

/// `used` keeps the IDs that control has yet to hear of, so that a rare key's one report is not forgotten in an election.
async fn note_use(node: &Node, used: &mut BTreeSet<u8>) -> Result<(), TransientError> {
    let Some(cache) = node.cache() else { return Ok(()) };
    used.extend(cache.keys.take_used());
    used.retain(|&id| cache.metadata.wants_use_noted(id));
    if !used.is_empty() {
        node.propose(GroupId::CONTROL, &NoteKeyUse { ids: used.iter().copied().collect() }).await?;
        used.clear();
    }
    Ok(())
}

/// Runs on control's leader.
pub(super) async fn rotate_on_schedule(node: Arc<Node>) {
    let mut watch = FailureWatch::new(&node, "rotate the HPKE key on schedule");
    loop {
        sleep(Duration::from_secs(60)).await;
        if let Ok((cache, now)) = node.metadata_and_time()
            && cache.metadata.is_rotation_due(now)
        {
            let outcome = node.rotate_key(cache.metadata.newest_key().id).await;
            tracing::info!(?outcome, "rotating the HPKE key, as scheduled");
            watch.note(
                outcome.and_then(|answer| answer.map_err(|Declined(cause)| TransientError::Local(cause))),
            );
        } else {
            watch.reset();
        }
    }
}

impl Node {
    /// Makes the key that follows the one with the ID `after`, unless that has been done.
    pub async fn rotate_key(&self, after: u8) -> Result<Result<(), Declined>, TransientError> {
        let secret = Secret::new([(); 2].map(|()| self.env.platform.random()).as_flattened());
        let now = self.now().ok_or(TransientError::Starting)?;
        self.propose(GroupId::CONTROL, &RotateKey { after, secret, now }).await
    }
}
