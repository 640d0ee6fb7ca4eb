//! Takes a turn's requests to the node, and brings the replies back.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use dap::Time;
use http::{
    HeaderValue, Request,
    header::{CONTENT_TYPE, ORIGIN},
};
use http_body_util::Full;

use super::{Inbox, Message, head::Head};
use aggregator::{
    MetadataCache, Node,
    api::{self, LoneReport, Reply},
};

/// Replies, each for the connection with that key.
pub(super) type Answers = Vec<(usize, Reply)>;

pub(super) struct Requests {
    node: Arc<Node>,
    inbox: Arc<Inbox>,
    /// As of the start of the turn.
    metadata_and_time: Option<(Arc<MetadataCache>, Time)>,
    /// Each report that the turn has admitted, with its connection and its place in the turn's buffer.
    admitted: Vec<(usize, LoneReport, Range<usize>)>,
}

impl Requests {
    pub fn new(node: Arc<Node>, inbox: Arc<Inbox>) -> Self {
        Self { node, inbox, metadata_and_time: None, admitted: Vec::new() }
    }

    pub fn begin_turn(&mut self) {
        self.metadata_and_time = self.node.metadata_and_time().ok();
    }

    /// Promises connection `key` a reply, unless it returns false. The request starts at `start` in the buffer.
    pub fn take(&mut self, key: usize, start: usize, head: &Head<'_>, body: &[u8]) -> bool {
        let Head { method, target, content_type, has_origin, len, .. } = head;
        if let Some(((cache, now), media)) = self.metadata_and_time.as_ref().zip(*content_type)
            && let Some(report) = LoneReport::admit(cache, *now, method, target, media, *has_origin, body)
        {
            self.admitted.push((key, report, start + len..start + len + body.len()));
            return true;
        }
        let mut request = Request::builder().method(method).uri(*target);
        if let Some(content_type) = content_type {
            request = request.header(CONTENT_TYPE, *content_type);
        }
        if *has_origin {
            request = request.header(ORIGIN, HeaderValue::from_static("null"));
        }
        let Ok(request) = request.body(Full::new(Bytes::copy_from_slice(body))) else { return false };
        let (node, inbox) = (self.node.clone(), self.inbox.clone());
        tokio::spawn(
            async move { inbox.send(Message::Answered(vec![(key, api::handle(&node, request).await)])) },
        );
        true
    }

    /// Puts the admitted reports in an entry, and empties `buffer`.
    pub fn submit(&mut self, buffer: &mut Vec<u8>) {
        if self.admitted.is_empty() {
            return buffer.clear();
        }
        let (admitted, node, inbox) =
            (std::mem::take(&mut self.admitted), self.node.clone(), self.inbox.clone());
        let bytes = Bytes::copy_from_slice(buffer);
        buffer.clear();
        let reports = admitted.iter().map(|(_, report, range)| (report.queue, &bytes[range.clone()]));
        let receipt = node.intake.submit(&node, &bytes, reports);
        tokio::spawn(async move {
            let applied = match &receipt {
                Ok(receipt) => receipt.as_ref().expect("there are reports").wait().await.as_ref(),
                Err(transient) => Err(transient),
            };
            let answers = admitted.into_iter().map(|(key, report, _)| (key, report.reply(&node, applied)));
            inbox.send(Message::Answered(answers.collect()));
        });
    }
}
