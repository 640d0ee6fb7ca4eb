//! Timer coalescing. A node has dozens of periodic tasks, and a wake-up costs more than any of them does. So their
//! waits all end on the node's ticks.

use std::sync::LazyLock;

use tokio::time::Instant;

use crate::api::Timing;

/// The first tick.
static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

impl Timing {
    /// The time of the tick that is nearest to this many ticks from now.
    pub(crate) fn after(&self, ticks: u32) -> Instant {
        let since = (ORIGIN.elapsed() + self.tick / 2).as_nanos();
        let nearest = since - since % self.tick.as_nanos();
        *ORIGIN + std::time::Duration::from_nanos(nearest as u64) + ticks * self.tick
    }

    /// Sleeps for about this many ticks.
    pub(crate) fn sleep(&self, ticks: u32) -> tokio::time::Sleep {
        tokio::time::sleep_until(self.after(ticks))
    }
}
