//! A client's cache of the operators' HPKE keys.
//!
//! A report that is encrypted to a key which the Helper has dropped is lost in silence: the Leader cannot tell, and
//! accepts it. So a key is used only while its operator has promised to keep it. Both drafts ask operators to take
//! reports under a key for twice the lifetime that they gave it in `Cache-Control`.

use std::time::Duration;

use bytes::Bytes;
use dap::{HpkeConfig, Media, Task, Time};
use http::{
    HeaderMap, Request, Response,
    header::{AGE, CACHE_CONTROL, CONTENT_TYPE},
};
use serde::{Deserialize, Serialize};
use transport::{
    oblivious::{self, GATEWAY_PATH},
    receipt::PROMISE_HEADER,
};

use crate::{
    Aggregator, Backoff, Error,
    aggregator::REQUEST_TIMEOUT,
    error::is_labelled,
    relay::{Route, url_of},
    runtime::{Instant, timeout},
};

/// The lifetime of a key whose operator names none.
const DEFAULT_LIFETIME_SECS: u64 = 3600;
/// How long a report waits for a fresh key, when an older one can stand in.
const REVALIDATION_TIMEOUT: Duration = Duration::from_secs(2);
/// After a failed fetch, the older key stands in for this long before a report waits for the operator again.
const REVALIDATION_GAP_SECS: u64 = 60;
/// How long a gateway's key is used, whatever the Leader says. With a short lifetime, it would see the address before each upload.
const GATEWAY_LIFETIME_SECS: u64 = 86_400;

/// The keys that a [`crate::Client`] has fetched, for a later client of the same task.
///
/// It holds no secret. But whoever can change it can read the measurements, so store it where only you can write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedKeys {
    pub(crate) task: Task,
    pub(crate) leader: Option<FetchedKey>,
    pub(crate) helper: Option<FetchedKey>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) gateway: Option<FetchedKey>,
}

/// One operator's key, with its lifetime. Times are by this machine's wall clock, which goes on during a suspend.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FetchedKey {
    config: HpkeConfig,
    fetched_at: Time,
    /// Until then it is used without asking the operator.
    fresh_until: Time,
    /// Until then it stands in while the operator cannot be reached.
    usable_until: Time,
    /// Its operator is a Leader that gives [receipts](transport::receipt).
    #[serde(default)]
    pub(crate) promises_receipts: bool,
}

impl FetchedKey {
    /// Reads the lifetime from the headers of the reply to a request made at `fetched_at` (RFC 9111).
    fn new(config: HpkeConfig, headers: &HeaderMap, fetched_at: Time) -> Self {
        let mut lifetime_secs = DEFAULT_LIFETIME_SECS;
        let mut may_be_kept = true;
        let mut may_be_stale = true;
        let lines = headers.get_all(CACHE_CONTROL).iter().filter_map(|line| line.to_str().ok());
        for directive in lines.flat_map(|line| line.split(',')) {
            let (name, value) = directive.split_once('=').unwrap_or((directive, ""));
            match name.trim().to_ascii_lowercase().as_str() {
                "max-age" => lifetime_secs = value.trim().trim_matches('"').parse().unwrap_or(0),
                "no-store" | "no-cache" => may_be_kept = false,
                "must-revalidate" => may_be_stale = false,
                _ => {}
            }
        }
        let lifetime_secs = if may_be_kept { lifetime_secs } else { 0 };
        // The reply may already have spent part of its life in a shared cache.
        let age_secs = headers.get(AGE).and_then(|age| age.to_str().ok()?.parse().ok()).unwrap_or(0);
        let fresh_until = fetched_at.minus(age_secs).plus(lifetime_secs);
        // The operator keeps the key for one more lifetime. Half of that is left for the report to reach it.
        let usable_until = fresh_until.plus(if may_be_stale { lifetime_secs / 2 } else { 0 });
        let promises_receipts = headers.contains_key(PROMISE_HEADER);
        Self { config, fetched_at, fresh_until, usable_until, promises_receipts }
    }

    /// A gateway's key never stands in, since a Leader that fails its fetch would then be asked again before each minute's uploads.
    fn of_gateway(config: HpkeConfig, fetched_at: Time) -> Self {
        let until = fetched_at.plus(GATEWAY_LIFETIME_SECS);
        Self { config, fetched_at, fresh_until: until, usable_until: until, promises_receipts: false }
    }

