//! The layout of frames (RFC 9113, sections 4 and 6), and every rule about one that needs no state.

use std::borrow::Cow;

/// The length of a frame's head.
pub(super) const HEAD_BYTES: usize = 9;
/// The longest payload that a frame may have, either way. The node never raises this default.
pub(super) const MAX_PAYLOAD_BYTES: usize = 16 << 10;
/// The highest stream ID, and the widest window.
pub(super) const MAX_31_BITS: u32 = u32::MAX >> 1;
/// Every window, until a setting or an update changes it.
pub(super) const FIRST_WINDOW: u32 = 65_535;
/// The most frames that one block of headers may take.
const MAX_BLOCK_FRAMES: usize = 7;

pub(super) const DATA: u8 = 0;
const HEADERS: u8 = 1;
const PRIORITY: u8 = 2;
const RST_STREAM: u8 = 3;
pub(super) const SETTINGS: u8 = 4;
const PUSH_PROMISE: u8 = 5;
pub(super) const PING: u8 = 6;
const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
const CONTINUATION: u8 = 9;

pub(super) const ACK: u8 = 1;
pub(super) const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
const PADDED: u8 = 8;
const HAS_PRIORITY: u8 = 0x20;

/// The settings that the node reads or sends.
pub(super) mod setting {
    pub(crate) const HEADER_TABLE_SIZE: u16 = 1;
    pub(crate) const ENABLE_PUSH: u16 = 2;
    pub(crate) const MAX_CONCURRENT_STREAMS: u16 = 3;
    pub(crate) const INITIAL_WINDOW_SIZE: u16 = 4;
    pub(crate) const MAX_FRAME_SIZE: u16 = 5;
    pub(crate) const MAX_HEADER_LIST_SIZE: u16 = 6;
}

/// Why a stream or a connection ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Code {
    NoError = 0,
    Protocol = 1,
    FlowControl = 3,
    StreamClosed = 5,
    FrameSize = 6,
    RefusedStream = 7,
    Compression = 9,
    EnhanceYourCalm = 11,
}

/// A client's frame, without its padding.
pub(super) enum Frame<'a> {
    /// `flow_bytes` is what it takes from the windows.
    Data {
        id: u32,
        bytes: &'a [u8],
        flow_bytes: usize,
        is_end: bool,
    },
    /// A HEADERS frame, with all of its CONTINUATION frames.
    Headers {
        id: u32,
        block: Cow<'a, [u8]>,
        is_end: bool,
    },
    Reset {
        id: u32,
    },
    Settings(&'a [[u8; 6]]),
    SettingsAck,
    Ping {
        payload: &'a [u8],
        is_ack: bool,
    },
    GoAway,
    /// The ID 0 is the connection's.
    WindowUpdate {
        id: u32,
        increment: u32,
    },
    /// PRIORITY, or a frame of an unknown type.
    Ignored,
}

/// A frame as it is sent.
struct Raw<'a> {
    kind: u8,
    flags: u8,
    id: u32,
    payload: &'a [u8],
}

impl<'a> Raw<'a> {
    fn take(rest: &mut &'a [u8]) -> Result<Option<Self>, Code> {
        let Some(&[high, middle, low, kind, flags, id @ ..]) = rest.first_chunk::<HEAD_BYTES>() else {
            return Ok(None);
        };
        let len = u32::from_be_bytes([0, high, middle, low]) as usize;
        if len > MAX_PAYLOAD_BYTES {
            return Err(Code::FrameSize);
        }
        let id = u32::from_be_bytes(id) & MAX_31_BITS;
        Ok(rest.split_off(..HEAD_BYTES + len).map(|frame| Self {
            kind,
            flags,
            id,
            payload: &frame[HEAD_BYTES..],
        }))
    }

    fn has(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    fn unpadded(&self) -> Result<&'a [u8], Code> {
        if !self.has(PADDED) {
            return Ok(self.payload);
        }
        let (&padding, rest) = self.payload.split_first().ok_or(Code::FrameSize)?;
        Ok(&rest[..rest.len().checked_sub(padding.into()).ok_or(Code::Protocol)?])
    }

