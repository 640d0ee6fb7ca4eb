//! Admission control for one port: which connections get a slot, and which are evicted to free one.
//!
//! Every open connection holds a [`ConnectionPermit`] from its port's [`ConnectionTable`], through which it
//! reports its memory and whether the node is waiting for its client. Nothing is evicted while there is room.
//! When slots or memory run short, the table picks the connections that have kept the node waiting longest,
//! and wakes their owners to close them.
//!
//! Each wait has a *patience*: the grace period during which it cannot cost the connection its slot. Two
//! invariants follow.
//!
//! - A connection to which the node owes a reply is never picked.
//! - While every connection is within its patience, newcomers queue in the kernel, in order. So stalled
//!   clients cannot push a live one out by reconnecting.

mod acceptor;
mod limits;
mod monitor;
#[cfg(test)]
pub(super) mod tests;

use std::{
    cmp::Reverse,
    future::poll_fn,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Poll, Waker},
    time::{Duration, Instant},
};

use http::StatusCode;
use parking_lot::Mutex;
use prometheus::IntCounter;
use slab::Slab;

use crate::http::dap::min_rate::MAX_TIME;

pub(crate) use self::{
    acceptor::{Acceptor, Next},
    limits::{CONNECTION_BYTES, Limits, PortLimits},
    monitor::ConnectionMetrics,
};

/// An idle connection is closed after this long. Proxies commonly give theirs up after a minute, and the side that
/// closes first avoids the race with a request.
pub(crate) const MAX_IDLE: Duration = Duration::from_secs(80);
/// A stalled connection is closed after this long, which leaves time to answer a late body with 408.
const MAX_STALL: Duration = MAX_TIME.saturating_add(Duration::from_secs(5));
/// The patience for a handshake, a request or a reply under way: three round trips of 300 ms and a lost packet.
const BUSY_PATIENCE: Duration = Duration::from_secs(2);
/// The patience for an idle connection is this times the square of the requests that it has had served, up to the
/// limit. So a browser's, which has done its one upload, goes long before one in a proxy's pool.
const IDLE_PATIENCE_UNIT: Duration = Duration::from_millis(50);
/// The most patience that an idle connection can earn.
const MAX_IDLE_PATIENCE: Duration = Duration::from_secs(3);
/// When memory is short, a connection that holds more than this has less patience, in proportion. So whatever size
/// stalled clients choose, thousands of them can be cleared away in a second.
const SMALL_BUFFERS_BYTES: usize = 2 * CONNECTION_BYTES;
/// The least patience, which the largest connections get when memory is short.
const MIN_PATIENCE: Duration = Duration::from_millis(50);
/// The same for a connection that has had a request served, and so may be a distant proxy's.
const MIN_POOLED_PATIENCE: Duration = Duration::from_millis(500);
/// The least time between two scans of the table, and so how often anyone who waits for room looks again.
pub(crate) const SCAN_GAP: Duration = Duration::from_millis(10);
/// A wait for memory that lasts this long raises the alarm.
const LONG_WAIT: Duration = Duration::from_secs(1);

/// A port's open connections.
pub(crate) struct ConnectionTable {
    port: &'static str,
    limits: PortLimits,
    entries: Mutex<Slab<Arc<Mutex<Entry>>>>,
    /// The number of `entries` and the sum of their bytes, to be read without the lock.
    open: AtomicUsize,
    bytes: AtomicUsize,
    /// The earliest time for the next scan for connections to evict.
    next_scan: Mutex<Instant>,
    /// Connections that wait for memory queue here, so that only the first of them polls.
    memory_queue: tokio::sync::Mutex<()>,
    /// The memory that connections in that queue may hold and yet be safe from eviction: three quarters of it.
    sheltered_bytes: tokio::sync::Semaphore,
    /// When clients last suffered from a shortage, and from which.
    last_shortage: Mutex<Option<(Instant, Shortage)>>,
    evicted: IntCounter,
    cut_off: IntCounter,
    turned_away: IntCounter,
}

/// What a port has run out of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shortage {
    /// It has as many connections as it may.
    Slots,
    /// Its connections hold as much memory as they may.
    Memory,
    /// The process could open no more files, though the port had slots left.
    Files,
}

