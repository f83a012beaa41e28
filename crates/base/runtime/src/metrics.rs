//! What every process measures of itself, and the two pages that every node serves on its own port.

use crate::exposition::{Exposition, Labels, METRICS_CONTENT_TYPE};
use crate::http::{self, Page, StatusCode};
use crate::lateness::{self, RunQueue};
use crate::protocols::OlderPeer;
use crate::transport::Stream;
use protocol::Report;
use protocol::format::FORMAT_VERSION;
use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

/// The metric whose label says which release a process runs.
const RELEASE: &str = concat!("release{version=\"", env!("CARGO_PKG_VERSION"), "\"}");

// Of the whole process, because a gateway drives a node on each of its threads.
static TURNS: AtomicU64 = AtomicU64::new(0);
static MESSAGES_SENT: AtomicU64 = AtomicU64::new(0);
/// Zero unless a disk is being watched.
static DISK_TOTAL_BYTES: AtomicU64 = AtomicU64::new(0);
static DISK_FREE_BYTES: AtomicU64 = AtomicU64::new(0);
/// How many crashes came before this process, and when it began.
static CRASHES: OnceLock<(u32, Instant)> = OnceLock::new();

/// Has this process report the crashes that led up to it, until it has settled.
pub fn note_crashes(count: u32) {
    CRASHES.get_or_init(|| (count, Instant::now()));
}

/// Has this process report the room in the file system of `path`. A thread of its own asks, since a disk may hang.
pub fn watch_disk(path: std::path::PathBuf) -> io::Result<()> {
    let watch = move || loop {
        if let Ok(disk) = rustix::fs::statvfs(&path) {
            DISK_FREE_BYTES.store(disk.f_bavail * disk.f_frsize, Relaxed);
            DISK_TOTAL_BYTES.store(disk.f_blocks * disk.f_frsize, Relaxed);
        }
        std::thread::sleep(protocol::timing::RENEWAL_INTERVAL);
    };
    std::thread::Builder::new().name("disk watcher".into()).spawn::<_, ()>(watch).map(drop)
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
        (RELEASE, 1),
        (Report::NEWEST_VERSION, FORMAT_VERSION.into()),
        (Report::OLDER_PEERS, OlderPeer::connections()),
        ("turns_total", TURNS.load(Relaxed)),
        ("messages_sent_total", MESSAGES_SENT.load(Relaxed)),
        (Report::PROCESSOR_TIME, cpu_micros),
        // The time for which the node's thread was ready to run, and found no processor free.
        ("process_cpu_wait_microseconds_total", RunQueue::of_this_thread().time_waited().as_micros() as u64),
        ("process_resident_bytes", resident_bytes() as u64),
    ];
    let lateness = lateness::mean().map(|mean| (Report::LATENESS, mean.as_micros() as u64));
    let crashes = CRASHES.get().map(|&(count, born)| {
        (Report::CRASHES, if born.elapsed() < Report::SETTLING_TIME { count.into() } else { 0 })
    });
    let disk = [
        ("log_disk_total_bytes", DISK_TOTAL_BYTES.load(Relaxed)),
        ("log_disk_free_bytes", DISK_FREE_BYTES.load(Relaxed)),
    ];
    let disk = disk.into_iter().filter(move |_| disk[0].1 > 0);
    metrics
        .into_iter()
        .chain(crate::log::metrics())
        .chain(lateness)
        .chain(crashes)
        .chain(disk)
        .map(|(name, value)| (name.to_owned(), value))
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
    pub async fn answer(self, labels: Labels, report: &Report) -> io::Result<()> {
        http::answer(b"GET ", self.stream, |request| match request.uri().path() {
            "/health" if report.ready => Page::text(StatusCode::OK, "ready"),
            "/health" => Page::text(StatusCode::SERVICE_UNAVAILABLE, "catching up"),
            "/metrics" if self.trusted => Page {
                status: StatusCode::OK,
                content_type: METRICS_CONTENT_TYPE,
                body: Exposition::of(&labels, report).into_text(),
            },
            "/metrics" => Page::text(StatusCode::FORBIDDEN, "use HTTPS, with the cluster's certificate"),
            _ => Page::text(StatusCode::NOT_FOUND, "try /health or /metrics"),
        })
        .await
    }
}
