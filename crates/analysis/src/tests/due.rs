//! What a figure is said to lack, and what a comparison is made of.

use super::*;

const NEVER: u64 = u64::MAX;

fn hourly() -> Question {
    Question { every: Some(HOUR), ..Question::default() }
}

fn marks(answer: Result<Answer, Error>) -> Vec<(bool, u64)> {
    Vec::from_iter(answer.unwrap().figures.iter().map(|it| (it.incomplete, it.missing_slices)))
}

const WHOLE: (bool, u64) = (false, 0);
const LACKS_ONE: (bool, u64) = (false, 1);
const INCOMPLETE: (bool, u64) = (true, 0);

/// A batch of 100 reports for each of these slices and hours, of which `yes` say so.
fn batches(tasks: &[Task], all: &[(usize, Range<u64>, i128)]) -> Vec<String> {
    Vec::from_iter(all.iter().map(|(slice, hours, yes)| line(&tasks[*slice], hours.clone(), 100, &[*yes])))
}

#[test]
fn a_baseline_that_is_short_is_missed_and_only_the_hours_of_both_are_compared() {
    let (file, tasks) = publish(&rate(), &[("DE", 0..NEVER), ("US", 0..NEVER)]);
    let lines = batches(&tasks, &[(0, 0..1, 10), (1, 0..1, 10), (1, 1..2, 90)]);
    let answer = ask_files(&[file], &lines, &against("country", "DE", Question::default()));
    assert_eq!(answer.as_ref().unwrap().figures[1].change, Some(0.0));
    assert_eq!(marks(answer), [LACKS_ONE; 2]);
}

#[test]
fn joined_batches_are_compared_only_for_want_of_others_and_with_a_mark() {
    let (file, tasks) = publish(&rate(), &[("DE", 0..NEVER), ("US", 0..NEVER)]);
    let compare = |question, more: &[_]| {
        let lines = batches(&tasks, &[&[(0, 0..2, 20), (1, 0..1, 30), (1, 1..2, 30)], more].concat());
        let answer = ask_files(std::slice::from_ref(&file), &lines, &against("country", "DE", question));
        let it = answer.unwrap().figures.into_iter().find(|it| it.labels["country"] == "US").unwrap();
        (it.change.map(|it| (100.0 * it).round()), it.missing_slices)
    };
    assert_eq!(compare(Question::default(), &[]), (Some(50.0), 1));
    assert_eq!(compare(hourly(), &[]), (None, 1));
    let matched = [(0, 2..3, 10), (1, 2..3, 10), (0, 3..4, 10), (1, 3..4, 10)];
    assert_eq!(compare(Question::default(), &matched), (Some(0.0), 0));
}

#[test]
fn a_slice_that_both_branches_lack_counts_once() {
    let task = task("crashed", json!({ "rate": true, "by": { "arm": ["a", "b"] } }), None);
    let (file, tasks) = publish(&task, &[("DE", 0..NEVER), ("US", 0..NEVER)]);
    let lines = [line(&tasks[0], 0..1, 4, &[1; 4])];
    assert_eq!(marks(ask_files(&[file], &lines, &against("arm", "a", Question::default()))), [LACKS_ONE; 2]);
}

#[test]
fn a_version_is_due_from_its_launch_to_its_end_even_if_it_has_no_batch_or_no_file() {
    let (old, mut tasks) = publish(&rate(), &[("", 0..3)]);
    let (new, more) = publish(&task("crashed::version=2", json!({ "rate": true }), None), &[("", 1..NEVER)]);
    tasks.extend(more);
    let lines = batches(&tasks, &[(0, 0..1, 1), (0, 1..2, 1), (0, 2..3, 1), (1, 2..3, 1), (1, 3..4, 1)]);
    let files = [old, new];
    assert_eq!(marks(ask_files(&files, &lines, &hourly())), [WHOLE, LACKS_ONE, WHOLE, WHOLE]);
    assert_eq!(marks(ask_files(&files[..1], &lines, &hourly())), [WHOLE, WHOLE, LACKS_ONE]);
    let first_alone = Question { only: [("version".into(), "1".into())].into(), ..hourly() };
    assert_eq!(marks(ask_files(&files[..1], &lines, &first_alone)), [WHOLE; 3]);
}

