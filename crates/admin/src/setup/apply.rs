//! Makes a partner's tasks those of a task file.
//!
//! Both operators first judge the whole file, and nothing changes if either refuses any of it. A task's ID follows from its
//! parameters, so nothing is kept between runs, and one that has failed at any point can be repeated.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    time::{Duration, Instant},
};

use aggregator::wire::agreement::{MAX_BODY_BYTES, MAX_TASKS};
use anyhow::{Context, Result, bail, ensure};
use dap::{HpkeConfig, Role, SliceName, TaskId, Time};
use serde::Serialize;
use state::{
    Capability,
    control::{Launch, Room, TaskSettings},
};

use super::{
    TaskSpec, collector_fingerprint, metric_tables,
    offer::{check_keeps_collect_early, refresh_task_file},
    read_public_file,
    slices::{NEW_VERSION, Sliced},
    task_file::stem_of_version,
    task_name::Names,
};
use crate::{
    Admin,
    api::{self, PartnerInfo, PartnerTask, Verdict},
    files::{self, LockedDir},
};

/// How long a run waits for a Helper that confirms or ends no further task.
const PATIENCE: Duration = Duration::from_secs(30);
/// How long a run that lacks room waits for the Helper to hear of earlier ends. It never does of a task that it has deleted.
const UNTOLD_ENDS_PATIENCE: Duration = Duration::from_secs(5);
/// How often it looks meanwhile.
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// How many tasks one call ends.
const RETIRED_AT_ONCE: usize = 2000;

/// What to do with a task file.
#[derive(Clone, Debug, Default)]
pub struct ApplyPlan {
    /// Whose tasks they are. It may be left out if the cluster has one agreement.
    pub partner: Option<String>,
    /// Their collector. It may be left out if the agreement has one.
    pub collector: Option<HpkeConfig>,
    /// The folder for each task's public file.
    pub out: PathBuf,
    /// End the collector's tasks that the file lacks.
    pub prune: bool,
    /// Change nothing.
    pub dry_run: bool,
}

/// What a run has changed, or would have.
#[derive(Debug, Default, Serialize)]
pub struct Applied {
    /// The partner's name.
    pub partner: String,
    /// Whether the changes were made.
    pub applied: bool,
    /// The names of the new tasks.
    pub launched: Vec<String>,
    /// Those of the tasks that the file has dropped, if they are pruned.
    pub retired: Vec<String>,
    /// Those of the running tasks whose `ends_after` sets their end, or brings it forward.
    pub ending: Vec<String>,
    /// How long each of the other running tasks with an `ends_after` has left.
    pub ends_in_secs: BTreeMap<String, u64>,
    /// Those of the file's tasks with an `ends_after` that have ended, and so stay as they are.
    pub ended: Vec<String>,
    /// Those of the known tasks whose `keep_results` changes.
    pub keeping: Vec<String>,
    /// How many slices the file lists of each version of each task, if any version has slices. One without counts as one.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub slices: BTreeMap<String, BTreeMap<u32, u64>>,
    /// How many of the file's tasks were running already.
    pub running: usize,
    /// How many go on although the file lacks them.
    pub unlisted: usize,
    /// How many more go on because they have another collector.
    pub of_other_collectors: usize,
    /// Why each task is refused that is.
    pub refused: BTreeMap<String, String>,
    /// When each of the file's tasks starts, if that is still to come.
    pub starts: BTreeMap<String, Time>,
    /// The `max_report_age` of each task that was judged, which its file may have left out.
    #[serde(skip)]
    pub max_report_age_secs: BTreeMap<String, u64>,
}

