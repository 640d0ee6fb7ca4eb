//! Encryption at rest, and who may connect.

use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::rig::*;

#[test]
fn heads_and_checkpoints_are_never_on_disk_in_the_clear() {
    let rig = Rig::grown(3, timing());
    rig.propose(1, "hold");
    rig.try_propose(1, "a-planted-secret", b"a-planted-body".into(), TIMEOUT).unwrap();
    let index = rig.propose(1, "checkpoint");
    (1..=3).for_each(|node| rig.await_checkpoint(node, index));
    let files: Vec<_> = files_under(rig.root.path()).iter().flat_map(std::fs::read).collect();
    let copies =
        |text: &[u8]| files.iter().filter(|bytes| bytes.windows(text.len()).any(|it| it == text)).count();
    // Each node has it in the replica's own log, and may have it in the shared log too.
    assert!((3..=6).contains(&copies(b"a-planted-body")));
    assert_eq!(copies(b"a-planted-secret"), 0);
    let entry = Entry { head: "a-planted-secret".into(), body: "a-planted-body".into() };
    assert!(!format!("{entry} {entry:?}").contains("planted"));
}

#[test]
fn a_data_directory_opens_only_for_its_node_its_key_and_one_process() {
    let mut rig = Rig::grown(3, timing());
    rig.propose(1, "kept");
    assert!(rig.try_start(2).unwrap_err().to_string().contains("in use"));
    // Only a witness with both of its slots can tell a wrong key from a torn write.
    until("the witness is written twice", || {
        rig.configs[&2].witness_file.metadata().is_ok_and(|it| it.len() > 4096)
    });
    (2..=3).for_each(|node| rig.kill(node));
    let right = rig.configs[&2].clone();
    rig.configs.insert(2, Config { storage_key: [0; 32], ..right.clone() });
    assert!(rig.try_start(2).unwrap_err().to_string().contains("another storage key"));
    rig.configs.insert(
        2,
        Config { data_dir: rig.configs[&3].data_dir.clone(), storage_key: [3; 32], ..right.clone() },
    );
    assert!(rig.try_start(2).unwrap_err().to_string().contains("belongs to node 3"));
    rig.configs.insert(2, right);
    rig.start(2);
    rig.await_state(2, "kept");
}

#[test]
fn a_newer_format_is_refused_by_name() {
    let mut rig = Rig::grown(3, timing());
    rig.kill(3);
    let path = rig.group_dir(3).join("meta");
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[0] = 200;
    let (rest, sum) = bytes.split_last_chunk_mut().unwrap();
    *sum = crc_fast::crc32_iscsi(rest).to_le_bytes();
    std::fs::write(&path, bytes).unwrap();
    assert!(rig.try_start(3).unwrap_err().to_string().contains("format 200"));
}

#[test]
fn a_certificate_of_another_authority_is_refused_in_both_directions() {
    let mut rig = Rig::new(3, timing());
    let config = rig.configs.get_mut(&3).unwrap();
    (config.cert_pem, config.key_pem) = Authority::new().issue(multiraft::node_name(NodeId(3)));
    (1..=3).for_each(|node| rig.start(node));
    rig.publish();
    assert!(reaches(&rig, 1, 2));
    assert!(!reaches(&rig, 1, 3));
    assert!(!reaches(&rig, 3, 2));
}

#[test]
fn a_node_does_not_start_with_a_certificate_for_another_name() {
    let mut rig = Rig::new(1, timing());
    let issued = rig.authority.issue("admin.example".into());
    let config = rig.configs.get_mut(&1).unwrap();
    (config.cert_pem, config.key_pem) = issued;
    assert!(rig.try_start(1).unwrap_err().to_string().contains("node-1.splitsum.internal"));
}

/// Whether node 1 takes a connection from one who says it is node 2, and shows this certificate and key.
async fn admits_as_node_2(node: &Config, identity: Option<(String, String)>) -> bool {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(node.ca_pem.as_bytes()).unwrap()).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let tls = rustls::ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let tls = tls.unwrap().with_root_certificates(roots);
    let tls = match identity {
        None => tls.with_no_client_auth(),
        Some((cert, key)) => {
            let chain = vec![CertificateDer::from_pem_slice(cert.as_bytes()).unwrap()];
            tls.with_client_auth_cert(chain, PrivateKeyDer::from_pem_slice(key.as_bytes()).unwrap()).unwrap()
        }
    };
    let mut socket = tokio::net::TcpStream::connect(node.listen).await.unwrap();
    socket.write_all(b"splitsum\x01\0\0\0\x02\0\0\0").await.unwrap();
    socket.read_exact(&mut [0; 16]).await.unwrap();
    let name = multiraft::node_name(node.node).try_into().unwrap();
    let mut stream = tokio_rustls::TlsConnector::from(Arc::new(tls)).connect(name, socket).await.unwrap();
    stream.write_u16(0).await.and(stream.flush().await).is_ok() && stream.read_u8().await.is_ok()
}

#[test]
fn a_caller_needs_the_certificate_of_the_node_that_it_says_it_is() {
    let mut rig = Rig::new(1, timing());
    rig.start(1);
    let of = |node| Some(rig.authority.issue(multiraft::node_name(NodeId(node))));
    let admits = |identity| rig.runtime.block_on(admits_as_node_2(&rig.configs[&1], identity));
    assert_eq!([admits(of(2)), admits(of(3)), admits(None)], [true, false, false]);
}

