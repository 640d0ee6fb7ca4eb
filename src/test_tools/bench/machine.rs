//! Dividing the machine's cores between the nodes and the fleet, and reading what processes have used.

use anyhow::{Context, ensure};
use procfs::{CpuInfo, Current, CurrentSI, KernelStats, process::Process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// The numbers of the cores that each side runs on.
pub(super) struct Cores {
    pub nodes: Vec<usize>,
    pub fleet: Vec<usize>,
}

impl Cores {
    /// The fleet gets the cores that the nodes leave, or shares theirs if they leave none.
    pub(super) fn divide(wanted: Option<usize>, share: bool) -> anyhow::Result<Self> {
        let mut nodes = allowed_cores()?;
        let wanted = wanted.unwrap_or(nodes.len().min(8));
        ensure!((1..=nodes.len()).contains(&wanted), "--cores must be between 1 and {}", nodes.len());
        let rest = nodes.split_off(wanted);
        Ok(Self { fleet: if share || rest.is_empty() { nodes.clone() } else { rest }, nodes })
    }
}

/// The cores that this process may run on.
pub(super) fn allowed_cores() -> anyhow::Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect())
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

/// The memory of a process, with each page that it shares divided among those that share it (PSS).
pub(super) fn memory_share(pid: u32) -> anyhow::Result<u64> {
    let maps = Process::new(pid.try_into()?)?.smaps_rollup()?.memory_map_rollup;
    Ok(maps.iter().filter_map(|map| map.extension.map.get("Pss")).sum())
}

/// The time that some cores have spent since the machine started, in the kernel's ticks.
#[derive(Clone, Copy)]
pub(super) struct CoreTime {
    busy: u64,
    idle: u64,
}

impl CoreTime {
    pub(super) fn of(cores: &[usize]) -> anyhow::Result<Self> {
        let all = KernelStats::current()?.cpu_time;
        let mut time = Self { busy: 0, idle: 0 };
        for core in cores.iter().filter_map(|&core| all.get(core)) {
            let interrupts = [core.irq, core.softirq, core.steal].into_iter().flatten().sum::<u64>();
            time.busy += core.user + core.nice + core.system + interrupts;
            time.idle += core.idle + core.iowait.unwrap_or(0);
        }
        Ok(time)
    }

    pub(super) fn busy_share_since(self, earlier: Self) -> f64 {
        let (busy, idle) = (self.busy.saturating_sub(earlier.busy), self.idle.saturating_sub(earlier.idle));
        busy as f64 / (busy + idle).max(1) as f64
    }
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
    pub(super) fn of(pid: u32) -> anyhow::Result<Self> {
        let process = Process::new(pid.try_into()?).with_context(|| format!("process {pid} has died"))?;
        let stat = process.stat()?;
        // With the children that have ended, since a fleet's browsers and further processes are those.
        let ticks = (stat.utime + stat.stime) as f64 + (stat.cutime + stat.cstime) as f64;
        let threads = process.tasks()?.flatten().flat_map(|thread| thread.status());
        let peak_kib = process.status()?.vmhwm.with_context(|| format!("process {pid} has died"))?;
        Ok(Self {
            cpu_secs: ticks / procfs::ticks_per_second() as f64,
            written_bytes: process.io()?.write_bytes,
            wake_ups: threads.filter_map(|status| status.voluntary_ctxt_switches).sum(),
            peak_memory_bytes: peak_kib * 1024,
        })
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

impl std::iter::Sum for Usage {
    fn sum<I: Iterator<Item = Self>>(each: I) -> Self {
        each.fold(Self::default(), |all, one| Self {
            cpu_secs: all.cpu_secs + one.cpu_secs,
            written_bytes: all.written_bytes + one.written_bytes,
            wake_ups: all.wake_ups + one.wake_ups,
            peak_memory_bytes: all.peak_memory_bytes.max(one.peak_memory_bytes),
        })
    }
}
