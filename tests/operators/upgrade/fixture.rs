//! Two stopped clusters in an archive, and how it is made. See `tests/fixtures/README.md`.

use std::{fs, net::TcpListener, path::Path, process::Command, time::Duration};

use admin::files;
use client::{Client, Measurement, SealedReport, http::Http};
use dap::{ReportId, Time};
use futures::future::try_join_all;
use lab::local::{Guard, LocalNode};
use serde_json::Value;
use state::Format;

use crate::{SPLITSUM, eventually, succeeds, sum_task};

const MAX_ARCHIVE_BYTES: usize = 300_000;
/// A cluster stores its members' addresses, so these are fixed, and one test at a time uses them.
const NETWORK: &str = "127.83.51";
const NODES: [(&str, &str); 6] = [
    ("leader", "l1"),
    ("leader", "l2"),
    ("leader", "l3"),
    ("helper", "h1"),
    ("helper", "h2"),
    ("helper", "h3"),
];
pub const TASKS: [&str; 2] = ["old", "new"];

/// Three hours, named for how far each task's three reports had got.
pub const COLLECTED: u64 = 1_700_002_800;
pub const AGGREGATED: u64 = COLLECTED + 3600;
pub const PENDING: u64 = AGGREGATED + 3600;

const DRILL: &str = "duration = '3s'\n[clusters]\nshards = 1\n[[fleet]]\nrate = 20\ninvalid = 0.1\nconnections = 3\n\
    [[fault]]\nat = '1s'\nkind = 'crash'\nnodes = ['helper-2']\nfor = '1s'\n";

fn archive(name: &str) -> String {
    format!("{}/tests/fixtures/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"))
}

pub struct Stored {
    pub nodes: Vec<LocalNode>,
    _kill: Guard,
    folder: tempfile::TempDir,
    _addresses: fs::File,
}

impl Stored {
    fn empty() -> Self {
        let lock = fs::File::create(std::env::temp_dir().join("splitsum-fixture.lock")).unwrap();
        lock.lock().unwrap();
        let folder = tempfile::tempdir().unwrap();
        let node = |(number, (role, name)): (u8, (&str, &str))| {
            let (host, own) = (format!("{NETWORK}.{number}"), folder.path().join(role).join(name));
            for port in 8443..=8446 {
                TcpListener::bind((&*host, port)).expect("the fixture's addresses are free");
            }
            LocalNode {
                name: name.into(),
                url: format!("https://{host}:8443/"),
                metrics_url: format!("http://{host}:8445/metrics"),
                pid: None,
                config: own.join("node.toml"),
                data_dir: own.join("data"),
                mark_dir: own.join("marks"),
                log: own.join("node.log"),
            }
        };
        let nodes = (1..).zip(NODES).map(node).collect();
        Self { nodes, _kill: Guard::new(folder.path()), folder, _addresses: lock }
    }

    /// The archive has no marks, so the nodes start as they would after a reboot.
    pub fn unpack(name: &str) -> Self {
        let stored = Self::empty();
        stored.tar(&["-xzf", &archive(name)]);
        stored
    }

    pub fn dir(&self) -> &Path {
        self.folder.path()
    }

    fn tar(&self, arguments: &[&str]) {
        assert!(Command::new("tar").args(arguments).current_dir(self.dir()).status().unwrap().success());
    }

    /// Makes the archive of the stopped clusters, and stores it if `SPLITSUM_WRITE_FIXTURE` is set.
    fn pack(&self, name: &str) {
        let made = tempfile::NamedTempFile::new().unwrap();
        let left_out = ["--exclude=marks", "--exclude=node.log", "--exclude=work", "--exclude=scratch"];
        let options = ["--owner=0", "--group=0", "-czf", made.path().to_str().unwrap(), "."];
        self.tar(&[&left_out[..], &options].concat());
        let bytes = fs::read(made).unwrap();
        assert!(bytes.len() <= MAX_ARCHIVE_BYTES);
        if std::env::var_os("SPLITSUM_WRITE_FIXTURE").is_some() {
            fs::write(archive(name), bytes).unwrap();
        }
    }

