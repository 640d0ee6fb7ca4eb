//! Random work on a node's logs and checkpoints, and then a start on files that are lost, empty or from other times.
//!
//! Whatever opens must be a log that the replica once had, with checkpoints of that log. If its mark vouches for it, it
//! must be the last such log. Anything else must be called damage, so that the replica is rebuilt.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::config_in;
use super::node::{Held, Node, USUAL_SECTORS, files_under, open_shared};
use crate::api::GroupId;
use crate::checkpoint::{Checkpoint, Manifest, StagedCheckpoint};
use crate::disk::files;
use crate::disk::recorder::Recorder;
use crate::log::{Continuity, Meta, Store};
use crate::raft::{LogEntry, LogId, Vote};

const GROUP: GroupId = GroupId(0);
const STEPS: usize = 40;
/// The size of body that stands for the blank entry with which a leader opens its term.
const BLANK: usize = 1;

/// The contents of a data directory, by path within it.
type Files = BTreeMap<PathBuf, Vec<u8>>;

/// A node at work, and all that one of its replicas has ever held.
struct Past {
    node: Node,
    term: u64,
    /// The log from its very first entry, whatever has been purged.
    log: Vec<LogId>,
    /// Every entry that was ever appended, encoded, with the one that came before it.
    appended: BTreeMap<LogId, (Option<LogId>, Vec<u8>)>,
    checkpoints: Vec<Checkpoint>,
    /// The files after each step.
    copies: Vec<Files>,
}

fn state_at(last: LogId) -> String {
    format!("the state as of {last}")
}

impl Past {
    fn new(format: u8) -> Self {
        let node = Node::new(USUAL_SECTORS, format);
        let (log, appended, checkpoints, copies) = Default::default();
        Self { node, term: 1, log, appended, checkpoints, copies }
    }

    fn random(rng: &mut StdRng, format: u8) -> Self {
        let mut past = Self::new(format);
        past.append(5, false);
        for _ in 0..STEPS {
            match rng.random_range(0..16) {
                0..6 => past.append(rng.random_range(1..7), rng.random()),
                6..9 => past.fail_over(rng.random_range(0..9)),
                9..11 => past.checkpoint(rng.random_range(0..12)),
                11 => past.purge(),
                12..14 => past.roll(),
                14 => past.node.shared.tend().unwrap(),
                _ => past.node.restart().and_then(|()| past.node.shared.tend()).unwrap(),
            }
            past.copies.push(past.files());
        }
        past
    }

    fn store(&mut self) -> &mut Store {
        &mut self.node.stores[0]
    }

    fn append(&mut self, count: usize, is_shared: bool) {
        let mut sizes = vec![10; count];
        if self.log.last().is_none_or(|last| last.leader_id.term != self.term) {
            sizes[0] = BLANK;
        }
        let entries = self.node.next_entries(0, self.term, &sizes);
        for entry @ LogEntry { log_id, .. } in &entries {
            self.appended.insert(*log_id, (self.log.last().copied(), files::encode(entry)));
            self.log.push(*log_id);
        }
        if is_shared { self.node.append_shared(&[(0, entries)]) } else { self.store().append(&entries) }
            .unwrap();
    }

    /// How many entries a checkpoint has shown to be committed.
    fn committed(&self) -> usize {
        self.checkpoints.last().map(Checkpoint::index).map_or(0, |index| index as usize + 1)
    }

    /// A new leader cuts off up to `count` entries.
    fn fail_over(&mut self, count: usize) {
        self.term += 1;
        let (term, meta) = (self.term, self.store().meta);
        self.store().save(Meta { vote: Some(Vote::new(term, meta.id)), ..meta }).unwrap();
        let kept = self.log.len().saturating_sub(count).max(self.committed());
        if kept < self.log.len() {
            self.log.truncate(kept);
            self.node.stores[0].truncate_after(self.log.last().copied()).unwrap();
        }
    }

    fn roll(&mut self) {
        self.store().roll_if_quiet(Duration::ZERO).unwrap();
    }

    /// Takes a checkpoint of all but the last `behind` entries, if that is news.
    fn checkpoint(&mut self, behind: usize) {
        let count = self.log.len().saturating_sub(behind);
        if count > self.committed() {
            let (disk, last) = (&self.node.shared.disk, self.log[count - 1]);
            let staged = StagedCheckpoint::new(disk).unwrap();
            let complete = staged.complete(disk, GROUP, last, Default::default(), state_at(last).into());
            self.checkpoints.push(complete.unwrap().publish(disk).unwrap());
        }
    }

    /// Moves the log's start on by one checkpoint.
    fn purge(&mut self) {
        let old = usize::from(self.store().meta.purged.is_some());
        if let Some(upto) = self.checkpoints.get(old).map(|checkpoint| checkpoint.manifest.last) {
            self.store().purge(upto).unwrap();
            self.checkpoints.drain(..old).for_each(|old| self.node.shared.disk.discard(&old.dir).unwrap());
        }
    }

