//! DAP-18 has no other whole implementation, so each layout is written out from the draft's structures.

use splitsum_dap::{
    HpkeConfig, Media, Problem, ProblemType, Reason, ReportShare, Role,
    collect::{self, Collection, ShareRequest},
    decode_input_share, encode_input_share,
    job::{self, Answer, Init},
    upload,
};

use super::*;

const REPORT_ID: &str = "11111111111111111111111111111111";
/// `report_id`, `time` in units of the time precision, and no `public_extensions`.
const METADATA: &str = "11111111111111111111111111111111 000000000007a037 0000";
const PUBLIC_SHARE: &str = "00000003 c1c2c3";
/// `config_id`, `enc` and `payload`.
const LEADER_CIPHERTEXT: &str = "07 0001e1 00000002a1a2";
const HELPER_CIPHERTEXT: &str = "09 0002e2e3 00000001b1";
/// `batch_mode`, then a `config` of `start` and `duration`.
const QUERY: &str = "01 0010 000000000007a037 0000000000000002";
const NO_AGG_PARAM: &str = "00000000";
const NO_EXTENSIONS: &str = "0000";

fn bytes(fields: &[&str]) -> Vec<u8> {
    hex::decode(fields.concat().replace(' ', "")).unwrap()
}

fn task() -> Task {
    super::task(Draft::V18)
}

/// `task_id`, then a `TaskConfiguration`.
fn task_prefix(vdaf_type_and_configuration: &str) -> Vec<u8> {
    bytes(&[
        &"77".repeat(32),
        "02 6162",                     // task_info
        "000a 68747470733a2f2f6c2f",   // leader_aggregator_endpoint
        "000b 68747470733a2f2f682f78", // helper_aggregator_endpoint
        "0000000000000e10",            // time_precision
        "0000000000002710",            // min_batch_size
        "01 0000",                     // batch_mode and batch_config
        vdaf_type_and_configuration,
        NO_EXTENSIONS,
    ])
}

#[test]
fn the_task_configuration_of_each_type_is_bound_as_the_draft_lays_it_out() {
    for (vdaf, layout) in [
        (Vdaf::Count, "00000001 0000"),
        (Vdaf::Sum { max: 1000 }, "00000002 0008 00000000000003e8"),
        (
            Vdaf::SumVec { length: 8, max: 255, chunk_length: 10 },
            "00000003 0010 00000008 00000000000000ff 0000000a",
        ),
        (Vdaf::Histogram { length: 32, chunk_length: 6 }, "00000004 0008 00000020 00000006"),
        (
            Vdaf::Multihot { length: 9, max_weight: 2, chunk_length: 3 },
            "00000005 0010 00000009 00000003 0000000000000002",
        ),
    ] {
        assert_eq!(Task { vdaf: vdaf.clone(), ..task() }.aad_prefix(), task_prefix(layout), "{vdaf:?}");
    }
}

#[test]
fn labels_name_the_draft_the_sender_and_the_receiver() {
    assert_eq!(crate::task(Draft::V18).input_share_info(Role::Leader), b"dap-18 input share\x01\x02");
    assert_eq!(crate::task(Draft::V18).input_share_info(Role::Helper), b"dap-18 input share\x01\x03");
    assert_eq!(crate::task(Draft::V18).aggregate_share_info(Role::Leader), b"dap-18 aggregate share\x02\x00");
    assert_eq!(crate::task(Draft::V18).aggregate_share_info(Role::Helper), b"dap-18 aggregate share\x03\x00");
    assert_eq!(task().vdaf_context(), [&b"dap-18"[..], &[0x77; 32]].concat());
}

#[test]
fn media_types_differ_in_their_message_parameter() {
    for (media, message) in [
        (Media::HpkeConfigList, "hpke-config-list"),
        (Media::Upload, "upload-req"),
        (Media::UploadErrors, "upload-errors"),
        (Media::JobRequest, "aggregation-job-init-req"),
        (Media::JobResponse, "aggregation-job-resp"),
        (Media::CollectionRequest, "collection-job-req"),
        (Media::Collection, "collection-job-resp"),
        (Media::ShareRequest, "aggregate-share-req"),
        (Media::Share, "aggregate-share"),
    ] {
        assert_eq!(media.name(Draft::V18), format!("application/ppm-dap;message={message}"));
        let spelled_out = format!("Application/PPM-DAP; version=18; message=\"{message}\"");
        assert!(media.matches(Draft::V18, spelled_out.as_bytes()));
        assert!(!media.matches(Draft::V18, b"application/ppm-dap"));
    }
    assert!(!Media::Share.matches(Draft::V18, Media::ShareRequest.name(Draft::V18).as_bytes()));
}

