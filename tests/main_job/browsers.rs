//! The fleet's browsers: what a server sees of them, and their totals on real clusters.

use std::{
    collections::BTreeSet,
    net::IpAddr,
    os::unix::fs::PermissionsExt,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use bytes::Bytes;
use dap::{Draft, HpkeConfig, Interval, Task, TaskId, Vdaf};
use http::{Request, Response, Version};
use http_body_util::{BodyExt, Full};
use hyper::{body::Incoming, service::service_fn};
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto,
};
use lab::fleet::{Fleet, Mode, Operator, Plan, RoundTrip, Summary};
use rustls::{NamedGroup, ServerConfig, crypto::aws_lc_rs, pki_types::PrivatePkcs8KeyDer};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;

use super::{
    Clusters, PATIENCE,
    common::{SPLITSUM, eventually, succeeds},
};

/// A TLS server in place of both operators. It never closes a connection.
struct Server {
    operator: Operator,
    uploads: Arc<Mutex<Vec<Seen>>>,
}

/// One upload, and the connection that it came on.
#[derive(Clone)]
struct Seen {
    from: IpAddr,
    key_exchange: NamedGroup,
    version: Version,
    /// From the server's accepting the connection until it had the request.
    took: Duration,
    /// One more reference is held for as long as the connection is open.
    connection: Arc<()>,
}

impl Server {
    /// It picks `protocol`, and answers the nth upload with `status(n)`.
    async fn start(protocol: &str, status: fn(usize) -> u16) -> Self {
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        let key = PrivatePkcs8KeyDer::from(identity.signing_key.serialize_der());
        // With a node's cipher, most browsers use the fleet's short client, unless the protocol is HTTP/2.
        let mut provider = aws_lc_rs::default_provider();
        provider.cipher_suites = vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
        let mut config = ServerConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![identity.cert.der().clone()], key.into())
            .unwrap();
        config.alpn_protocols = vec![protocol.into(), "http/1.1".into()];
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let urls = vec![format!("https://{}/", listener.local_addr().unwrap())];
        let (acceptor, uploads) = (TlsAcceptor::from(Arc::new(config)), Arc::default());
        let server = Self { operator: Operator { urls, ca_pem: Some(identity.cert.pem()) }, uploads };
        let uploads = server.uploads.clone();
        tokio::spawn(async move {
            while let Ok((tcp, _)) = listener.accept().await {
                tokio::spawn(serve(acceptor.clone(), tcp, uploads.clone(), status));
            }
        });
        server
    }

    fn plan(&self, installs: u64) -> Plan {
        let url = format!("{}v09/", self.operator.urls[0]);
        let task = Task {
            id: TaskId([9; 32]),
            name: "clicks".into(),
            draft: Draft::V09,
            vdaf: Vdaf::Count,
            leader_url: url.clone(),
            helper_url: url,
            time_precision_secs: 3600,
            min_batch_size: 10,
            options: Default::default(),
        };
        Plan {
            mode: Mode::Browser,
            binary: Some(SPLITSUM.into()),
            installs: Some(installs),
            rate: 1000.0,
            workers: 1,
            ..Plan::new(self.operator.clone(), self.operator.clone(), [task])
        }
    }

    fn open_connections(&self) -> usize {
        self.uploads.lock().unwrap().iter().filter(|seen| Arc::strong_count(&seen.connection) > 1).count()
    }
}

async fn serve(tls: TlsAcceptor, tcp: TcpStream, uploads: Arc<Mutex<Vec<Seen>>>, status: fn(usize) -> u16) {
    let (accepted, from, connection) = (Instant::now(), tcp.peer_addr().unwrap().ip(), Arc::new(()));
    let Ok(stream) = tls.accept(tcp).await else { return };
    let key_exchange = stream.get_ref().1.negotiated_key_exchange_group().unwrap().name();
    let answer = move |request: Request<Incoming>| {
        let (uploads, connection) = (uploads.clone(), connection.clone());
        async move {
            if request.uri().path().ends_with("/hpke_config") {
                let keys = HpkeConfig::encode_list(&[crypto::hpke::PrivateKey::generate().config(1)]);
                return Response::builder().body(Full::new(Bytes::from(keys)));
            }
            let (version, took) = (request.version(), accepted.elapsed());
            request.into_body().collect().await.unwrap();
            let mut uploads = uploads.lock().unwrap();
            uploads.push(Seen { from, key_exchange, version, took, connection });
            let status = status(uploads.len() - 1);
            let refusal = dap::Problem::new(Draft::V09, dap::ProblemType::ReportRejected, "scripted");
            let body = if status == 400 { serde_json::to_vec(&refusal).unwrap() } else { Vec::new() };
            Response::builder().status(status).body(Full::new(body.into()))
        }
    };
    _ = auto::Builder::new(TokioExecutor::new())
        .serve_connection(TokioIo::new(stream), service_fn(answer))
        .await;
}

