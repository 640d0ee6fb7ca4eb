//! What a worker and a process of browsers tell each other, over a socket that is the process's standard input.
//!
//! The worker sends a [`Setup`] and then [`Order`]s, and gets one [`Answer`] for each, in any order. Both ends
//! are the same build.

use std::{net::SocketAddr, time::Duration};

use bytes::Bytes;
use client::http::Error;
use http::{Response, header::RETRY_AFTER};
use serde::{Deserialize, Serialize};

use crate::fleet::{
    endpoint::Resource,
    network::{Delays, Trip},
};

/// The first message to a process: what all of its uploads have in common.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Setup {
    /// Each node's URL, and its address, which is looked up only once.
    pub nodes: Vec<(String, SocketAddr)>,
    pub ca_pem: Option<String>,
    pub resources: Vec<Resource>,
    /// The most orders that the process will get.
    pub quota: u64,
}

/// One upload to make. Nodes and tasks are positions in the [`Setup`].
#[derive(Serialize, Deserialize)]
pub(super) struct Order {
    pub number: u64,
    pub node: usize,
    pub task: usize,
    pub body: Bytes,
    pub trip: Trip,
    /// By [`now`](crate::fleet::child::now), so that a process can tell how far behind it is.
    pub given_at: Duration,
}

/// What became of the order with this number.
#[derive(Serialize, Deserialize)]
pub(super) struct Answer {
    pub number: u64,
    pub outcome: Outcome,
    pub delays: Delays,
}

/// How a browser's try ended.
#[derive(Serialize, Deserialize)]
pub(crate) enum Outcome {
    Response {
        status: u16,
        retry_after: Option<Bytes>,
        body: Bytes,
    },
    /// The handshake failed, so the report was not sent.
    NoConnection(String),
    TimedOut,
    Broken(String),
    /// The fleet lacked something, such as a port, and the node never heard of this browser.
    Unsent(String),
}

impl Outcome {
    pub(super) fn of(response: Response<Bytes>) -> Self {
        let retry_after = response.headers().get(RETRY_AFTER).map(|it| Bytes::copy_from_slice(it.as_bytes()));
        Self::Response { status: response.status().as_u16(), retry_after, body: response.into_body() }
    }

    /// The outcome of a try that has run out of time.
    pub(super) fn late(is_connected: bool) -> Self {
        let cause = format!("no handshake within {:?}", super::UPLOAD_TIMEOUT);
        if is_connected { Self::TimedOut } else { Self::NoConnection(cause) }
    }

    /// The result of the request, or else why the fleet could not make one.
    pub(crate) fn into_result(self) -> Result<Result<Response<Bytes>, Error>, String> {
        Ok(match self {
            Self::Response { status, retry_after, body } => {
                let mut head = Response::builder().status(status);
                if let Some(value) = retry_after {
                    head = head.header(RETRY_AFTER, &value[..]);
                }
                Ok(head.body(body).expect("the parts come from a response"))
            }
            Self::NoConnection(cause) => Err(Error::Connect(cause)),
            Self::TimedOut => Err(Error::Timeout(super::UPLOAD_TIMEOUT)),
            Self::Broken(cause) => Err(Error::Broken(cause)),
            Self::Unsent(cause) => return Err(cause),
        })
    }
}
