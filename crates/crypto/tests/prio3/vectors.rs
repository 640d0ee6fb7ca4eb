//! The test vectors that are published with the drafts, and Daphne's for the multi-proof SumVec.

use std::{fs, path::Path};

use dap::{Draft, Reason, Role, Vdaf};
use serde_json::Value;
use splitsum_crypto::{
    Measurement,
    prio3::{Input, Outcomes, Prio3, Unsharded},
    simd::Backend,
    unshard,
};

use crate::pair::task;

#[test]
#[ignore = "needs the published vectors: SPLITSUM_VECTORS lists folders with vdaf-08/, vdaf-18/ and others"]
fn published_vectors() {
    let root = std::env::var("SPLITSUM_VECTORS").expect("SPLITSUM_VECTORS names the folder of vectors");
    let list = |folder: &Path| fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let mut files = 0;
    for folder in
        std::env::split_paths(&root).flat_map(|root| list(&root)).filter(|path| !path.ends_with("README.md"))
    {
        let draft = match folder.file_name().unwrap().to_str().unwrap() {
            "vdaf-08" | "daphne" => Draft::V09,
            "vdaf-18" | "l1-bound-sum-02" => Draft::V18,
            // HPKE has a test of its own, and the other XOF is the `prio` crate's. Privacy Pass is no part of Prio3.
            "hpke-pq-05" | "libprio" | "privacy-pass" => continue,
            other => panic!("{other} is not the folder of a known draft"),
        };
        for path in list(&folder) {
            println!("{}", path.display());
            let file: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
            for backend in Backend::available() {
                match path.file_stem().unwrap().to_str().unwrap().split('_').next().unwrap() {
                    "XofTurboShake128" => check_xof(backend, draft, &file),
                    // The drafts' example has another XOF than the deployed type, and one proof is refused.
                    "Prio3SumVecWithMultiproof" => {}
                    name if file["proofs"] == 1 => {
                        assert!(splitsum_crypto::check(draft, &vdaf(name, &file)).is_err())
                    }
                    name => check_prio3(backend, draft, vdaf(name, &file), &file),
                }
            }
            files += 1;
        }
    }
    assert!(files > 0, "{root} holds no vectors");
}

fn bytes(value: &Value) -> Vec<u8> {
    match value {
        Value::Array(parts) => parts.iter().flat_map(bytes).collect(),
        _ => hex::decode(value.as_str().expect("a hex string")).unwrap(),
    }
}

fn numbers(value: &Value) -> Vec<u64> {
    match value {
        Value::Array(items) => items.iter().flat_map(numbers).collect(),
        Value::Bool(flag) => vec![u64::from(*flag)],
        _ => vec![value.as_u64().expect("a number")],
    }
}

fn vdaf(name: &str, file: &Value) -> Vdaf {
    assert_eq!(file["shares"], 2);
    let number = |key: &str| numbers(&file[key])[0];
    let max = || file["bits"].as_u64().map_or_else(|| number("max_measurement"), |bits| (1 << bits) - 1);
    let (length, chunk) = (|| number("length") as u32, || number("chunk_length") as u32);
    match name {
        "Prio3Count" => Vdaf::Count,
        "Prio3Sum" => Vdaf::Sum { max: max() },
        "Prio3SumVec" => Vdaf::SumVec { length: length(), max: max(), chunk_length: chunk() },
        "Prio3Histogram" => Vdaf::Histogram { length: length(), chunk_length: chunk() },
        "Prio3MultihotCountVec" => {
            Vdaf::Multihot { length: length(), max_weight: number("max_weight"), chunk_length: chunk() }
        }
        "Prio3L1BoundSum" => {
            Vdaf::L1BoundSum { length: length(), max: number("max_value"), chunk_length: chunk() }
        }
        "Prio3SumVecField64MultiproofHmacSha256Aes128" => Vdaf::MultiproofSumVec {
            length: length(),
            max: max(),
            chunk_length: chunk(),
            proofs: number("proofs") as u8,
        },
        _ => panic!("{name} is not a known type"),
    }
}

fn measurement(vdaf: &Vdaf, value: &Value) -> Measurement {
    let numbers = numbers(value);
    match vdaf {
        Vdaf::Count => Measurement::Count(numbers[0] == 1),
        Vdaf::Sum { .. } => Measurement::Sum(numbers[0]),
        Vdaf::SumVec { .. } | Vdaf::L1BoundSum { .. } | Vdaf::MultiproofSumVec { .. } => {
            Measurement::SumVec(numbers)
        }
        Vdaf::Histogram { .. } => Measurement::Histogram(numbers[0] as usize),
        Vdaf::Multihot { .. } => Measurement::Multihot(numbers.iter().map(|&flag| flag == 1).collect()),
        Vdaf::Ping { .. } => unreachable!("no draft has vectors for it"),
    }
}

