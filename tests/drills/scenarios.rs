//! Scenario files, as they are shipped and as people type them.

use std::{path::Path, time::Duration};

use client::http::Http;
use dap::Role;
use lab::{
    faults::Rig,
    fleet::Mode,
    scenario::{Kind, Scenario},
};

use super::run;

const FLEET: &str = "[[fleet]]\nrate = 100\n";

#[test]
fn the_shipped_scenarios_are_sound_and_a_seed_repeats_its_faults() {
    let read =
        |name| Scenario::read(&Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("scenarios/{name}.toml")));
    for name in [
        "burst",
        "churn",
        "disks",
        "helper-outage",
        "large",
        "mid-job",
        "one-node",
        "pings",
        "protocols",
        "random",
        "relay",
        "running",
    ] {
        read(name).unwrap();
    }
    for name in ["browsers", "ci-browsers"] {
        let fleets = read(name).unwrap().fleet;
        assert!(fleets.iter().any(|load| load.mode == Mode::Browser && load.late > 0.0), "{name}");
    }
    let mut scenario = read("ci").unwrap();
    let faults = lab::faults::schedule(&scenario, false).unwrap();
    assert_eq!(lab::faults::schedule(&scenario, false).unwrap(), faults);
    let random = scenario.random.as_mut().unwrap();
    assert!(random.kinds.iter().all(|&kind| faults.iter().any(|fault| fault.kind == kind)));
    random.seed += 1;
    assert_ne!(lab::faults::schedule(&scenario, false).unwrap(), faults);
}

#[test]
fn a_scenario_reads_as_it_was_typed() {
    let text =
        format!("{FLEET}\n\n[[faults]]\nat = \"1 MIN\"\nkind = \" Power_Cut\"\nnodes = [\"Helper \"]\n");
    let scenario = Scenario::parse(&text.replace('\n', "\r\n"), "typed").unwrap();
    let fault = lab::faults::schedule(&scenario, false).unwrap().remove(0);
    assert_eq!((fault.kind, fault.at.as_secs(), fault.nodes.len()), (Kind::PowerCut, 60, 3));
}

#[tokio::test]
async fn a_partition_cuts_a_node_off_until_it_ends() {
    let fault = "[[fault]]\nat = '0s'\nfor = '5s'\nkind = 'partition'\nnodes = ['leader-3']";
    let (scenario, dir) =
        (Scenario::parse(&format!("{FLEET}{fault}"), "cut").unwrap(), tempfile::tempdir().unwrap());
    let rig = Rig::up(&scenario, &[], env!("CARGO_BIN_EXE_splitsum").as_ref(), dir.path()).await.unwrap();
    let (node, http) =
        (rig.local.node("leader-3").unwrap(), Http::new(Some(&rig.local.ca_pem().unwrap())).unwrap());
    let fault = lab::faults::schedule(&scenario, false).unwrap().remove(0);
    let check = || rig.check_proxies(std::slice::from_ref(&fault));
    assert!(check().unwrap_err().to_string().contains("touched no call"));
    let cut_off = async {
        while node.is_ready(&http).await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let (imposed, cut_off) = tokio::join!(rig.impose(&fault), tokio::time::timeout(fault.lasts, cut_off));
    imposed.and(check()).unwrap();
    let idle = lab::scenario::Fault { at: Duration::from_secs(9), ..fault.clone() };
    let beside_it = rig.check_proxies(&[fault.clone(), idle]).unwrap_err().to_string();
    assert!(beside_it.contains("at 9s touched no call"), "{beside_it}");
    cut_off.expect("the node still hears its groups' leaders");
    node.ready(&http).await.unwrap();
}

#[tokio::test]
async fn a_mistake_is_named_before_any_node_starts() {
    let dir = tempfile::tempdir().unwrap();
    for (fault, message) in [
        (
            "kind = 'crush'\nnodes = ['leader-1']",
            "drill.toml:5: fault[0].kind: \"crush\" is none of crash, stop",
        ),
        ("kind = 'crash'\nnodes = ['leader-4']", "fault[0]: nodes: \"leader-4\" is none of leader-1"),
        ("kind = 'delay'\nnodes = ['leader-1']", "fault[0]: by: a delay fault needs it"),
        ("kind = 'crash'\nnodes = ['leader-1']\nfor = 5", "fault[0].for: invalid type"),
        ("kind = 'full-disk'\nnodes = ['helper-1']", "only those in clusters.own_disks"),
        ("kind = 'partition'\nnodes = ['helper']", "others: name the far end"),
    ] {
        std::fs::write(dir.path().join("drill.toml"), format!("{FLEET}[[fault]]\nat = '1s'\n{fault}"))
            .unwrap();
        let output = run(dir.path(), "drill drill.toml --dir out").await;
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && said.contains(message), "{fault}: {said}");
        assert!(!dir.path().join("out/leader").exists());
    }
}

