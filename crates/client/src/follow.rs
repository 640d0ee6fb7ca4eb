//! The decisions of a collector that takes each bucket as it ends. There is no I/O here, and no clock.
//!
//! A [`Follower`] has one request at a time, which starts where its last [`Entry`] ended.
//! - The request's end grows by a bucket when the batch is short and that bucket has ended, or at once by all those with which
//!   the Leader says that it would still be short. It shrinks when the request
//!   overlaps another batch, which may be the follower's own earlier request. Neither leaves a report out.
//! - Its start moves only past a result, or past buckets that the Leader's [`Obstacle`] proves to have none. Any other refusal
//!   may pass, or may be a proxy's, so the follower waits, and only its user can [skip](Follower::skip_to).
//!
//! If the Leader selects the batches, each *bucket* here is a batch's number. Those are always due, and are never joined.
//!
//! The caller's loop stores the [`Position`], waits until [`Follower::due_at`], polls [`Follower::job`], and does the
//! [`Step`] that [`Follower::hear`] returns.

#[cfg(test)]
mod tests;

use std::time::Duration;

use dap::{Bucket, Interval, Obstacle, Problem, ProblemType, Task, Time};
use serde::{Deserialize, Serialize};

use crate::{
    Batch, CollectionJob, Error, Progress, Stage,
    error::{JOB_ABANDONED, JOB_REJECTED},
};

/// No bucket is joined to one that expires within this time, or within half of the Leader's expiry if that is less.
const EXPIRY_MARGIN_SECS: u64 = 86_400;

/// A follower's options.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// How long each bucket is left open after its end.
    pub lag: Duration,
    /// How long a Leader that does not say what it waits for gets to release a batch, before the next bucket is joined.
    pub patience: Duration,
    /// The age at which a Leader of other software lets reports expire. Janus then hides any batch that starts with
    /// them, although it may have closed its later buckets.
    pub leader_expiry: Option<Duration>,
    /// Batches end only at multiples of this span from [`Self::align_from`], such as midnight in UTC. A span is asked for whole, since a short
    /// last bucket could not be joined to buckets that are collected already. One that is short is joined to the whole next one.
    pub align: Option<Duration>,
    /// A time at which such a span begins. The default is the start of 1970, so **weeks begin on Thursday** unless this is set.
    pub align_from: Time,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            lag: Duration::ZERO,
            patience: Duration::from_secs(600),
            leader_expiry: None,
            align: None,
            align_from: Time(0),
        }
    }
}

impl Settings {
    /// The first bucket of the span of [`Self::align`] that holds `bucket`. A new follower must start at one, or its first
    /// batch closes part of a span.
    pub fn start_of_span(&self, task: &Task, bucket: Bucket) -> Bucket {
        let Some(secs) = self.span_secs(task) else { return bucket };
        let time = task.start_of(bucket);
        task.bucket_of(time.minus(self.secs_into_span(time, secs)).plus(task.time_precision_secs - 1))
    }

    fn secs_into_span(&self, time: Time, span_secs: u64) -> u64 {
        (i128::from(time.0) - i128::from(self.align_from.0)).rem_euclid(span_secs.into()) as u64
    }

    fn span_secs(&self, task: &Task) -> Option<u64> {
        self.align.filter(|_| !task.is_leader_selected()).map(|span| span.as_secs().max(1))
    }
}

/// What a follower needs to go on after a restart. Store it before each poll, if it has changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    job: CollectionJob,
    /// While narrower requests are tried, the end of the one that overlapped a batch whose edges the Leader did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    overlap_at: Option<Bucket>,
}

impl Position {
    /// That of a follower whose next batch starts with this bucket.
    pub fn at(first: Bucket) -> Self {
        Self { job: CollectionJob::new(Interval::of(first)), overlap_at: None }
    }

    /// The first bucket of the follower's next batch.
    pub fn start(&self) -> Bucket {
        self.job.query.start
    }
}

/// What became of some buckets. Each of a follower's entries starts where the last one ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// The buckets.
    pub interval: Interval,
    /// Their batch, or why they have none.
    pub result: Result<Batch, Gap>,
}

/// Why buckets were skipped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Gap {
    /// They expired before they were collected.
    #[error("has expired")]
    Expired,
    /// They belong to a batch that began earlier.
    #[error("is inside a batch that was collected with other edges")]
    InsideBatch,
    /// They are below the minimum for good, and the bucket after them cannot be joined.
    #[error("is below the minimum for good, and the next bucket is closed")]
    Short,
    /// An operator has lost them.
    #[error("has been lost by an operator")]
    Lost,
    /// Their result has outlived the task's `keep_results`.
    #[error("was collected, and its result has since been deleted")]
    Deleted,
    /// Their sum may have passed the field's modulus.
    #[error("has a sum that may have passed 64 bits")]
    Overflow,
    /// The user asked for it.
    #[error("was passed over on request")]
    Requested,
}

