//! Tasks that are added after a [loss](super::losses), and that control may therefore have had before.
//!
//! The reports of such a task's earlier buckets are gone, and nothing else would say so: those buckets would look empty. So they
//! are marked as lost from the start, and the mark is lifted only if a splitsum partner shows that the task is new. The Leader
//! also takes over its Helper's mark, since collectors ask only the Leader. A mark deletes nothing, since the
//! Helper's newest disks may come back. Only a Helper that is restored from a backup [gives those buckets up](ClusterMetadata::given_up).

use dap::{Bucket, Interval, Time};
use serde::{Deserialize, Serialize};
use serde_with::As;

use crate::control::{ClusterMetadata, Founded, TaskRecord, TaskSettings};
use crate::{Capability, TaskKey, format::StoredLayout, message::requests};

requests! {
    V6 Command HearOfPast => ();
}

handlers! { commands: hear_of_past; }

/// A span of cluster time that holds every moment at which control may have added a task that it has since forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blank {
    /// Its start.
    pub from: Time,
    /// Its end.
    pub to: Time,
}

/// What is known of a task from before control added it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past {
    /// Control added it at this time or later.
    pub added_at: Time,
    /// When control may have had it before, and the buckets that it has then lost.
    pub forgotten: Option<(Blank, Interval)>,
    /// On the Leader, the buckets of which the Helper says so. Release 0.8.0 stored their edges unchecked.
    #[serde(with = "As::<Option<StoredLayout>>")]
    pub forgotten_by_helper: Option<Interval>,
}

/// Takes in what a task's partner has said under its MAC.
#[derive(Debug, Serialize, Deserialize)]
pub struct HearOfPast {
    /// The task.
    pub task: TaskKey,
    /// This cluster cannot have had it before.
    pub is_new: bool,
    /// See [`Past::forgotten_by_helper`].
    #[serde(with = "As::<Option<StoredLayout>>")]
    pub forgotten_by_helper: Option<Interval>,
}

impl Past {
    /// Whether either operator may have forgotten reports of `bucket` along with the task.
    pub fn has_lost(&self, bucket: Bucket) -> bool {
        [self.lost(), self.forgotten_by_helper].into_iter().flatten().any(|it| it.contains(bucket))
    }

    /// The buckets that this cluster may have forgotten.
    pub fn lost(&self) -> Option<Interval> {
        self.forgotten.map(|(_, lost)| lost)
    }

    /// Whether both operators may have had the task, and forgotten it. Their clocks may differ a little.
    pub fn may_share(&self, partners: Blank) -> bool {
        let precedes = |first: Blank, second: Blank| first.to.plus(TaskSettings::MAX_LEAD_SECS) < second.from;
        self.forgotten.is_some_and(|(own, _)| !precedes(own, partners) && !precedes(partners, own))
    }

    /// Whether this Helper first had the task after the Leader's blank. Its clock is at most `lead_secs` ahead of the Leader's.
    pub fn begins_after(&self, leaders: Blank, lead_secs: u64) -> bool {
        self.added_at.minus(lead_secs) > leaders.to && !self.may_share(leaders)
    }

    /// What it is once control has heard this.
    pub fn after(self, heard: &HearOfPast) -> Self {
        let forgotten = self.forgotten.filter(|_| !heard.is_new);
        Self { forgotten, forgotten_by_helper: heard.forgotten_by_helper, ..self }
    }
}

impl ClusterMetadata {
    /// The first bucket after those of a task that this Helper has lost for good, once its Leader has been confirmed.
    ///
    /// That takes a restore, after which no earlier disks come back, and an agreement, under which no other cluster has the task. A later
    /// backup could still save a bucket that had not ended at the loss, until its end has surely `passed`.
    pub fn given_up(&self, record: &TaskRecord, passed: Time) -> Option<Bucket> {
        let lost_at = self.losses.restored.and_then(|it| it.lost_at.or(it.at))?;
        let is_final = self.era() == self.losses.first_era
            && self.copy_noticed_at.is_none()
            && record.partner.has_agreement();
        let lost = record.handshake.restores.past.lost().filter(|_| is_final)?;
        Some(lost.end.min(record.settings.task.bucket_of(passed.max(lost_at))))
    }
}

impl Founded {
    fn hear_of_past(&mut self, heard: HearOfPast) {
        self.change_handshake(heard.task, |it| it.restores.past = it.restores.past.after(&heard));
        if let Some(lost) = heard.forgotten_by_helper {
            self.collection.dissolve_where(heard.task, |interval| lost.contains(interval.start));
            if self.metadata.format.has(Capability::Format9) {
                self.collection.dissolve_selected(&self.metadata, heard.task);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::{append, decode};

    #[test]
    fn a_reversed_interval_that_a_helper_has_left_in_control_is_read_back_and_holds_no_bucket() {
        let forgotten_by_helper = Some(Interval { start: Bucket(3), end: Bucket(1) });
        let past = Past { forgotten_by_helper, ..Past::default() };
        assert_eq!(decode::<Past>(&append(&past, Vec::new())).unwrap(), past);
        assert!((0..5).all(|at| !past.has_lost(Bucket(at))));
    }
}
