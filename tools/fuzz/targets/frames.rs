//! What one node reads from another: frames, and the requests and replies in them.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    multiraft::fuzzing::frames(bytes);
    multiraft::fuzzing::message(bytes);
});