/// What one poll has shown.
#[derive(Clone, Debug)]
pub enum Answer {
    /// The batch's result.
    Released(Batch),
    /// A result from which no total follows.
    Overflowed,
    /// The Leader has the request, and no result yet.
    Waiting {
        /// What it waits for, if it says.
        stage: Option<Stage>,
        /// The same in words.
        reason: String,
        /// When it wants the next poll.
        after: Option<Duration>,
    },
    /// The Leader refuses the batch, at this stage if it names one.
    Refused(Box<Problem>, Option<Stage>),
    /// The Leader has taken the request, and a 404 that is not DAP's has come for it.
    Denied,
    /// The poll says nothing about the batch, and the next may.
    Outage(Error),
}

impl Answer {
    /// Sorts the outcome of a poll of `job`. An error that is neither about the batch nor transient is handed back.
    pub fn of(outcome: Result<Progress, Error>, job: &CollectionJob) -> Result<Self, Error> {
        Ok(match outcome {
            Ok(Progress::Ready(batch)) => Self::Released(batch),
            Ok(Progress::Waiting { reason, retry_after }) => Self::Waiting {
                stage: job.stage(),
                reason: reason.unwrap_or_else(|| "the Leader is still working on it".into()),
                after: retry_after,
            },
            Err(Error::Refused(problem)) if is_about_batch(&problem) => Self::Refused(problem, job.stage()),
            _ if job.has_overflowed() => Self::Overflowed,
            Err(error) if !error.is_transient() => return Err(error),
            _ if job.was_denied() => Self::Denied,
            Err(error) => Self::Outage(error),
        })
    }
}

/// Whether a refusal concerns the batch or its job, and not the collector or the task.
fn is_about_batch(problem: &Problem) -> bool {
    use ProblemType::{BatchInvalid, BatchMismatch, BatchOverlap, InvalidBatchSize};
    [BatchInvalid, BatchMismatch, BatchOverlap, InvalidBatchSize].into_iter().any(|kind| problem.is(kind))
        || [JOB_ABANDONED, JOB_REJECTED].contains(&&*problem.uri)
        || problem.status == http::StatusCode::GONE
}

/// What the caller does next.
#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    /// Store this entry together with the new position.
    Record(Entry),
    /// The request has other edges now, for this reason. Poll it once it is due.
    Reshaped(String),
    /// Poll again, after a backoff.
    Wait {
        /// What is waited for.
        reason: String,
        /// The least wait that the Leader has asked for.
        after: Option<Duration>,
    },
    /// Poll again after a while, but tell the user, since waiting may never end this.
    Blocked {
        /// What stands in the way.
        reason: String,
        /// The earliest bucket that it may help to [skip to](Follower::skip_to).
        way_out: Bucket,
    },
    /// The task has ended, and gives no more batches unless its Leader is restored from an older backup. The position has not moved.
    Ended,
}

/// Follows one task.
#[derive(Clone, Debug)]
pub struct Follower {
    task: Task,
    settings: Settings,
    position: Position,
    /// The Leader has said that no request from this start can end later than here.
    limit: Option<Bucket>,
    /// The bucket that the Leader has last named as lost.
    lost: Option<Bucket>,
    /// Since when every answer has been a wait with no stage.
    unexplained_since: Option<Time>,
}

impl Follower {
    /// A follower that goes on from `position`.
    pub fn new(task: Task, settings: Settings, position: Position) -> Self {
        let mut follower =
            Self { task, settings, position, limit: None, lost: None, unexplained_since: None };
        follower.align();
        follower
    }

    /// The task that it follows.
    pub fn task(&self) -> &Task {
        &self.task
    }

    /// Where it is.
    pub fn position(&self) -> &Position {
        &self.position
    }

    /// The buckets that it is asking for.
    pub fn query(&self) -> Interval {
        self.position.job.query
    }

    /// The request to poll.
    pub fn job(&mut self) -> &mut CollectionJob {
        &mut self.position.job
    }

    /// The time before which the request must not be polled.
    pub fn due_at(&self) -> Time {
        self.due(self.query().end)
    }

    /// Gives up the buckets before `edge`. It does nothing if the follower is there already.
    pub fn skip_to(&mut self, edge: Bucket) -> Option<Entry> {
        (edge > self.query().start).then(|| self.advance(edge, Err(Gap::Requested)))
    }

