//! Each test plants one fault in a faultless history, and names the promises that must be found broken.

use std::{collections::BTreeMap, path::PathBuf};

use dap::{Bucket, Draft, Interval, Reason, Role, Task, TaskId, Vdaf};
use state::{BucketState, aggregates::Counts};

use super::{Verdict, judge};
use crate::history::{Promise::*, *};
use crate::leaks::{Findings, Needles};

const BUCKET: Bucket = Bucket(1000);

/// Four valid reports, a forged one and a repeat; two collections; a late report; the ledgers.
struct Story {
    uploads: Vec<Upload>,
    collections: Vec<Collection>,
    ledgers: BTreeMap<Role, (BucketState, Counts)>,
}

fn upload(id: u8, kind: TryKind, value: Value, answer: Answer) -> Upload {
    Upload {
        task: 0,
        node: Some(0),
        kind,
        scheduled: id.into(),
        waited_us: 0,
        took_us: 5000,
        status: None,
        has_retry_after: false,
        reports: vec![Sent { id: [id; 8], bucket: BUCKET, value, answer }],
    }
}

fn valid(position: u32) -> Value {
    Value::Valid(vec![(position, 1)])
}

impl Story {
    fn faultless() -> Self {
        let mut uploads = Vec::from([0, 1, 1, 2].map(valid));
        uploads.push(Value::Invalid(Reason::VdafVerifyError));
        let mut uploads: Vec<_> = (0..)
            .zip(uploads)
            .map(|(id, value)| upload(id, TryKind::First, value, Answer::Accepted))
            .collect();
        uploads.push(upload(0, TryKind::Repeat, valid(0), Answer::Accepted));
        uploads.push(upload(200, TryKind::First, valid(0), Answer::Closed));
        let interval = Interval::of(BUCKET);
        let reply = Reply::Released(Released { count: 4, span: interval, totals: vec![1, 2, 1] });
        let collection = Collection { task: 0, interval, began: 50, ended: 100, reply };
        let rejected = [(Reason::VdafVerifyError, 1)].into();
        let counts = Counts { stored: 6, aggregated: 4, rejected, duplicate: 1, ..Counts::default() };
        let ledgers =
            [Role::Leader, Role::Helper].map(|role| (role, (BucketState::Collected, counts.clone())));
        Self { uploads, collections: vec![collection; 2], ledgers: ledgers.into() }
    }

    /// Makes both operators agree on another result, as they would if the fault lay before both.
    fn release(mut self, totals: [i128; 3]) -> Self {
        let count = totals.iter().sum::<i128>() as u64;
        let result = Released { count, span: Interval::of(BUCKET), totals: totals.into() };
        self.collections.iter_mut().for_each(|collection| collection.reply = Reply::Released(result.clone()));
        for (_, counts) in self.ledgers.values_mut() {
            (counts.stored, counts.aggregated) = (count + 2, count);
        }
        self
    }

    fn with(mut self, upload: Upload) -> Self {
        self.uploads.push(upload);
        self
    }

    fn change(mut self, change: impl FnOnce(&mut Self)) -> Self {
        change(&mut self);
        self
    }

    fn leader(&mut self) -> &mut (BucketState, Counts) {
        self.ledgers.get_mut(&Role::Leader).unwrap()
    }

    fn events(self) -> Vec<Event> {
        let ledger = |(role, (state, counts))| Event::Ledger {
            at: 0,
            role,
            task: 0,
            rows: vec![(BUCKET, state, counts)],
        };
        let events = self.uploads.into_iter().map(Event::Upload);
        events
            .chain(self.collections.into_iter().map(Event::Collection))
            .chain(self.ledgers.into_iter().map(ledger))
            .collect()
    }

    fn verdict(self) -> Verdict {
        let dir = tempfile::tempdir().unwrap();
        judge(&[write(dir.path().join("history"), self.events())], &[]).unwrap()
    }

    fn broken(self) -> Vec<Promise> {
        self.verdict().breaches.into_keys().collect()
    }
}

fn write(path: PathBuf, events: Vec<Event>) -> PathBuf {
    write_with(dap::TaskOptions::default(), path, events)
}

fn write_with(options: dap::TaskOptions, path: PathBuf, events: Vec<Event>) -> PathBuf {
    let task = Task {
        id: TaskId([1; 32]),
        name: "page-load".into(),
        draft: Draft::V18,
        vdaf: Vdaf::Histogram { length: 3, chunk_length: 2 },
        leader_url: "https://leader/".into(),
        helper_url: "https://helper/".into(),
        time_precision_secs: 60,
        min_batch_size: options.batch_size.unwrap_or(4),
        options,
    };
    let recorder = Recorder::create(&path, vec!["leader-1".into()], vec![task]).unwrap();
    events.into_iter().for_each(|event| recorder.record(event));
    recorder.finish().unwrap();
    path
}

#[test]
fn a_faultless_history_holds() {
    let verdict = Story::faultless().verdict();
    assert!(verdict.holds(), "{verdict:?}");
    assert_eq!(verdict.counts["batches held to equality"], 1);
}

