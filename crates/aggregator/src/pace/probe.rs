//! Finds out whether senders that reuse a connection at once would really run out of requests.
//!
//! A short rest proves little. An HTTP/2 connection never rests, and most proxies reuse their newest connection however many
//! they have. So now and then one whole period is a *probe*: its entry is held back, and the sockets are also read after two
//! thirds of it. Senders with requests to spare go on at their usual rate in the last third, and the others have fallen silent.

use std::time::{Duration, Instant};

/// The share of a probe after which its count begins.
const LEAD_SHARE: f32 = 2.0 / 3.0;
/// A probe whose last reading is later than this shows nothing, since its entry has left by then.
const GRACE: Duration = Duration::from_millis(4);
/// The fewest and the most periods between two probes. The gap grows fourfold while some sender cannot wait, since each probe
/// delays that one.
const PERIODS_APART: [u32; 2] = [8, 256];
/// A probe that would end a hurry is this many periods long, so that a pool that barely suffices stays hurried.
const HEADROOM: f32 = 1.5;
/// A probe is made only if this many uploads are expected in its count. With fewer, the outcome would be chance.
const LEAST_EXPECTED: f32 = 3.0;
/// A count may fall short by this share, or by the standard deviation of a random stream's if that is more.
const TOLERANCE: f32 = 0.2;

/// One worker's probes.
#[derive(Default)]
pub(super) struct Probe {
    /// The uploads of the current phase, and when that began.
    uploads: u32,
    since: Option<Instant>,
    /// Whether any came after too short a rest to show that it can wait.
    has_hasty: bool,
    phase: Phase,
    /// Uploads a second before the last probe, and how much of that was kept up in it.
    usual_rate: f32,
    spare_share: f32,
    periods_apart: u32,
}

#[derive(Clone, Copy, Default)]
enum Phase {
    #[default]
    Resting,
    Leading {
        until: Instant,
        end: Instant,
    },
    Counting {
        until: Instant,
    },
}

impl Probe {
    /// Notes an upload. Returns how much of their usual rate the senders kept up in the last probe, from 0 to 1.
    pub(super) fn note_upload(&mut self, is_hasty: bool) -> f32 {
        self.uploads += 1;
        self.has_hasty |= is_hasty;
        self.spare_share
    }

    /// Until when the open entry must be held at most, if a probe has yet to count.
    pub(super) fn holds_until(&self) -> Option<Instant> {
        let Phase::Leading { end, .. } = self.phase else { return None };
        Some(end + GRACE)
    }

    /// When a running probe next needs the sockets read, even if none is ready.
    pub(super) fn due(&self) -> Option<Instant> {
        let (Phase::Leading { until, .. } | Phase::Counting { until }) = self.phase else { return None };
        Some(until)
    }

    /// Ends the cycle that began at `now`. `has_pressed` says that some connection is [pressed](super::habit). A probe is
    /// then also its chance to be seen idle.
    pub(super) fn end_cycle(&mut self, now: Instant, period: Duration, has_pressed: bool) {
        let (counted_for, [fewest, most]) = (now - *self.since.get_or_insert(now), PERIODS_APART);
        let is_calm = self.spare_share > 0.5 && !has_pressed;
        if is_calm || self.periods_apart == 0 {
            self.periods_apart = fewest;
        }
        self.phase = match self.phase {
            Phase::Resting if counted_for < self.periods_apart * period => return,
            Phase::Resting if is_calm => self.begin(now, period, counted_for),
            Phase::Resting => self.begin(now, period.mul_f32(HEADROOM), counted_for),
            // A worker that is behind begins its cycles early. One in the count has the entry written, and so spoils it.
            Phase::Leading { until, .. } if now < until => return,
            Phase::Leading { end, .. } if now + GRACE / 2 < end => Phase::Counting { until: end },
            phase => {
                if matches!(phase, Phase::Counting { until } if (until..until + GRACE).contains(&now)) {
                    self.judge(counted_for);
                }
                self.periods_apart = (4 * self.periods_apart).min(most);
                Phase::Resting
            }
        };
        (self.since, self.uploads, self.has_hasty) = (Some(now), 0, false);
    }

    /// Begins a probe, if one could show anything.
    fn begin(&mut self, now: Instant, period: Duration, counted_for: Duration) -> Phase {
        let lead = period.mul_f32(LEAD_SHARE);
        self.usual_rate = self.uploads as f32 / counted_for.as_secs_f32();
        if self.has_hasty && self.usual_rate * (period - lead).as_secs_f32() >= LEAST_EXPECTED {
            return Phase::Leading { until: now + lead, end: now + period };
        }
        (self.spare_share, self.periods_apart) = (0.0, 0);
        Phase::Resting
    }

    fn judge(&mut self, counted_for: Duration) {
        let expected = self.usual_rate * counted_for.as_secs_f32();
        let enough = expected - expected.sqrt().max(TOLERANCE * expected);
        self.spare_share = (self.uploads as f32 / enough.max(1.0)).min(1.0);
    }
}
