//! What proxies and balancers do to a node loses no upload, or is seen.

use std::time::Duration;

use bytes::Bytes;
use dap::Role;
use futures::future::try_join_all;
use http::{HeaderValue, Method, Request};
use http_body_util::Full;
use hyper::client::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustls::CipherSuite::{TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    time::sleep,
};

use super::{
    SPLITSUM,
    connections::Kept,
    dial, eventually, get,
    limits::{clusters, upload_head},
    metric,
};

/// Reads one HTTP/1.1 reply, and returns its head.
async fn reply(stream: &mut (impl AsyncRead + Unpin)) -> String {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(stream.read_u8().await.unwrap().into());
    }
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    stream.read_exact(&mut vec![0; length.unwrap_or(0)]).await.unwrap();
    head
}

#[tokio::test]
async fn a_large_upload_that_is_refused_unread_gets_its_reply_and_keeps_its_connection() {
    let clusters = clusters().await;
    let known = clusters.local.tasks[0].id.to_string();
    let mut stream = clusters.connect(clusters.leader_url(), "http/1.1").await.unwrap();
    for (task, bytes, status) in [("A".repeat(43), 313_000, 400), (known.clone(), 5 << 20, 413)] {
        let request = upload_head(&clusters, bytes).replace(&known, &task) + &"x".repeat(bytes);
        for _ in 0..3 {
            stream.write_all(request.as_bytes()).await.and(stream.flush().await).unwrap();
            assert!(reply(&mut stream).await.starts_with(&format!("HTTP/1.1 {status} ")));
        }
    }
}

#[tokio::test]
async fn streams_that_are_cancelled_while_the_node_is_paused_cost_the_others_nothing() {
    let clusters = clusters().await;
    let (node, upload) = (&clusters.local.leader.nodes[0], clusters.upload(1).await);
    let stream = TokioIo::new(clusters.connect(&node.url, "h2").await.unwrap());
    let (mut sender, driver) = http2::handshake(TokioExecutor::new(), stream).await.unwrap();
    tokio::spawn(driver);
    let mut send = || sender.send_request(upload.clone().map(Full::new));
    assert_eq!(send().await.unwrap().status(), 200);
    node.pause().unwrap();
    let mut replies = Vec::from_iter((0..60).map(|_| send()));
    sleep(Duration::from_millis(150)).await;
    replies.truncate(35);
    sleep(Duration::from_millis(150)).await;
    node.resume().unwrap();
    assert!(try_join_all(replies).await.unwrap().iter().all(|reply| reply.status() == 200));
}

#[tokio::test]
async fn a_whole_upload_is_stored_though_its_client_has_gone() {
    let clusters = clusters().await;
    for round in 0..10 {
        let report = clusters.upload(1).await.into_body();
        let head = upload_head(&clusters, 0).replace("content-length: 0", "transfer-encoding: chunked");
        let request =
            [format!("{head}{:x}\r\n", report.len()).as_bytes(), &report, b"\r\n0\r\n\r\n"].concat();
        let mut stream = clusters.connect(clusters.leader_url(), "http/1.1").await.unwrap();
        stream.write_all(&request).await.and(stream.flush().await).unwrap();
        // Half of them say so in TLS, and wait for the reply.
        if round % 2 == 0 {
            stream.shutdown().await.unwrap();
            assert!(reply(&mut stream).await.starts_with("HTTP/1.1 200 "));
        }
    }
    let stored = async || metric(&clusters.local, Role::Leader, "reports_stored_total").await == 10;
    eventually("all are stored", stored).await;
}

