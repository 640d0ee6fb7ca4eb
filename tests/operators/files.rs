//! Files as people type them, and files that cannot work.

use std::{fs, os::unix::fs::PermissionsExt, path::Path, process::Stdio};

use admin::setup::TaskSpec;
use server::{config::Config, setup::NodePlan};
use tokio::process::Command;

use crate::{SPLITSUM, fails, succeeds};

const CLEAN: &str = r#"[[task]]
name = "page-load"
dap = 9
vdaf = { type = "histogram", length = 32, chunk_length = 6 }
time_precision = "1h"
min_batch_size = 10000
"#;

/// An address of this machine that no other test uses.
fn loopback() -> String {
    format!("127.{}.{}.1", rand::random_range(1..255), rand::random::<u8>())
}

#[test]
fn a_task_file_as_people_type_it_reads_like_a_clean_one() {
    let typed = "\u{feff}\r\n[[task]]\r\nname = 'page-load '\r\ndap = \"DAP-09\"\r\n\r\ntime_precision = \"60m\"\r\n\
        min_batch_size = 10_000 # enough\r\nmax_report_age = \"7 Days\"\r\n[task.vdaf]\r\ntype = \"Histogram\"\r\n\
        length = 32\r\nchunk_length = 6";
    let utf16: Vec<_> = typed.encode_utf16().flat_map(u16::to_le_bytes).collect();
    let folder = tempfile::tempdir().unwrap();
    let read = |bytes: &[u8]| {
        fs::write(folder.path().join("tasks.toml"), bytes).unwrap();
        format!("{:?}", TaskSpec::read(&folder.path().join("tasks.toml")).unwrap())
    };
    let clean = read(format!("{CLEAN}\nmax_report_age = \"7d\"").as_bytes());
    assert_eq!(read(typed.as_bytes()), clean);
    assert_eq!(read(&utf16), clean);
    assert_eq!(TaskSpec::parse(CLEAN, "clean").unwrap()[0].max_report_age_secs(None), 7 * 86_400);
}

#[tokio::test]
async fn a_wrong_task_file_is_named_with_its_key_and_cause_before_anything_starts() {
    let histogram = "\"histogram\", length = 32, chunk_length = 6";
    let cases: [(&str, &str, &[&str]); 21] = [
        ("min_batch_size", "min_batchsize", &["tasks.toml:6", "min_batchsize", "unknown field"]),
        ("min_batch_size = 10000", "", &["min_batch_size", "missing"]),
        ("10000", "0", &["page-load", "min_batch_size", "at least 1"]),
        ("10000", "10,000", &["tasks.toml:6", "min_batch_size"]),
        ("dap = 9", "dap = 11", &["tasks.toml:3", "dap", "9, 18 or 21"]),
        ("\"1h\"", "3600", &["time_precision", "with its unit"]),
        ("\"1h\"", "\"60M\"", &["time_precision", "ambiguous"]),
        ("\"1h\"", "\"1500ms\"", &["time_precision", "whole seconds"]),
        ("10000", "1\nmax_report_age = \"90d\"", &["expire_after", "longer than max_report_age"]),
        ("histogram", "histgram", &["vdaf", "histgram", "none of"]),
        ("length = 32", "length = 0", &["vdaf.length", "from 1"]),
        ("length = 32", "length = 32, max = 3", &["vdaf", "has no `max`"]),
        (
            "32, chunk_length = 6 }",
            "100_000 }\nmax_report_age = '27d'",
            &["max_report_age", "32 MB", "time_precision"],
        ),
        (histogram, "\"Prio3L1BoundSum\", length = 4, max = 7", &["vdaf.type", "DAP-18"]),
        (histogram, "\"multiproof_sumvec\", length = 4, max = 7, proofs = 1", &["vdaf.proofs", "at least 2"]),
        (histogram, "\"multiproof-sumvec\", length = 4, max = 8589934591", &["vdaf.max", "overflow"]),
        (histogram, "\"sum\", max = 100", &["vdaf.max"]),
        (
            &format!("9\nvdaf = {{ type = {histogram}"),
            "18\nvdaf = { type = \"sum\", max = 4294967297",
            &["vdaf.max", "overflow", "sumvec"],
        ),
        (histogram, "\"sumvec\", length = 4294967295, max = 9223372036854775807", &["vdaf."]),
        ("10000\n", &format!("1\n{CLEAN}"), &["name", "earlier task"]),
        (CLEAN, "", &["no [[task]]"]),
    ];
    let folder = tempfile::tempdir().unwrap();
    let _kill = lab::local::Guard::new(&folder.path().join("d"));
    for (old, new, parts) in cases {
        fs::write(folder.path().join("tasks.toml"), CLEAN.replace(old, new)).unwrap();
        fails(folder.path(), "local up --dir d --tasks tasks.toml", &[&["tasks.toml"], parts].concat()).await;
        assert!(!folder.path().join("d").exists());
    }
}

