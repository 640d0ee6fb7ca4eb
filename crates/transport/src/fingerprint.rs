//! Hashes that people compare, and the one by which a task's public file names its collector's key.

use aws_lc_rs::digest::{Digest, SHA256, digest};
use dap::HpkeConfig;
use serde::Deserialize;

use crate::CollectorCredential;

/// The first 128 bits of a hash, in groups that can be read aloud.
pub fn short_hash(hash: Digest) -> String {
    let groups = hash.as_ref()[..16].as_chunks().0.iter();
    Vec::from_iter(groups.map(|&group| format!("{:08x}", u32::from_be_bytes(group)))).join("-")
}

/// The fingerprint of a collector's public key. The Helper's operator compares it with the collector, to know
/// that the Leader has not substituted a key of its own.
pub fn collector_fingerprint(key: &HpkeConfig) -> String {
    short_hash(digest(&SHA256, &HpkeConfig::encode_list(std::slice::from_ref(key))))
}

/// The member of a task's public file that names its collector's key, if it has one.
#[derive(Deserialize)]
pub struct NamedCollector {
    collector_key: Option<String>,
}

/// A credential whose key the task is known to have. [`NamedCollector::check`] gives one.
#[derive(Clone)]
pub struct ConfirmedCredential(CollectorCredential);

impl ConfirmedCredential {
    /// The credential itself.
    pub fn into_inner(self) -> CollectorCredential {
        self.0
    }
}

impl CollectorCredential {
    /// Says without a check that both operators have this key for the task, as a program knows that has made the task itself.
    /// If they have another, each batch that is asked for is lost.
    pub fn assume_confirmed(self) -> ConfirmedCredential {
        ConfirmedCredential(self)
    }
}

impl NamedCollector {
    /// Refuses a `credential` unless the file names its key. A result is made only once, so a batch that is asked for with the wrong key
    /// could never be read. The message calls the file `file`.
    pub fn check(
        &self,
        credential: CollectorCredential,
        file: impl std::fmt::Display,
    ) -> Result<ConfirmedCredential, String> {
        let own = collector_fingerprint(&credential.hpke_config());
        match &self.collector_key {
            Some(named) if *named != own => Err(format!(
                "{file} names the collector's key {named}, but the credential has {own} and could read no result, so none is asked \
                 for. Use the right credential, or have both operators correct collector_hpke_config with `splitsum task repair`"
            )),
            Some(_) => Ok(ConfirmedCredential(credential)),
            None => Err(format!(
                "{file} names no collector's key, and a result under another key could never be read, so none is asked for. \
                 Have an operator write the file again. Or, once both operators have confirmed that the task has this \
                 credential's public key, add \"collector_key\": \"{own}\" to it"
            )),
        }
    }
}
