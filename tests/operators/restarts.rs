//! Nodes that are signalled, killed or left off, and what the commands then say.

use std::{
    collections::BTreeMap,
    fs,
    path::Path,
    process::{Command, Output},
    time::Duration,
};

use lab::{
    faults::start_skewed,
    local::{LocalNode, Options},
};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::{Clusters, SPLITSUM, common, eventually, fails, run, succeeds};

#[tokio::test(flavor = "multi_thread")]
async fn a_node_outlives_sighup_and_waits_for_its_lock_and_the_ledger_names_its_crash() {
    let clusters = Clusters::up().await;
    let (node, http) = (&clusters.local.leader.nodes[2], common::http(&clusters.local));
    let warning = async || {
        String::from_utf8(run(clusters.dir(), "ledger sums --profile leader/admin.toml").await.stderr)
            .unwrap()
    };
    node.stop().await.unwrap();
    let pid = node.start(SPLITSUM.as_ref()).await.unwrap();
    node.ready(&http).await.unwrap();
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::HUP).unwrap();
    assert_eq!(warning().await, "");

    node.kill().await.unwrap();
    assert!(warning().await.contains("leader-3 does not answer"));
    // The lock outlasts the old process, as when that is slow to die.
    let lock = fs::File::open(node.data_dir.join("lock")).unwrap();
    lock.lock().unwrap();
    let unlock = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        lock.unlock().unwrap();
    };
    tokio::join!(node.start(SPLITSUM.as_ref()), unlock).0.unwrap();
    node.ready(&http).await.unwrap();
    assert!(warning().await.contains("leader-3 crashed before"));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "restarts a cluster three times"]
async fn old_copies_of_every_disk_serve_nothing_until_recover_and_status_says_why() {
    restore_old_copies_and_recover(false).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "restarts a cluster three times"]
async fn recover_on_the_oldest_copy_names_the_nodes_that_hold_more_and_succeeds_there() {
    assert!(!restore_old_copies_and_recover(true).await.is_empty(), "the oldest copy overruled the others");
}

