//! The socket beneath `hyper`, which reports what only it can see, and applies backpressure.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{Sleep, sleep},
};

use super::Activity;
use crate::http::admission::SCAN_GAP;

/// A connection's plaintext stream. It is not read while its client leaves replies unread, or while its port has
/// no memory for it, since whatever is read must be kept somewhere.
pub(crate) struct WatchedSocket<S> {
    stream: S,
    activity: Arc<Activity>,
    /// The last write or flush had to wait.
    is_blocked: bool,
    /// Until the next look for memory.
    pause: Option<Pin<Box<Sleep>>>,
}

impl<S> WatchedSocket<S> {
    /// Reports on `stream` to `activity`.
    pub(crate) fn new(stream: S, activity: Arc<Activity>) -> Self {
        Self { stream, activity, is_blocked: false, pause: None }
    }

    fn set_blocked(&mut self, is_blocked: bool) {
        if std::mem::replace(&mut self.is_blocked, is_blocked) != is_blocked {
            self.activity.update(|state, _| state.is_blocked = is_blocked);
        }
    }

    fn note_write(&mut self, written: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        match written {
            Poll::Pending => self.set_blocked(true),
            Poll::Ready(Ok(len)) if self.is_blocked || self.activity.state.lock().replying > 0 => {
                self.activity.update(|state, now| state.credit(len, now));
            }
            Poll::Ready(_) => {}
        }
        written
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for WatchedSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.is_blocked {
            // The flush that ends this wakes the task.
            return Poll::Pending;
        }
        while self.activity.lacks_memory() {
            self.activity.state.lock().is_paused = true;
            ready!(self.pause.get_or_insert_with(|| Box::pin(sleep(SCAN_GAP))).as_mut().poll(context));
            self.pause = None;
            self.activity.state.lock().is_paused = false;
        }
        if self.pause.take().is_some() {
            self.activity.state.lock().is_paused = false;
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        // Under HTTP/2 the bytes may be a mere ping, and GOAWAY protects a head that is on its way.
        let may_be_head = self.activity.window_bytes.is_none() && buffer.filled().len() > before;
        if may_be_head {
            self.activity.update(|state, _| state.has_partial_head |= state.receiving + state.working == 0);
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for WatchedSocket<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write(context, bytes);
        self.note_write(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write_vectored(context, parts);
        self.note_write(written)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let flushed = Pin::new(&mut self.stream).poll_flush(context);
        if self.is_blocked && flushed.is_ready() {
            context.waker().wake_by_ref();
        }
        self.set_blocked(flushed.is_pending());
        flushed
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
