//! Whole reports, from the client to the result.

use aws_lc_rs::digest;
use dap::{Draft, Reason, ReportId, ReportShare, Role, Secret, Vdaf, job::Init};
use rand::{SeedableRng, rngs::StdRng};
use splitsum_crypto::{BatchAggregation, Forgery, Measurement, Verifier, hpke};

use crate::pair::{Pair, TIME, task, types};

const HISTOGRAM: Vdaf = Vdaf::Histogram { length: 32, chunk_length: 6 };

fn rng() -> StdRng {
    StdRng::seed_from_u64(1)
}

#[test]
fn jobs_of_many_tasks_give_the_same_together_as_alone_and_after_their_keys_were_tried() {
    let pair = Pair::new(Draft::V18, Vdaf::Count);
    let [leader, helper] = &pair.keys;
    // Tasks of one type share groups, and each has its own ID and key.
    let with_id =
        |id| types().map(move |(draft, vdaf)| dap::Task { id: dap::TaskId([id; 32]), ..task(draft, vdaf) });
    let tasks = Vec::from_iter((1..=5).flat_map(with_id));
    let verifiers = Vec::from_iter(tasks.iter().map(|task| {
        let key = Secret::new(vec![task.id.0[0]; splitsum_crypto::verify_key_len(task.draft, &task.vdaf)]);
        Verifier::new(task, &key).unwrap()
    }));
    // The second report of each task has a wrong tag.
    let sent = Vec::from_iter(tasks.iter().map(|task| {
        let sharder = pair.sharder.for_task(task).unwrap();
        let valid = |id| sharder.any_valid_report(ReportId([id; 16]), TIME);
        [valid(1), sharder.forge(ReportId([2; 16]), TIME, Forgery::LeaderUndecryptable).unwrap(), valid(3)]
    }));
    let decode = |at: usize, bytes| dap::Report::decode_all(&tasks[at], bytes).unwrap().remove(0);
    let reports = Vec::from_iter((0..tasks.len()).map(|at| [0, 1, 2].map(|n| decode(at, &sent[at][n]))));
    let shares = verifiers
        .iter()
        .zip(&reports)
        .flat_map(|(verifier, three)| three.iter().map(move |it| (verifier, it.leader_share)));
    let mut stored = sent.clone();
    let tried = Verifier::try_keys(leader, &Vec::from_iter(shares));
    for ((bytes, report), wrapped) in stored.iter_mut().flatten().zip(reports.as_flattened()).zip(tried) {
        bytes[report.leader_enc_offset()..][..32].copy_from_slice(&wrapped.unwrap());
    }
    let shares = |at: usize| [0, 1, 2].map(|n| decode(at, &stored[at][n]).share(Role::Leader));
    let shares = Vec::from_iter((0..tasks.len()).map(shares));
    let led =
        Verifier::lead_many(leader, &Vec::from_iter(verifiers.iter().zip(shares.iter().map(|it| &it[..]))));
    let init = |at: usize, n: usize| Init {
        share: reports[at][n].share(Role::Helper),
        message: led[at].message(n).unwrap(),
    };
    let inits = Vec::from_iter((0..tasks.len()).map(|at| [init(at, 0), init(at, 2)]));
    let helped =
        Verifier::help_many(helper, &Vec::from_iter(verifiers.iter().zip(inits.iter().map(|it| &it[..]))));
    for (at, verifier) in verifiers.iter().enumerate() {
        let alone = verifier.lead(leader, &reports[at].each_ref().map(|it| it.share(Role::Leader)));
        assert_eq!([0, 1, 2].map(|n| led[at].message(n)), [0, 1, 2].map(|n| alone.message(n)));
        assert_eq!(led[at].message(1), Err(Reason::HpkeDecryptError));
        assert_eq!(led[at].aggregation(&[0, 2]), alone.aggregation(&[0, 2]));
        let reply = verifier.confirmations(&[reports[at][2].public_share]);
        assert!(led[at].confirms(2, reply.get(0)));
        assert_eq!(helped[at].aggregation(&[0, 1]), verifier.help(helper, &inits[at]).aggregation(&[0, 1]));
    }
}

#[test]
fn valid_reports_give_exact_totals() {
    for (draft, vdaf) in types() {
        let pair = Pair::new(draft, vdaf.clone());
        for count in [1, 19] {
            let (reports, totals) = pair.reports(count, &mut rng());
            assert!(reports.iter().all(|report| report.len() == pair.verifier.report_len()));
            let (verdicts, aggregations) = pair.run(&reports);
            assert_eq!(verdicts, vec![Ok(()); count], "{draft:?} {vdaf:?}");
            assert_eq!(pair.totals(&aggregations), totals, "{draft:?} {vdaf:?}");
        }
    }
}

#[test]
fn a_job_of_long_vectors_gives_exact_totals() {
    for draft in Draft::ALL {
        let pair = Pair::new(draft, Vdaf::Histogram { length: 10_000, chunk_length: 80 });
        let (reports, totals) = pair.reports(10, &mut rng());
        assert_eq!(pair.totals(&pair.run(&reports).1), totals);
    }
}

