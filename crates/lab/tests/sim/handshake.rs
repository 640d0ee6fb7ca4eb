//! Tasks that the Helper must confirm, that it hands to a new Leader, and that end by agreement.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use aggregator::AlarmKind;
use dap::{Draft, Interval, Problem, Reason, Secret, Time};
use http::StatusCode;
use state::{
    NodeId, TaskKey,
    control::{
        AskForEnd, EndTask, FixTask, HandOver, HelperLink, Put, PutTask, ReadMetadata, SetHelperLink,
        Software, TaskSettings,
    },
};
use tokio::time::sleep;

use crate::harness::*;

fn new_task(sim: &Sim, draft: Draft) -> Arc<TaskInfo> {
    let task = Arc::new(TaskInfo::new(&sim.env, TaskKey(1), &TaskSpec::new(draft), &sim.leader, &sim.helper));
    sim.history.record.lock().tasks.push(task.clone());
    task
}

fn each_new_task(story: impl AsyncFn(&Arc<Sim>, &Arc<TaskInfo>)) {
    for draft in DRAFTS {
        scenario(Setup::new([]), async |sim| story(sim, &new_task(sim, draft)).await);
    }
}

async fn put(cluster: &Cluster, settings: TaskSettings, software: Software, how: Put) {
    cluster.order(&PutTask { settings, software, how }).await.unwrap();
}

fn with_another_key(settings: TaskSettings) -> TaskSettings {
    TaskSettings { verify_key: Secret::new(vec![7; settings.verify_key.expose().len()]), ..settings }
}

/// Checks that uploads still get 503 after a while, and that the alarm gives this `cause`.
async fn assert_unconfirmed(sim: &Sim, task: &Arc<TaskInfo>, cause: &str) {
    sleep(secs(120)).await;
    for id in sim.leader.ids() {
        assert_eq!(sim.upload(id, &sim.reports(task, sim.past(task).0, 1)).await, [Upload::Unknown]);
    }
    assert_eq!(sim.counts(&sim.leader, task).await.stored, 0);
    let alarms = Vec::from_iter(sim.leader.nodes().into_iter().flat_map(|node| node.alarms()));
    assert!(
        alarms.iter().any(|it| it.kind == AlarmKind::TaskUnconfirmed && it.detail.contains(cause)),
        "{alarms:?}"
    );
}

async fn assert_that_it_counts(sim: &Sim, task: &Arc<TaskInfo>) {
    let (time, batch) = sim.past(task);
    sim.store(task, time, 4).await;
    assert_eq!(sim.collect(task, batch).await.unwrap().count, 4);
    until("the alarm ends", async || !sim.leader.has_alarm(AlarmKind::TaskUnconfirmed)).await;
}

async fn is_stored(sim: &Sim, task: &Arc<TaskInfo>, time: Time) -> bool {
    let before = sim.counts(&sim.leader, task).await.stored;
    sim.leader.serve(sim.leader.any_id(), task.upload_request(&sim.reports(task, time, 1))).await.unwrap();
    sim.counts(&sim.leader, task).await.stored > before
}

#[test]
fn no_upload_is_taken_from_before_a_start_that_the_helper_has_yet_to_tell() {
    each_new_task(async |sim, task| {
        put(&sim.leader, task.leader_settings(&sim.helper), Software::Splitsum, Put::Add).await;
        assert_unconfirmed(sim, task, "task").await;
        let import = Put::Import { start: Default::default(), now: sim.helper.time() };
        put(&sim.helper, task.settings.clone(), Software::Splitsum, import).await;
        sleep(secs(70)).await;
        assert!(!is_stored(sim, task, sim.past(task).0).await);
        assert!(is_stored(sim, task, sim.leader.time()).await);
    });
}

#[test]
fn an_upload_that_comes_just_after_both_operators_have_the_task_is_stored() {
    each_new_task(async |sim, task| {
        put(&sim.leader, task.leader_settings(&sim.helper), Software::Splitsum, Put::Add).await;
        sleep(secs(600)).await;
        put(&sim.helper, task.settings.clone(), Software::Splitsum, Put::Add).await;
        assert!(is_stored(sim, task, sim.leader.time()).await);
    });
}

