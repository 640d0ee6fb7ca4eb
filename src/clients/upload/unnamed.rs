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
use anyhow::{Context, Result, bail, ensure};
use dap::{SliceName, Task};

use super::{
    added,
    input::Input,
    released,
    state::State,
    ticket::{self, OWN_EXTENSION, Ticket},
};

/// How each refusal begins.
const REFUSED: &str = "nothing was sent, since these lines could count twice";
/// The way on that each refusal offers.
const IF_NEW: &str = "if this is a new upload, add `--new`";

/// Makes the ticket of a new upload, under the folder `root`. Unless the user has said that it `is_new`, that must be certain.
pub(super) async fn begin(
    root: &Path,
    asked: State,
    (task, input): (&Task, &Input),
    is_new: bool,
) -> Result<Ticket> {
    let uploads = std::path::absolute(root.join("uploads"))?;
    // Of two commands that begin together, the second must see the first's ticket.
    let folder = LockedDir::new(&uploads.join(folder_of(task))).await;
    let folder = folder.context("the upload cannot save its ticket: give it a folder with --state")?;
    if !is_new {
        let mut earlier = others(&uploads, &folder, &asked, (task, input))?;
        // Nobody corrects the lines of an upload that has yet to fail, so others may run beside it.
        earlier.retain(|it| {
            it.state.may_be_repeated_by(&asked, task, input)
                || !it.is_running && it.state.may_be_corrected_by(&asked)
        });
        ensure!(earlier.is_empty(), refusal(earlier, &asked, (task, input), None));
    }
    Ticket::own(folder.path(), asked)
}

/// Refuses to begin under a ticket that the user has named, if that could repeat an upload under `root`. A script may have got
/// its tickets between a failure and the retry.
pub(super) async fn check_named(
    root: &Path,
    ticket: &mut Ticket,
    (task, input): (&Task, &Input),
) -> Result<()> {
    if ticket.is_resumed || ticket::is_own(&ticket.path) {
        return Ok(());
    }
    let uploads = std::path::absolute(root.join("uploads"))?;
    let found = async {
        match uploads.metadata() {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                Ok(Vec::new())
            }
            _ => {
                let folder = LockedDir::new(&uploads.join(folder_of(task))).await?;
                others(&uploads, &folder, &ticket.state, (task, input))
            }
        }
    };
    let mut earlier =
        found.await.context("cannot look for an unfinished upload of these lines: give --state or --new")?;
    earlier.retain(|it| it.state.may_be_repeated_by(&ticket.state, task, input));
    if !earlier.is_empty() {
        // That upload may succeed, and leave no trace, before this command is run again.
        ticket.state.may_be_retry = true;
        ticket.save()?;
        bail!(refusal(earlier, &ticket.state, (task, input), Some(&ticket.path)));
    }
    ensure!(
        !ticket.state.may_be_retry,
        "{REFUSED}\nan earlier run under this ticket met another upload of them, which has since ended or been given up\n{IF_NEW}"
    );
    Ok(())
}

/// The name of the folder with a task's tickets. Slices share one, since a retry's labels may choose another slice.
fn folder_of(task: &Task) -> String {
    match SliceName::of(&task.name) {
        name if name.is_slice() => blake3::hash(name.whole().as_bytes()).to_hex()[..32].into(),
        _ => task.id.to_string(),
    }
}

/// The other uploads to the task, or with the labels of `asked`: those in its `folder`, and those of earlier releases.
fn others(
    uploads: &Path,
    folder: &LockedDir,
    asked: &State,
    (task, input): (&Task, &Input),
) -> Result<Vec<Earlier>> {
    let mut paths = entries(folder.path())?;
    paths.retain(|path| path.extension().is_some_and(|it| it == OWN_EXTENSION));
    for shelf in entries(uploads)?.into_iter().filter(|path| released::is_shelf(path)) {
        paths.extend(
            entries(&shelf)?
                .into_iter()
                .filter(|path| released::is_name(path) && released::is_for(path, task, input)),
        );
    }
    let mut all: Vec<_> =
        paths.into_iter().filter_map(|path| Earlier::read(path).transpose()).collect::<Result<_>>()?;
    all.retain(|it| !it.state.is_elsewhere(task) || it.state.has_labels(&asked.public_by));
    Ok(all)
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

/// Names the ways on for a command, which may have `named` a ticket. Uploads that are just like it come first, and then the newest.
fn refusal(
    mut earlier: Vec<Earlier>,
    asked: &State,
    (task, input): (&Task, &Input),
    named: Option<&Path>,
) -> String {
    /// The most that are named.
    const MOST: usize = 5;
    earlier.sort_by_key(|it| std::cmp::Reverse((it.state.is_like(asked, task), it.state.origin.at)));
    let mut text = String::from(REFUSED);
    for Earlier { path, state, is_running } in earlier.iter().take(MOST) {
        let (time, option) = (crate::print::time(state.origin.at), ticket::option(path));
        let how = if *is_running { "is still running" } else { "has not finished" };
        text += &if state.is_like(asked, task) {
            // With a link, the script goes on as it is written.
            let link =
                |named| format!("run `ln -sf {} {}` first", ticket::quoted(path), ticket::quoted(named));
            let way = named.map_or(format!("add {option}"), link);
            format!("\ntheir upload for {time} {how}: if this is its retry, {way}")
        } else if state.is_settled && state.accepted.is_none() {
            let (lines, ticket) = (state.lines(), ticket::quoted(path));
            format!(
                "\nan upload of lines {lines} for {time} is no longer taken, but may have counted: never send those lines \
                 again, and delete its ticket {ticket}"
            )
        } else {
            let (lines, at) = (state.lines(), state.origin.at.0);
            let way =
                if state.is_in(task, input) { "use" } else { "put those lines back as they were, and use" };
            format!(
                "\nan upload of lines {lines} for {time} {how}: to finish it, {way} {option}, `--lines {lines}` and `--at {at}`"
            )
        };
    }
    if earlier.len() > MOST {
        text += &format!("\n{} more such uploads have not finished", earlier.len() - MOST);
    }
    if let [only] = &earlier[..] {
        text += &added::advice((&only.path, &only.state), asked, (task, input)).unwrap_or_default();
    }
    format!("{text}\n{IF_NEW}\nto give up an earlier one, delete its ticket")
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
        assert!(plain(root.path(), "01", false).await.is_ok());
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
        assert!(plain(root.path(), "01", false).await.err().unwrap().contains("put those lines back"));
    }

    #[tokio::test]
    async fn a_new_ticket_that_met_an_upload_of_its_lines_is_still_refused_once_that_has_succeeded() {
        let root = tempfile::tempdir().unwrap();
        let named = async |name: &str| {
            let ((input, state), task) = (asked("10", 5, NOW), task());
            let path = root.path().join(name);
            let mut ticket = Ticket::named(&path, state, (&task, &input), Duration::ZERO).await.unwrap();
            check_named(root.path(), &mut ticket, (&task, &input)).await.map_err(|error| error.to_string())
        };
        named("before").await.unwrap();
        assert!(!root.path().join("uploads").exists());
        let first = plain(root.path(), "10", false).await.unwrap();
        assert!(named("beside").await.unwrap_err().contains("ln -sf"));
        first.delete().unwrap();
        assert!(named("beside").await.unwrap_err().contains("has since ended"));
        named("after").await.unwrap();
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
