//! Commands that run at once in one folder, or that are killed half way.

use std::{fs, path::Path, process::Stdio, time::Duration};

use admin::{
    Profile, api,
    files::{read_json, read_toml},
    setup::{Offer, new_token},
};
use aggregator::token_hash;
use futures::future::join_all;
use lab::local::{Guard, Local};
use serde_json::Value;
use server::config::{Config, KeyFile};

use crate::{Clusters, PATIENCE, common, fails, run, succeeds, sum_task};

/// Runs the commands at once, and returns how many succeeded.
async fn race(dir: &Path, lines: &[String]) -> usize {
    let ended = join_all(lines.iter().map(|line| run(dir, line))).await;
    let failed = ended.iter().filter(|done| !done.status.success());
    lines.len() - failed.inspect(|done| println!("{}", String::from_utf8_lossy(&done.stderr))).count()
}

/// Kills a command as soon as `file` exists, unless it has ended by then.
fn kill_at(dir: &Path, line: &str, file: &str) {
    let mut child = common::command(dir, line).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let started = std::time::Instant::now();
    while !dir.join(file).exists() {
        assert!(started.elapsed() < PATIENCE, "`{line}` never made {file}");
        std::thread::sleep(Duration::from_micros(50));
    }
    child.kill().and_then(|()| child.wait()).unwrap();
}

impl Clusters {
    /// Asserts that the files for `name` in `folder` are those of the Leader's task.
    async fn assert_files_stand(&self, folder: &Path, name: &str) {
        let tasks = self.json(&self.local.leader, "task list").await;
        let held = tasks.as_array().unwrap().iter().find(|task| task["name"] == name).unwrap();
        let offer = Offer::read(&folder.join(format!("{name}.offer.json"))).unwrap();
        assert_eq!(held["fingerprint"], offer.fingerprint());
        assert_eq!(read_json::<dap::Task>(&folder.join(format!("{name}.task.json"))).unwrap(), offer.task);
        let credential: client::CollectorCredential =
            read_json(&folder.join(format!("{name}.collector.json"))).unwrap();
        assert_eq!(credential.hpke_config(), offer.collector);
    }
}

#[tokio::test]
async fn of_two_proposals_at_once_one_wins_and_its_files_stand() {
    let clusters = Clusters::up().await;
    let dir = clusters.dir();
    for name in ["a", "b", "c", "d"] {
        let [first, second] =
            [9, 18].map(|dap| clusters.proposing(&format!("{name}{dap}"), &sum_task(name, dap)));
        assert_eq!(race(dir, &[first, second]).await, 1);
        clusters.assert_files_stand(dir, name).await;

        let name = name.repeat(2);
        let same = clusters.proposing(&name, &sum_task(&name, 18));
        assert_eq!(race(dir, &[same.clone(), same]).await, 2);
        clusters.assert_files_stand(dir, &name).await;
    }
}

#[tokio::test]
async fn a_proposal_that_is_under_way_holds_up_no_other_task_in_its_folder() {
    let clusters = Clusters::up().await;
    // A node that takes connections and never answers.
    let silent = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let profile: Profile = read_toml(&clusters.local.leader.profile).unwrap();
    let urls = vec![format!("https://{}/", silent.local_addr().unwrap())];
    Profile { urls, ..profile }.write(&clusters.dir().join("silent.toml")).unwrap();
    let stuck = clusters.proposing("one", &sum_task("one", 18)).replace("leader/admin.toml", "silent.toml");
    let other = async {
        let _connection = silent.accept().await.unwrap();
        succeeds(clusters.dir(), &clusters.proposing("two", &sum_task("two", 18))).await
    };
    tokio::select! {
        ended = run(clusters.dir(), &stuck) => panic!("the other proposal has waited for this one: {ended:?}"),
        _ = other => clusters.assert_files_stand(clusters.dir(), "two").await,
    }
}

