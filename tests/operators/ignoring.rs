//! Commands that must do what they were told or refuse, and never say that they did and do something else.

use std::fs;

use admin::{Admin, Profile, api, files::read_toml, setup::new_token};
use client::CollectorCredential;
use dap::{Secret, TaskId};
use server::config::Config;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{Clusters, eventually, fails, peer::write_task_files, run, succeeds, sum_task};

const LEADER: &str = "--profile leader/admin.toml";

impl Clusters {
    /// A client for each of the Leader's nodes alone.
    fn each_node(&self) -> Vec<Admin> {
        let profile: Profile = read_toml(&self.local.leader.profile).unwrap();
        let alone =
            |url: &String| Admin::new(Profile { urls: vec![url.clone()], ..profile.clone() }).unwrap();
        profile.urls.iter().map(alone).collect()
    }
}

/// A call to one of the Leader's nodes, which has checked its token and read control's metadata, and waits for its body.
struct SlowCall {
    stream: tokio_rustls::client::TlsStream<tokio::net::TcpStream>,
    body: Vec<u8>,
}

impl SlowCall {
    async fn begin<C: api::Call>(clusters: &Clusters, node: usize, call: &C) -> Self {
        let config = &clusters.local.leader.nodes[node].config;
        let calls =
            || fs::read_to_string(config.with_file_name("node.log")).unwrap().matches(C::NAME).count();
        let (before, body) = (calls(), serde_json::to_vec(call).unwrap());
        let socket =
            tokio::net::TcpStream::connect(Config::load(config).unwrap().listen.admin).await.unwrap();
        let mut stream = clusters.handshake(socket, "http/1.1").await.unwrap();
        let Profile { token, .. } = read_toml(&clusters.local.leader.profile).unwrap();
        let head = format!(
            "POST /v1/{} HTTP/1.1\r\nhost: x\r\nsplitsum-format: 255\r\nif-match: {}\r\nauthorization: Bearer {}\r\ncontent-length: {}\r\n\r\n",
            C::NAME,
            crate::common::admin_revision(&clusters.local).await,
            str::from_utf8(token.expose()).unwrap(),
            body.len()
        );
        stream.write_all(head.as_bytes()).await.unwrap();
        stream.flush().await.unwrap();
        eventually("the node has logged the call", async || calls() > before).await;
        Self { stream, body }
    }

    /// Sends the body, and waits for a reply. On a busy machine the node may have given the call up by now.
    async fn finish(mut self) {
        _ = self.stream.write_all(&self.body).await;
        _ = self.stream.flush().await;
        _ = self.stream.read_u8().await;
    }
}

#[tokio::test]
async fn an_import_that_would_change_nothing_of_what_was_edited_is_refused() {
    let clusters = Clusters::up().await;
    let (dir, credential) = (clusters.dir(), CollectorCredential::generate());
    write_task_files(&clusters, "moved", 1, &credential);
    let text = fs::read_to_string(dir.join("right.toml")).unwrap();
    let helper = "--floor 10 --profile helper/admin.toml";
    for options in [LEADER, helper, LEADER, helper] {
        succeeds(dir, &format!("task import right.toml {options}")).await;
    }
    let token = str::from_utf8(credential.token().expose()).unwrap();
    for (old, new, options, key) in [
        (token, "another-token-for-it", LEADER, "collector_token"),
        ("a-token-from", "b-token-from", LEADER, "aggregator_token"),
        ("a-token-from", "b-token-from", helper, "aggregator_token"),
        ("helper/ca.pem", "leader/ca.pem", LEADER, "helper_ca"),
        ("[task.agreed]", "max_report_age = '30d'\n[task.agreed]", LEADER, "max_report_age"),
        ("[task.agreed]", "collect_early = true\n[task.agreed]", LEADER, "collect_early"),
    ] {
        fs::write(dir.join("edited.toml"), text.replace(old, new)).unwrap();
        fails(dir, &format!("task import edited.toml {options}"), &[key]).await;
    }
    for command in ["repair", "import"] {
        succeeds(dir, &format!("task {command} edited.toml {LEADER}")).await;
    }
    fails(dir, &format!("task import right.toml {LEADER}"), &["collect_early"]).await;
}

