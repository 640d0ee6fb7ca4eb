//! The polls and waits of one task among many. Its [`Follower`] makes the decisions, and none of its faults stops another task.

use std::{
    path::PathBuf,
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use admin::files;
use anyhow::Result;
use client::{
    Aggregator, Collector, Stage,
    follow::{Answer, Entry, Follower, Gap, Step},
    http::PROXY_REFUSAL,
    metric::{Percent, Row},
};
use dap::{Bucket, ProblemType, SliceName, Task, Time};
use tokio::sync::Semaphore;

use super::store::{Journal, Standing};
use crate::{
    clients::collect::{output, seen::SeenResults},
    print::say,
};

/// How many polls are under way at one Leader, and so how many connections it gets.
const POLLS_AT_ONCE: usize = 64;
/// How many of them the Leader may hold. The rest are answered at once, so that no poll queues behind tasks that are held up.
const LONG_POLLS_AT_ONCE: usize = POLLS_AT_ONCE / 2;
/// The pause between two polls of a request. It grows by half each time, so that thousands of quiet tasks make few polls.
const PAUSES: [Duration; 2] = [Duration::from_millis(50), Duration::from_secs(60)];
/// A short batch waits at least a tenth of a bucket between polls, or this long if that is less.
const LONGEST_SHORT_PAUSE: Duration = Duration::from_secs(300);
/// The longest pause before a task that has ended is asked again.
const ENDED_PAUSE: Duration = Duration::from_secs(3600);

/// What all workers have in common.
pub(super) struct Shared {
    pub journal: Arc<Journal>,
    /// That of `--state`.
    pub folder: PathBuf,
    pub quantiles: Vec<Percent>,
    /// With `--once`, the run's start. No batch is asked for that is due later.
    pub horizon: Option<Time>,
    /// How long such a run waits for a batch, or for a Leader.
    pub patience: Duration,
    /// Why the whole run must end: a forward proxy has refused its password, and more tries could lock the account.
    pub fatal: OnceLock<String>,
}

/// The Leader of some of the tasks, under any draft.
pub(super) struct Leader {
    polls: Semaphore,
    long_polls: Semaphore,
    /// Since when every poll has failed.
    failing_since: Mutex<Option<Time>>,
}

impl Leader {
    pub(super) fn new() -> Self {
        Self {
            polls: Semaphore::new(POLLS_AT_ONCE),
            long_polls: Semaphore::new(LONG_POLLS_AT_ONCE),
            failing_since: Mutex::default(),
        }
    }

    fn failing_since(&self) -> std::sync::MutexGuard<'_, Option<Time>> {
        self.failing_since.lock().expect("no holder panics")
    }
}

pub(super) struct Worker {
    shared: Arc<Shared>,
    leader: Arc<Leader>,
    aggregator: Aggregator,
    follower: Follower,
    seen: SeenResults,
    task_file: PathBuf,
    credential: PathBuf,
    /// With a hash of the credential's file. It is made for the first poll, since checking a task's ID takes a millisecond.
    collector: Option<(blake3::Hash, Collector)>,
    /// What was last said of the current batch.
    said: String,
    /// Whether this run has had to wait for a batch to fill.
    has_caught_up: bool,
    /// The follower as it is stored, if the task has ended. The other then only looks ahead, and nothing is stored until it
    /// finds more than expired buckets.
    ended: Option<Box<Follower>>,
}

impl Worker {
    pub(super) fn new(
        shared: Arc<Shared>,
        (leader, aggregator): (Arc<Leader>, Aggregator),
        follower: Follower,
        [task_file, credential]: [PathBuf; 2],
    ) -> Box<Self> {
        let has_ended = matches!(shared.journal.standing(follower.task().id), Some(Standing::Ended(_)));
        let (said, ended) = (String::new(), has_ended.then(|| follower.clone().into()));
        Self {
            seen: SeenResults::of_others(&shared.folder, follower.task()),
            shared,
            leader,
            aggregator,
            follower,
            task_file,
            credential,
            collector: None,
            said,
            has_caught_up: false,
            ended,
        }
        .into()
    }

