//! From a block's fields to a request's head, by the rules of RFC 9113, section 8.

use std::borrow::Cow;

use http::{
    HeaderName, HeaderValue, Method, Request, Uri, Version,
    header::CONTENT_LENGTH,
    request::Parts,
    uri::{self, Authority, PathAndQuery, Scheme},
};

use super::hpack::Field;
use crate::http::dap::UploadHead;

/// A request's fields must come to less than this, as HPACK counts them.
pub(super) const MAX_HEADER_BYTES: usize = 16 << 10;

/// The most digits of a `Content-Length`.
const MAX_LENGTH_DIGITS: usize = 19;

/// The fields of one block.
#[derive(Default)]
pub(super) struct Fields {
    method: Option<Method>,
    scheme: Option<Scheme>,
    authority: Option<Authority>,
    path: Option<PathAndQuery>,
    headers: Vec<(HeaderName, HeaderValue)>,
    declared: Option<u64>,
    /// Their size. Past [`MAX_HEADER_BYTES`] they are only counted, since one byte can name a field of thousands.
    pub size: usize,
    is_malformed: bool,
}

/// A request's head, which is well formed.
pub(super) struct Head {
    pub method: Method,
    scheme: Scheme,
    authority: Option<Authority>,
    path: PathAndQuery,
    headers: Vec<(HeaderName, HeaderValue)>,
    /// Its `Content-Length`.
    pub declared: Option<u64>,
}

impl Fields {
    pub(super) fn add(&mut self, field: Cow<'_, Field>, size: usize) {
        self.size += size;
        if self.are_too_large() {
            return;
        }
        let is_late = !self.headers.is_empty();
        self.is_malformed |= match field.into_owned() {
            Field::Method(method) => self.method.replace(method).is_some() || is_late,
            Field::Scheme(scheme) => self.scheme.replace(scheme).is_some() || is_late,
            Field::Authority(authority) => self.authority.replace(authority).is_some() || is_late,
            Field::Path(path) => self.path.replace(path).is_some() || is_late,
            Field::Header(name, value) => {
                let is_bad = name == CONTENT_LENGTH
                    && length_of(&value).is_none_or(|len| *self.declared.get_or_insert(len) != len);
                self.headers.push((name, value));
                is_bad
            }
            Field::Bad => true,
        };
    }

    pub(super) fn are_too_large(&self) -> bool {
        self.size >= MAX_HEADER_BYTES
    }

    pub(super) fn have_pseudo_headers(&self) -> bool {
        self.method.is_some() || self.scheme.is_some() || self.authority.is_some() || self.path.is_some()
    }

    pub(super) fn are_trailers(&self) -> bool {
        !self.is_malformed && !self.have_pseudo_headers()
    }

    /// It is `None` if they are no request's, or are CONNECT's, which names no resource.
    pub(super) fn into_head(self) -> Option<Box<Head>> {
        let Self { method, scheme, authority, path, headers, declared, is_malformed: false, .. } = self
        else {
            return None;
        };
        Some(Box::new(Head {
            method: method.filter(|method| method != Method::CONNECT)?,
            scheme: scheme?,
            authority,
            path: path?,
            headers,
            declared,
        }))
    }
}

fn length_of(value: &HeaderValue) -> Option<u64> {
    value.to_str().ok().filter(|text| text.len() <= MAX_LENGTH_DIGITS && !text.starts_with('+'))?.parse().ok()
}

impl Head {
    /// See [`UploadHead::of`].
    pub(super) fn as_upload(&self) -> Option<UploadHead<'_>> {
        UploadHead::of(&self.method, self.path.path(), self.headers.iter().map(|(name, value)| (name, value)))
    }

    pub(super) fn into_parts(self) -> Parts {
        let mut target = uri::Parts::default();
        target.scheme = self.authority.is_some().then_some(self.scheme);
        (target.authority, target.path_and_query) = (self.authority, Some(self.path));
        let (mut parts, ()) = Request::new(()).into_parts();
        parts.uri = Uri::from_parts(target).expect("it has all parts, or only a path");
        (parts.method, parts.version, parts.headers) =
            (self.method, Version::HTTP_2, self.headers.into_iter().collect());
        parts
    }
}
