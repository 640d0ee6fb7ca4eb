//! Uploading: the [`Client`], and the requests and replies for programs with a transport of their own.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use dap::{Draft, HpkeConfig, Media, Reason, ReportId, Task, Time, Uploads};
use futures::{StreamExt, future::join_all, stream};
use http::{
    HeaderMap, HeaderName, HeaderValue, Method, Request, Response, StatusCode, Uri,
    header::{CONTENT_TYPE, EXPECT},
    request,
};
use tokio::sync::Mutex;
use transport::{random, receipt::Receipt};

use crate::{
    Aggregator, Backoff, Error, LeaderSoftware, LeaderTraits, Measurement, Relay, SavedKeys, Sharder,
    aggregator::REQUEST_TIMEOUT,
    bulk_size::{BulkSize, Streak},
    error::{Failure, check_status, is_labelled},
    http::Http,
    keys::{KeySlot, KeySource},
    metric::{Metric, Value},
    relay::{self, Route},
    runtime::{Instant, PARTS_AT_ONCE, REPORTS_A_PART, compute},
};

/// After a timeout, a lone report's next try gets as much longer as its body takes at this rate, since the link may just be slow.
const SLOW_BYTES_PER_SEC: usize = 16 << 10;
/// How many requests one call has under way, if each holds a single report.
const SINGLE_REQUESTS_AT_ONCE: usize = 32;
/// How long a request is retried by default: long enough for an operator to fail over to another node.
const DEFAULT_PATIENCE: Duration = Duration::from_secs(30);
/// The headers that say what a request is or how it travels, and that an app therefore cannot add.
const OWN_HEADERS: [&str; 12] = [
    "connection",
    "content-encoding",
    "content-length",
    "content-type",
    "expect",
    "host",
    "keep-alive",
    "proxy-connection",
    "te",
    "trailer",
    "transfer-encoding",
    "upgrade",
];

/// Uploads measurements for one task. It can be shared between Tokio tasks.
pub struct Client {
    task: Task,
    leader: Aggregator,
    helper: Aggregator,
    relay: Option<Relay>,
    /// What the app adds to each upload.
    headers: HeaderMap,
    leader_software: Option<LeaderSoftware>,
    patience: Duration,
    bulk_size: BulkSize,
    keys: Mutex<Keys>,
    /// Locked apart from the other keys, since the Leader's is fetched under it.
    gateway_key: Mutex<KeySlot>,
}

/// The operators' keys, as far as the client has them.
#[derive(Default)]
struct Keys {
    leader: KeySlot,
    helper: KeySlot,
    /// The last sharder that was made, which serves until a key changes.
    sharder: Option<Arc<Sharder>>,
}

/// What is known of a failed request, besides its error.
#[derive(Default)]
struct Attempt {
    /// The Leader is down or busy, so a smaller request would have failed too.
    is_unavailable: bool,
    /// No report has left this machine.
    is_unsent: bool,
    /// The request's body waits for the server's word, which a browser cannot do.
    asks_first: bool,
}

/// Sees each request of an upload.
pub(crate) trait Gate: Sync {
    /// Whether a request with these reports may leave now. If not, the upload ends.
    fn admits(&self, _reports: &[SealedReport]) -> bool {
        true
    }

    /// Whether it is worth a round trip to keep these reports from leaving for a server that refuses every request.
    fn asks_first(&self, _reports: &[SealedReport]) -> bool {
        false
    }

    /// Gets each request that may have reached the Leader, with its reply.
    fn note_sent(&self, _reports: &[SealedReport], _reply: &Reply) {}
}

/// The gate that admits every request.
struct Open;

impl Gate for Open {}

/// An encoded report, whose shares only the two operators can decrypt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SealedReport {
    /// The report's random ID, by which the operators count it only once.
    pub id: ReportId,
    /// The report as it is uploaded. Store these bytes to send it again.
    pub bytes: Bytes,
}