#[test]
fn a_label_that_has_ended_is_due_no_longer_and_its_batches_count_after_it_is_deleted() {
    let (file, tasks) = publish(&rate(), &[("DE", 0..NEVER), ("IS", 0..1)]);
    let (pruned, _) = publish_after(Some(&file), &rate(), &[("DE", 0..NEVER)]);
    let mut lines = batches(&tasks, &[(0, 0..1, 1), (0, 1..2, 1), (1, 0..1, 50)]);
    let other = Task { min_batch_size: 2, ..tasks[1].clone() };
    lines.push(line(&Task { id: other.salted_id([7; TaskId::SALT_BYTES]), ..other }, 1..2, 100, &[9]));
    for file in [file, pruned] {
        let answer = ask_files(&[file], &lines, &hourly());
        let totals = Vec::from_iter(answer.as_ref().unwrap().figures.iter().map(|it| it.total.unwrap()));
        assert_eq!((totals, marks(answer)), (vec![51, 1], vec![WHOLE; 2]));
    }
}

#[test]
fn time_that_is_asked_about_before_the_first_batch_or_after_the_last_is_missed_if_the_task_existed() {
    let (file, tasks) = publish(&rate(), &[("", 2..NEVER)]);
    let ask = |saved: &[_], hours: Range<u64>| {
        let mut lines = batches(&tasks, saved);
        lines.push(Row::new(&tasks[0], super::hours(0..1), Err(&Gap::Expired), &[]).line());
        let question =
            Question { start: Some(hours.start * HOUR), end: Some(hours.end * HOUR), ..Question::default() };
        marks(ask_files(std::slice::from_ref(&file), &lines, &question))
    };
    assert_eq!(ask(&[(0, 2..3, 1), (0, 3..4, 1)], 0..4), [WHOLE]);
    assert_eq!(ask(&[(0, 2..3, 1), (0, 3..4, 1)], 0..5), [INCOMPLETE]);
    assert_eq!(ask(&[(0, 3..4, 1)], 0..4), [INCOMPLETE]);
    let day = Question { every: Some(24 * HOUR), ..Question::default() };
    assert_eq!(marks(ask_files(&[file], &batches(&tasks, &[(0, 2..3, 1)]), &day)), [INCOMPLETE]);
}

#[test]
fn a_time_inside_a_bucket_stands_for_its_end() {
    let (file, tasks) = publish(&rate(), &[("DE", 0..NEVER), ("US", 0..NEVER)]);
    let lines = batches(&tasks, &Vec::from_iter((0..8).map(|at| (at as usize % 2, at / 2..at / 2 + 1, 1))));
    let answer =
        ask_files(&[file], &lines, &Question { start: Some(420), end: Some(2 * HOUR + 420), ..hourly() });
    let periods = Vec::from_iter(answer.as_ref().unwrap().figures.iter().map(|it| it.period.unwrap()));
    assert_eq!((periods, marks(answer)), (vec![HOUR, 2 * HOUR], vec![WHOLE; 2]));
}

/// Two versions of a rate, each with these countries.
fn versions(countries: [&[(&str, Range<u64>)]; 2]) -> ([PublicFile; 2], Vec<Task>) {
    let (old, tasks) = publish(&rate(), countries[0]);
    let (new, more) = publish(&task("crashed::version=2", json!({ "rate": true }), None), countries[1]);
    ([old, new], [tasks, more].concat())
}

#[test]
fn a_label_that_one_version_sends_to_other_is_compared_as_part_of_that() {
    let [germany, france, other] = ["DE", "FR", "other"].map(|label| (label, 0..NEVER));
    let wide = [germany.clone(), other.clone(), france];
    for narrow in [vec![], vec![("FR", 5..NEVER)], vec![("FR", 0..1)]] {
        let (files, tasks) = versions([&wide, &[vec![germany.clone(), other.clone()], narrow].concat()]);
        let ask = |more: &[_], question| {
            let mut lines = batches(&tasks, &[&[(0, 1..2, 2), (1, 1..2, 2), (3, 1..2, 2)], more].concat());
            lines.push(line(&tasks[4], 1..2, 200, &[32]));
            let question = against("version", "1", Question { start: Some(HOUR), ..question });
            ask_files(&files, &lines, &question).unwrap().figures.pop().unwrap()
        };
        let (whole, joined) = ([(2, 1..2, 30)], [(2, 1..3, 30)]);
        assert_eq!(ask(&whole, Question::default()).change, Some(0.0));
        assert_eq!(ask(&joined, Question::default()).change, Some(0.0));
        assert_eq!(ask(&whole, Question { by: vec!["country".into()], ..Question::default() }).change, None);
        let only =
            |label: &str| Question { only: [("country".into(), label.into())].into(), ..Question::default() };
        assert_eq!([ask(&whole, only("other")).change, ask(&whole, only("DE")).change], [None, Some(0.0)]);
    }
}

