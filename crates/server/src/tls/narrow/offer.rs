//! Recognises a ClientHello that the narrow handshake can answer (RFC 8446, section 4.1.2).

use super::{BROTLI, GROUP, LEGACY_VERSION, PROTOCOL, SCHEME, SUITE, VERSION};
use crate::tls::hello::Fields;

pub(super) const GROUPS: u16 = 10;
pub(super) const SCHEMES: u16 = 13;
pub(super) const ALPN: u16 = 16;
pub(super) const COMPRESSION: u16 = 27;
pub(super) const VERSIONS: u16 = 43;
pub(super) const KEY_SHARE: u16 = 51;
/// Extensions that would change the handshake: two for the types of certificates, then a pre-shared key, early data and a cookie.
const UNUSUAL: [u16; 5] = [19, 20, 41, 42, 44];
/// Twice as many as a browser sends.
const MAX_EXTENSIONS: usize = 40;
/// ML-KEM's key and X25519's.
pub(super) const SHARE_BYTES: usize = size_of::<crypto::mlkem::Key>() + 32;

/// A hello that offers all that the narrow handshake chooses.
pub(super) struct Offer<'a> {
    /// All of it, without its record's header.
    pub message: &'a [u8],
    pub session: &'a [u8; 32],
    pub share: &'a [u8; SHARE_BYTES],
    pub takes_brotli: bool,
}

impl<'a> Offer<'a> {
    /// `start` must be one whole record, with nothing in it but the hello.
    pub(super) fn parse(start: &'a [u8]) -> Option<Self> {
        let [22, 3, 1 | 3, record @ ..] = start else { return None };
        let message = whole(record, 2)?;
        let mut body = Fields(whole(message.strip_prefix(&[1])?, 3)?.strip_prefix(&LEGACY_VERSION)?);
        let _random = body.take(32)?;
        let session = body.vector(1)?.0.try_into().ok()?;
        if !names(body.vector(2)?.0, SUITE)? || body.vector(1)?.0 != [0] {
            return None;
        }
        let (mut extensions, mut seen, mut count) = (Fields(whole(body.0, 2)?), [0; MAX_EXTENSIONS], 0);
        let [mut has_group, mut has_scheme, mut has_protocol, mut has_version, mut takes_brotli] = [false; 5];
        let mut share = None;
        while !extensions.0.is_empty() {
            let (kind, Fields(data)) = extensions.entry()?;
            if seen[..count].contains(&kind) || UNUSUAL.contains(&kind) {
                return None;
            }
            *seen.get_mut(count)? = kind;
            count += 1;
            match kind {
                GROUPS => has_group = names(whole(data, 2)?, GROUP)?,
                SCHEMES => has_scheme = names(whole(data, 2)?, SCHEME)?,
                VERSIONS => has_version = names(whole(data, 1)?, VERSION)?,
                COMPRESSION => takes_brotli = names(whole(data, 1)?, BROTLI)?,
                ALPN => has_protocol = offers_protocol(Fields(whole(data, 2)?))?,
                KEY_SHARE => share = Some(only_share(Fields(whole(data, 2)?))?),
                _ => {}
            }
        }
        let offer = Self { message, session, share: share?.try_into().ok()?, takes_brotli };
        (has_group && has_scheme && has_protocol && has_version).then_some(offer)
    }
}

/// The contents of a vector that fills all of `bytes`.
fn whole(bytes: &[u8], length_width: usize) -> Option<&[u8]> {
    let mut fields = Fields(bytes);
    let contents = fields.vector(length_width)?.0;
    fields.0.is_empty().then_some(contents)
}

/// Whether a list of codes has this one, unless it is malformed.
fn names(list: &[u8], code: [u8; 2]) -> Option<bool> {
    let (codes @ [_, ..], []) = list.as_chunks() else { return None };
    Some(codes.contains(&code))
}

fn offers_protocol(mut list: Fields<'_>) -> Option<bool> {
    let mut is_offered = false;
    while !list.0.is_empty() {
        is_offered |= list.vector(1).filter(|name| !name.0.is_empty())?.0 == PROTOCOL;
    }
    Some(is_offered)
}

/// The hybrid's share, if there is just one.
fn only_share(mut list: Fields<'_>) -> Option<&[u8]> {
    let mut found = None;
    while !list.0.is_empty() {
        let (group, Fields(share)) = list.entry()?;
        if share.is_empty() || (group.to_be_bytes() == GROUP && found.replace(share).is_some()) {
            return None;
        }
    }
    found
}
