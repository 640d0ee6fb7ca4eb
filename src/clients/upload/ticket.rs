//! A ticket: the file that stands for one upload, so that any number of runs count each line once.
//!
//! A run holds the file's lock, and appends a [`State`] as it goes. The last whole line counts. A request leaves only once a
//! line that allows for it is durable, and all that later lines add is which measurements need not be sent again.

use std::{
    fs::{self, File, Permissions, TryLockError},
    io::{self, ErrorKind, Write},
    ops::Deref,
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use admin::files;
use anyhow::{Context, Result, anyhow, bail, ensure};
use dap::{Task, TaskId};

use super::{
    input::Input,
    released,
    state::{Labels, State},
};
use crate::print::say;

/// The extension of a ticket that `upload` has made for itself.
const OWN_EXTENSION: &str = "unfinished-upload";
/// What release 0.8.0 added to that name once a run that named it had succeeded.
const FINISHED_EXTENSION: &str = "finished";
/// How each state begins.
const START: &str = r#"{"origin":"#;
/// How often a run that waits for another tries the lock.
const LOCK_POLL: Duration = Duration::from_millis(50);

/// The ticket of the upload that this process runs.
pub(super) struct Ticket {
    pub path: PathBuf,
    file: Locked,
    pub state: State,
    /// Whether the user has named it. Then it is never deleted.
    pub is_named: bool,
    /// Whether an earlier run may have stored any of its lines.
    pub is_resumed: bool,
}

impl Ticket {
    /// Opens the ticket that the user has named, or makes it. It waits for another run under it for as long as `patience`.
    pub(super) async fn named(
        path: &Path,
        asked: State,
        (task, input): (&Task, &Input),
        patience: Duration,
    ) -> Result<Self> {
        files::check_expanded(path)?;
        ensure!(path != "-", "a ticket must be a file, and cannot be standard input");
        // To make one of `upload`'s own again would make a new upload of what was meant as a retry.
        let may_create = !is_own(path);
        let ended = || {
            anyhow!(
                "{} is gone, so its upload has ended: it succeeded, unless it said that nothing was stored",
                path.display()
            )
        };
        let opened = options().create(may_create).open(path).or_else(|error| match error.kind() {
            ErrorKind::NotFound if !may_create => options().open(finished(path)),
            _ => Err(error),
        });
        let file = match opened {
            Err(error) if error.kind() == ErrorKind::NotFound && !may_create => return Err(ended()),
            file => file.with_context(|| format!("cannot open the ticket {}", path.display()))?,
        };
        ensure!(
            file.metadata()?.is_file(),
            "{} cannot be a ticket, since it is no regular file",
            path.display()
        );
        wait_for_lock(&file, path, patience).await?;
        let file = Locked(file);
        ensure!(file.metadata()?.nlink() > 0, ended());
        let Some(saved) = read(&file, path)? else {
            // `touch` makes a file that anyone can read. Not every file system has permissions.
            _ = file.set_permissions(Permissions::from_mode(0o600));
            return Self::fill(path, file, asked, true);
        };
        let state = if saved.task.is_some() || released::is_for(&target(path), task, input) {
            saved.continued_by(&asked, task)
        } else {
            Err(anyhow!("it is for another task or input, or has lost the name that 0.7.0 gave it"))
        };
        let state = state.map_err(|cause| {
            let mut text = format!(
                "nothing was sent, since {} is the ticket of another upload: {cause}",
                path.display()
            );
            if !saved.is_unsent && saved.digest != asked.digest {
                let lines = saved.lines();
                text +=
                    &format!("\nlines {lines} may have counted, and would count again under another ticket");
                if saved.is_in(task, input) {
                    text += &format!("\nto finish them, add `--lines {lines}`");
                }
            }
            anyhow!("{text}\na new upload needs a new ticket, and `--lines` that leave out all that any earlier ticket has had")
        })?;
        Ok(Self { path: path.into(), file, is_resumed: !state.is_unsent, state, is_named: true })
    }

    /// Makes a ticket under the folder `root`, for a run that has named none.
    pub(super) fn own(root: &Path, asked: State) -> Result<Self> {
        let folder = std::path::absolute(root.join("uploads"))?;
        let path = folder.join(format!("{:016x}.{OWN_EXTENSION}", rand::random::<u64>()));
        let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(folder);
        let file = made.and_then(|()| options().create_new(true).open(&path));
        let file = file.with_context(|| format!("cannot write {}: give another --state", path.display()))?;
        file.lock()?;
        Self::fill(&path, Locked(file), asked, false).inspect_err(|_| _ = fs::remove_file(&path))
    }

    fn fill(path: &Path, file: Locked, state: State, is_named: bool) -> Result<Self> {
        // A full disk may have left half a line, and two of those would look like damage.
        file.set_len(0)?;
        let ticket = Self { path: path.into(), file, state, is_named, is_resumed: false };
        ticket.append().map(|()| ticket)
    }

    /// Makes it durable that lines may be stored. No request may leave before this.
    pub(super) fn begin(&mut self) -> Result<()> {
        if std::mem::take(&mut self.state.is_unsent) {
            self.append()?;
        }
        // An earlier run may have been killed between its write and its sync. Up to three folders of `upload`'s own are new.
        let sync = || {
            self.file.sync_data()?;
            let (path, folders) = (self.path.canonicalize()?, if self.is_named { 1 } else { 4 });
            let mut folders = path.ancestors().skip(1).take(folders);
            folders.try_for_each(|folder| match File::open(folder) {
                Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                    Ok(rustix::fs::syncfs(&*self.file)?)
                }
                folder => folder?.sync_all(),
            })
        };
        sync().with_context(|| self.cannot_write())
    }

    pub(super) fn save(&self) -> Result<()> {
        self.append()?;
        self.file.sync_data().with_context(|| self.cannot_write())
    }

    /// The state starts a line of its own, whatever a crash has left of the last.
    fn append(&self) -> Result<()> {
        let line = format!("\n{}\n", serde_json::to_string(&self.state)?);
        (&*self.file).write_all(line.as_bytes()).with_context(|| self.cannot_write())
    }

    fn cannot_write(&self) -> String {
        format!("cannot write the ticket {}", self.path.display())
    }

    /// Notes that this run has surely stored nothing, so that the next is a first one.
    pub(super) fn note_unsent(&mut self) {
        if self.is_resumed {
            return;
        }
        self.state.is_unsent = true;
        // Failing that, the next run only takes more care than it needs.
        _ = if self.is_named { self.save() } else { self.delete() };
    }

    /// Deletes a ticket of `upload`'s own. A loss of power may bring it back, which does no harm.
    pub(super) fn delete(&self) -> Result<()> {
        assert!(!self.is_named, "a ticket that the user has named is never deleted");
        fs::remove_file(&self.path).with_context(|| format!("cannot delete {}", self.path.display()))
    }

    /// The words for a run that carries on this upload.
    pub(super) fn run_again(&self) -> String {
        if self.is_named {
            "run it again".into()
        } else {
            let path = self.path.to_string_lossy();
            format!(
                "run it again with `--ticket {}`",
                shlex::try_quote(&path).expect("a path has no zero byte")
            )
        }
    }
}

