//! The reasons for which a node stops: a signal, its removal from the cluster, or a state that only an
//! operator can repair.
//!
//! After SIGTERM the node gives notice: it reports itself as not ready and goes on serving, so that its load
//! balancer has moved away before the port closes.

use std::{io, time::Duration};

use aggregator::Node;
use multiraft::Host;
use state::GroupId;
use tokio::{
    signal::unix::{Signal, SignalKind, signal},
    time::sleep,
};

use crate::http::{Servers, dap::min_rate::MAX_TIME};

/// How long requests under way may take to finish, once they have arrived.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

/// For this last part of the notice, replies close their connections. By then the balancer sends their clients to
/// other nodes, so no busy connection is left to be closed just as a request is on its way.
const SHED_FOR: Duration = Duration::from_secs(3);

/// How long after a start the other voters, if there are any, have to begin rebuilding this node's replica of
/// control.
const REBUILT_WITHIN: Duration = Duration::from_secs(5);

/// The signals that stop a node.
pub(super) struct StopSignals {
    terminate: Signal,
    interrupt: Signal,
    /// Whether SIGTERM has come, and no signal since.
    is_patient: bool,
    /// Whether either signal has come.
    pub has_come: bool,
}

impl StopSignals {
    /// From now on, neither signal kills the process. Nor does SIGHUP, which log rotation and `reload` often send.
    pub(crate) fn catch() -> io::Result<Self> {
        // Tokio keeps its handler when the stream is dropped.
        drop(signal(SignalKind::hangup())?);
        Ok(Self {
            terminate: signal(SignalKind::terminate())?,
            interrupt: signal(SignalKind::interrupt())?,
            is_patient: false,
            has_come: false,
        })
    }

    /// Returns when the node should close its port: at SIGINT, or when the notice that SIGTERM starts has ended or
    /// is cut short by another signal. During the notice the node serves as usual, but says that it is not ready.
    /// A request for a `pause` starts the notice too.
    pub(crate) async fn wait(&mut self, node: &Node, servers: &Servers, pause: impl Future<Output = ()>) {
        tokio::select! {
            _ = self.terminate.recv() => self.has_come = true,
            _ = self.interrupt.recv() => {
                self.has_come = true;
                return;
            }
            () = pause => {}
        }
        let seconds = node.settings.stop_notice_secs;
        tracing::info!(seconds, "telling the load balancer that this node is going");
        node.leaving.cancel();
        let notice = async {
            let whole = Duration::from_secs(seconds.into());
            sleep(whole.saturating_sub(SHED_FOR)).await;
            servers.shed();
            sleep(whole.min(SHED_FOR)).await;
        };
        self.is_patient = self.lets_finish(notice).await;
    }

    /// Returns when the node should give up its requests. After SIGTERM alone, a slow body first has all its time to arrive.
    pub(crate) async fn end_of_drain(&mut self) {
        if self.is_patient {
            self.lets_finish(sleep(MAX_TIME)).await;
        }
        sleep(DRAIN_TIMEOUT).await;
    }

    /// Whether `wait` ends before the next signal.
    async fn lets_finish(&mut self, wait: impl Future<Output = ()>) -> bool {
        tokio::select! {
            () = wait => true,
            () = self.next() => false,
        }
    }

    /// Returns at the next signal.
    pub(crate) async fn next(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
        self.has_come = true;
    }
}

/// Resolves if this node is control's only voter and has lost its mark, which nothing in the cluster can repair.
///
/// In a cluster that has had three nodes it only says so. It may hold more than any other node, and must be there to say
/// that if `recover` is run on one of them.
pub(crate) async fn stranded_founder(host: &Host) -> anyhow::Error {
    const STRANDED: &str = "this node is control's only voter, and its mark is gone: the machine has rebooted, mark_dir is not the \
         one that `init` or `recover` used, or data_dir is an old copy.\n\
         If the cluster has never had three nodes (five with --copies 5), or not since `recover`, then with this node stopped run\n  \
         splitsum recover --config FILE --all --survivors IDS --accept-risk\n\
         or set the cluster up again. Otherwise do neither: have this node run where the others can reach it, and \
         they rebuild it";
    tokio::time::sleep(REBUILT_WITHIN).await;
    if host.is_stranded(multiraft::GroupId(GroupId::CONTROL.0)) {
        if host.directory().nodes.len() < 3 {
            return anyhow::anyhow!(STRANDED);
        }
        tracing::error!("{STRANDED}");
    }
    std::future::pending().await
}

/// Resolves once this node hears that it is no longer a member. It could only go on refusing uploads.
pub(crate) async fn removed(host: &Host, node: &Node) -> anyhow::Error {
    while !host.directory().removed.contains(&multiraft::NodeId(node.id.0)) {
        node.rest(Duration::from_secs(1)).await;
    }
    anyhow::anyhow!("this node was removed from its cluster: destroy its keys and its data")
}
