//! Recognises the head of a plain upload.

use http::{
    HeaderValue, Method, Request, Uri,
    header::{CONTENT_TYPE, ORIGIN},
};

const MAX_HEAD_BYTES: usize = 4 << 10;
const MAX_BODY_BYTES: usize = 16 << 10;
const MAX_HEADERS: usize = 32;

pub enum Parsed {
    Partial,
    Upload(Box<Head>),
    Other,
}

pub struct Head {
    pub request: Request<()>,
    pub len: usize,
    pub body_len: usize,
    pub asks_to_close: bool,
}

pub fn parse(bytes: &[u8]) -> Parsed {
    if bytes.is_empty() {
        return Parsed::Partial;
    }
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
    let mut parsed = httparse::Request::new(&mut headers);
    match parsed.parse(bytes) {
        Ok(httparse::Status::Complete(len)) if len <= MAX_HEAD_BYTES => {
            upload_head(&parsed, len).map_or(Parsed::Other, |head| Parsed::Upload(head.into()))
        }
        Ok(httparse::Status::Partial) if bytes.len() < MAX_HEAD_BYTES => Parsed::Partial,
        _ => Parsed::Other,
    }
}

fn upload_head(parsed: &httparse::Request<'_, '_>, len: usize) -> Option<Head> {
    let mut request = Request::new(());
    *request.method_mut() = match (parsed.method?, parsed.version?) {
        ("PUT", 1) => Method::PUT,
        ("POST", 1) => Method::POST,
        _ => return None,
    };
    *request.uri_mut() = Uri::try_from(parsed.path.filter(|path| path.ends_with("/reports"))?).ok()?;
    let (mut body_len, mut asks_to_close) = (None, false);
    for &httparse::Header { name, value } in &*parsed.headers {
        let is = |other: &str| name.eq_ignore_ascii_case(other);
        if is("content-length") {
            let digits =
                str::from_utf8(value).ok().filter(|text| body_len.is_none() && !text.starts_with('+'))?;
            body_len = Some(digits.parse().ok().filter(|&len| len <= MAX_BODY_BYTES)?);
        } else if is("content-type") || is("origin") {
            // An upload is judged by no other header.
            let name = if is("origin") { ORIGIN } else { CONTENT_TYPE };
            request.headers_mut().append(name, HeaderValue::from_bytes(value).ok()?);
        } else if is("connection") && value.eq_ignore_ascii_case(b"close") {
            asks_to_close = true;
        } else if (is("connection") && !value.eq_ignore_ascii_case(b"keep-alive"))
            || is("transfer-encoding")
            || is("expect")
        {
            return None;
        }
    }
    Some(Head { request, len, body_len: body_len?, asks_to_close })
}
