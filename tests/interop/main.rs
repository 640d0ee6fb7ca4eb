//! Clients and collectors against running clusters: Janus's own, unmodified, and this project's commands.

mod commands;
mod helper;
mod janus;

use std::path::Path;

use drill::local::{Guard, Local, Options};
use node::setup::TaskSpec;

const SPLITSUM: &str = env!("CARGO_BIN_EXE_splitsum");

/// Both clusters, until this is dropped.
struct Clusters {
    local: Local,
    _kill: Guard,
    folder: tempfile::TempDir,
}

impl Clusters {
    async fn up(tasks: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let options =
            Options { tasks: Some(TaskSpec::parse(tasks, "the test").unwrap()), ..Options::default() };
        let local = Local::up(Path::new(SPLITSUM), folder.path(), &options).await.unwrap();
        Self { _kill: local.kill_on_drop(), local, folder }
    }
}
