//! Known issues with other software, each as a test that is expected to fail. Other tests bound what each one costs.

use dap::{Reason, job::Answer};
use state::{NodeId, lane::CreateJob};
use tokio::time::sleep;

use super::{each_foreign_draft, tamper};
use crate::harness::*;

#[test]
#[should_panic = "the bucket is withheld"]
fn a_crafted_report_spares_its_bucket_at_other_software() {
    each_foreign_draft(
        |_| (),
        async |sim, task| {
            let (time, batch) = sim.past(task);
            sim.store(task, time, 3).await;
            sim.drain(task).await;
            // As with false joint randomness, the Helper counts a report whose last message the Leader cannot confirm.
            tamper(sim, |answers| answers[0].1 = Answer::Continue(b"another seed"));
            sim.upload(NodeId(1), &sim.reports(task, time, 1)).await;
            sim.settle_as_advised(task).await;
            assert!(sim.collect(task, batch).await.is_ok(), "the bucket is withheld");
        },
    );
}

#[test]
#[should_panic = "the reports are rejected"]
fn reports_outlast_a_fall_of_other_software_s_clock_during_their_job() {
    each_foreign_draft(
        |_| (),
        async |sim, task| {
            let creation = sim.leader.hold_next::<CreateJob>(Leg::Reply);
            sim.upload(NodeId(1), &sim.reports(task, sim.leader.time(), 2)).await;
            creation.caught().await;
            crate::too_early::set_helpers_clocks(sim, -600).await;
            drop(creation);
            until("they are called too early", async || crate::too_early::retries(sim) == 1).await;
            _ = sim.wire.always(|| Act::RejectAs(Reason::ReportReplayed));
            crate::too_early::set_helpers_clocks(sim, 0).await;
            sim.drain(task).await;
            assert_eq!(sim.counts(&sim.leader, task).await.aggregated, 2, "the reports are rejected");
        },
    );
}

#[test]
#[should_panic = "the report is given up"]
fn a_valid_report_outlasts_minutes_in_which_only_it_is_refused() {
    each_foreign_draft(
        |_| (),
        async |sim, task| {
            let (time, _) = sim.past(task);
            let valid = sim.reports(task, time, 1);
            sim.wire.poison.lock().insert(valid[0].id);
            sim.deliver(&valid).await;
            for _ in 0..30 {
                sleep(secs(10)).await;
                sim.store(task, time, 1).await;
            }
            sim.wire.poison.lock().clear();
            sim.drain(task).await;
            assert_eq!(sim.counts(&sim.leader, task).await.aggregated, 31, "the report is given up");
        },
    );
}

#[test]
#[should_panic = "the batch waits"]
fn a_report_that_is_always_refused_spares_its_batch_though_no_other_job_follows() {
    each_foreign_draft(
        |_| (),
        async |sim, task| {
            let (time, _) = sim.past(task);
            sim.store(task, time, 3).await;
            sim.drain(task).await;
            let refused = sim.reports(task, time, 1);
            sim.wire.poison.lock().insert(refused[0].id);
            sim.deliver(&refused).await;
            sleep(secs(900)).await;
            assert!(sim.advises_settling());
            assert_eq!(sim.counts(&sim.leader, task).await.pending, 0, "the batch waits");
        },
    );
}
