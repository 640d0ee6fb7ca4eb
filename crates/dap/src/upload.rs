//! Uploads: one report a request under DAP-09, and any number under DAP-18.

use crate::{Draft, Malformed, Reason, Report, ReportId, Task, Uploads, codec::Reader};

pub fn decode_request<'a>(task: &Task, body: &'a [u8]) -> Result<Vec<Report<'a>>, Malformed> {
    let reports = Report::decode_all(task, body)?;
    if task.draft.rules().uploads == Uploads::Single && reports.len() != 1 {
        return Err(Malformed("a DAP-09 upload holds exactly one report"));
    }
    Ok(reports)
}

/// Encodes DAP-18's `UploadErrors`.
pub fn encode_errors(errors: impl IntoIterator<Item = (ReportId, Reason)>) -> Vec<u8> {
    errors.into_iter().flat_map(|(id, reason)| id.0.into_iter().chain([Draft::V18.code_of(reason)])).collect()
}

pub fn decode_errors(body: &[u8]) -> Result<Vec<(ReportId, Reason)>, Malformed> {
    Reader::list(body, |reader| {
        Ok((
            ReportId(reader.array()?),
            Draft::V18.reason_of(reader.u8()?).ok_or(Malformed("a report error has an unknown code"))?,
        ))
    })
}
