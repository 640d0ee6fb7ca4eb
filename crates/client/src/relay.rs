//! Requests to the Leader through an Oblivious HTTP relay (RFC 9458), with the stock `ohttp` crate.

use bytes::Bytes;
use dap::HpkeConfig;
use http::{Request, Response, Uri, header::CONTENT_TYPE, request};
use transport::oblivious::{self, KEY_PROBLEM, REQUEST_TYPE};

use crate::{
    Error,
    aggregator::REQUEST_TIMEOUT,
    error::check_status,
    http::{Http, check_url},
};

/// A relay, which hides a client's address from the Leader. See [`crate::Client::through`].
#[derive(Clone, Debug)]
pub struct Relay {
    http: Http,
    url: Uri,
    pub(crate) pinned_key: Option<HpkeConfig>,
}

impl Relay {
    /// The relay that takes requests at `url`. Give it an [`Http`] of its own, so that an authority that is trusted for
    /// the relay cannot pose as the Leader.
    pub fn new(http: Http, url: &str) -> Result<Self, Error> {
        let url = url.parse().map_err(|_| crate::http::Error::Url(url.into()))?;
        check_url(&url)?;
        Ok(Self { http, url, pinned_key: None })
    }

    /// Pins the gateway's key, so that the client never contacts the Leader itself. `keys` is what the gateway
    /// publishes, as `application/ohttp-keys`. It must not have come from the relay.
    pub fn with_gateway_keys(self, keys: &[u8]) -> Result<Self, Error> {
        Ok(Self { pinned_key: Some(oblivious::decode_keys(keys).map_err(Error::input)?), ..self })
    }

    /// Sends one request to the gateway that has `key`, and returns the response inside if it is a 2xx.
    pub(crate) async fn send(
        &self,
        key: &HpkeConfig,
        head: request::Builder,
        body: &[u8],
    ) -> Result<Response<Bytes>, Error> {
        let inner = oblivious::encode_request(&head.body(body).map_err(Error::input)?);
        let (sealed, reader) = ohttp::ClientRequest::from_encoded_config(&oblivious::encode_key(key))
            .and_then(|request| request.encapsulate(&inner))
            .map_err(|error| Error::input(format!("the gateway's key is unusable: {error}")))?;
        let request = Request::post(&self.url).header(CONTENT_TYPE, REQUEST_TYPE).body(sealed.into());
        let outer =
            self.http.send(request.map_err(Error::input)?, REQUEST_TIMEOUT).await.map_err(Error::from);
        let outer = outer.and_then(|outer| check_status(&outer).map(|()| outer));
        let outer = outer.map_err(|error| error.context(format!("the relay at {}", self.url)))?;
        // Only the gateway can make a reply that decrypts, so nobody else can claim that a report was stored.
        let inner = reader.decapsulate(outer.body()).ok();
        let inner =
            inner.and_then(|inner| oblivious::decode_response(inner.into()).ok()).ok_or_else(|| {
                Error::Unknown {
                    cause: format!("the reply from {} is not the gateway's", self.url),
                    after: None,
                }
            })?;
        check_status(&inner).map(|()| inner)
    }
}

/// Whether the gateway says that the request was encrypted to a key that it does not have.
pub(crate) fn is_key_refused(error: &Error) -> bool {
    matches!(error, Error::Refused(problem) if problem.uri == KEY_PROBLEM)
}