/// What the table knows of one connection.
struct Entry {
    /// The node's wait for the client, or `None` while the client waits for a reply or for memory.
    wait: Option<Wait>,
    bytes: usize,
    is_evicted: bool,
    /// Wakes the task or thread that must close the connection when it is evicted.
    owner: Option<Waker>,
}

/// The node's wait for a client.
#[derive(Clone, Copy)]
pub(crate) struct Wait {
    /// When it began, moved forward by the time that the client's bytes take at the [minimum
    /// rate](crate::http::dap::min_rate).
    since: Instant,
    /// How long it must have lasted before the connection can lose its slot.
    patience: Duration,
    /// Whether the connection is between requests.
    pub is_idle: bool,
    /// Whether the connection has had a request served, and so may belong to a proxy's pool.
    is_pooled: bool,
}

impl Wait {
    /// A wait for the rest of a handshake or a request, or for the client to read a reply.
    pub(crate) fn busy(since: Instant, usage: Usage) -> Self {
        Self { since, patience: BUSY_PATIENCE, is_idle: false, is_pooled: usage.served > 0 }
    }

    /// A wait for the next request.
    pub(crate) fn idle(since: Instant, usage: Usage) -> Self {
        let earned = IDLE_PATIENCE_UNIT * u32::from(usage.served.max(1)).pow(2);
        let patience = if usage.expects_request { BUSY_PATIENCE } else { earned.min(MAX_IDLE_PATIENCE) };
        Self { patience, is_idle: true, ..Self::busy(since, usage) }
    }

    /// How long it has lasted.
    pub(crate) fn length(&self, now: Instant) -> Duration {
        now.saturating_duration_since(self.since)
    }

    /// Whether the connection should be closed even though there is room.
    pub(crate) fn has_timed_out(&self, now: Instant) -> bool {
        self.length(now) > if self.is_idle { MAX_IDLE } else { MAX_STALL }
    }
}

/// What a connection has been used for, which tells how likely it is to be used again.
#[derive(Clone, Copy)]
pub(crate) struct Usage {
    /// How many requests have succeeded, up to 255.
    pub served: u8,
    /// The connection is new, or its last reply was to a browser's preflight.
    expects_request: bool,
}

impl Usage {
    /// A connection that has had no reply.
    pub(crate) const NEW: Self = Self { served: 0, expects_request: true };

    /// Counts a reply.
    pub(crate) fn note_reply(&mut self, status: StatusCode) {
        self.expects_request = status == StatusCode::NO_CONTENT;
        self.served = self.served.saturating_add((status.is_success() && !self.expects_request).into());
    }
}

impl ConnectionTable {
    /// An empty table. `port` names it in metrics and alarms.
    fn new(port: &'static str, limits: PortLimits, metrics: &ConnectionMetrics) -> Arc<Self> {
        Arc::new(Self {
            port,
            sheltered_bytes: tokio::sync::Semaphore::new(limits.bytes / 4 * 3),
            limits,
            entries: Mutex::default(),
            open: AtomicUsize::new(0),
            bytes: AtomicUsize::new(0),
            next_scan: Mutex::new(Instant::now()),
            memory_queue: Default::default(),
            last_shortage: Mutex::default(),
            evicted: metrics.evicted.with_label_values(&[port]),
            cut_off: metrics.cut_off.with_label_values(&[port]),
            turned_away: metrics.turned_away.with_label_values(&[port]),
        })
    }

    /// What the port may hold.
    pub(crate) fn limits(&self) -> &PortLimits {
        &self.limits
    }

    /// Gives a newcomer a slot. Only the port's [`Acceptor`] calls it, so the count cannot pass the limit.
    fn admit(self: &Arc<Self>, now: Instant) -> Result<ConnectionPermit, Shortage> {
        self.evict_if_crowded(now);
        if self.open.load(Relaxed) >= self.limits.connections {
            return Err(Shortage::Slots);
        }
        if self.bytes.load(Relaxed) + CONNECTION_BYTES > self.limits.bytes {
            return Err(Shortage::Memory);
        }
        let entry = Entry {
            wait: Some(Wait::busy(now, Usage::NEW)),
            bytes: CONNECTION_BYTES,
            is_evicted: false,
            owner: None,
        };
        let entry = Arc::new(Mutex::new(entry));
        self.open.fetch_add(1, Relaxed);
        self.bytes.fetch_add(CONNECTION_BYTES, Relaxed);
        let key = self.entries.lock().insert(entry.clone());
        Ok(ConnectionPermit { table: self.clone(), entry, key })
    }

