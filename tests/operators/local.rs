//! `local up` and `local down`, replacing a member, and the last resort.

use std::fs;

use lab::local::{Local, Options};
use server::config::Config;

use crate::{Clusters, eventually, fails, succeeds};

#[tokio::test]
async fn up_starts_only_what_is_down_and_down_signals_only_nodes() {
    let clusters = Clusters::up().await;
    let (before, dir) = (&clusters.local, clusters.dir());
    clusters.upload(&before.client("sums").unwrap(), 3).await;
    let killed = before.node("leader-1").unwrap();
    killed.kill().await.unwrap();
    let status = clusters.json(&before.leader, "status").await;
    assert!(status["healthy"] == false && status["problems"].to_string().contains("leader-1"), "{status}");

    succeeds(dir, "local up --dir .").await;
    let mut after = Local::load(dir).unwrap();
    for (old, new) in before.nodes().zip(after.nodes()) {
        assert_eq!((&old.url, new.pid), (&new.url, new.running()));
        assert_eq!(old.pid != new.pid, old.name == killed.name);
    }
    assert_eq!(clusters.collect().await, (10, 30));

    // The recorded ID has passed to a process that is no node.
    let mut stranger = tokio::process::Command::new("sleep").arg("600").kill_on_drop(true).spawn().unwrap();
    after.helper.nodes[0].pid = stranger.id();
    fs::write(after.file(), serde_json::to_vec(&after).unwrap()).unwrap();
    succeeds(dir, "local down --dir .").await;
    assert!(after.nodes().all(|node| node.running().is_none()));
    assert!(stranger.try_wait().unwrap().is_none());
}

#[tokio::test]
#[ignore = "waits for a node to be replaced"]
async fn a_member_can_be_removed_only_once_it_has_been_replaced() {
    let clusters = Clusters::up_with(Options {
        settings: "replace_after_secs = 1".parse().unwrap(),
        ..Options::default()
    })
    .await;
    let (helper, dir) = (&clusters.local.helper, clusters.dir());
    let remove = "member remove helper-2 --profile helper/admin.toml";
    fails(dir, remove, &["groups are placed on it"]).await;
    succeeds(dir, "local up --dir . --helpers 4").await;
    helper.nodes[1].kill().await.unwrap();
    eventually("helper-2 is replaced", async || crate::run(dir, remove).await.status.success()).await;
    let returned = fails(dir, "node --config helper/helper-2/node.toml", &["removed from its cluster"]);
    tokio::time::timeout(crate::PATIENCE, returned).await.expect("a removed node stops");
    eventually("the Helper is whole", async || clusters.json(helper, "status").await["healthy"] == true)
        .await;
    clusters.upload(&clusters.local.client("sums").unwrap(), 3).await;
    assert_eq!(clusters.collect().await, (10, 30));
}

#[tokio::test]
#[ignore = "waits for two nodes to be replaced"]
async fn control_replaces_a_second_voter_once_the_first_is_removed() {
    let settings = "replace_after_secs = 1".parse().unwrap();
    let clusters = Clusters::up_with(Options { settings, ..Options::default() }).await;
    let (helper, dir) = (&clusters.local.helper, clusters.dir());
    succeeds(dir, "local up --dir . --helpers 5").await;
    let status = async || clusters.json(helper, "status").await;
    let moving = async || {
        let groups = status().await["groups"].as_array().unwrap().clone();
        let moving = groups.iter().filter(|group| group["stage"] == "moving");
        moving.map(|group| group["name"].as_str().unwrap()).collect::<Vec<_>>().join(" ")
    };
    helper.nodes[1].kill().await.unwrap();
    eventually("status names the way out", async || {
        let status = status().await;
        let awaited = status["nodes"][0]["replicas"][0]["awaited"].as_array().map(Vec::len);
        awaited == Some(1)
            && status["problems"].to_string().contains("member remove helper-2")
            && moving().await.is_empty()
    })
    .await;
    helper.nodes[2].pause().unwrap();
    eventually("control alone has yet to move", async || moving().await == "control").await;
    helper.nodes[2].resume().unwrap();
    fails(dir, "member remove helper-3 --profile helper/admin.toml", &["still moving"]).await;
    let remove = "member remove helper-2 --profile helper/admin.toml";
    eventually("helper-2 is removed", async || crate::run(dir, remove).await.status.success()).await;
    eventually("control has moved", async || moving().await.is_empty()).await;
}

