//! Writing the lines of the log, which all processes of a machine send to one standard error.
//!
//! Invariant: no thread that logs waits for the log's reader. A line that cannot be written at once goes to a queue, which
//! a thread of its own writes out. Each line that is lost is counted.
//!
//! A pipe or a socket takes a long line in pieces, so there the processes take turns by a lock. Each writes its own
//! lines: a relay would lose those that it holds when it is killed, and the audit log must have a change before its commit.

use protocol::{Report, limits, timing};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, FlockOperation, fcntl_lock, fstat};
use rustix::io::Errno;
use std::collections::VecDeque;
use std::io::{self, IsTerminal, Write};
use std::sync::{Condvar, LazyLock, Mutex, MutexGuard, Once, PoisonError};
use std::time::{Duration, Instant};

/// Once so much is queued, further lines are lost.
const MOST_QUEUED_BYTES: usize = 16 * limits::BYTES_PER_TURN;
/// A pipe that has any room takes so much without waiting.
const ATOMIC_BYTES: usize = libc::PIPE_BUF;
/// A reader that has taken nothing for this long has stalled, and nobody waits for it.
const LONGEST_PAUSE: Duration = timing::STEP_TIMEOUT;
/// For so long after a loss, the process reports that it is losing lines.
const LOSS_REPORTED_FOR: Duration = Duration::from_secs(600);
const RETRY_AFTER: Duration = Duration::from_micros(250);
/// Whoever keeps the lock for so many tries in a row, although there is room to write, has been paused.
const MOST_IDLE_TRIES: u32 = 2000;

static QUEUE: LazyLock<Mutex<Queue>> = LazyLock::new(Mutex::default);
static HAS_LINES: Condvar = Condvar::new();
/// Whether standard error is a pipe, a socket or a terminal, and not a file.
static HAS_READER: LazyLock<bool> = LazyLock::new(|| {
    let kind = fstat(io::stderr()).map(|file| FileType::from_raw_mode(file.st_mode));
    matches!(kind, Ok(FileType::Fifo | FileType::Socket)) || io::stderr().is_terminal()
});

#[derive(Default)]
struct Queue {
    lines: VecDeque<Vec<u8>>,
    /// Those of the line that is being written count too.
    bytes: usize,
    /// How many lines have ever been queued, and how many of those are done with.
    entered: u64,
    left: u64,
    /// While lines wait: when the reader last took something, or when the wait began.
    moved_at: Option<Instant>,
    lost: u64,
    lost_at: Option<Instant>,
}

fn queue() -> MutexGuard<'static, Queue> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Queue {
    fn note_loss(&mut self) {
        (self.lost, self.lost_at) = (self.lost + 1, Some(Instant::now()));
    }

    fn has_stalled(&self) -> bool {
        self.moved_at.is_some_and(|it| it.elapsed() >= LONGEST_PAUSE)
    }

    fn write_or_push(&mut self, line: &[u8]) {
        let may_go_first = self.entered == self.left && line.len() <= ATOMIC_BYTES;
        match may_go_first.then(|| write_if_free(line)).flatten() {
            Some(written) => written.unwrap_or_else(|_| self.note_loss()),
            None => self.push(line),
        }
    }

    fn push(&mut self, line: &[u8]) {
        static WRITER: Once = Once::new();
        if self.bytes >= MOST_QUEUED_BYTES {
            return self.note_loss();
        }
        // If there is no thread to be had, the log counts as stalled.
        WRITER.call_once(|| _ = std::thread::Builder::new().name("log".into()).spawn(write_queued));
        self.lines.push_back(line.to_vec());
        (self.bytes, self.entered) = (self.bytes + line.len(), self.entered + 1);
        self.moved_at.get_or_insert_with(Instant::now);
        HAS_LINES.notify_one();
    }
}

/// Is given one whole line at a time.
pub struct Lines;

