//! Tests that go on from the files which earlier releases' collectors left.

use std::{fs, path::Path, process::Command};

use client::{
    Batch,
    follow::{Entry, Position},
};
use dap::{Bucket, Interval, Task};
use tempfile::TempDir;

use super::{
    output::{Fields, Format, Printer},
    position::PositionFile,
    seen::SeenResults,
    sink::Sink,
};

/// The first hour that neither follower has had.
pub(super) const NEXT: Bucket = Bucket(499_868);

pub(super) fn unpack() -> TempDir {
    unpack_fixture("followers-0.7.0")
}

fn unpack_fixture(name: &str) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    let archive = &format!("{}/tests/fixtures/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let tar = Command::new("tar").args(["--no-same-owner", "-xzf", archive]).current_dir(&folder).status();
    assert!(tar.unwrap().success());
    folder
}

pub(super) fn task(folder: &Path, name: &str) -> Task {
    admin::files::read_json(&folder.join(format!("{name}.task.json"))).unwrap()
}

#[tokio::test]
async fn a_batch_that_was_half_written_is_finished_once_and_its_file_keeps_its_columns() {
    for (name, rows) in [("totals.csv", 12), ("new.csv", 8)] {
        let folder = unpack();
        let (task, file) = (task(folder.path(), "t"), |name| folder.path().join(name));
        fs::write(file("new.csv"), "").unwrap();
        let read = |name| fs::read_to_string(file(name)).unwrap();
        let (record, printed, path) = (read("position.record.jsonl"), read(name), file("position"));
        let printer = Printer { task: &task, format: Format::Csv, quantiles: &[], fields: Fields::All };
        let open = || {
            PositionFile::open(
                &path,
                std::slice::from_ref(printer.task),
                printer,
                Sink::open(&file(name)).unwrap(),
                |_, _| unreachable!(),
            )
        };

        assert_eq!(open().await.unwrap().position(printer.task).start(), NEXT);
        assert_eq!(read("position.record.jsonl"), record);
        let interval = Interval::of(NEXT);
        let entry = Entry {
            interval,
            result: Ok(Batch { count: 9, span: interval, totals: vec![9, 0, 0, 0], incomplete: false }),
        };
        open().await.unwrap().record(printer.task, entry, &Position::at(interval.end)).unwrap();

        let added = read("position.record.jsonl").strip_prefix(&record).unwrap().to_owned();
        assert_eq!(added.parse::<serde_json::Value>().unwrap()["reports_start"], NEXT.0 * 3600);
        let csv = read(name);
        let lines = Vec::from_iter(csv.lines().filter(|line| !line.starts_with('#')));
        assert!(csv.starts_with(&printed) && lines.len() == 1 + rows, "{csv}");
        assert_eq!(lines[0].contains("reports_start"), name == "new.csv");
        assert!(lines.iter().all(|line| line.split(',').count() == lines[0].split(',').count()), "{csv}");

        // Only a new heading can show the mark.
        let interval = Interval::of(interval.end);
        let result = Ok(Batch { count: 9, span: interval, totals: vec![9, 0, 0, 0], incomplete: true });
        open()
            .await
            .unwrap()
            .record(printer.task, Entry { interval, result }, &Position::at(interval.end))
            .unwrap();
        assert!(read(name).contains(",incomplete\n") && read(name).ends_with(",true\n"), "{}", read(name));
    }
}

#[tokio::test]
async fn a_batch_that_an_earlier_release_recorded_and_could_not_print_is_not_recorded_again() {
    let folder = unpack_fixture("saved-batches");
    for (release, name) in [("0.7.0", "exp__branch_a"), ("0.8.0", "crashed")] {
        let file = |name| folder.path().join(release).join(name);
        let (tasks, path) = ([task(&file(""), name)], file("position"));
        let read = |name| fs::read_to_string(file(name)).unwrap();
        let record = read("position.record.jsonl");
        fs::write(file("output"), "").unwrap();
        let printer = Printer { task: &tasks[0], format: Format::Json, quantiles: &[], fields: Fields::All };
        let output = Sink::open(&file("output")).unwrap();
        let mut opened =
            PositionFile::open(&path, &tasks, printer, output, |_, _| unreachable!()).await.unwrap();
        assert_eq!(read("position.record.jsonl"), record);
        assert_eq!(read("output").lines().count(), 1);

        let interval = Interval::of(opened.position(&tasks[0]).start());
        let entry = Entry { interval, result: Err(client::follow::Gap::Lost) };
        opened.record(&tasks[0], entry, &Position::at(interval.end)).unwrap();
        assert!(read("position.record.jsonl").contains(&tasks[0].id.to_string()));
    }
}

#[tokio::test]
async fn numbers_and_results_that_were_had_are_still_known() {
    let folder = unpack();
    let task = task(folder.path(), "sized");
    let mut seen = SeenResults::new(Ok(folder.path().join("results")), &task);
    assert_eq!(seen.next(&task).unwrap(), Bucket(3));
    let job = client::CollectionJob::numbered(2);
    for (total, is_same) in [(2, true), (1, false)] {
        let batch = Batch { count: 2, span: job.query, totals: vec![total], incomplete: false };
        assert_eq!(seen.show(&task, &job, &batch, || Ok(())).is_ok(), is_same);
    }
}
