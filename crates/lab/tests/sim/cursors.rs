//! The order in which a backlog of many tasks drains, and what that reads.

use std::{
    num::NonZeroU32,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use dap::{Draft, Time, Vdaf};
use futures::future::join_all;
use state::{
    GroupId,
    control::{ChangePartner, Limits, PartnerChange},
    lane::{CreateJob, Move, ReadBacklog},
};
use tokio::time::{Instant, sleep};

use crate::{harness::*, sweeps::TASKS};

/// Its reports are as long as pings.
const WIDE: Vdaf = Vdaf::Histogram { length: 1000, chunk_length: 32 };
const MEMORY_MB: u32 = 3;
const SPAN_BYTES: u64 = 2 * ((MEMORY_MB as u64) << 20);
/// How many tasks of each partner get reports.
const USED: usize = 12;

/// Runs a story [`with_memory`] for only a few jobs.
fn with_partners(
    count: usize,
    vdafs: &[&'static Vdaf],
    story: impl AsyncFnOnce(&Arc<Sim>, &[&[Arc<TaskInfo>]]),
) {
    with_memory(MEMORY_MB, count, vdafs, story);
}

/// Runs a story in which each of so many partners has tasks of these types in turn.
fn with_memory(
    memory_mb: u32,
    count: usize,
    vdafs: &[&'static Vdaf],
    story: impl AsyncFnOnce(&Arc<Sim>, &[&[Arc<TaskInfo>]]),
) {
    let mut setup = Setup { shards: [3, 1], ..Setup::new([]) };
    (setup.settings.job_kb, setup.settings.jobs_memory_mb) = (64, memory_mb);
    scenario(setup, async |sim| {
        let spec = |&vdaf| TaskSpec { vdaf, min_batch_size: 2, ..TaskSpec::new(Draft::V18) };
        let specs = Vec::from_iter(vdafs.iter().map(spec).cycle().take(USED));
        for partner in 1..count {
            let agreed = sim.agree(&format!("q{partner}"), Limits { min_batch_size: 1, ..LIMITS }).await;
            for (number, spec) in specs.iter().enumerate() {
                sim.launch(&agreed, sim.launch_of(&agreed, &format!("q{partner}-{number}"), spec)).await;
            }
        }
        let tasks = sim.launch_among(&specs, TASKS).await;
        story(sim, &Vec::from_iter(tasks.chunks(USED))).await;
    });
}

/// Uploads `each` report of each task, in entries that they share, so many `times`. They all go to one lane. Returns their bytes.
async fn upload(sim: &Sim, tasks: &[Arc<TaskInfo>], time: Time, each: usize, times: usize) -> usize {
    let mut bytes = 0;
    for _ in 0..times {
        let uploads = Vec::from_iter(tasks.iter().map(|task| sim.reports(task, time, each)));
        bytes += uploads.iter().flatten().map(|report| report.bytes.len()).sum::<usize>();
        let outcomes = join_all(uploads.iter().map(|reports| sim.upload(sim.leader.ids()[0], reports))).await;
        assert!(outcomes.concat().iter().all(|&it| it == Upload::Stored));
    }
    bytes
}

/// Runs `uploads` while no Helper can be reached.
async fn in_an_outage<T>(sim: &Sim, uploads: impl Future<Output = T>) -> T {
    *sim.wire.link_fails.lock() = Some("refused");
    sleep(secs(5)).await;
    let outcome = uploads.await;
    sleep(secs(5)).await;
    *sim.wire.link_fails.lock() = None;
    outcome
}

fn over_lanes(sim: &Sim, figure: impl Fn(GroupId) -> u64) -> u64 {
    sim.leader.lanes().into_iter().map(figure).sum()
}

fn bytes_read(sim: &Sim) -> u64 {
    over_lanes(sim, |lane| sim.leader.group(lane, |group| group.bytes_read as u64))
}

async fn drain(sim: &Sim, tasks: &[Arc<TaskInfo>]) {
    for task in tasks {
        sim.drain(task).await;
    }
}

#[test]
fn in_overload_no_report_is_passed_over_or_moved_and_the_log_keeps_little_that_is_finished() {
    for count in [1, 2] {
        with_partners(count, &[&WIDE], async |sim, partners| {
            let (tasks, time) = (partners.concat(), sim.past(&partners[0][0]).0);
            sim.wire.script(|_| Act::Delay(secs(4)));
            in_an_outage(sim, upload(sim, &tasks, time, 1, 60 / count)).await;
            // About twice as much comes as goes.
            for _ in 0..30 {
                upload(sim, &tasks, time, 1, 6 / count).await;
                sleep(secs(1)).await;
                let finished = over_lanes(sim, |lane| {
                    let backlog = sim.leader.group(lane, |group| group.ask(&ReadBacklog));
                    backlog.pinned_bytes.saturating_sub(backlog.bytes)
                });
                assert!(finished <= SPAN_BYTES, "{finished} bytes are finished, and kept");
            }
            let made = sim.leader.committed::<CreateJob>();
            let last = made.iter().map(|(job, _)| job.stretches[0].run.since.written).max();
            assert!(last > Some(2 * SPAN_BYTES), "too little has drained: {last:?}");
            assert!(sim.leader.committed::<Move>().is_empty());
            sim.wire.heal();
        });
    }
}

#[test]
fn partners_share_the_reading_of_a_backlog_however_far_apart_their_cursors_are() {
    with_partners(3, &[&WIDE], async |sim, partners| {
        let (tasks, time) = (partners.concat(), sim.past(&partners[0][0]).0);
        let slow = Vec::from_iter(partners[0].iter().map(|task| task.key));
        sim.wire.script(move |sent| Act::Delay(secs(if slow.contains(&sent.task.key) { 3 } else { 0 })));
        let stored = in_an_outage(sim, upload(sim, &tasks, time, 1, 25)).await;
        drain(sim, &tasks).await;
        let readings = bytes_read(sim) as f64 / stored as f64;
        assert!((1.0..2.1).contains(&readings), "{readings}");
    });
}

#[test]
fn a_partner_that_hangs_holds_up_only_its_own_backlog() {
    let [beside_working, beside_hung] = [false, true].map(|hangs| {
        let mut took = secs(0);
        with_partners(2, &[&WIDE], async |sim, partners| {
            let (tasks, time) = (partners.concat(), sim.past(&partners[0][0]).0);
            let first = Vec::from_iter(partners[0].iter().map(|task| task.key));
            let is_hung = move |sent: &Sent| hangs && first.contains(&sent.task.key);
            sim.wire.script(move |sent| if is_hung(sent) { Act::Lose } else { Act::Delay(secs(1)) });
            in_an_outage(sim, upload(sim, &tasks, time, 1, 40)).await;
            let began = Instant::now();
            drain(sim, partners[1]).await;
            took = began.elapsed();
            assert!(!hangs || sim.counts(&sim.leader, &tasks[0]).await.pending == 40);
            sim.wire.heal();
            drain(sim, partners[0]).await;
        });
        took
    });
    assert!(beside_hung < 2 * beside_working, "{beside_hung:?} against {beside_working:?}");
}

#[test]
fn the_reports_of_a_partner_that_answers_but_takes_next_to_nothing_are_moved_out_of_the_way() {
    with_memory(12, 2, &[&WIDE], async |sim, partners| {
        let (time, change) = (sim.past(&partners[0][0]).0, PartnerChange::MaxRate(NonZeroU32::new(1)));
        sim.helper.order(&ChangePartner { partner: "q1".into(), change }).await.unwrap();
        // The first uploads overdraw the quota by minutes.
        for each in [30, 1] {
            sleep(secs(5)).await;
            upload(sim, &partners[0][..USED / 2], time, each, 1).await;
        }
        let finished = upload(sim, partners[1], time, 10, 10).await as u64;
        sleep(secs(20)).await;
        let backlog = |lane| sim.leader.group(lane, |it| it.ask(&ReadBacklog));
        let (pinned, pending) =
            (over_lanes(sim, |it| backlog(it).pinned_bytes), over_lanes(sim, |it| backlog(it).reports));
        assert!(pending > 0 && pinned < finished, "{pending} reports keep {pinned} bytes, of {finished}");
        drain(sim, partners[0]).await;
    });
}

#[test]
fn a_task_with_its_own_jobs_and_a_backlog_of_bundles_both_get_memory() {
    const LONG: Vdaf = Vdaf::Histogram { length: 2500, chunk_length: 50 };
    for count in [1, 2] {
        with_partners(count, &[[&WIDE; USED - 1].as_slice(), &[&LONG]].concat(), async |sim, partners| {
            let ((quiet, busy), time) = (partners[0].split_at(USED - 1), sim.past(&partners[0][0]).0);
            let sends = std::sync::atomic::AtomicU32::new(0);
            // The jobs end at different moments, as they do under load.
            sim.wire.script(move |_| Act::Delay(secs(2) + secs(1) / 7 * (sends.fetch_add(1, Relaxed) % 11)));
            let backlog = async {
                for _ in 0..40 {
                    upload(sim, quiet, time, 2, 1).await;
                    upload(sim, busy, time, 10, 1).await;
                }
            };
            in_an_outage(sim, backlog).await;
            sleep(secs(30)).await;
            for (task, stored) in [(&quiet[0], 80), (&busy[0], 400)] {
                let counted = sim.counts(&sim.leader, task).await.aggregated;
                assert!((stored / 4..stored).contains(&counted), "{counted} of {stored}");
            }
            sim.wire.heal();
        });
    }
}

#[test]
fn a_busy_task_of_pings_stays_in_bundles() {
    scenario(Setup::new([]), async |sim| {
        const SHORTEST: Vdaf = Vdaf::Histogram { length: 250, chunk_length: 16 };
        let tasks =
            sim.launch_among(&[TaskSpec { vdaf: &SHORTEST, ..TaskSpec::new(Draft::V18) }], TASKS).await;
        sim.wire.proxy(|sent| match aggregator::wire::agreement::named_by(sent.request.uri().path()) {
            Some(_) => Act::Pass,
            None => Act::Refuse(dap::Problem::plain(503, "only bundles pass")),
        });
        in_an_outage(sim, upload(sim, &tasks, sim.past(&tasks[0]).0, 100, 6)).await;
        drain(sim, &tasks).await;
    });
}

/// The link needs a minute for the backlog. With little memory most of its bundles are yet to be made, and with much they all wait.
#[test]
fn on_a_narrow_link_an_awaited_batch_passes_a_backlog_of_bundles() {
    for memory_mb in [MEMORY_MB, 192] {
        with_memory(memory_mb, 1, &[TaskSpec::new(Draft::V18).vdaf], async |sim, partners| {
            let ((others, awaited), (time, batch)) =
                (partners[0].split_at(USED - 1), sim.past(&partners[0][0]));
            let backlog = async {
                upload(sim, others, time, 50, 10).await;
                upload(sim, awaited, time, 20, 1).await;
                sim.wire.link.rate.store(24 << 10, Relaxed);
            };
            in_an_outage(sim, backlog).await;
            sleep(secs(5)).await;
            let began = Instant::now();
            assert_eq!(sim.collect(&awaited[0], batch).await.unwrap().count, 20);
            assert!(began.elapsed() < secs(20), "{:?}", began.elapsed());
            assert_ne!(over_lanes(sim, |lane| sim.leader.group(lane, |it| it.ask(&ReadBacklog)).reports), 0);
            sim.wire.link.rate.store(0, Relaxed);
        });
    }
}
