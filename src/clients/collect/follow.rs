//! `collect --follow`: the polls, waits and files around the library's [`Follower`], which makes every decision.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result};
use client::{
    Backoff, Collector, Error,
    follow::{Answer, Follower, Step},
};
use dap::{Bucket, ProblemType};

use super::{Args, Narrator, output, position::PositionFile, seen::SeenResults, sink::Sink, wait_until};
use crate::print::say;

/// The least wait between polls while the follower is blocked, which may last for days.
const BLOCKED_GAP: Duration = Duration::from_secs(3);

/// Goes on from the position at `path`, or else from the bucket `first`, until the task has ended. The follower is left in
/// `kept`, since its last request may stand.
pub(super) async fn run(
    args: &Args,
    collector: Collector,
    mut seen: SeenResults,
    path: &Path,
    first: Option<Bucket>,
    kept: &mut Option<Follower>,
) -> Result<()> {
    let task = &collector.task().clone();
    let skip_to = args.skip_edge(task)?;
    let present = task.bucket_of(client::now());
    let settings = args.settings(task, args.source.leader_traits()?)?;
    let usual = Bucket(if task.is_leader_selected() { 1 } else { present.0.saturating_sub(1) });
    let first = || args.first_position(task, &settings, first.unwrap_or(usual));
    let mut file = PositionFile::open(path, args.printer(task), Sink::standard()?, first).await?;
    let follower = kept.insert(Follower::new(task.clone(), settings, file.position().clone()));
    if let Some(entry) = skip_to.and_then(|edge| follower.skip_to(edge)) {
        file.record(entry, follower.position())?;
    }

    let mut leader = Leader { args, collector, is_under_way: false };
    loop {
        seen.guard(task, follower.job())?;
        let query = follower.query();
        let (mut narrator, mut backoff) = (Narrator::new(task, query), Backoff::new(Duration::MAX));
        // A blocked follower may go round the same few requests, which is said only once.
        let mut is_blocked = false;
        let (entry, job) = loop {
            file.save(follower.position())?;
            leader.is_under_way |= client::now() < follower.due_at();
            wait_until(follower.due_at()).await;
            let asked = output::name(task, follower.query());
            let answer = leader.poll(follower).await.with_context(|| format!("no result for {asked}"))?;
            let job = follower.job().clone();
            match follower.hear(answer, client::now()) {
                Step::Record(entry) => break (entry, job),
                Step::Reshaped(_) if is_blocked => {}
                Step::Reshaped(reason) => {
                    say!("{asked} {reason}");
                    backoff = Backoff::new(Duration::MAX);
                }
                Step::Wait { reason, after } => {
                    narrator.say(&reason);
                    backoff.pause(after).await;
                }
                Step::Blocked { reason, way_out } => {
                    let option = output::skip_option(task, way_out);
                    narrator.say(&format!("{reason}; to go on without it, add `{option}`, or a later one"));
                    is_blocked = true;
                    backoff.pause(Some(BLOCKED_GAP)).await;
                }
                Step::Ended => {
                    say!("the task has ended, and has no batch from {} on", narrator.start);
                    return Ok(());
                }
            }
        };
        if let Ok(batch) = &entry.result {
            seen.show(task, &job, batch, || Ok(()))?;
        }
        file.record(entry, follower.position())?;
    }
}

/// The Leader, asked with whichever token the credential's file holds.
struct Leader<'a> {
    args: &'a Args,
    collector: Collector,
    /// Whether the follower has waited, or had an answer. Until then a token that is refused is taken for a mistake.
    is_under_way: bool,
}

impl Leader<'_> {
    async fn poll(&mut self, follower: &mut Follower) -> Result<Answer, Error> {
        let outcome = self.collector.poll(follower.job()).await;
        let was_under_way = std::mem::replace(&mut self.is_under_way, true);
        let answer = match Answer::of(outcome, follower.job()) {
            Err(Error::Refused(problem))
                if was_under_way && (!problem.is_dap() || problem.is(ProblemType::UnauthorizedRequest)) =>
            {
                let cause = format!("{problem}; reading the credential again");
                Answer::Outage(Error::Retry { cause, after: None })
            }
            other => other?,
        };
        // The token may have been replaced. A Leader that doubts the time answers 503 to one that may have lapsed.
        if matches!(answer, Answer::Outage(_))
            && let Ok(new) = self.args.source.collector(self.args.credential.as_deref())
            && new.task() == self.collector.task()
            && !new.has_token_of(&self.collector)
        {
            self.collector = new;
        }
        Ok(answer)
    }
}
