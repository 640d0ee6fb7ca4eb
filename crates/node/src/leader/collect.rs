//! The collector's side of a collection job: make it, poll it, delete it.

use std::time::Duration;

use dap::{Draft, Interval, JobId, Media, Problem, Role};
use http::{HeaderValue, StatusCode, header::RETRY_AFTER};
use state::{
    GroupId,
    control::{Ask, Forget, Progress, ReadProgress},
};
use tokio::time::{Instant, sleep};

use crate::{
    Node,
    api::{Refusal, Reply, empty, located, message},
    catalog::KnownTask,
    share::{batch_problem, interval_name},
};

/// A poll is held for this long, so that a result that is nearly there costs no further wait.
const HOLD: Duration = Duration::from_secs(1);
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
    let asked = node.insist(GroupId::CONTROL, &Ask { task: task.key, job, interval }).await?;
    asked.map_err(|error| batch_problem(task, error))?;
    if id.is_some() {
        return Ok(empty(StatusCode::CREATED));
    }
    // Another collector of the interval may delete the job meanwhile. The next poll says so.
    let reply = look(node, task, job).await?;
    let reply = reply.unwrap_or_else(|| not_yet(node, task, interval, &Progress::Waiting));
    Ok(located(reply, task.dap(), Role::Leader, format!("collection_jobs/{job}")))
}

pub(crate) async fn poll(node: &Node, task: &KnownTask, job: JobId) -> Result<Reply, Refusal> {
    Ok(look(node, task, job).await?.ok_or_else(|| Problem::plain(404, "there is no such collection job"))?)
}

async fn look(node: &Node, task: &KnownTask, job: JobId) -> Result<Option<Reply>, Refusal> {
    let until = Instant::now() + HOLD;
    loop {
        let progress = node.read(GroupId::CONTROL, &ReadProgress { task: task.key, job }).await?;
        let Some((interval, progress)) = progress else { return Ok(None) };
        match progress.map_err(|error| batch_problem(task, error))? {
            Progress::Finished(body) => {
                return Ok(Some(message(StatusCode::OK, task.dap().draft, Media::Collection, body)));
            }
            progress if Instant::now() >= until => return Ok(Some(not_yet(node, task, interval, &progress))),
            _ => sleep(HOLD_TICK).await,
        }
    }
}

/// Forgets the job. A batch that it has sealed is still finished, and its result kept.
pub(crate) async fn delete(node: &Node, task: &KnownTask, job: JobId) -> Result<Reply, Refusal> {
    node.insist(GroupId::CONTROL, &Forget { task: task.key, job }).await?;
    Ok(empty(StatusCode::NO_CONTENT))
}

fn not_yet(node: &Node, task: &KnownTask, interval: Interval, progress: &Progress) -> Reply {
    let secs_to_end = node.now().map_or(0, |now| task.settings.seals_at(interval).minus(now.0).0);
    let cause = match progress {
        Progress::Waiting if secs_to_end > 0 => "the interval has not ended",
        Progress::Waiting => "the batch does not yet hold the minimum number of valid reports",
        _ => "the batch is closed, and its last reports or the Helper's share are outstanding",
    };
    let mut reply = empty(if task.dap().draft == Draft::V09 { StatusCode::ACCEPTED } else { StatusCode::OK });
    reply.headers_mut().insert(RETRY_AFTER, secs_to_end.clamp(1, 60).into());
    reply.headers_mut().insert("splitsum-waiting", HeaderValue::from_static(cause));
    reply
}
