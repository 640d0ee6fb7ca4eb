//! Measures what replication costs: three hosts in one process, over loopback, with a machine that does nothing.
//!
//! `cargo run --release -p splitsum-multiraft --example cost [GROUPS ENTRIES_PER_SECOND ENTRY_BYTES]`
//!
//! The rate is for each group. CPU is that of all three hosts, kernel included. Data goes under `TMPDIR`.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, net};

use bytes::Bytes;
use futures::future::try_join_all;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use rustix::time::{ClockId, clock_gettime};
use splitsum_multiraft::{
    Checkpointer, Config, Digester, Directory, Entry, GroupId, Host, Machine, Machines, NodeId, Timing,
    node_name,
};

const RUN: Duration = Duration::from_secs(4);
const TIMEOUT: Duration = Duration::from_secs(10);

type Result<T> = std::result::Result<T, Box<dyn Error>>;

#[tokio::main(worker_threads = 3)]
async fn main() -> Result<()> {
    let arguments =
        std::env::args().skip(1).map(|it| it.parse()).collect::<std::result::Result<Vec<u64>, _>>()?;
    let loads = match arguments[..] {
        [] => vec![
            [20, 0, 0],
            [500, 0, 0],
            [16, 30, 10_000],
            [3, 500, 1_000],
            [3, 500, 160_000],
            [3, 160, 500_000],
        ],
        [groups, rate, bytes] => vec![[groups, rate, bytes]],
        _ => return Err("give no arguments, or GROUPS ENTRIES_PER_SECOND ENTRY_BYTES".into()),
    };
    println!("groups  entries/s     bytes   cores  µs/entry   µs/KB  median ms  p99 ms");
    for [groups, rate, bytes] in loads {
        let root = tempfile::tempdir()?;
        let hosts = start(root.path(), groups).await?;
        measure(&hosts, groups, rate, bytes as usize).await?;
        futures::future::join_all(hosts.iter().map(Host::shutdown)).await;
    }
    Ok(())
}

async fn start(root: &Path, groups: u64) -> Result<Vec<Host>> {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let authority = CertifiedIssuer::self_signed(params, KeyPair::generate()?)?;
    let mut hosts = Vec::new();
    let mut directory = Directory::default();
    for node in (0..3).map(NodeId) {
        let key = KeyPair::generate()?;
        let listen = net::TcpListener::bind("127.0.0.1:0")?.local_addr()?;
        let config = Config {
            node,
            listen,
            address: listen.to_string(),
            seeds: Vec::new(),
            data_dir: root.join(format!("data-{node}")),
            witness_file: root.join(format!("witness-{node}")),
            earlier_witness_file: None,
            mark_dir: root.join(format!("marks-{node}")),
            storage_key: rand::random(),
            ca_pem: authority.pem(),
            cert_pem: CertificateParams::new([node_name(node)])?.signed_by(&key, &authority)?.pem(),
            key_pem: key.serialize_pem(),
            pins: Default::default(),
            timing: Timing::default(),
        };
        directory.nodes.insert(node, config.address.clone());
        hosts.push(Host::start(config, Arc::new(Idle)).await?);
    }
    for group in 0..groups {
        hosts[group as usize % 3].found(GroupId(group)).await?;
        directory
            .groups
            .insert(GroupId(group), (0..3).map(|place| NodeId((group + place) as u32 % 3)).collect());
    }
    hosts.iter().for_each(|host| host.set_directory(directory.clone()));
    let started = Instant::now();
    let voting = |host: &Host| host.replicas().iter().filter(|it| !it.recovering).count();
    while hosts.iter().any(|host| voting(host) < groups as usize) {
        if started.elapsed() > 6 * TIMEOUT {
            return Err("the groups did not grow".into());
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    Ok(hosts)
}

async fn measure(hosts: &[Host], groups: u64, rate: u64, bytes: usize) -> Result<()> {
    let entry = Entry { head: vec![1; 64].into(), body: vec![2; bytes].into() };
    let started = Instant::now();
    let cpu_before = cpu_seconds();
    let drivers = (0..groups).map(|group| {
        tokio::spawn(drive(hosts[group as usize % 3].clone(), GroupId(group), rate, entry.clone()))
    });
    let mut latencies = Vec::new();
    for driven in try_join_all(drivers).await? {
        latencies.extend(driven?);
    }
    tokio::time::sleep_until((started + RUN).into()).await;
    let seconds = started.elapsed().as_secs_f64();
    let cpu = cpu_seconds() - cpu_before;
    let entries = latencies.len() as f64;
    print!("{groups:6} {:10.0} {bytes:9} {:7.3}", entries / seconds, cpu / seconds);
    if !latencies.is_empty() {
        latencies.sort();
        let [median, p99] =
            [0.5, 0.99].map(|share| latencies[(entries * share) as usize].as_secs_f64() * 1e3);
        let micros = cpu * 1e6 / entries;
        print!(" {micros:9.0} {:7.2} {median:10.1} {p99:7.1}", micros * 1e3 / bytes as f64);
    }
    println!();
    Ok(())
}

/// Proposes at a fixed rate, whether or not earlier entries have been answered.
async fn drive(host: Host, group: GroupId, rate: u64, entry: Entry) -> io::Result<Vec<Duration>> {
    let started = tokio::time::Instant::now();
    let phase = rand::random::<f64>();
    let mut proposals = Vec::new();
    for number in 0..rate * RUN.as_secs() {
        tokio::time::sleep_until(started + Duration::from_secs_f64((number as f64 + phase) / rate as f64))
            .await;
        let host = host.clone();
        let entry = entry.clone();
        let sent = Instant::now();
        proposals.push(tokio::spawn(async move {
            host.propose(group, entry, TIMEOUT).await.map(|_| sent.elapsed())
        }));
    }
    try_join_all(proposals).await?.into_iter().map(|latency| latency.map_err(io::Error::other)).collect()
}

fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

struct Idle;

impl Machines for Idle {
    fn open(&self, _: GroupId, _: &Path, _: Option<(&[u8], &Path)>) -> io::Result<Box<dyn Machine>> {
        Ok(Box::new(Idle))
    }

    fn verify(&self, _: GroupId, _: &[u8], _: &Path) -> io::Result<()> {
        Ok(())
    }
}

impl Machine for Idle {
    fn apply(&mut self, _: u64, _: &Entry) -> io::Result<Bytes> {
        Ok(Bytes::new())
    }

    fn query(&self, _: &[u8]) -> io::Result<Bytes> {
        Ok(Bytes::new())
    }

    fn checkpoint(&mut self) -> Checkpointer {
        Box::new(|_| Ok(Vec::new()))
    }

    fn digest(&self) -> Digester {
        Box::new(|| Ok(0))
    }

    fn wants_checkpoint(&self) -> bool {
        false
    }

    fn oldest_needed(&self) -> Option<u64> {
        None
    }

    fn blocks(&self) -> bool {
        false
    }
}
