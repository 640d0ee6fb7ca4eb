//! Public files with slices, and their outboxes.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use dap::{Measurement, PublicBy, SliceName, Task, Time};
use serde_json::{Value, json};
use splitsum_client::{
    Aggregator, Client, PublicFile, Slice, SliceList, SlicedOutbox, http::Http, task_from_json,
};

use crate::{
    problem,
    stand_in::{StandIn, reply},
};

/// A file with these countries, and the task of each slice. `FR` was added a day after the others.
fn file_of(countries: &[&str]) -> (Value, BTreeMap<String, Task>) {
    let mut file = json!({
        "id": dap::TaskId([0; 32]), "name": "daily", "draft": 18, "vdaf": dap::Vdaf::Count, "time_precision_secs": 3600,
        "leader_url": "https://leader.example/", "helper_url": "https://helper.example/", "min_batch_size": 100, "added_at": 7200,
    });
    let whole: Task = serde_json::from_value(file.clone()).unwrap();
    let public_by: PublicBy = serde_json::from_value(json!({ "country": countries })).unwrap();
    let (mut slices, mut tasks) = (BTreeMap::new(), BTreeMap::new());
    for (salt, labels) in (0..).zip(public_by.combinations()) {
        let (country, name) =
            (labels["country"].clone(), SliceName { name: "daily".into(), version: 2, labels });
        let task = Task { name: name.to_string(), ..whole.clone() };
        let id = task.salted_id([salt; 5]);
        slices.insert(name, (id, Some(Time(if country == "FR" { 93_600 } else { 7201 }))));
        tasks.insert(country, Task { id, ..task });
    }
    let list = json!(SliceList::new((&whole, 2, &public_by), Some(Time(7200)), &slices));
    let members = file.as_object_mut().unwrap();
    members.remove("id");
    members.extend(list.as_object().unwrap().clone());
    (file, tasks)
}

fn read(file: &Value) -> Result<PublicFile, String> {
    PublicFile::from_json(file.to_string().as_bytes()).map_err(|error| error.to_string())
}

#[test]
fn labels_give_their_slices_task_and_its_own_file() {
    let (json, tasks) = file_of(&["Perú", "FR", "other"]);
    let file = read(&json).unwrap();
    for (given, country, added_at) in
        [("Peru\u{301}", "Perú", 7200), ("fr", "FR", 93_600), ("XX", "other", 7200)]
    {
        let slice = file.choose(&[("country", given)]).unwrap().unwrap();
        assert_eq!((&slice.task(), slice.traits().added_at), (&tasks[country], Some(Time(added_at))));
        assert_eq!(task_from_json(slice.to_json().as_bytes()).unwrap(), tasks[country]);
        assert_eq!(file.slice_with_id(tasks[country].id).unwrap().name(), slice.name());
    }
    let refusal = task_from_json(json.to_string().as_bytes()).unwrap_err().to_string();
    assert!(refusal.contains("one label for each of country"), "{refusal}");
}

#[test]
fn a_sliced_file_that_has_been_edited_is_refused() {
    for (place, value) in [
        ("/min_batch_size", json!(10)),
        ("/name", json!("weekly")),
        ("/version", json!(3)),
        ("/public_by/country/0", json!("US")),
        ("/slices/country=DE", json!("AAAAAAE")),
    ] {
        let (mut json, _) = file_of(&["DE"]);
        *json.pointer_mut(place).unwrap() = value;
        assert!(read(&json).unwrap_err().contains("has been changed"), "{place}");
    }
}

#[tokio::test]
async fn a_slice_that_the_file_does_not_list_is_flushed_and_its_values_are_refused_if_the_leader_lacks_it_too()
 {
    let unknown = problem(dap::Draft::V18, dap::ProblemType::UnrecognizedTask);
    for (answer, is_listed, outcome) in
        [(reply(200, ""), false, Some(true)), (unknown.clone(), false, Some(false)), (unknown, true, None)]
    {
        let (server, folder) =
            (StandIn::start(move |_, _| answer.clone()).await, tempfile::tempdir().unwrap());
        let open = |countries| {
            let operator = Aggregator::new(crate::http(), [&server.url]).unwrap();
            let connect =
                move |slice: &Slice<'_>| Client::via(slice.task(), operator.clone(), operator.clone());
            SlicedOutbox::open(folder.path(), read(&file_of(countries).0).unwrap(), connect).unwrap()
        };
        let slice = open(&["DE", "US"]).choose(&[("country", "US")]).unwrap().unwrap();
        let id = slice.record_measurement(Measurement::Count(true), Some(Time(7200))).unwrap();
        let (later, mut seen) = (open(if is_listed { &["DE", "US"] } else { &["DE", "IT"] }), None);
        assert_eq!(later.queued().unwrap(), [id]);
        later.flush(|_, outcome| seen = Some(outcome.is_ok())).await.unwrap();
        assert_eq!((seen, slice.queued().unwrap().len()), (outcome, usize::from(is_listed)));
    }
}

#[test]
fn an_outbox_finds_the_values_of_earlier_labels_and_opens_no_other_slice() {
    let (folder, opened) = (tempfile::tempdir().unwrap(), Arc::new(AtomicUsize::new(0)));
    let open = |countries| {
        let (opened, http) = (opened.clone(), Http::new(None).unwrap());
        let outbox = SlicedOutbox::open(folder.path(), read(&file_of(countries).0).unwrap(), move |slice| {
            opened.fetch_add(1, Ordering::Relaxed);
            Client::from_json(slice.to_json().as_bytes(), http.clone(), http.clone())
        });
        outbox.unwrap()
    };
    let record = |outbox: &SlicedOutbox, country| {
        let chosen = outbox.choose(&[("country", country)]).unwrap();
        chosen.map(|it| it.record_measurement(Measurement::Count(true), None).unwrap())
    };
    let first = record(&open(&["DE", "US", "IT"]), "DE").unwrap();
    let later = open(&["DE", "US", "IT", "FR"]);
    let second = record(&later, "FR").unwrap();
    assert_eq!(record(&later, "XX"), None);
    assert_eq!((later.queued().unwrap(), opened.load(Ordering::Relaxed)), (vec![first, second], 3));
}
