//! Keys that one client saves for the next.

use std::time::Duration;

use dap::{Draft, ProblemType, Task, TaskId};
use splitsum_client::{Aggregator, Client, Error, Measurement, SavedKeys};

use crate::{
    http, problem,
    stand_in::{StandIn, dead_url, reply},
};

const PAGE: Measurement = Measurement::Histogram(3);

fn client(task: &Task, leader: &str, helper: &str) -> Client {
    let [leader, helper] = [leader, helper].map(|url| Aggregator::new(http(), [url]).unwrap());
    Client::via(task.clone(), leader, helper).unwrap().with_patience(Duration::ZERO)
}

/// The keys that a client saved `secs_ago`, from a Helper that sent these headers.
async fn saved(leader: &StandIn, headers: &[(&'static str, &str)], secs_ago: i64) -> SavedKeys {
    let helper = StandIn::start(|_, _| None).await;
    for (name, value) in headers {
        helper.seen.lock().unwrap().key_headers.append(*name, value.parse().unwrap());
    }
    let first = client(&leader.task(Draft::V09), &leader.url, &helper.url);
    first.sharder().await.unwrap();
    let mut json = serde_json::to_value(first.saved_keys().await).unwrap();
    for time in ["fetched_at", "fresh_until", "usable_until"] {
        json["helper"][time] = (json["helper"][time].as_i64().unwrap() - secs_ago).into();
    }
    serde_json::from_value(json).unwrap()
}

#[tokio::test]
async fn a_saved_key_stands_in_for_an_absent_helper_only_while_the_helper_must_keep_it() {
    let (leader, (dead, _socket)) = (StandIn::start(|_, _| reply(200, "")).await, dead_url());
    let day = ("cache-control", "public, Max-Age=86400");
    let cases: [(&[_], _, _); _] = [
        (&[day], 0, true),
        (&[day], 120_000, true),
        (&[day], 130_000, false),
        (&[day], -600, false),
        (&[day, ("age", "80000")], 60_000, false),
        (&[day, ("cache-control", "must-revalidate")], 80_000, true),
        (&[day, ("cache-control", "must-revalidate")], 90_000, false),
        (&[day, ("cache-control", "no-store")], 0, false),
        (&[("cache-control", "max-age=0")], 0, false),
        (&[], 3000, true),
        (&[], 6000, false),
    ];
    for (headers, secs_ago, is_used) in cases {
        let keys = saved(&leader, headers, secs_ago).await;
        let outcome =
            client(&leader.task(Draft::V09), &leader.url, &dead).with_saved_keys(keys).upload(&PAGE).await;
        assert_eq!(outcome.is_ok(), is_used, "{headers:?}, {secs_ago} s ago: {outcome:?}");
    }
}

#[tokio::test]
async fn a_key_is_fetched_again_only_once_its_lifetime_has_passed() {
    let leader = StandIn::start(|_, _| reply(200, "")).await;
    for (secs_ago, fetches) in [(80_000, 0), (90_000, 1)] {
        let keys = saved(&leader, &[("cache-control", "max-age=86400")], secs_ago).await;
        let helper = StandIn::start(|_, _| None).await;
        let second = client(&leader.task(Draft::V09), &leader.url, &helper.url).with_saved_keys(keys);
        second.upload(&PAGE).await.unwrap();
        assert_eq!(helper.seen.lock().unwrap().key_fetches, fetches);
    }
}

#[tokio::test]
async fn the_leaders_key_is_replaced_while_the_helper_is_away() {
    let refuses_once =
        |n, _: &_| if n == 0 { problem(Draft::V09, ProblemType::OutdatedConfig) } else { reply(200, "") };
    let (leader, (dead, _socket)) = (StandIn::start(refuses_once).await, dead_url());
    let keys = saved(&leader, &[], 0).await;
    client(&leader.task(Draft::V09), &leader.url, &dead).with_saved_keys(keys).upload(&PAGE).await.unwrap();
    assert_eq!(leader.seen.lock().unwrap().key_fetches, 2);
}

#[tokio::test]
async fn another_tasks_keys_are_not_used_and_errors_name_the_operator() {
    let (server, (dead, _socket)) = (StandIn::start(|_, _| reply(200, "")).await, dead_url());
    let (task, keys) = (server.task(Draft::V09), saved(&server, &[], 0).await);
    let other = Task { id: TaskId([1; 32]), ..task.clone() };
    let cases = [
        (client(&other, &server.url, &dead).with_saved_keys(keys.clone()), "the Helper's key from"),
        (client(&task, &dead, &server.url), "the Leader's key from"),
        (client(&task, &dead, &server.url).with_saved_keys(keys), "the Leader at"),
    ];
    for (client, operator) in cases {
        let error = client.upload(&PAGE).await.unwrap_err();
        assert!(
            matches!(&error, Error::Retry { cause, .. } if cause.contains(&format!("{operator} {dead}"))),
            "{error}"
        );
    }
}
