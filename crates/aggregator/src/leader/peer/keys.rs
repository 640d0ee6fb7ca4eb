//! The Leader's part in finding the keys that its Helper has [lost](crate::wire::lost_keys).

use std::{sync::Arc, time::Duration};

use crypto::hpke::{PrivateKey, Recipient};
use dap::{Dialect, HpkeConfig, Reason, Task, Time};
use futures::future::join_all;
use state::{
    GroupId,
    control::{
        ClusterMetadata, HelperConfig, HelperKey, KeyName, NoteHelperConfigs, NoteHelperKeys, Partner,
        ReadHelperConfigs,
    },
};

use super::{
    client::{HelperClient, PeerError, addresses_of},
    prober::{Prober, usable_key},
};
use crate::{
    core::metadata::KnownTask,
    error::TransientError,
    wire::{
        lost_keys::{self, Answer},
        vouching::Inquiry,
    },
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
    /// The same, whole.
    configs: Arc<[HpkeConfig]>,
    /// They have since come again, from every address that gave any keys. Only then are they believed, of a Helper that cannot
    /// be asked. An address that is down has no say, since reports go on through the others.
    is_confirmed: bool,
}

impl Polled {
    /// Takes in a reply from `resource`. If it `confirms` keys that are new, it asks each address for them.
    pub(super) async fn note(
        &mut self,
        resource: &str,
        reply: &[u8],
        confirms: bool,
        (client, task, timeout): (&HelperClient, &KnownTask, Duration),
    ) {
        let keys = names_in(reply);
        let is_known = keys.iter().all(|name| self.keys.contains(name));
        let configs = HpkeConfig::decode_list(reply).unwrap_or_default().into();
        *self = Self { is_confirmed: self.is_confirmed && is_known, keys, configs };
        if confirms && !self.is_confirmed && !self.keys.is_empty() {
            let ask = |base: &'_ String| {
                let base = base.clone();
                async move { client.get(task, &base, resource, timeout).await.map(|it| names_in(it.body())) }
            };
            let replies = join_all(Vec::from_iter(addresses_of(task).iter().map(ask))).await;
            let lists = Vec::from_iter(replies.into_iter().flatten().filter(|given| !given.is_empty()));
            let has_all = |given: &Vec<KeyName>| self.keys.iter().all(|name| given.contains(name));
            self.is_confirmed = !lists.is_empty() && lists.iter().all(has_all);
        }
    }
}

/// The keys in a reply from `hpke_config`, or none if it is no list of keys.
fn names_in(reply: &[u8]) -> Vec<KeyName> {
    HpkeConfig::decode_list(reply).unwrap_or_default().iter().map(lost_keys::name_of).collect()
}

/// The keys that are known of the `partner` of `task`. At first they are those of the newest partner at the same URL. One key
/// serves all of a Helper's tasks, so a cache may give them to a new task's clients, even if the cluster that had them is gone.
pub(super) fn known_of(metadata: &ClusterMetadata, partner: &Partner, task: &Task) -> Vec<HelperKey> {
    let is_at_same_url = |key| {
        let other = metadata.tasks.of_partner(key).next().map(|(_, record)| &record.settings.task);
        other.is_some_and(|other| other.cluster_of(&other.helper_url) == task.cluster_of(&task.helper_url))
    };
    let others = metadata.partners.iter().rev().filter(|(key, _)| is_at_same_url(**key)).map(|it| it.1);
    let found = std::iter::once(partner).chain(others).find(|it| !it.helper_keys.is_empty());
    found.map_or(Vec::new(), |it| it.helper_keys.clone())
}

/// The keys to remember after an `answer`, and whether the Helper has yet to leave the ID of one that is lost.
pub(super) fn revise(
    known: &[HelperKey],
    Answer { lost, advertised }: &Answer,
    now: Time,
) -> (Vec<HelperKey>, bool) {
    let new = lost_keys::revise(known, advertised, |key| lost.contains(&key.name), now);
    let is_blocked = new.iter().any(|key| advertised.iter().any(|name| key.may_spoil(name.id)));
    (new, is_blocked)
}

/// Whether the task's Helper tells a key that it lacks from a share that does not decrypt. DAP-18 does not, but Janus does.
fn names_unknown_keys(task: &Task) -> bool {
    task.rules().unknown_key_reason == Reason::HpkeUnknownConfigId
        || task.options.dialect == Some(Dialect::Janus09)
}

