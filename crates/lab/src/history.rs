//! What clients and collectors sent and got back, as one file for each machine.
//!
//! A file is a magic string, a version, a [`Header`] and events, each behind its length. It ends in
//! [`Event::End`]: without that, uploads may be missing, and nothing can be judged exactly. A history holds
//! the measurements of simulated installs, and no key or token.

mod record;

use std::{
    fs::File,
    io::{BufReader, ErrorKind, Read},
    path::{Path, PathBuf},
};

use aggregator::LedgerRow;
use anyhow::{Context, Result, bail, ensure};
use dap::{Bucket, Interval, Reason, Role, Task};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use state::{BucketState, aggregates::Counts};

pub use self::record::{FleetRecorder, Recorder};

const MAGIC: &[u8; 16] = b"splitsum history";
const VERSION: u8 = 1;
const MAX_EVENT_BYTES: usize = 256 << 20;

/// Microseconds since the history began.
pub type Moment = u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    pub began_unix_us: u64,
    /// Events name the Leader's nodes and the tasks by their positions here.
    pub nodes: Vec<String>,
    pub tasks: Vec<Task>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    Upload(Upload),
    Collection(Collection),
    Ledger {
        at: Moment,
        role: Role,
        task: usize,
        rows: Vec<(Bucket, BucketState, Counts)>,
    },
    Fault {
        at: Moment,
        what: String,
    },
    /// Something that the drill saw for itself, such as a node that ended or a leaked share.
    Breach {
        promise: Promise,
        what: String,
    },
    /// How much of something was done, to show that a check had work to do.
    Count {
        what: String,
        amount: u64,
    },
    End,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5,
}

/// One request to store reports.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Upload {
    pub task: usize,
    pub node: Option<usize>,
    pub kind: TryKind,
    pub scheduled: Moment,
    /// From its scheduled time until it began, and from then until it ended.
    pub waited_us: u64,
    pub took_us: u64,
    pub status: Option<u16>,
    pub has_retry_after: bool,
    pub reports: Vec<Sent>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TryKind {
    First,
    /// Sent again, because no try has had a final answer.
    Resend,
    /// Sent again after it was accepted.
    Repeat,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sent {
    /// The start of the report's ID.
    pub id: [u8; 8],
    pub bucket: Bucket,
    pub value: Value,
    pub answer: Answer,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value {
    /// What the report adds to the totals, by position, without the zeros.
    Valid(Vec<(u32, u64)>),
    Invalid(Reason),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Accepted,
    /// Refused, because its batch is closed.
    Closed,
    Refused(String),
    /// It certainly stored nothing, and may be sent again.
    NotTaken,
    Unknown,
}

/// One request for a batch, from when it was made until it was answered or given up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Collection {
    pub task: usize,
    pub interval: Interval,
    pub began: Moment,
    pub ended: Moment,
    pub reply: Reply,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Released(Released),
    Waiting,
    Refused(String),
    /// A result that the collector could not use.
    Unusable(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Released {
    pub count: u64,
    pub span: Interval,
    pub totals: Vec<u128>,
}

impl Event {
    pub fn ledger(at: Moment, role: Role, position: usize, task: &Task, rows: Vec<LedgerRow>) -> Self {
        let rows = rows.into_iter().map(|row| (task.bucket_of(row.start), row.state, row.counts));
        Self::Ledger { at, role, task: position, rows: rows.collect() }
    }
}

/// Reads a history's events in order.
pub struct Reader {
    pub header: Header,
    path: PathBuf,
    file: BufReader<File>,
}

impl Reader {
    pub fn open(path: &Path) -> Result<Self> {
        let open = || {
            let mut file = BufReader::with_capacity(1 << 20, File::open(path)?);
            let mut start = [0; MAGIC.len() + 1];
            ensure!(file.read_exact(&mut start).is_ok() && start.starts_with(MAGIC), "it is not a history");
            let version = start[MAGIC.len()];
            ensure!(version == VERSION, "it is in format {version}, and this release reads format {VERSION}");
            let header: Header = read_frame(&mut file)?;
            header.tasks.iter().try_for_each(Task::check).map_err(anyhow::Error::msg)?;
            Ok(Self { header, path: path.into(), file })
        };
        open().with_context(|| path.display().to_string())
    }

    /// The next event, or `None` after the last.
    pub fn next_event(&mut self) -> Result<Option<Event>> {
        let event = read_frame(&mut self.file).with_context(|| self.path.display().to_string())?;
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
