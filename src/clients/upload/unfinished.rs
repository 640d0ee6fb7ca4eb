//! The state of uploads that have not succeeded, by which the same command resumes one instead of counting its lines twice.
//!
//! Each upload has a file, named for its task and [`Supply`], from before its first request until it has succeeded. The upload
//! holds that file's lock while it runs, and appends its [`State`] as it goes. The last whole line counts. A signal's
//! handler appends a byte, so that a retry can see the signal even while the upload is blocked.
//! A file can come to have another path, so an upload from one also looks at the states of the task's other files.
//!
//! The file must be gone just if the exit status is 0, since that alone tells a retry from a new upload of the same lines.
//! [`Unfinished::succeed`] makes those two as nearly one step as a process can.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use admin::files::LockedDir;
use anyhow::{Context, Result, bail, ensure};
use dap::Task;
use serde::{Deserialize, Serialize};
use serde_with::{As, DisplayFromStr};

use super::{
    input::{Digest, Input, Supply},
    lines::Lines,
    process::Process,
    resume::Origin,
};
use crate::{
    print::{self, say},
    signals,
};

/// The line in a state's file that sets a run apart from the earlier ones, and their signals.
const RESUMED: &str = "resumed";

/// What is saved of an upload.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct State {
    #[serde(with = "As::<DisplayFromStr>")]
    pub origin: Origin,
    /// `--at` as it was typed, since `now` means another time in each run.
    pub typed_time: String,
    #[serde(with = "As::<DisplayFromStr>")]
    pub selected: Lines,
    /// Of the measurements on those lines.
    pub digest: Digest,
    /// The lines that need not be sent again.
    #[serde(with = "As::<Option<DisplayFromStr>>")]
    pub accepted: Option<Lines>,
    /// Whether every other line has been refused for good.
    pub is_settled: bool,
    /// The machine's boot ID, if every line was accepted and the command was about to exit.
    pub ended_in_boot: Option<String>,
    /// The path of its file, in quotes and with no symbolic link in it.
    #[serde(default)]
    real_path: Option<String>,
    /// The last part of that path as it was typed, which the same command has in any folder.
    #[serde(default)]
    file_name: Option<String>,
    /// That of its last run.
    #[serde(default)]
    process: Option<Process>,
}

impl State {
    /// That of an upload that has sent nothing.
    pub(super) fn new(origin: Origin, typed_time: String, selected: Lines, digest: Digest) -> Self {
        Self {
            origin,
            typed_time,
            selected,
            digest,
            accepted: None,
            is_settled: false,
            ended_in_boot: None,
            real_path: None,
            file_name: None,
            process: Process::own(),
        }
    }
}

fn boot_id() -> String {
    fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default()
}

/// How a command's measurements compare with an earlier upload's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Measurements {
    Same,
    /// The same, and more after them.
    More,
    Other,
}

/// How a command's time compares with an earlier upload's.
#[derive(Clone, Copy, Debug)]
enum Timing {
    /// It is the same second, or is typed alike and in the same bucket.
    Same,
    /// It is typed alike, as `now` is, but has moved on to another bucket.
    SameWords,
    Other,
}

/// What a command does about an earlier upload from the same supply.
#[derive(Debug, PartialEq, Eq)]
enum Verdict {
    Resume,
    /// It may be a retry or not, and only the user knows.
    Ask,
    Refuse,
    /// It is another upload, which may yet be resumed.
    Leave,
    /// It is another upload, of which nothing more can count.
    Forget,
}

fn judge(supply: &Supply, measurements: Measurements, timing: Timing, is_settled: bool) -> Verdict {
    match (supply, measurements, timing) {
        // A program that uploads each event as it happens repeats its arguments all day.
        (Supply::Arguments(_), Measurements::Same, Timing::SameWords) => Verdict::Ask,
        (_, Measurements::Same, Timing::Same | Timing::SameWords) => Verdict::Resume,
        // The input may have grown, or be other events that begin alike, as those of a count all do.
        (_, Measurements::More, Timing::Same | Timing::SameWords) => Verdict::Ask,
        (Supply::Arguments(_) | Supply::Stream, ..) => Verdict::Leave,
        (Supply::File(_), ..) if is_settled => Verdict::Forget,
        (Supply::File(_), ..) => Verdict::Refuse,
    }
}

