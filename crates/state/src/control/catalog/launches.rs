//! Launching and retiring the tasks of an [agreement](super::agreements), many in one entry.
//!
//! A Helper's limits are applied here, in the log, so that no race between two requests gets past them.

use std::collections::BTreeMap;

use dap::{HpkeConfig, Role, Secret, Shape, SliceName, Task, Time};
use serde::{Deserialize, Serialize};
use serde_with::As;

use crate::control::{
    AgreementId, ClusterMetadata, Declined, EndTask, EndTaskNow, Founded, KeepResults, Limits, PartnerKey,
    Policy, Slices, TaskSettings, TokenHash,
};
use crate::{Capability, TaskKey, format::StoredLayout, message::requests};

/// A task that has ended still takes room until it is deleted. So a Helper holds at most this many times a partner's
/// [`Limits::max_tasks`].
const HELD_PER_RUNNING: usize = 10;
/// What stays of so many deleted tasks counts as one that is held.
const DELETED_PER_HELD: usize = 10;
/// But this many of a partner's count for nothing. They take a few megabytes.
const FREE_DELETED: usize = 10_000;
/// And so do this many more for each day of the cluster's life, so that no partner runs out for good.
const FREE_DELETED_A_DAY: usize = 100;
/// A task gives up its room this long before its end. One that its Leader has ended at once ends a few minutes later here,
/// since reports may be dated ahead.
const NEAR_END_SECS: u64 = 3600;

requests! {
    V6 Command LaunchTasks => Vec<Result<(), Declined>>;
    V6 Command RetireTasks => ();
}

handlers! { commands: launch_tasks, retire_tasks; }

/// A task as a Leader asks for it. It has no secret, and no start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Launch {
    /// The public parameters.
    #[serde(with = "As::<StoredLayout>")]
    pub task: Task,
    /// One of the agreement's collectors.
    #[serde(with = "As::<StoredLayout>")]
    pub collector: HpkeConfig,
    /// See [`TaskSettings::max_report_age_secs`].
    pub max_report_age_secs: u64,
    /// See [`TaskSettings::expire_after_secs`].
    pub expire_after_secs: u64,
    /// See [`TaskSettings::collect_early`].
    pub collect_early: bool,
    /// The Leader ends it this long from now, unless it ends sooner already.
    pub ends_after_secs: Option<u64>,
    /// See [`TaskRecord::keep_results_secs`](crate::control::TaskRecord::keep_results_secs). Each launch sets it anew.
    pub keep_results_secs: Option<u64>,
}

/// Adds those of the tasks that the agreement allows, and says of each whether the cluster now has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LaunchTasks {
    /// Whose tasks they are.
    pub agreement: AgreementId,
    /// Each with its verify key. The proposer has derived that and the ID from the agreement's secret.
    pub tasks: Vec<(Launch, Secret)>,
    /// Cluster time, unless that is in doubt.
    pub now: Option<Time>,
}

/// An [`EndTaskNow`] for each of many tasks.
#[derive(Debug, Serialize, Deserialize)]
pub struct RetireTasks {
    /// The tasks to end.
    pub tasks: Vec<TaskKey>,
    /// Cluster time when the request was made.
    pub now: Time,
}

impl Launch {
    /// Refuses a task that is too large to be a new one.
    pub fn check_new_sums(&self) -> Result<(), &'static str> {
        self.settings(Secret::new([])).check_new_sums(None, crate::Format::LATEST)
    }

    fn settings(&self, verify_key: Secret) -> TaskSettings {
        TaskSettings {
            task: self.task.clone(),
            verify_key,
            collector: self.collector.clone(),
            max_report_age_secs: self.max_report_age_secs,
            expire_after_secs: self.expire_after_secs,
            collect_early: self.collect_early,
            tokens: Vec::new(),
            helper: None,
        }
    }

    /// Whether it asks for the task that has these settings, whatever ID it names.
    fn is_for(&self, held: &TaskSettings, role: Role) -> bool {
        let mut asked = self.settings(held.verify_key.clone());
        asked.task.id = held.task.id;
        held.has_same_parameters(&asked)
            && held.has_same_ages(&asked)
            && (role == Role::Helper || held.collect_early == asked.collect_early)
    }
}

fn shape_of(task: &Task) -> Result<Shape, Declined> {
    Shape::of_task(task).map_err(|error| Declined(error.to_string()))
}

impl Limits {
    /// The stricter of these limits and the `cluster`'s.
    pub fn within(&self, cluster: Policy) -> Policy {
        Policy {
            min_batch_size: cluster.min_batch_size.max(Some(self.min_batch_size)),
            max_epsilon: cluster.max_epsilon.into_iter().chain(self.max_epsilon).min(),
            ..cluster
        }
    }

