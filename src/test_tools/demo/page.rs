//! The story as one HTML page, with its charts in SVG. It needs no script and no other file.

use indicatif::HumanCount;
use lab::run::Second;

use super::{plot::Plot, story::Outcome};

/// The size of a chart's plotting area, in its own units.
const WIDTH: f64 = 900.0;
const HEIGHT: f64 = 150.0;

const STYLE: &str = "
:root { color-scheme: light dark; font: 16px/1.45 system-ui, sans-serif }
body { max-width: 62rem; margin: 2rem auto; padding: 0 1rem }
h2 { font-size: 1.1rem; margin: 1.5rem 0 0 }
h2 span { font-weight: normal; margin-left: 1rem }
text { fill: currentColor; font-size: 12px }
rect { fill: #8882 }
line { stroke: #8885 }
path { fill: none; stroke: currentColor; stroke-width: 2; stroke-linejoin: round; stroke-linecap: round }
.line-0 { color: #2b7bd6 } .line-1 { color: #e07b1a }
.holds { color: #1a9641 } .broken { color: #d7191c }
";

/// A line in a chart: its name, and its value in each second that has one.
type Series = (&'static str, fn(&Second) -> Option<f64>);

pub(super) fn render(plot: &Plot, seconds: &[Second], outcomes: &[Outcome]) -> String {
    let charts: [(&str, &[Series]); 3] = [
        ("Reports a second", &[("offered", |it| Some(it.offered)), ("accepted", |it| Some(it.accepted))]),
        ("Backlog", &[("reports stored and not yet summed", |it| Some(it.backlog? as f64))]),
        (
            "Upload latency, ms",
            &[("median", |it| Some(it.latency?.p50_ms)), ("p99", |it| Some(it.latency?.p99_ms))],
        ),
    ];
    let charts: String = charts.map(|(title, series)| chart(title, series, plot, seconds)).concat();
    let acts = plot.acts.iter().map(|act| {
        format!("<li><b>{}</b>, from {} s. {}</li>", act.title, act.begins.as_secs(), escape(&act.caption))
    });
    let verdicts = outcomes.iter().map(|Outcome { promise, words, holds, evidence }| {
        let (class, verdict) = if *holds { ("holds", "holds") } else { ("broken", "is broken") };
        format!("<p><b class='{class}'>{promise:?} {verdict}.</b> {words}<br>{}</p>", escape(evidence))
    });
    format!(
        "<!doctype html>\n<html lang='en'><meta charset='utf-8'><meta name='viewport' content='width=device-width'>\n\
         <title>A day of splitsum</title><style>{STYLE}</style>\n<h1>A day of splitsum</h1><p>{}</p>\n{charts}\n\
         <h2>What happened</h2><ol>{}</ol>\n<h2>The promises</h2>{}</html>\n",
        escape(&plot.setting),
        String::from_iter(acts),
        String::from_iter(verdicts)
    )
}

fn chart(title: &str, series: &[Series], plot: &Plot, seconds: &[Second]) -> String {
    let end = seconds.last().map_or(plot.scenario.duration, |last| last.at.max(plot.scenario.duration));
    let values = series.iter().flat_map(|(_, value)| seconds.iter().filter_map(value));
    let top = round_up(values.fold(10.0, f64::max));
    let x = |at: std::time::Duration| WIDTH * at.as_secs_f64() / end.as_secs_f64();
    let y = |value: f64| HEIGHT * (1.0 - value / top);

    let mut shapes = String::new();
    for (number, act) in plot.acts.iter().enumerate() {
        let (left, right) = (x(act.begins), x(plot.acts.get(number + 1).map_or(end, |next| next.begins)));
        if number % 2 == 1 {
            shapes += &format!("<rect x='{left:.1}' width='{:.1}' height='{HEIGHT}'/>", right - left);
        }
        shapes += &format!("<text x='{left:.1}' y='-8'>{}</text>", act.title);
        shapes += &format!("<text x='{left:.1}' y='{}'>{} s</text>", HEIGHT + 16.0, act.begins.as_secs());
    }
    for value in [0.0, top / 2.0, top] {
        let (y, label) = (y(value), HumanCount(value as u64));
        shapes += &format!(
            "<line x2='{WIDTH}' y1='{y}' y2='{y}'/><text x='-8' y='{y}' text-anchor='end'>{label}</text>"
        );
    }
    let mut legend = String::new();
    for (number, (name, value)) in series.iter().enumerate() {
        // A second without a value leaves a gap in the line.
        let mut pen = 'M';
        let mut path = String::new();
        for second in seconds {
            let point = value(second).map(|value| format!("{pen}{:.1} {:.1}", x(second.at), y(value)));
            pen = if point.is_some() { 'L' } else { 'M' };
            path.extend(point);
        }
        shapes += &format!("<path class='line-{number}' d='{path}'/>");
        legend += &format!("<span class='line-{number}'>― {name}</span>");
    }
    let view = format!("-75 -25 {} {}", WIDTH + 85.0, HEIGHT + 50.0);
    format!("<h2>{title}{legend}</h2><svg role='img' aria-label='{title}' viewBox='{view}'>{shapes}</svg>\n")
}

/// The least number with one significant digit that is not below `value`.
fn round_up(value: f64) -> f64 {
    let unit = 10_f64.powf(value.log10().floor());
    (value / unit).ceil() * unit
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