/// The same for an upload from a file that has, or may have, no tie to this one but its lines. It may have been copied or
/// renamed since. All files of a count begin alike, so only one that `has_a_tie` passes for a copy that has grown.
fn judge_other_file(measurements: Measurements, verdict: Verdict, has_a_tie: impl Fn() -> bool) -> Verdict {
    match (measurements, verdict) {
        (Measurements::Same, Verdict::Resume) => Verdict::Ask,
        (Measurements::More, Verdict::Ask) if has_a_tie() => Verdict::Ask,
        _ => Verdict::Leave,
    }
}

/// The states in any folder of `uploads` whose names have this `ending`.
fn states_ending_in(uploads: &Path, ending: &str) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for shelf in fs::read_dir(uploads)? {
        let entries = match fs::read_dir(shelf?.path()) {
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
                continue;
            }
            entries => entries?,
        };
        for entry in entries {
            paths.extend(Some(entry?.path()).filter(|path| path.to_string_lossy().ends_with(ending)));
        }
    }
    Ok(paths)
}

/// Opens a state, and says whether its upload is running. There is none if that has just ended.
fn open_state(path: &Path) -> Result<Option<(File, bool)>> {
    let file = match File::options().read(true).append(true).open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file.with_context(|| format!("cannot open {}", path.display()))?,
    };
    let is_running = match file.try_lock() {
        Err(fs::TryLockError::WouldBlock) => true,
        locked => locked.map(|()| false)?,
    };
    Ok(path.try_exists()?.then_some((file, is_running)))
}

/// The saved state of the upload that this process runs.
pub(super) struct Unfinished {
    path: PathBuf,
    file: File,
    pub state: State,
    /// Whether an earlier run may have stored any of its lines.
    pub is_resumed: bool,
}

impl Unfinished {
    /// Takes over the upload that `new` continues, or else saves `new`. If the user has `named` the origin, no other
    /// is taken.
    pub(super) async fn begin(
        root: &Path,
        task: &Task,
        input: &Input,
        mut new: State,
        named: bool,
    ) -> Result<Self> {
        let name = blake3::hash(&serde_json::to_vec(&(task.id, &input.supply))?).to_hex();
        // Nothing is left to delete a folder after its last upload, so there are few of them.
        let (shelf, name) = name[..32].split_at(2);
        let (uploads, is_file) = (root.join("uploads"), matches!(input.supply, Supply::File(_)));
        let lock = async |path: &Path| {
            LockedDir::new(path)
                .await
                .context("the upload cannot save its state: give it a folder with --state")
        };
        // A look at a state takes its lock, which another that looks would take for a running upload's.
        let _all_folders = if is_file { Some(lock(&uploads).await?) } else { None };
        let folder = lock(&uploads.join(shelf)).await?;
        let has_own_name = |path: &Path| path.file_prefix().is_some_and(|prefix| prefix == name);
        let (mut paths, mut ending) = (BTreeSet::new(), ".jsonl".to_owned());
        for entry in fs::read_dir(folder.path())? {
            paths.extend(Some(entry?.path()).filter(|path| has_own_name(path)));
        }
        if let Supply::File(path) = &input.supply {
            new.real_path = fs::canonicalize(path).ok().map(|path| format!("{path:?}"));
            new.file_name = Path::new(path).file_name().map(|name| name.to_string_lossy().into());
            ending = format!(".{}.jsonl", &blake3::hash(&task.id.0).to_hex()[..16]);
            paths.extend(states_ending_in(&uploads, &ending)?);
        }
        let mut closest: Option<(_, Verdict, Self)> = None;
        for path in paths {
            let Some((file, is_running)) = open_state(&path)? else { continue };
            let text =
                io::read_to_string(&file).with_context(|| format!("cannot read {}", path.display()))?;
            let Some(state) = last_state(&text, &path)? else {
                fs::remove_file(path)?;
                continue;
            };
            if named && state.origin != new.origin {
                continue;
            }
            let has_same_supply = named
                || has_own_name(&path)
                || (state.real_path.is_some() && state.real_path == new.real_path);
            let earlier = Self { path, file, state, is_resumed: true };
            let (measurements, mut verdict) = earlier.compare(task, input, &new);
            if !has_same_supply {
                let State { file_name, digest, .. } = &earlier.state;
                let has_a_tie =
                    || *file_name == new.file_name || input.is_varied(task.vdaf, &new.selected, digest.count);
                verdict = judge_other_file(measurements, verdict, has_a_tie);
            }
            match verdict {
                Verdict::Resume | Verdict::Ask if is_running && has_had_signal(&text) => {
                    bail!(
                        "an upload of these lines is still stopping: run this one again when that has ended"
                    )
                }
                Verdict::Resume | Verdict::Ask
                    if is_running && !named && !(is_file && has_same_supply) && earlier.may_be_given_up() =>
                {
                    bail!(earlier.ways_on(
                        "an upload of these lines is still running though its caller has gone",
                        &new
                    ))
                }
                _ if is_running => ensure!(
                    !(is_file && has_same_supply) || measurements == Measurements::Other,
                    "another upload is sending these lines now"
                ),
                Verdict::Resume | Verdict::Ask | Verdict::Refuse => {
                    // Lines that it shares with one upload would count twice under the seed of another that has fewer.
                    let State { origin, digest, is_settled, .. } = &earlier.state;
                    let shared = if measurements == Measurements::Other { 0 } else { digest.count };
                    let fit = (shared, verdict == Verdict::Resume, has_same_supply, origin.at, !is_settled);
                    if closest.as_ref().is_none_or(|(best, ..)| fit > *best) {
                        closest = Some((fit, verdict, earlier));
                    }
                }
                Verdict::Leave => {}
                Verdict::Forget => fs::remove_file(&earlier.path)?,
            }
        }
        if let Some(((_, _, has_same_supply, ..), verdict, earlier)) = closest {
            ensure!(has_same_supply, earlier.doubt_about_other_file(&new));
            ensure!(verdict != Verdict::Refuse, earlier.refusal());
            let count = earlier.state.digest.count;
            ensure!(
                verdict != Verdict::Ask,
                earlier.doubt(
                    &format!("an upload of the first {count} of these measurements has not finished"),
                    &new
                )
            );
            ensure!(
                named || !earlier.may_have_succeeded(),
                earlier
                    .doubt("an upload of these lines was accepted just before this machine restarted", &new)
            );
            return earlier.resume();
        }

        let path = folder.path().join(format!("{name}.{:016x}{ending}", rand::random::<u64>()));
        let file = File::options().create_new(true).append(true).mode(0o600).open(&path);
        let file = file.with_context(|| format!("cannot write {}: give another --state", path.display()))?;
        file.lock()?;
        let upload = Self { path, file, state: new, is_resumed: named };
        upload.save()?;
        // The three folders above the file may be new too.
        upload.path.ancestors().skip(1).take(3).try_for_each(|folder| File::open(folder)?.sync_all())?;
        Ok(upload)
    }

