//! `janus_client` and `janus_collector`, with every type that they share with splitsum.

use std::fmt::Debug;

use janus_client::OhttpConfig;
use janus_collector::{Collector, ExponentialBackoff, PrivateCollectorCredential};
use janus_messages::{self as messages, Interval, Query, Time, problem_type::DapProblemType};
use lab::local::Local;
use prio16::vdaf::{self, prio3::Prio3};

use super::{Clusters, PATIENCE, common::eventually, relay::Relay, serving};

const INSTALLS: u128 = 40;

#[tokio::test(flavor = "multi_thread")]
async fn janus_gets_exact_totals_of_every_type() {
    let clusters = Clusters::start(&serving(include_str!("../../tools/interop/tasks.toml"))).await;
    check_every_type(&clusters.local, None).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs nginx"]
async fn janus_gets_exact_totals_through_a_relay() {
    let clusters = Clusters::start(&serving(include_str!("../../tools/interop/tasks.toml"))).await;
    let relay = Relay::start(&clusters).await;
    check_every_type(&clusters.local, Some(&relay)).await;
    // nginx logs a request only after it has replied.
    eventually("the relay has logged every upload", async || relay.requests() == 4 * (INSTALLS as usize + 1))
        .await;
}

async fn check_every_type(local: &Local, relay: Option<&Relay>) {
    let installs = || 0..INSTALLS;
    let counter = |install: u128, index: u128| (255 + install * index * 7) % 256;
    let bucket = |install: u128| ((install * install + 31) % 32) as usize;
    tokio::join!(
        check(
            local,
            relay,
            "count",
            Prio3::new_count(2).unwrap(),
            |install| install % 4 == 0,
            INSTALLS as u64 / 4
        ),
        check(
            local,
            relay,
            "sum",
            Prio3::new_sum(2, 10).unwrap(),
            |i| 1023 - i,
            installs().map(|i| 1023 - i).sum()
        ),
        check(
            local,
            relay,
            "errors",
            Prio3::new_sum_vec(2, 8, 8, 10).unwrap(),
            |install| (0..8).map(|index| counter(install, index)).collect(),
            (0..8).map(|index| installs().map(|install| counter(install, index)).sum()).collect(),
        ),
        check(
            local,
            relay,
            "page-load",
            Prio3::new_histogram(2, 32, 6).unwrap(),
            bucket,
            (0..32)
                .map(|index| installs().filter(|&install| bucket(install) == index).count() as u128)
                .collect(),
        ),
    );
}

/// Uploads, collects twice, and then finds the hour closed to a late report.
async fn check<V>(
    local: &Local,
    relay: Option<&Relay>,
    name: &str,
    vdaf: V,
    measure: impl Fn(u128) -> V::Measurement,
    total: V::AggregateResult,
) where
    V: vdaf::Client<16> + vdaf::Collector<AggregationParam = (), AggregateResult: PartialEq + Debug>,
{
    let task = local.task(name).unwrap();
    let (id, hour) = (task.id.0.into(), messages::Duration::from_seconds(task.time_precision_secs));
    let start = Time::from_seconds_since_epoch(task.start_of(task.bucket_of(client::now().minus(7200))).0);
    let [leader, helper] =
        [&task.leader_url, &task.helper_url].map(|url| url.parse::<reqwest::Url>().unwrap());
    let authorities = [&local.leader.ca, &local.helper.ca]
        .into_iter()
        .chain(relay.map(|relay| &relay.ca))
        .map(|path| reqwest::Certificate::from_pem(&std::fs::read(path).unwrap()).unwrap());
    let http = reqwest::Client::builder().no_proxy().tls_certs_only(authorities).build().unwrap();

    let mut client = janus_client::Client::builder(id, leader.clone(), helper, hour, vdaf.clone());
    if let Some(relay) = relay {
        let key_configs = leader.join("/.well-known/ohttp-gateway").unwrap();
        client = client.with_ohttp_config(OhttpConfig { key_configs, relay: relay.url.parse().unwrap() });
    }
    let client = client.with_http_client(http.clone()).build().await.unwrap();
    for install in 0..INSTALLS {
        client.upload_with_time(&measure(install), start).await.unwrap();
    }

    let credential = &local.entry(name).unwrap().collector_credential;
    let credential: PrivateCollectorCredential = admin::files::read_json(credential).unwrap();
    let polling = ExponentialBackoff { max_elapsed_time: Some(PATIENCE), ..Default::default() };
    let collector =
        Collector::builder(id, leader, credential.authentication_token(), credential.hpke_keypair(), vdaf);
    let collector = collector.with_http_client(http).with_collect_poll_backoff(polling).build().unwrap();
    for _ in 0..2 {
        let query = Query::new_time_interval(Interval::new(start, hour).unwrap());
        let batch = collector.collect(query, &()).await.unwrap();
        assert_eq!(
            (u128::from(batch.report_count()), batch.aggregate_result()),
            (INSTALLS, &total),
            "{name}"
        );
    }

    match client.upload_with_time(&measure(0), start).await {
        // Of an inner response, it keeps only the status.
        Err(janus_client::Error::Http(refusal)) if relay.is_some() => assert_eq!(refusal.status(), 400),
        Err(janus_client::Error::Http(refusal)) => {
            assert_eq!(refusal.dap_problem_type(), Some(&DapProblemType::ReportRejected));
        }
        other => panic!("a late report for {name} got {other:?}"),
    }
}
