//! Reading the Helper's reply to an aggregation job.

use dap::{Draft, Reason, ReportId, job::Answer};
use verify::Leading;

use crate::leader::peer::PeerError;

/// What became of each report that was sent. A report is named by its place in the job's [`Leading`].
#[derive(Default)]
pub(super) struct Verdicts {
    pub accepted: Vec<usize>,
    pub rejected: Vec<(usize, Reason)>,
}

/// The verdicts in `response`, and how many answers an honest Helper that follows our checks would not have given.
pub(super) fn read(
    draft: Draft,
    leading: &Leading,
    sent: &[(usize, ReportId)],
    response: &[u8],
) -> Result<(Verdicts, usize), PeerError> {
    let answers = dap::job::decode_response(draft, response).map_err(PeerError::unavailable)?;
    let (mut verdicts, mut disagreements) = (Verdicts::default(), 0);
    for (place, &(at, id)) in sent.iter().enumerate() {
        let answer = answers.get(place).filter(|(other, _)| *other == id && answers.len() == sent.len());
        match answer.map(|(_, answer)| *answer) {
            Some(Answer::Continue(message)) if leading.confirms(at, message) => verdicts.accepted.push(at),
            Some(Answer::Reject(reason)) => verdicts.rejected.push((at, reason)),
            Some(Answer::RejectOther(_)) => verdicts.rejected.push((at, Reason::ReportDropped)),
            other => {
                let reason = if other.is_some() { Reason::VdafVerifyError } else { Reason::ReportDropped };
                verdicts.rejected.push((at, reason));
                disagreements += 1;
            }
        }
    }
    Ok((verdicts, disagreements))
}
