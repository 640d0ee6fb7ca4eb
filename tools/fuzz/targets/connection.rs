//! The two parsers that see a stranger's bytes before `rustls` and `hyper` do.
#![no_main]

#[path = "../../../crates/server/src/http/fast_path/head.rs"]
mod head;
#[path = "../../../crates/server/src/tls/hello.rs"]
mod hello;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    hello::may_be_browser(bytes);
    if let Some(share) = hello::x25519_share(bytes) {
        assert!(bytes.windows(32).any(|window| window == share));
    }
    let prefixed = [b"PUT /reports HTTP/1.1\r\n", bytes].concat();
    for bytes in [bytes, &prefixed] {
        let head::Parsed::Plain(whole) = head::parse(bytes) else { continue };
        // What follows a head, and how it was cut into reads, must not change its meaning.
        let head::Parsed::Plain(alone) = head::parse(&bytes[..whole.len]) else {
            panic!("the head needs its body")
        };
        assert_eq!(whole, alone);
        assert!(matches!(head::parse(&bytes[..whole.len - 1]), head::Parsed::Partial));
    }
});