#[test]
fn labels_that_no_version_sends_to_other_are_compared_only_with_themselves() {
    let (files, tasks) =
        versions([&[("DE", 0..NEVER), ("IS", 0..NEVER)], &[("DE", 0..NEVER), ("FR", 0..NEVER)]]);
    let lines = batches(&tasks, &[(0, 0..1, 2), (1, 0..1, 2), (2, 0..1, 2), (3, 0..1, 30)]);
    let answer = ask_files(&files, &lines, &against("version", "1", Question::default())).unwrap();
    assert_eq!(answer.figures[1].change, Some(0.0));
}

/// The change of the second country in percent, and its marks.
fn second_country(file: PublicFile, lines: &[String]) -> (Option<f64>, (bool, u64)) {
    let it =
        ask_files(&[file], lines, &against("country", "DE", Question::default())).unwrap().figures.remove(1);
    (it.change.map(|it| (100.0 * it).round()), (it.incomplete, it.missing_slices))
}

#[test]
fn a_day_that_begins_with_a_quiet_hour_is_compared() {
    let (file, tasks) = publish(&rate(), &[("DE", 0..NEVER), ("US", 0..NEVER)]);
    let quiet = Batch { count: 100, span: hours(1..24), totals: vec![50], incomplete: false };
    let lines =
        [line(&tasks[0], 0..24, 100, &[10]), Row::new(&tasks[1], hours(0..24), Ok(&quiet), &[]).line()];
    assert_eq!(second_country(file, &lines), (Some(400.0), LACKS_ONE));
}

/// Batches of 100 reports from number 1 on, with their hours and how many say yes.
fn numbered(task: &Task, all: &[(Range<u64>, i128)]) -> Vec<String> {
    Vec::from_iter((1..).zip(all).map(|(number, (span, yes))| {
        let batch = Batch { count: 100, span: hours(span.clone()), totals: vec![*yes], incomplete: false };
        Row::new(task, Interval::of(Bucket(number)), Ok(&batch), &[]).line()
    }))
}

#[test]
fn numbered_batches_are_compared_as_far_as_the_slower_branch_has_come() {
    let mut task = rate();
    task.options.batch_size = Some(100);
    let (file, tasks) = publish(&task, &[("DE", 0..NEVER), ("US", 0..NEVER)]);
    let mut lines = numbered(&tasks[0], &[(0..2, 10), (1..3, 10), (2..4, 10), (3..5, 90)]);
    lines.extend(numbered(&tasks[1], &[(0..3, 50)]));
    assert_eq!(second_country(file, &lines), (Some(400.0), LACKS_ONE));
}

#[test]
fn whole_days_are_compared_with_a_mark_since_the_shares_may_have_changed_within_them() {
    let (file, tasks) = publish(&rate(), &[("DE", 0..NEVER), ("US", 0..NEVER)]);
    let lines = batches(&tasks, &[(0, 0..24, 20), (1, 0..24, 10)]);
    assert_eq!(second_country(file, &lines), (Some(-50.0), LACKS_ONE));
}

#[test]
#[should_panic(expected = "has no mark")]
fn an_hour_is_marked_while_a_later_numbered_batch_may_have_more_of_it() {
    let mut task = rate();
    task.options.batch_size = Some(100);
    let lines = numbered(&task, &[(4..5, 1), (5..6, 1), (6..7, 1), (4..5, 1)]);
    let first = |lines| ask(&[&task], lines, &hourly()).unwrap().figures.remove(0);
    let (early, last) = (first(&lines[..3]), first(&lines));
    assert!(
        early.reports == last.reports || early.incomplete || early.missing_slices > 0,
        "it lacks reports, and has no mark"
    );
}