    fn resume(mut self) -> Result<Self> {
        say!("resuming the unfinished upload for {}", print::time(self.state.origin.at));
        (self.state.is_settled, self.state.ended_in_boot) = (false, None);
        self.state.process = Process::own();
        write!(self.file, "\n{RESUMED}\n")
            .with_context(|| format!("cannot write {}", self.path.display()))?;
        self.save().map(|()| self)
    }

    /// Whether the caller of this running upload may have killed its shell, and taken that for a failure. Programs leave uploads
    /// of single events to run on by themselves, and repeat those all day.
    fn may_be_given_up(&self) -> bool {
        self.state.digest.count > 1 && self.state.process.as_ref().is_some_and(Process::is_orphaned)
    }

    /// Whether it may have exited with 0, and a loss of power then have brought its file back.
    fn may_have_succeeded(&self) -> bool {
        self.state.ended_in_boot.as_ref().is_some_and(|boot| *boot != boot_id())
    }

    /// Names both ways on, after saying what is known of the `earlier` upload. That may yet be retried, so both keep its state.
    fn doubt(&self, earlier: &str, new: &State) -> String {
        format!(
            "{}\nonly if the earlier one will never be run again, you can instead delete {}",
            self.ways_on(earlier, new),
            self.path.display(),
        )
    }

    fn ways_on(&self, earlier: &str, new: &State) -> String {
        let options = |origin: Origin| format!("`--at {} --lines {}@{origin}`", origin.at.0, new.selected);
        format!(
            "{earlier}, and this one may be its retry or a new one\nif it is the retry, add {}\nif it is new, add {}",
            options(self.state.origin),
            options(new.origin),
        )
    }

