//! The state machine that these tests replicate. It remembers the head of every entry.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::{fs, io};

use bytes::Bytes;
use multiraft::{Checkpointer, Digester, Entry, GroupId, Machine, Machines};
use serde::{Deserialize, Serialize};
use splitsum_multiraft as multiraft;

/// Larger than two chunks of a snapshot.
pub const FILE_BYTES: usize = (2 << 20) + 17;

pub struct Diaries;

/// `hold` makes it need the log from that entry on, `release` ends that, and `attach` gives its checkpoints a file.
/// `publish` is irrevocable, and `share` is shared outside. After `bloat` it needs a checkpoint.
///
/// A file in a replica's folder changes how its checkpoints are verified: `slow` holds that up, and `bad-read` fails it once.
/// `huge` holds up its digests, and is given the heads of the last one that was begun.
/// `stalled` holds up the writing of its checkpoints.
/// `opening-secs` in the data directory says how long it takes to open.
#[derive(Default, Serialize, Deserialize)]
struct Diary {
    heads: Vec<String>,
    held: Option<u64>,
    attached: bool,
    #[serde(skip)]
    huge: PathBuf,
    #[serde(skip)]
    is_bloated: bool,
}

fn attachment() -> Vec<u8> {
    (0..FILE_BYTES).map(|at| (at % 251) as u8).collect()
}

impl Diary {
    fn load(state: &[u8], files: &Path) -> io::Result<Self> {
        let diary: Self = postcard::from_bytes(state).unwrap();
        if diary.attached && fs::read(files.join("attachment"))? != attachment() {
            return Err(io::ErrorKind::InvalidData.into());
        }
        Ok(diary)
    }
}

impl Machines for Diaries {
    fn open(
        &self,
        _: GroupId,
        work_dir: &Path,
        from: Option<(&[u8], &Path)>,
    ) -> io::Result<Box<dyn Machine>> {
        assert_eq!(fs::read_dir(work_dir)?.count(), 0);
        fs::write(work_dir.join("litter"), "")?;
        if let Ok(secs) = fs::read_to_string(work_dir.join("../../../opening-secs")) {
            std::thread::sleep(std::time::Duration::from_secs(secs.parse().unwrap()));
        }
        let huge = work_dir.with_file_name("huge");
        let Some((state, files)) = from else { return Ok(Box::new(Diary { huge, ..Diary::default() })) };
        Ok(Box::new(Diary { huge, ..Diary::load(state, files)? }))
    }

    fn verify(&self, _: GroupId, state: &[u8], files: &Path) -> io::Result<()> {
        let switch = |name: &str| files.join("../../..").join(name);
        if fs::remove_file(switch("bad-read")).is_ok() {
            return Err(rustix::io::Errno::IO.into());
        }
        while switch("slow").exists() {
            fs::write(switch("verifying"), "")?;
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        Diary::load(state, files).map(drop)
    }

    fn is_shared_outside(&self, _: GroupId, entry: &Entry) -> bool {
        entry.head == "share"
    }

    fn is_irrevocable(&self, _: GroupId, entry: &Entry) -> bool {
        entry.head == "publish"
    }
}

impl Machine for Diary {
    fn apply(&mut self, index: u64, entry: &Entry) -> io::Result<Bytes> {
        let head = String::from_utf8(entry.head.to_vec()).unwrap();
        match head.as_str() {
            "hold" => self.held = Some(index),
            "release" => self.held = None,
            "unknown" => return Err(io::Error::new(io::ErrorKind::Unsupported, "a newer format")),
            "bloat" => self.is_bloated = true,
            "attach" => self.attached = true,
            _ => {}
        }
        self.heads.push(head);
        Ok(index.to_string().into())
    }

    fn query(&self, _: &[u8]) -> io::Result<Bytes> {
        Ok(self.heads.join(" ").into())
    }

    fn checkpoint(&mut self) -> Checkpointer {
        let state = postcard::to_stdvec(self).unwrap();
        let (attached, stalled) = (self.attached, self.huge.with_file_name("stalled"));
        self.is_bloated = false;
        Box::new(move |dir| {
            while stalled.exists() {
                std::thread::sleep(std::time::Duration::from_millis(10));
            }
            if attached {
                fs::write(dir.join("attachment"), attachment())?;
            }
            Ok(state)
        })
    }

    fn digest(&self) -> Digester {
        let mut hasher = DefaultHasher::new();
        (&self.heads, self.held, self.attached).hash(&mut hasher);
        let huge = self.huge.clone();
        if let Ok(mut file) = fs::File::options().write(true).open(&huge) {
            file.write_all(self.heads.join(" ").as_bytes()).unwrap();
        }
        Box::new(move || {
            while huge.exists() {
                std::thread::sleep(std::time::Duration::from_millis(10));
            }
            Ok(hasher.finish())
        })
    }

    fn wants_checkpoint(&self) -> bool {
        self.heads.last().is_some_and(|head| head == "checkpoint")
    }

    fn needs_checkpoint(&self) -> bool {
        self.is_bloated
    }

    fn oldest_needed(&self) -> Option<u64> {
        self.held
    }

    fn blocks(&self) -> bool {
        self.attached
    }
}
