//! Reading a call's body, running its handler once or for each of many tasks, and encoding the reply.

use std::time::Duration;

use admin::api::{Call, ForEach, MAX_EACH, Outcomes};
use bytes::Bytes;
use futures::{StreamExt, stream};
use http::StatusCode;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use serde_json::Value;
use tokio::time::Instant;

use super::{ApiError, Outcome, Session, audit::DONE, json};
use crate::http::RequestBody;

/// The largest call.
const MAX_BODY_BYTES: usize = 1 << 20;
/// How many tasks of a [`ForEach`] are served at once. They share their reads of control, and their entries in it.
const TASKS_AT_ONCE: usize = 128;
/// Or fewer, if they are changed and their parameters come to more than this. Each goes to every node again, which does nothing else
/// meanwhile.
const CHANGED_BYTES_AT_ONCE: usize = 2 << 20;
/// No further task is begun after this long, so that the call ends in time and others get their turns.
const ENOUGH_TIME: Duration = Duration::from_secs(1);
/// Nor is any added to a reply of this size.
const ENOUGH_REPLY_BYTES: usize = 8 << 20;

/// A call that is still to be read.
pub(super) struct CallBody<'a> {
    body: RequestBody,
    /// Its session, if it is a change and so goes in the audit log.
    audited_in: Option<&'a Session<'a>>,
}

impl<'a> CallBody<'a> {
    pub(super) fn new(body: RequestBody) -> Self {
        Self { body, audited_in: None }
    }

    pub(super) fn audited(self, session: &'a Session<'a>) -> Self {
        Self { audited_in: Some(session), ..self }
    }
}

async fn read(body: RequestBody) -> Outcome<Bytes> {
    match Limited::new(body, MAX_BODY_BYTES).collect().await {
        Ok(body) => Ok(body.to_bytes()),
        Err(error) if error.is::<LengthLimitError>() => {
            Err(ApiError(StatusCode::PAYLOAD_TOO_LARGE, "an admin call has at most 1 MB".into()))
        }
        Err(_) => Err(ApiError::invalid("the body was cut short")),
    }
}

fn parsed<C: Call, T>(result: serde_json::Result<T>) -> Outcome<T> {
    result.map_err(|error| ApiError::invalid(format!("{}: {error}", C::NAME)))
}

/// Reads a call from `body`, runs its handler, and encodes the reply.
pub(super) async fn answer<C: Call, F>(body: CallBody<'_>, serve: impl FnOnce(C) -> F) -> Outcome<Bytes>
where
    F: Future<Output = Outcome<C::Reply>>,
{
    answer_once(body.audited_in, &read(body.body).await?, serve).await
}

async fn answer_once<C: Call, F>(
    audited_in: Option<&Session<'_>>,
    body: &[u8],
    serve: impl FnOnce(C) -> F,
) -> Outcome<Bytes>
where
    F: Future<Output = Outcome<C::Reply>>,
{
    let call = parsed::<C, _>(serde_json::from_slice(body))?;
    let audit = audited_in.map(|session| (session, session.summarize(&call)));
    let reply = Box::pin(async { Ok((json(&serve(call).await?), DONE.into())) });
    match audit {
        Some((session, summary)) => session.audited(C::NAME, summary, reply).await,
        None => Ok(reply.await?.0),
    }
}

/// The same for a call about a task, which may come as a [`ForEach`].
pub(super) async fn answer_each<C: Call, F>(body: CallBody<'_>, serve: impl Fn(C) -> F) -> Outcome<Bytes>
where
    F: Future<Output = Outcome<C::Reply>>,
{
    let (audited_in, body) = (body.audited_in, read(body.body).await?);
    let fields: Value = parsed::<C, _>(serde_json::from_slice(&body))?;
    if fields.get("each").is_none() {
        return answer_once(audited_in, &body, serve).await;
    }
    let ForEach::<C> { each, call } = parsed::<C, _>(serde_json::from_slice(&body))?;
    if each.len() > MAX_EACH {
        return Err(ApiError::invalid(format!("a call is for at most {MAX_EACH} tasks")));
    }
    let for_task = |id: &dap::TaskId| {
        let mut fields = fields.clone();
        fields["task"] = id.to_string().into();
        parsed::<C, C>(serde_json::from_value(fields))
    };
    let calls = each.iter().map(for_task).collect::<Outcome<Vec<_>>>()?;
    let changed = audited_in.and_then(|session| session.cache.metadata.tasks.with_id(each.first()?));
    let bytes = changed.map_or(1, |(_, record)| record.settings.task.hashed_parameters().len());
    let at_once = (CHANGED_BYTES_AT_ONCE / bytes).clamp(1, TASKS_AT_ONCE);
    let reply = Box::pin(async {
        let began = Instant::now();
        let calls = calls
            .into_iter()
            .enumerate()
            .take_while(|&(place, _)| place == 0 || began.elapsed() < ENOUGH_TIME);
        let mut replies = stream::iter(calls).map(|(_, call)| serve(call)).buffered(at_once);
        let (mut outcomes, mut bytes) = (Vec::new(), 0);
        while bytes < ENOUGH_REPLY_BYTES
            && let Some(reply) = replies.next().await
        {
            bytes += reply.as_ref().map_or(0, |reply| json(reply).len());
            outcomes.push(match reply {
                Err(ApiError(
                    StatusCode::BAD_REQUEST | StatusCode::NOT_FOUND | StatusCode::CONFLICT,
                    cause,
                )) => Err(cause),
                reply => Ok(reply?),
            });
        }
        let done = summary_of(&outcomes, each.len());
        Ok((json(&Outcomes::Several { each: outcomes }), done))
    });
    match audited_in {
        Some(session) => session.audited(C::NAME, session.summarize(&call).about(&each), reply).await,
        None => Ok(reply.await?.0),
    }
}

/// What the audit log says of these outcomes of a call for so many tasks.
fn summary_of<R>(outcomes: &[Result<R, String>], asked: usize) -> String {
    let refusals =
        Vec::from_iter((1..).zip(outcomes).filter_map(|(place, it)| Some((place, it.as_ref().err()?))));
    let reach =
        if outcomes.len() < asked { format!(" for the first {}", outcomes.len()) } else { String::new() };
    match &refusals[..] {
        [] => format!("{DONE}{reach}"),
        [(_, cause), ..] if refusals.len() == outcomes.len() => format!("refused{reach}: {cause}"),
        [(_, cause), ..] => {
            let places = Vec::from_iter(refusals.iter().map(|(place, _)| place));
            format!("{DONE}{reach}, but refused for the tasks in the places {places:?}: {cause}")
        }
    }
}
