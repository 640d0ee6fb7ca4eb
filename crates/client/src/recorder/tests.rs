//! A recorder's decisions, with a store in memory and any clock.

mod disk;
mod model;
mod saving;
#[path = "../../tests/api/stand_in.rs"]
#[expect(dead_code, reason = "the tests of the API use the rest")]
mod stand_in;

use std::{
    cell::{Cell, RefCell},
    collections::HashSet,
    time::Duration,
};

use dap::{Mean, Measurement, Reading, TaskId};
use rand::{Rng, SeedableRng, rngs::StdRng};

use self::disk::TestDisk;
use super::{locking::Disk, *};

thread_local! {
    static CLOCK: Cell<Option<Time>> = const { Cell::new(None) };
    static DICE: RefCell<StdRng> = StdRng::seed_from_u64(0).into();
}

/// The clock of this crate's unit tests, which is the real one unless the thread has set it.
pub(crate) fn since_epoch() -> Duration {
    CLOCK.get().map_or_else(transport::since_epoch, |now| Duration::from_secs(now.0))
}

fn set_clock(now: Time) {
    CLOCK.set(Some(now));
}

pub(super) fn random() -> u64 {
    DICE.with_borrow_mut(|dice| dice.random())
}

const DAY: u64 = 86_400;
const START: Time = Time(20_000 * DAY + 5);

