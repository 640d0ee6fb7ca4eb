//! Keeps a machine from acting on a read that has failed.
//!
//! To the machine, its rows just end early. So whatever it has made of them is thrown away here.

use std::{io, ops::RangeInclusive, sync::Arc};

use parking_lot::Mutex;
use state::archive::{Key, Row, Shelf};

use super::Source;

/// What has gone wrong with one machine's reads.
#[derive(Clone, Default)]
pub(super) struct Reads(Arc<Mutex<Faults>>);

#[derive(Default)]
struct Faults {
    /// The machine runs on an async worker.
    may_not_wait: bool,
    /// That of the present command or query.
    error: Option<io::Error>,
    /// Where a query's read has failed. The next entry tries again, since only its error has the replica rebuilt.
    unread: Option<(Arc<dyn Source>, RangeInclusive<Key>)>,
    /// A command has lacked rows, so the state may be wrong.
    is_spoiled: bool,
}

struct Watched(Arc<dyn Source>, Reads);

impl Shelf for Watched {
    fn rows(&self, keys: RangeInclusive<Key>) -> Box<dyn Iterator<Item = Row> + '_> {
        let Self(source, Reads(faults)) = self;
        if faults.lock().may_not_wait {
            faults.lock().error = Some(io::ErrorKind::WouldBlock.into());
            return Box::new(std::iter::empty());
        }
        let (mut reached, last) = keys.clone().into_inner();
        let watch = move |row: io::Result<Row>| {
            let note = |error| {
                let mut faults = faults.lock();
                (faults.error, faults.unread) = (Some(error), Some((source.clone(), reached..=last)));
            };
            row.map_err(note).ok().inspect(|(key, _)| reached = *key)
        };
        Box::new(source.read(keys).map_while(watch).fuse())
    }
}

impl Reads {
    pub(super) fn watch(&self, source: Arc<dyn Source>) -> Arc<dyn Shelf> {
        Arc::new(Watched(source, self.clone()))
    }

    /// Fails if the state may be wrong.
    pub(super) fn check(&self) -> io::Result<()> {
        if self.0.lock().is_spoiled {
            Err(io::Error::other("a command could not read its history"))
        } else {
            Ok(())
        }
    }

    pub(super) fn apply<T>(&self, command: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        self.check()?;
        let unread = self.0.lock().unread.take();
        if let Some((source, keys)) = unread {
            // The first may be the last that was read well.
            source.read(keys).take(2).try_for_each(|row| row.map(drop))?;
        }
        let reply = command();
        let mut faults = self.0.lock();
        faults.is_spoiled = faults.error.is_some();
        faults.error.take().map_or(reply, Err)
    }

    pub(super) fn query<T>(&self, may_wait: bool, query: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        self.check()?;
        self.0.lock().may_not_wait = !may_wait;
        let reply = query();
        let mut faults = self.0.lock();
        faults.may_not_wait = false;
        faults.error.take().map_or(reply, Err)
    }
}
