//! The outbox of a program that has files.

use std::{io, path::Path};

use dap::{Measurement, ReportId, Shape, Time};

use super::{DEFAULT_MAX_BYTES, Flush, Item, flush, flush_unlisted, folder::Folder};
use crate::{
    Client, Error,
    metric::{Metric, Value},
};

/// One task's outbox. Threads and processes may share its folder.
pub struct Outbox {
    client: Client,
    pub(super) folder: Folder,
    max_bytes: u64,
    /// It is a slice's that the app's public file does not list.
    pub(super) is_unlisted: bool,
}

impl Outbox {
    /// The outbox of `client`'s task, in a folder of its own inside `folder`. This needs no network.
    pub fn open(folder: impl AsRef<Path>, client: Client) -> io::Result<Self> {
        Shape::of_task(client.task()).map_err(invalid)?;
        let folder = Folder::create(&folder.as_ref().join(client.task().id.to_string()))?;
        Ok(Self { client, folder, max_bytes: DEFAULT_MAX_BYTES, is_unlisted: false })
    }

    /// The size at which recording fails with [`io::ErrorKind::QuotaExceeded`]. The default is 1 MB.
    /// Twice the queue's size is held in reserve, for flushing on a full disk.
    pub fn with_max_bytes(self, max_bytes: u64) -> Self {
        Self { max_bytes, ..self }
    }

    /// The client that it sends with.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Stores a value of a task that has a [meaning](crate::metric), and returns its report's ID once it is on the disk. This
    /// needs no network. The report is dated once the Leader can store it, so it counts however long that takes.
    pub fn record<'v>(&self, value: impl Into<Value<'v>>, by: &[(&str, &str)]) -> io::Result<ReportId> {
        let measurement = Metric::of(self.client.task()).and_then(|metric| metric.measurement(value, by));
        self.record_measurement(measurement.map_err(invalid)?, None)
    }

    /// Like [`Self::record`], for any task. With a `time`, the report has that date, and is refused if its batch closes first.
    pub fn record_measurement(&self, measurement: Measurement, time: Option<Time>) -> io::Result<ReportId> {
        self.try_record_measurement(measurement, time, || Ok(()))
    }

    /// Like [`Self::record_measurement`], but calls `on_signal` if a signal comes while it waits for another process. An error
    /// of that ends the call, with nothing stored.
    pub fn try_record_measurement(
        &self,
        measurement: Measurement,
        time: Option<Time>,
        on_signal: impl FnMut() -> io::Result<()>,
    ) -> io::Result<ReportId> {
        let item = Item::new(self.client.task(), measurement, time).map_err(invalid)?;
        self.folder.append(&item, self.max_bytes, on_signal).map(|()| item.id)
    }

    /// The IDs of the measurements that have no outcome yet, oldest first.
    pub fn queued(&self) -> io::Result<Vec<ReportId>> {
        Ok(self.folder.read()?.items().iter().map(|item| item.id).collect())
    }

    /// Sends what is queued. Call it as often as you like, since it keeps to its own pause after a failure.
    ///
    /// `settled` gets each final outcome before its measurement is removed, so after a kill it may get one again. Do not record
    /// a refused measurement anew: it may have counted at an earlier try.
    pub async fn flush(&self, settled: impl FnMut(ReportId, Result<(), Error>)) -> io::Result<Flush> {
        self.try_flush(never_failing(settled)).await
    }

    /// Like [`Self::flush`], but an error of `settled` ends it as a kill would, so that no outcome goes unreported.
    pub async fn try_flush(
        &self,
        settled: impl FnMut(ReportId, Result<(), Error>) -> io::Result<()>,
    ) -> io::Result<Flush> {
        let Some(_turn) = self.folder.take_turn()? else { return Ok(Flush::Busy) };
        match self.is_unlisted {
            true => flush_unlisted(&self.client, &self.folder, settled).await,
            false => flush(&self.client, &self.folder, settled).await,
        }
    }
}

/// What `flush` was given, as `try_flush` takes it.
pub(super) fn never_failing(
    mut settled: impl FnMut(ReportId, Result<(), Error>),
) -> impl FnMut(ReportId, Result<(), Error>) -> io::Result<()> {
    move |id, outcome| {
        settled(id, outcome);
        Ok(())
    }
}

pub(crate) fn invalid(error: impl std::error::Error + Send + Sync + 'static) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, error)
}
