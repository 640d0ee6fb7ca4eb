//! Operators, or clients, that hold a task with different parameters.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use aggregator::{
    AlarmKind,
    wire::test_job::{PARAMETERS_HEADER, describe},
};
use crypto::{Forgery, Measurement, Sharder};
use dap::{Draft, Reason, ReportId, Role, Secret, Task, Time, Vdaf};
use state::{
    Format, NodeId, TaskKey,
    aggregates::{ReadLedger, ReadOutcomes},
    control::{
        AddTask, DeclareSoftware, FixTask, PauseTask, RepairTask, Software, TaskSettings, WithdrawTask,
    },
    lane::{CreateJob, FinishJob},
};
use tokio::time::sleep;

use crate::harness::*;

type Mistake = fn(&mut TaskSettings);

const SLASH: Mistake = |settings| _ = settings.task.helper_url.pop();
const CHUNK_LENGTH: Mistake = |settings| settings.task.vdaf = Vdaf::Histogram { length: 48, chunk_length: 6 };
const LENGTH: Mistake = |settings| settings.task.vdaf = Vdaf::Histogram { length: 49, chunk_length: 7 };
const PRECISION: Mistake = |settings| settings.task.time_precision_secs = 3600;
const MINIMUM: Mistake = |settings| settings.task.min_batch_size += 1;
const AGE: Mistake = |settings| settings.max_report_age_secs = 3600;
const EXPIRY: Mistake = |settings| settings.expire_after_secs += DAY_SECS;
const VERIFY_KEY: Mistake =
    |settings| settings.verify_key = Secret::new(vec![7; settings.verify_key.expose().len()]);

fn right_settings(sim: &Sim, task: &TaskInfo, role: Role) -> TaskSettings {
    match role {
        Role::Leader => task.leader_settings(&sim.helper),
        Role::Helper => task.settings.clone(),
    }
}

fn cluster(sim: &Sim, role: Role) -> &Cluster {
    match role {
        Role::Leader => &sim.leader,
        Role::Helper => &sim.helper,
    }
}

/// Adds a task that its clients have right, and the operators in `mistaken` wrong. Like one from before format 6, it takes
/// uploads unconfirmed.
async fn add_task(sim: &Sim, draft: Draft, mistaken: &[Role], mistake: Mistake) -> Arc<TaskInfo> {
    let task = Arc::new(TaskInfo::new(&sim.env, TaskKey(1), &TaskSpec::new(draft), &sim.leader, &sim.helper));
    for role in [Role::Helper, Role::Leader] {
        let mut settings = right_settings(sim, &task, role);
        if mistaken.contains(&role) {
            mistake(&mut settings);
        }
        cluster(sim, role).order(&AddTask(settings)).await.unwrap();
    }
    sim.history.record.lock().tasks.push(task.clone());
    sleep(secs(3)).await;
    task
}

async fn repair(sim: &Sim, task: &TaskInfo, role: Role) {
    cluster(sim, role).repair(right_settings(sim, task, role)).await.unwrap();
}

/// A report from a client that holds the task as `believed`.
fn stray_report(sim: &Sim, task: &Arc<TaskInfo>, believed: &Task, time: Time) -> Arc<Report> {
    let sharder = Sharder::new(believed, sim.leader.key.config(1), sim.helper.key.config(1)).unwrap();
    let id = ReportId(sim.env.bytes());
    let bytes = sharder.reports(&[(id, time, Measurement::Histogram(0))]).unwrap().remove(0).into();
    Arc::new(Report { task: task.clone(), id, time, counter: 0, forgery: None, bytes })
}

fn details(sim: &Sim, kind: AlarmKind) -> String {
    let alarms = sim.leader.nodes().into_iter().flat_map(|node| node.alarms());
    alarms.filter(|alarm| alarm.kind == kind).map(|alarm| alarm.detail).collect()
}

