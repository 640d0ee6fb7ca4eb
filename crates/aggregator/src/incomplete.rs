//! Finds whether a batch [may lack reports](state::control::IsIncomplete) that were acknowledged, in either role.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    time::Duration,
};

use bytes::Bytes;
use dap::{Bucket, Interval, Time};
use futures::future::{join_all, try_join_all};
use state::{
    Capability, GroupId,
    aggregates::{Counts, Sums},
    control::{
        AgreeOnTime, HearPartnersTime, IsIncomplete, NoteRecoveries, PartnerKey, PartnersTime,
        ReadPartnersTime, UnknownRecovery,
    },
    format,
    usage::ReadUsage,
};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep_until},
};

use crate::{
    background::era,
    core::{Core, metadata::KnownTask},
    error::TransientError,
    settings::FULL_RATE_POLLERS,
};

/// The first byte of a call that asks how often a group has been recovered.
pub(crate) const CALL_TAG: u8 = b'R';
/// How long a group's replicas have to say how often it has been recovered. A quorum is enough, but one that hangs is waited for.
/// So the first try is brief.
const ANSWER_WITHIN: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(2)];
/// While callers keep coming, a node asks the groups no more often than this.
const SURVEY_GAP: Duration = Duration::from_millis(50);
/// Two operators' times that are this close bear each other out.
const AGREE_WITHIN_SECS: u64 = 60;
/// The dates of a selected batch of which no report is known.
pub(crate) const ANY_DATE: Interval = Interval { start: Bucket(0), end: Bucket(u64::MAX) };

/// How often each group has been recovered, if at all.
type Recoveries = BTreeMap<GroupId, u16>;

/// Lets the batches that finish at about the same time share one survey of the groups (single flight).
#[derive(Default)]
pub(crate) struct Surveys {
    /// How many have begun.
    started: AtomicU64,
    /// It is locked during the next.
    last: Mutex<Option<Survey>>,
}

struct Survey {
    number: u64,
    began_at: Instant,
    outcome: Result<Recoveries, TransientError>,
}

impl Surveys {
    /// The outcome of one that began after this call did.
    async fn take(&self, core: &Core) -> Result<Recoveries, TransientError> {
        let too_early = self.started.load(SeqCst);
        let mut last = self.last.lock().await;
        match &*last {
            Some(last) if last.number > too_early => return last.outcome.clone(),
            Some(last) => sleep_until(last.began_at + core.spaced(SURVEY_GAP, FULL_RATE_POLLERS)).await,
            None => {}
        }
        let (number, began_at) = (self.started.fetch_add(1, SeqCst) + 1, Instant::now());
        last.insert(Survey { number, began_at, outcome: survey(core).await }).outcome.clone()
    }
}

/// Asks control, and the groups that hold sums.
async fn survey(core: &Core) -> Result<Recoveries, TransientError> {
    let ask = async |group| {
        let count = match ask_group(core, group).await {
            None => ask_through_others(core, group).await,
            count => count,
        };
        Ok::<_, TransientError>((
            group,
            count.ok_or(TransientError::Busy("too few of a group's voters answer"))?,
        ))
    };
    let groups = [groups_with_sums(core)?, vec![GroupId::CONTROL]].concat();
    let counts = try_join_all(groups.into_iter().map(ask)).await?;
    Ok(counts.into_iter().filter(|&(_, count)| count > 0).collect())
}

async fn ask_group(core: &Core, group: GroupId) -> Option<u16> {
    for timeout in ANSWER_WITHIN {
        if let Some(count) = core.env.groups.recoveries(group, timeout).await {
            return Some(count);
        }
    }
    None
}

/// A node that can call no member of a group still reads its sums, through other nodes. So control's nodes ask for it here.
async fn ask_through_others(core: &Core, group: GroupId) -> Option<u16> {
    let (cache, call) = (core.cache()?, Bytes::from(format::append(&group, vec![CALL_TAG])));
    let others = cache.metadata.placement.nodes(GroupId::CONTROL).into_iter().filter(|&node| node != core.id);
    let timeout = 2 * ANSWER_WITHIN.iter().sum::<Duration>();
    let answers = join_all(others.map(|node| core.env.groups.call(node, call.clone(), timeout))).await;
    answers.into_iter().flatten().filter_map(|answer| format::decode(&answer).ok()).max()
}

/// Answers the call of a node that cannot reach a group.
pub(crate) async fn answer(core: &Core, call: &[u8]) -> Option<Bytes> {
    let count = ask_group(core, format::decode(call).ok()?).await?;
    Some(format::append(&count, Vec::new()).into())
}

