//! TCP proxies on loopback, one in front of each node, which can hold, lose and delay the calls from its
//! cluster.
//!
//! The proxies run in child processes, called *relays*: a proxy takes two files for each connection, and one
//! process may not open enough for a thousand nodes. A relay takes orders on standard input, one line of JSON
//! each, and ends when that closes.

use std::{
    cell::RefCell,
    io::{self, BufRead, BufReader, Write},
    net::SocketAddr,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    pin::Pin,
    process::{Child, ChildStdin, ChildStdout, Command, Stdio},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWriteExt, ReadBuf},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::mpsc,
    time::{Instant, sleep_until},
};

use super::net::{Account, Caller, Change, Network, Route};
use crate::local::role_of;

/// The length of the greeting with which a node opens a connection: a magic string, its protocol version and
/// its number.
const HELLO_BYTES: usize = 16;
/// How long a new connection keeps its replies while they are being lost, so that its handshake can finish.
const HANDSHAKE: Duration = Duration::from_millis(100);
/// The most that is read from a socket at once.
const CHUNK_BYTES: usize = 64 << 10;
/// How many chunks a proxy holds in one direction before it stops reading.
const CHUNKS_IN_FLIGHT: usize = 1024;
/// How many proxies share one process, and so one limit on open files.
const PROXIES_PER_RELAY: usize = 128;

fn open(network: &Arc<Network>, callee: String, target: SocketAddr) -> io::Result<SocketAddr> {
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
    let mut far = TcpStream::connect(target).await.inspect_err(|error| network.note_if_own(error))?;
    far.set_nodelay(true)?;
    far.write_all(&hello).await?;
    let (from_near, to_near) = near.into_split();
    let (from_far, to_far) = far.into_split();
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
    let mut route = route.clone();
    let opened = Instant::now();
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
    let ((), written) = tokio::join!(read, write);
    written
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

/// What the drill tells a relay.
#[derive(Serialize, Deserialize)]
enum Order {
    /// Answered with a line that holds the proxy's address.
    Open {
        callee: String,
        target: SocketAddr,
    },
    Apply(Change),
    /// Answered with a line that holds an [`Account`].
    Account,
}

/// Runs a relay until its standard input closes. This is the hidden command `splitsum drill relay`.
pub async fn serve_relay() -> Result<()> {
    crate::system::raise_file_limit()?;
    let network = Arc::<Network>::default();
    let mut lines = tokio::io::BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        match serde_json::from_str(&line)? {
            Order::Open { callee, target } => println!("{}", open(&network, callee, target)?),
            Order::Apply(change) => network.apply(change),
            Order::Account => println!("{}", serde_json::to_string(&network.account())?),
        }
    }
    Ok(())
}

/// The relays of one drill, which are started as proxies are needed. Dropping this ends them.
pub(super) struct Relays {
    binary: PathBuf,
    threads_each: usize,
    running: Mutex<Vec<Relay>>,
}

struct Relay {
    process: Child,
    orders: ChildStdin,
    answers: BufReader<ChildStdout>,
    proxies: usize,
}

impl Relays {
    pub(super) fn new(binary: &Path, nodes: usize) -> Self {
        let threads_each =
            aggregator::Settings::default().cores().div_ceil(nodes.div_ceil(PROXIES_PER_RELAY));
        Self { binary: binary.into(), threads_each, running: Mutex::default() }
    }

    /// Puts a proxy between `callee` and the other nodes of its cluster. It knows only of later changes.
    pub(super) fn proxy(&self, callee: &str, target: SocketAddr) -> Result<SocketAddr> {
        let mut running = self.running.lock();
        if running.last().is_none_or(|relay| relay.proxies == PROXIES_PER_RELAY) {
            running.push(self.start().context("cannot start a relay")?);
        }
        let relay = running.last_mut().expect("one was started");
        let answer = relay.ask(&Order::Open { callee: callee.into(), target })?;
        relay.proxies += 1;
        answer.trim().parse().context("a relay did not open a proxy")
    }

    pub(super) fn apply(&self, change: Change) -> Result<()> {
        let order = Order::Apply(change);
        self.running.lock().iter_mut().try_for_each(|relay| relay.send(&order))
    }

    pub(super) fn accounts(&self) -> Result<Vec<Account>> {
        self.running
            .lock()
            .iter_mut()
            .map(|relay| Ok(serde_json::from_str(&relay.ask(&Order::Account)?)?))
            .collect()
    }

    fn start(&self) -> Result<Relay> {
        let mut process = Command::new(&self.binary)
            .args(["drill", "relay"])
            .env("TOKIO_WORKER_THREADS", self.threads_each.to_string())
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .process_group(0)
            .spawn()?;
        let (orders, answers) = process.stdin.take().zip(process.stdout.take()).expect("both are piped");
        Ok(Relay { process, orders, answers: BufReader::new(answers), proxies: 0 })
    }
}

impl Relay {
    fn ask(&mut self, order: &Order) -> Result<String> {
        let mut answer = String::new();
        self.send(order)?;
        self.answers.read_line(&mut answer)?;
        Ok(answer)
    }

    fn send(&mut self, order: &Order) -> Result<()> {
        self.orders.write_all((serde_json::to_string(order)? + "\n").as_bytes()).context("a relay has ended")
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}
