//! Where a node's witness is, and when one is made.
//!
//! A witness that is missing may only be on a volume that is not mounted yet, and a blank one in its place would let old copies of the
//! data pass for current. So a start makes none. The set-up of a node does, and so does the operator, with `splitsum new-witness`.

use std::path::PathBuf;

use admin::files::{self, Access};
use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use super::{Config, derive};

/// The name of the witness in `keys_dir`.
pub(super) const WITNESS: &str = "witness";
/// A witness that has yet to record anything. It is not empty, so that one which has lost its contents can be told from it.
const BLANK: &str = "\0";
/// The first format version whose release kept a witness, from a replica's first commit on.
const FIRST_WITNESSED_FORMAT: u8 = 5;
/// The first whose release gave every node one.
const ALWAYS_WITNESSED_FORMAT: u8 = 7;

impl Config {
    /// The witness's file. In a `witness_dir` the name is this node's own, so that nodes can share one.
    pub fn witness_path(&self) -> Result<PathBuf> {
        let Some(dir) = &self.witness_dir else { return Ok(self.keys_dir.join(WITNESS)) };
        let name = hex::encode(&derive(&self.storage_key()?, WITNESS).as_ref()[..12]);
        Ok(dir.join(format!("{WITNESS}-{name}")))
    }

    /// Whether that file is there, and has not lost its contents.
    pub fn has_witness(&self) -> Result<bool> {
        let path = self.witness_path()?;
        let is_there = || std::io::Result::Ok(path.try_exists()? && path.metadata()?.len() > 0);
        is_there().with_context(|| format!("cannot read the witness, {}", path.display()))
    }

    /// Makes a blank witness, in place of any that is there.
    pub fn make_witness(&self) -> Result<()> {
        let path = self.witness_path()?;
        files::create_private_dir(self.witness_dir.as_ref().unwrap_or(&self.keys_dir))
            .and_then(|()| files::write(&path, BLANK, Access::Private))
            .with_context(|| cannot_write(&path))
    }

    /// The witness's file. It fails unless that is there, and can be written.
    pub(super) fn checked_witness(&self) -> Result<PathBuf> {
        let path = self.witness_path()?;
        if !self.has_witness()? {
            ensure!(
                self.is_older_than_its_witness()?,
                "the witness, {}, is missing or empty, and without it old copies of the data would pass for current. Mount \
                 its volume. If witness_dir is new, or the witness is lost and no data_dir has been put back from a copy, \
                 run `splitsum new-witness --config FILE` as the node's user",
                path.display(),
            );
            self.make_witness()?;
        }
        rustix::fs::access(&path, rustix::fs::Access::WRITE_OK).with_context(|| cannot_write(&path))?;
        Ok(path)
    }

    /// The setting whose folder is on the witness's volume, unless this node is only a trial.
    pub(crate) fn shares_witness_volume(&self) -> Option<&'static str> {
        let volume = |dir: &PathBuf| {
            let found = statx(CWD, dir, AtFlags::empty(), StatxFlags::MNT_ID).ok()?;
            Some((found.stx_dev_major, found.stx_dev_minor, found.stx_mnt_id))
        };
        let is_trial = self.is_disposable || self.listen.cluster.ip().is_loopback();
        let own = volume(self.witness_dir.as_ref().unwrap_or(&self.keys_dir)).filter(|_| !is_trial)?;
        let others = [("data_dir", &self.data_dir), ("keys_dir", &self.keys_dir)];
        others.into_iter().find(|(_, dir)| volume(dir) == Some(own)).map(|(key, _)| key)
    }

    /// Whether the release that wrote the data made no witness for it. The keys are in reach, so one beside them is not hidden.
    fn is_older_than_its_witness(&self) -> Result<bool> {
        let has_replicas = self.data_dir.join("groups").read_dir().is_ok_and(|mut all| all.next().is_some());
        let first = if has_replicas { FIRST_WITNESSED_FORMAT } else { ALWAYS_WITNESSED_FORMAT };
        let format = multiraft::stored_format(&self.storage_key()?, &self.data_dir)?;
        Ok(self.witness_dir.is_none() && format.is_some_and(|format| format < first))
    }
}

fn cannot_write(path: &std::path::Path) -> String {
    format!(
        "cannot write the witness, {}, without which old copies of the data would pass for current. Set witness_dir to a \
         folder that this node can write, and that is never restored with data_dir",
        path.display()
    )
}
