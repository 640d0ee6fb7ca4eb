//! The jobs of many quiet tasks, which go in bundles.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use aggregator::AlarmKind;
use crypto::Forgery;
use dap::{Draft, Problem, Vdaf};
use futures::future::{join, join_all};
use state::{
    control::PauseTask,
    lane::{CreateJob, ReadSpan, Resend},
};
use tokio::time::sleep;

use crate::harness::*;

/// How many tasks get reports.
pub const TASKS: usize = 70;

/// Runs a story with [`TASKS`] tasks of both drafts under one agreement, which has this many `others`.
fn among(others: usize, story: impl AsyncFnOnce(&Arc<Sim>, &[Arc<TaskInfo>])) {
    scenario(Setup::new([]), async |sim| {
        let specs =
            Vec::from_iter([Draft::V09, Draft::V18].map(TaskSpec::new).into_iter().cycle().take(TASKS));
        story(sim, &sim.launch_among(&specs, others).await).await;
    });
}

pub async fn fill(sim: &Sim, tasks: &[Arc<TaskInfo>], time: dap::Time) {
    join_all(tasks.iter().map(|task| sim.store(task, time, 2))).await;
}

pub async fn assert_counts(sim: &Sim, tasks: &[Arc<TaskInfo>], count: u64) {
    for task in tasks {
        sim.drain(task).await;
        for cluster in [&sim.leader, &sim.helper] {
            assert_eq!(sim.counts(cluster, task).await.aggregated, count);
        }
    }
}

#[test]
fn the_first_jobs_of_many_tasks_share_a_few_requests() {
    among(0, async |sim, tasks| {
        let (time, before) = (sim.past(&tasks[0]).0, sim.wire.traffic[0].load(Relaxed));
        fill(sim, tasks, time).await;
        sleep(secs(4)).await;
        assert!(sim.wire.traffic[0].load(Relaxed) - before < TASKS / 3);
        assert_eq!(
            sim.leader.nodes().iter().map(|it| it.reports_aggregated()).sum::<u64>(),
            2 * TASKS as u64
        );
        for (task, forgery) in tasks.iter().zip([Forgery::LeaderUndecryptable, Forgery::HelperUndecryptable])
        {
            sim.deliver(&[sim.forged(task, time, forgery)]).await;
        }
        assert_counts(sim, tasks, 2).await;
    });
}

#[test]
fn reports_wait_for_company_unless_a_collector_asks() {
    among(930, async |sim, tasks| {
        let (time, batch) = sim.past(&tasks[0]);
        let trickle = async {
            loop {
                for node in sim.leader.ids() {
                    sim.upload(node, &sim.reports(&tasks[0], time, 1)).await;
                }
                sleep(secs(1) / 4).await;
            }
        };
        let story = async {
            let mut has_waited = false;
            for pair in tasks[1..].chunks(2).take(4) {
                fill(sim, pair, time).await;
                let mut job = sim.collection(&pair[0], batch);
                _ = join(sim.poll(&mut job), sleep(secs(3))).await;
                assert_eq!(sim.counts(&sim.leader, &pair[0]).await.aggregated, 2);
                has_waited |= sim.counts(&sim.leader, &pair[1]).await.pending == 2;
            }
            assert!(has_waited);
        };
        tokio::select! { biased; () = story => {}, _ = trickle => {} }
    });
}

#[test]
fn megabytes_of_one_task_go_in_bundles_while_they_are_few_reports() {
    scenario(Setup::new([]), async |sim| {
        const WIDE: Vdaf = Vdaf::Histogram { length: 1000, chunk_length: 32 };
        let tasks = sim.launch_among(&[TaskSpec { vdaf: &WIDE, ..TaskSpec::new(Draft::V18) }], TASKS).await;
        *sim.wire.link_fails.lock() = Some("refused");
        for _ in 0..30 {
            let reports = sim.reports(&tasks[0], sim.past(&tasks[0]).0, 10);
            assert_eq!(sim.upload(sim.leader.ids()[0], &reports).await, [Upload::Stored; 10]);
        }
        sim.wire.proxy(|sent| match aggregator::wire::agreement::named_by(sent.request.uri().path()) {
            Some(_) => Act::Pass,
            None => Act::Refuse(Problem::plain(503, "only bundles pass")),
        });
        *sim.wire.link_fails.lock() = None;
        assert_counts(sim, &tasks, 300).await;
        assert!(sim.leader.committed::<CreateJob>().len() > 1, "one job holds more than a load");
    });
}