    fn http(&self) -> Http {
        let read = |role| fs::read_to_string(self.dir().join(role).join("ca.pem")).unwrap();
        Http::new(Some(&["leader", "helper"].map(read).concat())).unwrap()
    }

    pub async fn start(&self, nodes: &[LocalNode]) {
        try_join_all(nodes.iter().map(|node| node.start(SPLITSUM.as_ref()))).await.unwrap();
        let http = self.http();
        try_join_all(nodes.iter().map(|node| node.ready(&http))).await.unwrap();
    }

    fn client(&self, task: &str) -> Client {
        let task = files::read_json(&self.dir().join(format!("{task}.task.json"))).unwrap();
        Client::new(task, self.http(), self.http()).unwrap()
    }

    pub async fn send_saved_reports(&self, task: &str) {
        let read = |at| fs::read(self.dir().join(format!("{task}-{at}.report"))).unwrap();
        let report = |bytes: Vec<u8>| SealedReport {
            id: ReportId(*bytes.first_chunk().unwrap()),
            bytes: bytes.into(),
        };
        for outcome in self.client(task).send(&[0, 1, 2].map(read).map(report)).await {
            outcome.unwrap();
        }
    }

    /// Takes the upgrade step for a public file from before 0.6.0, by adding the key that `collect` asks for.
    pub async fn name_collector_key(&self, task: &str) {
        let path = self.dir().join(format!("{task}.task.json"));
        let mut file: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        if file.get("collector_key").is_none() {
            let line =
                format!("collect {task}.task.json --credential {task}.collector.json --at {COLLECTED}");
            let said = String::from_utf8(crate::common::run(self.dir(), &line).await.stderr).unwrap();
            let advice = said.split_once("add \"collector_key\": \"").expect(&said).1;
            file["collector_key"] = advice.split('"').next().into();
            fs::write(path, file.to_string()).unwrap();
        }
    }

    pub async fn collect(&self, task: &str, hour: u64) -> Value {
        let options =
            format!("--ca leader/ca.pem --credential {task}.collector.json --at {hour} --timeout 90s");
        serde_json::from_str(
            &succeeds(self.dir(), &format!("collect {task}.task.json {options} --json")).await,
        )
        .unwrap()
    }

    /// Runs an admin command, and reads what it reports.
    pub async fn admin(&self, role: &str, line: &str) -> Value {
        let line = format!("{line} --json --profile {role}/admin.toml");
        serde_json::from_str(&succeeds(self.dir(), &line).await).unwrap()
    }

    async fn set_up(&self) {
        let dir = self.dir();
        for ((number, (role, name)), node) in (1..).zip(NODES).zip(&self.nodes) {
            let command = match name.ends_with('1') {
                true => format!("init --role {role} --shards 1"),
                false => {
                    let invitation =
                        succeeds(dir, &format!("member invite --profile {role}/admin.toml")).await;
                    fs::write(dir.join("invitation"), invitation).unwrap();
                    "join invitation".into()
                }
            };
            let place = format!(
                "--dir {role} --name {name} --host {NETWORK}.{number} --mark-dir {role}/{name}/marks"
            );
            succeeds(dir, &format!("{command} {place} --set cores=2")).await;
            // The folder moves, so its paths must be relative.
            let config = fs::read_to_string(&node.config).unwrap();
            let own = format!("{}/", node.config.parent().unwrap().canonicalize().unwrap().display());
            fs::write(&node.config, config.replace(&own, "")).unwrap();
            node.start(SPLITSUM.as_ref()).await.unwrap();
        }
        self.start(&self.nodes).await;
        let lasting = "min_batch_size = 3\nmax_report_age = '5000d'\nexpire_after = '15001d'";
        let tasks =
            [sum_task("old", 9), sum_task("new", 18)].concat().replace("min_batch_size = 10", lasting);
        fs::write(dir.join("tasks.toml"), tasks).unwrap();
        let helper = format!("--helper-url {} --helper-ca helper/ca.pem", self.nodes[3].url);
        self.admin("leader", &format!("task propose tasks.toml {helper}")).await;
        self.admin("helper", "task policy --max-report-age 16000d --max-expire-after 16000d").await;
        for task in TASKS {
            self.admin("helper", &format!("task accept {task}.offer.json --floor 3")).await;
        }
    }

