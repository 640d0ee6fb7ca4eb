//! `collect --follow`: collects each bucket as it ends, and joins a short one to those after it.
//!
//! The follower has one request at a time, which starts where its last batch ended. Only the request's end moves:
//! - It grows by a bucket when the batch is short and that bucket has ended.
//! - It is searched for when the request overlaps a closed batch. That may be the follower's own, since a request can
//!   be sealed just before its withdrawal arrives, or one that an earlier follower or another collector closed.

use std::{
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use client::{Backoff, Batch, CollectionJob, Collector, Error, Progress, Stage};
use dap::{Bucket, Interval, ProblemType, Task, Time};

use super::{
    Narrator,
    output::{self, Format},
    position::{self, PositionFile},
    wait_until,
};
use crate::print;

/// How long a Leader that does not say what it waits for gets to release a batch, unless `--timeout` is given.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(600);
/// How many jobs for one interval the Leader may abandon before the interval is skipped.
const MAX_ABANDONED_JOBS: u32 = 3;
/// No bucket expires sooner than this after its end.
const MIN_EXPIRY_SECS: u64 = 86_400;
/// The reason given for a batch that has too few reports.
const BELOW_MINIMUM: &str = "is below the minimum";

/// What became of one request.
enum Outcome {
    Released(Batch),
    /// The batch is not worth waiting for, for the reason given, and the request no longer stands.
    Stuck(&'static str),
    Overlaps,
    /// Its first bucket has expired.
    Expired,
    /// The Leader has abandoned job after job for it.
    Abandoned,
}

/// Which way the end of the request is being moved, after an overlap.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Search {
    None,
    /// A longer request overlapped a closed batch, so this one cannot grow.
    Shorter,
    /// The first bucket is part of a closed batch, which must be longer than the last request.
    Longer,
    /// That batch began before the follower's position, so buckets are skipped until one is outside it.
    Inside,
}

/// Follows one task.
pub(super) struct Follower<'a> {
    pub collector: &'a mut Collector,
    /// Makes the collector anew from its files, which may hold another token by now.
    pub reread: &'a dyn Fn() -> Result<Collector>,
    /// Whether the Leader has taken this follower's token.
    pub is_admitted: bool,
    pub position: PositionFile<'a>,
    pub format: Format,
    pub timeout: Option<Duration>,
    /// How long each bucket is left open after its end.
    pub lag: Duration,
    /// The request that may stand at the Leader, for the caller to withdraw when the follower is stopped.
    pub waiting: &'a mut Option<CollectionJob>,
}