impl Client {
    /// A client that reaches both operators at the task's own URLs.
    ///
    /// Each has its own [`Http`], because an operator's own authority must be trusted for that operator alone.
    /// Otherwise it can pose as the other one, hand out a key of its own, and decrypt both shares.
    pub fn new(task: Task, leader: Http, helper: Http) -> Result<Self, Error> {
        let leader = Aggregator::new(leader, [&task.leader_url])?;
        let helper = Aggregator::new(helper, [&task.helper_url])?;
        Self::via(task, leader, helper)
    }

    /// Like [`Self::new`], from a task's public file, which also says whether the Leader gives receipts.
    pub fn from_json(file: &[u8], leader: Http, helper: Http) -> Result<Self, Error> {
        Ok(Self::new(crate::task_from_json(file)?, leader, helper)?.with_leader(crate::from_task_file(file)?))
    }

    /// Goes by what the task's file says of the Leader. Otherwise a receipt is demanded only if the Leader's keys come
    /// with the promise of one, which a proxy can strip.
    pub fn with_leader(self, traits: LeaderTraits) -> Self {
        Self { leader_software: traits.software, ..self }
    }

    /// A client with its own addresses and certificate authority for each operator.
    pub fn via(task: Task, leader: Aggregator, helper: Aggregator) -> Result<Self, Error> {
        task.check_id().map_err(Error::input)?;
        Ok(Self {
            task,
            leader,
            helper,
            relay: None,
            headers: HeaderMap::new(),
            leader_software: None,
            patience: DEFAULT_PATIENCE,
            bulk_size: BulkSize::new(),
            keys: Mutex::default(),
            gateway_key: Mutex::default(),
        })
    }

    /// Sends uploads, and asks for the Leader's key, through a relay.
    ///
    /// The Helper's key still comes from the Helper. The gateway's comes from the Leader itself once a day, whatever
    /// any reply says, unless it is [pinned](Relay::with_gateway_keys).
    pub fn through(self, relay: Relay) -> Self {
        Self { relay: Some(relay), ..self }
    }

    pub(crate) fn fetches_gateway_key(&self) -> bool {
        self.relay.as_ref().is_some_and(|relay| relay.pinned_key.is_none())
    }

    /// Adds a header to each upload, for a gateway of the app's maker. It replaces any earlier one of that name.
    ///
    /// Requests for keys do not have it, so the Helper never sees it. With a relay, only the relay does.
    pub fn with_header(mut self, name: &str, value: &str) -> Result<Self, Error> {
        // A message quotes neither, since a value may be a secret, and be given in the place of a name.
        let name = HeaderName::try_from(name).map_err(|_| Error::input("a header's name is not valid"))?;
        if OWN_HEADERS.contains(&name.as_str()) {
            return Err(Error::input(format!("the header {name} is the client's own")));
        }
        let value =
            HeaderValue::try_from(value.trim_matches([' ', '\t'])).ok().filter(|it| it.to_str().is_ok());
        let mut value = value.ok_or_else(|| Error::input("a header's value is not printable ASCII"))?;
        value.set_sensitive(true);
        self.headers.try_insert(name, value).map_err(Error::input)?;
        Ok(self)
    }

    /// Drops the app's headers unless the task's Leader has the origin of `leader_url`. The path names a draft, not an operator.
    pub(crate) fn with_headers_only_at(mut self, leader_url: &str) -> Self {
        let origin = |url: &str| url.parse().ok().map(Uri::into_parts).map(|url| (url.scheme, url.authority));
        if origin(&self.task.leader_url) != origin(leader_url) {
            self.headers.clear();
        }
        self
    }

    /// Does [`Self::with_header`] for each name and value.
    pub fn with_headers(
        self,
        headers: impl IntoIterator<Item = (impl AsRef<str>, impl AsRef<str>)>,
    ) -> Result<Self, Error> {
        headers
            .into_iter()
            .try_fold(self, |client, (name, value)| client.with_header(name.as_ref(), value.as_ref()))
    }

