//! A shard on the real index. The shard is given times in seconds, and the index keeps minutes.

use std::time::{Duration, Instant};

use dap::Time;
use replay::Index;
use splitsum_state::{
    Machine, Request,
    aggregates::Close,
    shard::{BareClaims, Claim, Expiry, Shard},
};

#[test]
fn a_shard_without_traffic_drops_its_ids_within_a_day_of_their_expiry() {
    let day = |number: u64| Time(1_800_000_000).plus(number * 86_400);
    let (work, checkpoint) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let [ids, jobs] = ["ids", "jobs"].map(|name| Index::open(work.path(), name, None).unwrap());
    let mut shard = Shard { accounts: Default::default(), ids, jobs };
    let claim = |key| Claim { key, owner: 1, expiry: Expiry::at(day(if key < 5 { 91 } else { 8 })) };
    shard.apply(1, &BareClaims::from_iter((0..2000).map(claim)).encode()).unwrap();
    shard.ids.checkpoint()(checkpoint.path()).unwrap();

    // Only control's watermark arrives.
    for (watermark, records) in [(day(8).minus(1), 2000), (day(9), 5), (day(91), 0)] {
        shard.apply(2, &Close { tasks: Vec::new(), watermark: Some(watermark) }.encode()).unwrap();
        let began = Instant::now();
        while shard.ids.stats().merging {
            assert!(began.elapsed() < Duration::from_secs(120), "merging never ends");
            std::thread::sleep(Duration::from_millis(1));
        }
        assert_eq!(shard.ids.stats().records, records, "at {watermark:?}");
    }
}
