//! Report IDs leave a shard no sooner than their batch is collected. From format 5 on, they stay after that too.

use dap::{Bucket, Interval, JobId, Role, Time};
use itertools::Itertools;
use replay::{Memory, Minute, Store};
use splitsum_state::{
    Format, Machine, Step, Switch,
    aggregates::Close,
    control::{Control, CreateCollectionJob, Finish, Seal},
    load, save,
    shard::{BareClaims, Claim, Claimed, Claims, Expiry, ReadUnclaimed, Shard},
};

use crate::fixture::*;

const NEXT: Bucket = BATCH.end;

fn empty() -> Shard<Memory> {
    Shard::resume(Default::default(), Memory::default(), Memory::default())
}

fn with_expiry(key: u128, owner: u64, minutes: u64) -> Claim {
    Claim { key, owner, expiry: Expiry::at(NOW.plus(3600 + 60 * minutes)) }
}

/// Each bucket has an expiry of its own.
fn claim(shard: &mut Shard<Memory>, bucket: Bucket, key: u128, owner: u64) -> Claimed {
    shard.run(&Claims::from_iter([(TASK, bucket, with_expiry(key, owner, bucket.0 - BUCKET.0))]))[0]
}

fn collect(control: &mut Control, shard: &mut Shard<Memory>, bucket: Bucket) {
    let mut result = finish(&aggregation(1), b"").result;
    result.request.batch = Interval::of(bucket);
    control.run(&Finish { task: TASK, result }).unwrap();
    shard.run(&decisions(control));
}

fn holds(shard: &Shard<Memory>, key: u128) -> bool {
    shard.ids.get(key).unwrap().is_some()
}

#[test]
fn ids_stay_while_their_batch_is_sealed_and_then_give_way_to_a_refusal() {
    let (control, shard) = (&mut control(Role::Leader, 1), &mut empty());
    assert_eq!([claim(shard, BUCKET, 1, 1), claim(shard, NEXT, 2, 1)], [Claimed::Won; 2]);
    control.run(&CreateCollectionJob { task: TASK, job: JobId([0; 16]), interval: BATCH }).unwrap();
    assert!(control.run(&Seal { task: TASK, interval: BATCH, aggregated: 1, now: NOW }));
    shard.run(&decisions(control));
    assert_eq!([claim(shard, BUCKET, 1, 2), claim(shard, NEXT, 1, 2)], [Claimed::Lost; 2]);
    assert_eq!(claim(shard, BUCKET, 3, 1), Claimed::Won, "a sealed bucket is still draining");

    let before = shard.ids.clone();
    collect(control, shard, BUCKET);
    // The index's own checkpoint may still hold what the shard has forgotten.
    let resumed = &mut Shard::resume(load(&save(&shard.accounts)).unwrap(), before, Memory::default());
    for shard in [shard, resumed] {
        assert_eq!([1, 2, 3].map(|key| holds(shard, key)), [false, true, false]);
        assert_eq!(
            [claim(shard, BUCKET, 1, 2), claim(shard, NEXT, 2, 2)],
            [Claimed::Collected, Claimed::Lost]
        );
    }
}

#[test]
fn from_format_5_on_a_collected_batchs_ids_stay_until_they_expire() {
    let (control, shard) = (&mut control(Role::Leader, 1), &mut empty());
    shard.apply(1, &Switch.encode_for(Format::V5)).unwrap();
    let lasting = |owner| Claim { expiry: Expiry::at(NOW.plus(86_400)), ..with_expiry(1, owner, 0) };
    shard.run(&Claims::from_iter([(TASK, BUCKET, lasting(1))]));
    collect(control, shard, BUCKET);
    let resumed =
        &mut Shard::resume(load(&save(&shard.accounts)).unwrap(), shard.ids.clone(), Memory::default());
    for shard in [shard, resumed] {
        let mut close = decisions(control);
        close.watermark = Some(NOW.plus(86_399));
        shard.run(&close);
        assert_eq!(shard.run(&Claims::from_iter([(TASK, NEXT, lasting(2))])), [Claimed::Lost]);
        close.watermark = Some(NOW.plus(86_400));
        shard.run(&close);
        assert!(!holds(shard, 1));
    }
}

#[test]
fn an_id_is_called_unclaimed_only_while_its_collected_buckets_ids_are_all_remembered() {
    let (control, shard) = (&mut control(Role::Leader, 1), &mut empty());
    let ask = |shard: &Shard<Memory>, bucket| shard.ask(&ReadUnclaimed(TASK, bucket, vec![1, 2, 3]));
    shard.apply(1, &Switch.encode_for(Format::V9)).unwrap();
    // The two buckets share a cohort, which therefore outlives the first one's collection.
    shard.run(&Claims::from_iter([(TASK, BUCKET, with_expiry(1, 1, 0)), (TASK, NEXT, with_expiry(2, 1, 0))]));
    assert_eq!(ask(shard, BUCKET), None);
    collect(control, shard, BUCKET);
    assert_eq!([BUCKET, NEXT].map(|it| ask(shard, it)), [Some(vec![false, false, true]), None]);
    collect(control, shard, NEXT);
    assert_eq!([BUCKET, NEXT].map(|it| ask(shard, it).unwrap()), [[false, false, true]; 2]);

    // A restored shard knows of the collection, but has none of its IDs.
    let restored = &mut empty();
    restored.apply(1, &Switch.encode_for(Format::V9)).unwrap();
    restored.run(&decisions(control));
    // So it is once a busy shard has let the first cohort go.
    shard.ids.forget(&[Minute::of_cohort(0).unwrap()..Minute::of_cohort(1).unwrap()]);
    assert_eq!([restored, shard].map(|it| ask(it, BUCKET).unwrap()), [[false; 3]; 2]);
}

