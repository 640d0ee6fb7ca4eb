//! Collecting: asking the Leader for a batch, waiting for it, and adding up the two shares.

use std::{
    collections::HashMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use dap::{
    Bucket, Interval, JobId, JobNaming, Media, ProblemType, Role, ShareError, Task, TaskId,
    collect::Collection,
    selected::{self, Query, Selector},
};
use http::{
    HeaderMap, HeaderValue, Method, Request, Response, StatusCode,
    header::{AUTHORIZATION, CONTENT_TYPE, LOCATION},
    request,
};
use serde::{Deserialize, Serialize};
use transport::{
    fingerprint::{ConfirmedCredential, NamedCollector},
    incomplete,
    receipt::PROMISE_HEADER,
};

use crate::{
    Aggregator, Backoff, CollectorCredential, Error, Stage,
    aggregator::REQUEST_TIMEOUT,
    error::{Failure, is_labelled},
    http::{Http, UNFIT, UNTRUSTED},
    prio3::Prio3,
    retry_after,
};

/// The header in which a splitsum Leader says why it withholds a result.
const WAITING: &str = "splitsum-waiting";

/// How every release of splitsum words the refusal of a task that it lacks.
const NO_SUCH_TASK: &str = "there is no such task";

const BY_NUMBER: &str = "the task has a batch_size, so ask for one batch by its number, from 1 on";

/// The longest wait after a failure, whatever its `Retry-After` says. A proxy's page may ask for an hour.
const MAX_OUTAGE_WAIT: Duration = Duration::from_secs(20);

/// The refusals that are about a batch, and not about the collector.
const BATCH_PROBLEMS: [ProblemType; 4] = [
    ProblemType::BatchInvalid,
    ProblemType::BatchMismatch,
    ProblemType::BatchOverlap,
    ProblemType::InvalidBatchSize,
];

/// How long a collector that gives up waits for the Leader to confirm that its request is withdrawn.
const WITHDRAWAL_PATIENCE: Duration = Duration::from_secs(5);

/// Collects one task's batches.
#[derive(Clone)]
pub struct Collector {
    task: Task,
    leader: Aggregator,
    credential: Arc<CollectorCredential>,
    authorization: HeaderValue,
    trust: Arc<Trust>,
    /// The job of each number that [`Self::collect_batch`] has had.
    had: Arc<Mutex<HashMap<u64, CollectionJob>>>,
    wants_long_polls: bool,
}

/// What a collector has seen of the Leader.
#[derive(Default)]
struct Trust {
    /// A reply has come, so the collector has the right authority.
    is_proven: AtomicBool,
    /// How many tries have met a certificate that it does not trust.
    failures: AtomicUsize,
    /// A reply has named a [`Stage`], promised receipts or worded a refusal as only a splitsum Leader's does.
    was_splitsum: AtomicBool,
    /// No poll has been answered without a stage since. The task may move to other software, under the same ID and URL.
    is_splitsum: AtomicBool,
}

impl Trust {
    fn note_splitsum(&self) {
        self.was_splitsum.store(true, Relaxed);
        self.is_splitsum.store(true, Relaxed);
    }
}

/// The request of [`Collector::collect`], which its caller never sees, and so cannot withdraw if it drops the call.
struct OwnJob<'a>(&'a Collector, Option<CollectionJob>);

impl Drop for OwnJob<'_> {
    fn drop(&mut self) {
        if let Some(mut job) = self.1.take().filter(CollectionJob::may_stand)
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let collector = self.0.clone();
            runtime.spawn(async move { collector.give_up(&mut job).await });
        }
    }
}

/// A request for one batch. It holds no secret; store it to go on waiting after a restart.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectionJob {
    /// The buckets that are asked for. If the Leader selects the batches, it is one bucket, whose number is the batch's.
    pub query: Interval,
    /// Under DAP-09 the collector names the job.
    id: JobId,
    /// The job's path, once the Leader has made it.
    path: Option<String>,
    /// Whether the Leader may be waiting to close the interval for this job. It is `None` until this process has polled
    /// or withdrawn it.
    #[serde(skip)]
    stands: Option<bool>,
    /// The path got a 404 that may have been a proxy's. So the job is made again, and is not forgotten.
    #[serde(skip)]
    is_in_doubt: bool,
    /// Why a Leader of other software must not be asked to make the job, if it must not.
    #[serde(skip)]
    repeat: Option<Repeat>,
    #[serde(skip)]
    was_denied: bool,
    #[serde(skip)]
    has_overflowed: bool,
    #[serde(skip)]
    pub(crate) told: Told,
    /// A request for a short batch that this one has taken over from, until it is withdrawn.
    #[serde(skip)]
    replaced: Option<Box<Self>>,
}

