//! The call that corrects a task's parameters.

use anyhow::Context;
use dap::Role;
use http::StatusCode;
use state::{
    TaskKey,
    control::{self, HelperLink, TaskSettings},
};

use super::{Outcome, Refusal, Session};
use admin::api;
use admin::setup::base_url;

impl Session<'_> {
    pub(super) async fn repair_task(&self, api::RepairTask(call): api::RepairTask) -> Outcome<()> {
        self.require_fresh()?;
        let api::AddTask { mut settings, terms } = call;
        let (key, record) = self.task(&settings.task.id.to_string())?;
        let old = &record.settings;
        if old.has_same_parameters(&settings) {
            return Ok(());
        }
        let others = self.cache.metadata.tasks.values().map(|record| &record.settings.task);
        self.check_task(&settings, terms, others.filter(|other| other.id != old.task.id))?;
        if self.cache.role() == Role::Leader {
            self.require_no_job_in_doubt(key).await?;
            settings.helper = Some(link_after_repair(old, &settings).map_err(Refusal::invalid)?);
        }
        // Jobs are looked at first, so one that settles meanwhile shows here.
        let ledger = self.node.ledger(key).await?;
        if ledger.iter().any(|row| row.counts.aggregated + row.counts.expired > 0) {
            let cause = format!("task {:?} has counted reports, so it can no longer change", old.task.name);
            return Err(Refusal(StatusCode::CONFLICT, cause));
        }
        Ok(self.order(&control::RepairTask(settings)).await??)
    }

    /// A repair changes the bytes of every open job. That is harmless only for one that the Helper has never taken.
    async fn require_no_job_in_doubt(&self, task: TaskKey) -> Outcome<()> {
        let jobs = self.open_jobs(task, usize::MAX).await?;
        match jobs.iter().find(|job| job.in_doubt) {
            Some(job) => Err(Refusal(
                StatusCode::CONFLICT,
                format!(
                    "job {} is open, and the Helper may have counted it: try again once it has settled",
                    job.id
                ),
            )),
            None => Ok(()),
        }
    }
}

/// The link stays as it is, unless it only repeated the Helper's URL: then it follows that.
fn link_after_repair(old: &TaskSettings, new: &TaskSettings) -> anyhow::Result<HelperLink> {
    let mut link = old.helper.clone().context("this cluster does not lead that task")?;
    if link.urls == [base_url(&old.task.helper_url)?] {
        link.urls = vec![base_url(&new.task.helper_url)?];
    }
    Ok(link)
}
