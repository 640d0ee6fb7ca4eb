//! Uploads: one report a request under DAP-09, and any number under DAP-18.

use crate::{Draft, Malformed, Reason, Report, ReportId, Rules, Task, Uploads, codec::Reader};

/// Decodes an upload's body into its reports. One that is malformed fails them all.
pub fn decode_request<'a>(task: &Task, body: &'a [u8]) -> Result<Vec<Report<'a>>, Malformed> {
    Ok(reports(task, body)?.collect())
}

/// The same, but each report is decoded when it is asked for. A decoded report takes more memory than the shortest takes bytes.
pub fn reports<'a>(
    task: &Task,
    body: &'a [u8],
) -> Result<impl ExactSizeIterator<Item = Report<'a>> + Clone, Malformed> {
    let mut count = 0;
    Report::decode_each(task, body, |_| count += 1)?;
    if task.draft.rules().uploads == Uploads::Single && count != 1 {
        return Err(Malformed("a DAP-09 upload holds exactly one report"));
    }
    let mut reader = Reader(body);
    Ok((0..count).map(move |_| Report::read(task, &mut reader).expect("it has been decoded before")))
}

/// Encodes `UploadErrors`, the reply to a bulk upload that lists its refused reports.
pub fn encode_failures(rules: &Rules, failures: impl IntoIterator<Item = (ReportId, Reason)>) -> Vec<u8> {
    failures.into_iter().flat_map(|(id, reason)| id.0.into_iter().chain([rules.code_of(reason)])).collect()
}

/// Decodes `UploadErrors`. An empty body means that every report was taken.
pub fn decode_failures(draft: Draft, body: &[u8]) -> Result<Vec<(ReportId, Reason)>, Malformed> {
    Reader::list(body, |reader| {
        let id = ReportId(reader.array()?);
        let reason =
            draft.rules().reason_of(reader.u8()?).ok_or(Malformed("a report error has an unknown code"))?;
        Ok((id, reason))
    })
}
