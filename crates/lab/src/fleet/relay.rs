//! Uploads as a relay passes them on: each is encapsulated for the Leader's Oblivious HTTP gateway.

use anyhow::{Context, Result};
use bytes::Bytes;
use client::http::{Error, Http};
use crypto::hpke::{
    Recipient,
    oblivious::{ResponseKey, seal_requests},
};
use http::{Request, Response, StatusCode, Uri, header::CONTENT_TYPE};
use transport::oblivious::{self, GATEWAY_PATH, RESPONSE_TYPE};

use super::{Plan, make::Upload};

/// How many nodes are asked for the key at once, in case some are down.
const NODES_ASKED: usize = 8;

/// What the fleet needs to encapsulate its uploads.
pub(super) struct Gateway {
    key: Recipient,
    /// For each task, its draft and the URL inside an upload.
    targets: Vec<(dap::Draft, Uri)>,
}

impl Gateway {
    /// Fetches the key from the first node that answers. It is kept for the whole run, as by a client that pins it.
    pub(super) async fn fetch(plan: &Plan) -> Result<Self> {
        let http = Http::new(plan.leader.ca_pem.as_deref())?;
        let fetch = async |node: &str| {
            let request = Request::get(url(node)).body(Bytes::new())?;
            let response = http.send(request, plan.timeout).await?;
            anyhow::ensure!(response.status() == StatusCode::OK, "{node} answers {}", response.status());
            Ok(Recipient::new(&oblivious::decode_keys(response.body())?)?)
        };
        let fetches = plan.leader.urls.iter().take(NODES_ASKED).map(|node| Box::pin(fetch(node)));
        let (key, _) = futures::future::select_ok(fetches).await.context("cannot get the gateway's key")?;
        let target = |super::Target { task, .. }: &super::Target| {
            Ok((task.draft, format!("{}{}", task.leader_url, client::upload::resource(task)).parse()?))
        };
        Ok(Self { key, targets: plan.targets.iter().map(target).collect::<Result<_>>()? })
    }

    /// Replaces each upload's body with its encapsulated request.
    pub(super) fn encapsulate(&self, uploads: Vec<&mut Upload>) {
        let encode = |upload: &&mut Upload| {
            let (draft, url) = &self.targets[upload.task];
            let request = client::upload::head(*draft).uri(url).body(&upload.body);
            oblivious::encode_request(&request.expect("the parts were parsed before"))
        };
        let sealed = seal_requests(&self.key, uploads.iter().map(encode).collect());
        for (upload, (body, key)) in uploads.into_iter().zip(sealed) {
            (upload.body, upload.response_key) = (body.into(), Some(key));
        }
    }
}

/// The URL of a node's gateway.
pub(super) fn url(node: &str) -> String {
    format!("{}{GATEWAY_PATH}", node.trim_end_matches('/'))
}

/// The response inside `outer`. A refusal in the clear stands for itself, but a success in the clear proves nothing.
pub(super) fn decapsulate(key: &ResponseKey, outer: Response<Bytes>) -> Result<Response<Bytes>, Error> {
    if !outer.status().is_success() {
        return Ok(outer);
    }
    let is_encapsulated = outer.headers().get(CONTENT_TYPE).is_some_and(|media| media == RESPONSE_TYPE);
    match key.open(outer.body()) {
        Ok(inner) if is_encapsulated => {
            oblivious::decode_response(inner.into()).map_err(|fault| Error::Broken(fault.to_string()))
        }
        _ => Err(Error::Broken("the gateway's reply is not encapsulated for this request".into())),
    }
}
