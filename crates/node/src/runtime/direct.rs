//! Serves plain HTTP/1.1 uploads without `hyper`, whose general machinery costs more than verifying a report.
//!
//! Only the commonest form is taken: a small body with one `Content-Length`, and no header that changes
//! framing. At anything else the connection passes to `hyper` for good, with the bytes read so far.

use std::{
    cell::RefCell,
    io::{self, Write},
    sync::Arc,
    time::{SystemTime, UNIX_EPOCH},
};

use bytes::Bytes;
use http::{
    HeaderValue, Method, Request, Response, Uri,
    header::{CONTENT_TYPE, ORIGIN},
};
use http_body_util::Full;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncWrite, AsyncWriteExt};

use super::activity::Activity;
use crate::{Node, api};

const MAX_HEAD_BYTES: usize = 4 << 10;
const MAX_BODY_BYTES: usize = 16 << 10;
const MAX_HEADERS: usize = 32;

/// Serves uploads until the connection ends, or returns the start of a request that is not for this module.
pub(super) async fn serve<S>(
    node: &Arc<Node>,
    stream: &mut S,
    activity: &Activity,
) -> io::Result<Option<Vec<u8>>>
where
    S: AsyncBufRead + AsyncWrite + Unpin,
{
    let mut unread = Vec::new();
    loop {
        let head = loop {
            match parse(&unread) {
                Parsed::Upload(head) => break head,
                Parsed::Other => return Ok(Some(unread)),
                Parsed::Partial if read_more(stream, &mut unread).await? => {}
                Parsed::Partial => return Ok(None),
            }
        };
        activity.begin();
        while unread.len() < head.len + head.body_len {
            if !read_more(stream, &mut unread).await? {
                return Ok(None);
            }
        }
        let next = unread.split_off(head.len + head.body_len);
        let body = Bytes::from(std::mem::replace(&mut unread, next)).split_off(head.len);
        let reply = api::handle(node, head.request.map(|()| Full::new(body))).await;
        let is_last = head.asks_to_close || activity.is_closing();
        stream.write_all(&encode(&reply, is_last)?).await?;
        if is_last {
            return stream.shutdown().await.map(|()| None);
        }
        stream.flush().await?;
        activity.end();
    }
}

/// Returns false at the end of the stream. An idle connection holds no buffer of ours.
async fn read_more(stream: &mut (impl AsyncBufRead + Unpin), unread: &mut Vec<u8>) -> io::Result<bool> {
    let more = stream.fill_buf().await?;
    let len = more.len();
    unread.extend_from_slice(more);
    stream.consume(len);
    Ok(len > 0)
}

enum Parsed {
    Partial,
    Upload(Box<Head>),
    Other,
}

struct Head {
    request: Request<()>,
    len: usize,
    body_len: usize,
    asks_to_close: bool,
}

fn parse(bytes: &[u8]) -> Parsed {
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

fn encode(reply: &Response<Bytes>, is_last: bool) -> io::Result<Vec<u8>> {
    thread_local!(static DATE: RefCell<(u64, String)> = const { RefCell::new((0, String::new())) });
    let (mut out, status) = (Vec::with_capacity(128), reply.status());
    let line =
        ["HTTP/1.1 ", status.as_str(), " ", status.canonical_reason().unwrap_or_default(), "\r\ndate: "];
    line.iter().for_each(|part| out.extend_from_slice(part.as_bytes()));
    DATE.with_borrow_mut(|(second, text)| {
        let now = SystemTime::now();
        let this_second = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        if *second != this_second || text.is_empty() {
            (*second, *text) = (this_second, httpdate::fmt_http_date(now.max(UNIX_EPOCH)));
        }
        out.extend_from_slice(text.as_bytes());
    });
    for (name, value) in reply.headers() {
        [b"\r\n", name.as_str().as_bytes(), b": ", value.as_bytes()]
            .iter()
            .for_each(|part| out.extend_from_slice(part));
    }
    let connection = if is_last { "connection: close\r\n" } else { "" };
    write!(out, "\r\n{connection}content-length: {}\r\n\r\n", reply.body().len())?;
    out.extend_from_slice(reply.body());
    Ok(out)
}
