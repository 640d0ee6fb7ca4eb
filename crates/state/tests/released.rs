//! Until a group switches format, today's machines behave exactly as the released ones did.
//!
//! The transcript holds what groups of release 0.1.0 were told, what they answered, and what they saved. See
//! `tests/fixtures/README.md`.

use std::io::ErrorKind;

use bytes::Buf;
use replay::Memory;
use splitsum_state::{
    Format, GroupId, GroupKind, Machine, Request, Switch,
    aggregates::Close,
    control::{Control, Raise},
    format::Checkpoint,
    lane::Lane,
    load, save,
    shard::Shard,
};

const TRANSCRIPT: &[u8] = include_bytes!("../../../tests/fixtures/format-1.transcript");

/// One thing that a released group did.
enum Step {
    Applied { index: u64, command: &'static [u8], reply: &'static [u8] },
    Answered { query: &'static [u8], reply: &'static [u8] },
    Saved(&'static [u8]),
}

/// Each group's kind, with its steps from the start of its log.
fn groups() -> Vec<(GroupKind, Vec<Step>)> {
    let (mut rest, mut groups) = (TRANSCRIPT, Vec::new());
    while !rest.is_empty() {
        let (kind, number) = (rest.get_u8(), rest.get_u32_le().into());
        let lengths = [rest.get_u32_le(), rest.get_u32_le()];
        let [first, reply] = lengths.map(|length| rest.split_off(..length as usize).unwrap());
        let step = match kind {
            0 => Step::Applied { index: number, command: first, reply },
            1 => Step::Answered { query: first, reply },
            2 => Step::Saved(first),
            _ => {
                groups.push((GroupId(number).kind(), Vec::new()));
                continue;
            }
        };
        groups.last_mut().unwrap().1.push(step);
    }
    groups
}

/// Goes on from each of the release's checkpoints, so both reading and writing them are checked.
fn replay<M: Machine, S: Checkpoint>(mut machine: M, saved_part: fn(&mut M) -> &mut S, steps: &[Step]) {
    for (at, step) in steps.iter().enumerate() {
        match *step {
            Step::Applied { index, command, reply } => {
                assert_eq!(machine.apply(index, command).unwrap(), reply, "step {at}, tag {}", command[1]);
            }
            Step::Answered { query, reply } => {
                assert_eq!(machine.query(query).unwrap(), reply, "step {at}, tag {}", query[1]);
            }
            Step::Saved(checkpoint) => {
                assert_eq!(save(saved_part(&mut machine)), checkpoint, "the checkpoint at step {at}");
                *saved_part(&mut machine) = load(checkpoint).unwrap();
            }
        }
    }
}

fn empty_shard() -> Shard<Memory> {
    Shard { accounts: Default::default(), ids: Memory::default(), jobs: Memory::default() }
}

#[test]
fn every_reply_and_checkpoint_is_the_releases_byte_for_byte() {
    let groups = groups();
    assert_eq!(groups.len(), 32);
    for (kind, steps) in groups {
        match kind {
            GroupKind::Control => replay(Control::default(), |control| control, &steps),
            GroupKind::Lane => replay(Lane::default(), |lane| lane, &steps),
            GroupKind::Shard => replay(empty_shard(), |shard| &mut shard.accounts, &steps),
        }
    }
}

#[test]
fn a_group_saves_the_new_layout_from_its_first_new_command() {
    let mut lane = Lane::default();
    assert_eq!(save(&lane)[0], 1);
    lane.apply(1, &Switch.encode()).unwrap();
    assert_eq!(save(&lane)[0], 2);
    assert_eq!(load::<Lane>(&save(&lane)).unwrap().format(), Format::V2);
}

#[test]
fn trailing_bytes_and_unknown_formats_are_refused_as_unsupported() {
    let close = Close { tasks: Vec::new(), watermark: None }.encode();
    let refusal = |command: &[u8]| empty_shard().apply(1, command).unwrap_err();
    empty_shard().apply(1, &close).unwrap();
    for (command, cause) in [
        ([&close[..], &[0]].concat(), "follow the last known field"),
        ([&[3], &close[1..]].concat(), "state format 3"),
        ([&[2], &close[1..]].concat(), "request 1 of format 2 is unknown"),
        (Raise { marked: Default::default() }.encode(), "is unknown"),
    ] {
        let error = refusal(&command);
        assert!(error.kind() == ErrorKind::Unsupported && error.to_string().contains(cause), "{error}");
    }
}
