//! What `task apply` does, decided from the task file and from what the two operators hold. Nothing here has any effect.
//!
//! A [`Draft`] says which tasks the operators are to be asked about, and their verdicts make [`Step`]s of it. It goes by
//! versions: every slice that the Leader holds of a listed version gets that entry's end and retention, listed or not. Control
//! gives a new slice the end and the pause of the others.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Result, bail, ensure};
use dap::{HpkeConfig, SliceName, Task, TaskId};
use state::control::{Launch, Room};

use super::Applied;
use crate::{
    api::{Launched, PartnerInfo, PartnerTask, Verdict},
    setup::{
        TaskSpec, collector_fingerprint, slices::NEW_VERSION, task_file::stem_of_version, task_name::Names,
    },
};

/// A partner's tasks at the Leader, by their names.
pub(super) type Held = BTreeMap<String, PartnerTask>;

/// Whose tasks a file has.
#[derive(Clone, Copy)]
pub(super) struct Parties<'a> {
    pub partner: &'a PartnerInfo,
    pub collector: &'a HpkeConfig,
}

/// A task that both operators are to hold in this way.
pub(super) struct Order<'a> {
    /// What the file says of it or, if the file has dropped it, of another slice of its version.
    pub spec: &'a TaskSpec,
    pub launch: Launch,
    /// Whether its whole version has ended.
    is_over: bool,
    /// Whether it has ended and left the file. A Leader of 0.8.0 refuses that if the Helper has deleted it, and no edit could help.
    is_optional: bool,
}

/// One step of a run. A run that follows a cut one plans what is left.
pub(super) enum Step<'a> {
    Launch(Vec<Order<'a>>),
    /// End these for good.
    Retire(Vec<&'a PartnerTask>),
    /// Wait until the Helper has room for this many tasks.
    AwaitRoom(usize),
}

/// What a file asks for, before the operators have judged it.
pub(super) struct Draft<'a> {
    pub orders: Vec<Order<'a>>,
    /// The tasks to prune.
    dropped: Vec<&'a PartnerTask>,
    /// Those of them that must outlast the launch, since their version would otherwise have ended.
    anchors: BTreeSet<TaskId>,
    report: Applied,
    parties: Parties<'a>,
}

/// One `[[task]]` of the file, and what the Leader holds of it.
struct Version<'a> {
    listed: &'a [TaskSpec],
    held: Vec<&'a PartnerTask>,
}

impl<'a> Parties<'a> {
    /// The parameters that `spec` has between them, without an ID.
    pub(super) fn task(self, spec: &TaskSpec) -> Task {
        let urls = [&self.partner.leader_url, &self.partner.helper_url];
        let [leader_url, helper_url] = urls.map(|url| url.clone() + spec.dap.path());
        spec.task(TaskId([0; 32]), leader_url, helper_url)
    }

    fn launch(self, spec: &TaskSpec, held: Option<&PartnerTask>) -> Launch {
        let name = held.map_or(&spec.name, |it| &it.name).clone();
        Launch {
            task: Task { name, ..self.task(spec) },
            collector: self.collector.clone(),
            max_report_age_secs: spec.max_report_age_secs(held.map(|it| it.max_report_age_secs)),
            expire_after_secs: spec.expire_after.as_secs(),
            collect_early: spec.collect_early,
            // An end that stays needs no date, which the cluster cannot always give.
            ends_after_secs: spec
                .ends_after
                .map(|span| span.as_secs())
                .filter(|_| held.is_none_or(|it| ends_sooner(spec, it))),
            keep_results_secs: spec.keep_results_secs(),
        }
    }
}

/// Whether `spec` gives a running task an end, or brings that forward.
fn ends_sooner(spec: &TaskSpec, task: &PartnerTask) -> bool {
    !task.has_ended
        && spec.ends_after.is_some_and(|span| task.ends_in_secs.is_none_or(|left| span.as_secs() < left))
}

