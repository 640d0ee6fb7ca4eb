//! A report, and the part of it that each aggregator gets.

use crate::{
    Ciphertext, ReportId, Role, Task, Time,
    codec::{Malformed, Reader, Writer},
};

/// A report's public metadata.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Metadata<'a> {
    pub id: ReportId,
    /// A DAP-18 time too large to count in seconds reads as the largest time.
    pub time: Time,
    /// No report extension is supported, so a report with any is invalid.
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
            out.put_opaque16(&[]);
        }
    }

    pub fn decode(task: &Task, bytes: &'a [u8]) -> Result<Self, Malformed> {
        Reader::whole(bytes, |reader| Self::read(task, reader))
    }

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
    pub metadata: Metadata<'a>,
    pub public_share: &'a [u8],
    pub leader_share: Ciphertext<'a>,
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

    pub fn share(&self, role: Role) -> ReportShare<'a> {
        let ciphertext = match role {
            Role::Leader => self.leader_share,
            Role::Helper => self.helper_share,
        };
        ReportShare { metadata: self.metadata, public_share: self.public_share, ciphertext }
    }

    fn read(task: &Task, reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let start = *reader;
        let ReportShare { metadata, public_share, ciphertext: leader_share } =
            ReportShare::read(task, reader)?;
        let helper_share = Ciphertext::read(reader)?;
        Ok(Self { metadata, public_share, leader_share, helper_share, bytes: reader.since(start) })
    }
}

/// What one aggregator needs of a report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReportShare<'a> {
    pub metadata: Metadata<'a>,
    pub public_share: &'a [u8],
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

    pub(crate) fn read(task: &Task, reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        Ok(Self {
            metadata: Metadata::read(task, reader)?,
            public_share: reader.opaque32()?,
            ciphertext: Ciphertext::read(reader)?,
        })
    }
}

/// Appends a `PlaintextInputShare` without extensions.
pub fn encode_input_share(payload: &[u8], out: &mut Vec<u8>) {
    out.put_opaque16(&[]);
    out.put_opaque32(payload);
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
