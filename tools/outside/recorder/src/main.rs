//! An outside client and collector that records every request. It has no product code. See README.md.
//! usage: chk CONF.json   |   chk scan NEEDLES FILE...
mod collect;
mod ping;
mod proxy;
mod scan;
mod task;
mod upload;
mod wire;
use curve25519_dalek::MontgomeryPoint;
use serde_json::Value;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::SeqCst};
use std::sync::{Mutex, RwLock};
use task::{Task, read, text};
use tokio::time::sleep;
use wire::*;

pub struct Run {
    conf: Value,
    tasks: Vec<Task>,
    nodes: [Vec<String>; 2],
    tls: [tokio_rustls::TlsConnector; 2],
    /// By draft and side. Ephemeral keys are reused, for speed: these reports have nothing to hide.
    keys: RwLock<BTreeMap<(u8, usize), Vec<Ctx>>>,
    queue: (async_channel::Sender<upload::Upload>, async_channel::Receiver<upload::Upload>),
    under_way: AtomicI64,
    made: AtomicU64,
    began: f64,
    end: f64,
    until: f64,
    record: Mutex<BufWriter<File>>,
    needles: Mutex<File>,
}

impl Run {
    fn note(&self, line: String) {
        writeln!(self.record.lock().unwrap(), "{line}").unwrap()
    }
    /// One request on a new connection to any node of a side.
    async fn ask(
        &self,
        side: usize,
        method: &str,
        path: &str,
        headers: &str,
        body: &[u8],
    ) -> Option<Reply> {
        let host = fastrand::choice(&self.nodes[side])?;
        call(&mut dial(&self.tls[side], host).await?, host, method, path, headers, body).await
    }
    /// Adds a side's advertised key to those that reports use. Retired keys stay in use.
    async fn fetch_key(&self, side: usize) -> Option<()> {
        let list =
            self.ask(side, "GET", "/v18/hpke_config", "", &[]).await.filter(|r| r.st == 200)?.body;
        let (id, public): (u8, [u8; 32]) = (list[2], list[11..43].try_into().unwrap());
        for draft in [9, 18, 21] {
            let mut keys = self.keys.write().unwrap();
            let known = keys.entry((draft, side)).or_default();
            if known.iter().all(|key| key.id != id) {
                let info = [format!("dap-{draft:02} input share").as_bytes(), &[1, 2 + side as u8]]
                    .concat();
                known.extend((0..256).map(|_| {
                    let e = rnd();
                    schedule(
                        id,
                        MontgomeryPoint(public).mul_clamped(e).0,
                        MontgomeryPoint::mul_base_clamped(e).0,
                        &public,
                        &info,
                    )
                }));
            }
        }
        Some(())
    }
    fn is_quiet(&self) -> bool {
        now() > self.end + 1.0 && self.under_way.load(SeqCst) == 0
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let args: Vec<String> = std::env::args().collect();
    if args[1] == "scan" {
        return scan::run(&args[2], &args[3..]);
    }
    let conf = read(&args[1]);
    let number = |key: &str| conf[key].as_f64().expect(key);
    let run: &'static Run = Box::leak(Box::new(Run {
        tasks: conf["tasks"].as_array().unwrap().iter().map(Task::load).collect(),
        nodes: ["leaders", "helpers"]
            .map(|side| conf[side].as_array().unwrap().iter().map(text).collect()),
        tls: ["lca", "hca"].map(|ca| connector(&text(&conf[ca]))),
        keys: Default::default(),
        queue: async_channel::unbounded(),
        under_way: 0.into(),
        made: 0.into(),
        began: now(),
        end: now() + number("seconds"),
        until: now() + number("seconds") + number("patience"),
        record: BufWriter::new(File::create("record").unwrap()).into(),
        needles: File::create("needles").unwrap().into(),
        conf: conf.clone(),
    }));
    for side in 0..2 {
        // The first node that it draws may be one that joins later.
        while run.fetch_key(side).await.is_none() {
            assert!(now() < run.end, "no hpke_config");
            sleep(ms(50)).await
        }
        tokio::spawn(async move {
            loop {
                sleep(ms(1000)).await;
                run.fetch_key(side).await;
                run.record.lock().unwrap().flush().unwrap();
            }
        });
    }
    if let Some(address) = conf["proxy"].as_str() {
        tokio::spawn(proxy::listen(run, address.into()));
    }
    upload::start(run);
    let mut collectors = tokio::task::JoinSet::new();
    for (index, task) in run.tasks.iter().enumerate() {
        for _ in 0..task.plan["collectors"].as_u64().unwrap() {
            collectors.spawn(collect::follow(run, index));
        }
    }
    collectors.join_all().await;
    while !run.is_quiet() && now() < run.until + 20.0 {
        sleep(ms(200)).await
    }
    run.note(format!("E {:.3} {}", now(), run.under_way.load(SeqCst)));
    run.record.lock().unwrap().flush().unwrap();
    // The proxy serves on, until the ledgers have been read.
    File::create("done").unwrap();
    _ = tokio::task::spawn_blocking(|| std::io::stdin().lines().count()).await;
    std::process::exit(0)
}
