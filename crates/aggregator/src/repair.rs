//! The checks before an operator's repair of a task is proposed to control.
//!
//! Control's own [rule](state::control::TaskRecord::check_repair) comes first. The others look at what control cannot
//! see: the task's jobs, its counts and its waiting reports.

use dap::{Role, Time};
use state::{
    TaskKey,
    control::{Declined, Phase, TaskSettings},
    lane::{ReadJob, ReadWork},
};

use crate::{
    core::Core,
    error::TransientError,
    leader::sample::try_settings,
    ledger::{self, LedgerRow},
};

/// Refuses a repair that could show the other operator a measurement, spoil a batch, or lose the waiting reports.
pub(crate) async fn check(core: &Core, new: &TaskSettings) -> Result<Result<(), Declined>, TransientError> {
    let decline = |cause: &str| Ok(Err(Declined(cause.into())));
    let cache = core.refresh().await?;
    let Some(task) = cache.task(&new.task.id) else { return decline("no task has that ID") };
    if cache.metadata.tasks[&task.key].takes_as_new_collector(new, cache.metadata.format) {
        return Ok(Ok(()));
    }
    let is_leader = cache.role() == Role::Leader;
    if let Err(cause) = cache.metadata.tasks[&task.key].check_repair(new, cache.role(), cache.metadata.format)
    {
        return decline(cause);
    }
    if is_leader && task.standing.phase == Phase::Inherited && has_job_in_doubt(core, task.key).await? {
        return decline("a job is open, and the Helper may have counted it: try again once it has finished");
    }
    if !is_leader {
        // The task may go on under a new key.
        crate::background::numbers::free_next_task_key(core).await?;
    }
    // Jobs are looked at first, so one that finishes meanwhile shows here.
    let ledger = ledger::read(core, task.key).await?;
    // Expired reports may have been aggregated or only waiting. Control knows that an unused task has counted none.
    let may_hide_counts = task.standing.phase == Phase::Inherited;
    if ledger.iter().any(|row| row.counts.aggregated > 0 || (may_hide_counts && row.counts.expired > 0)) {
        return decline("it has counted reports, so it can no longer change");
    }
    let now = core.now().ok_or(TransientError::Starting)?;
    let is_too_old =
        |row: &LedgerRow| row.counts.pending > 0 && new.admits_until(new.task.bucket_of(row.start)) <= now;
    if new.max_report_age_secs < task.settings.max_report_age_secs && ledger.iter().any(is_too_old) {
        return decline(
            "some waiting reports are older than that max_report_age: repair the Helper's instead",
        );
    }
    // Reports are made for the public parameters alone, so no other change can make one unreadable.
    if is_leader && new.task != task.settings.task && loses_waiting_reports(core, new).await? {
        return decline(
            "the waiting reports were made for the parameters that this cluster has, and would be lost under these: \
             repair the Helper's instead",
        );
    }
    Ok(Ok(()))
}

/// A repair can change the bytes of every open job, which is harmless only for one that the Helper has never taken.
async fn has_job_in_doubt(core: &Core, task: TaskKey) -> Result<bool, TransientError> {
    let query = ReadWork { now: Time(0), runs_per_task: 0, asked: Default::default() };
    for lane in core.refresh().await?.metadata.placement.lanes() {
        for job in core.read(lane, &query).await?.remove(&task).unwrap_or_default().jobs {
            if core.read(lane, &ReadJob(job.id)).await?.is_some_and(|job| job.sends_in_doubt > 0) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Whether fewer of the waiting reports, in all lanes, open under `new` than do now.
async fn loses_waiting_reports(core: &Core, new: &TaskSettings) -> Result<bool, TransientError> {
    let tally = try_settings(core, core.refresh().await?.metadata.placement.lanes(), new).await?;
    Ok(tally.readable_after < tally.readable_now)
}
