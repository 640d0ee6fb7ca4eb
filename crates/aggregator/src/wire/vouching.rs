//! What two splitsum operators add to DAP, so that the path between them can delay a job but never change it.
//!
//! A proxy can refuse a job that it has passed on, and can damage or strip anything. So:
//!
//! - A request carries its digest, and the Helper acts on no body that differs from it. Once the Helper is known to
//!   vouch, the digest is also a parameter of the media type, which a proxy that strips headers must still pass on.
//! - A reply carries a *receipt*: a MAC of the request's digest and of the reply, under a key that follows from the
//!   task's verify key.
//! - If a job gets no reply with a receipt, the Leader sends a small [`Inquiry`]. The Helper gives the job's verdicts,
//!   or records that it will never count the job. Only then may the job's reports go into other jobs. An inquiry's MAC
//!   is in the body of its reply, since a proxy may strip headers. A share or a test without a receipt is confirmed
//!   likewise.
//!
//! A Helper that gives receipts and answers inquiries *vouches*. It does both or neither, so either shows it.
//! Both operators must encode all of this alike, whichever release each runs.

use aws_lc_rs::{
    constant_time::verify_slices_are_equal,
    digest::{SHA256, digest},
};
use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use dap::{
    JobId, ReportId, Time,
    job::{Answer, Init, decode_response, encode_response},
};
use http::{HeaderMap, HeaderValue, Response, header::CONTENT_TYPE};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use state::{
    control::{KeyName, TaskSettings},
    format,
    shard::Decided,
};

use crate::wire::test_job::{self, DECISIVE_HEADERS};

/// On a request, the SHA-256 of its body, as RFC 9530 writes it.
pub const DIGEST_HEADER: &str = "content-digest";
/// On the reply to a job, a test job or a request for a share, its receipt.
pub const RECEIPT_HEADER: &str = "splitsum-receipt";
/// The resource below a task to which an [`Inquiry`] is posted.
pub const INQUIRY_RESOURCE: &str = "splitsum_inquiries";
/// The detail of the 400 for an inquiry that is not [genuine](Inquiry::is_genuine). Unlike every other sign of splitsum that
/// outlasts the loss of headers, it takes no verify key to read.
pub(crate) const UNSOUND_INQUIRY: &str = "this is no sound inquiry";
/// How each inquiry ends. One can be sent as a job, past a proxy that knows only DAP's resources.
const INQUIRY_MARK: &[u8] = b"splitsum inquiry";
/// The length of an inquiry's MAC.
const INQUIRY_MAC_BYTES: usize = 16;
/// The type of the ping-pong message that a Helper sends.
const FINISH: u8 = 2;
/// The parameter of a request's media type that repeats its digest, in hexadecimal.
pub(crate) const DIGEST_PARAMETER: &str = "sha-256=";

/// The SHA-256 of a request's body.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(pub [u8; 32]);

impl Digest {
    /// The digest of `body`.
    pub fn of(body: &[u8]) -> Self {
        Self::of_hash(digest(&SHA256, body))
    }

    /// The ID of the job that is named after it.
    pub fn job_id(self) -> JobId {
        JobId(*self.0.first_chunk().expect("a digest is longer than an ID"))
    }

    pub(crate) fn of_hash(hash: aws_lc_rs::digest::Digest) -> Self {
        Self(hash.as_ref().try_into().expect("SHA-256 gives 32 bytes"))
    }

    /// The value of the [`DIGEST_HEADER`].
    pub(crate) fn header(self) -> String {
        format!("sha-256=:{}:", BASE64_STANDARD.encode(self.0))
    }

    /// The media type `name`, with this digest as a parameter.
    pub(crate) fn in_media_type(self, name: &str) -> String {
        format!("{name};{DIGEST_PARAMETER}{}", hex::encode(self.0))
    }

    /// Whether the request's headers give another digest than this.
    pub fn is_contradicted_by(self, headers: &HeaderMap) -> bool {
        let parts = |name, separator| {
            let values = headers.get_all(name).into_iter().filter_map(|value| value.to_str().ok());
            values.flat_map(move |value| value.split(separator)).map(str::trim)
        };
        parts(DIGEST_HEADER, ',')
            .any(|member| member.starts_with("sha-256=") && !member.starts_with(&self.header()))
            || parts(CONTENT_TYPE.as_str(), ';')
                .filter_map(|parameter| parameter.strip_prefix(DIGEST_PARAMETER))
                .any(|digits| !digits.trim_matches('"').eq_ignore_ascii_case(&hex::encode(self.0)))
    }
}

/// The MAC of the `parts` of a reply to the request with this digest.
fn mac(settings: &TaskSettings, request: Digest, parts: &[&[u8]]) -> blake3::Hash {
    let key = blake3::derive_key("splitsum receipts, format 1", settings.verify_key.expose());
    let mut mac = blake3::Hasher::new_keyed(&key);
    mac.update(&request.0);
    for part in parts {
        mac.update(&(part.len() as u64).to_le_bytes()).update(part);
    }
    mac.finalize()
}

