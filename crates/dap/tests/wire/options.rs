//! A task's optional parameters: in its public file, in its ID, and in the reading of its totals.

use serde_json::{Value, json};
use splitsum_dap::{Field, Reason, ShareError};

use super::*;

/// The usual task, with these members added to its public file.
fn with(draft: Draft, members: Value) -> Result<Task, String> {
    let mut file = serde_json::to_value(task(draft)).unwrap();
    file.as_object_mut().unwrap().extend(members.as_object().unwrap().clone());
    let task: Task = serde_json::from_value(file.clone()).map_err(|error| error.to_string())?;
    task.check()?;
    assert_eq!(serde_json::to_value(&task).unwrap(), file);
    Ok(task)
}

#[test]
fn a_task_without_options_has_the_public_file_of_release_0_5_0() {
    let file = serde_json::to_string(&task(Draft::V18)).unwrap();
    assert!(file.ends_with(r#""time_precision_secs":3600,"min_batch_size":10000}"#), "{file}");
}

/// The expected ID was computed with Python's `hashlib`, from the formula in docs/guides/tasks.md.
#[test]
fn a_bound_id_with_options_follows_the_manuals_formula() {
    let task = with(Draft::V18, json!({"privacy": {"epsilon": 0.5}, "dialect": "janus-0.9"})).unwrap();
    assert_eq!(task.salted_id(*b"salty").to_string(), "bound_2_c2FsdHnpy07NeE30G_ked1ep-afN3QIAqk4");
}

/// Release 0.5.0 skips the members that it does not know, so it sees the first of these.
#[test]
fn a_bound_id_fits_no_other_options() {
    let tasks = [
        json!({}),
        json!({"privacy": {"epsilon": 1.0}}),
        json!({"privacy": {"epsilon": 1.000001}}),
        json!({"task_info": ""}),
        json!({"task_info": "_wA"}),
        json!({"task_interval": {"start": 0, "end": 7200}}),
        json!({"task_interval": {"start": 3600, "end": 7200}}),
        json!({"dialect": "janus-0.9"}),
    ]
    .map(|members| with(Draft::V18, members).unwrap());
    for proposed in &tasks {
        let id = proposed.salted_id(*b"salty");
        for held in &tasks {
            assert_eq!(Task { id, ..held.clone() }.check_id().is_ok(), held == proposed, "{held:?}");
        }
    }
}

/// All of these have one type, so nothing else would show that a client counts by another of them.
#[test]
fn a_bound_id_fits_no_other_meaning() {
    let vdaf = Vdaf::Histogram { length: 4, chunk_length: 2 };
    let meanings = [
        json!({"buckets": [1, 2, 3]}),
        json!({"buckets": [1, 2, 3.00000000000001]}),
        json!({"buckets": [1, 2, 3], "unit": "s"}),
        json!({"labels": ["a", "b", "c", "d"]}),
        json!({"labels": ["b", "a", "c", "d"]}),
        json!({"buckets": [1], "by": {"os": ["a", "b"]}}),
        json!({"rate": true, "by": {"os": ["a", "b"]}}),
        json!({"rate": true, "by": {"os": ["b", "a"]}}),
        json!({"rate": true, "by": {"arm": ["a", "b"]}}),
    ];
    let members = meanings.map(|meaning| json!({"vdaf": vdaf, "meaning": meaning}));
    let tasks = members.into_iter().chain([json!({"vdaf": vdaf})]);
    let tasks = Vec::from_iter(tasks.map(|members| with(Draft::V09, members).unwrap()));
    for proposed in &tasks {
        let id = proposed.salted_id(*b"salty");
        for held in &tasks {
            assert_eq!(Task { id, ..held.clone() }.check_id().is_ok(), held == proposed, "{held:?}");
            let [held, proposed] = [held, proposed].map(|task| Task { draft: Draft::V18, ..task.clone() });
            assert_eq!(held.aad_prefix(), proposed.aad_prefix());
        }
    }
}

#[test]
fn an_unusable_option_is_refused_with_its_cause() {
    for (draft, members, cause) in [
        (Draft::V18, json!({"privacy": {"epsilon": 0}}), "above 0"),
        (Draft::V18, json!({"privacy": {"epsilon": -1}}), "above 0"),
        (Draft::V18, json!({"privacy": {"epsilon": 1000.5}}), "at most 1000"),
        (Draft::V18, json!({"privacy": {"epsilon": 0.1234567}}), "six decimal places"),
        (Draft::V18, json!({"privacy": {"epsilon": 1, "delta": 0.1}}), "delta"),
        (Draft::V18, json!({"task_info": "A".repeat(342)}), "255 bytes"),
        (Draft::V18, json!({"task_interval": {"start": 3600, "end": 3600}}), "end after"),
        (Draft::V18, json!({"task_interval": {"start": 0, "end": 3601}}), "multiples"),
        (Draft::V09, json!({"task_info": ""}), "DAP-09 has no"),
        (Draft::V09, json!({"task_interval": {"start": 0, "end": 3600}}), "DAP-09 has no"),
        (Draft::V09, json!({"dialect": "janus-0.9"}), "dap = 18"),
    ] {
        let error = with(draft, members).unwrap_err();
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn a_task_interval_holds_its_start_and_not_its_end() {
    let task = with(Draft::V18, json!({"task_interval": {"start": 3600, "end": 7200}})).unwrap();
    assert_eq!(
        [3599, 3600, 7199, 7200].map(|secs| task.options.excludes(Time(secs))),
        [Some(Reason::TaskNotStarted), None, None, Some(Reason::TaskExpired)]
    );
}

#[test]
fn totals_are_signed_with_noise_and_are_otherwise_refused_with_a_word_on_noise() {
    for draft in Draft::ALL {
        for vdaf in [Vdaf::Count, Vdaf::Sum { max: 1 }, Vdaf::Histogram { length: 1, chunk_length: 1 }] {
            let modulus = Field::of(draft, &vdaf).modulus();
            let noisy = with(draft, json!({"vdaf": vdaf, "privacy": {"epsilon": 1.0}})).unwrap();
            for (element, total) in [(modulus - 3, -3), (13, 13)] {
                assert_eq!(noisy.read_totals(&[element], 10), Ok(vec![total]));
                let error =
                    Task { vdaf: vdaf.clone(), ..task(draft) }.read_totals(&[element], 10).unwrap_err();
                assert!(error.to_string().contains("If an operator adds noise"), "{error}");
            }
            // No noise explains these.
            for element in [1000, modulus / 2, modulus - 1000] {
                assert_eq!(noisy.read_totals(&[element], 10), Err(ShareError::Impossible(10)));
            }
        }
    }
}

#[test]
fn a_total_that_noise_may_have_wrapped_is_refused() {
    let vdaf = Vdaf::Sum { max: 1 << 32 };
    let noisy = with(Draft::V18, json!({"vdaf": vdaf, "privacy": {"epsilon": 1.0}})).unwrap();
    let count = u32::MAX.into();
    assert_eq!(Task { vdaf, ..task(Draft::V18) }.read_totals(&[5], count), Ok(vec![5]));
    assert_eq!(noisy.read_totals(&[5], count), Err(ShareError::Wrapped(count)));
}
