//! A backup's file, and the keys that it is encrypted to. Later releases must open it, so none of this changes.
//!
//! It is a first line, the recipient's [fingerprint](PublicKey::fingerprint), an HPKE encapsulation (RFC 9180, with X-Wing),
//! and then that context's messages, each after its length in four bytes. A message is an `Option` of a [`Record`] in `postcard`,
//! and only the last is `None`. The context numbers its messages, so none can be dropped, moved or taken from another file.
//!
//! The first line is also HPKE's `info`. From format 9 on it names the cluster, so that no other's backup replaces the file.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use bytes::Bytes;
use hpke::{
    Deserializable, Kem as _, OpModeR, OpModeS, Serializable,
    aead::{AeadCtxR, AeadCtxS, AesGcm256},
    kdf::HkdfSha256,
    kem::XWing as Kem,
};
use serde::{Deserialize, Serialize};
use state::{TaskKey, control::Finished, format};

use crate::files::{self, Access, Replacement, cannot_write};

/// The first line of a backup that names no cluster.
const MAGIC: &str = "splitsum backup 1\n";
/// What comes before the cluster's ID in that of any other. Another layout would have another number.
const NAMING_MAGIC: &str = "splitsum backup 2 of ";
/// What every layout's first line begins with.
const ANY_MAGIC: &[u8] = b"splitsum backup ";
/// No first line is longer.
const MAX_LINE_BYTES: u64 = 100;
/// The longest message. A length is read before it can be checked, so this bounds what a damaged one allocates.
const MAX_MESSAGE_BYTES: usize = 32 << 20;
/// What the text of each key begins with.
const PRIVATE_LABEL: &str = "splitsum-backup-private:";
const PUBLIC_LABEL: &str = "splitsum-backup-public:";

/// A part of a backup.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    /// The next piece of a checkpoint of control, which names its own format version. All of these come first.
    Snapshot(Bytes),
    /// Some results.
    Results(Vec<(TaskKey, Finished)>),
    /// The same from format 7 on, with [when each was released](super::ReadAges).
    AgedResults(Vec<(TaskKey, Finished)>, Vec<u64>),
}

/// The key that opens backups.
pub struct PrivateKey(<Kem as hpke::Kem>::PrivateKey);

/// The key that backups are encrypted to.
pub struct PublicKey(<Kem as hpke::Kem>::PublicKey);

impl PrivateKey {
    /// Writes a new key to `path`, and its public half beside that. Returns the path of the latter.
    pub fn generate(path: &Path) -> Result<PathBuf> {
        refuse_dash(path)?;
        let public_path = path.with_added_extension("pub");
        for path in [path, &public_path] {
            ensure!(!path.exists(), "{} exists already, and backups may need it", path.display());
        }
        let (private, public) = Kem::gen_keypair();
        files::write(path, key_text(PRIVATE_LABEL, &private.to_bytes()), Access::Private)?;
        files::write(&public_path, key_text(PUBLIC_LABEL, &public.to_bytes()), Access::Public)?;
        Ok(public_path)
    }

    /// Reads the file that [`Self::generate`] wrote.
    pub fn read(path: &Path) -> Result<Self> {
        read_key(path, PRIVATE_LABEL).map(Self)
    }
}

impl PublicKey {
    /// Reads the second file that [`PrivateKey::generate`] wrote.
    pub fn read(path: &Path) -> Result<Self> {
        read_key(path, PUBLIC_LABEL).map(Self)
    }

    /// Tells a wrong key from a damaged file.
    fn fingerprint(&self) -> [u8; 8] {
        checksum(&self.0.to_bytes())
    }
}

fn checksum(bytes: &[u8]) -> [u8; 8] {
    *digest(&SHA256, bytes).as_ref().first_chunk().expect("SHA-256 gives 32 bytes")
}

/// It has a checksum, since a mistyped public key would make backups that nothing opens.
fn key_text(label: &str, key: &[u8]) -> String {
    format!("{label}{}\n", BASE64_URL_SAFE_NO_PAD.encode([key, &checksum(key)].concat()))
}

fn read_key<K: Deserializable>(path: &Path, label: &str) -> Result<K> {
    parse_key(&files::read_text(path)?, label).with_context(|| path.display().to_string())
}

