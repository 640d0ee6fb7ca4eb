use std::{fs, time::Duration};

use client::{Batch, Bucket, Interval, Task, follow::Gap, metric::Row};
use dap::{Draft, Layout, Meaning, Part, TaskId, Vdaf};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rand_distr::{Binomial, Distribution, Exp, Gamma, LogNormal, Normal};
use serde_json::{Value, json};

use super::*;

const HOUR: u64 = 3600;

/// The task `name`, which may name a version and a slice.
fn task(name: &str, meaning: Value, epsilon: Option<f64>) -> Task {
    let parsed: Meaning = serde_json::from_value(meaning.clone()).unwrap();
    let parts = parsed.metrics.iter().map(|metric| Part { kind: metric.kind(true), noise_weight: 1 });
    let vdaf = if parsed.is_ping() {
        Vdaf::ping(Layout::new(parts.collect()).unwrap())
    } else {
        parsed.vdaf(Draft::V18, |_| 2)
    };
    let id = TaskId(std::array::from_fn(|place| name.as_bytes().get(place).copied().unwrap_or(0)));
    let mut task = json!({
        "id": id, "name": name, "draft": Draft::V18, "vdaf": vdaf, "leader_url": "https://l/",
        "helper_url": "https://h/", "time_precision_secs": HOUR, "min_batch_size": 1, "meaning": meaning,
    });
    if let Some(epsilon) = epsilon {
        task["privacy"] = json!({ "epsilon": epsilon });
    }
    serde_json::from_value(task).unwrap()
}

fn hours(hours: Range<u64>) -> Interval {
    Interval { start: Bucket(hours.start), end: Bucket(hours.end) }
}

fn line(task: &Task, span: Range<u64>, count: u64, totals: &[i128]) -> String {
    let batch = Batch { count, span: hours(span), totals: totals.into(), incomplete: false };
    Row::new(task, batch.span, Ok(&batch), &[]).line()
}

fn ask(tasks: &[&Task], lines: &[String], question: &Question) -> Result<Answer, Error> {
    let files = Vec::from_iter(
        tasks.iter().map(|it| PublicFile::from_json(&serde_json::to_vec(it).unwrap()).unwrap()),
    );
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("batches.jsonl"), lines.concat()).unwrap();
    analyze(&files, &[folder.path().into()], question)
}

fn quantile(percent: f64) -> Question {
    Question { quantiles: vec![percent.try_into().unwrap()], ..Question::default() }
}

fn against(name: &str, label: &str, question: Question) -> Question {
    Question { compare: Some((name.into(), label.into())), ..question }
}

fn rate() -> Task {
    task("crashed", json!({ "rate": true }), None)
}

fn holds(low: Option<f64>, truth: f64, high: Option<f64>) -> bool {
    low.is_none_or(|low| low <= truth) && high.is_none_or(|high| truth <= high)
}

/// Adds both operators' noise: for each, a discrete Laplace, which is the difference of two geometric numbers.
fn with_noise(task: &Task, mut totals: Vec<i128>, rng: &mut StdRng) -> Vec<i128> {
    for (total, scale) in totals.iter_mut().zip(task.noise_scales().unwrap_or_default()) {
        // The variance of four geometric numbers is 4q / (1 - q)^2.
        let variance = scale.stddev().powi(2);
        let q = (variance + 2.0 - 2.0 * (variance + 1.0).sqrt()) / variance;
        *total += [1, -1, 1, -1]
            .map(|sign| sign * Exp::new(-q.ln()).unwrap().sample(rng) as i128)
            .iter()
            .sum::<i128>();
    }
    totals
}

/// 31 edges, each 27.6% above the last.
fn edges() -> Vec<f64> {
    (0..31).map(|step| (20.0 * 1.276f64.powi(step)).round()).collect()
}

/// A population, as the share of each bucket, and as its sorted values.
struct Population(Vec<f64>);

impl Population {
    fn of(mut draw: impl FnMut(&mut StdRng) -> f64) -> Self {
        let mut rng = StdRng::seed_from_u64(1);
        let mut values = Vec::from_iter((0..400_000).map(|_| draw(&mut rng).max(0.0)));
        values.sort_by(f64::total_cmp);
        Self(values)
    }

    fn quantile(&self, percent: f64) -> f64 {
        self.0[(self.0.len() as f64 * percent / 100.0) as usize]
    }

