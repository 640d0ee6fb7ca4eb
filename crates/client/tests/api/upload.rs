use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use dap::{Draft, ProblemType, Reason, Report, Time};
use splitsum_client::{Aggregator, Client, Error, Measurement};
use transport::receipt::{PROMISE_HEADER, Receipt};

use crate::{
    http, problem,
    stand_in::{Scripted, StandIn, dead_url, reply},
};

const SLOW_PAGE: Measurement = Measurement::Histogram(3);

fn client(server: &StandIn, draft: Draft) -> Client {
    Client::new(server.task(draft), http(), http()).unwrap()
}

#[tokio::test]
async fn keys_are_fetched_once_and_times_are_rounded_down() {
    let server = StandIn::start(|_, _| reply(201, "")).await;
    let (client, task) = (client(&server, Draft::V09), server.task(Draft::V09));
    for _ in 0..2 {
        assert!(client.upload_all(&[SLOW_PAGE], Time(7259)).await.unwrap()[0].is_ok());
    }
    let seen = server.seen.lock().unwrap();
    assert_eq!(seen.key_fetches, 2, "one for each operator");
    let request = &seen.requests[1];
    assert_eq!(
        format!("{} {}", request.method(), request.uri()),
        format!("PUT /v09/tasks/{}/reports", task.id)
    );
    assert_eq!(Report::decode_all(&task, request.body()).unwrap()[0].metadata.time, Time(7200));
}

#[tokio::test]
async fn an_upload_without_an_outcome_is_sent_again_byte_for_byte() {
    let server = StandIn::start(|n, _| [None, reply(503, ""), reply(200, "")][n].clone()).await;
    client(&server, Draft::V18).upload(&SLOW_PAGE).await.unwrap();
    assert_eq!(server.bodies(), vec![server.bodies()[0].clone(); 3]);
}

#[tokio::test]
async fn an_unknown_outcome_holds_the_report_to_send_again() {
    let server = StandIn::start(|n, _| reply([504, 200][n], "")).await;
    let client = client(&server, Draft::V18).with_patience(Duration::ZERO);
    let outcome = client.upload(&SLOW_PAGE).await;
    let Err(Error::Unknown { report: Some(report), .. }) = outcome else { panic!("{outcome:?}") };
    client.send(&[report]).await.remove(0).unwrap();
    assert_eq!(server.bodies(), vec![server.bodies()[0].clone(); 2]);
}

#[tokio::test]
async fn no_report_is_made_while_both_operators_give_one_key() {
    let server = StandIn::start(|_, _| reply(201, "")).await;
    let client = client(&server, Draft::V09);
    server.seen.lock().unwrap().only_key = Some(crypto::hpke::PrivateKey::generate());
    assert!(client.upload(&SLOW_PAGE).await.unwrap_err().to_string().contains("the same key"));
    assert!(server.bodies().is_empty());
    server.seen.lock().unwrap().only_key = None;
    client.upload(&SLOW_PAGE).await.unwrap();
}

#[tokio::test]
async fn an_outdated_key_is_replaced_once_and_the_report_keeps_its_id() {
    let server = StandIn::start(|_, _| problem(Draft::V09, ProblemType::OutdatedConfig)).await;
    let outcome = client(&server, Draft::V09).upload(&SLOW_PAGE).await;
    assert!(matches!(outcome, Err(Error::Unknown { .. })), "{outcome:?}");
    let (task, bodies) = (server.task(Draft::V09), server.bodies());
    let [first, second] = &bodies[..] else { panic!("{} uploads", bodies.len()) };
    let [first, second] = [first, second].map(|body| Report::decode_all(&task, body).unwrap()[0]);
    assert_eq!(first.metadata.id, second.metadata.id);
    assert!(first.leader_share.config_id <= 2 && second.leader_share.config_id > 2);
}

