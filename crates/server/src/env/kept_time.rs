//! Carries proven time across a restart of the process, on the machine's monotonic clock. No setting of a wall clock moves that.

use std::{
    fs,
    path::{Path, PathBuf},
};

use dap::Time;
use nix::time::ClockId;

/// A file in `mark_dir`, with the ID of this boot, and a time that had passed when its monotonic clock was zero.
pub(super) struct KeptTime {
    file: PathBuf,
    boot_id: String,
}

/// The clock behind `Instant`, read through the C library as that is.
fn monotonic_secs() -> u64 {
    ClockId::CLOCK_MONOTONIC.now().expect("Linux has this clock").tv_sec() as u64
}

impl KeptTime {
    /// There is none on a machine that does not tell its boots apart.
    pub(super) fn in_dir(mark_dir: &Path) -> Option<Self> {
        let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        Some(Self { file: mark_dir.join("time"), boot_id })
    }

    /// Notes a time that has surely passed. A write that fails or is cut leaves no number, or a smaller one, which only costs a wait.
    pub(super) fn keep(&self, time: Time) {
        // Both readings of the monotonic clock are rounded down.
        let Time(at_boot) = time.minus(monotonic_secs() + 1);
        _ = fs::write(&self.file, format!("{}{at_boot}", self.boot_id));
    }

    /// The last time that was kept in this boot, with all that has passed since.
    pub(super) fn read(&self) -> Option<Time> {
        let at_boot = fs::read_to_string(&self.file).ok()?.strip_prefix(&self.boot_id)?.parse().ok()?;
        Some(Time(at_boot).plus(monotonic_secs()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_outlasts_a_restart_and_not_a_reboot() {
        let (dir, time, began) = (tempfile::tempdir().unwrap(), Time(1_000_000_000), monotonic_secs());
        let start = || KeptTime::in_dir(dir.path()).unwrap();
        start().keep(time);
        let read = start().read().unwrap();
        assert!(time.minus(1) <= read && read < time.plus(monotonic_secs() - began));
        assert_eq!(KeptTime { boot_id: "another\n".into(), ..start() }.read(), None);
    }
}
