//! The entries that a busy queue's leader keeps back from a standby, so that most can be sent [thin](crate::thin).
//!
//! They go as one append, in which only the bodies that are still pending are whole. So the longer they wait, the less is sent.
//! The price is that append: a standby must store it before it can help to commit. This module does no I/O.

use std::time::Duration;

use openraft::raft::AppendEntriesRequest;
use openraft::{EntryPayload, LogIdOptionExt};
use tokio::time::Instant;

use crate::raft::{LogEntry, Types, weight};

/// Entries wait for at most this many ticks, and never for longer than [`LONGEST_WAIT`].
const WAIT_TICKS: u32 = 45;
/// With the time to send them, every copy is made within five seconds.
const LONGEST_WAIT: Duration = Duration::from_millis(4600);
/// After this share of the wait they go as soon as bodies have been finished, since fewest are pending just then.
const RIPE_SHARE: f64 = 0.8;
/// They go once they weigh this much, which bounds what a standby must store when it is called.
pub(super) const MAX_BYTES: usize = 64 << 20;
/// Or once there are this many. With Raft's next 300, and two parts each, they still fit a frame.
const MAX_ENTRIES: usize = 1200;
/// A queue is busy while it gets this many bytes of bodies in every [`BUSY_TICKS`]. Fewer are not worth a late copy.
const BUSY_BYTES: usize = 64 << 10;
const BUSY_TICKS: u32 = 5;

/// What a machine had finished once it had applied the entry `at`: every body before the index `before`.
#[derive(Clone, Copy)]
pub(crate) struct Finished {
    pub at: u64,
    pub before: u64,
}

/// One append that is being gathered.
pub(super) struct Withheld {
    append: AppendEntriesRequest<Types>,
    /// How many of its first entries have been finished.
    finished: usize,
    bytes: usize,
    tick: Duration,
    /// When the gathering began. Entries are added once a tick, so the first may be that much older.
    since: Instant,
    is_ripe: bool,
    /// When the queue was last seen to be busy, and the bytes of bodies since.
    busy: (Instant, usize),
}

fn body_bytes(entries: &[LogEntry]) -> usize {
    let of = |entry: &LogEntry| match &entry.payload {
        EntryPayload::Normal(entry) => entry.body.len(),
        _ => 0,
    };
    entries.iter().map(of).sum()
}

impl Withheld {
    /// Begins to gather what follows an append that is sent `now`, if that shows the queue to be busy.
    pub(super) fn after(sent: &AppendEntriesRequest<Types>, now: Instant, tick: Duration) -> Option<Self> {
        (body_bytes(&sent.entries) >= BUSY_BYTES).then(|| Self::following(sent, now, tick, (now, 0)))
    }

    fn following(
        sent: &AppendEntriesRequest<Types>,
        since: Instant,
        tick: Duration,
        busy: (Instant, usize),
    ) -> Self {
        let prev_log_id = sent.entries.last().map(|entry| entry.log_id).or(sent.prev_log_id);
        let append = AppendEntriesRequest { prev_log_id, entries: Vec::new(), ..*sent };
        Self { append, finished: 0, bytes: 0, tick, since, is_ripe: false, busy }
    }

    /// The indexes of its entries.
    pub(super) fn indexes(&self) -> std::ops::Range<u64> {
        let first = self.append.prev_log_id.next_index();
        first..first + self.append.entries.len() as u64
    }

    /// Adds Raft's next append, and drops the bodies that are `finished` by an entry that it now has.
    pub(super) fn add(
        &mut self,
        next: AppendEntriesRequest<Types>,
        finished: Option<Finished>,
        now: Instant,
    ) {
        assert_eq!(next.prev_log_id.next_index(), self.indexes().end, "a stream of appends has no gaps");
        self.busy.1 += body_bytes(&next.entries);
        if self.busy.1 >= BUSY_BYTES {
            self.busy = (now, 0);
        }
        self.bytes += next.entries.iter().map(weight).sum::<usize>();
        self.append.entries.extend(next.entries);
        self.append.leader_commit = next.leader_commit;
        let Some(Finished { at, before }) = finished.filter(|it| it.at < self.indexes().end) else { return };
        for entry in self.append.entries[self.finished..].iter_mut().take_while(|it| it.log_id.index < before)
        {
            self.finished += 1;
            if let EntryPayload::Normal(entry) = &mut entry.payload
                && !entry.body.is_empty()
            {
                self.bytes -= entry.body.len();
                *entry = entry.thinned(at);
                self.is_ripe = now >= self.since + Self::wait(self.tick).mul_f64(RIPE_SHARE);
            }
        }
    }

