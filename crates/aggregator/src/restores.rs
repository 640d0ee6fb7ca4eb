//! Has the other operator remember how far this cluster has come, so that a restore of the whole cluster is noticed.
//!
//! Each side's [`Testimony`] rides on the [status exchange](crate::wire::status). Control holds the [rule](state::control::Timeline).
//!
//! It also tells control of each [recovery](NoteRecoveries) of a lane or a shard, which stops some tasks in the same way.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use dap::Time;
use futures::future::join_all;
use state::{
    BucketState, Capability, GroupId,
    aggregates::Sums,
    control::{
        AgreeOnTime, BeginEpoch, EarlyEpochs, Handshake, HearPartnersTime, HearTestimony, LeaderId,
        NoteRecoveries, PartnerKey, PartnersTime, ReadPartnersTime, ReadTimeline, Recollection, Table,
        TaskRecord, Testimony, Timeline,
    },
};

use crate::{
    core::{Core, alarms::AlarmKind, metadata::KnownTask},
    era,
    error::TransientError,
    wire::status::leader_id,
};

/// More names than this would not fit in an alarm.
pub(crate) const NAMES_SHOWN: usize = 100;
/// How long a group's replicas have to say how often it has been recovered.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// Two operators' times that are this close bear each other out.
const AGREE_WITHIN_SECS: u64 = 60;
/// How often a node brings its alarms up to date.
const JUDGE_EVERY: Duration = Duration::from_secs(1);

/// What control knew of a partner when an exchange began. There is nothing before format 6.
pub(crate) struct Hearing {
    partner: PartnerKey,
    known: Option<(Timeline, Recollection)>,
    /// Control has been recovered, and no lane here serves. So this node stores and releases nothing that the newest disks would
    /// lack, and the partner should not remember the recovery if those are put back.
    only_listens: bool,
}

impl Hearing {
    pub(crate) async fn begin(core: &Core, partner: PartnerKey) -> Result<Self, TransientError> {
        // Until then the timeline is the backup's, which lacks what the partner remembers.
        if core.cache().is_some_and(|cache| cache.metadata.is_restore_undated()) {
            return Err(TransientError::Starting);
        }
        let known = match core.can(Capability::Timelines) {
            true => Some(core.read(GroupId::CONTROL, &ReadTimeline(partner)).await?),
            false => None,
        };
        // A recovered control answers before it has begun its new era, and before this node's cache shows that.
        let only_listens = core.env.groups.are_lanes_stopped()
            && (era::check(core).await.is_err()
                || core.cache().is_some_and(|cache| cache.metadata.era() > 0));
        Ok(Self { partner, known, only_listens })
    }

    /// What this cluster tells the partner.
    pub(crate) fn testimony(&self) -> Option<Testimony> {
        let (timeline, recollection) = self.known.as_ref().filter(|_| !self.only_listens)?;
        Some(recollection.testimony(timeline))
    }

    /// Whether the partner that has just said this may run on old copies, which its operator has yet to go on from.
    pub(crate) fn doubts(&self, heard: Option<&Testimony>) -> bool {
        self.known.as_ref().zip(heard).is_none_or(|((_, recollection), heard)| recollection.doubts(heard))
    }

