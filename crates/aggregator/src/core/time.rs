//! Reads the voters' clocks, and gives the kinds of [cluster time](super::clock) that need more than the readings.

use std::{collections::BTreeMap, time::Duration};

use dap::{Role, Time};
use state::control::TaskSettings;
use tokio::time::sleep_until;

use super::{
    Core,
    alarms::AlarmKind,
    clock::{Proven, TimeBounds, disagreement},
    witnesses::CLOCK_TIMEOUT,
};
use crate::error::TransientError;

/// However many timestamps call for it, the voters' clocks are read no more often than this.
const CATCH_UP_GAP: Duration = Duration::from_millis(100);
/// No start or end is counted from a time that a step of the clocks may have moved by more than this.
const MAX_STEP_SECS: u64 = 10;

impl Core {
    /// Cluster time. No node judges anything by its own wall clock.
    pub fn now(&self) -> Option<Time> {
        self.clock.now()
    }

    /// Cluster time, with the earliest and the latest time that may be right.
    pub fn time_bounds(&self) -> Result<TimeBounds, TransientError> {
        self.clock.bounds().ok_or(TransientError::Starting)
    }

    /// Cluster time by a fresh reading, unless that is disputed. It is for what must not be dated too early.
    pub async fn undisputed_time(&self) -> Result<Option<Time>, TransientError> {
        self.read_clocks().await.ok_or(TransientError::Busy("control's voters do not tell the time"))?;
        Ok(self.clock.not_stepped_back().filter(|_| !self.clock.is_disputed()))
    }

    /// A time that has surely passed. A restore leaves the bucket of the loss open, so a Helper must release none that ends later.
    pub(crate) fn surely_passed(&self) -> Option<Proven> {
        self.clock.proven_with(self.cache()?.metadata.restored_at(), self.env.platform.kept_time())
    }

    /// Cluster time, unless the clocks disagree or have just stepped.
    pub(crate) async fn steady_time(&self) -> Option<Time> {
        let (now, bounds) = (self.undisputed_time().await.ok()??, self.time_bounds().ok()?);
        (bounds.doubted_step_secs().max(self.stepped_back_secs()) <= MAX_STEP_SECS).then_some(now)
    }

    /// How far the clocks have stepped back, while that is in doubt.
    pub fn stepped_back_secs(&self) -> u64 {
        self.clock.not_stepped_back().zip(self.now()).map_or(0, |(before, now)| before.minus(now.0).0)
    }

    /// The time that a Helper gives in its reply to a request that has come with this time of its `leader`'s.
    pub fn time_for_job(&self, leader: Option<Time>) -> Option<Time> {
        self.clock.told_to(leader)
    }

    /// Sets cluster time afresh, and returns it if a majority answered.
    pub(crate) async fn read_clocks(&self) -> Option<Time> {
        let cache = self.cache()?;
        // The first reading is judged by what has surely passed, and the watermark alone may be hours old.
        if cache.metadata.watermark.is_some() && self.clock.now().is_none() {
            self.ask_for_proofs(&cache.metadata, CLOCK_TIMEOUT).await;
        }
        let (voters, readings) = self.ask_witnesses(&cache.metadata).await?;
        let answered = voters.iter().zip(&readings).filter_map(|(&voter, &reading)| Some((voter, reading?)));
        let mut clocks = BTreeMap::from_iter(answered);
        // A node that starts between two such clocks cannot tell alone whether the cluster has been stopped for that long.
        let is_helper = cache.metadata.identity.role == Role::Helper;
        if is_helper && self.clock.counted().is_none() && disagreement(&clocks).is_some() {
            self.ask_for_count(clocks.keys().copied()).await;
        }
        let time = self.clock.set(readings, cache.metadata.watermark);
        if !clocks.contains_key(&self.id) {
            clocks.extend(self.wall_clock(self.id).await.map(|own| (self.id, own)));
        }
        match disagreement(&clocks) {
            Some((behind, ahead, gap)) => {
                let name =
                    |id| cache.metadata.members.get(&id).map_or("a former member", |member| &member.name);
                let detail = format!(
                    "the clock of {} is {} s behind that of {}",
                    name(behind),
                    gap.as_secs(),
                    name(ahead)
                );
                self.alarms.raise(AlarmKind::ClocksDisagree, None, detail);
            }
            None => self.alarms.clear(AlarmKind::ClocksDisagree, None),
        }
        time
    }

    /// Reads the voters' clocks again if one of `timestamps` is too early by cluster time, but not by this node's
    /// wall clock. If they cannot be read, nobody knows whether it is too early, so the request must be sent again.
    pub(crate) async fn catch_up_with(
        &self,
        timestamps: impl Iterator<Item = Time>,
    ) -> Result<(), TransientError> {
        let latest_allowed = self.now().ok_or(TransientError::Starting)?.plus(TaskSettings::MAX_LEAD_SECS);
        match timestamps.filter(|&time| time > latest_allowed).min() {
            // Boxed, because this is rare and every request's future would carry it.
            Some(early) => Box::pin(self.catch_up(early)).await,
            None => Ok(()),
        }
    }

    async fn catch_up(&self, early: Time) -> Result<(), TransientError> {
        let own_time = self.wall_clock(self.id).await.map(|own| Time(own.as_secs()));
        if own_time.is_none_or(|own| early > own.plus(TaskSettings::MAX_LEAD_SECS)) {
            return Ok(());
        }
        let read = self.catch_ups.run(|last| sleep_until(last + CATCH_UP_GAP), || self.read_clocks()).await;
        read.map(drop).ok_or(TransientError::Busy("the cluster's clocks cannot be read"))
    }
}
