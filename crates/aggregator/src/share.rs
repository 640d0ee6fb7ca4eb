//! The steps towards a batch's aggregate share that both roles take: adding up its sums in every group,
//! and encrypting the total, with any noise, to the collector.

use dap::{Interval, Role, Shape, Task, collect::ShareRequest, selected::Selector};
use futures::future::try_join_all;
use state::{
    Capability, GroupId, TaskKey,
    aggregates::{Gone, ReadSomeSums, ReadSums, Sums},
    control::ReadSelector,
};
pub(crate) use transport::interval_name;

use crate::{
    core::{Core, metadata::KnownTask},
    error::TransientError,
    noise_timing,
};

/// A request for the Helper's share, with the names that a selected batch has on the wire.
pub(crate) struct NamedRequest {
    pub request: ShareRequest,
    pub selector: Option<Selector>,
}

impl NamedRequest {
    /// Looks up the names, on the Leader.
    pub(crate) async fn of(
        core: &Core,
        task: &KnownTask,
        request: ShareRequest,
    ) -> Result<Self, TransientError> {
        let Some(batch) = request.batch.start.batch().filter(|_| task.dap().is_leader_selected()) else {
            return Ok(Self { request, selector: None });
        };
        match core.read(GroupId::CONTROL, &ReadSelector(task.key, batch)).await? {
            None => Err(TransientError::Busy("no collector has been given the batch")),
            selector => Ok(Self { request, selector }),
        }
    }

    pub(crate) fn encode(&self, task: &Task) -> Vec<u8> {
        match &self.selector {
            Some(selector) => selector.encode_share_request(task, self.request.count, self.request.checksum),
            None => self.request.encode(task),
        }
    }

    /// The associated data of both shares.
    pub(crate) fn aad(&self, task: &Task) -> Vec<u8> {
        match &self.selector {
            Some(selector) => selector.share_aad(task),
            None => dap::collect::share_aad(task, self.request.query),
        }
    }
}

/// The length of the task's aggregate share. Unlike its verifier, this needs no tables.
pub(crate) fn share_bytes(task: &Task) -> usize {
    Shape::new(task.draft, &task.vdaf).expect("it was checked when it came").output_bytes()
}

/// Adds the task's noise to a share, and encrypts it to the collector. This is the only way that a sum leaves the cluster.
pub(crate) async fn encrypt_share(
    core: &Core,
    task: &KnownTask,
    role: Role,
    aad: &[u8],
    sums: &Sums,
) -> Result<Vec<u8>, TransientError> {
    let secret = core.cache().ok_or(TransientError::Starting)?.metadata.identity.secret.clone();
    let (dap, aggregation, span) = (task.dap().clone(), sums.aggregation.clone(), sums.span);
    let release = move || aggregation.share_to_release(&dap, span, &secret);
    let share = if task.dap().options.privacy.is_some() {
        noise_timing::hide(&task.dap().vdaf, core.compute(noise_timing::timed(release)).await).await
    } else {
        release()
    };
    let info = task.dap().aggregate_share_info(role);
    crypto::hpke::seal(&task.settings.collector, &info, aad, &share).map_err(TransientError::local)
}

/// The sums of an interval over all of `groups`.
pub(crate) async fn read_sums(
    core: &Core,
    groups: &[GroupId],
    task: TaskKey,
    interval: Interval,
) -> Result<Result<Sums, Gone>, TransientError> {
    let from = |start| ReadSums { task, interval: Interval { start, ..interval } };
    let parts: Vec<_> = if core.can(Capability::Format9) {
        let read_on = async |(&group, mut page): (&GroupId, Result<_, TransientError>)| {
            let mut part = Sums::default();
            loop {
                let Ok((sums, next)) = page? else { return Ok(Err(Gone)) };
                part.add(&sums);
                let Some(next) = next else { return Ok::<_, TransientError>(Ok(part)) };
                page = core.read_each(&[group], &ReadSomeSums(from(next))).await?.remove(0);
            }
        };
        let first_pages = core.read_each(groups, &ReadSomeSums(from(interval.start))).await?;
        try_join_all(Vec::from_iter(groups.iter().zip(first_pages).map(read_on))).await?
    } else {
        core.read_each(groups, &from(interval.start)).await?.into_iter().collect::<Result<_, _>>()?
    };
    let mut total = Sums::default();
    for part in parts {
        let Ok(part) = part else { return Ok(Err(Gone)) };
        total.add(&part);
    }
    Ok(Ok(total))
}
