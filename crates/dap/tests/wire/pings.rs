//! A ping's layout: its bytes, its limits, its noise and its totals.

use proptest::prelude::*;
use serde_json::json;
use splitsum_dap::{
    Draft, Field, Layout, Measurement, MeasurementError, Part, PartKind, Privacy, Reading, Shape, ShareError,
    Task, Vdaf,
};

use crate::task;

fn histogram(buckets: u32) -> Part {
    Part { kind: PartKind::Histogram { buckets }, noise_weight: 1 }
}

fn counter(entries: u32, max: u64, optional: bool) -> Part {
    Part { kind: PartKind::Counter { entries, max, optional }, noise_weight: 1 }
}

fn ping(parts: &[Part], epsilon: Option<f64>) -> Task {
    let mut task = Task { vdaf: Vdaf::ping(Layout::new(parts.into()).unwrap()), ..task(Draft::V18) };
    task.options.privacy = epsilon.map(|epsilon| Privacy { epsilon: epsilon.try_into().unwrap() });
    task
}

fn any_parts() -> impl Strategy<Value = Vec<Part>> {
    let counters = (1..10_u32, 1..=u64::from(u32::MAX), 0..32_u32, any::<bool>())
        .prop_map(|(entries, max, shift, optional)| counter(entries, (max >> shift).max(1), optional));
    let part = (prop_oneof![(1..50_u32).prop_map(histogram), counters], 1..=u16::MAX);
    prop::collection::vec(part.prop_map(|(part, noise_weight)| Part { noise_weight, ..part }), 1..20)
}

#[test]
fn a_ping_s_configuration_has_the_documented_bytes_and_text() {
    let task = ping(&[histogram(2), counter(1, 5, false), counter(2, 3, true)], None);
    let parts = "01 00000002 0001  02 00000001 0000000000000005 0001  03 00000002 0000000000000003 0001";
    let end = format!("ffff5301 002c 0025 {parts} 00000002 03  0000").replace(' ', "");
    assert!(hex::encode(task.aad_prefix()).ends_with(&end), "{}", hex::encode(task.aad_prefix()));
    let text = json!({"ping": {"chunk_length": 2, "proofs": 3, "layout": [
        {"kind": {"histogram": {"buckets": 2}}, "noise_weight": 1},
        {"kind": {"counter": {"entries": 1, "max": 5, "optional": false}}, "noise_weight": 1},
        {"kind": {"counter": {"entries": 2, "max": 3, "optional": true}}, "noise_weight": 1},
    ]}});
    assert_eq!(json!(task.vdaf), text);
    assert_eq!(serde_json::from_value::<Task>(json!(task)).unwrap(), task);
}

#[test]
fn a_layout_outside_the_limits_cannot_be_built_or_read() {
    for (parts, key) in [
        (vec![], "metric"),
        (vec![histogram(1); 1001], "metric"),
        (vec![histogram(50_000); 2], "metric"),
        (vec![histogram(0)], "metric.buckets"),
        (vec![histogram(u32::MAX)], "metric.buckets"),
        (vec![counter(0, 1, false)], "metric.labels"),
        (vec![counter(u32::MAX, 1, true)], "metric.labels"),
        (vec![counter(1, 0, false)], "metric.max"),
        (vec![counter(1, 1 << 32, false)], "metric.max"),
        (vec![Part { noise_weight: 0, ..histogram(1) }], "metric.noise_weight"),
    ] {
        assert!(serde_json::from_value::<Layout>(json!(parts)).is_err(), "{parts:?}");
        assert_eq!(Layout::new(parts).unwrap_err().key, key);
    }
    for bytes in
        ["", "01000000000001", "01000000010000", "04000000010001", "010000000100", "0100000001000100"]
    {
        assert!(Layout::decode(&hex::decode(bytes).unwrap()).is_err(), "{bytes}");
    }
    // The longest still fits its place in a task's configuration.
    assert!(ping(&[counter(1, 1, true); 1000], None).aad_prefix().len() > 15_000);
}

