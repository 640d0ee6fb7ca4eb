//! The clusters under test, as a file shaped like `local.json` describes them, and their command line.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Clusters {
    pub leader: Operator,
    pub helper: Operator,
    pub tasks: Vec<TaskFiles>,
}

#[derive(Serialize, Deserialize)]
pub struct Operator {
    pub ca: PathBuf,
    pub profile: PathBuf,
    pub nodes: Vec<Address>,
}

#[derive(Serialize, Deserialize)]
pub struct Address {
    pub url: String,
}

/// The task's offer must lie beside `task_file`, as `task propose` leaves it.
#[derive(Serialize, Deserialize)]
pub struct TaskFiles {
    pub name: String,
    pub task_file: PathBuf,
    pub collector_credential: PathBuf,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
pub enum Role {
    Leader,
    Helper,
}

/// Larkspur's two tasks under both drafts.
pub const TASKS: [&str; 4] = ["page-load", "errors", "page-load-09", "errors-09"];

pub fn task_file(min_batch_size: u64) -> String {
    let entry = |name: &str| {
        let dap = if name.ends_with("09") { 9 } else { 18 };
        let vdaf = match name.starts_with("errors") {
            true => r#"{ type = "sumvec", length = 8, max = 255, chunk_length = 8 }"#,
            false => r#"{ type = "histogram", length = 32, chunk_length = 6 }"#,
        };
        format!(
            "[[task]]\nname = \"{name}\"\ndap = {dap}\nvdaf = {vdaf}\ntime_precision = \"1h\"\n\
             min_batch_size = {min_batch_size}\n"
        )
    };
    TASKS.map(entry).join("\n")
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let parse = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
    parse().with_context(|| format!("reading {}", path.display()))
}

/// Runs a command to its end, and returns what it printed.
pub fn output(command: &mut Command) -> Result<String> {
    let done = command.output().with_context(|| format!("starting {command:?}"))?;
    ensure!(done.status.success(), "{command:?}: {}", String::from_utf8_lossy(&done.stderr));
    Ok(String::from_utf8(done.stdout)?)
}

impl Operator {
    /// One of the operator's own commands.
    pub fn command(&self, splitsum: &Path, args: &[&str]) -> Command {
        let mut command = Command::new(splitsum);
        command.args(args).arg("--profile").arg(&self.profile);
        command
    }
}