fn parse_key<K: Deserializable>(text: &str, label: &str) -> Result<K> {
    let text = String::from_iter(text.split_whitespace());
    let digits = match text.strip_prefix(label) {
        Some(digits) => digits,
        None if text.starts_with(PUBLIC_LABEL) => {
            bail!("this is the public key, and only the private one opens a backup")
        }
        None if text.starts_with(PRIVATE_LABEL) => {
            bail!("this is the private key: give the public one, which ends in .pub")
        }
        None => bail!("this is no key from `splitsum backup keygen`"),
    };
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(digits).unwrap_or_default();
    let key = bytes.split_last_chunk().filter(|(key, sum)| checksum(key) == **sum);
    key.and_then(|(key, _)| K::from_bytes(key).ok()).context("the key is damaged, or cut short")
}

/// Other commands take `-` for a standard stream, so a pipeline would store this one's message and leave a file of that name.
fn refuse_dash(path: &Path) -> Result<()> {
    ensure!(
        path != "-",
        "this is written only to a file, and not to standard output: give a path in place of -"
    );
    Ok(())
}

/// Writes a backup, which takes its path only once it is finished.
pub(super) struct Writer {
    file: Replacement,
    context: AeadCtxS<AesGcm256, HkdfSha256, Kem>,
    path: PathBuf,
    /// Whether the file at that path is a backup that does not say whose it is.
    keeps_old: bool,
}

impl Writer {
    /// It replaces only a backup of the `cluster` with this ID. One that names no cluster must be for the same key, and is kept.
    pub(super) fn create(path: &Path, key: &PublicKey, cluster: Option<&str>) -> Result<Self> {
        refuse_dash(path)?;
        ensure!(path.is_file() || !path.exists(), "{} is not a file", path.display());
        let (path, line) =
            (files::behind_links(path)?, cluster.map_or(MAGIC.into(), |id| format!("{NAMING_MAGIC}{id}\n")));
        let mut keeps_old = false;
        if path.exists() {
            let mut old = Source::open(&path)?;
            let first = old.first_line()?;
            keeps_old = first == MAGIC.as_bytes();
            let may_be_own =
                if keeps_old { old.up_to(8)? == key.fingerprint() } else { first == line.as_bytes() };
            ensure!(
                first.is_empty() || first.starts_with(ANY_MAGIC),
                "{} exists already, and is no backup",
                path.display()
            );
            ensure!(
                first.is_empty() || may_be_own,
                "{} is {}: check --profile, and then name another file or move that one away",
                path.display(),
                if keeps_old {
                    "a backup for another key, so it may be another cluster's"
                } else {
                    "another cluster's backup"
                }
            );
        }
        let (encapsulated, context) = hpke::setup_sender(&OpModeS::Base, &key.0, line.as_bytes())
            .map_err(|error| anyhow!("cannot encrypt to that key: {error}"))?;
        let mut writer = Self { file: Replacement::begin(&path, Access::Private)?, context, path, keeps_old };
        writer
            .write(&[line.as_bytes(), &key.fingerprint(), &Serializable::to_bytes(&encapsulated)].concat())?;
        Ok(writer)
    }

    pub(super) fn add(&mut self, record: &Record) -> Result<()> {
        self.seal(Some(record))
    }

    /// Returns where the earlier file is now, if that has been kept.
    pub(super) fn finish(mut self) -> Result<Option<PathBuf>> {
        self.seal(None)?;
        let mut names = (1..).map(|number| self.path.with_added_extension(format!("earlier-{number}")));
        let kept = self.keeps_old.then(|| names.find(|it| !it.exists())).flatten();
        if let Some(kept) = &kept {
            let copy = Replacement::begin(kept, Access::Private)?;
            io::copy(&mut Source::open(&self.path)?.file, &mut copy.file())
                .with_context(|| cannot_write(kept))?;
            copy.finish(File::sync_all)?;
        }
        self.file.finish(File::sync_all).map(|()| kept)
    }

    fn seal(&mut self, message: Option<&Record>) -> Result<()> {
        let sealed = self
            .context
            .seal(&format::append(&message, Vec::new()), &[])
            .map_err(|error| anyhow!("{error}"))?;
        ensure!(sealed.len() <= MAX_MESSAGE_BYTES, "a part of the backup is too long");
        self.write(&(sealed.len() as u32).to_be_bytes())?;
        self.write(&sealed)
    }

    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.file.file().write_all(bytes).with_context(|| cannot_write(&self.path))
    }
}

