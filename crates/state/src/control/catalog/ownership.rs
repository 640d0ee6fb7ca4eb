//! Which Leader owns which of a task's buckets, as its Helper keeps it.
//!
//! If two Leaders' reports counted in one bucket, neither's sum would match the Helper's. So each bucket has one [`Ownership`], and a
//! job counts only in the buckets of the token that it comes with. The first splitsum Leader to show a token [claims](ClaimTask)
//! its ownership. No other is then confirmed with that token, and this one keeps its buckets with any later token, by naming itself.
//!
//! Only the Helper's operator adds an ownership, with [`HandOver`]. Its token works once two things have happened:
//!
//! - Each splitsum Leader that loses buckets has [answered](HearOfEnd) that it knows its end. If that took long, the edge is put
//!   off, so that it has acknowledged no report beyond it.
//! - If backups are in use, one holds the hand-over. Otherwise a restore would give the buckets back to the earlier Leader.
//!
//! A Helper may still forget a hand-over, as when it is restored from an older backup. So each Leader keeps its [`Tenure`]. Once the
//! operator has handed it the task again, it [gets those buckets back](Owners::forgotten), and the reports that it holds count.

use std::{borrow::Cow, collections::BTreeMap, ops::Range};

use dap::{Role, Time};
use serde::{Deserialize, Serialize};

use super::{
    afresh::rekey,
    start::{edge_after, edge_from, round_up},
};
use crate::control::{
    Bearer, ClusterMetadata, Declined, Founded, LeaderId, PartnerKey, Phase, Successor, TaskRecord,
    TokenHash, cluster::tokens::MAX_TOKENS,
};
use crate::{TaskKey, message::requests};

requests! {
    V8 Command HandOver => Result<(), Declined>;
    V8 Command HearOfEnd => ();
    V8 Command ClaimTask => ();
    V8 Command NoteEarliestStart => ();
    V8 Command NoteTenure => ();
    V8 Command HearOfDeparture => ();
}

handlers! {
    commands: hand_over, hear_of_end, claim_task, note_earliest_start, note_tenure, hear_of_departure;
}

/// The end of the buckets that no later ownership cuts short.
const NEVER: Time = Time(u64::MAX);

/// Why the first Leader cannot be asked to answer a hand-over.
const UNKNOWN: &str = "the task's Leader is not known to run splitsum, so it cannot be asked, and any report that it takes after \
                       the hand-over would be lost: have its operator end the task by then, and give --drop-reports";
/// Why a later one cannot.
const UNCLAIMED: &str = "no splitsum Leader has shown the token of an earlier hand-over, so whoever has it cannot be asked, and \
                         any report that it takes after this one would be lost: see that no Leader uses that token by then, \
                         and give --drop-reports";

/// All that control stores of this.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ownerships {
    /// On a Helper, those of each task that has moved, the oldest first.
    pub(super) moved: BTreeMap<TaskKey, Vec<Ownership>>,
    /// On a Helper, the Leader that has claimed each partner's tasks which have not moved, and the last task that it has claimed.
    pub(super) leaders: BTreeMap<PartnerKey, (LeaderId, TaskKey)>,
    /// On a Helper, the Leader that had each task when another took that one's place under their agreement.
    displaced: BTreeMap<TaskKey, LeaderId>,
    /// On a Leader, the edge from which its Helper has handed it each task.
    earliest_starts: BTreeMap<TaskKey, Time>,
    /// On a Leader, what it has had by the last hand-over of each task that it has claimed. A first Leader keeps one only as it leaves.
    tenures: BTreeMap<TaskKey, Tenure>,
}

/// The right to a task's buckets from one edge on, until the earliest edge of any later ownership.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ownership {
    /// That edge.
    pub from: Time,
    /// The tokens that stand for it. One that no ownership lists stands for the last, so a rotation changes nothing here.
    pub tokens: Vec<TokenHash>,
    /// The splitsum Leader that has claimed it.
    pub leader: Option<LeaderId>,
    /// The Leaders that have yet to answer. Until all have, the buckets are still theirs.
    pub(super) awaited: Vec<LeaderId>,
    /// The version of the metadata that a backup must hold before its tokens work.
    pub(super) backup_version: Option<u64>,
    /// The buckets before its edge that its Leader has got back, from a hand-over that this Helper had forgotten.
    pub(super) regained: Option<Range<Time>>,
    /// A hand-over made it. It is neither the first nor a move of format 6 or 7.
    pub(super) is_handed_over: bool,
}

