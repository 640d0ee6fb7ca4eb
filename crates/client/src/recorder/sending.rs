//! A recorder's store, as the outbox's flush of one ping sees it.

use std::sync::{Arc, OnceLock};

use dap::ReportId;

use super::state::State;
use crate::outbox::{Queue, Store};

/// It shows an empty queue once that ping has gone, since the next may be another task's. And the change that removes the
/// ping also stores its bucket and its outcome.
pub(super) struct OnePing<'a, S> {
    pub store: &'a S,
    pub id: ReportId,
    pub outcome: Arc<OnceLock<Result<(), String>>>,
}

impl<S: Store> Store for OnePing<'_, S> {
    type Error = S::Error;

    async fn load(&self) -> Result<Queue, S::Error> {
        let queue = self.store.load().await?;
        Ok(if State::of(&queue).queued_id() == Some(self.id) { queue } else { Queue::default() })
    }

    async fn change<T: Send + 'static>(
        &self,
        change: impl FnOnce(&mut Queue) -> T + Send + 'static,
    ) -> Result<T, S::Error> {
        let (id, outcome) = (self.id, self.outcome.clone());
        let with_state = move |state: &mut State, queue: &mut Queue| {
            if state.queued_id() != Some(id) {
                return change(&mut Queue::default());
            }
            queue.earliest_date = state.free_from(crate::now());
            let date = queue.items.first().and_then(|item| item.time);
            let result = change(queue);
            if let Some(outcome) = outcome.get().filter(|_| queue.items.is_empty()) {
                state.settle(date, outcome.clone());
            }
            result
        };
        self.store.change(|queue| State::change(queue, with_state)).await
    }
}
