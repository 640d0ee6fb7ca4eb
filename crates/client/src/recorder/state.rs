//! What a recorder stores beside its queue, and its decisions. There is no I/O here and no clock.
//!
//! Each period is in just one place: open, or as the queue's only item. One atomic change moves it. One that returns from the
//! queue with a date may have counted, so it keeps its ID and its date, and takes no more values.

use std::collections::VecDeque;

use dap::{ReportId, TaskId, Time};
use serde::{Deserialize, Serialize};
use transport::random;

use super::running::Running;
use crate::outbox::{Item, Queue};

/// How many saves are remembered, so that a process can learn whether one that ended in an error was stored after all.
const SAVES_REMEMBERED: usize = 32;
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

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Period {
    target: Target,
    values: Running,
    /// In how many buckets its ping has failed since the app left its task, and the last of them.
    failed: (u32, u64),
    /// The ID and the date under which its ping has left the device, if it has then returned from the queue.
    left_as: Option<(ReportId, Time)>,
}

impl Period {
    fn takes_values_of(&self, task: TaskId) -> bool {
        self.target.task == task && self.left_as.is_none()
    }
}

/// A save, by its place among all of them and a random number.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Save(u64, u64);

/// One ping's state, for all of its versions and slices.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct State {
    /// How often it has been turned off or on. It starts on.
    pub switches: u64,
    /// Whether the app has ever said which it is to be.
    pub is_chosen: bool,
    /// The open periods, in the order in which they will be sent.
    open: Vec<Period>,
    /// The period that is in the queue.
    queued: Option<(ReportId, Period)>,
    /// When the next one is queued.
    due: Option<Time>,
    /// The end of the last bucket in which a ping has left. The Leader has cleared that date, so no wrong clock has set it.
    pub free_from: Time,
    saves: VecDeque<Save>,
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

    /// Changes a queue and its state together.
    pub(super) fn change<T>(queue: &mut Queue, change: impl FnOnce(&mut Self, &mut Queue) -> T) -> T {
        let mut state = Self::of(queue);
        let result = change(&mut state, queue);
        queue.attachment = Some(serde_json::to_string(&state).expect("it is plain data"));
        result
    }

    pub(super) fn is_enabled(&self) -> bool {
        self.switches.is_multiple_of(2)
    }

    /// Turning it off erases all values. The last bucket is kept, or turning it on again could send a second ping in that.
    pub(super) fn set_enabled(&mut self, queue: &mut Queue, is_enabled: bool) {
        self.is_chosen = true;
        self.switches = self.switches.wrapping_add((is_enabled != self.is_enabled()).into());
        if !is_enabled {
            self.unqueue(queue.items.first().and_then(|item| item.time));
            self.open.clear();
            *queue = Queue::default();
        }
    }

    /// Adds values to their task's open period.
    pub(super) fn save(&mut self, target: &Target, values: Running) -> Save {
        self.period_of(target).values.merge(values, random::number);
        let save = Save(self.saves.back().map_or(0, |last| last.0.wrapping_add(1)), random::number());
        self.saves.push_back(save);
        self.saves.drain(..self.saves.len().saturating_sub(SAVES_REMEMBERED));
        save
    }

    /// Whether a save is known not to have been stored.
    pub(super) fn lacks(&self, save: Save) -> bool {
        self.saves.front().is_none_or(|oldest| oldest.0 <= save.0) && !self.saves.contains(&save)
    }

    fn period_of(&mut self, target: &Target) -> &mut Period {
        let place = self.open.iter().position(|it| it.takes_values_of(target.task)).unwrap_or_else(|| {
            self.open.push(Period {
                target: target.clone(),
                values: Running::default(),
                failed: (0, 0),
                left_as: None,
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
        if !self.is_enabled() || self.queued.is_some() {
            return;
        }
        let next_bucket = bucket_start(now, bucket_secs).plus(bucket_secs);
        // A later time was drawn by a clock that was ahead.
        let longest = self.open.iter().map(|it| it.target.bucket_secs).fold(bucket_secs, u64::max);
        let limit = next_bucket.max(self.free_from.plus(longest)).plus(longest);
        let due = self
            .due
            .filter(|&due| due < limit)
            .unwrap_or_else(|| next_bucket.plus(random::number() % bucket_secs));
        self.due = Some(due);
        if now < due {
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
        if now < self.first_free_bucket(secs) {
            self.due = Some(self.draw_time(secs));
            return;
        }
        let period = self.open.remove(0);
        let (id, time) = period.left_as.unzip();
        let id = id.unwrap_or_else(|| ReportId(random::bytes()));
        queue.dated_by_flush.extend(time.map(|_| id));
        queue.items.push(Item { id, time, measurement: period.values.measurement(period.target.metrics) });
        self.queued = Some((id, period));
    }

    pub(super) fn queued_id(&self) -> Option<ReportId> {
        self.queued.as_ref().map(|queued| queued.0)
    }

    pub(super) fn next(&self, queue: &Queue, now: Time) -> Next<'_> {
        let Some((id, Period { target, .. })) = &self.queued else {
            return Next::Wait(self.due.unwrap_or(now));
        };
        let is_dated = queue.items.iter().any(|item| item.time.is_some());
        let earliest = self.first_free_bucket(target.bucket_secs);
        if is_dated || now >= earliest { Next::Send(*id, target) } else { Next::Wait(earliest) }
    }

    /// Notes the outcome of the ping that has just been removed from the queue, where it had this `date`.
    pub(super) fn settle(&mut self, date: Option<Time>, outcome: Result<(), String>) {
        self.unqueue(date);
        if let Err(cause) = outcome {
            (self.losses, self.last_loss) = (self.losses.saturating_add(1), cause);
        }
    }

    fn unqueue(&mut self, date: Option<Time>) {
        let bucket_secs = self.queued.take().map(|(_, period)| period.target.bucket_secs.max(1));
        self.due = date.zip(bucket_secs).map(|(date, secs)| {
            self.free_from = self.free_from.max(date.plus(secs));
            self.draw_time(secs)
        });
    }

    /// A time in the first free bucket. One that never changed would tell the Leader which pings are one install's.
    fn draw_time(&self, bucket_secs: u64) -> Time {
        self.first_free_bucket(bucket_secs).plus(random::number() % bucket_secs)
    }

    fn first_free_bucket(&self, bucket_secs: u64) -> Time {
        bucket_start(self.free_from.plus(bucket_secs.saturating_sub(1)), bucket_secs)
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
                period.left_as = Some((id, date));
                self.free_from = self.free_from.max(date.plus(period.target.bucket_secs));
            } else {
                for later in self.open.extract_if(.., |it| it.takes_values_of(period.target.task)) {
                    period.values.merge(later.values, random::number);
                }
            }
            own.into_iter().for_each(|own| _ = self.period_of(own));
            self.open.push(period);
        }
    }
}

fn bucket_start(time: Time, bucket_secs: u64) -> Time {
    Time(time.0 - time.0 % bucket_secs.max(1))
}
