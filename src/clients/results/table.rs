//! Figures as a table for people.

use analysis::{Figure, Installs, Statistic};
use dap::Time;

use crate::print;

/// More than an interval of any real count needs.
const MAX_DECIMALS: f64 = 12.0;

pub(super) fn table(figures: &[Figure]) -> String {
    let heading =
        ["metric", "labels", "from", "reports", "installs", "", "estimate", "95% interval", "change", ""];
    print::table(heading, figures.iter().map(row))
}

fn row(it: &Figure) -> [String; 10] {
    let unit = it.unit.as_ref().map(|unit| format!(" {unit}")).unwrap_or_default();
    let (scale, unit, unit_of_difference) =
        if it.statistic == Statistic::Share { (100.0, "%", " points") } else { (1.0, &*unit, &*unit) };
    let own = Shown::new([it.low, it.estimate, it.high], scale, None);
    let difference = Shown::new([it.difference_low, it.difference, it.difference_high], scale, None);
    let change = Shown::new([it.change_low, it.change, it.change_high], 100.0, Some(1.0));
    let percent = |number: String| format!("{}{number}%", if number.starts_with('-') { "" } else { "+" });
    let change = match (change.range(percent), change.value) {
        (Some(range), Some(value)) => format!("{} ({range})", percent(value)),
        (Some(range), None) => range,
        (None, _) => difference.range(|it| it).map(|range| range + unit_of_difference).unwrap_or_default(),
    };
    let marks = [
        it.incomplete.then(|| "INCOMPLETE".into()),
        (it.missing_slices > 0).then(|| format!("lacks slices: {}", it.missing_slices)),
    ];
    [
        it.name(),
        it.group(),
        print::time(Time(it.period.unwrap_or(it.reports_start))),
        it.reports.to_string(),
        if it.installs == Installs::Same { "same" } else { "different" }.into(),
        it.label.as_ref().map_or(it.statistic.to_string(), |label| format!("{} of {label}", it.statistic)),
        own.value.clone().map(|value| value + unit).unwrap_or_default(),
        own.range(|it| it).map_or("too few reports".into(), |range| range + unit),
        change,
        Vec::from_iter(marks.into_iter().flatten()).join(", "),
    ]
}

/// An estimate and its interval in digits. The interval's ends are rounded outward, so that it claims no more than is known.
struct Shown {
    low: Option<String>,
    value: Option<String>,
    high: Option<String>,
}

impl Shown {
    /// Each number has `decimals`, or else four significant digits. It has more if the interval's width would not have two.
    fn new(numbers: [Option<f64>; 3], scale: f64, decimals: Option<f64>) -> Self {
        let [low, value, high] = numbers.map(|it| Some(scale * it?));
        let for_digits =
            |digits: f64, of: f64| if of == 0.0 { 0.0 } else { digits - 1.0 - of.abs().log10().floor() };
        let least = low.zip(high).map_or(0.0, |(low, high)| for_digits(2.0, high - low));
        let show = |number: Option<f64>, round: fn(f64) -> f64| {
            let decimals = decimals.unwrap_or(for_digits(4.0, number?)).max(least).clamp(0.0, MAX_DECIMALS);
            // An edge such as 0.07 is a little more or less than that.
            let steps = (number? * 10f64.powf(decimals) * 1e3).round() / 1e3;
            Some(format!("{:.*}", decimals as usize, round(steps) / 10f64.powf(decimals) + 0.0))
        };
        Self { low: show(low, f64::floor), value: show(value, f64::round), high: show(high, f64::ceil) }
    }

    fn range(&self, show: impl Fn(String) -> String) -> Option<String> {
        match (self.low.clone().map(&show), self.high.clone().map(&show)) {
            (Some(low), Some(high)) => Some(format!("{low} to {high}")),
            (Some(low), None) => Some(format!("over {low}")),
            (None, high) => high.map(|high| format!("up to {high}")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_interval_is_rounded_outward_and_keeps_two_digits_of_its_width() {
        for (numbers, scale, value, range) in [
            ([0.999_958_6, 0.999_98, 0.999_990_8], 100.0, "99.9980", "99.9958 to 99.9991"),
            ([395.27, 402.94, 410.41], 1.0, "402.9", "395.2 to 410.5"),
            ([0.07, 0.08, 0.29], 1.0, "0.08000", "0.07000 to 0.2900"),
            ([-0.0, 0.0, 1234.2], 1.0, "0", "0 to 1235"),
        ] {
            let shown = Shown::new(numbers.map(Some), scale, None);
            assert_eq!((shown.value.as_deref(), shown.range(|it| it).as_deref()), (Some(value), Some(range)));
        }
    }
}
