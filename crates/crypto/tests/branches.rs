//! Steps through both aggregators' work, and a TLS handshake's, under two sets of secrets, and compares the instructions that ran.
//!
//! The compiler may turn any selection into a branch, so reading the source does not show this.
#![cfg(all(target_os = "linux", target_arch = "x86_64"))]

use std::{
    env, fs,
    hint::black_box,
    process::{Command, Stdio},
    thread,
};

use dap::{Draft, Report, ReportId, Role, Secret, Task, TaskId, Time, Vdaf, job::Init};
use nix::sys::{
    ptrace,
    signal::{Signal::SIGSTOP, raise},
    wait::{WaitPidFlag, WaitStatus, waitpid},
};
use splitsum_crypto::{
    Measurement, Sharder, Verifier, ecdsa,
    hpke::{Keyring, PrivateKey, x25519},
    mlkem,
    simd::Backend,
};

const NAME: &str = "no_branch_depends_on_a_key_or_a_share";
/// Tells a copy of this test which of the runs to make. Each has a process of its own, so that the heaps match.
const RUN: &str = "SPLITSUM_TRACED_RUN";
const HISTOGRAM: Vdaf = Vdaf::Histogram { length: 4, chunk_length: 2 };

/// Two for each field, and two for a ping.
fn runs() -> [(Vdaf, Measurement); 6] {
    let kinds = [
        dap::PartKind::Histogram { buckets: 1 },
        dap::PartKind::Counter { entries: 1, max: 2, optional: true },
    ];
    let ping =
        Vdaf::ping(dap::Layout::new(kinds.map(|kind| dap::Part { kind, noise_weight: 1 }).into()).unwrap());
    [
        (Vdaf::Count, Measurement::Count(false)),
        (Vdaf::Count, Measurement::Count(true)),
        (HISTOGRAM, Measurement::Histogram(0)),
        (HISTOGRAM, Measurement::Histogram(3)),
        (ping.clone(), Measurement::Ping(vec![dap::Reading::Absent; 2])),
        (ping, Measurement::Ping(vec![dap::Reading::Bucket(0), dap::Reading::Counts(vec![2])])),
    ]
}

#[test]
#[ignore = "needs ptrace, and two minutes of CPU"]
fn no_branch_depends_on_a_key_or_a_share() {
    if let Ok(run) = env::var(RUN) {
        let (vdaf, measurement) = runs()[run.parse::<usize>().unwrap()].clone();
        return aggregate(vdaf, measurement);
    }
    compare_in_pairs(NAME, runs().len());
}

#[test]
#[ignore = "needs ptrace, and a minute of CPU"]
fn no_branch_depends_on_a_handshake_s_secrets() {
    let backends =
        Vec::from_iter(Backend::available().filter(|&backend| ecdsa::is_worth_batching(backend, 8)));
    if let Ok(run) = env::var(RUN) {
        return shake_hands(backends[run.parse::<usize>().unwrap() / 2]);
    }
    compare_in_pairs("no_branch_depends_on_a_handshake_s_secrets", 2 * backends.len());
}

/// Traces this many runs of a test, and fails unless each pair of them ran the same instructions.
fn compare_in_pairs(test: &'static str, runs: usize) {
    let tracers = Vec::from_iter((0..runs).map(|run| thread::spawn(move || trace(test, run))));
    let traces = Vec::from_iter(tracers.into_iter().map(|it| it.join().unwrap()));
    for [first, second] in traces.as_chunks().0 {
        assert!(first.len() > 100_000, "only {} instructions ran", first.len());
        let parting = first.iter().zip(second).position(|(a, b)| a != b).map(|at| first[at - 1]);
        assert!(parting.is_none(), "the runs part at {parting:#x?} in {:?}", env::current_exe());
    }
}

