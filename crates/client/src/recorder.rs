//! An app's running values, which leave as one ping in each of the task's buckets.
//!
//! [`Recorder`] keeps them in files. Another [`Store`], such as a browser's, needs only a [`Core`].

mod memory;
#[cfg(not(target_family = "wasm"))]
mod on_disk;
mod running;
mod sending;
mod state;
#[cfg(test)]
mod tests;

use std::{
    pin::pin,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use dap::{Meaning, PingMetric, ReportId, Shape, Time};
use tokio::sync::Notify;

#[cfg(not(target_family = "wasm"))]
pub use self::on_disk::Recorder;
pub use self::running::Verb;
use self::{
    memory::{Memory, Written},
    running::Running,
    sending::OnePing,
    state::{Next, State, Target},
};
use crate::{
    Client, Error, PublicFile,
    metric::{Value, ValueError},
    outbox::{Flush, Queue, Store, flush},
    runtime::sleep,
};

/// How often an upload looks whether another process has turned the recorder off.
const SWITCH_CHECK: Duration = Duration::from_secs(1);

/// How a tick has ended. In each case the values are saved.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "only this tells of a lost ping"]
pub enum Tick {
    /// No ping is due.
    Waiting {
        /// When the next one is.
        until: Time,
    },
    /// The Leader has accepted a ping.
    Sent,
    /// A ping has been refused for good, and its period is dropped. It is not sent anew, since an earlier try may have
    /// counted. A process that starts before this one's next save tells it again, so that no kill hides it.
    Lost {
        /// Why, for a person to read.
        cause: String,
    },
    /// A ping is left for a later tick.
    Paused {
        /// No tick tries before this time.
        until: Time,
        /// What has failed, unless this tick came during an earlier one's pause.
        cause: Option<Error>,
    },
    /// Another tick is sending the ping.
    Busy,
    /// The recorder is turned off.
    Disabled,
}

impl Tick {
    /// Its name in lower case, its time and its cause, for other languages.
    pub fn parts(self) -> (&'static str, Option<Time>, Option<String>) {
        match self {
            Self::Waiting { until } => ("waiting", Some(until), None),
            Self::Sent => ("sent", None, None),
            Self::Lost { cause } => ("lost", None, Some(cause)),
            Self::Paused { until, cause } => ("paused", Some(until), cause.map(|cause| cause.to_string())),
            Self::Busy => ("busy", None, None),
            Self::Disabled => ("disabled", None, None),
        }
    }
}

/// A recorder, less its store and the lock that senders take. A fork must not use its parent's.
pub struct Core {
    ping: Arc<Ping>,
    memory: Arc<Mutex<Memory>>,
    turned_off: Notify,
}

/// What the app's public file and labels say.
struct Ping {
    store_name: String,
    leader_url: String,
    metrics: Vec<PingMetric>,
    bucket_secs: u64,
    /// There is none if the labels choose no slice.
    own: Option<Target>,
}

impl Core {
    /// The recorder of a ping, for an install with these labels. If they [choose no slice](PublicFile::choose), it keeps and
    /// sends nothing of its own. Call [`Self::see`] next.
    pub fn new(file: &PublicFile, public_by: &[(&str, &str)]) -> Result<Self, Error> {
        let task = file.parameters();
        task.check().map_err(Error::input)?;
        Shape::of_task(task).map_err(Error::input)?;
        let Some(Meaning { metrics, .. }) = task.options.meaning.as_deref().filter(|it| it.is_ping()) else {
            return Err(Error::input("the task is no ping: give it a [[task.metric]], or use an outbox"));
        };
        let bucket_secs = task.time_precision_secs;
        let mut own = None;
        if let Some(slice) = file.choose(public_by)? {
            let task = slice.task();
            task.check_id().map_err(Error::input)?;
            own = Some(Target { task: task.id, file: slice.to_json(), bucket_secs, metrics: metrics.len() });
        }
        let store_name = format!("ping-{:08x}", crc32fast::hash(file.name().name.as_bytes()));
        let leader_url = task.leader_url.clone();
        Ok(Self::of(Ping { store_name, leader_url, metrics: metrics.clone(), bucket_secs, own }.into()))
    }

    fn of(ping: Arc<Ping>) -> Self {
        Self { ping, memory: Arc::default(), turned_off: Notify::new() }
    }

    /// The name of its store, which all versions and slices of the ping share.
    pub fn store_name(&self) -> &str {
        &self.ping.store_name
    }

    /// Learns from its stored queue whether it is turned off.
    pub fn see(&self, queue: &Queue) {
        self.memory().see(&State::of(queue));
    }

    /// Whether it is on, as far as this process has seen.
    pub fn is_enabled(&self) -> bool {
        self.memory().is_enabled()
    }

    /// Turns it on or off in this process, and ends any upload. The next [save](Self::save) stores that.
    pub fn set_enabled(&self, is_enabled: bool) {
        self.memory().set_enabled(is_enabled);
        if !is_enabled {
            self.turned_off.notify_waiters();
        }
    }

    /// Records a value in memory, or says why it does not fit.
    pub fn record(&self, verb: Verb, metric: &str, value: Value<'_>) -> Result<(), ValueError> {
        let values = Running::of(&self.ping.metrics, verb, metric, value)?;
        self.memory().record(values);
        Ok(())
    }

    /// Stores what has been recorded, and queues a ping if one is due. After an error, the values wait for the next call.
    pub async fn save<S: Store>(&self, store: &S) -> Result<(), S::Error> {
        self.save_at(store, crate::now()).await.map(drop)
    }

    /// Does [`Self::save`], and says how the tick has ended, unless there is a ping to [send](Self::send).
    pub async fn begin_tick<S: Store>(&self, store: &S) -> Result<Option<Tick>, S::Error> {
        let now = crate::now();
        let queue = self.save_at(store, now).await?;
        let state = State::of(&queue);
        Ok(self.next(&queue, &state, now).err().map(|tick| self.or_loss(tick, &state)))
    }

    /// Sends the queued ping, with a client that `connect` makes from its task's public file. If two calls overlap, they
    /// repeat each other's work, but count nothing twice.
    pub async fn send<S: Store>(
        &self,
        store: &S,
        connect: impl FnOnce(&[u8]) -> Result<Client, Error>,
    ) -> Result<Tick, S::Error> {
        let turned_off = pin!(self.turned_off.notified());
        let queue = store.load().await?;
        let state = State::of(&queue);
        let (id, target) = match self.next(&queue, &state, crate::now()) {
            Ok(queued) => queued,
            Err(tick) => return Ok(tick),
        };
        // The app's own file may be a later copy.
        let own = self.ping.own.as_ref().filter(|own| own.task == target.task);
        let ping = OnePing { store, id, outcome: Arc::default() };
        let settled = |_, outcome: Result<(), Error>| {
            ping.outcome.get_or_init(|| outcome.map_err(|error| error.to_string()));
            Ok(())
        };
        // The app's headers are for its present Leader alone.
        let client = connect(own.unwrap_or(target).file.as_bytes()).map(|client| {
            if client.task().leader_url == self.ping.leader_url { client } else { client.without_headers() }
        });
        let flushed = match client {
            Ok(client) => tokio::select! {
                biased;
                () = turned_off => return Ok(Tick::Disabled),
                switched = switched(store, state.switches) => return switched.map(|()| Tick::Disabled),
                flushed = flush(&client, &ping, settled) => flushed?,
            },
            Err(cause) => Flush::Paused { until: crate::now(), cause: Some(cause) },
        };
        if let (None, Flush::Paused { cause: Some(cause), .. }) = (own, &flushed) {
            let (app, cause) = (self.ping.clone(), cause.to_string());
            let pass_over = move |state: &mut State, queue: &mut Queue| {
                if state.queued_id() == Some(id) {
                    state.pass_over(queue, app.own.as_ref(), &cause, crate::now());
                }
            };
            store.change(|queue| State::change(queue, pass_over)).await?;
        }
        let (losses, queue) = (state.losses, store.load().await?);
        let state = State::of(&queue);
        self.memory().is_bystander &= state.losses == losses;
        let tick = match (flushed, ping.outcome.get()) {
            (_, Some(Ok(()))) => Tick::Sent,
            (Flush::Paused { until, cause }, None) => Tick::Paused { until, cause },
            _ => self.next(&queue, &state, crate::now()).err().unwrap_or(Tick::Busy),
        };
        Ok(self.or_loss(tick, &state))
    }

    /// The ping to send now, or else how the tick ends.
    fn next<'a>(&self, queue: &Queue, state: &'a State, now: Time) -> Result<(ReportId, &'a Target), Tick> {
        if !state.is_enabled() || !self.is_enabled() {
            return Err(Tick::Disabled);
        }
        match (state.next(queue, now), queue.paused_until(now)) {
            (Next::Wait(until), _) => Err(Tick::Waiting { until }),
            (Next::Send(..), Some(until)) => Err(Tick::Paused { until, cause: None }),
            (Next::Send(id, target), None) => Ok((id, target)),
        }
    }

    /// A loss that the app has not heard of takes the place of `tick`. Only the next save stores that it has, so no kill
    /// keeps one silent.
    fn or_loss(&self, tick: Tick, state: &State) -> Tick {
        let mut memory = self.memory();
        if std::mem::replace(&mut memory.is_bystander, true) {
            return tick;
        }
        let told = std::mem::replace(&mut memory.losses_told, state.losses);
        let is_new = state.losses > state.losses_told && state.losses != told;
        if is_new { Tick::Lost { cause: state.last_loss.clone() } } else { tick }
    }

    async fn save_at<S: Store>(&self, store: &S, now: Time) -> Result<Queue, S::Error> {
        let queue = store.load().await?;
        let Some(change) = self.change_for(&queue, now) else { return Ok(queue) };
        let (written, queue) = store.change(change).await?;
        self.memory().confirm(written);
        Ok(queue)
    }

    /// The change that a save makes, unless a store that holds `queue` needs none.
    fn change_for(
        &self,
        queue: &Queue,
        now: Time,
    ) -> Option<impl FnOnce(&mut Queue) -> (Written, Queue) + Send + use<>> {
        let (ping, memory, state) = (self.ping.clone(), self.memory.clone(), State::of(queue));
        let mut advanced = state.clone();
        advanced.advance(&mut queue.clone(), ping.own.as_ref(), ping.bucket_secs, now);
        let is_needed = advanced != state || self.memory().differs_from(&state);
        is_needed.then_some(move |queue: &mut Queue| {
            let written = State::change(queue, |state, queue| {
                let (mut memory, losses) = (locked(&memory), state.losses);
                let written = memory.write(state, queue, ping.own.as_ref());
                state.advance(queue, ping.own.as_ref(), ping.bucket_secs, now);
                memory.is_bystander &= state.losses == losses;
                written
            });
            (written, queue.clone())
        })
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        locked(&self.memory)
    }
}

/// Returns once any process has turned the recorder off, which has had this many `switches`.
async fn switched<S: Store>(store: &S, switches: u64) -> Result<(), S::Error> {
    loop {
        sleep(SWITCH_CHECK).await;
        if State::of(&store.load().await?).switches > switches {
            return Ok(());
        }
    }
}

fn locked(memory: &Mutex<Memory>) -> MutexGuard<'_, Memory> {
    memory.lock().expect("no holder panics")
}
