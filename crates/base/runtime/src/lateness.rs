//! Measures how starved the machine is, by how late its host wakes a thread that sleeps.
//!
//! Unlike steal time, this does not depend on how busy the machine is, so an idle one can be
//! compared with a busy one. Time spent in our own kernel's queue is left out for the same reason.
//!
//! Some hosts wake a sleeper promptly, and take their time from threads that are running. So [stolen time](crate::steal) counts
//! too, if that gives the worse figure.
//!
//! Only one process of each machine measures, and reports: the one that [`Topology::lookout`] names.

use crate::steal::Steal;
use protocol::{NodeId, Report, Role, Topology, limits, timing};
use std::collections::VecDeque;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Condvar, Mutex, MutexGuard, Once};
use std::time::{Duration, Instant};

/// Where there is a role that should leave a starved machine within a second.
const SHORT_NAP: Duration = Duration::from_millis(5);
/// Elsewhere the figure is only for operators, and each wake-up costs processor time.
const LONG_NAP: Duration = timing::HEARTBEAT;
/// A cluster on one host has hundreds of lookouts, since each node counts as a machine. They nap this many times as long.
const SHARED_HOST_FACTOR: u32 = 200;
/// One long pause is not starvation, so no wake-up counts as later than this.
const MAX_LATENESS: Duration = timing::JITTER;
/// A machine that is denied this share of the time that it wants counts as just [starved](Report::STARVED).
const STARVING_STEAL: f64 = 0.25;
/// The mean is of this many naps.
const SAMPLES: usize = limits::SHORT_LIST;

struct Watch {
    /// `None` while this process is not the lookout.
    nap: Option<Duration>,
    samples: VecDeque<Duration>,
    /// The lateness that the stolen time is as bad as.
    by_steal: Duration,
}

static WATCH: Mutex<Watch> =
    Mutex::new(Watch { nap: None, samples: VecDeque::new(), by_steal: Duration::ZERO });
static APPOINTED: Condvar = Condvar::new();

fn watch() -> MutexGuard<'static, Watch> {
    WATCH.lock().expect("a panic ends the process")
}

/// Starts or stops measuring, as `topology` would have it of the node `me`.
pub fn follow(topology: &Topology, me: NodeId) {
    let lookout = topology.nodes.get(&me).filter(|spec| topology.lookout(&spec.machine) == Some(me));
    let can_move = |role| matches!(role, Role::Checker | Role::Sequencer);
    watch().nap = lookout.map(|spec| match can_move(spec.role) {
        true => SHORT_NAP,
        false if spec.address.starts_with("127.") && spec.role != Role::Gateway => {
            LONG_NAP * SHARED_HOST_FACTOR
        }
        false => LONG_NAP,
    });
    if lookout.is_some() {
        static STARTED: Once = Once::new();
        STARTED.call_once(|| {
            if let Err(error) = std::thread::Builder::new().name("lateness".into()).spawn(measure) {
                tracing::warn!(%error, "cannot measure how starved this machine is");
            }
        });
        APPOINTED.notify_one();
    }
}

/// The recent mean, if this process is the lookout and has been for long enough.
pub fn mean() -> Option<Duration> {
    let Watch { nap, samples, by_steal } = &*watch();
    (nap.is_some() && samples.len() == SAMPLES)
        .then(|| (samples.iter().sum::<Duration>() / SAMPLES as u32).max(*by_steal))
}

fn measure() {
    let (queue, mut steal) = (RunQueue::of_this_thread(), Steal::default());
    loop {
        let appointed = APPOINTED.wait_while(watch(), |watch| watch.nap.is_none());
        let nap = appointed.ok().and_then(|watch| watch.nap).unwrap_or(LONG_NAP);
        let (queued, began) = (queue.time_waited(), Instant::now());
        std::thread::sleep(nap);
        let (slept, queued) = (began.elapsed(), queue.time_waited().saturating_sub(queued));
        // The many lookouts of one host would all read the same.
        let stolen = if nap <= LONG_NAP { steal.recent_share() } else { 0.0 };
        let Watch { samples, by_steal, .. } = &mut *watch();
        *by_steal = Report::STARVED.mul_f64(stolen / STARVING_STEAL);
        samples.push_front(slept.saturating_sub(nap + queued).min(MAX_LATENESS));
        samples.truncate(SAMPLES);
    }
}

/// The kernel's account of one thread's waits for a processor.
pub struct RunQueue(Option<File>);

impl RunQueue {
    pub fn of_this_thread() -> RunQueue {
        RunQueue(File::open("/proc/thread-self/schedstat").ok())
    }

    /// For how long the thread has been ready to run, and found no processor free. Zero if the kernel does not say.
    pub fn time_waited(&self) -> Duration {
        let read = |file: &File| {
            let mut text = [0; 64];
            let length = file.read_at(&mut text, 0).ok()?;
            str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()
        };
        Duration::from_nanos(self.0.as_ref().and_then(read).unwrap_or(0))
    }
}
