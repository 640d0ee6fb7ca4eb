//! How formats 6 and 7 recorded a task's move: a Leader took the task over by naming a start, or by showing a newer token.
//!
//! No node proposes these commands any more. They remain so that old logs replay, and what they have stored is read as
//! [ownerships](super::ownership).

use dap::Time;
use serde::{Deserialize, Serialize};

use crate::control::{
    Bearer, ClusterMetadata, Founded, LeaderId, Ownership, Succession, Successor, TokenHash,
};
use crate::{Capability, TaskKey, message::requests};

/// How many of a task's earlier successors are remembered.
const EARLIER_KEPT: usize = 8;

requests! {
    V6 Command NoteSuccessor => ();
    V7 Command TakeOverByToken => ();
    V7 Command TakeOverLate => ();
}

handlers! { commands: note_successor, take_over_by_token, take_over_late; }

/// How a successor stood when the Helper gave it its start.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Comeback {
    /// When the task had ended for it.
    left_at: Time,
    /// The start that it had.
    old_start: Time,
}

/// Takes in the start that a Leader has named. `None` calls the last move off.
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteSuccessor(pub TaskKey, pub Option<Successor>);

/// Makes a Leader the task's [`Successor`], if it is the first to show a token that is newer than the last move.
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

impl ClusterMetadata {
    /// The ownerships of a task that has a successor. The Leaders shared its tokens until it got a newer one.
    pub(super) fn ownerships_of_v7(&self, task: TaskKey) -> Vec<Ownership> {
        let later = self.successors(task).map(|it| Ownership {
            from: it.from,
            leader: Some(it.id),
            ..Ownership::default()
        });
        let mut list = Vec::from_iter([Ownership::default()].into_iter().chain(later));
        // A Leader that has come back, and had not taken the task over before, was the first.
        let comeback = self.successions.get(&task).and_then(|it| it.comeback);
        let returned = self.successor(task).filter(|_| comeback.is_some_and(|it| it.old_start < it.left_at));
        list[0].leader = returned
            .map(|it| it.id)
            .filter(|&id| self.successors(task).filter(|it| it.id == id).count() == 1);
        for &token in self.tokens(Bearer::Task(task)) {
            let place = match self.successions.get(&task).and_then(|it| it.spent_tokens.get(&token)) {
                Some(&spender) => list.iter().rposition(|it| it.leader == Some(spender)).unwrap_or(0),
                None if self.newer_tokens(task).any(|it| it == token) => list.len() - 1,
                None => 0,
            };
            list[place].tokens.push(token);
        }
        list
    }

    /// The task's tokens that are newer than its last move, the newest first.
    fn newer_tokens(&self, task: TaskKey) -> impl Iterator<Item = TokenHash> {
        let shared = self.successions.get(&task).and_then(|it| it.shared_tokens.as_ref());
        let tokens = self.tokens(Bearer::Task(task)).iter().rev().copied();
        tokens.filter(move |token| shared.is_some_and(|shared| !shared.contains(token)))
    }

    /// Whether `token` is newer than the task's last move, and than any token that its successor has shown.
    fn lets_take_over(&self, task: TaskKey, token: TokenHash) -> bool {
        let Some(Succession { spent_tokens, .. }) = self.successions.get(&task) else { return false };
        self.newer_tokens(task).take_while(|it| !spent_tokens.contains_key(it)).any(|it| it == token)
    }
}

impl Founded {
    /// Deletes what the task's ownerships now say.
    pub(super) fn forget_move_of_v7(&mut self, task: TaskKey) {
        self.metadata.successions.entry(task).and_modify(|it| it.spent_tokens.clear());
        self.set_successors(task, Vec::new(), None, None);
    }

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

    /// A task has a new token. Earlier Leaders have the `older` ones, and stay shut out.
    pub(in crate::control) fn outrank_successor(&mut self, task: TaskKey, older: &[TokenHash]) {
        if !self.metadata.format.has(Capability::LossesByTask) {
            self.change_handshake(task, |it| it.successor = None);
        } else if self.metadata.successor(task).is_some()
            && !self.metadata.ownerships.moved.contains_key(&task)
        {
            let succession = self.change_metadata().successions.entry(task).or_default();
            succession.shared_tokens.get_or_insert_with(|| older.into());
        }
    }

    /// No request under an agreement takes a task over by its token. So there a move is forgotten once no earlier Leader has one.
    pub(in crate::control) fn forget_sole_leaders(&mut self) {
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
