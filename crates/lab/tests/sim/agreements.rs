//! Tasks that a Leader launches and retires alone, and the one exchange that keeps track of them.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use aggregator::{AlarmKind, leader::Verdict, token_hash, wire::agreement};
use bytes::Bytes;
use dap::{Draft, Secret};
use futures::FutureExt;
use http::{Method, Request};
use state::{
    GroupId, TaskKey,
    control::{
        AskForEnd, Bearer, ChangePartner, EndTask, HelperKey, KeyName, Launch, Limits, MoveTask,
        PartnerChange, RetireTasks, RotateToken, TaskRecord,
    },
};
use tokio::time::sleep;

use crate::harness::*;

fn launch(sim: &Sim, partner: &Partnership, name: &str) -> Launch {
    sim.launch_of(partner, name, &TaskSpec::new(Draft::V09))
}

fn with_a_task(story: impl AsyncFnOnce(&Arc<Sim>, &Partnership, &Arc<TaskInfo>)) {
    scenario(Setup::new([]), async |sim| {
        let partner = sim.agree("a", LIMITS).await;
        let task = sim.launch(&partner, launch(sim, &partner, "page-load")).await;
        all_at(&sim.leader, "confirmed", |it| !it.handshake.awaits_helper).await;
        story(sim, &partner, &task).await;
    });
}

async fn all_at(cluster: &Cluster, what: &str, holds: impl Fn(&TaskRecord) -> bool) {
    until(what, async || cluster.metadata().tasks.values().all(&holds)).await;
}

async fn assert_that_it_counts(sim: &Sim, task: &Arc<TaskInfo>, count: usize) {
    let (time, batch) = sim.past(task);
    sim.store(task, time, count).await;
    assert_eq!(sim.collect(task, batch).await.unwrap().count, count as u64);
}

/// The status with which the Helper answers a POST of junk.
async fn status_of(sim: &Sim, path: &str, token: &str) -> u16 {
    let request = Request::builder().method(Method::POST).uri(format!("/{path}"));
    let request = request.header("authorization", format!("Bearer {token}")).body(Bytes::from(vec![0; 99]));
    sim.helper.serve(sim.helper.any_id(), request.unwrap()).await.unwrap().status().as_u16()
}

fn resource_of(partner: &Partnership) -> String {
    agreement::RESOURCE.to_owned()
        + &String::from_iter(partner.agreement.id.0.map(|byte| format!("{byte:02x}")))
}

fn shares_of(task: &TaskInfo) -> String {
    format!("tasks/{}/aggregate_shares", task.dap.id)
}

#[test]
fn two_partners_tasks_of_one_name_count_apart_and_neither_token_opens_the_others() {
    with_a_task(async |sim, a, ours| {
        let b = sim.agree("b", LIMITS).await;
        let theirs = sim.launch(&b, launch(sim, &b, "page-load")).await;
        let newer = sim.launch(&b, sim.launch_of(&b, "newer", &TaskSpec::new(Draft::V18))).await;
        assert_ne!(ours.dap.id, theirs.dap.id);
        assert_ne!(ours.settings.verify_key.expose(), theirs.settings.verify_key.expose());
        for (task, count) in [(ours, 3), (&theirs, 5), (&newer, 7)] {
            assert_that_it_counts(sim, task, count).await;
        }
        for (path, own_status) in [(resource_of(a), 400), (shares_of(ours), 415)] {
            assert_eq!(status_of(sim, &path, &a.token).await, own_status);
            assert_eq!(status_of(sim, &path, &b.token).await, 401);
        }
    });
}

#[test]
fn a_task_is_launched_with_the_default_settings() {
    scenario(Setup { settings: Default::default(), ..Setup::new([]) }, async |sim| {
        let partner = sim.agree("a", LIMITS).await;
        let task = sim.launch(&partner, sim.launch_of(&partner, "task", &TaskSpec::new(Draft::V18))).await;
        let (time, batch) = sim.past(&task);
        sim.store(&task, time, 3).await;
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 3);
    });
}

