use dap::Reason;
use lab::fleet::{Fleet, Mode, Plan};

use crate::Clusters;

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
