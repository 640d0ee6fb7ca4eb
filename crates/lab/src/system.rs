//! Small services of the operating system that several of the tools need.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Every file below `dir`. A running node may delete some meanwhile.
pub(crate) fn files_within(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files_within(&path) } else { vec![path] }).collect()
}

/// Lets this process open as many files as the hard limit allows. The usual soft limit of 1,024 is too few
/// for a fleet. Returns that number.
pub(crate) fn raise_file_limit() -> io::Result<u64> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    Ok(maximum.unwrap_or(u64::MAX))
}
