//! The client of the admin endpoint, and the profile that tells it where a cluster is.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use dap::{Secret, TaskId};
use futures::{StreamExt, future::select_ok, stream};
use http::{HeaderValue, Request, StatusCode, header};
use serde::{Deserialize, Serialize};
use state::control::AdminRevision;
use transport::http::Http;

use crate::{
    api::{
        Call, Cluster, DescribeWith, FORMAT_HEADER, Failure, ForEach, MAX_EACH, NO_CONTROL, Outcomes, PREFIX,
        ResetAdmin, TaskFilter, WAITED_HEADER,
    },
    files::{self, Access, LockedDir},
    url::base_url,
};

/// How long [`Admin::call`] waits for one node. It outlasts the endpoint's own time limit, so that the node's
/// reason is heard.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(8);
/// How long [`Admin::call_node`] waits. A silent node holds up `status` for this long.
const NODE_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a call is retried by default while the cluster cannot serve it.
const DEFAULT_PATIENCE: Duration = Duration::from_secs(30);
/// The pause after every node has been tried in vain.
const RETRY_GAP: Duration = Duration::from_millis(100);
/// The longest pause of a call that other commands keep getting ahead of, as those at other nodes may.
const MAX_TURN_GAP: Duration = Duration::from_secs(2);
/// Such a call pauses only after this many tries, and not while it is in a line. A node tells its callers the revision in turn, and the others wait meanwhile.
const TRIES_AT_ONCE: u32 = 8;
/// Such a call waits this many times longer than in an outage, since the cluster works and the others are finishing.
/// That counts from when its line last moved.
const TURN_PATIENCES: u32 = 4;
/// How many pages of tasks are asked for at once.
const PAGES_AT_ONCE: usize = 4;

/// The contents of `admin.toml`: one cluster's admin addresses, certificate authority and credential.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Profile {
    /// Any of these nodes can serve any call.
    pub urls: Vec<String>,
    /// The bearer token that calls carry.
    #[serde(with = "files::token")]
    pub token: Secret,
    /// The authority's certificate, in PEM.
    pub ca: String,
}

impl Profile {
    /// Saves the profile in a file that only its owner can read.
    pub fn write(&self, path: &Path) -> Result<()> {
        files::write_toml(path, self, Access::Private)
    }

    /// Changes only the addresses in the profile at `path`. Its token may have been rotated since it was read.
    pub async fn set_urls(path: &Path, urls: Vec<String>) -> Result<()> {
        let path = &files::behind_links(path)?;
        let _lock = LockedDir::around(path).await?;
        Self { urls, ..files::read_toml(path)? }.write(path)
    }
}

/// A client of one cluster's admin endpoint, which fails over between its nodes.
#[derive(Clone, Debug)]
pub struct Admin {
    profile: Profile,
    http: Http,
    patience: Duration,
    /// The index of the node that answered last. It is asked first, so a node that hangs delays only one
    /// call.
    first: Arc<AtomicUsize>,
}

/// What makes calls to a cluster. A test may stand in for that.
pub(crate) trait Caller {
    /// See [`Admin::call`].
    async fn call<C: Call>(&self, call: &C) -> Result<C::Reply>;
}

impl Caller for Admin {
    async fn call<C: Call>(&self, call: &C) -> Result<C::Reply> {
        self.call(call).await
    }
}

/// The cluster's words for a token that it does not hold.
#[derive(Debug)]
pub struct NotAdmitted(String);