/// What a splitsum Leader has added to its last reply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Told {
    stage: Option<Stage>,
    /// See [`Stage::SHORT_UNTIL_HEADER`].
    pub short_until: Option<dap::Time>,
}

impl Told {
    fn of(headers: &http::HeaderMap) -> Self {
        let secs = headers.get(Stage::SHORT_UNTIL_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
        Self { stage: Stage::of(headers), short_until: secs.map(dap::Time) }
    }
}

/// Whether the caller has had a numbered batch before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Repeat {
    Known,
    Possible,
}

impl CollectionJob {
    /// A request for the reports in `query`. Nothing is sent until the job is polled.
    pub fn new(query: Interval) -> Self {
        Self {
            query,
            id: JobId(transport::random::bytes()),
            path: None,
            stands: None,
            is_in_doubt: false,
            repeat: None,
            was_denied: false,
            has_overflowed: false,
            told: Told::default(),
            replaced: None,
        }
    }

    /// Makes this a new request, for `query`. A splitsum Leader would go on watching a short batch, so the next poll withdraws
    /// the old request for one.
    pub(crate) fn replace(&mut self, query: Interval) {
        let old = std::mem::replace(self, Self::new(query));
        self.replaced = (old.told.stage == Some(Stage::Short) && old.query != query).then(|| old.into());
    }

    /// A request for a batch of a task that has a `batch_size`. They are numbered from 1.
    pub fn numbered(batch: u64) -> Self {
        Self::new(Interval::of(Bucket(batch)))
    }

    /// The same job, for a numbered batch that the caller has had. A Leader of other software forgets a job in time, and
    /// would then give its number to a new batch. So there this job is only polled, and never made.
    pub fn repeated(self) -> Self {
        Self { repeat: Some(Repeat::Known), ..self }
    }

    /// The same for a caller that has no record of the numbers that it has had.
    pub fn perhaps_repeated(self) -> Self {
        Self { repeat: Some(Repeat::Possible), ..self }
    }

    /// What the job waits for, if the Leader said so in its reply to the last poll. With `invalidBatchSize`,
    /// [`Stage::Closed`] means that the Leader has enough reports, and it is the Helper that refuses the batch.
    pub fn stage(&self) -> Option<Stage> {
        self.told.stage
    }

    /// Whether a poll has failed because the batch's sum may have passed the field's modulus. It then has no total.
    pub fn has_overflowed(&self) -> bool {
        self.has_overflowed
    }

    /// Whether the job was taken, and its last poll then got a 404 that is not DAP's.
    pub(crate) fn was_denied(&self) -> bool {
        self.was_denied
    }

    /// Whether the Leader may have the job, and may yet close its interval for it.
    pub fn may_stand(&self) -> bool {
        self.stands.unwrap_or(self.path.is_some())
    }

    /// Makes the next poll ask afresh.
    fn start_again(&mut self, reason: String) -> Progress {
        *self = Self { stands: Some(false), ..Self::new(self.query) };
        Progress::Waiting { reason: Some(reason), retry_after: None }
    }
}

/// The result of a collection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// The number of reports in the totals.
    pub count: u64,
    /// The smallest interval that holds every report.
    pub span: Interval,
    /// One total for a count or a sum, and one for each position otherwise. With [noise](Task::noise_scales) they may be negative.
    pub totals: Vec<i128>,
    /// The batch may lack reports that were acknowledged, because an operator has recovered or restored its cluster. The totals
    /// are still those of `count` reports. Only a splitsum Leader says so.
    #[serde(default)]
    pub incomplete: bool,
}

/// The outcome of one poll of a [`CollectionJob`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Progress {
    /// The job has finished, with this result.
    Ready(Batch),
    /// The job has no result yet. Poll it again.
    Waiting {
        /// Why, in words, if that is known.
        reason: Option<String>,
        /// How long the Leader asks the collector to wait before the next poll.
        retry_after: Option<Duration>,
    },
}

