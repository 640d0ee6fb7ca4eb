//! One agreement, and then tasks with no step at the Helper.

use std::fs;

use admin::{
    Admin, Profile,
    api::{self, Call},
    backup,
    files::read_json,
};
use dap::Secret;
use serde_json::{Value, json};

use crate::{Clusters, fails, succeeds, sum_task};

pub const LEADER: &str = "--profile leader/admin.toml";
pub const HELPER: &str = "--profile helper/admin.toml";

impl Clusters {
    /// Makes an agreement that both operators know by `name`. Each command is run twice.
    pub async fn agree(&self, name: &str, limits: &str) {
        let helper = format!("--helper-url {} --helper-ca helper/ca.pem", self.local.helper.url);
        let lines = [
            format!("key new-collector {name}.json"),
            format!("partner propose {name} {helper} --collector-key {name}.pub.json {LEADER}"),
            format!("partner accept {name}.agreement.json --name {name} {limits} {HELPER}"),
        ];
        for line in lines.iter().flat_map(|line| [line; 2]) {
            succeeds(self.dir(), line).await;
        }
    }

    pub fn uploading(&self, file: &str, value: u8) -> String {
        let values = format!(" {value}").repeat(10);
        format!(
            "upload {file}.task.json --ca leader/ca.pem --helper-ca helper/ca.pem --at {}{values}",
            self.time.0
        )
    }

    pub async fn total(&self, partner: &str, name: &str) -> Value {
        let rest = format!("--ca leader/ca.pem --at {} --timeout 90s --json", self.time.0);
        let line = format!("collect {partner}/{name}.task.json --credential {partner}.json {rest}");
        serde_json::from_str::<Value>(&succeeds(self.dir(), &line).await).unwrap()["totals"][0].take()
    }
}