impl std::fmt::Display for NotAdmitted {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

/// The cluster's words for a call that it has refused, when no earlier attempt can have changed anything.
#[derive(Debug)]
pub struct Declined(String);

impl std::fmt::Display for Declined {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

/// The error of a call that others have got ahead of for all of its patience.
#[derive(Debug)]
pub struct Overtaken;

impl std::fmt::Display for Overtaken {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("other commands keep changing the cluster: run this one again")
    }
}

/// A call's place among the others that change the cluster.
struct Turn {
    revision: AdminRevision,
    began: Instant,
    /// The fewest callers that have been ahead of it, and since when.
    front: (usize, Instant),
    /// When it began, or another call last came first. The cluster worked then, so an outage is counted from there.
    told_at: Instant,
}

/// Why one attempt failed.
enum AttemptError {
    /// The call has to name this revision. See also [`Failure::ahead`].
    Outdated(AdminRevision, Option<usize>),
    /// The answer is final, and no other node is asked.
    Refused(anyhow::Error),
    /// The node answered that the cluster cannot serve the call yet.
    Later(String),
    /// No admin endpoint answered.
    Unreachable(String),
}

impl Admin {
    /// A client for the cluster in the profile file at this path.
    pub fn open(profile: &Path) -> Result<Self> {
        Self::new(files::read_toml(profile)?).with_context(|| profile.display().to_string())
    }

    /// A client for the cluster in `profile`. It connects only when a call is made.
    pub fn new(mut profile: Profile) -> Result<Self> {
        ensure!(!profile.urls.is_empty(), "urls: the list is empty");
        profile.urls = profile.urls.iter().map(|url| base_url(url)).collect::<Result<_>>().context("urls")?;
        let http = Http::new(Some(&profile.ca)).context("ca")?;
        Ok(Self { profile, http, patience: DEFAULT_PATIENCE, first: Arc::default() })
    }

    /// Sets how long a call waits for a cluster that cannot serve it yet.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// The profile that it was made from, with its URLs normalised.
    pub fn profile(&self) -> &Profile {
        &self.profile
    }

    /// Tries each node in turn until one gives a final answer, which no [stale](Call::is_stale) one is. Every call can safely
    /// be repeated, and a try that was given up changes nothing once any other change has been served.
    pub async fn call<C: Call>(&self, call: &C) -> Result<C::Reply> {
        self.call_past(call, C::is_stale).await
    }

    /// Makes a call for each of the tasks, and gives the outcomes in order. A refusal for one stops no other.
    pub async fn call_each<C: Call>(
        &self,
        tasks: &[TaskId],
        call: impl Fn(String) -> C,
    ) -> Result<Vec<Result<C::Reply>>> {
        let mut outcomes = Vec::new();
        while let rest @ [first, others @ ..] = &tasks[outcomes.len()..] {
            let call = call(first.to_string());
            let reply = match others {
                [] => self.call(&call).await.map(Outcomes::First),
                _ => self.call(&ForEach { each: rest.iter().take(MAX_EACH).copied().collect(), call }).await,
            };
            match reply {
                Ok(Outcomes::Several { each }) => {
                    ensure!((1..=rest.len()).contains(&each.len()), "the node has answered for other tasks");
                    outcomes.extend(each.into_iter().map(|it| it.map_err(|cause| anyhow!(cause))));
                }
                Ok(Outcomes::First(reply)) => outcomes.push(Ok(reply)),
                Err(error) if error.is::<Declined>() => outcomes.push(Err(error)),
                Err(error) => return Err(error),
            }
        }
        Ok(outcomes)
    }

    /// The cluster as control has it, with these of its tasks.
    pub async fn describe(&self, tasks: TaskFilter) -> Result<Cluster> {
        in_pages(tasks, async |call| self.call(&call).await).await
    }

    /// The cluster as the first node that answers knows it, which may be from its cache.
    pub(crate) async fn describe_by_any_node(&self, call: &DescribeWith) -> Result<Cluster> {
        self.call_past(call, |_| false).await
    }

    /// The cluster as control has it or, only if no node can read that, as one has it in its cache. It is for showing, and no
    /// change may rest on it.
    pub async fn describe_even_in_an_outage(&self, tasks: TaskFilter) -> Result<Cluster> {
        in_pages(tasks, async |call| self.freshest(&call).await).await
    }

