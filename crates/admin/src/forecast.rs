//! A linear forecast of the Leader's backlog: when it will be gone, or when the first disk will be full.

use std::{
    collections::BTreeMap,
    fmt,
    time::{Duration, Instant},
};

use aggregator::AlarmKind;
use anyhow::Result;
use indicatif::HumanDuration;
use serde::Serialize;
use state::GroupId;

use crate::{
    Admin, api,
    status::{NodeStatus, Status, megabytes},
};

/// A lane is behind if a report has waited this long in it. Younger ones are only on their way through.
const BEHIND_SECS: u64 = 10;
/// The time between the two readings of the backlog.
const WATCH: Duration = Duration::from_secs(2);

/// The alarms during which some reports do not move at all.
const HOLDS_REPORTS: [AlarmKind; 5] = [
    AlarmKind::TaskPaused,
    AlarmKind::ReportsHeld,
    AlarmKind::JobRefused,
    AlarmKind::HelperUnavailable,
    AlarmKind::LogIncomplete,
];

/// The most that a log is taken to need for a byte of reports. Entries of the smallest reports need up to 1.4, and a log
/// that is larger than this still holds finished ones.
const MAX_LOG_OVERHEAD: f64 = 1.5;
/// A byte of log takes this much of a disk's room, since the reserve grows with the logs.
const ROOM_PER_LOG_BYTE: f64 = 1.05;

/// Where the backlog is heading, if it goes on changing as it does now.
#[derive(Debug, PartialEq, Serialize)]
pub struct Forecast {
    /// Negative while the backlog shrinks.
    growth_bytes_per_sec: f64,
    /// When the slowest lane that is behind will have caught up. Absent unless they all shrink, as does the whole, and
    /// no report is stuck.
    ends_in_secs: Option<u64>,
    /// Absent if the backlog grows on no node.
    first_full: Option<Full>,
}

/// When a node's disk will be full.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
struct Full {
    in_secs: u64,
    node: String,
}

/// One lane's backlog, and how fast it changes.
struct Trend {
    bytes: u64,
    growth_bytes_per_sec: f64,
    is_behind: bool,
}

/// A node's name, its room in bytes, and the groups that it stores, each with the size of its log there.
type Disk = (String, u64, Vec<(GroupId, u64)>);

impl Forecast {
    /// Reads the backlog twice, and extrapolates. Returns `None` at once if `status` shows no lane that is behind.
    pub async fn measure(admin: &Admin, status: &Status) -> Result<Option<Self>> {
        if !has_lane_behind(status) {
            return Ok(None);
        }
        // The caller's reading may be seconds old by now.
        let before = admin.call(&api::ReadBacklog {}).await?;
        let started = Instant::now();
        tokio::time::sleep(WATCH).await;
        let after = admin.call(&api::ReadBacklog {}).await?;
        Ok(Self::between(&before, &after, started.elapsed(), status))
    }

    /// Extrapolates from two readings that are `gap` apart, if `status` shows a lane that is behind.
    pub fn between(
        before: &[api::LaneBacklog],
        after: &[api::LaneBacklog],
        gap: Duration,
        status: &Status,
    ) -> Option<Self> {
        if !has_lane_behind(status) || gap < WATCH {
            return None;
        }
        let (Status { nodes, groups, .. }, secs) = (status, gap.as_secs_f64());
        let trends = after.iter().filter_map(|after| {
            let before = before.iter().find(|before| before.lane == after.lane)?.waiting?;
            let now = after.waiting?;
            let growth_bytes_per_sec = (now.bytes as f64 - before.bytes as f64) / secs;
            Some((
                after.lane,
                Trend { bytes: now.bytes, growth_bytes_per_sec, is_behind: is_behind(&now, status) },
            ))
        });
        let disks = nodes.iter().filter_map(|NodeStatus { info, health, .. }| {
            let stored = groups.iter().filter(|group| group.info.nodes.contains(&info.id));
            let health = health.as_ref()?;
            let log_bytes = |id: GroupId| {
                health
                    .replicas
                    .iter()
                    .find(|replica| replica.group.0 == id.0)
                    .map_or(0, |replica| replica.log_bytes)
            };
            let logs = stored.map(|group| (group.info.id, log_bytes(group.info.id)));
            Some((info.member.name.clone(), health.room_bytes?, logs.collect()))
        });
        let mut forecast = Self::new(&trends.collect(), disks);
        // Other reports come and go beside those that are stuck, which can look like progress.
        forecast
            .ends_in_secs
            .take_if(|_| status.alarms.iter().any(|alarm| HOLDS_REPORTS.contains(&alarm.kind)));
        Some(forecast)
    }

