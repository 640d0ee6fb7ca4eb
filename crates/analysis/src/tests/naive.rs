//! Random reports, slices, versions and batches, against a plain sum of the reports.

use rand::seq::{IndexedRandom, SliceRandom};

use super::*;

/// The hours that questions are about.
const HOURS: Range<u64> = 24..36;
const ARMS: [&str; 2] = ["a", "b"];

struct Report {
    hour: u64,
    arm: usize,
    yes: bool,
}

struct Collected {
    /// Its slice's, with the version.
    labels: Labels,
    hours: Range<u64>,
    reports: Vec<Report>,
    line: String,
    is_withheld: bool,
}

impl Collected {
    fn reported(&self) -> Range<u64> {
        self.reports[0].hour..self.reports[self.reports.len() - 1].hour + 1
    }
}

/// Batches that have all of a slice's reports. Unless they `may_cross`, none has reports of two hours.
fn collect(task: &Task, life: Range<u64>, may_cross: bool, rng: &mut StdRng) -> Vec<Collected> {
    // A report can wait for a numbered batch, so only a much later one shows that its hour has no more.
    let waits = if task.is_leader_selected() { EXPIRY_HOURS } else { 0 };
    let end = life.end.min(HOURS.end) + waits + u64::from(task.is_leader_selected());
    let (mut all, mut reports, mut start) = (Vec::new(), Vec::new(), life.start);
    let SliceName { version, mut labels, .. } = SliceName::of(&task.name);
    labels.insert("version".into(), version.to_string());
    let mut close = |reports: &mut Vec<Report>, hours: Range<u64>| {
        let mut totals = vec![0; 4];
        reports.iter().for_each(|it| totals[2 * it.arm + usize::from(it.yes)] += 1);
        let mut reports = std::mem::take(reports);
        reports.sort_by_key(|it| it.hour);
        let mut it =
            Collected { labels: labels.clone(), hours, reports, line: String::new(), is_withheld: false };
        let batch = Batch {
            count: it.reports.len() as u64,
            span: super::hours(it.reported()),
            totals,
            incomplete: false,
        };
        let number = all.len() as u64 + 1;
        let query = if task.is_leader_selected() { number..number + 1 } else { it.hours.clone() };
        it.line = Row::new(task, super::hours(query), Ok(&batch), &[]).line();
        all.push(it);
    };
    for hour in life.start..end {
        let is_last = hour + 1 == end;
        for left in (0..rng.random_range(u64::from(is_last)..4)).rev() {
            let may_wait = may_cross && !is_last && rng.random_bool(0.2);
            let date = life.start.max(hour - if may_wait { rng.random_range(0..waits.max(1)) } else { 0 });
            reports.push(Report { hour: date, arm: rng.random_range(..2usize), yes: rng.random() });
            if task.is_leader_selected() && left > 0 && rng.random_bool(0.3) {
                close(&mut reports, hour..hour + 1);
            }
        }
        if !reports.is_empty() && (is_last || !may_cross || rng.random_bool(0.7)) {
            close(&mut reports, std::mem::replace(&mut start, hour + 1)..hour + 1);
        }
    }
    all
}

fn world(rng: &mut StdRng) -> (Vec<PublicFile>, Vec<Collected>) {
    let (is_sliced, is_numbered, may_cross) = (rng.random_bool(0.7), rng.random_bool(0.3), rng.random());
    let withheld = *[0.0, 0.05, 0.3].choose(rng).unwrap();
    let (mut files, mut batches) = (Vec::new(), Vec::new());
    for name in &["crashed", "crashed::version=2"][..rng.random_range(1..=2)] {
        let mut task = task(name, json!({ "rate": true, "by": { "arm": ARMS } }), None);
        task.options.batch_size = is_numbered.then_some(1);
        let labels: &[&str] = if is_sliced { &["DE", "IS", "US"] } else { &[""] };
        let slices = Vec::from_iter(labels.iter().map(|&label| {
            let start = HOURS.start + rng.random_range(0..8u64).saturating_sub(3);
            (
                label,
                start..if is_numbered || rng.random() { u64::MAX } else { start + rng.random_range(1..7) },
            )
        }));
        let (file, tasks) = publish(&task, &slices);
        let mut kept = slices.clone();
        kept.retain(|(label, life)| *label != "IS" || life.end == u64::MAX);
        files.push(publish_after(Some(&file), &task, &kept).0);
        for (task, (_, life)) in tasks.iter().zip(slices) {
            batches.extend(collect(task, life, may_cross, rng));
        }
    }
    batches.iter_mut().for_each(|it| it.is_withheld = rng.random_bool(withheld));
    (files, batches)
}

fn question(file: &PublicFile, rng: &mut StdRng) -> Question {
    let mut question = Question::default();
    let mut time = |hours: Range<u64>| rng.random_range(hours) * HOUR - rng.random_range(0..2) * 420;
    let (start, end) = (time(HOURS.start - 2..HOURS.start + 5), time(HOURS.end - 5..HOURS.end + 1));
    question.start = rng.random::<bool>().then_some(start);
    question.every = [None, Some(HOUR), Some(2 * HOUR), Some(3 * HOUR)].choose(rng).copied().unwrap();
    let needs_end = file.parameters().is_leader_selected() || question.start.and(question.every).is_some();
    question.end = (needs_end || rng.random()).then_some(end);
    let dimensions = [("arm", "a"), ("version", "1"), ("country", "de")];
    for &(name, label) in &dimensions[..2 + usize::from(file.is_sliced())] {
        match rng.random_range(0..5) {
            0 => question.by.push(name.into()),
            1 => _ = question.only.insert(name.into(), label.into()),
            2 => question.compare = Some((name.into(), label.into())),
            _ => {}
        }
    }
    question
}

