//! The operator's own certificate authority.
//!
//! It signs two certificates for each node, and neither can stand in for the other. The *node*
//! certificate bears only the node's internal name. The *server* certificate bears host names, never
//! an internal name, and is not valid for a TLS client.

use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use dap::{Role, Secret, Time};
use rcgen::{
    BasicConstraints, CertificateParams, DnType,
    ExtendedKeyUsagePurpose::{self, ClientAuth, ServerAuth},
    IsCa, Issuer, KeyPair, KeyUsagePurpose, PublicKeyData, SubjectPublicKeyInfo,
};
use rustls::pki_types::ServerName;
use serde::{Deserialize, Serialize};
use state::{
    NodeId,
    control::{Authority, KeyPin, Member},
};
use time::{Duration, OffsetDateTime};

/// How long the authority's own certificate is valid. Nothing renews it.
const AUTHORITY_LIFE: Duration = Duration::days(30 * 365);
/// How long a node's certificates are valid. The node renews them halfway through.
pub const CERTIFICATE_LIFE: Duration = Duration::days(10 * 365);

/// The public halves of a node's two keys, in PEM.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PublicKeys {
    /// The key for mutual TLS with other nodes.
    pub node: String,
    /// The key for the DAP and admin ports.
    pub server: String,
}

/// A node's two certificates, in PEM.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Certificates {
    /// The certificate for mutual TLS with other nodes.
    pub node: String,
    /// The certificate for the DAP and admin ports.
    pub server: String,
}

/// Generates a P-256 key. Every new connection costs a signature, and this is the cheapest that all browsers
/// take.
pub fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

/// Generates a new cluster's self-signed authority.
pub fn generate(role: Role) -> Result<Authority> {
    let key = new_key()?;
    let name = format!("splitsum {role} {:08x}", rand::random::<u32>());
    let mut params = params(&name, Vec::new(), OffsetDateTime::now_utc() + AUTHORITY_LIFE)?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    Ok(Authority { cert_pem: params.self_signed(&key)?.pem(), key_pem: Secret::new(key.serialize_pem()) })
}

/// Tells a cluster's authority from every other.
pub fn fingerprint(authority: &Authority) -> String {
    transport::fingerprint::short_hash(digest(&SHA256, authority.cert_pem.as_bytes()))
}

/// A node's request for certificates, checked before the node is given a number.
pub struct CertificateRequest {
    name: String,
    hosts: Vec<String>,
    node_key: SubjectPublicKeyInfo,
    server_key: SubjectPublicKeyInfo,
}

impl CertificateRequest {
    /// Validates a node's names, addresses and keys. The server certificate will also cover `cluster_url`, so
    /// that any node can serve that URL.
    pub fn new(member: &Member, cluster_url: &str, keys: &PublicKeys) -> Result<Self> {
        for (key, text) in [("name", &member.name), ("zone", &member.zone)] {
            let plain = text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.:".contains(&byte));
            ensure!(
                plain && (1..=255).contains(&text.len()) && !text.starts_with('.'),
                "{key}: {text:?} must be 1 to 255 letters, digits and `-_.:`, and not start with a dot"
            );
        }
        let address = member.address.parse::<http::uri::Authority>();
        ensure!(
            address.is_ok_and(|address| address.port().is_some()),
            "{:?} is not host:port",
            member.address
        );
        let mut hosts = [&member.url, &member.admin_url, cluster_url]
            .map(host_of)
            .into_iter()
            .collect::<Result<Vec<_>>>()?;
        if hosts.iter().any(|host| host == "127.0.0.1") {
            hosts.push("localhost".into());
        }
        hosts.sort();
        hosts.dedup();
        let read = |pem| SubjectPublicKeyInfo::from_pem(pem).context("a public key is not in PEM");
        Ok(Self {
            name: member.name.clone(),
            hosts,
            node_key: read(&keys.node)?,
            server_key: read(&keys.server)?,
        })
    }

    /// The hash of the node's key, by which other members recognise it.
    pub fn pin(&self) -> KeyPin {
        KeyPin(aggregator::token_hash(&self.node_key.subject_public_key_info()).0)
    }

    /// Issues both certificates for the node with this number. Their life counts from `now`.
    pub fn sign(&self, authority: &Authority, id: NodeId, now: Time) -> Result<Certificates> {
        let key = KeyPair::from_pem(str::from_utf8(authority.key_pem.expose())?)?;
        let issuer = Issuer::from_ca_cert_pem(&authority.cert_pem, key)?;
        let not_after = OffsetDateTime::from_unix_timestamp(now.0.try_into()?)? + CERTIFICATE_LIFE;
        let sign =
            |key: &SubjectPublicKeyInfo, names, usages: &[ExtendedKeyUsagePurpose]| -> Result<String> {
                let mut params = params(&format!("splitsum node {}", self.name), names, not_after)?;
                params.is_ca = IsCa::ExplicitNoCa;
                params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
                params.extended_key_usages = usages.into();
                params.use_authority_key_identifier_extension = true;
                Ok(params.signed_by(key, &issuer)?.pem())
            };
        Ok(Certificates {
            node: sign(
                &self.node_key,
                vec![multiraft::node_name(multiraft::NodeId(id.0))],
                &[ServerAuth, ClientAuth],
            )?,
            server: sign(&self.server_key, self.hosts.clone(), &[ServerAuth])?,
        })
    }
}

/// The fields that all certificates share. They keep `rcgen`'s start date, which is long ago, so that a clock
/// which is behind does not refuse them.
fn params(subject: &str, names: Vec<String>, not_after: OffsetDateTime) -> Result<CertificateParams> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name.push(DnType::CommonName, subject);
    params.not_after = not_after;
    params.serial_number = Some(rand::random::<[u8; 16]>().to_vec().into());
    Ok(params)
}

/// The host of an HTTPS URL, as a server certificate names it. A node's internal name is refused.
fn host_of(url: &str) -> Result<String> {
    ensure!(url.starts_with("https://"), "{url:?} must start with https://");
    let parsed: http::Uri = crate::url::base_url(url)?.parse()?;
    let host =
        parsed.host().unwrap_or_default().trim_matches(['[', ']']).trim_end_matches('.').to_ascii_lowercase();
    ensure!(ServerName::try_from(host.as_str()).is_ok(), "{host:?} is neither a host name nor an IP address");
    let without_digits = |name: &str| name.replace(|c: char| c.is_ascii_digit(), "");
    ensure!(
        without_digits(&host) != without_digits(&multiraft::node_name(multiraft::NodeId(0))),
        "{host:?} is a name that nodes use among themselves"
    );
    Ok(host)
}