    /// How long a request is tried again after transient failures. The default is 30 seconds.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// Starts from the keys that an earlier client saved, so that an upload need not reach the Helper.
    /// Keys that were saved for another task are ignored, and so is a key that has outlived its lifetime.
    pub fn with_saved_keys(self, SavedKeys { task, leader, helper, gateway }: SavedKeys) -> Self {
        if task != self.task {
            return self;
        }
        Self {
            keys: Mutex::new(Keys { leader: leader.into(), helper: helper.into(), sharder: None }),
            gateway_key: Mutex::new(gateway.into()),
            ..self
        }
    }

    /// The keys that this client has now. Store them after an upload, for [`Client::with_saved_keys`].
    pub async fn saved_keys(&self) -> SavedKeys {
        let Keys { leader, helper, .. } = &*self.keys.lock().await;
        SavedKeys {
            task: self.task.clone(),
            leader: leader.key.clone(),
            helper: helper.key.clone(),
            gateway: self.gateway_key.lock().await.key.clone(),
        }
    }

    /// Fetches the gateway's key, if the client has a relay and needs one. A program that may be killed does this first, and
    /// [stores its keys](Self::saved_keys) before it uploads. Otherwise a Leader that delays its replies sees each run's address.
    pub async fn fetch_gateway_key(&self) -> Result<(), Error> {
        match self.route(REQUEST_TIMEOUT) {
            Some(route) => route.gateway_key().await.map(drop),
            None => Ok(()),
        }
    }

    /// The task that this client uploads to.
    pub fn task(&self) -> &Task {
        &self.task
    }

    /// The Leader and the Helper, as this client reaches them.
    pub fn aggregators(&self) -> [&Aggregator; 2] {
        [&self.leader, &self.helper]
    }

    /// Uploads one measurement, made now. Success means that the Leader has taken the report.
    ///
    /// After [`Error::Unknown`], [send](Self::send) the report in it. Calling this again could count the measurement twice.
    pub async fn upload(&self, measurement: &Measurement) -> Result<ReportId, Error> {
        self.upload_all(std::slice::from_ref(measurement), crate::now()).await?.remove(0)
    }

    /// Like [`Self::upload`], for a value of a task that has a [meaning](crate::metric), and its label in each dimension.
    pub async fn upload_value(
        &self,
        value: impl Into<Value<'_>>,
        by: &[(&str, &str)],
    ) -> Result<ReportId, Error> {
        let measurement = Metric::of(&self.task).and_then(|metric| metric.measurement(value, by));
        self.upload(&measurement.map_err(Error::input)?).await
    }

    /// Uploads measurements made at `time`, in bulk under DAP-18, and returns the outcome of each.
    /// The outer error means that none was sent.
    ///
    /// Reports that were refused for an outdated key are made again, once, with freshly fetched keys.
    pub async fn upload_all(
        &self,
        measurements: &[Measurement],
        time: Time,
    ) -> Result<Vec<Result<ReportId, Error>>, Error> {
        self.upload_items(&self.with_new_ids(measurements, time), &Open).await
    }

    pub(crate) async fn upload_items(
        &self,
        items: &[(ReportId, Time, Measurement)],
        gate: &dyn Gate,
    ) -> Result<Vec<Result<ReportId, Error>>, Error> {
        let reports = &self.seal_items(items).await?;
        let remake = |places: Vec<usize>| async move {
            // A relay or a proxy may have delivered the first report before its key was closed, and only one of an ID counts.
            self.seal_items(&Vec::from_iter(places.into_iter().map(|place| items[place].clone()))).await
        };
        Ok(self.send_or_remake(reports, remake, gate).await)
    }

    /// Like [`Client::upload_all`], for a program that has a faster way to make reports than [`Client::seal`]. Each call
    /// of `seal` must use the keys that [`Client::sharder`] then has.
    ///
    /// Each of `measurements` is whatever `seal` makes one report of. It must give one the same ID each time.
    pub async fn upload_with<M: Clone>(
        &self,
        measurements: &[M],
        seal: impl AsyncFn(&[M]) -> Result<Vec<SealedReport>, Error>,
    ) -> Result<Vec<Result<ReportId, Error>>, Error> {
        let seal = &seal;
        let remake = |places: Vec<usize>| async move {
            seal(&Vec::from_iter(places.into_iter().map(|place| measurements[place].clone()))).await
        };
        Ok(self.send_or_remake(&seal(measurements).await?, remake, &Open).await)
    }