#[test]
fn a_removed_node_is_neither_answered_nor_called_and_learns_why() {
    let mut rig = Rig::grown(4, timing());
    rig.propose(4, "before");
    assert!(reaches(&rig, 1, 4));

    // Both ways, the connections are already open. Node 4 is not told.
    rig.directory.version += 1;
    rig.directory.removed.insert(NodeId(4));
    (1..=3).for_each(|node| rig.host(node).set_directory(rig.directory.clone()));
    assert!(!reaches(&rig, 1, 4) && !reaches(&rig, 4, 1));
    until("node 4 hears of its removal", || {
        assert!(rig.try_read(4, Duration::from_millis(500)).is_err());
        rig.host(4).directory().removed.contains(&NodeId(4))
    });
    // Its calls have told the others its address again.
    assert!(!reaches(&rig, 1, 4) && !reaches(&rig, 2, 4) && reaches(&rig, 1, 2));
}

/// Pins the keys that these nodes hold now.
fn pin(rig: &mut Rig, members: &[u32]) {
    let key = |node| rig.on(node, |host| async move { host.mark_format(2).await }).unwrap();
    rig.directory.pins = members.iter().map(|&node| (NodeId(node), key(node))).collect();
    rig.publish();
}

fn reaches(rig: &Rig, from: u32, to: u32) -> bool {
    rig.on(from, |host| async move { host.clock_of(NodeId(to), TIMEOUT).await }).is_ok()
}

/// Restarts a node with a new key, under a certificate that the authority has signed.
fn change_key(rig: &mut Rig, node: u32) {
    rig.kill(node);
    let issued = rig.authority.issue(multiraft::node_name(NodeId(node)));
    let config = rig.configs.get_mut(&node).unwrap();
    (config.cert_pem, config.key_pem) = issued;
    rig.start(node);
}

#[test]
fn the_authoritys_key_does_not_make_a_member_once_keys_are_pinned() {
    let mut rig = Rig::grown(4, timing());
    rig.propose(4, "before");
    pin(&mut rig, &[1, 2, 3]);
    assert!(!reaches(&rig, 4, 1) && !reaches(&rig, 1, 4), "a number that is no member's");

    // The pins outlast a restart, with no word from the directory's source.
    rig.stop(2);
    rig.start(2);
    change_key(&mut rig, 3);
    until("the members reach each other", || reaches(&rig, 1, 2));
    for _ in 0..20 {
        assert!(!reaches(&rig, 3, 2) && !reaches(&rig, 2, 3), "a member's number, with another key");
        std::thread::sleep(timing().tick);
    }

    pin(&mut rig, &[1, 2, 3]);
    until("the new key is taken once it is pinned", || reaches(&rig, 3, 2) && reaches(&rig, 2, 3));
}

#[test]
fn a_node_with_an_empty_disk_trusts_only_the_keys_that_it_was_given() {
    let mut rig = Rig::grown(3, timing());
    pin(&mut rig, &[1, 2, 3]);
    change_key(&mut rig, 3);
    rig.kill(1);
    rig.kill(2);
    let pins = rig.directory.pins.clone();
    let config = rig.configs.get_mut(&2).unwrap();
    std::fs::remove_dir_all(&config.data_dir).unwrap();
    config.pins = pins;
    rig.start(2);
    rig.host(3).set_directory(rig.directory.clone());
    for _ in 0..20 {
        assert!(!reaches(&rig, 3, 2));
        std::thread::sleep(timing().tick);
    }
    rig.start(1);
    until("a member reaches it", || reaches(&rig, 1, 2));
}

#[test]
fn an_old_disk_does_not_make_a_node_forget_the_keys_that_it_was_given() {
    let mut rig = Rig::grown(3, timing());
    pin(&mut rig, &[1]);
    rig.stop(1);
    rig.back_up(1);
    rig.start(1);
    pin(&mut rig, &[1, 2, 3]);
    rig.kill(1);
    rig.restore(1);
    rig.configs.get_mut(&1).unwrap().pins = rig.directory.pins.clone();
    rig.start(1);
    until("it reaches the others", || reaches(&rig, 1, 2) && reaches(&rig, 1, 3));
    pin(&mut rig, &[1, 2]);
    assert!(!reaches(&rig, 1, 3), "a directory from the source has the last word");
}

/// Such a member can show nothing that a removed node could not.
#[test]
fn a_node_with_an_empty_disk_and_old_keys_trusts_no_later_member() {
    let mut rig = Rig::grown(3, timing());
    pin(&mut rig, &[1, 2, 3]);
    (1..=2).for_each(|node| rig.kill(node));
    let config = rig.configs.get_mut(&2).unwrap();
    std::fs::remove_dir_all(&config.data_dir).unwrap();
    config.pins = [(NodeId(2), rig.directory.pins[&NodeId(2)])].into();
    rig.start(2);
    for _ in 0..60 {
        assert!(!reaches(&rig, 3, 2));
        std::thread::sleep(timing().tick);
    }
}

#[test]
fn a_format_that_a_machine_cannot_read_halts_its_replica_and_is_no_fault_of_the_disk() {
    let rig = Rig::grown(3, timing());
    _ = rig.try_propose(1, "unknown", Vec::new(), TIMEOUT / 10);
    until("the replica halts", || rig.status(1).is_some_and(|status| status.halted.is_some()));
    assert_eq!(rig.status(1).unwrap().halted.unwrap(), "a newer format");
    assert!(rig.host(1).healthy() && rig.group_dir(1).exists());
}
