//! What restores must know of a task that has [moved](super::ownership) between Leaders.
//!
//! Each Leader that takes a task over is its [`Successor`] from an edge, at which the task ends for the one before. A Leader's restore
//! resets only the sums of its own buckets. The Helper's backup may lack a move, so the earlier Leader keeps its [`Departure`] too.

use std::collections::BTreeMap;

use dap::{Bucket, Interval, Time};
use serde::{Deserialize, Serialize};

use super::takeover::Comeback;
use crate::control::{ClusterMetadata, Founded, Generation, TaskRecord, TaskSettings, TokenHash};
use crate::{Capability, PartialResets, TaskKey, message::requests};

requests! {
    V7 Command ResumeTask => ();
    V7 Command NoteDeparture => ();
    V7 Command HearOutgoingRestore => ();
}

handlers! { commands: resume_task, note_departure, hear_outgoing_restore; }

/// Tells a Leader's cluster from any other that has the same task and token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderId(pub [u8; 8]);

/// A Leader that a task has moved to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Successor {
    /// Which Leader it is.
    pub id: LeaderId,
    /// Its start. From then on, the task has ended for every other Leader.
    pub from: Time,
}

/// What is known of a moved task's Leaders, besides the present [successor](crate::control::Handshake::successor). The first four fields
/// hold a [move of format 6 or 7](super::takeover).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Succession {
    /// The successors before that one, the oldest first.
    pub(in crate::control) earlier: Vec<Successor>,
    /// The tokens that earlier Leaders have too, if the task has since got a newer one.
    pub(super) shared_tokens: Option<Vec<TokenHash>>,
    /// Each token that was newer than a move, with the Leader that first showed it. No other can take over with it.
    pub(super) spent_tokens: BTreeMap<TokenHash, LeaderId>,
    pub(super) comeback: Option<Comeback>,
    /// The resets that have spared another Leader's sums.
    pub(in crate::control) resets: PartialResets,
    /// The latest restore that each outgoing Leader has [told of](HearOutgoingRestore).
    pub(super) outgoing_restores: BTreeMap<[u8; 8], Time>,
    /// The only part that a Leader has.
    pub(super) departure: Option<Departure>,
}

/// What a Leader has been told of its task's move to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Departure {
    /// When the task has ended for this Leader.
    pub at: Time,
    /// When the Helper that said so had last been restored. After a later restore, it may have forgotten the move.
    pub helper_restored_at: Option<Time>,
    /// The token that this Leader had. At a Helper of 0.7.0, another moves the task back.
    pub token: TokenHash,
}

/// Sets a Leader's [`Departure`] from a task.
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteDeparture(pub TaskKey, pub Option<Departure>);

/// Resets the sums of a restored Leader's last buckets before a move, if the Helper [awaits that](ClusterMetadata::awaits_outgoing_restore).
#[derive(Debug, Serialize, Deserialize)]
pub struct HearOutgoingRestore(pub TaskKey, pub Generation);

/// Gives a Leader the start from which its Helper has handed it the task. It keeps any reports that it has from before.
#[derive(Debug, Serialize, Deserialize)]
pub struct ResumeTask {
    /// The task.
    pub task: TaskKey,
    /// Its start when the Helper was asked. Nothing changes if it has another by now.
    pub old_start: Option<Time>,
    /// The new start.
    pub at: Time,
}

impl ClusterMetadata {
    pub(in crate::control) fn successor(&self, task: TaskKey) -> Option<Successor> {
        self.tasks.get(&task)?.handshake.successor
    }

    /// What this Leader has been told of a task's move to another.
    pub fn departure(&self, task: TaskKey) -> Option<Departure> {
        self.successions.get(&task)?.departure
    }

    /// All of a task's successors, the present one last.
    pub(in crate::control) fn successors(
        &self,
        task: TaskKey,
    ) -> impl DoubleEndedIterator<Item = Successor> + use<> {
        if self.ownerships.moved.contains_key(&task) {
            return self.owners(task).successors().into_iter();
        }
        let earlier = self.successions.get(&task).into_iter().flat_map(|it| &it.earlier);
        Vec::from_iter(earlier.copied().chain(self.successor(task))).into_iter()
    }

