//! The calls that add, change and repair tasks.

use admin::{
    api,
    setup::{base_url, helper_address, task_name},
};
use aggregator::leader::{Prober, addresses_of};
use anyhow::{Context, Result};
use dap::{Role, Task, Time};
use futures::future::join_all;
use http::StatusCode;
use state::{
    Capability, TaskKey,
    control::{
        self, ClusterMetadata, HelperLink, Phase, Put, PutTask, PutTaskIn, Software, Start, StartTask,
        TaskRecord, TaskSettings,
    },
    lane::HoldUploads,
};

use super::{
    ApiError, LANES_PATIENCE, Outcome, Session,
    task_checks::{
        check_addition, check_among_others, check_link, check_risk, check_same_access, check_same_offer,
        held, known, named,
    },
};

/// An end that a step of the clocks may put off by more than this is refused.
const MAX_UNSAID_STEP_SECS: u64 = 10;
/// How long after a restore the step from its backup's time may be in doubt: ten minutes, and some to reach a Helper.
const RESTORE_DOUBT_SECS: u64 = 900;
/// How long an import waits to hear of the Helper's start.
const HELPER_PATIENCE: std::time::Duration = std::time::Duration::from_secs(2);

impl Session<'_> {
    /// The tasks that the caller sees, but for the withdrawn ones, which have given up their names.
    pub(super) fn tasks(&self) -> impl Iterator<Item = (TaskKey, &TaskRecord)> {
        let all = self.cache.metadata.tasks.iter().map(|(&key, record)| (key, record));
        all.filter(|(_, record)| record.standing.phase != Phase::Withdrawn && self.sees(record.owner()))
    }

    /// The tasks that a `word` [means](task_name::select). Only its ID finds one that has been withdrawn.
    pub(super) fn tasks_meant(&self, word: &str) -> Outcome<Vec<(TaskKey, &TaskRecord)>> {
        let ClusterMetadata { tasks, partners, .. } = &self.cache.metadata;
        match word.parse().ok().and_then(|id| tasks.with_id(&id)).filter(|(_, it)| self.sees(it.owner())) {
            Some(task) => Ok(vec![task]),
            None => task_name::select(word, self.tasks(), |(_, it)| {
                (&it.settings.task, partners[&it.owner()].name.as_deref())
            })
            .map_err(ApiError::conflict),
        }
    }

    /// The single task that a `word` means. Commands give its ID.
    pub(super) fn task(&self, word: &str) -> Outcome<(TaskKey, &TaskRecord)> {
        let found = task_name::single(word, self.tasks_meant(word)?, |(_, it)| &it.settings.task.name);
        found.map_err(ApiError::conflict)?.ok_or_else(|| self.unknown_task(word))
    }

    pub(super) fn unknown_task(&self, word: &str) -> ApiError {
        let cause = task_name::unknown(word, self.tasks().map(|(_, record)| &*record.settings.task.name));
        self.require_fresh().err().unwrap_or(ApiError(StatusCode::NOT_FOUND, cause))
    }

    /// Finds a task for a call that only a Leader serves.
    pub(super) fn led_task(&self, word: &str) -> Outcome<(TaskKey, &HelperLink)> {
        let (key, record) = self.task(word)?;
        let link = self.cache.metadata.partners[&record.partner].link.as_ref();
        Ok((
            key,
            link.ok_or_else(|| {
                ApiError::invalid("this cluster is a Helper, and only the Leader sends jobs")
            })?,
        ))
    }

    pub(super) async fn link_task(&self, call: api::LinkTask) -> Outcome<()> {
        let (task, _) = self.led_task(&call.task)?;
        let relink = |metadata: &ClusterMetadata| {
            let settings = metadata.settings_of(record_of(metadata, task)?);
            let old = settings.helper.as_ref().expect("a Leader's tasks keep their keys and have links");
            // An agreement's link serves tasks of every draft.
            let agreement = metadata.partner_of(task).and_then(|partner| partner.agreement.as_ref());
            let link =
                changed_link(old, agreement.map_or(&settings.task.helper_url, |it| &it.helper_url), &call)?;
            Ok(control::SetHelperLink { task, link })
        };
        let partner = self.cache.metadata.tasks[&task].partner;
        if let Some(software) = call.software {
            let metadata = &self.cache.metadata;
            relink(metadata)?;
            check_risk(metadata, &metadata.tasks[&task].settings.task, software, call.accept_risk)?;
            self.propose_as_admin(&control::DeclareSoftware { partner, software }).await??;
        }
        self.decide(relink).await??;
        // At format 5, a new link makes control forget what the Helper runs.
        if !self.cache.metadata.format.has(Capability::Partners)
            && self.cache.metadata.partners[&partner].is_splitsum()
        {
            let urls = relink(&self.cache.metadata)?.link.urls;
            self.propose_as_admin(&control::NoteHelperVouches { task, urls }).await?;
        }
        Ok(())
    }

    pub(super) async fn end_task(
        &self,
        api::EndTask { task, after_secs, drop_reports }: api::EndTask,
    ) -> Outcome<()> {
        let task = self.task(&task)?.0;
        let from = self.undisputed_time().await?;
        let end = control::EndTask { task, at: from.plus(after_secs) };
        let is_helper = self.cache.role() == Role::Helper;
        if after_secs > 0 || is_helper {
            self.check_no_step()?;
            if is_helper && !drop_reports {
                return self.ask_for_end(end).await;
            }
            return Ok(self.propose_as_admin(&end).await??);
        }
        self.propose_as_admin(&control::EndTaskNow(end)).await??;
        if !self.tell_lanes(task).await {
            return Err(ApiError::unavailable(
                "the task has ended, but a lane has not heard so, and may still take uploads: mend what `status` \
                 shows, and run this again before the Helper ends the task",
            ));
        }
        Ok(())
    }

    async fn ask_for_end(&self, end: control::EndTask) -> Outcome<()> {
        let metadata = &self.cache.metadata;
        if metadata.format.has(Capability::Partners)
            && !metadata.partner_of(end.task).is_some_and(|it| it.is_splitsum())
        {
            let cause = "the Leader is not known to run splitsum, so it cannot be asked, and any report that it takes after \
                         the end would be lost: have its operator end the task first, and then give --drop-reports";
            return Err(ApiError(StatusCode::CONFLICT, cause.into()));
        }
        Ok(self.propose_as_admin(&control::AskForEnd(end)).await??)
    }

    /// Tells a Leader's lanes which uploads of a task to refuse, and returns whether all have heard. Any other hears of
    /// it when it is back.
    async fn tell_lanes(&self, task: TaskKey) -> bool {
        self.cache.role() == Role::Helper
            || matches!(
                tokio::time::timeout(LANES_PATIENCE, self.node.close_lanes(&[task])).await,
                Ok(Ok(()))
            )
    }

    pub(super) async fn pause_task(&self, call: api::PauseTask) -> Outcome<()> {
        let pause = control::PauseTask { task: self.led_task(&call.task)?.0, is_paused: call.paused };
        Ok(self.propose_as_admin(&pause).await??)
    }

    pub(super) async fn judge_withdrawal(
        &self,
        api::JudgeWithdrawal(call): api::JudgeWithdrawal,
    ) -> Outcome<()> {
        self.require_fresh()?;
        self.withdrawable(&call).await.map(drop)
    }

    async fn withdrawable(&self, call: &api::WithdrawTask) -> Outcome<TaskKey> {
        let (task, record) = self.task(&call.task)?;
        control::Declined::unless(
            self.cache.role() == Role::Helper || !record.partner.has_agreement(),
            "the task is under an agreement, and its Helper would keep it and its name: `task delete --drop-reports` frees \
             the name at both operators",
        )?;
        self.check_withdrawal(task, call.drop_reports).await.map(|()| task)
    }

    pub(super) async fn withdraw_task(&self, call: api::WithdrawTask) -> Outcome<()> {
        let task = self.withdrawable(&call).await?;
        if !call.drop_reports {
            let ended = self.end_if_empty(task).await;
            _ = tokio::time::timeout(LANES_PATIENCE, self.hold_uploads(task, None)).await;
            ended?;
            // Uploads may have been taken until the end had spread, and none of those may be lost unasked.
            self.check_withdrawal(task, false).await.map_err(|ApiError(status, cause)| {
                ApiError(status, format!("the task has been ended, but is not withdrawn: {cause}"))
            })?;
        }
        self.propose_as_admin(&control::WithdrawTask { task, now: self.now()? }).await??;
        self.tell_lanes(task).await;
        Ok(())
    }

    /// Ends a task that has no report. The lanes hold its uploads back meanwhile, so that none comes between the look and the end.
    async fn end_if_empty(&self, task: TaskKey) -> Outcome<()> {
        let at = self.now()?;
        let end = control::EndTask { task, at };
        self.hold_uploads(task, Some(at)).await?;
        self.check_withdrawal(task, false).await?;
        self.propose_as_admin(&control::EndTaskNow(end)).await??;
        Ok(self.node.close_lanes(&[task]).await?)
    }

    async fn hold_uploads(&self, task: TaskKey, since: Option<Time>) -> Outcome<()> {
        let hold = HoldUploads { task, since };
        let holds = self.cache.metadata.placement.lanes().map(|lane| self.node.propose(lane, &hold));
        Ok(join_all(Vec::from_iter(holds)).await.into_iter().collect::<Result<(), _>>()?)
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

    pub(super) async fn demand_noise(&self, demand: control::DemandNoise) -> Outcome<()> {
        self.propose_as_admin(&demand).await
    }

    /// Fails if the task is new, and might get the key of one that control has forgotten.
    async fn check_key_for(&self, settings: &TaskSettings) -> Outcome<()> {
        if self.cache.task(&settings.task.id).is_none() {
            self.node.free_next_task_key().await?;
        }
        Ok(())
    }

    pub(super) async fn add_task(&self, task: api::AddTask) -> Outcome<()> {
        self.check_key_for(&task.settings).await?;
        let check = |metadata: &ClusterMetadata| {
            check_addition(metadata, &task)?;
            let old = known(metadata, &task.settings).filter(|_| !task.terms.waive_all);
            old.map_or(Ok(()), |old| check_same_offer(&old, &task.settings))
        };
        // Only splitsum writes and accepts offers.
        let software = Software::Splitsum;
        if !task.terms.never_ran_elsewhere && !self.cache.metadata.needs_start(&task.settings.task) {
            let add = || {
                PutTaskIn(
                    task.terms.group,
                    PutTask { settings: task.settings.clone(), software, how: Put::Add },
                )
            };
            let added = self.decide(|metadata| check(metadata).map(|()| add())).await?;
            // Control declines it too if a key has been imported meanwhile.
            if added.is_ok() || !self.node.refresh().await?.metadata.needs_start(&task.settings.task) {
                return Ok(added.map(drop)?);
            }
        }
        self.add_with_start(&task, software, Start::default(), check).await
    }

    /// The time that a start or an end is counted from. If that were behind, the start would open buckets that may have
    /// been released, and the end would reject acknowledged reports.
    pub(super) async fn undisputed_time(&self) -> Outcome<Time> {
        let cause =
            "one of control's voters is missing, and the other two clocks disagree: put that right first";
        self.node.undisputed_time().await?.ok_or_else(|| ApiError(StatusCode::CONFLICT, cause.into()))
    }

    /// Fails while a step of the clocks is in doubt. An end that is counted from the earlier time may reject acknowledged
    /// reports, and one from the later may come hours late.
    fn check_no_step(&self) -> Outcome<()> {
        let bounds = self.node.time_bounds()?;
        let step = if bounds.doubted_step_secs() > MAX_UNSAID_STEP_SECS {
            "stepped forward, or the whole cluster has been down"
        } else if self.node.stepped_back_secs() > MAX_UNSAID_STEP_SECS {
            "stepped back"
        } else {
            return Ok(());
        };
        let cause = format!(
            "the clocks have just {step}, so no end can be counted from now: check them, and run this again in ten \
             minutes. A Leader must also have reached a Helper, but can end a task at once"
        );
        Err(ApiError(StatusCode::CONFLICT, cause))
    }

    /// Fails if the start `at`, which by default is the next bucket's edge, is further ahead than that edge would be without
    /// a step of the clocks that is still in doubt. Should the step be wrong, the reports until then would be refused.
    fn check_no_step_forward(&self, task: &Task, at: Option<Time>) -> Outcome<()> {
        let bounds = self.node.time_bounds()?;
        let [steady, stepped] =
            [bounds.earliest.0, bounds.now].map(|time| task.start_of(task.bucket_of(time).next()));
        if stepped == steady || at.is_some_and(|at| at <= steady) {
            return Ok(());
        }
        let cause = format!(
            "the clocks have stepped forward by {} s, or the cluster has been down for that long, so the next bucket \
             is in doubt: check them, and run this again in ten minutes. A Leader must also have reached a Helper. \
             A new task with a later `starts_at` need not wait",
            bounds.doubted_step_secs()
        );
        Err(ApiError(StatusCode::CONFLICT, cause))
    }

    pub(super) async fn start_task(&self, call: api::StartTask) -> Outcome<()> {
        let api::StartTask { task, at, may_expire } = call;
        let (task, record) = self.task(&task)?;
        if may_expire {
            self.check_no_step_forward(&record.settings.task, Some(at))?;
        }
        self.start_known(record, at, may_expire).await?;
        if may_expire { self.spread_start(task).await } else { Ok(()) }
    }

    pub(super) async fn hand_over_task(&self, call: api::HandOverTask) -> Outcome<()> {
        let api::HandOverTask { task, token, at, drop_reports: drops_reports } = call;
        let (task, record) = self.task(&task)?;
        control::Declined::unless(self.cache.role() == Role::Helper, "only the Helper hands a task over")?;
        control::Declined::unless(
            self.node.can(Capability::Format8),
            "a hand-over needs format 8: finish the cluster's upgrade",
        )?;
        let now = self.undisputed_time().await?;
        self.check_no_step()?;
        let earliest = self.node.earliest_hand_over(task).await?;
        let dap = &record.settings.task;
        let edge = |time: Time| dap.start_of(dap.bucket_of(time.minus(1)).next());
        control::Declined::unless(
            at.is_none_or(|at| edge(at) >= earliest),
            format_args!(
                "--at: the present Leader may have reports of that bucket. The earliest edge is {}",
                edge(earliest).0
            ),
        )?;
        let at = at.unwrap_or(earliest);
        Ok(self.propose_as_admin(&control::HandOver { task, token, at, drops_reports, now }).await??)
    }

    /// Fails unless every lane has heard of the buckets that a start has expired.
    async fn spread_start(&self, task: TaskKey) -> Outcome<()> {
        let cause = "the start is set, but a lane has not heard so, and may still take uploads from before it: mend \
                     what `status` shows, and run this again";
        self.tell_lanes(task).await.then_some(()).ok_or_else(|| ApiError::unavailable(cause))
    }

    /// Gives a task the start that the operator has typed.
    pub(super) async fn start_known(&self, record: &TaskRecord, at: Time, may_expire: bool) -> Outcome<()> {
        let how = Put::Start { at, may_expire, now: self.now()? };
        let start =
            PutTask { settings: self.cache.metadata.settings_of(record), software: Software::Other, how };
        Ok(self.propose_as_admin(&start).await?.map(drop)?)
    }

    pub(super) async fn import_task(
        &self,
        api::ImportTask { task, start, software }: api::ImportTask,
    ) -> Outcome<()> {
        self.check_key_for(&task.settings).await?;
        let check = |metadata: &ClusterMetadata| {
            check_addition(metadata, &task)?;
            let new = &task.settings.task;
            let software = held(metadata, new).map_or(software, |(_, held)| held.max(software));
            check_risk(metadata, new, software, task.terms.accept_risk)?;
            known(metadata, &task.settings).map_or(Ok(()), |old| check_same_access(&old, &task.settings))
        };
        self.add_with_start(&task, software, start, check).await
    }

    async fn add_with_start(
        &self,
        api::AddTask { settings, terms }: &api::AddTask,
        software: Software,
        start: Start,
        check: impl Fn(&ClusterMetadata) -> Outcome<()>,
    ) -> Outcome<()> {
        let id = settings.task.id;
        let how = if terms.never_ran_elsewhere {
            let at = start.at.unwrap_or(StartTask::NEVER_RAN_ELSEWHERE);
            Put::Start { at, may_expire: false, now: self.now()? }
        } else {
            let now = self.undisputed_time().await?;
            let is_typed = start.at >= Some(settings.task.start_of(settings.task.bucket_of(now).next()));
            // The task starts after a restore's date whatever the true time is, so a wait would spare it little.
            let follows_restore =
                self.cache.metadata.restored_at().is_some_and(|at| now <= at.plus(RESTORE_DOUBT_SECS));
            if start.may_expire || (self.cache.task(&id).is_none() && !is_typed && !follows_restore) {
                self.check_no_step_forward(&settings.task, None)?;
            }
            Put::Import { start, now }
        };
        let put = || PutTaskIn(terms.group, PutTask { settings: settings.clone(), software, how });
        self.decide(|metadata| check(metadata).map(|()| put())).await??;
        if let Some(leader) = self.node.leader()
            && let Some(task) = self.node.refresh().await?.task(&id)
        {
            if start.may_expire {
                self.spread_start(task.key).await?;
            }
            // The command prints the Helper's start, if that can be had at once.
            let prober = Prober {
                client: leader.helper_client(),
                task,
                now: self.now()?,
                timeout: HELPER_PATIENCE,
                is_patient: false,
            };
            let learn =
                async { prober.record(&prober.examine(&addresses_of(task)[0]).await.ok()?).await.ok() };
            _ = tokio::time::timeout(HELPER_PATIENCE, learn).await;
            self.node.refresh().await?;
        }
        Ok(())
    }
}

