//! Output for people and for programs.

use std::{
    fs::{File, Permissions},
    io::{ErrorKind, Write},
    os::{fd::AsFd, unix::fs::PermissionsExt},
    time::{Duration, UNIX_EPOCH},
};

use admin::files::Access;
use anyhow::Result;
use dap::Time;

/// Writes a line on standard error. Unlike `eprintln!` it does not panic if nobody reads that any longer, which would
/// end a command before it had cleaned up.
macro_rules! say {
    ($($text:tt)*) => {{
        use std::io::Write as _;
        _ = writeln!(std::io::stderr(), $($text)*);
    }};
}
pub(crate) use say;

/// Writes to standard output. A reader that has seen enough, such as `head`, is no error.
pub(crate) fn text(text: String) -> Result<()> {
    unless_unread(writeln!(std::io::stdout(), "{}", text.trim_end()))
}

fn unless_unread(written: std::io::Result<()>) -> Result<()> {
    match written {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// If standard output is a file, closes it to other users. Call this before printing a secret, since a shell
/// makes the file of a redirection readable by all.
pub(crate) fn make_private() -> Result<()> {
    let out = File::from(std::io::stdout().as_fd().try_clone_to_owned()?);
    if out.metadata()?.is_file() {
        // It fails for a file that another user opened for this one, as under `sudo`.
        _ = out.set_permissions(Permissions::from_mode(Access::Private as u32));
    }
    Ok(())
}

/// Prints `value` as JSON, or else as the text that `describe` makes of it.
pub(crate) fn report<T: serde::Serialize>(
    json: bool,
    value: &T,
    describe: impl FnOnce(&T) -> String,
) -> Result<()> {
    if !json {
        return text(describe(value));
    }
    let mut out = std::io::BufWriter::with_capacity(1 << 16, std::io::stdout().lock());
    let written = serde_json::to_writer_pretty(&mut out, value).map_err(Into::into);
    unless_unread(written.and_then(|()| writeln!(out)).and_then(|()| out.flush()))
}

/// Lines up `rows` under `headings`.
pub(crate) fn table<const N: usize>(
    headings: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows: Vec<_> = [headings.map(str::to_uppercase)].into_iter().chain(rows).collect();
    let widths: [_; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0));
    let line = |row: &[String; N]| {
        let cells: Vec<_> = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}")).collect();
        format!("{}\n", cells.join("  ").trim_end())
    };
    rows.iter().map(line).collect()
}

/// A time in RFC 3339, in UTC.
pub(crate) fn time(Time(secs): Time) -> String {
    const END_OF_9999: u64 = 253_402_300_799;
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(secs.min(END_OF_9999))).to_string()
}

/// A span in the largest unit that divides it.
pub(crate) fn span(secs: u64) -> String {
    let units = [(86_400, "d"), (3600, "h"), (60, "m")];
    let (size, unit) =
        units.into_iter().find(|(size, _)| secs > 0 && secs.is_multiple_of(*size)).unwrap_or((1, "s"));
    format!("{}{unit}", secs / size)
}

/// `rows` as CSV, under a line of `headings`.
pub(crate) fn csv<const N: usize>(
    headings: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let lines = rows.into_iter().map(|row| row.map(|cell| csv_text(&cell)).join(","));
    Vec::from_iter(std::iter::once(headings.join(",")).chain(lines)).join("\n")
}

/// A user's text as a cell of CSV. An apostrophe keeps a spreadsheet from taking it for a formula.
pub(crate) fn csv_text(text: &str) -> String {
    let guard = if text.starts_with(['=', '+', '-', '@', '\'']) { "'" } else { "" };
    match text.contains([',', ';', '"']) {
        true => format!("\"{guard}{}\"", text.replace('"', "\"\"")),
        false => format!("{guard}{text}"),
    }
}
