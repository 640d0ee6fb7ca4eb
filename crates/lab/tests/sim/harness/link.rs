//! A link of limited rate that all of the Leader's nodes share, as TCP would share it: evenly among the requests.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use client::http::{Error, OnProgress, Sending};
use http::Request;
use tokio::time::{Instant, sleep};

/// The step in which bytes move.
const STEP: Duration = Duration::from_millis(50);
/// What a request takes besides its body.
const HEAD_BYTES: u64 = 600;
/// A proxy before the Helper closes the connection of a body that takes longer than this.
const BODY_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Link {
    /// Bytes a second. With zero, it has no limit.
    pub rate: AtomicU64,
    /// The bytes that it has carried while it had a limit, and those of them that were of requests which were cut off.
    pub carried: [AtomicU64; 2],
    /// Each request that is being sent holds a clone.
    senders: Arc<()>,
}

impl Link {
    /// Returns when the request has crossed. Like the real client, it reports progress and has no timeout meanwhile.
    pub(super) async fn carry(&self, request: &Request<Bytes>) -> Result<(), Error> {
        let (_sender, began) = (self.senders.clone(), Instant::now());
        let (whole, mut bytes) = (HEAD_BYTES + request.body().len() as u64, 0);
        while let rate @ 1.. = self.rate.load(Relaxed)
            && bytes < whole
        {
            let share = (rate / (Arc::strong_count(&self.senders) as u64 - 1)).max(1) as f64;
            let step = ((share * STEP.as_secs_f64()).ceil() as u64).min(whole - bytes);
            sleep(Duration::from_secs_f64(step as f64 / share)).await;
            bytes += step;
            self.carried[0].fetch_add(step, Relaxed);
            if let Some(OnProgress(tell)) = request.extensions().get() {
                tell(Sending { bytes, took: began.elapsed(), round_trip: Duration::ZERO });
            }
            if began.elapsed() > BODY_TIMEOUT {
                self.carried[1].fetch_add(bytes, Relaxed);
                return Err(Error::Broken("reset".into()));
            }
        }
        Ok(())
    }
}
