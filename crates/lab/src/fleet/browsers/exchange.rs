//! One HTTP/1.1 request and its response, with no task, channel or buffer that outlasts them.

use std::io;

use bytes::Bytes;
use http::header::{CONTENT_LENGTH, RETRY_AFTER, TRANSFER_ENCODING};
use httparse::Status;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::Outcome;
use crate::fleet::endpoint::MAX_REPLY_BYTES;

/// The most headers that a response may have.
const MAX_HEADERS: usize = 32;
/// Room for a usual response.
const USUAL_REPLY_BYTES: usize = 512;

/// Sends a request in one piece, and reads its response. `head` lacks only `Content-Length` and the empty line.
pub(super) async fn exchange(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    head: &[u8],
    body: &[u8],
) -> io::Result<Outcome> {
    let length = format!("content-length: {}\r\n\r\n", body.len());
    stream.write_all(&[head, length.as_bytes(), body].concat()).await?;
    stream.flush().await?;
    let mut received = Vec::with_capacity(USUAL_REPLY_BYTES);
    while received.len() <= MAX_REPLY_BYTES {
        if stream.read_buf(&mut received).await? == 0 {
            return Err(io::Error::other("connection closed before message completed"));
        }
        if let Some(outcome) = parse(&received)? {
            return Ok(outcome);
        }
    }
    Err(io::Error::other("the response is too large"))
}

/// The response, if all of it is there. A body of no stated length is not waited for, since the status decides.
fn parse(received: &[u8]) -> io::Result<Option<Outcome>> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
    let mut response = httparse::Response::new(&mut headers);
    let Status::Complete(head_bytes) = response.parse(received).map_err(io::Error::other)? else {
        return Ok(None);
    };
    let header = |name: http::HeaderName| {
        response.headers.iter().find(|it| it.name.eq_ignore_ascii_case(name.as_str())).map(|it| it.value)
    };
    let rest = &received[head_bytes..];
    let body = match (header(TRANSFER_ENCODING), header(CONTENT_LENGTH)) {
        (Some(_), _) => unchunk(rest)?,
        (None, Some(length)) => {
            let length = String::from_utf8_lossy(length).parse().map_err(io::Error::other)?;
            rest.get(..length).map(Vec::from)
        }
        (None, None) => Some(Vec::new()),
    };
    let status = response.code.expect("the head is complete");
    let retry_after = header(RETRY_AFTER).map(Bytes::copy_from_slice);
    Ok(body.map(|body| Outcome::Response { status, retry_after, body: body.into() }))
}

/// A chunked body, if its last chunk has begun.
fn unchunk(mut rest: &[u8]) -> io::Result<Option<Vec<u8>>> {
    let mut body = Vec::new();
    loop {
        let parsed = httparse::parse_chunk_size(rest).map_err(|_| io::Error::other("invalid chunk size"))?;
        let Status::Complete((start, size)) = parsed else { return Ok(None) };
        if size == 0 {
            return Ok(Some(body));
        }
        let Some((chunk, after)) = rest[start..].split_at_checked(size as usize) else { return Ok(None) };
        body.extend(chunk);
        rest = after.get("\r\n".len()..).unwrap_or_default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_response_is_taken_only_when_its_body_is_whole() {
        let framings =
            ["Content-Length: 3\r\n\r\nabc", "transfer-encoding: chunked\r\n\r\n1\r\na\r\n2\r\nbc\r\n0\r\n"];
        for framing in framings {
            let whole = format!("HTTP/1.1 503 Busy\r\nRetry-After: 7\r\n{framing}");
            assert!((0..whole.len()).all(|cut| parse(&whole.as_bytes()[..cut]).unwrap().is_none()));
            let response = parse(whole.as_bytes()).unwrap().unwrap().into_result().unwrap().unwrap();
            assert_eq!((response.status().as_u16(), &response.body()[..]), (503, &b"abc"[..]));
            assert_eq!(response.headers()[RETRY_AFTER], "7");
        }
    }
}
