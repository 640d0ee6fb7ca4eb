//! The numbers that a Helper gives to selected batches.

use dap::{BatchId, Role, TaskId};
use splitsum_state::{Format, TaskKey, control::*};

use crate::fixture::*;

#[test]
fn a_helper_that_has_gone_back_gives_no_batch_a_number_that_it_may_have_forgotten() {
    let mut control = control(Role::Helper, 1);
    raise(&mut control, Format::LATEST);
    let mut settings = metadata(&control).settings_of(&metadata(&control).tasks[&TASK]);
    (settings.task.id, settings.task.name) = (TaskId([1; 32]), "sized".into());
    settings.task.options.batch_size = Some(5);
    let task = control.run(&AddTask(settings)).unwrap();
    let number = |control: &mut Control, id| {
        control.run(&NumberBatch { task, id: BatchId([id; 32]), oldest: BUCKET }).map(|it| it.0)
    };
    assert_eq!(number(&mut control, 1), Some(1));

    // An old copy begins no era.
    control.run(&SkipNumbers { task: Some(TaskKey(9)), group: None, now: NOW });
    let after_copy = number(&mut control, 2).unwrap();
    assert!(after_copy > 500_000);

    // By now the task is near the next era's first number.
    control.run(&BeginEra(1));
    assert_eq!(number(&mut control, 3), None);
    control.run(&DateEra { era: 1, now: NOW, cluster: [0; 8] });
    assert!(number(&mut control, 3).unwrap() > after_copy + 500_000);
}
