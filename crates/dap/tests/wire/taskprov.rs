//! Taskprov's header.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use splitsum_dap::{Draft, Task, TaskId, TaskInterval, TaskOptions, Time, Vdaf, taskprov::task_in};

#[test]
fn every_type_is_read_back_and_no_damaged_header_gives_the_same_id() {
    let (length, max, chunk_length) = (9, 200, 4);
    for vdaf in [
        Vdaf::Count,
        Vdaf::Sum { max },
        Vdaf::SumVec { length, max, chunk_length },
        Vdaf::Histogram { length, chunk_length },
        Vdaf::Multihot { length, max_weight: 2, chunk_length },
        Vdaf::L1BoundSum { length, max, chunk_length },
        Vdaf::MultiproofSumVec { length, max, chunk_length, proofs: 3 },
    ] {
        let task_interval = Some(TaskInterval { start: Time(60), end: Time(600) });
        let task = Task {
            id: TaskId([0; 32]),
            name: "info".into(),
            draft: Draft::V18,
            vdaf: vdaf.clone(),
            leader_url: "a".into(),
            helper_url: "b".into(),
            time_precision_secs: 60,
            min_batch_size: 5,
            options: TaskOptions { task_interval, ..Default::default() },
        };
        let bytes = &task.aad_prefix()[32..];
        let read = |bytes: &[u8]| task_in(BASE64_URL_SAFE_NO_PAD.encode(bytes).as_bytes());
        let whole = read(bytes).unwrap();
        assert_eq!((whole.vdaf, whole.options.task_interval), (vdaf, task_interval));
        for at in 0..bytes.len() {
            let mut damaged = bytes.to_vec();
            damaged[at] ^= 0xff;
            assert!(read(&bytes[..at]).is_err() && !read(&damaged).is_ok_and(|it| it.id == whole.id));
        }
    }
}
