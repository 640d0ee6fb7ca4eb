//! What the fuzz targets share. `docs/internals/testing.md` says how to run them.

use std::{fs, path::Path};

use dap::{Draft, Layout, Part, PartKind, Task, TaskId, Vdaf};

/// A small task of each draft and Prio3 type.
pub fn tasks() -> Vec<Task> {
    let kinds =
        [PartKind::Histogram { buckets: 1 }, PartKind::Counter { entries: 1, max: 2, optional: true }];
    let layout = Layout::new(kinds.map(|kind| Part { kind, noise_weight: 1 }).into()).expect("it is small");
    let vdafs = [
        Vdaf::Count,
        Vdaf::Sum { max: 7 },
        Vdaf::SumVec { length: 2, max: 3, chunk_length: 3 },
        Vdaf::Histogram { length: 3, chunk_length: 2 },
        Vdaf::Multihot { length: 3, max_weight: 2, chunk_length: 2 },
        Vdaf::L1BoundSum { length: 2, max: 2, chunk_length: 3 },
        Vdaf::MultiproofSumVec { length: 2, max: 3, chunk_length: 3, proofs: 2 },
        Vdaf::ping(layout),
    ];
    let pairs = Draft::ALL.into_iter().flat_map(|draft| vdafs.clone().map(|vdaf| (draft, vdaf)));
    let task = |(draft, vdaf)| Task {
        id: TaskId([1; 32]),
        name: "fuzz".into(),
        draft,
        vdaf,
        leader_url: "https://leader.example/".into(),
        helper_url: "https://helper.example/".into(),
        time_precision_secs: 60,
        min_batch_size: 1,
        options: Default::default(),
    };
    pairs.filter(|(draft, vdaf)| crypto::check(*draft, vdaf).is_ok()).map(task).collect()
}

/// What to do, where, from where, and with which bytes.
pub type Harm<'a> = (u8, u32, u32, &'a [u8]);

/// Writes over parts of a file, moves sound bytes to the wrong place, zeroes blocks, or changes its length.
pub fn harm(path: &Path, harms: &[Harm]) {
    const BLOCK: usize = 4096;
    let mut file = fs::read(path).expect("the target wrote it");
    for &(kind, at, from, bytes) in harms {
        let [at, from] = [at, from].map(|offset| offset as usize % (file.len() + 1));
        let block = |offset: usize| offset / BLOCK * BLOCK;
        let (at, patch) = match kind % 5 {
            0 => (at, bytes.to_vec()),
            1 => (at, file[from..].iter().copied().take(32 * bytes.len()).collect()),
            2 => (block(at), file[block(from)..].iter().copied().take(BLOCK).collect()),
            3 => (block(at), vec![0; BLOCK]),
            _ => {
                file.truncate(at);
                continue;
            }
        };
        file.splice(at..file.len().min(at + patch.len()), patch);
    }
    fs::write(path, file).expect("the disk works");
}
