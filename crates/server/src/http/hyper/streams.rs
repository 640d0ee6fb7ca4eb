//! Runs an HTTP/2 connection's streams in the connection's own task.
//!
//! `hyper` would spawn a task for each. They would then contend for the connection's lock from several threads, and
//! each reply would be written by itself. Here the replies that are ready together leave in one write.

use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::{Context, Poll, Wake, Waker},
};

use futures::{StreamExt, future::BoxFuture, stream::FuturesUnordered, task::AtomicWaker};
use hyper::rt::Executor;
use parking_lot::Mutex;

/// The streams that `hyper` has begun, and that have not yet been polled.
#[derive(Clone, Default)]
pub(super) struct NewStreams(Arc<Mutex<Vec<BoxFuture<'static, ()>>>>);

impl<F: Future<Output = ()> + Send + 'static> Executor<F> for NewStreams {
    fn execute(&self, stream: F) {
        self.0.lock().push(Box::pin(stream));
    }
}

/// A connection's streams. Those that are left when it is dropped finish in a task of their own.
#[derive(Default)]
pub(super) struct Streams {
    pub new: NewStreams,
    running: FuturesUnordered<BoxFuture<'static, ()>>,
    gate: Arc<Gate>,
}

/// The connection's waker. It wakes no one while the connection is about to be polled anyway.
#[derive(Default)]
struct Gate {
    is_muted: AtomicBool,
    task: AtomicWaker,
}

impl Wake for Gate {
    fn wake(self: Arc<Self>) {
        if !self.is_muted.load(SeqCst) {
            self.task.wake();
        }
    }
}

impl Streams {
    /// Polls the streams, then `connection`, which writes their replies, and then the streams that it has begun.
    pub(super) fn poll_with<F: Future>(
        &mut self,
        connection: Pin<&mut F>,
        context: &mut Context<'_>,
    ) -> Poll<F::Output> {
        self.gate.is_muted.store(true, SeqCst);
        self.poll_running(context);
        self.gate.task.register(context.waker());
        self.gate.is_muted.store(false, SeqCst);
        let progress = connection.poll(&mut Context::from_waker(&Waker::from(self.gate.clone())));
        self.running.extend(self.new.0.lock().drain(..));
        self.poll_running(context);
        progress
    }

    fn poll_running(&mut self, context: &mut Context<'_>) {
        while let Poll::Ready(Some(())) = self.running.poll_next_unpin(context) {}
    }
}

impl Drop for Streams {
    fn drop(&mut self) {
        if !self.running.is_empty() {
            tokio::spawn(std::mem::take(&mut self.running).collect::<()>());
        }
    }
}
