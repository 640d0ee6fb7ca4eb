//! What the other nodes say before the operator forces a stopped node's replica to go on alone.

use std::net::{SocketAddr, TcpStream};

use multiraft::{Objection, Survivors};

use crate::machine::Diaries;
use crate::rig::*;

fn ask_naming(rig: &Rig, node: u32, lost: &[u32]) -> std::io::Result<Survivors> {
    let lost = lost.iter().copied().map(NodeId).collect();
    rig.runtime.block_on(multiraft::ask_survivors(&rig.configs[&node], &Diaries, &[GROUP], &lost))
}

/// The operator names every node that does not run. The relay in front of such a node hangs up, which proves nothing.
fn ask(rig: &Rig, node: u32) -> Survivors {
    ask_naming(rig, node, &rig.stopped()).unwrap()
}

fn objection(rig: &Rig, node: u32) -> Option<Objection> {
    ask(rig, node).objections.get(&GROUP).copied()
}

#[test]
fn a_survivor_whose_place_was_given_away_objects_if_it_holds_more() {
    let mut rig = Rig::grown(4, timing());
    rig.stop(3);
    rig.propose(1, "missed");
    (1..=2).for_each(|node| rig.kill(node));
    rig.start(3);
    rig.place(&[1, 4, 3]);
    rig.stop(3);
    rig.start(2);
    let survivors = ask(&rig, 3);
    assert_eq!(survivors.objections[&GROUP], Objection::IsFurtherOn(NodeId(2)));
    assert_eq!(survivors.lost, [NodeId(1)].into());
    rig.stop(4);
    assert_eq!(objection(&rig, 4), Some(Objection::IsFurtherOn(NodeId(2))), "it has no replica at all");
    rig.start(3);
    rig.stop(2);
    assert_eq!(objection(&rig, 2), None);
}

#[test]
fn a_group_is_found_on_nodes_that_joined_while_this_one_was_off() {
    let mut rig = Rig::grown(6, timing());
    rig.directory.source = None;
    let everyone = rig.directory.nodes.clone();
    rig.directory.nodes.retain(|node, _| node.0 <= 3);
    rig.publish();
    rig.stop(3);
    rig.directory.nodes = everyone;
    rig.place(&[4, 5, 6]);
    rig.await_voters(&[4, 5, 6]);
    until("the old replicas are gone", || (1..=2).all(|node| rig.status(node).is_none()));
    assert_eq!(objection(&rig, 3), Some(Objection::IsUp));

    rig.directory.nodes.remove(&NodeId(3));
    rig.directory.removed.insert(NodeId(3));
    rig.publish();
    assert_eq!(objection(&rig, 3), Some(Objection::WasRemoved));
}

#[test]
fn a_survivor_that_is_paused_is_taken_for_lost_only_if_it_is_named() {
    let mut rig = Rig::grown(3, timing());
    rig.stop(3);
    rig.propose(1, "missed");
    rig.kill(1);
    let paused = rig.pause(2);
    assert_eq!(objection(&rig, 3), Some(Objection::IsSilent(NodeId(2))));
    assert!(ask_naming(&rig, 3, &[1, 2]).unwrap().objections.is_empty());
    drop(paused);
    assert_eq!(ask_naming(&rig, 3, &[1, 2]).unwrap().objections[&GROUP], Objection::IsFurtherOn(NodeId(2)));
}

#[test]
fn a_survivor_that_went_on_alone_and_has_rebooted_objects() {
    let mut rig = Rig::grown(3, timing());
    (1..=3).for_each(|node| rig.stop(node));
    multiraft::force_sole_voter(&rig.configs[&3], GROUP).unwrap();
    rig.start(3);
    rig.propose(3, "alone");
    assert_eq!(rig.on(3, |host| async move { host.times_forced(GROUP, TIMEOUT).await }), Some(1));
    rig.stop(3);
    rig.clear_marks(3);
    rig.start(3);
    assert_eq!(objection(&rig, 2), Some(Objection::IsFurtherOn(NodeId(3))));
    assert!(rig.status(3).unwrap().halted.unwrap().contains("on this node again"));
}

#[test]
fn a_forced_replica_counts_on_from_beyond_the_traces_of_its_group() {
    let mut rig = Rig::grown(4, timing());
    (1..=3).for_each(|node| rig.stop(node));
    let traces = multiraft::Traces { times_forced: 2, index: 25_000, ..Default::default() };
    multiraft::force_beyond(&rig.configs[&3], GROUP, traces.clone(), &[].into()).unwrap();
    rig.start(3);
    assert!(rig.propose(3, "next") > traces.index);
    assert_eq!(rig.on(4, |host| async move { host.times_forced(GROUP, TIMEOUT).await }), Some(3));
    (1..=2).for_each(|node| rig.start(node));
    (1..=2).for_each(|node| rig.await_state(node, "next"));
}

#[test]
fn every_replica_of_a_forced_group_applies_the_command_of_its_traces_first() {
    let mut rig = Rig::grown(3, timing());
    (1..=3).for_each(|node| rig.stop(node));
    let traces = multiraft::Traces { commands: vec!["found".into()], ..Default::default() };
    multiraft::force_beyond(&rig.configs[&3], GROUP, traces, &[].into()).unwrap();
    rig.start(3);
    rig.propose(3, "next");
    (1..=2).for_each(|node| rig.start(node));
    (1..=3).for_each(|node| rig.await_state(node, "found next"));
}

