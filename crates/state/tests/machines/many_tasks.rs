//! What control does with many tasks: the feed of their changes, and the sweep of their buckets.

use splitsum_state::{
    Request, TaskKey,
    control::{
        AddTask, Advance, BeginEra, ClusterMetadata, Control, Followed, PauseTask, ReadChanges, ReadMetadata,
    },
    format::append,
    load, save,
};

use crate::fixture::*;

fn add(control: &mut Control, numbers: std::ops::Range<u32>) -> TaskKey {
    let mut settings = metadata(control).settings_of(&metadata(control).tasks[&TASK]);
    let add_one = |number: u32| {
        settings.task.id.0[..4].copy_from_slice(&(number + 1).to_le_bytes());
        settings.task.name = format!("task-{number}");
        control.run_at(100 + u64::from(number), &AddTask(settings.clone())).unwrap()
    };
    numbers.map(add_one).max().unwrap()
}

fn with_tasks(count: u32) -> Control {
    let mut control = control(dap::Role::Leader, 1);
    raise(&mut control, splitsum_state::Format::LATEST);
    add(&mut control, 1..count);
    control
}

/// Brings `copy` up to date, and returns the size of each page.
fn follow(copy: &mut ClusterMetadata, control: &Control) -> Vec<usize> {
    let mut sizes = Vec::new();
    loop {
        let page = append(&control.ask(&copy.next_changes()), Vec::new());
        sizes.push(page.len());
        if copy.follow(ReadChanges::decode_reply(&page).unwrap().unwrap()) == Followed::Current {
            assert!(append(copy, Vec::new()) == append(&metadata(control), Vec::new()));
            return sizes;
        }
    }
}

#[test]
fn a_new_node_gets_the_tasks_in_pages_and_then_only_what_has_changed() {
    let mut control = with_tasks(20_000);
    let mut copy = control.ask(&ReadMetadata::TO_BEGIN).unwrap();
    assert!(!copy.is_whole() && copy.tasks.is_empty());
    let pages = follow(&mut copy, &control);
    assert!(pages.len() > 2 && pages.iter().all(|&bytes| bytes < 2100 << 10), "{pages:?}");

    control = load(&save(&control)).unwrap();
    control.run_at(1 << 20, &PauseTask { task: TaskKey(77), is_paused: true }).unwrap();
    let before = copy.clone();
    assert!(matches!(follow(&mut copy, &control)[..], [..2000]));
    assert!(copy.tasks.differences(&before.tasks).eq([TaskKey(77)]));
}

#[test]
fn a_node_forgets_what_a_recovered_control_has_and_no_key_comes_twice() {
    let mut lost = with_tasks(2);
    let mut recovered = lost.clone();
    let last = add(&mut lost, 2..100_002);
    let mut copy = metadata(&lost);
    recovered.run_at(200, &PauseTask { task: TASK, is_paused: true }).unwrap();
    follow(&mut copy, &recovered);
    recovered.run_at(201, &BeginEra(1));
    assert!(add(&mut recovered, 200..201) > last);
    follow(&mut copy, &recovered);
}

#[test]
fn a_step_of_the_watermark_changes_few_tasks_and_sixty_steps_reach_all() {
    let mut control = with_tasks(70_000);
    let first = metadata(&control);
    let (mut now, mut index) = (first.watermark.unwrap(), 1 << 20);
    let mut step = |secs| {
        now = now.plus(secs);
        index += 1;
        control.run_at(index, &Advance { now });
        control.clone()
    };
    let mut copy = first.clone();
    for secs in [600; 6].into_iter().chain([0; 60]) {
        let before = copy.tasks.revision();
        let page = step(secs).ask(&copy.next_changes());
        page.into_iter().for_each(|page| assert_eq!(copy.follow(page), Followed::Current));
        assert!(copy.tasks.revision() - before <= 1200);
    }
    assert_eq!(copy.tasks.differences(&first.tasks).count(), 70_000);
}
