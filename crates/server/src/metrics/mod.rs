//! The `/metrics` page: the aggregator's counters, and gauges that are read at each scrape.

pub(crate) mod sampling;

use crate::health::can_serve;
use crate::http::dap;
use aggregator::{AlarmKind, Node, metrics::Series};
use bytes::Bytes;
use http::{HeaderValue, Request, Response, StatusCode, header::CONTENT_TYPE};
use hyper::body::Incoming;
use multiraft::Host;
use prometheus::{IntCounter, IntGauge, TextEncoder};
use std::sync::Arc;

/// The metrics page, in Prometheus's text format.
pub(crate) async fn render(node: &Node, host: &multiraft::Host) -> String {
    let current = Series::default();
    for (name, help, value) in gauges(node, host).await {
        current.add(IntGauge::new(name, help)).set(value.try_into().unwrap_or(i64::MAX));
    }
    let (raised, alarms) = (node.alarms(), current.family("alarms", "Alarms that are raised", &["kind"]));
    for &kind in AlarmKind::ALL {
        let count = raised.iter().filter(|alarm| alarm.kind == kind).count();
        alarms.with_label_values(&[kind.name()]).set(count as i64);
    }
    let dropped = IntCounter::new("log_lines_dropped_total", "Log lines that could not be written");
    current.add(dropped).inc_by(crate::logging::dropped_lines());
    let version = current.family("build_info", "The version that this node runs", &["version"]);
    version.with_label_values(&[env!("CARGO_PKG_VERSION")]).set(1);
    let families = [node.metrics.series.0.gather(), current.0.gather()].concat();
    TextEncoder::new().encode_to_string(&families).expect("gathering leaves out empty families")
}

async fn gauges(node: &Node, host: &multiraft::Host) -> [(&'static str, &'static str, u64); 13] {
    let (replicas, waiting) = (host.replicas(), node.own_backlog().await);
    let count = |holds: fn(&&multiraft::ReplicaStatus) -> bool| replicas.iter().filter(holds).count() as u64;
    let age = waiting.since.zip(node.now()).map_or(0, |(since, now)| now.minus(since.0).0);
    [
        ("ready", "Whether this node can take reports", crate::health::can_serve(node, host).await.into()),
        ("disk_healthy", "0 while the data disk is full, failing or hung", host.healthy().into()),
        (
            "disk_reserve_bytes",
            "The free space at which the disk is down to its reserve",
            host.reserve_bytes(),
        ),
        ("log_bytes", "The size of this node's logs", replicas.iter().map(|one| one.log_bytes).sum()),
        ("replicas", "Groups of which this node has a replica", replicas.len() as u64),
        ("replicas_recovering", "Replicas here that are not yet full members", count(|one| one.recovering)),
        ("replicas_leaderless", "Replicas here that hear from no leader", count(|one| one.leader.is_none())),
        (
            "replicas_halted",
            "Replicas here that met a broken invariant or an unknown format",
            count(|one| one.halted.is_some()),
        ),
        ("groups_led", "Groups that this node leads", node.env.groups.leading().len() as u64),
        (
            "members",
            "The cluster's nodes",
            node.cache().map_or(0, |known| known.metadata.members.len() as u64),
        ),
        ("pending_reports", "Unsettled reports in the lanes that this node leads", waiting.reports),
        ("pending_bytes", "The size of those reports", waiting.bytes),
        ("oldest_pending_seconds", "How long the oldest of those reports has waited", age),
    ]
}

pub(crate) async fn probe(node: Arc<Node>, host: Host, request: Request<Incoming>) -> Response<Bytes> {
    let verdict =
        |is_good| dap::empty(if is_good { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE });
    match request.uri().path() {
        "/healthz" => verdict(host.healthy()),
        "/readyz" => verdict(can_serve(&node, &host).await),
        "/metrics" => {
            let mut reply = Response::new(render(&node, &host).await.into());
            let format = HeaderValue::from_static(prometheus::TEXT_FORMAT);
            reply.headers_mut().insert(CONTENT_TYPE, format);
            reply
        }
        _ => dap::empty(StatusCode::NOT_FOUND),
    }
}
