//! The fleet against a scripted server. Its totals are checked on running clusters, in the root package.

#[path = "../../../client/tests/api/stand_in.rs"]
mod stand_in;

use std::collections::{BTreeMap, BTreeSet};

use crypto::Forgery;
use dap::{Bucket, Draft, Time};

use self::stand_in::{StandIn, dead_url, reply};
use super::*;

fn plan(server: &StandIn, drafts: &[Draft], installs: u64) -> Plan {
    let operator = Operator { urls: vec![server.url.clone()], ca_pem: None };
    Plan {
        rate: 20_000.0,
        installs: Some(installs),
        when: When::At(Time(0)),
        connections: 8,
        bulk_size: 16,
        workers: 2,
        ..Plan::new(operator.clone(), operator, drafts.iter().map(|&draft| server.task(draft)))
    }
}

/// How often each report reached the server. Bytes that differ would count as two reports.
fn arrivals(server: &StandIn) -> BTreeMap<Vec<u8>, u64> {
    let task = server.task(Draft::V18);
    let mut arrivals = BTreeMap::new();
    for body in server.bodies() {
        for report in dap::Report::decode_all(&task, &body).unwrap() {
            *arrivals.entry(report.bytes.to_vec()).or_default() += 1;
        }
    }
    arrivals
}

#[derive(Default)]
struct Recorder {
    reports: Mutex<BTreeMap<[u8; 8], Value>>,
    acknowledged: Mutex<BTreeSet<[u8; 8]>>,
}

impl Observer for Recorder {
    fn see(&self, seen: Seen) {
        let Seen::Request(request) = seen else { return };
        for Sent { id, value, answer, .. } in request.reports {
            if request.kind == TryKind::First {
                assert!(self.reports.lock().insert(id, value).is_none());
            }
            if answer == Answer::Accepted {
                self.acknowledged.lock().insert(id);
            }
        }
    }
}

#[tokio::test]
async fn in_every_mode_each_report_is_resent_unchanged_until_it_is_accepted() {
    for mode in [Mode::Pooled, Mode::Http2, Mode::NewConnection, Mode::Bulk] {
        let server = StandIn::start(|n, _| match n % 7 {
            2 => None,
            5 => reply(503, ""),
            _ => reply(200, ""),
        });
        let server = server.await;
        let recorder = Arc::new(Recorder::default());
        let observer = Some(recorder.clone() as _);
        let plan = Plan { mode, invalid_share: 0.2, observer, ..plan(&server, &[Draft::V18], 200) };
        let summary = Fleet::run(plan).await.unwrap();

        assert_eq!((summary.sent, summary.accepted), (200, 200), "{mode:?}");
        assert!(summary.first_try_acceptance < 1.0);
        assert_eq!(arrivals(&server).len(), 200);
        assert_eq!(arrivals(&server).values().sum::<u64>(), 200 + summary.resent);

        let reports = recorder.reports.lock();
        assert!(reports.keys().eq(recorder.acknowledged.lock().iter()));
        let in_bucket = |i| reports.values().filter(|it| **it == Value::Valid(vec![(i, 1)])).count();
        let truth = summary.truth(&server.task(Draft::V18), Bucket(0));
        assert_eq!(truth.totals, [0, 1, 2, 3].map(|i| in_bucket(i) as i128));
        assert!(truth.valid < 200 && truth.valid + truth.invalid.values().sum::<u64>() == 200);
    }
}

#[tokio::test]
async fn a_repeat_is_sent_twice_and_counted_once() {
    let server = StandIn::start(|_, _| reply(200, "")).await;
    let summary = Fleet::run(Plan { repeat_share: 1.0, ..plan(&server, &[Draft::V18], 50) }).await.unwrap();
    assert_eq!(arrivals(&server).into_values().collect::<Vec<_>>(), [2; 50]);
    let truth = summary.truth(&server.task(Draft::V18), Bucket(0));
    assert_eq!((truth.valid, truth.repeated, truth.totals.iter().sum()), (50, 50, 50));
}

#[tokio::test]
async fn late_reports_are_spread_over_six_days_and_each_counts_in_the_bucket_that_it_names() {
    let server = StandIn::start(|_, _| reply(200, "")).await;
    let task = server.task(Draft::V18);
    let began = client::now();
    let plan = Plan { late_share: 0.5, invalid_share: 0.1, ..plan(&server, &[Draft::V18], 2000) };
    let summary = Fleet::run(plan).await.unwrap();

    let mut on_the_wire = BTreeMap::<Time, u64>::new();
    for body in server.bodies() {
        for report in dap::Report::decode_all(&task, &body).unwrap() {
            *on_the_wire.entry(report.metadata.time).or_default() += 1;
        }
    }
    let sent = |truth: &BucketTruth| (truth.start, truth.valid + truth.invalid.values().sum::<u64>());
    assert_eq!(on_the_wire, summary.tasks[0].buckets.iter().map(sent).collect());

    assert!((800..1200).contains(&on_the_wire.remove(&Time(0)).unwrap()));
    let mut by_age_in_days = [0; 6];
    for (start, count) in on_the_wire {
        let end = start.plus(task.time_precision_secs);
        assert!(end <= client::now());
        by_age_in_days[(began.0.saturating_sub(end.0) / 86_400) as usize] += count;
    }
    assert!(by_age_in_days.iter().all(|count| (80..260).contains(count)), "{by_age_in_days:?}");
}

