use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use dap::Reason;
use lab::fleet::{Fleet, Mode, Observer, Plan, Seen, TryKind};

use crate::{Clusters, PATIENCE, SPLITSUM};

/// 100,000 reports over both of Larkspur's tasks, with every kind of forgery and with replays.
async fn hostile_traffic_gives_exact_totals(tasks: [&str; 2]) {
    let clusters = Clusters::up().await;
    let plan = Plan { invalid_share: 0.03, repeat_share: 0.02, ..clusters.plan(&tasks, 50_000, 20_000.0) };
    let summary = Fleet::run(plan).await.unwrap();
    assert_eq!(summary.sent, 100_000);
    for name in tasks {
        let (task, bucket) = clusters.task(name);
        let truth = summary.truth(&task, bucket);
        let reasons: Vec<_> = truth.invalid.keys().copied().collect();
        assert_eq!(reasons, [Reason::HpkeDecryptError, Reason::VdafVerifyError, Reason::InvalidMessage]);
        assert!(truth.repeated > 0);
        clusters.assert_exact(name, &summary).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn hostile_traffic_gives_exact_totals_under_dap_18() {
    hostile_traffic_gives_exact_totals(["page-load", "errors"]).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes ten seconds or more on two cores"]
async fn hostile_traffic_gives_exact_totals_under_dap_09() {
    hostile_traffic_gives_exact_totals(["page-load-09", "errors-09"]).await;
}

#[tokio::test]
#[ignore = "takes ten seconds or more on two cores"]
async fn uploads_as_from_a_relay_add_up_exactly_under_both_drafts() {
    let clusters = Clusters::up().await;
    let names = ["page-load", "errors-09"];
    let plan =
        Plan { mode: Mode::Ohttp, connections: 8, workers: 2, ..clusters.plan(&names, 10_400, 10_000.0) };
    let summary = Fleet::run(Plan { invalid_share: 0.01, repeat_share: 0.01, ..plan }).await.unwrap();
    for name in names {
        let (task, bucket) = clusters.task(name);
        summary.truth(&task, bucket).check(&clusters.collect(name).await).unwrap();
    }
}

/// Counts what it sees: fresh reports, their outcomes, and first tries.
#[derive(Default)]
struct Tally(Mutex<[u64; 3]>);

impl Observer for Tally {
    fn see(&self, seen: Seen) {
        let [reports, outcomes, first_tries] = &mut *self.0.lock().unwrap();
        match seen {
            Seen::Report { .. } => *reports += 1,
            Seen::Outcome { .. } => *outcomes += 1,
            Seen::Request(request) => *first_tries += u64::from(request.kind == TryKind::First),
        }
    }
}

#[tokio::test]
#[ignore = "takes several seconds on two cores"]
async fn a_fleet_in_several_processes_is_steered_and_counted_as_one() {
    let clusters = Clusters::up().await;
    let tally = Arc::new(Tally::default());
    let plan = Plan {
        installs: None,
        processes: Some(3),
        binary: Some(SPLITSUM.into()),
        invalid_share: 0.02,
        repeat_share: 0.02,
        observer: Some(tally.clone()),
        ..clusters.plan(&["page-load"], 0, 10.0)
    };
    let (fleet, children) = Fleet::start_after(plan, std::future::ready).await.unwrap();
    assert_eq!(children.len(), 3);
    fleet.set_rate(8000.0);
    let has_enough = async {
        while fleet.progress().accepted < 12_000 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(PATIENCE, has_enough).await.unwrap();
    fleet.stop();
    let summary = fleet.finish().await.unwrap();
    assert_eq!(*tally.0.lock().unwrap(), [summary.sent; 3]);
    assert!(summary.latency.p50_ms > 0.0);
    clusters.assert_exact("page-load", &summary).await;
}