#[test]
fn a_partner_that_names_anothers_task_gets_neither_its_id_nor_its_status_nor_its_end() {
    with_a_task(async |sim, _, task| {
        let b = sim.agree("b", LIMITS).await;
        let copy = Launch { task: task.dap.clone(), ..launch(sim, &b, "") };
        let verdicts = sim.launch_all(&b, &[copy], false).await;
        assert!(matches!(verdicts[..], [Verdict::New(id)] if id != task.dap.id), "{verdicts:?}");

        sim.agree("c", LIMITS).await;
        let end = EndTask { task: task.key, at: sim.helper.time().plus(9999) };
        sim.leader.order(&MoveTask { task: task.key, to: "c".into() }).await.unwrap();
        until("the Helper denies the task", async || sim.leader.has_alarm(AlarmKind::TaskUnconfirmed)).await;
        sim.helper.order(&AskForEnd(end)).await.unwrap();
        sim.leader.order(&RetireTasks { tasks: vec![task.key], now: sim.leader.time() }).await;
        sleep(secs(30)).await;
        assert_eq!(sim.leader.metadata().tasks[&task.key].helper_ends_at, None);
        assert_eq!(sim.helper.metadata().tasks[&task.key].ends_at, None);
    });
}

#[test]
fn a_trial_or_a_refusal_leaves_nothing_and_a_launch_that_was_cut_short_can_be_repeated() {
    scenario(Setup::new([]), async |sim| {
        let partner = sim.agree("a", LIMITS).await;
        let mut launches = ["sound", "small"].map(|name| launch(sim, &partner, name));
        launches[1].task.min_batch_size = 1;
        let counts = || [&sim.leader, &sim.helper].map(|cluster| cluster.metadata().tasks.len());
        let refusal = Verdict::Refused("min_batch_size: 1 is below the floor of 2".into());
        let trial = sim.launch_all(&partner, &launches, true).await;
        assert_eq!(counts(), [0, 0]);

        let (node, metadata) = (sim.leader.any_node().unwrap(), sim.leader.metadata());
        let (launcher, (_, held)) = (&node.leader().unwrap().launcher, metadata.partner_named("a").unwrap());
        let first = launcher
            .offer(&metadata, held, launches.to_vec(), &Default::default(), false)
            .await
            .unwrap()
            .verdicts;
        assert_eq!(counts(), [0, 1]);
        assert_eq!(sim.launch_all(&partner, &launches, false).await, first);
        let id = sim.helper.metadata().tasks[&TaskKey(1)].settings.task.id;
        assert_eq!(trial, [Verdict::New(id), refusal.clone()]);
        assert_eq!(sim.launch_all(&partner, &launches, false).await, [Verdict::Known(id), refusal]);
        assert_eq!(counts(), [1, 1]);
    });
}

#[test]
fn many_idle_tasks_cost_about_one_request_a_second_and_their_outage_is_one_alarm() {
    scenario(Setup::new([]), async |sim| {
        let partner = sim.agree("a", LIMITS).await;
        // The expiry of a bucket is a change.
        let hourly = TaskSpec { precision_secs: 3600, ..TaskSpec::new(Draft::V18) };
        let launches = Vec::from_iter((0..600).map(|at| sim.launch_of(&partner, &at.to_string(), &hourly)));
        for some in launches.chunks(100) {
            sim.launch_all(&partner, some, false).await;
        }
        all_at(&sim.leader, "confirmed", |it| !it.handshake.awaits_helper).await;
        sleep(secs(10)).await;
        let before = sim.wire.traffic.each_ref().map(|count| count.swap(0, Relaxed));
        sleep(secs(100)).await;
        let [requests, bytes] = sim.wire.traffic.each_ref().map(|count| count.load(Relaxed));
        assert!(before[0] < 100 && requests < 120 && bytes < 200 * requests, "{before:?} {requests} {bytes}");

        *sim.wire.link_fails.lock() = Some("down");
        sleep(secs(60)).await;
        let alarms = Vec::from_iter(sim.leader.nodes().into_iter().flat_map(|node| node.alarms()));
        assert_eq!(Vec::from_iter(alarms.iter().map(|it| it.kind)), [AlarmKind::HelperUnavailable]);
        // More changes than one reply holds.
        for task in (1..=600).map(TaskKey) {
            sim.helper.order(&AskForEnd(EndTask { task, at: sim.helper.time() })).await.unwrap();
        }
        *sim.wire.link_fails.lock() = None;
        all_at(&sim.helper, "ended by agreement", |it| it.handshake.is_end_agreed).await;
        assert!(sim.leader.metadata().tasks.values().all(|it| it.closed.has_ended()));
    });
}

