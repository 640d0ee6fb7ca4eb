//! What a load balancer is told, and what its clients see while nodes restart.

use std::{
    fs,
    time::{Duration, Instant},
};

use client::Measurement;
use dap::Interval;
use lab::{
    fleet::{Fleet, Mode, Plan, When},
    local::{LocalNode, Options},
};
use rustix::process::{Pid, Signal, kill_process};
use tokio::net::TcpStream;

use crate::{Clusters, PATIENCE, SPLITSUM, common, eventually};

impl Clusters {
    async fn with_spares() -> Self {
        Self::up_with(Options { leaders: Some(4), helpers: Some(4), ..Options::default() }).await
    }

    async fn readiness_becomes(&self, node: &LocalNode, is_ready: bool) {
        let (http, what) = (common::http(&self.local), format!("{} is ready: {is_ready}", node.name));
        eventually(&what, async || node.is_ready(&http).await == is_ready).await;
    }

    /// The status of one upload to this node.
    async fn upload_status(&self, node: &LocalNode) -> u16 {
        let client = self.local.client("sums").unwrap();
        let report = client.seal(&[Measurement::Sum(1)], self.time).await.unwrap();
        self.status_of(&node.url, &report).await
    }

    /// The status of an upload of `reports` to the Leader at `url`.
    async fn status_of(&self, url: &str, reports: &[client::SealedReport]) -> u16 {
        let url = format!("{url}v18/{}", client::upload::resource(self.local.client("sums").unwrap().task()));
        let request = client::upload::head(dap::Draft::V18).uri(url).body(client::upload::join(reports));
        common::http(&self.local).send(request.unwrap(), PATIENCE).await.unwrap().status().as_u16()
    }
}

/// Restarts a node with another `disk_reserve_mb`.
async fn set_reserve(node: &LocalNode, megabytes: u32) {
    node.stop().await.unwrap();
    let mut config: toml::Table = fs::read_to_string(&node.config).unwrap().parse().unwrap();
    config["settings"].as_table_mut().unwrap().insert("disk_reserve_mb".into(), megabytes.into());
    fs::write(&node.config, config.to_string()).unwrap();
    node.start(SPLITSUM.as_ref()).await.unwrap();
    eventually("the node listens", async || TcpStream::connect(common::address_of(&node.url)).await.is_ok())
        .await;
}

#[tokio::test]
async fn a_spare_is_not_ready_while_its_cluster_has_no_quorum_and_recovers_without_traffic() {
    let clusters = Clusters::with_spares().await;
    for operator in [&clusters.local.leader, &clusters.local.helper] {
        let [first, second, _, spare] = &operator.nodes[..] else { unreachable!() };
        first.kill().await.unwrap();
        second.kill().await.unwrap();
        clusters.readiness_becomes(spare, false).await;
        second.start(SPLITSUM.as_ref()).await.unwrap();
        clusters.readiness_becomes(spare, true).await;
    }
}

#[tokio::test]
async fn every_node_takes_uploads_and_is_ready_just_while_two_voters_are_above_their_reserve() {
    let clusters = Clusters::with_spares().await;
    let nodes = &clusters.local.leader.nodes;
    let all_answer = async |status| {
        for node in nodes {
            clusters.readiness_becomes(node, status == 200).await;
            eventually("the status follows", async || clusters.upload_status(node).await == status).await;
        }
    };
    set_reserve(&nodes[0], u32::MAX).await;
    set_reserve(&nodes[3], u32::MAX).await;
    all_answer(200).await;
    set_reserve(&nodes[3], 1).await;
    set_reserve(&nodes[1], u32::MAX).await;
    all_answer(503).await;
    set_reserve(&nodes[0], 1).await;
    all_answer(200).await;
}

#[tokio::test]
async fn after_sigterm_a_node_serves_but_is_not_ready_until_a_second_signal_ends_it() {
    let settings = "stop_notice_secs = 3600".parse().unwrap();
    let clusters = Clusters::up_with(Options { settings, ..Options::default() }).await;
    let node = &clusters.local.leader.nodes[0];
    let pid = Pid::from_raw(node.running().unwrap() as i32).unwrap();
    kill_process(pid, Signal::TERM).unwrap();
    clusters.readiness_becomes(node, false).await;
    assert_eq!(clusters.upload_status(node).await, 200);
    kill_process(pid, Signal::TERM).unwrap();
    eventually("the node ends", async || node.running().is_none()).await;
}

/// A TCP balancer over the Leader's nodes, with haproxy's default intervals for its checks.
fn haproxy_config(address: &str, stats: &str, nodes: &[LocalNode]) -> String {
    let server = |node: &LocalNode| {
        let (dap, checks) = (common::address_of(&node.url), common::address_of(&node.metrics_url).port());
        format!("  server {} {dap} check port {checks}\n", node.name)
    };
    format!(
        "defaults\n  timeout connect 5s\n  timeout client 120s\n  timeout server 120s\n\
         listen stats\n  mode http\n  bind {stats}\n  stats uri /\n\
         listen dap\n  mode tcp\n  bind {address}\n  option httpchk GET /readyz\n{}",
        nodes.iter().map(server).collect::<String>()
    )
}

