//! An outbox whose date is refused, and which asks the Leader whether the report has counted.

use std::{collections::BTreeSet, path::Path, time::Duration};

use ::http::{Request, header::CONTENT_TYPE};
use bytes::Bytes;
use dap::{Draft, ProblemType, Report, ReportId, Task, Time};
use splitsum_client::{
    Outbox,
    outbox::{Flush, Item},
};
use transport::{probe::Uncounted, receipt::Receipt};

use crate::{
    outbox::{SLOW_PAGE, at_a_splitsum_leader, client_of_splitsum, end_pause, flush, next_second, task},
    problem,
    stand_in::{Scripted, StandIn, reply},
};

async fn leader(script: impl Fn(usize, &Request<Bytes>) -> Scripted + Send + Sync + 'static) -> StandIn {
    let server = StandIn::start(script).await;
    server.seen.lock().unwrap().is_asked_of_refusals = true;
    server
}

fn closed() -> Scripted {
    problem(Draft::V09, ProblemType::ReportRejected)
}

/// Says that no report has counted, if the request asks that.
fn none_has_counted(request: &Request<Bytes>) -> Scripted {
    let asked = Uncounted::in_query(request.uri().query()?)?;
    with_receipt(asked.probe.receipt(), vec![1; asked.ids.len()])
}

fn accepted(request: &Request<Bytes>) -> Scripted {
    with_receipt(Receipt::of(request.body()), Vec::new())
}

fn with_receipt(receipt: Receipt, body: Vec<u8>) -> Scripted {
    let mut reply = reply(200, body)?;
    reply.headers_mut().insert(CONTENT_TYPE, receipt.content_type());
    Some(reply)
}

/// An outbox with one value, to which a flush gave its date long ago.
fn after_a_long_absence(
    folder: &Path,
    server: &StandIn,
    task: Task,
    patience: Duration,
) -> (Outbox, ReportId) {
    let path = folder.join(format!("{}/queue", task.id));
    let outbox = Outbox::open(folder, client_of_splitsum(server, task).with_patience(patience)).unwrap();
    let item = Item::new(outbox.client().task(), SLOW_PAGE, Some(Time(1_000_000))).unwrap();
    let line = item.line();
    std::fs::write(path, [&line[..line.len() - 1], br#","auto":true}"#].concat()).unwrap();
    (outbox, item.id)
}

/// The IDs and dates that have left the device.
fn sent(server: &StandIn, task: &Task) -> BTreeSet<(ReportId, Time)> {
    let bodies = server.bodies();
    let reports = bodies
        .iter()
        .filter(|body| !body.is_empty())
        .flat_map(|body| Report::decode_all(task, body).unwrap());
    reports.map(|report| (report.metadata.id, report.metadata.time)).collect()
}

#[tokio::test]
async fn a_leader_that_lies_gets_a_value_under_two_dates_at_most_and_under_one_id() {
    let server = leader(|_, request| none_has_counted(request).or_else(closed)).await;
    let folder = tempfile::tempdir().unwrap();
    let (outbox, id) = after_a_long_absence(folder.path(), &server, task(&server), Duration::ZERO);
    for _ in 0..3 {
        flush(&outbox).await;
        end_pause(folder.path(), &server);
        next_second().await;
    }
    assert_eq!(Vec::from_iter(sent(&server, &task(&server)).iter().map(|it| it.0)), [id, id]);
    assert_eq!(outbox.queued().unwrap(), []);
}

#[tokio::test]
async fn no_other_value_leaves_under_a_refused_date_while_the_leader_cannot_yet_tell() {
    // If the refusal comes within a round, one more value goes alone, since this Leader clears that date again.
    for (taken, leaving) in [(0, 1), (1, 3)] {
        let script = move |n, request: &Request<Bytes>| match request.body().is_empty() {
            true => reply(503, ""),
            false if n < taken => accepted(request),
            false => closed(),
        };
        let (server, folder) = (leader(script).await, tempfile::tempdir().unwrap());
        let outbox = at_a_splitsum_leader(folder.path(), &server);
        assert!(matches!(flush(&outbox).await.0, Flush::Paused { .. }));
        assert_eq!(sent(&server, outbox.client().task()).len(), leaving);
        assert_eq!(outbox.queued().unwrap().len(), 5 - taken);
    }
}

#[tokio::test]
async fn a_question_that_fails_after_a_long_absence_is_asked_again_in_that_flush_or_the_next() {
    for failure in [None, reply(503, ""), reply(200, "<h1>Sign in</h1>")] {
        for (patience, flushes) in [(Duration::from_secs(60), 1), (Duration::ZERO, 2)] {
            let failure = failure.clone();
            let script = move |n, request: &Request<Bytes>| match n {
                1 => failure.clone(),
                // A report's date follows its ID.
                _ if request.body().get(16..24) == Some(&1_000_000_u64.to_be_bytes()) => closed(),
                _ => none_has_counted(request).or_else(|| accepted(request)),
            };
            let (server, folder) = (leader(script).await, tempfile::tempdir().unwrap());
            let (outbox, id) = after_a_long_absence(folder.path(), &server, task(&server), patience);
            for _ in 1..flushes {
                assert_eq!(flush(&outbox).await.1, []);
                end_pause(folder.path(), &server);
            }
            assert_eq!(flush(&outbox).await, (Flush::Done, vec![(id, true)]));
        }
    }
}
