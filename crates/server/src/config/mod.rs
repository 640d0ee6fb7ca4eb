//! A node's configuration file, and the keys that it points to.
//!
//! `init` and `join` write the file. Nothing in it can found a cluster or change its membership.

mod durable;
pub mod pins;

use std::{
    net::SocketAddr,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use aws_lc_rs::hmac;
use dap::Secret;
use rustls::server::ResolvesServerCert;
use serde::{Deserialize, Serialize};

pub use self::durable::declare_disposable;
pub use crate::tls::CertificateFiles;
use admin::{Profile, files};
use aggregator::Settings;

/// Relative paths in the file start at the file's own folder.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub name: String,
    /// The number that the cluster gave this node. Its certificate carries it.
    pub id: u32,
    /// The `host:port` at which other nodes reach `listen.cluster`.
    pub address: String,
    /// Other nodes' addresses, for a start with an empty disk.
    #[serde(default)]
    pub seeds: Vec<String>,
    pub data_dir: PathBuf,
    /// Holds the [`KeyFile`]s. It lies outside `data_dir`, so that a copy of the data reveals no key or sum.
    pub keys_dir: PathBuf,
    /// Storage that a reboot clears, where replicas note how far their disks have got.
    pub mark_dir: Option<PathBuf>,
    pub listen: Listen,
    /// What DAP clients see, in place of the certificate under the cluster's own authority.
    pub public_tls: Option<CertificateFiles>,
    #[serde(default, skip_serializing)]
    pub settings: Settings,
    /// Whether the data and keys may be kept in memory. See [`declare_disposable`].
    #[serde(skip)]
    pub is_disposable: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listen {
    pub dap: SocketAddr,
    pub admin: SocketAddr,
    pub metrics: SocketAddr,
    pub cluster: SocketAddr,
}

/// The files in `keys_dir`.
#[derive(Clone, Copy)]
pub enum KeyFile {
    Authority,
    /// Encrypts keys and sums at rest.
    StorageKey,
    /// For mutual TLS with other nodes.
    NodeCertificate,
    NodeKey,
    /// For the admin endpoint, and for DAP unless `public_tls` is set.
    ServerCertificate,
    ServerKey,
}

impl KeyFile {
    /// Every file that a new node writes there.
    pub const ALL: [Self; 6] = [
        Self::Authority,
        Self::StorageKey,
        Self::NodeCertificate,
        Self::NodeKey,
        Self::ServerCertificate,
        Self::ServerKey,
    ];

    pub fn within(self, keys_dir: &Path) -> PathBuf {
        keys_dir.join(match self {
            Self::Authority => "ca.pem",
            Self::StorageKey => "storage.key",
            Self::NodeCertificate => "node.pem",
            Self::NodeKey => "node.key",
            Self::ServerCertificate => "server.pem",
            Self::ServerKey => "server.key",
        })
    }
}

impl Config {
    pub fn load(path: &Path) -> Result<Self> {
        files::read_toml::<Self>(path)?.placed_at(path)
    }

    /// Checks a configuration that belongs in the file `path`, and makes its paths absolute.
    pub(crate) fn placed_at(mut self, path: &Path) -> Result<Self> {
        let absolute = std::path::absolute(path)?;
        let folder = absolute.parent().unwrap_or(&absolute);
        let public = self.public_tls.iter_mut().flat_map(|tls| [&mut tls.certificate, &mut tls.key]);
        for path in
            [&mut self.data_dir, &mut self.keys_dir].into_iter().chain(&mut self.mark_dir).chain(public)
        {
            *path = folder.join(&path).components().collect();
        }
        self.is_disposable |= durable::disposable_marker(path).exists();
        self.check().with_context(|| path.display().to_string())?;
        Ok(self)
    }

    fn check(&self) -> Result<()> {
        let in_data = |path: &Path| resolve_links(path).starts_with(resolve_links(&self.data_dir));
        ensure!(self.id != 0, "id: node numbers start at 1");
        ensure!(
            !in_data(&self.keys_dir),
            "keys_dir: it must lie outside data_dir, or a copy of the data holds its own key"
        );
        ensure!(
            !self.mark_dir.as_deref().is_some_and(in_data),
            "mark_dir: it must lie outside data_dir, or an old copy of the data passes for the newest"
        );
        for (key, address) in
            self.seeds.iter().map(|seed| ("seeds", seed)).chain([("address", &self.address)])
        {
            let has_port =
                address.parse::<http::uri::Authority>().is_ok_and(|address| address.port().is_some());
            ensure!(has_port, "{key}: {address:?} is not host:port");
        }
        let settings = &self.settings;
        // A Helper takes jobs of up to 16 MB, and a job can be larger than its reports.
        for (key, value, most) in [
            ("job_kb", settings.job_kb, 8192),
            ("jobs_memory_mb", settings.jobs_memory_mb, 4095),
            ("requests_memory_mb", settings.requests_memory_mb, 4095),
            ("max_connections", settings.max_connections.max(1), 1 << 24),
            ("connections_memory_mb", settings.connections_memory_mb, 1 << 20),
            ("replace_after_secs", settings.replace_after_secs, u32::MAX),
        ] {
            ensure!((1..=most).contains(&value), "settings.{key}: it must be from 1 to {most}, not {value}");
        }
        self.listen.check()
    }

    /// Reads the keys that replication needs.
    pub fn cluster(&self) -> Result<multiraft::Config> {
        let read = |file: KeyFile| files::read_text(&file.within(&self.keys_dir));
        self.check_durable()?;
        let storage_key = self.storage_key()?;
        let mark_dir = self.mark_dir.clone().unwrap_or_else(|| default_mark_dir(&storage_key));
        files::create_private_dir(&mark_dir).context("mark_dir")?;
        if self.mark_dir.is_none() {
            // Any user can list /dev/shm, and make this name first after a reboot.
            files::check_private_dir(&mark_dir)?;
        }
        Ok(multiraft::Config {
            node: multiraft::NodeId(self.id),
            listen: self.listen.cluster,
            address: self.address.clone(),
            seeds: self.seeds.clone(),
            data_dir: self.data_dir.clone(),
            mark_dir,
            storage_key,
            ca_pem: read(KeyFile::Authority)?,
            cert_pem: read(KeyFile::NodeCertificate)?,
            key_pem: read(KeyFile::NodeKey)?,
            pins: pins::for_replication(&pins::read(&self.keys_dir)?),
            timing: multiraft::Timing { tick: self.settings.tick(), ..Default::default() },
        })
    }

    /// What this node takes for resetting the admin token, and for nothing else. It grants nothing new: whoever
    /// can read a node's keys can already act as that node.
    pub fn reset_token(&self) -> Result<Secret> {
        Ok(Secret::new(hex::encode(derive(&self.storage_key()?, "reset-admin"))))
    }

    /// A profile that reaches this node from its own machine, with its reset token.
    pub fn reset_profile(&self) -> Result<Profile> {
        let (listen, (host, _)) = (self.listen.admin, self.address.rsplit_once(':').context("address")?);
        // The certificate names the node's host, or loopback if admin is served only there.
        let own = listen.ip().is_loopback().then(|| format!("https://{listen}/"));
        let urls = own.into_iter().chain([format!("https://{host}:{}/", listen.port())]).collect();
        let ca = files::read_text(&KeyFile::Authority.within(&self.keys_dir))?;
        Ok(Profile { urls, token: self.reset_token()?, ca })
    }

    /// Whether the storage key lies on the same file system as the data that it encrypts.
    pub fn keys_share_data_device(&self) -> Result<bool> {
        let device = |path: &Path| {
            path.metadata()
                .map(|found| found.dev())
                .with_context(|| format!("cannot read {}", path.display()))
        };
        Ok(device(&KeyFile::StorageKey.within(&self.keys_dir))? == device(&self.data_dir)?)
    }

    fn storage_key(&self) -> Result<[u8; 32]> {
        let (path, mut key) = (KeyFile::StorageKey.within(&self.keys_dir), [0; 32]);
        let decoded = hex::decode_to_slice(files::read_text(&path)?.trim(), &mut key).ok();
        decoded.map(|()| key).with_context(|| format!("{} must hold 64 hexadecimal digits", path.display()))
    }

    pub fn dap_tls(&self) -> Result<Arc<dyn ResolvesServerCert>> {
        match &self.public_tls {
            Some(files) => files.clone().watch().context("public_tls"),
            None => self.admin_tls(),
        }
    }

    pub fn admin_tls(&self) -> Result<Arc<dyn ResolvesServerCert>> {
        let [certificate, key] =
            [KeyFile::ServerCertificate, KeyFile::ServerKey].map(|file| file.within(&self.keys_dir));
        CertificateFiles { certificate, key }.watch()
    }
}

/// Follows the symbolic links in as much of `path` as exists.
fn resolve_links(path: &Path) -> PathBuf {
    let resolve = |start: &Path| Some(start.canonicalize().ok()?.join(path.strip_prefix(start).ok()?));
    path.ancestors().find_map(resolve).unwrap_or_else(|| path.into())
}

/// The name follows from the node's own key, so no other node shares it.
fn default_mark_dir(storage_key: &[u8; 32]) -> PathBuf {
    let name = derive(storage_key, "mark_dir");
    format!("/dev/shm/splitsum-{}", hex::encode(&name.as_ref()[..12])).into()
}

/// Storage derives its own keys from 12 random bytes, so no purpose has that length.
fn derive(storage_key: &[u8; 32], purpose: &str) -> hmac::Tag {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, storage_key), purpose.as_bytes())
}

impl Listen {
    fn check(&self) -> Result<()> {
        let all =
            [("dap", self.dap), ("admin", self.admin), ("metrics", self.metrics), ("cluster", self.cluster)];
        for (at, (key, address)) in all.iter().enumerate() {
            ensure!(address.port() != 0, "listen.{key}: the port must not be 0");
            if let Some((other, _)) = all[..at].iter().find(|(_, other)| other == address) {
                bail!("listen.{key}: listen.{other} already uses {address}");
            }
        }
        Ok(())
    }
}