    /// Like [`Self::doubt`], but the other file's upload may yet be retried, so its state must stay.
    fn doubt_about_other_file(&self, new: &State) -> String {
        let which = match self.state.digest.count {
            count if count < new.digest.count => format!("the first {count} of these"),
            _ => "the same".into(),
        };
        let options = |origin: Origin| format!("`--at {} --lines {}@{origin}`", origin.at.0, new.selected);
        format!(
            "an upload of {which} measurements from {} has not finished, and this one may be its retry or a new one\n\
             if it is the retry, add {}\nif it is new, finish that one first, or add {}\n\
             only if that one will never be run again, you can instead delete {}",
            self.state.real_path.as_deref().unwrap_or("another file"),
            options(self.state.origin),
            options(new.origin),
            self.path.display(),
        )
    }

    fn refusal(&self) -> String {
        let State { origin, selected, digest, .. } = &self.state;
        format!(
            "an earlier upload from this input has not finished, and this one has other lines or another time, \
             so lines could count twice or never\nto finish it, give its {} measurements with `--at {} --lines {}`\n{}",
            digest.count,
            origin.at.0,
            selected.up_to(digest.last_line),
            self.how_to_forget(),
        )
    }

    fn compare(&self, task: &Task, input: &Input, new: &State) -> (Measurements, Verdict) {
        let State { origin, typed_time, selected, digest, is_settled, .. } = &self.state;
        let starts_alike = |lines| input.digest(task.vdaf, lines, digest.count).is_ok_and(|it| it == *digest);
        // The options for resuming name only the lines that are left.
        if *origin == new.origin {
            let verdict = if starts_alike(selected) { Verdict::Resume } else { Verdict::Refuse };
            return (Measurements::Same, verdict);
        }
        let measurements = match new.digest.count > digest.count {
            false if new.digest == *digest => Measurements::Same,
            true if starts_alike(&new.selected) => Measurements::More,
            _ => Measurements::Other,
        };
        let timing = match *typed_time == new.typed_time {
            _ if origin.at == new.origin.at => Timing::Same,
            true if task.bucket_of(origin.at) == task.bucket_of(new.origin.at) => Timing::Same,
            true => Timing::SameWords,
            false => Timing::Other,
        };
        // Its command has failed, and may be run again for as long as the file has its lines. But one that was refused under
        // a time such as `now` would fail in every later bucket too, and another `--at` is the way out of that.
        let is_replaced =
            measurements != Measurements::Other && crate::times::parse(typed_time).ok() != Some(origin.at);
        match judge(&input.supply, measurements, timing, *is_settled) {
            // It has been told to run again, and its file may have been set aside for that.
            Verdict::Forget if self.state.ended_in_boot.is_some() => (measurements, Verdict::Leave),
            Verdict::Forget if !is_replaced && starts_alike(selected) => (measurements, Verdict::Leave),
            verdict => (measurements, verdict),
        }
    }

    /// Appends the state. It starts a line of its own, whatever a crash has left of the last.
    pub(super) fn save(&self) -> Result<()> {
        let line = format!("\n{}\n", serde_json::to_string(&self.state)?);
        let saved = (&self.file).write_all(line.as_bytes()).and_then(|()| self.file.sync_data());
        saved.with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// The file in which signals are to be noted.
    pub(super) fn signal_file(&self) -> io::Result<File> {
        self.file.try_clone()
    }

    pub(super) fn how_to_forget(&self) -> String {
        format!("to give it up, and have every line sent as new, delete {}", self.path.display())
    }

    /// Deletes the state for good, so that the same command is a new upload from now on.
    pub(super) async fn forget(self) -> Result<()> {
        let folder = LockedDir::around(&self.path).await?;
        let deleted = fs::remove_file(&self.path).and_then(|()| File::open(folder.path())?.sync_all());
        deleted.with_context(|| format!("cannot delete {}", self.path.display()))
    }

    /// Deletes the state, and exits with 0 in the next system call. It returns only if it cannot, or if the process
    /// `is_told_to_stop`, and then the state stays.
    ///
    /// No sync can follow the deletion, so one comes before it, of a state that no later boot takes for a failure's.
    pub(super) async fn succeed(mut self, is_told_to_stop: &AtomicBool) -> Result<Ending> {
        (self.state.is_settled, self.state.ended_in_boot) = (true, Some(boot_id()));
        if self.save().is_err() && !is_told_to_stop.load(SeqCst) {
            // A full disk can still delete.
            return self.forget().await.map(|()| Ending::Forgotten);
        }
        let _folder = LockedDir::around(&self.path).await?;
        for kind in signals::ENDING {
            signal_hook::flag::register(kind.as_raw_value(), Arc::default())?;
        }
        signals::take_over(&signals::ENDING);
        if is_told_to_stop.load(SeqCst) {
            return Ok(Ending::Stopped);
        }
        fs::remove_file(&self.path).with_context(|| format!("cannot delete {}", self.path.display()))?;
        signal_hook::low_level::exit(0)
    }
}

/// How an upload ends whose lines have all been accepted.
pub(super) enum Ending {
    Forgotten,
    /// Whoever has stopped it takes it for a failure, whatever its exit status, and so may run it again.
    Stopped,
}

/// Whether the last run in a state's file has been told to stop. Its caller may then retry before that run has gone.
fn has_had_signal(text: &str) -> bool {
    text.lines().rev().take_while(|&line| line != RESUMED).any(|line| line.starts_with(|first| first != '{'))
}

/// It is `None` if the upload died before it had saved a whole line, and so before it had sent anything.
fn last_state(text: &str, path: &Path) -> Result<Option<State>> {
    let state = text.lines().rev().find_map(|line| serde_json::from_str(line).ok());
    ensure!(
        state.is_some() || !text.trim_start().contains('\n'),
        "{} is damaged: delete it, but lines of its upload may then count twice",
        path.display()
    );
    Ok(state)
}

#[cfg(test)]
mod tests {
    use dap::Time;

