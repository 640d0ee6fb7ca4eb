//! A job that is trimmed loses its overlong reports' fields and nothing else, however it arrives.

use splitsum_dap::{
    ReportShare, Role, Shape, Trimmer,
    job::{Init, decode_request, encode_request},
};

use super::*;

fn trimmed(task: &Task, request: &[u8], part: usize) -> Vec<u8> {
    let mut trimmer = Trimmer::new(task, &Shape::of_task(task).unwrap());
    written(|kept| {
        for bytes in request.chunks(part) {
            kept.extend_from_slice(bytes);
            trimmer.trim(kept);
        }
    })
}

#[test]
fn a_field_that_is_one_byte_too_long_is_emptied_and_takes_its_reports_payload_with_it() {
    for task in [Draft::V09, Draft::V18].map(task) {
        let (shape, bytes) = (Shape::of_task(&task).unwrap(), [0xAB; 1121]);
        let (public, payload) = (shape.public_share_bytes(), shape.payload_bytes(Role::Helper));
        let metadata =
            [0, 1, 2, 3, 4].map(|n| written(|out| Metadata::encode(&task, ReportId([n; 16]), TIME, out)));
        let job = |lengths: [[usize; 3]; 5]| {
            let inits = lengths.iter().zip(&metadata).map(|(lengths, metadata)| {
                let [public_share, enc, payload] = lengths.map(|len| &bytes[..len]);
                let (metadata, ciphertext) =
                    (Metadata::decode(&task, metadata).unwrap(), Ciphertext { config_id: 9, enc, payload });
                Init { share: ReportShare { metadata, public_share, ciphertext }, message: &bytes[..300] }
            });
            encode_request(&task, &Vec::from_iter(inits))
        };
        let (sound, x_wing) = ([public, 32, payload], [public, 1120, payload]);
        let request = job([
            sound,
            [public + 1, 32, payload],
            [public, 1121, payload],
            [public, 32, payload + 1],
            x_wing,
        ]);
        let expected = job([sound, [0, 32, 0], [public, 0, 0], [public, 32, 0], x_wing]);
        for part in 1..=request.len() {
            assert_eq!(trimmed(&task, &request[..], part), expected, "in parts of {part}");
        }
        // What is cut short stays malformed, or else is the same shorter job.
        for len in 0..request.len() {
            let count = |body: &[u8]| decode_request(&task, body).ok().map(|inits| inits.len());
            assert_eq!(count(&trimmed(&task, &request[..len], 7)), count(&request[..len]), "cut at {len}");
        }
    }
}

#[test]
fn public_extensions_are_trimmed_with_their_reports_payload() {
    let task = task(Draft::V18);
    let job = |extensions: &[u8], payload| {
        let metadata = [&ID.0[..], &[0; 8], &[0, extensions.len() as u8], extensions].concat();
        let (metadata, ciphertext) =
            (Metadata::decode(&task, &metadata).unwrap(), Ciphertext { payload, ..HELPER_SHARE });
        encode_request(
            &task,
            &[Init { share: ReportShare { metadata, public_share: &[], ciphertext }, message: &[1] }],
        )
    };
    assert_eq!(trimmed(&task, &job(&[0, 1, 0, 0], &[1]), 3), job(&[], &[]));
}