    /// Sends `reports`, and then what `remake` gives for the places of those whose key is outdated.
    ///
    /// It takes no async closure, since the compiler cannot show that the future of one may move between threads.
    async fn send_or_remake<F: Future<Output = Result<Vec<SealedReport>, Error>>>(
        &self,
        reports: &[SealedReport],
        remake: impl FnOnce(Vec<usize>) -> F,
        gate: &dyn Gate,
    ) -> Vec<Result<ReportId, Error>> {
        let mut outcomes = self.send_noting(reports, gate).await;
        let is_outdated = |index: &usize| outcomes[*index].as_ref().is_err_and(Error::needs_new_key);
        let outdated: Vec<_> = (0..outcomes.len()).filter(is_outdated).collect();
        if !outdated.is_empty() {
            self.forget_keys().await;
            let second = match remake(outdated.clone()).await {
                Ok(reports) => self.send_noting(&reports, gate).await,
                Err(error) => vec![Err(error); outdated.len()],
            };
            for (index, outcome) in outdated.into_iter().zip(second) {
                outcomes[index] = outcome.map_err(relay::after_a_try);
            }
        }
        with_reports(outcomes, reports)
    }

    /// Makes reports without sending them, for a program that keeps them until they have an outcome.
    /// `time` is rounded down to the task's precision, so that it tells no more than the bucket.
    pub async fn seal(&self, measurements: &[Measurement], time: Time) -> Result<Vec<SealedReport>, Error> {
        self.seal_items(&self.with_new_ids(measurements, time)).await
    }

    fn with_new_ids(&self, measurements: &[Measurement], time: Time) -> Vec<(ReportId, Time, Measurement)> {
        let time = self.task.start_of(self.task.bucket_of(time));
        measurements
            .iter()
            .map(|measurement| (ReportId(random::bytes()), time, measurement.clone()))
            .collect()
    }

    async fn seal_items(&self, items: &[(ReportId, Time, Measurement)]) -> Result<Vec<SealedReport>, Error> {
        let sharder = self.sharder().await?;
        // One invalid measurement fails the call, so find it before spending time on the others.
        items
            .iter()
            .try_for_each(|(.., measurement)| measurement.check(&self.task.vdaf))
            .map_err(Error::input)?;
        // Thousands of reports take seconds, for which the thread's other tasks must not stall.
        let seal_from = |first: usize| {
            let part = Vec::from_iter(items[first..].iter().take(REPORTS_A_PART).cloned());
            let sharder = sharder.clone();
            compute(move || sharder.reports(&part))
        };
        let mut parts =
            stream::iter((0..items.len()).step_by(REPORTS_A_PART)).map(seal_from).buffered(PARTS_AT_ONCE);
        let mut sealed = Vec::with_capacity(items.len());
        while let Some(part) = parts.next().await {
            sealed.extend(part.map_err(Error::input)?.map_err(Error::input)?);
        }
        Ok(items
            .iter()
            .zip(sealed)
            .map(|(&(id, ..), bytes)| SealedReport { id, bytes: bytes.into() })
            .collect())
    }

    /// Sends reports until each has an outcome or patience runs out. Sending a report twice is safe.
    ///
    /// A proxy may have delivered a report just before it was refused for an outdated key. Make it again
    /// under the same ID, with [`Client::sharder`].
    pub async fn send(&self, reports: &[SealedReport]) -> Vec<Result<ReportId, Error>> {
        self.send_noting(reports, &Open).await
    }

