//! How a splitsum Leader tells a collector that a result may lack reports. DAP's messages have no place for that.
//!
//! The reply has a header of its own. A proxy may strip that, but must pass `Content-Type`, so the mark is a parameter there too.
//! Janus's collector takes only the exact media type, so the parameter is given only to a collector that asks for it.

use http::{
    HeaderMap, HeaderValue,
    header::{ACCEPT, CONTENT_TYPE},
    request,
};

const HEADER: &str = "splitsum-incomplete";
const PARAMETER: &str = "incomplete=true";
/// Any media type, with or without the parameter.
const ACCEPTED: &str = "*/*, */*;incomplete=true";

/// Asks for the mark in the media type too.
pub fn accept(head: request::Builder) -> request::Builder {
    head.header(ACCEPT, ACCEPTED)
}

/// Whether a request with these headers has [asked](accept) for that.
pub fn is_accepted(headers: &HeaderMap) -> bool {
    has_parameter(headers.get(ACCEPT))
}

/// Marks a reply that has its `Content-Type`.
pub fn mark(headers: &mut HeaderMap, is_accepted: bool) {
    headers.insert(HEADER, HeaderValue::from_static("true"));
    if let Some(name) = headers.get_mut(CONTENT_TYPE).filter(|_| is_accepted) {
        *name = HeaderValue::from_bytes(&[name.as_bytes(), b";", PARAMETER.as_bytes()].concat())
            .expect("each part fits a header");
    }
}

/// Whether a reply with these headers has either form of the mark.
pub fn is_marked(headers: &HeaderMap) -> bool {
    headers.contains_key(HEADER) || has_parameter(headers.get(CONTENT_TYPE))
}

/// A proxy may have respelled it.
fn has_parameter(value: Option<&HeaderValue>) -> bool {
    let text = value.and_then(|it| it.to_str().ok()).unwrap_or_default().replace([' ', '\t', '"'], "");
    text.split([';', ',']).any(|part| part.eq_ignore_ascii_case(PARAMETER))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reply_to(request: request::Builder) -> HeaderMap {
        let mut headers = HeaderMap::from_iter([(CONTENT_TYPE, HeaderValue::from_static("application/dap"))]);
        assert!(!is_marked(&headers));
        mark(&mut headers, is_accepted(request.headers_ref().unwrap()));
        headers
    }

    #[test]
    fn the_mark_passes_a_proxy_that_strips_unknown_headers() {
        let mut headers = reply_to(accept(request::Builder::new()));
        headers.remove(HEADER);
        assert!(is_marked(&headers));
    }

    #[test]
    fn another_collector_gets_the_exact_media_type_and_the_header() {
        let headers = reply_to(request::Builder::new().header(ACCEPT, "*/*"));
        assert!(headers[CONTENT_TYPE] == "application/dap" && is_marked(&headers));
    }
}
