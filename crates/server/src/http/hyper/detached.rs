//! A future that finishes even if its caller loses interest.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
};

use futures::FutureExt;

/// Runs in its caller's task, and moves to a task of its own if it is dropped unfinished.
pub(super) struct DetachOnDrop<F: Future + Send + 'static>(Option<Pin<Box<F>>>);

impl<F: Future + Send + 'static> DetachOnDrop<F> {
    pub(super) fn new(work: F) -> Self {
        Self(Some(Box::pin(work)))
    }
}

impl<F: Future + Send + 'static> Future for DetachOnDrop<F> {
    type Output = F::Output;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        let output = ready!(self.0.as_mut().expect("it is not polled past its end").poll_unpin(context));
        self.0 = None;
        Poll::Ready(output)
    }
}

impl<F: Future + Send + 'static> Drop for DetachOnDrop<F> {
    fn drop(&mut self) {
        if let Some(work) = self.0.take() {
            tokio::spawn(work.map(drop));
        }
    }
}
