//! A backlog behind a link that carries little, and that all of the Leader's nodes share.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use dap::{Draft, Interval, Time};
use futures::future::join_all;
use state::lane::SplitJob;
use tokio::time::{Instant, sleep};

use crate::harness::*;

/// The link's bytes a second. One node's part of a backlog would take minutes.
const RATE: u64 = 24 << 10;
/// The reports of a backlog at each node.
const BACKLOG: usize = 3000;

/// Runs a story with two tasks, for each kind of Helper: splitsum, and other software of a draft with and without fences.
fn each_helper(story: impl AsyncFn(&Arc<Sim>, &Arc<TaskInfo>)) {
    for (draft, is_foreign) in [(Draft::V18, false), (Draft::V09, true), (Draft::V18, true)] {
        with_helper(draft, is_foreign, &story);
    }
}

fn with_helper(draft: Draft, is_foreign: bool, story: impl AsyncFn(&Arc<Sim>, &Arc<TaskInfo>)) {
    scenario(Setup::new([draft; 2].map(TaskSpec::new)), async |sim| {
        if is_foreign {
            sim.make_helper_foreign().await;
        }
        for task in sim.tasks() {
            sim.store(&task, sim.past(&task).0, 4).await;
            sim.drain(&task).await;
        }
        story(sim, &sim.task(0)).await;
    });
}

/// A time that is so many buckets before the usual one, and its batch.
fn earlier(sim: &Sim, task: &TaskInfo, buckets: u64) -> (Time, Interval) {
    let time = sim.past(task).0.minus(buckets * task.dap.time_precision_secs);
    (time, Interval::of(task.dap.bucket_of(time)))
}

async fn fill(sim: &Sim, task: &Arc<TaskInfo>, time: Time, each: usize) {
    for node in sim.leader.ids() {
        for reports in sim.reports(task, time, each).chunks(500) {
            assert!(sim.upload(node, reports).await.iter().all(|it| *it == Upload::Stored));
        }
    }
}

/// Stores a backlog during an outage, after which the link has this `rate`. Returns its batch.
async fn outage(sim: &Sim, task: &Arc<TaskInfo>, rate: u64) -> Interval {
    let (time, batch) = earlier(sim, task, 10);
    *sim.wire.link_fails.lock() = Some("refused");
    fill(sim, task, time, BACKLOG).await;
    sleep(secs(10)).await;
    sim.wire.link.rate.store(rate, Relaxed);
    *sim.wire.link_fails.lock() = None;
    batch
}

#[test]
fn a_backlog_crosses_a_narrow_link_and_no_job_is_sent_twice() {
    each_helper(async |sim, task| {
        let batch = outage(sim, task, RATE).await;
        let sends = sim.wire.always(|| Act::Pass);
        let finished = || sim.leader.committed::<state::lane::FinishJob>().len() as u64;
        let before = finished();
        sim.drain(task).await;
        assert_eq!(sim.wire.link.carried[1].load(Relaxed), 0, "a request has been cut off");
        assert_eq!(sends(), finished() - before);
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 3 * BACKLOG as u64);
    });
}

#[test]
#[should_panic = "of the link's bytes were not jobs"]
fn tests_of_size_take_under_a_twentieth_of_a_narrow_link() {
    with_helper(Draft::V18, true, async |sim, task| {
        outage(sim, task, RATE).await;
        let of_jobs = Arc::new(AtomicU64::new(0));
        let sum = of_jobs.clone();
        sim.wire.script(move |sent| {
            sum.fetch_add(sent.request.body().len() as u64, Relaxed);
            Act::Pass
        });
        sim.drain(task).await;
        let percent = 100 - 100 * of_jobs.load(Relaxed) / sim.wire.link.carried[0].load(Relaxed);
        assert!(percent < 5, "{percent}% of the link's bytes were not jobs");
    });
}

#[test]
fn a_wide_link_has_no_job_split() {
    with_helper(Draft::V18, false, async |sim, task| {
        outage(sim, task, 100 << 20).await;
        sim.drain(task).await;
        assert!(sim.leader.committed::<SplitJob>().is_empty());
    });
}

#[test]
fn an_awaited_batch_passes_a_backlog_as_soon_as_a_small_task_does() {
    // Whether the backlog's last run is still queued depends on the moment.
    [30, 10, 20, 40].into_iter().for_each(pass_a_backlog);
}