/// Launches the tasks that a partner lacks, and returns once they take uploads. Look at [`Applied::refused`].
pub async fn apply(admin: &Admin, specs: &[TaskSpec], plan: &ApplyPlan) -> Result<Applied> {
    let partner = find_partner(admin, plan.partner.clone()).await?;
    let mut run = Run { admin, partner: &partner.name, slices: BTreeMap::new() };
    let collector = match (&plan.collector, &partner.collectors[..]) {
        (Some(key), _) | (None, [key]) => key,
        _ => bail!("the agreement has several collectors, so name this file's with --collector-key"),
    };
    if let Some(ping) = specs.iter().find(|spec| spec.is_ping()) {
        let cluster = admin.describe(api::TaskFilter::none()).await?;
        metric_tables::check_knows_pings(&cluster).with_context(|| format!("task {:?}", ping.name))?;
    }
    let held = run.tasks().await?;
    let listed = BTreeSet::from_iter(specs.iter().map(|spec| &spec.name));
    let mut dropped = Vec::from_iter(held.values().filter(|it| !it.has_ended && !listed.contains(&it.name)));
    let mut report = Applied { partner: partner.name.clone(), ..Applied::default() };
    // A file has one collector, and so cannot list another's tasks.
    let fingerprint = collector_fingerprint(collector);
    report.of_other_collectors =
        dropped.extract_if(.., |it| it.collector.as_ref().is_some_and(|its| *its != fingerprint)).count();
    if !plan.prune {
        report.unlisted = std::mem::take(&mut dropped).len();
    }
    ensure!(
        partner.collectors.len() == 1 || dropped.iter().all(|it| it.collector.is_some()),
        "a node of 0.6.0 does not say which collector a task has: finish the upgrade before you use --prune"
    );
    let mut sliced = Sliced::all(specs, &plan.out, |spec| launch_of(spec, None, &partner, collector).task);
    if !sliced.is_empty() {
        let format = admin.describe(api::TaskFilter::none()).await?.format;
        ensure!(
            format.has(Capability::Format8),
            "public_by needs format version 8, and the cluster is at {format}: upgrade every node first"
        );
    }
    Sliced::note_held(&mut sliced, held.values());
    run.slices = sliced.iter().map(|(name, it)| (name.clone(), it.count())).collect();
    report.slices = count_slices(specs);
    for (name, it) in &sliced {
        report.refused.extend(it.check().err().map(|cause| (name.clone(), cause.to_string())));
    }
    let specs = sift(specs, &held, &mut report);
    let mut launches = Vec::from_iter(specs.iter().map(|spec| {
        let held_age = held.get(&spec.name).map(|it| it.max_report_age_secs);
        let mut launch = launch_of(spec, held_age, &partner, collector);
        // An end that stays needs no date, which the cluster cannot always give.
        let has_ended = held.get(&spec.name).is_some_and(|it| it.has_ended);
        launch.ends_after_secs.take_if(|_| has_ended || report.ends_in_secs.contains_key(&spec.name));
        launch
    }));

    let (mut verdicts, mut free) = run.launch(&launches, true).await?;
    run.try_other_ages(&specs, &mut launches, &mut verdicts).await?;
    let new = verdicts.iter().filter(|it| matches!(it, Verdict::New(_))).count();
    if shortfall(free, new) > 0 && partner.untold_ends > 0 {
        wait_while_falling(UNTOLD_ENDS_PATIENCE, async || Ok(run.info().await?.untold_ends)).await?;
        free = run.room().await?;
    }
    dropped.sort_by_key(|it| !it.takes_room);
    let freed = dropped.iter().filter(|it| it.takes_room).count() as i64;
    let mut room = Room { running: free.running.saturating_add(freed), ..free };
    let (mut fitting, mut waiting, mut names_by_id) = (Vec::new(), Vec::new(), BTreeMap::new());
    let ids = BTreeMap::from_iter(specs.iter().zip(&verdicts).filter_map(|(spec, verdict)| match *verdict {
        Verdict::Known(id) | Verdict::New(Some(id)) => Some((&*spec.name, id)),
        _ => None,
    }));
    let files_taken = sliced.values().filter(|it| it.is_file_taken(|name| ids.get(name).copied()));
    let files_taken = BTreeSet::from_iter(files_taken.map(|it| it.file.clone()));
    for ((spec, launch), verdict) in specs.into_iter().zip(launches).zip(verdicts) {
        let whole = spec.slice().map(|name| &sliced[&name.whole()]);
        if let Verdict::New(Some(id)) = verdict {
            check_keeps_collect_early(admin, &plan.out, spec, id, whole).await?;
        }
        let name = spec.name.clone();
        let file = plan.out.join(format!("{}.task.json", spec.file_stem()));
        // It may be another partner's task of this name, whose clients would then upload to this one.
        let is_anothers = |public: client::PublicFile| ids.get(&*spec.name) != Some(&public.parameters().id);
        let is_taken = match whole {
            Some(_) => files_taken.contains(&file),
            None => file.exists() && read_public_file(&file).is_ok_and(is_anothers),
        };
        report.max_report_age_secs.insert(name.clone(), launch.max_report_age_secs);
        let must_wait = matches!(verdict, Verdict::New(_)) && shortfall(free, report.launched.len() + 1) > 0;
        if must_wait { &mut waiting } else { &mut fitting }.push((spec, launch));
        match verdict {
            Verdict::Refused(cause) if spec.is_ping() => {
                report.refused.insert(name, metric_tables::explain_refusal(cause));
            }
            Verdict::Refused(cause) => _ = report.refused.insert(name, cause),
            // A long file is judged in several calls.
            Verdict::New(Some(id)) if let Some(other) = names_by_id.insert(id, &spec.name) => {
                report
                    .refused
                    .insert(name, format!("it would have the ID of {other:?}: give it another task_info"));
            }
            _ if is_taken => {
                let cause = format!("{} is another task's: delete it, or give another --out", file.display());
                report.refused.insert(name, cause);
            }
            Verdict::Known(_) => {
                report.running += usize::from(held.get(&name).is_none_or(|it| !it.has_ended))
            }
            Verdict::New(_) => match room.take() {
                Ok(()) => report.launched.push(name),
                Err(_) if dropped.iter().any(|it| it.collector.is_none()) => bail!(
                    "a node of 0.6.0 does not say how much room --prune would make: finish the upgrade, or end those tasks first"
                ),
                Err(cause) => _ = report.refused.insert(name, cause.0),
            },
        }
    }
    if plan.dry_run || !report.refused.is_empty() {
        report.retired = dropped.iter().map(|it| it.name.clone()).collect();
        return Ok(report);
    }

    let _lock = LockedDir::new(&plan.out).await?;
    report.applied = true;
    // A task that is about to be pruned may never be confirmed.
    let unconfirmed = async || match run.info().await?.unconfirmed {
        all if all == 0 || all > dropped.len() => Ok(all),
        _ => Ok(run
            .tasks()
            .await?
            .values()
            .filter(|it| it.is_unconfirmed && listed.contains(&it.name))
            .count()),
    };
    let mut taken = BTreeSet::new();
    let mut launch = async |tasks: Vec<(&TaskSpec, Launch)>| {
        let (specs, launches): (Vec<_>, Vec<_>) = tasks.into_iter().unzip();
        let (verdicts, _) = run.launch(&launches, false).await?;
        let held = run.tasks().await?;
        for ((spec, mut launch), verdict) in specs.into_iter().zip(launches).zip(verdicts) {
            match verdict {
                Verdict::New(Some(id)) | Verdict::Known(id) => {
                    launch.task.id = id;
                    let added_at = held.get(&spec.name).filter(|it| it.id == id).and_then(|it| it.added_at);
                    match spec.slice() {
                        Some(_) => Sliced::note(&mut sliced, &spec.name, id, added_at),
                        None => refresh_task_file(&plan.out, spec, &launch.task, collector, added_at)?,
                    }
                    taken.insert(spec.name.clone());
                }
                Verdict::Refused(cause) => _ = report.refused.insert(spec.name.clone(), cause),
                Verdict::New(None) => bail!("the cluster has given task {:?} no ID", spec.name),
            }
        }
        sliced.values().try_for_each(|it| it.publish(collector))?;
        files::sync_folder(&plan.out)?;
        run.wait_for("confirm", &unconfirmed).await?;
        Ok(report.refused.is_empty())
    };
    // An end cannot be undone, so only the tasks whose room is needed end before the whole file runs.
    let (making_room, others) = dropped.split_at(shortfall(free, new));
    if launch(fitting).await? {
        report.retired.extend(run.retire(making_room).await?);
        if !waiting.is_empty() {
            run.wait_for("hear of the end of", async || Ok(shortfall(run.room().await?, waiting.len())))
                .await?;
        }
        if launch(waiting).await? {
            report.retired.extend(run.retire(others).await?);
        }
    }
    for names in [&mut report.launched, &mut report.ending, &mut report.keeping] {
        names.retain(|name| taken.contains(name));
    }
    let tasks = run.tasks().await?;
    super::ends::publish(&plan.out, tasks.values())?;
    let tasks = tasks.into_values().filter(|it| listed.contains(&it.name));
    report.starts = tasks.filter_map(|it| Some((it.name, it.starts_at?))).collect();
    Ok(report)
}

