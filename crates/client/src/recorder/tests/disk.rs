//! A folder in memory, at each step of which anything may happen.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    io,
    rc::Rc,
    time::Duration,
};

use crate::{
    outbox::{Queue, Store},
    recorder::{Shelf, locking::Disk, state::State},
};

pub(super) type Files = BTreeMap<String, Vec<u8>>;

/// It gets the name of each step before that is taken. An error is the step's, which then has no effect.
type Hook = dyn Fn(&str) -> io::Result<()>;

#[derive(Clone, Default)]
pub(super) struct TestDisk {
    pub files: Rc<RefCell<Files>>,
    /// The files as of the last sync.
    pub durable: Rc<RefCell<Files>>,
    pub is_locked: Rc<Cell<bool>>,
    hook: Option<Rc<Hook>>,
}

struct Lock(Rc<Cell<bool>>);

impl Drop for Lock {
    fn drop(&mut self) {
        self.0.set(false);
    }
}

impl TestDisk {
    pub(super) fn holding(queue: &[u8]) -> Self {
        let disk = Self::default();
        disk.files.borrow_mut().insert("queue".into(), queue.into());
        disk
    }

    /// The same folder, as one process meets it.
    pub(super) fn with(&self, hook: impl Fn(&str) -> io::Result<()> + 'static) -> Self {
        Self { hook: Some(Rc::new(hook)), ..self.clone() }
    }

    pub(super) fn failing_at(&self, steps: &'static [&str]) -> Self {
        self.with(|step| if steps.contains(&step) { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) })
    }

    pub(super) fn bytes(&self) -> Vec<u8> {
        self.files.borrow().get("queue").cloned().unwrap_or_default()
    }

    pub(super) fn queue(&self) -> Queue {
        Queue::decode(&self.bytes())
    }

    pub(super) fn state(&self) -> State {
        State::of(&self.queue())
    }

    pub(super) fn has_values(&self) -> bool {
        self.files.borrow().values().any(|bytes| String::from_utf8_lossy(bytes).contains("counts"))
    }

    fn step(&self, name: &str) -> io::Result<()> {
        self.hook.as_ref().map_or(Ok(()), |hook| hook(name))
    }

    fn write(&self, step: &str, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        self.step(step).map(|()| _ = self.files.borrow_mut().insert(name.into(), bytes))
    }
}

impl Disk for TestDisk {
    fn lock(&self, _: Duration) -> io::Result<impl Sized> {
        self.step("lock")?;
        if self.is_locked.replace(true) {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        Ok(Lock(self.is_locked.clone()))
    }

    fn read(&self) -> io::Result<Queue> {
        self.step("read").map(|()| self.queue())
    }

    fn replace(&self, queue: &Queue) -> io::Result<()> {
        self.write("replace", "queue", queue.encode())
    }

    fn sync(&self) -> io::Result<()> {
        self.step("sync").map(|()| self.durable.borrow_mut().clone_from(&self.files.borrow()))
    }
}

impl Shelf for TestDisk {
    type Error = io::Error;

    fn put(&self, name: &str, text: &str) -> io::Result<()> {
        self.write("put", name, text.into())
    }

    fn names(&self) -> io::Result<Option<Vec<String>>> {
        self.step("names").map(|()| Some(self.files.borrow().keys().cloned().collect()))
    }

    fn get(&self, name: &str) -> io::Result<Option<String>> {
        self.step("get").map(|()| self.files.borrow().get(name).map(|it| String::from_utf8_lossy(it).into()))
    }

    fn remove(&self, name: &str) {
        _ = self.step("remove").map(|()| self.files.borrow_mut().remove(name));
    }
}

impl Store for TestDisk {
    type Error = io::Error;

    async fn load(&self) -> io::Result<Queue> {
        self.read()
    }

    async fn change<T>(&self, change: impl FnOnce(&mut Queue) -> T) -> io::Result<T> {
        let _lock = self.lock(Duration::ZERO)?;
        let mut queue = self.read()?;
        let result = change(&mut queue);
        self.replace(&queue)?;
        self.sync().map(|()| result)
    }
}
