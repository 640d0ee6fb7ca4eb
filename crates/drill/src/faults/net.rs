//! The network between nodes, as proxies on loopback that can hold, lose and delay what they carry.

use std::{
    collections::BTreeMap,
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::Result;
use bytes::{Bytes, BytesMut};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::{mpsc, watch},
    time::{Instant, sleep, sleep_until},
};
use tokio_util::sync::CancellationToken;

use super::rig::role_of;
use crate::scenario::{Fault, Kind};

/// A node opens a connection with a magic string, its protocol version and its number.
const HELLO_BYTES: usize = 16;
/// A connection that loses its replies is first left to finish its handshake.
const HANDSHAKE: Duration = Duration::from_millis(100);
const CHUNK_BYTES: usize = 64 << 10;
const CHUNKS_IN_FLIGHT: usize = 1024;

#[derive(Default)]
pub(super) struct Network {
    faults: watch::Sender<Vec<Arc<Fault>>>,
    /// Each node's name, by its operator and its number. Until it is set, no fault applies.
    pub names: OnceLock<BTreeMap<(dap::Role, u32), String>>,
    pub closed: CancellationToken,
}

/// What the faults do to one node's calls to another.
#[derive(Clone, Copy, Default)]
pub(super) struct Condition {
    pub is_cut: bool,
    pub loses_replies: bool,
    pub delay: Duration,
}

#[derive(Clone)]
pub(super) struct Route {
    faults: watch::Receiver<Vec<Arc<Fault>>>,
    caller: Caller,
    callee: String,
}

#[derive(Clone)]
enum Caller {
    Named(String),
    /// A connection from the clusters' set-up outlives it, so its caller's name is looked up at each use.
    Numbered(Arc<Network>, (dap::Role, u32)),
}

impl Caller {
    fn name(&self) -> Option<&String> {
        match self {
            Self::Named(name) => Some(name),
            Self::Numbered(network, number) => network.names.get()?.get(number),
        }
    }
}

impl Network {
    /// Returns once the fault has ended.
    pub async fn impose(&self, fault: &Fault) -> Result<()> {
        let fault = Arc::new(fault.clone());
        self.faults.send_modify(|faults| faults.push(fault.clone()));
        sleep(fault.lasts).await;
        self.faults.send_modify(|faults| faults.retain(|other| !Arc::ptr_eq(other, &fault)));
        Ok(())
    }

    pub fn route(&self, caller: &str, callee: &str) -> Route {
        Route { faults: self.faults.subscribe(), caller: Caller::Named(caller.into()), callee: callee.into() }
    }

    /// Serves each connection to a new port, until the network is closed.
    pub fn listen<F>(&self, serve: impl Fn(TcpStream) -> F + Send + 'static) -> io::Result<SocketAddr>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.set_nonblocking(true)?;
        let (address, listener) = (listener.local_addr()?, TcpListener::from_std(listener)?);
        let closed = self.closed.clone();
        tokio::spawn(self.closed.clone().run_until_cancelled_owned(async move {
            loop {
                match listener
                    .accept()
                    .await
                    .and_then(|(stream, _)| stream.set_nodelay(true).map(|()| stream))
                {
                    Ok(stream) => _ = tokio::spawn(closed.clone().run_until_cancelled_owned(serve(stream))),
                    Err(_) => sleep(HANDSHAKE).await,
                }
            }
        }));
        Ok(address)
    }

    /// Puts a proxy between `callee` and the other nodes of its cluster.
    pub fn proxy(self: &Arc<Self>, callee: &str, target: SocketAddr) -> io::Result<SocketAddr> {
        let (network, callee) = (self.clone(), callee.to_owned());
        self.listen(move |stream| network.clone().relay(stream, callee.clone(), target))
    }

    async fn relay(
        self: Arc<Self>,
        mut near: TcpStream,
        callee: String,
        target: SocketAddr,
    ) -> io::Result<()> {
        let mut hello = [0; HELLO_BYTES];
        near.read_exact(&mut hello).await?;
        let number = u32::from_le_bytes(*hello.last_chunk().expect("it is longer than a number"));
        let caller = Caller::Numbered(self.clone(), (role_of(&callee), number));
        let mut route = Route { faults: self.faults.subscribe(), caller, callee };
        route.until(|condition| !condition.is_cut).await;
        let mut far = TcpStream::connect(target).await?;
        far.set_nodelay(true)?;
        far.write_all(&hello).await?;
        let ((from_near, to_near), (from_far, to_far)) = (near.into_split(), far.into_split());
        let (requests, replies) =
            (route.carry(from_near, to_far, false), route.carry(from_far, to_near, true));
        let (requests, replies) = tokio::join!(requests, replies);
        requests.and(replies)
    }
}

impl Route {
    pub fn condition(&self) -> Condition {
        let mut condition = Condition::default();
        let Some(caller) = self.caller.name() else { return condition };
        for fault in self.faults.borrow().iter() {
            let joins = |from: &[String], to: &[String]| from.contains(caller) && to.contains(&self.callee);
            let (outward, inward) = (joins(&fault.nodes, &fault.others), joins(&fault.others, &fault.nodes));
            match fault.kind {
                Kind::Partition => condition.is_cut |= outward || inward,
                Kind::OneWay => condition.is_cut |= outward,
                Kind::LostReplies => condition.loses_replies |= outward,
                Kind::Delay if outward || inward => condition.delay += fault.by,
                _ => {}
            }
        }
        condition
    }

    pub async fn until(&mut self, is_met: impl Fn(Condition) -> bool) {
        while !is_met(self.condition()) && self.faults.changed().await.is_ok() {}
    }

    /// Copies one direction. As with TCP, what a partition held back arrives after it.
    async fn carry(&self, mut from: OwnedReadHalf, mut to: OwnedWriteHalf, is_reply: bool) -> io::Result<()> {
        let (queue, mut chunks) = mpsc::channel::<(Instant, Bytes)>(CHUNKS_IN_FLIGHT);
        let (mut route, opened) = (self.clone(), Instant::now());
        let read = async move {
            let mut buffer = BytesMut::with_capacity(CHUNK_BYTES);
            while from.read_buf(&mut buffer).await.is_ok_and(|bytes| bytes > 0) {
                let due = Instant::now() + self.condition().delay / 2;
                if queue.send((due, buffer.split().freeze())).await.is_err() {
                    break;
                }
                if buffer.capacity() < CHUNK_BYTES / 4 {
                    buffer.reserve(CHUNK_BYTES);
                }
            }
        };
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
}
