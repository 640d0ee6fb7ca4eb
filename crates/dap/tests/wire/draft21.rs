//! What DAP-21 changes, written out from its text, and the configurations of the types that other documents define.

use splitsum_dap::{Draft, Reason, Role, Task, TaskOptions, Vdaf, upload};

use crate::{ID, task};

fn tagged(draft: Draft, tag: &str) -> Task {
    Task { options: TaskOptions { version_tag: Some(tag.into()), ..Default::default() }, ..task(draft) }
}

#[test]
fn the_version_tag_is_in_both_infos_and_the_context_but_not_the_associated_data() {
    for (task, tag) in [(task(Draft::V21), "dap-21"), (tagged(Draft::V21, "dap"), "dap")] {
        assert_eq!(task.input_share_info(Role::Helper), format!("{tag} input share\x01\x03").as_bytes());
        assert_eq!(
            task.aggregate_share_info(Role::Leader),
            format!("{tag} aggregate share\x02\x00").as_bytes()
        );
        assert_eq!(task.vdaf_context(), [tag.as_bytes(), &[0x77; 32]].concat());
        assert_eq!(task.aad_prefix(), crate::task(Draft::V18).aad_prefix());
    }
    assert_ne!(
        tagged(Draft::V21, "dap-19").salted_id([0; 5]),
        tagged(Draft::V21, "dap-20").salted_id([0; 5])
    );
}

#[test]
fn a_version_tag_cannot_name_a_draft_with_other_rules() {
    assert!(["dap", "dap-19", "dap-22"].iter().all(|tag| tagged(Draft::V21, tag).check().is_ok()));
    assert!(
        ["", "dap-18", "dap-09", "dap-020", "20"].iter().all(|tag| tagged(Draft::V21, tag).check().is_err())
    );
    assert!(tagged(Draft::V18, "dap-20").check().is_err());
}

#[test]
fn report_errors_have_their_new_codes() {
    use Reason::*;
    for (reason, code, heard) in [
        (VdafVerifyError, 6, VdafVerifyError),
        (InvalidMessage, 7, InvalidMessage),
        (ReportTooEarly, 8, ReportTooEarly),
        (TaskExpired, 3, ReportDropped),
        (TaskNotStarted, 3, ReportDropped),
        (OutdatedConfig, 4, HpkeUnknownConfigId),
    ] {
        let reply = upload::encode_failures(Draft::V21.rules(), [(ID, reason)]);
        assert_eq!((reply[16], upload::decode_failures(Draft::V21, &reply)), (code, Ok(vec![(ID, heard)])));
    }
    let unsupported_extension = [&ID.0[..], &[10]].concat();
    assert_eq!(upload::decode_failures(Draft::V21, &unsupported_extension), Ok(vec![(ID, InvalidMessage)]));
}

#[test]
fn the_other_vector_sums_are_configured_as_their_draft_and_janus_have_it() {
    let (length, max, chunk_length) = (12, 8, 14);
    for (vdaf, layout) in [
        (Vdaf::L1BoundSum { length, max, chunk_length }, "00000007 0010 0000000c 0000000000000008 0000000e"),
        (
            Vdaf::MultiproofSumVec { length, max, chunk_length, proofs: 2 },
            "ffff1003 0011 0000000c 0000000000000008 0000000e 02",
        ),
    ] {
        let configuration = hex::encode(Task { vdaf, ..task(Draft::V21) }.aad_prefix());
        assert!(configuration.ends_with(&(layout.replace(' ', "") + "0000")), "{configuration}");
    }
}
