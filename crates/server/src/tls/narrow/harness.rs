//! Turns any bytes into what a client may send in a narrow handshake, for the fuzzer.
//!
//! A fuzzer would never get nested lengths or a record's tag right by itself. So its bytes are a script of steps, each with a
//! code and a short text.

use super::{
    offer::{ALPN, COMPRESSION, GROUPS, KEY_SHARE, SCHEMES, SHARE_BYTES, VERSIONS},
    *,
};
use crate::tls::hello::{ClientKeys, Fields};

/// Panics if the hello or the records that `script` describes are read wrongly.
#[cfg_attr(not(feature = "fuzzing"), allow(unreachable_pub))]
pub fn fuzz_handshake(script: &[u8]) {
    check_hello(script);
    check_hello(&hello(script));
    check_finished(script);
}

fn steps(script: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    let mut fields = Fields(script);
    std::iter::from_fn(move || Some((fields.take(1)?[0].into(), fields.vector(1)?.0))).take(100)
}

/// A sound hello, whose lists and extensions the steps add to or replace.
pub(super) fn hello(script: &[u8]) -> Vec<u8> {
    let mut shares = GROUP.to_vec();
    put_vector(&mut shares, 2, |share| share.extend([1; SHARE_BYTES]));
    // Each has its type, the width of its list's length, and the list.
    let mut extensions = vec![
        (GROUPS, 2, GROUP.to_vec()),
        (SCHEMES, 2, SCHEME.to_vec()),
        (VERSIONS, 1, VERSION.to_vec()),
        (COMPRESSION, 1, BROTLI.to_vec()),
        (ALPN, 2, [&[8], PROTOCOL].concat()),
        (KEY_SHARE, 2, shares),
    ];
    let (mut lists, mut damage) = ([(1, vec![0; 32]), (2, SUITE.to_vec()), (1, vec![0])], Vec::new());
    for (code, text) in steps(script) {
        let place = code / 8 % extensions.len();
        match code % 8 {
            0 => extensions[place].2.extend(text),
            1 => _ = extensions[place].2.splice(..0, text.to_vec()),
            2 => extensions[place].2 = text.into(),
            3 => extensions[place].1 = text.len() % 3,
            4 => extensions.extend(text.split_first().map(|(&kind, data)| (kind.into(), 0, data.into()))),
            5 => lists[place % 3].1.extend(text),
            6 => extensions.swap(0, place),
            _ => damage.extend(text.first_chunk::<2>().copied()),
        }
    }
    let mut start = vec![22, 3, 1];
    put_vector(&mut start, 2, |record| {
        put_message(record, HandshakeType::ClientHello, |body| {
            body.extend(LEGACY_VERSION.into_iter().chain([0; 32]));
            lists.iter().for_each(|(width, list)| put_vector(body, *width, |out| out.extend(list)));
            put_vector(body, 2, |out| {
                for (kind, width, list) in &extensions {
                    put_extension(out, *kind, |data| put_vector(data, *width, |out| out.extend(list)));
                }
            });
        });
    });
    for [at, byte] in damage {
        start.get_mut(usize::from(at)).into_iter().for_each(|it| *it = byte);
    }
    start
}

/// A hello that is taken must be hashed whole, and have the share for which the batch makes an exchange.
fn check_hello(start: &[u8]) {
    let Some(offer) = Offer::parse(start) else { return };
    assert_eq!((offer.message, &offer.session[..]), (&start[5..], &start[44..76]));
    assert_eq!(offer.share, ClientKeys::forecast(start).share());
    assert!(Offer::parse(&start[..start.len() - 1]).is_none());
    assert!(Offer::parse(&[start, &[0]].concat()).is_none());
}

/// Only encrypted handshake records that add up to the right Finished may confirm a handshake.
fn check_finished(script: &[u8]) {
    let keys = || Secret::from(&[1; 32].into()).keys();
    // `sent` has where each encrypted record ends, and what it holds.
    let (wanted, mut input, mut sent) = ([22; 36], Vec::new(), Vec::new());
    for (code, text) in steps(script) {
        let inner = match code % 3 {
            0 => [&vec![22; code / 3], text].concat(),
            1 => text.into(),
            _ => {
                input.extend(text);
                continue;
            }
        };
        let (header, mut body) = (rustls::crypto::cipher::make_tls13_aad(inner.len() + 16), inner.clone());
        let tag = keys().context(sent.len() as u8, &header).seal(&mut body);
        input.extend([&header[..], &body, &tag].concat());
        sent.push((input.len(), inner));
    }
    let handshake = Unconfirmed::new(keys(), wanted, [[2; 32].into(), [3; 32].into()]);
    let Ok((used, Progress::Confirmed(_))) = handshake.open(&mut input, &mut Vec::new()) else { return };
    let mut given = Vec::new();
    for (_, mut inner) in sent.into_iter().take_while(|&(end, _)| end <= used) {
        while inner.pop_if(|byte| *byte == 0).is_some() {}
        assert_eq!(inner.pop(), Some(ContentType::Handshake.into()));
        given.extend(inner);
    }
    assert_eq!(given, wanted);
}