impl Ownership {
    /// The edge of its first bucket.
    pub fn start(&self) -> Time {
        self.regained.as_ref().map_or(self.from, |it| it.start)
    }
}

/// What a Leader has by the last ownership that it has claimed. The Helper tells it so, and it tells a Helper that has forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tenure {
    /// The [edge](Ownership::from) by which that ownership is known. The first one's is zero.
    pub edge: Time,
    /// Its [start](Ownership::start).
    pub start: Time,
    /// The edge from which another Leader has the task. It is no later than the start if the move was called off.
    pub end: Option<Time>,
    /// The Helper knows nothing of it any more, and would reject its reports. So the Leader holds them.
    pub is_forgotten: bool,
}

/// What a hand-over still waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HandOverWait {
    /// An earlier Leader's answer.
    EarlierLeader,
    /// A backup that holds it.
    Backup,
}

/// See [`ClusterMetadata::end_by_answer`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AnsweredEnd {
    /// No Leader has a report from this time on.
    Agreed(Time),
    /// The same, but the Leader that has the buckets before it has yet to answer.
    NoLaterThan(Time),
}

/// Gives a task's buckets from an edge on to a new token. It replaces a hand-over that still awaits an answer, and can be repeated.
#[derive(Debug, Serialize, Deserialize)]
pub struct HandOver {
    /// The task.
    pub task: TaskKey,
    /// The new token.
    pub token: TokenHash,
    /// It is rounded up to a bucket's edge, and put off past any released batch. No report that has counted, or is in a job under way, is as late.
    pub at: Time,
    /// No earlier Leader is waited for, although the reports that one takes after the edge are lost.
    pub drops_reports: bool,
    /// Cluster time when the request was made.
    pub now: Time,
}

/// A Leader's answer to the hand-over that awaits it: it takes no more uploads of that edge or later.
#[derive(Debug, Serialize, Deserialize)]
pub struct HearOfEnd {
    /// The task.
    pub task: TaskKey,
    /// The Leader.
    pub leader: LeaderId,
    /// The end that it knows of.
    pub end: Time,
    /// No report that it has taken is dated later than this.
    pub latest: Time,
}

/// Gives a Leader the ownership that it [may claim](Owners::claimable). Under an agreement, it also gets each earlier task
/// that has no Leader, so one command serves a whole launch. It takes another's place there, but none of that one's tasks.
#[derive(Debug, Serialize, Deserialize)]
pub struct ClaimTask {
    /// The task.
    pub task: TaskKey,
    /// The Leader.
    pub leader: LeaderId,
    /// The token that it has shown, unless that was an agreement's.
    pub token: Option<TokenHash>,
    /// The [forgotten](Owners::forgotten) buckets that it gets back. No report of another Leader's has counted in them.
    pub regained: Option<Range<Time>>,
}

/// Tells a Leader the edge before which the buckets are another's, so that no start of its own reaches back into them.
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteEarliestStart(pub TaskKey, pub Option<Time>);

/// Tells a Leader what it has by a hand-over.
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteTenure(pub TaskKey, pub Option<Tenure>);

/// The answer of a Leader that has left the task by a move which this Helper's backup lacks. The hand-over that awaits it then
/// [begins at that move's edge](Owners::may_reach_back), so that the waiting reports of the Leader that took over still count.
#[derive(Debug, Serialize, Deserialize)]
pub struct HearOfDeparture {
    /// The task.
    pub task: TaskKey,
    /// The Leader.
    pub leader: LeaderId,
    /// That edge. No report as late has counted here, and the Leader sends none.
    pub at: Time,
}

/// A task's ownerships, the oldest first. There is always one, and each is known by its place in the list.
pub struct Owners<'a> {
    metadata: &'a ClusterMetadata,
    task: TaskKey,
    list: Cow<'a, [Ownership]>,
}

impl Ownerships {
    pub(super) fn forget_task(&mut self, task: TaskKey) {
        self.moved.remove(&task);
        self.displaced.remove(&task);
        self.earliest_starts.remove(&task);
        self.tenures.remove(&task);
    }

