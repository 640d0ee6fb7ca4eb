//! What an operator sees of lost reports, of a log that nobody reads, and of where the keys are.

use std::{io::Write, os::unix::process::ExitStatusExt, process::Stdio};

use client::Measurement;
use dap::Interval;
use lab::local::LocalNode;
use rustix::{
    fs::{OFlags, fcntl_setfl},
    process::{Pid, Resource, Rlimit, Signal, kill_process, setrlimit},
};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{
    Clusters, PATIENCE,
    common::{address_of, command, http, serving},
    eventually, fails, run, succeeds, sum_task,
};

const CHECK: &str = "status --check --profile leader/admin.toml";

/// The value of one series of a node's metrics, if the node answers.
async fn metric(clusters: &Clusters, node: &LocalNode, series: &str) -> Option<u64> {
    let request = http::Request::get(&node.metrics_url).body(Default::default()).unwrap();
    let page = http(&clusters.local).send(request, PATIENCE).await.ok()?.into_body();
    let prefix = format!("splitsum_{series} ");
    str::from_utf8(&page).unwrap().lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
}

/// A pipe that is full, and whose reader never reads.
fn full_pipe() -> (std::io::PipeReader, std::io::PipeWriter) {
    let (reader, mut writer) = std::io::pipe().unwrap();
    fcntl_setfl(&writer, OFlags::NONBLOCK).unwrap();
    while writer.write(b".").is_ok() {}
    fcntl_setfl(&writer, OFlags::empty()).unwrap();
    (reader, writer)
}

