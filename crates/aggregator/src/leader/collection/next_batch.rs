//! Finds the batch for a collector's query, if the Leader selects the task's batches.
//!
//! A key is given a batch only once that is full. Until then its request is refused and leaves no trace, so a collector that
//! gives up waiting takes no batch away from the next.

use std::time::Duration;

use dap::{BatchNumber, Bucket, Interval, JobId, Obstacle, Problem, ProblemType, selected::Query};
use state::{
    GroupId,
    control::{AssignBatch, BatchError, FindBatch, FindSuccessor, Places, ReadPlaces},
};
use tokio::time::{sleep, timeout};
use transport::Stage;

use super::{
    census::{Censuses, last_report_of},
    jobs::PENDING_HOLD,
    progress::CollectionState,
};
use crate::{
    core::{Core, metadata::KnownTask},
    error::{RequestError, TransientError},
    leader::aggregation::places::settle,
    ledger::jobs_answered,
};

/// Under steady uploads some report is always pending, so a request is held until those before it have ended. Each time that
/// it has waited this long, it looks for a full batch.
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// The buckets of the batch that the request in `body` has or now gets, or else why there is none. `job` is the ID that the
/// collector has chosen, if it has.
pub(super) async fn assign(
    core: &Core,
    censuses: &Censuses,
    task: &KnownTask,
    job: Option<JobId>,
    body: &[u8],
    may_hold: bool,
) -> Result<Result<Interval, CollectionState>, RequestError> {
    let query = match (Query::decode(task.dap(), body)?, job) {
        (Query::Next(_), Some(job)) => Query::Next(job.0.into()),
        (Query::Next(key), None) if key.is_empty() => {
            let detail = "the query needs an idempotency key, as in draft 20: without one, a request that is repeated \
                          cannot be told from one for the next batch";
            return Err(Problem::new(task.dap().draft, ProblemType::InvalidMessage, detail).into());
        }
        (query, _) => query,
    };
    let find = FindBatch(task.key, query.clone());
    let mut lack = CollectionState::NoFullBatch { stage: Stage::Filling, has_ended: false };
    if core.read(GroupId::CONTROL, &find).await?.is_none() {
        if let Some(BatchNumber(batch)) =
            core.read(GroupId::CONTROL, &FindSuccessor(task.key, query.clone())).await?
        {
            return Err(RequestError::Obstructed(BatchError::Forgotten, Obstacle::LostBefore { batch }));
        }
        // Each step covers all that the one before has seen: the last upload, its job's end, and the batch that this has filled.
        let dated = Interval { start: Bucket(0), end: BatchNumber::BUCKETS.start };
        let is_over = last_report_of(task).is_some_and(|last| core.clock.has_proven(last));
        let census = censuses.take(task.key, &[dated]).await?;
        let is_drained = census.fill(dated).pending == 0 && census.check_complete(core).await.is_ok();
        if settle_all(core, task).await? && is_drained {
            lack = CollectionState::NoFullBatch { stage: Stage::Short, has_ended: is_over };
        }
        let mut found = core.read(GroupId::CONTROL, &find).await?;
        let outlast = async {
            census.check_complete(core).await?;
            // Reports from fast clocks wait for their bucket.
            let due = Interval { end: task.dap().bucket_of(core.metadata_and_time()?.1).next(), ..dated };
            census.outlast_pending(core, task.key, due).await
        };
        if found.is_none() && may_hold && census.fill(dated).pending > 0 {
            let has_outlasted = async {
                tokio::select! {
                    biased;
                    outcome = outlast => outcome.is_ok(),
                    _ = until_full_or_stuck(core, &find) => false,
                }
            };
            if timeout(PENDING_HOLD, has_outlasted).await == Ok(true) {
                settle_all(core, task).await?;
                lack = CollectionState::NoFullBatch { stage: Stage::Short, has_ended: false };
            }
            found = core.read(GroupId::CONTROL, &find).await?;
        }
        if found.is_none() {
            return Ok(Err(lack));
        }
    }
    let batch = core.propose_idempotent(GroupId::CONTROL, &AssignBatch(task.key, query)).await?;
    Ok(batch.map(BatchNumber::interval).ok_or(lack))
}

/// Returns once the query has a batch, or at the first look if the Helper has answered no job by then.
async fn until_full_or_stuck(core: &Core, find: &FindBatch) -> Result<(), TransientError> {
    let (before, ()) = tokio::join!(jobs_answered(core, find.0), sleep(LOOK_EVERY));
    let is_moving = jobs_answered(core, find.0).await? > before?;
    while is_moving && core.read(GroupId::CONTROL, find).await?.is_none() {
        sleep(LOOK_EVERY).await;
    }
    Ok(())
}

/// Takes back the places of closed jobs, and returns whether that leaves none held.
async fn settle_all(core: &Core, task: &KnownTask) -> Result<bool, TransientError> {
    let mut places = core.read(GroupId::CONTROL, &ReadPlaces(task.key)).await?;
    if settle(core, task.key, &places).await? {
        places = core.read(GroupId::CONTROL, &ReadPlaces(task.key)).await?;
    }
    Ok(places.held.keys().all(|&job| job == Places::IN_DOUBT))
}
