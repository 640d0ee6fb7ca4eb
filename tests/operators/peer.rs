//! Mistakes between the two operators: other parameters, a proxy with a limit, and wrong clocks.

use std::{fs, net::TcpListener, path::Path};

use admin::Profile;
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use client::{Client, Collector, CollectorCredential, Measurement};
use dap::{HpkeConfig, Interval, Task, TaskId, Time};
use lab::local::{Operator, Options};

use crate::{Clusters, PATIENCE, SPLITSUM, common, eventually, fails, serving, succeeds, sum_task};

impl Clusters {
    async fn has_problem(&self, operator: &Operator, part: &str) -> bool {
        self.json(operator, "status").await["problems"].to_string().contains(part)
    }

    fn client_of(&self, task: &Task) -> Client {
        Client::new(task.clone(), common::http(&self.local), common::http(&self.local)).unwrap()
    }
}

async fn upload(client: &Client, measurement: Measurement, count: usize, time: Time) {
    for outcome in client.upload_all(&vec![measurement; count], time).await.unwrap() {
        outcome.unwrap();
    }
}

/// Writes a task to `right.toml`, and the same with a slash missing from the Helper's URL to `wrong.toml`.
pub(crate) fn write_task_files(
    clusters: &Clusters,
    name: &str,
    number: u8,
    credential: &CollectorCredential,
) {
    let (local, dir) = (&clusters.local, clusters.dir());
    let text = format!(
        "{}[task.agreed]\nid = '{}'\nleader_url = '{}v18/'\nhelper_url = '{}v18/'\nverify_key = '{}'\n\
         collector_hpke_config = '{}'\naggregator_token = 'a-token-from-elsewhere'\ncollector_token = '{}'\n\
         helper_ca = 'helper/ca.pem'\n",
        sum_task(name, 18),
        TaskId([number; 32]),
        local.leader.url,
        local.helper.url,
        BASE64_URL_SAFE_NO_PAD.encode([number; 32]),
        BASE64_URL_SAFE_NO_PAD.encode(&HpkeConfig::encode_list(&[credential.hpke_config()])[2..]),
        str::from_utf8(credential.token().expose()).unwrap(),
    );
    fs::write(dir.join("right.toml"), &text).unwrap();
    fs::write(dir.join("wrong.toml"), text.replace("v18/'\nverify_key", "v18'\nverify_key")).unwrap();
}

#[tokio::test]
#[ignore = "takes ten seconds or more on two cores"]
async fn a_spare_node_too_refuses_a_repair_that_would_lose_the_waiting_reports() {
    let clusters = Clusters::up_with(Options { leaders: Some(4), ..Options::default() }).await;
    let (leader, dir) = (&clusters.local.leader, clusters.dir());
    write_task_files(&clusters, "moved", 1, &CollectorCredential::generate());
    let mut tasks = clusters.json(leader, "task import right.toml --never-ran-elsewhere").await;
    clusters.json(&clusters.local.helper, "task import right.toml --floor 10 --never-ran-elsewhere").await;
    clusters.json(leader, "task pause moved").await;
    clusters.upload(&clusters.client_of(&serde_json::from_value(tasks[1].take()).unwrap()), 3).await;

    let profile: Profile = admin::files::read_toml(&leader.profile).unwrap();
    assert_eq!(profile.urls.len(), 4);
    for url in profile.urls.clone() {
        Profile { urls: vec![url], ..profile.clone() }.write(&dir.join("one.toml")).unwrap();
        fails(dir, "task repair wrong.toml --profile one.toml", &["would be lost"]).await;
    }
}

#[tokio::test]
#[ignore = "takes ten seconds or more on two cores"]
async fn a_task_takes_no_upload_while_a_url_differs_and_works_after_a_repair() {
    let clusters = Clusters::up().await;
    let (local, dir) = (&clusters.local, clusters.dir());
    let credential = CollectorCredential::generate();
    let mut number = 0;
    for (right, wrong) in [(&local.leader, &local.helper), (&local.helper, &local.leader)] {
        number += 1;
        let name = format!("task-{number}");
        write_task_files(&clusters, &name, number, &credential);
        let mut tasks = clusters.json(right, "task import right.toml --floor 10 --never-ran-elsewhere").await;
        let task: Task = serde_json::from_value(tasks[usize::from(number)].take()).unwrap();
        clusters.json(wrong, "task import wrong.toml --floor 10 --never-ran-elsewhere").await;

        let paused = format!("task_unconfirmed for {name}");
        eventually("the alarm is raised", async || clusters.has_problem(&local.leader, &paused).await).await;
        fails(dir, &format!("task check {name} --profile leader/admin.toml"), &["helper_url differs"]).await;
        let listed = clusters.json(&local.leader, "task list").await;
        assert_eq!(listed[usize::from(number)]["unconfirmed"], true);

        clusters.json(wrong, "task repair right.toml --floor 10").await;
        clusters.upload(&clusters.client_of(&task), 3).await;
        let hour = Interval::of(task.bucket_of(clusters.time));
        let collector =
            Collector::new(task, common::http(local), credential.clone().assume_confirmed()).unwrap();
        let batch = collector.collect(hour, PATIENCE).await.unwrap();
        assert_eq!((batch.count, batch.totals), (10, vec![30]));
        let row = clusters.json(&local.leader, &format!("ledger {name}")).await[0].take();
        assert_eq!(row["duplicate"].as_u64().map(|copies| copies + 10), row["stored"].as_u64(), "{row}");
        eventually("the alarm ends", async || !clusters.has_problem(&local.leader, &paused).await).await;
        let again = format!("task repair wrong.toml --floor 10 --profile {}", wrong.profile.display());
        fails(dir, &again, &["has counted reports"]).await;
    }
}

