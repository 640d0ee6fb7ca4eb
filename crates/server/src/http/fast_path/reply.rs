//! Writes a reply as HTTP/1.1.

use std::{
    io::Write,
    time::{SystemTime, UNIX_EPOCH},
};

use http::StatusCode;

use crate::http::dap::Reply;

/// A reusable buffer for encoding replies, with the `Date` header already formatted.
#[derive(Default)]
pub(super) struct ReplyEncoder {
    date: String,
    out: Vec<u8>,
}

impl ReplyEncoder {
    pub(super) fn set_date(&mut self, now: SystemTime) {
        self.date = httpdate::fmt_http_date(now.max(UNIX_EPOCH));
    }

    pub(super) fn encode(&mut self, reply: &Reply, is_last: bool) -> &[u8] {
        let out = &mut self.out;
        let status = reply.status();
        out.clear();
        let reason = status.canonical_reason().unwrap_or_default();
        for part in ["HTTP/1.1 ", status.as_str(), " ", reason, "\r\ndate: ", &self.date, "\r\n"] {
            out.extend_from_slice(part.as_bytes());
        }
        for (name, value) in reply.headers() {
            for part in [name.as_str().as_bytes(), b": ", value.as_bytes(), b"\r\n"] {
                out.extend_from_slice(part);
            }
        }
        if is_last {
            out.extend_from_slice(b"connection: close\r\n");
        }
        if status != StatusCode::NO_CONTENT {
            write!(out, "content-length: {}\r\n", reply.body().len()).expect("memory takes any write");
        }
        out.extend_from_slice(b"\r\n");
        out.extend_from_slice(reply.body());
        out
    }
}
