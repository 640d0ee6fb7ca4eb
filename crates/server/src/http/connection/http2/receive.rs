//! What each of a client's frames does to its stream, or to the connection (RFC 9113, sections 5 and 8.1).
//!
//! A fault of one request resets only its stream, however often, since a proxy passes on its clients' malformed requests. A
//! frame of a closed stream is dropped, since it may have crossed a reset.

use http::{Method, StatusCode};

use super::{
    Http2, LEAVING_PING, Stage,
    frame::{self, ACK, Code, Frame, PING, SETTINGS},
    head::Fields,
    inflow::Arriving,
    streams::{Reply, Request, Stream},
};
use crate::http::{
    admission::Pressure,
    connection::{StreamKey, Turn},
    dap::{SMALL_BYTES, empty},
};

/// The [steps](Turn::steps_left) that a frame takes, and how many bytes of headers take one more.
const FRAME_STEPS: usize = 8;
const HEAD_BYTES_A_STEP: usize = 64;

// A body that is one frame is offered as a small upload.
const _: () = assert!(frame::MAX_PAYLOAD_BYTES <= SMALL_BYTES);

impl Http2 {
    /// An error ends the connection.
    pub(super) fn receive(&mut self, frame: Frame<'_>, turn: &mut Turn<'_>) -> Result<(), Code> {
        turn.spend(FRAME_STEPS);
        if !std::mem::replace(&mut self.has_settings, true) && !matches!(frame, Frame::Settings(_)) {
            return Err(Code::Protocol);
        }
        match frame {
            Frame::Headers { id, block, is_end } => {
                let mut fields = Fields::default();
                self.decoder
                    .decode(&block, |field, size| fields.add(field, size))
                    .ok_or(Code::Compression)?;
                turn.spend(fields.size.max(block.len()) / HEAD_BYTES_A_STEP);
                if id > self.streams.last_id && !id.is_multiple_of(2) {
                    self.open(id, fields, is_end, turn);
                    return Ok(());
                }
                match self.streams.find(id)? {
                    Some(key) if is_end && fields.are_trailers() => self.take_data(key, &[], 0, true, turn),
                    Some(key) if self.streams[key].has_ended => self.reset(key, Code::StreamClosed, turn),
                    Some(key) => self.reset(key, Code::Protocol, turn),
                    None if fields.have_pseudo_headers() => return Err(Code::Protocol),
                    None => {}
                }
            }
            Frame::Data { id, bytes, flow_bytes, is_end } => {
                self.inflow.owed += flow_bytes;
                if let Some(key) = self.streams.find(id)? {
                    self.take_data(key, bytes, flow_bytes, is_end, turn);
                }
            }
            // haproxy resets streams that it has never opened, which the RFC makes the connection's error.
            Frame::Reset { id } => {
                if let Ok(Some(key)) = self.streams.find(id) {
                    self.close(key, turn);
                }
            }
            Frame::Settings(settings) => {
                turn.spend(self.streams.open().len());
                self.outflow.set(settings, &self.streams)?;
                frame::put(turn.output, SETTINGS, ACK, 0, &[]);
            }
            Frame::SettingsAck => self.inflow.note_ack(),
            Frame::WindowUpdate { id: 0, increment } => self.outflow.widen(None, increment)?,
            Frame::WindowUpdate { id, increment } => {
                if let Some(key) = self.streams.find(id)?
                    && let Err(code) = self.outflow.widen(Some(&mut self.streams[key]), increment)
                {
                    self.reset(key, code, turn);
                }
            }
            Frame::Ping { payload, is_ack: false } => frame::put(turn.output, PING, ACK, 0, payload),
            Frame::Ping { payload: LEAVING_PING, .. } if self.stage == Stage::Warned => {
                self.take_no_more(turn)
            }
            Frame::GoAway if self.stage < Stage::Finishing => self.take_no_more(turn),
            Frame::Ping { .. } | Frame::GoAway | Frame::Ignored => {}
        }
        Ok(())
    }

    fn take_no_more(&mut self, turn: &mut Turn<'_>) {
        frame::put_go_away(turn.output, self.last_taken_id, Code::NoError);
        (self.stage, self.is_refusing) = (Stage::Finishing, true);
    }

