//! The Helper on its own, facing a Leader that runs other software.

use std::{sync::Arc, time::Duration};

use crypto::{BatchAggregation, Forgery};
use dap::{Draft, Interval, JobId, ProblemType, Reason, ReportShare, Time, Vdaf};
use futures::future::join_all;
use state::{
    aggregates::Close,
    control::Finish,
    shard::{Claims, Commit},
};
use tokio::time::{sleep, timeout};

use crate::harness::*;

/// Runs `work` while the Helper's nodes crash in turn.
async fn among_crashes<T>(sim: &Sim, work: impl Future<Output = T>) -> T {
    let crashes = async {
        for _ in 0..6 {
            sleep(sim.env.millis(5..300)).await;
            sim.helper.restart(sim.helper.any_id());
        }
    };
    tokio::join!(work, crashes).0
}

async fn aggregate_apart(
    sim: &Sim,
    leader: &ForeignLeader,
    jobs: &[Vec<Arc<Report>>],
) -> (Vec<Verdicts>, BatchAggregation) {
    let outcomes = join_all(jobs.iter().map(async |reports| {
        sleep(sim.env.millis(0..jobs.len() as u64)).await;
        leader.aggregate(reports).await
    }));
    let (outcomes, mut total) = (outcomes.await, BatchAggregation::default());
    outcomes.iter().for_each(|(_, aggregation)| total.add(aggregation));
    (outcomes.into_iter().map(|(verdicts, _)| verdicts).collect(), total)
}

#[test]
fn one_job_sent_many_times_at_once_around_crashes_counts_once() {
    for draft in DRAFTS {
        scenario(Setup { shards: [1, 4], ..Setup::new([TaskSpec::new(draft)]) }, async |sim| {
            let task = sim.task(0);
            let (leader, (time, batch)) = (ForeignLeader::new(sim, &task), sim.past(&task));
            let reports = sim.reports(&task, time, 5);
            let job = leader.job(&[&reports[..], &[sim.forged(&task, time, Forgery::BrokenProof)]].concat());
            let sends = (0..30).map(async |at| {
                sleep(Duration::from_millis(at * at / 2)).await;
                leader.send(&job.request).await.into_body()
            });
            let replies = among_crashes(sim, join_all(sends)).await;
            assert!(replies.iter().all(|reply| *reply == replies[0]));
            let aggregation = job.aggregation(&leader.verdicts(&job).await);
            assert_eq!(leader.totals(batch, &aggregation).await, Ok(leader.truth(&reports)));
            assert_eq!(leader.send(&job.request).await.into_body(), replies[0]);
            assert_eq!(sim.counts(&sim.helper, &task).await.stored, 6);
        });
    }
}

#[test]
fn one_report_in_ten_concurrent_jobs_is_accepted_in_one() {
    each_draft(async |sim, task| {
        let (leader, (time, batch)) = (ForeignLeader::new(sim, task), sim.past(task));
        let reports = sim.reports(task, time, 11);
        let jobs = Vec::from_iter(reports[1..].iter().map(|own| vec![reports[0].clone(), own.clone()]));
        let (mut verdicts, aggregation) = aggregate_apart(sim, &leader, &jobs).await;
        verdicts.sort();
        assert_eq!(verdicts[0], [Ok(()); 2]);
        assert_eq!(verdicts[1..], [[Err(Reason::ReportReplayed), Ok(())]; 9]);
        assert_eq!(leader.totals(batch, &aggregation).await, Ok(leader.truth(&reports)));
    });
}

#[test]
fn a_thousand_concurrent_jobs_that_meet_crashes_describe_one_set_of_reports() {
    let spec =
        TaskSpec { vdaf: &Vdaf::Histogram { length: 7, chunk_length: 3 }, ..TaskSpec::new(Draft::V09) };
    scenario(Setup::new([spec]), async |sim| {
        let task = sim.task(0);
        let (leader, (time, batch)) = (ForeignLeader::new(sim, &task), sim.past(&task));
        let reports = sim.reports(&task, time, 1000);
        let jobs = Vec::from_iter(reports.chunks(1).map(Vec::from));
        let (_, aggregation) = among_crashes(sim, aggregate_apart(sim, &leader, &jobs)).await;
        assert_eq!(leader.aggregate(&reports).await.0, [Err(Reason::ReportReplayed); 1000]);
        // The Helper releases its share only for its own count and checksum.
        assert_eq!(leader.totals(batch, &aggregation).await, Ok(leader.truth(&reports)));
    });
}

