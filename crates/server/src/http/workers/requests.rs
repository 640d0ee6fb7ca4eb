//! Passes a poll cycle's requests to the node, and sends the replies back to the worker's inbox.
//!
//! Small uploads that are plainly valid are collected and submitted together. Every other request goes to the port's
//! handler, so no rule for refusing one is repeated here.

use std::{ops::Range, sync::Arc, task::Waker, time::Instant};

use aggregator::{Cadence, Habit, MetadataCache, TransientError, memory::BUSY};
use bytes::Bytes;
use dap::Time;
use futures::FutureExt;
use http::{
    HeaderValue, Request,
    header::{CONTENT_TYPE, ORIGIN},
};
use tokio::task::AbortHandle;
use transport::oblivious::{GATEWAY_PATH, REQUEST_TYPE};

use super::{
    client::ClientKey,
    inbox::{Inbox, Message},
    worker::Shared,
};
use crate::http::{
    admission::Pressure,
    connection::{RequestBody, Service, StreamKey, UploadHead},
    dap::{LoneReport, Refusal, Reply, admit_encapsulated, is_encapsulated, token, uploads_of},
};

/// A cycle's reports are submitted early once there are this many bytes of them.
const BUFFER_BYTES: usize = 512 << 10;

/// The request that a reply is for.
pub(super) type Asker = (ClientKey, StreamKey);

/// One worker's requests in the current cycle.
pub(super) struct Requests {
    shared: Arc<Shared>,
    inbox: Arc<Inbox>,
    /// As of the start of the cycle. It is `None` on a port that takes no uploads.
    metadata_and_time: Option<(Arc<MetadataCache>, Time)>,
    /// The bodies that the cycle has taken.
    buffer: Vec<u8>,
    /// Some were submitted because the buffer was full, and their entry has yet to be cut.
    has_spilled: bool,
    /// Each report that the cycle has admitted, with its place in the buffer.
    admitted: Vec<(Asker, LoneReport, Range<usize>)>,
    /// Each request for the gateway, likewise, with whether it has an `Origin`.
    encapsulated: Vec<(Asker, bool, Range<usize>)>,
}

/// Takes one client's requests during its turn.
pub(super) struct Intake<'a> {
    pub requests: &'a mut Requests,
    pub key: ClientKey,
    pub waker: &'a Waker,
    /// It is told of each, with the client's habit and the time.
    pub cadence: &'a mut Cadence,
    pub habit: Habit,
    pub now: Instant,
}

impl Service for Intake<'_> {
    fn take_upload(&mut self, stream: StreamKey, head: &UploadHead<'_>, body: &[u8]) -> bool {
        let is_taken = self.requests.take_upload((self.key, stream), head, body);
        if is_taken {
            self.cadence.note_arrival(&self.habit, self.now, true);
        }
        is_taken
    }

    fn start(&mut self, stream: StreamKey, request: Request<RequestBody>) -> Option<AbortHandle> {
        self.cadence.note_arrival(&self.habit, self.now, false);
        self.requests.start((self.key, stream), request)
    }

    fn waker(&self) -> Waker {
        self.waker.clone()
    }
}

impl Requests {
    pub(super) fn new(shared: Arc<Shared>, inbox: Arc<Inbox>) -> Self {
        Self {
            shared,
            inbox,
            metadata_and_time: None,
            buffer: Vec::new(),
            has_spilled: false,
            admitted: Vec::new(),
            encapsulated: Vec::new(),
        }
    }

    pub(super) fn begin_cycle(&mut self) {
        let Shared { node, is_dap, .. } = &*self.shared;
        let takes_uploads = *is_dap && node.leader().is_some();
        self.metadata_and_time = takes_uploads.then(|| node.metadata_and_time().ok()).flatten();
    }

    fn take_upload(&mut self, asker: Asker, head: &UploadHead<'_>, body: &[u8]) -> bool {
        let Some((cache, now)) = &self.metadata_and_time else { return false };
        let &UploadHead { method, path, content_type, has_origin } = head;
        let place = self.buffer.len()..self.buffer.len() + body.len();
        if is_encapsulated(method, path, content_type) {
            self.encapsulated.push((asker, has_origin, place));
        } else if let Some(report) =
            LoneReport::admit(cache, *now, method, path, content_type, has_origin, body)
        {
            self.admitted.push((asker, report, place));
        } else {
            return false;
        }
        self.buffer.extend_from_slice(body);
        true
    }