#[test]
fn a_mismatch_pauses_the_task_and_it_resumes_once_repaired() {
    let cases = [
        (Draft::V18, Role::Helper, SLASH, "helper_url"),
        (Draft::V18, Role::Leader, SLASH, "helper_url"),
        (Draft::V18, Role::Helper, PRECISION, "time_precision"),
        (Draft::V18, Role::Leader, VERIFY_KEY, "verify_key"),
        (Draft::V09, Role::Helper, CHUNK_LENGTH, "vdaf"),
        (Draft::V09, Role::Helper, LENGTH, "vdaf"),
        (Draft::V09, Role::Leader, VERIFY_KEY, "verify_key"),
        (Draft::V18, Role::Helper, AGE, "max_report_age"),
        (Draft::V18, Role::Leader, EXPIRY, "expire_after"),
        (Draft::V09, Role::Helper, PRECISION, "time_precision"),
        (Draft::V09, Role::Helper, MINIMUM, "min_batch_size"),
    ];
    for (draft, role, mistake, parameter) in cases {
        scenario(Setup::new([]), async |sim| {
            let task = add_task(sim, draft, &[role], mistake).await;
            let (time, batch) = sim.past(&task);
            for id in sim.leader.ids() {
                sim.upload(id, &sim.reports(&task, time, 2)).await;
            }
            sleep(secs(120)).await;
            assert_eq!(sim.counts(&sim.leader, &task).await.pending, 6);
            assert!(details(sim, AlarmKind::TaskPaused).contains(parameter));
            repair(sim, &task, role).await;
            assert_eq!(sim.collect(&task, batch).await.unwrap().count, 6);
            until("the alarm ends", async || !sim.leader.has_alarm(AlarmKind::TaskPaused)).await;
        });
    }
}

#[test]
fn only_a_task_that_was_never_repaired_shows_that_a_report_has_not_counted() {
    for mistaken in [&[][..], &[Role::Leader]] {
        scenario(Setup::new([]), async |sim| {
            let task = add_task(sim, Draft::V18, mistaken, MINIMUM).await;
            let (time, batch) = sim.past(&task);
            for &role in mistaken {
                repair(sim, &task, role).await;
            }
            sim.store(&task, time, 60).await;
            assert_eq!(sim.collect(&task, batch).await.unwrap().count, 60);
            sleep(secs(10)).await;
            let (node, unsent) = (sim.leader.any_node().unwrap(), [ReportId(sim.env.bytes())]);
            let answers = aggregator::leader::uncounted(&node, task.key, time, &unsent).await.unwrap();
            assert_eq!(answers, [mistaken.is_empty()]);
        });
    }
}

#[test]
fn a_foreign_helper_that_cannot_decrypt_the_test_report_pauses_the_task() {
    scenario(Setup::new([]), async |sim| {
        sim.wire.is_foreign.store(true, Ordering::Relaxed);
        let task = add_task(sim, Draft::V18, &[Role::Helper], SLASH).await;
        let (time, batch) = sim.past(&task);
        sim.store(&task, time, 4).await;
        sleep(secs(60)).await;
        assert!(details(sim, AlarmKind::TaskPaused).contains("cannot decrypt"));
        repair(sim, &task, Role::Helper).await;
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 4);
        let counts = sim.counts(&sim.leader, &task).await;
        assert_eq!((counts.stored, counts.aggregated), (4, 4), "no test report is in the Leader's ledger");
    });
}

#[test]
fn a_task_pauses_before_the_format_is_raised_too() {
    scenario(Setup { format: Format::PREVIOUS, ..Setup::new([]) }, async |sim| {
        let task = add_task(sim, Draft::V18, &[Role::Helper], SLASH).await;
        sim.store(&task, sim.past(&task).0, 4).await;
        sleep(secs(60)).await;
        assert_eq!(sim.counts(&sim.leader, &task).await.pending, 4);
        assert!(sim.leader.has_alarm(AlarmKind::TaskPaused));
    });
}

#[test]
fn jobs_that_were_made_while_the_helper_was_away_wait_for_the_test_too() {
    for role in [Role::Helper, Role::Leader] {
        scenario(Setup::new([]), async |sim| {
            sim.wire.proxy(|_| Act::Unreachable);
            let task = add_task(sim, Draft::V18, &[role], SLASH).await;
            let (time, batch) = sim.past(&task);
            sim.store(&task, time, 4).await;
            sleep(secs(30)).await;
            sim.heal();
            until("the task is paused", async || sim.leader.has_alarm(AlarmKind::TaskPaused)).await;
            repair(sim, &task, role).await;
            assert_eq!(sim.collect(&task, batch).await.unwrap().count, 4);
        });
    }
}

#[test]
fn a_helper_node_that_has_not_heard_of_a_repair_rejects_nothing() {
    scenario(Setup::new([]), async |sim| {
        let task = add_task(sim, Draft::V18, &[Role::Helper], SLASH).await;
        let leader = ForeignLeader::new(sim, &task);
        let job = leader.job(&sim.reports(&task, sim.past(&task).0, 2));
        repair(sim, &task, Role::Helper).await;
        assert_eq!(leader.verdicts(&job).await, [Ok(()); 2]);
    });
}

