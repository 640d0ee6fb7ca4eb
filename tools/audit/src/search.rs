//! P4: searches an operator's files for any planted secret, and its memory for those that it must never learn.
//!
//! Memory stands in for messages, which travel under TLS: whatever a node is sent passes through it.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use base64::Engine;
use base64::prelude::{BASE64_STANDARD_NO_PAD, BASE64_URL_SAFE_NO_PAD};
use procfs::process::{MMPermissions, Process};
use serde::{Deserialize, Serialize};

use crate::clusters::Role;
use crate::judge::Finding;

/// How much of each encoding is indexed, and the most that one can take.
const WINDOW: usize = 16;
const LONGEST: usize = 80;
const CHUNK: usize = 1 << 20;
const FILTER_BITS: u32 = 25;

#[derive(Clone, Serialize, Deserialize)]
pub struct Needle {
    what: String,
    bytes: [u8; 16],
    /// Whose memory may hold it. `None` marks a ciphertext, which shows that the search sees where reports go.
    known_to: Option<Vec<Role>>,
}

impl Needle {
    pub fn secret(what: &str, bytes: &[u8], known_to: &[Role]) -> Self {
        Self { what: what.into(), known_to: Some(known_to.into()), ..Self::marker(bytes) }
    }

    pub fn marker(bytes: &[u8]) -> Self {
        let bytes = *bytes.first_chunk().expect("a needle is too long to turn up by chance");
        Self { what: "a ciphertext".into(), bytes, known_to: None }
    }

    fn encodings(&self) -> Vec<Vec<u8>> {
        let (bytes, number) = (self.bytes, u128::from_le_bytes(self.bytes));
        let list = bytes.map(|byte| byte.to_string());
        let mut texts = vec![hex::encode(bytes), hex::encode_upper(bytes), list.join(","), list.join(", ")];
        texts.extend([number.to_string(), format!("{number:x}")]);
        // Within a longer string, base64's groups of three bytes can start at any of these.
        for whole_groups in [&bytes[..15], &bytes[1..], &bytes[2..14]] {
            texts.extend(
                [BASE64_STANDARD_NO_PAD, BASE64_URL_SAFE_NO_PAD].map(|code| code.encode(whole_groups)),
            );
        }
        texts.sort();
        texts.dedup();
        texts.into_iter().map(String::into_bytes).chain([bytes.into(), number.to_be_bytes().into()]).collect()
    }
}

/// Every encoding of every needle, by its first bytes, behind a filter that most places fail in one probe.
pub struct Index {
    filter: Vec<u64>,
    encodings: HashMap<[u8; WINDOW], Vec<(Vec<u8>, usize)>>,
    needles: Vec<Needle>,
}

impl Index {
    pub fn new(needles: Vec<Needle>) -> Self {
        let (mut filter, mut encodings) = (vec![0; 1 << (FILTER_BITS - 6)], HashMap::<_, Vec<_>>::new());
        for (number, needle) in needles.iter().enumerate() {
            for encoding in needle.encodings() {
                let window =
                    *encoding.first_chunk().expect("no encoding of random bytes is shorter than they are");
                filter[slot(&window) / 64] |= 1 << (slot(&window) % 64);
                encodings.entry(window).or_default().push((encoding, number));
            }
        }
        Self { filter, encodings, needles }
    }

    /// Reads as much of `range` as there is, and returns how much that was.
    fn scan(&self, file: &File, range: Range<u64>, mut found: impl FnMut(&Needle)) -> u64 {
        let (mut buffer, mut total) = (vec![0; CHUNK + LONGEST], 0);
        for offset in range.clone().step_by(CHUNK) {
            let wanted = buffer.len().min((range.end - offset) as usize);
            let Ok(read @ 1..) = file.read_at(&mut buffer[..wanted], offset) else { break };
            let hay = &buffer[..read];
            total += read.min(CHUNK) as u64;
            for (at, window) in hay.array_windows::<WINDOW>().take(CHUNK).enumerate() {
                if self.filter[slot(window) / 64] & (1 << (slot(window) % 64)) != 0 {
                    let candidates = self.encodings.get(window).into_iter().flatten();
                    for (_, number) in candidates.filter(|(encoding, _)| hay[at..].starts_with(encoding)) {
                        found(&self.needles[*number]);
                    }
                }
            }
        }
        total
    }
}

fn slot(window: &[u8; WINDOW]) -> usize {
    let number = u128::from_le_bytes(*window);
    let folded = number as u64 ^ ((number >> 64) as u64).rotate_left(29);
    (folded.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - FILTER_BITS)) as usize
}

/// One operator's search, over any number of passes.
pub struct Search<'a> {
    index: &'a Index,
    role: Role,
    /// How often each kind of secret turned up in each place where it must not be.
    leaks: BTreeMap<(String, String), u64>,
    files: Seen,
    memory: Seen,
}

#[derive(Debug, Default)]
struct Seen {
    bytes: u64,
    ciphertexts: u64,
    own_secrets: u64,
}

