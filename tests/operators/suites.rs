//! X-Wing keys at the operators, and collectors' keys of other suites.

use std::fs;

use admin::api;
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use crypto::hpke::PrivateKey;
use dap::{HpkeConfig, KeyKind, Secret};
use lab::local::Operator;
use serde_json::{Value, json};
use state::control::KeyState;

use crate::{Clusters, eventually, fails, keys::janus_file, succeeds, sum_task};

pub const X_WING: u16 = 0x647a;
const X25519: u16 = 0x20;

impl Clusters {
    /// Kills a node of each operator, and starts both again.
    async fn crash(&self, number: u8) {
        for role in ["leader", "helper"] {
            let node = self.local.node(&format!("{role}-{number}")).unwrap();
            node.kill().await.unwrap();
            node.start(crate::SPLITSUM.as_ref()).await.unwrap();
            node.ready(&crate::common::http(&self.local)).await.unwrap();
        }
    }

    /// Rotates, and returns the keys that are then advertised.
    async fn rotated(&self, operator: &Operator, line: &str) -> Vec<HpkeConfig> {
        self.json(operator, line).await;
        let keys = async || operator.admin().unwrap().call(&api::Describe {}).await.unwrap().keys;
        let is_done = async || keys().await.iter().all(|key| key.state != KeyState::Pending);
        eventually("the new keys are advertised", is_done).await;
        keys()
            .await
            .into_iter()
            .filter(|key| key.state == KeyState::Advertised)
            .filter_map(|key| key.config)
            .collect()
    }
}

fn kems(keys: &[HpkeConfig]) -> Vec<u16> {
    keys.iter().map(|key| key.kem_id).collect()
}

#[tokio::test]
async fn x_wing_serves_beside_x25519_and_collectors_choose_their_suites() {
    let clusters = Clusters::up().await;
    let (leader, helper, dir) = (&clusters.local.leader, &clusters.local.helper, clusters.dir());
    let first = clusters.rotated(leader, "key rotate --x-wing").await;
    let helpers = clusters.rotated(helper, "key rotate --x-wing on").await;
    let second = clusters.rotated(leader, "key rotate").await;
    assert!([&first, &helpers, &second].iter().all(|keys| kems(keys) == [X_WING, X25519]));
    assert!(first[0].id != first[1].id && first[0].public_key != second[0].public_key);
    eventually("clients choose X-Wing", async || {
        kems(clusters.local.client("sums").unwrap().sharder().await.unwrap().keys()) == [X_WING; 2]
    })
    .await;

    let (trust, at) = ("--ca leader/ca.pem --helper-ca helper/ca.pem", clusters.time.0);
    for (name, draft, suite) in
        [("hybrid", 18, "X-Wing --aead aes-256-gcm"), ("nist", 9, "p-256 --aead chacha20-poly1305")]
    {
        succeeds(dir, &format!("key new-collector {name}.json --kem {suite}")).await;
        fails(dir, &format!("key new-collector {name}.json --kem x25519"), &["another suite"]).await;
        let propose = clusters.proposing(name, &sum_task(name, draft));
        succeeds(dir, &format!("{propose} --collector-key {name}.pub.json")).await;
        clusters.json(helper, &format!("task accept {name}.offer.json --floor 10")).await;
        succeeds(dir, &format!("upload {name}.task.json {trust} --at {at}{}", " 7".repeat(10))).await;
        clusters.crash(if draft == 9 { 1 } else { 2 }).await;
        let line =
            format!("collect {name}.task.json --credential {name}.json --ca leader/ca.pem --at {at} --json");
        assert_eq!(
            serde_json::from_str::<Value>(&succeeds(dir, &line).await).unwrap()["totals"],
            json!([70])
        );
    }
    let preferences = succeeds(dir, &format!("firefox nist.task.json {trust}")).await;
    for keys in [&second, &helpers] {
        assert!(preferences.contains(&BASE64_URL_SAFE_NO_PAD.encode(HpkeConfig::encode_list(&keys[1..]))));
    }

    // Clients that have pinned keys of either kind go on counting, also with an imported one, and once X-Wing is off.
    let (id, imported) =
        (first[0].id.wrapping_add(100), PrivateKey::new(KeyKind::XWing, &Secret::new([7; 32])).unwrap());
    fs::write(dir.join("janus.yaml"), janus_file(id, &imported).replace("X25519HkdfSha256", "XWing"))
        .unwrap();
    clusters.json(leader, "key import janus.yaml").await;
    assert_eq!(kems(&clusters.rotated(helper, "key rotate --x-wing off").await), [X25519]);
    for of_leader in [&first[0], &first[1], &imported.config(id)] {
        for of_helper in &helpers {
            clusters.upload_pinned([of_leader.clone(), of_helper.clone()], 2).await.unwrap();
        }
    }
    clusters.crash(3).await;
    assert_eq!(clusters.collect().await, (60, 120));
}
