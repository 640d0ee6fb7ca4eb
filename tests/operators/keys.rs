//! HPKE keys that clients have built in: importing them, seeing them in use, and closing them.

use std::fs;

use admin::setup::read_keys;
use admin::{
    api,
    setup::{Offer, Terms},
};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use client::{Error, Measurement, SealedReport};
use crypto::{Sharder, hpke::PrivateKey};
use dap::{HpkeConfig, ReportId};
use serde_json::{Value, json};

use crate::{Clusters, eventually, fails};

/// A key as Janus lists it in a task's YAML.
pub(crate) fn janus_file(id: u8, key: &PrivateKey) -> String {
    let [public, private] = [&key.config(id).public_key[..], key.to_secret().expose()]
        .map(|bytes| BASE64_URL_SAFE_NO_PAD.encode(bytes));
    format!(
        "- role: Leader\r\n  query_type: TimeInterval\r\n  vdaf: !Prio3Sum\r\n    bits: 8\r\n  hpke_keys:\r\n  - config:\r\n      \
         id: {id}\r\n      kem_id: X25519HkdfSha256\r\n      kdf_id: HkdfSha256\r\n      aead_id: Aes128Gcm\r\n      \
         public_key: {public}\r\n    private_key: {private}\r\n"
    )
}

/// A key as Daphne writes it.
fn daphne_key(id: u8, key: &PrivateKey) -> Value {
    let hex = |bytes: &[u8]| bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>();
    let config = json!({
        "id": id, "kem_id": "x25519_hkdf_sha256", "kdf_id": "hkdf_sha256", "aead_id": "aes128_gcm",
        "public_key": hex(&key.config(id).public_key),
    });
    json!({ "config": config, "private_key": hex(key.to_secret().expose()) })
}

async fn first_key_id(operator: &lab::local::Operator) -> u8 {
    operator.admin().unwrap().call(&api::Describe {}).await.unwrap().keys[0].id
}

impl Clusters {
    /// Uploads ten reports of `value` to `sums`, as a client that has these keys built in.
    pub(crate) async fn upload_pinned(
        &self,
        [leader, helper]: [HpkeConfig; 2],
        value: u64,
    ) -> Result<(), Error> {
        let client = self.local.client("sums").unwrap();
        let items = [(); 10].map(|()| (ReportId(rand::random()), self.time, Measurement::Sum(value)));
        let encoded = Sharder::new(client.task(), leader, helper).unwrap().reports(&items).unwrap();
        let reports =
            items.iter().zip(encoded).map(|(item, bytes)| SealedReport { id: item.0, bytes: bytes.into() });
        client.send(&Vec::from_iter(reports)).await.into_iter().try_for_each(|outcome| outcome.map(drop))
    }
}

#[tokio::test]
async fn a_key_is_not_imported_under_a_task_that_may_have_run_elsewhere() {
    let clusters = Clusters::up().await;
    let (local, dir) = (&clusters.local, clusters.dir());
    fs::write(
        dir.join("tasks.toml"),
        ["before", "after", "bound", "fresh"].map(|name| crate::sum_task(name, 18)).concat(),
    )
    .unwrap();
    clusters.json(&local.leader, &format!("task propose tasks.toml --helper-url {}", local.helper.url)).await;
    let accept_with_random_id = async |name: &str, byte| {
        let path = dir.join(format!("{name}.offer.json"));
        let mut offer: Value = admin::files::read_json(&path).unwrap();
        offer["task"]["id"] = json!(dap::TaskId([byte; 32]));
        fs::write(path, offer.to_string()).unwrap();
        clusters.json(&local.helper, &format!("task accept {name}.offer.json --floor 10")).await;
    };
    accept_with_random_id("before", 1).await;
    fs::write(
        dir.join("janus.yaml"),
        janus_file(!first_key_id(&local.helper).await, &PrivateKey::generate()),
    )
    .unwrap();
    fails(dir, "key import janus.yaml --profile helper/admin.toml", &["before", "no start"]).await;
    clusters.json(&local.helper, "key import janus.yaml --no-task-moved").await;

    accept_with_random_id("after", 2).await;
    clusters.json(&local.helper, "task accept bound.offer.json --floor 10").await;
    clusters.json(&local.helper, "task accept fresh.offer.json --floor 10 --never-ran-elsewhere").await;
    let tasks = clusters.json(&local.helper, "task list").await;
    assert_eq!([1, 2, 3, 4].map(|at| tasks[at]["starts_at"].is_u64()), [false, true, true, false], "{tasks}");
    clusters.json(&local.helper, "task accept bound.offer.json --floor 10 --never-ran-elsewhere").await;
    assert!(clusters.json(&local.helper, "task list").await[3]["starts_at"].is_null());
}

