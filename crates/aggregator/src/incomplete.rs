//! Finds whether a batch [may lack reports](state::control::IsIncomplete) that were acknowledged, in either role.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use dap::{Bucket, Interval};
use futures::future::{join_all, try_join_all};
use state::{
    Capability, GroupId,
    aggregates::{Counts, Sums},
    control::{IsIncomplete, NoteRecoveries, UnknownRecovery},
    format,
    usage::ReadUsage,
};
use tokio::time::{Instant, sleep_until};

use crate::{
    core::{Core, metadata::KnownTask},
    era,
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
/// The dates of a selected batch of which no report is known.
pub(crate) const ANY_DATE: Interval = Interval { start: Bucket(0), end: Bucket(u64::MAX) };

/// How often each group has been recovered, if at all.
type Recoveries = BTreeMap<GroupId, u16>;

/// Asks control, and the groups that hold sums.
async fn survey(core: &Core) -> Result<Recoveries, TransientError> {
    ask_groups(core, [groups_with_sums(core)?, vec![GroupId::CONTROL]].concat()).await
}

async fn ask_groups(core: &Core, groups: Vec<GroupId>) -> Result<Recoveries, TransientError> {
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
    Ok(may_lack(core, task, dated, Vec::new()).await?
        || has_reset && counts(core, task, batch).await?.expired > 0)
}

/// Whether control knows of a cause for which reports of the buckets `dated` may be missing. A recovered group serves before
/// control has heard of that, so those with sums are asked, and any `others` that the caller has read.
pub(crate) async fn may_lack(
    core: &Core,
    task: &KnownTask,
    dated: Interval,
    others: Vec<GroupId>,
) -> Result<bool, TransientError> {
    if !core.can(Capability::Format8) {
        return Ok(false);
    }
    let pause = |last: Instant| sleep_until(last + core.spaced(SURVEY_GAP, FULL_RATE_POLLERS));
    let mut recoveries = core.surveys.run(pause, || survey(core)).await?;
    recoveries.extend(ask_groups(core, others).await?);
    let query = IsIncomplete { task: task.key, dated, recoveries };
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
