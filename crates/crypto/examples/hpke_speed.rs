//! Times HPKE and X25519 on each back end of this processor, for batches of the given sizes.
//!
//! `cargo run --release -p splitsum-crypto --example hpke_speed -- 1 8 256`

use std::hint::black_box;
use std::time::{Duration, Instant};

use dap::Ciphertext;
use splitsum_crypto::hpke::{self, Keyring, Message, PrivateKey, Recipient, Sealed, x25519};
use splitsum_crypto::simd::Backend;

/// About a Leader's share of a 32-bucket histogram, and what it is bound to.
const MESSAGE: Message<'static> = Message { aad: &[1; 128], plaintext: &[2; 1024] };
const INFO: &[u8] = b"dap-18 input share\x01\x02";

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut sizes = std::env::args().skip(1).map(|size| size.parse()).collect::<Result<Vec<usize>, _>>()?;
    if sizes.is_empty() {
        sizes = vec![1, 2, 3, 4, 8, 16, 64, 256];
    }
    let key = PrivateKey::generate();
    let recipient = Recipient::new(&key.config(1))?;
    let keys = Keyring::from_iter([(1, key)]);

    println!("µs an item, best run in 0.1 s; messages of 1 KB");
    println!("{:9} {:>6} {:>8} {:>8} {:>8} {:>8}", "back end", "batch", "open", "seal", "agree", "generate");
    for backend in Backend::available() {
        for &size in &sizes {
            let messages = vec![MESSAGE; size];
            let encoded = hpke::seal_batch_on(backend, &recipient, INFO, &messages);
            let sealed = encoded
                .iter()
                .map(|bytes| Ok(Sealed { aad: MESSAGE.aad, ciphertext: Ciphertext::decode(bytes)? }));
            let sealed = sealed.collect::<Result<Vec<_>, dap::Malformed>>()?;
            assert!(
                hpke::open_batch_on(backend, &keys, INFO, &sealed)
                    .iter()
                    .all(|text| text == Ok(MESSAGE.plaintext))
            );
            let ephemerals = x25519::generate(backend, size);
            let pairs =
                Vec::from_iter(ephemerals.iter().zip(ephemerals.iter().rev().map(|peer| peer.public())));

            let open = best_of(size, || hpke::open_batch_on(backend, &keys, INFO, &sealed));
            let seal = best_of(size, || hpke::seal_batch_on(backend, &recipient, INFO, &messages));
            let agree = best_of(size, || x25519::agree(backend, &pairs));
            let generate = best_of(size, || x25519::generate(backend, size));
            println!("{:9} {size:6} {open:8.2} {seal:8.2} {agree:8.2} {generate:8.2}", backend.kind().name());
        }
    }
    Ok(())
}

fn best_of<T>(items: usize, mut work: impl FnMut() -> T) -> f64 {
    let (began, mut best) = (Instant::now(), Duration::MAX);
    while began.elapsed() < Duration::from_millis(100) {
        let run = Instant::now();
        black_box(work());
        best = best.min(run.elapsed());
    }
    best.as_secs_f64() * 1e6 / items as f64
}
