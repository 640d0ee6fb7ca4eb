//! The memory table: records that are in no run yet.

use std::{
    collections::{HashMap, hash_map::Entry},
    hash::{BuildHasherDefault, Hasher},
    io,
    sync::Arc,
};

use crate::{
    Minute, Record, key,
    run::{Folder, Run, Writer},
};

/// The map doubles past 57,344 records (2.2 MB). Stopping short leaves room for the calls under way.
const FULL_RECORDS: usize = 50_000;

#[derive(Default)]
pub(crate) struct Table(HashMap<u128, Claim, BuildHasherDefault<KeyHasher>>);

struct Claim {
    value: u64,
    expires: Minute,
}

impl Table {
    /// Inserts the record, unless an unexpired one is there: then gives that one's value.
    pub fn insert(&mut self, Record { key, value, expires }: Record, watermark: Minute) -> Option<u64> {
        match self.0.entry(key) {
            Entry::Occupied(held) if held.get().expires > watermark => Some(held.get().value),
            entry => {
                entry.insert_entry(Claim { value, expires });
                None
            }
        }
    }

    pub fn get(&self, key: u128, watermark: Minute) -> Option<u64> {
        self.0.get(&key).filter(|claim| claim.expires > watermark).map(|claim| claim.value)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_full(&self) -> bool {
        self.len() >= FULL_RECORDS
    }

    /// The map has eight buckets for each seven records that it can hold, and a control byte for each.
    pub fn memory_bytes(&self) -> u64 {
        (self.0.capacity() * 8 / 7 * (size_of::<(u128, Claim)>() + 1)) as u64
    }
}

/// Writes the tables' unexpired records, if there are any, as one run.
pub(crate) fn flush(tables: &[Arc<Table>], watermark: Minute, folder: &Folder) -> io::Result<Option<Run>> {
    let mut records = Vec::with_capacity(tables.iter().map(|table| table.len()).sum());
    for table in tables {
        let live = table.0.iter().filter(|(_, claim)| claim.expires > watermark);
        records.extend(live.map(|(&key, &Claim { value, expires })| Record { key, value, expires }));
    }
    let expiries = records.iter().map(|record| record.expires);
    let Some((first, last)) = expiries.clone().min().zip(expiries.max()) else { return Ok(None) };
    records.sort_unstable_by_key(|record| key::place(record.key));
    let mut rest = &records[..];
    let run = Writer::new(folder, records.len(), first..=last)?.write(|end, out| {
        let segment;
        (segment, rest) = rest.split_at(rest.partition_point(|record| key::place(record.key) <= end));
        out.extend_from_slice(segment);
        Ok(())
    })?;
    Ok(Some(run))
}

/// Keys are already secret-keyed hashes, so nobody can choose ones that collide.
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