#[test]
fn a_meaning_that_cannot_work_is_refused_with_its_key_and_cause() {
    let vdaf = CLEAN.lines().nth(3).unwrap();
    let many = format!("{:?}", Vec::from_iter((0..101).map(|label| label.to_string())));
    for (keys, cause) in [
        ("", "say what it measures"),
        (
            "buckets = [50, 250, 100]",
            "buckets: each edge must be above the one before it, and 100 follows 250",
        ),
        ("buckets = [0.5, 0.5]", "0.5 follows 0.5"),
        ("buckets = [1, inf]", "buckets[1]: an edge has"),
        ("buckets = [nan]", "buckets[0]: an edge has"),
        ("buckets = [0.30000000000000004]", "15 significant digits"),
        ("buckets = [1]\nlabels = ['a', 'b']", "labels: it cannot go with buckets"),
        ("labels = ['ok', 'OK ']", "labels: \"OK\" is there twice"),
        ("labels = ['ok', '']", "labels: each text must be 1 to 100 bytes"),
        ("labels = [\"a\\nb\"]", "control character"),
        ("mean = { max = 0 }", "mean.max: must be from 1"),
        ("mean = 5", "{ max = 60000 }"),
        ("unit = 'ms'", "unit: it needs buckets"),
        ("rate = true\npublic_by = { os = [] }", "public_by: os has no labels"),
        ("rate = true\npublic_by = { os = ['mac', ' Mac'] }", "public_by: \"Mac\" is there twice"),
        ("rate = true\npublic_by = { os = ['mac', 'mаc'] }", "two labels that look like"),
        ("rate = true\npublic_by = { version = ['1'] }", "such as app_version"),
        ("rate = true\npublic_by = { os = ['a'] }\nby = { os = ['a'] }", "in `by` too"),
        ("rate = true\npublic_by = ['os']", "a table such as"),
        ("rate = true\nversion = 0", "version: it must be a whole number from 1 up"),
        (&format!("rate = true\npublic_by = {{ a = {many}, b = {many} }}"), "it makes 10201 slices"),
        (
            &format!(
                "buckets = [1]\npublic_by = {{ a = {many}, b = ['1', '2', '3', '4', '5', '6', '7', '8'] }}"
            ),
            "808 slices it can be at most",
        ),
        ("rate = true\nby = { os = [] }", "by: os has no labels"),
        ("rate = true\nby = { 'a=b' = ['c'] }", "only letters"),
        (&format!("labels = {many}\nby = {{ os = {many} }}"), "by: the task would have 10201 totals"),
        (
            &format!("{vdaf}\nbuckets = [1, 2]"),
            "vdaf: what the task measures needs { type = \"histogram\", length = 3 }",
        ),
    ] {
        let error = format!("{:#}", TaskSpec::parse(&CLEAN.replace(vdaf, keys), "tasks.toml").unwrap_err());
        assert!(error.contains(cause), "{keys}: {error}");
    }
}

#[test]
fn mean_with_by_is_refused_with_the_line_that_keeps_an_existing_task_as_it_is() {
    for draft in ["dap = 9", "dap = 18"] {
        let keys = "mean = { max = 1000 }\nlabels = ['x', 'y']\nby = { arm = ['a', 'b', 'c'] }";
        let text = CLEAN.replace(CLEAN.lines().nth(3).unwrap(), keys).replace("dap = 9", draft);
        let error = format!("{:#}", TaskSpec::parse(&text, "tasks.toml").unwrap_err());
        let (_, line) = error.split_once("keeps its ID with ").unwrap();
        let task = TaskSpec::parse(&[&text, line].concat(), "tasks.toml").unwrap()[0].unplaced_task();
        assert_eq!(task.vdaf, task.options.meaning.unwrap().vdaf(task.draft, crypto::default_chunk_length));
    }
}

