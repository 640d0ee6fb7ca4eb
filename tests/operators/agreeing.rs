//! What the Helper, clients and the collector can rely on when a task is agreed.

use std::fs;

use admin::{
    api,
    files::{Access, read_json, write_json},
};
use dap::TaskId;
use serde_json::{Value, json};

use crate::{Clusters, eventually, fails, succeeds, sum_task};

const HELPER: &str = "--profile helper/admin.toml";
const TRUST: &str = "--ca leader/ca.pem --helper-ca helper/ca.pem";

impl Clusters {
    /// The command that proposes the tasks in `text`, which goes into the file `NAME.toml`.
    pub(crate) fn proposing(&self, name: &str, text: &str) -> String {
        fs::write(self.dir().join(format!("{name}.toml")), text).unwrap();
        let helper = format!("--helper-url {} --helper-ca helper/ca.pem", self.local.helper.url);
        format!("task propose {name}.toml {helper} --profile leader/admin.toml")
    }

    /// Writes a copy of a JSON file with some values changed.
    fn edit(&self, from: &str, to: &str, changes: &[(&str, Value)]) {
        let mut json: Value = read_json(&self.dir().join(from)).unwrap();
        for (pointer, value) in changes {
            *json.pointer_mut(pointer).unwrap() = value.clone();
        }
        write_json(&self.dir().join(to), &json, Access::Private).unwrap();
    }

    /// Uploads ten ones to the task in `NAME.task.json`, and returns the command that collects them.
    async fn upload_ten(&self, name: &str) -> String {
        let at = format!("--at {}", self.time.0);
        succeeds(self.dir(), &format!("upload {name}.task.json {TRUST} {at}{}", " 1".repeat(10))).await;
        format!("collect {name}.task.json --ca leader/ca.pem {at} --timeout 90s --json")
    }

    async fn totals(&self, collect: &str) -> Value {
        serde_json::from_str::<Value>(&succeeds(self.dir(), collect).await).unwrap()["totals"].take()
    }
}

#[tokio::test]
async fn a_leader_cannot_tell_clients_one_minimum_and_the_helper_another() {
    let clusters = Clusters::up().await;
    let dir = clusters.dir();
    succeeds(dir, &clusters.proposing("old", &sum_task("old", 9))).await;

    clusters.edit("old.offer.json", "lie.json", &[("/task/min_batch_size", json!(2))]);
    fails(dir, "task review lie.json", &["hash of other parameters"]).await;
    fails(dir, &format!("task accept lie.json --floor 1 --allow-unbound {HELPER}"), &["hash of other"]).await;
    clusters.edit("lie.json", "lie.json", &[("/task/id", json!(TaskId([7; 32])))]);
    fails(dir, &format!("task accept lie.json --floor 1 {HELPER}"), &["random ID", "--allow-unbound"]).await;

    succeeds(dir, &format!("task accept old.offer.json --floor 10 {HELPER}")).await;
    clusters.edit("old.task.json", "lie.json", &[("/min_batch_size", json!(10_000))]);
    fails(dir, &format!("upload lie.json {TRUST} 1"), &["hash of other parameters"]).await;
    let credential = "--credential old.collector.json";
    let collect = format!("collect lie.json --ca leader/ca.pem {credential} --last 1h --timeout 1s");
    fails(dir, &collect, &["hash of other parameters"]).await;
    clusters.edit("local.json", "local.json", &[("/tasks/0/min_batch_size", json!(10_000))]);
    fails(dir, "fleet --dir . sums --rate 10 --seconds 1", &["hash of other parameters"]).await;

    let collect = clusters.upload_ten("old").await;
    assert_eq!(clusters.totals(&format!("{collect} {credential}")).await, json!([10]));
}