async fn find_partner(admin: &Admin, name: Option<String>) -> Result<PartnerInfo> {
    let api::Partners { role, mut partners, .. } = admin.call(&api::ListPartners { name }).await?;
    partners.retain(|it| it.kind == api::PartnerKind::Agreement);
    ensure!(role == Role::Leader, "this profile is a Helper's, and only the Leader applies a task file");
    ensure!(partners.len() < 2, "the cluster has several agreements, so name this file's with --partner");
    partners.pop().context("the cluster has no agreement yet: make one with `splitsum partner propose`")
}

/// See [`Applied::slices`].
fn count_slices(specs: &[TaskSpec]) -> BTreeMap<String, BTreeMap<u32, u64>> {
    let sliced = BTreeSet::from_iter(specs.iter().filter_map(|spec| Some(&spec.slice()?.name)));
    let mut counts = BTreeMap::<_, BTreeMap<_, _>>::new();
    for SliceName { name, version, .. } in specs.iter().map(|spec| SliceName::of(&spec.name)) {
        if sliced.contains(&name) {
            *counts.entry(name).or_default().entry(version).or_default() += 1;
        }
    }
    counts
}

/// The tasks to send. The others go into the `report`.
fn sift<'a>(
    specs: &'a [TaskSpec],
    held: &BTreeMap<String, PartnerTask>,
    report: &mut Applied,
) -> Vec<&'a TaskSpec> {
    let mut names = Names::default();
    held.keys().for_each(|name| _ = names.add(name));
    let parts = held.keys().map(|name| SliceName::of(name));
    let stems =
        BTreeMap::from_iter(parts.map(|name| (stem_of_version(&name).to_ascii_lowercase(), name.whole())));
    let mut check_new = |spec: &'a TaskSpec| {
        ensure!(spec.agreed.is_none(), "it has [task.agreed], so add it with `splitsum task import`");
        match stems.get(&spec.file_stem().to_ascii_lowercase()) {
            Some(other) if spec.slice().is_some_and(|name| name.whole() == *other) => {}
            Some(other) if spec.name == *other => bail!("this version has public_by, and {NEW_VERSION}"),
            Some(other) => {
                bail!("name: its file would replace that of the task {other:?}, so choose another")
            }
            None => {}
        }
        names.add(&spec.name)
    };
    let mut sent = Vec::new();
    for spec in specs {
        if spec.slice().is_some_and(|name| report.refused.contains_key(&name.whole())) {
            continue;
        }
        let name = || spec.name.clone();
        let keeps_otherwise =
            held.get(&spec.name).is_some_and(|it| it.keep_results_secs != spec.keep_results_secs());
        report.keeping.extend(keeps_otherwise.then(name));
        match held.get(&spec.name) {
            Some(task) if task.has_ended && (spec.ends_after.is_some() || keeps_otherwise) => {
                report.ended.push(name());
                sent.extend(keeps_otherwise.then_some(spec));
            }
            Some(task) if task.has_ended => {
                let cause =
                    "it has ended, and never runs again: drop it from the file, or give it a new name";
                report.refused.insert(name(), cause.into());
            }
            Some(PartnerTask { lifetime_secs: Some(lifetime), .. })
                if spec.ends_after.is_some_and(|span| span.as_secs() > *lifetime) =>
            {
                let cause = format!(
                    "ends_after: the task ends {lifetime} s after its launch, and an end is never put off: give at most \
                     that, and a new name to a task that is to go on"
                );
                report.refused.insert(name(), cause);
            }
            Some(task) => {
                match (spec.ends_after, task.ends_in_secs) {
                    (Some(span), Some(left)) if left <= span.as_secs() => {
                        _ = report.ends_in_secs.insert(name(), left)
                    }
                    (Some(_), _) => report.ending.push(name()),
                    (None, _) => {}
                }
                sent.push(spec);
            }
            None => match check_new(spec) {
                Ok(()) => sent.push(spec),
                Err(cause) => _ = report.refused.insert(name(), cause.to_string()),
            },
        }
    }
    sent
}

