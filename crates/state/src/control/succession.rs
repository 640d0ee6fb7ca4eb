//! Which Leader has which of a task's buckets, as its Helper sees it.
//!
//! If two Leaders' reports counted in one bucket, neither's sum would match the Helper's. So each Leader that takes a task over
//! is its [`Successor`] from a start, at which the task ends for the one before. A Leader becomes that in one of two ways:
//!
//! - It has just imported the task, and names its start. The Helper puts that off, if it has counted another's reports since.
//! - It is the first to show a token that is newer than the last move. The Helper then gives it a start.
//!
//! The Helper's backup may lack a move, so the earlier Leader keeps its [`Departure`] too.

use std::{collections::BTreeMap, ops::Range};

use dap::{Bucket, Interval, Time};
use serde::{Deserialize, Serialize};

use super::{Bearer, ClusterMetadata, Founded, Generation, TaskRecord, TaskSettings, TokenHash};
use crate::{Capability, PartialResets, TaskKey, message::requests};

/// How many of a task's earlier successors are remembered.
const EARLIER_KEPT: usize = 8;

requests! {
    since V6;
    Command NoteSuccessor => ();
}

requests! {
    since V7;
    Command TakeOverByToken => ();
    Command ResumeTask => ();
    Command TakeOverLate => ();
    Command NoteDeparture => ();
    Command HearOutgoingRestore => ();
}

handlers! {
    note_successor,
    take_over_by_token,
    resume_task,
    take_over_late,
    note_departure,
    hear_outgoing_restore,
}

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

/// What a Helper knows of a moved task's Leaders, besides the present [successor](super::Handshake::successor).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Succession {
    /// The successors before that one, the oldest first.
    earlier: Vec<Successor>,
    /// The tokens that earlier Leaders have too, if the task has since got a newer one.
    shared_tokens: Option<Vec<TokenHash>>,
    /// Each token that was newer than a move, with the Leader that first showed it. No other can take over with it.
    spent_tokens: BTreeMap<TokenHash, LeaderId>,
    comeback: Option<Comeback>,
    /// The resets that have spared another Leader's sums.
    resets: PartialResets,
    /// The latest restore that each outgoing Leader has [told of](HearOutgoingRestore).
    outgoing_restores: BTreeMap<[u8; 8], Time>,
    /// The only part that a Leader has.
    departure: Option<Departure>,
}

/// How a successor stood when the Helper gave it its start.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Comeback {
    /// When the task had ended for it.
    left_at: Time,
    /// The start that it had.
    old_start: Time,
}

/// What a Leader has been told of its task's move to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Departure {
    /// When the task has ended for this Leader.
    pub at: Time,
    /// When the Helper that said so had last been restored. After a later restore, it may have forgotten the move.
    pub helper_restored_at: Option<Time>,
    /// The token that this Leader had. Its operator gives it another to move the task back.
    pub token: TokenHash,
}

/// Sets a Leader's [`Departure`] from a task.
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteDeparture(pub TaskKey, pub Option<Departure>);

/// Resets the sums of a restored Leader's last buckets before a move, if the Helper [awaits that](ClusterMetadata::awaits_outgoing_restore).
#[derive(Debug, Serialize, Deserialize)]
pub struct HearOutgoingRestore(pub TaskKey, pub Generation);

/// Takes in the start that a Leader has named. `None` calls the last move off.
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteSuccessor(pub TaskKey, pub Option<Successor>);

/// Makes a Leader the task's [`Successor`], if its token [allows that](ClusterMetadata::lets_take_over).
#[derive(Debug, Serialize, Deserialize)]
pub struct TakeOverByToken {
    /// The task.
    pub task: TaskKey,
    /// The token that the Leader has shown.
    pub token: TokenHash,
    /// The Leader.
    pub leader: LeaderId,
    /// The start that it has named.
    pub old_start: Option<Time>,
    /// When the next bucket begins. With `None`, the Leader only spends the token.
    pub next_edge: Option<Time>,
}

/// Makes a new Leader the task's [`Successor`] from a later start than its own, unless it is that already.
#[derive(Debug, Serialize, Deserialize)]
pub struct TakeOverLate {
    /// The task.
    pub task: TaskKey,
    /// The Leader, with the first edge after the reports that others have had counted.
    pub successor: Successor,
    /// The start that it has named.
    pub old_start: Time,
}