#[tokio::test]
async fn a_node_for_production_is_not_set_up_until_its_witness_has_a_place() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    // An address that is reserved for examples. The refusal comes before any use of it.
    fails(dir, "init --role leader --name n --host 192.0.2.1", &["give --witness-dir"]).await;
    assert_eq!(dir.read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn only_a_set_up_or_the_operator_makes_a_witness() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, volume) = (folder.path(), folder.path().join("volume"));
    let place = format!("--host {} --mark-dir marks --witness-dir volume", loopback());
    succeeds(dir, &format!("init --role leader --name n {place}")).await;
    let witness = volume.read_dir().unwrap().next().unwrap().unwrap().path();
    let recorded = fs::read(&witness).unwrap();
    succeeds(dir, "new-witness --config n/node.toml").await;
    assert!(recorded.len() > 1 && fs::read(&witness).unwrap() == recorded);

    fs::remove_dir_all(&volume).unwrap();
    fs::remove_dir_all(dir.join("n/data")).unwrap();
    fails(dir, "node --config n/node.toml", &["is missing or empty", "splitsum new-witness"]).await;
    assert!(!volume.exists());
    succeeds(dir, "new-witness --config n/node.toml").await;
    Config::load(&dir.join("n/node.toml")).unwrap().cluster().unwrap();
}

#[tokio::test]
async fn a_wrong_node_file_is_named_with_its_key_and_cause() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, file) = (folder.path(), folder.path().join("n/node.toml"));
    let init = format!("init --role Leader --name n --host {} --port 9000 --mark-dir marks", loopback());
    succeeds(dir, &init).await;
    fails(dir, &init, &["admin.toml", "already founded"]).await;
    let clean = fs::read_to_string(&file).unwrap();
    let cases: [(&str, &str, &[&str]); 7] = [
        ("data_dir", "datadir", &["node.toml", "datadir", "unknown field"]),
        ("[settings]", "[settings]\njob_kbs = 1", &["node.toml", "job_kbs", "unknown field"]),
        ("[settings]", "[settings]\njob_kb = 0", &["node.toml", "settings.job_kb", "from 1"]),
        (":9001", "", &["node.toml", "listen.admin", "socket address"]),
        (":9001", ":9000", &["node.toml", "listen.admin", "listen.dap already uses"]),
        ("\"keys\"", "\"data/keys\"", &["node.toml", "keys_dir", "outside data_dir"]),
        ("\"keys\"", "\"elsewhere\"", &["elsewhere/storage.key", "No such file"]),
    ];
    for (old, new, parts) in cases {
        fs::write(&file, clean.replace(old, new)).unwrap();
        fails(dir, "node --config n/node.toml", parts).await;
    }
}

#[tokio::test]
async fn a_node_keeps_its_files_and_its_memory_from_other_users() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    let mode = |path: &Path| path.metadata().unwrap().permissions().mode() & 0o777;
    let open_to_all = |path: &Path| fs::set_permissions(path, fs::Permissions::from_mode(0o777)).unwrap();
    fs::create_dir(dir.join("mount")).unwrap();
    open_to_all(&dir.join("mount"));
    succeeds(dir, &format!("init --role helper --name n --host {} --data-dir mount", loopback())).await;
    for entry in dir.join("mount").read_dir().unwrap() {
        assert_eq!(mode(&entry.unwrap().path()) & 0o077, 0);
    }

    let start = |line: &str, out: Stdio| {
        let mut command = Command::new(SPLITSUM);
        command.args(line.split(' ')).current_dir(dir).stdout(out).stderr(Stdio::null());
        command.kill_on_drop(true).spawn().unwrap()
    };
    let marks = Config::load(&dir.join("n/node.toml")).unwrap().cluster().unwrap().mark_dir;
    let mut node = start("node --config n/node.toml", Stdio::null());
    let invitation = fs::File::create(dir.join("invitation")).unwrap();
    open_to_all(&dir.join("invitation"));
    let invited = start("member invite --profile admin.toml", invitation.into()).wait().await;
    let of_node = |file| fs::read_to_string(format!("/proc/{}/{file}", node.id().unwrap())).unwrap();
    let (limits, filter) = (of_node("limits"), of_node("coredump_filter"));
    node.kill().await.unwrap();
    open_to_all(&marks);
    let squatted = Config::load(&dir.join("n/node.toml")).unwrap().cluster().map(drop);
    fs::remove_dir_all(marks).unwrap();

    assert!(invited.unwrap().success());
    assert_eq!(mode(&dir.join("invitation")), 0o600);
    let core = limits.lines().find_map(|line| line.strip_prefix("Max core file size")).unwrap();
    assert_eq!(Vec::from_iter(core.split_whitespace()), ["0", "0", "bytes"]);
    assert_eq!(filter.trim(), "00000000");
    assert!(squatted.unwrap_err().to_string().contains("private folder"));
}