fn launch_of(
    spec: &TaskSpec,
    held_age: Option<u64>,
    partner: &PartnerInfo,
    collector: &HpkeConfig,
) -> Launch {
    let [leader_url, helper_url] =
        [&partner.leader_url, &partner.helper_url].map(|url| url.clone() + spec.dap.path());
    Launch {
        task: spec.task(TaskId([0; 32]), leader_url, helper_url),
        collector: collector.clone(),
        max_report_age_secs: spec.max_report_age_secs(held_age),
        expire_after_secs: spec.expire_after.as_secs(),
        collect_early: spec.collect_early,
        ends_after_secs: spec.ends_after.map(|span| span.as_secs()),
        keep_results_secs: spec.keep_results_secs(),
    }
}

/// The calls about one partner.
struct Run<'a> {
    admin: &'a Admin,
    partner: &'a str,
    /// See [`api::LaunchTasks::slices`].
    slices: BTreeMap<String, u64>,
}

impl Run<'_> {
    /// Its tasks, by their names.
    async fn tasks(&self) -> Result<BTreeMap<String, PartnerTask>> {
        let (mut tasks, mut after) = (BTreeMap::new(), 0);
        loop {
            let page =
                self.admin.call(&api::ListPartnerTasks { partner: self.partner.into(), after }).await?;
            let Some(last) = page.last() else { return Ok(tasks) };
            after = last.number;
            tasks.extend(page.into_iter().map(|task| (task.name.clone(), task)));
        }
    }

    /// The verdict on each launch, and the room that the Helper had at last.
    async fn launch(&self, mut rest: &[Launch], is_trial: bool) -> Result<(Vec<Verdict>, Room)> {
        let (mut verdicts, mut room) = (Vec::new(), Room::UNLIMITED);
        while !rest.is_empty() {
            let mut bytes = 0;
            let fits = |launch: &&Launch| {
                let before = bytes;
                bytes += serde_json::to_vec(launch).map_or(0, |text| text.len());
                // That leaves room for the task that passes the mark, however many labels it has.
                before < MAX_BODY_BYTES / 2
            };
            let (tasks, later) = rest.split_at(rest.iter().take(MAX_TASKS).take_while(fits).count());
            let names = tasks.iter().map(|launch| SliceName::of(&launch.task.name).whole());
            let slices =
                names.filter_map(|name| self.slices.get(&name).map(|&count| (name, count))).collect();
            let call = api::LaunchTasks { partner: self.partner.into(), tasks: tasks.into(), slices };
            let launched = match is_trial {
                true => self.admin.call(&api::JudgeTasks(call)).await?,
                false => self.admin.call(&call).await?,
            };
            verdicts.extend(launched.verdicts);
            (rest, room) = (later, launched.room);
        }
        Ok((verdicts, room))
    }

    /// A task whose file names no age has a week or a shorter default, by the release that launched it. This cluster cannot say
    /// which if it has forgotten the task, or runs 0.7.0. So a refused one is judged with the other, and gets that if it passes.
    async fn try_other_ages(
        &self,
        specs: &[&TaskSpec],
        launches: &mut [Launch],
        verdicts: &mut [Verdict],
    ) -> Result<()> {
        let refused = (0..verdicts.len()).filter(|&place| matches!(verdicts[place], Verdict::Refused(_)));
        let (places, others): (Vec<_>, Vec<_>) = refused
            .filter_map(|place| {
                let ages = [None, Some(TaskSettings::DEFAULT_MAX_REPORT_AGE_SECS)]
                    .map(|held| specs[place].max_report_age_secs(held));
                let other = ages.into_iter().find(|&age| age != launches[place].max_report_age_secs)?;
                Some((place, Launch { max_report_age_secs: other, ..launches[place].clone() }))
            })
            .unzip();
        let (answers, _) = self.launch(&others, true).await?;
        for ((place, launch), verdict) in places.into_iter().zip(others).zip(answers) {
            if !matches!(verdict, Verdict::Refused(_)) {
                (launches[place], verdicts[place]) = (launch, verdict);
            }
        }
        Ok(())
    }

    /// Ends these tasks, and returns their names.
    async fn retire(&self, all: &[&PartnerTask]) -> Result<Vec<String>> {
        for tasks in all.chunks(RETIRED_AT_ONCE) {
            let tasks = tasks.iter().map(|it| it.id).collect();
            self.admin.call(&api::RetireTasks { partner: self.partner.into(), tasks }).await?;
        }
        Ok(all.iter().map(|it| it.name.clone()).collect())
    }

    async fn info(&self) -> Result<PartnerInfo> {
        find_partner(self.admin, Some(self.partner.into())).await
    }

    async fn room(&self) -> Result<Room> {
        let nothing =
            api::LaunchTasks { partner: self.partner.into(), tasks: Vec::new(), slices: BTreeMap::new() };
        Ok(self.admin.call(&api::JudgeTasks(nothing)).await?.room)
    }

    /// Waits for `count` to reach zero, and fails if it stops falling.
    async fn wait_for(&self, step: &str, count: impl AsyncFn() -> Result<usize>) -> Result<()> {
        let left = wait_while_falling(PATIENCE, count).await?;
        ensure!(
            left == 0,
            "the Helper has yet to {step} {left} tasks: mend what `splitsum status` shows, and run this again"
        );
        Ok(())
    }
}

/// How many running tasks must end before `wanted` new ones fit. The limit may have been lowered below what is in use.
fn shortfall(room: Room, wanted: usize) -> usize {
    if wanted == 0 { 0 } else { (wanted as i64).saturating_sub(room.running).max(0) as usize }
}

/// Waits until `count` is zero, or has not fallen for this long, and returns it.
async fn wait_while_falling(patience: Duration, count: impl AsyncFn() -> Result<usize>) -> Result<usize> {
    let (mut least, mut since) = (usize::MAX, Instant::now());
    loop {
        let left = count().await?;
        if left < least {
            (least, since) = (left, Instant::now());
        }
        if left == 0 || since.elapsed() >= patience {
            return Ok(left);
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