    /// When the task has ended for this `leader`, because another has taken it over.
    pub fn end_for(&self, task: TaskKey, leader: Option<LeaderId>) -> Option<Time> {
        self.successors(task).rev().take_while(|it| Some(it.id) != leader).map(|it| it.from).min()
    }

    /// When this `leader` last took the task over.
    fn start_for(&self, task: TaskKey, leader: LeaderId) -> Option<Time> {
        self.successors(task).rfind(|it| it.id == leader).map(|it| it.from)
    }

    /// Whether a Leader that the task moves from has been `restored` so late that a bucket of its own may have stayed open, and
    /// control has yet to hear of that.
    pub fn awaits_outgoing_restore(&self, task: TaskKey, restored: Generation) -> bool {
        let Some(end) = self.end_for(task, Some(LeaderId(restored.cluster))) else { return false };
        let heard = self.successions.get(&task).and_then(|it| it.outgoing_restores.get(&restored.cluster));
        self.format.has(Capability::LossesByTask)
            && self.tasks[&task].handshake.restores.is_news(restored)
            && heard < Some(&restored.since)
            // An earlier one is heard like any other, before the successor can have counted a report. Clocks may differ as much again.
            && end <= restored.since.plus(2 * TaskSettings::MAX_LEAD_SECS)
    }

    /// Those of a task's resets that have spared some buckets.
    pub fn partial_resets(&self, task: TaskKey) -> Option<&PartialResets> {
        Some(&self.successions.get(&task)?.resets).filter(|it| !it.0.is_empty())
    }
}

impl Founded {
    /// Keeps the reset that has just been made from the buckets before the `restored` Leader's start. Their sums are another's.
    pub(in crate::control) fn spare_earlier_leaders(&mut self, task: TaskKey, restored: LeaderId) {
        let TaskRecord { settings, closed, .. } = &self.metadata.tasks[&task];
        let first = self.metadata.start_for(task, restored).map(|start| settings.task.bucket_of(start));
        if let Some(first) = first.filter(|&first| first > closed.expired_before())
            && self.metadata.format.has(Capability::LossesByTask)
        {
            let reached = Interval { start: first, end: Bucket(u64::MAX) };
            self.metadata.successions.entry(task).or_default().resets.0.insert(closed.resets(), reached);
        }
    }

    /// The task's record keeps the generation that the successor's jobs name.
    fn hear_outgoing_restore(&mut self, HearOutgoingRestore(task, restored): HearOutgoingRestore) {
        let leader = LeaderId(restored.cluster);
        let end = self.metadata.end_for(task, Some(leader));
        let Some(end) = end.filter(|_| self.metadata.awaits_outgoing_restore(task, restored)) else { return };
        let start = self.metadata.start_for(task, leader).unwrap_or_default();
        let is_news = self.remember_generation(task, restored);
        let TaskRecord { settings, closed, .. } = self.change_task(task);
        let own = Interval { start: settings.task.bucket_of(start), end: settings.task.bucket_of(end) };
        let reset = (is_news && own.start < own.end && closed.reset()).then(|| (closed.resets(), own));
        let succession = self.metadata.successions.entry(task).or_default();
        succession.outgoing_restores.insert(restored.cluster, restored.since);
        succession.resets.0.extend(reset);
    }

    fn note_departure(&mut self, NoteDeparture(task, departure): NoteDeparture) {
        if self.metadata.tasks.contains_key(&task) && self.metadata.departure(task) != departure {
            self.change_metadata().successions.entry(task).or_default().departure = departure;
        }
    }

    fn resume_task(&mut self, ResumeTask { task, old_start, at }: ResumeTask) {
        if self.metadata.tasks.get(&task).is_some_and(|it| it.starts_at == old_start) && old_start < Some(at)
        {
            self.change_task(task).starts_at = Some(at);
            // The move may yet be brought forward, so from format 9 on the first batch does this.
            if !self.metadata.format.has(Capability::Format9) {
                self.collection.skip_numbers(&self.metadata, task, at);
            }
        }
    }
}