#[tokio::test]
async fn a_proposal_that_loses_to_one_in_another_folder_leaves_no_offer() {
    let clusters = Clusters::up().await;
    let (dir, propose) = (clusters.dir(), clusters.proposing("one", &sum_task("one", 18)));
    assert_eq!(race(dir, &["x", "y"].map(|out| format!("{propose} --out {out}"))).await, 1);
    let with_offer: Vec<_> = ["x", "y"]
        .map(|out| dir.join(out))
        .into_iter()
        .filter(|out| out.join("one.offer.json").exists())
        .collect();
    assert_eq!(with_offer.len(), 1);
    clusters.assert_files_stand(&with_offer[0], "one").await;
}

#[tokio::test]
async fn a_proposal_that_was_cut_short_after_the_cluster_took_it_is_finished_by_the_next_run() {
    let clusters = Clusters::up().await;
    let (dir, propose) = (clusters.dir(), clusters.proposing("one", &sum_task("one", 18)));
    succeeds(dir, &propose).await;
    fs::rename(dir.join("one.offer.json"), dir.join("one.offer.json.new")).unwrap();
    fs::remove_file(dir.join("one.task.json")).unwrap();
    assert_eq!(race(dir, &[clusters.proposing("other", &sum_task("one", 9))]).await, 0);
    succeeds(dir, &propose).await;
    clusters.assert_files_stand(dir, "one").await;
}

#[tokio::test]
async fn rotations_at_once_leave_the_token_that_is_in_force() {
    let clusters = Clusters::up().await;
    let (local, dir) = (&clusters.local, clusters.dir());
    for _ in 0..3 {
        // With an address missing, `member list` rewrites the profile too.
        let mut profile: Profile = read_toml(&local.leader.profile).unwrap();
        profile.urls.truncate(1);
        profile.write(&local.leader.profile).unwrap();
        let lines = ["member list", "key rotate-admin", "key rotate-admin", "member list"];
        assert_eq!(race(dir, &lines.map(|line| format!("{line} --profile leader/admin.toml"))).await, 4);
        assert_ne!(
            read_toml::<Profile>(&local.leader.profile).unwrap().token.expose(),
            profile.token.expose()
        );
    }
    let admin = "key rotate-admin --overlap 0s --profile leader/admin.toml".to_owned();
    let peer = "key rotate-peer sums --out token --overlap 0s --profile helper/admin.toml".to_owned();
    assert_eq!(race(dir, &[admin.clone(), peer.clone(), admin, peer]).await, 4);
    clusters.json(&local.leader, "task link sums --token-file token").await;
}

#[tokio::test]
async fn a_rotation_that_was_cut_short_is_finished_by_the_next() {
    let clusters = Clusters::up().await;
    let leader = &clusters.local.leader;
    let staged = leader.profile.with_added_extension("new");
    for had_taken_effect in [false, true] {
        let admin = leader.admin().unwrap();
        let profile = Profile { token: new_token(), ..admin.profile().clone() };
        profile.write(&staged).unwrap();
        if had_taken_effect {
            let token = token_hash(profile.token.expose());
            admin.call(&api::RotateToken { task: None, token, overlap_secs: 0 }).await.unwrap();
        }
        clusters.json(leader, "key rotate-admin --overlap 0s").await;
        assert!(matches!(clusters.json(leader, "task list").await, Value::Array(_)) && !staged.exists());
    }
}

#[tokio::test]
async fn a_token_that_was_left_staged_and_then_revoked_stays_revoked() {
    let clusters = Clusters::up().await;
    let (leader, dir) = (&clusters.local.leader, clusters.dir());
    fs::copy(&leader.profile, dir.join("leaked.toml")).unwrap();
    clusters.json(leader, &format!("key reset-admin --config {}", leader.nodes[0].config.display())).await;
    fs::copy(dir.join("leaked.toml"), leader.profile.with_added_extension("new")).unwrap();
    clusters.json(leader, "key rotate-admin").await;
    fails(dir, "member invite --profile leaked.toml", &["admin token"]).await;
}

