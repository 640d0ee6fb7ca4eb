//! Prometheus metrics. No label comes from a client or names a task, so the number of series is fixed.

use std::collections::VecDeque;

use parking_lot::Mutex;
use prometheus::{
    Histogram, HistogramOpts, IntCounter, IntCounterVec, IntGauge, IntGaugeVec, Opts, Registry, TextEncoder,
    core::Collector,
};
use state::{GroupKind, lane::ReadBacklog, refusals::RefusalReason};

use crate::{
    AlarmKind, Node,
    admin::api::{Sample, Waiting},
};

const UPLOAD_BUCKETS_SECS: [f64; 12] = [0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0];

pub(crate) struct Metrics {
    pub reports_stored: IntCounter,
    pub reports_refused: IntCounter,
    pub requests_deferred: IntCounter,
    pub refusals: IntCounterVec,
    pub deferrals: IntCounterVec,
    pub rejections: IntCounterVec,
    pub second_offers: IntCounter,
    pub reports_aggregated: IntCounter,
    pub reports_rejected: IntCounter,
    pub jobs_finished: IntCounter,
    pub job_attempts_failed: IntCounter,
    pub batches_finished: IntCounter,
    pub upload_entry_seconds: Histogram,
    pub disk_free_bytes: IntGauge,
    pub disk_size_bytes: IntGauge,
    pub certificate_expiry: IntGaugeVec,
    pub connections_open: IntGaugeVec,
    pub connections_limit: IntGaugeVec,
    pub connections_memory_bytes: IntGaugeVec,
    pub connections_evicted: IntCounterVec,
    pub connections_cut_off: IntCounterVec,
    pub connections_turned_away: IntCounterVec,
    /// For the status page's charts, the oldest first.
    pub recent: Mutex<VecDeque<Sample>>,
    series: Series,
}

impl Default for Metrics {
    fn default() -> Self {
        let series = Series::new();
        let counter = |name: &str, help: &str| series.add(IntCounter::new(format!("{name}_total"), help));
        let upload = HistogramOpts::new(
            "upload_entry_seconds",
            "For each log entry of uploads, how long its first report waited for an outcome",
        );
        // A series that is there from the start shows its first step as an increase.
        let counters = |name: &str, help: &str, label: &str, known: &[&str]| {
            let family = series.add(IntCounterVec::new(Opts::new(format!("{name}_total"), help), &[label]));
            known.iter().for_each(|value| drop(family.with_label_values(&[value])));
            family
        };
        let refusal_reasons = Vec::from_iter(RefusalReason::all().map(RefusalReason::name));
        Self {
            refusals: counters("refusals", "Uploads that were turned away", "reason", &refusal_reasons),
            deferrals: counters("deferrals", "Requests that were answered with 503", "cause", &[]),
            rejections: counters(
                "rejections",
                "Reports rejected in jobs that this node finished",
                "reason",
                &dap::Reason::ALL.map(dap::Reason::name),
            ),
            reports_stored: counter("reports_stored", "Uploaded reports that were stored"),
            reports_refused: counter("reports_refused", "Uploaded reports that were refused for good"),
            requests_deferred: counter("requests_deferred", "Requests that were answered with 503"),
            second_offers: counter("second_offers", "Entries of uploads offered to a second lane"),
            reports_aggregated: counter(
                "reports_aggregated",
                "Reports accepted in jobs that this node finished",
            ),
            reports_rejected: counter("reports_rejected", "Reports rejected in jobs that this node finished"),
            jobs_finished: counter("jobs_finished", "Aggregation jobs that this node finished"),
            job_attempts_failed: counter("job_attempts_failed", "Attempts at a job that must be repeated"),
            batches_finished: counter("batches_finished", "Batches whose result this node stored"),
            upload_entry_seconds: series
                .add(Histogram::with_opts(upload.buckets(UPLOAD_BUCKETS_SECS.into()))),
            disk_free_bytes: series.add(IntGauge::new("disk_free_bytes", "Free space on the data disk")),
            disk_size_bytes: series.add(IntGauge::new("disk_size_bytes", "The size of the data disk")),
            certificate_expiry: series.family(
                "certificate_expiry_timestamp_seconds",
                "When the certificate that a port uses runs out",
                &["port"],
            ),
            connections_open: series.family("connections_open", "Open connections", &["port"]),
            connections_limit: series.family("connections_limit", "The most that may be open", &["port"]),
            connections_memory_bytes: series.family(
                "connections_memory_bytes",
                "The memory that is charged to open connections",
                &["port"],
            ),
            connections_evicted: counters(
                "connections_evicted",
                "Idle or stalled connections that were closed to make room",
                "port",
                &[],
            ),
            connections_cut_off: counters(
                "connections_cut_off",
                "Evicted connections that had stalled in a handshake, a request or a reply",
                "port",
                &[],
            ),
            connections_turned_away: counters(
                "connections_turned_away",
                "Connections that were closed unserved, for lack of room",
                "port",
                &[],
            ),
            recent: Mutex::default(),
            series,
        }
    }
}

