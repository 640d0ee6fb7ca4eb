//! A flush, which dates and sends a queue in rounds.
//!
//! An ID counts once only under one date. So a date is stored before its report is sent, and is taken back only if that report
//! never left the device. It is replaced, once, if the Leader says that its batch was collected without it. Flushes that overlap
//! repeat each other's work, but count nothing twice.

use std::{
    collections::{HashMap, HashSet},
    mem::take,
};

use dap::{ReportId, Shape, Time};
use transport::random;

use super::{
    Flush, Queue, Store,
    dating::{self, Clearance},
    gate::DateGate,
    queue::{Round, RoundEnd, RoundItems},
    rounded,
};
use crate::{Client, Error, runtime::is_offline};

/// The size of the reports that are made, and held in memory, at one time.
const ROUND_BYTES: usize = 1 << 20;
/// That of a flush's first round. The next two are each four times the last. A flush may end at its first timeout, and the next
/// begin with a new client, so this much must get through a slow link at the first try.
const FIRST_ROUND_BYTES: usize = ROUND_BYTES / 16;

/// A flush pauses if its reports cannot leave even this long after the end of their bucket.
const MAX_LATENESS_SECS: u64 = 64;

/// A Leader accepts a repeated ID, and then does not count it.
const TWIN: &str =
    "a forked process of release 0.6.0 gave another value this ID, so only one of them may count";

/// Does [`Outbox::try_flush`](super::Outbox::try_flush) for any store. If two overlap, both may report an outcome.
pub async fn flush<S: Store>(
    client: &Client,
    store: &S,
    mut settled: impl FnMut(ReportId, Result<(), Error>) -> Result<(), S::Error>,
) -> Result<Flush, S::Error> {
    let mut queue = store.load().await?;
    if let Some(until) = queue.paused_until(crate::now()) {
        return Ok(Flush::Paused { until, cause: None });
    }
    let unfit = queue.unfit(&client.task().vdaf);
    if !unfit.is_empty() || queue.has_twins() {
        for &id in &unfit {
            settled(id, Err(Error::input("the stored value is damaged, or does not fit the task")))?;
        }
        let repair = move |queue: &mut Queue| {
            queue.repair(&unfit, || ReportId(random::bytes()));
            queue.clone()
        };
        queue = store.change(repair).await?;
    }
    let mut flusher = Flusher::new(client, queue);
    while let Some(round) = flusher.next_round().await {
        // Each change rewrites and syncs the whole queue, so one ends the last round and begins this one.
        let last = std::mem::replace(&mut flusher.end, RoundEnd::of(&round));
        let advance = move |queue: &mut Queue| {
            queue.end_round(&last);
            queue.begin_round(&round, crate::now())
        };
        let RoundItems { items, mut newly_dated, dated_by_flush, overdue } = store.change(advance).await?;
        let gate = flusher.gate(newly_dated.keys().copied().collect());
        let outcomes = client.upload_items(&items, &gate).await;
        let outcomes = outcomes.map_err(|cause| flusher.stop(cause)).unwrap_or_default();
        let passage = gate.end();
        let refused =
            items.iter().filter(|(id, ..)| passage.refused.contains(id) && dated_by_flush.contains(id));
        let refused = refused.map(|&(id, time, _)| (time, id)).collect();
        let mut answers = dating::uncounted(client, refused, &mut flusher.failed_question).await;
        answers.retain(|id, answer| answer.is_ok() || !overdue.contains(id));
        if passage.unsent.len() < newly_dated.len() {
            flusher.lateness_secs = 0;
        }
        let (mut accepted, mut staying, mut again) = (HashSet::new(), HashSet::new(), Vec::new());
        for (&(id, time, _), outcome) in items.iter().zip(outcomes) {
            let is_newly_dated = newly_dated.contains_key(&id);
            if passage.has_withheld && matches!(outcome, Err(Error::Retry { after: None, .. })) {
                again.push((id, !passage.unsent.contains(&id)));
                staying.insert(id);
                continue;
            }
            match answers.remove(&id).filter(|_| outcome.is_err()) {
                Some(Ok(())) => {
                    flusher.uncounted.insert(id, time);
                    again.push((id, false));
                    continue;
                }
                Some(Err(cause)) => {
                    flusher.await_answer(id, cause, is_newly_dated);
                    continue;
                }
                None => {}
            }
            let is_final = Queue::is_final(&outcome, time, crate::now());
            if !(is_newly_dated && is_final && passage.refused.contains(&id) && flusher.may_have_ended(time))
            {
                flusher.note(&outcome, time, is_final, is_newly_dated);
            }
            if is_final {
                let is_twin = outcome.is_ok() && !accepted.insert(id);
                settled(id, if is_twin { Err(Error::unknown(TWIN)) } else { outcome.map(drop) })?;
                flusher.end.settled.insert(id);
            } else {
                staying.insert(id);
            }
        }
        // Twins are removed together.
        flusher.end.settled.retain(|id| !staying.contains(id));
        newly_dated.retain(|id, _| passage.unsent.contains(id));
        flusher.end.unsent = newly_dated;
        if passage.was_refused {
            (flusher.clearance, flusher.has_proof) = (None, false);
        }
        flusher.try_again(again);
    }
    flusher.finish(store).await
}

