//! Collection jobs that stand only while their collector polls them.
//!
//! DAP gives a job no lifetime, so that of a collector that was killed would close its interval whenever that is ready. A
//! splitsum Leader at format 5 deletes an *attended* job soon after its last poll. The mark is the start of the job's ID,
//! and to other Leaders it is a job like any other. From format 6 no job needs it, since only a poll seals a batch.

use std::ops::RangeInclusive;

use dap::{Interval, JobId};

/// The query by which a collector asks for an attended job, if the draft has the Leader name it. Proxies strip headers that
/// they do not know, but pass this on.
pub const QUERY: &str = "splitsum-attended=1";
/// How the ID of an attended job starts. No [`crate::interval_name`] of this age does, and one random ID in 2^48.
const MARK: [u8; 6] = *b"attend";
/// The IDs of attended jobs.
pub const IDS: RangeInclusive<JobId> = marked([0; 10])..=marked([u8::MAX; 10]);

/// The ID of an attended job, of which `rest` tells it from the others.
pub const fn marked(rest: [u8; 10]) -> JobId {
    let mut id = [0; 16];
    let (start, end) = id.split_at_mut(MARK.len());
    start.copy_from_slice(&MARK);
    end.copy_from_slice(&rest);
    JobId(id)
}

/// The ID that a splitsum Leader gives an attended job, unless the interval is too far off for one.
pub fn name(interval: Interval) -> Option<JobId> {
    let ([0, 0, 0, start @ ..], [0, 0, 0, end @ ..]) =
        (interval.start.0.to_be_bytes(), interval.end.0.to_be_bytes())
    else {
        return None;
    };
    Some(marked([start, end].as_flattened().try_into().expect("each has five bytes")))
}
