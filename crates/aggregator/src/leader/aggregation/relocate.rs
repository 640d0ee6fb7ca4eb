//! Log compaction for a lane: copies stuck reports to the end of the log.
//!
//! The log is deleted only from its start, so a few pending reports there would keep all the finished ones after
//! them on disk.

use std::{sync::Arc, time::Duration};

use state::{
    GroupId,
    lane::{Move, ReadBacklog, Section, Source},
};

use super::{
    attempt::JobContext,
    lane_client::{LaneClient, Replica},
    log_reader::LogReader,
};
use crate::{core::Core, error::TransientError, failure_watch::FailureWatch};

/// How often the log is looked at while nothing needs moving.
const CHECK_EVERY: Duration = Duration::from_secs(2);
/// A move is worth it once the log holds this many times the bytes of its pending reports, and [`PINNED_JOBS`]
/// besides. So moving adds at most a fraction to the writes, and a plain backlog never moves.
const PINNED_RATIO: u64 = 4;
/// The slack that the log may always have, in jobs of the usual size.
const PINNED_JOBS: u64 = 128;

/// Keeps the lane's log compact. It runs on the lane's leader.
pub(crate) async fn relocate_stuck_reports(context: Arc<JobContext>, lane: GroupId) {
    let JobContext { core, lanes, .. } = &*context;
    let mut watch = FailureWatch::new(core, format!("move the stuck reports of {lane}"));
    loop {
        let moved = watch.note(move_oldest(core, lanes, lane).await).unwrap_or(false);
        if !moved {
            tokio::time::sleep(core.settings.paced(CHECK_EVERY)).await;
        }
    }
}

/// Moves the run or job that lies furthest back, if that is worth it. Returns whether it did.
async fn move_oldest(core: &Core, lanes: &LaneClient, lane: GroupId) -> Result<bool, TransientError> {
    let backlog = core.read_stale(lane, &ReadBacklog).await?;
    let allowed = PINNED_RATIO * backlog.bytes + PINNED_JOBS * core.settings.job_bytes();
    if backlog.pinned_bytes <= allowed {
        return Ok(false);
    }
    let Some(source) = lanes.oldest_in(lane, &backlog).await? else { return Ok(false) };
    let (task, stretches) = match &source {
        Source::Run(task, stretch) => (*task, vec![stretch.clone()]),
        Source::Job(id) => match lanes.open_job(Replica::Local, lane, *id).await? {
            Some(job) => (job.task, job.stretches),
            None => return Ok(false),
        },
    };
    let mut sections = Vec::new();
    let mut body = Vec::new();
    for stored in LogReader::new(lane).load(core, task, &stretches).await?.0 {
        let section = Section { queue: stored.key, count: stored.count, bytes: stored.reports.len() as u32 };
        sections.push((stored.origin, section));
        body.extend_from_slice(&stored.reports);
    }
    lanes.move_reports(lane, Move { source, sections }, body.into()).await
}