    fn new(trends: &BTreeMap<GroupId, Trend>, disks: impl Iterator<Item = Disk>) -> Self {
        let ends = trends.values().filter(|lane| lane.is_behind).map(|lane| {
            (lane.growth_bytes_per_sec < 0.0).then(|| (lane.bytes as f64 / -lane.growth_bytes_per_sec) as u64)
        });
        let fulls = disks.filter_map(|(node, room_bytes, groups)| {
            let growths = groups.iter().filter_map(|(id, log_bytes)| {
                let lane = trends.get(id)?;
                let overhead = (*log_bytes as f64 / lane.bytes.max(1) as f64).clamp(1.0, MAX_LOG_OVERHEAD);
                Some(lane.growth_bytes_per_sec * overhead * ROOM_PER_LOG_BYTE)
            });
            let growth: f64 = growths.sum();
            (growth > 0.0).then(|| Full { in_secs: (room_bytes as f64 / growth) as u64, node })
        });
        let growth_bytes_per_sec = trends.values().map(|lane| lane.growth_bytes_per_sec).sum();
        let last_end = ends.into_iter().try_fold(0, |latest, end| Some(end?.max(latest)));
        Self {
            growth_bytes_per_sec,
            ends_in_secs: last_end.filter(|_| growth_bytes_per_sec < 0.0),
            first_full: fulls.min(),
        }
    }
}

fn is_behind(lane: &api::Waiting, status: &Status) -> bool {
    lane.since.zip(status.time).is_some_and(|(since, now)| since.plus(BEHIND_SECS) <= now)
}

fn has_lane_behind(status: &Status) -> bool {
    status.backlog.iter().filter_map(|lane| lane.waiting.as_ref()).any(|lane| is_behind(lane, status))
}

impl fmt::Display for Forecast {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let about = |secs| HumanDuration(Duration::from_secs(secs));
        let verb = if self.growth_bytes_per_sec < 0.0 { "shrinking" } else { "growing" };
        match self.growth_bytes_per_sec.abs().ceil() as u64 {
            0 => write!(f, "not shrinking; ")?,
            1..100_000 => write!(f, "{verb} by less than 0.1 MB/s; ")?,
            bytes => write!(f, "{verb} by {}/s; ", megabytes(bytes))?,
        }
        match self.ends_in_secs {
            Some(secs) => write!(f, "gone in about {}", about(secs))?,
            None => write!(f, "no end in sight")?,
        }
        match &self.first_full {
            Some(Full { in_secs, node }) => write!(f, "; {node}'s disk lasts about {}", about(*in_secs)),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Lanes 0 and 1 are on node a, and lane 2 on node b. Each holds 600 MB.
    fn forecast(megabytes_per_sec: [f64; 3]) -> String {
        let trend =
            |rate: f64| Trend { bytes: 600_000_000, growth_bytes_per_sec: rate * 1e6, is_behind: true };
        let trends = (0..).map(GroupId).zip(megabytes_per_sec.map(trend)).collect();
        let disks = [
            ("a".into(), 72_000_000_000, vec![(GroupId(0), 600_000_000), (GroupId(1), 600_000_000)]),
            ("b".into(), 54_000_000_000, vec![(GroupId(2), 600_000_000)]),
        ];
        Forecast::new(&trends, disks.into_iter()).to_string()
    }

    #[test]
    fn a_backlog_ends_with_its_slowest_lane() {
        assert_eq!(forecast([-10.0, -2.0, -5.0]), "shrinking by 17.0 MB/s; gone in about 5 minutes");
        assert_eq!(forecast([-10.0, 0.0, -5.0]), "shrinking by 15.0 MB/s; no end in sight");
    }

    #[test]
    fn a_growing_backlog_has_no_end_though_its_oldest_lane_shrinks() {
        let trend = |growth_bytes_per_sec, is_behind| Trend { bytes: 1000, growth_bytes_per_sec, is_behind };
        let trends = [(GroupId(0), trend(-1000.0, true)), (GroupId(1), trend(5000.0, false))];
        assert_eq!(Forecast::new(&trends.into(), std::iter::empty()).ends_in_secs, None);
    }

    #[test]
    fn a_slow_change_is_not_given_as_zero() {
        assert_eq!(forecast([0.0; 3]), "not shrinking; no end in sight");
        assert!(forecast([0.001; 3]).starts_with("growing by less than 0.1 MB/s; "));
    }

    #[test]
    fn a_disk_fills_with_what_the_log_adds_to_its_reports_and_with_the_reserve() {
        let lasts = |log_bytes| {
            let trend = Trend { bytes: 1000, growth_bytes_per_sec: 1.0, is_behind: true };
            let disk = ("a".into(), 1_000_000, vec![(GroupId(0), log_bytes)]);
            Forecast::new(&[(GroupId(0), trend)].into(), [disk].into_iter()).first_full.unwrap().in_secs
                / 1000
        };
        assert_eq!([0, 1300, 1_000_000].map(lasts), [952, 732, 634]);
    }

    #[test]
    fn a_disk_fills_with_every_lane_that_it_stores() {
        assert_eq!(forecast([5.0; 3]), "growing by 15.0 MB/s; no end in sight; a's disk lasts about 2 hours");
    }
}