/// Drains a backlog of 24 tasks' long reports, which share every entry and fill a span. `check` gets how
/// often their bytes were read.
fn readings_of_a_long_span(damages_parts: bool, answer_secs: u64, check: impl FnOnce(f64)) {
    let mut setup = Setup::new([]);
    (setup.settings.job_kb, setup.settings.jobs_memory_mb) = (64, 6);
    scenario(setup, async |sim| {
        const WIDE: Vdaf = Vdaf::Histogram { length: 1000, chunk_length: 32 };
        let tasks =
            sim.launch_among(&[TaskSpec { vdaf: &WIDE, ..TaskSpec::new(Draft::V18) }; 24], TASKS).await;
        let (time, node, lanes) = (sim.past(&tasks[0]).0, sim.leader.ids()[0], sim.leader.lanes());
        *sim.wire.link_fails.lock() = Some("refused");
        sleep(secs(5)).await;
        let mut stored = 0;
        for _ in 0..25 {
            let uploads = Vec::from_iter(tasks.iter().map(|task| sim.reports(task, time, 1)));
            stored += uploads.iter().flatten().map(|report| report.bytes.len()).sum::<usize>();
            join_all(uploads.iter().map(|reports| sim.upload(node, reports))).await;
        }
        sleep(secs(5)).await;
        for &lane in &lanes {
            sim.leader.group(lane, |group| (group.bytes_read, group.damages_parts) = (0, damages_parts));
        }
        sim.wire.script(move |_| Act::Delay(secs(answer_secs)));
        *sim.wire.link_fails.lock() = None;
        assert_counts(sim, &tasks, 25).await;
        let read: usize = lanes.iter().map(|&lane| sim.leader.group(lane, |group| group.bytes_read)).sum();
        check(read as f64 / stored as f64);
    });
}

#[test]
fn a_span_of_long_reports_is_read_less_than_twice_however_many_readings_it_takes() {
    readings_of_a_long_span(false, 0, |readings| assert!((1.0..2.0).contains(&readings), "{readings}"));
}

#[test]
fn jobs_that_take_seconds_as_under_overload_do_not_make_a_span_be_read_more_often() {
    readings_of_a_long_span(false, 6, |readings| assert!((1.0..2.0).contains(&readings), "{readings}"));
}

#[test]
fn a_section_that_is_damaged_when_it_is_read_alone_is_read_again_with_its_entry() {
    readings_of_a_long_span(true, 0, |readings| assert!(readings > 2.0, "{readings}"));
}

/// Runs a story in which tasks but the first have a backlog of several spans, and their jobs take six seconds.
fn behind(story: impl AsyncFnOnce(&Arc<Sim>, &[Arc<TaskInfo>])) {
    let mut setup = Setup::new([]);
    (setup.settings.job_kb, setup.settings.jobs_memory_mb) = (64, 6);
    scenario(setup, async |sim| {
        const WIDE: Vdaf = Vdaf::Histogram { length: 1000, chunk_length: 32 };
        let tasks =
            sim.launch_among(&[TaskSpec { vdaf: &WIDE, ..TaskSpec::new(Draft::V18) }; 25], TASKS).await;
        let (time, node) = (sim.past(&tasks[0]).0, sim.leader.ids()[0]);
        let awaited = tasks[0].dap.id;
        sim.wire
            .script(move |sent| if sent.task.dap.id == awaited { Act::Pass } else { Act::Delay(secs(6)) });
        for _ in 0..100 {
            let uploads = Vec::from_iter(tasks[1..].iter().map(|task| sim.reports(task, time, 1)));
            join_all(uploads.iter().map(|reports| sim.upload(node, reports))).await;
        }
        sleep(secs(2)).await;
        story(sim, &tasks).await;
        assert!(sim.counts(&sim.leader, &tasks[24]).await.pending > 0, "the backlog has gone");
    });
}

#[test]
fn a_collector_s_reports_pass_the_backlog_of_a_slow_helper() {
    behind(async |sim, tasks| {
        let (time, batch) = sim.past(&tasks[0]);
        sim.upload(sim.leader.ids()[0], &sim.reports(&tasks[0], time, 2)).await;
        _ = join(sim.poll(&mut sim.collection(&tasks[0], batch)), sleep(secs(15))).await;
        assert_eq!(sim.counts(&sim.leader, &tasks[0]).await.aggregated, 2);
    });
}

