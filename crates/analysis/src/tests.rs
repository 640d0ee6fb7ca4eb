mod due;
mod intervals;
mod naive;
mod released;

use std::{fs, ops::Range, time::Duration};

use client::{Batch, Bucket, Interval, SliceList, Task, Time, follow::Gap, metric::Row};
use dap::{Draft, Layout, Meaning, Part, PublicBy, SliceName, TaskId, Vdaf};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};

use super::*;

const HOUR: u64 = 3600;
/// How long a published task's reports can wait.
const EXPIRY_HOURS: u64 = 3;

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

fn file_of(task: &Task) -> PublicFile {
    PublicFile::from_json(&serde_json::to_vec(task).unwrap()).unwrap()
}

/// The public file of a version that is sliced by country, or not at all if its one slice has no label. Each slice comes with the hours
/// from when it was added to when it ends. The tasks are those of the slices.
fn publish(task: &Task, slices: &[(&str, Range<u64>)]) -> (PublicFile, Vec<Task>) {
    publish_after(None, task, slices)
}

/// The same, where the file may replace an `earlier` one in the hour 1000.
fn publish_after(
    earlier: Option<&PublicFile>,
    task: &Task,
    slices: &[(&str, Range<u64>)],
) -> (PublicFile, Vec<Task>) {
    let whole = SliceName::of(&task.name);
    let (mut added, mut ends, mut tasks) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
    for (label, life) in slices {
        let labels = Labels::from_iter((!label.is_empty()).then(|| ("country".into(), (*label).into())));
        let name = SliceName { labels, ..whole.clone() };
        let mut task = Task { name: name.to_string(), ..task.clone() };
        task.id = task.salted_id([1; TaskId::SALT_BYTES].map(|it| it + label.len() as u8));
        added.insert(name.clone(), (task.id, Some(Time(life.start * HOUR))));
        ends.extend(life.end.checked_mul(HOUR).map(|end| (name, (task.id, Time(end)))));
        tasks.push(task);
    }
    let added_at = added.values().filter_map(|it| it.1).min();
    let mut members = json!(tasks[0]).as_object().unwrap().clone();
    if !slices[0].0.is_empty() {
        let shared = Task { name: whole.name, ..task.clone() };
        let public_by = PublicBy([("country".into(), slices.iter().map(|it| it.0.into()).collect())].into());
        let list = SliceList::new((&shared, whole.version, &public_by), added_at, &added);
        let list = earlier.iter().fold(list, |list, earlier| list.after(earlier, Time(1000 * HOUR)));
        members
            .extend([json!(shared), json!(list)].into_iter().flat_map(|it| it.as_object().unwrap().clone()));
    }
    members.insert("added_at".into(), json!(added_at));
    members.insert("expire_after_secs".into(), json!(EXPIRY_HOURS * HOUR));
    let read = |members: &_| PublicFile::from_json(&serde_json::to_vec(members).unwrap()).unwrap();
    members.extend(read(&members).members_for_ends(&ends).unwrap_or_default());
    (read(&members), tasks)
}

/// The line as an earlier release wrote it, without these fields.
fn without(line: &str, fields: &[&str]) -> String {
    let mut row: serde_json::Map<_, _> = serde_json::from_str(line).unwrap();
    row.retain(|key, _| !fields.contains(&&**key));
    format!("{}\n", json!(row))
}

const ADDED_IN_0_8: [&str; 3] = ["reports_start", "reports_end", "incomplete"];

fn ask(tasks: &[&Task], lines: &[String], question: &Question) -> Result<Answer, Error> {
    ask_files(&Vec::from_iter(tasks.iter().copied().map(file_of)), lines, question)
}

fn ask_files(files: &[PublicFile], lines: &[String], question: &Question) -> Result<Answer, Error> {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("batches.jsonl"), lines.concat()).unwrap();
    analyze(files, &[folder.path().into()], question)
}

/// The hour from which the notes say that later numbered batches may add to the figures.
fn unsettled_from(notes: &[String]) -> Option<u64> {
    let date =
        notes.iter().find_map(|it| it.split_once("may add to the figures from ")?.1.strip_suffix(" on"))?;
    Some(
        humantime::parse_rfc3339(date).unwrap().duration_since(std::time::UNIX_EPOCH).unwrap().as_secs()
            / HOUR,
    )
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
    assert!(answer.notes[1].contains("cross an edge") && answer.notes[0].contains("arm=c"), "{answer:?}");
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
    let own = task("load", json!({ "mean": { "max": 60 }, "unit": "s" }), None);
    for (meaning, epsilon, total) in [
        (json!({ "labels": ["a"], "mean": { "max": 60 }, "unit": "s" }), None, 4),
        (json!({ "mean": { "max": 60 }, "unit": "ms" }), None, 4),
        (json!({ "mean": { "max": 60 }, "unit": "s" }), Some(1.0), 4),
        (json!({ "mean": { "max": 600 }, "unit": "s" }), None, 121),
    ] {
        let old = without(&line(&task("load", meaning, epsilon), 0..1, 2, &[total]), &["task_id"]);
        let error = ask(&[&own], &[old], &quantile(50.0)).unwrap_err();
        assert!(error.to_string().contains("line 1: this batch has other buckets"), "{error}");
    }

    let with_id = line(&Task { id: TaskId([9; 32]), ..own.clone() }, 1..2, 2, &[1]);
    let answer =
        ask(&[&own], &[without(&line(&own, 0..1, 2, &[1]), &["task_id"]), with_id], &quantile(50.0)).unwrap();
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
    assert_eq!(totals(Question { by: vec!["country".into()], ..Question::default() }), [(3, 0), (4, 1)]);
    assert_eq!(
        totals(Question { only: [("country".into(), "us".into())].into(), ..Question::default() }),
        [(4, 1)]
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
        let svg = chart(&figures, every).unwrap();
        assert!(svg.contains("arm=&lt;a&gt;") && svg.contains("arm=b&amp;c"), "{svg}");
    }
}

