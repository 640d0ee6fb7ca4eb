//! HTTP/2 connections, which `hyper` serves, but on a worker's thread and in its poll cycles.
//!
//! Such a connection is a *guest*: a future that the worker polls. Its socket is read only in a cycle, so its requests
//! gather as any others do, while its replies go out as they come. Its small uploads join the worker's batch.

use std::{
    io::{self, ErrorKind, IoSlice, Read},
    os::fd::AsRawFd,
    pin::Pin,
    sync::{
        Arc,
        atomic::{
            AtomicBool, AtomicUsize,
            Ordering::{Relaxed, SeqCst},
        },
    },
    task::{Context, Poll, Wake, Waker},
};

use aggregator::Habit;
use aggregator::TransientError;
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use http::Request;
use http_body_util::Full;
use mio::{Interest, Registry, Token, event::Event, net::TcpStream, unix::SourceFd};
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::oneshot,
};
use transport::oblivious::GATEWAY_PATH;

use super::{
    crew::Seat,
    inbox::{Inbox, Message},
};
use crate::http::{
    dap::{DapEndpoint, Refusal, Reply},
    hyper::RequestBody,
};

/// A guest's `mio` token is its key plus this, which no connection's key reaches.
const FIRST_TOKEN: usize = usize::MAX / 2;
/// The most that is read from a guest in one cycle, so that the worker's other connections get their turn.
const BYTES_A_CYCLE: usize = 256 << 10;

/// One HTTP/2 connection.
pub(super) struct Guest {
    work: BoxFuture<'static, ()>,
    link: Arc<Link>,
    tray: UploadTray,
    bell: Arc<Bell>,
    waker: Waker,
    pub habit: Habit,
    pub seat: Seat,
}

/// An upload that has arrived whole, and where its reply goes.
pub(super) type StreamUpload = (Request<Bytes>, oneshot::Sender<Reply>);

/// The uploads that a guest's streams have left for its worker. It is `None` once the guest has ended.
#[derive(Clone)]
pub(crate) struct UploadTray(Arc<Mutex<Option<Vec<StreamUpload>>>>);

impl UploadTray {
    /// Answers one of the guest's requests. Its first poll must be within the guest's, or after the guest's end.
    pub(crate) async fn answer(self, endpoint: Arc<DapEndpoint>, mut request: Request<RequestBody>) -> Reply {
        let path = request.uri().path();
        let is_upload = path.ends_with("/reports") || path == GATEWAY_PATH;
        let Some(body) = is_upload.then(|| request.body_mut().peek_whole()).flatten() else {
            return Box::pin(endpoint.handle(request)).await;
        };
        match self.leave(request.map(|_| body)) {
            Ok(reply) => reply.await.unwrap_or_else(|_| outcome_unknown()),
            Err(request) => Box::pin(endpoint.handle(request.map(Full::new))).await,
        }
    }

    /// Leaves an upload for the worker, or gives it back if the guest has ended.
    fn leave(&self, request: Request<Bytes>) -> Result<oneshot::Receiver<Reply>, Box<Request<Bytes>>> {
        let Some(uploads) = &mut *self.0.lock() else { return Err(request.into()) };
        let (sender, reply) = oneshot::channel();
        uploads.push((request, sender));
        Ok(reply)
    }
}

/// The reply to an upload whose write was dropped, as the node stopped. It may have been stored, so it is not refused.
fn outcome_unknown() -> Reply {
    Refusal::Later(TransientError::Busy("the node is stopping")).into_reply(None)
}

/// What a guest shares with its socket.
struct Link {
    stream: TcpStream,
    /// Events are edge-triggered, so this remembers whether any bytes may be left.
    is_readable: AtomicBool,
    /// The client has closed its half, which a short read does not show.
    is_ending: AtomicBool,
    /// How much more may be read in this cycle.
    allowance: AtomicUsize,
    has_written: AtomicBool,
}

/// A guest's waker.
#[derive(Default)]
struct Bell {
    /// Its worker has been told to poll it, and has not yet done so.
    is_woken: AtomicBool,
    /// That worker, and the guest's key there.
    host: Mutex<Option<(Arc<Inbox>, usize)>>,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_woken.swap(true, SeqCst)
            && let Some((inbox, key)) = &*self.host.lock()
        {
            inbox.send(Message::Woken(*key));
        }
    }
}

