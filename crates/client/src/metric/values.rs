//! The values of a ping, by the names of its metrics, and the one measurement that stands for them all.

use std::fmt;

use dap::{Measurement, PingMetric, Reading};
use serde::{
    Deserialize, Deserializer,
    de::{Error, MapAccess, SeqAccess, Visitor},
};

use super::{Value, ValueError, bucket, entries, find, list, refuse};

/// The longest unknown name that a message repeats. A longer one is no slip in a metric's name, and may be a secret.
const MAX_SHOWN_BYTES: usize = 40;

/// Values by name: those of a ping's metrics, or the numbers of one metric's labels. It has no `Debug`, since it is private.
///
/// ```
/// # use splitsum_client::metric::Values;
/// let errors = Values::new().with("dns", 2);
/// let ping = Values::new().with("page-load", 850).with("theme", "dark").with("errors", &errors);
/// ```
///
/// In JSON it is an object, in which `null` leaves a value out.
#[derive(Clone, Default)]
pub struct Values(Vec<(String, Held)>);

/// A [`Value`] that borrows nothing.
#[derive(Clone)]
enum Held {
    Number(f64),
    Label(String),
    Flag(bool),
    Numbers(Vec<u64>),
    Named(Values),
}

impl Values {
    /// None at all, which is a ping too: it says that the install had nothing to report.
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds a value. Names are checked when the ping is recorded, and one that is there twice is refused.
    pub fn with<'v>(mut self, name: impl Into<String>, value: impl Into<Value<'v>>) -> Self {
        let held = match value.into() {
            Value::Number(number) => Held::Number(number),
            Value::Label(label) => Held::Label(label.into()),
            Value::Flag(flag) => Held::Flag(flag),
            Value::Numbers(numbers) => Held::Numbers(numbers.into()),
            Value::Named(values) => Held::Named(values.clone()),
        };
        self.0.push((name.into(), held));
        self
    }

    /// Each value with its name.
    pub fn iter(&self) -> impl Iterator<Item = (&str, Value<'_>)> {
        self.0.iter().map(|(name, held)| {
            let value = match held {
                &Held::Number(number) => Value::Number(number),
                Held::Label(label) => Value::Label(label),
                &Held::Flag(flag) => Value::Flag(flag),
                Held::Numbers(numbers) => Value::Numbers(numbers),
                Held::Named(values) => Value::Named(values),
            };
            (name.as_str(), value)
        })
    }

    /// The measurement of a ping that has these `metrics`.
    pub(super) fn measurement(&self, metrics: &[PingMetric]) -> Result<Measurement, ValueError> {
        let mut given = vec![None; metrics.len()];
        for (name, value) in self.iter() {
            let place = place_of(metrics, name)?;
            if given[place].replace(value).is_some() {
                refuse(format!("metric {:?} is given twice", metrics[place].name))?;
            }
        }
        let read = |(metric, value): (&PingMetric, Option<Value<'_>>)| {
            value.map_or(Ok(Reading::Absent), |value| value.reading(metric))
        };
        metrics.iter().zip(given).map(read).collect::<Result<_, _>>().map(Measurement::Ping)
    }
}

/// The place of the metric with this name.
pub(crate) fn place_of(metrics: &[PingMetric], name: &str) -> Result<usize, ValueError> {
    metrics.iter().position(|it| it.name.eq_ignore_ascii_case(name)).ok_or_else(|| {
        let shown = if name.len() <= MAX_SHOWN_BYTES { format!(" {name:?}") } else { String::new() };
        ValueError(format!("unknown metric{shown}: the task has {}", list(metrics.iter().map(|it| &it.name))))
    })
}

impl Value<'_> {
    /// What stands for this value of one of a ping's metrics, in a [`Measurement::Ping`].
    pub fn reading(self, metric: &PingMetric) -> Result<Reading, ValueError> {
        self.reading_up_to(u64::MAX, metric)
    }

    /// The same, but a counter's numbers above `cap` count as `cap`.
    pub(crate) fn reading_up_to(
        self,
        cap: u64,
        PingMetric { name, meaning }: &PingMetric,
    ) -> Result<Reading, ValueError> {
        let counts = |numbers: &[u64]| {
            let capped = Vec::from_iter(numbers.iter().map(|&number| number.min(cap)));
            entries(meaning, Value::Numbers(&capped), 0).map(Reading::Counts)
        };
        let reading = match self {
            _ if meaning.mean.is_none() => bucket(meaning, self).map(Reading::Bucket),
            Self::Named(values) if !meaning.labels.is_empty() => {
                in_order(&meaning.labels, values).and_then(|numbers| counts(&numbers))
            }
            Self::Numbers(numbers) => counts(numbers),
            _ => self.whole().and_then(|number| counts(&[number])),
        };
        reading.map_err(|cause| ValueError(format!("metric {name:?}: {cause}")))
    }
}

/// The number of each label. One that is left out has 0.
fn in_order(labels: &[String], values: &Values) -> Result<Vec<u64>, ValueError> {
    let mut numbers = vec![None; labels.len()];
    for (label, value) in values.iter() {
        if numbers[find(labels, label, "label")?].replace(value.whole()?).is_some() {
            refuse("a label is given twice")?;
        }
    }
    Ok(numbers.into_iter().map(Option::unwrap_or_default).collect())
}

/// No error of its own shows a value.
impl<'de> Deserialize<'de> for Values {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        match Held::deserialize(from)? {
            Held::Named(values) => Ok(values),
            _ => Err(D::Error::custom("a ping is an object, with a value for each metric's name")),
        }
    }
}

impl<'de> Deserialize<'de> for Held {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_any(AnyValue)
    }
}

struct AnyValue;

impl<'de> Visitor<'de> for AnyValue {
    type Value = Held;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a number, a label, true or false, or a list or an object of whole numbers")
    }

    fn visit_bool<E>(self, flag: bool) -> Result<Held, E> {
        Ok(Held::Flag(flag))
    }

    // No metric tells integers apart that a float cannot.
    fn visit_u64<E>(self, number: u64) -> Result<Held, E> {
        Ok(Held::Number(number as f64))
    }

    fn visit_i64<E>(self, number: i64) -> Result<Held, E> {
        Ok(Held::Number(number as f64))
    }

    fn visit_f64<E>(self, number: f64) -> Result<Held, E> {
        Ok(Held::Number(number))
    }

    fn visit_str<E>(self, label: &str) -> Result<Held, E> {
        Ok(Held::Label(label.into()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Held, A::Error> {
        let mut numbers = Vec::new();
        while let Some(entry) = list.next_element()? {
            let whole =
                if let Held::Number(number) = entry { Value::Number(number).whole().ok() } else { None };
            numbers.push(whole.ok_or_else(|| A::Error::custom("a list holds whole numbers from 0 up"))?);
        }
        Ok(Held::Numbers(numbers))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<Held, A::Error> {
        let mut values = Vec::new();
        while let Some((name, held)) = object.next_entry::<String, Option<Held>>()? {
            values.extend(held.map(|held| (name, held)));
        }
        Ok(Held::Named(Values(values)))
    }
}
