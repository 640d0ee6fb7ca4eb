//! Dating a bearer token's replacement, and judging a token when it is shown.

use std::{sync::Arc, time::Duration};

use dap::Role;
use state::control::{Bearer, Guard, RotateToken, TokenHash};
use tokio::time::{Instant, sleep};

use super::{Core, clock::Latest, metadata::MetadataCache};
use crate::error::TransientError;

/// How often a node that has dated a rotation by a doubtful time looks whether the doubt is over.
const LOOK_EVERY: Duration = Duration::from_secs(5);
/// No older cache admits a collector or a Leader, whose token may have been revoked while the node was paused or cut off.
const MAX_CACHE_AGE: Duration = Duration::from_secs(3);
const SUSPENDED: TransientError = TransientError::Busy(
    "this Helper has been restored from a backup, and its operator has yet to replace or keep the Leader's token",
);

impl Core {
    /// A rotation at the present time.
    ///
    /// An overlap can be shortened, but never lengthened. So during a step of the clocks it is counted from the later
    /// of the two times, and this node repeats the rotation with the right one once that is known.
    pub fn date_rotation(
        self: &Arc<Self>,
        bearer: Bearer,
        token: TokenHash,
        overlap_secs: u64,
    ) -> Result<RotateToken, TransientError> {
        let rotation = move |now| RotateToken { bearer, token, now, overlap_secs };
        if overlap_secs == 0 || !self.clock.is_stepping() {
            return self.now().map(rotation).ok_or(TransientError::Starting);
        }
        let (core, began) = (self.clone(), Instant::now());
        self.spawn(async move {
            loop {
                sleep(LOOK_EVERY).await;
                let Some(now) = core.now().filter(|_| !core.clock.is_stepping()) else { continue };
                let rotation = rotation(now.minus(began.elapsed().as_secs()));
                if let Ok(cache) = core.refresh().await {
                    // The first command may have been refused, and then this one must not take its place.
                    let is_newest = cache.metadata.tokens(bearer).last() == Some(&token);
                    let guard = Guard { version: Some(cache.metadata.version), ..Guard::default() };
                    if !is_newest || matches!(core.propose_guarded(guard, &rotation).await, Ok(Ok(_))) {
                        return;
                    }
                }
            }
        });
        self.clock.not_stepped_back().map(rotation).ok_or(TransientError::Starting)
    }

    /// [`Self::cache_with`] for a cache that `admits` a caller. If it is only too old, a read that is under way will do.
    pub async fn cache_admitting(
        &self,
        admits: impl Fn(&MetadataCache) -> bool,
    ) -> Result<Arc<MetadataCache>, TransientError> {
        let cache = self.cache().ok_or(TransientError::Starting)?;
        if admits(&cache) {
            return Ok(cache);
        } else if self.is_out_of_touch() {
            drop(Box::pin(self.refreshes.hold()).await);
        }
        self.cache_with(admits).await
    }

    fn is_out_of_touch(&self) -> bool {
        self.cache_age().is_none_or(|age| age > MAX_CACHE_AGE)
    }

    /// Whether `token` is one of `bearer`'s, and has neither lapsed nor been suspended. It fails if that depends on a time that is in doubt.
    ///
    /// Control deletes a replaced token only by proven time, which can lag for long, so its end is checked here.
    pub fn accepts_token(
        &self,
        cache: &MetadataCache,
        bearer: Bearer,
        token: TokenHash,
    ) -> Result<bool, TransientError> {
        // Only hashes are compared, so the time that this takes says nothing about a token.
        let is_known = cache.metadata.tokens(bearer).contains(&token);
        // Control itself checks the token of each admin change, and `status` must work without it.
        if is_known && bearer != Bearer::Admin && self.is_out_of_touch() {
            return Err(TransientError::Busy("this node has been out of touch, and cannot judge the token"));
        }
        let end = cache.metadata.lapses_at(bearer, token);
        if is_known && cache.metadata.is_suspended(token) {
            // Other software gives a job up after a 401, so a Leader is told to wait, unless its token has been replaced.
            let waits = cache.role() == Role::Helper && end.is_none_or(|end| Some(end) > self.now());
            return if waits { Err(SUSPENDED) } else { Ok(false) };
        }
        let Some(end) = end else { return Ok(is_known) };
        let bounds = self.time_bounds()?;
        // One clock that no other bears out must stop nothing, however far ahead it is.
        let latest = if self.clock.is_disputed() { Latest(bounds.now) } else { bounds.latest };
        if bounds.earliest.has_passed(end) {
            Ok(false)
        } else if latest.may_have_come(end) {
            Err(TransientError::Busy("the token has been replaced, and its overlap may be over"))
        } else {
            Ok(is_known)
        }
    }
}
