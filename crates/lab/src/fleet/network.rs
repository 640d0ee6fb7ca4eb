//! A simulated network between an install and a node: waits where its packets would be under way.
//!
//! A new connection costs three round trips, as TCP, TLS 1.3 and one request do. The node hears of it after
//! one and a half, and then waits a whole one for the end of the handshake. Nothing is lost or reordered.

use std::{str::FromStr, time::Duration};

use serde::{Deserialize, Deserializer, Serialize, de};
use tokio::time::{Instant, sleep_until};

/// The longest round trip that is simulated. Three of them stay well inside every timeout.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(2);

/// The range from which each install's round-trip time is drawn, evenly.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RoundTrip {
    shortest: Duration,
    longest: Duration,
}

impl RoundTrip {
    /// No simulated network.
    pub const NONE: Self = Self { shortest: Duration::ZERO, longest: Duration::ZERO };
    /// From a nearby city to the far side of the world.
    pub const INTERNET: Self =
        Self { shortest: Duration::from_millis(30), longest: Duration::from_millis(300) };

    pub(super) fn mean(self) -> Duration {
        (self.shortest + self.longest) / 2
    }

    pub(super) fn draw(self) -> Trip {
        Trip { round_trip: rand::random_range(self.shortest..=self.longest), delays: Delays::default() }
    }
}

/// Reads `30ms..300ms`, or one time such as `50ms` or `0`.
impl FromStr for RoundTrip {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (shortest, longest) = text.split_once("..").unwrap_or((text, text));
        let [shortest, longest] = [shortest, longest].map(admin::files::duration::parse);
        let shortest = shortest?;
        let longest = longest?;
        if shortest > longest {
            return Err(format!("{text:?} must begin with the shorter time, as in \"30ms..300ms\""));
        }
        if longest > MAX_ROUND_TRIP {
            return Err(format!("a round trip can take {MAX_ROUND_TRIP:?} at most"));
        }
        Ok(Self { shortest, longest })
    }
}

impl<'de> Deserialize<'de> for RoundTrip {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        String::deserialize(from)?.parse().map_err(de::Error::custom)
    }
}

/// For `#[serde(with)]`: a round trip as its two ends, and not as text.
pub(super) mod as_range {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::RoundTrip;

    pub(in crate::fleet) fn serialize<S: Serializer>(
        trip: &Option<RoundTrip>,
        to: S,
    ) -> Result<S::Ok, S::Error> {
        trip.map(|trip| (trip.shortest, trip.longest)).serialize(to)
    }

    pub(in crate::fleet) fn deserialize<'de, D: Deserializer<'de>>(
        from: D,
    ) -> Result<Option<RoundTrip>, D::Error> {
        Ok(Option::deserialize(from)?.map(|(shortest, longest)| RoundTrip { shortest, longest }))
    }
}

/// The parts of an upload's latency that are not the node's doing.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Delays {
    /// The simulated network's waits.
    pub network: Duration,
    /// How much longer than that the fleet took to go on, for want of CPU or of a finer timer.
    pub fleet: Duration,
}

impl Delays {
    /// What has been added since `earlier`.
    pub(super) fn since(self, earlier: Self) -> Self {
        Self { network: self.network - earlier.network, fleet: self.fleet - earlier.fleet }
    }
}

/// One install's network, and what it has cost so far.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Trip {
    pub round_trip: Duration,
    pub delays: Delays,
}

impl Trip {
    /// Waits while packets cross the network, one after the other. Two crossings are a round trip.
    pub(super) async fn cross(&mut self, crossings: u32) {
        if self.round_trip.is_zero() {
            return;
        }
        let wait = self.round_trip * crossings / 2;
        let arrival = Instant::now() + wait;
        sleep_until(arrival).await;
        self.delays.network += wait;
        self.delays.fleet += arrival.elapsed();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_trip_is_a_range_or_one_time() {
        assert_eq!("30ms..300ms".parse(), Ok(RoundTrip::INTERNET));
        assert_eq!(" 30 MS .. 300 ms".parse(), Ok(RoundTrip::INTERNET));
        assert_eq!("0".parse(), Ok(RoundTrip::NONE));
        assert_eq!("50ms".parse::<RoundTrip>().unwrap().draw().round_trip, Duration::from_millis(50));
        for (text, cause) in [("300ms..30ms", "shorter"), ("30..300", "duration"), ("1m", "at most")] {
            assert!(text.parse::<RoundTrip>().unwrap_err().contains(cause), "{text}");
        }
    }
}
