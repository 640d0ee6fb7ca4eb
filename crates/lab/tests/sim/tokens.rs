//! Tokens that have been replaced.

use dap::JobId;
use http::StatusCode;
use state::{
    NodeId,
    control::{Bearer, RotateToken, RotateTokenUnlessOvertaken},
};
use tokio::time::sleep;

use crate::harness::*;

async fn rotate(sim: &Sim, task: &TaskInfo, token: &str, overlap_secs: u64) {
    let (token, now) = (aggregator::token_hash(token.as_bytes()), sim.leader.time());
    sim.leader
        .order(&RotateToken { bearer: Bearer::Task(task.key), token, now, overlap_secs })
        .await
        .unwrap();
    sleep(secs(3)).await;
}

/// What a collector gets that shows the task's first token.
async fn first_token_gets(sim: &Sim, task: &TaskInfo) -> StatusCode {
    let request = task.collect_request(JobId([1; 16]), sim.past(task).1);
    sim.leader.serve(sim.leader.any_id(), request).await.unwrap().status()
}

#[test]
fn rotating_again_shortens_the_overlap() {
    for overlap_secs in [0, 2] {
        each_draft(async |sim, task| {
            rotate(sim, task, "new", DAY_SECS).await;
            assert!(first_token_gets(sim, task).await.is_success());
            rotate(sim, task, "new", overlap_secs).await;
            assert_eq!(first_token_gets(sim, task).await, StatusCode::UNAUTHORIZED);
        });
    }
}

#[test]
fn rotating_back_keeps_the_first_token_and_ends_the_second() {
    each_draft(async |sim, task| {
        rotate(sim, task, "new", 60).await;
        rotate(sim, task, COLLECTOR_TOKEN, 0).await;
        assert_eq!(sim.leader.metadata().tokens(Bearer::Task(task.key)).len(), 1);
        sleep(secs(180)).await;
        assert!(first_token_gets(sim, task).await.is_success());
    });
}

#[test]
fn a_token_whose_overlap_ended_in_an_outage_does_not_work_afterwards() {
    each_draft(async |sim, task| {
        rotate(sim, task, "new", 240).await;
        sim.leader.ids().into_iter().for_each(|id| sim.leader.crash(id));
        sleep(secs(600)).await;
        sim.heal();
        until("the nodes are ready", async || sim.leader.is_ready()).await;
        assert_eq!(first_token_gets(sim, task).await, StatusCode::SERVICE_UNAVAILABLE);
        until("it is refused", async || first_token_gets(sim, task).await == StatusCode::UNAUTHORIZED).await;
    });
}

#[test]
fn a_rotation_during_a_step_of_the_clocks_ends_no_other_overlap() {
    each_draft(async |sim, task| {
        rotate(sim, task, "new", DAY_SECS).await;
        let (token, now) = (aggregator::token_hash(b"new"), sim.leader.time().plus(365 * DAY_SECS));
        sim.leader.order(&RotateToken { bearer: Bearer::Admin, token, now, overlap_secs: 0 }).await.unwrap();
        sleep(secs(3)).await;
        assert!(first_token_gets(sim, task).await.is_success());
    });
}

#[test]
fn a_rotation_that_arrives_after_a_later_one_is_refused_and_the_later_one_can_be_repeated() {
    each_draft(async |sim, task| {
        let (bearer, now, seen) = (Bearer::Task(task.key), sim.leader.time(), sim.leader.metadata().version);
        let [late, second] = ["late", "second"].map(|token| {
            let token = aggregator::token_hash(token.as_bytes());
            RotateTokenUnlessOvertaken {
                rotation: RotateToken { bearer, token, now, overlap_secs: 60 },
                seen,
            }
        });
        assert!(sim.leader.order(&second).await.is_ok());
        assert!(sim.leader.order(&late).await.is_err());
        assert!(sim.leader.order(&second).await.is_ok());
        assert_eq!(sim.leader.metadata().tokens(bearer).last(), Some(&second.rotation.token));
    });
}

#[test]
fn one_clock_that_is_ahead_with_one_voter_down_ends_no_overlap() {
    each_draft(async |sim, task| {
        rotate(sim, task, "new", DAY_SECS).await;
        sim.leader.crash(NodeId(3));
        sim.leader.host(NodeId(2), |host| host.clock_error_secs = 30 * DAY_SECS as i64);
        sleep(secs(20)).await;
        for id in [NodeId(1), NodeId(2)] {
            let request = task.collect_request(JobId([1; 16]), sim.past(task).1);
            assert!(sim.leader.serve(id, request).await.unwrap().status().is_success());
        }
    });
}

#[test]
fn an_overlap_that_begins_in_a_step_of_the_clocks_is_neither_shorter_nor_longer() {
    for days in [-9, 9] {
        each_draft(async |sim, task| {
            sim.set_clocks(&sim.leader, days * DAY_SECS as i64);
            sleep(secs(10)).await;
            let (bearer, token) = (Bearer::Task(task.key), aggregator::token_hash(b"new"));
            let rotation = sim.leader.nodes()[0].date_rotation(bearer, token, 300).unwrap();
            sim.leader.order(&rotation).await.unwrap();
            sleep(secs(60)).await;
            sim.set_clocks(&sim.leader, 0);
            sleep(secs(220)).await;
            assert!(first_token_gets(sim, task).await.is_success());
            sleep(secs(40)).await;
            assert_eq!(first_token_gets(sim, task).await, StatusCode::UNAUTHORIZED);
        });
    }
}
