//! Which jobs go into bundles, and into which. There is no I/O here.

use std::collections::{BTreeMap, VecDeque};

use dap::JobId;
use state::{
    BucketState, TaskKey,
    control::{PartnerKey, Phase},
    lane::{Job, SpanPage, Stretch},
};

use super::{reading::Note, timing::wait_factor};
use crate::{
    core::metadata::{KnownTask, MetadataCache},
    leader::aggregation::{delivery::GATED_ENCODING, held::latest_bucket, job_size::LONG_REPORT_BYTES},
    limits::verify::weight,
    wire::bundle::MAX_JOBS,
};

/// A task with more reports than this in one span is busy, and worth jobs of its own. It [grows](is_busy) with their length.
const BUSY_REPORTS: u64 = 512;
/// So is one with this much of [long](LONG_REPORT_BYTES) reports, whose jobs must be larger than a load.
const BUSY_BYTES: u64 = 512 << 10;
/// A task stays busy while its own jobs have this many reports, or long ones.
const OWN_JOB_REPORTS: u64 = 64;
/// A load is full at this charge.
const FULL_BYTES: u64 = 2 << 20;
/// About what a job takes in memory besides its reports.
const JOB_BYTES: u64 = 1 << 10;

/// One task's part of a load.
pub(super) struct Parcel {
    pub task: TaskKey,
    pub stretches: Vec<Stretch>,
    /// The job, if an earlier shipment has made it.
    pub open: Option<Box<(JobId, Job)>>,
    /// What earlier readings have seen of its sections.
    pub notes: Vec<Note>,
}

/// What one shipment takes to one partner.
#[derive(Default)]
pub(super) struct Load {
    pub parcels: Vec<Parcel>,
    /// What it counts for in the memory for jobs.
    pub charge: u64,
}

/// Each partner's loads, of which it has at least one.
#[derive(Default)]
pub(super) struct Loads(pub BTreeMap<PartnerKey, VecDeque<Load>>);

/// Whether nothing is known to be wrong with a task, and its Helper takes bundles.
pub(crate) fn may_bundle(task: &KnownTask) -> bool {
    let KnownTask { standing, handshake, .. } = task;
    task.partner_key.has_agreement()
        && task.partner.is_splitsum()
        && !task.dap().is_leader_selected()
        && (standing.phase == Phase::Fixed || standing.phase == Phase::Unused && !standing.is_disputed)
        && !(standing.is_paused || handshake.awaits_helper || handshake.helper_differs)
}

/// Whether a task with so many reports in one span is busy. What a job costs besides its reports grows with their length, so they
/// wait longer. And a task's own jobs read its entries once more, and keep memory from sweeps, so longer ones must also come faster.
fn is_busy(count: u64, bytes: u64) -> bool {
    let report_bytes = bytes / count.max(1);
    count > BUSY_REPORTS * wait_factor(report_bytes).pow(2)
        || report_bytes >= LONG_REPORT_BYTES && bytes > BUSY_BYTES
}

/// Whether a job of this size shows that its task is still busy.
pub(crate) fn is_worth_own_job(count: u64, bytes: u64) -> bool {
    count >= OWN_JOB_REPORTS || bytes >= LONG_REPORT_BYTES * count.max(2)
}

fn weight_of(Stretch { run, .. }: &Stretch) -> u64 {
    weight(run.count.into(), run.bytes)
}

impl Loads {
    /// Adds the runs and jobs of a page. Returns the tasks that must be attended instead.
    pub(super) fn pack(
        &mut self,
        cache: &MetadataCache,
        SpanPage { jobs, runs, .. }: SpanPage,
    ) -> Vec<TaskKey> {
        let open = jobs.into_iter().map(|(id, job)| Parcel {
            task: job.task,
            stretches: job.stretches.clone(),
            open: Some((id, job).into()),
            notes: Vec::new(),
        });
        let new = runs.into_iter().map(|(task, stretches)| Parcel {
            task,
            stretches,
            open: None,
            notes: Vec::new(),
        });
        let parcels = open.chain(new).filter(|parcel| !parcel.stretches.is_empty());
        parcels.filter_map(|parcel| self.add(cache, parcel).err()).collect()
    }

    fn add(&mut self, cache: &MetadataCache, parcel: Parcel) -> Result<(), TaskKey> {
        let task = cache.task_by_key(parcel.task).filter(|task| may_bundle(task)).ok_or(parcel.task)?;
        let runs = || parcel.stretches.iter().map(|it| it.run);
        let may_count = |bucket| {
            !task.precedes_start(bucket)
                && task.closed.state(bucket) != BucketState::Expired
                && cache.metadata.watermark < Some(task.settings.remembers_until(bucket))
        };
        let is_plain =
            |job: &Job| job.encoding == GATED_ENCODING && job.retry_at.is_none() && !job.is_refused;
        if is_busy(runs().map(|it| u64::from(it.count)).sum(), runs().map(|it| it.bytes).sum())
            || !parcel.stretches.iter().map(latest_bucket).all(may_count)
            || !parcel.open.as_deref().is_none_or(|(_, job)| is_plain(job))
        {
            return Err(parcel.task);
        }
        let loads = self.0.entry(task.partner_key).or_default();
        for parcel in parcel.into_jobs() {
            if loads.back().is_none_or(|last| last.charge >= FULL_BYTES || last.parcels.len() >= MAX_JOBS) {
                loads.push_back(Load::default());
            }
            let load = loads.back_mut().expect("it has just been seen to");
            load.charge += parcel.stretches.iter().map(weight_of).sum::<u64>() + JOB_BYTES;
            load.parcels.push(parcel);
        }
        Ok(())
    }
}

impl Parcel {
    /// Cuts new runs into parcels that each end with the run that would fill a load.
    fn into_jobs(self) -> Vec<Self> {
        if self.open.is_some() {
            return vec![self];
        }
        let (mut jobs, mut room) = (Vec::new(), 0);
        for stretch in self.stretches {
            if room == 0 {
                jobs.push(Self { task: self.task, stretches: Vec::new(), open: None, notes: Vec::new() });
                room = FULL_BYTES;
            }
            room = room.saturating_sub(weight_of(&stretch));
            jobs.last_mut().expect("it has just been seen to").stretches.push(stretch);
        }
        jobs
    }
}