/// Tries, decrypts, verifies and adds eight reports under fresh keys, between two stops.
fn aggregate(vdaf: Vdaf, measurement: Measurement) {
    let task = Task {
        id: TaskId([1; 32]),
        name: "traced".into(),
        draft: Draft::V18,
        vdaf,
        leader_url: "https://leader/".into(),
        helper_url: "https://helper/".into(),
        time_precision_secs: 3600,
        min_batch_size: 1,
        options: Default::default(),
    };
    let keys = [(); 2].map(|()| PrivateKey::generate());
    let sharder = Sharder::new(&task, keys[0].config(1), keys[1].config(1)).unwrap();
    let [leader, helper] = keys.map(|key| Keyring::from_iter([(1, key)]));
    let verifier = Verifier::new(&task, &Secret::new(rand::random::<[u8; 32]>())).unwrap();
    let items = Vec::from_iter((0..8).map(|at| (ReportId([at; 16]), Time(0), measurement.clone())));
    let bytes = sharder.reports(&items).unwrap().concat();
    let (reports, all) = (Report::decode_all(&task, &bytes).unwrap(), Vec::from_iter(0..items.len()));

    ptrace::traceme().unwrap();
    raise(SIGSTOP).unwrap();
    let tried =
        Verifier::try_keys(&leader, &Vec::from_iter(reports.iter().map(|it| (&verifier, it.leader_share))));
    let mut shares = Vec::from_iter(reports.iter().map(|it| it.share(Role::Leader)));
    shares
        .iter_mut()
        .zip(&tried)
        .for_each(|(share, wrapped)| share.ciphertext.enc = wrapped.as_ref().unwrap());
    let leading = verifier.lead(&leader, &shares);
    let init =
        |at: usize| Init { share: reports[at].share(Role::Helper), message: leading.message(at).unwrap() };
    let verified = verifier.help(&helper, &Vec::from_iter(all.iter().copied().map(init)));
    black_box([leading.aggregation(&all), verified.aggregation(&all)]);
    raise(SIGSTOP).unwrap();
}

/// Encapsulates to eight fixed keys, makes eight X25519 keys, and signs eight digests under a fresh key, between two stops.
fn shake_hands(backend: Backend) {
    let keys = [1, 2, 3, 4, 5, 6, 7, 8].map(|byte| [byte; _]);
    let (signer, digests) = (ecdsa::Key::new(&rand::random()).unwrap(), rand::random::<[[u8; 32]; 8]>());
    let run = || {
        black_box((
            mlkem::encapsulate(backend, &keys.each_ref()),
            signer.sign(backend, &digests),
            x25519::generate(backend, 8),
        ))
    };
    // The first call builds a table, and seeds the generator.
    assert!(run().0.iter().all(Option::is_some));

    ptrace::traceme().unwrap();
    raise(SIGSTOP).unwrap();
    run();
    raise(SIGSTOP).unwrap();
}

/// The offsets of the instructions between a run's two stops. The C library's are left out.
fn trace(test: &str, run: usize) -> Vec<u64> {
    let program = env::current_exe().unwrap();
    let mut command = Command::new(&program);
    command.args([test, "--ignored"]).env(RUN, run.to_string()).stdout(Stdio::null());
    let mut child = command.spawn().unwrap();
    let wait = || match waitpid(None, Some(WaitPidFlag::__WALL | WaitPidFlag::__WNOTHREAD)).unwrap() {
        WaitStatus::Stopped(thread, signal) => (thread, signal),
        other => panic!("the traced process ended: {other:?}"),
    };
    let (thread, _) = wait();
    let maps = fs::read_to_string(format!("/proc/{thread}/maps")).unwrap();
    let own = maps.lines().filter(|line| line.ends_with(program.to_str().unwrap()));
    let edges = own.flat_map(|line| line.split([' ', '-']).take(2));
    let edges = Vec::from_iter(edges.map(|edge| u64::from_str_radix(edge, 16).unwrap()));
    let (own, mut offsets) = (edges[0]..edges[edges.len() - 1], Vec::new());
    while ptrace::step(thread, None).map(|()| wait().1).unwrap() != SIGSTOP {
        let address = ptrace::getregs(thread).unwrap().rip;
        offsets.extend(own.contains(&address).then(|| address - own.start));
    }
    ptrace::detach(thread, None).unwrap();
    assert!(child.wait().unwrap().success());
    offsets
}
