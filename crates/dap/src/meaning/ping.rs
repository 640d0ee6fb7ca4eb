//! What the parts of a ping's [`Layout`] stand for. Each is a metric with a name, and with a meaning like a whole task's.

use serde::{Deserialize, Serialize};

use super::{MAX_LABELS_BYTES, MAX_TOTALS, Meaning, check_texts, fail};
use crate::{ConfigError, Layout, PartKind, Task, Vdaf};

/// One metric of a ping.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PingMetric {
    /// What values and results call it.
    pub name: String,
    /// What it measures. It has no dimensions, and no metrics of its own.
    #[serde(flatten)]
    pub meaning: Meaning,
}

impl PingMetric {
    /// The part that holds it. A mean is a counter, which may be `optional`. All else is a histogram, whose buckets for a
    /// rate are no and yes.
    pub fn kind(&self, optional: bool) -> PartKind {
        let Meaning { buckets, labels, mean, rate, .. } = &self.meaning;
        let count = |count: usize| count.try_into().unwrap_or(u32::MAX);
        match mean {
            Some(mean) => PartKind::Counter { entries: count(labels.len().max(1)), max: mean.max, optional },
            None if *rate => PartKind::Histogram { buckets: 2 },
            None if buckets.is_empty() => PartKind::Histogram { buckets: count(labels.len()) },
            None => PartKind::Histogram { buckets: count(buckets.len() + 1) },
        }
    }

    /// Checks that this is sound, whatever else its ping has.
    pub fn check(&self) -> Result<(), ConfigError> {
        let meaning = &self.meaning;
        check_texts("name", [&self.name])?;
        Task::check_name(&self.name).or_else(|_| fail("name", "it must have no control characters"))?;
        if !meaning.by.is_empty() {
            fail("by", NO_DIMENSIONS)
        } else if meaning.is_ping() {
            fail("metric", "a metric has no metrics of its own")
        } else {
            meaning.check_alone("metrics")
        }
    }
}

const NO_DIMENSIONS: &str =
    "a ping has none, since each report would grow with the number of groups: give its task `public_by`";

impl Meaning {
    /// Whether it names the metrics of a ping.
    pub fn is_ping(&self) -> bool {
        !self.metrics.is_empty()
    }

    /// Whether it, or any of its metrics, counts ranges of a number.
    pub fn has_buckets(&self) -> bool {
        !self.buckets.is_empty() || self.metrics.iter().any(|metric| metric.meaning.has_buckets())
    }

    /// [`Self::check`] for a ping.
    pub(super) fn check_ping(&self, vdaf: &Vdaf) -> Result<(), ConfigError> {
        let Self { buckets, labels, mean, rate, unit, by, metrics } = self;
        let own = [
            ("buckets", !buckets.is_empty()),
            ("labels", !labels.is_empty()),
            ("mean", mean.is_some()),
            ("rate", *rate),
            ("unit", unit.is_some()),
        ];
        if let Some((key, _)) = own.into_iter().find(|&(_, is_set)| is_set) {
            fail(key, "in a task with metrics, it belongs below a [[task.metric]]")?;
        } else if !by.is_empty() {
            fail("by", NO_DIMENSIONS)?;
        }
        metrics.iter().try_for_each(PingMetric::check)?;
        check_texts("metric.name", metrics.iter().map(|metric| &metric.name))?;
        let texts =
            metrics.iter().flat_map(|it| it.meaning.labels.iter().chain(&it.meaning.unit).chain([&it.name]));
        if texts.map(String::len).sum::<usize>() > MAX_LABELS_BYTES {
            fail("metric", format!("names, labels and units may take at most {MAX_LABELS_BYTES} bytes"))?;
        }
        match vdaf {
            Vdaf::Ping { layout, .. } if layout.totals() > MAX_TOTALS => fail(
                "metric",
                format!("the task would have {} totals, and the limit is {MAX_TOTALS}", layout.totals()),
            ),
            Vdaf::Ping { layout, .. } if self.describes(layout) => Ok(()),
            _ => fail("vdaf", "a task with metrics has the type that they imply: leave vdaf out"),
        }
    }

    fn describes(&self, layout: &Layout) -> bool {
        layout.parts().len() == self.metrics.len()
            && self.metrics.iter().zip(layout.parts()).all(|(metric, part)| {
                [false, true].map(|optional| metric.kind(optional)).contains(&part.kind)
            })
    }
}

impl Task {
    /// Whether each of its reports holds many metrics.
    pub fn is_ping(&self) -> bool {
        matches!(self.vdaf, Vdaf::Ping { .. })
    }

    /// The standard deviation of the noise in every total, if that is one number: each of a ping's metrics has its own.
    pub fn noise_stddev(&self) -> Option<f64> {
        self.noise_scales().filter(|_| !self.is_ping()).map(|scales| scales[0].stddev())
    }
}
