//! Whether a process runs at an address, as far as one attempt to connect shows.
//!
//! A firewall can reset a connection just as a machine does on which nothing listens. But resets are TCP's alone, so a node
//! also answers a *knock*: one fixed datagram to the same port. The answer proves nothing, and so only withdraws the claim
//! that nothing runs there.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::AsFd;
use std::time::Duration;

use futures::future::join_all;
use rustix::net::{RecvFlags, recv};
use tokio::net::{TcpSocket, TcpStream, UdpSocket, lookup_host};
use tokio::time::timeout;

use super::Net;
use crate::api::NodeId;

/// A knock, and its answer. They differ, so that two nodes cannot be set to answer each other, and the answer is no longer.
const KNOCK: &[u8] = b"splitsum?";
const ANSWER: &[u8] = b"splitsum!";
/// A knock that gets no answer is made this many times in all.
const KNOCKS: u32 = 3;

/// What is known of a node, from the least sign of life to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Presence {
    /// Its machine says that nothing listens at its address, or another node answers there.
    Absent,
    /// Nothing is known. A dead machine looks like this, and so does a running node that the network hides.
    Silent,
    /// It gives its ID, or holds a connection and says nothing, as a paused process does.
    Running,
}

impl Net {
    /// Looks for `node`, trusted or not, or for any node if that is `None`. Each step may take `patience`.
    pub(crate) async fn presence(&self, address: &str, node: Option<NodeId>, patience: Duration) -> Presence {
        let Ok(Ok(targets)) = timeout(patience, lookup_host(address)).await else { return Presence::Silent };
        let look = async |target| {
            let mut socket = match timeout(patience, connect(target)).await {
                Ok(Ok(Some(socket))) => socket,
                Ok(Ok(None)) if knock(target, patience).await.is_ok() => return Presence::Silent,
                Ok(Ok(None)) => return Presence::Absent,
                _ => return Presence::Silent,
            };
            match timeout(patience, self.tls.introduce(&mut socket)).await {
                Ok(Ok(id)) if node.is_some_and(|node| node != id) => Presence::Absent,
                // A proxy that cannot reach the node hangs up.
                Ok(Err(_)) => Presence::Silent,
                // Every cluster counts its nodes from one.
                Ok(Ok(id)) => match timeout(patience, self.tls.is_stranger(&mut socket, id)).await {
                    Ok(true) => Presence::Silent,
                    Ok(false) | Err(_) => Presence::Running,
                },
                Err(_) => Presence::Running,
            }
        };
        join_all(targets.map(look)).await.into_iter().max().unwrap_or(Presence::Silent)
    }
}

/// A connection, or `None` if the machine itself refuses it.
///
/// A machine refuses with a reset. A firewall usually does so with an ICMP message, which gives the same error, but which
/// Linux also leaves in the socket's queue of errors.
async fn connect(target: SocketAddr) -> io::Result<Option<TcpStream>> {
    let socket = if target.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    let kept = socket.as_fd().try_clone_to_owned()?;
    let has_icmp = || recv(&kept, &mut [0; 1], RecvFlags::ERRQUEUE | RecvFlags::DONTWAIT).is_ok();
    match socket.connect(target).await {
        Err(error) if error.kind() == io::ErrorKind::ConnectionRefused && !has_icmp() => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Succeeds if a node at `target` answers within `patience`.
async fn knock(target: SocketAddr, patience: Duration) -> io::Result<()> {
    let any: IpAddr =
        if target.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0)).await?;
    socket.connect(target).await?;
    let mut heard = [0; ANSWER.len() + 1];
    for _ in 0..KNOCKS {
        socket.send(KNOCK).await?;
        if let Ok(length) = timeout(patience / KNOCKS, socket.recv(&mut heard)).await
            && heard[..length?] == *ANSWER
        {
            return Ok(());
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}

/// Answers knocks at `address` until it is dropped. A node that cannot do so works all the same.
pub(crate) async fn answer_knocks(address: SocketAddr) {
    let socket = match UdpSocket::bind(address).await {
        Ok(socket) => socket,
        Err(error) => return tracing::warn!(%error, "cannot listen for `recover` on UDP port {address}"),
    };
    let mut heard = [0; KNOCK.len() + 1];
    while let Ok((length, from)) = socket.recv_from(&mut heard).await {
        if heard[..length] == *KNOCK {
            _ = socket.send_to(ANSWER, from).await;
        }
    }
}