    /// The buckets of `count` random members.
    fn sample(&self, mut count: u64, rng: &mut StdRng) -> Vec<i128> {
        let mut passed = 0;
        Vec::from_iter(edges().into_iter().chain([f64::INFINITY]).map(|edge| {
            let up_to = self.0.partition_point(|&value| value <= edge);
            let share = (up_to - passed) as f64 / (self.0.len() - passed).max(1) as f64;
            let drawn = Binomial::new(count, share).unwrap().sample(rng);
            (passed, count) = (up_to, count - drawn);
            drawn.into()
        }))
    }
}

const TRIALS: u64 = 1000;

#[track_caller]
fn assert_covers(what: &str, figures: &[&Figure], is_right: impl Fn(&Figure) -> bool) {
    let right = figures.iter().filter(|it| is_right(it)).count() as u64;
    println!("{what}: {right} of {}", figures.len());
    assert!(
        figures.len() as u64 == TRIALS && right * 100 >= TRIALS * 93,
        "{what}: {right} of {}",
        figures.len()
    );
}

/// One trial in each period, which adds up two batches.
fn trials(
    task: &Task,
    question: Question,
    mut draw: impl FnMut(&mut StdRng) -> (u64, Vec<i128>),
) -> Vec<Figure> {
    let mut rng = StdRng::seed_from_u64(2);
    let lines = Vec::from_iter((0..2 * TRIALS).map(|hour| {
        let (count, totals) = draw(&mut rng);
        line(task, hour..hour + 1, count, &with_noise(task, totals, &mut rng))
    }));
    ask(&[task], &lines, &Question { every: Some(2 * HOUR), ..question }).unwrap().figures
}

#[test]
fn the_intervals_of_quantiles_and_of_their_changes_hold_the_truth() {
    let lognormal = LogNormal::new(6.5, 0.9).unwrap();
    let populations = [
        ("lognormal", Population::of(|rng| lognormal.sample(rng))),
        ("exponential", Population::of(|rng| Exp::new(0.001).unwrap().sample(rng))),
        ("gamma", Population::of(|rng| Gamma::new(4.0, 200.0).unwrap().sample(rng))),
        ("tight normal", Population::of(|rng| Normal::new(540.0, 45.0).unwrap().sample(rng))),
        ("tight lognormal", Population::of(|rng| LogNormal::new(6.27, 0.2).unwrap().sample(rng))),
        ("normal", Population::of(|rng| Normal::new(900.0, 200.0).unwrap().sample(rng))),
        (
            "two humps",
            Population::of(|rng| lognormal.sample(rng) / if rng.random_bool(0.6) { 12.0 } else { 1.0 }),
        ),
        (
            "timeouts",
            Population::of(|rng| if rng.random_bool(0.04) { 3000.0 } else { lognormal.sample(rng) }),
        ),
    ];
    for (name, control) in &populations {
        let treatment = Population(control.0.iter().map(|value| value * 1.108).collect());
        for (count, epsilon) in [(250, None), (25_000, None), (5_000, Some(1.0)), (500_000, Some(0.1))] {
            let task = task("load", json!({ "buckets": edges(), "by": { "arm": ["a", "b"] } }), epsilon);
            let question = Question {
                quantiles: [50.0, 95.0].map(|it| it.try_into().unwrap()).into(),
                ..Question::default()
            };
            let draw = |rng: &mut StdRng| {
                (2 * count, [control.sample(count, rng), treatment.sample(count, rng)].concat())
            };
            let figures = trials(&task, against("arm", "a", question.clone()), draw);
            for percent in question.quantiles {
                let what = format!("{name}, {count} reports, epsilon {epsilon:?}, p{percent}");
                let is_wanted =
                    |it: &&Figure| it.statistic == Statistic::Quantile(percent) && it.labels["arm"] == "b";
                let (figures, truth) =
                    (Vec::from_iter(figures.iter().filter(is_wanted)), treatment.quantile(percent.into()));
                assert_covers(&what, &figures, |it| it.low.is_some() && holds(it.low, truth, it.high));
                assert_covers(&format!("{what}, buckets"), &figures, |it| {
                    holds(it.bucket_low, truth, it.bucket_high)
                });
                assert_covers(&format!("{what}, change"), &figures, |it| {
                    holds(it.change_low, 0.108, it.change_high)
                });
            }
        }
    }
}

