//! The resource at which a Helper answers a partner under their [agreement](aggregator::wire::agreement).

use aggregator::{MetadataCache, Shares, TransientError, token_hash, wire::agreement::MAX_BODY_BYTES};
use dap::{Draft, Media, Problem};
use http::{HeaderValue, Method, StatusCode, header::CACHE_CONTROL, request::Parts};
use state::control::{AgreementId, Bearer, PartnerKey};
use tokio::sync::OwnedSemaphorePermit;

use super::{
    Content, DapEndpoint, Refusal, Reply,
    body::{self, Sender},
    reply::message,
    token,
};

/// One partner's requests hold at most one in this many of a Helper's connections.
const CONNECTIONS_PER_PLACE: usize = 4;

impl DapEndpoint {
    /// Shares a port that takes this many connections among partners.
    pub fn with_connections(self, connections: usize) -> Self {
        Self { under_way: Some(Shares::new(connections.div_ceil(CONNECTIONS_PER_PLACE))), ..self }
    }

    /// Counts a request of this partner as under way, until the result is dropped.
    pub(super) fn place_for(
        &self,
        partner: PartnerKey,
    ) -> Result<Option<OwnedSemaphorePermit>, TransientError> {
        const CROWDED: TransientError = TransientError::Busy("this partner has too many requests under way");
        self.under_way.as_ref().map(|places| places.try_take(partner, 1).ok_or(CROWDED)).transpose()
    }

    /// A caller without the token cannot tell which agreements exist.
    pub(super) async fn serve_partner<B: Content>(
        &self,
        id: AgreementId,
        head: &Parts,
        body: B,
    ) -> Result<Reply, Refusal> {
        if head.method != Method::POST {
            return Err(Refusal::Method("POST"));
        }
        let refusal = || Problem::plain(401, "there is no such agreement, or the token is missing or wrong");
        let token = token_hash(token(&head.headers).ok_or_else(refusal)?);
        let is_allowed = |cache: &MetadataCache| match cache.metadata.agreement(id) {
            Some((partner, it)) if !it.is_taskprov => {
                self.node.accepts_token(cache, Bearer::Partner(partner), token)
            }
            _ => Ok(false),
        };
        let cache = self.node.cache_admitting(|cache| matches!(is_allowed(cache), Ok(true))).await?;
        let is_allowed = is_allowed(&cache)?;
        let found = cache.metadata.agreement(id).zip(self.node.helper()).filter(|_| is_allowed);
        let ((partner, agreement), helper) = found.ok_or_else(refusal)?;
        let _place = self.place_for(partner)?;
        let (body, _memory) =
            body::read(&self.bodies, body, MAX_BODY_BYTES, Sender::Authorized(partner)).await?;
        let answer = helper.partners.answer(helper, partner, agreement, &body).await;
        let answer = answer.map_err(|error| Refusal::of(Draft::V18, error))?;
        let mut reply = message(StatusCode::OK, Draft::V18, Media::JobResponse, answer);
        reply.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
        Ok(reply)
    }
}
