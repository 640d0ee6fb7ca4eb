//! The request for the Helper's share, over a path that damages it or its reply.

use std::sync::atomic::Ordering::Relaxed;

use client::Stage;
use dap::{Draft, Problem, ProblemType};
use state::{Format, GroupId};

use crate::harness::*;

fn damage() -> Act {
    Act::Rewrite(Box::new(|share| {
        let mut share = share.to_vec();
        *share.last_mut().unwrap() ^= 1;
        share.into()
    }))
}

#[test]
fn a_share_that_is_damaged_on_its_way_is_not_stored() {
    for (damaged, is_foreign) in [(0, false), (1, false), (0, true), (1, true)] {
        each_draft(async |sim, task| {
            if is_foreign {
                sim.make_helper_foreign().await;
            }
            let (time, batch) = sim.past(task);
            sim.store(task, time, 3).await;
            sim.drain(task).await;
            let mut asks = 0..;
            sim.wire.script(move |_| if asks.next() == Some(damaged) { damage() } else { Act::Pass });
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 3);
        });
    }
}

#[test]
fn no_lasting_damage_to_a_share_is_stored_if_a_receipt_or_an_inquiry_gets_through() {
    for strips_receipts in [true, false] {
        each_draft(async |sim, task| {
            *sim.wire.strips.lock() = strips_receipts.then_some("splitsum");
            sim.wire.hides_inquiries.store(!strips_receipts, Relaxed);
            sim.link_anew().await;
            let (time, batch) = sim.past(task);
            sim.store(task, time, 3).await;
            sim.drain(task).await;
            // The Leader must not rely on what it knew.
            sim.link_anew().await;
            _ = sim.wire.always(damage);
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 3);
        });
    }
}

#[test]
fn no_refusal_or_outage_settles_a_share_that_a_helper_that_vouches_has_not_confirmed() {
    for status in [403, 503] {
        each_draft(async |sim, task| {
            let (time, batch) = sim.past(task);
            sim.store(task, time, 3).await;
            sim.drain(task).await;
            *sim.wire.strips.lock() = Some("splitsum");
            let mut first = Some(damage());
            sim.wire.proxy(move |sent| {
                let first = first.take_if(|_| sent.request.uri().path().ends_with("aggregate_shares"));
                first.unwrap_or(Act::Refuse(Problem::plain(status, "no")))
            });
            let mut job = sim.collection(task, batch);
            sim.keeps_waiting(&mut job, secs(700)).await;
            sim.heal();
            assert_eq!(sim.wait(&mut job).await.unwrap().count, 3);
        });
    }
}

#[test]
fn no_outage_and_no_refusal_of_everything_settles_another_helpers_share() {
    let invalid = Problem::new(Draft::V09, ProblemType::InvalidMessage, "no");
    for problem in [Problem::plain(403, "no"), Problem::plain(503, "no"), invalid] {
        each_draft(async |sim, task| {
            let problem = problem.clone();
            sim.make_helper_foreign().await;
            let (time, batch) = sim.past(task);
            sim.store(task, time, 3).await;
            sim.drain(task).await;
            let mut first = Some(damage());
            sim.wire.proxy(move |sent| {
                let first = first.take_if(|_| sent.request.uri().path().ends_with("aggregate_shares"));
                first.unwrap_or(Act::Refuse(problem.clone()))
            });
            let mut job = sim.collection(task, batch);
            sim.keeps_waiting(&mut job, secs(700)).await;
            sim.heal();
            assert_eq!(sim.wait(&mut job).await.unwrap().count, 3);
        });
    }
}

#[test]
fn a_share_that_a_slow_helper_must_vouch_for_is_waited_for() {
    for strips in [None, Some("splitsum")] {
        each_draft(async |sim, task| {
            let (time, batch) = sim.past(task);
            sim.store(task, time, 3).await;
            sim.drain(task).await;
            *sim.wire.strips.lock() = strips;
            sim.wire.proxy(|_| Act::Delay(secs(30)));
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 3);
        });
    }
}

#[test]
fn a_helper_that_gives_its_share_only_once_is_believed_whatever_it_then_says_and_across_a_restart() {
    let overlap = Problem::new(Draft::V09, ProblemType::BatchOverlap, "again");
    for second in [overlap, Problem::plain(409, "again"), Problem::plain(500, "again")] {
        for format in [Format::PREVIOUS, Format::LATEST] {
            scenario(Setup { format, ..Setup::new([TaskSpec::new(Draft::V09)]) }, async |sim| {
                let (task, second, mut asks) = (&sim.task(0), second.clone(), 0..);
                sim.make_helper_foreign().await;
                let (time, batch) = sim.past(task);
                sim.store(task, time, 3).await;
                sim.drain(task).await;
                sim.wire.script(
                    move |_| if asks.next() == Some(0) { Act::Pass } else { Act::Refuse(second.clone()) },
                );
                let mut job = sim.collection(task, batch);
                if format == Format::LATEST {
                    sim.keeps_waiting(&mut job, secs(4)).await;
                    sim.leader.restart(sim.leader.leader_of(GroupId::CONTROL));
                }
                assert_eq!(sim.wait(&mut job).await.unwrap().count, 3);
            });
        }
    }
}

#[test]
fn a_passing_refusal_reaches_no_collector_and_a_lasting_one_is_marked_as_the_helpers() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.store(task, time, 3).await;
        sim.drain(task).await;
        let invalid = Problem::new(task.dap.draft, ProblemType::BatchInvalid, "no");
        sim.wire.script(move |_| Act::Refuse(invalid.clone()));
        let mut job = sim.collection(task, batch);
        sim.keeps_waiting(&mut job, secs(8)).await;
        assert!(sim.wait(&mut job).await.unwrap_err().is(ProblemType::BatchInvalid));
        assert_eq!(job.stage, Some(Stage::Closed));
    });
}
