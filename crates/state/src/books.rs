//! What a lane or a shard holds of each task: a copy of which buckets are closed, and the [accounts](crate::aggregates).

use std::{collections::BTreeMap, sync::Arc};

use dap::Bucket;
use internment::ArcIntern;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Closed, TaskKey, aggregates::Account, by_bucket::ByBucket};

/// Every task that has an account has a [`Closed`] too.
#[derive(Clone, Default)]
pub(crate) struct Books {
    /// A node has about twenty groups, and they hold the same for a task. So do many quiet tasks. Equal ones are in memory once.
    pub closed: BTreeMap<TaskKey, ArcIntern<Closed>>,
    /// Accounts are copied on write, so that a checkpoint freezes any number of them in a moment.
    pub accounts: ByBucket<Arc<Account>>,
}

impl Books {
    pub(crate) fn account(&mut self, task: TaskKey, bucket: Bucket) -> &mut Account {
        self.closed.entry(task).or_default();
        Arc::make_mut(self.accounts.get_or_default(task, bucket))
    }

    pub(crate) fn remove(&mut self, task: TaskKey) {
        self.closed.remove(&task);
        self.accounts.take_if(task, |_, _| true);
    }
}

/// One task, as it is stored.
type Stored<C, A> = (TaskKey, (C, Vec<(Bucket, A)>));

impl FromIterator<Stored<Closed, Account>> for Books {
    fn from_iter<I: IntoIterator<Item = Stored<Closed, Account>>>(tasks: I) -> Self {
        let mut books = Self::default();
        for (task, (closed, accounts)) in tasks {
            books.closed.insert(task, closed.into());
            books.accounts.extend(task, accounts.into_iter().map(|(bucket, it)| (bucket, it.into())));
        }
        books
    }
}

impl Serialize for Books {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut accounts = self.accounts.by_task().peekable();
        to.collect_seq(self.closed.iter().map(|(&task, closed)| -> Stored<&Closed, _> {
            (task, (closed, accounts.next_if(|it| it.0 == task).map(|it| it.1).unwrap_or_default()))
        }))
    }
}

impl<'de> Deserialize<'de> for Books {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Vec::deserialize(from).map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use dap::Interval;

    use super::*;
    use crate::{
        aggregates::{Aggregates, Close},
        format::{append, decode},
    };

    #[test]
    fn groups_that_were_told_the_same_hold_it_once_also_after_a_restart_and_change_apart() {
        let tell = |group: &mut Aggregates, batches: u64| {
            let mut closed = Closed::default();
            (0..batches).for_each(|at| closed.collect(Interval::of(Bucket(2 * at))));
            group.close(Close { tasks: vec![(TaskKey(1), closed)], watermark: None });
        };
        let [mut one, mut other] = <[Aggregates; 2]>::default();
        tell(&mut one, 2);
        tell(&mut other, 2);
        let loaded: Books = decode(&append(&other.tasks, Vec::new())).unwrap();
        let place = |books: &Books| std::ptr::from_ref::<Closed>(&books.closed[&TaskKey(1)]);
        assert_eq!([place(&other.tasks), place(&loaded)], [place(&one.tasks); 2]);
        tell(&mut one, 3);
        assert_eq!([one, other].map(|it| it.tasks.closed[&TaskKey(1)].is_open(Bucket(4))), [false, true]);
    }
}
