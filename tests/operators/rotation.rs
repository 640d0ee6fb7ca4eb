//! Rotating keys, tokens and certificates.

use std::fs;

use client::Aggregator;
use rcgen::{CertificateParams, KeyPair};
use server::config::{Config, KeyFile};

use crate::{Clusters, PATIENCE, SPLITSUM, common, eventually, fails, succeeds};

#[tokio::test]
async fn rotating_every_key_and_token_loses_no_report() {
    let clusters = Clusters::up().await;
    let (local, dir) = (&clusters.local, clusters.dir());
    let with_old_keys = local.client("sums").unwrap();
    clusters.upload(&with_old_keys, 1).await;

    let away = local.node("helper-3").unwrap();
    away.kill().await.unwrap();
    let rotate = async |operator| {
        let keys = clusters.json(operator, "key rotate").await["keys"].take();
        let [old, new] = [0, 1].map(|at| keys[at]["id"].as_u64().unwrap() as u8);
        assert_eq!(new, old.wrapping_add(1));
        (old, new)
    };
    let ((_, leaders), (old, new)) = (rotate(&local.leader).await, rotate(&local.helper).await);
    let advertised = async |node: &lab::local::LocalNode| {
        let http = common::http(local);
        let aggregator = Aggregator::new(http, [format!("{}v18/", node.url)]).unwrap();
        aggregator.hpke_config(with_old_keys.task(), PATIENCE).await.unwrap().id
    };
    eventually("the Leader advertises its key", async || advertised(&local.leader.nodes[0]).await == leaders)
        .await;
    // The Helper's key is one that helper-3 has never seen.
    assert_eq!(advertised(&local.helper.nodes[0]).await, old);
    away.start(SPLITSUM.as_ref()).await.unwrap();
    eventually("the Helper advertises its key", async || advertised(away).await == new).await;
    clusters.upload(&with_old_keys, 2).await;
    clusters.upload(&local.client("sums").unwrap(), 4).await;

    fs::copy(&local.leader.profile, dir.join("first.toml")).unwrap();
    clusters.json(&local.leader, "key rotate-admin").await;
    succeeds(dir, "key list --profile first.toml").await;
    clusters.json(&local.leader, "key rotate-admin --overlap 0s").await;
    fails(dir, "key list --profile first.toml", &["admin token"]).await;

    clusters.json(&local.helper, "key rotate-peer sums --out token").await;
    clusters.json(&local.leader, "task check sums").await;
    clusters.json(&local.helper, "key rotate-peer sums --out token --overlap 0s").await;
    let check = async || {
        String::from_utf8(crate::run(dir, "task check sums --profile leader/admin.toml").await.stdout)
            .unwrap()
    };
    eventually("the old token is refused", async || check().await.matches("refuses our token").count() == 3)
        .await;
    clusters.json(&local.leader, "task link sums --token-file token").await;
    clusters.upload(&with_old_keys, 8).await;

    let old_collector = local.collector("sums").unwrap();
    clusters
        .json(&local.leader, "key rotate-collector sums --credential collector/sums.json --overlap 0s")
        .await;
    assert_eq!(clusters.collect().await, (40, 150));
    let hour = dap::Interval::of(old_collector.task().bucket_of(clusters.time));
    eventually("the old collector is refused", async || {
        old_collector.collect(hour, PATIENCE).await.is_err_and(|error| error.to_string().contains("token"))
    })
    .await;
}

#[tokio::test]
#[ignore = "waits for a certificate to be read again"]
async fn a_node_renews_a_certificate_that_is_running_out_and_serves_it_without_a_restart() {
    let clusters = Clusters::up().await;
    let node = &clusters.local.helper.nodes[1];
    node.kill().await.unwrap();
    let keys = Config::load(&node.config).unwrap().keys_dir;
    let key = KeyPair::from_pem(&fs::read_to_string(KeyFile::ServerKey.within(&keys)).unwrap()).unwrap();
    let mut params = CertificateParams::new(["127.0.0.1".into()]).unwrap();
    params.not_after = rcgen::date_time_ymd(2020, 1, 1);
    fs::write(KeyFile::ServerCertificate.within(&keys), params.self_signed(&key).unwrap().pem()).unwrap();
    node.start(SPLITSUM.as_ref()).await.unwrap();

    let http = common::http(&clusters.local);
    eventually("it serves a certificate under the authority", async || {
        let request = http::Request::get(format!("{}v18/hpke_config", node.url)).body(Default::default());
        http.send(request.unwrap(), PATIENCE).await.is_ok_and(|reply| reply.status().is_success())
    })
    .await;
}
