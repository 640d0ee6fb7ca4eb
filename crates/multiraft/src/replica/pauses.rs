//! Ends the term of a leader whose process has stood still.
//!
//! Its machine may have been resumed from a snapshot of its memory, and have led that term further already. Its next entries would
//! get the names of those, and the [fork](crate::recovery::fork) would go unnoticed. If the machine's uptime was put back too, its
//! partners notice the [rollback](crate::rollback). If not, that same clock shows the pause. Raft's lease has then run out, so it
//! appends nothing until a quorum has answered, and no append of that term is sent any more.

use std::time::Duration;

use parking_lot::Mutex;

use crate::log::Log;
use crate::rollback::uptime;

/// A pause this long ends the term. Followers that run begin an election far sooner.
const PAUSE: Duration = Duration::from_secs(2);
/// With a long tick it takes this many instead, as a calm node sleeps for several.
const PAUSE_TICKS: u32 = 10;

/// What one replica has noticed of pauses.
pub(crate) struct Pauses {
    limit: Duration,
    /// The machine's uptime when it last looked, and its term at the last pause.
    state: Mutex<(Duration, Option<u64>)>,
}

impl Pauses {
    pub(super) fn new(tick: Duration) -> Self {
        Self { limit: PAUSE.max(PAUSE_TICKS * tick), state: (uptime(), None).into() }
    }

    /// The term that the last pause has ended. Call it at every tick.
    pub(super) fn look(&self, log: &Log) -> Option<u64> {
        let (looked, ended) = &mut *self.state.lock();
        let now = uptime();
        if now.saturating_sub(std::mem::replace(looked, now)) > self.limit {
            *ended = log.position().vote.map(|vote| vote.leader_id.term);
        }
        *ended
    }
}
