//! A map that numbers its changes, so that a copy of it can be kept current by those alone.
//!
//! Invariants:
//! - Each row has the *revision* of its last change, and no two have the same. A change that leaves a row as it was is none.
//! - A removed row stays, empty. So copies hear of the removal, and its key is never free again.
//! - A clone takes constant time, and shares every row that has not changed since.
//! - Equal rows of any tables in a process are in memory once. A node of control has its own table, and its cache of that.
//! - Two tables have the same [`Checksum`] only if they have the same rows. A copy finds by this that the original has gone
//!   back in time, whatever their revisions say.

use std::{
    fmt,
    hash::{Hash, Hasher},
    ops::Bound::{Excluded, Unbounded},
    sync::Arc,
};

use imbl::{OrdMap, ordmap::DiffItem};
use internment::ArcIntern;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::format::append;

/// Other ways to find a table's rows. The table keeps them current, and does not store them.
pub trait Indexes<K, V>: Clone + Default {
    /// Follows the change of one row. Each side has the row's revision and its value, if it has one.
    fn update(&mut self, key: K, old: Option<(u64, &V)>, new: Option<(u64, &V)>);
}

impl<K, V> Indexes<K, V> for () {
    fn update(&mut self, _: K, _: Option<(u64, &V)>, _: Option<(u64, &V)>) {}
}

/// What a table can hold.
pub trait Value: Clone + Serialize + Send + Sync + 'static {}

impl<V: Clone + Serialize + Send + Sync + 'static> Value for V {}

/// An ordered map whose rows have revisions.
#[derive(Clone)]
pub struct Table<K, V: Value, I = ()> {
    rows: OrdMap<K, Row<V>>,
    by_revision: OrdMap<u64, K>,
    indexes: I,
    revision: u64,
    len: usize,
    checksum: Checksum,
    /// The row that [`Self::get_mut`] lent out last.
    lent: Option<K>,
}

#[derive(Clone)]
struct Row<V: Value> {
    revision: u64,
    settled: ArcIntern<Settled<V>>,
    /// It is the settled one, unless the row is lent out.
    value: Option<Arc<V>>,
}

struct Settled<V> {
    /// Of the key and the value.
    hash: u128,
    value: Option<Arc<V>>,
}

impl<V: Value> Row<V> {
    fn new(revision: u64, key: impl Serialize, value: Option<Arc<V>>) -> Self {
        let hash = blake3::hash(&append(&(key, &value), Vec::with_capacity(512)));
        let hash = u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
        let settled = ArcIntern::new(Settled { hash, value });
        Self { revision, value: settled.value.clone(), settled }
    }

    fn checksum(&self) -> u128 {
        self.settled.hash.wrapping_mul(2 * u128::from(self.revision) + 1)
    }

    fn live(&self) -> Option<(u64, &V)> {
        Some((self.revision, self.value.as_deref()?))
    }
}

impl<V: Value> PartialEq for Row<V> {
    fn eq(&self, other: &Self) -> bool {
        self.settled == other.settled
    }
}

impl<V> PartialEq for Settled<V> {
    fn eq(&self, other: &Self) -> bool {
        self.hash == other.hash
    }
}

impl<V> Eq for Settled<V> {}

impl<V> Hash for Settled<V> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.hash.hash(state);
    }
}

/// Stands for all of a table's rows and their revisions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum(u128);

/// The rows of a table that have changed since some revision, or the first of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Changes<K, V> {
    /// Each row's revision, key and value, the oldest first.
    rows: Vec<(u64, K, Option<Arc<V>>)>,
    /// The table's revision and checksum, if no change is left out.
    end: Option<(u64, Checksum)>,
}

/// How a copy stands to its original, once it has taken some [`Changes`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Followed {
    /// It is the same.
    Current,
    /// More changes are to be asked for.
    Behind,
    /// It holds changes that the original has lost, and must be made anew.
    Astray,
}

impl<K: Ord + Copy + Serialize, V: Value, I: Indexes<K, V>> Table<K, V, I> {
    /// The value of a row.
    pub fn get(&self, key: &K) -> Option<&V> {
        self.shared(key).map(|value| &**value)
    }

    /// The same, for a caller that keeps it.
    pub fn shared(&self, key: &K) -> Option<&Arc<V>> {
        self.rows.get(key)?.value.as_ref()
    }