    /// A restored cluster has no latest backup, but the one that it came from holds every hand-over that it knows of.
    pub(in crate::control) fn note_restore(&mut self) {
        self.moved.values_mut().flatten().for_each(|it| it.backup_version = None);
    }
}

impl ClusterMetadata {
    /// What becomes of a task if its Leader at the `place` has no report from `time` on. That says nothing of another Leader's
    /// buckets, so the end comes forward only as far as those. The Leaders repeat their answers until it is agreed.
    pub fn end_by_answer(&self, task: TaskKey, place: usize, time: Time) -> Option<AnsweredEnd> {
        let end = self.tasks.get(&task).filter(|it| it.awaits_end())?.ends_at.unwrap_or(NEVER);
        match self.owners(task).end_of_others(place, time..end) {
            None => Some(AnsweredEnd::Agreed(time)),
            Some(edge) => (edge < end).then_some(AnsweredEnd::NoLaterThan(edge)),
        }
    }

    /// Whether more than one Leader may have had a task that this Helper holds.
    pub fn has_moved(&self, task: TaskKey) -> bool {
        self.ownerships.moved.contains_key(&task) || self.successor(task).is_some()
    }

    /// The ownerships of a task that this Helper holds.
    pub fn owners(&self, task: TaskKey) -> Owners<'_> {
        let list = match self.ownerships.moved.get(&task) {
            Some(list) => list.into(),
            None if self.has_moved(task) => self.ownerships_of_v7(task).into(),
            None => {
                // Two Leaders may each have tasks of their own under one agreement.
                let is_alone = self.tasks.get(&task).is_some_and(|it| !it.partner.has_agreement());
                let leader = self.partners_leader(task).filter(|_| is_alone);
                vec![Ownership { leader, ..Ownership::default() }].into()
            }
        };
        Owners { metadata: self, task, list }
    }

    /// The Leader that has claimed a task which has not moved. Under an agreement, a task that was launched after the last claim has
    /// none, unless it is in use.
    pub fn partners_leader(&self, task: TaskKey) -> Option<LeaderId> {
        let Ownerships { leaders, displaced, .. } = &self.ownerships;
        let TaskRecord { partner, standing, .. } = self.tasks.get(&task)?;
        let covers = |last| task <= last || standing.phase != Phase::Unused || !partner.has_agreement();
        displaced.get(&task).copied().or(leaders.get(partner).filter(|it| covers(it.1)).map(|it| it.0))
    }

    /// What this Leader has by a hand-over, as it was last told.
    pub fn tenure(&self, task: TaskKey) -> Option<Tenure> {
        self.ownerships.tenures.get(&task).copied()
    }

    /// The end that a hand-over asks of this Leader, while that has yet to answer. The edge will be put off, so the end is not final.
    pub fn unanswered_edge(&self, task: TaskKey) -> Option<Time> {
        let (at, tenure) = (self.departure(task)?.at, self.tenure(task)?);
        (!tenure.is_forgotten && tenure.edge < at && tenure.end.is_none_or(|end| at < end)).then_some(at)
    }

    /// The edge of a move by which this Leader has left the task, if the Helper has been restored since it last named that.
    pub fn forgotten_departure(&self, task: TaskKey) -> Option<Time> {
        let restored_at = self.tasks.get(&task)?.handshake.restores.partners.map(|it| it.since);
        self.departure(task).filter(|it| it.helper_restored_at < restored_at).map(|it| it.at)
    }

    /// See [`NoteEarliestStart`].
    pub fn earliest_start(&self, task: TaskKey) -> Option<Time> {
        self.ownerships.earliest_starts.get(&task).copied()
    }
}

