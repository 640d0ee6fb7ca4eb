//! Which checkpoints are worth taking, and which are worth keeping. It does no I/O.
//!
//! A replica needs three at most: the snapshot that its log starts from, the next one that will take that place, and
//! the newest, for a restart. Any other only lets a backlog be freed in smaller steps. Those are kept far enough
//! apart that together they are small beside the log, however large the state is.

/// A spare checkpoint must follow at least this many times its own size of log.
const LOG_BYTES_PER_STATE_BYTE: u64 = 8;
/// The most checkpoints that a replica keeps. A long backlog is freed in about this many steps.
const MAX_CHECKPOINTS: usize = 128;

/// A checkpoint after the snapshot.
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
}