    async fn seal(&self, task: &str, value: u64, hour: u64) -> Vec<SealedReport> {
        self.client(task).seal(&vec![Measurement::Sum(value); 3], Time(hour)).await.unwrap()
    }

    async fn settle_two_hours(&self, task: &str) {
        let sent = self.client(task).send(&self.seal(task, 1, COLLECTED).await).await;
        assert!(sent.iter().all(Result::is_ok));
        self.collect(task, COLLECTED).await;
        for (at, report) in self.seal(task, 10, AGGREGATED).await.iter().enumerate() {
            fs::write(self.dir().join(format!("{task}-{at}.report")), &report.bytes).unwrap();
        }
        self.send_saved_reports(task).await;
        let ledger = format!("ledger {task}");
        eventually("they are aggregated", async || self.admin("leader", &ledger).await[1]["aggregated"] == 3)
            .await;
    }

    /// Whether every node has a file of the replay index in a checkpoint.
    fn has_checkpoints(&self) -> bool {
        let list = |dir: &Path| fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
        self.nodes.iter().all(|node| {
            let checkpoints =
                list(&node.data_dir.join("groups")).flat_map(|group| list(&group.join("checkpoints")));
            checkpoints.flat_map(|checkpoint| list(&checkpoint)).any(|files| list(&files).next().is_some())
        })
    }
}

#[tokio::test]
#[ignore = "makes the fixture, for a minute; it replaces the stored one only if SPLITSUM_WRITE_FIXTURE is set"]
async fn write_the_fixture() {
    let stored = Stored::empty();
    stored.set_up().await;
    for task in TASKS {
        stored.settle_two_hours(task).await;
    }
    eventually("the shards take a checkpoint", async || stored.has_checkpoints()).await;

    // What follows is only in the logs: a second key, and jobs that are recorded but not answered.
    let late = [stored.seal(TASKS[0], 100, PENDING).await, stored.seal(TASKS[1], 100, PENDING).await];
    stored.admin("leader", "key rotate").await;
    eventually("the key retires", async || {
        stored.admin("leader", "key list").await["keys"][0]["state"] == "retired"
    })
    .await;
    try_join_all(stored.nodes[3..].iter().map(LocalNode::kill)).await.unwrap();
    for (task, reports) in TASKS.into_iter().zip(late) {
        assert!(stored.client(task).send(&reports).await.iter().all(Result::is_ok));
        let jobs = format!("task jobs {task}");
        eventually("a job is fixed", async || !stored.admin("leader", &jobs).await[0].is_null()).await;
    }
    try_join_all(stored.nodes.iter().map(LocalNode::kill)).await.unwrap();

    let drill = tempfile::tempdir().unwrap();
    fs::write(drill.path().join("drill.toml"), DRILL).unwrap();
    succeeds(drill.path(), "drill drill.toml --dir out").await;
    fs::copy(drill.path().join("out/drill.history"), stored.dir().join("drill.history")).unwrap();

    stored.pack(&format!("format-{}", Format::LATEST));
}

#[tokio::test]
#[ignore = "makes a fixture; it is stored only if SPLITSUM_WRITE_FIXTURE is set"]
async fn write_the_fixture_of_an_upgrade() {
    let binary = std::env::var_os("SPLITSUM_RELEASED").unwrap_or(SPLITSUM.into());
    let stored = Stored::unpack("format-1");
    let mut format = Value::Null;
    // One cluster runs at a time, so the Leader's jobs stay open.
    for (role, nodes) in ["leader", "helper"].into_iter().zip(stored.nodes.chunks(3)) {
        try_join_all(nodes.iter().map(|node| node.start(binary.as_ref()))).await.unwrap();
        let http = stored.http();
        try_join_all(nodes.iter().map(|node| node.ready(&http))).await.unwrap();
        // Control has raised the version. The other groups switch at their next entry, or within a second.
        eventually("the version is raised", async || stored.admin(role, "status").await["format"] != 1).await;
        tokio::time::sleep(Duration::from_secs(3)).await;
        format = stored.admin(role, "status").await["format"].take();
        try_join_all(nodes.iter().map(LocalNode::kill)).await.unwrap();
    }
    stored.pack(&format!("format-{format}-upgraded"));
}