/// Whether other software has put a key that is not `known` in the place of this one, among those that it has `given`.
fn is_displaced(key: &HelperKey, given: &[KeyName], known: &[HelperKey]) -> bool {
    let is_new = |name: &KeyName| known.iter().all(|key| key.name != *name);
    !given.contains(&key.name) && given.iter().any(|name| name.id == key.name.id && is_new(name))
}

/// Whether the key with this `name` is new, or was first seen after an `earlier` one.
fn follows(known: &[HelperKey], name: KeyName, earlier: &HelperKey) -> bool {
    known.iter().take_while(|key| key.name != earlier.name).all(|key| key.name != name)
}

/// How other software is tested for a key.
#[derive(Clone, Copy)]
enum KeyTest<'a> {
    /// It [says](names_unknown_keys) if it has no key with this ID.
    ById(u8),
    /// It must decrypt a share for this key.
    ByUse(&'a HpkeConfig),
}

/// The tests for the keys of one task's Helper. It holds the keys that control has kept, if the tests need them.
struct KeyTests(Option<Vec<HelperConfig>>);

impl KeyTests {
    /// Also has control keep the keys that were `polled`, since the Helper will not give them again once they are retired.
    async fn of(client: &HelperClient, task: &KnownTask, polled: &Polled) -> Result<Self, TransientError> {
        let core = &client.core;
        if names_unknown_keys(task.dap()) {
            return Ok(Self(None));
        }
        let kept = core.read(GroupId::CONTROL, &ReadHelperConfigs(task.key)).await?;
        let given =
            polled.configs.iter().take(lost_keys::MOST_ADVERTISED).filter(|it| Recipient::new(it).is_ok());
        let given = Vec::from_iter(given.map(|it| HelperConfig(lost_keys::name_of(it), it.clone())));
        if polled.is_confirmed && !given.iter().all(|it| kept.contains(it)) {
            core.propose_idempotent(GroupId::CONTROL, &NoteHelperConfigs(task.key, given)).await?;
        }
        Ok(Self(Some(kept)))
    }

    fn get(&self, name: KeyName) -> Option<KeyTest<'_>> {
        let Some(kept) = &self.0 else { return Some(KeyTest::ById(name.id)) };
        kept.iter().find(|it| it.0 == name).map(|it| KeyTest::ByUse(&it.1))
    }
}

/// Tests other software for each known key that is missing from its `reply` from `hpke_config`, before jobs go to it. Its
/// rejections are final, so a backlog must not outrun the next poll. It fails if one of them may be lost, and this node's jobs
/// would not wait for it. Otherwise jobs go on without control, unless a test needs a key that it keeps. A key is tested only if
/// its ID `matters`.
pub(super) async fn review_before_jobs(
    prober: Prober<'_>,
    reply: &[u8],
    matters: impl Fn(u8) -> bool,
) -> Result<(), PeerError> {
    let Prober { client, timeout, .. } = prober;
    let (core, given) = (&client.core, names_in(reply));
    let task = &*core.task(prober.task.key).await.map_err(PeerError::unavailable)?;
    let is_missing = |key: &&HelperKey| {
        key.lost_at.is_none() && matters(key.name.id) && given.iter().all(|name| name.id != key.name.id)
    };
    let mut lost = Vec::new();
    let missing = Vec::from_iter(task.helper_keys.iter().filter(is_missing).map(|key| key.name));
    if !missing.is_empty() {
        let tests = KeyTests::of(client, task, &Polled::default()).await.map_err(PeerError::unavailable)?;
        for name in missing {
            let Some(test) = tests.get(name) else { continue };
            let is_lost = client.ask_anywhere(task, |base| prober.lacks_key(base, test)).await?;
            lost.extend(is_lost.then_some(name));
        }
    }
    let has_new = given.iter().any(|name| task.helper_keys.iter().all(|key| key.name != *name));
    if lost.is_empty() && (!has_new || task.helper_keys.is_empty()) {
        return Ok(());
    }
    let mut polled = Polled::default();
    polled.note(&task.dap().hpke_config_resource(), reply, true, (client, task, timeout)).await;
    if polled.is_confirmed {
        let displaced = task.helper_keys.iter().filter(|key| is_displaced(key, &given, &task.helper_keys));
        lost.extend(displaced.map(|key| key.name));
    }
    let is_kept = polled.is_confirmed && KeyTests::of(client, task, &polled).await.is_ok();
    let advertised = if is_kept { &given[..] } else { &[] };
    let is_lost = |key: &HelperKey| key.lost_at.is_some() || lost.contains(&key.name);
    let now = core.time_bounds().map_err(PeerError::unavailable)?.now;
    let new = lost_keys::revise(&task.helper_keys, advertised, is_lost, now);
    _ = core
        .propose(GroupId::CONTROL, &NoteHelperKeys { task: task.key, old: task.helper_keys.clone(), new })
        .await;
    _ = core.refresh().await;
    let known = &core.task(task.key).await.map_err(PeerError::unavailable)?.helper_keys;
    match known.iter().any(|key| key.lost_at.is_none() && lost.contains(&key.name)) {
        true => Err(PeerError::unavailable("it has lost a key, and control has yet to record that")),
        false => Ok(()),
    }
}

