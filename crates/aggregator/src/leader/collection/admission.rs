//! Which sealed batches go next, when more are ready than may be under way.
//!
//! A batch that waits for its Helper holds nothing that another collector needs, and one that the Helper has failed holds nothing
//! that its task's other batches need (bulkheads). Collectors take turns at the lanes, so one that comes alone during a round
//! goes with the next wave.

use state::control::PartnerKey;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use crate::{Shares, core::metadata::KnownTask, share::share_bytes};

/// How many batches, of all tasks, may be sealing or reading their lanes at once. That takes about a third of a second.
const LANE_STEPS_AT_ONCE: usize = 4096;
/// A batch counts as one more of those for each this many bytes of its sums.
const BYTES_PER_LANE_STEP: usize = 1024;
/// The most that it counts as.
const MOST_LANE_STEPS: usize = 128;
/// How many of one collector's batches wait in line for those, ahead of another collector's.
const TURNS_PER_COLLECTOR: usize = 16;
/// How many of one collector's batches may be on their first way to one Helper's share.
const BATCHES_PER_COLLECTOR: usize = 4096;
/// How many of one task's may be.
const BATCHES_PER_TASK: usize = 128;
/// A batch counts as this many of those if its Helper runs other software, or its share is longer than [`LONG_SHARE_BYTES`].
const HEAVY_BATCH: u32 = 4;
/// A batch keeps its sums in memory while it waits for the Helper.
const LONG_SHARE_BYTES: usize = 16 << 10;
/// How many more may be trying again after the Helper has failed them, or kept them waiting.
const RETRIES_PER_TASK: usize = 8;

/// A collector, by the start of its key, at one Helper.
type Collector = (PartnerKey, Option<[u8; 16]>);

/// The places that all tasks share.
pub(super) struct Admission {
    first_tries: Shares<Collector>,
    turns: Shares<Collector>,
    lane_steps: Semaphore,
}

/// The places of one task's batches.
pub(super) struct TaskPlaces {
    first_tries: Semaphore,
    retries: Semaphore,
}

/// What a batch holds during one try.
pub(super) struct Place<'a> {
    _of_task: SemaphorePermit<'a>,
    _of_collector: Option<OwnedSemaphorePermit>,
}

impl Default for TaskPlaces {
    fn default() -> Self {
        Self { first_tries: Semaphore::new(BATCHES_PER_TASK), retries: Semaphore::new(RETRIES_PER_TASK) }
    }
}

impl TaskPlaces {
    /// A place for a first try that has gone on too long, if one is free.
    pub(super) fn try_retry(&self) -> Option<Place<'_>> {
        Some(Place { _of_task: self.retries.try_acquire().ok()?, _of_collector: None })
    }
}

impl Admission {
    pub(super) fn new() -> Self {
        Self {
            first_tries: Shares::new(BATCHES_PER_COLLECTOR),
            turns: Shares::new(TURNS_PER_COLLECTOR),
            lane_steps: Semaphore::new(LANE_STEPS_AT_ONCE),
        }
    }

    /// Waits until a batch of `task` may go. Returns its place, and its leave to use the lanes, which it must give up before it
    /// asks the Helper.
    pub(super) async fn enter<'a>(
        &'a self,
        task: &KnownTask,
        places: &'a TaskPlaces,
        is_retry: bool,
    ) -> (Place<'a>, SemaphorePermit<'a>) {
        let take = async |places: &'a Semaphore, count| {
            places.acquire_many(count).await.expect("it is never closed")
        };
        let collector = (task.partner_key, task.settings.collector.public_key.first_chunk().copied());
        let bytes = share_bytes(task.dap());
        let place = if is_retry {
            Place { _of_task: take(&places.retries, 1).await, _of_collector: None }
        } else {
            let weight =
                if task.partner.is_splitsum() && bytes <= LONG_SHARE_BYTES { 1 } else { HEAVY_BATCH };
            let _of_task = take(&places.first_tries, weight).await;
            Place { _of_task, _of_collector: Some(self.first_tries.take(collector).await) }
        };
        (place, self.lane_step(collector, bytes).await)
    }

    /// Waits in turn for leave to read sums of this many `bytes`.
    async fn lane_step(&self, collector: Collector, bytes: usize) -> SemaphorePermit<'_> {
        let _turn = self.turns.take(collector).await;
        let steps = (1 + bytes / BYTES_PER_LANE_STEP).min(MOST_LANE_STEPS);
        self.lane_steps.acquire_many(steps as u32).await.expect("it is never closed")
    }
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, stream::FuturesUnordered};

    use super::*;

    #[tokio::test]
    async fn a_lone_collector_waits_for_one_turn_of_another_s_round() {
        let admission = Admission::new();
        let mut busy = admission.lane_steps.acquire_many(LANE_STEPS_AT_ONCE as u32).await.unwrap();
        let (of_round, lone) = ([1; 16], [2; 16]);
        let step = async |key| (key, admission.lane_step((PartnerKey(1), Some(key)), 0).await);
        let mut waiting = FuturesUnordered::from_iter([of_round; 1000].into_iter().chain([lone]).map(step));
        assert!(futures::poll!(tokio::task::unconstrained(waiting.next())).is_pending());
        drop(busy.split(1));
        let order: Vec<_> = waiting.map(|(key, _)| key).collect().await;
        assert_eq!(order.iter().position(|&key| key == lone), Some(TURNS_PER_COLLECTOR));
    }
}
