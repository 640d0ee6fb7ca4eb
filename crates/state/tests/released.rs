//! At each format that a release has pinned, today's machines behave exactly as that release's did.
//!
//! Each transcript holds what groups of a release were told, what they answered, and what they saved. See
//! `tests/fixtures/README.md`.

use std::io::ErrorKind;

use bytes::Buf;
use replay::Memory;
use splitsum_state::{
    Format, GroupId, GroupKind, Machine, Request, Step as _, Switch,
    aggregates::Close,
    control::{Control, KeyPin, Raise, ReadMetadata},
    format::{Checkpoint, append},
    lane::Lane,
    load, save,
    shard::Shard,
};

const FORMAT_1: &[u8] = include_bytes!("../../../tests/fixtures/format-1.transcript");
const FORMAT_2: &[u8] = include_bytes!("../../../tests/fixtures/format-2.transcript");
const FORMAT_3: &[u8] = include_bytes!("../../../tests/fixtures/format-3.transcript");
const FORMAT_4: &[u8] = include_bytes!("../../../tests/fixtures/format-4.transcript");
const FORMAT_5: &[u8] = include_bytes!("../../../tests/fixtures/format-5.transcript");
const FORMAT_6: &[u8] = include_bytes!("../../../tests/fixtures/format-6.transcript");
const FORMAT_7: &[u8] = include_bytes!("../../../tests/fixtures/format-7.transcript");
const FORMAT_8: &[u8] = include_bytes!("../../../tests/fixtures/format-8.transcript");

/// The tags of the queries that no node answers any more. Only nodes at format 1 asked the first two, and a node asked the others
/// only of its own replicas.
const RETIRED_QUERIES: [u8; 5] = [16, 17, 174, 175, 176];

/// One thing that a released group did.
enum Step {
    Applied { index: u64, command: &'static [u8], reply: &'static [u8] },
    Answered { query: &'static [u8], reply: &'static [u8] },
    Saved(&'static [u8]),
}

/// Each group's kind, with its steps from the start of its log.
fn groups(mut rest: &'static [u8]) -> Vec<(GroupKind, Vec<Step>)> {
    let mut groups = Vec::new();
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
///
/// Older layouts are only read, so the states in them are compared: version 1's as `comparable` encodes them.
fn replay<M: Machine, S: Checkpoint>(
    mut machine: M,
    saved_part: fn(&mut M) -> &mut S,
    comparable: fn(&S) -> Vec<u8>,
    steps: &[Step],
) {
    for (at, step) in steps.iter().enumerate() {
        match *step {
            Step::Applied { index, command, reply } => {
                assert_eq!(machine.apply(index, command).unwrap(), reply, "step {at}, tag {}", command[1]);
            }
            Step::Answered { query, .. } if RETIRED_QUERIES.contains(&query[1]) => {}
            Step::Answered { query, reply }
                if ReadMetadata::is(query) && !matches!(reply, [1, 0, 0, 5..=u8::MAX, ..]) =>
            {
                let reply = append(&ReadMetadata::decode_reply(reply).unwrap(), Vec::new());
                assert_eq!(machine.query(query).unwrap(), reply, "the metadata at step {at}");
            }
            Step::Answered { query, reply } => {
                assert_eq!(machine.query(query).unwrap(), reply, "step {at}, tag {}", query[1]);
            }
            Step::Saved(checkpoint) => {
                let (ours, theirs) = (saved_part(&mut machine), load(checkpoint).unwrap());
                if checkpoint[0] == u8::from(Format::V1) {
                    assert_eq!(comparable(ours), comparable(&theirs), "the state at step {at}");
                } else if checkpoint[0] < u8::from(Format::V5) {
                    assert_eq!(save(ours), save(&theirs), "the state at step {at}");
                } else {
                    assert_eq!(save(ours), checkpoint, "the checkpoint at step {at}");
                }
                *ours = theirs;
            }
        }
    }
}

/// Control after the raise to version 2. Until then, replicas may differ in their collection jobs' order of use.
fn raised(control: &Control) -> Vec<u8> {
    let mut control = control.clone();
    let reply = control.query(&ReadMetadata { known: 0 }.encode()).unwrap();
    if let Some(metadata) = ReadMetadata::decode_reply(&reply).unwrap() {
        let before = append(&metadata, Vec::new());
        let marked = metadata.members.keys().map(|&node| (node, KeyPin([0; 32]))).collect();
        control.apply(u64::MAX, &Raise { marked }.encode()).unwrap();
        return [before, save(&control)].concat();
    }
    save(&control)
}

fn empty_shard() -> Shard<Memory> {
    Shard { accounts: Default::default(), ids: Memory::default(), jobs: Memory::default() }
}

#[test]
fn every_reply_and_checkpoint_is_the_releases() {
    replay_all(&[
        (FORMAT_1, 32),
        (FORMAT_2, 60),
        (FORMAT_3, 61),
        (FORMAT_4, 63),
        (FORMAT_5, 86),
        (FORMAT_6, 164),
        (FORMAT_7, 165),
        (FORMAT_8, 188),
    ]);
}

fn replay_all(transcripts: &[(&'static [u8], usize)]) {
    for &(transcript, count) in transcripts {
        let groups = groups(transcript);
        assert_eq!(groups.len(), count);
        for (kind, steps) in groups {
            match kind {
                GroupKind::Control => replay(Control::default(), |control| control, raised, &steps),
                GroupKind::Lane => replay(Lane::default(), |lane| lane, save, &steps),
                GroupKind::Shard => replay(empty_shard(), |shard| &mut shard.accounts, save, &steps),
            }
        }
    }
}

#[test]
fn a_group_saves_the_last_releases_layout_until_its_first_new_command() {
    let mut lane = Lane::default();
    for format in Format::ALL {
        if format > Format::V1 {
            lane.apply(1, &Switch.encode_for(format)).unwrap();
        }
        assert_eq!(save(&lane)[0], u8::from(format.max(Format::V5)));
        assert_eq!(load::<Lane>(&save(&lane)).unwrap().format(), format);
    }
}

#[test]
fn trailing_bytes_and_unknown_formats_are_refused_as_unsupported() {
    let close = Close { tasks: Vec::new(), watermark: None }.encode();
    let refusal = |command: &[u8]| empty_shard().apply(1, command).unwrap_err();
    empty_shard().apply(1, &close).unwrap();
    for (command, cause) in [
        ([&close[..], &[0]].concat(), "follow the last known field"),
        ([&[10], &close[1..]].concat(), "state format 10"),
        ([&[2], &close[1..]].concat(), "request 1 of format 2 is unknown"),
        (Raise { marked: Default::default() }.encode(), "is unknown"),
    ] {
        let error = refusal(&command);
        assert!(error.kind() == ErrorKind::Unsupported && error.to_string().contains(cause), "{error}");
    }
}
