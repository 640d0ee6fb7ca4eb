//! The compression of headers (HPACK, RFC 7541).
//!
//! A field is parsed once, by the `http` crate, and the dynamic table keeps it so. One that is invalid is kept as such: it fails
//! only the requests that name it, since a proxy's connection carries other clients' too. Replies use only the static table.

use std::{borrow::Cow, collections::VecDeque, sync::LazyLock};

use http::{
    HeaderName, HeaderValue, Method, StatusCode,
    header::{CONNECTION, CONTENT_LENGTH, CONTENT_TYPE, DATE, TE, TRANSFER_ENCODING, UPGRADE},
    uri::{Authority, PathAndQuery, Scheme},
};

use super::huffman;

/// The static table's entries, from index 1. The dynamic table's newest entry comes next. No request has a status, so those
/// values are left out.
#[rustfmt::skip]
const STATIC_FIELDS: [&str; 61] = [
    ":authority", ":method GET", ":method POST", ":path /", ":path /index.html", ":scheme http", ":scheme https", ":status",
    ":status", ":status", ":status", ":status", ":status", ":status", "accept-charset", "accept-encoding gzip, deflate",
    "accept-language", "accept-ranges", "accept",
    "access-control-allow-origin", "age", "allow", "authorization", "cache-control", "content-disposition",
    "content-encoding", "content-language", "content-length", "content-location", "content-range", "content-type", "cookie",
    "date", "etag", "expect", "expires", "from", "host", "if-match", "if-modified-since", "if-none-match", "if-range",
    "if-unmodified-since", "last-modified", "link", "location", "max-forwards", "proxy-authenticate", "proxy-authorization",
    "range", "referer", "refresh", "retry-after", "server", "set-cookie", "strict-transport-security", "transfer-encoding",
    "user-agent", "vary", "via", "www-authenticate",
];
/// The dynamic table's largest size, and what a field adds to that beside its name and value.
const MAX_TABLE_SIZE: usize = 4096;
const FIELD_SIZE: usize = 32;
/// Says that the sender's dynamic table has no room.
pub(super) const NO_TABLE: u8 = 0x20;

static STATIC_TABLE: LazyLock<[Entry; 61]> = LazyLock::new(|| {
    STATIC_FIELDS.map(|field| {
        let (name, value) = field.split_once(' ').unwrap_or((field, ""));
        Entry::new(Name::of(name.as_bytes()), name.len(), value.as_bytes())
    })
});

/// One of a request's fields.
#[derive(Clone)]
pub(super) enum Field {
    Method(Method),
    Scheme(Scheme),
    Authority(Authority),
    Path(PathAndQuery),
    Header(HeaderName, HeaderValue),
    /// It makes its request malformed (RFC 9113, section 8.2).
    Bad,
}

#[derive(Clone)]
enum Name {
    Method,
    Scheme,
    Authority,
    Path,
    Header(HeaderName),
    Bad,
}

impl Name {
    fn of(text: &[u8]) -> Self {
        match text {
            b":method" => Self::Method,
            b":scheme" => Self::Scheme,
            b":authority" => Self::Authority,
            b":path" => Self::Path,
            b"keep-alive" | b"proxy-connection" => Self::Bad,
            _ => match HeaderName::from_lowercase(text) {
                Ok(CONNECTION | TRANSFER_ENCODING | UPGRADE) | Err(_) => Self::Bad,
                Ok(name) => Self::Header(name),
            },
        }
    }

    fn with(self, value: &[u8]) -> Field {
        let field = match self {
            Self::Method => value.try_into().ok().map(Field::Method),
            Self::Scheme => value.try_into().ok().map(Field::Scheme),
            Self::Authority => value.try_into().ok().map(Field::Authority),
            Self::Path => path_of(value).map(Field::Path),
            Self::Header(name) if name != TE || value == b"trailers" => {
                value.try_into().ok().map(|value| Field::Header(name, value))
            }
            _ => None,
        };
        field.unwrap_or(Field::Bad)
    }
}

fn path_of(value: &[u8]) -> Option<PathAndQuery> {
    let path: PathAndQuery = str::from_utf8(value).ok().filter(|text| !text.is_empty())?.parse().ok()?;
    // A fragment is ignored, and would stay in memory unseen.
    if path.as_str().len() < value.len() { path.as_str().parse().ok() } else { Some(path) }
}

struct Entry {
    name: Name,
    name_len: usize,
    field: Field,
    size: usize,
}

impl Entry {
    fn new(name: Name, name_len: usize, value: &[u8]) -> Self {
        Self { field: name.clone().with(value), name, name_len, size: FIELD_SIZE + name_len + value.len() }
    }
}