#[test]
fn reports_for_a_url_that_both_operators_mistyped_wait_for_both_repairs() {
    scenario(Setup::new([]), async |sim| {
        let task = add_task(sim, Draft::V18, &[Role::Leader, Role::Helper], SLASH).await;
        let (time, batch) = sim.past(&task);
        sim.store(&task, time, 4).await;
        sleep(secs(60)).await;
        assert!(details(sim, AlarmKind::ReportsHeld).contains(&format!("{:?}", task.dap.helper_url)));
        for role in [Role::Leader, Role::Helper] {
            assert_eq!(sim.counts(&sim.leader, &task).await.pending, 4);
            repair(sim, &task, role).await;
            sleep(secs(30)).await;
        }
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 4);
        until("the alarm ends", async || !sim.leader.has_alarm(AlarmKind::ReportsHeld)).await;
    });
}

#[test]
fn an_attempt_that_began_before_a_repair_rejects_nothing() {
    scenario(Setup::new([]), async |sim| {
        let task = add_task(sim, Draft::V18, &[Role::Leader, Role::Helper], SLASH).await;
        let (time, batch) = sim.past(&task);
        let reads = sim.leader.hold_from::<CreateJob>(Leg::Reply, NodeId(1));
        sim.upload(NodeId(1), &sim.reports(&task, time, 2)).await;
        reads.caught().await;
        for role in [Role::Helper, Role::Leader] {
            repair(sim, &task, role).await;
            for node in cluster(sim, role).nodes() {
                node.refresh().await.unwrap();
            }
        }
        sim.upload(NodeId(2), &sim.reports(&task, time, 2)).await;
        until("another job is answered", async || !sim.leader.committed::<FinishJob>().is_empty()).await;
        drop(reads);
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 4);
    });
}

#[test]
fn reports_for_a_mistyped_url_hold_up_no_other_and_are_rejected_once_one_passes() {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let task = sim.task(0);
        let (time, batch) = sim.past(&task);
        let mut mistyped = task.dap.clone();
        mistyped.helper_url.pop();
        let stray = stray_report(sim, &task, &mistyped, time);
        sim.leader.serve(NodeId(1), task.upload_request(&[stray])).await.unwrap();
        until("the report is held", async || sim.leader.has_alarm(AlarmKind::ReportsHeld)).await;
        sim.store(&task, time, 2).await;
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 2);
        assert_eq!(sim.counts(&sim.leader, &task).await.rejected, [(Reason::HpkeDecryptError, 1)].into());
    });
}

#[test]
fn junk_uploads_never_pause_a_task_and_tests_leave_no_trace() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        for forgery in [Forgery::HelperUndecryptable, Forgery::LeaderUndecryptable].repeat(5) {
            sim.deliver(&[sim.forged(task, time, forgery)]).await;
            sleep(secs(6)).await;
            assert!(!sim.leader.has_alarm(AlarmKind::TaskPaused));
        }
        sim.store(task, time, 2).await;
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 2);
        let [leader, helper] = [sim.counts(&sim.leader, task).await, sim.counts(&sim.helper, task).await];
        assert_eq!([leader.stored, helper.stored], [12, 7]);
    });
}

#[test]
fn a_report_whose_length_shows_other_parameters_is_refused_at_upload() {
    each_draft(async |sim, task| {
        for vdaf in [5, 6, 9].map(|chunk_length| Vdaf::Histogram { length: 48, chunk_length }) {
            let stray = stray_report(sim, task, &Task { vdaf, ..task.dap.clone() }, sim.leader.time());
            let reply = sim.leader.serve(NodeId(1), task.upload_request(&[stray])).await.unwrap();
            match task.dap.draft {
                Draft::V09 => assert!(problem(&reply).detail.contains("chunk_length")),
                Draft::V18 | Draft::V21 => assert!(!reply.body().is_empty()),
            }
        }
        assert_eq!(sim.counts(&sim.leader, task).await.stored, 0);
    });
}

#[test]
fn a_repair_changes_nothing_that_stored_reports_or_privacy_rest_on() {
    let age: Mistake = |settings| settings.max_report_age_secs += 1;
    let cases =
        [(Role::Helper, VERIFY_KEY), (Role::Leader, PRECISION), (Role::Leader, LENGTH), (Role::Leader, age)];
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        for (role, change) in cases {
            let mut settings = right_settings(sim, &sim.task(0), role);
            change(&mut settings);
            assert!(cluster(sim, role).order(&RepairTask(settings)).await.is_err());
        }
    });
}

