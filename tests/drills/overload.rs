//! Either operator gets three times what it can take.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use dap::Role;
use futures::FutureExt;
use lab::{
    fleet::{Fleet, Mode, Plan, When},
    local::Local,
    run::Drill,
    scenario::Scenario,
};
use rustix::{
    process::{Pid, Signal, kill_process},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};

use super::{Clusters, SPLITSUM, eventually, metric, task};

/// A node's logs cache up to 96 MB and its jobs take as much, and the allocator keeps some more.
const MAX_MEMORY_MB: u64 = 384;
/// The least part of its capacity at which an overloaded operator must count, from the first upload to the last result.
const LEAST_SHARE_OF_CAPACITY: f64 = 0.2;
const SETTINGS: [&str; 2] = ["requests_memory_mb=1", "job_kb=1024"];

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it takes minutes"]
async fn each_operator_sheds_three_times_its_capacity_and_stays_exact() {
    for role in [Role::Leader, Role::Helper] {
        let clusters = Clusters::up(&task("sums", 18, "5s", 100), "info", &SETTINGS).await;
        let (local, is_throttled) = (&clusters.local, AtomicBool::new(true));
        let pids: Vec<_> = local.operator(role).nodes.iter().map(|node| node.running().unwrap()).collect();
        let overloading = async {
            let rate = 3.0 * capacity(local).await;
            let before = metric(local, role, "requests_deferred_total").await;
            let scenario = format!(
                "duration = '30s'\nclusters.running = {:?}\n\
                 [[fleet]]\nrate = {rate:.1}\nmode = 'bulk'\nconnections = 192",
                local.file()
            );
            let history = clusters.dir().join("history");
            let drill = Drill {
                scenario: &Scenario::parse(&scenario, "the scenario").unwrap(),
                binary: SPLITSUM.as_ref(),
                dir: clusters.dir(),
                history: &history,
                settles: true,
                progress: &|line| println!("{role}, offered {rate:.0} a second: {line}"),
                timeline: None,
            };
            let began = Instant::now();
            tokio::select! {
                outcome = drill.run().boxed_local() => outcome.unwrap(),
                () = keep_fetching_keys(&clusters, role) => {}
            }
            is_throttled.store(false, Relaxed);
            (lab::check::judge(&[history], &[]).unwrap(), before, rate / 3.0 * began.elapsed().as_secs_f64())
        };
        let ((verdict, deferred_before, could_count), ()) =
            tokio::join!(overloading, throttle(&pids, &is_throttled));

        let deferred = metric(local, role, "requests_deferred_total").await - deferred_before;
        let peak_mb = local.nodes().map(|node| peak_memory_mb(node.running().unwrap())).max().unwrap();
        println!(
            "{role}: {deferred} requests got 503, and a node took at most {peak_mb} MB. {:?}",
            verdict.counts
        );
        assert!(verdict.holds(), "{verdict:?}");
        let share = verdict.counts["reports accepted"] as f64 / could_count;
        println!("{role}: it counted at {share:.2} of its capacity");
        assert!(share >= LEAST_SHARE_OF_CAPACITY);
        assert!(deferred > 0, "the {role} never said that it was busy");
        assert!(peak_mb <= MAX_MEMORY_MB);
    }
}

/// The reports a second that get through from upload to sum, when there are always more.
async fn capacity(local: &Local) -> f64 {
    const REPORTS: u64 = 20_000;
    let (began, when) = (Instant::now(), When::At(client::now().minus(3600)));
    let plan = local.plan(&["sums"]).unwrap();
    let plan = Plan {
        rate: 1e6,
        installs: Some(REPORTS),
        when,
        mode: Mode::Bulk,
        connections: 3,
        workers: 1,
        ..plan
    };
    Fleet::run(plan).await.unwrap();
    // The ledger is read only at the end, since reading it costs the throttled nodes more than their metrics do.
    let mut elapsed = Duration::ZERO;
    eventually("the reports are aggregated", async || {
        let is_drained = metric(local, Role::Leader, "pending_reports").await == 0;
        elapsed = began.elapsed();
        is_drained && aggregated(local).await >= Some(REPORTS)
    })
    .await;
    REPORTS as f64 / elapsed.as_secs_f64()
}

/// The Leader's count of aggregated reports, if it answers. The metric would miss a job whose `FinishJob` committed
/// without its driver hearing so.
async fn aggregated(local: &Local) -> Option<u64> {
    let rows = local.leader.admin().unwrap().call(&admin::api::Ledger { task: "sums".into() }).await.ok()?;
    Some(rows.iter().map(|row| row.counts.aggregated).sum())
}

/// Gives some processes an eighth of one core between them, as a container's quota would. So even a small
/// machine can offer them three times what they take.
async fn throttle(pids: &[u32], is_throttled: &AtomicBool) {
    let (allowed, mut one) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    one.set((0..CpuSet::MAX_CPU).rfind(|&core| allowed.is_set(core)).unwrap());
    for thread in
        pids.iter().flat_map(|&pid| procfs::process::Process::new(pid as i32).unwrap().tasks().unwrap())
    {
        _ = thread.map(|thread| sched_setaffinity(Pid::from_raw(thread.tid), &one));
    }
    while is_throttled.load(Relaxed) {
        for (signal, millis) in [(Signal::STOP, 70), (Signal::CONT, 10)] {
            pids.iter().for_each(|&pid| kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap());
            tokio::time::sleep(Duration::from_millis(millis)).await;
        }
    }
}

async fn keep_fetching_keys(clusters: &Clusters, role: Role) {
    for node in clusters.local.operator(role).nodes.iter().cycle() {
        assert!(clusters.serves_keys(&node.url).await, "{} does not answer hpke_config", node.name);
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

fn peak_memory_mb(pid: u32) -> u64 {
    procfs::process::Process::new(pid as i32).unwrap().status().unwrap().vmhwm.unwrap() >> 10
}