#[tokio::test]
async fn a_proposal_or_an_offer_that_comes_again_with_other_tokens_or_another_link_is_refused() {
    let clusters = Clusters::up().await;
    let dir = clusters.dir();
    succeeds(dir, "key new-collector first.json").await;
    succeeds(dir, "key new-collector second.json --same-key-as first.json").await;
    let propose = clusters.proposing("a", &sum_task("a", 18)) + " --collector-key first.pub.json";
    let accept = "task accept a.offer.json --floor 10 --profile helper/admin.toml";
    for line in [&propose, accept, &propose, accept] {
        succeeds(dir, line).await;
    }
    fails(dir, &propose.replace("first", "second"), &["key rotate-collector"]).await;
    fails(dir, &propose.replace("helper/ca.pem", "leader/ca.pem"), &["task link"]).await;
    let address = &clusters.local.helper.nodes[1].url;
    fails(dir, &format!("{propose} --helper-address {address}"), &["task link"]).await;

    succeeds(dir, "key rotate-peer a --out token --profile helper/admin.toml").await;
    succeeds(dir, &format!("task link a --token-file token {LEADER}")).await;
    succeeds(dir, &propose).await;
    let mut offer: serde_json::Value = admin::files::read_json(&dir.join("a.offer.json")).unwrap();
    offer["aggregator_token"] = "a-token-that-the-helper-lacks".into();
    fs::write(dir.join("a.offer.json"), offer.to_string()).unwrap();
    fails(dir, accept, &["key rotate-peer"]).await;
}

#[tokio::test]
async fn a_sum_that_can_overflow_cannot_be_imported() {
    let clusters = Clusters::up().await;
    write_task_files(&clusters, "moved", 1, &CollectorCredential::generate());
    let (dir, file) = (clusters.dir(), clusters.dir().join("right.toml"));
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("max = 255", "max = 4294967297")).unwrap();
    for options in [LEADER, "--floor 10 --profile helper/admin.toml"] {
        fails(dir, &format!("task import right.toml {options}"), &["overflow"]).await;
    }
}

#[tokio::test]
async fn a_proposal_makes_no_private_key_for_a_distant_helper_and_takes_no_other_task_s_files() {
    let clusters = Clusters::up().await;
    let dir = clusters.dir();
    let distant = clusters
        .proposing("a", &sum_task("a", 18))
        .replace(&clusters.local.helper.url, "https://helper.invalid/");
    // With an address of its own, the name is never looked up, even if the task is added.
    fails(dir, &format!("{distant} --helper-address {}", clusters.local.helper.url), &["--collector-key"])
        .await;
    assert!(!dir.join("a.collector.json").exists());

    succeeds(dir, &clusters.proposing("slow", &sum_task("load>1s", 18))).await;
    let fast = clusters.proposing("fast", &sum_task("load<1s", 18));
    fails(dir, &fast, &["load>1s", "--out"]).await;
    succeeds(dir, &format!("{fast} --out other")).await;
}

#[tokio::test]
async fn rotating_a_credential_serves_every_task_that_shares_it_and_no_other() {
    let clusters = Clusters::up().await;
    let dir = clusters.dir();
    succeeds(dir, "key new-collector shared.json").await;
    succeeds(dir, "key new-collector own.json --same-key-as shared.json").await;
    for (name, key) in [("a", "shared"), ("b", "shared"), ("c", "own")] {
        let propose = clusters.proposing(name, &sum_task(name, 18));
        succeeds(dir, &format!("{propose} --collector-key {key}.pub.json")).await;
    }
    let rotate = |file| format!("key rotate-collector a --credential {file} --overlap 0s {LEADER}");
    fails(dir, &rotate("collector/sums.json"), &["another key"]).await;
    succeeds(dir, &rotate("shared.json")).await;
    for (name, key) in [("a", "shared"), ("b", "shared"), ("c", "own")] {
        let line = format!(
            "collect {name}.task.json --ca leader/ca.pem --credential {key}.json --last 1h --timeout 1s"
        );
        fails(dir, &line, &["try again later"]).await;
    }
}

