//! Makes a partner's tasks those of a task file.
//!
//! Both operators first judge the whole file, and nothing changes if either refuses any of it. A task's ID follows from its
//! parameters, so nothing is kept between runs, and one that has failed at any point can be repeated.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    time::{Duration, Instant},
};

use aggregator::agreement::{MAX_BODY_BYTES, MAX_TASKS};
use anyhow::{Context, Result, bail, ensure};
use dap::{HpkeConfig, Role, Task, TaskId, Time};
use serde::Serialize;
use state::control::{Launch, Room};

use super::{TaskSpec, offer::refresh_task_file, task_file::file_stem, task_name::Names};
use crate::{
    Admin,
    api::{self, PartnerInfo, PartnerTask, Verdict},
    files::{self, LockedDir},
};

/// How long a run waits for a Helper that confirms or ends no further task.
const PATIENCE: Duration = Duration::from_secs(30);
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
    /// End the partner's tasks that the file lacks.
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
    /// Those of the file's tasks with an `ends_after` that have ended, and so stay as they are.
    pub ended: Vec<String>,
    /// Those of the known tasks whose `keep_results` changes.
    pub keeping: Vec<String>,
    /// How many of the file's tasks were running already.
    pub running: usize,
    /// How many go on although the file lacks them.
    pub unlisted: usize,
    /// Why each task is refused that is.
    pub refused: BTreeMap<String, String>,
    /// When each of the file's tasks starts, if that is still to come.
    pub starts: BTreeMap<String, Time>,
}