/// Starts nginx before `upstream`, and returns its URL. It ends when the child is dropped.
fn start_nginx(dir: &Path, upstream: &str, directives: &str) -> (String, tokio::process::Child) {
    let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    let temporary =
        ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(|kind| format!("{kind}_temp_path tmp;"));
    let config = format!(
        "daemon off; master_process off; pid nginx.pid; error_log nginx.log; events {{}}\n\
         http {{ access_log off; {} server {{ listen 127.0.0.1:{port}; {directives}\n\
         location / {{ proxy_pass {upstream}; proxy_ssl_protocols TLSv1.3; }} }} }}",
        temporary.concat()
    );
    fs::write(dir.join("nginx.conf"), config).unwrap();
    let mut nginx = tokio::process::Command::new("nginx");
    nginx.arg("-p").arg(dir).args(["-e", "nginx.log", "-c", "nginx.conf"]).kill_on_drop(true);
    (format!("http://127.0.0.1:{port}/"), nginx.spawn().expect("nginx is installed"))
}

#[tokio::test]
#[ignore = "needs nginx"]
async fn a_backlog_drains_by_itself_behind_nginx() {
    const REPORTS: usize = 40_000;
    // Status 444 makes nginx close the connection without a reply.
    let closing = "client_max_body_size 100k; error_page 413 = @close; location @close { return 444; }";
    for directives in ["", "client_max_body_size 64k;", closing] {
        let counts = sum_task("sums", 18).replace(r#"type = "sum", max = 255"#, r#"type = "count""#);
        let clusters = Clusters::up_with(serving(&counts)).await;
        let (local, dir) = (&clusters.local, clusters.dir());
        let (url, _nginx) = start_nginx(dir, &local.helper.nodes[0].url, directives);
        let link = format!("task link sums --helper-address {url} --profile leader/admin.toml");
        eventually("nginx answers", async || common::run(dir, &link).await.status.success()).await;

        let client = clusters.client_of(&local.task("sums").unwrap());
        client.sharder().await.unwrap();
        local.helper.nodes[0].kill().await.unwrap();
        upload(&client, Measurement::Count(true), REPORTS, clusters.time).await;
        local.helper.nodes[0].start(SPLITSUM.as_ref()).await.unwrap();
        assert_eq!(clusters.collect().await, (REPORTS as u64, REPORTS as i128), "with {directives:?}");
    }
}

#[tokio::test]
#[ignore = "needs libfaketime"]
async fn wrong_clocks_at_the_helper_are_reported_and_cost_no_report() {
    let clusters = Clusters::up_with(serving(&sum_task("sums", 9))).await;
    let (local, dir) = (&clusters.local, clusters.dir());
    let set_clocks = |offset| fs::write(dir.join("offset"), offset).unwrap();
    set_clocks("+0");
    let environment = [
        ("LD_PRELOAD", format!("/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", std::env::consts::ARCH)),
        ("FAKETIME_TIMESTAMP_FILE", dir.join("offset").display().to_string()),
        ("FAKETIME_CACHE_DURATION", "1".into()),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into()),
    ];
    // The first node keeps the true time, so its `Date` headers are right while its cluster's time is not.
    for node in &local.helper.nodes[1..] {
        node.kill().await.unwrap();
        node.start_with(SPLITSUM.as_ref(), &environment).await.unwrap();
        node.ready(&common::http(local)).await.unwrap();
    }
    let link =
        format!("task link sums --helper-address {} --profile leader/admin.toml", local.helper.nodes[0].url);
    succeeds(dir, &link).await;

    set_clocks("-600");
    let check = "task check sums --profile leader/admin.toml";
    eventually("the check fails", async || !common::run(dir, check).await.status.success()).await;
    fails(dir, check, &["s behind ours"]).await;
    eventually("the Helper is told", async || clusters.has_problem(&local.helper, "clocks_disagree").await)
        .await;
    upload(&clusters.client_of(&local.task("sums").unwrap()), Measurement::Sum(1), 10, client::now()).await;
    eventually("the Leader is told", async || clusters.has_problem(&local.leader, "helper_clock").await)
        .await;

    set_clocks("+0");
    let ledger = async || clusters.json(&local.leader, "ledger sums").await[0].take();
    eventually("the reports settle", async || ledger().await["pending"] == 0).await;
    assert_eq!(ledger().await["aggregated"], 10);
    eventually("the alarm ends", async || !clusters.has_problem(&local.leader, "helper_clock").await).await;
}
