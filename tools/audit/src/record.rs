//! What one task's clients and collector sent, and what they got back. The judge reads nothing else.

use std::collections::BTreeMap;
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use crate::prio3::{Measurement, Shape};

/// Unix time in microseconds.
pub type Micros = u64;
pub const SECOND: Micros = 1_000_000;

pub fn now() -> Micros {
    SystemTime::now().duration_since(UNIX_EPOCH).expect("the clock is past 1970").as_micros() as Micros
}

/// A Unix time divided by the task's time precision.
pub type Bucket = u64;
pub type ReportId = [u8; 16];

#[derive(Clone, Serialize, Deserialize)]
pub struct Record {
    pub task: String,
    pub draft: u8,
    pub shape: Shape,
    pub min_batch_size: u64,
    pub precision_secs: u64,
    /// When the load was due to start and end.
    pub load: (Micros, Micros),
    /// For each Leader node, the time from which it had the chance to write every refusal to the ledger. Empty if
    /// the faults came from elsewhere.
    pub steady_since: Vec<Micros>,
    pub reports: Vec<Report>,
    pub asks: Vec<Ask>,
    pub probes: Vec<Probe>,
    pub leader_ledger: Vec<Row>,
    pub helper_ledger: Vec<Row>,
    /// A time after both ledgers were read.
    pub ended: Micros,
}

/// One copy of a report. Repeats have the same ID, bucket, kind and measurement.
#[derive(Clone, Serialize, Deserialize)]
pub struct Report {
    pub id: ReportId,
    pub bucket: Bucket,
    pub kind: Kind,
    pub measurement: Measurement,
    pub tries: Vec<Try>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    Valid,
    Invalid(Flaw),
    /// Sound, but under the ID of a report that another batch, which is still open, has counted.
    ReusedId,
    /// Sound, but under the ID of a report in a released batch. Each operator may have forgotten that ID by now.
    ReleasedId,
    /// Sound, but dated too far ahead or back.
    Untimely,
    /// Sound, but for an earlier Leader's key that has the ID of this one's. A new Leader must refuse it.
    EarlierKey,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Flaw {
    /// A measurement outside the type's range, with an honest proof.
    OutOfRange,
    BrokenProof,
    /// Passes every check that the drafts give the Helper, and fails the Leader's last (R9).
    FalseJointRandomness,
    UndecodableShare,
    LeaderCiphertext,
    HelperCiphertext,
    UnknownHelperKey,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Try {
    /// Which of the Leader's nodes it went to.
    pub node: u16,
    pub sent: Micros,
    pub ended: Micros,
    pub answer: Answer,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    Accepted,
    /// Refused for good, so this try stored nothing.
    Refused(String),
    /// No connection was made, or the server asked for the request again without acting on it.
    NotTaken,
    /// A timeout, a broken connection, or a 503 with `Retry-After`. The report may be stored.
    Unknown,
    /// A reply that the manual rules out. The report may be stored.
    Improper(String),
}

/// A collection of `span` buckets, from its first request until it had an outcome or was left waiting.
#[derive(Clone, Serialize, Deserialize)]
pub struct Ask {
    pub bucket: Bucket,
    pub span: u64,
    pub asked: Micros,
    pub ended: Micros,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Released(Batch),
    Refused(String),
    Waiting,
    /// A reply that the manual rules out, or a result that cannot be opened.
    Improper(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub count: u64,
    /// The first bucket, and how many there are.
    pub interval: (Bucket, u64),
    pub totals: Vec<u128>,
    /// Of the whole reply, ciphertexts included.
    pub digest: [u8; 32],
}

/// A request that has one right answer, whatever else has happened.
#[derive(Clone, Serialize, Deserialize)]
pub struct Probe {
    pub what: String,
    pub expected: String,
    pub got: String,
}

/// A row of `splitsum ledger --json`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Row {
    pub start: u64,
    pub state: String,
    pub stored: u64,
    pub aggregated: u64,
    pub rejected: BTreeMap<String, u64>,
    pub duplicate: u64,
    pub expired: u64,
    pub pending: u64,
    #[serde(default)]
    pub refused: BTreeMap<String, u64>,
}
