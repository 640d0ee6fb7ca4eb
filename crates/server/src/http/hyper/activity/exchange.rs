//! Follows one request and its reply, and charges their memory to their connection.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use bytes::Bytes;
use futures::FutureExt;
use http::{Request, Response, header::EXPECT};
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{Activity, State};
use crate::http::dap::{SMALL_BYTES, min_rate::MAX_TIME};

/// The memory of a request apart from its head and body: its task, and its stream's state.
const REQUEST_BYTES: usize = 4 << 10;
/// The memory of a header apart from its text.
const HEADER_BYTES: usize = 128;
/// The longest body that is read only to be thrown away: twice the longest that any request may have.
const MAX_DISCARDED_BYTES: usize = 32 << 20;

/// One request on a connection, from its head until its reply has been sent.
pub(crate) struct Exchange {
    activity: Arc<Activity>,
    /// Its phase, and the bytes that are charged for it.
    state: Mutex<(Phase, usize)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    Receiving,
    Working,
    Replying,
}

impl State {
    fn count(&mut self, phase: Phase) -> &mut usize {
        match phase {
            Phase::Receiving => &mut self.receiving,
            Phase::Working => &mut self.working,
            Phase::Replying => &mut self.replying,
        }
    }
}

impl Exchange {
    /// Begins to follow `request`.
    pub(crate) fn begin(
        activity: &Arc<Activity>,
        request: Request<Incoming>,
    ) -> (Arc<Self>, Request<RequestBody>) {
        let headers = request.headers().iter().map(|(name, value)| name.as_str().len() + value.len());
        let target = request.uri().path_and_query().map_or(0, |target| target.as_str().len());
        let bytes = REQUEST_BYTES + target + headers.map(|text| HEADER_BYTES + text).sum::<usize>();
        let phase = if request.body().is_end_stream() { Phase::Working } else { Phase::Receiving };
        let window_bytes = activity.window_bytes.unwrap_or(0) as u64;
        let declared_bytes =
            request.body().size_hint().upper().unwrap_or(u64::MAX).min(window_bytes) as usize;
        let mut small_key = None;
        activity.update(|state, _| {
            state.declared_bytes += declared_bytes;
            small_key = (phase == Phase::Receiving).then(|| state.small_bodies.insert(None));
            state.has_partial_head = false;
            state.bytes += bytes;
            *state.count(phase) += 1;
        });
        let exchange = Arc::new(Self { activity: activity.clone(), state: Mutex::new((phase, bytes)) });
        let guard = ReceivingGuard { exchange: exchange.clone(), declared_bytes, small_key };
        let awaits_continue = request.headers().contains_key(EXPECT);
        let watch = |body| Some(WatchedBody { body, guard, received: 0, has_ended: false });
        (exchange, request.map(|body| RequestBody { body: watch(body), peeked: None, awaits_continue }))
    }

    /// Counts `reply`. The exchange ends when `hyper` drops its body, which a client can put off by not reading.
    pub(crate) fn reply(self: Arc<Self>, reply: Response<Bytes>) -> Response<Bytes> {
        self.advance(Phase::Replying, reply.body().len(), |state, _| state.usage.note_reply(reply.status()));
        reply.map(|bytes| match bytes.is_empty() {
            true => bytes,
            false => Bytes::from_owner(ReplyBody { bytes, _exchange: self }),
        })
    }

    /// Moves on to `phase`, unless it is past it, and charges `more` bytes.
    fn advance(&self, phase: Phase, more: usize, change: impl FnOnce(&mut State, std::time::Instant)) {
        let (current, bytes) = &mut *self.state.lock();
        self.activity.update(|state, now| {
            *state.count(*current) -= 1;
            *current = phase.max(*current);
            *bytes += more;
            *state.count(*current) += 1;
            state.bytes += more;
            change(state, now);
        });
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        let (phase, bytes) = *self.state.get_mut();
        self.activity.update(|state, _| {
            *state.count(phase) -= 1;
            state.bytes -= bytes;
        });
    }
}

/// A request's body. If its handler drops it unfinished, the rest is read and thrown away. Closing on it instead would
/// reset the connection, so the sender would never read the refusal, and a proxy would take the node for dead.
pub(crate) struct RequestBody {
    /// It is `None` only while it is dropped.
    body: Option<WatchedBody>,
    /// What [`Self::peek_whole`] has taken from it.
    peeked: Option<hyper::Result<Frame<Bytes>>>,
    /// The client may send nothing until it is asked to.
    awaits_continue: bool,
}