/// A file whose lock this process has.
struct Locked(File);

impl Deref for Locked {
    type Target = File;

    fn deref(&self) -> &File {
        &self.0
    }
}

impl Drop for Locked {
    /// Closing is not enough while a child process that is starting has a copy of the descriptor.
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

/// The slice in which the ticket at `path` may have stored lines with these `labels`. This takes no lock and tells of no fault,
/// since [`Ticket::named`] checks it all again.
pub(super) fn slice_begun(path: &Path, labels: &Labels) -> Option<TaskId> {
    let path = [path.into(), finished(path)].into_iter().find(|it: &PathBuf| it.is_file())?;
    let state = read(&File::open(&path).ok()?, &path).ok()??;
    (state.has_labels(labels) && !state.is_unsent).then_some(state.task?.id)
}

/// Where release 0.8.0 put a finished ticket of its own.
fn finished(path: &Path) -> PathBuf {
    target(path).with_added_extension(FINISHED_EXTENSION)
}

/// Whether `path` is, or links to, a ticket that `upload` of any release has made for itself.
fn is_own(path: &Path) -> bool {
    let path = target(path);
    path.extension().is_some_and(|it| it == OWN_EXTENSION) || released::is_name(&path)
}

/// What a symbolic link points at, even if that is gone, or else `path` itself.
fn target(path: &Path) -> PathBuf {
    fs::read_link(path).map_or_else(|_| path.into(), |target| path.with_file_name("").join(target))
}

fn options() -> fs::OpenOptions {
    let mut options = File::options();
    options.read(true).append(true).mode(0o600);
    options
}

/// Takes a ticket's lock, unless a run has it.
fn try_lock(file: &File) -> io::Result<bool> {
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => Ok(false),
        locked => Ok(locked.map(|()| true)?),
    }
}