#[test]
fn a_chart_draws_each_period_at_its_own_time_and_joins_only_neighbours() {
    let lines = [0, 2, 5, 7].map(|hour| line(&rate(), hour..hour + 1, 40, &[10]));
    let question = Question { every: Some(HOUR), ..Question::default() };
    let svg = chart(&ask(&[&rate()], &lines, &question).unwrap().figures, question.every).unwrap();
    let places =
        svg.split("<circle cx=\"").skip(1).map(|rest| rest.split('"').next().unwrap().parse().unwrap());
    let places: Vec<f64> = places.collect();
    let hours = places.iter().map(|x| (7.0 * (x - places[0]) / (places[3] - places[0])).round());
    assert_eq!(Vec::from_iter(hours), [0.0, 2.0, 5.0, 7.0]);
    assert!(!svg.contains(r#"stroke-width="2""#), "{svg}");
}

#[test]
fn a_dimension_named_version_is_the_tasks_own() {
    let task = task("crashed", json!({ "rate": true, "by": { "version": ["1", "2"] } }), None);
    let totals = |question: Question| {
        let figures = ask(&[&task], &[line(&task, 0..1, 200, &[99, 1, 50, 50])], &question).unwrap().figures;
        Vec::from_iter(figures.iter().map(|it| format!("{} {}", it.group(), it.total.unwrap())))
    };
    assert_eq!(
        totals(Question { by: vec!["version".into()], ..Question::default() }),
        ["version=1 1", "version=2 50"]
    );
    assert_eq!(
        totals(Question { only: [("version".into(), "2".into())].into(), ..Question::default() }),
        [" 50"]
    );
    assert_eq!(
        totals(Question { by: vec!["task_version".into()], ..Question::default() }),
        ["task_version=1 51"]
    );
}

#[test]
fn a_label_is_the_same_in_another_case() {
    let old = task("crashed", json!({ "rate": true, "by": { "arm": ["Control", "b"] } }), None);
    let new = task("crashed::version=2", json!({ "rate": true, "by": { "arm": ["control", "b"] } }), None);
    let lines = [line(&old, 0..1, 200, &[90, 10, 90, 10]), line(&new, 0..1, 200, &[50, 50, 50, 50])];
    let figures =
        ask(&[&new, &old], &lines, &against("arm", "control", Question::default())).unwrap().figures;
    let rows = Vec::from_iter(figures.iter().map(|it| (&*it.labels["arm"], it.reports, it.change)));
    assert_eq!(rows, [("Control", 200, None), ("b", 200, Some(0.0))]);
}

#[test]
fn a_file_whose_labels_have_been_edited_is_refused() {
    let [own, edited] =
        [["b", "a"], ["a", "b"]].map(|arms| task("t", json!({ "rate": true, "by": { "arm": arms } }), None));
    let id = own.salted_id([1; TaskId::SALT_BYTES]);
    let [own, edited] = [own, edited].map(|task| Task { id, ..task });
    let lines = [line(&own, 0..1, 4, &[1; 4])];
    assert!(ask(&[&own], &lines, &Question::default()).is_ok());
    let error = ask(&[&edited], &lines, &Question::default()).unwrap_err().to_string();
    assert!(error.contains("they have been changed"), "{error}");
}

#[test]
fn a_batch_is_dated_by_the_copy_that_knows_its_reports() {
    let batch = Batch { count: 10, span: hours(2..3), totals: vec![1], incomplete: false };
    let new = Row::new(&rate(), hours(0..3), Ok(&batch), &[]).line();
    let old = without(&new, &ADDED_IN_0_8);
    for lines in [[old.clone(), new.clone()], [new, old]] {
        let answer = ask(&[&rate()], &lines, &Question { start: Some(HOUR), ..Question::default() }).unwrap();
        assert_eq!(
            (answer.figures[0].reports, answer.figures[0].reports_start, answer.notes.len()),
            (10, 2 * HOUR, 0)
        );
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
        "task_id",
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
                ask(&[&task], &lines, &question)
                    .is_ok_and(|answer| chart(&answer.figures, question.every).is_ok()),
            );
        }
    }
    assert!(answered > 500, "{answered}");
}