#[tokio::test]
async fn a_report_of_a_bulk_upload_keeps_its_id_under_a_new_key() {
    let task = StandIn::start(|_, _| None).await.task(Draft::V18);
    let id_in = move |body: &[u8]| Report::decode_all(&task, body).unwrap()[0].metadata.id;
    let id_of = id_in.clone();
    let server = StandIn::start(move |n, request| {
        if n > 0 {
            return reply(200, "");
        }
        let failures = [(id_of(request.body()), Reason::OutdatedConfig)];
        reply(200, dap::upload::encode_failures(Draft::V18.rules(), failures))
    })
    .await;
    let id = client(&server, Draft::V18).upload(&SLOW_PAGE).await.unwrap();
    assert_eq!(Vec::from_iter(server.bodies().iter().map(|body| id_in(body))), [id; 2]);
}

#[tokio::test]
async fn a_key_that_is_outdated_after_an_unknown_outcome_is_replaced_under_the_same_id_and_time() {
    for takes_new_key in [true, false] {
        let server = StandIn::start(move |n, _| match n {
            0 => None,
            2 if takes_new_key => reply(200, ""),
            _ => problem(Draft::V09, ProblemType::OutdatedConfig),
        })
        .await;
        let outcome = client(&server, Draft::V09).upload(&SLOW_PAGE).await;
        let (task, bodies) = (server.task(Draft::V09), server.bodies());
        let [first, second, third] = &bodies[..] else { panic!("{} uploads", bodies.len()) };
        assert_eq!(first, second);
        let [first, third] = [first, third].map(|body| Report::decode_all(&task, body).unwrap()[0].metadata);
        assert_eq!((first.id, first.time), (third.id, third.time));
        match takes_new_key {
            true => assert_eq!(outcome, Ok(first.id)),
            false => assert!(matches!(outcome, Err(Error::Unknown { .. })), "{outcome:?}"),
        }
    }
}

#[tokio::test]
async fn each_report_of_a_bulk_upload_has_its_own_outcome() {
    let task = StandIn::start(|_, _| None).await.task(Draft::V18);
    let server = StandIn::start(move |n, request| {
        let ids: Vec<_> =
            Report::decode_all(&task, request.body()).unwrap().iter().map(|it| it.metadata.id).collect();
        assert_eq!(ids.len(), [3, 1][n], "only the report with the outdated key is made again");
        let errors = (n == 0).then(|| [(ids[0], Reason::ReportTooEarly), (ids[2], Reason::OutdatedConfig)]);
        reply(200, dap::upload::encode_failures(Draft::V18.rules(), errors.into_iter().flatten()))
    })
    .await;
    let outcomes = client(&server, Draft::V18).upload_all(&[SLOW_PAGE; 3], Time(0)).await.unwrap();
    let errors: Vec<_> = outcomes.into_iter().map(Result::err).collect();
    assert_eq!(errors, [Some(Error::Rejected(Reason::ReportTooEarly)), None, None]);
}

#[tokio::test]
async fn a_wait_longer_than_patience_is_handed_to_the_caller_and_stops_the_rest() {
    let busy = ::http::Response::builder().status(503).header("retry-after", "120").body("".into()).unwrap();
    let server = StandIn::start(move |_, _| Some(::http::Response::clone(&busy))).await;
    let outcomes = client(&server, Draft::V09).upload_all(&[SLOW_PAGE; 2], Time(0)).await.unwrap();
    assert!(
        matches!(&outcomes[0], Err(Error::Unknown { after, .. }) if *after == Some(Duration::from_secs(120)))
    );
    assert!(matches!(outcomes[1], Err(Error::Retry { .. })));
    assert_eq!(server.bodies().len(), 1);
}

#[tokio::test]
async fn a_dead_address_is_stepped_around() {
    let (server, (dead, _socket)) = (StandIn::start(|_, _| reply(200, "")).await, dead_url());
    let operator = || Aggregator::new(http(), [&dead, &server.url]).unwrap();
    Client::via(server.task(Draft::V18), operator(), operator()).unwrap().upload(&SLOW_PAGE).await.unwrap();
}

