//! A node's configuration file, and the keys that it points to.
//!
//! `init` and `join` write the file. Nothing in it can found a cluster or change its membership.

pub(crate) mod address;
pub mod pins;
mod witness;

use std::{
    net::SocketAddr,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use admin::{
    Profile,
    files::{self, Access},
};
use aggregator::Settings;
use anyhow::{Context, Result, bail, ensure};
use aws_lc_rs::hmac;
use dap::Secret;
use serde::{Deserialize, Serialize};

pub use self::address::await_own_name;
pub use crate::tls::{Certificate, CertificateFiles};

/// The contents of `node.toml`. Relative paths in it start at the file's own folder.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// What `status` and logs call this node.
    pub name: String,
    /// The number that the cluster gave this node. Its certificate carries it.
    pub id: u32,
    /// The `host:port` at which other nodes reach `listen.cluster`.
    pub address: String,
    /// Other nodes' addresses, for a start with an empty disk.
    #[serde(default)]
    pub seeds: Vec<String>,
    /// Holds the groups' logs, checkpoints and indexes.
    pub data_dir: PathBuf,
    /// Holds the [`KeyFile`]s. It lies outside `data_dir`, so that a copy of the data reveals no key or sum.
    pub keys_dir: PathBuf,
    /// Holds the marks, in which replicas note how far their logs have got, so that an old copy of the data
    /// is noticed. A reboot must clear it. By default it is a folder in `/dev/shm`.
    pub mark_dir: Option<PathBuf>,
    /// Holds the witness, which shows an old copy of the data after a reboot too. Without this, it is in `keys_dir`.
    pub witness_dir: Option<PathBuf>,
    /// The local addresses of its four ports.
    pub listen: Listen,
    /// What DAP clients see, in place of the certificate under the cluster's own authority.
    pub public_tls: Option<CertificateFiles>,
    /// Local tuning, from the `[settings]` table.
    #[serde(default, skip_serializing)]
    pub settings: Settings,
    /// Whether the data and keys may be kept in memory. See [`declare_disposable`].
    #[serde(skip)]
    pub is_disposable: bool,
}

/// The local addresses on which a node listens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listen {
    /// HTTPS for clients, the collector and the other operator.
    pub dap: SocketAddr,
    /// HTTPS for this operator's commands and the status page.
    pub admin: SocketAddr,
    /// Plain HTTP for scrapes and health checks.
    pub metrics: SocketAddr,
    /// Mutual TLS for the cluster's other nodes.
    pub cluster: SocketAddr,
}

/// The files in `keys_dir`.
#[derive(Clone, Copy)]
pub enum KeyFile {
    /// The certificate of the cluster's authority.
    Authority,
    /// The key that encrypts keys and sums at rest.
    StorageKey,
    /// The certificate for mutual TLS with other nodes.
    NodeCertificate,
    /// The private key of [`Self::NodeCertificate`].
    NodeKey,
    /// The certificate for the admin port, and for DAP unless `public_tls` is set.
    ServerCertificate,
    /// The private key of [`Self::ServerCertificate`].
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

    /// The file's path in `keys_dir`.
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
    /// Reads and checks a configuration file, and makes its paths absolute.
    pub fn load(path: &Path) -> Result<Self> {
        files::read_toml::<Self>(path)?.placed_at(path)
    }

