//! The reply for each state of a collection job.
//!
//! DAP has no way to say why a result is not ready, so these replies add headers of splitsum's own.

use aggregator::{KnownTask, leader::CollectionState};
use dap::{JobNaming, Media, Obstacle};
use http::{HeaderMap, HeaderValue, StatusCode, header::RETRY_AFTER};
use state::control::BatchError;
use transport::{Stage, incomplete};

use super::reply::{Refusal, Reply, batch_problem, empty, message};

/// A collector is told to poll again within this many seconds, however far off the batch's end is.
const MAX_RETRY_AFTER_SECS: u64 = 60;

/// The reply to a poll that found the job in `state`.
pub(super) fn answer(task: &KnownTask, state: CollectionState, asked_with: &HeaderMap) -> Reply {
    let short_until = match state {
        CollectionState::Waiting { short_until, .. } | CollectionState::TooSmall(_, short_until) => {
            short_until
        }
        _ => None,
    };
    let mut reply = match state {
        CollectionState::Finished(body) => {
            let mut reply = message(StatusCode::OK, task.dap().draft, Media::Collection, body.message);
            if body.is_incomplete {
                incomplete::mark(reply.headers_mut(), incomplete::is_accepted(asked_with));
            }
            reply
        }
        CollectionState::Waiting { stage, poll_in_secs, .. } => not_yet(task, stage, poll_in_secs),
        CollectionState::TooSmall(obstacle, _) => refusal(
            task,
            BatchError::TooSmall,
            ", and can take no more: ask for a wider interval",
            Stage::Short,
            Some(obstacle),
        ),
        CollectionState::NoFullBatch { stage, has_ended } => {
            let mut problem = batch_problem(task.dap().draft, BatchError::TooSmall);
            problem.detail = match (has_ended, stage) {
                (true, _) => "the task has ended, and its last reports do not fill a batch",
                (_, Stage::Short) => "the batch does not yet have enough valid reports",
                _ => "the batch is not full, and reports are still being verified",
            }
            .into();
            problem.obstacle = has_ended.then(|| Obstacle::Ended.into());
            with_stage(Refusal::Problem(problem).into_reply(Some(task.dap().id)), stage)
        }
        CollectionState::HelperRefuses(cause) => {
            refusal(task, cause, ", says the Helper, which the Leader goes on asking", Stage::Closed, None)
        }
        CollectionState::OverlapsForNow => {
            refusal(task, BatchError::Overlap, ", which has no result so far", Stage::Closed, None)
        }
    };
    if let Some(time) = short_until {
        reply.headers_mut().insert(Stage::SHORT_UNTIL_HEADER, time.0.into());
    }
    reply
}

fn not_yet(task: &KnownTask, stage: Stage, poll_in_secs: u64) -> Reply {
    let cause = match stage {
        Stage::Open if task.settings.collect_early => {
            "the interval has not ended, and the batch is below its minimum"
        }
        Stage::Open => "the interval has not ended",
        Stage::Short => "the batch does not yet hold the minimum number of valid reports",
        Stage::Filling => "the batch's reports are still arriving, or being verified or counted",
        Stage::Closed => "the batch is closed, and its last reports or the Helper's share are outstanding",
    };
    let mut reply = empty(match task.dap().draft.rules().job_naming {
        JobNaming::ByRequester => StatusCode::ACCEPTED,
        JobNaming::ByServer => StatusCode::OK,
    });
    reply.headers_mut().insert(RETRY_AFTER, poll_in_secs.min(MAX_RETRY_AFTER_SECS).into());
    reply.headers_mut().insert("splitsum-waiting", HeaderValue::from_static(cause));
    with_stage(reply, stage)
}

fn refusal(
    task: &KnownTask,
    cause: BatchError,
    detail: &str,
    stage: Stage,
    obstacle: Option<Obstacle>,
) -> Reply {
    let mut problem = batch_problem(task.dap().draft, cause);
    problem.detail += detail;
    problem.obstacle = obstacle.map(Box::new);
    with_stage(Refusal::Problem(problem).into_reply(Some(task.dap().id)), stage)
}

fn with_stage(mut reply: Reply, stage: Stage) -> Reply {
    reply.headers_mut().insert(Stage::HEADER, HeaderValue::from_static(stage.name()));
    reply
}