/// The value of the [`RECEIPT_HEADER`] for `reply`. It covers the body, and each header that can change a report's fate.
pub fn receipt(settings: &TaskSettings, request: Digest, reply: &Response<Bytes>) -> HeaderValue {
    let headers =
        DECISIVE_HEADERS.map(|name| reply.headers().get(name).map_or(&[][..], HeaderValue::as_bytes));
    let mac = mac(settings, request, &[&headers[..], &[reply.body()]].concat());
    mac.to_hex().as_str().try_into().expect("digits fit a header")
}

/// What the Leader asks of a Helper that vouches. The answer is [sealed](seal).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Inquiry {
    /// Asks for a job's [`Outcome`].
    Job(JobName, Ask),
    /// Asks for the Helper's description of the task. It carries the [status exchange](crate::wire::status).
    Task,
    /// Makes this request for a share. An empty answer says that `recover` has lost the batch's result. The refusal of the
    /// request itself cannot say so with a receipt, since 0.5.0 takes every such refusal for an expiry.
    Share(Bytes),
    /// Asks which of the keys that the Leader has seen advertised, the oldest first, the Helper has lost, and which it advertises.
    Keys(Vec<KeyName>),
    /// Asks which reports in this request for a job are invalid, of a task whose batches the Leader selects. Nothing is counted.
    /// A job would show as much, as often, since an invalid report does not use up its ID. 0.6.0 refuses it.
    Sift(Bytes),
    /// Asks for a [`Comparison`] with this request for a share. Nothing is released or closed. 0.7.0 refuses it.
    Compare(Bytes),
    /// Says that the Helper has granted these requests for shares, which it may have forgotten. The answer is empty.
    Released(Vec<Bytes>),
}

/// The outer rider of an [`Inquiry::Share`], from a Leader that can read an encoded [`ResultBody`](state::control::ResultBody) in
/// place of the bare share. 0.7.0 neither sends it nor looks for it.
#[derive(Serialize, Deserialize)]
pub(crate) struct KnowsMark;

/// How a Helper's reports of some buckets compare with the Leader's.
#[derive(Debug, Serialize, Deserialize)]
pub struct Comparison {
    /// Their count and checksum are the same.
    pub is_same: bool,
    /// At the Helper, their result would be [incomplete](state::control::IsIncomplete).
    pub is_incomplete: bool,
    /// The first batch with other edges that the Helper has released, and that overlaps them. It has kept only that batch's count and
    /// checksum, so nothing has been compared.
    pub released: Option<dap::Interval>,
}

impl Inquiry {
    /// The body of the request. It is a well-formed job, so that it can pass wherever jobs do. The verifier share of its one
    /// report holds the inquiry, its length, its MAC and a mark.
    ///
    /// The `nonce` is random, so that no earlier answer fits. Sent as a job, it then also repeats no job with another answer.
    pub fn encode(&self, settings: &TaskSettings, nonce: [u8; 16]) -> Vec<u8> {
        test_job::of_junk(&settings.task, ReportId(nonce), Time(0), &Self::frame(settings, self))
    }

    /// The same with a `rider`, which is framed alike and goes first. A release that looks for none answers as if there were none.
    pub(crate) fn encode_with_rider(
        &self,
        settings: &TaskSettings,
        nonce: [u8; 16],
        rider: &impl Serialize,
    ) -> Vec<u8> {
        let share = [Self::frame(settings, rider), Self::frame(settings, self)].concat();
        test_job::of_junk(&settings.task, ReportId(nonce), Time(0), &share)
    }

    /// The same with an `outer` rider before the other.
    pub(crate) fn encode_with_riders(
        &self,
        settings: &TaskSettings,
        nonce: [u8; 16],
        outer: &impl Serialize,
        rider: &impl Serialize,
    ) -> Vec<u8> {
        let frames =
            [Self::frame(settings, outer), Self::frame(settings, rider), Self::frame(settings, self)];
        test_job::of_junk(&settings.task, ReportId(nonce), Time(0), &frames.concat())
    }

    /// An inquiry or a rider, with its length, its MAC and the mark.
    pub fn frame(settings: &TaskSettings, content: &impl Serialize) -> Vec<u8> {
        let content = format::append(content, Vec::new());
        let length = (content.len() as u32).to_be_bytes();
        [&content[..], &length, &Self::mac(settings, &content), INQUIRY_MARK].concat()
    }

    /// The rider in `body`, if it has a genuine one.
    pub(crate) fn rider<T: DeserializeOwned>(settings: &TaskSettings, body: &[u8]) -> Option<T> {
        let rest = Self::before_last_frame(body).filter(|rest| Self::is_genuine(settings, rest))?;
        format::decode(Self::parts(rest)?.0).ok()
    }

