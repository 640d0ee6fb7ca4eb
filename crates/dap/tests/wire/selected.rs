//! Batches that the Leader selects. The bytes were written out by hand from drafts 09, 18 and 21.

use splitsum_dap::{
    BatchId, BatchNumber, Draft, ProblemType, Report, Role, Shape, Task, TaskOptions, Trimmer,
    collect::Collection,
    job::{self, Init},
    selected::{Query, Selector},
};

use crate::{HELPER_SHARE, HOUR, LEADER_SHARE, TWO_HOURS, report};

const ID: [u8; 32] = [0xBA; 32];

fn task(draft: Draft) -> Task {
    Task { options: TaskOptions { batch_size: Some(10_000), ..Default::default() }, ..crate::task(draft) }
}

#[test]
fn a_job_names_its_batch_and_keeps_that_when_it_is_trimmed() {
    for (draft, head) in
        [(Draft::V09, &[0, 0, 0, 0, 2][..]), (Draft::V21, &[0, 0, 0, 0, 0, 0, 36, 0, 1, 0, 32])]
    {
        let (task, plain) = (task(draft), crate::task(draft));
        let bytes = report(&task);
        let inits = [Init {
            share: Report::decode_all(&task, &bytes).unwrap()[0].share(Role::Helper),
            message: &[1],
        }];
        let body = job::encode_request_for(&task, Some(BatchId(ID)), &inits);
        assert!(body.starts_with(&[head, &ID].concat()));
        assert_eq!(job::batch_of(&task, &body), Ok(Some(BatchId(ID))));
        assert_eq!(job::decode_request(&task, &body).unwrap(), inits);
        let mut trimmed = body.clone();
        Trimmer::new(&task, &Shape::of_task(&task).unwrap()).trim(&mut trimmed);
        assert_eq!(trimmed, body);
        assert!(job::decode_request(&plain, &body).is_err());
        let unnamed = job::decode_request(&task, &job::encode_request(&plain, &inits)).unwrap_err();
        assert!(unnamed.is(ProblemType::InvalidMessage));
    }
}

#[test]
fn dap_21_binds_the_collector_s_key() {
    let (task, key) = (task(Draft::V21), vec![7, 8]);
    let query = [2, 0, 3, 2, 7, 8, 0, 0, 0, 0, 0, 0];
    assert_eq!(Query::Next(key.clone()).encode(&task), query);
    assert_eq!(Query::decode(&task, &query), Ok(Query::Next(key.clone())));
    assert_eq!(
        Query::decode(&task, &[2, 0, 0, 0, 0, 0, 0, 0, 0]),
        Ok(Query::Next(Vec::new())),
        "as in DAP-18"
    );
    assert!(Query::decode(&task, &[2, 0, 1, 0, 0, 0, 0, 0, 0, 0]).is_err(), "a key has a byte");
    let selector = Selector { id: BatchId(ID), key };
    assert_eq!(selector.share_aad(&task), [&task.aad_prefix()[..], &query].concat());
    let request = [&query[..], &[2, 0, 32], &ID, &5_u64.to_be_bytes(), &[9; 32]].concat();
    assert_eq!(selector.encode_share_request(&task, 5, [9; 32]), request);
    assert_eq!(Selector::decode_share_request(&task, &request), Ok((selector, 5, [9; 32])));
}

#[test]
fn dap_09_binds_the_batch_s_id() {
    let task = task(Draft::V09);
    let by_id = [&[2, 0][..], &ID, &[0; 4]].concat();
    for (query, bytes) in
        [(Query::Next(Vec::new()), vec![2, 1, 0, 0, 0, 0]), (Query::Again(BatchId(ID)), by_id)]
    {
        assert_eq!(query.encode(&task), bytes);
        assert_eq!(Query::decode(&task, &bytes), Ok(query));
    }
    let selector = Selector { id: BatchId(ID), key: Vec::new() };
    assert_eq!(selector.share_aad(&task), [&task.id.0[..], &[0, 0, 0, 0, 2], &ID].concat());
    let request = [&[2][..], &ID, &[0; 4], &5_u64.to_be_bytes(), &[9; 32]].concat();
    assert_eq!(selector.encode_share_request(&task, 5, [9; 32]), request);
    assert_eq!(Selector::decode_share_request(&task, &request), Ok((selector, 5, [9; 32])));
    let result = Collection {
        batch: Some(BatchId(ID)),
        count: 5,
        span: TWO_HOURS,
        leader_share: LEADER_SHARE,
        helper_share: HELPER_SHARE,
    };
    assert!(result.encode(&task).starts_with(&[&[2][..], &ID, &5_u64.to_be_bytes()].concat()));
    assert_eq!(Collection::decode(&task, &result.encode(&task)), Ok(result));
}

#[test]
fn a_bound_id_holds_the_size_which_is_at_least_the_minimum() {
    let mut other = task(Draft::V09);
    other.options.batch_size = Some(9_999);
    assert_ne!(other.bound_id(), task(Draft::V09).bound_id());
    assert_eq!(other.check(), Err("batch_size must be at least min_batch_size"));
}

#[test]
fn a_batch_s_buckets_give_back_its_number_and_their_dates() {
    for number in [BatchNumber(1), BatchNumber::MAX] {
        let part = number.part(HOUR);
        assert!(number.interval().contains(part) && BatchNumber::BUCKETS.contains(part));
        assert_eq!(
            [(part.batch(), part.dated()), (HOUR.batch(), HOUR.dated())],
            [(Some(number), HOUR), (None, HOUR)]
        );
    }
}
