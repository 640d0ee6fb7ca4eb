//! A running node's shared state, and its typed access to the groups.

use std::{sync::Arc, time::Duration};

use arc_swap::ArcSwapOption;
use bytes::Bytes;
use dap::Time;
use state::{Command, Format, GroupId, NodeId, Query, Request};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::{
    Alarm, MetadataCache, Settings,
    alarms::Alarms,
    api::BodyBudget,
    budget::Budget,
    cache::Refresher,
    claims::Claimer,
    clock::ClusterClock,
    env::{Entry, Env, GroupError},
    errands::Courier,
    helper::job::Crowd,
    leader::{Addresses, Contacts, Intake, RefusalCounter, Throttle, collect::census::Censuses},
    losses::Losses,
    metrics::Metrics,
    room::Probes,
    shifts::{Shift, Shifts},
    upkeep,
};

const GROUP_TIMEOUT: Duration = Duration::from_secs(5);

/// A node's own trouble. It fails the attempt and never the report, so a client sees 503.
#[derive(Clone, Debug, thiserror::Error)]
pub enum TransientError {
    #[error("this node has not yet reached its cluster")]
    Starting,
    #[error("{0}")]
    Busy(&'static str),
    #[error("{group}: {error}")]
    Group { group: GroupId, error: GroupError },
    #[error("this needs format version {0}, and the cluster has not been raised to it: upgrade every node")]
    NotRaised(Format),
    #[error("{0}")]
    Local(String),
}

impl TransientError {
    pub(crate) fn local(cause: impl ToString) -> Self {
        Self::Local(cause.to_string())
    }

    /// Whether a command that met this may still have been applied.
    pub(crate) fn is_unknown(&self) -> bool {
        !matches!(self, Self::Group { error: GroupError::Refused(_), .. } | Self::NotRaised(_))
    }
}

/// One Leader or Helper node. It holds nothing that a crash could lose.
pub struct Node {
    pub id: NodeId,
    pub settings: Settings,
    pub env: Env,
    pub(crate) cache: ArcSwapOption<MetadataCache>,
    pub(crate) refresher: Refresher,
    pub(crate) clock: ClusterClock,
    pub(crate) claimer: Claimer,
    pub(crate) courier: Courier,
    pub(crate) crowd: Crowd,
    pub(crate) shifts: Shifts,
    pub intake: Intake,
    pub(crate) throttle: Throttle,
    pub(crate) censuses: Censuses,
    pub(crate) addresses: Addresses,
    pub(crate) contacts: Contacts,
    pub(crate) bodies: BodyBudget,
    pub(crate) jobs: Budget,
    pub(crate) refusals: RefusalCounter,
    pub(crate) losses: Losses,
    pub alarms: Alarms,
    pub metrics: Metrics,
    pub(crate) probes: tokio::sync::Mutex<Probes>,
    /// Cancelled once the node has told its load balancer that it is going.
    pub leaving: CancellationToken,
    stopped: CancellationToken,
}

impl Node {
    /// Starts the node's drivers. It serves requests through [`crate::api::handle`].
    pub fn start(id: NodeId, settings: Settings, env: Env) -> Arc<Self> {
        let node = Arc::new(Self {
            id,
            cache: ArcSwapOption::empty(),
            refresher: Refresher::default(),
            clock: ClusterClock::default(),
            claimer: Claimer::default(),
            courier: Courier::default(),
            crowd: Crowd::default(),
            shifts: Shifts::new(&settings),
            intake: Intake::new(&settings),
            throttle: Throttle::default(),
            censuses: Censuses::default(),
            addresses: Addresses::default(),
            contacts: Contacts::default(),
            bodies: BodyBudget::megabytes(settings.requests_memory_mb),
            jobs: Budget::megabytes(settings.jobs_memory_mb),
            refusals: RefusalCounter::default(),
            losses: Losses::default(),
            alarms: Alarms::default(),
            metrics: Metrics::default(),
            probes: Default::default(),
            leaving: CancellationToken::new(),
            stopped: CancellationToken::new(),
            settings,
            env,
        });
        upkeep::start(&node);
        node
    }

    /// Ends every driver wherever it stands, as a crash would.
    pub fn stop(&self) {
        self.stopped.cancel();
    }

    pub fn cache(&self) -> Option<Arc<MetadataCache>> {
        self.cache.load_full()
    }

