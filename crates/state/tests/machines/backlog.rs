//! The size of a lane's backlog.

use dap::{JobId, Role};
use splitsum_state::{
    Format, Machine, Step, Switch,
    lane::{CreateJob, Lane, ReadBacklog, ReadWork, Section, SplitJob, Store},
};

use crate::fixture::*;

#[test]
fn splitting_a_job_adds_no_bytes_to_the_backlog() {
    let (mut control, mut lane) = (control(Role::Leader, 1), Lane::default());
    raise(&mut control, Format::LATEST);
    lane.run(&decisions(&control));
    lane.apply(1, &Switch.encode_for(Format::LATEST)).unwrap();
    let sections = vec![Section { queue: QUEUE, count: 8, bytes: 800 }];
    lane.run_at(2, &Store { sections, ..one_report() }).unwrap();
    let work = lane.ask(&ReadWork { now: NOW, runs_per_task: 1, asked: Default::default() });
    let (stretches, id) = (work[&TASK].ready[0].stretches.clone(), |number| JobId([number; 16]));
    lane.run(&CreateJob { id: id(1), task: TASK, stretches, lost: Vec::new(), encoding: 1 }).unwrap();
    for number in 1..8 {
        let halves = [2 * number, 2 * number + 1].map(id);
        assert!(lane.run(&SplitJob { id: id(number), halves, even_in_doubt: true }));
        let backlog = lane.ask(&ReadBacklog);
        assert_eq!((backlog.reports, backlog.bytes), (8, 800));
    }
}
