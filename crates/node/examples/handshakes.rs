//! The server's CPU for one TLS connection in memory, by certificate, key exchange, suite, HKDF and resumption.

use rustls::{
    crypto::{
        aws_lc_rs::{self as lc, cipher_suite as cs, kx_group as kx},
        *,
    },
    pki_types::*,
    *,
};
use std::{
    io::{Read, Write},
    sync::Arc,
};
fn cpu() -> f64 {
    let t = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    t.tv_sec as f64 * 1e6 + t.tv_nsec as f64 / 1e3
}
fn pump(a: &mut Connection, b: &mut Vec<u8>) {
    while a.wants_write() {
        a.write_tls(b).unwrap();
    }
}
fn feed(a: &mut Connection, b: &mut Vec<u8>) {
    let mut s = &b[..];
    while !s.is_empty() {
        a.read_tls(&mut s).unwrap();
        a.process_new_packets().unwrap();
    }
    b.clear();
}
#[inline(never)]
fn server_side<T>(total: &mut f64, f: impl FnOnce() -> T) -> T {
    let t = cpu();
    let r = f();
    *total += cpu() - t;
    r
}
fn run(
    name: &str,
    alg: &'static rcgen::SignatureAlgorithm,
    groups: &[&'static dyn SupportedKxGroup],
    suite: SupportedCipherSuite,
    resume: u8,
    sp: CryptoProvider,
) -> (String, Box<dyn Fn() -> f64>) {
    let key = rcgen::KeyPair::generate_for(alg).unwrap();
    let cert = rcgen::CertificateParams::new(["localhost".to_string()]).unwrap().self_signed(&key).unwrap();
    let mut s = ServerConfig::builder_with_provider(sp.into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![cert.der().clone()], PrivatePkcs8KeyDer::from(key.serialize_der()).into())
        .unwrap();
    s.session_storage = Arc::new(server::NoServerSessionStorage {});
    s.send_tls13_tickets = 0;
    if resume > 0 {
        s.ticketer = lc::Ticketer::new().unwrap();
        s.send_tls13_tickets = 1;
    }
    let mut roots = RootCertStore::empty();
    roots.add(cert.der().clone()).unwrap();
    let mut c = ClientConfig::builder_with_provider(
        CryptoProvider { kx_groups: groups.to_vec(), cipher_suites: vec![suite], ..lc::default_provider() }
            .into(),
    )
    .with_safe_default_protocol_versions()
    .unwrap()
    .with_root_certificates(roots)
    .with_no_client_auth();
    if resume < 2 {
        c.resumption = client::Resumption::disabled();
    }
    let (s, c) = (Arc::new(s), Arc::new(c));
    (
        name.into(),
        Box::new(move || {
            let mut total = 0.0;
            for _ in 0..8 {
                let mut cl: Connection =
                    ClientConnection::new(c.clone(), "localhost".try_into().unwrap()).unwrap().into();
                let mut w = Vec::with_capacity(8192);
                cl.writer().write_all(&[7; 1400]).unwrap();
                let mut sv: Connection =
                    server_side(&mut total, || ServerConnection::new(s.clone()).unwrap().into());
                while sv.is_handshaking() {
                    pump(&mut cl, &mut w);
                    server_side(&mut total, || {
                        feed(&mut sv, &mut w);
                        pump(&mut sv, &mut w);
                    });
                    feed(&mut cl, &mut w);
                }
                server_side(&mut total, || {
                    sv.reader().read_exact(&mut [0; 1400]).unwrap();
                    sv.writer().write_all(&[1; 100]).unwrap();
                    pump(&mut sv, &mut w);
                    drop(sv)
                });
            }
            total / 8.0
        }),
    )
}
fn main() {
    let (p256, a128, d) =
        (&rcgen::PKCS_ECDSA_P256_SHA256, cs::TLS13_AES_128_GCM_SHA256, lc::default_provider);
    let h = &[kx::X25519MLKEM768][..];
    let all = [
        run("base", p256, h, a128, 0, d()),
        run("hk stock", p256, h, a128, 0, d()),
        run("hk once", p256, h, a128, 0, with(&Once)),
        run("hk awshmac", p256, h, a128, 0, with(&tls13::HkdfUsingHmac(&Aws))),
        run("hk rustcrypto", p256, h, a128, 0, with(&tls13::HkdfUsingHmac(&Rc))),
        run("p384 cert", &rcgen::PKCS_ECDSA_P384_SHA384, h, a128, 0, d()),
        run("ed25519 cert", &rcgen::PKCS_ED25519, h, a128, 0, d()),
        run("rsa cert", &rcgen::PKCS_RSA_SHA256, h, a128, 0, d()),
        run("x25519", p256, &[kx::X25519], a128, 0, d()),
        run("p256 kx", p256, &[kx::SECP256R1], a128, 0, d()),
        run("p384 kx", p256, &[kx::SECP384R1], a128, 0, d()),
        run("old browser", p256, &[kx::X25519, kx::SECP256R1, kx::SECP384R1], a128, 0, d()),
        run("aes256", p256, h, cs::TLS13_AES_256_GCM_SHA384, 0, d()),
        run("chacha", p256, h, cs::TLS13_CHACHA20_POLY1305_SHA256, 0, d()),
        run("ticket issued", p256, h, a128, 1, d()),
        run("resumed", p256, h, a128, 2, d()),
        run("rsa resumed", &rcgen::PKCS_RSA_SHA256, h, a128, 2, d()),
    ];
    let mut r = vec![vec![]; all.len()];
    for _ in 0..300 {
        for (i, a) in all.iter().enumerate() {
            r[i].push(a.1())
        }
    }
    for (a, r) in all.iter().zip(&mut r) {
        r.sort_by(f64::total_cmp);
        println!("{:20} p5 {:.1} median {:.1}", a.0, r[15], r[150]);
    }
}

use rustls::crypto::hmac as rh;
use rustls::crypto::tls13::{self, Hkdf, HkdfExpander, OkmBlock};
fn stock() -> &'static Tls13CipherSuite {
    cs::TLS13_AES_128_GCM_SHA256.tls13().unwrap()
}
fn with(h: &'static dyn Hkdf) -> CryptoProvider {
    let s = stock();
    let t = Box::leak(Box::new(Tls13CipherSuite {
        common: CipherSuiteCommon { ..s.common },
        hkdf_provider: h,
        aead_alg: s.aead_alg,
        quic: None,
    }));
    CryptoProvider { cipher_suites: vec![SupportedCipherSuite::Tls13(t)], ..lc::default_provider() }
}
struct Once;
impl Hkdf for Once {
    fn extract_from_zero_ikm(&self, salt: Option<&[u8]>) -> Box<dyn HkdfExpander> {
        self.extract_from_secret(salt, &[0; 32])
    }
    fn extract_from_secret(&self, salt: Option<&[u8]>, secret: &[u8]) -> Box<dyn HkdfExpander> {
        self.expander_for_okm(&OkmBlock::new(
            self.hmac_sign(&OkmBlock::new(salt.unwrap_or(&[0; 32])), secret).as_ref(),
        ))
    }
    fn expander_for_okm(&self, o: &OkmBlock) -> Box<dyn HkdfExpander> {
        stock().hkdf_provider.expander_for_okm(o)
    }
    fn hmac_sign(&self, k: &OkmBlock, m: &[u8]) -> rh::Tag {
        stock().hkdf_provider.hmac_sign(k, m)
    }
}
struct Aws;
struct AK(::aws_lc_rs::hmac::Key);
impl rh::Hmac for Aws {
    fn with_key(&self, k: &[u8]) -> Box<dyn rh::Key> {
        Box::new(AK(::aws_lc_rs::hmac::Key::new(::aws_lc_rs::hmac::HMAC_SHA256, k)))
    }
    fn hash_output_len(&self) -> usize {
        32
    }
}
impl rh::Key for AK {
    fn sign_concat(&self, a: &[u8], m: &[&[u8]], z: &[u8]) -> rh::Tag {
        let mut c = ::aws_lc_rs::hmac::Context::with_key(&self.0);
        c.update(a);
        for x in m {
            c.update(x)
        }
        c.update(z);
        rh::Tag::new(c.sign().as_ref())
    }
    fn tag_len(&self) -> usize {
        32
    }
}
use ::hmac::{KeyInit, Mac};
struct Rc;
struct RK(::hmac::Hmac<sha2::Sha256>);
impl rh::Hmac for Rc {
    fn with_key(&self, k: &[u8]) -> Box<dyn rh::Key> {
        Box::new(RK(KeyInit::new_from_slice(k).unwrap()))
    }
    fn hash_output_len(&self) -> usize {
        32
    }
}
impl rh::Key for RK {
    fn sign_concat(&self, a: &[u8], m: &[&[u8]], z: &[u8]) -> rh::Tag {
        let mut c = self.0.clone();
        c.update(a);
        for x in m {
            c.update(x)
        }
        c.update(z);
        rh::Tag::new(&c.finalize().into_bytes())
    }
    fn tag_len(&self) -> usize {
        32
    }
}
