//! The recorder of a program that has files.

use std::{convert::Infallible, io, panic::AssertUnwindSafe, path::Path, sync::Arc, time::Duration};

use futures::FutureExt;
use tokio::task::spawn_blocking;

use super::{
    Core, Ping, Shelf, Tick, Verb,
    locking::{Disk, LOCK_WAIT, is_busy},
    state::{State, Target},
};
use crate::{
    Client, Error, PerProcess, PublicFile,
    metric::{Value, ValueError, Values},
    outbox::{Folder, Queue, invalid},
};

/// How many files a folder may have before saves fail. They pile up only while a suspended process holds its lock.
const MAX_FILES: usize = 4096;

/// Pings are a day apart, so however long the gateway's key were kept, its fetch would come just before one.
const UNPINNED: &str =
    "a recorder's relay needs `with_gateway_keys`, or the Leader sees this address just before each ping";

type Connect = dyn Fn(&[u8]) -> Result<Client, Error> + Send + Sync;

/// Gathers an app's values, and sends at most one ping in each of the task's buckets. Threads and processes may share its folder.
///
/// Recording only touches memory, and never fails: it ignores a value that does not fit, and returns why. Values are saved
/// by [`Self::tick`], by [`Self::save`] and when this is dropped. A fork starts with none, since its parent saves those.
pub struct Recorder {
    ping: Arc<Ping>,
    core: PerProcess<Arc<Core>>,
    folder: Folder,
    connect: Box<Connect>,
}

impl Recorder {
    /// The recorder of the ping whose public file is `file`, in a folder of its own inside `folder`. This needs no network.
    ///
    /// `public_by` has the install's labels. `connect` makes the client for each try, as with [`Client::from_json`]. It gets
    /// the public file of one slice, which may be of an earlier version. A relay must have its gateway's key
    /// [pinned](crate::Relay::with_gateway_keys).
    pub fn open(
        folder: impl AsRef<Path>,
        file: &[u8],
        public_by: &[(&str, &str)],
        connect: impl Fn(&[u8]) -> Result<Client, Error> + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let core = PublicFile::from_json(file)
            .and_then(|file| Core::new(&file, public_by, true))
            .map_err(invalid)?;
        if let Some(own) = &core.ping.own
            && connect(own.file.as_bytes()).map_err(invalid)?.fetches_gateway_key()
        {
            return Err(invalid(Error::input(UNPINNED)));
        }
        let folder = Folder::create(&folder.as_ref().join(core.store_name()))?.with_patience(LOCK_WAIT);
        let folder = folder.with_room_for(core.ping.own.as_ref().map_or(0, Target::most_bytes_stored));
        let folder = folder.with_proof(State::is_whole);
        core.look_at(&folder)?;
        let ping = core.ping.clone();
        Ok(Self { ping, core: PerProcess::new(core.into()), folder, connect: Box::new(connect) })
    }

    /// Adds to a counter, up to its `max`.
    pub fn add(&self, metric: &str, amount: u64) -> Option<ValueError> {
        self.record(Verb::Add, metric, Value::Numbers(&[amount]))
    }

    /// Adds to one label of a counter, up to its `max`.
    pub fn add_to(&self, metric: &str, label: &str, amount: u64) -> Option<ValueError> {
        self.record(Verb::Add, metric, &Values::new().with(label, amount as f64))
    }

    /// Offers a value, of which the ping has one for the period, each with the same chance. So results are by install.
    pub fn sample<'v>(&self, metric: &str, value: impl Into<Value<'v>>) -> Option<ValueError> {
        self.record(Verb::Sample, metric, value)
    }

    /// Replaces a metric's value for this period.
    pub fn set<'v>(&self, metric: &str, value: impl Into<Value<'v>>) -> Option<ValueError> {
        self.record(Verb::Set, metric, value)
    }

    /// Does what `verb` names.
    pub fn record<'v>(&self, verb: Verb, metric: &str, value: impl Into<Value<'v>>) -> Option<ValueError> {
        self.core().record(verb, metric, value.into()).err()
    }

    /// Saves the values, and sends a ping if one is due. Call it at start, and about once a minute.
    ///
    /// An error is the disk's, or says that no thread can be started. Unsaved values then stay in memory for the next call.
    pub async fn tick(&self) -> io::Result<Tick> {
        // Tokio panics if it has no thread for blocking work, and cannot start one.
        AssertUnwindSafe(self.try_tick())
            .catch_unwind()
            .await
            .unwrap_or_else(|panic| Err(crate::panicked(panic)))
    }

    async fn try_tick(&self) -> io::Result<Tick> {
        let (core, folder) = (self.core().clone(), self.folder.clone());
        let Some(queue) = spawn_blocking(move || core.save_to(&folder, LOCK_WAIT)).await?? else {
            return Ok(if self.is_enabled() { Tick::Busy } else { Tick::Disabled });
        };
        if let Some(tick) = self.core().begin_tick(&queue) {
            return Ok(tick);
        }
        let Some(_turn) = self.folder.take_turn()? else { return Ok(Tick::Busy) };
        let sent = self.core().send(&self.folder, &self.folder, &self.connect).await;
        sent.or_else(|error| if is_busy(&error) { Ok(Tick::Busy) } else { Err(error) })
    }

    /// Saves the values. It needs no network, and waits for no other process.
    pub fn save(&self) -> io::Result<()> {
        self.core().save_to(&self.folder, Duration::ZERO).map(drop)
    }

    /// Turns the ping on or off for every process, version and slice, also after a restart. Turning it off erases all that
    /// has not been sent. After an error it holds in this process, and the next tick stores it.
    pub fn set_enabled(&self, is_enabled: bool) -> io::Result<()> {
        self.core().switch_at(&self.folder, is_enabled)
    }

    /// Whether it is on. Another process's change shows after the next tick.
    pub fn is_enabled(&self) -> bool {
        self.core().is_enabled()
    }

    fn core(&self) -> &Arc<Core> {
        let Ok(core) = self.core.get(|| {
            let core = Core::of(self.ping.clone());
            // If that fails, it is off until a tick has read the store.
            _ = core.look_at(&self.folder);
            Ok::<_, Infallible>(core.into())
        });
        core
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        _ = self.save();
    }
}

impl Disk for Folder {
    fn lock(&self, wait: Duration) -> io::Result<impl Sized> {
        self.lock_within(wait)
    }

    fn read(&self) -> io::Result<Queue> {
        self.read()
    }

    fn replace(&self, queue: &Queue) -> io::Result<()> {
        self.replace(queue)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync()
    }
}

impl Shelf for Folder {
    type Error = io::Error;

    fn put(&self, name: &str, text: &str) -> io::Result<()> {
        if !text.is_empty() && self.list()?.len() >= MAX_FILES {
            return Err(io::Error::other(
                "too many saves wait for another process to release the folder's lock",
            ));
        }
        self.write_file(name, text.as_bytes())
    }

    fn names(&self) -> io::Result<Option<Vec<String>>> {
        self.list().map(Some)
    }

    fn get(&self, name: &str) -> io::Result<Option<String>> {
        Ok(self.read_file(name)?.map(|bytes| String::from_utf8_lossy(&bytes).into()))
    }

    fn remove(&self, name: &str) {
        _ = self.remove_file(name);
    }
}
