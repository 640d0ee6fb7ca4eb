//! Drives each batch from a collector's request to its stored result. It runs on control's leader.
//!
//! The order is: enough reports, seal in control, seal in every lane, drain, add up, get the Helper's
//! share, store the result. Each step can be repeated, and none deletes anything.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use dap::{
    Ciphertext, Interval, Media, Problem, ProblemType, Role,
    collect::{Collection, ShareRequest},
};
use futures::future::join_all;
use http::Method;
use state::{
    GroupId, TaskKey,
    books::{ReadSums, Sums},
    control::{Batch, BatchError, Fail, Finish, Finished, ReadAgenda, ReadBatch, Seal},
};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};
use tokio_util::task::AbortOnDropHandle;

use super::peer::{Call, PeerError};
use crate::{AlarmKind, Node, Trouble, catalog::KnownTask, share::seal_share};

const AGENDA_TICK: Duration = Duration::from_millis(100);
const STEPS_AT_ONCE: usize = 32;
const SHARE_SLACK_BYTES: usize = 4096;
const SHARE_TIMEOUT: Duration = Duration::from_secs(20);
const ASK_REFUSED_AFTER: Duration = Duration::from_secs(10);

pub(crate) async fn drive_batches(node: Arc<Node>) {
    let (mut drivers, steps) = (BTreeMap::new(), Arc::new(Semaphore::new(STEPS_AT_ONCE)));
    loop {
        if let Ok(agenda) = node.peek(GroupId::CONTROL, &ReadAgenda).await {
            drivers.retain(|item, _| agenda.contains(item));
            for (task, interval) in agenda {
                drivers.entry((task, interval)).or_insert_with(|| {
                    let driver = Driver {
                        node: node.clone(),
                        task,
                        interval,
                        lanes: None,
                        alarm: None,
                        since: Instant::now(),
                    };
                    AbortOnDropHandle::new(tokio::spawn(driver.run(steps.clone())))
                });
            }
        }
        sleep(AGENDA_TICK).await;
    }
}

struct Driver {
    node: Arc<Node>,
    task: TaskKey,
    interval: Interval,
    /// The batch's lanes, once each has applied the seal.
    lanes: Option<Vec<GroupId>>,
    /// When the present wait began. The longer it has lasted, the less often the driver looks.
    since: Instant,
    /// The task's name, once this driver has raised an alarm for it.
    alarm: Option<String>,
}

impl Drop for Driver {
    /// The batch has a result or has expired, or control's next leader drives it.
    fn drop(&mut self) {
        if let Some(name) = &self.alarm {
            self.node.alarms.clear(AlarmKind::BatchRefused, Some(name));
        }
    }
}

impl Driver {
    async fn run(mut self, steps: Arc<Semaphore>) {
        loop {
            let turn = steps.acquire().await;
            let at_least = self.step().await.unwrap_or_else(|trouble| {
                tracing::debug!(task = self.task.0, %trouble, "a batch must wait");
                Duration::ZERO
            });
            drop(turn);
            let wait = (self.since.elapsed() / 8).clamp(Duration::from_millis(50), Duration::from_secs(2));
            // A step reads every lane.
            sleep(self.node.spaced(wait, 48).max(at_least)).await;
        }
    }

    /// Goes as far as it can, and returns the least time to wait before going on.
    async fn step(&mut self) -> Result<Duration, Trouble> {
        let task = self.node.task(self.task).await?;
        if self.lanes.is_none() {
            let (_, now) = self.node.bearings()?;
            if now < task.settings.seals_at(self.interval) {
                self.since = Instant::now();
                return Ok(Duration::from_millis(500));
            }
            self.lanes = self.seal(&task).await?;
        }
        let Some(lanes) = &self.lanes else { return Ok(Duration::ZERO) };
        match self.node.sums(lanes, self.task, self.interval).await? {
            Ok(sums) if !sums.unsettled => self.finish(&task, sums).await,
            _ => Ok(Duration::ZERO),
        }
    }

