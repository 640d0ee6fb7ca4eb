//! A task's public parameters, and the strings that bind cryptography to them.

use serde::{Deserialize, Serialize};

use crate::{Bucket, Dialect, Draft, Rules, TaskId, TaskOptions, Time, Vdaf, VdafVersion, codec::Writer};

/// The batch modes, which DAP-09 calls query types.
pub(crate) const TIME_INTERVAL: u8 = 1;
pub(crate) const LEADER_SELECTED: u8 = 2;

/// The collector's value on the wire, beside those of [`Role`].
const COLLECTOR: u8 = 0;
/// The client's value on the wire.
const CLIENT: u8 = 1;

/// One of the two aggregators. The values are those on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Takes uploads and collection requests, and drives aggregation.
    Leader = 2,
    /// Verifies and adds up its shares when the Leader asks.
    Helper = 3,
}

impl std::fmt::Display for Role {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Leader => "leader",
            Self::Helper => "helper",
        })
    }
}

/// One thing that is measured: what clients, both aggregators and the collector agree on. It holds no secret, and never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Task {
    /// The task's name in URLs and in the associated data of every ciphertext.
    pub id: TaskId,
    /// A name for people, which by default is also DAP-18's `task_info`.
    pub name: String,
    /// The draft of DAP that all parties speak for this task.
    pub draft: Draft,
    /// The type of its measurements.
    pub vdaf: Vdaf,
    /// The base of the Leader's resources, with the draft's path. DAP-18 binds these very bytes.
    pub leader_url: String,
    /// The base of the Helper's resources, likewise.
    pub helper_url: String,
    /// The length of a bucket. A batch is made of whole buckets.
    pub time_precision_secs: u64,
    /// The fewest reports whose total an aggregator will release.
    pub min_batch_size: u64,
    /// The parameters that most tasks leave out.
    #[serde(flatten)]
    pub options: TaskOptions,
}

impl Task {
    /// The longest name, which DAP-18's `task_info` has room for.
    pub const MAX_NAME_BYTES: usize = 255;