impl Owners<'_> {
    /// All of them.
    pub fn list(&self) -> &[Ownership] {
        &self.list
    }

    /// What the ownership at `place` waits for, before its tokens work.
    pub fn wait(&self, place: usize) -> Option<HandOverWait> {
        let (Ownership { awaited, backup_version, .. }, backups) =
            (&self.list[place], &self.metadata.backups);
        if !awaited.is_empty() {
            return Some(HandOverWait::EarlierLeader);
        }
        let is_missing = backups.are_in_use && backups.latest.as_ref().map(|it| it.version) < *backup_version;
        is_missing.then_some(HandOverWait::Backup)
    }

    /// The ownership that a token stands for. A request under an agreement passes for one with the newest token.
    pub fn of_token(&self, token: Option<TokenHash>) -> usize {
        let token = token.or_else(|| self.metadata.tokens(Bearer::Task(self.task)).last().copied());
        let listed = self.list.iter().position(|it| token.is_some_and(|token| it.tokens.contains(&token)));
        listed.unwrap_or(self.list.len() - 1)
    }

    fn claimed_by(&self, leader: LeaderId) -> Option<usize> {
        self.list.iter().rposition(|it| it.leader == Some(leader))
    }

    /// The ownership that `leader` may claim with this `token`. A Leader that has none, and shows another's token, can only be
    /// the first one, whose ID format 7 did not keep.
    pub fn claimable(&self, leader: LeaderId, token: Option<TokenHash>) -> Option<usize> {
        let is_free = |place: usize| self.list[place].leader.is_none() && self.wait(place).is_none();
        match self.of_token(token) {
            place if place > 0 && is_free(place) => Some(place),
            _ => (self.claimed_by(leader).is_none() && is_free(0)).then_some(0),
        }
    }

    /// An ownership of whoever has sent a request with this `token`, and may have `named` itself. A sender that has none must wait.
    pub fn sender(&self, named: Option<LeaderId>, token: Option<TokenHash>) -> Option<usize> {
        match named {
            Some(leader) if self.is_impostor(leader, token) => None,
            Some(leader) => self.claimed_by(leader).or_else(|| self.claimable(leader, token)),
            // It has been revoked since its request was admitted.
            None if token.is_some_and(|it| !self.metadata.tokens(Bearer::Task(self.task)).contains(&it)) => {
                None
            }
            None => Some(self.of_token(token)).filter(|&place| self.wait(place).is_none()),
        }
    }

    /// Whether the ownership at `place` came by a hand-over after that of the other Leader which has this `token`.
    fn succeeds(&self, place: usize, token: Option<TokenHash>) -> bool {
        let own = self.of_token(token);
        own < place
            && !self.is_same_leader(own, place)
            && self.list[own + 1..=place].iter().any(|it| it.is_handed_over)
    }

    /// Whether the `named` Leader was handed the task after the one that has this `token`. A name is no secret.
    pub fn is_impostor(&self, named: LeaderId, token: Option<TokenHash>) -> bool {
        self.claimed_by(named).is_some_and(|place| self.succeeds(place, token))
    }

    /// Whether some of these `times` belong to such a later Leader.
    pub fn reaches_a_successor(&self, times: Range<Time>, token: Option<TokenHash>) -> bool {
        let overlaps = |span: &Range<Time>| span.start < times.end && times.start < span.end;
        self.stretches().iter().any(|(place, span)| overlaps(span) && self.succeeds(*place, token))
    }

    fn is_same_leader(&self, one: usize, other: usize) -> bool {
        one == other || self.list[one].leader.is_some() && self.list[one].leader == self.list[other].leader
    }

    /// Whether the jobs of the `sender` would pass for another's without its name. It may be given any token at any time.
    pub fn needs_name(&self, sender: Option<usize>) -> bool {
        let is_own = |&token| sender.is_some_and(|it| self.is_same_leader(it, self.of_token(Some(token))));
        !self.metadata.tokens(Bearer::Task(self.task)).iter().all(is_own)
    }

    /// Each stretch of time that has one Leader, in order, with an ownership of that Leader.
    fn stretches(&self) -> Vec<(usize, Range<Time>)> {
        // Who has the task from each edge on. A later ownership takes its buckets from any earlier one.
        let mut edges = BTreeMap::<Time, usize>::new();
        for (place, ownership) in self.list.iter().enumerate().filter(|(_, it)| it.awaited.is_empty()) {
            for Range { start, end } in ownership.regained.iter().cloned().chain([ownership.from..NEVER]) {
                let next = edges.range(..=end).next_back().map(|(_, &owner)| (end, owner));
                edges.retain(|edge, _| !(start..end).contains(edge));
                edges.extend(next.filter(|_| end < NEVER).into_iter().chain([(start, place)]));
            }
        }
        let mut all = Vec::<(usize, Range<Time>)>::new();
        for (edge, place) in edges {
            match all.last_mut() {
                Some((owner, _)) if self.is_same_leader(*owner, place) => continue,
                Some((_, span)) => span.end = edge,
                None => {}
            }
            all.push((place, edge..NEVER));
        }
        all
    }

    /// The times whose reports count if they come from the `sender`, in order.
    pub fn spans(&self, sender: usize) -> Vec<Range<Time>> {
        let own = self.stretches().into_iter().filter(|&(place, _)| self.is_same_leader(place, sender));
        own.map(|(_, span)| span).collect()
    }

    /// What to tell the `sender` at the time `now`.
    pub fn term(&self, sender: Option<usize>, now: Time) -> Term {
        let spans = sender.map(|it| self.spans(it)).unwrap_or_default();
        let Some(span) = spans.iter().find(|it| now < it.end).or(spans.last()) else {
            return Term { first_start: None, start: None, end: Some(Time(0)) };
        };
        let unless_zero = |time| Some(time).filter(|&it| it > Time(0));
        let asked = self.list.last().filter(|it| !it.awaited.is_empty()).map_or(NEVER, |it| it.from);
        Term {
            first_start: unless_zero(spans[0].start),
            start: unless_zero(span.start),
            end: Some(span.end.min(asked)).filter(|&end| end < NEVER),
        }
    }

    fn knows(&self, leader: LeaderId, kept: Tenure) -> bool {
        self.list.iter().any(|it| it.leader == Some(leader) && it.from == kept.edge)
    }

    /// The tenure to tell the `sender`. Nothing replaces a forgotten one that it has `kept`, until the task is that Leader's again.
    pub fn tenure(&self, sender: Option<usize>, kept: Option<Tenure>) -> Option<Tenure> {
        let forgotten = kept.map(|kept| Tenure { is_forgotten: true, ..kept });
        let Some(place) = sender.filter(|&it| it == 0 || self.list[it].leader.is_some()) else {
            return forgotten;
        };
        let ownership = &self.list[place];
        let end = Some(self.spans(place).last().map_or(Time(0), |it| it.end)).filter(|&end| end < NEVER);
        let is_settled = |kept: Tenure| {
            kept.edge < ownership.from || ownership.leader.is_some_and(|it| self.knows(it, kept))
        };
        forgotten.filter(|&kept| end.is_some() && !is_settled(kept)).or(Some(Tenure {
            edge: ownership.from,
            start: ownership.start(),
            end,
            is_forgotten: false,
        }))
    }

    /// The buckets that `leader` has had by a hand-over which this Helper has forgotten, as it claims the ownership at `place`. They
    /// end where the operator has given the task to another Leader since the restore.
    pub fn forgotten(&self, leader: LeaderId, place: usize, kept: Tenure) -> Option<Range<Time>> {
        let since = kept.start.max(self.metadata.restored_at().unwrap_or_default());
        let others =
            self.list.iter().filter(|it| it.leader.is_some_and(|it| it != leader) && since < it.from);
        let end = others.map(|it| it.from).chain(kept.end).fold(self.list[place].from, Time::min);
        Some(kept.start..end).filter(|span| !span.is_empty() && !self.knows(leader, kept))
    }

    /// Whether the last hand-over awaits an answer from `leader`.
    pub fn awaits(&self, leader: LeaderId) -> bool {
        self.list.last().is_some_and(|it| it.awaited.contains(&leader))
    }

    /// Whether the last hand-over would take buckets only from `leader`, if it began as early as `at`, and awaits that one alone.
    pub fn may_reach_back(&self, leader: LeaderId, at: Time) -> bool {
        let [.., before, last] = self.list() else { return false };
        last.awaited == [leader] && before.leader == Some(leader) && before.from < at && at < last.from
    }

    /// The end of the last of these `times` that belong to another Leader than the `owner`. A first Leader of which nothing is known
    /// is passed over unless a hand-over ended its time, since format 7 took any Leader's start for a move.
    pub fn end_of_others(&self, owner: usize, times: Range<Time>) -> Option<Time> {
        let has_led = |place| self.id(place).is_some() || self.list[1].is_handed_over;
        let last = self.stretches().into_iter().rfind(|(place, span)| {
            let overlaps = span.start.max(times.start) < span.end.min(times.end);
            overlaps && !self.is_same_leader(*place, owner) && has_led(*place)
        });
        last.map(|(_, span)| span.end.min(times.end))
    }

    /// Whether some of these `times` belong to another Leader than the time `own` does.
    pub fn is_shared(&self, times: Range<Time>, own: Time) -> bool {
        let owner = self.stretches().into_iter().find(|(_, span)| span.contains(&own));
        owner.is_some_and(|(owner, _)| self.end_of_others(owner, times).is_some())
    }

    /// How restores tell the Leader at `place` from the others. A later ownership that nobody has claimed goes by its edge.
    pub fn id(&self, place: usize) -> Option<LeaderId> {
        let Ownership { leader, from, .. } = self.list[place];
        leader.or((place > 0).then(|| LeaderId(from.0.to_be_bytes())))
    }

    /// Each Leader that takes the task over from another, in order.
    pub(in crate::control) fn successors(&self) -> Vec<Successor> {
        let later = self.stretches().into_iter().skip(1);
        later.filter_map(|(place, span)| Some(Successor { id: self.id(place)?, from: span.start })).collect()
    }
}

