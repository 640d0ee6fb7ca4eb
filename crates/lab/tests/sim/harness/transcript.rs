//! Records a transcript of the state machines, which pins a format. See `tests/fixtures/README.md`.
//!
//! It runs only if `SPLITSUM_TRANSCRIPT` names a file. A group is written there if it did something at the latest format
//! that no group in the file has done, and only as far as the last such step. An old command may mean something new there.

use std::{
    cell::RefCell,
    collections::BTreeSet,
    fs::File,
    io::Write,
    sync::{Arc, LazyLock},
};

use bytes::{BufMut, Bytes};
use parking_lot::Mutex;
use state::{Format, GroupId};

use super::{group::State, marks};

/// A group's later steps are left out, to keep the file small.
const MAX_GROUP_BYTES: usize = 150_000;
/// A checkpoint follows every entry that does something new, and otherwise comes after this many steps.
const CHECKPOINT_EVERY: usize = 40;

/// What makes a step new: the group's kind, the request's version and tag, and the shape of the reply.
type Novelty = (u8, [u8; 2], Option<u8>, bool);

/// The transcript, and what its steps have shown.
type Output = (File, BTreeSet<Novelty>);

static OUTPUT: LazyLock<Option<Mutex<Output>>> = LazyLock::new(|| {
    let file = File::create(std::env::var_os("SPLITSUM_TRANSCRIPT")?).unwrap();
    Some(Mutex::new((file, BTreeSet::new())))
});

thread_local! {
    /// The groups of this thread's run.
    static GROUPS: RefCell<Vec<(GroupId, Recording)>> = RefCell::default();
}

/// A command with its index, or a query.
type Step = (Option<u64>, Bytes);

/// One group's requests, in order.
#[derive(Clone, Default)]
pub struct Recording(Arc<Mutex<Vec<Step>>>);

impl Recording {
    pub fn start(group: GroupId) -> Option<Self> {
        OUTPUT.as_ref()?;
        let recording = Self::default();
        GROUPS.with_borrow_mut(|groups| groups.push((group, recording.clone())));
        Some(recording)
    }

    pub fn command(&self, index: u64, command: &Bytes) {
        self.0.lock().push((Some(index), command.clone()));
    }

    /// Drivers poll, so a kind of query is kept only once between two entries.
    pub fn query(&self, query: &[u8]) {
        let mut steps = self.0.lock();
        let mut since_entry = steps.iter().rev().take_while(|(index, _)| index.is_none());
        if !since_entry.any(|(_, earlier)| earlier[..2] == query[..2]) {
            steps.push((None, Bytes::copy_from_slice(query)));
        }
    }
}

/// Writes the groups of the run that has just ended on this thread.
pub fn write() {
    let Some(output) = &*OUTPUT else { return };
    let (file, seen) = &mut *output.lock();
    for (group, recording) in GROUPS.take() {
        file.write_all(&transcribe(group, &recording.0.lock(), seen)).unwrap();
    }
}

fn transcribe(group: GroupId, steps: &[Step], seen: &mut BTreeSet<Novelty>) -> Vec<u8> {
    let kind = group.kind();
    let (mut state, mut out, mut worth_keeping) = (State::new(kind), Vec::new(), 0);
    let mut is_latest = false;
    put(&mut out, 3, group.0, &[], &[]);
    for (at, (index, request)) in steps.iter().enumerate() {
        let reply = match *index {
            Some(index) => state.machine().apply(index, request),
            None => state.machine().query(request),
        };
        let reply = Bytes::from(reply.unwrap());
        put(&mut out, index.is_none().into(), index.unwrap_or(0), request, &reply);
        if out.len() > MAX_GROUP_BYTES {
            break;
        }
        is_latest |= index.is_some() && request[0] == u8::from(Format::LATEST);
        let mut is_new = false;
        for (request, reply) in marks::answered(request, &reply) {
            let shape = reply.first().map(|&first| first.min(2));
            is_new |=
                is_latest && seen.insert((kind as u8, [request[0], request[1]], shape, reply.len() > 2));
        }
        if is_new || at % CHECKPOINT_EVERY == 0 {
            put(&mut out, 2, 0, &state.save(), &[]);
        }
        if is_new {
            worth_keeping = out.len();
        }
    }
    out.truncate(worth_keeping);
    out
}

fn put(out: &mut Vec<u8>, kind: u8, number: u64, first: &[u8], second: &[u8]) {
    out.put_u8(kind);
    for number in [number, first.len() as u64, second.len() as u64] {
        out.put_u32_le(number.try_into().unwrap());
    }
    out.extend([first, second].concat());
}
