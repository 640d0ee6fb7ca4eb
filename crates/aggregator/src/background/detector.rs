//! The failure detector by which control's leader finds lost members.
//!
//! It polls a few members in each round, so by itself it would take minutes to go round a large cluster. But a member's
//! partners miss its heartbeats within a second. They name it to control's voters as a *suspect*, and the leader polls
//! it next. Only that poll decides, so a partner that is itself cut off can get nobody replaced.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, future::join_all};
use state::{GroupId, NodeId, control::ClusterMetadata, format};
use tokio::time::Instant;

use super::silences;
use crate::core::Core;

/// The first byte of a call that names suspects.
pub(crate) const CALL_TAG: u8 = b'm';
/// A member that has not answered by then is silent.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// An answer is late after this many ticks, as a leader's lease can barely be renewed over such a link.
const LATE_TICKS: u32 = 3;
/// A member is distant once this many of its answers in a row were late.
const DISTANT_AFTER_ANSWERS: u32 = 2;
/// How many of the members that last answered are asked again in a round.
const ASKED_A_ROUND: usize = 12;
/// How often a node looks for followers that have fallen silent.
const LOOK_EVERY: Duration = Duration::from_secs(3);

/// What control's leader last heard from each member.
#[derive(Default)]
pub(super) struct FailureDetector {
    answered: BTreeMap<NodeId, Instant>,
    silent_since: BTreeMap<NodeId, Instant>,
    /// How many of its latest answers were late, for each that has any.
    late_answers: BTreeMap<NodeId, u32>,
}

impl FailureDetector {
    /// Asks every member that is new, silent or suspected, and those that answered longest ago.
    pub(super) async fn poll(&mut self, core: &Core, metadata: &ClusterMetadata) {
        if self.answered.is_empty() && self.silent_since.is_empty() {
            silences::exchange(core, metadata).await;
            self.silent_since = silences::recall(core);
        }
        let were_any_silent = !self.silent_since.is_empty();
        self.answered.retain(|id, _| metadata.members.contains_key(id));
        self.silent_since.retain(|id, _| metadata.members.contains_key(id));
        for suspect in std::mem::take(&mut *core.suspects.lock()) {
            self.answered.remove(&suspect);
        }
        let mut due: Vec<_> = metadata.members.keys().copied().collect();
        due.sort_by_key(|id| self.answered.get(id));
        due.truncate(due.len() - self.answered.len() + ASKED_A_ROUND);
        let asked = Instant::now();
        let ask =
            |id| core.env.groups.clock_of(id, ANSWER_WITHIN).map(move |clock| clock.map(|_| asked.elapsed()));
        let answers = join_all(due.iter().copied().map(ask)).await;
        for (id, answer) in due.into_iter().zip(answers) {
            if answer.is_some_and(|took| took > LATE_TICKS * core.settings.tick()) {
                *self.late_answers.entry(id).or_default() += 1;
            } else {
                self.late_answers.remove(&id);
            }
            if answer.is_some() {
                self.silent_since.remove(&id);
                self.answered.insert(id, Instant::now());
            } else {
                self.answered.remove(&id);
                self.silent_since.entry(id).or_insert_with(Instant::now);
            }
        }
        if were_any_silent || !self.silent_since.is_empty() {
            silences::record(core, &self.silent_since);
            silences::exchange(core, metadata).await;
        }
    }

    /// Whether the member answers, but too slowly to make a quorum with this node.
    pub(super) fn is_distant(&self, id: NodeId) -> bool {
        self.late_answers.get(&id) >= Some(&DISTANT_AFTER_ANSWERS)
    }

    pub(super) fn silent_for(&self, span: Duration) -> BTreeSet<NodeId> {
        self.silent_since.iter().filter(|(_, since)| since.elapsed() >= span).map(|(&id, _)| id).collect()
    }
}

/// Tells control's voters of each follower that falls silent, once. If that is lost, the leader's round finds it.
pub(super) async fn name_suspects(core: Arc<Core>) {
    let mut before = BTreeSet::new();
    loop {
        core.rest(LOOK_EVERY).await;
        let Some(cache) = core.cache().filter(|cache| cache.metadata.members.len() > ASKED_A_ROUND) else {
            continue;
        };
        let silent = core.env.groups.silent_followers();
        if !silent.is_subset(&before) {
            let call = Bytes::from(format::append(&silent, vec![CALL_TAG]));
            let others =
                cache.metadata.placement.nodes(GroupId::CONTROL).into_iter().filter(|&id| id != core.id);
            core.suspects.lock().extend(&silent);
            join_all(others.map(|voter| core.env.groups.call(voter, call.clone(), ANSWER_WITHIN))).await;
        }
        before = silent;
    }
}

/// Answers another node's call that names suspects.
pub(crate) fn hear_suspects(core: &Core, call: &[u8]) -> Option<Bytes> {
    core.suspects.lock().extend(format::decode::<BTreeSet<NodeId>>(call).ok()?);
    Some(Bytes::new())
}
