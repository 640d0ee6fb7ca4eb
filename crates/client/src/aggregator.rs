//! Requests to one operator's server: failover between its addresses, and backoff between tries.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use http::{HeaderMap, Request, Response, Uri, request, uri::PathAndQuery};

use crate::{
    Error,
    error::{Failure, check_status},
    http::{BodyWithheld, Http, check_url},
    runtime::{Instant, sleep},
};

/// How long a first try may take, from connecting to the end of the reply.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// How many addresses are tried in place of one that is slow to connect.
const STAND_INS: usize = 2;
/// The first wait between tries. It is short, since the next address is likely to work.
const FIRST_BACKOFF: Duration = Duration::from_millis(20);
/// The longest wait between tries, and so about how late a client notices that an outage has ended.
const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// The waits of a bulk upload grow by one part in this many. That fits 60 tries in 30 s, where doubling fits about 26. If
/// two tries in three fail by chance, all 60 do so less than once in 10^10 requests.
const GENTLEST_GROWTH: usize = 12;

/// One operator's server, as a list of addresses.
///
/// After a transient failure, the next request goes to the next address.
#[derive(Clone, Debug)]
pub struct Aggregator {
    http: Http,
    /// Each ends in a slash.
    bases: Arc<[Uri]>,
    current: Arc<AtomicUsize>,
}

impl Aggregator {
    /// An operator that answers at each of `bases`. They replace its URL in the task, so they include the draft's path.
    pub fn new(http: Http, bases: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Self, Error> {
        let parse = |base: &str| {
            let url = format!("{}/", base.trim_end_matches('/')).parse();
            let url = url.map_err(|_| crate::http::Error::Url(base.into()))?;
            check_url(&url).map(|()| url)
        };
        let bases: Arc<[Uri]> =
            bases.into_iter().map(|base| parse(base.as_ref())).collect::<Result<_, _>>()?;
        if bases.is_empty() {
            return Err(Error::input("an aggregator needs at least one address"));
        }
        Ok(Self { http, bases, current: Arc::default() })
    }

    /// The first of the operator's addresses, to name it by.
    pub(crate) fn url(&self) -> &Uri {
        &self.bases[0]
    }

    /// How many addresses the operator has.
    pub(crate) fn addresses(&self) -> usize {
        self.bases.len()
    }

    /// The absolute path of a resource.
    pub(crate) fn path(&self, resource: &str) -> String {
        format!("{}{resource}", self.bases[0].path())
    }

    /// Sends one request, and returns the response if it is a 2xx.
    pub(crate) async fn send(
        &self,
        head: request::Builder,
        path: &str,
        body: Bytes,
        timeout: Duration,
    ) -> Result<Response<Bytes>, Error> {
        Ok(self.send_inspecting(head, path, body, timeout, |_| {}).await?)
    }

    /// The same, but `inspect` sees the response's headers, whatever its status is.
    pub(crate) async fn send_inspecting(
        &self,
        head: request::Builder,
        path: &str,
        body: Bytes,
        timeout: Duration,
        inspect: impl FnOnce(&HeaderMap),
    ) -> Result<Response<Bytes>, Failure> {
        let path = PathAndQuery::try_from(path).map_err(Error::input)?;
        let (current, result) = self.reach(&head.uri(path).body(body).map_err(Error::input)?, timeout).await;
        let result = result.map_err(|error| {
            let is_unavailable = matches!(error, crate::http::Error::Connect(_));
            Failure { is_unavailable, is_unsent: !error.may_have_arrived(), ..Error::from(error).into() }
        });
        let result = result.inspect(|response| inspect(response.headers()));
        let result = result.and_then(|response| {
            let is_unsent = response.extensions().get::<BodyWithheld>().is_some();
            check_status(&response).map_err(|failure| Failure { is_unsent, ..failure })?;
            if is_unsent {
                let cause = "a success has come before the request's body had left".into();
                return Err(Failure { is_unsent, ..Error::Retry { cause, after: None }.into() });
            }
            Ok(response)
        });
        if result.as_ref().is_err_and(|failure: &Failure| Error::from(failure.clone()).is_transient()) {
            self.pass_over(current);
        }
        result
    }

    /// Sends `request` at most once, and says to which address. If the current one is slow to connect, and so may hang, the
    /// next few get a short try each before it gets a patient one.
    async fn reach(
        &self,
        request: &Request<Bytes>,
        timeout: Duration,
    ) -> (usize, Result<Response<Bytes>, crate::http::Error>) {
        let send = |place: usize, is_hurried| {
            let (mut request, mut url) = (request.clone(), self.bases[place].clone().into_parts());
            url.path_and_query = request.uri().path_and_query().cloned();
            *request.uri_mut() = url.try_into().expect("each base has a scheme and a host");
            Http::hurried(is_hurried, self.http.send(request, timeout))
        };
        let (first, count) = (self.current(), self.bases.len());
        let result = send(first, count > 1).await;
        if !result.as_ref().is_err_and(crate::http::Error::is_slow_to_connect) {
            return (first, result);
        }
        for place in (1..count).take(STAND_INS).map(|step| (first + step) % count) {
            let result = send(place, true).await;
            if !matches!(result, Err(crate::http::Error::Connect(_))) {
                self.current.store(place, Relaxed);
                return (place, result);
            }
        }
        (first, send(first, false).await)
    }

    /// The place of the address that the next request goes to.
    pub(crate) fn current(&self) -> usize {
        self.current.load(Relaxed)
    }

    /// Sends the next request to the address after the one that has `failed`.
    pub(crate) fn pass_over(&self, failed: usize) {
        self.current.store((failed + 1) % self.bases.len(), Relaxed);
    }
}

/// Exponential backoff with jitter: the waits between tries double, up to two seconds, on top of any `Retry-After`.
#[derive(Debug)]
pub struct Backoff {
    began: Instant,
    patience: Duration,
    step: Duration,
}

impl Backoff {
    /// Allows waits that end within `patience` from now.
    pub fn new(patience: Duration) -> Self {
        Self { began: Instant::now(), patience, step: FIRST_BACKOFF }
    }

