//! Times Prio3 on one thread, without HPKE: each type, length and back end, and the `prio` crate.
//!
//! `cargo run --release -p splitsum-crypto --example prio3 [FILTER]`

use dap::{Draft, Layout, Part, PartKind, Reading, Role, Vdaf};
use rand::Rng;
use splitsum_crypto::{
    Measurement, default_chunk_length,
    prio3::{Input, Prio3, Unsharded},
    simd::Backend,
    verify_key_len,
};

#[path = "../tests/prio3/stock.rs"]
mod stock;
mod timing;

use timing::time;

fn main() {
    let filter = std::env::args().nth(1).unwrap_or_default();
    println!("µs a report as Leader / Helper / client. \"alone\" is the best back end on a batch of one.\n");
    let backends = Backend::available().map(|backend| backend.kind().name());
    let columns: Vec<_> = ["prio"].into_iter().chain(backends).chain(["alone"]).collect();
    println!("| Type | {} |\n|---|{}", columns.join(" | "), "---|".repeat(columns.len()));
    for draft in [Draft::V09, Draft::V18] {
        for (name, vdaf, measurement) in cases() {
            let name = format!("DAP-{:02} {name}", u8::from(draft));
            if name.contains(&filter) && splitsum_crypto::check(draft, &vdaf).is_ok() {
                println!("| {name} | {} |", row(draft, vdaf, &measurement).join(" | "));
            }
        }
    }
}

fn cases() -> Vec<(String, Vdaf, Measurement)> {
    let mut cases = vec![
        ("Count".into(), Vdaf::Count, Measurement::Count(true)),
        ("Sum(32 bits)".into(), Vdaf::Sum { max: u32::MAX.into() }, Measurement::Sum(7)),
    ];
    let mut add = |name, length, of: &dyn Fn(u32) -> Vdaf, measurement| {
        cases.push((format!("{name}({length})"), of(default_chunk_length(&of(1))), measurement));
    };
    for length in [32, 1_000, 10_000, 100_000] {
        add(
            "Histogram",
            length,
            &|chunk_length| Vdaf::Histogram { length, chunk_length },
            Measurement::Histogram(3),
        );
    }
    for length in [8, 1_000, 10_000] {
        let values = Measurement::SumVec(vec![7; length as usize]);
        add(
            "SumVec of bytes",
            length,
            &|chunk_length| Vdaf::SumVec { length, max: 255, chunk_length },
            values,
        );
    }
    for (length, max) in [(8, 255), (1_000, 255), (100_000, 1)] {
        let values = Measurement::SumVec((0..length).map(|i| u64::from(i == 3)).collect());
        add(
            "L1BoundSum",
            length,
            &|chunk_length| Vdaf::L1BoundSum { length, max, chunk_length },
            values.clone(),
        );
        add(
            "SumVec with 3 proofs",
            length,
            &|chunk_length| Vdaf::MultiproofSumVec { length, max, chunk_length, proofs: 3 },
            values,
        );
    }
    for length in [32, 10_000] {
        let flags = Measurement::Multihot((0..length).map(|i| i < 3).collect());
        add(
            "Multihot",
            length,
            &|chunk_length| Vdaf::Multihot { length, max_weight: 8, chunk_length },
            flags,
        );
    }
    for (optional, chunks) in [(false, &[14, 28, 57][..]), (true, &[31])] {
        let counters = [1, 8].map(|entries| vec![PartKind::Counter { entries, max: 255, optional }; 15]);
        let kinds = [vec![PartKind::Histogram { buckets: 32 }; 20], counters.concat()].concat();
        let layout = Layout::new(kinds.into_iter().map(|kind| Part { kind, noise_weight: 1 }).collect());
        for &chunk_length in chunks {
            let vdaf = Vdaf::Ping {
                layout: layout.clone().expect("it is within the limits"),
                chunk_length,
                proofs: 3,
            };
            let name = format!("Ping(50{}, chunk {chunk_length})", if optional { ", optional" } else { "" });
            cases.push((name, vdaf, Measurement::Ping(vec![Reading::Absent; 50])));
        }
    }
    cases
}

fn row(draft: Draft, vdaf: Vdaf, measurement: &Measurement) -> Vec<String> {
    let context = if draft == Draft::V18 { &[1; 38][..] } else { &[] };
    let on = |backend| Prio3::new(draft, &vdaf, context, backend).expect("the type was checked");
    let (best, key) = (on(Backend::best()), vec![2; verify_key_len(draft, &vdaf)]);
    let digits = &measurement.digits(&vdaf).expect("a valid measurement");
    let count = if digits.len() < 1_000 { 256 } else { 16 };
    let random: Vec<u8> = rand::rng().random_iter().take(count * best.random_len()).collect();
    let nonce = &[3; 16];
    let measurements: Vec<_> =
        random.chunks(best.random_len()).map(|random| Unsharded { nonce, digits, random }).collect();
    let shares = best.shard(&measurements, false);
    let input = |side: usize, i: usize, message| {
        Ok(Input { nonce, public_share: &shares[i].public, input_share: &shares[i].inputs[side], message })
    };
    let leaders: Vec<_> = (0..count).map(|i| input(0, i, &[])).collect();
    let started = best.verify(&key, Role::Leader, &leaders);
    let helpers: Vec<_> = (0..count).map(|i| input(1, i, started.verifier_shares.get(i))).collect();
    let sides = [(Role::Leader, leaders), (Role::Helper, helpers)];

    let stock = stock::new(draft, &vdaf, context);
    let verifying = sides.each_ref().map(|(role, inputs)| {
        time(1, || assert!(stock.verify(&key, *role, &inputs[0].expect("a whole report")).is_ok()))
    });
    let mut cells = vec![cell(verifying, time(1, || stock.shard(&measurements[0])))];
    for (backend, count) in Backend::available().map(|backend| (backend, count)).chain([(Backend::best(), 1)])
    {
        let prio3 = on(backend);
        let verifying = sides.each_ref().map(|(role, inputs)| {
            time(count, || {
                assert!(prio3.verify(&key, *role, &inputs[..count]).verdicts.iter().all(Result::is_ok))
            })
        });
        cells.push(cell(verifying, time(count, || prio3.shard(&measurements[..count], false))));
    }
    cells
}

fn cell([leader, helper]: [f64; 2], client: f64) -> String {
    let show = |micros: f64| format!("{micros:.0$}", usize::from(micros < 1.0) + usize::from(micros < 100.0));
    [leader, helper, client].map(show).join(" / ")
}