    use super::*;

    /// Begins an upload of `text` from a file, at an hour that was typed as `now`.
    async fn begin(folder: &Path, text: &str, hour: u64) -> Result<Unfinished> {
        fs::write(folder.join("lines"), text)?;
        begin_from(folder, &Input::open(&folder.join("lines"))?, hour).await
    }

    async fn begin_from(folder: &Path, input: &Input, hour: u64) -> Result<Unfinished> {
        let task: Task = serde_json::from_value(serde_json::json!({
            "id": dap::TaskId([1; 32]), "name": "t", "draft": 9, "vdaf": "count", "leader_url": "https://l/",
            "helper_url": "https://h/", "time_precision_secs": 3600, "min_batch_size": 3,
        }))?;
        let (origin, selected) = (Origin::fresh(Time(hour * 3600)), "1-".parse()?);
        let digest = input.digest(task.vdaf, &selected, u64::MAX)?;
        let state = State::new(origin, "now".into(), selected, digest);
        Unfinished::begin(folder, &task, input, state, false).await
    }

    #[tokio::test]
    async fn the_same_lines_resume_with_their_seed_and_time_and_changed_ones_are_refused() {
        for (text, hour, resumes) in [
            ("1\n0\n", 5, true),
            ("1\r\n0", 6, true),
            ("1\n0\n1\n", 5, false),
            ("1\n0\n1\n", 6, false),
            ("0\n1\n", 5, false),
            ("\n1\n0\n", 5, false),
            ("1\n", 5, false),
        ] {
            let folder = tempfile::tempdir().unwrap();
            let origin = begin(folder.path(), "1\n0\n", 5).await.unwrap().state.origin;
            let again = begin(folder.path(), text, hour).await.map(|again| again.state.origin);
            assert_eq!(again.ok(), resumes.then_some(origin), "{text:?} at hour {hour}");
        }
    }

    #[tokio::test]
    async fn a_longer_file_of_another_name_is_in_doubt_unless_any_file_might_begin_so() {
        let varied =
            String::from_iter((0..100u8).map(|n| format!("{}\n", blake3::hash(&[n]).as_bytes()[0] & 1)));
        for (text, is_new) in [(varied, false), ("1\n".repeat(100), true), ("1\n0\n".repeat(50), true)] {
            let folder = tempfile::tempdir().unwrap();
            begin(folder.path(), &text, 5).await.unwrap();
            let copy = folder.path().join("copy");
            fs::write(&copy, text + "1\n").unwrap();
            assert_eq!(begin_from(folder.path(), &Input::open(&copy).unwrap(), 5).await.is_ok(), is_new);
        }
    }

    #[tokio::test]
    async fn each_of_several_unfinished_uploads_resumes_its_own() {
        let piped = |count| {
            let mut input = Input::of_arguments(&vec!["1".into(); count]);
            input.supply = Supply::Stream;
            input
        };
        let (folder, mut origins) = (tempfile::tempdir().unwrap(), Vec::new());
        for count in (1..=12).rev() {
            origins.push((count, begin_from(folder.path(), &piped(count), 5).await.unwrap().state.origin));
        }
        for (count, origin) in origins {
            let again = begin_from(folder.path(), &piped(count), 5).await.unwrap();
            assert_eq!(again.state.origin, origin, "{count} lines");
        }
    }