#[test]
fn a_ping_needs_three_proofs_a_late_draft_and_a_report_of_bounded_size() {
    let refused = |draft, part, chunk_length, proofs| {
        let layout = Layout::new(vec![part]).unwrap();
        Shape::new(draft, &Vdaf::Ping { layout, chunk_length, proofs }).err().map(|error| error.key)
    };
    let by_proofs = [0, 1, 2, 3].map(|proofs| refused(Draft::V18, histogram(2), 1, proofs));
    assert_eq!(by_proofs, [Some("vdaf.proofs"), Some("vdaf.proofs"), Some("vdaf.proofs"), None]);
    assert_eq!(refused(Draft::V09, histogram(2), 1, 3), Some("dap"));
    assert_eq!(refused(Draft::V21, histogram(2), 0, 3), Some("vdaf.chunk_length"));
    assert_eq!(refused(Draft::V21, histogram(2), u32::MAX, 3), Some("vdaf"));
    assert_eq!(refused(Draft::V21, counter(100_000, 255, false), 800, 3), Some("vdaf"));
}

#[test]
fn readings_that_do_not_fit_the_layout_are_refused() {
    use {MeasurementError::*, Reading::*};
    let vdaf = ping(&[histogram(2), counter(2, 1000, true)], None).vdaf;
    for (readings, error) in [
        (vec![Absent], WrongLength { found: 1, expected: 2 }),
        (vec![Bucket(2), Absent], NoSuchBucket(1)),
        (vec![Counts(vec![1]), Absent], WrongType),
        (vec![Absent, Bucket(0)], WrongType),
        (vec![Absent, Counts(vec![1])], WrongLength { found: 1, expected: 2 }),
        (vec![Absent, Counts(vec![0, 1001])], AboveMax(1000)),
    ] {
        assert_eq!(Measurement::Ping(readings).digits(&vdaf), Err(error));
    }
}

#[test]
fn an_even_split_of_epsilon_1_over_fifty_metrics_gives_the_documented_deviations() {
    let parts = [vec![histogram(32); 20], vec![counter(1, 255, false); 14], vec![counter(8, 255, false); 15]];
    let scales =
        ping(&[parts.concat(), vec![counter(1, 255, true)]].concat(), Some(1.0)).noise_scales().unwrap();
    let deviations = [0, 659, 660, 674, 794, 795].map(|total| scales[total].stddev().round());
    assert_eq!(deviations, [200.0, 200.0, 25_500.0, 204_000.0, 51_000.0, 200.0]);
}

#[test]
fn totals_that_no_valid_pings_have_are_refused() {
    let task = ping(&[histogram(1), histogram(1), counter(1, 9, false), counter(2, 1000, true)], None);
    let sound = [4, 6, 10, 0, 90, 3000, 0, 3];
    assert_eq!(task.read_totals(&sound, 10), Ok(sound.map(|total| total as i128).into()));
    for wrong in [
        [4, 7, 9, 0, 90, 3000, 0, 3],
        [4, 6, 10, 0, 91, 3000, 0, 3],
        [4, 6, 10, 0, 90, 3000, 3001, 3],
        [4, 6, 10, 0, 90, 3000, 0, 11],
    ] {
        assert_eq!(task.read_totals(&wrong, 10), Err(ShareError::Impossible(10)), "{wrong:?}");
    }
    assert_eq!(task.read_totals(&sound[1..], 10), Err(ShareError::Malformed));
}

#[test]
fn each_total_may_be_off_by_its_own_noise_and_no_more() {
    let task = ping(&[histogram(1), counter(1, 1000, true)], Some(1.0));
    let minus = |it| Field::F64.modulus() - it;
    assert_eq!(task.read_totals(&[minus(30), 20, 90_000, minus(30)], 10), Ok(vec![-30, 20, 90_000, -30]));
    for wrong in [[90_000, 20, 0, 0], [5, 5, 0, 90_000], [5, 5, 500_000, 10]] {
        assert_eq!(task.read_totals(&wrong, 10), Err(ShareError::Impossible(10)), "{wrong:?}");
    }
}

