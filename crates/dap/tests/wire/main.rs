//! The bytes on the wire, checked against sources other than this crate's own code.

mod bound_id;
mod draft09;
mod draft18;
mod draft21;
mod options;
mod pings;
mod properties;
mod selected;
mod slices;
mod taskprov;
mod trimming;

use splitsum_dap::{
    Bucket, Ciphertext, Draft, Interval, Metadata, Report, ReportId, Task, TaskId, Time, Vdaf,
};

/// 2027-01-05, from 15:00 UTC.
const HOUR: Bucket = Bucket(0x07_A037);
const TWO_HOURS: Interval = Interval { start: HOUR, end: Bucket(HOUR.0 + 2) };
const TIME: Time = Time(HOUR.0 * 3600 + 59);
const ID: ReportId = ReportId([0x11; 16]);
const LEADER_SHARE: Ciphertext = Ciphertext { config_id: 7, enc: &[0xE1], payload: &[0xA1, 0xA2] };
const HELPER_SHARE: Ciphertext = Ciphertext { config_id: 9, enc: &[0xE2, 0xE3], payload: &[0xB1] };

fn task(draft: Draft) -> Task {
    Task {
        id: TaskId([0x77; 32]),
        name: "ab".into(),
        draft,
        vdaf: Vdaf::Histogram { length: 32, chunk_length: 6 },
        leader_url: "https://l/".into(),
        helper_url: "https://h/x".into(),
        time_precision_secs: 3600,
        min_batch_size: 10_000,
        options: Default::default(),
    }
}

/// What `write` appends.
fn written(write: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut out = Vec::new();
    write(&mut out);
    out
}

fn report(task: &Task) -> Vec<u8> {
    let metadata = written(|out| Metadata::encode(task, ID, TIME, out));
    written(|out| Report::encode(&metadata, &[0xC1, 0xC2, 0xC3], [LEADER_SHARE, HELPER_SHARE], out))
}
