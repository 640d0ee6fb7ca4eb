//! The parameters that a task may leave out.

use serde::{Deserialize, Serialize};

use crate::{Draft, Meaning, Privacy, Reason, Time, codec::Writer};

/// The type of DAP-18's only task extension.
const TASK_INTERVAL: u16 = 1;

/// A task's optional parameters. One that is not set changes none of the task's bytes, in any file, hash or message.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskOptions {
    /// The noise that each operator adds to its share of a total. Without it, totals are exact.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub privacy: Option<Privacy>,
    /// DAP-18's `task_info`, if that is not the task's name.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub task_info: Option<Opaque>,
    /// DAP-18's `task_interval` extension.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub task_interval: Option<TaskInterval>,
    /// How the task's other parties depart from its draft.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub dialect: Option<Dialect>,
    /// What the totals stand for. Without it they are only numbered.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub meaning: Option<Box<Meaning>>,
    /// What takes the place of `dap-21` in the cryptography, for a draft that differs in nothing else. The RFC is to have `dap`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version_tag: Option<String>,
    /// How many valid reports the Leader puts in each batch, if it [selects](crate::selected) them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub batch_size: Option<u64>,
}

/// Bytes that mean nothing to splitsum. In text files they are unpadded base64url.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Opaque(#[serde(with = "crate::id::bytes_or_text")] pub Vec<u8>);

/// The timestamps that a task's reports may have. It is bound into every report, so it never moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskInterval {
    /// The first such timestamp, which is a bucket's edge.
    pub start: Time,
    /// The edge after the last.
    pub end: Time,
}

/// A draft as another implementation speaks it. Each has a row in the [table of drafts](crate::Rules).
///
/// Stored tasks number these by position, so new ones go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Dialect {
    /// DAP-18, as Janus 0.9's prereleases speak it.
    #[serde(rename = "janus-0.9")]
    Janus09,
}

impl TaskOptions {
    /// Whether none of them is set.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Why a report with this timestamp is rejected, if it is outside the `task_interval`.
    #[inline]
    pub fn excludes(&self, time: Time) -> Option<Reason> {
        let TaskInterval { start, end } = self.task_interval?;
        if time < start { Some(Reason::TaskNotStarted) } else { (time >= end).then_some(Reason::TaskExpired) }
    }

    pub(crate) fn check(&self, draft: Draft, precision_secs: u64) -> Result<(), &'static str> {
        let is_bound = self.task_info.is_some() || self.task_interval.is_some();
        let is_edge = |Time(secs)| secs % precision_secs == 0;
        if is_bound && !draft.rules().binds_configuration {
            Err("DAP-09 has no task_info and no task_interval")
        } else if self.task_info.as_ref().is_some_and(|info| info.0.len() > 255) {
            Err("task_info must be at most 255 bytes long")
        } else if self.task_interval.is_some_and(|it| it.start >= it.end) {
            Err("task_interval must end after it starts")
        } else if self.task_interval.is_some_and(|it| !is_edge(it.start) || !is_edge(it.end)) {
            Err("task_interval must start and end at multiples of time_precision")
        } else if self.dialect.is_some_and(|dialect| dialect.draft() != draft) {
            Err("dialect \"janus-0.9\" needs dap = 18")
        } else if self.version_tag.is_some() && draft != Draft::V21 {
            Err("version_tag needs dap = 21")
        } else if self.version_tag.as_deref().is_some_and(|tag| !is_late_version_tag(tag)) {
            Err("version_tag must be \"dap\", or that of a draft from 19 on, such as \"dap-20\"")
        } else {
            Ok(())
        }
    }

    /// The `extensions` of DAP-18's `TaskConfiguration`, without their length.
    pub(crate) fn encode_extensions(&self, precision_secs: u64) -> Vec<u8> {
        let mut out = Vec::new();
        if let Some(TaskInterval { start, end }) = self.task_interval {
            out.extend(TASK_INTERVAL.to_be_bytes());
            out.put_opaque16(
                [start.0, end.0 - start.0].map(|secs| (secs / precision_secs).to_be_bytes()).as_flattened(),
            );
        }
        out
    }

    /// Appends those that are set and have no place in `TaskConfiguration`, each after its name.
    pub(crate) fn encode_others(&self, out: &mut Vec<u8>) {
        let Self { privacy, dialect, meaning, version_tag, batch_size, task_info: _, task_interval: _ } =
            self;
        if let Some(Privacy { epsilon }) = privacy {
            out.extend(b"epsilon".iter().chain(&epsilon.millionths.get().to_be_bytes()));
        }
        if let Some(dialect) = dialect {
            out.extend(b"dialect".iter().chain(&[*dialect as u8]));
        }
        if let Some(tag) = version_tag {
            out.extend(b"version_tag");
            out.put_opaque16(tag.as_bytes());
        }
        if let Some(size) = batch_size {
            out.extend(b"batch_size".iter().chain(&size.to_be_bytes()));
        }
        if let Some(meaning) = meaning {
            out.extend(b"meaning");
            meaning.encode(out);
        }
    }
}

/// Whether `tag` names a version of DAP that has no row of its own in the table of drafts, or DAP-21 itself.
fn is_late_version_tag(tag: &str) -> bool {
    tag == "dap" || (19..100).any(|number| tag == format!("dap-{number}"))
}
