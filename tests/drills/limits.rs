//! The limits on connections, headers, bodies and slow clients.

use std::time::Duration;

use client::Measurement;
use futures::future::join_all;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::{Clusters, PATIENCE, dial, get, task};

pub const MAX_CONNECTIONS: usize = 40;

pub async fn clusters() -> Clusters {
    Clusters::up(&task("sums", 18, "1h", 10), "info", &[&format!("max_connections={MAX_CONNECTIONS}")]).await
}

/// The head of an upload whose body has this length.
pub fn upload_head(clusters: &Clusters, length: usize) -> String {
    format!(
        "POST /v18/tasks/{}/reports HTTP/1.1\r\nhost: leader\r\ncontent-type: {}\r\ncontent-length: {length}\r\n\r\n",
        clusters.local.tasks[0].id,
        dap::Media::Upload.name(dap::Draft::V18)
    )
}

/// Sends `start`, then a byte a second, and returns the status line. It is empty if the node just hangs up.
async fn trickle(stream: impl AsyncRead + AsyncWrite, start: &[u8]) -> String {
    let (mut reader, mut writer) = tokio::io::split(stream);
    let write = async {
        let mut next = start;
        while writer.write_all(next).await.and(writer.flush().await).is_ok() {
            tokio::time::sleep(Duration::from_secs(1)).await;
            next = b"x";
        }
        std::future::pending().await
    };
    let mut reply = [0; "HTTP/1.1 200".len()];
    tokio::select! {
        read = reader.read_exact(&mut reply) => read.map_or(String::new(), |_| String::from_utf8_lossy(&reply).into()),
        never = write => never,
        () = tokio::time::sleep(PATIENCE) => panic!("the node keeps a client that never finishes"),
    }
}

#[tokio::test]
async fn headers_and_bodies_past_their_limits_are_refused() {
    let clusters = clusters().await;
    let url = &clusters.local.leader.nodes[0].url;
    let connect = async || clusters.connect(url, "http/1.1").await;

    for (protocol, bytes) in [("http/1.1", 200 << 10), ("h2", 20 << 10)] {
        let mut request = get(&format!("{url}v18/hpke_config"));
        request.headers_mut().insert("cookie", "x".repeat(bytes).parse().unwrap());
        // A node that hangs up on the rest of the request can take its own reply with it.
        let status = clusters.send(protocol, request).await.map(|response| response.status().as_u16());
        assert!(matches!(status, Ok(431) | Err(_)), "{protocol}: {status:?}");
    }
    let many = format!("GET /v18/hpke_config HTTP/1.1\r\n{}\r\n", "a: b\r\n".repeat(101));
    assert_eq!(trickle(connect().await.unwrap(), many.as_bytes()).await, "HTTP/1.1 431");
    let oversized = upload_head(&clusters, (4 << 20) + 1);
    assert_eq!(trickle(connect().await.unwrap(), oversized.as_bytes()).await, "HTTP/1.1 413");
    assert!(clusters.serves_keys(url).await);
}

#[tokio::test]
#[ignore = "it waits over a minute for the node's timers"]
async fn slow_clients_are_cut_off_while_others_are_served() {
    let clusters = clusters().await;
    let url = &clusters.local.leader.nodes[0].url;
    let connect = async || clusters.connect(url, "http/1.1").await.unwrap();
    // The start of a TLS record of 4,096 bytes.
    let handshake = trickle(dial(url).await.unwrap(), &[0x16, 3, 1, 0x10, 0, 1, 0, 0x0f, 0xfc]);
    let headers = trickle(connect().await, b"GET /v18/hpke_config HTTP/1.1\r\ncookie: ");
    let head = upload_head(&clusters, 4096);
    let body = trickle(connect().await, head.as_bytes());
    let upload = async {
        clusters
            .local
            .client("sums")?
            .upload(&Measurement::SumVec(vec![1; 16]))
            .await
            .map_err(anyhow::Error::from)
    };

    let (handshake, headers, body, upload) = tokio::join!(handshake, headers, body, upload);
    assert_eq!([handshake, headers, body], ["", "", "HTTP/1.1 408"]);
    upload.unwrap();
}

#[tokio::test]
async fn stalled_bodies_do_not_keep_bulk_uploads_out() {
    let clusters = clusters().await;
    let url = &clusters.local.leader.nodes[0].url;
    // Together they announce twice the node's memory for bodies, and send a hundredth of it.
    let start = upload_head(&clusters, 4 << 20) + &"x".repeat(20 << 10);
    let stall = async |_| {
        let mut stream = clusters.connect(url, "http/1.1").await.unwrap();
        stream.write_all(start.as_bytes()).await.and(stream.flush().await).unwrap();
        stream
    };
    let _stalled = join_all((0..32).map(stall)).await;

    let client = clusters.local.client("sums").unwrap();
    let reports = client.seal(&vec![Measurement::SumVec(vec![1; 16]); 100], client::now()).await.unwrap();
    for _ in 0..20 {
        let upload = client::upload::head(dap::Draft::V18)
            .uri(format!("{url}v18/{}", client::upload::resource(client.task())));
        let response =
            clusters.send("http/1.1", upload.body(client::upload::join(&reports)).unwrap()).await.unwrap();
        assert_eq!(response.status(), 200, "{:?}", response.body());
    }
}

#[tokio::test]
async fn a_client_that_does_not_read_is_not_read_from_and_loses_no_reply() {
    let clusters = clusters().await;
    let url = &clusters.local.leader.nodes[0].url;
    let (mut reader, mut writer) = tokio::io::split(clusters.connect(url, "http/1.1").await.unwrap());
    let request = format!("GET /v18/hpke_config HTTP/1.1\r\ncookie: {}\r\n\r\n", "x".repeat(2000));
    let (mut begun, mut rest) = (1, request.as_bytes());
    while let Ok(written) = tokio::time::timeout(Duration::from_secs(2), writer.write_buf(&mut rest)).await {
        written.unwrap();
        if rest.is_empty() {
            (begun, rest) = (begun + 1, request.as_bytes());
        }
        assert!(begun < 1_000_000, "the node reads on, so it is keeping the replies");
    }
    assert!(clusters.serves_keys(url).await);

    let mut replies = Vec::new();
    let finish = async { writer.write_all(rest).await.and(writer.shutdown().await).unwrap() };
    drop(tokio::join!(finish, reader.read_to_end(&mut replies)));
    assert_eq!(String::from_utf8_lossy(&replies).matches("HTTP/1.1 200 ").count(), begun);
}
