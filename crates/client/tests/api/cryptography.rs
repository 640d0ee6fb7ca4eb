//! The library's stock cryptography against the server's kernels, for every type under every draft.

use std::time::Duration;

use crypto::{
    Verifier,
    hpke::{Keyring, PrivateKey},
};
use dap::{
    Bucket, Ciphertext, Draft, Field, HpkeConfig, Interval, Layout, Part, PartKind, Reading, Report,
    ReportId, Role, Secret, Task, TaskId, Time, Vdaf, collect::Collection, job::Init,
};
use splitsum_client::{Client, Collector, CollectorCredential, Error, Measurement, Sharder};

use crate::{
    http,
    stand_in::{StandIn, reply},
};

const HOUR: Interval = Interval { start: Bucket(5), end: Bucket(6) };

fn task(draft: Draft, vdaf: Vdaf, url: &str) -> Task {
    Task {
        id: TaskId([7; 32]),
        name: "test".into(),
        draft,
        vdaf,
        leader_url: url.into(),
        helper_url: url.into(),
        time_precision_secs: 3600,
        min_batch_size: 1,
        options: Default::default(),
    }
}

/// Both aggregate shares of `measurements`, from reports that the library made and the server's code verified.
fn aggregate(task: &Task, measurements: &[Measurement]) -> [Vec<u8>; 2] {
    let keys = [PrivateKey::generate(), PrivateKey::generate()];
    let sharder = Sharder::new(task, keys[0].config(1), keys[1].config(1)).unwrap();
    let [leader_keys, helper_keys] = keys.map(|key| Keyring::from_iter([(1, key)]));
    let items = measurements.iter().map(|value| (ReportId(rand::random()), Time(18_000), value.clone()));
    let bytes = sharder.reports(&Vec::from_iter(items)).unwrap().concat();
    let reports = Report::decode_all(task, &bytes).unwrap();

    let verifier =
        Verifier::new(task, &Secret::new(vec![9; dap::verify_key_len(task.draft, &task.vdaf)])).unwrap();
    assert_eq!(bytes.len(), verifier.report_len() * measurements.len());
    let all = Vec::from_iter(0..reports.len());
    let leading =
        verifier.lead(&leader_keys, &Vec::from_iter(reports.iter().map(|report| report.share(Role::Leader))));
    let init =
        |&i: &usize| Init { share: reports[i].share(Role::Helper), message: leading.message(i).unwrap() };
    let helped = verifier.help(&helper_keys, &Vec::from_iter(all.iter().map(init)));
    let replies = verifier.confirmations(&Vec::from_iter(reports.iter().map(|report| report.public_share)));
    assert!(
        all.iter().all(|&i| helped.verdict(i).is_ok() && leading.confirms(i, replies.get(i))),
        "{task:?}"
    );
    [leading.aggregation(&all), helped.aggregation(&all)].map(|sum| sum.expose_share().to_vec())
}

/// What a collector makes of a result with these aggregate shares.
async fn collect(
    draft: Draft,
    vdaf: Vdaf,
    count: u64,
    shares: impl FnOnce(&Task) -> [Vec<u8>; 2],
) -> Result<Vec<i128>, Error> {
    let result = std::sync::Arc::new(std::sync::OnceLock::<Vec<u8>>::new());
    let for_script = result.clone();
    let server = StandIn::start(move |_, _| reply(200, for_script.get().unwrap().clone())).await;
    let task = task(draft, vdaf, &server.url);
    let credential = CollectorCredential::generate();
    let shares = shares(&task);
    let [leader, helper] = [(Role::Leader, &shares[0]), (Role::Helper, &shares[1])].map(|(role, share)| {
        let aad = dap::collect::share_aad(&task, HOUR);
        crypto::hpke::seal(&credential.hpke_config(), &task.aggregate_share_info(role), &aad, share).unwrap()
    });
    let [leader_share, helper_share] = [&leader, &helper].map(|share| Ciphertext::decode(share).unwrap());
    result
        .set(Collection { batch: None, count, span: HOUR, leader_share, helper_share }.encode(&task))
        .unwrap();
    let collector = Collector::new(task, http(), credential.assume_confirmed()).unwrap();
    Ok(collector.collect(HOUR, Duration::from_secs(60)).await?.totals)
}

