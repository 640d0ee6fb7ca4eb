//! The outboxes of all slices of one public file.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use dap::{ReportId, SliceName, TaskId};

use super::{
    DEFAULT_MAX_BYTES, Flush, Outbox,
    on_disk::{invalid, never_failing},
    unlisted_slice,
};
use crate::{Client, Error, PublicFile, Slice, metric::Value};

/// The name of a slice's own public file, in its folder.
const KEPT_FILE: &str = "task.json";

type Connect = dyn Fn(&Slice<'_>) -> Result<Client, Error> + Send + Sync;

/// An [`Outbox`] for each slice that this device has used. A flush sends them all, so no value is left behind when the device's
/// labels change. A file without slices works too, with no labels.
pub struct SlicedOutbox {
    file: PublicFile,
    folder: PathBuf,
    connect: Box<Connect>,
    max_bytes: u64,
    opened: Mutex<Opened>,
}

#[derive(Default)]
struct Opened {
    outboxes: BTreeMap<SliceName, Arc<Outbox>>,
    unlisted: BTreeMap<TaskId, Arc<Outbox>>,
    /// The IDs that have been looked up in the file, which may be other tasks'.
    looked_up: BTreeSet<TaskId>,
}

impl SlicedOutbox {
    /// The outboxes of `file` inside `folder`. `connect` makes a slice's client when that is first needed, as with
    /// `Client::from_json(slice.to_json().as_bytes(), ..)`. This needs no network.
    pub fn open(
        folder: impl AsRef<Path>,
        file: PublicFile,
        connect: impl Fn(&Slice<'_>) -> Result<Client, Error> + Send + Sync + 'static,
    ) -> io::Result<Self> {
        dap::Shape::of_task(file.parameters()).map_err(invalid)?;
        let folder = std::path::absolute(Path::new(".").join(folder))?;
        Ok(Self {
            file,
            folder,
            connect: Box::new(connect),
            max_bytes: DEFAULT_MAX_BYTES,
            opened: Mutex::default(),
        })
    }

    /// See [`Outbox::with_max_bytes`]. Each slice has as much.
    pub fn with_max_bytes(self, max_bytes: u64) -> Self {
        Self { max_bytes, ..self }
    }

    /// The file that it was opened with.
    pub fn file(&self) -> &PublicFile {
        &self.file
    }

    /// The outbox of the slice that [these labels choose](PublicFile::choose), if there is one.
    pub fn choose(&self, public_by: &[(&str, &str)]) -> io::Result<Option<Arc<Outbox>>> {
        self.file.choose(public_by).map_err(invalid)?.map(|slice| self.of(&slice)).transpose()
    }

    /// Does [`Outbox::record`] in the slice that `public_by` chooses. If there is none, nothing is stored.
    pub fn record<'v>(
        &self,
        value: impl Into<Value<'v>>,
        by: &[(&str, &str)],
        public_by: &[(&str, &str)],
    ) -> io::Result<Option<ReportId>> {
        self.choose(public_by)?.map(|outbox| outbox.record(value, by)).transpose()
    }

    /// The outbox of every slice that any process has used in this folder, even if the file does not list it.
    pub fn in_use(&self) -> io::Result<Vec<Arc<Outbox>>> {
        let entries = match fs::read_dir(&self.folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            entries => entries?.collect::<io::Result<_>>()?,
        };
        for id in entries.iter().filter_map(|entry| entry.file_name().to_str()?.parse().ok()) {
            if !self.opened().looked_up.contains(&id) {
                match self.file.slice_with_id(id) {
                    Some(slice) => _ = self.of(&slice)?,
                    None => self.open_unlisted(id)?,
                }
                self.opened().looked_up.insert(id);
            }
        }
        let opened = self.opened();
        Ok(opened.outboxes.values().chain(opened.unlisted.values()).cloned().collect())
    }

    /// The IDs of the measurements that have no outcome yet, slice by slice.
    pub fn queued(&self) -> io::Result<Vec<ReportId>> {
        self.in_use()?.iter().try_fold(Vec::new(), |ids, outbox| Ok([ids, outbox.queued()?].concat()))
    }

    /// Does [`Outbox::flush`] for each slice. One that pauses holds up no other.
    pub async fn flush(&self, settled: impl FnMut(ReportId, Result<(), Error>)) -> io::Result<Flush> {
        self.try_flush(never_failing(settled)).await
    }

    /// Does [`Outbox::try_flush`] for each slice. The pause is the one that ends first.
    pub async fn try_flush(
        &self,
        mut settled: impl FnMut(ReportId, Result<(), Error>) -> io::Result<()>,
    ) -> io::Result<Flush> {
        let mut all = Flush::Done;
        for outbox in self.in_use()? {
            all = match (all, outbox.try_flush(&mut settled).await?) {
                (Flush::Paused { until, cause }, Flush::Paused { until: its, cause: its_cause }) => {
                    Flush::Paused { until: until.min(its), cause: cause.or(its_cause) }
                }
                (kept @ Flush::Paused { .. }, _) | (kept, Flush::Done) | (_, kept) => kept,
            };
        }
        Ok(all)
    }

    fn of(&self, slice: &Slice<'_>) -> io::Result<Arc<Outbox>> {
        if let Some(outbox) = self.opened().outboxes.get(slice.name()) {
            return Ok(outbox.clone());
        }
        let (outbox, own_file) = (self.open_slice(slice)?, slice.to_json().into_bytes());
        if self.file.is_sliced()
            && outbox.folder.read_file(KEPT_FILE).ok().flatten().as_ref() != Some(&own_file)
        {
            // A full disk must not keep the slice from being flushed. The next start tries again.
            _ = outbox.folder.write_file(KEPT_FILE, &own_file);
        }
        Ok(self.opened().outboxes.entry(slice.name().clone()).or_insert(outbox.into()).clone())
    }

    fn open_unlisted(&self, id: TaskId) -> io::Result<()> {
        let kept = fs::read(self.folder.join(id.to_string()).join(KEPT_FILE)).unwrap_or_default();
        let file = unlisted_slice(&self.file, &kept);
        if let Some(slice) = file.as_ref().and_then(|file| file.slice_with_id(id)) {
            let mut outbox = self.open_slice(&slice)?;
            outbox.is_unlisted = true;
            self.opened().unlisted.insert(id, outbox.into());
        }
        Ok(())
    }

    fn open_slice(&self, slice: &Slice<'_>) -> io::Result<Outbox> {
        let client = (self.connect)(slice).map_err(invalid)?;
        Ok(Outbox::open(&self.folder, client)?.with_max_bytes(self.max_bytes))
    }

    fn opened(&self) -> std::sync::MutexGuard<'_, Opened> {
        self.opened.lock().expect("no holder panics")
    }
}