impl Collector {
    /// A collector that reaches the Leader at the task's own URL.
    ///
    /// A batch that is asked for under another key than the task's is lost, so a credential cannot be given unchecked:
    ///
    /// ```compile_fail,E0308
    /// # use splitsum_client::{*, http::Http};
    /// fn unchecked(task: Task, http: Http, credential: CollectorCredential) {
    ///     _ = Collector::new(task, http, credential);
    /// }
    /// ```
    pub fn new(task: Task, http: Http, credential: ConfirmedCredential) -> Result<Self, Error> {
        let leader = Aggregator::new(http, [&task.leader_url])?;
        Self::via(task, leader, credential)
    }

    /// Like [`Self::new`], from a task's public file and a credential's. It refuses a key that the file does not name, as its `collector_key`.
    pub fn from_json(task: &[u8], http: Http, credential: &[u8]) -> Result<Self, Error> {
        let credential = serde_json::from_slice(credential).map_err(|error| {
            Error::input(format!(
                "not a collector's credential: {}",
                transport::without_secrets(&error.to_string())
            ))
        })?;
        let named: NamedCollector = crate::from_task_file(task)?;
        let credential = named.check(credential, "the task's file").map_err(Error::Input)?;
        Self::new(crate::task_from_json(task)?, http, credential)
    }

    /// A collector with its own addresses for the Leader.
    pub fn via(task: Task, leader: Aggregator, credential: ConfirmedCredential) -> Result<Self, Error> {
        task.check_id().map_err(Error::input)?;
        let credential = credential.into_inner();
        let mut authorization = HeaderValue::from_bytes(&[b"Bearer ", credential.token().expose()].concat())
            .map_err(Error::input)?;
        authorization.set_sensitive(true);
        Ok(Self {
            task,
            leader,
            credential: credential.into(),
            authorization,
            trust: Arc::default(),
            had: Arc::default(),
            wants_long_polls: true,
        })
    }

    /// The task that this collector collects.
    pub fn task(&self) -> &Task {
        &self.task
    }

    /// Whether both show the Leader the same token.
    pub fn has_token_of(&self, other: &Self) -> bool {
        self.authorization == other.authorization
    }

    /// Asks for a batch and waits for it. Asking again for the same interval gives the same result.
    ///
    /// If the call fails or is dropped, it [gives up](Self::give_up) its request, and a splitsum Leader leaves the interval
    /// open. Another Leader may still close it.
    pub async fn collect(&self, query: Interval, patience: Duration) -> Result<Batch, Error> {
        if self.task.is_leader_selected() {
            return Err(Error::input(BY_NUMBER));
        }
        let mut own = OwnJob(self, None);
        let job = own.1.insert(CollectionJob::new(query));
        let outcome = self.wait(job, patience, |_| {}).await;
        let withdrawal = self.give_up(job).await;
        own.1 = None;
        outcome.map_err(|error| match withdrawal {
            Ok(()) => error,
            Err(cause) => error.context(format!("the request may still stand ({cause})")),
        })
    }

    /// The same for a task that has a `batch_size`. Its batches are numbered from 1, and are to be asked for in that order.
    ///
    /// A Leader of other software gives a new batch to a number that it has forgotten. So there this call fails, unless the Leader
    /// still has the batch's job: use [`Self::collect_batch_after`].
    pub async fn collect_batch(&self, number: u64, patience: Duration) -> Result<Batch, Error> {
        self.collect_numbered(number, None, patience).await
    }

    /// Like [`Self::collect_batch`], at any Leader. `last_had` is the highest number that the caller has had, or 0, and it must store
    /// that across restarts. Only a higher number can take a new batch.
    pub async fn collect_batch_after(
        &self,
        number: u64,
        last_had: u64,
        patience: Duration,
    ) -> Result<Batch, Error> {
        self.collect_numbered(number, Some(last_had), patience).await
    }