#[test]
fn no_lie_gets_a_report_verified_under_a_second_key() {
    for (draft, lie) in [(Draft::V09, Lie::Reject(Reason::ReportTooEarly)), (Draft::V18, Lie::Refuse(403))] {
        scenario(Setup::new([]), async |sim| {
            let liar = Liar::add(sim, &TaskSpec::new(draft)).await;
            *liar.lie.lock() = lie;
            liar.upload(sim).await;
            until("a job is sent", async || *liar.jobs.lock() > 0).await;
            sleep(secs(1)).await;
            let outcome = liar.ask_for_repair(sim).await;
            liar.fall_silent();
            let jobs = *liar.jobs.lock();
            until("the report is sent again", async || *liar.jobs.lock() > jobs).await;
            assert!(outcome.unwrap_err().0.contains("new task"));
        });
    }
}

#[test]
fn a_repair_that_would_lose_the_waiting_reports_is_refused() {
    scenario(Setup::new([]), async |sim| {
        let task = add_task(sim, Draft::V18, &[Role::Helper], MINIMUM).await;
        let (time, batch) = sim.past(&task);
        sim.store(&task, time, 4).await;
        until("the task is paused", async || sim.leader.has_alarm(AlarmKind::TaskPaused)).await;
        assert!(details(sim, AlarmKind::TaskPaused).contains("repair the Helper's"));
        let mut like_the_helper = right_settings(sim, &task, Role::Leader);
        MINIMUM(&mut like_the_helper);
        assert!(sim.leader.repair(like_the_helper).await.unwrap_err().0.contains("would be lost"));
        repair(sim, &task, Role::Helper).await;
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 4);
    });
}

#[test]
fn every_node_judges_a_repair_by_the_reports_of_all_lanes() {
    for (mistaken, is_allowed) in [(Role::Helper, false), (Role::Leader, true)] {
        // Seven nodes make two triples, which share no lane, and a spare, which has none.
        scenario(Setup { nodes: [7, 3], ..Setup::new([]) }, async |sim| {
            let task = add_task(sim, Draft::V18, &[mistaken], MINIMUM).await;
            sim.upload(NodeId(1), &sim.reports(&task, sim.past(&task).0, 4)).await;
            let mut like_the_helper = right_settings(sim, &task, Role::Leader);
            if mistaken == Role::Helper {
                MINIMUM(&mut like_the_helper);
            }
            for node in sim.leader.nodes() {
                let verdict =
                    until("it is judged", async || node.check_repair(&like_the_helper).await.ok()).await;
                assert_eq!(verdict.is_ok(), is_allowed, "at {:?}", node.id);
            }
        });
    }
}

#[test]
fn the_alarm_blames_the_leader_when_the_waiting_reports_do_not_fit_it() {
    scenario(Setup::new([]), async |sim| {
        let task = add_task(sim, Draft::V18, &[Role::Leader], MINIMUM).await;
        sim.store(&task, sim.past(&task).0, 4).await;
        until("the task is paused", async || sim.leader.has_alarm(AlarmKind::TaskPaused)).await;
        assert!(details(sim, AlarmKind::TaskPaused).contains("repair the Leader's"));
    });
}

#[test]
fn a_working_task_gets_an_alarm_for_such_a_difference_and_goes_on() {
    scenario(Setup::new([]), async |sim| {
        sim.wire.is_foreign.store(true, Ordering::Relaxed);
        let task = add_task(sim, Draft::V09, &[Role::Helper], AGE).await;
        let (time, batch) = sim.past(&task);
        sim.store(&task, time, 2).await;
        sim.drain(&task).await;
        // Both operators upgrade, so the Helper now describes the task.
        sim.wire.is_foreign.store(false, Ordering::Relaxed);
        sim.leader.ids().into_iter().for_each(|id| sim.leader.restart(id));
        sim.store(&task, time, 2).await;
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 4);
        assert!(details(sim, AlarmKind::TaskDiffers).contains("max_report_age"));
        assert!(!sim.leader.has_alarm(AlarmKind::TaskPaused));
        for node in sim.leader.nodes() {
            node.refresh().await.unwrap();
        }
        for id in sim.leader.ids() {
            let too_old_for_the_helper = sim.reports(&task, time.minus(2 * 3600), 1);
            let reply = sim.leader.serve(id, task.upload_request(&too_old_for_the_helper)).await.unwrap();
            assert!(problem(&reply).is(dap::ProblemType::ReportRejected));
        }
    });
}

#[test]
fn a_repair_that_overtakes_the_first_send_leaves_the_old_key_unused() {
    scenario(Setup::new([]), async |sim| {
        let liar = Liar::add(sim, &TaskSpec::new(Draft::V09)).await;
        let fixes = sim.leader.hold::<FixTask>(Leg::Request, None);
        sleep(secs(3)).await;
        liar.upload(sim).await;
        fixes.caught().await;
        liar.ask_for_repair(sim).await.unwrap();
        drop(fixes);
        until("the report is sent twice", async || *liar.jobs.lock() > 1).await;
    });
}

