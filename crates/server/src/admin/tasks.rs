//! The calls that add, change and repair tasks.

use admin::{
    api,
    setup::{Terms, base_url, check_task, helper_address, task_name},
};
use anyhow::{Context, Result, ensure};
use dap::{Role, Task, Time};
use http::StatusCode;
use state::{
    Capability, TaskKey,
    control::{self, HelperLink, Phase, Start, StartTask, TaskRecord, TaskSettings},
};

use super::{ApiError, Outcome, Session};

/// How long an import waits to hear of the Helper's start.
const HELPER_PATIENCE: std::time::Duration = std::time::Duration::from_secs(2);

/// How long a command waits for the lanes to apply a task's end.
const LANES_PATIENCE: std::time::Duration = std::time::Duration::from_secs(2);

/// Before format 5, about how long it takes until every node refuses the uploads of a task that has ended.
const END_SPREADS_IN: std::time::Duration = std::time::Duration::from_secs(3);

impl Session<'_> {
    /// The tasks that have a name, which are all but the withdrawn ones.
    pub(super) fn tasks(&self) -> impl Iterator<Item = (TaskKey, &TaskRecord)> + Clone {
        let all = self.cache.metadata.tasks.iter().map(|(&key, record)| (key, record));
        all.filter(|(_, record)| record.standing.phase != Phase::Withdrawn)
    }

    /// Finds a task by its ID or, failing that, its name.
    pub(super) fn task(&self, word: &str) -> Outcome<(TaskKey, &TaskRecord)> {
        let known = word.parse().ok().and_then(|id| self.cache.task(&id));
        let by_id = known.map(|task| (task.key, &self.cache.metadata.tasks[&task.key]));
        by_id
            .or_else(|| self.tasks().find(|(_, record)| task_name::is_same(&record.settings.task.name, word)))
            .ok_or_else(|| {
                let names: Vec<_> =
                    self.tasks().map(|(_, record)| &record.settings.task.name).take(20).collect();
                let unknown = ApiError(
                    StatusCode::NOT_FOUND,
                    format!("no task has the name or ID {word:?}; the tasks are {names:?}"),
                );
                self.require_fresh().err().unwrap_or(unknown)
            })
    }

    /// Finds a task for a call that only a Leader serves.
    pub(super) fn led_task(&self, word: &str) -> Outcome<(TaskKey, &HelperLink)> {
        let (key, record) = self.task(word)?;
        let link = record.settings.helper.as_ref();
        Ok((
            key,
            link.ok_or_else(|| {
                ApiError::invalid("this cluster is a Helper, and only the Leader sends jobs")
            })?,
        ))
    }

    pub(super) async fn link_task(&self, call: api::LinkTask) -> Outcome<()> {
        let (task, old) = self.led_task(&call.task)?;
        let helper_url = &self.cache.metadata.tasks[&task].settings.task.helper_url;
        let urls = call.addresses.iter().map(|address| helper_address(address, helper_url));
        let urls = urls.collect::<Result<Vec<_>>>().map_err(ApiError::invalid)?;
        let link = HelperLink {
            token: call.token.unwrap_or_else(|| old.token.clone()),
            urls: if urls.is_empty() { old.urls.clone() } else { urls },
            ca_pem: call.ca_pem.or_else(|| old.ca_pem.clone()).filter(|_| !call.system_ca),
        };
        check_link(&link).map_err(ApiError::invalid)?;
        Ok(self.propose_as_admin(&control::SetHelperLink { task, link }).await??)
    }

    pub(super) async fn end_task(&self, api::EndTask { task, after_secs }: api::EndTask) -> Outcome<()> {
        let task = self.task(&task)?.0;
        let end = control::EndTask { task, at: self.undisputed_time().await?.plus(after_secs) };
        if after_secs > 0 || !self.node.can(Capability::FirmEnds) {
            return Ok(self.propose_as_admin(&end).await??);
        }
        self.propose_as_admin(&control::EndTaskNow(end)).await??;
        self.hurry_end(task).await;
        Ok(())
    }

    /// Tells the lanes of an end before the command returns. One that does not answer hears of it when it is back.
    async fn hurry_end(&self, task: TaskKey) {
        _ = tokio::time::timeout(LANES_PATIENCE, self.node.close_lanes(task)).await;
    }

    pub(super) async fn pause_task(&self, api::PauseTask { task, paused }: api::PauseTask) -> Outcome<()> {
        let command = control::PauseTask { task: self.led_task(&task)?.0, is_paused: paused };
        Ok(self.propose_as_admin(&command).await??)
    }

    pub(super) async fn withdraw_task(&self, call: api::WithdrawTask) -> Outcome<()> {
        let (task, _) = self.task(&call.task)?;
        self.check_withdrawal(task, call.drop_reports).await?;
        if !call.drop_reports {
            // Uploads are taken until the end has spread, and none of those may be lost unasked.
            let end = control::EndTask { task, at: self.now()? };
            if self.node.can(Capability::FirmEnds) {
                self.propose_as_admin(&control::EndTaskNow(end)).await??;
                self.node.close_lanes(task).await?;
            } else {
                self.propose_as_admin(&end).await??;
                tokio::time::sleep(END_SPREADS_IN).await;
            }
            self.check_withdrawal(task, false).await?;
        }
        self.propose_as_admin(&control::WithdrawTask { task, now: self.now()? }).await??;
        self.hurry_end(task).await;
        Ok(())
    }

    async fn check_withdrawal(&self, task: TaskKey, drop_reports: bool) -> Outcome<()> {
        let ledger = self.node.ledger(task).await?;
        let waiting: u64 = ledger.iter().map(|row| row.counts.pending).sum();
        let cause = if ledger.iter().any(|row| row.counts.aggregated > 0) {
            "it has counted reports, which can still be collected: use `task end`".into()
        } else if drop_reports {
            return Ok(());
        } else if self.cache.role() == Role::Helper {
            "any reports that wait at the Leader would be lost, and a Helper cannot see them: give --drop-reports"
                .into()
        } else if waiting > 0 {
            format!(
                "its waiting reports ({waiting}) would be lost, since no other task can count them: give \
                 --drop-reports"
            )
        } else {
            return Ok(());
        };
        Err(ApiError(StatusCode::CONFLICT, cause))
    }

    pub(super) async fn change_policy(&self, change: control::ChangePolicy) -> Outcome<()> {
        Ok(self.propose_as_admin(&change).await??)
    }

    /// Refuses a task that is unusable, looks like one of the `others`, or is one that this Helper does not take.
    pub(super) fn check_task<'t>(
        &self,
        settings: &TaskSettings,
        terms: Terms,
        others: impl Iterator<Item = &'t Task> + Clone,
    ) -> Outcome<()> {
        let metadata = &self.cache.metadata;
        check(settings)
            .and_then(|()| task_name::check_distinct(&settings.task.name, others.clone()))
            .and_then(|()| match metadata.identity.role {
                Role::Leader => Ok(()),
                Role::Helper => terms.check(&metadata.policy, settings, others),
            })
            .with_context(|| format!("task {:?}", settings.task.name))
            .map_err(ApiError::invalid)
    }

    pub(super) async fn add_task(&self, task: api::AddTask) -> Outcome<()> {
        if task.terms.never_ran_elsewhere {
            return self.import_task(api::ImportTask { task, start: Start::default() }).await;
        }
        if !self.cache.metadata.needs_start(&task.settings.task) {
            self.check_addition(&task)?;
            let added = self.propose_as_admin(&control::AddTask(task.settings.clone())).await?;
            // Control declines it too if a key has been imported meanwhile.
            if added.is_ok() || !self.node.refresh().await?.metadata.needs_start(&task.settings.task) {
                return Ok(added.map(drop)?);
            }
        }
        self.import_task(api::ImportTask { task, start: Start::default() }).await
    }

    /// The time that a start or an end is counted from. If that were behind, the start would open buckets that may have
    /// been released, and the end would reject acknowledged reports.
    async fn undisputed_time(&self) -> Outcome<Time> {
        let cause =
            "one of control's voters is missing, and the other two clocks disagree: put that right first";
        self.node.undisputed_time().await?.ok_or_else(|| ApiError(StatusCode::CONFLICT, cause.into()))
    }

    pub(super) async fn start_task(&self, call: api::StartTask) -> Outcome<()> {
        let api::StartTask { task, at, may_expire } = call;
        let settings = self.task(&task)?.1.settings.clone();
        Ok(self.propose_as_admin(&StartTask { settings, at, may_expire, now: self.now()? }).await??)
    }

    /// Records the operator's word that a task has never run elsewhere, and adds the task if it is new.
    pub(super) async fn lift_start(&self, settings: TaskSettings) -> Outcome<()> {
        let (at, now) = (StartTask::NEVER_RAN_ELSEWHERE, self.now()?);
        let has_start = self.cache.task(&settings.task.id).is_some_and(|task| task.starts_at > Some(at));
        if has_start || self.node.can(Capability::ImportGuards) {
            return Ok(self.propose_as_admin(&StartTask { settings, at, may_expire: false, now }).await??);
        }
        let start = Start { at: Some(at), may_expire: false };
        Ok(self.propose_as_admin(&control::ImportTask { settings, start, now }).await??)
    }

    pub(super) async fn import_task(&self, api::ImportTask { task, start }: api::ImportTask) -> Outcome<()> {
        self.check_addition(&task)?;
        let api::AddTask { settings, terms } = task;
        let id = settings.task.id;
        if terms.never_ran_elsewhere {
            self.lift_start(settings).await?;
        } else {
            if start.at.is_some() || start.may_expire {
                self.require(Capability::ImportGuards)?;
            }
            let now = self.undisputed_time().await?;
            self.propose_as_admin(&control::ImportTask { settings, start, now }).await??;
        }
        if let Some(leader) = self.node.leader()
            && let Some(task) = self.node.refresh().await?.task(&id)
        {
            let learn = aggregator::leader::learn_start(leader.helper_client(), task);
            _ = tokio::time::timeout(HELPER_PATIENCE, learn).await;
            self.node.refresh().await?;
        }
        Ok(())
    }

    fn check_addition(&self, api::AddTask { settings, terms }: &api::AddTask) -> Outcome<()> {
        let metadata = &self.cache.metadata;
        let others = self.tasks().map(|(_, record)| &record.settings.task);
        self.check_task(settings, *terms, others)?;
        if metadata.watermark.is_none() {
            let joined = metadata.members.len();
            return Err(ApiError::unavailable(format!(
                "the cluster takes tasks once three nodes run, and {joined} have joined"
            )));
        }
        Ok(())
    }
}