#[test]
fn a_counter_that_may_have_wrapped_the_field_gives_no_totals() {
    let max = u32::MAX.into();
    let parts = [counter(1, 1, false), counter(1, max, false)];
    let (exact, noisy) = (ping(&parts, None), ping(&parts, Some(1.0)));
    // So many times `max` is one less than the modulus.
    let count = 1 << 32;
    assert_eq!(exact.read_totals(&[5, 0], count), Ok(vec![5, 0]));
    assert_eq!(exact.read_totals(&[5, 0], count + 1), Err(ShareError::Wrapped(count + 1)));
    assert_eq!(noisy.read_totals(&[5, 0], count), Err(ShareError::Wrapped(count)));
    assert_eq!(noisy.read_totals(&[5, 0], count / 2), Ok(vec![5, 0]));
}

#[test]
fn a_ping_whose_noise_alone_could_wrap_the_field_is_refused() {
    let parts = [counter(100, u32::MAX.into(), false), Part { noise_weight: u16::MAX, ..histogram(1) }];
    assert_eq!(ping(&parts, Some(1.0)).check(), Ok(()));
    assert!(ping(&parts, Some(0.1)).check().unwrap_err().contains("epsilon"));
}

proptest! {
    #[test]
    fn a_layout_reads_back_as_it_was_and_no_other_bytes_stand_for_it(parts in any_parts(), at: prop::sample::Index, bit in 0..8_u32) {
        let layout = Layout::new(parts).unwrap();
        let mut bytes = layout.encode();
        prop_assert_eq!(Layout::decode(&bytes), Ok(layout.clone()));
        *at.get_mut(&mut bytes) ^= 1_u8 << bit;
        prop_assert_ne!(Layout::decode(&bytes), Ok(layout));
    }

    #[test]
    fn no_chunk_length_gives_a_shorter_proof_and_verifier_than_the_chosen_one(parts in any_parts()) {
        let layout = Layout::new(parts).unwrap();
        let length = |vdaf| Shape::new(Draft::V18, &vdaf).map(|it| it.proof_len() + it.verifier_len()).unwrap();
        let of = |chunk_length| length(Vdaf::Ping { layout: layout.clone(), chunk_length, proofs: 3 });
        prop_assert_eq!(Some(length(Vdaf::ping(layout.clone()))), (1..200).map(of).min());
    }

    /// The privacy lost when each metric changes as much as it can is epsilon, and each metric has its weight's share of that.
    #[test]
    fn the_metrics_shares_add_up_to_epsilon(parts in any_parts(), thousandths in 1..5000) {
        let epsilon = f64::from(thousandths) / 1000.0;
        let mut scales = ping(&parts, Some(epsilon)).noise_scales().unwrap().into_iter();
        let all_weights: f64 = parts.iter().map(|part| f64::from(part.noise_weight)).sum();
        let mut all_lost = 0.0;
        for part in parts {
            let changes = match part.kind {
                PartKind::Histogram { buckets } => [vec![0; buckets as usize - 1], vec![1, 1]].concat(),
                PartKind::Counter { entries, max, optional } => [vec![max; entries as usize], vec![1; optional.into()]].concat(),
            };
            let losses = changes.iter().zip(&mut scales).map(|(&by, it)| by as f64 * it.denominator as f64 / it.numerator as f64);
            let lost: f64 = losses.sum();
            prop_assert!((lost / epsilon * all_weights / f64::from(part.noise_weight) - 1.0).abs() < 1e-12);
            all_lost += lost;
        }
        prop_assert!(scales.next().is_none() && (all_lost / epsilon - 1.0).abs() < 1e-12);
    }
}
