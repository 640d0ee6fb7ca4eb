//! Admission control for one port: which connections get a slot, and which are evicted to free one.
//!
//! Every open connection holds a [`ConnectionPermit`] from its port's [`ConnectionTable`], through which it
//! reports its memory and whether the node is waiting for its client. Nothing is evicted while there is room.
//! When slots or memory run short, the table picks connections, and wakes their owners to close them.
//!
//! Each wait has a *patience*: the grace period during which it cannot cost the connection its slot. One rule evicts:
//! only past the patience, idle before under way, and the most overdue first. Three invariants follow.
//!
//! - A connection to which the node owes a reply is never picked.
//! - Idle connections make room ahead of need. One that is under way is picked only if that is not enough.
//! - While every connection is within its patience, newcomers queue in the kernel, in order. So stalled
//!   clients cannot push a live one out by reconnecting.

mod acceptor;
mod handshakes;
mod limits;
mod monitor;
#[cfg(test)]
pub(super) mod tests;

use std::{
    collections::BinaryHeap,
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

use self::handshakes::HandshakeCounts;

pub(crate) use self::{
    acceptor::{Acceptor, Next},
    limits::{CONNECTION_BYTES, Limits, PortLimits},
    monitor::ConnectionMetrics,
};

/// An idle connection is closed after this long. The side that closes first avoids the race with a request, so this
/// outlasts the balancers that keep theirs for ten minutes.
pub(crate) const MAX_IDLE: Duration = Duration::from_secs(11 * 60);
/// A stalled connection is closed after this long, which leaves time to answer a late body with 408.
pub(crate) const MAX_STALL: Duration = MAX_TIME.saturating_add(Duration::from_secs(5));
/// The patience for a handshake, a request or a reply under way: three round trips of 300 ms and a lost packet.
const BUSY_PATIENCE: Duration = Duration::from_secs(2);
/// The patience for an idle connection is this times the square of the requests that it has had served, up to the
/// limit. So a browser's, which has done its one upload, goes long before one in a proxy's pool.
const IDLE_PATIENCE_UNIT: Duration = Duration::from_millis(50);
/// The most patience that an idle connection can earn.
const MAX_IDLE_PATIENCE: Duration = Duration::from_secs(3);
/// The least patience of a connection that [shares it](Wait::shared_by) among many requests.
const MIN_PATIENCE: Duration = Duration::from_millis(50);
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
    /// How many handshakes have begun, and how many have failed.
    pub handshakes: HandshakeCounts,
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
}

impl Wait {
    /// A wait for the rest of a handshake or a request, or for the client to read a reply.
    pub(crate) fn busy(since: Instant) -> Self {
        Self { since, patience: BUSY_PATIENCE, is_idle: false }
    }

    /// The same, for a connection that has this many unfinished requests and has not yet had one served. It holds
    /// the memory of many clients, so its patience is divided by the square of their number. Thousands of such
    /// connections can then be cleared away in a second, whatever number they choose.
    pub(crate) fn shared_by(since: Instant, requests: usize) -> Self {
        let patience = BUSY_PATIENCE / (requests as u32).max(1).saturating_pow(2);
        Self { patience: patience.max(MIN_PATIENCE), ..Self::busy(since) }
    }

    /// A wait for the next request.
    pub(crate) fn idle(since: Instant, usage: Usage) -> Self {
        let earned = IDLE_PATIENCE_UNIT * u32::from(usage.served.max(1)).pow(2);
        let patience = if usage.expects_request { BUSY_PATIENCE } else { earned.min(MAX_IDLE_PATIENCE) };
        Self { since, patience, is_idle: true }
    }

    /// How long it has lasted.
    pub(crate) fn length(&self, now: Instant) -> Duration {
        now.saturating_duration_since(self.since)
    }

