//! Holding back reports that the Helper would call too early, because its clock is behind.
//!
//! Some Helpers remember the ID of a report that they have called too early, and call it a replay when it comes again.
//! Every Helper stores its verdicts, so futile retries also fill both operators' disks. So a job is made or sent only
//! once a test report with its latest timestamp has passed. The time in a `Date` header decides nothing, since a proxy
//! may have set it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use dap::{Bucket, JobId, Time};
use parking_lot::Mutex;
use state::{TaskKey, lane::Stretch};
use tokio::time::Instant;

use crate::leader::peer::{client::PeerError, examination::DateVerdict, prober::Prober};

/// How long a "too early" for a test report is trusted, and so how long reports wait between two tests.
const VERDICT_LASTS: Duration = Duration::from_secs(5);

/// What this node's tests have shown of the timestamps that each task's Helper takes. None of it is stored.
#[derive(Default)]
pub(super) struct DateTests(Mutex<BTreeMap<TaskKey, Arc<Tested>>>);

#[derive(Default)]
struct Tested {
    known: Mutex<KnownDates>,
    /// Held during a test, so that all who wait share its outcome.
    testing: tokio::sync::Mutex<()>,
}

impl DateTests {
    /// Whether the Helper would call a report too early that has the timestamp of `prober`. It is tested unless that
    /// is known. The test covers the keys that the job has `named` too. A job that `is_waived` passes more, and so shares none.
    pub(super) async fn is_too_early(
        &self,
        prober: Prober<'_>,
        named: &BTreeSet<u8>,
        is_waived: bool,
    ) -> Result<bool, PeerError> {
        let date = prober.now;
        let asked = Instant::now();
        let tested = if is_waived {
            Arc::default()
        } else {
            self.0.lock().entry(prober.task.key).or_default().clone()
        };
        if let Some(outcome) = tested.known.lock().judge_job(date, named, asked) {
            return outcome;
        }
        let _testing = tested.testing.lock().await;
        if let Some(outcome) = tested.known.lock().judge_job(date, named, asked) {
            return outcome;
        }
        let outcome =
            prober.client.ask_anywhere(prober.task, |base| prober.test_date(base, named, is_waived)).await;
        let mut known = tested.known.lock();
        let is_too_early = known.note(date, outcome, Instant::now())?;
        if !is_too_early {
            known.keys.clone_from(named);
        }
        Ok(is_too_early)
    }

    /// Has the Helper tested again before the next job, because it has called a real report too early.
    pub(super) fn forget(&self, task: TaskKey) {
        self.0.lock().remove(&task);
    }
}

/// The outcomes of one task's tests, each with the moment at which it came.
#[derive(Default)]
struct KnownDates {
    /// See [`DateVerdict::TakesUpTo`]. It stands until the Helper calls a report too early, since such a Helper
    /// judges that report afresh when it comes again.
    takes_up_to: Option<Time>,
    passed: Option<(Time, Instant)>,
    /// The IDs of the keys that the last pass covers.
    keys: BTreeSet<u8>,
    too_early: Option<(Time, Instant)>,
    failed: Option<(PeerError, Instant)>,
}

impl KnownDates {
    /// As [`Self::judge`], but a pass serves only a job that has `named` no other keys.
    fn judge_job(&self, date: Time, named: &BTreeSet<u8>, asked: Instant) -> Option<Result<bool, PeerError>> {
        self.judge(date, asked).filter(|outcome| !matches!(outcome, Ok(false)) || named.is_subset(&self.keys))
    }

    /// Whether `date` is too early, if the tests tell a caller that has waited since `asked`.
    fn judge(&self, date: Time, asked: Instant) -> Option<Result<bool, PeerError>> {
        let too_early = self.too_early.filter(|&(_, at)| asked < at + VERDICT_LASTS);
        // A clock can fall back at any moment, so a pass serves only those who were waiting for it.
        let passed = self.passed.filter(|&(_, at)| asked <= at).map(|(passed, _)| passed);
        if too_early.is_some_and(|(early, _)| date >= early) {
            Some(Ok(true))
        } else if Some(date) <= passed.max(self.takes_up_to) {
            Some(Ok(false))
        } else {
            self.failed.as_ref().filter(|(_, at)| *at > asked).map(|(error, _)| Err(error.clone()))
        }
    }

