//! Network faults: which are in force, and what they do to the calls from one node to another.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use dap::Role;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::watch,
    time::sleep,
};
use tokio_util::sync::CancellationToken;

use crate::scenario::{Fault, Kind};

/// The pause after a failure to accept a connection, as when files have run out.
const ACCEPT_AGAIN: Duration = Duration::from_millis(100);

/// The network faults that are in force. The drill and each of its relays keep a copy, and make the same
/// changes to it.
#[derive(Default)]
pub(super) struct Network {
    state: watch::Sender<State>,
    pub closed: CancellationToken,
    /// Why a proxy first failed by itself.
    failure: OnceLock<String>,
}

/// Whether one process's proxies have done their part in a drill.
#[derive(Serialize, Deserialize)]
pub(super) struct Account {
    /// Why one of them failed by itself, as when files run out.
    pub failure: Option<String>,
    /// The faults that applied to a call, and have ended.
    pub effective: Vec<Impairment>,
}

#[derive(Default)]
struct State {
    /// Until a caller has a name, no fault applies to it.
    names: BTreeMap<(Role, u32), String>,
    /// The faults in force, each with whether it has applied to a call.
    faults: Vec<(Impairment, AtomicBool)>,
    /// The faults that did so, and have ended.
    effective: Vec<Impairment>,
}

/// An update to a [`Network`].
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Change {
    /// Each node's name, by its operator and its number.
    Name(Vec<((Role, u32), String)>),
    Begin(Impairment),
    End(Impairment),
}

/// One fault between two sets of nodes.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Impairment {
    /// When it was due, which tells it from others of its kind.
    at: Duration,
    nodes: BTreeSet<String>,
    others: BTreeSet<String>,
    /// What it does to calls from `nodes` to `others`.
    outward: Condition,
    /// What it does to calls the other way.
    inward: Condition,
}

/// What the faults do to one node's calls to another.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Condition {
    pub is_cut: bool,
    pub loses_replies: bool,
    pub delay: Duration,
}

/// A live view of the faults between one caller and one callee.
#[derive(Clone)]
pub(super) struct Route {
    state: watch::Receiver<State>,
    caller: Caller,
    callee: Arc<str>,
}

/// The node that opened a connection.
#[derive(Clone)]
pub(super) enum Caller {
    Named(String),
    /// A connection from the clusters' set-up outlives it, so its caller's name is looked up at each use.
    Numbered((Role, u32)),
}

impl From<&Fault> for Impairment {
    fn from(fault: &Fault) -> Self {
        let outward = Condition {
            is_cut: matches!(fault.kind, Kind::Partition | Kind::OneWay),
            loses_replies: fault.kind == Kind::LostReplies,
            delay: if fault.kind == Kind::Delay { fault.by } else { Duration::ZERO },
        };
        let is_mutual = matches!(fault.kind, Kind::Partition | Kind::Delay);
        let [nodes, others] = [&fault.nodes, &fault.others].map(|names| names.iter().cloned().collect());
        Self {
            at: fault.at,
            nodes,
            others,
            outward,
            inward: if is_mutual { outward } else { Condition::default() },
        }
    }
}

impl Impairment {
    fn between(&self, caller: &str, callee: &str) -> Option<Condition> {
        let joins = |near, far| self.nodes.contains(near) && self.others.contains(far);
        joins(caller, callee).then_some(self.outward).or(joins(callee, caller).then_some(self.inward))
    }
}

impl Network {
    pub(super) fn apply(&self, change: Change) {
        self.state.send_modify(|state| match change {
            Change::Name(names) => state.names.extend(names),
            Change::Begin(fault) => state.faults.push((fault, AtomicBool::new(false))),
            Change::End(fault) => {
                let ended = state.faults.extract_if(.., |(other, _)| *other == fault).next();
                if ended.is_some_and(|(_, has_applied)| has_applied.into_inner()) {
                    state.effective.push(fault);
                }
            }
        });
    }

    pub(super) fn account(&self) -> Account {
        Account { failure: self.failure.get().cloned(), effective: self.state.borrow().effective.clone() }
    }

    /// Notes `error` if it is a proxy's own, and not that of a node which is down.
    pub(super) fn note_if_own(&self, error: &io::Error) {
        if matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::ADDRNOTAVAIL)) {
            _ = self.failure.set(error.to_string());
        }
    }

    pub(super) fn route(&self, caller: Caller, callee: &str) -> Route {
        Route { state: self.state.subscribe(), caller, callee: callee.into() }
    }

    /// Serves each connection to a new port, until the network is closed.
    pub(super) fn listen<F>(
        self: &Arc<Self>,
        serve: impl Fn(TcpStream) -> F + Send + 'static,
    ) -> io::Result<SocketAddr>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        let listener = TcpListener::from_std(listener)?;
        let (closed, network) = (self.closed.clone(), self.clone());
        tokio::spawn(self.closed.clone().run_until_cancelled_owned(async move {
            loop {
                match listener
                    .accept()
                    .await
                    .and_then(|(stream, _)| stream.set_nodelay(true).map(|()| stream))
                {
                    Ok(stream) => _ = tokio::spawn(closed.clone().run_until_cancelled_owned(serve(stream))),
                    Err(error) => {
                        network.note_if_own(&error);
                        sleep(ACCEPT_AGAIN).await;
                    }
                }
            }
        }));
        Ok(address)
    }
}

impl Route {
    pub(super) fn condition(&self) -> Condition {
        let state = self.state.borrow();
        let mut condition = Condition::default();
        let caller = match &self.caller {
            Caller::Named(name) => Some(name),
            Caller::Numbered(number) => state.names.get(number),
        };
        for (fault, has_applied) in &state.faults {
            let Some(more) = caller.and_then(|caller| fault.between(caller, &self.callee)) else { continue };
            has_applied.fetch_or(more != Condition::default(), Relaxed);
            condition.is_cut |= more.is_cut;
            condition.loses_replies |= more.loses_replies;
            condition.delay += more.delay;
        }
        condition
    }

    pub(super) async fn until(&mut self, is_met: impl Fn(Condition) -> bool) {
        while !is_met(self.condition()) && self.state.changed().await.is_ok() {}
    }
}
