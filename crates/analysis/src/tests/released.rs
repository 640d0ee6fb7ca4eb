//! The public files and the lines that earlier releases really wrote.

use std::process::Command;

use super::*;

#[test]
fn the_files_and_batches_of_earlier_releases_give_what_was_uploaded() {
    let folder = tempfile::tempdir().unwrap();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/fixtures/saved-batches.tar.gz");
    let tar = Command::new("tar").args(["--no-same-owner", "-xzf", archive]).current_dir(&folder).status();
    assert!(tar.unwrap().success());
    for (release, own) in
        [("0.7.0", &["exp 10 of 20"][..]), ("0.8.0", &["daily/crashed 12 of 80", "daily/tabs 560 of 80"])]
    {
        let folder = folder.path().join(release);
        let paths = fs::read_dir(&folder).unwrap().map(|it| it.unwrap().path());
        let paths = paths.filter(|path| path.to_string_lossy().ends_with(".task.json"));
        let files =
            Vec::from_iter(paths.map(|path| PublicFile::from_json(&fs::read(path).unwrap()).unwrap()));
        for saved in [&["all"][..], &["printed.jsonl"], &["position.record.jsonl", "printed.jsonl", "all"]] {
            let saved = Vec::from_iter(saved.iter().map(|name| folder.join(name)));
            let figures = analyze(&files, &saved, &quantile(50.0)).unwrap().figures;
            assert!(figures.iter().all(|it| !it.incomplete && it.missing_slices == 0), "{figures:?}");
            let shown = figures.iter().map(|it| match it.total {
                Some(total) => format!("{} {total} of {}", it.name(), it.reports),
                None => format!("{} {:?} of {}", it.name(), it.bucket_low.zip(it.bucket_high), it.reports),
            });
            let uploaded =
                [&["crashed 10 of 40"], own, &["load Some((100.0, 200.0)) of 200", "sized 8 of 20"]];
            assert_eq!(Vec::from_iter(shown), uploaded.concat(), "{saved:?}");
        }
    }
}