    async fn send_noting(&self, reports: &[SealedReport], gate: &dyn Gate) -> Vec<Result<ReportId, Error>> {
        let (per_part, most_at_once) = match self.task.draft.rules().uploads {
            Uploads::Bulk => (reports.len().max(1), 1),
            Uploads::Single => (1, SINGLE_REQUESTS_AT_ONCE),
        };
        let mut outcomes = Vec::with_capacity(reports.len());
        let mut parts = reports.chunks(per_part);
        // The first request goes alone, so that a Leader that is down leaves only its outcome unknown.
        let mut at_once = 1;
        while at_once > 0 && parts.len() > 0 {
            let wave = Vec::from_iter(parts.by_ref().take(at_once).map(|part| self.deliver(part, gate)));
            at_once = most_at_once;
            for (of_part, has_given_up) in join_all(wave).await {
                outcomes.extend(of_part);
                if has_given_up {
                    at_once = 0;
                }
            }
        }
        outcomes.resize(reports.len(), Err(unsent()));
        with_reports(outcomes, reports)
    }

    /// A sharder for both operators' current keys.
    ///
    /// Each key is fetched again once the lifetime that its
    /// operator gave it has passed. If the operator then cannot be reached, the key serves for half as long again.
    pub async fn sharder(&self) -> Result<Arc<Sharder>, Error> {
        let began = Instant::now();
        let Keys { leader, helper, sharder, .. } = &mut *self.keys.lock().await;
        let configs: [_; 2] = tokio::try_join!(
            self.key_of("Leader", &self.leader, self.leader_key_source(), leader, began),
            self.key_of("Helper", &self.helper, KeySource::Operator(&self.helper, &self.task), helper, began)
        )?
        .into();
        if let Some(sharder) = sharder.as_ref().filter(|sharder| *sharder.keys() == configs) {
            return Ok(sharder.clone());
        }
        // A caller that reaches two operators at one address of its own is opening its own reports.
        let is_own = self.leader.url() == self.helper.url() && self.task.leader_url != self.task.helper_url;
        if configs[0].public_key == configs[1].public_key && !is_own {
            leader.forget();
            helper.forget();
            return Err(Error::input(
                "both operators give the same key, so either could read the measurement",
            ));
        }
        let [leader, helper] = configs;
        let made = Arc::new(Sharder::new(&self.task, leader, helper).map_err(Error::input)?);
        *sharder = Some(made.clone());
        Ok(made)
    }

    /// Makes the next report fetch the operators' keys again, as it must once the Leader has called its key outdated.
    /// That says nothing about the Helper's key, which still stands in if the Helper cannot be reached.
    pub async fn forget_keys(&self) {
        let mut keys = self.keys.lock().await;
        keys.leader.forget();
        keys.helper.doubt();
    }

    /// Gets one of the Leader's resources once, directly or through the relay.
    pub(crate) async fn get(&self, resource: &str) -> Result<Response<Bytes>, Error> {
        match self.route(REQUEST_TIMEOUT) {
            Some(route) => route.send(Request::get(relay::url_of(&self.task, resource)), &[]).await,
            None => {
                self.leader
                    .send(Request::builder(), &self.leader.path(resource), Bytes::new(), REQUEST_TIMEOUT)
                    .await
            }
        }
    }

    /// The time on the Leader's reply for a path that does not exist, and that no cache has seen. It would go past a relay.
    pub(crate) async fn uncached_time(&self) -> Option<std::ops::RangeInclusive<Time>> {
        if self.relay.is_some() {
            return None;
        }
        let (path, mut time) = (self.leader.path(&format!("time/{:x}", random::number())), None);
        let note = |headers: &_| time = transport::server_time(headers);
        _ = self.leader.send_inspecting(Request::builder(), &path, Bytes::new(), REQUEST_TIMEOUT, note).await;
        time
    }

    /// Whether the task's file, or else the last reply with keys, says that the Leader runs splitsum.
    pub(crate) async fn has_splitsum_leader(&self) -> bool {
        match self.leader_software {
            Some(software) => software == LeaderSoftware::Splitsum,
            None => self.keys.lock().await.leader.key.as_ref().is_some_and(|key| key.promises_receipts),
        }
    }

    pub(crate) fn backoff(&self) -> Backoff {
        Backoff::new(self.patience)
    }