    /// Tells control what the partner has said, and its `time`, if that is news. The node's cache then [shows](check) any restore.
    pub(crate) async fn end(
        self,
        core: &Core,
        heard: Option<Testimony>,
        time: Option<Time>,
    ) -> Result<(), TransientError> {
        let Self { partner, known, only_listens } = self;
        let let_uploads_in = |version| _ = core.cache().map(|cache| cache.greetings.end(partner, version));
        if let Some(((timeline, before), testimony)) = known.zip(heard.filter(Testimony::is_well_formed)) {
            let mut after = before.clone();
            // Only control has the early epochs, so it alone can tell whether one of them was lost.
            let early = core.can(Capability::EarlyEpochs).then(EarlyEpochs::default);
            after.hear(&timeline, early.as_ref(), &testimony);
            let may_show_loss = after.shows_loss() || testimony.reaches_before(&timeline);
            if !may_show_loss {
                let_uploads_in(0);
            }
            if after != before {
                testimony.restored_at().map(|at| check_date(core, at)).transpose()?;
                if may_show_loss {
                    era::check(core).await?;
                }
                let hear = HearTestimony { partner, testimony, now: core.time_bounds()?.trusted.0 };
                core.propose_idempotent(GroupId::CONTROL, &hear).await?;
            }
            if may_show_loss {
                let_uploads_in(core.refresh().await?.metadata.version);
            }
        } else {
            let_uploads_in(0);
        }
        hear_time(core, partner, time).await?;
        if !only_listens {
            core.heard_partners.lock().insert(partner);
        }
        Ok(())
    }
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

/// The Leader that a Helper's task is to move to, while that can have counted nothing yet. Until then all the sums are an earlier
/// Leader's, so its restore must still reset them.
pub(crate) fn awaited_successor(core: &Core, handshake: &Handshake) -> Option<LeaderId> {
    let successor = handshake.successor.filter(|_| core.can(Capability::LossesByTask))?;
    core.time_bounds().ok()?.latest.is_far_before(successor.from).then_some(successor.id)
}

/// Fails while a partner's restore is dated in the future, by however little. To hear of it would close the buckets until then for
/// good, and a second restore on right clocks would pass for an earlier one. Jobs wait meanwhile.
pub(crate) fn check_date(core: &Core, restored_at: dap::Time) -> Result<(), TransientError> {
    (restored_at <= core.time_bounds()?.now).then_some(()).ok_or(TransientError::Busy(
        "a restore from a backup is dated in the future: if its clocks were ahead, restore that cluster again on right ones",
    ))
}

/// Fails while the task is stopped because the cluster has been restored, or a group recovered.
pub(crate) fn check(task: &KnownTask) -> Result<(), TransientError> {
    match task.partner.has_stopped(&task.handshake) {
        true => Err(TransientError::Busy(
            "the cluster was recovered or restored, and this task awaits its operator",
        )),
        false => Ok(()),
    }
}

/// Tells control how often each of these lanes and shards has been recovered. Returns whether any has.
pub(crate) async fn note_recoveries(core: &Core, groups: &[GroupId]) -> Result<bool, TransientError> {
    let answers =
        join_all(groups.iter().map(|&group| core.env.groups.recoveries(group, ANSWER_WITHIN))).await;
    let counts: Option<BTreeMap<_, _>> =
        groups.iter().zip(answers).map(|(&group, count)| Some((group, count?))).collect();
    let mut counts = counts.ok_or(TransientError::Busy("too few of a group's voters answer"))?;
    counts.retain(|_, count| *count > 0);
    if counts.is_empty() {
        return Ok(false);
    }
    let note = NoteRecoveries { counts, now: era::date_of_recovery(core)? };
    core.propose_idempotent(GroupId::CONTROL, &note).await.map(|()| true)
}

/// Fails if the sums of a selected batch, which have just been read, may hold a report that another batch has too. A recovered
/// group serves before control has heard of that, so each is asked.
pub(crate) async fn check_sums(core: &Core, task: &KnownTask, sums: &Sums) -> Result<(), TransientError> {
    if !task.dap().is_leader_selected() {
        return Ok(());
    }
    let (cache, _) = core.metadata_and_time()?;
    let groups = Vec::from_iter(cache.metadata.placement.lanes().chain(cache.shards()?.iter().copied()));
    if note_recoveries(core, &groups).await? {
        core.refresh().await?;
    }
    let task = core.task(task.key).await?;
    // The operator may have just given the reports up, and the groups hear of that later.
    if sums.span.is_some_and(|span| task.closed.state(span.dated().start) == BucketState::Expired) {
        return Err(TransientError::Busy("some of the batch's reports have just expired"));
    }
    check(&task)
}

/// Begins an epoch, and returns whether it has.
pub(crate) async fn begin_epoch(core: &Core) -> Result<bool, TransientError> {
    let Some(cache) = core.cache().filter(|_| core.can(Capability::Timelines)) else { return Ok(false) };
    let id = *core.env.platform.random().first_chunk().expect("there are 16 bytes");
    let begin = BeginEpoch { cluster: leader_id(&cache.metadata.identity).0, id };
    core.propose(GroupId::CONTROL, &begin).await.map(|()| true)
}

/// Keeps an alarm raised while any task is stopped so. It runs on every node.
pub(crate) async fn watch(core: Arc<Core>) {
    let (mut all_well, mut seen, mut recovered) = (Table::default(), Table::default(), BTreeSet::new());
    loop {
        core.rest(JUDGE_EVERY).await;
        let Some(cache) = core.cache() else { continue };
        let (tasks, partners) = (&cache.metadata.tasks, &cache.metadata.partners);
        for key in tasks.differences(&seen) {
            match tasks.get(&key).and_then(|it| it.handshake.restores.recovery_noticed_at) {
                Some(_) => recovered.insert(key),
                None => recovered.remove(&key),
            };
        }
        seen = tasks.clone();
        let has_shown = |key: &PartnerKey| partners.get(key).is_some_and(|it| it.showed_restore_at.is_some());
        let stopped_by = |key| {
            let names = names_of(tasks.of_partner(key).map(|(_, record)| record));
            names.unwrap_or_else(|| cache.metadata.name_of_all_tasks(key))
        };
        let exposed = Vec::from_iter(
            partners.differences(&all_well).filter(has_shown).take(NAMES_SHOWN).map(stopped_by),
        );
        let detail = if era::may_be_far_ahead(&core, &cache.metadata) {
            Some(
                "the clocks are over two days beyond the backup and `--lost-at`, or the time of the disk that was recovered. Correct \
                 them now if they are wrong: after ten minutes the cluster goes on, and closes buckets or skips batches by them"
                    .into(),
            )
        } else if !exposed.is_empty() {
            let names = exposed.join(", ");
            Some(format!(
                "the other operator remembers more of this cluster than it does, so its disks are old copies, or `recover` \
                 has left out nodes. Put the newest disks back, start those nodes, or see `splitsum task recover --help`. These tasks are stopped: {names}"
            ))
        } else {
            all_well = partners.clone();
            names_of(recovered.iter().map(|key| &tasks[key])).map(|names| {
                format!(
                    "`recover`, or old copies of the disks, may have lost the record of some reports or batches, which could then be released again. \
                     See `splitsum task recover --help`. These tasks are stopped: {names}"
                )
            })
        };
        match detail {
            Some(detail) => core.alarms.raise(AlarmKind::ClusterRestored, None, detail),
            None => core.alarms.clear(AlarmKind::ClusterRestored, None),
        }
    }
}

pub(crate) fn names_of<'a>(tasks: impl Iterator<Item = &'a TaskRecord>) -> Option<String> {
    let names = Vec::from_iter(tasks.take(NAMES_SHOWN).map(|it| &*it.settings.task.name));
    (!names.is_empty()).then(|| names.join(", "))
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
