//! A task with all its secrets, and the requests that its clients, its Leader and its collector make.

use std::sync::{
    Arc, LazyLock,
    atomic::{AtomicUsize, Ordering},
};

use aggregator::token_hash;
use bytes::Bytes;
use crypto::{Forgery, Measurement, Sharder, hpke};
use dap::{
    Bucket, Ciphertext, Draft, Interval, JobId, Layout, Media, Part, PartKind, Reading, ReportId, Role,
    Secret, Task, TaskId, TaskOptions, Time, Vdaf, collect::Collection,
};
use http::{Method, Request};
use parking_lot::Mutex;
use state::{
    TaskKey,
    control::{HelperLink, TaskSettings},
};

use super::{Cluster, Env};

pub const COLLECTOR_TOKEN: &str = "collector-token";
pub const LEADER_TOKEN: &str = "leader-token";

/// The drafts that most tests run under. DAP-21 is DAP-18 but for a few codes, which have tests of their own.
pub const DRAFTS: [Draft; 2] = [Draft::V09, Draft::V18];

#[derive(Clone, Copy, Debug)]
pub struct TaskSpec {
    pub draft: Draft,
    pub vdaf: &'static Vdaf,
    pub precision_secs: u64,
    pub min_batch_size: u64,
    pub max_age_secs: u64,
    pub expire_after_secs: u64,
    pub collect_early: bool,
    /// Gives the options, from the time at which the task is added.
    pub options: fn(Time) -> TaskOptions,
}

impl TaskSpec {
    pub const HISTOGRAM: Vdaf = Vdaf::Histogram { length: 48, chunk_length: 7 };
    pub const SUM_VEC: Vdaf = Vdaf::SumVec { length: 48, max: 1, chunk_length: 7 };

    /// A ping whose first metric has the counters that reports take in turn.
    pub fn ping() -> &'static Vdaf {
        static PING: LazyLock<Vdaf> = LazyLock::new(|| {
            let kinds = [
                PartKind::Histogram { buckets: 48 },
                PartKind::Counter { entries: 2, max: 100, optional: true },
                PartKind::Counter { entries: 1, max: 3, optional: false },
            ];
            Vdaf::ping(Layout::new(kinds.map(|kind| Part { kind, noise_weight: 1 }).into()).unwrap())
        });
        &PING
    }

    pub fn new(draft: Draft) -> Self {
        Self {
            draft,
            vdaf: &Self::HISTOGRAM,
            precision_secs: 60,
            min_batch_size: 2,
            max_age_secs: TaskSettings::DEFAULT_MAX_REPORT_AGE_SECS,
            expire_after_secs: TaskSettings::DEFAULT_EXPIRE_AFTER_SECS,
            collect_early: false,
            options: |_| TaskOptions::default(),
        }
    }
}

/// A report, with what only its client knows.
pub struct Report {
    pub task: Arc<TaskInfo>,
    pub id: ReportId,
    /// As the aggregators read it.
    pub time: Time,
    /// The one counter that it adds to. A task's reports take the counters in turn, so a 2 shows a double count.
    pub counter: usize,
    pub forgery: Option<Forgery>,
    pub bytes: Bytes,
}

impl Report {
    pub fn bucket(&self) -> Bucket {
        self.task.dap.bucket_of(self.time)
    }
}

pub struct TaskInfo {
    pub key: TaskKey,
    pub dap: Task,
    /// As the Helper holds them.
    pub settings: TaskSettings,
    pub(super) collector: hpke::PrivateKey,
    sharder: Mutex<Sharder>,
    made: AtomicUsize,
}

impl TaskInfo {
    pub fn new(env: &Env, key: TaskKey, spec: &TaskSpec, leader: &Cluster, helper: &Cluster) -> Self {
        let dap = Task {
            id: TaskId(env.bytes()),
            name: format!("task-{}", key.0),
            draft: spec.draft,
            vdaf: spec.vdaf.clone(),
            leader_url: format!("https://leader/{}", spec.draft.path()),
            helper_url: format!("https://helper/{}", spec.draft.path()),
            time_precision_secs: spec.precision_secs,
            min_batch_size: spec.min_batch_size,
            options: (spec.options)(leader.time()),
        };
        let collector = hpke::PrivateKey::generate();
        let settings = TaskSettings {
            task: dap,
            verify_key: Secret::new(&env.bytes::<32>()[..crypto::verify_key_len(spec.draft, spec.vdaf)]),
            collector: collector.config(7),
            max_report_age_secs: spec.max_age_secs,
            expire_after_secs: spec.expire_after_secs,
            collect_early: spec.collect_early,
            tokens: vec![token_hash(LEADER_TOKEN.as_bytes())],
            helper: None,
        };
        Self::with(key, settings, collector, leader, helper)
    }

    pub fn with(
        key: TaskKey,
        settings: TaskSettings,
        collector: hpke::PrivateKey,
        leader: &Cluster,
        helper: &Cluster,
    ) -> Self {
        let dap = settings.task.clone();
        let sharder = Sharder::new(&dap, leader.key.config(1), helper.key.config(1)).unwrap().into();
        Self { key, dap, settings, collector, sharder, made: AtomicUsize::new(0) }
    }

    pub fn leader_settings(&self, helper: &Cluster) -> TaskSettings {
        let urls = helper.ids().into_iter().map(|id| helper.url(id) + self.dap.draft.path()).collect();
        TaskSettings {
            tokens: vec![token_hash(COLLECTOR_TOKEN.as_bytes())],
            helper: Some(HelperLink { token: Secret::new(LEADER_TOKEN), urls, ca_pem: None }),
            ..self.settings.clone()
        }
    }

