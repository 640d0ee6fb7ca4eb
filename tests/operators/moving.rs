//! A task that comes from another server, or is proposed again, releases no bucket a second time.

use std::{fs, time::Duration};

use admin::files::read_json;
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use client::{Client, CollectorCredential, Measurement, SealedReport};
use crypto::Sharder;
use dap::{HpkeConfig, ReportId, Task, TaskId, Time};
use lab::{faults::start_skewed, local::Operator};

use crate::{Clusters, PATIENCE, SPLITSUM, common, eventually, fails, run, sum_task};

impl Clusters {
    /// Writes `moved.toml`, whose task is the same each time but for the line `start`.
    fn write_moved(&self, credential: &CollectorCredential, start: &str) {
        let text = format!(
            "{}[task.agreed]\nid = '{}'\nleader_url = '{}v09'\nhelper_url = '{}v09'\n\
             verify_key = 'AAAAAAAAAAAAAAAAAAAAAA'\ncollector_hpke_config = '{}'\naggregator_token = 'a-token-from-elsewhere'\n\
             collector_token = '{}'\nhelper_ca = 'helper/ca.pem'\n{start}\n",
            sum_task("moved", 9),
            TaskId([5; 32]),
            self.local.leader.url,
            self.local.helper.url,
            BASE64_URL_SAFE_NO_PAD.encode(&HpkeConfig::encode_list(&[credential.hpke_config()])[2..]),
            str::from_utf8(credential.token().expose()).unwrap(),
        );
        fs::write(self.dir().join("moved.toml"), text).unwrap();
    }

    /// Imports `moved.toml`, and returns the task with its start, which is zero if it has none.
    async fn import_moved(&self, operator: &Operator, options: &str) -> (Client, Time) {
        let listed =
            self.json(operator, format!("task import moved.toml --floor 10 {options}").trim_end()).await[1]
                .take();
        let start = Time(listed["starts_at"].as_u64().unwrap_or(0));
        let task: Task = serde_json::from_value(listed).unwrap();
        (Client::new(task, common::http(&self.local), common::http(&self.local)).unwrap(), start)
    }

    async fn is_before_the_start(&self, client: &Client) -> bool {
        let outcome = client.upload_all(&[Measurement::Sum(1)], self.time).await.unwrap().remove(0);
        outcome.is_err_and(|error| error.to_string().contains("before the task's start"))
    }
}

#[tokio::test]
async fn an_imported_task_takes_no_report_of_an_hour_that_has_begun() {
    let (clusters, credential) = (Clusters::up().await, CollectorCredential::generate());
    let (leader, dir) = (&clusters.local.leader, clusters.dir());
    let import = "task import moved.toml --profile leader/admin.toml";
    // The other operator may have written the file.
    clusters.write_moved(&credential, "starts_at = '2021-01-01T00:00:00Z'");
    let before = client::now();
    let said = String::from_utf8(run(dir, import).await.stderr).unwrap();
    assert!(said.contains("moved starts at"), "{said}");
    clusters.import_moved(&clusters.local.helper, "").await;
    let (client, start) = clusters.import_moved(leader, "").await;
    assert!(start.0 % 3600 == 0 && before < start && start <= client::now().plus(3600), "{start:?}");
    assert!(clusters.is_before_the_start(&client).await);

    for (line, cause) in [
        ("starts_at = 2020-01-01T00:00:00+02:00", "task start"),
        ("starts_at = '2200-01-01T00:00:00Z'", "31 days ahead"),
        ("starts_at = '2020-01-01T00:00:00'", "with its offset"),
    ] {
        clusters.write_moved(&credential, line);
        fails(dir, &format!("{import} --expire-earlier"), &[cause]).await;
    }
    assert!(clusters.is_before_the_start(&client).await);

    for operator in [&clusters.local.helper, leader] {
        clusters.json(operator, &format!("task start moved --at {}", clusters.time.0 - 3600)).await;
    }
    eventually("the typed start holds", async || !clusters.is_before_the_start(&client).await).await;
}

#[tokio::test]
async fn a_new_task_starts_when_its_file_says() {
    let (clusters, credential) = (Clusters::up().await, CollectorCredential::generate());
    let (leader, helper) = (&clusters.local.leader, &clusters.local.helper);
    for (operator, start) in [(helper, 1_609_459_200), (leader, clusters.time.0 / 3600 * 3600 + 86_400)] {
        let time = std::time::UNIX_EPOCH + std::time::Duration::from_secs(start);
        clusters.write_moved(&credential, &format!("starts_at = '{}'", humantime::format_rfc3339(time)));
        for _ in 0..2 {
            assert_eq!(clusters.import_moved(operator, "--never-ran-elsewhere").await.1, Time(start));
        }
    }
}

