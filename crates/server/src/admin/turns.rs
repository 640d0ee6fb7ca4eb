//! Tells callers the admin revision one at a time, in the order in which they have asked.
//!
//! Only one call can succeed under a revision, so callers that all heard it at once would starve each other. This only spares
//! them vain tries. What keeps a late call out is control's check of the revision.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use state::control::{AdminRevision, TokenHash};
use tokio::{
    sync::{OwnedMutexGuard, watch},
    time::{Instant, timeout, timeout_at},
};

/// How long a caller that has been told the revision has to itself, unless its call ends sooner. It may have gone.
const TURN: Duration = Duration::from_secs(1);

/// A queue for each token, so that no token's holder can delay another's.
#[derive(Default)]
pub(super) struct Turns(Mutex<BTreeMap<TokenHash, Weak<Queue>>>);

#[derive(Default)]
struct Queue {
    front: Arc<tokio::sync::Mutex<()>>,
    /// The revision that the caller at the front has been told, until a call that names it has ended.
    told: watch::Sender<Option<AdminRevision>>,
}

/// The front of a queue.
pub(super) struct Turn(Arc<Queue>, OwnedMutexGuard<()>);

impl Turns {
    /// Waits for the callers ahead, but not past the `deadline`.
    pub(super) async fn wait(&self, token: TokenHash, deadline: Instant) -> Option<Turn> {
        let queue = {
            let mut queues = self.0.lock();
            queues.retain(|_, queue| queue.strong_count() > 0);
            let queue = queues.get(&token).and_then(Weak::upgrade).unwrap_or_default();
            queues.insert(token, Arc::downgrade(&queue));
            queue
        };
        let front = timeout_at(deadline, queue.front.clone().lock_owned()).await.ok()?;
        Some(Turn(queue, front))
    }

    /// Whether it is the turn of a call that has `named` this revision.
    pub(super) fn is_for(&self, token: TokenHash, named: AdminRevision) -> bool {
        self.0
            .lock()
            .get(&token)
            .and_then(Weak::upgrade)
            .is_some_and(|queue| *queue.told.borrow() == Some(named))
    }

    /// Notes that a call has ended which has `named` this revision.
    pub(super) fn end(&self, token: TokenHash, named: AdminRevision) {
        if let Some(queue) = self.0.lock().get(&token).and_then(Weak::upgrade) {
            queue.told.send_if_modified(|told| told.take_if(|told| *told == named).is_some());
        }
    }
}

impl Turn {
    /// Keeps the others waiting while its caller uses this revision.
    pub(super) fn give(self, revision: AdminRevision) {
        let Self(queue, front) = self;
        queue.told.send_replace(Some(revision));
        tokio::spawn(async move {
            _ = timeout(TURN, queue.told.subscribe().wait_for(Option::is_none)).await;
            drop(front);
        });
    }
}
