//! Cuts what an HTTP/2 client sends into slices, which `h2` is given one at a time.
//!
//! `h2` parses all that it is given before any of it can be taken, and its tables never shrink. So a slice has few frames,
//! and says what they are, which lets the connection charge the client for their memory and their work. A block of headers
//! is given only when it is whole, so one that is unfinished is held here, in plain sight.

use super::header_block::HeaderTable;

/// The length of a frame's head, and of what a client sends before its first frame.
const HEAD_BYTES: usize = 9;
const PREFACE_BYTES: usize = 24;
/// The longest payload that a frame may have. The node never raises this default.
const MAX_PAYLOAD_BYTES: usize = 16 << 10;
/// The most frames that `h2` lets one block of headers take.
const MAX_BLOCK_FRAMES: usize = 7;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PUSH_PROMISE: u8 = 5;
const GOAWAY: u8 = 7;
const CONTINUATION: u8 = 9;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
const PADDED: u8 = 8;
const PRIORITY: u8 = 0x20;

pub(super) struct Inlet {
    /// How much of the last frame's payload, or of the preface, is still to pass.
    passing: usize,
    pub table: HeaderTable,
}

/// The next bytes for `h2`, and what they hold.
#[derive(Default)]
pub(super) struct Slice {
    pub len: usize,
    pub frames: usize,
    /// How many of those may begin a request, and the length of the longest one's headers.
    pub heads: usize,
    pub longest_head_bytes: usize,
    /// What the DATA frames carry.
    pub data_bytes: usize,
    /// Whether it has a SETTINGS frame, for which `h2` visits every stream.
    pub has_settings: bool,
    /// Whether what follows it, if anything, must wait for more bytes.
    pub is_last: bool,
}

/// The client has broken the rules of framing.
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
        Self { passing: PREFACE_BYTES, table: HeaderTable::default() }
    }

    /// The slice of `bytes` that begins at `start`, with up to `most` frames. It may mend their headers. An error comes
    /// only once all that precedes it has been given.
    pub(super) fn cut(&mut self, bytes: &mut Vec<u8>, start: usize, most: usize) -> Result<Slice, BadFrame> {
        let mut slice = Slice::default();
        loop {
            let passed = self.passing.min(bytes.len() - start - slice.len);
            self.passing -= passed;
            slice.len += passed;
            let at = start + slice.len;
            let Some(head) = Head::of(&bytes[at..]) else { return Ok(Slice { is_last: true, ..slice }) };
            // These two make `h2` drop requests that have not been taken, and an upload that arrived whole is stored.
            let would_drop = matches!(head.kind, RST_STREAM | GOAWAY) && slice.len > 0;
            if slice.frames == most || slice.has_settings || would_drop {
                return Ok(slice);
            }
            if matches!(head.kind, HEADERS | PUSH_PROMISE) {
                match self.take_block(head, bytes, at) {
                    Ok(Some(len)) => {
                        slice.len += len;
                        slice.heads += 1;
                        slice.longest_head_bytes = slice.longest_head_bytes.max(len);
                    }
                    Ok(None) => return Ok(Slice { is_last: true, ..slice }),
                    Err(BadFrame) if slice.len > 0 => return Ok(slice),
                    Err(BadFrame) => return Err(BadFrame),
                }
            } else {
                self.passing = HEAD_BYTES + head.len;
                slice.data_bytes += if head.kind == DATA { head.len } else { 0 };
                slice.has_settings = head.kind == SETTINGS;
            }
            slice.frames += 1;
        }
    }

    /// Inspects the block of headers whose `first` frame is at `start`, if it is whole, and returns its frames' length.
    fn take_block(
        &mut self,
        first: Head,
        bytes: &mut Vec<u8>,
        start: usize,
    ) -> Result<Option<usize>, BadFrame> {
        let (mut fragments, mut end) = ([&[][..]; MAX_BLOCK_FRAMES], start);
        for count in 1..=MAX_BLOCK_FRAMES {
            let Some(head) = Head::of(&bytes[end..]) else { return Ok(None) };
            let kind = if count == 1 { HEADERS } else { CONTINUATION };
            if (head.kind, head.stream) != (kind, first.stream) || head.len > MAX_PAYLOAD_BYTES {
                break;
            }
            let Some(payload) = bytes[end + HEAD_BYTES..].get(..head.len) else { return Ok(None) };
            fragments[count - 1] = head.fragment(payload).ok_or(BadFrame)?;
            end += HEAD_BYTES + head.len;
            if head.flags & END_HEADERS != 0 {
                let mended = match count {
                    1 => self.table.inspect(fragments[0]),
                    _ => self.table.inspect(&fragments.concat()),
                };
                let Some(frames) = mended.map(|block| frames_of(first, &block)) else {
                    return Ok(Some(end - start));
                };
                bytes.splice(start..end, frames.iter().copied());
                return Ok(Some(frames.len()));
            }
        }
        Err(BadFrame)
    }
}

/// The frames that carry `block` in place of those that began with `first`.
fn frames_of(first: Head, block: &[u8]) -> Vec<u8> {
    let (mut frames, last) = (Vec::new(), block.len().div_ceil(MAX_PAYLOAD_BYTES) - 1);
    for (nth, fragment) in block.chunks(MAX_PAYLOAD_BYTES).enumerate() {
        let (kind, flags) = if nth == 0 { (HEADERS, first.flags & END_STREAM) } else { (CONTINUATION, 0) };
        frames.extend(&(fragment.len() as u32).to_be_bytes()[1..]);
        frames.extend([kind, flags | if nth == last { END_HEADERS } else { 0 }]);
        frames.extend(first.stream.iter().chain(fragment));
    }
    frames
}