/// Reads a backup, a record at a time.
pub struct Reader {
    source: Source,
    context: AeadCtxR<AesGcm256, HkdfSha256, Kem>,
}

struct Source {
    file: BufReader<File>,
    path: PathBuf,
}

impl Source {
    fn open(path: &Path) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self { file: BufReader::new(file), path: path.into() })
    }

    fn first_line(&mut self) -> Result<Vec<u8>> {
        let mut line = Vec::new();
        let read = (&mut self.file).take(MAX_LINE_BYTES).read_until(b'\n', &mut line);
        read.with_context(|| format!("cannot read {}", self.path.display())).map(|_| line)
    }

    fn up_to(&mut self, len: usize) -> Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(len);
        let read: io::Result<_> = (&mut self.file).take(len as u64).read_to_end(&mut bytes);
        read.with_context(|| format!("cannot read {}", self.path.display())).map(|_| bytes)
    }

    fn exactly(&mut self, len: usize) -> Result<Vec<u8>> {
        Some(self.up_to(len)?).filter(|bytes| bytes.len() == len).ok_or_else(|| self.damage())
    }

    fn damage(&self) -> anyhow::Error {
        anyhow!("{}: the backup is damaged, or cut short", self.path.display())
    }
}

impl Reader {
    /// Checks that `path` is a backup for this key.
    pub fn open(path: &Path, key: &PrivateKey) -> Result<Self> {
        let (shown, mut source) = (path.display(), Source::open(path)?);
        let magic = source.first_line()?;
        ensure!(
            magic.starts_with(ANY_MAGIC),
            "{shown}: this is no backup of splitsum, or its start is damaged"
        );
        ensure!(
            [MAGIC, NAMING_MAGIC].iter().any(|it| magic.starts_with(it.as_bytes())),
            "{shown}: the backup is damaged, or a newer version of splitsum made it"
        );
        let fingerprint = PublicKey(Kem::sk_to_pk(&key.0)).fingerprint();
        ensure!(
            source.exactly(fingerprint.len())? == fingerprint,
            "{shown}: the backup was made for another key, or its start is damaged"
        );
        type Encapsulated = <Kem as hpke::Kem>::EncappedKey;
        let context = Encapsulated::from_bytes(&source.exactly(Encapsulated::size())?)
            .and_then(|encapsulated| hpke::setup_receiver(&OpModeR::Base, &key.0, &encapsulated, &magic))
            .map_err(|_| source.damage())?;
        Ok(Self { source, context })
    }

    /// The next record, or `None` at the file's proper end.
    pub fn read(&mut self) -> Result<Option<Record>> {
        let Self { source, context } = self;
        let len = u32::from_be_bytes(source.exactly(4)?.try_into().expect("four bytes were read")) as usize;
        ensure!(len <= MAX_MESSAGE_BYTES, source.damage());
        let message = context.open(&source.exactly(len)?, &[]).map_err(|_| source.damage())?;
        let record: Option<Record> = format::decode(&message).map_err(|_| source.damage())?;
        ensure!(record.is_some() || source.up_to(1)?.is_empty(), source.damage());
        Ok(record)
    }
}

#[cfg(test)]
mod tests {
    use dap::{Bucket, Interval, collect::ShareRequest};

    use super::*;

    fn records() -> Vec<Record> {
        let batch = Interval::of(Bucket(500_000));
        let request = ShareRequest { query: batch, batch, count: 100, checksum: [7; 32] };
        let result = Finished { request, body: "two shares".into() };
        vec![
            Record::Snapshot("one".into()),
            Record::Snapshot("two".into()),
            Record::Results(vec![(TaskKey(3), result)]),
        ]
    }

    fn key(seed: u8) -> (PrivateKey, PublicKey) {
        let (private, public) = Kem::derive_keypair(&[seed; 32]);
        (PrivateKey(private), PublicKey(public))
    }

    fn written() -> Vec<u8> {
        let dir = tempfile::tempdir().unwrap();
        let mut writer = Writer::create(&dir.path().join("backup"), &key(1).1, Some("one")).unwrap();
        records().iter().for_each(|record| writer.add(record).unwrap());
        writer.finish().unwrap();
        std::fs::read(dir.path().join("backup")).unwrap()
    }