impl Write for Lines {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if *HAS_READER {
            queue().write_or_push(line);
        } else if Unlocked.write_all(line).is_err() {
            queue().note_loss();
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Standard error, without the lock of the standard library, which a panicking thread needs.
struct Unlocked;

impl Write for Unlocked {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(rustix::io::write(io::stderr(), bytes)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// False if another process has the turn. Where no lock can be had, all write without.
fn try_take_turn() -> bool {
    !matches!(
        fcntl_lock(io::stderr(), FlockOperation::NonBlockingLockExclusive),
        Err(Errno::AGAIN | Errno::ACCESS)
    )
}

fn end_turn() {
    _ = fcntl_lock(io::stderr(), FlockOperation::NonBlockingUnlock);
}

fn is_full() -> bool {
    poll(&mut [PollFd::new(&io::stderr(), PollFlags::OUT)], Some(&Timespec::default())) == Ok(0)
}

/// `None` if it would have to wait.
fn write_if_free(line: &[u8]) -> Option<io::Result<()>> {
    try_take_turn().then_some(())?;
    let written = (!is_full()).then(|| Unlocked.write_all(line));
    end_turn();
    written
}

fn write_queued() {
    let (mut is_holder_paused, mut losses_told) = (false, 0);
    loop {
        let waiting = HAS_LINES.wait_while(queue(), |queue| queue.lines.is_empty());
        let line =
            waiting.unwrap_or_else(PoisonError::into_inner).lines.pop_front().expect("it has waited for one");
        is_holder_paused = !await_turn(is_holder_paused);
        // The holder may have stopped in the middle of its line.
        let mut pieces =
            [&b"\n"[..]].into_iter().filter(|_| is_holder_paused).chain(line.chunks(ATOMIC_BYTES));
        let written = pieces
            .try_for_each(|it| Unlocked.write_all(it).map(|()| queue().moved_at = Some(Instant::now())));
        end_turn();
        let mut queue = queue();
        written.unwrap_or_else(|_| queue.note_loss());
        (queue.bytes, queue.left) = (queue.bytes - line.len(), queue.left + 1);
        if queue.lines.is_empty() {
            queue.moved_at = None;
            let lines = queue.lost - std::mem::replace(&mut losses_told, queue.lost);
            drop(queue);
            if lines > 0 {
                tracing::warn!(lines, "the log has lost lines");
            }
        }
    }
}

/// False if the line has to be written without the lock. A holder that `was_paused` the last time is not waited for again.
fn await_turn(was_paused: bool) -> bool {
    let mut idle_tries = 0;
    while !try_take_turn() {
        if was_paused || idle_tries >= MOST_IDLE_TRIES {
            return false;
        }
        if is_full() {
            idle_tries = 0;
        } else {
            // The reader is not to blame.
            (idle_tries, queue().moved_at) = (idle_tries + 1, Some(Instant::now()));
        }
        std::thread::sleep(RETRY_AFTER);
    }
    true
}

/// `None` while some of the first `lines` that were queued are still on their way. False if the reader has stalled.
fn have_left(lines: u64) -> Option<bool> {
    let queue = queue();
    (queue.left >= lines).then_some(true).or(queue.has_stalled().then_some(false))
}

/// Calls `log`. The result says whether its lines were written, and comes once that is known or the reader has stalled.
pub fn confirmed(log: &dyn Fn()) -> impl Future<Output = bool> + use<> {
    let lost_before = queue().lost;
    log();
    let lines = queue().entered;
    async move {
        loop {
            match have_left(lines) {
                Some(have_left) => return have_left && queue().lost == lost_before,
                None => tokio::time::sleep(timing::RESOLUTION).await,
            }
        }
    }
}

/// For a process that ends: waits for the queued lines, unless the reader has stalled.
pub fn drain() {
    let lines = queue().entered;
    while have_left(lines).is_none() {
        std::thread::sleep(timing::RESOLUTION);
    }
}

pub(crate) fn metrics() -> [(&'static str, u64); 2] {
    let queue = queue();
    let is_failing = queue.has_stalled() || queue.lost_at.is_some_and(|it| it.elapsed() < LOSS_REPORTED_FOR);
    [("stderr_lines_lost_total", queue.lost), (Report::IS_LOG_FAILING, is_failing.into())]
}