/// All that a review of one task's keys follows from. Once one has ended, another is needed only when this changes.
#[derive(Clone, PartialEq)]
pub(super) struct Review {
    polled: Polled,
    known: Vec<HelperKey>,
    vouches: bool,
    /// The Helper runs other software under DAP-09, so each task may have its own keys.
    is_other_under_09: bool,
    /// The time, in steps of the gap between two inquiries.
    round: u64,
    /// The minute, if this round begins one. One retired key is then tested, in turn.
    minute: Option<u64>,
}

impl Review {
    pub(super) fn new(task: &KnownTask, polled: &Polled, gives_digest: bool, now: Time) -> Self {
        let is_urgent = |key: &HelperKey| key.lost_at.is_some();
        let gap = if task.helper_keys.iter().any(is_urgent) { ASK_AGAIN_SECS } else { ASK_ANYWAY_SECS };
        Self {
            polled: polled.clone(),
            known: task.helper_keys.clone(),
            vouches: task.partner.is_splitsum(),
            is_other_under_09: !gives_digest && task.dap().draft.rules().key_request_names_task,
            round: now.0 / gap,
            minute: (now.0 % ASK_ANYWAY_SECS < gap).then_some(now.0 / ASK_ANYWAY_SECS),
        }
    }

    /// Brings control's record up to date. It is `None` if that has failed, or if the Helper has yet to leave a lost ID.
    pub(super) async fn run(
        self,
        client: &HelperClient,
        task: &KnownTask,
        timeout: Duration,
    ) -> Option<Self> {
        let is_first = self.known.is_empty() && !self.is_other_under_09;
        let known = &if is_first {
            known_of(&client.core.cache()?.metadata, &task.partner, task.dap())
        } else {
            self.known.clone()
        };
        let answer = if self.vouches {
            let seen = Inquiry::Keys(lost_keys::names_to_ask(known));
            client.inquire_anywhere(task, &seen, timeout).await.ok()?
        } else if let Some(answer) = self.without_inquiry(client, task, known, timeout).await.ok()? {
            answer
        } else {
            return Some(self);
        };
        let now = client.core.now()?;
        let (mut new, is_blocked) = revise(known, &answer, now);
        if !self.vouches {
            // Once a key is back under its ID, the one that had displaced it is forgotten, and so is new if it comes again.
            let given = &answer.advertised;
            new.retain(|key| {
                given.contains(&key.name)
                    || given.iter().all(|name| name.id != key.name.id || follows(known, *name, key))
            });
        }
        if new != self.known {
            let note = NoteHelperKeys { task: task.key, old: self.known.clone(), new };
            client.core.propose(GroupId::CONTROL, &note).await.ok().filter(|&is_noted| is_noted)?;
        }
        (!is_blocked || !self.vouches).then_some(self)
    }

