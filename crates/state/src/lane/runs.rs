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
pub(crate) struct Runs(VecDeque<Stretch>);

impl Runs {
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Stretch> {
        self.0.iter()
    }

    /// Those that begin at these indexes of the log.
    pub(super) fn beginning_in(&self, span: &Range<u64>) -> impl Iterator<Item = &Stretch> {
        let start = self.0.partition_point(|it| it.run.first < span.start);
        self.0.range(start..).take_while(|it| it.run.first < span.end)
    }

    /// Its name must stay as it is.
    pub(super) fn last_mut(&mut self) -> Option<&mut Stretch> {
        self.0.back_mut()
    }

    fn find(&self, name: Name) -> Result<usize, usize> {
        self.0.binary_search_by_key(&name, |it| it.run.name())
    }

    pub(super) fn get(&self, name: Name) -> Option<&Stretch> {
        self.0.get(self.find(name).ok()?)
    }

    /// Adds a run, in the place of any with its name.
    pub(crate) fn insert(&mut self, new: Stretch) {
        match self.find(new.run.name()) {
            Ok(at) => self.0[at] = new,
            Err(at) => {
                if self.0.len() == self.0.capacity() {
                    self.0.reserve_exact(1 + self.0.len() / 4);
                }
                self.0.insert(at, new);
            }
        }
    }

    pub(super) fn remove(&mut self, name: Name) -> Option<Stretch> {
        self.0.remove(self.find(name).ok()?)
    }

    pub(super) fn retain(&mut self, keeps: impl FnMut(&Stretch) -> bool) {
        self.0.retain(keeps);
    }
}

impl From<Vec<(Name, Stretch)>> for Runs {
    fn from(stored: Vec<(Name, Stretch)>) -> Self {
        Self(stored.into_iter().map(|(_, stretch)| stretch).collect())
    }
}

impl Serialize for Runs {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(self.0.iter().map(|it| (it.run.name(), it)))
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
                let run = Run { moved, ..Lane::default().append(first, Time(1), count, 1) };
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