    /// The same for its outer rider.
    pub(crate) fn outer_rider<T: DeserializeOwned>(settings: &TaskSettings, body: &[u8]) -> Option<T> {
        Self::rider(settings, Self::before_last_frame(body)?)
    }

    fn before_last_frame(body: &[u8]) -> Option<&[u8]> {
        let framed = Self::parts(body)?.0.len() + size_of::<u32>() + INQUIRY_MAC_BYTES + INQUIRY_MARK.len();
        Some(&body[..body.len() - framed])
    }

    /// Whether `body` is one that the Leader has made, and is undamaged. A client can choose how a real job ends, so the
    /// mark alone proves nothing.
    pub fn is_genuine(settings: &TaskSettings, body: &[u8]) -> bool {
        Self::parts(body).is_some_and(|(inquiry, given)| {
            verify_slices_are_equal(&Self::mac(settings, inquiry), given).is_ok()
        })
    }

    /// Reads what [`Self::encode`] made, without checking that it is [genuine](Self::is_genuine).
    pub fn decode(body: &[u8]) -> Option<Self> {
        format::decode(Self::parts(body)?.0).ok()
    }

    /// The encoded inquiry at the end of `body`, and its MAC.
    fn parts(body: &[u8]) -> Option<(&[u8], &[u8; INQUIRY_MAC_BYTES])> {
        let (rest, given) = body.strip_suffix(INQUIRY_MARK)?.split_last_chunk()?;
        let (rest, length) = rest.split_last_chunk()?;
        Some((&rest[rest.len().checked_sub(u32::from_be_bytes(*length) as usize)?..], given))
    }

    /// No request has the digest zero, so this is never a reply's MAC.
    fn mac(settings: &TaskSettings, inquiry: &[u8]) -> [u8; INQUIRY_MAC_BYTES] {
        *mac(settings, Digest::default(), &[inquiry]).as_bytes().first_chunk().expect("a hash has 32 bytes")
    }
}

/// Names a job without its body.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct JobName {
    /// Its ID, if the draft has the Leader choose one.
    pub id: Option<JobId>,
    /// The digest of its request.
    pub digest: Digest,
    /// Its latest timestamp, which says how long the Helper remembers this name.
    pub latest: Time,
}

impl JobName {
    pub(crate) fn new(id: Option<JobId>, digest: Digest, inits: &[Init<'_>]) -> Self {
        Self {
            id,
            digest,
            latest: inits.iter().map(|init| init.share.metadata.time).max().unwrap_or_default(),
        }
    }
}

/// What an [`Inquiry`] asks the Helper to do about a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Ask {
    /// Only to say what has become of the job.
    Outcome,
    /// Never to count the job, unless it has. If so, it frees the IDs of these of the job's reports for other jobs.
    Cancel(Vec<(ReportId, Time)>),
}

/// What has become of a job at the Helper.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// No send has arrived so far.
    Unseen,
    /// One has, and may yet be counted.
    Begun,
    /// It has verdicts.
    Decided(Decided),
    /// It will never be counted.
    Cancelled {
        /// A send had arrived, so each report's ID must be [freed](Ask::Cancel) before it goes into another job.
        holds_ids: bool,
    },
    /// A send may have arrived and been counted, but so long ago that only another would find the verdicts.
    Forgotten,
}

/// The body of the reply that gives `answer` to the inquiry that has this digest, and whose report has this ID. It is a
/// well-formed answer to that job.
pub fn seal(settings: &TaskSettings, (inquiry, id): (Digest, ReportId), answer: &impl Serialize) -> Vec<u8> {
    let mut sealed = format::append(answer, Vec::new());
    sealed.extend(mac(settings, inquiry, &[&sealed]).as_bytes());
    encode_response(&settings.task, [(id, Answer::Continue(&test_job::ping_pong(FINISH, &sealed)))])
}

/// Reads what [`seal`] made, and nothing else.
pub fn open<T: DeserializeOwned>(settings: &TaskSettings, inquiry: Digest, body: &[u8]) -> Option<T> {
    format::decode(unseal(settings, inquiry, body)?).ok()
}

/// The same, without decoding it.
pub fn unseal<'a>(settings: &TaskSettings, inquiry: Digest, body: &'a [u8]) -> Option<&'a [u8]> {
    let [(_, Answer::Continue([FINISH, _, _, _, _, sealed @ ..]))] =
        decode_response(&settings.task, body).ok()?[..]
    else {
        return None;
    };
    let (answer, given) = sealed.split_last_chunk::<{ blake3::OUT_LEN }>()?;
    (mac(settings, inquiry, &[answer]) == *given).then_some(answer)
}
