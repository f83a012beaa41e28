//! Reports in Prometheus's text format, and the two pages that every node serves on its own port.

use crate::transport::Stream;
use protocol::Report;
use std::collections::BTreeMap;
use std::fmt::Write;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};

const MAX_REQUEST_BYTES: u64 = 8 << 10;

// Of the whole process, because a gateway drives a node on each of its threads.
static TURNS: AtomicU64 = AtomicU64::new(0);
static MESSAGES_SENT: AtomicU64 = AtomicU64::new(0);

/// Each report comes with its labels, such as `node="7",role="router"`.
pub fn prometheus<'a>(reports: impl IntoIterator<Item = (String, &'a Report)>) -> String {
    let mut families = BTreeMap::<&str, String>::new();
    for (labels, report) in reports {
        let common = [("ready", report.ready.into()), ("leader", report.leader.into())];
        let epoch = report.epoch.map(|epoch| ("epoch", epoch.0));
        let own = report.metrics.iter().map(|(name, value)| (&name[..], *value));
        for (name, value) in common.into_iter().chain(epoch).chain(own) {
            // A metric may bring labels of its own.
            let (name, rest) =
                name.split_once('{').map_or((name, "}".to_owned()), |(a, b)| (a, format!(",{b}")));
            let _ = writeln!(families.entry(name).or_default(), "ledgerline_{name}{{{labels}{rest} {value}");
        }
    }
    let family = |(name, samples): (&str, String)| {
        let kind = if is_counter(name) { "counter" } else { "gauge" };
        format!("# TYPE ledgerline_{name} {kind}\n{samples}")
    };
    families.into_iter().map(family).collect()
}

/// Whether the metric of this name, with or without labels, only ever rises.
pub fn is_counter(name: &str) -> bool {
    let name = name.split_once('{').map_or(name, |(name, _)| name);
    name.ends_with("_total") || name.ends_with("_bucket")
}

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
        (
            "process_cpu_wait_microseconds_total",
            second_field("/proc/thread-self/schedstat").unwrap_or(0) / 1000,
        ),
        (Report::LATENESS, crate::lateness::micros()),
        ("process_resident_bytes", resident_bytes() as u64),
    ];
    metrics.into_iter().map(|(name, value)| (name.to_owned(), value))
}

fn second_field(path: &str) -> Option<u64> {
    std::fs::read_to_string(path).ok()?.split(' ').nth(1)?.parse().ok()
}

/// The memory that this process has, as the system counts it.
pub fn resident_bytes() -> usize {
    second_field("/proc/self/statm").unwrap_or(0) as usize * rustix::param::page_size()
}

/// An HTTP request whose `GET ` has been read.
pub(crate) struct PageRequest {
    pub stream: Stream,
    /// Where nodes need certificates, a caller without one learns only whether we are well.
    pub trusted: bool,
}

impl PageRequest {
    pub async fn answer(mut self, labels: String, report: &Report) -> io::Result<()> {
        let mut lines = BufReader::new((&mut self.stream).take(MAX_REQUEST_BYTES)).lines();
        let target = lines.next_line().await?.unwrap_or_default();
        while lines.next_line().await?.is_some_and(|header| !header.is_empty()) {}
        let (status, body) = match target.split([' ', '?']).next() {
            Some("/health") if report.ready => ("200 OK", "ready\n".to_owned()),
            Some("/health") => ("503 Service Unavailable", "catching up\n".to_owned()),
            Some("/metrics") if self.trusted => ("200 OK", prometheus([(labels, report)])),
            Some("/metrics") => ("403 Forbidden", "use HTTPS, with the cluster's certificate\n".to_owned()),
            _ => ("404 Not Found", "try /health or /metrics\n".to_owned()),
        };
        let headers = "Content-Type: text/plain; version=0.0.4\r\nConnection: close";
        let response =
            format!("HTTP/1.1 {status}\r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        self.stream.write_all(response.as_bytes()).await?;
        self.stream.shutdown().await
    }
}