#[tokio::test]
async fn reports_of_every_type_verify_and_their_totals_decode() {
    use Measurement::*;
    let widest = u64::MAX;
    let widest_narrow = u64::try_from(Field::F64.modulus() - 1).unwrap();
    let sum_vec = |length, max, chunk_length| Vdaf::SumVec { length, max, chunk_length };
    let histogram = |length, chunk_length| Vdaf::Histogram { length, chunk_length };
    let multihot = |length, max_weight, chunk_length| Vdaf::Multihot { length, max_weight, chunk_length };
    let multiproof = |max| Vdaf::MultiproofSumVec { length: 3, max, chunk_length: 4, proofs: 3 };
    let budget = Vdaf::L1BoundSum { length: 3, max: 10, chunk_length: 4 };
    let parts = [
        PartKind::Histogram { buckets: 2 },
        PartKind::Counter { entries: 1, max: 1000, optional: false },
        PartKind::Counter { entries: 2, max: 9, optional: true },
    ];
    let ping = Vdaf::ping(Layout::new(parts.map(|kind| Part { kind, noise_weight: 1 }).into()).unwrap());
    let pings = vec![
        Ping(vec![Reading::Bucket(1), Reading::Counts(vec![1000]), Reading::Counts(vec![9, 8])]),
        Ping(vec![Reading::Bucket(1), Reading::Counts(vec![512]), Reading::Counts(vec![0, 0])]),
        Ping(vec![Reading::Absent; 3]),
    ];
    let both = &Draft::ALL[..];
    let older = &[Draft::V09][..];
    let newer = &[Draft::V18][..];
    for (drafts, vdaf, measurements, totals) in [
        (both, Vdaf::Count, vec![Count(true), Count(false), Count(true)], vec![2]),
        (both, Vdaf::Sum { max: 1 }, vec![Sum(1), Sum(0)], vec![1]),
        (both, Vdaf::Sum { max: 255 }, vec![Sum(255), Sum(0), Sum(128)], vec![383]),
        (older, Vdaf::Sum { max: widest }, vec![Sum(widest), Sum(2)], vec![i128::from(widest) + 2]),
        (newer, Vdaf::Sum { max: 1337 }, vec![Sum(1337), Sum(1023), Sum(1024)], vec![3384]),
        (newer, Vdaf::Sum { max: widest_narrow }, vec![Sum(widest_narrow)], vec![widest_narrow.into()]),
        (both, sum_vec(3, 255, 10), vec![SumVec(vec![255, 0, 7]); 2], vec![510, 0, 14]),
        (both, sum_vec(1, 1, 5), vec![SumVec(vec![1])], vec![1]),
        (both, sum_vec(2, widest, 16), vec![SumVec(vec![widest, 1]); 2], vec![2 * i128::from(widest), 2]),
        (newer, sum_vec(3, 1000, 1), vec![SumVec(vec![1000, 511, 512])], vec![1000, 511, 512]),
        (both, multiproof(255), vec![SumVec(vec![255, 0, 7]); 2], vec![510, 0, 14]),
        (newer, multiproof(1000), vec![SumVec(vec![1000, 511, 512])], vec![1000, 511, 512]),
        (
            newer,
            budget,
            vec![SumVec(vec![3, 0, 7]), SumVec(vec![0; 3]), SumVec(vec![10, 0, 0])],
            vec![13, 0, 7],
        ),
        (both, histogram(5, 2), vec![Histogram(0), Histogram(4), Histogram(4)], vec![1, 0, 0, 0, 2]),
        (both, histogram(1, 3), vec![Histogram(0)], vec![1]),
        (both, histogram(10_000, 100), vec![Histogram(9_999)], [vec![0; 9_999], vec![1]].concat()),
        (
            newer,
            multihot(3, 2, 2),
            vec![Multihot(vec![true, false, true]), Multihot(vec![false; 3])],
            vec![1, 0, 1],
        ),
        (newer, multihot(4, 4, 7), vec![Multihot(vec![true; 4])], vec![1; 4]),
        (newer, multihot(1, 1, 1), vec![Multihot(vec![true])], vec![1]),
        (&[Draft::V18, Draft::V21], ping, pings, vec![0, 2, 1, 1512, 9, 8, 2]),
    ] {
        for &draft in drafts {
            let found = collect(draft, vdaf.clone(), measurements.len() as u64, |task| {
                aggregate(task, &measurements)
            });
            assert_eq!(found.await.as_ref(), Ok(&totals), "{draft:?} {vdaf:?}");
        }
    }
}

