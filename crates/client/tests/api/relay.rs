//! A relay that answers by itself.

use std::time::Duration;

use splitsum_client::{Client, Error, Measurement, Relay, http::Http};

use crate::stand_in::{StandIn, reply};

#[tokio::test]
async fn a_relay_sees_no_task_and_cannot_forge_a_success() {
    let (operators, relay) = (StandIn::start(|_, _| None).await, StandIn::start(|_, _| reply(200, "")).await);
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
