//! `collect --follow`: collects each bucket as it ends, and joins a short one to those after it.
//!
//! The follower has one request at a time, which starts where its last batch ended.
//! - Its end grows by a bucket when the batch is short and that bucket has ended.
//! - Its end is searched for when it overlaps a closed batch. That may be the follower's own, since a request can be
//!   sealed just before its withdrawal arrives, or one that an earlier follower or another collector closed.
//! - Its start moves only past a batch that has been printed, or past buckets of which the Leader has shown that they
//!   give none. Nothing is skipped by its age, and nothing on one refusal.

use std::time::Duration;

use anyhow::Result;
use client::{Batch, CollectionJob};
use dap::{Bucket, Interval};

use super::{
    ask::{Asker, Outcome, REFUSAL_LASTS},
    output::{self, Format},
    position::{self, PositionFile},
};
use crate::print::say;

/// By age alone, no bucket expires sooner than this after its end.
const MIN_EXPIRY_SECS: u64 = 86_400;
/// How many expired buckets, at most, share one wait for their confirmation.
const EXPIRED_AT_ONCE: u64 = 1000;

/// Follows one task.
pub(super) struct Follower<'a> {
    pub leader: Asker<'a>,
    pub position: PositionFile<'a>,
    pub format: Format,
}

/// Buckets that seem to give no result.
struct Gap {
    /// What to say of them, a line each.
    lines: Vec<String>,
    /// The request after them.
    next: Interval,
}

