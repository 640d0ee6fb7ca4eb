//! The call that says what each task, deleted or not, has used in a range of time.

use admin::api;
use dap::{Bucket, Interval, Role, Time};
use futures::future::try_join_all;
use state::{
    Capability, GroupId, TaskKey,
    aggregates::Counts,
    usage::{CountResults, ReadSizes, ReadUsage, Sizes},
};

use super::{Outcome, Session};

/// How many tasks one reply is about. No group stops for long to add up that many.
const PAGE: usize = 2000;

impl Session<'_> {
    pub(super) async fn usage(&self, call: api::ReadUsage) -> Outcome<Vec<api::TaskUsage>> {
        self.require_fresh()?;
        let metadata = &self.cache.metadata;
        let wanted = call.partner.map(|name| self.partner(&name)).transpose()?;
        let later = metadata.tasks_ever_from(TaskKey(call.after.saturating_add(1)));
        let tasks = later.filter(|&(_, of)| self.sees(of) && wanted.is_none_or(|(partner, _)| of == partner));
        let tasks =
            Vec::from_iter(tasks.filter_map(|(key, _)| Some((key, metadata.label_of(key)?))).take(PAGE));
        let intervals = Vec::from_iter(tasks.iter().map(|&(key, ref label)| {
            let edge = |Time(secs)| Bucket(secs.div_ceil(label.time_precision_secs));
            (key, Interval { start: edge(call.from), end: edge(call.to.max(call.from)) })
        }));
        let leads = self.cache.role() == Role::Leader;
        let groups =
            if leads { metadata.placement.lanes().collect() } else { metadata.placement.shards.clone() };
        // Sizes are read first, so that the counts include each of their reports.
        let of_sizes = ReadSizes(intervals.clone());
        let measuring = groups.iter().filter(|_| metadata.format.has(Capability::Format8));
        let sizes = try_join_all(measuring.map(|&group| self.node.read(group, &of_sizes))).await?;
        let (of_counts, of_results) = (ReadUsage(intervals.clone()), CountResults(intervals));
        let parts = try_join_all(groups.into_iter().map(|group| self.node.read(group, &of_counts)));
        let (parts, results) = tokio::try_join!(parts, self.node.read(GroupId::CONTROL, &of_results))?;
        let rows = tasks.into_iter().zip(results).enumerate().map(|(at, ((key, label), batches))| {
            let mut counts = Counts::default();
            parts.iter().for_each(|part| counts.add(&part[at]));
            let sizes = sizes.iter().map(|part| part[at]).sum::<Sizes>();
            if leads {
                counts.stored -= std::mem::take(&mut counts.duplicate);
            }
            api::TaskUsage {
                number: key.0,
                partner: label.partner_title,
                task: label.name,
                usage: api::Usage {
                    reports: counts.stored,
                    rejected: counts.rejected.values().sum::<u64>() + counts.duplicate,
                    bytes: sizes.bill(counts.stored, label.report_bytes),
                    batches,
                    incomplete: Some(call.from) <= metadata.counts_lost_until(),
                },
            }
        });
        Ok(rows.collect())
    }
}