    /// What can be found out of a Helper that does not vouch, unless it gives no keys and none can be seen to return.
    async fn without_inquiry(
        &self,
        client: &HelperClient,
        task: &KnownTask,
        known: &[HelperKey],
        timeout: Duration,
    ) -> anyhow::Result<Option<Answer>> {
        let mut polled = self.polled.clone();
        // The last poll may have gone to a dead address, or be older than a loss that a job's test has found.
        if self.is_other_under_09
            || polled.keys.is_empty() && !self.known.is_empty()
            || known.iter().any(|key| key.lost_at.is_some() && polled.keys.contains(&key.name))
        {
            let resource = task.dap().hpke_config_resource();
            let fetch = async |base| {
                client.get(task, base, &resource, timeout).await.map_err(PeerError::unavailable).into()
            };
            let (called, asked) = client.at_any_address(task, fetch).await;
            let mut reply = called.outcome?;
            if names_in(reply.body()).is_empty() {
                // An address that refuses everything at once may be picked each time, if the others are slow.
                let others = addresses_of(task).iter().filter(|base| *base != asked);
                let asks = Vec::from_iter(others.map(|base| client.get(task, base, &resource, timeout)));
                let mut replies = join_all(asks).await.into_iter().flatten();
                reply = replies.find(|it| !names_in(it.body()).is_empty()).unwrap_or(reply);
            }
            polled = Polled::default();
            polled.note(&resource, reply.body(), true, (client, task, timeout)).await;
        }
        let tests = KeyTests::of(client, task, &polled).await?;
        let may_return = self.known.iter().any(|key| key.lost_at.is_some() && tests.get(key.name).is_some());
        if polled.keys.is_empty() && !may_return {
            return Ok(None);
        }
        let now = client.core.now().ok_or(TransientError::Starting)?;
        let prober = Prober { client, task, now, timeout, is_patient: false };
        let has_changed = polled.keys.iter().any(|name| known.iter().all(|key| key.name != *name));
        let is_replaced = |key: &&HelperKey| match key.lost_at {
            Some(_) => {
                !polled.keys.contains(&key.name)
                    && polled.keys.iter().any(|name| name.id == key.name.id && follows(known, *name, key))
            }
            None => polled.is_confirmed && self.known.contains(key) && is_displaced(key, &polled.keys, known),
        };
        let replaced = known.iter().filter(is_replaced);
        let mut lost = Vec::from_iter(replaced.map(|key| key.name));
        let retired =
            Vec::from_iter(known.iter().filter(|key| polled.keys.iter().all(|name| name.id != key.name.id)));
        // A key that is deleted on purpose should be refused before any upload for it is acknowledged, and holds up a job.
        let held = Vec::from_iter(retired.iter().filter(|key| key.lost_at.is_none()).map(|key| key.name));
        let in_turn =
            self.minute.and_then(|it| it.checked_rem(held.len() as u64)).map(|at| held[at as usize]);
        for key in retired {
            // Each test leaves a row in the Helper's ledger, so a key is tested only while there is cause.
            let has_cause = has_changed
                || in_turn == Some(key.name)
                || key
                    .lost_at
                    .is_some_and(|lost| now < task.settings.remembers_until(task.dap().bucket_of(lost)));
            let is_lost = match tests.get(key.name).filter(|_| has_cause) {
                None => key.lost_at.is_some(),
                Some(test) if key.lost_at.is_some() => {
                    !client.ask_anywhere(task, |base| prober.has_key_again(base, test)).await?
                }
                Some(test) => client.ask_anywhere(task, |base| prober.lacks_key(base, test)).await?,
            };
            lost.extend(is_lost.then_some(key.name));
        }
        Ok(Some(Answer { lost, advertised: if polled.is_confirmed { polled.keys } else { Vec::new() } }))
    }
}

impl Prober<'_> {
    /// Whether the Helper shows that it lacks this key.
    async fn lacks_key(self, base: &str, key: KeyTest<'_>) -> Result<bool, PeerError> {
        self.before_end().holds_key(base, key).await.map(|holds| holds == Some(false))
    }

    /// Whether the Helper shows that a lost key is back. It may look at the date first, so earlier ones are tried too.
    async fn has_key_again(self, base: &str, key: KeyTest<'_>) -> Result<bool, PeerError> {
        let last = self.before_end();
        for test in [vec![last], last.earlier()].concat() {
            if let Some(holds) = test.holds_key(base, key).await? {
                return Ok(holds);
            }
        }
        Ok(false)
    }

    /// Whether the Helper holds the key. It is `None` if its verdict is not about that.
    async fn holds_key(self, base: &str, key: KeyTest<'_>) -> Result<Option<bool>, PeerError> {
        let config = match key {
            KeyTest::ById(id) => PrivateKey::generate().config(id),
            KeyTest::ByUse(config) => config.clone(),
        };
        Ok(match (key, self.try_broken_proof(base, &Some(config)).await?) {
            (_, Err(Reason::HpkeUnknownConfigId)) => Some(false),
            (KeyTest::ById(_), Err(Reason::HpkeDecryptError))
            | (KeyTest::ByUse(_), Err(Reason::VdafVerifyError)) => Some(true),
            // If the task's parameters differ, nothing decrypts under the advertised key either.
            (KeyTest::ByUse(_), Err(Reason::HpkeDecryptError)) => {
                let advertised = usable_key(&self.keys_for_tests(base).await?).ok();
                let fails_too = advertised.is_some()
                    && self.try_broken_proof(base, &advertised).await? == Err(Reason::HpkeDecryptError);
                (!fails_too).then_some(false)
            }
            _ => None,
        })
    }
}
