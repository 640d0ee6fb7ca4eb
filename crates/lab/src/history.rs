//! The record of a drill: what clients and collectors sent and got back, as one file for each machine.
//!
//! A file holds a magic string, a version, a [`Header`] and [`Event`]s. The header and each event are in
//! postcard, after their length. The last event is [`Event::End`]: without it, uploads may be missing, and
//! nothing can be judged exactly. A history holds the measurements of simulated installs, but no key or
//! token.

mod record;
mod v1;

use std::{
    fs::File,
    io::{BufReader, ErrorKind, Read},
    path::{Path, PathBuf},
};

use aggregator::LedgerRow;
use anyhow::{Context, Result, bail, ensure};
use dap::{Bucket, Interval, Role, Task};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_with::{As, serde_conv};
use state::{BucketState, aggregates::Counts};

pub use self::record::{FleetRecorder, Recorder};
pub use crate::fleet::{Answer, Sent, TryKind, Value};

const MAGIC: &[u8; 16] = b"splitsum history";
const VERSION: u8 = 2;
/// A longer event is taken for damage, instead of being allocated.
const MAX_EVENT_BYTES: usize = 256 << 20;

/// Microseconds since the history began.
pub type Moment = u64;

/// What a history says before its events.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    /// When the history began, by the recording machine's clock.
    pub began_unix_us: u64,
    /// The names of the Leader's nodes. Events refer to them by their positions here.
    pub nodes: Vec<String>,
    /// The clusters' tasks. Events refer to them by their positions here.
    #[serde(with = "As::<Vec<RecordedTask>>")]
    pub tasks: Vec<Task>,
}

// Postcard cannot leave out a task's unset options, so each task is a JSON text.
serde_conv!(
    RecordedTask,
    Task,
    |task: &Task| serde_json::to_string(task).expect("a task is plain data"),
    |text: String| serde_json::from_str::<Task>(&text)
);

/// One thing that happened in a drill.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// A request to store reports has ended.
    Upload(Upload),
    /// A request for a batch has ended.
    Collection(Collection),
    /// An operator's ledger was read.
    Ledger {
        /// When it was read.
        at: Moment,
        /// Whose ledger it is.
        role: Role,
        /// The task's position in the header.
        task: usize,
        /// The state and counts of each bucket.
        rows: Vec<(Bucket, BucketState, Counts)>,
    },
    /// A fault began.
    Fault {
        /// When it began.
        at: Moment,
        /// Its description.
        what: String,
    },
    /// The drill saw a promise broken for itself, as by a node that ended or a share that leaked.
    Breach {
        /// The promise that was broken.
        promise: Promise,
        /// What was seen.
        what: String,
    },
    /// Some work was done. Counts show that a check had something to check.
    Count {
        /// The heading under which the verdict adds it up.
        what: String,
        /// How much was done.
        amount: u64,
    },
    /// The drill ended in good order, so no upload is missing.
    End,
}

/// One of the five promises of `docs/concepts/promises.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    /// An acknowledged report is counted or accounted for, exactly once.
    P1,
    /// A result is the exact sum of the valid reports in its batch.
    P2,
    /// A batch is never released below its minimum size, and never changes once it is.
    P3,
    /// Neither cluster holds an individual measurement.
    P4,
    /// Trouble leads only to delays, and to refusals with a signal to retry.
    P5,
}

/// One request to store reports.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Upload {
    /// The task's position in the header.
    pub task: usize,
    /// The position of the node that was asked. `None` if the client library chose the nodes.
    pub node: Option<usize>,
    /// Whether these reports had been sent before.
    pub kind: TryKind,
    /// When the load generator's schedule wanted the first try sent.
    pub scheduled: Moment,
    /// From `scheduled` until this try began.
    pub waited_us: u64,
    /// From when this try began until it ended.
    pub took_us: u64,
    /// The response's HTTP status, if one was seen.
    pub status: Option<u16>,
    /// Whether a refusal said when to try again.
    pub has_retry_after: bool,
    /// The reports in the request, each with its answer.
    pub reports: Vec<Sent>,
}