#[tokio::test]
#[ignore = "takes ten seconds or more on two cores"]
async fn refused_uploads_fail_the_status_check_and_are_in_the_ledger_after_a_stop() {
    let clusters = Clusters::up_with(serving(&sum_task("sums", 9))).await;
    let (local, dir) = (&clusters.local, clusters.dir());
    let client = local.client("sums").unwrap();
    clusters.upload(&client, 3).await;
    assert_eq!(clusters.collect().await, (10, 30));
    eventually("the check passes", async || run(dir, CHECK).await.status.success()).await;
    let upload_late = async |count| {
        let outcomes = client.upload_all(&vec![Measurement::Sum(1); count], clusters.time).await.unwrap();
        assert!(outcomes.iter().all(Result::is_err));
    };

    upload_late(60).await;
    eventually("the check fails", async || !run(dir, CHECK).await.status.success()).await;
    fails(dir, CHECK, &["NEEDS ATTENTION", "uploads_refused for sums", "batch_collected", "collect later"])
        .await;
    assert_eq!(clusters.json(&local.leader, "status").await["healthy"], false);
    let mut counted = 0;
    for node in &local.leader.nodes {
        counted += metric(&clusters, node, r#"refusals_total{reason="batch_collected"}"#).await.unwrap();
    }
    assert_eq!(counted, 60);

    // These are still in memory when the nodes are told to stop.
    upload_late(7).await;
    succeeds(dir, "local down --dir .").await;
    succeeds(dir, "local up --dir .").await;
    let rows = clusters.json(&local.leader, "ledger sums").await;
    // A write that is slow is hedged, and its second copy is a duplicate.
    let [stored, duplicate] = ["stored", "duplicate"].map(|count| rows[0][count].as_u64().unwrap());
    assert_eq!((stored - duplicate, &rows[0]["refused"]), (10, &json!({ "batch_collected": 67 })));
    assert!(succeeds(dir, "ledger sums --profile leader/admin.toml").await.contains("67 batch_collected"));
}

#[tokio::test]
async fn an_upload_whose_client_goes_away_is_not_counted_as_malformed() {
    let clusters = Clusters::up_with(serving(&sum_task("sums", 18))).await;
    let local = &clusters.local;
    let head = format!(
        "POST /v18/tasks/{}/reports HTTP/1.1\r\nhost: leader\r\ncontent-type: {}\r\ncontent-length: 100000\r\n\r\n",
        local.tasks[0].id,
        dap::Media::Upload.name(dap::Draft::V18)
    );
    let socket = tokio::net::TcpStream::connect(address_of(&local.leader.nodes[0].url)).await.unwrap();
    let mut stream = clusters.handshake(socket, "http/1.1").await.unwrap();
    stream.write_all(format!("{head}the start of a body").as_bytes()).await.unwrap();
    stream.shutdown().await.unwrap();

    let refused = async || clusters.json(&local.leader, "ledger sums").await[0]["refused"].clone();
    eventually("the upload is in the ledger", async || !refused().await.is_null()).await;
    assert_eq!(refused().await, json!({ "too_slow": 1 }));
}

/// A lone report joins a worker's batch, which the simulator does not have.
#[tokio::test]
#[ignore = "waits out an upload's ten seconds"]
async fn a_503_for_a_batched_upload_reaches_the_ledger_once_the_lanes_are_back() {
    let clusters = Clusters::up_with(serving(&sum_task("sums", 9))).await;
    let (local, client) = (&clusters.local, clusters.local.client("sums").unwrap());
    let report = client.seal(&[Measurement::Sum(1)], clusters.time).await.unwrap().remove(0).bytes;
    let head = format!(
        "PUT /v09/tasks/{}/reports HTTP/1.1\r\nhost: 127.0.0.1\r\ncontent-type: application/dap-report\r\n\
         content-length: {}\r\n\r\n",
        client.task().id,
        report.len()
    );
    let socket = tokio::net::TcpStream::connect(address_of(&local.leader.nodes[0].url)).await.unwrap();
    let mut stream = clusters.handshake(socket, "http/1.1").await.unwrap();
    local.leader.nodes[1..].iter().for_each(|node| node.pause().unwrap());
    stream.write_all(&[head.as_bytes(), &report].concat()).await.unwrap();
    let mut status = [0; 12];
    stream.read_exact(&mut status).await.unwrap();
    assert_eq!(&status, b"HTTP/1.1 503");

    local.leader.nodes[1..].iter().for_each(|node| node.resume().unwrap());
    eventually("the ledger counts it", async || {
        clusters.json(&local.leader, "ledger sums").await[0]["refused"] == json!({ "unavailable": 1 })
    })
    .await;
}

/// The test runs itself again as the process that panics.
#[tokio::test]
async fn a_panic_is_reported_and_ends_the_process_even_if_its_output_is_a_full_pipe() {
    const IS_CHILD: &str = "SPLITSUM_TEST_PANICS";
    if std::env::var_os(IS_CHILD).is_some() {
        setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
        let mut log = server::logging::start();
        (0..1000).for_each(|_| log.write_all(b"a line\n").unwrap());
        panic!("as planned");
    }
    let name = "seeing::a_panic_is_reported_and_ends_the_process_even_if_its_output_is_a_full_pipe";
    let panic_into = async |stderr: Stdio| {
        let mut child = tokio::process::Command::new(std::env::current_exe().unwrap());
        child.args([name, "--exact", "--nocapture"]).env(IS_CHILD, "1").kill_on_drop(true);
        let ended = child.stdout(Stdio::null()).stderr(stderr).spawn().unwrap().wait_with_output();
        let output = tokio::time::timeout(PATIENCE, ended).await.expect("it ends").unwrap();
        assert_eq!(output.status.signal(), Some(Signal::ABORT.as_raw()));
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(panic_into(Stdio::piped()).await.contains("as planned"));
    let (_reader, pipe) = full_pipe();
    panic_into(pipe.into()).await;
}

#[tokio::test]
#[ignore = "takes ten seconds or more on two cores"]
async fn a_node_whose_output_is_a_full_pipe_drops_lines_serves_and_stops() {
    let clusters = Clusters::up().await;
    let (local, dir) = (&clusters.local, clusters.dir());
    let (blocked, killed) = (&local.leader.nodes[0], &local.leader.nodes[2]);
    blocked.kill().await.unwrap();
    let (_reader, pipe) = full_pipe();
    let start = |config: &str| {
        let mut node = tokio::process::Command::from(command(dir, &format!("node --config {config}")));
        node.env("SPLITSUM_LOG", "trace").stdin(Stdio::null()).kill_on_drop(true);
        node.stdout(pipe.try_clone().unwrap()).stderr(pipe.try_clone().unwrap()).spawn().unwrap()
    };
    let mut node = start("leader/leader-1/node.toml");
    let dropped = async || metric(&clusters, blocked, "log_lines_dropped_total").await;
    eventually("lines are dropped", async || dropped().await > Some(0)).await;
    eventually("the cluster is whole", async || run(dir, CHECK).await.status.success()).await;

    // Nothing commits now without the blocked node.
    killed.kill().await.unwrap();
    let client = local.client("sums").unwrap().with_patience(PATIENCE);
    clusters.upload(&client, 3).await;
    let collector = local.collector("sums").unwrap();
    let batch = collector.collect(Interval::of(collector.task().bucket_of(clusters.time)), PATIENCE).await;
    assert_eq!(batch.unwrap().count, 10);

    let pid = Pid::from_raw(node.id().unwrap() as i32).unwrap();
    kill_process(pid, Signal::TERM).unwrap();
    assert!(tokio::time::timeout(PATIENCE, node.wait()).await.expect("it stops").unwrap().success());
    let failed = tokio::time::timeout(PATIENCE, start("missing.toml").wait()).await;
    assert_eq!(failed.expect("it gives up").unwrap().code(), Some(1));
}

#[tokio::test]
async fn keys_go_where_they_are_told_and_status_names_the_nodes_that_keep_them_with_the_data() {
    let clusters = Clusters::up().await;
    let (dir, elsewhere) = (clusters.dir(), tempfile::tempdir_in("/dev/shm").unwrap());
    let invitation = succeeds(dir, "member invite --profile leader/admin.toml").await;
    std::fs::write(dir.join("invitation"), invitation).unwrap();
    let host = format!("127.{}.{}.2", rand::random_range(1..255), rand::random::<u8>());
    let join = |name: &str, keys: &str| {
        format!("join invitation --dir leader --name {name} --host {host} --disposable --keys-dir {keys}")
    };
    fails(dir, &join("thief", "leader/leader-1/keys"), &["exists already", "of its own"]).await;
    fails(dir, &join("inside", "leader/inside/data/keys"), &["outside data_dir"]).await;
    let (keys, marks) = (elsewhere.path().join("keys"), elsewhere.path().join("marks"));
    succeeds(dir, &format!("{} --mark-dir {}", join("apart", keys.to_str().unwrap()), marks.display())).await;
    assert!(keys.join("storage.key").exists() && !dir.join("leader/apart/keys").exists());

    let mut node = tokio::process::Command::from(command(dir, "node --config leader/apart/node.toml"));
    let _node = node.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    eventually("all four are healthy", async || run(dir, CHECK).await.status.success()).await;
    let status = succeeds(dir, CHECK).await;
    assert!(status.contains("keys and data share a device on leader-1, leader-2, leader-3, so"), "{status}");
}
