//! The call that lists the batches which this operator has released. It reads the stored results, so it can miss none.

use admin::{api, setup::collector_fingerprint};
use dap::{Bucket, Interval};
use state::{
    GroupId, TaskKey,
    control::{ReadEarlierCollectors, TaskRecord},
};

use super::{Outcome, Session};

impl Session<'_> {
    pub(super) async fn releases(&self, call: api::ListReleases) -> Outcome<api::Releases> {
        self.require_fresh()?;
        let partner = call.partner.map(|name| self.partner(&name)).transpose()?;
        let task = call.task.map(|word| self.task(&word)).transpose()?;
        let is_wanted = |key, record: &TaskRecord| {
            self.sees(record.partner)
                && partner.is_none_or(|(wanted, _)| record.partner == wanted)
                && task.is_none_or(|(wanted, _)| key == wanted)
        };
        let mut later = self.cache.metadata.tasks.range(call.after.map_or(TaskKey(0), |(task, _)| task)..);
        let Some((&first, _)) = later.find(|&(&key, record)| is_wanted(key, record)) else {
            return Ok(api::Releases::default());
        };
        let after = call.after.max(Some((first, Interval { start: Bucket(0), end: Bucket(0) })));
        let results = aggregator::backups::read_results(self.node, after).await?;
        // In this order, so that a key which is replaced meanwhile is among the earlier ones.
        let cache = self.node.refresh().await?;
        let earlier = self.node.read(GroupId::CONTROL, &ReadEarlierCollectors).await?;
        let releases = results.iter().filter_map(|(key, result)| {
            let record = cache.metadata.tasks.get(key).filter(|record| is_wanted(*key, record))?;
            let (task, batch) = (&record.settings.task, result.request.batch);
            let replaced = earlier.get(key).into_iter().flatten().find(|it| it.until.any_collected(batch));
            Some(api::Release {
                partner: cache.metadata.partner_title(record),
                task: task.name.clone(),
                task_id: task.id,
                start: task.start_of(batch.start),
                end: task.start_of(batch.end),
                count: result.request.count,
                epsilon: task.options.privacy.map(|privacy| privacy.epsilon),
                collector_key: collector_fingerprint(
                    replaced.map_or(&record.settings.collector, |it| &it.key),
                ),
            })
        });
        let next = results.last().map(|(task, result)| (*task, result.request.batch));
        Ok(api::Releases { releases: releases.collect(), next })
    }
}
