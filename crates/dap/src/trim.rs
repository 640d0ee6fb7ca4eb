//! Shortens an aggregation job's request as it arrives, by emptying the fields that no valid report can have.
//!
//! A Leader may pass a client's fields on unread, however long they are. Such a report must cost the Helper no memory,
//! and must not fail the rest of its job. It keeps its ID and its time, so that it can be answered, and loses its
//! encrypted share, so that it is certain to be rejected. This follows the layout that [`crate::job`] decodes.

use crate::{BatchId, KeyKind, Role, Shape, Task};

/// The length of a report's ID and time.
const ID_AND_TIME_BYTES: usize = 16 + 8;
/// The longest encapsulated key of any kind that this Helper publishes.
const ENC_BYTES: usize = KeyKind::XWing.enc_bytes();

/// One piece of a request.
#[derive(Clone, Copy)]
enum Piece {
    /// So many bytes.
    Fixed(usize),
    /// A field that the Leader has made, after a length of so many bytes.
    Leaders(usize),
    /// The length of the list of reports.
    ListLength,
    /// A client's field, after a length of `width` bytes. It is emptied if it is longer than `most`.
    Clients { width: usize, most: usize },
    /// The encrypted share. It is emptied as a client's other fields are, and also if one of those has been.
    Payload { most: usize },
}

/// Trims one request. The outcome does not depend on how the request is cut into parts. A request that is malformed
/// stays so.
pub struct Trimmer {
    /// The pieces before the first report, and then those of a report.
    pieces: Vec<Piece>,
    /// Where a report's pieces begin.
    first_of_report: usize,
    /// The piece that follows the bytes which are still to be kept or dropped.
    next: usize,
    to_keep: usize,
    to_drop: usize,
    /// How much of the buffer has been trimmed. What follows is the start of a length.
    done: usize,
    /// Where the list's length is in the buffer, if the draft has one.
    list_length_at: Option<usize>,
    /// A field of the current report has been emptied.
    is_spoiled: bool,
}

impl Trimmer {
    /// A trimmer for a job of `task`, whose reports should have this `shape`.
    pub fn new(task: &Task, shape: &Shape) -> Self {
        let rules = task.rules();
        let batch_id_bytes = if task.is_leader_selected() { size_of::<BatchId>() } else { 0 };
        let extensions = if task.is_from_taskprov() { crate::taskprov::TASKBIND.len() } else { 0 };
        let head = [
            rules.has_verify_key_id.then_some(Piece::Fixed(1)),
            Some(Piece::Leaders(4)), // The aggregation parameter.
            rules.has_partial_batch_selector.then_some(Piece::Fixed(1 + batch_id_bytes)),
            rules.has_job_extensions.then_some(Piece::Leaders(2)),
            rules.has_list_lengths.then_some(Piece::ListLength),
        ];
        let report = [
            Some(Piece::Fixed(ID_AND_TIME_BYTES)),
            rules.has_public_extensions.then_some(Piece::Clients { width: 2, most: extensions }),
            Some(Piece::Clients { width: 4, most: shape.public_share_bytes() }),
            Some(Piece::Fixed(1)), // The ID of the Helper's key.
            Some(Piece::Clients { width: 2, most: ENC_BYTES }),
            Some(Piece::Payload { most: shape.payload_bytes(Role::Helper) + extensions }),
            Some(Piece::Leaders(4)), // The ping-pong message.
        ];
        Self {
            first_of_report: head.iter().flatten().count(),
            pieces: head.into_iter().chain(report).flatten().collect(),
            next: 0,
            to_keep: 0,
            to_drop: 0,
            done: 0,
            list_length_at: None,
            is_spoiled: false,
        }
    }

    /// Trims, in place, what has been appended to `request` since the last call.
    pub fn trim(&mut self, request: &mut Vec<u8>) {
        let mut at = self.done;
        loop {
            let kept = take(&mut self.to_keep, request.len() - at);
            request.copy_within(at..at + kept, self.done);
            (at, self.done) = (at + kept, self.done + kept);
            at += take(&mut self.to_drop, request.len() - at);
            if at == request.len() || !self.begin_piece(request, at) {
                request.drain(self.done..at);
                return;
            }
        }
    }

    /// Decides the fate of the piece at `at`. It is false if that piece's length has not all arrived.
    fn begin_piece(&mut self, request: &mut [u8], at: usize) -> bool {
        let piece = self.pieces[self.next];
        let (width, most) = match piece {
            Piece::Fixed(_) => (0, usize::MAX),
            Piece::ListLength => (4, usize::MAX),
            Piece::Leaders(width) => (width, usize::MAX),
            Piece::Clients { width, most } => (width, most),
            Piece::Payload { most } => (4, if self.is_spoiled { 0 } else { most }),
        };
        let Some(length) = request.get_mut(at..at + width) else { return false };
        let len = length.iter().fold(0, |len, &byte| len << 8 | usize::from(byte));
        self.to_keep = match piece {
            Piece::Fixed(len) => len,
            Piece::ListLength => {
                self.list_length_at = Some(self.done);
                width
            }
            _ if len <= most => width + len,
            _ => {
                length.fill(0);
                (self.to_drop, self.is_spoiled) = (len, true);
                self.shorten_list(request, len);
                width
            }
        };
        self.next += 1;
        if self.next == self.pieces.len() {
            (self.next, self.is_spoiled) = (self.first_of_report, false);
        }
        true
    }

    /// Takes `dropped` off the list's length, which therefore stays exactly as right or wrong as it was.
    fn shorten_list(&self, request: &mut [u8], dropped: usize) {
        if let Some(length) = self.list_length_at.and_then(|at| request[at..].first_chunk_mut()) {
            *length = u32::from_be_bytes(*length).wrapping_sub(dropped as u32).to_be_bytes();
        }
    }
}

/// Takes up to `most` from `left`.
fn take(left: &mut usize, most: usize) -> usize {
    let taken = most.min(*left);
    *left -= taken;
    taken
}
