//! The noise in a released share: its distribution, and what it does and does not depend on.

use std::collections::HashSet;

use dap::{
    Bucket, Dialect, Draft, Field, Interval, Layout, Part, Privacy, Secret, Shape, Task, TaskId, Vdaf,
};
use rand::{Rng, SeedableRng, rngs::StdRng};
use splitsum_crypto::{BatchAggregation, unshard};

use crate::pair::{self, Pair};

/// 10,000 sound samples exceed this with a chance of 1 in 100,000 (Dvoretzky, Kiefer and Wolfowitz).
const MAX_DISTANCE: f64 = 0.025;

fn noisy(mut task: Task, epsilon: f64) -> Task {
    task.options.privacy = Some(Privacy { epsilon: epsilon.try_into().unwrap() });
    task
}

fn span(bucket: u64) -> Option<Interval> {
    Some(Interval::of(Bucket(bucket)))
}

/// An aggregation whose share is `first`, and then zeros.
fn aggregation(task: &Task, count: u64, checksum: [u8; 32], first: u8) -> BatchAggregation {
    let mut share = vec![0; Shape::of_task(task).unwrap().output_bytes()];
    share[0] = first;
    let stored = postcard::to_stdvec(&(count, checksum, Field::of(task.draft, &task.vdaf), share));
    postcard::from_bytes(&stored.unwrap()).unwrap()
}

/// The largest gap between the samples' distribution function and that of discrete Laplace noise.
fn distance_from_laplace(mut samples: Vec<i128>, scale: f64) -> f64 {
    let at_least = |x: i128| (-x as f64 / scale).exp() / (1.0 + (-1.0 / scale).exp());
    let at_most = |x: i128| if x < 0 { at_least(-x) } else { 1.0 - at_least(x + 1) };
    samples.sort();
    let gap = |x| (samples.partition_point(|&it| it <= x) as f64 / samples.len() as f64 - at_most(x)).abs();
    samples.iter().flat_map(|&x| [gap(x - 1), gap(x)]).fold(0.0, f64::max)
}

#[test]
fn over_10_000_batches_each_operator_s_noise_is_laplace_at_the_type_s_sensitivity() {
    const BATCHES: u64 = 10_000;
    let (both, newer) = (&[Draft::V09, Draft::V18][..], &[Draft::V18][..]);
    let multiproof = |max| Vdaf::MultiproofSumVec { length: 3, max, chunk_length: 4, proofs: 3 };
    let sum_vec = |max| Vdaf::SumVec { length: 2, max, chunk_length: 4 };
    let multihot = |max_weight| Vdaf::Multihot { length: 3, max_weight, chunk_length: 2 };
    let mut rng = StdRng::seed_from_u64(1);
    for (drafts, vdaf, dialect, epsilon, sensitivity) in [
        (both, Vdaf::Count, None, 1.0, 1.0),
        (both, Vdaf::Sum { max: 255 }, None, 0.3, 255.0),
        (both, sum_vec(u64::MAX), None, 0.000_001, 2.0 * u64::MAX as f64),
        (newer, sum_vec(9), None, 2.0, 18.0),
        (newer, sum_vec(9), Some(Dialect::Janus09), 2.0, 30.0),
        (both, Vdaf::Histogram { length: 2, chunk_length: 1 }, None, 1.0, 2.0),
        (newer, multihot(1), None, 0.5, 2.0),
        (newer, multihot(2), None, 0.5, 3.0),
        (&[Draft::V21], Vdaf::L1BoundSum { length: 3, max: 9, chunk_length: 4 }, None, 1.0, 18.0),
        (both, multiproof(7), None, 1.0, 21.0),
        (newer, multiproof(9), Some(Dialect::Janus09), 1.0, 45.0),
    ] {
        for &draft in drafts {
            let mut task = noisy(pair::task(draft, vdaf.clone()), epsilon);
            task.options.dialect = dialect;
            let (mut alone, mut squares) = (Vec::new(), 0.0);
            for bucket in 0..BATCHES {
                let zero = aggregation(&task, 0, rng.random(), 0);
                let [leader, helper] = ["leader", "helper"]
                    .map(|it| zero.share_to_release(&task, span(bucket), &Secret::new(it)));
                let entry = |totals: Vec<i128>| totals[bucket as usize % totals.len()];
                alone.push(entry(unshard(&task, [zero.expose_share(), &helper], 0).unwrap()));
                squares += (entry(unshard(&task, [&leader, &helper], 0).unwrap()) as f64).powi(2);
            }
            let [narrower, right, wider] = [0.7, 1.0, 1.4]
                .map(|factor| distance_from_laplace(alone.clone(), factor * sensitivity / epsilon));
            assert!(
                right < MAX_DISTANCE && narrower.min(wider) > MAX_DISTANCE,
                "{task:?}: {narrower} {right} {wider}"
            );
            let ratio = (squares / BATCHES as f64).sqrt() / task.noise_scales().unwrap()[0].stddev();
            assert!((0.95..1.05).contains(&ratio), "{task:?}: {ratio} times the stated deviation");
        }
    }
}

