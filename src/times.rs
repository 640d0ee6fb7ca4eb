//! Parsing times as people write them, and turning them into a task's buckets.

use std::time::Duration;

use admin::files::duration;
use anyhow::{Context, bail, ensure};
use dap::{Bucket, Interval, Task, Time};
use jiff::{Timestamp, civil, tz::Offset};

use crate::print;

/// A smaller number than this, but for 0, is more likely a date or an hour than Unix seconds.
const LEAST_UNIX_SECS: i64 = 1_000_000_000;

/// Reads `now`, `3h ago`, Unix seconds, RFC 3339, or a date and time without an offset, which is UTC.
pub(crate) fn parse(text: &str) -> anyhow::Result<Time> {
    parse_at(text, client::now())
}

/// A time, and whether the same words give a later one at the next run, as `3h ago` does.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    pub time: Time,
    pub is_relative: bool,
}

impl Moment {
    pub(crate) fn parse(text: &str) -> anyhow::Result<Self> {
        let now = client::now();
        let time = parse_at(text, now)?;
        Ok(Self { time, is_relative: parse_at(text, now.plus(1))? != time })
    }
}

fn parse_at(text: &str, now: Time) -> anyhow::Result<Time> {
    let text = text.trim();
    if text.eq_ignore_ascii_case("now") {
        return Ok(now);
    }
    if let Some((span, ago)) = text.split_at_checked(text.len().saturating_sub(3))
        && ago.eq_ignore_ascii_case("ago")
    {
        return Ok(now.minus(duration::parse_exact(span).map_err(anyhow::Error::msg)?.as_secs()));
    }
    let timestamp = if let Ok(secs) = text.parse() {
        ensure!(
            !(1..LEAST_UNIX_SECS).contains(&secs),
            "a number is Unix seconds, and this one is before 2001: write a date like 2027-01-05"
        );
        Timestamp::from_second(secs).context("a number is Unix seconds, and this one is too large")?
    } else if let Ok(timestamp) = text.parse() {
        ensure!(
            !may_be_range(text),
            "that could be a range of times, or a time and its offset: give one time, with its seconds if \
             it has an offset, as in 2027-01-05T09:00:00-05:00"
        );
        timestamp
    } else if let Ok(civil) = text.parse::<civil::DateTime>() {
        // The parser would drop the zone's name.
        ensure!(
            !text.contains('['),
            "a zone's name is not enough: give its offset, as in 2027-01-05T09:00:00-05:00"
        );
        Offset::UTC.to_timestamp(civil)?
    } else {
        bail!("write a time like 2027-01-05T14:00:00Z, \"2027-01-05 14:00\", 1799157600 or \"3h ago\"");
    };
    Ok(Time(timestamp.as_second().try_into().ok().context("the time is before 1970")?))
}

/// Whether a time with a negative offset also reads as a range, as `2027-01-05T09:00-10:00` does. One that has seconds on the
/// left alone, as in RFC 3339, does so only if no zone has its offset. One with a zone's name never does.
fn may_be_range(text: &str) -> bool {
    let range = text.split_once([' ', 'T', 't']).and_then(|(_, clock)| clock.split_once('-'));
    let Some((from, to)) = range.filter(|(_, to)| !to.contains('[')) else { return false };
    let has_seconds = |clock: &str| clock.chars().filter(char::is_ascii_digit).count() >= 6;
    to.get(..2) > Some("12") || !has_seconds(from) || has_seconds(to)
}

/// The bucket that starts at `time`. Collecting closes a batch for good, so no edge is guessed.
pub(crate) fn edge(task: &Task, time: Time) -> anyhow::Result<Bucket> {
    let bucket = task.bucket_of(time);
    let [before, after] = [bucket, bucket.next()].map(|bucket| print::time(task.start_of(bucket)));
    ensure!(
        task.start_of(bucket) == time,
        "{} is inside a bucket: use {before} or {after}",
        print::time(time)
    );
    Ok(bucket)
}

