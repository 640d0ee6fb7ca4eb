//! Dividing the machine's cores between the nodes and the fleet, and reading what processes have used.

use anyhow::{Context, ensure};
use procfs::{CpuInfo, Current, process::Process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// The numbers of the cores that each side runs on.
pub(super) struct Cores {
    pub nodes: Vec<usize>,
    pub fleet: Vec<usize>,
}

impl Cores {
    /// The fleet gets the cores that the nodes leave, or shares theirs if they leave none.
    pub(super) fn divide(wanted: Option<usize>, share: bool) -> anyhow::Result<Self> {
        let allowed = sched_getaffinity(None)?;
        let mut nodes: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
        let wanted = wanted.unwrap_or(nodes.len().min(8));
        ensure!((1..=nodes.len()).contains(&wanted), "--cores must be between 1 and {}", nodes.len());
        let rest = nodes.split_off(wanted);
        Ok(Self { fleet: if share || rest.is_empty() { nodes.clone() } else { rest }, nodes })
    }
}

/// Confines every thread of this process. Threads and processes that it starts later inherit that.
pub(super) fn pin(cores: &[usize]) -> anyhow::Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    for thread in Process::myself()?.tasks()?.flatten() {
        match sched_setaffinity(rustix::process::Pid::from_raw(thread.tid), &set) {
            Ok(()) | Err(rustix::io::Errno::SRCH) => {}
            Err(error) => return Err(error).context("cannot choose cores"),
        }
    }
    Ok(())
}

/// The processor's name and model.
pub(super) fn processor() -> anyhow::Result<String> {
    let info = CpuInfo::current()?;
    let field = |name| info.get_field(0, name).unwrap_or("unknown");
    Ok(format!("{} (family {}, model {})", field("model name"), field("cpu family"), field("model")))
}

/// The bytes that this machine has sent to itself.
pub(super) fn loopback_bytes() -> anyhow::Result<u64> {
    Ok(procfs::net::dev_status()?.get("lo").context("there is no loopback interface")?.sent_bytes)
}

/// Totals over some processes, since they started.
#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    pub cpu_secs: f64,
    pub written_bytes: u64,
    /// How often the threads that are still alive have gone to sleep.
    pub wake_ups: u64,
    /// The most that any one of them has had resident.
    pub peak_memory_bytes: u64,
}

impl Usage {
    pub(super) fn of(pids: &[u32]) -> anyhow::Result<Self> {
        let mut usage = Self::default();
        for &pid in pids {
            let process = Process::new(pid.try_into()?).with_context(|| format!("process {pid} has died"))?;
            let stat = process.stat()?;
            let peak_kib = process.status()?.vmhwm;
            // With the children that have ended, since a fleet's browsers run in those.
            let ticks = (stat.utime + stat.stime) as f64 + (stat.cutime + stat.cstime) as f64;
            usage.cpu_secs += ticks / procfs::ticks_per_second() as f64;
            usage.written_bytes += process.io()?.write_bytes;
            let threads = process.tasks()?.flatten().flat_map(|thread| thread.status());
            usage.wake_ups += threads.filter_map(|status| status.voluntary_ctxt_switches).sum::<u64>();
            let peak_kib = peak_kib.with_context(|| format!("process {pid} has died"))?;
            usage.peak_memory_bytes = usage.peak_memory_bytes.max(peak_kib * 1024);
        }
        Ok(usage)
    }

    /// What was used after `earlier`. The peak of memory stays that of the whole time.
    pub(super) fn since(self, earlier: Self) -> Self {
        Self {
            cpu_secs: self.cpu_secs - earlier.cpu_secs,
            written_bytes: self.written_bytes - earlier.written_bytes,
            wake_ups: self.wake_ups.saturating_sub(earlier.wake_ups),
            ..self
        }
    }
}
