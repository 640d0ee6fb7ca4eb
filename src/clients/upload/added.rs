//! The advice for an input that has grown beyond an earlier upload's lines.
//!
//! Each addition is sent under a ticket that is named after the earlier one: `NAME.added-1`, `NAME.added-2` and so on. So the
//! next advice can read what has been sent since, and old advice that is followed again counts nothing twice.

use std::{fs::File, io::ErrorKind, path::Path};

use anyhow::{Context, Result};
use dap::Task;

use super::{input::Input, lines::Lines, state::State, ticket};

/// Tells how to send the lines of `asked` that neither the upload whose ticket is at `path` nor its additions have sent. Line
/// numbers show that only while all their measurements are still on their lines, so otherwise it says nothing.
pub(super) fn advice(
    (path, earlier): (&Path, &State),
    asked: &State,
    (task, input): (&Task, &Input),
) -> Result<String> {
    if !earlier.is_in(task, input) {
        return Ok(String::new());
    }
    let (mut text, mut rest) = (String::new(), asked.lines().without(&earlier.lines()));
    for number in 1.. {
        let path = ticket::target(path).with_added_extension(format!("added-{number}"));
        let options = |lines: &Lines| format!("`--lines {lines} --ticket {}`", ticket::quoted(&path));
        let added = match File::open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            file => ticket::read(&file.with_context(|| format!("cannot open {}", path.display()))?, &path)?,
        };
        let Some(added) = added else {
            if !rest.is_empty() {
                text += &format!(
                    "\nif the other lines were added since, send those alone, with {}",
                    options(&rest)
                );
            }
            break;
        };
        if !added.is_in(task, input) {
            return Ok(String::new());
        } else if !added.is_finished {
            text += &format!("\nto finish the lines that were added before, use {}", options(&added.lines()));
        }
        rest = rest.without(&added.lines());
    }
    Ok(text)
}