impl Follower<'_> {
    /// Goes on from the position file, or else from the bucket `first`. It ends only with an error.
    pub(super) async fn run(mut self, path: &Path, first: Bucket) -> Result<()> {
        let mut job = if path.exists() {
            self.position.load()?
        } else {
            if self.format == Format::Csv {
                position::print_unless_last(format!("{}\n", output::CSV_HEADER).as_bytes())?;
            }
            CollectionJob::new(Interval::of(first))
        };
        let mut search = Search::None;
        loop {
            let query @ Interval { start, end } = job.query;
            if job.may_stand() && !self.has_ended(end) {
                // A follower with a shorter lag has left it.
                withdraw(self.collector, &mut job, &mut Narrator::new(self.collector.task(), query)).await;
            }
            self.position.save(&job)?;
            wait_until(self.due_at(end)).await;
            let outcome = self.ask(job, search).await;
            let outcome = outcome.with_context(|| format!("no result for {}", self.name(query)))?;
            *self.waiting = None;
            let next;
            (next, search) = match outcome {
                Outcome::Released(batch) => {
                    (job, search) = (self.print(query, &batch)?, Search::None);
                    continue;
                }
                Outcome::Stuck(reason) if search == Search::Shorter => {
                    eprintln!(
                        "skipped: {} {reason}, and the next bucket is in another batch",
                        self.name(query)
                    );
                    (Interval::of(end), Search::None)
                }
                Outcome::Stuck(reason) => {
                    eprintln!("{} {reason}: joining it to the next bucket", self.name(query));
                    (Interval { start, end: end.next() }, Search::None)
                }
                Outcome::Expired => {
                    eprintln!("skipped: {} has expired", self.name(Interval::of(start)));
                    (Interval { start: start.next(), end: end.max(start.next().next()) }, search)
                }
                Outcome::Abandoned => {
                    eprintln!("skipped: the Leader has abandoned {}", self.name(query));
                    (Interval::of(end), Search::None)
                }
                Outcome::Overlaps if search != Search::Longer && end > start.next() => {
                    (Interval { start, end: Bucket(end.0 - 1) }, Search::Shorter)
                }
                Outcome::Overlaps if search != Search::Inside && self.has_ended(end.next()) => {
                    (Interval { start, end: end.next() }, Search::Longer)
                }
                Outcome::Overlaps => {
                    let skipped = self.name(Interval::of(start));
                    eprintln!("skipped: {skipped} is inside a batch that was collected with other edges");
                    (Interval::of(start.next()), Search::Inside)
                }
            };
            job = CollectionJob::new(next);
        }
    }

    /// Prints a batch once, moves the position past it, and returns the next request.
    fn print(&mut self, query: Interval, batch: &Batch) -> Result<CollectionJob> {
        let mut text = Vec::new();
        let next = CollectionJob::new(Interval::of(query.end));
        output::batch(&mut text, self.format, self.collector.task(), query, batch)?;
        self.position.print_and_advance(&text, &next)?;
        Ok(next)
    }

    /// Polls through any outage until the request has an outcome.
    async fn ask(&mut self, job: CollectionJob, search: Search) -> Result<Outcome> {
        let query = job.query;
        let may_grow = search != Search::Shorter;
        let timeout = self.timeout.unwrap_or(DEFAULT_TIMEOUT);
        let mut narrator = Narrator::new(self.collector.task(), query);
        let mut backoff = Backoff::new(Duration::MAX);
        let mut unexplained_since = None;
        let mut abandoned = 0;
        *self.waiting = Some(job);
        loop {
            // Until the next bucket has ended there is nothing to join, and late reports may still fill this one.
            let may_give_up = !may_grow || self.has_ended(query.end.next());
            let job = self.waiting.as_mut().expect("it was set above");
            let progress = self.collector.poll(job).await;
            self.position.save(job)?;
            self.is_admitted |= progress.is_ok();
            let (reason, retry_after) = match progress {
                Ok(Progress::Ready(batch)) => return Ok(Outcome::Released(batch)),
                Ok(Progress::Waiting { reason, retry_after }) => {
                    let stuck = match job.stage() {
                        Some(stage) => {
                            unexplained_since = None;
                            (stage == Stage::Short).then_some(BELOW_MINIMUM)
                        }
                        // Other Leaders answer alike for a short batch and during an outage of their Helper. Joining
                        // buckets then loses nothing, but skipping them could.
                        None => (may_grow
                            && unexplained_since.get_or_insert_with(Instant::now).elapsed() >= timeout)
                            .then_some("was not released in time, and the Leader does not say why"),
                    };
                    if let Some(reason) = stuck.filter(|_| may_give_up) {
                        withdraw(self.collector, job, &mut narrator).await;
                        return Ok(Outcome::Stuck(reason));
                    }
                    (reason.unwrap_or_else(|| "the Leader is still working on it".into()), retry_after)
                }
                Err(error) if error.is_transient() => {
                    unexplained_since = None;
                    (error.to_string(), error.retry_after())
                }
                Err(error) if error.is_abandoned_job() => {
                    abandoned += 1;
                    if abandoned == MAX_ABANDONED_JOBS {
                        return Ok(Outcome::Abandoned);
                    }
                    *job = CollectionJob::new(query);
                    ("the Leader has abandoned the job, so it is asked again".into(), None)
                }
                // The token may have been replaced, and its file a little sooner or later.
                Err(error) if self.is_admitted && !concerns_the_batch(&error) => {
                    match (self.reread)() {
                        Ok(collector) if collector.task() == self.collector.task() => {
                            *self.collector = collector
                        }
                        _ => {}
                    }
                    (format!("{error}; reading the credential again"), None)
                }
                Err(error) => {
                    let outcome = outcome_of(self.collector.task(), job, error);
                    *self.waiting = None;
                    return outcome;
                }
            };
            narrator.say(&reason);
            backoff.pause(retry_after).await;
        }
    }

    /// Whether the bucket before `end` has ended, and the lag has passed.
    fn has_ended(&self, end: Bucket) -> bool {
        client::now() >= self.due_at(end)
    }

    fn due_at(&self, end: Bucket) -> Time {
        self.collector.task().start_of(end).plus(self.lag.as_secs())
    }

    fn name(&self, interval: Interval) -> String {
        let [start, end] =
            [interval.start, interval.end].map(|edge| print::time(self.collector.task().start_of(edge)));
        format!("the interval from {start} to {end}")
    }
}

/// Whether the Leader has judged the request, and has not just turned the follower away.
fn concerns_the_batch(error: &Error) -> bool {
    match error {
        Error::Refused(problem) => problem.is_dap() && !problem.is(ProblemType::UnauthorizedRequest),
        _ => true,
    }
}

/// The outcome that a refusal stands for, if the follower can go on from it.
fn outcome_of(task: &Task, job: &CollectionJob, error: Error) -> Result<Outcome> {
    let is = |kind| matches!(&error, Error::Refused(problem) if problem.is(kind));
    let may_have_expired = task.start_of(job.query.start.next()).plus(MIN_EXPIRY_SECS) <= client::now();
    // If the Helper refuses a batch that the Leader has closed, the operators must mend that.
    if is(ProblemType::InvalidBatchSize) && job.stage() != Some(Stage::Closed) {
        Ok(Outcome::Stuck(BELOW_MINIMUM))
    } else if is(ProblemType::BatchOverlap) {
        Ok(Outcome::Overlaps)
    } else if is(ProblemType::BatchInvalid) && may_have_expired {
        // The task has been quiet, or the follower stopped, for so long that its first bucket has expired.
        Ok(Outcome::Expired)
    } else {
        Err(error.into())
    }
}

/// Withdraws a request, through any outage.
async fn withdraw(collector: &Collector, job: &mut CollectionJob, narrator: &mut Narrator) {
    let mut backoff = Backoff::new(Duration::MAX);
    while let Err(error) = collector.withdraw(job).await {
        if !error.is_transient() {
            // A Leader need not allow it. Should the request be sealed later, the search finds its batch.
            eprintln!("warning: the request still stands: {error}");
            break;
        }
        narrator.say(&error.to_string());
        backoff.wait(&error).await;
    }
}
