//! Uploads whose user has named no ticket. Each gets one in its task's folder, until it has succeeded or has stored nothing.
//!
//! A command that could repeat one of those may be its retry or a new upload. Only the user knows which, so it is refused.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use admin::files::LockedDir;
use anyhow::{Context, Result, bail};
use dap::Task;

use super::{
    input::Input,
    released,
    state::State,
    ticket::{self, OWN_EXTENSION, Ticket},
};

/// Makes the ticket of a new upload, under the folder `root`. Unless the user has said that it `is_new`, that must be certain.
pub(super) async fn begin(
    root: &Path,
    asked: State,
    (task, input): (&Task, &Input),
    is_new: bool,
) -> Result<Ticket> {
    let uploads = std::path::absolute(root.join("uploads"))?;
    // Of two commands that begin together, the second must see the first's ticket.
    let folder = LockedDir::new(&uploads.join(task.id.to_string())).await;
    let folder = folder.context("the upload cannot save its ticket: give it a folder with --state")?;
    if !is_new {
        let mut paths = entries(folder.path())?;
        paths.retain(|path| path.extension().is_some_and(|it| it == OWN_EXTENSION));
        for shelf in entries(&uploads)?.into_iter().filter(|path| released::is_shelf(path)) {
            paths.extend(entries(&shelf)?.into_iter().filter(|path| released::is_for(path, task, input)));
        }
        let mut earlier = Vec::new();
        for path in paths {
            earlier
                .extend(Earlier::read(path)?.filter(|it| it.state.may_be_repeated_by(&asked, task, input)));
        }
        if !earlier.is_empty() {
            bail!(refusal(earlier, &asked, task));
        }
    }
    Ticket::own(folder.path(), asked)
}

fn entries(folder: &Path) -> Result<Vec<PathBuf>> {
    let paths =
        fs::read_dir(folder).and_then(|it| it.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>());
    paths.with_context(|| format!("cannot read {}", folder.display()))
}

/// Another upload's ticket.
struct Earlier {
    path: PathBuf,
    state: State,
    is_running: bool,
}

impl Earlier {
    /// There is none if its upload has just ended, or was killed before it could send anything.
    fn read(path: PathBuf) -> Result<Option<Self>> {
        let file = match File::options().read(true).append(true).open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            file => file.with_context(|| format!("cannot open {}", path.display()))?,
        };
        let is_running = !ticket::try_lock(&file)?;
        let state = ticket::read(&file, &path)?.filter(|state| is_running || !state.is_unsent);
        if file.metadata()?.nlink() == 0 {
            return Ok(None);
        } else if state.is_none() && !is_running {
            _ = fs::remove_file(&path);
        }
        // One that is running may send at any moment.
        Ok(state.map(|mut state| {
            state.is_unsent = false;
            Self { path, state, is_running }
        }))
    }
}

/// Names the ways on. Uploads that are just like the command come first, and then the newest.
fn refusal(mut earlier: Vec<Earlier>, asked: &State, task: &Task) -> String {
    /// The most that are named.
    const MOST: usize = 5;
    earlier.sort_by_key(|it| std::cmp::Reverse((it.state.is_like(asked, task), it.state.origin.at)));
    let mut text = String::from("nothing was sent, since these lines could count twice");
    for Earlier { path, state, is_running } in earlier.iter().take(MOST) {
        let (time, option) = (crate::print::time(state.origin.at), ticket::option(path));
        let how = if *is_running { "is still running" } else { "has not finished" };
        text += &if state.is_like(asked, task) {
            format!("\ntheir upload for {time} {how}: if this is its retry, add {option}")
        } else {
            let (lines, at) = (state.lines(), state.origin.at.0);
            format!(
                "\nan upload of lines {lines} for {time} {how}: to finish it, use {option}, `--lines {lines}` and `--at {at}`"
            )
        };
    }
    if earlier.len() > MOST {
        text += &format!("\n{} more such uploads have not finished", earlier.len() - MOST);
    }
    text + "\nif this is a new upload, add `--new`\nto give up an earlier one, delete its ticket"
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::{
        super::state::{
            NOW,
            tests::{asked, task},
        },
        *,
    };

    async fn plain(root: &Path, digits: &str, is_new: bool) -> Result<Ticket, String> {
        let (input, state) = asked(digits, 5, NOW);
        begin(root, state, (&task(), &input), is_new).await.map_err(|error| error.to_string())
    }

    #[tokio::test]
    async fn the_same_lines_are_refused_beside_a_running_or_unfinished_upload_however_old_unless_they_are_new()
     {
        let root = tempfile::tempdir().unwrap();
        let mut first = plain(root.path(), "10", false).await.unwrap();
        assert!(plain(root.path(), "10", false).await.err().unwrap().contains("is still running"));
        first.begin().unwrap();
        let (advice, origin) = (first.run_again(), first.state.origin);
        drop(first);
        let option = advice.split('`').nth(1).unwrap();
        let file = File::open(option.strip_prefix("--ticket ").unwrap()).unwrap();
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
        let refusal = plain(root.path(), "10", false).await.err().unwrap();
        assert!(
            refusal.contains(&format!("retry, add `{option}`")) && refusal.contains("`--new`"),
            "{refusal}"
        );
        assert_ne!(plain(root.path(), "10", true).await.unwrap().state.origin, origin);
        assert!(plain(root.path(), "01", false).await.is_ok());
    }

    #[tokio::test]
    async fn an_upload_that_was_killed_before_it_could_send_leaves_nothing_in_the_way() {
        let root = tempfile::tempdir().unwrap();
        drop(plain(root.path(), "1", false).await.unwrap());
        let _second = plain(root.path(), "1", false).await.unwrap();
        assert_eq!(entries(&root.path().join(format!("uploads/{}", task().id))).unwrap().len(), 1);
    }

    #[tokio::test]
    async fn the_unfinished_uploads_of_0_7_0_are_tickets_for_their_own_task_alone() {
        let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/uploads-of-0.7.0");
        let root = tempfile::tempdir().unwrap();
        let copied =
            std::process::Command::new("cp").arg("-r").arg(fixture.join("uploads")).arg(root.path()).status();
        assert!(copied.unwrap().success());
        let task: Task = admin::files::read_json(&fixture.join("t.task.json")).unwrap();
        let other = Task { id: dap::TaskId([2; 32]), ..task.clone() };
        let words = |value: &str| vec![value.to_string(); 5];
        let mut piped = Input::of_arguments(&words("2"));
        piped.supply = super::super::input::Supply::Stream;
        let inputs = [Input::open(&fixture.join("values")).unwrap(), piped, Input::of_arguments(&words("3"))];
        for input in &inputs {
            let asked = |task| {
                State::new(task, input, "1-".parse().unwrap(), (dap::Time(0), "2h ago".into())).unwrap()
            };
            let refusal =
                begin(root.path(), asked(&task), (&task, input), false).await.err().unwrap().to_string();
            let path =
                Path::new(refusal.split("retry, add `--ticket ").nth(1).unwrap().split('`').next().unwrap());
            let saved = fs::read_to_string(path).unwrap();
            assert!(Ticket::named(path, asked(&other), (&other, input), Duration::ZERO).await.is_err());
            let ticket = Ticket::named(path, asked(&task), (&task, input), Duration::ZERO).await.unwrap();
            assert!(ticket.is_resumed && saved.contains(&format!("\"{}\"", ticket.state.origin)));
            assert_eq!(ticket.state.lines_left().to_string(), "2-5");
            assert!(begin(root.path(), asked(&other), (&other, input), false).await.is_ok());
        }
    }
}
