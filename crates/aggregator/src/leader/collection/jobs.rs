//! The collector's side of a collection job: make it, poll it, delete it.

pub(crate) mod census;

use std::time::Duration;

use dap::{Draft, Interval, JobId, Media, Problem, Role};
use http::{HeaderValue, StatusCode, header::RETRY_AFTER};
use state::{
    Format, GroupId,
    control::{
        BatchError, CreateCollectionJob, DeleteCollectionJob, IsJobAging, Progress, ReadBatch, ReadProgress,
        RenewJob,
    },
};
use tokio::time::{Instant, sleep, timeout_at};
use transport::Stage;

use self::census::last_report_at;
use crate::{
    Node, TransientError,
    api::{Refusal, Reply, empty, located, message},
    cache::KnownTask,
    share::{batch_problem, interval_name},
};

/// A poll is held for this long, so that a result that is nearly there costs no further wait.
const HOLD: Duration = Duration::from_secs(1);
/// The shortest wait between two looks at a held poll. It grows with the time held.
const HOLD_TICK: Duration = Duration::from_millis(50);

/// Makes a job. DAP-09's collector names it, and under DAP-18 its interval does.
pub(crate) async fn create(
    node: &Node,
    task: &KnownTask,
    id: Option<JobId>,
    body: &[u8],
) -> Result<Reply, Refusal> {
    let interval = dap::collect::decode_request(task.dap(), body)?;
    let job = id.unwrap_or(interval_name(interval));
    let asked = node
        .propose_idempotent(GroupId::CONTROL, &CreateCollectionJob { task: task.key, job, interval })
        .await?;
    asked.map_err(|error| batch_problem(task, error))?;
    if id.is_some() {
        return Ok(empty(StatusCode::CREATED));
    }
    // Another collector of the interval may delete the job meanwhile. The next poll says so.
    let reply = look(node, task, job).await?;
    let reply = reply.unwrap_or_else(|| not_yet(node, task, interval, Stage::Filling));
    Ok(located(reply, task.dap(), Role::Leader, format!("collection_jobs/{job}")))
}

pub(crate) async fn poll(node: &Node, task: &KnownTask, job: JobId) -> Result<Reply, Refusal> {
    Ok(look(node, task, job).await?.ok_or_else(|| Problem::plain(404, "there is no such collection job"))?)
}

async fn look(node: &Node, task: &KnownTask, job: JobId) -> Result<Option<Reply>, Refusal> {
    let (began, mut judged) = (Instant::now(), None);
    let (interval, stage) = loop {
        let progress = node.read(GroupId::CONTROL, &ReadProgress { task: task.key, job }).await?;
        let Some((interval, progress)) = progress else { return Ok(None) };
        if progress == Err(BatchError::TooSmall) {
            return Ok(Some(too_small(node, task, interval).await?));
        }
        let stage = match (progress.map_err(|error| batch_problem(task, error))?, judged) {
            (Progress::Finished(body), _) => {
                return Ok(Some(message(StatusCode::OK, task.dap().draft, Media::Collection, body)));
            }
            (Progress::Sealed, _) => Stage::Closed,
            (Progress::Waiting, Some(stage)) => stage,
            (Progress::Waiting, None) => *judged.insert(judge(node, task, interval, began + HOLD).await?),
        };
        // A short batch has no answer nearly there, unless it is about to be given up.
        let may_grow = || node.now().is_none_or(|now| now < last_report_at(task, interval));
        let held = began.elapsed();
        if held >= HOLD || (stage == Stage::Short && (may_grow() || node.format() < Format::V2)) {
            break (interval, stage);
        }
        sleep(HOLD_TICK.max(held / 2).min(HOLD - held)).await;
    };
    keep_alive(node, task, job).await?;
    Ok(Some(not_yet(node, task, interval, stage)))
}

/// Why an interval is not yet sealed. It is called short only on the word of every lane, given by `deadline`.
async fn judge(
    node: &Node,
    task: &KnownTask,
    interval: Interval,
    deadline: Instant,
) -> Result<Stage, TransientError> {
    let (_, now) = node.metadata_and_time()?;
    if now < task.settings.seals_at(interval).max(task.dap().start_of(interval.end)) {
        return Ok(Stage::Open);
    }
    let is_short = async {
        let census = census::take(node, task.key).await.ok()?;
        Some(census.fill(interval).is_short(task) && census.check_complete(node).await.is_ok())
    };
    Ok(if timeout_at(deadline, is_short).await == Ok(Some(true)) { Stage::Short } else { Stage::Filling })
}

/// Either operator can call a batch too small. Only if the Leader did is it still open to a wider request.
async fn too_small(node: &Node, task: &KnownTask, interval: Interval) -> Result<Reply, TransientError> {
    let batch = node.read(GroupId::CONTROL, &ReadBatch { task: task.key, interval }).await?;
    let (stage, detail) = match batch {
        Ok(Some(_)) => (Stage::Closed, ", says the Helper, although the Leader counts enough"),
        _ => (Stage::Short, ", and can take no more: ask for a wider interval"),
    };
    let mut problem = batch_problem(task, BatchError::TooSmall);
    problem.detail += detail;
    Ok(with_stage(Refusal::Problem(problem).into_reply(Some(task.dap().id)), stage))
}

fn with_stage(mut reply: Reply, stage: Stage) -> Reply {
    reply.headers_mut().insert(Stage::HEADER, HeaderValue::from_static(stage.name()));
    reply
}

/// Keeps a job that somebody still polls from being evicted by a flood of others.
async fn keep_alive(node: &Node, task: &KnownTask, job: JobId) -> Result<(), TransientError> {
    if node.format() >= Format::V2 && node.read(GroupId::CONTROL, &IsJobAging { task: task.key, job }).await?
    {
        node.propose(GroupId::CONTROL, &RenewJob { task: task.key, job }).await?;
    }
    Ok(())
}

/// Forgets the job. A batch that it has sealed is still finished, and its result kept.
pub(crate) async fn delete(node: &Node, task: &KnownTask, job: JobId) -> Result<Reply, Refusal> {
    node.propose_idempotent(GroupId::CONTROL, &DeleteCollectionJob { task: task.key, job }).await?;
    Ok(empty(StatusCode::NO_CONTENT))
}

fn not_yet(node: &Node, task: &KnownTask, interval: Interval, stage: Stage) -> Reply {
    let secs_to_end = node.now().map_or(0, |now| task.settings.seals_at(interval).minus(now.0).0);
    let cause = match stage {
        Stage::Open if task.settings.collect_early => {
            "the interval has not ended, and the batch is below its minimum"
        }
        Stage::Open => "the interval has not ended",
        Stage::Short => "the batch does not yet hold the minimum number of valid reports",
        Stage::Filling => "the batch's reports are still being verified or counted",
        Stage::Closed => "the batch is closed, and its last reports or the Helper's share are outstanding",
    };
    let mut reply = empty(if task.dap().draft == Draft::V09 { StatusCode::ACCEPTED } else { StatusCode::OK });
    reply.headers_mut().insert(RETRY_AFTER, secs_to_end.clamp(1, 60).into());
    reply.headers_mut().insert("splitsum-waiting", HeaderValue::from_static(cause));
    with_stage(reply, stage)
}
