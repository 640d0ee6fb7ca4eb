//! Places in several selected batches at once.

use dap::{
    BatchId, BatchNumber, JobId, Role,
    selected::{Query, key_of},
};
use splitsum_state::{TaskKey, control::*, lane::Tally};

use crate::fixture::*;

struct Leader(Control, TaskKey);

impl Leader {
    fn new() -> Self {
        let (control, task) = control_with_sized_task(Role::Leader, 5);
        Self(control, task)
    }

    /// The batch and the number of the places that a job gets.
    fn take(&mut self, job: u8, count: u64, is_sifted: bool) -> Option<(u32, u64)> {
        let (task, lane, job, new_batch) =
            (self.1, lane_id(&self.0, 0), JobId([job; 16]), BatchId([job; 32]));
        let take = TakePlaces { task, job, lane, count, first: BUCKET, new_batch, now: NOW };
        let timely = TakeTimelyPlaces { take, proven: NOW, shown: NOW };
        let places = if is_sifted { self.0.run(&TakeSiftedPlaces(timely)) } else { self.0.run(&timely) };
        places.unwrap().map(|it| (it.batch.0, it.count))
    }

    fn close(&mut self, job: u8, batch: u32, aggregated: u64) {
        let tally = Tally { closed: vec![JobId([job; 16])], aggregated, oldest: Some(BUCKET) };
        let tallies = vec![(lane_id(&self.0, 0), tally)];
        self.0.run(&ReturnPlaces { task: self.1, batch: BatchNumber(batch), tallies });
    }

    fn assign(&mut self, number: u64) -> Option<u32> {
        self.0.run(&AssignBatch(self.1, Query::Next(key_of(number).into()))).map(|batch| batch.0)
    }
}

#[test]
fn a_batch_waits_for_every_job_of_the_one_before_that_has_not_been_sifted() {
    let mut leader = Leader::new();
    assert_eq!([leader.take(1, 2, false), leader.take(2, 9, true)], [Some((1, 2)), Some((1, 3))]);
    assert_eq!(leader.take(3, 5, true), None);
    leader.close(1, 1, 2);
    assert_eq!([leader.take(3, 5, true), leader.take(4, 5, false)], [Some((2, 5)), Some((3, 5))]);
    assert_eq!(leader.take(5, 5, true), None);
}

#[test]
fn a_sifted_report_that_is_rejected_after_all_keeps_no_full_batch_from_a_collector() {
    let mut leader = Leader::new();
    assert_eq!([leader.take(1, 5, true), leader.take(2, 5, true)], [Some((1, 5)), Some((2, 5))]);
    leader.close(2, 2, 5);
    assert_eq!(leader.assign(1), None, "its own batch may yet fill");
    leader.close(1, 1, 4);
    assert_eq!([leader.assign(1), leader.assign(2)], [Some(2), None]);
    assert_eq!(leader.take(3, 5, true), Some((1, 1)));
    leader.close(3, 1, 5);
    assert_eq!([leader.assign(1), leader.assign(2)], [Some(2), Some(1)]);
}