    async fn collect_numbered(
        &self,
        number: u64,
        last_had: Option<u64>,
        patience: Duration,
    ) -> Result<Batch, Error> {
        if !self.task.is_leader_selected() {
            return Err(Error::input("the task has no batch_size, so ask for an interval of time"));
        }
        let (had, new) = (|| self.had.lock().expect("no holder panics"), CollectionJob::numbered(number));
        let mut job = had().get(&number).cloned().unwrap_or_else(|| match last_had {
            Some(last) if number > last => new,
            Some(_) => new.repeated(),
            None => new.perhaps_repeated(),
        });
        let batch = self.wait(&mut job, patience, |_| {}).await?;
        had().insert(number, job.repeated());
        Ok(batch)
    }

    /// The idempotency key of a job, if the Leader selects the batches.
    fn key_of(&self, job: &CollectionJob) -> Option<[u8; 16]> {
        self.task.is_leader_selected().then(|| selected::key_of(job.query.start.0))
    }

    /// Polls through transient failures until the batch is ready, and tells `waiting` why it is not yet.
    /// When `patience` runs out the error is [`Error::Retry`], and the job can be waited for again.
    /// A batch that can never reach its minimum size is refused with `invalidBatchSize`, and stays open to a wider request.
    pub async fn wait(
        &self,
        job: &mut CollectionJob,
        patience: Duration,
        mut waiting: impl FnMut(&str),
    ) -> Result<Batch, Error> {
        let mut backoff = Backoff::new(patience);
        loop {
            let (cause, after) = match self.poll(job).await {
                Ok(Progress::Ready(batch)) => return Ok(batch),
                Ok(Progress::Waiting { reason, retry_after }) => {
                    (reason.unwrap_or_else(|| "the Leader is still working on it".into()), retry_after)
                }
                Err(Error::Retry { cause, after } | Error::Unknown { cause, after, .. }) => (cause, after),
                Err(error) => return Err(error),
            };
            waiting(&cause);
            if !backoff.pause(after).await {
                if backoff.left().is_zero() {
                    return Err(Error::Retry { cause, after });
                }
                // The Leader may ask for a minute, in which the result can come. So there is a last look at the end.
                tokio::time::sleep(backoff.left()).await;
            }
        }
    }

    /// A collector whose polls a splitsum Leader answers at once, where it would hold them for up to a second.
    pub fn without_long_polls(self) -> Self {
        Self { wants_long_polls: false, ..self }
    }

    /// Makes the job if the Leader does not have it yet, and asks for its state.
    ///
    /// A reply that is not DAP's, such as a proxy's page, is a transient error.
    pub async fn poll(&self, job: &mut CollectionJob) -> Result<Progress, Error> {
        if job.query.start >= job.query.end {
            return Err(Error::input("an interval must end after it starts"));
        }
        let is_number =
            job.query == Interval::of(job.query.start) && (1..=u32::MAX.into()).contains(&job.query.start.0);
        if self.task.is_leader_selected() && !is_number {
            return Err(Error::input(BY_NUMBER));
        }
        if let Some(old) = &mut job.replaced {
            // One that is left only costs the Leader work, so it must not hold up this one.
            _ = self.withdraw(old).await;
        }
        (job.told, job.was_denied, job.replaced) = (Told::default(), false, None);
        let mut progress = self.ask(job).await;
        // A splitsum Leader that has found the batch full closes it only for a collector that is still there.
        if matches!(progress, Ok(Progress::Waiting { retry_after: Some(Duration::ZERO), .. })) {
            progress = self.ask(job).await;
        }
        // Neither splitsum nor Janus makes a job before it has a full batch to give it. Janus calls that `batchInvalid`.
        if let Err(Error::Refused(problem)) = &progress
            && self.task.is_leader_selected()
            && (problem.is(ProblemType::InvalidBatchSize) || problem.is(ProblemType::BatchInvalid))
            && job.path.is_none()
            && problem.obstacle.is_none()
            && job.told.stage != Some(Stage::Closed)
        {
            // Other software names no stage, but has said the same.
            (job.stands, job.told.stage) = (Some(false), job.told.stage.or(Some(Stage::Short)));
            let reason =
                if problem.detail.is_empty() { "the Leader has no full batch" } else { &problem.detail };
            return Ok(Progress::Waiting { reason: Some(reason.into()), retry_after: None });
        }
        let is_settled = |error: &Error| match error {
            // A batch that is closed, or that cannot be made, waits for no request.
            Error::Refused(problem) => BATCH_PROBLEMS.into_iter().any(|kind| problem.is(kind)),
            other => matches!(other, Error::Reply(_)),
        };
        if progress.as_ref().map_or_else(is_settled, |progress| matches!(progress, Progress::Ready(_))) {
            job.stands = Some(false);
        }
        // The other batch may give way, but a job keeps its answer until it is made again.
        if job.told.stage == Some(Stage::Closed)
            && matches!(&progress, Err(Error::Refused(problem)) if problem.is(ProblemType::BatchOverlap))
        {
            job.path = None;
        }
        progress
    }