/// The buckets that ended most recently and add up to `span`.
pub(crate) fn last(task: &Task, span: Duration, now: Time) -> anyhow::Result<Interval> {
    let secs = span.as_secs();
    let precision = task.time_precision_secs;
    ensure!(
        secs > 0 && secs.is_multiple_of(precision),
        "--last must be a multiple of the task's time precision, {}",
        print::span(precision)
    );
    Ok(Interval { start: task.bucket_of(now.minus(secs)), end: task.bucket_of(now) })
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    const TWO_PM: Time = Time(1_799_157_600);

    pub(crate) fn hourly() -> Task {
        Task {
            id: dap::TaskId([0; 32]),
            name: "hourly".into(),
            draft: dap::Draft::V18,
            vdaf: dap::Vdaf::Count,
            leader_url: "https://leader.example/".into(),
            helper_url: "https://helper.example/".into(),
            time_precision_secs: 3600,
            min_batch_size: 1,
            options: Default::default(),
        }
    }

    #[test]
    fn every_way_of_writing_a_time_reads_alike() {
        for text in [
            "2027-01-05T14:00:00Z",
            "2027-01-05t14:00:00z",
            "2027-01-05T15:30:00+01:30",
            " 2027-01-05 14:00 ",
            "1799157600",
            "3h ago",
            "180 min AGO",
        ] {
            assert_eq!(parse_at(text, TWO_PM.plus(3 * 3600)).unwrap(), TWO_PM, "{text}");
        }
    }

    #[test]
    fn milliseconds_a_zone_without_its_offset_and_nonsense_are_refused() {
        for text in [
            "1799157600000",
            "-5",
            "yesterday-ish",
            "2027-13-01",
            "3M ago",
            "1month ago",
            "2 Years ago",
            "1y3d ago",
            "",
            "2027-01-05T09:00[America/Bogota]",
            "2027-01-05[Asia/Tokyo]",
        ] {
            assert!(parse_at(text, TWO_PM).is_err(), "{text}");
        }
    }

    #[test]
    fn a_range_is_no_offset_and_a_date_is_no_count_of_seconds() {
        for text in [
            "2027-01-05 09:00-10:00",
            "2027-01-05 22:00-06:00",
            "2027-01-05T14:00-15:00",
            "2027-01-05T14:00:00-15:00",
            "2027-01-05T09:00-10:00",
            "2027-01-05T22:00-06:00",
            "2027-01-05T09-10",
            "20270105T0900-1000",
            "2027-01-05T09:00:00-10:00:00",
            "2027-01-05 09:00:00-10:00:00",
            "2027-01-05 14-15",
            "2027-01-05 14:00-15",
            "2027-01-05 23:00-00:00",
            "2027-01-05 23:00-01:00",
            "2027-01-05 23:00-24:00",
            "20270105",
            "14",
        ] {
            assert!(parse_at(text, TWO_PM).is_err(), "{text}");
        }
        for text in [
            "2027-01-05 04:00:00-10:00",
            "2027-01-05T04:00:00-10:00",
            "2027-01-05T09:00:00.000-05:00",
            "20270105T090000-0500",
            "2027-01-05T15:00+01:00",
            "2027-01-05T09:00-05:00[America/Bogota]",
        ] {
            assert_eq!(parse_at(text, TWO_PM).unwrap(), TWO_PM, "{text}");
        }
        let message = parse_at("2027-01-05T09:00-10:00", TWO_PM).unwrap_err().to_string();
        assert!(message.contains("could be a range"), "{message}");
        assert_eq!(parse_at("0", TWO_PM).unwrap(), Time(0));
    }

    #[test]
    fn last_leaves_out_the_bucket_that_is_still_open() {
        let task = hourly();
        let now = TWO_PM.plus(59);
        let interval = last(&task, Duration::from_secs(3 * 3600), now).unwrap();
        assert_eq!(
            [interval.start, interval.end].map(|edge| task.start_of(edge)),
            [TWO_PM.minus(10_800), TWO_PM]
        );
        assert!(last(&task, Duration::from_secs(5400), now).is_err());
    }

    #[test]
    fn a_time_inside_a_bucket_is_refused_with_both_edges() {
        let message = edge(&hourly(), TWO_PM.plus(60)).unwrap_err().to_string();
        assert!(message.contains("14:00:00Z or 2027-01-05T15:00:00Z"), "{message}");
    }
}