#[tokio::test]
async fn handshakes_that_keep_failing_raise_an_alarm_that_names_the_cause() {
    let clusters = clusters().await;
    let proxy_header = b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0c\x7f\0\0\x01\x7f\0\0\x01\x30\x39\x01\xbb".to_vec();
    let config =
        rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap();
    let config = config.with_root_certificates(rustls::RootCertStore::empty()).with_no_client_auth();
    let mut client = rustls::ClientConnection::new(config.into(), "leader.x443".try_into().unwrap()).unwrap();
    let mut hello = Vec::new();
    client.write_tls(&mut hello).unwrap();
    let name = hello.windows(5).position(|bytes| bytes == b".x443").unwrap();
    hello[name..][..5].copy_from_slice(b":8443");

    let cases = [(proxy_header, "PROXY protocol"), (hello, "without a port")];
    for (node, (start, cause)) in clusters.local.leader.nodes.iter().zip(cases) {
        for _ in 0..10 {
            let mut socket = dial(&node.url).await.unwrap();
            socket.write_all(&start).await.unwrap();
            _ = socket.read_to_end(&mut Vec::new()).await;
        }
        eventually(cause, async || clusters.status().await["problems"].to_string().contains(cause)).await;
    }
}

#[tokio::test]
async fn a_page_may_add_any_header_but_no_credential() {
    let clusters = clusters().await;
    let mut stream = clusters.connect(clusters.leader_url(), "http/1.1").await.unwrap();
    let preflight = format!(
        "OPTIONS /v18/tasks/{}/reports HTTP/1.1\r\nhost: leader\r\norigin: https://example.org\r\n\
         access-control-request-headers: content-type,traceparent\r\n\r\n",
        clusters.local.tasks[0].id
    );
    stream.write_all(preflight.as_bytes()).await.and(stream.flush().await).unwrap();
    let head = reply(&mut stream).await;
    assert!(head.contains("access-control-allow-headers: content-type, *\r\n"), "{head}");
    assert!(!head.contains("allow-credentials"), "{head}");
}

#[tokio::test]
async fn the_stock_front_end_and_the_usual_one_answer_alike() {
    let clusters = clusters().await;
    let [usual, stock, _] = &clusters.local.leader.nodes[..] else { unreachable!() };
    stock.stop().await.unwrap();
    let mut config: toml::Table = std::fs::read_to_string(&stock.config).unwrap().parse().unwrap();
    config["settings"].as_table_mut().unwrap().insert("stock_front_end".into(), true.into());
    std::fs::write(&stock.config, config.to_string()).unwrap();
    stock.start(SPLITSUM.as_ref()).await.unwrap();
    clusters.local.ready().await.unwrap();
    // The libraries' own order of suites shows that theirs are in use.
    for (node, suite) in [(usual, TLS13_AES_128_GCM_SHA256), (stock, TLS13_AES_256_GCM_SHA384)] {
        let stream = clusters.connect(&node.url, "h2").await.unwrap();
        assert_eq!(stream.get_ref().1.negotiated_cipher_suite().unwrap().suite(), suite);
    }

    let upload = clusters.upload(1).await;
    let altered = |alter: &dyn Fn(&mut Request<Bytes>)| {
        let mut request = upload.clone();
        alter(&mut request);
        request
    };
    let with_header = |name: &'static str, value| {
        altered(&|request| drop(request.headers_mut().insert(name, HeaderValue::from_static(value))))
    };
    let unknown_task = format!("/v18/tasks/{}/reports", "A".repeat(43));
    let cases = [
        (200, upload.clone()),
        (200, clusters.upload(3).await),
        (200, clusters.upload(100).await),
        (200, with_header("origin", "https://example.org")),
        (415, with_header("content-type", "text/plain")),
        (415, with_header("content-encoding", "gzip")),
        (200, with_header("content-encoding", "identity")),
        (400, altered(&|request| request.body_mut().truncate(100))),
        (400, altered(&|request| *request.uri_mut() = unknown_task.parse().unwrap())),
        (405, altered(&|request| *request.method_mut() = Method::PUT)),
        (204, Request::options(upload.uri()).body(Bytes::new()).unwrap()),
        (200, get("/v18/hpke_config")),
        (404, get("/")),
    ];
    for (status, request) in cases {
        let mut replies = Vec::new();
        for (node, protocol) in [(stock, "http/1.1"), (usual, "http/1.1"), (stock, "h2"), (usual, "h2")] {
            let mut request = request.clone();
            *request.uri_mut() = format!("{}{}", node.url, &request.uri().path()[1..]).parse().unwrap();
            let mut connection = Kept::open(&clusters, &node.url, protocol).await.unwrap();
            let (mut head, body) = connection.exchange(request).await.unwrap().into_parts();
            assert!(head.headers.remove("date").is_some());
            assert!(head.headers.remove("content-length").is_none_or(|len| len == body.len().to_string()));
            replies.push((head.status, head.headers, body));
        }
        assert!(replies.iter().all(|reply| reply.0 == status && *reply == replies[0]), "{replies:#?}");
    }
}

