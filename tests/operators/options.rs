//! A task's noise, from its file to its totals, and the tasks that an import refuses.

use std::fs;

use admin::files::{Access, read_json, write_json};
use dap::{Role, TaskId};
use serde_json::{Value, json};

use crate::{Clusters, SPLITSUM, fails, succeeds, sum_task};

const LEADER: &str = "--profile leader/admin.toml";
const HELPER: &str = "--profile helper/admin.toml";

fn task(name: &str, draft: u8, vdaf: &str) -> String {
    format!(
        "[[task]]\nname = '{name}'\ndap = {draft}\nvdaf = {{ {vdaf} }}\ntime_precision = '1h'\nmin_batch_size = 100\n"
    )
}

#[tokio::test]
async fn a_helper_can_demand_noise_which_then_stays_the_same_while_nodes_fail() {
    let clusters = Clusters::up().await;
    let dir = clusters.dir();
    fails(dir, &format!("task policy --max-epsilon 1 {LEADER}"), &["only the Helper"]).await;
    clusters.json(&clusters.local.helper, "task policy --max-epsilon 1").await;
    assert_eq!(clusters.json(&clusters.local.helper, "task policy").await["max_epsilon"], json!(1.0));
    let noisy = |name, draft, epsilon| {
        task(name, draft, "type = 'histogram', length = 1000")
            + &format!("privacy = {{ epsilon = {epsilon} }}\n")
    };
    let tasks =
        [sum_task("exact", 18), noisy("faint", 18, "1.5"), noisy("old", 9, "1"), noisy("new", 18, "1.0")];
    succeeds(dir, &clusters.proposing("all", &tasks.concat())).await;
    let accept = |name| format!("task accept {name}.offer.json --floor 10 {HELPER}");
    for name in ["exact", "faint"] {
        fails(dir, &accept(name), &["demands noise", "at most 1;"]).await;
    }
    // Release 0.5.0 refuses this format. If the number is lowered, it skips the member, and the ID no longer fits.
    let mut offer: Value = read_json(&dir.join("old.offer.json")).unwrap();
    assert_eq!(std::mem::replace(&mut offer["format"], json!(1)), json!(2));
    offer["task"].as_object_mut().unwrap().remove("privacy").unwrap();
    write_json(&dir.join("lie.offer.json"), &offer, Access::Private).unwrap();
    fails(dir, &accept("lie"), &["hash of other parameters"]).await;

    let at = format!("--ca leader/ca.pem --at {} --timeout 90s", clusters.time.0);
    let upload = |name| format!("upload {name}.task.json --helper-ca helper/ca.pem {at}{}", " 7".repeat(100));
    let collect = async |name| {
        let line = format!("collect {name}.task.json --credential {name}.collector.json {at} --json");
        serde_json::from_str::<Value>(&succeeds(dir, &line).await).unwrap()
    };
    for name in ["old", "new"] {
        succeeds(dir, &accept(name)).await;
        succeeds(dir, &upload(name)).await;
    }
    let nodes =
        |number: usize| [Role::Leader, Role::Helper].map(|role| &clusters.local.operator(role).nodes[number]);
    for node in nodes(1) {
        node.kill().await.unwrap();
    }
    let mut results = Vec::new();
    for name in ["old", "new"] {
        succeeds(dir, &upload(name)).await;
        let result = collect(name).await;
        let mut noise: Vec<f64> = serde_json::from_value(result["totals"].clone()).unwrap();
        noise[7] -= 200.0;
        let stddev = (noise.iter().map(|noise| noise * noise).sum::<f64>() / 1000.0).sqrt();
        // This estimate's own deviation is 0.12.
        assert!((3.2..4.8).contains(&stddev) && noise.iter().any(|&noise| noise < 0.0), "{stddev}");
        assert_eq!((&result["count"], result["noise_stddev"].as_f64().unwrap().round()), (&json!(200), 4.0));
        results.push(result);
    }
    // The first node of each side leads control, and has the tasks' URL.
    for (second, first) in nodes(1).into_iter().zip(nodes(0)) {
        clusters.local.start(SPLITSUM.as_ref(), &second.name).await.unwrap();
        first.kill().await.unwrap();
        clusters.local.start(SPLITSUM.as_ref(), &first.name).await.unwrap();
    }
    assert_eq!(results, [collect("old").await, collect("new").await]);

    clusters.json(&clusters.local.helper, "task policy --max-epsilon none").await;
    succeeds(dir, &accept("exact")).await;
}

