//! What tells a splitsum Leader's reply to a stored upload from a proxy's empty success.
//!
//! DAP's reply is an empty success, which anything on the path can give without passing the upload on. So the Leader
//! gives that reply a media type that names the upload. A client whose task file says that the Leader is splitsum believes
//! no empty success without its receipt. For older files, a header of the Leader's reply with keys says the same.
//!
//! The receipt is in `Content-Type` since every proxy must pass that, whatever else it strips. It is no secret, and shows
//! only a mistake: whoever ends the client's TLS could forge it.

use std::fmt;

use http::{HeaderMap, HeaderValue, header::CONTENT_TYPE};

/// The header of the Leader's reply with keys by which it promises that each of its nodes gives receipts.
pub const PROMISE_HEADER: &str = "splitsum-receipts";

/// The receipt for one upload. It names the upload, so that a cache cannot give it for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// The start of the body, which is half of its first report's random ID.
    start: u64,
    len: usize,
}

impl Receipt {
    /// The receipt for the upload with this body.
    pub fn of(body: &[u8]) -> Self {
        Self { start: body.first_chunk().map_or(0, |&start| u64::from_be_bytes(start)), len: body.len() }
    }

    /// The `Content-Type` of the empty reply.
    pub fn content_type(self) -> HeaderValue {
        let mut value = HeaderValue::try_from(self.to_string()).expect("it is ASCII");
        // No two are alike, so this keeps them out of HTTP/2's tables.
        value.set_sensitive(true);
        value
    }

    /// Whether a reply with these headers holds this receipt. A proxy may have respelled it, or added a charset.
    pub fn is_in(self, headers: &HeaderMap) -> bool {
        let Some(given) = headers.get(CONTENT_TYPE).and_then(|value| value.to_str().ok()) else {
            return false;
        };
        let given = given.replace([' ', '\t', '"'], "").to_ascii_lowercase();
        self.to_string().split(';').all(|part| given.split(';').any(|other| other == part))
    }
}

impl fmt::Display for Receipt {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "application/x.receipt;of={:x}-{}", self.start, self.len)
    }
}
