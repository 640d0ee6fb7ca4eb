//! Whether values may be dated now. A value that has been sent keeps its date for good, so it is lost if that is a bad one.
//!
//! The date is always the device's own. A Leader that gave it could put one device in a bucket of its own.

use std::ops::RangeInclusive;

use bytes::Bytes;
use dap::{HpkeConfig, Time};
use http::Request;
use transport::{probe::Probe, server_time};

use super::rounded;
use crate::{Client, Error, aggregator::REQUEST_TIMEOUT, runtime::own_site};

/// How far the device's clock may be from that of a Leader which answers no [`Probe`].
const MAX_SKEW_SECS: u64 = 300;

/// A date against which nothing is known.
#[derive(Clone, Copy)]
pub(super) struct Clearance {
    pub date: Time,
    /// The Leader has said that it would store such a report. Otherwise something has only answered at its address.
    pub is_promised: bool,
}

/// Asks the Leader about the present bucket, for as long as the client's patience lasts.
pub(super) async fn clear(client: &Client) -> Result<Clearance, Error> {
    let mut backoff = client.backoff();
    loop {
        match ask(client).await {
            Ok(clearance) => return Ok(clearance),
            Err(error) if backoff.wait(&error).await => {}
            Err(Error::Unknown { cause, after, .. } | Error::Retry { cause, after }) => {
                return Err(Error::Retry { cause, after }.context("the Leader cannot store reports now"));
            }
            Err(error) => {
                return Err(error.context("the Leader takes no report that this device's clock dates now"));
            }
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
        None => time_of_own_site().await.map(RangeInclusive::into_inner),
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

/// A browser hides the Leader's `Date` from a page unless the Leader exposes it, but never that of the page's own site.
/// That only shows how late it is at least, since a service worker may answer with an old reply.
async fn time_of_own_site() -> Option<RangeInclusive<Time>> {
    let (http, url) = own_site()?;
    let reply = http.send(Request::head(url).body(Bytes::new()).ok()?, REQUEST_TIMEOUT).await;
    Some(*server_time(reply.ok()?.headers())?.start()..=Time(u64::MAX))
}
