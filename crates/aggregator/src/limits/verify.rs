//! Shares the compute threads fairly among partners, and then among their tasks.
//!
//! The threads' queue is first come, first served. So each task may have only a little work in it, and a cheap
//! task's job never waits behind a costly task's whole backlog. All of a partner's tasks together may have no more.

use state::{TaskKey, control::PartnerKey};
use tokio::sync::OwnedSemaphorePermit;

use crate::{
    core::{Core, shares::Shares},
    settings::Settings,
};

/// However short a report is, it costs as much to verify as this many bytes of a long one.
const MIN_REPORT_WEIGHT: u64 = 1024;

/// What reports count for in the memory for jobs, which thereby bounds the work under way too.
pub(crate) fn weight(reports: u64, bytes: u64) -> u64 {
    bytes.max(reports * MIN_REPORT_WEIGHT)
}

/// Bounds each task's and each partner's jobs in the compute threads' queue.
pub(crate) struct VerifyLimiter {
    tasks: Shares<TaskKey>,
    partners: Shares<PartnerKey>,
}

/// The right to one place in the threads' queue. The work holds it, since that outlives a cancelled request.
pub(crate) struct VerifyPermit([OwnedSemaphorePermit; 2]);

impl VerifyPermit {
    /// Runs `work` on a compute thread, and then frees the place.
    pub(crate) async fn run<T: Send + 'static>(
        self,
        core: &Core,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let Self(place) = self;
        let work = move || {
            let output = work();
            drop(place);
            output
        };
        core.compute(work).await
    }
}

impl VerifyLimiter {
    pub(crate) fn new(settings: &Settings) -> Self {
        // A thread that ends one job finds the next already waiting.
        let places = 2 * settings.cores();
        Self { tasks: Shares::new(places), partners: Shares::new(places) }
    }

    /// Waits for a place for one job of `task`, which is this `partner`'s.
    pub(crate) async fn acquire(&self, partner: PartnerKey, task: TaskKey) -> VerifyPermit {
        VerifyPermit([self.tasks.take(task).await, self.partners.take(partner).await])
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_thousand_tasks_give_a_partner_no_more_of_the_queue_than_one_does() {
        let limiter = VerifyLimiter::new(&Settings { cores: 2, ..Settings::default() });
        let place = |partner, task| limiter.acquire(PartnerKey(partner), TaskKey(task)).now_or_never();
        let of_many = Vec::from_iter((1..=1000).filter_map(|task| place(1, task)));
        let of_one = Vec::from_iter((1..=1000).filter_map(|_| place(2, 0)));
        assert_eq!([of_many.len(), of_one.len()], [4, 4]);
    }
}