    /// Takes in the answer to a poll of [`Self::job`].
    pub fn hear(&mut self, answer: Answer, now: Time) -> Step {
        let unexplained_since = self.unexplained_since.take();
        let Interval { start, end } = self.query();
        match answer {
            Answer::Released(batch) => Step::Record(self.advance(end, Ok(batch))),
            Answer::Overflowed => Step::Record(self.advance(end, Err(Gap::Overflow))),
            Answer::Waiting { stage: Some(Stage::Short), reason, after } => {
                self.join("is below the minimum", now).unwrap_or(Step::Wait { reason, after })
            }
            // Other Leaders answer alike for a short batch and during an outage of their Helper. Joining loses nothing in
            // either case. But a request that is taken where a wider one overlapped is that very batch, so it is seen through.
            Answer::Waiting { stage: None, reason, after } if self.position.overlap_at.is_none() => {
                let since = *self.unexplained_since.insert(unexplained_since.unwrap_or(now));
                let is_late = now > since.plus(self.settings.patience.as_secs());
                let cause = "was not released in time, and the Leader does not say why";
                is_late.then(|| self.join(cause, now)).flatten().unwrap_or(Step::Wait { reason, after })
            }
            Answer::Waiting { reason, after, .. } => Step::Wait { reason, after },
            Answer::Refused(problem, stage) => {
                let proven = problem
                    .obstacle
                    .as_deref()
                    .and_then(|&obstacle| self.pass(obstacle, problem.status, now));
                proven.unwrap_or_else(|| self.bear(&problem, stage, now))
            }
            Answer::Denied => Step::Blocked {
                reason: "the request is taken, and then gets 404: that is a proxy's fault, or Janus hides a \
                         bucket that has expired"
                    .into(),
                way_out: start.next(),
            },
            Answer::Outage(error) => Step::Wait { reason: error.to_string(), after: error.retry_after() },
        }
    }

    /// Goes past what the Leader has named. It is `None` if that does not help, or does not fit the request.
    fn pass(&mut self, obstacle: Obstacle, status: u16, now: Time) -> Option<Step> {
        let query @ Interval { start, end } = self.query();
        let (edge, gap) = match obstacle {
            Obstacle::Expired { .. } if self.task.is_leader_selected() => (end, Gap::Expired),
            Obstacle::Collected { .. } if self.task.is_leader_selected() => {
                (status == http::StatusCode::GONE).then_some((end, Gap::Deleted))?
            }
            Obstacle::LostBefore { batch } => {
                let edge = Bucket(batch.into());
                (self.task.is_leader_selected() && edge > start).then_some((edge, Gap::Lost))?
            }
            Obstacle::Collected { start: from, end: to } => {
                let batch = Interval { start: self.edge(from)?, end: self.edge(to)? };
                if batch == query && status == http::StatusCode::GONE {
                    return Some(Step::Record(self.advance(end, Err(Gap::Deleted))));
                } else if batch == query || !batch.overlaps(&query) {
                    return None;
                } else if batch.start >= start {
                    return Some(self.end_at(if batch.start == start { batch.end } else { batch.start }));
                }
                (batch.end, Gap::InsideBatch)
            }
            Obstacle::Expired { until } => (self.edge(until).filter(|&until| until > start)?, Gap::Expired),
            // The buckets before the lost one may be sound. A bucket is skipped only once it has been refused alone.
            Obstacle::Lost { first } if end > start.next() => {
                let named = first.and_then(|time| self.edge(time)).filter(|&bucket| query.contains(bucket));
                self.lost = named;
                self.end_at(named.map_or(Bucket(end.0 - 1), |bucket| bucket.max(start.next())));
                return Some(Step::Reshaped("holds a bucket that is lost: asking for fewer".into()));
            }
            Obstacle::Lost { .. } => (end, Gap::Lost),
            Obstacle::Moved { at } => {
                self.end_at(self.edge(at).filter(|&edge| start < edge && edge < end)?);
                return Some(Step::Reshaped(
                    "crosses a move to another Leader: asking up to its edge".into(),
                ));
            }
            // The reports that it has left may be too few.
            Obstacle::Short if self.lost.map(Interval::of) == Some(query) => (end, Gap::Lost),
            Obstacle::Short if self.limit == Some(end) => (end, Gap::Short),
            // No late report can fill it, so there is no reason to wait for the next bucket's end before joining.
            Obstacle::Short => {
                return self.join("is below the minimum", now.max(self.due(self.end_after(end))));
            }
            Obstacle::Ended => return Some(Step::Ended),
        };
        let entry = self.advance(edge, Err(gap));
        // The buckets that were joined are still short. Joining them anew could take until the next has expired.
        if gap == Gap::Expired && self.query().end < end {
            self.ask_until(end);
        }
        Some(Step::Record(entry))
    }