#[tokio::test]
async fn a_task_that_is_accepted_while_a_key_is_imported_gets_a_start_or_the_key_is_refused() {
    let clusters = Clusters::up().await;
    let (local, dir) = (&clusters.local, clusters.dir());
    fs::write(dir.join("tasks.toml"), crate::sum_task("raced", 18)).unwrap();
    clusters.json(&local.leader, &format!("task propose tasks.toml --helper-url {}", local.helper.url)).await;
    let admin = local.helper.admin().unwrap();
    for task in admin.call(&api::Describe {}).await.unwrap().tasks {
        clusters.json(&local.helper, &format!("task start {} --never-ran-elsewhere", task.task.name)).await;
    }
    let offer = Offer::read(&dir.join("raced.offer.json")).unwrap();
    let id = !first_key_id(&local.helper).await;
    let key = api::ImportKey { id, secret: dap::Secret::new([7; 32]), replace: false, no_task_moved: false };
    let terms = Terms { floor: Some(10), ..Terms::default() };
    let import = async {
        // Accepting begins with the same call.
        admin.call(&api::Describe {}).await?;
        admin.call(&key).await
    };
    let (accepted, imported) = tokio::join!(admin::setup::accept(&admin, &offer, terms), import);
    accepted.unwrap();
    let tasks = clusters.json(&local.helper, "task list").await;
    assert_eq!(tasks[1]["starts_at"].is_u64(), imported.is_ok(), "{tasks} {imported:?}");
}

#[tokio::test]
async fn clients_with_another_servers_keys_are_counted_until_the_key_is_closed() {
    let clusters = Clusters::up().await;
    let (leader, helper, dir) = (&clusters.local.leader, &clusters.local.helper, clusters.dir());
    let (of_janus, of_daphne) = (PrivateKey::generate(), PrivateKey::generate());
    let taken = first_key_id(leader).await;
    let (id, helpers_id) = (!taken, !first_key_id(helper).await);
    let pinned = || [of_janus.config(id), of_daphne.config(helpers_id)];
    assert!(clusters.upload_pinned(pinned(), 100).await.unwrap_err().is_outdated_config());

    fs::write(dir.join("clash.yaml"), janus_file(taken, &of_janus)).unwrap();
    fails(
        dir,
        "key import clash.yaml --replace --profile leader/admin.toml",
        &[&format!("another key with the ID {taken}")],
    )
    .await;
    fs::write(dir.join("janus.yaml"), janus_file(id, &of_janus)).unwrap();
    fs::write(dir.join("daphne.json"), json!([daphne_key(helpers_id, &of_daphne)]).to_string()).unwrap();
    // The Helper's tasks have bound IDs, and even those may have run elsewhere.
    fails(dir, "key import daphne.json --profile helper/admin.toml", &["no start"]).await;
    for (operator, file) in [(leader, "janus.yaml"), (helper, "daphne.json --no-task-moved")] {
        let listed = clusters.json(operator, &format!("key import {file}")).await;
        assert_eq!(
            (&listed["keys"][0]["imported"], &listed["keys"][0]["last_used"]),
            (&json!(true), &Value::Null)
        );
    }
    clusters.upload_pinned(pinned(), 1).await.unwrap();
    for operator in [leader, helper] {
        let keys = async || clusters.json(operator, "key list").await["keys"].take();
        eventually("the key shows as used", async || keys().await[0]["last_used"].is_u64()).await;
    }

    fails(dir, &format!("key close {id} --profile leader/admin.toml"), &["--force"]).await;
    assert_eq!(clusters.json(leader, &format!("key close {id} --force")).await["keys"][0]["state"], "closed");
    let mut accepted = 10;
    eventually("uploads are refused", async || {
        let outcome = clusters.upload_pinned(pinned(), 0).await;
        accepted += 10 * u64::from(outcome.is_ok());
        outcome.is_err_and(|error| error.is_outdated_config())
    })
    .await;
    clusters.json(leader, &format!("key reopen {id}")).await;
    eventually("uploads are taken", async || clusters.upload_pinned(pinned(), 2).await.is_ok()).await;
    assert_eq!(clusters.collect().await, (accepted + 10, 30));
}

#[test]
fn a_key_file_that_cannot_work_is_refused_without_being_quoted() {
    let (folder, key, other) = (tempfile::tempdir().unwrap(), PrivateKey::generate(), PrivateKey::generate());
    let (sound, path) = (janus_file(7, &key), folder.path().join("keys"));
    let secret = BASE64_URL_SAFE_NO_PAD.encode(key.to_secret().expose());
    let faults = [
        (sound.replace("Aes128Gcm", "ChaCha20Poly1305"), "aead_id"),
        (sound.replace("id: 7", "id: 256"), "0 to 255"),
        (sound.replace(&secret, &secret[1..]), "32 bytes"),
        (
            janus_file(7, &other).replace("private_key:", &format!("private_key: {secret} #")),
            "does not belong",
        ),
        (sound.clone() + &janus_file(7, &other), "two keys have the ID 7"),
        (format!("{{\"private_key\": \"{secret}"), "neither JSON nor YAML"),
        (secret.clone(), "no key was found"),
    ];
    for (text, cause) in faults {
        fs::write(&path, text).unwrap();
        let said = format!("{:#}", read_keys(&path).unwrap_err());
        assert!(said.contains(cause) && !said.contains(&secret[1..]), "{said}");
    }
}

#[tokio::test]
async fn clusters_do_not_all_give_their_first_key_the_same_id() {
    let mut ids = std::collections::BTreeSet::new();
    for _ in 0..2 {
        let clusters = Clusters::up().await;
        ids.extend([first_key_id(&clusters.local.leader).await, first_key_id(&clusters.local.helper).await]);
        if ids.len() > 1 {
            return;
        }
    }
    panic!("four clusters have drawn {ids:?}");
}