#[test]
fn a_wrong_verify_key_costs_no_report_whatever_a_proxy_strips_or_blocks() {
    for (software, hides_inquiries, cause) in [
        (Software::Splitsum, false, "verify_key differs"),
        (Software::Splitsum, true, "Compare the verify keys"),
        (Software::Other, true, "--helper-software splitsum"),
    ] {
        each_new_task(async |sim, task| {
            *sim.wire.strips.lock() = Some("splitsum");
            sim.wire.hides_inquiries.store(hides_inquiries, Relaxed);
            let right = task.leader_settings(&sim.helper);
            put(&sim.helper, task.settings.clone(), software, Put::Add).await;
            put(&sim.leader, with_another_key(right.clone()), software, Put::Add).await;
            assert_unconfirmed(sim, task, cause).await;
            sim.wire.proxy(|_| Act::Refuse(Problem::plain(502, "no")));
            assert_unconfirmed(sim, task, "502").await;
            sim.heal();
            put(&sim.leader, right, Software::Splitsum, Put::Repair).await;
            assert_that_it_counts(sim, task).await;
        });
    }
}

#[test]
fn a_wrong_verify_key_costs_no_report_at_other_software_that_verifies_old_reports() {
    each_new_task(async |sim, task| {
        sim.wire.is_foreign.store(true, Relaxed);
        let century = 36_500 * DAY_SECS;
        let ageless = TaskSettings {
            max_report_age_secs: century,
            expire_after_secs: 2 * century,
            ..task.settings.clone()
        };
        let right = task.leader_settings(&sim.helper);
        put(&sim.helper, ageless, Software::Other, Put::Add).await;
        put(&sim.leader, with_another_key(right.clone()), Software::Other, Put::Add).await;
        assert_unconfirmed(sim, task, "rejects a valid test report").await;
        put(&sim.leader, right, Software::Other, Put::Repair).await;
        assert_that_it_counts(sim, task).await;
        let with_the_test =
            Interval { start: task.dap.bucket_of(Time(946_684_800)), end: sim.past(task).1.start };
        assert!(sim.collect(task, with_the_test).await.is_err());
    });
}

#[test]
fn a_helper_that_refuses_every_job_confirms_no_task() {
    each_new_task(async |sim, task| {
        sim.wire.is_foreign.store(true, Relaxed);
        let draft = task.dap.draft;
        sim.wire
            .proxy(move |_| Act::Refuse(Problem::new(draft, dap::ProblemType::InvalidMessage, "unreadable")));
        put(&sim.helper, task.settings.clone(), Software::Other, Put::Add).await;
        put(&sim.leader, task.leader_settings(&sim.helper), Software::Other, Put::Add).await;
        assert_unconfirmed(sim, task, "unreadable").await;
        sim.heal();
        assert_that_it_counts(sim, task).await;
    });
}

#[test]
fn many_tasks_without_an_agreement_are_confirmed_together() {
    const TASKS: u32 = 100;
    scenario(Setup::new([]), async |sim| {
        *sim.wire.link_fails.lock() = Some("refused");
        for key in (1..=TASKS).map(TaskKey) {
            let task =
                Arc::new(TaskInfo::new(&sim.env, key, &TaskSpec::new(Draft::V18), &sim.leader, &sim.helper));
            sim.history.record.lock().tasks.push(task.clone());
            put(&sim.helper, task.settings.clone(), Software::Splitsum, Put::Add).await;
            put(&sim.leader, task.leader_settings(&sim.helper), Software::Splitsum, Put::Add).await;
        }
        let waiting = || sim.leader.metadata().tasks.values().filter(|it| it.handshake.awaits_helper).count();
        assert_eq!(waiting(), TASKS as usize);
        *sim.wire.link_fails.lock() = None;
        until("all are confirmed", async || waiting() == 0).await;
        let entries = sim.leader.committed::<state::control::ConfirmTasks>().len();
        assert!(entries <= 10, "they waited for {entries} commits, one after another");
    });
}