#[tokio::test]
async fn an_offer_that_was_left_staged_gives_nothing_to_the_proposal_after_its_withdrawal() {
    let clusters = Clusters::up().await;
    let (dir, propose) = (clusters.dir(), clusters.proposing("one", &sum_task("one", 18)));
    succeeds(dir, &propose).await;
    let first: Value = read_json(&dir.join("one.offer.json")).unwrap();
    fs::copy(dir.join("one.offer.json"), dir.join("one.offer.json.new")).unwrap();
    clusters.json(&clusters.local.leader, "task withdraw one --drop-reports").await;
    succeeds(dir, &propose).await;
    let second: Value = read_json(&dir.join("one.offer.json")).unwrap();
    for key in ["/task/id", "/verify_key", "/aggregator_token"] {
        assert_ne!(first.pointer(key), second.pointer(key), "{key}");
    }
}

/// Asserts that the profile and the node's keys in `dir` are of one cluster.
fn assert_one_cluster(dir: &Path, name: &str) {
    let profile: Profile = read_toml(&dir.join("admin.toml")).unwrap();
    let keys = Config::load(&dir.join(name).join("node.toml")).unwrap().keys_dir;
    for file in [dir.join("ca.pem"), KeyFile::Authority.within(&keys)] {
        assert_eq!(fs::read_to_string(file).unwrap(), profile.ca);
    }
}

/// The command that founds a cluster on ports of its own, which it needs only for a moment.
fn init(name: &str) -> String {
    let host = format!("127.{}.{}.1", rand::random_range(1..255), rand::random::<u8>());
    format!("init --role leader --name {name} --host {host} --mark-dir marks-{name}")
}

#[tokio::test]
async fn of_two_foundings_at_once_one_wins_and_its_files_stand() {
    for other in ["a", "b"] {
        let folder = tempfile::tempdir().unwrap();
        assert_eq!(race(folder.path(), &[init("a"), init(other)]).await, 1);
        let winner = if folder.path().join("a/node.toml").exists() { "a" } else { other };
        assert_one_cluster(folder.path(), winner);
    }
}

#[tokio::test]
async fn a_founding_that_was_killed_can_be_run_again_but_a_whole_node_is_never_emptied() {
    for file in ["keys/storage.key", "data/lock", "data/groups/0", "admin.toml"] {
        let folder = tempfile::tempdir().unwrap();
        let (dir, line) = (folder.path(), init("a") + " --data-dir data --keys-dir keys");
        kill_at(dir, &line, file);
        if !dir.join("a/node.toml").exists() {
            succeeds(dir, &line).await;
        }
        assert_one_cluster(dir, "a");
        fails(dir, &(init("b") + " --dir other --data-dir data"), &["is not empty"]).await;
        assert!(dir.join("data/groups/0").exists());
    }
}

#[tokio::test]
async fn of_two_joins_at_once_one_wins() {
    let clusters = Clusters::up().await;
    let dir = clusters.dir();
    fs::write(dir.join("invitation"), succeeds(dir, "member invite --profile leader/admin.toml").await)
        .unwrap();
    // The node never runs, so this takes the other members' calls to it.
    let stand_in = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let port = stand_in.local_addr().unwrap().port() - 3;
    let join = format!("join invitation --name twin --host 127.0.0.1 --port {port}");
    assert_eq!(race(dir, &[join.clone(), join]).await, 1);
}

#[tokio::test]
async fn a_local_up_that_was_killed_can_be_run_again() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, _kill) = (folder.path(), Guard::new(folder.path()));
    let up = "local up --dir . --shards 1";
    kill_at(dir, up, "leader/leader-2/node.log");
    succeeds(dir, up).await;
    for (count, file) in [(4, "leader/leader-4/node.log"), (5, "leader/leader-5/keys")] {
        let grow = format!("{up} --leaders {count}");
        kill_at(dir, &grow, file);
        succeeds(dir, &grow).await;
    }
    let local = Local::load(dir).unwrap();
    let members = local.leader.admin().unwrap().call(&api::Describe {}).await.unwrap().members;
    let urls = Vec::from_iter(local.leader.nodes.iter().map(|node| &node.url));
    assert_eq!((urls.len(), Vec::from_iter(members.iter().map(|info| &info.member.url))), (5, urls));
}
