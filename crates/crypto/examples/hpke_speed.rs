//! Times HPKE and X25519 on each back end of this processor, for batches of the given sizes.
//!
//! `cargo run --release -p splitsum-crypto --example hpke_speed -- 1 8 256`

use std::hint::black_box;
use std::time::{Duration, Instant};

use dap::{Ciphertext, KeyKind};
use splitsum_crypto::hpke::{self, Keyring, Message, PrivateKey, Recipient, Sealed, x25519};
use splitsum_crypto::simd::Backend;

const INFO: &[u8] = b"dap-18 input share\x01\x02";

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut sizes = std::env::args().skip(1).map(|size| size.parse()).collect::<Result<Vec<usize>, _>>()?;
    if sizes.is_empty() {
        sizes = vec![1, 2, 3, 4, 8, 16, 64, 256];
    }
    println!("µs an item, best run in 0.1 s");
    for (kind, bytes) in [(KeyKind::X25519, 1024), (KeyKind::XWing, 1024), (KeyKind::XWing, 1 << 20)] {
        println!("\n{kind}, messages of {bytes} bytes");
        time(kind, Message { aad: &[1; 128], plaintext: &vec![2; bytes] }, &sizes)?;
    }
    Ok(())
}

fn time(kind: KeyKind, message: Message<'_>, sizes: &[usize]) -> Result<(), Box<dyn std::error::Error>> {
    let secret = PrivateKey::generate().to_secret();
    let key = PrivateKey::new(kind, &secret)?;
    let config = key.config(1);
    let recipient = Recipient::new(&config)?;
    let keys = Keyring::from_iter([(1, key)]);

    println!("{:9} {:>6} {:>8} {:>8} {:>8} {:>8}", "back end", "batch", "open", "seal", "agree", "generate");
    let seal = || config.seal(INFO, message.aad, message.plaintext).expect("the key is usable");
    let encoded = seal();
    let sealed = Ciphertext::decode(&encoded)?;
    let open = best_of(1, || config.open(&secret, INFO, message.aad, &sealed).expect("it is sound"));
    println!("{:9} {:6} {open:8.2} {:8.2}", "stock", 1, best_of(1, seal));
    for backend in Backend::available() {
        for &size in sizes {
            let messages = vec![message; size];
            let encoded = hpke::seal_batch_on(backend, &recipient, INFO, &messages);
            let sealed = encoded
                .iter()
                .map(|bytes| Ok(Sealed { aad: message.aad, ciphertext: Ciphertext::decode(bytes)? }));
            let sealed = sealed.collect::<Result<Vec<_>, dap::Malformed>>()?;
            assert!(
                hpke::open_batch_on(backend, &keys, INFO, &sealed)
                    .iter()
                    .all(|text| text == Ok(message.plaintext))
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
