//! Finds a body's bytes, and its end, in what follows an HTTP/1 head (RFC 9112, sections 6 and 7).

use httparse::Status;

use super::head::{MAX_HEAD_BYTES, MAX_HEADERS};

/// The longest line that gives a chunk's size, with its extensions.
const MAX_SIZE_LINE_BYTES: usize = 1 << 10;

/// What comes next in a body.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Framing {
    /// The rest of a body whose length was declared.
    Rest(u64),
    ChunkSize,
    /// The rest of a chunk.
    Chunk(u64),
    /// The line break after a chunk.
    ChunkEnd,
    Trailers,
    Ended,
}

/// The body's framing is invalid, so the start of the next request cannot be found.
pub(super) struct Malformed;

impl Framing {
    pub(super) fn new(declared: Option<u64>) -> Self {
        declared.map_or(Self::ChunkSize, Self::Rest)
    }

    /// Takes one step, and returns the body's bytes that it has passed. It is `None` if more `input` is needed.
    pub(super) fn step<'a>(&mut self, input: &mut &'a [u8]) -> Result<Option<&'a [u8]>, Malformed> {
        let (len, next) = match *self {
            Self::Rest(0) => (0, Self::Ended),
            _ if input.is_empty() => return Ok(None),
            Self::Ended => return Ok(None),
            Self::Rest(left) | Self::Chunk(left) => {
                let data;
                (data, *input) = input.split_at(left.min(input.len() as u64) as usize);
                *self = match (*self, left - data.len() as u64) {
                    (Self::Rest(_), 0) => Self::Ended,
                    (Self::Rest(_), left) => Self::Rest(left),
                    (_, 0) => Self::ChunkEnd,
                    (_, left) => Self::Chunk(left),
                };
                return Ok(Some(data));
            }
            Self::ChunkSize => {
                match httparse::parse_chunk_size(&input[..input.len().min(MAX_SIZE_LINE_BYTES)]) {
                    // A proxy may take a bare line feed in an extension for the end of the line.
                    Ok(Status::Complete((len, size)))
                        if input[0].is_ascii_hexdigit() && !input[..len - 1].contains(&b'\n') =>
                    {
                        (len, if size == 0 { Self::Trailers } else { Self::Chunk(size) })
                    }
                    Ok(Status::Partial) if input.len() < MAX_SIZE_LINE_BYTES => return Ok(None),
                    _ => return Err(Malformed),
                }
            }
            Self::ChunkEnd => match input {
                [b'\r'] => return Ok(None),
                [b'\r', b'\n', ..] => (2, Self::ChunkSize),
                _ => return Err(Malformed),
            },
            Self::Trailers => {
                let start = &input[..input.len().min(MAX_HEAD_BYTES)];
                match httparse::parse_headers(start, &mut [httparse::EMPTY_HEADER; MAX_HEADERS]) {
                    Ok(Status::Complete((len, _))) => (len, Self::Ended),
                    Ok(Status::Partial) if input.len() < MAX_HEAD_BYTES => return Ok(None),
                    _ => return Err(Malformed),
                }
            }
        };
        (*self, *input) = (next, &input[len..]);
        Ok(Some(&[]))
    }
}
