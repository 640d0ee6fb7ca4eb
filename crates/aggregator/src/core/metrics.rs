//! Prometheus metrics. No label comes from a client or names a task, so the number of series is bounded.

use dap::Time;
use prometheus::{
    Histogram, HistogramOpts, IntCounter, IntCounterVec, IntGaugeVec, Opts, Registry, core::Collector,
};
use serde::{Deserialize, Serialize};
use state::refusals::RefusalReason;

/// The upper bounds of the histogram of upload latency.
const UPLOAD_BUCKETS_SECS: [f64; 12] = [0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0];

/// How many partners get series of their own on one node.
const MAX_PARTNER_LABELS: usize = 500;

/// The names of the first partners that a node has counted anything for.
#[derive(Default)]
pub(super) struct PartnerLabels(parking_lot::Mutex<std::collections::BTreeSet<String>>);

impl PartnerLabels {
    /// Whether this name may be a label.
    pub(super) fn admit(&self, name: &str) -> bool {
        let mut names = self.0.lock();
        names.contains(name) || names.len() < MAX_PARTNER_LABELS && names.insert(name.into())
    }
}

/// The counters that the aggregator keeps, from the node's start.
pub struct Metrics {
    /// Uploaded reports that were stored.
    pub reports_stored: IntCounter,
    /// Uploaded reports that were refused for good.
    pub reports_refused: IntCounter,
    /// Requests that were answered with 503.
    pub requests_deferred: IntCounter,
    /// Uploads that were turned away, by reason.
    pub refusals: IntCounterVec,
    /// Requests that were answered with 503, by cause.
    pub deferrals: IntCounterVec,
    /// Reports rejected in jobs that this node finished, by reason.
    pub rejections: IntCounterVec,
    /// Hedged writes: entries of uploads that were also offered to a second lane.
    pub second_offers: IntCounter,
    /// Reports accepted in jobs that this node finished.
    pub reports_aggregated: IntCounter,
    /// Reports rejected in jobs that this node finished.
    pub reports_rejected: IntCounter,
    /// Aggregation jobs that this node finished.
    pub jobs_finished: IntCounter,
    /// Attempts at a job that must be repeated.
    pub job_attempts_failed: IntCounter,
    /// Batches whose result this node stored.
    pub batches_finished: IntCounter,
    /// For each log entry of uploads, how long its first report waited for an outcome.
    pub upload_entry_seconds: Histogram,
    pub(super) partner_aggregated: IntCounterVec,
    pub(super) partner_rejected: IntCounterVec,
    pub(super) partner_limited: IntCounterVec,
    pub(super) partner_labels: PartnerLabels,
    /// The registry that holds all of these. The server adds its own metrics to it.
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
        let refusal_reasons = Vec::from_iter(RefusalReason::all().map(RefusalReason::name));
        let by_partner = |name, help| series.counters(name, help, "partner", &[]);
        Self {
            partner_aggregated: by_partner("partner_reports_aggregated", "Each partner's accepted reports"),
            partner_rejected: by_partner("partner_reports_rejected", "Each partner's rejected reports"),
            partner_limited: by_partner(
                "partner_jobs_limited",
                "Jobs that got 503 for a quota or a suspension",
            ),
            partner_labels: PartnerLabels::default(),
            refusals: series.counters(
                "refusals",
                "Uploads that were turned away",
                "reason",
                &refusal_reasons,
            ),
            deferrals: series.counters("deferrals", "Requests that were answered with 503", "cause", &[]),
            rejections: series.counters(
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
            series,
        }
    }
}

/// A Prometheus registry that prefixes every name with `splitsum_`.
pub struct Series(pub Registry);

impl Default for Series {
    fn default() -> Self {
        Self(Registry::new_custom(Some("splitsum".into()), None).expect("the prefix is not empty"))
    }
}

impl Series {
    /// Registers a metric and returns it. Names are constants, so an invalid or repeated one panics.
    pub fn add<M: Collector + Clone + 'static>(&self, metric: prometheus::Result<M>) -> M {
        let metric = metric.expect("a metric's name is a constant");
        self.0.register(Box::new(metric.clone())).expect("no two metrics share a name");
        metric
    }

    /// Registers counters with one label, and adds `_total` to their name. The `known` values of the label start at
    /// zero, so that Prometheus shows their first step as an increase.
    pub fn counters(&self, name: &str, help: &str, label: &str, known: &[&str]) -> IntCounterVec {
        let family = self.add(IntCounterVec::new(Opts::new(format!("{name}_total"), help), &[label]));
        known.iter().for_each(|value| drop(family.with_label_values(&[value])));
        family
    }

    /// Registers gauges with these labels.
    pub fn gauges(&self, name: &str, help: &str, labels: &[&str]) -> IntGaugeVec {
        self.add(IntGaugeVec::new(Opts::new(name, help), labels))
    }
}

/// A backlog: the reports that lanes have stored and not yet finished.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Waiting {
    /// How many there are.
    pub reports: u64,
    /// Their size as stored.
    pub bytes: u64,
    /// When the oldest arrived, if there is any.
    pub since: Option<Time>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_partners_get_labels_and_they_keep_them() {
        let labels = PartnerLabels::default();
        assert_eq!((0..5000).filter(|number| labels.admit(&number.to_string())).count(), MAX_PARTNER_LABELS);
        assert!(labels.admit("0"));
    }
}