#[test]
fn a_retired_task_keeps_every_stored_report_and_frees_its_place_at_the_helper() {
    scenario(Setup::new([]), async |sim| {
        let partner = sim.agree("a", Limits { max_tasks: 1, ..LIMITS }).await;
        let task = sim.launch(&partner, launch(sim, &partner, "old")).await;
        let next = [launch(sim, &partner, "new")];
        let verdicts = sim.launch_all(&partner, &next, false).await;
        assert!(
            matches!(&verdicts[0], Verdict::Refused(cause) if cause.contains("--max-tasks")),
            "{verdicts:?}"
        );

        sim.wire.script(|_| Act::Unreachable);
        let ahead = sim.leader.time().plus(240);
        sim.store(&task, ahead, 4).await;
        sim.leader.order(&RetireTasks { tasks: vec![task.key], now: sim.leader.time() }).await;
        all_at(&sim.helper, "ended", |it| it.ends_at.is_some()).await;
        sim.wire.heal();
        let batch = dap::Interval::of(task.dap.bucket_of(ahead));
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 4);
        let [next] = next;
        assert_that_it_counts(sim, &sim.launch(&partner, next).await, 2).await;
    });
}

#[test]
fn ends_after_ends_a_task_at_both_operators_and_no_repeat_puts_that_off() {
    scenario(Setup::new([]), async |sim| {
        let partner = sim.agree("a", LIMITS).await;
        let launch = Launch { ends_after_secs: Some(120), ..launch(sim, &partner, "brief") };
        let task = sim.launch(&partner, launch.clone()).await;
        let end = || sim.leader.metadata().tasks[&task.key].ends_at.unwrap();
        let first = end();
        assert_that_it_counts(sim, &task, 2).await;
        sleep(secs(30)).await;
        sim.launch_all(&partner, &[launch], false).await;
        assert_eq!((end(), sim.helper.metadata().tasks[&task.key].ends_at), (first, None));
        sim.leader.restart(sim.leader.leader_of(GroupId::CONTROL));
        all_at(&sim.helper, "ended", |it| it.ends_at > Some(first)).await;
        assert!(sim.leader.time() >= first);
    });
}

#[test]
fn a_start_that_the_helper_sets_is_heard_across_a_change_of_controls_leader() {
    with_a_task(async |sim, _, task| {
        sim.leader.crash(sim.leader.leader_of(GroupId::CONTROL));
        let (settings, now) = (task.settings.clone(), sim.helper.time());
        let start = state::control::StartTask { settings, at: now, may_expire: true, now };
        sim.helper.order(&start).await.unwrap();
        let start = sim.helper.metadata().tasks[&task.key].starts_at;
        assert!(start.is_some());
        all_at(&sim.leader, "told the start", |it| it.standing.helper_starts_at == start).await;
    });
}

#[test]
fn a_task_loses_no_report_while_one_operator_has_moved_it_and_the_other_has_not() {
    for leader_goes_first in [true, false] {
        each_draft(async |sim, task| {
            sim.agree("a", LIMITS).await;
            let (time, batch) = sim.past(task);
            sim.history.record.lock().tokens_may_differ = true;
            let mut clusters = [&sim.helper, &sim.leader];
            clusters.rotate_left(leader_goes_first.into());
            for cluster in clusters {
                sim.store(task, time, 2).await;
                cluster.order(&MoveTask { task: task.key, to: "a".into() }).await.unwrap();
                assert_eq!(cluster.metadata().partners.len(), 1);
                sim.store(task, time, 2).await;
                sleep(secs(60)).await;
            }
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 8);
            until("the alarm ends", async || !sim.leader.has_alarm(AlarmKind::TaskUnconfirmed)).await;
        });
    }
}