/// Launches the tasks that a partner lacks, and returns once they take uploads. Look at [`Applied::refused`].
pub async fn apply(admin: &Admin, specs: &[TaskSpec], plan: &ApplyPlan) -> Result<Applied> {
    let partner = find_partner(admin, plan.partner.clone()).await?;
    let run = Run { admin, partner: &partner.name };
    let collector = match (&plan.collector, &partner.collectors[..]) {
        (Some(key), _) | (None, [key]) => key,
        _ => bail!("the agreement has several collectors, so name this file's with --collector-key"),
    };
    let held = run.tasks().await?;
    let listed = BTreeSet::from_iter(specs.iter().map(|spec| &spec.name));
    let mut dropped = Vec::from_iter(held.values().filter(|it| !it.has_ended && !listed.contains(&it.name)));
    let mut report = Applied { partner: partner.name.clone(), ..Applied::default() };
    if !plan.prune {
        report.unlisted = std::mem::take(&mut dropped).len();
    }
    report.retired = dropped.iter().map(|it| it.name.clone()).collect();
    let specs = sift(specs, &held, &mut report);
    let launches = Vec::from_iter(specs.iter().map(|spec| launch_of(spec, &partner, collector)));

    let (verdicts, mut room) = run.launch(&launches, true).await?;
    room.running = room.running.saturating_add((dropped.len() + partner.untold_ends) as i64);
    for (spec, verdict) in specs.iter().zip(verdicts) {
        let name = spec.name.clone();
        let file = plan.out.join(format!("{}.task.json", spec.file_stem()));
        // It may be another partner's task of this name, whose clients would then upload to this one.
        let is_anothers =
            |public: Task| !matches!(verdict, Verdict::Known(id) | Verdict::New(Some(id)) if id == public.id);
        let is_taken = file.exists() && files::read_json(&file).is_ok_and(is_anothers);
        match verdict {
            Verdict::Refused(cause) => _ = report.refused.insert(name, cause),
            _ if is_taken => {
                let cause = format!("{} is another task's: delete it, or give another --out", file.display());
                report.refused.insert(name, cause);
            }
            Verdict::Known(_) => {
                report.running += usize::from(held.get(&name).is_none_or(|it| !it.has_ended))
            }
            Verdict::New(_) => match room.take() {
                Ok(()) => report.launched.push(name),
                Err(cause) => _ = report.refused.insert(name, cause.0),
            },
        }
    }
    if plan.dry_run || !report.refused.is_empty() {
        return Ok(report);
    }

    let _lock = LockedDir::new(&plan.out).await?;
    report.applied = true;
    for tasks in dropped.chunks(RETIRED_AT_ONCE) {
        let tasks = tasks.iter().map(|it| it.id).collect();
        admin.call(&api::RetireTasks { partner: partner.name.clone(), tasks }).await?;
    }
    if room.running < (dropped.len() + partner.untold_ends) as i64 {
        run.wait_for("hear of the end of", |it| it.untold_ends).await?;
    }
    let (verdicts, _) = run.launch(&launches, false).await?;
    for ((spec, mut launch), verdict) in specs.into_iter().zip(launches).zip(verdicts) {
        match verdict {
            Verdict::New(Some(id)) | Verdict::Known(id) => {
                launch.task.id = id;
                refresh_task_file(&plan.out, spec, &launch.task, collector)?;
            }
            Verdict::Refused(cause) => _ = report.refused.insert(spec.name.clone(), cause),
            Verdict::New(None) => bail!("the cluster has given task {:?} no ID", spec.name),
        }
    }
    files::sync_folder(&plan.out)?;
    report.launched.retain(|name| !report.refused.contains_key(name));
    run.wait_for("confirm", |it| it.unconfirmed).await?;
    let tasks = run.tasks().await?.into_values().filter(|it| listed.contains(&it.name));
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

/// The tasks to send. The others go into the `report`.
fn sift<'a>(
    specs: &'a [TaskSpec],
    held: &BTreeMap<String, PartnerTask>,
    report: &mut Applied,
) -> Vec<&'a TaskSpec> {
    let mut names = Names::default();
    held.keys().for_each(|name| _ = names.add(name));
    let stem = |name: &str| file_stem(name).to_ascii_lowercase();
    let stems = BTreeMap::from_iter(held.keys().map(|name| (stem(name), name)));
    let mut check_new = |spec: &'a TaskSpec| {
        ensure!(spec.agreed.is_none(), "it has [task.agreed], so add it with `splitsum task import`");
        if let Some(other) = stems.get(&stem(&spec.name)) {
            bail!("name: its file would replace that of the task {other:?}, so choose another");
        }
        names.add(&spec.name)
    };
    let mut sent = Vec::new();
    for spec in specs {
        let name = || spec.name.clone();
        let keeps_otherwise =
            held.get(&spec.name).is_some_and(|it| it.keep_results_secs != spec.keep_results_secs());
        report.keeping.extend(keeps_otherwise.then(name));
        match held.get(&spec.name) {
            Some(task) if task.has_ended && spec.ends_after.is_some() => {
                report.ended.push(name());
                sent.extend(keeps_otherwise.then_some(spec));
            }
            Some(task) if task.has_ended => {
                let cause =
                    "it has ended, and never runs again: drop it from the file, or give it a new name";
                report.refused.insert(name(), cause.into());
            }
            Some(task) => {
                let is_sooner = |span: Duration| task.ends_in_secs.is_none_or(|left| span.as_secs() < left);
                report.ending.extend(spec.ends_after.is_some_and(is_sooner).then(name));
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

fn launch_of(spec: &TaskSpec, partner: &PartnerInfo, collector: &HpkeConfig) -> Launch {
    let [leader_url, helper_url] =
        [&partner.leader_url, &partner.helper_url].map(|url| url.clone() + spec.dap.path());
    Launch {
        task: spec.task(TaskId([0; 32]), leader_url, helper_url),
        collector: collector.clone(),
        max_report_age_secs: spec.max_report_age.as_secs(),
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
            let call = api::LaunchTasks { partner: self.partner.into(), tasks: tasks.into() };
            let launched = match is_trial {
                true => self.admin.call(&api::JudgeTasks(call)).await?,
                false => self.admin.call(&call).await?,
            };
            verdicts.extend(launched.verdicts);
            (rest, room) = (later, launched.room);
        }
        Ok((verdicts, room))
    }

    /// Waits for as long as `count` keeps falling, until it is zero.
    async fn wait_for(&self, step: &str, count: fn(&PartnerInfo) -> usize) -> Result<()> {
        let (mut least, mut since) = (usize::MAX, Instant::now());
        loop {
            match count(&find_partner(self.admin, Some(self.partner.into())).await?) {
                0 => return Ok(()),
                left if left < least => (least, since) = (left, Instant::now()),
                left => ensure!(
                    since.elapsed() < PATIENCE,
                    "the Helper has yet to {step} {left} tasks: mend what `splitsum status` shows, and run this again"
                ),
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
}