#[test]
fn values_that_crowd_into_a_few_buckets_have_bounds_but_no_estimate() {
    let task = task(
        "load",
        json!({ "buckets": [320, 400, 500, 630, 800, 1000], "by": { "arm": ["a", "b"] } }),
        None,
    );
    let totals = [[0, 0, 5000, 5000, 0, 0, 0], [0, 0, 5000, 5000, 1, 0, 0]].concat();
    let answer =
        ask(&[&task], &[line(&task, 0..1, 20_001, &totals)], &against("arm", "a", quantile(95.0))).unwrap();
    let [_, it] = &answer.figures[..] else { panic!("{answer:?}") };
    assert_eq!((it.estimate, it.low, it.high), (None, Some(500.0), Some(630.0)));
    assert_eq!((it.change, it.difference_low, it.difference_high), (None, Some(-130.0), Some(130.0)));
}

#[test]
fn a_slice_whose_reports_count_in_an_earlier_period_or_nowhere_is_missing_also_from_a_comparison() {
    let slices = ["a,country=DE", "a,country=IS", "b,country=DE", "c,country=DE"];
    let slices = slices.map(|labels| task(&format!("crashed::arm={labels}"), json!({ "rate": true }), None));
    let lines = [(0, 0..1), (0, 1..2), (1, 0..2), (2, 0..1), (2, 1..2)]
        .map(|(slice, span)| line(&slices[slice], span, 10, &[1]));
    let ask = |question| ask(&slices.each_ref(), &lines, &against("arm", "a", question)).unwrap();
    let missing = |answer: &Answer| Vec::from_iter(answer.figures.iter().map(|it| it.missing_slices));
    assert_eq!(missing(&ask(Question::default())), [0, 0]);
    let answer = ask(Question { start: Some(HOUR), ..Question::default() });
    assert_eq!(missing(&answer), [1, 1]);
    assert!(answer.notes[0].contains("cross an edge") && answer.notes[1].contains("arm=c"), "{answer:?}");
}