#[tokio::test]
async fn an_offer_with_a_random_id_is_taken_under_dap_18_or_on_the_operators_word() {
    let clusters = Clusters::up().await;
    let dir = clusters.dir();
    succeeds(dir, &clusters.proposing("both", &[sum_task("old", 9), sum_task("new", 18)].concat())).await;
    for (byte, name, option) in [(1, "old", " --allow-unbound"), (2, "new", "")] {
        let offer = format!("{name}.offer.json");
        clusters.edit(&offer, &offer, &[("/task/id", json!(TaskId([byte; 32])))]);
        succeeds(dir, &format!("task accept {offer} --floor 10 {HELPER}{option}")).await;
        // A task that the Helper has is not judged again.
        succeeds(dir, &format!("task accept {offer} --floor 10 {HELPER}")).await;
    }
    assert_eq!(clusters.json(&clusters.local.helper, "task list").await.as_array().unwrap().len(), 3);
}

#[tokio::test]
async fn the_collector_agrees_on_a_task_and_changes_its_token_without_giving_out_a_secret() {
    let clusters = Clusters::up().await;
    let dir = clusters.dir();
    let made: Value =
        serde_json::from_str(&succeeds(dir, "key new-collector far/a.json --json").await).unwrap();
    let propose = clusters.proposing("own", &sum_task("own", 18));
    fails(dir, &format!("{propose} --collector-key far/a.json"), &["private key"]).await;
    succeeds(dir, &format!("{propose} --collector-key far/a.pub.json")).await;
    assert!(!dir.join("own.collector.json").exists());
    let accepted = clusters.json(&clusters.local.helper, "task accept own.offer.json --floor 10").await;
    assert_eq!(accepted[0]["collector_key"], made["collector_key"]);
    let collect = clusters.upload_ten("own").await;
    assert_eq!(clusters.totals(&format!("{collect} --credential far/a.json")).await, json!([10]));

    succeeds(dir, "key new-collector far/b.json --same-key-as far/a.json").await;
    fails(dir, &format!("{collect} --credential far/b.json"), &["token"]).await;
    clusters.json(&clusters.local.leader, "key rotate-collector own --collector-key far/b.pub.json").await;
    assert_eq!(clusters.totals(&format!("{collect} --credential far/b.json")).await, json!([10]));
}

#[tokio::test]
async fn the_helper_refuses_a_task_outside_its_policy_until_that_is_changed() {
    let mut lasting = crate::serving(&(sum_task("local", 18) + "expire_after = '36500d'\n"));
    lasting.shards = Some(1);
    // `local up` takes such a task, and leaves the policy as it is.
    let clusters = Clusters::start(&lasting).await;
    let (helper, dir) = (&clusters.local.helper, clusters.dir());
    let outside = [
        ("expire_after", sum_task("a", 18) + "expire_after = '36500d'\n"),
        ("max_report_age", sum_task("b", 9) + "max_report_age = '80d'\n"),
        ("time_precision", sum_task("c", 18).replace("1h", "365d")),
    ];
    for (name, (key, text)) in ["a", "b", "c"].into_iter().zip(outside) {
        succeeds(dir, &clusters.proposing(name, &text)).await;
        fails(dir, &format!("task accept {name}.offer.json --floor 10 {HELPER}"), &[key, "policy"]).await;
    }

    // The node judges too, whatever command sends it the task.
    let offer: Value = read_json(&dir.join("a.offer.json")).unwrap();
    let call = json!({
        "task": offer["task"], "verify_key": offer["verify_key"], "collector": offer["collector"],
        "max_report_age_secs": 1, "expire_after_secs": 86_401, "collect_early": false, "tokens": [vec![0; 32]],
    });
    let refusal = helper.admin().unwrap().call::<api::AddTask>(&serde_json::from_value(call).unwrap()).await;
    assert!(refusal.unwrap_err().to_string().contains("below the floor of 100"));

    clusters.json(helper, "task policy --max-expire-after 36500d").await;
    clusters.json(helper, "task accept a.offer.json --floor 10").await;
    let policy = clusters.json(helper, "task policy --min-batch-size 1000 --max-report-age 80d").await;
    assert_eq!(
        (&policy["min_batch_size"], &policy["max_expire_after_secs"]),
        (&json!(1000), &json!(3_153_600_000_u64))
    );
    fails(dir, &format!("task accept b.offer.json --floor 10 {HELPER}"), &["below the floor of 1000"]).await;
    clusters.json(helper, "task policy --min-batch-size 10").await;
    clusters.json(helper, "task accept b.offer.json").await;
    clusters.edit("b.offer.json", "longer.json", &[("/expire_after_secs", json!(u32::MAX))]);
    fails(dir, &format!("task accept longer.json {HELPER}"), &["never change"]).await;
}

