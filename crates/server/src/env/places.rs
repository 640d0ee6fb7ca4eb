//! Bounds a node's requests to its Helpers, each of which holds an open file until it is answered.
//!
//! An address gets another place only while it has fewer than are free. So one that hangs holds at most half of them, and
//! several that hang still leave some for the others.

use std::{collections::BTreeMap, sync::Arc};

use aggregator::Shares;
use tokio::sync::watch;

/// The places for requests.
pub(super) struct Places {
    /// Each address's requests wait in order, and only the first of them looks for a place.
    queues: Shares<Arc<str>>,
    counts: watch::Sender<Counts>,
}

struct Counts {
    free: usize,
    taken: BTreeMap<Arc<str>, usize>,
}

/// One request's place, until it is dropped.
pub(super) struct Place<'a> {
    places: &'a Places,
    address: Arc<str>,
}

impl Places {
    pub(super) fn new(free: usize) -> Self {
        Self { queues: Shares::new(1), counts: watch::Sender::new(Counts { free, taken: BTreeMap::new() }) }
    }

    /// Waits until enough other requests have ended.
    pub(super) async fn take(&self, address: &str) -> Place<'_> {
        let address = Arc::<str>::from(address);
        let _first = self.queues.take(address.clone()).await;
        let mut freed = self.counts.subscribe();
        while !self.try_take(&address) {
            _ = freed.changed().await;
        }
        Place { places: self, address }
    }

    fn try_take(&self, address: &Arc<str>) -> bool {
        let mut has_room = false;
        self.counts.send_if_modified(|Counts { free, taken }| {
            has_room = taken.get(address).unwrap_or(&0) < free;
            if has_room {
                *taken.entry(address.clone()).or_default() += 1;
                *free -= 1;
            }
            false
        });
        has_room
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.places.counts.send_modify(|Counts { free, taken }| {
            *free += 1;
            if let Some(count @ 2..) = taken.remove(&self.address) {
                taken.insert(self.address.clone(), count - 1);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn addresses_that_hang_leave_places_for_others_and_go_on_when_a_request_ends() {
        let places = Places::new(64);
        let fill = |address| Vec::from_iter((0..1000).map_while(|_| places.take(address).now_or_never()));
        let mut held = ["a", "b", "c"].map(fill);
        assert_eq!(held.each_ref().map(Vec::len), [32, 16, 8]);
        let mut next = Box::pin(places.take("c"));
        assert!((&mut next).now_or_never().is_none());
        held[2].pop();
        assert!(next.now_or_never().is_some());
    }
}
