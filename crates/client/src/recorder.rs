//! An app's running values, which leave as one ping in each of the task's buckets.
//!
//! [`Recorder`] keeps them in files. Another [`Store`], such as a browser's, needs only a [`Core`] and a [`Shelf`].

#[cfg(not(target_family = "wasm"))]
mod locking;
mod memory;
#[cfg(not(target_family = "wasm"))]
mod on_disk;
mod running;
mod saving;
mod sending;
mod shelf;
mod state;
#[cfg(test)]
pub(crate) mod tests;
mod watching;

use std::{
    pin::pin,
    sync::{Arc, Mutex, MutexGuard},
};

use dap::{Meaning, PingMetric, ReportId, Shape, Time};
use tokio::sync::Notify;
#[cfg(not(test))]
use transport::random::number as random;

#[cfg(not(target_family = "wasm"))]
pub use self::on_disk::Recorder;
#[cfg(test)]
use self::tests::random;
use self::{
    memory::Memory,
    running::Running,
    sending::OnePing,
    shelf::Listing,
    state::{Next, State, Target},
    watching::unless_switched,
};
pub use self::{running::Verb, saving::Merge, shelf::Shelf};
use crate::{
    Client, Error, PublicFile,
    metric::{Value, ValueError, place_of},
    outbox::{Flush, Queue, Store, flush},
};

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
    ///
    /// A process also says this once, in place of `Waiting`, if it drops values that no metric or no slice takes.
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
    /// Another tick is sending the ping, or another process holds the folder's lock.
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
    /// Whether an earlier save has yet to be synced. It is held during a save, so that no other returns while values are on their way.
    saving: Mutex<bool>,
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
    /// Whether an empty store is on.
    starts_enabled: bool,
}

impl Core {
    /// The recorder of a ping, for an install with these labels. If they [choose no slice](PublicFile::choose), it keeps and
    /// sends nothing of its own. `starts_enabled` says whether an empty store is on. Call [`Self::look`] next.
    pub fn new(file: &PublicFile, public_by: &[(&str, &str)], starts_enabled: bool) -> Result<Self, Error> {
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
        let metrics = metrics.clone();
        Ok(Self::of(Ping { store_name, leader_url, metrics, bucket_secs, own, starts_enabled }.into()))
    }

    fn of(ping: Arc<Ping>) -> Self {
        Self { ping, memory: Arc::default(), saving: Mutex::default(), turned_off: Notify::new() }
    }

    /// The name of its store, which all versions and slices of the ping share.
    pub fn store_name(&self) -> &str {
        &self.ping.store_name
    }

    /// Whether it is on, as far as this process has seen.
    pub fn is_enabled(&self) -> bool {
        self.memory().is_enabled()
    }

    /// Turns it on or off in this process, and ends any upload. The next [merge](Self::merge) stores that.
    pub fn set_enabled(&self, is_enabled: bool) {
        self.memory().set_enabled(is_enabled);
        if !is_enabled {
            self.turned_off.notify_waiters();
        }
    }

    /// Records a value in memory, or says why it does not fit.
    pub fn record(&self, verb: Verb, metric: &str, value: Value<'_>) -> Result<(), ValueError> {
        let place = place_of(&self.ping.metrics, metric).inspect_err(|cause| self.memory().ignore(cause))?;
        let values = Running::of(place, &self.ping.metrics[place], verb, value)?;
        match self.ping.own {
            Some(_) => self.memory().record(values, micros),
            None => self.memory().ignore("the install's labels choose no slice, and the task has no `other`"),
        }
        Ok(())
    }

    /// Says how a tick ends whose merge has left this `queue`, unless there is a ping to [send](Self::send).
    pub fn begin_tick(&self, queue: &Queue) -> Option<Tick> {
        let state = State::of(queue);
        self.next(queue, &state, crate::now()).err().map(|tick| self.or_loss(tick, &state))
    }

    /// Sends the queued ping, with a client that `connect` makes from its task's public file. If two calls overlap, they
    /// repeat each other's work, but count nothing twice.
    pub async fn send<S: Store>(
        &self,
        store: &S,
        shelf: &impl Shelf<Error = S::Error>,
        connect: impl FnOnce(&[u8]) -> Result<Client, Error>,
    ) -> Result<Tick, S::Error> {
        let turned_off = pin!(self.turned_off.notified());
        let (queue, state) = current(store, shelf).await?;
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
        let client = connect(own.unwrap_or(target).file.as_bytes())
            .map(|client| client.with_headers_only_at(&self.ping.leader_url));
        let is_switched = || async { Ok(current(store, shelf).await?.1.opt_outs() != state.opt_outs()) };
        let flushed = match client {
            Ok(client) => tokio::select! {
                biased;
                () = turned_off => return Ok(Tick::Disabled),
                flushed = unless_switched(is_switched, flush(&client, &ping, settled)) => match flushed? {
                    Some(flushed) => flushed?,
                    None => return Ok(Tick::Disabled),
                },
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
        let ignored = |memory: &mut Memory| memory.ignored.take_if(|_| matches!(tick, Tick::Waiting { .. }));
        let cause = memory.tell_loss(state).or_else(|| ignored(&mut memory));
        cause.map_or(tick, |cause| Tick::Lost { cause })
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        locked(&self.memory)
    }
}

/// The queue, and its state with any opt-out that is not yet merged.
async fn current<S: Store>(
    store: &S,
    shelf: &impl Shelf<Error = S::Error>,
) -> Result<(Queue, State), S::Error> {
    // One that leaves the shelf in between is in the queue.
    let (listing, queue) = (Listing::of(shelf)?, store.load().await?);
    let state = State::with_opt_outs(&queue, &listing);
    Ok((queue, state))
}

fn micros() -> u64 {
    crate::since_epoch().as_micros() as u64
}

fn locked<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("no holder panics")
}
