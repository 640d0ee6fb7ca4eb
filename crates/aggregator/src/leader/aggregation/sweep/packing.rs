//! Which jobs go into bundles, and into which. There is no I/O here.

use std::collections::{BTreeMap, VecDeque};

use dap::JobId;
use state::{
    BucketState, TaskKey,
    control::{PartnerKey, Phase},
    lane::{Job, SpanPage, Stretch},
};

use crate::{
    core::metadata::{KnownTask, MetadataCache},
    leader::aggregation::{delivery::GATED_ENCODING, held::latest_bucket},
    limits::verify::weight,
    wire::bundle::MAX_JOBS,
};

/// A task with reports of more [weight] than this in one span is busy, and worth jobs of its own.
const BUSY_BYTES: u64 = 512 << 10;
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
        });
        let new = runs.into_iter().map(|(task, stretches)| Parcel { task, stretches, open: None });
        let parcels = open.chain(new).filter(|parcel| !parcel.stretches.is_empty());
        parcels.filter_map(|parcel| self.add(cache, parcel).err()).collect()
    }

    fn add(&mut self, cache: &MetadataCache, parcel: Parcel) -> Result<(), TaskKey> {
        let task = cache.task_by_key(parcel.task).filter(|task| may_bundle(task)).ok_or(parcel.task)?;
        let bytes: u64 = parcel.stretches.iter().map(|it| weight(it.run.count.into(), it.run.bytes)).sum();
        let may_count = |bucket| {
            !task.precedes_start(bucket)
                && task.closed.state(bucket) != BucketState::Expired
                && cache.metadata.watermark < Some(task.settings.remembers_until(bucket))
        };
        let is_plain =
            |job: &Job| job.encoding == GATED_ENCODING && job.retry_at.is_none() && !job.is_refused;
        if bytes > BUSY_BYTES
            || !parcel.stretches.iter().map(latest_bucket).all(may_count)
            || !parcel.open.as_deref().is_none_or(|(_, job)| is_plain(job))
        {
            return Err(parcel.task);
        }
        let loads = self.0.entry(task.partner_key).or_default();
        if loads.back().is_none_or(|last| last.charge >= FULL_BYTES || last.parcels.len() >= MAX_JOBS) {
            loads.push_back(Load::default());
        }
        let load = loads.back_mut().expect("it has just been seen to");
        load.charge += bytes + JOB_BYTES;
        load.parcels.push(parcel);
        Ok(())
    }
}