    /// Whether there is such a row.
    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    /// Every row, in the order of the keys.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&K, &V)> {
        self.range(..)
    }

    /// The rows with these keys, in order.
    pub fn range(&self, keys: impl std::ops::RangeBounds<K>) -> impl DoubleEndedIterator<Item = (&K, &V)> {
        self.rows.range(keys).filter_map(|(key, row)| Some((key, row.value.as_deref()?)))
    }

    /// Every key, in order.
    pub fn keys(&self) -> impl DoubleEndedIterator<Item = &K> {
        self.iter().map(|(key, _)| key)
    }

    /// Every value, in the order of the keys.
    pub fn values(&self) -> impl DoubleEndedIterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    /// How many rows there are.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether there is no row.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The largest key that has ever had a row.
    pub fn last_key_used(&self) -> Option<K> {
        self.rows.get_max().map(|&(key, _)| key)
    }

    /// A number that grows with every change. Nodes agree on it from format 6 on.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// The keys whose values are not those in `other`, in order. If one table stems from a clone of the other, this costs
    /// only as much as has changed since.
    pub fn differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = K> {
        other.rows.diff(&self.rows).map(|item| match item {
            DiffItem::Add(key, _) | DiffItem::Remove(key, _) | DiffItem::Update { new: (key, _), .. } => *key,
        })
    }

    pub(super) fn indexes(&self) -> &I {
        &self.indexes
    }

    /// Lends a row out for a change. Revisions and indexes show that once the table is next changed or settled.
    pub(crate) fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.settle();
        let value = self.rows.get_mut(key)?.value.as_mut()?;
        self.lent = Some(*key);
        Some(Arc::make_mut(value))
    }

    /// Takes back the row that was lent out. Control does so at the end of each entry.
    pub(crate) fn settle(&mut self) {
        if let Some(key) = self.lent.take() {
            let row = self.rows.get_mut(&key).expect("no row ever goes");
            let new = std::mem::replace(&mut row.value, row.settled.value.clone());
            self.change(key, new);
        }
    }

    pub(crate) fn insert(&mut self, key: K, value: V) {
        self.settle();
        self.change(key, Some(value.into()));
    }

    pub(crate) fn remove(&mut self, key: &K) -> Option<V> {
        self.settle();
        let old = self.get(key)?.clone();
        self.change(*key, None);
        Some(old)
    }

    /// Changes every row, which every node must then fetch. It is for rare events.
    pub(crate) fn change_all(&mut self, mut change: impl FnMut(&mut V)) {
        for key in Vec::from_iter(self.keys().copied()) {
            self.get_mut(&key).map(&mut change);
        }
        self.settle();
    }

    /// Gives out no revision up to this one.
    pub(crate) fn skip_revisions_to(&mut self, revision: u64) {
        self.settle();
        self.revision = self.revision.max(revision);
    }

    /// The same values, with no trace of how they came about.
    pub(crate) fn renumbered(&self) -> Self {
        self.iter().map(|(&key, value)| (key, value.clone())).collect()
    }

    fn change(&mut self, key: K, value: Option<Arc<V>>) {
        let new = Row::new(self.revision + 1, key, value);
        if self.rows.get(&key) != Some(&new) {
            self.put(key, new);
        }
    }

    fn put(&mut self, key: K, new: Row<V>) {
        let old = self.rows.insert(key, new.clone());
        if let Some(old) = &old {
            self.by_revision.remove(&old.revision);
            self.len -= usize::from(old.value.is_some());
            self.checksum.0 = self.checksum.0.wrapping_sub(old.checksum());
        }
        self.by_revision.insert(new.revision, key);
        self.len += usize::from(new.value.is_some());
        self.checksum.0 = self.checksum.0.wrapping_add(new.checksum());
        self.revision = new.revision;
        self.indexes.update(key, old.as_ref().and_then(Row::live), new.live());
    }

    /// The changes after `revision`, until they come to `max_bytes`.
    pub fn changes_since(&self, revision: u64, max_bytes: usize) -> Changes<K, V> {
        let (mut rows, mut bytes) = (Vec::new(), 0);
        for (&revision, &key) in self.by_revision.range((Excluded(revision), Unbounded)) {
            if bytes >= max_bytes {
                return Changes { rows, end: None };
            }
            let row = (revision, key, self.rows[&key].value.clone());
            bytes += postcard::experimental::serialized_size(&row).unwrap_or(0);
            rows.push(row);
        }
        Changes { rows, end: Some((self.revision, self.checksum)) }
    }

    /// Brings a copy forward by the changes since its own [revision](Self::revision).
    pub fn follow(&mut self, Changes { rows, end }: Changes<K, V>) -> Followed {
        for (revision, key, value) in rows {
            self.put(key, Row::new(revision, key, value));
        }
        let Some((revision, checksum)) = end else { return Followed::Behind };
        self.revision = revision;
        if checksum == self.checksum { Followed::Current } else { Followed::Astray }
    }
}

impl<K, V: Value, I: Default> Default for Table<K, V, I> {
    fn default() -> Self {
        Self {
            rows: OrdMap::new(),
            by_revision: OrdMap::new(),
            indexes: I::default(),
            revision: 0,
            len: 0,
            checksum: Checksum::default(),
            lent: None,
        }
    }
}

