//! An index in memory alone, which is the reference model for the one on disk.

use std::{collections::BTreeMap, io, ops::Range};

use crate::{Minute, Record, Store};

/// A [`Store`] in a plain map: the simulator's store, and what the index on disk is tested against.
#[derive(Clone, Default)]
pub struct Memory {
    records: BTreeMap<u128, Record>,
    watermark: Minute,
}

impl Memory {
    /// How many records it holds.
    pub fn records(&self) -> usize {
        self.records.len()
    }
}

impl Store for Memory {
    fn insert(&mut self, records: &[Record]) -> io::Result<Vec<Option<u64>>> {
        let insert = |record: &Record| {
            let owner = self.get(record.key)?;
            if owner.is_none() {
                self.records.insert(record.key, *record);
            }
            Ok(owner)
        };
        records.iter().map(insert).collect()
    }

    fn get(&self, key: u128) -> io::Result<Option<u64>> {
        Ok(self.records.get(&key).map(|record| record.value))
    }

    fn forget_through(&mut self, watermark: Minute) {
        if watermark > self.watermark {
            self.watermark = watermark;
            self.records.retain(|_, record| record.expires > watermark);
        }
    }

    fn forget(&mut self, expiries: &[Range<Minute>]) {
        self.records.retain(|_, record| !expiries.iter().any(|range| range.contains(&record.expires)));
    }
}