    pub(super) fn check(&self, cluster: &ClusterMetadata, settings: &TaskSettings) -> Result<(), Declined> {
        Declined::unless(!self.is_suspended, "the Helper's operator has suspended this partner")?;
        let policy = self.within(cluster.policy);
        match cluster.format.has(Capability::Format8) && !cluster.launch_policy.takes_older_tasks {
            true => policy.check(settings, cluster.format)?,
            false => policy.check_whole(settings)?,
        }
        let (most, report_bytes) = (self.max_report_bytes, shape_of(&settings.task)?.report_bytes());
        Declined::unless(
            report_bytes <= most as usize,
            format_args!("vdaf: a report would have {report_bytes} bytes, and the Helper takes up to {most}"),
        )
    }
}

impl ClusterMetadata {
    /// Finds the partner's task that `launch` asks for, or else refuses one that may not be added. It looks neither at the ID nor
    /// for [room](Self::room_for_tasks).
    pub fn judge_launch(&self, id: AgreementId, launch: &Launch) -> Result<Option<TaskKey>, Declined> {
        let (partner, agreement) =
            self.agreement(id).ok_or_else(|| Declined("there is no such agreement".into()))?;
        let task = &launch.task;
        KeepResults::check(launch.keep_results_secs)?;
        if let Some(key) = self.namesake(Some(partner), task) {
            let role = self.identity.role;
            let cause = format_args!(
                "the {role} has a task of this name with other parameters, and a task never changes: choose a new name or version"
            );
            return Declined::unless(launch.is_for(&self.tasks[&key].settings, role), cause)
                .map(|()| Some(key));
        }
        // The same parameters would give it the same ID.
        let has_had_it = self.tasks.named(&task.name).any(|(_, old)| {
            old.partner == partner && old.settings.task == Task { id: old.settings.task.id, ..task.clone() }
        });
        Declined::unless(
            !has_had_it,
            format_args!(
                "the {} has withdrawn it, and it never runs again: choose a new name",
                self.identity.role
            ),
        )?;
        let settings = launch.settings(Secret::new([]));
        settings
            .check_parameters(self.format)
            .and(Task::check_name(&task.name))
            .map_err(|it| Declined(it.into()))?;
        Declined::unless(
            !self.deleted.has_had(partner, task),
            format_args!(
                "the {} has deleted it, and it never runs again: drop it from the file, or give it a new name",
                self.identity.role
            ),
        )?;
        shape_of(task)?;
        if self.format.has(Capability::LaunchLimits) {
            settings.check_bare_sums(self.format).map_err(|it| Declined(it.into()))?;
        }
        if self.format.has(Capability::Format8) {
            self.check_launched_sums(&settings)?;
            let name = SliceName::of(&task.name);
            if name.is_slice() {
                let all = self.tasks.slices_like(partner, &name).plus(Slices::of(
                    1,
                    task,
                    launch.max_report_age_secs,
                ));
                self.launch_policy.check_slices(all.count)?;
                all.check_sums().map_err(|it| Declined(it.into()))?;
            }
        }
        Declined::unless(
            agreement.has_operators_of(task),
            "it names another Leader or Helper than the agreement does",
        )?;
        self.check_terms(&self.partners[&partner], &settings)?;
        Ok(None)
    }

    /// A task that release 0.7.0 took may be over the limit, and control may have forgotten it. A Leader learns from its Helper
    /// whether that is so. A Helper would have only the Leader's word, so its operator decides.
    fn check_launched_sums(&self, settings: &TaskSettings) -> Result<(), Declined> {
        let Err(cause) = settings.check_new_sums(None, self.format) else { return Ok(()) };
        match (self.identity.role, self.may_have_forgotten(None)) {
            _ if self.launch_policy.takes_older_tasks => Ok(()),
            (_, false) => Err(Declined(cause.into())),
            (Role::Leader, true) => Ok(()),
            (Role::Helper, true) => Err(Declined(format!(
                "{cause}. If the Helper had this task before a restore or a recovery, its operator can take it back with \
                 `splitsum task policy --older-tasks true`"
            ))),
        }
    }

    /// Whether `launch` gives a Helper's task the `collect_early` that it lacks, as one does that was moved under its agreement.
    /// A task's first backup settles that for good.
    pub fn adds_collect_early(&self, task: TaskKey, launch: &Launch) -> bool {
        self.format.has(Capability::MovedEarlyTasks)
            && launch.collect_early
            && !self.tasks[&task].settings.collect_early
            && self.may_release_early(task)
    }

