//! A follower's requests to the Leader, each seen through any outage until it has an outcome.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use client::{Backoff, Batch, CollectionJob, Collector, Error, Progress, Stage};
use dap::{Bucket, Interval, ProblemType, Task, Time};

use super::{Narrator, wait_until};
use crate::print::{self, say};

/// How long a Leader that runs 0.4.0 goes on giving one refusal of its Helper's as if it were its own.
pub(super) const REFUSAL_LASTS: Duration = Duration::from_secs(12);
/// How long a Leader that does not say what it waits for gets to release a batch, unless `--timeout` is given.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(600);
/// How many jobs for one interval the Leader may abandon before the interval is skipped.
const MAX_ABANDONED_JOBS: u32 = 3;
/// How many withdrawals in a row may fail, with polls that succeed between them, before one is taken to be forbidden.
const MAX_FAILED_WITHDRAWALS: u32 = 3;
/// How often in a row a job must be [hidden](CollectionJob::times_hidden) before later intervals are tried.
const HIDDEN_TO_BELIEVE: u32 = 5;
/// The reason given for a batch that has too few reports.
const BELOW_MINIMUM: &str = "is below the minimum";

/// What became of one request. It no longer stands, unless the Leader runs other software.
pub(super) enum Outcome {
    Released(Batch),
    /// The batch is not worth waiting for, for the reason given.
    Stuck(&'static str),
    Overlaps,
    /// Its first bucket has expired.
    Expired,
    /// The Leader takes the request, and then denies that it has it. Its first bucket may have expired.
    Hidden,
    /// The batch will never have a total. The reason is followed by the interval's name.
    Lost(&'static str),
}

/// The Leader's answer to one poll.
enum Answer {
    /// The request has been taken, and waits for this reason and this long.
    Waiting(String, Option<Duration>),
    /// The Leader has closed the batch, and its Helper calls that too small, in these words.
    TooSmallForHelper(String),
    /// The job is given up, though another may succeed.
    Abandoned,
    Settled(Outcome),
}

/// Makes a follower's requests.
pub(super) struct Asker<'a> {
    pub collector: &'a mut Collector,
    /// Makes the collector anew from its files, which may hold another token by now.
    pub reread: &'a dyn Fn() -> Result<Collector>,
    /// Whether the follower has waited, or had an answer. Until then a token that is refused is taken for a mistake.
    pub is_under_way: bool,
    /// How many withdrawals have failed since the last that did not.
    pub failed_withdrawals: u32,
    pub timeout: Option<Duration>,
    /// How long each bucket is left open after its end.
    pub lag: Duration,
    /// The request that may stand at the Leader, for the caller to withdraw when the follower is stopped.
    pub waiting: &'a mut Option<CollectionJob>,
}

impl Asker<'_> {
    /// Polls until the request has an outcome. `save` hears of the job after each answer. Unless it `may_grow`, a short
    /// batch is stuck at once.
    pub(super) async fn ask(
        &mut self,
        job: CollectionJob,
        may_grow: bool,
        mut save: impl FnMut(&CollectionJob) -> Result<()>,
    ) -> Result<Outcome> {
        let query = job.query;
        let timeout = self.timeout.unwrap_or(DEFAULT_TIMEOUT);
        let mut narrator = Narrator::new(self.task(), query);
        let mut backoff = Backoff::new(Duration::MAX);
        let mut unexplained_since = None;
        let mut abandoned = 0;
        *self.waiting = Some(job);
        loop {
            // Until the next bucket has ended there is nothing to join, and late reports may still fill this one.
            let may_give_up = !may_grow || self.is_due(query.end.next());
            let answer = self.poll(&mut narrator, || unexplained_since = None).await?;
            save(self.job())?;
            let (reason, retry_after) = match answer {
                Answer::Settled(outcome) => return Ok(outcome),
                // The Helper may yet release it, so it is worth joining, which loses nothing, but is never skipped.
                Answer::TooSmallForHelper(_) if may_grow && may_give_up => {
                    return Ok(Outcome::Stuck("is below the Helper's minimum"));
                }
                Answer::TooSmallForHelper(reason) => (reason, Some(Duration::from_secs(1))),
                Answer::Abandoned => {
                    abandoned += 1;
                    *self.waiting = Some(CollectionJob::new(query));
                    if abandoned == MAX_ABANDONED_JOBS {
                        return Ok(Outcome::Lost("the Leader has abandoned"));
                    }
                    ("the Leader has abandoned the job, so it is asked again".into(), None)
                }
                Answer::Waiting(reason, retry_after) => {
                    let stuck = match self.job().stage() {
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
                    match stuck.filter(|_| may_give_up) {
                        Some(stuck) if self.withdraw(&mut narrator).await => {
                            return Ok(Outcome::Stuck(stuck));
                        }
                        Some(_) => (narrator.said.clone(), None),
                        None => (reason, retry_after),
                    }
                }
            };
            narrator.say(&reason);
            backoff.pause(retry_after).await;
        }
    }

    /// Makes a request only to hear the Leader's first answer. It is `None` if the Leader has taken the request.
    pub(super) async fn probe(&mut self, query: Interval) -> Result<Option<Outcome>> {
        let mut narrator = Narrator::new(self.task(), query);
        let mut backoff = Backoff::new(Duration::MAX);
        *self.waiting = Some(CollectionJob::new(query));
        loop {
            match self.poll(&mut narrator, || {}).await? {
                Answer::Settled(outcome) => return Ok(Some(outcome)),
                Answer::Waiting(..) if !self.withdraw(&mut narrator).await => _ = backoff.pause(None).await,
                Answer::Waiting(..) | Answer::TooSmallForHelper(_) | Answer::Abandoned => return Ok(None),
            }
        }
    }

    /// Polls the waiting request until the Leader answers, and calls `failed` each time that it does not.
    async fn poll(&mut self, narrator: &mut Narrator, mut failed: impl FnMut()) -> Result<Answer> {
        let mut backoff = Backoff::new(Duration::MAX);
        let mut mismatch_since = None;
        loop {
            let job = self.waiting.as_mut().expect("a request is set before it is polled");
            let progress = self.collector.poll(job).await;
            if job.has_overflowed() {
                return Ok(Answer::Settled(Outcome::Lost("the sum may have passed 64 bits in")));
            }
            if job.times_hidden() >= HIDDEN_TO_BELIEVE {
                return Ok(Answer::Settled(Outcome::Hidden));
            }
            let (query, stage) = (job.query, job.stage());
            let was_under_way = std::mem::replace(&mut self.is_under_way, true);
            let error = match progress {
                Ok(Progress::Ready(batch)) => return Ok(Answer::Settled(Outcome::Released(batch))),
                Ok(Progress::Waiting { reason, retry_after }) => {
                    let reason = reason.unwrap_or_else(|| "the Leader is still working on it".into());
                    return Ok(Answer::Waiting(reason, retry_after));
                }
                Err(error) => error,
            };
            let is = |kind| matches!(&error, Error::Refused(problem) if problem.is(kind));
            let is_turned_away = matches!(&error, Error::Refused(problem) if !problem.is_dap())
                || is(ProblemType::UnauthorizedRequest);
            let reason = match &error {
                _ if error.is_transient() => {
                    // A Leader that doubts the time answers so for a token that may have lapsed.
                    if let Some(collector) =
                        self.reread_collector().filter(|new| !new.has_token_of(self.collector))
                    {
                        *self.collector = collector;
                    }
                    error.to_string()
                }
                _ if error.is_abandoned_job() => return Ok(Answer::Abandoned),
                // The Leader has closed the batch, and passes on its Helper's refusal while it goes on asking.
                _ if stage == Some(Stage::Closed) && is(ProblemType::InvalidBatchSize) => {
                    return Ok(Answer::TooSmallForHelper(error.to_string()));
                }
                // So it does for an overlap with a batch that may yet give way.
                Error::Refused(_) if stage == Some(Stage::Closed) => {
                    return Ok(Answer::Waiting(error.to_string(), Some(Duration::from_secs(1))));
                }
                _ if is(ProblemType::InvalidBatchSize) => {
                    return Ok(Answer::Settled(Outcome::Stuck(BELOW_MINIMUM)));
                }
                _ if is(ProblemType::BatchOverlap) => return Ok(Answer::Settled(Outcome::Overlaps)),
                _ if is(ProblemType::BatchInvalid) => return Ok(Answer::Settled(Outcome::Expired)),
                _ if is(ProblemType::BatchMismatch)
                    && mismatch_since.get_or_insert_with(Instant::now).elapsed() < REFUSAL_LASTS =>
                {
                    error.to_string()
                }
                // The token may have been replaced, and its file a little sooner or later.
                _ if is_turned_away && was_under_way => {
                    if let Some(collector) = self.reread_collector() {
                        *self.collector = collector;
                    }
                    format!("{error}; reading the credential again")
                }
                _ => return Err(error).with_context(|| format!("no result for {}", self.name(query))),
            };
            failed();
            narrator.say(&reason);
            backoff.pause(error.retry_after()).await;
        }
    }

    /// The collector as its files have it now, unless they are unreadable or another task's.
    fn reread_collector(&self) -> Option<Collector> {
        (self.reread)().ok().filter(|collector| collector.task() == self.task())
    }

    /// Tries once to withdraw the waiting request. It returns false if that is worth another try.
    ///
    /// A Leader of other software keeps it, since it may finish the batch just then, and discard the result with the request.
    async fn withdraw(&mut self, narrator: &mut Narrator) -> bool {
        let job = self.waiting.as_mut().expect("a request is set before it is withdrawn");
        let outcome = match self.collector.finds_leader_splitsum().await {
            Ok(true) => self.collector.withdraw(job).await,
            other => other.map(drop),
        };
        match outcome {
            Ok(()) => self.failed_withdrawals = 0,
            // The caller polls before it tries again, since the batch may be released meanwhile.
            Err(error) if error.is_transient() && self.failed_withdrawals < MAX_FAILED_WITHDRAWALS => {
                self.failed_withdrawals += 1;
                narrator.say(&error.to_string());
                return false;
            }
            // A Leader, or its proxy, need not allow it. Should the request be sealed later, the search finds its batch.
            Err(error) => say!("warning: the request still stands: {error}"),
        }
        *self.waiting = Some(CollectionJob::new(job.query));
        true
    }

    /// Withdraws a request that a follower with a shorter lag has left, unless it falls due first or the Leader runs
    /// other software.
    pub(super) async fn withdraw_if_early(&mut self, job: &mut CollectionJob) {
        let mut narrator = Narrator::new(self.task(), job.query);
        let mut backoff = Backoff::new(Duration::MAX);
        while job.may_stand() && !self.is_due(job.query.end) {
            *self.waiting = Some(job.clone());
            match self.collector.finds_leader_splitsum().await {
                Ok(true) => {}
                Err(error) if error.is_transient() => {
                    narrator.say(&error.to_string());
                    backoff.pause(error.retry_after()).await;
                    continue;
                }
                Ok(false) | Err(_) => return,
            }
            // No poll comes between these tries, so their failures may just be an outage.
            self.failed_withdrawals = 0;
            if self.withdraw(&mut narrator).await {
                *job = self.job().clone();
            } else {
                backoff.pause(None).await;
            }
        }
    }

    fn job(&self) -> &CollectionJob {
        self.waiting.as_ref().expect("a request has been set")
    }

    pub(super) fn task(&self) -> &Task {
        self.collector.task()
    }

    /// Whether the bucket before `end` has ended, and the lag has passed.
    pub(super) fn is_due(&self, end: Bucket) -> bool {
        client::now() >= self.due_at(end)
    }

    pub(super) async fn wait_until_due(&mut self, end: Bucket) {
        self.is_under_way |= !self.is_due(end);
        wait_until(self.due_at(end)).await;
    }

    fn due_at(&self, end: Bucket) -> Time {
        self.task().start_of(end).plus(self.lag.as_secs())
    }

    pub(super) fn name(&self, interval: Interval) -> String {
        let [start, end] = [interval.start, interval.end].map(|edge| print::time(self.task().start_of(edge)));
        format!("the interval from {start} to {end}")
    }
}
