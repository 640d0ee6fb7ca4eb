//! The Leader's part in finding the keys that its Helper has [lost](crate::lost_keys).

use std::time::Duration;

use dap::Time;
use state::{
    GroupId,
    control::{HelperKey, KeyName, NoteHelperKeys},
};

use super::client::HelperClient;
use crate::{core::metadata::KnownTask, lost_keys, vouching::Inquiry};

/// How often a Helper is asked again about keys that are being refused. It may import them, which no poll shows.
const ASK_AGAIN_SECS: u64 = 20;

/// All that a review of one task's keys follows from. Once one has ended, another is needed only when this changes.
#[derive(Clone, PartialEq)]
pub(super) struct Review {
    /// The keys in the last reply from the Helper's `hpke_config`.
    advertised: Vec<KeyName>,
    /// The reply before it had the same. Only then are they remembered, since that reply has no receipt.
    is_repeated: bool,
    known: Vec<HelperKey>,
    vouches: bool,
    /// While a key is refused, the time in steps of [`ASK_AGAIN_SECS`].
    round: Option<u64>,
}

impl Review {
    /// The review for a task whose Helper has advertised these keys in its last two replies.
    pub(super) fn new(task: &KnownTask, [before, last]: &[Vec<KeyName>; 2], now: Time) -> Self {
        let refuses = task.helper_keys.iter().any(|key| key.may_spoil(key.name.id, now));
        Self {
            advertised: last.clone(),
            is_repeated: last.iter().all(|name| before.contains(name)),
            known: task.helper_keys.clone(),
            vouches: task.helper_vouches,
            round: refuses.then_some(now.0 / ASK_AGAIN_SECS),
        }
    }

    /// Brings control's record up to date. It is `None` if that has failed, or if the Helper has yet to leave a lost ID.
    pub(super) async fn run(
        self,
        client: &HelperClient,
        task: &KnownTask,
        timeout: Duration,
    ) -> Option<Self> {
        let Self { advertised, known, .. } = &self;
        let is_id_advertised = |name: &KeyName| advertised.iter().any(|other| other.id == name.id);
        let lost: Vec<KeyName> = if self.vouches && known.iter().any(|key| !advertised.contains(&key.name)) {
            let inquiry = Inquiry::Keys(known.iter().map(|key| key.name).collect());
            client.inquire_anywhere(task, &inquiry, true, timeout).await.ok()?
        } else {
            // Other software cannot be asked to leave an ID, so refusing one that it advertises would stop every upload.
            let lost = known.iter().filter(|key| key.lost_at.is_some()).map(|key| key.name);
            lost.filter(|name| !is_id_advertised(name)).collect()
        };
        let believed = if self.is_repeated { &advertised[..] } else { &[] };
        let now = client.core.now()?;
        let new = lost_keys::revise(known, believed, |key| lost.contains(&key.name), now);
        let is_blocked = new.iter().any(|key| advertised.iter().any(|name| key.may_spoil(name.id, now)));
        if new != *known {
            let note = NoteHelperKeys { task: task.key, old: known.clone(), new };
            client.core.propose(GroupId::CONTROL, &note).await.ok().filter(|&is_noted| is_noted)?;
        }
        (!is_blocked).then_some(self)
    }
}
