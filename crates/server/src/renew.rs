//! A node renews its own certificates, since control holds the authority.
//!
//! The server certificate takes effect at once. The node certificate does at the next start, for which
//! the old one leaves years.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow};
use dap::Time;
use rcgen::KeyPair;
use state::{NodeId, control::ClusterMetadata};

use crate::config::KeyFile;
use admin::authority::{CERTIFICATE_LIFE, CertificateRequest, PublicKeys};
use admin::files::{self, Access};
use aggregator::{Node, failure_watch::FailureWatch};

const CHECK_EVERY: Duration = Duration::from_secs(86_400);
/// After a failure, so that its alarm begins and ends with its cause.
const RETRY_AFTER: Duration = Duration::from_secs(15);

pub(crate) async fn keep_certificates_fresh(node: Arc<Node>, keys_dir: Arc<Path>) {
    let mut watch = FailureWatch::new(&node, "renew its certificates");
    loop {
        let Ok((cache, now)) = node.metadata_and_time() else {
            tokio::time::sleep(Duration::from_secs(1)).await;
            continue;
        };
        let (id, keys_dir) = (node.id, keys_dir.clone());
        let renewal = tokio::task::spawn_blocking(move || renew_if_due(&keys_dir, &cache.metadata, id, now));
        let is_fresh = watch.note(renewal.await.unwrap_or_else(|error| Err(error.into()))).is_some();
        tokio::time::sleep(if is_fresh { CHECK_EVERY } else { RETRY_AFTER }).await;
    }
}

fn renew_if_due(keys_dir: &Path, metadata: &ClusterMetadata, id: NodeId, now: Time) -> Result<()> {
    let read = |file: KeyFile| files::read_text(&file.within(keys_dir));
    let end = end_of(&read(KeyFile::NodeCertificate)?)?.min(end_of(&read(KeyFile::ServerCertificate)?)?);
    if now.plus(CERTIFICATE_LIFE.unsigned_abs().as_secs() / 2) < end {
        return Ok(());
    }
    let public = |file| anyhow::Ok(KeyPair::from_pem(&read(file)?)?.public_key_pem());
    let keys = PublicKeys { node: public(KeyFile::NodeKey)?, server: public(KeyFile::ServerKey)? };
    let member = metadata.members.get(&id).context("it is no longer a member")?;
    let certificates =
        CertificateRequest::new(member, &metadata.identity.url, &keys)?.sign(&metadata.authority, id)?;
    files::write(&KeyFile::NodeCertificate.within(keys_dir), certificates.node, Access::Public)?;
    files::write(&KeyFile::ServerCertificate.within(keys_dir), certificates.server, Access::Public)?;
    tracing::info!("renewed this node's certificates");
    Ok(())
}

fn end_of(pem: &str) -> Result<Time> {
    let (_, pem) = x509_parser::pem::parse_x509_pem(pem.as_bytes()).map_err(|_| anyhow!("one is not PEM"))?;
    Ok(Time(pem.parse_x509()?.validity().not_after.timestamp().try_into()?))
}
