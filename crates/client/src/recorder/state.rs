//! What a recorder stores beside its queue, and its decisions. There is no I/O here and no clock.
//!
//! Each period is in just one place: open, or as the queue's only item. One atomic change moves it. One that returns from the
//! queue with a date may have counted, so it keeps its ID and its date, and takes no more values.
//!
//! Release 0.8.0 may share the store, and takes a state that it cannot read for a damaged one. So fields are only added.

use dap::{ReportId, TaskId, Time};
use serde::{Deserialize, Serialize};

use super::{memory::Switch, random, running::Running, shelf::Listing};
use crate::outbox::{Item, Queue};

/// How many records are remembered although they are gone from the shelf. A browser tells other tabs and its disk of a removal late.
const SPENT_SAVES_REMEMBERED: usize = 256;
/// What a metric's running value takes in the store, beyond what its labels take in the public file.
const SLOT_BYTES: usize = 128;
/// An app that has not ticked for this part of a bucket, or two hours of a day, was not running.
const ABSENCE_PARTS: u64 = 12;
/// Its last tick is stored only to within this part of such an absence, so that few idle ticks write.
const LAST_TICK_PARTS: u64 = 4;
/// In how many buckets the ping of an earlier version or slice may fail before it is given up. Its task may be gone for good.
const MAX_FAILED_BUCKETS: u32 = 30;
/// In how many such a ping fails before the others go first, if it has left the device. It is lost once its bucket is collected, so
/// it keeps its place until the whole of the next has passed.
const DATED_FAILED_BUCKETS: u32 = 3;

/// The task that a period's ping goes to.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Target {
    pub task: TaskId,
    /// Its own public file, which the app may no longer have.
    pub file: String,
    pub bucket_secs: u64,
    pub metrics: usize,
}

impl Target {
    /// About how long a store grows, with two copies of an open and a queued period.
    pub(super) fn most_bytes_stored(&self) -> u64 {
        let quoted = |text: &String| serde_json::to_string(text).expect("it is plain data");
        4 * (quoted(&quoted(&self.file)).len() + SLOT_BYTES * self.metrics) as u64
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Period {
    target: Target,
    values: Running,
    /// In how many buckets its ping has failed since the app left its task, and the last of them.
    failed: (u32, u64),
    /// The ID and the date under which its ping has left the device, if it has then returned from the queue.
    left_as: Option<(ReportId, Time)>,
    /// That date has replaced another, so it is final.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_second_date: bool,
}

impl Period {
    fn takes_values_of(&self, task: TaskId) -> bool {
        self.target.task == task && self.left_as.is_none()
    }
}

/// One ping's state, for all of its versions and slices.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct State {
    /// It is odd while the recorder is off, and grows with each opt-out.
    switches: u64,
    /// Whether the app has ever said which it is to be.
    is_chosen: bool,
    /// The open periods, in the order in which they will be sent.
    open: Vec<Period>,
    /// The period that is in the queue.
    queued: Option<(ReportId, Period)>,
    /// When the next one is queued.
    due: Option<Time>,
    /// The end of the last bucket in which the Leader has accepted a ping, so no wrong clock has set it.
    free_from: Time,
    /// The start and the end of the bucket of the last ping that has left, and may have counted without a word.
    unconfirmed: Option<(Time, Time)>,
    /// About when the app last ran.
    last_tick: Option<Time>,
    /// The IDs of the records that have been merged, each second in a pair. Release 0.8.0 keeps only pairs, in only this field.
    saves: Vec<(u64, u64)>,
    /// How many pings have ended unconfirmed, why the last one did, and of how many the app has heard.
    pub losses: u64,
    pub last_loss: String,
    pub losses_told: u64,
    /// The store has no readable state, so all counts start again.
    #[serde(skip)]
    pub is_new: bool,
}

/// What is to be done next.
pub(super) enum Next<'a> {
    Wait(Time),
    Send(ReportId, &'a Target),
}

impl State {
    pub(super) fn of(queue: &Queue) -> Self {
        match queue.attachment.as_ref().and_then(|text| serde_json::from_str(text).ok()) {
            Some(state) => state,
            // The user may have opted out.
            None if queue.was_stored => {
                let last_loss =
                    "the stored state is damaged, so the recorder is off until it is turned on".into();
                Self { switches: 1, losses: 1, last_loss, is_new: true, ..Self::default() }
            }
            None => Self { is_new: true, ..Self::default() },
        }
    }

    /// Whether `queue` has a sound copy of the state, and the ping that this names. Losing the rest only ends a pause, or fixes a date.
    #[cfg(not(target_family = "wasm"))]
    pub(super) fn is_whole(queue: &Queue) -> bool {
        let state = Self::of(queue);
        !state.is_new && state.queued_id().is_none_or(|id| queue.items.iter().any(|item| item.id == id))
    }

    /// The state as it will be once the opt-outs on the shelf are merged.
    pub(super) fn with_opt_outs(queue: &Queue, listing: &Listing) -> Self {
        let mut state = Self::of(queue);
        state.merge_opt_outs(&mut queue.clone(), listing);
        state
    }

