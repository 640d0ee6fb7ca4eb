//! A report, and the part of it that each aggregator gets.
//!
//! # Extensions
//! A report can carry extensions in two places: public ones in its [`Metadata`], where the draft has them, and private
//! ones inside each encrypted share. Only [taskprov's](crate::taskprov) is supported, and both drafts make an unknown extension an error. To add one:
//!
//! | Kind | The client writes it in | An aggregator reads it in |
//! |---|---|---|
//! | Public | [`Metadata::encode`] | `Metadata::read`, which sets [`Metadata::has_extensions`] |
//! | Private | [`encode_input_share`] | [`decode_input_share`] |
//!
//! The Leader refuses public extensions at upload (`admit`, in the `aggregator` crate), and both aggregators reject
//! either kind after decryption (`Verifier`, in `crypto`). At upload the Leader also expects its share to have the
//! length that [`input_share_len`] gives, and [`crate::Shape::report_bytes`] assumes empty lists. All of these must
//! allow for the new extension.

use crate::{
    Ciphertext, ReportId, Role, Task, Time,
    codec::{Malformed, Reader, Writer},
};

/// An encoded list of extensions, without its length.
const NO_EXTENSIONS: &[u8] = &[];

/// The part of a report that both aggregators can read, and that both ciphertexts authenticate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Metadata<'a> {
    /// The client's random name for the report, by which replays are found.
    pub id: ReportId,
    /// When the measurement was made. A DAP-18 time too large to count in seconds reads as the largest time.
    pub time: Time,
    /// Whether the list of public extensions has any. None is supported, so such a report is invalid.
    pub has_extensions: bool,
    /// The encoding, which is authenticated and forwarded just as the client wrote it.
    pub bytes: &'a [u8],
}

impl<'a> Metadata<'a> {
    /// Encodes metadata without extensions. DAP-09 keeps `time` exact, and DAP-18 rounds it down.
    pub fn encode(task: &Task, id: ReportId, time: Time, out: &mut Vec<u8>) {
        out.extend_from_slice(&id.0);
        out.put_u64(time.0 / task.wire_unit_secs());
        if task.draft.rules().has_public_extensions {
            out.put_opaque16(NO_EXTENSIONS);
        }
    }

    /// Decodes metadata that fills `bytes`.
    pub fn decode(task: &Task, bytes: &'a [u8]) -> Result<Self, Malformed> {
        Reader::whole(bytes, |reader| Self::read(task, reader))
    }

    #[inline(always)]
    fn read(task: &Task, reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let start = *reader;
        let id = ReportId(reader.array()?);
        let time = Time(reader.u64()?.saturating_mul(task.wire_unit_secs()));
        let has_extensions = task.draft.rules().has_public_extensions && !reader.opaque16()?.is_empty();
        Ok(Self { id, time, has_extensions, bytes: reader.since(start) })
    }
}

/// A report as a client uploads it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Report<'a> {
    /// The report's ID and time.
    pub metadata: Metadata<'a>,
    /// The two joint randomness parts of the proof. It is empty for types that have none.
    pub public_share: &'a [u8],
    /// The Leader's input share, encrypted to its key.
    pub leader_share: Ciphertext<'a>,
    /// The Helper's input share, which the Leader forwards and cannot read.
    pub helper_share: Ciphertext<'a>,
    /// The whole encoding.
    pub bytes: &'a [u8],
}

impl<'a> Report<'a> {
    /// Appends a report. `metadata` is already encoded, and `shares` are the Leader's and the Helper's.
    pub fn encode(metadata: &[u8], public_share: &[u8], shares: [Ciphertext<'_>; 2], out: &mut Vec<u8>) {
        out.extend_from_slice(metadata);
        out.put_opaque32(public_share);
        shares.iter().for_each(|share| share.encode(out));
    }

    /// Decodes reports that follow one another.
    pub fn decode_all(task: &Task, bytes: &'a [u8]) -> Result<Vec<Self>, Malformed> {
        Reader::list(bytes, |reader| Self::read(task, reader))
    }

    /// Decodes reports that follow one another and are probably not in the processor's cache, and hands each to `take`.
    pub fn decode_each(task: &Task, bytes: &'a [u8], mut take: impl FnMut(Self)) -> Result<(), Malformed> {
        let (mut reader, mut count) = (Reader(bytes), 0);
        while !reader.0.is_empty() {
            let report = Self::read(task, &mut reader)?;
            if count % REPORTS_AHEAD == 0 {
                load_lengths(reader.0, report.bytes.len());
            }
            count += 1;
            take(report);
        }
        Ok(())
    }

    /// Where the Leader's encapsulated key starts in [`Self::bytes`].
    pub fn leader_enc_offset(&self) -> usize {
        // Two lengths and the key's ID come before it too.
        self.metadata.bytes.len() + 4 + self.public_share.len() + 1 + 2
    }

    /// The report without the other aggregator's ciphertext.
    pub fn share(&self, role: Role) -> ReportShare<'a> {
        let ciphertext = match role {
            Role::Leader => self.leader_share,
            Role::Helper => self.helper_share,
        };
        ReportShare { metadata: self.metadata, public_share: self.public_share, ciphertext }
    }