    fn leader_key_source(&self) -> KeySource<'_> {
        match self.route(REQUEST_TIMEOUT) {
            Some(route) => KeySource::Relayed(route, &self.task),
            None => KeySource::Operator(&self.leader, &self.task),
        }
    }

    async fn key_of(
        &self,
        name: &str,
        operator: &Aggregator,
        source: KeySource<'_>,
        slot: &mut KeySlot,
        began: Instant,
    ) -> Result<HpkeConfig, Error> {
        let key = slot.current(source, began, self.patience).await;
        key.map_err(|error| error.context(format!("cannot get the {name}'s key from {}", operator.url())))
    }

    fn route(&self, timeout: Duration) -> Option<Route<'_>> {
        let relay = self.relay.as_ref()?;
        Some(Route {
            relay,
            leader: &self.leader,
            key: &self.gateway_key,
            patience: self.patience,
            timeout,
            headers: None,
        })
    }

    /// Sends one upload once, directly or through the relay.
    async fn post(
        &self,
        body: &Bytes,
        timeout: Duration,
        attempt: &mut Attempt,
    ) -> Result<Response<Bytes>, Error> {
        let (head, path) = (head(self.task.draft), resource(&self.task));
        match self.route(timeout) {
            Some(route) => {
                let route = Route { headers: Some(&self.headers), ..route };
                let result = route.send(head.uri(relay::url_of(&self.task, &path)), body).await;
                // Once the relay has had the request, a failure is an unknown outcome.
                attempt.is_unsent = matches!(result, Err(Error::Retry { .. } | Error::Input(_)));
                result
            }
            None => {
                let path = self.leader.path(&path);
                let head = self.headers.iter().fold(head, |head, (name, value)| head.header(name, value));
                let head = if attempt.asks_first { head.header(EXPECT, "100-continue") } else { head };
                let result = self.leader.send_inspecting(head, &path, body.clone(), timeout, |_| {}).await;
                result.map_err(|failure| {
                    attempt.is_unavailable = failure.is_unavailable;
                    attempt.is_unsent = failure.is_unsent;
                    if failure.is(StatusCode::PAYLOAD_TOO_LARGE) {
                        self.bulk_size.note_too_large(body.len());
                    }
                    failure.of_upload()
                })
            }
        }
    }

    /// Sends `reports` in one request, once, and returns what the Leader itself has said of them.
    async fn try_once(
        &self,
        reports: &[SealedReport],
        body: &Bytes,
        timeout: Duration,
        attempt: &mut Attempt,
    ) -> Reply {
        let response = self.post(body, timeout, attempt).await?;
        let refused = check_names(read_reply(self.task.draft, &response)?, reports)?;
        // A list of refusals names reports of this request, and a relayed reply is encrypted by the gateway.
        if !refused.is_empty() || self.relay.is_some() || Receipt::of(body).is_in(response.headers()) {
            return Ok(refused);
        }
        let (source, began) = (KeySource::Operator(&self.leader, &self.task), Instant::now());
        let gives_receipts = match self.leader_software {
            Some(software) => Ok(software == LeaderSoftware::Splitsum),
            None => self.keys.lock().await.leader.promises_receipts(source, began).await,
        };
        let cause = match gives_receipts {
            Ok(false) => return Ok(refused),
            Ok(true) => {
                "an empty success has come without the Leader's receipt, so it may be a proxy's".into()
            }
            Err(error) => format!("an empty success may be a proxy's, since the keys do not come: {error}"),
        };
        Err(Error::unknown(cause))
    }

    /// Sends `reports` in as many requests as the path needs, one after another, each until it gets a final reply. Returns
    /// their outcomes, and whether patience has run out or the gate has closed.
    async fn deliver(
        &self,
        reports: &[SealedReport],
        gate: &dyn Gate,
    ) -> (Vec<Result<ReportId, Error>>, bool) {
        let mut outcomes = Vec::with_capacity(reports.len());
        // Each report has its own history, since a try may hold fewer than the one before.
        let mut deliveries = vec![Delivery::default(); reports.len()];
        let mut backoff = Backoff::new(self.patience);
        let mut timeout = REQUEST_TIMEOUT;
        let mut streak = Streak::default();
        while let rest @ [first, ..] = &reports[outcomes.len()..] {
            let sent = &rest[..rest.len().min(self.bulk_size.reports(first.bytes.len()))];
            let deliveries = &mut deliveries[outcomes.len()..];
            if !gate.admits(sent) {
                let withheld = rest.iter().zip(deliveries);
                outcomes
                    .extend(withheld.map(|(report, delivery)| delivery.outcome(&Err(unsent()), report.id)));
                return (outcomes, true);
            }
            let (body, address, began) = (join(sent), self.leader.current(), Instant::now());
            let asks_first = cfg!(not(target_family = "wasm")) && gate.asks_first(sent);
            let mut attempt = Attempt { asks_first, ..Attempt::default() };
            let reply = self.try_once(sent, &body, timeout, &mut attempt).await;
            let Attempt { is_unavailable, is_unsent, .. } = attempt;
            if !is_unsent {
                gate.note_sent(sent, &reply);
            }
            let reply = reply.map_err(|error| error.context(format!("the Leader at {}", self.leader.url())));
            deliveries[..sent.len()].iter_mut().for_each(|delivery| delivery.note(&reply));
            match &reply {
                Err(error) if error.is_transient() => {
                    self.leader.pass_over(address);
                    if sent.len() > 1 && !is_unavailable {
                        self.bulk_size.note_failure(body.len(), began.elapsed(), &mut streak);
                    } else if sent.len() == 1 && began.elapsed() >= timeout {
                        timeout += Duration::from_secs((body.len() / SLOW_BYTES_PER_SEC) as u64);
                    } else if !is_unavailable {
                        streak.note_lone_failure(body.len());
                    }
                    // One long run of chance failures would end the whole upload. A Leader that is plainly down or busy is spared.
                    let may_be_chance =
                        !is_unavailable && matches!(error, Error::Unknown { after: None, .. });
                    if backoff
                        .pause_for(if may_be_chance { reports.len() } else { 1 }, error.retry_after())
                        .await
                    {
                        continue;
                    }
                    let unsent = Err(unsent());
                    outcomes.extend(rest.iter().zip(deliveries).enumerate().map(
                        |(place, (report, delivery))| {
                            delivery.outcome(if place < sent.len() { &reply } else { &unsent }, report.id)
                        },
                    ));
                    return (outcomes, true);
                }
                // It is about the way to the Leader, so every later request would fail alike.
                Err(Error::Input(_)) => {
                    outcomes.extend(
                        rest.iter().zip(deliveries).map(|(report, it)| it.outcome(&reply, report.id)),
                    );
                    return (outcomes, true);
                }
                Err(Error::Refused(problem))
                    if problem.status == StatusCode::PAYLOAD_TOO_LARGE && sent.len() > 1 =>
                {
                    self.bulk_size.note_failure(body.len(), began.elapsed(), &mut streak);
                    continue;
                }
                _ => self.bulk_size.note_success(body.len(), began.elapsed(), &streak),
            }
            outcomes.extend(
                sent.iter()
                    .zip(deliveries)
                    .map(|(report, delivery)| delivery.outcome(&reply, report.id).map_err(discount)),
            );
            (backoff, streak) = (Backoff::new(self.patience), Streak::default());
        }
        (outcomes, false)
    }
}