    /// The connection's priority for eviction, the highest first. It has none within its patience.
    fn rank(&self, now: Instant) -> Option<(bool, u64)> {
        let millionths = (self.length(now).div_duration_f64(self.patience) * 1e6) as u64;
        (millionths >= 1_000_000).then_some((self.is_idle, millionths))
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
            handshakes: HandshakeCounts::new(port, &metrics.handshakes_failed),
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
        let entry =
            Entry { wait: Some(Wait::busy(now)), bytes: CONNECTION_BYTES, is_evicted: false, owner: None };
        let entry = Arc::new(Mutex::new(entry));
        self.handshakes.note_begun();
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

    /// Evicts idle connections from fifteen sixteenths of the slots or three quarters of the memory, since closing
    /// takes time. Stalled ones go only if that does not stop the slots from running out, or the memory from
    /// filling further.
    fn evict_if_crowded(&self, now: Instant) {
        let PortLimits { connections, bytes, .. } = self.limits;
        let by_idle = self.excess_over(Room { slots: connections - connections / 16, bytes: bytes / 4 * 3 });
        if by_idle != Room::default() {
            self.evict(by_idle, self.excess_over(Room { slots: connections, bytes: bytes / 32 * 25 }), now);
        }
    }

    /// What must be freed to get below `level`, and an extra thirty-second, so that one scan serves many newcomers.
    fn excess_over(&self, level: Room) -> Room {
        let excess = |used: usize, level| used.checked_sub(level).map_or(0, |over| over + 1 + used / 32);
        Room {
            slots: excess(self.open.load(Relaxed), level.slots),
            bytes: excess(self.bytes.load(Relaxed), level.bytes),
        }
    }

    /// Tries to free `by_idle` from idle connections, and then the rest of `by_any` from stalled ones. Connections
    /// that are already leaving count towards both.
    fn evict(&self, by_idle: Room, by_any: Room, now: Instant) {
        let Some(mut next_scan) = self.next_scan.try_lock().filter(|next| **next <= now) else { return };
        *next_scan = now + SCAN_GAP;
        let entries = self.entries.lock();
        let mut freed = Room::default();
        let mut candidates = Vec::new();
        for (key, entry) in entries.iter() {
            let entry = entry.lock();
            if entry.is_evicted {
                freed.add_connection(entry.bytes);
            } else if let Some(rank) = entry.wait.and_then(|wait| wait.rank(now)) {
                candidates.push((rank, key));
            }
        }
        let mut candidates = BinaryHeap::from(candidates);
        let mut owners = Vec::new();
        while let Some(((is_idle, _), key)) = candidates.pop() {
            if freed.covers(if is_idle { by_idle } else { by_any }) {
                break;
            }
            let mut entry = entries[key].lock();
            // Its client may have been heard from since it was ranked.
            let Some(wait) = entry.wait.filter(|wait| wait.rank(now).is_some()) else { continue };
            freed.add_connection(entry.bytes);
            entry.is_evicted = true;
            owners.extend(entry.owner.clone());
            if !wait.is_idle && wait.length(now) < BUSY_PATIENCE {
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

/// An amount of what connections hold.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Room {
    slots: usize,
    bytes: usize,
}

impl Room {
    fn add_connection(&mut self, bytes: usize) {
        self.slots += 1;
        self.bytes += bytes;
    }

    fn covers(self, needed: Self) -> bool {
        self.slots >= needed.slots && self.bytes >= needed.bytes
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

    /// Records what the node waits for, if anything, and all the memory that the connection holds. An eviction is
    /// cancelled if that puts the connection back within its patience.
    pub(crate) fn update(&self, wait: Option<Wait>, bytes: usize, now: Instant) {
        let mut entry = self.entry.lock();
        entry.is_evicted = entry.is_evicted && wait.is_some_and(|wait| wait.rank(now).is_some());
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
        self.update(shelter.is_err().then(|| Wait::busy(began)), held, began);
        let _first = self.table.memory_queue.lock().await;
        while self.table.is_short_of_memory() {
            tokio::time::sleep(SCAN_GAP).await;
        }
        let now = Instant::now();
        if now - began > LONG_WAIT {
            self.table.note_shortage(Shortage::Memory, now);
        }
        self.update(Some(Wait::busy(now)), bytes, now);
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
