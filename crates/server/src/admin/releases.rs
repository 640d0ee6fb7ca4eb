//! The call that lists the batches which this operator has released. Their rows outlast results and tasks, so it can miss none.

use std::collections::BTreeSet;

use admin::{
    api,
    setup::{collector_fingerprint, task_name},
};
use dap::{Bucket, Interval, Time};
use state::{
    GroupId, TaskKey,
    control::{ListResults, ReadEarlierCollectors, TaskLabel},
};

use super::{Outcome, Session};

/// Comes before each of a task's batches.
const BEFORE_ALL: Interval = Interval { start: Bucket(0), end: Bucket(0) };

impl Session<'_> {
    /// The tasks that `word` means, and the deleted ones that it has meant.
    fn tasks_ever_called(&self, word: &str) -> Outcome<BTreeSet<TaskKey>> {
        let means = task_name::word_test(word);
        let fits = |it: &TaskLabel| self.sees(it.partner) && means(it.id, &it.name, Some(&it.partner_title));
        let deleted = self.cache.metadata.deleted.iter().filter(|(_, it)| fits(&it.label));
        let mut keys = BTreeSet::from_iter(deleted.map(|(&key, _)| key));
        keys.extend(self.tasks_meant(word)?.into_iter().map(|(key, _)| key));
        if keys.is_empty() { Err(self.unknown_task(word)) } else { Ok(keys) }
    }

    pub(super) async fn releases(&self, call: api::ListReleases) -> Outcome<api::Releases> {
        self.require_fresh()?;
        let partner = call.partner.map(|name| self.partner(&name)).transpose()?;
        let tasks = call.task.map(|word| self.tasks_ever_called(&word)).transpose()?;
        let is_wanted = |key, of| {
            self.sees(of)
                && partner.is_none_or(|(wanted, _)| of == wanted)
                && tasks.as_ref().is_none_or(|wanted| wanted.contains(&key))
        };
        let from = call.after.map_or(TaskKey(0), |(task, _)| task);
        let Some((first, _)) =
            self.cache.metadata.tasks_ever_from(from).find(|&(key, of)| is_wanted(key, of))
        else {
            return Ok(api::Releases::default());
        };
        let after = call.after.max(Some((first, BEFORE_ALL)));
        let results = self.node.read(GroupId::CONTROL, &ListResults { after, with_bodies: false }).await?;
        // In this order, so that a key which is replaced meanwhile is among the earlier ones.
        let cache = self.node.refresh().await?;
        let earlier = self.node.read(GroupId::CONTROL, &ReadEarlierCollectors).await?;
        let releases = results.iter().filter_map(|(key, result)| {
            let label = cache.metadata.label_of(*key).filter(|label| is_wanted(*key, label.partner))?;
            let (batch, time) =
                (result.request.batch, |Bucket(at)| Time(at.saturating_mul(label.time_precision_secs)));
            let replaced = earlier.get(key).into_iter().flatten().find(|it| it.until.may_be_collected(batch));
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
        // The last row may be another partner's, of which the caller must learn nothing.
        let next = results.last().and_then(|(last, result)| {
            let (key, _) = cache.metadata.tasks_ever_from(*last).find(|&(key, of)| is_wanted(key, of))?;
            Some((key, if key == *last { result.request.batch } else { BEFORE_ALL }))
        });
        Ok(api::Releases { releases: releases.collect(), next })
    }
}