    /// Makes later reports with each operator's newest key, whether or not every node has heard of it.
    pub fn use_newest_keys(&self, leader: &Cluster, helper: &Cluster) {
        let [leader, helper] = [leader.metadata(), helper.metadata()].map(|metadata| {
            hpke::PrivateKey::new(metadata.newest_key().kind, &metadata.newest_key().secret)
                .unwrap()
                .config(metadata.newest_key().id)
        });
        self.use_keys(leader, helper);
    }

    pub fn use_keys(&self, leader: dap::HpkeConfig, helper: dap::HpkeConfig) {
        *self.sharder.lock() = Sharder::new(&self.dap, leader, helper).unwrap();
    }

    pub fn counters(&self) -> usize {
        match self.dap.vdaf {
            Vdaf::Histogram { length, .. } | Vdaf::SumVec { length, .. } => length as usize,
            Vdaf::Ping { .. } => 48,
            _ => 1,
        }
    }

    /// What the report that takes this counter adds to each total.
    pub fn addends(&self, counter: usize) -> Vec<i128> {
        let mut addends = Vec::from_iter((0..self.counters()).map(|at| i128::from(at == counter)));
        if self.dap.is_ping() {
            let (number, is_odd) = (counter as i128, counter as i128 % 2);
            addends.extend([0, is_odd * number, is_odd * 100, is_odd, number % 4]);
        }
        addends
    }

    /// The report is valid if the task's type has no such forgery.
    pub fn report(self: &Arc<Self>, id: ReportId, time: Time, forgery: Option<Forgery>) -> Report {
        let counter = self.made.fetch_add(1, Ordering::Relaxed) % self.counters();
        let measurement = match self.dap.vdaf {
            Vdaf::Histogram { .. } => Measurement::Histogram(counter),
            Vdaf::SumVec { .. } => {
                Measurement::SumVec((0..self.counters()).map(|at| u64::from(at == counter)).collect())
            }
            Vdaf::Ping { .. } => Measurement::Ping(vec![
                Reading::Bucket(counter),
                if counter % 2 == 1 { Reading::Counts(vec![counter as u64, 100]) } else { Reading::Absent },
                Reading::Counts(vec![counter as u64 % 4]),
            ]),
            _ => Measurement::Count(true),
        };
        let forged = forgery.and_then(|forgery| self.sharder.lock().forge(id, time, forgery));
        let forgery = forgery.filter(|_| forged.is_some());
        let bytes = forged
            .unwrap_or_else(|| self.sharder.lock().reports(&[(id, time, measurement)]).unwrap().remove(0));
        let time = dap::Report::decode_all(&self.dap, &bytes).unwrap()[0].metadata.time;
        Report { task: self.clone(), id, time, counter, forgery, bytes: bytes.into() }
    }

    /// A request for `resource`, below this task's path.
    pub fn request(
        &self,
        method: Method,
        resource: &str,
        token: Option<&str>,
        content: Option<(Media, Vec<u8>)>,
    ) -> Request<Bytes> {
        let path = format!("/{}tasks/{}/{resource}", self.dap.draft.path(), self.dap.id);
        let mut request = Request::builder().method(method).uri(path);
        if let Some(token) = token {
            request = request.header("authorization", format!("Bearer {token}"));
        }
        match content {
            Some((media, body)) => {
                request.header("content-type", media.name(self.dap.draft)).body(body.into())
            }
            None => request.body(Bytes::new()),
        }
        .unwrap()
    }

    /// DAP-09 makes a resource by a PUT to its name, and DAP-18 by a POST to its parent.
    pub fn create(&self, parent: &str, id: JobId, token: &str, content: (Media, Vec<u8>)) -> Request<Bytes> {
        match self.dap.draft {
            Draft::V09 => self.request(Method::PUT, &format!("{parent}/{id}"), Some(token), Some(content)),
            Draft::V18 | Draft::V21 => self.request(Method::POST, parent, Some(token), Some(content)),
        }
    }

    pub fn upload_request(&self, reports: &[Arc<Report>]) -> Request<Bytes> {
        let method = if self.dap.draft == Draft::V09 { Method::PUT } else { Method::POST };
        let body = reports.iter().flat_map(|report| &report.bytes).copied().collect();
        self.request(method, "reports", None, Some((Media::Upload, body)))
    }

    pub fn collect_request(&self, id: JobId, interval: Interval) -> Request<Bytes> {
        let body = dap::collect::encode_request(&self.dap, interval);
        self.create("collection_jobs", id, COLLECTOR_TOKEN, (Media::CollectionRequest, body))
    }

    pub fn open_share(&self, sender: Role, interval: Interval, share: &Ciphertext<'_>) -> Vec<u8> {
        let (info, aad) =
            (self.dap.aggregate_share_info(sender), dap::collect::share_aad(&self.dap, interval));
        hpke::open(&self.collector, &info, &aad, share).expect("the collector can open each share")
    }

    pub fn open(&self, interval: Interval, body: &[u8]) -> client::Batch {
        let Collection { count, span, leader_share, helper_share, .. } =
            Collection::decode(&self.dap, body).unwrap();
        let leader = self.open_share(Role::Leader, interval, &leader_share);
        let helper = self.open_share(Role::Helper, interval, &helper_share);
        let totals = crypto::unshard(&self.dap, [&leader, &helper], count).expect("P2: the shares add up");
        client::Batch { count, span, totals, incomplete: false }
    }
}