    #[inline(always)]
    pub(crate) fn read(task: &Task, reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let start = *reader;
        let ReportShare { metadata, public_share, ciphertext } = ReportShare::read(task, reader)?;
        let leader_share = ciphertext.checked()?;
        let helper_share = Ciphertext::read(reader)?;
        Ok(Self { metadata, public_share, leader_share, helper_share, bytes: reader.since(start) })
    }
}

/// How many reports [`load_lengths`] looks ahead.
const REPORTS_AHEAD: usize = 16;

/// Loads the memory that holds the lengths of the next reports in `bytes`, if each is `report_bytes` long.
///
/// Each length says where the next one is, so a decoder waits for one cache miss after another. But a task's reports
/// nearly always have one size, and the lengths lie near their ends. In so short a loop, the misses overlap.
fn load_lengths(bytes: &[u8], report_bytes: usize) {
    const NEAR_BYTES: usize = 128;
    const LINE_BYTES: usize = 64;
    let mut all = 0;
    for report in bytes.chunks_exact(report_bytes).take(REPORTS_AHEAD) {
        let Some((start, end)) =
            report.first_chunk::<{ NEAR_BYTES + 1 }>().zip(report.last_chunk::<NEAR_BYTES>())
        else {
            return;
        };
        all ^= start[0] ^ start[LINE_BYTES] ^ start[NEAR_BYTES] ^ end[0] ^ end[LINE_BYTES];
    }
    std::hint::black_box(all);
}

/// What one aggregator needs of a report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReportShare<'a> {
    /// The report's ID and time.
    pub metadata: Metadata<'a>,
    /// The two joint randomness parts of the proof. It is empty for types that have none.
    pub public_share: &'a [u8],
    /// This aggregator's input share, encrypted to its key.
    pub ciphertext: Ciphertext<'a>,
}

impl<'a> ReportShare<'a> {
    /// Appends what follows [`Task::aad_prefix`] in an `InputShareAad`.
    pub fn encode_aad_suffix(metadata: &[u8], public_share: &[u8], out: &mut Vec<u8>) {
        out.extend_from_slice(metadata);
        out.put_opaque32(public_share);
    }

    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        Self::encode_aad_suffix(self.metadata.bytes, self.public_share, out);
        self.ciphertext.encode(out);
    }

    /// Checks only the framing. A Leader may pass a client's fields on unread, and they must not fail its whole job.
    #[inline(always)]
    pub(crate) fn read(task: &Task, reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        Ok(Self {
            metadata: Metadata::read(task, reader)?,
            public_share: reader.opaque32()?,
            ciphertext: Ciphertext::read_unchecked(reader)?,
        })
    }
}

/// Appends a `PlaintextInputShare` without extensions.
pub fn encode_input_share(payload: &[u8], out: &mut Vec<u8>) {
    out.put_opaque16(NO_EXTENSIONS);
    out.put_opaque32(payload);
}

/// How each `PlaintextInputShare` without extensions begins, if its payload has this length.
pub fn input_share_start(payload_len: usize) -> Vec<u8> {
    let mut start = Vec::new();
    start.put_opaque16(NO_EXTENSIONS);
    start.extend((payload_len as u32).to_be_bytes());
    start
}

/// The length of a `PlaintextInputShare` without extensions.
pub fn input_share_len(payload_len: usize) -> usize {
    2 + 4 + payload_len
}

/// The VDAF input share inside a `PlaintextInputShare`, which must have no extensions.
pub fn decode_input_share(plaintext: &[u8]) -> Result<&[u8], Malformed> {
    Reader::whole(plaintext, |reader| match reader.opaque16()? {
        [] => reader.opaque32(),
        _ => Err(Malformed("report extensions are not supported")),
    })
}
