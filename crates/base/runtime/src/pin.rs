//! Keeps a busy thread to one core, so that it finds its caches warm and does not queue behind its siblings.
//! See journal/the-defaults-are-the-fast-settings.md.

use protocol::timing;
use rustix::process::getpid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::io;
use std::time::{Duration, Instant};

/// With fewer cores, none is left for whatever else the machine runs.
const LEAST_CORES: usize = 4;
/// A core is taken if the thread waits for it longer than it runs, and for one part in this many of the time.
const WAITING_PARTS: u32 = 4;
/// For how long the thread then goes free.
const FREE_TIME: Duration = Duration::from_secs(60);

/// Whether this process has a whole machine's cores to choose from. In a container or a network namespace, which have no
/// network card of their own, others like it would choose the same.
pub fn has_own_cores() -> bool {
    let cores = sched_getaffinity(None).map_or(0, |allowed| allowed.count() as usize);
    let has_no_quota = std::thread::available_parallelism().is_ok_and(|usable| usable.get() >= cores);
    let interfaces = std::fs::read_to_string("/proc/self/net/dev").unwrap_or_default();
    let mut names = interfaces.lines().filter_map(|line| Some(line.split_once(':')?.0.trim()));
    cores >= LEAST_CORES
        && has_no_quota
        && names.any(|name| std::fs::exists(format!("/sys/class/net/{name}/device")).unwrap_or(false))
}

/// Keeps this thread to the `nth` of the process's cores, counting round, except while something else has taken that.
pub async fn keep_to_core(nth: usize) {
    let Err(error) = try_to_keep(nth).await;
    tracing::info!(%error, "a thread cannot keep to its core");
}

async fn try_to_keep(nth: usize) -> io::Result<std::convert::Infallible> {
    let (allowed, mut only) = (sched_getaffinity(Some(getpid()))?, CpuSet::new());
    let core = (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).cycle().nth(nth);
    only.set(core.expect("it is running on one"));
    loop {
        let mut before = (Instant::now(), thread_times()?);
        sched_setaffinity(None, &only)?;
        while {
            tokio::time::sleep(timing::RENEWAL_INTERVAL).await;
            let after = (Instant::now(), thread_times().unwrap_or(before.1));
            let (then, [ran, waited]) = std::mem::replace(&mut before, after);
            !is_taken(after.1[0] - ran, after.1[1] - waited, after.0 - then)
        } {}
        sched_setaffinity(None, &allowed)?;
        tokio::time::sleep(FREE_TIME).await;
    }
}

fn is_taken(ran: Duration, waited: Duration, elapsed: Duration) -> bool {
    waited > ran.max(elapsed / WAITING_PARTS)
}

/// How long this thread has run, and how long it has waited for a core.
pub fn thread_times() -> io::Result<[Duration; 2]> {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat")?;
    let mut times = text.split(' ').filter_map(|word| word.parse().ok().map(Duration::from_nanos));
    times.next().zip(times.next()).map(Into::into).ok_or_else(|| io::Error::other("schedstat is malformed"))
}
