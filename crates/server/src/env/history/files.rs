//! One group's files of history, and what each of its checkpoints does to them.
//!
//! Old volumes are never written again, so damage would gather in all three replicas over the years, and show only when one is
//! needed to fill another. Therefore each checkpoint reads a part of them.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use itertools::Itertools;
use state::{
    archive::{Archive, Key},
    cold,
    control::Control,
    format::append,
};

use super::{
    Rows, Source, damage,
    merging::{self, Size},
    packs::{Packs, Places},
    volume::{Label, Volume},
};

/// Rows stay in memory until they take this much of it.
const LOOSE_BYTES: u64 = 256 << 10;
/// About what a row takes in memory besides its value.
const ROW_BYTES: u64 = 100;
/// A checkpoint merges no more once it has read this much, and checks no more either. Other groups' checkpoints wait for it.
const CHORE_BYTES: u64 = 256 << 20;
/// This many checkpoints check all of a small history between them.
const CHECK_TURNS: u64 = 64;
/// But none needs to check more than this...
const TURN_BYTES: u64 = 4 << 20;
/// ...as long as all is checked about this often.
const CHECK_ALL_EVERY: Duration = Duration::from_hours(7 * 24);
/// Begins a checkpoint that has volumes, before their labels. No format has this number.
const LABELS: u8 = 255;
/// The same for packs and their places, which come next.
const PLACES: u8 = 0;

/// The parts of a checkpoint's bytes.
#[derive(Default)]
pub(in crate::env) struct Saved<'a> {
    labels: Vec<Label>,
    places: Places,
    /// The machine's own.
    pub state: &'a [u8],
}

impl<'a> Saved<'a> {
    pub(in crate::env) fn split(state: &'a [u8]) -> io::Result<Self> {
        let (mut saved, unlisted) = (Self { state, ..Self::default() }, |_| damage("is not listed"));
        if let [LABELS, rest @ ..] = saved.state {
            (saved.labels, saved.state) = postcard::take_from_bytes(rest).map_err(unlisted)?;
        }
        if let [PLACES, rest @ ..] = saved.state {
            (saved.places, saved.state) = postcard::take_from_bytes(rest).map_err(unlisted)?;
        }
        Ok(saved)
    }

    /// Reads every byte of the checkpoint's history.
    pub(in crate::env) fn verify(self, dir: &Path) -> io::Result<()> {
        self.labels.into_iter().try_for_each(|label| Volume::open(dir, label)?.check(Key::ALL))?;
        if self.places.is_empty() {
            return Ok(());
        }
        let mut control = state::load(self.state)?;
        Packs::new(dir, &control).with(self.places, &mut control).check_all()
    }
}

/// The files in a machine's own folder.
#[derive(Clone)]
pub(super) struct Files {
    dir: PathBuf,
    volumes: Vec<Arc<Volume>>,
    packs: Option<Arc<Packs>>,
    next_number: u64,
    /// Counts the stretches between two samples that have been checked. It starts at random, so that restarts starve none.
    checked: usize,
    checked_at: Instant,
}

impl Files {
    pub(super) fn new(dir: &Path) -> Self {
        let (checked, checked_at) = (rand::random::<u32>() as usize, Instant::now());
        Self { dir: dir.into(), volumes: Vec::new(), packs: None, next_number: 0, checked, checked_at }
    }

    /// Takes over the files of a checkpoint. Only `control` can have packs.
    pub(super) fn open(
        &mut self,
        saved: Saved<'_>,
        from: &Path,
        control: Option<&mut Control>,
    ) -> io::Result<()> {
        for label in saved.labels {
            fs::hard_link(label.path(from), label.path(&self.dir))?;
            self.next_number = self.next_number.max(label.number + 1);
            self.volumes.push(Volume::open(&self.dir, label)?.into());
        }
        if let Some(control) = control.filter(|_| !saved.places.is_empty()) {
            let packs = Packs::new(&self.dir, control).with(saved.places, control);
            packs
                .paths(from)
                .zip(packs.paths(&self.dir))
                .try_for_each(|(from, to)| fs::hard_link(from, to))?;
            packs.check_all()?;
            self.packs = Some(packs.into());
        }
        Ok(())
    }

    pub(super) fn sources(&self) -> impl Iterator<Item = Arc<dyn Source>> {
        let packs = self.packs.iter().map(|packs| packs.clone() as _);
        packs.chain(self.volumes.iter().map(|volume| volume.clone() as _))
    }

    fn paths(&self, dir: &Path) -> Vec<PathBuf> {
        let packs = self.packs.iter().flat_map(|packs| packs.paths(dir));
        packs.chain(self.volumes.iter().map(|volume| volume.label.path(dir))).collect()
    }

    /// Gives the files a name in a checkpoint's folder too, and returns the checkpoint's bytes.
    pub(super) fn save(&self, dir: &Path, state: Vec<u8>) -> io::Result<Vec<u8>> {
        self.paths(&self.dir)
            .into_iter()
            .zip(self.paths(dir))
            .try_for_each(|(from, to)| fs::hard_link(from, to))?;
        let labels = Vec::from_iter(self.volumes.iter().map(|volume| &volume.label));
        let labels = (!labels.is_empty()).then(|| append(&labels, vec![LABELS]));
        let places = self.packs.as_ref().map(|packs| append(&packs.places(), vec![PLACES]));
        Ok(labels.into_iter().chain(places).chain([state]).concat())
    }