#[test]
fn a_task_from_before_the_raise_keeps_its_verify_key() {
    scenario(Setup { format: Format::V2, ..Setup::new([]) }, async |sim| {
        let liar = Liar::add(sim, &TaskSpec::new(Draft::V09)).await;
        assert!(liar.ask_for_repair(sim).await.is_err());
        sim.leader.raise_format().await;
        assert!(sim.leader.order(&RepairTask(liar.claim_another_key(sim))).await.is_err());
    });
}

#[test]
fn a_helper_is_not_repaired_under_a_job_that_it_has_begun_to_count() {
    scenario(Setup::new([TaskSpec::new(Draft::V09)]), async |sim| {
        let task = sim.task(0);
        let (time, batch) = sim.past(&task);
        let commits = sim.helper.hold::<state::shard::Commit>(Leg::Request, None);
        sim.store(&task, time, 2).await;
        commits.caught().await;
        let mut settings = task.settings.clone();
        PRECISION(&mut settings);
        assert!(sim.helper.repair(settings).await.is_err());
        drop(commits);
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 2);
    });
}

#[test]
fn reports_survive_a_repair_of_the_side_that_was_right() {
    scenario(Setup::new([]), async |sim| {
        let task = add_task(sim, Draft::V18, &[Role::Leader], MINIMUM).await;
        let (time, batch) = sim.past(&task);
        sim.store(&task, time, 4).await;
        until("the task is paused", async || sim.leader.has_alarm(AlarmKind::TaskPaused)).await;
        let mut like_the_leader = task.settings.clone();
        MINIMUM(&mut like_the_leader);
        sim.helper.repair(like_the_leader).await.unwrap();
        until("the reports are held", async || sim.leader.has_alarm(AlarmKind::ReportsHeld)).await;
        for role in [Role::Helper, Role::Leader] {
            repair(sim, &task, role).await;
        }
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 4);
    });
}

#[test]
fn an_operator_pauses_a_task_and_loses_nothing() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.leader.order(&PauseTask { task: task.key, is_paused: true }).await.unwrap();
        sleep(secs(3)).await;
        sim.store(task, time, 4).await;
        sleep(secs(60)).await;
        assert!(details(sim, AlarmKind::TaskPaused).contains("task resume"));
        assert_eq!(sim.counts(&sim.leader, task).await.pending, 4);
        sim.leader.order(&PauseTask { task: task.key, is_paused: false }).await.unwrap();
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 4);
        until("the alarm ends", async || !sim.leader.has_alarm(AlarmKind::TaskPaused)).await;
    });
}

#[test]
fn a_withdrawn_task_drops_its_reports_unsent_and_frees_only_its_name() {
    scenario(Setup::new([]), async |sim| {
        let task = add_task(sim, Draft::V18, &[Role::Helper], SLASH).await;
        sim.store(&task, sim.past(&task).0, 4).await;
        until("the task is paused", async || sim.leader.has_alarm(AlarmKind::TaskPaused)).await;
        let sends = sim.wire.always(|| Act::Pass);
        sim.leader.order(&WithdrawTask { task: task.key, now: sim.leader.time() }).await.unwrap();
        sim.drain(&task).await;
        assert_eq!(sim.counts(&sim.leader, &task).await.rejected, [(Reason::TaskExpired, 4)].into());
        until("the alarm ends", async || !sim.leader.has_alarm(AlarmKind::TaskPaused)).await;
        assert_eq!(sends(), 0);
        let mut settings = right_settings(sim, &task, Role::Leader);
        assert!(sim.leader.order(&AddTask(settings.clone())).await.is_err());
        settings.task.id = dap::TaskId(sim.env.bytes());
        assert_eq!(sim.leader.order(&AddTask(settings)).await, Ok(TaskKey(2)));
    });
}

#[test]
fn a_helper_that_is_repaired_wrongly_after_a_test_has_passed_rejects_nothing() {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let task = sim.task(0);
        let (time, batch) = sim.past(&task);
        sim.upload(NodeId(1), &[sim.forged(&task, time, Forgery::LeaderUndecryptable)]).await;
        sim.drain(&task).await;
        let mut settings = task.settings.clone();
        MINIMUM(&mut settings);
        sim.helper.repair(settings).await.unwrap();
        sim.upload(NodeId(1), &sim.reports(&task, time, 4)).await;
        until("the task is paused", async || sim.leader.has_alarm(AlarmKind::TaskPaused)).await;
        repair(sim, &task, Role::Helper).await;
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 4);
    });
}

