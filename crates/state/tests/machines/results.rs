//! What control keeps of the batches that have been collected.

use dap::{Bucket, Interval, Role};
use splitsum_state::save;

use crate::fixture::*;

/// A known issue: every result is part of the state, which is in memory.
#[test]
#[should_panic(expected = "control holds every result")]
fn control_does_not_grow_with_the_results_that_it_has_stored() {
    static BODY: [u8; 100_000] = [1; _];
    let control = &mut control(Role::Helper, 1);
    for number in 0..100 {
        let mut command = finish(&aggregation(1), &BODY);
        command.result.request.batch = Interval::of(Bucket(BUCKET.0 + number));
        control.run(&command).unwrap();
    }
    assert!(save(control).len() < 10 * BODY.len(), "control holds every result");
}
