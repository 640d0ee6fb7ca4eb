use std::{
    fs,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use dap::{Draft, Layout, Meaning, Part, PingMetric, Reason, Report, Task, Vdaf};
use splitsum_client::{Client, Recorder, recorder::Tick};

use crate::{
    http,
    stand_in::{StandIn, reply},
};

fn task(server: &StandIn) -> Task {
    let metric = PingMetric { name: "crashed".into(), meaning: Meaning { rate: true, ..Meaning::default() } };
    let vdaf = Vdaf::ping(Layout::new(vec![Part { kind: metric.kind(false), noise_weight: 1 }]).unwrap());
    let mut task = Task { time_precision_secs: 1, vdaf, ..server.task(Draft::V18) };
    task.options.meaning = Some(Meaning { metrics: vec![metric], ..Meaning::default() }.into());
    Task { id: task.salted_id([1; 5]), ..task }
}

fn open(folder: &Path, server: &StandIn, patience: Duration) -> Recorder {
    let connect = move |file: &[u8]| Ok(Client::from_json(file, http(), http())?.with_patience(patience));
    Recorder::open(folder, &serde_json::to_vec(&task(server)).unwrap(), &[], connect).unwrap()
}

async fn next_event(recorder: &Recorder) -> Tick {
    loop {
        match recorder.tick().await.unwrap() {
            Tick::Waiting { .. } => tokio::time::sleep(Duration::from_millis(20)).await,
            tick => return tick,
        }
    }
}

fn end_pause(folder: &Path) {
    let path = fs::read_dir(folder).unwrap().next().unwrap().unwrap().path().join("queue");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("\"failures\"", "\"\"")).unwrap();
}

#[tokio::test]
async fn a_ping_that_is_cut_off_and_then_finds_its_bucket_collected_is_reported_even_after_a_kill() {
    let server = StandIn::start(|earlier, request| {
        let id = dap::ReportId(request.body()[..16].try_into().unwrap());
        match earlier {
            0 => None,
            1 => reply(200, dap::upload::encode_failures(Draft::V18.rules(), [(id, Reason::BatchCollected)])),
            _ => reply(200, ""),
        }
    })
    .await;
    let folder = tempfile::tempdir().unwrap();
    let recorder = open(folder.path(), &server, Duration::ZERO);
    assert!(matches!(next_event(&recorder).await, Tick::Paused { cause: Some(_), .. }));
    assert!(matches!(next_event(&recorder).await, Tick::Paused { cause: None, .. }));
    end_pause(folder.path());
    let lost = next_event(&recorder).await;
    assert!(matches!(&lost, Tick::Lost { cause } if cause.contains("batch is closed")), "{lost:?}");
    std::mem::forget(recorder);
    let recorder = open(folder.path(), &server, Duration::ZERO);
    assert_eq!([next_event(&recorder).await, next_event(&recorder).await], [lost, Tick::Sent]);

    let read =
        |body| Report::decode_all(&task(&server), body).map(|it| (it[0].metadata.id, it[0].metadata.time));
    let bodies = server.bodies();
    let sent = Vec::from_iter(bodies.iter().map(|body| read(body).unwrap()));
    assert!(sent[0] == sent[1] && sent[1].0 != sent[2].0 && sent[1].1 < sent[2].1, "{sent:?}");
}

#[tokio::test]
async fn turning_it_off_ends_an_upload_that_is_being_retried() {
    let has_begun = Arc::new(AtomicBool::new(false));
    let flag = has_begun.clone();
    let server = StandIn::start(move |_, _| {
        flag.store(true, SeqCst);
        reply(503, "")
    })
    .await;
    let folder = tempfile::tempdir().unwrap();
    let recorder = Arc::new(open(folder.path(), &server, Duration::from_secs(100)));
    let sender = recorder.clone();
    let tick = tokio::spawn(async move { next_event(&sender).await });
    while !has_begun.load(SeqCst) {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert_eq!(recorder.tick().await.unwrap(), Tick::Busy);
    recorder.set_enabled(false).unwrap();
    assert_eq!(tick.await.unwrap(), Tick::Disabled);
    assert!(!open(folder.path(), &server, Duration::ZERO).is_enabled());
}
