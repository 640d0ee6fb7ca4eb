//! Writing a history while a drill runs.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, BufWriter, Write},
    path::Path,
    sync::Arc,
    time::{Instant, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use dap::{Bucket, Task};
use parking_lot::Mutex;
use serde::Serialize;

use super::{Event, Header, MAGIC, Moment, Promise, Upload, VERSION};
use crate::fleet::{Observer, Seen};

/// Appends events to a history, from any thread. It also tracks which buckets have uploads under way, for the
/// collectors.
pub struct Recorder {
    /// The nodes and tasks to which events must refer.
    pub header: Header,
    began: Instant,
    /// After a failed write it holds the error, and takes no more.
    file: Mutex<io::Result<BufWriter<File>>>,
    /// For each task and bucket that a fleet has sent to, the reports that have no outcome yet.
    under_way: Mutex<BTreeMap<(usize, Bucket), u64>>,
}

impl Recorder {
    /// Begins a history in a file that does not exist yet.
    pub fn create(path: &Path, nodes: Vec<String>, tasks: Vec<Task>) -> Result<Arc<Self>> {
        let file = File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?;
        let mut file = BufWriter::with_capacity(256 << 10, file);
        file.write_all(&[&MAGIC[..], &[VERSION]].concat())?;
        let header = Header { began_unix_us: UNIX_EPOCH.elapsed()?.as_micros() as u64, nodes, tasks };
        let recorder =
            Self { header, began: Instant::now(), file: Ok(file).into(), under_way: Mutex::default() };
        recorder.write(&recorder.header);
        Ok(Arc::new(recorder))
    }

    /// An instant as the history's events give it.
    pub fn moment(&self, instant: Instant) -> Moment {
        instant.saturating_duration_since(self.began).as_micros() as u64
    }

    /// The present, as the history's events give it.
    pub fn now(&self) -> Moment {
        self.moment(Instant::now())
    }

    /// Appends an event. If that fails, [`Self::finish`] says so.
    pub fn record(&self, event: Event) {
        self.write(&event);
    }

    /// Records an [`Event::Breach`].
    pub fn breach(&self, promise: Promise, what: String) {
        self.record(Event::Breach { promise, what });
    }

    /// Records an [`Event::Count`].
    pub fn count(&self, what: &str, amount: u64) {
        self.record(Event::Count { what: what.into(), amount });
    }

    /// Notes a bucket that something other than a fleet has sent to.
    pub fn touch(&self, task: usize, bucket: Bucket) {
        self.under_way.lock().entry((task, bucket)).or_default();
    }

    /// The buckets of a task that fleets have sent to, from `first` on.
    pub fn buckets(&self, task: usize, first: Bucket) -> Vec<Bucket> {
        let under_way = self.under_way.lock();
        under_way.range((task, first)..(task + 1, Bucket(0))).map(|(&(_, bucket), _)| bucket).collect()
    }

    /// Whether a fleet has reports for this bucket that have no outcome yet.
    pub fn has_uploads_under_way(&self, task: usize, bucket: Bucket) -> bool {
        self.under_way.lock().get(&(task, bucket)) > Some(&0)
    }

    /// Ends the history, and reports any write that failed.
    pub fn finish(&self) -> Result<()> {
        self.record(Event::End);
        let file = std::mem::replace(&mut *self.file.lock(), Err(io::Error::other("it has ended")));
        file.and_then(|mut file| file.flush()).context("cannot write the history")
    }

    fn write(&self, value: &impl Serialize) {
        let mut frame = Vec::with_capacity(64);
        frame.extend([0; 4]);
        let mut frame = postcard::to_extend(value, frame).expect("events always encode");
        let length = (frame.len() - 4) as u32;
        frame[..4].copy_from_slice(&length.to_le_bytes());
        let mut file = self.file.lock();
        if let Ok(Err(error)) = file.as_mut().map(|file| file.write_all(&frame)) {
            *file = Err(error);
        }
    }
}

/// The observer that writes a fleet's requests into a history.
pub struct FleetRecorder {
    /// The history, which other fleets may share.
    pub recorder: Arc<Recorder>,
    /// The position in the history of each of the fleet's tasks.
    pub tasks: Vec<usize>,
}

impl Observer for FleetRecorder {
    fn see(&self, seen: Seen) {
        let under_way = || self.recorder.under_way.lock();
        match seen {
            Seen::Report { task, bucket } => *under_way().entry((self.tasks[task], bucket)).or_default() += 1,
            Seen::Outcome { task, bucket } => {
                *under_way().entry((self.tasks[task], bucket)).or_default() -= 1
            }
            Seen::Request(request) => self.recorder.record(Event::Upload(Upload {
                task: self.tasks[request.task],
                node: Some(request.node),
                kind: request.kind,
                scheduled: self.recorder.moment(request.scheduled),
                waited_us: request.waited.as_micros() as u64,
                took_us: request.took.as_micros() as u64,
                status: request.status,
                has_retry_after: request.has_retry_after,
                reports: request.reports,
            })),
        }
    }
}
