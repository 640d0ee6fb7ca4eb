//! The request for the Helper's share, over a path that damages it or its reply.

use client::Stage;
use dap::{Draft, Problem, ProblemType};
use state::{Format, GroupId};

use crate::harness::*;

#[test]
fn a_share_that_is_damaged_on_its_way_is_not_stored() {
    for damaged in [0, 1] {
        each_draft(async |sim, task| {
            let (time, batch) = sim.past(task);
            sim.store(task, time, 3).await;
            sim.drain(task).await;
            let mut asks = 0..;
            sim.wire.script(move |_| match asks.next() == Some(damaged) {
                true => Act::Rewrite(Box::new(|share| {
                    let mut share = share.to_vec();
                    *share.last_mut().unwrap() ^= 1;
                    share.into()
                })),
                false => Act::Pass,
            });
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
