//! Writes off the reports that `recover` has left a lane without.
//!
//! A replica that catches up gets a snapshot, and the log from there on. The snapshot lists earlier reports, which later entries
//! finish or move. If the lane is forced to go on from that replica before it has those entries, no copy of the reports is left.
//! They would hold up their buckets, and keep all later log on disk, until they expired.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use dap::Bucket;
use state::{
    GroupId, TaskKey,
    lane::{Filter, ReadBacklogBytes, ReadPending, Run, Stamp, Stretch, Waiting, WriteOff},
};

use crate::{core::Core, error::TransientError, failure_watch::FailureWatch, leader::log_reader::LogReader};

/// How often a lane tries again, as while a job awaits its operator.
const RETRY_EVERY: Duration = Duration::from_secs(2);

/// Runs on the lane's leader, until the log has all that the lane lists. Only another recovery, and so another leader, can
/// change that.
pub(crate) async fn write_off_missing(core: Arc<Core>, lane: GroupId) {
    let mut watch = FailureWatch::new(&core, format!("write off the reports that {lane} has lost"));
    while watch.note(write_off_all(&core, lane).await) != Some(true) {
        core.rest(RETRY_EVERY).await;
    }
}

/// Returns whether nothing is left to do.
async fn write_off_all(core: &Core, lane: GroupId) -> Result<bool, TransientError> {
    match core.env.groups.recoveries(lane, RETRY_EVERY).await {
        Some(0) => return Ok(true),
        Some(_) => {}
        None => return Ok(false),
    }
    // This is read first, since entries that are deleted later were needed by nothing.
    let start = core.env.groups.log_start(lane);
    let mut is_done = true;
    for task in core.read(lane, &ReadBacklogBytes).await?.into_keys() {
        if let Some(command) = find_missing(core, lane, task, start).await? {
            let is_applied = core.propose(lane, &command).await?;
            if is_applied {
                let reports: u64 = command.counts.values().sum();
                tracing::warn!(%lane, reports, "reports that `recover` has lost are counted as dropped");
            }
            is_done &= is_applied;
        } else {
            let (waiting, _) = core.read_stale(lane, &ReadPending(task)).await?;
            is_done &= !waiting.iter().any(|one| first_of(one) < start);
        }
    }
    Ok(is_done)
}

fn first_of(one: &Waiting) -> u64 {
    match one {
        Waiting::Run(stretch) => stretch.run.first,
        Waiting::Job(job) => job.first(),
    }
}

/// What the task lacks before `start`, unless that is nothing or must wait. A run of late reports does not say how many it has of
/// each bucket, so the missing ones are those that are pending and not found.
async fn find_missing(
    core: &Core,
    lane: GroupId,
    task: TaskKey,
    start: u64,
) -> Result<Option<WriteOff>, TransientError> {
    let (waiting, mut counts) = core.read_stale(lane, &ReadPending(task)).await?;
    let must_wait =
        |one: &Waiting| matches!(one, Waiting::Job(job) if job.first() < start && job.is_in_doubt());
    if !waiting.iter().any(|one| first_of(one) < start) || waiting.iter().any(must_wait) {
        return Ok(None);
    }
    let (reader, mut runs) = (LogReader::new(lane), Vec::new());
    for one in waiting {
        match one {
            Waiting::Job(job) if job.first() < start => {}
            Waiting::Job(job) => {
                let buckets = Vec::from_iter(reader.load(core, task, &job.stretches).await?.buckets());
                job.members().for_each(|at| spare(&mut counts, buckets[at as usize], 1));
            }
            Waiting::Run(Stretch { run, filter: Filter::Bucket { bucket, .. }, .. })
                if run.first >= start =>
            {
                spare(&mut counts, bucket, run.count);
            }
            Waiting::Run(stretch @ Stretch { run, .. }) => {
                let left =
                    reader.load_from(core, task, &stretch, start).await.map_err(TransientError::local)?;
                left.iter().for_each(|section| spare(&mut counts, section.key.bucket, section.count));
                let count = run.count - left.iter().map(|section| section.count).sum::<u32>();
                let bytes = run.bytes - left.iter().map(|section| section.reports.len() as u64).sum::<u64>();
                if run.first < start {
                    let until = Stamp { written: run.since.written + bytes, ..run.since };
                    let run = Run { last: run.last.min(start - 1), count, bytes, until, ..run };
                    runs.push(Stretch { run, ..stretch });
                }
            }
        }
    }
    counts.retain(|_, count| *count > 0);
    Ok(Some(WriteOff { task, start, runs, counts }))
}

fn spare(missing: &mut BTreeMap<Bucket, u64>, bucket: Bucket, found: u32) {
    missing.entry(bucket).and_modify(|count| *count = count.saturating_sub(found.into()));
}
