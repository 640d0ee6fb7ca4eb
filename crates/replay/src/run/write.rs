//! Writing a run.

use std::{
    fs::File,
    io::{self, Write},
    ops::RangeInclusive,
};

use super::{Description, Folder, Run, WorkFile, checksum, summary};
use crate::{
    Minute, Record,
    filter::Builder,
    key,
    page::{Format, PAGE_RECORDS},
};

/// About 14 MB. Syncing as it goes keeps a large merge from stalling the log's syncs on the same disk.
const SYNC_PAGES: usize = 4096;

pub(crate) struct Writer {
    name: WorkFile,
    file: File,
    format: Format,
    filter: Builder,
    fences: Vec<u64>,
    records: usize,
    earliest_expiry: Minute,
    median_expiry: Minute,
    synced_pages: usize,
    buffer: Vec<u8>,
}

impl Writer {
    pub fn new(folder: &Folder, most_records: usize, expiries: RangeInclusive<Minute>) -> io::Result<Self> {
        let name = folder.new_file();
        let (first_expiry, last_expiry) = expiries.into_inner();
        Ok(Self {
            file: File::create_new(&name.0)?,
            name,
            format: Format { run_id: rand::random(), first_expiry, last_expiry },
            filter: Builder::new(most_records),
            fences: Vec::with_capacity(most_records.div_ceil(PAGE_RECORDS)),
            records: 0,
            earliest_expiry: last_expiry,
            median_expiry: last_expiry,
            synced_pages: 0,
            buffer: Vec::new(),
        })
    }

    /// Writes and syncs the run. Each call of `take_through` fills an empty vector with the remaining records
    /// up to a [`key::place`], in key order.
    pub fn write(
        mut self,
        mut take_through: impl FnMut(u64, &mut Vec<Record>) -> io::Result<()>,
    ) -> io::Result<Run> {
        let (mut segment, mut unwritten) = (Vec::new(), Vec::new());
        while let Some(end) = self.filter.next_segment_end() {
            take_through(end, &mut segment)?;
            self.filter.push_segment(segment.iter().map(|record| record.key));
            unwritten.append(&mut segment);
            let whole_pages = unwritten.len() / PAGE_RECORDS * PAGE_RECORDS;
            self.write_pages(unwritten.drain(..whole_pages).as_slice())?;
        }
        self.write_pages(&unwritten)?;
        self.finish()
    }

    fn write_pages(&mut self, records: &[Record]) -> io::Result<()> {
        self.buffer.clear();
        for page in records.chunks(PAGE_RECORDS) {
            if self.fences.is_empty() {
                // Keys are hashes, so any page is a fair sample.
                let mut expiries: Vec<_> = page.iter().map(|record| record.expires).collect();
                self.median_expiry = *expiries.select_nth_unstable(page.len() / 2).1;
            }
            self.format.encode(self.fences.len(), page, &mut self.buffer);
            self.fences.push(key::place(page[0].key));
        }
        self.records += records.len();
        self.earliest_expiry =
            records.iter().map(|record| record.expires).fold(self.earliest_expiry, Minute::min);
        self.file.write_all(&self.buffer)?;
        if self.fences.len() >= self.synced_pages + SYNC_PAGES {
            self.synced_pages = self.fences.len();
            self.file.sync_data()?;
        }
        Ok(())
    }

    fn finish(self) -> io::Result<Run> {
        let Self { name, mut file, format, filter, fences, records, earliest_expiry, median_expiry, .. } =
            self;
        let filter = filter.finish();
        for part in summary(&filter, &fences) {
            file.write_all(part)?;
        }
        file.sync_data()?;
        let summary_checksum = checksum(summary(&filter, &fences));
        let description =
            Description { format, records, median_expiry, filter: filter.shape(), summary_checksum };
        Ok(Run { description, earliest_expiry, file: name, filter, fences })
    }
}