    fn opened(bytes: &[u8], key: &PrivateKey) -> Result<Vec<Record>> {
        let mut file = tempfile::NamedTempFile::new()?;
        file.write_all(bytes)?;
        let mut reader = Reader::open(file.path(), key)?;
        std::iter::from_fn(|| reader.read().transpose()).collect()
    }

    #[test]
    fn a_backup_opens_with_its_own_key_alone() {
        assert_eq!(opened(&written(), &key(1).0).unwrap(), records());
        assert!(opened(&written(), &key(2).0).unwrap_err().to_string().contains("another key"));
    }

    #[test]
    fn a_file_of_the_first_layout_still_opens() {
        assert_eq!(
            opened(include_bytes!("../../../../tests/fixtures/backup-layout-1"), &key(1).0).unwrap(),
            records()
        );
    }

    #[test]
    fn any_byte_that_is_changed_missing_or_added_is_called_damage() {
        let (sound, key) = (written(), key(1).0);
        let flipped = |at: usize| [&sound[..at], &[sound[at] ^ 1], &sound[at + 1..]].concat();
        let changed = (0..sound.len()).flat_map(|at| [flipped(at), sound[..at].to_vec()]);
        for bytes in changed.chain([[&sound[..], &[0]].concat()]) {
            assert!(opened(&bytes, &key).unwrap_err().to_string().contains("damaged"));
        }
    }

    #[test]
    fn only_a_finished_backup_replaces_a_file_and_only_one_that_is_a_backup() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("backup");
        std::fs::write(&path, written()).unwrap();
        Writer::create(&path, &key(2).1, Some("one")).unwrap().add(&records()[0]).unwrap();
        assert_eq!(opened(&std::fs::read(&path).unwrap(), &key(1).0).unwrap(), records());
        assert_eq!(dir.path().read_dir().unwrap().count(), 1);
        std::fs::write(&path, key_text(PRIVATE_LABEL, &[1; 32])).unwrap();
        assert!(
            Writer::create(&path, &key(1).1, Some("one"))
                .is_err_and(|error| error.to_string().contains("is no backup"))
        );
    }

    #[test]
    fn a_backup_replaces_none_of_another_cluster_and_one_of_the_first_layout_only_for_the_same_key() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let is_replaced = |old: &[u8], seed, cluster| {
            std::fs::write(file.path(), old).unwrap();
            Writer::create(file.path(), &key(seed).1, cluster).is_ok()
        };
        assert_eq!(
            [Some("one"), Some("two"), None].map(|it| is_replaced(&written(), 1, it)),
            [true, false, false]
        );
        let first = include_bytes!("../../../../tests/fixtures/backup-layout-1");
        assert_eq!([1, 2].map(|seed| is_replaced(first, seed, Some("one"))), [true, false]);
    }

    #[test]
    fn a_backup_that_does_not_say_whose_it_is_is_never_lost() {
        let (dir, first) =
            (tempfile::tempdir().unwrap(), include_bytes!("../../../../tests/fixtures/backup-layout-1"));
        let path = dir.path().join("backup");
        std::fs::write(&path, first).unwrap();
        let write = |cluster| Writer::create(&path, &key(1).1, cluster).unwrap().finish().unwrap();
        let kept = |number| Some(dir.path().join(format!("backup.earlier-{number}")));
        assert_eq!([None, Some("one"), Some("one")].map(write), [kept(1), kept(2), None]);
        assert_eq!(std::fs::read(kept(1).unwrap()).unwrap(), first);
    }

    #[test]
    fn a_key_is_read_however_it_is_wrapped_but_not_with_a_typo() {
        let parse = |text: &str| parse_key(text, PUBLIC_LABEL).map(|key| PublicKey(key).fingerprint());
        let text = key_text(PUBLIC_LABEL, &key(1).1.0.to_bytes());
        assert_eq!(parse(&format!(" {}\r\n{}", &text[..40], &text[40..])).unwrap(), key(1).1.fingerprint());
        let typo = format!("{}{}{}", &text[..40], if &text[40..41] == "A" { "B" } else { "A" }, &text[41..]);
        assert!(parse(&typo).unwrap_err().to_string().contains("damaged"));
        assert!(parse(&key_text(PRIVATE_LABEL, &[1; 32])).unwrap_err().to_string().contains("private key"));
    }
}
