//! The check of P4: a search of what each operator stores, logs and is sent, for what it must not be able to
//! read.
//!
//! The drill reads both operators' keys from their disks, so it knows every share of the reports that it
//! *plants*. Each planted report is alone in its bucket, so the sum of that bucket is the report's own share.
//! The secrets become *needles*: byte patterns in each encoding that a program is likely to write.
//!
//! | | In the clear | Under the operator's storage key |
//! |---|---|---|
//! | a measurement, an input share, a client's or an administrator's credential | never | never |
//! | a sum, a private key, the peer's token | never | only the operator's own |

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

use aho_corasick::AhoCorasick;
use anyhow::{Context, Result};
use base64::{
    Engine,
    engine::general_purpose::{STANDARD_NO_PAD, URL_SAFE_NO_PAD},
};
use crypto::{
    Verifier,
    hpke::{self, Keyring, PrivateKey},
};
use dap::{Report, Role, Task, job::Init};
use rustls::pki_types::{PrivateKeyDer, pem::PemObject};
use server::config::{Config, KeyFile};
use state::{
    GroupId, Machine, Request,
    control::{ClusterMetadata, Control, ReadMetadata},
};

use crate::{
    local::{Local, LocalNode},
    system::files_within,
};

const ROLES: [Role; 2] = [Role::Leader, Role::Helper];
/// The length of the part of a secret that is searched for. That much cannot turn up by chance, and is one
/// element of Prio3's larger field.
const PIECE_BYTES: usize = 16;
/// Where the private scalar starts in a PKCS #8 file of an elliptic-curve key, at the latest.
const PKCS8_HEAD_BYTES: usize = 36;

/// Both operators' secrets, read from their disks.
pub struct Secrets {
    /// The patterns for every secret that is known so far.
    pub needles: Needles,
    metadata: [ClusterMetadata; 2],
    keyrings: [Keyring; 2],
}

impl Secrets {
    /// Reads the keys and tokens of both clusters and of their collectors.
    pub fn read(local: &Local) -> Result<Self> {
        let both = [metadata_of(&local.leader.nodes)?, metadata_of(&local.helper.nodes)?];
        let mut needles = Needles::default();
        let mut keyrings = <[Keyring; 2]>::default();
        for ((role, metadata), keyring) in ROLES.into_iter().zip(&both).zip(&mut keyrings) {
            let operator = local.operator(role);
            let own = &[role][..];
            let parse = |key: &state::control::Key| Ok((key.id, PrivateKey::new(key.kind, &key.secret)?));
            *keyring = metadata.keys.iter().map(parse).collect::<Result<_>>()?;
            for key in &metadata.keys {
                needles.add(format!("the {role}'s HPKE key"), key.secret.expose(), own);
            }
            needles.add(format!("the {role}'s hash key"), metadata.identity.secret.expose(), own);
            needles.add(format!("the {role}'s admin token"), operator.admin()?.profile().token.expose(), &[]);
            for settings in metadata.tasks.values().map(|record| metadata.settings_of(record)) {
                needles.add("a verify key".into(), settings.verify_key.expose(), &ROLES);
                if let Some(link) = &settings.helper {
                    needles.add("the Leader's token for the Helper".into(), link.token.expose(), own);
                }
            }
            for node in &operator.nodes {
                let config = Config::load(&node.config)?;
                needles.add(format!("{}'s storage key", node.name), &config.cluster()?.storage_key, &[]);
                for file in [KeyFile::NodeKey, KeyFile::ServerKey] {
                    needles.add_pem(format!("a TLS key of {}", node.name), &file.within(&config.keys_dir))?;
                }
            }
        }
        for task in &local.tasks {
            let credential = task.credential()?;
            needles.add("a collector's token".into(), credential.token().expose(), &[]);
            needles.add("a collector's key".into(), credential.private_key().expose(), &[]);
        }
        Ok(Self { needles, metadata: both, keyrings })
    }

    /// An operator's cluster metadata, as its disks held it.
    pub fn metadata(&self, role: Role) -> &ClusterMetadata {
        &self.metadata[usize::from(role == Role::Helper)]
    }