#[tokio::test]
async fn what_is_not_an_invitation_a_profile_or_an_offer_is_refused_without_being_quoted() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    for (text, cause) in [("hello", "member invite"), ("splitsum1.AAAA", "damaged")] {
        fs::write(dir.join("invitation"), text).unwrap();
        fails(dir, "join invitation --name n --host 127.0.0.1", &[cause]).await;
    }
    fails(dir, "join splitsum1.AAAA --name n --host 127.0.0.1", &["read a command line"]).await;
    fails(dir, "status", &["--profile"]).await;
    fs::write(dir.join("admin.toml"), "urls = []\ntoken = 'hunter2'\nca = ''").unwrap();
    fails(dir, "status --profile admin.toml", &["admin.toml:2", "token", "16 to"]).await;
    assert!(
        !String::from_utf8(crate::run(dir, "status --profile admin.toml").await.stderr)
            .unwrap()
            .contains("hunter2")
    );
    fs::write(dir.join("offer.json"), r#"{"format": 4, "novel": true}"#).unwrap();
    fails(dir, "task review offer.json", &["offer.json", "format 4"]).await;
}

#[tokio::test]
async fn a_secret_in_the_wrong_shape_or_place_is_never_quoted() {
    const SECRET: &str = "c2VjcmV0LWtleS1ieXRlcw";
    let folder = tempfile::tempdir().unwrap();
    let files = [
        ("task review f", format!("{:?}", format!("{{\"verify_key\": \"{SECRET}\"}}"))),
        ("task review f", format!("{{\"format\": 1, \"{SECRET}\": 1}}")),
        ("key new-collector f", format!("{{\"id\": 1, \"kem\": \"{SECRET}\"}}")),
        ("status --profile f", format!("{SECRET}==")),
        ("status --profile f", format!("urls = '{SECRET}'")),
        ("task propose f --helper-url https://helper.example/", format!("[[task]]\nagreed = '{SECRET}'")),
    ];
    for (line, text) in files {
        fs::write(folder.path().join("f"), &text).unwrap();
        let said = String::from_utf8(crate::run(folder.path(), line).await.stderr).unwrap();
        assert!(said.starts_with("error: ") && !said.contains(SECRET), "{text}: {said}");
    }
}

/// Planning binds and sends nothing.
#[test]
fn admin_and_metrics_do_not_listen_on_a_public_address_by_default() {
    for (host, admin) in [("192.0.2.7", "127.0.0.1"), ("2001:db8::7", "127.0.0.1"), ("10.1.2.3", "10.1.2.3")]
    {
        let listen = NodePlan::new("n", host, 8443).unwrap().listen;
        assert_eq!(listen.admin.ip().to_string(), admin);
        assert!(listen.metrics.ip().is_loopback() && listen.dap.ip().is_unspecified());
    }
}

#[test]
fn the_manual_has_working_examples_and_every_setting_with_its_default() {
    let examples =
        |page: &'static str| page.split("```toml\n").skip(1).map(|rest| rest.split("```").next().unwrap());
    assert_eq!(
        examples(include_str!("../../docs/guides/tasks.md"))
            .chain(examples(include_str!("../../docs/guides/importing.md")))
            .map(|text| TaskSpec::parse(text, "tasks.md").unwrap().len())
            .sum::<usize>(),
        3
    );
    let slices = examples(include_str!("../../docs/guides/slices.md"));
    assert_eq!(slices.map(|text| TaskSpec::parse(text, "slices.md").unwrap().len()).sum::<usize>(), 6);
    let page = include_str!("../../docs/reference/configuration.md");
    admin::files::parse_toml::<server::config::Config>(examples(page).next().unwrap(), "configuration.md")
        .unwrap();
    for (key, default) in toml::Table::try_from(aggregator::Settings::default()).unwrap() {
        assert!(
            page.contains(&format!("| `{key}` | {default} |")),
            "docs/reference/configuration.md lacks {key} = {default}"
        );
    }
}

/// The build reads more than `crates` and `src`, so a list of what to keep goes stale unseen.
#[test]
fn the_image_is_built_from_everything_but_history_and_build_output() {
    for line in include_str!("../../.dockerignore").lines() {
        assert!([".git", "/target", "/node_modules"].iter().any(|end| line.ends_with(end)), "{line}");
    }
}

#[test]
fn every_alarm_has_a_runbook_entry() {
    for kind in aggregator::AlarmKind::ALL {
        let row = format!("| `{}` |", serde_json::json!(kind).as_str().unwrap());
        assert!(
            include_str!("../../docs/reference/alarms.md").contains(&row),
            "docs/reference/alarms.md lacks {row}"
        );
    }
}
