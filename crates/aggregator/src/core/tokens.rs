//! Judging a bearer token when it is shown.

use state::control::{Bearer, TokenHash};

use super::{Core, metadata::MetadataCache};
use crate::error::TransientError;

impl Core {
    /// Whether `token` is one of `bearer`'s, and has not lapsed. It fails if that depends on a time that is in doubt.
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
        let Some(end) = cache.metadata.lapses_at(bearer, token) else { return Ok(is_known) };
        let bounds = self.time_bounds()?;
        // One clock that no other bears out must stop nothing, however far ahead it is.
        let latest = if self.clock.is_disputed() { bounds.now } else { bounds.latest };
        if end <= bounds.earliest {
            Ok(false)
        } else if end <= latest {
            Err(TransientError::Busy("the token has been replaced, and its overlap may be over"))
        } else {
            Ok(is_known)
        }
    }
}
