//! Moves stuck reports to the end of the log, so that they do not keep settled ones on disk.

use std::{sync::Arc, time::Duration};

use state::{
    GroupId,
    lane::{Move, ReadBacklog, ReadJob, Section, Source},
};

use super::reports::Reader;
use crate::{Node, Trouble};

/// A move is worth it once the log holds this many times its unsettled reports, and this many jobs'
/// worth besides. So moving adds at most a fraction to the writes, and a plain backlog never moves.
const PINNED_RATIO: u64 = 4;
const PINNED_JOBS: u64 = 128;

pub(crate) async fn tidy_lane(node: Arc<Node>, lane: GroupId) {
    loop {
        let moved = move_oldest(&node, lane).await.unwrap_or_else(|trouble| {
            tracing::debug!(%lane, %trouble, "cannot move stuck reports");
            false
        });
        if !moved {
            tokio::time::sleep(node.settings.paced(Duration::from_secs(2))).await;
        }
    }
}

async fn move_oldest(node: &Node, lane: GroupId) -> Result<bool, Trouble> {
    let backlog = node.peek(lane, &ReadBacklog).await?;
    let allowed = PINNED_RATIO * backlog.bytes + PINNED_JOBS * node.settings.job_bytes();
    let Some(source) = backlog.oldest.filter(|_| backlog.pinned_bytes > allowed) else { return Ok(false) };
    let (queue, runs) = match source {
        Source::Run(queue, run) => (queue, vec![run]),
        Source::Job(id) => match node.peek(lane, &ReadJob(id)).await? {
            Some(job) => (job.queue, job.runs),
            None => return Ok(false),
        },
    };
    let (mut sections, mut body) = (Vec::new(), Vec::new());
    for stored in Reader::new(lane).load(node, queue, &runs).await?.0 {
        sections.push((
            stored.origin,
            Section { queue, count: stored.count, bytes: stored.reports.len() as u32 },
        ));
        body.extend_from_slice(&stored.reports);
    }
    node.propose_with(lane, &Move { source, sections }, body.into()).await
}
