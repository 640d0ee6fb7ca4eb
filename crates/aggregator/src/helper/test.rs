//! Answers a Leader's [test job](crate::test_job). Nothing is claimed, counted or stored.

use dap::{Media, Problem, Reason, job::Answer};
use http::StatusCode;

use super::job::stamped;
use crate::{
    Node,
    api::{Refusal, Reply, message},
    cache::KnownTask,
    test_job::{TEST_HEADER, describe},
};

/// Rejects the job's one report, and describes the task as this operator holds it.
///
/// The report is not verified, since the description says more, and a verdict that is not stored could be asked
/// for again and again.
pub(crate) fn answer(node: &Node, task: &KnownTask, body: &[u8]) -> Result<Reply, Refusal> {
    let [init] = dap::job::decode_request(task.dap(), body)?[..] else {
        return Err(Problem::plain(400, "a test job holds one report").into());
    };
    let draft = task.dap().draft;
    let answers = [(init.share.metadata.id, Answer::Reject(Reason::ReportDropped))];
    let mut reply =
        message(StatusCode::CREATED, draft, Media::JobResponse, dap::job::encode_response(draft, answers));
    reply.headers_mut().insert(TEST_HEADER, describe(&task.settings));
    Ok(stamped(reply, node))
}
