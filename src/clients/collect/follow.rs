//! `collect --follow`: the polls, waits and files around the library's [`Follower`], which makes every decision.

use std::{
    cell::{Cell, RefCell},
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use client::{
    Backoff, Collector, Error, LeaderTraits, Stage,
    follow::{Answer, Follower, Position, Step},
};
use dap::{Bucket, ProblemType, SliceName, Task};
use futures::{TryStreamExt, future::join_all, stream::FuturesUnordered};

use super::{
    Narrator, Run, Session, earliest_bucket, give_up, output, position::PositionFile, sink::Sink, wait_until,
};
use crate::{print::say, signals::interruptible_despite_output};

/// The least wait between polls while the follower is blocked, which may last for days.
const BLOCKED_GAP: Duration = Duration::from_secs(3);

/// Follows the task of each session, from its position at `path` or else from the bucket `first`, until all have ended.
pub(super) async fn run(
    mut sessions: Vec<Session<'_>>,
    tasks: &[Task],
    traits: &[LeaderTraits],
    path: &Path,
    first: Option<Bucket>,
) -> Result<()> {
    let mut followers = Vec::new();
    let following = follow_all(&mut sessions, tasks, traits, path, first, &mut followers);
    let outcome = interruptible_despite_output(following).await;
    // Another Leader keeps the request, which needs no warning, since the next follower wants that batch.
    let standing =
        sessions.iter().zip(&mut followers).filter(|(session, _)| session.collector.is_leader_splitsum());
    join_all(standing.map(|(session, follower)| give_up(session.run, &session.collector, follower.job())))
        .await;
    outcome
}

/// The followers are left in `kept`, since their last requests may stand.
async fn follow_all(
    sessions: &mut [Session<'_>],
    tasks: &[Task],
    traits: &[LeaderTraits],
    path: &Path,
    first: Option<Bucket>,
    kept: &mut Vec<Follower>,
) -> Result<()> {
    let (args, task) = (sessions[0].run.args, &tasks[0]);
    args.check_skip(&Vec::from_iter(tasks.iter().map(|task| SliceName::of(&task.name))))?;
    let skips = tasks.iter().map(|task| args.skip_edge(task)).collect::<Result<Vec<_>>>()?;
    let present = task.bucket_of(client::now());
    let settings = args.settings(task, traits[0])?;
    let usual = Bucket(if task.is_leader_selected() { 1 } else { present.0.saturating_sub(1) });
    let first = |place: usize, is_new_file: bool| match traits[place].added_at {
        _ if is_new_file => args.first_position(task, &settings, first.unwrap_or(usual)),
        // A slice that has come since the last run is followed from its beginning.
        Some(at) if !task.is_leader_selected() => {
            let bucket = earliest_bucket(task, traits[place], at).min(first.unwrap_or(usual));
            Ok(Position::at(settings.start_of_span(task, bucket)))
        }
        _ => Ok(Position::at(settings.start_of_span(task, usual))),
    };
    let mut file = PositionFile::open(path, tasks, args.printer(task), Sink::standard()?, first).await?;
    let is_unanswered = file.is_unanswered();
    for (task, skip_to) in tasks.iter().zip(skips) {
        let stored = file.position(task);
        let corrected = if is_unanswered { args.corrected_position(task, &settings, stored)? } else { None };
        let follower =
            kept.push_mut(Follower::new(task.clone(), settings, corrected.unwrap_or(stored.clone())));
        if let Some(entry) = skip_to.and_then(|edge| follower.skip_to(edge)) {
            file.record(task, entry, follower.position())?;
        }
    }
    let (file, going) = (RefCell::new(file), Cell::new(tasks.len()));
    let each = sessions
        .iter_mut()
        .zip(tasks)
        .zip(kept)
        .map(|((session, task), follower)| follow(session, task, follower, &file, &going));
    FuturesUnordered::from_iter(each).try_collect().await
}

/// Follows one task until it has ended. A slice that the Leader refuses stops no other, and is asked again for as long as any is
/// `going`, which counts those that have neither ended nor been refused.
async fn follow<'a>(
    Session { run, collector, seen, .. }: &mut Session<'_>,
    task: &'a Task,
    follower: &mut Follower,
    file: &RefCell<PositionFile<'a>>,
    going: &Cell<usize>,
) -> Result<()> {
    let whose = run.turns.whose(task);
    let mut leader = Leader { run, collector: collector.clone(), is_under_way: false };
    let mut is_refused = false;
    loop {
        seen.guard(task, follower.job())?;
        let query = follower.query();
        let (mut narrator, mut backoff) = (Narrator::new(run, task, query), Backoff::new(Duration::MAX));
        // A blocked follower may go round the same few requests, which is said only once.
        let mut is_blocked = false;
        let (entry, job) = loop {
            file.borrow_mut().save(task, follower.position())?;
            leader.is_under_way |= client::now() < follower.due_at();
            wait_until(follower.due_at(), task.id == run.first).await;
            let asked = output::name(task, follower.query());
            let answer = match leader.poll(follower).await.with_context(|| format!("no result for {asked}")) {
                Err(error) if run.turns.are_shared() => {
                    narrator.say(&format!("{error:#}"));
                    going.set(going.get() - usize::from(!std::mem::replace(&mut is_refused, true)));
                    ensure!(going.get() > 0, "no slice can be followed, for the reasons above");
                    backoff.pause(Some(BLOCKED_GAP)).await;
                    continue;
                }
                answer => answer?,
            };
            // A refused token looks like an outage from the second poll on.
            if !matches!(answer, Answer::Outage(_)) {
                going.set(going.get() + usize::from(std::mem::take(&mut is_refused)));
                file.borrow_mut().note_answer()?;
            }
            let job = follower.job().clone();
            match follower.hear(answer, client::now()) {
                Step::Record(entry) => break (entry, job),
                Step::Reshaped(_) if is_blocked => {}
                Step::Reshaped(reason) => {
                    say!("{whose}{asked} {reason}");
                    backoff = Backoff::new(Duration::MAX);
                }
                Step::Wait { reason, after } => {
                    narrator.note(&reason, job.stage());
                    let is_rare = run.turns.are_shared() && job.stage() == Some(Stage::Short);
                    backoff.pause(after.max(is_rare.then(|| super::all::short_pause(task)))).await;
                }
                Step::Blocked { reason, way_out } => {
                    let option = output::skip_option(task, way_out);
                    narrator.say(&format!("{reason}; to go on without it, add `{option}`, or a later one"));
                    is_blocked = true;
                    backoff.pause(Some(BLOCKED_GAP)).await;
                }
                Step::Ended => {
                    say!("{whose}the task has ended, and has no batch from {} on", narrator.start);
                    going.set(going.get() - 1);
                    return Ok(());
                }
            }
        };
        if let Ok(batch) = &entry.result {
            seen.show(task, &job, batch, || Ok(()))?;
        }
        file.borrow_mut().record(task, entry, follower.position())?;
    }
}

/// The Leader, asked with whichever token the credential's file holds.
struct Leader<'a> {
    run: &'a Run<'a>,
    collector: Collector,
    /// Whether the follower has waited, or had an answer. Until then a token that is refused is taken for a mistake.
    is_under_way: bool,
}

impl Leader<'_> {
    async fn poll(&mut self, follower: &mut Follower) -> Result<Answer, Error> {
        let _turn = self.run.turns.take().await;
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
            && let Ok(new) = self.run.reach.collector(self.collector.task())
            && !new.has_token_of(&self.collector)
        {
            self.collector = self.run.turns.fit(new);
        }
        Ok(answer)
    }
}
