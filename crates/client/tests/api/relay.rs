//! A relay that answers by itself.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use splitsum_client::{Client, Error, Measurement, Relay, http::Http};

use crate::stand_in::{StandIn, reply};

#[tokio::test]
async fn a_relay_sees_no_task_and_can_show_neither_that_a_report_was_stored_nor_that_it_was_not() {
    for status in [200, 403, 429] {
        assert_unknown_after_a_relay_s(status).await;
    }
}

async fn assert_unknown_after_a_relay_s(status: u16) {
    let (operators, relay) =
        (StandIn::start(|_, _| None).await, StandIn::start(move |_, _| reply(status, "")).await);
    let http = || Http::new(None).unwrap();
    let task = operators.task(dap::Draft::V09);
    let client = Client::new(task.clone(), http(), http()).unwrap().with_patience(Duration::ZERO);
    let reports = client.seal(&[Measurement::Histogram(1)], splitsum_client::now()).await.unwrap();
    let keys = transport::oblivious::encode_keys(&crypto::hpke::PrivateKey::generate().config(1));
    let client = client.through(Relay::new(http(), &relay.url).unwrap().with_gateway_keys(&keys).unwrap());

    assert!(matches!(client.send(&reports).await[..], [Err(Error::Unknown { .. })]));
    assert!(operators.bodies().is_empty());
    let [body] = &relay.bodies()[..] else { panic!("the relay gets one request") };
    for secret in [task.id.to_string().as_bytes(), &reports[0].id.0] {
        assert!(!body.windows(secret.len()).any(|window| window == secret));
    }
}

#[tokio::test]
async fn the_gateway_s_key_is_fetched_once_a_day_whatever_the_leader_says() {
    let closed = dap::Problem { uri: transport::oblivious::KEY_PROBLEM.into(), ..Default::default() };
    let key =
        |n: usize| transport::oblivious::encode_keys(&crypto::hpke::PrivateKey::generate().config(n as u8));
    let operators = StandIn::start(move |n, _| {
        ::http::Response::builder().header("cache-control", "no-store").body(key(n).into()).ok()
    })
    .await;
    let relay = StandIn::start(move |n, _| {
        if n == 2 { reply(400, serde_json::to_vec(&closed).unwrap()) } else { reply(502, "") }
    })
    .await;
    let http = || Http::new(None).unwrap();
    let direct = || Client::new(operators.task(dap::Draft::V09), http(), http()).unwrap();
    let relayed = || direct().with_patience(Duration::ZERO).through(Relay::new(http(), &relay.url).unwrap());
    let reports = direct().seal(&[Measurement::Histogram(1)], splitsum_client::now()).await.unwrap();

    let first = relayed();
    first.send(&reports).await;
    for age_secs in [86_000, 86_400] {
        let mut saved = serde_json::to_value(first.saved_keys().await).unwrap();
        for time in ["fetched_at", "fresh_until", "usable_until"] {
            saved["gateway"][time] = (saved["gateway"][time].as_u64().unwrap() - age_secs).into();
        }
        let later = relayed().with_saved_keys(serde_json::from_value(saved).unwrap());
        for _ in 0..3 {
            later.send(&reports).await;
        }
    }
    // An encapsulated request starts with its key's ID.
    assert_eq!(Vec::from_iter(relay.bodies().iter().map(|body| body[0])), [0, 0, 0, 0, 1, 1, 1]);
}

/// A known issue.
#[tokio::test]
#[should_panic = "the Leader has seen this address"]
async fn a_relayed_client_with_no_pinned_key_never_contacts_the_leader_itself() {
    let keys = transport::oblivious::encode_keys(&crypto::hpke::PrivateKey::generate().config(1));
    let operators = StandIn::start(move |_, _| reply(200, keys.clone())).await;
    let relay = StandIn::start(|_, _| reply(502, "")).await;
    let client = Client::new(operators.task(dap::Draft::V09), crate::http(), crate::http()).unwrap();
    let client = client.with_patience(Duration::ZERO).through(Relay::new(crate::http(), &relay.url).unwrap());
    _ = client.upload(&Measurement::Histogram(1)).await;
    assert!(operators.bodies().is_empty(), "the Leader has seen this address");
}

/// The relay may have passed the report on. A new one for the same measurement would then count too.
#[tokio::test]
async fn a_relay_cannot_have_a_measurement_sent_again_in_a_new_report() {
    let outdated = dap::Problem::new(dap::Draft::V09, dap::ProblemType::OutdatedConfig, "says the relay");
    let relay = StandIn::start(move |_, _| reply(400, serde_json::to_vec(&outdated).unwrap())).await;
    let operators = StandIn::start(|_, _| None).await;
    let http = || Http::new(None).unwrap();
    let client = Client::new(operators.task(dap::Draft::V09), http(), http()).unwrap();
    let reports = client.seal(&[Measurement::Histogram(1)], splitsum_client::now()).await.unwrap();
    let keys = transport::oblivious::encode_keys(&crypto::hpke::PrivateKey::generate().config(1));
    let relay = Relay::new(http(), &relay.url).unwrap().with_gateway_keys(&keys).unwrap();
    let client = client.with_patience(Duration::ZERO).through(relay);

    let made = AtomicUsize::new(0);
    let seal = async |_: &[()]| {
        made.fetch_add(1, Relaxed);
        Ok(reports.clone())
    };
    let outcomes = client.upload_with(&[()], seal).await.unwrap();
    assert_eq!(made.into_inner(), 1);
    assert!(matches!(outcomes[..], [Err(Error::Unknown { .. })]), "{outcomes:?}");
}

#[tokio::test]
async fn a_relay_that_has_had_a_report_cannot_forge_a_word_that_it_was_not_stored() {
    let closed = dap::Problem { uri: transport::oblivious::KEY_PROBLEM.into(), ..Default::default() };
    let too_large = dap::Problem { taskid: Some(dap::TaskId([9; 32])), ..Default::default() };
    for (status, forged) in [(400, closed), (413, too_large)] {
        let relay = StandIn::start(move |_, _| reply(status, serde_json::to_vec(&forged).unwrap())).await;
        // The gateway's key can be fetched only once, so a second try ends before it reaches the relay.
        let keys = transport::oblivious::encode_keys(&crypto::hpke::PrivateKey::generate().config(1));
        let operators = StandIn::start(move |n, _| reply(if n == 0 { 200 } else { 429 }, keys.clone())).await;
        let http = || Http::new(None).unwrap();
        let client = Client::new(operators.task(dap::Draft::V09), http(), http()).unwrap();
        let reports = client.seal(&[Measurement::Histogram(1)], splitsum_client::now()).await.unwrap();
        let client = client.with_patience(Duration::ZERO).through(Relay::new(http(), &relay.url).unwrap());
        let outcomes = client.send(&reports).await;
        assert!(matches!(outcomes[..], [Err(Error::Unknown { .. })]), "{status}: {outcomes:?}");
    }
}
