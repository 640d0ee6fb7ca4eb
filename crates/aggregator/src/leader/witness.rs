//! Asks the Helpers for their time while this node doubts its own cluster's. It runs on every node.
//!
//! An operator's clocks share a time server, so they can all be wrong together for any length of time. The other
//! operator's are independent of them. While the time is in no doubt, nothing is asked and nothing waits.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use dap::Time;
use futures::future::join_all;
use state::{
    TaskKey,
    control::{Phase, TaskRecord, Tasks},
};
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::peer::{
    client::{HelperClient, addresses_of},
    prober::Prober,
};
use crate::{
    core::{alarms::AlarmKind, clock::TimeBounds, metadata::KnownTask},
    settings::FULL_RATE_POLLERS,
};

/// The wait between two questions, in a small cluster.
const ASK_EVERY: Duration = Duration::from_secs(5);
/// The longest wait in a large one. An answer must not run out before the next.
const ASK_AT_LEAST_EVERY: Duration = Duration::from_secs(30);
/// How long a caller waits for an answer, and how long each of a quick Helper's addresses has to give one.
const TIMEOUT: Duration = Duration::from_secs(2);
/// That time doubles with each failure, this often, and then begins again so that the end of an outage is soon seen.
const DOUBLINGS: u32 = 6;
/// An answer that nobody has fetched for this long is dropped.
const ANSWER_LASTS: Duration = Duration::from_secs(60);
/// How many of a partner's tasks take turns to ask it.
const SPEAKERS: usize = 8;
/// How long a node asks in vain before it raises an alarm.
const ALARM_AFTER: Duration = Duration::from_secs(600);
/// Tells that alarm from those about one task's Helper.
const ALARM_SOURCE: &str = "witness";

fn is_in_use(task: &TaskRecord) -> bool {
    task.standing.phase != Phase::Withdrawn
}

/// The tasks' ends, in order.
#[derive(Default)]
struct Ends {
    followed: Tasks,
    ends: BTreeSet<(Time, TaskKey)>,
}

impl Ends {
    fn follow(&mut self, tasks: &Tasks) {
        for key in tasks.differences(&self.followed) {
            let end_in =
                |tasks: &Tasks| Some((tasks.get(&key).filter(|it| is_in_use(it))?.first_end()?, key));
            end_in(&self.followed).map(|old| self.ends.remove(&old));
            self.ends.extend(end_in(tasks));
        }
        self.followed = tasks.clone();
    }

    fn first_after(&self, time: Time) -> Option<Time> {
        self.ends.range((time.plus(1), TaskKey(0))..).next().map(|&(end, _)| end)
    }
}

/// Gives the node's clock the latest of the Helpers' times, whenever it wants one.
pub(crate) async fn ask_while_in_doubt(client: Arc<HelperClient>) {
    let core = &client.core;
    let mut questions = BTreeMap::<Vec<String>, TimeQuestion>::new();
    let (mut ends, mut satisfied_at) = (Ends::default(), Instant::now());
    loop {
        if let Some(cache) = core.cache() {
            let all = &cache.metadata.tasks;
            let tasks = || {
                let speakers = cache.metadata.partners.keys().flat_map(|&partner| {
                    // The Helper may have deleted those that have ended.
                    let those = |has_ended| {
                        all.of_partner(partner)
                            .filter(move |(_, task)| is_in_use(task) && task.closed.has_ended() == has_ended)
                    };
                    let have_all_ended = those(false).next().is_none();
                    those(have_all_ended).take(SPEAKERS)
                });
                speakers.filter_map(|(key, _)| cache.task_by_key(key))
            };
            core.clock.expect_witness(all.values().any(is_in_use));
            ends.follow(all);
            let may_have_ended =
                |TimeBounds { earliest, now, .. }| ends.first_after(earliest.0).is_some_and(|end| end <= now);
            let is_wanted = core.clock.wants_witness() || core.clock.bounds().is_some_and(may_have_ended);
            if let Some(now) = core.now().filter(|_| is_wanted) {
                // One task speaks for each Helper. They take turns, in case the Helper does not know one of them.
                let mut by_helper = BTreeMap::<_, Vec<_>>::new();
                tasks().for_each(|task| by_helper.entry(addresses_of(task)).or_default().push(task));
                let turn = u128::from_le_bytes(core.env.platform.random()) as usize;
                questions = by_helper
                    .keys()
                    .map(|&urls| (urls.to_vec(), questions.remove(urls).unwrap_or_default()))
                    .collect();
                let asks = questions.values_mut().zip(by_helper.values());
                let asks =
                    asks.map(|(question, tasks)| question.ask(&client, tasks[turn % tasks.len()], now));
                if let Some(time) = join_all(asks).await.into_iter().flatten().max() {
                    core.clock.hear_witness(time);
                    core.read_clocks().await;
                    satisfied_at = Instant::now();
                }
            } else {
                satisfied_at = Instant::now();
            }
            if satisfied_at.elapsed() > ALARM_AFTER && core.clock.is_stepping() {
                let detail = "the clocks have stepped or the cluster was stopped, and no Helper gives its time, so nothing \
                              expires or ends. One of them must answer for one of its tasks, with a `Date` header";
                core.alarms.raise_with(
                    None,
                    (AlarmKind::HelperClock, Default::default()),
                    None,
                    ALARM_SOURCE,
                    detail,
                );
            } else {
                core.alarms.clear_for(AlarmKind::HelperClock, None, ALARM_SOURCE);
            }
        }
        core.rest(core.spaced(ASK_EVERY, FULL_RATE_POLLERS).min(ASK_AT_LEAST_EVERY)).await;
    }
}

/// Asks one Helper for its time, by a test job. A slow Helper's test runs on, and a later call fetches its answer.
#[derive(Default)]
pub(super) struct TimeQuestion {
    /// The test that is under way. It gives the Helper's time, and when that came.
    test: Option<AbortOnDropHandle<Option<(Time, Instant)>>>,
    /// How often the timeout has doubled.
    doublings: u32,
}

impl TimeQuestion {
    /// The Helper's time, if it has given one by the end of the [`TIMEOUT`].
    pub(super) async fn ask(
        &mut self,
        client: &Arc<HelperClient>,
        task: &Arc<KnownTask>,
        now: Time,
    ) -> Option<Time> {
        let test = self.test.get_or_insert_with(|| {
            let (client, task, timeout) = (client.clone(), task.clone(), TIMEOUT * (1 << self.doublings));
            AbortOnDropHandle::new(tokio::spawn(async move {
                let prober = Prober { client: &client, task: &task, now, timeout, is_patient: true };
                let outcome = client.ask_anywhere(&task, |base| prober.examine(base)).await;
                Some((outcome.ok()?.helper_time?, Instant::now()))
            }))
        });
        let answer = timeout(TIMEOUT, test).await.ok()?;
        self.test = None;
        let Ok(Some((time, at))) = answer else {
            self.doublings = (self.doublings + 1) % (DOUBLINGS + 1);
            return None;
        };
        (at.elapsed() < ANSWER_LASTS).then(|| time.plus(at.elapsed().as_secs()))
    }
}
