//! The same index on `fjall`: one database for the node, and a keyspace for each index.
//!
//! It gets the same 18 filter bits a key, pinned in memory, and larger memory tables. Its journal is never
//! synced while inserting. It cannot go back to a checkpoint, which a state machine would have to work around.

use std::{
    collections::HashMap,
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use anyhow::Result;
use fjall::{
    CompressionType, Database, Keyspace, KeyspaceCreateOptions, PersistMode,
    compaction::filter::{CompactionFilter, CompactionFilterResult, Context, Factory, ItemAccessor, Verdict},
    config::{
        BloomConstructionPolicy, CompressionPolicy, FilterPolicy, FilterPolicyEntry, PartitioningPolicy,
        PinningPolicy,
    },
};
use splitsum_replay::{Record, Store};

use crate::Engine;

pub struct FjallNode {
    dir: PathBuf,
    indexes: Vec<FjallIndex>,
    database: Database,
}

struct FjallIndex {
    keyspace: Keyspace,
    database: Database,
    watermark: Watermark,
}

#[derive(Clone, Default)]
struct Watermark(Arc<AtomicU32>);

impl Watermark {
    fn live_value(&self, stored: &[u8]) -> Option<u64> {
        let expires = u32::from_le_bytes(*stored.last_chunk()?);
        (expires > self.0.load(Relaxed)).then_some(u64::from_le_bytes(*stored.first_chunk()?))
    }
}

impl Factory for Watermark {
    fn name(&self) -> &str {
        "expiry"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(self.clone())
    }
}

impl CompactionFilter for Watermark {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> CompactionFilterResult {
        Ok(if self.live_value(&item.value()?).is_some() { Verdict::Keep } else { Verdict::Destroy })
    }
}

impl Store for FjallIndex {
    fn insert(&mut self, records: &[Record]) -> io::Result<Vec<Option<u64>>> {
        let (mut batch, mut fresh) = (self.database.batch(), HashMap::with_capacity(records.len()));
        let mut owners = Vec::with_capacity(records.len());
        for record in records {
            let owner = self.get(record.key)?.or_else(|| fresh.get(&record.key).copied());
            if owner.is_none() {
                let stored = (u128::from(record.expires) << 64 | u128::from(record.value)).to_le_bytes();
                batch.insert(&self.keyspace, record.key.to_be_bytes(), &stored[..12]);
                fresh.insert(record.key, record.value);
            }
            owners.push(owner);
        }
        batch.commit().map_err(io::Error::other)?;
        Ok(owners)
    }

    fn get(&self, key: u128) -> io::Result<Option<u64>> {
        let stored = self.keyspace.get(key.to_be_bytes()).map_err(io::Error::other)?;
        Ok(stored.and_then(|stored| self.watermark.live_value(&stored)))
    }

    fn forget_through(&mut self, watermark: u32) {
        self.watermark.0.fetch_max(watermark, Relaxed);
    }
}

fn keyspace_options() -> KeyspaceCreateOptions {
    KeyspaceCreateOptions::default()
        .max_memtable_size(16 << 20)
        .manual_journal_persist(true)
        .filter_policy(FilterPolicy::all(FilterPolicyEntry::Bloom(BloomConstructionPolicy::BitsPerKey(18.0))))
        .filter_block_pinning_policy(PinningPolicy::all(true))
        .filter_block_partitioning_policy(PartitioningPolicy::all(false))
        .index_block_pinning_policy(PinningPolicy::all(true))
        .index_block_partitioning_policy(PartitioningPolicy::all(false))
        .data_block_compression_policy(CompressionPolicy::all(CompressionType::None))
}

impl Engine for FjallNode {
    fn create(dir: &Path, indexes: usize) -> Result<Self> {
        let watermark = Watermark::default();
        let filter: Arc<dyn Factory> = Arc::new(watermark.clone());
        let database = Database::builder(dir)
            .worker_threads(3)
            .manual_journal_persist(true)
            .with_compaction_filter_factories(Arc::new(move |_| Some(filter.clone())))
            .open()?;
        let open = |number: usize| {
            let keyspace = database.keyspace(&number.to_string(), keyspace_options)?;
            Ok(FjallIndex { keyspace, database: database.clone(), watermark: watermark.clone() })
        };
        Ok(Self { dir: dir.into(), indexes: (0..indexes).map(open).collect::<Result<_>>()?, database })
    }

    fn indexes(&mut self) -> &mut [impl Store] {
        &mut self.indexes
    }

    fn settle(&mut self) -> Result<()> {
        for index in &self.indexes {
            index.keyspace.rotate_memtable_and_wait()?;
        }
        while self.database.active_compactions() > 0 {
            thread::sleep(Duration::from_millis(50));
        }
        Ok(self.database.persist(PersistMode::SyncAll)?)
    }

    fn restart(self) -> Result<Self> {
        let (dir, indexes) = (self.dir.clone(), self.indexes.len());
        drop(self);
        Self::create(&dir, indexes)
    }

    /// Leveled files mix all ages, so only a rewrite gives the space back.
    fn expire(&mut self, watermark: u32) -> Result<()> {
        for index in &mut self.indexes {
            index.forget_through(watermark);
            index.keyspace.major_compact()?;
        }
        self.settle()
    }

    fn replicate(&self, dir: &Path) -> Result<impl Store + use<>> {
        let replica = Self::create(dir, 1)?.indexes.remove(0);
        let mut ingestion = replica.keyspace.start_ingestion()?;
        for entry in self.indexes[0].keyspace.iter() {
            let (key, value) = entry.into_inner()?;
            ingestion.write(key, value)?;
        }
        ingestion.finish()?;
        Ok(replica)
    }
}
