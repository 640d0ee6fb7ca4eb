//! Follows docs/guides/deployment.md word for word, with a folder and a loopback address for each machine.

mod balancer;
mod durability;

use std::{
    collections::BTreeMap,
    fs,
    net::TcpListener,
    os::unix::fs::PermissionsExt,
    path::Path,
    process::{Child, Command},
};

use admin::files::read_json;
use server::config::Config;

use crate::SPLITSUM;

const PAGE: &str = include_str!("../../docs/guides/deployment.md");
const MACHINES: [&str; 7] = ["l1", "l2", "l3", "h1", "h2", "h3", "c1"];
const SEND: &str = r#"send() { cp "$1" "../${2/://}"; }"#;

struct Machines {
    folder: tempfile::TempDir,
    addresses: BTreeMap<String, String>,
    nodes: Vec<Child>,
}

impl Machines {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let network = format!("127.{}.{}", rand::random_range(1..255), rand::random::<u8>());
        let mut addresses = BTreeMap::new();
        for (number, machine) in (1..).zip(MACHINES) {
            fs::create_dir(folder.path().join(machine)).unwrap();
            let address = format!("{network}.{number}");
            for port in 8443..=8446 {
                TcpListener::bind((&*address, port)).expect("the page's ports are free on loopback");
            }
            addresses.insert(machine.to_uppercase(), address);
        }
        Self { folder, addresses, nodes: Vec::new() }
    }

    /// Returns what the line prints, unless it runs in the background.
    fn run(&mut self, machine: &str, line: &str) -> String {
        let path =
            format!("{}:{}", Path::new(SPLITSUM).parent().unwrap().display(), std::env::var("PATH").unwrap());
        let mut shell = Command::new("bash");
        shell.current_dir(self.folder.path().join(machine)).envs(&self.addresses).env("PATH", path);
        shell.env("WITNESS", "witness").arg("-c");
        if let Some(line) = line.strip_suffix(" &") {
            self.nodes.push(
                shell
                    .arg(format!("exec {line}"))
                    .env("SPLITSUM_LOG", "error,openraft=off")
                    .stdout(std::process::Stdio::null())
                    .spawn()
                    .unwrap(),
            );
            return String::new();
        }
        let output = shell.arg(format!("{SEND}; {line}")).output().unwrap();
        assert!(output.status.success(), "{machine}: {line}\n{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }
}

impl Drop for Machines {
    fn drop(&mut self) {
        for node in &mut self.nodes {
            _ = node.kill().and_then(|()| node.wait());
        }
        for machine in MACHINES {
            let config = Config::load(&self.folder.path().join(format!("{machine}/{machine}/node.toml")));
            _ = config.and_then(|config| Ok(fs::remove_dir_all(config.cluster()?.mark_dir)?));
        }
    }
}

#[test]
fn two_operators_reach_an_exact_total_by_following_the_page() {
    let mut machines = Machines::new();
    let (mut commands, mut fingerprints, mut last) =
        (BTreeMap::<&str, usize>::new(), Vec::new(), String::new());
    for block in PAGE.split("```").skip(1).step_by(2) {
        let (language, body) = block.split_once('\n').unwrap();
        let place = || body.lines().next().unwrap().strip_prefix("# ").unwrap();
        if language == "toml" {
            fs::write(machines.folder.path().join(place().replace(':', "/")), body).unwrap();
        }
        for line in body.lines().skip(1).filter(|_| language == "sh") {
            *commands.entry(place()).or_default() += line.matches("splitsum ").count();
            last = machines.run(place(), line);
            fingerprints.extend(last.lines().filter(|line| line.contains("fingerprint")).map(String::from));
        }
    }

    let result: serde_json::Value = serde_json::from_str(&last).unwrap();
    let batch = result.get(0).unwrap_or(&result);
    assert_eq!((&batch["count"], &batch["totals"]), (&100.into(), &[0, 0, 100, 0].into()), "{last}");
    assert!(matches!(&fingerprints[..], [leader, helper] if leader == helper), "{fingerprints:?}");
    for machine in MACHINES {
        assert!(commands[machine] <= if machine.ends_with('1') { 6 } else { 1 }, "{commands:?}");
    }
    let secrets = [
        "l1/admin.toml",
        "l1/page-load.offer.json",
        "c1/collector.json",
        "l1/l1/keys/storage.key",
        "h2/h2/keys/node.key",
        "h2/h2/keys/server.key",
        "h2/h2/data",
    ];
    for secret in secrets {
        let mode = fs::metadata(machines.folder.path().join(secret)).unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "{secret} is not private");
    }
    let credential: serde_json::Value = read_json(&machines.folder.path().join("c1/collector.json")).unwrap();
    for secret in ["private_key", "token"] {
        let mut search = Command::new("grep");
        search.args(["-rlF", "-e", credential[secret].as_str().unwrap()]).args(MACHINES);
        let holders = search.current_dir(machines.folder.path()).output().unwrap().stdout;
        assert_eq!(
            String::from_utf8(holders).unwrap(),
            "c1/collector.json\n",
            "who has the collector's {secret}"
        );
    }
    let profile = fs::read_to_string(machines.folder.path().join("h1/admin.toml")).unwrap();
    assert!(profile.contains(&machines.addresses["H3"]), "the profile learns of the other nodes");
}
