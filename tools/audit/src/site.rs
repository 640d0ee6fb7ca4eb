//! Two clusters on this machine, set up as the deployment page says, with each node in a network namespace of its own.
//!
//! All of it is inside fresh network, mount and process namespaces. So nothing reaches the machine's own network, and
//! no node outlives the check.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rustix::process::{Pid, Signal};
use serde_json::Value;

use crate::clusters::{Address, Clusters, Operator, Role, TASKS, TaskFiles, output, task_file};
use crate::drive::PATIENCE;
use crate::record::{Micros, now};

const INSIDE: &str = "SPLITSUM_AUDIT_INSIDE";
const NETWORK: &str = "mount -t tmpfs run /run; ip link set lo up; ip link add switch up type bridge; \
                       ip address add 10.0.0.1/16 dev switch";

/// Starts this program again inside the namespaces, unless it is there.
pub fn enter() -> Result<()> {
    if std::env::var_os(INSIDE).is_some() {
        return Ok(());
    }
    let mut command = Command::new("unshare");
    if !rustix::process::geteuid().is_root() {
        command.arg("--map-root-user");
    }
    // The shell stays as process 1, which would ignore Ctrl-C.
    command.args(["--net", "--pid", "--mount-proc", "--kill-child", "sh", "-ec"]);
    command.args([&format!("{NETWORK}; \"$@\"; exit"), "sh"]).arg(std::env::current_exe()?);
    bail!("starting unshare: {}", command.args(std::env::args_os().skip(1)).env(INSIDE, "1").exec())
}

pub struct Site {
    pub clusters: Clusters,
    pub leaders: Vec<Node>,
    pub helpers: Vec<Node>,
    splitsum: PathBuf,
}

pub struct Node {
    pub name: String,
    address: String,
    /// Holds the node's keys, data and log, and any old copy of its data.
    pub dir: PathBuf,
    /// What the node runs at its next start.
    splitsum: Mutex<PathBuf>,
    process: Mutex<Option<Child>>,
    started: AtomicU64,
}

impl Site {
    /// Sets everything up with the binary `splitsum`. `newest` is the one under test, and may be the same.
    pub fn found(
        splitsum: &Path,
        newest: &Path,
        dir: &Path,
        nodes: usize,
        min_batch_size: u64,
    ) -> Result<Self> {
        let (leader, leaders) = found(splitsum, &dir.join("leader"), "leader", 1, nodes)?;
        let (helper, helpers) = found(splitsum, &dir.join("helper"), "helper", 2, nodes)?;
        fs::write(dir.join("tasks.toml"), task_file(min_batch_size))?;
        let file = |name, kind| dir.join(format!("tasks/{name}.{kind}.json"));
        fs::create_dir_all(dir.join("tasks"))?;
        for name in TASKS {
            output(Command::new(splitsum).args(["key", "new-collector"]).arg(file(name, "collector")))?;
        }
        let mut propose = leader.command(splitsum, &["task", "propose", "tasks.toml", "--out", "tasks"]);
        propose.args(["--helper-url", &helper.nodes[0].url, "--helper-ca"]).arg(&helper.ca);
        output(
            propose
                .args(helper.nodes.iter().flat_map(|node| ["--helper-address", &node.url]))
                .current_dir(dir),
        )?;
        output(helper.command(splitsum, &["task", "accept"]).args(TASKS.map(|name| file(name, "offer"))))?;
        let tasks = TASKS.map(|name| TaskFiles {
            name: name.into(),
            task_file: file(name, "task"),
            collector_credential: file(name, "collector"),
        });
        let clusters = Clusters { leader, helper, tasks: tasks.into() };
        let site = Self { clusters, leaders, helpers, splitsum: newest.into() };
        site.recovered(Role::Leader)?;
        site.recovered(Role::Helper)?;
        Ok(site)
    }

    pub fn nodes(&self, role: Role) -> &[Node] {
        if role == Role::Leader { &self.leaders } else { &self.helpers }
    }

    /// Whether the node still runs an earlier binary than the one under test.
    pub fn is_outdated(&self, node: &Node) -> bool {
        *node.splitsum() != self.splitsum
    }

    /// Has the node run the binary under test from its next start.
    pub fn upgrade(&self, node: &Node) {
        *node.splitsum() = self.splitsum.clone();
    }

    /// What `status --json` prints, or null if it fails.
    pub fn status(&self, role: Role) -> Result<Value> {
        let operator = if role == Role::Leader { &self.clusters.leader } else { &self.clusters.helper };
        let printed = operator.command(&self.splitsum, &["status", "--json"]).output()?.stdout;
        Ok(serde_json::from_slice(&printed).unwrap_or_default())
    }