    /// Meets a refusal that proves nothing. The request's start stays.
    fn bear(&mut self, problem: &Problem, stage: Option<Stage>, now: Time) -> Step {
        let Interval { start, end } = self.query();
        let reason = format!("refused: {problem}");
        // The Leader goes on working at such a request. Any other job keeps its refusal, so a new one must ask.
        let stands = stage == Some(Stage::Closed);
        if problem.is(ProblemType::InvalidBatchSize) && !self.task.is_leader_selected() {
            if !stands {
                self.ask_until(end);
            }
            let cause = if stands { "is below the Helper's minimum" } else { "is below the minimum" };
            return self.join(cause, now).unwrap_or(Step::Wait { reason, after: None });
        }
        if problem.is(ProblemType::BatchOverlap) && !stands && end > start.next() {
            self.position.overlap_at.get_or_insert(end);
            self.ask_until(Bucket(end.0 - 1));
            return Step::Reshaped("overlaps another batch: leaving out its last bucket".into());
        }
        if !stands {
            let widest = self.position.overlap_at.take();
            self.ask_until(widest.unwrap_or(end));
        }
        Step::Blocked { reason, way_out: start.next() }
    }

    /// Widens a request that ends between two edges of [`Settings::align`], unless the Leader may have it or has narrowed it.
    fn align(&mut self) {
        let end = self.query().end;
        let aligned = self.end_after(Bucket(end.0.saturating_sub(1)));
        if aligned != end && !self.position.job.may_stand() && self.position.overlap_at.is_none() {
            self.ask_until(aligned);
        }
    }

    /// The first edge after `edge` at which a batch may end.
    fn end_after(&self, edge: Bucket) -> Bucket {
        let Some(secs) = self.settings.span_secs(&self.task) else { return edge.next() };
        let time = self.task.start_of(edge);
        self.task.bucket_of(time.plus(secs - 1 - self.settings.secs_into_span(time, secs))).next()
    }

    /// Joins the next bucket to a request that gives no batch, for this `cause`. It is `None` until that bucket is due, since
    /// late reports may still fill this one.
    fn join(&mut self, cause: &str, now: Time) -> Option<Step> {
        let Interval { start, end } = self.query();
        if self.task.is_leader_selected() {
            return None;
        }
        let blocked = |why| Some(Step::Blocked { reason: format!("it {cause}, and {why}"), way_out: end });
        if self.limit == Some(end) {
            return blocked("the next bucket is closed, so only late reports can fill it");
        }
        if let Some(widest) = self.position.overlap_at.take() {
            self.ask_until(widest);
            return blocked("a wider interval overlaps another batch");
        }
        if now < self.due(self.end_after(end)) {
            return None;
        }
        if let Some(age) = self.settings.leader_expiry.map(|age| age.as_secs())
            && now >= self.task.start_of(start).plus(age - EXPIRY_MARGIN_SECS.min(age / 2))
        {
            return blocked("it expires so soon that buckets which were joined to it could be lost with it");
        }
        let next = self.end_after(end);
        let short_until = self.position.job.told.short_until.unwrap_or_default();
        let furthest = self.task.bucket_of(short_until.min(now.minus(self.settings.lag.as_secs())));
        let edge = self.settings.start_of_span(&self.task, furthest).max(next);
        self.ask_until(edge);
        let joined = if edge == next { "bucket".into() } else { format!("{} buckets", edge.0 - end.0) };
        Some(Step::Reshaped(format!("{cause}: joining it to the next {joined}")))
    }

    /// Ends the request where the Leader has said that it must.
    fn end_at(&mut self, limit: Bucket) -> Step {
        (self.limit, self.position.overlap_at) = (Some(limit), None);
        self.ask_until(limit);
        Step::Reshaped("overlaps a closed batch: asking up to its edge".into())
    }

    fn ask_until(&mut self, end: Bucket) {
        self.position.job.replace(Interval { end, ..self.query() });
        self.unexplained_since = None;
    }

    /// The one place where the start moves.
    fn advance(&mut self, end: Bucket, result: Result<Batch, Gap>) -> Entry {
        let interval = Interval { end, ..self.query() };
        (self.position, self.limit, self.unexplained_since) = (Position::at(end), None, None);
        self.align();
        Entry { interval, result }
    }

    /// The bucket that starts just at `time`. There is none if the Leader has another time precision than this task.
    fn edge(&self, time: Time) -> Option<Bucket> {
        Some(self.task.bucket_of(time)).filter(|&bucket| self.task.start_of(bucket) == time)
    }

    fn due(&self, end: Bucket) -> Time {
        if self.task.is_leader_selected() {
            return Time(0);
        }
        self.task.start_of(end).plus(self.settings.lag.as_secs())
    }
}