async fn wait_for_lock(file: &File, path: &Path, patience: Duration) -> Result<()> {
    let (began, mut has_said) = (Instant::now(), false);
    while !try_lock(file).with_context(|| format!("cannot lock {}", path.display()))? {
        if began.elapsed() >= patience {
            bail!(
                "another run still has the ticket {}: run this one again when that has ended",
                path.display()
            );
        } else if !std::mem::replace(&mut has_said, true) {
            say!("waiting for another run under this ticket");
        }
        tokio::time::sleep(LOCK_POLL).await;
    }
    Ok(())
}

/// The last whole state. There is none if no run has written one, and then nothing has been sent.
fn read(mut file: &File, path: &Path) -> Result<Option<State>> {
    let mut bytes = Vec::new();
    io::copy(&mut file, &mut bytes).with_context(|| format!("cannot read {}", path.display()))?;
    let text = String::from_utf8_lossy(&bytes);
    // A whole line that is no state is not passed over, since an earlier one could say that nothing has been sent.
    let last = text.lines().rev().find_map(|line| serde_json::from_str(line).ok());
    let state = last.and_then(|line| serde_json::from_value(line).ok());
    let first = text.strip_prefix('\n').unwrap_or(&text);
    let is_torn = !first.contains('\n') && (START.starts_with(first) || first.starts_with(START));
    ensure!(
        state.is_some() || is_torn,
        "{} is no ticket, or is damaged: if its lines are sent as a new upload, they may count twice",
        path.display()
    );
    Ok(state)
}

#[cfg(test)]
mod tests {
    use super::{
        super::state::{
            NOW,
            tests::{asked, task},
        },
        *,
    };

    async fn open(path: &Path) -> Result<Ticket> {
        let (input, state) = asked("10", 5, NOW);
        Ticket::named(path, state, (&task(), &input), Duration::ZERO).await
    }

