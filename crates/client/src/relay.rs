//! Requests to the Leader through an Oblivious HTTP relay (RFC 9458), with the stock `ohttp` crate.

use std::time::Duration;

use bytes::Bytes;
use dap::{HpkeConfig, Task};
use http::{HeaderMap, Request, Response, Uri, header::CONTENT_TYPE, request};
use tokio::sync::Mutex;
use transport::oblivious::{self, KEY_PROBLEM, REQUEST_TYPE};

use crate::{
    Aggregator, Error,
    error::check_status,
    http::{Http, check_url},
    keys::{KeySlot, KeySource},
    runtime::{BoxFuture, Instant},
};

/// What ends the cause of a failure under a key that was fetched.
const IF_THE_KEY_IS_CLOSED: &str = " (the gateway's key is fetched once a day: if it has been closed, start without saved keys, \
                                    which shows this address to the Leader)";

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

    /// Sends one request to the gateway that has `key`, and returns the response inside, whatever its status.
    async fn send(
        &self,
        key: &HpkeConfig,
        inner: &[u8],
        Route { timeout, headers, .. }: Route<'_>,
    ) -> Result<Response<Bytes>, Error> {
        let (sealed, reader) = ohttp::ClientRequest::from_encoded_config(&oblivious::encode_key(key))
            .and_then(|request| request.encapsulate(inner))
            .map_err(|error| Error::input(format!("the gateway's key is unusable: {error}")))?;
        let head = Request::post(&self.url).header(CONTENT_TYPE, REQUEST_TYPE);
        let head = headers.into_iter().flatten().fold(head, |head, (name, value)| head.header(name, value));
        let request = head.body(sealed.into());
        let outer = self.http.send(request.map_err(Error::input)?, timeout).await.map_err(Error::from);
        let outer = outer.and_then(|outer| match check_status(&outer).map_err(Error::from) {
            // DAP's own problems come only inside. Believing this one could have the report made again, and count twice.
            Err(Error::Refused(problem)) if problem.uri != KEY_PROBLEM => {
                Err(Error::unknown(format!("the reply is not the gateway's: {problem}")))
            }
            // Whatever it says, a relay that has the request may have passed it on.
            Err(Error::Retry { cause, after }) => Err(Error::Unknown { cause, after, report: None }),
            checked => checked.map(|()| outer),
        });
        let outer = outer.map_err(|error| error.context(format!("the relay at {}", self.url)))?;
        // Only the gateway can make a reply that decrypts, so nobody else can claim that a report was stored.
        let inner = reader.decapsulate(outer.body()).ok();
        inner
            .and_then(|inner| oblivious::decode_response(inner.into()).ok())
            .ok_or_else(|| Error::unknown(format!("the reply from {} is not the gateway's", self.url)))
    }
}

/// The way to the Leader through a relay, with the key of the Leader's gateway.
#[derive(Clone, Copy)]
pub(crate) struct Route<'a> {
    pub relay: &'a Relay,
    pub leader: &'a Aggregator,
    /// The gateway's key, unless the relay has one pinned.
    pub key: &'a Mutex<KeySlot>,
    /// How long fetching that key is retried.
    pub patience: Duration,
    /// How long the relay has to answer.
    pub timeout: Duration,
    /// The app's headers. They are for the relay, since inside they could tell the Leader who sends.
    pub headers: Option<&'a HeaderMap>,
}

impl<'a> Route<'a> {
    /// Sends one request to the Leader, and returns the response if it is a 2xx.
    ///
    /// The future is boxed because it is recursive: the Leader's key is fetched through here, and the gateway's from here.
    pub(crate) fn send(
        self,
        head: request::Builder,
        body: &'a [u8],
    ) -> BoxFuture<'a, Result<Response<Bytes>, Error>> {
        Box::pin(async move {
            let request = oblivious::encode_request(&head.body(body).map_err(Error::input)?);
            let response = match &self.relay.pinned_key {
                Some(key) => self.relay.send(key, &request, self).await?,
                None => self.send_under_fetched_key(&request).await?,
            };
            match check_status(&response).map_err(Error::from) {
                // The relay may have sent the request before, to a node that took it.
                Err(Error::Retry { cause, after }) => Err(Error::Unknown { cause, after, report: None }),
                checked => checked.map(|()| response),
            }
        })
    }

    pub(crate) async fn gateway_key(self) -> Result<HpkeConfig, Error> {
        if let Some(key) = &self.relay.pinned_key {
            return Ok(key.clone());
        }
        let (source, began) = (KeySource::Gateway(self.leader), Instant::now());
        self.key.lock().await.current(source, began, self.patience).await.map_err(|error| {
            error.context(format!("cannot get the gateway's key from {}", self.leader.url()))
        })
    }

    /// No reply makes it fetch the key again. The Leader could give that reply to one report, and see which address then asks.
    async fn send_under_fetched_key(self, request: &[u8]) -> Result<Response<Bytes>, Error> {
        let key = self.gateway_key().await?;
        self.relay.send(&key, request, self).await.map_err(|mut error| {
            // A relay may put an error of its own in place of the gateway's word that the key is closed.
            match &mut error {
                Error::Refused(problem) => problem.detail += IF_THE_KEY_IS_CLOSED,
                Error::Unknown { cause, .. } => *cause += IF_THE_KEY_IS_CLOSED,
                _ => {}
            }
            error
        })
    }
}

/// The URL by which a relayed request names one of the Leader's resources.
pub(crate) fn url_of(task: &Task, resource: &str) -> String {
    format!("{}/{resource}", task.leader_url.trim_end_matches('/'))
}

/// The failure of a second try, after a relay or a proxy has had the first, whatever it said of that.
pub(crate) fn after_a_try(error: Error) -> Error {
    error.in_doubt("a relay or a proxy may have delivered an earlier try, and the last ended in")
}
