//! Decides when a connection has been idle for too long, at no cost to a busy one.

use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

use futures::task::AtomicWaker;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

/// A connection on which no request begins for one or two of these is closed.
pub(super) const IDLE: Duration = Duration::from_secs(40);

#[derive(Default)]
pub(super) struct Activity {
    begun: AtomicBool,
}

impl Activity {
    pub fn begin(&self) {
        self.begun.store(true, SeqCst);
    }

    /// Returns when the connection should close. One timer for it costs less than one for each request.
    pub fn closing(&self, draining: &CancellationToken) -> impl Future<Output = ()> {
        OwnWaker::new(async move {
            let idle = async {
                sleep(IDLE).await;
                while self.begun.swap(false, SeqCst) {
                    sleep(IDLE).await;
                }
            };
            draining.run_until_cancelled(idle).await;
        })
    }
}

/// Polls a future only when that future was woken, and not whenever its task was.
struct OwnWaker<F> {
    future: Pin<Box<F>>,
    signal: Arc<Signal>,
}

struct Signal {
    woken: AtomicBool,
    task: AtomicWaker,
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        self.woken.store(true, SeqCst);
        self.task.wake();
    }
}

impl<F> OwnWaker<F> {
    fn new(future: F) -> Self {
        Self {
            future: Box::pin(future),
            signal: Arc::new(Signal { woken: true.into(), task: AtomicWaker::new() }),
        }
    }
}

impl<F: Future> Future for OwnWaker<F> {
    type Output = F::Output;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        self.signal.task.register(context.waker());
        if !self.signal.woken.swap(false, SeqCst) {
            return Poll::Pending;
        }
        let waker = Waker::from(self.signal.clone());
        self.future.as_mut().poll(&mut Context::from_waker(&waker))
    }
}
