//! Backups: the admin calls that read one out of a cluster, and the encrypted file that holds it.

mod file;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use dap::{Role, TaskId, Time};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use state::{
    Capability, TaskKey,
    control::{ClusterMetadata, Control, Coverage, Finished, ResultKey},
    format,
};

use self::file::Writer;
pub use self::file::{PrivateKey, PublicKey, Reader, Record};
use crate::{
    Admin,
    api::{Call, TaskFilter},
};

/// Tells the cluster that a backup is about to be read.
#[derive(Serialize, Deserialize)]
pub struct Begin {
    /// The tasks whose batches this Helper may release before their end, from this backup on.
    pub allow_early: Vec<String>,
}

/// Asks for a [`Piece`] of a snapshot of control. The node that gives the first must give the others.
#[derive(Serialize, Deserialize)]
pub struct ReadPiece {
    /// Tells this backup from any other. The caller draws it.
    pub backup: u32,
    /// How many bytes the caller has.
    pub offset: usize,
}

/// A piece of a snapshot.
#[derive(Serialize, Deserialize)]
pub struct Piece {
    /// What the snapshot holds.
    pub coverage: Coverage,
    /// The piece.
    pub bytes: Bytes,
    /// Whether the snapshot ends with it.
    pub is_last: bool,
}

/// Asks for the next few results. There are none after the last.
#[derive(Serialize, Deserialize)]
pub struct ReadResults {
    /// The last that the caller has.
    pub after: Option<ResultKey>,
}

/// Asks when each of these results was released, by control's own age.
#[derive(Serialize, Deserialize)]
pub struct ReadAges {
    /// The results.
    pub results: Vec<ResultKey>,
}

/// Tells the cluster that a backup is on a disk or, with `None`, that no backup exists any longer.
#[derive(Serialize, Deserialize)]
pub struct End {
    /// What its snapshot holds.
    pub written: Option<Coverage>,
}

impl Call for Begin {
    const NAME: &str = "begin-backup";
    type Reply = ();
}

impl Call for ReadPiece {
    const NAME: &str = "backup-piece";
    type Reply = Packed<Piece>;
}

impl Call for ReadResults {
    const NAME: &str = "backup-results";
    type Reply = Packed<Vec<(TaskKey, Finished)>>;
}

impl Call for ReadAges {
    const NAME: &str = "backup-ages";
    type Reply = Vec<u64>;
}

impl Call for End {
    const NAME: &str = "end-backup";
    type Reply = ();
}

/// A value that JSON carries as the base64 of its stored form, since it is mostly bytes.
pub struct Packed<T>(pub T);

impl<T: Serialize> Serialize for Packed<T> {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&BASE64_STANDARD.encode(format::append(&self.0, Vec::new())))
    }
}

impl<'de, T: DeserializeOwned> Deserialize<'de> for Packed<T> {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let bytes = BASE64_STANDARD.decode(String::deserialize(from)?).map_err(serde::de::Error::custom)?;
        format::decode(&bytes).map(Self).map_err(serde::de::Error::custom)
    }
}

/// What a backup holds.
#[derive(Debug, Serialize)]
pub struct Summary {
    /// The cluster's role.
    pub role: Role,
    /// Its public URL.
    pub url: String,
    /// When the backup was made.
    pub made_at: Time,
    /// The number of its tasks.
    pub tasks: usize,
    /// That of its HPKE keys.
    pub keys: usize,
    /// That of its results.
    pub results: usize,
    /// Where the file that it has replaced is kept, if that did not say whose backup it was.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub kept: Option<PathBuf>,
}

impl Summary {
    fn of(metadata: &ClusterMetadata, results: usize) -> Self {
        Self {
            role: metadata.identity.role,
            url: metadata.identity.url.clone(),
            made_at: metadata.backups.latest.as_ref().map(|it| it.at).unwrap_or_default(),
            tasks: metadata.tasks.len(),
            keys: metadata.keys.len(),
            results,
            kept: None,
        }
    }
}

/// Writes a backup of a running cluster to `path`. An earlier one there is replaced only once this is whole.
pub async fn write(admin: &Admin, path: &Path, key: &PublicKey, allow_early: &[TaskId]) -> Result<Summary> {
    let cluster = admin.describe(TaskFilter::none()).await?;
    // Release 0.8.0 must be able to restore a cluster that it can run.
    let mut file =
        Writer::create(path, key, cluster.id.as_deref().filter(|_| cluster.format.has(Capability::Format9)))?;
    admin.call(&Begin { allow_early: allow_early.iter().map(ToString::to_string).collect() }).await?;
    let (backup, mut snapshot) = (rand::random(), Vec::new());
    let coverage = loop {
        let Packed(piece) = admin.call(&ReadPiece { backup, offset: snapshot.len() }).await?;
        snapshot.extend_from_slice(&piece.bytes);
        file.add(&Record::Snapshot(piece.bytes))?;
        if piece.is_last {
            break piece.coverage;
        }
    };
    let metadata = Control::metadata_in(&snapshot)?;
    let mut summary = Summary::of(&metadata, 0);
    let mut after = None;
    loop {
        let Packed(page) = admin.call(&ReadResults { after }).await?;
        let Some((task, last)) = page.last() else { break };
        after = Some((*task, last.request.batch));
        summary.results += page.len();
        if metadata.format.has(Capability::ExactBackups) {
            let results = page.iter().map(|(task, result)| (*task, result.request.batch)).collect();
            file.add(&Record::AgedResults(page, admin.call(&ReadAges { results }).await?))?;
        } else {
            file.add(&Record::Results(page))?;
        }
    }
    summary.kept = file.finish()?;
    let end = admin.call(&End { written: Some(coverage) }).await;
    end.context("the backup is written, but the cluster has not heard of that").map(|()| summary)
}

/// Reads all of a backup, and fails unless it is whole. Also returns the metadata in it.
pub fn check(path: &Path, key: &PrivateKey) -> Result<(Summary, ClusterMetadata)> {
    let (mut reader, mut snapshot, mut results) = (Reader::open(path, key)?, Vec::new(), 0);
    while let Some(record) = reader.read()? {
        match record {
            Record::Snapshot(piece) => snapshot.extend_from_slice(&piece),
            Record::Results(page) | Record::AgedResults(page, _) => results += page.len(),
        }
    }
    let metadata = Control::metadata_in(&snapshot).with_context(|| path.display().to_string())?;
    Ok((Summary::of(&metadata, results), metadata))
}