/// A Leader's present or next stretch of buckets, or else its last. That of a Leader which owns none ends at zero.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Term {
    /// The edge before which it owns no bucket. Its earlier reports may still be waiting.
    pub first_start: Option<Time>,
    /// The edge from which it is to take uploads.
    pub start: Option<Time>,
    /// The edge from which another Leader has the task, or is to have it.
    pub end: Option<Time>,
}

/// The edge after the task's last released batch. One that was collected early has closed buckets that are yet to come.
fn end_of_released(TaskRecord { settings, closed, .. }: &TaskRecord) -> Time {
    let last = closed.end_of_collected().filter(|_| !settings.task.is_leader_selected());
    last.map_or(Time(0), |end| settings.task.start_of(end))
}

impl Founded {
    fn hand_over(&mut self, command: HandOver) -> Result<(), Declined> {
        let HandOver { task, token, at, drops_reports, now } = command;
        let metadata = &self.metadata;
        let record = metadata.task(task)?;
        Declined::unless(metadata.identity.role == Role::Helper, "only the Helper hands a task over")?;
        Declined::unless(
            !record.partner.has_agreement(),
            "the task is under an agreement, whose tasks all have one Leader and one token: agree on a new task with the \
             new Leader",
        )?;
        let mut tokens = metadata.tokens(Bearer::Task(task)).to_vec();
        let mut owners = metadata.owners(task);
        if tokens.contains(&token) {
            return Declined::unless(
                owners.list.last().is_some_and(|it| it.tokens == [token]),
                "the task has that token already",
            );
        }
        let from = round_up(&record.settings.task, at, now)?.max(end_of_released(record));
        let replaced = owners.list.to_mut().pop_if(|it| !it.awaited.is_empty()).unwrap_or_default();
        tokens.retain(|it| !replaced.tokens.contains(it));
        Declined::unless(
            tokens.len() < MAX_TOKENS,
            "the task has too many tokens: end the earlier ones with `splitsum key rotate-peer`",
        )?;
        let losers = owners.stretches().into_iter().filter(|(_, span)| from < span.end && !drops_reports);
        let awaited = losers.map(|(place, _)| {
            owners.list[place]
                .leader
                .ok_or_else(|| Declined(if place == 0 { UNKNOWN } else { UNCLAIMED }.into()))
        });
        let awaited = awaited.collect::<Result<_, _>>()?;
        let places = Vec::from_iter(tokens.iter().map(|&it| (it, owners.of_token(Some(it)))));
        let mut list = owners.list.into_owned();
        for (place, ownership) in list.iter_mut().enumerate() {
            ownership.tokens = places.iter().filter(|it| it.1 == place).map(|it| it.0).collect();
        }
        list.push(Ownership {
            from,
            tokens: vec![token],
            awaited,
            is_handed_over: true,
            ..Ownership::default()
        });
        tokens.push(token);
        let metadata = self.change_metadata();
        metadata.lapsing.retain(|&(bearer, old), _| bearer != Bearer::Task(task) || tokens.contains(&old));
        metadata.partner_of_mut(task).expect("each task has a partner").leader_tokens = tokens;
        self.store_hand_over(task, list);
        Ok(())
    }

