//! Finds out which of a task's buckets a Leader [owns](state::control::Ownership), as it makes a status exchange.

use std::{collections::BTreeSet, ops::Range};

use dap::{Bucket, Time};
use futures::future::try_join_all;
use state::{
    Capability, GroupId, TaskKey,
    aggregates::ReadLedger,
    control::{ClaimTask, HandOverWait, HearOfDeparture, HearOfEnd, Ownership, Phase, TaskSettings},
};

use super::visit::{Visit, is_same_task, record_of};
use crate::{
    core::{Core, metadata::MetadataCache},
    error::TransientError,
    wire::status::{Remark, StatusAsk},
};

/// How long the Helper's nodes have to hear of a hand-over from their control, and an earlier Leader's of its end if it runs 0.7.0.
const SPREAD_SECS: u64 = 30;
/// How long that Leader has to answer a hand-over, before its edge is put off.
const ANSWER_SECS: u64 = 30;

const TOKEN_IS_USED: &str = "another Leader has the task with this token: the Helper's operator must run `splitsum task \
                             hand-over`, and this Leader's must link the new token";
const TOKEN_IS_EARLIER: &str =
    "this token is an earlier Leader's: link the one that the task was handed over with";
const AGREEMENT_IS_USED: &str = "another Leader has the task under this agreement";

impl Core {
    /// The earliest time from which a hand-over may give the task to another Leader. No report that has counted is as late, and nor
    /// is one that any Leader takes before it can have heard.
    pub async fn earliest_hand_over(&self, task: TaskKey) -> Result<Time, TransientError> {
        let cache = self.refresh().await?;
        let dap = &record_of(&cache, task)?.settings.task;
        // Selected batches share no sums.
        let counted = counted(self, &cache, task).await?.pop_last().filter(|_| !dap.is_leader_selected());
        let ahead =
            self.time_bounds()?.latest.0.plus(TaskSettings::MAX_LEAD_SECS + SPREAD_SECS + ANSWER_SECS);
        Ok(counted.map_or(ahead, |bucket| ahead.max(dap.start_of(bucket.next()))))
    }
}

/// The task's buckets that have a counted report.
async fn counted(
    core: &Core,
    cache: &MetadataCache,
    task: TaskKey,
) -> Result<BTreeSet<Bucket>, TransientError> {
    let query = ReadLedger { task };
    let ledgers = try_join_all(cache.shards()?.iter().map(|&shard| core.read(shard, &query))).await?;
    Ok(ledgers
        .iter()
        .flatten()
        .filter(|(_, counts)| counts.aggregated > 0)
        .map(|&(bucket, _)| bucket)
        .collect())
}

