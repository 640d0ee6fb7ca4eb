//! The queue of a slice that the app's public file does not list. The slice has been deleted, or is newer than that file.
//!
//! The file cannot tell which, so each slice's own file is kept beside its queue, and the values are sent by that.

use dap::{ProblemType, ReportId, Task};

use super::{Flush, Queue, Store, flush, queue::RoundEnd};
use crate::{Client, Error, PublicFile};

/// Reads the file that was `kept` beside a queue, if it is that of a slice of the task and version that `file` stands for.
pub fn unlisted_slice(file: &PublicFile, kept: &[u8]) -> Option<PublicFile> {
    let (slice, whole) = (PublicFile::from_json(kept).ok()?, file.parameters());
    let is_alike = Task { id: whole.id, name: whole.name.clone(), ..slice.parameters().clone() } == *whole;
    (is_alike && slice.name().whole() == file.name().whole()).then_some(slice)
}

/// Does [`flush`] for such a slice. If the Leader does not know it either, it has been deleted, and its values are refused.
pub async fn flush_unlisted<S: Store>(
    client: &Client,
    store: &S,
    mut settled: impl FnMut(ReportId, Result<(), Error>) -> Result<(), S::Error>,
) -> Result<Flush, S::Error> {
    let refusal = match flush(client, store, &mut settled).await? {
        Flush::Paused { cause: Some(Error::Refused(problem)), .. }
            if problem.is(ProblemType::UnrecognizedTask) =>
        {
            Error::Refused(problem).context("the slice has been deleted")
        }
        flushed => return Ok(flushed),
    };
    let mut end = RoundEnd { has_success: true, ..RoundEnd::default() };
    for item in store.load().await?.items() {
        settled(item.id, Err(refusal.clone()))?;
        end.settled.insert(item.id);
    }
    store.change(move |queue: &mut Queue| queue.end_round(&end)).await.map(|()| Flush::Done)
}
