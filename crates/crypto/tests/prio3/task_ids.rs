//! Task IDs that are derived many at a time are those that clients check one at a time.

use dap::{Draft, Task, Vdaf};
use splitsum_crypto::{hpke::salted_ids, simd::Backend};

use crate::pair;

#[test]
fn many_ids_at_once_are_each_task_s_own_on_every_backend() {
    let tasks = Vec::from_iter((1..=35).map(|length: u8| {
        let (leader_url, helper_url) = ("l".repeat(length.into()), "h".into());
        (Task { leader_url, helper_url, ..pair::task(Draft::V18, Vdaf::Count) }, [length; 5])
    }));
    // HMAC hashes a key that is longer than a block.
    assert!([64, 65].iter().all(|&bytes| tasks.iter().any(|it| it.0.hashed_parameters().len() == bytes)));
    let expected = Vec::from_iter(tasks.iter().map(|(task, salt)| task.salted_id(*salt)));
    for backend in Backend::available() {
        for count in [0, 1, 9, tasks.len()] {
            assert_eq!(salted_ids(backend, &tasks[..count]), expected[..count]);
        }
    }
}
