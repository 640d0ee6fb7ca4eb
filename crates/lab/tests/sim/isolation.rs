//! What one partner cannot take from the others.

use std::sync::Arc;

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use bytes::Bytes;
use dap::Draft;
use futures::FutureExt;
use http_body_util::StreamBody;
use state::{
    NodeId,
    control::Limits,
    lane::{Move, MoveMembers},
};
use tokio::time::sleep;

use crate::harness::*;

async fn task_of(sim: &Sim, partner: &str, limits: Limits) -> Arc<TaskInfo> {
    let partner = sim.agree(partner, limits).await;
    sim.launch(&partner, sim.launch_of(&partner, "task", &TaskSpec::new(Draft::V18))).await
}

/// Node 4 is a spare, and holds no lane.
#[test]
fn a_partner_whose_backlog_fills_its_share_of_most_disks_is_deferred_alone_until_that_drains() {
    scenario(Setup { nodes: [4, 3], ..Setup::new([]) }, async |sim| {
        let (stuck, other) = (task_of(sim, "a", LIMITS).await, task_of(sim, "b", LIMITS).await);
        let (time, batch) = sim.past(&stuck);
        sim.wire.script(|_| Act::Lose);
        sim.store(&stuck, time, 100).await;
        sim.store(&other, time, 2).await;
        let room = 20 * dap::Shape::of_task(&stuck.dap).unwrap().report_bytes() as u64;
        let all_answer = async |task, answer: Upload| {
            sleep(secs(3)).await;
            for id in sim.leader.ids() {
                assert_eq!(sim.upload(id, &sim.reports(task, time, 1)).await[0], answer, "at {id:?}");
            }
        };
        sim.leader.host(NodeId(1), |host| host.room_bytes = Some(room));
        all_answer(&stuck, Upload::Stored).await;
        sim.leader.host(NodeId(2), |host| host.room_bytes = Some(room));
        all_answer(&stuck, Upload::Unknown).await;
        all_answer(&other, Upload::Stored).await;
        let mut waiting = 0;
        for node in sim.leader.nodes() {
            waiting += node.backlog_by_partner().await.get("a").unwrap_or(&0);
        }
        assert!((5 * room..6 * room).contains(&waiting), "{waiting}");
        sim.wire.heal();
        sim.drain(&stuck).await;
        all_answer(&stuck, Upload::Stored).await;
        assert_eq!(sim.collect(&stuck, batch).await.unwrap().count, 108);
        sim.finish().await;
    });
}

#[test]
fn a_backlog_is_deferred_while_the_room_would_still_hold_a_copy_of_it() {
    scenario(Setup::new([]), async |sim| {
        let (stuck, other) = (task_of(sim, "a", LIMITS).await, task_of(sim, "b", LIMITS).await);
        let time = sim.past(&stuck).0;
        sim.wire.script(|_| Act::Lose);
        let bytes = 100 * sim.store(&stuck, time, 100).await[0].bytes.len() as u64;
        for (room, answer) in [(4 * bytes, Upload::Stored), (2 * bytes, Upload::Unknown)] {
            sim.leader
                .ids()
                .into_iter()
                .for_each(|id| sim.leader.host(id, |host| host.room_bytes = Some(room)));
            sleep(secs(3)).await;
            assert_eq!(sim.upload(NodeId(1), &sim.reports(&stuck, time, 1)).await, [answer]);
            assert_eq!(sim.upload(NodeId(1), &sim.reports(&other, time, 1)).await, [Upload::Stored]);
        }
        sim.wire.heal();
        sim.finish().await;
    });
}

#[test]
fn the_finished_reports_that_the_largest_backlog_keeps_defer_no_other_partner() {
    scenario(Setup::new([]), async |sim| {
        let (stuck, other) = (task_of(sim, "a", LIMITS).await, task_of(sim, "b", LIMITS).await);
        let time = sim.past(&stuck).0;
        sim.wire.script(|_| Act::Lose);
        let report_bytes = sim.store(&stuck, time, 100).await[0].bytes.len() as u64;
        sim.store(&other, time, 20).await;
        // Three logs of 40 reports hold nothing that is finished.
        for (in_each_log, answer) in [(40, Upload::Unknown), (100, Upload::Stored)] {
            for id in sim.leader.ids() {
                sim.leader.host(id, |host| {
                    host.room_bytes = Some(10 * report_bytes);
                    host.lane_log_bytes = Some(in_each_log * report_bytes);
                });
            }
            sleep(secs(3)).await;
            assert_eq!(sim.upload(NodeId(1), &sim.reports(&stuck, time, 1)).await, [Upload::Unknown]);
            assert_eq!(sim.upload(NodeId(1), &sim.reports(&other, time, 1)).await, [answer]);
        }
        sim.wire.heal();
        sim.finish().await;
    });
}

