//! Looks into a ClientHello (RFC 8446, section 4.1.2) before rustls does.
//!
//! The answers are only forecasts, such as of the key that rustls will choose, so nothing here is validated.

use rustls::{ContentType, HandshakeType, NamedGroup};

const ALPN_EXTENSION: u16 = 16;
const ENCRYPT_THEN_MAC_EXTENSION: u16 = 22;
const KEY_SHARE_EXTENSION: u16 = 51;

/// Whether the hello offers both versions of HTTP, as every browser's does, and is not OpenSSL's, as most proxies' are.
/// Of the common libraries only that one asks for encrypt-then-MAC.
pub(crate) fn may_be_browser(start: &[u8]) -> bool {
    extension(start, ALPN_EXTENSION).is_some_and(|names| names.0.ends_with(b"\x02h2\x08http/1.1"))
        && extension(start, ENCRYPT_THEN_MAC_EXTENSION).is_none()
}

/// The hybrid share's X25519 half, or else the plain share. `start` is what has arrived of the connection.
pub(crate) fn x25519_share(start: &[u8]) -> Option<[u8; 32]> {
    let mut shares = extension(start, KEY_SHARE_EXTENSION)?.vector(2)?;
    let mut plain = None;
    while let Some((group, share)) = shares.entry() {
        match NamedGroup::from(group) {
            NamedGroup::X25519MLKEM768 => return share.0.last_chunk().copied(),
            NamedGroup::X25519 => plain = share.0.try_into().ok(),
            _ => {}
        }
    }
    plain
}

fn extension(start: &[u8], wanted: u16) -> Option<Fields<'_>> {
    let mut fields = Fields(start);
    let record = fields.take(5)?;
    let message = fields.take(4)?;
    if (record[0].into(), message[0].into()) != (ContentType::Handshake, HandshakeType::ClientHello) {
        return None;
    }
    let _version_and_random = fields.take(2 + 32)?;
    let _session = fields.vector(1)?;
    let _suites = fields.vector(2)?;
    let _compression = fields.vector(1)?;
    let _extensions_length = fields.take(2)?;
    Some(std::iter::from_fn(|| fields.entry()).find(|(kind, _)| *kind == wanted)?.1)
}

/// A cursor over fields in TLS's encoding.
struct Fields<'a>(&'a [u8]);

impl<'a> Fields<'a> {
    fn take(&mut self, length: usize) -> Option<&'a [u8]> {
        self.0.split_off(..length)
    }

    fn number(&mut self, width: usize) -> Option<u16> {
        Some(self.take(width)?.iter().fold(0, |number, &byte| number << 8 | u16::from(byte)))
    }

    fn vector(&mut self, length_width: usize) -> Option<Self> {
        let length = self.number(length_width)?;
        self.take(length.into()).map(Self)
    }

    /// An extension or a key share: its type, and its body.
    fn entry(&mut self) -> Option<(u16, Self)> {
        Some((self.number(2)?, self.vector(2)?))
    }
}
