//! A relay carries everyone's uploads on a few HTTP/2 connections, so none of them may hold up the others.

use std::{convert::Infallible, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{join_all, try_join_all},
    stream,
};
use http::Request;
use http_body_util::StreamBody;
use hyper::{body::Frame, client::conn::http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::sleep,
};

use super::{Clusters, task};

type Pieces = StreamBody<stream::Iter<std::vec::IntoIter<Result<Frame<Bytes>, Infallible>>>>;

/// One HTTP/2 connection to the first Leader node.
struct Relay(http2::SendRequest<Pieces>);

impl Relay {
    async fn open(clusters: &Clusters) -> Self {
        let stream = TokioIo::new(clusters.connect(clusters.leader_url(), "h2").await.unwrap());
        let (sender, driver) = http2::handshake(TokioExecutor::new(), stream).await.unwrap();
        tokio::spawn(driver);
        Self(sender)
    }

    /// Begins to send `request` at once, with each of `pieces` in frames of its own. The future gives the status.
    fn send(
        &mut self,
        request: &Request<Bytes>,
        pieces: &[Bytes],
    ) -> impl Future<Output = u16> + Unpin + use<> {
        let frames = Vec::from_iter(pieces.iter().map(|piece| Ok(Frame::data(piece.clone()))));
        let mut request = request.clone().map(|_| StreamBody::new(stream::iter(frames)));
        request.headers_mut().insert("content-length", pieces.iter().map(Bytes::len).sum::<usize>().into());
        self.0.send_request(request).map(|reply| reply.unwrap().status().as_u16()).boxed()
    }
}

/// Clusters with little memory for bodies, and a relay that is not the first client of its node.
async fn crowded() -> (Clusters, [Relay; 2]) {
    let settings = ["requests_memory_mb=4", "max_connections=40"];
    let clusters = Clusters::up(&task("sums", 18, "1h", 10), "info", &settings).await;
    let (mut first, upload) = (Relay::open(&clusters).await, clusters.upload(1).await);
    assert_eq!(first.send(&upload, &[upload.body().clone()]).await, 200);
    let second = Relay::open(&clusters).await;
    (clusters, [first, second])
}

/// As many copies of the upload's report as fit in `bytes`.
fn copies(upload: &Request<Bytes>, bytes: usize) -> [Bytes; 1] {
    [upload.body().repeat(bytes / upload.body().len()).into()]
}

#[tokio::test]
async fn long_uploads_that_pile_up_during_a_pause_are_all_stored_though_they_outnumber_the_memory() {
    let (clusters, [_first, mut relay]) = crowded().await;
    let (node, upload) = (&clusters.local.leader.nodes[0], clusters.upload(1).await);
    let body = copies(&upload, 60 << 10);
    assert_eq!(relay.send(&upload, &body).await, 200);
    node.pause().unwrap();
    let replies = Vec::from_iter((0..400).map(|_| relay.send(&upload, &body)));
    sleep(Duration::from_millis(300)).await;
    node.resume().unwrap();
    assert_eq!(join_all(replies).await, [200; 400]);
}

#[tokio::test]
async fn a_lone_upload_is_answered_ahead_of_bulk_ones_that_wait_for_memory() {
    let clusters = Clusters::up(&task("sums", 18, "1h", 10), "info", &["requests_memory_mb=4"]).await;
    let upload = clusters.upload(1).await;
    let (mut relay, body) = (Relay::open(&clusters).await, copies(&upload, 3 << 20));
    assert_eq!(relay.send(&upload, &[upload.body().clone()]).await, 200);
    // Without a majority, the first to get the memory keeps it.
    clusters.local.leader.nodes[1..].iter().for_each(|node| node.pause().unwrap());
    let bulk = Vec::from_iter((0..4).map(|_| relay.send(&upload, &body)));
    sleep(Duration::from_millis(500)).await;
    tokio::select! {
        biased;
        (status, ..) = futures::future::select_all(bulk) => panic!("it waited until a bulk upload got {status}"),
        status = relay.send(&upload, &[Bytes::from_static(b"junk")]) => assert_eq!(status, 400),
    }
}

#[tokio::test]
async fn uploads_in_small_frames_that_pile_up_during_a_pause_are_all_stored() {
    let (clusters, [_first, mut relay]) = crowded().await;
    let (node, upload) = (&clusters.local.leader.nodes[0], clusters.upload(1).await);
    let pieces = Vec::from_iter(upload.body().chunks(40).map(Bytes::copy_from_slice));
    assert_eq!(relay.send(&upload, &pieces).await, 200);
    node.pause().unwrap();
    let replies = Vec::from_iter((0..200).map(|_| relay.send(&upload, &pieces)));
    sleep(Duration::from_millis(300)).await;
    node.resume().unwrap();
    assert_eq!(join_all(replies).await, [200; 200]);
}

#[tokio::test]
async fn idle_connections_leave_a_later_one_its_wide_window() {
    const INITIAL_WINDOW_SIZE: [u8; 2] = [0, 4];
    let clusters = Clusters::up(&task("sums", 18, "1h", 10), "info", &[]).await;
    let open = async |_| {
        let mut stream = clusters.connect(clusters.leader_url(), "h2").await?;
        stream.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await.and(stream.flush().await)?;
        let mut header = [0; 9];
        stream.read_exact(&mut header).await?;
        let mut settings = vec![0; header[2].into()];
        stream.read_exact(&mut settings).await?;
        let window = settings.chunks(6).find_map(|setting| setting.strip_prefix(&INITIAL_WINDOW_SIZE));
        std::io::Result::Ok((u32::from_be_bytes(window.unwrap().try_into().unwrap()), stream))
    };
    let connections = try_join_all((0..60).map(open)).await.unwrap();
    assert!(connections.iter().all(|(window, _)| *window == 1 << 20));
}