    fn hear_of_end(&mut self, HearOfEnd { task, leader, end, latest }: HearOfEnd) {
        let owners = self.metadata.owners(task);
        if !owners.awaits(leader) {
            return;
        }
        let mut list = owners.list.into_owned();
        let Some(last) = list.last_mut().filter(|it| end <= it.from) else { return };
        last.awaited.retain(|&it| it != leader);
        let record = &self.metadata.tasks[&task];
        last.from = last.from.max(edge_after(&record.settings.task, latest)).max(end_of_released(record));
        self.store_hand_over(task, list);
    }

    fn claim_task(&mut self, ClaimTask { task, leader, token, regained }: ClaimTask) {
        let owners = self.metadata.owners(task);
        let (Some(record), Some(place)) = (self.metadata.tasks.get(&task), owners.claimable(leader, token))
        else {
            return;
        };
        if self.metadata.has_moved(task) {
            let mut list = owners.list.into_owned();
            (list[place].leader, list[place].regained) = (Some(leader), regained);
            self.store_ownerships(task, list);
        } else if self.metadata.partners_leader(task).is_none() {
            let (partner, metadata) = (record.partner, self.change_metadata());
            if metadata.ownerships.leaders.get(&partner).is_some_and(|&(earlier, _)| earlier != leader) {
                let keys = metadata.tasks.of_partner(partner).map(|(key, _)| key);
                let kept = Vec::from_iter(keys.filter_map(|key| Some((key, metadata.partners_leader(key)?))));
                metadata.ownerships.displaced.extend(kept);
            }
            metadata.ownerships.leaders.insert(partner, (leader, task));
        }
    }