fn keeps_otherwise(spec: &TaskSpec, task: &PartnerTask) -> bool {
    task.keep_results_secs != spec.keep_results_secs()
}

impl<'a> Version<'a> {
    fn all(specs: &'a [TaskSpec], held: &'a Held) -> Vec<Self> {
        let mut wholes = HashMap::<_, Vec<_>>::new();
        held.values()
            .for_each(|task| wholes.entry(SliceName::of(&task.name).whole()).or_default().push(task));
        let version = |listed: &'a [TaskSpec]| match listed[0].slice() {
            Some(name) => Self { listed, held: wholes.remove(&name.whole()).unwrap_or_default() },
            None => Self { listed, held: Vec::from_iter(held.get(&listed[0].name)) },
        };
        specs.chunk_by(|_, next| !next.is_first_of_its_file()).map(version).collect()
    }

    fn running(&self) -> impl Iterator<Item = &'a PartnerTask> {
        self.held.iter().copied().filter(|task| !task.has_ended)
    }

    fn is_over(&self) -> bool {
        !self.held.is_empty() && self.running().next().is_none()
    }

    /// The time from its first launch to the last end that the Leader has given it, if that has ended all of it. Nobody knows
    /// that once its first slice is deleted, so a run then only reports when it ends.
    fn lifetime_secs(&self) -> Option<u64> {
        if self.held.iter().all(|task| task.follows_deleted) {
            return None;
        }
        let first = self.held.iter().filter_map(|task| task.added_at).min();
        let lifetime = |task: &PartnerTask| {
            Some(task.lifetime_secs? + task.added_at.zip(first).map_or(0, |(own, first)| own.0 - first.0))
        };
        self.running().map(lifetime).collect::<Option<Vec<_>>>()?.into_iter().max()
    }

    /// Refuses a listed task that is `held` like this. While `may_be_over`, a version that has ended may stay in the file.
    fn check(&self, held: Option<&PartnerTask>, may_be_over: bool, is_over: bool) -> Result<()> {
        match held.map(|task| task.has_ended) {
            None if is_over => {
                bail!("this version has ended, and takes no new label: give the entry a higher `version`")
            }
            Some(true) if !is_over => bail!(
                "it has ended, and never runs again, but its version does: drop one of its labels from the file, or end the \
                 rest with `splitsum task end`"
            ),
            Some(true) if !may_be_over && self.listed[0].ends_after.is_none() => {
                bail!("it has ended, and never runs again: drop it from the file, or give it a new name")
            }
            _ => Ok(()),
        }
    }
}

/// The names and files that a partner's tasks have taken.
struct Taken<'a> {
    names: Names<'a>,
    /// The name and version that has each stem of files, in lower case.
    stems: HashMap<String, String>,
    /// The versions of which some task has no end.
    endless: BTreeSet<String>,
}

impl<'a> Taken<'a> {
    fn of(held: &'a Held) -> Self {
        let mut taken = Self { names: Names::default(), stems: HashMap::new(), endless: BTreeSet::new() };
        for (name, task) in held {
            let parts = SliceName::of(name);
            _ = taken.names.add(name);
            taken.stems.insert(stem_of_version(&parts).to_ascii_lowercase(), parts.whole());
            taken.endless.extend(task.ends_in_secs.is_none().then(|| parts.whole()));
        }
        taken
    }

    fn add(&mut self, spec: &'a TaskSpec) -> Result<()> {
        ensure!(spec.agreed.is_none(), "it has [task.agreed], so add it with `splitsum task import`");
        let parts = SliceName::of(&spec.name);
        match self.stems.get(&spec.file_stem().to_ascii_lowercase()) {
            Some(other) if spec.slice().is_some() && parts.whole() == *other => {}
            Some(other) if spec.name == *other => bail!("this version has public_by, and {NEW_VERSION}"),
            Some(other) => {
                bail!("name: its file would replace that of the task {other:?}, so choose another")
            }
            None => {}
        }
        let is_held = self.stems.get(&stem_of_version(&parts).to_ascii_lowercase()) == Some(&parts.whole());
        ensure!(
            spec.slice().is_some() || !is_held || self.endless.contains(&parts.whole()),
            "name: it reads as a slice of {:?}, whose end it would share, so choose another",
            parts.whole()
        );
        self.names.add(&spec.name)
    }
}

