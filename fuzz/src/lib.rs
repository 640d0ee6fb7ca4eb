//! What the fuzz targets share. `docs/testing.md` says how to run them.

use dap::{Draft, Task, TaskId, Vdaf};

/// A small task of each draft and Prio3 type.
pub fn tasks() -> Vec<Task> {
    let vdafs = [
        Vdaf::Count,
        Vdaf::Sum { max: 7 },
        Vdaf::SumVec { length: 2, max: 3, chunk_length: 3 },
        Vdaf::Histogram { length: 3, chunk_length: 2 },
        Vdaf::Multihot { length: 3, max_weight: 2, chunk_length: 2 },
    ];
    let pairs = Draft::ALL.into_iter().flat_map(|draft| vdafs.map(|vdaf| (draft, vdaf)));
    let task = |(draft, vdaf)| Task {
        id: TaskId([1; 32]),
        name: "fuzz".into(),
        draft,
        vdaf,
        leader_url: "https://leader.example/".into(),
        helper_url: "https://helper.example/".into(),
        time_precision_secs: 60,
        min_batch_size: 1,
    };
    pairs.filter(|(draft, vdaf)| verify::check(*draft, vdaf).is_ok()).map(task).collect()
}
