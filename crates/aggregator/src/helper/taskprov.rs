//! Opting in to a task that a Leader describes by [`dap::taskprov`]. It is launched like any other task of an agreement.

use dap::{Privacy, Task};
use state::{
    GroupId,
    control::{Agreement, Declined, Launch, LaunchTasks, PartnerKey, Policy, TaskSettings},
};

use super::Partners;
use crate::{background::numbers, error::TransientError, limits::quota::check_not_suspended};

/// How far the limit on open sums may shorten a task's `max_report_age`.
const SHORTEST_DEFAULT_AGE_SECS: u64 = 86_400;

/// The header has no ages and no noise, so the `policy` gives those.
fn launch_of(mut task: Task, agreement: &Agreement, policy: Policy) -> Launch {
    task.options.privacy = policy.max_epsilon.map(|epsilon| Privacy { epsilon });
    let expire_after_secs = TaskSettings::DEFAULT_EXPIRE_AFTER_SECS.min(policy.max_expire_after_secs);
    let longest_age =
        policy.max_report_age_secs.min(expire_after_secs.saturating_sub(TaskSettings::ID_GRACE_SECS));
    // The Leader cannot be told of a shorter age, so a task whose sums allow less than a day is refused instead.
    let age = TaskSettings::default_report_age_secs(&task).max(SHORTEST_DEFAULT_AGE_SECS);
    Launch {
        task,
        collector: agreement.collectors[0].key.clone(),
        max_report_age_secs: age.min(longest_age),
        expire_after_secs,
        collect_early: false,
        ends_after_secs: None,
        keep_results_secs: None,
    }
}

impl Partners {
    /// Adds a task for this `partner`, or says why the Helper opts out of it.
    ///
    /// A Leader abandons the jobs of a task that is refused, so whatever may pass, such as a lack of room, is transient.
    pub async fn opt_in(
        &self,
        partner: PartnerKey,
        task: Task,
    ) -> Result<Result<(), Declined>, TransientError> {
        const HAS_CHANGED: TransientError = TransientError::Busy("the Helper cannot add the task just now");
        let (core, turn) = (&*self.core, self.turn_to_launch(partner));
        let _turn = turn.lock().await;
        // A new task's first jobs come together, and all but one find it here.
        let cache = core.cache_with(|cache| cache.task(&task.id).is_some()).await?;
        let metadata = &cache.metadata;
        let record = metadata.partners.get(&partner).ok_or(HAS_CHANGED)?;
        let (agreement, limits) = record.agreement.as_ref().zip(record.limits).ok_or(HAS_CHANGED)?;
        check_not_suspended(record)?;
        if metadata.deleted.with_id(&task.id).is_some() {
            return Ok(Err(Declined("the Helper has deleted this task, and it never runs again".into())));
        }
        if let Err(cause) = task.check() {
            return Ok(Err(Declined(cause.into())));
        }
        let verify_key = dap::taskprov::verify_key(&agreement.secret, task.id);
        let launch = launch_of(task, agreement, limits.within(metadata.policy));
        match metadata.judge_launch(agreement.id, &launch) {
            Ok(None) => {}
            known_or_refused => return Ok(known_or_refused.map(drop)),
        }
        let is_full =
            |_| TransientError::Busy("this partner has as many tasks as the Helper's --max-tasks allows");
        metadata.room_for_tasks(agreement.id, core.now()).take().map_err(is_full)?;
        numbers::free_next_task_key(core).await?;
        let command = LaunchTasks {
            agreement: agreement.id,
            tasks: vec![(launch, verify_key)],
            now: core.steady_time().await,
        };
        if let Some(Err(cause)) = core.propose_idempotent(GroupId::CONTROL, &command).await?.pop() {
            tracing::info!(partner = record.name, %cause, "a task from taskprov must wait");
            return Err(HAS_CHANGED);
        }
        core.refresh().await.map(|_| Ok(()))
    }
}
