//! Hides how long a share's noise has taken to draw.
//!
//! Larger noise takes microseconds longer, and whoever learns its size from the time of a reply can take it off the total.
//! The sampler itself cannot change: another would give a batch that is released again a second sample of noise.

use std::time::Duration;

use dap::Vdaf;
use tokio::time::{Instant, sleep_until};

/// It outlasts the drawing of a few entries even on a busy machine.
const LEAST_STEP: Duration = Duration::from_millis(20);
/// More than an entry takes on average.
const STEP_PER_ENTRY: Duration = Duration::from_micros(20);

/// Has `draw` say when it began. Its wait for a thread must not count, or load could push its end to a step's edge.
pub(crate) fn timed<T>(draw: impl FnOnce() -> T) -> impl FnOnce() -> (Instant, T) {
    || (Instant::now(), draw())
}

/// Returns the `share` a whole number of steps after its drawing `began`, which is one unless the machine stalls.
pub(crate) async fn hide<T>(vdaf: &Vdaf, (began, share): (Instant, T)) -> T {
    let step = LEAST_STEP + STEP_PER_ENTRY * vdaf.vector().map_or(1, |(length, _)| length);
    sleep_until(began + step * (began.elapsed().div_duration_f64(step) as u32 + 1)).await;
    share
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_quick_draw_and_a_slow_one_are_released_equally_late() {
        let released_after = async |millis| {
            let (began, ()) = timed(|| ())();
            tokio::time::advance(Duration::from_millis(millis)).await;
            hide(&Vdaf::Count, (began, ())).await;
            began.elapsed()
        };
        assert_eq!(released_after(0).await, released_after(15).await);
        assert_eq!(released_after(25).await, released_after(35).await);
    }
}
