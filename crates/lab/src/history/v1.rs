//! Reads histories of format 1, whose tasks have no options and whose totals have no sign.

use std::io::Read;

use anyhow::Result;
use dap::Task;

use super::{Collection, Event, Header, Reply, read_frame};

pub(super) const VERSION: u8 = 1;

pub(super) fn read_header(file: &mut impl Read) -> Result<Header> {
    let (began_unix_us, nodes, tasks): (_, _, Vec<_>) = read_frame(file)?;
    let task = |(id, name, draft, vdaf, leader_url, helper_url, time_precision_secs, min_batch_size)| {
        let options = Default::default();
        Task { id, name, draft, vdaf, leader_url, helper_url, time_precision_secs, min_batch_size, options }
    };
    Ok(Header { began_unix_us, nodes, tasks: tasks.into_iter().map(task).collect() })
}

/// Mends an event that was read as today's. Postcard took the lowest bit of each total for its sign.
pub(super) fn mend(event: &mut Event) {
    if let Event::Collection(Collection { reply: Reply::Released(released), .. }) = event {
        released.totals.iter_mut().for_each(|total| *total = (*total << 1) ^ (*total >> 127));
    }
}
