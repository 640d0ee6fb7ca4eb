//! Routine work under load. `SPLITSUM_RATE` sets the reports a second.

use std::{path::Path, time::Duration};

use client::Measurement;
use dap::{Interval, Time};
use lab::{
    faults::{self, Injector, Rig},
    fleet::{Fleet, Plan, When},
    history::Recorder,
    local::Local,
    scenario::Scenario,
};

use crate::{PATIENCE, SPLITSUM, common, eventually, fails, succeeds};

const TASKS: [&str; 2] = ["page-load", "errors-09"];
/// A key is advertised without a silent node within two minutes.
const CUT_OFF: &str = "[[fleet]]\nrate = 1\n\
    [[fault]]\nat = '0s'\nkind = 'partition'\nnodes = ['leader-3']\nfor = '150s'\n\
    [[fault]]\nat = '0s'\nkind = 'partition'\nnodes = ['helper-3']\nfor = '150s'\n";

#[tokio::test(flavor = "multi_thread")]
#[ignore = "keeps two nodes cut off for 150 seconds"]
async fn rotating_everything_while_nodes_are_cut_off_and_then_restarting_each_loses_no_report() {
    let rate = std::env::var("SPLITSUM_RATE").map_or(500.0, |rate| rate.parse().unwrap());
    let folder = tempfile::tempdir().unwrap();
    let tasks = lab::local::DEFAULT_TASKS.replace("min_batch_size = 10000", "min_batch_size = 100");
    let scenario = Scenario::parse(&[CUT_OFF, &tasks].concat(), "the test").unwrap();
    let rig = Rig::up(&scenario, &[], SPLITSUM.as_ref(), folder.path()).await.unwrap();
    let local = &rig.local;
    let plan = |rate, time| Plan {
        rate,
        when: When::At(time),
        invalid_share: 0.01,
        repeat_share: 0.01,
        workers: lab::fleet::Mode::Pooled.default_workers(rate),
        ..local.plan(&TASKS).unwrap()
    };
    let hours = [2, 3].map(|hours| client::now().minus(hours * 3600));
    let first_keys = key_ids(local, 2).await;
    let steady = Fleet::start(plan(rate, hours[0])).await.unwrap();

    let recorder = Recorder::create(&folder.path().join("faults.history"), vec![], vec![]).unwrap();
    let injector = Injector::new(&scenario, Some(&rig), &[], &recorder, &|line| eprintln!("{line}"));
    let schedule = faults::schedule(&scenario, false).unwrap();
    let mut cut_off = std::pin::pin!(injector.inject(&schedule));
    let rotating = async {
        rotate_everything(local, first_keys).await;
        // These installs are new, so they fetch the new keys.
        let mut plan = plan(rate / 10.0, hours[1]);
        [&mut plan.leader, &mut plan.helper].into_iter().for_each(|side| side.urls.truncate(2));
        let fresh = Fleet::start(plan).await.unwrap();
        eventually("reports under the new keys are aggregated", async || {
            aggregated(local, hours[1]).await > 100
        })
        .await;
        assert_eq!(key_ids(local, 2).await, first_keys, "the nodes that are cut off have not heard");
        fresh
    };
    let fresh = tokio::select! {
        biased;
        ended = &mut cut_off => panic!("the partition ended before the new keys were used: {ended:?}"),
        fresh = rotating => fresh,
    };
    cut_off.await.unwrap();
    restart_in_turn(local).await;

    [&steady, &fresh].into_iter().for_each(Fleet::stop);
    for (fleet, time) in [steady, fresh].iter().zip(hours) {
        let summary = fleet.finish().await.unwrap();
        let (sent, speed, first) = (summary.sent, summary.accepted_per_sec, summary.first_try_acceptance);
        eprintln!("{sent} reports at {speed:.0} a second; {:.2}% accepted at the first try", 100.0 * first);
        assert_eq!(summary.accepted, sent, "{:?}", summary.failures);
        for task in TASKS {
            let collector = local.collector(task).unwrap();
            let bucket = collector.task().bucket_of(time);
            let batch = collector.collect(Interval::of(bucket), 4 * PATIENCE).await.unwrap();
            summary.truth(collector.task(), bucket).check(&batch).unwrap();
        }
    }
}

/// Returns once both clusters advertise their new key, and every older token has lapsed or soon will.
async fn rotate_everything(local: &Local, first_keys: [u8; 2]) {
    let admin = async |role: &str, line: &str| {
        succeeds(&local.dir, &format!("{line} --profile {role}/admin.toml")).await;
    };
    for role in ["leader", "helper"] {
        eventually("its third node is cut off", async || {
            problems(&local.dir, role).await.contains("three replicas")
        })
        .await;
        let (http, third) = (common::http(local), format!("{role}-3"));
        eventually("that node is not ready", async || !local.node(&third).unwrap().is_ready(&http).await)
            .await;
        admin(role, "key rotate-admin --overlap 0s").await;
        admin(role, "key rotate").await;
    }
    for task in TASKS {
        admin("helper", &format!("key rotate-peer {task} --out token --overlap 10s")).await;
        // The link is changed, and its check then names the one Helper node that cannot know the token.
        let link = format!("task link {task} --token-file token --profile leader/admin.toml");
        fails(&local.dir, &link, &["The link has been changed", "1 of the checks"]).await;
        admin(
            "leader",
            &format!("key rotate-collector {task} --credential collector/{task}.json --overlap 0s"),
        )
        .await;
    }
    while [key_ids(local, 0).await, key_ids(local, 1).await] != [first_keys.map(|id| id.wrapping_add(1)); 2] {
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

/// The keys that a client uses if it asks each operator's node at this position.
async fn key_ids(local: &Local, at: usize) -> [u8; 2] {
    let mut local = local.clone();
    for side in [&mut local.leader, &mut local.helper] {
        side.nodes = vec![side.nodes.remove(at)];
    }
    let client = local.client(TASKS[0]).unwrap();
    let sealed = client.seal(&[Measurement::Histogram(0)], client::now()).await.unwrap();
    let report = dap::upload::decode_request(client.task(), &sealed[0].bytes).unwrap().remove(0);
    [report.leader_share.config_id, report.helper_share.config_id]
}

async fn aggregated(local: &Local, time: Time) -> u64 {
    let task = local.task(TASKS[0]).unwrap();
    let call = admin::api::Ledger { task: task.name.clone() };
    let rows = local.leader.admin().unwrap().call(&call).await.unwrap();
    rows.iter()
        .filter(|row| task.bucket_of(row.start) == task.bucket_of(time))
        .map(|row| row.counts.aggregated)
        .sum()
}

async fn problems(dir: &Path, role: &str) -> String {
    let status = succeeds(dir, &format!("status --json --profile {role}/admin.toml")).await;
    serde_json::from_str::<serde_json::Value>(&status).unwrap()["problems"].to_string()
}

/// A rolling upgrade, as the manual has it.
async fn restart_in_turn(local: &Local) {
    let http = common::http(local);
    for (role, side) in [("leader", &local.leader), ("helper", &local.helper)] {
        for node in &side.nodes {
            eventually("the cluster is healthy", async || problems(&local.dir, role).await == "[]").await;
            node.stop().await.unwrap();
            node.start(SPLITSUM.as_ref()).await.unwrap();
            node.ready(&http).await.unwrap();
        }
    }
}
