//! Samples of a node's recent traffic, kept in memory for the status page's charts.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use admin::api::Sample;
use aggregator::Node;
use dap::Time;
use parking_lot::Mutex;
use tokio::time::Instant;

/// How many samples are kept: a quarter of an hour of them.
const SAMPLES_KEPT: usize = 180;
/// How often the sampler looks whether cluster time has entered a new step.
const CLOCK_CHECK_GAP: Duration = Duration::from_millis(500);

/// The kept samples, the oldest first.
pub(super) type Samples = Mutex<VecDeque<Sample>>;

/// Samples are taken at round cluster times, so that those of all nodes can be added up.
pub(super) async fn keep_sampling(node: Arc<Node>, samples: Arc<Samples>) {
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
        let lanes = Vec::from_iter(node.cache().iter().flat_map(|cache| cache.metadata.placement.lanes()));
        let led = node.env.groups.leading();
        let (lanes_counted, lanes) =
            (lanes.iter().filter(|lane| led.contains(lane)).count() as u32, lanes.len() as u32);
        let mut recent = samples.lock();
        if recent.len() == SAMPLES_KEPT {
            recent.pop_front();
        }
        recent.push_back(Sample {
            time,
            stored,
            aggregated,
            rejected,
            deferred,
            pending,
            lanes_counted,
            lanes,
            nodes: 1,
        });
    }
}