#[test]
fn an_outage_that_nears_the_reports_age_limit_raises_an_alarm_while_they_can_still_count() {
    each_draft_with(
        |spec| spec.max_age_secs = 3600,
        async |sim, task| {
            *sim.wire.link_fails.lock() = Some("refused");
            sim.store(task, sim.leader.time(), 3).await;
            sleep(secs(40 * 60)).await;
            assert!(!sim.leader.has_alarm(AlarmKind::ReportsHeld));
            sleep(secs(10 * 60)).await;
            let alarms = Vec::from_iter(sim.leader.nodes().into_iter().flat_map(|node| node.alarms()));
            let warns = |it: &aggregator::Alarm| {
                it.kind == AlarmKind::ReportsHeld && it.detail.contains("dropped in 24h1")
            };
            assert!(alarms.iter().any(warns), "{alarms:?}");
            *sim.wire.link_fails.lock() = None;
            sim.drain(task).await;
            assert_eq!(sim.counts(&sim.leader, task).await.aggregated, 3);
            until("the alarm ends", async || !sim.leader.has_alarm(AlarmKind::ReportsHeld)).await;
        },
    );
}

#[test]
fn each_warning_of_a_deadline_gives_the_earliest_in_any_lane() {
    let spec = |max_age_secs| TaskSpec { max_age_secs, ..TaskSpec::new(Draft::V18) };
    scenario(Setup::new([spec(1200), spec(900)]), async |sim| {
        let node = |lane: usize| sim.leader.leader_of(sim.leader.lanes()[lane]);
        until("two nodes lead lanes", async || node(0) != node(1)).await;
        *sim.wire.link_fails.lock() = Some("refused");
        for at in [0, 1] {
            let reports = sim.reports(&sim.task(at), sim.leader.time(), 1);
            assert_eq!(sim.upload(node(at), &reports).await, [Upload::Stored]);
        }
        sleep(secs(22 * 60)).await;
        let alarms = sim.leader.nodes().into_iter().flat_map(|node| node.alarms());
        let alarms = Vec::from_iter(alarms.filter(|it| it.kind == AlarmKind::ReportsHeld));
        let urgent = format!("for {}.", sim.task(1).dap.name);
        assert!(alarms.len() == 2 && alarms.iter().all(|it| it.detail.contains(&urgent)), "{alarms:?}");
        *sim.wire.link_fails.lock() = None;
    });
}

#[test]
fn an_idle_leader_notices_that_its_helper_has_lost_its_majority() {
    each_draft(async |sim, _| {
        [NodeId(1), NodeId(2)].into_iter().for_each(|id| sim.helper.crash(id));
        sleep(secs(60)).await;
        assert!(sim.leader.has_alarm(AlarmKind::HelperUnavailable));
        sim.heal();
        until("the alarm ends", async || !sim.leader.has_alarm(AlarmKind::HelperUnavailable)).await;
    });
}

#[test]
fn an_outage_that_holds_up_jobs_and_a_batch_is_one_alarm_on_each_node() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.store(task, time, 3).await;
        sim.drain(task).await;
        *sim.wire.link_fails.lock() = Some("down");
        sim.store(task, sim.leader.time(), 3).await;
        let mut job = sim.collection(task, batch);
        sim.keeps_waiting(&mut job, secs(60)).await;
        assert!(sim.leader.has_alarm(AlarmKind::HelperUnavailable));
        for node in sim.leader.nodes() {
            assert!(node.alarms().len() <= 1, "{:?}", node.alarms());
        }
        *sim.wire.link_fails.lock() = None;
        assert_eq!(sim.wait(&mut job).await.unwrap().count, 3);
        until("the alarm ends", async || !sim.leader.has_alarm(AlarmKind::HelperUnavailable)).await;
    });
}

#[test]
fn no_repair_of_the_helper_comes_between_the_last_test_and_the_first_job() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        let tested = sim.leader.hold_next::<FixTask>(Leg::Reply);
        sim.upload(NodeId(1), &sim.reports(task, time, 4)).await;
        tested.caught().await;
        let mut wrong = task.settings.clone();
        wrong.task.min_batch_size += 1;
        assert!(sim.helper.repair(wrong).await.is_err());
        drop(tested);
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 4);
    });
}