#[test]
fn a_moved_task_still_knows_the_keys_that_its_clients_may_hold() {
    for is_known_to_be_lost in [false, true] {
        each_draft(async |sim, task| {
            sim.agree("a", LIMITS).await;
            sim.history.record.lock().tokens_may_differ = true;
            let known = || sim.leader.metadata().partner_of(task.key).unwrap().helper_keys.clone();
            *sim.wire.link_fails.lock() = Some("down");
            sleep(secs(10)).await;
            let (name, old) = (KeyName { id: 200, digest: [0; 8] }, known());
            let lost_at = is_known_to_be_lost.then(|| sim.leader.time());
            let new = vec![HelperKey { name, lost_at, is_in_doubt: false }];
            assert!(sim.leader.order(&state::control::NoteHelperKeys { task: task.key, old, new }).await);
            for cluster in [&sim.leader, &sim.helper] {
                cluster.order(&MoveTask { task: task.key, to: "a".into() }).await.unwrap();
            }
            *sim.wire.link_fails.lock() = None;
            sleep(secs(30)).await;
            assert!(known().iter().any(|key| key.may_spoil(name.id)), "{:?}", known());
        });
    }
}

#[test]
fn a_token_that_is_replaced_through_one_task_lapses_on_time_for_the_whole_agreement() {
    with_a_task(async |sim, partner, task| {
        let other = sim.launch(partner, launch(sim, partner, "other")).await;
        let (bearer, token, now) = (Bearer::Task(task.key), token_hash(b"new"), sim.helper.time());
        sim.helper.order(&RotateToken { bearer, token, now, overlap_secs: 5 }).await.unwrap();
        let mut link = sim.leader.metadata().partner_named("a").unwrap().1.link.clone().unwrap();
        link.token = Secret::new("new");
        let relink = ChangePartner { partner: "a".into(), change: PartnerChange::Link(link) };
        sim.leader.order(&relink).await.unwrap();
        sleep(secs(10)).await;
        assert_eq!(sim.helper.metadata().tokens(bearer).len(), 2, "control has yet to delete the old token");
        for path in [resource_of(partner), shares_of(&other)] {
            assert_eq!(status_of(sim, &path, &partner.token).await, 401);
        }
        assert_that_it_counts(sim, &other, 2).await;
    });
}

#[test]
fn no_new_task_takes_a_collectors_token_that_has_been_replaced() {
    with_a_task(async |sim, partner, task| {
        let (bearer, token, now) = (Bearer::Task(task.key), token_hash(b"new"), sim.leader.time());
        sim.leader.order(&RotateToken { bearer, token, now, overlap_secs: 0 }).await.unwrap();
        let later = sim.launch(partner, launch(sim, partner, "later")).await;
        assert_eq!(sim.leader.metadata().tokens(Bearer::Task(later.key)), [token]);
    });
}

#[test]
fn an_alarm_names_its_tasks_partner_and_no_task_of_the_same_name_ends_it() {
    with_a_task(async |sim, _, task| {
        let b = sim.agree("b", LIMITS).await;
        let others = sim.launch(&b, launch(sim, &b, "page-load")).await;
        change_at_helper(sim, PartnerChange::Suspended(true)).await;
        let (node, time) = (sim.leader.leader_of(sim.leader.lanes()[0]), sim.past(task).0);
        sim.upload(node, &sim.reports(task, time, 1)).await;
        sleep(secs(300)).await;
        sim.upload(node, &sim.reports(&others, time, 1)).await;
        for _ in 0..1000 {
            sleep(secs(1) / 10).await;
            let alarms = sim.leader.nodes().into_iter().flat_map(|node| node.alarms());
            assert_eq!(Vec::from_iter(alarms.filter_map(|alarm| alarm.task)), ["a/page-load"]);
        }
        assert_eq!(sim.counts(&sim.leader, &others).await.aggregated, 1);
        change_at_helper(sim, PartnerChange::Suspended(false)).await;
    });
}

