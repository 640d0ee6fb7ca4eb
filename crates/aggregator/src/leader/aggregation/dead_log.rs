//! Decides when a lane that has run out of room copies its whole backlog, for the sake of the log in front of it.
//!
//! A replica deletes its log only up to a checkpoint. If those have lagged, much that is finished lies between the last one and
//! the oldest pending report. Uploads usually make [another move](super::relocate) worth it soon. But if that dead log has taken
//! the last of the room, none comes. Each replica has its own checkpoints, so each is asked.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use state::{GroupId, format};
use tokio::time::Instant;

use crate::core::Core;

/// What a call for a replica's dead log begins with.
pub(crate) const CALL_TAG: u8 = b'D';
/// How long a voter has to answer it.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// How long the lane stands still first. Its replicas take a checkpoint meanwhile, up to which the copying frees their logs.
const FIRST_WAIT: Duration = Duration::from_secs(5);
/// If checkpoints were slower than that, the next wait is this many times as long, up to [`LONGEST_WAIT`].
const WAIT_GROWTH: f64 = 1.5;
/// See [`WAIT_GROWTH`].
const LONGEST_WAIT: Duration = Duration::from_secs(1800);

/// The most log that any voter which answers keeps before the entry `first`.
pub(super) async fn measure(core: &Core, lane: GroupId, first: u64) -> u64 {
    let (groups, call) = (&core.env.groups, Bytes::from(format::append(&(lane, first), vec![CALL_TAG])));
    let others = groups.voters(lane).into_iter().filter(|&id| id != core.id);
    let answers = join_all(others.map(|voter| groups.call(voter, call.clone(), ANSWER_WITHIN))).await;
    let sizes = answers.into_iter().flatten().filter_map(|answer| format::decode(&answer).ok());
    sizes.fold(groups.log_bytes_before(lane, first), u64::max)
}

/// Answers the call of a lane's leader.
pub(crate) fn answer(core: &Core, call: &[u8]) -> Option<Bytes> {
    let (lane, first) = format::decode(call).ok()?;
    Some(format::append(&core.env.groups.log_bytes_before(lane, first), Vec::new()).into())
}

/// Spaces out the copying, which leaves dead log of its own while checkpoints still lag.
#[derive(Default)]
pub(super) struct Standstill {
    /// When the next copy is due, and the wait before that.
    due: Option<(Instant, Duration)>,
}

impl Standstill {
    /// Whether to copy now, if the lane `is_stuck` for want of what that would free.
    pub(super) fn is_due(&mut self, now: Instant, is_stuck: bool) -> bool {
        self.due = is_stuck.then(|| self.due.unwrap_or((now + FIRST_WAIT, FIRST_WAIT)));
        self.due.is_some_and(|(due, _)| due <= now)
    }

    /// Notes that the whole backlog has been copied.
    pub(super) fn note_copied(&mut self, now: Instant) {
        self.due = self
            .due
            .map(|(_, wait)| wait.mul_f64(WAIT_GROWTH).min(LONGEST_WAIT))
            .map(|wait| (now + wait, wait));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lane_that_stays_stuck_is_copied_ever_more_seldom_and_one_that_is_not_stuck_never() {
        let copies = |is_stuck: fn(u64) -> bool| {
            let (mut standstill, start) = (Standstill::default(), Instant::now());
            Vec::from_iter((0..100).filter(|&secs| {
                let now = start + Duration::from_secs(secs);
                standstill.is_due(now, is_stuck(secs)).then(|| standstill.note_copied(now)).is_some()
            }))
        };
        assert_eq!(copies(|_| true), [5, 13, 25, 42, 68]);
        assert_eq!(copies(|secs| secs % 5 != 0), [0; 0]);
    }
}