    async fn ask(&self, job: &mut CollectionJob) -> Result<Progress, Error> {
        if let Some(wait) = self.wait_before_asking(job).await? {
            let reason = Some("the interval has not ended".into());
            return Ok(Progress::Waiting { reason, retry_after: Some(wait) });
        }
        if job.repeat.is_some() {
            if !self.finds_leader_splitsum().await? {
                return self.ask_again(job).await.map(Progress::Ready);
            }
            *job = CollectionJob::new(job.query);
        }
        let naming = self.task.draft.rules().job_naming;
        // The job has lapsed or was cancelled, or under DAP-18 another collector of the interval has withdrawn it.
        let is_withdrawn = |failure: &Failure| failure.is(StatusCode::NOT_FOUND) && failure.is_dap;
        let response = match (naming, job.path.clone().filter(|_| !job.is_in_doubt)) {
            (JobNaming::ByRequester, None) => {
                let path = self.usual_path(job);
                self.create(Method::PUT, &path, job).await?;
                match self.fetch(Method::POST, job.path.insert(path), &mut job.told).await {
                    Err(failure) if is_withdrawn(&failure) => {
                        return Ok(job.start_again(failure.error.to_string()));
                    }
                    Err(failure) => {
                        job.was_denied = failure.is(StatusCode::NOT_FOUND);
                        job.is_in_doubt = job.was_denied;
                        return Err(judge(failure));
                    }
                    Ok(response) => response,
                }
            }
            (JobNaming::ByServer, None) => {
                let jobs = self.jobs_path();
                let response = self.create(Method::POST, &jobs, job).await?;
                if let Some(location) = response.headers().get(LOCATION) {
                    let path = transport::resolve_job_location(&self.task, &jobs, location);
                    job.path = Some(path.map_err(|_| Error::page("a collection job"))?);
                }
                response
            }
            (_, Some(path)) => {
                match self.fetch(self.poll_method(), &path, &mut job.told).await {
                    Err(failure) if is_withdrawn(&failure) => {
                        return Ok(job.start_again(failure.error.to_string()));
                    }
                    Err(failure) => {
                        // Janus says the same with a bare 404, but so does a proxy that has no backend.
                        job.is_in_doubt = failure.is(StatusCode::NOT_FOUND);
                        return Err(judge(failure));
                    }
                    Ok(response) => response,
                }
            }
        };
        let is_waiting = match (naming, response.status()) {
            (JobNaming::ByRequester, StatusCode::NO_CONTENT) => {
                // The job's ID is about to be forgotten, and that reply could be anybody's.
                self.withdraw(job).await?;
                return Ok(job.start_again("the Leader has deleted this job".into()));
            }
            (JobNaming::ByRequester, status) => status == StatusCode::ACCEPTED,
            (JobNaming::ByServer, _) => response.body().is_empty(),
        };
        if !is_waiting {
            let is_claimed = is_labelled(&response, self.task.draft, Media::Collection) == Some(true);
            let collection = Collection::decode(&self.task, response.body())
                .map_err(|fault| if is_claimed { Error::reply(fault) } else { Error::page("the result") })?;
            return self.decrypt_result(job, collection, response.headers()).map(Progress::Ready);
        }
        self.trust.is_splitsum.fetch_and(job.told.stage.is_some(), Relaxed);
        let reason = response.headers().get(WAITING).and_then(|text| text.to_str().ok()).map(String::from);
        Ok(Progress::Waiting { reason, retry_after: retry_after(response.headers()) })
    }