/// A body that reports its progress. Once it is dropped, the node is no longer waiting for it.
struct WatchedBody {
    body: Incoming,
    guard: ReceivingGuard,
    received: usize,
    has_ended: bool,
}

/// Ends an exchange's [`Phase::Receiving`] when it is dropped.
struct ReceivingGuard {
    exchange: Arc<Exchange>,
    /// The body's part of [`State::declared_bytes`].
    declared_bytes: usize,
    /// The body's key in [`State::small_bodies`], while it is small.
    small_key: Option<usize>,
}

impl Drop for ReceivingGuard {
    fn drop(&mut self) {
        self.exchange.advance(Phase::Working, 0, |state, _| {
            state.declared_bytes -= self.declared_bytes;
            if let Some(key) = self.small_key {
                state.small_bodies.remove(key);
            }
        });
    }
}

impl RequestBody {
    /// The whole body, if it is small and has arrived in one piece. It can still be read as usual.
    pub(crate) fn peek_whole(&mut self) -> Option<Bytes> {
        let body = self.body.as_mut().filter(|_| self.peeked.is_none() && !self.awaits_continue)?;
        let len = body.size_hint().exact().filter(|&len| len <= SMALL_BYTES as u64)?;
        self.peeked = body.frame().now_or_never()?;
        let data = self.peeked.as_ref()?.as_ref().ok()?.data_ref()?;
        (data.len() as u64 == len && body.is_end_stream()).then(|| data.clone())
    }

    /// The bare body, for a handler that reads it only from a client that it trusts, and within a time limit.
    pub(crate) fn into_trusted(mut self) -> Incoming {
        self.body.take().expect("it has not been dropped").body
    }
}

impl Drop for RequestBody {
    fn drop(&mut self) {
        let Some(mut body) = self.body.take() else { return };
        let is_unsent = self.awaits_continue && body.received == 0;
        if body.has_ended || body.is_end_stream() || is_unsent {
            return;
        }
        // Nothing is kept from now on, so nothing more is charged.
        body.received = body.received.max(SMALL_BYTES);
        tokio::spawn(timeout(MAX_TIME, async move {
            while body.received < MAX_DISCARDED_BYTES && matches!(body.frame().await, Some(Ok(_))) {}
        }));
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        if let Some(frame) = self.peeked.take() {
            return Poll::Ready(Some(frame));
        }
        self.body.as_mut().map_or(Poll::Ready(None), |body| Pin::new(body).poll_frame(context))
    }

    fn size_hint(&self) -> SizeHint {
        let rest = self.body.as_ref().map(Body::size_hint).unwrap_or_default();
        let peeked = self.peeked.as_ref().and_then(|frame| frame.as_ref().ok()?.data_ref());
        rest.exact().zip(peeked).map_or(rest, |(len, data)| SizeHint::with_exact(len + data.len() as u64))
    }
}

impl Body for WatchedBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let Poll::Ready(frame) = Pin::new(&mut self.body).poll_frame(context) else {
            if let Some(key) = self.guard.small_key {
                self.guard.exchange.activity.state.lock().small_bodies[key] = Some(context.waker().clone());
            }
            return Poll::Pending;
        };
        self.has_ended = !matches!(frame, Some(Ok(_)));
        if let Some(data) = frame.as_ref().and_then(|frame| frame.as_ref().ok()?.data_ref()) {
            // Past this size, the budget for bodies is charged instead.
            let more = data.len().min(SMALL_BYTES.saturating_sub(self.received));
            self.received += data.len();
            let small_key = self.guard.small_key;
            let is_small = self.received < SMALL_BYTES;
            self.guard.small_key = small_key.filter(|_| is_small);
            self.guard.exchange.advance(Phase::Receiving, more, |state, now| {
                state.credit(data.len(), now);
                match small_key {
                    Some(key) if is_small => state.small_bodies[key] = None,
                    Some(key) => drop(state.small_bodies.remove(key)),
                    None => {}
                }
            });
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

struct ReplyBody {
    bytes: Bytes,
    _exchange: Arc<Exchange>,
}

impl AsRef<[u8]> for ReplyBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
