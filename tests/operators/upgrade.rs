//! Today's code opens what an earlier build stored, and refuses what a later one would.

mod fixture;
mod rolling;

use std::{fs, sync::Arc};

use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};
use serde_json::json;
use server::config::{Config, KeyFile};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

use self::fixture::{AGGREGATED, COLLECTED, PENDING, Stored, TASKS};
use crate::{SPLITSUM, eventually, fails, succeeds};

/// What nodes 1 and 2 say first: a magic string, the protocol's version and their number.
const HELLOS: [&[u8; 16]; 2] = [b"splitsum\x01\0\0\0\x01\0\0\0", b"splitsum\x01\0\0\0\x02\0\0\0"];

#[tokio::test]
async fn stored_clusters_of_format_1_carry_on_where_they_stopped() {
    carry_on(Stored::unpack("format-1")).await;
}

#[tokio::test]
async fn stored_clusters_of_format_2_carry_on_where_they_stopped() {
    carry_on(Stored::unpack("format-2")).await;
}

#[tokio::test]
async fn stored_clusters_that_were_upgraded_with_a_backlog_carry_on_where_they_stopped() {
    carry_on(Stored::unpack("format-2-upgraded")).await;
}

#[tokio::test]
async fn stored_clusters_of_format_3_carry_on_where_they_stopped() {
    carry_on(Stored::unpack("format-3")).await;
}

#[tokio::test]
async fn stored_clusters_of_format_4_carry_on_where_they_stopped() {
    carry_on(Stored::unpack("format-4")).await;
}

#[tokio::test]
async fn stored_clusters_of_format_5_carry_on_where_they_stopped() {
    carry_on(Stored::unpack("format-5")).await;
}

#[tokio::test]
async fn stored_clusters_of_format_6_carry_on_where_they_stopped() {
    carry_on(Stored::unpack("format-6")).await;
}

#[tokio::test]
async fn stored_clusters_of_format_7_carry_on_where_they_stopped() {
    carry_on(Stored::unpack("format-7")).await;
}

#[tokio::test]
async fn stored_clusters_of_format_8_carry_on_where_they_stopped() {
    carry_on(Stored::unpack("format-8")).await;
}

async fn carry_on(stored: Stored) {
    stored.start(&stored.nodes).await;
    for task in TASKS {
        stored.name_collector_key(task).await;
        // These were counted before, so only a replay index that was not read lets them count again.
        stored.send_saved_reports(task).await;
        for (hour, total) in [(COLLECTED, 3), (AGGREGATED, 30), (PENDING, 300)] {
            let batch = stored.collect(task, hour).await;
            assert_eq!((&batch["count"], &batch["totals"]), (&json!(3), &json!([total])), "{task} at {hour}");
        }
        let replayed = &stored.admin("leader", &format!("ledger {task}")).await[1];
        assert_eq!(replayed["rejected"], json!({}), "the Leader knows them, without the Helper's help");
        assert!(replayed["duplicate"].as_u64().unwrap() >= 3);
    }
    assert_eq!(stored.admin("leader", "key list").await["keys"][0]["state"], "retired");
}

#[tokio::test]
async fn a_stored_history_is_judged_and_a_newer_one_is_refused() {
    let stored = Stored::unpack("format-1");
    let verdict = succeeds(stored.dir(), "drill judge drill.history").await;
    assert!(verdict.contains("P1"), "{verdict}");
    let path = stored.dir().join("drill.history");
    let mut bytes = fs::read(&path).unwrap();
    bytes["splitsum history".len()] = 3;
    fs::write(path, bytes).unwrap();
    fails(stored.dir(), "drill judge drill.history", &["drill.history", "format 3", "reads format 2"]).await;
}

#[tokio::test]
async fn a_node_refuses_data_of_a_newer_format_and_leaves_it_alone() {
    for file in ["node", "groups/0/meta"] {
        let stored = Stored::unpack("format-1");
        let path = stored.dir().join("leader/l1/data").join(file);
        let mut bytes = fs::read(&path).unwrap();
        let (contents, checksum) = bytes.split_last_chunk_mut().unwrap();
        contents[0] = 10;
        *checksum = crc_fast::crc32_iscsi(contents).to_le_bytes();
        fs::write(&path, &bytes).unwrap();
        let parts = [file, "is in format 10", "reads format 9", "upgrade"];
        fails(stored.dir(), "node --config leader/l1/node.toml", &parts).await;
        assert_eq!(fs::read(path).unwrap(), bytes);
    }
}

#[tokio::test]
async fn a_node_takes_the_first_protocols_handshake_and_names_a_newer_one() {
    let stored = Stored::unpack("format-1");
    let [first, second] = [0, 1].map(|at| Config::load(&stored.nodes[at].config).unwrap());
    let in_place_of_second = TcpListener::bind(second.listen.cluster).await.unwrap();
    stored.nodes[0].start(SPLITSUM.as_ref()).await.unwrap();

    let (mut call, _) = in_place_of_second.accept().await.unwrap();
    call.write_all(b"splitsum\x02\0\0\0\x02\0\0\0").await.unwrap();
    let message = "the other node speaks protocol 2, and this one 1";
    eventually("it logs why", async || fs::read_to_string(&stored.nodes[0].log).unwrap().contains(message))
        .await;

    let (mut socket, mut hello) = (TcpStream::connect(first.listen.cluster).await.unwrap(), [0; 16]);
    socket.write_all(HELLOS[1]).await.unwrap();
    socket.read_exact(&mut hello).await.unwrap();
    assert_eq!(&hello, HELLOS[0]);
    let tls = tokio_rustls::TlsConnector::from(Arc::new(node_tls(&second)));
    let mut stream = tls.connect("node-1.splitsum.internal".try_into().unwrap(), socket).await.unwrap();
    stream.write_u16_le(second.address.len() as u16).await.unwrap();
    stream.write_all(second.address.as_bytes()).await.unwrap();
    stream.flush().await.unwrap();
    assert_eq!(stream.read_u8().await.unwrap(), 0);
}

fn node_tls(config: &Config) -> ClientConfig {
    let certificate = |file: KeyFile| CertificateDer::from_pem_file(file.within(&config.keys_dir)).unwrap();
    let key = PrivateKeyDer::from_pem_file(KeyFile::NodeKey.within(&config.keys_dir)).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(certificate(KeyFile::Authority)).unwrap();
    ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_client_auth_cert(vec![certificate(KeyFile::NodeCertificate)], key)
        .unwrap()
}
