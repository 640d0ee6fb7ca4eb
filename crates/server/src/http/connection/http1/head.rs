//! Parses the head of an HTTP/1 request, and decides how its body is framed (RFC 9112, section 6).

use std::mem::MaybeUninit;

use http::{HeaderName, HeaderValue, Method, Request, StatusCode, Version, request::Parts};
use httparse::Header;

/// The longest head.
pub(super) const MAX_HEAD_BYTES: usize = 32 << 10;
/// The most headers.
pub(super) const MAX_HEADERS: usize = 100;

/// Room for the headers of one [`Head`].
pub(super) type HeaderSlots<'a> = [MaybeUninit<Header<'a>>; MAX_HEADERS];

/// A request's head, still in the bytes that it arrived in.
pub(super) struct Head<'a> {
    pub method: Method,
    pub target: &'a str,
    headers: &'a [Header<'a>],
    is_http10: bool,
    /// The length of the head itself.
    pub len: usize,
    /// The length of the body, or `None` if it is chunked.
    pub body_len: Option<u64>,
    /// It is `None` too if the body is encoded, which only a handler can judge.
    pub content_type: Option<&'a [u8]>,
    pub has_origin: bool,
    pub asks_to_close: bool,
    /// A browser made the request itself, and not for a page, and no proxy has marked it.
    pub is_browser_s_own: bool,
}

impl<'a> Head<'a> {
    /// Parses the head at the start of `bytes`. It is `None` until that is whole. An error is the status to answer with.
    pub(super) fn parse(bytes: &'a [u8], slots: &'a mut HeaderSlots<'a>) -> Result<Option<Self>, StatusCode> {
        let mut parsed = httparse::Request::new(&mut []);
        match parsed.parse_with_uninit_headers(&bytes[..bytes.len().min(MAX_HEAD_BYTES)], slots) {
            Ok(httparse::Status::Complete(len)) => {
                Self::of(parsed, len).map(Some).ok_or(StatusCode::BAD_REQUEST)
            }
            Ok(httparse::Status::Partial) if bytes.len() < MAX_HEAD_BYTES => Ok(None),
            Ok(httparse::Status::Partial) | Err(httparse::Error::TooManyHeaders) => {
                Err(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE)
            }
            Err(_) => Err(StatusCode::BAD_REQUEST),
        }
    }

    /// `None` if a proxy in front could have read the request otherwise.
    fn of(parsed: httparse::Request<'a, 'a>, len: usize) -> Option<Self> {
        let is_http10 = parsed.version? == 0;
        let mut head = Self {
            method: parsed.method?.parse().ok()?,
            target: parsed.path?,
            headers: parsed.headers,
            is_http10,
            len,
            body_len: None,
            content_type: None,
            has_origin: false,
            asks_to_close: is_http10,
            is_browser_s_own: false,
        };
        let [mut is_chunked, mut is_encoded, mut has_host, mut is_proxied] = [false; 4];
        for &Header { name, value } in head.headers {
            let is = |other: &str| name.eq_ignore_ascii_case(other);
            if is("content-length") {
                let len = str::from_utf8(value).ok().filter(|text| !text.starts_with('+'))?.parse().ok()?;
                if *head.body_len.get_or_insert(len) != len {
                    return None;
                }
            } else if is("content-type") {
                head.content_type.get_or_insert(value);
            } else if is("host") {
                if std::mem::replace(&mut has_host, true) {
                    return None;
                }
            } else if is("transfer-encoding") {
                if std::mem::replace(&mut is_chunked, true) || !value.eq_ignore_ascii_case(b"chunked") {
                    return None;
                }
            } else if is("connection") {
                let mut options = value.split(|&byte| byte == b',');
                head.asks_to_close |=
                    options.any(|option| option.trim_ascii().eq_ignore_ascii_case(b"close"));
            } else if is("sec-fetch-site") {
                head.is_browser_s_own = value == b"none";
            } else {
                head.has_origin |= is("origin");
                is_encoded |= is("content-encoding");
                is_proxied |=
                    is("via") || is("forwarded") || matches!(name.as_bytes(), [b'x' | b'X', b'-', ..]);
            }
        }
        head.is_browser_s_own &= !is_proxied;
        head.content_type.take_if(|_| is_encoded);
        match (is_chunked, head.body_len) {
            (true, None) if !is_http10 => {}
            (true, _) => return None,
            (false, len) => head.body_len = len.or(Some(0)),
        }
        Some(head)
    }

    /// A copy that a handler can keep. It is `None` if the target or a header is invalid.
    pub(super) fn to_parts(&self) -> Option<Parts> {
        let (mut parts, ()) = Request::new(()).into_parts();
        parts.method = self.method.clone();
        parts.uri = self.target.parse().ok()?;
        parts.headers.reserve(self.headers.len());
        for header in self.headers {
            parts
                .headers
                .append(header.name.parse::<HeaderName>().ok()?, HeaderValue::from_bytes(header.value).ok()?);
        }
        if self.is_http10 {
            parts.version = Version::HTTP_10;
            // Such a client knows no interim replies.
            parts.headers.remove(http::header::EXPECT);
        }
        Some(parts)
    }
}
