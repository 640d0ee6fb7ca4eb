//! The bytes that some processes have sent to each other over TCP, from the kernel's count for each socket.
//!
//! The loopback interface's own count would include every other program on the machine. The layouts below are
//! those of `linux/inet_diag.h` and `linux/tcp.h`.

use std::{
    collections::{HashMap, HashSet},
    fs::File,
    io::{Read, Write},
};

use anyhow::{Context, bail};
use nix::sys::socket::{AddressFamily, SockFlag, SockProtocol, SockType, socket};
use procfs::process::{FDTarget, Process};

/// Netlink's kinds of message.
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const DONE: u16 = 3;
/// The flags of a request for a whole list.
const REQUEST_A_DUMP: u16 = 0x301;
/// The attribute that holds a `tcp_info`, and where in that `tcpi_bytes_received` lies.
const INFO: u16 = 2;
const BYTES_RECEIVED_AT: usize = 128;
/// The sizes of `nlmsghdr`, `inet_diag_req_v2` and `inet_diag_msg`.
const HEADER_BYTES: usize = 16;
const REQUEST_BYTES: usize = 56;
const SOCKET_BYTES: usize = 72;

/// What each socket has received, by its inode.
pub(super) struct Carried(HashMap<u64, u64>);

/// One end of an established connection.
struct Socket {
    inode: u64,
    /// Its own address and port, and those of the other end.
    ends: [([u8; 4], [u8; 2]); 2],
    received: u64,
}

impl Carried {
    /// Reads the IPv4 connections that have both ends in these processes.
    pub(super) fn between(pids: impl Iterator<Item = u32>) -> anyhow::Result<Self> {
        let mut inodes = HashSet::new();
        for pid in pids {
            for file in Process::new(pid.try_into()?)?.fd()?.flatten() {
                if let FDTarget::Socket(inode) = file.target {
                    inodes.insert(inode);
                }
            }
        }
        let mut sockets = established()?;
        sockets.retain(|socket| inodes.contains(&socket.inode));
        let own: HashSet<_> = sockets.iter().map(|socket| socket.ends).collect();
        sockets.retain(|socket| own.contains(&[socket.ends[1], socket.ends[0]]));
        Ok(Self(sockets.into_iter().map(|socket| (socket.inode, socket.received)).collect()))
    }

    /// The bytes since `earlier`, on the connections that are still open.
    pub(super) fn since(&self, earlier: &Self) -> u64 {
        self.0.iter().map(|(inode, now)| now.saturating_sub(*earlier.0.get(inode).unwrap_or(&0))).sum()
    }
}

/// Asks the kernel for all of this machine's established IPv4 connections.
fn established() -> anyhow::Result<Vec<Socket>> {
    let flags = SockFlag::SOCK_CLOEXEC;
    let mut kernel =
        File::from(socket(AddressFamily::Netlink, SockType::Datagram, flags, SockProtocol::NetlinkSockDiag)?);
    let mut request = Vec::from(((HEADER_BYTES + REQUEST_BYTES) as u32).to_ne_bytes());
    request.extend([SOCK_DIAG_BY_FAMILY, REQUEST_A_DUMP].map(u16::to_ne_bytes).as_flattened());
    request.resize(HEADER_BYTES, 0);
    request.extend([AddressFamily::Inet as u8, SockProtocol::Tcp as u8, 1 << (INFO - 1), 0]);
    // The set of states, in which "established" is bit 1.
    request.extend(2_u32.to_ne_bytes());
    request.resize(HEADER_BYTES + REQUEST_BYTES, 0);
    kernel.write_all(&request)?;

    let (mut sockets, mut buffer) = (Vec::new(), vec![0; 64 << 10]);
    loop {
        let length = kernel.read(&mut buffer)?;
        let mut rest = &buffer[..length];
        while !rest.is_empty() {
            let length = (u32::from_ne_bytes(field(rest, 0)?) as usize).max(HEADER_BYTES);
            match u16::from_ne_bytes(field(rest, 4)?) {
                SOCK_DIAG_BY_FAMILY => {
                    sockets.push(parse(rest.get(HEADER_BYTES..length).unwrap_or_default())?)
                }
                DONE => return Ok(sockets),
                _ => bail!("the kernel does not list its sockets"),
            }
            rest = rest.get(length.next_multiple_of(4)..).unwrap_or_default();
        }
    }
}

/// Reads an `inet_diag_msg` and its attributes.
fn parse(message: &[u8]) -> anyhow::Result<Socket> {
    let mut at = SOCKET_BYTES;
    while u16::from_ne_bytes(field(message, at + 2)?) != INFO {
        at += usize::from(u16::from_ne_bytes(field(message, at)?)).max(4).next_multiple_of(4);
    }
    Ok(Socket {
        inode: u32::from_ne_bytes(field(message, 68)?).into(),
        ends: [(field(message, 8)?, field(message, 4)?), (field(message, 24)?, field(message, 6)?)],
        received: u64::from_ne_bytes(field(message, at + 4 + BYTES_RECEIVED_AT)?),
    })
}

fn field<const N: usize>(bytes: &[u8], at: usize) -> anyhow::Result<[u8; N]> {
    bytes.get(at..).and_then(<[u8]>::first_chunk).copied().context("the kernel's reply is too short")
}

#[cfg(test)]
mod tests {
    use std::{
        net::{TcpListener, TcpStream},
        os::fd::{AsRawFd, OwnedFd},
        process::{Command, Stdio},
    };

    use super::*;

    #[test]
    fn only_bytes_between_the_named_processes_count() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let connect =
            || (TcpStream::connect(listener.local_addr().unwrap()).unwrap(), listener.accept().unwrap().0);
        let [mut inside, mut half_outside] = [connect(), connect()];
        let inode = |socket: &TcpStream| match Process::myself()
            .unwrap()
            .fd_from_fd(socket.as_raw_fd())
            .unwrap()
            .target
        {
            FDTarget::Socket(inode) => inode,
            _ => unreachable!(),
        };
        let share = |socket: &TcpStream| Stdio::from(OwnedFd::from(socket.try_clone().unwrap()));
        let mut holder = Command::new("sleep");
        holder.arg("60").stdin(share(&inside.0)).stdout(share(&inside.1)).stderr(share(&half_outside.1));
        let mut holder = holder.spawn().unwrap();
        let read = || Carried::between([holder.id()].into_iter()).unwrap();

        let before = read();
        for (from, to) in [&mut inside, &mut half_outside] {
            from.write_all(&[0; 1000]).unwrap();
            to.read_exact(&mut [0; 1000]).unwrap();
        }
        let after = read();
        holder.kill().and_then(|()| holder.wait()).unwrap();
        assert_eq!((after.since(&before), after.0[&inode(&inside.1)]), (1000, 1000));
    }
}
