use std::time::Duration;

use ::http::Response;
use dap::{Bucket, Ciphertext, Draft, Interval, Problem, ProblemType, Role, Task, collect::Collection};
use splitsum_client::{Batch, CollectionJob, Collector, CollectorCredential, Error, Progress};

use crate::{
    http, problem,
    stand_in::{Scripted, StandIn, reply},
};

const HOUR: Interval = Interval { start: Bucket(5), end: Bucket(6) };
const PATIENCE: Duration = Duration::from_secs(60);

/// A result whose totals are 1, 2, 3 and the rest of `count`.
fn result(task: &Task, credential: &CollectorCredential, count: u64) -> Scripted {
    let [leader, helper] = [(Role::Leader, [1, 0, 2, u128::from(count) - 6]), (Role::Helper, [0, 2, 1, 0])]
        .map(|(role, share)| {
            let (info, aad) = (task.aggregate_share_info(role), dap::collect::share_aad(task, HOUR));
            let share = share.map(u128::to_le_bytes);
            crypto::hpke::seal(&credential.hpke_config(), &info, &aad, share.as_flattened()).unwrap()
        });
    let [leader_share, helper_share] = [&leader, &helper].map(|share| Ciphertext::decode(share).unwrap());
    reply(200, Collection { batch: None, count, span: HOUR, leader_share, helper_share }.encode(task))
}

/// A splitsum Leader's word that it has no such job.
fn no_such_job(draft: Draft) -> Scripted {
    let problem =
        Problem { taskid: Some(dap::TaskId([draft.into(); 32])), ..Problem::plain(404, "no such job") };
    reply(404, serde_json::to_vec(&problem).unwrap())
}

fn waiting(status: u16, header: &str, value: &str) -> Scripted {
    Some(Response::builder().status(status).header(header, value).body("".into()).unwrap())
}

/// A Leader that gives the `first` replies and then a result, and a collector for it.
async fn leader(draft: Draft, first: Vec<Scripted>, count: u64) -> (StandIn, Collector) {
    let last = std::sync::Arc::new(std::sync::OnceLock::new());
    let for_script = last.clone();
    let server = StandIn::start(move |n, _| first.get(n).or(for_script.get()).unwrap().clone()).await;
    let (task, credential) = (server.task(draft), CollectorCredential::generate());
    last.set(result(&task, &credential, count)).unwrap();
    (server, Collector::new(task, http(), credential.assume_confirmed()).unwrap())
}

fn request_lines(server: &StandIn) -> Vec<String> {
    let requests = &server.seen.lock().unwrap().requests;
    assert!(
        requests.iter().all(|request| request.headers()["authorization"].as_bytes().starts_with(b"Bearer "))
    );
    requests.iter().map(|request| format!("{} {}", request.method(), request.uri())).collect()
}

#[tokio::test]
async fn dap09_puts_a_job_then_polls_it_with_post_and_says_why_it_waits() {
    let first = vec![reply(201, ""), waiting(202, "splitsum-waiting", "9 of 10 reports"), reply(503, "")];
    let (server, collector) = leader(Draft::V09, first, 10).await;
    let mut reasons = Vec::new();
    let batch =
        collector.wait(&mut CollectionJob::new(HOUR), PATIENCE, |why| reasons.push(why.to_owned())).await;
    assert_eq!(batch, Ok(Batch { count: 10, span: HOUR, totals: vec![1, 2, 3, 4], incomplete: false }));
    assert_eq!(reasons[0], "9 of 10 reports");
    let lines = request_lines(&server);
    assert_eq!(lines[1..], vec![lines[0].replace("PUT", "POST"); 3]);
}

#[tokio::test]
async fn dap18_polls_the_location_on_the_leader_and_resumes_from_a_stored_job() {
    let tasks = format!("/v18/tasks/{}", dap::TaskId([18; 32]));
    let job_path = format!("{tasks}/collection_jobs/j");
    for location in [&job_path, "collection_jobs/j", &format!("https://localhost:0{job_path}")] {
        let (server, collector) = leader(Draft::V18, vec![waiting(201, "location", location)], 10).await;
        let mut job = CollectionJob::new(HOUR);
        assert!(matches!(collector.poll(&mut job).await, Ok(Progress::Waiting { .. })));
        let mut stored = serde_json::from_str(&serde_json::to_string(&job).unwrap()).unwrap();
        assert_eq!(collector.wait(&mut stored, PATIENCE, |_| {}).await.unwrap().totals, [1, 2, 3, 4]);
        assert_eq!(
            request_lines(&server),
            [format!("POST {tasks}/collection_jobs"), format!("GET {job_path}")]
        );
    }
}

