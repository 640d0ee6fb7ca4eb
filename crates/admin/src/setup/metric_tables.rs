//! The `[[task.metric]]` tables of a task file, which make their task a ping.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use dap::{Layout, Meaning, Part, PingMetric, Task, Vdaf};
use serde::{Deserialize, de::IgnoredAny};

use super::task_name;

/// Why a ping is refused with a partner of other software.
pub(super) const NEEDS_SPLITSUM: &str =
    "a ping is splitsum's own type, so both operators must run splitsum 0.8.0 or later";

/// A hundred times this takes about a two-hundredth of the field, and leaves the rest for the true total.
const MAX_NOISE_STDDEV: f64 = 1e15;

/// The keys of a `[[task]]`. TOML gives one that is written below a `[[task.metric]]` to that metric.
const TASK_KEYS: [&str; 17] = [
    "dap",
    "time_precision",
    "min_batch_size",
    "max_report_age",
    "expire_after",
    "collect_early",
    "ends_after",
    "keep_results",
    "privacy",
    "batch_size",
    "public_by",
    "version",
    "version_tag",
    "vdaf",
    "task_info",
    "task_interval",
    "dialect",
];

/// Declares a table that has the keys of a [`Meaning`] among its own. `#[serde(flatten)]` would hide which key is at fault.
macro_rules! with_meaning {
    ($(#[$meta:meta])* $vis:vis struct $name:ident { $($before:tt)* } meaning { $($after:tt)* }) => {
        $(#[$meta])*
        $vis struct $name {
            $($before)*
            #[serde(default)]
            buckets: Vec<dap::Edge>,
            #[serde(default)]
            labels: Vec<String>,
            mean: Option<dap::Mean>,
            #[serde(default)]
            rate: bool,
            unit: Option<String>,
            #[serde(default)]
            by: BTreeMap<String, Vec<String>>,
            $($after)*
        }

        impl $name {
            fn meaning_with(&self, metrics: Vec<dap::PingMetric>) -> Meaning {
                let Self { buckets, labels, mean, rate, unit, by, .. } = self.clone();
                super::metric_tables::tidied(Meaning { buckets, labels, mean, rate, unit, by, metrics })
            }
        }
    };
}
pub(super) use with_meaning;

with_meaning! {
    /// One `[[task.metric]]`.
    #[derive(Clone, Debug, Deserialize)]
    #[serde(remote = "Self", expecting = "a [[task.metric]] table")]
    pub(super) struct MetricTable {
        name: String,
    } meaning {
        optional: Option<bool>,
        noise_weight: Option<u16>,
        #[serde(flatten)]
        unknown: BTreeMap<String, IgnoredAny>,
    }
}

/// It refuses a misplaced key at once, before the task is found to lack that key.
impl<'de> Deserialize<'de> for MetricTable {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let table = Self::deserialize(from)?;
        let cause = match table.unknown.keys().next().map(String::as_str) {
            None => return Ok(table),
            Some("max") => "`max` belongs in a mean, such as mean = { max = 255 }".into(),
            Some(key) if TASK_KEYS.contains(&key) => {
                format!("`{key}` is a key of the task: move it above the first [[task.metric]]")
            }
            Some(key) => format!(
                "unknown field `{key}`, expected one of `name`, `buckets`, `labels`, `mean`, `rate`, `unit`, `optional`, \
                 `noise_weight`"
            ),
        };
        Err(serde::de::Error::custom(cause))
    }
}

impl MetricTable {
    pub(super) fn metric(&self) -> PingMetric {
        PingMetric { name: task_name::composed(self.name.trim()), meaning: self.meaning_with(Vec::new()) }
    }

    fn part(&self, has_noise: bool) -> Result<Part> {
        let metric = self.metric();
        let has_kind =
            self.rate || self.mean.is_some() || !self.buckets.is_empty() || !self.labels.is_empty();
        ensure!(has_kind, "say what it measures, with buckets, labels, mean or rate");
        metric.check()?;
        match (self.optional, self.noise_weight) {
            (Some(false), _) if self.mean.is_none() => {
                bail!("optional: a report may always leave out a metric that is no mean, so delete this key")
            }
            (_, Some(0)) => bail!("noise_weight: it must be at least 1"),
            (_, weight) => {
                ensure!(has_noise || weight.is_none(), "noise_weight: it needs the task's `privacy`");
                Ok(Part { kind: metric.kind(self.optional == Some(true)), noise_weight: weight.unwrap_or(1) })
            }
        }
    }
}

/// The type of the ping that has these metrics.
pub(super) fn vdaf(tables: &[MetricTable], has_noise: bool) -> Result<Vdaf> {
    let part = |it: &MetricTable| it.part(has_noise).with_context(|| format!("metric {:?}", it.name));
    Ok(Vdaf::ping(Layout::new(tables.iter().map(part).collect::<Result<_>>()?)?))
}

/// Refuses a ping whose noise could pass the modulus of its field. Nobody could tell before its batch was closed.
pub(super) fn check_noise_fits(task: &Task) -> Result<()> {
    let scales = task.noise_scales().filter(|_| task.is_ping()).unwrap_or_default();
    ensure!(
        scales.iter().all(|scale| scale.stddev() <= MAX_NOISE_STDDEV),
        "privacy: a metric's noise could overflow its 64 bits and lose the batch: raise epsilon, or lower that metric's max"
    );
    Ok(())
}

/// The same meaning, whatever spaces are around its texts and however their accents were typed.
pub(super) fn tidied(mut meaning: Meaning) -> Meaning {
    for text in meaning.by.values_mut().flatten().chain(&mut meaning.labels).chain(&mut meaning.unit) {
        *text = task_name::composed(text.trim());
    }
    meaning
}
