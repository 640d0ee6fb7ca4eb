//! Tells operators how full a port is, and when and why it turns clients away.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use super::{ConnectionTable, PortLimits, Shortage};
use aggregator::{AlarmKind, Node};

/// How often the gauges and the alarm are brought up to date.
const REPORT_GAP: Duration = Duration::from_millis(500);
/// How long the alarm outlasts a shortage, so that a check every half minute sees it.
const ALARM_FOR: Duration = Duration::from_secs(30);

impl ConnectionTable {
    /// Makes the table for the port with this name, and reports on it for as long as the node runs.
    pub fn start(port: &'static str, limits: &PortLimits, node: &Arc<Node>) -> Arc<Self> {
        let table = Self::new(port, limits.clone(), &node.metrics);
        node.spawn(table.clone().report(node.clone()));
        table
    }

    async fn report(self: Arc<Self>, node: Arc<Node>) {
        let (metrics, port) = (&node.metrics, self.port);
        metrics.connections_limit.with_label_values(&[port]).set(self.limits.connections as i64);
        loop {
            metrics.connections_open.with_label_values(&[port]).set(self.open.load(Relaxed) as i64);
            metrics.connections_memory_bytes.with_label_values(&[port]).set(self.bytes.load(Relaxed) as i64);
            let recent = self.last_shortage.lock().filter(|(at, _)| at.elapsed() < ALARM_FOR);
            let kind = AlarmKind::ClientsTurnedAway;
            match recent {
                Some((_, shortage)) => node.alarms.raise_for(kind, None, port, self.explain(shortage)),
                None => node.alarms.clear_for(kind, None, port),
            }
            tokio::time::sleep(REPORT_GAP).await;
        }
    }

    fn explain(&self, shortage: Shortage) -> String {
        let PortLimits { connections, bytes, cause } = &self.limits;
        let reason = match shortage {
            Shortage::Places => {
                format!("all of its {connections} connections are in use, a limit set by {cause}")
            }
            Shortage::Memory => format!("its connections have filled their {} MB of memory", bytes >> 20),
            Shortage::Files => "the process has run out of open files (ulimit -n)".into(),
        };
        format!("the {} port turns clients away: {reason}", self.port)
    }
}
