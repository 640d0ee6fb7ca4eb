//! The call that says what each task has used in a range of time.

use admin::api;
use dap::{Bucket, Interval, Role, Shape, Time};
use futures::future::try_join_all;
use state::{
    GroupId, TaskKey,
    aggregates::Counts,
    usage::{CountResults, ReadUsage},
};

use super::{Outcome, Session};

/// How many tasks one reply is about. No group stops for long to add up that many.
const PAGE: usize = 500;

impl Session<'_> {
    pub(super) async fn usage(&self, call: api::ReadUsage) -> Outcome<Vec<api::TaskUsage>> {
        self.require_fresh()?;
        let metadata = &self.cache.metadata;
        let wanted = call.partner.map(|name| self.partner(&name)).transpose()?;
        let later = metadata.tasks.range(TaskKey(call.after.saturating_add(1))..);
        let tasks = later.filter(|(_, record)| wanted.is_none_or(|(partner, _)| record.partner == partner));
        let tasks = Vec::from_iter(tasks.filter(|(_, record)| self.sees(record.partner)).take(PAGE));
        let intervals = Vec::from_iter(tasks.iter().map(|&(&key, record)| {
            let edge = |Time(secs)| Bucket(secs.div_ceil(record.settings.task.time_precision_secs));
            (key, Interval { start: edge(call.from), end: edge(call.to.max(call.from)) })
        }));
        let leads = self.cache.role() == Role::Leader;
        let groups =
            if leads { metadata.placement.lanes().collect() } else { metadata.placement.shards.clone() };
        let (of_counts, of_results) = (ReadUsage(intervals.clone()), CountResults(intervals));
        let parts = try_join_all(groups.into_iter().map(|group| self.node.read(group, &of_counts)));
        let (parts, results) = tokio::try_join!(parts, self.node.read(GroupId::CONTROL, &of_results))?;
        let rows = tasks.into_iter().zip(results).enumerate().map(|(at, ((key, record), batches))| {
            let (task, mut counts) = (&record.settings.task, Counts::default());
            parts.iter().for_each(|part| counts.add(&part[at]));
            if leads {
                counts.stored -= std::mem::take(&mut counts.duplicate);
            }
            let report_bytes = Shape::new(task.draft, &task.vdaf).map_or(0, |shape| shape.report_bytes());
            api::TaskUsage {
                number: key.0,
                partner: metadata.partner_title(record),
                task: task.name.clone(),
                usage: api::Usage {
                    reports: counts.stored,
                    rejected: counts.rejected.values().sum::<u64>() + counts.duplicate,
                    bytes: counts.stored * report_bytes as u64,
                    batches,
                },
            }
        });
        Ok(rows.collect())
    }
}