    /// Whether less than half of the memory is in use.
    pub(crate) fn has_spare_memory(&self) -> bool {
        self.bytes.load(Relaxed) < self.limits.bytes / 2
    }

    /// Whether large buffers must wait until evictions have made room. The last eighth of the memory is kept for
    /// small requests.
    pub(crate) fn is_short_of_memory(&self) -> bool {
        self.holds_more_than(self.limits.bytes / 8 * 7)
    }

    /// Whether newcomers with more than a small request must wait too. They stop short of the limit, so that they
    /// do not hold up the connections that are being served.
    pub(crate) fn is_nearly_out_of_memory(&self) -> bool {
        self.holds_more_than(self.limits.bytes / 16 * 15)
    }

    /// Whether every buffer must wait.
    pub(crate) fn is_out_of_memory(&self) -> bool {
        self.holds_more_than(self.limits.bytes)
    }

    /// Whether more than `bytes` are in use. If so it also starts evictions, since the caller may be about to
    /// wait for them.
    fn holds_more_than(&self, bytes: usize) -> bool {
        let holds_more = self.bytes.load(Relaxed) > bytes;
        if holds_more {
            self.evict_if_crowded(Instant::now());
        }
        holds_more
    }

    /// Starts to evict at fifteen sixteenths of the slots or three quarters of the memory, since closing
    /// takes time. It frees an extra thirty-second, so that one scan serves many newcomers.
    fn evict_if_crowded(&self, now: Instant) {
        let excess = |used: usize, crowded: usize| used.checked_sub(crowded).map(|over| over + 1 + used / 32);
        let PortLimits { connections, bytes, .. } = self.limits;
        let slots = excess(self.open.load(Relaxed), connections - connections / 16);
        let bytes = excess(self.bytes.load(Relaxed), bytes / 4 * 3);
        if slots.is_some() || bytes.is_some() {
            self.evict(slots.unwrap_or(0), bytes.unwrap_or(0), now);
        }
    }

    /// Tries to free this many slots and bytes, counting the connections that are already leaving.
    fn evict(&self, mut slots: usize, mut bytes: usize, now: Instant) {
        let Some(mut next_scan) = self.next_scan.try_lock().filter(|next| **next <= now) else { return };
        *next_scan = now + SCAN_GAP;
        let entries = self.entries.lock();
        let mut candidates = Vec::new();
        for (key, entry) in entries.iter() {
            let entry = entry.lock();
            if entry.is_evicted {
                slots = slots.saturating_sub(1);
                bytes = bytes.saturating_sub(entry.bytes);
            } else if let Some(rank) = entry.rank(now, bytes > 0) {
                candidates.push((Reverse(rank), key));
            }
        }
        candidates.sort_unstable();
        let mut owners = Vec::new();
        for (_, key) in candidates {
            if slots == 0 && bytes == 0 {
                break;
            }
            let mut entry = entries[key].lock();
            // Its client may have been heard from since it was ranked.
            let Some(wait) = entry.rank(now, bytes > 0).and(entry.wait) else { continue };
            slots = slots.saturating_sub(1);
            bytes = bytes.saturating_sub(entry.bytes);
            entry.is_evicted = true;
            owners.extend(entry.owner.clone());
            if !wait.is_idle && wait.length(now) < wait.patience {
                self.turn_away(Shortage::Memory, now);
            }
        }
        drop(entries);
        owners.into_iter().for_each(Waker::wake);
    }

    /// Counts a client that may well have been live, and was not served.
    fn turn_away(&self, shortage: Shortage, now: Instant) {
        self.turned_away.inc();
        self.note_shortage(shortage, now);
    }

    fn note_shortage(&self, shortage: Shortage, now: Instant) {
        *self.last_shortage.lock() = Some((now, shortage));
    }
}

