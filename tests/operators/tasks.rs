//! Agreeing on tasks, and looking after them.

use std::fs;

use admin::files::read_json;
use client::{Client, Collector, CollectorCredential, Measurement};
use dap::{Interval, Task, TaskId};

use crate::{Clusters, PATIENCE, common, eventually, fails, succeeds, sum_task};

async fn total_of(clusters: &Clusters, task: Task, credential: CollectorCredential) -> i128 {
    let (hour, http) = (task.bucket_of(clusters.time), common::http(&clusters.local));
    Collector::new(task, http, credential.assume_confirmed())
        .unwrap()
        .collect(Interval::of(hour), PATIENCE)
        .await
        .unwrap()
        .totals[0]
}

fn client_of(clusters: &Clusters, task: &Task) -> Client {
    Client::new(task.clone(), common::http(&clusters.local), common::http(&clusters.local)).unwrap()
}

#[tokio::test]
#[ignore = "waits ten seconds for a refused job to be resent"]
async fn a_task_waits_for_the_helper_to_accept_and_a_refused_job_can_be_split() {
    let clusters = Clusters::up().await;
    let (local, dir) = (&clusters.local, clusters.dir());
    fs::write(dir.join("tasks.toml"), sum_task("../late", 18)).unwrap();
    let propose =
        format!("task propose tasks.toml --helper-url {} --helper-ca helper/ca.pem", local.helper.url);
    fails(dir, &format!("{propose} --profile helper/admin.toml"), &["only the Leader proposes"]).await;
    let proposal = clusters.json(&local.leader, &propose).await;
    assert_eq!(clusters.json(&local.leader, &propose).await, proposal);
    fs::write(dir.join("tasks.toml"), sum_task("../late", 9)).unwrap();
    fails(dir, &format!("{propose} --profile leader/admin.toml"), &["never changes"]).await;
    fails(dir, "task check ../late --profile leader/admin.toml", &["does not know the task"]).await;

    let problems = async || clusters.json(&local.leader, "status").await["problems"].to_string();
    eventually("it is said to wait", async || problems().await.contains("task_unconfirmed for ../late"))
        .await;
    fails(dir, "task accept ___late.offer.json --profile helper/admin.toml", &["below the floor of 100"])
        .await;
    clusters.json(&local.helper, "task accept ___late.offer.json --floor 10").await;
    assert_eq!(clusters.json(&local.helper, "task list").await[1]["fingerprint"], proposal[0]["fingerprint"]);
    eventually("it is confirmed", async || {
        clusters.json(&local.leader, "task list").await[1]["unconfirmed"] == false
    })
    .await;

    let link = "task link ../late --token-file token --profile leader/admin.toml";
    fs::write(dir.join("token"), "a-wrong-token").unwrap();
    fails(dir, link, &["refuses our token"]).await;
    let task = read_json(&dir.join("___late.task.json")).unwrap();
    clusters.upload(&client_of(&clusters, &task), 5).await;
    eventually("an alarm is raised", async || {
        clusters.json(&local.leader, "status").await["problems"]
            .to_string()
            .contains("job_refused for ../late")
    })
    .await;
    let job = clusters.json(&local.leader, "task jobs ../late").await[0].take();
    assert_eq!(job["reports"], 10);
    let split = format!("task split ../late --job {}", job["id"].as_str().unwrap());
    clusters.json(&local.leader, &split).await;
    let halves = clusters.json(&local.leader, "task jobs ../late").await;
    assert_eq!([&halves[0]["reports"], &halves[1]["reports"]], [5, 5]);
    fails(dir, &format!("{split} --profile leader/admin.toml"), &["is not open"]).await;

    let offer: serde_json::Value = read_json(&dir.join("___late.offer.json")).unwrap();
    fs::write(dir.join("token"), offer["aggregator_token"].as_str().unwrap()).unwrap();
    succeeds(dir, link).await;
    assert_eq!(total_of(&clusters, task, read_json(&dir.join("___late.collector.json")).unwrap()).await, 50);
}

#[tokio::test]
async fn an_imported_task_sums_and_an_ended_one_can_still_be_collected() {
    let clusters = Clusters::up().await;
    let (local, dir) = (&clusters.local, clusters.dir());
    let made: serde_json::Value =
        serde_json::from_str(&succeeds(dir, "key new-collector collector.json --json").await).unwrap();
    let id = TaskId([0xf8; 32]);
    let credential: CollectorCredential = read_json(&dir.join("collector.json")).unwrap();
    let text = format!(
        "{}[task.agreed]\nid = '{id}'\nleader_url = '{}v09'\nhelper_url = '{}v09'\nverify_key = 'AAAAAAAAAAAAAAAAAAAAAA'\n\
         collector_hpke_config = '{}'\naggregator_token = 'a-token-from-elsewhere'\ncollector_token = '{}'\n\
         helper_ca = 'helper/ca.pem'\n",
        sum_task("foreign", 9),
        local.leader.url,
        local.helper.url,
        made["collector_hpke_config"].as_str().unwrap(),
        str::from_utf8(credential.token().expose()).unwrap(),
    );
    fs::write(dir.join("agreed.toml"), text.replace("'AAAA", "'")).unwrap();
    fails(
        dir,
        "task import agreed.toml --profile leader/admin.toml",
        &["agreed.toml", "verify_key", "needs 16"],
    )
    .await;
    fs::write(dir.join("agreed.toml"), text).unwrap();
    clusters.json(&local.helper, "task import agreed.toml --floor 10 --never-ran-elsewhere").await;
    clusters.json(&local.leader, "task import agreed.toml --never-ran-elsewhere --out public").await;
    let task: Task = read_json(&dir.join("public/foreign.task.json")).unwrap();
    clusters.json(&local.leader, "task check foreign").await;
    let client = client_of(&clusters, &task);
    clusters.upload(&client, 6).await;

    // This ID starts with a hyphen.
    for operator in [&local.leader, &local.helper] {
        clusters.json(operator, &format!("task end {id}")).await;
    }
    eventually("uploads are refused", async || {
        client.upload(&Measurement::Sum(1)).await.is_err_and(|error| error.to_string().contains("has ended"))
    })
    .await;
    assert_eq!(total_of(&clusters, task, credential).await, 60);
    assert_eq!(clusters.json(&local.leader, &format!("ledger {id}")).await[0]["aggregated"], 10);
    fails(dir, "ledger nothing --profile leader/admin.toml", &["nothing", "foreign"]).await;
}