#[test]
fn only_a_report_that_passes_every_check_claims_its_id() {
    each_draft(async |sim, task| {
        let (leader, (time, _)) = (ForeignLeader::new(sim, task), sim.past(task));
        let bad =
            [sim.forged(task, time, Forgery::BrokenProof), sim.reports(task, time.plus(9000), 1).remove(0)];
        assert_eq!(
            leader.aggregate(&bad).await.0,
            [Err(Reason::VdafVerifyError), Err(Reason::ReportTooEarly)]
        );
        let good = bad.map(|report| sim.make(task, report.id, time.minus(600), None));
        assert_eq!(leader.aggregate(&good).await.0, [Ok(()); 2]);
    });
}

/// A Leader may pass these fields on unread, just as a client wrote them.
#[test]
fn an_empty_or_odd_field_costs_only_its_own_report() {
    let spoilers: [fn(&mut ReportShare<'_>); 7] = [
        |share| share.ciphertext.payload = &[],
        |share| share.ciphertext.enc = &[],
        |share| (share.ciphertext.enc, share.ciphertext.payload) = (&[], &[]),
        |share| share.ciphertext.payload = &[1],
        |share| share.ciphertext.enc = &[0; 32],
        |share| share.ciphertext.enc = &[1; 65_535],
        |share| share.public_share = &[1; 3],
    ];
    each_draft(async |sim, task| {
        let (leader, (time, batch)) = (ForeignLeader::new(sim, task), sim.past(task));
        let reports = sim.reports(task, time, spoilers.len() + 4);
        let mut job = leader.job(&reports);
        let body = job.request.body().clone();
        let mut inits = dap::job::decode_request(&task.dap, &body).unwrap();
        inits.iter_mut().zip(spoilers).for_each(|(init, spoil)| spoil(&mut init.share));
        *job.request.body_mut() = dap::job::encode_request(&task.dap, &inits).into();
        let verdicts = leader.verdicts(&job).await;
        assert_eq!(verdicts[..spoilers.len()], [Err(Reason::HpkeDecryptError); 7]);
        let totals = leader.totals(batch, &job.aggregation(&verdicts)).await;
        assert_eq!(totals, Ok(leader.truth(&reports[spoilers.len()..])));
    });
}

#[test]
fn a_huge_field_costs_only_its_own_report() {
    each_draft(async |sim, task| {
        let leader = ForeignLeader::new(sim, task);
        let mut job = leader.job(&sim.reports(task, sim.past(task).0, 2));
        let (body, huge) = (job.request.body().clone(), vec![0; 17 << 20]);
        let mut inits = dap::job::decode_request(&task.dap, &body).unwrap();
        inits[0].share.ciphertext.payload = &huge;
        *job.request.body_mut() = dap::job::encode_request(&task.dap, &inits).into();
        assert_ne!(leader.send(&job.request).await.status(), 413, "one huge report costs its job");
        assert_eq!(leader.verdicts(&job).await, [Err(Reason::HpkeDecryptError), Ok(())]);
    });
}

#[test]
fn many_long_fields_cost_only_their_own_reports_and_the_job_is_named_by_all_its_bytes() {
    each_draft(async |sim, task| {
        let (leader, (time, batch)) = (ForeignLeader::new(sim, task), sim.past(task));
        let reports = sim.reports(task, time, 304);
        let mut job = leader.job(&reports);
        let body = job.request.body().clone();
        let padded = |byte| {
            let (mut inits, long) = (dap::job::decode_request(&task.dap, &body).unwrap(), [byte; 65_535]);
            for (at, init) in inits.iter_mut().enumerate().skip(2).take(300) {
                let ReportShare { public_share, ciphertext, .. } = &mut init.share;
                *[public_share, &mut ciphertext.enc, &mut ciphertext.payload][at % 3] = &long;
            }
            dap::job::encode_request(&task.dap, &inits).into()
        };
        *job.request.body_mut() = padded(1);
        let verdicts = leader.verdicts(&job).await;
        assert_eq!(verdicts[2..302], [Err(Reason::HpkeDecryptError); 300]);
        assert_eq!(leader.verdicts(&job).await, verdicts);
        let counted = job.aggregation(&verdicts);
        *job.request.body_mut() = padded(2);
        match task.dap.draft {
            Draft::V09 => assert_eq!(leader.send(&job.request).await.status(), 409),
            Draft::V18 | Draft::V21 => {
                assert_eq!(leader.verdicts(&job).await[0], Err(Reason::ReportReplayed))
            }
        }
        let valid = [&reports[..2], &reports[302..]].concat();
        assert_eq!(leader.totals(batch, &counted).await, Ok(leader.truth(&valid)));
    });
}

#[test]
fn a_job_that_repeats_an_id_is_refused() {
    each_draft(async |sim, task| {
        let (leader, reports) = (ForeignLeader::new(sim, task), sim.reports(task, sim.past(task).0, 1));
        let reply = leader.send(&leader.job(&[&reports[..], &reports].concat()).request).await;
        assert!(problem(&reply).is(ProblemType::InvalidMessage));
        assert_eq!(leader.aggregate(&reports).await.0, [Ok(())]);
    });
}

#[test]
fn a_job_is_its_id_and_its_body_together() {
    scenario(Setup::new([TaskSpec::new(Draft::V09)]), async |sim| {
        let task = sim.task(0);
        let (leader, reports) = (ForeignLeader::new(sim, &task), sim.reports(&task, sim.past(&task).0, 2));
        assert_eq!(leader.verdicts(&leader.job_named(JobId([1; 16]), &reports[..1])).await, [Ok(())]);
        let reused = leader.send(&leader.job_named(JobId([1; 16]), &reports[1..]).request).await;
        assert_eq!(problem(&reused).status, 409);
        assert_eq!(leader.aggregate(&reports[..1]).await.0, [Err(Reason::ReportReplayed)]);
        assert_eq!(leader.aggregate(&reports[1..]).await.0, [Ok(())]);
    });
}

#[test]
fn the_first_verdict_stands_even_if_it_was_too_early() {
    each_draft(async |sim, task| {
        let leader = ForeignLeader::new(sim, task);
        let job = leader.job(&sim.reports(task, sim.helper.time().plus(361), 1));
        let first = sim.helper.hold_next::<Commit>(Leg::Request);
        let second = async {
            first.caught().await;
            // A second node finds the report in time, but its entry comes after the first.
            sim.helper.machines.lock().clock_error_secs = 200;
            until("a node has heard", async || {
                sim.helper.nodes().iter().all(|it| it.now() > Some(sim.leader.time().plus(99)))
            })
            .await;
            let second = sim.helper.hold_next::<Commit>(Leg::Request);
            let release = async {
                second.caught().await;
                drop(first);
                sleep(Duration::from_millis(100)).await;
                drop(second);
            };
            tokio::join!(leader.verdicts(&job), release).0
        };
        let (_, second) = tokio::join!(timeout(secs(1), leader.verdicts(&job)), second);
        assert_eq!(second, [Err(Reason::ReportTooEarly)]);
        assert_eq!(sim.counts(&sim.helper, task).await.aggregated, 0);
    });
}

/// Sends a job twice at once. One send finds the first of `reports` in time and claims it, but the other, made
/// while the Helper's clocks were ten minutes behind, commits "too early" first.
async fn claim_and_call_too_early(sim: &Sim, leader: &ForeignLeader, reports: &[Arc<Report>]) -> Verdicts {
    let set_clocks = async |error_secs| {
        sim.set_clocks(&sim.helper, error_secs);
        let has_read = |now: Option<Time>| now.is_some_and(|now| now.0.abs_diff(sim.helper.time().0) <= 2);
        until("every node has heard", async || sim.helper.nodes().iter().all(|it| has_read(it.now()))).await;
    };
    let job = leader.job(reports);
    let send_until_commit = async || {
        let commit = sim.helper.hold_next::<Commit>(Leg::Request);
        tokio::select! {
            _ = leader.verdicts(&job) => panic!("the job was answered without its entry"),
            () = commit.caught() => commit,
        }
    };
    set_clocks(-600).await;
    let too_early = send_until_commit().await;
    set_clocks(0).await;
    let in_time = send_until_commit().await;
    drop(too_early);
    sleep(secs(1)).await;
    drop(in_time);
    leader.verdicts(&job).await
}

#[test]
fn a_report_that_was_claimed_but_called_too_early_counts_once_in_a_later_job() {
    each_draft(async |sim, task| {
        let leader = ForeignLeader::new(sim, task);
        let early = sim.reports(task, sim.helper.time(), 1).remove(0);
        let old = sim.reports(task, sim.helper.time().minus(900), 13);
        let job_with = |other: &Arc<Report>| vec![early.clone(), other.clone()];
        // The same happens to the successor and to its successor, which makes a chain.
        for other in &old[..3] {
            let verdicts = claim_and_call_too_early(sim, &leader, &job_with(other)).await;
            assert_eq!(verdicts, [Err(Reason::ReportTooEarly), Ok(())]);
        }
        let (mut verdicts, _) =
            aggregate_apart(sim, &leader, &Vec::from_iter(old[3..].iter().map(job_with))).await;
        verdicts.sort();
        assert_eq!(verdicts[0], [Ok(()); 2]);
        assert_eq!(verdicts[1..], [[Err(Reason::ReportReplayed), Ok(())]; 9]);
        // Those jobs released only the report that was too early.
        assert_eq!(leader.aggregate(&old).await.0, [Err(Reason::ReportReplayed); 13]);
        assert_eq!(sim.counts(&sim.helper, task).await.aggregated, 14);
    });
}

#[test]
fn a_released_id_passes_to_no_report_that_would_outlive_its_first_claim() {
    each_draft(async |sim, task| {
        let (leader, now) = (ForeignLeader::new(sim, task), sim.helper.time());
        let early = sim.reports(task, now, 1);
        assert_eq!(claim_and_call_too_early(sim, &leader, &early).await, [Err(Reason::ReportTooEarly)]);
        let later = sim.make(task, early[0].id, now.plus(240), None);
        assert_eq!(leader.aggregate(&[later]).await.0, [Err(Reason::ReportReplayed)]);
    });
}

#[test]
fn a_shard_that_cannot_be_reached_fails_the_attempt_and_not_the_report() {
    each_draft(async |sim, task| {
        let leader = ForeignLeader::new(sim, task);
        let job = leader.job(&sim.reports(task, sim.past(task).0, 1));
        let claims = sim.helper.hold::<Claims>(Leg::Reply, None);
        assert_eq!(sim.helper.serve(sim.helper.any_id(), job.request.clone()).await.unwrap().status(), 503);
        drop(claims);
        assert_eq!(leader.verdicts(&job).await, [Ok(())]);
    });
}

#[test]
fn a_wrong_count_or_checksum_releases_nothing_and_changes_nothing() {
    each_draft(async |sim, task| {
        let (leader, (time, batch)) = (ForeignLeader::new(sim, task), sim.past(task));
        let reports = sim.reports(task, time, 4);
        let (_, mut aggregation) = leader.aggregate(&reports[..3]).await;
        let refuses_others = async |aggregation: &BatchAggregation, kind| {
            for change in
                [|it: &mut BatchAggregation| it.count += 1, |it: &mut BatchAggregation| it.checksum[0] ^= 1]
            {
                let mut wrong = aggregation.clone();
                change(&mut wrong);
                let reply = leader.send(&leader.share_request(batch, &wrong)).await;
                assert!(problem(&reply).is(kind));
            }
        };
        refuses_others(&aggregation, ProblemType::BatchMismatch).await;
        aggregation.add(&leader.aggregate(&reports[3..]).await.1);
        assert_eq!(leader.totals(batch, &aggregation).await, Ok(leader.truth(&reports)));
        // DAP-18 checks for a collected batch before it compares counts.
        let once_collected = match task.dap.draft {
            Draft::V09 => ProblemType::BatchMismatch,
            Draft::V18 | Draft::V21 => ProblemType::BatchOverlap,
        };
        refuses_others(&aggregation, once_collected).await;
    });
}

#[test]
fn the_helper_releases_no_small_batch_and_no_overlapping_one() {
    each_draft(async |sim, task| {
        let (leader, (time, batch)) = (ForeignLeader::new(sim, task), sim.past(task));
        let (_, mut aggregation) = leader.aggregate(&sim.reports(task, time, 1)).await;
        assert!(leader.totals(batch, &aggregation).await.unwrap_err().is(ProblemType::InvalidBatchSize));
        aggregation.add(&leader.aggregate(&sim.reports(task, time, 1)).await.1);
        // Both requests pass their checks before either is recorded.
        let (records, wider) =
            (sim.helper.hold::<Finish>(Leg::Request, None), Interval { end: batch.end.next(), ..batch });
        let release = async {
            sleep(secs(1)).await;
            drop(records);
        };
        let (first, second, ()) =
            tokio::join!(leader.totals(batch, &aggregation), leader.totals(wider, &aggregation), release);
        let refusals = Vec::from_iter([first, second].into_iter().filter_map(Result::err));
        assert!(refusals.len() == 1 && refusals[0].is(ProblemType::BatchOverlap), "{refusals:?}");
    });
}

#[test]
fn concurrent_requests_for_a_share_get_the_first_one_stored() {
    each_draft(async |sim, task| {
        let (leader, (time, batch)) = (ForeignLeader::new(sim, task), sim.past(task));
        let request = leader.share_request(batch, &leader.aggregate(&sim.reports(task, time, 2)).await.1);
        let records = sim.helper.hold::<Finish>(Leg::Request, None);
        let release = async {
            sleep(secs(1)).await;
            drop(records);
        };
        let (first, second, ()) = tokio::join!(leader.send(&request), leader.send(&request), release);
        assert!(sim.env.marks().contains(&Mark::SecondResultIgnored));
        assert_eq!([first.body(), second.body()], [leader.send(&request).await.body(); 2]);
    });
}

#[test]
fn a_job_that_is_under_way_when_the_share_is_released_adds_nothing() {
    each_draft(async |sim, task| {
        let (leader, (time, batch)) = (ForeignLeader::new(sim, task), sim.past(task));
        let (_, aggregation) = leader.aggregate(&sim.reports(task, time, 2)).await;
        let (late, commit) = (sim.reports(task, time, 2), sim.helper.hold_next::<Commit>(Leg::Request));
        let release = async {
            commit.caught().await;
            let seals = sim.helper.hold::<Close>(Leg::Request, None);
            assert!(
                timeout(secs(1), leader.totals(batch, &aggregation)).await.is_err(),
                "the shards are still open"
            );
            drop(seals);
            leader.totals(batch, &aggregation).await.unwrap();
            drop(commit);
        };
        assert_eq!(tokio::join!(leader.aggregate(&late), release).0.0, [Err(Reason::BatchCollected); 2]);
        assert_eq!(sim.counts(&sim.helper, task).await.aggregated, 2);
    });
}

#[test]
fn a_cancelled_job_holds_its_memory_until_its_work_ends() {
    let spec =
        TaskSpec { vdaf: &Vdaf::Histogram { length: 4000, chunk_length: 60 }, ..TaskSpec::new(Draft::V18) };
    let mut setup = Setup::new([spec]);
    setup.settings.jobs_memory_mb = 1;
    scenario(setup, async |sim| {
        let (task, node) = (sim.task(0), sim.helper.any_id());
        let job = ForeignLeader::new(sim, &task).job(&sim.reports(&task, sim.past(&task).0, 10));
        let send = || sim.helper.serve(node, job.request.clone());
        sim.helper.machines.lock().stalled_work = Some(Vec::new());
        for _ in 0..3 {
            assert!(timeout(secs(1), send()).await.is_err());
        }
        assert_eq!(sim.helper.machines.lock().stalled_work.take().unwrap().len(), 1);
        assert_eq!(send().await.unwrap().status(), 201);
    });
}

#[test]
fn a_job_that_is_sent_again_is_counted_once_in_the_metrics() {
    each_draft(async |sim, task| {
        let leader = ForeignLeader::new(sim, task);
        let job = leader.job(&sim.reports(task, sim.past(task).0, 2));
        for _ in 0..3 {
            leader.verdicts(&job).await;
        }
        assert_eq!(sim.helper.nodes().iter().map(|node| node.reports_aggregated()).sum::<u64>(), 2);
    });
}

#[test]
fn a_job_whose_sums_would_not_fit_one_entry_counts_whole_and_once() {
    let vdaf = &Vdaf::Histogram { length: 10_000, chunk_length: 100 };
    for draft in [Draft::V09, Draft::V18] {
        scenario(Setup::new([TaskSpec { vdaf, ..TaskSpec::new(draft) }]), async |sim| {
            let task = sim.task(0);
            let (leader, (time, last)) = (ForeignLeader::new(sim, &task), sim.past(&task));
            let buckets = (0..210).map(|back| time.minus(back * task.dap.time_precision_secs));
            let mut reports = Vec::from_iter(buckets.flat_map(|time| sim.reports(&task, time, 1)));
            let batch = dap::Interval { start: reports[209].bucket(), ..last };
            let truth = leader.truth(&reports);
            reports.insert(205, sim.forged(&task, time, Forgery::BrokenProof));
            let mut expected = vec![Ok(()); 211];
            expected[205] = Err(Reason::VdafVerifyError);
            let job = leader.job(&reports);
            for _ in 0..2 {
                assert_eq!(leader.verdicts(&job).await, expected);
            }
            let entries = sim.helper.committed::<state::shard::Commit>();
            assert!(entries.iter().all(|(commit, _)| commit.parts.len() < 200));
            assert_eq!(leader.verdicts(&leader.job(&reports[208..])).await, [Err(Reason::ReportReplayed); 3]);
            assert_eq!(leader.totals(batch, &job.aggregation(&expected)).await, Ok(truth));
        });
    }
}
