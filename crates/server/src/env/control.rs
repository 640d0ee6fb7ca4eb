//! Control's machine, which keeps the bodies of all but its newest results in [packs](super::packs).
//!
//! A checkpoint moves the bodies that are in memory into a new pack, once there are enough. They are then empty in control's
//! state, and are put back into each reply that has one. Replicas pack at different times, and no reply or digest shows it.
//!
//! A pack is never written again, so damage would gather in all three replicas over the years, and show only when one is
//! needed to fill another. Therefore all bodies are read whenever the machine opens, and each checkpoint reads a few.

use std::{
    cell::Cell,
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use multiraft::{Checkpointer, Digester, Entry};
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use state::{
    Commands, Format, Machine, Queries, Request,
    control::{Batch, Control, Finish, Progress, ReadBatch, ReadProgress, ResultKey},
    format::{Checkpoint, append, comparable},
};

use super::packs::{self, Packs, Place, damage};

/// Bodies stay in memory until they come to this much, so that packs are few and need no merging.
const PACK_BYTES: usize = 8 << 20;
/// This many checkpoints read every body between them. That takes an idle group under a day.
const CHECK_TURNS: u64 = 128;
/// The bodies that begin in one stretch of this length are read in the same turn.
const STRETCH_BYTES: u64 = 1 << 20;
/// Begins a checkpoint that has packs, before the places and the state. No format has this number, so a reader that knows
/// nothing of packs does not take the empty bodies for results.
const PACKED: u8 = 0;

type Places = BTreeMap<ResultKey, Place>;

pub(super) struct ControlMachine {
    state: State,
    /// Holds every pack.
    work_dir: PathBuf,
    /// The places in the next pack, once a checkpoint has written that.
    written: Arc<Mutex<Option<Places>>>,
    /// A body that could not be read. The next entry tries again, since only its error has the replica rebuilt.
    unread: Cell<Option<Place>>,
    /// Counts checkpoints, to choose the bodies that each reads.
    turn: u64,
}

/// What a checkpoint holds besides its files.
#[derive(Clone, Default)]
struct State {
    /// Each body that has a place is empty here.
    control: Control,
    places: Places,
    pack_count: u32,
}

/// Control as a checkpoint holds it, with its packed bodies empty.
pub fn load_control(checkpoint: &[u8]) -> io::Result<Control> {
    State::load(checkpoint).map(|state| state.control)
}

impl State {
    fn load(checkpoint: &[u8]) -> io::Result<Self> {
        let (places, control): (Places, _) = match checkpoint {
            [PACKED, rest @ ..] => postcard::take_from_bytes(rest).map_err(|_| damage("has no place"))?,
            control => (Places::new(), control),
        };
        let pack_count = places.values().map(|place| place.pack + 1).max().unwrap_or(0);
        Ok(Self { control: state::load(control)?, places, pack_count })
    }

    fn save(&self) -> Vec<u8> {
        let control = state::save(&self.control);
        if self.places.is_empty() { control } else { [append(&self.places, vec![PACKED]), control].concat() }
    }

    fn packs<'a>(&self, dir: &'a Path) -> Packs<'a> {
        Packs::new(dir, self.control.secret().map_or(&[], |secret| secret.expose()))
    }

    /// Writes the bodies that are in memory to the next pack, if it is time. Returns their places.
    fn write_pack(&mut self, dir: &Path) -> io::Result<Option<Places>> {
        let loose = self.control.bodies().filter(|(key, _)| !self.places.contains_key(key));
        let (keys, bodies): (Vec<_>, Vec<_>) = loose.map(|(key, body)| (key, body.clone())).unzip();
        if self.control.format() < Format::V5 || bodies.iter().map(Bytes::len).sum::<usize>() < PACK_BYTES {
            return Ok(None);
        }
        Ok(Some(keys.into_iter().zip(self.packs(dir).write(self.pack_count, &bodies)?).collect()))
    }

    /// Drops the bodies that the next pack holds from memory.
    fn add_pack(&mut self, places: Places) {
        let packed = self.control.bodies().filter(|(key, _)| places.contains_key(key));
        packed.for_each(|(_, body)| *body = Bytes::new());
        self.places.extend(places);
        self.pack_count += 1;
    }

    /// The places that a checkpoint reads in its turn.
    fn places_due(&self, turn: u64) -> impl Iterator<Item = &Place> {
        self.places.values().filter(move |place| {
            (u64::from(place.pack) * PACK_BYTES as u64 + place.offset) / STRETCH_BYTES % CHECK_TURNS == turn
        })
    }
}

impl ControlMachine {
    pub(super) fn open(work_dir: &Path, from: Option<(&[u8], &Path)>) -> io::Result<Self> {
        let state = from.map(|(checkpoint, _)| State::load(checkpoint)).transpose()?.unwrap_or_default();
        from.map_or(Ok(()), |(_, files)| packs::link(state.pack_count, files, work_dir))?;
        state.packs(work_dir).check(state.places.values())?;
        Ok(Self {
            state,
            work_dir: work_dir.into(),
            written: Arc::default(),
            unread: Cell::new(None),
            turn: 0,
        })
    }

