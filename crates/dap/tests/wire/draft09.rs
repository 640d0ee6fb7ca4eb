//! DAP-09, byte for byte against Janus's message crate.

use janus_messages::{self as janus, query_type::TimeInterval};
use prio16::{codec::Encode, topology::ping_pong::PingPongMessage};
use splitsum_dap::{
    HpkeConfig, Media, ProblemType, Reason, ReportShare, Role,
    collect::{self, Collection, ShareRequest},
    encode_input_share,
    job::{self, Answer, Init},
    upload,
};

use super::*;

const PUBLIC_SHARE: [u8; 3] = [0xC1, 0xC2, 0xC3];

fn task() -> Task {
    super::task(Draft::V09)
}

fn encoded(message: impl Encode) -> Vec<u8> {
    message.get_encoded().unwrap()
}

fn metadata() -> janus::ReportMetadata {
    janus::ReportMetadata::new(ID.0.into(), janus::Time::from_seconds_since_epoch(TIME.0))
}

fn ciphertext(ours: Ciphertext<'_>) -> janus::HpkeCiphertext {
    janus::HpkeCiphertext::new(ours.config_id.into(), ours.enc.into(), ours.payload.into())
}

fn interval(start_secs: u64, duration_secs: u64) -> janus::Interval {
    let start = janus::Time::from_seconds_since_epoch(start_secs);
    janus::Interval::new(start, janus::Duration::from_seconds(duration_secs)).unwrap()
}

fn two_hours() -> janus::Interval {
    interval(HOUR.0 * 3600, 7200)
}

#[test]
fn media_types() {
    for (ours, theirs) in [
        (Media::HpkeConfigList, janus::HpkeConfigList::MEDIA_TYPE),
        (Media::Upload, janus::Report::MEDIA_TYPE),
        (Media::JobRequest, janus::AggregationJobInitializeReq::<TimeInterval>::MEDIA_TYPE),
        (Media::JobResponse, janus::AggregationJobResp::MEDIA_TYPE),
        (Media::CollectionRequest, janus::CollectionReq::<TimeInterval>::MEDIA_TYPE),
        (Media::Collection, janus::Collection::<TimeInterval>::MEDIA_TYPE),
        (Media::ShareRequest, janus::AggregateShareReq::<TimeInterval>::MEDIA_TYPE),
        (Media::Share, janus::AggregateShare::MEDIA_TYPE),
    ] {
        assert_eq!(ours.name(Draft::V09), theirs);
    }
}

#[test]
fn problem_types() {
    use janus::problem_type::DapProblemType as Theirs;
    macro_rules! same {
        ($($name:ident),*) => {$(
            assert_eq!(splitsum_dap::Problem::new(Draft::V09, ProblemType::$name, "").uri, Theirs::$name.type_uri());
        )*};
    }
    same!(InvalidMessage, UnrecognizedTask, UnrecognizedAggregationJob, BatchInvalid, InvalidBatchSize);
    same!(BatchMismatch, StepMismatch, BatchOverlap, OutdatedConfig, ReportRejected, ReportTooEarly);
    same!(UnauthorizedRequest);
}

#[test]
fn hpke_config_list() {
    let theirs = encoded(janus::HpkeConfigList::new(vec![janus::HpkeConfig::new(
        5.into(),
        janus::HpkeKemId::X25519HkdfSha256,
        janus::HpkeKdfId::HkdfSha256,
        janus::HpkeAeadId::Aes128Gcm,
        vec![0x42; 32].into(),
    )]));
    assert_eq!(HpkeConfig::encode_list(&[HpkeConfig::x25519(5, [0x42; 32])]), theirs);
}

#[test]
fn an_upload_is_one_report_whose_time_stays_exact() {
    let [leader, helper] = [LEADER_SHARE, HELPER_SHARE].map(ciphertext);
    let theirs = encoded(janus::Report::new(metadata(), PUBLIC_SHARE.into(), leader, helper));
    assert_eq!(report(&task()), theirs);
    assert_eq!(upload::decode_request(&task(), &theirs).unwrap()[0].metadata.time, TIME);
    assert!(upload::decode_request(&task(), &theirs.repeat(2)).is_err());
    assert!(upload::decode_request(&task(), &[]).is_err());
}

#[test]
fn an_input_share_and_its_associated_data() {
    let theirs = encoded(janus::PlaintextInputShare::new(Vec::new(), vec![0xD1]));
    assert_eq!(written(|out| encode_input_share(&[0xD1], out)), theirs);
    let mut ours = task().aad_prefix();
    ReportShare::encode_aad_suffix(&encoded(metadata()), &PUBLIC_SHARE, &mut ours);
    assert_eq!(ours, encoded(janus::InputShareAad::new(task().id.0.into(), metadata(), PUBLIC_SHARE.into())));
}

