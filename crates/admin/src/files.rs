//! Reading, writing and locking the files that people edit and exchange.
//!
//! Writes are atomic and durable. Every error names the file and, where there is one, the key.

use std::{
    fs,
    io::{Read, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Serialize, de::DeserializeOwned};
use serde_path_to_error::Segment;
use transport::{shown_name, without_secrets};

/// The largest file that is read by default, so that a wrong path cannot fill memory.
const MAX_MB: u64 = 4;
/// How long a command waits for another that is at work in the same folder. It outlasts a few admin calls that time out.
const LOCK_TIMEOUT: Duration = Duration::from_secs(120);
/// How often a waiting command tries the lock.
const LOCK_POLL: Duration = Duration::from_millis(20);

/// An exclusive lock on a folder: no other splitsum command writes in it until this is dropped. The lock ends
/// with its process, so a command that is killed leaves none behind.
pub struct LockedDir {
    path: PathBuf,
    /// Dropped before the lock is.
    _new: NewDirs,
    _lock: fs::File,
}

impl LockedDir {
    /// Makes the folder if it is missing, and waits for its lock.
    pub async fn new(path: &Path) -> Result<Self> {
        check_expanded(path)?;
        let started = Instant::now();
        loop {
            let new = NewDirs::on_the_way_to(path);
            if let Some(lock) = try_lock(path).with_context(|| format!("cannot lock {}", path.display()))? {
                return Ok(Self { path: path.into(), _new: new, _lock: lock });
            }
            new.keep();
            ensure!(
                started.elapsed() < LOCK_TIMEOUT,
                "another splitsum command has been at work in {} for {LOCK_TIMEOUT:?}",
                path.display()
            );
            tokio::time::sleep(LOCK_POLL).await;
        }
    }

    /// Locks the folder that holds `file`.
    pub async fn around(file: &Path) -> Result<Self> {
        Self::new(&folder_of(file)?).await
    }

    /// The folder, as it was given.
    pub fn path(&self) -> &Path {
        &self.path
    }
}

/// Returns nothing if another command has the lock, or has just removed the folder.
fn try_lock(folder: &Path) -> std::io::Result<Option<fs::File>> {
    let lock = match fs::create_dir_all(folder).and_then(|()| fs::File::open(folder)) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
        opened => opened?,
    };
    match lock.try_lock() {
        Err(fs::TryLockError::WouldBlock) => return Ok(None),
        locked => locked?,
    }
    let locked = lock.metadata()?.ino();
    Ok(folder.metadata().is_ok_and(|current| current.ino() == locked).then_some(lock))
}

/// A guard for folders that a command is about to make. Dropping it removes those that are still empty, so a
/// command that is refused leaves nothing behind.
pub struct NewDirs(Vec<PathBuf>);

impl NewDirs {
    /// `path` and its parents, as far as they are missing.
    pub fn on_the_way_to(path: &Path) -> Self {
        Self(path.ancestors().take_while(|folder| !folder.exists()).map(Into::into).collect())
    }

    fn keep(mut self) {
        self.0.clear();
    }
}

impl Drop for NewDirs {
    fn drop(&mut self) {
        self.0.iter().for_each(|folder| _ = fs::remove_dir(folder));
    }
}

/// Refuses a URL, and what `scp` or `rclone` take for another machine's file. As a path, `s3://bucket/x` is a file on this
/// machine, in a folder named `s3:`. A colon between digits is part of a time.
pub fn check_not_url(path: &Path) -> Result<()> {
    let text = path.to_string_lossy();
    let first = text.split('/').next().unwrap_or_default();
    let is_digit = |c: char| c.is_ascii_digit();
    let is_in_time = |at: usize| first[..at].ends_with(is_digit) && first[at + 1..].starts_with(is_digit);
    ensure!(
        first.match_indices(':').all(|(at, _)| is_in_time(at)),
        "this is a URL or another machine's file, and splitsum reads and writes only files on this machine. Name such a \
         file, and copy it yourself. If a local name has a colon, put ./ before it"
    );
    Ok(())
}