#[test]
fn the_sweeps_of_a_lone_partner_use_all_of_the_memory_for_jobs() {
    let mut setup = Setup::new([]);
    (setup.settings.job_kb, setup.settings.jobs_memory_mb) = (64, 21);
    scenario(setup, async |sim| {
        const WIDE: Vdaf = Vdaf::Histogram { length: 1000, chunk_length: 32 };
        let tasks =
            sim.launch_among(&[TaskSpec { vdaf: &WIDE, ..TaskSpec::new(Draft::V18) }; 24], TASKS).await;
        let (time, node) = (sim.past(&tasks[0]).0, sim.leader.ids()[0]);
        *sim.wire.link_fails.lock() = Some("refused");
        sleep(secs(5)).await;
        let task_bytes = 56 * sim.reports(&tasks[0], time, 1)[0].bytes.len();
        for _ in 0..2 {
            let uploads = Vec::from_iter(tasks.iter().map(|task| sim.reports(task, time, 28)));
            join_all(uploads.iter().map(|reports| sim.upload(node, reports))).await;
        }
        sim.wire.script(|_| Act::Lose);
        *sim.wire.link_fails.lock() = None;
        sleep(secs(9)).await;
        let held = sim.leader.committed::<CreateJob>().len() * task_bytes;
        assert!((18 << 20..=21 << 20).contains(&held), "{held}");
    });
}

#[test]
fn busy_tasks_that_could_fill_the_memory_for_jobs_do_not_starve_the_quiet_ones() {
    let mut setup = Setup::new([]);
    (setup.settings.job_kb, setup.settings.jobs_memory_mb) = (64, 4);
    scenario(setup, async |sim| {
        // Such reports fill the memory long before their requests fill the Helper's window.
        const LONG: Vdaf = Vdaf::Histogram { length: 2500, chunk_length: 50 };
        let [short, long] =
            [TaskSpec::new(Draft::V18), TaskSpec { vdaf: &LONG, ..TaskSpec::new(Draft::V18) }];
        let tasks = sim.launch_among(&[short, long, long], TASKS).await;
        let (quiet, busy, time, node) = (&tasks[0], &tasks[1..], sim.past(&tasks[0]).0, sim.leader.ids()[0]);
        let sends = std::sync::atomic::AtomicU32::new(0);
        sim.wire.proxy(move |sent| match aggregator::wire::agreement::named_by(sent.request.uri().path()) {
            Some(_) => Act::Pass,
            // The jobs end at different moments, as they do under load.
            None => Act::Delay(secs(3) + secs(1) / 3 * (sends.fetch_add(1, Relaxed) % 11)),
        });
        let uploads = Vec::from_iter(busy.iter().cycle().take(250).map(|task| sim.reports(task, time, 4)));
        join_all(uploads.iter().map(|reports| sim.upload(node, reports))).await;
        sleep(secs(15)).await;
        sim.upload(node, &sim.reports(quiet, time, 2)).await;
        sleep(secs(10)).await;
        assert!(sim.counts(&sim.leader, &busy[0]).await.pending > 0, "the busy tasks have caught up");
        assert_eq!(sim.counts(&sim.leader, quiet).await.aggregated, 2);
    });
}

#[test]
fn an_outage_makes_no_jobs_and_raises_an_alarm_until_it_is_over() {
    among(0, async |sim, tasks| {
        *sim.wire.link_fails.lock() = Some("refused");
        fill(sim, tasks, sim.past(&tasks[0]).0).await;
        sleep(secs(30)).await;
        assert!(sim.leader.has_alarm(AlarmKind::HelperUnavailable));
        assert!(sim.leader.committed::<CreateJob>().is_empty());
        *sim.wire.link_fails.lock() = None;
        assert_counts(sim, tasks, 2).await;
        until("the alarm ends", async || !sim.leader.has_alarm(AlarmKind::HelperUnavailable)).await;
    });
}

#[test]
fn a_backlog_is_left_alone_while_the_helper_is_away() {
    among(0, async |sim, tasks| {
        *sim.wire.link_fails.lock() = Some("refused");
        fill(sim, tasks, sim.past(&tasks[0]).0).await;
        sleep(secs(30)).await;
        let early = sim.leader.read_with::<ReadSpan>();
        sleep(secs(120)).await;
        let late = sim.leader.read_with::<ReadSpan>() - early;
        assert!(late <= early, "the backlog is listed again and again: {early} bytes, then {late}");
        *sim.wire.link_fails.lock() = None;
        sleep(secs(15)).await;
        assert_eq!(
            sim.counts(&sim.leader, &tasks[TASKS - 1]).await.aggregated,
            2,
            "it goes soon after the outage"
        );
        assert_counts(sim, tasks, 2).await;
    });
}

