//! Saves and switches of processes that share a store.

use super::*;

fn set(core: &Core, label: &str, now: Time) {
    set_clock(now);
    core.record(Verb::Set, "kind", label.into()).unwrap();
}

/// Runs `work` while another process holds the lock.
fn while_locked<T>(disk: &TestDisk, work: impl FnOnce() -> T) -> T {
    let _lock = disk.lock(Duration::ZERO).unwrap();
    work()
}

#[test]
fn a_save_that_fails_at_any_step_counts_once_however_many_others_follow() {
    for (steps, is_locked) in [
        (&["lock"], false),
        (&["read"], false),
        (&["replace"], false),
        (&["sync"], false),
        (&["put"], true),
        (&["sync"], true),
    ] {
        let disk = TestDisk::default();
        let (core, other) = (disk.app(1), disk.app(1));
        for _ in 0..2 {
            add(&core, 10);
            disk.is_locked.set(is_locked);
            core.save_to(&disk.failing_at(steps), Duration::ZERO).unwrap_err();
            disk.is_locked.set(false);
            for _ in 0..35 {
                add(&other, 1);
                disk.save(&other, START);
            }
        }
        assert_eq!(disk.tick(&core, end_of(1)), Some((1, 90)), "{steps:?}");
    }
}

#[test]
fn a_save_needs_neither_the_lock_nor_a_read_and_counts_once_even_if_its_record_stays() {
    let disk = TestDisk::default();
    let (core, other) = (disk.app(1), disk.app(2));
    add(&core, 7);
    while_locked(&disk, || core.save_to(&disk.failing_at(&["read"]), Duration::ZERO).unwrap());
    let shelved = disk.files.borrow().clone();
    for _ in 0..300 {
        add(&other, 0);
        other.shelve(&disk).unwrap();
        disk.files.borrow_mut().extend(shelved.clone());
        disk.save(&other, START);
    }
    assert_eq!(disk.files.borrow().len(), 1);
    let mut sent = [1, 2, 3].map(|day| disk.tick(&other, end_of(day)).unwrap());
    sent.sort();
    assert_eq!(sent, [(1, 7), (2, 0), (2, 0)]);
}

#[test]
fn a_damaged_record_is_told_as_a_loss() {
    let disk = TestDisk::default();
    let core = disk.app(1);
    add(&core, 7);
    core.shelve(&disk).unwrap();
    let sound = disk.files.borrow().clone();
    for byte in 0..sound.values().next().unwrap().len() {
        *disk.files.borrow_mut() = sound.clone();
        disk.files.borrow_mut().values_mut().for_each(|text| text[byte] ^= 1 << (byte % 8));
        disk.save(&disk.app(1), START);
        assert!(disk.state().losses == 1 && !disk.has_values(), "{byte}");
    }
}

#[test]
fn an_opt_in_that_has_failed_lapses_at_a_later_opt_out() {
    for was_on in [true, false] {
        let disk = TestDisk::default();
        let (first, second) = (disk.app(1), disk.app(1));
        if !was_on {
            second.switch_at(&disk, false).unwrap();
        }
        first.switch_at(&disk.failing_at(&["replace"]), true).unwrap_err();
        second.switch_at(&disk, false).unwrap();
        add(&first, 10);
        assert_eq!([0, 1, 2].map(|day| disk.tick(&first, end_of(day))), [None; 3]);
        assert!(!disk.app(1).is_enabled() && !disk.has_values());
    }
}

#[test]
fn an_opt_in_holds_but_brings_back_no_values_from_an_opt_out_that_its_process_has_missed() {
    let disk = TestDisk::default();
    let (first, second) = (disk.app(1), disk.app(1));
    add(&first, 1);
    second.switch_at(&disk, false).unwrap();
    add(&first, 10);
    set_clock(START);
    first.switch_at(&disk, true).unwrap();
    add(&first, 20);
    assert_eq!(disk.tick(&first, end_of(1)), Some((1, 20)));
}

