//! The memory of an HTTP/2 connection's tables, ours and `h2`'s. They never shrink, so each is charged its high-water mark,
//! and only the connection's end frees them.

use std::time::{Duration, Instant};

use super::inlet::Slice;

/// The memory of a stream's places in the tables of streams and of frames to send.
const STREAM_BYTES: usize = 1152;
/// The memory of a place in the table of frames that have been read and not taken.
const FRAME_BYTES: usize = 256;
/// Tables up to this size are part of any connection's cost.
const MODEST_BYTES: usize = 64 << 10;
/// A client earns larger ones for this long by sending bodies of one part in [`EARNING_SHARE`] of their size. For the
/// largest table of streams that takes about 15 KB a second.
const EARNED_FOR: Duration = Duration::from_secs(5);
const EARNING_SHARE: usize = 16;

pub(super) struct Tables {
    /// The most streams that there have been at once, frames in one slice, and bytes in one request's headers.
    streams: usize,
    frames: usize,
    head_bytes: usize,
    earned_until: Instant,
}

impl Tables {
    pub(super) fn new(now: Instant) -> Self {
        Self { streams: 0, frames: 0, head_bytes: 0, earned_until: now }
    }

    /// Notes a `slice` that is given to `h2` while it has this many `streams`.
    pub(super) fn note(&mut self, slice: &Slice, streams: usize, now: Instant) {
        self.streams = self.streams.max(streams + slice.heads);
        self.frames = self.frames.max(slice.frames);
        self.head_bytes = self.head_bytes.max(slice.longest_head_bytes);
        let part = (slice.data_bytes * EARNING_SHARE) as f64 / self.bytes().max(MODEST_BYTES) as f64;
        self.earned_until = (self.earned_until.max(now) + EARNED_FOR.mul_f64(part)).min(now + EARNED_FOR);
    }

    /// How many streams they have room for.
    pub(super) fn room(&self) -> usize {
        self.streams.next_power_of_two()
    }

    pub(super) fn bytes(&self) -> usize {
        // Huffman's code is decoded into a buffer of twice its length, which may itself have doubled.
        self.room() * STREAM_BYTES + self.frames.next_power_of_two() * FRAME_BYTES + 4 * self.head_bytes
    }

    /// Whether they are large, and the client has lately sent too little to need them.
    pub(super) fn are_bloated(&self, now: Instant) -> bool {
        now >= self.earned_until && self.bytes() > MODEST_BYTES
    }
}