    /// Goes on with the files that a checkpoint has left. A pack that cannot be deleted goes when the machine is next opened.
    pub(super) fn replace(&mut self, new: Self) {
        let old_packs = std::mem::replace(self, new).packs.filter(|_| self.packs.is_none());
        old_packs.iter().flat_map(|packs| packs.paths(&self.dir)).for_each(|pack| _ = fs::remove_file(pack));
    }

    /// Checks some packs of a control at format 5, and moves its bodies to another if it is time.
    pub(super) fn pack(&mut self, control: &mut Control) -> io::Result<()> {
        let packs = self.packs.clone().unwrap_or_else(|| Packs::new(&self.dir, control).into());
        self.checked += 1;
        packs.check_turn(self.checked, 2 * CHECK_TURNS as usize)?;
        self.packs = packs.with_next(control)?.map(Arc::new).or(self.packs.take());
        Ok(())
    }

    /// Moves the loose rows and any packs to a volume, if it is time. Then merges some volumes, and checks some.
    pub(super) fn shelve(&mut self, archive: &mut Archive) -> io::Result<()> {
        let loose: u64 = archive.loose.values().map(|value| value.len() as u64 + ROW_BYTES).sum();
        let bytes = loose + self.packs.as_ref().map_or(0, |packs| packs.bytes());
        if bytes >= LOOSE_BYTES && self.has_room_for(bytes)? {
            let (loose, packs) = (std::mem::take(&mut archive.loose), self.packs.take());
            self.write(archive, packs.iter().map(|it| &**it as &dyn Source).chain([&loose as _]).collect())?;
        }
        self.merge(archive)?;
        self.check_some()
    }

    /// A checkpoint frees the log, so it must not fail for want of room. Its chores can wait.
    fn has_room_for(&self, bytes: u64) -> io::Result<bool> {
        let disk = rustix::fs::statvfs(&self.dir)?;
        Ok(disk.f_bavail * disk.f_frsize >= 2 * bytes)
    }

    fn write(&mut self, archive: &Archive, sources: Vec<&dyn Source>) -> io::Result<()> {
        let held = self.volumes.clone();
        let mut rows = live_rows(archive, sources, held.iter().map(|it| &**it as _).collect());
        while let Some(volume) = Volume::write(&self.dir, self.next_number, &mut rows, merging::MOST_BYTES)? {
            self.volumes.push(volume.into());
            self.next_number += 1;
        }
        Ok(())
    }

    fn merge(&mut self, archive: &Archive) -> io::Result<()> {
        let size = |it: &Arc<Volume>| Size { bytes: it.label.bytes(), dead: it.label.dead_bytes(archive) };
        let mut read = 0;
        while read < CHORE_BYTES {
            let sizes = Vec::from_iter(self.volumes.iter().map(size));
            let Some(picked) = merging::pick(&sizes) else { break };
            if !self.has_room_for(picked.iter().map(|&at| sizes[at].bytes - sizes[at].dead).sum())? {
                break;
            }
            let old = Vec::from_iter(picked.into_iter().rev().map(|at| self.volumes.remove(at)));
            self.write(archive, old.iter().map(|volume| &**volume as _).collect())?;
            for volume in old {
                // The machine reads on through its open file.
                fs::remove_file(volume.label.path(&self.dir))?;
                read += volume.label.bytes();
            }
        }
        Ok(())
    }

    fn check_some(&mut self) -> io::Result<()> {
        let total: u64 = self.volumes.iter().map(|volume| volume.label.bytes()).sum();
        let share = std::mem::replace(&mut self.checked_at, Instant::now())
            .elapsed()
            .div_duration_f64(CHECK_ALL_EVERY);
        let due = total.div_ceil(CHECK_TURNS).min(TURN_BYTES).max((total as f64 * share.min(1.0)) as u64);
        let stretches =
            self.volumes.iter().flat_map(|it| (0..it.label.samples.len()).map(move |at| (it, at)));
        let (stretches, mut read) = (Vec::from_iter(stretches), 0);
        while read < due.min(CHORE_BYTES) {
            let (volume, at) = stretches[self.checked % stretches.len()];
            let samples = &volume.label.samples;
            volume.check(samples[at]..=*samples.get(at + 1).unwrap_or(Key::ALL.end()))?;
            read += volume.label.bytes().div_ceil(samples.len() as u64);
            self.checked += 1;
        }
        Ok(())
    }
}

/// The rows of all `sources` that `archive` still needs, in order. Each is [whole](cold::whole), and the parts for that may also
/// be in `others`. Both lists have the oldest first.
pub(super) fn live_rows<'a>(
    archive: &'a Archive,
    sources: Vec<&'a dyn Source>,
    others: Vec<&'a dyn Source>,
) -> Rows<'a> {
    // An error comes first.
    let order = |row: &io::Result<(Key, _)>| row.as_ref().ok().map(|(key, _)| *key);
    let all = sources.iter().map(|&source| source.read(Key::ALL)).kmerge_by(move |a, b| order(a) < order(b));
    let live = all.filter_ok(|(key, _)| !archive.has_deleted(key) && !archive.has_superseded(key));
    let find = move |key| {
        let found = others.iter().chain(&sources).rev().find_map(|source| source.read(key..=key).next());
        Ok(found.transpose()?.map(|(_, value)| value))
    };
    Box::new(live.map(move |row| cold::whole(row?, &find)))
}