struct Series(Registry);

impl Series {
    fn new() -> Self {
        Self(Registry::new_custom(Some("splitsum".into()), None).expect("the prefix is not empty"))
    }

    fn add<M: Collector + Clone + 'static>(&self, metric: prometheus::Result<M>) -> M {
        let metric = metric.expect("a metric's name is a constant");
        self.0.register(Box::new(metric.clone())).expect("no two metrics share a name");
        metric
    }

    fn family(&self, name: &str, help: &str, labels: &[&str]) -> IntGaugeVec {
        self.add(IntGaugeVec::new(Opts::new(name, help), labels))
    }
}

impl Node {
    /// The metrics page, in Prometheus's text format.
    pub(crate) async fn metrics_page(&self, host: &cluster::Host) -> String {
        let current = Series::new();
        for (name, help, value) in self.gauges(host).await {
            current.add(IntGauge::new(name, help)).set(value.try_into().unwrap_or(i64::MAX));
        }
        let (raised, alarms) = (self.alarms(), current.family("alarms", "Alarms that are raised", &["kind"]));
        for &kind in AlarmKind::ALL {
            let count = raised.iter().filter(|alarm| alarm.kind == kind).count();
            alarms.with_label_values(&[kind.name()]).set(count as i64);
        }
        let dropped = IntCounter::new("log_lines_dropped_total", "Log lines that could not be written");
        current.add(dropped).inc_by(crate::runtime::log_output::dropped_lines());
        let version = current.family("build_info", "The version that this node runs", &["version"]);
        version.with_label_values(&[env!("CARGO_PKG_VERSION")]).set(1);
        let families = [self.metrics.series.0.gather(), current.0.gather()].concat();
        TextEncoder::new().encode_to_string(&families).expect("gathering leaves out empty families")
    }

    async fn gauges(&self, host: &cluster::Host) -> [(&'static str, &'static str, u64); 13] {
        let (replicas, waiting) = (host.replicas(), self.own_backlog().await);
        let count =
            |holds: fn(&&cluster::ReplicaStatus) -> bool| replicas.iter().filter(holds).count() as u64;
        let age = waiting.since.zip(self.now()).map_or(0, |(since, now)| now.minus(since.0).0);
        [
            (
                "ready",
                "Whether this node can take reports",
                crate::runtime::can_serve(self, host).await.into(),
            ),
            ("disk_healthy", "0 while the data disk is full, failing or hung", host.healthy().into()),
            (
                "disk_reserve_bytes",
                "The free space at which the disk is down to its reserve",
                host.reserve_bytes(),
            ),
            ("log_bytes", "The size of this node's logs", replicas.iter().map(|one| one.log_bytes).sum()),
            ("replicas", "Groups of which this node has a replica", replicas.len() as u64),
            (
                "replicas_recovering",
                "Replicas here that are not yet full members",
                count(|one| one.recovering),
            ),
            (
                "replicas_leaderless",
                "Replicas here that hear from no leader",
                count(|one| one.leader.is_none()),
            ),
            (
                "replicas_halted",
                "Replicas here that met a broken invariant or an unknown format",
                count(|one| one.halted.is_some()),
            ),
            ("groups_led", "Groups that this node leads", self.world.groups.leading().len() as u64),
            (
                "members",
                "The cluster's nodes",
                self.catalog().map_or(0, |known| known.view.members.len() as u64),
            ),
            ("pending_reports", "Unsettled reports in the lanes that this node leads", waiting.reports),
            ("pending_bytes", "The size of those reports", waiting.bytes),
            ("oldest_pending_seconds", "How long the oldest of those reports has waited", age),
        ]
    }

    /// What waits in the lanes that this node leads.
    pub(crate) async fn own_backlog(&self) -> Waiting {
        let mut waiting = Waiting::default();
        for lane in self.world.groups.leading().into_iter().filter(|group| group.kind() == GroupKind::Lane) {
            let Ok(backlog) = self.peek(lane, &ReadBacklog).await else { continue };
            waiting.reports += backlog.reports;
            waiting.bytes += backlog.bytes;
            waiting.since = waiting.since.into_iter().chain(backlog.waiting_since).min();
        }
        waiting
    }
}
