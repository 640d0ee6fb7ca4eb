//! What sees a stranger's bytes: the look into a hello before `rustls`, and a connection behind it.
#![no_main]

#[path = "../../../crates/server/src/tls/hello.rs"]
mod hello;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    hello::may_be_browser(bytes);
    let keys = hello::ClientKeys::forecast(bytes);
    let parts = [keys.curve().map(|key| &key[..]), keys.lattice().map(|key| &key[..])];
    for part in parts.into_iter().flatten() {
        assert!(bytes.windows(part.len()).any(|window| window == part));
    }
    // The fuzzer would take long to find either start by itself.
    let starts: [&[u8]; 3] =
        [b"", b"PUT /reports HTTP/1.1\r\n", b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0"];
    starts.iter().for_each(|start| server::fuzz_connection(start, bytes));
});