/// Refuses a path that would make a folder named like `~` or `$HOME`. Only a shell expands those, and not everywhere.
pub fn check_expanded(path: &Path) -> Result<()> {
    for folder in path.ancestors().take_while(|folder| !folder.exists()) {
        let name = folder.file_name().unwrap_or_default().to_string_lossy();
        ensure!(
            !name.starts_with(['~', '$']),
            "{}: {name} is not expanded here, so write the full path",
            path.display()
        );
    }
    Ok(())
}

/// The file that `path` leads to. Replacing a link itself would leave that file, which others read, as it was.
pub fn behind_links(path: &Path) -> Result<PathBuf> {
    if !path.is_symlink() {
        return Ok(path.into());
    }
    // Only the first call has the kernel follow the link, which it may refuse for another user's in a shared folder.
    let target = path.metadata().and_then(|_| path.canonicalize());
    target.with_context(|| format!("cannot follow the link {}", path.display()))
}

fn folder_of(file: &Path) -> std::io::Result<PathBuf> {
    let file = std::path::absolute(file)?;
    Ok(file.parent().unwrap_or(&file).into())
}

/// Who may read a file.
#[derive(Clone, Copy)]
pub enum Access {
    /// Every user of the machine.
    Public = 0o644,
    /// Only its owner.
    Private = 0o600,
}

/// Reads UTF-8 text, or UTF-16 that starts with a byte-order mark.
pub fn read_text(path: &Path) -> Result<String> {
    read_text_up_to(path, MAX_MB)
}

/// The same, for a kind of file that may be larger.
pub fn read_text_up_to(path: &Path, megabytes: u64) -> Result<String> {
    let mut bytes = Vec::new();
    fs::File::open(path)
        .and_then(|file| file.take((megabytes << 20) + 1).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(
        bytes.len() as u64 <= megabytes << 20,
        "{}: the file is larger than {megabytes} MB",
        path.display()
    );
    let (text, _, damaged) = encoding_rs::UTF_8.decode(&bytes);
    ensure!(!damaged, "{}: the file is not UTF-8 text", path.display());
    Ok(text.into_owned())
}

/// Reads a file with [`read_text`], and parses it with [`parse_toml`].
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    parse_toml(&read_text(path)?, &path.display().to_string())
}

/// Parses TOML that came from `origin`. Errors do not quote the line, which may hold a secret.
pub fn parse_toml<T: DeserializeOwned>(text: &str, origin: &str) -> Result<T> {
    let explain = |error: &toml::de::Error, key: Option<String>| {
        let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or("");
        let line = before.matches('\n').count() + 1;
        let written_key =
            || Some(shown_name(before.rsplit('\n').next()?.split_once('=')?.0.trim()).to_owned());
        let key = key.or_else(written_key).map_or(String::new(), |key| format!("{key}: "));
        anyhow!("{origin}:{line}: {key}{}", without_secrets(error.message()))
    };
    let document = toml::Deserializer::parse(text).map_err(|error| explain(&error, None))?;
    serde_path_to_error::deserialize(document).map_err(|error| explain(error.inner(), key_of(error.path())))
}

/// Reads a file with [`read_text`], and parses it as JSON. Errors quote no value, which may be a secret.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    read_json_up_to(path, MAX_MB)
}

/// The same, for a file that may be larger than most.
pub(crate) fn read_json_up_to<T: DeserializeOwned>(path: &Path, megabytes: u64) -> Result<T> {
    let text = read_text_up_to(path, megabytes)?;
    serde_path_to_error::deserialize(&mut serde_json::Deserializer::from_str(&text)).map_err(|error| {
        let key = key_of(error.path()).map_or(String::new(), |key| format!("{key}: "));
        anyhow!("{}: {key}{}", path.display(), without_secrets(&error.inner().to_string()))
    })
}

fn key_of(path: &serde_path_to_error::Path) -> Option<String> {
    let is_shown = |step: &Segment| !matches!(step, Segment::Map { key } if shown_name(key) != key);
    path.iter().next().map(|_| path.to_string()).filter(|key| key != "?" && path.iter().all(is_shown))
}