/// Checks one figure, and returns whether it is marked.
fn check(
    figure: &Figure,
    question: &Question,
    notes: &[String],
    batches: &[Collected],
    is_numbered: bool,
) -> bool {
    let saved = || batches.iter().filter(|it| !it.is_withheld);
    let [from, to] = [question.start, question.end].map(|time| time.map(|it| it.div_ceil(HOUR)));
    let hours = match figure.period.zip(question.every) {
        Some((start, every)) => start / HOUR..((start + every) / HOUR).min(to.unwrap_or(u64::MAX)),
        None => {
            let (first, last) =
                (saved().map(|it| it.reported().start).min(), saved().map(|it| it.reported().end).max());
            from.or(first).unwrap()..to.or(last).unwrap()
        }
    };
    let fits = |name: &str, label: &str| {
        [&figure.labels, &question.only]
            .iter()
            .filter_map(|it| it.get(name))
            .all(|it| it.eq_ignore_ascii_case(label))
    };
    let feeds = |batch: &&Collected| batch.labels.iter().all(|(name, label)| fits(name, label));
    let sum = |reports: &mut dyn Iterator<Item = &Report>| {
        let own = reports.filter(|it| fits("arm", ARMS[it.arm]));
        own.fold((0, 0), |(count, yes), it| (count + 1, yes + i128::from(it.yes)))
    };
    let shown = (figure.reports, figure.total.unwrap());
    let begun = saved().filter(feeds).filter(|it| hours.contains(&it.reported().start));
    assert_eq!(shown, sum(&mut begun.flat_map(|it| &it.reports)), "each saved batch counts once: {figure:?}");

    let is_marked = figure.incomplete || figure.missing_slices > 0;
    // The note stands in for a mark only as to the numbered batches that follow their slice's last saved one.
    let is_noted = is_numbered && unsettled_from(notes).is_some_and(|hour| hour < hours.end);
    let is_later =
        |at: usize| batches[at..].iter().all(|it| it.is_withheld || it.labels != batches[at].labels);
    let due = batches.iter().enumerate().filter(|&(at, _)| !(is_noted && is_later(at))).map(|it| it.1);
    let dated = due.filter(feeds).flat_map(|it| &it.reports);
    let exact = sum(&mut dated.filter(|it| hours.contains(&it.hour)));
    assert!(is_marked || shown == exact, "it is {exact:?}, and has no mark: {figure:?}");

    let is_baseline = |name: &str, label: &str| {
        question.compare.as_ref().is_some_and(|it| it.0 == name && it.1.eq_ignore_ascii_case(label))
    };
    let touches = |it: &Range<u64>| it.start < hours.end && hours.start < it.end;
    let is_cause = |batch: &Collected| {
        let reported = batch.reported();
        let crosses = touches(&reported) && (reported.start < hours.start || hours.end < reported.end);
        // Nothing shows what time a withheld numbered batch has, nor how the branches' shares changed within a joined one.
        let is_joined = question.compare.is_some() && touches(&reported) && reported.end - reported.start > 1;
        batch.labels.iter().all(|(name, label)| fits(name, label) || is_baseline(name, label))
            && (crosses || is_joined || batch.is_withheld && (is_numbered || touches(&batch.hours)))
    };
    assert!(!is_marked || batches.iter().any(is_cause), "it lacks nothing, and has a mark: {figure:?}");
    is_marked
}

#[test]
fn each_figure_is_exact_or_marked_for_a_cause_in_whatever_order_and_however_often_its_batches_were_saved() {
    let mut seen = [0; 2];
    for seed in 0..400 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (mut files, batches) = world(rng);
        let lines = Vec::from_iter(batches.iter().filter(|it| !it.is_withheld).map(|it| it.line.clone()));
        let mut copies = lines.clone();
        for line in &lines {
            let fields = [&[][..], &["task_id"], &ADDED_IN_0_8].choose(rng).copied().unwrap();
            copies.extend(rng.random::<bool>().then(|| without(line, fields)));
        }
        for _ in 0..10 {
            let question = question(&files[0], rng);
            println!("seed {seed}: {question:?}");
            let answer = ask_files(&files, &lines, &question).map_err(|error| error.to_string());
            copies.shuffle(rng);
            files.reverse();
            assert_eq!(ask_files(&files, &copies, &question).map_err(|error| error.to_string()), answer);
            let Answer { figures, notes } = answer.unwrap_or_else(|error| {
                assert!(error.starts_with("no saved batch"), "{error}");
                Answer::default()
            });
            let is_numbered = files[0].parameters().is_leader_selected();
            figures
                .iter()
                .for_each(|it| seen[usize::from(check(it, &question, &notes, &batches, is_numbered))] += 1);
        }
    }
    assert!(seen.iter().all(|&count| count > 5000), "{seen:?} were unmarked and marked");
}