    /// Waits until `status` shows every node answering, and every group with three replicas in service.
    pub fn recovered(&self, role: Role) -> Result<()> {
        let deadline = now() + PATIENCE;
        loop {
            let status = self.status(role)?;
            let all = |list: &str, sound: fn(&Value) -> bool| {
                status[list].as_array().is_some_and(|l| l.iter().all(sound))
            };
            let whole = |group: &Value| group["stage"] == "settled" && !group["in_service"][2].is_null();
            if all("nodes", |node| node["ready"] == true) && all("groups", whole) {
                return Ok(());
            }
            ensure!(now() < deadline, "the {role:?} has not recovered: {}", status["problems"]);
            std::thread::sleep(Duration::from_millis(300));
        }
    }
}

fn found(splitsum: &Path, dir: &Path, role: &str, subnet: u8, count: usize) -> Result<(Operator, Vec<Node>)> {
    fs::create_dir_all(dir)?;
    let mut operator =
        Operator { ca: dir.join("ca.pem"), profile: dir.join("admin.toml"), nodes: Vec::new() };
    let cores = (std::thread::available_parallelism()?.get() / 4).max(2);
    let mut nodes = Vec::new();
    for number in 1..=count {
        let (name, address) = (format!("{role}-{number}"), format!("10.0.{subnet}.{number}"));
        ip(&format!("netns add {name}"))?;
        ip(&format!("link add {name} up master switch type veth peer name eth0 netns {name}"))?;
        for setting in ["link set lo up", "link set eth0 up", &format!("address add {address}/16 dev eth0")] {
            ip(&format!("-n {name} {setting}"))?;
        }
        let node = Node {
            dir: dir.join(&name),
            name,
            address,
            splitsum: Mutex::new(splitsum.into()),
            process: None.into(),
            started: 0.into(),
        };
        let mut set_up = node.command();
        if number == 1 {
            set_up.args(["init", "--role", role]);
        } else {
            let invitation = dir.join("invitation");
            fs::write(&invitation, output(&mut operator.command(splitsum, &["member", "invite"]))?)?;
            set_up.args(["join", "-"]).stdin(File::open(invitation)?);
        }
        set_up.args(["--name", &node.name, "--host", &node.address, "--set", &format!("cores={cores}")]);
        set_up.arg("--disposable").arg("--witness-dir").arg(node.dir.join("witness"));
        output(set_up.arg("--mark-dir").arg(node.marks()).current_dir(dir))?;
        node.start()?;
        operator.nodes.push(Address { url: format!("https://{}:8443/", node.address) });
        nodes.push(node);
    }
    Ok((operator, nodes))
}

impl Node {
    pub fn start(&self) -> Result<()> {
        let log = File::options().create(true).append(true).open(self.dir.join("node.log"))?;
        let mut command = self.command();
        command
            .args(["node", "--config"])
            .arg(self.dir.join("node.toml"))
            .stdout(log.try_clone()?)
            .stderr(log);
        self.started.store(now(), Ordering::Relaxed);
        *self.process() = Some(command.spawn()?);
        Ok(())
    }

    /// When the node last started.
    pub fn started(&self) -> Micros {
        self.started.load(Ordering::Relaxed)
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        let mut process = self.process();
        let Some(child) = process.as_mut() else { bail!("{} is not running", self.name) };
        if let Some(status) = child.try_wait()? {
            bail!("{} ended by itself, with {status}", self.name);
        }
        Ok(rustix::process::kill_process(Pid::from_child(child), signal)?)
    }

    /// Signals the node, and waits for its end.
    pub fn end(&self, signal: Signal) -> Result<()> {
        self.signal(signal)?;
        let child = self.process().take();
        child.map(|mut child| child.wait()).transpose()?;
        Ok(())
    }

    pub fn pid(&self) -> Option<i32> {
        self.process().as_ref().map(|child| child.id() as i32)
    }

    pub fn is_stopped(&self) -> Result<bool> {
        let threads = procfs::process::Process::new(self.pid().unwrap_or(0))?.tasks()?;
        Ok(threads.flatten().flat_map(|thread| thread.stat()).all(|stat| matches!(stat.state, 'T' | 'Z')))
    }

    /// The folder that a reboot clears.
    pub fn marks(&self) -> PathBuf {
        Path::new("/run/marks").join(&self.name)
    }

    /// Loses this node's packets to another without a word, by sending them to a card that does not exist.
    pub fn cut(&self, to: &Node) -> Result<()> {
        ip(&format!("-n {} neighbour replace {} dev eth0 lladdr 02:00:00:00:00:00", self.name, to.address))
    }

    pub fn mend(&self, to: &Node) -> Result<()> {
        ip(&format!("-n {} neighbour flush to {} nud permanent", self.name, to.address))
    }

    fn command(&self) -> Command {
        let mut command = Command::new("nsenter");
        command.arg(format!("--net=/run/netns/{}", self.name)).arg(&*self.splitsum());
        command
    }

    fn splitsum(&self) -> MutexGuard<'_, PathBuf> {
        self.splitsum.lock().expect("no thread panics")
    }

    fn process(&self) -> MutexGuard<'_, Option<Child>> {
        self.process.lock().expect("no thread panics")
    }
}

fn ip(arguments: &str) -> Result<()> {
    output(Command::new("ip").args(arguments.split(' '))).map(drop)
}