/// What a report's refusal shows.
///
/// A relay or an unseen proxy may send a request twice, and pass on only the second reply. The report may then have counted
/// before, say, its batch closed. So a refusal stands only if the same bytes could not have been taken earlier. An
/// outdated key stands too, since the client must hear of it, and the report is then made again under the same ID.
pub(crate) fn discount(refusal: Error) -> Error {
    use dap::ProblemType::{InvalidMessage, ReportTooEarly, UnrecognizedTask};
    let stands = match &refusal {
        Error::Rejected(reason) => matches!(reason, Reason::InvalidMessage | Reason::ReportTooEarly),
        Error::Refused(problem) => {
            problem.status == http::StatusCode::PAYLOAD_TOO_LARGE
                || [InvalidMessage, ReportTooEarly, UnrecognizedTask].into_iter().any(|kind| problem.is(kind))
        }
        _ => true,
    };
    if stands || refusal.is_outdated_config() {
        return refusal;
    }
    refusal.in_doubt("a proxy could have delivered it earlier")
}

/// Gives each unknown outcome its report, unless it has a later one, so that the caller can send that again.
fn with_reports(
    mut outcomes: Vec<Result<ReportId, Error>>,
    reports: &[SealedReport],
) -> Vec<Result<ReportId, Error>> {
    for (outcome, sent) in outcomes.iter_mut().zip(reports) {
        if let Err(Error::Unknown { report, .. }) = outcome {
            report.get_or_insert_with(|| sent.clone());
        }
    }
    outcomes
}

