//! A splitsum Leader holds a collector's poll for a result that is nearly there. A collector whose other polls would queue
//! behind it declines that, with the `wait` preference of RFC 7240.

use http::{HeaderMap, request};

const HEADER: &str = "prefer";
const AT_ONCE: &str = "wait=0";

/// Asks that the request is not held.
pub fn decline(head: request::Builder) -> request::Builder {
    head.header(HEADER, AT_ONCE)
}

/// Whether a request with these headers may be held.
pub fn is_wanted(headers: &HeaderMap) -> bool {
    headers.get(HEADER).is_none_or(|preference| preference != AT_ONCE)
}