#[test]
fn bundles_whose_replies_were_lost_are_sent_again_by_the_next_leader_and_count_once() {
    among(0, async |sim, tasks| {
        sim.wire.script(|_| Act::LoseReply);
        fill(sim, tasks, sim.past(&tasks[0]).0).await;
        sleep(secs(5)).await;
        let sends = sim.wire.always(|| Act::Pass);
        sim.leader.ids().into_iter().for_each(|node| sim.leader.restart(node));
        assert_counts(sim, tasks, 2).await;
        assert!(sends() < 10 && sim.leader.committed::<Resend>().len() >= TASKS, "{}", sends());
    });
}

#[test]
fn jobs_pass_a_proxy_that_takes_only_short_bodies_or_no_bundle_with_jobs() {
    let too_long = |sent: &Sent| (sent.request.body().len() > 3000).then_some(413);
    let is_bundle =
        |sent: &Sent| aggregator::wire::agreement::named_by(sent.request.uri().path()).map(|_| 403);
    for refusal in [too_long, is_bundle] {
        among(0, async |sim, tasks| {
            sim.wire.proxy(move |sent| {
                refusal(sent).map_or(Act::Pass, |it| Act::Refuse(Problem::plain(it, "no")))
            });
            fill(sim, tasks, sim.past(&tasks[0]).0).await;
            assert_counts(sim, tasks, 2).await;
        });
    }
}

#[test]
fn a_paused_task_keeps_its_reports_and_its_alarm_while_the_others_go_on() {
    among(0, async |sim, tasks| {
        let pause =
            async |is_paused| sim.leader.order(&PauseTask { task: tasks[0].key, is_paused }).await.unwrap();
        pause(true).await;
        sleep(secs(3)).await;
        fill(sim, tasks, sim.past(&tasks[0]).0).await;
        assert_counts(sim, &tasks[1..], 2).await;
        for _ in 0..30 {
            sleep(secs(1)).await;
            assert!(sim.leader.has_alarm(AlarmKind::TaskPaused));
        }
        assert_eq!(sim.counts(&sim.helper, &tasks[0]).await.stored, 0);
        pause(false).await;
        assert_counts(sim, tasks, 2).await;
    });
}

#[test]
fn no_report_is_sent_that_a_helper_with_a_slow_clock_would_call_too_early() {
    scenario(Setup { clock_error_secs: [600, 0], ..Setup::new([]) }, async |sim| {
        let tasks = sim.launch_among(&[TaskSpec::new(Draft::V18)], TASKS).await;
        fill(sim, &tasks, sim.leader.time()).await;
        sleep(secs(60)).await;
        assert!(
            sim.leader.has_alarm(AlarmKind::ReportsRetried) && sim.leader.committed::<CreateJob>().is_empty()
        );
        sleep(secs(300)).await;
        assert_counts(sim, &tasks, 2).await;
    });
}

/// Node 4 is a spare, and holds no lane.
#[test]
fn uploads_are_deferred_before_an_outage_s_backlog_fills_the_memory_but_not_another_partner_s() {
    for has_other in [false, true] {
        scenario(Setup { nodes: [4, 3], shards: [3, 1], ..Setup::new([]) }, async |sim| {
            let spec = TaskSpec::new(Draft::V18);
            let other = if has_other { Some(sim.add_task(&spec).await) } else { None };
            let tasks = sim.launch_among(&vec![spec; TASKS], 0).await.split_off(has_other.into());
            // One partner may then have 50 runs.
            sim.leader
                .ids()
                .into_iter()
                .for_each(|id| sim.leader.host(id, |it| it.memory_bytes = Some(64_500)));
            sim.leader.lanes().into_iter().for_each(|id| sim.leader.group(id, |it| it.entry_bytes = 1000));
            *sim.wire.link_fails.lock() = Some("refused");
            let time = sim.past(&tasks[0]).0;
            let all_answer = async |task, answer: Upload| {
                sleep(secs(5)).await;
                for id in sim.leader.ids() {
                    assert_eq!(sim.upload(id, &sim.reports(task, time, 1)).await[0], answer, "at {id:?}");
                }
            };
            fill(sim, &tasks[1..40], time).await;
            all_answer(&tasks[0], Upload::Stored).await;
            fill(sim, &tasks[40..55], time).await;
            all_answer(&tasks[0], Upload::Unknown).await;
            if let Some(other) = &other {
                all_answer(other, Upload::Stored).await;
            }
            *sim.wire.link_fails.lock() = None;
            assert_counts(sim, &tasks[1..55], 2).await;
            all_answer(&tasks[0], Upload::Stored).await;
        });
    }
}