#[tokio::test]
async fn dap09_withdraws_a_job_that_may_not_exist_without_making_it() {
    for unknown in [reply(404, ""), no_such_job(Draft::V09)] {
        let (server, collector) = leader(Draft::V09, vec![unknown], 10).await;
        collector.withdraw(&mut CollectionJob::new(HOUR)).await.unwrap();
        assert!(matches!(&request_lines(&server)[..], [only] if only.starts_with("DELETE")));
    }
}

#[tokio::test]
async fn a_bare_404_withdraws_nothing_at_a_splitsum_leader() {
    let replies = vec![reply(201, ""), waiting(202, "splitsum-stage", "short"), reply(404, "")];
    let (_server, collector) = leader(Draft::V09, replies, 10).await;
    let mut job = CollectionJob::new(HOUR);
    collector.poll(&mut job).await.unwrap();
    assert!(collector.withdraw(&mut job).await.is_err() && job.may_stand());
}

/// Janus answers so for a job that it has lost. The ID is kept, since a proxy may answer so too.
#[tokio::test]
async fn after_a_bare_404_a_job_is_made_again_to_be_collected_but_not_to_be_withdrawn() {
    let replies = vec![reply(201, ""), reply(202, ""), reply(404, ""), reply(201, "")];
    let (server, collector) = leader(Draft::V09, replies, 10).await;
    assert_eq!(collector.collect(HOUR, PATIENCE).await.unwrap().count, 10);
    assert_eq!(request_lines(&server)[3], request_lines(&server)[0]);

    let replies = vec![waiting(201, "location", "collection_jobs/j"), reply(404, ""), reply(404, "")];
    let (server, collector) = leader(Draft::V18, replies, 10).await;
    let mut job = CollectionJob::new(HOUR);
    collector.poll(&mut job).await.unwrap();
    assert!(collector.poll(&mut job).await.unwrap_err().is_transient());
    collector.withdraw(&mut job).await.unwrap();
    assert!(matches!(&request_lines(&server)[2..], [only] if only.starts_with("DELETE")));
}

#[tokio::test]
async fn dap09_asks_under_a_new_id_for_a_job_that_was_withdrawn() {
    for gone in [vec![reply(204, ""), reply(204, "")], vec![no_such_job(Draft::V09)]] {
        let again = 2 + gone.len();
        let replies = [vec![reply(201, ""), reply(202, "")], gone, vec![reply(201, "")]].concat();
        let (server, collector) = leader(Draft::V09, replies, 10).await;
        assert_eq!(collector.collect(HOUR, PATIENCE).await.unwrap().count, 10);
        let lines = request_lines(&server);
        assert!(lines[again].starts_with("PUT") && lines[again] != lines[0], "{lines:?}");
    }
}

#[tokio::test]
async fn so_it_does_if_the_job_is_gone_at_its_first_poll() {
    let (server, collector) =
        leader(Draft::V09, vec![reply(201, ""), no_such_job(Draft::V09), reply(201, "")], 10).await;
    assert_eq!(collector.collect(HOUR, PATIENCE).await.unwrap().count, 10);
    let lines = request_lines(&server);
    assert!(lines[2].starts_with("PUT") && lines[2] != lines[0], "{lines:?}");
}

#[tokio::test]
async fn dap18_does_not_make_a_job_again_to_withdraw_it() {
    let first = vec![waiting(201, "location", "collection_jobs/j"), no_such_job(Draft::V18)];
    let (server, collector) = leader(Draft::V18, first, 10).await;
    let mut job = CollectionJob::new(HOUR);
    for _ in 0..2 {
        assert!(matches!(collector.poll(&mut job).await, Ok(Progress::Waiting { .. })));
    }
    collector.withdraw(&mut job).await.unwrap();
    assert_eq!(request_lines(&server).len(), 2);
}

#[tokio::test]
async fn a_batch_below_the_minimum_is_not_believed() {
    let (_server, collector) = leader(Draft::V18, Vec::new(), 9).await;
    let error = collector.collect(HOUR, PATIENCE).await.unwrap_err();
    assert!(matches!(&error, Error::Reply(cause) if cause.contains("below the minimum")), "{error}");
}

#[tokio::test]
async fn shares_for_another_interval_do_not_decrypt() {
    let (_server, collector) = leader(Draft::V18, Vec::new(), 10).await;
    let error = collector.collect(Interval { start: Bucket(4), ..HOUR }, PATIENCE).await.unwrap_err();
    assert!(matches!(&error, Error::Reply(cause) if cause.contains("does not decrypt")), "{error}");
}

#[tokio::test]
async fn a_refusal_ends_the_wait() {
    let (_server, collector) =
        leader(Draft::V18, vec![problem(Draft::V18, ProblemType::BatchOverlap)], 10).await;
    let result = collector.collect(HOUR, PATIENCE).await;
    assert!(matches!(result, Err(Error::Refused(problem)) if problem.is(ProblemType::BatchOverlap)));
}

