//! Which full batches a collector is known to want now.
//!
//! A job outlives its collector, and any one request may reach control long after its sender has gone. So it takes two to
//! seal a batch: a request that finds it full, and then a poll that began after that had been recorded.

use std::collections::BTreeMap;

use dap::{Interval, JobId};
use serde::{Deserialize, Serialize};

use crate::control::{Collection, Founded, Progress, ReadProgress};
use crate::{TaskKey, message::requests};

requests! {
    V6 Command NoteDemand => ();
    V6 Query IsDemanded => bool;
    V6 Query ReadDemands => Demands;
}

handlers! {
    commands: note_demand;
    queries: collection.is_demanded, collection.demands;
}

/// The pending intervals that a request has found full, each with the latest poll that has confirmed it.
pub type Demands = BTreeMap<(TaskKey, Interval), Option<Confirmation>>;

/// A poll's place in control's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Confirmation(u64);

/// Records that a request has found a waiting job's batch due, and at its minimum size.
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteDemand {
    /// The task that the job collects from.
    pub task: TaskKey,
    /// The collection job's ID.
    pub job: JobId,
    /// Whether the request is a poll, and the batch was [demanded](IsDemanded) already when it began.
    pub confirms: bool,
}

/// Asks whether a request has found a pending interval full.
#[derive(Debug, Serialize, Deserialize)]
pub struct IsDemanded(pub TaskKey, pub Interval);

/// Asks for every task's demands.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadDemands;

impl Collection {
    fn demands(&self, _: ReadDemands) -> Demands {
        self.demands.clone()
    }

    fn is_demanded(&self, IsDemanded(task, interval): IsDemanded) -> bool {
        self.demands.contains_key(&(task, interval))
    }
}

impl Founded {
    fn note_demand(&mut self, NoteDemand { task, job, confirms }: NoteDemand) {
        let Some((interval, Ok(Progress::Waiting))) = self.progress(ReadProgress { task, job }) else {
            return;
        };
        // Those that are no longer pending are cleared out once they are the greater part.
        if self.collection.demands.len() >= 2 * self.collection.batches.pending.len() {
            self.collection.demands.retain(|key, _| self.collection.batches.pending.contains(key));
        }
        let confirmation = confirms.then_some(Confirmation(self.index));
        self.collection
            .demands
            .entry((task, interval))
            .and_modify(|latest| *latest = confirmation.or(*latest))
            .or_default();
    }
}