    /// The cluster's format version, as far as this node has heard.
    pub fn format(&self) -> Format {
        self.cache.load().as_ref().map_or(Format::V1, |cache| cache.metadata.format)
    }

    /// Encodes a request, unless some member may be unable to read it.
    pub fn encode<R: Request>(&self, request: &R) -> Result<Vec<u8>, TransientError> {
        (R::FORMAT <= self.format()).then(|| request.encode()).ok_or(TransientError::NotRaised(R::FORMAT))
    }

    /// Cluster time. No node judges anything by its own wall clock.
    pub fn now(&self) -> Option<Time> {
        self.clock.now()
    }

    /// Whether the cluster is whole enough, and this node informed enough, to take reports.
    pub fn is_ready(&self) -> bool {
        let serves = |cache: Arc<MetadataCache>| cache.is_ready && cache.metadata.watermark.is_some();
        self.now().is_some() && self.cache().is_some_and(serves)
    }

    pub fn alarms(&self) -> Vec<Alarm> {
        self.alarms.list()
    }

    /// Since the node started, as its metrics give it.
    pub fn reports_aggregated(&self) -> u64 {
        self.metrics.reports_aggregated.get()
    }

    pub async fn propose<C: Command>(&self, group: GroupId, command: &C) -> Result<C::Reply, TransientError> {
        self.propose_with(group, command, Bytes::new()).await
    }

    pub async fn read<Q: Query>(&self, group: GroupId, query: &Q) -> Result<Q::Reply, TransientError> {
        decode::<Q>(
            group,
            self.env.groups.read(group, self.encode(query)?.into(), self.group_timeout()).await,
        )
    }

    pub(crate) async fn propose_with<C: Command>(
        &self,
        group: GroupId,
        command: &C,
        body: Bytes,
    ) -> Result<C::Reply, TransientError> {
        self.propose_entry::<C>(group, Entry { command: self.encode(command)?.into(), body }).await
    }

    /// Proposes an entry that holds a `C`, whatever the cluster's format version.
    pub(crate) async fn propose_entry<C: Command>(
        &self,
        group: GroupId,
        entry: Entry,
    ) -> Result<C::Reply, TransientError> {
        decode::<C>(group, self.env.groups.propose(group, entry, self.group_timeout()).await)
    }

    /// Long enough for a group to elect a new leader, whatever the tick.
    fn group_timeout(&self) -> Duration {
        GROUP_TIMEOUT.max(15 * self.settings.tick())
    }

    /// Proposes a command that is safe to repeat, once more if a change of leader swallowed it.
    pub(crate) async fn propose_idempotent<C: Command>(
        &self,
        group: GroupId,
        command: &C,
    ) -> Result<C::Reply, TransientError> {
        match self.propose(group, command).await {
            Err(transient) if transient.is_unknown() => self.propose(group, command).await,
            outcome => outcome,
        }
    }

    /// Asks the local replica. The answer may be stale, so it can suggest a step but decides nothing.
    pub(crate) async fn read_stale<Q: Query>(
        &self,
        group: GroupId,
        query: &Q,
    ) -> Result<Q::Reply, TransientError> {
        decode::<Q>(group, self.env.groups.read_stale(group, self.encode(query)?.into()).await)
    }

    /// The catalog and cluster time, once the node has both.
    pub fn metadata_and_time(&self) -> Result<(Arc<MetadataCache>, Time), TransientError> {
        self.cache().zip(self.now()).ok_or(TransientError::Starting)
    }

    pub(crate) async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, receiver) = oneshot::channel();
        self.env.platform.compute(Box::new(move || drop(sender.send(work())))).await;
        receiver.await.expect("the platform runs the work before it returns")
    }

    /// Verifies reports, and then ends the shift.
    pub(crate) async fn verify<T: Send + 'static>(
        &self,
        shift: Shift,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.compute(move || (work(), drop(shift)).0).await
    }

    /// Adds up this many bytes of shares. A few cost less than a hand-over to another thread.
    pub(crate) async fn add_up<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if bytes <= 128 << 10 { work() } else { self.compute(work).await }
    }

    /// Runs `task` until it ends or the node stops.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.stopped.clone().run_until_cancelled_owned(task));
    }
}

fn decode<R: Request>(group: GroupId, reply: Result<Bytes, GroupError>) -> Result<R::Reply, TransientError> {
    R::decode_reply(&reply.map_err(|error| TransientError::Group { group, error })?)
        .map_err(TransientError::local)
}