    async fn freshest(&self, call: &DescribeWith) -> Result<Cluster> {
        let cluster = self.describe_by_any_node(call).await?;
        if cluster.fresh {
            return Ok(cluster);
        }
        let ask = async |(at, url): (usize, &String)| {
            let cluster = self.call_node(url, call).await?;
            ensure!(cluster.fresh, NO_CONTROL);
            self.first.store(at, Relaxed);
            Ok(cluster)
        };
        let fresh = select_ok(self.profile.urls.iter().enumerate().map(|node| Box::pin(ask(node)))).await;
        Ok(fresh.map_or(cluster, |(fresh, _)| fresh))
    }

    async fn call_past<C: Call>(&self, call: &C, is_stale: fn(&C::Reply) -> bool) -> Result<C::Reply> {
        let began = Instant::now();
        let (mut later, mut is_repeated) = (None, false);
        let mut turn =
            Turn { revision: AdminRevision::default(), began, front: (usize::MAX, began), told_at: began };
        loop {
            let mut unreachable = Vec::new();
            let urls = &self.profile.urls;
            for (at, url) in urls.iter().enumerate().cycle().skip(self.first.load(Relaxed)).take(urls.len()) {
                match self.attempt_in_turn(url, call, &mut turn).await {
                    Ok(reply) if is_stale(&reply) => later = Some(NO_CONTROL.into()),
                    Ok(reply) => {
                        self.first.store(at, Relaxed);
                        return Ok(reply);
                    }
                    Err(AttemptError::Refused(error)) if is_repeated && error.is::<Declined>() => {
                        return Err(anyhow!(error.to_string()));
                    }
                    Err(AttemptError::Refused(error)) => return Err(error),
                    Err(AttemptError::Outdated(..)) => return Err(anyhow!(Overtaken)),
                    Err(AttemptError::Later(cause)) => later = Some(cause),
                    Err(AttemptError::Unreachable(cause)) => unreachable.push(format!("{url}: {cause}")),
                }
                is_repeated = true;
            }
            // A node that was only just started gets a moment, but a cluster that is down is reported quickly.
            let limit = if later.is_some() { self.patience } else { self.patience / 6 };
            if turn.told_at.elapsed() >= limit {
                return Err(anyhow!(
                    later.unwrap_or_else(|| format!("no node answers: {}", unreachable.join("; ")))
                ));
            }
            tokio::time::sleep(RETRY_GAP).await;
        }
    }

    /// Repeats an attempt with the revision that the node gives, until no other change gets in between.
    async fn attempt_in_turn<C: Call>(
        &self,
        url: &str,
        call: &C,
        turn: &mut Turn,
    ) -> Result<C::Reply, AttemptError> {
        let (mut gap, mut refusals) = (RETRY_GAP, 0);
        // What gets ahead of a reset may be a thief.
        let patience = self.patience * if C::NAME == ResetAdmin::NAME { 1 } else { TURN_PATIENCES };
        loop {
            let ahead;
            (turn.revision, ahead) = match self.attempt(url, call, Some(turn), ATTEMPT_TIMEOUT).await {
                Err(AttemptError::Outdated(latest, ahead))
                    if refusals == 0 || turn.front.1.elapsed() < patience =>
                {
                    (latest, ahead)
                }
                outcome => return outcome,
            };
            turn.front = turn.front.min(ahead.map_or(turn.front, |ahead| (ahead, Instant::now())));
            // A first refusal may only follow this call's own failed attempt.
            if refusals > 0 {
                turn.told_at = Instant::now();
            }
            refusals += 1;
            if refusals % TRIES_AT_ONCE == 0 && turn.front.0 == usize::MAX {
                tokio::time::sleep(gap.mul_f64(rand::random())).await;
                gap = MAX_TURN_GAP.min(gap * 2);
            }
        }
    }

