//! The collector's key. It is made on the collector's own machine, and the operators learn only its public half.
//!
//! Whoever has both the private key and the Leader's cluster can collect a batch that holds one real report among
//! made-up ones, and so read that report.

use std::path::{Path, PathBuf};

use aggregator::token_hash;
use anyhow::{Context, Result, ensure};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use dap::{Aead, HpkeConfig, Kem, Secret};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use state::control::TokenHash;
pub use transport::fingerprint::collector_fingerprint;
use transport::{
    CollectorCredential,
    fingerprint::{ConfirmedCredential, NamedCollector},
};

use super::secrets::new_token;
use crate::files::{self, Access, LockedDir};

/// All that the operators need to know of a collector. It holds no secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CollectorKey {
    /// The key to which both operators encrypt their shares of a total.
    pub hpke_config: HpkeConfig,
    /// The SHA-256 hash of the token that the collector presents to the Leader.
    #[serde(serialize_with = "write_hash", deserialize_with = "read_hash")]
    pub token_sha256: TokenHash,
}

fn write_hash<S: Serializer>(hash: &TokenHash, to: S) -> Result<S::Ok, S::Error> {
    to.serialize_str(&hex::encode(hash.0))
}

fn read_hash<'de, D: Deserializer<'de>>(from: D) -> Result<TokenHash, D::Error> {
    hex::FromHex::from_hex(String::deserialize(from)?).map(TokenHash).map_err(D::Error::custom)
}

/// Where [`propose`](super::propose) gets a task's collector from.
#[derive(Clone, Debug)]
pub enum CollectorPlan {
    /// The collector has made its own credential.
    Public(CollectorKey),
    /// The credential is in this file on the Leader's machine, and is made if it is missing.
    Credential(PathBuf),
}

impl CollectorKey {
    /// The public half of `credential`.
    pub fn of(credential: &CollectorCredential) -> Self {
        Self { hpke_config: credential.hpke_config(), token_sha256: token_hash(credential.token().expose()) }
    }

    /// Reads the public file that [`make_collector`] wrote.
    pub fn read(path: &Path) -> Result<Self> {
        ensure!(
            !files::read_text(path)?.contains("\"private_key\""),
            "{} holds the collector's private key, which should never leave its machine: \
             ask for the *.pub.json that `splitsum key new-collector` wrote beside it",
            path.display()
        );
        files::read_json(path)
    }
}

/// Refuses a `credential` whose key is not the one that a task's public file names.
pub fn check_collector(task_file: &Path, credential: CollectorCredential) -> Result<ConfirmedCredential> {
    let named: NamedCollector = files::read_json(task_file)?;
    named.check(credential, task_file.display()).map_err(anyhow::Error::msg)
}

/// A collector's public key as `collector_hpke_config` in a task file has it, and as other implementations take it.
pub fn encode_collector(key: &HpkeConfig) -> String {
    // A list begins with its length, in two bytes.
    BASE64_URL_SAFE_NO_PAD.encode(&HpkeConfig::encode_list(std::slice::from_ref(key))[2..])
}

/// The text of `credential` with another bearer token.
pub fn credential_with_token(credential: &CollectorCredential, token: &Secret) -> Result<String> {
    let mut fields = serde_json::to_value(credential)?;
    fields["token"] = str::from_utf8(token.expose())?.into();
    Ok(format!("{fields:#}\n"))
}

/// Makes a credential at `path` unless one is there, and writes its public half beside it. Returns that file's path
/// and contents. With `same_key_as`, the credential has that one's key and a new token. A `suite` that is
/// named must be the credential's.
pub async fn make_collector(
    path: &Path,
    same_key_as: Option<&Path>,
    suite: Option<(Kem, Aead)>,
) -> Result<(PathBuf, CollectorKey)> {
    let _lock = LockedDir::around(path).await?;
    if let Some(old) = same_key_as {
        ensure!(!path.exists(), "{} exists already: name a new file for the new token", path.display());
        let text = credential_with_token(&files::read_json(old)?, &new_token())?;
        files::write(path, text, Access::Private)?;
    } else if let Some((kem, aead)) = suite.filter(|_| !path.exists()) {
        files::write_json(path, &CollectorCredential::generate_for(kem, aead), Access::Private)?;
    }
    let key = CollectorKey::of(&read_or_make(path)?);
    let HpkeConfig { kem_id, aead_id, .. } = key.hpke_config;
    ensure!(
        suite.is_none_or(|(kem, aead)| [kem as u16, aead as u16] == [kem_id, aead_id]),
        "{} exists already, with a key of another suite: name a new file",
        path.display()
    );
    let public = path.with_extension("pub.json");
    files::write_json(&public, &key, Access::Public)?;
    Ok((public, key))
}

/// Reads the credential at `path`, generating it first if there is none. The caller holds the lock on the
/// file's folder, or that of the task that it is for.
pub(super) fn read_or_make(path: &Path) -> Result<CollectorCredential> {
    if !path.exists() {
        files::write_json(path, &CollectorCredential::generate(), Access::Private)?;
    }
    files::read_json(path).context("the collector's credential")
}

/// Reads a key that other implementations have encoded.
pub(super) fn decode_collector(encoded: &[u8]) -> Result<HpkeConfig> {
    let list = [&(encoded.len() as u16).to_be_bytes(), encoded].concat();
    let configs = HpkeConfig::decode_list(&list).ok().and_then(|configs| <[_; 1]>::try_from(configs).ok());
    let [key] = configs.context("it is not one encoded HpkeConfig")?;
    Ok(key)
}