#[tokio::test]
async fn only_a_browser_s_own_upload_has_its_connection_closed_with_the_reply() {
    let clusters = clusters().await;
    let report = clusters.upload(1).await.into_body();
    for (protocols, headers, is_closed) in [
        ("h2,http/1.1", "sec-fetch-site: none", true),
        ("h2,http/1.1", "sec-fetch-site: cross-site", false),
        ("h2,http/1.1", "sec-fetch-site: none\r\nX-Forwarded-Proto: https", false),
        ("http/1.1", "sec-fetch-site: none", false),
    ] {
        let head = upload_head(&clusters, report.len()).replace("host:", &format!("{headers}\r\nhost:"));
        let mut stream = clusters.connect(clusters.leader_url(), protocols).await.unwrap();
        stream.write_all(&[head.as_bytes(), &report].concat()).await.and(stream.flush().await).unwrap();
        let head = reply(&mut stream).await;
        assert!(
            head.starts_with("HTTP/1.1 200 ") && head.contains("connection: close") == is_closed,
            "{head}"
        );
        if is_closed {
            assert_eq!(stream.read(&mut [0]).await.unwrap(), 0);
        }
    }
}

#[tokio::test]
async fn a_browser_that_says_goodbye_behind_its_upload_gets_its_reply_and_a_stopping_node_says_goodbye() {
    let clusters = clusters().await;
    let report = clusters.upload(1).await.into_body();
    let head = upload_head(&clusters, report.len()).replace("host:", "sec-fetch-site: none\r\nhost:");
    let mut browser = clusters.connect(clusters.leader_url(), "h2,http/1.1").await.unwrap();
    let mut idle = clusters.connect(clusters.leader_url(), "http/1.1").await.unwrap();
    // The upload cannot be stored, so the alert arrives while the node owes its reply.
    let followers = &clusters.local.leader.nodes[1..];
    followers.iter().for_each(|node| node.pause().unwrap());
    browser.write_all(&[head.as_bytes(), &report].concat()).await.and(browser.flush().await).unwrap();
    sleep(Duration::from_millis(100)).await;
    browser.get_mut().1.send_close_notify();
    browser.flush().await.unwrap();
    followers.iter().for_each(|node| node.resume().unwrap());
    assert!(reply(&mut browser).await.starts_with("HTTP/1.1 200 "));

    clusters.local.leader.nodes[0].stop().await.unwrap();
    // Without the alert, this is an error.
    assert_eq!(idle.read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
async fn a_sender_that_does_not_wait_for_continue_gets_its_refusal() {
    let clusters = clusters().await;
    let head = upload_head(&clusters, 20 << 20).replace("host:", "expect: 100-continue\r\nhost:");
    let mut stream = clusters.connect(clusters.leader_url(), "http/1.1").await.unwrap();
    stream
        .write_all(&[head.as_bytes(), &vec![0; 20 << 20]].concat())
        .await
        .and(stream.flush().await)
        .unwrap();
    assert!(reply(&mut stream).await.starts_with("HTTP/1.1 413 "));
}
