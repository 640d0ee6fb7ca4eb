//! Reads the reports of many tasks in one pass over the log.
//!
//! A span holds more than the memory for jobs, so it takes several passes. The first that reads an entry whole, and so has the log
//! check it, notes where its sections lie, with their checksums. Later passes, for any partner, read only the sections that they need.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use crc_fast::crc32_iscsi as checksum;
use futures::{StreamExt, stream};
use state::{
    GroupId,
    lane::{Contents, Stored},
};

use super::packing::{Load, Parcel};
use crate::{core::Core, env::Part, error::TransientError, leader::log_reader::Reports};

/// How many entries are fetched ahead of the one that is being cut up.
const READ_AHEAD: usize = 4;
/// An entry whose sections are shorter than this on average is not noted. Reading one alone would cost as much as its share of
/// the whole, and its note would be large beside it.
pub(super) const NOTED_BYTES: usize = 4 << 10;
/// About what a note takes in memory for each section, and besides.
const NOTE_BYTES: [usize; 2] = [80, 256];

/// What a reading has seen of one entry.
struct Note {
    contents: Contents,
    /// Each section's offset in the body and its checksum, in order.
    checksums: Vec<(usize, u32)>,
}

impl Note {
    fn bytes(&self) -> usize {
        self.checksums.len() * NOTE_BYTES[0] + NOTE_BYTES[1]
    }

    fn vouches_for(&self, start: usize, section: &[u8]) -> bool {
        self.checksums.binary_search(&(start, checksum(section))).is_ok()
    }
}

/// The entries that a pass needs, each with the parcels and which of their stretches cover it.
type Wanted = BTreeMap<u64, Vec<(usize, usize)>>;
/// Each parcel's sections, with which of the stretches is their own, and the index of their entry.
type Found = Vec<Vec<((usize, u64), Stored)>>;

/// Reads one lane's log for its sweeps.
pub(super) struct Reader {
    lane: GroupId,
    notes: BTreeMap<u64, Note>,
    /// The entries in the order in which they were noted, which is that in which they are forgotten.
    order: VecDeque<u64>,
    bytes: usize,
    most_bytes: usize,
}

impl Reader {
    /// Its notes take at most so many bytes.
    pub(super) fn new(lane: GroupId, most_bytes: usize) -> Self {
        Self { lane, notes: BTreeMap::new(), order: VecDeque::new(), bytes: 0, most_bytes }
    }

    /// Whether reading a load by itself costs about as much as its own bytes.
    pub(super) fn has_noted(&self, load: &Load) -> bool {
        load.parcels.iter().flat_map(|it| &it.stretches).all(|it| self.notes.contains_key(&it.run.first))
    }

    /// The reports of each parcel, or `None` if the log lacks some. No entry is fetched twice, nor any that none of them needs.
    pub(super) async fn read(
        &mut self,
        core: &Core,
        parcels: &[&Parcel],
    ) -> Result<Vec<Option<Reports>>, TransientError> {
        let (mut wanted, mut found) = (Wanted::new(), vec![Vec::new(); parcels.len()]);
        for (at, parcel) in parcels.iter().enumerate() {
            for (nth, stretch) in parcel.stretches.iter().enumerate() {
                let indexes = stretch.run.first..=stretch.run.last;
                indexes.for_each(|index| wanted.entry(index).or_default().push((at, nth)));
            }
        }
        self.read_noted(core, parcels, &mut wanted, &mut found).await;
        let (groups, lane) = (&core.env.groups, self.lane);
        let indexes = Vec::from_iter(wanted.keys().copied());
        let mut entries = stream::iter(indexes).map(|index| groups.entry(lane, index)).buffered(READ_AHEAD);
        for (index, wanted) in wanted {
            // Whoever attends a task finds out what is wrong with its entries.
            let Some(Ok(Some(entry))) = entries.next().await else { continue };
            let contents = Contents::of(index, &entry.command).map_err(TransientError::local)?;
            for (at, nth) in wanted {
                let sections = contents.read(parcels[at].task, &parcels[at].stretches[nth], &entry.body);
                found[at].extend(sections.into_iter().flatten().map(|section| ((nth, index), section)));
            }
            self.note(index, contents, &entry.body);
            tokio::task::yield_now().await;
        }
        let reports_of = |(parcel, mut found): (&&Parcel, Vec<(_, Stored)>)| {
            // The order gives the reports their positions, and sections of one entry keep theirs.
            found.sort_by_key(|&(place, _)| place);
            let reports = Vec::from_iter(found.into_iter().map(|(_, section)| section));
            let listed: u32 = parcel.stretches.iter().map(|it| it.run.count).sum();
            (reports.iter().map(|section| section.count).sum::<u32>() == listed).then_some(Reports(reports))
        };
        Ok(parcels.iter().zip(found).map(reports_of).collect())
    }

    /// Reads the sections of the noted entries. An entry stays `wanted` if one of them cannot be read, or has changed.
    async fn read_noted(&self, core: &Core, parcels: &[&Parcel], wanted: &mut Wanted, found: &mut Found) {
        let noted = Wanted::from_iter(wanted.extract_if(.., |index, _| self.notes.contains_key(index)));
        let sections_of = |index| {
            noted[&index].iter().flat_map(move |&(at, nth)| {
                let sections =
                    self.notes[&index].contents.locate(parcels[at].task, &parcels[at].stretches[nth]);
                sections.map(move |(section, range)| (index, at, nth, section, range))
            })
        };
        let sections = Vec::from_iter(noted.keys().copied().flat_map(sections_of));
        if sections.is_empty() {
            return;
        }
        let parts = sections.iter().map(|(index, .., range)| (*index, Part::Body(range.clone()))).collect();
        let parts = core.env.groups.parts(self.lane, parts).await;
        for ((index, at, nth, section, range), reports) in sections.into_iter().zip(parts) {
            match reports.filter(|reports| self.notes[&index].vouches_for(range.start, reports)) {
                Some(reports) => found[at].push(((nth, index), Stored { reports, ..section })),
                None => _ = wanted.insert(index, noted[&index].clone()),
            }
            tokio::task::consume_budget().await;
        }
        found.iter_mut().for_each(|found| found.retain(|((_, index), _)| !wanted.contains_key(index)));
    }

    fn note(&mut self, index: u64, contents: Contents, body: &Bytes) {
        if body.len() < NOTED_BYTES * contents.section_count() || self.notes.contains_key(&index) {
            return;
        }
        let checksums = contents.ranges().filter_map(|range| Some((range.start, checksum(body.get(range)?))));
        let mut checksums = Vec::from_iter(checksums);
        checksums.sort_unstable();
        let note = Note { contents, checksums };
        self.bytes += note.bytes();
        self.notes.insert(index, note);
        self.order.push_back(index);
        while self.bytes > self.most_bytes
            && let Some(oldest) = self.order.pop_front().and_then(|index| self.notes.remove(&index))
        {
            self.bytes -= oldest.bytes();
        }
    }
}