#[test]
fn other_software_that_lacks_its_key_for_a_while_is_sent_no_report_until_a_test_passes() {
    each_draft(async |sim, task| {
        sim.make_helper_foreign().await;
        let (time, batch) = sim.past(task);
        sim.store(task, time, 2).await;
        sim.drain(task).await;
        sim.wire.proxy(|_| Act::RejectAs(Reason::HpkeDecryptError));
        sim.store(task, time, 30).await;
        sleep(secs(60)).await;
        // Now no test can be made at all, not even by a node that starts afresh.
        *sim.wire.status_of_keys.lock() = Some(StatusCode::NOT_FOUND);
        sim.leader.ids().into_iter().for_each(|id| sim.leader.restart(id));
        sleep(secs(120)).await;
        assert_eq!(sim.counts(&sim.leader, task).await.pending, 30);
        assert!(sim.leader.has_alarm(AlarmKind::TaskPaused));
        *sim.wire.status_of_keys.lock() = None;
        sim.heal();
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 32);
    });
}

#[test]
fn uploads_are_refused_for_as_long_as_other_software_calls_the_task_expired() {
    each_draft(async |sim, task| {
        sim.make_helper_foreign().await;
        sim.wire.proxy(|_| Act::RejectAs(Reason::TaskExpired));
        sleep(secs(65)).await;
        assert!(!is_stored(sim, task, sim.leader.time()).await);
        sim.heal();
        sleep(secs(65)).await;
        assert!(is_stored(sim, task, sim.leader.time()).await);
    });
}

#[test]
fn a_helper_counts_all_that_its_leader_takes_until_that_has_agreed_to_the_end() {
    each_draft(async |sim, task| {
        let end_at_helper = || sim.helper.metadata().tasks[&task.key].ends_at;
        sim.wire.proxy(|_| Act::Unreachable);
        sim.helper.order(&AskForEnd(EndTask { task: task.key, at: sim.helper.time() })).await.unwrap();
        sleep(secs(600)).await;
        sim.store(task, sim.leader.time(), 2).await;
        sim.store(task, sim.leader.time().plus(290), 2).await;
        assert_eq!(end_at_helper(), None);

        sim.heal();
        let end = until("the end is agreed", async || end_at_helper()).await;
        assert!(!is_stored(sim, task, sim.past(task).0).await);
        sim.drain(task).await;
        assert_eq!(sim.counts(&sim.leader, task).await.aggregated, 4);
        let late = sim.reports(task, end.plus(60), 1);
        assert_eq!(ForeignLeader::new(sim, task).aggregate(&late).await.0, [Err(Reason::TaskExpired)]);
    });
}

#[test]
fn the_leader_agrees_to_no_end_until_every_lane_has_heard_of_it() {
    each_draft(async |sim, task| {
        let news = sim.leader.hold::<state::aggregates::Close>(Leg::Request, None);
        sim.helper.order(&AskForEnd(EndTask { task: task.key, at: sim.helper.time() })).await.unwrap();
        sleep(secs(60)).await;
        assert_eq!(sim.helper.metadata().tasks[&task.key].ends_at, None);
        drop(news);
        until("the end is agreed", async || sim.helper.metadata().tasks[&task.key].ends_at).await;
    });
}

/// Hands the task over from the first edge that the Helper allows, and returns that.
async fn hand_over(sim: &Sim, task: &TaskInfo, token: &[u8], drops_reports: bool) -> Time {
    let at = sim.helper.nodes()[0].earliest_hand_over(task.key).await.unwrap();
    let (token, now) = (aggregator::token_hash(token), sim.helper.time());
    sim.helper.order(&HandOver { task: task.key, token, at, drops_reports, now }).await.unwrap();
    edge_of(sim, task)
}

fn edge_of(sim: &Sim, task: &TaskInfo) -> Time {
    sim.helper.metadata().owners(task.key).list().last().unwrap().from
}

