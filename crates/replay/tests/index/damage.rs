//! Damage gives an error, never a wrong answer.

use std::io::{self, ErrorKind};

use super::*;

/// The size of a page whose records have one expiry.
const PAGE_BYTES: usize = 128 * 24 + 4;

fn saved_file(disk: &Disk, records: &[Record]) -> (Saved, PathBuf, Vec<u8>) {
    let saved = disk.add(&mut disk.empty(), records);
    let path = files(saved.dir.path()).remove(0);
    let bytes = fs::read(&path).unwrap();
    (saved, path, bytes)
}

#[track_caller]
fn assert_damaged<T>(result: io::Result<T>) {
    assert_eq!(result.err().map(|error| error.kind()), Some(ErrorKind::InvalidData));
}

#[test]
fn a_flipped_bit_anywhere_in_a_file_is_an_error() {
    let (disk, records) = (Disk::new(), records(0..130, 9));
    let (saved, path, bytes) = saved_file(&disk, &records);
    let file = fs::OpenOptions::new().write(true).open(path).unwrap();
    let put = |at: usize, byte| std::os::unix::fs::FileExt::write_all_at(&file, &[byte], at as u64).unwrap();
    for (at, &byte) in bytes.iter().enumerate() {
        put(at, byte ^ 1 << (at % 8));
        assert_damaged(disk.open(&saved).and_then(|mut index| index.insert(&records)));
        assert_damaged(Index::verify("ids", &saved.manifest, saved.dir.path()));
        put(at, byte);
    }
    Index::verify("ids", &saved.manifest, saved.dir.path()).unwrap();
    assert_holds(&mut disk.open(&saved).unwrap(), &records);
}

#[test]
fn verifying_reads_every_page_of_a_long_file() {
    let disk = Disk::new();
    let (saved, path, bytes) = saved_file(&disk, &records(0..40 * 128, 9));
    for page in 0..40 {
        let mut damaged = bytes.clone();
        damaged[page * PAGE_BYTES] ^= 1;
        fs::write(&path, damaged).unwrap();
        assert_damaged(Index::verify("ids", &saved.manifest, saved.dir.path()));
    }
}

#[test]
fn a_short_long_foreign_or_missing_file_is_refused_at_opening() {
    let disk = Disk::new();
    let (saved, path, bytes) = saved_file(&disk, &records(0..300, 9));
    let (_, _, foreign) = saved_file(&disk, &records(300..600, 9));
    for wrong in [&[], &bytes[..bytes.len() - 1], &[&bytes[..], &[0]].concat(), &foreign] {
        fs::write(&path, wrong).unwrap();
        assert_damaged(disk.open(&saved));
    }
    fs::remove_file(path).unwrap();
    assert_damaged(disk.open(&saved));
}

#[test]
fn sound_pages_in_the_wrong_place_are_an_error_and_insert_nothing() {
    let disk = Disk::new();
    let (saved, path, mut bytes) = saved_file(&disk, &records(0..256, 9));
    bytes[..2 * PAGE_BYTES].rotate_left(PAGE_BYTES);
    fs::write(path, bytes).unwrap();
    let mut index = disk.open(&saved).unwrap();
    assert_damaged(index.insert(&records(250..260, 9)));
    assert_eq!(index.stats().records, 256);
}

#[test]
fn a_file_cut_short_while_in_use_is_an_error() {
    let (disk, records) = (Disk::new(), records(0..300, 9));
    let (saved, path, _) = saved_file(&disk, &records);
    let index = disk.open(&saved).unwrap();
    fs::write(path, []).unwrap();
    assert_damaged(index.get(records[0].key));
}

#[test]
fn damage_that_a_merge_finds_fails_the_next_checkpoint() {
    let disk = Disk::new();
    let (saved, path, mut bytes) = saved_file(&disk, &records(0..10, 9));
    bytes[0] ^= 1;
    fs::write(path, bytes).unwrap();
    let mut index = disk.open(&saved).unwrap();
    for number in 10..25 {
        disk.add(&mut index, &records(number..number + 1, 9));
    }
    for _ in 0..2 {
        wait_for_merges(&index);
        assert_damaged(disk.save(index.checkpoint()));
    }
}

#[test]
fn a_changed_or_short_manifest_is_refused() {
    let disk = Disk::new();
    let (mut saved, ..) = saved_file(&disk, &records(0..10, 9));
    let sound = saved.manifest.clone();
    for at in 0..sound.len() {
        saved.manifest = sound.clone();
        saved.manifest[at] ^= 0x10;
        assert_damaged(disk.open(&saved));
        saved.manifest.truncate(at);
        assert_damaged(disk.open(&saved));
    }
}

#[test]
fn a_newer_format_is_refused_by_name_and_is_not_called_damage() {
    let disk = Disk::new();
    let (mut saved, ..) = saved_file(&disk, &records(0..10, 9));
    saved.manifest = [&[2][..], &crc32fast::hash(&[2]).to_le_bytes()].concat();
    let error = disk.open(&saved).err().unwrap();
    assert_eq!(error.kind(), ErrorKind::Unsupported);
    assert!(error.to_string().contains("format version 2"));
}
