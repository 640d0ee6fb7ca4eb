//! Samples of a node's recent traffic, kept in memory for the status page's charts.
//!
//! A copy in `mark_dir`, which is memory too, outlasts a restart. After a reboot, only the lanes' other replicas know the backlog.

use std::{collections::VecDeque, fs, path::Path, sync::Arc, time::Duration};

use admin::api::Sample;
use aggregator::Node;
use dap::Time;
use parking_lot::Mutex;
use state::{GroupId, lane::ReadBacklog};
use tokio::{task::spawn_blocking, time::Instant};

/// For how long samples are kept.
const KEPT_SECS: u64 = 900;
/// How often the sampler looks whether cluster time has entered a new step.
const CLOCK_CHECK_GAP: Duration = Duration::from_millis(500);

/// The kept samples, the oldest first.
pub(super) type Samples = Mutex<VecDeque<Sample>>;

/// The samples from before a restart, if the `copy` is there and whole.
pub(super) fn restore(copy: &Path) -> Samples {
    Mutex::new(fs::read(copy).ok().and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default())
}

/// Samples are taken at round cluster times, so that those of all nodes can be added up.
pub(super) async fn keep_sampling(
    node: Arc<Node>,
    host: multiraft::Host,
    samples: Arc<Samples>,
    copy: Arc<Path>,
) {
    let metrics = &node.metrics;
    let counters = [
        &metrics.reports_stored,
        &metrics.reports_aggregated,
        &metrics.reports_rejected,
        &metrics.requests_deferred,
    ];
    let read = || (Instant::now(), counters.map(|counter| counter.get()));
    let mut last = read();
    let mut last_time = None;
    loop {
        node.rest(CLOCK_CHECK_GAP).await;
        let Some(time) = node.now().map(|now| Time(now.0 - now.0 % Sample::STEP_SECS)) else { continue };
        if time <= *last_time.get_or_insert(time) {
            continue;
        }
        let (then, before) = std::mem::replace(&mut last, read());
        last_time = Some(time);
        let [stored, aggregated, rejected, deferred] =
            std::array::from_fn(|at| (last.1[at] - before[at]) as f32 / (last.0 - then).as_secs_f32());
        let pending = node.own_backlog().await.reports;
        let serving = Vec::from_iter(node.cache().iter().flat_map(|cache| cache.metadata.placement.lanes()));
        let led = node.env.groups.leading();
        let (lanes_counted, lanes) =
            (serving.iter().filter(|lane| led.contains(lane)).count() as u32, serving.len() as u32);
        let mut by_lane = Vec::new();
        for replica in host.replicas().into_iter().filter(|it| !it.recovering && it.leader.is_some()) {
            let lane = GroupId(replica.group.0);
            if serving.contains(&lane)
                && let Ok(backlog) = node.read_stale(lane, &ReadBacklog).await
            {
                by_lane.push((lane, backlog.reports));
            }
        }
        let sample = Sample {
            time,
            stored,
            aggregated,
            rejected,
            deferred,
            pending,
            lanes_counted,
            lanes,
            by_lane,
            nodes: 1,
        };
        let json = {
            let mut recent = samples.lock();
            recent.retain(|old| (time.minus(KEPT_SECS)..time).contains(&old.time));
            recent.push_back(sample);
            serde_json::to_vec(&*recent).expect("samples are plain numbers")
        };
        let copy = copy.clone();
        // Only the charts depend on it.
        _ = spawn_blocking(move || fs::write(copy, json)).await;
    }
}
