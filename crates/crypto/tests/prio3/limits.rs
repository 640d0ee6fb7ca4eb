//! Parameters, measurements and aggregate shares that must be refused.

use dap::{Draft, ReportId, Secret, Vdaf};
use splitsum_crypto::{
    Measurement, MeasurementError, ShareError, Verifier, check, default_chunk_length, unshard,
};

use crate::pair::{Pair, TIME, task};

#[test]
fn a_wrong_parameter_is_named() {
    let sum_vec = |length, max, chunk_length| Vdaf::SumVec { length, max, chunk_length };
    let multihot = |max_weight| Vdaf::Multihot { length: 4, max_weight, chunk_length: 2 };
    let multiproof = |max, proofs| Vdaf::MultiproofSumVec { length: 4, max, chunk_length: 2, proofs };
    for (draft, vdaf, key) in [
        (Draft::V09, Vdaf::Sum { max: 1000 }, "vdaf.max"),
        (Draft::V09, multihot(2), "vdaf.type"),
        (Draft::V18, Vdaf::Sum { max: 0 }, "vdaf.max"),
        (Draft::V18, Vdaf::Sum { max: u64::MAX }, "vdaf.max"),
        (Draft::V18, multihot(0), "vdaf.max_weight"),
        (Draft::V18, multihot(5), "vdaf.max_weight"),
        (Draft::V18, sum_vec(0, 1, 1), "vdaf.length"),
        (Draft::V18, sum_vec(100_001, 1, 100), "vdaf.length"),
        (Draft::V09, Vdaf::L1BoundSum { length: 2, max: 1, chunk_length: 1 }, "vdaf.type"),
        (Draft::V18, Vdaf::L1BoundSum { length: 2, max: 0, chunk_length: 1 }, "vdaf.max"),
        (Draft::V18, multiproof(1, 1), "vdaf.proofs"),
        (Draft::V09, multiproof(2, 3), "vdaf.max"),
        (Draft::V09, multiproof(u64::MAX, 3), "vdaf.max"),
        (Draft::V18, sum_vec(8, 1, 0), "vdaf.chunk_length"),
        (Draft::V18, sum_vec(8, 1, u32::MAX), "vdaf"),
        (Draft::V18, sum_vec(10_000, u32::MAX.into(), 600), "vdaf"),
    ] {
        assert_eq!(check(draft, &vdaf).unwrap_err().key, key, "{vdaf:?}");
    }
    assert_eq!(check(Draft::V09, &sum_vec(10_000, 65_535, 400)), Ok(()));
    let short_key = Verifier::new(&task(Draft::V18, Vdaf::Count), &Secret::new([0; 16])).err().unwrap();
    assert_eq!(short_key.to_string(), "verify_key: this draft needs 32 bytes, not 16");
}

#[test]
fn the_default_chunk_length_gives_the_shortest_report() {
    for length in [1, 2, 32, 100, 257] {
        let size = |chunk_length| {
            let task = task(Draft::V09, Vdaf::Histogram { length, chunk_length });
            Verifier::new(&task, &Secret::new([0; 16])).unwrap().report_len()
        };
        let default = default_chunk_length(&Vdaf::Histogram { length, chunk_length: 0 });
        assert_eq!(Some(size(default)), (1..=length).map(size).min());
    }
}

#[test]
fn a_measurement_that_does_not_fit_is_refused() {
    use MeasurementError::*;
    let sum_vec = Vdaf::SumVec { length: 2, max: 100, chunk_length: 3 };
    let multihot = Vdaf::Multihot { length: 2, max_weight: 1, chunk_length: 1 };
    let budget = |max| Vdaf::L1BoundSum { length: 2, max, chunk_length: 3 };
    for (vdaf, measurement, error) in [
        (Vdaf::Count, Measurement::Sum(1), WrongType),
        (Vdaf::Sum { max: 100 }, Measurement::Sum(101), AboveMax(100)),
        (sum_vec.clone(), Measurement::SumVec(vec![0, 101]), AboveMax(100)),
        (sum_vec, Measurement::SumVec(vec![0]), WrongLength { found: 1, expected: 2 }),
        (Vdaf::Histogram { length: 4, chunk_length: 2 }, Measurement::Histogram(4), NoSuchBucket(3)),
        (budget(100), Measurement::SumVec(vec![50, 51]), SumAboveMax(100)),
        (budget(u64::MAX), Measurement::SumVec(vec![u64::MAX, 1]), SumAboveMax(u64::MAX)),
        (multihot.clone(), Measurement::Multihot(vec![true, true]), TooManySet(1)),
    ] {
        let items = [(ReportId([0; 16]), TIME, measurement)];
        assert_eq!(Pair::new(Draft::V18, vdaf).sharder.reports(&items), Err(error));
    }
}

#[test]
fn shares_that_cannot_be_right_give_no_result() {
    let sum =
        |max, share: &[u8], count| unshard(&task(Draft::V18, Vdaf::Sum { max }), [share, &[0; 8]], count);
    assert_eq!(sum(10, &30_u64.to_le_bytes(), 3), Ok(vec![30]));
    assert_eq!(sum(10, &31_u64.to_le_bytes(), 3), Err(ShareError::Impossible(3)));
    assert_eq!(sum(10, &[0; 7], 3), Err(ShareError::Malformed));
    assert_eq!(sum(10, &[0xff; 8], 3), Err(ShareError::Malformed));
    assert_eq!(sum(1 << 63, &5_u64.to_le_bytes(), 3), Err(ShareError::Wrapped(3)));
    let budget = task(Draft::V18, Vdaf::L1BoundSum { length: 2, max: 10, chunk_length: 1 });
    let spent =
        |totals: [u128; 2]| unshard(&budget, [totals.map(u128::to_le_bytes).as_flattened(), &[0; 32]], 3);
    assert_eq!([spent([10, 20]), spent([11, 20])], [Ok(vec![10, 20]), Err(ShareError::Impossible(3))]);
    let histogram = task(Draft::V09, Vdaf::Histogram { length: 2, chunk_length: 1 });
    assert_eq!(unshard(&histogram, [&[0; 32], &[0; 32]], 1), Err(ShareError::Impossible(1)));
}
