//! The manual's relay: stock nginx, with the configuration that the manual shows.

use std::{fs, net::TcpListener, path::PathBuf};

use tokio::{
    net::TcpStream,
    process::{Child, Command},
};

use super::{
    Clusters,
    common::{address_of, eventually},
};

/// A relay before all of the Leader's nodes. It ends when it is dropped.
pub struct Relay {
    pub url: String,
    /// Its own certificate.
    pub ca: PathBuf,
    log: PathBuf,
    _nginx: Child,
}

impl Relay {
    pub async fn start(clusters: &Clusters) -> Self {
        let (dir, leader) = (clusters.dir(), &clusters.local.leader);
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        fs::write(dir.join("relay.pem"), identity.cert.pem()).unwrap();
        fs::write(dir.join("relay.key"), identity.signing_key.serialize_pem()).unwrap();
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let servers = String::from_iter(
            leader.node_urls().map(|url| format!("server {} max_fails=0 max_conns=200;", address_of(&url))),
        );
        let manual = include_str!("../../docs/guides/relay.md");
        let mut config = manual.split("```nginx").nth(1).unwrap().split("```").next().unwrap().to_owned();
        for (theirs, ours) in [
            ("server leader.example:443 max_fails=0 max_conns=200;", servers),
            ("leader.example", "localhost".into()),
            ("listen 443", format!("listen {address}")),
            ("/etc/ssl/certs/ca-certificates.crt", leader.ca.display().to_string()),
            ("access_log off", "access_log relay.log".into()),
        ] {
            assert!(config.contains(theirs), "{theirs}");
            config = config.replace(theirs, &ours);
        }
        let config = format!(
            "daemon off; master_process off; pid nginx.pid; events {{}}\n\
             http {{ client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; \
             scgi_temp_path .; access_log off; {config} }}"
        );
        fs::write(dir.join("nginx.conf"), config).unwrap();
        let mut nginx = Command::new("nginx");
        nginx.arg("-p").arg(dir).args(["-e", "stderr", "-c", "nginx.conf"]).kill_on_drop(true);
        let mut nginx = nginx.spawn().expect("nginx is installed");
        eventually("nginx listens", async || {
            assert!(nginx.try_wait().unwrap().is_none(), "nginx has ended");
            TcpStream::connect(address).await.is_ok()
        })
        .await;
        Self {
            url: format!("https://{address}/"),
            ca: dir.join("relay.pem"),
            log: dir.join("relay.log"),
            _nginx: nginx,
        }
    }

    /// How many requests it has passed on with success.
    pub fn requests(&self) -> usize {
        fs::read_to_string(&self.log).unwrap().matches("\" 200 ").count()
    }
}
