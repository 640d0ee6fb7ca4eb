//! Collecting: asking the Leader for a batch, waiting for it, and adding up the two shares.

use std::time::Duration;

use bytes::Bytes;
use dap::{Interval, JobId, JobNaming, Media, ProblemType, Role, ShareError, Task, collect::Collection};
use http::{
    HeaderValue, Method, Request, Response, StatusCode,
    header::{AUTHORIZATION, CONTENT_TYPE, LOCATION},
    request,
};
use serde::{Deserialize, Serialize};

use crate::{
    Aggregator, Backoff, CollectorCredential, Error, Stage,
    error::{Failure, is_page},
    hpke,
    http::Http,
    prio3::Prio3,
    retry_after,
};

/// The header in which a splitsum Leader says why it withholds a result.
const WAITING: &str = "splitsum-waiting";

/// The longest wait after a failure, whatever its `Retry-After` says. A proxy's page may ask for an hour.
const MAX_OUTAGE_WAIT: Duration = Duration::from_secs(20);

/// Collects one task's batches.
pub struct Collector {
    task: Task,
    leader: Aggregator,
    key: hpke::PrivateKey,
    authorization: HeaderValue,
}

/// A request for one batch. It holds no secret; store it to go on waiting after a restart.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectionJob {
    /// The buckets that are asked for.
    pub query: Interval,
    /// Under DAP-09 the collector names the job.
    id: JobId,
    /// The job's path, once the Leader has made it.
    path: Option<String>,
    /// The Leader has said that it has no such job, and has not been asked since.
    #[serde(skip)]
    is_gone: bool,
    /// A poll has begun, so the Leader may have the job even if its path is unknown.
    #[serde(skip)]
    was_sent: bool,
    #[serde(skip)]
    stage: Option<Stage>,
}

impl CollectionJob {
    /// A request for the reports in `query`. Nothing is sent until the job is polled.
    pub fn new(query: Interval) -> Self {
        Self { query, id: JobId(rand::random()), path: None, is_gone: false, was_sent: false, stage: None }
    }

    /// What the job waits for, if the Leader said so in its reply to the last poll. With `invalidBatchSize`,
    /// [`Stage::Closed`] means that the Leader has enough reports, and it is the Helper that refuses the batch.
    pub fn stage(&self) -> Option<Stage> {
        self.stage
    }

    /// Whether the job has been polled and not withdrawn, so that the Leader may have it.
    pub fn may_stand(&self) -> bool {
        self.path.is_some() || (self.was_sent && !self.is_gone)
    }

    /// Makes the next poll ask afresh.
    fn start_again(&mut self, reason: String) -> Progress {
        *self = Self { is_gone: true, ..Self::new(self.query) };
        Progress::Waiting { reason: Some(reason), retry_after: None }
    }
}

