//! A ping among control's tasks.

use dap::{Draft, Layout, Part, PartKind, Role, Task, TaskId, Vdaf};
use splitsum_state::{Format, control::*};

use crate::fixture::*;

fn ping(max: u64) -> Vdaf {
    let kinds = [PartKind::Histogram { buckets: 3 }, PartKind::Counter { entries: 2, max, optional: true }];
    Vdaf::ping(Layout::new(kinds.map(|kind| Part { kind, noise_weight: 300 }).into()).unwrap())
}

#[test]
fn a_ping_is_taken_from_format_8_on_and_is_stored_whole() {
    for role in [Role::Leader, Role::Helper] {
        let mut control = control(role, 1);
        raise(&mut control, Format::V7);
        let held = metadata(&control);
        let mut settings = held.settings_of(&held.tasks[&TASK]);
        settings.task = Task {
            id: TaskId([2; 32]),
            name: "ping".into(),
            draft: Draft::V18,
            vdaf: ping(1000),
            ..settings.task
        };
        let task = settings.task.clone();
        let add = PutTask { settings, software: Software::Splitsum, how: Put::Add };
        assert!(control.run(&add).unwrap_err().0.contains("format version 8"));
        raise(&mut control, Format::V8);
        control.run(&add).unwrap();
        assert!(metadata(&control).tasks.values().any(|record| record.settings.task == task));
    }
}
