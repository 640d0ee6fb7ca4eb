//! Founding a cluster. This is the only place where a control group is founded: no node's configuration
//! can do it, so a node that comes back with an empty disk never starts a second cluster.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use admin::{
    Profile,
    authority::{self, CertificateRequest},
    files::{self, Access, LockedDir},
    setup::{base_url, new_token},
};
use aggregator::token_hash;
use anyhow::{Context, Result, ensure};
use dap::{Role, Secret, Time};
use serde::{Deserialize, Serialize};
use state::{
    Command, Format, GroupId, NodeId, Request, Step,
    control::{
        Authority, Copies, Found, Identity, KeyPin, NumberFirstKey, Raise, ReadMetadata, Restore, SetCopies,
    },
};

use super::{
    NodePlan,
    folder::PendingNode,
    unfinished::{Resource, Unfinished},
};
use crate::{config::Config, env};

/// How long each write to the new control group may take.
const FOUNDING_TIMEOUT: Duration = Duration::from_secs(30);

/// What never changes about a cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterPlan {
    /// Whether it is a Leader or a Helper.
    pub role: Role,
    /// The base URL that its tasks will name. By default it is the first node's own.
    pub url: Option<String>,
    /// How many Raft groups the report IDs are spread over.
    pub shards: u16,
    /// How many replicas each group has.
    #[serde(default)]
    pub copies: Copies,
}

impl ClusterPlan {
    /// The number of shards unless the operator chooses another.
    pub const DEFAULT_SHARDS: u16 = 16;

    /// Checks the plan, and draws the cluster's secret.
    pub(super) fn identity(&self, default_url: &str) -> Result<Identity> {
        ensure!((1..=4096).contains(&self.shards), "a cluster has from 1 to 4,096 shards");
        let url = base_url(self.url.as_deref().unwrap_or(default_url))?;
        Ok(Identity {
            role: self.role,
            url,
            secret: Secret::new(rand::random::<[u8; 32]>()),
            shards: self.shards,
        })
    }
}

/// A new cluster's URL, and the files that [`init`] wrote for it.
#[derive(Debug, Serialize)]
pub struct Founded {
    /// The base URL that its tasks will name.
    pub url: String,
    /// How many nodes it needs.
    pub copies: Copies,
    /// The certificate of its authority, for whoever connects to it.
    pub ca: PathBuf,
    /// The admin profile, which holds the admin token.
    pub profile: PathBuf,
    /// The first node's configuration.
    pub config: PathBuf,
}

/// Makes an operator's authority, admin profile and first node in `dir`. A run that was cut short can be repeated.
pub async fn init(dir: &Path, cluster: &ClusterPlan, plan: &NodePlan) -> Result<Founded> {
    let (identity, authority) = (cluster.identity(&plan.member.url)?, authority::generate(cluster.role)?);
    found_anew(
        dir,
        plan,
        Origin {
            identity,
            copies: cluster.copies,
            authority,
            format: Format::LATEST,
            token: new_token(),
            others: Vec::new(),
        },
    )
    .await
}

/// Founds a cluster that has no past.
pub(super) async fn found_anew(dir: &Path, plan: &NodePlan, origin: Origin) -> Result<Founded> {
    // Boxed, or its callers' futures nest too deeply for the compiler.
    Box::pin(found(dir, plan, origin, std::iter::once(Ok(FirstEntry::of(&NumberFirstKey(rand::random()))))))
        .await
}

/// What a cluster is founded with.
pub(super) struct Origin {
    pub identity: Identity,
    pub copies: Copies,
    pub authority: Authority,
    pub format: Format,
    /// The admin token.
    pub token: Secret,
    /// The admin addresses at which other nodes are expected, for the profile.
    pub others: Vec<String>,
}

/// Founds a cluster, whose control then takes the commands that are `next`.
pub(super) async fn found(
    dir: &Path,
    plan: &NodePlan,
    Origin { identity, copies, authority, format, token, others }: Origin,
    next: impl Iterator<Item = Result<FirstEntry>>,
) -> Result<Founded> {
    let (dir, url) = (std::path::absolute(dir)?, identity.url.clone());
    let ca = dir.join("ca.pem");
    let profile = dir.join("admin.toml");
    let _lock = LockedDir::new(&dir).await?;
    let _profile = Unfinished::begin(Resource::Profile, &dir, &plan.config_path(&dir))?;

    let mut node = PendingNode::new(&dir, plan).await?;
    let now = Time(UNIX_EPOCH.elapsed()?.as_secs());
    let certificates =
        CertificateRequest::new(&plan.member, &url, &node.public_keys())?.sign(&authority, NodeId(1), now)?;
    let ca_pem = authority.cert_pem.clone();
    let config = node.write_keys(NodeId(1), &ca_pem, &certificates)?;
    let command = Found {
        identity,
        admin_token: token_hash(token.expose()),
        authority,
        member: plan.member.clone(),
        hpke_key: crypto::hpke::PrivateKey::generate().to_secret(),
    };
    found_control(&config, &command, format, copies, next).await.context("cannot found the cluster")?;
    files::write(&ca, &ca_pem, Access::Public)?;
    let urls = [plan.member.admin_url.clone()].into_iter().chain(others).collect();
    Profile { urls, token, ca: ca_pem }.write(&profile)?;
    Ok(Founded { url, copies, ca, profile, config: node.write_config()? })
}

/// What a new control takes before its node first runs.
pub(super) enum FirstEntry {
    /// An encoded command that cannot fail.
    Plain(Vec<u8>),
    Restore(Restore),
    /// Raises the format version to the latest, since a restored control has its backup's.
    Raise,
}

impl FirstEntry {
    pub(super) fn of(command: &impl Command<Reply = ()>) -> Self {
        Self::Plain(command.encode())
    }
}

/// Runs a Raft host just long enough to create the control group and commit its first entries.
async fn found_control(
    config: &Config,
    command: &Found,
    format: Format,
    copies: Copies,
    next: impl Iterator<Item = Result<FirstEntry>>,
) -> Result<()> {
    let host = multiraft::Host::start(config.cluster()?, Arc::new(env::Machines)).await?;
    let outcome = async {
        let control = multiraft::GroupId(GroupId::CONTROL.0);
        host.found(control).await?;
        let propose = |command: Vec<u8>| {
            let entry = multiraft::Entry { head: command.into(), ..Default::default() };
            host.propose(control, entry, FOUNDING_TIMEOUT)
        };
        let raise = async |from: Format, to: Format| {
            let raise = Raise { marked: [(NodeId(1), KeyPin(host.mark_format(to.into()).await?))].into() };
            for step in Format::ALL.into_iter().filter(|&step| from < step && step <= to) {
                let is_raised = Raise::decode_reply(&propose(raise.encode_for(step)).await?)?;
                ensure!(is_raised, "control has not gone on to format {step}");
            }
            Ok(())
        };
        propose(command.encode()).await?;
        raise(Format::V1, format).await?;
        propose(SetCopies(copies).encode()).await?;
        for entry in next {
            match entry? {
                FirstEntry::Plain(command) => _ = propose(command).await?,
                FirstEntry::Restore(step) => Restore::decode_reply(&propose(step.encode()).await?)??,
                FirstEntry::Raise => raise(format, Format::LATEST).await?,
            }
        }
        let metadata =
            host.read(control, ReadMetadata { known: 0 }.encode().into(), FOUNDING_TIMEOUT).await?;
        host.set_directory(env::directory(
            &ReadMetadata::decode_reply(&metadata)?.context("control is still empty")?,
        ));
        Ok(())
    }
    .await;
    host.shutdown().await;
    outcome
}