    /// Waits before another try, or says at once that there should be none.
    pub async fn wait(&mut self, error: &Error) -> bool {
        error.is_transient() && self.pause(error.retry_after()).await
    }

    /// How much patience is left.
    pub(crate) fn left(&self) -> Duration {
        self.patience.saturating_sub(self.began.elapsed())
    }

    /// Waits before another try, for at least as long as the server `asked`, or says at once that there is no time.
    pub async fn pause(&mut self, asked: Option<Duration>) -> bool {
        self.pause_for(1, asked).await
    }

    /// The same for a sender that stands for this many `reports`, and whose waits therefore grow more slowly. It makes
    /// fewer tries than they would if each came from a client of its own.
    pub(crate) async fn pause_for(&mut self, reports: usize, asked: Option<Duration>) -> bool {
        // The random part keeps clients that failed together from coming back together.
        let wait = asked.unwrap_or_default() + self.step.mul_f64((1.0 + transport::random::fraction()) / 2.0);
        self.step = (self.step + self.step / reports.clamp(1, GENTLEST_GROWTH) as u32).min(MAX_BACKOFF);
        let in_time = self.began.elapsed() + wait < self.patience;
        if in_time {
            sleep(wait).await;
        }
        in_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn tries_in_30_secs(reports: usize, asked: Option<Duration>) -> i32 {
        let (mut backoff, mut tries) = (Backoff::new(Duration::from_secs(30)), 1);
        while backoff.pause_for(reports, asked).await {
            tries += 1;
        }
        tries
    }

    /// Each bound holds whatever the jitter draws.
    #[tokio::test(start_paused = true)]
    async fn a_bulk_upload_of_100_000_requests_outlasts_two_failures_in_three_and_a_lone_report_tries_less() {
        let tries = tries_in_30_secs(400, None).await;
        assert!(100_000.0 * 0.67_f64.powi(tries) < 1e-5 && tries <= 80, "{tries}");
        assert!(tries_in_30_secs(1, None).await <= 36);
        assert_eq!(tries_in_30_secs(400, Some(Duration::from_secs(7))).await, 5);
    }
}