#[tokio::test]
async fn a_leader_launches_and_retires_tasks_alone_within_its_helpers_limits() {
    let clusters = Clusters::up().await;
    let (dir, leader, helper) = (clusters.dir(), &clusters.local.leader, &clusters.local.helper);
    let write = |numbers: std::ops::Range<usize>| {
        let text = String::from_iter(numbers.map(|at| sum_task(&format!("t{at}"), [9, 18][at % 2])));
        fs::write(dir.join("tasks.toml"), text).unwrap();
    };
    let apply = "task apply tasks.toml --partner a --out a";
    write(0..200);
    fails(dir, &format!("task apply tasks.toml {LEADER}"), &["partner propose"]).await;
    clusters.agree("a", "--max-tasks 200").await;
    fails(dir, &format!("{apply} {LEADER}"), &["t0: min_batch_size", "nothing has changed"]).await;
    succeeds(dir, &format!("partner policy a --min-batch-size 10 {HELPER}")).await;
    let count = |report: &Value, kind: &str| report[kind].as_array().unwrap().len();
    assert_eq!(count(&clusters.json(leader, &format!("{apply} --dry-run")).await, "launched"), 200);
    assert_eq!(clusters.json(helper, "partner show a").await["tasks"], 0);
    assert!(!dir.join("a").exists());

    assert_eq!(count(&clusters.json(leader, apply).await, "launched"), 200);
    succeeds(dir, &clusters.uploading("a/t0", 1)).await;
    fs::remove_dir_all(dir.join("a")).unwrap();
    assert_eq!(clusters.json(leader, apply).await["running"], 200);

    write(0..2);
    clusters.agree("b", "--min-batch-size 10").await;
    fails(dir, &format!("task apply tasks.toml {LEADER}"), &["--partner"]).await;
    fails(dir, &format!("task apply tasks.toml --partner b --out a {LEADER}"), &["another --out"]).await;
    let for_b = format!("task apply tasks.toml --partner b --out b {LEADER}");
    succeeds(dir, &format!("partner collectors b a.pub.json b.pub.json {LEADER}")).await;
    fails(dir, &format!("{for_b} --collector-key a.pub.json"), &["helper has not agreed"]).await;
    succeeds(dir, &format!("{for_b} --collector-key b.pub.json")).await;
    succeeds(dir, &clusters.uploading("b/t0", 2)).await;
    for command in ["task end t0", "task withdraw t0", "ledger t0"] {
        fails(dir, &format!("{command} {HELPER}"), &["a/t0", "b/t0"]).await;
    }
    succeeds(dir, &format!("ledger b/t0 {HELPER}")).await;

    write(200..400);
    fails(dir, &format!("{apply} {LEADER}"), &["--max-tasks", "nothing has changed"]).await;
    let report = clusters.json(leader, &format!("{apply} --prune")).await;
    assert_eq!([count(&report, "launched"), count(&report, "retired")], [200, 200]);
    assert!(!crate::run(dir, &clusters.uploading("a/t0", 9)).await.status.success());
    succeeds(dir, &clusters.uploading("a/t399", 3)).await;
    let totals =
        tokio::join!(clusters.total("a", "t0"), clusters.total("b", "t0"), clusters.total("a", "t399"));
    assert_eq!(totals, (json!(10), json!(20), json!(30)));
    let shown = clusters.json(helper, "partner show a").await;
    assert_eq!([&shown["running"], &shown["tasks"]], [200, 400]);

    write(199..400);
    fails(dir, &format!("{apply} --prune {LEADER}"), &["t199: it has ended", "nothing has changed"]).await;
    for (span, ending) in [("30d", 1), ("30d", 0), ("1d", 1)] {
        fs::write(dir.join("tasks.toml"), format!("{}\nends_after = \"{span}\"", sum_task("t200", 9)))
            .unwrap();
        for options in [" --dry-run", ""] {
            assert_eq!(count(&clusters.json(leader, &format!("{apply}{options}")).await, "ending"), ending);
        }
    }
    fs::write(dir.join("tasks.toml"), format!("{}\nends_after = \"60d\"", sum_task("t200", 9))).unwrap();
    fails(dir, &format!("{apply} {LEADER}"), &["an end is never put off", "nothing has changed"]).await;

    let hour = clusters.time.0 / 3600 * 3600;
    for operator in [leader, helper] {
        let used = async |from: u64, to: u64| {
            let rows = clusters.json(operator, &format!("partner usage --from {from} --to {to}")).await;
            let short = |row: &Value| json!([row["partner"], row["reports"], row["batches"]]);
            Value::from_iter(rows.as_array().unwrap()[..2].iter().map(short))
        };
        assert_eq!(used(hour, hour + 1).await, json!([["a", 20, 2], ["b", 10, 1]]));
        for (from, to) in [(hour - 3600, hour), (hour + 1, hour + 7200)] {
            assert_eq!(used(from, to).await, json!([["a", 0, 0], ["b", 0, 0]]));
        }
    }
    let csv = succeeds(dir, &format!("partner usage b --from {hour} --by-task --csv {HELPER}")).await;
    assert!(csv.starts_with("partner,task,reports,rejected,bytes,batches\nb,t0,10,0,"), "{csv}");

    succeeds(dir, &format!("partner policy b --max-rate 5 {HELPER}")).await;
    assert!(succeeds(dir, &format!("partner suspend b {HELPER}")).await.contains("(suspended)"));
    let is_told = async || {
        let said = crate::run(dir, &format!("task check b/t0 {LEADER}")).await.stdout;
        String::from_utf8_lossy(&said).contains("suspended")
    };
    crate::eventually("the Leader is told of the suspension", is_told).await;
    succeeds(dir, &format!("partner resume b {HELPER}")).await;

    succeeds(dir, "key new-collector collector/sums.json").await;
    for profile in [LEADER, HELPER] {
        fails(dir, &format!("task move sums --to b {profile}"), &["has not agreed"]).await;
        succeeds(dir, &format!("partner collectors b b.pub.json collector/sums.pub.json {profile}")).await;
        succeeds(dir, &format!("task move sums --to b {profile}")).await;
    }
    let client = clusters.local.client("sums").unwrap();
    let reports = client.seal(&vec![crate::Measurement::Sum(4); 10], clusters.time).await.unwrap();
    for _ in 0..2 {
        assert!(client.send(&reports).await.iter().all(Result::is_ok));
    }
    assert_eq!(clusters.collect().await, (10, 40));
    let csv = succeeds(dir, &format!("partner usage b --from {hour} --by-task --csv {LEADER}")).await;
    assert!(csv.contains("b,sums,10,0,"), "{csv}");

    // The admin endpoint checks a token before it looks at a call's name, except for a join's and a reset's.
    let offer: Value = read_json(&dir.join("a.agreement.json")).unwrap();
    let token = Secret::new(offer["aggregator_token"].as_str().unwrap());
    let profile = Profile { token, ..helper.admin().unwrap().profile().clone() };
    assert!(!Admin::new(profile.clone()).unwrap().is_admitted().await.unwrap());
    let backups =
        [backup::Begin::NAME, backup::ReadPiece::NAME, backup::ReadResults::NAME, backup::ReadAges::NAME];
    let others = ["change-partner", "change-policy", "start-task", "usage", "invite", "join", "reset-admin"];
    for call in backups.into_iter().chain(others) {
        let request =
            http::Request::post(format!("{}{}{call}", profile.urls[0].trim_end_matches('/'), api::PREFIX));
        let request = request.header("authorization", [b"Bearer ", profile.token.expose()].concat());
        let client = crate::common::http(&clusters.local);
        let reply = client.send(request.body("{}".into()).unwrap(), crate::PATIENCE).await;
        assert_eq!(reply.unwrap().status(), 401, "{call}");
    }
}