#[tokio::test]
async fn a_job_that_the_helper_may_have_counted_cannot_be_split() {
    let clusters = Clusters::up().await;
    let local = &clusters.local;
    let task = local.task(&local.tasks[0].name).unwrap();
    let client = client_of(&clusters, &task);
    client.sharder().await.unwrap();
    for node in &local.helper.nodes {
        node.kill().await.unwrap();
    }
    clusters.upload(&client, 5).await;
    let list = format!("task jobs {}", task.name);
    eventually("a job is open", async || clusters.json(&local.leader, &list).await[0].is_object()).await;
    let job = clusters.json(&local.leader, &list).await[0]["id"].take();
    let split =
        format!("task split {} --job {} --profile leader/admin.toml", task.name, job.as_str().unwrap());
    fails(clusters.dir(), &split, &["has not refused"]).await;
}

#[tokio::test]
async fn no_two_tasks_have_names_that_look_alike() {
    let clusters = Clusters::up().await;
    let (local, dir) = (&clusters.local, clusters.dir());
    let propose = |name: &str| {
        fs::write(dir.join("one.toml"), sum_task("NAME", 18).replace("NAME", name)).unwrap();
        format!("task propose one.toml --helper-url {} --profile leader/admin.toml", local.helper.url)
    };
    let (composed, decomposed) = ("caf\u{e9}-load", "cafe\u{301}-load");
    for name in [composed, decomposed] {
        succeeds(dir, &propose(name)).await;
    }
    assert_eq!(clusters.json(&local.leader, "task list").await.as_array().unwrap().len(), 2);
    clusters.json(&local.leader, &format!("ledger {decomposed}")).await;
    for name in ["CAF\u{c9}-LOAD", "\u{441}af\u{e9}-load", "caf\u{e9}-Ioad", "su\u{200b}ms", "\u{ff53}ums"] {
        fails(dir, &propose(name), &["looks like"]).await;
    }
    fails(dir, &propose("\u{202e}smus"), &["control characters"]).await;

    // The Helper checks for itself, since an offer comes from the other operator.
    let offer = fs::read_to_string(dir.join(format!("{composed}.offer.json"))).unwrap();
    fs::write(dir.join("other.json"), offer.replace(composed, "\u{455}ums")).unwrap();
    fails(dir, "task accept other.json --floor 10 --profile helper/admin.toml", &["looks like"]).await;
}

#[tokio::test]
async fn a_proposed_task_is_found_with_dir_and_a_change_shows_only_its_own_task() {
    let clusters = Clusters::up().await;
    let dir = clusters.dir();
    succeeds(dir, &clusters.proposing("added", &sum_task("added", 18))).await;
    for file in ["added.toml", "added.task.json"] {
        fails(dir, &format!("task review {file}"), &["is not an offer", "task propose"]).await;
    }
    succeeds(dir, "task accept added.offer.json --floor 1 --profile helper/admin.toml").await;
    let at = client::now().minus(7200).0;
    for word in ["added", "added.task.json"] {
        succeeds(dir, &format!("upload --dir . {word} {} --at {at}", ["1"; 50].join(" "))).await;
    }
    let batch = succeeds(dir, &format!("collect --dir . added --at {at} --json --timeout 60s")).await;
    assert_eq!(serde_json::from_str::<serde_json::Value>(&batch).unwrap()["count"], 100);
    for verb in ["pause", "resume", "end"] {
        let said = succeeds(dir, &format!("task {verb} added --profile leader/admin.toml")).await;
        assert!(said.contains("added") && !said.contains("sums"), "{said}");
    }
}

#[tokio::test]
async fn upload_says_once_how_to_resume_and_says_why_an_old_report_is_refused() {
    let clusters = Clusters::up().await;
    let dir = clusters.dir();
    fs::write(dir.join("lines"), "1\n".repeat(20_000)).unwrap();
    let output = common::run(dir, "upload --dir . sums --input lines").await;
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && said.matches("if killed").count() == 1, "{said}");
    let at = client::now().minus(8 * 86_400).0;
    fails(
        dir,
        &format!("upload --dir . sums 1 --at {at}"),
        &["older than the task's max_report_age", "task has ended", "restore has lost"],
    )
    .await;
}
