//! Cuts what an HTTP/2 client sends into slices, which `h2` is given one at a time.
//!
//! `h2` parses all that it is given before any of it can be taken, and its tables never shrink. So a slice has few frames,
//! and says what they are, which lets the connection charge the client for their memory and their work. A block of headers
//! is given only when it is whole, so one that is unfinished is held here, in plain sight.

use std::borrow::Cow;

use super::header_block::HeaderTable;

/// The length of a frame's head, and of what a client sends before its first frame.
pub(super) const HEAD_BYTES: usize = 9;
const PREFACE_BYTES: usize = 24;
/// The longest payload that a frame may have. The node never raises this default.
pub(super) const MAX_PAYLOAD_BYTES: usize = 16 << 10;
/// The most frames that one block of headers may take.
const MAX_BLOCK_FRAMES: usize = 7;
/// A slice ends once its headers come to more than this, however short they were as they were sent.
const SLICE_HEAD_BYTES: usize = 32 << 10;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PUSH_PROMISE: u8 = 5;
const GOAWAY: u8 = 7;
const CONTINUATION: u8 = 9;
const ACK: u8 = 1;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
const PADDED: u8 = 8;
const PRIORITY: u8 = 0x20;

pub(super) struct Inlet {
    /// How much of the last frame's payload, or of the preface, is still to pass.
    passing: usize,
    /// The highest stream that has had headers.
    last_stream: [u8; 4],
    table: HeaderTable,
}

/// What the next bytes for `h2` hold.
#[derive(Default)]
pub(super) struct Slice {
    pub frames: usize,
    /// How many of those may begin a request, and the length of all their headers, and of the longest one's.
    pub heads: usize,
    pub head_bytes: usize,
    pub longest_head_bytes: usize,
    /// What the DATA frames carry.
    pub data_bytes: usize,
    /// Whether it has a SETTINGS frame, for which `h2` visits every stream.
    pub has_settings: bool,
    /// Whether that frame, which is its last, acknowledges the node's settings.
    pub has_ack: bool,
    /// Whether what follows it, if anything, must wait for more bytes.
    pub is_last: bool,
}

/// The client has broken the rules of framing, or of compressing headers.
pub(super) struct BadFrame;

/// The head of a frame.
#[derive(Clone, Copy)]
struct Head {
    len: usize,
    kind: u8,
    flags: u8,
    stream: [u8; 4],
}

impl Head {
    fn of(bytes: &[u8]) -> Option<Self> {
        let &[high, middle, low, kind, flags, stream @ ..] = bytes.first_chunk::<HEAD_BYTES>()?;
        Some(Self { len: u32::from_be_bytes([0, high, middle, low]) as usize, kind, flags, stream })
    }

    /// The part of its `payload` that is headers.
    fn fragment(self, mut payload: &[u8]) -> Option<&[u8]> {
        if self.kind == HEADERS && self.flags & PADDED != 0 {
            let padding = *payload.split_off_first()?;
            payload = &payload[..payload.len().checked_sub(padding.into())?];
        }
        payload.get(if self.kind == HEADERS && self.flags & PRIORITY != 0 { 5 } else { 0 }..)
    }
}

impl Inlet {
    pub(super) fn new() -> Self {
        Self { passing: PREFACE_BYTES, last_stream: [0; 4], table: HeaderTable::new() }
    }

    /// The memory that it holds.
    pub(super) fn bytes(&self) -> usize {
        self.table.bytes()
    }

