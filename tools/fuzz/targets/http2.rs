//! A node's HTTP/2, against the `h2` crate's.
#![no_main]

libfuzzer_sys::fuzz_target!(|script: &[u8]| {
    server::compare_with_h2(script);
});