/// What a flush has learnt so far.
struct Flusher<'a> {
    client: &'a Client,
    /// The items that it has yet to try, oldest first, and whether each has a date.
    left: Vec<(ReportId, bool)>,
    clearance: Option<Clearance>,
    round_bytes: usize,
    /// The Leader has accepted a value that this flush dated.
    has_proof: bool,
    /// How long after its bucket's end a report may first leave. It grows while none does, since the link may be slower than a
    /// short bucket.
    lateness_secs: u64,
    /// The new date under which a lone value was refused for good. If the Leader clears it again, the task has ended, and every value is to hear that.
    refused_date: Option<Time>,
    /// The dates under which, as the Leader has said, these items have not counted.
    uncounted: HashMap<ReportId, Time>,
    /// Why it has not said whether some item has.
    failed_question: Option<Error>,
    /// What has yet to be stored of the last round.
    end: RoundEnd,
    /// Why some item stays in the queue.
    cause: Option<Error>,
    has_stopped: bool,
}

impl<'a> Flusher<'a> {
    fn new(client: &'a Client, queue: Queue) -> Self {
        let left = queue.items().iter().map(|item| (item.id, item.time.is_some())).collect();
        Self {
            client,
            left,
            clearance: None,
            round_bytes: FIRST_ROUND_BYTES,
            has_proof: false,
            lateness_secs: 0,
            refused_date: None,
            uncounted: HashMap::new(),
            failed_question: None,
            end: RoundEnd::default(),
            cause: None,
            has_stopped: false,
        }
    }

    async fn next_round(&mut self) -> Option<Round> {
        let task = self.client.task();
        let mut most =
            Shape::of_task(task).map_or(1, |shape| (self.round_bytes / shape.report_bytes()).max(1));
        let full = most;
        self.left.first()?;
        self.client.sharder().await.map_err(|cause| self.stop(cause)).ok()?;
        let first_undated = self.left.iter().take(most).position(|&(_, is_dated)| !is_dated);
        if let Some(first @ 1..) = first_undated.filter(|_| !self.has_proof) {
            // What an earlier flush could not deliver goes first, so that no more is dated while that still fails.
            most = first;
        } else if first_undated.is_some() {
            if self.clearance.is_none_or(|it| it.date != rounded(task, crate::now())) {
                let cleared = dating::clear(self.client).await;
                let fail = |cause: Error| {
                    if cause.is_transient() { self.stop(cause) } else { self.stop_dating(cause) }
                };
                self.clearance = cleared.map_err(fail).ok();
            }
            // Any request that leaves fixes its date. So one value finds out whether uploads of this date get through.
            let has_ended = |it: Clearance| it.is_promised && self.refused_date == Some(it.date);
            if self.clearance.is_some_and(|it| !has_ended(it)) && !self.has_proof {
                most = 1;
            }
        }
        if most == full {
            self.round_bytes = ROUND_BYTES.min(4 * self.round_bytes);
        }
        let ids = HashSet::from_iter(self.left.drain(..most.min(self.left.len())).map(|(id, _)| id));
        let date = self.clearance.map(|clearance| clearance.date);
        (!ids.is_empty()).then(|| Round {
            mark: random::number(),
            ids,
            date,
            uncounted: self.uncounted.clone(),
        })
    }