    /// Refuses to bring a task under an agreement whose collectors or limits it does not meet.
    pub fn check_terms(
        &self,
        partner: &crate::control::Partner,
        settings: &TaskSettings,
    ) -> Result<(), Declined> {
        let Some(agreement) = &partner.agreement else { return Ok(()) };
        Declined::unless(
            agreement.collectors.iter().any(|it| it.key == settings.collector),
            format_args!(
                "the {} has not agreed to its collector's key: see `splitsum partner collectors`",
                self.identity.role
            ),
        )?;
        partner.limits.map_or(Ok(()), |limits| limits.check(self, settings))
    }

    /// What control would reply to `command` if there were [room](Self::room_for_tasks). The command itself is applied to a
    /// copy, so that a trial can miss none of its checks.
    pub fn rehearse(&self, command: LaunchTasks) -> Vec<Result<(), Declined>> {
        Founded::new(self.clone(), Default::default()).launch_within(Room::UNLIMITED, command)
    }

    /// How many more of a partner's tasks this cluster takes. While the time is in doubt, any end frees a place.
    pub fn room_for_tasks(&self, id: AgreementId, now: Option<Time>) -> Room {
        self.agreement(id).map_or(Room::UNLIMITED, |(partner, _)| self.room_of(partner, now))
    }

    /// The same for any named partner.
    pub fn room_of(&self, partner: PartnerKey, now: Option<Time>) -> Room {
        let Some(limits) = self.partners[&partner].limits else { return Room::UNLIMITED };
        let is_over =
            |task: &Task| task.options.task_interval.is_some_and(|it| Some(it.end) <= self.watermark);
        let horizon =
            now.filter(|_| self.format.has(Capability::LaunchLimits)).map(|now| now.plus(NEAR_END_SECS));
        let runs = |end: Option<Time>| end.is_none_or(|end| horizon.is_some_and(|horizon| end > horizon));
        let most = i64::from(limits.max_tasks);
        let days =
            self.watermark.zip(self.founded_at).map_or(0, |(now, founded)| now.minus(founded.0).0 / 86_400);
        let free = match self.format.has(Capability::LaunchLimits) {
            true => FREE_DELETED + days as usize * FREE_DELETED_A_DAY,
            false => 0,
        };
        let deleted = self.deleted.of_partner_since(partner, 0).skip(free).count() / DELETED_PER_HELD;
        let all = Room { running: most, held: most * HELD_PER_RUNNING as i64 - deleted as i64 };
        self.tasks.owned_by(partner).fold(all, |room, (_, record)| Room {
            running: room.running - i64::from(runs(record.ends_at) && !is_over(&record.settings.task)),
            held: room.held - 1,
        })
    }
}

/// How many more of a partner's tasks a Helper takes. It is negative if a limit has been lowered below what is in use.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Room {
    /// By the limit on tasks that have not ended.
    pub running: i64,
    /// By that on all tasks.
    pub held: i64,
}

impl Room {
    /// Where no limit applies.
    pub const UNLIMITED: Self = Self { running: i64::MAX, held: i64::MAX };

    /// Takes the room for one more task.
    pub fn take(&mut self) -> Result<(), Declined> {
        Declined::unless(
            self.running > 0,
            "the Helper's limit on this partner's tasks has been reached: end some, or ask for a higher --max-tasks",
        )?;
        Declined::unless(
            self.held > 0,
            "the Helper holds too many of this partner's ended tasks: delete some, or ask for a higher --max-tasks",
        )?;
        (self.running, self.held) = (self.running - 1, self.held - 1);
        Ok(())
    }
}

/// What a Leader's new task takes over from the others of its name. So a new label is no way round an end or a pause, and neither a
/// label nor a version gets the token that was meant for another task.
#[derive(Clone, Default)]
struct Heritage {
    /// The last of the ends of its version's slices, if each has one.
    end: Option<Time>,
    /// Whether all of those are paused, but for those that have been retired.
    is_paused: bool,
    /// The collector's key and newest token of each running slice of its version, or else of the other versions, the latest last.
    tokens: Vec<(HpkeConfig, TokenHash)>,
}

impl Heritage {
    fn of(metadata: &ClusterMetadata, partner: PartnerKey, name: &SliceName) -> Self {
        let mut kin = Vec::from_iter(metadata.tasks.kin_of(partner, name));
        kin.sort_by_key(|(key, ..)| *key);
        let is_sibling =
            |other: &SliceName| name.is_slice() && other.is_slice() && other.version == name.version;
        let siblings = kin.iter().filter(|(.., other)| is_sibling(other)).map(|(_, record, _)| record);
        let ends: Option<Vec<_>> = siblings.clone().map(|it| it.first_end()).collect();
        let pauses = siblings.filter(|it| !it.closed.has_ended()).map(|it| it.standing.is_paused);
        let (end, is_paused) = (ends.into_iter().flatten().max(), pauses.min().unwrap_or(false));

        kin.retain(|(_, record, _)| !record.has_ended(metadata.watermark.unwrap_or_default()));
        if kin.iter().any(|(.., other)| is_sibling(other)) {
            kin.retain(|(.., other)| is_sibling(other));
        }
        let settings = kin.iter().map(|(_, record, _)| &record.settings);
        let mut tokens =
            Vec::from_iter(settings.filter_map(|it| Some((it.collector.clone(), *it.tokens.last()?))));
        tokens.dedup();
        Self { end, is_paused, tokens }
    }

