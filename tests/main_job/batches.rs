use client::{Aggregator, Client, CollectionJob, Error, Progress};
use crypto::Measurement;
use dap::{Interval, Role};
use lab::{
    fleet::Fleet,
    local::{Local, Options},
};
use state::BucketState;

use crate::{Clusters, SPLITSUM, common, eventually};

const TASKS: [&str; 2] = ["page-load", "page-load-09"];

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_is_released_at_its_minimum_and_never_changes() {
    let mut clusters = Clusters::up().await;
    let summary = Fleet::run(clusters.plan(&TASKS, 9_999, 20_000.0)).await.unwrap();
    let mut results = Vec::new();
    for name in TASKS {
        let (task, bucket) = clusters.task(name);
        assert_withheld(&clusters, name).await;
        upload_one(&clusters, name, 0).await.unwrap();

        let mut truth = summary.truth(&task, bucket);
        truth.valid += 1;
        truth.totals[7] += 1;
        let batch = clusters.collect(name).await;
        assert_eq!(batch.count, 10_000);
        truth.check(&batch).unwrap();
        assert_unchanged(&clusters, name, &batch).await;
        results.push(batch);
    }

    clusters.local.down().await.unwrap();
    clusters.local = Local::up(SPLITSUM.as_ref(), &clusters.local.dir, &Options::default()).await.unwrap();
    for (name, batch) in TASKS.into_iter().zip(&results) {
        assert_unchanged(&clusters, name, batch).await;
    }
}

async fn assert_withheld(clusters: &Clusters, name: &str) {
    eventually("all are aggregated", async || {
        clusters.ledger(Role::Leader, name).await.counts.aggregated == 9_999
    })
    .await;
    let collector = clusters.local.collector(name).unwrap();
    let mut job = CollectionJob::new(Interval::of(clusters.task(name).1));
    // The Leader holds each poll for a second, in which it would finish a batch that had enough.
    for _ in 0..2 {
        let progress = collector.poll(&mut job).await.unwrap();
        assert!(matches!(progress, Progress::Waiting { .. }), "{progress:?}");
    }
    assert_eq!(clusters.ledger(Role::Leader, name).await.state, BucketState::Open);
}

async fn assert_unchanged(clusters: &Clusters, name: &str, first: &client::Batch) {
    for node in 0..clusters.local.leader.nodes.len() {
        match upload_one(clusters, name, node).await {
            Err(error @ Error::Unknown { .. })
                if !error.is_transient() && error.to_string().contains("batch is closed") => {}
            other => panic!("node {node} answered a late report with {other:?}"),
        }
    }
    assert_eq!(&clusters.collect(name).await, first);
}

async fn upload_one(clusters: &Clusters, name: &str, node: usize) -> Result<(), Error> {
    let (local, (task, _)) = (&clusters.local, clusters.task(name));
    let http = common::http(local);
    let leader = Aggregator::new(http, [format!("{}{}", local.leader.nodes[node].url, task.draft.path())])?;
    let helper = local.helper.aggregator(task.draft.path()).unwrap();
    let client = Client::via(task, leader, helper)?;
    let reports = client.seal(&[Measurement::Histogram(7)], clusters.time).await?;
    client.send(&reports).await.remove(0).map(drop)
}
