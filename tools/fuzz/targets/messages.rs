//! No DAP decoder panics, and whatever one accepts encodes back to the same bytes.
#![no_main]

use std::sync::LazyLock;

use dap::{HpkeConfig, Task, collect, job, upload};
use transport::{oblivious, probe::Uncounted};

static TASKS: LazyLock<Vec<Task>> = LazyLock::new(splitsum_fuzz::tasks);

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    for task in TASKS.iter().filter(|task| task.vdaf == dap::Vdaf::Count) {
        if let Ok(reports) = upload::decode_request(task, bytes) {
            assert_eq!(reports.iter().map(|report| report.bytes).collect::<Vec<_>>().concat(), bytes);
        }
        let again = [
            job::decode_request(task, bytes).ok().map(|inits| job::encode_request(task, &inits)),
            job::decode_response(task, bytes).ok().map(|answers| job::encode_response(task, answers)),
            collect::decode_request(task, bytes).ok().map(|query| collect::encode_request(task, query)),
            collect::ShareRequest::decode(task, bytes).ok().map(|request| request.encode(task)),
            collect::Collection::decode(task, bytes).ok().map(|collection| collection.encode(task)),
            upload::decode_failures(task.draft, bytes)
                .ok()
                .map(|failures| upload::encode_failures(task.rules(), failures)),
            HpkeConfig::decode_list(bytes).ok().map(|configs| HpkeConfig::encode_list(&configs)),
        ];
        for again in again.into_iter().flatten() {
            assert_eq!(again.len(), bytes.len());
            // DAP-21's report error `unsupported_extension` (10) is read as `invalid_message` (7).
            let is_kept = |(&was, &is)| was == is || (task.draft, was, is) == (dap::Draft::V21, 10, 7);
            assert!(bytes.iter().zip(&again).all(is_kept), "{bytes:?} came back as {again:?}");
        }
    }
    // Binary HTTP has many encodings of one message, so only its content must come back.
    if let Ok(request) = oblivious::decode_request(bytes.to_vec().into()) {
        let again = oblivious::decode_request(oblivious::encode_request(&request).into());
        assert_eq!(again.expect("it was decoded once").body(), request.body());
    }
    _ = (oblivious::decode_response(bytes.to_vec().into()), oblivious::decode_keys(bytes));
    if let Some(asked) = Uncounted::in_query(&format!("uncounted={}", String::from_utf8_lossy(bytes))) {
        assert!(asked.ids.len() <= Uncounted::MAX_IDS);
    }
});
