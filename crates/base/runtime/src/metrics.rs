//! What every process measures of itself, and the two pages that every node serves on its own port.

use crate::exposition::{Exposition, Labels, METRICS_CONTENT_TYPE};
use crate::lateness::{self, RunQueue};
use crate::transport::Stream;
use protocol::Report;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};

const MAX_REQUEST_BYTES: u64 = 8 << 10;

// Of the whole process, because a gateway drives a node on each of its threads.
static TURNS: AtomicU64 = AtomicU64::new(0);
static MESSAGES_SENT: AtomicU64 = AtomicU64::new(0);

pub(crate) fn count_turn(messages_sent: usize) {
    TURNS.fetch_add(1, Relaxed);
    MESSAGES_SENT.fetch_add(messages_sent as u64, Relaxed);
}

/// What this process has done, and what the operating system knows of it.
pub(crate) fn of_process() -> impl Iterator<Item = (String, u64)> {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    let cpu_micros = time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000;
    let metrics = [
        ("turns_total", TURNS.load(Relaxed)),
        ("messages_sent_total", MESSAGES_SENT.load(Relaxed)),
        ("process_cpu_microseconds_total", cpu_micros),
        // The time for which the node's thread was ready to run, and found no processor free.
        ("process_cpu_wait_microseconds_total", RunQueue::of_this_thread().time_waited().as_micros() as u64),
        ("process_resident_bytes", resident_bytes() as u64),
    ];
    let lateness = lateness::mean().map(|mean| (Report::LATENESS, mean.as_micros() as u64));
    metrics.into_iter().chain(lateness).map(|(name, value)| (name.to_owned(), value))
}

/// The memory that this process has, as the system counts it.
pub fn resident_bytes() -> usize {
    let pages = || std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse::<usize>().ok();
    pages().unwrap_or(0) * rustix::param::page_size()
}

/// An HTTP request whose `GET ` has been read.
pub(crate) struct PageRequest {
    pub stream: Stream,
    /// Where nodes need certificates, a caller without one learns only whether we are well.
    pub trusted: bool,
}

impl PageRequest {
    pub async fn answer(mut self, labels: Labels, report: &Report) -> io::Result<()> {
        let mut lines = BufReader::new((&mut self.stream).take(MAX_REQUEST_BYTES)).lines();
        let target = lines.next_line().await?.unwrap_or_default();
        while lines.next_line().await?.is_some_and(|header| !header.is_empty()) {}
        let (status, body) = match target.split([' ', '?']).next() {
            Some("/health") if report.ready => ("200 OK", "ready\n".to_owned()),
            Some("/health") => ("503 Service Unavailable", "catching up\n".to_owned()),
            Some("/metrics") if self.trusted => ("200 OK", Exposition::of(&labels, report).into_text()),
            Some("/metrics") => ("403 Forbidden", "use HTTPS, with the cluster's certificate\n".to_owned()),
            _ => ("404 Not Found", "try /health or /metrics\n".to_owned()),
        };
        let kind = if body.starts_with('#') { METRICS_CONTENT_TYPE } else { "text/plain" };
        let headers = format!("Content-Type: {kind}\r\nConnection: close");
        let response =
            format!("HTTP/1.1 {status}\r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        self.stream.write_all(response.as_bytes()).await?;
        self.stream.shutdown().await
    }
}
