//! The narrow handshake's readers of a hello and of the client's Finished.
#![no_main]

libfuzzer_sys::fuzz_target!(|script: &[u8]| server::fuzz_handshake(script));
