//! Aggregation jobs. Prio3 has one round, so a job is one request and one response.

use crate::{
    Draft, Malformed, Problem, ProblemType, Reason, ReportId, ReportShare, Task,
    codec::{Reader, Writer, non_empty},
    task::TIME_INTERVAL,
};

/// One report in a job's request: `VerifyInit`, or DAP-09's `PrepareInit`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Init<'a> {
    pub share: ReportShare<'a>,
    /// The Leader's ping-pong message.
    pub message: &'a [u8],
}

/// The Helper's answer for one report: `VerifyResp`, or DAP-09's `PrepareResp`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer<'a> {
    /// The Helper's ping-pong message.
    Continue(&'a [u8]),
    /// Well formed, but never right for Prio3.
    Finish,
    Reject(Reason),
    /// A rejection whose code this draft lacks. The list can grow, and the report is rejected all the same.
    RejectOther(u8),
}

pub fn encode_request(draft: Draft, inits: &[Init<'_>]) -> Vec<u8> {
    // The reports of one task nearly always have one size.
    let each = inits.first().map_or(0, |Init { share, message }| {
        let parts = [
            share.metadata.bytes,
            share.public_share,
            share.ciphertext.enc,
            share.ciphertext.payload,
            message,
        ];
        parts.iter().map(|part| 4 + part.len()).sum()
    });
    let mut out = Vec::with_capacity(16 + each * inits.len());
    let write_inits = |out: &mut Vec<u8>| {
        for init in inits {
            init.share.write(out);
            out.put_opaque32(init.message);
        }
    };
    match draft {
        Draft::V09 => {
            out.put_opaque32(&[]);
            out.push(TIME_INTERVAL);
            out.put_nested32(write_inits);
        }
        Draft::V18 => {
            out.push(0);
            out.put_opaque32(&[]);
            out.put_opaque16(&[]);
            write_inits(&mut out);
        }
    }
    out
}

/// Decodes a request, and makes every check that depends on its bytes alone.
pub fn decode_request<'a>(task: &Task, body: &'a [u8]) -> Result<Vec<Init<'a>>, Problem> {
    let list = Reader::whole(body, |reader| match task.draft {
        Draft::V09 => {
            read_aggregation_parameter(task.draft, reader)?;
            read_batch_mode(reader)?;
            Ok::<_, Problem>(non_empty(reader.opaque32()?)?)
        }
        Draft::V18 => {
            if reader.u8()? != 0 {
                return Err(Malformed("the task has one verification key, with ID 0").into());
            }
            read_aggregation_parameter(task.draft, reader)?;
            read_extensions(reader, ProblemType::InvalidMessage)?;
            // The answer to no reports would be an empty body, which tells the Leader to poll.
            Ok(non_empty(std::mem::take(&mut reader.0))?)
        }
    })?;
    let inits = Reader::list(list, |reader| {
        Ok(Init { share: ReportShare::read(task, reader)?, message: read_message(task.draft, reader)? })
    })?;
    let mut ids: Vec<_> = inits.iter().map(|init| u128::from_ne_bytes(init.share.metadata.id.0)).collect();
    ids.sort_unstable();
    if ids.windows(2).any(|pair| pair[0] == pair[1]) {
        return Err(Malformed("the job repeats a report ID").into());
    }
    Ok(inits)
}

pub fn encode_response<'a>(
    draft: Draft,
    answers: impl IntoIterator<Item = (ReportId, Answer<'a>)>,
) -> Vec<u8> {
    let write_answers = |out: &mut Vec<u8>| {
        for (id, answer) in answers {
            out.extend_from_slice(&id.0);
            match answer {
                Answer::Continue(message) => {
                    out.push(0);
                    out.put_opaque32(message);
                }
                Answer::Finish => out.push(1),
                Answer::Reject(reason) => out.extend([2, reason.code(draft)]),
                Answer::RejectOther(code) => out.extend([2, code]),
            }
        }
    };
    let mut out = Vec::new();
    match draft {
        Draft::V09 => out.put_nested32(write_answers),
        Draft::V18 => write_answers(&mut out),
    }
    out
}

pub fn decode_response(draft: Draft, body: &[u8]) -> Result<Vec<(ReportId, Answer<'_>)>, Malformed> {
    let list = match draft {
        Draft::V09 => non_empty(Reader::whole(body, Reader::opaque32)?)?,
        Draft::V18 => body,
    };
    Reader::list(list, |reader| {
        let id = ReportId(reader.array()?);
        let answer = match reader.u8()? {
            0 => Answer::Continue(read_message(draft, reader)?),
            1 => Answer::Finish,
            2 => {
                let code = reader.u8()?;
                Reason::from_code(draft, code).map_or(Answer::RejectOther(code), Answer::Reject)
            }
            _ => return Err(Malformed("an answer has an unknown type")),
        };
        Ok((id, answer))
    })
}

fn read_message<'a>(draft: Draft, reader: &mut Reader<'a>) -> Result<&'a [u8], Malformed> {
    match draft {
        Draft::V09 => reader.opaque32(),
        Draft::V18 => non_empty(reader.opaque32()?),
    }
}

pub(crate) fn read_batch_mode(reader: &mut Reader<'_>) -> Result<(), Malformed> {
    match reader.u8()? {
        TIME_INTERVAL => Ok(()),
        _ => Err(Malformed("the task's batches are time intervals")),
    }
}

pub(crate) fn read_aggregation_parameter(draft: Draft, reader: &mut Reader<'_>) -> Result<(), Problem> {
    let kind = match (reader.opaque32()?, draft) {
        ([], _) => return Ok(()),
        (_, Draft::V09) => ProblemType::InvalidMessage,
        (_, Draft::V18) => ProblemType::InvalidAggregationParameter,
    };
    Err(Problem::new(draft, kind, "Prio3's aggregation parameter is empty"))
}

/// Reads a DAP-18 list of extensions, none of which is supported.
pub(crate) fn read_extensions(reader: &mut Reader<'_>, if_unordered: ProblemType) -> Result<(), Problem> {
    let types = reader.extension_types()?;
    if !types.is_sorted_by(|a, b| a < b) {
        Err(Problem::new(Draft::V18, if_unordered, "extensions are out of order"))
    } else if let Some(first) = types.first() {
        Err(Problem::new(Draft::V18, ProblemType::UnsupportedExtension, format!("unknown extension {first}")))
    } else {
        Ok(())
    }
}
