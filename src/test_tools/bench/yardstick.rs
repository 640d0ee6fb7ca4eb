//! How fast this processor is: both sides' cryptography for one Histogram(32) report, on one thread, with
//! the stock `hpke` and `prio` crates. Figures from different processors are compared through it.

use std::{
    hint::black_box,
    time::{Duration, Instant},
};

use hpke::{Kem, OpModeR, OpModeS, aead::AesGcm128, kdf::HkdfSha256, kem::X25519HkdfSha256 as X25519};
use prio::{
    codec::{Encode, ParameterizedDecode},
    vdaf::{Aggregator, Client, prio3::Prio3},
};

const CONTEXT: &[u8] = b"yardstick";
const REPORTS: u32 = 200;
const ROUNDS: usize = 9;

/// The median over a few rounds.
pub fn measure() -> anyhow::Result<Duration> {
    let vdaf = Prio3::new_histogram(2, 32, 6)?;
    let (private, public) = X25519::gen_keypair();
    let (verify_key, nonce) = (rand::random(), rand::random());
    let (public_share, shares) = vdaf.shard(CONTEXT, &7, &nonce)?;
    let seal = |plaintext: Vec<u8>| {
        hpke::single_shot_seal::<AesGcm128, HkdfSha256, X25519>(
            &OpModeS::Base,
            &public,
            CONTEXT,
            &plaintext,
            &nonce,
        )
    };
    let sealed = [seal(shares[0].get_encoded()?)?, seal(shares[1].get_encoded()?)?];

    let start_side = |side: usize| {
        let (enc, ciphertext) = black_box(&sealed[side]);
        let open = hpke::single_shot_open::<AesGcm128, HkdfSha256, X25519>;
        let plaintext = open(&OpModeR::Base, &private, enc, CONTEXT, ciphertext, &nonce)?;
        let share = ParameterizedDecode::get_decoded_with_param(&(&vdaf, side), &plaintext)?;
        anyhow::Ok(vdaf.verify_init(&verify_key, CONTEXT, side, &(), &nonce, &public_share, &share)?)
    };
    let mut rounds = Vec::new();
    for _ in 0..ROUNDS {
        let began = Instant::now();
        for _ in 0..REPORTS {
            let ((leader, leader_share), (helper, helper_share)) = (start_side(0)?, start_side(1)?);
            let message = vdaf.verifier_shares_to_message(CONTEXT, &(), [leader_share, helper_share])?;
            black_box(vdaf.verify_next(CONTEXT, helper, message.clone())?);
            black_box(vdaf.verify_next(CONTEXT, leader, message)?);
        }
        rounds.push(began.elapsed() / REPORTS);
    }
    rounds.sort();
    Ok(rounds[ROUNDS / 2])
}