#[test]
fn a_mark_holds_whichever_copy_of_a_batch_has_it() {
    let sound = line(&rate(), 0..1, 10, &[1]);
    let marked = sound.replace(r#""incomplete":false"#, r#""incomplete":true"#);
    for lines in [[sound.clone(), marked.clone()], [marked, sound]] {
        let figures = ask(&[&rate()], &lines, &Question::default()).unwrap().figures;
        assert_eq!((figures[0].reports, figures[0].batches, figures[0].incomplete), (10, 1, true));
    }
}

#[test]
fn a_rise_of_p95_inside_one_bucket_is_found() {
    let control = Population::of(|rng| LogNormal::new(6.48, 0.9).unwrap().sample(rng));
    let treatment = Population(control.0.iter().map(|value| value * 1.108).collect());
    let bucket = |it: &Population| edges().partition_point(|&edge| edge < it.quantile(95.0));
    assert_eq!(bucket(&control), bucket(&treatment));
    for epsilon in [None, Some(1.0)] {
        let task = task("load", json!({ "buckets": edges(), "by": { "arm": ["a", "b"] } }), epsilon);
        let draw = |rng: &mut StdRng| {
            (50_000, [control.sample(25_000, rng), treatment.sample(25_000, rng)].concat())
        };
        let figures = trials(&task, against("arm", "A", quantile(95.0)), draw);
        let figures = Vec::from_iter(figures.iter().filter(|it| it.labels["arm"] == "b"));
        println!("{:?}", (figures[0].change_low, figures[0].change, figures[0].change_high));
        assert_covers("the rise", &figures, |it| it.change_low > Some(0.03) && it.change_high.unwrap() < 0.2);
    }
}

#[test]
fn the_intervals_of_rates_and_of_their_differences_hold_the_truth_and_are_not_much_wider_than_they_must_be() {
    for (count, rate, epsilon) in [
        (20, 0.01, None),
        (50, 0.5, None),
        (10_000, 0.01, None),
        (10_000, 0.01, Some(0.1)),
        (2_000, 0.6, Some(0.1)),
    ] {
        let task = task("crashed", json!({ "rate": true, "by": { "arm": ["a", "b"] } }), epsilon);
        let draw = |rng: &mut StdRng| {
            let yes =
                [rate, 1.5 * rate].map(|rate| i128::from(Binomial::new(count, rate).unwrap().sample(rng)));
            (2 * count, yes.into_iter().flat_map(|yes| [i128::from(count) - yes, yes]).collect())
        };
        let figures = trials(&task, against("arm", "a", Question::default()), draw);
        let figures = Vec::from_iter(figures.iter().filter(|it| it.labels["arm"] == "b"));
        let what = format!("{count} reports at {rate}, epsilon {epsilon:?}");
        assert_covers(&what, &figures, |it| it.estimate.is_some() && holds(it.low, 1.5 * rate, it.high));
        assert_covers(&format!("{what}, difference"), &figures, |it| {
            holds(it.difference_low, 0.5 * rate, it.difference_high)
        });
        assert_covers(&format!("{what}, change"), &figures, |it| holds(it.change_low, 0.5, it.change_high));
        let missed = figures.iter().filter(|it| !holds(it.low, 1.5 * rate, it.high)).count();
        assert!(count < 1000 || missed > 20, "{what}: only {missed} intervals miss");
    }
}

#[test]
fn the_interval_of_a_pings_mean_holds_the_truth_even_if_every_value_is_0_or_the_most() {
    for epsilon in [None, Some(1.0), Some(0.05)] {
        let metrics = json!({ "metrics": [{ "name": "tabs", "mean": { "max": 100 } }] });
        let task = task("daily", metrics, epsilon);
        let draw = |rng: &mut StdRng| {
            (5_000, vec![100 * i128::from(Binomial::new(2_000, 0.3).unwrap().sample(rng)), 2_000])
        };
        let figures = trials(&task, Question::default(), draw);
        assert_covers(&format!("epsilon {epsilon:?}"), &Vec::from_iter(&figures), |it| {
            it.high < Some(60.0) && holds(it.low, 30.0, it.high)
        });
    }
}

#[test]
fn versions_are_added_up_at_the_edges_that_they_share() {
    let old = task("load", json!({ "buckets": [10, 20, 40] }), None);
    let new = task("load::version=2", json!({ "buckets": [15, 20, 30, 40, 80] }), None);
    let lines = [line(&old, 0..1, 10, &[1, 1, 8, 0]), line(&new, 0..1, 10, &[1, 1, 7, 0, 0, 1])];
    let Answer { figures, notes } = ask(&[&old, &new], &lines, &quantile(50.0)).unwrap();
    let [figure] = &figures[..] else { panic!("{figures:?}") };
    assert_eq!(
        (figure.reports, figure.batches, figure.bucket_low, figure.bucket_high),
        (20, 2, Some(20.0), Some(40.0))
    );
    assert_eq!(notes, [r#"only the edges that their versions share were used of "load""#]);

    let apart =
        ask(&[&old, &new], &lines, &Question { by: vec!["version".into()], ..quantile(50.0) }).unwrap();
    assert_eq!((apart.figures.len(), apart.notes.len()), (2, 0));
    let alone = ask(&[&old], &lines, &quantile(50.0)).unwrap();
    assert!(alone.figures[0].reports == 10 && alone.notes[0].contains("load::version=2"), "{alone:?}");
}

#[test]
fn labels_are_added_up_by_name_whatever_their_order() {
    let old = task("theme", json!({ "labels": ["light", "dark"] }), None);
    let new = task("theme::version=2", json!({ "labels": ["dark", "light"] }), None);
    let lines = [line(&old, 0..1, 3, &[1, 2]), line(&new, 0..1, 30, &[20, 10])];
    let figures = ask(&[&old, &new], &lines, &Question::default()).unwrap().figures;
    let totals = Vec::from_iter(figures.iter().map(|it| (it.label.as_deref().unwrap(), it.total.unwrap())));
    assert_eq!(totals, [("light", 11), ("dark", 22)]);
}

#[test]
fn unlike_versions_are_neither_added_up_nor_compared() {
    for (old, new, cause) in [
        (json!({ "buckets": [1], "unit": "ms" }), json!({ "buckets": [1], "unit": "s" }), "different units"),
        (json!({ "buckets": [1] }), json!({ "labels": ["a", "b"] }), "different types"),
        (json!({ "labels": ["a", "b"] }), json!({ "labels": ["a", "c"] }), "different labels"),
        (
            json!({ "labels": ["a", "b"], "mean": { "max": 5 } }),
            json!({ "labels": ["a", "b"], "mean": { "max": 9 } }),
            "max",
        ),
    ] {
        let (old, new) = (task("t", old, None), task("t::version=2", new, None));
        let lines = [&old, &new].map(|task| line(task, 0..1, 2, &[1, 1]));
        for question in [quantile(50.0), against("version", "1", quantile(50.0))] {
            let error = ask(&[&old, &new], &lines, &question).unwrap_err().to_string();
            assert!(error.contains(cause), "{error}");
        }
    }
}

#[test]
fn a_batch_of_another_task_with_the_same_name_is_never_added() {
    let [own, other] = [1, 2].map(|edge| task("load", json!({ "buckets": [edge] }), None));
    let error = ask(&[&own], &[line(&other, 0..1, 2, &[1, 1])], &quantile(50.0)).unwrap_err();
    assert!(error.to_string().contains("line 1: this batch has other buckets"), "{error}");

    let with_id =
        line(&own, 1..2, 2, &[1, 1]).replacen('{', &format!(r#"{{"task_id":"{}","#, TaskId([9; 32])), 1);
    let answer = ask(&[&own], &[line(&own, 0..1, 2, &[1, 1]), with_id], &quantile(50.0)).unwrap();
    assert!(answer.figures[0].reports == 2 && answer.notes[0].starts_with("left out"), "{answer:?}");
}

#[test]
fn a_batch_counts_once_however_often_it_was_saved_and_one_that_overlaps_it_is_refused() {
    let batch = line(&rate(), 0..2, 10, &[3]);
    let answer =
        ask(&[&rate()], &[batch.clone(), "\r\n".into(), format!("\u{feff}{batch}")], &Question::default())
            .unwrap();
    assert_eq!((answer.figures[0].reports, answer.figures[0].total, answer.notes.len()), (10, Some(3), 0));
    for other in [line(&rate(), 0..2, 10, &[4]), line(&rate(), 1..3, 10, &[3])] {
        let error = ask(&[&rate()], &[batch.clone(), other], &Question::default()).unwrap_err();
        assert!(error.to_string().contains("line 2: another batch"), "{error}");
    }
}

#[test]
fn only_the_periods_with_a_marked_skipped_or_absent_batch_are_incomplete() {
    let task = rate();
    let mut lines =
        Vec::from_iter([0, 1, 2, 3, 4, 6, 7, 8].map(|hour| line(&task, hour..hour + 1, 10, &[1])));
    lines[2] = lines[2].replace(r#""incomplete":false"#, r#""incomplete":true"#);
    lines.push(Row::new(&task, hours(9..10), Err(&Gap::Lost), &[]).line());
    let answer = ask(&[&task], &lines, &Question { every: Some(2 * HOUR), ..Question::default() }).unwrap();
    assert_eq!(
        Vec::from_iter(answer.figures.iter().map(|it| it.incomplete)),
        [false, true, true, false, true]
    );
    assert!(
        answer.notes.len() == 2 && answer.notes.iter().all(|it| it.starts_with("INCOMPLETE")),
        "{answer:?}"
    );

    let whole = Question { start: Some(6 * HOUR), end: Some(9 * HOUR), ..Question::default() };
    let answer = ask(&[&task], &lines, &whole).unwrap();
    assert_eq!((answer.figures[0].reports, answer.figures[0].incomplete, answer.notes.len()), (30, false, 0));
}

#[test]
fn a_missing_numbered_batch_makes_its_time_incomplete() {
    let numbered = |number, hour| {
        line(&rate(), hour..hour + 1, 10, &[1]).replacen('{', &format!(r#"{{"batch":{number},"#), 1)
    };
    let lines = [numbered(1, 0), numbered(2, 0), numbered(3, 1), numbered(5, 2), numbered(6, 3)];
    let mut task = rate();
    task.options.batch_size = Some(10);
    let figures =
        ask(&[&task], &lines, &Question { every: Some(HOUR), ..Question::default() }).unwrap().figures;
    assert_eq!(
        Vec::from_iter(figures.iter().map(|it| (it.reports, it.incomplete))),
        [(20, false), (10, true), (10, true), (10, false)]
    );
}

#[test]
fn slices_are_added_up_and_one_that_lags_is_counted() {
    let slices = ["DE", "US"]
        .map(|country| task(&format!("crashed::country={country}"), json!({ "rate": true }), None));
    let [germany, states] = &slices;
    let lines = [line(germany, 0..1, 10, &[1]), line(germany, 1..2, 10, &[2]), line(states, 0..1, 100, &[4])];
    let totals = |question: Question| {
        let figures = ask(&[germany, states], &lines, &question).unwrap().figures;
        Vec::from_iter(figures.iter().map(|it| (it.total.unwrap(), it.missing_slices)))
    };
    assert_eq!(totals(Question::default()), [(7, 1)]);
    assert_eq!(totals(Question { every: Some(HOUR), ..Question::default() }), [(5, 0), (2, 1)]);
    assert_eq!(totals(Question { by: vec!["country".into()], ..Question::default() }), [(3, 0), (4, 0)]);
    assert_eq!(
        totals(Question { only: [("country".into(), "us".into())].into(), ..Question::default() }),
        [(4, 0)]
    );
}

#[test]
fn a_mistyped_question_is_refused_with_what_there_is() {
    let task = task("crashed", json!({ "rate": true, "by": { "arm": ["a", "b"] } }), None);
    let week = Duration::from_hours(7 * 24).as_secs();
    for (question, cause) in [
        (Question { metrics: vec!["crash".into()], ..Question::default() }, r#"the files have "crashed""#),
        (Question { by: vec!["branch".into()], ..Question::default() }, r#"it has "arm", "version""#),
        (against("arm", "c", Question::default()), r#"it has "a", "b""#),
        (Question { every: Some(week), ..Question::default() }, "give the start"),
        (Question { every: Some(HOUR / 2), ..Question::default() }, "a multiple of the time precision"),
        (Question { start: Some(HOUR), ..Question::default() }, "no saved batch"),
    ] {
        let error = ask(&[&task], &[line(&task, 0..1, 4, &[1; 4])], &question).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn a_chart_shows_labels_as_text() {
    let task = task("crashed", json!({ "rate": true, "by": { "arm": ["<a>", "b&c"] } }), None);
    let lines = [0, 1].map(|hour| line(&task, hour..hour + 1, 40, &[10; 4]));
    for every in [None, Some(HOUR)] {
        let figures =
            ask(&[&task], &lines, &Question { every, by: vec!["arm".into()], ..Question::default() })
                .unwrap()
                .figures;
        let svg = chart(&figures).unwrap();
        assert!(svg.contains("arm=&lt;a&gt;") && svg.contains("arm=b&amp;c"), "{svg}");
    }
}

#[test]
fn no_damaged_line_panics() {
    let task =
        task("load", json!({ "buckets": [-5, 0, 10, 20, 40], "by": { "arm": ["a", "b"] } }), Some(1.0));
    let sound: Value = serde_json::from_str(&line(&task, 1..2, 6000, &[500; 12])).unwrap();
    let odd = [
        json!(null),
        json!(0),
        json!(-700),
        json!(1),
        json!(7200),
        json!(u64::MAX),
        json!(i64::MIN),
        json!("x"),
        json!([]),
    ];
    let fields = [
        "start",
        "end",
        "count",
        "batch",
        "version",
        "reports_start",
        "reports_end",
        "skipped",
        "incomplete",
    ];
    let (mut rng, mut answered) = (StdRng::seed_from_u64(3), 0);
    for _ in 0..2000 {
        let mut damage = || {
            let mut line = sound.clone();
            for _ in 0..rng.random_range(0..4) {
                let value = odd[rng.random_range(..odd.len())].clone();
                match fields.get(rng.random_range(..2 * fields.len())) {
                    Some(&field) => line[field] = value,
                    None => line["totals"][rng.random_range(..12usize)] = value,
                }
            }
            format!("{line}\n")
        };
        let question = against("arm", "a", Question { every: Some(HOUR), ..quantile(50.0) });
        for lines in [vec![damage()], vec![damage(), damage()]] {
            answered += u32::from(
                ask(&[&task], &lines, &question).is_ok_and(|answer| chart(&answer.figures).is_ok()),
            );
        }
    }
    assert!(answered > 500, "{answered}");
}
