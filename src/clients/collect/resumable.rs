//! Printing that a restarted process can take up without repeating itself, if standard output is a file.

use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom, Write, stdout},
    os::fd::AsFd,
};

/// Standard output, if it is a regular file.
fn output_file() -> io::Result<Option<File>> {
    let file = File::from(stdout().as_fd().try_clone_to_owned()?);
    Ok(file.metadata()?.is_file().then_some(file))
}

/// The length of standard output, if it is a regular file.
pub fn output_len() -> io::Result<Option<u64>> {
    output_file()?.map(|file| Ok(file.metadata()?.len())).transpose()
}

/// Prints `text`, and makes it durable if standard output is a file. If an earlier process began to print it when the
/// file had the length `begun_at`, only what that process left out is printed.
pub fn print(text: &[u8], begun_at: Option<u64>) -> io::Result<()> {
    let file = output_file()?;
    // Output that cannot be read back is printed again, which loses nothing.
    let tail = file.as_ref().and(begun_at).and_then(|at| read_output_from(at).ok()).unwrap_or_default();
    let mut out = stdout().lock();
    out.write_all(missing(text, &tail))?;
    out.flush()?;
    file.map_or(Ok(()), |file| file.sync_data())
}

/// Prints `text`, unless standard output is a file that ends with it.
pub fn print_unless_last(text: &[u8]) -> io::Result<()> {
    print(text, output_len()?.map(|len| len.saturating_sub(text.len() as u64)))
}

/// A shell opens the file for writing only, so it is opened again.
fn read_output_from(offset: u64) -> io::Result<Vec<u8>> {
    let (mut file, mut tail) = (File::open("/proc/self/fd/1")?, Vec::new());
    file.seek(SeekFrom::Start(offset))?;
    file.read_to_end(&mut tail)?;
    Ok(tail)
}

/// The part of `text` that `tail` lacks. Other programs may have added lines of their own to the same file.
fn missing<'a>(text: &'a [u8], tail: &[u8]) -> &'a [u8] {
    if tail.windows(text.len()).any(|window| window == text) {
        &[]
    } else {
        text.strip_prefix(tail).unwrap_or(text)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_what_the_file_lacks_is_printed() {
        for (tail, missing) in
            [("", "a,1\n"), ("a,", "1\n"), ("a,1\n", ""), ("b\na,1\nc\n", ""), ("b\n", "a,1\n")]
        {
            assert_eq!(super::missing(b"a,1\n", tail.as_bytes()), missing.as_bytes(), "{tail:?}");
        }
    }
}