impl Entry {
    /// The connection's priority for eviction: the length of its wait, in millionths of its patience. The
    /// highest goes first, and one that is within its patience has none. When memory is short, the patience
    /// depends on the connection's size, and not on whether it is idle.
    fn rank(&self, now: Instant, is_for_memory: bool) -> Option<u64> {
        let wait = self.wait?;
        let length = wait.length(now);
        let (patience, unit) = if is_for_memory {
            let scale = SMALL_BUFFERS_BYTES as f64 / self.bytes.max(SMALL_BUFFERS_BYTES) as f64;
            let least = if wait.is_pooled { MIN_POOLED_PATIENCE } else { MIN_PATIENCE };
            let scaled = wait.patience.max(BUSY_PATIENCE).mul_f64(scale).max(least);
            (scaled.min(wait.patience), scaled)
        } else {
            (wait.patience, wait.patience)
        };
        (length >= patience).then(|| (length.div_duration_f64(unit) * 1e6) as u64)
    }
}

/// One connection's slot in its port's table, until it is dropped.
pub(crate) struct ConnectionPermit {
    table: Arc<ConnectionTable>,
    entry: Arc<Mutex<Entry>>,
    key: usize,
}

impl ConnectionPermit {
    /// The table that it belongs to.
    pub(crate) fn table(&self) -> &ConnectionTable {
        &self.table
    }

    /// Records what the node waits for, if anything, and all the memory that the connection holds. Beginning or
    /// finishing a request cancels an eviction, but merely sending more bytes does not.
    pub(crate) fn update(&self, wait: Option<Wait>, bytes: usize, now: Instant) {
        let mut entry = self.entry.lock();
        entry.is_evicted &= entry.wait.map(|old| old.is_idle) == wait.map(|new| new.is_idle);
        entry.wait = wait;
        let before = std::mem::replace(&mut entry.bytes, bytes);
        drop(entry);
        if bytes > before {
            self.table.bytes.fetch_add(bytes - before, Relaxed);
            self.table.evict_if_crowded(now);
        } else if bytes < before {
            self.table.bytes.fetch_sub(before - bytes, Relaxed);
        }
    }

    /// Waits its turn until there is memory, and then charges the connection `bytes` in all. It is safe from
    /// eviction meanwhile, unless the queue already holds so much that it would be waiting for its own memory.
    pub(crate) async fn reserve(&self, bytes: usize) {
        let began = Instant::now();
        let held = self.entry.lock().bytes;
        let shelter = self.table.sheltered_bytes.try_acquire_many(held as u32);
        self.update(shelter.is_err().then(|| Wait::busy(began, Usage::NEW)), held, began);
        let _first = self.table.memory_queue.lock().await;
        while self.table.is_short_of_memory() {
            tokio::time::sleep(SCAN_GAP).await;
        }
        let now = Instant::now();
        if now - began > LONG_WAIT {
            self.table.note_shortage(Shortage::Memory, now);
        }
        self.update(Some(Wait::busy(now, Usage::NEW)), bytes, now);
    }

    /// What the node waits for, if anything.
    pub(crate) fn wait(&self) -> Option<Wait> {
        self.entry.lock().wait
    }

    /// Names who is woken when the connection is evicted.
    pub(crate) fn set_owner(&self, owner: Waker) {
        self.entry.lock().owner = Some(owner);
    }

    /// Whether the connection's owner should close it.
    pub(crate) fn is_evicted(&self) -> bool {
        self.entry.lock().is_evicted
    }

    /// Returns once the connection is evicted. The caller becomes its owner.
    pub(crate) async fn evicted(&self) {
        poll_fn(|context| {
            self.set_owner(context.waker().clone());
            if self.is_evicted() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }

    /// Runs `work`, but gives it up if the connection is evicted.
    pub(crate) async fn unless_evicted<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            output = work => Some(output),
            () = self.evicted() => None,
        }
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        self.table.entries.lock().remove(self.key);
        let entry = self.entry.lock();
        self.table.bytes.fetch_sub(entry.bytes, Relaxed);
        self.table.open.fetch_sub(1, Relaxed);
        if entry.is_evicted {
            self.table.evicted.inc();
            self.table.cut_off.inc_by(entry.wait.is_some_and(|wait| !wait.is_idle).into());
        }
    }
}