#[test]
fn a_bucket_that_was_collected_before_format_9_gives_no_proof_though_its_cohort_lasts_until_then() {
    let (control, shard) = (&mut control(Role::Leader, 1), &mut empty());
    shard.apply(1, &Switch.encode_for(Format::V8)).unwrap();
    shard.run(&Claims::from_iter([(TASK, BUCKET, with_expiry(1, 1, 0)), (TASK, NEXT, with_expiry(2, 1, 0))]));
    collect(control, shard, BUCKET);
    shard.apply(1, &Switch.encode_for(Format::V9)).unwrap();
    collect(control, shard, NEXT);
    assert_eq!(
        [BUCKET, NEXT].map(|it| shard.ask(&ReadUnclaimed(TASK, it, vec![3])).unwrap()),
        [[false], [true]]
    );
}

#[test]
fn a_bucket_with_ids_in_two_cohorts_gives_no_proof_once_the_first_has_gone() {
    let (control, shard) = (&mut control(Role::Leader, 1), &mut empty());
    shard.apply(1, &Switch.encode_for(Format::V9)).unwrap();
    // The later cohort is collected first, since the earlier waits for its other bucket.
    let claims = [(BUCKET, 1, 0), (NEXT, 2, 0), (BUCKET, 3, 60)];
    shard
        .run(&Claims::from_iter(claims.map(|(bucket, key, late)| (TASK, bucket, with_expiry(key, 1, late)))));
    collect(control, shard, BUCKET);
    shard.ids.forget(&[Minute::of_cohort(1).unwrap()..Minute::of_cohort(2).unwrap()]);
    assert_eq!(shard.ask(&ReadUnclaimed(TASK, BUCKET, vec![1, 3])).unwrap(), [false; 2]);
}

#[test]
fn buckets_that_share_an_expiry_leave_together_even_if_one_has_only_lost_claims() {
    let (control, shard) = (&mut control(Role::Helper, 1), &mut empty());
    let claims = [(TASK, BUCKET, with_expiry(1, 1, 0)), (TASK, NEXT, with_expiry(1, 2, 0))];
    assert_eq!(shard.run(&Claims::from_iter(claims)), [Claimed::Won, Claimed::Lost]);
    collect(control, shard, BUCKET);
    assert!(holds(shard, 1));
    collect(control, shard, NEXT);
    assert!(!holds(shard, 1));
}

#[test]
fn a_claim_that_names_no_bucket_keeps_its_cohort_until_the_expiry() {
    let (control, shard) = (&mut control(Role::Helper, 1), &mut empty());
    claim(shard, BUCKET, 1, 1);
    shard.run(&BareClaims::from_iter([with_expiry(2, 1, 0)]));
    collect(control, shard, BUCKET);
    let mut close = decisions(control);
    for (watermark, is_held) in [(NOW.plus(3599), true), (NOW.plus(3600), false)] {
        close.watermark = Some(watermark);
        shard.run(&close);
        assert_eq!([1, 2].map(|key| holds(shard, key)), [is_held; 2]);
    }
    assert_eq!(claim(shard, BUCKET, 1, 2), Claimed::TooOld);
}

#[test]
fn a_task_that_nobody_collects_keeps_every_id_in_a_state_that_stops_growing() {
    let shard = &mut empty();
    let sizes = [0..1000, 1000..2000].map(|numbers| {
        for number in numbers {
            assert_eq!(claim(shard, Bucket(BUCKET.0 + number), number.into(), 1), Claimed::Won);
        }
        save(&shard.accounts).len()
    });
    assert_eq!(sizes[0], sizes[1]);
    assert!((0..2000).all(|key| holds(shard, key)));
    let mut close = decisions(&control(Role::Helper, 1));
    close.watermark = Some(Time(NOW.0 * 2));
    shard.run(&close);
    assert!(!(0..2000).any(|key| holds(shard, key)));
}

#[test]
fn a_forgotten_id_is_refused_under_its_own_time_and_is_new_under_another() {
    assert_eq!(claim_again_after_millions(), [Claimed::Collected, Claimed::Won]);
}

/// A known issue.
#[test]
#[should_panic = "the ID counts again"]
fn an_id_counts_once_however_many_are_collected_after_it() {
    assert!(!claim_again_after_millions().contains(&Claimed::Won), "the ID counts again");
}

/// Claims a collected ID under its own time and under another.
fn claim_again_after_millions() -> Vec<Claimed> {
    let (control, shard) = (&mut control(Role::Leader, 1), &mut empty());
    shard.apply(1, &Switch.encode_for(Format::V5)).unwrap();
    let lasting = |key, owner| Claim { key, owner, expiry: Expiry::at(NOW.plus(86_400)) };
    shard.run(&Claims::from_iter([(TASK, BUCKET, lasting(1, 1))]));
    collect(control, shard, BUCKET);
    for keys in (2..2 + (1 << 22)).chunks(1 << 16).into_iter() {
        shard.run(&Claims::from_iter(keys.map(|key| (TASK, NEXT, lasting(key, 1)))));
    }
    collect(control, shard, NEXT);
    shard.run(&Close { tasks: Vec::new(), watermark: Some(NOW.plus(2 * 3600)) });
    let again = [BUCKET, Bucket(NEXT.0 + 1)].map(|bucket| (TASK, bucket, lasting(1, 2)));
    shard.run(&Claims::from_iter(again))
}