impl<'a> Search<'a> {
    pub fn new(index: &'a Index, role: Role) -> Self {
        Self { index, role, leaks: BTreeMap::new(), files: Seen::default(), memory: Seen::default() }
    }

    /// Files may vanish meanwhile, since the node is running.
    pub fn files(&mut self, root: &Path) {
        for entry in
            walkdir::WalkDir::new(root).into_iter().flatten().filter(|entry| entry.file_type().is_file())
        {
            let Ok(file) = File::open(entry.path()) else { continue };
            self.files.bytes += self.index.scan(&file, 0..u64::MAX, |needle| match needle.known_to {
                None => self.files.ciphertexts += 1,
                Some(_) => {
                    *self
                        .leaks
                        .entry((needle.what.clone(), entry.path().display().to_string()))
                        .or_default() += 1
                }
            });
        }
    }

    pub fn memory(&mut self, pid: i32) -> Result<()> {
        let process = Process::new(pid)?;
        let memory = process.mem()?;
        for map in process.smaps()? {
            if map.perms.contains(MMPermissions::WRITE) && map.extension.map.get("Rss") != Some(&0) {
                self.memory.bytes +=
                    self.index.scan(&memory, map.address.0..map.address.1, |needle| match &needle.known_to {
                        None => self.memory.ciphertexts += 1,
                        Some(roles) if roles.contains(&self.role) => self.memory.own_secrets += 1,
                        Some(_) => {
                            *self.leaks.entry((needle.what.clone(), "memory".into())).or_default() += 1
                        }
                    });
            }
        }
        Ok(())
    }

    /// A search that saw nothing fails too. The Helper stores no ciphertexts, so its files have no marker.
    pub fn findings(&self) -> Vec<Finding> {
        let role = self.role;
        let leaks = self
            .leaks
            .iter()
            .map(|((what, place), times)| format!("{what} is in the {role:?}'s {place}, {times} times"));
        let blind_to_files = self.files.bytes == 0 || role == Role::Leader && self.files.ciphertexts == 0;
        let blind_to_memory = self.memory.bytes > 0 && self.memory.ciphertexts + self.memory.own_secrets == 0;
        let blind =
            (blind_to_files || blind_to_memory).then(|| format!("the search is blind: {}", self.summary()));
        leaks.chain(blind).map(|detail| Finding { promise: 4, detail }).collect()
    }

    pub fn summary(&self) -> String {
        format!(
            "{:?}: searched for {} needles in {} MB of files ({} ciphertexts seen) and {} MB of memory ({} ciphertexts \
             and {} of its own secrets seen)",
            self.role,
            self.index.needles.len(),
            self.files.bytes >> 20,
            self.files.ciphertexts,
            self.memory.bytes >> 20,
            self.memory.ciphertexts,
            self.memory.own_secrets,
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a search of one Leader's file finds.
    fn search(share: &[u8], content: &[u8]) -> Vec<Finding> {
        let index =
            Index::new(vec![Needle::secret("a share", share, &[Role::Leader]), Needle::marker(&[9; 16])]);
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join("segment"), content).unwrap();
        let mut search = Search::new(&index, Role::Leader);
        search.files(dir.path());
        search.findings()
    }

    #[test]
    fn a_leak_is_found_in_every_encoding_and_across_chunks() {
        let share: [u8; 32] = rand::random();
        let element = u128::from_le_bytes(*share.first_chunk().unwrap());
        let mut leaks = vec![share.to_vec(), [&vec![0; CHUNK - 21][..], &share].concat()];
        let base64 = (0..3).map(|shift| BASE64_URL_SAFE_NO_PAD.encode([&[0; 2][..shift], &share].concat()));
        let texts = [
            hex::encode(share),
            format!("{share:?}"),
            serde_json::json!(share).to_string(),
            element.to_string(),
        ];
        leaks.extend(base64.chain(texts).map(String::into_bytes));
        for leak in leaks {
            let findings = search(&share, &[&[9; 16][..], &leak].concat());
            assert!(
                matches!(&findings[..], [one] if one.detail.starts_with("a share is in")),
                "{findings:?}"
            );
        }
    }

    #[test]
    fn a_clean_file_passes_only_if_the_search_saw_a_report() {
        let share: [u8; 16] = rand::random();
        assert!(search(&share, &[9; 16]).is_empty());
        assert!(search(&share, &[0; 100])[0].detail.contains("blind"));
    }

    #[test]
    fn memory_may_hold_an_operators_own_share_only() {
        let index = Index::new(vec![Needle::secret("a share", &rand::random::<[u8; 16]>(), &[Role::Helper])]);
        let leaks = |role| {
            let mut search = Search::new(&index, role);
            search.memory(std::process::id() as i32).unwrap();
            search.leaks.len()
        };
        assert_eq!((leaks(Role::Helper), leaks(Role::Leader)), (0, 1));
    }
}