#[tokio::test]
#[ignore = "takes ten seconds or more on two cores"]
async fn a_task_with_a_mistyped_helper_is_withdrawn_and_offered_again() {
    let clusters = Clusters::up().await;
    let (dir, leader) = (clusters.dir(), &clusters.local.leader);
    let propose = clusters.proposing("typo", &sum_task("typo", 18));
    let url = &clusters.local.helper.url;
    succeeds(dir, &propose.replace(url, &format!("{url}v18/"))).await;
    let accept = format!("task accept typo.offer.json --floor 10 {HELPER}");
    fails(dir, &accept, &["names the Helper"]).await;
    let first: dap::Task = read_json(&dir.join("typo.task.json")).unwrap();

    fails(dir, &propose, &["task withdraw"]).await;
    succeeds(dir, "task withdraw typo --profile leader/admin.toml").await;
    succeeds(dir, &propose).await;
    let second: dap::Task = read_json(&dir.join("typo.task.json")).unwrap();
    assert_ne!(first.id, second.id);

    assert_eq!(clusters.json(leader, "task pause typo").await[1]["paused"], true);
    succeeds(dir, &accept).await;
    let collect = clusters.upload_ten("typo").await + " --credential typo.collector.json";
    // It counts copies, and a write that is slow is hedged, so one may still be on its way.
    eventually("the refusal says how many wait", async || {
        let refusal = crate::common::run(dir, "task withdraw typo --profile leader/admin.toml").await;
        let said = String::from_utf8_lossy(&refusal.stderr);
        assert!(!refusal.status.success() && said.contains("--drop-reports"), "{said}");
        let stored = clusters.json(leader, "ledger typo").await[0]["stored"].as_u64().unwrap();
        stored >= 10 && said.contains(&format!("({stored})"))
    })
    .await;
    succeeds(dir, "task resume typo --profile leader/admin.toml").await;
    assert_eq!(clusters.totals(&collect).await, json!([10]));
    fails(dir, "task withdraw typo --drop-reports --profile leader/admin.toml", &["task end"]).await;
}

#[tokio::test]
#[ignore = "takes ten seconds or more on two cores"]
async fn the_leader_notices_when_the_helper_ends_or_withdraws_a_task() {
    let clusters = Clusters::up().await;
    let dir = clusters.dir();
    succeeds(dir, &clusters.proposing("both", &[sum_task("ended", 9), sum_task("gone", 18)].concat())).await;
    succeeds(dir, &format!("task accept ended.offer.json gone.offer.json --floor 10 {HELPER}")).await;
    let collect = clusters.upload_ten("ended").await + " --credential ended.collector.json";
    succeeds(dir, "task check gone --profile leader/admin.toml").await;

    succeeds(dir, &format!("task end ended {HELPER}")).await;
    fails(dir, &format!("task withdraw gone {HELPER}"), &["--drop-reports"]).await;
    succeeds(dir, &format!("task withdraw gone --drop-reports {HELPER}")).await;
    tokio::time::sleep(std::time::Duration::from_secs(6)).await;
    for name in ["ended", "gone"] {
        fails(dir, &format!("upload {name}.task.json {TRUST} 1"), &["refused"]).await;
        fails(dir, &format!("task check {name} --profile leader/admin.toml"), &["of the checks failed"])
            .await;
    }
    let is_pending = async || {
        clusters.json(&clusters.local.helper, "task list").await.to_string().contains("\"end_pending\":true")
    };
    crate::eventually("the end is agreed", async || !is_pending().await).await;
    assert_eq!(clusters.totals(&collect).await, json!([10]));
}