    /// If the clock has gone back past the fetch, the key's age is unknown, and it is not used.
    fn is_before(&self, deadline: Time, now: Time) -> bool {
        (self.fetched_at..deadline).contains(&now)
    }
}

impl Aggregator {
    /// The operator's most preferred key among those that this library can use.
    pub async fn hpke_config(&self, task: &Task, patience: Duration) -> Result<HpkeConfig, Error> {
        Ok(KeySource::Operator(self, task).fetch(patience, Caches::Trusted).await?.config)
    }

    /// All of the operator's keys, the most preferred first.
    pub async fn hpke_configs(&self, task: &Task, patience: Duration) -> Result<Vec<HpkeConfig>, Error> {
        Ok(KeySource::Operator(self, task).fetch_all(patience, Caches::Trusted).await?.0)
    }
}

/// Where a key is fetched from.
#[derive(Clone, Copy)]
pub(crate) enum KeySource<'a> {
    /// An operator, for its key for a task.
    Operator(&'a Aggregator, &'a Task),
    /// The Leader, for its key for a task, through a relay.
    Relayed(Route<'a>, &'a Task),
    /// The Leader, for its gateway's key.
    Gateway(&'a Aggregator),
}

/// Whether a cache before an operator may answer in its place.
#[derive(Clone, Copy)]
enum Caches {
    Trusted,
    Bypassed,
}

impl Caches {
    async fn get(self, operator: &Aggregator, mut path: String) -> Result<Response<Bytes>, Error> {
        let mut head = Request::builder();
        if matches!(self, Self::Bypassed) {
            // Some caches ignore the header, and others the query. The number is random, so it names no client.
            head = head.header(CACHE_CONTROL, "no-cache");
            let mark = if path.contains('?') { '&' } else { '?' };
            path = format!("{path}{mark}fresh={}", transport::random::number());
        }
        operator.send(head, &path, Bytes::new(), REQUEST_TIMEOUT).await
    }
}

impl KeySource<'_> {
    async fn ask(self, caches: Caches) -> Result<Response<Bytes>, Error> {
        match self {
            Self::Operator(operator, task) => {
                caches.get(operator, operator.path(&task.hpke_config_resource())).await
            }
            Self::Relayed(route, task) => {
                route.send(Request::get(url_of(task, &task.hpke_config_resource())), &[]).await
            }
            Self::Gateway(leader) => caches.get(leader, GATEWAY_PATH.into()).await,
        }
    }

    /// The keys in a reply. One that holds none, and does not claim to, is not the operator's.
    fn decode(self, response: &Response<Bytes>) -> Result<Vec<HpkeConfig>, Error> {
        let (configs, is_claimed) = match self {
            Self::Gateway(_) => (
                oblivious::decode_keys(response.body()).map(|key| vec![key]),
                response.headers().get(CONTENT_TYPE).map(|name| name == oblivious::KEYS_TYPE),
            ),
            Self::Operator(_, task) | Self::Relayed(_, task) => (
                HpkeConfig::decode_list(response.body()),
                is_labelled(response, task.draft, Media::HpkeConfigList),
            ),
        };
        configs
            .map_err(|fault| if is_claimed == Some(true) { Error::reply(fault) } else { Error::page("keys") })
    }

    /// Fetches the key. If it is a `doubted` one again, a cache may have kept it, so the operator itself is asked too.
    /// DAP does not define that second request, so nothing depends on its success.
    async fn fetch_after(self, doubted: &[HpkeConfig], patience: Duration) -> Result<FetchedKey, Error> {
        let key = self.fetch(patience, Caches::Trusted).await?;
        if !doubted.contains(&key.config) {
            return Ok(key);
        }
        Ok(self.fetch(Duration::ZERO, Caches::Bypassed).await.unwrap_or(key))
    }

    /// The keys, the reply that holds them, and when it was asked for.
    async fn fetch_all(
        self,
        patience: Duration,
        caches: Caches,
    ) -> Result<(Vec<HpkeConfig>, Response<Bytes>, Time), Error> {
        let mut backoff = Backoff::new(patience);
        loop {
            let asked_at = crate::now();
            match self.ask(caches).await.and_then(|response| Ok((self.decode(&response)?, response))) {
                Ok((configs, response)) => return Ok((configs, response, asked_at)),
                Err(error) if backoff.wait(&error).await => {}
                Err(Error::Unknown { cause, after, .. }) => return Err(Error::Retry { cause, after }),
                Err(error) => return Err(error),
            }
        }
    }

    async fn fetch(self, patience: Duration, caches: Caches) -> Result<FetchedKey, Error> {
        let (configs, response, asked_at) = self.fetch_all(patience, caches).await?;
        let usable = configs.into_iter().find(HpkeConfig::is_usable);
        let config =
            usable.ok_or_else(|| Error::reply("no HPKE key is a usable one of a standard cipher suite"))?;
        Ok(match self {
            Self::Gateway(_) => FetchedKey::of_gateway(config, asked_at),
            _ => FetchedKey::new(config, response.headers(), asked_at),
        })
    }
}

