//! A node's own IP address, which `init` and `join` store, and which its host's name may outlive.

use std::{
    io::ErrorKind,
    net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket},
    time::Duration,
};

use anyhow::{Context, Result};
use tokio::time::{sleep, timeout};

use super::Config;

/// How long a node waits for its name to lead to its machine. A platform may publish the name only once the node runs,
/// and resolvers often remember for 30 s that there was none.
const NAME_TIMEOUT: Duration = Duration::from_secs(60);
/// The pause between two look-ups meanwhile.
const NAME_POLL: Duration = Duration::from_secs(1);

fn is_gone(ip: IpAddr) -> bool {
    UdpSocket::bind((ip, 0)).is_err_and(|error| error.kind() == ErrorKind::AddrNotAvailable)
}

/// Waits until `name` has an address of this machine's.
async fn own_address(name: &str) -> IpAddr {
    let mut has_warned = false;
    loop {
        let named = tokio::net::lookup_host(name).await.into_iter().flatten().map(|address| address.ip());
        if let Some(own) = named.filter(|&ip| !ip.is_loopback() && !is_gone(ip)).min() {
            return own;
        }
        if !std::mem::replace(&mut has_warned, true) {
            tracing::warn!(
                name,
                "the address in listen.cluster is gone: waiting for this node's name to lead here"
            );
        }
        sleep(NAME_POLL).await;
    }
}

/// Waits for a new node's `host` to lead to this machine.
pub async fn await_own_name(host: &str) -> Result<()> {
    let host = host.trim().trim_matches(['[', ']']);
    let leads_here = async {
        while !tokio::net::lookup_host((host, 0)).await.into_iter().flatten().any(|it| !is_gone(it.ip())) {
            sleep(NAME_POLL).await;
        }
    };
    timeout(NAME_TIMEOUT, leads_here)
        .await
        .ok()
        .with_context(|| format!("the host {host:?} does not lead to this machine"))
}

impl Config {
    /// If the machine no longer has the address in `listen.cluster`, moves the ports that were on it to the one that
    /// the node's name has now. The admin and metrics ports never follow it from a private address to a public one.
    pub(crate) async fn follow_name(&mut self) -> Result<()> {
        let (old, name) = (self.listen.cluster.ip(), &self.address);
        if !is_gone(old) || name.parse::<SocketAddr>().is_ok() {
            return Ok(());
        }
        let new = timeout(NAME_TIMEOUT, own_address(name)).await.ok().with_context(|| {
            format!("listen.cluster: this machine no longer has the address {old}, and the name {name} does not lead to it")
        })?;
        tracing::info!(%old, %new, "this node's name has a new address");
        let internal = if is_private(old) && !is_private(new) { Ipv4Addr::LOCALHOST.into() } else { new };
        let listen = &mut self.listen;
        for (port, ip) in [
            (&mut listen.cluster, new),
            (&mut listen.dap, new),
            (&mut listen.admin, internal),
            (&mut listen.metrics, internal),
        ] {
            if port.ip() == old {
                port.set_ip(ip);
            }
        }
        Ok(())
    }
}

/// Whether the Internet at large cannot reach `ip`.
pub(crate) fn is_private(ip: IpAddr) -> bool {
    ip.is_loopback()
        || match ip {
            IpAddr::V4(ip) => ip.is_private() || matches!(ip.octets(), [100, 64..128, ..]),
            IpAddr::V6(ip) => ip.is_unique_local(),
        }
}
