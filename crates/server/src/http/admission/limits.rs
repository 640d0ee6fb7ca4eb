//! Works out how many connections each port may have, from the process's open files and memory.

use aggregator::Settings;
use anyhow::{Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

/// The memory of a connection that has made its handshake and buffers at most one small request.
pub(crate) const CONNECTION_BYTES: usize = 12 << 10;
/// Half of the open files, up to this many, are kept for storage and for connections to other nodes and the peer.
/// The busiest node of 200 was seen with 1,290.
const MAX_RESERVED_FILES: usize = 2048;
/// The fewest open files with which a node starts. A small cluster's node needs about half of them for
/// itself.
const MIN_FILES: usize = 256;
/// Each serving thread has an epoll instance and an eventfd.
const FILES_A_THREAD: usize = 2;
/// The admin port and the metrics port each get a thirty-second of the open files, up to this many.
const MAX_INTERNAL_CONNECTIONS: usize = 256;
/// The memory of each of those two ports, which is enough for that many HTTP/2 connections.
const INTERNAL_BYTES: usize = 40 << 20;
/// The memory that is planned for each slot. Eviction starts when three quarters of the memory is in use.
const BYTES_A_SLOT: usize = CONNECTION_BYTES / 3 * 4;
/// A limit below this is logged as a warning. At 3,000 browsers a second, about this many are in the middle
/// of their handshake or upload.
const FEW_CONNECTIONS: usize = 1000;

/// What one port's connections may hold.
#[derive(Clone, Debug)]
pub(crate) struct PortLimits {
    pub connections: usize,
    /// Their TLS and HTTP buffers, and their requests apart from large bodies.
    pub bytes: usize,
    /// What sets `connections`, in words for an operator.
    pub cause: String,
}

/// The limits of a node's ports.
pub(crate) struct Limits {
    pub dap: PortLimits,
    /// For the admin port, and again for the metrics port.
    pub internal: PortLimits,
    /// The most requests to Helpers at once: a quarter of the files that the ports leave.
    pub peer_requests: usize,
}

impl Limits {
    /// Raises the limit on open files as far as the process may, shares them and its memory out, and logs the result.
    pub(crate) fn of_this_process(settings: &Settings) -> Result<Self> {
        let files = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: files, maximum: files })?;
        let limits =
            Self::share(files.map_or(usize::MAX, |files| files as usize), memory_bytes()?, settings)?;
        let PortLimits { connections, bytes, cause } = &limits.dap;
        let wanted = match settings.max_connections {
            0 => FEW_CONNECTIONS,
            chosen => chosen as usize,
        };
        if *connections < wanted {
            tracing::warn!(
                "the dap port takes only {connections} connections at once, a limit set by {cause}"
            );
        } else {
            tracing::info!(connections, memory_mb = bytes >> 20, "the dap port's limit is set by {cause}");
        }
        Ok(limits)
    }

    /// Divides this many open files and bytes of memory among the ports.
    pub(super) fn share(files: usize, memory: usize, settings: &Settings) -> Result<Self> {
        let files_cause = format!("the process's {files} open files (raise ulimit -n, or LimitNOFILE)");
        let needed = MIN_FILES + 4 * FILES_A_THREAD * settings.cores();
        ensure!(files >= needed, "this node needs {needed} open files, but is held to {files_cause}");
        let internal = MAX_INTERNAL_CONNECTIONS.min(files / 32);
        let reserved = MAX_RESERVED_FILES.min(files / 2) + FILES_A_THREAD * settings.cores() + 2 * internal;

        let chosen = settings.max_connections as usize;
        let wanted_bytes = ((settings.connections_memory_mb as usize) << 20).max(chosen * BYTES_A_SLOT);
        let (bytes, memory_cause) = if wanted_bytes <= memory / 4 {
            (wanted_bytes, "the setting connections_memory_mb".into())
        } else {
            (memory / 4, format!("a quarter of the process's {} MB of memory", memory >> 20))
        };
        let bounds = [
            (if chosen == 0 { usize::MAX } else { chosen }, "the setting max_connections".into()),
            (files - reserved, files_cause.clone()),
            (bytes / BYTES_A_SLOT, memory_cause),
        ];
        let (connections, cause) = bounds.into_iter().min_by_key(|bound| bound.0).expect("there are three");
        let internal_cause = if internal < MAX_INTERNAL_CONNECTIONS { files_cause } else { "design".into() };
        Ok(Self {
            peer_requests: (files - connections - 2 * internal) / 4,
            dap: PortLimits { connections, bytes, cause },
            internal: PortLimits {
                connections: internal,
                bytes: INTERNAL_BYTES.min(memory / 16),
                cause: internal_cause,
            },
        })
    }
}

/// The machine's memory, or the limit of the process's cgroup if that is less.
pub(crate) fn memory_bytes() -> Result<usize> {
    let mut system = System::new()?;
    let this = sysinfo::Pid::from_u32(std::process::id());
    system.refresh_memory();
    system.refresh_processes_specifics(
        ProcessesToUpdate::Some(&[this]),
        false,
        ProcessRefreshKind::nothing(),
    );
    let cgroup = system.process(this).and_then(|process| process.cgroup_limits());
    let bytes = cgroup.map_or(system.total_memory(), |limits| limits.total_memory);
    ensure!(bytes > 0, "cannot read the size of memory from /proc/meminfo");
    Ok(bytes as usize)
}