#[tokio::test]
async fn shares_that_cannot_be_right_give_no_totals() {
    let sum = |max| Vdaf::Sum { max };
    let element = |value: u64| value.to_le_bytes().to_vec();
    let histogram = Vdaf::Histogram { length: 2, chunk_length: 1 };
    for (draft, vdaf, share, cause) in [
        (Draft::V18, sum(10), element(31), "cannot have"),
        (Draft::V09, Vdaf::Count, element(4), "cannot have"),
        (Draft::V09, histogram.clone(), vec![0; 32], "cannot have"),
        (Draft::V18, histogram, vec![0; 32], "cannot have"),
        (Draft::V18, sum(1 << 63), element(5), "modulus"),
        (Draft::V18, sum(10), vec![0; 7], "not a vector"),
        (Draft::V18, sum(10), vec![0; 16], "not a vector"),
        (Draft::V09, Vdaf::Count, vec![0; 16], "not a vector"),
        (Draft::V18, sum(10), vec![0xff; 8], "not a vector"),
        (Draft::V09, sum(1), vec![0xff; 16], "not a vector"),
    ] {
        let zero = vec![0; share.len()];
        let error = collect(draft, vdaf.clone(), 3, |_| [share, zero]).await.unwrap_err();
        assert!(matches!(&error, Error::Reply(text) if text.contains(cause)), "{draft:?} {vdaf:?}: {error}");
    }
}

#[tokio::test]
async fn nothing_is_sent_for_a_task_or_a_measurement_outside_the_limits() {
    let server = StandIn::start(|_, _| reply(200, "")).await;
    for (draft, vdaf, measurement, cause) in [
        (Draft::V09, Vdaf::Sum { max: 1000 }, Measurement::Sum(1), "vdaf.max"),
        (
            Draft::V09,
            Vdaf::Multihot { length: 1, max_weight: 1, chunk_length: 1 },
            Measurement::Multihot(vec![true]),
            "vdaf.type",
        ),
        (
            Draft::V18,
            Vdaf::Histogram { length: 100_001, chunk_length: 100 },
            Measurement::Histogram(0),
            "vdaf.length",
        ),
        (
            Draft::V18,
            Vdaf::Histogram { length: 2, chunk_length: u32::MAX },
            Measurement::Histogram(0),
            "bytes",
        ),
        (
            Draft::V09,
            Vdaf::Histogram { length: 2, chunk_length: 1 },
            Measurement::Histogram(2),
            "from 0 to 1",
        ),
        (Draft::V18, Vdaf::Sum { max: 100 }, Measurement::Sum(101), "above the task's max"),
        (Draft::V18, Vdaf::Count, Measurement::Sum(1), "not of the task's type"),
    ] {
        let client = Client::new(task(draft, vdaf.clone(), &server.url), http(), http()).unwrap();
        let error = client.upload(&measurement).await.unwrap_err();
        assert!(matches!(&error, Error::Input(text) if text.contains(cause)), "{draft:?} {vdaf:?}: {error}");
    }
    assert!(server.bodies().is_empty());
}

#[test]
fn a_key_of_low_order_or_of_another_suite_is_refused() {
    let task = task(Draft::V18, Vdaf::Count, "https://example.com/");
    let good = PrivateKey::generate().config(1);
    let mut one = [0; 32];
    one[0] = 1;
    for bad in [
        HpkeConfig::x25519(1, [0; 32]),
        HpkeConfig::x25519(1, one),
        HpkeConfig { aead_id: 0xffff, ..good.clone() },
        HpkeConfig { public_key: vec![9; 31], ..good.clone() },
    ] {
        assert_eq!(Sharder::new(&task, good.clone(), bad).err().unwrap().key, "the Helper's key");
    }
}
