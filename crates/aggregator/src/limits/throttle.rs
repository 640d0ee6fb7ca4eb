//! A token bucket that slows bulk uploads to the rate of aggregation, while a lane is working and still falling
//! behind.
//!
//! Storing a report is much cheaper than verifying it, so unchecked bulk uploads would take the machine from the
//! jobs. Each finished job earns credit for as many bytes as it held. Bulk senders retry. A browser does not, so
//! its lone report is never held back here. Nor is anything while the Helper is away, or while a backlog shrinks.
//!
//! Each agreement has its own bucket, so a Helper that is slow, or has set a quota, slows no other's uploads.

use std::{collections::BTreeMap, pin::Pin, sync::Arc, time::Duration};

use parking_lot::Mutex;
use state::control::PartnerKey;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::Instant,
};

use super::memory::MAX_WAIT;
use crate::error::TransientError;

/// A job whose reports have waited this long shows that its lane is behind.
const BEHIND_SECS: u64 = 4;
/// How long a lane counts as behind after one such job.
const BEHIND_FOR: Duration = Duration::from_secs(2);
/// The most credit that can be saved up.
const BURST_BYTES: usize = 64 << 20;
/// How long credit stays set aside for a body that has not yet arrived.
const CREDIT_HELD_FOR: Duration = Duration::from_millis(250);

/// A node's throttles. The tasks without an agreement share one.
#[derive(Default)]
pub(crate) struct Throttles(Mutex<BTreeMap<Option<PartnerKey>, Arc<Throttle>>>);

impl Throttles {
    pub(crate) fn of(&self, partner: PartnerKey) -> Arc<Throttle> {
        self.0.lock().entry(partner.is_named().then_some(partner)).or_default().clone()
    }
}

/// The credit for one partner's bulk uploads to one node.
pub(crate) struct Throttle {
    /// The bytes of finished jobs, which may now be uploaded.
    credit: Arc<Semaphore>,
    behind_until: Mutex<Option<Instant>>,
}

/// Credit that is set aside for one upload. It returns unless it is spent, so announcing a body uses up none.
#[derive(Default)]
pub struct UploadCredit(Option<OwnedSemaphorePermit>);

impl UploadCredit {
    /// Waits for a body. A slow one loses its credit, so that stalled uploads cannot hold all of it.
    pub async fn hold_during<T>(self, mut read: Pin<&mut impl Future<Output = T>>) -> (T, Option<Self>) {
        if self.0.is_none() {
            return (read.await, Some(self));
        }
        match Box::pin(tokio::time::timeout(CREDIT_HELD_FOR, read.as_mut())).await {
            Ok(body) => (body, Some(self)),
            Err(_) => {
                drop(self);
                (read.await, None)
            }
        }
    }

    /// Uses the credit up, now that the body has arrived.
    pub fn spend(self) {
        self.0.into_iter().for_each(OwnedSemaphorePermit::forget);
    }
}

impl Default for Throttle {
    fn default() -> Self {
        Self { credit: Semaphore::new(BURST_BYTES).into(), behind_until: Mutex::default() }
    }
}

impl Throttle {
    /// Earns credit for a job of `bytes` that is over.
    pub(crate) fn earn(&self, bytes: u64) {
        self.credit
            .add_permits((bytes as usize).min(BURST_BYTES.saturating_sub(self.credit.available_permits())));
    }

    /// Notes that a job has got its verdicts, and how long its oldest report had waited. A job that ends without any, as one of
    /// mere copies does, must not be noted: that happens while the Helper is away too, and earns almost nothing.
    pub(crate) fn note_verdicts(&self, waited_secs: u64) {
        if waited_secs >= BEHIND_SECS {
            *self.behind_until.lock() = Some(Instant::now() + BEHIND_FOR);
        }
    }

    /// Waits until a bulk upload of this size may be read.
    pub(crate) async fn admit(&self, bytes: u32) -> Result<UploadCredit, TransientError> {
        if self.is_behind() {
            match tokio::time::timeout(MAX_WAIT, self.credit.clone().acquire_many_owned(bytes)).await {
                Ok(credit) => return Ok(UploadCredit(Some(credit.expect("the semaphore is never closed")))),
                Err(_) if self.is_behind() => {
                    return Err(TransientError::Busy("reports arrive faster than they are verified"));
                }
                Err(_) => {}
            }
        }
        Ok(UploadCredit::default())
    }

    fn is_behind(&self) -> bool {
        self.behind_until.lock().is_some_and(|until| until > Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const MB: u32 = 1 << 20;

    /// How many megabytes are admitted without a wait, up to 1,000.
    fn admitted(throttle: &Throttle) -> usize {
        let admit = |_| tokio::task::unconstrained(throttle.admit(MB)).now_or_never();
        (0..1000).map_while(admit).map(|credit| credit.unwrap().spend()).count()
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_that_never_arrives_uses_no_credit() {
        let throttle = Throttle::default();
        throttle.note_verdicts(BEHIND_SECS);
        drop(throttle.admit(4 * MB).await.unwrap());
        assert_eq!(admitted(&throttle), 64);
    }

    #[tokio::test(start_paused = true)]
    async fn a_stalled_body_does_not_keep_others_from_their_turn() {
        let throttle = Throttle::default();
        throttle.note_verdicts(BEHIND_SECS);
        let never = std::pin::pin!(std::future::pending::<()>());
        let stalled = throttle.admit(64 * MB).await.unwrap().hold_during(never);
        tokio::select! {
            _ = stalled => unreachable!(),
            credit = throttle.admit(MB) => assert!(credit.unwrap().0.is_some()),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_lane_that_is_working_and_behind_slows_uploads_and_only_to_its_own_pace() {
        let throttle = Throttle::default();
        throttle.earn(MB.into());
        throttle.note_verdicts(BEHIND_SECS - 1);
        assert_eq!(admitted(&throttle), 1000);

        throttle.earn(MB.into());
        throttle.note_verdicts(BEHIND_SECS);
        assert_eq!(admitted(&throttle), 64);
        throttle.earn((3 * MB).into());
        throttle.note_verdicts(BEHIND_SECS);
        assert_eq!(admitted(&throttle), 3);

        // No job finishes any more, as when the Helper is away.
        tokio::time::sleep(BEHIND_FOR).await;
        assert_eq!(admitted(&throttle), 1000);
    }
}
