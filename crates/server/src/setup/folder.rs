//! A new node's folder: its configuration, and the keys that it makes for itself.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use admin::{
    authority::{Certificates, PublicKeys, new_key},
    files::{self, Access, LockedDir},
};
use anyhow::{Context, Result, ensure};
use rcgen::KeyPair;
use state::{NodeId, control::Member};

use super::unfinished::{Resource, Unfinished};
use crate::config::{CertificateFiles, Config, KeyFile, Listen, address::is_private, declare_disposable};

/// What Debian and others map a machine's own name to, while other machines resolve its real address.
const OWN_NAME: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 1, 1));

/// The operator's choices for a new node.
#[derive(Clone, Debug)]
pub struct NodePlan {
    /// Its name, its zone, and the addresses that others dial, which may differ from `listen`.
    pub member: Member,
    /// The local addresses of its ports.
    pub listen: Listen,
    /// Where its data goes, if not `data` in its folder.
    pub data_dir: Option<PathBuf>,
    /// Where its keys go, if not `keys` in its folder.
    pub keys_dir: Option<PathBuf>,
    /// Where its marks go, if not in `/dev/shm`.
    pub mark_dir: Option<PathBuf>,
    /// Where its witness goes, if not beside its keys.
    pub witness_dir: Option<PathBuf>,
    /// A certificate for DAP clients, in place of the one under the cluster's own authority.
    pub public_tls: Option<CertificateFiles>,
    /// The `[settings]` that differ from their defaults.
    pub settings: toml::Table,
    /// Whether the data and keys may be kept in memory.
    pub is_disposable: bool,
}

impl NodePlan {
    /// Checks `plan`, locks the node's folder and generates its keys, all before the cluster hears of the
    /// node.
    pub fn new(name: &str, host: &str, port: u16) -> Result<Self> {
        ensure!(
            (1..=u16::MAX - 3).contains(&port),
            "the port must be from 1 to 65532, since a node uses four"
        );
        let host = host.trim().trim_matches(['[', ']']);
        let addresses =
            (host, port).to_socket_addrs().with_context(|| format!("cannot resolve the host {host:?}"))?;
        let ip = addresses
            .map(|address| address.ip())
            .min()
            .with_context(|| format!("{host:?} has no address"))?;
        ensure!(
            !ip.is_unspecified(),
            "the host must be an address at which other nodes reach this one, not {ip}"
        );
        ensure!(
            ip != OWN_NAME || host.parse::<IpAddr>().is_ok(),
            "{host:?} is the loopback address {ip} on this machine, where no other node could reach it: give that \
             name the machine's real address in /etc/hosts, or use that address as the host"
        );
        let loopback = IpAddr::from(Ipv4Addr::LOCALHOST);
        let everywhere =
            if ip.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let bracketed = if host.contains(':') { format!("[{host}]") } else { host.into() };
        let (admin_ip, admin_host) =
            if is_private(ip) { (ip, bracketed.clone()) } else { (loopback, loopback.to_string()) };
        Ok(Self {
            member: Member {
                name: name.into(),
                zone: host.into(),
                address: format!("{bracketed}:{}", port + 3),
                url: format!("https://{bracketed}:{port}/"),
                admin_url: format!("https://{admin_host}:{}/", port + 1),
            },
            listen: Listen {
                dap: SocketAddr::new(if ip.is_loopback() { ip } else { everywhere }, port),
                admin: SocketAddr::new(admin_ip, port + 1),
                metrics: SocketAddr::new(if ip.is_loopback() { ip } else { loopback }, port + 2),
                cluster: SocketAddr::new(ip, port + 3),
            },
            data_dir: None,
            keys_dir: None,
            mark_dir: None,
            witness_dir: None,
            public_tls: None,
            settings: toml::Table::new(),
            is_disposable: false,
        })
    }

    /// Fails if the node is for production, and the operator has not said where its witness goes. The default, beside the keys,
    /// is usually in each snapshot of the machine. A node on loopback shares one machine with its whole cluster, so it is a trial.
    pub fn check_witness_is_placed(&self) -> Result<()> {
        ensure!(
            self.witness_dir.is_some() || self.is_disposable || self.listen.cluster.ip().is_loopback(),
            "give --witness-dir: a folder on a volume that outlasts a reboot, and is left out of every snapshot and backup of \
             this machine. The node keeps a small file there, which shows when its data has been put back from an old copy"
        );
        Ok(())
    }

    /// Whether the keys will be on another file system than the data, for a node in the operator's folder `dir`.
    pub fn keeps_keys_apart(&self, dir: &Path) -> bool {
        let device = |chosen: &Option<PathBuf>| {
            let path = std::path::absolute(chosen.clone().unwrap_or_else(|| self.config_path(dir))).ok()?;
            path.ancestors().find_map(|folder| folder.metadata().ok()).map(|found| found.dev())
        };
        device(&self.keys_dir) != device(&self.data_dir)
    }

