//! Recognises the head of a plain request for a public resource: an upload, its preflight, or the keys.

use std::mem::MaybeUninit;

use http::Method;

/// The longest head that the fast path takes.
const MAX_HEAD_BYTES: usize = 4 << 10;
/// The longest body that it takes.
const MAX_BODY_BYTES: usize = 16 << 10;
/// The most headers that it takes.
const MAX_HEADERS: usize = 32;

/// What the start of a request turns out to be.
pub(super) enum Parsed<'a> {
    /// More bytes are needed to tell.
    Partial,
    /// A request that the fast path serves.
    Plain(Head<'a>),
    /// Anything else, valid or not, which is left to `hyper`.
    Other,
}

/// The parts of a head on which the reply for a public resource depends.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Head<'a> {
    pub method: Method,
    pub target: &'a str,
    pub content_type: Option<&'a [u8]>,
    pub has_origin: bool,
    pub asks_to_close: bool,
    /// A browser made the request itself, and not for a page, and no proxy has marked it.
    pub is_browser_s_own: bool,
    /// The length of the head itself.
    pub len: usize,
    pub body_len: usize,
}

/// Parses the head at the start of `bytes`.
pub(super) fn parse(bytes: &[u8]) -> Parsed<'_> {
    if bytes.is_empty() {
        return Parsed::Partial;
    }
    let mut headers = [const { MaybeUninit::uninit() }; MAX_HEADERS];
    let mut parsed = httparse::Request::new(&mut []);
    match parsed.parse_with_uninit_headers(bytes, &mut headers) {
        Ok(httparse::Status::Complete(len)) if len <= MAX_HEAD_BYTES => {
            plain_head(&parsed, len).map_or(Parsed::Other, Parsed::Plain)
        }
        Ok(httparse::Status::Partial) if bytes.len() < MAX_HEAD_BYTES => Parsed::Partial,
        _ => Parsed::Other,
    }
}

fn plain_head<'a>(parsed: &httparse::Request<'_, 'a>, len: usize) -> Option<Head<'a>> {
    let target = parsed.path.filter(|target| target.starts_with('/'))?;
    let path = target.split_once('?').map_or(target, |(path, _)| path);
    let (method, mut body_len) = match (parsed.method?, parsed.version?, path.rsplit_once('/')?.1) {
        ("PUT", 1, "reports") => (Method::PUT, None),
        ("POST", 1, "reports" | "ohttp-gateway") => (Method::POST, None),
        ("OPTIONS", 1, "reports") => (Method::OPTIONS, Some(0)),
        ("GET", 1, "hpke_config") => (Method::GET, Some(0)),
        _ => return None,
    };
    let mut content_type = None;
    let mut has_origin = false;
    let mut asks_to_close = false;
    let mut is_for_no_page = false;
    let mut is_proxied = false;
    for &httparse::Header { name, value } in &*parsed.headers {
        let is = |other: &str| name.eq_ignore_ascii_case(other);
        if is("content-length") {
            let digits =
                str::from_utf8(value).ok().filter(|text| body_len.is_none() && !text.starts_with('+'))?;
            body_len = Some(digits.parse().ok().filter(|&len| len <= MAX_BODY_BYTES)?);
        } else if is("content-type") {
            content_type.get_or_insert(value);
        } else if is("sec-fetch-site") {
            is_for_no_page = value == b"none";
        } else if is("via") || is("forwarded") || name.starts_with("x-") || name.starts_with("X-") {
            is_proxied = true;
        } else if is("origin") {
            has_origin = true;
        } else if is("connection") && value.eq_ignore_ascii_case(b"close") {
            asks_to_close = true;
        } else if (is("connection") && !value.eq_ignore_ascii_case(b"keep-alive"))
            || is("transfer-encoding")
            || is("expect")
        {
            return None;
        }
    }
    let is_browser_s_own = is_for_no_page && !is_proxied;
    Some(Head {
        method,
        target,
        content_type,
        has_origin,
        asks_to_close,
        is_browser_s_own,
        len,
        body_len: body_len?,
    })
}
