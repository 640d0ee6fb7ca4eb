//! Which jobs are to be [sifted](super::sieve).

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use dap::JobId;
use parking_lot::Mutex;
use state::{TaskKey, lane::FinishJob};
use tokio::time::Instant;

/// Sifting begins once this many jobs in a row have been mostly junk, and ends with one that is not.
const JUNK_JOBS: u32 = 8;
/// How long a task goes without it after a failure. A Helper of 0.6.0 refuses every such inquiry.
const REST: Duration = Duration::from_secs(30);
/// The most sifted jobs that are remembered of a task. Only those that end on another node or expire pile up.
const MOST_SIFTED: usize = 16_384;

/// What this node's jobs have seen of junk, in each task that has had any.
#[derive(Default)]
pub(super) struct Sieve(Mutex<BTreeMap<TaskKey, Junk>>);

#[derive(Default)]
struct Junk {
    jobs_in_a_row: u32,
    sifted: BTreeSet<JobId>,
    rests_until: Option<Instant>,
}

impl Sieve {
    pub(super) fn note_outcome(&self, task: TaskKey, outcome: &FinishJob) {
        let mut tasks = self.0.lock();
        let junk = tasks.entry(task).or_default();
        junk.sifted.remove(&outcome.id);
        if outcome.rejected().count() as u64 > outcome.aggregated() {
            junk.jobs_in_a_row = junk.jobs_in_a_row.saturating_add(1);
        } else if junk.sifted.is_empty() {
            tasks.remove(&task);
        } else {
            junk.jobs_in_a_row = 0;
        }
    }

    /// The `rest` of a sifted job needs no sifting either.
    pub(super) fn note_cut(&self, task: TaskKey, id: JobId, rest: JobId) {
        if let Some(junk) = self.0.lock().get_mut(&task).filter(|junk| junk.sifted.contains(&id)) {
            junk.sifted.insert(rest);
        }
    }

    /// Whether a job is to be sifted, if it is unsent.
    pub(super) fn is_due(&self, task: TaskKey, id: JobId) -> bool {
        self.0.lock().get(&task).is_some_and(|junk| {
            junk.jobs_in_a_row >= JUNK_JOBS
                && junk.rests_until <= Some(Instant::now())
                && !junk.sifted.contains(&id)
        })
    }

    pub(super) fn note_failure(&self, task: TaskKey) {
        self.0.lock().entry(task).or_default().rests_until = Some(Instant::now() + REST);
    }

    pub(super) fn note_sifted(&self, task: TaskKey, id: JobId) {
        let mut tasks = self.0.lock();
        let sifted = &mut tasks.entry(task).or_default().sifted;
        if sifted.len() >= MOST_SIFTED {
            sifted.clear();
        }
        sifted.insert(id);
    }
}