#[test]
fn catches_a_lost_report() {
    assert_eq!(Story::faultless().with(upload(9, TryKind::First, valid(2), Answer::Accepted)).broken(), [P1]);
}

#[test]
fn catches_a_double_count() {
    assert_eq!(Story::faultless().release([2, 2, 1]).broken(), [P1]);
}

#[test]
fn catches_a_loss_that_a_double_count_hides() {
    assert_eq!(Story::faultless().release([2, 2, 0]).broken(), [P2]);
}

#[test]
fn noise_must_be_within_its_reach_and_have_its_spread() {
    // At this epsilon the deviation is 4, and the reach 80.
    let privacy = Some(dap::Privacy { epsilon: 1.0.try_into().unwrap() });
    let broken = |noise: &[i128]| {
        let truth = [1, 2, 1].into_iter().chain(std::iter::repeat(0));
        let totals = truth.zip(noise).map(|(total, noise)| total + noise).collect();
        let reply = Reply::Released(Released { count: 4, span: Interval::of(BUCKET), totals });
        let story = Story::faultless()
            .change(|story| story.collections.iter_mut().for_each(|it| it.reply = reply.clone()));
        let dir = tempfile::tempdir().unwrap();
        let options = dap::TaskOptions { privacy, ..Default::default() };
        let history = write_with(options, dir.path().join("history"), story.events());
        Vec::from_iter(judge(&[history], &[]).unwrap().breaches.into_keys())
    };
    assert_eq!(broken(&[-80, 0, 80]), []);
    assert_eq!(broken(&[-81, 0, 0]), [P2]);
    assert_eq!(broken(&[4, -4].repeat(500)), []);
    for size in [0, 3, 5] {
        assert_eq!(broken(&[size, -size].repeat(500)), [P2]);
    }
}

#[test]
fn catches_a_short_batch() {
    assert_eq!(
        Story::faultless().change(|story| _ = story.uploads.remove(3)).release([1, 2, 0]).broken(),
        [P3]
    );
}

#[test]
fn catches_a_changed_result() {
    let other = Story::faultless().release([2, 1, 1]).collections.remove(0);
    assert_eq!(Story::faultless().change(|story| story.collections.push(other)).broken(), [P3]);
}

#[test]
fn catches_overlapping_batches() {
    let widen = |story: &mut Story| story.collections[1].interval.end = Bucket(1002);
    assert_eq!(Story::faultless().change(widen).broken(), [P3]);
}

#[test]
fn catches_a_late_report_that_is_taken() {
    let late = Upload { scheduled: 101, ..upload(1, TryKind::Repeat, valid(1), Answer::Accepted) };
    let count_it = |story: &mut Story| (story.leader().1.stored, story.leader().1.duplicate) = (7, 2);
    assert_eq!(Story::faultless().with(late).change(count_it).broken(), [P3]);
}

#[test]
fn catches_a_batch_that_closes_before_its_end() {
    let mut early = upload(9, TryKind::First, valid(2), Answer::Closed);
    early.reports[0].bucket = Bucket(client::now().0 / 60 + 1);
    let breaches = Story::faultless().with(early).verdict().breaches;
    assert!(breaches[&P3].first[0].ends_with("s early"), "{breaches:?}");
}

#[test]
fn a_refused_report_must_not_count() {
    let story = Story::faultless().with(upload(9, TryKind::First, valid(2), Answer::NotTaken));
    assert_eq!(story.release([1, 2, 2]).broken(), [P1]);
}

#[test]
fn only_a_report_that_never_gets_an_outcome_may_count_either_way() {
    let doubtful = || Story::faultless().with(upload(9, TryKind::First, valid(2), Answer::Unknown));
    assert_eq!(doubtful().broken(), []);
    assert_eq!(doubtful().release([1, 2, 2]).broken(), []);
    assert_eq!(doubtful().release([2, 2, 1]).broken(), [P2]);
    assert_eq!(doubtful().release([1, 2, 3]).broken(), [P1]);
    assert_eq!(doubtful().with(upload(9, TryKind::Resend, valid(2), Answer::Accepted)).broken(), [P1]);
}

#[test]
fn catches_a_ledger_that_differs_from_the_history() {
    let changes: [fn(&mut Counts); 4] = [
        |counts| counts.stored += 1,
        |counts| counts.rejected = [(Reason::HpkeDecryptError, 1)].into(),
        |counts| (counts.stored, counts.duplicate) = (5, 0),
        |counts| (counts.stored, counts.expired) = (7, 1),
    ];
    for change in changes {
        assert_eq!(Story::faultless().change(|story| change(&mut story.leader().1)).broken(), [P1]);
    }
    let disagree = |story: &mut Story| story.ledgers.get_mut(&Role::Helper).unwrap().1.aggregated = 5;
    assert_eq!(Story::faultless().change(disagree).broken(), [P2]);
}

