//! Task files: the TOML in which a person describes tasks.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use dap::{
    Dialect, Draft, Layout, Meaning, Opaque, Privacy, PublicBy, Secret, SliceName, Task, TaskId,
    TaskInterval, TaskOptions, Time, Vdaf,
};
use serde::{Deserialize, Deserializer, Serialize, de::Error};
use state::control::{Slices, Software, TaskSettings};

use super::{
    metric_tables::{self, MetricTable, with_meaning},
    task_name,
};
use crate::files;

/// The largest task file. It has room for some hundreds of thousands of tasks.
const MAX_FILE_MB: u64 = 64;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TaskFile {
    #[serde(default, alias = "tasks")]
    task: Vec<TaskSpec>,
}

with_meaning! {
    /// One `[[task]]` of a task file or, if that has `public_by`, one of its slices.
    #[derive(Clone, Debug, Deserialize)]
    #[serde(deny_unknown_fields, expecting = "a [[task]] table")]
    pub struct TaskSpec {
        /// What commands and files call the task. No two tasks of a partner may have names that look alike.
        /// Once the file is read, it is the whole [`SliceName`].
        pub name: String,
        /// Which layout of the task this is. Each has tasks of its own.
        #[serde(default = "first_version", deserialize_with = "read_version")]
        pub(super) version: u32,
        /// The dimensions that it is sliced by.
        #[serde(default, deserialize_with = "read_public_by")]
        pub(super) public_by: Arc<PublicBy>,
        /// The parts of the name, if `version` or `public_by` has added to it.
        #[serde(skip)]
        parts: Option<SliceName>,
        /// Whether an earlier slice has the same public file.
        #[serde(skip)]
        is_later_slice: bool,
        /// The draft of DAP that its clients speak.
        #[serde(deserialize_with = "read_draft")]
        pub dap: Draft,
        /// What is measured, and how it is added up. The keys of a [`Meaning`], which follow, imply it.
        vdaf: Option<VdafSpec>,
    } meaning {
        /// With any of these the task is a ping.
        #[serde(default, alias = "metrics")]
        metric: Vec<MetricTable>,
        /// The length of a time bucket. Reports' times are rounded to it.
        #[serde(deserialize_with = "files::duration::deserialize_bucket")]
        pub time_precision: Duration,
        /// The fewest reports whose total may be collected.
        pub min_batch_size: u64,
        /// How old a report may be when it is uploaded. See [`Self::max_report_age_secs`].
        #[serde(default, deserialize_with = "read_some_duration")]
        max_report_age: Option<Duration>,
        /// How long after its end a bucket expires, if it has not been collected.
        #[serde(with = "files::duration", default = "secs::<{ TaskSettings::DEFAULT_EXPIRE_AFTER_SECS }>")]
        pub expire_after: Duration,
        /// Whether a batch may be collected before its interval has ended, and with no hold for a rush of late reports.
        /// That gives a total at once. It is off by default, since the rest of the batch's reports are then refused.
        /// Turn it on for demonstrations and tests, which cannot wait for an hour to end (`journal/decisions/holding-a-seal.md`).
        #[serde(default)]
        pub collect_early: bool,
        /// How long after `task apply` has first seen this the task ends.
        #[serde(default, deserialize_with = "read_some_duration")]
        pub ends_after: Option<Duration>,
        /// How long after its release each result is deleted.
        #[serde(default, deserialize_with = "read_some_duration")]
        pub keep_results: Option<Duration>,
        privacy: Option<Privacy>,
        task_info: Option<Opaque>,
        task_interval: Option<IntervalTable>,
        dialect: Option<Dialect>,
        version_tag: Option<String>,
        /// How many valid reports make a batch, if that is no interval of time.
        pub batch_size: Option<u64>,
        /// The parameters that were agreed by hand, if the other operator runs another implementation.
        pub(super) agreed: Option<Agreed>,
    }
}

/// A [`TaskInterval`] as task files write it.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a table with a start and an end")]
struct IntervalTable {
    #[serde(deserialize_with = "read_time")]
    start: Time,
    #[serde(deserialize_with = "read_time")]
    end: Time,
}

