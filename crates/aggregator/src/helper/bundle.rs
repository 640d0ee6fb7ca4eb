//! Answers a [bundle](crate::wire::bundle), after the checks that each of its jobs would meet by itself.

use std::sync::Arc;

use futures::future::join_all;
use state::control::PartnerKey;

use super::{Helper, JobReader, JobResponse};
use crate::{
    core::metadata::{KnownTask, MetadataCache},
    error::{RequestError, TransientError},
    wire::bundle::{Answers, Bundle, BundledJob, JobAnswer},
};

impl Helper {
    pub(super) async fn answer_bundle(
        &self,
        partner: PartnerKey,
        Bundle { time, jobs }: Bundle,
    ) -> Result<Answers, RequestError> {
        let knows_all = |cache: &MetadataCache| jobs.iter().all(|job| cache.task(&job.task).is_some());
        let cache = self.core.cache_with(|cache| cache.is_ready && knows_all(cache)).await?;
        cache.shards()?;
        let tasks = join_all(jobs.iter().map(|job| self.task_of(&cache, partner, job))).await;
        let taken = tasks.iter().zip(jobs).filter_map(|(task, job)| {
            let task = task.as_ref().ok()?;
            Some((task.clone(), job.id, JobReader::new(task).finish(job.body)))
        });
        let terms = cache.metadata.partners.get(&partner).ok_or(TransientError::Starting)?;
        let mut responses =
            self.aggregation_jobs.initialize_all((partner, terms), taken.collect()).await?.into_iter();
        let answer = |task: Result<_, JobAnswer>| match task.map(|_| responses.next()) {
            Err(answer) => answer,
            Ok(Some(Ok(JobResponse { body, not_started_before, .. }))) => {
                JobAnswer::Verdicts { body: body.into(), not_started_before }
            }
            Ok(Some(Err(RequestError::Transient(_)))) => JobAnswer::Later,
            Ok(_) => JobAnswer::Refused,
        };
        Ok(Answers { jobs: tasks.into_iter().map(answer).collect(), time: self.core.time_for_job(time) })
    }

    /// Another partner's task gets the same answer as one that does not exist.
    async fn task_of(
        &self,
        cache: &MetadataCache,
        partner: PartnerKey,
        job: &BundledJob,
    ) -> Result<Arc<KnownTask>, JobAnswer> {
        let is_meant = |task: &&Arc<KnownTask>| {
            task.partner_key == partner && task.verifier.fingerprint() == job.fingerprint
        };
        let task = cache.task(&job.task).filter(is_meant).ok_or(JobAnswer::Refused)?;
        self.check_named_generations(task, Some(job.generations), job.successor, None)
            .await
            .map_err(|_| JobAnswer::Later)?;
        self.task_for(task, job.successor, None).await.map_err(|_| JobAnswer::Later)
    }
}