    /// Seals the batch in control and in its lanes, if it has enough reports.
    async fn seal(&mut self, known: &KnownTask) -> Result<Option<Vec<GroupId>>, Trouble> {
        let (node, task, interval) = (&self.node, self.task, self.interval);
        let mut batch = node.read(GroupId::CONTROL, &ReadBatch { task, interval }).await?;
        if batch == Ok(None) {
            let ((catalog, now), query) = (node.bearings()?, ReadSums { task, interval });
            // Counts only grow, so a lane that does not answer can be left out here.
            let lanes: Vec<_> = catalog.view.placement.lanes().collect();
            let parts = join_all(lanes.into_iter().map(|lane| node.read(lane, &query))).await;
            let aggregated = parts.into_iter().flatten().flatten().map(|sums| sums.tally.count).sum();
            if aggregated < known.dap().min_batch_size {
                return Ok(None);
            }
            node.propose(GroupId::CONTROL, &Seal { task, interval, aggregated, now }).await?;
            batch = node.read(GroupId::CONTROL, &ReadBatch { task, interval }).await?;
        }
        let Ok(Some(Batch::Sealed { lanes, .. })) = batch else { return Ok(None) };
        node.spread_seals(&lanes, task).await?;
        self.since = Instant::now();
        Ok(Some(lanes))
    }

    async fn finish(&mut self, task: &KnownTask, sums: Sums) -> Result<Duration, Trouble> {
        let (node, interval, name) = (&self.node, self.interval, Some(task.dap().name.as_str()));
        let request = ShareRequest {
            query: interval,
            batch: interval,
            count: sums.tally.count,
            checksum: sums.tally.checksum,
        };
        let helper_share = match self.fetch_share(task, &request).await {
            Ok(share) => share,
            Err(error) => {
                let start = task.dap().start_of(interval.start).0;
                node.alarms.raise(
                    AlarmKind::BatchRefused,
                    name,
                    format!("the batch that starts at {start}: {error}"),
                );
                self.alarm = name.map(Into::into);
                let PeerError::Refused(problem) = error else { return Ok(Duration::from_secs(1)) };
                if let Some(cause) = batch_error(&problem) {
                    node.propose(GroupId::CONTROL, &Fail { task: self.task, interval, cause }).await?;
                }
                return Ok(ASK_REFUSED_AFTER);
            }
        };
        let leader_share = seal_share(task, Role::Leader, interval, &sums.tally)?;
        let collection = Collection {
            count: request.count,
            span: sums.span.unwrap_or(interval),
            leader_share: Ciphertext::decode(&leader_share).map_err(Trouble::local)?,
            helper_share: Ciphertext::decode(&helper_share).map_err(Trouble::local)?,
        };
        let result = Finished { request, body: collection.encode(task.dap()).into() };
        if node.propose(GroupId::CONTROL, &Finish { task: self.task, result }).await?.is_ok() {
            node.metrics.batches_finished.inc();
        }
        Ok(Duration::from_secs(1))
    }

    async fn fetch_share(&self, task: &KnownTask, request: &ShareRequest) -> Result<Bytes, PeerError> {
        let (resource, body) = ("aggregate_shares".into(), request.encode(task.dap()).into());
        let call = Call {
            task,
            method: Method::POST,
            resource,
            media: Media::ShareRequest,
            body,
            timeout: SHARE_TIMEOUT,
        };
        let share = call.send(&self.node).await?;
        // Control keeps the share for good, so the Helper does not get to choose its size.
        if share.len() > task.verifier.work() + SHARE_SLACK_BYTES {
            return Err(PeerError::unavailable("the share is too long for the task"));
        }
        Ciphertext::decode(&share).map_err(PeerError::unavailable)?;
        Ok(share)
    }
}

/// A refusal that is about the batch, and so is the collector's business too.
fn batch_error(problem: &Problem) -> Option<BatchError> {
    let errors = [
        (ProblemType::BatchMismatch, BatchError::Mismatch),
        (ProblemType::InvalidBatchSize, BatchError::TooSmall),
        (ProblemType::BatchOverlap, BatchError::Overlap),
        (ProblemType::BatchInvalid, BatchError::Expired),
    ];
    errors.into_iter().find(|(kind, _)| problem.is(*kind)).map(|(_, error)| error)
}
