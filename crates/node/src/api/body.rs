//! Reads a request's body within limits on its size, its time and the memory of all bodies together.
//!
//! A body that finds no memory waits for it, and while any waits, every stalled body gives its memory up.

#[cfg(test)]
mod tests;

use std::{
    pin::{Pin, pin},
    time::Duration,
};

use bytes::Bytes;
use dap::Problem;
use futures::FutureExt;
use http_body_util::BodyExt;
use hyper::body::Body;
use tokio::{
    sync::watch,
    task::unconstrained,
    time::{Instant, sleep_until, timeout},
};

use super::{
    Refusal,
    min_rate::{MAX_TIME, time_bought},
};
use crate::{
    Trouble,
    budget::{BUSY, Budget, MAX_WAIT, Permit},
};

/// A body up to this size is charged to its connection, so that a lone report never waits for bulk uploads.
pub(crate) const SMALL_BYTES: usize = 16 << 10;
/// The most memory that a stranger's body holds for each byte that has arrived.
const GROWTH: usize = 4;
/// How long a stranger's body waits for memory. In this time several hundred stalled ones can be cleared away.
const UPLOAD_WAIT: Duration = Duration::from_secs(10);
/// How far a stranger's body may fall behind the minimum rate before it is stalled. A distant sender pauses for
/// round trips, so within these bounds it is allowed twice the longest pause that it has come back from.
const MIN_UPLOAD_LAG: Duration = Duration::from_millis(200);
const MAX_UPLOAD_LAG: Duration = Duration::from_secs(1);
/// The same for the peer and the collector, who stall only when their machine or link has failed.
const AUTHORIZED_LAG: Duration = Duration::from_secs(5);
const STALLED: Trouble = Trouble::Busy("the body arrives too slowly, and other requests need its memory");

/// Who may have sent a body.
#[derive(Clone, Copy)]
pub(super) enum Sender {
    /// The body is charged whole, so it can wait its turn without holding a part.
    Authorized,
    /// The body is charged as it arrives, so that announcing one holds no memory.
    Anyone,
}

/// The memory for all the bodies that a node is reading or working on.
pub(crate) struct BodyBudget {
    all: Budget,
    /// The half of `all` that bodies may hold while they will still need more. The rest lets some of them finish,
    /// so they cannot all wait for each other.
    growing: Budget,
    /// How many bodies wait for memory.
    waiters: watch::Sender<usize>,
}

/// One body's share of the [`BodyBudget`], until it is dropped.
#[derive(Default)]
pub(super) struct BodyPermit {
    all: Option<Permit>,
    growing: Option<Permit>,
}

/// Counts one body among those that wait for memory, until it is dropped.
struct Waiter<'a>(&'a watch::Sender<usize>);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|waiters| *waiters -= 1);
    }
}

impl BodyBudget {
    /// A budget of this size.
    pub fn megabytes(size: u32) -> Self {
        let all = Budget::megabytes(size);
        Self { growing: Budget::bytes(all.size() / 2), all, waiters: watch::Sender::new(0) }
    }

    /// Makes `permit` cover at least `bytes` of a body that needs `whole` at most, and returns how many it covers.
    /// A body that already holds a part never waits for another part, only for the whole.
    async fn grow(&self, permit: &mut BodyPermit, bytes: usize, whole: usize) -> usize {
        let (part, is_first) = (bytes as u64, permit.all.is_none());
        if bytes < whole && part <= self.growing.size() {
            let mut growth = pin!(async {
                self.growing.grow(&mut permit.growing, part).await;
                self.all.grow(&mut permit.all, part).await;
            });
            if is_first {
                self.wait(growth).await;
                return bytes;
            }
            if unconstrained(&mut growth).now_or_never().is_some() {
                return bytes;
            }
        }
        self.wait(pin!(self.all.grow(&mut permit.all, whole as u64))).await;
        permit.growing = None;
        whole
    }

    /// Runs `growth`, and tells the stalled bodies if it has to wait.
    async fn wait(&self, mut growth: Pin<&mut impl Future<Output = ()>>) {
        if unconstrained(&mut growth).now_or_never().is_none() {
            self.waiters.send_modify(|waiters| *waiters += 1);
            let _waiter = Waiter(&self.waiters);
            growth.await;
        }
    }