    /// Changes a queue and its state together.
    pub(super) fn change<T>(queue: &mut Queue, change: impl FnOnce(&mut Self, &mut Queue) -> T) -> T {
        let mut state = Self::of(queue);
        let result = change(&mut state, queue);
        state.write_to(queue);
        result
    }

    pub(super) fn write_to(&self, queue: &mut Queue) {
        queue.attachment = Some(serde_json::to_string(self).expect("it is plain data"));
    }

    pub(super) fn is_enabled(&self) -> bool {
        self.switches.is_multiple_of(2)
    }

    pub(super) fn opt_outs(&self) -> u64 {
        self.switches.div_ceil(2)
    }

    /// `starts_enabled` says whether an empty store is on.
    pub(super) fn switch(&self, starts_enabled: bool) -> Switch {
        let is_default = self.switches == 0 && !self.is_chosen;
        let is_on = if is_default && self.is_new { starts_enabled } else { self.is_enabled() };
        Switch { is_on, is_default, opt_outs: self.opt_outs() }
    }

    pub(super) fn turn_on(&mut self) {
        (self.switches, self.is_chosen) = (self.opt_outs().wrapping_mul(2), true);
    }

    /// Erases all values. The last bucket is kept, or turning it on again could send a second ping in that.
    pub(super) fn turn_off(&mut self, queue: &mut Queue) {
        self.switches = self.opt_outs().wrapping_mul(2) | 1;
        self.unqueue(queue.items.first().and_then(|item| item.time), false);
        self.open.clear();
        *queue = Queue::default();
    }

    pub(super) fn merge_opt_outs(&mut self, queue: &mut Queue, listing: &Listing) {
        for &(id, _) in &listing.opt_outs {
            if !self.has_merged(id) {
                self.note_merged(id);
                self.turn_off(queue);
            }
        }
    }

    pub(super) fn has_merged(&self, id: u64) -> bool {
        self.saves.iter().any(|save| save.1 == id)
    }

    pub(super) fn note_merged(&mut self, id: u64) {
        self.saves.push((0, id));
    }

    pub(super) fn forget_saves(&mut self, listing: &Listing) {
        let old = self.saves.len().saturating_sub(SPENT_SAVES_REMEMBERED);
        self.saves.extract_if(..old, |save| !listing.may_have(save.1)).for_each(drop);
    }

    /// Adds values to their task's open period, at the time `micros`.
    pub(super) fn add(&mut self, target: &Target, values: Running, micros: u64) {
        self.period_of(target).values.merge(values, micros, random);
    }

    pub(super) fn lose(&mut self, cause: String) {
        (self.losses, self.last_loss) = (self.losses.saturating_add(1), cause);
    }

    fn period_of(&mut self, target: &Target) -> &mut Period {
        let place = self.open.iter().position(|it| it.takes_values_of(target.task)).unwrap_or_else(|| {
            self.open.push(Period {
                target: target.clone(),
                values: Running::default(),
                failed: (0, 0),
                left_as: None,
                has_second_date: false,
            });
            self.open.len() - 1
        });
        &mut self.open[place]
    }

    /// Draws the time of the next ping, or queues that if the time has come. The app has the task `own`, unless its labels
    /// choose none, and buckets of `bucket_secs`.
    pub(super) fn advance(&mut self, queue: &mut Queue, own: Option<&Target>, bucket_secs: u64, now: Time) {
        let id = self.queued_id();
        let had_ping = id.is_some() || !queue.items.is_empty();
        queue.items.retain(|item| Some(item.id) == id);
        if had_ping && queue.items.is_empty() && self.is_enabled() {
            self.settle(None, Err("the stored ping is damaged".into()));
        }
        if !self.is_enabled() {
            return;
        }
        let has_returned = self.note_tick(bucket_secs, now);
        if self.queued.is_some() {
            return;
        }
        let free_from = self.free_from(now);
        let next_bucket = bucket_start(now, bucket_secs).plus(bucket_secs);
        // A later time was drawn by a clock that was ahead.
        let longest = self.open.iter().map(|it| it.target.bucket_secs).fold(bucket_secs, u64::max);
        let limit = next_bucket.max(free_from.plus(longest)).plus(longest);
        let due =
            self.due.filter(|&due| due < limit).unwrap_or_else(|| next_bucket.plus(random() % bucket_secs));
        self.due = Some(due);
        // An app that runs for only part of each bucket may not be there at that time.
        if now < if has_returned { bucket_start(due, bucket_secs) } else { due } {
            return;
        }
        // An install with nothing to report says so, since counters are averaged over all.
        own.into_iter().for_each(|own| _ = self.period_of(own));
        self.open.retain(|it| {
            !it.values.is_empty() || it.left_as.is_some() || own.is_some_and(|own| own.task == it.target.task)
        });
        let Some(secs) = self.open.first().map(|it| it.target.bucket_secs.max(1)) else {
            self.due = Some(next_bucket);
            return;
        };
        // The time was drawn for buckets of another length. All installs would send at the start of this task's next.
        if now < first_bucket_from(free_from, secs) {
            self.due = Some(draw_time(free_from, secs));
            return;
        }
        let period = self.open.remove(0);
        let (id, time) = period.left_as.unzip();
        let id = id.unwrap_or_else(|| ReportId(transport::random::bytes()));
        queue.dated_by_flush.extend(time.filter(|_| !period.has_second_date).map(|_| id));
        queue.items.push(Item { id, time, measurement: period.values.measurement(period.target.metrics) });
        self.queued = Some((id, period));
    }

