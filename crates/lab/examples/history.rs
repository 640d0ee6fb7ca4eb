//! Fills a test cluster with made-up results and counts, and times reading the results back.
//!
//! It closes the buckets of every task for good: use no real cluster.

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use crypto::BatchAggregation;
use dap::{Bucket, Interval, JobId, Role, Time, collect::ShareRequest};
use futures::future::try_join_all;
use multiraft::Host;
use rand::seq::IndexedRandom;
use server::config::Config;
use state::{
    Commands, GroupId, Request, Several, TaskKey,
    control::{CreateCollectionJob, Finish, Finished, Progress, ReadMetadata, ReadProgress},
    shard::{Commit, Expiry, JobKey, Part},
};

/// Every task gets this many batches before any gets more, so that each file has rows of all, as it would over months.
const BATCHES_A_ROUND: u64 = 10;
const TASKS_AN_ENTRY: usize = 200;
/// That of a short histogram's result at the Leader.
const BODY_BYTES: usize = 320;
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Parser)]
struct Args {
    /// Of a spare node that is not running
    #[arg(long)]
    config: PathBuf,
    /// How many batches each task gets, or has got. It is a multiple of 10
    #[arg(long)]
    batches: u64,
    /// When the first begins, in Unix seconds
    #[arg(long)]
    from: u64,
    /// Store nothing, and ask for so many random results again
    #[arg(long)]
    read: Option<usize>,
}

fn result(task: TaskKey, bucket: u64) -> Finished {
    let batch = Interval::of(Bucket(bucket));
    let body = (u64::from(task.0) << 32 ^ bucket).to_le_bytes().repeat(BODY_BYTES / 8).into();
    Finished { request: ShareRequest { query: batch, batch, count: 100, checksum: [7; 32] }, body }
}

/// A job with one report in each of these buckets.
fn commit(task: TaskKey, buckets: impl Iterator<Item = u64>) -> Commit {
    let mut one = BatchAggregation::default();
    one.count = 1;
    let part =
        |(position, at)| Part { bucket: Bucket(at), positions: vec![position], aggregation: one.clone() };
    let (key, expiry) = (JobKey { id: rand::random(), body: 0 }, Expiry::at(client::now().plus(60)));
    Commit { key, task, expiry, rejected: [].into(), parts: (0..).zip(buckets).map(part).collect() }
}

async fn propose<R: Request>(host: &Host, group: GroupId, command: R) -> Result<R::Reply> {
    let entry = multiraft::Entry { head: command.encode().into(), ..Default::default() };
    let propose = || host.propose(multiraft::GroupId(group.0), entry.clone(), TIMEOUT);
    let reply = match propose().await {
        Ok(reply) => reply,
        Err(_) => propose().await?,
    };
    Ok(R::decode_reply(&reply)?)
}

async fn read<R: Request>(host: &Host, query: R) -> Result<R::Reply> {
    let reply = host.read(multiraft::GroupId(GroupId::CONTROL.0), query.encode().into(), TIMEOUT);
    Ok(R::decode_reply(&reply.await?)?)
}

#[tokio::main]
async fn main() -> Result<()> {
    let args = Args::parse();
    let host = &Host::start(Config::load(&args.config)?.cluster()?, Arc::new(server::env::Machines)).await?;
    let view = read(host, ReadMetadata { known: 0 }).await?.context("the cluster is not founded")?;
    host.set_directory(server::env::directory(&view));
    let tasks = Vec::from_iter(
        view.tasks.iter().map(|(&key, it)| (key, it.settings.task.bucket_of(Time(args.from)).0)),
    );
    if let Some(count) = args.read {
        let mut times = Vec::new();
        for _ in 0..count {
            let (&(task, first), began) =
                (tasks.choose(&mut rand::rng()).context("there is no task")?, Instant::now());
            let (job, Finished { request, body }) =
                (JobId(rand::random()), result(task, first + rand::random_range(0..args.batches)));
            propose(host, GroupId::CONTROL, CreateCollectionJob { task, job, interval: request.batch })
                .await??;
            let progress = read(host, ReadProgress { task, job }).await?;
            ensure!(progress == Some((request.batch, Ok(Progress::Finished(body)))), "a result has changed");
            times.push(began.elapsed());
        }
        times.sort();
        println!(
            "median {:.1?}, p99 {:.1?}, worst {:.1?}",
            times[count / 2],
            times[count * 99 / 100],
            times[count - 1]
        );
        return Ok(());
    }
    let shards = if view.identity.role == Role::Helper { &view.placement.shards[..] } else { &[] };
    for round in (0..args.batches).step_by(BATCHES_A_ROUND as usize) {
        let buckets = |first: u64| first + round..first + round + BATCHES_A_ROUND;
        for tasks in tasks.chunks(TASKS_AN_ENTRY) {
            // Each batch has counts in one shard.
            let commits = shards.iter().enumerate().map(|(at, &shard)| {
                let own = tasks.iter().skip(at).step_by(shards.len());
                propose(
                    host,
                    shard,
                    Several(own.map(|&(task, first)| commit(task, buckets(first)).encode().into()).collect()),
                )
            });
            try_join_all(commits).await?;
            let finishes = tasks.iter().flat_map(|&(task, first)| {
                buckets(first).map(move |at| Finish { task, result: result(task, at) }.encode().into())
            });
            for reply in propose(host, GroupId::CONTROL, Commands(finishes.collect())).await? {
                Finish::decode_reply(&reply)??;
            }
        }
        println!("{} batches", (round + BATCHES_A_ROUND) * tasks.len() as u64);
    }
    Ok(())
}
