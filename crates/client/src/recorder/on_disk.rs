//! The recorder of a program that has files.

use std::{convert::Infallible, io, path::Path, sync::Arc};

use super::{Core, Ping, Tick, Verb};
use crate::{
    Client, Error, PerProcess, PublicFile,
    metric::{Value, ValueError, Values},
    outbox::{Folder, invalid},
};

type Connect = dyn Fn(&[u8]) -> Result<Client, Error> + Send + Sync;

/// Gathers an app's values, and sends at most one ping in each of the task's buckets. Threads and processes may share its folder.
///
/// Recording only touches memory, and never fails: it ignores a value that does not fit, and returns why. Values are saved
/// by [`Self::tick`], by [`Self::save`] and when this is dropped. A fork starts with none, since its parent saves those.
pub struct Recorder {
    ping: Arc<Ping>,
    core: PerProcess<Core>,
    folder: Folder,
    connect: Box<Connect>,
}

impl Recorder {
    /// The recorder of the ping whose public file is `file`, in a folder of its own inside `folder`. This needs no network.
    ///
    /// `public_by` has the install's labels. `connect` makes the client for each try, as with [`Client::from_json`]. It gets
    /// the public file of one slice, which may be of an earlier version.
    pub fn open(
        folder: impl AsRef<Path>,
        file: &[u8],
        public_by: &[(&str, &str)],
        connect: impl Fn(&[u8]) -> Result<Client, Error> + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let core =
            PublicFile::from_json(file).and_then(|file| Core::new(&file, public_by)).map_err(invalid)?;
        if let Some(own) = &core.ping.own {
            connect(own.file.as_bytes()).map_err(invalid)?;
        }
        let folder = Folder::create(&folder.as_ref().join(core.store_name()))?;
        core.see(&folder.read()?);
        Ok(Self { ping: core.ping.clone(), core: PerProcess::new(core), folder, connect: Box::new(connect) })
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
    /// An error is the disk's. The values then stay in memory for the next call.
    pub async fn tick(&self) -> io::Result<Tick> {
        if let Some(tick) = self.core().begin_tick(&self.folder).await? {
            return Ok(tick);
        }
        let Some(_turn) = self.folder.take_turn()? else { return Ok(Tick::Busy) };
        self.core().send(&self.folder, &self.connect).await
    }

    /// Saves the values, with no network.
    pub fn save(&self) -> io::Result<()> {
        if let Some(change) = self.core().change_for(&self.folder.read()?, crate::now()) {
            let (written, _) = self.folder.rewrite(change)?;
            self.core().memory().confirm(written);
        }
        Ok(())
    }

    /// Turns the ping on or off for every process, version and slice, also after a restart. Turning it off erases all that
    /// has not been sent. After an error it holds in this process, and the next tick stores it.
    pub fn set_enabled(&self, is_enabled: bool) -> io::Result<()> {
        self.core().set_enabled(is_enabled);
        self.save()
    }

    /// Whether it is on. Another process's change shows after the next tick.
    pub fn is_enabled(&self) -> bool {
        self.core().is_enabled()
    }

    fn core(&self) -> &Core {
        let Ok(core) = self.core.get(|| {
            let core = Core::of(self.ping.clone());
            self.folder.read().iter().for_each(|queue| core.see(queue));
            Ok::<_, Infallible>(core)
        });
        core
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        _ = self.save();
    }
}