#[test]
fn a_node_that_has_lost_its_directory_hears_from_a_survivor_or_needs_every_member_named() {
    let mut rig = Rig::grown(3, timing());
    let key = |node| (NodeId(node), rig.on(node, |host| async move { host.mark_format(2).await }).unwrap());
    let pins = (1..=3).map(key).collect();
    rig.stop(3);
    rig.propose(1, "missed");
    rig.kill(1);
    let config = rig.configs.get_mut(&3).unwrap();
    config.pins = pins;
    std::fs::write(config.data_dir.join("directory"), "damaged").unwrap();
    assert_eq!(objection(&rig, 3), Some(Objection::IsFurtherOn(NodeId(2))));
    rig.kill(2);
    let refusal = ask_naming(&rig, 3, &[1]).unwrap_err();
    assert!(refusal.to_string().contains("could not ask node 1, 2"), "{refusal}");
    assert!(ask_naming(&rig, 3, &[1, 2]).unwrap().objections.is_empty());
    let relayed = [1, 2].map(|node| rig.directory.nodes[&NodeId(node)].clone());
    rig.configs.get_mut(&3).unwrap().seeds = relayed.into();
    assert!(ask_naming(&rig, 3, &[]).is_err(), "silent seeds are taken for lost");
    let refusing = [1, 2].map(|node| rig.configs[&node].listen.to_string());
    rig.configs.get_mut(&3).unwrap().seeds = refusing.into();
    assert!(ask_naming(&rig, 3, &[]).is_err(), "seeds that refuse connections are taken for lost");
}

#[test]
fn a_replica_with_a_damaged_file_does_not_take_the_place_of_a_sound_one() {
    let mut rig = Rig::grown(3, timing());
    rig.propose(1, "attach");
    let index = rig.propose(1, "checkpoint");
    rig.await_checkpoint(1, index);
    (1..=3).rev().for_each(|node| rig.kill(node));
    rig.start(2);
    assert_eq!(objection(&rig, 1), None);
    let files = files_under(&rig.group_dir(1).join("checkpoints"));
    flip_byte(files.iter().find(|file| file.ends_with("attachment")).unwrap(), 0);
    assert_eq!(objection(&rig, 1), Some(Objection::IsDamaged(NodeId(2))));
}

/// Stops node 3, which takes each of these nodes to be at that address.
fn stop_misled(rig: &mut Rig, addresses: &[(u32, SocketAddr)]) {
    let mut directory = rig.directory.clone();
    directory.version += 1;
    directory.nodes.extend(addresses.iter().map(|(node, address)| (NodeId(*node), address.to_string())));
    rig.host(3).set_directory(directory);
    rig.stop(3);
}

/// An address at which nothing listens. Its port is below those that the system hands out.
fn unused_address(rig: &Rig) -> SocketAddr {
    SocketAddr::new(rig.configs[&2].listen.ip(), 18_446)
}

/// A port whose queue is full drops packets, as does a dead machine, a firewall, or a node that has long been paused.
#[test]
fn a_survivor_that_the_network_hides_is_not_taken_for_lost() {
    let mut rig = Rig::grown(3, timing());
    rig.kill(1);
    rig.cut(&[(2, 3)]);
    let (refusing, address) = (rig.configs[&1].listen, unused_address(&rig));
    stop_misled(&mut rig, &[(1, refusing), (2, address)]);
    let _full = rig.runtime.block_on(async {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(address).unwrap();
        socket.listen(1).unwrap()
    });
    let connect = || TcpStream::connect_timeout(&address, A_WHILE / 3).ok();
    let _queued = Vec::from_iter(std::iter::from_fn(connect).take(9));
    let survivors = ask_naming(&rig, 3, &[1]).unwrap();
    assert_eq!(survivors.lost, [NodeId(1)].into(), "it is taken for lost");
    assert_eq!(survivors.objections[&GROUP], Objection::IsSilent(NodeId(2)));
    let survivors = ask_naming(&rig, 3, &[2]).unwrap();
    assert_eq!(survivors.objections[&GROUP], Objection::IsSilent(NodeId(1)), "a list of lost nodes is whole");
    assert!(ask_naming(&rig, 3, &[1, 2]).unwrap().objections.is_empty());
}

/// A node that is only stopped looks like that, and so does one behind a firewall that sends resets.
#[test]
fn a_node_whose_machine_refuses_connections_is_not_taken_for_lost() {
    let mut rig = Rig::grown(3, timing());
    (1..=2).for_each(|node| rig.kill(node));
    let refusing = [1, 2].map(|node| (node, rig.configs[&node].listen));
    stop_misled(&mut rig, &refusing);
    let survivors = ask_naming(&rig, 3, &[]).unwrap();
    assert_eq!(survivors.silent, [1, 2].map(NodeId).into());
    assert_eq!(survivors.objections[&GROUP], Objection::IsSilent(NodeId(1)));
}

#[test]
fn a_proxy_that_hangs_up_does_not_show_that_its_node_is_lost() {
    let mut rig = Rig::grown(3, timing());
    (1..=3).for_each(|node| rig.kill(node));
    assert_eq!(ask_naming(&rig, 3, &[]).unwrap().silent, [1, 2].map(NodeId).into());
    assert_eq!(ask_naming(&rig, 3, &[1]).unwrap().objections[&GROUP], Objection::IsSilent(NodeId(2)));
}

#[test]
fn a_survivor_that_cannot_be_called_objects_if_it_calls_or_another_node_hears_it() {
    let mut rig = Rig::grown(3, timing());
    let refusing = unused_address(&rig);
    stop_misled(&mut rig, &[(2, refusing)]);
    let objection = |rig: &Rig| ask_naming(rig, 3, &[1, 2]).unwrap().objections.get(&GROUP).copied();
    rig.cut(&[(2, 3)]);
    assert_eq!(objection(&rig), Some(Objection::IsUnheard(NodeId(2))), "node 1 hears it");
    rig.kill(1);
    rig.cut(&[]);
    assert_eq!(objection(&rig), Some(Objection::IsUnheard(NodeId(2))), "it calls");
}
