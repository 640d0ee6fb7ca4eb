//! What a task's totals stand for: ranges of a number, labels, a mean or a rate, perhaps for each of several groups.
//!
//! None of this is on the wire. It is in a [bound ID](crate::Task::salted_id), so a client that holds other edges or labels
//! than the collector refuses its task, and cannot miscount.
//!
//! The totals are those of one group after another. Dimensions are ordered by the bytes of their names, and the last one
//! changes fastest. A ping has the totals of one metric after another.

mod ping;

use std::{
    collections::{BTreeMap, HashSet},
    fmt,
};

use serde::{Deserialize, Serialize, Serializer};

pub use self::ping::PingMetric;
use crate::{ConfigError, Draft, Shape, Vdaf, VdafVersion, codec::Writer};

/// The most totals that a task with a meaning has. Each is a row of its results.
const MAX_TOTALS: usize = 10_000;
/// The longest label, unit or name of a dimension.
const MAX_TEXT_BYTES: usize = 100;
/// The most that a task's labels may take together. Every node holds them in memory.
const MAX_LABELS_BYTES: usize = 64 << 10;
/// The largest number that a mean is taken of. A sum of larger ones could pass 64 bits.
const MAX_NUMBER: u64 = u32::MAX as u64;

/// What a task measures. It has `buckets`, `labels`, `mean` or `rate`, or `labels` with `mean`. A ping has only `metrics`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Meaning {
    /// The upper edges of a histogram's buckets, each of which belongs to its bucket. One more bucket holds the rest.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub buckets: Vec<Edge>,
    /// The names of a histogram's buckets, or of a vector's entries.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub labels: Vec<String>,
    /// Each report has a whole number, or one for each label.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mean: Option<Mean>,
    /// Each report says yes or no.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub rate: bool,
    /// What the numbers are in, such as `ms`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unit: Option<String>,
    /// The dimensions that totals are split by, each with its labels. A report has one label of each.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub by: BTreeMap<String, Vec<String>>,
    /// A ping's metrics, one for each part of its layout.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub metrics: Vec<PingMetric>,
}

/// The numbers that a mean is taken of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a table such as { max = 60000 }")]
pub struct Mean {
    /// The largest. The least is 0.
    pub max: u64,
}

/// The edge of a histogram's bucket. It has so few digits that every reader of JSON gets the same value.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Deserialize)]
#[serde(try_from = "f64")]
pub struct Edge(f64);

impl Eq for Edge {}

impl Edge {
    /// The edge at 0.
    pub const ZERO: Self = Self(0.0);

    /// Its value.
    pub fn get(self) -> f64 {
        self.0
    }
}

impl TryFrom<f64> for Edge {
    type Error = &'static str;

    fn try_from(value: f64) -> Result<Self, Self::Error> {
        if value == 0.0 {
            Ok(Self::ZERO)
        } else if (1e-6..=1e15).contains(&value.abs())
            // A ping has hundreds of edges, and printing them would be most of the cost of decoding its task.
            && (value.fract() == 0.0 || format!("{value:.14e}").parse() == Ok(value))
        {
            Ok(Self(value))
        } else {
            Err("an edge has at most 15 significant digits, and is 0 or from 0.000001 to 1e15 in size")
        }
    }
}

impl Serialize for Edge {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let is_whole = to.is_human_readable() && self.0.fract() == 0.0;
        if is_whole { to.serialize_i64(self.0 as i64) } else { to.serialize_f64(self.0) }
    }
}

impl fmt::Display for Edge {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Meaning {
    /// How many groups the dimensions make. Without any, there is one.
    pub fn groups(&self) -> usize {
        self.by.values().map(Vec::len).fold(1, usize::saturating_mul)
    }

    /// How many totals each group has. With dimensions, a rate has one for no before that for yes, and a mean ends with one to
    /// which each report adds `max`. Those give the group's count, on which no report then has more effect than on its sum.
    pub fn totals_per_group(&self) -> usize {
        if self.mean.is_some() || self.rate {
            self.labels.len().max(1) + usize::from(!self.by.is_empty())
        } else if self.buckets.is_empty() {
            self.labels.len()
        } else {
            self.buckets.len() + 1
        }
    }

    /// The type that this implies, unless it is a ping's. A vector gets the `chunk_length` that is given for it.
    pub fn vdaf(&self, draft: Draft, chunk_length: impl FnOnce(&Vdaf) -> u32) -> Vdaf {
        let length = self.groups().saturating_mul(self.totals_per_group()).try_into().unwrap_or(u32::MAX);
        let max = self.mean.map(|Mean { max }| match draft.rules().vdaf {
            VdafVersion::V08 => u64::MAX >> max.max(1).leading_zeros(),
            VdafVersion::V18 => max,
        });
        let chunked = |chunk_length| match max {
            Some(max) if self.labels.is_empty() && self.by.is_empty() => Vdaf::Sum { max },
            Some(max) => Vdaf::SumVec { length, max, chunk_length },
            None if self.rate && self.by.is_empty() => Vdaf::Count,
            None => Vdaf::Histogram { length, chunk_length },
        };
        chunked(chunk_length(&chunked(0)))
    }

