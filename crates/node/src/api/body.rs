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
    let declared =
        usize::try_from(body.size_hint().lower()).ok().filter(|&len| len <= limit).ok_or_else(too_large)?;
    let (mut bytes, mut memory) = (Vec::new(), None);
    while let Some(frame) = body.frame().await {
        let frame = frame.map_err(|_| Problem::plain(400, "the body broke off"))?;
        let Ok(data) = frame.into_data() else { continue };
        let len = bytes.len() + data.len();
        if len > limit {
            return Err(too_large().into());
        }
        // A body is charged whole, so none waits while holding a part, and not before it has begun to arrive.
        if len > UNMETERED_BYTES && memory.is_none() {
            memory = Some(node.bodies.take(if declared > 0 { declared } else { limit } as u64).await?);
            bytes.reserve_exact(declared.saturating_sub(bytes.len()));
        }
        if len == declared && bytes.is_empty() {
            return Ok((data, memory));
        }
        bytes.extend_from_slice(&data);
    }
    Ok((bytes.into(), memory))
}
