//! Sends the measurements in chunks, several at once, in bounded memory.
//!
//! A failure that may pass, or a signal, stops the upload. The chunks under way are then seen through, so that as few
//! lines as possible are left with an unknown fate.

use std::{
    collections::VecDeque,
    future::pending,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use client::{Client, Error, Measurement, SealedReport};
use crypto::Sharder;
use dap::{Shape, Uploads};
use futures::{StreamExt, stream::FuturesOrdered};
use tokio::sync::Mutex;

use super::{
    resume::Origin,
    tally::{Tally, leaves_line_open},
};
use crate::signals::interruptible;

/// The most chunks that are under way at once.
const CHUNKS_AT_ONCE: usize = 8;
/// One more may be under way after each that took less than this, and one fewer after each that took longer. They share
/// the link, so on a slow one too many would all time out together.
const CHUNK_TIME: Duration = Duration::from_secs(3);
/// The size of a chunk's reports. It fills one bulk request.
const CHUNK_BYTES: usize = 512 << 10;
/// The most reports in a chunk, if each takes a request of its own.
const MAX_SINGLE_REPORTS: usize = 256;

/// Uploads the measurements, and records each line's outcome.
pub(super) async fn upload(
    client: &Client,
    mut measurements: impl Iterator<Item = Result<(u64, Measurement)>>,
    origin: Origin,
    tally: &mut Tally<'_>,
) -> Result<()> {
    let sealer = Sealer { client, origin, sharder: Mutex::default() };
    let sealer = &sealer;
    let chunk_len = chunk_len(client)?;
    let mut chunks = FuturesOrdered::new();
    let mut lines_under_way = VecDeque::new();
    let mut unreadable = None;
    let mut window = 1;
    let mut stop = None;
    let mut is_interrupted = false;
    let next_signal = || interruptible(pending::<Result<()>>());
    let mut signal = pin!(next_signal());
    loop {
        while stop.is_none() && unreadable.is_none() && chunks.len() < window {
            let read = measurements.by_ref().take(chunk_len);
            let chunk =
                Vec::from_iter(read.map_while(|read| read.map_err(|error| unreadable = Some(error)).ok()));
            if chunk.is_empty() {
                break;
            }
            lines_under_way.push_back(Vec::from_iter(chunk.iter().map(|&(line, _)| line)));
            chunks.push_back(async move {
                let began = Instant::now();
                let outcomes = client.upload_with(&chunk, async |chunk| sealer.seal(chunk).await).await;
                let unsent = |error: Error| Error::Retry { cause: error.to_string(), after: None };
                (outcomes.unwrap_or_else(|error| vec![Err(unsent(error)); chunk.len()]), began.elapsed())
            });
        }
        tokio::select! {
            biased;
            Err(cause) = &mut signal => {
                if std::mem::replace(&mut is_interrupted, true) {
                    break;
                }
                tally.say("waiting for the uploads under way; a second signal gives them up");
                stop = Some(cause.to_string());
                signal.set(next_signal());
            }
            outcomes = chunks.next() => {
                let Some(((outcomes, took), lines)) = outcomes.zip(lines_under_way.pop_front()) else { break };
                window = if took < CHUNK_TIME { window + 1 } else { window - 1 }.clamp(1, CHUNKS_AT_ONCE);
                if outcomes.iter().any(|outcome| outcome.as_ref().is_err_and(leaves_line_open)) {
                    stop.get_or_insert_with(|| "an earlier request failed".into());
                }
                lines.into_iter().zip(outcomes).for_each(|(line, outcome)| tally.record(line, outcome));
                tally.save_progress();
            }
        }
    }

    for line in lines_under_way.into_iter().flatten() {
        tally.record(line, Err(Error::unknown("it was given up")));
    }
    let unsent = Error::Retry { cause: format!("not sent: {}", stop.unwrap_or_default()), after: None };
    while unreadable.is_none()
        && let Some(read) = measurements.next()
    {
        unreadable = read.map(|(line, _)| tally.record(line, Err(unsent.clone()))).err();
    }
    tally.note_end(unreadable);
    Ok(())
}

fn chunk_len(client: &Client) -> Result<usize> {
    let task = client.task();
    let fitting = (CHUNK_BYTES / Shape::of_task(task)?.report_bytes()).max(1);
    Ok(match task.draft.rules().uploads {
        Uploads::Bulk => fitting,
        Uploads::Single => fitting.min(MAX_SINGLE_REPORTS),
    })
}

/// Makes reports with the batch kernels, which cost far less than the library's stock crates.
struct Sealer<'a> {
    client: &'a Client,
    origin: Origin,
    /// It serves until a key changes.
    sharder: Mutex<Option<Arc<Sharder>>>,
}

impl Sealer<'_> {
    async fn seal(&self, chunk: &[(u64, Measurement)]) -> Result<Vec<SealedReport>, Error> {
        let task = self.client.task();
        let Origin { at, seed } = self.origin;
        let time = task.start_of(task.bucket_of(at));
        let items = Vec::from_iter(chunk.iter().map(|(line, it)| (seed.id_of(*line), time, it.clone())));
        let sharder = self.sharder().await?;
        let seal = move || {
            let reports = sharder.reports(&items).map_err(|error| Error::Input(error.to_string()))?;
            let sealed =
                items.iter().zip(reports).map(|(&(id, ..), bytes)| SealedReport { id, bytes: bytes.into() });
            Ok(sealed.collect())
        };
        tokio::task::spawn_blocking(seal).await.expect("making reports does not panic")
    }

    async fn sharder(&self) -> Result<Arc<Sharder>, Error> {
        let current = self.client.sharder().await?;
        let mut kept = self.sharder.lock().await;
        if let Some(sharder) = kept.as_ref().filter(|sharder| sharder.keys() == current.keys()) {
            return Ok(sharder.clone());
        }
        let made = Sharder::for_keys(self.client.task(), current.keys());
        Ok(kept.insert(made.map_err(|error| Error::Input(error.to_string()))?.into()).clone())
    }
}
