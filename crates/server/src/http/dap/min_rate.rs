//! The minimum rate at which a client must send its request, or read its reply.
//!
//! Every byte buys its client a little time, and time cannot be saved up. A client that has fallen behind is
//! *stalled*, whether it is silent or trickles, and is the first to go when others need what it holds.

use std::time::Duration;

/// The longest that a request's head may take, and then its body.
pub(crate) const MAX_TIME: Duration = Duration::from_secs(30);
/// The rate asked of a client that holds little memory. The slowest mobile links manage it.
const MIN_BYTES_A_SECOND: f64 = 4096.0;

/// How much time `bytes` buy for a client that holds `held` bytes of memory. The more it holds the faster it
/// must be: fast enough to fill that memory within [`MAX_TIME`].
pub(crate) fn time_bought(bytes: usize, held: usize) -> Duration {
    let rate = MIN_BYTES_A_SECOND.max(held as f64 / MAX_TIME.as_secs_f64());
    Duration::from_secs_f64(bytes as f64 / rate)
}

/// The longest that a Leader's body may take, once its handler has `taken` so many bytes of it. A job that has been sent can
/// hardly be made smaller, so it gets the time that a narrow link needs. Any other body has [`MAX_TIME`].
pub(crate) fn time_for_job(taken: usize) -> Duration {
    MAX_TIME + time_bought(taken, 0)
}