    /// Begins a request, or refuses it.
    fn open(&mut self, id: u32, fields: Fields, is_end: bool, turn: &mut Turn<'_>) {
        self.streams.last_id = id;
        if self.is_refusing || !self.streams.has_room(turn.pressure != Pressure::Full) {
            return frame::put_reset(turn.output, id, Code::RefusedStream);
        }
        self.last_taken_id = id;
        let mut stream = Stream {
            id,
            request: Request::Passed,
            reply: Reply::Owed,
            is_open: true,
            has_ended: false,
            is_head: false,
            allowed: self.inflow.widest(),
            credit: 0,
        };
        if fields.are_too_large() {
            self.outflow.put(
                &mut stream,
                empty(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE),
                turn.date,
                turn.output,
            );
            if !is_end {
                frame::put_reset(turn.output, id, Code::NoError);
            }
            return;
        }
        let head = fields.into_head().filter(|head| fits(head.declared, 0, is_end));
        let Some(head) = head else { return frame::put_reset(turn.output, id, Code::Protocol) };
        if turn.is_shedding {
            self.go_away();
        }
        (stream.is_head, stream.request) = (head.method == Method::HEAD, Request::Begun(head));
        let key = self.streams.insert(stream);
        self.unanswered += 1;
        if is_end { self.take_data(key, &[], 0, true, turn) } else { self.begun.push(key) }
    }

    /// Takes the next `bytes` of an open stream's body.
    fn take_data(&mut self, key: usize, bytes: &[u8], flow_bytes: usize, is_end: bool, turn: &mut Turn<'_>) {
        let stream = &mut self.streams[key];
        if std::mem::replace(&mut stream.has_ended, is_end) {
            return self.reset(key, Code::StreamClosed, turn);
        }
        if let Request::Begun(head) = &mut stream.request
            && is_end
            && fits(head.declared, bytes.len(), true)
        {
            if head.as_upload().is_some_and(|head| turn.service.take_upload(StreamKey(key), &head, bytes)) {
                stream.request = Request::Passed;
                self.taken += 1;
                return;
            }
            head.declared = Some(bytes.len() as u64);
        }
        self.begin_exchange(key, turn);
        let Stream { request: Request::Exchanging(arriving), allowed, .. } = &mut self.streams[key] else {
            return;
        };
        arriving.flow_bytes += flow_bytes;
        let exchange = &arriving.exchange;
        if arriving.flow_bytes > self.inflow.allowed(arriving).max(*allowed) {
            self.reset(key, Code::FlowControl, turn);
        } else if !exchange.has_ended && !fits(arriving.declared, exchange.received + bytes.len(), is_end) {
            self.reset(key, Code::Protocol, turn);
        } else {
            arriving.push(bytes, is_end, turn.service);
            // The client may at once open another in its place.
            if is_end && self.streams[key].reply == Reply::Sent {
                self.streams.close(key);
            }
        }
    }

    /// Gives the request with this key an exchange, if it has only begun.
    pub(super) fn begin_exchange(&mut self, key: usize, turn: &mut Turn<'_>) {
        if let Some(Stream { request: request @ Request::Begun(_), .. }) = self.streams.get_mut(key)
            && let Request::Begun(head) = std::mem::replace(request, Request::Passed)
        {
            *request = Request::Exchanging(Arriving::begin(key, *head, turn));
            self.exchanging.push(key);
        }
    }

    fn reset(&mut self, key: usize, code: Code, turn: &mut Turn<'_>) {
        frame::put_reset(turn.output, self.streams[key].id, code);
        self.close(key, turn);
    }

    /// Closes a stream that either side has reset. An unfinished request still gets a handler, which counts it.
    fn close(&mut self, key: usize, turn: &mut Turn<'_>) {
        self.begin_exchange(key, turn);
        if let Request::Exchanging(arriving) = &mut self.streams[key].request {
            arriving.exchange.abandon(turn.service);
        }
        self.streams.close(key);
        self.streams.remove_if_done(key, turn.output);
    }
}

/// Whether a body of which this much has come can have its `declared` length.
fn fits(declared: Option<u64>, received: usize, is_end: bool) -> bool {
    declared.is_none_or(|len| if is_end { received as u64 == len } else { received as u64 <= len })
}
