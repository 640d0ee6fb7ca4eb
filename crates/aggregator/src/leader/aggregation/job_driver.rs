//! The aggregation job driver: one attempt at one job, from claiming its reports to finishing it.
//!
//! An attempt can stop anywhere, and another can follow on any node. Nothing is sent before the job is created in
//! the lane, and from then on its request follows from the stored job alone. So the Helper sees the same bytes
//! however often the job is sent.

use std::sync::Arc;

use dap::Report;
use state::{
    lane::{CreateJob, Resend, Stretch},
    shard::{Claim, Claimed, Expiry},
};

use super::{
    attempt::{Attempt, Failure},
    dates::Hold,
    delivery::deliver,
    log_reader::{LogReader, Reports},
    preflight::Preflight,
    prepare::{LoadedJob, PreparedJob, Verdicts},
    retry::RetryPolicy,
};
use crate::{
    core::metadata::{KnownTask, MetadataCache},
    error::TransientError,
    ledger::jobs_answered,
    limits::memory::Permit,
};

/// The version of [`PreparedJob::new`]. A job must be resent by the version that it was created for.
const ENCODING: u8 = 1;

/// Takes one [`Attempt`] through its steps.
pub(super) struct JobDriver {
    pub attempt: Attempt,
    pub reader: Arc<LogReader>,
    /// Work that is handed to another thread holds this too, since it outlives a cancelled attempt.
    pub memory: Arc<Permit>,
}

impl JobDriver {
    /// Creates a job from the runs in `stretches` or, given none, takes up the open one. Then it sends the job, and
    /// finishes it.
    pub(super) async fn run(&self, stretches: Option<Vec<Stretch>>) -> Result<(), Failure> {
        let Attempt { ref core, ref context, lane, id, .. } = self.attempt;
        let task = core.task(self.attempt.task).await?;
        let mut preflight = Preflight::test_helper(&self.attempt, &task).await?;
        // Whether the lane has counted the send that this attempt may make.
        let (loaded, is_counted) = match stretches {
            Some(stretches) => {
                let reports = self.reader.load(core, task.key, &stretches).await?;
                let timestamps = reports.decode(task.dap()).into_iter().map(|report| report.metadata.time);
                preflight.test_dates(timestamps, |bucket| Hold::of_runs(&stretches, bucket)).await?;
                let expects_send = preflight.expects_send(&stretches).await?;
                (self.create(&task, stretches, reports, expects_send).await?, expects_send)
            }
            None => (self.reopen(&task, &mut preflight).await?, false),
        };
        let Some(loaded) = loaded else { return Ok(()) };
        if !preflight.may_send(&loaded.job, is_counted).await? {
            return Ok(());
        }
        let was_invalid = loaded.job.was_called_invalid();
        let retries = RetryPolicy::new(core, &loaded.cache, &task, &loaded.job)?;
        let prepare = {
            let task = task.clone();

            let memory = self.memory.clone();
            move || PreparedJob::new(&task, id, &loaded, retries, memory)
        };
        let permit = context.verify_limiter.acquire(self.attempt.task).await;
        let prepared = permit.run(core, prepare).await;
        if prepared.sent.is_empty() {
            if let Some(urls) = prepared.urls_of_clients.clone() {
                self.hold_for_repair(&task, urls, is_counted).await?;
            }
            return self.attempt.finish(prepared.outcome(id, Verdicts::default(), false)).await;
        }
        if !is_counted && !core.propose(lane, &Resend(id)).await? {
            return Ok(());
        }
        deliver(&self.attempt, &task, prepared, was_invalid).await
    }

    /// Claims the IDs of the reports in `stretches`, and creates the job in the lane. It is `None` if the lane
    /// declines, as when another driver has taken the reports.
    async fn create(
        &self,
        task: &KnownTask,
        stretches: Vec<Stretch>,
        reports: Reports,
        expects_send: bool,
    ) -> Result<Option<LoadedJob>, TransientError> {
        let Attempt { ref context, lane, id, .. } = self.attempt;
        let decoded = reports.decode(task.dap());
        let cache = self.cache_for(&decoded).await?;
        let copies = reports.0.iter().flat_map(|section| {
            let first = cache.hasher.copy(lane, section.origin);
            let expiry = Expiry::at(task.settings.remembers_until(section.key.bucket));
            (0..section.count).map(move |position| (first.wrapping_add(position.into()), expiry))
        });
        let keys = decoded.iter().map(|report| cache.hasher.report(task.key, report.metadata.id));
        let claims = keys.zip(copies).map(|(key, (owner, expiry))| Claim { key, owner, expiry }).collect();
        drop(decoded);
        let outcomes = (0..).zip(reports.buckets()).zip(context.claims.claim(task, claims).await?);
        let lost = outcomes.filter(|(_, claimed)| *claimed != Claimed::Won);
        let lost = lost.map(|((position, bucket), claimed)| (position, bucket, claimed)).collect();
        let command = CreateJob { id, task: task.key, stretches, lost, encoding: ENCODING };
        let job = context.lanes.create_job(lane, &command, expects_send).await?;
        Ok(job.map(|job| LoadedJob { job, reports, cache }))
    }

    /// Loads a job that an earlier attempt created, unless it is no longer open.
    async fn reopen(
        &self,
        task: &KnownTask,
        preflight: &mut Preflight<'_>,
    ) -> Result<Option<LoadedJob>, Failure> {
        // A job that was split or finished elsewhere must not be sent from a replica that is behind.
        let Some(job) = self.attempt.open_job().await? else { return Ok(None) };
        if job.encoding != ENCODING {
            return Err(TransientError::local("a newer version of splitsum created this job").into());
        }
        let reports = self.reader.load(&self.attempt.core, job.task, &job.stretches).await?;
        let decoded = reports.decode(task.dap());
        let timestamps = job.members().map(|position| decoded[position as usize].metadata.time);
        preflight.test_dates(timestamps, |_| Hold::Job(self.attempt.id)).await?;
        let cache = self.cache_for(&decoded).await?;
        Ok(Some(LoadedJob { job, reports, cache }))
    }

    /// Fails, and so keeps a job that the Leader cannot decrypt, if the task can still be repaired to suit `urls`.
    async fn hold_for_repair(&self, task: &KnownTask, urls: String, is_counted: bool) -> Result<(), Failure> {
        let is_in_use = jobs_answered(&self.attempt.core, task.key).await? > 0;
        // The job that was answered may have followed a repair, which this attempt began too early to know of.
        let is_repaired = is_in_use && self.attempt.core.is_repaired(task).await?;
        if is_in_use && !is_repaired {
            return Ok(());
        }
        if is_counted {
            self.attempt.note_refusal(false).await?;
        }
        if is_repaired {
            return Err(TransientError::Busy("the task has just been repaired").into());
        }
        let failure = Failure::Mistyped(urls);
        self.attempt.raise_alarm(task, &failure);
        Err(failure)
    }

    async fn cache_for(&self, reports: &[Report<'_>]) -> Result<Arc<MetadataCache>, TransientError> {
        self.attempt.core.cache_for_keys(reports.iter().map(|report| report.leader_share.config_id)).await
    }
}
