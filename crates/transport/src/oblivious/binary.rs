//! Binary HTTP (RFC 9292). Both framings are read, and the one with known lengths is written.
//!
//! The messages come from strangers, so nothing is allocated on the word of a length field, and content is not copied
//! unless it comes in chunks.

use std::borrow::Cow;

use bytes::{Buf, Bytes};
use dap::Malformed;
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, Response, StatusCode, Uri, uri};

/// The most fields in one section of a message.
const MAX_FIELDS: usize = 100;
/// Room for a usual message's parts other than its content.
const USUAL_HEAD_BYTES: usize = 192;
/// The framing indicators of messages with known lengths. Those of indeterminate length are each two more.
const REQUEST: u64 = 0;
const RESPONSE: u64 = 1;

const ENDS_EARLY: Malformed = Malformed("the binary HTTP message ends early");
const BAD_TARGET: Malformed = Malformed("the binary HTTP request has an invalid method or URL");

/// Encodes a request.
pub fn encode_request(request: &Request<impl AsRef<[u8]>>) -> Vec<u8> {
    let (url, content) = (request.uri(), request.body().as_ref());
    let mut out = Vec::with_capacity(USUAL_HEAD_BYTES + content.len());
    put_number(&mut out, REQUEST);
    let authority = url.authority().map_or("", uri::Authority::as_str);
    let path = url.path_and_query().map_or("/", uri::PathAndQuery::as_str);
    for part in [request.method().as_str(), url.scheme_str().unwrap_or("https"), authority, path] {
        put_string(&mut out, part.as_bytes());
    }
    put_rest(out, request.headers(), content)
}

/// Encodes a response.
pub fn encode_response(response: &Response<Bytes>) -> Vec<u8> {
    let mut out = Vec::with_capacity(USUAL_HEAD_BYTES + response.body().len());
    put_number(&mut out, RESPONSE);
    put_number(&mut out, response.status().as_u16().into());
    put_rest(out, response.headers(), response.body())
}

/// The parts of a request other than its fields, unchecked, and still in its message.
pub struct RequestParts<'a> {
    /// Such as `PUT`.
    pub method: &'a [u8],
    /// Such as `https`.
    pub scheme: &'a [u8],
    /// The host and port. It may be empty.
    pub authority: &'a [u8],
    /// The path, with any query.
    pub path: &'a [u8],
    /// The body.
    pub content: Cow<'a, [u8]>,
}

/// Takes the name and the value of each of a message's headers.
trait Visitor<'a>: FnMut(&'a [u8], &'a [u8]) -> Result<(), Malformed> {}

impl<'a, F: FnMut(&'a [u8], &'a [u8]) -> Result<(), Malformed>> Visitor<'a> for F {}

/// Finds a request's parts, and shows each of its headers to `header`. Trailers are dropped.
pub fn read_request<'a>(
    message: &'a [u8],
    header: impl FnMut(&'a [u8], &'a [u8]) -> Result<(), Malformed>,
) -> Result<RequestParts<'a>, Malformed> {
    let mut reader = Reader::new(message, REQUEST)?;
    let [method, scheme, authority, path] =
        [reader.string()?, reader.string()?, reader.string()?, reader.string()?];
    Ok(RequestParts { method, scheme, authority, path, content: reader.rest(header)? })
}

/// Decodes a request. Its URL is only a path if it names no authority. Trailers are dropped.
pub fn decode_request(message: Bytes) -> Result<Request<Bytes>, Malformed> {
    let mut headers = HeaderMap::new();
    let RequestParts { method, scheme, authority, path, content } =
        read_request(&message, collect(&mut headers))?;
    let mut url = uri::Parts::default();
    if !authority.is_empty() {
        url.scheme = Some(scheme.try_into().map_err(|_| BAD_TARGET)?);
        url.authority = Some(authority.try_into().map_err(|_| BAD_TARGET)?);
    }
    if !path.starts_with(b"/") {
        return Err(BAD_TARGET);
    }
    url.path_and_query = Some(path.try_into().map_err(|_| BAD_TARGET)?);
    let mut request = Request::new(share(&message, content));
    *request.method_mut() = Method::from_bytes(method).map_err(|_| BAD_TARGET)?;
    *request.uri_mut() = Uri::from_parts(url).map_err(|_| BAD_TARGET)?;
    *request.headers_mut() = headers;
    Ok(request)
}

