//! An imported task's start.

use dap::{Role, Task, TaskId, Time};
use splitsum_state::{BucketState, Format, TaskKey, control::*};

use crate::fixture::*;

const MOVED: TaskKey = TaskKey(2);
const NEXT_EDGE: Time = Time((BATCH.end.0 + 1) * 3600);

fn raised() -> Control {
    let mut control = control(Role::Helper, 1);
    raise(&mut control, Format::LATEST);
    control
}

/// Imports the fixture's own task, or another, and returns its start afterwards.
fn import(control: &mut Control, key: TaskKey, start: Start, now: Time) -> Result<Option<Time>, String> {
    let mut settings = metadata(control).tasks[&TASK].settings.clone();
    if key != TASK {
        settings.task = Task { id: TaskId([2; 32]), name: "moved".into(), ..settings.task };
    }
    control.run(&ImportTask { settings, start, now }).map_err(|declined| declined.0)?;
    Ok(metadata(control).tasks[&key].starts_at)
}

fn at(time: Time) -> Start {
    Start { at: Some(time), may_expire: false }
}

#[test]
fn a_new_task_starts_at_the_next_edge_even_by_a_slow_clock_and_a_repeat_leaves_it_there() {
    for now in [NOW, NOW.minus(60), NOW.minus(86_400)] {
        let mut control = raised();
        assert_eq!(import(&mut control, MOVED, Start::default(), now), Ok(Some(NEXT_EDGE)));
        assert_eq!(import(&mut control, MOVED, Start::default(), NOW.plus(86_400)), Ok(Some(NEXT_EDGE)));
    }
}

#[test]
fn a_files_start_is_rounded_up_and_can_be_put_off_but_never_brought_forward() {
    let control = &mut raised();
    assert_eq!(import(control, MOVED, at(NOW.minus(30 * 86_400)), NOW), Ok(Some(NEXT_EDGE)));
    let later = NEXT_EDGE.plus(7200);
    assert_eq!(import(control, MOVED, at(later.minus(1)), NOW), Ok(Some(later)));
    assert_eq!(import(control, MOVED, at(NEXT_EDGE), NOW), Ok(Some(later)));
    let past = Start { may_expire: true, ..at(NOW.minus(7200)) };
    assert!(import(control, MOVED, past, NOW).unwrap_err().contains("task start"));
}

#[test]
fn only_a_leaders_salted_id_shows_that_a_task_is_new() {
    for role in [Role::Leader, Role::Helper] {
        let mut control = control(role, 1);
        let template = metadata(&control).settings_of(&metadata(&control).tasks[&TASK]);
        for name in ["salted", "unsalted"] {
            let mut settings = template.clone();
            settings.task.name = name.into();
            settings.task.id =
                if name == "salted" { settings.task.salted_id([1; 5]) } else { settings.task.bound_id() };
            control.run(&AddTask(settings)).unwrap();
        }
        let metadata = metadata(&control);
        let names = Vec::from_iter(metadata.tasks_without_start().map(|record| &record.settings.task.name));
        assert_eq!(names.iter().any(|name| *name == "salted"), role == Role::Helper);
        assert!(names.iter().any(|name| *name == "unsalted"));
    }
}

#[test]
fn a_task_that_has_begun_gets_a_start_only_on_request_and_then_releases_no_earlier_bucket() {
    let control = &mut raised();
    assert_eq!(import(control, TASK, Start::default(), NOW), Ok(None));
    assert!(import(control, TASK, at(NOW), NOW).unwrap_err().contains("--expire-earlier"));
    let far = Start { may_expire: true, ..at(NEXT_EDGE.plus(1)) };
    assert!(import(control, TASK, far, NOW).unwrap_err().contains("only as far as"));
    assert_eq!(metadata(control).tasks[&TASK].closed.state(BUCKET), BucketState::Open);

    assert_eq!(import(control, TASK, Start { may_expire: true, ..at(NOW) }, NOW), Ok(Some(NEXT_EDGE)));
    assert_eq!(control.run(&finish(&aggregation(1), b"share")), Err(BatchError::Expired));
}
