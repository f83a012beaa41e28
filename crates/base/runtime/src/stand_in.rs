//! Tells busy from dead. While a long turn keeps a node from saying that it is alive, another thread says so for it.
//!
//! Invariant: a stand-in speaks only for a node whose turn is overdue, and whose thread has computed since. So a process
//! that is frozen, starved or stuck on its disk is as silent as ever.

#![expect(unsafe_code, reason = "only the C library reads another thread's clock")]

use crate::{Access, Call};
use futures_util::future::join_all;
use protocol::message::admin::Admin;
use protocol::{ClusterVersion, NodeId, Role, Time, Topology, timing};
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Mutex, OnceLock, Weak};
use std::time::{Duration, Instant};
use tokio::sync::mpsc;
use tokio::time::{sleep, sleep_until, timeout};

/// Far more than an ordinary turn takes.
const LEAST_WORK: Duration = timing::JITTER;
/// A turn that lasts longer is taken for an endless loop.
const LONGEST_TURN: Duration = Duration::from_secs(30);

/// One thread stands in for all of a process's nodes. Its queue has an entry for each of those at most.
static NEWCOMERS: LazyLock<io::Result<mpsc::UnboundedSender<Weak<StandIn>>>> = LazyLock::new(|| {
    let (sender, mut newcomers) = mpsc::unbounded_channel();
    let serve = async move {
        while let Some(stand_in) = newcomers.recv().await {
            tokio::task::spawn_local(watch(stand_in));
        }
    };
    std::thread::Builder::new().name("stand-in".into()).spawn(|| crate::block_on(serve)).map(|_| sender)
});

pub struct StandIn {
    node: NodeId,
    /// Who would take the node for dead.
    audience: Role,
    access: Access,
    /// When the node's time began, and the clock of its thread.
    driver: OnceLock<(Instant, libc::clockid_t)>,
    /// When the node wants its next turn, as [`Time::micros`].
    due: AtomicU64,
    topology: Mutex<Option<Arc<Topology>>>,
}

impl StandIn {
    pub fn new(node: NodeId, audience: Role, access: Access) -> io::Result<Arc<StandIn>> {
        NEWCOMERS.as_ref().map_err(|error| io::Error::other(error.to_string()))?;
        let (driver, topology) = Default::default();
        Ok(Arc::new(StandIn { node, audience, access, driver, due: Time::NEVER.micros.into(), topology }))
    }

    /// To be called on the node's own thread.
    pub fn begin(self: &Arc<Self>, started: Instant, topology: Arc<Topology>) {
        let mut clock = 0;
        // SAFETY: this thread exists, and `clock` is a place for the answer.
        let error = unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock) };
        assert_eq!(error, 0, "a running thread has a clock");
        self.driver.get_or_init(|| (started, clock));
        self.follow(topology);
        NEWCOMERS.iter().for_each(|newcomers| _ = newcomers.send(Arc::downgrade(self)));
    }

    pub fn follow(&self, topology: Arc<Topology>) {
        *self.topology.lock().expect("a panic ends the process") = Some(topology);
    }

    pub fn expect_turn(&self, due: Time) {
        self.due.store(due.micros, Relaxed);
    }

    /// When the node should have had a turn that it has not ended yet, and the processor time that its thread has used.
    fn overdue(&self) -> Option<(Time, Duration)> {
        let &(started, clock) = self.driver.get()?;
        let (due, now) = (Time { micros: self.due.load(Relaxed) }, Time::ZERO + started.elapsed());
        let mut used = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: `used` is a place for the answer. The clock of a thread that has ended gives an error.
        (due < now && now - due < LONGEST_TURN && unsafe { libc::clock_gettime(clock, &mut used) } == 0)
            .then(|| (due, Duration::new(used.tv_sec as u64, used.tv_nsec as u32)))
    }

    /// Returns once the turn that was `due` has ended.
    async fn speak(&self, due: Time) {
        let topology = self.topology.lock().expect("a panic ends the process").clone();
        let Some(topology) = topology.filter(|it| it.cluster_version >= ClusterVersion::V11) else { return };
        let lasts = || self.overdue().is_some_and(|(still, _)| still == due);
        let tell = async |listener| {
            let dial = Call::dial(&topology, listener, &self.access);
            let mut call = timeout(timing::MAX_DELAY, dial).await??;
            while lasts() {
                call.send(Admin::Busy(self.node)).await?;
                sleep(timing::HEARTBEAT).await;
            }
            io::Result::Ok(())
        };
        let keep_telling = async |listener| {
            while tell(listener).await.is_err() {
                sleep(timing::STALL).await;
            }
        };
        let end = async {
            while lasts() {
                sleep(timing::RETRY_INTERVAL).await;
            }
        };
        tokio::select! {
            () = end => {}
            _ = join_all(topology.nodes_in(self.audience).map(keep_telling)) => {}
        }
    }
}

async fn watch(stand_in: Weak<StandIn>) {
    /// All looks fall on the same moments, so that they share a wake-up.
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    let mut first_seen = None;
    while let Some(stand_in) = stand_in.upgrade() {
        match (first_seen, stand_in.overdue()) {
            (Some((due, before)), Some((still, used))) if still == due => {
                if used >= before + LEAST_WORK {
                    stand_in.speak(due).await;
                }
            }
            (_, overdue) => first_seen = overdue,
        }
        let looks = ORIGIN.elapsed().div_duration_f64(timing::HEARTBEAT).floor();
        sleep_until((*ORIGIN + timing::HEARTBEAT.mul_f64(looks + 1.0)).into()).await;
    }
}