#[test]
fn an_earlier_leader_finishes_its_own_buckets_and_cannot_spoil_its_successors() {
    each_new_task(async |sim, task| {
        let (time, _) = sim.past(task);
        put(&sim.helper, task.settings.clone(), Software::Other, Put::Add).await;
        let earlier = ForeignLeader::new(sim, task);
        assert_eq!(earlier.aggregate(&sim.reports(task, time, 1)).await.0, [Ok(())]);
        let start = Put::Start { at: time, may_expire: false, now: sim.leader.time() };
        put(&sim.leader, task.leader_settings(&sim.helper), Software::Other, start).await;
        assert_unconfirmed(sim, task, "task hand-over").await;

        let edge = hand_over(sim, task, b"second", true).await;
        let link = task.leader_settings(&sim.helper).helper.unwrap();
        let link = HelperLink { token: Secret::new(b"second".to_vec()), ..link };
        sim.leader.order(&SetHelperLink { task: task.key, link }).await.unwrap();
        sleep(secs(edge.0 - sim.leader.time().0)).await;
        assert!(!is_stored(sim, task, edge.minus(1)).await);
        sim.store(task, edge, 4).await;
        let reports = [sim.reports(task, edge.minus(1), 2), sim.reports(task, edge, 1)].concat();
        let (verdicts, kept) = earlier.aggregate(&reports).await;
        assert_eq!(verdicts, [Ok(()), Ok(()), Err(Reason::TaskExpired)]);
        assert_eq!(
            earlier.totals(Interval::of(reports[0].bucket()), &kept).await,
            Ok(earlier.truth(&reports[..2]))
        );
        assert_eq!(sim.collect(task, Interval::of(reports[2].bucket())).await.unwrap().count, 4);

        // Only a new token lets the task move again, also at a node that has yet to hear of it.
        let reads = sim.helper.hold_from::<ReadMetadata>(Leg::Request, NodeId(3));
        let edge = hand_over(sim, task, b"third", false).await;
        sleep(secs(edge.0 - sim.leader.time().0)).await;
        assert!(!is_stored(sim, task, edge).await);
        let [with_old_token, mut job] = [(); 2].map(|()| earlier.job(&sim.reports(task, edge, 1)));
        job.request.headers_mut().insert("authorization", "Bearer third".parse().unwrap());
        sim.helper.serve(NodeId(3), job.request.clone()).await;
        drop(reads);
        assert_eq!(earlier.verdicts(&job).await, [Ok(())]);
        assert_eq!(earlier.verdicts(&with_old_token).await, [Err(Reason::TaskExpired)]);
    });
}

#[test]
fn a_leader_that_hears_late_of_a_hand_over_keeps_every_bucket_that_it_has_acknowledged_a_report_of() {
    each_draft(async |sim, task| {
        assert_that_it_counts(sim, task).await;
        sim.wire.proxy(|_| Act::Unreachable);
        let asked = hand_over(sim, task, b"second", false).await;
        sleep(secs(asked.0 - sim.leader.time().0)).await;
        let ahead = sim.leader.time().plus(290);
        sim.store(task, ahead, 4).await;
        sim.heal();
        until("the edge is put off", async || edge_of(sim, task) > ahead).await;
        sleep(secs(edge_of(sim, task).0 - sim.leader.time().0)).await;
        assert!(!is_stored(sim, task, edge_of(sim, task)).await);
        assert_eq!(sim.collect(task, Interval::of(task.dap.bucket_of(ahead))).await.unwrap().count, 4);
    });
}

#[test]
fn a_hand_over_waits_for_a_node_of_the_earlier_leader_that_cannot_read_its_control() {
    each_draft(async |sim, task| {
        assert_that_it_counts(sim, task).await;
        let reads = sim.leader.hold_from::<state::control::ReadChanges>(Leg::Request, NodeId(3));
        let asked = hand_over(sim, task, b"second", false).await;
        sleep(secs(asked.0 - sim.leader.time().0)).await;
        sim.upload(NodeId(3), &sim.reports(task, asked, 4)).await;
        drop(reads);
        until("the edge is put off", async || edge_of(sim, task) > asked).await;
        assert_eq!(sim.collect(task, Interval::of(task.dap.bucket_of(asked))).await.unwrap().count, 4);
    });
}

#[test]
fn a_helper_that_has_a_dap_21_task_under_18_at_a_bare_url_does_not_confirm_it() {
    scenario(Setup::new([]), async |sim| {
        let task = &new_task(sim, Draft::V21);
        let (mut ours, mut theirs) = (task.leader_settings(&sim.helper), task.settings.clone());
        ours.helper.as_mut().unwrap().urls.iter_mut().for_each(|url| *url = url.replace("v21/", ""));
        theirs.task.draft = Draft::V18;
        put(&sim.helper, theirs, Software::Splitsum, Put::Add).await;
        put(&sim.leader, ours, Software::Splitsum, Put::Add).await;
        assert_unconfirmed(sim, task, "version_tag").await;
    });
}
