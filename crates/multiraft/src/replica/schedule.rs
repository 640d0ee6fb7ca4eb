//! Which checkpoints are worth taking, and which are worth keeping. It does no I/O.
//!
//! A replica needs three at most: the snapshot that its log starts from, the next one that will take that place, and
//! the newest, for a restart. Any other only lets a backlog be freed in smaller steps. Those are kept far enough
//! apart that together they are small beside the log, however large the state is.

/// A spare checkpoint must follow at least this many times its own size of log.
const LOG_BYTES_PER_STATE_BYTE: u64 = 8;
/// The most checkpoints that a replica keeps. A long backlog is freed in about this many steps.
const MAX_CHECKPOINTS: usize = 128;

/// A state or a stretch of log of up to this size is too small to matter.
const TRIFLE_BYTES: u64 = 1 << 20;
/// A group whose state is large beside its new log waits this many intervals for a timed checkpoint.
const COSTLY_INTERVALS: u32 = 3;
/// One that has barely changed waits twice as long each time, up to this many intervals, unless its log holds bodies,
/// which must leave the disk.
const MAX_IDLE_INTERVALS: u32 = 20;
/// A state over this size is saved again when its log has grown as large, if that is all that it would free.
pub(super) const LARGE_STATE_BYTES: u64 = 16 << 20;
/// Or else after this many intervals, which is a day by default. What it has deleted leaves the disk then.
pub(super) const LARGE_STATE_INTERVALS: u32 = 2880;

/// While the disk is short of room, a long log takes its checkpoints this many times as often, by time and by size. The
/// log is freed only up to a checkpoint, so what lies between that and the oldest needed entry is dead space.
pub(super) const SHORT_SPEED_UP: u32 = 16;

/// A checkpoint after the snapshot, or the one that could be taken now.
#[derive(Clone, Copy)]
pub(super) struct Step {
    /// The log between the checkpoint before and this one, which this one will free.
    pub log_bytes: u64,
    /// The disk space that it shares with no other checkpoint.
    pub state_bytes: u64,
}

impl Step {
    /// Whether the checkpoint is small beside the log that it frees.
    pub(super) fn pays(self) -> bool {
        self.log_bytes >= LOG_BYTES_PER_STATE_BYTE * self.state_bytes
    }

    /// Whether taking it costs little beside what the log has cost.
    fn is_cheap(self) -> bool {
        self.pays() || self.state_bytes <= TRIFLE_BYTES
    }

    /// Whether to take it now because of its log, which may reach `limit_bytes`, or because the machine asks. A
    /// machine asks in order to free memory, which can wait until it is as large as the state.
    pub(super) fn is_urgent(self, limit_bytes: u64, is_asked: bool) -> bool {
        self.log_bytes >= limit_bytes && self.is_cheap()
            || is_asked && self.log_bytes + TRIFLE_BYTES >= self.state_bytes
    }

    /// After how many intervals to take it otherwise, if the last one waited for `last`.
    pub(super) fn intervals(self, log_holds_bodies: bool, last: u32) -> u32 {
        if !log_holds_bodies && self.log_bytes < TRIFLE_BYTES {
            (2 * last).min(MAX_IDLE_INTERVALS)
        } else if self.is_cheap() {
            1
        } else {
            COSTLY_INTERVALS
        }
    }
}

/// A random share of a limit on time or size, so that groups and their replicas take checkpoints out of step.
pub(super) fn jitter() -> f64 {
    rand::random_range(0.75..1.0)
}

/// Picks a checkpoint to delete from those after the snapshot, oldest first. The first and the last stay.
pub(super) fn pick_spare(steps: &[Step]) -> Option<usize> {
    let inner = 1..steps.len().saturating_sub(1);
    let most_crowded = inner.clone().min_by_key(|&at| steps[at].log_bytes + steps[at + 1].log_bytes);
    let too_close = inner.into_iter().find(|&at| !steps[at].pays());
    too_close.or(most_crowded.filter(|_| steps.len() >= MAX_CHECKPOINTS))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The checkpoints that are left when one is taken after each `log_bytes` of a backlog.
    fn kept(taken: usize, log_bytes: u64, state_bytes: u64) -> Vec<Step> {
        let mut steps = Vec::new();
        for _ in 0..taken {
            steps.push(Step { log_bytes, state_bytes });
            while let Some(at) = pick_spare(&steps) {
                let gone = steps.remove(at);
                steps[at].log_bytes += gone.log_bytes;
            }
        }
        steps
    }

    #[test]
    fn spare_checkpoints_stay_small_beside_the_log_whatever_the_state() {
        for state_bytes in [1, 100, 10_000, 1_000_000] {
            let spares = kept(1000, 100, state_bytes).len() as u64 - 2;
            assert!(spares * state_bytes <= 1000 * 100 / 8, "{spares} of {state_bytes} bytes");
        }
    }

    #[test]
    fn a_long_backlog_is_freed_in_steps_of_at_most_a_sixtieth() {
        let steps = kept(5000, 100, 1);
        assert!(steps.len() < MAX_CHECKPOINTS);
        assert!(steps.iter().all(|step| step.log_bytes <= 5000 * 100 / 60));
    }

    #[test]
    fn a_large_state_is_not_saved_for_a_little_log_nor_kept_waiting_with_bodies() {
        const MB: u64 = 1 << 20;
        let step = |log_bytes, state_bytes| Step { log_bytes, state_bytes };
        assert!(step(128 * MB, MB).is_urgent(128 * MB, false));
        assert!(!step(128 * MB, 100 * MB).is_urgent(128 * MB, false));
        assert!(step(800 * MB, 100 * MB).is_urgent(128 * MB, false));
        assert!(step(5 * MB, MB).is_urgent(128 * MB, true));
        assert!(!step(5 * MB, 100 * MB).is_urgent(128 * MB, true));
        assert_eq!(step(100, 100 * MB).intervals(true, 1), COSTLY_INTERVALS);
    }

    #[test]
    fn a_group_that_barely_changes_waits_ever_longer_until_it_logs_a_body() {
        let step = Step { log_bytes: 100, state_bytes: 20_000 };
        let waits = std::iter::successors(Some(1), |&last| Some(step.intervals(false, last)));
        assert_eq!(Vec::from_iter(waits.take(7)), [1, 2, 4, 8, 16, 20, 20]);
        assert_eq!(step.intervals(true, 20), 1);
    }
}
