//! Keeps a follower's rows of CSV under a heading that names their columns.
//!
//! A follower outlives its output: it is started again with another file or other options, or its file is emptied. So the output
//! itself is asked for its last heading, at the start and before each batch. A pipe has none at first.

use std::io::{self, BufRead, BufReader, Seek, SeekFrom};

use super::{
    output::{self, Fields, Printer},
    sink::Sink,
};

/// The last heading of standard output.
#[derive(Default)]
pub(super) struct Heading {
    /// With its line's end. It is empty if there is none.
    text: String,
    /// How much of the file has been searched.
    searched: u64,
}

impl Heading {
    /// That of an output whose follower last printed under `noted`. It stands only for a file that cannot be read back.
    pub(super) fn new(output: &Sink, noted: &str) -> io::Result<Self> {
        let is_unreadable = output.len()? > Some(0) && output.reopen().is_err();
        Ok(Self { text: if is_unreadable { noted.into() } else { String::new() }, searched: 0 })
    }

    pub(super) fn text(&self) -> &str {
        &self.text
    }

    /// Prints a heading for `printer`, unless the last one serves. Returns the fields that rows must have under it.
    ///
    /// A file keeps the columns of release 0.7.0 if `may_keep_old`, since its readers may take no second heading.
    pub(super) fn ensure(
        &mut self,
        output: &Sink,
        printer: Printer<'_>,
        may_keep_old: bool,
    ) -> io::Result<Fields> {
        self.search(output)?;
        let heading = |fields| Printer { fields, ..printer }.header();
        if may_keep_old && self.text == heading(Fields::OfRelease0_7) {
            return Ok(Fields::OfRelease0_7);
        }
        if self.text != heading(Fields::All) {
            self.text = heading(Fields::All);
            output.append_unless_last(self.text.as_bytes())?;
        }
        Ok(Fields::All)
    }

    /// Reads what has been added to a file since the last search, by anybody.
    fn search(&mut self, output: &Sink) -> io::Result<()> {
        let Some(len) = output.len()? else { return Ok(()) };
        if len == 0 || len < self.searched {
            *self = Self::default();
        }
        let Ok(file) = output.reopen() else { return Ok(()) };
        let (mut file, mut line) = (BufReader::new(file), Vec::new());
        file.seek(SeekFrom::Start(self.searched))?;
        while file.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
            if output::is_heading(&line) {
                self.text = String::from_utf8_lossy(&line).into();
            }
            self.searched += line.len() as u64;
            line.clear();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::{super::output::Format, *};

    const OLD: &str = "start,end,count,index,total\n";

    #[test]
    fn rows_always_come_under_a_heading_with_their_columns() {
        let task = crate::times::tests::hourly();
        let printer = Printer { task: &task, format: Format::Csv, quantiles: &[], fields: Fields::All };
        let (new, file) = (&printer.header(), tempfile::NamedTempFile::new().unwrap());
        let output = Sink::open(file.path()).unwrap();
        for (before, may_keep_old, added, fields) in [
            (String::new(), true, &**new, Fields::All),
            ("# notes\n".into(), true, new, Fields::All),
            ("# notes\nsta".into(), true, &new[3..], Fields::All),
            (format!("{new}1,2\n"), true, "", Fields::All),
            (format!("{OLD}1,2\n"), true, "", Fields::OfRelease0_7),
            (format!("{OLD}1,2\n"), false, new, Fields::All),
            (format!("{OLD}1,2\n{new}1,2\n"), true, "", Fields::All),
            (format!("{new}1,2\nbatch,{OLD}1,2\n"), true, new, Fields::All),
        ] {
            fs::write(&file, &before).unwrap();
            let mut heading = Heading::new(&output, OLD).unwrap();
            for _ in 0..2 {
                assert_eq!(heading.ensure(&output, printer, may_keep_old).unwrap(), fields, "{before}");
                assert_eq!(fs::read_to_string(&file).unwrap(), format!("{before}{added}"));
            }
            output.truncate(0).unwrap();
            assert_eq!(heading.ensure(&output, printer, may_keep_old).unwrap(), Fields::All);
            assert_eq!(&fs::read_to_string(&file).unwrap(), new, "emptied after {before}");
        }
    }
}
