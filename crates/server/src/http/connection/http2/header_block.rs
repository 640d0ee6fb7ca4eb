//! Keeps a connection's dynamic table of headers (HPACK, RFC 7541) in place of `h2`, which gets blocks that never use one.
//!
//! - In `h2`'s table, a path or an authority keeps alive the whole buffer that it was read into: up to megabytes in all.
//! - A value with a control character makes `h2` end the whole connection, which on a proxy's carries other clients'
//!   uploads. In place of such a block it gets one for which it resets only that stream.

use std::{borrow::Cow, collections::VecDeque};

use httlib_huffman::DecoderSpeed;

/// The names of the static table's entries, from index 1. The dynamic table's newest entry comes next.
#[rustfmt::skip]
const STATIC_NAMES: [&str; 61] = [
    ":authority", ":method", ":method", ":path", ":path", ":scheme", ":scheme", ":status", ":status", ":status", ":status",
    ":status", ":status", ":status", "accept-charset", "accept-encoding", "accept-language", "accept-ranges", "accept",
    "access-control-allow-origin", "age", "allow", "authorization", "cache-control", "content-disposition",
    "content-encoding", "content-language", "content-length", "content-location", "content-range", "content-type", "cookie",
    "date", "etag", "expect", "expires", "from", "host", "if-match", "if-modified-since", "if-none-match", "if-range",
    "if-unmodified-since", "last-modified", "link", "location", "max-forwards", "proxy-authenticate", "proxy-authorization",
    "range", "referer", "refresh", "retry-after", "server", "set-cookie", "strict-transport-security", "transfer-encoding",
    "user-agent", "vary", "via", "www-authenticate",
];
/// The dynamic table's largest size, and what an entry adds to that beside its name and value.
const MAX_TABLE_SIZE: usize = 4096;
const ENTRY_SIZE: usize = 32;
/// A block that comes to more than this fails its request. That is twice what a request may have.
const MAX_BLOCK_BYTES: usize = 32 << 10;
/// One that comes to more than this ends its connection, since one byte can name an entry of thousands.
const ABUSIVE_BLOCK_BYTES: usize = 128 << 10;
/// Huffman's code for the colon with which a pseudo-header's name begins. It has seven bits.
const HUFFMAN_COLON: u8 = 0x5c;
/// Huffman's code for every byte that is not printable ASCII begins with at least this many ones.
const UNPRINTABLE_ONES: u32 = 10;
/// The field `upgrade: a`, which HTTP/2 forbids, so that it makes its request malformed.
const FORBIDDEN_FIELD: &[u8] = b"\0\x07upgrade\x01a";

pub(super) struct HeaderTable {
    /// The newest first.
    entries: VecDeque<Entry>,
    size: usize,
    max_size: usize,
    /// The memory of the entries' fields.
    field_bytes: usize,
}

struct Entry {
    /// The field, as a literal that is not to be indexed.
    field: Box<[u8]>,
    name: Name,
    size: usize,
    is_bad: bool,
}

#[derive(Clone, Copy)]
struct Name {
    /// How many of its field's bytes it takes.
    bytes: usize,
    /// Its decoded length. That is worked out only for a field that joins the table.
    len: usize,
    is_pseudo: bool,
}

/// A string as it is sent.
struct Literal<'a> {
    is_huffman: bool,
    text: &'a [u8],
    /// The text behind its length.
    whole: &'a [u8],
}

impl HeaderTable {
    pub(super) fn new() -> Self {
        Self { entries: VecDeque::new(), size: 0, max_size: MAX_TABLE_SIZE, field_bytes: 0 }
    }

    /// Its memory.
    pub(super) fn bytes(&self) -> usize {
        self.field_bytes + self.entries.capacity() * size_of::<Entry>()
    }