    /// Gives a request to the port's handler. An upload is stored even if its client has gone. The peer, the collector
    /// and the administrator ask again, so their work may be stopped.
    fn start(&self, asker: Asker, request: Request<RequestBody>) -> Option<AbortHandle> {
        let is_authorized = token(request.headers()).is_some();
        let mut work = (self.shared.handler)(request);
        let owed = OwedReply { inbox: self.inbox.clone(), asker, reply: None };
        // Keys, preflights and most refusals are ready at once, and need wake no other thread.
        if let Some(reply) = work.as_mut().now_or_never() {
            owed.give(reply);
            return None;
        }
        if self.shared.table.pressure() == Pressure::Full {
            self.shared.node.losses.note_deferred(&BUSY);
            owed.give(Refusal::Later(BUSY).into_reply(None));
            return None;
        }
        let task = tokio::spawn(async move { owed.give(work.await) });
        is_authorized.then(|| task.abort_handle())
    }

    /// Decrypts the cycle's encapsulated requests together, and appends the reports that are admitted to the buffer.
    fn open_encapsulated(&mut self) {
        let requests = std::mem::take(&mut self.encapsulated);
        let bodies = Vec::from_iter(
            requests.iter().map(|(_, has_origin, at)| (&self.buffer[at.clone()], *has_origin)),
        );
        let mut opened = match &self.metadata_and_time {
            Some((cache, now)) => admit_encapsulated(&self.shared.node, cache, *now, &bodies).into_iter(),
            None => Vec::new().into_iter(),
        };
        for (asker, has_origin, at) in requests {
            if let Some((report, bytes)) = opened.next().flatten() {
                self.admitted.push((asker, report, self.buffer.len()..self.buffer.len() + bytes.len()));
                self.buffer.extend_from_slice(&bytes);
            } else {
                let mut request = Request::post(GATEWAY_PATH).header(CONTENT_TYPE, REQUEST_TYPE);
                if has_origin {
                    request = request.header(ORIGIN, HeaderValue::from_static("null"));
                }
                let request = request.body(Bytes::copy_from_slice(&self.buffer[at]).into());
                self.start(asker, request.expect("its parts are constants"));
            }
        }
    }

    pub(super) fn submit_if_full(&mut self) {
        if self.buffer.len() >= BUFFER_BYTES {
            self.has_spilled = self.submit();
        }
    }

    /// Puts the admitted reports in an entry. Returns whether any have been put there since the last call, in which case
    /// the entry must be cut.
    pub(super) fn submit(&mut self) -> bool {
        let has_spilled = std::mem::take(&mut self.has_spilled);
        if !self.encapsulated.is_empty() {
            self.open_encapsulated();
        }
        if self.admitted.is_empty() {
            self.buffer.clear();
            return has_spilled;
        }
        let admitted = std::mem::take(&mut self.admitted);
        let (node, inbox) = (self.shared.node.clone(), self.inbox.clone());
        let next = Vec::with_capacity(self.buffer.len());
        let bytes = Bytes::from(std::mem::replace(&mut self.buffer, next));
        let reports = admitted.iter().map(|(_, report, range)| (report.queue(), &bytes[range.clone()]));
        let write = uploads_of(&node).gather(&bytes, reports);
        tokio::spawn(async move {
            let applied = write.applied().await;
            let replies =
                admitted.into_iter().map(|(asker, report, _)| (asker, report.reply(&node, applied)));
            inbox.send(Message::Replied(replies.collect()));
        });
        true
    }
}

/// A reply that a connection waits for. It is sent when this is dropped, so also if its handler is stopped.
struct OwedReply {
    inbox: Arc<Inbox>,
    asker: Asker,
    reply: Option<Reply>,
}

impl OwedReply {
    fn give(mut self, reply: Reply) {
        self.reply = Some(reply);
    }
}

impl Drop for OwedReply {
    fn drop(&mut self) {
        // The request may have taken effect, so it is not refused.
        let unknown = || Refusal::Later(TransientError::Busy("the request was given up")).into_reply(None);
        self.inbox.send(Message::Replied(vec![(self.asker, self.reply.take().unwrap_or_else(unknown))]));
    }
}