fn pass_a_backlog(after_secs: u64) {
    each_helper(async |sim, task| {
        outage(sim, task, RATE).await;
        sleep(secs(after_secs)).await;
        for (name, task) in [("small task", &sim.task(1)), ("awaited batch", task)] {
            let ((time, batch), began) = (earlier(sim, task, 5), Instant::now());
            fill(sim, task, time, 20).await;
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 60);
            assert!(began.elapsed() < secs(30), "the {name} took {:?}", began.elapsed());
        }
        assert!(sim.counts(&sim.leader, task).await.pending > BACKLOG as u64);
        sim.wire.link.rate.store(0, Relaxed);
    });
}

#[test]
fn an_awaited_batch_passes_the_backlog_of_many_small_tasks() {
    scenario(Setup::new([TaskSpec::new(Draft::V18); 21]), async |sim| {
        let (tasks, node) = (sim.tasks(), sim.leader.ids()[0]);
        let (time, batch) = earlier(sim, &tasks[0], 5);
        *sim.wire.link_fails.lock() = Some("refused");
        for (at, task) in tasks.iter().enumerate() {
            sim.upload(node, &sim.reports(task, time, if at == 20 { 20 } else { 300 })).await;
        }
        sleep(secs(10)).await;
        sim.wire.link.rate.store(RATE, Relaxed);
        *sim.wire.link_fails.lock() = None;
        sleep(secs(20)).await;
        let ((time, later), began) = (earlier(sim, &tasks[20], 4), Instant::now());
        sim.upload(node, &sim.reports(&tasks[20], time, 20)).await;
        for batch in [later, batch] {
            assert_eq!(sim.collect(&tasks[20], batch).await.unwrap().count, 20);
        }
        assert!(began.elapsed() < secs(30), "{:?}", began.elapsed());
        sim.wire.link.rate.store(0, Relaxed);
    });
}

#[test]
fn after_an_outage_the_oldest_of_the_awaited_batches_come_first() {
    const BUCKETS: u64 = 4;
    scenario(Setup::new([TaskSpec::new(Draft::V18); 3]), async |sim| {
        let (tasks, mut batches) = (sim.tasks(), Vec::new());
        *sim.wire.link_fails.lock() = Some("refused");
        for nth in 0..BUCKETS {
            for task in &tasks {
                let (time, batch) = earlier(sim, task, BUCKETS - nth);
                assert_eq!(
                    sim.upload(sim.leader.ids()[0], &sim.reports(task, time, 800)).await,
                    [Upload::Stored; 800]
                );
                batches.push((task, batch));
            }
            sleep(secs(5)).await;
        }
        let began = Instant::now() + secs(10);
        let mend = async {
            tokio::time::sleep_until(began).await;
            sim.wire.link.rate.store(2 * RATE, Relaxed);
            *sim.wire.link_fails.lock() = None;
        };
        let collect = async |&(task, batch): &(&Arc<TaskInfo>, Interval)| {
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 800);
            began.elapsed()
        };
        let took = tokio::join!(join_all(batches.iter().map(collect)), mend).0;
        let rounds = Vec::from_iter(took.chunks(tasks.len()).map(|round| *round.iter().max().unwrap()));
        // Each bucket has a quarter of the bytes.
        assert!(rounds[0] < rounds[3] / 2 && rounds[1] < rounds[3] / 4 * 3, "{took:?}");
    });
}

/// The harness fails a story in which a job that the Helper may count is changed.
#[test]
fn jobs_that_were_sent_before_the_link_narrowed_are_split_on_proof_or_else_wait_whole() {
    for (draft, is_foreign) in [(Draft::V18, false), (Draft::V09, true), (Draft::V18, true)] {
        with_helper(draft, is_foreign, async |sim, task| {
            *sim.wire.link_fails.lock() = Some("refused");
            let (time, batch) = earlier(sim, task, 10);
            fill(sim, task, time, BACKLOG).await;
            _ = sim.wire.always(|| Act::Close);
            *sim.wire.link_fails.lock() = None;
            sleep(secs(20)).await;
            // These jobs do not cross before the proxy's timeout.
            sim.wire.link.rate.store(RATE, Relaxed);
            sim.wire.heal();
            if is_foreign && draft == Draft::V18 {
                sleep(secs(300)).await;
                assert!(sim.leader.committed::<SplitJob>().iter().all(|(split, _)| !split.even_in_doubt));
                sim.wire.link.rate.store(0, Relaxed);
            }
            sim.drain(task).await;
            assert!(sim.wire.link.carried[1].load(Relaxed) > 0, "no job was too large for the link");
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 3 * BACKLOG as u64);
        });
    }
}
