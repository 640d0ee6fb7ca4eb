//! Limited tokens, the audit log and the list of releases.

use std::{collections::BTreeSet, fs};

use admin::{Profile, files::read_toml};
use serde_json::{Value, json};

use crate::{
    Clusters, fails,
    partners::{HELPER, LEADER},
    succeeds, sum_task,
};

/// The name of every admin call, from the API's source, so that a new one is tested too.
fn all_calls() -> BTreeSet<String> {
    let root = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("crates/admin/src");
    let files = ["", "api", "backup"].into_iter().flat_map(|folder| fs::read_dir(root.join(folder)).unwrap());
    let source = String::from_iter(files.filter_map(|file| fs::read_to_string(file.unwrap().path()).ok()));
    let is_declaration = |line: &&str| {
        line.contains("const NAME: &str = \"") || line.starts_with("    \"") && line.contains(" => ")
    };
    source.lines().filter(is_declaration).map(|line| line.split('"').nth(1).unwrap().into()).collect()
}

impl Clusters {
    /// The calls that are not refused for the token in this profile.
    async fn calls_open_to(&self, profile: &str) -> String {
        let Profile { urls, token, .. } = read_toml(&self.dir().join(profile)).unwrap();
        let (client, mut open) = (crate::common::http(&self.local), Vec::new());
        for call in all_calls() {
            let request = http::Request::post(format!("{}v1/{call}", urls[0]));
            let request = request.header("authorization", [b"Bearer ", token.expose()].concat());
            let reply = client.send(request.body("{}".into()).unwrap(), crate::PATIENCE).await.unwrap();
            open.extend((![401, 403].contains(&reply.status().as_u16())).then_some(call));
        }
        open.join(" ")
    }
}

