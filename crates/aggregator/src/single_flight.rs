//! Lets callers that want a fresh outcome at about the same time share one run.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use tokio::{sync::Mutex, time::Instant};

/// The runs of one kind of work, which take turns.
pub(crate) struct SingleFlight<T> {
    /// How many have begun.
    started: AtomicU64,
    /// The latest one's number, start and outcome. It is locked during the next.
    last: Mutex<Option<(u64, Instant, T)>>,
}

impl<T: Clone> SingleFlight<T> {
    pub(crate) fn new() -> Self {
        Self { started: AtomicU64::new(0), last: Mutex::default() }
    }

    /// The outcome of a run that began after this call did. Before a run comes a `pause`, which is told when the last began.
    pub(crate) async fn run<P: Future, W: Future<Output = T>>(
        &self,
        pause: impl FnOnce(Instant) -> P,
        work: impl FnOnce() -> W,
    ) -> T {
        let too_early = self.started.load(SeqCst);
        let mut last = self.last.lock().await;
        match &*last {
            Some((number, _, outcome)) if *number > too_early => return outcome.clone(),
            Some((_, began, _)) => _ = pause(*began).await,
            None => {}
        }
        last.insert((self.started.fetch_add(1, SeqCst) + 1, Instant::now(), work().await)).2.clone()
    }

    /// Keeps runs from beginning while the guard lives.
    pub(crate) async fn hold(&self) -> impl Sized {
        self.last.lock().await
    }
}