    #[tokio::test]
    async fn an_unfinished_upload_is_remembered_however_old() {
        let (folder, input) = (tempfile::tempdir().unwrap(), Input::of_arguments(&["1".into()]));
        begin_from(folder.path(), &input, 5).await.unwrap().file.set_modified(std::time::UNIX_EPOCH).unwrap();
        assert!(begin_from(folder.path(), &input, 5).await.unwrap().is_resumed);
    }

    #[tokio::test]
    async fn a_file_is_refused_while_it_is_being_sent_and_is_new_once_that_has_succeeded() {
        let folder = tempfile::tempdir().unwrap();
        let first = begin(folder.path(), "1\n", 5).await.unwrap();
        assert!(begin(folder.path(), "1\n", 5).await.is_err());
        first.forget().await.unwrap();
        assert!(!begin(folder.path(), "1\n", 5).await.unwrap().is_resumed);
    }

    #[tokio::test]
    async fn an_upload_that_was_about_to_exit_is_resumed_unless_the_machine_has_restarted() {
        for (boot, resumes) in [(boot_id(), Some(true)), ("an earlier one".into(), None)] {
            let folder = tempfile::tempdir().unwrap();
            let mut first = begin(folder.path(), "1\n", 5).await.unwrap();
            (first.state.is_settled, first.state.ended_in_boot) = (true, Some(boot));
            first.save().unwrap();
            drop(first);
            assert_eq!(begin(folder.path(), "1\n", 5).await.ok().map(|again| again.is_resumed), resumes);
        }
    }

    #[tokio::test]
    async fn an_upload_that_can_do_no_more_blocks_no_other_lines_though_its_last_save_was_torn() {
        let folder = tempfile::tempdir().unwrap();
        let mut first = begin(folder.path(), "1\n", 5).await.unwrap();
        first.state.is_settled = true;
        first.save().and_then(|()| Ok(first.file.write_all(b"\n{\"orig")?)).unwrap();
        drop(first);
        assert!(!begin(folder.path(), "0\n", 5).await.unwrap().is_resumed);
    }

    #[tokio::test]
    async fn an_upload_that_was_stopped_at_its_end_outlasts_one_of_the_same_lines_for_another_time() {
        let folder = tempfile::tempdir().unwrap();
        let mut first = begin(folder.path(), "1\n", 5).await.unwrap();
        (first.state.is_settled, first.state.ended_in_boot) = (true, Some(boot_id()));
        first.state.typed_time = "2h ago".into();
        first.save().unwrap();
        let path = first.path.clone();
        drop(first);
        assert!(!begin(folder.path(), "1\n", 7).await.unwrap().is_resumed && path.exists());
    }

    #[tokio::test]
    async fn lines_that_may_have_counted_in_a_closed_bucket_are_new_only_with_another_typed_time() {
        let folder = tempfile::tempdir().unwrap();
        let mut first = begin(folder.path(), "1\n", 5).await.unwrap();
        first.state.is_settled = true;
        first.save().unwrap();
        drop(first);
        let mut again = begin(folder.path(), "1\n", 6).await.unwrap();
        assert_eq!(again.state.origin.at, Time(5 * 3600));
        (again.state.typed_time, again.state.is_settled) = ("18000".into(), true);
        again.save().unwrap();
        drop(again);
        assert!(!begin(folder.path(), "1\n", 7).await.unwrap().is_resumed);
    }

    #[tokio::test]
    async fn the_same_arguments_are_a_new_event_at_the_same_moment_and_in_doubt_in_another_bucket() {
        let (folder, input) = (tempfile::tempdir().unwrap(), Input::of_arguments(&["1".into()]));
        let first = begin_from(folder.path(), &input, 5).await.unwrap();
        assert!(!begin_from(folder.path(), &input, 5).await.unwrap().is_resumed);
        drop(first);
        let refusal = begin_from(folder.path(), &input, 6).await.err().unwrap().to_string();
        assert!(refusal.contains("if it is the retry, add `--at 18000 --lines 1-@18000-"), "{refusal}");
        assert!(begin_from(folder.path(), &input, 5).await.unwrap().is_resumed);
    }
}
