//! No input makes a decoder panic, and whatever one accepts encodes to the same bytes again.

use proptest::{
    collection::vec,
    prelude::*,
    sample::{Index, select},
    test_runner::RngSeed,
};
use splitsum_dap::{
    HpkeConfig, Reason, Role,
    collect::{self, Collection, ShareRequest},
    decode_input_share, encode_input_share,
    job::{self, Answer, Init},
    upload,
};

use super::*;

/// Decodes a message and, if that succeeds, encodes it again.
type Recode = fn(&Task, &[u8]) -> Option<Vec<u8>>;

/// Each decoder, with a valid message for it.
fn codecs(task: &Task) -> Vec<(Recode, Vec<u8>)> {
    let report = report(task);
    let init =
        Init { share: Report::decode_all(task, &report).unwrap()[0].share(Role::Helper), message: &[1] };
    let answers = [(ID, Answer::Continue(&[2])), (ID, Answer::Reject(Reason::ReportReplayed))];
    let collection = Collection {
        batch: None,
        count: 5,
        span: TWO_HOURS,
        leader_share: LEADER_SHARE,
        helper_share: HELPER_SHARE,
    };
    let share_request = ShareRequest { query: TWO_HOURS, batch: TWO_HOURS, count: 5, checksum: [3; 32] };
    vec![
        (recode_upload, report.clone()),
        (
            |_, bytes| {
                upload::decode_failures(Draft::V18, bytes)
                    .ok()
                    .map(|failures| upload::encode_failures(Draft::V18.rules(), failures))
            },
            upload::encode_failures(Draft::V18.rules(), [(ID, Reason::OutdatedConfig)]),
        ),
        (
            |_, bytes| HpkeConfig::decode_list(bytes).ok().map(|list| HpkeConfig::encode_list(&list)),
            HpkeConfig::encode_list(&[HpkeConfig::x25519(1, [2; 32])]),
        ),
        (
            |_, bytes| {
                decode_input_share(bytes).ok().map(|share| written(|out| encode_input_share(share, out)))
            },
            written(|out| encode_input_share(&[1, 2], out)),
        ),
        (
            |task, bytes| {
                let inits = job::decode_request(task, bytes).ok()?;
                Some(job::encode_request(task, &inits))
            },
            job::encode_request(task, &[init]),
        ),
        (
            |task, bytes| Some(job::encode_response(task, job::decode_response(task, bytes).ok()?)),
            job::encode_response(task, answers),
        ),
        (
            |task, bytes| Some(collect::encode_request(task, collect::decode_request(task, bytes).ok()?)),
            collect::encode_request(task, TWO_HOURS),
        ),
        (|task, bytes| Some(Collection::decode(task, bytes).ok()?.encode(task)), collection.encode(task)),
        (
            |task, bytes| Some(ShareRequest::decode(task, bytes).ok()?.encode(task)),
            share_request.encode(task),
        ),
    ]
}

fn recode_upload(task: &Task, bytes: &[u8]) -> Option<Vec<u8>> {
    let mut out = Vec::new();
    for report in upload::decode_request(task, bytes).ok()? {
        let shares = [report.leader_share, report.helper_share];
        Report::encode(report.metadata.bytes, report.public_share, shares, &mut out);
    }
    Some(out)
}

fn any_task() -> impl Strategy<Value = Task> {
    (select(&Draft::ALL[..]), select(&[1, 60, 3600, 366 * 86_400][..]))
        .prop_map(|(draft, time_precision_secs)| Task { time_precision_secs, ..task(draft) })
}

/// Lengths and tags go wrong at the edges far more often than in between.
fn edgy_byte() -> impl Strategy<Value = u8> {
    prop_oneof![0..4u8, Just(0xFF), any::<u8>()]
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 3000,
        rng_seed: RngSeed::Fixed(18),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn a_damaged_message_is_refused_or_encodes_to_the_same_bytes(
        task in any_task(),
        edits in vec((any::<Index>(), edgy_byte()), 1..4),
    ) {
        for (recode, mut bytes) in codecs(&task) {
            prop_assert_eq!(recode(&task, &bytes), Some(bytes.clone()));
            edits.iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = *byte);
            prop_assert!(recode(&task, &bytes).is_none_or(|again| again == bytes));
        }
    }

    #[test]
    fn a_message_that_is_cut_and_continued_is_refused_or_encodes_to_the_same_bytes(
        task in any_task(),
        cut in any::<Index>(),
        tail in vec(edgy_byte(), 0..40),
    ) {
        for (recode, valid) in codecs(&task) {
            let bytes = [&valid[..cut.index(valid.len() + 1)], &tail].concat();
            prop_assert!(recode(&task, &bytes).is_none_or(|again| again == bytes));
        }
    }

    #[test]
    fn any_report_round_trips_into_its_own_bucket(
        task in any_task(),
        id: [u8; 16],
        time: u64,
        public_share in vec(any::<u8>(), 0..70),
        parts in vec(vec(any::<u8>(), 1..300), 4),
    ) {
        let shares = [0, 2].map(|i| Ciphertext { config_id: id[i], enc: &parts[i], payload: &parts[i + 1] });
        let metadata = written(|out| Metadata::encode(&task, ReportId(id), Time(time), out));
        let bytes = written(|out| Report::encode(&metadata, &public_share, shares, out));
        let report = upload::decode_request(&task, &bytes).unwrap()[0];
        prop_assert_eq!((report.metadata.id.0, report.public_share), (id, &public_share[..]));
        prop_assert_eq!([report.leader_share, report.helper_share], shares);
        prop_assert_eq!(task.bucket_of(report.metadata.time), task.bucket_of(Time(time)));
    }
}