impl<'a> Draft<'a> {
    /// The `report` may refuse some sliced versions already, which are then left out.
    pub(super) fn of(
        specs: &'a [TaskSpec],
        held: &'a Held,
        parties: Parties<'a>,
        prune: bool,
        mut report: Applied,
    ) -> Self {
        let listed = BTreeSet::from_iter(specs.iter().map(|spec| &spec.name));
        let mut dropped =
            Vec::from_iter(held.values().filter(|it| !it.has_ended && !listed.contains(&it.name)));
        // A file has one collector, and so cannot list another's tasks.
        let collector = collector_fingerprint(parties.collector);
        report.of_other_collectors = dropped.extract_if(.., |it| it.collector != collector).count();
        if !prune {
            report.unlisted = std::mem::take(&mut dropped).len();
        }
        let mut versions = Version::all(specs, held);
        versions
            .retain(|it| it.listed[0].slice().is_none_or(|name| !report.refused.contains_key(&name.whole())));
        // Only a file can say how long an ended task's results are kept.
        let may_be_over = versions
            .iter()
            .any(|it| it.is_over() && it.held.iter().any(|task| keeps_otherwise(&it.listed[0], task)));

        let mut draft = Self { orders: Vec::new(), dropped, anchors: BTreeSet::new(), report, parties };
        let mut taken = Taken::of(held);
        for version in &versions {
            let (entry, is_over) = (&version.listed[0], version.is_over());
            if let Some(lifetime) = version.lifetime_secs()
                && entry.ends_after.is_some_and(|span| span.as_secs() > lifetime)
            {
                let cause = format!(
                    "ends_after: the task ends {lifetime} s after its launch, and an end is never put off: give at most \
                     that, and a new name to a task that is to go on"
                );
                draft
                    .report
                    .refused
                    .extend(version.listed.iter().map(|spec| (spec.name.clone(), cause.clone())));
                continue;
            }
            for spec in version.listed {
                let task = held.get(&spec.name);
                let checked = version.check(task, may_be_over, is_over);
                match checked.and_then(|()| task.map_or_else(|| taken.add(spec), |_| Ok(()))) {
                    Ok(()) => draft.add_listed(spec, task, is_over),
                    Err(cause) => _ = draft.report.refused.insert(spec.name.clone(), cause.to_string()),
                }
            }
            // If every label is new, one earlier slice carries the version on, and shows that its parameters are as they were.
            let anchor = match version.held.iter().any(|task| listed.contains(&task.name)) {
                true => None,
                false => version
                    .running()
                    .max_by_key(|task| task.ends_in_secs.unwrap_or(u64::MAX))
                    .map(|task| task.id),
            };
            draft.anchors.extend(anchor);
            for task in version.held.iter().filter(|task| !listed.contains(&task.name)) {
                if keeps_otherwise(entry, task)
                    || ends_sooner(entry, task) && !prune
                    || anchor == Some(task.id)
                {
                    draft.order(entry, Some(task), is_over);
                }
            }
        }
        draft
    }

    fn add_listed(&mut self, spec: &'a TaskSpec, held: Option<&PartnerTask>, is_over: bool) {
        if is_over {
            self.report.ended.push(spec.name.clone());
        } else if let Some(task) = held.filter(|task| spec.ends_after.is_some() && !ends_sooner(spec, task)) {
            self.report.ends_in_secs.extend(task.ends_in_secs.map(|left| (spec.name.clone(), left)));
        }
        if !is_over || held.is_some_and(|task| keeps_otherwise(spec, task)) {
            self.order(spec, held, is_over);
        }
    }

