//! Figures as a picture: a panel for each statistic of each metric, with a line for each of its labels.

use std::collections::BTreeMap;

use plotters::{coord::Shift, prelude::*};

use crate::{Error, Figure, Statistic, date, refuse};

/// More than this cannot be read.
const MAX_PANELS: usize = 12;
/// As many as the palette has colours that stand apart.
const MAX_LINES: usize = 12;
const PANEL_PIXELS: (u32, u32) = (960, 320);
/// How much of the panel's width and height is left empty at each side.
const MARGIN: f64 = 0.08;

type Lines<'a> = BTreeMap<String, Vec<&'a Figure>>;

/// The figures in SVG, for periods of `every` seconds. Each has a bar for its interval, and a cross if it is incomplete or lacks a slice.
pub fn chart(figures: &[Figure], every: Option<u64>) -> Result<String, Error> {
    let mut panels = BTreeMap::<_, Lines<'_>>::new();
    for figure in figures.iter().filter(|it| it.low.or(it.high).is_some()) {
        let unit = figure.unit.as_deref().or((figure.statistic == Statistic::Share).then_some("%"));
        let unit = unit.map(|unit| format!(", in {unit}")).unwrap_or_default();
        let title = format!("{}: {}{unit}, if {}", figure.name(), figure.statistic, figure.installs);
        let lines = panels.entry(title).or_default();
        let name = format!("{} {}", figure.label.as_deref().unwrap_or_default(), figure.group());
        lines.entry(name.trim().to_owned()).or_default().push(figure);
    }
    if panels.is_empty() {
        return refuse("every figure has too few reports, so there is nothing to draw");
    } else if panels.len() > MAX_PANELS || panels.values().any(|lines| lines.len() > MAX_LINES) {
        return refuse(format!(
            "a chart has at most {MAX_PANELS} panels of {MAX_LINES} lines: ask for fewer metrics or labels"
        ));
    }
    let mut svg = String::new();
    draw(&mut svg, &panels, every.unwrap_or(1))
        .or_else(|error| refuse(format!("cannot draw the chart: {error}")))?;
    // XML has no way to write these two.
    Ok(svg.replace(['\u{fffe}', '\u{ffff}'], "\u{fffd}"))
}

type Drawn = Result<(), Box<dyn std::error::Error>>;

fn draw(svg: &mut String, panels: &BTreeMap<String, Lines<'_>>, step: u64) -> Drawn {
    let (width, height) = PANEL_PIXELS;
    let whole = SVGBackend::with_string(svg, (width, height * panels.len() as u32)).into_drawing_area();
    whole.fill(&WHITE)?;
    for (area, (title, lines)) in whole.split_evenly((panels.len(), 1)).iter().zip(panels) {
        draw_panel(area, title, lines, step)?;
    }
    Ok(whole.present()?)
}

fn draw_panel(area: &DrawingArea<SVGBackend<'_>, Shift>, title: &str, lines: &Lines<'_>, step: u64) -> Drawn {
    let all = || lines.values().flatten();
    // Time counts in periods, so that each tick is the start of one. Without periods, each line has a place.
    let first = all().filter_map(|it| it.period).min();
    let x = |place: usize, figure: &Figure| {
        figure.period.zip(first).map_or(place as u64, |(period, first)| (period - first) / step) as i64
    };
    let last = lines
        .values()
        .enumerate()
        .flat_map(|(place, line)| line.iter().map(move |it| x(place, it)))
        .max()
        .unwrap_or(0);
    let tick = |&x: &i64| match (first, u64::try_from(x)) {
        (_, Err(_)) => String::new(),
        _ if x > last => String::new(),
        (Some(first), Ok(x)) => {
            date(first + x * step).replace("T00:00:00Z", "").replace(":00Z", "").replace('T', " ")
        }
        (None, _) => String::new(),
    };
    let ys = || all().flat_map(|it| [it.low, it.estimate, it.high]).flatten();
    let (low, high) = (ys().fold(f64::INFINITY, f64::min), ys().fold(f64::NEG_INFINITY, f64::max));
    let margin = if high > low { (high - low) * MARGIN } else { 1.0 };
    let side = 1 + (last as f64 * MARGIN) as i64;
    let mut chart = ChartBuilder::on(area)
        .caption(title, ("sans-serif", 18))
        .margin(12)
        .x_label_area_size(28)
        .y_label_area_size(64)
        .build_cartesian_2d(
            -side - i64::from(lines.len() > 1) * (last / 3)..last + side,
            low - margin..high + margin,
        )?;
    let scale = if all().all(|it| it.statistic == Statistic::Share) { 100.0 } else { 1.0 };
    let height = |y: &f64| ((y * scale * 1e9).round() / 1e9).to_string();
    chart
        .configure_mesh()
        .light_line_style(TRANSPARENT)
        .x_labels(7)
        .y_label_formatter(&height)
        .x_label_formatter(&tick)
        .draw()?;
    for (place, (name, line)) in lines.iter().enumerate() {
        let colour = Palette99::pick(place).to_rgba();
        let ends = |it: &Figure| {
            [it.low.unwrap_or(low - margin), it.high.unwrap_or(high + margin)].map(|y| (x(place, it), y))
        };
        let point = |it: &Figure| Some((x(place, it), it.estimate?));
        // A line joins only neighbouring periods that both have an estimate.
        let pairs = line.windows(2).filter_map(|pair| Some([point(pair[0])?, point(pair[1])?]));
        let pairs = pairs.filter(|[from, to]| to.0 == from.0 + 1);
        chart.draw_series(pairs.map(|pair| PathElement::new(pair, colour.stroke_width(2))))?;
        chart.draw_series(line.iter().filter_map(|it| Some(Circle::new(point(it)?, 3, colour.filled()))))?;
        let doubtful = line.iter().filter(|it| it.incomplete || it.missing_slices > 0);
        chart.draw_series(doubtful.map(|it| Cross::new(point(it).unwrap_or(ends(it)[0]), 7, BLACK)))?;
        let drawn = chart.draw_series(line.iter().map(|it| PathElement::new(ends(it), colour)))?;
        drawn
            .label(name)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 16, y)], colour.stroke_width(2)));
    }
    if lines.len() > 1 {
        chart
            .configure_series_labels()
            .position(SeriesLabelPosition::UpperLeft)
            .background_style(WHITE.mix(0.8))
            .draw()?;
    }
    Ok(())
}
