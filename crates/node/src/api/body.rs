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
/// The most memory that a stranger's body holds for each byte that has arrived.
const GROWTH: usize = 4;
const MAX_TIME: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
pub(super) enum Sender {
    /// The body is charged whole, so it can wait its turn without holding a part.
    Authorized,
    /// The body is charged as it arrives, so a few that stall cannot hold all the memory. It never waits.
    Anyone,
}

/// The body, and the permit for its memory.
pub(super) async fn read<B: Body<Data = Bytes> + Unpin>(
    node: &Node,
    body: B,
    limit: usize,
    sender: Sender,
) -> Result<(Bytes, Option<Permit>), Refusal> {
    let whole = tokio::time::timeout(MAX_TIME, collect(node, body, limit, sender)).await;
    whole.unwrap_or_else(|_| Err(Problem::plain(408, "the body did not arrive within 30 seconds").into()))
}

async fn collect<B: Body<Data = Bytes> + Unpin>(
    node: &Node,
    mut body: B,
    limit: usize,
    sender: Sender,
) -> Result<(Bytes, Option<Permit>), Refusal> {
    let too_large = || Problem::plain(413, format!("this request may be {limit} bytes long"));
    let declared =
        usize::try_from(body.size_hint().lower()).ok().filter(|&len| len <= limit).ok_or_else(too_large)?;
    let (mut bytes, mut memory, mut covered) = (Vec::new(), None, UNMETERED_BYTES);
    while let Some(frame) = body.frame().await {
        let frame = frame.map_err(|_| Problem::plain(400, "the body broke off"))?;
        let Ok(data) = frame.into_data() else { continue };
        let len = bytes.len() + data.len();
        if len > limit {
            return Err(too_large().into());
        }
        if len > covered {
            let whole = if declared > 0 { declared } else { limit };
            match sender {
                Sender::Authorized => {
                    covered = whole;
                    memory = Some(node.bodies.take(covered as u64).await?);
                }
                Sender::Anyone => {
                    covered = whole.min(len * GROWTH);
                    memory = Some(node.bodies.try_grow(memory, covered as u64)?);
                }
            }
            bytes.reserve_exact(covered.saturating_sub(bytes.len()));
        }
        if len == declared && bytes.is_empty() {
            return Ok((data, memory));
        }
        bytes.extend_from_slice(&data);
    }
    Ok((bytes.into(), memory))
}
