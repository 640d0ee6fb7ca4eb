//! When a task counts as added.

use dap::Role;
use splitsum_state::{Format, control::*};

use crate::fixture::*;

#[test]
fn a_task_counts_as_added_by_the_earliest_time_at_which_the_watermark_was_ahead() {
    let mut control = control(Role::Helper, 1);
    raise(&mut control, Format::LATEST);
    let mut settings = metadata(&control).tasks[&TASK].settings.clone();
    settings.task = dap::Task { id: dap::TaskId([2; 32]), name: "later".into(), ..settings.task };
    let task = control.run(&AddTask(settings)).unwrap();
    let recorded = metadata(&control).watermark.unwrap();
    for (behind, expected) in [(0, 0), (9000, 9000), (8000, 9000), (9001, 9001)] {
        control.run(&DateTasksBack(recorded.minus(behind)));
        let metadata = metadata(&control);
        assert_eq!(metadata.task_added_at(task), Some(recorded.minus(expected)));
        assert_eq!(metadata.tasks[&task].added_at(), Some(recorded));
        assert_eq!(metadata.tasks_added_after(recorded.minus(behind)).count(), 0);
    }
}