    /// Follows the task until the horizon, if there is one. Returns whether it has every batch that can be had by then.
    pub(super) async fn run(mut self: Box<Self>, skip_to: Option<Bucket>) -> bool {
        let (id, horizon) = (self.follower.task().id, self.shared.horizon);
        // A position is in buckets, so none is stored for a file whose time precision may have been changed.
        if (skip_to.is_some() || self.shared.journal.standing(id).is_none())
            && let Err(cause) = self.follower.task().check_id()
        {
            self.say(cause.into());
            return false;
        }
        if let Some(entry) = skip_to.and_then(|edge| self.follower.skip_to(edge)) {
            self.ended = None;
            self.save(Some(entry)).await;
        }
        let (mut pause, mut waiting_since, mut was_out) = (PAUSES[0], None, false);
        loop {
            self.save(None).await;
            let due = self.follower.due_at();
            if horizon.is_some_and(|horizon| due > horizon) {
                return true;
            }
            if self.ended.is_some() && due > client::now() {
                self.rest().await;
                continue;
            }
            // The wall clock is read again and again, since the machine may be suspended meanwhile.
            while let left @ 1.. = due.minus(client::now().0).0 {
                tokio::time::sleep(Duration::from_secs(left).min(PAUSES[1])).await;
            }
            // Boxed, so that a worker is small while it waits.
            let answer = Box::pin(self.poll()).await;
            let now = client::now();
            let is_out = matches!(answer, Ok(Answer::Outage(_)));
            // The pauses of an outage say nothing of how near the result is.
            if std::mem::replace(&mut was_out, is_out) && matches!(answer, Ok(Answer::Waiting { .. })) {
                pause = PAUSES[0];
            }
            let is_short = answer.as_ref().is_ok_and(is_short);
            let is_past_horizon = answer.as_ref().is_ok_and(|answer| self.is_past_horizon(answer));
            let asked = match answer.map(|answer| self.follower.hear(answer, now)) {
                Ok(Step::Record(entry)) => {
                    if self.ended.is_none() {
                        self.save(Some(entry)).await;
                    } else if let Some(stored) = self.ended.take_if(|_| entry.result != Err(Gap::Expired)) {
                        self.say("the task had ended, but has more to collect".into());
                        self.follower = *stored;
                    }
                    if is_past_horizon {
                        return true;
                    }
                    (pause, waiting_since, self.said) = (PAUSES[0], None, String::new());
                    continue;
                }
                Ok(Step::Reshaped(_)) => {
                    // A blocked follower may go round the same few requests.
                    if self.said.is_empty() {
                        pause = PAUSES[0];
                    }
                    waiting_since = None;
                    continue;
                }
                // The Leader drops such a task in time, and its token may be revoked, so a refusal is no failure.
                step @ (Ok(Step::Ended | Step::Blocked { .. }) | Err(_)) if self.ended.is_some() => {
                    match step {
                        Ok(Step::Blocked { reason, .. }) => {
                            self.say(format!("asked again after its end: {reason}"))
                        }
                        Err(error) => self.say(format!("asked again after its end: {error:#}")),
                        Ok(_) => {}
                    }
                    if horizon.is_some() {
                        return true;
                    }
                    self.rest().await;
                    (pause, waiting_since) = (PAUSES[0], None);
                    continue;
                }
                Ok(Step::Ended) => {
                    self.say("the task has ended".into());
                    self.shared.journal.put(id, Standing::Ended(self.follower.position().clone()), "").await;
                    self.ended = Some(self.follower.clone().into());
                    continue;
                }
                Ok(Step::Wait { reason, after }) if is_short => {
                    // The other slices' rows could be taken for the whole result.
                    if SliceName::of(&self.follower.task().name).is_slice() {
                        self.gives_up(&reason);
                    }
                    if horizon.is_some() {
                        return true;
                    }
                    after
                }
                Ok(Step::Wait { reason, after }) => {
                    if self.is_long(*waiting_since.get_or_insert(now), now) && self.gives_up(&reason) {
                        return false;
                    }
                    after
                }
                Ok(Step::Blocked { reason, way_out }) => {
                    let option = output::skip_option(self.follower.task(), way_out);
                    let file = self.task_file.display();
                    let way_out = format!("`--all {file} --once {option}`");
                    if self.gives_up(&format!("{reason}; to go on without it, run once with {way_out}")) {
                        return false;
                    }
                    None
                }
                Err(error) if self.gives_up(&format!("{error:#}")) => return false,
                Err(_) => None,
            };
            if is_short {
                pause = pause.max(short_pause(self.follower.task()));
            }
            tokio::time::sleep(asked.unwrap_or_default() + pause.mul_f64(rand::random_range(0.5..1.0))).await;
            pause = (pause * 3 / 2).min(PAUSES[1]);
        }
    }

    /// Waits until a task that has ended is to be asked again, from its stored position.
    async fn rest(&mut self) {
        tokio::time::sleep(ENDED_PAUSE.mul_f64(rand::random_range(0.75..1.0))).await;
        if let Some(stored) = &self.ended {
            self.follower.clone_from(stored);
        }
    }

    /// Whether a task with a `batch_size` has given every batch that was full at the horizon. Its batches have no time at which
    /// they are due, and more keep coming for as long as clients upload.
    fn is_past_horizon(&mut self, answer: &Answer) -> bool {
        self.has_caught_up |= matches!(answer, Answer::Waiting { stage: Some(Stage::Filling), .. });
        let task = self.follower.task();
        let (Answer::Released(batch), Some(horizon)) = (answer, self.shared.horizon) else { return false };
        let filled_after = if self.has_caught_up { client::now() } else { task.start_of(batch.span.start) };
        task.is_leader_selected() && self.is_long(horizon, filled_after)
    }