    /// Decrypts a report, and adds needles for its shares. Returns whether either operator's keys decrypt the
    /// other's share.
    pub fn plant(&mut self, task: &Task, report: &[u8]) -> Result<bool> {
        let report = Report::decode_all(task, report)?.pop().context("a planted report is empty")?;
        let mut aad = task.aad_prefix();
        dap::ReportShare::encode_aad_suffix(report.metadata.bytes, report.public_share, &mut aad);
        let mut is_open_to_other = false;
        for (side, role) in ROLES.into_iter().enumerate() {
            let info = task.input_share_info(role);
            let sealed = [hpke::Sealed { aad: &aad, ciphertext: report.share(role).ciphertext }];
            is_open_to_other |= hpke::open_batch(&self.keyrings[1 - side], &info, &sealed).get(0).is_ok();
            if let Ok(plaintext) = hpke::open_batch(&self.keyrings[side], &info, &sealed).get(0) {
                let share = dap::decode_input_share(plaintext).unwrap_or(plaintext);
                self.needles.add(format!("the {role}'s input share of a report"), share, &[]);
            }
        }
        let record = self.metadata[0].tasks.values().find(|record| record.settings.task.id == task.id);
        let verifier = Verifier::new(task, &record.context("an unknown task")?.settings.verify_key)?;
        let leading = verifier.lead(&self.keyrings[0], &[report.share(Role::Leader)]);
        if let Ok(message) = leading.message(0) {
            let verified =
                verifier.help(&self.keyrings[1], &[Init { share: report.share(Role::Helper), message }]);
            if verified.verdict(0).is_ok() {
                for (role, aggregation) in
                    ROLES.into_iter().zip([leading.aggregation(&[0]), verified.aggregation(&[0])])
                {
                    self.needles.add(
                        format!("the {role}'s sum of one report"),
                        aggregation.expose_share(),
                        &[role],
                    );
                }
            }
        }
        Ok(is_open_to_other)
    }
}

/// Searches a node's log and its files, first as they are and then decrypted with its storage key.
pub fn search_node(searcher: &Searcher, role: Role, node: &LocalNode) -> Result<Findings> {
    let mut findings = Findings::default();
    let config = Config::load(&node.config)?.cluster()?;
    let files = [&node.data_dir, &node.mark_dir].into_iter().flat_map(|dir| files_within(dir));
    for path in files.chain([node.log.clone()]) {
        // A running node may have deleted the file meanwhile.
        let Ok(bytes) = fs::read(&path) else { continue };
        let place = path.display().to_string();
        searcher.search(&bytes, None, &place, &mut findings);
        for (_, plain) in multiraft::decrypt_file(&config.storage_key, &path).unwrap_or_default() {
            searcher.search(&plain, Some(role), &place, &mut findings);
        }
    }
    Ok(findings)
}

/// The newest cluster metadata that any of an operator's disks holds.
fn metadata_of(nodes: &[LocalNode]) -> Result<ClusterMetadata> {
    let mut copies = Vec::new();
    for node in nodes {
        let storage_key = Config::load(&node.config)?.cluster()?.storage_key;
        copies.extend(
            replay_control(&storage_key, &node.data_dir)
                .with_context(|| node.data_dir.display().to_string())?,
        );
    }
    copies.into_iter().max_by_key(|metadata| metadata.version).context("no disk holds control")
}

/// Rebuilds the control group's state from one replica's newest checkpoint and the log after it.
fn replay_control(storage_key: &[u8; 32], data_dir: &Path) -> Result<Option<ClusterMetadata>> {
    let group = data_dir.join("groups").join(GroupId::CONTROL.0.to_string());
    let decrypt = |folder| -> BTreeMap<_, _> {
        let mut files = files_within(&group.join(folder));
        files.sort();
        files.iter().flat_map(|path| multiraft::decrypt_file(storage_key, path).unwrap_or_default()).collect()
    };
    let (next, mut control) = match decrypt("checkpoints").pop_last() {
        Some((index, bytes)) => (index + 1, server::env::load_control(&bytes)?),
        None => (0, Control::default()),
    };
    // The shared log is read first, since entries move from there to the replica's own.
    let shared = multiraft::decrypt_shared(storage_key, data_dir, multiraft::GroupId(GroupId::CONTROL.0));
    let mut log = BTreeMap::from_iter(shared.unwrap_or_default());
    log.extend(decrypt("log"));
    for (&index, command) in log.range(next..) {
        control.apply(index, command)?;
    }
    let query = ReadMetadata { known: 0 };
    Ok(ReadMetadata::decode_reply(&control.query(&query.encode())?)?)
}

/// The byte patterns to search for, each with the secret that it stands for.
#[derive(Clone, Default)]
pub struct Needles {
    patterns: Vec<Vec<u8>>,
    /// For each pattern: what it is, and the operators that may hold it under their storage keys.
    meanings: Vec<(String, Vec<Role>)>,
}

/// [`Needles`] compiled into an Aho-Corasick automaton, which finds them all in one pass.
pub struct Searcher {
    automaton: AhoCorasick,
    meanings: Vec<(String, Vec<Role>)>,
}

