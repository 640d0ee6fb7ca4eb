//! Warns of waiting reports that will soon be too old to count, whatever they wait for.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use dap::{Bucket, Time};
use futures::future::join_all;
use state::{GroupId, control::TaskSettings, lane::ReadOldestBuckets};

use crate::core::{Core, alarms::AlarmKind, metadata::KnownTask};

/// How often a lane is looked at.
const LOOK_EVERY: Duration = Duration::from_secs(60);
/// A report that has waited less than this may be on its way through, however old it was when it came.
const STUCK_AFTER_SECS: u64 = 300;
/// The warning begins when the age limit divided by this is left of it, or a day if that is less.
const PARTS_OF_AGE: u64 = 4;

/// The tasks that one lane has warned of. Its next leader warns again, if it still has cause.
struct Warnings {
    core: Arc<Core>,
    source: String,
    tasks: BTreeSet<String>,
}

impl Warnings {
    fn keep_only(&mut self, tasks: BTreeSet<String>) {
        for task in self.tasks.difference(&tasks) {
            self.core.alarms.clear_for(AlarmKind::ReportsHeld, Some(task), &self.source);
        }
        self.tasks = tasks;
    }
}

impl Drop for Warnings {
    fn drop(&mut self) {
        self.keep_only(BTreeSet::new());
    }
}

/// Keeps an alarm raised for each task whose reports in `lane` near their age limit. It runs on the lane's leader.
pub(super) async fn warn_of_deadlines(core: Arc<Core>, lane: GroupId) {
    let mut warnings =
        Warnings { core: core.clone(), source: format!("deadline in {lane}"), tasks: BTreeSet::new() };
    loop {
        core.rest(LOOK_EVERY).await;
        let Ok((cache, now)) = core.metadata_and_time() else { continue };
        let query = ReadOldestBuckets { waiting_since: now.minus(STUCK_AFTER_SECS) };
        let Ok(oldest) = core.read_stale(lane, &query).await else { continue };
        let deadline = |(key, bucket)| {
            Some((
                near_deadline(cache.task_by_key(key)?, bucket, now)?,
                cache.metadata.title_of(key)?.to_string(),
            ))
        };
        let near = Vec::from_iter(oldest.into_iter().filter_map(deadline));
        // The alarms of all tasks and lanes are shown as one, with the words of any of them.
        let others = cache.metadata.placement.lanes().filter(|&other| other != lane && !near.is_empty());
        let reads = Vec::from_iter(others.map(|other| core.read(other, &query)));
        let elsewhere = join_all(reads).await.into_iter().flatten().flatten().filter_map(deadline);
        let earliest = elsewhere.chain(near.iter().cloned()).min();
        let warned = near.iter().filter_map(|(_, title)| {
            let (Time(at), first) = earliest.as_ref()?;
            let minutes = at.saturating_sub(now.0) / 60;
            let detail = format!(
                "waiting reports are near max_report_age or past it, and the oldest may be dropped in {}h{:02}m, at {at} \
                 in Unix time, for {first}. Before then, end the outage or the pause that holds them up",
                minutes / 60,
                minutes % 60
            );
            core.alarms.raise_for(AlarmKind::ReportsHeld, Some(title), &warnings.source, detail);
            Some(title.clone())
        });
        warnings.keep_only(warned.collect());
    }
}

/// When the reports of `bucket` may be dropped, if that is near. Only a splitsum Helper is known to allow a day's grace.
fn near_deadline(task: &KnownTask, bucket: Bucket, now: Time) -> Option<Time> {
    let limit = task.takes_uploads_until(bucket);
    let age = limit.0.saturating_sub(task.dap().start_of(bucket.next()).0);
    let grace = if task.partner.is_splitsum() { TaskSettings::ID_GRACE_SECS } else { 0 };
    (now.plus(TaskSettings::ID_GRACE_SECS.min(age / PARTS_OF_AGE)) >= limit).then(|| limit.plus(grace))
}
