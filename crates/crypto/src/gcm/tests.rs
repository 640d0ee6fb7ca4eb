use rand::prelude::*;

use super::*;

/// The portable back end is AWS-LC. The lengths reach past the first carries of the block counter.
#[test]
fn every_length_agrees_with_the_library_and_any_flipped_bit_is_found() {
    let mut rng = StdRng::seed_from_u64(1);
    for len in (0..1100).chain([4_097, 16_385, 1_100_000]) {
        let (mut aad, mut plain) = (vec![0; len * 7 % 601], vec![0; len]);
        rng.fill_bytes(&mut aad);
        rng.fill_bytes(&mut plain);
        let library =
            Context { backend: Backend::PORTABLE, key: &rng.random(), nonce: rng.random(), aad: &aad };
        let mut expected = plain.clone();
        let tag = library.seal(&mut expected);
        for backend in Backend::available() {
            let (context, mut sealed, mut out) =
                (Context { backend, ..library }, plain.clone(), vec![1; len]);
            assert_eq!((context.seal(&mut sealed), &sealed), (tag, &expected), "{len} bytes on {backend:?}");
            assert_eq!((context.open(&sealed, &tag, &mut out), &out), (Ok(()), &plain));
            out.copy_from_slice(&sealed);
            assert_eq!((context.open_in_place(&mut out, &tag), &out), (Ok(()), &plain));

            let mut whole = [&aad[..], &sealed, &tag].concat();
            *whole.choose_mut(&mut rng).unwrap() ^= 1 << rng.random_range(0..8);
            let (aad, rest) = whole.split_at(aad.len());
            let (body, tag) = rest.split_last_chunk().unwrap();
            assert_eq!(Context { aad, ..context }.open(body, tag, &mut out), Err(Forged));
            let mut text = body.to_vec();
            assert_eq!(Context { aad, ..context }.open_in_place(&mut text, tag), Err(Forged));
            assert!(out.iter().chain(&text).all(|&byte| byte == 0), "plaintext is left on {backend:?}");
        }
    }
}

#[test]
fn a_block_of_zeros_under_a_key_of_zeros_has_the_known_tag() {
    for backend in Backend::available() {
        let mut text = [0; 16];
        let tag = Context { backend, key: &[0; 16], nonce: [0; 12], aad: &[] }.seal(&mut text);
        assert_eq!(
            [text, tag].map(hex::encode),
            ["0388dace60b6a392f328c2b971b2fe78", "ab6e47d42cec13bdf53a67b21257bddf"]
        );
    }
}