#[test]
fn hpke_config_list() {
    let layout = bytes(&["0029", "05 0020 0001 0001 0020", &"42".repeat(32)]);
    let configs = [HpkeConfig::x25519(5, [0x42; 32])];
    assert_eq!(HpkeConfig::encode_list(&configs), layout);
    assert_eq!(HpkeConfig::decode_list(&layout).unwrap(), configs);
    assert!(HpkeConfig::decode_list(&[0, 0]).is_err());
}

#[test]
fn an_upload_is_reports_with_no_length_in_front() {
    let layout = bytes(&[METADATA, PUBLIC_SHARE, LEADER_CIPHERTEXT, HELPER_CIPHERTEXT]);
    assert_eq!(report(&task()), layout);
    let body = layout.repeat(2);
    let reports = upload::decode_request(&task(), &body).unwrap();
    assert_eq!(reports.len(), 2);
    let Report { metadata, leader_share, helper_share, .. } = reports[1];
    assert_eq!((metadata.id, metadata.time, metadata.has_extensions), (ID, Time(HOUR.0 * 3600), false));
    assert_eq!([leader_share, helper_share], [LEADER_SHARE, HELPER_SHARE]);
}

#[test]
fn a_public_extension_is_noticed_and_kept_as_it_was_written() {
    let layout = bytes(&[REPORT_ID, "000000000007a037", "0005 0017 0001 ff"]);
    let metadata = Metadata::decode(&task(), &layout).unwrap();
    assert!(metadata.has_extensions);
    assert_eq!(metadata.bytes, layout);
}

#[test]
fn an_input_share_and_its_associated_data() {
    let layout = bytes(&[NO_EXTENSIONS, "00000002 d1d2"]);
    assert_eq!(written(|out| encode_input_share(&[0xD1, 0xD2], out)), layout);
    assert_eq!(decode_input_share(&layout).unwrap(), [0xD1, 0xD2]);
    assert!(decode_input_share(&bytes(&["0004 0017 0000", "00000002 d1d2"])).is_err());
    let suffix = written(|out| ReportShare::encode_aad_suffix(&bytes(&[METADATA]), &[0xC1, 0xC2, 0xC3], out));
    assert_eq!(suffix, bytes(&[METADATA, PUBLIC_SHARE]));
}

#[test]
fn upload_errors_carry_the_registry_codes() {
    use Reason::*;
    let in_order_from_one = [
        BatchCollected,
        ReportReplayed,
        ReportDropped,
        HpkeUnknownConfigId,
        HpkeDecryptError,
        VdafVerifyError,
        TaskExpired,
        InvalidMessage,
        ReportTooEarly,
        TaskNotStarted,
        OutdatedConfig,
    ];
    let layout: Vec<_> = (1..=11).flat_map(|code| bytes(&[REPORT_ID, &format!("{code:02x}")])).collect();
    let errors = in_order_from_one.map(|reason| (ID, reason));
    assert_eq!(upload::encode_failures(Draft::V18.rules(), errors), layout);
    assert_eq!(upload::decode_failures(Draft::V18, &layout).unwrap(), errors);
    assert!(upload::decode_failures(Draft::V18, &bytes(&[REPORT_ID, "00"])).is_err());
}

fn verify_init() -> String {
    [METADATA, PUBLIC_SHARE, HELPER_CIPHERTEXT, "00000002 f1f2"].concat()
}

#[test]
fn aggregation_job_request() {
    // The first byte is `verification_key_id`.
    let layout = bytes(&["00", NO_AGG_PARAM, NO_EXTENSIONS, &verify_init()]);
    let report = report(&task());
    let share = Report::decode_all(&task(), &report).unwrap()[0].share(Role::Helper);
    let init = Init { share, message: &[0xF1, 0xF2] };
    assert_eq!(job::encode_request(&task(), &[init]), layout);
    assert_eq!(job::decode_request(&task(), &layout).unwrap(), [init]);
}