#[tokio::test]
#[ignore = "waits for every group to grow again"]
async fn recover_says_what_it_risks_and_revives_groups_from_one_survivor() {
    let clusters = Clusters::up().await;
    let (local, dir) = (&clusters.local, clusters.dir());
    clusters.upload(&local.client("sums").unwrap(), 3).await;
    let mut groups = String::new();
    eventually("every replica holds everything", async || {
        let settled = clusters.json(&local.leader, "ledger sums").await[0]["aggregated"] == 10;
        let status = clusters.json(&local.leader, "status").await;
        let names = status["groups"].as_array().unwrap().iter().map(|group| group["name"].as_str().unwrap());
        groups = names.collect::<Vec<_>>().join(" ");
        let applied = |node: usize| {
            let replicas = status["nodes"][node]["replicas"].as_array().unwrap().iter();
            replicas.map(|replica| &replica["applied"]).collect::<Vec<_>>()
        };
        settled && applied(0) == applied(1) && applied(1) == applied(2)
    })
    .await;
    let recover = format!("recover --config leader/leader-2/node.toml {groups}");
    fails(dir, &format!("{recover} --accept-risk"), &["cannot recover control"]).await;

    for lost in [0, 2].map(|number| &local.leader.nodes[number]) {
        lost.kill().await.unwrap();
        fs::remove_dir_all(&lost.data_dir).unwrap();
    }
    let problems = clusters.json(&local.leader, "status").await["problems"].to_string();
    assert!(problems.contains("cannot reach a majority of control"), "{problems}");
    local.leader.nodes[1].kill().await.unwrap();
    fails(dir, &recover, &["acknowledged reports may vanish", "count twice", "nothing was changed"]).await;
    fails(dir, &format!("{recover} --survivors 2 --accept-risk"), &["is silent, and may hold more"]).await;
    fails(dir, &format!("{recover} --lost 1,3 --accept-risk"), &["nothing was changed", "--survivors"]).await;
    succeeds(dir, &format!("{recover} --lost 1,3 --survivors 2 --accept-risk")).await;
    succeeds(dir, "local up --dir .").await;
    clusters.upload(&local.client("sums").unwrap(), 4).await;
    assert_eq!(clusters.collect().await, (20, 70));
    eventually("the Leader is whole", async || {
        clusters.json(&local.leader, "status").await["healthy"] == true
    })
    .await;
}

#[tokio::test]
#[ignore = "waits for a node to give up"]
async fn a_founder_that_reboots_before_others_join_stops_until_it_is_recovered() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, host) =
        (folder.path(), format!("127.{}.{}.1", rand::random_range(1..255), rand::random::<u8>()));
    succeeds(dir, &format!("init --role helper --name h1 --host {host} --mark-dir marks")).await;
    fs::remove_dir_all(dir.join("marks")).unwrap();
    fails(
        dir,
        "node --config h1/node.toml",
        &["its mark is gone", "splitsum recover", "set the cluster up again"],
    )
    .await;
    let said = succeeds(dir, "recover --config h1/node.toml --all --survivors 1 --accept-risk").await;
    assert!(said.starts_with("control goes on"), "{said}");
    let invites = async || crate::run(dir, "member invite --profile admin.toml").await.status.success();
    tokio::select! {
        ended = crate::run(dir, "node --config h1/node.toml") => panic!("{ended:?}"),
        () = eventually("control commits again", invites) => {}
    }
}

#[tokio::test]
#[ignore = "waits for a node to catch up"]
async fn a_new_machine_takes_over_a_lost_one_by_joining_under_its_name_and_address() {
    let clusters = Clusters::up().await;
    let (local, dir) = (&clusters.local, clusters.dir());
    clusters.upload(&local.client("sums").unwrap(), 3).await;
    let lost = local.node("leader-1").unwrap();
    let port = Config::load(&lost.config).unwrap().listen.dap.port();
    lost.kill().await.unwrap();
    // The node's folder stays, since its ports are reserved for as long as that exists.
    for folder in [&lost.data_dir, &lost.mark_dir, &lost.config.with_file_name("keys")] {
        fs::remove_dir_all(folder).unwrap();
    }
    fs::remove_file(&lost.config).unwrap();

    fs::write(dir.join("invitation"), succeeds(dir, "member invite --profile leader/admin.toml").await)
        .unwrap();
    let place =
        format!("--host 127.0.0.1 --port {port} --zone zone-1 --mark-dir {}", lost.mark_dir.display());
    succeeds(dir, &format!("join invitation --dir leader --name leader-1 {place}")).await;
    succeeds(dir, "local up --dir .").await;
    eventually("the Leader is whole", async || {
        clusters.json(&local.leader, "status").await["healthy"] == true
    })
    .await;
    local.node("leader-2").unwrap().kill().await.unwrap();
    assert_eq!(clusters.collect().await, (10, 30));
}
