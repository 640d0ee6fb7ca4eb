//! Writes replies, as far as the client's windows allow.

use bytes::Bytes;
use http::{
    HeaderValue, StatusCode,
    header::{CONTENT_LENGTH, DATE},
};

use super::{
    frame::{self, Code, DATA, END_STREAM, FIRST_WINDOW, MAX_31_BITS, MAX_PAYLOAD_BYTES, setting},
    hpack,
    streams::{Reply, Stream, Streams},
};
use crate::http::dap;

/// What a waiting reply may hold beside its body's bytes: its place in the list, and the spare room of a short body.
const BLOCKED_BYTES: usize = 256;

pub(super) struct Outflow {
    /// What is left of the connection's window.
    window: i64,
    /// The window with which each stream starts.
    first_window: i64,
    /// Whether the client has limited the node's table of headers, which the next block must then acknowledge.
    owes_table_size: bool,
    /// The bodies that wait for a window, the oldest first.
    blocked: Vec<Body>,
}

struct Body {
    id: u32,
    bytes: Bytes,
    sent: usize,
}

impl Outflow {
    pub(super) fn new() -> Self {
        let window = FIRST_WINDOW.into();
        Self { window, first_window: window, owes_table_size: false, blocked: Vec::new() }
    }

    /// Applies the client's `settings`. It visits every open stream once.
    pub(super) fn set(&mut self, settings: &[[u8; 6]], streams: &Streams) -> Result<(), Code> {
        let most_credit = streams.open().map(|key| streams[key].credit).fold(0, i64::max);
        for &[high, low, value @ ..] in settings {
            match (u16::from_be_bytes([high, low]), u32::from_be_bytes(value)) {
                (setting::HEADER_TABLE_SIZE, _) => self.owes_table_size = true,
                (setting::ENABLE_PUSH, 2..) | (setting::MAX_FRAME_SIZE, ..0x4000 | 0x100_0000..) => {
                    return Err(Code::Protocol);
                }
                (setting::INITIAL_WINDOW_SIZE, bytes) => {
                    self.first_window = bytes.into();
                    check_window(self.first_window + most_credit)?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Widens a stream's window, or else the connection's. An error is theirs likewise.
    pub(super) fn widen(&mut self, stream: Option<&mut Stream>, increment: u32) -> Result<(), Code> {
        let (start, credit) = stream.map_or((0, &mut self.window), |it| (self.first_window, &mut it.credit));
        *credit += i64::from(increment);
        if increment == 0 { Err(Code::Protocol) } else { check_window(start + *credit) }
    }

    /// Tells the client to send a request's body.
    pub(super) fn put_continue(&mut self, id: u32, out: &mut Vec<u8>) {
        frame::put_headers(out, id, false, |out| self.begin_block(StatusCode::CONTINUE, out));
    }

    fn begin_block(&mut self, status: StatusCode, out: &mut Vec<u8>) {
        out.extend(std::mem::take(&mut self.owes_table_size).then_some(hpack::NO_TABLE));
        hpack::put_status(out, status);
    }

    /// Writes a reply's head, and what fits of its body.
    pub(super) fn put(
        &mut self,
        stream: &mut Stream,
        reply: dap::Reply,
        date: &HeaderValue,
        out: &mut Vec<u8>,
    ) {
        let len = reply.body().len();
        let is_end = len == 0 || stream.is_head;
        frame::put_headers(out, stream.id, is_end, |out| {
            self.begin_block(reply.status(), out);
            reply.headers().iter().for_each(|(name, value)| hpack::put_header(out, name, value.as_bytes()));
            hpack::put_header(out, &DATE, date.as_bytes());
            if len > 0 {
                hpack::put_header(out, &CONTENT_LENGTH, itoa::Buffer::new().format(len).as_bytes());
            }
        });
        let mut body = Body { id: stream.id, bytes: reply.into_body(), sent: 0 };
        if !is_end && !self.put_data(stream, &mut body, out) {
            stream.reply = Reply::Blocked;
            self.blocked.push(body);
        }
    }

    /// Writes what fits of `body`, and returns whether that was all.
    fn put_data(&mut self, stream: &mut Stream, body: &mut Body, out: &mut Vec<u8>) -> bool {
        let unsent = &body.bytes[body.sent..];
        let room = self.window.min(self.first_window + stream.credit).clamp(0, unsent.len() as i64);
        (self.window, stream.credit) = (self.window - room, stream.credit - room);
        for piece in unsent[..room as usize].chunks(MAX_PAYLOAD_BYTES) {
            body.sent += piece.len();
            frame::put(out, DATA, if body.sent == body.bytes.len() { END_STREAM } else { 0 }, body.id, piece);
        }
        body.sent == body.bytes.len()
    }

    /// Goes on with the bodies that wait, and drops those whose streams have been closed. Returns how many there were.
    pub(super) fn resume(&mut self, streams: &mut Streams, out: &mut Vec<u8>) -> usize {
        let mut blocked = std::mem::take(&mut self.blocked);
        let count = blocked.len();
        blocked.retain_mut(|body| {
            let Ok(Some(key)) = streams.find(body.id) else { return false };
            let is_sent = self.put_data(&mut streams[key], body, out);
            if is_sent {
                streams[key].reply = Reply::Sent;
                streams.remove_if_done(key, out);
            }
            !is_sent
        });
        blocked.shrink_to(2 * blocked.len());
        self.blocked = blocked;
        count
    }

    /// The memory of the bodies that wait.
    pub(super) fn bytes(&self) -> usize {
        self.blocked.iter().map(|body| BLOCKED_BYTES + body.bytes.len()).sum()
    }
}

fn check_window(bytes: i64) -> Result<(), Code> {
    if bytes > i64::from(MAX_31_BITS) { Err(Code::FlowControl) } else { Ok(()) }
}