#[test]
fn the_exchange_finds_a_lost_key_and_confirms_no_task_while_the_helper_advertises_its_id() {
    with_a_task(async |sim, partner, task| {
        let known = || sim.leader.metadata().partner_of(task.key).unwrap().helper_keys.clone();
        let mut new = known();
        new[0].name.digest = [0; 8];
        let rotation = sim.helper.hold::<state::control::HoldKey>(Leg::Request, None);
        assert!(
            sim.leader.order(&state::control::NoteHelperKeys { task: task.key, old: known(), new }).await
        );
        let later = sim.launch(partner, launch(sim, partner, "later")).await;
        sleep(secs(20)).await;
        assert!(
            known()[0].lost_at.is_some() && sim.leader.metadata().tasks[&later.key].handshake.awaits_helper
        );
        drop(rotation);
        all_at(&sim.leader, "confirmed", |it| !it.handshake.awaits_helper).await;
        later.use_newest_keys(&sim.leader, &sim.helper);
        assert_that_it_counts(sim, &later, 2).await;
    });
}

#[test]
fn the_helper_is_told_of_no_end_until_every_lane_has_heard_of_it() {
    with_a_task(async |sim, partner, task| {
        let news = sim.leader.hold::<state::aggregates::Close>(Leg::Request, None);
        sim.leader.order(&RetireTasks { tasks: vec![task.key], now: sim.leader.time() }).await;
        sim.launch(partner, launch(sim, partner, "meanwhile")).await;
        all_at(&sim.leader, "confirmed", |it| !it.handshake.awaits_helper).await;
        sleep(secs(60)).await;
        let end = async || sim.helper.metadata().tasks[&task.key].ends_at;
        assert_eq!(end().await, None);
        drop(news);
        until("the Helper has heard", end).await;
    });
}

#[test]
fn each_operator_keeps_the_others_timeline_though_no_task_is_in_use() {
    with_a_task(async |sim, _, _| {
        sleep(secs(300)).await;
        for cluster in [&sim.leader, &sim.helper] {
            assert!(cluster.sent::<state::control::HearTestimony>() >= 4);
        }
    });
}

async fn change_at_helper(sim: &Sim, change: PartnerChange) {
    sim.helper.order(&ChangePartner { partner: "a".into(), change }).await.unwrap();
    sleep(secs(5)).await;
}

#[test]
fn a_suspension_holds_back_jobs_shares_and_launches_of_one_partner_and_rejects_no_report() {
    with_a_task(async |sim, a, task| {
        let b = sim.agree("b", LIMITS).await;
        let others = sim.launch(&b, launch(sim, &b, "page-load")).await;
        let (time, batch) = sim.past(task);
        sim.store(task, time, 2).await;
        sim.drain(task).await;
        change_at_helper(sim, PartnerChange::Suspended(true)).await;
        sim.store(task, time.plus(60), 3).await;
        let mut job = sim.collection(task, batch);
        sim.keeps_waiting(&mut job, secs(300)).await;
        assert_eq!(sim.counts(&sim.leader, task).await.pending, 3);
        let verdicts = sim.launch_all(a, &[launch(sim, a, "new")], false).await;
        assert!(
            matches!(&verdicts[0], Verdict::Refused(cause) if cause.contains("suspended")),
            "{verdicts:?}"
        );
        assert_that_it_counts(sim, &others, 2).await;

        change_at_helper(sim, PartnerChange::Suspended(false)).await;
        assert_eq!(sim.wait(&mut job).await.unwrap().count, 2);
        assert_eq!(sim.collect(task, dap::Interval::of(batch.end)).await.unwrap().count, 3);
    });
}