/// The outcome of some searches.
#[derive(Debug, Default)]
pub struct Findings {
    /// A description of each secret that was found where it must not be.
    pub leaks: BTreeSet<String>,
    /// How many bytes were searched.
    pub bytes: u64,
    /// The secrets that were found where they belong. If there are none, the search cannot be seeing the real
    /// data.
    pub in_place: BTreeSet<String>,
}

impl Needles {
    /// Adds the start and the end of a secret, in every encoding. `keepers` may store it under their storage
    /// keys.
    pub fn add(&mut self, what: String, secret: &[u8], keepers: &[Role]) {
        let pieces = secret.first_chunk::<PIECE_BYTES>().into_iter().chain(secret.last_chunk());
        for pattern in pieces.flat_map(encodings) {
            self.add_exactly(what.clone(), pattern, keepers);
        }
    }

    /// Adds one pattern as it is, in no other encoding.
    pub fn add_exactly(&mut self, what: String, pattern: Vec<u8>, keepers: &[Role]) {
        self.patterns.push(pattern);
        self.meanings.push((what, keepers.into()));
    }

    /// Adds the private key in a PEM file, which nobody may store elsewhere.
    pub fn add_pem(&mut self, what: String, path: &Path) -> Result<()> {
        let key = PrivateKeyDer::from_pem_file(path)?;
        let scalar = key.secret_der().iter().skip(PKCS8_HEAD_BYTES).take(PIECE_BYTES).copied();
        self.add(what, &Vec::from_iter(scalar), &[]);
        Ok(())
    }

    /// Adds a vector of bytes as numbers of each width, and as the bits that Prio3 proves things about.
    pub fn add_measurement(&mut self, values: &[u8; PIECE_BYTES]) {
        let what = "a measurement";
        self.add(what.into(), values, &[]);
        let bits: Vec<_> =
            values[..8].iter().flat_map(|value| (0..8).map(move |bit| value >> bit & 1)).collect();
        for (digits, widths) in [(&values[..8], &[2, 4, 8, 16][..]), (&bits, &[1, 16])] {
            for &width in widths {
                let widened =
                    digits.iter().flat_map(|&digit| u128::from(digit).to_le_bytes().into_iter().take(width));
                // Without the last zeros, it matches big-endian numbers too.
                self.add_exactly(what.into(), widened.take((digits.len() - 1) * width + 1).collect(), &[]);
            }
        }
    }

    /// Compiles the patterns that have been added so far.
    pub fn searcher(&self) -> Result<Searcher> {
        Ok(Searcher { automaton: AhoCorasick::new(&self.patterns)?, meanings: self.meanings.clone() })
    }
}

fn encodings(piece: &[u8; PIECE_BYTES]) -> Vec<Vec<u8>> {
    let listed = format!("{piece:?}");
    let listed = listed.trim_matches(['[', ']']);
    let escaped = format!("{:?}", bytes::Bytes::copy_from_slice(piece));
    let mut texts = vec![
        hex::encode(piece),
        hex::encode_upper(piece),
        listed.into(),
        listed.replace(' ', ""),
        format!("{piece:02x?}").trim_matches(['[', ']']).into(),
        escaped["b\"".len()..escaped.len() - 1].into(),
        u128::from_le_bytes(*piece).to_string(),
    ];
    // Base64 depends on where in a group of three a piece starts.
    for start in 0..3 {
        let whole_groups = &piece[start..start + 12];
        texts.extend([STANDARD_NO_PAD.encode(whole_groups), URL_SAFE_NO_PAD.encode(whole_groups)]);
    }
    texts.into_iter().map(String::into_bytes).chain([piece.to_vec()]).collect()
}

impl Searcher {
    /// Adds what `bytes` hold to `findings`, which name them as `place`. `decrypted_by` is the operator whose
    /// storage key it took to read them, if it took one.
    pub fn search(&self, bytes: &[u8], decrypted_by: Option<Role>, place: &str, findings: &mut Findings) {
        findings.bytes += bytes.len() as u64;
        let hits: BTreeSet<_> =
            self.automaton.find_overlapping_iter(bytes).map(|hit| hit.pattern()).collect();
        for (what, keepers) in hits.into_iter().map(|pattern| &self.meanings[pattern]) {
            match decrypted_by {
                Some(role) if keepers.contains(&role) => findings.in_place.insert(what.clone()),
                Some(role) => findings.leaks.insert(format!("{place} holds {what}, under the {role}'s key")),
                None => findings.leaks.insert(format!("{place} holds {what}, in the clear")),
            };
        }
    }
}

impl Findings {
    /// Takes in the findings of another search.
    pub fn add(&mut self, other: Self) {
        self.bytes += other.bytes;
        self.leaks.extend(other.leaks);
        self.in_place.extend(other.in_place);
    }
}
