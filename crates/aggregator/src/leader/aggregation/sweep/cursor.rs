//! The order of one partner's work in one lane: what collectors wait for, and then the oldest. There is no I/O here.
//!
//! A cursor lists a span only when it has shipped all of the one before, so it passes nothing over. Everything that it knows is a
//! hint: the lane lists again whatever is still pending.

use std::{collections::VecDeque, ops::Range, time::Duration};

use state::{TaskKey, lane::Head};
use tokio::time::Instant;

use super::packing::Load;

/// How often a cursor goes back for what its shipments have left pending, and what has become its own since it passed.
const LOOK_BACK_EVERY: Duration = Duration::from_secs(3);
/// Loads that have waited this long are listed again, since their reports may have been moved or finished meanwhile.
const LISTING_LASTS: Duration = Duration::from_secs(15);
/// The bytes of awaited reports that are shipped for each byte of the oldest. Only the oldest free the log.
const AWAITED_PER_OLDEST: u64 = 2;

/// Why reports are next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Turn {
    Awaited,
    #[default]
    Oldest,
}

/// The reports of one [`Turn`]. All figures are [places](state::lane::Run::place).
#[derive(Default)]
struct Track {
    tasks: Vec<TaskKey>,
    /// Where their reports begin.
    head: Option<u64>,
    /// Later ones wait for company.
    due_to: u64,
    /// Where the next listing begins.
    next: u64,
    /// Every earlier report has been listed once.
    front: u64,
}

impl Track {
    fn add(&mut self, task: TaskKey, head: u64) {
        self.tasks.push(task);
        self.head = self.head.into_iter().chain([head]).min();
    }

    fn next_span(&mut self, span_bytes: u64) -> Option<Range<u64>> {
        let start = self.head?.max(self.next);
        // What is listed again ends where it did, since a sliver of the next span would make small jobs. Its head may lie in the span before.
        let end = match start < self.front {
            true => self.front.min(start + 2 * span_bytes),
            false => self.due_to.min(start + span_bytes),
        };
        (start < end).then(|| {
            (self.next, self.front) = (end, end.max(self.front));
            start..end
        })
    }
}

/// See the module.
#[derive(Default)]
pub(super) struct Cursor {
    awaited: Track,
    oldest: Track,
    /// What is left of the last listing that found anything, whose turn that was, and when.
    loads: VecDeque<Load>,
    pub turn: Turn,
    listed_at: Option<Instant>,
    /// When it last listed what it had passed.
    looked_back_at: Option<Instant>,
    /// The bytes that are owed to the oldest reports, for the awaited ones that went ahead.
    owed: u64,
}

impl Cursor {
    /// Forgets the partner's tasks, which are then [added](Self::add) anew.
    pub(super) fn forget_tasks(&mut self) {
        for track in [&mut self.awaited, &mut self.oldest] {
            (track.tasks, track.head) = Default::default();
        }
    }

    /// Adds a task, after those with lower keys. Reports are due up to this place.
    pub(super) fn add(&mut self, task: TaskKey, head: Head, due_to: u64) {
        self.oldest.due_to = due_to;
        self.oldest.add(task, head.place);
        head.awaited.into_iter().for_each(|place| self.awaited.add(task, place));
    }

    /// Has it look for awaited reports, from the start of the log up to this place.
    pub(super) fn hurry(&mut self, due_to: u64) {
        (self.awaited.next, self.awaited.due_to) = (0, due_to);
    }

    pub(super) fn tasks(&self, turn: Turn) -> &[TaskKey] {
        if turn == Turn::Awaited { &self.awaited.tasks } else { &self.oldest.tasks }
    }

    /// The span to list now, if any. Awaited reports go ahead until the oldest are owed `most_owed` bytes.
    pub(super) fn next_span(
        &mut self,
        now: Instant,
        span_bytes: u64,
        most_owed: u64,
    ) -> Option<(Turn, Range<u64>)> {
        if self.listed_at.is_some_and(|at| now - at >= LISTING_LASTS) {
            self.drop_loads();
        }
        if (self.loads.is_empty() || self.turn == Turn::Oldest)
            && self.owed < most_owed
            && let Some(span) = self.awaited.next_span(span_bytes)
        {
            return Some((Turn::Awaited, span));
        } else if !self.loads.is_empty() {
            return None;
        }
        let Track { next, front, .. } = self.oldest;
        if next >= front && self.looked_back_at.is_none_or(|at| now - at >= LOOK_BACK_EVERY) {
            (self.oldest.next, self.looked_back_at) = (0, Some(now));
        }
        let span = self.oldest.next_span(span_bytes);
        match &span {
            Some(span) if span.start < front => self.looked_back_at = Some(now),
            Some(_) => {}
            None => self.owed = 0,
        }
        Some((Turn::Oldest, span?))
    }

    /// Takes what a listing has found, in place of the loads that it had.
    pub(super) fn fill(&mut self, now: Instant, turn: Turn, loads: VecDeque<Load>) {
        if !loads.is_empty() {
            self.drop_loads();
            (self.loads, self.turn, self.listed_at) = (loads, turn, Some(now));
        }
    }

    /// Forgets its loads, and goes back to list their reports again.
    pub(super) fn drop_loads(&mut self) {
        if !std::mem::take(&mut self.loads).is_empty() {
            if self.turn == Turn::Awaited { &mut self.awaited } else { &mut self.oldest }.next = 0;
        }
    }

    pub(super) fn next_load(&self) -> Option<&Load> {
        self.loads.front()
    }

    pub(super) fn take_load(&mut self) -> Option<Load> {
        let load = self.loads.pop_front()?;
        self.owed = match self.turn {
            Turn::Awaited => self.owed + load.charge / AWAITED_PER_OLDEST,
            Turn::Oldest => self.owed.saturating_sub(load.charge),
        };
        Some(load)
    }
}