/// Replaces a file atomically and durably.
pub fn write(path: &Path, contents: impl AsRef<[u8]>, access: Access) -> Result<()> {
    replace(path, contents.as_ref(), access, fs::File::sync_all)
}

/// Replaces one of many files atomically, unless it has these contents. It is durable once [`sync_folder`] has returned.
pub fn write_one_of_many(path: &Path, contents: &[u8], access: Access) -> Result<()> {
    if fs::read(path).is_ok_and(|old| old == contents) {
        return Ok(());
    }
    replace(path, contents, access, |_| Ok(()))
}

/// Makes all files in a folder durable.
pub fn sync_folder(path: &Path) -> Result<()> {
    let synced = fs::File::open(path).and_then(|folder| Ok(rustix::fs::syncfs(folder)?));
    synced.with_context(|| format!("cannot sync {}", path.display()))
}

fn replace(
    path: &Path,
    contents: &[u8],
    access: Access,
    sync: fn(&fs::File) -> std::io::Result<()>,
) -> Result<()> {
    let new = Replacement::begin(path, access)?;
    new.file().write_all(contents).with_context(|| cannot_write(path))?;
    new.finish(sync)
}

pub(crate) fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

/// A file that takes the place of another once it is whole. It is deleted if it is dropped before that.
pub(crate) struct Replacement {
    new: tempfile::NamedTempFile,
    path: PathBuf,
}

impl Replacement {
    pub(crate) fn begin(path: &Path, access: Access) -> Result<Self> {
        check_expanded(path.parent().unwrap_or(path))?;
        let attempt = || -> std::io::Result<Self> {
            let folder = &folder_of(path)?;
            fs::create_dir_all(folder)?;
            let new = tempfile::NamedTempFile::new_in(folder)?;
            new.as_file().set_permissions(fs::Permissions::from_mode(access as u32))?;
            Ok(Self { new, path: path.into() })
        };
        attempt().with_context(|| cannot_write(path))
    }

    pub(crate) fn file(&self) -> &fs::File {
        self.new.as_file()
    }

    pub(crate) fn finish(self, sync: fn(&fs::File) -> std::io::Result<()>) -> Result<()> {
        let Self { new, path } = self;
        let attempt = || -> std::io::Result<()> {
            keep_owner(new.path(), &path)?;
            sync(new.as_file())?;
            new.persist(&path)?;
            sync(&fs::File::open(folder_of(&path)?)?)
        };
        attempt().with_context(|| cannot_write(&path))
    }
}

/// When root replaces a user's file, gives the `new` one to that user, who could not read it otherwise. It does not in a folder
/// in which that user is only one of many who can write, such as `/tmp`.
pub fn keep_owner(new: &Path, old: &Path) -> std::io::Result<()> {
    let is_trusted = |owner| folder_of(old)?.metadata().map(|it| it.uid() == owner || it.mode() & 0o022 == 0);
    match old.symlink_metadata() {
        Ok(found) if rustix::process::geteuid().is_root() && is_trusted(found.uid())? => {
            std::os::unix::fs::lchown(new, Some(found.uid()), Some(found.gid()))
        }
        _ => Ok(()),
    }
}

/// Gives a file another name in its folder, atomically and durably.
pub fn rename(from: &Path, to: &Path) -> Result<()> {
    let renamed = keep_owner(from, to)
        .and_then(|()| fs::rename(from, to))
        .and_then(|()| fs::File::open(folder_of(to)?)?.sync_all());
    renamed.with_context(|| format!("cannot rename {} to {}", from.display(), to.display()))
}

/// Replaces a file with indented JSON, as [`write()`] does.
pub fn write_json(path: &Path, value: &impl Serialize, access: Access) -> Result<()> {
    write(path, serde_json::to_string_pretty(value)? + "\n", access)
}

/// Replaces a file with TOML, as [`write()`] does.
pub fn write_toml(path: &Path, value: &impl Serialize, access: Access) -> Result<()> {
    write(path, toml::to_string(value)?, access)
}

/// Makes a folder that only its owner can enter.
pub fn create_private_dir(path: &Path) -> Result<()> {
    let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(path);
    made.with_context(|| format!("cannot create {}", path.display()))
}