/// The ping of a task with this number, a counter up to 100 and a histogram.
fn ping(task: u8, bucket_secs: u64) -> Ping {
    let counter = Meaning { mean: Some(Mean { max: 100 }), ..Meaning::default() };
    let histogram = Meaning { labels: vec!["a".into(), "b".into()], ..Meaning::default() };
    let metrics = [("count", counter), ("kind", histogram)]
        .map(|(name, meaning)| PingMetric { name: name.into(), meaning });
    let own =
        Some(Target { task: TaskId([task; 32]), file: r#"{"id":"x"}"#.into(), bucket_secs, metrics: 2 });
    let (store_name, leader_url) = Default::default();
    Ping { store_name, leader_url, metrics: metrics.into(), bucket_secs, own, starts_enabled: true }
}

fn add(core: &Core, amount: u32) {
    core.record(Verb::Add, "count", amount.into()).unwrap();
}

impl TestDisk {
    fn app(&self, task: u8) -> Core {
        self.app_with_buckets(task, DAY)
    }

    fn app_with_buckets(&self, task: u8, bucket_secs: u64) -> Core {
        let core = Core::of(ping(task, bucket_secs).into());
        core.look_at(self).map(|()| core).unwrap()
    }

    fn save(&self, core: &Core, now: Time) {
        set_clock(now);
        core.save_to(self, Duration::ZERO).unwrap();
    }

    fn edit(&self, change: impl FnOnce(&mut State, &mut Queue)) {
        let mut queue = self.queue();
        State::change(&mut queue, change);
        self.replace(&queue).unwrap();
    }

    /// Saves, and has any ping accepted. Returns its task and its counter.
    fn tick(&self, core: &Core, now: Time) -> Option<(u8, u64)> {
        self.save(core, now);
        let (queue, state) = (self.queue(), self.state());
        let target = core.next(&queue, &state, now).ok()?.1;
        let (task, secs) = (target.task.0[0], target.bucket_secs);
        self.edit(|state, queue| {
            queue.items.clear();
            state.settle(Some(Time(now.0 / secs * secs)), Ok(()));
        });
        let Measurement::Ping(readings) = &queue.items[0].measurement else { panic!() };
        Some((task, if let Reading::Counts(counts) = &readings[0] { counts[0] } else { 0 }))
    }
}

/// The last second of the day that comes this many after the first.
fn end_of(day: u64) -> Time {
    Time((START.0 / DAY + day + 1) * DAY - 1)
}

#[test]
fn counters_saturate_and_bad_values_change_nothing() {
    let disk = TestDisk::default();
    let core = disk.app(1);
    add(&core, 7);
    for bad in [
        Value::Number(f64::NAN),
        Value::Number(-1.0),
        Value::Number(0.5),
        Value::Label("a"),
        Value::Numbers(&[]),
    ] {
        core.record(Verb::Add, "count", bad).unwrap_err();
    }
    core.record(Verb::Add, "kind", "a".into()).unwrap_err();
    core.record(Verb::Set, "other", 1.into()).unwrap_err();
    assert_eq!([disk.tick(&core, START), disk.tick(&core, end_of(1))], [None, Some((1, 7))]);
    add(&core, 60);
    disk.save(&core, end_of(1));
    core.record(Verb::Add, "count", Value::Numbers(&[u64::MAX])).unwrap();
    assert_eq!([2, 3].map(|day| disk.tick(&core, end_of(day))), [Some((1, 100)), Some((1, 0))]);
}

#[test]
fn a_sample_is_uniform_however_its_values_were_saved() {
    let metrics = &ping(1, DAY).metrics;
    let one = |label| Running::of(1, &metrics[1], Verb::Sample, Value::Label(label)).unwrap();
    // Of the 3 × 4 equally likely draws, a quarter must keep the lone value that came first.
    let kept = (0..12).filter(|draw| {
        let (mut saved, mut later) = (one("a"), one("b"));
        (0..2).for_each(|_| later.merge(one("b"), 0, || draw % 3));
        saved.merge(later, 0, || draw / 3);
        saved.measurement(2) == one("a").measurement(2)
    });
    assert_eq!(kept.count(), 3);
}

#[test]
fn each_day_has_one_ping_at_a_new_time_that_outlasts_restarts() {
    let (disk, mut sent) = (TestDisk::default(), Vec::new());
    for now in (START.0..=end_of(20).0).step_by(600).chain([end_of(20).0]) {
        sent.extend(disk.tick(&disk.app(1), Time(now)).map(|_| now));
    }
    // A time in a day's last minutes is met on the next day.
    assert!(sent.len() >= 15 && sent.is_sorted_by(|earlier, later| earlier / DAY < later / DAY), "{sent:?}");
    assert!(HashSet::<u64>::from_iter(sent.iter().map(|time| time % DAY / 3600)).len() > 4, "{sent:?}");
}

#[test]
fn a_week_offline_gives_one_ping_a_day_and_loses_nothing() {
    let disk = TestDisk::default();
    let core = disk.app(1);
    for day in 0..7 {
        add(&core, 1);
        disk.save(&core, end_of(day));
    }
    assert_eq!([7, 7, 8].map(|day| disk.tick(&core, end_of(day))), [Some((1, 2)), None, Some((1, 5))]);
}

#[test]
fn a_clock_that_jumps_sends_no_second_ping_in_a_day_and_stalls_none_for_good() {
    let disk = TestDisk::default();
    let core = disk.app(1);
    disk.save(&core, end_of(9000));
    disk.save(&core, START);
    assert!(disk.tick(&core, end_of(1)).is_some());
    // The Leader refuses that date, so the ping stays.
    disk.save(&core, end_of(9000));
    assert_eq!([0, 1, 2].map(|day| disk.tick(&core, end_of(day)).is_some()), [false, false, true]);
}

#[test]
fn an_earlier_tasks_period_goes_first_and_on_a_day_of_its_own() {
    let disk = TestDisk::default();
    let (old, new) = (disk.app(1), disk.app(2));
    add(&old, 3);
    disk.save(&old, START);
    add(&new, 4);
    assert_eq!([1, 1, 2].map(|day| disk.tick(&new, end_of(day))), [Some((1, 3)), None, Some((2, 4))]);
}

#[test]
fn an_earlier_task_that_is_gone_holds_up_no_other_and_is_given_up_aloud() {
    let disk = TestDisk::default();
    let (old, new) = (disk.app(1), disk.app(2));
    add(&old, 3);
    disk.save(&old, START);
    for day in 1..=30 {
        assert_eq!(disk.state().losses, 0);
        disk.save(&new, end_of(day));
        disk.edit(|state, queue| state.pass_over(queue, new.ping.own.as_ref(), "gone", end_of(day)));
        assert_eq!(disk.tick(&new, end_of(day)), (day < 30).then_some((2, 0)), "{day}");
    }
    assert!(
        matches!(new.or_loss(Tick::Busy, &disk.state()), Tick::Lost { cause } if cause.ends_with("gone"))
    );
}

#[test]
fn turning_it_off_erases_every_processs_and_versions_values_but_not_the_last_day() {
    let disk = TestDisk::default();
    let (old, new) = (disk.app(1), disk.app(2));
    disk.save(&old, START);
    add(&old, 1);
    disk.save(&old, end_of(1));
    disk.edit(|_, queue| queue.items[0].time = Some(Time(end_of(0).0 + 1)));
    add(&old, 2);
    disk.save(&old, end_of(1));
    add(&old, 4);
    add(&new, 8);
    new.set_enabled(false);
    add(&new, 16);
    disk.save(&new, end_of(1));
    assert!(!disk.has_values());
    let restarted = disk.app(2);
    assert!(!restarted.is_enabled() && disk.tick(&restarted, end_of(5)).is_none());
    new.set_enabled(true);
    add(&new, 32);
    disk.save(&new, START);
    disk.save(&old, START);
    assert_eq!([1, 2, 3].map(|day| disk.tick(&new, end_of(day))), [None, Some((2, 32)), Some((2, 0))]);
}

#[test]
fn a_flipped_bit_changes_no_value_and_loses_no_ping_in_silence() {
    let sound = TestDisk::default();
    let core = sound.app(1);
    sound.save(&core, START);
    for amount in [5, 6] {
        add(&core, amount);
        sound.save(&core, end_of(1));
    }
    for byte in 0..sound.bytes().len() {
        let mut bytes = sound.bytes();
        bytes[byte] ^= 1 << (byte % 8);
        let disk = TestDisk::holding(&bytes);
        let sent = [1, 2].map(|day| disk.tick(&core, end_of(day)));
        let first = (disk.state().losses == 0).then_some((1, 5));
        assert_eq!(sent, [first, Some((1, 6))], "{byte}");
    }
}

#[test]
fn a_zeroed_block_costs_no_open_period_and_no_opt_out() {
    for is_enabled in [true, false] {
        let sound = TestDisk::default();
        let core = sound.app(1);
        add(&core, 50);
        core.set_enabled(is_enabled);
        sound.save(&core, START);
        for block in 0..sound.bytes().len().div_ceil(4096) {
            let mut bytes = sound.bytes();
            bytes.chunks_mut(4096).nth(block).unwrap().fill(0);
            let disk = TestDisk::holding(&bytes);
            assert_eq!(disk.tick(&disk.app(1), end_of(1)), is_enabled.then_some((1, 50)));
            assert_eq!((disk.state().losses, disk.state().is_enabled()), (0, is_enabled));
        }
    }
}

#[test]
fn a_running_app_stays_off_when_its_store_is_removed() {
    let disk = TestDisk::default();
    let core = disk.app(1);
    core.set_enabled(false);
    disk.save(&core, START);
    disk.files.borrow_mut().clear();
    assert_eq!([0, 1, 2].map(|day| disk.tick(&core, end_of(day))), [None; 3]);
    assert!(!core.is_enabled() && !disk.state().is_enabled());
}

#[test]
fn a_removed_stores_opt_out_holds_against_a_new_process_but_not_against_a_later_opt_in() {
    for opts_in in [false, true] {
        let disk = TestDisk::default();
        let (running, new) = (disk.app(1), disk.app(1));
        running.set_enabled(false);
        disk.save(&running, START);
        disk.files.borrow_mut().clear();
        if opts_in {
            new.set_enabled(true);
        }
        add(&new, 5);
        disk.save(&new, START);
        assert_eq!(disk.tick(&running, end_of(1)), opts_in.then_some((1, 5)));
    }
}

#[test]
fn after_a_change_to_longer_buckets_installs_still_send_at_random_times() {
    const HOUR: u64 = 3600;
    let first_hour = |_| {
        let disk = TestDisk::default();
        let (old, new) = (disk.app_with_buckets(1, HOUR), disk.app(2));
        disk.save(&old, START);
        disk.tick(&old, START.plus(2 * HOUR)).unwrap();
        (3..=48).find(|hour| disk.tick(&new, START.plus(hour * HOUR)).is_some()).unwrap()
    };
    let hours = HashSet::<u64>::from_iter((0..30).map(first_hour));
    assert!(hours.len() > 4 && hours.iter().all(|&hour| hour >= 24), "{hours:?}");
}

#[test]
fn an_earlier_tasks_ping_that_has_left_soon_gives_way_and_keeps_its_id_date_and_values() {
    let disk = TestDisk::default();
    let (old, new) = (disk.app(1), disk.app(2));
    disk.save(&old, START);
    add(&old, 3);
    disk.save(&old, end_of(1));
    disk.edit(|_, queue| queue.items[0].time = Some(end_of(0).plus(1)));
    let left = disk.queue().items;
    for day in 1..=5 {
        disk.save(&new, end_of(day));
        assert_eq!(disk.queue().items, left, "{day}");
        disk.edit(|state, queue| state.pass_over(queue, new.ping.own.as_ref(), "gone", end_of(day)));
        if day < 3 {
            assert_eq!(disk.queue().items, left, "{day}");
        } else {
            assert_eq!(disk.tick(&new, end_of(day)), Some((2, 0)), "{day}");
        }
    }
    add(&old, 4);
    assert_eq!([6, 7].map(|day| disk.tick(&old, end_of(day))), [Some((1, 3)), Some((1, 4))]);
}

#[test]
fn a_ping_that_gives_way_comes_back_with_its_one_chance_of_a_new_date_only_if_it_still_had_that() {
    for has_chance in [false, true] {
        let disk = TestDisk::default();
        let (old, new) = (disk.app(1), disk.app(2));
        disk.save(&old, START);
        disk.save(&old, end_of(1));
        let id = disk.queue().items[0].id;
        disk.edit(|state, queue| {
            queue.items[0].time = Some(end_of(0).plus(1));
            queue.dated_by_flush.extend(has_chance.then_some(id));
            (1..=3).for_each(|day| state.pass_over(queue, new.ping.own.as_ref(), "gone", end_of(day)));
        });
        assert_eq!(disk.tick(&new, end_of(3)), Some((2, 0)));
        disk.save(&new, end_of(4));
        assert_eq!((disk.queue().items[0].id, disk.queue().dated_by_flush.contains(&id)), (id, has_chance));
    }
}

#[test]
fn an_app_that_runs_early_each_day_sends_a_ping_each_day() {
    let disk = TestDisk::default();
    let sent = Vec::from_iter((0..20).map(|day| disk.tick(&disk.app(1), START.plus(day * DAY)).is_some()));
    assert_eq!(sent, Vec::from_iter((0..20).map(|day| day > 0)));
}

#[test]
fn a_ping_that_is_refused_under_a_date_far_ahead_holds_up_none_once_the_clock_is_right() {
    let disk = TestDisk::default();
    let core = disk.app(1);
    disk.save(&core, START);
    disk.save(&core, end_of(30));
    disk.edit(|state, queue| {
        queue.items.clear();
        state.settle(Some(end_of(29).plus(1)), Err("the task has ended".into()));
    });
    assert_eq!([30, 0, 1, 2].map(|day| disk.tick(&core, end_of(day)).is_some()), [false, false, true, true]);
}

/// Release 0.8.0 wrote these, from Python and in Chromium. Those that are on have a queued ping, and an open period.
#[test]
fn the_stores_of_release_0_8_0_open_with_all_their_values_and_their_opt_out() {
    let read = |name| {
        std::fs::read(format!("{}/tests/recorders-of-0.8.0/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap()
    };
    let file = PublicFile::from_json(&read("task.json")).unwrap();
    let ping = |count, theme, load| vec![Reading::Counts(vec![count]), Reading::Bucket(theme), load];
    let both = [ping(5, 1, Reading::Bucket(1)), ping(7, 0, Reading::Absent)].map(Measurement::Ping);
    for (name, pings) in [("folder-on", &both[..]), ("page-on", &both), ("folder-off", &[])] {
        let (core, disk) = (Core::new(&file, &[], pings.is_empty()).unwrap(), TestDisk::holding(&read(name)));
        let sent = [9000, 9001, 9002].into_iter().flat_map(|day| {
            disk.save(&core, end_of(day));
            let item = disk.queue().items.pop();
            disk.tick(&core, end_of(day));
            item.map(|item| item.measurement)
        });
        assert_eq!(Vec::from_iter(sent.take(2)), pings, "{name}");
        assert_eq!((disk.state().losses, core.is_enabled()), (0, !pings.is_empty()));
    }
}

#[test]
fn a_store_that_was_read_in_part_serves_only_if_it_lacks_nothing() {
    let disk = TestDisk::default();
    let core = disk.app(1);
    let serves = || {
        [0..4096, 4096..8192, 0..8192].map(|unread| {
            let mut bytes = disk.queue().encode();
            bytes.iter_mut().take(unread.end).skip(unread.start).for_each(|byte| *byte = 0);
            State::is_whole(&Queue::decode(&bytes))
        })
    };
    add(&core, 7);
    disk.save(&core, START);
    assert_eq!(serves(), [true, true, false]);
    disk.save(&core, end_of(1));
    assert_eq!((disk.queue().items.len(), serves()), (1, [true, false, false]));
}