impl<K: Ord + Copy + Serialize, V: Value, I: Indexes<K, V>> std::ops::Index<&K> for Table<K, V, I> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the table has no such row")
    }
}

impl<K: Ord + Copy + Serialize, V: Value, I: Indexes<K, V>> FromIterator<(K, V)> for Table<K, V, I> {
    fn from_iter<T: IntoIterator<Item = (K, V)>>(rows: T) -> Self {
        let mut table = Self::default();
        rows.into_iter().for_each(|(key, value)| table.insert(key, value));
        table
    }
}

impl<K, V, I> fmt::Debug for Table<K, V, I>
where
    K: Ord + Copy + Serialize + fmt::Debug,
    V: Value + fmt::Debug,
    I: Indexes<K, V>,
{
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.iter()).finish()
    }
}

/// A table is stored as the changes that make it from an empty one.
impl<K: Ord + Copy + Serialize, V: Value, I: Indexes<K, V>> Serialize for Table<K, V, I> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.changes_since(0, usize::MAX).serialize(to)
    }
}

impl<'de, K, V, I> Deserialize<'de> for Table<K, V, I>
where
    K: Ord + Copy + Serialize + Deserialize<'de>,
    V: Value + Deserialize<'de>,
    I: Indexes<K, V>,
{
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let mut table = Self::default();
        match table.follow(Changes::deserialize(from)?) {
            Followed::Current => Ok(table),
            _ => Err(serde::de::Error::custom("a table's rows do not match its checksum")),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::format::decode;

    type Numbers = Table<u32, u8>;

    fn change(table: &mut Numbers, model: &mut BTreeMap<u32, u8>, rng: &mut StdRng) {
        let (key, value) = (rng.random_range(0..3000), rng.random_range(0..4));
        match rng.random_range(0..4) {
            0 => assert_eq!(table.remove(&key), model.remove(&key)),
            1 => table.get_mut(&key).into_iter().chain(model.get_mut(&key)).for_each(|it| *it = value),
            _ => {
                table.insert(key, value);
                model.insert(key, value);
            }
        }
    }

    #[test]
    fn a_copy_that_takes_small_pages_while_the_table_changes_ends_the_same_and_knows_what_differs() {
        let mut rng = StdRng::seed_from_u64(1);
        let (mut table, mut copy, mut model) = (Numbers::default(), Numbers::default(), BTreeMap::new());
        for _ in 0..300 {
            let (before, model_before) = (copy.clone(), model.clone());
            (0..rng.random_range(0..60)).for_each(|_| change(&mut table, &mut model, &mut rng));
            table.settle();
            while copy.follow(table.changes_since(copy.revision(), 30)) == Followed::Behind {
                change(&mut table, &mut model, &mut rng);
                table.settle();
            }
            assert!(copy.iter().eq(&model) && copy.len() == model.len() && copy.checksum == table.checksum);
            let keys = BTreeSet::from_iter(model.keys().chain(model_before.keys()).copied());
            let differs = |key: &u32| model.get(key) != model_before.get(key);
            // A row that has come and gone differs too.
            let found = copy.differences(&before).filter(|key| keys.contains(key));
            assert!(found.eq(keys.iter().copied().filter(differs)));
        }
        let loaded: Numbers = decode(&append(&table, Vec::new())).unwrap();
        assert_eq!((loaded.revision(), loaded.differences(&table).count()), (table.revision(), 0));
    }

    #[test]
    fn a_copy_shares_the_rows_that_it_was_sent_and_sees_no_change_before_it_is_sent() {
        let mut table = Numbers::from_iter([(1, 1)]);
        let copy: Numbers = decode(&append(&table, Vec::new())).unwrap();
        assert!(std::ptr::eq(&table[&1], &copy[&1]));
        *table.get_mut(&1).unwrap() = 2;
        assert_eq!([table[&1], copy[&1]], [2, 1]);
    }

    #[test]
    fn a_copy_of_changes_that_the_table_has_lost_is_astray_even_at_the_same_revision() {
        let mut table = Numbers::from_iter([(1, 1)]);
        let mut copy = table.clone();
        copy.insert(2, 2);
        assert_eq!(copy.clone().follow(table.changes_since(copy.revision(), 99)), Followed::Astray);
        table.insert(2, 3);
        assert_eq!(copy.follow(table.changes_since(copy.revision(), 99)), Followed::Astray);
    }

    #[test]
    fn a_row_that_is_left_as_it_was_keeps_its_revision_and_a_removed_one_its_key() {
        let mut table = Numbers::from_iter([(1, 1), (2, 2)]);
        *table.get_mut(&1).unwrap() = 1;
        table.insert(2, 2);
        assert_eq!(table.revision(), 2);
        table.remove(&2);
        assert_eq!((table.revision(), table.last_key_used(), table.len()), (3, Some(2), 1));
    }
}
