//! The processes that run a drill's proxies. A proxy takes two files for each connection, and one process may
//! not open enough for a thousand nodes.
//!
//! A relay takes orders on standard input, one line of JSON each, and ends when that closes.

use std::{
    io::{BufRead, BufReader, Write},
    net::SocketAddr,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, ChildStdin, ChildStdout, Command, Stdio},
    sync::Arc,
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncBufReadExt;

use super::{
    net::{Change, Network},
    proxy,
};

const PROXIES_A_RELAY: usize = 128;

#[derive(Serialize, Deserialize)]
enum Order {
    /// Answered with a line that holds the proxy's address.
    Open {
        callee: String,
        target: SocketAddr,
    },
    Apply(Change),
}

/// What `splitsum drill relay` does.
pub async fn serve_relay() -> Result<()> {
    crate::fleet::raise_file_limit()?;
    let (network, mut lines) =
        (Arc::<Network>::default(), tokio::io::BufReader::new(tokio::io::stdin()).lines());
    while let Some(line) = lines.next_line().await? {
        match serde_json::from_str(&line)? {
            Order::Open { callee, target } => println!("{}", proxy::open(&network, callee, target)?),
            Order::Apply(change) => network.apply(change),
        }
    }
    Ok(())
}

/// Dropping it ends them.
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
    pub fn new(binary: &Path, nodes: usize) -> Self {
        let threads_each = aggregator::Settings::default().cores().div_ceil(nodes.div_ceil(PROXIES_A_RELAY));
        Self { binary: binary.into(), threads_each, running: Mutex::default() }
    }

    /// Puts a proxy between `callee` and the other nodes of its cluster. It knows only of later changes.
    pub fn proxy(&self, callee: &str, target: SocketAddr) -> Result<SocketAddr> {
        let mut running = self.running.lock();
        if running.last().is_none_or(|relay| relay.proxies == PROXIES_A_RELAY) {
            running.push(self.start().context("cannot start a relay")?);
        }
        let (relay, mut answer) = (running.last_mut().expect("one was started"), String::new());
        relay.send(&Order::Open { callee: callee.into(), target })?;
        relay.answers.read_line(&mut answer)?;
        relay.proxies += 1;
        answer.trim().parse().context("a relay did not open a proxy")
    }

    pub fn apply(&self, change: Change) -> Result<()> {
        let order = Order::Apply(change);
        self.running.lock().iter_mut().try_for_each(|relay| relay.send(&order))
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
