//! Taskprov as Janus 0.9's Helper takes it: a request names its task's parameters in a header, and the task's ID and verify
//! key follow from those.

use aws_lc_rs::{
    digest::{SHA256, digest},
    hkdf,
};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};

use crate::{
    Dialect, Malformed, Metadata, Opaque, Secret, Task, TaskId, TaskInterval, TaskOptions, Time, Vdaf,
    codec::Reader,
};

/// The header that holds a `TaskConfiguration`, in unpadded base64url.
pub const HEADER: &str = "dap-taskprov";
/// The length of the secret that the two operators share.
pub const SECRET_BYTES: usize = 32;
/// A list of report extensions that has only taskbind, which is empty.
pub(crate) const TASKBIND: &[u8] = &[0xff, 0, 0, 0];

/// The task that a header describes. It is named by the start of its ID.
pub fn task_in(header: &[u8]) -> Result<Task, Malformed> {
    let bytes =
        BASE64_URL_SAFE_NO_PAD.decode(header).map_err(|_| Malformed("it is not unpadded base64url"))?;
    let task = Reader::whole(&bytes, |reader| read_task(id_of(&bytes), reader))?;
    task.check().map_err(Malformed)?;
    // Whatever was skipped must be just what this crate writes.
    task.is_from_taskprov()
        .then_some(task)
        .ok_or(Malformed("its batch mode or an extension is not supported"))
}

/// The verify key of a task, from the operators' `verify_key_init`.
pub fn verify_key(secret: &Secret, task: TaskId) -> Secret {
    let salt = hkdf::Salt::new(hkdf::HKDF_SHA256, digest(&SHA256, b"dap-taskprov").as_ref());
    let (mut key, info) = (vec![0; SECRET_BYTES], [&task.0[..]]);
    let filled =
        salt.extract(secret.expose()).expand(&info, hkdf::HKDF_SHA256).and_then(|it| it.fill(&mut key));
    filled.expect("every type of DAP-18 has a key as long as the hash");
    Secret::new(key)
}

/// The VDAF input share of a report whose only extension, if it has any, is taskbind.
///
/// Janus demands that extension. It adds nothing under DAP-18, which binds the parameters into every report.
pub fn decode_input_share<'a>(metadata: &Metadata<'_>, plaintext: &'a [u8]) -> Result<&'a [u8], Malformed> {
    let mut fields = Reader(metadata.bytes);
    let (_id, _time, public) = (fields.array::<16>()?, fields.u64()?, fields.opaque16()?);
    Reader::whole(plaintext, |reader| match (public, reader.opaque16()?) {
        ([] | TASKBIND, []) | ([], TASKBIND) => reader.opaque32(),
        _ => Err(Malformed("the report has an extension that is not supported")),
    })
}

impl Task {
    /// Whether its ID is the one that taskprov gives its parameters.
    pub fn is_from_taskprov(&self) -> bool {
        self.options.dialect == Some(Dialect::Janus09)
            && self.id == id_of(&self.aad_prefix()[self.id.0.len()..])
    }
}

fn id_of(configuration: &[u8]) -> TaskId {
    let input = [digest(&SHA256, b"dap-taskprov task id").as_ref(), configuration].concat();
    TaskId(digest(&SHA256, &input).as_ref().try_into().expect("an ID is as long as the hash"))
}

fn read_task(id: TaskId, reader: &mut Reader<'_>) -> Result<Task, Malformed> {
    let text = |bytes: &[u8]| String::from_utf8(bytes.into()).map_err(|_| Malformed("a URL is not text"));
    let info_len = reader.u8()?;
    let task_info = Some(Opaque(reader.take(info_len.into())?.into()));
    let (leader_url, helper_url) = (text(reader.opaque16()?)?, text(reader.opaque16()?)?);
    let (time_precision_secs, min_batch_size) = (reader.u64()?, reader.u64()?);
    let _batch_mode = (reader.u8()?, reader.opaque16()?);
    let algorithm = read_u32(reader)?;
    let vdaf = Reader::whole(reader.opaque16()?, |reader| read_vdaf(algorithm, reader))?;
    let mut extensions = Reader(reader.opaque16()?);
    let mut task_interval = None;
    if !extensions.0.is_empty() {
        let (_type, mut interval) = (extensions.u16()?, Reader(extensions.opaque16()?));
        let [start, length] =
            [interval.u64()?, interval.u64()?].map(|it| it.saturating_mul(time_precision_secs));
        task_interval = Some(TaskInterval { start: Time(start), end: Time(start.saturating_add(length)) });
    }
    let dialect = Dialect::Janus09;
    Ok(Task {
        id,
        name: format!("taskprov-{:.16}", id.to_string()),
        draft: dialect.draft(),
        vdaf,
        leader_url,
        helper_url,
        time_precision_secs,
        min_batch_size,
        options: TaskOptions { task_info, task_interval, dialect: Some(dialect), ..Default::default() },
    })
}

fn read_u32(reader: &mut Reader<'_>) -> Result<u32, Malformed> {
    reader.array().map(u32::from_be_bytes)
}

/// Fields are read in the order in which they are written here.
fn read_vdaf(algorithm: u32, from: &mut Reader<'_>) -> Result<Vdaf, Malformed> {
    Ok(match algorithm {
        1 => Vdaf::Count,
        2 => Vdaf::Sum { max: from.u64()? },
        3 => Vdaf::SumVec { length: read_u32(from)?, max: from.u64()?, chunk_length: read_u32(from)? },
        4 => Vdaf::Histogram { length: read_u32(from)?, chunk_length: read_u32(from)? },
        5 => {
            Vdaf::Multihot { length: read_u32(from)?, chunk_length: read_u32(from)?, max_weight: from.u64()? }
        }
        7 => Vdaf::L1BoundSum { length: read_u32(from)?, max: from.u64()?, chunk_length: read_u32(from)? },
        0xffff_1003 => Vdaf::MultiproofSumVec {
            length: read_u32(from)?,
            max: from.u64()?,
            chunk_length: read_u32(from)?,
            proofs: from.u8()?,
        },
        _ => return Err(Malformed("its VDAF is not supported")),
    })
}