/// haproxy, in front of the Leader's nodes, until it is dropped.
struct Haproxy {
    address: String,
    stats: String,
    _process: tokio::process::Child,
}

impl Haproxy {
    async fn start(clusters: &Clusters) -> Self {
        let listeners = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let [address, stats] = listeners.map(|listener| listener.local_addr().unwrap().to_string());
        let config = clusters.dir().join("haproxy.cfg");
        fs::write(&config, haproxy_config(&address, &stats, &clusters.local.leader.nodes)).unwrap();
        let mut haproxy = tokio::process::Command::new("haproxy");
        let _process = haproxy.arg("-f").arg(config).kill_on_drop(true).spawn().unwrap();
        eventually("haproxy listens", async || TcpStream::connect(&address).await.is_ok()).await;
        Self { address, stats, _process }
    }

    /// Whether haproxy has checked `node`, and sends it clients.
    async fn is_using(&self, clusters: &Clusters, node: &LocalNode) -> bool {
        let request = http::Request::get(format!("http://{}/;csv", self.stats)).body(Default::default());
        let page = common::http(&clusters.local).send(request.unwrap(), PATIENCE).await.unwrap().into_body();
        let is_up = |row: &str| row.contains(",UP,") && row.contains(",L7OK,");
        let name = format!("dap,{},", node.name);
        String::from_utf8_lossy(&page).lines().any(|row| row.starts_with(&name) && is_up(row))
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs haproxy"]
async fn a_full_leader_behind_haproxy_serves_collectors_and_tells_clients_to_come_back() {
    let clusters = Clusters::up().await;
    let local = &clusters.local;
    let client = local.client("sums").unwrap();
    let count = client.task().min_batch_size as usize;
    let reports = client.seal(&vec![Measurement::Sum(1); count], clusters.time).await.unwrap();
    assert_eq!(clusters.status_of(&local.leader.nodes[0].url, &reports).await, 200);
    for node in &local.leader.nodes {
        set_reserve(node, u32::MAX).await;
    }
    let haproxy = Haproxy::start(&clusters).await;
    for node in &local.leader.nodes {
        eventually("the node is full", async || clusters.upload_status(node).await == 503).await;
        eventually("haproxy uses the node", async || haproxy.is_using(&clusters, node).await).await;
    }
    let url = format!("https://{}/", haproxy.address);
    assert_eq!(clusters.status_of(&url, &reports[..1]).await, 503);
    let mut behind = local.clone();
    behind.leader.nodes.iter_mut().for_each(|node| node.url = url.clone());
    let collector = behind.collector("sums").unwrap();
    let batch = Interval::of(collector.task().bucket_of(clusters.time));
    assert_eq!(collector.collect(batch, PATIENCE).await.unwrap().count, count as u64);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs haproxy, and waits out each node's notice"]
async fn no_upload_fails_behind_haproxy_while_each_node_is_restarted_in_turn() {
    let clusters = Clusters::up().await;
    let local = &clusters.local;
    let haproxy = Haproxy::start(&clusters).await;
    let address = &haproxy.address;

    let mut fleets = Vec::new();
    // A fleet that runs out of connections fails uploads by itself, so these have the usual number.
    for (mode, rate, connections) in
        [(Mode::NewConnection, 300.0, 2048), (Mode::Pooled, 2000.0, 2048), (Mode::Http2, 1000.0, 128)]
    {
        let mut plan = local.plan(&["sums"]).unwrap();
        plan.leader.urls = vec![format!("https://{address}/")];
        // A pool replaces hundreds of connections at once, each within 2 s, which one slow thread cannot do.
        let workers = if mode == Mode::Pooled { 4 } else { 1 };
        let plan = Plan { mode, rate, connections, workers, when: When::At(clusters.time), ..plan };
        fleets.push((mode, Fleet::start(plan).await.unwrap()));
    }
    for node in &local.leader.nodes {
        let told = Instant::now();
        node.terminate().await.unwrap();
        assert!(told.elapsed() >= Duration::from_secs(10), "the notice lasted {:?}", told.elapsed());
        node.start(SPLITSUM.as_ref()).await.unwrap();
        eventually("haproxy takes the node back", async || haproxy.is_using(&clusters, node).await).await;
    }

    let collector = local.collector("sums").unwrap();
    let bucket = collector.task().bucket_of(clusters.time);
    let mut truth = lab::fleet::BucketTruth::default();
    for (mode, fleet) in fleets {
        fleet.stop();
        let summary = fleet.finish().await.unwrap();
        eprintln!("{mode:?}: {} sent, {} resent, {:?}", summary.sent, summary.resent, summary.failures);
        assert!(summary.failures.is_empty() && summary.resent == 0, "{mode:?}: {:?}", summary.failures);
        truth.absorb(&summary.truth(collector.task(), bucket));
    }
    truth.check(&collector.collect(Interval::of(bucket), PATIENCE).await.unwrap()).unwrap();
}
