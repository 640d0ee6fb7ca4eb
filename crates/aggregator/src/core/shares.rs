//! Shares a queue that is first come, first served among those who use it.
//!
//! Each user has only a few places in the queue, and waits outside for one. So users get their turns in rotation, however much
//! each has waiting, and one that is alone still keeps the queue full.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The places of each task or partner in one queue.
pub struct Shares<K> {
    places: usize,
    /// Each user's free places, and how many users there were after the idle ones were last dropped.
    users: Mutex<(BTreeMap<K, Arc<Semaphore>>, usize)>,
}

impl<K: Ord> Shares<K> {
    /// Gives each user this many places.
    pub fn new(places: usize) -> Self {
        Self { places, users: Mutex::default() }
    }

    /// Waits for one of the places of `user`.
    pub async fn take(&self, user: K) -> OwnedSemaphorePermit {
        self.places_of(user).acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Takes this many of the places of `user`, if they are free now.
    pub fn try_take(&self, user: K, places: u32) -> Option<OwnedSemaphorePermit> {
        self.places_of(user).try_acquire_many_owned(places).ok()
    }

    /// How many of its places `user` has taken.
    pub fn taken(&self, user: K) -> usize {
        self.places - self.places_of(user).available_permits()
    }

    fn places_of(&self, user: K) -> Arc<Semaphore> {
        let (users, busy) = &mut *self.users.lock();
        if users.len() > 2 * *busy + 1 {
            users.retain(|_, places| Arc::strong_count(places) > 1);
            *busy = users.len();
        }
        users.entry(user).or_insert_with(|| Semaphore::new(self.places).into()).clone()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn idle_users_are_forgotten_and_a_busy_one_gets_no_further_place_by_that() {
        let shares = Shares::new(1);
        let _held = shares.take(0).now_or_never().unwrap();
        assert!((1..1000).all(|user| shares.take(user).now_or_never().is_some()));
        assert!(shares.take(0).now_or_never().is_none());
        assert!(shares.users.lock().0.len() < 5);
    }
}
