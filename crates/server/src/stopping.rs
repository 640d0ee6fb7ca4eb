//! The notice that a node gives its load balancer before it closes its port.

use std::{io, time::Duration};

use tokio::{
    signal::unix::{Signal, SignalKind, signal},
    time::sleep,
};

use crate::http::Servers;
use aggregator::Node;

/// For this last part of the notice, replies close their connections. By then the balancer sends their clients to
/// other nodes, so no busy connection is left to be closed just as a request is on its way.
const SHED_FOR: Duration = Duration::from_secs(3);

/// The signals that stop a node.
pub(super) struct StopSignals {
    terminate: Signal,
    interrupt: Signal,
}

impl StopSignals {
    /// From now on, neither signal kills the process.
    pub fn catch() -> io::Result<Self> {
        Ok(Self { terminate: signal(SignalKind::terminate())?, interrupt: signal(SignalKind::interrupt())? })
    }

    /// Returns when the node should close its port: at SIGINT, or when the notice that SIGTERM starts has ended or
    /// is cut short by another signal. During the notice the node serves as usual, but says that it is not ready.
    pub async fn wait(&mut self, node: &Node, servers: &Servers) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => return,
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
        tokio::select! {
            () = notice => {}
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }
}
