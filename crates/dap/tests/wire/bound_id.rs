//! Task IDs that are a hash of the task's parameters.

use splitsum_dap::{Draft, Task, Vdaf};

fn bound() -> Task {
    let task = crate::task(Draft::V09);
    Task { id: task.salted_id(*b"salty"), ..task }
}

/// The expected ID was computed with Python's `hashlib`, from the formula in docs/guides/tasks.md.
#[test]
fn a_bound_id_follows_the_manuals_formula() {
    assert_eq!(bound().id.to_string(), "bound_2_c2FsdHmIVwveSn4mSjR-2Awt-ABBP2CLuaE");
}

#[test]
fn an_id_of_release_0_2_0_still_binds_its_parameters() {
    let task = Task { id: "bound_1_UjeobrsTHjQ82C_SD_bxJ9iB-wh5dZpdgjM".parse().unwrap(), ..bound() };
    assert!(task.check_id().is_ok() && task.binds_parameters());
    assert!(Task { min_batch_size: 100, ..task }.check_id().is_err());
}

#[test]
fn each_salt_gives_another_id_and_none_fits_anothers_hash() {
    let mut task = bound();
    assert_ne!(task.salted_id(*b"sandy").0[11..], task.id.0[11..]);
    task.id.0[6] ^= 1;
    assert!(task.check_id().is_err());
}

#[test]
fn a_bound_id_fits_no_other_value_of_any_parameter() {
    assert_eq!(bound().check_id(), Ok(()));
    let changed = [
        Task { name: "ba".into(), ..bound() },
        Task { draft: Draft::V18, ..bound() },
        Task { vdaf: Vdaf::Histogram { length: 32, chunk_length: 5 }, ..bound() },
        Task { leader_url: "https://l".into(), ..bound() },
        Task { helper_url: "https://h/y".into(), ..bound() },
        Task { time_precision_secs: 1, ..bound() },
        Task { min_batch_size: 100, ..bound() },
    ];
    for task in changed {
        assert!(task.check_id().is_err(), "{task:?}");
    }
}

#[test]
fn a_random_id_passes_but_binds_nothing_under_dap_09() {
    let [old, new] = [Draft::V09, Draft::V18].map(crate::task);
    assert_eq!([old.check_id(), new.check_id()], [Ok(()), Ok(())]);
    assert_eq!([&old, &new, &bound()].map(Task::binds_parameters), [false, true, true]);
}
