//! Tells operators how full a port is, and when and why it turns clients away.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use aggregator::{AlarmKind, Node, metrics::Series};
use prometheus::{IntCounterVec, IntGaugeVec, Opts};

use super::{ConnectionTable, PortLimits, Shortage, handshakes::HandshakeWatch};

/// How often the gauges and the alarm are brought up to date.
const REPORT_GAP: Duration = Duration::from_millis(500);
/// How long the alarm outlasts a shortage, so that a check every half minute sees it.
const ALARM_FOR: Duration = Duration::from_secs(30);

/// The metrics about connections, which all ports share.
#[derive(Clone)]
pub(crate) struct ConnectionMetrics {
    open: IntGaugeVec,
    limit: IntGaugeVec,
    memory_bytes: IntGaugeVec,
    pub(super) evicted: IntCounterVec,
    pub(super) cut_off: IntCounterVec,
    pub(super) turned_away: IntCounterVec,
    pub(super) handshakes_failed: IntCounterVec,
}

impl ConnectionMetrics {
    /// Adds them to a node's metrics.
    pub(crate) fn register(series: &Series) -> Self {
        let gauges = |name, help| series.gauges(name, help, &["port"]);
        let counters = |name, help| series.counters(name, help, "port", &[]);
        Self {
            open: gauges("connections_open", "Open connections"),
            limit: gauges("connections_limit", "The most that may be open"),
            memory_bytes: gauges(
                "connections_memory_bytes",
                "The memory that is charged to open connections",
            ),
            evicted: counters(
                "connections_evicted",
                "Idle or stalled connections that were closed to make room",
            ),
            cut_off: counters(
                "connections_cut_off",
                "Evicted connections that had stalled in a handshake, a request or a reply",
            ),
            turned_away: counters(
                "connections_turned_away",
                "Connections that were closed unserved, for lack of room",
            ),
            handshakes_failed: series.add(IntCounterVec::new(
                Opts::new("handshakes_failed_total", "TLS handshakes that failed"),
                &["port", "cause"],
            )),
        }
    }
}

impl ConnectionTable {
    /// Makes the table for the port with this name, and reports on it for as long as the node runs.
    pub(crate) fn start(
        port: &'static str,
        limits: &PortLimits,
        metrics: &ConnectionMetrics,
        node: &Arc<Node>,
    ) -> Arc<Self> {
        let table = Self::new(port, limits.clone(), metrics);
        node.spawn(table.clone().report(metrics.clone(), node.clone()));
        table
    }

    async fn report(self: Arc<Self>, metrics: ConnectionMetrics, node: Arc<Node>) {
        let port = self.port;
        metrics.limit.with_label_values(&[port]).set(self.limits.connections as i64);
        let mut handshakes = HandshakeWatch::default();
        loop {
            metrics.open.with_label_values(&[port]).set(self.open.load(Relaxed) as i64);
            metrics.memory_bytes.with_label_values(&[port]).set(self.bytes.load(Relaxed) as i64);
            let recent = self.last_shortage.lock().filter(|(at, _)| at.elapsed() < ALARM_FOR);
            let kind = AlarmKind::ClientsTurnedAway;
            let failing = handshakes.read(
                &self.handshakes,
                ALARM_FOR.div_duration_f64(REPORT_GAP.max(node.settings.tick())) as usize,
            );
            // Only on the DAP port does a failed handshake lose an upload.
            match recent.map(|(_, shortage)| self.explain(shortage)).or(failing.filter(|_| port == "dap")) {
                Some(reason) => {
                    node.alarms.raise_for(
                        kind,
                        None,
                        port,
                        format!("the {port} port turns clients away: {reason}"),
                    );
                }
                None => node.alarms.clear_for(kind, None, port),
            }
            node.rest(REPORT_GAP).await;
        }
    }

    fn explain(&self, shortage: Shortage) -> String {
        let PortLimits { connections, bytes, cause } = &self.limits;
        match shortage {
            Shortage::Slots => {
                format!("all of its {connections} connections are in use, a limit set by {cause}")
            }
            Shortage::Memory => format!("its connections have filled their {} MB of memory", bytes >> 20),
            Shortage::Files => "the process has run out of open files (ulimit -n)".into(),
        }
    }
}