#[tokio::test]
async fn a_leader_deletes_a_task_at_both_operators_once_nothing_would_be_lost_and_its_bill_stays() {
    let clusters = Clusters::up().await;
    let (dir, leader, helper) = (clusters.dir(), &clusters.local.leader, &clusters.local.helper);
    clusters.agree("a", "--min-batch-size 10").await;
    let apply = format!("task apply tasks.toml --out a {LEADER}");
    let write = |kept| {
        fs::write(dir.join("tasks.toml"), format!("{}keep_results = \"{kept}\"", sum_task("t", 18))).unwrap()
    };
    write("1h");
    fails(dir, &apply, &["keep_results", "at least a day"]).await;
    write("30d");
    succeeds(dir, &apply).await;
    assert_eq!(clusters.json(helper, "task list --partner a").await[0]["keep_results_secs"], 30 * 86_400);
    fails(dir, &format!("task keep-results t 2d {LEADER}"), &["task apply"]).await;
    for (how_long, secs) in [("2d", json!(172_800)), ("--forever", Value::Null)] {
        assert_eq!(
            clusters.json(helper, &format!("task keep-results sums {how_long}")).await[0]["keep_results_secs"],
            secs
        );
    }

    succeeds(dir, &clusters.uploading("a/t", 1)).await;
    let delete = format!("task delete t {LEADER}");
    fails(dir, &delete, &["task end", "--drop-reports"]).await;
    succeeds(dir, &format!("task end t {LEADER}")).await;
    fails(dir, &delete, &["not yet collected (10)", "--drop-reports"]).await;
    assert_eq!(clusters.total("a", "t").await, 10);
    let id = clusters.json(leader, "task delete t").await["deleted"].take();
    clusters.json(leader, &format!("task delete {}", id.as_str().unwrap())).await;
    let is_gone = async || clusters.json(helper, "task list --partner a").await == json!([]);
    crate::eventually("the Helper deletes the task", is_gone).await;
    fails(dir, &apply, &["has deleted it", "nothing has changed"]).await;
    for operator in [leader, helper] {
        let rows = clusters.json(operator, "partner usage a --from 2020-01-01 --by-task").await;
        assert_eq!(json!([rows[0]["task"], rows[0]["reports"], rows[0]["batches"]]), json!(["t", 10, 1]));
        for word in ["t", "a/t", id.as_str().unwrap()] {
            let rows = clusters.json(operator, &format!("releases {word}")).await;
            assert_eq!(json!([rows[0]["task_id"], rows[0]["count"], rows[1]]), json!([id, 10, null]));
        }
    }
    fails(dir, &format!("releases b/t {LEADER}"), &["no task has the name"]).await;

    // A task without an agreement goes from one operator at a time, here while its reports wait.
    let client = clusters.local.client("sums").unwrap();
    clusters.upload(&client, 1).await;
    fails(dir, &format!("task delete sums {HELPER}"), &["--drop-reports"]).await;
    clusters.json(helper, "task delete sums --drop-reports").await;
    clusters.upload(&client, 1).await;
    let is_healthy = async |operator| clusters.json(operator, "status").await["healthy"] == true;
    crate::eventually("the Leader raises an alarm", async || !is_healthy(leader).await).await;
    fs::write(dir.join("tasks.toml"), sum_task("z", 18)).unwrap();
    succeeds(dir, &apply).await;
    for (filter, is_named) in [("sums", true), ("--partner a", false)] {
        let alarms = clusters.json(leader, &format!("status {filter}")).await["alarms"].to_string();
        assert_eq!(alarms.contains("\"sums\""), is_named, "{alarms}");
    }
    clusters.json(leader, "task delete sums --drop-reports").await;
    succeeds(dir, &clusters.uploading("a/z", 1)).await;
    clusters.json(leader, "task delete z --drop-reports").await;
    fails(dir, &clusters.uploading("a/z", 1), &[]).await;
    let is_clean = async || {
        is_healthy(leader).await
            && is_healthy(helper).await
            && succeeds(dir, &format!("status {LEADER}")).await.contains("backlog  0 reports")
    };
    crate::eventually("nothing is left of the task", is_clean).await;
}

