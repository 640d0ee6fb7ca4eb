//! The Helper's policy: the limits within which it takes a task that the other operator has written.
//!
//! It is applied when a task is offered or launched, and never to a task that the cluster already has.

use dap::{Epsilon, Task, Vdaf};
use serde::{Deserialize, Serialize};
use serde_with::As;

use crate::control::{Declined, Founded, TaskSettings};
use crate::{Capability, Format, format::StoredLayout, message::requests};

const DAY_SECS: u64 = 86_400;
/// The largest epsilon whose noise is taken to hide a group's members, whatever the policy allows. A task may ask for up to
/// 1,000, which changes no total.
const HIDING_EPSILON: f64 = 1.0;

requests! {
    V2 Command ChangePolicy => Result<(), Declined>;
    V6 Command DemandNoise => ();
    V8 Command ChangeLaunchPolicy => ();
}

handlers! { commands: change_launch_policy, change_policy, demand_noise; }

/// The limits on a new task's parameters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// The least `min_batch_size`, for each group of a task without noise. Until an operator sets it, each command's own floor applies.
    pub min_batch_size: Option<u64>,
    /// The longest `max_report_age`, for which every report ID is kept in memory and on disk.
    pub max_report_age_secs: u64,
    /// The longest `expire_after`, for which sums, verdicts and every closed HPKE key are kept.
    pub max_expire_after_secs: u64,
    /// The shortest bucket. Short ones reveal when a report was made, and each costs a sum.
    pub min_time_precision_secs: u64,
    /// The longest bucket. Its length adds to both of the ages above.
    pub max_time_precision_secs: u64,
    /// If this is set, a task must have noise, with no larger an epsilon.
    #[serde(default, with = "As::<Option<StoredLayout>>")]
    pub max_epsilon: Option<Epsilon>,
}

impl Policy {
    /// The least `min_batch_size` if neither the policy nor the command names one.
    pub const DEFAULT_FLOOR: u64 = 100;

    fn floor(&self) -> u64 {
        self.min_batch_size.unwrap_or(Self::DEFAULT_FLOOR)
    }

    /// Refuses a task that is outside these limits, by the rules of `format`.
    pub fn check(&self, settings: &TaskSettings, format: Format) -> Result<(), Declined> {
        let task = &settings.task;
        self.check_whole(settings).and_then(|()| self.check_groups(task))?;
        let has_groups = task.options.meaning.as_ref().is_some_and(|meaning| meaning.groups() > 1);
        Declined::unless(
            !has_groups || matches!(task.vdaf, Vdaf::Histogram { .. }) || !format.has(Capability::Format9),
            "by: with mean, a dishonest client's one report could count in every group, so the Helper takes no new task with \
             both: use public_by, or buckets in place of mean",
        )
    }

    /// A result shows the totals of each group that `by` makes, so with a label for each user it shows each user's answer. Unless
    /// noise hides those, a batch must have the floor's number of reports for each group. No operator sees how they are spread.
    fn check_groups(&self, task: &Task) -> Result<(), Declined> {
        let groups = task.options.meaning.as_ref().map_or(1, |meaning| meaning.groups()) as u64;
        let (least, floor) = (task.min_batch_size, self.floor());
        let needed = floor.saturating_mul(groups);
        Declined::unless(
            least >= needed || task.options.privacy.is_some_and(|it| f64::from(it.epsilon) <= HIDING_EPSILON),
            format_args!(
                "min_batch_size: {least} is below the floor of {floor} for each of the {groups} groups of `by`: raise it \
                 to {needed}, use fewer labels, or add noise with an epsilon of at most {HIDING_EPSILON}"
            ),
        )
    }

    /// [`Self::check`] with no regard to groups, for a task that the Helper holds, and for a log entry of format 7.
    pub fn check_whole(&self, settings: &TaskSettings) -> Result<(), Declined> {
        let task = &settings.task;
        let (least, floor) = (task.min_batch_size, self.floor());
        Declined::unless(
            least >= floor,
            format_args!("min_batch_size: {least} is below the floor of {floor}"),
        )?;
        if let Some(most) = self.max_epsilon {
            Declined::unless(
                task.options.privacy.is_some_and(|privacy| privacy.epsilon <= most),
                format_args!(
                    "privacy: this Helper's policy demands noise, with an epsilon of at most {most}"
                ),
            )?;
        }
        let precisions = self.min_time_precision_secs..=self.max_time_precision_secs;
        let spans = [
            ("expire_after", settings.expire_after_secs, 0..=self.max_expire_after_secs),
            ("max_report_age", settings.max_report_age_secs, 0..=self.max_report_age_secs),
            ("time_precision", task.time_precision_secs, precisions),
        ];
        for (key, secs, allowed) in spans {
            let limit = secs.clamp(*allowed.start(), *allowed.end());
            if secs != limit {
                let (secs, limit) = (span(secs), span(limit));
                return Err(Declined(format!(
                    "{key}: {secs} is beyond the limit of {limit} in this Helper's policy"
                )));
            }
        }
        Ok(())
    }
}