    /// Fetches the result of a finished job from a Leader of other software.
    async fn ask_again(&self, job: &mut CollectionJob) -> Result<Batch, Error> {
        let cause = if job.repeat == Some(Repeat::Possible) {
            "the Leader is not splitsum, and gives a new batch to a number that it has forgotten, so the numbers that you have \
             had must be stored: give `collect` a lasting --state folder, give `last_had` in Python, or call \
             `collect_batch_after` in Rust"
        } else {
            "this batch was collected before, and its job is not found: asking anew would give its number to another batch"
        };
        let forgotten = || Error::input(cause);
        match self
            .fetch(self.poll_method(), &self.known_path(job).ok_or_else(forgotten)?, &mut Told::default())
            .await
        {
            Ok(response) => self.decrypt_result(
                job,
                Collection::decode(&self.task, response.body()).map_err(|_| forgotten())?,
                response.headers(),
            ),
            Err(failure) if failure.is(StatusCode::NOT_FOUND) => Err(forgotten()),
            Err(failure) => Err(judge(failure)),
        }
    }

    /// Where any Leader would have the job, if that can be told.
    fn known_path(&self, job: &CollectionJob) -> Option<String> {
        let is_named = self.task.draft.rules().job_naming == JobNaming::ByRequester;
        job.path.clone().or_else(|| is_named.then(|| self.usual_path(job)))
    }

    /// How long to wait before the job is made. DAP lets a Leader close an interval that is still running, which would refuse
    /// the rest of its reports. Only a splitsum Leader is known to wait by itself, or to have been told not to.
    async fn wait_before_asking(&self, job: &CollectionJob) -> Result<Option<Duration>, Error> {
        let left = Duration::from_secs(self.task.start_of(job.query.end).minus(crate::now().0).0);
        if left.is_zero() || self.task.is_leader_selected() || job.path.is_some() && !job.is_in_doubt {
            return Ok(None);
        }
        // A job is also made again when the task has moved, so no earlier reply counts.
        self.trust.is_splitsum.store(false, Relaxed);
        Ok((!self.finds_leader_splitsum().await?).then_some(left.min(MAX_OUTAGE_WAIT)))
    }

    /// Whether the Leader is splitsum. Unless its latest replies show that, it asks for the keys of a task that
    /// nobody has. The refusal's words show any release, even behind a proxy that hides headers.
    pub async fn finds_leader_splitsum(&self) -> Result<bool, Error> {
        if !self.trust.is_splitsum.load(Relaxed) {
            let keys =
                self.leader.path(&format!("hpke_config?task_id={}", TaskId(transport::random::bytes())));
            match self.send(Request::builder(), &keys, Bytes::new(), &mut Told::default()).await {
                Err(Failure { error: Error::Refused(problem), .. }) => {
                    if problem.is(ProblemType::UnrecognizedTask) && problem.detail == NO_SUCH_TASK {
                        self.trust.note_splitsum();
                    }
                }
                outcome => drop(outcome.map_err(judge)?),
            }
        }
        Ok(self.trust.is_splitsum.load(Relaxed))
    }

    /// Whether the Leader is presumed to be splitsum, by the task's ID or an earlier reply. A task can move, so what another
    /// Leader would not undo needs [`Self::finds_leader_splitsum`].
    pub fn is_leader_splitsum(&self) -> bool {
        self.task.id.is_bound() || self.trust.was_splitsum.load(Relaxed)
    }

    /// Whether a Leader that may be of other software has finished the job. It never makes a request.
    async fn holds_only_result(&self, job: &CollectionJob) -> Result<bool, Error> {
        let path = self.known_path(job);
        let Some(path) = path.filter(|_| !self.trust.is_splitsum.load(Relaxed)) else { return Ok(false) };
        match self.fetch(self.poll_method(), &path, &mut Told::default()).await {
            Ok(response) => Ok(Collection::decode(&self.task, response.body()).is_ok()),
            Err(Failure { error: Error::Refused(_), .. }) => Ok(false),
            Err(failure) => Err(judge(failure)),
        }
    }

    fn poll_method(&self) -> Method {
        match self.task.draft.rules().job_naming {
            JobNaming::ByRequester => Method::POST,
            JobNaming::ByServer => Method::GET,
        }
    }