#[test]
fn the_same_sum_gets_the_same_noise_and_any_other_gets_other_noise() {
    let task = noisy(pair::task(Draft::V18, Vdaf::Sum { max: 1 << 32 }), 1.0);
    let other = Task { id: TaskId([8; 32]), ..task.clone() };
    let noise = |task: &Task, secret, bucket, count, checksum, first| {
        let share = aggregation(task, count, [checksum; 32], first).share_to_release(
            task,
            span(bucket),
            &Secret::new([secret; 32]),
        );
        unshard(task, [&share, &[0; 8]], count).unwrap()[0] - i128::from(first)
    };
    assert_eq!(noise(&task, 1, 1, 1, 1, 1), noise(&task, 1, 1, 1, 1, 1));
    let each_changed = [
        noise(&task, 1, 1, 1, 1, 1),
        noise(&other, 1, 1, 1, 1, 1),
        noise(&task, 2, 1, 1, 1, 1),
        noise(&task, 1, 2, 1, 1, 1),
        noise(&task, 1, 1, 2, 1, 1),
        noise(&task, 1, 1, 1, 2, 1),
        noise(&task, 1, 1, 1, 1, 2),
    ];
    assert_eq!(HashSet::from(each_changed).len(), each_changed.len(), "{each_changed:?}");
    // A release that drew other noise for the same sum would give a restored cluster's collector a second sample.
    assert_eq!(each_changed[0], 7_609_340_243);
}

/// A ping of a histogram and an optional counter, with these weights.
fn weighted_ping(weights: [u16; 2], max: u64) -> Task {
    let parts = [pair::histogram(1), pair::optional(2, max)].into_iter().zip(weights);
    let layout = Layout::new(parts.map(|(kind, noise_weight)| Part { kind, noise_weight }).collect());
    noisy(pair::task(Draft::V18, Vdaf::ping(layout.unwrap())), 0.5)
}

/// One operator's noise in each total.
fn noise_in(task: &Task, bucket: u64) -> Vec<i128> {
    let zero = aggregation(task, 0, [0; 32], 0);
    let share = zero.share_to_release(task, span(bucket), &Secret::new("helper"));
    unshard(task, [zero.expose_share(), &share], 0).unwrap()
}

#[test]
fn each_of_a_ping_s_totals_gets_laplace_noise_at_its_own_scale() {
    let task = weighted_ping([1, 3], 100);
    let batches = Vec::from_iter((0..10_000).map(|bucket| noise_in(&task, bucket)));
    // The histogram has an epsilon of 1/8, and so has each of the counter's three totals.
    for (total, scale) in [16.0, 16.0, 800.0, 800.0, 8.0].into_iter().enumerate() {
        let samples = Vec::from_iter(batches.iter().map(|noise| noise[total]));
        let [narrower, right, wider] =
            [0.7, 1.0, 1.4].map(|factor| distance_from_laplace(samples.clone(), factor * scale));
        assert!(
            right < MAX_DISTANCE && narrower.min(wider) > MAX_DISTANCE,
            "{total}: {narrower} {right} {wider}"
        );
    }
}

#[test]
fn a_change_in_a_later_scale_gives_a_ping_s_first_totals_other_noise() {
    let [task, other] = [100, 101].map(|max| weighted_ping([1, 60_000], max));
    assert_eq!(task.noise_scales().unwrap()[..2], other.noise_scales().unwrap()[..2]);
    assert_ne!(noise_in(&task, 1)[..2], noise_in(&other, 1)[..2]);
    // A release that drew other noise for the same sum would give a restored cluster's collector a second sample.
    assert_eq!(noise_in(&task, 1), [-201_409, -56_316, -167, -201, 2]);
}

#[test]
fn every_type_s_totals_are_exact_without_privacy_and_near_the_truth_with_it() {
    let mut rng = StdRng::seed_from_u64(2);
    for (draft, vdaf) in pair::types() {
        let pair = Pair::new(draft, vdaf);
        let (reports, truth) = pair.reports(50, &mut rng);
        let sums = pair.run(&reports).1;
        let totals = |task: &Task| {
            let [leader, helper] =
                [0, 1].map(|at| sums[at].share_to_release(task, span(1), &Secret::new([at as u8])));
            unshard(task, [&leader, &helper], 50).unwrap()
        };
        assert_eq!(totals(&pair.task), truth);
        let task = noisy(pair.task.clone(), 4.0);
        for ((total, truth), scale) in totals(&task).iter().zip(truth).zip(task.noise_scales().unwrap()) {
            assert!(total.abs_diff(truth) as f64 <= 30.0 * scale.stddev(), "{task:?}");
        }
    }
}
