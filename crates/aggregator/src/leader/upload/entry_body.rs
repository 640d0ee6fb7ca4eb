//! The body of an entry of uploads, while it is being gathered.
//!
//! Reports stay in the buffers that they arrived in. They are copied once, when the entry leaves, or not at all if
//! they are one request's whole body.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use state::lane::{QueueKey, Section};

/// The reports for one entry.
#[derive(Default)]
pub(super) struct EntryBody {
    buffers: Vec<Bytes>,
    queues: BTreeMap<QueueKey, Reports>,
    bytes: usize,
}

/// One queue's reports.
#[derive(Default)]
struct Reports {
    count: u32,
    /// Where they lie: in which of the buffers, and where in it. Those that lie side by side share a range.
    ranges: Vec<(usize, Range<usize>)>,
}

impl EntryBody {
    /// Adds `reports`, which must be parts of `buffer`.
    pub(super) fn add<'a>(&mut self, buffer: &Bytes, reports: impl Iterator<Item = (QueueKey, &'a [u8])>) {
        let (nth, whole) = (self.buffers.len(), buffer.as_ptr_range());
        self.buffers.push(buffer.clone());
        for (queue, report) in reports {
            let part = report.as_ptr_range();
            assert!(whole.start <= part.start && part.end <= whole.end, "a report lies outside its buffer");
            let start = part.start.addr() - whole.start.addr();
            let Reports { count, ranges } = self.queues.entry(queue).or_default();
            match ranges.last_mut() {
                Some((last, range)) if *last == nth && range.end == start => range.end += report.len(),
                _ => ranges.push((nth, start..start + report.len())),
            }
            *count += 1;
            self.bytes += report.len();
        }
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn reports(&self) -> u32 {
        self.queues.values().map(|reports| reports.count).sum()
    }

    /// The sections for the entry's command, and their bytes in that order.
    pub(super) fn finish(self) -> (Vec<Section>, Bytes) {
        let section = |(&queue, Reports { count, ranges }): (&QueueKey, &Reports)| {
            let bytes: usize = ranges.iter().map(|(_, range)| range.len()).sum();
            Section { queue, count: *count, bytes: bytes as u32 }
        };
        let sections = self.queues.iter().map(section).collect();
        let ranges = || self.queues.values().flat_map(|reports| &reports.ranges);
        if let Some((nth, only)) = ranges().next()
            && only.len() == self.bytes
            && only.len() == self.buffers[*nth].len()
        {
            return (sections, self.buffers[*nth].clone());
        }
        let mut body = Vec::with_capacity(self.bytes);
        ranges().for_each(|(nth, range)| body.extend_from_slice(&self.buffers[*nth][range.clone()]));
        (sections, body.into())
    }
}

#[cfg(test)]
mod tests {
    use dap::{Bucket, Time};
    use state::TaskKey;

    use super::*;

    /// The count and length of each section, and the body, for reports of two bytes at these places, in these buckets.
    fn finish(requests: &[(&Bytes, &[(usize, u64)])]) -> (Vec<(u32, u32)>, Bytes) {
        let mut body = EntryBody::default();
        for (buffer, reports) in requests {
            let queue = |bucket| QueueKey { task: TaskKey(1), bucket: Bucket(bucket), due: Time(0) };
            body.add(buffer, reports.iter().map(|&(at, bucket)| (queue(bucket), &buffer[at..at + 2])));
        }
        let (sections, body) = body.finish();
        (sections.iter().map(|section| (section.count, section.bytes)).collect(), body)
    }

    #[test]
    fn reports_are_sorted_by_queue_and_nothing_between_them_is_kept() {
        let (first, second) = (Bytes::from("aa-BBccdd"), Bytes::from("---------eeFF"));
        let entry = finish(&[(&first, &[(0, 1), (3, 2), (5, 1), (7, 1)]), (&second, &[(9, 1), (11, 2)])]);
        assert_eq!(entry, (vec![(4, 8), (2, 4)], "aaccddeeBBFF".into()));
    }

    #[test]
    fn only_a_whole_request_in_one_queue_is_not_copied() {
        let request = Bytes::from("aabb");
        assert_eq!(finish(&[(&request, &[(0, 1), (2, 1)])]).1.as_ptr(), request.as_ptr());
        assert_eq!(finish(&[(&request, &[(0, 2), (2, 1)])]).1, "bbaa");
        assert_ne!(finish(&[(&request, &[(0, 1)])]).1.as_ptr(), request.as_ptr());
    }
}
