//! What a node's jobs share as they take [places](super::places).

use std::collections::{BTreeMap, BTreeSet};

use dap::{JobId, Time};
use parking_lot::Mutex;
use state::{
    GroupId, TaskKey,
    control::{Occupancy, ReadPlaces},
};

use crate::{core::Core, error::TransientError};

/// What a node's jobs know of each task's places.
#[derive(Default)]
pub(super) struct KnownPlaces {
    /// The tasks of which a job is waiting. One is enough, since any job can fill the places that come free.
    waiting: Mutex<BTreeSet<TaskKey>>,
    /// The jobs that held places when control was last asked.
    pub holders: Mutex<BTreeMap<TaskKey, BTreeSet<JobId>>>,
    /// The tasks in which each lane's jobs may hold places.
    pub unsettled: Mutex<BTreeSet<(GroupId, TaskKey)>>,
    /// What each task's jobs last waited for, other than a free place.
    pub delays: Mutex<BTreeMap<TaskKey, Delay>>,
}

/// Why a task's jobs wait for the clock.
#[derive(Clone, Copy)]
pub(super) enum Delay {
    /// It must pass the task's skipped numbers, and does so at [this time](state::control::ReadNumberDue).
    NumberDue(Time),
    /// See [`state::control::MayHaveExpired`]. That ends when the time is proven, or the clocks are set back.
    Expiry,
}

pub(super) struct Waiter<'a>(&'a KnownPlaces, TaskKey);

impl KnownPlaces {
    pub(super) fn enter(&self, task: TaskKey) -> Option<Waiter<'_>> {
        self.waiting.lock().insert(task).then(|| Waiter(self, task))
    }

    /// The jobs that go before all others: those that hold places, since no other may get any until they end.
    pub(super) fn foremost(&self) -> BTreeSet<JobId> {
        self.holders.lock().values().flatten().copied().collect()
    }

    /// The tasks whose jobs wait for the clock.
    pub(super) fn delays(&self, core: &Core) -> BTreeMap<TaskKey, Delay> {
        let mut all = self.delays.lock();
        all.retain(|_, delay| match *delay {
            Delay::NumberDue(due) => core.clock.not_seen_to_step_forward() < Some(due),
            Delay::Expiry => core.clock.is_stepping(),
        });
        all.clone()
    }

    pub(super) fn note_unsettled(&self, lane: GroupId, task: TaskKey) {
        self.unsettled.lock().insert((lane, task));
    }

    pub(super) async fn read(&self, core: &Core, task: TaskKey) -> Result<Occupancy, TransientError> {
        let places = core.read(GroupId::CONTROL, &ReadPlaces(task)).await?;
        let mut holders = self.holders.lock();
        match places.held.is_empty() {
            true => holders.remove(&task),
            false => holders.insert(task, places.held.keys().copied().collect()),
        };
        Ok(places)
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.waiting.lock().remove(&self.1);
    }
}