/// Validates a task's settings, so that nothing enters control that a node could not then use.
fn check(settings: &TaskSettings) -> Result<()> {
    check_task(&settings.task)?;
    settings.task.check_id().map_err(anyhow::Error::msg)?;
    let draft = settings.task.draft;
    let len = settings.verify_key.expose().len();
    let wanted = crypto::verify_key_len(draft);
    ensure!(len == wanted, "verify_key: it has {len} bytes, and DAP-{:02} needs {wanted}", u8::from(draft));
    ensure!(
        crypto::hpke::supports(&settings.collector),
        "the collector's key must be for X25519, HKDF-SHA256 and AES-128-GCM"
    );
    ensure!(!settings.tokens.is_empty(), "it has no token");
    settings.helper.as_ref().map_or(Ok(()), check_link)
}

fn check_link(HelperLink { token, urls, ca_pem }: &HelperLink) -> Result<()> {
    let is_token = !token.expose().is_empty() && token.expose().iter().all(u8::is_ascii_graphic);
    ensure!(is_token, "the Helper's token must be ASCII without spaces");
    for url in urls {
        ensure!(base_url(url)? == *url, "the Helper's address {url:?} must end with a slash");
    }
    if let Some(pem) = ca_pem {
        transport::http::tls_config(Some(pem)).context("the Helper's CA")?;
    }
    Ok(())
}

