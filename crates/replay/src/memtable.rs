//! The memtable: a hash map of the records that are in no sorted file yet.

use std::{
    collections::{HashMap, hash_map::Entry},
    hash::{BuildHasherDefault, Hasher},
    io,
    ops::Range,
    sync::Arc,
};

use crate::{
    Minute, Record,
    forgotten::Forgotten,
    key,
    sorted_file::{Folder, SortedFile, Writer},
};

/// The size at which a memtable asks for a checkpoint. The map doubles past 229,376 records (8.7 MB), and stopping
/// short of that leaves room for the calls under way. Below 100,000 reports a second, timed checkpoints come first.
/// Shards fill at one pace, so each index draws its own size, and they ask out of step.
pub(crate) const FULL_RECORDS: Range<usize> = 160_000..220_000;

#[derive(Default)]
pub(crate) struct Memtable(HashMap<u128, Held, BuildHasherDefault<KeyHasher>>);

/// A record without its key.
struct Held {
    value: u64,
    expires: Minute,
}

impl Memtable {
    /// Inserts the record, unless an unexpired one is there: then gives that one's value.
    pub(crate) fn insert(
        &mut self,
        Record { key, value, expires }: Record,
        forgotten: &Forgotten,
    ) -> Option<u64> {
        match self.0.entry(key) {
            Entry::Occupied(held) if forgotten.keeps(held.get().expires) => Some(held.get().value),
            entry => {
                entry.insert_entry(Held { value, expires });
                None
            }
        }
    }

    pub(crate) fn get(&self, key: u128, forgotten: &Forgotten) -> Option<u64> {
        self.0.get(&key).filter(|held| forgotten.keeps(held.expires)).map(|held| held.value)
    }

    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    /// The map has eight slots for each seven records that it can hold, and a control byte for each.
    pub(crate) fn memory_bytes(&self) -> u64 {
        (self.0.capacity() * 8 / 7 * (size_of::<(u128, Held)>() + 1)) as u64
    }
}

/// Writes the memtables' unexpired records, if there are any, as one file.
pub(crate) fn flush(
    memtables: &[Arc<Memtable>],
    forgotten: &Forgotten,
    folder: &Folder,
) -> io::Result<Option<SortedFile>> {
    let mut records = Vec::with_capacity(memtables.iter().map(|memtable| memtable.len()).sum());
    for memtable in memtables {
        let live = memtable.0.iter().filter(|(_, held)| forgotten.keeps(held.expires));
        records.extend(live.map(|(&key, &Held { value, expires })| Record { key, value, expires }));
    }
    let expiries = records.iter().map(|record| record.expires);
    let Some((first, last)) = expiries.clone().min().zip(expiries.max()) else { return Ok(None) };
    records.sort_unstable_by_key(|record| key::place(record.key));
    let mut rest = &records[..];
    let file = Writer::new(folder, records.len(), first..=last)?.write(|end, out| {
        let segment;
        (segment, rest) = rest.split_at(rest.partition_point(|record| key::place(record.key) <= end));
        out.extend_from_slice(segment);
        Ok(())
    })?;
    Ok(Some(file))
}

/// A cheap hasher for the map. Keys are already secret-keyed hashes, so nobody can choose ones that collide.
#[derive(Default)]
struct KeyHasher(u64);

impl Hasher for KeyHasher {
    fn write(&mut self, _: &[u8]) {
        unreachable!("only 128-bit keys are hashed");
    }

    fn write_u128(&mut self, key: u128) {
        self.0 = key::hash(key);
    }

    fn finish(&self) -> u64 {
        self.0
    }
}