/// Returns the groups that `recover` on the first node left to others, by the number of the node that it named.
async fn restore_old_copies_and_recover(is_first_older: bool) -> BTreeMap<usize, Vec<String>> {
    let clusters = Clusters::up().await;
    let (dir, nodes) = (clusters.dir(), &clusters.local.leader.nodes);
    let client = clusters.local.client("sums").unwrap();
    let copy = |from: &Path, to: &Path| {
        _ = fs::remove_dir_all(to);
        assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
    };
    let back_up = |nodes: &[LocalNode]| {
        nodes.iter().for_each(|node| node.pause().unwrap());
        nodes.iter().for_each(|node| copy(&node.data_dir, &node.data_dir.with_extension("copy")));
        nodes.iter().for_each(|node| node.resume().unwrap());
    };
    let (older, newer) = nodes.split_at(is_first_older.into());
    back_up(older);
    clusters.upload(&client, 1).await;
    back_up(newer);
    clusters.upload(&client, 2).await;
    assert_eq!(clusters.collect().await, (20, 30));

    let status = async || run(dir, "status --check --profile leader/admin.toml").await;
    for is_first_start in [true, false] {
        for node in nodes {
            node.kill().await.unwrap();
            if is_first_start {
                copy(&node.data_dir.with_extension("copy"), &node.data_dir);
            } else {
                fs::remove_dir_all(&node.mark_dir).unwrap();
            }
        }
        for node in nodes {
            node.start(SPLITSUM.as_ref()).await.unwrap();
        }
        eventually("status says why", async || {
            let Output { status, stdout, stderr } = status().await;
            assert!(!status.success(), "the old disks pass for healthy");
            String::from_utf8([stdout, stderr].concat()).unwrap().contains("disks are old copies")
        })
        .await;
    }

    let recover = async |node: &LocalNode, groups: &str| {
        node.kill().await.unwrap();
        let config = node.config.display();
        let done =
            run(dir, &format!("recover --config {config} {groups} --survivors 1,2,3 --accept-risk")).await;
        node.start(SPLITSUM.as_ref()).await.unwrap();
        done
    };
    // The copies were taken while a job ran, so another node's may hold more of a group. Nothing else may stop `recover`.
    let done = recover(&nodes[0], "--all").await;
    let (said, mut left) = (String::from_utf8_lossy(&done.stderr), BTreeMap::<usize, Vec<String>>::new());
    for line in said.lines().skip_while(|line| !line.ends_with("left alone:")).skip(1) {
        let advice = line.strip_prefix("  node ").and_then(|rest| rest.strip_suffix(": recover it there"));
        let (number, group) = advice.and_then(|it| it.split_once(" holds more of ")).expect(&said);
        left.entry(number.parse().unwrap()).or_default().push(group.into());
    }
    assert_eq!(done.status.success(), left.is_empty(), "{done:?}");
    for (number, groups) in &left {
        let done = recover(&nodes[number - 1], &groups.join(" ")).await;
        assert!(done.status.success(), "{done:?}");
    }
    eventually("the cluster is healthy", async || status().await.status.success()).await;
    left
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs libfaketime"]
async fn after_a_power_cut_a_node_whose_clock_is_twenty_years_ahead_rejoins_and_drains_its_lane() {
    const TWENTY_YEARS: Duration = Duration::from_secs(20 * 365 * 24 * 3600);
    let clusters = Clusters::up().await;
    let (nodes, http) = (&clusters.local.leader.nodes, common::http(&clusters.local));
    for node in nodes {
        node.kill().await.unwrap();
        fs::remove_dir_all(&node.mark_dir).unwrap();
    }
    // This node leads control and the first lane, so it also asks the Helper for its share.
    start_skewed(&nodes[0], SPLITSUM.as_ref(), true, TWENTY_YEARS).await.unwrap();
    for node in &nodes[1..] {
        node.start(SPLITSUM.as_ref()).await.unwrap();
    }
    nodes[0].ready(&http).await.unwrap();
    let status = async || run(clusters.dir(), "status --json --profile leader/admin.toml").await.stdout;
    eventually("it leads control again", async || {
        serde_json::from_slice::<Value>(&status().await)
            .is_ok_and(|status| status["groups"][0]["leader"] == 1)
    })
    .await;
    clusters.upload(&clusters.local.client("sums").unwrap(), 3).await;
    assert_eq!(clusters.collect().await, (10, 30));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "waits for a stuck cluster's status, and for every group to grow again"]
async fn after_a_second_failure_status_names_the_missing_node_and_recover_refuses_the_survivor_that_is_behind()
 {
    let clusters = Clusters::up().await;
    let (dir, nodes) = (clusters.dir(), &clusters.local.leader.nodes);
    let recover = |name| {
        format!("recover --config leader/{name}/node.toml --all --lost 3 --survivors 1,2 --accept-risk")
    };
    nodes[1].kill().await.unwrap();
    fails(dir, &recover("leader-2"), &["control is not down"]).await;
    clusters.upload(&clusters.local.client("sums").unwrap(), 3).await;
    eventually("they are aggregated", async || {
        clusters.json(&clusters.local.leader, "ledger sums").await[0]["aggregated"] == 10
    })
    .await;

    // The node that lacks those reports reboots, and one that holds them is lost.
    nodes[2].kill().await.unwrap();
    fs::remove_dir_all(&nodes[1].mark_dir).unwrap();
    nodes[1].start(SPLITSUM.as_ref()).await.unwrap();
    eventually("status says who waits for whom", async || {
        let problems = clusters.json(&clusters.local.leader, "status").await["problems"].to_string();
        problems.contains("node 2 is waiting: it has rebooted, and must hear from node 3")
    })
    .await;
    nodes[1].kill().await.unwrap();
    fails(dir, &recover("leader-2"), &["node 1 holds more of lane-"]).await;

    // Each survivor goes on with the groups in which it is not behind.
    nodes[1].start(SPLITSUM.as_ref()).await.unwrap();
    nodes[0].kill().await.unwrap();
    let output = run(dir, &recover("leader-1")).await;
    assert!(String::from_utf8_lossy(&output.stdout).contains("goes on from"), "{output:?}");
    fs::remove_dir_all(&nodes[2].data_dir).unwrap();
    succeeds(dir, "local up --dir .").await;
    assert_eq!(clusters.collect().await, (10, 30));
}

#[tokio::test]
async fn a_path_with_a_tilde_makes_no_folder_of_that_name() {
    let folder = tempfile::tempdir().unwrap();
    fails(folder.path(), "key new-collector ~/collector.json", &["~ is not expanded"]).await;
    let init = "init --role leader --name n --host 127.0.0.1 --dir node --data-dir=~/data";
    fails(folder.path(), init, &["~ is not expanded"]).await;
    assert!(!folder.path().join("~").exists());
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "moves every group"]
async fn status_names_the_remedy_for_a_spare_that_was_off_while_all_other_nodes_were_replaced() {
    let clusters = Clusters::up_with(Options { leaders: Some(4), ..Options::default() }).await;
    let (dir, spare) = (clusters.dir(), &clusters.local.leader.nodes[3]);
    spare.stop().await.unwrap();
    // `local up` would start the spare again, so a running node takes its place in the list.
    let mut local = clusters.local.clone();
    local.leader.nodes[3] = local.leader.nodes[0].clone();
    fs::write(dir.join("local.json"), serde_json::to_vec(&local).unwrap()).unwrap();
    succeeds(dir, "local up --dir . --leaders 7").await;
    succeeds(dir, "member drain leader-1 leader-2 leader-3 --profile leader/admin.toml").await;
    for node in &local.leader.nodes[..3] {
        succeeds(dir, &format!("member remove {} --give-up-url --profile leader/admin.toml", node.name))
            .await;
        node.kill().await.unwrap();
    }
    spare.start(SPLITSUM.as_ref()).await.unwrap();
    let status = async || run(dir, "status --profile leader/admin.toml").await;
    eventually("status names the remedy", async || {
        String::from_utf8(status().await.stdout).unwrap().contains("`splitsum join` it again")
    })
    .await;
    succeeds(dir, "member remove leader-4 --profile leader/admin.toml").await;
    eventually("the cluster is healthy", async || status().await.status.success()).await;
}