/// The `[task.agreed]` table. Byte strings are in unpadded base64url.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Agreed {
    pub id: TaskId,
    pub leader_url: String,
    pub helper_url: String,
    pub verify_key: Secret,
    /// An encoded `HpkeConfig`.
    pub collector_hpke_config: Secret,
    pub aggregator_token: Token,
    pub collector_token: Option<Token>,
    pub helper_ca: Option<PathBuf>,
    #[serde(default, deserialize_with = "read_time")]
    pub starts_at: Option<Time>,
    #[serde(default, deserialize_with = "read_software")]
    pub partner_software: Software,
}

/// A bearer token, written as its own text.
#[derive(Clone, Debug, Deserialize)]
#[serde(transparent)]
pub(super) struct Token(#[serde(with = "files::token")] pub Secret);

fn secs<const SECS: u64>() -> Duration {
    Duration::from_secs(SECS)
}

fn read_some_duration<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Duration>, D::Error> {
    files::duration::deserialize(from).map(Some)
}

fn first_version() -> u32 {
    1
}

/// Reads a version, taking `2`, `"2"` and `"v2"` alike.
fn read_version<'de, D: Deserializer<'de>>(from: D) -> Result<u32, D::Error> {
    let number = match toml::Value::deserialize(from)? {
        toml::Value::Integer(number) => u32::try_from(number).ok(),
        toml::Value::String(text) => text.trim().trim_start_matches(['v', 'V']).parse().ok(),
        _ => None,
    };
    number.filter(|&number| number > 0).ok_or_else(|| D::Error::custom("it must be a whole number from 1 up"))
}

fn read_public_by<'de, D: Deserializer<'de>>(from: D) -> Result<Arc<PublicBy>, D::Error> {
    let tidy = |text: &String| task_name::composed(text.trim());
    let mut tidied = BTreeMap::new();
    let shape = |_| {
        D::Error::custom(
            "it must be a table such as { country = [\"DE\", \"other\"] }, with each label in quotes",
        )
    };
    for (name, labels) in toml::Value::deserialize(from)?.try_into::<PublicBy>().map_err(shape)?.0 {
        if tidied.insert(tidy(&name), labels.iter().map(tidy).collect()).is_some() {
            return Err(D::Error::custom(format!("{:?} is there twice", tidy(&name))));
        }
    }
    Ok(PublicBy(tidied).into())
}

/// Reads a draft's number, taking `18`, `"09"` and `"DAP-18"` alike.
fn read_draft<'de, D: Deserializer<'de>>(from: D) -> Result<Draft, D::Error> {
    let number = match toml::Value::deserialize(from)? {
        toml::Value::Integer(number) => u8::try_from(number).ok(),
        toml::Value::String(text) => text.trim().to_lowercase().trim_start_matches("dap-").parse().ok(),
        _ => None,
    };
    Draft::try_from(number.unwrap_or(0)).map_err(D::Error::custom)
}

/// Reads what an operator runs, in either case.
fn read_software<'de, D: Deserializer<'de>>(from: D) -> Result<Software, D::Error> {
    String::deserialize(from)?.parse().map_err(D::Error::custom)
}

/// Reads a time with its offset from UTC, whether it is a string or one of TOML's own.
fn read_time<'de, D: Deserializer<'de>, T: From<Time>>(from: D) -> Result<T, D::Error> {
    let text = match toml::Value::deserialize(from)? {
        toml::Value::String(text) => text,
        other => other.to_string(),
    };
    let time: jiff::Timestamp = text.trim().parse().map_err(|_| {
        D::Error::custom(format!("{text} is not a time with its offset, such as \"2027-01-05T14:00:00Z\""))
    })?;
    let secs = time.as_second().try_into().map_err(|_| D::Error::custom("it is before 1970"))?;
    Ok(Time(secs).into())
}

impl TaskSpec {
    /// Reads and checks every task of a task file.
    pub fn read(path: &Path) -> Result<Vec<Self>> {
        Self::parse(&files::read_text_up_to(path, MAX_FILE_MB)?, &path.display().to_string())
    }

    /// Reads and checks the text of a task file. Messages name `origin`.
    pub fn parse(text: &str, origin: &str) -> Result<Vec<Self>> {
        let TaskFile { task: mut specs } = files::parse_toml(text, origin)?;
        ensure!(!specs.is_empty(), "{origin}: the file has no [[task]]");
        for spec in &mut specs {
            // DAP-18 binds a name's very bytes, so one that was agreed elsewhere keeps them.
            let name = spec.name.trim();
            spec.name = if spec.agreed.is_some() { name.into() } else { task_name::composed(name) };
            if spec.version > 1 || !spec.public_by.0.is_empty() {
                let (name, version) = (spec.name.clone(), spec.version);
                *spec = spec.clone().named(SliceName { name, version, labels: BTreeMap::new() });
            }
        }
        let mut stems = HashMap::new();
        for spec in &specs {
            let alike = stems.insert(spec.file_stem().to_ascii_lowercase(), spec);
            spec.check(alike).with_context(|| format!("{origin}: task {:?}", spec.name))?;
        }
        let specs = Vec::from_iter(specs.into_iter().flat_map(Self::into_slices));
        let mut names = HashSet::new();
        for Self { name, .. } in &specs {
            ensure!(names.insert(name), "{origin}: two tasks are named {name:?}");
            ensure!(
                name.len() <= Task::MAX_NAME_BYTES,
                "{origin}: public_by: the slice {name:?} has a name of over {} bytes: shorten the task's name or its labels",
                Task::MAX_NAME_BYTES
            );
        }
        Ok(specs)
    }

    fn named(self, parts: SliceName) -> Self {
        Self { name: parts.to_string(), parts: Some(parts), ..self }
    }

    /// One task for each combination of labels. Without `public_by`, that is this one.
    fn into_slices(self) -> Vec<Self> {
        let Some(parts) = &self.parts else { return vec![self] };
        let slice = |(place, labels)| {
            Self { is_later_slice: place > 0, ..self.clone() }.named(SliceName { labels, ..parts.clone() })
        };
        self.public_by.combinations().into_iter().enumerate().map(slice).collect()
    }

    /// Its name, version and labels, if it is a slice.
    pub fn slice(&self) -> Option<&SliceName> {
        self.parts.as_ref().filter(|parts| parts.is_slice())
    }

    /// Whether it is the first of the tasks that share its public file, as one without slices always is.
    pub fn is_first_of_its_file(&self) -> bool {
        !self.is_later_slice
    }

    fn check_slices(&self) -> Result<()> {
        let key = if self.public_by.0.is_empty() { "version" } else { "public_by" };
        ensure!(
            self.agreed.is_none() || self.public_by.0.is_empty(),
            "public_by: it cannot go with [task.agreed], which is about a single task"
        );
        ensure!(
            self.task_info.is_none(),
            "{key}: it cannot go with task_info, which would keep it out of the task's ID"
        );
        ensure!(self.parts.as_ref().is_none_or(|parts| !parts.name.is_empty()), "name: it is empty");
        ensure!(
            self.public_by.0.len() <= Task::MAX_NAME_BYTES / "a=b,".len(),
            "public_by: so many dimensions would give each slice a name of over {} bytes",
            Task::MAX_NAME_BYTES
        );
        self.public_by.check()?;
        for (name, labels) in &self.public_by.0 {
            ensure!(!self.by.contains_key(name), "public_by: {name} is in `by` too: keep it in one of them");
            let mut seen = task_name::Names::default();
            for label in labels {
                ensure!(seen.add(label).is_ok(), "public_by: {name} has two labels that look like {label:?}");
                ensure!(Task::check_name(label).is_ok(), "public_by: {label:?} has a control character");
            }
        }
        Ok(())
    }

    /// `alike` is an earlier task whose files would have the same names.
    fn check(&self, alike: Option<&Self>) -> Result<()> {
        if let Some(other) = alike {
            let advice =
                if other.name == self.name { ": give one of them another name or `version`" } else { "" };
            bail!("name: it is too like that of the earlier task {:?}{advice}", other.name);
        }
        if self.parts.is_some() {
            self.check_slices()?;
        }
        let durations = [
            ("time_precision", Some(self.time_precision)),
            ("max_report_age", self.max_report_age),
            ("expire_after", Some(self.expire_after)),
            ("ends_after", self.ends_after),
        ];
        for (key, duration) in durations.into_iter().filter_map(|(key, span)| Some((key, span?))) {
            ensure!(
                duration.subsec_nanos() == 0 && !duration.is_zero(),
                "{key}: it must be one or more whole seconds"
            );
        }
        state::control::KeepResults::check(self.keep_results_secs())?;
        self.check_metrics()?;
        match self.meaning() {
            Some(meaning) => meaning.check(self.dap, &self.vdaf())?,
            None => {
                ensure!(
                    self.vdaf.is_some(),
                    "say what it measures, with buckets, labels, mean, rate or vdaf, or [[task.metric]]"
                )
            }
        }
        self.check_groups_are_proved()?;
        // A cluster may hold an imported task from before this limit, so it judges those itself.
        if self.agreed.is_none() {
            check_sum_fits(self.dap, &self.vdaf())?;
        }
        let task = self.unplaced_task();
        check_task(&task)?;
        metric_tables::check_noise_fits(&task)?;
        let age = self.max_report_age_secs(None);
        ensure!(
            self.expire_after.as_secs() >= age.saturating_add(TaskSettings::ID_GRACE_SECS),
            "expire_after: it is {} days, and must be at least a day longer than max_report_age",
            self.expire_after.as_secs() / 86_400
        );
        if let count @ 1.. = self.slice_count()
            && let Err(cause) = Slices::of(count, &task, age).check_sums()
        {
            let fits = |&buckets: &u64| {
                Slices::of(count, &task, buckets * task.time_precision_secs).check_sums().is_ok()
            };
            let longest = (1..)
                .take_while(fits)
                .last()
                .map(|buckets| Duration::from_secs(buckets * task.time_precision_secs));
            match longest.map(humantime::format_duration) {
                Some(longest) => bail!("{cause}. With these {count} slices it can be at most {longest}"),
                None => bail!("{cause}. No max_report_age is short enough for these {count} slices"),
            }
        }
        TaskSettings::check_held_sums(&task, age, state::Format::LATEST).map_err(anyhow::Error::msg)
    }

    /// Refuses to imply a type in which one report could count in every group. A task that has that type names it.
    fn check_groups_are_proved(&self) -> Result<()> {
        match self.vdaf() {
            Vdaf::SumVec { length, max, .. } if self.vdaf.is_none() && !self.by.is_empty() => bail!(
                "by: with mean, a dishonest client's one report could count in every group. Use public_by, or buckets in \
                 place of mean. A task that exists already keeps its ID with \
                 vdaf = {{ type = \"sumvec\", length = {length}, max = {max} }}"
            ),
            _ => Ok(()),
        }
    }

    /// How many slices its `public_by` makes, if it has that.
    pub(super) fn slice_count(&self) -> u64 {
        if self.public_by.0.is_empty() { 0 } else { self.public_by.count() as u64 }
    }

    /// Checks what only a ping has.
    fn check_metrics(&self) -> Result<()> {
        if !self.is_ping() {
            let is_bare = matches!(self.vdaf, Some(VdafSpec(Vdaf::Ping { .. })));
            ensure!(!is_bare, "vdaf: for a ping, leave it out, and write a [[task.metric]] for each metric");
            return Ok(());
        }
        ensure!(
            self.vdaf.is_none(),
            "vdaf: a task with metrics has the type that they imply: leave vdaf out"
        );
        ensure!(self.dialect.is_none(), "dialect: {}", metric_tables::NEEDS_SPLITSUM);
        ensure!(
            self.agreed.as_ref().is_none_or(|it| it.partner_software == Software::Splitsum),
            "agreed.partner_software: {}. If the other operator runs that, write partner_software = \"splitsum\"",
            metric_tables::NEEDS_SPLITSUM
        );
        metric_tables::vdaf(&self.metric, self.privacy.is_some()).map(drop)
    }

    /// Whether it has metrics, all of which go in one report.
    pub fn is_ping(&self) -> bool {
        !self.metric.is_empty()
    }

    /// The task's public parameters, with stand-ins for its ID and its operators.
    pub fn unplaced_task(&self) -> Task {
        self.task(TaskId([0; 32]), "https://leader/".into(), "https://helper/".into())
    }

    /// The age that is written, or else the default. That was once a week for every task, so one that is `held` with a week keeps it.
    /// Slices always have the week, since a default that shrank to fit would change with each new label.
    pub fn max_report_age_secs(&self, held: Option<u64>) -> u64 {
        let held =
            if self.slice_count() > 0 { Some(TaskSettings::DEFAULT_MAX_REPORT_AGE_SECS) } else { held };
        let kept = held.filter(|&secs| secs == TaskSettings::DEFAULT_MAX_REPORT_AGE_SECS);
        let default = || TaskSettings::default_report_age_secs(&self.unplaced_task());
        self.max_report_age.map(|age| age.as_secs()).or(kept).unwrap_or_else(default)
    }

    /// Whether a task with this age has less than the week that a reader of this file would expect.
    pub fn is_shortened_to(&self, max_report_age_secs: u64) -> bool {
        self.max_report_age.is_none() && max_report_age_secs < TaskSettings::DEFAULT_MAX_REPORT_AGE_SECS
    }

    fn meaning(&self) -> Option<Meaning> {
        let meaning = self.meaning_with(self.metric.iter().map(MetricTable::metric).collect());
        (meaning != Meaning::default()).then_some(meaning)
    }

    /// The type that is written, or else the one that the meaning implies.
    fn vdaf(&self) -> Vdaf {
        // Metrics that make no type do not pass `check`.
        if self.is_ping()
            && let Ok(ping) = metric_tables::vdaf(&self.metric, true)
        {
            return ping;
        }
        let implied = || self.meaning().unwrap_or_default().vdaf(self.dap, crypto::default_chunk_length);
        self.vdaf.clone().map_or_else(implied, |VdafSpec(vdaf)| vdaf)
    }

    pub(super) fn keep_results_secs(&self) -> Option<u64> {
        self.keep_results.map(|span| span.as_secs())
    }

    /// Gives the task with this ID the file's `keep_results`, if it has any.
    pub async fn set_keep_results(&self, admin: &crate::Admin, id: TaskId) -> Result<()> {
        match self.keep_results_secs() {
            None => Ok(()),
            secs => admin.call(&crate::api::KeepResults { task: id.to_string(), secs }).await,
        }
    }

    /// Refuses `ends_after`, for a command that would ignore it.
    pub(super) fn check_has_no_end(&self) -> Result<()> {
        let cause = "only `task apply` takes ends_after: leave it out, and use `task end --after`";
        ensure!(self.ends_after.is_none(), "task {:?}: {cause}", self.name);
        Ok(())
    }

    /// The task's public parameters, once its ID and its operators are known.
    pub(super) fn task(&self, id: TaskId, leader_url: String, helper_url: String) -> Task {
        Task {
            id,
            name: self.name.clone(),
            draft: self.dap,
            vdaf: self.vdaf(),
            leader_url,
            helper_url,
            time_precision_secs: self.time_precision.as_secs(),
            min_batch_size: self.min_batch_size,
            options: TaskOptions {
                privacy: self.privacy,
                task_info: self.task_info.clone(),
                task_interval: self
                    .task_interval
                    .map(|IntervalTable { start, end }| TaskInterval { start, end }),
                dialect: self.dialect,
                batch_size: self.batch_size,
                version_tag: self.version_tag.as_ref().map(|tag| tag.trim().to_lowercase()),
                meaning: self.meaning().map(Box::new),
            },
        }
    }

    /// The task's name, made safe as the start of a file's name.
    pub fn file_stem(&self) -> String {
        self.parts.as_ref().map_or_else(|| file_stem(&self.name), stem_of_version)
    }
}

/// The slices of one version share their files. No other stem has a point.
pub(super) fn stem_of_version(SliceName { name, version, .. }: &SliceName) -> String {
    if *version > 1 { format!("{}.v{version}", file_stem(name)) } else { file_stem(name) }
}

pub(super) fn file_stem(name: &str) -> String {
    let safe = |c: char| if c.is_alphanumeric() || c == '-' { c } else { '_' };
    name.chars().take(50).map(safe).collect()
}

/// Refuses a sum whose total can pass the field's modulus. Nobody could tell before its batch was closed.
pub fn check_sum_fits(draft: Draft, vdaf: &Vdaf) -> Result<()> {
    let sums_in_64_bits = match draft.rules().vdaf {
        dap::VdafVersion::V08 => false,
        dap::VdafVersion::V18 => true,
    };
    ensure!(
        !(sums_in_64_bits && matches!(*vdaf, Vdaf::Sum { max } if max > 1 << 32)),
        "vdaf.max: above 4294967296, a DAP-18 sum can overflow its 64 bits and lose its batch; \
         use type \"sumvec\" with length = 1, which cannot"
    );
    ensure!(
        !matches!(*vdaf, Vdaf::MultiproofSumVec { max, .. } if max > 1 << 32),
        "vdaf.max: above 4294967296, this type can overflow its 64 bits and lose its batch; use type \"sumvec\""
    );
    Ok(())
}

/// Checks that this version can run `task`.
pub fn check_task(task: &Task) -> Result<()> {
    task.check().map_err(anyhow::Error::msg)?;
    Task::check_name(&task.name).map_err(anyhow::Error::msg)?;
    super::base_url(&task.leader_url).context("leader_url")?;
    super::base_url(&task.helper_url).context("helper_url")?;
    Ok(crypto::check(task.draft, &task.vdaf)?)
}

/// A [`Vdaf`] as task files write it: `{ type = "histogram", length = 32 }`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "VdafTable", into = "VdafTable")]
pub struct VdafSpec(pub Vdaf);

/// The keys that a `vdaf` table can have. Its `type` decides which of them it must have.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a table such as { type = \"count\" }")]
struct VdafTable {
    r#type: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    length: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    max: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    max_weight: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    chunk_length: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    proofs: Option<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    layout: Option<Layout>,
}

/// The fewest proofs that the VDAF draft allows in the smaller field.
const DEFAULT_PROOFS: u8 = 3;

impl TryFrom<VdafTable> for VdafSpec {
    type Error = String;

    fn try_from(table: VdafTable) -> Result<Self, String> {
        let VdafTable {
            r#type: kind,
            mut length,
            mut max,
            mut max_weight,
            mut chunk_length,
            mut proofs,
            mut layout,
        } = table;
        fn take<T>(value: &mut Option<T>, kind: &str, key: &str) -> Result<T, String> {
            value.take().ok_or_else(|| format!("type {kind:?} needs `{key}`"))
        }
        let plain = kind.to_lowercase().replace(['-', '_', ' '], "");
        let mut vdaf = match plain.trim_start_matches("prio3") {
            "count" => Vdaf::Count,
            "sum" => Vdaf::Sum { max: take(&mut max, &kind, "max")? },
            "sumvec" => Vdaf::SumVec {
                length: take(&mut length, &kind, "length")?,
                max: take(&mut max, &kind, "max")?,
                chunk_length: 0,
            },
            "histogram" => Vdaf::Histogram { length: take(&mut length, &kind, "length")?, chunk_length: 0 },
            "multihot" | "multihotcountvec" => Vdaf::Multihot {
                length: take(&mut length, &kind, "length")?,
                max_weight: take(&mut max_weight, &kind, "max_weight")?,
                chunk_length: 0,
            },
            "l1boundsum" => Vdaf::L1BoundSum {
                length: take(&mut length, &kind, "length")?,
                max: take(&mut max, &kind, "max")?,
                chunk_length: 0,
            },
            "multiproofsumvec" | "sumvecfield64multiproofhmacsha256aes128" => Vdaf::MultiproofSumVec {
                length: take(&mut length, &kind, "length")?,
                max: take(&mut max, &kind, "max")?,
                chunk_length: 0,
                proofs: proofs.take().unwrap_or(DEFAULT_PROOFS),
            },
            // Only `local.json` has this type written out.
            "ping" => Vdaf::Ping {
                layout: layout
                    .take()
                    .ok_or("for a ping, leave it out, and write a [[task.metric]] for each metric")?,
                chunk_length: take(&mut chunk_length, &kind, "chunk_length")?,
                proofs: take(&mut proofs, &kind, "proofs")?,
            },
            _ => {
                let known = "count, sum, sumvec, histogram, multihot, l1-bound-sum and multiproof-sumvec";
                return Err(format!("type {kind:?} is none of {known}"));
            }
        };
        let unchunked = vdaf.clone();
        if let Vdaf::SumVec { chunk_length: slot, .. }
        | Vdaf::Histogram { chunk_length: slot, .. }
        | Vdaf::L1BoundSum { chunk_length: slot, .. }
        | Vdaf::MultiproofSumVec { chunk_length: slot, .. }
        | Vdaf::Multihot { chunk_length: slot, .. } = &mut vdaf
        {
            *slot = chunk_length.take().unwrap_or_else(|| crypto::default_chunk_length(&unchunked));
        }
        let unused = [
            length.map(|_| "length"),
            max.map(|_| "max"),
            max_weight.map(|_| "max_weight"),
            chunk_length.map(|_| "chunk_length"),
            proofs.map(|_| "proofs"),
            layout.map(|_| "layout"),
        ];
        match unused.into_iter().flatten().next() {
            Some(key) => Err(format!("type {kind:?} has no `{key}`")),
            None => Ok(Self(vdaf)),
        }
    }
}

impl From<VdafSpec> for VdafTable {
    fn from(VdafSpec(vdaf): VdafSpec) -> Self {
        let of = |kind: &str| Self { r#type: kind.into(), ..Self::default() };
        let vector =
            |kind, length, chunk| Self { length: Some(length), chunk_length: Some(chunk), ..of(kind) };
        match vdaf {
            Vdaf::Count => of("count"),
            Vdaf::Sum { max } => Self { max: Some(max), ..of("sum") },
            Vdaf::SumVec { length, max, chunk_length } => {
                Self { max: Some(max), ..vector("sumvec", length, chunk_length) }
            }
            Vdaf::L1BoundSum { length, max, chunk_length } => {
                Self { max: Some(max), ..vector("l1-bound-sum", length, chunk_length) }
            }
            Vdaf::MultiproofSumVec { length, max, chunk_length, proofs } => Self {
                max: Some(max),
                proofs: Some(proofs),
                ..vector("multiproof-sumvec", length, chunk_length)
            },
            Vdaf::Histogram { length, chunk_length } => vector("histogram", length, chunk_length),
            Vdaf::Multihot { length, max_weight, chunk_length } => {
                Self { max_weight: Some(max_weight), ..vector("multihot", length, chunk_length) }
            }
            Vdaf::Ping { layout, chunk_length, proofs } => Self {
                layout: Some(layout),
                chunk_length: Some(chunk_length),
                proofs: Some(proofs),
                ..of("ping")
            },
        }
    }
}

impl std::fmt::Display for VdafSpec {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.0 {
            Vdaf::Count => write!(f, "count"),
            Vdaf::Sum { max } => write!(f, "sum of 0..={max}"),
            Vdaf::SumVec { length, max, .. } => write!(f, "{length} sums of 0..={max}"),
            Vdaf::L1BoundSum { length, max, .. } => write!(f, "{length} sums of together 0..={max}"),
            Vdaf::MultiproofSumVec { length, max, proofs, .. } => {
                write!(f, "{length} sums of 0..={max}, {proofs} proofs")
            }
            Vdaf::Histogram { length, .. } => write!(f, "histogram of {length}"),
            Vdaf::Multihot { length, max_weight, .. } => write!(f, "up to {max_weight} of {length} flags"),
            Vdaf::Ping { ref layout, .. } => write!(f, "ping of {} metrics", layout.parts().len()),
        }
    }
}