    /// The node's files, less its other replicas.
    fn files(&self) -> Files {
        let root = self.node.data_dir();
        let paths =
            [files_under(&root.join("groups/0")), files_under(&root.join("shared")), vec![root.join("node")]];
        let read = |path: PathBuf| (path.strip_prefix(&root).unwrap().into(), fs::read(&path).unwrap());
        paths.concat().into_iter().map(read).collect()
    }

    /// The same, as the last release wrote them: without the table of terms, and with manifests that are not bound.
    fn files_of_last_release(&self) -> Files {
        let (disk, root) = (&self.node.shared.disk, self.node.data_dir());
        let (cipher, rewritten) = (&disk.cipher, root.join("rewritten"));
        let mut all = self.files();
        for (path, bytes) in &mut all {
            match path.file_name().unwrap().to_str().unwrap() {
                "meta" => {
                    files::write(disk, &rewritten, &files::read::<Meta>(cipher, &root.join(path)).unwrap())
                }
                "manifest" => files::write(
                    disk,
                    &rewritten,
                    &files::read::<Manifest>(cipher, &root.join(path)).unwrap(),
                ),
                _ => continue,
            }
            .unwrap();
            *bytes = fs::read(&rewritten).unwrap();
        }
        all
    }

    /// A data directory with these files, beside the replica's latest mark.
    fn lay_out(&self, contents: &Files) -> tempfile::TempDir {
        let root = tempfile::tempdir().unwrap();
        let config = config_in(root.path());
        for folder in ["groups/0/log", "groups/0/checkpoints", "shared/log"] {
            fs::create_dir_all(config.data_dir.join(folder)).unwrap();
        }
        for (path, bytes) in contents {
            let path = config.data_dir.join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            if path.ends_with("manifest") {
                fs::create_dir(path.with_file_name("files")).unwrap();
            }
            fs::write(path, bytes).unwrap();
        }
        fs::create_dir(&config.mark_dir).unwrap();
        let mark = self.node.shared.disk.mark_path(GROUP);
        fs::copy(&mark, config.mark_dir.join(mark.file_name().unwrap())).unwrap();
        root
    }

    /// Starts on these files, and reads all that the replica has. Returns whether it could.
    #[track_caller]
    fn check(&self, contents: &Files, what: &str) -> bool {
        self.check_in(self.lay_out(contents).path(), what)
    }

    #[track_caller]
    fn check_in(&self, root: &Path, what: &str) -> bool {
        let (held, states, continuity) = match read_replica(root) {
            Ok(found) => found,
            Err(error) => {
                assert!(files::is_damage(&error), "{what}: {error} is not called damage");
                return false;
            }
        };
        let mut before = held.purged;
        for (id, bytes) in &held.entries {
            assert!(self.appended[id] == (before, bytes.clone()), "{what}: this log never was: {held:?}");
            before = Some(*id);
        }
        for (last, state) in states {
            assert_eq!(state, state_at(last), "{what}");
            assert!(held.purged == Some(last) || held.entries.iter().any(|(id, _)| *id == last), "{what}");
        }
        if continuity == Continuity::Proven {
            assert_eq!(held.last(), self.log.last().copied(), "{what}: the mark vouches for {held:?}");
        }
        true
    }
}

/// Everything that a replica can read: its log, and the state of each checkpoint.
fn read_replica(root: &Path) -> io::Result<(Held, BTreeMap<LogId, String>, Continuity)> {
    let recorder = Arc::new(Recorder::new(root, &config_in(root).mark_dir, USUAL_SECTORS));
    let shared = open_shared(root, &recorder, Duration::ZERO)?;
    let read = || {
        let (store, continuity) = Store::open(shared.clone(), GROUP)?;
        let mut states = BTreeMap::new();
        for checkpoint in Checkpoint::list(&shared.disk, &store)? {
            let state = String::from_utf8(checkpoint.load(&shared.disk)?.into()).unwrap();
            states.insert(checkpoint.manifest.last, state);
        }
        Ok((Held::by(&store)?, states, continuity))
    };
    let found = read();
    shared.disk.unlock().and(found)
}

