//! Reads a request's body within limits on its size, its time and the memory of all bodies together.

use std::time::Duration;

use bytes::Bytes;
use dap::Problem;
use http_body_util::BodyExt;
use hyper::body::Body;

use super::Refusal;
use crate::{Node, budget::Permit};

/// Smaller bodies are bounded by the number of requests.
const UNMETERED_BYTES: usize = 16 << 10;
const MAX_TIME: Duration = Duration::from_secs(30);

/// The body, and the permit for its memory.
pub(super) async fn read<B: Body<Data = Bytes> + Unpin>(
    node: &Node,
    body: B,
    limit: usize,
) -> Result<(Bytes, Option<Permit>), Refusal> {
    let whole = tokio::time::timeout(MAX_TIME, collect(node, body, limit)).await;
    whole.unwrap_or_else(|_| Err(Problem::plain(408, "the body did not arrive within 30 seconds").into()))
}

async fn collect<B: Body<Data = Bytes> + Unpin>(
    node: &Node,
    mut body: B,
    limit: usize,
) -> Result<(Bytes, Option<Permit>), Refusal> {
    let too_large = || Problem::plain(413, format!("this request may be {limit} bytes long"));
    let declared = usize::try_from(body.size_hint().lower()).ok().filter(|&len| len <= limit).ok_or_else(too_large)?;
    let (mut bytes, mut memory, mut metered) = (Vec::new(), None::<Permit>, UNMETERED_BYTES);
    while let Some(frame) = body.frame().await {
        let frame = frame.map_err(|_| Problem::plain(400, "the body broke off"))?;
        let Ok(data) = frame.into_data() else { continue };
        let len = bytes.len() + data.len();
        if len > limit {
            return Err(too_large().into());
        }
        if len == declared && len <= metered && bytes.is_empty() {
            return Ok((data, None));
        }
        // Memory is charged as bytes arrive, so a client that only announces a large body holds none.
        if len > metered {
            let more = (2 * len).min(if declared > 0 { declared.max(len) } else { limit }) - metered;
            let permit = node.bodies.take(more as u64).await?;
            match &mut memory {
                Some(held) => held.merge(permit),
                empty => *empty = Some(permit),
            }
            metered += more;
            bytes.reserve_exact(metered - bytes.len());
        }
        bytes.extend_from_slice(&data);
    }
    Ok((bytes.into(), memory))
}
