//! Late reports, and the Leader's jobs of several buckets. The history checks on every send that it is byte-identical.

use std::sync::Arc;

use aggregator::AlarmKind;
use dap::{Draft, Interval, Reason, Time, Vdaf};
use state::{
    BucketState, Format, Request, Switch,
    lane::{CreateJob, FinishJob},
    shard::{Claims, Commit},
};
use tokio::time::{Instant, sleep};

use crate::harness::*;

/// One report for each of these numbers of buckets before `time`.
fn spread(
    sim: &Sim,
    task: &Arc<TaskInfo>,
    time: Time,
    ages: impl IntoIterator<Item = u64>,
) -> Vec<Arc<Report>> {
    let times = ages.into_iter().map(|age| time.minus(age * task.dap.time_precision_secs));
    times.flat_map(|time| sim.reports(task, time, 1)).collect()
}

/// Uploads to the first lane, through its leader.
pub async fn upload_to_one_lane(sim: &Sim, reports: &[Arc<Report>]) {
    let node = sim.leader.leader_of(sim.leader.lanes()[0]);
    let at_once = if reports[0].task.dap.draft == Draft::V18 { reports.len() } else { 1 };
    let uploads = reports.chunks(at_once).map(|reports| sim.upload(node, reports));
    let fates = futures::future::join_all(uploads).await.concat();
    assert!(fates.iter().all(|fate| *fate == Upload::Stored));
}

/// Entries of five punctual reports and three late ones, which are spread over 160 buckets.
async fn upload_mixed_entries(sim: &Sim, task: &Arc<TaskInfo>, time: Time, entries: u64) {
    for entry in 0..entries {
        let late = (3 * entry..3 * entry + 3).map(|number| 1 + number % 160);
        upload_to_one_lane(sim, &spread(sim, task, time, late.chain([0; 5]))).await;
    }
}

#[test]
fn a_run_reads_no_body_of_the_entries_that_it_only_reaches_across() {
    scenario(Setup::new([TaskSpec::new(Draft::V18); 2]), async |sim| {
        let (light, paused, lane) = (sim.task(0), sim.task(1), sim.leader.lanes()[0]);
        let pause = async |task: &TaskInfo, is_paused| {
            sim.leader.order(&state::control::PauseTask { task: task.key, is_paused }).await.unwrap()
        };
        pause(&light, true).await;
        pause(&paused, true).await;
        sleep(secs(3)).await;
        let (time, mut stored) = (sim.past(&light).0, 0);
        for _ in 0..10 {
            let reports = sim.reports(&light, time, 1);
            stored += reports[0].bytes.len();
            upload_to_one_lane(sim, &reports).await;
            upload_to_one_lane(sim, &sim.reports(&paused, time, 20)).await;
        }
        sim.leader.group(lane, |group| group.bytes_read = 0);
        pause(&light, false).await;
        sim.drain(&light).await;
        assert_eq!(sim.leader.group(lane, |group| group.bytes_read), stored);
        pause(&paused, false).await;
        sim.finish().await;
    });
}

#[test]
fn a_backlog_with_late_reports_makes_full_jobs_and_reads_each_entry_once() {
    let mut setup = Setup::new([TaskSpec::new(Draft::V18)]);
    (setup.settings.job_kb, setup.settings.jobs_memory_mb) = (256, 1);
    scenario(setup, async |sim| {
        let (task, lane) = (sim.task(0), sim.leader.lanes()[0]);
        let ((time, batch), claims) = (sim.past(&task), sim.leader.hold::<Claims>(Leg::Request, None));
        upload_mixed_entries(sim, &task, time, 160).await;
        sim.leader.group(lane, |group| group.reads.clear());
        drop(claims);
        sim.drain(&task).await;
        let jobs = sim.helper.committed::<Commit>().len();
        assert!(jobs <= 20, "1,280 reports made {jobs} jobs");
        assert_eq!(sim.leader.group(lane, |group| group.reads.values().copied().max()), Some(1));
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 800);
        sim.finish().await;
    });
}

#[test]
fn reports_from_all_over_the_near_future_make_about_one_job_a_minute() {
    scenario(Setup::new([TaskSpec { precision_secs: 3600, ..TaskSpec::new(Draft::V09) }]), async |sim| {
        let (task, now) = (sim.task(0), sim.leader.time());
        let reports = (1..29).flat_map(|step| sim.reports(&task, now.plus(10 * step), 1));
        upload_to_one_lane(sim, &Vec::from_iter(reports)).await;
        sim.drain(&task).await;
        assert_eq!(sim.counts(&sim.leader, &task).await.aggregated, 28);
        let jobs = sim.helper.committed::<Commit>().len();
        assert!(jobs <= 6, "28 reports made {jobs} jobs");
    });
}

