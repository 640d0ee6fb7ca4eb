//! The runs of one queue, in the order of their [names](super::Run::name).
//!
//! A quiet task has a run for nearly every report, so these are most of a Leader's memory while its Helper is away. Runs come at
//! one end and mostly go at the other. A tree would take twice the room for many, and twelve times for one.

use std::{collections::VecDeque, ops::Range};

use serde::{Deserialize, Serialize, Serializer};

use super::Stretch;

type Name = (u64, bool);

/// It is stored as a map from each run's name.
#[derive(Clone, Default, Deserialize)]
#[serde(from = "Vec<(Name, Stretch)>")]
pub(crate) struct Runs {
    all: VecDeque<Stretch>,
    bytes: u64,
}

impl Runs {
    pub(super) fn len(&self) -> usize {
        self.all.len()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Stretch> {
        self.all.iter()
    }

    /// Those that begin at these [places](super::Run::place).
    pub(super) fn beginning_in(&self, span: &Range<u64>) -> impl Iterator<Item = &Stretch> {
        let start = self.all.partition_point(|it| it.run.place() < span.start);
        self.all.range(start..).take_while(|it| it.run.place() < span.end)
    }

    /// The size of their reports.
    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    pub(super) fn last(&self) -> Option<&Stretch> {
        self.all.back()
    }

    /// Has the last run, which must exist, take in the reports of a `later` one.
    pub(super) fn extend_last(&mut self, later: &Stretch) {
        let Stretch { run, buckets, .. } = self.all.back_mut().expect("there is a run to extend");
        (run.last, run.until) = (later.run.last, later.run.until);
        run.count += later.run.count;
        run.bytes += later.run.bytes;
        *buckets = buckets.spanning(later.buckets);
        self.bytes += later.run.bytes;
    }

    fn find(&self, name: Name) -> Result<usize, usize> {
        self.all.binary_search_by_key(&name, |it| it.run.name())
    }

    pub(super) fn get(&self, name: Name) -> Option<&Stretch> {
        self.all.get(self.find(name).ok()?)
    }

    /// Adds a run, in the place of any with its name.
    pub(crate) fn insert(&mut self, new: Stretch) {
        self.bytes += new.run.bytes;
        match self.find(new.run.name()) {
            Ok(at) => self.bytes -= std::mem::replace(&mut self.all[at], new).run.bytes,
            Err(at) => {
                if self.all.len() == self.all.capacity() {
                    self.all.reserve_exact(1 + self.all.len() / 4);
                }
                self.all.insert(at, new);
            }
        }
    }

    pub(super) fn remove(&mut self, name: Name) -> Option<Stretch> {
        self.all.remove(self.find(name).ok()?).inspect(|gone| self.bytes -= gone.run.bytes)
    }

    pub(super) fn retain(&mut self, keeps: impl FnMut(&Stretch) -> bool) {
        self.all.retain(keeps);
        self.bytes = self.iter().map(|it| it.run.bytes).sum();
    }
}

impl From<Vec<(Name, Stretch)>> for Runs {
    fn from(stored: Vec<(Name, Stretch)>) -> Self {
        let bytes = stored.iter().map(|(_, it)| it.run.bytes).sum();
        Self { all: stored.into_iter().map(|(_, stretch)| stretch).collect(), bytes }
    }
}

impl Serialize for Runs {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(self.all.iter().map(|it| (it.run.name(), it)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use dap::{Bucket, Time};
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::{
        TaskKey,
        format::{append, decode},
        lane::{Lane, QueueKey, Run},
    };

    #[test]
    fn it_answers_and_is_stored_as_the_map_that_earlier_releases_used() {
        let (mut rng, mut ours, mut theirs) = (StdRng::seed_from_u64(1), Runs::default(), BTreeMap::new());
        for count in 0..2000 {
            let name @ (first, moved) = (rng.random_range(0..40), rng.random());
            assert_eq!(ours.get(name), theirs.get(&name));
            if rng.random() {
                let run = Run {
                    moved,
                    ..Lane { written: first, ..Lane::default() }.append(first, Time(1), count, 1)
                };
                let stretch =
                    Stretch::of(QueueKey { task: TaskKey(1), bucket: Bucket(1), due: Time(0) }, run);
                ours.insert(stretch.clone());
                theirs.insert(name, stretch);
            } else {
                assert_eq!(ours.remove(name), theirs.remove(&name));
            }
            let expected = theirs.range((first, false)..(first + 5, false)).map(|(_, stretch)| stretch);
            assert!(ours.beginning_in(&(first..first + 5)).eq(expected));
            let stored = append(&theirs, Vec::new());
            assert_eq!(append(&ours, Vec::new()), stored);
            ours = decode(&stored).unwrap();
        }
    }
}
