//! Reads the reports of many tasks in one pass over the log.
//!
//! A span holds more than the memory for jobs, so it takes several passes. The first that reads an entry whole, and so has the log
//! check it, notes where the other parcels' long sections lie, with their checksums. Later passes read only those bytes.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use crc_fast::crc32_iscsi as checksum;
use futures::{StreamExt, stream};
use state::{
    GroupId,
    lane::{Contents, Stored},
};

use super::packing::Parcel;
use crate::{core::Core, env::Part, error::TransientError, leader::log_reader::Reports};

/// How many entries are fetched ahead of the one that is being cut up.
const READ_AHEAD: usize = 4;
/// Shorter reports are not noted. Reading one alone costs as much as its share of whole entries, and its note would be large beside it.
const NOTED_REPORT_BYTES: u64 = 4 << 10;

/// A section of a parcel that is yet to be read.
pub(super) struct Note {
    place: Place,
    section: Stored,
    range: Range<usize>,
    checksum: u32,
}

/// Where in its parcel a section belongs: which of the stretches is its own, and the index of its entry.
type Place = (usize, u64);

/// The passes of one sweep.
pub(super) struct Reader<'a> {
    core: &'a Core,
    lane: GroupId,
    /// The entries of which every waiting parcel that [takes notes](takes_notes) has them.
    noted: BTreeSet<u64>,
}

fn takes_notes(parcel: &Parcel) -> bool {
    parcel.stretches.iter().all(|it| it.run.bytes >= NOTED_REPORT_BYTES * u64::from(it.run.count))
}

impl<'a> Reader<'a> {
    pub(super) fn new(core: &'a Core, lane: GroupId) -> Self {
        Self { core, lane, noted: BTreeSet::new() }
    }

    /// The reports of each parcel that is `due`, or `None` if the log lacks some. No entry is fetched twice, nor any that none of
    /// them needs. Every parcel of a later pass must be among the `waiting`.
    pub(super) async fn read(
        &mut self,
        mut due: Vec<&mut Parcel>,
        mut waiting: Vec<&mut Parcel>,
    ) -> Result<Vec<Option<Reports>>, TransientError> {
        let mut found = self.read_noted(&mut due).await;
        waiting.retain(|parcel| takes_notes(parcel));
        let (wanted, mut to_note) = (self.by_entry(&due), self.by_entry(&waiting));
        let (groups, lane) = (&self.core.env.groups, self.lane);
        let indexes = Vec::from_iter(wanted.keys().copied());
        let mut entries = stream::iter(indexes).map(|index| groups.entry(lane, index)).buffered(READ_AHEAD);
        for (index, wanted) in wanted {
            // Whoever attends a task finds out what is wrong with its entries.
            let Some(Ok(Some(entry))) = entries.next().await else { continue };
            let contents = Contents::of(index, &entry.command).map_err(TransientError::local)?;
            for (at, nth) in wanted {
                let sections = contents.read(due[at].task, &due[at].stretches[nth], &entry.body);
                found[at].extend(sections.into_iter().flatten().map(|section| ((nth, index), section)));
            }
            for (at, nth) in to_note.remove(&index).unwrap_or_default() {
                let Parcel { task, stretches, notes, .. } = &mut *waiting[at];
                notes.extend(contents.locate(*task, &stretches[nth]).filter_map(|(section, range)| {
                    let checksum = checksum(entry.body.get(range.clone())?);
                    Some(Note { place: (nth, index), section, range, checksum })
                }));
            }
            self.noted.insert(index);
            tokio::task::yield_now().await;
        }
        let reports_of = |(parcel, mut found): (&mut Parcel, Vec<(Place, Stored)>)| {
            // The order gives the reports their positions, and sections of one entry keep theirs.
            found.sort_by_key(|&(place, _)| place);
            let reports = Vec::from_iter(found.into_iter().map(|(_, section)| section));
            let listed: u32 = parcel.stretches.iter().map(|it| it.run.count).sum();
            (reports.iter().map(|section| section.count).sum::<u32>() == listed).then_some(Reports(reports))
        };
        Ok(due.into_iter().zip(found).map(reports_of).collect())
    }

    /// The entries of which `parcels` have no notes, each with the parcels and their stretches that cover it.
    fn by_entry(&self, parcels: &[&mut Parcel]) -> BTreeMap<u64, Vec<(usize, usize)>> {
        let mut entries = BTreeMap::<_, Vec<_>>::new();
        for (at, parcel) in parcels.iter().enumerate() {
            let has_notes = takes_notes(parcel);
            for (nth, stretch) in parcel.stretches.iter().enumerate() {
                let indexes = stretch.run.first..=stretch.run.last;
                for index in indexes.filter(|index| !(has_notes && self.noted.contains(index))) {
                    entries.entry(index).or_default().push((at, nth));
                }
            }
        }
        entries
    }

    /// The sections of each parcel's notes, but for those that cannot be read or have changed.
    async fn read_noted(&self, parcels: &mut [&mut Parcel]) -> Vec<Vec<(Place, Stored)>> {
        let mut found = vec![Vec::new(); parcels.len()];
        let notes = parcels.iter_mut().map(|parcel| std::mem::take(&mut parcel.notes)).enumerate();
        let mut notes =
            Vec::from_iter(notes.flat_map(|(at, notes)| notes.into_iter().map(move |it| (at, it))));
        if notes.is_empty() {
            return found;
        }
        notes.sort_by_key(|(_, note)| (note.place.1, note.range.start));
        let wanted = notes.iter().map(|(_, note)| (note.place.1, Part::Body(note.range.clone()))).collect();
        let parts = self.core.env.groups.parts(self.lane, wanted).await;
        for ((at, note), reports) in notes.into_iter().zip(parts) {
            let reports = reports.filter(|reports| checksum(reports) == note.checksum);
            found[at].extend(reports.map(|reports| (note.place, Stored { reports, ..note.section })));
            tokio::task::consume_budget().await;
        }
        found
    }
}