impl Guest {
    /// Makes a guest of the work that `serve` does with the socket.
    pub(super) fn new(
        stream: TcpStream,
        seat: Seat,
        serve: impl FnOnce(GuestSocket, UploadTray) -> BoxFuture<'static, ()>,
    ) -> Self {
        let link = Arc::new(Link {
            stream,
            is_readable: true.into(),
            is_ending: false.into(),
            allowance: BYTES_A_CYCLE.into(),
            has_written: false.into(),
        });
        let bell = Arc::new(Bell::default());
        let tray = UploadTray(Arc::new(Mutex::new(Some(Vec::new()))));
        Self {
            work: serve(GuestSocket(link.clone()), tray.clone()),
            tray,
            link,
            waker: bell.clone().into(),
            bell,
            habit: Habit::default(),
            seat,
        }
    }

    /// The key of the guest that has this token, if it is a guest's.
    pub(super) fn key_of(token: Token) -> Option<usize> {
        token.0.checked_sub(FIRST_TOKEN)
    }

    /// Has its events and wake-ups go to a worker, which must then poll it.
    pub(super) fn settle(&self, registry: &Registry, inbox: &Arc<Inbox>, key: usize) -> io::Result<()> {
        *self.bell.host.lock() = Some((inbox.clone(), key));
        let socket = &mut SourceFd(&self.link.stream.as_raw_fd());
        registry.register(socket, Token(FIRST_TOKEN + key), Interest::READABLE | Interest::WRITABLE)
    }

    /// Undoes [`Self::settle`].
    pub(super) fn leave(&self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut SourceFd(&self.link.stream.as_raw_fd()))
    }

    /// Records the readiness that an event reports.
    pub(super) fn note(&self, event: &Event) {
        let is_ending = event.is_read_closed() || event.is_error();
        self.link.is_ending.fetch_or(is_ending, Relaxed);
        self.link.is_readable.fetch_or(event.is_readable() || is_ending, Relaxed);
    }

    /// Lets it read a cycle's worth.
    pub(super) fn renew_allowance(&self) {
        self.link.allowance.store(BYTES_A_CYCLE, Relaxed);
    }

    /// Whether it has read all that it may in this cycle. No event will tell of the rest.
    pub(super) fn is_held_back(&self) -> bool {
        self.link.allowance.load(Relaxed) == 0
    }

    /// Lets it make what progress it can, and passes its new uploads to `take`. Returns whether it wrote anything, or
    /// `None` if it has ended.
    pub(super) fn poll(&mut self, take: impl FnMut(StreamUpload)) -> Option<bool> {
        self.bell.is_woken.store(false, SeqCst);
        let has_ended = self.work.poll_unpin(&mut Context::from_waker(&self.waker)).is_ready();
        let mut tray = self.tray.0.lock();
        std::mem::replace(&mut *tray, (!has_ended).then(Vec::new)).into_iter().flatten().for_each(take);
        (!has_ended).then(|| self.link.has_written.swap(false, Relaxed))
    }
}

impl Drop for Guest {
    /// Streams that outlive it must not wait for its worker.
    fn drop(&mut self) {
        self.tray.0.lock().take();
    }
}

/// A guest's socket. It keeps no waker, since the worker polls the guest at each of the socket's events.
pub(crate) struct GuestSocket(Arc<Link>);

fn pending_if_blocked<T>(outcome: io::Result<T>) -> Poll<io::Result<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Poll::Pending,
        outcome => Poll::Ready(outcome),
    }
}

impl AsyncRead for GuestSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Link { stream, is_readable, is_ending, allowance, .. } = &*self.0;
        if allowance.load(Relaxed) == 0 || !is_readable.swap(false, Relaxed) {
            return Poll::Pending;
        }
        pending_if_blocked((&*stream).read(buffer.initialize_unfilled())).map_ok(|len| {
            buffer.advance(len);
            allowance.store(allowance.load(Relaxed).saturating_sub(len), Relaxed);
            is_readable.store(buffer.remaining() == 0 || is_ending.load(Relaxed), Relaxed);
        })
    }
}

impl AsyncWrite for GuestSocket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.0.has_written.store(true, Relaxed);
        pending_if_blocked(super::session::send(SockRef::from(&self.0.stream), parts, 0))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.0.stream.shutdown(std::net::Shutdown::Write))
    }
}
