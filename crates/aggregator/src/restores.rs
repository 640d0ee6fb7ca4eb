//! Has the other operator remember how far this cluster has come, so that a restore of the whole cluster is noticed.
//!
//! Each side's [`Testimony`] rides on the [status exchange](crate::status). Control holds the [rule](state::control::Timeline).

use std::{sync::Arc, time::Duration};

use state::{
    Capability, GroupId,
    control::{BeginEpoch, HearTestimony, PartnerKey, ReadTimeline, Recollection, Testimony, Timeline},
};

use crate::{
    background::era,
    core::{Core, alarms::AlarmKind, metadata::KnownTask},
    error::TransientError,
    status::leader_id,
};

/// About how many partners' beats control records each minute. With more partners, each is recorded less often.
const NOTES_PER_BEAT: usize = 100;
/// More names than this would not fit in an alarm.
const NAMES_SHOWN: usize = 100;
/// How often a node brings its alarms up to date.
const JUDGE_EVERY: Duration = Duration::from_secs(1);

/// What control knew of a partner when an exchange began. There is nothing before format 6.
pub(crate) struct Hearing {
    partner: PartnerKey,
    known: Option<(Timeline, Recollection)>,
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
        Ok(Self { partner, known })
    }

    /// What this cluster tells the partner.
    pub(crate) fn testimony(&self) -> Option<Testimony> {
        self.known.as_ref().map(|(timeline, recollection)| recollection.testimony(timeline))
    }

    /// Tells control what the partner has said, if that is news. The node's cache then [shows](check) any restore.
    pub(crate) async fn end(self, core: &Core, heard: Option<Testimony>) -> Result<(), TransientError> {
        let Self { partner, known } = self;
        if let Some(((timeline, before), testimony)) = known.zip(heard.filter(Testimony::is_well_formed)) {
            let partners = core.cache().map_or(0, |cache| cache.metadata.partners.len());
            let mut after = before.clone();
            after.hear(&timeline, &testimony, (1 + partners / NOTES_PER_BEAT) as u32);
            if after != before {
                if after.shows_loss() {
                    era::check(core).await?;
                }
                let hear = HearTestimony { partner, testimony, now: core.time_bounds()?.trusted };
                core.propose_idempotent(GroupId::CONTROL, &hear).await?;
            }
            if after.shows_loss() {
                core.refresh().await?;
            }
        }
        core.heard_partners.lock().insert(partner);
        Ok(())
    }
}

/// Fails while the task is stopped because the cluster has been restored.
pub(crate) fn check(task: &KnownTask) -> Result<(), TransientError> {
    match task.partner.showed_restore_at {
        Some(_) => {
            Err(TransientError::Busy("the cluster was restored from an old copy, and awaits its operator"))
        }
        None => Ok(()),
    }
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
    let mut all_well = state::control::Table::default();
    loop {
        core.rest(JUDGE_EVERY).await;
        let Some(cache) = core.cache() else { continue };
        let (tasks, partners) = (&cache.metadata.tasks, &cache.metadata.partners);
        let has_shown = |key: &PartnerKey| partners.get(key).is_some_and(|it| it.showed_restore_at.is_some());
        let stopped = partners.differences(&all_well).filter(has_shown).flat_map(|key| tasks.of_partner(key));
        let names =
            Vec::from_iter(stopped.take(NAMES_SHOWN).map(|(_, it)| &*it.settings.task.name)).join(", ");
        if names.is_empty() {
            all_well = partners.clone();
            core.alarms.clear(AlarmKind::ClusterRestored, None);
        } else {
            let detail = format!(
                "the other operator remembers more of this cluster than it does, so its disks are old copies. Put the \
                 newest back, or see `splitsum task recover --help`. These tasks are stopped: {names}"
            );
            core.alarms.raise(AlarmKind::ClusterRestored, None, detail);
        }
    }
}