/// Checks that a folder is this user's alone, and no link.
pub fn check_private_dir(path: &Path) -> Result<()> {
    let found = path.symlink_metadata().with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(
        found.is_dir() && found.uid() == rustix::process::geteuid().as_raw() && found.mode() & 0o077 == 0,
        "{} is not this user's private folder: run as the node's user, or delete it if another made it",
        path.display()
    );
    Ok(())
}

/// Serde for a `Duration` as people write it: `90s`, `60m`, `1h 30m`, `7 days`.
pub mod duration {
    use std::time::Duration;

    use serde::{Deserializer, Serializer, de};

    /// Writes a duration in the form that [`parse`] reads.
    pub fn serialize<S: Serializer>(duration: &Duration, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(&humantime::format_duration(*duration))
    }

    /// Reads a string with [`parse`]. A bare number is refused, since its unit would be a guess.
    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Duration, D::Error> {
        from.deserialize_str(Text(parse))
    }

    /// Parses a duration, in either case. The error is a message for the user.
    pub fn parse(text: &str) -> Result<Duration, String> {
        // To `humantime` a capital M is a month, and to most people who type `60M` it is a minute.
        if units(text).any(|unit| unit == "M") {
            return Err(format!("{text:?} is ambiguous: write `m` for minutes or `months`"));
        }
        humantime::parse_duration(text.trim().to_lowercase().as_str())
            .map_err(|error| format!("{text:?} is not a duration such as \"90s\", \"1h\" or \"7d\": {error}"))
    }

    /// Like [`parse`], for a span that sets the edges of batches. It refuses months and years, which `humantime` takes for
    /// 30.44 and 365.25 days, so that no edge would be the calendar's.
    pub fn parse_exact(text: &str) -> Result<Duration, String> {
        let span = parse(text)?;
        if units(&text.to_lowercase()).any(|unit| unit.starts_with("mo") || unit.starts_with('y')) {
            return Err(format!(
                "{text:?} has no fixed length, since months and years vary: write days, or a date for a time \
                 (release 0.7.0 took it for \"{}s\")",
                span.as_secs()
            ));
        }
        Ok(span)
    }

    /// Reads the length of a task's buckets. DAP counts them from 1970, which began on a Thursday.
    pub fn deserialize_bucket<'de, D: Deserializer<'de>>(from: D) -> Result<Duration, D::Error> {
        from.deserialize_str(Text(|text| match parse_exact(text)? {
            span if units(&text.to_lowercase()).any(|unit| unit.starts_with('w')) => Err(format!(
                "buckets of {text:?} would begin on Thursdays: write \"{}\" to have those, or else \"1d\", and \
                 collect with `--align 1w --week-begins DAY`",
                match span.as_secs() {
                    secs if secs % 3600 == 0 => format!("{}h", secs / 3600),
                    secs => format!("{secs}s"),
                }
            )),
            span => Ok(span),
        }))
    }

    fn units(text: &str) -> impl Iterator<Item = &str> {
        text.split(|c: char| !c.is_alphabetic())
    }

    struct Text(fn(&str) -> Result<Duration, String>);

    impl de::Visitor<'_> for Text {
        type Value = Duration;

        fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
            f.write_str("a duration with its unit, such as \"90s\", \"1h\" or \"7d\"")
        }

        fn visit_str<E: de::Error>(self, text: &str) -> Result<Duration, E> {
            self.0(text).map_err(E::custom)
        }
    }
}

/// Serde for a bearer token as its own text.
pub mod token {
    use dap::Secret;
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    /// Writes the token in the clear, so the file must be private.
    pub fn serialize<S: Serializer>(token: &Secret, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&String::from_utf8_lossy(token.expose()))
    }

    /// Reads 16 to 1,024 printable ASCII characters, ignoring space around them.
    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Secret, D::Error> {
        let token = Secret::new(String::deserialize(from)?.trim());
        let usable =
            (16..=1024).contains(&token.expose().len()) && token.expose().iter().all(u8::is_ascii_graphic);
        usable
            .then_some(token)
            .ok_or_else(|| D::Error::custom("a token is 16 to 1,024 ASCII characters, with no spaces"))
    }
}