    /// The tokens for a new task of this `collector`. Those that are `agreed` follow the latest rotation of any task, so they serve
    /// only if one of the others has them too, or none has any.
    fn tokens_for(&self, collector: &HpkeConfig, agreed: Vec<TokenHash>) -> Vec<TokenHash> {
        let own = Vec::from_iter(self.tokens.iter().filter(|(key, _)| key == collector).map(|it| it.1));
        match own.last() {
            Some(&latest) if !agreed.iter().any(|it| own.contains(it)) => vec![latest],
            _ => agreed,
        }
    }
}

impl Founded {
    fn launch_tasks(&mut self, command: LaunchTasks) -> Vec<Result<(), Declined>> {
        self.launch_within(self.metadata.room_for_tasks(command.agreement, command.now), command)
    }

    fn launch_within(
        &mut self,
        mut room: Room,
        LaunchTasks { agreement, tasks, now }: LaunchTasks,
    ) -> Vec<Result<(), Declined>> {
        let now = now.map(|now| self.no_earlier_than_watermark(now));
        let mut heritages = BTreeMap::new();
        let mut launch = |(launch, key)| self.launch(agreement, &launch, key, now, &mut room, &mut heritages);
        tasks.into_iter().map(&mut launch).collect()
    }

    fn launch(
        &mut self,
        id: AgreementId,
        launch: &Launch,
        verify_key: Secret,
        now: Option<Time>,
        room: &mut Room,
        // By the name and version, and whether that has slices.
        heritages: &mut BTreeMap<(String, bool), Heritage>,
    ) -> Result<(), Declined> {
        let role = self.metadata.identity.role;
        let now = || {
            now.ok_or_else(|| {
                Declined(format!(
                    "the {role}'s clocks disagree or have just stepped, so it cannot date the task's start or end: try \
                     again in ten minutes"
                ))
            })
        };
        let span = launch.ends_after_secs.filter(|_| role == Role::Leader);
        let end = span.map(|secs| Ok(now()?.plus(secs))).transpose()?;
        let task = match self.metadata.judge_launch(id, launch)? {
            Some(known) => known,
            None => {
                let next_edge = || Ok(launch.task.start_of(launch.task.bucket_of(now()?).next()));
                let start = self.metadata.needs_start(&launch.task).then(next_edge).transpose()?;
                let (partner, agreement) = self.metadata.agreement(id).expect("the launch was just judged");
                let name = SliceName::of(&launch.task.name);
                let inherits = role == Role::Leader && self.metadata.format.has(Capability::Format9);
                let heritage =
                    heritages.entry((name.whole(), name.is_slice())).or_insert_with(|| match inherits {
                        true => Heritage::of(&self.metadata, partner, &name),
                        false => Heritage::default(),
                    });
                let collectors = agreement.collectors.iter().filter(|it| it.key == launch.collector);
                let tokens =
                    heritage.tokens_for(&launch.collector, collectors.filter_map(|it| it.token).collect());
                let (settings, mut left) = (TaskSettings { tokens, ..launch.settings(verify_key) }, *room);
                left.take()?;
                // The refusal of any other command would name the task, which may be another partner's.
                Declined::unless(
                    self.metadata.tasks.key_of(&launch.task.id).is_none(),
                    "another task has its ID",
                )?;
                let (key, _) = self.find_or_insert_task_of(Some(partner), settings, false)?;
                *room = left;
                let record = self.change_task(key);
                record.starts_at = record.starts_at.max(start);
                (record.ends_at, record.standing.is_paused) = (heritage.end, heritage.is_paused);
                record.handshake.awaits_helper = role == Role::Leader;
                let past = &mut record.handshake.restores.past;
                past.added_at = now().unwrap_or(past.added_at);
                key
            }
        };
        self.keep_results(KeepResults(task, launch.keep_results_secs))?;
        if self.metadata.adds_collect_early(task, launch) {
            self.change_task(task).settings.collect_early = true;
        }
        match end.filter(|&at| self.metadata.tasks[&task].ends_at.is_none_or(|held| at < held)) {
            Some(at) => self.end_task(EndTask { task, at }),
            None => Ok(()),
        }
    }

    fn retire_tasks(&mut self, RetireTasks { tasks, now }: RetireTasks) {
        for task in tasks {
            _ = self.end_task_now(EndTaskNow(EndTask { task, at: now }));
        }
    }
}