#[tokio::test]
async fn a_proxys_pages_are_an_outage_that_is_looked_at_again_within_a_minute() {
    let login = Response::builder().header("content-type", "text/html").body("<html>".into()).ok();
    let pages = vec![
        waiting(503, "retry-after", "3600"),
        reply(404, "<html>"),
        reply(302, ""),
        reply(403, "{}"),
        login,
    ];
    let (_server, collector) = leader(Draft::V18, pages, 10).await;
    let mut job = CollectionJob::new(HOUR);
    assert!(collector.poll(&mut job).await.unwrap_err().retry_after() < Some(Duration::from_secs(60)));
    assert_eq!(collector.wait(&mut job, PATIENCE, |_| {}).await.unwrap().count, 10);
}

#[tokio::test]
async fn a_successful_page_of_any_type_is_an_outage() {
    let page = |media| Response::builder().header("content-type", media).body("{\"up\":false}".into()).ok();
    let pages = vec![page("application/json"), page("image/gif"), reply(200, "OK")];
    let (_server, collector) = leader(Draft::V18, pages, 10).await;
    assert_eq!(collector.collect(HOUR, PATIENCE).await.unwrap().count, 10);
}

#[tokio::test]
async fn a_proxy_s_404_or_page_neither_loses_a_job_nor_withdraws_it() {
    let page = || reply(404, "<html>");
    let replies = vec![
        reply(201, ""),
        reply(202, ""),
        page(),
        reply(201, ""),
        reply(202, ""),
        page(),
        reply(200, "OK"),
        reply(204, ""),
    ];
    let (server, collector) = leader(Draft::V09, replies, 10).await;
    let mut job = CollectionJob::new(HOUR);
    for _ in 0..3 {
        _ = collector.poll(&mut job).await;
    }
    for is_last in [false, false, true] {
        assert_eq!((collector.withdraw(&mut job).await.is_ok(), job.may_stand()), (is_last, !is_last));
    }
    let lines = request_lines(&server);
    assert!(lines.iter().all(|line| line.ends_with(&lines[0]["PUT".len()..])), "{lines:?}");
}

#[tokio::test]
async fn dap18_withdraws_a_job_whose_reply_never_came_without_making_it() {
    let (server, collector) = leader(Draft::V18, vec![reply(503, ""), reply(204, "")], 10).await;
    let mut job = CollectionJob::new(HOUR);
    collector.poll(&mut job).await.unwrap_err();
    collector.withdraw(&mut job).await.unwrap();
    let lines = request_lines(&server);
    assert_eq!(
        lines[1..],
        [format!("{}/{}", lines[0].replace("POST", "DELETE"), transport::interval_name(HOUR))]
    );
}