/// Formats a duration for a message. Whole days stay days, as task files write them.
fn span(secs: u64) -> String {
    match secs.is_multiple_of(DAY_SECS) {
        true => format!("{}d", secs / DAY_SECS),
        false => humantime::format_duration(std::time::Duration::from_secs(secs)).to_string(),
    }
}

impl Default for Policy {
    /// Allows monthly buckets, reports that are a month late, and collection within a year.
    fn default() -> Self {
        Self {
            min_batch_size: None,
            max_report_age_secs: 31 * DAY_SECS,
            max_expire_after_secs: 366 * DAY_SECS,
            min_time_precision_secs: 1,
            max_time_precision_secs: 31 * DAY_SECS,
            max_epsilon: None,
        }
    }
}

/// Sets the limits of [`Policy`] that are given, and leaves the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangePolicy {
    /// Sets [`Policy::min_batch_size`].
    pub min_batch_size: Option<u64>,
    /// Sets [`Policy::max_report_age_secs`].
    pub max_report_age_secs: Option<u64>,
    /// Sets [`Policy::max_expire_after_secs`].
    pub max_expire_after_secs: Option<u64>,
    /// Sets [`Policy::min_time_precision_secs`].
    pub min_time_precision_secs: Option<u64>,
    /// Sets [`Policy::max_time_precision_secs`].
    pub max_time_precision_secs: Option<u64>,
}

/// Sets or clears [`Policy::max_epsilon`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DemandNoise {
    /// The new value.
    #[serde(with = "As::<Option<StoredLayout>>")]
    pub max_epsilon: Option<Epsilon>,
}

/// The limits on the tasks that a Leader launches under an agreement, besides those of [`Policy`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaunchPolicy {
    /// The most slices of one version of a task, with those that have ended and are not deleted.
    pub max_slices: Option<u32>,
    /// Whether a task need only meet release 0.7.0's limits on open sums and groups. It is off by default, since a task's open
    /// buckets can then take several times the usual memory, and its groups be small or unproved. Turn it on while a Leader brings back such tasks, which a restore has forgotten
    /// (`journal/bugs/http/new-limits-strand-older-tasks.md`).
    pub takes_older_tasks: bool,
}

impl LaunchPolicy {
    /// Refuses a task that would have this many slices.
    pub fn check_slices(&self, count: u64) -> Result<(), Declined> {
        let Some(most) = self.max_slices else { return Ok(()) };
        Declined::unless(
            count <= most.into(),
            format_args!("public_by: this Helper's policy allows a task {most} slices: list fewer labels"),
        )
    }
}

/// Sets the parts of [`LaunchPolicy`] that are given, and leaves the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeLaunchPolicy {
    /// Sets [`LaunchPolicy::max_slices`]. The largest number lifts the limit.
    pub max_slices: Option<u32>,
    /// Sets [`LaunchPolicy::takes_older_tasks`].
    pub takes_older_tasks: Option<bool>,
}

impl Founded {
    fn change_launch_policy(
        &mut self,
        ChangeLaunchPolicy { max_slices, takes_older_tasks }: ChangeLaunchPolicy,
    ) {
        let policy = &mut self.change_metadata().launch_policy;
        policy.max_slices = max_slices.or(policy.max_slices).filter(|&most| most < u32::MAX);
        policy.takes_older_tasks = takes_older_tasks.unwrap_or(policy.takes_older_tasks);
    }

    fn demand_noise(&mut self, DemandNoise { max_epsilon }: DemandNoise) {
        self.change_metadata().policy.max_epsilon = max_epsilon;
    }

    fn change_policy(&mut self, change: ChangePolicy) -> Result<(), Declined> {
        let old = self.metadata.policy;
        let new = Policy {
            min_batch_size: change.min_batch_size.or(old.min_batch_size),
            max_report_age_secs: change.max_report_age_secs.unwrap_or(old.max_report_age_secs),
            max_expire_after_secs: change.max_expire_after_secs.unwrap_or(old.max_expire_after_secs),
            min_time_precision_secs: change.min_time_precision_secs.unwrap_or(old.min_time_precision_secs),
            max_time_precision_secs: change.max_time_precision_secs.unwrap_or(old.max_time_precision_secs),
            ..old
        };
        if new.min_time_precision_secs > new.max_time_precision_secs {
            return Err(Declined("the shortest time precision would be above the longest".into()));
        }
        self.change_metadata().policy = new;
        Ok(())
    }
}