/// A connection's dynamic table. With 128 entries, which is the most, it takes under 32 KB.
pub(super) struct Decoder {
    /// The newest first.
    entries: VecDeque<Entry>,
    size: usize,
    max_size: usize,
}

impl Decoder {
    pub(super) fn new() -> Self {
        Self { entries: VecDeque::new(), size: 0, max_size: MAX_TABLE_SIZE }
    }

    /// Gives each field of `block` to `take`, with its size. After `None`, the connection cannot go on.
    pub(super) fn decode(
        &mut self,
        mut block: &[u8],
        mut take: impl FnMut(Cow<'_, Field>, usize),
    ) -> Option<()> {
        while let Some(0x20..0x40) = block.first() {
            self.max_size = take_integer(&mut block, 5).filter(|&size| size <= MAX_TABLE_SIZE)?;
            self.make_room(0);
        }
        while let Some(&first) = block.first() {
            match first {
                0x80.. => {
                    let entry = self.entry(take_integer(&mut block, 7)?)?;
                    take(Cow::Borrowed(&entry.field), entry.size);
                }
                0x40.. => {
                    let (name, name_len) = self.take_name(&mut block, 6)?;
                    let entry = Entry::new(name, name_len, &take_string(&mut block)?);
                    take(Cow::Borrowed(&entry.field), entry.size);
                    if self.make_room(entry.size) {
                        self.size += entry.size;
                        self.entries.push_front(entry);
                    }
                }
                0x20.. => return None,
                _ => {
                    let (name, name_len) = self.take_name(&mut block, 4)?;
                    let value = take_string(&mut block)?;
                    take(Cow::Owned(name.with(&value)), FIELD_SIZE + name_len + value.len());
                }
            }
        }
        Some(())
    }

    /// Takes the name with which a literal field begins, and gives its length too.
    fn take_name(&self, block: &mut &[u8], prefix_bits: u32) -> Option<(Name, usize)> {
        match take_integer(block, prefix_bits)? {
            0 => take_string(block).map(|text| (Name::of(&text), text.len())),
            index => self.entry(index).map(|entry| (entry.name.clone(), entry.name_len)),
        }
    }

    fn entry(&self, index: usize) -> Option<&Entry> {
        let place = index.checked_sub(1)?;
        STATIC_TABLE.get(place).or_else(|| self.entries.get(place - STATIC_FIELDS.len()))
    }

    /// Evicts entries until one of this `size` fits, or none is left. Returns whether it fits.
    fn make_room(&mut self, size: usize) -> bool {
        while self.size + size > self.max_size
            && let Some(oldest) = self.entries.pop_back()
        {
            self.size -= oldest.size;
        }
        size <= self.max_size
    }
}

fn take_string<'a>(rest: &mut &'a [u8]) -> Option<Cow<'a, [u8]>> {
    let is_huffman = *rest.first()? >= 0x80;
    let len = take_integer(rest, 7)?;
    let text = rest.split_off(..len)?;
    if is_huffman { huffman::decode(text).map(Cow::Owned) } else { Some(text.into()) }
}

/// Takes an integer that begins in the lowest `prefix_bits` of a byte. It may have four more bytes.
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

/// Appends the field with which a reply's block begins.
pub(super) fn put_status(out: &mut Vec<u8>, status: StatusCode) {
    /// The static table's `:status: 200`.
    const INDEX: u8 = 8;
    if status == StatusCode::OK {
        return out.push(0x80 | INDEX);
    }
    out.push(INDEX);
    put_string(out, status.as_str().as_bytes());
}

/// Appends a field that joins no table.
pub(super) fn put_header(out: &mut Vec<u8>, name: &HeaderName, value: &[u8]) {
    // The names that most replies have go by their index, which overflows a prefix of four bits.
    match *name {
        CONTENT_LENGTH => out.extend_from_slice(&[15, 28 - 15]),
        CONTENT_TYPE => out.extend_from_slice(&[15, 31 - 15]),
        DATE => out.extend_from_slice(&[15, 33 - 15]),
        _ => {
            out.push(0);
            put_string(out, name.as_ref());
        }
    }
    put_string(out, value);
}

fn put_string(out: &mut Vec<u8>, text: &[u8]) {
    out.push(text.len().min(0x7f) as u8);
    if let Some(mut rest) = text.len().checked_sub(0x7f) {
        while rest >= 0x80 {
            out.push(rest as u8 | 0x80);
            rest >>= 7;
        }
        out.push(rest as u8);
    }
    out.extend_from_slice(text);
}
