//! A browser with a task of its own and `rustls`, which checks everything and can talk to any server.

use std::{sync::Arc, time::Instant};

use client::http::Error;
use tokio::{io::AsyncReadExt, net::TcpStream, time::timeout_at};
use tokio_util::{either::Either, task::AbortOnDropHandle};

use super::{
    UPLOAD_TIMEOUT,
    messages::{Order, Outcome},
    node::{Node, Visit},
};
use crate::fleet::endpoint::Connection;

/// Room for a TLS alert. A socket that is closed with bytes unread is reset, which a browser does not do.
const MAX_FAREWELL_BYTES: usize = 64;

/// A connection that has had its response.
enum Open {
    Socket(TcpStream),
    /// Only HTTP/2 needs more than its socket to stay open, since it has to answer pings.
    Http2(Connection, AbortOnDropHandle<Result<(), h2::Error>>),
}

/// Connects at once, uploads, answers the order, and keeps the connection until the node closes it.
pub(super) async fn browse(node: Arc<Node>, mut visit: Visit, began: Instant) {
    let mut is_connected = false;
    // Boxed, so that an idle connection does not hold the memory of its handshake.
    let uploading = Box::pin(upload(&node, &mut visit.order, &mut is_connected));
    let ended = timeout_at((began + UPLOAD_TIMEOUT).into(), uploading).await;
    let (outcome, open) = match ended {
        Ok(Ok(answered)) => answered,
        Ok(Err(outcome)) => return visit.answer(outcome),
        Err(_) => return visit.answer(Outcome::late(is_connected)),
    };
    visit.answer(outcome);
    match open {
        // All that a node can still say is that it is closing.
        Open::Socket(mut socket) => _ = socket.read(&mut [0; MAX_FAREWELL_BYTES]).await,
        Open::Http2(_connection, driver) => _ = driver.await,
    }
}

/// Returns the node's response with the connection, which is still open.
async fn upload(node: &Node, order: &mut Order, is_connected: &mut bool) -> Result<(Outcome, Open), Outcome> {
    let Order { task, body, trip, .. } = order;
    let socket = TcpStream::from_std(node.connect()?).map_err(|error| Outcome::Unsent(error.to_string()))?;
    let handshake = async {
        socket.writable().await?;
        socket.take_error()?.map_or(Ok(()), Err)?;
        node.endpoint.handshake(socket, trip).await
    };
    let handshake = handshake.await;
    node.note_handshake(handshake.as_ref().is_ok_and(|(connection, _)| connection.is_usual()));
    let (mut connection, driver) = handshake.map_err(|error| Outcome::NoConnection(error.to_string()))?;
    let driver = driver.map(AbortOnDropHandle::new);
    *is_connected = true;
    let response = node.endpoint.upload(&mut connection, *task, std::mem::take(body), trip).await;
    let response = response.map_err(|error| match error {
        Error::Broken(cause) => Outcome::Broken(cause),
        other => Outcome::Broken(other.to_string()),
    })?;
    let open = match connection {
        Connection::Two(_) => Open::Http2(connection, driver.expect("HTTP/2 has a driver")),
        // An idle connection needs none of the memory that TLS holds.
        Connection::One(connection) => Open::Socket(match connection.stream {
            Either::Left(tls) => tls.into_inner().0,
            Either::Right(socket) => socket,
        }),
    };
    Ok((Outcome::of(response), open))
}