impl Follower<'_> {
    /// Goes on from the position file, or else from the bucket `first`. It ends only with an error.
    pub(super) async fn run(mut self, first: Bucket) -> Result<()> {
        let mut job = match self.position.load()? {
            Some(job) => job,
            None => {
                if self.format == Format::Csv {
                    position::print_unless_last(format!("{}\n", output::CSV_HEADER).as_bytes())?;
                }
                CollectionJob::new(Interval::of(first))
            }
        };
        // It is false once a longer request has overlapped a closed batch.
        let mut may_grow = true;
        // The buckets before this one were found to give no result, and have been given time since.
        let mut doubted_until = Bucket(0);
        loop {
            let query @ Interval { start, end } = job.query;
            if let Some((found, batch)) =
                self.position.ahead().filter(|(found, _)| found.start == start).cloned()
            {
                self.position.save(&CollectionJob::new(found))?;
                (job, may_grow) = (self.print(found, &batch)?, true);
                continue;
            }
            self.leader.withdraw_if_early(&mut job).await;
            self.position.save(&job)?;
            self.leader.wait_until_due(end).await;
            let outcome = self.leader.ask(job, may_grow, |job| self.position.save(job)).await?;
            let name = self.leader.name(query);
            let gap = |line, next| Some(Gap { lines: vec![line], next });
            let is_expired = matches!(outcome, Outcome::Expired);
            let mut next = query;
            let gap = match outcome {
                Outcome::Released(batch) => {
                    // A result ends whatever was in doubt, so a later gap is confirmed afresh.
                    (job, may_grow, doubted_until) = (self.print(query, &batch)?, true, Bucket(0));
                    continue;
                }
                Outcome::Lost(reason) => {
                    say!("skipped: {reason} {name}");
                    (next, may_grow) = (Interval::of(end), true);
                    None
                }
                Outcome::Stuck(reason) if may_grow => {
                    say!("{name} {reason}: joining it to the next bucket");
                    next.end = end.next();
                    None
                }
                Outcome::Stuck(reason) => gap(
                    format!("{name} {reason}, and the next bucket is in another batch"),
                    Interval::of(end),
                ),
                Outcome::Expired => gap(
                    format!("{} has expired", self.leader.name(Interval::of(start))),
                    Interval { start: start.next(), end: end.max(start.next().next()) },
                ),
                Outcome::Hidden => match self.find_visible(query).await? {
                    Some(found) => {
                        let name = self.leader.name(Interval { start, end: found.start });
                        gap(
                            format!("{name} has expired: the Leader hides each request that starts in it"),
                            found,
                        )
                    }
                    None => {
                        tokio::time::sleep(REFUSAL_LASTS).await;
                        None
                    }
                },
                Outcome::Overlaps if end > start.next() => {
                    (next.end, may_grow) = (Bucket(end.0 - 1), false);
                    None
                }
                Outcome::Overlaps => {
                    let found = self.find_next(start).await?;
                    let line = |bucket| {
                        let name = self.leader.name(Interval::of(Bucket(bucket)));
                        format!("{name} is inside a batch that was collected with other edges")
                    };
                    may_grow = true;
                    if found.start == start {
                        next = found;
                        None
                    } else {
                        Some(Gap { lines: Vec::from_iter((start.0..found.start.0).map(line)), next: found })
                    }
                }
            };
            match gap {
                Some(gap) if gap.next.start <= doubted_until => {
                    gap.lines.iter().for_each(|line| say!("skipped: {line}"));
                    (next, may_grow) = (gap.next, true);
                }
                Some(gap) => {
                    say!("no result for {name}: asking once more before going on");
                    doubted_until = gap.next.start;
                    if is_expired {
                        doubted_until = self.end_of_expired(doubted_until).await?;
                    }
                    tokio::time::sleep(REFUSAL_LASTS + Duration::from_secs(1)).await;
                }
                None => {}
            }
            job = CollectionJob::new(next);
        }
    }

    /// Prints a batch once, moves the position past it, and returns the next request.
    fn print(&mut self, query: Interval, batch: &Batch) -> Result<CollectionJob> {
        let mut text = Vec::new();
        let next = CollectionJob::new(Interval::of(query.end));
        output::batch(&mut text, self.format, self.leader.task(), query, batch)?;
        self.position.print_and_advance(&text, &next)?;
        Ok(next)
    }

    /// The first request from `start` on that overlaps nothing, given that `start` is part of a longer closed batch.
    ///
    /// DAP tells no batch's edges, so they are tried. A request that begins inside a batch with a result can close nothing.
    async fn find_next(&mut self, start: Bucket) -> Result<Interval> {
        // Mostly the batch begins right here, and has ended.
        let latest = self.leader.task().bucket_of(client::now());
        for end in (start.0 + 2..=latest.0).map(Bucket) {
            if !self.overlaps(Interval { start, end }).await? {
                return Ok(Interval { start, end });
            }
        }
        // Otherwise closed batches follow one another up to an edge: a bucket that is in no longer batch, or has yet to end.
        let mut edge = start;
        loop {
            edge = edge.next();
            self.leader.wait_until_due(edge).await;
            let is_due = self.leader.is_due(edge.next());
            let is_alone = is_due && !self.overlaps(Interval::of(edge)).await?;
            if is_alone || !is_due {
                if let Some(first) = self.first_batch_within(Interval { start, end: edge }).await? {
                    return Ok(first);
                }
                self.leader.wait_until_due(edge.next()).await;
                if is_alone || !self.overlaps(Interval::of(edge)).await? {
                    return Ok(Interval::of(edge));
                }
            }
        }
    }

    /// Walks back from the end of `span`, from each closed batch to the one before. Returns the earliest that lies within it.
    async fn first_batch_within(&mut self, span: Interval) -> Result<Option<Interval>> {
        let (mut first, mut end) = (None, span.end);
        for start in (span.start.0..span.end.0).rev().map(Bucket) {
            if end > start.next() && !self.overlaps(Interval { start, end }).await? {
                (first, end) = (Some(Interval { start, end }), start);
            }
        }
        Ok(first)
    }

    /// The first request that the Leader answers, among those that start later than the `hidden` one and have ended.
    ///
    /// Its answer shows that polls get through, so it is the Leader that hides the others. A Leader that has closed one of
    /// those for its request calls a narrower one an overlap, and then nothing is found.
    ///
    /// Such a Leader closes the batch that it is asked for. It may hide that too by the time that the earlier buckets have been
    /// asked for once more. So the request is seen through like any other, and its result is kept with the position.
    async fn find_visible(&mut self, hidden: Interval) -> Result<Option<Interval>> {
        if let Some((found, _)) = self.position.ahead() {
            return Ok(Some(*found));
        }
        let Interval { mut start, mut end } = hidden;
        start = start.next();
        loop {
            end = end.max(start.next());
            if !self.leader.is_due(end) {
                return Ok(None);
            }
            let query = Interval { start, end };
            let outcome = match self.leader.probe(query).await? {
                Some(Outcome::Hidden | Outcome::Expired) => {
                    start = start.next();
                    continue;
                }
                Some(Outcome::Stuck(_)) => {
                    end = end.next();
                    continue;
                }
                Some(Outcome::Overlaps) => return Ok(None),
                Some(outcome) => outcome,
                None => self.leader.ask(CollectionJob::new(query), true, |_| Ok(())).await?,
            };
            if let Outcome::Released(batch) = outcome {
                self.position.keep_ahead(query, batch)?;
            }
            return Ok(Some(query));
        }
    }

    async fn overlaps(&mut self, query: Interval) -> Result<bool> {
        Ok(matches!(self.leader.probe(query).await?, Some(Outcome::Overlaps)))
    }

    /// The end of the run of expired buckets that begins at `from`, which may be empty.
    async fn end_of_expired(&mut self, from: Bucket) -> Result<Bucket> {
        let mut end = from;
        loop {
            // A Leader gives the same refusal for every bucket if it has another time precision than this file. Unless
            // the task's ID rules that out, an early expiry is believed only once a later bucket has been taken.
            let task = self.leader.task();
            let needs_proof =
                !task.binds_parameters() && client::now() < task.start_of(end).plus(MIN_EXPIRY_SECS);
            if !needs_proof && (!self.leader.is_due(end.next()) || end.0 - from.0 >= EXPIRED_AT_ONCE) {
                return Ok(end);
            }
            self.leader.wait_until_due(end.next()).await;
            if !matches!(self.leader.probe(Interval::of(end)).await?, Some(Outcome::Expired)) {
                return Ok(end);
            }
            end = end.next();
        }
    }
}
