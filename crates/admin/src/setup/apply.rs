//! Makes a partner's tasks those of a task file.
//!
//! Both operators first judge the whole file, and nothing changes if either refuses any of it. A task's ID follows from its
//! parameters, so nothing is kept between runs, and one that has failed at any point can be repeated. [`plan`] decides what a run
//! does, and [`calls`] does it.

mod calls;
mod plan;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use anyhow::{Result, bail};
use dap::{HpkeConfig, SliceName, Time};
use serde::Serialize;

use self::{
    calls::{Calls, find_partner},
    plan::{Draft, Order, Parties, Step},
};
use super::{
    TaskSpec, ends,
    offer::{check_keeps_collect_early, refresh_task_file, task_file_in},
    read_public_file,
    slices::Sliced,
};
use crate::{
    Admin,
    api::Verdict,
    client::Caller,
    files::{self, LockedDir},
};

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
    apply_at(admin, specs, plan).await
}

async fn apply_at(admin: &impl Caller, specs: &[TaskSpec], plan: &ApplyPlan) -> Result<Applied> {
    let partner = &find_partner(admin, plan.partner.clone()).await?;
    let collector = match (&plan.collector, &partner.collectors[..]) {
        (Some(key), _) | (None, [key]) => key,
        _ => bail!("the agreement has several collectors, so name this file's with --collector-key"),
    };
    let (parties, calls) =
        (Parties { partner, collector }, Calls { admin, partner, slices: BTreeMap::new() });
    let held = calls.tasks().await?;
    let mut sliced = Sliced::all(specs, &plan.out, |spec| parties.task(spec));
    Sliced::note_held(&mut sliced, held.values());
    let refused =
        sliced.iter().filter_map(|(name, it)| Some((name.clone(), it.check().err()?.to_string()))).collect();
    let report =
        Applied { partner: partner.name.clone(), slices: count_slices(specs), refused, ..Applied::default() };
    let calls =
        Calls { slices: sliced.iter().map(|(name, it)| (name.clone(), it.count())).collect(), ..calls };
    let mut run = Run { calls, collector, out: &plan.out, sliced };

    let mut draft = Draft::of(specs, &held, parties, plan.prune, report);
    let mut judged = run.calls.judge(&mut draft.orders).await?;
    run.check_files(&draft.orders, &mut judged.verdicts).await?;
    let (mut report, steps) = draft.schedule(&judged);
    if plan.dry_run || !report.refused.is_empty() {
        return Ok(report);
    }

    let _lock = LockedDir::new(&plan.out).await?;
    let (pruned, mut taken) = (std::mem::take(&mut report.retired), BTreeSet::new());
    for step in steps {
        match step {
            // Something has changed since the trial.
            _ if !report.refused.is_empty() => break,
            Step::Launch(orders) => {
                taken.extend(run.launch(orders, &mut report.refused).await?);
                run.calls.await_confirmation(&pruned).await?;
            }
            Step::Retire(tasks) => {
                run.calls.retire(&tasks).await?;
                ends::publish(&plan.out, run.calls.tasks().await?.values())?;
                report.retired.extend(tasks.iter().map(|it| it.name.clone()));
            }
            Step::AwaitRoom(wanted) => run.calls.await_room(wanted).await?,
        }
    }
    for names in [&mut report.launched, &mut report.ending, &mut report.keeping] {
        names.retain(|name| taken.contains(name));
    }
    let tasks = run.calls.tasks().await?;
    ends::publish(&plan.out, tasks.values())?;
    let starts = specs.iter().filter_map(|spec| Some((spec.name.clone(), tasks.get(&spec.name)?.starts_at?)));
    Ok(Applied { applied: true, starts: starts.collect(), ..report })
}

/// The part of a run that concerns the public files.
struct Run<'a, A> {
    calls: Calls<'a, A>,
    collector: &'a HpkeConfig,
    out: &'a Path,
    sliced: BTreeMap<String, Sliced<'a>>,
}

impl<A: Caller> Run<'_, A> {
    /// Refuses each task whose public file is another's, such as another partner's task of this name. Its clients would then upload
    /// to this one.
    async fn check_files(&self, orders: &[Order<'_>], verdicts: &mut [Verdict]) -> Result<()> {
        let ids = orders
            .iter()
            .zip(&*verdicts)
            .filter_map(|(it, verdict)| Some((&*it.launch.task.name, verdict.id()?)));
        let ids = BTreeMap::from_iter(ids);
        let taken = self.sliced.values().filter(|it| it.is_file_taken(|name| ids.get(name).copied()));
        let taken = BTreeSet::from_iter(taken.map(|it| &it.file));
        for (Order { spec, .. }, verdict) in orders.iter().zip(verdicts) {
            let Some(id) = verdict.id() else { continue };
            let (whole, file) =
                (spec.slice().map(|name| &self.sliced[&name.whole()]), task_file_in(self.out, spec));
            if matches!(verdict, Verdict::New(_)) {
                check_keeps_collect_early(self.calls.admin, self.out, spec, id, whole).await?;
            }
            let is_anothers = |public: client::PublicFile| public.parameters().id != id;
            if taken.contains(&file)
                || whole.is_none() && file.exists() && read_public_file(&file).is_ok_and(is_anothers)
            {
                let cause = format!("{} is another task's: delete it, or give another --out", file.display());
                *verdict = Verdict::Refused(cause);
            }
        }
        Ok(())
    }

    /// Carries out the orders, and writes their public files. It returns the names of those that are not `refused`.
    async fn launch(
        &mut self,
        orders: Vec<Order<'_>>,
        refused: &mut BTreeMap<String, String>,
    ) -> Result<Vec<String>> {
        let launched = self.calls.launch(&Vec::from_iter(orders.iter().map(|it| &it.launch)), false).await?;
        let (held, mut taken) = (self.calls.tasks().await?, Vec::new());
        for (Order { spec, launch, .. }, verdict) in orders.into_iter().zip(launched.verdicts) {
            let mut task = launch.task;
            task.id = match verdict {
                Verdict::New(id) | Verdict::Known(id) => id,
                Verdict::Refused(cause) => {
                    refused.insert(task.name, cause);
                    continue;
                }
            };
            let added_at = held.get(&task.name).filter(|it| it.id == task.id).and_then(|it| it.added_at);
            match spec.slice() {
                Some(_) => Sliced::note(&mut self.sliced, &task.name, task.id, added_at),
                None => refresh_task_file(self.out, spec, &task, self.collector, added_at)?,
            }
            taken.push(task.name);
        }
        self.sliced.values().try_for_each(|it| it.publish(self.collector))?;
        ends::publish(self.out, held.values())?;
        files::sync_folder(self.out)?;
        Ok(taken)
    }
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
