//! HTTPS to one operator's nodes, and what each kind of reply says about a request's fate.

use std::fs;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use rand::seq::IndexedRandom;
use reqwest::header::{CONTENT_TYPE, LOCATION, RETRY_AFTER};
use reqwest::{Certificate, Client, Method, StatusCode, Url};

use crate::clusters::Operator;
use crate::record::{Answer, Micros, now};

/// Shorter than a node's own waits, so that some requests take effect after their sender has given up.
const TIMEOUT: Duration = Duration::from_secs(5);

pub struct Request {
    pub method: Method,
    pub path: String,
    pub token: Option<String>,
    body: Option<(&'static str, Bytes)>,
}

impl Request {
    pub fn new(method: Method, path: String) -> Self {
        Self { method, path, token: None, body: None }
    }

    pub fn body(self, media_type: &'static str, body: Bytes) -> Self {
        Self { body: Some((media_type, body)), ..self }
    }

    pub fn token(self, token: &str) -> Self {
        Self { token: Some(token.into()), ..self }
    }
}

pub struct Success {
    /// The path of the `Location` header, or else of the request.
    pub location: String,
    pub body: Bytes,
}

/// A way to one node: a pool of HTTP/1.1 connections, or one HTTP/2 connection.
#[derive(Clone)]
pub struct Route {
    client: Client,
    base: Url,
    /// The node's place among its operator's.
    pub node: u16,
}

pub fn routes(operator: &Operator) -> Result<Vec<Route>> {
    let authority = Certificate::from_pem(&fs::read(&operator.ca)?)?;
    let builder = || {
        // A resend that the library made by itself would be missing from the record.
        let once =
            Client::builder().retry(reqwest::retry::never()).redirect(reqwest::redirect::Policy::none());
        once.no_proxy().tls_certs_only([authority.clone()]).timeout(TIMEOUT)
    };
    let mut routes = Vec::new();
    for (node, address) in (0..).zip(&operator.nodes) {
        let http2 = || builder().http2_prior_knowledge().http2_keep_alive_interval(TIMEOUT);
        for client in [builder().http1_only(), http2(), http2()] {
            routes.push(Route { client: client.build()?, base: address.url.parse()?, node });
        }
    }
    Ok(routes)
}

impl Route {
    /// Sends once. The error is never `Accepted`.
    pub async fn send(&self, request: &Request) -> Result<Success, Answer> {
        let mut builder =
            self.client.request(request.method.clone(), format!("{}{}", self.base, request.path));
        if let Some((media_type, body)) = &request.body {
            builder = builder.header(CONTENT_TYPE, *media_type).body(body.clone());
        }
        if let Some(token) = &request.token {
            builder = builder.bearer_auth(token);
        }
        let failed =
            |error: reqwest::Error| if error.is_connect() { Answer::NotTaken } else { Answer::Unknown };
        let response = builder.send().await.map_err(failed)?;
        let (status, says_when) = (response.status(), response.headers().contains_key(RETRY_AFTER));
        let location =
            response.headers().get(LOCATION).and_then(|to| response.url().join(to.to_str().ok()?).ok());
        let location = location.as_ref().unwrap_or(response.url()).path()[1..].to_owned();
        let body = response.bytes().await.map_err(|_| Answer::Unknown)?;
        match status {
            _ if status.is_success() => Ok(Success { location, body }),
            StatusCode::SERVICE_UNAVAILABLE if says_when => Err(Answer::Unknown),
            StatusCode::REQUEST_TIMEOUT | StatusCode::TOO_MANY_REQUESTS => Err(Answer::NotTaken),
            _ if status.is_client_error() => {
                Err(Answer::Refused(problem(&body).unwrap_or(status.to_string())))
            }
            _ => Err(Answer::Improper(format!("{status}: {}", String::from_utf8_lossy(&body)))),
        }
    }
}

/// Sends to any node, again and again, until one decides or the deadline has passed.
pub async fn insist(routes: &[Route], request: &Request, deadline: Micros) -> Result<Success, Answer> {
    loop {
        let route = routes.choose(&mut rand::rng()).expect("an operator has nodes");
        match route.send(request).await {
            Err(Answer::Unknown | Answer::NotTaken) if now() < deadline => pause(100).await,
            decided => return decided,
        }
    }
}

pub async fn pause(millis: u64) {
    tokio::time::sleep(Duration::from_millis(millis)).await;
}

/// The name of a problem document's DAP error.
fn problem(body: &[u8]) -> Option<String> {
    let document: serde_json::Value = serde_json::from_slice(body).ok()?;
    Some(document["type"].as_str()?.strip_prefix("urn:ietf:params:ppm:dap:error:")?.into())
}