/// The result of a collection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    /// The number of reports in the totals.
    pub count: u64,
    /// The smallest interval that holds every report.
    pub span: Interval,
    /// One total for a count or a sum, and one for each position otherwise.
    pub totals: Vec<u128>,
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
    pub fn new(task: Task, http: Http, credential: CollectorCredential) -> Result<Self, Error> {
        let leader = Aggregator::new(http, [&task.leader_url])?;
        Self::via(task, leader, credential)
    }

    /// A collector with its own addresses for the Leader.
    pub fn via(task: Task, leader: Aggregator, credential: CollectorCredential) -> Result<Self, Error> {
        task.check_id().map_err(Error::input)?;
        let key = hpke::PrivateKey::new(credential.private_key())
            .ok_or_else(|| Error::input("an HPKE private key has 32 bytes"))?;
        let mut authorization = HeaderValue::from_bytes(&[b"Bearer ", credential.token().expose()].concat())
            .map_err(Error::input)?;
        authorization.set_sensitive(true);
        Ok(Self { task, leader, key, authorization })
    }

    /// The task that this collector collects.
    pub fn task(&self) -> &Task {
        &self.task
    }

    /// Asks for a batch and waits for it. Asking again for the same interval gives the same result.
    pub async fn collect(&self, query: Interval, patience: Duration) -> Result<Batch, Error> {
        self.wait(&mut CollectionJob::new(query), patience, |_| {}).await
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
                Err(Error::Retry { cause, after } | Error::Unknown { cause, after }) => (cause, after),
                Err(error) => return Err(error),
            };
            waiting(&cause);
            if !backoff.pause(after).await {
                return Err(Error::Retry { cause, after });
            }
        }
    }

    /// Makes the job if the Leader does not have it yet, and asks for its state once.
    ///
    /// A reply that is neither DAP's nor a problem document, such as a proxy's error page, is a transient error.
    pub async fn poll(&self, job: &mut CollectionJob) -> Result<Progress, Error> {
        if job.query.start >= job.query.end {
            return Err(Error::input("an interval must end after it starts"));
        }
        let jobs = self.jobs_path();
        (job.is_gone, job.was_sent) = (false, true);
        job.stage = None;
        let naming = self.task.draft.rules().job_naming;
        let response = match (naming, job.path.clone()) {
            (JobNaming::ByRequester, None) => {
                let path = format!("{jobs}/{}", job.id);
                self.create(Method::PUT, &path, job).await.map_err(judge)?;
                self.fetch(Method::POST, job.path.insert(path), &mut job.stage).await.map_err(judge)?
            }
            (JobNaming::ByServer, None) => {
                let response = self.create(Method::POST, &jobs, job).await.map_err(judge)?;
                job.path =
                    response.headers().get(LOCATION).map(|to| resolve_location(&jobs, to)).transpose()?;
                response
            }
            (_, Some(path)) => {
                let method = match naming {
                    JobNaming::ByRequester => Method::POST,
                    JobNaming::ByServer => Method::GET,
                };
                match self.fetch(method, &path, &mut job.stage).await {
                    // It has been withdrawn: under DAP-18 perhaps by another collector of the interval.
                    Err(failure) if failure.is(StatusCode::NOT_FOUND) => {
                        return Ok(job.start_again(failure.error.to_string()));
                    }
                    other => other.map_err(judge)?,
                }
            }
        };
        let is_waiting = match (naming, response.status()) {
            (JobNaming::ByRequester, StatusCode::NO_CONTENT) => {
                return Ok(job.start_again("the Leader has deleted this job".into()));
            }
            (JobNaming::ByRequester, status) => status == StatusCode::ACCEPTED,
            (JobNaming::ByServer, _) => response.body().is_empty(),
        };
        if !is_waiting {
            if is_page(&response) {
                return Err(Error::Retry {
                    cause: "a page has come in place of the result".into(),
                    after: None,
                });
            }
            return self.decrypt_result(job.query, response.body()).map(Progress::Ready);
        }
        let reason = response.headers().get(WAITING).and_then(|text| text.to_str().ok()).map(String::from);
        Ok(Progress::Waiting { reason, retry_after: retry_after(response.headers()) })
    }

    /// Takes back a request, which would otherwise close its interval once that has enough reports. A batch
    /// that is closed already stays closed, and can still be collected.
    ///
    /// Under DAP-18 only the Leader's reply names a job. If none has come, this makes the request once more, which
    /// closes an interval that is due. So do not withdraw a job that was never polled.
    pub async fn withdraw(&self, job: &mut CollectionJob) -> Result<(), Error> {
        // The Leader may have made the job although its reply never came.
        match (self.task.draft.rules().job_naming, &job.path) {
            (_, Some(_)) => {}
            _ if job.is_gone => {}
            (JobNaming::ByRequester, None) => job.path = Some(format!("{}/{}", self.jobs_path(), job.id)),
            (JobNaming::ByServer, None) => match self.poll(job).await {
                // The job has failed, so nothing stands.
                Err(Error::Refused(problem)) if problem.is(ProblemType::InvalidBatchSize) => {}
                outcome => _ = outcome?,
            },
        }
        let Some(path) = &job.path else { return Ok(()) };
        match self.fetch(Method::DELETE, path, &mut job.stage).await {
            Err(failure) if failure.is(StatusCode::NOT_FOUND) => {}
            outcome => _ = outcome.map_err(judge)?,
        }
        // Only now is the path forgotten, so that a withdrawal that failed can be tried again.
        job.path = None;
        job.is_gone = true;
        Ok(())
    }

    fn jobs_path(&self) -> String {
        self.leader.path(&format!("tasks/{}/collection_jobs", self.task.id))
    }

    async fn create(
        &self,
        method: Method,
        path: &str,
        job: &mut CollectionJob,
    ) -> Result<Response<Bytes>, Failure> {
        let head = self.head(method).header(CONTENT_TYPE, Media::CollectionRequest.name(self.task.draft));
        let body = dap::collect::encode_request(&self.task, job.query).into();
        self.send(head, path, body, &mut job.stage).await
    }

    async fn fetch(
        &self,
        method: Method,
        path: &str,
        stage: &mut Option<Stage>,
    ) -> Result<Response<Bytes>, Failure> {
        self.send(self.head(method), path, Bytes::new(), stage).await
    }

    async fn send(
        &self,
        head: request::Builder,
        path: &str,
        body: Bytes,
        stage: &mut Option<Stage>,
    ) -> Result<Response<Bytes>, Failure> {
        self.leader.send_inspecting(head, path, body, |headers| *stage = Stage::of(headers)).await
    }

    fn head(&self, method: Method) -> request::Builder {
        Request::builder().method(method).header(AUTHORIZATION, &self.authorization)
    }

    fn decrypt_result(&self, query: Interval, body: &[u8]) -> Result<Batch, Error> {
        let Collection { count, span, leader_share, helper_share } =
            Collection::decode(&self.task, body).map_err(Error::reply)?;
        if count < self.task.min_batch_size {
            let least = self.task.min_batch_size;
            return Err(Error::reply(format!("a batch of {count} reports is below the minimum of {least}")));
        }
        if query.spanning(span) != query {
            return Err(Error::reply("the batch reaches outside the interval that was asked for"));
        }
        let aad = dap::collect::share_aad(&self.task, query);
        let decrypt = |sender: Role, share| {
            self.key.decrypt(&self.task.draft.aggregate_share_info(sender), &aad, share).ok_or_else(|| {
                Error::reply(format!("the {sender}'s share does not decrypt with this credential and task"))
            })
        };
        let shares = [decrypt(Role::Leader, &leader_share)?, decrypt(Role::Helper, &helper_share)?];
        let totals = Prio3::new(&self.task)
            .map_err(ShareError::from)
            .and_then(|prio3| prio3.unshard([&shares[0], &shares[1]], count));
        Ok(Batch { count, span, totals: totals.map_err(Error::reply)? })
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
