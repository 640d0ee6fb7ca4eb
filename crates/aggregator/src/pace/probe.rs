//! Finds out whether senders that reuse a connection at once would really run out of requests.
//!
//! A short rest proves little. An HTTP/2 connection never rests, and most proxies reuse their newest connection however many
//! they have. So now and then one whole period is a *probe*: its entry is held back, and the sockets are also read after two
//! thirds of it. Senders with requests to spare go on at their usual rate in the last third, and the others have fallen silent.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

/// The share of a probe after which its count begins.
const LEAD_SHARE: f32 = 2.0 / 3.0;
/// A probe whose last reading is later than this shows nothing, since its entry has left by then.
const GRACE: Duration = Duration::from_millis(4);
/// The periods between two probes, if the last found a sender that runs out, and if it did not. The first is what probes cost
/// such a sender.
const PERIODS_APART: [u32; 2] = [30, 8];
/// A sender is judged only if this many of its uploads are expected in the count. With fewer, the outcome would be chance.
const LEAST_EXPECTED: f32 = 3.0;
/// A count may fall short by this share, or by the standard deviation of a random stream's if that is more.
const TOLERANCE: f32 = 0.2;
/// The most senders that are followed at once.
const MOST_SENDERS: usize = 256;

/// One worker's probes. An upload is *hasty* if its connection's rest was too short to show that it can wait.
#[derive(Default)]
pub(super) struct Probe {
    /// Those that have made hasty uploads, by [`Habit::sender`](super::Habit::sender).
    senders: BTreeMap<u16, Sender>,
    /// Since when their uploads have been counted.
    since: Option<Instant>,
    phase: Phase,
    has_found_spare: bool,
}

#[derive(Default)]
struct Sender {
    uploads: u32,
    hasty: u32,
    /// Its uploads a second before the probe.
    usual_rate: f32,
    spare_share: f32,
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
    /// Notes an upload. Returns how much of its usual rate its sender kept up in the last probe, from 0 to 1.
    pub(super) fn note_upload(&mut self, sender: u16, is_hasty: bool) -> f32 {
        if is_hasty && self.senders.len() < MOST_SENDERS && matches!(self.phase, Phase::Resting) {
            self.senders.entry(sender).or_default();
        }
        let Some(sender) = self.senders.get_mut(&sender) else { return 0.0 };
        sender.uploads += 1;
        sender.hasty += u32::from(is_hasty);
        sender.spare_share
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

    /// Ends the cycle that began at `now`.
    pub(super) fn end_cycle(&mut self, now: Instant, period: Duration) {
        let counted_for = now - *self.since.get_or_insert(now);
        self.phase = match self.phase {
            Phase::Resting if counted_for < PERIODS_APART[usize::from(self.has_found_spare)] * period => {
                return;
            }
            Phase::Resting => self.begin(now, period, counted_for),
            // A worker that is behind begins its cycles early. One in the count has the entry written, and so spoils it.
            Phase::Leading { until, .. } if now < until => return,
            Phase::Leading { end, .. } if now + GRACE / 2 < end => Phase::Counting { until: end },
            Phase::Counting { until } if (until..until + GRACE).contains(&now) => {
                self.judge(counted_for);
                Phase::Resting
            }
            _ => Phase::Resting,
        };
        self.since = Some(now);
        self.senders.values_mut().for_each(|sender| (sender.uploads, sender.hasty) = (0, 0));
    }

    /// Forgets the senders that no probe could help, and begins one if any is left.
    fn begin(&mut self, now: Instant, period: Duration, counted_for: Duration) -> Phase {
        let lead = period.mul_f32(LEAD_SHARE);
        self.senders.retain(|_, sender| {
            sender.usual_rate = sender.uploads as f32 / counted_for.as_secs_f32();
            sender.hasty > 0 && sender.usual_rate * (period - lead).as_secs_f32() >= LEAST_EXPECTED
        });
        self.has_found_spare &= !self.senders.is_empty();
        if self.senders.is_empty() {
            Phase::Resting
        } else {
            Phase::Leading { until: now + lead, end: now + period }
        }
    }

    fn judge(&mut self, counted_for: Duration) {
        for sender in self.senders.values_mut() {
            let expected = sender.usual_rate * counted_for.as_secs_f32();
            let enough = expected - expected.sqrt().max(TOLERANCE * expected);
            sender.spare_share = (sender.uploads as f32 / enough.max(1.0)).min(1.0);
        }
        self.has_found_spare = self.senders.values().all(|sender| sender.spare_share > 0.5);
    }
}
