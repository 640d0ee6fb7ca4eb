//! The commands that only an operator sends. The transcript of a format takes them from here.

use dap::{Draft, JobId, Problem, ProblemType, Secret};
use state::{
    GroupId, NodeId, Request,
    control::*,
    lane::{HoldUploads, Store},
};
use tokio::time::{Instant, sleep};

use crate::harness::*;

#[test]
fn a_test_job_that_a_proxy_refuses_does_not_make_the_leader_forget_the_helpers_start() {
    scenario(Setup::new([TaskSpec::new(Draft::V09)]), async |sim| {
        let (task, now) = (sim.task(0), sim.leader.time());
        let start =
            StartTask { settings: task.settings.clone(), at: now.minus(DAY_SECS), may_expire: true, now };
        sim.helper.order(&start).await.unwrap();
        sleep(secs(3)).await;
        let known = || sim.leader.metadata().tasks[&task.key].standing.helper_starts_at;
        sim.store(&task, sim.past(&task).0, 1).await;
        let start = until("the Leader has heard", async || known()).await;

        sim.wire.proxy(|_| Act::Refuse(Problem::new(Draft::V09, ProblemType::InvalidMessage, "no")));
        sim.leader.ids().into_iter().for_each(|id| sim.leader.restart(id));
        sleep(secs(10)).await;
        sim.store(&task, sim.past(&task).0, 1).await;
        sleep(secs(20)).await;
        assert_eq!(known(), Some(start));
    });
}

#[test]
fn the_alarm_of_a_task_that_has_never_reached_its_helper_names_the_way_out() {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let task = sim.task(0);
        sim.wire.proxy(|_| Act::Unreachable);
        sim.store(&task, sim.past(&task).0, 1).await;
        sim.leader.order(&EndTask { task: task.key, at: sim.leader.time() }).await.unwrap();
        let alarms = || Vec::from_iter(sim.leader.nodes().iter().flat_map(|node| node.alarms()));
        until("it says so", async || alarms().iter().any(|alarm| alarm.detail.contains("task withdraw")))
            .await;
        sim.leader.order(&WithdrawTask { task: task.key, now: sim.leader.time() }).await.unwrap();
        until("the alarm ends", async || alarms().is_empty()).await;
    });
}

#[test]
fn a_try_of_an_admin_call_changes_nothing_once_a_later_one_has_been_heard_of() {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let task = sim.task(0).key;
        let pause = async |call, number, is_paused| {
            let command = PauseTask { task, is_paused }.encode().into();
            sim.leader.order(&UnlessRetried { made_by: Try { call, number }, command }).await.is_some()
        };
        for number in [2, 1] {
            sim.leader.order(&NoteTry(Try { call: 7, number })).await;
        }
        assert!(pause(7, 2, false).await && pause(8, 0, true).await);
        assert!(!pause(7, 0, false).await && !pause(7, 1, false).await);
        assert!(sim.leader.metadata().tasks[&task].standing.is_paused);
    });
}

#[test]
fn a_pause_or_a_resume_that_comes_late_does_not_undo_a_later_one_even_if_that_changed_nothing() {
    scenario(Setup::new([TaskSpec::new(Draft::V18), TaskSpec::new(Draft::V18)]), async |sim| {
        let (task, other) = (sim.task(0).key, sim.task(1).key);
        let order = async |task, is_paused, seen| {
            let pause = PauseTask { task, is_paused };
            sim.leader.order(&PauseTaskUnlessOvertaken { pause, seen }).await.unwrap()
        };
        let mut seen = 0;
        for is_paused in [false, true, true, false] {
            assert_eq!(order(task, is_paused, seen).await, None);
            seen = order(task, !is_paused, seen).await.expect("the late order is turned back");
            assert_eq!(sim.leader.metadata().tasks[&task].standing.is_paused, is_paused);
            sim.leader.order(&PauseTask { task: other, is_paused }).await.unwrap();
        }
    });
}