#[tokio::test]
async fn two_addresses_that_never_shake_hands_cost_no_try() {
    let server = StandIn::start(|_, _| reply(200, "")).await;
    let sockets = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let [first, second] = sockets.each_ref().map(|it| format!("https://{}", it.local_addr().unwrap()));
    let operator = || Aggregator::new(http(), [&first, &second, &server.url]).unwrap();
    let client = Client::via(server.task(Draft::V18), operator(), operator()).unwrap();
    // One whole try at such an address would outlast this.
    client.with_patience(Duration::from_secs(9)).upload(&SLOW_PAGE).await.unwrap();
    assert_eq!(server.bodies().len(), 1);
}

#[tokio::test]
async fn a_measurement_that_does_not_fit_sends_nothing() {
    let server = StandIn::start(|_, _| reply(200, "")).await;
    let result =
        client(&server, Draft::V18).upload_all(&[SLOW_PAGE, Measurement::Histogram(4)], Time(0)).await;
    assert!(matches!(result, Err(Error::Input(_))));
    assert!(server.bodies().is_empty());
}

#[tokio::test]
async fn a_filter_s_page_neither_refuses_nor_accepts_a_report() {
    for status in [200, 302, 401, 403, 404] {
        let page = ::http::Response::builder().status(status).header("content-type", "text/html");
        let page = page.body("<h1>Blocked</h1>".into()).unwrap();
        let script =
            move |n, _: &_| if n < 2 { Some(::http::Response::clone(&page)) } else { reply(200, "") };
        let server = StandIn::start(script).await;
        client(&server, Draft::V09).upload(&SLOW_PAGE).await.unwrap();
        assert_eq!(server.bodies(), vec![server.bodies()[0].clone(); 3], "{status}");
    }
}

#[tokio::test]
async fn a_proxy_s_page_does_not_show_that_a_report_was_not_stored() {
    for status in [302, 403, 404, 408, 413, 429] {
        let server = StandIn::start(move |_, _| reply(status, "<h1>Sorry</h1>")).await;
        let outcome = client(&server, Draft::V18).with_patience(Duration::ZERO).upload(&SLOW_PAGE).await;
        assert!(matches!(outcome, Err(Error::Unknown { .. })), "{status}: {outcome:?}");
    }
}

