//! Ports for local nodes.
//!
//! A port that is free now may belong to a node that is down, or that another `local up` is about to
//! start. So each node's block of four is reserved in shared memory, under a lock, for as long as the
//! node's folder exists. The node's marks live in its reservation, and are swept away with it.

use std::{
    collections::BTreeMap,
    fs,
    net::{Ipv4Addr, TcpListener},
    os::unix::fs::{MetadataExt, symlink},
    path::{Path, PathBuf},
};

use admin::files;
use anyhow::{Context, Result, ensure};
use rand::seq::SliceRandom;
use server::config::Config;

/// The first port that a node may get, above those of most services.
const FIRST: u16 = 10_001;
/// Where Linux's default range of ports for outgoing connections begins.
const END: u16 = 32_768;
/// The ports that a node needs, in a row: for DAP, admin, metrics and node traffic.
const BLOCK: u16 = 4;
/// The file in which Linux gives its actual range for outgoing connections.
const OUTGOING_PORTS: &str = "/proc/sys/net/ipv4/ip_local_port_range";

/// One node's block of ports, given by the first, and the folder for its marks.
pub(super) struct Reservation {
    pub port: u16,
    pub mark_dir: PathBuf,
}

/// Holds the lock on this user's reservations.
pub(super) struct Ports {
    dir: PathBuf,
    _lock: fs::File,
}

impl Ports {
    pub(super) fn lock() -> Result<Self> {
        let user = rustix::process::geteuid().as_raw();
        let dir = PathBuf::from(format!("/dev/shm/splitsum-local-{user}"));
        files::create_private_dir(&dir)?;
        ensure!(dir.symlink_metadata()?.uid() == user, "{} belongs to another user", dir.display());
        let lock = fs::File::open(&dir)?;
        lock.lock()?;
        Ok(Self { dir, _lock: lock })
    }

    /// Reserves a block for each of the nodes whose folders are `owners`.
    ///
    /// A `local up` that was killed may have told its cluster a node's ports. So a node that has its configuration keeps
    /// them, and any other gets its earlier block again if that is free.
    pub(super) fn reserve(&self, owners: &[PathBuf]) -> Result<Vec<Reservation>> {
        let config_of = |owner: &Path| Config::load(&owner.join("node.toml")).ok();
        let mut earlier = BTreeMap::new();
        for entry in fs::read_dir(&self.dir)? {
            let path = entry?.path();
            match fs::read_link(path.join("owner")).ok().filter(|owner| owner.exists()) {
                Some(owner) if !owners.contains(&owner) || config_of(&owner).is_some() => continue,
                Some(owner) => {
                    let port = path.file_name().and_then(|name| name.to_str()?.parse::<u16>().ok());
                    earlier.extend(port.map(|port| (owner, port)));
                }
                None => {}
            }
            // A node that has lost its folder may still be writing marks. The next sweep tries again.
            _ = fs::remove_dir_all(path);
        }
        let blocks = blocks(&fs::read_to_string(OUTGOING_PORTS).unwrap_or_default());
        let mut unused = blocks.into_iter().filter(|port| !earlier.values().any(|other| other == port));
        let reserve = |owner: &PathBuf| match config_of(owner) {
            Some(Config { listen, mark_dir: Some(mark_dir), .. }) => {
                Ok(Reservation { mark_dir, ..self.keep(listen.dap.port(), owner)? })
            }
            _ => self.reserve_one(&mut earlier.get(owner).copied().into_iter().chain(&mut unused), owner),
        };
        owners.iter().map(reserve).collect()
    }

    fn reserve_one(&self, blocks: &mut impl Iterator<Item = u16>, owner: &Path) -> Result<Reservation> {
        let can_bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
        let is_free =
            |&port: &u16| !self.dir.join(port.to_string()).exists() && (port..port + BLOCK).all(can_bind);
        self.keep(blocks.find(is_free).context("no four ports in a row are free below 32768")?, owner)
    }

    /// Reserves a node's own block again, since a reboot clears reservations.
    pub(super) fn keep(&self, port: u16, owner: &Path) -> Result<Reservation> {
        let dir = self.dir.join(port.to_string());
        fs::create_dir_all(owner).with_context(|| format!("cannot create {}", owner.display()))?;
        fs::create_dir_all(&dir)?;
        if !dir.join("owner").is_symlink() {
            symlink(owner, dir.join("owner"))?;
        }
        Ok(Reservation { port, mark_dir: dir.join(format!("marks-{:016x}", rand::random::<u64>())) })
    }
}

/// The first port of every block, in random order. Those in the range from which Linux draws the ports of
/// `outgoing` connections come last, since a connection may take one before its node listens.
fn blocks(outgoing: &str) -> Vec<u16> {
    let bounds: Vec<u16> = outgoing.split_whitespace().flat_map(str::parse).collect();
    let mut blocks: Vec<_> = (FIRST..=END - BLOCK).step_by(BLOCK.into()).collect();
    blocks.shuffle(&mut rand::rng());
    blocks.sort_by_key(|&port| matches!(bounds[..], [low, high] if port + BLOCK > low && port <= high));
    blocks
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_thousand_nodes_keep_clear_of_outgoing_ports() {
        assert!(super::blocks("16384\t32767\n")[..1000].iter().all(|port| port + 3 < 16384));
    }
}
