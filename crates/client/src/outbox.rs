//! Measurements that wait on a device's disk until the Leader has them. Each counts at most once, whenever the program is killed.

mod folder;
mod queue;

use std::{collections::HashSet, io, path::Path};

use dap::{Measurement, ReportId, Shape, Time};

use self::folder::Folder;
pub use self::queue::{Item, Queue};
use crate::{
    Client, Error,
    metric::{Metric, Value},
};

/// The default bound, which holds about 16,000 values of a histogram.
const DEFAULT_MAX_BYTES: u64 = 1 << 20;
/// The size of the reports that are made, and held in memory, at one time.
const ROUND_BYTES: usize = 1 << 20;

/// One task's outbox. Threads and processes may share its folder.
pub struct Outbox {
    client: Client,
    folder: Folder,
    max_bytes: u64,
    reports_a_round: usize,
}

/// How a flush has ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Flush {
    /// Everything that was recorded before it began has its outcome.
    Done,
    /// Another flush of the same folder is under way.
    Busy,
    /// Some measurements are left for a later flush.
    Paused {
        /// Any flush before this time returns at once.
        until: Time,
        /// What has failed, unless this flush came during an earlier one's pause.
        cause: Option<Error>,
    },
}

impl Outbox {
    /// The outbox of `client`'s task, in a folder of its own inside `folder`. This needs no network.
    pub fn open(folder: impl AsRef<Path>, client: Client) -> io::Result<Self> {
        let reports_a_round =
            (ROUND_BYTES / Shape::of_task(client.task()).map_err(invalid)?.report_bytes()).max(1);
        let folder = Folder::create(&folder.as_ref().join(client.task().id.to_string()))?;
        Ok(Self { client, folder, max_bytes: DEFAULT_MAX_BYTES, reports_a_round })
    }

    /// The size at which recording fails with [`io::ErrorKind::QuotaExceeded`]. The default is 1 MB. A flush needs room for a copy.
    pub fn with_max_bytes(self, max_bytes: u64) -> Self {
        Self { max_bytes, ..self }
    }

    /// The client that it sends with.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Stores a value of a task that has a [meaning](crate::metric), and returns its report's ID once it is on the disk. This
    /// needs no network. The report is dated when the Leader is first reached, so it counts however long that takes.
    pub fn record<'v>(&self, value: impl Into<Value<'v>>, by: &[(&str, &str)]) -> io::Result<ReportId> {
        let measurement = Metric::of(self.client.task()).and_then(|metric| metric.measurement(value, by));
        self.record_measurement(measurement.map_err(invalid)?, None)
    }

    /// Like [`Self::record`], for any task. With a `time`, the report has that date, and is refused if its batch closes first.
    pub fn record_measurement(&self, measurement: Measurement, time: Option<Time>) -> io::Result<ReportId> {
        measurement.check(&self.client.task().vdaf).map_err(invalid)?;
        let item =
            Item { id: ReportId(rand::random()), time: time.map(|time| self.rounded(time)), measurement };
        self.folder.append(&item, self.max_bytes).map(|()| item.id)
    }

    /// The IDs of the measurements that have no outcome yet, oldest first.
    pub fn queued(&self) -> io::Result<Vec<ReportId>> {
        Ok(self.folder.read()?.items().iter().map(|item| item.id).collect())
    }

    /// Sends what is queued. Call it as often as you like, since it keeps to its own pause after a failure.
    ///
    /// `settled` gets each final outcome before its measurement is removed, so after a kill it may get one again. Do not record
    /// a refused measurement anew: it may have counted at an earlier try.
    pub async fn flush(&self, mut settled: impl FnMut(ReportId, Result<(), Error>)) -> io::Result<Flush> {
        let settled = |id, outcome| {
            settled(id, outcome);
            Ok(())
        };
        self.try_flush(settled).await
    }

    /// Like [`Self::flush`], but an error of `settled` ends it as a kill would, so that no outcome goes unreported.
    pub async fn try_flush(
        &self,
        mut settled: impl FnMut(ReportId, Result<(), Error>) -> io::Result<()>,
    ) -> io::Result<Flush> {
        let Some(_turn) = self.folder.take_turn()? else { return Ok(Flush::Busy) };
        let queue = self.on_disk(Folder::read).await?;
        if let Some(until) = queue.paused_until(crate::now()) {
            return Ok(Flush::Paused { until, cause: None });
        }
        let (rounds, most) = (queue.items().len().div_ceil(self.reports_a_round), self.reports_a_round);
        if rounds > 0
            && let Err(cause) = self.client.reach_operators().await
        {
            return self.pause(cause).await;
        }
        // Reports that are too early stay at the head of the queue, and hold up no others.
        let (mut early, mut too_early) = (0, None);
        for _ in 0..rounds {
            let now = self.rounded(crate::now());
            let items = self.change(move |queue| queue.stamp(early, most, now)).await?;
            let outcomes = match self.client.upload_items(&items).await {
                Ok(outcomes) => outcomes,
                Err(cause) => return self.pause(cause).await,
            };
            let (mut done, mut failure) = (HashSet::new(), None);
            for (&(id, time, _), outcome) in items.iter().zip(outcomes) {
                if Queue::is_final(&outcome, time, now) {
                    settled(id, outcome.map(drop))?;
                    done.insert(id);
                } else if outcome.as_ref().is_err_and(Error::is_too_early) {
                    (early, too_early) = (early + 1, outcome.err());
                } else {
                    failure = failure.or(outcome.err());
                }
            }
            self.change(move |queue| queue.settle(&done)).await?;
            if let Some(cause) = failure {
                return self.pause(cause).await;
            }
        }
        match too_early {
            Some(cause) => self.pause(cause).await,
            None => Ok(Flush::Done),
        }
    }

    async fn pause(&self, cause: Error) -> io::Result<Flush> {
        let asked = cause.retry_after();
        let until = self.change(move |queue| queue.pause(crate::now(), asked, rand::random())).await?;
        Ok(Flush::Paused { until, cause: Some(cause) })
    }

    fn rounded(&self, time: Time) -> Time {
        self.client.task().start_of(self.client.task().bucket_of(time))
    }

    async fn change<T: Send + 'static>(
        &self,
        change: impl FnOnce(&mut Queue) -> T + Send + 'static,
    ) -> io::Result<T> {
        self.on_disk(|folder| folder.change(change)).await
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Folder) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let folder = self.folder.clone();
        tokio::task::spawn_blocking(move || work(&folder)).await?
    }
}

fn invalid(error: impl std::error::Error + Send + Sync + 'static) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, error)
}