#[test]
fn every_forgery_is_rejected_alone() {
    for (draft, vdaf) in types() {
        let pair = Pair::new(draft, vdaf.clone());
        let (valid, totals) = pair.reports(9, &mut rng());
        for (position, forgery) in Forgery::ALL.into_iter().enumerate() {
            let Some(forged) = pair.sharder.forge(ReportId([0; 16]), TIME, forgery) else {
                assert!(forgery == Forgery::FalseJointRandomness && !matches!(vdaf, Vdaf::SumVec { .. }));
                continue;
            };
            let (mut reports, mut expected) = (valid.clone(), vec![Ok(()); valid.len()]);
            reports.insert(position, forged);
            expected.insert(position, Err(forgery.reason()));
            let (verdicts, aggregations) = pair.run(&reports);
            assert_eq!(verdicts, expected, "{draft:?} {vdaf:?} {forgery:?}");
            assert_eq!(pair.totals(&aggregations), totals);
        }
    }
}

#[test]
fn an_offset_cancels_a_report_that_only_the_helper_has_counted() {
    for (draft, vdaf) in types() {
        let pair = Pair::new(draft, vdaf.clone());
        let (reports, totals) = pair.reports(9, &mut rng());
        let [mut leader, mut helper] = pair.run(&reports).1;
        let [ours, theirs] = pair.run(&[pair.sharder.any_valid_report(ReportId([0; 16]), TIME)]).1;
        helper.add(&theirs);
        leader.cancel(&ours.into_offset(&pair.task));
        assert_eq!((leader.count, helper.count), (9, 10));
        let shares = [leader.expose_share(), helper.expose_share()];
        assert_eq!(splitsum_crypto::unshard(&pair.task, shares, 9).unwrap(), totals, "{draft:?} {vdaf:?}");
    }
}

/// The input share that `role` decrypts.
fn input_share(pair: &Pair, report: &[u8], role: Role) -> Vec<u8> {
    let share = pair.decode(report).share(role);
    let mut aad = pair.task.aad_prefix();
    ReportShare::encode_aad_suffix(share.metadata.bytes, share.public_share, &mut aad);
    let sealed = hpke::Sealed { aad: &aad, ciphertext: share.ciphertext };
    let keys = &pair.keys[usize::from(role == Role::Helper)];
    let opened = hpke::open_batch(keys, &pair.task.input_share_info(role), &[sealed]);
    dap::decode_input_share(opened.get(0).unwrap()).unwrap().into()
}

/// Whether plain `prio` accepts the report as the Leader and as the Helper.
macro_rules! plain_prio_accepts {
    ($prio:ident, $vdaf:expr, $pair:expr, $report:expr, $init:ident, $combine:ident, $next:ident $(, $context:expr)?) => {{
        use $prio::{codec::ParameterizedDecode, vdaf::Aggregator};
        let (vdaf, report) = ($vdaf.unwrap(), $pair.decode($report));
        let key = $pair.verify_key[..].try_into().unwrap();
        let public = ParameterizedDecode::get_decoded_with_param(&vdaf, report.public_share).unwrap();
        let [leader, helper] = [(0, Role::Leader), (1, Role::Helper)].map(|(id, role)| {
            let share = input_share($pair, $report, role);
            let share = ParameterizedDecode::get_decoded_with_param(&(&vdaf, id), &share).unwrap();
            vdaf.$init(key, $($context,)? id, &(), &report.metadata.id.0, &public, &share).unwrap()
        });
        let message = vdaf.$combine($($context,)? &(), [leader.1, helper.1]).expect("the proof check passes");
        [leader.0, helper.0].map(|state| vdaf.$next($($context,)? state, message.clone()).is_ok())
    }};
}

#[test]
fn the_helper_rejects_false_joint_randomness_that_splits_plain_prio() {
    for draft in Draft::ALL {
        let pair = &Pair::new(draft, Vdaf::SumVec { length: 8, max: 255, chunk_length: 10 });
        let report = pair.sharder.forge(ReportId([3; 16]), TIME, Forgery::FalseJointRandomness).unwrap();
        let context = pair.task.vdaf_context();
        let [as_leader, as_helper] = match draft {
            Draft::V09 => plain_prio_accepts!(
                prio16,
                prio16::vdaf::prio3::Prio3::new_sum_vec(2, 8, 8, 10),
                pair,
                &report,
                prepare_init,
                prepare_shares_to_prepare_message,
                prepare_next
            ),
            Draft::V18 | Draft::V21 => plain_prio_accepts!(
                prio,
                prio::vdaf::prio3::Prio3::new_sum_vec(2, 255, 8, 10),
                pair,
                &report,
                verify_init,
                verifier_shares_to_message,
                verify_next,
                &context
            ),
        };
        assert!(as_helper && !as_leader);
        assert_eq!(pair.run(&[report]).0, [Err(Reason::VdafVerifyError)]);
    }
}