fn check_xof(backend: Backend, draft: Draft, file: &Value) {
    let prio3 = Prio3::new(draft, &Vdaf::Histogram { length: 1, chunk_length: 1 }, &[], backend).unwrap();
    let [seed, tag, binder] = ["seed", "dst", "binder"].map(|key| bytes(&file[key]));
    let expanded = prio3.expand(&seed, &tag, &binder, numbers(&file["length"])[0] as usize);
    assert_eq!(expanded, bytes(&file["expanded_vec_field128"]));
    assert_eq!(expanded[..seed.len()], bytes(&file["derived_seed"]));
}

fn check_prio3(backend: Backend, draft: Draft, vdaf: Vdaf, file: &Value) {
    let [reports, shares_key, messages_key] = match draft {
        Draft::V09 => ["prep", "prep_shares", "prep_messages"],
        Draft::V18 | Draft::V21 => ["reports", "verifier_shares", "verifier_messages"],
    };
    let prio3 = Prio3::new(draft, &vdaf, &file.get("ctx").map(bytes).unwrap_or_default(), backend).unwrap();
    let failure = file["operations"].as_array().into_iter().flatten().find(|step| step["success"] == false);
    let (mut totals, reports) = (Vec::new(), file[reports].as_array().unwrap());
    assert!(!reports.is_empty());
    for report in reports {
        let nonce = bytes(&report["nonce"]).try_into().unwrap();
        let public_share = &bytes(&report["public_share"]);
        let inputs = [0, 1].map(|side| bytes(&report["input_shares"][side]));
        let verify = |role, input_share, message| -> Outcomes {
            let input = Input { nonce: &nonce, public_share, input_share, message };
            prio3.verify(&bytes(&file["verify_key"]), role, &[Ok(input)])
        };
        let leader = verify(Role::Leader, &inputs[0], &[]);
        let helper = verify(Role::Helper, &inputs[1], leader.verifier_shares.get(0));
        assert_eq!(leader.verdicts, [Ok(())]);
        for (share, side) in report[shares_key][0].as_array().unwrap().iter().zip([&leader, &helper]) {
            assert_eq!(side.verifier_shares.body(0), bytes(share));
        }
        match failure.map(|step| step["operation"].as_str().unwrap()) {
            Some("verifier_shares_to_message") => assert_eq!(helper.verdicts, [Err(Reason::VdafVerifyError)]),
            Some("verify_next") => assert_ne!(leader.confirmations.body(0), bytes(&report[messages_key])),
            Some(other) => panic!("no check is known for a failing {other}"),
            None => {
                assert_eq!(helper.verdicts, [Ok(())]);
                assert_eq!(prio3.confirmations(&[public_share]).body(0), bytes(&report[messages_key]));
                for (i, side) in [&leader, &helper].into_iter().enumerate() {
                    assert_eq!(side.confirmations.body(0), bytes(&report[messages_key]));
                    assert_eq!(side.expose_output(0), bytes(&report["out_shares"][i]));
                }
                let digits = measurement(&vdaf, &report["measurement"]).digits(&vdaf).unwrap();
                let shares = prio3
                    .shard(
                        &[Unsharded { nonce: &nonce, digits: &digits, random: &bytes(&report["rand"]) }],
                        false,
                    )
                    .remove(0);
                assert_eq!((&shares.public, &shares.inputs), (public_share, &inputs));
                totals.push(unshard(
                    &task(draft, vdaf.clone()),
                    [leader.expose_output(0), helper.expose_output(0)],
                    1,
                ));
            }
        }
    }
    if failure.is_none() {
        let expected: Vec<i128> = numbers(&file["agg_result"]).into_iter().map(i128::from).collect();
        let sum = |i: usize| totals.iter().map(|one| one.as_ref().unwrap()[i]).sum();
        assert_eq!(Vec::<i128>::from_iter((0..expected.len()).map(sum)), expected);
        let shares = [0, 1].map(|side| bytes(&file["agg_shares"][side]));
        assert_eq!(
            unshard(&task(draft, vdaf.clone()), [&shares[0], &shares[1]], reports.len() as u64),
            Ok(expected)
        );
    }
}