#[tokio::test]
async fn no_report_from_before_the_helpers_start_is_taken_until_its_operator_says_that_the_task_is_new() {
    let (clusters, credential) = (Clusters::up().await, CollectorCredential::generate());
    let (leader, helper) = (&clusters.local.leader, &clusters.local.helper);
    clusters.write_moved(&credential, "");
    let (client, _) = clusters.import_moved(leader, "--never-ran-elsewhere").await;
    // A client with built-in keys need not wait for the Helper to know the task.
    let keys = [leader, helper].map(async |side| {
        let request = http::Request::get(format!("{}v18/hpke_config", side.url)).body(Default::default());
        let reply = common::http(&clusters.local).send(request.unwrap(), PATIENCE).await.unwrap();
        HpkeConfig::decode_list(reply.body()).unwrap().remove(0)
    });
    let [leader_key, helper_key] = futures::future::join_all(keys).await.try_into().unwrap();
    let sharder = Sharder::new(client.task(), leader_key, helper_key).unwrap();
    let item = (ReportId([1; 16]), clusters.time, Measurement::Sum(1));
    let report = SealedReport { id: item.0, bytes: sharder.reports(&[item]).unwrap().remove(0).into() };
    let reports = [report];
    let import_later = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        clusters.import_moved(helper, "").await;
    };
    let (mut outcomes, ()) = tokio::join!(client.send(&reports), import_later);
    outcomes.remove(0).unwrap_err();
    assert!(clusters.is_before_the_start(&client).await);
    let ledger = async || clusters.json(leader, "ledger moved").await[0].take();
    assert_eq!(ledger().await["stored"].as_u64().unwrap_or(0), 0);

    clusters.import_moved(helper, "--never-ran-elsewhere").await;
    eventually("it is taken", async || client.send(&reports).await.remove(0).is_ok()).await;
    eventually("none is pending", async || ledger().await["pending"] == 0).await;
    let row = ledger().await;
    assert!(row["aggregated"] == 1 && row["rejected"] == serde_json::json!({}), "{row}");
}

#[tokio::test]
async fn a_leader_learns_of_the_helpers_later_start_without_any_upload() {
    let (clusters, credential) = (Clusters::up().await, CollectorCredential::generate());
    let (leader, helper) = (&clusters.local.leader, &clusters.local.helper);
    clusters.write_moved(&credential, "");
    assert_eq!(clusters.import_moved(leader, "--never-ran-elsewhere").await.1, Time(0));
    let (_, start) = clusters.import_moved(helper, "").await;
    eventually("it has heard", async || clusters.json(leader, "task list").await[1]["starts_at"] == start.0)
        .await;
}

#[tokio::test]
async fn a_proposal_to_another_cluster_from_the_same_folder_shares_nothing_with_the_first() {
    let (first, second) = tokio::join!(Clusters::up(), Clusters::up());
    let dir = first.dir();
    fs::write(dir.join("tasks.toml"), sum_task("again", 9)).unwrap();
    let propose = format!("task propose tasks.toml --helper-url {}", first.local.helper.url);
    let offer = || read_json::<serde_json::Value>(&dir.join("again.offer.json")).unwrap();
    first.json(&first.local.leader, &propose).await;
    let old = offer();
    first.json(&second.local.leader, &propose).await;
    assert!(old["task"]["id"] != offer()["task"]["id"] && old["verify_key"] != offer()["verify_key"]);
    let aside = dir.join(format!("again.offer.json.{}", old["task"]["id"].as_str().unwrap()));
    assert_eq!(read_json::<serde_json::Value>(&aside).unwrap(), old);

    // The first cluster's own URL again, as when it is founded anew: only the salt differs.
    let task: Task = serde_json::from_value(old["task"].clone()).unwrap();
    assert!(task.binds_parameters() && task.check_id().is_ok() && task.id != task.bound_id());
    let next: Task = serde_json::from_value(offer()["task"].clone()).unwrap();
    let salt = |task: &Task| task.id.0[6..11].to_vec();
    assert_ne!(salt(&task), salt(&next));
}

/// After a long outage the watermark is hours old, and it is all that decides between two clocks that disagree.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs libfaketime"]
async fn no_task_is_imported_or_ended_by_a_time_that_may_be_hours_behind() {
    const OUTAGE: Duration = Duration::from_hours(3);
    let (clusters, credential) = (Clusters::up().await, CollectorCredential::generate());
    let (leader, http) = (&clusters.local.leader, common::http(&clusters.local));
    let [right, behind, missing] = &leader.nodes[..] else { panic!("it has three nodes") };
    for node in &leader.nodes {
        node.kill().await.unwrap();
    }
    start_skewed(right, SPLITSUM.as_ref(), true, OUTAGE).await.unwrap();
    behind.start(SPLITSUM.as_ref()).await.unwrap();
    for node in [right, behind] {
        node.ready(&http).await.unwrap();
    }
    clusters.write_moved(&credential, "");
    let import = "task import moved.toml --profile leader/admin.toml";
    for line in [import, "task end sums --profile leader/admin.toml"] {
        fails(clusters.dir(), line, &["clocks disagree"]).await;
    }

    start_skewed(missing, SPLITSUM.as_ref(), true, OUTAGE).await.unwrap();
    missing.ready(&http).await.unwrap();
    // The outage still looks like a step, so only a start that is typed, and no earlier than the default, is taken.
    let in_hours = |hours| {
        let time = std::time::SystemTime::now() + Duration::from_hours(hours);
        format!("starts_at = '{}'", humantime::format_rfc3339_seconds(time))
    };
    for starts_at in [String::new(), in_hours(1)] {
        clusters.write_moved(&credential, &starts_at);
        eventually("it names the step", async || {
            let done = run(clusters.dir(), import).await;
            assert!(!done.status.success());
            String::from_utf8_lossy(&done.stderr).contains("stepped forward")
        })
        .await;
    }
    clusters.write_moved(&credential, &in_hours(5));
    eventually("it is imported", async || run(clusters.dir(), import).await.status.success()).await;
    let start = clusters.json(leader, "task list").await[1]["starts_at"].as_u64().unwrap();
    assert!(start + 60 > client::now().0 + OUTAGE.as_secs());
}