#[tokio::test]
async fn a_leader_imports_a_type_that_one_report_can_spoil_only_if_its_helper_checks_or_it_accepts_the_risk()
{
    let clusters = Clusters::up().await;
    let dir = clusters.dir();
    let collector: Value =
        serde_json::from_str(&succeeds(dir, "key new-collector c.json --json").await).unwrap();
    let write = |number: u8, vdaf, software| {
        let (id, key, local) = (TaskId([number; 32]), &collector["collector_hpke_config"], &clusters.local);
        let agreed = format!(
            "[task.agreed]\nid = '{id}'\nleader_url = '{}'\nhelper_url = '{}'\nverify_key = '{id}'\n\
             collector_hpke_config = {key}\naggregator_token = '{id}'\ncollector_token = '{id}'\npartner_software = '{software}'\n",
            local.leader.url, local.helper.url
        );
        fs::write(dir.join("t.toml"), task(&format!("t{number}"), 18, vdaf) + &agreed).unwrap();
    };
    let (import, sum_vec) =
        (format!("task import t.toml {LEADER}"), "type = 'sumvec', length = 8, max = 255");
    for (number, vdaf) in (1..).zip([
        sum_vec,
        "type = 'histogram', length = 1",
        "type = 'multihot', length = 3, max_weight = 3",
    ]) {
        write(number, vdaf, "other");
        succeeds(dir, &format!("task import t.toml {HELPER}")).await;
        fails(dir, &import, &["one crafted report", "--accept-risk"]).await;
        succeeds(dir, &format!("{import} --accept-risk")).await;
        succeeds(dir, &import).await;
    }
    for (number, vdaf, software) in [
        (4, sum_vec, "splitsum"),
        (5, "type = 'histogram', length = 2", "other"),
        (6, "type = 'multihot', length = 3, max_weight = 2", "other"),
    ] {
        write(number, vdaf, software);
        succeeds(dir, &import).await;
    }

    write(6, "type = 'multihot', length = 3, max_weight = 3", "other");
    let repair = format!("task repair t.toml {LEADER}");
    fails(dir, &repair, &["one crafted report", "--accept-risk"]).await;
    succeeds(dir, &format!("{repair} --accept-risk")).await;
    let link = format!("task link t4 --helper-software other {LEADER}");
    fails(dir, &link, &["one crafted report", "--accept-risk"]).await;
    // The Helper lacks this task, so the check that follows the change fails.
    fails(dir, &format!("{link} --accept-risk"), &["The link has been changed"]).await;
}

#[tokio::test]
async fn a_fingerprint_is_that_of_release_0_5_0_unless_the_task_has_noise() {
    let folder = tempfile::tempdir().unwrap();
    let fingerprint = async |privacy: Value| {
        let task = json!({
            "id": "CnFLx5mAb8MVJwR9zJ0yq0kqH3v0cQ1xk2u7o6d8XhA", "name": "a", "draft": 9, "vdaf": {"sum": {"max": 255}},
            "leader_url": "https://l/", "helper_url": "https://h/", "time_precision_secs": 3600, "min_batch_size": 100,
            "privacy": privacy,
        });
        let collector = dap::HpkeConfig::x25519(1, std::array::from_fn(|at| if at == 0 { 9 } else { 0 }));
        let offer = json!({
            "format": 2, "task": task, "verify_key": "c2l4dGVlbiBieXRlIGtleQ", "collector": collector,
            "max_report_age_secs": 604_800, "expire_after_secs": 7_776_000, "aggregator_token": "what-the-leader-sends",
        });
        write_json(&folder.path().join("offer.json"), &offer, Access::Private).unwrap();
        let review = succeeds(folder.path(), "task review offer.json --json").await;
        serde_json::from_str::<Value>(&review).unwrap()[0]["fingerprint"].take()
    };
    assert_eq!(fingerprint(Value::Null).await, "e0c07bb4-e5f30452-4933283e-744877f1");
    assert_ne!(fingerprint(json!({"epsilon": 1})).await, fingerprint(json!({"epsilon": 2})).await);
}
