//! The Leader's part in finding the keys that its Helper has [lost](crate::lost_keys).

use std::time::Duration;

use dap::{HpkeConfig, Time};
use futures::future::join_all;
use state::{
    GroupId,
    control::{HelperKey, KeyName, NoteHelperKeys},
};

use super::client::{HelperClient, addresses_of};
use crate::{
    core::metadata::KnownTask,
    lost_keys::{self, Answer},
    vouching::Inquiry,
};

/// How often a Helper is asked again about keys that are being refused. It may import them, which no poll shows.
const ASK_AGAIN_SECS: u64 = 20;
/// How often it is asked otherwise. A cache may go on answering polls with the keys of a Helper that is gone.
const ASK_ANYWAY_SECS: u64 = 60;

/// What polls of a Helper's `hpke_config` have shown. A reply has no receipt, and an address may lead to another server.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Polled {
    /// The keys in the last reply.
    pub keys: Vec<KeyName>,
    /// Every address has since given them too. Only then are they believed, of a Helper that cannot be asked.
    is_confirmed: bool,
}

impl Polled {
    /// Takes in a reply. If it `confirms` keys that are new, it asks each address for them.
    pub(super) async fn note(
        &mut self,
        reply: &[u8],
        confirms: bool,
        (client, task, timeout): (&HelperClient, &KnownTask, Duration),
    ) {
        let keys = names_in(reply);
        let is_known = keys.iter().all(|name| self.keys.contains(name));
        *self = Self { is_confirmed: self.is_confirmed && is_known, keys };
        if confirms && !self.is_confirmed && !self.keys.is_empty() {
            let ask = |base: &'_ String| {
                let base = base.clone();
                async move { client.get(task, &base, "hpke_config", timeout).await.map(|it| names_in(it.body())) }
            };
            let replies = join_all(Vec::from_iter(addresses_of(task).iter().map(ask))).await;
            let has_all = |given: Vec<KeyName>| self.keys.iter().all(|name| given.contains(name));
            self.is_confirmed = replies.into_iter().all(|given| given.is_ok_and(has_all));
        }
    }
}

fn names_in(reply: &[u8]) -> Vec<KeyName> {
    HpkeConfig::decode_list(reply).unwrap_or_default().iter().map(lost_keys::name_of).collect()
}

/// All that a review of one task's keys follows from. Once one has ended, another is needed only when this changes.
#[derive(Clone, PartialEq)]
pub(super) struct Review {
    polled: Polled,
    known: Vec<HelperKey>,
    vouches: bool,
    /// The time, in steps of the gap between two inquiries.
    round: u64,
}

impl Review {
    pub(super) fn new(task: &KnownTask, polled: &Polled, now: Time) -> Self {
        let refuses = task.helper_keys.iter().any(|key| key.may_spoil(key.name.id, now));
        Self {
            polled: polled.clone(),
            known: task.helper_keys.clone(),
            vouches: task.helper_vouches,
            round: now.0 / if refuses { ASK_AGAIN_SECS } else { ASK_ANYWAY_SECS },
        }
    }

    /// Brings control's record up to date. It is `None` if that has failed, or if the Helper has yet to leave a lost ID.
    pub(super) async fn run(
        self,
        client: &HelperClient,
        task: &KnownTask,
        timeout: Duration,
    ) -> Option<Self> {
        let Self { polled, known, .. } = &self;
        let seen = Vec::from_iter(known.iter().map(|key| key.name));
        let (lost, advertised) = if self.vouches {
            let Answer { lost, advertised } =
                client.inquire_anywhere(task, &Inquiry::Keys(seen), true, timeout).await.ok()?;
            (lost, advertised)
        } else {
            // Other software cannot be asked to leave an ID, so refusing one that it advertises would stop every upload.
            let lost = known.iter().filter(|key| key.lost_at.is_some()).map(|key| key.name);
            let lost = lost.filter(|name| polled.keys.iter().all(|other| other.id != name.id));
            (lost.collect(), if polled.is_confirmed { polled.keys.clone() } else { Vec::new() })
        };
        let now = client.core.now()?;
        let new = lost_keys::revise(known, &advertised, |key| lost.contains(&key.name), now);
        let is_blocked = new.iter().any(|key| advertised.iter().any(|name| key.may_spoil(name.id, now)));
        if new != *known {
            let note = NoteHelperKeys { task: task.key, old: known.clone(), new };
            client.core.propose(GroupId::CONTROL, &note).await.ok().filter(|&is_noted| is_noted)?;
        }
        (!is_blocked).then_some(self)
    }
}