#[tokio::test]
async fn a_foreign_helper_is_sent_every_forgery_but_false_joint_randomness() {
    for foreign_helper in [false, true] {
        let server = StandIn::start(|_, _| reply(200, "")).await;
        let mut plan = Plan { invalid_share: 1.0, foreign_helper, ..plan(&server, &[Draft::V09], 200) };
        plan.targets[0].task.vdaf = dap::Vdaf::SumVec { length: 2, max: 3, chunk_length: 2 };
        let reports = make::make_reports(&Shared::new(plan).await.unwrap(), 0, 200).unwrap();
        for forgery in Forgery::ALL {
            let was_sent = reports.iter().any(|it| it.content == Content::Forged(forgery));
            assert_eq!(was_sent, !foreign_helper || forgery != Forgery::FalseJointRandomness, "{forgery:?}");
        }
    }
}

#[tokio::test]
async fn an_install_sends_all_its_reports_on_one_new_connection() {
    let server = StandIn::start(|_, _| reply(200, "")).await;
    let summary =
        Fleet::run(Plan { mode: Mode::NewConnection, ..plan(&server, &[Draft::V09, Draft::V18], 40) })
            .await
            .unwrap();
    assert_eq!(summary.accepted, 80);
    let seen = server.seen.lock().unwrap();
    assert!((40..=40 + usize::from(seen.key_fetches)).contains(&seen.connections));
}

#[tokio::test]
async fn a_dead_node_loses_no_report() {
    let server = StandIn::start(|_, _| reply(200, "")).await;
    let (dead, _socket) = dead_url();
    let mut plan = plan(&server, &[Draft::V09], 100);
    plan.leader.urls.insert(0, dead);
    let summary = Fleet::run(plan).await.unwrap();
    assert_eq!(summary.accepted, 100);
    assert!(summary.nodes[0].first_tries > 0 && summary.nodes[0].first_try_acceptance == 0.0);
}

#[tokio::test]
async fn refused_and_unknown_uploads_stay_out_of_the_totals() {
    let refusal = dap::Problem::new(Draft::V09, dap::ProblemType::ReportRejected, "scripted");
    let replies = [reply(200, ""), reply(400, serde_json::to_vec(&refusal).unwrap()), reply(503, "")];
    let server = StandIn::start(move |n, _| replies[n % 3].clone()).await;
    let summary =
        Fleet::run(Plan { patience: Duration::ZERO, ..plan(&server, &[Draft::V09], 30) }).await.unwrap();
    let truth = summary.truth(&server.task(Draft::V09), Bucket(0));
    assert_eq!((truth.valid, truth.refused, truth.unknown, truth.totals.iter().sum()), (10, 10, 10, 10));
}

#[tokio::test]
async fn latency_counts_from_the_schedule_so_a_slow_server_cannot_hide_its_queue() {
    let server = StandIn::start(|_, _| {
        std::thread::sleep(Duration::from_millis(10));
        reply(200, "")
    });
    let plan = Plan { connections: 1, workers: 1, ..plan(&server.await, &[Draft::V18], 20) };
    assert!(Fleet::run(plan).await.unwrap().latency.max_ms > 190.0);
}

#[tokio::test]
async fn waiting_for_a_connection_does_not_use_up_the_time_for_a_reply() {
    let server = StandIn::start(|_, _| {
        std::thread::sleep(Duration::from_millis(30));
        reply(200, "")
    });
    let server = server.await;
    let timeout = Duration::from_millis(1000);
    let plan = Plan { connections: 1, workers: 1, timeout, ..plan(&server, &[Draft::V18], 50) };
    assert!(Fleet::run(plan).await.unwrap().resent > 0, "the queue must outlast the limit");
    assert_eq!(arrivals(&server).into_values().collect::<Vec<_>>(), [1; 50]);
}

#[test]
fn the_check_fails_on_a_wrong_count_a_wrong_total_or_an_unknown_outcome() {
    let truth = BucketTruth { valid: 3, totals: vec![1, 2], ..BucketTruth::default() };
    let batch = |count, totals: [i128; 2]| client::Batch {
        incomplete: false,
        count,
        span: dap::Interval::of(Bucket(0)),
        totals: totals.into(),
    };
    assert!(truth.check(&batch(3, [1, 2])).is_ok());
    assert!(truth.check(&batch(4, [1, 2])).is_err());
    assert!(truth.check(&batch(3, [2, 1])).is_err());
    let with = |of_each| BucketTruth {
        noise: Some(crate::noise::Noise { stddev: 4.0, reach: 80, of_each }),
        ..truth.clone()
    };
    let (noisy, ping) = (with(vec![]), with(vec![(1.0, 20), (4.0, 80)]));
    assert!(ping.check(&batch(3, [21, 82])).is_ok() && ping.check(&batch(3, [22, 2])).is_err());
    assert!(noisy.check(&batch(3, [-79, 82])).is_ok());
    assert!(noisy.check(&batch(3, [1, 83])).is_err() && noisy.check(&batch(4, [1, 2])).is_err());
    assert!(BucketTruth { unknown: 1, ..truth }.check(&batch(3, [1, 2])).is_err());
}
