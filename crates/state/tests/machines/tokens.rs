//! Commands that arrive after a token has been replaced.

use dap::{JobId, Role};
use splitsum_state::{
    Format,
    control::*,
    lane::{CreateJob, Lane, ReadJob, ReadWork, Section, SplitJob, SplitJobUnlessRevised, Store, WaiveProof},
};

use crate::fixture::*;

fn latest(role: Role) -> Control {
    let mut control = control(role, 1);
    raise(&mut control, Format::LATEST);
    control
}

fn rotation(bearer: Bearer, token: u8, seen: u64) -> RotateTokenUnlessOvertaken {
    let rotation = RotateToken { bearer, token: TokenHash([token; 32]), now: NOW, overlap_secs: 0 };
    RotateTokenUnlessOvertaken { rotation, seen }
}

#[test]
fn a_late_rotation_is_refused_after_control_has_been_recovered() {
    let mut control = latest(Role::Leader);
    control.run_at(10, &BeginEra(1));
    let seen = metadata(&control).version;
    control.run_at(11, &rotation(Bearer::Admin, 2, seen)).unwrap();
    control.run_at(12, &rotation(Bearer::Admin, 1, seen)).unwrap_err();
    control.run_at(13, &rotation(Bearer::Admin, 3, metadata(&control).version)).unwrap();
}

#[test]
fn a_late_rotation_is_refused_after_a_repair_has_given_its_task_a_new_key() {
    let mut control = latest(Role::Helper);
    let mut settings = metadata(&control).tasks[&TASK].settings.clone();
    settings.task.id.0[0] = 1;
    (settings.task.name, settings.task.time_precision_secs) = ("unused".into(), 60);
    let old = control.run_at(10, &AddTask(settings.clone())).unwrap();
    let seen = metadata(&control).version;
    control.run_at(11, &rotation(Bearer::Task(old), 2, seen)).unwrap();
    settings.task.time_precision_secs = 3600;
    control.run_at(12, &RepairTask(settings)).unwrap();
    let new = metadata(&control).tasks.last_key_used().unwrap();
    assert_ne!(old, new);
    control.run_at(13, &rotation(Bearer::Task(new), 1, seen)).unwrap_err();
}

#[test]
fn a_split_that_was_ordered_before_a_reset_does_not_apply_after_it() {
    let (mut control, mut lane, id) = (latest(Role::Leader), Lane::default(), JobId([0; 16]));
    lane.run(&decisions(&control));
    let sections = vec![Section { queue: QUEUE, count: 2, bytes: 2 }];
    lane.run_at(2, &Store { sections, ..one_report() }).unwrap();
    let work = lane.ask(&ReadWork { now: NOW, runs_per_task: 1, asked: Default::default() });
    let stretches = work[&TASK].ready[0].stretches.clone();
    lane.run(&CreateJob { id, task: TASK, stretches, lost: Vec::new(), encoding: 1 }).unwrap();
    let order = |control: &Control| SplitJobUnlessRevised {
        split: SplitJob { id, halves: [JobId([1; 16]), JobId([2; 16])], even_in_doubt: true },
        task: TASK,
        revision: metadata(control).tasks[&TASK].closed.revision(),
    };

    let late = order(&control);
    control.run_at(10, &rotation(Bearer::Admin, 2, 0)).unwrap();
    lane.run(&decisions(&control));
    assert_eq!(lane.run(&late), None);
    assert_eq!(lane.run(&WaiveProof { id, task: TASK, revision: late.revision }), None);
    assert_eq!(lane.ask(&ReadJob(id)).unwrap().encoding, 1);
    assert_eq!(lane.run(&order(&control)), Some(true));
}