/// Decodes a response. Informational responses and trailers are dropped.
pub fn decode_response(message: Bytes) -> Result<Response<Bytes>, Malformed> {
    let mut reader = Reader::new(&message, RESPONSE)?;
    let status = loop {
        match reader.number()? {
            100..200 => reader.fields(|_, _| Ok(()))?,
            status @ 200..600 => break StatusCode::from_u16(status as u16).expect("it is in range"),
            _ => return Err(Malformed("the binary HTTP response has an invalid status")),
        }
    };
    let mut headers = HeaderMap::new();
    let mut response = Response::new(share(&message, reader.rest(collect(&mut headers))?));
    *response.status_mut() = status;
    *response.headers_mut() = headers;
    Ok(response)
}

/// Adds each header to `headers`, if it is valid.
fn collect<'a>(headers: &mut HeaderMap) -> impl Visitor<'a> {
    const BAD_FIELD: Malformed = Malformed("the binary HTTP message has an invalid field");
    |name: &[u8], value: &[u8]| {
        let name = HeaderName::from_bytes(name).map_err(|_| BAD_FIELD)?;
        headers.append(name, HeaderValue::from_bytes(value).map_err(|_| BAD_FIELD)?);
        Ok(())
    }
}

/// The `content` of `message`, without a copy.
fn share(message: &Bytes, content: Cow<'_, [u8]>) -> Bytes {
    match content {
        Cow::Borrowed(content) => message.slice_ref(content),
        Cow::Owned(content) => content.into(),
    }
}

/// Appends the headers, the content and no trailers.
fn put_rest(mut out: Vec<u8>, headers: &HeaderMap, content: &[u8]) -> Vec<u8> {
    let mut fields = Vec::new();
    for (name, value) in headers {
        put_string(&mut fields, name.as_ref());
        put_string(&mut fields, value.as_bytes());
    }
    [&fields, content, &[]].into_iter().for_each(|section| put_string(&mut out, section));
    out
}

fn put_string(out: &mut Vec<u8>, string: &[u8]) {
    put_number(out, string.len() as u64);
    out.extend_from_slice(string);
}

/// Appends a variable-length integer (RFC 9000, section 16), whose first two bits give its size.
fn put_number(out: &mut Vec<u8>, number: u64) {
    match number {
        ..0x40 => out.push(number as u8),
        0x40..0x4000 => out.extend((1 << 14 | number as u16).to_be_bytes()),
        0x4000..0x4000_0000 => out.extend((2 << 30 | number as u32).to_be_bytes()),
        _ => out.extend((3 << 62 | number).to_be_bytes()),
    }
}

struct Reader<'a> {
    unread: &'a [u8],
    /// Sections start with their length. Otherwise a zero ends each.
    has_lengths: bool,
}

impl<'a> Reader<'a> {
    fn new(unread: &'a [u8], kind: u64) -> Result<Self, Malformed> {
        let mut reader = Self { unread, has_lengths: true };
        let framing = reader.number()?;
        if framing != kind && framing != kind + 2 {
            return Err(Malformed("the binary HTTP message has the wrong framing indicator"));
        }
        Ok(Self { has_lengths: framing == kind, ..reader })
    }

    fn number(&mut self) -> Result<u64, Malformed> {
        let size = 1 << (self.unread.first().ok_or(ENDS_EARLY)? >> 6);
        let number = self.unread.try_get_uint(size).map_err(|_| ENDS_EARLY)?;
        Ok(number & (u64::MAX >> (66 - 8 * size)))
    }