    /// Returns when `stalled_at` has passed and some body waits for memory.
    async fn needed_after(&self, stalled_at: Instant) {
        sleep_until(stalled_at).await;
        _ = self.waiters.subscribe().wait_for(|&waiters| waiters > 0).await;
    }
}

/// How well a body keeps to the minimum rate.
struct Progress {
    /// The time up to which its bytes have paid.
    paid_until: Instant,
    last_arrival: Instant,
    longest_pause: Duration,
}

impl Progress {
    fn start() -> Self {
        let now = Instant::now();
        Self { paid_until: now, last_arrival: now, longest_pause: Duration::ZERO }
    }

    fn note_arrival(&mut self, bytes: usize, held: usize) {
        let now = Instant::now();
        self.paid_until = now.min(self.paid_until + time_bought(bytes, held));
        self.longest_pause = self.longest_pause.max(now - self.last_arrival);
        self.last_arrival = now;
    }

    /// Starts the clock again after a wait that was not the sender's fault.
    fn resume(&mut self) {
        *self = Self { longest_pause: self.longest_pause, ..Self::start() };
    }

    fn stalled_at(&self, sender: Sender) -> Instant {
        let lag = match sender {
            Sender::Authorized => AUTHORIZED_LAG,
            Sender::Anyone => (2 * self.longest_pause).clamp(MIN_UPLOAD_LAG, MAX_UPLOAD_LAG),
        };
        self.paid_until + lag
    }
}

/// The body, and the permit for its memory.
pub(super) async fn read<B: Body<Data = Bytes> + Unpin>(
    budget: &BodyBudget,
    body: B,
    limit: usize,
    sender: Sender,
) -> Result<(Bytes, BodyPermit), Refusal> {
    let whole = timeout(MAX_TIME, collect(budget, body, limit, sender)).await;
    whole.unwrap_or_else(|_| Err(Problem::plain(408, "the body did not arrive within 30 seconds").into()))
}

async fn collect<B: Body<Data = Bytes> + Unpin>(
    budget: &BodyBudget,
    mut body: B,
    limit: usize,
    sender: Sender,
) -> Result<(Bytes, BodyPermit), Refusal> {
    let too_large = || Problem::plain(413, format!("this request may be {limit} bytes long"));
    let declared =
        usize::try_from(body.size_hint().lower()).ok().filter(|&len| len <= limit).ok_or_else(too_large)?;
    let whole = if declared > 0 { declared } else { limit };
    let (mut bytes, mut permit, mut covered) = (Vec::new(), BodyPermit::default(), SMALL_BYTES);
    let mut progress = Progress::start();
    loop {
        // The waits are boxed, so that a small upload's future stays small.
        let stalled = async { Box::pin(budget.needed_after(progress.stalled_at(sender))).await };
        let frame = tokio::select! {
            biased;
            frame = body.frame() => frame,
            () = stalled, if permit.all.is_some() => return Err(STALLED.into()),
        };
        let Some(frame) = frame else { return Ok((bytes.into(), permit)) };
        // Not 400: the request may have been sound, and can be sent again.
        let frame = frame.map_err(|_| Problem::plain(408, "the body broke off"))?;
        let Ok(data) = frame.into_data() else { continue };
        progress.note_arrival(data.len(), covered);
        let len = bytes.len() + data.len();
        if len > limit {
            return Err(too_large().into());
        }
        if len > covered {
            let (needed, wait) = match sender {
                Sender::Authorized => (whole, MAX_WAIT),
                Sender::Anyone => (whole.min(len * GROWTH), UPLOAD_WAIT),
            };
            covered =
                Box::pin(timeout(wait, budget.grow(&mut permit, needed, whole))).await.map_err(|_| BUSY)?;
            progress.resume();
        }
        if len == declared && bytes.is_empty() {
            return Ok((data, permit));
        }
        let capacity = if len > SMALL_BYTES { covered } else { len.next_power_of_two().min(whole) };
        bytes.reserve_exact(capacity.saturating_sub(bytes.len()));
        bytes.extend_from_slice(&data);
    }
}
