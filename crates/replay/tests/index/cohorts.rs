//! Records that are forgotten out of turn, a cohort at a time.

use rand::{Rng, SeedableRng, rngs::StdRng};
use splitsum_replay::Memory;

use super::*;

fn cohort(number: u32) -> Range<Minute> {
    Minute::of_cohort(number).unwrap()..Minute::of_cohort(number + 1).unwrap()
}

fn members(numbers: Range<u64>, of: u32) -> Vec<Record> {
    records(numbers, 0).into_iter().map(|record| Record { expires: cohort(of).start, ..record }).collect()
}

#[test]
fn a_cohort_leaves_memory_and_disk_at_once_and_its_neighbours_stay() {
    let disk = Disk::new();
    let mut index = disk.empty();
    let kept = [members(0..3000, 0), records(3000..4000, 9)].concat();
    disk.add(&mut index, &[&kept[..], &members(4000..8000, 1)].concat());
    let saved = disk.add(&mut index, &members(8000..9000, 2));
    for mut index in [index, disk.open(&saved).unwrap()] {
        index.forget(&[cohort(1), cohort(2)]);
        assert_eq!(index.get(4000 << 16).unwrap(), None);
        wait_for_merges(&index);
        assert_eq!((index.stats().records, index.stats().files), (4000, 1));
        assert_holds(&mut index, &kept);
    }
}

#[test]
fn a_record_of_a_cohort_takes_no_more_room_than_one_with_an_expiry() {
    let bytes = |of_hour: &dyn Fn(Range<u64>, u32) -> Vec<Record>| {
        let (disk, hours) = (Disk::new(), 0..192);
        let mut index = disk.empty();
        let all = hours.flat_map(|hour| of_hour(u64::from(hour) * 50..u64::from(hour + 1) * 50, hour));
        disk.add(&mut index, &Vec::from_iter(all));
        index.stats().disk_bytes
    };
    assert!(bytes(&members) <= bytes(&|numbers, hour| records(numbers, 1 + 60 * hour)));
}

#[test]
fn answers_match_the_model_while_cohorts_come_and_go() {
    for seed in 0..6 {
        let (rng, disk) = (&mut StdRng::seed_from_u64(seed), Disk::new());
        let (mut index, mut model) = (disk.empty(), Memory::default());
        let (mut live, mut gone, mut watermark) = (Vec::from_iter(0..5), Vec::new(), 0);
        for step in 5..400 {
            let mut record = |_| Record {
                key: rng.random_range(0..4000),
                value: rng.random(),
                expires: match live.get(rng.random_range(0..6)) {
                    Some(&number) => cohort(number).start,
                    None => minute(watermark + rng.random_range(1..3000)),
                },
            };
            let records = Vec::from_iter((0..60).map(&mut record));
            assert_eq!(
                index.insert(&records).unwrap(),
                model.insert(&records).unwrap(),
                "seed {seed}, step {step}"
            );
            match rng.random_range(0..20) {
                0..2 => {
                    gone.push(cohort(std::mem::replace(&mut live[rng.random_range(0..5)], step)));
                    index.forget(&gone[gone.len() - 1..]);
                    model.forget(&gone);
                }
                2 => {
                    watermark += 500;
                    index.forget_through(minute(watermark));
                    model.forget_through(minute(watermark));
                }
                3..9 => drop(disk.save(index.checkpoint()).unwrap()),
                9 => {
                    index = disk.open(&disk.save(index.checkpoint()).unwrap()).unwrap();
                    index.forget(&gone);
                }
                _ => {}
            }
        }
    }
}

#[test]
fn a_cohort_that_is_a_small_part_of_its_file_leaves_within_a_day_and_the_file_is_rewritten_once() {
    let disk = Disk::new();
    let mut index = disk.empty();
    let kept = [members(0..3000, 0), members(3000..6000, 2)].concat();
    let saved = disk.add(&mut index, &[&kept[..], &members(6000..6010, 1)].concat());
    for mut index in [index, disk.open(&saved).unwrap()] {
        index.forget(&[cohort(1)]);
        let mut after_hours = |hours: u32| {
            index.forget_through(minute(60 * hours));
            wait_for_merges(&index);
            let saved = disk.save(index.checkpoint()).unwrap();
            (index.stats().records, files(saved.dir.path())[0].file_name().unwrap().to_owned())
        };
        assert_eq!(after_hours(1).0, 6010);
        let rewritten = after_hours(23);
        assert_eq!((rewritten.0, &after_hours(100)), (6000, &rewritten));
        assert_holds(&mut index, &kept);
    }
}
