//! Report IDs stay after their batch is collected, so that none counts in another, and leave when they expire.

use dap::{Interval, Reason};
use state::{
    GroupKind,
    shard::{Claims, ReadUnclaimed},
};
use tokio::time::sleep;

use crate::harness::*;

fn ids_held(sim: &Sim) -> [usize; 2] {
    [&sim.leader, &sim.helper].map(|cluster| {
        cluster.group_ids().into_iter().map(|group| cluster.group(group, |it| it.report_ids())).sum()
    })
}

#[test]
fn both_operators_keep_a_collected_batchs_ids_and_none_counts_again_under_any_time() {
    each_draft_with(short_lived, async |sim, task| {
        let (time, first) = sim.past(task);
        let collected = sim.store(task, time, 5).await;
        sim.drain(task).await;
        let open = sim.store(task, task.dap.start_of(first.end), 3).await;
        sim.drain(task).await;
        // Each batch has had one job, whose gate at the Helper is three more records.
        assert_eq!(ids_held(sim), [8, 8 + 2 * 3]);
        assert_eq!(sim.collect(task, first).await.unwrap().count, 5);
        sleep(secs(10)).await;
        // Each shard that has had a claim for the batch has one more record, which marks it as collected.
        let markers = [&sim.leader, &sim.helper].map(|cluster| {
            let shards = cluster.group_ids().into_iter().filter(|group| group.kind() == GroupKind::Shard);
            let query = ReadUnclaimed(task.key, first.start, vec![0]);
            shards.filter(|&shard| cluster.group(shard, |it| it.ask(&query)) == Some(vec![true])).count()
        });
        assert!(markers[0] > 0);
        assert_eq!(ids_held(sim), [8 + markers[0], 8 + 2 * 3 + markers[1]]);

        assert_eq!(sim.deliver(&collected).await, [Upload::Refused(Refusal::TooLate); 5]);
        assert_eq!(sim.deliver(&open).await, [Upload::Stored; 3]);
        let twins = [1, 2].map(|at| sim.make(task, collected[at].id, task.dap.start_of(first.end), None));
        assert_eq!(sim.deliver(&twins[..1]).await, [Upload::Stored]);
        let replays = [&collected[..1], &open[..1], &twins[1..]].concat();
        let (verdicts, ..) = ForeignLeader::new(sim, task).aggregate(&replays).await;
        assert_eq!(
            verdicts,
            [Reason::BatchCollected, Reason::ReportReplayed, Reason::ReportReplayed].map(Err)
        );
        assert_eq!(sim.collect(task, Interval::of(first.end)).await.unwrap().count, 3);

        sim.skip(secs(task.settings.max_report_age_secs + DAY_SECS)).await;
        // The first record of each of the three jobs' gates lasts as long as the job's verdicts.
        until("every ID has left", async || ids_held(sim) == [0, 3]).await;
        sim.skip(secs(task.settings.expire_after_secs - task.settings.max_report_age_secs - DAY_SECS)).await;
        until("every gate has left", async || ids_held(sim) == [0, 0]).await;
    });
}

#[test]
fn a_replay_that_waits_in_a_sealed_batch_still_meets_its_id() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        let reports = sim.store(task, time, 5).await;
        sim.drain(task).await;
        let claims = sim.leader.hold::<Claims>(Leg::Request, None);
        assert_eq!(sim.deliver(&reports).await, [Upload::Stored; 5]);
        sim.store(task, time, 2).await;
        let mut job = sim.collection(task, batch);
        sim.keeps_waiting(&mut job, secs(3)).await;
        sleep(secs(3)).await;
        drop(claims);
        assert_eq!(sim.wait(&mut job).await.unwrap().count, 7);
        let counts = sim.counts(&sim.leader, task).await;
        assert_eq!((counts.duplicate, counts.rejected.len()), (5, 0));
        sim.finish().await;
    });
}
