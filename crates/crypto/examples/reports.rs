//! Times all of a report's cryptography on one thread, HPKE included, at several batch sizes.
//!
//! `cargo run --release -p splitsum-crypto --example reports`; `SPLITSUM_CPU` picks a slower back end.

use dap::{Draft, Role, Vdaf, job::Init};
use splitsum_crypto::simd::Backend;

#[allow(dead_code)]
#[path = "../tests/prio3/pair.rs"]
mod pair;
mod timing;

use timing::time;

fn main() {
    println!("µs a report on the {} back end.\n", Backend::best().kind().name());
    println!("| Type | Batch | Client | Leader | Helper | Aggregate |\n|---|---|---|---|---|---|");
    for draft in Draft::ALL {
        for (name, vdaf) in [
            ("Histogram(32)", Vdaf::Histogram { length: 32, chunk_length: 6 }),
            ("SumVec of bytes(8)", Vdaf::SumVec { length: 8, max: 255, chunk_length: 10 }),
        ] {
            let pair = pair::Pair::new(draft, vdaf);
            for count in [1, 8, 64, 1_000] {
                let cells = row(&pair, count).map(|micros| format!("{micros:.2}")).join(" | ");
                println!("| DAP-{:02} {name} | {count} | {cells} |", u8::from(draft));
            }
        }
    }
}

fn row(pair: &pair::Pair, count: usize) -> [f64; 4] {
    let (verifier, rng) = (&pair.verifier, &mut rand::rng());
    let items = pair.items(count, rng).0;
    let shard = || pair.sharder.reports(&items).expect("valid measurements");
    let uploads = shard();
    let reports: Vec<_> = uploads.iter().map(|upload| pair.decode(upload)).collect();
    let shares: Vec<_> = reports.iter().map(|report| report.share(Role::Leader)).collect();
    let lead = || verifier.lead(&pair.keys[0], &shares);
    let (leading, all) = (lead(), Vec::from_iter(0..count));
    let init = |i: usize| Init {
        share: reports[i].share(Role::Helper),
        message: leading.message(i).expect("valid"),
    };
    let inits: Vec<_> = (0..count).map(init).collect();
    let public_shares: Vec<_> = reports.iter().map(|report| report.public_share).collect();
    let help = || (verifier.help(&pair.keys[1], &inits), verifier.confirmations(&public_shares));
    let verified = help().0;
    [time(count, shard), time(count, lead), time(count, help), time(count, || verified.aggregation(&all))]
}