#[test]
fn catches_a_cluster_that_never_catches_up() {
    let stall = |story: &mut Story| {
        story.collections.iter_mut().for_each(|collection| collection.reply = Reply::Waiting);
        story.leader().0 = BucketState::Sealed;
    };
    assert_eq!(Story::faultless().change(stall).broken(), [P5]);
}

#[test]
fn catches_a_refusal_with_no_signal_to_retry() {
    let busy = |has_retry_after| Upload {
        status: Some(503),
        has_retry_after,
        ..upload(9, TryKind::First, valid(2), Answer::Unknown)
    };
    assert_eq!(Story::faultless().with(busy(true)).broken(), []);
    assert_eq!(Story::faultless().with(busy(false)).broken(), [P5]);
    let refused = upload(9, TryKind::First, valid(2), Answer::Refused("report_too_early".into()));
    assert_eq!(Story::faultless().with(refused).broken(), [P5]);
}

#[test]
fn histories_from_several_machines_are_judged_as_one() {
    let dir = tempfile::tempdir().unwrap();
    let mut events = Story::faultless().events();
    let rest = write(dir.path().join("rest"), events.split_off(2));
    let first = write(dir.path().join("first"), events);
    assert!(judge(&[rest.clone(), first.clone()], &[]).unwrap().holds());
    assert!(!judge(std::slice::from_ref(&rest), &[]).unwrap().holds());

    let bytes = std::fs::read(&first).unwrap();
    std::fs::write(&first, &bytes[..bytes.len() - 1]).unwrap();
    assert!(format!("{:#}", judge(&[rest, first], &[]).unwrap_err()).contains("breaks off"));
}

#[test]
fn service_is_reported_for_the_ten_seconds_after_a_fault() {
    let at = |secs: u64, answer| Upload {
        scheduled: secs * 1_000_000,
        ..upload(9, TryKind::First, valid(2), answer)
    };
    let story = Story::faultless().with(at(19, Answer::NotTaken)).with(at(21, Answer::NotTaken));
    let mut events = story.with(at(29, Answer::Accepted)).with(at(31, Answer::NotTaken)).events();
    events.push(Event::Fault { at: 20_000_000, what: "crash".into() });
    let dir = tempfile::tempdir().unwrap();
    let verdict = judge(&[write(dir.path().join("history"), events)], &[]).unwrap();
    let node = &verdict.faults[0].nodes[0];
    assert_eq!((node.first_tries, node.accepted, node.p99_ms.round()), (2, 1, 5.0));
}

#[test]
fn catches_a_leaked_share_in_any_encoding() {
    use base64::{Engine, engine::general_purpose::*};
    let share = rand::random::<[u8; 32]>();
    let mut needles = Needles::default();
    needles.add("a sum".into(), &share, &[Role::Helper]);
    let searcher = needles.searcher().unwrap();
    let leaks = |bytes: &[u8], decrypted_by| {
        let mut findings = Findings::default();
        searcher.search(&[b"before ", bytes, b" after"].concat(), decrypted_by, "here", &mut findings);
        findings.leaks.len()
    };
    let mut texts =
        vec![hex::encode(share), format!("{share:?}"), format!("{:?}", bytes::Bytes::from(share.to_vec()))];
    for shifted in (0..3).map(|shift| [&[7; 2][..shift], &share].concat()) {
        texts.extend([STANDARD.encode(&shifted), URL_SAFE_NO_PAD.encode(&shifted)]);
    }
    assert!(texts.iter().all(|text| leaks(text.as_bytes(), None) == 1));
    assert_eq!([None, Some(Role::Leader), Some(Role::Helper)].map(|key| leaks(&share, key)), [1, 1, 0]);
    assert_eq!(leaks(&rand::random::<[u8; 32]>(), None), 0);
}

#[test]
fn selected_batches_must_each_have_their_size_and_together_every_report_once() {
    for (batches, broken) in [
        (&[[1, 1, 0], [0, 1, 1]][..], &[][..]),
        (&[[1, 1, 0], [1, 1, 0]], &[P2]),
        (&[[1, 2, 1]], &[P3]),
        (&[[1, 1, 0], [0, 1, 1], [0, 1, 1]], &[P1]),
    ] {
        let mut story = Story::faultless();
        story.uploads.pop();
        story.collections = Vec::from_iter((1..).zip(batches).map(|(number, totals): (_, &[i128; 3])| {
            let (count, span) = (totals.iter().sum::<i128>() as u64, Interval::of(BUCKET));
            let reply = Reply::Released(Released { count, span, totals: totals.into() });
            Collection { task: 0, interval: Interval::of(Bucket(number)), began: 50, ended: 100, reply }
        }));
        let (dir, options) =
            (tempfile::tempdir().unwrap(), dap::TaskOptions { batch_size: Some(2), ..Default::default() });
        let verdict = judge(&[write_with(options, dir.path().join("history"), story.events())], &[]).unwrap();
        assert!(verdict.breaches.keys().eq(broken), "{batches:?}: {verdict:?}");
    }
}
