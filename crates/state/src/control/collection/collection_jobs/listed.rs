//! Keeps the few collection jobs that most tasks have in a list. Their table's trees would take ten times the memory.

use std::{borrow::Cow, ops::RangeInclusive};

use dap::JobId;
use itertools::Either;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{CollectionJobs, Job, JobState, Sequence};

/// A table is made anew for each use of a list, so a list must be short.
const MOST_LISTED: usize = 16;

/// One task's jobs. Either form is stored as a table.
#[derive(Clone)]
pub(crate) enum TaskJobs {
    /// In the order of their IDs, with the next place in the pool of the waiting and in that of the answered.
    Listed(Box<[(JobId, Job)]>, [Sequence; 2]),
    Table(Box<CollectionJobs>),
}

impl Default for TaskJobs {
    fn default() -> Self {
        CollectionJobs::default().into()
    }
}

impl From<CollectionJobs> for TaskJobs {
    fn from(table: CollectionJobs) -> Self {
        match table.len() {
            ..=MOST_LISTED => {
                Self::Listed(table.jobs.into_iter().collect(), [table.waiting.next, table.answered.next])
            }
            _ => Self::Table(table.into()),
        }
    }
}

impl TaskJobs {
    pub(in crate::control::collection) fn read(&self) -> Cow<'_, CollectionJobs> {
        match self {
            Self::Table(table) => Cow::Borrowed(table),
            Self::Listed(jobs, next) => {
                let mut table = CollectionJobs::default();
                for &(id, job) in jobs {
                    table.jobs.insert(id, job);
                    let pool = table.pool(job.state);
                    pool.next = job.sequence;
                    pool.push(id, job.interval);
                }
                [table.waiting.next, table.answered.next] = *next;
                Cow::Owned(table)
            }
        }
    }

    pub(in crate::control::collection) fn change<T>(
        &mut self,
        change: impl FnOnce(&mut CollectionJobs) -> T,
    ) -> T {
        let mut table = match std::mem::take(self) {
            Self::Table(table) => *table,
            listed => listed.read().into_owned(),
        };
        let outcome = change(&mut table);
        *self = table.into();
        outcome
    }

    /// The jobs among `ids`, in order. This makes no table.
    fn among(&self, ids: RangeInclusive<JobId>) -> impl Iterator<Item = (JobId, Job)> {
        let from = match self {
            Self::Table(table) => Either::Left(table.jobs.range(*ids.start()..).map(|(&id, &job)| (id, job))),
            Self::Listed(jobs, _) => {
                Either::Right(jobs[jobs.partition_point(|(id, _)| id < ids.start())..].iter().copied())
            }
        };
        from.take_while(move |(id, _)| ids.contains(id))
    }

    pub(in crate::control::collection) fn get(&self, id: JobId) -> Option<Job> {
        self.among(id..=id).next().map(|(_, job)| job)
    }

    /// The waiting jobs among `ids`, each with a number that grows whenever it is made again or renewed.
    pub(in crate::control::collection) fn waiting_among(
        &self,
        ids: RangeInclusive<JobId>,
    ) -> impl Iterator<Item = (JobId, u64)> {
        self.among(ids)
            .filter(|(_, job)| job.state == JobState::Waiting)
            .map(|(id, job)| (id, job.sequence.0))
    }
}

impl Serialize for TaskJobs {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.read().serialize(to)
    }
}

impl<'de> Deserialize<'de> for TaskJobs {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        CollectionJobs::deserialize(from).map(Into::into)
    }
}

#[cfg(test)]
mod tests {
    use dap::{Bucket, Interval};
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::format::append;

    #[test]
    fn jobs_that_pass_between_a_list_and_a_table_are_stored_and_found_as_in_a_table_alone() {
        let (mut rng, mut forms) = (StdRng::seed_from_u64(1), [0; 2]);
        let (mut ours, mut table) = (TaskJobs::default(), CollectionJobs::default());
        for _ in 0..5000 {
            let (id, interval) =
                (JobId([rng.random_range(0..32); 16]), Interval::of(Bucket(rng.random_range(0..8))));
            let step = rng.random_range(0..5);
            let change = |jobs: &mut CollectionJobs| match step {
                0 => _ = jobs.insert(id, interval, JobState::Waiting),
                1 => _ = jobs.insert(id, interval, JobState::Answered),
                2 => jobs.answer(interval, JobState::TooSmall),
                _ => _ = jobs.remove(id),
            };
            ours.change(change);
            change(&mut table);
            forms[usize::from(matches!(ours, TaskJobs::Listed(..)))] += 1;
            assert_eq!(append(&ours, Vec::new()), append(&table, Vec::new()));
            assert_eq!(append(&ours.get(id), Vec::new()), append(&table.get(id), Vec::new()));
            let waiting = table.jobs.range(id..).filter(|(_, job)| job.state == JobState::Waiting);
            assert!(
                ours.waiting_among(id..=JobId([255; 16])).eq(waiting.map(|(&id, job)| (id, job.sequence.0)))
            );
        }
        assert!(forms.iter().all(|&count| count > 1000), "{forms:?}");
    }
}