    fn wait(tick: Duration) -> Duration {
        (WAIT_TICKS * tick).min(LONGEST_WAIT.saturating_sub(tick))
    }

    /// When the append must go, if nothing more is added.
    pub(super) fn due(&self) -> Instant {
        if self.is_ripe || self.bytes >= MAX_BYTES || self.append.entries.len() >= MAX_ENTRIES {
            return self.since;
        }
        (self.since + Self::wait(self.tick)).min(self.busy_until())
    }

    fn busy_until(&self) -> Instant {
        self.busy.0 + BUSY_TICKS * self.tick
    }

    /// The append, and the gathering of the next if the queue is still busy.
    pub(super) fn release(self, now: Instant) -> (AppendEntriesRequest<Types>, Option<Self>) {
        let next =
            (now < self.busy_until()).then(|| Self::following(&self.append, now, self.tick, self.busy));
        (self.append, next)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::Entry;
    use crate::raft::{ReplicaId, Vote, log_id};
    use crate::thin::missing_finisher;

    const TICK: Duration = Duration::from_millis(100);

    fn append(index: u64, bytes: usize) -> AppendEntriesRequest<Types> {
        let payload = EntryPayload::Normal(Entry { head: "head".into(), body: vec![1; bytes].into() });
        AppendEntriesRequest {
            vote: Vote::new(1, ReplicaId::NOBODY),
            prev_log_id: index.checked_sub(1).map(|index| log_id(1, index)),
            entries: vec![LogEntry { log_id: log_id(1, index), payload }],
            leader_commit: None,
        }
    }

    /// Adds an entry in each tick until the append is due. Returns how many entries it has, and how many of them are whole.
    fn gathered(bytes: usize, finished: impl Fn(u64) -> Finished) -> (usize, usize) {
        let start = Instant::now();
        let mut withheld = Withheld::after(&append(0, BUSY_BYTES), start, TICK).unwrap();
        for index in 1.. {
            let now = start + TICK * index as u32;
            withheld.add(append(index, bytes), Some(finished(index)), now);
            if now >= withheld.due() {
                break;
            }
        }
        let entries = withheld.release(start).0.entries;
        assert_eq!(missing_finisher(&entries), None);
        (entries.len(), body_bytes(&entries) / bytes)
    }

    #[test]
    fn the_append_goes_just_after_a_job_has_finished_with_only_the_pending_bodies() {
        assert_eq!(
            gathered(BUSY_BYTES, |at| Finished { at, before: (at / 10 * 10).saturating_sub(2) }),
            (40, 3)
        );
    }

    #[test]
    fn bodies_that_stay_pending_go_whole_within_five_seconds() {
        assert_eq!(gathered(BUSY_BYTES, |at| Finished { at, before: 1 }), (45, 45));
    }

    #[test]
    fn an_entry_that_came_in_the_last_rest_and_missed_its_append_goes_within_five_seconds_at_any_tick() {
        for tick in [50, 100, 500, 1000].map(Duration::from_millis) {
            let came = Instant::now();
            let withheld = Withheld::after(&append(0, BUSY_BYTES), came, tick).unwrap();
            let next = withheld.release(came + tick).1.unwrap();
            assert!(next.due() - came <= Duration::from_millis(4600), "{tick:?}");
        }
    }

    #[test]
    fn no_body_is_dropped_for_a_finisher_that_the_append_lacks() {
        assert_eq!(gathered(BUSY_BYTES, |at| Finished { at: at + 1, before: at }), (45, 45));
    }

    #[test]
    fn a_trickle_and_a_flood_go_early() {
        assert_eq!(gathered(100, |at| Finished { at, before: 1 }), (5, 5));
        assert_eq!(gathered(MAX_BYTES / 4, |at| Finished { at, before: 1 }), (4, 4));
        assert!(Withheld::after(&append(0, 100), Instant::now(), TICK).is_none());
    }
}
