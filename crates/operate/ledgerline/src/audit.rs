//! Operators' commands in the audit log. A command runs in somebody's shell, so it hands its lines to the machine's
//! supervisor, whose standard error is the log.
//!
//! Invariant: a command waits until each line is in that log. If it cannot be, the line goes to the command's own
//! standard error, and the command goes on: an operator must be able to mend a cluster whose log is broken.

use crate::directory::Directory;
use crate::log::Format;
use protocol::{limits, timing};
use runtime::machine;
use serde::{Deserialize, Serialize};
use std::convert::Infallible;
use std::io::{self, Read, Write};
use std::net::Shutdown;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const MOST_LINE_BYTES: u64 = limits::BYTES_PER_TURN as u64;
const RECEIPT: u8 = b'+';

/// Where a supervisor takes lines.
#[derive(Clone, Serialize, Deserialize)]
pub struct Relay {
    socket: String,
    pub format: Format,
}

impl Relay {
    /// `None` if this supervisor keeps no audit log.
    pub fn open() -> io::Result<Option<(Relay, machine::Listener)>> {
        if !tracing::enabled!(target: "audit", tracing::Level::INFO) {
            return Ok(None);
        }
        let socket = format!("audit {:032x}", rand::random::<u128>());
        let listener = machine::Listener::bind(&socket)?.also_from_root();
        Ok(Some((Relay { socket, format: Format::chosen() }, listener)))
    }

    pub fn of(directory: &Directory) -> Option<Relay> {
        directory.running().ok()?.audit
    }

    fn send(&self, line: &[u8]) -> io::Result<()> {
        let mut socket = machine::dial_blocking(&self.socket)?;
        let limit = Some(2 * timing::STEP_TIMEOUT);
        socket.set_read_timeout(limit).and(socket.set_write_timeout(limit))?;
        socket.write_all(line)?;
        socket.shutdown(Shutdown::Write)?;
        socket.read_exact(&mut [0])
    }
}

/// Is given one whole line at a time.
impl Write for Relay {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.send(line).is_err() {
            runtime::log::Lines.write_all(&[b"warning: this is not in the audit log: ", line].concat())?;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub async fn serve(listener: Option<machine::Listener>) -> Infallible {
    let take = async |mut socket: tokio::net::UnixStream| {
        let mut line = Vec::new();
        (&mut socket).take(MOST_LINE_BYTES).read_to_end(&mut line).await?;
        if line.ends_with(b"\n") && runtime::log::confirmed(&|| _ = runtime::log::Lines.write(&line)).await {
            socket.write_u8(RECEIPT).await?;
        }
        io::Result::Ok(())
    };
    if let Some(listener) = listener {
        listener.serve(|socket| _ = tokio::task::spawn_local(take(socket))).await;
    }
    std::future::pending().await
}

/// Runs a command between two lines that name it, and the user of the system.
pub fn record(command: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<()> {
    let words = std::env::args_os().skip(1).map(|word| word.to_string_lossy().into_owned());
    let arguments = Vec::from_iter(words).join(" ");
    // `sudo` leaves the name of whoever ran it, since all operators act as the directory's owner.
    let operator = ["SUDO_USER", "USER"].into_iter().find_map(|name| std::env::var(name).ok());
    let (uid, pid) = (rustix::process::getuid().as_raw(), std::process::id());
    tracing::info!(target: "audit", pid, uid, operator, arguments, "running a command");
    let ended = command();
    let outcome = if ended.is_ok() { "done" } else { "failed" };
    tracing::info!(target: "audit", pid, outcome, "ended a command");
    ended
}
