use std::{
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use dap::{Draft, Layout, Meaning, Part, PingMetric, Reason, Report, Task, Vdaf};
use splitsum_client::{Client, Recorder, Relay, recorder::Tick};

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

fn queue_in(folder: &Path) -> PathBuf {
    fs::read_dir(folder).unwrap().next().unwrap().unwrap().path().join("queue")
}

fn end_pause(folder: &Path) {
    let path = queue_in(folder);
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
    for is_the_sender in [true, false] {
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
        let other = open(folder.path(), &server, Duration::ZERO);
        if is_the_sender { recorder.as_ref() } else { &other }.set_enabled(false).unwrap();
        // Half of its patience.
        let tick = tokio::time::timeout(Duration::from_secs(50), tick).await;
        assert_eq!(tick.unwrap().unwrap(), Tick::Disabled);
        assert!(!open(folder.path(), &server, Duration::ZERO).is_enabled());
    }
}

#[tokio::test]
async fn a_header_goes_to_no_leader_but_that_of_the_file_it_came_with() {
    let (first, second) =
        (StandIn::start(|_, _| reply(200, "")).await, StandIn::start(|_, _| reply(200, "")).await);
    let folder = tempfile::tempdir().unwrap();
    assert_eq!(open(folder.path(), &first, Duration::ZERO).set("crashed", true), None);
    let other = task(&second);
    let other = serde_json::to_vec(&Task { id: other.salted_id([2; 5]), ..other }).unwrap();
    let connect = |file: &[u8]| Client::from_json(file, http(), http())?.with_header("x-app", "secret");
    let recorder = Recorder::open(folder.path(), &other, &[], connect).unwrap();
    assert_eq!([next_event(&recorder).await, next_event(&recorder).await], [Tick::Sent, Tick::Sent]);
    let has_header =
        |server: &StandIn| server.seen.lock().unwrap().requests[0].headers().contains_key("x-app");
    assert_eq!([&first, &second].map(has_header), [false, true]);
}

#[tokio::test]
async fn a_header_goes_with_an_earlier_versions_ping_though_the_leaders_path_names_another_draft() {
    let (server, folder) = (StandIn::start(|_, _| reply(200, "")).await, tempfile::tempdir().unwrap());
    assert_eq!(open(folder.path(), &server, Duration::ZERO).set("crashed", true), None);
    let next = Task { draft: Draft::V21, leader_url: server.task(Draft::V21).leader_url, ..task(&server) };
    let next = serde_json::to_vec(&Task { id: next.salted_id([2; 5]), ..next }).unwrap();
    let connect = |file: &[u8]| Client::from_json(file, http(), http())?.with_header("x-app", "secret");
    let recorder = Recorder::open(folder.path(), &next, &[], connect).unwrap();
    assert_eq!(next_event(&recorder).await, Tick::Sent);
    let request = server.seen.lock().unwrap().requests.remove(0);
    assert!(request.uri().path().starts_with("/v18/") && request.headers().contains_key("x-app"));
}

#[tokio::test]
async fn a_state_that_cannot_be_read_is_told_as_a_loss_and_opts_nobody_in() {
    let server = StandIn::start(|_, _| reply(200, "")).await;
    for remains in [&[][..], &[0; 512]] {
        let folder = tempfile::tempdir().unwrap();
        open(folder.path(), &server, Duration::ZERO).set_enabled(false).unwrap();
        fs::write(queue_in(folder.path()), remains).unwrap();
        let recorder = open(folder.path(), &server, Duration::ZERO);
        assert!(!recorder.is_enabled());
        assert!(matches!(next_event(&recorder).await, Tick::Lost { cause } if cause.contains("damaged")));
        assert_eq!(next_event(&recorder).await, Tick::Disabled);
        recorder.set_enabled(true).unwrap();
        assert_eq!(next_event(&recorder).await, Tick::Sent);
    }
}

#[tokio::test]
async fn a_loss_is_told_to_one_of_the_apps_that_share_a_folder() {
    let server = StandIn::start(|earlier, request| {
        let refused = [(dap::ReportId(request.body()[..16].try_into().unwrap()), Reason::InvalidMessage)];
        reply(
            200,
            dap::upload::encode_failures(Draft::V18.rules(), refused.into_iter().filter(|_| earlier == 0)),
        )
    })
    .await;
    let folder = tempfile::tempdir().unwrap();
    let [sender, other] = [(); 2].map(|()| open(folder.path(), &server, Duration::ZERO));
    assert!(matches!(other.tick().await.unwrap(), Tick::Waiting { .. }));
    assert!(matches!(next_event(&sender).await, Tick::Lost { .. }));
    assert_eq!(next_event(&other).await, Tick::Sent);
}

#[tokio::test]
async fn a_relay_whose_gateways_key_would_be_fetched_before_each_ping_is_refused() {
    let (server, folder) = (StandIn::start(|_, _| reply(200, "")).await, tempfile::tempdir().unwrap());
    let file = serde_json::to_vec(&task(&server)).unwrap();
    let through = |relay: Relay| {
        let connect = move |file: &[u8]| Ok(Client::from_json(file, http(), http())?.through(relay.clone()));
        Recorder::open(folder.path(), &file, &[], connect).map(drop)
    };
    let relay = Relay::new(http(), &server.url).unwrap();
    assert!(through(relay.clone()).unwrap_err().to_string().contains("with_gateway_keys"));
    let key = crypto::hpke::PrivateKey::generate().config(1);
    through(relay.with_gateway_keys(&transport::oblivious::encode_keys(&key)).unwrap()).unwrap();
}

#[tokio::test]
async fn no_call_waits_for_ever_for_a_process_that_holds_the_lock_and_the_values_are_saved() {
    let (server, folder) = (StandIn::start(|_, _| reply(200, "")).await, tempfile::tempdir().unwrap());
    let recorder = open(folder.path(), &server, Duration::ZERO);
    recorder.save().unwrap();
    let lock = fs::File::open(queue_in(folder.path()).with_extension("lock")).unwrap();
    lock.lock().unwrap();
    assert_eq!(recorder.set("crashed", true), None);
    assert_eq!(recorder.tick().await.unwrap(), Tick::Busy);
    drop((recorder, lock));
    open(folder.path(), &server, Duration::ZERO).save().unwrap();
    assert!(fs::read_to_string(queue_in(folder.path())).unwrap().contains("set_at"));
}
