use std::{io::ErrorKind, path::Path, time::Duration};

use dap::{Draft, HpkeConfig, ProblemType, Report, ReportId, Task, Time};
use splitsum_client::{
    Aggregator, Client, LeaderSoftware, LeaderTraits, Measurement, Outbox, now,
    outbox::{Flush, Item, Queue},
};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::TcpListener,
};

use crate::{
    http, problem,
    stand_in::{StandIn, dead_url, reply},
};

pub(super) const SLOW_PAGE: Measurement = Measurement::Histogram(3);

pub(super) fn task(server: &StandIn) -> Task {
    Task { time_precision_secs: 1, ..server.task(Draft::V09) }
}

/// The outbox of a program that has just started, and reaches the operators at these addresses.
fn open(folder: &Path, server: &StandIn, urls: [&str; 2]) -> Outbox {
    let [leader, helper] = urls.map(|url| Aggregator::new(http(), [url]).unwrap());
    Outbox::open(folder, Client::via(task(server), leader, helper).unwrap().with_patience(Duration::ZERO))
        .unwrap()
}

/// Lets any pause pass, and returns the stored items.
pub(super) fn end_pause(folder: &Path, server: &StandIn) -> Vec<Item> {
    let path = folder.join(format!("{}/queue", task(server).id));
    let text = std::fs::read_to_string(&path).unwrap();
    let text =
        String::from_iter(text.split_inclusive('\n').filter(|line| !line.starts_with(r#"{"failures":"#)));
    std::fs::write(path, &text).unwrap();
    Queue::decode(text.as_bytes()).items().to_vec()
}

/// How a flush ends, and whether each report that it settles was accepted.
pub(super) async fn flush(outbox: &Outbox) -> (Flush, Vec<(ReportId, bool)>) {
    let mut settled = Vec::new();
    (outbox.flush(|id, outcome| settled.push((id, outcome.is_ok()))).await.unwrap(), settled)
}

#[tokio::test]
async fn a_report_is_dated_once_the_operators_answer_and_keeps_its_date_and_id_under_new_keys() {
    let outdated = problem(Draft::V09, ProblemType::OutdatedConfig);
    let replies = [None, outdated.clone(), outdated.clone(), outdated, reply(201, "")];
    let server = StandIn::start(move |n, _| replies[n].clone()).await;
    let (folder, (dead, _socket)) = (tempfile::tempdir().unwrap(), dead_url());
    let (folder, live) = (folder.path(), &*server.url);
    let id = open(folder, &server, [&dead, &dead]).record_measurement(SLOW_PAGE, None).unwrap();
    let mut dates = Vec::new();
    for urls in [[&*dead, live], [live, &dead], [live, live], [live, live]] {
        let outbox = open(folder, &server, urls);
        let (Flush::Paused { until, cause: Some(_) }, settled) = flush(&outbox).await else {
            panic!("{urls:?}")
        };
        assert_eq!((flush(&outbox).await.0, settled), (Flush::Paused { until, cause: None }, vec![]));
        dates.push(end_pause(folder, &server)[0].time);
    }
    let [None, None, Some(date), _] = dates[..] else { panic!("{dates:?}") };
    next_second().await;
    let outbox = open(folder, &server, [live, live]);
    assert_eq!(flush(&outbox).await, (Flush::Done, vec![(id, true)]));
    assert_eq!(outbox.queued().unwrap(), []);
    let mut keys = Vec::new();
    for body in server.bodies() {
        let report = Report::decode_all(&task(&server), &body).unwrap()[0];
        assert_eq!((report.metadata.id, report.metadata.time), (id, date));
        keys.push(report.leader_share.config_id);
    }
    assert!(keys.len() == 5 && keys.is_sorted_by(|earlier, later| earlier < later), "{keys:?}");
}

/// A known issue.
#[tokio::test]
#[should_panic = "it counts in a later bucket"]
async fn a_value_counts_in_the_bucket_in_which_it_was_recorded() {
    let (server, folder) = (StandIn::start(|_, _| reply(201, "")).await, tempfile::tempdir().unwrap());
    let outbox = open(folder.path(), &server, [&server.url; 2]);
    outbox.record_measurement(SLOW_PAGE, None).unwrap();
    let recorded = next_second().await;
    flush(&outbox).await;
    let date = Report::decode_all(&task(&server), &server.bodies()[0]).unwrap()[0].metadata.time;
    assert!(date <= recorded, "it counts in a later bucket");
}

/// Waits for the present second to end, and returns it.
pub(super) async fn next_second() -> Time {
    let second = now();
    while now() == second {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    second
}

#[tokio::test]
async fn a_final_refusal_goes_to_the_caller_and_frees_room_in_a_full_outbox() {
    let server = StandIn::start(|_, _| problem(Draft::V09, ProblemType::ReportRejected)).await;
    let folder = tempfile::tempdir().unwrap();
    let outbox = open(folder.path(), &server, [&server.url; 2]).with_max_bytes(100);
    let record =
        |measurement| outbox.record_measurement(measurement, Some(Time(5))).map_err(|error| error.kind());
    assert_eq!(record(Measurement::Histogram(4)), Err(ErrorKind::InvalidInput));
    let id = record(SLOW_PAGE).unwrap();
    assert_eq!(record(SLOW_PAGE), Err(ErrorKind::QuotaExceeded));
    assert_eq!(flush(&outbox).await, (Flush::Done, vec![(id, false)]));
    record(SLOW_PAGE).unwrap();
}

#[tokio::test]
async fn during_a_flush_another_is_turned_away_and_what_is_recorded_is_kept() {
    let server = StandIn::start(|_, _| reply(201, "")).await;
    let folder = tempfile::tempdir().unwrap();
    let [first, second] = [(); 2].map(|()| open(folder.path(), &server, [&server.url; 2]));
    first.record_measurement(SLOW_PAGE, None).unwrap();
    let mut later = Vec::new();
    let flushing = first.flush(|_, _| later.push(second.record_measurement(SLOW_PAGE, None).unwrap()));
    let (one, other) = tokio::join!(biased; flushing, flush(&second));
    assert_eq!((one.unwrap(), other.0, first.queued().unwrap()), (Flush::Done, Flush::Busy, later));
    assert_eq!(tokio::spawn(async move { flush(&second).await }).await.unwrap().1.len(), 1);
}

#[tokio::test]
async fn a_report_that_is_too_early_stays_with_its_date_unless_that_is_days_away() {
    let early = problem(Draft::V09, ProblemType::ReportTooEarly);
    let server = StandIn::start(move |n, _| if n == 1 { reply(201, "") } else { early.clone() }).await;
    let folder = tempfile::tempdir().unwrap();
    let outbox = open(folder.path(), &server, [&server.url; 2]);
    let id = outbox.record_measurement(SLOW_PAGE, None).unwrap();
    let (flushed, settled) = flush(&outbox).await;
    assert_eq!(settled, []);
    assert!(matches!(flushed, Flush::Paused { cause: Some(_), .. }));
    let date = end_pause(folder.path(), &server)[0].time.unwrap();
    next_second().await;
    let far = outbox.record_measurement(SLOW_PAGE, Some(date.plus(2 * 86_400))).unwrap();
    assert_eq!(flush(&outbox).await, (Flush::Done, vec![(id, true), (far, false)]));
    assert_eq!(Report::decode_all(&task(&server), &server.bodies()[1]).unwrap()[0].metadata.time, date);
}

#[tokio::test]
async fn a_report_that_is_too_early_holds_up_no_later_round() {
    let early = problem(Draft::V09, ProblemType::ReportTooEarly);
    let server = StandIn::start(move |n, _| if n == 0 { early.clone() } else { reply(201, "") }).await;
    // Each report fills a round.
    let task = Task { vdaf: dap::Vdaf::Histogram { length: 40_000, chunk_length: 200 }, ..task(&server) };
    let folder = tempfile::tempdir().unwrap();
    let outbox = Outbox::open(folder.path(), Client::new(task, http(), http()).unwrap()).unwrap();
    let ids = [(); 3].map(|()| outbox.record_measurement(SLOW_PAGE, Some(now())).unwrap());
    assert_eq!(flush(&outbox).await.1, [(ids[1], true), (ids[2], true)]);
    assert_eq!(outbox.queued().unwrap(), [ids[0]]);
}

#[tokio::test]
async fn a_report_that_is_too_early_after_a_lost_reply_stays_too() {
    let early = problem(Draft::V09, ProblemType::ReportTooEarly);
    let server = StandIn::start(move |n, _| early.clone().filter(|_| n > 0)).await;
    let folder = tempfile::tempdir().unwrap();
    let outbox = Outbox::open(folder.path(), Client::new(task(&server), http(), http()).unwrap()).unwrap();
    let id = outbox.record_measurement(SLOW_PAGE, None).unwrap();
    assert_eq!(flush(&outbox).await.1, []);
    assert_eq!((outbox.queued().unwrap(), server.bodies().len()), (vec![id], 2));
}

#[tokio::test]
async fn a_leader_that_answers_no_probe_gets_one_value_until_it_has_taken_that() {
    for (answer, dated, left) in [
        (reply(503, ""), 1, 5),
        (reply(429, ""), 1, 5),
        (problem(Draft::V09, ProblemType::ReportRejected), 0, 4),
    ] {
        let server = StandIn::start(move |_, _| answer.clone()).await;
        let folder = tempfile::tempdir().unwrap();
        let outbox = open(folder.path(), &server, [&server.url; 2]);
        (0..5).for_each(|_| _ = outbox.record_measurement(SLOW_PAGE, None).unwrap());
        assert!(matches!(flush(&outbox).await.0, Flush::Paused { .. }));
        let items = end_pause(folder.path(), &server);
        assert_eq!((items.iter().filter(|item| item.time.is_some()).count(), items.len()), (dated, left));
    }
}

/// An outbox of five undated values, whose Leader says yes to each probe.
pub(super) fn at_a_splitsum_leader(folder: &Path, server: &StandIn) -> Outbox {
    // The longest bucket, so that none ends during a test.
    let client = client_of_splitsum(server, Task { time_precision_secs: 365 * 86_400, ..task(server) });
    let outbox = Outbox::open(folder, client.with_patience(Duration::ZERO)).unwrap();
    (0..5).for_each(|_| _ = outbox.record_measurement(SLOW_PAGE, None).unwrap());
    outbox
}

pub(super) fn client_of_splitsum(server: &StandIn, task: Task) -> Client {
    server.seen.lock().unwrap().clears_dates = true;
    let leader = LeaderTraits { software: Some(LeaderSoftware::Splitsum), ..LeaderTraits::default() };
    Client::new(task, http(), http()).unwrap().with_leader(leader)
}

#[tokio::test]
async fn a_refusal_that_is_not_of_the_date_passes_for_no_end_and_one_of_the_media_type_costs_no_value() {
    for (status, left) in [(400, 4), (415, 5)] {
        let mut refusal = problem(Draft::V09, ProblemType::InvalidMessage).unwrap();
        *refusal.status_mut() = status.try_into().unwrap();
        let server = StandIn::start(move |_, _| Some(refusal.clone())).await;
        let folder = tempfile::tempdir().unwrap();
        let outbox = at_a_splitsum_leader(folder.path(), &server);
        assert!(matches!(flush(&outbox).await.0, Flush::Paused { .. }));
        assert_eq!((server.bodies().len(), outbox.queued().unwrap().len()), (1, left));
    }
}

#[tokio::test]
async fn a_head_that_gets_a_success_or_no_reply_fixes_no_date() {
    for answer in ["", "HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n"] {
        let (server, folder) = (StandIn::start(|_, _| None).await, tempfile::tempdir().unwrap());
        let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/", proxy.local_addr().unwrap());
        let outbox = open(folder.path(), &server, [&url, &server.url]);
        outbox.record_measurement(SLOW_PAGE, None).unwrap();
        let keys = HpkeConfig::encode_list(&[crypto::hpke::PrivateKey::generate().config(1)]);
        let with_keys =
            format!("HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {}\r\n\r\n", keys.len());
        let mut uploads = 0;
        let serve = async {
            loop {
                let (mut link, mut head) = (BufReader::new(proxy.accept().await.unwrap().0), String::new());
                while link.read_line(&mut head).await.unwrap() > 2 {}
                let is_upload = head.starts_with("PUT");
                uploads += u32::from(is_upload);
                let reply = if is_upload { answer.into() } else { [with_keys.as_bytes(), &keys].concat() };
                link.write_all(&reply).await.unwrap();
            }
        };
        let (_, settled) = tokio::select! { flushed = flush(&outbox) => flushed, never = serve => never };
        assert_eq!((uploads, settled, end_pause(folder.path(), &server)[0].time), (1, vec![], None));
    }
}

#[tokio::test]
async fn one_flush_refuses_every_value_if_the_leader_clears_a_refused_date_again() {
    let server = StandIn::start(|_, _| problem(Draft::V09, ProblemType::ReportRejected)).await;
    let folder = tempfile::tempdir().unwrap();
    let (_, settled) = flush(&at_a_splitsum_leader(folder.path(), &server)).await;
    assert_eq!(Vec::from_iter(settled.iter().map(|&(_, is_accepted)| is_accepted)), [false; 5]);
}

#[tokio::test]
async fn a_leader_that_has_cleared_the_date_gets_one_value_first_too_and_a_429_fixes_its_date() {
    let server = StandIn::start(|_, _| reply(429, "")).await;
    let folder = tempfile::tempdir().unwrap();
    let outbox = at_a_splitsum_leader(folder.path(), &server);
    assert!(matches!(flush(&outbox).await.0, Flush::Paused { .. }));
    let is_dated = Vec::from_iter(end_pause(folder.path(), &server).iter().map(|item| item.time.is_some()));
    assert_eq!(is_dated, [true, false, false, false, false]);
}

#[tokio::test]
async fn a_cache_s_age_does_not_stop_a_right_clock_whether_or_not_it_renews_the_date() {
    for (date_age, is_sent) in [(0, true), (7200, true), (-7200, false), (14_400, false)] {
        let server = StandIn::start(|_, _| reply(201, "")).await;
        let date = std::time::UNIX_EPOCH + Duration::from_secs(now().0.strict_sub_signed(date_age));
        for (name, value) in [("date", httpdate::fmt_http_date(date)), ("age", "7200".into())] {
            server.seen.lock().unwrap().key_headers.insert(name, value.parse().unwrap());
        }
        let folder = tempfile::tempdir().unwrap();
        let outbox = open(folder.path(), &server, [&server.url; 2]);
        outbox.record_measurement(SLOW_PAGE, None).unwrap();
        assert_eq!(flush(&outbox).await.0 == Flush::Done, is_sent, "{date_age}");
    }
}

#[tokio::test]
async fn a_cache_s_age_does_not_admit_a_clock_that_is_behind_by_as_much_or_less() {
    let date = |ahead| httpdate::fmt_http_date(std::time::UNIX_EPOCH + Duration::from_secs(now().0 + ahead));
    for (behind, answers) in [(7200, true), (7200, false), (14_400, true)] {
        let fresh = move |_, _: &_| {
            let mut reply = reply(404, "").filter(|_| answers)?;
            reply.headers_mut().insert("date", date(behind).parse().unwrap());
            Some(reply)
        };
        let server = StandIn::start(fresh).await;
        let cached =
            httpdate::fmt_http_date(std::time::UNIX_EPOCH + Duration::from_secs(now().0 + behind - 14_400));
        for (name, value) in [("date", cached), ("age", 14_400.to_string())] {
            server.seen.lock().unwrap().key_headers.insert(name, value.parse().unwrap());
        }
        let folder = tempfile::tempdir().unwrap();
        let outbox = open(folder.path(), &server, [&server.url; 2]);
        outbox.record_measurement(SLOW_PAGE, None).unwrap();
        let (Flush::Paused { cause: Some(cause), .. }, _) = flush(&outbox).await else { panic!("{behind}") };
        assert!(cause.to_string().contains("clocks differ"), "{cause}");
        assert!(server.bodies().iter().all(|body| body.is_empty()));
    }
}

#[tokio::test]
async fn while_the_date_of_the_leaders_replies_differs_only_dated_values_are_sent() {
    for date in ["Sat, 01 Jan 2000 00:00:00 GMT", "Wed, 01 Jan 2200 00:00:00 GMT"] {
        let server = StandIn::start(|_, _| reply(201, "")).await;
        server.seen.lock().unwrap().key_headers.insert("date", date.parse().unwrap());
        let folder = tempfile::tempdir().unwrap();
        let outbox = open(folder.path(), &server, [&server.url; 2]);
        let ids = [None, Some(Time(5))].map(|time| outbox.record_measurement(SLOW_PAGE, time).unwrap());
        let (Flush::Paused { cause: Some(cause), .. }, settled) = flush(&outbox).await else { panic!() };
        assert!(cause.to_string().contains("clocks differ"), "{cause}");
        assert_eq!((settled, end_pause(folder.path(), &server)[0].time), (vec![(ids[1], true)], None));
    }
}

#[tokio::test]
async fn a_dated_value_outlasts_a_leader_that_has_forgotten_its_task() {
    let unknown = problem(Draft::V09, ProblemType::UnrecognizedTask);
    let replies = [unknown.clone(), None, unknown, reply(201, "")];
    let server = StandIn::start(move |n, _| replies[n].clone()).await;
    let folder = tempfile::tempdir().unwrap();
    let outbox = Outbox::open(folder.path(), Client::new(task(&server), http(), http()).unwrap()).unwrap();
    let id = outbox.record_measurement(SLOW_PAGE, Some(now())).unwrap();
    for _ in 0..2 {
        assert_eq!(flush(&outbox).await.1, []);
        end_pause(folder.path(), &server);
    }
    assert_eq!(flush(&outbox).await, (Flush::Done, vec![(id, true)]));
}

#[tokio::test]
async fn a_report_stays_after_a_413_even_if_an_earlier_try_may_have_been_stored() {
    let named = dap::Problem { taskid: Some(dap::TaskId([0; 32])), ..dap::Problem::plain(413, "too large") };
    for body in [b"<h1>Too large</h1>".to_vec(), serde_json::to_vec(&named).unwrap()] {
        let refusal = reply(413, body.clone());
        let server = StandIn::start(move |n, _| if n == 0 { reply(502, "") } else { refusal.clone() }).await;
        let client =
            Client::new(task(&server), http(), http()).unwrap().with_patience(Duration::from_secs(5));
        let folder = tempfile::tempdir().unwrap();
        let outbox = Outbox::open(folder.path(), client).unwrap();
        let id = outbox.record_measurement(SLOW_PAGE, Some(now())).unwrap();
        assert_eq!(flush(&outbox).await.1, [], "{}", String::from_utf8_lossy(&body));
        assert!(server.bodies().len() > 1);
        assert_eq!(outbox.queued().unwrap(), [id]);
    }
}

#[tokio::test]
async fn a_bucket_that_closes_during_a_round_costs_only_the_values_that_find_it_closed() {
    let closed = problem(Draft::V09, ProblemType::ReportRejected);
    let server = StandIn::start(move |n, _| if n == 0 { reply(201, "") } else { closed.clone() }).await;
    let folder = tempfile::tempdir().unwrap();
    let outbox = open(folder.path(), &server, [&server.url; 2]);
    (0..10).for_each(|_| _ = outbox.record_measurement(SLOW_PAGE, None).unwrap());
    assert!(matches!(flush(&outbox).await.0, Flush::Paused { .. }));
    assert_eq!(Vec::from_iter(end_pause(folder.path(), &server).iter().map(|item| item.time)), [None; 7]);
}

#[tokio::test]
async fn each_impatient_flush_settles_some_values_though_long_requests_fail() {
    let server = StandIn::start(|_, request| reply(201, "").filter(|_| request.body().len() < 100_000)).await;
    let folder = tempfile::tempdir().unwrap();
    let open = || {
        let client =
            Client::new(Task { id: task(&server).id, ..server.task(Draft::V18) }, http(), http()).unwrap();
        Outbox::open(folder.path(), client.with_patience(Duration::ZERO)).unwrap()
    };
    let outbox = open();
    (0..400).for_each(|_| _ = outbox.record_measurement(SLOW_PAGE, Some(Time(0))).unwrap());
    while !end_pause(folder.path(), &server).is_empty() {
        assert_ne!(flush(&open()).await.1, []);
    }
}