/// Gives a Leader the start from which its Helper has let it come back. It keeps the reports that it has from before it left.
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
    fn successor(&self, task: TaskKey) -> Option<Successor> {
        self.tasks.get(&task)?.handshake.successor
    }

    /// What this Leader has been told of a task's move to another.
    pub fn departure(&self, task: TaskKey) -> Option<Departure> {
        self.successions.get(&task)?.departure
    }

    /// All of a task's successors, the present one last.
    fn successors(&self, task: TaskKey) -> impl DoubleEndedIterator<Item = Successor> {
        let earlier = self.successions.get(&task).into_iter().flat_map(|it| &it.earlier);
        earlier.copied().chain(self.successor(task))
    }

    /// When the task has ended for this `leader`, because another has taken it over.
    pub fn end_for(&self, task: TaskKey, leader: Option<LeaderId>) -> Option<Time> {
        self.successors(task).rev().take_while(|it| Some(it.id) != leader).map(|it| it.from).min()
    }

    /// When this `leader` last took the task over.
    fn start_for(&self, task: TaskKey, leader: LeaderId) -> Option<Time> {
        self.successors(task).rfind(|it| it.id == leader).map(|it| it.from)
    }

    /// The Leader that a request is from. One that has not `named` itself is known by a token that came after a move. Other
    /// software never spends such a token, and passes for the successor.
    pub fn leader_behind(
        &self,
        task: TaskKey,
        named: Option<LeaderId>,
        token: Option<TokenHash>,
    ) -> Option<LeaderId> {
        let has_newer_token = || self.newer_tokens(task).any(|it| Some(it) == token);
        let spender = || self.spender(task, token?);
        named.or_else(spender).or_else(|| self.successor(task).filter(|_| has_newer_token()).map(|it| it.id))
    }

    /// The Leader that was the first to show `token` after a move.
    pub fn spender(&self, task: TaskKey, token: TokenHash) -> Option<LeaderId> {
        self.successions.get(&task)?.spent_tokens.get(&token).copied()
    }

    /// Whether this `leader`'s jobs could pass for another's without its name. It may be given any of the task's tokens at any time,
    /// so no token shows whose a report of the time of an [absence](Self::absence) is.
    pub fn needs_name(&self, task: TaskKey, leader: LeaderId) -> bool {
        let is_mistaken = |token| {
            self.end_for(task, self.leader_behind(task, None, token)) != self.end_for(task, Some(leader))
        };
        let has_bundles = self.tasks.get(&task).is_some_and(|record| record.partner.has_agreement());
        self.tokens(Bearer::Task(task)).iter().any(|&token| is_mistaken(Some(token)))
            || has_bundles && is_mistaken(None)
            || self.absence(task).is_some_and(|it| !it.is_empty())
    }

    /// The task's tokens that are newer than its last move, the newest first.
    fn newer_tokens(&self, task: TaskKey) -> impl Iterator<Item = TokenHash> {
        let shared = self.successions.get(&task).and_then(|it| it.shared_tokens.as_ref());
        let tokens = self.tokens(Bearer::Task(task)).iter().rev().copied();
        tokens.filter(move |token| shared.is_some_and(|shared| !shared.contains(token)))
    }

    /// Whether `token` is newer than the task's last move, and than any token that its successor has shown.
    pub fn lets_take_over(&self, task: TaskKey, token: TokenHash) -> bool {
        let Some(Succession { spent_tokens, .. }) = self.successions.get(&task) else { return false };
        self.newer_tokens(task).take_while(|it| !spent_tokens.contains_key(it)).any(|it| it == token)
    }

    /// The time in which others led the task, if its successor has come back by a token, or has come late.
    pub fn absence(&self, task: TaskKey) -> Option<Range<Time>> {
        Some(self.successions.get(&task)?.comeback?.left_at..self.successor(task)?.from)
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

    /// Whether the `start` that a `leader` names is one that a later move has overtaken.
    pub fn is_overtaken(&self, task: TaskKey, leader: LeaderId, start: Option<Time>) -> bool {
        let Some(Succession { earlier, comeback, .. }) = self.successions.get(&task) else {
            return false;
        };
        match self.end_for(task, Some(leader)) {
            None => comeback.is_some_and(|it| it.old_start == start.unwrap_or_default()),
            // The Helper may have put its start off, unknown to its backup.
            Some(_) => start.is_some_and(|from| earlier.iter().any(|it| it.id == leader && from <= it.from)),
        }
    }
}