#[test]
fn aggregation_job_request() {
    let message = PingPongMessage::Initialize { prep_share: vec![0xF1] };
    let share = janus::ReportShare::new(metadata(), PUBLIC_SHARE.into(), ciphertext(HELPER_SHARE));
    let inits = vec![janus::PrepareInit::new(share, message.clone())];
    let selector = janus::PartialBatchSelector::new_time_interval();
    let theirs = encoded(janus::AggregationJobInitializeReq::new(Vec::new(), selector, inits));

    let (report, message) = (report(&task()), encoded(message));
    let share = Report::decode_all(&task(), &report).unwrap()[0].share(Role::Helper);
    let init = Init { share, message: &message };
    assert_eq!(job::encode_request(&task(), &[init]), theirs);
    assert_eq!(job::decode_request(&task(), &theirs).unwrap(), [init]);
}

#[test]
fn aggregation_job_response_with_every_kind_of_answer() {
    use janus::{PrepareError as Error, PrepareStepResult as Step};
    let message = PingPongMessage::Finish { prep_msg: vec![0xF3] };
    let message_bytes = encoded(message.clone());
    let rejections = [
        (Reason::BatchCollected, Error::BatchCollected),
        (Reason::ReportReplayed, Error::ReportReplayed),
        (Reason::ReportDropped, Error::ReportDropped),
        (Reason::HpkeUnknownConfigId, Error::HpkeUnknownConfigId),
        (Reason::HpkeDecryptError, Error::HpkeDecryptError),
        (Reason::VdafVerifyError, Error::VdafPrepError),
        (Reason::BatchSaturated, Error::BatchSaturated),
        (Reason::TaskExpired, Error::TaskExpired),
        (Reason::InvalidMessage, Error::InvalidMessage),
        (Reason::ReportTooEarly, Error::ReportTooEarly),
    ];
    let pairs =
        [(Answer::Continue(&message_bytes), Step::Continue { message }), (Answer::Finish, Step::Finished)]
            .into_iter()
            .chain(rejections.map(|(ours, theirs)| (Answer::Reject(ours), Step::Reject(theirs))));
    let (ours, theirs): (Vec<_>, _) =
        pairs.map(|(ours, theirs)| ((ID, ours), janus::PrepareResp::new(ID.0.into(), theirs))).unzip();
    let theirs = encoded(janus::AggregationJobResp::new(theirs));
    assert_eq!(job::encode_response(&task(), ours.clone()), theirs);
    assert_eq!(job::decode_response(&task(), &theirs).unwrap(), ours);
}

#[test]
fn a_collection_request_is_in_seconds_and_must_fit_the_buckets() {
    let request =
        |interval| encoded(janus::CollectionReq::new(janus::Query::new_time_interval(interval), vec![]));
    assert_eq!(collect::encode_request(&task(), TWO_HOURS), request(two_hours()));
    assert_eq!(collect::decode_request(&task(), &request(two_hours())).unwrap(), TWO_HOURS);
    for unaligned in [interval(3601, 3600), interval(3600, 3599), interval(3600, 0)] {
        assert!(
            collect::decode_request(&task(), &request(unaligned)).unwrap_err().is(ProblemType::BatchInvalid)
        );
    }
}

#[test]
fn collection() {
    let [leader, helper] = [LEADER_SHARE, HELPER_SHARE].map(ciphertext);
    let selector = janus::PartialBatchSelector::new_time_interval();
    let theirs = encoded(janus::Collection::new(selector, 10_001, two_hours(), leader, helper));
    let ours = Collection {
        batch: None,
        count: 10_001,
        span: TWO_HOURS,
        leader_share: LEADER_SHARE,
        helper_share: HELPER_SHARE,
    };
    assert_eq!(ours.encode(&task()), theirs);
    assert_eq!(Collection::decode(&task(), &theirs).unwrap(), ours);
}

#[test]
fn an_aggregate_share_with_its_request_and_associated_data() {
    let selector = || janus::BatchSelector::new_time_interval(two_hours());
    let theirs = encoded(janus::AggregateShareReq::new(selector(), Vec::new(), 10_001, [0x5A; 32].into()));
    let ours = ShareRequest { query: TWO_HOURS, batch: TWO_HOURS, count: 10_001, checksum: [0x5A; 32] };
    assert_eq!(ours.encode(&task()), theirs);
    assert_eq!(ShareRequest::decode(&task(), &theirs).unwrap(), ours);

    let aad = janus::AggregateShareAad::new(task().id.0.into(), Vec::new(), selector());
    assert_eq!(collect::share_aad(&task(), TWO_HOURS), encoded(aad));
    let share = encoded(janus::AggregateShare::new(ciphertext(HELPER_SHARE)));
    assert_eq!(Ciphertext::decode(&share).unwrap(), HELPER_SHARE);
}