    /// Follows the changes that `block` makes to the table, and writes its fields to `flat` without it. Returns the block for
    /// `h2`, or `None` if the connection cannot go on.
    pub(super) fn flatten<'a>(&mut self, mut block: &[u8], flat: &'a mut Vec<u8>) -> Option<&'a [u8]> {
        flat.clear();
        let mut is_bad = false;
        while let Some(&first) = block.first() {
            match first {
                0x80.. => match take_integer(&mut block, 7)? {
                    index if index <= STATIC_NAMES.len() => flat.push(first),
                    index => {
                        let entry = self.entry(index)?;
                        flat.extend_from_slice(&entry.field);
                        is_bad |= entry.is_bad;
                    }
                },
                0x20..0x40 => {
                    self.max_size = take_integer(&mut block, 5).filter(|&size| size <= MAX_TABLE_SIZE)?;
                    self.evict();
                }
                _ => is_bad |= self.flatten_literal(&mut block, first >= 0x40, flat)?,
            }
            if flat.len() > ABUSIVE_BLOCK_BYTES {
                return None;
            }
        }
        Some(if is_bad || flat.len() > MAX_BLOCK_BYTES { FORBIDDEN_FIELD } else { flat })
    }

    /// Takes a field whose value is spelt out, and returns whether that is bad.
    fn flatten_literal(&mut self, block: &mut &[u8], is_added: bool, flat: &mut Vec<u8>) -> Option<bool> {
        let start = flat.len();
        let (len, is_pseudo) = match take_integer(block, if is_added { 6 } else { 4 })? {
            0 => {
                let name = Literal::take(block)?;
                flat.push(0);
                flat.extend_from_slice(name.whole);
                (if is_added { name.decoded()?.len() } else { 0 }, name.starts_with_colon())
            }
            index if index <= STATIC_NAMES.len() => {
                flat.push(index.min(15) as u8);
                flat.extend(index.checked_sub(15).map(|rest| rest as u8));
                (STATIC_NAMES[index - 1].len(), STATIC_NAMES[index - 1].starts_with(':'))
            }
            index => {
                let Entry { field, name, .. } = self.entry(index)?;
                flat.extend_from_slice(&field[..name.bytes]);
                (name.len, name.is_pseudo)
            }
        };
        let name = Name { bytes: flat.len() - start, len, is_pseudo };
        let value = Literal::take(block)?;
        flat.extend_from_slice(value.whole);
        let is_bad = value.is_bad(is_pseudo)?;
        if is_added {
            let size = ENTRY_SIZE + len + value.decoded()?.len();
            self.entries.push_front(Entry { field: flat[start..].into(), name, size, is_bad });
            self.size += size;
            self.field_bytes += flat.len() - start;
            self.evict();
        }
        Some(is_bad)
    }

    fn entry(&self, index: usize) -> Option<&Entry> {
        self.entries.get(index - STATIC_NAMES.len() - 1)
    }

    fn evict(&mut self) {
        while self.size > self.max_size
            && let Some(oldest) = self.entries.pop_back()
        {
            self.size -= oldest.size;
            self.field_bytes -= oldest.field.len();
        }
    }
}

impl<'a> Literal<'a> {
    fn take(rest: &mut &'a [u8]) -> Option<Self> {
        let start = *rest;
        let len = take_integer(rest, 7)?;
        let text = rest.split_off(..len)?;
        Some(Self { is_huffman: start[0] >= 0x80, text, whole: &start[..start.len() - rest.len()] })
    }

    fn decoded(&self) -> Option<Cow<'a, [u8]>> {
        if !self.is_huffman {
            return Some(self.text.into());
        }
        let mut decoded = Vec::with_capacity(2 * self.text.len());
        httlib_huffman::decode(self.text, &mut decoded, DecoderSpeed::FourBits).ok()?;
        Some(decoded.into())
    }

    fn starts_with_colon(&self) -> bool {
        self.text.first().is_some_and(|&first| match self.is_huffman {
            true => first >> 1 == HUFFMAN_COLON,
            false => first == b':',
        })
    }

    /// Whether `h2` would not take it as a value.
    fn is_bad(&self, is_pseudo: bool) -> Option<bool> {
        let has_run = |pair: &[u8]| {
            pair[0] == u8::MAX || pair[0].trailing_ones() + pair[1].leading_ones() >= UNPRINTABLE_ONES
        };
        if self.is_huffman && !self.text.windows(2).any(has_run) {
            return Some(false);
        }
        let text = self.decoded()?;
        let has_control = text.iter().any(|&byte| byte.is_ascii_control() && byte != b'\t');
        Some(has_control || (is_pseudo && str::from_utf8(&text).is_err()))
    }
}

/// Takes an integer that begins in the lowest `prefix_bits` of a byte. Like `h2`, it allows four more bytes.
fn take_integer(rest: &mut &[u8], prefix_bits: u32) -> Option<usize> {
    let full = (1 << prefix_bits) - 1;
    let mut value = usize::from(*rest.split_off_first()?) & full;
    if value < full {
        return Some(value);
    }
    for shift in [0, 7, 14, 21] {
        let byte = *rest.split_off_first()?;
        value += usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}