#[tokio::test]
async fn a_call_that_is_under_way_undoes_no_later_command_even_one_that_changed_nothing() {
    let clusters = Clusters::up().await;
    let leader = &clusters.local.leader;
    for _ in 0..2 {
        let call = SlowCall::begin(&clusters, 2, &api::ScheduleKeys { every_secs: None }).await;
        clusters.json(leader, "key schedule 30d").await;
        call.finish().await;
        assert_eq!(clusters.json(leader, "key list").await["rotate_every_secs"], 30 * 86_400);
    }
    eventually("a call that nothing overtakes has its effect", async || {
        SlowCall::begin(&clusters, 2, &api::ScheduleKeys { every_secs: None }).await.finish().await;
        clusters.json(leader, "key list").await["rotate_every_secs"].is_null()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn sixty_changes_at_once_all_get_their_turn() {
    let clusters = Clusters::up().await;
    let (nodes, call) = (clusters.each_node(), api::ScheduleKeys { every_secs: None });
    futures::future::try_join_all(nodes.iter().cycle().take(60).map(|node| node.call(&call))).await.unwrap();
}

#[tokio::test]
async fn a_key_rotation_that_is_under_way_does_not_outlive_a_reset() {
    let clusters = Clusters::up().await;
    let leader = &clusters.local.leader;
    let call = SlowCall::begin(&clusters, 0, &api::RotateKey { after: 1 }).await;
    clusters.json(leader, &format!("key reset-admin --config {}", leader.nodes[0].config.display())).await;
    call.finish().await;
    assert_eq!(clusters.json(leader, "key list").await["keys"].as_array().unwrap().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn two_changes_of_a_link_through_two_nodes_both_hold() {
    let clusters = Clusters::up().await;
    let nodes = clusters.each_node();
    let helper = clusters.local.helper.admin().unwrap();
    for address in (0..3).flat_map(|_| clusters.local.helper.node_urls()) {
        let token: Secret = new_token();
        let rotation = api::RotateToken {
            task: Some("sums".into()),
            token: aggregator::token_hash(token.expose()),
            overlap_secs: 0,
        };
        helper.call(&rotation).await.unwrap();
        let link = || api::LinkTask { task: "sums".into(), ..Default::default() };
        let changes = [
            api::LinkTask { token: Some(token), ..link() },
            api::LinkTask { addresses: vec![address.clone()], ..link() },
        ];
        tokio::try_join!(nodes[0].call(&changes[0]), nodes[1].call(&changes[1])).unwrap();
        for finding in nodes[2].call(&api::CheckTask { task: "sums".into() }).await.unwrap() {
            assert!(
                finding.address.starts_with(&address) && !finding.detail.contains("refuses"),
                "{finding:?}"
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_names_that_look_alike_and_come_at_once_one_is_refused() {
    let clusters = Clusters::up().await;
    let offer: serde_json::Value = {
        succeeds(clusters.dir(), &clusters.proposing("model", &sum_task("model", 18))).await;
        admin::files::read_json(&clusters.dir().join("model.offer.json")).unwrap()
    };
    let addition = |name: String| {
        let mut call = serde_json::json!({
            "task": offer["task"], "verify_key": offer["verify_key"], "collector": offer["collector"],
            "max_report_age_secs": 1, "expire_after_secs": 86_401, "collect_early": false, "tokens": [vec![0; 32]],
            "helper": { "token": new_token(), "urls": [] },
        });
        (call["task"]["name"], call["task"]["id"]) = (name.into(), serde_json::json!(TaskId(rand::random())));
        serde_json::from_value::<api::AddTask>(call).unwrap()
    };
    let lower = SlowCall::begin(&clusters, 1, &addition("page".into())).await;
    let upper = SlowCall::begin(&clusters, 2, &addition("Page".into())).await;
    tokio::join!(lower.finish(), upper.finish());
    // This is refused, unless both calls have timed out.
    _ = clusters.local.leader.admin().unwrap().call(&addition("page".into())).await;
    assert_eq!(clusters.json(&clusters.local.leader, "task list").await.as_array().unwrap().len(), 3);
}

#[tokio::test]
async fn an_upload_refuses_a_second_input_time_or_choice_of_lines() {
    let folder = tempfile::tempdir().unwrap();
    for (option, values) in [("--input", ["a", "b"]), ("--lines", ["1-5", "9-"]), ("--at", ["now", "0"])] {
        let measurement = if option == "--input" { "" } else { " 1" };
        let line = format!("upload t.json{measurement} {option} {} {option} {}", values[0], values[1]);
        let said = String::from_utf8(run(folder.path(), &line).await.stderr).unwrap();
        assert!(said.contains(option), "{line}: {said}");
    }
}

#[tokio::test]
async fn a_shared_credential_s_rotation_that_was_cut_short_twice_is_finished_for_every_task() {
    let clusters = Clusters::up().await;
    let (dir, admin) = (clusters.dir(), clusters.local.leader.admin().unwrap());
    succeeds(dir, "key new-collector shared.json").await;
    let propose = clusters.proposing("both", &(sum_task("a", 18) + &sum_task("b", 18)));
    succeeds(dir, &format!("{propose} --collector-key shared.pub.json")).await;
    // The first run has moved `b` to its token. The second fails there, since as many tokens overlap as may.
    for number in 1..16 {
        succeeds(dir, &format!("key new-collector {number}.json --same-key-as shared.json")).await;
        succeeds(dir, &format!("key rotate-collector b --collector-key {number}.pub.json --only {LEADER}"))
            .await;
    }
    let a: dap::Task = admin::files::read_json(&dir.join("a.task.json")).unwrap();
    fs::rename(dir.join("15.json"), dir.join(format!("shared.json.{}.new", a.id))).unwrap();
    let rotate = format!("key rotate-collector a --credential shared.json {LEADER}");
    fails(dir, &rotate, &["overlap already"]).await;

    succeeds(dir, &format!("{rotate} --overlap 0s")).await;
    let credential: CollectorCredential = admin::files::read_json(&dir.join("shared.json")).unwrap();
    let token = aggregator::token_hash(credential.token().expose());
    assert_eq!(admin.call(&api::FindToken { token }).await.unwrap().len(), 2);
}