#[test]
fn a_bad_aggregation_job_gets_the_error_that_the_draft_names() {
    use ProblemType::*;
    let init = verify_init();
    for (fields, kind) in [
        (["00", NO_AGG_PARAM, NO_EXTENSIONS, &init.repeat(2)], InvalidMessage),
        (["00", "00000001 ff", NO_EXTENSIONS, &init], InvalidAggregationParameter),
        (["00", NO_AGG_PARAM, "0004 0017 0000", &init], UnsupportedExtension),
        (["00", NO_AGG_PARAM, NO_EXTENSIONS, &init[..init.len() - 2]], InvalidMessage),
        (["00", NO_AGG_PARAM, NO_EXTENSIONS, ""], InvalidMessage),
    ] {
        assert!(job::decode_request(&task(), &bytes(&fields)).unwrap_err().is(kind), "{fields:?}");
    }
}

#[test]
fn aggregation_job_response() {
    let layout = bytes(&[REPORT_ID, "00 00000001f3", REPORT_ID, "01", REPORT_ID, "02 06"]);
    let answers = [Answer::Continue(&[0xF3]), Answer::Finish, Answer::Reject(Reason::VdafVerifyError)]
        .map(|it| (ID, it));
    assert_eq!(job::encode_response(&task(), answers), layout);
    assert_eq!(job::decode_response(&task(), &layout).unwrap(), answers);
}

#[test]
fn a_problem_keeps_its_type_whatever_its_other_members_hold() {
    let document = r#"{"type": "urn:ietf:params:ppm:dap:error:batchMismatch", "title": null,
        "status": "400", "detail": {"en": "no"}, "taskid": "a+b=", "instance": 7}"#;
    let problem: Problem = serde_json::from_str(document).unwrap();
    assert!(problem.is(ProblemType::BatchMismatch));
}

#[test]
fn a_collection_request_is_also_the_end_of_the_shares_associated_data() {
    let layout = bytes(&[QUERY, NO_AGG_PARAM, NO_EXTENSIONS]);
    assert_eq!(collect::encode_request(&task(), TWO_HOURS), layout);
    assert_eq!(collect::decode_request(&task(), &layout).unwrap(), TWO_HOURS);
    let prefix = task_prefix("00000004 0008 00000020 00000006");
    assert_eq!(collect::share_aad(&task(), TWO_HOURS), [prefix, layout].concat());
}

#[test]
fn a_bad_collection_request_gets_the_error_that_the_draft_names() {
    use ProblemType::*;
    for (fields, kind) in [
        (["02 0000", NO_AGG_PARAM, NO_EXTENSIONS], InvalidMessage),
        (["01 0010 000000000007a037 0000000000000000", NO_AGG_PARAM, NO_EXTENSIONS], BatchInvalid),
        (["01 0010 ffffffffffffffff 0000000000000001", NO_AGG_PARAM, NO_EXTENSIONS], BatchInvalid),
        ([QUERY, "00000001 ff", NO_EXTENSIONS], InvalidAggregationParameter),
        ([QUERY, NO_AGG_PARAM, "0004 0017 0000"], UnsupportedExtension),
        ([QUERY, NO_AGG_PARAM, "0008 0017 0000 0016 0000"], InvalidExtension),
    ] {
        assert!(collect::decode_request(&task(), &bytes(&fields)).unwrap_err().is(kind), "{fields:?}");
    }
}

#[test]
fn collection_response() {
    let count_and_interval = "0000000000002711 000000000007a037 0000000000000002";
    let layout = bytes(&[count_and_interval, LEADER_CIPHERTEXT, HELPER_CIPHERTEXT]);
    let collection = Collection {
        batch: None,
        count: 10_001,
        span: TWO_HOURS,
        leader_share: LEADER_SHARE,
        helper_share: HELPER_SHARE,
    };
    assert_eq!(collection.encode(&task()), layout);
    assert_eq!(Collection::decode(&task(), &layout).unwrap(), collection);
}

#[test]
fn an_aggregate_share_request_names_a_batch_within_the_query() {
    let with_selector = |selector| {
        bytes(&[QUERY, NO_AGG_PARAM, NO_EXTENSIONS, selector, "0000000000002711", &"5a".repeat(32)])
    };
    let layout = with_selector("01 0010 000000000007a038 0000000000000001");
    let request = ShareRequest {
        query: TWO_HOURS,
        batch: Interval::of(HOUR.next()),
        count: 10_001,
        checksum: [0x5A; 32],
    };
    assert_eq!(request.encode(&task()), layout);
    assert_eq!(ShareRequest::decode(&task(), &layout).unwrap(), request);
    let outside = with_selector("01 0010 000000000007a038 0000000000000002");
    assert!(ShareRequest::decode(&task(), &outside).unwrap_err().is(ProblemType::BatchInvalid));
}
