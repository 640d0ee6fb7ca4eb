//! Which jobs go into bundles, and into which. There is no I/O here.

use std::collections::VecDeque;

use dap::{Bucket, JobId};
use state::{
    BucketState, TaskKey,
    control::Phase,
    lane::{Job, Stretch},
};

use super::reading::NOTED_BYTES;
use crate::{
    core::metadata::{KnownTask, MetadataCache},
    leader::aggregation::{delivery::GATED_ENCODING, held::latest_bucket, job_size::LONG_REPORT_BYTES},
    limits::verify::weight,
    wire::bundle::MAX_JOBS,
};

/// A task with more [short](is_short) reports than this in one span is busy, and worth jobs of its own.
const BUSY_REPORTS: u64 = 512;
/// So is one with this much of [long](LONG_REPORT_BYTES) reports, whose jobs must be larger than a load.
const BUSY_BYTES: u64 = 512 << 10;
/// A task stays busy while its own jobs have this many short reports, or long ones.
const OWN_JOB_REPORTS: u64 = 64;
/// A load is full at this charge,
const FULL_BYTES: u64 = 2 << 20;
/// or at the memory for jobs divided by this.
const LEAST_LOADS: u64 = 16;
/// About what a job takes in memory besides its reports.
const JOB_BYTES: u64 = 1 << 10;

/// One task's part of a load.
pub(super) struct Parcel {
    pub task: TaskKey,
    pub stretches: Vec<Stretch>,
    /// The job, if an earlier shipment has made it.
    pub open: Option<Box<(JobId, Job)>>,
}

/// What one shipment takes to one partner.
#[derive(Default)]
pub(super) struct Load {
    pub parcels: Vec<Parcel>,
    /// What it counts for in the memory for jobs.
    pub charge: u64,
}

/// Whether nothing is known to be wrong with a task, and its Helper takes bundles.
pub(crate) fn may_bundle(task: &KnownTask) -> bool {
    let KnownTask { standing, handshake, .. } = task;
    task.partner_key.has_agreement()
        && task.partner.is_splitsum()
        && !task.dap().is_leader_selected()
        && (standing.phase == Phase::Fixed || standing.phase == Phase::Unused && !standing.is_disputed)
        && !(standing.is_paused || handshake.awaits_helper || handshake.helper_differs)
}

/// Whether reports of `bucket` can still count, and need not be held.
pub(super) fn may_count(cache: &MetadataCache, task: &KnownTask, bucket: Bucket) -> bool {
    !task.precedes_start(bucket)
        && task.closed.state(bucket) != BucketState::Expired
        && cache.metadata.watermark < Some(task.settings.remembers_until(bucket))
}

/// Whether so many reports are short. Longer ones stay in sweeps however many they are: few share an entry with their own task's,
/// so jobs of their own would read every entry again.
fn is_short(count: u64, bytes: u64) -> bool {
    bytes < count * NOTED_BYTES as u64
}

/// Whether a task with so many reports in one span is busy.
fn is_busy(count: u64, bytes: u64) -> bool {
    count > BUSY_REPORTS && is_short(count, bytes) || bytes >= LONG_REPORT_BYTES * count && bytes > BUSY_BYTES
}

/// Whether a job of this size shows that its task is still busy.
pub(crate) fn is_worth_own_job(count: u64, bytes: u64) -> bool {
    count >= OWN_JOB_REPORTS && is_short(count, bytes) || bytes >= LONG_REPORT_BYTES * count.max(2)
}

fn weight_of(Stretch { run, .. }: &Stretch) -> u64 {
    weight(run.count.into(), run.bytes)
}

/// Makes loads of one partner's parcels, the oldest first, for a node with this much memory for jobs.
pub(super) fn pack(parcels: Vec<Parcel>, memory_bytes: u64) -> VecDeque<Load> {
    let full_bytes = FULL_BYTES.min(memory_bytes / LEAST_LOADS);
    let mut jobs = Vec::from_iter(parcels.into_iter().flat_map(|parcel| parcel.into_jobs(full_bytes)));
    jobs.sort_by_key(|job| job.stretches[0].run.first);
    let mut loads = VecDeque::<Load>::new();
    for job in jobs {
        if loads.back().is_none_or(|last| last.charge >= full_bytes || last.parcels.len() >= MAX_JOBS) {
            loads.push_back(Load::default());
        }
        let load = loads.back_mut().expect("it has just been seen to");
        load.charge += job.stretches.iter().map(weight_of).sum::<u64>() + JOB_BYTES;
        load.parcels.push(job);
    }
    loads
}

impl Parcel {
    /// Whether it may go in a bundle. If not, its task must be attended.
    pub(super) fn is_usual(&self, cache: &MetadataCache) -> bool {
        let Some(task) = cache.task_by_key(self.task).filter(|task| may_bundle(task)) else { return false };
        let runs = || self.stretches.iter().map(|it| it.run);
        let is_plain =
            |job: &Job| job.encoding == GATED_ENCODING && job.retry_at.is_none() && !job.is_refused;
        !is_busy(runs().map(|it| u64::from(it.count)).sum(), runs().map(|it| it.bytes).sum())
            && self.stretches.iter().all(|it| may_count(cache, task, latest_bucket(it)))
            && self.open.as_deref().is_none_or(|(_, job)| is_plain(job))
    }

    /// Cuts new runs into parcels that each end with the run that would fill a load.
    fn into_jobs(self, full_bytes: u64) -> Vec<Self> {
        if self.open.is_some() {
            return vec![self];
        }
        let (mut jobs, mut room) = (Vec::new(), 0);
        for stretch in self.stretches {
            if room == 0 {
                jobs.push(Self { task: self.task, stretches: Vec::new(), open: None });
                room = full_bytes;
            }
            room = room.saturating_sub(weight_of(&stretch));
            jobs.last_mut().expect("it has just been seen to").stretches.push(stretch);
        }
        jobs
    }
}
