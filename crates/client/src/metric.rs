//! A task's [meaning](Meaning) at work: from a value such as 850 ms to a measurement, and from totals to labelled results.
//! There is no I/O here.

#[cfg(not(target_family = "wasm"))]
mod quantile;
#[cfg(not(target_family = "wasm"))]
mod results;
#[cfg(not(target_family = "wasm"))]
mod row;
#[cfg(test)]
mod tests;
mod values;

use dap::{Edge, Mean, Meaning, Measurement, MeasurementError, Task, Vdaf};

pub use self::values::Values;
pub(crate) use self::values::place_of;
#[cfg(not(target_family = "wasm"))]
pub use self::{
    quantile::{Percent, Quantile},
    results::{Cell, DEVIATIONS, DEVIATIONS_OF_EMPTY, Group, OfPing, Range, Spread},
    row::Row,
};

const NO_PING: &str = "the task has no metrics, so it takes one value and no names";

/// One thing that was measured. It has no `Debug`, since it is private.
#[derive(Clone, Copy)]
pub enum Value<'a> {
    /// For `buckets`, or a whole one for a `mean`.
    Number(f64),
    /// For `labels`. The case of ASCII letters does not matter.
    Label(&'a str),
    /// For a `rate`.
    Flag(bool),
    /// For a vector, one for each of its `labels`.
    Numbers(&'a [u64]),
    /// For a ping, the value of each metric that has one. Within a ping, also the numbers of a metric's `labels`.
    Named(&'a Values),
}

macro_rules! value_from {
    ($($from:ty => $variant:ident),*) => {$(
        impl<'a> From<$from> for Value<'a> {
            fn from(value: $from) -> Self {
                Self::$variant(value.into())
            }
        }
    )*};
}
value_from!(f64 => Number, i32 => Number, u32 => Number, &'a str => Label, bool => Flag, &'a [u64] => Numbers);
value_from!(&'a Values => Named);

impl Value<'_> {
    /// Its measurement in any task. One that has no meaning takes the bare measurement, such as a bucket's number.
    pub fn measurement(self, task: &Task, by: &[(&str, &str)]) -> Result<Measurement, ValueError> {
        match Metric::of(task) {
            Ok(metric) => metric.measurement(self, by),
            Err(_) if !by.is_empty() => refuse("the task has no dimensions"),
            Err(_) if matches!(self, Self::Named(_)) => refuse(NO_PING),
            Err(cause) => self
                .bare(&task.vdaf)
                .or_else(|_| refuse(format!("{cause}, so it takes whole numbers from 0 up"))),
        }
    }

    fn bare(self, vdaf: &Vdaf) -> Result<Measurement, ValueError> {
        Ok(match (self, vdaf) {
            (Self::Flag(flag), _) => Measurement::Count(flag),
            (Self::Number(number), _) if number >= u64::MAX as f64 => refuse("the value is too large")?,
            (Self::Numbers(&[number]), Vdaf::Sum { .. }) => Measurement::Sum(number),
            (Self::Numbers(numbers), Vdaf::Multihot { .. }) => {
                Measurement::Multihot(numbers.iter().copied().map(flag).collect::<Result<_, _>>()?)
            }
            (Self::Numbers(numbers), _) => Measurement::SumVec(numbers.into()),
            (_, Vdaf::Count) => Measurement::Count(flag(self.whole()?)?),
            (_, Vdaf::Histogram { .. }) => {
                Measurement::Histogram(self.whole()?.try_into().unwrap_or(usize::MAX))
            }
            _ => Measurement::Sum(self.whole()?),
        })
    }

    fn whole(self) -> Result<u64, ValueError> {
        match self {
            Self::Flag(flag) => Ok(flag.into()),
            Self::Number(number) if number >= 0.0 && number.fract() == 0.0 => Ok(number as u64),
            _ => refuse("the task takes whole numbers from 0 up"),
        }
    }
}

/// A value that does not fit its task. The message holds neither the value nor the labels that were given with it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ValueError(String);

impl From<MeasurementError> for ValueError {
    fn from(error: MeasurementError) -> Self {
        Self(error.to_string())
    }
}

pub(crate) fn refuse<T>(cause: impl Into<String>) -> Result<T, ValueError> {
    Err(ValueError(cause.into()))
}

/// A task that has a meaning.
#[derive(Clone, Copy, Debug)]
pub struct Metric<'a> {
    task: &'a Task,
    meaning: &'a Meaning,
}

impl<'a> Metric<'a> {
    /// Fails if the task's totals are only numbered. The task must have passed [`Task::check`].
    pub fn of(task: &'a Task) -> Result<Self, ValueError> {
        match &task.options.meaning {
            Some(meaning) => Ok(Self { task, meaning }),
            None => refuse("the task has no buckets, labels, mean or rate"),
        }
    }

    /// What the task measures.
    pub fn meaning(&self) -> &'a Meaning {
        self.meaning
    }

    /// The measurement that stands for `value`, in the group that has these labels of the task's dimensions.
    pub fn measurement<'v>(
        &self,
        value: impl Into<Value<'v>>,
        by: &[(&str, &str)],
    ) -> Result<Measurement, ValueError> {
        let first = self.group(by)? * self.meaning.totals_per_group();
        let (meaning, value) = (self.meaning, value.into());
        let measurement = match (value, &self.task.vdaf) {
            (Value::Named(values), _) if meaning.is_ping() => values.measurement(&meaning.metrics)?,
            _ if meaning.is_ping() => {
                refuse("the task is a ping, so it takes values by the names of its metrics")?
            }
            (Value::Named(_), _) => refuse(NO_PING)?,
            (_, Vdaf::Histogram { .. }) => Measurement::Histogram(first + bucket(meaning, value)?),
            (_, Vdaf::Count) => Measurement::Count(flag(entries(meaning, value, first)?[0])?),
            (_, Vdaf::Sum { .. }) => Measurement::Sum(entries(meaning, value, first)?[0]),
            (_, Vdaf::Multihot { .. }) => Measurement::Multihot(
                entries(meaning, value, first)?.into_iter().map(flag).collect::<Result<_, _>>()?,
            ),
            _ => Measurement::SumVec(entries(meaning, value, first)?),
        };
        measurement.check(&self.task.vdaf)?;
        Ok(measurement)
    }

    /// Checks the labels of some of the dimensions.
    pub fn check_labels(&self, by: &[(&str, &str)]) -> Result<(), ValueError> {
        let dimensions = &self.meaning.by;
        for (place, &(name, label)) in by.iter().enumerate() {
            match dimensions.get(name) {
                None if dimensions.is_empty() => refuse("the task has no dimensions")?,
                None => refuse(format!("unknown dimension: the task has {}", list(dimensions.keys())))?,
                Some(_) if by[..place].iter().any(|other| other.0 == name) => {
                    refuse(format!("{name} is given twice"))?
                }
                Some(labels) => _ = find(labels, label, name)?,
            }
        }
        Ok(())
    }

    fn group(&self, by: &[(&str, &str)]) -> Result<usize, ValueError> {
        self.check_labels(by)?;
        self.meaning.by.iter().try_fold(0, |group, (name, labels)| match by.iter().find(|it| it.0 == name) {
            Some((_, label)) => Ok(group * labels.len() + find(labels, label, name)?),
            None => refuse(format!("no {name} is given: the task has {}", list(labels))),
        })
    }
}