/// Why a Leader gets no answer: it passes for a later one, or it awaits confirmation and owns no bucket.
pub(super) async fn refusal(visit: Visit<'_>) -> Result<Option<&'static str>, TransientError> {
    let Visit { core, cache, task, record, token, ask } = visit;
    let metadata = &cache.metadata;
    let (owners, has_moved) = (metadata.owners(task), metadata.has_moved(task));
    if owners.is_impostor(ask.leader, token) {
        return Ok(Some(TOKEN_IS_EARLIER));
    }
    if !ask.is_new || !has_moved && metadata.partners_leader(task) == Some(ask.leader) {
        return Ok(None);
    }
    if record.partner.has_agreement() && !has_moved {
        return Ok(metadata.partners_leader(task).map(|_| AGREEMENT_IS_USED));
    }
    let is_in_use = record.standing.phase != Phase::Unused;
    let is_owner = match owners.sender(Some(ask.leader), token) {
        None => false,
        Some(0) if owners.list()[0].leader.is_none() && has_moved => false,
        // Nobody has claimed the task, as when other software leads it. A Leader that was restored may have counted the reports.
        Some(0) if owners.list()[0].leader.is_none() && is_in_use => {
            let is_restored = ask.freezes || ask.blank.is_some();
            metadata.partners[&record.partner].is_splitsum()
                && (is_restored || counted(core, cache, task).await?.is_empty())
        }
        Some(place) => !owners.spans(place).is_empty(),
    };
    Ok((!is_owner).then(|| match owners.wait(owners.of_token(token)) {
        Some(HandOverWait::EarlierLeader) => "the task's hand-over waits for the earlier Leader's answer",
        Some(HandOverWait::Backup) => "the task's hand-over waits until a backup of the Helper holds it",
        None => TOKEN_IS_USED,
    }))
}

/// The buckets that a Leader gets back as it claims the ownership at `place`: those that it had by a hand-over which this Helper has
/// forgotten, up to the first in which another Leader's report has counted since. That one may be taking uploads still.
async fn regained(visit: Visit<'_>, place: usize) -> Result<Option<Range<Time>>, TransientError> {
    let Visit { core, cache, task, record, ask, .. } = visit;
    let (owners, dap) = (cache.metadata.owners(task), &record.settings.task);
    let kept = Remark::read_tenure(&ask.parameters);
    let Some(span) = kept.and_then(|kept| owners.forgotten(ask.leader, place, kept)) else { return Ok(None) };
    let counted = counted(core, cache, task).await?;
    if dap.is_leader_selected() {
        // Its batches go by number. A report from its start on, in one that the restore has not closed, is another Leader's work since.
        let (first, lost_before) =
            (dap.bucket_of(span.start), record.handshake.restores.lost.map(|lost| lost.end));
        let is_others = |part: &Bucket| lost_before <= Some(*part) && first <= part.dated();
        return Ok(Some(span).filter(|_| !counted.iter().any(is_others)));
    }
    let own = owners.sender(Some(ask.leader), visit.token).map(|it| owners.spans(it)).unwrap_or_default();
    let (first, end) = (dap.bucket_of(span.start), dap.bucket_of(span.end));
    let is_others = |bucket: &Bucket| !own.iter().any(|it| it.contains(&dap.start_of(*bucket)));
    let end = counted.range(first..end).copied().find(is_others).unwrap_or(end);
    Ok((first < end).then(|| dap.start_of(first)..dap.start_of(end)))
}

/// Records a Leader's claim, and its answer to a hand-over. Returns whether that has changed anything.
pub(super) async fn note(visit: Visit<'_>) -> Result<bool, TransientError> {
    let Visit { core, cache, task, record, token, ask } = visit;
    let (metadata, leader) = (&cache.metadata, ask.leader);
    if !core.can(Capability::Format8) || metadata.is_restore_undated() {
        return Ok(false);
    }
    let (owners, end) = (metadata.owners(task), known_end(ask));
    let read = |remark: Remark| remark.read(&ask.parameters);
    let stays = end.is_none() || end == read(Remark::STAYS_UNTIL) && read(Remark::ENDED_AT).is_none();
    let claim = owners.claimable(leader, token).filter(|&place| match place {
        0 if metadata.has_moved(task) => true,
        // A Leader that does not stay may have left the task, unknown to this Helper's backup.
        0 => metadata.partners_leader(task).is_none() && (ask.is_new || stays),
        // After a restore, both Leaders may be given one rotated token. That serves only a new Leader, or one that had this
        // very hand-over before the restore. One of 0.7.0 shows that by its start.
        _ => {
            let Ownership { from, ref tokens, .. } = owners.list()[place];
            let has_held = [Remark::read_tenure(&ask.parameters).map(|it| it.edge), ask.leads_from].contains(&Some(from));
            let is_handed = token.is_some_and(|it| tokens.contains(&it));
            let is_due = metadata.restored_at().is_none() || ask.is_new || has_held;
            stays && is_due || is_handed && read(Remark::ENDED_AT).is_none()
        }
    } && is_same_task(&record.settings, ask));
    let answer =
        end.filter(|_| owners.awaits(leader) && read(Remark::SPREADS).is_none() && !core.clock.is_stepping());
    let answer = answer.filter(|&end| owners.list().last().is_some_and(|it| end <= it.from));
    if claim.is_none() && answer.is_none() {
        return Ok(false);
    }
    let _turn = core.partners_in_control.take(record.owner()).await;
    if let Some(place) = claim {
        let regained = regained(visit, place).await?;
        core.propose_idempotent(GroupId::CONTROL, &ClaimTask { task, leader, token, regained }).await?;
    }
    let dap = &record.settings.task;
    // Selected batches are not counted by their reports' times.
    let left_at =
        read(Remark::LEFT_AT).filter(|&at| owners.may_reach_back(leader, at) && !dap.is_leader_selected());
    if let Some(at) = left_at.filter(|&at| answer == Some(at) && at == dap.start_of(dap.bucket_of(at)))
        && counted(core, cache, task).await?.pop_last() < Some(dap.bucket_of(at))
    {
        core.propose_idempotent(GroupId::CONTROL, &HearOfDeparture { task, leader, at }).await?;
    } else if let Some(end) = answer {
        let own = core.time_bounds()?.latest.0;
        // Its clocks may be a little ahead.
        let now = ask.time.map_or(own, |its| its.clamp(own, own.plus(TaskSettings::MAX_LEAD_SECS)));
        let latest = now.plus(TaskSettings::MAX_LEAD_SECS + SPREAD_SECS);
        core.propose_idempotent(GroupId::CONTROL, &HearOfEnd { task, leader, end, latest }).await?;
    }
    Ok(true)
}

/// The time from which the Leader takes no more uploads. Zero stands for one that has ended the task, and for one of 0.7.0, which
/// says only that it has heard of an end.
fn known_end(ask: &StatusAsk) -> Option<Time> {
    let read = |remark: Remark| remark.read(&ask.parameters);
    match (read(Remark::ENDED_AT), read(Remark::ENDS_AT), read(Remark::LEADS_UNDER)) {
        (None, None, Some(_)) => None,
        (None, Some(end), _) => Some(end),
        _ => Some(Time(0)),
    }
}