    /// Checks that this is sound, and describes the totals of `vdaf`.
    pub fn check(&self, draft: Draft, vdaf: &Vdaf) -> Result<(), ConfigError> {
        if self.is_ping() {
            return self.check_ping(vdaf);
        }
        self.check_alone("tasks")?;
        let implied = self.vdaf(draft, |_| match *vdaf {
            Vdaf::Histogram { chunk_length, .. } | Vdaf::SumVec { chunk_length, .. } => chunk_length,
            _ => 0,
        });
        // Labels alone can name the entries of any type but a ping.
        let names_entries = self.mean.is_none()
            && !matches!(vdaf, Vdaf::Ping { .. })
            && self.by.is_empty()
            && Shape::new(draft, vdaf)?.output_len == self.labels.len();
        let needed = match implied {
            _ if implied == *vdaf || names_entries => return Ok(()),
            Vdaf::Sum { max } => format!("type = \"sum\", max = {max}"),
            Vdaf::SumVec { length, max, .. } => format!("type = \"sumvec\", length = {length}, max = {max}"),
            Vdaf::Histogram { length, .. } => format!("type = \"histogram\", length = {length}"),
            _ => "type = \"count\"".into(),
        };
        fail("vdaf", format!("what the task measures needs {{ {needed} }}: write that, or leave vdaf out"))
    }

    /// `wholes` is what a meaning is given to: tasks or metrics.
    fn check_alone(&self, wholes: &str) -> Result<(), ConfigError> {
        let Self { buckets, labels, mean, rate, unit, by, .. } = self;
        let kinds = [
            (!buckets.is_empty()).then_some("buckets"),
            mean.map(|_| "mean").or((!labels.is_empty()).then_some("labels")),
            rate.then_some("rate"),
        ];
        match Vec::from_iter(kinds.into_iter().flatten())[..] {
            [] => fail(if by.is_empty() { "unit" } else { "by" }, "it needs buckets, labels, mean or rate")?,
            [first, second, ..] => fail(second, format!("it cannot go with {first}: make two {wholes}"))?,
            [_] => {}
        }
        if let Some([before, after]) = buckets.array_windows().find(|[before, after]| before >= after) {
            fail(
                "buckets",
                format!("each edge must be above the one before it, and {after} follows {before}"),
            )?;
        }
        if mean.is_some_and(|Mean { max }| !(1..=MAX_NUMBER).contains(&max)) {
            fail("mean.max", format!("must be from 1 to {MAX_NUMBER}"))?;
        }
        check_texts("labels", labels)?;
        check_texts("unit", unit)?;
        check_texts("by", by.keys())?;
        for (name, labels) in by {
            if !name.chars().all(|c| c.is_alphanumeric() || matches!(c, '_' | '-')) {
                fail("by", format!("the name {name:?} may have only letters, digits, _ and -"))?;
            } else if labels.is_empty() {
                fail("by", format!("{name} has no labels"))?;
            }
            check_texts("by", labels)?;
        }
        let totals = self.groups().saturating_mul(self.totals_per_group());
        if totals > MAX_TOTALS {
            let key = if by.is_empty() { kinds[0].unwrap_or("labels") } else { "by" };
            fail(key, format!("the task would have {totals} totals, and the limit is {MAX_TOTALS}"))?;
        }
        if by.values().flatten().chain(labels).chain(by.keys()).map(String::len).sum::<usize>()
            > MAX_LABELS_BYTES
        {
            fail("labels", format!("with those of `by`, they may take at most {MAX_LABELS_BYTES} bytes"))?;
        }
        Ok(())
    }

    /// Appends the form that is hashed, which never changes.
    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        fn put_texts(out: &mut Vec<u8>, texts: &[String]) {
            out.put_u64(texts.len() as u64);
            texts.iter().for_each(|text| out.put_opaque16(text.as_bytes()));
        }
        let Self { buckets, labels, mean, rate, unit, by, metrics } = self;
        out.put_u64(buckets.len() as u64);
        buckets.iter().for_each(|edge| out.put_u64(edge.0.to_bits()));
        put_texts(out, labels);
        out.put_u64(mean.map_or(0, |mean| mean.max));
        out.push(u8::from(*rate));
        put_texts(out, unit.as_slice());
        out.put_u64(by.len() as u64);
        for (name, labels) in by {
            out.put_opaque16(name.as_bytes());
            put_texts(out, labels);
        }
        // Nothing follows a task's meaning, and none of its metrics has any, so this needs no count.
        for PingMetric { name, meaning } in metrics {
            out.put_opaque16(name.as_bytes());
            meaning.encode(out);
        }
    }
}

fn fail(key: &'static str, cause: impl Into<String>) -> Result<(), ConfigError> {
    ConfigError::unless(false, key, cause)
}

/// Refuses texts that could not be typed, shown or told apart.
pub(crate) fn check_texts<'a>(
    key: &'static str,
    texts: impl IntoIterator<Item = &'a String>,
) -> Result<(), ConfigError> {
    let mut seen = HashSet::new();
    for text in texts {
        if !(1..=MAX_TEXT_BYTES).contains(&text.len()) {
            fail(key, format!("each text must be 1 to {MAX_TEXT_BYTES} bytes long"))?;
        } else if text.trim() != text || text.contains(char::is_control) {
            fail(key, format!("{text:?} has a control character, or a space at one end"))?;
        } else if !seen.insert(text.to_ascii_lowercase()) {
            fail(key, format!("{text:?} is there twice"))?;
        }
    }
    Ok(())
}