    #[tokio::test]
    async fn a_ticket_that_is_cut_at_any_byte_keeps_its_seed_once_a_request_could_have_left() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        let mut first = open(&path).await.unwrap();
        first.begin().unwrap();
        let (origin, begun) = (first.state.origin, first.file.metadata().unwrap().len() as usize);
        first.state.accepted = "1".parse().ok();
        first.save().unwrap();
        drop(first);
        let whole = fs::read(&path).unwrap();
        for cut in 0..=whole.len() {
            fs::write(&path, &whole[..cut]).unwrap();
            let again = open(&path).await.unwrap();
            assert!(cut < begun || again.is_resumed && again.state.origin == origin, "{cut}");
        }
    }

    #[tokio::test]
    async fn a_file_that_is_no_ticket_is_refused_and_left_as_it_is() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        for text in ["1", "1\n0\n", "{\"id\":1}", "\0\0\0", "\n{\"origin\":\"damaged\"}\n"] {
            fs::write(&path, text).unwrap();
            assert!(open(&path).await.is_err() && fs::read_to_string(&path).unwrap() == text, "{text:?}");
        }
        assert!(open("/dev/null".as_ref()).await.is_err());
    }

    #[tokio::test]
    async fn a_whole_line_that_is_not_understood_brings_no_earlier_state_back() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        let first = open(&path).await.unwrap();
        (&*first.file).write_all(b"\n{\"origin\":\"of a later release\"}\n").unwrap();
        drop(first);
        assert!(open(&path).await.err().unwrap().to_string().contains("is damaged"));
    }

    #[tokio::test]
    async fn a_ticket_is_private_and_serves_one_run_at_a_time() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
        let _first = open(&path).await.unwrap();
        assert_eq!(path.metadata().unwrap().mode() & 0o777, 0o600);
        assert!(open(&path).await.err().unwrap().to_string().contains("another run"));
    }

    #[tokio::test]
    async fn a_ticket_that_0_8_0_has_set_aside_is_found_under_its_old_path() {
        let folder = tempfile::tempdir().unwrap();
        let mut first = Ticket::own(folder.path(), asked("10", 5, NOW).1).unwrap();
        first.begin().unwrap();
        fs::rename(&first.path, finished(&first.path)).unwrap();
        let (path, origin) = (first.path.clone(), first.state.origin);
        drop(first);
        assert!(!path.exists() && open(&path).await.unwrap().state.origin == origin);
    }

    #[tokio::test]
    async fn a_ticket_that_its_upload_has_deleted_is_not_made_again() {
        let folder = tempfile::tempdir().unwrap();
        let first = Ticket::own(folder.path(), asked("10", 5, NOW).1).unwrap();
        first.delete().unwrap();
        let of_0_7_0 = |more: &str| folder.path().join(format!("{:030x}.{:016x}{more}.jsonl", 1, 2));
        let link = folder.path().join("link");
        std::os::unix::fs::symlink(&first.path, &link).unwrap();
        for path in [first.path.clone(), of_0_7_0(""), of_0_7_0(".0123456789abcdef"), link] {
            assert!(open(&path).await.err().unwrap().to_string().contains("its upload has ended"));
        }
        assert!(open(&folder.path().join("2027.01.jsonl")).await.is_ok());
    }

    #[tokio::test]
    async fn the_unfinished_uploads_of_0_7_0_are_tickets_for_their_own_task_alone() {
        let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/uploads-of-0.7.0");
        let root = tempfile::tempdir().unwrap();
        let task: Task = files::read_json(&fixture.join("t.task.json")).unwrap();
        let other = Task { id: TaskId([2; 32]), ..task.clone() };
        let words = |value: &str| vec![value.to_string(); 5];
        let mut piped = Input::of_arguments(&words("2"));
        piped.supply = super::super::input::Supply::Stream;
        let inputs = [Input::open(&fixture.join("values")).unwrap(), piped, Input::of_arguments(&words("3"))];
        let shelves = fs::read_dir(fixture.join("uploads")).unwrap();
        let files = shelves.flat_map(|shelf| fs::read_dir(shelf.unwrap().path()).unwrap());
        let mut resumed = Vec::new();
        for file in files.map(Result::unwrap).filter(|it| released::is_name(&it.path())) {
            let (path, saved) =
                (root.path().join(file.file_name()), fs::read_to_string(file.path()).unwrap());
            fs::write(&path, &saved).unwrap();
            for (number, input) in inputs.iter().enumerate() {
                let open = async |task| {
                    let asked =
                        State::new(task, input, "1-".parse().unwrap(), (dap::Time(0), "2h ago".into()));
                    Ticket::named(&path, asked.unwrap(), (task, input), Duration::ZERO).await
                };
                assert!(open(&other).await.is_err());
                if let Ok(ticket) = open(&task).await {
                    assert!(ticket.is_resumed && saved.contains(&format!("\"{}\"", ticket.state.origin)));
                    assert_eq!(ticket.state.lines_left().to_string(), "2-5");
                    resumed.push(number);
                }
            }
        }
        resumed.sort();
        assert_eq!(resumed, [0, 1, 2]);
    }
}