#[test]
fn the_leaders_messages_do_not_depend_on_the_batch() {
    for (draft, vdaf) in types() {
        let pair = Pair::new(draft, vdaf.clone());
        let (reports, _) = pair.reports(11, &mut rng());
        let shares: Vec<_> = reports.iter().map(|report| pair.decode(report).share(Role::Leader)).collect();
        let together = pair.verifier.lead(&pair.keys[0], &shares);
        for (i, share) in shares.into_iter().enumerate() {
            assert_eq!(pair.verifier.lead(&pair.keys[0], &[share]).message(0), together.message(i));
        }
    }
}

#[test]
fn any_change_to_a_ping_pong_message_is_rejected() {
    for (draft, vdaf) in types().filter(|(_, vdaf)| [Vdaf::Count, HISTOGRAM].contains(vdaf)) {
        let pair = Pair::new(draft, vdaf.clone());
        let (reports, _) = pair.reports(1, &mut rng());
        let report = pair.decode(&reports[0]);
        let leading = pair.verifier.lead(&pair.keys[0], &[report.share(Role::Leader)]);
        let messages = damaged(leading.message(0).unwrap());
        let init = |message| Init { share: report.share(Role::Helper), message };
        let inits: Vec<_> = messages.iter().map(|message| init(message)).collect();
        let verified = pair.verifier.help(&pair.keys[1], &inits);
        assert!((0..inits.len()).all(|i| verified.verdict(i) == Err(Reason::VdafVerifyError)));

        let reply = pair.verifier.confirmations(&[report.public_share]);
        assert!(leading.confirms(0, reply.get(0)));
        assert!(!damaged(reply.get(0)).iter().any(|reply| leading.confirms(0, reply)));
    }
}

/// Every change of one byte's low bit, and three changes of length.
fn damaged(bytes: &[u8]) -> Vec<Vec<u8>> {
    let flipped = (0..bytes.len()).map(|i| [&bytes[..i], &[bytes[i] ^ 1], &bytes[i + 1..]].concat());
    flipped.chain([vec![], bytes[..bytes.len() - 1].into(), [bytes, &[0]].concat()]).collect()
}

#[test]
fn an_unknown_key_has_each_drafts_reason() {
    for (draft, reason) in [(Draft::V09, Reason::HpkeUnknownConfigId), (Draft::V18, Reason::HpkeDecryptError)]
    {
        let pair = Pair::new(draft, Vdaf::Count);
        let (reports, _) = pair.reports(1, &mut rng());
        let mut share = pair.decode(&reports[0]).share(Role::Leader);
        share.ciphertext.config_id = 2;
        assert_eq!(pair.verifier.lead(&pair.keys[0], &[share]).message(0), Err(reason));
    }
}

#[test]
fn extensions_make_a_report_invalid() {
    let pair = Pair::new(Draft::V18, Vdaf::Count);
    let (reports, _) = pair.reports(1, &mut rng());
    let payload = input_share(&pair, &reports[0], Role::Leader);
    let (none, one): (&[u8], &[u8]) = (&[0, 0], &[0, 4, 0xff, 0, 0, 0]);
    for (public, private, expected) in [
        (none, none, Ok(())),
        (one, none, Err(Reason::InvalidMessage)),
        (none, one, Err(Reason::InvalidMessage)),
    ] {
        let metadata = [&reports[0][..24], public].concat();
        let mut aad = pair.task.aad_prefix();
        ReportShare::encode_aad_suffix(&metadata, &[], &mut aad);
        let plaintext = [private, &(payload.len() as u32).to_be_bytes(), &payload].concat();
        let info = pair.task.input_share_info(Role::Leader);
        let sealed = hpke::seal(&pair.configs[0], &info, &aad, &plaintext).unwrap();
        let share = ReportShare {
            metadata: dap::Metadata::decode(&pair.task, &metadata).unwrap(),
            public_share: &[],
            ciphertext: dap::Ciphertext::decode(&sealed).unwrap(),
        };
        assert_eq!(pair.verifier.lead(&pair.keys[0], &[share]).message(0).map(drop), expected);
    }
}

#[test]
fn aggregations_add_up_across_jobs_and_storage() {
    for vdaf in [Vdaf::Count, HISTOGRAM] {
        let pair = Pair::new(Draft::V18, vdaf);
        let (reports, _) = pair.reports(21, &mut rng());
        let mut sum = BatchAggregation::default();
        for job in reports.chunks(9) {
            let stored = postcard::to_stdvec(&pair.run(job).1[0]).unwrap();
            sum.add(&postcard::from_bytes(&stored).unwrap());
            sum.add(&BatchAggregation::default());
        }
        assert_eq!(sum, pair.run(&reports).1[0]);

        let mut checksum = [0; 32];
        for report in &reports {
            let hash = digest::digest(&digest::SHA256, &report[..16]);
            checksum.iter_mut().zip(hash.as_ref()).for_each(|(sum, byte)| *sum ^= byte);
        }
        assert_eq!((sum.count, sum.checksum), (21, checksum));
        assert_eq!(
            format!("{sum:?} {:?}", Measurement::Sum(5)),
            "BatchAggregation { count: 21, .. } Measurement(..)"
        );
    }
}
