//! Moves stuck reports to the end of the log, so that they do not keep settled ones on disk.

use std::{sync::Arc, time::Duration};

use state::{
    GroupId,
    lane::{Move, ReadBacklog, Section, Source},
};

use super::{reports::Reader, requests::Replica};
use crate::{Node, TransientError, failure_watch::FailureWatch};

/// A move is worth it once the log holds this many times its unsettled reports, and this many jobs'
/// worth besides. So moving adds at most a fraction to the writes, and a plain backlog never moves.
const PINNED_RATIO: u64 = 4;
const PINNED_JOBS: u64 = 128;

pub(crate) async fn tidy_lane(node: Arc<Node>, lane: GroupId) {
    let mut watch = FailureWatch::new(&node, format!("move the stuck reports of {lane}"));
    loop {
        let moved = watch.note(move_oldest(&node, lane).await).unwrap_or(false);
        if !moved {
            tokio::time::sleep(node.settings.paced(Duration::from_secs(2))).await;
        }
    }
}

async fn move_oldest(node: &Node, lane: GroupId) -> Result<bool, TransientError> {
    let backlog = node.read_stale(lane, &ReadBacklog).await?;
    let allowed = PINNED_RATIO * backlog.bytes + PINNED_JOBS * node.settings.job_bytes();
    if backlog.pinned_bytes <= allowed {
        return Ok(false);
    }
    let Some(source) = node.oldest_in(lane, &backlog).await? else { return Ok(false) };
    let (task, stretches) = match &source {
        Source::Run(task, stretch) => (*task, vec![stretch.clone()]),
        Source::Job(id) => match node.open_job(Replica::Local, lane, *id).await? {
            Some(job) => (job.task, job.stretches),
            None => return Ok(false),
        },
    };
    let (mut sections, mut body) = (Vec::new(), Vec::new());
    for stored in Reader::new(lane).load(node, task, &stretches).await?.0 {
        let section = Section { queue: stored.key, count: stored.count, bytes: stored.reports.len() as u32 };
        sections.push((stored.origin, section));
        body.extend_from_slice(&stored.reports);
    }
    node.move_reports(lane, Move { source, sections }, body.into()).await
}
