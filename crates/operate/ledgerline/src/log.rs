//! The log, which all processes of a machine write to one standard error.
//!
//! A pipe or a socket takes a long line in pieces, so there the processes take turns by a lock. Each writes its own
//! lines: a relay would lose those that it holds when it is killed, and the audit log must have a change before its commit.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, FlockOperation, fcntl_lock, fstat};
use rustix::io::Errno;
use std::io::{self, IsTerminal, StderrLock, Write};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tracing_subscriber::EnvFilter;

const RETRY_AFTER: Duration = Duration::from_micros(250);
/// Whoever keeps the lock for so many tries in a row, although there is room to write, has been paused.
const MOST_IDLE_TRIES: u32 = 2000;

/// This process has given up on the lock's holder, and so does not wait for it again.
static IS_HOLDER_PAUSED: AtomicBool = AtomicBool::new(false);

pub fn start() {
    let filter = EnvFilter::try_from_env("LEDGERLINE_LOG").unwrap_or_else(|_| EnvFilter::new("warn"));
    let kind = fstat(io::stderr()).map(|file| FileType::from_raw_mode(file.st_mode));
    let takes_turns = matches!(kind, Ok(FileType::Fifo | FileType::Socket));
    let logs = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(move || Lines { takes_turns })
        .log_internal_errors(false)
        .with_ansi(io::stderr().is_terminal());
    if is_json() { logs.json().init() } else { logs.init() }
}

fn is_json() -> bool {
    std::env::var("LEDGERLINE_LOG_FORMAT").is_ok_and(|format| format == "json")
}

/// Says why the process ends, even if nothing is logged.
pub fn last_words(error: &anyhow::Error) {
    if is_json() && tracing::enabled!(tracing::Level::ERROR) {
        tracing::error!("{error:#}")
    } else {
        eprintln!("error: {error:#}")
    }
}

/// Is given one whole line at a time.
struct Lines {
    takes_turns: bool,
}

impl Write for Lines {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut log = io::stderr().lock();
        let has_turn = self.takes_turns && await_turn(&mut log)?;
        let written = log.write_all(line);
        if has_turn {
            fcntl_lock(&log, FlockOperation::NonBlockingUnlock)?;
        }
        written.map(|()| line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// False if the line has to be written without the lock.
fn await_turn(log: &mut StderrLock) -> io::Result<bool> {
    let mut idle_tries = 0;
    loop {
        match fcntl_lock(&*log, FlockOperation::NonBlockingLockExclusive) {
            Err(Errno::AGAIN | Errno::ACCESS) => {}
            outcome => {
                IS_HOLDER_PAUSED.store(false, Ordering::Relaxed);
                return Ok(outcome.is_ok());
            }
        }
        if IS_HOLDER_PAUSED.fetch_or(idle_tries >= MOST_IDLE_TRIES, Ordering::Relaxed) {
            // The holder may have stopped in the middle of its line.
            return log.write_all(b"\n").map(|()| false);
        }
        let is_full = poll(&mut [PollFd::new(log, PollFlags::OUT)], Some(&Timespec::default())) == Ok(0);
        idle_tries = if is_full { 0 } else { idle_tries + 1 };
        std::thread::sleep(RETRY_AFTER);
    }
}