    /// The block that this HEADERS frame begins, if `rest` holds its end.
    fn block(&self, rest: &mut &'a [u8]) -> Result<Option<Cow<'a, [u8]>>, Code> {
        let start = if self.has(HAS_PRIORITY) { 5 } else { 0 };
        let first = self.unpadded()?.get(start..).ok_or(Code::Protocol)?;
        if self.has(END_HEADERS) {
            return Ok(Some(first.into()));
        }
        let mut fragments = [first; MAX_BLOCK_FRAMES];
        for nth in 1..MAX_BLOCK_FRAMES {
            let Some(next) = Self::take(rest)? else { return Ok(None) };
            if (next.kind, next.id) != (CONTINUATION, self.id) {
                return Err(Code::Protocol);
            }
            fragments[nth] = next.payload;
            if next.has(END_HEADERS) {
                return Ok(Some(fragments[..=nth].concat().into()));
            }
        }
        Err(Code::EnhanceYourCalm)
    }
}

impl<'a> Frame<'a> {
    /// Takes the frame that begins `rest`, if it is whole. An error ends the connection.
    pub(super) fn take(rest: &mut &'a [u8]) -> Result<Option<Self>, Code> {
        let mut after = *rest;
        let Some(raw) = Raw::take(&mut after)? else { return Ok(None) };
        let (is_end, is_ack) = (raw.has(END_STREAM), raw.has(ACK));
        let frame = match (raw.kind, raw.id, raw.payload) {
            (DATA | HEADERS | PRIORITY | RST_STREAM, 0, _)
            | (SETTINGS | PING | GOAWAY, 1.., _)
            | (PUSH_PROMISE | CONTINUATION, ..) => return Err(Code::Protocol),
            (DATA, id, payload) => {
                Self::Data { id, bytes: raw.unpadded()?, flow_bytes: payload.len(), is_end }
            }
            (HEADERS, id, _) => match raw.block(&mut after)? {
                Some(block) => Self::Headers { id, block, is_end },
                None => return Ok(None),
            },
            (PRIORITY, _, [_, _, _, _, _]) => Self::Ignored,
            (RST_STREAM, id, [_, _, _, _]) => Self::Reset { id },
            (SETTINGS, _, []) if is_ack => Self::SettingsAck,
            (SETTINGS, _, payload) if !is_ack && payload.len() % 6 == 0 => {
                Self::Settings(payload.as_chunks().0)
            }
            (PING, _, payload) if payload.len() == 8 => Self::Ping { payload, is_ack },
            (GOAWAY, _, payload) if payload.len() >= 8 => Self::GoAway,
            (WINDOW_UPDATE, id, &[a, b, c, d]) => {
                Self::WindowUpdate { id, increment: u32::from_be_bytes([a, b, c, d]) & MAX_31_BITS }
            }
            (..=CONTINUATION, ..) => return Err(Code::FrameSize),
            _ => Self::Ignored,
        };
        *rest = after;
        Ok(Some(frame))
    }
}

/// Whether `bytes` begin with the whole head of a DATA frame.
pub(super) fn begins_data(bytes: &[u8]) -> bool {
    bytes.len() >= HEAD_BYTES && bytes[3] == DATA
}

fn head(len: usize, kind: u8, flags: u8, id: u32) -> [u8; HEAD_BYTES] {
    let ([_, high, middle, low], [a, b, c, d]) = ((len as u32).to_be_bytes(), id.to_be_bytes());
    [high, middle, low, kind, flags, a, b, c, d]
}

pub(super) fn put(out: &mut Vec<u8>, kind: u8, flags: u8, id: u32, payload: &[u8]) {
    out.extend_from_slice(&head(payload.len(), kind, flags, id));
    out.extend_from_slice(payload);
}

/// Appends the frames that carry the block which `write` appends.
pub(super) fn put_headers(out: &mut Vec<u8>, id: u32, is_end: bool, write: impl FnOnce(&mut Vec<u8>)) {
    let (mut start, mut kind, mut flags) = (out.len(), HEADERS, if is_end { END_STREAM } else { 0 });
    out.extend_from_slice(&[0; HEAD_BYTES]);
    write(out);
    while out.len() - start > HEAD_BYTES + MAX_PAYLOAD_BYTES {
        out[start..][..HEAD_BYTES].copy_from_slice(&head(MAX_PAYLOAD_BYTES, kind, flags, id));
        (start, kind, flags) = (start + HEAD_BYTES + MAX_PAYLOAD_BYTES, CONTINUATION, 0);
        out.splice(start..start, [0; HEAD_BYTES]);
    }
    let last = head(out.len() - start - HEAD_BYTES, kind, flags | END_HEADERS, id);
    out[start..][..HEAD_BYTES].copy_from_slice(&last);
}

pub(super) fn put_reset(out: &mut Vec<u8>, id: u32, code: Code) {
    put(out, RST_STREAM, 0, id, &(code as u32).to_be_bytes());
}

pub(super) fn put_settings(out: &mut Vec<u8>, settings: &[(u16, usize)]) {
    out.extend_from_slice(&head(6 * settings.len(), SETTINGS, 0, 0));
    for &(name, value) in settings {
        out.extend(name.to_be_bytes().into_iter().chain((value as u32).to_be_bytes()));
    }
}

pub(super) fn put_go_away(out: &mut Vec<u8>, last_id: u32, code: Code) {
    put(out, GOAWAY, 0, 0, [last_id, code as u32].map(u32::to_be_bytes).as_flattened());
}

pub(super) fn put_window_update(out: &mut Vec<u8>, id: u32, increment: usize) {
    put(out, WINDOW_UPDATE, 0, id, &(increment as u32).to_be_bytes());
}