/// The outcome of a report that was never tried.
fn unsent() -> Error {
    Error::Retry { cause: "not sent, since an earlier request failed".into(), after: None }
}

/// The answer to one request: the reports in it that were refused, or why all of them failed.
pub type Reply = Result<HashMap<ReportId, Reason>, Error>;

/// Believes a list of refused reports only if they are among those that were `sent`. Other bytes can read as such a
/// list, which would call every report accepted.
fn check_names(refused: HashMap<ReportId, Reason>, sent: &[SealedReport]) -> Reply {
    let named: HashSet<_> =
        sent.iter().map(|report| report.id).filter(|id| refused.contains_key(id)).collect();
    if named.len() == refused.len() { Ok(refused) } else { Err(Error::page("the Leader's reply")) }
}

/// The path of a task's uploads, below the Leader's URL.
pub fn resource(task: &Task) -> String {
    format!("tasks/{}/reports", task.id)
}

/// The method and media type of an upload.
pub fn head(draft: Draft) -> request::Builder {
    let method = match draft.rules().uploads {
        Uploads::Single => Method::PUT,
        Uploads::Bulk => Method::POST,
    };
    Request::builder()
        .method(method)
        .header(CONTENT_TYPE, HeaderValue::from_static(Media::Upload.name(draft)))
}

/// The body of one request.
pub fn join<'a>(reports: impl IntoIterator<Item = &'a SealedReport>) -> Bytes {
    reports.into_iter().map(|report| &report.bytes[..]).collect::<Vec<_>>().concat().into()
}

/// Interprets the Leader's response to an upload, whatever its status.
///
/// It believes an empty success, as DAP has it. Only a [`Client`] demands the receipt that a splitsum Leader gives.
pub fn read_reply(draft: Draft, response: &Response<Bytes>) -> Reply {
    check_status(response).map_err(Failure::of_upload)?;
    let failures = match (draft.rules().uploads, response.status(), &response.body()[..]) {
        (_, StatusCode::OK | StatusCode::CREATED, []) | (Uploads::Bulk, StatusCode::NO_CONTENT, []) => {
            Some(Vec::new())
        }
        (Uploads::Bulk, _, list @ [_, ..])
            if is_labelled(response, draft, Media::UploadErrors) != Some(false) =>
        {
            dap::upload::decode_failures(draft, list).ok()
        }
        _ => None,
    };
    failures.map(HashMap::from_iter).ok_or_else(|| Error::page("the Leader's reply"))
}

/// The history of one request over its retries, from which each report's outcome follows.
///
/// Once a try may have been stored, a later refusal does not show that the report was not counted.
#[derive(Clone, Copy, Debug, Default)]
pub struct Delivery {
    may_be_stored: bool,
}

impl Delivery {
    /// Takes in the reply to each try, the last one included.
    pub fn note(&mut self, reply: &Reply) {
        self.may_be_stored |= matches!(reply, Err(Error::Unknown { .. }));
    }

    /// What became of one report, given the reply to the last try.
    pub fn outcome(&self, last: &Reply, id: ReportId) -> Result<ReportId, Error> {
        let error = match last.as_ref().map(|rejected| rejected.get(&id)) {
            Ok(None) => return Ok(id),
            Ok(Some(&reason)) => Error::Rejected(reason),
            Err(error) => error.clone(),
        };
        if self.may_be_stored {
            return Err(error.in_doubt("an earlier try may have been stored, and the last ended in"));
        }
        Err(error)
    }
}