impl Session<'_> {
    /// Corrects the parameters of a task that has counted no report.
    pub(super) async fn repair_task(&self, api::RepairTask(call): api::RepairTask) -> Outcome<()> {
        self.require_fresh()?;
        let api::AddTask { mut settings, terms } = call;
        let (_, record) = self.task(&settings.task.id.to_string())?;
        let old = &record.settings;
        if old.has_same_parameters(&settings) && old.has_same_ages(&settings) {
            return Ok(());
        }
        let others = self.tasks().map(|(_, record)| &record.settings.task);
        self.check_task(&settings, terms, others.filter(|other| other.id != old.task.id))?;
        if self.cache.role() == Role::Leader {
            settings.helper = Some(link_after_repair(old, &settings).map_err(ApiError::invalid)?);
        }
        self.node.check_repair(&settings).await??;
        Ok(self.propose_as_admin(&control::RepairTask(settings)).await??)
    }
}

/// The Helper link of a repaired task. It stays as it is, unless its only address was the Helper's URL: then
/// it follows the new URL.
fn link_after_repair(old: &TaskSettings, new: &TaskSettings) -> anyhow::Result<HelperLink> {
    let mut link = old.helper.clone().context("this cluster does not lead that task")?;
    if link.urls == [base_url(&old.task.helper_url)?] {
        link.urls = vec![base_url(&new.task.helper_url)?];
    }
    Ok(link)
}