    fn is_long(&self, since: Time, now: Time) -> bool {
        now > since.plus(self.shared.patience.as_secs())
    }

    /// Tells the user what holds the task up. A run with a horizon leaves it to the next.
    fn gives_up(&mut self, cause: &str) -> bool {
        let start = output::start(self.follower.task(), self.follower.query().start);
        self.say(format!("no result yet from {start} on: {cause}"));
        self.shared.horizon.is_some()
    }

    fn say(&mut self, text: String) {
        if text != self.said {
            say!("{}: {text}", self.follower.task().name.escape_debug());
            self.said = text;
        }
    }

    /// Stores the position if it has changed, together with any entry that led there.
    async fn save(&self, entry: Option<Entry>) {
        let (task, journal) = (self.follower.task(), &self.shared.journal);
        let standing = Standing::At(self.follower.position().clone());
        let stored = |standing: &Standing| serde_json::to_vec(standing).expect("a position is plain data");
        let line = match entry {
            None if self.ended.is_some() => return,
            None if journal.standing(task.id).is_some_and(|old| stored(&old) == stored(&standing)) => return,
            None => String::new(),
            Some(entry) => {
                if let Err(gap) = entry.result {
                    say!(
                        "{}: skipped: {} {gap}",
                        task.name.escape_debug(),
                        output::name(task, entry.interval)
                    );
                }
                Row::new(task, entry.interval, entry.result.as_ref(), &self.shared.quantiles).line()
            }
        };
        journal.put(task.id, standing, &line).await;
    }

    async fn poll(&mut self) -> Result<Answer> {
        let leader = self.leader.clone();
        let _turn = leader.polls.acquire().await?;
        if self.shared.fatal.get().is_some() {
            return std::future::pending().await;
        }
        // Thousands of polls that each time out would hold the run for hours.
        let is_down = leader.failing_since().is_some_and(|since| self.is_long(since, client::now()));
        anyhow::ensure!(self.shared.horizon.is_none() || !is_down, "its Leader is failing");
        let (collector, long_poll) = (self.collector()?, leader.long_polls.try_acquire());
        let collector = if long_poll.is_ok() { collector } else { collector.without_long_polls() };
        if collector.task().is_leader_selected() && self.seen.exists() {
            self.seen.guard(collector.task(), self.follower.job())?;
        }
        let outcome = Box::pin(collector.poll(self.follower.job())).await;
        if let Err(client::Error::Input(cause)) = &outcome
            && cause.contains(PROXY_REFUSAL)
        {
            _ = self.shared.fatal.set(cause.clone());
        }
        let answer = Answer::of(outcome, self.follower.job());
        match (&answer, &mut *leader.failing_since()) {
            (Ok(Answer::Outage(_)), Some(_)) => {}
            (Ok(Answer::Outage(error)), since) => {
                say!("the Leader at {} is failing: {error}", self.follower.task().leader_url);
                *since = Some(client::now());
            }
            (_, since) => *since = None,
        }
        if answer.as_ref().is_ok_and(|answer| !matches!(answer, Answer::Outage(_))) {
            self.shared.journal.note_answer(collector.task().id);
        }
        if matches!(answer, Ok(Answer::Released(_))) {
            Box::pin(super::jobs::keep(&self.shared.folder, &collector, self.follower.job())).await?;
        }
        Ok(answer?)
    }

    /// A collector with the credential that its file holds now.
    fn collector(&mut self) -> Result<Collector> {
        let hash = blake3::hash(files::read_text(&self.credential)?.as_bytes());
        if let Some((_, collector)) = self.collector.as_ref().filter(|(known, _)| *known == hash) {
            return Ok(collector.clone());
        }
        let credential = files::read_json(&self.credential)?;
        let credential = admin::setup::check_collector(&self.task_file, credential)?;
        let collector = Collector::via(self.follower.task().clone(), self.aggregator.clone(), credential)?;
        Ok(self.collector.insert((hash, collector)).1.clone())
    }
}

/// The least pause between the polls of a short batch. Only late reports or the next bucket can help it, and polls for those
/// would crowd out the other tasks'.
pub(in crate::clients::collect) fn short_pause(task: &Task) -> Duration {
    let tenth = Duration::from_secs(task.time_precision_secs) / 10;
    if task.is_leader_selected() { Duration::ZERO } else { tenth.min(LONGEST_SHORT_PAUSE) }
}

/// Whether the batch lacks reports, so that only time can help.
fn is_short(answer: &Answer) -> bool {
    match answer {
        Answer::Waiting { stage, .. } => *stage == Some(Stage::Short),
        Answer::Refused(problem, _) => problem.is(ProblemType::InvalidBatchSize),
        _ => false,
    }
}
