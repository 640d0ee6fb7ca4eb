//! How a splitsum Leader tells a collector that a task's results are never deleted. Only then may the collector have batches
//! released that it has yet to store.

use http::{HeaderMap, HeaderValue};

const HEADER: &str = "splitsum-results";
const FOR_GOOD: &str = "kept-for-good";

/// Marks the reply that carries a result.
pub fn mark(headers: &mut HeaderMap) {
    headers.insert(HEADER, HeaderValue::from_static(FOR_GOOD));
}

/// Whether a reply with these headers has the mark.
pub fn is_marked(headers: &HeaderMap) -> bool {
    headers.get(HEADER).is_some_and(|value| value == FOR_GOOD)
}
