//! Headers of the app's own.

use std::time::Duration;

use dap::Draft;
use splitsum_client::{Client, Measurement, Relay};

use crate::{
    http,
    stand_in::{StandIn, reply},
};

fn client(operators: &StandIn) -> Client {
    Client::new(operators.task(Draft::V18), http(), http()).unwrap().with_patience(Duration::ZERO)
}

#[tokio::test]
async fn a_header_goes_with_uploads_alone_and_no_further_than_a_relay() {
    let (operators, relay) = (StandIn::start(|_, _| reply(200, "")).await, StandIn::start(|_, _| None).await);
    let client = client(&operators).with_headers([("X-App", "old"), ("x-app", " secret ")]).unwrap();
    let reports = client.seal(&[Measurement::Histogram(1)], splitsum_client::now()).await.unwrap();
    client.send(&reports).await.remove(0).unwrap();
    let keys = transport::oblivious::encode_keys(&crypto::hpke::PrivateKey::generate().config(1));
    client
        .through(Relay::new(http(), &relay.url).unwrap().with_gateway_keys(&keys).unwrap())
        .send(&reports)
        .await;
    for server in [&operators, &relay] {
        let seen = server.seen.lock().unwrap();
        let [upload] = &seen.requests[..] else { panic!("each gets one upload") };
        assert_eq!(Vec::from_iter(upload.headers().get_all("x-app")), ["secret"]);
        assert!(!seen.asked_with.contains_key("x-app"));
    }
}

#[tokio::test]
async fn a_header_that_would_change_the_request_is_refused_without_being_shown() {
    let operators = StandIn::start(|_, _| None).await;
    for (name, value) in
        [("Content-Length", "secret"), ("a secret", "1"), ("a", "secret\r\nb: 1"), ("a", "secret é")]
    {
        let refusal = client(&operators).with_header(name, value).err().unwrap().to_string();
        assert!(!refusal.contains("secret"), "{refusal}");
    }
}
