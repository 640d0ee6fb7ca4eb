//! A recorder's decisions, with a store in memory and any clock.

use std::collections::HashSet;

use dap::{Mean, Measurement, Reading, TaskId};

use super::*;

const DAY: u64 = 86_400;
const START: Time = Time(20_000 * DAY + 5);

/// An app whose task has this number, with a counter up to 100 and a histogram.
fn app(task: u8) -> Core {
    app_with_buckets(task, DAY)
}

fn app_with_buckets(task: u8, bucket_secs: u64) -> Core {
    let counter = Meaning { mean: Some(Mean { max: 100 }), ..Meaning::default() };
    let histogram = Meaning { labels: vec!["a".into(), "b".into()], ..Meaning::default() };
    let metrics = [("count", counter), ("kind", histogram)]
        .map(|(name, meaning)| PingMetric { name: name.into(), meaning });
    let own =
        Some(Target { task: TaskId([task; 32]), file: r#"{"id":"x"}"#.into(), bucket_secs, metrics: 2 });
    let (store_name, leader_url) = Default::default();
    Core::of(Ping { store_name, leader_url, metrics: metrics.into(), bucket_secs, own }.into())
}

fn add(core: &Core, amount: u32) {
    core.record(Verb::Add, "count", amount.into()).unwrap();
}

#[derive(Default)]
struct Disk(Vec<u8>);

impl Disk {
    fn queue(&self) -> Queue {
        Queue::decode(&self.0)
    }

    fn state(&self) -> State {
        State::of(&self.queue())
    }

    /// A save that may not reach the disk, and may end in an error even if it does.
    fn try_save(&mut self, core: &Core, now: Time, is_stored: bool, is_confirmed: bool) {
        let Some(change) = core.change_for(&self.queue(), now) else { return };
        let (written, queue) = change(&mut self.queue());
        if is_stored {
            self.0 = queue.encode();
        }
        if is_confirmed {
            core.memory().confirm(written);
        }
    }

    fn save(&mut self, core: &Core, now: Time) {
        self.try_save(core, now, true, true);
    }

    fn change(&mut self, change: impl FnOnce(&mut State, &mut Queue)) {
        let mut queue = self.queue();
        State::change(&mut queue, change);
        self.0 = queue.encode();
    }

    /// Saves, and has any ping accepted. Returns its task and its counter.
    fn tick(&mut self, core: &Core, now: Time) -> Option<(u8, u64)> {
        self.save(core, now);
        let (queue, state) = (self.queue(), self.state());
        let target = core.next(&queue, &state, now).ok()?.1;
        let (task, secs) = (target.task.0[0], target.bucket_secs);
        self.change(|state, queue| {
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
    let (core, mut disk) = (app(1), Disk::default());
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
    let metrics = &app(1).ping.metrics;
    let one = |label| Running::of(metrics, Verb::Sample, "kind", Value::Label(label)).unwrap();
    // Of the 3 × 4 equally likely draws, a quarter must keep the lone value that came first.
    let kept = (0..12).filter(|draw| {
        let (mut saved, mut later) = (one("a"), one("b"));
        (0..2).for_each(|_| later.merge(one("b"), || draw % 3));
        saved.merge(later, || draw / 3);
        saved.measurement(2) == one("a").measurement(2)
    });
    assert_eq!(kept.count(), 3);
}

#[test]
fn each_day_has_one_ping_at_a_new_time_that_outlasts_restarts() {
    let (mut disk, mut sent) = (Disk::default(), Vec::new());
    for now in (START.0..=end_of(20).0).step_by(600).chain([end_of(20).0]) {
        sent.extend(disk.tick(&app(1), Time(now)).map(|_| now));
    }
    // A time in a day's last minutes is met on the next day.
    assert!(sent.len() >= 15 && sent.is_sorted_by(|earlier, later| earlier / DAY < later / DAY), "{sent:?}");
    assert!(HashSet::<u64>::from_iter(sent.iter().map(|time| time % DAY / 3600)).len() > 4, "{sent:?}");
}

#[test]
fn a_week_offline_gives_one_ping_a_day_and_loses_nothing() {
    let (core, mut disk) = (app(1), Disk::default());
    for day in 0..7 {
        add(&core, 1);
        disk.save(&core, end_of(day));
    }
    assert_eq!([7, 7, 8].map(|day| disk.tick(&core, end_of(day))), [Some((1, 2)), None, Some((1, 5))]);
}

#[test]
fn a_clock_that_jumps_sends_no_second_ping_in_a_day_and_stalls_none_for_good() {
    let (core, mut disk) = (app(1), Disk::default());
    disk.save(&core, end_of(9000));
    disk.save(&core, START);
    assert!(disk.tick(&core, end_of(1)).is_some());
    // The Leader refuses that date, so the ping stays.
    disk.save(&core, end_of(9000));
    assert_eq!([0, 1, 2].map(|day| disk.tick(&core, end_of(day)).is_some()), [false, false, true]);
}

#[test]
fn a_save_that_fails_counts_once_whether_or_not_it_was_stored() {
    for is_stored in [false, true] {
        for others in [0, 1, 20] {
            let (core, other, mut disk) = (app(1), app(1), Disk::default());
            disk.save(&core, START);
            for _ in 0..2 {
                add(&core, 25);
                disk.try_save(&core, START, is_stored, false);
                for _ in 0..others {
                    add(&other, 1);
                    disk.save(&other, START);
                }
            }
            assert_eq!(disk.tick(&core, end_of(1)), Some((1, 50 + 2 * others)));
        }
    }
}

#[test]
fn a_save_in_doubt_is_not_repeated_once_the_store_has_forgotten_it() {
    let (core, other, mut disk) = (app(1), app(1), Disk::default());
    add(&core, 25);
    disk.try_save(&core, START, true, false);
    for _ in 0..40 {
        add(&other, 1);
        disk.save(&other, START);
    }
    assert_eq!(disk.tick(&core, end_of(1)), Some((1, 65)));
}

#[test]
fn an_earlier_tasks_period_goes_first_and_on_a_day_of_its_own() {
    let (old, new, mut disk) = (app(1), app(2), Disk::default());
    add(&old, 3);
    disk.save(&old, START);
    add(&new, 4);
    assert_eq!([1, 1, 2].map(|day| disk.tick(&new, end_of(day))), [Some((1, 3)), None, Some((2, 4))]);
}

#[test]
fn an_earlier_task_that_is_gone_holds_up_no_other_and_is_given_up_aloud() {
    let (old, new, mut disk) = (app(1), app(2), Disk::default());
    add(&old, 3);
    disk.save(&old, START);
    for day in 1..=30 {
        assert_eq!(disk.state().losses, 0);
        disk.save(&new, end_of(day));
        disk.change(|state, queue| state.pass_over(queue, new.ping.own.as_ref(), "gone", end_of(day)));
        assert_eq!(disk.tick(&new, end_of(day)), (day < 30).then_some((2, 0)), "{day}");
    }
    assert!(
        matches!(new.or_loss(Tick::Busy, &disk.state()), Tick::Lost { cause } if cause.ends_with("gone"))
    );
}

#[test]
fn turning_it_off_erases_every_processs_and_versions_values_but_not_the_last_day() {
    let (old, new, mut disk) = (app(1), app(2), Disk::default());
    disk.save(&old, START);
    add(&old, 1);
    disk.save(&old, end_of(1));
    disk.change(|_, queue| queue.items[0].time = Some(Time(end_of(0).0 + 1)));
    add(&old, 2);
    disk.save(&old, end_of(1));
    add(&old, 4);
    add(&new, 8);
    new.set_enabled(false);
    add(&new, 16);
    disk.save(&new, end_of(1));
    assert!(!String::from_utf8_lossy(&disk.0).contains("counts"));
    let restarted = app(2);
    restarted.see(&disk.queue());
    assert!(!restarted.is_enabled() && disk.tick(&restarted, end_of(5)).is_none());
    new.set_enabled(true);
    add(&new, 32);
    disk.save(&new, START);
    disk.save(&old, START);
    assert_eq!([1, 2, 3].map(|day| disk.tick(&new, end_of(day))), [None, Some((2, 32)), Some((2, 0))]);
}

#[test]
fn a_flipped_bit_changes_no_value_and_loses_no_ping_in_silence() {
    let (core, mut sound) = (app(1), Disk::default());
    sound.save(&core, START);
    for amount in [5, 6] {
        add(&core, amount);
        sound.save(&core, end_of(1));
    }
    for byte in 0..sound.0.len() {
        let mut disk = Disk(sound.0.clone());
        disk.0[byte] ^= 1 << (byte % 8);
        let sent = [1, 2].map(|day| disk.tick(&core, end_of(day)));
        let first = (disk.state().losses == 0).then_some((1, 5));
        assert_eq!(sent, [first, Some((1, 6))], "{byte}");
    }
}

#[test]
fn a_zeroed_block_costs_no_open_period_and_no_opt_out() {
    for is_enabled in [true, false] {
        let (core, mut sound) = (app(1), Disk::default());
        add(&core, 50);
        core.set_enabled(is_enabled);
        sound.save(&core, START);
        for block in 0..sound.0.len().div_ceil(4096) {
            let mut disk = Disk(sound.0.clone());
            disk.0.chunks_mut(4096).nth(block).unwrap().fill(0);
            assert_eq!(disk.tick(&app(1), end_of(1)), is_enabled.then_some((1, 50)));
            assert_eq!((disk.state().losses, disk.state().is_enabled()), (0, is_enabled));
        }
    }
}

#[test]
fn a_running_app_stays_off_when_its_store_is_removed() {
    let (core, mut disk) = (app(1), Disk::default());
    core.set_enabled(false);
    disk.save(&core, START);
    disk.0.clear();
    assert_eq!([0, 1, 2].map(|day| disk.tick(&core, end_of(day))), [None; 3]);
    assert!(!core.is_enabled() && !disk.state().is_enabled());
}

#[test]
fn a_removed_stores_opt_out_holds_against_a_new_process_but_not_against_a_later_opt_in() {
    for opts_in in [false, true] {
        let (running, new, mut disk) = (app(1), app(1), Disk::default());
        running.set_enabled(false);
        disk.save(&running, START);
        disk.0.clear();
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
        let (old, new, mut disk) = (app_with_buckets(1, HOUR), app(2), Disk::default());
        disk.save(&old, START);
        disk.tick(&old, START.plus(2 * HOUR)).unwrap();
        (3..=48).find(|hour| disk.tick(&new, START.plus(hour * HOUR)).is_some()).unwrap()
    };
    let hours = HashSet::<u64>::from_iter((0..30).map(first_hour));
    assert!(hours.len() > 4 && hours.iter().all(|&hour| hour >= 24), "{hours:?}");
}

#[test]
fn an_earlier_tasks_ping_that_has_left_soon_gives_way_and_keeps_its_id_date_and_values() {
    let (old, new, mut disk) = (app(1), app(2), Disk::default());
    disk.save(&old, START);
    add(&old, 3);
    disk.save(&old, end_of(1));
    disk.change(|_, queue| queue.items[0].time = Some(end_of(0).plus(1)));
    let left = disk.queue().items;
    for day in 1..=5 {
        disk.save(&new, end_of(day));
        assert_eq!(disk.queue().items, left, "{day}");
        disk.change(|state, queue| state.pass_over(queue, new.ping.own.as_ref(), "gone", end_of(day)));
        if day < 3 {
            assert_eq!(disk.queue().items, left, "{day}");
        } else {
            assert_eq!(disk.tick(&new, end_of(day)), Some((2, 0)), "{day}");
        }
    }
    add(&old, 4);
    assert_eq!([6, 7].map(|day| disk.tick(&old, end_of(day))), [Some((1, 3)), Some((1, 4))]);
}
