//! Checkpoints, merges and expiry.

use super::*;

const DAY: u32 = 24 * 60;

#[test]
fn the_first_writer_wins_until_its_record_expires() {
    let disk = Disk::new();
    let mut index = disk.empty();
    let record = |value, expires| Record { key: 7, value, expires: minute(expires) };
    assert_eq!(index.insert(&[record(1, 10), record(2, 99)]).unwrap(), [None, Some(1)]);
    disk.save(index.checkpoint()).unwrap();
    index.forget_through(minute(9));
    assert_eq!(index.get(7).unwrap(), Some(1));
    index.forget_through(minute(10));
    index.forget_through(minute(3));
    assert_eq!(index.get(7).unwrap(), None);
    assert_eq!(index.insert(&[record(3, 20), record(4, 20)]).unwrap(), [None, Some(3)]);
}

#[test]
fn an_empty_index_has_no_files_and_holds_no_memory() {
    let disk = Disk::new();
    let saved = disk.save(disk.empty().checkpoint()).unwrap();
    assert_eq!(disk.open(&saved).unwrap().stats().memory_bytes, 0);
    assert!(files(saved.dir.path()).is_empty() && files(&disk.work_dir()).is_empty());
}

#[test]
fn an_index_asks_for_a_checkpoint_before_its_table_takes_ten_megabytes() {
    let disk = Disk::new();
    let mut index = disk.empty();
    for call in records(0..240_000, DAY).chunks(2000) {
        index.insert(call).unwrap();
        assert!(index.stats().memory_bytes < 10_000_000);
        if index.wants_checkpoint() {
            disk.save(index.checkpoint()).unwrap();
        }
    }
    assert_eq!(index.stats().files, 1);
}

#[test]
fn sixteen_tables_merge_into_one_compact_file() {
    let disk = Disk::new();
    let mut index = disk.empty();
    let all = records(0..800_000, DAY);
    for table in all.chunks(50_000) {
        assert!(index.insert(table).unwrap().iter().all(Option::is_none));
        disk.save(index.checkpoint()).unwrap();
    }
    wait_for_merges(&index);
    let stats = index.stats();
    assert_eq!((stats.records, stats.files, files(&disk.work_dir()).len()), (800_000, 1, 1));
    assert_eq!(stats.disk_bytes, fs::metadata(&files(&disk.work_dir())[0]).unwrap().len());
    assert!(stats.memory_bytes < 800_000 * 5 / 2 && stats.disk_bytes < 800_000 * 32, "{stats:?}");
    let saved = disk.save(index.checkpoint()).unwrap();
    assert_holds(&mut disk.open(&saved).unwrap(), &all.into_iter().step_by(13).collect::<Vec<_>>());
}

#[test]
fn many_small_checkpoints_leave_few_files() {
    let disk = Disk::new();
    let mut index = disk.empty();
    let all = records(0..3000, DAY);
    for call in all.chunks(30) {
        disk.add(&mut index, call);
        wait_for_merges(&index);
        assert!(index.stats().files <= 17);
    }
    assert_holds(&mut index, &all);
}

#[test]
fn expired_files_leave_the_disk() {
    let disk = Disk::new();
    let mut index = disk.empty();
    disk.add(&mut index, &records(0..1000, 10));
    disk.add(&mut index, &records(1000..1500, 11));
    index.forget_through(minute(10));
    wait_for_merges(&index);
    assert_eq!((index.stats().records, files(&disk.work_dir()).len()), (500, 1));
    assert_holds(&mut index, &records(1000..1500, 11));
}

#[test]
fn a_few_records_that_never_expire_do_not_keep_an_expired_file() {
    let disk = Disk::new();
    let mut index = disk.empty();
    let lasting = records(0..5, u32::MAX);
    disk.add(&mut index, &[lasting.clone(), records(5..2000, DAY)].concat());
    index.forget_through(minute(3 * DAY));
    wait_for_merges(&index);
    assert_eq!(index.stats().records, 5);
    assert_holds(&mut index, &lasting);
}