#[tokio::test]
#[ignore = "it runs two drills and a judge, for half a minute"]
async fn two_drills_against_running_clusters_hold_together_and_not_alone() {
    let clusters = super::Clusters::up(&super::task("sums", 18, "2s", 20), "info", &[]).await;
    let dir = clusters.dir();
    let pid = clusters.local.leader.nodes[1].running().unwrap();
    let pause = format!(
        "[[fault]]\nat = '2s'\nfor = '2s'\nkind = 'command'\nrun = 'kill -STOP {pid}'\nundo = 'kill -CONT {pid}'"
    );
    let record = async |name: &str, faults: &str| {
        std::fs::write(dir.join(format!("{name}.toml")), format!("duration = '6s'\n{FLEET}{faults}"))
            .unwrap();
        let line = format!("drill {name}.toml --clusters local.json --record-only --dir {name}");
        assert!(run(dir, &line).await.status.success());
    };
    tokio::join!(record("a", &pause), record("b", ""));

    let judge = async |histories| run(dir, &format!("drill judge {histories} --settle local.json")).await;
    let together = judge("a/drill.history b/drill.history").await;
    assert!(together.status.success(), "{together:?}");
    let alone = judge("b/drill.history").await;
    assert!(
        !alone.status.success() && String::from_utf8_lossy(&alone.stdout).contains("P1 BROKEN"),
        "{alone:?}"
    );
}

#[tokio::test]
#[ignore = "it runs a drill, for half a minute"]
async fn a_drill_fails_when_every_disk_goes_back_in_time() {
    let dir = tempfile::tempdir().unwrap();
    let fault = "at = '2s'\nfor = '3s'\nkind = 'old-disk'\nreboot = true\nnodes = ['leader', 'helper']";
    let scenario = format!("patience = '60s'\ncollectors.during = false\n{FLEET}[[fault]]\n{fault}");
    std::fs::write(dir.path().join("drill.toml"), scenario).unwrap();
    let output = run(dir.path(), "drill drill.toml --dir out").await;
    assert!(
        !output.status.success() && String::from_utf8_lossy(&output.stdout).contains("P1 BROKEN"),
        "{output:?}"
    );
}

#[tokio::test]
#[ignore = "it runs a drill, for half a minute"]
async fn a_drill_fails_when_uploads_stall_although_they_all_count_in_the_end() {
    a_drill_notices_a_pause_of(Role::Leader, 14, "no upload was accepted for").await;
}

#[tokio::test]
#[ignore = "it runs a drill, for half a minute"]
async fn a_drill_fails_when_counting_stalls_although_all_counts_in_the_end() {
    a_drill_notices_a_pause_of(Role::Helper, 24, "no report was finished for").await;
}

#[tokio::test]
#[ignore = "it runs a drill"]
async fn a_drill_fails_when_a_fault_that_it_names_touches_no_call() {
    let down = "[[fault]]\nat = '0s'\nfor = '6s'\nkind = 'crash'\nnodes = ['helper-3']";
    let idle = "[[fault]]\nat = '3s'\nfor = '1s'\nkind = 'one-way'\nnodes = ['helper-3']";
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("idle.toml"), format!("duration = '8s'\n{FLEET}{down}\n{idle}")).unwrap();
    let output = run(dir.path(), "drill idle.toml --dir out").await;
    assert!(!output.status.success() && format!("{output:?}").contains("touched no call"), "{output:?}");
}

async fn a_drill_notices_a_pause_of(role: Role, secs: u64, breach: &str) {
    let clusters = super::Clusters::up(&super::task("sums", 18, "2s", 20), "info", &[]).await;
    let (dir, nodes) = (clusters.dir(), &clusters.local.operator(role).nodes);
    // The command ends at once, so the drill knows of no fault while the nodes are paused.
    let pids = Vec::from_iter(nodes.iter().map(|node| node.running().unwrap().to_string())).join(" ");
    let pause = format!("kill -STOP {pids}; (sleep {secs}; kill -CONT {pids}) >/dev/null 2>&1 &");
    let fault = format!("[[fault]]\nat = '2s'\nfor = '0s'\nkind = 'command'\nrun = '{pause}'");
    let scenario = format!("duration = '{}s'\npatience = '10s'\n{FLEET}{fault}", secs + 6);
    std::fs::write(dir.join("stall.toml"), scenario).unwrap();
    let output = run(dir, "drill stall.toml --clusters local.json --dir out").await;
    assert!(!output.status.success() && format!("{output:?}").contains(breach), "{output:?}");
}

#[tokio::test]
#[ignore = "it needs libfaketime, and runs a drill for half a minute"]
async fn nodes_run_with_wrong_clocks_and_no_promise_is_broken() {
    let dir = tempfile::tempdir().unwrap();
    let faults = [
        ("1s", "fast-clock", "400d", "leader-1"),
        ("1s", "slow-clock", "10m", "helper-1"),
        ("8s", "slow-clock", "400d", "leader-2"),
        ("8s", "fast-clock", "3h", "helper-2"),
    ];
    let faults = faults.map(|(at, kind, by, node)| {
        format!("[[fault]]\nat = '{at}'\nfor = '6s'\nkind = '{kind}'\nby = '{by}'\nnodes = ['{node}']\n")
    });
    std::fs::write(dir.path().join("drill.toml"), format!("{FLEET}{}", faults.concat())).unwrap();
    let output = run(dir.path(), "drill drill.toml --dir out").await;
    assert!(output.status.success(), "{output:?}");
}
