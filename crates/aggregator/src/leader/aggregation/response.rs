//! Reading the Helper's reply to an aggregation job.

use std::collections::HashMap;

use crypto::Leading;
use dap::{Draft, Reason, ReportId, job::Answer};

use crate::leader::peer::client::PeerError;

/// What became of each report that was sent. A report is named by its place in the job's [`Leading`].
#[derive(Default)]
pub(super) struct Verdicts {
    pub accepted: Vec<usize>,
    pub rejected: Vec<(usize, Reason)>,
}

/// The verdicts in `response`, and how many of its answers are missing, extra or impossible. A report without a
/// possible answer is listed as rejected. Answers that come in another order than the request's are as good.
pub(super) fn read_verdicts(
    draft: Draft,
    leading: &Leading,
    sent: &[(usize, ReportId)],
    filler: Option<ReportId>,
    response: &[u8],
) -> Result<(Verdicts, usize), PeerError> {
    let mut answers = dap::job::decode_response(draft, response).map_err(PeerError::unavailable)?;
    if let Some(filler) = filler {
        // Its rejection is expected. Any other answer for it counts as an extra one.
        answers.retain(|(id, answer)| {
            *id != filler || !matches!(answer, Answer::Reject(_) | Answer::RejectOther(_))
        });
    }
    let is_in_order = answers.iter().map(|(id, _)| id).eq(sent.iter().map(|(_, id)| id));
    let by_id: Option<HashMap<_, _>> = (!is_in_order).then(|| answers.iter().copied().collect());
    if by_id.as_ref().is_some_and(|by_id| !sent.iter().any(|(_, id)| by_id.contains_key(id))) {
        return Err(PeerError::unavailable("its reply names none of the job's reports"));
    }
    let (mut verdicts, mut faults) = (Verdicts::default(), answers.len().saturating_sub(sent.len()));
    for (place, &(at, id)) in sent.iter().enumerate() {
        let answer = by_id.as_ref().map_or_else(|| Some(answers[place].1), |by_id| by_id.get(&id).copied());
        match answer {
            Some(Answer::Continue(message)) if leading.confirms(at, message) => verdicts.accepted.push(at),
            Some(Answer::Reject(reason)) => verdicts.rejected.push((at, reason)),
            Some(Answer::RejectOther(_)) => verdicts.rejected.push((at, Reason::ReportDropped)),
            other => {
                let reason = if other.is_some() { Reason::VdafVerifyError } else { Reason::ReportDropped };
                verdicts.rejected.push((at, reason));
                faults += 1;
            }
        }
    }
    Ok((verdicts, faults))
}