#[test]
fn expired_records_leave_the_disk_within_a_day_however_many_others_share_their_file() {
    for (lasting_records, is_reopened) in [(5, false), (5, true), (1995, false), (1995, true)] {
        let disk = Disk::new();
        let mut index = disk.empty();
        let lasting = records(0..lasting_records, 91 * DAY);
        let saved =
            disk.add(&mut index, &[lasting.clone(), records(lasting_records..2000, 8 * DAY)].concat());
        if is_reopened {
            index = disk.open(&saved).unwrap();
        }
        index.forget_through(minute(9 * DAY));
        wait_for_merges(&index);
        assert_eq!(index.stats().records, lasting_records);
        assert_holds(&mut index, &lasting);

        // What is left has nothing to drop, so it is not written again.
        let before = files(&disk.work_dir());
        index.forget_through(minute(90 * DAY));
        wait_for_merges(&index);
        assert_eq!(files(&disk.work_dir()), before);
    }
}

#[test]
fn a_checkpoint_holds_the_state_at_its_freeze() {
    let disk = Disk::new();
    let mut index = disk.empty();
    disk.add(&mut index, &records(0..100, 10));
    index.insert(&records(100..200, 10)).unwrap();
    let checkpoint = index.checkpoint();
    index.insert(&records(200..300, 20)).unwrap();
    index.forget_through(minute(10));
    wait_for_merges(&index);
    drop(index);
    let mut index = disk.open(&disk.save(checkpoint).unwrap()).unwrap();
    assert_eq!(index.stats().records, 200);
    assert_holds(&mut index, &records(0..200, 10));
}

#[test]
fn a_failed_checkpoint_loses_nothing() {
    let disk = Disk::new();
    let mut index = disk.empty();
    index.insert(&records(0..100, DAY)).unwrap();
    index.checkpoint()(&disk.0.path().join("absent")).unwrap_err();
    index.insert(&records(100..200, DAY)).unwrap();
    let moved = disk.0.path().join("moved");
    fs::rename(disk.work_dir(), &moved).unwrap();
    // A directory that is merely missing would be made again.
    fs::write(disk.work_dir(), "").unwrap();
    assert!(disk.save(index.checkpoint()).is_err());
    fs::remove_file(disk.work_dir()).unwrap();
    fs::rename(&moved, disk.work_dir()).unwrap();
    let saved = disk.save(index.checkpoint()).unwrap();
    assert_holds(&mut disk.open(&saved).unwrap(), &records(0..200, DAY));
}

#[test]
fn inserts_go_on_while_another_thread_saves() {
    let disk = Disk::new();
    let mut index = disk.empty();
    let all = records(0..20_000, DAY);
    for call in all.chunks(500) {
        index.insert(call).unwrap();
        let checkpoint = index.checkpoint();
        thread::scope(|scope| {
            let saving = scope.spawn(|| disk.save(checkpoint).unwrap());
            while !saving.is_finished() {
                assert_holds(&mut index, call);
            }
        });
    }
    assert_holds(&mut index, &all);
}

#[test]
fn two_indexes_share_a_checkpoint_that_is_copied_elsewhere_and_deleted() {
    let (here, there) = (Disk::new(), Disk::new());
    let (original, copy) = (TempDir::new_in(&here.0).unwrap(), TempDir::new_in(&there.0).unwrap());
    let contents = [("ids", records(0..500, DAY)), ("jobs", records(500..600, DAY))];
    let manifests = contents.each_ref().map(|(name, records)| {
        let mut index = Index::open(&here.work_dir(), name, None).unwrap();
        index.insert(records).unwrap();
        index.checkpoint()(original.path()).unwrap()
    });
    for file in files(original.path()) {
        fs::copy(&file, copy.path().join(file.file_name().unwrap())).unwrap();
    }
    let indexes = [0, 1].map(|at| {
        Index::open(&there.work_dir(), contents[at].0, Some((&manifests[at], copy.path()))).unwrap()
    });
    copy.close().unwrap();
    for (mut index, (_, records)) in indexes.into_iter().zip(contents) {
        assert_eq!(index.stats().records, records.len() as u64);
        assert_holds(&mut index, &records);
    }
}

#[test]
fn a_call_that_is_repeated_reads_nothing_again_and_finds_nothing_that_was_forgotten() {
    let (disk, records) = (Disk::new(), records(0..120_000, 9));
    let mut index = disk.empty();
    let saved = disk.add(&mut index, &records);
    assert_holds(&mut index, &records);
    let path = files(saved.dir.path()).remove(0);
    let whole = fs::read(&path).unwrap();
    // From here on, any read fails.
    fs::write(&path, "").unwrap();
    assert_holds(&mut index, &records);
    fs::write(&path, whole).unwrap();
    index.forget_through(minute(9));
    assert_eq!(index.get(records[0].key).unwrap(), None);
}