    /// Takes the outcome of a test of `date`, and returns whether that date is too early.
    fn note(
        &mut self,
        date: Time,
        test: Result<DateVerdict, PeerError>,
        now: Instant,
    ) -> Result<bool, PeerError> {
        match test.inspect_err(|error| self.failed = Some((error.clone(), now)))? {
            DateVerdict::Passed => self.passed = Some((date, now)),
            DateVerdict::TooEarly => self.too_early = Some((date, now)),
            DateVerdict::TakesUpTo(latest) => {
                self.takes_up_to = Some(latest);
                self.too_early = (date > latest).then_some((latest.plus(1), now));
            }
        }
        self.judge(date, now).expect("this date has just been tested")
    }
}

/// What a lane leaves alone for a while, after an attempt has found one of its reports too early.
#[derive(Clone, Copy, Debug)]
pub(super) enum Hold {
    /// An open job.
    Job(JobId),
    /// The runs that are likely to be as early: those that reach `bucket`, and have not waited since before `since`.
    Runs { bucket: Bucket, since: Time },
}

impl Hold {
    /// The hold for a job of `stretches` that was not made, because of a report in `bucket`.
    pub(super) fn of_runs(stretches: &[Stretch], bucket: Bucket) -> Self {
        let reaching = stretches.iter().filter(|stretch| stretch.buckets.end > bucket);
        Self::Runs { bucket, since: reaching.map(Stretch::waiting_since).min().unwrap_or_default() }
    }
}

/// One lane's holds. They spare it from reading the same reports again and again, and let older reports go ahead.
#[derive(Default)]
pub(super) struct Holds {
    jobs: BTreeMap<JobId, Instant>,
    runs: BTreeMap<(TaskKey, Bucket, Time), Instant>,
    /// When each task's latest hold ends.
    latest: BTreeMap<TaskKey, Instant>,
}

impl Holds {
    pub(super) fn add(&mut self, task: TaskKey, hold: Hold, now: Instant) {
        let until = now + VERDICT_LASTS;
        match hold {
            Hold::Job(id) => self.jobs.insert(id, until),
            Hold::Runs { bucket, since } => self.runs.insert((task, bucket, since), until),
        };
        self.latest.insert(task, until);
    }

    pub(super) fn expire(&mut self, now: Instant) {
        self.jobs.retain(|_, until| now < *until);
        self.runs.retain(|_, until| now < *until);
        // A task counts as held between one hold and the next.
        self.latest.retain(|_, until| now < *until + VERDICT_LASTS);
    }

    pub(super) fn has_task(&self, task: TaskKey) -> bool {
        self.latest.contains_key(&task)
    }

    pub(super) fn has_job(&self, id: JobId) -> bool {
        self.jobs.contains_key(&id)
    }

    pub(super) fn has_run(&self, task: TaskKey, stretch: &Stretch) -> bool {
        let mut reached = self.runs.range((task, Bucket(0), Time(0))..(task, stretch.buckets.end, Time(0)));
        reached.any(|(&(_, _, since), _)| stretch.waiting_since() >= since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn judged(known: &KnownDates, at: Instant) -> [Option<bool>; 3] {
        [100, 150, 200].map(|date| known.judge(Time(date), at).map(Result::unwrap))
    }

    #[test]
    fn a_verdict_covers_the_dates_beyond_it_for_a_while() {
        let (mut known, now) = (KnownDates::default(), Instant::now());
        assert!(!known.note(Time(120), Ok(DateVerdict::Passed), now).unwrap());
        assert!(known.note(Time(180), Ok(DateVerdict::TooEarly), now).unwrap());
        assert_eq!(judged(&known, now), [Some(false), None, Some(true)]);
        assert_eq!(judged(&known, now + VERDICT_LASTS / 2), [None, None, Some(true)]);
        assert_eq!(judged(&known, now + VERDICT_LASTS), [None; 3]);
    }

    #[test]
    fn a_helper_that_names_its_limit_is_asked_again_only_about_later_dates() {
        let (mut known, now) = (KnownDates::default(), Instant::now());
        assert!(known.note(Time(200), Ok(DateVerdict::TakesUpTo(Time(100))), now).unwrap());
        assert_eq!(judged(&known, now), [Some(false), Some(true), Some(true)]);
        assert_eq!(judged(&known, now + VERDICT_LASTS), [Some(false), None, None]);
    }
}
