//! Turns many small requests into few large entries.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::SetOnce,
    time::{Instant, sleep_until},
};

use crate::Node;

/// Work that is cheaper together.
pub trait Batch: Default + Send + 'static {
    type Outcome: Send + Sync;
    /// The least time between two batches that are not full. After a quiet spell, one leaves at once.
    const PERIOD: Duration;

    /// The period that follows this batch.
    fn period(&self) -> Duration {
        Self::PERIOD
    }

    fn is_full(&self) -> bool;
    fn send(self, node: &Arc<Node>) -> impl Future<Output = Self::Outcome> + Send;
}

/// Where everybody who added to a batch finds its outcome.
pub(crate) type Receipt<B> = Arc<SetOnce<<B as Batch>::Outcome>>;

pub(crate) struct Gather<B: Batch>(Arc<Mutex<State<B>>>);

struct State<B: Batch> {
    open: Option<(B, Receipt<B>)>,
    next: Instant,
}

impl<B: Batch> State<B> {
    fn close_if(&mut self, is_due: impl FnOnce(&B, &Receipt<B>) -> bool) -> Option<(B, Receipt<B>)> {
        let closed = self.open.take_if(|(batch, receipt)| is_due(batch, receipt))?;
        self.next = Instant::now() + closed.0.period();
        Some(closed)
    }
}

impl<B: Batch> Default for Gather<B> {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(State { open: None, next: Instant::now() })))
    }
}

impl<B: Batch> Gather<B> {
    /// Lets `put` add to the open batch. The batch is sent even if nobody waits for the receipt.
    pub fn add<T>(&self, node: &Arc<Node>, put: impl FnOnce(&mut B) -> T) -> (T, Receipt<B>) {
        let mut state = self.0.lock();
        let due = state.open.is_none().then_some(state.next);
        let (batch, receipt) = state.open.get_or_insert_with(Default::default);
        let (added, receipt) = (put(batch), receipt.clone());
        let full = state.close_if(|batch, _| batch.is_full());
        drop(state);
        if let Some(full) = full {
            node.spawn(send(node.clone(), full));
        } else if let Some(due) = due {
            node.spawn(send_when_due(node.clone(), self.0.clone(), receipt.clone(), due));
        }
        (added, receipt)
    }
}

async fn send_when_due<B: Batch>(
    node: Arc<Node>,
    state: Arc<Mutex<State<B>>>,
    receipt: Receipt<B>,
    due: Instant,
) {
    if due > Instant::now() {
        sleep_until(due).await;
    }
    let batch = state.lock().close_if(|_, open| Arc::ptr_eq(open, &receipt));
    if let Some(batch) = batch {
        send(node, batch).await;
    }
}

async fn send<B: Batch>(node: Arc<Node>, (batch, receipt): (B, Receipt<B>)) {
    let is_first = receipt.set(batch.send(&node).await).is_ok();
    assert!(is_first, "a batch is taken, and so sent, once");
}
