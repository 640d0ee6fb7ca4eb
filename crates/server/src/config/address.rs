//! A node's own IP address, which `init` and `join` store, and which its host's name may outlive.

use std::{
    io::ErrorKind,
    net::{IpAddr, Ipv4Addr, ToSocketAddrs, UdpSocket},
};

use super::Config;

impl Config {
    /// If the machine no longer has the address in `listen.cluster`, moves the ports that were on it to the one that
    /// the node's name has now. The admin and metrics ports never follow it from a private address to a public one.
    pub(crate) fn follow_name(&mut self) {
        let is_gone =
            |ip| UdpSocket::bind((ip, 0)).is_err_and(|error| error.kind() == ErrorKind::AddrNotAvailable);
        let old = self.listen.cluster.ip();
        if !is_gone(old) {
            return;
        }
        let named = self.address.to_socket_addrs().into_iter().flatten().map(|address| address.ip());
        let Some(new) = named.filter(|&ip| !ip.is_loopback() && !is_gone(ip)).min() else { return };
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