/// Harms each file in turn, and then mixes many.
fn check(seed: u64, format: u8) {
    let mut rng = StdRng::seed_from_u64(seed);
    let past = Past::random(&mut rng, format);
    let now = past.files();
    assert!(past.check(&now, "unharmed"));
    assert!(past.check(&past.files_of_last_release(), "unharmed, as the last release wrote it"));
    let with = |path: &PathBuf, bytes: &[u8]| {
        let mut all = now.clone();
        all.insert(path.clone(), bytes.into());
        all
    };
    for path in now.keys() {
        let mut dropped = now.clone();
        dropped.remove(path);
        past.check(&dropped, &format!("seed {seed}, without {path:?}"));
        past.check(&with(path, &[]), &format!("seed {seed}, with {path:?} empty"));
    }
    // A file goes back to what it held at any time, or comes back. A checkpoint's may also hold another checkpoint's.
    let versions = BTreeSet::from_iter(past.copies.iter().flatten());
    for &(old_path, bytes) in &versions {
        let is_alike = |path: &&PathBuf| {
            path.starts_with("groups/0/checkpoints") && path.file_name() == old_path.file_name()
        };
        for path in now.keys().filter(is_alike).chain([old_path]) {
            past.check(
                &with(path, bytes),
                &format!("seed {seed}, with {path:?} from an earlier {old_path:?}"),
            );
        }
    }
    for (step, copy) in past.copies.iter().enumerate() {
        let mut laid_over = now.clone();
        laid_over.extend(copy.clone());
        past.check(&laid_over, &format!("seed {seed}, under the copy of step {step}"));
        // A slow copy of a running node takes each file at another time.
        let times = &past.copies[step..STEPS.min(step + 6)];
        let paths = BTreeSet::from_iter(times.iter().flat_map(Files::keys));
        let pick = |path: &PathBuf| Some((path.clone(), times.choose(&mut rng)?.get(path)?.clone()));
        let slow_copy = paths.into_iter().filter_map(pick).collect();
        past.check(&slow_copy, &format!("seed {seed}, on a slow copy from step {step}"));
    }
}

#[test]
fn no_mixture_of_files_opens_as_a_log_or_a_checkpoint_that_never_was() {
    (0..4).for_each(|seed| check(seed, 4));
}

#[test]
fn nor_does_one_whose_shared_log_has_carried_records() {
    (4..6).for_each(|seed| check(seed, 5));
}

#[test]
#[ignore = "starts a node on thousands of mixtures"]
fn nor_does_any_mixture_of_more_runs() {
    (100..125).for_each(|seed| check(seed, 4));
    (200..205).for_each(|seed| check(seed, 5));
}

/// Entries 5 to 9 of the first term are cut off. The segment that begins at the cut has 5 to 7 of the second.
fn past_with_a_cut(is_shared: bool) -> Past {
    let mut past = Past::new(4);
    past.append(10, false);
    past.fail_over(5);
    past.append(3, is_shared);
    if !is_shared {
        past.roll();
    }
    past.append(4, is_shared);
    past
}

#[test]
fn the_last_releases_log_is_found_damaged_if_it_has_lost_the_segment_that_began_at_a_cut() {
    for is_shared in [false, true] {
        let past = past_with_a_cut(is_shared);
        let mut contents = past.files_of_last_release();
        assert!(past.check(&contents, "unharmed"));
        contents.remove(Path::new("groups/0/log/00000000000000000005")).unwrap();
        assert!(!past.check(&contents, "without the segment"));
    }
}

#[test]
fn the_last_releases_checkpoint_is_found_damaged_if_it_has_anothers_state_and_is_bound_once_it_has_opened() {
    let mut past = past_with_a_cut(false);
    [3, 0].into_iter().for_each(|behind| past.checkpoint(behind));
    let [older, newer] = [8, 11].map(|index| PathBuf::from(format!("groups/0/checkpoints/{index}/state")));
    let mut contents = past.files_of_last_release();

    let opened = past.lay_out(&contents);
    assert!(past.check_in(opened.path(), "unharmed"));
    let data_dir = config_in(opened.path()).data_dir;
    fs::rename(data_dir.join(&older), data_dir.join(&newer)).unwrap();
    fs::remove_dir_all(data_dir.join(older.parent().unwrap())).unwrap();
    assert!(!past.check_in(opened.path(), "with the state of one that is gone"));

    contents.insert(newer, contents[&older].clone());
    assert!(!past.check(&contents, "with the state of the one before"));
}

/// Its files are just those of a replica whose entries up to 7 were committed in the first term, so only a partner shows the harm.
#[test]
fn the_last_releases_log_differs_from_a_sound_one_even_if_a_term_begins_where_the_lost_segment_ended() {
    let mut past = Past::new(4);
    past.append(10, false);
    past.fail_over(5);
    past.append(3, false);
    past.roll();
    past.fail_over(0);
    past.append(3, false);
    let (sound, end) = (past.store().terms.clone(), past.log.len() as u64);
    let mut contents = past.files_of_last_release();
    let agrees_from = |contents: &Files, first: u64| {
        let root = past.lay_out(contents);
        let recorder = Arc::new(Recorder::new(root.path(), &config_in(root.path()).mark_dir, USUAL_SECTORS));
        let (store, _) =
            Store::open(open_shared(root.path(), &recorder, Duration::ZERO).unwrap(), GROUP).unwrap();
        assert!(!store.is_trusted);
        store.terms.agrees_with(&sound, first..end)
    };
    assert!(agrees_from(&contents, 0));
    contents.remove(Path::new("groups/0/log/00000000000000000005")).unwrap();
    assert_eq!([0, 7, 8].map(|first| agrees_from(&contents, first)), [false, false, true]);
}