impl Session<'_> {
    /// Corrects the parameters of a task that has counted no report.
    pub(super) async fn repair_task(&self, api::RepairTask(call): api::RepairTask) -> Outcome<()> {
        self.require_fresh()?;
        let api::AddTask { settings, terms } = call;
        let (_, record) = self.task(&settings.task.id.to_string())?;
        let old = &self.cache.metadata.settings_of(record);
        if old.has_same_parameters(&settings)
            && old.has_same_ages(&settings)
            && old.collect_early == settings.collect_early
        {
            return check_same_access(old, &settings);
        }
        let repair = |metadata: &ClusterMetadata| {
            let old = &known(metadata, &settings).unwrap_or_else(|| old.clone());
            check_among_others(
                metadata,
                &settings,
                terms,
                named(metadata, &settings.task).filter(|other| other.id != old.task.id),
            )?;
            let software = metadata.partners[&record.partner].software;
            check_risk(metadata, &settings.task, software, terms.accept_risk)?;
            let link = (self.cache.role() == Role::Leader).then(|| link_after_repair(old, &settings));
            let settings =
                TaskSettings { helper: link.transpose().map_err(ApiError::invalid)?, ..settings.clone() };
            Ok(PutTask { settings, software: Software::Other, how: Put::Repair })
        };
        self.node.check_repair(&repair(&self.cache.metadata)?.settings).await??;
        Ok(self.decide(repair).await?.map(drop)?)
    }
}

/// A task in later metadata than it was found in.
pub(super) fn record_of(metadata: &ClusterMetadata, task: TaskKey) -> Outcome<&TaskRecord> {
    metadata
        .tasks
        .get(&task)
        .ok_or_else(|| ApiError(StatusCode::NOT_FOUND, "the task has just been deleted".into()))
}

/// The link to the Helper at `helper_url`, once `call` has changed it.
pub(super) fn changed_link(old: &HelperLink, helper_url: &str, call: &api::LinkTask) -> Outcome<HelperLink> {
    let urls = call.addresses.iter().map(|address| helper_address(address, helper_url));
    let urls = urls.collect::<Result<Vec<_>>>().map_err(ApiError::invalid)?;
    let link = HelperLink {
        token: call.token.as_ref().unwrap_or(&old.token).clone(),
        urls: if urls.is_empty() { old.urls.clone() } else { urls },
        ca_pem: call.ca_pem.as_ref().or(old.ca_pem.as_ref()).filter(|_| !call.system_ca).cloned(),
    };
    check_link(&link).map_err(ApiError::invalid)?;
    Ok(link)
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
