//! What the Leader hears of its Helper while it has no job to send.

use std::sync::Arc;

use aggregator::AlarmKind;
use dap::Problem;
use http::StatusCode;
use state::control::{AskForEnd, EndTask, NoteHelperEnd, ReadMetadata};
use tokio::time::sleep;

use crate::harness::*;

/// Ends the task at the Helper, with its usual notice, and checks that the Leader has heard by then.
async fn hears_of_the_end(sim: &Sim, task: &Arc<TaskInfo>, meanwhile: impl AsyncFnOnce()) {
    let at = sim.helper.time().plus(5);
    sim.helper.order(&EndTask { task: task.key, at }).await.unwrap();
    tokio::join!(meanwhile(), sleep(secs(5)));
    assert_eq!(sim.leader.metadata().tasks[&task.key].helper_ends_at, Some(at));
}

#[test]
fn the_helpers_end_is_heard_after_a_poll_was_refused() {
    each_draft(async |sim, task| {
        *sim.wire.status_of_keys.lock() = Some(StatusCode::TOO_MANY_REQUESTS);
        sleep(secs(2)).await;
        *sim.wire.status_of_keys.lock() = None;
        hears_of_the_end(sim, task, async || ()).await;
    });
}

#[test]
fn the_helpers_end_is_heard_after_a_test_was_refused() {
    for problem in [Problem::plain(403, "no"), super::invalid_message()] {
        each_draft(async |sim, task| {
            let problem = problem.clone();
            sim.wire.proxy(move |_| Act::Refuse(problem.clone()));
            let heal = async || {
                sleep(secs(3)).await;
                sim.wire.heal();
            };
            hears_of_the_end(sim, task, heal).await;
        });
    }
}

#[test]
fn the_helpers_end_is_heard_through_a_proxy_that_strips_its_digest() {
    each_draft(async |sim, task| {
        *sim.wire.strips.lock() = Some(aggregator::wire::test_job::SPANS_HEADER);
        sleep(secs(100)).await;
        hears_of_the_end(sim, task, async || ()).await;
    });
}

#[test]
fn a_helper_that_is_down_raises_an_alarm_though_no_report_waits() {
    each_draft(async |sim, _| {
        *sim.wire.status_of_keys.lock() = Some(StatusCode::BAD_GATEWAY);
        sleep(secs(5)).await;
        assert!(!sim.leader.has_alarm(AlarmKind::HelperUnavailable));
        sleep(secs(10)).await;
        assert!(sim.leader.has_alarm(AlarmKind::HelperUnavailable));
        *sim.wire.status_of_keys.lock() = None;
        sleep(secs(2)).await;
        assert!(!sim.leader.has_alarm(AlarmKind::HelperUnavailable));
    });
}

#[test]
fn the_helpers_end_is_heard_through_a_proxy_that_strips_any_or_all_of_its_headers() {
    for prefix in ["splitsum", "splitsum-end", "splitsum-test"] {
        each_draft(async |sim, task| {
            *sim.wire.strips.lock() = Some(prefix);
            sleep(secs(100)).await;
            hears_of_the_end(sim, task, async || ()).await;
        });
    }
}

#[test]
fn a_helpers_clock_raises_its_alarm_though_it_holds_back_every_job() {
    each_draft(async |sim, task| {
        for id in sim.leader.ids() {
            sim.upload(id, &sim.reports(task, sim.past(task).0, 1)).await;
        }
        sim.drain(task).await;
        sim.set_clocks(&sim.helper, -3 * 3600);
        sleep(secs(900)).await;
        sim.store(task, sim.leader.time(), 1).await;
        sleep(secs(20)).await;
        assert!(sim.leader.has_alarm(AlarmKind::ReportsRetried));
        assert!(sim.leader.has_alarm(AlarmKind::HelperClock), "no alarm names the clock");
    });
}

#[test]
fn a_node_without_control_takes_uploads_until_it_has_agreed_to_an_end() {
    each_draft(async |sim, task| {
        let node = sim.leader.leader_of(sim.leader.lanes()[0]);
        let _news = sim.leader.hold::<ReadMetadata>(Leg::Request, None);
        let _record = sim.leader.hold::<NoteHelperEnd>(Leg::Request, None);
        sim.helper.order(&AskForEnd(EndTask { task: task.key, at: sim.helper.time() })).await.unwrap();
        sleep(secs(10)).await;
        assert_eq!(sim.upload(node, &sim.reports(task, sim.leader.time(), 1)).await, [Upload::Stored]);
    });
}