#[test]
fn a_quota_holds_for_the_whole_cluster_whichever_node_is_down_and_rejects_no_report() {
    for down in [None, Some(0), Some(1), Some(2)] {
        with_a_task(async |sim, _, task| {
            change_at_helper(sim, PartnerChange::MaxRate(1.try_into().ok())).await;
            down.into_iter().for_each(|place| sim.helper.crash(sim.helper.ids()[place]));
            let ((time, batch), began) = (sim.past(task), tokio::time::Instant::now());
            let (mut counted, mut largest_step) = (0, 0);
            for _ in 0..150 {
                sim.store(task, time, 5).await;
                sleep(secs(2)).await;
                let before = std::mem::replace(&mut counted, sim.counts(&sim.helper, task).await.aggregated);
                largest_step = largest_step.max(counted - before);
                assert!(
                    counted <= began.elapsed().as_secs() + largest_step,
                    "{counted} in {:?}",
                    began.elapsed()
                );
            }
            assert!(counted > 250, "only {counted} in {:?}", began.elapsed());
            change_at_helper(sim, PartnerChange::MaxRate(None)).await;
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 750);
        });
    }
}

/// Whether some node of the Leader would now make 100 MB of the task's bulk uploads wait.
fn is_throttled(sim: &Sim, task: &TaskInfo) -> bool {
    sim.leader.nodes().iter().any(|node| {
        let task = node.task(task.key).now_or_never().unwrap().unwrap();
        let admit =
            || tokio::task::unconstrained(node.leader().unwrap().uploads.await_credit(&task, 1 << 20));
        (0..100).any(|_| admit().now_or_never().map(|credit| credit.unwrap().spend()).is_none())
    })
}

/// For each task, whether it [is throttled](is_throttled) at any time in the next two minutes.
async fn get_throttled<const N: usize>(sim: &Sim, tasks: [&TaskInfo; N]) -> [bool; N] {
    let mut seen = [false; N];
    for _ in 0..240 {
        sleep(secs(1) / 2).await;
        seen.iter_mut().zip(tasks).for_each(|(seen, task)| *seen |= is_throttled(sim, task));
    }
    seen
}

async fn bulk_task(sim: &Sim, partner: &str, limits: Limits) -> Arc<TaskInfo> {
    let partner = sim.agree(partner, limits).await;
    sim.launch(&partner, sim.launch_of(&partner, "bulk", &TaskSpec::new(Draft::V18))).await
}

/// Uploads reports of which no job is made for ten seconds.
async fn deliver_as_backlog(sim: &Sim, reports: &[Arc<Report>]) {
    let pause = |is_paused| state::control::PauseTask { task: reports[0].task.key, is_paused };
    sim.leader.order(&pause(true)).await.unwrap();
    sleep(secs(5)).await;
    sim.deliver(reports).await;
    sleep(secs(10)).await;
    sim.leader.order(&pause(false)).await.unwrap();
}

#[test]
fn a_partner_that_is_behind_slows_no_others_bulk_uploads() {
    scenario(Setup::new([]), async |sim| {
        let (slow, other) = (bulk_task(sim, "a", LIMITS).await, bulk_task(sim, "b", LIMITS).await);
        deliver_as_backlog(sim, &sim.reports(&slow, sim.past(&slow).0, 3)).await;
        assert_eq!(get_throttled(sim, [&slow, &other]).await, [true, false]);
    });
}

/// A busy node writes many uploads to a second lane, so it has such copies though no client has sent any.
#[test]
fn copies_that_are_dropped_while_the_helper_takes_no_job_slow_no_bulk_upload() {
    scenario(Setup::new([]), async |sim| {
        let task = bulk_task(sim, "a", LIMITS).await;
        let reports = sim.store(&task, sim.past(&task).0, 3).await;
        sim.drain(&task).await;
        change_at_helper(sim, PartnerChange::Suspended(true)).await;
        deliver_as_backlog(sim, &reports).await;
        assert_eq!(get_throttled(sim, [&task]).await, [false]);
        assert_eq!(sim.counts(&sim.leader, &task).await.duplicate, 3);
        change_at_helper(sim, PartnerChange::Suspended(false)).await;
    });
}