impl Founded {
    fn note_successor(&mut self, NoteSuccessor(task, successor): NoteSuccessor) {
        let known = self.metadata.successor(task);
        if known.map(|it| it.id) == successor.map(|it| it.id)
            || !self.metadata.format.has(Capability::LossesByTask)
        {
            return self.change_handshake(task, |it| it.successor = successor);
        }
        // Other software may lead by a token that no Leader has shown. The task must not end for it at an older start.
        let may_have_moved_on =
            self.metadata.newer_tokens(task).any(|token| self.metadata.lets_take_over(task, token));
        let mut all = Vec::from_iter(self.metadata.successors(task).filter(|_| !may_have_moved_on));
        match successor {
            Some(successor) => all.push(successor),
            None => _ = all.pop(),
        }
        self.set_successors(task, all, None, None);
    }

    fn take_over_late(&mut self, TakeOverLate { task, successor, old_start }: TakeOverLate) {
        // Otherwise the reports may be its own.
        if self.metadata.tasks.contains_key(&task)
            && self.metadata.successor(task).is_none_or(|it| it.id != successor.id)
        {
            self.note_successor(NoteSuccessor(task, Some(successor)));
            let succession = self.change_metadata().successions.entry(task).or_default();
            succession.comeback = Some(Comeback { left_at: old_start, old_start });
        }
    }

    fn take_over_by_token(&mut self, command: TakeOverByToken) {
        let TakeOverByToken { task, token, leader, old_start, next_edge } = command;
        if !self.metadata.lets_take_over(task, token) {
            return;
        }
        let tokens = self.metadata.tokens(Bearer::Task(task)).to_vec();
        let spent = &mut self.change_metadata().successions.entry(task).or_default().spent_tokens;
        spent.retain(|token, _| tokens.contains(token));
        spent.insert(token, leader);
        let Some((left_at, next_edge)) = self.metadata.end_for(task, Some(leader)).zip(next_edge) else {
            return;
        };
        let own_start = old_start.unwrap_or_default();
        // Each move that has yet to begin is called off.
        let mut all = Vec::from_iter(self.metadata.successors(task).filter(|it| it.from < next_edge));
        match all.last() {
            None => all.push(Successor { id: leader, from: own_start }),
            Some(last) if last.id == leader => {}
            Some(_) => all.push(Successor { id: leader, from: own_start.max(next_edge) }),
        }
        let shared_tokens = tokens.into_iter().take_while(|&it| it != token).collect();
        self.set_successors(task, all, Some(shared_tokens), Some(Comeback { left_at, old_start: own_start }));
    }

    /// Stores `all` of a task's successors, and what goes with the last.
    fn set_successors(
        &mut self,
        task: TaskKey,
        mut all: Vec<Successor>,
        shared_tokens: Option<Vec<TokenHash>>,
        comeback: Option<Comeback>,
    ) {
        let present = all.pop();
        self.change_handshake(task, |it| it.successor = present);
        if all.len() > EARLIER_KEPT {
            // The first one's start still ends the task for the Leader that is forgotten.
            all.remove(1);
        }
        let successions = &mut self.change_metadata().successions;
        let rest = successions.remove(&task).unwrap_or_default();
        let succession = Succession { earlier: all, shared_tokens, comeback, ..rest };
        if succession != Succession::default() {
            successions.insert(task, succession);
        }
    }

    /// Keeps the reset that has just been made from the buckets before the `restored` Leader's start. Their sums are another's.
    pub(super) fn spare_earlier_leaders(&mut self, task: TaskKey, restored: LeaderId) {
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
            self.skip_numbers(task, at);
        }
    }

    /// A task has a new token. Earlier Leaders have the `older` ones, and stay shut out.
    pub(super) fn outrank_successor(&mut self, task: TaskKey, older: &[TokenHash]) {
        if !self.metadata.format.has(Capability::LossesByTask) {
            self.change_handshake(task, |it| it.successor = None);
        } else if self.metadata.successor(task).is_some() {
            let succession = self.change_metadata().successions.entry(task).or_default();
            succession.shared_tokens.get_or_insert_with(|| older.into());
        }
    }

    /// No request under an agreement takes a task over by its token. So there a move is forgotten once no earlier Leader has one.
    pub(super) fn forget_sole_leaders(&mut self) {
        let metadata = &self.metadata;
        let is_sole = |task, shared: &Vec<_>| {
            metadata.tasks.get(&task).is_none_or(|record| record.partner.has_agreement())
                && !metadata.tokens(Bearer::Task(task)).iter().any(|token| shared.contains(token))
        };
        let all = metadata.successions.iter();
        let sole = all.filter(|(task, it)| it.shared_tokens.as_ref().is_some_and(|it| is_sole(**task, it)));
        for task in Vec::from_iter(sole.map(|(&task, _)| task)) {
            self.set_successors(task, Vec::new(), None, None);
        }
    }
}