#[test]
fn many_mistyped_jobs_do_not_delay_valid_reports() {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let task = sim.task(0);
        let time = sim.past(&task).0;
        let mut mistyped = task.dap.clone();
        mistyped.helper_url.pop();
        while sim.leader.committed::<CreateJob>().len() < 300 {
            let stray = stray_report(sim, &task, &mistyped, time);
            sim.leader.serve(NodeId(1), task.upload_request(&[stray])).await.unwrap();
            sleep(secs(2)).await;
        }
        sim.upload(NodeId(1), &sim.reports(&task, time, 2)).await;
        sleep(secs(5)).await;
        assert_eq!(sim.counts(&sim.leader, &task).await.aggregated, 2);
        sim.drain(&task).await;
    });
}

#[test]
fn a_helper_that_is_repaired_wrongly_while_a_job_is_on_its_way_refuses_it() {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let task = sim.task(0);
        let mut job = ForeignLeader::new(sim, &task).job(&sim.reports(&task, sim.past(&task).0, 2));
        job.request.headers_mut().insert(PARAMETERS_HEADER, describe(&task.settings));
        let mut settings = task.settings.clone();
        MINIMUM(&mut settings);
        sim.helper.repair(settings).await.unwrap();
        assert_eq!(ForeignLeader::new(sim, &task).send(&job.request).await.status(), 409);
    });
}

/// DAP has no request that makes a job depend on what a test has found.
#[test]
fn other_software_that_changes_between_a_test_and_its_job_costs_only_that_job() {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let task = sim.task(0);
        sim.make_helper_foreign().await;
        let tested = sim.leader.hold_next::<FixTask>(Leg::Reply);
        sim.upload(NodeId(1), &sim.reports(&task, sim.past(&task).0, 4)).await;
        tested.caught().await;
        sim.wire.proxy(|_| Act::RejectAs(Reason::HpkeDecryptError));
        drop(tested);
        sim.store(&task, sim.past(&task).0, 20).await;
        sleep(secs(60)).await;
        let counts = sim.counts(&sim.leader, &task).await;
        assert_eq!((counts.pending, counts.rejected), (20, [(Reason::HpkeDecryptError, 4)].into()));
    });
}

#[test]
fn a_difference_that_would_cost_every_report_pauses_the_task_though_a_proxy_strips_all_headers() {
    scenario(Setup::new([]), async |sim| {
        *sim.wire.strips.lock() = Some("splitsum");
        let task = add_task(sim, Draft::V09, &[Role::Helper], CHUNK_LENGTH).await;
        let partner = sim.leader.metadata().tasks[&task.key].partner;
        sim.leader.order(&DeclareSoftware { partner, software: Software::Splitsum }).await.unwrap();
        let (time, batch) = sim.past(&task);
        sim.upload(NodeId(1), &sim.reports(&task, time, 4)).await;
        until("the task is paused", async || sim.leader.has_alarm(AlarmKind::TaskPaused)).await;
        repair(sim, &task, Role::Helper).await;
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 4);
    });
}

#[test]
fn a_repair_ends_another_pause_though_every_inquiry_gets_503() {
    scenario(Setup::new([]), async |sim| {
        *sim.wire.strips.lock() = Some("splitsum");
        sim.make_helper_foreign().await;
        *sim.wire.status_of_unknown_paths.lock() = Some(503);
        let task = add_task(sim, Draft::V18, &[Role::Helper], MINIMUM).await;
        let (time, batch) = sim.past(&task);
        sim.store(&task, time, 4).await;
        until("the task is paused", async || sim.leader.has_alarm(AlarmKind::TaskPaused)).await;
        repair(sim, &task, Role::Helper).await;
        let collected = tokio::time::timeout(secs(120), sim.collect(&task, batch)).await;
        assert_eq!(collected.expect("the task stays paused").unwrap().count, 4);
    });
}

#[test]
fn a_test_job_that_is_called_invalid_lets_no_report_past_a_known_difference() {
    scenario(Setup::new([]), async |sim| {
        let task = add_task(sim, Draft::V18, &[Role::Leader], VERIFY_KEY).await;
        let (time, batch) = sim.past(&task);
        sim.wire.proxy(|sent| {
            if is_test(&sent.request) { Act::Refuse(super::invalid_message()) } else { Act::Pass }
        });
        sim.store(&task, time, 4).await;
        sleep(secs(60)).await;
        sim.heal();
        repair(sim, &task, Role::Leader).await;
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 4);
    });
}