/// The place of `value` among its group's buckets.
fn bucket(meaning: &Meaning, value: Value<'_>) -> Result<usize, ValueError> {
    let Meaning { buckets, labels, rate, .. } = meaning;
    match value {
        Value::Flag(flag) if *rate => Ok(flag.into()),
        _ if *rate => refuse("the task takes true or false"),
        Value::Label(label) if buckets.is_empty() => find(labels, label, "label"),
        _ if buckets.is_empty() => refuse(format!("the task takes a label: it has {}", list(labels))),
        Value::Number(number) if !number.is_finite() => refuse("the value is not a finite number"),
        Value::Number(number) if floor(meaning).is_some_and(|floor| number < floor.get()) => {
            refuse("the value is below 0, where the task's first bucket starts")
        }
        Value::Number(number) => Ok(buckets.partition_point(|edge| edge.get() < number)),
        _ => refuse("the task takes one number"),
    }
}

/// Where the first bucket starts. If no edge suggests that values may be negative, one that is must be a fault.
fn floor(meaning: &Meaning) -> Option<Edge> {
    (*meaning.buckets.first()? > Edge::ZERO).then_some(Edge::ZERO)
}

/// The whole vector, with `value` from the entry `first` on.
fn entries(meaning: &Meaning, value: Value<'_>, first: usize) -> Result<Vec<u64>, ValueError> {
    let Meaning { labels, mean, by, .. } = meaning;
    let numbers = match value {
        Value::Numbers(numbers) => numbers,
        _ => &[value.whole()?],
    };
    let expected = labels.len().max(1);
    if numbers.len() != expected {
        Err(MeasurementError::WrongLength { found: numbers.len(), expected: expected as u32 })?;
    }
    let mut entries = vec![0; meaning.groups() * meaning.totals_per_group()];
    entries[first..][..expected].copy_from_slice(numbers);
    if let Some(Mean { max }) = *mean {
        if numbers.iter().any(|&number| number > max) {
            Err(MeasurementError::AboveMax(max))?;
        } else if !by.is_empty() {
            entries[first + expected] = max;
        }
    }
    Ok(entries)
}

fn flag(number: u64) -> Result<bool, ValueError> {
    if number <= 1 { Ok(number == 1) } else { refuse("the task takes true or false") }
}

/// The place of `label`, which a message calls `what`.
fn find(labels: &[String], label: &str, what: &str) -> Result<usize, ValueError> {
    let place = labels.iter().position(|known| known.eq_ignore_ascii_case(label));
    place.ok_or_else(|| ValueError(format!("unknown {what}: the task has {}", list(labels))))
}

/// The first few of `texts`, for a message.
#[doc(hidden)]
pub fn list<'a>(texts: impl IntoIterator<Item = &'a String>) -> String {
    let mut texts = texts.into_iter();
    let shown = Vec::from_iter(texts.by_ref().take(12).map(|text| format!("{text:?}"))).join(", ");
    match texts.count() {
        0 => shown,
        more => format!("{shown} and {more} more"),
    }
}