#[tokio::test]
async fn tasks_without_an_agreement_are_limited_suspended_and_billed_as_one_partner() {
    let clusters = Clusters::up().await;
    let (dir, helper) = (clusters.dir(), &clusters.local.helper);
    fs::write(dir.join("tasks.toml"), sum_task("one", 9) + &sum_task("two", 18)).unwrap();
    let way = format!("--helper-url {} --helper-ca helper/ca.pem", helper.url);
    succeeds(dir, "key new-collector c.json").await;
    succeeds(dir, &format!("task propose tasks.toml {way} --collector-key c.pub.json --out c {LEADER}"))
        .await;
    for _ in 0..2 {
        succeeds(dir, &format!("partner add c --max-tasks 2 {HELPER}")).await;
        succeeds(dir, &format!("partner add c {LEADER}")).await;
    }
    for profile in [LEADER, HELPER] {
        succeeds(dir, &format!("task move sums --to c {profile}")).await;
    }
    let accept = |name| format!("task accept c/{name}.offer.json --floor 10 --partner c {HELPER}");
    fails(dir, &accept("one"), &["below the floor of 100"]).await;
    succeeds(dir, &format!("partner policy c --min-batch-size 10 {HELPER}")).await;
    for _ in 0..2 {
        succeeds(dir, &accept("one")).await;
    }
    fails(dir, &accept("two"), &["--max-tasks"]).await;
    fails(dir, &format!("partner remove c {HELPER}"), &["still has tasks"]).await;
    let is_confirmed = async || crate::run(dir, &clusters.uploading("c/one", 2)).await.status.success();
    crate::eventually("the task takes uploads", is_confirmed).await;
    assert_eq!(clusters.total("c", "one").await, 20);

    succeeds(dir, &format!("partner suspend c {HELPER}")).await;
    for task in ["one", "c/sums"] {
        let is_told = async || {
            let said = crate::run(dir, &format!("task check {task} {LEADER}")).await.stdout;
            String::from_utf8_lossy(&said).contains("suspended")
        };
        crate::eventually("the Leader is told of the suspension", is_told).await;
    }
    clusters.upload(&clusters.local.client("sums").unwrap(), 3).await;
    succeeds(dir, &format!("partner resume c {HELPER}")).await;
    assert_eq!(clusters.collect().await, (10, 30));
    let mut counted = 0;
    for node in &helper.nodes {
        let request = http::Request::get(&node.metrics_url).body("".into()).unwrap();
        let page =
            crate::common::http(&clusters.local).send(request, crate::PATIENCE).await.unwrap().into_body();
        let series = "splitsum_partner_reports_aggregated_total{partner=\"c\"} ";
        let values = str::from_utf8(&page).unwrap().lines().filter_map(|line| line.strip_prefix(series));
        counted += values.map(|value| value.parse::<u64>().unwrap()).sum::<u64>();
    }
    assert!(counted >= 20, "{counted}");
    succeeds(dir, &format!("task delete c/one --drop-reports {HELPER}")).await;
    let usage = clusters.json(helper, "partner usage --from 2020-01-01").await;
    assert_eq!(
        [&usage[0]["partner"], &usage[0]["reports"], &usage[0]["batches"]],
        [&json!("c"), &json!(20), &json!(2)]
    );
}

#[tokio::test]
async fn a_task_with_a_batch_size_is_deleted_once_its_batches_are_collected() {
    let clusters = Clusters::up().await;
    let dir = clusters.dir();
    clusters.agree("a", "--min-batch-size 10").await;
    fs::write(dir.join("tasks.toml"), format!("{}batch_size = 10", sum_task("t", 18))).unwrap();
    succeeds(dir, &format!("task apply tasks.toml --out a {LEADER}")).await;
    for value in [1, 2] {
        succeeds(dir, &clusters.uploading("a/t", value)).await;
    }
    let collect = "collect a/t.task.json --credential a.json --ca leader/ca.pem --timeout 90s --batch";
    let delete = format!("task delete t {LEADER}");
    succeeds(dir, &format!("{collect} 1")).await;
    succeeds(dir, &format!("task end t {LEADER}")).await;
    fails(dir, &delete, &["not yet collected (10)"]).await;
    succeeds(dir, &format!("{collect} 2")).await;
    succeeds(dir, &delete).await;
}
