//! A look at each block of compressed headers (HPACK, RFC 7541) before `h2` decodes it, for two things that `h2` hides.
//!
//! - A value with a control character makes `h2` end the whole connection, which on a proxy's carries other clients'
//!   uploads. Such a block is mended, so that `h2` resets only its own stream.
//! - A pseudo-header in the dynamic table keeps alive the whole buffer that it was read into. Those are counted.

use std::{borrow::Cow, ops::Range};

use httlib_huffman::DecoderSpeed;

/// The static table's entries up to this one are pseudo-headers.
const LAST_STATIC_PSEUDO: usize = 14;
/// The index of the dynamic table's newest entry.
const FIRST_DYNAMIC: usize = 62;
/// Huffman's code for the colon with which a pseudo-header's name begins. It has seven bits.
const HUFFMAN_COLON: u8 = 0x5c;
/// Huffman's code for every byte that is not printable ASCII begins with at least this many ones.
const UNPRINTABLE_ONES: u32 = 10;
/// The field `upgrade: a`, which HTTP/2 forbids. It makes its request malformed, and changes no table.
const FORBIDDEN_FIELD: &[u8] = b"\0\x07upgrade\x01a";

/// Which entries of a connection's dynamic table are pseudo-headers, the newest in the lowest bit. The table's 4,096 bytes
/// hold at most 128 entries.
#[derive(Default)]
pub(super) struct HeaderTable(u128);

/// A string as it is sent.
struct Literal<'a> {
    is_huffman: bool,
    bytes: &'a [u8],
}

impl HeaderTable {
    /// The most pseudo-headers that the table may hold.
    pub(super) fn pseudo_headers(&self) -> usize {
        self.0.count_ones() as usize
    }

    /// Follows the changes that `block` makes to the table. Returns the block to decode in its place, if it must be mended.
    /// One that cannot be parsed is left for `h2` to refuse.
    pub(super) fn inspect(&mut self, block: &[u8]) -> Option<Vec<u8>> {
        let (mut rest, mut bad_values) = (block, Vec::<(Range<usize>, usize)>::new());
        while let Some(&first) = rest.first() {
            let (prefix_bits, is_literal, is_added) = match first {
                0x80.. => (7, false, false),
                0x40.. => (6, true, true),
                0x20.. => (5, false, false),
                _ => (4, true, false),
            };
            let index = take_integer(&mut rest, prefix_bits)?;
            if !is_literal {
                continue;
            }
            let is_pseudo = match index {
                0 => Literal::take(&mut rest)?.starts_with_colon(),
                1..FIRST_DYNAMIC => index <= LAST_STATIC_PSEUDO,
                _ => self.0.checked_shr((index - FIRST_DYNAMIC).try_into().ok()?)? & 1 == 1,
            };
            let start = block.len() - rest.len();
            if let Some(len) = Literal::take(&mut rest)?.len_if_bad(is_pseudo) {
                bad_values.push((start..block.len() - rest.len(), len));
            }
            if is_added {
                self.0 = self.0 << 1 | u128::from(is_pseudo);
            }
        }
        (!bad_values.is_empty()).then(|| mend(block, bad_values))
    }
}

/// Replaces each bad value with a harmless one of the same length, so that the table stays in step with the client's.
fn mend(block: &[u8], bad_values: Vec<(Range<usize>, usize)>) -> Vec<u8> {
    let (mut mended, mut copied) = (Vec::new(), 0);
    for (place, len) in bad_values {
        mended.extend(&block[copied..place.start]);
        put_length(len, &mut mended);
        mended.resize(mended.len() + len, b'*');
        copied = place.end;
    }
    [&mended, &block[copied..], FORBIDDEN_FIELD].concat()
}

impl<'a> Literal<'a> {
    fn take(rest: &mut &'a [u8]) -> Option<Self> {
        let is_huffman = *rest.first()? >= 0x80;
        let len = take_integer(rest, 7)?;
        Some(Self { is_huffman, bytes: rest.split_off(..len)? })
    }

    fn starts_with_colon(&self) -> bool {
        self.bytes.first().is_some_and(|&first| match self.is_huffman {
            true => first >> 1 == HUFFMAN_COLON,
            false => first == b':',
        })
    }

    /// Its decoded length, if `h2` would not take it as a value.
    fn len_if_bad(&self, is_pseudo: bool) -> Option<usize> {
        let mut text = Cow::Borrowed(self.bytes);
        if self.is_huffman {
            let has_run = |pair: &[u8]| {
                pair[0] == u8::MAX || pair[0].trailing_ones() + pair[1].leading_ones() >= UNPRINTABLE_ONES
            };
            // Few values have such a run, and only those are decoded twice.
            self.bytes.windows(2).find(|pair| has_run(pair))?;
            let mut decoded = Vec::new();
            httlib_huffman::decode(self.bytes, &mut decoded, DecoderSpeed::FiveBits).ok()?;
            text = decoded.into();
        }
        let has_control = text.iter().any(|&byte| byte.is_ascii_control() && byte != b'\t');
        (has_control || (is_pseudo && str::from_utf8(&text).is_err())).then_some(text.len())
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

/// Appends the length of a string that is not in Huffman's code.
fn put_length(len: usize, out: &mut Vec<u8>) {
    out.push(len.min(0x7f) as u8);
    let Some(mut rest) = len.checked_sub(0x7f) else { return };
    while rest >= 0x80 {
        out.push(rest as u8 | 0x80);
        rest >>= 7;
    }
    out.push(rest as u8);
}