    /// Checks a configuration that belongs in the file `path`, and makes its paths absolute.
    pub(crate) fn placed_at(mut self, path: &Path) -> Result<Self> {
        let absolute = std::path::absolute(path)?;
        let folder = absolute.parent().unwrap_or(&absolute);
        let public = self.public_tls.iter_mut().flat_map(|tls| [&mut tls.certificate, &mut tls.key]);
        for path in [&mut self.data_dir, &mut self.keys_dir]
            .into_iter()
            .chain(&mut self.mark_dir)
            .chain(&mut self.witness_dir)
            .chain(public)
        {
            files::check_not_url(path)
                .with_context(|| format!("{}: {}", absolute.display(), path.display()))?;
            *path = folder.join(&path).components().collect();
            files::check_expanded(path).with_context(|| absolute.display().to_string())?;
        }
        self.is_disposable |= disposable_marker(path).exists();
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
        for (key, dir) in [("mark_dir", &self.mark_dir), ("witness_dir", &self.witness_dir)] {
            ensure!(
                !dir.as_deref().is_some_and(in_data),
                "{key}: it must lie outside data_dir, or an old copy of the data passes for the newest"
            );
        }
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

    /// Fails if the data or the keys would not survive a reboot, unless they are disposable.
    pub(crate) fn check_durable(&self) -> Result<()> {
        if self.is_disposable {
            return Ok(());
        }
        let witness = self.witness_dir.iter().map(|dir| ("witness_dir", dir));
        for (key, dir) in
            [("data_dir", &self.data_dir), ("keys_dir", &self.keys_dir)].into_iter().chain(witness)
        {
            if let Some(kind) = in_memory_kind(dir)? {
                bail!(
                    "{key}: {} is on {kind}, so a reboot would lose every report that this node has acknowledged. \
                     Put it on a disk. If the data is disposable, give `init` or `join` the option --disposable, \
                     or create a file named `disposable` beside node.toml",
                    dir.display()
                );
            }
        }
        Ok(())
    }

    /// The folder for marks, which this creates.
    pub(crate) fn made_mark_dir(&self) -> Result<PathBuf> {
        let storage_key = self.storage_key()?;
        let mark_dir = self.mark_dir.clone().unwrap_or_else(|| default_mark_dir(&storage_key));
        files::create_private_dir(&mark_dir).context("mark_dir")?;
        if self.mark_dir.is_none() {
            // Any user can list /dev/shm, and make this name first after a reboot.
            files::check_private_dir(&mark_dir)?;
        }
        Ok(mark_dir)
    }

    /// The configuration of the node's Raft host. This reads its keys, checks its witness, and creates its folder for marks.
    pub fn cluster(&self) -> Result<multiraft::Config> {
        let read = |file: KeyFile| files::read_text(&file.within(&self.keys_dir));
        self.check_durable()?;
        let storage_key = self.storage_key()?;
        Ok(multiraft::Config {
            node: multiraft::NodeId(self.id),
            listen: self.listen.cluster,
            address: self.address.clone(),
            seeds: self.seeds.clone(),
            data_dir: self.data_dir.clone(),
            mark_dir: self.made_mark_dir()?,
            witness_file: self.checked_witness()?,
            earlier_witness_file: self.witness_dir.is_some().then(|| self.keys_dir.join(witness::WITNESS)),
            storage_key,
            ca_pem: read(KeyFile::Authority)?,
            cert_pem: read(KeyFile::NodeCertificate)?,
            key_pem: read(KeyFile::NodeKey)?,
            pins: pins::for_replication(&pins::read(&self.keys_dir)?),
            timing: multiraft::Timing {
                tick: self.settings.tick(),
                excuse_after: self.settings.excuse_after(),
                ..Default::default()
            },
        })
    }

    /// The token with which this node lets the admin token be reset, and does nothing else. It is derived
    /// from the storage key, so it grants nothing new: whoever can read a node's keys can already act as that
    /// node.
    pub fn reset_token(&self) -> Result<Secret> {
        Ok(Secret::new(hex::encode(derive(&self.storage_key()?, "reset-admin"))))
    }

    /// A profile that reaches this node from its own machine, with its reset token.
    pub fn reset_profile(&self) -> Result<Profile> {
        let listen = self.listen.admin;
        let (host, _) = self.address.rsplit_once(':').context("address")?;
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

    /// The DAP port's certificate, which is reloaded when its files change.
    pub fn dap_tls(&self) -> Result<Arc<Certificate>> {
        match &self.public_tls {
            Some(files) => files.clone().watch().context("public_tls"),
            None => self.admin_tls(),
        }
    }

    /// The admin port's certificate, which is reloaded when its files change.
    pub fn admin_tls(&self) -> Result<Arc<Certificate>> {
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

/// A folder in `/dev/shm`. Its name is derived from the node's own key, so no other node shares it.
fn default_mark_dir(storage_key: &[u8; 32]) -> PathBuf {
    let name = derive(storage_key, "mark_dir");
    format!("/dev/shm/splitsum-{}", hex::encode(&name.as_ref()[..12])).into()
}

/// Derives a secret for one purpose from the storage key. Storage derives its own keys from 12 random bytes,
/// so no purpose may have that length.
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

/// The file systems that live in memory, by the numbers that `statfs(2)` gives them.
const IN_MEMORY: [(u32, &str); 2] = [(0x0102_1994, "tmpfs"), (0x8584_58f6, "ramfs")];

/// The file whose presence says that the data of the node configured in `config_path` may be lost.
///
/// It is not a key of `node.toml` because 0.1.0 refuses keys that it does not know, and an upgraded node must be able
/// to go back.
fn disposable_marker(config_path: &Path) -> PathBuf {
    config_path.with_file_name("disposable")
}

/// Lets the node that is configured in `config_path` keep its data and keys in memory.
///
/// That lets a node run without a disk, and without waiting for one. It is off by default, since a reboot then loses
/// acknowledged reports. Use it only for tests and demonstrations (`journal/decisions/full-disks.md`).
pub fn declare_disposable(config_path: &Path) -> Result<()> {
    let marker = disposable_marker(config_path);
    if marker.exists() {
        return Ok(());
    }
    files::write(&marker, "This node's data and keys may be kept in memory, and lost.\n", Access::Public)
}

/// The name of the file system that holds `dir`, or would once it is created, if that one lives in memory.
fn in_memory_kind(dir: &Path) -> Result<Option<&'static str>> {
    let existing = dir.ancestors().find(|path| path.exists()).unwrap_or(dir);
    let found =
        rustix::fs::statfs(existing).with_context(|| format!("cannot read {}", existing.display()))?;
    Ok(IN_MEMORY.iter().find(|(number, _)| *number == found.f_type as u32).map(|(_, name)| *name))
}
