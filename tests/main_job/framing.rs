//! An upload means the same however HTTP/1.1 frames it.

use crypto::Measurement;
use dap::{Media, Role};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tokio_rustls::client::TlsStream;

use crate::{Clusters, common::address_of, eventually};

const TASK: &str = "page-load-09";

async fn connect(clusters: &Clusters) -> TlsStream<TcpStream> {
    let socket = TcpStream::connect(address_of(&clusters.local.leader.url)).await.unwrap();
    clusters.handshake(socket, "http/1.1").await.unwrap()
}

/// Each reply up to the connection's end, from its status on.
async fn replies(mut stream: impl AsyncRead + Unpin) -> Vec<String> {
    let mut replies = Vec::new();
    // A refusal may end in a reset, after the reply.
    drop(stream.read_to_end(&mut replies).await);
    String::from_utf8_lossy(&replies).split("HTTP/1.1 ").skip(1).map(Into::into).collect()
}

/// Sends each piece in a TLS record of its own, and returns the status of each reply.
async fn statuses(clusters: &Clusters, pieces: impl IntoIterator<Item = &[u8]>) -> Vec<u16> {
    let mut stream = connect(clusters).await;
    for piece in pieces {
        stream.write_all(piece).await.unwrap();
        stream.flush().await.unwrap();
    }
    replies(stream).await.iter().map(|reply| reply[..3].parse().unwrap()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn uploads_count_once_however_they_are_framed() {
    let clusters = Clusters::up().await;
    let (task, _) = clusters.task(TASK);
    let measurements = vec![Measurement::Histogram(1); 12];
    let mut reports = clusters.local.client(TASK).unwrap().seal(&measurements, clusters.time).await.unwrap();
    let len = reports[0].bytes.len();
    let (path, media) = (format!("/v09/tasks/{}/reports", task.id), Media::Upload.name(task.draft));
    let mut upload = |headers: &str, before: &str, after: &str| {
        let head =
            format!("PUT {path} HTTP/1.1\r\nHost: x\r\nContent-Type: {media}\r\n{headers}\r\n{before}");
        [head.as_bytes(), &reports.pop().unwrap().bytes, after.as_bytes()].concat()
    };
    let plain = format!("Content-Length: {len}\r\n");
    let last = format!("{plain}Connection: close\r\n");

    let dribbled = upload(&last, "", "");
    assert_eq!(statuses(&clusters, dribbled.chunks(7)).await, [200]);

    let pipelined = [
        upload(&plain, "", ""),
        upload(&plain, "", ""),
        upload("Transfer-Encoding: chunked\r\n", &format!("{len:x}\r\n"), "\r\n0\r\n\r\n"),
        b"GET /v09/hpke_config HTTP/1.1\r\nHost: x\r\n\r\n".into(),
        upload(&last, "", ""),
    ];
    assert_eq!(statuses(&clusters, [&pipelined.concat()[..]]).await, [200; 5]);

    // Key updates spread this one over 300 KB.
    let mut stream = connect(&clusters).await;
    for piece in upload(&last, "", "").chunks(4) {
        (0..30).for_each(|_| stream.get_mut().1.refresh_traffic_keys().unwrap());
        stream.write_all(piece).await.and(stream.flush().await).unwrap();
    }
    let answers = replies(stream).await;
    assert!(answers[0].starts_with("200") && answers[0].ends_with(" GMT\r\n\r\n"), "{answers:?}");

    let expecting = upload(&format!("{last}Expect: 100-continue\r\n"), "", "");
    assert_eq!(statuses(&clusters, [&expecting[..]]).await.last(), Some(&200));

    // A page's whole visit, from a client that closes its half as soon as it has sent it.
    let origin = "Origin: https://example.org\r\n";
    let visit = [
        format!("GET /v09/hpke_config?task_id={} HTTP/1.1\r\nHost: x\r\n\r\n", task.id).into(),
        format!("OPTIONS {path} HTTP/1.1\r\nHost: x\r\n{origin}\r\n").into(),
        upload(&format!("Content-Length: {}\r\n{origin}", len + 1), "", "x"),
        upload(&format!("{plain}{origin}"), "", ""),
    ];
    let mut stream = connect(&clusters).await;
    stream.write_all(&visit.concat()).await.and(stream.shutdown().await).unwrap();
    let answers = replies(stream).await;
    assert_eq!(Vec::from_iter(answers.iter().map(|reply| &reply[..3])), ["200", "204", "400", "200"]);
    assert!(answers.iter().all(|reply| reply.contains("access-control-allow-origin: *\r\n")), "{answers:?}");
    assert!(!answers[1].contains("content-length"));

    for ambiguous in
        [format!("Content-Length: 5\r\n{last}"), last.replace(": 1", ": +1"), last.replace(": 1", ": x1")]
    {
        assert_eq!(statuses(&clusters, [&upload(&ambiguous, "", "")[..]]).await, [400], "{ambiguous}");
    }

    eventually("all are settled", async || clusters.ledger(Role::Leader, TASK).await.counts.pending == 0)
        .await;
    assert_eq!(clusters.ledger(Role::Leader, TASK).await.counts.aggregated, 8);
}