#[test]
fn a_repair_is_judged_by_the_number_of_reports_and_not_of_runs() {
    // More than a lane reads whole, and fewer.
    for strays in [1100, 40] {
        scenario(Setup::new([]), async |sim| {
            let task = add_task(sim, Draft::V18, &[Role::Helper], MINIMUM).await;
            let mut like_the_helper = right_settings(sim, &task, Role::Leader);
            MINIMUM(&mut like_the_helper);
            let first = sim.past(&task).0.minus(60 * strays);
            sim.upload(NodeId(1), &sim.reports(&task, first, 2 * strays as usize)).await;
            for number in 1..=strays {
                let stray = stray_report(sim, &task, &like_the_helper.task, first.plus(60 * number));
                sim.leader.serve(NodeId(1), task.upload_request(&[stray])).await.unwrap();
            }
            assert!(sim.leader.repair(like_the_helper).await.unwrap_err().0.contains("would be lost"));
        });
    }
}

#[test]
fn many_reports_wait_for_a_repair_if_both_operators_are_wrong_alike() {
    scenario(Setup::new([]), async |sim| {
        let task = add_task(sim, Draft::V18, &[Role::Leader, Role::Helper], MINIMUM).await;
        let (time, batch) = sim.past(&task);
        sim.store(&task, time, 200).await;
        until("they are held", async || sim.leader.has_alarm(AlarmKind::ReportsHeld)).await;
        for role in [Role::Helper, Role::Leader] {
            repair(sim, &task, role).await;
        }
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 200);
    });
}

#[test]
fn a_difference_that_no_test_shows_costs_few_reports() {
    scenario(Setup::new([]), async |sim| {
        sim.wire.is_foreign.store(true, Ordering::Relaxed);
        let task = sim.add_task(&TaskSpec::new(Draft::V09)).await;
        sleep(secs(3)).await;
        // This Helper holds another verify key, until its operator mends that.
        sim.wire.script(|sent| {
            if sent.reports.is_empty() { Act::Pass } else { Act::RejectAs(Reason::VdafVerifyError) }
        });
        sim.store(&task, sim.past(&task).0, 1500).await;
        sleep(secs(60)).await;
        let counts = sim.counts(&sim.leader, &task).await;
        assert!(counts.pending > 750 && sim.leader.has_alarm(AlarmKind::ReportsHeld), "{counts:?}");
        sim.heal();
        sim.drain(&task).await;
        assert!(sim.counts(&sim.leader, &task).await.aggregated > 750);
    });
}

/// Stores `count` reports while a Helper of other software has a wrong verify key, mends that a minute later, and says how
/// many then count. If the Helper `keeps_verdicts`, it repeats those that it has given.
async fn count_after_wrong_verify_key(sim: &Sim, draft: Draft, count: usize, keeps_verdicts: bool) -> u64 {
    sim.wire.is_foreign.store(true, Ordering::Relaxed);
    let task = sim.add_task(&TaskSpec::new(draft)).await;
    sleep(secs(3)).await;
    let (mended_at, mut rejected) = (tokio::time::Instant::now() + secs(60), Vec::new());
    let oldest = sim.leader.time().minus(task.settings.max_report_age_secs + DAY_SECS);
    sim.wire.proxy(move |sent| {
        let reports = dap::job::decode_request(&sent.task.dap, sent.request.body()).unwrap_or_default();
        let is_wrong = tokio::time::Instant::now() < mended_at
            && reports.first().is_some_and(|it| it.share.metadata.time > oldest);
        if is_wrong || keeps_verdicts && sent.reports.iter().any(|id| rejected.contains(id)) {
            rejected.extend(sent.reports.iter().copied());
            return Act::RejectAs(Reason::VdafVerifyError);
        }
        Act::Pass
    });
    let (time, batch) = sim.past(&task);
    sim.store(&task, time, count).await;
    tokio::time::sleep_until(mended_at - secs(1)).await;
    assert_eq!(sim.counts(&sim.leader, &task).await.pending, count as u64);
    assert!(sim.leader.has_alarm(AlarmKind::ReportsHeld));
    sim.drain(&task).await;
    let counted = sim.counts(&sim.leader, &task).await.aggregated;
    // The audit of a collection allows no valid report to be missing.
    if counted == count as u64 {
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, counted);
    }
    counted
}

#[test]
fn a_wrong_verify_key_costs_no_report_if_the_helper_sets_its_task_up_anew() {
    for (draft, count) in [(Draft::V09, 5), (Draft::V09, 90), (Draft::V18, 5), (Draft::V18, 90)] {
        scenario(Setup::new([]), async |sim| {
            assert_eq!(count_after_wrong_verify_key(sim, draft, count, false).await, count as u64);
        });
    }
}

