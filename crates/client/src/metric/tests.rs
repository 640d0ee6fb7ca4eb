use dap::Draft;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::json;

use super::*;
use crate::{Batch, Bucket, Interval};

fn task(draft: Draft, meaning: serde_json::Value) -> Task {
    let vdaf = serde_json::from_value::<Meaning>(meaning.clone()).unwrap().vdaf(draft, |_| 2);
    let task = json!({
        "id": dap::TaskId([1; 32]), "name": "t", "draft": draft, "vdaf": vdaf, "leader_url": "https://l/",
        "helper_url": "https://h/", "time_precision_secs": 3600, "min_batch_size": 1, "meaning": meaning,
    });
    let task: Task = serde_json::from_value(task).unwrap();
    dap::Shape::of_task(&task).unwrap();
    task
}

fn batch(count: u64, totals: Vec<i128>) -> Batch {
    Batch { count, totals, span: Interval::of(Bucket(0)), incomplete: false }
}

/// What the operators would make of these measurements.
fn sum(task: &Task, measurements: &[Measurement]) -> Batch {
    let mut totals = vec![0; dap::Shape::of_task(task).unwrap().output_len];
    for measurement in measurements {
        match measurement {
            Measurement::Count(flag) => totals[0] += i128::from(*flag),
            Measurement::Sum(value) => totals[0] += i128::from(*value),
            Measurement::Histogram(bucket) => totals[*bucket] += 1,
            Measurement::SumVec(values) => {
                totals.iter_mut().zip(values).for_each(|(to, &it)| *to += i128::from(it))
            }
            Measurement::Multihot(_) | Measurement::Ping(_) => unreachable!("no meaning implies it"),
        }
    }
    batch(measurements.len() as u64, totals)
}

#[test]
fn an_edge_belongs_to_the_bucket_below_it_and_the_last_dimension_changes_fastest() {
    let task =
        task(Draft::V18, json!({"buckets": [0.5, 100], "by": {"os": ["x", "y", "z"], "arm": ["a", "b"]}}));
    let metric = Metric::of(&task).unwrap();
    for (value, arm, os, index) in [
        (0.0, "a", "x", 0),
        (0.5, "a", "x", 0),
        (0.51, "a", "x", 1),
        (1e9, "a", "y", 5),
        (100.0, "b", "x", 10),
    ] {
        let measurement = metric.measurement(value, &[("os", os), ("arm", arm)]).unwrap();
        assert!(measurement == Measurement::Histogram(index), "{value}");
        let groups = metric.groups(&sum(&task, &[measurement]));
        let group = groups.iter().find(|group| group.count == 1).unwrap();
        assert_eq!(group.by, [("arm", arm), ("os", os)].into());
        assert_eq!(group.cells[index % 3].label, ["0 to 0.5", "0.5 to 100", "over 100"][index % 3]);
    }
}