/// Where a client keeps one key. Its callers take turns at it, so that only one of them asks the operator.
#[derive(Default)]
pub(crate) struct KeySlot {
    pub key: Option<FetchedKey>,
    /// The last fetch that failed, and when it ended.
    failure: Option<(Instant, Error)>,
    /// The keys that were in use when a report was refused as outdated, and that no fetch has ended with since. Requests that
    /// were under way together are refused one after another, so the newest need not be the outdated one.
    doubted: Vec<HpkeConfig>,
}

impl From<Option<FetchedKey>> for KeySlot {
    fn from(key: Option<FetchedKey>) -> Self {
        Self { key, ..Self::default() }
    }
}

impl KeySlot {
    /// Makes the next report ask the operator first, since the key may be outdated.
    pub(crate) fn doubt(&mut self) {
        if let Some(key) = &mut self.key {
            key.fresh_until = key.fetched_at;
            self.doubted.retain(|other| *other != key.config);
            self.doubted.push(key.config.clone());
        }
    }

    /// The same for a key that surely is outdated, and so may not stand in.
    pub(crate) fn forget(&mut self) {
        self.doubt();
        self.key = None;
    }

    /// Whether the Leader that is `source` promises receipts. That holds for as long as its key does, since a proxy that
    /// answers in its place may serve a copy of the key too.
    pub(crate) async fn promises_receipts(
        &mut self,
        source: KeySource<'_>,
        began: Instant,
    ) -> Result<bool, Error> {
        let is_promised = |slot: &Self| slot.key.as_ref().map(|key| key.promises_receipts);
        // A client that only sends stored reports has no key yet, and nothing else renews the one that it gets.
        if is_promised(self) != Some(false) {
            self.current(source, began, Duration::ZERO).await?;
        }
        Ok(is_promised(self) == Some(true))
    }

    /// The operator's key for a report made now: the one that is here if that will do, or else one that replaces it.
    /// `patience` counts from when the caller `began` to wait for its turn.
    pub(crate) async fn current(
        &mut self,
        source: KeySource<'_>,
        began: Instant,
        patience: Duration,
    ) -> Result<HpkeConfig, Error> {
        let now = crate::now();
        let patience = patience.saturating_sub(began.elapsed());
        let fetched = match self.key.as_mut().filter(|key| key.is_before(key.usable_until, now)) {
            None => match &self.failure {
                // This caller has waited out another's fetch, which stands for its own.
                Some((ended, error)) if patience.is_zero() && *ended > began => return Err(error.clone()),
                _ => {
                    let fetched = source.fetch_after(&self.doubted, patience).await;
                    fetched.inspect_err(|error| self.failure = Some((Instant::now(), error.clone())))?
                }
            },
            Some(key) if key.is_before(key.fresh_until, now) => return Ok(key.config.clone()),
            Some(key) => {
                let fetch = source.fetch_after(&self.doubted, patience.min(REVALIDATION_TIMEOUT / 4));
                // A doubted key may only be refused again, so a slow link gets its time.
                let limit = match self.doubted.contains(&key.config) {
                    true => patience.clamp(REVALIDATION_TIMEOUT, REQUEST_TIMEOUT),
                    false => REVALIDATION_TIMEOUT,
                };
                match timeout(limit, fetch).await {
                    Ok(Ok(fetched)) => fetched,
                    // An operator that answers with a refusal may have dropped the task, and its key with it.
                    Ok(Err(error)) if !error.is_transient() => return Err(error),
                    _ => {
                        key.fresh_until = now.plus(REVALIDATION_GAP_SECS).min(key.usable_until);
                        return Ok(key.config.clone());
                    }
                }
            }
        };
        self.doubted.retain(|other| *other != fetched.config);
        Ok(self.key.insert(fetched).config.clone())
    }
}