#[test]
fn a_wrong_verify_key_costs_few_reports_if_the_helper_keeps_its_verdicts() {
    scenario(Setup::new([]), async |sim| {
        let count = count_after_wrong_verify_key(sim, Draft::V18, 900, true).await;
        assert!(count >= 900 - 3 * 8, "{count}");
    });
}

#[test]
#[should_panic = "the first reports are rejected"]
fn a_wrong_verify_key_costs_no_report_if_the_helper_keeps_its_verdicts() {
    scenario(Setup::new([]), async |sim| {
        let count = count_after_wrong_verify_key(sim, Draft::V18, 90, true).await;
        assert_eq!(count, 90, "the first reports are rejected");
    });
}

#[test]
fn junk_does_not_keep_a_new_task_on_trial() {
    for valid_come_first in [false, true] {
        scenario(Setup::new([]), async |sim| {
            sim.wire.is_foreign.store(true, Ordering::Relaxed);
            let task = sim.add_task(&TaskSpec::new(Draft::V18)).await;
            sleep(secs(3)).await;
            let (time, batch) = sim.past(&task);
            let junk = Vec::from_iter((0..500).map(|_| sim.forged(&task, time, Forgery::BrokenProof)));
            let mut reports = [junk, sim.reports(&task, time, 20)];
            reports.rotate_left(valid_come_first.into());
            sim.upload(NodeId(1), &reports.concat()).await;
            assert_eq!(sim.collect(&task, batch).await.unwrap().count, 20);
        });
    }
}

#[test]
fn a_few_valid_reports_ahead_of_much_junk_end_a_trial_within_a_minute() {
    scenario(Setup::new([]), async |sim| {
        sim.wire.is_foreign.store(true, Ordering::Relaxed);
        let task = sim.add_task(&TaskSpec::new(Draft::V18)).await;
        sleep(secs(3)).await;
        let time = sim.past(&task).0;
        let mut reports = sim.reports(&task, time, 2);
        reports.extend((0..500).map(|_| sim.forged(&task, time, Forgery::BrokenProof)));
        sim.upload(NodeId(1), &reports).await;
        sleep(secs(60)).await;
        let counts = sim.counts(&sim.leader, &task).await;
        assert_eq!((counts.aggregated, counts.pending), (2, 0));
    });
}

#[test]
fn junk_in_very_many_buckets_is_read_in_parts_and_not_for_each_job() {
    let spec = TaskSpec { precision_secs: 1, ..TaskSpec::new(Draft::V18) };
    let mut setup = Setup::new([]);
    setup.settings.job_kb = 256;
    scenario(setup, async |sim| {
        let task = sim.add_task(&spec).await;
        sleep(secs(3)).await;
        let (time, buckets) = (sim.past(&task).0, ReadOutcomes::BUCKETS as u64 + 1);
        let junk = |back| sim.forged(&task, time.minus(back), Forgery::BrokenProof);
        sim.upload(NodeId(1), &Vec::from_iter((1..=buckets).map(junk))).await;
        sim.drain(&task).await;
        sim.make_helper_foreign().await;
        sim.leader.ids().into_iter().for_each(|id| sim.leader.restart(id));
        sleep(secs(5)).await;

        let ledgers = sim.leader.sent::<ReadLedger>();
        let lanes = sim.leader.lanes().len() as u64;
        // Each node reads for itself, and one that has led a lane since the restart may do so too.
        let reads = || sim.leader.ids().into_iter().map(|node| sim.leader.sent_by::<ReadOutcomes>(node));
        let before = Vec::from_iter(reads());
        let most_reads = || reads().zip(&before).map(|(now, before)| now - before).max().unwrap();
        let reading = sim.leader.hold::<ReadOutcomes>(Leg::Request, None);
        // Each of these fills a job.
        for _ in 0..4 {
            sim.upload(NodeId(1), &Vec::from_iter([0; 250].map(junk))).await;
            sleep(Duration::from_millis(100)).await;
        }
        reading.caught().await;
        assert_eq!(most_reads(), lanes, "one job of a node reads at a time");
        drop(reading);
        sleep(Duration::from_millis(50)).await;
        assert_eq!(most_reads(), lanes + 1, "it reads a second part, and serves all");
        sim.upload(NodeId(1), &sim.reports(&task, time, 4)).await;
        sleep(secs(60)).await;
        assert_eq!(sim.leader.sent::<ReadLedger>(), ledgers, "a whole ledger is read");
        assert_eq!(sim.counts(&sim.leader, &task).await.aggregated, 4);
    });
}
