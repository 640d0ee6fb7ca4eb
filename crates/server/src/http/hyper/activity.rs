//! Accounting for a connection that `hyper` serves: how much memory it holds, and whether the node is waiting
//! for the client or the client for the node. Admission control needs both to choose what to evict.
//!
//! `hyper` exposes neither, so they are inferred from wrappers around its socket ([`WatchedSocket`]) and
//! around each request's body and reply ([`Exchange`]). These report to the connection's [`Activity`], which
//! updates its [`ConnectionPermit`].

mod exchange;
mod socket;

use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::{Context, Poll, Wake, Waker},
    time::{Duration, Instant},
};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use slab::Slab;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::http::{
    admission::{ConnectionPermit, Usage, Wait},
    dap::min_rate::time_bought,
};

pub(crate) use self::{
    exchange::{Exchange, RequestBody},
    socket::WatchedSocket,
};

/// What may pile up behind a socket that takes no more: TLS records, `hyper`'s buffer, and the heads of replies.
const BLOCKED_BYTES: usize = 256 << 10;
/// A connection whose requests hold less than this is read for as long as its port has any memory. It is enough
/// for a proxy with fifty uploads under way.
const FEW_REQUESTS_BYTES: usize = 256 << 10;
/// A new HTTP/2 connection is charged in advance for that much and the two windows that it may overshoot by, for
/// this long. Otherwise a burst of them would all be let in before the first had shown its size.
pub(crate) const ADVANCE_BYTES: usize = FEW_REQUESTS_BYTES + (128 << 10);
const ADVANCE_FOR: Duration = Duration::from_millis(50);
/// How often a connection is checked for having timed out.
const TIMEOUT_CHECK_GAP: Duration = Duration::from_secs(5);
/// How long an eviction waits for the socket to be read once more, and then between its checks on the handlers.
const LAST_LOOK: Duration = Duration::from_millis(5);
/// The longest that an eviction waits for handlers that have not run.
const MAX_LAST_LOOK: Duration = Duration::from_secs(2);
/// How long a connection that was told to go away may keep the node waiting. A request that crossed the notice
/// arrives within one round trip.
const LINGER: Duration = Duration::from_secs(1);
/// The same while the port is short of memory, and how often a lingering connection is checked.
const SHORT_LINGER: Duration = Duration::from_millis(100);

/// One connection's state, shared by its socket and its requests.
pub(crate) struct Activity {
    permit: ConnectionPermit,
    /// The memory of the connection's own buffers.
    buffer_bytes: usize,
    /// HTTP/2's flow-control window, which a client can fill before its bodies are read. `None` for HTTP/1.1.
    window_bytes: Option<usize>,
    state: Mutex<State>,
}

struct State {
    /// Requests whose bodies have not ended.
    receiving: usize,
    /// The most that those bodies can hold: the sum of their declared lengths, each capped at the window.
    declared_bytes: usize,
    /// An entry for each of those bodies that is still small, and so is read without waiting for any budget. It holds
    /// the handler's waker if the last read found nothing, and `None` if there may be bytes that the node has not read.
    small_bodies: Slab<Option<Waker>>,
    /// Requests that have arrived whole, and have no reply yet.
    working: usize,
    /// Replies that have not been sent whole.
    replying: usize,
    /// Part of an HTTP/1.1 head has arrived.
    has_partial_head: bool,
    /// The socket takes no more, because the client does not read.
    is_blocked: bool,
    /// The socket is not being read, because its port has no memory.
    is_paused: bool,
    /// The memory of its requests and their replies.
    bytes: usize,
    /// The least that is charged for them: [`ADVANCE_BYTES`] while an HTTP/2 connection is new, and then
    /// zero.
    advance_bytes: usize,
    /// The time up to which the client has kept to the minimum rate, or at which it became idle.
    paid_until: Instant,
    usage: Usage,
}

impl State {
    fn awaits_client(&self) -> bool {
        self.receiving > 0 || self.replying > 0 || self.has_partial_head || self.is_blocked
    }

    /// Whether the node may have bytes of a small request that it has not got round to reading. A new connection
    /// that was paused before its first request has had no chance to show whether it is live.
    fn has_unread(&self) -> bool {
        let is_unheard = self.is_paused && self.bytes == 0 && self.usage.served == 0;
        is_unheard || self.small_bodies.iter().any(|(_, waker)| waker.is_none())
    }

    /// Credits the client with the time that `bytes` take at the minimum rate.
    fn credit(&mut self, bytes: usize, now: Instant) {
        self.paid_until = now.min(self.paid_until + time_bought(bytes, self.bytes));
    }
}