fn groups_with_sums(core: &Core) -> Result<Vec<GroupId>, TransientError> {
    core.cache().ok_or(TransientError::Starting)?.groups_with_sums()
}

/// What has become of the reports of `batch`, over all groups.
pub(crate) async fn counts(core: &Core, task: &KnownTask, batch: Interval) -> Result<Counts, TransientError> {
    let (query, mut total) = (ReadUsage(vec![(task.key, batch)]), Counts::default());
    let parts =
        try_join_all(groups_with_sums(core)?.into_iter().map(|group| core.read(group, &query))).await?;
    parts.iter().flatten().for_each(|part| total.add(part));
    Ok(total)
}

/// Tells control the `time` that a partner has just given, if that [dates a rollback](state::control::PartnersTime).
pub(crate) async fn hear_time(
    core: &Core,
    partner: PartnerKey,
    time: Option<Time>,
) -> Result<(), TransientError> {
    let Some(cache) = core.cache().filter(|_| core.can(Capability::Format8)) else { return Ok(()) };
    let Some((time, is_shared)) = later_of_both(time, core.now()) else { return Ok(()) };
    let has_shown_copy =
        cache.metadata.partners.get(&partner).is_some_and(|it| it.showed_restore_at.is_some());
    let is_settled = !core.clock.is_new() && !core.clock.is_stepping() && !core.clock.is_disputed();
    let is_dated_ahead =
        is_shared && is_settled && cache.metadata.rolled_back_at() > Some(time.plus(AGREE_WITHIN_SECS));
    if !(cache.metadata.has_gone_back() || has_shown_copy || is_dated_ahead) {
        return Ok(());
    }
    match core.read(GroupId::CONTROL, &ReadPartnersTime(partner)).await? {
        Some(PartnersTime::Agreed(_)) => Ok(()),
        _ if is_dated_ahead => core.propose_idempotent(GroupId::CONTROL, &AgreeOnTime(partner, time)).await,
        Some(known) if known.is_changed_by(time) => {
            core.propose_idempotent(GroupId::CONTROL, &HearPartnersTime(partner, time)).await
        }
        _ => Ok(()),
    }
}

/// The later of the two operators' times, and whether they agree. Control keeps the earliest time that it is told, so one side's
/// slow clock must never be enough.
fn later_of_both(partners: Option<Time>, own: Option<Time>) -> Option<(Time, bool)> {
    partners
        .zip(own)
        .map(|(partners, own)| (partners.max(own), partners.0.abs_diff(own.0) <= AGREE_WITHIN_SECS))
}

/// Whether these `sums` of `batch`, which have just been read, may lack reports. No result has the mark before format 8.
///
/// It fails while a rollback awaits its operator, who may yet put the newest disks back.
pub(crate) async fn is_incomplete(
    core: &Core,
    task: &KnownTask,
    batch: Interval,
    sums: &Sums,
) -> Result<bool, TransientError> {
    let dated = match task.dap().is_leader_selected() {
        true => sums.span.map_or(ANY_DATE, Interval::dated),
        false => batch,
    };
    // A restored partner's clocks have dated its restore, and may have been behind. What a reset has dropped is known here.
    let has_reset = task.closed.resets() > 0 && core.can(Capability::Format8);
    Ok(may_lack(core, task, dated).await? || has_reset && counts(core, task, batch).await?.expired > 0)
}

/// Whether control knows of a cause for which reports of the buckets `dated` may be missing.
pub(crate) async fn may_lack(core: &Core, task: &KnownTask, dated: Interval) -> Result<bool, TransientError> {
    if !core.can(Capability::Format8) {
        return Ok(false);
    }
    let query = IsIncomplete { task: task.key, dated, recoveries: core.surveys.take(core).await? };
    match core.read(GroupId::CONTROL, &query).await? {
        Ok(true) => {
            // The rollback may only just have stopped the task.
            core.refresh().await?;
            crate::restores::check(&*core.task(task.key).await?).map(|()| true)
        }
        Ok(false) => Ok(false),
        Err(UnknownRecovery) => {
            let mut note = NoteRecoveries { counts: query.recoveries, now: era::date_of_recovery(core)? };
            note.counts.remove(&GroupId::CONTROL);
            if !note.counts.is_empty() {
                core.propose_idempotent(GroupId::CONTROL, &note).await?;
            }
            Err(TransientError::Busy("a group has just been recovered"))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partners_time_dates_nothing_while_this_node_has_none_of_its_own() {
        assert_eq!(later_of_both(Some(Time(5)), None), None);
        assert_eq!(later_of_both(Some(Time(5)), Some(Time(900))), Some((Time(900), false)));
        assert_eq!(later_of_both(Some(Time(905)), Some(Time(900))), Some((Time(905), true)));
    }
}