/// One request for a batch, from when it was made until it was answered or given up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Collection {
    /// The task's position in the header.
    pub task: usize,
    /// The buckets that were asked for.
    pub interval: Interval,
    /// When the request was first sent.
    pub began: Moment,
    /// When it was answered or given up.
    pub ended: Moment,
    /// How it ended.
    pub reply: Reply,
}

/// How a request for a batch ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// The collector got a result.
    Released(Released),
    /// The collector gave up before there was a result.
    Waiting,
    /// The Leader refused for good, for this cause.
    Refused(String),
    /// A result that the collector could not use.
    Unusable(String),
}

/// A decrypted result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Released {
    /// How many reports it covers.
    pub count: u64,
    /// The smallest interval that holds those reports, as the Leader gave it.
    pub span: Interval,
    /// The sum of their measurements, by position.
    pub totals: Vec<i128>,
}

impl Event {
    /// The event for rows from the admin API. `position` is that of `task` in the header.
    pub fn ledger(at: Moment, role: Role, position: usize, task: &Task, rows: Vec<LedgerRow>) -> Self {
        let rows = rows.into_iter().map(|row| (task.bucket_of(row.start), row.state, row.counts));
        Self::Ledger { at, role, task: position, rows: rows.collect() }
    }
}

/// Reads a history's events in order.
pub struct Reader {
    /// The nodes and tasks to which the events refer.
    pub header: Header,
    version: u8,
    path: PathBuf,
    file: BufReader<File>,
}

impl Reader {
    /// Opens a history, and reads its header. It fails for any other file, and for a newer version.
    pub fn open(path: &Path) -> Result<Self> {
        let open = || {
            let mut file = BufReader::with_capacity(1 << 20, File::open(path)?);
            let mut start = [0; MAGIC.len() + 1];
            ensure!(file.read_exact(&mut start).is_ok() && start.starts_with(MAGIC), "it is not a history");
            let version = start[MAGIC.len()];
            let header = match version {
                v1::VERSION => v1::read_header(&mut file)?,
                VERSION => read_frame(&mut file)?,
                _ => bail!("it is in format {version}, and this release reads format {VERSION}"),
            };
            header.tasks.iter().try_for_each(Task::check).map_err(anyhow::Error::msg)?;
            Ok(Self { header, version, path: path.into(), file })
        };
        open().with_context(|| path.display().to_string())
    }

    /// The next event, or `None` after the last.
    pub fn next_event(&mut self) -> Result<Option<Event>> {
        let mut event = read_frame(&mut self.file).with_context(|| self.path.display().to_string())?;
        if self.version == v1::VERSION {
            v1::mend(&mut event);
        }
        let (task, node) = match &event {
            Event::End => return Ok(None),
            Event::Upload(upload) => (Some(upload.task), upload.node),
            Event::Collection(Collection { task, .. }) | Event::Ledger { task, .. } => (Some(*task), None),
            _ => (None, None),
        };
        let is_known = task < Some(self.header.tasks.len()) && node < Some(self.header.nodes.len());
        ensure!(is_known, "{}: an event names an unknown task or node", self.path.display());
        Ok(Some(event))
    }
}

fn read_frame<T: DeserializeOwned>(file: &mut impl Read) -> Result<T> {
    let mut read = |bytes: &mut [u8]| match file.read_exact(bytes) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
            bail!("it breaks off, so its drill did not end and uploads may be missing")
        }
        result => Ok(result?),
    };
    let mut length = [0; 4];
    read(&mut length)?;
    let length = u32::from_le_bytes(length) as usize;
    ensure!(length <= MAX_EVENT_BYTES, "it is damaged");
    let mut bytes = vec![0; length];
    read(&mut bytes)?;
    postcard::from_bytes(&bytes).context("it is damaged")
}