    fn string(&mut self) -> Result<&'a [u8], Malformed> {
        let length = usize::try_from(self.number()?).map_err(|_| ENDS_EARLY)?;
        self.unread.split_off(..length).ok_or(ENDS_EARLY)
    }

    /// Reads the headers, and returns the content. A message may stop before any section that is empty, and may end in
    /// zeros.
    fn rest(mut self, header: impl Visitor<'a>) -> Result<Cow<'a, [u8]>, Malformed> {
        self.unless_ended(|reader| reader.fields(header))?;
        let content = self.unless_ended(Self::content)?;
        self.unless_ended(|reader| reader.fields(|_, _| Ok(())))?;
        if self.unread.iter().any(|&byte| byte != 0) {
            return Err(Malformed("the binary HTTP message's padding is not zero"));
        }
        Ok(content)
    }

    fn unless_ended<T: Default>(
        &mut self,
        read: impl FnOnce(&mut Self) -> Result<T, Malformed>,
    ) -> Result<T, Malformed> {
        if self.unread.is_empty() { Ok(T::default()) } else { read(self) }
    }

    fn fields(&mut self, mut field: impl Visitor<'a>) -> Result<(), Malformed> {
        let mut section;
        let lines = if self.has_lengths {
            section = Self { unread: self.string()?, has_lengths: true };
            &mut section
        } else {
            self
        };
        let mut count = 0;
        while !(lines.has_lengths && lines.unread.is_empty()) {
            let name = lines.string()?;
            if name.is_empty() && !lines.has_lengths {
                break;
            }
            count += 1;
            if count > MAX_FIELDS {
                return Err(Malformed("the binary HTTP message has over 100 fields"));
            }
            field(name, lines.string()?)?;
        }
        Ok(())
    }

    fn content(&mut self) -> Result<Cow<'a, [u8]>, Malformed> {
        let mut content = Cow::Borrowed(self.string()?);
        while !self.has_lengths && !content.is_empty() {
            match self.string()? {
                [] => break,
                chunk => content.to_mut().extend_from_slice(chunk),
            }
        }
        Ok(content)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use bhttp::{Message, Mode};
    use rand::Rng;

    use super::*;

    fn written(message: &Message, mode: Mode) -> Vec<u8> {
        let mut bytes = Vec::new();
        message.write_bhttp(mode, &mut bytes).unwrap();
        bytes
    }

    fn upload(content: &[u8]) -> Message {
        let mut message = Message::request("PUT".into(), "https".into(), "a.test:8".into(), "/b?c".into());
        message.put_header("content-type", "text/plain");
        message.write_content(content);
        message
    }

    #[test]
    fn requests_agree_with_the_bhttp_crate_in_both_framings_and_with_padding() {
        for length in [0, 1, 63, 64, 16_383, 16_384] {
            let message = upload(&vec![7; length]);
            for mode in [Mode::KnownLength, Mode::IndeterminateLength] {
                let request = decode_request([written(&message, mode), vec![0; 9]].concat().into()).unwrap();
                assert_eq!(request.uri(), "https://a.test:8/b?c");
                assert_eq!(encode_request(&request), written(&message, Mode::KnownLength));
            }
        }
    }

    #[test]
    fn responses_agree_with_the_bhttp_crate() {
        let response =
            Response::builder().status(503).header("retry-after", "1").body("busy".into()).unwrap();
        let mut theirs = Message::read_bhttp(&mut Cursor::new(encode_response(&response))).unwrap();
        assert_eq!((theirs.control().status().unwrap().code(), theirs.content()), (503, &b"busy"[..]));
        theirs.put_trailer("dropped", "yes");
        for mode in [Mode::KnownLength, Mode::IndeterminateLength] {
            let ours = decode_response(written(&theirs, mode).into()).unwrap();
            assert_eq!(encode_response(&ours), encode_response(&response));
        }
        let after_103 = [1, 0x40, 103, 0, 0x40, 200];
        assert_eq!(decode_response(after_103.to_vec().into()).unwrap().status(), 200);
    }

    #[test]
    fn a_message_may_stop_only_between_sections() {
        for mode in [Mode::KnownLength, Mode::IndeterminateLength] {
            let whole = Bytes::from(written(&upload(b"report"), mode));
            let sound = (0..=whole.len()).filter_map(|cut| decode_request(whole.slice(..cut)).ok());
            let sizes = Vec::from_iter(sound.map(|request| (request.headers().len(), request.body().len())));
            assert_eq!(sizes, [(0, 0), (1, 0), (1, 6), (1, 6)]);
            assert!(decode_request([&whole[..], &[0, 1]].concat().into()).is_err());
        }
    }

    #[test]
    fn no_damage_makes_the_decoder_panic() {
        let mut rng = rand::rng();
        for mode in [Mode::KnownLength, Mode::IndeterminateLength].repeat(20_000) {
            let mut bytes = written(&upload(b"report"), mode);
            for _ in 0..rng.random_range(1..4) {
                let at = rng.random_range(..bytes.len());
                bytes[at] = rng.random();
            }
            if let Ok(request) = decode_request(bytes.into()) {
                assert_eq!(decode_request(encode_request(&request).into()).unwrap().body(), request.body());
            }
        }
    }
}