impl Activity {
    /// Follows a connection whose own buffers take `buffer_bytes`.
    pub(super) fn new(
        permit: ConnectionPermit,
        buffer_bytes: usize,
        window_bytes: Option<usize>,
    ) -> Arc<Self> {
        let state = State {
            receiving: 0,
            declared_bytes: 0,
            small_bodies: Slab::new(),
            working: 0,
            replying: 0,
            has_partial_head: false,
            is_blocked: false,
            is_paused: false,
            bytes: 0,
            advance_bytes: if window_bytes.is_some() { ADVANCE_BYTES } else { 0 },
            paid_until: Instant::now(),
            usage: Usage::NEW,
        };
        let activity = Self { permit, buffer_bytes, window_bytes, state: Mutex::new(state) };
        activity.update(|_, _| {});
        Arc::new(activity)
    }

    /// Changes the state, and tells the permit. The clock does not restart while the node is waiting for the
    /// client, so a client cannot hide stalled requests by making others.
    fn update(&self, change: impl FnOnce(&mut State, Instant)) {
        let mut state = self.state.lock();
        let now = Instant::now();
        let awaited_client = state.awaits_client();
        let was_working = state.working > 0;
        change(&mut state, now);
        if awaited_client != state.awaits_client() || (was_working && !awaited_client) {
            state.paid_until = now;
        }
        let wait = match state.awaits_client() {
            _ if state.working > 0 => None,
            true if state.usage.served == 0 => Some(Wait::shared_by(state.paid_until, state.receiving)),
            true => Some(Wait::busy(state.paid_until)),
            false => Some(Wait::idle(state.paid_until, state.usage)),
        };
        let window_bytes = state.declared_bytes.min(self.window_bytes.unwrap_or(0));
        let blocked_bytes = if state.is_blocked { BLOCKED_BYTES } else { 0 };
        let bytes = (state.bytes + window_bytes + blocked_bytes).max(state.advance_bytes);
        self.permit.update(wait, self.buffer_bytes + bytes, now);
    }

    /// Whether the connection must not be read until evictions have made room. What it has been charged for in
    /// advance is its own.
    fn lacks_memory(&self) -> bool {
        let table = self.permit.table();
        table.is_short_of_memory() && {
            let State { bytes, advance_bytes, .. } = *self.state.lock();
            bytes > FEW_REQUESTS_BYTES || (advance_bytes == 0 && table.is_out_of_memory())
        }
    }

    /// Returns when the connection should close, and whether to tell its client first. A stalled client is simply
    /// dropped, unless it may be a proxy with other clients' requests on their way.
    pub(super) fn closing(&self, draining: &CancellationToken) -> impl Future<Output = bool> {
        let timed_out = async {
            sleep(ADVANCE_FOR).await;
            self.update(|state, _| state.advance_bytes = 0);
            while !self.permit.wait().is_some_and(|wait| wait.has_timed_out(Instant::now())) {
                sleep(TIMEOUT_CHECK_GAP).await;
            }
        };
        let evicted = async {
            loop {
                self.permit.evicted().await;
                self.last_look().await;
                if self.permit.is_evicted() {
                    return;
                }
            }
        };
        OwnWaker::new(async move {
            tokio::select! {
                () = draining.cancelled() => return true,
                () = evicted => {}
                () = timed_out => {}
            }
            let may_be_proxy = self.window_bytes.is_some() && self.state.lock().usage.served > 0;
            may_be_proxy || self.permit.wait().is_none_or(|wait| wait.is_idle)
        })
    }

    /// Lets the node catch up with an evicted connection before closing it. On a busy node, a request can lie whole in
    /// a buffer for longer than the connection's patience, and reading it cancels the eviction.
    ///
    /// The socket is read first, by this same task. Then each small body's handler is woken, and the look ends when
    /// all of them have again found nothing to read.
    async fn last_look(&self) {
        let deadline = Instant::now() + MAX_LAST_LOOK;
        sleep(LAST_LOOK).await;
        let handlers: Vec<_> =
            self.state.lock().small_bodies.iter_mut().filter_map(|(_, waker)| waker.take()).collect();
        handlers.into_iter().for_each(Waker::wake);
        while self.permit.is_evicted() && self.state.lock().has_unread() && Instant::now() < deadline {
            sleep(LAST_LOOK).await;
        }
    }

    /// Returns when a connection that was told to go away has kept the node waiting for too long since.
    pub(super) async fn lingered(&self) {
        let told = Instant::now();
        loop {
            sleep(SHORT_LINGER).await;
            let linger = if self.permit.table().is_short_of_memory() { SHORT_LINGER } else { LINGER };
            let now = Instant::now();
            if self.permit.wait().is_some_and(|wait| wait.length(now).min(now - told) >= linger) {
                return;
            }
        }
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
