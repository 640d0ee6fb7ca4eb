//! Prometheus metrics. No label comes from a client or names a task, so the number of series is fixed.

use std::collections::VecDeque;

use dap::Time;
use parking_lot::Mutex;
use prometheus::{
    Histogram, HistogramOpts, IntCounter, IntCounterVec, IntGauge, IntGaugeVec, Opts, Registry,
    core::Collector,
};
use serde::{Deserialize, Serialize};
use state::refusals::RefusalReason;

const UPLOAD_BUCKETS_SECS: [f64; 12] = [0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0];

pub struct Metrics {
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
    pub series: Series,
}

impl Default for Metrics {
    fn default() -> Self {
        let series = Series::default();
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

pub struct Series(pub Registry);

impl Default for Series {
    fn default() -> Self {
        Self(Registry::new_custom(Some("splitsum".into()), None).expect("the prefix is not empty"))
    }
}

impl Series {
    pub fn add<M: Collector + Clone + 'static>(&self, metric: prometheus::Result<M>) -> M {
        let metric = metric.expect("a metric's name is a constant");
        self.0.register(Box::new(metric.clone())).expect("no two metrics share a name");
        metric
    }

    pub fn family(&self, name: &str, help: &str, labels: &[&str]) -> IntGaugeVec {
        self.add(IntGaugeVec::new(Opts::new(name, help), labels))
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Waiting {
    pub reports: u64,
    pub bytes: u64,
    pub since: Option<Time>,
}

/// What happened each second, on average, in the step that ended at `time`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sample {
    pub time: Time,
    pub stored: f32,
    pub aggregated: f32,
    pub rejected: f32,
    /// Requests that got 503.
    pub deferred: f32,
    /// Not a rate: the reports that waited at `time`.
    pub pending: u64,
}

impl Sample {
    pub const STEP_SECS: u64 = 5;

    pub fn add(&mut self, other: &Self) {
        self.stored += other.stored;
        self.aggregated += other.aggregated;
        self.rejected += other.rejected;
        self.deferred += other.deferred;
        self.pending += other.pending;
    }
}