#[tokio::test]
async fn each_report_has_a_post_quantum_connection_of_its_own_which_is_left_open() {
    for (protocol, version) in [("http/1.1", Version::HTTP_11), ("h2", Version::HTTP_2)] {
        let server = Server::start(protocol, |_| 200).await;
        let browsers_per_process = 25.try_into().unwrap();
        let plan = Plan { installs: None, rate: 200.0, browsers_per_process, ..server.plan(0) };
        let fleet = Fleet::start(plan).await.unwrap();
        eventually("several processes hold connections", async || server.open_connections() >= 100).await;
        let uploads = server.uploads.lock().unwrap().len();
        assert!(server.open_connections() >= uploads, "a browser has closed its connection");
        fleet.stop();
        let summary = fleet.finish().await.unwrap();
        eventually("the connections end with the fleet", async || server.open_connections() == 0).await;

        let uploads = server.uploads.lock().unwrap();
        assert_eq!((summary.accepted, summary.sent), (uploads.len() as u64, uploads.len() as u64));
        assert!(
            uploads.iter().all(|it| (it.key_exchange, it.version) == (NamedGroup::X25519MLKEM768, version))
        );
        assert!(uploads.iter().map(|it| it.from).collect::<BTreeSet<_>>().len() > uploads.len() / 2);
    }
}

#[tokio::test]
async fn a_browser_tries_once_and_takes_only_200_for_success() {
    let server = Server::start("http/1.1", |n| [200, 201, 400, 503][n % 4]).await;
    let summary = Fleet::run(server.plan(40)).await.unwrap();
    let truth = summary.tasks[0].whole();
    assert_eq!((truth.valid, truth.refused, truth.unknown), (10, 10, 20));
    assert_eq!((summary.resent, server.uploads.lock().unwrap().len()), (0, 40));
}

#[tokio::test]
async fn a_new_connection_takes_three_round_trips_and_keeps_the_server_waiting_for_one() {
    // At the lower rate, the later browsers come after the first has shaken hands, and so use the short client.
    let browsers = [1000.0, 10.0].map(|rate| (Mode::Browser, rate, 3.0));
    let others = [(Mode::NewConnection, 1000.0, 3.0), (Mode::Pooled, 1000.0, 1.0)];
    for (mode, rate, round_trips) in browsers.into_iter().chain(others) {
        let server = Server::start("http/1.1", |_| 200).await;
        let round_trip = Some("100ms".parse::<RoundTrip>().unwrap());
        let summary =
            Fleet::run(Plan { mode, rate, round_trip, connections: 8, ..server.plan(5) }).await.unwrap();
        // Each figure is kept to within 1%.
        let (whole_ms, above_ms) = (summary.latency.max_ms, summary.latency_above_network.max_ms);
        assert!((whole_ms - above_ms - round_trips * 100.0).abs() < whole_ms / 50.0, "{mode:?}: {summary:?}");
        let has_waited = |seen: &Seen| seen.took >= Duration::from_millis(100);
        assert!(mode == Mode::Pooled || server.uploads.lock().unwrap().iter().all(has_waited), "{mode:?}");
    }
}

#[tokio::test]
async fn a_fleet_that_runs_out_of_files_says_so_and_does_not_blame_the_server() {
    let (server, folder) = (Server::start("http/1.1", |_| 200).await, tempfile::tempdir().unwrap());
    let cramped = folder.path().join("cramped");
    // Written by another process, since a file that this one has had open for writing may still be busy.
    let script = format!("#!/bin/sh\nulimit -n 40\nexec {SPLITSUM} \"$@\"\n");
    let write = ["-c", "printf %s \"$0\" > \"$1\"", &script, cramped.to_str().unwrap()];
    assert!(std::process::Command::new("sh").args(write).status().unwrap().success());
    std::fs::set_permissions(&cramped, PermissionsExt::from_mode(0o700)).unwrap();

    let summary = Fleet::run(Plan { binary: Some(cramped), ..server.plan(100) }).await.unwrap();
    let (arrived, truth) = (server.uploads.lock().unwrap().len() as u64, summary.tasks[0].whole());
    assert_eq!((summary.sent, summary.accepted, summary.unsent), (arrived, arrived, 100 - arrived));
    assert_eq!((truth.refused, truth.unknown, summary.failures.len()), (0, 0, 0));
    assert!(summary.check_shortages().unwrap_err().to_string().contains("Too many open files"));
}

#[tokio::test]
#[ignore = "takes ten seconds or more on two cores"]
async fn browsers_with_late_reports_are_all_accepted_and_add_up_exactly() {
    let clusters = Clusters::up().await;
    let line =
        "fleet --dir . page-load-09 --mode browser --late 0.2 --invalid 0.02 --rate 1500 --installs 11000";
    let summary = succeeds(clusters.dir(), &format!("{line} --at {} --json", clusters.time.0)).await;
    let summary: Summary = serde_json::from_str(&summary).unwrap();
    let task = clusters.task("page-load-09").0;
    assert!(summary.buckets(&task).count() > 140);
    let span = summary.buckets(&task).map(|(bucket, _)| Interval::of(bucket)).reduce(Interval::spanning);
    let batch = clusters.local.collector(&task.name).unwrap().collect(span.unwrap(), PATIENCE).await;
    summary.tasks[0].whole().check(&batch.unwrap()).unwrap();
}