#[test]
fn an_opt_out_holds_for_all_while_the_lock_is_busy_and_a_process_that_has_missed_it_leaves_no_values() {
    let disk = TestDisk::default();
    let [first, second, third] = [(); 3].map(|()| disk.app(1));
    while_locked(&disk, || {
        add(&first, 1);
        disk.save(&first, START);
        assert!(disk.has_values());
        second.switch_at(&disk, false).unwrap_err();
        add(&third, 1);
        disk.save(&third, START);
        assert!(!disk.has_values() && !disk.app(1).is_enabled());
    });
}

#[test]
fn a_store_that_starts_off_stays_empty_until_a_choice_which_then_wins() {
    let disk = TestDisk::default();
    let page = |starts_enabled| {
        let core = Core::of(Ping { starts_enabled, ..ping(1, DAY) }.into());
        core.look_at(&disk).map(|()| core).unwrap()
    };
    let running = page(false);
    add(&running, 1);
    assert_eq!([0, 1].map(|day| disk.tick(&running, end_of(day))), [None; 2]);
    assert!(disk.files.borrow().is_empty() && page(true).is_enabled());
    for choice in [false, true] {
        running.switch_at(&disk, choice).unwrap();
        assert_eq!([false, true].map(|starts| page(starts).is_enabled()), [choice; 2]);
    }
    disk.files.borrow_mut().clear();
    add(&running, 1);
    disk.save(&running, end_of(1));
    assert!(disk.files.borrow().is_empty() && !running.is_enabled());
}

#[test]
fn the_value_that_was_set_last_is_sent_whichever_is_saved_last_and_even_if_the_clock_is_set_back() {
    // When the second is set, and whether the first is saved before that.
    for (second_at, is_saved) in [(START.plus(1), false), (START.plus(1), true), (START.minus(3), true)] {
        let disk = TestDisk::default();
        let (first, second) = (disk.app(1), disk.app(1));
        set(&first, "a", START);
        if is_saved {
            disk.save(&first, START);
        }
        set(&second, "b", second_at);
        disk.save(&second, second_at);
        disk.save(&first, second_at);
        disk.save(&first, end_of(1));
        let sent = Measurement::Ping(vec![Reading::Absent, Reading::Bucket(1)]);
        assert_eq!(disk.queue().items[0].measurement, sent);
    }
}

#[test]
fn values_that_no_metric_or_no_slice_takes_are_told_once_as_lost() {
    for (own, name, cause) in [(ping(1, DAY).own, "cuont", "unknown metric"), (None, "count", "no slice")] {
        let (core, disk) = (Core::of(Ping { own, ..ping(1, DAY) }.into()), TestDisk::default());
        disk.save(&core, START);
        let mut ticks = (0..2).map(|_| {
            _ = core.record(Verb::Add, name, 1.into());
            core.begin_tick(&disk.queue()).unwrap().parts()
        });
        assert!(matches!(ticks.next(), Some(("lost", _, Some(told))) if told.contains(cause)));
        assert_eq!(ticks.next().unwrap().0, "waiting");
    }
}

#[test]
fn a_save_with_nothing_new_makes_one_durable_whose_sync_has_failed() {
    let disk = TestDisk::default();
    let core = disk.app(1);
    set_clock(START);
    add(&core, 1);
    core.save_to(&disk.failing_at(&["sync"]), Duration::ZERO).unwrap_err();
    disk.save(&core, START);
    assert!(disk.has_values() && disk.durable == disk.files);
}

#[test]
fn a_record_stays_until_its_merge_is_durable() {
    let disk = TestDisk::default();
    let core = disk.app(1);
    add(&core, 1);
    core.shelve(&disk).unwrap();
    core.save_to(&disk.failing_at(&["sync"]), Duration::ZERO).unwrap_err();
    assert_eq!(Listing::of(&disk).unwrap().values.len(), 1);
}

#[test]
fn values_that_are_shelved_just_after_an_opt_out_are_erased_at_once() {
    let disk = TestDisk::default();
    let (core, other, others_disk) = (disk.app(1), disk.app(1), disk.clone());
    let overtaken = disk.with(move |step| {
        _ = (step == "put").then(|| other.switch_at(&others_disk, false));
        Ok(())
    });
    add(&core, 1);
    while_locked(&disk, || overtaken.save(&core, START));
    assert!(!disk.has_values());
}