    /// Whether control holds this client's token. An error means that the cluster cannot say now.
    pub async fn is_admitted(&self) -> Result<bool> {
        match self.describe_even_in_an_outage(TaskFilter::none()).await {
            Ok(cluster) if cluster.fresh => Ok(true),
            Ok(_) => Err(anyhow!(NO_CONTROL)),
            Err(error) if error.is::<NotAdmitted>() => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Asks one node, once, for something that it knows by itself.
    pub async fn call_node<C: Call>(&self, url: &str, call: &C) -> Result<C::Reply> {
        self.attempt(url, call, None, NODE_TIMEOUT).await.map_err(|error| match error {
            AttemptError::Refused(error) => error,
            AttemptError::Outdated(..) => anyhow!(Overtaken),
            AttemptError::Later(cause) | AttemptError::Unreachable(cause) => anyhow!(cause),
        })
    }

    async fn attempt<C: Call>(
        &self,
        url: &str,
        call: &C,
        turn: Option<&Turn>,
        timeout: Duration,
    ) -> Result<C::Reply, AttemptError> {
        let request = self.request(url, call, turn).map_err(AttemptError::Refused)?;
        let response = self.http.send(request, timeout).await;
        let response = response.map_err(|error| AttemptError::Unreachable(error.to_string()))?;
        let status = response.status();
        if status.is_success() {
            let reply = serde_json::from_slice(response.body());
            return reply
                .with_context(|| format!("{url} sent a reply that this version cannot read"))
                .map_err(AttemptError::Refused);
        }
        match serde_json::from_slice(response.body()) {
            Ok(Failure { revision: Some(latest), ahead, .. }) => Err(AttemptError::Outdated(latest, ahead)),
            Ok(Failure { error, .. }) if status.is_server_error() => Err(AttemptError::Later(error)),
            Ok(Failure { error, .. }) if status == StatusCode::UNAUTHORIZED => {
                Err(AttemptError::Refused(anyhow!(NotAdmitted(error))))
            }
            Ok(Failure { error, .. }) => Err(AttemptError::Refused(anyhow!(Declined(error)))),
            Err(_) => {
                Err(AttemptError::Unreachable(format!("it answers {status}, and is not an admin endpoint")))
            }
        }
    }

    fn request<C: Call>(&self, url: &str, call: &C, turn: Option<&Turn>) -> Result<Request<Bytes>> {
        let mut bearer = HeaderValue::from_bytes(&[b"Bearer ", self.profile.token.expose()].concat())?;
        bearer.set_sensitive(true);
        let mut request = Request::post(format!("{}{PREFIX}{}", url.trim_end_matches('/'), C::NAME));
        if let Some(Turn { revision: AdminRevision(revision), began, .. }) = turn {
            request = request.header(header::IF_MATCH, format!("\"{revision}\""));
            request = request.header(WAITED_HEADER, began.elapsed().as_millis().to_string());
        }
        Ok(request
            .header(header::AUTHORIZATION, bearer)
            .header(FORMAT_HEADER, state::Format::LATEST.to_string())
            .header(header::CONTENT_TYPE, "application/json")
            .body(serde_json::to_vec(call)?.into())?)
    }
}

/// The cluster with the tasks that pass a filter. Unless that has a limit, they may be too many for one reply.
async fn in_pages(filter: TaskFilter, ask: impl AsyncFn(DescribeWith) -> Result<Cluster>) -> Result<Cluster> {
    let limit = filter.limit.or(Some(TaskFilter::USUAL_LIMIT));
    let mut cluster = ask(DescribeWith { tasks: TaskFilter { limit, ..filter.clone() } }).await?;
    if filter.limit.is_none() {
        let starts = std::mem::take(&mut cluster.next_pages);
        let page = |at: usize| TaskFilter {
            from: starts[at],
            before: starts.get(at + 1).copied(),
            ..filter.clone()
        };
        let pages = Vec::from_iter((0..starts.len()).map(|at| ask(DescribeWith { tasks: page(at) })));
        let mut pages = stream::iter(pages).buffered(PAGES_AT_ONCE);
        while let Some(page) = pages.next().await.transpose()? {
            cluster.fresh &= page.fresh;
            cluster.tasks.extend(page.tasks);
        }
        cluster.more_tasks = 0;
    }
    Ok(cluster)
}