#[test]
fn a_partner_whose_helper_hangs_leaves_the_leaders_memory_to_the_others() {
    let mut setup = Setup::new([]);
    setup.settings.jobs_memory_mb = 1;
    scenario(setup, async |sim| {
        let other = bulk_task(sim, "b", LIMITS).await;
        let (partner, mut tasks) = (sim.agree("a", LIMITS).await, Vec::new());
        for name in 0..100 {
            tasks.push(sim.launch(&partner, launch(sim, &partner, &name.to_string())).await);
        }
        all_at(&sim.leader, "confirmed", |it| !it.handshake.awaits_helper).await;
        let (spared, node) = (other.key, sim.leader.leader_of(sim.leader.lanes()[0]));
        sim.wire.script(move |sent| if sent.task.key == spared { Act::Pass } else { Act::Delay(secs(60)) });
        for task in tasks.iter().chain([&other]) {
            sleep(if task.key == spared { secs(3) } else { secs(0) }).await;
            sim.upload(node, &sim.reports(task, sim.past(task).0, 1)).await;
        }
        let began = tokio::time::Instant::now();
        sim.drain(&other).await;
        assert!(began.elapsed() < secs(8), "the other partner's reports waited {:?}", began.elapsed());
        sim.wire.heal();
    });
}

/// The memory holds eight jobs.
#[test]
fn tasks_without_an_agreement_are_one_partner_that_has_all_the_memory_until_another_has_a_task() {
    for (has_other, jobs) in [(false, 8), (true, 6)] {
        let mut setup = Setup::new([(); 10].map(|()| TaskSpec::new(Draft::V09)));
        setup.settings.jobs_memory_mb = 1;
        scenario(setup, async |sim| {
            if has_other {
                bulk_task(sim, "b", LIMITS).await;
                all_at(&sim.leader, "confirmed", |it| !it.handshake.awaits_helper).await;
            }
            let (sends, node) = (sim.wire.always(|| Act::Lose), sim.leader.leader_of(sim.leader.lanes()[0]));
            let reports = (0..10).map(|at| sim.reports(&sim.task(at), sim.past(&sim.task(at)).0, 1));
            futures::future::join_all(reports.map(async |reports| sim.upload(node, &reports).await)).await;
            sleep(secs(4)).await;
            assert_eq!(sends(), jobs);
            sim.wire.heal();
        });
    }
}

/// Its test jobs pass meanwhile, as they would if the Helper refused the report itself. A Helper of 0.8.0 defers even the smallest job.
#[test]
fn a_lone_report_that_a_quota_defers_for_minutes_is_not_taken_for_a_bad_one() {
    scenario(Setup::new([]), async |sim| {
        let task = &bulk_task(sim, "a", LIMITS).await;
        let (time, batch) = sim.past(task);
        sim.store(task, time, 500).await;
        sim.drain(task).await;
        _ = sim.wire.always(Act::over_quota);
        for _ in 0..10 {
            sleep(secs(20)).await;
            sim.store(task, time, 1).await;
        }
        sleep(secs(200)).await;
        assert_eq!(sim.counts(&sim.leader, task).await.pending, 10);
        sim.wire.heal();
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 510);
    });
}

/// The simulator's own audit checks each report's fate and each total.
#[test]
fn launches_and_retirements_among_crashes_and_lost_messages_cost_no_report() {
    for seed in 0..8 {
        let outcome = run(seed, async |env| {
            let sim = Sim::start(&env, &Setup::new([])).await;
            let partner = sim.agree("a", LIMITS).await;
            for round in 0..6 {
                *env.weather.lock() = Weather { loss: 0.02, lateness: 0.01 };
                let cluster = env.one_of([&sim.leader, &sim.helper]);
                let restart = async {
                    sleep(env.millis(0..2000)).await;
                    cluster.restart(cluster.any_id());
                };
                let work = async {
                    let task = sim.launch(&partner, launch(&sim, &partner, &round.to_string())).await;
                    let (time, batch) = sim.past(&task);
                    sim.store(&task, time, 3).await;
                    sim.leader.order(&RetireTasks { tasks: vec![task.key], now: sim.leader.time() }).await;
                    assert_eq!(sim.collect(&task, batch).await.unwrap().count, 3);
                };
                futures::join!(restart, work);
            }
            sim.finish().await;
            all_at(&sim.helper, "ended by agreement", |it| it.handshake.is_end_agreed).await;
        });
        assert_eq!(outcome.err(), None, "seed {seed}");
    }
}