    /// Reads every body of a checkpoint.
    pub(super) fn verify(checkpoint: &[u8], files: &Path) -> io::Result<()> {
        if checkpoint.first() != Some(&PACKED) {
            return Ok(());
        }
        let state = State::load(checkpoint)?;
        state.packs(files).check(state.places.values())
    }

    fn take_written(&mut self) {
        let written = self.written.lock().take();
        written.into_iter().for_each(|places| self.state.add_pack(places));
    }

    fn read(&self, place: Place) -> io::Result<Bytes> {
        self.state.packs(&self.work_dir).read(&place).inspect_err(|_| self.unread.set(Some(place)))
    }

    /// A body that is not empty is a second copy, which is never packed.
    fn fill(&self, key: ResultKey, body: &mut Bytes) -> io::Result<()> {
        if let Some(&place) = self.state.places.get(&key).filter(|_| body.is_empty()) {
            *body = self.read(place)?;
        }
        Ok(())
    }

    /// Puts a packed body back into the reply to `request`.
    fn complete(&self, request: &[u8], reply: Vec<u8>) -> io::Result<Bytes> {
        fn edit<R: Request>(
            request: &[u8],
            reply: &[u8],
            change: impl FnOnce(R, &mut R::Reply) -> io::Result<()>,
        ) -> io::Result<Bytes> {
            let mut reply = R::decode_reply(reply)?;
            change(R::decode(request)?, &mut reply)?;
            Ok(append(&reply, Vec::new()).into())
        }
        if self.state.places.is_empty() {
            Ok(reply.into())
        } else if Commands::is(request) {
            edit(request, &reply, |Commands(all), replies| {
                all.iter().zip(replies).try_for_each(|(one, reply)| {
                    self.complete(one, reply.to_vec()).map(|whole| *reply = whole)
                })
            })
        } else if Finish::is(request) {
            edit(request, &reply, |Finish { task, result }, reply| match reply {
                Ok(first) => self.fill((task, result.request.batch), &mut first.body),
                Err(_) => Ok(()),
            })
        } else if ReadBatch::is(request) {
            edit(request, &reply, |ReadBatch { task, interval }, reply| match reply {
                Ok(Some(Batch::Finished(result))) => self.fill((task, interval), &mut result.body),
                _ => Ok(()),
            })
        } else if ReadProgress::is(request) {
            edit(request, &reply, |ReadProgress { task, .. }, reply| match reply {
                Some((interval, Ok(Progress::Finished(body)))) => self.fill((task, *interval), body),
                _ => Ok(()),
            })
        } else {
            Ok(reply.into())
        }
    }
}

impl multiraft::Machine for ControlMachine {
    fn apply(&mut self, index: u64, entry: &Entry) -> io::Result<Bytes> {
        self.unread.take().map(|place| self.read(place)).transpose()?;
        self.take_written();
        let reply = self.state.control.apply(index, &entry.head)?;
        self.complete(&entry.head, reply)
    }

    fn query(&self, query: &[u8]) -> io::Result<Bytes> {
        // The size of an answer shows only once its body is back.
        if Queries::is(query) {
            return Ok(Queries::decode(query)?.answer(|one| Ok(self.query(one)?.into()))?.into());
        }
        self.complete(query, self.state.control.query(query)?)
    }

    /// Checkpoints are taken one at a time, and one that fails has the machine opened anew.
    fn checkpoint(&mut self) -> Checkpointer {
        self.take_written();
        let (mut frozen, work_dir, written) =
            (self.state.clone(), self.work_dir.clone(), self.written.clone());
        let turn = self.turn;
        self.turn = (turn + 1) % CHECK_TURNS;
        Box::new(move |dir| {
            frozen.packs(&work_dir).check(frozen.places_due(turn))?;
            if let Some(places) = frozen.write_pack(&work_dir)? {
                *written.lock() = Some(places.clone());
                frozen.add_pack(places);
            }
            packs::link(frozen.pack_count, &work_dir, dir)?;
            Ok(frozen.save())
        })
    }

    fn digest(&self) -> Digester {
        let State { mut control, places, .. } = self.state.clone();
        Box::new(move || {
            for (key, body) in control.bodies() {
                let hash = places.get(&key).map_or_else(|| Sha256::digest(&body).into(), |place| place.hash);
                *body = Bytes::copy_from_slice(&hash);
            }
            Ok(super::machines::hash(&comparable(control)))
        })
    }

    fn wants_checkpoint(&self) -> bool {
        false
    }

    fn oldest_needed(&self) -> Option<u64> {
        None
    }

    fn blocks(&self) -> bool {
        !self.state.places.is_empty()
    }
}