    fn gate(&self, newly_dated: HashSet<ReportId>) -> DateGate {
        let date = self.clearance.map(|clearance| clearance.date);
        let bucket_end = date.unwrap_or_default().plus(self.client.task().time_precision_secs);
        DateGate::new(newly_dated, bucket_end.plus(self.lateness_secs), self.refused_date != date)
    }

    /// Has these items tried again, after a new question to the Leader. Each comes with whether it keeps its date.
    fn try_again(&mut self, items: Vec<(ReportId, bool)>) {
        if items.is_empty() || self.has_stopped {
            return;
        }
        self.clearance = None;
        self.left.splice(..0, items);
        self.lateness_secs = (2 * self.lateness_secs).max(1);
        if self.lateness_secs > MAX_LATENESS_SECS {
            self.stop(Error::Retry {
                cause: "each date has passed before its report could leave".into(),
                after: None,
            });
        }
    }

    /// Whether a value whose new `date` is refused went alone, so that a new question can tell a closed bucket from the task's end.
    fn may_have_ended(&mut self, date: Time) -> bool {
        let was_promised = self.clearance.is_some_and(|it| it.is_promised);
        let is_first = was_promised && !self.has_proof && self.refused_date.is_none();
        self.refused_date = self.refused_date.or(is_first.then_some(date));
        is_first
    }

    /// Keeps an item until the Leader says whether it has counted. That holds up no other value, unless it would get the same date.
    fn await_answer(&mut self, id: ReportId, cause: Error, is_newly_dated: bool) {
        self.end.unanswered.insert(id, crate::now());
        if is_newly_dated {
            self.stop_dating(cause.clone());
        }
        self.cause.get_or_insert(cause);
    }

    fn note(&mut self, outcome: &Result<ReportId, Error>, date: Time, is_final: bool, is_newly_dated: bool) {
        let Err(error) = outcome else {
            self.has_proof |= is_newly_dated;
            self.end.has_success = true;
            return;
        };
        // If a date that has come is too early, so is the present one.
        if is_newly_dated || error.is_too_early() && date <= crate::now() {
            self.stop_dating(error.clone());
        }
        match (is_final, error.is_too_early()) {
            (true, _) => {}
            // It holds up no report of another date.
            (false, true) => _ = self.cause.get_or_insert_with(|| error.clone()),
            (false, false) => self.stop(error.clone()),
        }
    }

    fn stop(&mut self, cause: Error) {
        self.left.clear();
        self.has_stopped = true;
        self.cause = self.cause.take().filter(Error::is_transient).or(Some(cause));
    }

    /// Goes on with only the items that have a date.
    fn stop_dating(&mut self, cause: Error) {
        if self.left.extract_if(.., |&mut (_, is_dated)| !is_dated).count() > 0 {
            self.cause.get_or_insert(cause);
        }
    }

    async fn finish<S: Store>(mut self, store: &S) -> Result<Flush, S::Error> {
        let (last, mut until) = (take(&mut self.end), None);
        // A pause spares the operators, which a device with no network does not reach. It would only delay its return.
        let pause = self.cause.as_ref().filter(|_| !is_offline()).map(Error::retry_after);
        if last.mark.is_some() || pause.is_some() {
            let end = move |queue: &mut Queue| {
                queue.end_round(&last);
                pause.map(|asked| queue.pause(crate::now(), asked, random::fraction()))
            };
            until = store.change(end).await?;
        }
        Ok(match self.cause {
            None => Flush::Done,
            cause => Flush::Paused { until: until.unwrap_or_else(crate::now), cause },
        })
    }
}