    /// Takes back a request, which would otherwise close its interval once that has enough reports. A batch
    /// that is closed already stays closed. At a splitsum Leader it can still be collected, while another may
    /// discard its result for good, which [`Self::give_up`] does not risk. It never makes a request.
    ///
    /// Under DAP-18 only the Leader's reply names a job. If none has come, only a splitsum Leader's can be withdrawn.
    pub async fn withdraw(&self, job: &mut CollectionJob) -> Result<(), Error> {
        // A selected batch is full before it has a job, so there is nothing to take back.
        if self.task.is_leader_selected() || job.path.is_none() && job.stands == Some(false) {
            job.stands = Some(false);
            return Ok(());
        }
        let is_guess = job.path.is_none() && self.task.draft.rules().job_naming == JobNaming::ByServer;
        // The Leader may have made the job although its reply never came.
        let path = job.path.clone().unwrap_or_else(|| self.usual_path(job));
        match self.fetch(Method::DELETE, &path, &mut job.told).await {
            Ok(response) if response.body().is_empty() => {}
            Ok(_) => return Err(Error::page("the Leader's reply")),
            Err(failure) if failure.is(StatusCode::NOT_FOUND) && !is_guess && self.is_leader_s(&failure) => {}
            Err(failure) => return Err(judge(failure)),
        }
        // Only now is the path forgotten, so that a withdrawal that failed can be tried again.
        (job.path, job.stands) = (None, Some(false));
        Ok(())
    }