#[test]
fn reports_that_have_waited_do_not_linger_again_when_they_are_first_listed() {
    // A lane that has not left format 1 has a run for each bucket, so it lists these a few hundred at a time.
    scenario(Setup { format: Format::V1, ..Setup::new([TaskSpec::new(Draft::V18)]) }, async |sim| {
        let _switches = sim.leader.hold::<Switch>(Leg::Request, None);
        sim.raise_formats().await;
        let (task, claims) = (sim.task(0), sim.leader.hold::<Claims>(Leg::Request, None));
        upload_to_one_lane(sim, &spread(sim, &task, sim.past(&task).0, 0..2000)).await;
        sleep(secs(4)).await;
        drop(claims);
        let start = Instant::now();
        let runs =
            || sim.leader.committed::<CreateJob>().iter().map(|(it, _)| it.stretches.len()).sum::<usize>();
        until("every report is in a job", async || runs() >= 2000).await;
        assert!(start.elapsed() < secs(5), "{:?}", start.elapsed());
    });
}

#[test]
fn a_sealed_bucket_among_the_late_reports_drains_before_the_rest_of_the_backlog() {
    let mut setup = Setup::new([TaskSpec::new(Draft::V18)]);
    (setup.settings.job_kb, setup.settings.jobs_memory_mb) = (8, 1);
    scenario(setup, async |sim| {
        let (task, (time, _)) = (sim.task(0), sim.past(&sim.task(0)));
        let due = spread(sim, &task, time, [1; 6]);
        upload_to_one_lane(sim, &due[..2]).await;
        sim.drain(&task).await;
        let claims = sim.leader.hold::<Claims>(Leg::Request, None);
        for _ in 0..100 {
            upload_to_one_lane(sim, &spread(sim, &task, time, [0, 0, 5, 9])).await;
        }
        upload_to_one_lane(sim, &due[2..]).await;
        let mut collection = sim.collection(&task, Interval::of(due[0].bucket()));
        sim.keeps_waiting(&mut collection, secs(3)).await;
        drop(claims);
        sim.drain(&task).await;
        let outcomes = sim.leader.committed::<FinishJob>();
        let last = outcomes.iter().rposition(|(it, _)| it.buckets.contains_key(&due[0].bucket())).unwrap();
        assert!(last < outcomes.len() / 3, "it was in job {last} of {}", outcomes.len());
        assert_eq!(sim.wait(&mut collection).await.unwrap().count, 6);
    });
}

#[test]
fn a_bucket_that_is_sealed_inside_an_open_job_waits_for_it_and_takes_no_later_report() {
    each_draft(async |sim, task| {
        let time = sim.past(task).0;
        let batch = Interval::of(sim.store(task, time.minus(60), 2).await[0].bucket());
        sim.drain(task).await;
        sim.wire.script(|_| Act::LoseReply);
        upload_to_one_lane(sim, &spread(sim, task, time, [0, 1, 2])).await;
        let mut collection = sim.collection(task, batch);
        sim.keeps_waiting(&mut collection, secs(10)).await;
        let fates = sim.deliver(&spread(sim, task, time, [1, 2])).await;
        assert_eq!(fates, [Upload::Refused(Refusal::TooLate), Upload::Stored]);
        sim.heal();
        assert_eq!(sim.wait(&mut collection).await.unwrap().count, 3);
        sim.finish().await;
    });
}

#[test]
fn a_bucket_that_expires_inside_an_open_job_changes_neither_its_bytes_nor_its_other_sums() {
    each_draft_with(short_lived, async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.wire.script(|sent| if sent.reports.is_empty() { Act::Pass } else { Act::LoseReply });
        upload_to_one_lane(sim, &spread(sim, task, time, [50, 50, 0, 0])).await;
        until("the Helper has the job", async || sim.counts(&sim.helper, task).await.aggregated == 4).await;
        assert_eq!(sim.helper.committed::<Commit>().len(), 1);
        sim.skip(secs(task.settings.expire_after_secs - 30 * 60)).await;
        let rows = sim.ledger(&sim.leader, task).await;
        assert_eq!(
            (rows[0].state, rows[0].counts.expired, rows[1].counts.pending),
            (BucketState::Expired, 2, 2)
        );
        sim.heal();
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 2);
        sim.finish().await;
    });
}

#[test]
fn each_claim_of_a_job_expires_with_its_own_bucket() {
    each_draft_with(short_lived, async |sim, task| {
        let (time, claims) = (sim.past(task).0, sim.leader.hold::<Claims>(Leg::Request, None));
        upload_to_one_lane(sim, &spread(sim, task, time, [50, 0, 0])).await;
        sim.skip(secs(DAY_SECS + 30 * 60)).await;
        drop(claims);
        sim.drain(task).await;
        let counts = sim.counts(&sim.leader, task).await;
        assert_eq!((counts.aggregated, counts.rejected), (2, [(Reason::ReportDropped, 1)].into()));
        assert_eq!(sim.counts(&sim.helper, task).await.stored, 2, "the old report was never sent");
    });
}

