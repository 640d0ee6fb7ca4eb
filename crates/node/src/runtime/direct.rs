//! Serves plain HTTP/1.1 uploads without `hyper`, whose general machinery costs more than verifying a report.
//!
//! Only the commonest form is taken: a small body with one `Content-Length`, and no header that changes
//! framing. At anything else the connection passes to `hyper` for good, with the bytes read so far.

mod head;

use std::{
    cell::RefCell,
    io::{self, Write},
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use bytes::Bytes;
use http::Response;
use http_body_util::Full;
use tokio::{
    io::{AsyncBufRead, AsyncBufReadExt, AsyncWrite, AsyncWriteExt},
    time::{Instant, timeout_at},
};

use self::head::{Parsed, parse};
use super::activity::Activity;
use crate::{Node, api};

/// A slower body passes to `hyper`, behind which the limit on a body's time is kept.
const BODY_WITHIN: Duration = Duration::from_secs(1);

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
        let mut deadline = None;
        while unread.len() < head.len + head.body_len {
            let deadline = *deadline.get_or_insert_with(|| Instant::now() + BODY_WITHIN);
            let Ok(has_more) = timeout_at(deadline, read_more(stream, &mut unread)).await else {
                return Ok(Some(unread));
            };
            if !has_more? {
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