#[tokio::test]
async fn a_collection_that_runs_out_of_patience_or_is_dropped_withdraws_its_request() {
    let server = StandIn::start(|_, request| match request.method().as_str() {
        "DELETE" => reply(204, ""),
        _ => waiting(202, "retry-after", "60"),
    })
    .await;
    // Only a splitsum Leader's request is withdrawn.
    server.seen.lock().unwrap().key_headers.insert(transport::receipt::PROMISE_HEADER, 1.into());
    let collector =
        Collector::new(server.task(Draft::V09), http(), CollectorCredential::generate().assume_confirmed())
            .unwrap();
    let count = |method| request_lines(&server).iter().filter(|line| line.starts_with(method)).count();
    let until = async |method, wanted| {
        while count(method) < wanted {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let (began, patience) = (std::time::Instant::now(), Duration::from_millis(300));
    collector.collect(HOUR, patience).await.unwrap_err();
    assert_eq!(count("DELETE"), 1);
    assert!(began.elapsed() >= patience, "it gave up early");

    tokio::select! {
        ended = collector.collect(HOUR, Duration::MAX) => panic!("{ended:?}"),
        () = until("PUT", 2) => {}
    }
    tokio::time::timeout(PATIENCE, until("DELETE", 2))
        .await
        .expect("the dropped call's request is withdrawn");
}

#[tokio::test]
async fn giving_up_leaves_a_job_that_another_leader_has_finished_since_the_last_poll() {
    for (draft, first) in [
        (Draft::V09, vec![reply(201, ""), reply(202, ""), reply(503, "")]),
        (Draft::V09, vec![None]),
        (Draft::V18, vec![waiting(201, "location", "collection_jobs/j")]),
    ] {
        let (server, collector) = leader(draft, first, 10).await;
        let mut job = CollectionJob::new(HOUR);
        _ = collector.poll(&mut job).await;
        collector.give_up(&mut job).await.unwrap();
        assert!(!job.may_stand() && !request_lines(&server).iter().any(|line| line.starts_with("DELETE")));
    }
}

/// DAP has no DELETE on the condition that the job still waits.
#[tokio::test]
async fn giving_up_leaves_a_job_that_another_leader_finishes_just_after_the_last_look() {
    let (server, collector) =
        leader(Draft::V09, vec![reply(201, ""), reply(202, ""), reply(202, "")], 10).await;
    let mut job = CollectionJob::new(HOUR);
    collector.poll(&mut job).await.unwrap();
    assert!(collector.give_up(&mut job).await.is_err() && job.may_stand(), "it says that the job stands");
    assert!(
        !request_lines(&server).iter().any(|line| line.starts_with("DELETE")),
        "the finished job is deleted"
    );
}

#[tokio::test]
async fn giving_up_leaves_a_job_of_a_task_that_has_moved_to_another_leader() {
    let replies =
        vec![reply(201, ""), waiting(202, "splitsum-stage", "filling"), reply(202, ""), reply(202, "")];
    let (server, collector) = leader(Draft::V09, replies, 10).await;
    let mut job = CollectionJob::new(HOUR);
    for _ in 0..2 {
        collector.poll(&mut job).await.unwrap();
    }
    assert!(collector.give_up(&mut job).await.is_err() && job.may_stand());
    assert!(!request_lines(&server).iter().any(|line| line.starts_with("DELETE")));
}

#[tokio::test]
async fn a_bare_404_for_a_job_that_was_just_taken_is_told_from_an_outage() {
    use splitsum_client::follow::Answer;
    let (_server, collector) =
        leader(Draft::V09, vec![reply(201, ""), reply(404, ""), reply(404, "")], 10).await;
    let mut job = CollectionJob::new(HOUR);
    assert!(matches!(Answer::of(collector.poll(&mut job).await, &job), Ok(Answer::Denied)));
    assert!(matches!(Answer::of(collector.poll(&mut job).await, &job), Ok(Answer::Outage(_))));
}

#[tokio::test]
async fn a_job_for_a_running_interval_is_not_made_again_at_a_leader_that_the_task_has_moved_to() {
    let replies = vec![reply(201, ""), waiting(202, "splitsum-stage", "open"), reply(404, "")];
    let (server, collector) = leader(Draft::V09, replies, 10).await;
    let mut job =
        CollectionJob::new(Interval::of(collector.task().bucket_of(splitsum_client::now().plus(600))));
    server.seen.lock().unwrap().key_headers.insert(transport::receipt::PROMISE_HEADER, 1.into());
    collector.poll(&mut job).await.unwrap();
    server.seen.lock().unwrap().key_headers.clear();
    collector.poll(&mut job).await.unwrap_err();
    let third = collector.poll(&mut job).await;
    assert!(matches!(third, Ok(Progress::Waiting { .. })) && request_lines(&server).len() == 3, "{third:?}");
}

#[tokio::test]
async fn only_a_splitsum_leader_is_asked_for_an_interval_that_is_still_running() {
    let (server, collector) = leader(Draft::V09, vec![reply(201, ""), reply(202, "")], 10).await;
    let running = Interval::of(collector.task().bucket_of(splitsum_client::now().plus(600)));
    let mut job = CollectionJob::new(running);
    assert!(matches!(collector.poll(&mut job).await, Ok(Progress::Waiting { .. })));
    assert!(!job.may_stand() && request_lines(&server).is_empty());
    server.seen.lock().unwrap().key_headers.insert(transport::receipt::PROMISE_HEADER, 1.into());
    collector.poll(&mut job).await.unwrap();
    assert!(job.may_stand());
}

#[test]
fn a_credential_that_is_one_string_is_not_quoted() {
    let credential = CollectorCredential::generate();
    let quoted = serde_json::to_vec(&serde_json::to_string(&credential).unwrap()).unwrap();
    let token = str::from_utf8(credential.token().expose()).unwrap();
    assert!(!CollectorCredential::from_json(&quoted).unwrap_err().to_string().contains(token));
    assert!(!splitsum_client::task_from_json(&quoted).unwrap_err().to_string().contains(token));
}

#[test]
fn a_credential_survives_its_file_and_prints_no_secret() {
    let credential = CollectorCredential::generate();
    let mut json = serde_json::to_value(&credential).unwrap();
    let read: CollectorCredential = serde_json::from_value(json.clone()).unwrap();
    assert_eq!(read.token().expose(), json["token"].as_str().unwrap().as_bytes());
    let key = crypto::hpke::PrivateKey::new(dap::KeyKind::X25519, read.private_key()).unwrap();
    assert_eq!(key.config(read.hpke_config().id), credential.hpke_config());
    assert!(!format!("{read:?}").contains(json["token"].as_str().unwrap()));

    json["public_key"] = "AAAA".into();
    assert!(serde_json::from_value::<CollectorCredential>(json).is_err());
}
