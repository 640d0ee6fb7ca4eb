//! Pausing a node for `splitsum recover`, in a container whose first process it is.
//!
//! `recover` needs the node stopped, and leaves marks without which the node cannot go on. They end with the pod, and must: on
//! a volume they would be restored with an old copy, and vouch for it. So `recover` has to run in the node's own container.
//!
//! It connects to a socket in `mark_dir`, which only the node's user can reach. The node stops, says so with one byte, and waits
//! for the connection to close. That also happens if `recover` is killed.

use std::{fs::File, io::ErrorKind, os::fd::AsRawFd, path::PathBuf};

use anyhow::{Context, Result};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{UnixListener, UnixStream},
};

use crate::config::Config;

/// The socket's path, which works while the file is open. `mark_dir` itself may be too long for a socket's address.
fn socket_path(config: &Config) -> Result<(File, PathBuf)> {
    let folder = File::open(config.made_mark_dir()?)?;
    let path = format!("/proc/self/fd/{}/pause", folder.as_raw_fd()).into();
    Ok((folder, path))
}

/// Keeps a node stopped until it is dropped.
pub struct Paused {
    _connection: UnixStream,
}

/// Stops the node, if `splitsum start` runs it here. This takes as long as a stop after SIGTERM.
pub async fn pause(config: &Config) -> Result<Option<Paused>> {
    // Whoever opens the data says better what is wrong with the node's files.
    let Ok((_folder, path)) = socket_path(config) else { return Ok(None) };
    let mut connection = match UnixStream::connect(path).await {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::ConnectionRefused) => {
            return Ok(None);
        }
        connection => connection.context("cannot ask the node to stop")?,
    };
    connection.read_u8().await.context("the node has ended or started again meanwhile: try again")?;
    Ok(Some(Paused { _connection: connection }))
}

/// The node's end of the socket. The default one never gets a request.
#[derive(Default)]
pub(crate) struct PauseRequests {
    listener: Option<UnixListener>,
    caller: Option<UnixStream>,
}

impl PauseRequests {
    /// A node runs even if it cannot listen, as when `mark_dir` is full.
    pub(crate) fn listen(config: &Config) -> Self {
        let listener = socket_path(config).and_then(|(_folder, path)| {
            _ = std::fs::remove_file(&path);
            Ok(UnixListener::bind(path)?)
        });
        let warn = |error: &_| tracing::warn!(cause = %error, "`recover` will not be able to stop this node");
        Self { listener: listener.inspect_err(warn).ok(), caller: None }
    }

    /// Returns when a caller wants the node to stop.
    pub(crate) async fn next(&mut self) {
        if let Some(listener) = &self.listener
            && let Ok((caller, _)) = listener.accept().await
        {
            self.caller = Some(caller);
            return;
        }
        self.listener = None;
        std::future::pending().await
    }

    /// Tells the caller that the node has stopped, and waits for it to finish. Returns whether there was one.
    pub(crate) async fn grant(self) -> bool {
        let Some(mut caller) = self.caller else { return false };
        _ = caller.write_u8(0).await;
        _ = caller.read_u8().await;
        true
    }
}