    fn order(&mut self, spec: &'a TaskSpec, held: Option<&PartnerTask>, is_over: bool) {
        self.report
            .keeping
            .extend(held.filter(|task| keeps_otherwise(spec, task)).map(|task| task.name.clone()));
        self.report.ending.extend(held.filter(|task| ends_sooner(spec, task)).map(|task| task.name.clone()));
        let is_optional = held.is_some_and(|task| task.has_ended && task.name != spec.name);
        self.orders.push(Order { spec, launch: self.parties.launch(spec, held), is_over, is_optional });
    }

    /// What would change, given the operators' verdict on each order, and the steps that change it. There are none if any task is
    /// refused.
    pub(super) fn schedule(self, judged: &Launched) -> (Applied, Vec<Step<'a>>) {
        let Self { orders, mut dropped, anchors, mut report, .. } = self;
        let frees_room = |task: &PartnerTask| task.takes_room && !anchors.contains(&task.id);
        dropped.sort_by_key(|task| !frees_room(task));
        let (free, freed) = (judged.room, dropped.iter().filter(|task| frees_room(task)).count());
        let mut room = Room { running: free.running.saturating_add(freed as i64), ..free };
        let (mut names_by_id, mut wanted) = (HashMap::new(), 0);
        let [mut fitting, mut waiting, mut last] = [(); 3].map(|()| Vec::new());
        for (order, verdict) in orders.into_iter().zip(&judged.verdicts) {
            let (name, needs_room) = (order.launch.task.name.clone(), judged.needs_room(verdict));
            if order.is_optional && matches!(verdict, Verdict::Refused(_)) {
                report.keeping.retain(|other| *other != name);
                continue;
            }
            report.max_report_age_secs.insert(name.clone(), order.launch.max_report_age_secs);
            wanted += usize::from(needs_room);
            let refusal = match verdict {
                Verdict::Refused(cause) => Some(cause.clone()),
                // A long file is judged in several calls.
                Verdict::New(id) if let Some(other) = names_by_id.insert(id, name.clone()) => {
                    Some(format!("it would have the ID of {other:?}: give it another task_info"))
                }
                _ if needs_room => room.take().err().map(|cause| cause.0),
                _ => None,
            };
            match (refusal, verdict) {
                (Some(cause), _) => _ = report.refused.insert(name, cause),
                (None, Verdict::New(_)) => report.launched.push(name),
                (None, _) => report.running += usize::from(!order.is_over && order.spec.name == name),
            }
            match order.is_over {
                // Once these are done, the file may no longer list their versions.
                true => last.push(order),
                false if needs_room && shortfall(free, wanted) > 0 => waiting.push(order),
                false => fitting.push(order),
            }
        }
        report.retired = dropped.iter().map(|task| task.name.clone()).collect();
        if !report.refused.is_empty() {
            return (report, Vec::new());
        }
        // An end cannot be undone, so only the tasks whose room is needed end before the whole file runs.
        let (others, mut steps) = (dropped.split_off(shortfall(free, wanted)), vec![Step::Launch(fitting)]);
        if !dropped.is_empty() {
            steps.extend([Step::Retire(dropped), Step::AwaitRoom(waiting.len()), Step::Launch(waiting)]);
        }
        steps.extend((!others.is_empty()).then_some(Step::Retire(others)));
        steps.extend((!last.is_empty()).then_some(Step::Launch(last)));
        (report, steps)
    }
}

/// How many running tasks must end before `wanted` new ones fit. The limit may have been lowered below what is in use.
pub(super) fn shortfall(room: Room, wanted: usize) -> usize {
    if wanted == 0 { 0 } else { (wanted as i64).saturating_sub(room.running).max(0) as usize }
}