#[tokio::test]
async fn limited_tokens_do_only_their_part_and_both_records_outlive_any_node() {
    let clusters = Clusters::up().await;
    let (dir, leader, helper) = (clusters.dir(), &clusters.local.leader, &clusters.local.helper);
    for name in ["a", "b"] {
        clusters.agree(name, "--min-batch-size 10").await;
        succeeds(dir, &format!("token new ci-{name} --partner {name} --out {name}.toml {LEADER}")).await;
        let noise = if name == "b" { "privacy = { epsilon = 0.5 }" } else { "" };
        fs::write(dir.join("tasks.toml"), sum_task(&format!("of-{name}"), 18) + noise).unwrap();
        succeeds(dir, &format!("task apply tasks.toml --out {name} --profile {name}.toml")).await;
        succeeds(dir, &clusters.uploading(&format!("{name}/of-{name}"), 1)).await;
    }
    assert_eq!(clusters.total("a", "of-a").await, 10);
    clusters.total("b", "of-b").await;
    succeeds(dir, &format!("token new watch --out watch.toml {LEADER}")).await;
    succeeds(dir, &format!("token new bills --partner a --read-only --out bills.toml {HELPER}")).await;
    fails(dir, &format!("token new watch --out other.toml {LEADER}"), &["token revoke watch"]).await;
    fails(dir, &format!("token new other --out leader/admin.toml {LEADER}"), &["exists already"]).await;

    assert!(all_calls().is_superset(&["backup-piece", "add-token", "start-task"].map(Into::into).into()));
    assert_eq!(
        clusters.calls_open_to("watch.toml").await,
        "audit backlog describe health judge-tasks ledger list-jobs list-partner-tasks list-partners list-requests \
         list-tokens overview recent releases usage"
    );
    assert_eq!(
        clusters.calls_open_to("bills.toml").await,
        "describe judge-tasks ledger list-jobs list-partner-tasks list-partners list-requests releases usage"
    );
    assert_eq!(
        clusters.calls_open_to("a.toml").await,
        "cancel-requests check-task describe end-task judge-tasks launch-tasks ledger list-jobs list-partner-tasks \
         list-partners list-requests pause-task releases retire-tasks usage"
    );

    let theirs = clusters.json(leader, "releases b/of-b").await;
    let id = theirs[0]["task_id"].as_str().unwrap();
    for line in ["ledger", "releases", "task pause", "task end", "task jobs", "task requests", "task check"] {
        for word in ["of-b", "b/of-b", id] {
            fails(dir, &format!("{line} --profile a.toml -- {word}"), &["the tasks are [\"of-a\"]"]).await;
        }
    }
    for line in [
        "partner show b",
        "partner usage b --from 2020-01-01",
        "releases --partner b",
        "task apply tasks.toml --partner b",
    ] {
        fails(dir, &format!("{line} --profile a.toml"), &["no partner is named"]).await;
    }
    for line in ["task list", "partner list", "partner usage --from 2020-01-01 --by-task", "releases"] {
        let said = succeeds(dir, &format!("{line} --json --profile bills.toml")).await;
        assert_eq!(serde_json::from_str::<Vec<Value>>(&said).unwrap().len(), 1, "{line}: {said}");
    }
    succeeds(dir, "task pause of-a --profile a.toml").await;
    succeeds(dir, &format!("token revoke ci-a {LEADER}")).await;
    fails(dir, &format!("token revoke ci-a {LEADER}"), &["no token is named"]).await;
    assert_eq!(clusters.calls_open_to("a.toml").await, "");
    assert_eq!(
        clusters.json(leader, "token").await[0],
        json!({"name": "ci-b", "partner": "b", "read_only": false})
    );

    let audit = clusters.json(leader, "audit").await;
    let csv = succeeds(dir, &format!("audit --csv {LEADER}")).await;
    for line in [
        ",ci-a,launch-tasks,\"a, of-a\",done",
        ",ci-a,pause-task,of-a,done",
        ",ci-a,end-task,of-b,\"refused: ",
        ",revoke-token,ci-a,done",
    ] {
        assert!(csv.contains(line), "{line} is not in {csv}");
    }
    let added = audit.as_array().unwrap().iter().find(|entry| entry["object"] == "watch").unwrap();
    assert!(added["details"].as_str().unwrap().contains("read_only=true"), "{added}");
    let launches = succeeds(dir, &format!("audit --csv {HELPER}")).await;
    assert!(launches.contains(",partner a,launch-tasks,\"a, of-a\",done"), "{launches}");
    let releases = clusters.json(leader, "releases").await;
    assert_eq!(releases, clusters.json(helper, "releases").await);
    let key = admin::setup::CollectorKey::read(&dir.join("b.pub.json")).unwrap().hpke_config;
    let (start, key) = (clusters.time.0 / 3600 * 3600, admin::setup::collector_fingerprint(&key));
    let expected = json!({"partner": "b", "task": "of-b", "task_id": id, "start": start, "end": start + 3600, "count": 10, "epsilon": 0.5, "collector_key": key});
    assert_eq!((&releases[1], &releases[0]["epsilon"]), (&expected, &Value::Null));

    let records = format!("{audit}{releases}{}", clusters.json(helper, "audit").await);
    let offer: Value = admin::files::read_json(&dir.join("a.agreement.json")).unwrap();
    let token_in = |file| read_toml::<Profile>(&dir.join(file)).unwrap().token;
    let agreed = ["secret", "aggregator_token"].map(|key| dap::Secret::new(offer[key].as_str().unwrap()));
    for secret in ["a.toml", "leader/admin.toml"].map(token_in).into_iter().chain(agreed) {
        assert!(!records.contains(str::from_utf8(secret.expose()).unwrap()));
        assert!(!records.contains(json!(secret).as_str().unwrap()));
    }

    for node in &leader.nodes {
        node.kill().await.unwrap();
        assert_eq!(clusters.json(leader, "audit").await, audit);
        assert_eq!(clusters.json(leader, "releases").await, releases);
        node.start(crate::SPLITSUM.as_ref()).await.unwrap();
        clusters.local.ready().await.unwrap();
    }
    succeeds(dir, &format!("key rotate-admin --overlap 0s {LEADER}")).await;
    assert_eq!(clusters.calls_open_to("watch.toml").await, "");
}
