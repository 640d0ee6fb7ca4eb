//! Idle and stalled clients never cost a live one its upload.

use std::{
    convert::Infallible,
    os::unix::fs::PermissionsExt,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use client::Measurement;
use dap::{Draft, Role};
use futures::{
    StreamExt,
    future::{join_all, try_join_all},
    stream,
};
use http::{Request, Response};
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::{
    body::Frame,
    client::conn::{http1, http2},
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use lab::local::LocalNode;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    runtime::Builder,
    sync::{Semaphore, oneshot},
    task::JoinSet,
    time::sleep,
};

use super::{
    Clusters, SPLITSUM,
    common::{self, succeeds},
    dial, eventually, get,
    limits::{MAX_CONNECTIONS, clusters, upload_head},
    metric, task,
};

const PROTOCOLS: [&str; 2] = ["http/1.1", "h2"];
const ROUND_TRIP: Duration = Duration::from_millis(300);
/// The longest that a newcomer may wait beside stalled clients, as the manual has it.
const MAX_WAIT: Duration = Duration::from_secs(5);

/// A client's end of a connection, which stays open until it is dropped or the node closes it.
pub enum Kept {
    Http1(http1::SendRequest<Full<Bytes>>),
    Http2(http2::SendRequest<Full<Bytes>>),
}

impl Kept {
    pub async fn open(clusters: &Clusters, url: &str, protocol: &str) -> Result<Self> {
        Self::over(clusters.connect(url, protocol).await?, protocol).await
    }

    async fn over(
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        protocol: &str,
    ) -> Result<Self> {
        if protocol == "h2" {
            let (sender, driver) = http2::handshake(TokioExecutor::new(), TokioIo::new(stream)).await?;
            tokio::spawn(driver);
            return Ok(Self::Http2(sender));
        }
        let (sender, driver) = http1::handshake(TokioIo::new(stream)).await?;
        tokio::spawn(driver);
        Ok(Self::Http1(sender))
    }

    /// Fails unless the reply is 200.
    async fn send(&mut self, request: Request<Bytes>) -> Result<()> {
        let reply = self.exchange(request).await?;
        ensure!(reply.status() == 200, "{reply:?}");
        Ok(())
    }

    pub async fn exchange(&mut self, mut request: Request<Bytes>) -> Result<Response<Bytes>> {
        let response = match self {
            Self::Http1(sender) => {
                // As a browser does. A whole URL would keep the upload out of its cycle's batch.
                *request.uri_mut() = request.uri().path().parse()?;
                sender.ready().await?;
                sender.send_request(request.map(Full::new)).await?
            }
            Self::Http2(sender) => sender.send_request(request.map(Full::new)).await?,
        };
        let (head, body) = response.into_parts();
        Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
    }
}

impl Clusters {
    pub fn leader_url(&self) -> &str {
        &self.local.leader.nodes[0].url
    }

    /// An upload of this many reports to the first Leader node.
    pub async fn upload(&self, reports: usize) -> Request<Bytes> {
        let client = self.local.client("sums").unwrap();
        let reports =
            client.seal(&vec![Measurement::SumVec(vec![1; 16]); reports], client::now()).await.unwrap();
        let url = format!("{}v18/{}", self.leader_url(), client::upload::resource(client.task()));
        client::upload::head(Draft::V18).uri(url).body(client::upload::join(&reports)).unwrap()
    }

    /// Sends `request` from `count` clients, which each leave their connection open.
    async fn browse(&self, protocol: &str, request: &Request<Bytes>, count: usize) -> Vec<Kept> {
        let browser = async |number| {
            let sent = async {
                let mut kept = Kept::open(self, &request.uri().to_string(), protocol).await?;
                kept.send(request.clone()).await.map(|()| kept)
            };
            sent.await
                .unwrap_or_else(|error| panic!("{protocol} client {number} of {}: {error}", request.uri()))
        };
        stream::iter(0..count).map(browser).buffer_unordered(8).collect().await
    }

    /// A client that is a round trip away at each step: its hello, the end of its handshake, and its request.
    async fn send_from_afar(&self, protocol: &str, request: Request<Bytes>) -> Result<()> {
        let socket = dial(self.leader_url()).await?;
        sleep(ROUND_TRIP).await;
        let stream = self.handshake(socket, protocol).await?;
        sleep(ROUND_TRIP).await;
        Kept::over(stream, protocol).await?.send(request).await
    }

    /// Sends `start`, or without it not even a hello, and comes back whenever the node answers or hangs up.
    async fn stall_for_ever(&self, start: Option<&[u8]>) {
        loop {
            let stall = async {
                let mut socket = dial(self.leader_url()).await?;
                let Some(start) = start else { return socket.read_u8().await };
                let mut stream = self.handshake(socket, "http/1.1").await?;
                stream.write_all(start).await.and(stream.flush().await)?;
                stream.read_u8().await
            };
            _ = stall.await;
        }
    }

    /// Begins `streams` uploads on one HTTP/2 connection, and stalls each after 16,000 bytes. The set ends when
    /// the node hangs up.
    async fn stall_streams(&self, head: &Request<()>, streams: usize) -> Result<JoinSet<()>> {
        let stream = TokioIo::new(self.connect(self.leader_url(), "h2").await?);
        let (mut sender, driver) = http2::handshake(TokioExecutor::new(), stream).await?;
        let replies = Vec::from_iter((0..streams).map(|_| {
            let start = Ok::<_, Infallible>(Frame::data(Bytes::from_static(&[0; 16_000])));
            let body = StreamBody::new(stream::iter([start]).chain(stream::pending()));
            sender.send_request(head.clone().map(|()| body))
        }));
        Ok(JoinSet::from_iter([async move { drop(tokio::join!(driver, join_all(replies))) }]))
    }

    async fn leader_metric(&self, name: &str) -> u64 {
        metric(&self.local, Role::Leader, &format!("{name}{{port=\"dap\"}}")).await
    }

    pub async fn status(&self) -> serde_json::Value {
        let line = format!("status --json --profile {}", self.local.leader.profile.display());
        serde_json::from_str(&succeeds(self.dir(), &line).await).unwrap()
    }
}

fn raise_own_file_limit() {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
}

#[tokio::test]
#[ignore = "takes ten seconds or more on two cores"]
async fn browsers_that_leave_their_connections_open_are_all_served_on_every_port() {
    raise_own_file_limit();
    let clusters = clusters().await;
    let (leader, helper) = (&clusters.local.leader.nodes[0], &clusters.local.helper.nodes[0]);
    let (upload, keys) = (clusters.upload(1).await, get(&format!("{}v18/hpke_config", helper.url)));
    let config = server::config::Config::load(&leader.config).unwrap();
    let page = get(&format!("https://{}/", config.listen.admin));
    let mut open = Vec::new();
    for protocol in PROTOCOLS {
        open.extend(clusters.browse(protocol, &upload, 3 * MAX_CONNECTIONS).await);
        open.extend(clusters.browse(protocol, &keys, 3 * MAX_CONNECTIONS).await);
        open.extend(clusters.browse(protocol, &page, 300).await);
    }
    let probe = get(&leader.metrics_url.replace("/metrics", "/healthz"));
    for _ in 0..300 {
        let mut kept = Kept::over(dial(&leader.metrics_url).await.unwrap(), "http/1.1").await.unwrap();
        kept.send(probe.clone()).await.unwrap();
        open.push(kept);
    }
    assert!(clusters.leader_metric("connections_evicted_total").await >= 5 * MAX_CONNECTIONS as u64);
    assert!(clusters.leader_metric("connections_open").await <= 2 * MAX_CONNECTIONS as u64);
    assert_eq!(clusters.leader_metric("connections_turned_away_total").await, 0);
}

#[tokio::test]
async fn a_crowd_of_browsers_evicts_neither_a_pool_in_use_nor_a_distant_newcomer() {
    let clusters = clusters().await;
    let upload = clusters.upload(1).await;
    let use_pool = async |protocol| {
        let mut kept = Kept::open(&clusters, clusters.leader_url(), protocol).await?;
        for pause in [[Duration::ZERO; 8], [ROUND_TRIP; 8]].concat() {
            sleep(pause).await;
            kept.send(upload.clone()).await?;
        }
        clusters.send_from_afar(protocol, upload.clone()).await
    };
    let crowd = async {
        loop {
            clusters.browse("http/1.1", &upload, 5 * MAX_CONNECTIONS).await;
        }
    };
    tokio::select! {
        used = try_join_all(PROTOCOLS.map(use_pool)) => drop(used.unwrap()),
        never = crowd => never,
    }
    assert!(clusters.leader_metric("connections_evicted_total").await > 0);
}

#[tokio::test]
async fn a_request_that_crosses_its_connection_s_eviction_is_served_under_http2() {
    const HEADERS: u8 = 1;
    const GOAWAY: u8 = 7;
    /// Skips to the next frame of this type, and returns its payload.
    async fn frame(stream: &mut (impl AsyncRead + Unpin), wanted: u8) -> Vec<u8> {
        loop {
            let mut header = [0; 9];
            stream.read_exact(&mut header).await.unwrap();
            let mut payload = vec![0; u16::from_be_bytes([header[1], header[2]]).into()];
            stream.read_exact(&mut payload).await.unwrap();
            if header[3] == wanted {
                return payload;
            }
        }
    }
    // From the static table: GET, https, and then a path and an authority as literals.
    let block = b"\x82\x87\x04\x10/v18/hpke_config\x01\x06leader";
    let request = |id| [&[0, 0, block.len() as u8, HEADERS, 5, 0, 0, 0, id], &block[..]].concat();
    let ok = Some(&0x88);

    let clusters = clusters().await;
    let upload = clusters.upload(1).await;
    let mut stream = clusters.connect(clusters.leader_url(), "h2").await.unwrap();
    let start = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0", &request(1)[..]].concat();
    stream.write_all(&start).await.unwrap();
    assert_eq!(frame(&mut stream, HEADERS).await.first(), ok);
    let cross = async {
        frame(&mut stream, GOAWAY).await;
        sleep(ROUND_TRIP).await;
        stream.write_all(&request(3)).await.unwrap();
        assert_eq!(frame(&mut stream, HEADERS).await.first(), ok);
    };
    tokio::join!(cross, clusters.browse("http/1.1", &upload, 3 * MAX_CONNECTIONS));
}

#[tokio::test]
#[ignore = "takes ten seconds or more on two cores"]
async fn clients_that_stall_at_any_step_and_come_back_keep_no_one_out() {
    let clusters = clusters().await;
    let upload = clusters.upload(1).await;
    let (small, large) = (upload_head(&clusters, 1000) + "x", upload_head(&clusters, 1 << 20) + "x");
    let starts = [None, Some(""), Some("POST /v18/"), Some(&small), Some(&large)];
    let stalled = starts.repeat(MAX_CONNECTIONS / 3).into_iter();
    let good = async {
        for _ in 0..2 {
            let start = Instant::now();
            try_join_all(PROTOCOLS.map(|protocol| clusters.send_from_afar(protocol, upload.clone()))).await?;
            let wait = start.elapsed() - 2 * ROUND_TRIP;
            println!("a newcomer waited for {wait:?}");
            // Those ahead of it in the queue stall too, so it can take two rounds of evictions.
            ensure!(wait < 2 * MAX_WAIT, "a newcomer waited for {wait:?}");
        }
        anyhow::Ok(())
    };
    tokio::select! {
        biased;
        _ = join_all(stalled.map(|start| clusters.stall_for_ever(start.map(str::as_bytes)))) => unreachable!(),
        served = good => served.unwrap(),
    }
    assert!(clusters.leader_metric("connections_cut_off_total").await > 0);
}

#[tokio::test]
async fn bulk_uploads_that_stall_near_their_end_and_come_back_keep_no_other_out() {
    let clusters = clusters().await;
    let upload = clusters.upload(1000).await;
    // Sixteen fill the node's memory for bodies.
    let start = upload_head(&clusters, 4 << 20) + &"x".repeat(3 << 20);
    let mut stalled = Vec::new();
    for _ in 0..16 {
        let mut stream = clusters.connect(clusters.leader_url(), "http/1.1").await.unwrap();
        stream.write_all(start.as_bytes()).await.and(stream.flush().await).unwrap();
        stalled.push(stream);
    }
    let good = async {
        for protocol in PROTOCOLS.repeat(5) {
            let start = Instant::now();
            clusters.browse(protocol, &upload, 1).await;
            assert!(start.elapsed() < MAX_WAIT, "a bulk upload waited for {:?}", start.elapsed());
        }
    };
    tokio::select! {
        _ = join_all((0..18).map(|_| clusters.stall_for_ever(Some(start.as_bytes())))) => unreachable!(),
        () = good => {}
    }
}

/// Stalls `streams` bodies on each of `connections`, which come back when they are closed, and checks that a proxy
/// and new clients are served meanwhile. Returns the most resident memory that the node has had, in megabytes.
async fn serve_beside_stalled_streams(clusters: Clusters, connections: usize, streams: usize) -> u64 {
    raise_own_file_limit();
    // If a check fails, the stallers' threads may still hold the clusters when the process ends.
    let _kill = clusters.local.kill_on_drop();
    let (upload, clusters) = (clusters.upload(1).await, Arc::new(clusters));
    let (begun, opening) = (Arc::new(AtomicUsize::new(0)), Arc::new(Semaphore::new(64)));
    // On this test's thread, they would stall the good clients too.
    let (stallers, (stop, stopped)) = (
        Builder::new_multi_thread().worker_threads(4).enable_all().build().unwrap(),
        oneshot::channel::<()>(),
    );
    for _ in 0..connections {
        let (clusters, begun, opening) = (Arc::downgrade(&clusters), begun.clone(), opening.clone());
        let head = upload.clone().map(drop);
        stallers.spawn(async move {
            while let Ok(turn) = opening.acquire().await
                && let Some(clusters) = clusters.upgrade()
            {
                let stalled = clusters.stall_streams(&head, streams).await;
                drop((turn, clusters));
                begun.fetch_add(1, Relaxed);
                if let Ok(mut stalled) = stalled {
                    stalled.join_next().await;
                }
            }
        });
    }
    let stalling = std::thread::spawn(move || stallers.block_on(stopped));
    let Kept::Http2(proxy) = Kept::open(&clusters, clusters.leader_url(), "h2").await.unwrap() else {
        unreachable!()
    };
    let forward = async || {
        let one = async |_| Kept::Http2(proxy.clone()).send(upload.clone()).await;
        try_join_all((0..MAX_CONNECTIONS).map(one)).await.unwrap();
    };
    let browse = async |protocol| {
        let (mut rounds, mut slowest) = (0, Duration::ZERO);
        while rounds < 5 || begun.load(Relaxed) < 2 * connections {
            let start = Instant::now();
            clusters.browse(protocol, &upload, 4).await;
            (rounds, slowest) = (rounds + 1, slowest.max(start.elapsed()));
        }
        println!("the slowest of {rounds} rounds of new {protocol} clients took {slowest:?}");
        assert!(slowest < MAX_WAIT, "a new {protocol} client waited for {slowest:?}");
    };
    tokio::select! {
        _ = join_all(PROTOCOLS.map(browse)) => {}
        never = async { loop { forward().await } } => never,
    }
    drop(stop);
    _ = stalling.join().unwrap();
    peak_megabytes(&clusters.local.leader.nodes[0])
}

fn peak_megabytes(node: &LocalNode) -> u64 {
    let process = procfs::process::Process::new(node.running().unwrap() as i32).unwrap();
    process.status().unwrap().vmhwm.unwrap() >> 10
}

#[tokio::test]
#[ignore = "takes ten seconds or more on two cores"]
async fn stalled_streams_are_limited_over_all_connections_and_refuse_no_other_stream() {
    let clusters = Clusters::up(&task("sums", 18, "1h", 10), "info", &["connections_memory_mb=16"]).await;
    let before = peak_megabytes(&clusters.local.leader.nodes[0]);
    // Their bodies come to 128 MB.
    let peak = serve_beside_stalled_streams(clusters, 200, MAX_CONNECTIONS).await;
    assert!(peak - before < 64, "the node grew from {before} MB to {peak} MB");
}

#[tokio::test]
#[ignore = "takes ten seconds or more on two cores"]
async fn slow_bodies_are_served_while_idle_connections_fill_the_memory() {
    let clusters = Clusters::up(&task("sums", 18, "1h", 10), "info", &["connections_memory_mb=16"]).await;
    let upload = clusters.upload(1).await;
    let _idle = clusters.browse("h2", &upload, 200).await;
    let slow = async |protocol| {
        let pieces =
            Vec::from_iter(upload.body().chunks(upload.body().len().div_ceil(6)).map(Bytes::copy_from_slice));
        let frames = stream::iter(pieces).then(async |piece| {
            sleep(Duration::from_secs(1)).await;
            Ok::<_, Infallible>(Frame::data(piece))
        });
        let request = upload.clone().map(|_| StreamBody::new(Box::pin(frames)));
        ensure!(clusters.send_body(protocol, request).await?.status() == 200);
        Ok(())
    };
    let more_idle = async {
        let mut idle = Vec::new();
        loop {
            idle.extend(clusters.browse("h2", &upload, 4).await);
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        served = try_join_all(PROTOCOLS.repeat(10).into_iter().map(slow)) => drop(served.unwrap()),
        never = more_idle => never,
    }
    assert!(clusters.leader_metric("connections_evicted_total").await > 0);
}

#[tokio::test]
async fn hellos_that_all_grow_at_once_stay_within_the_memory() {
    raise_own_file_limit();
    let clusters = Clusters::up(&task("sums", 18, "1h", 10), "info", &["connections_memory_mb=16"]).await;
    let mut sockets = try_join_all((0..900).map(|_| dial(clusters.leader_url()))).await.unwrap();
    let before = peak_megabytes(&clusters.local.leader.nodes[0]);
    // Three full records of a ClientHello that announces 65,000 bytes. All 900 come to 44 MB.
    let record = |start: &[u8]| [&[0x16, 3, 1, 0x40, 0], start, &vec![0; 0x4000 - start.len()]].concat();
    let hello = [record(&[1, 0, 0xfd, 0xe8]), record(&[]), record(&[])].concat();
    join_all(sockets.iter_mut().map(|socket| socket.write_all(&hello))).await;
    clusters.browse("http/1.1", &clusters.upload(1).await, 8).await;
    let peak = peak_megabytes(&clusters.local.leader.nodes[0]);
    assert!(peak - before < 28, "the node grew from {before} MB to {peak} MB");
}

#[tokio::test]
#[ignore = "it makes 30,000 connections"]
async fn fifteen_thousand_stalled_clients_take_under_512_megabytes() {
    let clusters = Clusters::up(&task("sums", 18, "1h", 10), "info", &[]).await;
    let peak = serve_beside_stalled_streams(clusters, 15_000, 4).await;
    println!("the node took {peak} MB");
    assert!(peak < 512);
}

#[tokio::test]
#[ignore = "it makes 26,000 connections"]
async fn thousands_of_stalled_clients_take_under_150_megabytes() {
    for (connections, streams) in [(9000, 1), (4000, 4)] {
        let clusters = Clusters::up(&task("sums", 18, "1h", 10), "info", &[]).await;
        let before = peak_megabytes(&clusters.local.leader.nodes[0]);
        let peak = serve_beside_stalled_streams(clusters, connections, streams).await;
        println!("with {streams} streams each, the node grew from {before} MB to {peak} MB");
        assert!(peak <= 150);
    }
}

#[tokio::test]
#[ignore = "takes ten seconds or more on two cores"]
async fn a_node_with_few_files_says_so_and_keeps_enough_for_its_replicas() {
    raise_own_file_limit();
    let clusters = Clusters::up(&task("sums", 18, "1h", 10), "info", &[]).await;
    let (node, script) = (&clusters.local.leader.nodes[0], clusters.dir().join("limited.sh"));
    std::fs::write(&script, format!("#!/bin/sh\nulimit -n 1024\nexec {SPLITSUM} \"$@\"\n")).unwrap();
    std::fs::set_permissions(&script, PermissionsExt::from_mode(0o755)).unwrap();
    node.kill().await.unwrap();
    let pid = node.start(&script).await.unwrap();
    node.ready(&common::http(&clusters.local)).await.unwrap();

    let _silent = try_join_all((0..480).map(|_| dial(&node.url))).await.unwrap();
    let _idle = clusters.browse("http/1.1", &clusters.upload(1).await, 960).await;
    let files = procfs::process::Process::new(pid as i32).unwrap().fd_count().unwrap();
    assert!(files < 768, "only {} files are left for storage", 1024 - files);
    eventually("the cluster is healthy", async || clusters.status().await["healthy"] == true).await;
    let log = std::fs::read_to_string(&node.log).unwrap();
    assert!(log.contains("1024 open files") && !log.contains("a replica stops"), "{log}");
}

#[tokio::test]
#[ignore = "takes ten seconds or more on two cores"]
async fn a_node_whose_connections_are_all_in_use_turns_newcomers_away_and_says_why() {
    let clusters = clusters().await;
    let keys = get(&format!("{}v18/hpke_config", clusters.leader_url()));
    let opened = std::cell::Cell::new(0);
    let use_for_ever = async |_| -> Result<()> {
        let mut kept = Kept::open(&clusters, clusters.leader_url(), "http/1.1").await?;
        for sent in 1.. {
            kept.send(keys.clone()).await?;
            opened.set(opened.get() + usize::from(sent == 8));
            if sent >= 8 {
                sleep(ROUND_TRIP).await;
            }
        }
        Ok(())
    };
    let newcomer = async {
        eventually("the pool is open", async || opened.get() == MAX_CONNECTIONS).await;
        assert!(!clusters.serves_keys(clusters.leader_url()).await);
        assert!(clusters.serves_keys(&clusters.local.leader.nodes[1].url).await);
    };
    tokio::select! {
        closed = try_join_all((0..MAX_CONNECTIONS).map(use_for_ever)) => panic!("{closed:?}"),
        () = newcomer => {}
    }
    assert_eq!(clusters.leader_metric("connections_turned_away_total").await, 1);
    let says_why = async || {
        let status = clusters.status().await;
        status["healthy"] == false && status["problems"].to_string().contains("max_connections")
    };
    eventually("status names the limit", says_why).await;
    let url = clusters.leader_url();
    eventually("closed connections free their places", async || clusters.serves_keys(url).await).await;
}