#[test]
fn each_group_gets_its_own_count_and_mean_or_rate() {
    let kinds: [(_, [Value<'_>; 3], _); 4] = [
        (json!({"rate": true}), [true.into(), false.into(), true.into()], [0.5, 1.0, 2.0 / 3.0]),
        (json!({"mean": {"max": 1000}}), [1000.into(), 1.into(), 4.into()], [500.5, 4.0, 335.0]),
        (json!({"labels": ["no", "yes"]}), ["YES".into(), "no".into(), "no".into()], [0.5, 0.0, 1.0 / 3.0]),
        (
            json!({"mean": {"max": 9}, "labels": ["dns", "tls"]}),
            [Value::Numbers(&[9, 1]), Value::Numbers(&[0, 2]), Value::Numbers(&[3, 9])],
            [1.5, 9.0, 4.0],
        ),
    ];
    for (draft, (mut meaning, values, [a, b, both])) in
        Draft::ALL.into_iter().flat_map(|draft| kinds.clone().map(|kind| (draft, kind)))
    {
        let read = |task: &Task, by: [&[_]; 3]| {
            let metric = Metric::of(task).unwrap();
            let made = [0, 1, 2].map(|report| metric.measurement(values[report], by[report]).unwrap());
            let groups = metric.groups(&sum(task, &made));
            Vec::from_iter(groups.iter().map(|group| (group.count, group.cells.last().unwrap().mean)))
        };
        assert_eq!(read(&task(draft, meaning.clone()), [&[]; 3]), [(3, Some(both))], "{meaning}");
        meaning["by"] = json!({"arm": ["a", "b", "c"]});
        let groups = read(&task(draft, meaning.clone()), [&[("arm", "a")], &[("arm", "a")], &[("arm", "b")]]);
        assert_eq!(groups, [(2, Some(a)), (1, Some(b)), (0, None)], "{meaning}");
    }
}

#[test]
fn a_value_that_does_not_fit_is_refused_with_its_cause_and_is_not_quoted() {
    let split = json!({"rate": true, "by": {"arm": ["a", "b"]}});
    let cases: [(_, Value<'_>, &[_], _); _] = [
        (json!({"buckets": [5]}), (-777).into(), &[], "below 0"),
        (json!({"buckets": [0]}), f64::NAN.into(), &[], "finite"),
        (json!({"buckets": [5]}), "777".into(), &[], "one number"),
        (json!({"labels": ["a", "b"]}), "777".into(), &[], "unknown label: the task has \"a\", \"b\""),
        (json!({"labels": ["a", "b"]}), 1.into(), &[], "takes a label"),
        // The type itself takes up to 1023.
        (json!({"mean": {"max": 600}}), 777.into(), &[], "max, 600"),
        (json!({"mean": {"max": 600}}), 7.77.into(), &[], "whole"),
        (json!({"mean": {"max": 9}, "labels": ["a", "b"]}), 1.into(), &[], "takes 2"),
        (json!({"rate": true}), 777.into(), &[], "true or false"),
        (json!({"rate": true}), true.into(), &[("arm", "a")], "no dimensions"),
        (split.clone(), true.into(), &[], "no arm is given"),
        (split.clone(), true.into(), &[("arm", "777")], "unknown arm"),
        (split.clone(), true.into(), &[("arm", "a"), ("os", "a")], "unknown dimension"),
        (split.clone(), true.into(), &[("arm", "a"), ("arm", "b")], "twice"),
    ];
    for (meaning, value, by, cause) in cases {
        let error =
            Metric::of(&task(Draft::V09, meaning)).unwrap().measurement(value, by).unwrap_err().to_string();
        assert!(error.contains(cause) && !error.contains("777"), "{error}");
    }
    assert!(Metric::of(&task(Draft::V09, json!({"buckets": [0]}))).unwrap().measurement(-5, &[]).is_ok());
}

#[test]
fn an_exact_quantile_is_the_bucket_of_the_value_at_its_rank() {
    let task = task(Draft::V18, json!({"buckets": [10, 20, 30, 40]}));
    let group = |totals: [i128; 5]| Metric::of(&task).unwrap().groups(&batch(1000, totals.into())).remove(0);
    for (percent, range) in [
        ("1", "10 to 20"),
        ("p50", "10 to 20"),
        ("50.1%", "30 to 40"),
        ("99.9", "30 to 40"),
        ("100", "over 40"),
    ] {
        let quantile = group([0, 500, 0, 499, 1]).quantile(percent.parse().unwrap());
        assert_eq!(quantile.unwrap().range.to_string(), range, "{percent}");
    }
    assert_eq!(group([0; 5]).quantile("50".parse().unwrap()), None);
    assert!(["0", "0.95", "101", "nan", "99.99999", ""].iter().all(|text| text.parse::<Percent>().is_err()));
}

/// The reports lie evenly in the first ten of a hundred buckets, and noise fills the other ninety.
#[test]
fn with_noise_a_quantile_s_range_holds_the_truth_and_narrows_as_reports_grow() {
    let mut task = task(Draft::V18, json!({"buckets": Vec::from_iter(1..100)}));
    task.options.privacy = Some(dap::Privacy { epsilon: 1.0.try_into().unwrap() });
    let mut random = StdRng::seed_from_u64(1);
    let mut geometric = || (-2.0 * random.random_range(1e-12..1.0_f64).ln()) as i128;
    for (each, least_narrow) in [(100, 0), (1000, 1900)] {
        let (mut right, mut narrow) = (0, 0);
        for _ in 0..1000 {
            let truth = (0..100).map(|bucket| if bucket < 10 { each } else { 0 });
            let totals = truth.map(|total| total + geometric() - geometric() + geometric() - geometric());
            let group =
                Metric::of(&task).unwrap().groups(&batch(10 * each as u64, totals.collect())).remove(0);
            for (percent, value) in [(45.0, 4.5), (95.0, 9.5)] {
                let Range { low, high } = group.quantile(percent.try_into().unwrap()).unwrap().range;
                let (low, high) = (low.unwrap().get(), high.map_or(f64::INFINITY, Edge::get));
                right += u32::from(low < value && value <= high);
                narrow += u32::from(high - low == 1.0);
            }
        }
        assert!(right >= 1900 && narrow >= least_narrow, "{each}: {right} are right, and {narrow} narrow");
    }
    let faint = Metric::of(&task).unwrap().groups(&batch(5, [vec![30], vec![0; 99]].concat())).remove(0);
    assert_eq!(faint.quantile(50.0.try_into().unwrap()), None);
}
