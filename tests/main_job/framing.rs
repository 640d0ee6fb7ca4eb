//! An upload means the same however HTTP/1.1 frames it, on the node's direct path and off it.

use dap::{Media, Role};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use verify::Measurement;

use crate::{Clusters, common::address_of, eventually};

const TASK: &str = "page-load-09";

/// Sends each piece in a TLS record of its own, and returns the status of each reply up to the connection's end.
async fn statuses(clusters: &Clusters, pieces: impl IntoIterator<Item = &[u8]>) -> Vec<u16> {
    let socket = TcpStream::connect(address_of(&clusters.local.leader.url)).await.unwrap();
    let mut stream = clusters.handshake(socket, "http/1.1").await.unwrap();
    for piece in pieces {
        stream.write_all(piece).await.unwrap();
        stream.flush().await.unwrap();
    }
    let mut replies = Vec::new();
    // A refusal may end in a reset, after the reply.
    drop(stream.read_to_end(&mut replies).await);
    let replies = String::from_utf8_lossy(&replies).into_owned();
    replies.split("HTTP/1.1 ").skip(1).map(|reply| reply[..3].parse().unwrap()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn uploads_count_once_however_they_are_framed() {
    let clusters = Clusters::up().await;
    let (task, _) = clusters.task(TASK);
    let measurements = vec![Measurement::Histogram(1); 9];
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

    let expecting = upload(&format!("{last}Expect: 100-continue\r\n"), "", "");
    assert_eq!(statuses(&clusters, [&expecting[..]]).await.last(), Some(&200));

    for ambiguous in
        [format!("Content-Length: 5\r\n{last}"), last.replace(": 1", ": +1"), last.replace(": 1", ": x1")]
    {
        assert_eq!(statuses(&clusters, [&upload(&ambiguous, "", "")[..]]).await, [400], "{ambiguous}");
    }

    eventually("all are settled", async || clusters.ledger(Role::Leader, TASK).await.counts.pending == 0)
        .await;
    assert_eq!(clusters.ledger(Role::Leader, TASK).await.counts.aggregated, 6);
}
