//! The call that lists the batches which this operator has released. Their rows outlast results and tasks, so it can miss none.

use admin::{api, setup::collector_fingerprint};
use dap::{Bucket, Interval, Time};
use state::{
    GroupId, TaskKey,
    control::{ListResults, ReadEarlierCollectors},
};

use super::{Outcome, Session};

impl Session<'_> {
    pub(super) async fn releases(&self, call: api::ListReleases) -> Outcome<api::Releases> {
        self.require_fresh()?;
        let partner = call.partner.map(|name| self.partner(&name)).transpose()?;
        let task = call.task.map(|word| self.task(&word)).transpose()?;
        let is_wanted = |key, of| {
            self.sees(of)
                && partner.is_none_or(|(wanted, _)| of == wanted)
                && task.is_none_or(|(wanted, _)| key == wanted)
        };
        let from = call.after.map_or(TaskKey(0), |(task, _)| task);
        let Some((first, _)) =
            self.cache.metadata.tasks_ever_from(from).find(|&(key, of)| is_wanted(key, of))
        else {
            return Ok(api::Releases::default());
        };
        let after = call.after.max(Some((first, Interval { start: Bucket(0), end: Bucket(0) })));
        let results = self.node.read(GroupId::CONTROL, &ListResults { after, with_bodies: false }).await?;
        // In this order, so that a key which is replaced meanwhile is among the earlier ones.
        let cache = self.node.refresh().await?;
        let earlier = self.node.read(GroupId::CONTROL, &ReadEarlierCollectors).await?;
        let releases = results.iter().filter_map(|(key, result)| {
            let label = cache.metadata.label_of(*key).filter(|label| is_wanted(*key, label.partner))?;
            let (batch, time) =
                (result.request.batch, |Bucket(at)| Time(at.saturating_mul(label.time_precision_secs)));
            let replaced = earlier.get(key).into_iter().flatten().find(|it| it.until.any_collected(batch));
            let edge = |bucket: Bucket| bucket.batch().is_none().then(|| time(bucket));
            Some(api::Release {
                partner: label.partner_title,
                task: label.name,
                task_id: label.id,
                batch: batch.start.batch(),
                start: edge(batch.start),
                end: edge(batch.end),
                count: result.request.count,
                epsilon: label.epsilon,
                collector_key: collector_fingerprint(replaced.map_or(&label.collector, |it| &it.key)),
            })
        });
        let next = results.last().map(|(task, result)| (*task, result.request.batch));
        Ok(api::Releases { releases: releases.collect(), next })
    }
}
