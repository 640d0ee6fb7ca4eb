//! Running hosts whose logs hold [thin](crate::thin) entries, which no proposal can make.

use std::io::ErrorKind;
use std::time::Duration;

use super::rig::*;
use crate::message::{Append, decode_reply};
use crate::recovery::borrowing::lend;

/// A few of these are more than one of Raft's appends holds.
const BODY_BYTES: usize = 1 << 20;
/// How many such entries part a thin one from its finisher.
const BETWEEN: u64 = 6;

/// Node 3 is down, and the others have an entry as release 0.6.0 thinned it, at the index that is returned.
fn with_a_thin_entry() -> (Rig, u64) {
    // A purged entry would pass for a thin one, so there are no checkpoints.
    let never = Duration::from_secs(3600);
    let mut rig =
        Rig::grown(3, Timing { checkpoint_interval: never, checkpoint_bytes: 1 << 40, ..Timing::default() });
    rig.stop(3);
    let thin = rig.propose(1, "before") + 1;
    let head = [&b"\0thin\0"[..], &(thin + BETWEEN + 1).to_le_bytes(), b"thinned"].concat();
    let mut entries = vec![Entry { head: head.into(), body: "".into() }];
    entries.extend((0..BETWEEN).map(|_| Entry { head: "-".into(), body: vec![7; BODY_BYTES].into() }));
    entries.push(Entry { head: "finisher".into(), body: "".into() });
    rig.on(1, |host| async move {
        let replica = host.context().replicas.get(GROUP).unwrap();
        let raft = replica.raft.get().unwrap();
        for entry in entries {
            raft.client_write_ff(entry, None).await.unwrap();
        }
    });
    [1, 2].into_iter().for_each(|node| assert_holds(&rig, node, thin));
    (rig, thin)
}

#[track_caller]
fn assert_holds(rig: &Rig, node: u32, thin: u64) {
    rig.await_state(node, "before thinned - - - - - - finisher");
    assert_eq!(rig.entry(node, thin - 1).unwrap().unwrap().head, "before");
    assert_eq!(rig.entry(node, thin).unwrap_err().kind(), ErrorKind::NotFound);
    assert_eq!(rig.entry(node, thin + 1).unwrap().unwrap().body, vec![7; BODY_BYTES]);
}

#[test]
fn a_follower_that_catches_up_gets_a_thin_entry_with_its_distant_finisher() {
    let (mut rig, thin) = with_a_thin_entry();
    rig.start(3);
    assert_holds(&rig, 3, thin);
}

#[test]
fn a_replica_that_alone_survives_fills_empty_nodes_from_its_thin_log() {
    let (mut rig, thin) = with_a_thin_entry();
    [1, 2].into_iter().for_each(|node| rig.kill(node));
    [1, 3].into_iter().for_each(|node| std::fs::remove_dir_all(rig.group_dir(node)).unwrap());
    crate::force_sole_voter(&rig.configs[&2], GROUP).unwrap();
    (1..=3).for_each(|node| rig.start(node));
    (1..=3).for_each(|node| assert_holds(&rig, node, thin));
}

/// A borrower stores each loan in one append, and may get no other.
#[test]
fn the_loan_that_has_a_thin_entry_has_its_distant_finisher() {
    let (rig, thin) = with_a_thin_entry();
    let mut loan: Vec<crate::raft::LogEntry> = Vec::new();
    until("the thin entry is lent", || {
        let after = loan.last().map(|entry| entry.log_id);
        let lent = rig.on(2, move |host| async move {
            let (context, replica) = (host.context(), host.context().replicas.get(GROUP).ok()?);
            // Only a node that is out of service lends, and this one soon finds that its disk works.
            context.disk.fail(&ErrorKind::StorageFull.into());
            let reply = lend(context, &replica, after, None).await.ok()?;
            let (_, append): (crate::raft::LogId, Append) = decode_reply(&reply).ok()?;
            Some(append.join(reply.blobs).ok()?.entries)
        });
        lent.into_iter().for_each(|entries| loan = entries);
        loan.iter().any(|entry| entry.log_id.index == thin)
    });
    let finisher = thin + BETWEEN + 1;
    let (before, rest) = loan.split_at(loan.partition_point(|entry| entry.log_id.index < finisher));
    assert_eq!(crate::thin::missing_finisher(before), Some(finisher), "the entry is no longer thin");
    assert!(!rest.is_empty(), "the loan ends before the finisher");
}
