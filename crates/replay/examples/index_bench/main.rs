//! Measures one node's replay indexes: new IDs, replays, restart, expiry and a copy to a new replica. Fails on
//! any wrong answer. Linux only.
//!
//! `cargo run --release -p splitsum-replay --example index_bench -- --millions 100`

mod node;
mod usage;

use std::{
    ops::Range,
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use clap::Parser;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use splitsum_replay::{Minute, Record, Store};

use crate::{node::Node, usage::Meter};

const DAY_SECS: u64 = 24 * 60 * 60;
const REPLAYS: u64 = 200_000;

#[derive(Parser)]
struct Options {
    /// How many IDs to store, in millions. They arrive over seven simulated days. Each takes 30 bytes of disk.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..))]
    millions: u64,
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u64).range(1..=256))]
    indexes: u64,
    /// Threads that insert new IDs.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    threads: u64,
    /// Records in each call.
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u64).range(1..=10_000))]
    call: u64,
    /// Evict the oldest files from the page cache, to keep it and the process within this many megabytes.
    #[arg(long, default_value_t = 4000)]
    memory_mb: u64,
    /// Where to make the temporary directory.
    #[arg(long, default_value = "target")]
    dir: PathBuf,
}

fn main() -> Result<()> {
    let options = &Options::parse();
    let dir = tempfile::tempdir_in(&options.dir)?;
    let _cap = usage::cap_page_cache(dir.path(), options.memory_mb * 1_000_000);
    let load = Load { options, each: options.millions * 1_000_000 / options.indexes };
    let mut node = Node::create(&dir.path().join("node"), options.indexes as usize)?;
    let total = load.each * options.indexes;

    let whole = Meter::start()?;
    for tenth in 0..10 {
        let numbers = load.each * tenth / 10..load.each * (tenth + 1) / 10;
        let meter = Meter::start()?;
        load.insert_new(&mut node, &numbers)?;
        meter.print(&format!("new, to {}0%", tenth + 1), numbers.count() as u64 * options.indexes)?;
        usage::print_size(dir.path(), total * (tenth + 1) / 10)?;
    }
    node.settle()?;
    whole.print("new, all", total)?;
    usage::print_size(dir.path(), total)?;

    let meter = Meter::start()?;
    load.replay(&mut node, 0..load.each)?;
    meter.print("replays of any age", REPLAYS)?;

    usage::evict(dir.path(), 0);
    let start = Instant::now();
    node = node.restart()?;
    println!("restart, nothing cached: {:.2?}", start.elapsed());
    let meter = Meter::start()?;
    load.replay(&mut node, 0..load.each)?;
    meter.print("replays after restart", REPLAYS)?;

    let (meter, half) = (Meter::start()?, load.each / 2);
    let watermark = Minute::floor(load.record(0, half).expires.since_epoch() - Duration::from_mins(1));
    node.expire(watermark)?;
    meter.print("expiry of the older half", total / 2)?;
    usage::print_size(dir.path(), total / 2)?;
    load.replay(&mut node, half..load.each)?;

    usage::evict(dir.path(), 0);
    let meter = Meter::start()?;
    let replica = node.replicate(&dir.path().join("replica"))?;
    meter.print("copy of one index", load.each - half)?;
    for record in (0..load.each).step_by(load.each as usize / 1000).map(|number| load.record(0, number)) {
        ensure!(replica.get(record.key)? == (record.expires > watermark).then_some(record.value), "bad copy");
    }
    Ok(())
}

struct Load<'a> {
    options: &'a Options,
    /// IDs for each index.
    each: u64,
}

impl Load<'_> {
    fn insert_new(&self, node: &mut Node, numbers: &Range<u64>) -> Result<()> {
        let mut indexes: Vec<_> = (0..).zip(node.indexes()).collect();
        let share = self.options.indexes.div_ceil(self.options.threads) as usize;
        thread::scope(|scope| {
            let shares = indexes.chunks_mut(share);
            let threads: Vec<_> =
                shares.map(|share| scope.spawn(|| self.take_turns(share, numbers))).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("inserting does not panic"))
        })
    }

    fn take_turns(&self, indexes: &mut [(u64, &mut impl Store)], numbers: &Range<u64>) -> Result<()> {
        for first in numbers.clone().step_by(self.options.call as usize) {
            for (index, store) in &mut *indexes {
                let call = first..numbers.end.min(first + self.options.call);
                let records: Vec<_> = call.map(|number| self.record(*index, number)).collect();
                ensure!(store.insert(&records)? == vec![None; records.len()], "a new ID was refused");
            }
        }
        Ok(())
    }

    fn replay(&self, node: &mut Node, numbers: Range<u64>) -> Result<()> {
        const CALL: usize = 100;
        let mut rng = rand::rng();
        for index in (0..self.options.indexes).cycle().take(REPLAYS as usize / CALL) {
            let stored = [(); CALL].map(|()| self.record(index, rng.random_range(numbers.clone())));
            let owners =
                node.indexes()[index as usize].insert(&stored.map(|record| Record { value: 0, ..record }))?;
            ensure!(owners == stored.map(|record| Some(record.value)), "a replay was missed");
        }
        Ok(())
    }

    fn record(&self, index: u64, number: u64) -> Record {
        let mut rng = SmallRng::seed_from_u64(number << 8 | index);
        let expires = Minute::ceil(Duration::from_secs(8 * DAY_SECS + 7 * DAY_SECS * number / self.each));
        Record { key: rng.random::<u128>() << 16 | u128::from(index), value: rng.random(), expires }
    }
}