    /// Takes a slice of up to `most` frames from `rest`, and puts its bytes in `out`. An error in the framing comes only once
    /// all that precedes it has been given.
    pub(super) fn cut(
        &mut self,
        rest: &mut &[u8],
        most: usize,
        out: &mut Vec<u8>,
    ) -> Result<Slice, BadFrame> {
        let (mut slice, mut flat) = (Slice::default(), Vec::new());
        out.clear();
        loop {
            let (passed, left) = rest.split_at(self.passing.min(rest.len()));
            out.extend_from_slice(passed);
            (self.passing, *rest) = (self.passing - passed.len(), left);
            let Some(head) = Head::of(rest) else { return Ok(Slice { is_last: true, ..slice }) };
            // These two make `h2` drop requests that have not been taken, and an upload that arrived whole is stored.
            let would_drop = matches!(head.kind, RST_STREAM | GOAWAY) && !out.is_empty();
            if slice.frames == most || slice.head_bytes > SLICE_HEAD_BYTES || slice.has_settings || would_drop
            {
                return Ok(slice);
            }
            match head.kind {
                HEADERS | PUSH_PROMISE => {
                    let block = match take_block(head, rest) {
                        Ok(Some(block)) => block,
                        Ok(None) => return Ok(Slice { is_last: true, ..slice }),
                        Err(BadFrame) if !out.is_empty() => return Ok(slice),
                        Err(BadFrame) => return Err(BadFrame),
                    };
                    let block = self.table.flatten(&block, &mut flat).ok_or(BadFrame)?;
                    put_frames(head, block, out);
                    slice.longest_head_bytes = slice.longest_head_bytes.max(block.len());
                    slice.heads += 1;
                    slice.head_bytes += flat.len();
                    self.last_stream = self.last_stream.max(head.stream);
                }
                // haproxy resets a stream that it has never opened, and `h2` would end the connection for that.
                RST_STREAM if head.len == 4 && head.stream > self.last_stream => {
                    if rest.split_off(..HEAD_BYTES + head.len).is_none() {
                        return Ok(Slice { is_last: true, ..slice });
                    }
                }
                kind => {
                    self.passing = HEAD_BYTES + head.len;
                    slice.data_bytes += if kind == DATA { head.len } else { 0 };
                    slice.has_settings = kind == SETTINGS;
                    slice.has_ack = slice.has_settings && head.flags & ACK != 0;
                }
            }
            slice.frames += 1;
        }
    }
}

/// Takes the block of headers that begins `rest` with the frame `first`, if it is whole.
fn take_block<'a>(first: Head, rest: &mut &'a [u8]) -> Result<Option<Cow<'a, [u8]>>, BadFrame> {
    let (mut fragments, mut after) = ([&[][..]; MAX_BLOCK_FRAMES], *rest);
    for nth in 0..MAX_BLOCK_FRAMES {
        let Some(head) = Head::of(after) else { return Ok(None) };
        let kind = if nth == 0 { HEADERS } else { CONTINUATION };
        if (head.kind, head.stream) != (kind, first.stream) || head.len > MAX_PAYLOAD_BYTES {
            break;
        }
        let Some(frame) = after.split_off(..HEAD_BYTES + head.len) else { return Ok(None) };
        fragments[nth] = head.fragment(&frame[HEAD_BYTES..]).ok_or(BadFrame)?;
        if head.flags & END_HEADERS != 0 {
            *rest = after;
            return Ok(Some(if nth == 0 { fragments[0].into() } else { fragments.concat().into() }));
        }
    }
    Err(BadFrame)
}

/// Appends the frames that carry `block`, in place of those that began with `first`.
fn put_frames(first: Head, mut block: &[u8], out: &mut Vec<u8>) {
    let (mut kind, mut flags) = (HEADERS, first.flags & END_STREAM);
    loop {
        let fragment;
        (fragment, block) = block.split_at(block.len().min(MAX_PAYLOAD_BYTES));
        out.extend(&(fragment.len() as u32).to_be_bytes()[1..]);
        out.extend([kind, flags | if block.is_empty() { END_HEADERS } else { 0 }]);
        out.extend(first.stream);
        out.extend_from_slice(fragment);
        if block.is_empty() {
            return;
        }
        (kind, flags) = (CONTINUATION, 0);
    }
}
