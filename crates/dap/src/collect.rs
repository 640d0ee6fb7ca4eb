//! Collection jobs, and the requests for the Helper's aggregate share that complete them.

use serde::{Deserialize, Serialize};

use crate::{
    BatchId, Bucket, Ciphertext, Interval, Malformed, Problem, ProblemType, Task,
    codec::{Reader, Writer},
    job::{
        read_aggregation_parameter, read_batch_mode, read_extensions, read_partial_selector,
        write_partial_selector,
    },
    task::TIME_INTERVAL,
};

/// An encoded interval: a start and a duration, of 64 bits each.
const INTERVAL_BYTES: u16 = 16;

/// Encodes the collector's request for `query`.
pub fn encode_request(task: &Task, query: Interval) -> Vec<u8> {
    let mut out = Vec::new();
    write_selector(task, query, &mut out);
    write_request_tail(task, &mut out);
    out
}

/// Appends what follows the query in a collector's request.
pub(crate) fn write_request_tail(task: &Task, out: &mut Vec<u8>) {
    out.put_opaque32(&[]);
    if task.draft.rules().has_job_extensions {
        out.put_opaque16(&[]);
    }
}

/// Decodes the collector's request. An interval has only one valid request, so this loses nothing.
pub fn decode_request(task: &Task, body: &[u8]) -> Result<Interval, Problem> {
    Reader::whole(body, |reader| read_request(task, reader))
}

/// The HPKE associated data of both aggregate shares for `query`.
pub fn share_aad(task: &Task, query: Interval) -> Vec<u8> {
    let mut out = task.aad_prefix();
    if task.draft.rules().shares_bind_request {
        out.extend(encode_request(task, query));
    } else {
        out.put_opaque32(&[]);
        write_selector(task, query, &mut out);
    }
    out
}

/// The result of a collection job. The collector decrypts the two shares and adds them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Collection<'a> {
    /// The ID of a batch that the Leader has selected. Only DAP-09 sends it.
    pub batch: Option<BatchId>,
    /// The number of reports in the batch.
    pub count: u64,
    /// The smallest interval that holds every report in the batch.
    pub span: Interval,
    /// The Leader's aggregate share, encrypted to the collector.
    pub leader_share: Ciphertext<'a>,
    /// The Helper's aggregate share, encrypted to the collector.
    pub helper_share: Ciphertext<'a>,
}

impl<'a> Collection<'a> {
    /// The body of the Leader's reply to the poll of a finished job.
    pub fn encode(&self, task: &Task) -> Vec<u8> {
        let mut out = Vec::new();
        write_partial_selector(task, self.batch, &mut out);
        out.put_u64(self.count);
        write_interval(task, self.span, &mut out);
        self.leader_share.encode(&mut out);
        self.helper_share.encode(&mut out);
        out
    }

    /// Decodes that body, and checks that the span is made of whole buckets.
    pub fn decode(task: &Task, body: &'a [u8]) -> Result<Self, Problem> {
        Reader::whole(body, |reader| {
            Ok(Self {
                batch: read_partial_selector(task, reader)?,
                count: reader.u64()?,
                span: read_interval(task, reader)?,
                leader_share: Ciphertext::read(reader)?,
                helper_share: Ciphertext::read(reader)?,
            })
        })
    }
}

/// The Leader's request for the Helper's share. The response is one [`Ciphertext`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareRequest {
    /// What the collector asked for. Only DAP-18 lets this be wider than `batch`. For a selected batch, a hash stands here.
    #[serde(with = "crate::AnyEdges")]
    pub query: Interval,
    /// The buckets whose reports are added up.
    pub batch: Interval,
    /// The number of reports that the Leader has in the batch. The Helper must have as many.
    pub count: u64,
    /// The XOR of the SHA-256 hashes of those reports' IDs, which shows that both have the same reports.
    pub checksum: [u8; 32],
}

impl ShareRequest {
    /// The body of the request.
    pub fn encode(&self, task: &Task) -> Vec<u8> {
        let mut out = encode_request(task, self.query);
        if task.draft.rules().shares_bind_request {
            write_selector(task, self.batch, &mut out);
        }
        out.put_u64(self.count);
        out.extend_from_slice(&self.checksum);
        out
    }

    /// Decodes that body, and checks that the batch is within the query.
    pub fn decode(task: &Task, body: &[u8]) -> Result<Self, Problem> {
        Reader::whole(body, |reader| {
            // DAP-09's selector and parameter have the layout of its collection request.
            let query = read_request(task, reader)?;
            let batch =
                if task.draft.rules().shares_bind_request { read_selector(task, reader)? } else { query };
            if query.spanning(batch) != query {
                return Err(Problem::new(
                    task.draft,
                    ProblemType::BatchInvalid,
                    "the batch is outside the query",
                ));
            }
            Ok(Self { query, batch, count: reader.u64()?, checksum: reader.array()? })
        })
    }
}

fn read_request(task: &Task, reader: &mut Reader<'_>) -> Result<Interval, Problem> {
    let query = read_selector(task, reader)?;
    read_request_tail(task, reader)?;
    Ok(query)
}

pub(crate) fn read_request_tail(task: &Task, reader: &mut Reader<'_>) -> Result<(), Problem> {
    read_aggregation_parameter(task.draft, reader)?;
    if task.draft.rules().has_job_extensions {
        read_extensions(task.draft, reader, None, ProblemType::InvalidExtension)?;
    }
    Ok(())
}

/// A `Query` and a `BatchSelector` have one layout.
fn write_selector(task: &Task, interval: Interval, out: &mut Vec<u8>) {
    out.push(TIME_INTERVAL);
    if task.draft.rules().has_selector_length {
        out.extend_from_slice(&INTERVAL_BYTES.to_be_bytes());
    }
    write_interval(task, interval, out);
}

fn read_selector(task: &Task, reader: &mut Reader<'_>) -> Result<Interval, Problem> {
    read_batch_mode(task, reader)?;
    if task.draft.rules().has_selector_length && reader.u16()? != INTERVAL_BYTES {
        return Err(Malformed("a time-interval query holds one interval").into());
    }
    read_interval(task, reader)
}

fn write_interval(task: &Task, interval: Interval, out: &mut Vec<u8>) {
    let [start, end] =
        [interval.start, interval.end].map(|edge| task.start_of(edge).0 / task.wire_unit_secs());
    out.put_u64(start);
    out.put_u64(end - start);
}

fn read_interval(task: &Task, reader: &mut Reader<'_>) -> Result<Interval, Problem> {
    let start = reader.u64()?;
    let duration = reader.u64()?;
    let edge = |units: Option<u64>| {
        let secs = units?.checked_mul(task.wire_unit_secs())?;
        secs.is_multiple_of(task.time_precision_secs).then_some(Bucket(secs / task.time_precision_secs))
    };
    match (edge(Some(start)), edge(start.checked_add(duration))) {
        (Some(start), Some(end)) if start < end => Ok(Interval { start, end }),
        _ => Err(Problem::new(
            task.draft,
            ProblemType::BatchInvalid,
            format!("an interval is one or more whole buckets of {} seconds", task.time_precision_secs),
        )),
    }
}
