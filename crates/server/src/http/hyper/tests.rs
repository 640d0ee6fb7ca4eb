use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::{body::Frame, client::conn::http2};
use hyper_util::rt::TokioExecutor;
use tokio::time::sleep;

use super::*;
use crate::http::admission::{Acceptor, Next, tests::table};

/// Sends the start of a body, or all of it, on a port that is short of memory, to a handler that gets to run only
/// long after the connection's patience has run out. Returns whether it was answered.
async fn is_answered_by_a_slow_node(is_whole: bool) -> bool {
    let table = table(8, 1 << 20);
    let (client, socket) = tokio::io::duplex(1 << 16);
    let Next::Admitted((), permit) = Acceptor::new(table.clone()).next(Instant::now(), || Ok(())) else {
        panic!("the table is empty")
    };
    let handler = async |request: Request<RequestBody>| {
        sleep(Duration::from_millis(2400)).await;
        Response::new(request.into_body().collect().await.map(|body| body.to_bytes()).unwrap_or_default())
    };
    let server = Server::new(None, table.limits(), Arc::default());
    let activity = Activity::new(permit, 900 << 10, Some(NARROW_WINDOW_BYTES as usize));
    tokio::spawn(async move {
        server.serve_http(socket, handler, activity, None, &CancellationToken::new()).await
    });
    tokio::spawn(async move {
        loop {
            // Asking makes the table look for connections to evict.
            table.is_short_of_memory();
            sleep(Duration::from_millis(10)).await;
        }
    });

    let (mut sender, driver) = http2::handshake(TokioExecutor::new(), TokioIo::new(client)).await.unwrap();
    tokio::spawn(driver);
    let start = stream::iter([Ok::<_, Infallible>(Frame::data(Bytes::from_static(b"report")))]);
    let rest = if is_whole { stream::empty().left_stream() } else { stream::pending().right_stream() };
    let request = Request::post("https://leader/").body(StreamBody::new(start.chain(rest))).unwrap();
    let reply = timeout(Duration::from_secs(20), sender.send_request(request)).await;
    reply.expect("the connection is neither answered nor evicted").is_ok()
}

#[tokio::test]
async fn a_request_that_has_arrived_is_not_evicted_for_the_node_s_own_delay() {
    assert!(is_answered_by_a_slow_node(true).await);
}

#[tokio::test]
async fn a_request_that_has_stalled_is_evicted_once_the_node_has_caught_up() {
    assert!(!is_answered_by_a_slow_node(false).await);
}
