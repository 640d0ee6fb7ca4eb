//! Prometheus metrics. No label comes from a client or names a task, so the number of series is fixed.

use prometheus_client::{
    encoding::text::encode,
    metrics::{counter::Counter, family::Family, gauge::Gauge},
    registry::Registry,
};
use state::{GroupKind, lane::ReadBacklog};

use crate::{AlarmKind, Node};

#[derive(Default)]
pub(crate) struct Metrics {
    pub reports_stored: Counter,
    pub reports_refused: Counter,
    pub requests_deferred: Counter,
    pub second_offers: Counter,
    pub reports_aggregated: Counter,
    pub reports_rejected: Counter,
    pub jobs_finished: Counter,
    pub job_attempts_failed: Counter,
    pub batches_finished: Counter,
}

impl Node {
    /// The metrics page, in the OpenMetrics text format.
    pub async fn metrics_page(&self) -> String {
        let mut registry = Registry::with_prefix("splitsum");
        let metrics = &self.metrics;
        for (name, help, counter) in [
            ("reports_stored", "Uploaded reports that were stored", &metrics.reports_stored),
            ("reports_refused", "Uploaded reports that were refused for good", &metrics.reports_refused),
            ("requests_deferred", "Requests that were answered with 503", &metrics.requests_deferred),
            ("second_offers", "Entries of uploads offered to a second lane", &metrics.second_offers),
            (
                "reports_aggregated",
                "Reports accepted in jobs that this node finished",
                &metrics.reports_aggregated,
            ),
            (
                "reports_rejected",
                "Reports rejected in jobs that this node finished",
                &metrics.reports_rejected,
            ),
            ("jobs_finished", "Aggregation jobs that this node finished", &metrics.jobs_finished),
            ("job_attempts_failed", "Attempts at a job that must be repeated", &metrics.job_attempts_failed),
            ("batches_finished", "Batches whose result this node stored", &metrics.batches_finished),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, value) in self.gauges().await {
            let gauge: Gauge = Gauge::default();
            gauge.set(value.try_into().unwrap_or(i64::MAX));
            registry.register(name, help, gauge);
        }
        let (raised, alarms) = (self.alarms(), Family::<[(&str, String); 1], Gauge>::default());
        for kind in AlarmKind::ALL {
            let count = raised.iter().filter(|alarm| alarm.kind == kind).count();
            let name = serde_json::to_value(kind).expect("a kind is its name");
            alarms.get_or_create(&[("kind", name.as_str().unwrap_or_default().into())]).set(count as i64);
        }
        registry.register("alarms", "Alarms that are raised", alarms);
        let mut page = String::new();
        encode(&mut page, &registry).expect("writing to a string cannot fail");
        page
    }

    async fn gauges(&self) -> [(&'static str, &'static str, u64); 5] {
        let leading = self.world.groups.leading();
        let (mut reports, mut bytes, mut age) = (0, 0, 0);
        for &lane in leading.iter().filter(|group| group.kind() == GroupKind::Lane) {
            let Ok(backlog) = self.peek(lane, &ReadBacklog).await else { continue };
            reports += backlog.reports;
            bytes += backlog.bytes;
            age =
                backlog.waiting_since.zip(self.now()).map_or(0, |(since, now)| now.minus(since.0).0).max(age);
        }
        [
            ("ready", "Whether this node can take reports", self.is_ready().into()),
            ("groups_led", "Groups that this node leads", leading.len() as u64),
            ("pending_reports", "Unsettled reports in the lanes that this node leads", reports),
            ("pending_bytes", "The size of those reports", bytes),
            ("oldest_pending_seconds", "How long the oldest of those reports has waited", age),
        ]
    }
}
