//! A map with a value for some buckets of some tasks.
//!
//! It is one tree for all tasks. Most have a bucket or two in a group, and a tree of their own would take several times the memory
//! (`journal/decisions/memory-of-many-tasks.md`). A clone takes constant time, and shares all that has not changed since.

use std::ops::Range;

use dap::Bucket;
use imbl::OrdMap;
use itertools::Itertools;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::TaskKey;

#[derive(Clone, Default)]
pub(crate) struct ByBucket<V>(OrdMap<(TaskKey, Bucket), V>);

impl<V: Clone + Default> ByBucket<V> {
    pub(crate) fn get(&self, task: TaskKey, bucket: Bucket) -> Option<&V> {
        self.0.get(&(task, bucket))
    }

    pub(crate) fn get_or_default(&mut self, task: TaskKey, bucket: Bucket) -> &mut V {
        self.0.entry((task, bucket)).or_default()
    }

    /// Every value, in the order of tasks and then of buckets.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (TaskKey, Bucket, &V)> {
        self.0.iter().map(|(&(task, bucket), value)| (task, bucket, value))
    }

    /// The task's values from this bucket on, in order.
    pub(crate) fn from(&self, task: TaskKey, first: Bucket) -> impl Iterator<Item = (Bucket, &V)> {
        let later = self.0.range((task, first)..);
        later.map_while(move |(&(of, bucket), value)| (of == task).then_some((bucket, value)))
    }

    /// The task's values in these buckets, in order.
    pub(crate) fn within(&self, task: TaskKey, buckets: Range<Bucket>) -> impl Iterator<Item = (Bucket, &V)> {
        self.from(task, buckets.start).take_while(move |&(bucket, _)| bucket < buckets.end)
    }

    /// Removes some of the task's values, and returns them in order.
    pub(crate) fn take_if(&mut self, task: TaskKey, goes: impl Fn(Bucket, &V) -> bool) -> Vec<(Bucket, V)> {
        let gone = self.from(task, Bucket(0)).filter(|&(bucket, value)| goes(bucket, value));
        let gone = Vec::from_iter(gone.map(|(bucket, _)| bucket));
        gone.into_iter().filter_map(|bucket| Some((bucket, self.0.remove(&(task, bucket))?))).collect()
    }

    pub(crate) fn extend(&mut self, task: TaskKey, values: impl IntoIterator<Item = (Bucket, V)>) {
        self.0.extend(values.into_iter().map(|(bucket, value)| ((task, bucket), value)));
    }

    /// Each task that has any values, with those.
    pub(crate) fn by_task(&self) -> impl Iterator<Item = (TaskKey, Vec<(Bucket, &V)>)> {
        self.iter().peekable().batching(|rows| {
            let task = rows.peek()?.0;
            Some((task, rows.peeking_take_while(|row| row.0 == task).map(|row| (row.1, row.2)).collect()))
        })
    }
}

/// It is stored as a map for each task that has any values.
impl<V: Clone + Default + Serialize> Serialize for ByBucket<V> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(self.by_task()).serialize(to)
    }
}

impl<'de, V: Clone + Default + Deserialize<'de>> Deserialize<'de> for ByBucket<V> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let mut all = Self::default();
        for (task, values) in Vec::<(TaskKey, Vec<(Bucket, V)>)>::deserialize(from)? {
            all.extend(task, values);
        }
        Ok(all)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::format::{append, decode};

    #[test]
    fn it_answers_and_is_stored_as_a_map_of_maps() {
        let mut rng = StdRng::seed_from_u64(1);
        let (mut ours, mut theirs) = (ByBucket::<u32>::default(), BTreeMap::<_, BTreeMap<_, u32>>::new());
        for _ in 0..3000 {
            let task = TaskKey([0, 1, 2, u32::MAX][rng.random_range(0..4)]);
            let [bucket, end] = [(); 2].map(|()| Bucket(rng.random_range(0..80u64).wrapping_sub(1)));
            let of_task = theirs.entry(task).or_default();
            if rng.random_ratio(1, 30) {
                let goes = |at: Bucket, value: &u32| at < end || *value > 1;
                let taken = Vec::from_iter(of_task.extract_if(.., |&at, value| goes(at, value)));
                assert_eq!(ours.take_if(task, goes), taken);
            } else {
                *ours.get_or_default(task, bucket) += 1;
                *of_task.entry(bucket).or_default() += 1;
            }
            let within = of_task.range(bucket..end.max(bucket)).map(|(&at, value)| (at, value));
            assert!(ours.within(task, bucket..end).eq(within));
            assert_eq!(ours.get(task, end), of_task.get(&end));
            theirs.retain(|_, of_task| !of_task.is_empty());
            let stored = append(&ours, Vec::new());
            assert_eq!(stored, append(&theirs, Vec::new()));
            ours = decode(&stored).unwrap();
        }
    }
}