#[test]
fn a_backlogs_runs_are_copied_without_waiting_for_each_other_and_newer_ones_stay() {
    copies_at_once(false, 20);
}

#[test]
fn a_disk_that_has_spent_its_reserve_copies_one_run_at_a_time() {
    copies_at_once(true, 1);
}

fn copies_at_once(has_spent_reserve: bool, moves: u64) {
    let mut setup = Setup::new([]);
    // Each upload is a run of its own, and only some of them fit in jobs.
    (setup.settings.job_kb, setup.settings.jobs_memory_mb) = (0, 1);
    scenario(setup, async |sim| {
        let (stuck, other) = (task_of(sim, "a", LIMITS).await, task_of(sim, "b", LIMITS).await);
        let (key, (time, batch), lane) = (stuck.key, sim.past(&stuck), sim.leader.lanes()[0]);
        let node = sim.leader.leader_of(lane);
        sim.leader.host(node, |host| host.has_spent_reserve = has_spent_reserve);
        sim.wire.script(move |sent| if sent.task.key == key { Act::Lose } else { Act::Pass });
        let reports = sim.reports(&stuck, time, 21);
        for report in reports[..20].chunks(1) {
            sim.upload(node, report).await;
        }
        let slow_commit = sim.leader.hold::<Move>(Leg::Request, None);
        sim.upload(node, &sim.reports(&other, time, 100)).await;
        sim.upload(node, &reports[20..]).await;
        slow_commit.caught().await;
        sleep(secs(1)).await;
        assert_eq!(sim.leader.sent::<Move>(), moves);
        drop(slow_commit);
        let backlog: usize = reports.iter().map(|report| report.bytes.len()).sum();
        until("the log shrinks", async || sim.leader.group(lane, |it| it.pinned_bytes()) <= backlog).await;
        sim.wire.heal();
        assert_eq!(sim.collect(&stuck, batch).await.unwrap().count, 21);
        sim.finish().await;
    });
}

#[test]
fn the_halves_of_a_job_are_each_copied_without_the_other_s_reports() {
    let mut setup = Setup::new([]);
    setup.settings.job_kb = 0;
    scenario(setup, async |sim| {
        let (stuck, other) = (task_of(sim, "a", LIMITS).await, task_of(sim, "b", LIMITS).await);
        let (key, (time, batch), lane) = (stuck.key, sim.past(&stuck), sim.leader.lanes()[0]);
        sim.wire.script(move |sent| match sent.reports.len() {
            _ if sent.task.key != key => Act::Pass,
            8 => Act::Refuse(dap::Problem::new(Draft::V18, dap::ProblemType::InvalidMessage, "no")),
            _ => Act::Unreachable,
        });
        let (node, reports) = (sim.leader.leader_of(lane), sim.reports(&stuck, time, 8));
        sim.upload(node, &reports).await;
        sleep(secs(60)).await;
        sim.upload(node, &sim.reports(&other, time, 100)).await;
        let backlog = 8 * reports[0].bytes.len();
        until("the log shrinks", async || sim.leader.group(lane, |it| it.pinned_bytes()) == backlog).await;
        assert_eq!(sim.leader.committed::<MoveMembers>().iter().filter(|(_, is_done)| *is_done).count(), 2);
        sim.wire.heal();
        assert_eq!(sim.collect(&stuck, batch).await.unwrap().count, 8);
        sim.finish().await;
    });
}

/// A log is deleted only up to a checkpoint. A replica whose checkpoints lagged has none among the copies, so it frees the
/// finished log in front of them only if they all move again.
#[test]
#[should_panic(expected = "the old log is still needed")]
fn a_moved_backlog_that_stands_still_at_the_reserve_lets_go_of_the_old_log() {
    const RUNS: usize = 20;
    let mut setup = Setup::new([]);
    (setup.settings.job_kb, setup.settings.jobs_memory_mb) = (0, 1);
    scenario(setup, async |sim| {
        let (stuck, other) = (task_of(sim, "a", LIMITS).await, task_of(sim, "b", LIMITS).await);
        let (key, (time, _), lane) = (stuck.key, sim.past(&stuck), sim.leader.lanes()[0]);
        let node = sim.leader.leader_of(lane);
        sim.wire.script(move |sent| if sent.task.key == key { Act::Lose } else { Act::Pass });
        for report in sim.reports(&stuck, time, RUNS).chunks(1) {
            sim.upload(node, report).await;
        }
        sim.upload(node, &sim.reports(&other, time, 100)).await;
        sleep(secs(60)).await;
        let moves = || sim.leader.group(lane, |it| it.entries::<Move>());
        assert_eq!(moves(), RUNS, "with room, each run is copied once");
        sim.leader.ids().into_iter().for_each(|id| sim.leader.host(id, |host| host.disk_is_full = true));
        sleep(secs(120)).await;
        assert!(moves() >= 2 * RUNS, "the old log is still needed");
    });
}

