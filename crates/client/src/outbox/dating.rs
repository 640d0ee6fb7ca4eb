//! Whether values may be dated now, or again. A value that has been sent keeps its date unless the Leader shows that it has
//! not counted, so it can be lost if that is a bad one.
//!
//! The date is always the device's own. A Leader that gave it could put one device in a bucket of its own.

use std::{collections::HashMap, ops::RangeInclusive, time::Duration};

use bytes::Bytes;
use dap::{HpkeConfig, ReportId, Time};
use http::Request;
use transport::{
    probe::{Probe, Uncounted},
    server_time,
};

use super::rounded;
use crate::{
    Client, Error,
    aggregator::REQUEST_TIMEOUT,
    runtime::{may_have_service_worker, own_site, sleep},
};

/// How far the device's clock may be from that of a Leader which answers no [`Probe`].
const MAX_SKEW_SECS: u64 = 300;

/// After this long, a fresh reply has a later `Date`.
const DATE_TICK: Duration = Duration::from_millis(1100);

/// A date against which nothing is known.
#[derive(Clone, Copy)]
pub(super) struct Clearance {
    pub date: Time,
    /// The Leader has said that it would store such a report. Otherwise something has only answered at its address.
    pub is_promised: bool,
}

/// Asks the Leader about the present bucket.
pub(super) async fn clear(client: &Client) -> Result<Clearance, Error> {
    patiently(client, || ask(client)).await.map_err(|error| match error {
        Error::Unknown { cause, after, .. } | Error::Retry { cause, after } => {
            Error::Retry { cause, after }.context("the Leader cannot store reports now")
        }
        error => error.context("the Leader takes no report that this device's clock dates now"),
    })
}

/// Repeats a question for as long as the client's patience lasts.
async fn patiently<T, F: Future<Output = Result<T, Error>>>(
    client: &Client,
    ask: impl Fn() -> F,
) -> Result<T, Error> {
    let mut backoff = client.backoff();
    loop {
        match ask().await {
            Err(error) if backoff.wait(&error).await => {}
            answer => return answer,
        }
    }
}

async fn ask(client: &Client) -> Result<Clearance, Error> {
    let task = client.task();
    let date = rounded(task, crate::now());
    let probe = Probe::new(date);
    let resource = if client.has_splitsum_leader().await {
        probe.resource(task.id)
    } else {
        task.hpke_config_resource()
    };
    let reply = client.get(&resource).await?;
    if probe.receipt().is_in(reply.headers()) {
        return Ok(Clearance { date, is_promised: true });
    }
    HpkeConfig::decode_list(reply.body()).map_err(|_| Error::page("keys"))?;
    let fits = |(earliest, latest): (Time, Time)| {
        (rounded(task, earliest.minus(MAX_SKEW_SECS))..=latest.plus(MAX_SKEW_SECS)).contains(&date)
    };
    let time = match server_time(reply.headers()).map(RangeInclusive::into_inner) {
        None => time_of_own_site(date).await,
        // Whether the date is good depends on what the cache has done to `Date`. Failing a fresh one, it is taken to follow RFC 9111.
        Some((dated, aged))
            if fits((dated, aged)) && ![dated, aged].into_iter().all(|end| fits((end, end))) =>
        {
            let time = client.uncached_time().await.map_or(aged, |time| *time.end());
            Some((time, time))
        }
        time => time,
    };
    let Some((earliest, latest)) = time.filter(|&time| !fits(time)) else {
        return Ok(Clearance { date, is_promised: false });
    };
    let now = crate::now();
    Err(Error::input(format!("their clocks differ by {} s", now.clamp(earliest, latest).0.abs_diff(now.0))))
}

/// Asks about reports whose dates the Leader has refused. It returns those that have surely not counted, and those for which
/// the answer has yet to come, with the cause. After one `failure`, it asks no more.
pub(super) async fn uncounted(
    client: &Client,
    mut refused: Vec<(Time, ReportId)>,
    failure: &mut Option<Error>,
) -> HashMap<ReportId, Result<(), Error>> {
    let mut answers = HashMap::new();
    // Noise protects a value from a Leader that lies, but only while it is in one batch. Without noise, such a Leader can
    // already read it, by padding its batch.
    let has_noise = client.task().noise_scales().is_some();
    if refused.is_empty() || has_noise || !client.has_splitsum_leader().await {
        return answers;
    }
    refused.sort_unstable();
    for part in refused.chunk_by(|a, b| a.0 == b.0).flat_map(|dated| dated.chunks(Uncounted::MAX_IDS)) {
        let ids = Vec::from_iter(part.iter().map(|&(_, id)| id));
        let said = match failure.take() {
            Some(error) => Err(error),
            None => patiently(client, || ask_uncounted(client, part[0].0, &ids)).await,
        };
        match said {
            Ok(uncounted) => answers.extend(uncounted.into_iter().map(|id| (id, Ok(())))),
            Err(error) => {
                let cause = error.clone().context("cannot tell yet whether a refused report has counted");
                answers.extend(ids.into_iter().map(|id| (id, Err(cause.clone()))));
                *failure = Some(error);
            }
        }
    }
    answers
}

async fn ask_uncounted(client: &Client, date: Time, ids: &[ReportId]) -> Result<Vec<ReportId>, Error> {
    let asked = Uncounted { probe: Probe::new(date), ids: ids.into() };
    let reply = client.get(&asked.resource(client.task().id)).await?;
    if asked.probe.receipt().is_in(reply.headers()) && reply.body().len() == ids.len() {
        return Ok(ids
            .iter()
            .zip(reply.into_body())
            .filter(|&(_, byte)| byte == 1)
            .map(|(&id, _)| id)
            .collect());
    }
    // A Leader that does not know the question gives its keys.
    HpkeConfig::decode_list(reply.body()).map(|_| Vec::new()).map_err(|_| Error::page("the Leader's answer"))
}

/// A browser hides the Leader's `Date` from a page unless the Leader exposes it, but never that of the page's own site.
/// A service worker may answer with an old reply, which only shows how late it is at least. So if the device's `date` is later,
/// a second reply must show that the site's moves.
async fn time_of_own_site(date: Time) -> Option<(Time, Time)> {
    let ask = || async {
        let (http, url) = own_site()?;
        let reply = http.send(Request::head(url).body(Bytes::new()).ok()?, REQUEST_TIMEOUT).await;
        server_time(reply.ok()?.headers()).map(RangeInclusive::into_inner)
    };
    let (earliest, latest) = ask().await?;
    if !may_have_service_worker() || date <= latest.plus(MAX_SKEW_SECS) {
        return Some((earliest, latest));
    }
    sleep(DATE_TICK).await;
    // A cached reply that has been replaced in between leaps, and may still be old.
    let is_live = |&(later, _): &(Time, Time)| {
        earliest < later && later <= earliest.plus(2 * REQUEST_TIMEOUT.as_secs())
    };
    ask().await.filter(is_live).or(Some((earliest, Time(u64::MAX))))
}