#[test]
fn a_lane_that_switches_format_drains_its_queues_of_single_buckets() {
    for draft in DRAFTS {
        scenario(Setup { format: Format::V1, ..Setup::new([TaskSpec::new(draft)]) }, async |sim| {
            let (task, (time, batch)) = (sim.task(0), sim.past(&sim.task(0)));
            let switches = sim.leader.hold::<Switch>(Leg::Request, None);
            let claims = sim.leader.hold::<Claims>(Leg::Request, None);
            sim.raise_formats().await;
            upload_mixed_entries(sim, &task, time, 22).await;
            drop(switches);
            sleep(secs(1)).await;
            upload_mixed_entries(sim, &task, time, 8).await;
            sim.leader.ids().into_iter().for_each(|id| sim.leader.restart(id));
            sleep(secs(1)).await;
            drop(claims);
            sim.heal();
            assert_eq!(sim.collect(&task, batch).await.unwrap().count, 150);
            sim.finish().await;
            let outcomes = sim.leader.committed::<FinishJob>();
            assert!(
                outcomes.iter().any(|(outcome, _)| outcome.buckets.len() > 50),
                "the old queues share jobs"
            );
        });
    }
}

#[test]
fn the_sums_of_long_vectors_in_many_buckets_fit_one_entry_on_both_sides() {
    let vdaf = &Vdaf::SumVec { length: 10_000, max: 1, chunk_length: 100 };
    let mut setup = Setup::new([TaskSpec { vdaf, ..TaskSpec::new(Draft::V18) }]);
    (setup.settings.job_kb, setup.settings.jobs_memory_mb) = (1 << 20, 1024);
    scenario(setup, async |sim| {
        let (task, claims) = (sim.task(0), sim.leader.hold::<Claims>(Leg::Request, None));
        // Their sums are over 38 MB.
        for reports in spread(sim, &task, sim.past(&task).0, 0..240).chunks(20) {
            upload_to_one_lane(sim, reports).await;
        }
        sim.leader.ids().into_iter().for_each(|id| sim.leader.restart(id));
        sleep(secs(1)).await;
        drop(claims);
        sim.drain(&task).await;
        assert_eq!(sim.counts(&sim.leader, &task).await.aggregated, 240);
        let leaders = sim.leader.committed::<FinishJob>().into_iter().map(|(it, _)| it.encode().len());
        let helpers = sim.helper.committed::<Commit>().into_iter().map(|(it, _)| it.encode().len());
        let longest = leaders.chain(helpers).max().unwrap();
        assert!((8 << 20..=16 << 20).contains(&longest), "{longest}");
    });
}

#[test]
fn a_log_that_lacks_reports_which_the_lane_lists_raises_an_alarm() {
    each_draft(async |sim, task| {
        let lane = sim.leader.lanes()[0];
        for is_in_a_job in [false, true] {
            sim.wire.script(|_| Act::Lose);
            let jobs = sim.leader.committed::<CreateJob>().len();
            upload_to_one_lane(sim, &spread(sim, task, sim.past(task).0, [0, 1])).await;
            until("there is a job", async || {
                !is_in_a_job || sim.leader.committed::<CreateJob>().len() > jobs
            })
            .await;
            sim.leader.group(lane, |group| group.hides_entries = true);
            until("the alarm is raised", async || sim.leader.has_alarm(AlarmKind::LogIncomplete)).await;
            sim.leader.group(lane, |group| group.hides_entries = false);
            sim.finish().await;
            assert!(!sim.leader.has_alarm(AlarmKind::LogIncomplete));
        }
    });
}

#[test]
fn an_entry_that_many_tasks_share_is_read_once() {
    scenario(Setup::new([TaskSpec::new(Draft::V18); 6]), async |sim| {
        let (tasks, lane) = (sim.tasks(), sim.leader.lanes()[0]);
        for _ in 0..5 {
            let reports = Vec::from_iter(tasks.iter().map(|task| sim.reports(task, sim.past(task).0, 1)));
            futures::future::join_all(reports.iter().map(|reports| upload_to_one_lane(sim, reports))).await;
        }
        let entries = sim.leader.committed::<state::lane::Store>();
        assert!(entries.iter().any(|(store, _)| store.sections.len() > 2), "no entry is shared");
        for task in &tasks {
            sim.drain(task).await;
        }
        assert_eq!(sim.leader.group(lane, |group| group.reads.values().copied().max()), Some(1));
    });
}
