//! Carries a request's body from its connection to its handler, which may run on another thread.
//!
//! The pipe itself has no limit. The connection sees how much it holds, and lets the client send only so much more.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use bytes::Bytes;
use http_body::{Body, Frame, SizeHint};
use parking_lot::{Mutex, MutexGuard};

use crate::http::dap::{BATCHED_BYTES, BodyError};

/// A buffer that may be a small upload's grows by no more than this beyond its need, since all of it is charged.
const SPARE_BYTES: usize = 2 << 10;

/// A request's body, as its handler reads it. If it is dropped unfinished, the rest is thrown away as it arrives.
pub(crate) struct RequestBody {
    pipe: Arc<Mutex<Pipe>>,
    /// How many bytes are still to be read, if the request has said.
    left: Option<u64>,
}

/// The connection's end of the pipe.
pub(super) struct PipeWriter(Arc<Mutex<Pipe>>);

#[derive(Default)]
pub(super) struct Pipe {
    pub bytes: Vec<u8>,
    /// The length of the piece that the handler took last. It may be waiting for memory to keep that piece in, so the
    /// pipe counts it until the handler comes back for more.
    lent: usize,
    end: Option<Result<(), BodyError>>,
    /// The handler, while it waits for bytes.
    reader: Option<Waker>,
    /// Told whenever the pipe has come to hold less, and when the handler first asks for bytes.
    pub writer: Option<Waker>,
    pub has_been_asked: bool,
    /// The handler has let go of the body.
    pub is_dropped: bool,
}

impl Pipe {
    /// How many of the bytes that were written the handler has not yet found room for.
    pub(super) fn held(&self) -> usize {
        self.bytes.len() + self.lent
    }

    /// The memory of those bytes.
    pub(super) fn memory(&self) -> usize {
        self.bytes.capacity() + self.lent
    }

    fn wake_writer(pipe: MutexGuard<'_, Self>) {
        let writer = pipe.writer.clone().filter(|_| pipe.end.is_none());
        drop(pipe);
        writer.into_iter().for_each(Waker::wake);
    }
}

/// A pipe for a body of the `declared` length.
pub(super) fn pipe(declared: Option<u64>) -> (PipeWriter, RequestBody) {
    let pipe = Arc::<Mutex<Pipe>>::default();
    (PipeWriter(pipe.clone()), RequestBody { pipe, left: declared })
}

impl PipeWriter {
    pub(super) fn lock(&self) -> MutexGuard<'_, Pipe> {
        self.0.lock()
    }

    /// Returns false if the bytes are thrown away.
    pub(super) fn write(&self, bytes: &[u8]) -> bool {
        self.change(|Pipe { bytes: held, .. }| {
            let needed = held.len() + bytes.len();
            if (held.capacity() + 1..=BATCHED_BYTES).contains(&needed) {
                held.reserve_exact(bytes.len() + held.len().min(SPARE_BYTES));
            }
            held.extend_from_slice(bytes);
        })
    }

    /// Ends the body. If it has failed, what has not been read is dropped.
    pub(super) fn end(&self, end: Result<(), BodyError>) {
        self.change(|pipe| {
            pipe.end = Some(end);
            if end.is_err() {
                pipe.bytes = Vec::new();
            }
        });
    }

    fn change(&self, change: impl FnOnce(&mut Pipe)) -> bool {
        let mut pipe = self.lock();
        let is_open = pipe.end.is_none() && !pipe.is_dropped;
        if is_open {
            change(&mut pipe);
        }
        let reader = pipe.reader.take();
        drop(pipe);
        reader.into_iter().for_each(Waker::wake);
        is_open
    }
}

impl Drop for PipeWriter {
    fn drop(&mut self) {
        self.end(Err(BodyError::BrokeOff));
    }
}

impl From<Bytes> for RequestBody {
    /// A body that has arrived whole.
    fn from(bytes: Bytes) -> Self {
        let left = Some(bytes.len() as u64);
        let pipe = Pipe { bytes: bytes.into(), end: Some(Ok(())), ..Pipe::default() };
        Self { pipe: Arc::new(Mutex::new(pipe)), left }
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = BodyError;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, BodyError>>> {
        let Self { pipe, left } = self.get_mut();
        let mut pipe = pipe.lock();
        let bytes = std::mem::take(&mut pipe.bytes);
        let has_news = std::mem::replace(&mut pipe.lent, bytes.len()) > 0 || !pipe.has_been_asked;
        pipe.has_been_asked = true;
        let frame = match pipe.end {
            _ if !bytes.is_empty() => {
                *left = left.map(|left| left.saturating_sub(bytes.len() as u64));
                Poll::Ready(Some(Ok(Frame::data(bytes.into()))))
            }
            Some(end) => Poll::Ready(end.err().map(Err)),
            None => {
                pipe.reader = Some(context.waker().clone());
                Poll::Pending
            }
        };
        if has_news {
            Pipe::wake_writer(pipe);
        }
        frame
    }

    fn size_hint(&self) -> SizeHint {
        self.left.map_or_else(SizeHint::new, SizeHint::with_exact)
    }
}

impl Drop for RequestBody {
    fn drop(&mut self) {
        let mut pipe = self.pipe.lock();
        (pipe.bytes, pipe.lent, pipe.is_dropped) = (Vec::new(), 0, true);
        Pipe::wake_writer(pipe);
    }
}