#[test]
fn an_admin_call_changes_nothing_once_another_has_come_and_batches_do_not_hold_it_up() {
    use state::{
        Format,
        control::{AdminCall, Guard, Unmet},
    };
    for format in [Format::PREVIOUS, Format::LATEST] {
        scenario(Setup { format, ..Setup::new([TaskSpec::new(Draft::V18)]) }, async |sim| {
            let (task, node) = (sim.task(0), sim.leader.any_node().unwrap());
            let begin = async |id| Guard {
                token: Some(sim.leader.metadata().admin_tokens[0]),
                call: Some(AdminCall { id, revision: node.admin_revision(None).await.unwrap() }),
                version: None,
            };
            let pause = async |guard, is_paused| {
                node.propose_guarded(guard, &PauseTask { task: task.key, is_paused })
                    .await
                    .unwrap()
                    .map(Result::unwrap)
            };
            let (time, batch) = sim.past(&task);
            sim.store(&task, time, 2).await;
            sim.drain(&task).await;
            let (late, live) = (begin(1).await, begin(2).await);
            assert_eq!(
                pause(Guard { token: Some(TokenHash([9; 32])), ..live }, true).await,
                Err(Unmet::Token)
            );
            sim.collect(&task, batch).await.unwrap();
            assert_eq!(pause(Guard { version: Some(1), ..live }, true).await, Err(Unmet::Version));
            assert_eq!(pause(live, true).await, Ok(()), "a call can take several commands");
            assert_eq!(pause(live, false).await, Ok(()));
            assert_eq!(pause(late, true).await, Err(Unmet::Revision));
            assert_eq!(pause(begin(3).await, false).await, Ok(()));
            assert_eq!(pause(live, true).await, Err(Unmet::Revision));
            assert!(!sim.leader.metadata().tasks[&task.key].standing.is_paused);
        });
    }
}

#[test]
fn an_upload_waits_out_a_hold_and_one_that_nobody_ends_lapses() {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let (task, node) = (sim.task(0), sim.leader.any_node().unwrap());
        let time = sim.past(&task).0;
        sim.store(&task, time, 1).await;
        let hold = async |since| {
            for lane in sim.leader.metadata().placement.lanes() {
                node.propose(lane, &HoldUploads { task: task.key, since }).await.unwrap();
            }
        };
        let upload = async || {
            assert_eq!(sim.upload(NodeId(1), &sim.reports(&task, time, 1)).await, [Upload::Stored]);
            Instant::now()
        };
        hold(Some(sim.leader.time())).await;
        let release = async {
            sleep(secs(3)).await;
            let began = Instant::now();
            hold(None).await;
            began
        };
        let (stored_at, released_at) = tokio::join!(upload(), release);
        assert!(stored_at > released_at);
        hold(Some(sim.leader.time())).await;
        let before = sim.leader.sent_by::<Store>(NodeId(1));
        upload().await;
        let offers = sim.leader.sent_by::<Store>(NodeId(1)) - before;
        assert!(offers < 100, "the entry was logged {offers} times");
    });
}

#[test]
fn no_command_of_an_operator_disturbs_a_batch() {
    let setup = Setup { nodes: [4, 3], ..Setup::new([TaskSpec::new(Draft::V09)]) };
    scenario(setup, async |sim| {
        let (task, leader, now) = (sim.task(0), &sim.leader, sim.leader.time());
        let link = task.leader_settings(&sim.helper).helper.unwrap();
        leader.order(&SetHelperLink { task: task.key, link }).await.unwrap();
        leader.order(&ScheduleKeys { every_secs: None }).await.unwrap();
        let settings = task.leader_settings(&sim.helper);
        leader.order(&StartTask { settings, at: now.minus(DAY_SECS), may_expire: true, now }).await.unwrap();
        leader.order(&ImportKey { id: 77, secret: Secret::new([7; 32]), replace: false, now }).await.unwrap();
        let policy = ChangePolicy { min_batch_size: Some(5), ..ChangePolicy::default() };
        sim.helper.order(&policy).await.unwrap();

        let [old, new] = [leader.metadata().admin_tokens[0], TokenHash([9; 32])];
        let rotation = RotateToken { bearer: Bearer::Admin, token: new, now, overlap_secs: 60 };
        assert!(leader.order(&AsAdmin { token: old, command: rotation.encode().into() }).await.is_some());
        let node = leader.any_node().unwrap();
        assert!(!node.read(GroupId::CONTROL, &IsInvited { token: new, now }).await.unwrap());

        let (time, interval) = sim.past(&task);
        let job = JobId([1; 16]);
        leader.order(&CreateCollectionJob { task: task.key, job, interval }).await.unwrap();
        leader.order(&RenewJob { task: task.key, job }).await;
        assert!(leader.order(&Remove(NodeId(1))).await.is_err(), "it still holds groups");
        for undo in [false, true] {
            leader.order(&Drain { nodes: [NodeId(4)].into(), undo }).await.unwrap();
        }
        leader.order(&DeleteCollectionJob { task: task.key, job }).await;

        sim.store(&task, time, 10).await;
        assert_eq!(sim.collect(&task, interval).await.unwrap().count, 10);
        sim.finish().await;
    });
}
