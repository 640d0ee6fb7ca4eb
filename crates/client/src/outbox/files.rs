//! A device's files, which a run as root may share with their user.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::Path,
};

/// Makes a folder durably, with any above it, for its owner alone.
pub(super) fn create_folder(path: &Path) -> io::Result<()> {
    let missing = Vec::from_iter(path.ancestors().take_while(|folder| !folder.exists()));
    let mut builder = fs::DirBuilder::new();
    #[cfg(unix)]
    std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
    builder.recursive(true).create(path)?;
    #[cfg(unix)]
    for folder in missing.iter().rev() {
        use std::os::unix::fs::OpenOptionsExt;
        let opened =
            File::options().read(true).custom_flags(libc::O_NOFOLLOW | libc::O_DIRECTORY).open(folder);
        opened.iter().for_each(|opened| give_away(opened, folder));
    }
    path.ancestors().skip(1).take(missing.len().max(1)).try_for_each(sync_folder)
}

/// Only Unix can open a folder as a file.
pub(super) fn sync_folder(path: &Path) -> io::Result<()> {
    if cfg!(unix) { File::open(path)?.sync_all() } else { Ok(()) }
}

/// Opens a file to read and to append, which is made if need be.
pub(super) fn open(path: &Path) -> io::Result<File> {
    let open = |is_new| File::options().read(true).append(true).create_new(is_new).open(path);
    match open(false) {
        Err(error) if error.kind() == ErrorKind::NotFound => match open(true) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => open(false),
            made => made.inspect(|file| give_away(file, path)),
        },
        opened => opened,
    }
}

/// Gives what root has just made to the owner of its folder, whose later runs could otherwise not use it.
#[cfg(unix)]
fn give_away(made: &File, path: &Path) {
    use std::os::unix::fs::{MetadataExt, fchown};
    let is_roots = made.metadata().is_ok_and(|made| made.uid() == 0);
    if let Some(Ok(folder)) = path.parent().filter(|_| is_roots).map(fs::metadata) {
        _ = fchown(made, Some(folder.uid()), Some(folder.gid()));
    }
}

#[cfg(not(unix))]
fn give_away(_: &File, _: &Path) {}
