//! Batches that the Leader selects, from the task file to the collector's record.

use std::{fs, process::Stdio, time::Duration};

use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::{Clusters, SPLITSUM, common::command, eventually, fails, succeeds};

const SIZE: usize = 50;
const BATCHES: usize = 12;
const LEFT_OVER: usize = 30;
/// Each report has a counter of its own, so the totals show which batches it is in.
const REPORTS: usize = SIZE * BATCHES + LEFT_OVER;
const TRUST: &str = "--ca leader/ca.pem --helper-ca helper/ca.pem";
const COLLECTOR: &str = "--credential a.json --ca leader/ca.pem";

fn task(name: &str, dap: u8, measures: &str) -> String {
    format!(
        "[[task]]\nname = '{name}'\ndap = {dap}\n{measures}\ntime_precision = '1h'\nmin_batch_size = 10\nbatch_size = {SIZE}\n"
    )
}

fn rows(text: &str) -> Vec<Value> {
    text.lines().filter_map(|line| serde_json::from_str(line).ok()).collect()
}

fn assert_exact(rows: &[Value]) {
    assert!(rows.iter().map(|row| row["batch"].clone()).eq((1..=BATCHES).map(Value::from)), "{rows:?}");
    let mut uses = [0; REPORTS];
    for row in rows {
        let totals: Vec<usize> = serde_json::from_value(row["totals"].clone()).unwrap();
        assert_eq!((&row["count"], totals.iter().sum()), (&json!(SIZE), SIZE));
        uses.iter_mut().zip(totals).for_each(|(uses, total)| *uses += total);
    }
    assert_eq!(uses.iter().max(), Some(&1), "a report is in two batches");
}

#[tokio::test]
async fn each_batch_has_exactly_its_size_and_is_recorded_once_while_nodes_and_followers_are_killed() {
    let clusters = Clusters::up().await;
    let (dir, local) = (clusters.dir(), &clusters.local);
    let histogram = format!("vdaf = {{ type = 'histogram', length = {REPORTS} }}");
    let noisy = task("noisy", 18, "labels = ['a', 'b']\nprivacy = { epsilon = 1.0 }");
    fs::write(dir.join("tasks.toml"), task("old", 9, &histogram) + &task("new", 21, &histogram) + &noisy)
        .unwrap();
    clusters.agree("a", "--min-batch-size 10").await;
    clusters.json(&local.leader, "task apply tasks.toml --partner a --out a").await;

    let next = format!("collect a/noisy.task.json {COLLECTOR} --json --next");
    succeeds(dir, &format!("upload a/noisy.task.json {TRUST}{}", " b".repeat(2 * SIZE + 1))).await;
    let [first, second] = [succeeds(dir, &next).await, succeeds(dir, &next).await];
    assert_eq!([&first, &second].map(|it| rows(it)[0]["batch"].clone()), [1, 2]);
    assert!((25..75).contains(&rows(&first)[0]["groups"][0]["cells"][1]["total"].as_i64().unwrap()));
    fails(dir, &format!("{next} --timeout 1s"), &["no result for batch 3"]).await;
    fails(dir, &next.replace("--next", "--last 1h"), &["--next, --batch or --follow"]).await;

    let follow = format!("collect a/old.task.json {COLLECTOR} --follow old.position");
    let all = format!("collect a/new.task.json {COLLECTOR} --all --state results");
    let spawn = |line: &String| {
        let mut command = tokio::process::Command::from(command(dir, line));
        command.stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap()
    };
    let (nodes, values) =
        (Vec::from_iter(local.nodes()), Vec::from_iter((0..REPORTS).map(|it| it.to_string())));
    let mut dice = StdRng::seed_from_u64(0);
    for (node, values) in nodes.iter().zip(values.chunks(REPORTS.div_ceil(nodes.len()))) {
        let _followers = [&follow, &all].map(spawn);
        let [old, new] =
            ["old", "new"].map(|name| format!("upload a/{name}.task.json {TRUST} {}", values.join(" ")));
        tokio::join!(succeeds(dir, &old), succeeds(dir, &new));
        // The fault falls among the jobs, which begin a second after the uploads.
        sleep(Duration::from_millis(dice.random_range(900..1700))).await;
        node.kill().await.unwrap();
        sleep(Duration::from_secs(1)).await;
        node.start(SPLITSUM.as_ref()).await.unwrap();
        node.ready(&crate::common::http(local)).await.unwrap();
    }
    let _follower = spawn(&follow);
    let record = || rows(&fs::read_to_string(dir.join("old.position.record.jsonl")).unwrap());
    eventually("the follower has every batch", async || record().len() >= BATCHES).await;
    assert_exact(&record());
    succeeds(dir, &format!("{all} --once")).await;
    let mut files = Vec::from_iter(fs::read_dir(dir.join("results")).unwrap().map(|it| it.unwrap().path()));
    files.retain(|path| path.extension().is_some_and(|it| it == "jsonl"));
    files.sort();
    assert_exact(&rows(&String::from_iter(files.iter().map(|path| fs::read_to_string(path).unwrap()))));

    assert_eq!(succeeds(dir, &next.replace("--next", "--batch 1")).await, first);
    let ledger = succeeds(dir, "ledger new --profile leader/admin.toml").await;
    let last_rows =
        Vec::from_iter(ledger.lines().rev().take(2).flat_map(|line| line.split_whitespace().take(3)));
    assert_eq!(last_rows, ["13", "open", "30", "12", "collected", "50"], "{ledger}");

    succeeds(dir, "task end new --profile leader/admin.toml").await;
    sleep(Duration::from_secs(2)).await;
    fails(dir, "task delete new --profile leader/admin.toml", &["not yet collected (30)"]).await;
    succeeds(dir, "task delete new --drop-reports --profile leader/admin.toml").await;
}