    /// Withdraws a request if it may stand, and tries again for up to five seconds. An error means that it still may.
    ///
    /// At a Leader of other software it is left, and is an error unless it has finished. That Leader may discard a result
    /// with its job, and may have made one just as the withdrawal arrives. Asking again for the interval gives the result.
    pub async fn give_up(&self, job: &mut CollectionJob) -> Result<(), Error> {
        if self.task.is_leader_selected() {
            return self.withdraw(job).await;
        }
        if let Some(mut old) = job.replaced.take() {
            Box::pin(self.give_up(&mut old)).await?;
        }
        let mut backoff = Backoff::new(WITHDRAWAL_PATIENCE);
        while job.may_stand() {
            let silence = Error::unknown("no answer");
            let once = async {
                if self.holds_only_result(job).await? {
                    job.stands = Some(false);
                } else if self.finds_leader_splitsum().await? {
                    self.withdraw(job).await?;
                }
                Ok(())
            };
            match tokio::time::timeout(backoff.left(), once).await.unwrap_or(Err(silence)) {
                Ok(()) if job.may_stand() => {
                    let cause = "it is left, since a Leader of other software may discard a result with its request: \
                                 ask for the same interval again";
                    return Err(Error::Retry { cause: cause.into(), after: None });
                }
                Err(error) if !(error.is_transient() && backoff.pause(None).await) => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    /// Whether a 404 is the Leader's own. Janus gives a bare one for a job that it lacks, which splitsum never does.
    fn is_leader_s(&self, failure: &Failure) -> bool {
        failure.is_dap || (failure.is_bare && !self.is_leader_splitsum())
    }

    /// Where a job is, if the collector names it, or if a splitsum Leader does.
    fn usual_path(&self, job: &CollectionJob) -> String {
        let id = match self.task.draft.rules().job_naming {
            JobNaming::ByRequester => self.key_of(job).map_or(job.id, JobId),
            JobNaming::ByServer => transport::interval_name(job.query),
        };
        format!("{}/{id}", self.jobs_path())
    }

    fn jobs_path(&self) -> String {
        self.leader.path(&format!("tasks/{}/collection_jobs", self.task.id))
    }

    async fn create(
        &self,
        method: Method,
        path: &str,
        job: &mut CollectionJob,
    ) -> Result<Response<Bytes>, Error> {
        let head = self.head(method).header(CONTENT_TYPE, Media::CollectionRequest.name(self.task.draft));
        let body = Bytes::from(match self.key_of(job) {
            Some(key) => Query::Next(key.into()).encode(&self.task),
            None => dap::collect::encode_request(&self.task, job.query),
        });
        let stood = job.may_stand();
        // This is set first, since the call may be dropped while the request is under way.
        job.stands = Some(true);
        let outcome = self.send(head, path, body, &mut job.told).await;
        match &outcome {
            Ok(_) => job.is_in_doubt = false,
            Err(failure) => job.stands = Some(stood || !failure.took_no_effect()),
        }
        outcome.map_err(judge)
    }

    async fn fetch(&self, method: Method, path: &str, told: &mut Told) -> Result<Response<Bytes>, Failure> {
        self.send(self.head(method), path, Bytes::new(), told).await
    }

    async fn send(
        &self,
        head: request::Builder,
        path: &str,
        body: Bytes,
        told: &mut Told,
    ) -> Result<Response<Bytes>, Failure> {
        let head = if self.wants_long_polls { head } else { transport::long_poll::decline(head) };
        let Trust { is_proven, failures, .. } = &*self.trust;
        let inspect = |headers: &_| {
            is_proven.store(true, Relaxed);
            *told = Told::of(headers);
            if told.stage.is_some() || headers.contains_key(PROMISE_HEADER) {
                self.trust.note_splitsum();
            }
        };
        match self.leader.send_inspecting(head, path, body, REQUEST_TIMEOUT, inspect).await {
            // Waiting cures an outage, but not a wrong authority or certificate.
            Err(Failure { error: Error::Retry { cause, .. }, .. })
                if (cause.contains(UNTRUSTED) || cause.contains(UNFIT))
                    && !is_proven.load(Relaxed)
                    && failures.fetch_add(1, Relaxed) >= self.leader.addresses() =>
            {
                Err(Error::Input(cause).into())
            }
            outcome => outcome,
        }
    }

    fn head(&self, method: Method) -> request::Builder {
        incomplete::accept(Request::builder()).method(method).header(AUTHORIZATION, &self.authorization)
    }

    fn decrypt_result(
        &self,
        job: &mut CollectionJob,
        collection: Collection<'_>,
        headers: &HeaderMap,
    ) -> Result<Batch, Error> {
        let query = job.query;
        let Collection { batch, count, span, leader_share, helper_share } = collection;
        if count < self.task.min_batch_size {
            let least = self.task.min_batch_size;
            return Err(Error::reply(format!("a batch of {count} reports is below the minimum of {least}")));
        }
        let aad = match self.key_of(job) {
            // Only a draft that sends the batch's ID binds it.
            Some(key) => {
                Selector { id: batch.unwrap_or(dap::BatchId([0; 32])), key: key.into() }.share_aad(&self.task)
            }
            None if query.spanning(span) == query => dap::collect::share_aad(&self.task, query),
            None => return Err(Error::reply("the batch reaches outside the interval that was asked for")),
        };
        let decrypt = |sender: Role, share| {
            self.credential.open(&self.task.aggregate_share_info(sender), &aad, share).ok_or_else(|| {
                // The Leader's is decrypted first, and shows that the credential is right.
                let way_out = match sender {
                    Role::Helper => {
                        ". If it was damaged, the Leader's operator can run `splitsum task refetch`"
                    }
                    _ => "",
                };
                Error::reply(format!(
                    "the {sender}'s share does not decrypt with this credential and task{way_out}"
                ))
            })
        };
        let shares = [decrypt(Role::Leader, &leader_share)?, decrypt(Role::Helper, &helper_share)?];
        let totals = Prio3::new(&self.task)
            .map_err(ShareError::from)
            .and_then(|prio3| prio3.unshard([&shares[0], &shares[1]], count));
        job.has_overflowed = matches!(totals, Err(ShareError::Wrapped(_)));
        Ok(Batch {
            count,
            span,
            totals: totals.map_err(Error::reply)?,
            incomplete: incomplete::is_marked(headers),
        })
    }
}

/// What a failed request means to a collector.
fn judge(failure: Failure) -> Error {
    // A Leader may refuse a token with a bare 401.
    let mut error = if failure.is(StatusCode::UNAUTHORIZED) { failure.error } else { failure.into() };
    if let Error::Retry { after: Some(after), .. } | Error::Unknown { after: Some(after), .. } = &mut error {
        *after = MAX_OUTAGE_WAIT.min(*after);
    }
    error
}

/// The path that a `Location` names. Its host is left out, so that the token goes only to the server that was asked.
pub fn resolve_location(request_path: &str, location: &HeaderValue) -> Result<String, Error> {
    transport::resolve_location(request_path, location).map_err(Error::reply)
}