    fn note_earliest_start(&mut self, NoteEarliestStart(task, start): NoteEarliestStart) {
        if self.metadata.tasks.contains_key(&task) && self.metadata.earliest_start(task) != start {
            let starts = &mut self.change_metadata().ownerships.earliest_starts;
            starts.remove(&task);
            starts.extend(start.map(|start| (task, start)));
        }
    }

    fn note_tenure(&mut self, NoteTenure(task, tenure): NoteTenure) {
        if self.metadata.tasks.contains_key(&task) && self.metadata.tenure(task) != tenure {
            let tenures = &mut self.change_metadata().ownerships.tenures;
            tenures.remove(&task);
            tenures.extend(tenure.map(|tenure| (task, tenure)));
        }
    }

    fn hear_of_departure(&mut self, HearOfDeparture { task, leader, at }: HearOfDeparture) {
        let owners = self.metadata.owners(task);
        if owners.may_reach_back(leader, at) {
            let mut list = owners.list.into_owned();
            let last = list.last_mut().expect("there is always one");
            (last.from, last.awaited) = (at, Vec::new());
            self.store_hand_over(task, list);
        }
    }

    /// Follows a Helper's task to its new key. Its time precision may have changed, and no bucket may have two Leaders.
    pub(super) fn rekey_ownerships(&mut self, old_key: TaskKey, task: TaskKey) {
        rekey(&mut self.metadata.ownerships.displaced, old_key, task);
        let Some(mut list) = self.metadata.ownerships.moved.remove(&old_key) else { return };
        let edge = |time| edge_from(&self.metadata.tasks[&task].settings.task, time);
        for ownership in &mut list {
            ownership.from = edge(ownership.from);
            ownership.regained = ownership.regained.take().map(|it| edge(it.start)..edge(it.end));
        }
        self.store_ownerships(task, list);
    }

    /// Stores a `list` whose last ownership has changed, so that a backup must hold it.
    fn store_hand_over(&mut self, task: TaskKey, mut list: Vec<Ownership>) {
        let version = self.change_metadata().version;
        if let Some(last) = list.last_mut().filter(|_| self.metadata.backups.are_in_use) {
            last.backup_version = Some(version);
            self.outdate_backups();
        }
        self.store_ownerships(task, list);
    }

    fn store_ownerships(&mut self, task: TaskKey, list: Vec<Ownership>) {
        self.forget_move_of_v7(task);
        self.change_metadata().ownerships.moved.insert(task, list);
        self.change_task(task).handshake.successor = self.metadata.owners(task).successors().pop();
    }
}
