//! `Expect: 100-continue` (RFC 9110, section 10.1.1), for which `hyper`'s client does not wait by itself.

use std::{pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{TryFutureExt, channel::oneshot, stream};
use http::{
    Request, StatusCode,
    header::{CONTENT_LENGTH, EXPECT},
};
use http_body_util::{BodyExt, Either, Full, StreamBody, combinators::BoxBody};
use hyper::body::Frame;
use tokio::{sync::Notify, time::timeout};

/// How long a body waits for a server that may ignore the question, as in `curl`.
const PATIENCE: Duration = Duration::from_secs(1);

pub(super) type RequestBody = Either<Full<Bytes>, BoxBody<Bytes, oneshot::Canceled>>;

/// The body of a request that asks first, until it is let go. Dropping it before then breaks the connection.
pub(super) struct HeldBody(Option<(Bytes, oneshot::Sender<Bytes>, Arc<Notify>)>);

impl HeldBody {
    /// Holds nothing unless the request has `Expect`.
    pub(super) fn take_from(mut request: Request<Bytes>) -> (Request<RequestBody>, Self) {
        if !request.headers().contains_key(EXPECT) {
            return (request.map(|body| Either::Left(Full::new(body))), Self(None));
        }
        let (body, (sender, receiver)) = (std::mem::take(request.body_mut()), oneshot::channel());
        request.headers_mut().insert(CONTENT_LENGTH, body.len().into());
        let invited = Arc::new(Notify::new());
        let invite = invited.clone();
        hyper::ext::on_informational(&mut request, move |response| {
            if response.status() == StatusCode::CONTINUE {
                invite.notify_one();
            }
        });
        let later = StreamBody::new(stream::once(receiver.map_ok(Frame::data)));
        (request.map(|_| Either::Right(BodyExt::boxed(later))), Self(Some((body, sender, invited))))
    }

    /// Awaits the `response`, and meanwhile lets the body go once the server asks for it, or stays silent after `connected`.
    pub(super) async fn release_during<F: Future>(
        &mut self,
        response: F,
        connected: impl Future,
    ) -> F::Output {
        let mut response = pin!(response);
        if let Some((.., invited)) = &self.0 {
            let is_due = async {
                connected.await;
                _ = timeout(PATIENCE, invited.notified()).await;
            };
            tokio::select! {
                biased;
                early = &mut response => return early,
                () = is_due => {}
            }
        }
        if let Some((body, sender, _)) = self.0.take() {
            // If the request has failed, the response says why.
            _ = sender.send(body);
        }
        response.await
    }

    /// Whether none of it has left.
    pub(super) fn is_withheld(&self) -> bool {
        self.0.is_some()
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_handshake_of_any_length_leaves_the_server_its_whole_second() {
        for handshake in [0, 840, 1040, 2999].map(Duration::from_millis) {
            for (answer, is_withheld) in [(990, true), (1010, false)] {
                let request = Request::post("/").header(EXPECT, "100-continue").body(Bytes::from("body"));
                let (_request, mut held) = HeldBody::take_from(request.unwrap());
                held.release_during(sleep(handshake + Duration::from_millis(answer)), sleep(handshake)).await;
                assert_eq!(held.is_withheld(), is_withheld, "{handshake:?}, {answer}");
            }
        }
    }
}
