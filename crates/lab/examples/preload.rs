//! Fills a test cluster's replay index with report IDs, and uploads replays of them.
//!
//! IDs are numbered, and each operator has its own series. So an upload from the Leader's series must end as a
//! duplicate, and one from the Helper's as rejected. The IDs stay for a week: use no real cluster.

use std::{
    ops::Range,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use aggregator::Hasher;
use anyhow::{Context, Result, ensure};
use clap::Parser;
use client::{Measurement, SealedReport};
use dap::{ReportId, Role, Time};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use multiraft::Host;
use server::config::Config;
use splitsum_lab::local::Local;
use state::{
    GroupId, Request, TaskKey,
    control::{ClusterMetadata, ReadMetadata},
    shard::{BareClaims, Claim, Claimed, Expiry},
};

const IDS_AN_ENTRY: u64 = 10_000;
const ROUNDS_AT_ONCE: usize = 6;
const TIMEOUT: Duration = Duration::from_secs(60);
const TRIES: usize = 5;
const DAY_SECS: u64 = 86_400;
/// IDs expire over a week, in their order, if there are five billion.
const IDS_A_SECOND: u64 = 8_267;

#[derive(Parser)]
enum Args {
    /// Claim IDs in the shards, as a job would, and fail if one is refused.
    Fill {
        /// Of a spare node that is not running
        #[arg(long)]
        config: PathBuf,
        #[arg(long, default_value = "page-load")]
        task: String,
        #[arg(long, default_value_t = 0)]
        from: u64,
        #[arg(long)]
        to: u64,
    },
    /// Upload valid reports under random IDs of both series, for a histogram task.
    Replay {
        /// A local.json
        #[arg(long)]
        dir: PathBuf,
        #[arg(long, default_value = "page-load")]
        task: String,
        /// How many IDs each operator was filled with
        #[arg(long)]
        to: u64,
        /// Replays for each operator
        #[arg(long)]
        each: u64,
        /// The reports' time, in Unix seconds
        #[arg(long)]
        at: u64,
    },
}

#[tokio::main]
async fn main() -> Result<()> {
    match Args::parse() {
        Args::Fill { config, task, from, to } => fill(&Config::load(&config)?, &task, from..to).await,
        Args::Replay { dir, task, to, each, at } => {
            replay(&Local::load(&dir)?, &task, to, each, Time(at)).await
        }
    }
}

fn id(role: Role, number: u64) -> ReportId {
    ReportId((u128::from(role == Role::Leader) << 64 | u128::from(number)).to_le_bytes())
}

async fn fill(config: &Config, task: &str, numbers: Range<u64>) -> Result<()> {
    let host = Host::start(config.cluster()?, Arc::new(server::env::Machines)).await?;
    let view =
        host.read(multiraft::GroupId(GroupId::CONTROL.0), ReadMetadata { known: 0 }.encode().into(), TIMEOUT);
    let view = ReadMetadata::decode_reply(&view.await?)?.context("the cluster is not founded")?;
    host.set_directory(server::env::directory(&view));
    let named = view.tasks.iter().find(|(_, record)| record.settings.task.name == task);
    let task = *named.context("there is no such task")?.0;
    let (step, end, began) = (IDS_AN_ENTRY * u64::from(view.identity.shards), numbers.end, Instant::now());
    let filler = Arc::new(Filler { host, view, task, now: client::now() });
    let starts = stream::iter(numbers.clone().step_by(step as usize));
    let rounds = starts.map(|start| tokio::spawn(filler.clone().claim(start..end.min(start + step))));
    rounds.buffer_unordered(ROUNDS_AT_ONCE).map(|joined| joined?).try_collect::<()>().await?;
    println!("{} new IDs were stored in {:.0?}", end - numbers.start, began.elapsed());
    Ok(())
}

struct Filler {
    host: Host,
    view: ClusterMetadata,
    task: TaskKey,
    now: Time,
}

impl Filler {
    async fn claim(self: Arc<Self>, numbers: Range<u64>) -> Result<()> {
        let (identity, shards) = (&self.view.identity, &self.view.placement.shards);
        let (hasher, mut by_shard) = (Hasher::new(&identity.secret), vec![Vec::new(); shards.len()]);
        for number in numbers {
            let key = hasher.report(self.task, id(identity.role, number));
            let expiry = Expiry::at(Time(self.now.0 + DAY_SECS + number / IDS_A_SECOND));
            by_shard[identity.shard_number(key)].push(Claim { key, owner: number, expiry });
        }
        let sends = shards
            .iter()
            .zip(by_shard)
            .map(|(&shard, claims)| self.send(shard, BareClaims::from_iter(claims)));
        try_join_all(sends).await.map(drop)
    }

    async fn send(&self, shard: GroupId, claims: BareClaims) -> Result<()> {
        let entry = multiraft::Entry { head: claims.encode().into(), body: Default::default() };
        let propose = || self.host.propose(multiraft::GroupId(shard.0), entry.clone(), TIMEOUT);
        let mut reply = propose().await;
        for _ in 1..TRIES {
            if reply.is_err() {
                reply = propose().await;
            }
        }
        let outcomes = BareClaims::decode_reply(&reply?)?;
        ensure!(outcomes.iter().all(|&outcome| outcome == Claimed::Won), "shard {shard} refused a new ID");
        Ok(())
    }
}

async fn replay(local: &Local, task: &str, stored: u64, each: u64, at: Time) -> Result<()> {
    ensure!((1..=stored).contains(&each), "--each must be from 1 to --to");
    let (client, stride) = (local.client(task)?, stored / each);
    for role in [Role::Leader, Role::Helper] {
        let numbers = (0..each).map(|nth| nth * stride + rand::random_range(0..stride));
        let items: Vec<_> = numbers.map(|number| (id(role, number), at, Measurement::Histogram(0))).collect();
        let sharder = crypto::Sharder::for_keys(client.task(), client.sharder().await?.keys())?;
        let sealed = items.iter().zip(sharder.reports(&items)?);
        let reports: Vec<_> =
            sealed.map(|(&(id, ..), bytes)| SealedReport { id, bytes: bytes.into() }).collect();
        client.send(&reports).await.into_iter().try_for_each(|outcome| outcome.map(drop))?;
        println!("{each} reports were uploaded under IDs that the {role} has");
    }
    Ok(())
}