#[test]
fn a_missing_numbered_batch_marks_figures_and_one_that_may_yet_come_gives_a_note_until_the_expiry() {
    let mut task = rate();
    task.options.batch_size = Some(100);
    let (file, tasks) = publish(&task, &[("", 0..NEVER)]);
    let lines = numbered(&tasks[0], &[0, 1, 2, EXPIRY_HOURS + 1].map(|hour| (hour..hour + 1, 1)));
    let ask = |lines: &[_], question| {
        let answer = ask_files(std::slice::from_ref(&file), lines, &question);
        (unsettled_from(&answer.as_ref().unwrap().notes), marks(answer))
    };
    let until = |hour| Question { end: Some(hour * HOUR), ..hourly() };
    assert_eq!(ask(&lines, until(3)), (Some(1), vec![WHOLE; 3]));
    assert_eq!(ask(&lines, until(1)), (None, vec![WHOLE]));
    assert_eq!(ask(&lines, Question::default()), (None, vec![WHOLE]));
    assert_eq!(ask(&[0, 1, 3].map(|at| lines[at].clone()), until(1)), (None, vec![LACKS_ONE]));
}

#[test]
fn a_slice_that_is_deleted_before_its_planned_end_is_due_no_longer() {
    let (file, tasks) = publish(&rate(), &[("DE", 999..2000), ("IS", 999..2000)]);
    let (pruned, _) = publish_after(Some(&file), &rate(), &[("DE", 999..2000)]);
    let lines = batches(&tasks, &[(0, 999..1000, 1), (0, 1000..1001, 1)]);
    assert_eq!(marks(ask_files(&[pruned], &lines, &hourly())), [LACKS_ONE, WHOLE]);
}

#[test]
fn a_label_that_is_newer_than_the_file_is_due_from_its_first_report() {
    let (_, tasks) = publish(&rate(), &[("DE", 0..NEVER), ("NO", 1..NEVER)]);
    let (old, _) = publish(&rate(), &[("DE", 0..NEVER)]);
    let mut lines = vec![Row::new(&tasks[1], hours(0..1), Err(&Gap::Expired), &[]).line()];
    lines.extend(batches(&tasks, &[(0, 0..1, 1), (0, 1..2, 1), (0, 2..3, 1), (1, 1..2, 1)]));
    let ask = |lines| marks(ask_files(std::slice::from_ref(&old), lines, &hourly()));
    assert_eq!([ask(&lines), ask(&lines[1..])], [[WHOLE, WHOLE, LACKS_ONE]; 2]);
    assert_eq!(ask(&lines[..4]), [WHOLE, LACKS_ONE, LACKS_ONE]);
}

#[test]
fn an_hour_that_lacks_a_slice_stays_marked_after_that_is_deleted() {
    let germany = [("DE", 0..NEVER)];
    let (file, tasks) = publish(&rate(), &[("DE", 0..NEVER), ("IS", 0..2)]);
    let (pruned, _) = publish_after(Some(&file), &rate(), &germany);
    let (applied_again, _) = publish_after(Some(&pruned), &rate(), &germany);
    let (added_again, _) = publish_after(Some(&pruned), &rate(), &[("DE", 0..NEVER), ("IS", 3..NEVER)]);
    let lines = batches(&tasks, &[(0, 0..1, 1), (0, 1..2, 1), (0, 2..3, 1), (1, 0..1, 1)]);
    let ask = |file: &PublicFile, lines| marks(ask_files(std::slice::from_ref(file), lines, &hourly()));
    for file in [&file, &pruned, &applied_again, &added_again] {
        assert_eq!(ask(file, &lines), [WHOLE, LACKS_ONE, WHOLE]);
        assert_eq!(ask(file, &lines[..3]), [LACKS_ONE, LACKS_ONE, WHOLE]);
    }
    // This one does not say when it ended.
    assert_eq!(ask(&publish(&rate(), &germany).0, &lines), [WHOLE, LACKS_ONE, LACKS_ONE]);
}
