//! P4: searches what each operator stores, logs and is sent, for what it must not be able to read.
//!
//! The drill knows both operators' keys, so it knows every share of the reports that it plants. Each is
//! alone in its bucket, which makes that bucket's sum the report's own share.
//!
//! | | In the clear | Under the operator's storage key |
//! |---|---|---|
//! | a measurement, an input share, a client's or an administrator's credential | never | never |
//! | a sum, a private key, the peer's token | never | only the operator's own |

mod needles;

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context, Result};
use crypto::{
    Verifier,
    hpke::{self, Keyring, PrivateKey},
};
use dap::{Report, Role, Task, job::Init};
use server::config::{Config, KeyFile};
use state::{
    GroupId, Machine, Request,
    control::{ClusterMetadata, Control, ReadMetadata},
};

pub use self::needles::{Findings, Needles, Searcher};
use crate::{
    faults::files_within,
    local::{Local, LocalNode},
};

const ROLES: [Role; 2] = [Role::Leader, Role::Helper];

/// Both operators' secrets, read from their disks.
pub struct Secrets {
    pub needles: Needles,
    views: [ClusterMetadata; 2],
    keyrings: [Keyring; 2],
}

impl Secrets {
    pub fn read(local: &Local) -> Result<Self> {
        let views = [metadata_of(&local.leader.nodes)?, metadata_of(&local.helper.nodes)?];
        let (mut needles, mut keyrings) = (Needles::default(), <[Keyring; 2]>::default());
        for ((role, metadata), keyring) in ROLES.into_iter().zip(&views).zip(&mut keyrings) {
            let (operator, own) = (local.operator(role), &[role][..]);
            let parse = |key: &state::control::Key| Ok((key.id, PrivateKey::from_secret(&key.secret)?));
            *keyring = metadata.keys.iter().map(parse).collect::<Result<_>>()?;
            for key in &metadata.keys {
                needles.add(format!("the {role}'s HPKE key"), key.secret.expose(), own);
            }
            needles.add(format!("the {role}'s hash key"), metadata.identity.secret.expose(), own);
            needles.add(format!("the {role}'s admin token"), operator.admin()?.profile().token.expose(), &[]);
            for settings in metadata.tasks.values().map(|record| &record.settings) {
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
        Ok(Self { needles, views, keyrings })
    }

    pub fn metadata(&self, role: Role) -> &ClusterMetadata {
        &self.views[usize::from(role == Role::Helper)]
    }

    /// Adds the shares of a report. Returns whether either operator's keys open the other's.
    pub fn plant(&mut self, task: &Task, report: &[u8]) -> Result<bool> {
        let report = Report::decode_all(task, report)?.pop().context("a planted report is empty")?;
        let mut aad = task.aad_prefix();
        dap::ReportShare::encode_aad_suffix(report.metadata.bytes, report.public_share, &mut aad);
        let mut is_open_to_other = false;
        for (side, role) in ROLES.into_iter().enumerate() {
            let info = task.draft.input_share_info(role);
            let sealed = [hpke::Sealed { aad: &aad, ciphertext: report.share(role).ciphertext }];
            is_open_to_other |= hpke::open_batch(&self.keyrings[1 - side], &info, &sealed).get(0).is_ok();
            if let Ok(plaintext) = hpke::open_batch(&self.keyrings[side], &info, &sealed).get(0) {
                let share = dap::decode_input_share(plaintext).unwrap_or(plaintext);
                self.needles.add(format!("the {role}'s input share of a report"), share, &[]);
            }
        }
        let record = self.views[0].tasks.values().find(|record| record.settings.task.id == task.id);
        let verifier = Verifier::new(task, &record.context("an unknown task")?.settings.verify_key)?;
        let leading = verifier.lead(&self.keyrings[0], &[report.share(Role::Leader)]);
        if let Ok(message) = leading.message(0) {
            let verified =
                verifier.help(&self.keyrings[1], &[Init { share: report.share(Role::Helper), message }]);
            if verified.verdict(0).is_ok() {
                for (role, tally) in
                    ROLES.into_iter().zip([leading.aggregation(&[0]), verified.aggregation(&[0])])
                {
                    self.needles.add(
                        format!("the {role}'s sum of one report"),
                        tally.expose_share(),
                        &[role],
                    );
                }
            }
        }
        Ok(is_open_to_other)
    }
}

/// Searches a node's log and its files, first as they lie and then opened with its storage key.
pub fn search_node(searcher: &Searcher, role: Role, node: &LocalNode) -> Result<Findings> {
    let (mut findings, config) = (Findings::default(), Config::load(&node.config)?.cluster()?);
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

/// The newest view that any of an operator's disks holds.
fn metadata_of(nodes: &[LocalNode]) -> Result<ClusterMetadata> {
    let mut views = Vec::new();
    for node in nodes {
        let storage_key = Config::load(&node.config)?.cluster()?.storage_key;
        let group = node.data_dir.join("groups").join(GroupId::CONTROL.0.to_string());
        views.extend(replay_control(&storage_key, &group).with_context(|| group.display().to_string())?);
    }
    views.into_iter().max_by_key(|metadata| metadata.version).context("no disk holds control")
}

fn replay_control(storage_key: &[u8; 32], group: &Path) -> Result<Option<ClusterMetadata>> {
    let unseal = |folder| -> BTreeMap<_, _> {
        let mut files = files_within(&group.join(folder));
        files.sort();
        files.iter().flat_map(|path| multiraft::decrypt_file(storage_key, path).unwrap_or_default()).collect()
    };
    let (next, mut control) = match unseal("checkpoints").pop_last() {
        Some((index, bytes)) => (index + 1, state::load(&bytes)?),
        None => (0, Control::default()),
    };
    for (&index, command) in unseal("log").range(next..) {
        control.apply(index, command)?;
    }
    let query = ReadMetadata { known: 0 };
    Ok(ReadMetadata::decode_reply(&control.query(&query.encode())?)?)
}