#[tokio::test]
async fn no_reply_but_dap_s_own_accepts_or_refuses_a_report() {
    let typed = |status: u16, media, body: &'static str| {
        ::http::Response::builder().status(status).header("content-type", media).body(body.into()).ok()
    };
    let replies = [
        typed(200, "application/json", r#"{"status": "down"}"#),
        typed(403, "application/problem+json", r#"{"type": "about:blank", "title": "Forbidden"}"#),
        reply(200, "OK"),
        reply(202, ""),
        // These 17 bytes read as the refusal of some other report.
        reply(200, "down for repairs\t"),
    ];
    for (draft, odd) in
        [Draft::V09, Draft::V18].into_iter().flat_map(|draft| replies.clone().map(|odd| (draft, odd)))
    {
        let shown = format!("{draft:?}, {odd:?}");
        let server = StandIn::start(move |_, _| odd.clone()).await;
        let outcome = client(&server, draft).with_patience(Duration::ZERO).upload(&SLOW_PAGE).await;
        assert!(outcome.as_ref().is_err_and(Error::is_transient), "{shown}: {outcome:?}");
    }
}

/// That it compiles also shows that an upload can move between threads.
#[tokio::test]
async fn callers_of_one_client_do_not_add_up_their_patience() {
    const CALLERS: u32 = 100;
    let (server, (dead, _socket)) = (StandIn::start(|_, _| reply(200, "")).await, dead_url());
    let patience = Duration::from_millis(500);
    let client =
        Client::new(dap::Task { helper_url: dead, ..server.task(Draft::V18) }, http(), http()).unwrap();
    let (client, began) = (std::sync::Arc::new(client.with_patience(patience)), std::time::Instant::now());
    let mut callers = tokio::task::JoinSet::new();
    for client in std::iter::repeat_n(client, CALLERS as usize) {
        callers.spawn(async move { client.upload(&SLOW_PAGE).await.unwrap_err() });
    }
    assert!(callers.join_all().await.iter().all(Error::is_transient));
    assert!(began.elapsed() < patience * CALLERS / 4, "{:?}", began.elapsed());
}

#[tokio::test]
async fn a_post_with_no_body_states_its_length() {
    let server = StandIn::start(|_, _| reply(200, "")).await;
    let request = ::http::Request::post(&server.url).body("".into()).unwrap();
    http().send(request, Duration::from_secs(60)).await.unwrap();
    assert_eq!(server.seen.lock().unwrap().requests[0].headers()["content-length"], "0");
}

/// A Leader that promises receipts, behind something that answers each upload with `script`.
async fn promising(
    script: impl Fn(usize, &::http::Request<bytes::Bytes>) -> Scripted + Send + Sync + 'static,
) -> StandIn {
    let server = StandIn::start(script).await;
    server.seen.lock().unwrap().key_headers.insert(PROMISE_HEADER, 1.into());
    server
}

fn receipted(content_type: String) -> Scripted {
    ::http::Response::builder().header("content-type", content_type).body("".into()).ok()
}

#[tokio::test]
async fn a_proxy_s_empty_success_accepts_no_report() {
    let another_s = receipted(Receipt::of(b"another upload").to_string());
    for odd in [reply(200, ""), reply(201, ""), reply(204, ""), another_s] {
        for draft in [Draft::V09, Draft::V18] {
            let (shown, odd) = (format!("{draft:?}, {odd:?}"), odd.clone());
            let proxy = promising(move |_, _| odd.clone()).await;
            let hasty = || client(&proxy, draft).with_patience(Duration::ZERO);
            let first = hasty();
            let reports = first.seal(&[SLOW_PAGE], Time(0)).await.unwrap();
            let saved = serde_json::to_vec(&first.saved_keys().await).unwrap();
            let restored = hasty().with_saved_keys(serde_json::from_slice(&saved).unwrap());
            // The last has never fetched a key.
            for client in [&first, &restored, &hasty()] {
                let outcome = client.send(&reports).await.remove(0);
                assert!(matches!(outcome, Err(Error::Unknown { .. })), "{shown}: {outcome:?}");
            }
            proxy.seen.lock().unwrap().key_headers.clear();
            assert!(restored.send(&reports).await[0].is_err(), "a copy of the keys undoes the promise");
        }
    }
}

/// The keys come with no promise. Another Leader's reply to a stored upload is the same bytes as the proxy's.
#[tokio::test]
async fn an_empty_success_is_believed_only_if_the_task_s_file_names_other_software() {
    let proxy = StandIn::start(|_, _| reply(200, "")).await;
    for software in ["splitsum", "other"] {
        let mut file = serde_json::to_value(proxy.task(Draft::V09)).unwrap();
        file["leader_software"] = software.into();
        let client = Client::from_json(file.to_string().as_bytes(), http(), http()).unwrap();
        let outcome = client.with_patience(Duration::ZERO).upload(&SLOW_PAGE).await;
        assert_eq!(outcome.is_ok(), software == "other", "{outcome:?}");
    }
}

#[tokio::test]
async fn an_upload_is_sent_until_its_receipt_comes_however_a_proxy_spells_that() {
    let server = promising(|n, request| {
        let receipt = Receipt::of(request.body()).to_string();
        if n == 0 { reply(200, "") } else { receipted(receipt.replace(';', "; charset=utf-8; ")) }
    })
    .await;
    client(&server, Draft::V09).upload(&SLOW_PAGE).await.unwrap();
    assert_eq!(server.bodies(), vec![server.bodies()[0].clone(); 2]);
}

#[tokio::test]
async fn an_address_that_gives_only_pages_is_stepped_around() {
    let (server, page) =
        tokio::join!(StandIn::start(|_, _| reply(200, "")), StandIn::start(|_, _| reply(200, "down")));
    let operator = || Aggregator::new(http(), [&page.url, &server.url]).unwrap();
    Client::via(server.task(Draft::V09), operator(), operator()).unwrap().upload(&SLOW_PAGE).await.unwrap();
}

#[tokio::test]
async fn bulk_requests_shrink_until_they_pass_a_limit_on_their_size() {
    const LIMIT: usize = 4000;
    let too_large =
        dap::Problem { taskid: Some(dap::TaskId([0; 32])), ..dap::Problem::plain(413, "too large") };
    let from_the_leader = reply(413, serde_json::to_vec(&too_large).unwrap());
    for refusal in [reply(413, "<h1>Too large</h1>"), from_the_leader, reply(408, ""), None] {
        let script = move |_, request: &::http::Request<bytes::Bytes>| {
            if request.body().len() > LIMIT { refusal.clone() } else { reply(200, "") }
        };
        let server = StandIn::start(script).await;
        let client = client(&server, Draft::V18).with_patience(Duration::from_secs(10));
        let reports = client.seal(&[SLOW_PAGE; 100], Time(0)).await.unwrap();
        assert!(client.send(&reports).await.iter().all(Result::is_ok));
        let (passed, failed): (Vec<_>, Vec<_>) =
            server.bodies().into_iter().partition(|body| body.len() <= LIMIT);
        assert_eq!(passed.concat(), splitsum_client::upload::join(&reports));
        assert!(failed.len() < passed.len() / 3, "{} failed, and {} passed", failed.len(), passed.len());
    }
}

#[tokio::test]
async fn bulk_requests_keep_their_size_while_the_leader_is_unavailable() {
    for status in [429, 503] {
        let server = StandIn::start(move |n, _| reply(if n < 2 { status } else { 200 }, "")).await;
        let client = client(&server, Draft::V18).with_patience(Duration::from_secs(30));
        let reports = client.seal(&[SLOW_PAGE; 20], Time(0)).await.unwrap();
        assert!(client.send(&reports).await.iter().all(Result::is_ok));
        assert!(server.bodies() == vec![splitsum_client::upload::join(&reports); 3], "{status}");
    }
}

#[tokio::test]
async fn bulk_requests_stay_large_when_every_other_one_fails_whatever_its_size() {
    for failure in [reply(502, "<h1>Bad Gateway</h1>"), None] {
        let server =
            StandIn::start(move |n, _| if n % 2 == 1 { failure.clone() } else { reply(200, "") }).await;
        let client = client(&server, Draft::V18);
        let reports = client.seal(&[SLOW_PAGE; 40], Time(0)).await.unwrap();
        for _ in 0..3 {
            assert!(client.send(&reports).await.iter().all(Result::is_ok));
        }
        assert_eq!(server.bodies().len(), 5);
    }
}

#[tokio::test]
async fn bulk_requests_regain_their_size_once_a_small_one_has_failed_and_then_got_through() {
    // Three failures cut the size to one report, and the fourth shows that size is not their cause.
    let server = StandIn::start(|n, _| reply(if n < 4 { 502 } else { 200 }, "")).await;
    let client = client(&server, Draft::V18);
    let reports = client.seal(&[SLOW_PAGE; 40], Time(0)).await.unwrap();
    assert!(client.send(&reports).await.iter().all(Result::is_ok));
    let sizes = Vec::from_iter(server.bodies().iter().map(|body| body.len() / reports[0].bytes.len()));
    assert_eq!(sizes[..6], [40, 10, 2, 1, 1, 4]);
}

/// How many times over an upload's bytes are sent to a proxy that answers `too_large` past a limit, and 502 to every third
/// request within it.
async fn times_sent_behind_a_failing_limit(too_large: u16) -> f64 {
    let within = AtomicUsize::new(0);
    let server = StandIn::start(move |_, request| match request.body().len() {
        8001.. => reply(too_large, ""),
        _ => reply(if within.fetch_add(1, Relaxed) % 3 == 2 { 502 } else { 200 }, ""),
    })
    .await;
    let client = client(&server, Draft::V18);
    let reports = client.seal(&[SLOW_PAGE; 100], Time(0)).await.unwrap();
    for _ in 0..5 {
        assert!(client.send(&reports).await.iter().all(Result::is_ok));
    }
    server.bodies().concat().len() as f64 / (5 * splitsum_client::upload::join(&reports).len()) as f64
}

#[tokio::test]
async fn a_failure_by_chance_does_not_send_bulk_requests_past_a_size_that_was_too_large() {
    let times = times_sent_behind_a_failing_limit(413).await;
    assert!(times < 3.0, "the bytes were sent {times} times over");
}

/// Waits that double would take over 30 s, and these take under 6 s.
#[tokio::test]
async fn a_bulk_upload_outlasts_forty_failures_in_a_row() {
    let server = StandIn::start(|n, _| reply(if n < 40 { 502 } else { 200 }, "")).await;
    let client = client(&server, Draft::V18).with_patience(Duration::from_secs(30));
    let outcomes = client.upload_all(&[SLOW_PAGE; 20], Time(0)).await.unwrap();
    assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
}

/// Such a limit looks like a run of failures by chance, so it costs more.
#[tokio::test]
async fn a_bulk_upload_gets_through_a_limit_that_shows_only_as_502() {
    let times = times_sent_behind_a_failing_limit(502).await;
    assert!(times < 10.0, "the bytes were sent {times} times over");
}

/// A known issue.
#[tokio::test]
#[should_panic(expected = "times over")]
async fn a_limit_that_shows_only_as_502_costs_no_more_than_a_413() {
    let times = times_sent_behind_a_failing_limit(502).await;
    assert!(times < 3.0, "the bytes were sent {times} times over");
}

#[tokio::test]
async fn bulk_requests_shrink_below_a_size_that_has_got_through_if_a_limit_comes_later() {
    let server =
        StandIn::start(|n, request| reply(if n > 0 && request.body().len() > 4000 { 502 } else { 200 }, ""))
            .await;
    let client = client(&server, Draft::V18);
    let reports = client.seal(&[SLOW_PAGE; 40], Time(0)).await.unwrap();
    for _ in 0..2 {
        assert!(client.send(&reports).await.iter().all(Result::is_ok));
    }
}

#[tokio::test]
async fn reports_of_a_large_try_stay_unknown_when_smaller_tries_leave_them_out() {
    for (later, patience) in [(reply(429, ""), 1), (problem(Draft::V18, ProblemType::UnrecognizedTask), 30)] {
        let server = StandIn::start(move |n, _| later.clone().filter(|_| n > 0)).await;
        let client = client(&server, Draft::V18).with_patience(Duration::from_secs(patience));
        let outcomes = client.upload_all(&[SLOW_PAGE; 20], Time(0)).await.unwrap();
        assert_eq!(outcomes.len(), 20);
        assert!(outcomes.iter().all(|outcome| matches!(outcome, Err(Error::Unknown { .. }))), "{outcomes:?}");
    }
}

#[tokio::test]
async fn a_closed_batch_does_not_show_that_an_unseen_proxy_s_earlier_try_was_not_stored() {
    let server = StandIn::start(|_, _| problem(Draft::V09, ProblemType::ReportRejected)).await;
    let error = client(&server, Draft::V09).upload(&SLOW_PAGE).await.unwrap_err();
    assert!(matches!(error, Error::Unknown { .. }) && !error.is_transient(), "{error}");
    assert_eq!(server.bodies().len(), 1);
}

/// A known issue. That reply is all that DAP gives for a stored upload, so other clients believe it too.
#[tokio::test]
#[should_panic = "the proxy is believed"]
async fn a_proxy_s_empty_success_is_not_believed_in_front_of_other_software() {
    let proxy = StandIn::start(|_, _| reply(200, "")).await;
    let mut file = serde_json::to_value(proxy.task(Draft::V09)).unwrap();
    file["leader_software"] = "other".into();
    let client = Client::from_json(file.to_string().as_bytes(), http(), http()).unwrap();
    assert!(client.with_patience(Duration::ZERO).upload(&SLOW_PAGE).await.is_err(), "the proxy is believed");
}