    /// Checks what the other methods rely on, for a task that comes from outside.
    pub fn check(&self) -> Result<(), &'static str> {
        let url_fits = |url: &str| url.is_ascii() && (1..=2048).contains(&url.len());
        if !(1..=Self::MAX_NAME_BYTES).contains(&self.name.len()) {
            Err("name must be 1 to 255 bytes long")
        } else if !url_fits(&self.leader_url) || !url_fits(&self.helper_url) {
            Err("each URL must be 1 to 2,048 ASCII characters long")
        } else if !(1..=366 * 86_400).contains(&self.time_precision_secs) {
            Err("time_precision must be between one second and one year")
        } else if self.min_batch_size == 0 {
            Err("min_batch_size must be at least 1")
        } else if self.options.batch_size.is_some_and(|size| size < self.min_batch_size) {
            Err("batch_size must be at least min_batch_size")
        } else if self.options.meaning.as_ref().is_some_and(|it| it.check(self.draft, &self.vdaf).is_err()) {
            Err("the task's meaning is not valid, or does not fit its vdaf: ask for the task's original file")
        } else if self.is_ping_with_too_much_noise() {
            Err(
                "a metric's noise could overflow its 64 bits: raise epsilon or that metric's noise_weight, or lower its max",
            )
        } else {
            self.options.check(self.draft, self.time_precision_secs)
        }
    }

    /// Refuses a name with control characters, including those that change the direction of text.
    pub fn check_name(name: &str) -> Result<(), &'static str> {
        let reorders = |c| matches!(c, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        match name.contains(|c: char| c.is_control() || reorders(c)) {
            true => Err("name: it must have no control characters"),
            false => Ok(()),
        }
    }

    /// One of the task's URLs, without the draft's path and the last slash.
    pub fn cluster_of<'a>(&self, url: &'a str) -> &'a str {
        let url = url.strip_suffix('/').unwrap_or(url);
        let base = url.strip_suffix(self.draft.path().trim_end_matches('/'));
        base.and_then(|base| base.strip_suffix('/')).unwrap_or(url)
    }

    /// Whether both name the same Leader.
    pub fn has_same_leader(&self, other: &Self) -> bool {
        self.cluster_of(&self.leader_url) == other.cluster_of(&other.leader_url)
    }

    /// The rules that this task's messages follow.
    #[inline]
    pub fn rules(&self) -> &'static Rules {
        self.options.dialect.map_or(self.draft.rules(), Dialect::rules)
    }

    /// Whether its batches are [selected](crate::selected) by the Leader. Otherwise they are intervals of time.
    #[inline]
    pub fn is_leader_selected(&self) -> bool {
        self.options.batch_size.is_some()
    }

    pub(crate) fn batch_mode(&self) -> u8 {
        if self.is_leader_selected() { LEADER_SELECTED } else { TIME_INTERVAL }
    }

    /// The bucket that `time` falls in.
    pub fn bucket_of(&self, time: Time) -> Bucket {
        Bucket(time.0 / self.time_precision_secs)
    }

    /// The first second of `bucket`.
    pub fn start_of(&self, bucket: Bucket) -> Time {
        Time(bucket.0.saturating_mul(self.time_precision_secs))
    }

    /// The seconds in one unit of a time on the wire.
    pub(crate) fn wire_unit_secs(&self) -> u64 {
        if self.draft.rules().counts_time_in_buckets { self.time_precision_secs } else { 1 }
    }

    /// The string that sets this task's cryptography apart from that of other drafts.
    pub fn version_tag(&self) -> &[u8] {
        self.options.version_tag.as_ref().map_or(self.draft.rules().version_tag, String::as_bytes)
    }

    /// The HPKE `info` of an input share for `receiver`.
    pub fn input_share_info(&self, receiver: Role) -> Vec<u8> {
        [self.version_tag(), b" input share", &[CLIENT, receiver as u8]].concat()
    }

    /// The HPKE `info` of an aggregate share from `sender`.
    pub fn aggregate_share_info(&self, sender: Role) -> Vec<u8> {
        [self.version_tag(), b" aggregate share", &[sender as u8, COLLECTOR]].concat()
    }

    /// The application context of every VDAF call. VDAF-08 has none.
    pub fn vdaf_context(&self) -> Vec<u8> {
        match self.draft.rules().vdaf {
            VdafVersion::V08 => Vec::new(),
            VdafVersion::V18 => [self.version_tag(), &self.id.0].concat(),
        }
    }

    /// The path and query of the request for an aggregator's HPKE keys, below that aggregator's URL.
    pub fn hpke_config_resource(&self) -> String {
        if self.draft.rules().key_request_names_task {
            format!("hpke_config?task_id={}", self.id)
        } else {
            "hpke_config".into()
        }
    }

    /// How all of this task's HPKE associated data begins: its ID and, under DAP-18, its configuration.
    pub fn aad_prefix(&self) -> Vec<u8> {
        let mut out = self.id.0.to_vec();
        if self.draft.rules().binds_configuration {
            self.encode_configuration(&mut out);
        }
        out
    }

    /// Appends DAP-18's `TaskConfiguration`.
    pub(crate) fn encode_configuration(&self, out: &mut Vec<u8>) {
        let info = self.options.task_info.as_ref().map_or(self.name.as_bytes(), |info| &info.0);
        out.push(u8::try_from(info.len()).expect("a checked task has a short task_info"));
        out.extend_from_slice(info);
        out.put_opaque16(self.leader_url.as_bytes());
        out.put_opaque16(self.helper_url.as_bytes());
        out.put_u64(self.time_precision_secs);
        out.put_u64(self.min_batch_size);
        out.push(self.batch_mode());
        out.put_opaque16(&[]);
        out.extend_from_slice(&self.vdaf.algorithm_id(VdafVersion::V18).to_be_bytes());
        out.put_opaque16(&self.vdaf.encode());
        out.put_opaque16(&self.options.encode_extensions(self.time_precision_secs));
    }
}
