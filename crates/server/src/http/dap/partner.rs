//! The resource at which a Helper answers a partner under their [agreement](aggregator::agreement).

use aggregator::{MetadataCache, agreement::MAX_BODY_BYTES, token_hash};
use dap::{Draft, Media, Problem};
use http::{HeaderValue, Method, StatusCode, header::CACHE_CONTROL, request::Parts};
use state::control::{AgreementId, Bearer};

use super::{
    Content, DapEndpoint, Refusal, Reply,
    body::{self, Sender},
    reply::message,
    token,
};

impl DapEndpoint {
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
            Some((partner, _)) => self.node.accepts_token(cache, Bearer::Partner(partner), token),
            None => Ok(false),
        };
        let cache = self.node.cache_with(|cache| matches!(is_allowed(cache), Ok(true))).await?;
        let is_allowed = is_allowed(&cache)?;
        let found = cache.metadata.agreement(id).zip(self.node.helper()).filter(|_| is_allowed);
        let ((partner, agreement), helper) = found.ok_or_else(refusal)?;
        let (body, _memory) =
            body::read(&self.bodies, body, MAX_BODY_BYTES, Sender::Authorized(partner)).await?;
        let answer = helper.partners.answer(partner, agreement, &body).await;
        let answer = answer.map_err(|error| Refusal::of(Draft::V18, error))?;
        let mut reply = message(StatusCode::OK, Draft::V18, Media::JobResponse, answer);
        reply.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
        Ok(reply)
    }
}