    /// Returns whether the app has been away since its last tick.
    fn note_tick(&mut self, bucket_secs: u64, now: Time) -> bool {
        let absence = (bucket_secs / ABSENCE_PARTS).max(1);
        let since = self.last_tick.map(|last| now.0.abs_diff(last.0));
        if since.is_none_or(|since| since > absence / LAST_TICK_PARTS) {
            self.last_tick = Some(now);
        }
        since.is_some_and(|since| since > absence)
    }

    /// From when a ping may be dated. A date that is unconfirmed and has yet to come was given by a clock that was ahead.
    pub(super) fn free_from(&self, now: Time) -> Time {
        self.unconfirmed
            .filter(|&(start, _)| start <= now)
            .map_or(self.free_from, |(_, end)| end.max(self.free_from))
    }

    pub(super) fn queued_id(&self) -> Option<ReportId> {
        self.queued.as_ref().map(|queued| queued.0)
    }

    pub(super) fn next(&self, queue: &Queue, now: Time) -> Next<'_> {
        let Some((id, Period { target, .. })) = &self.queued else {
            return Next::Wait(self.due.unwrap_or(now));
        };
        let is_dated = queue.items.iter().any(|item| item.time.is_some());
        let earliest = first_bucket_from(self.free_from(now), target.bucket_secs);
        if is_dated || now >= earliest { Next::Send(*id, target) } else { Next::Wait(earliest) }
    }

    /// Notes the outcome of the ping that has just been removed from the queue, where it had this `date`.
    pub(super) fn settle(&mut self, date: Option<Time>, outcome: Result<(), String>) {
        self.unqueue(date, outcome.is_ok());
        outcome.unwrap_or_else(|cause| self.lose(cause));
    }

    fn unqueue(&mut self, date: Option<Time>, is_accepted: bool) {
        let bucket_secs = self.queued.take().map(|(_, period)| period.target.bucket_secs.max(1));
        self.due = date.zip(bucket_secs).map(|(date, secs)| {
            self.spend_bucket(date, secs, is_accepted);
            draw_time(self.free_from(date).max(date.plus(secs)), secs)
        });
    }

    fn spend_bucket(&mut self, date: Time, secs: u64, is_accepted: bool) {
        if is_accepted {
            self.free_from = self.free_from.max(date.plus(secs));
        } else {
            self.unconfirmed = Some((date, date.plus(secs)));
        }
    }

    /// Notes that the queued ping, of a task that the app has left, has failed. The others then go first.
    pub(super) fn pass_over(&mut self, queue: &mut Queue, own: Option<&Target>, cause: &str, now: Time) {
        let Some((_, period)) = &mut self.queued else { return };
        let bucket = bucket_start(now, period.target.bucket_secs).0;
        period.failed = (period.failed.0.saturating_add((period.failed.1 != bucket).into()), bucket);
        let date = queue.items.first().and_then(|item| item.time);
        let gives_way = date.is_none() || period.failed.0 >= DATED_FAILED_BUCKETS;
        if period.failed.0 >= MAX_FAILED_BUCKETS {
            queue.items.clear();
            self.settle(date, Err(format!("the ping of an earlier version or slice keeps failing: {cause}")));
        } else if let Some((id, mut period)) = self.queued.take_if(|_| gives_way) {
            queue.items.clear();
            if let Some(date) = date {
                (period.left_as, period.has_second_date) =
                    (Some((id, date)), !queue.dated_by_flush.contains(&id));
                self.spend_bucket(date, period.target.bucket_secs, false);
            } else {
                for later in self.open.extract_if(.., |it| it.takes_values_of(period.target.task)) {
                    period.values.merge(later.values, u64::MAX, random);
                }
            }
            own.into_iter().for_each(|own| _ = self.period_of(own));
            self.open.push(period);
        }
    }
}

/// A time in the first bucket that is free. One that never changed would tell the Leader which pings are one install's.
fn draw_time(free_from: Time, bucket_secs: u64) -> Time {
    first_bucket_from(free_from, bucket_secs).plus(random() % bucket_secs)
}

fn first_bucket_from(time: Time, bucket_secs: u64) -> Time {
    bucket_start(time.plus(bucket_secs.saturating_sub(1)), bucket_secs)
}

fn bucket_start(time: Time, bucket_secs: u64) -> Time {
    Time(time.0 - time.0 % bucket_secs.max(1))
}