    /// Where the node's configuration goes, within its operator's folder.
    pub fn config_path(&self, dir: &Path) -> PathBuf {
        dir.join(&self.member.name).join("node.toml")
    }
}

/// A node that has its keys, and awaits its number and certificates.
pub(super) struct PendingNode<'a> {
    plan: &'a NodePlan,
    path: PathBuf,
    pub config: Config,
    node_key: KeyPair,
    server_key: KeyPair,
    /// The hold on the data directory, for a set-up that writes there.
    pub data: Option<Unfinished>,
    _keys: Option<Unfinished>,
    /// On the node's folder. It is declared last, so that it is dropped last.
    _lock: LockedDir,
}

impl<'a> PendingNode<'a> {
    /// Finds what is wrong with `plan` before the cluster hears of the node.
    pub(super) async fn new(dir: &Path, plan: &'a NodePlan) -> Result<Self> {
        let name = &plan.member.name;
        ensure!(
            Path::new(name).file_name() == Some(name.as_ref()),
            "name: {name:?} cannot name the node's folder"
        );
        let path = std::path::absolute(plan.config_path(dir))?;
        let lock = LockedDir::around(&path).await?;
        ensure!(
            !path.exists(),
            "{0} exists already: start that node with `splitsum node --config {0}`",
            path.display()
        );
        let config = Config {
            name: plan.member.name.clone(),
            id: 1,
            address: plan.member.address.clone(),
            seeds: Vec::new(),
            data_dir: plan.data_dir.clone().unwrap_or_else(|| "data".into()),
            keys_dir: plan.keys_dir.clone().unwrap_or_else(|| "keys".into()),
            mark_dir: plan.mark_dir.clone(),
            witness_dir: plan.witness_dir.clone(),
            listen: plan.listen,
            public_tls: plan.public_tls.clone(),
            settings: files::parse_toml(&plan.settings.to_string(), "[settings]")?,
            is_disposable: plan.is_disposable,
        };
        let placed = config.clone().placed_at(&path)?;
        placed.check_durable()?;
        let Config { data_dir, keys_dir, witness_dir, .. } = placed;
        if let Some(dir) = witness_dir {
            files::create_private_dir(&dir).context("witness_dir")?;
            rustix::fs::access(&dir, rustix::fs::Access::WRITE_OK)
                .with_context(|| format!("witness_dir: cannot write in {}", dir.display()))?;
        }
        // A folder that the operator names may be another node's, whose data is lost with its storage key.
        let keys = plan
            .keys_dir
            .is_some()
            .then(|| Unfinished::begin(Resource::Keys, &keys_dir, &path))
            .transpose()?;
        let data = Some(Unfinished::begin(Resource::Data, &data_dir, &path)?);
        plan.public_tls.iter().try_for_each(|tls| tls.read().map(drop))?;
        Ok(Self {
            plan,
            path,
            config,
            node_key: new_key()?,
            server_key: new_key()?,
            data,
            _keys: keys,
            _lock: lock,
        })
    }

    pub(super) fn public_keys(&self) -> PublicKeys {
        PublicKeys { node: self.node_key.public_key_pem(), server: self.server_key.public_key_pem() }
    }

    /// Writes the keys, and returns a configuration that runs with them.
    pub(super) fn write_keys(
        &mut self,
        id: NodeId,
        ca_pem: &str,
        certificates: &Certificates,
    ) -> Result<Config> {
        self.config.id = id.0;
        let config = self.config.clone().placed_at(&self.path)?;
        files::create_private_dir(&config.keys_dir)?;
        files::create_private_dir(&config.data_dir)?;
        let write =
            |file: KeyFile, text: &str, access| files::write(&file.within(&config.keys_dir), text, access);
        write(KeyFile::Authority, ca_pem, Access::Public)?;
        write(KeyFile::NodeCertificate, &certificates.node, Access::Public)?;
        write(KeyFile::ServerCertificate, &certificates.server, Access::Public)?;
        write(KeyFile::NodeKey, &self.node_key.serialize_pem(), Access::Private)?;
        write(KeyFile::ServerKey, &self.server_key.serialize_pem(), Access::Private)?;
        write(KeyFile::StorageKey, &(hex::encode(rand::random::<[u8; 32]>()) + "\n"), Access::Private)?;
        // A set-up that was killed may have left a witness beside the keys, which only its own storage key could read.
        _ = std::fs::remove_file(Config { witness_dir: None, ..config.clone() }.witness_path()?);
        config.make_witness()?;
        Ok(config)
    }

    /// Writes `node.toml`. This is the last step, so that a configuration exists only for a node that is
    /// whole.
    pub(super) fn write_config(self) -> Result<PathBuf> {
        if self.plan.is_disposable {
            declare_disposable(&self.path)?;
        }
        let text = format!("{}\n[settings]\n{}", toml::to_string(&self.config)?, self.plan.settings);
        files::write(&self.path, text, Access::Public)?;
        Ok(self.path)
    }
}
