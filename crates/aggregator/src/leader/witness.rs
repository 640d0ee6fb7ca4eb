//! Asks the Helpers for their time while this node doubts its own cluster's. It runs on every node.
//!
//! An operator's clocks share a time server, so they can all be wrong together for any length of time. The other
//! operator's are independent of them. While the time is in no doubt, nothing is asked and nothing waits.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use dap::Time;
use futures::future::join_all;
use state::control::Phase;

use super::peer::{
    client::{HelperClient, addresses_of},
    prober::Prober,
};
use crate::{
    core::{clock::TimeBounds, metadata::KnownTask},
    settings::FULL_RATE_POLLERS,
};

/// The wait between two questions, in a small cluster.
const ASK_EVERY: Duration = Duration::from_secs(5);
/// The longest wait in a large one. An answer must not run out before the next.
const ASK_AT_LEAST_EVERY: Duration = Duration::from_secs(30);
/// How long each of a Helper's addresses has to answer.
const TIMEOUT: Duration = Duration::from_secs(2);

/// Gives the node's clock the latest of the Helpers' times, whenever it wants one.
pub(crate) async fn ask_while_in_doubt(client: Arc<HelperClient>) {
    let core = &client.core;
    loop {
        if let Some(cache) = core.cache() {
            let tasks = || cache.tasks().filter(|task| task.standing.phase != Phase::Withdrawn);
            core.clock.expect_witness(tasks().next().is_some());
            let may_have_ended = |TimeBounds { earliest, now, .. }| {
                tasks().filter_map(|task| task.ends_at).any(|end| earliest < end && end <= now)
            };
            let is_wanted = core.clock.wants_witness() || core.clock.bounds().is_some_and(may_have_ended);
            if let Some(now) = core.now().filter(|_| is_wanted) {
                // One task speaks for each Helper. They take turns, in case the Helper does not know one of them.
                let mut by_helper = BTreeMap::<_, Vec<_>>::new();
                tasks().for_each(|task| by_helper.entry(addresses_of(task)).or_default().push(task));
                let turn = u128::from_le_bytes(core.env.platform.random()) as usize;
                let asks =
                    by_helper.values().map(|tasks| helper_time(&client, tasks[turn % tasks.len()], now));
                if let Some(time) = join_all(asks).await.into_iter().flatten().max() {
                    core.clock.hear_witness(time);
                    core.read_clocks().await;
                }
            }
        }
        core.rest(core.spaced(ASK_EVERY, FULL_RATE_POLLERS).min(ASK_AT_LEAST_EVERY)).await;
    }
}

/// The time of the task's Helper, if it answers a test job and gives one.
pub(super) async fn helper_time(client: &HelperClient, task: &KnownTask, now: Time) -> Option<Time> {
    let prober = Prober { client, task, now, timeout: TIMEOUT, is_patient: false };
    let (called, _) = client.at_any_address(task, |base| prober.examine(base)).await;
    called.outcome.ok()?.helper_time
}