#[test]
fn a_partner_holds_a_quarter_of_a_helpers_connections_at_most() {
    scenario(Setup::new([]), async |sim| {
        let (greedy, other) = (task_of(sim, "a", LIMITS).await, task_of(sim, "b", LIMITS).await);
        let node = sim.helper.any_node().unwrap();
        node.refresh().await.unwrap();
        let endpoint = server::DapEndpoint::new(node).with_connections(8);
        let stall = |task: &TaskInfo, partner: &str| {
            let body = StreamBody::new(futures::stream::pending::<Result<_, std::convert::Infallible>>());
            let request = http::Request::post(format!("/v18/tasks/{}/aggregation_jobs", task.dap.id))
                .header("authorization", format!("Bearer {partner}-token"))
                .header("content-type", dap::Media::JobRequest.name(Draft::V18));
            let reply = endpoint.handle(request.body(body).unwrap());
            reply.map(|reply: http::Response<Bytes>| reply.status().as_u16()).boxed_local()
        };
        let mut held =
            [(&greedy, "a"), (&greedy, "a"), (&greedy, "a"), (&other, "b")].map(|(task, of)| stall(task, of));
        assert_eq!(held.each_mut().map(FutureExt::now_or_never), [None, None, Some(503), None]);
        drop(held);
        assert_eq!(stall(&greedy, "a").now_or_never(), None);
    });
}

#[test]
fn requests_that_wait_to_add_a_task_by_taskprov_count_against_that_quarter() {
    scenario(Setup::new([]), async |sim| {
        let mut partner = sim.agree("a", LIMITS).await;
        let (agreement, secret) = (&mut partner.agreement, dap::Secret::new([5; 32]));
        (agreement.id, agreement.secret) = (aggregator::wire::agreement::id_of(&secret), secret);
        (agreement.leader_url, agreement.is_taskprov) = ("https://other.example/".into(), true);
        (partner.name, partner.token) = ("b".into(), "b-token".into());
        sim.helper.order(&partner.acceptance(LIMITS)).await.unwrap();
        let mut task = sim.launch_of(&partner, "task", &TaskSpec::new(Draft::V18)).task;
        task.leader_url = partner.agreement.leader_url;
        let header = BASE64_URL_SAFE_NO_PAD.encode(&task.aad_prefix()[32..]);
        let id = dap::taskprov::task_in(header.as_bytes()).unwrap().id;
        let endpoint = server::DapEndpoint::new(sim.helper.any_node().unwrap()).with_connections(8);
        let ask = async |_| {
            let request = http::Request::post(format!("/v18/tasks/{id}/aggregate_shares"))
                .header("authorization", "Bearer b-token")
                .header(dap::taskprov::HEADER, &header);
            endpoint.handle(request.body(http_body_util::Full::<Bytes>::default()).unwrap()).await.status()
        };
        let statuses = futures::future::join_all((0..10).map(ask)).await;
        assert_eq!(statuses.iter().filter(|&&status| status == 503).count(), 8, "{statuses:?}");
    });
}

#[test]
fn one_tasks_lasting_outage_hides_no_other_cause_at_the_same_helper() {
    scenario(Setup::new([]), async |sim| {
        let failing = task_of(sim, "a", LIMITS).await;
        let limited = task_of(sim, "b", Limits { max_rate: 1.try_into().ok(), ..LIMITS }).await;
        let (key, time) = (failing.key, sim.past(&failing).0);
        sim.wire.script(move |sent| if sent.task.key == key { Act::Unreachable } else { Act::Pass });
        sim.store(&limited, time, 500).await;
        sleep(secs(10)).await;
        let lane_leader = sim.leader.leader_of(sim.leader.lanes()[0]);
        for (task, count) in [(&failing, 3), (&limited, 300)] {
            sim.upload(lane_leader, &sim.reports(task, time, count)).await;
        }
        until("one node shows both causes", async || {
            sim.leader.nodes().iter().any(|node| {
                let troubles =
                    Vec::from_iter(node.alarms().into_iter().map(|alarm| (alarm.trouble, alarm.task)));
                [(aggregator::Trouble::Outage, "a/task"), (aggregator::Trouble::Quota, "b/task")]
                    .into_iter()
                    .all(|(trouble, task)| troubles.contains(&(trouble, Some(task.into()))))
            })
        })
        .await;
        sim.wire.heal();
    });
}
