//! Passes a poll cycle's requests to the node, and sends the replies back to the worker's inbox.
//!
//! Small uploads that are plainly valid are collected and submitted together. Every other request goes to the port's
//! handler, so no rule for refusing one is repeated here.

use std::{sync::Arc, task::Waker, time::Instant};

use aggregator::{Cadence, TransientError, memory::BUSY};
use futures::FutureExt;
use http::{Request, header::ORIGIN};
use tokio::task::AbortHandle;

use super::{
    client::ClientKey,
    inbox::{Inbox, Message},
    worker::Shared,
};
use crate::http::{
    HungUp,
    admission::Pressure,
    connection::{RequestBody, Service, StreamKey},
    dap::{Refusal, Reply, UploadBatch, UploadHead, allow_any_page, may_be_upload, token},
};

/// A cycle's reports are submitted early once there are this many bytes of them.
const BUFFER_BYTES: usize = 512 << 10;

/// The request that a reply is for.
pub(super) type Asker = (ClientKey, StreamKey);

/// One worker's requests in the current cycle.
pub(super) struct Requests {
    shared: Arc<Shared>,
    inbox: Arc<Inbox>,
    uploads: UploadBatch<Asker>,
    /// Some were submitted because the batch was full, and their entry has yet to be cut.
    has_spilled: bool,
}

/// Takes one client's requests during its turn.
pub(super) struct Intake<'a> {
    pub requests: &'a mut Requests,
    pub key: ClientKey,
    pub waker: &'a Waker,
    /// It is told of each upload.
    pub cadence: &'a mut Cadence,
    /// See [`Client::is_new_browser`](super::client::Client::is_new_browser).
    pub is_new_browser: bool,
    pub now: Instant,
    /// See [`HungUp`].
    pub has_hung_up: bool,
}

impl Intake<'_> {
    fn note_upload(&mut self) {
        self.cadence.note_upload(self.now, std::mem::take(&mut self.is_new_browser));
    }
}

impl Service for Intake<'_> {
    fn would_take(&self, head: &UploadHead<'_>, len: usize) -> bool {
        self.requests.uploads.would_take(head, len)
    }

    fn take_upload(&mut self, stream: StreamKey, head: &UploadHead<'_>, body: &[u8]) -> bool {
        let is_taken = self.requests.uploads.take((self.key, stream), head, body);
        if is_taken {
            self.note_upload();
        }
        is_taken
    }

    fn start(&mut self, stream: StreamKey, mut request: Request<RequestBody>) -> Option<AbortHandle> {
        if self.has_hung_up {
            request.extensions_mut().insert(HungUp);
        }
        if !request.method().is_safe() && may_be_upload(request.uri().path()) {
            self.note_upload();
        }
        self.requests.start((self.key, stream), request)
    }

    fn waker(&self) -> Waker {
        self.waker.clone()
    }
}

impl Requests {
    pub(super) fn new(shared: Arc<Shared>, inbox: Arc<Inbox>) -> Self {
        Self { uploads: UploadBatch::new(shared.node.clone()), shared, inbox, has_spilled: false }
    }

    pub(super) fn begin_cycle(&mut self) {
        if self.shared.is_dap {
            self.uploads.refresh();
        }
    }

    /// Gives a request to the port's handler. An upload is stored even if its client has gone. The peer, the collector
    /// and the administrator ask again, so their work may be stopped.
    fn start(&self, asker: Asker, request: Request<RequestBody>) -> Option<AbortHandle> {
        let may_stop = token(request.headers()).is_some() && !may_be_upload(request.uri().path());
        let is_from_page = self.shared.is_dap && request.headers().contains_key(ORIGIN);
        let mut work = (self.shared.handler)(request);
        let owed = OwedReply { inbox: self.inbox.clone(), asker, reply: None };
        // Keys, preflights and most refusals are ready at once, and need wake no other thread.
        if let Some(reply) = work.as_mut().now_or_never() {
            owed.give(reply);
            return None;
        }
        if self.shared.table.pressure() == Pressure::Full {
            self.shared.node.losses.note_deferred(&BUSY);
            let reply = Refusal::Later(BUSY).into_reply(None);
            owed.give(if is_from_page { allow_any_page(reply) } else { reply });
            return None;
        }
        static APART: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var_os("POLLS_APART").is_some());
        let apart = *APART && may_stop && self.shared.is_dap && self.shared.node.leader().is_some();
        let runtime = if apart { self.shared.node.env.platform.bulk_runtime() } else { tokio::runtime::Handle::current() };
        let task = runtime.spawn(async move { owed.give(work.await) });
        may_stop.then(|| task.abort_handle())
    }

    pub(super) fn submit_if_full(&mut self) {
        if self.uploads.bytes() >= BUFFER_BYTES {
            self.has_spilled = self.submit();
        }
    }

    /// Puts the admitted reports in an entry. Returns whether any have been put there since the last call, in which case
    /// the entry must be cut.
    pub(super) fn submit(&mut self) -> bool {
        let has_spilled = std::mem::take(&mut self.has_spilled);
        for (asker, request) in self.uploads.open_relayed() {
            self.start(asker, request.map(RequestBody::from));
        }
        let Some(replies) = self.uploads.submit() else { return has_spilled };
        let inbox = self.inbox.clone();
        tokio::spawn(async move { inbox.send(Message::Replied(replies.await)) });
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
