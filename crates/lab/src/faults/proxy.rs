//! A proxy on loopback between one node and the others of its cluster, which can hold, lose and delay calls.

use std::{cell::RefCell, io, net::SocketAddr, pin::Pin, sync::Arc, time::Duration};

use bytes::Bytes;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt, ReadBuf},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::mpsc,
    time::{Instant, sleep_until},
};

use super::{
    net::{Caller, Network, Route},
    rig::role_of,
};

/// A node opens a connection with a magic string, its protocol version and its number.
const HELLO_BYTES: usize = 16;
/// A connection that loses its replies is first left to finish its handshake.
const HANDSHAKE: Duration = Duration::from_millis(100);
const CHUNK_BYTES: usize = 64 << 10;
const CHUNKS_IN_FLIGHT: usize = 1024;

pub(super) fn open(network: &Arc<Network>, callee: String, target: SocketAddr) -> io::Result<SocketAddr> {
    let shared = network.clone();
    network.listen(move |stream| connect(shared.clone(), stream, callee.clone(), target))
}

async fn connect(
    network: Arc<Network>,
    mut near: TcpStream,
    callee: String,
    target: SocketAddr,
) -> io::Result<()> {
    let mut hello = [0; HELLO_BYTES];
    near.read_exact(&mut hello).await?;
    let number = u32::from_le_bytes(*hello.last_chunk().expect("it is longer than a number"));
    let mut route = network.route(Caller::Numbered((role_of(&callee), number)), &callee);
    route.until(|condition| !condition.is_cut).await;
    let mut far = TcpStream::connect(target).await?;
    far.set_nodelay(true)?;
    far.write_all(&hello).await?;
    let ((from_near, to_near), (from_far, to_far)) = (near.into_split(), far.into_split());
    let (requests, replies) =
        tokio::join!(carry(&route, from_near, to_far, false), carry(&route, from_far, to_near, true));
    requests.and(replies)
}

/// Copies one direction. As with TCP, what a partition held back arrives after it.
async fn carry(
    route: &Route,
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    is_reply: bool,
) -> io::Result<()> {
    let (queue, mut chunks) = mpsc::channel::<(Instant, Bytes)>(CHUNKS_IN_FLIGHT);
    let read = async move {
        while let Some(chunk) = next_chunk(&mut from).await {
            if queue.send((Instant::now() + route.condition().delay / 2, chunk)).await.is_err() {
                break;
            }
        }
    };
    let (mut route, opened) = (route.clone(), Instant::now());
    let write = async move {
        while let Some((due, chunk)) = chunks.recv().await {
            if due > Instant::now() {
                sleep_until(due).await;
            }
            route.until(|condition| !condition.is_cut).await;
            if is_reply && route.condition().loses_replies && opened.elapsed() > HANDSHAKE {
                route.until(|condition| !condition.loses_replies).await;
                break;
            }
            to.write_all(&chunk).await?;
        }
        route.until(|condition| !condition.is_cut).await;
        to.shutdown().await
    };
    tokio::join!(read, write).1
}

/// Reads through the thread's buffer, since one for each connection takes gigabytes among a thousand nodes.
async fn next_chunk(from: &mut OwnedReadHalf) -> Option<Bytes> {
    thread_local!(static BUFFER: RefCell<Vec<u8>> = vec![0; CHUNK_BYTES].into());
    let read = std::future::poll_fn(|context| {
        BUFFER.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(buffer);
            Pin::new(&mut *from)
                .poll_read(context, &mut buffer)
                .map_ok(|()| Bytes::copy_from_slice(buffer.filled()))
        })
    });
    read.await.ok().filter(|chunk| !chunk.is_empty())
}
