//! The shape of every role: a state machine that real sockets and the simulator drive alike.

use crate::{Epoch, Message, NodeId, RangeId, Topology, timing};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};
use std::ops::{Add, Sub};
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

/// A driver repeats one *turn*: it hands over every message that has arrived, calls
/// [`Node::tick`] once, and sends the outbox, in one write for each peer. So a node batches by
/// noting work in `receive` and doing it in `tick`, and batches grow with load.
///
/// Messages may be lost, repeated or reordered, and none of that may cost a right answer. Between
/// faults they arrive once and in order, and only that case has to be fast.
pub trait Node {
    fn receive(&mut self, from: NodeId, message: Message, context: &mut Context);

    /// Returns when it wants its next turn if no message comes first.
    fn tick(&mut self, context: &mut Context) -> Result<Time, Fatal>;

    /// A hint that the connection to `peer` broke or could not be made, so messages were lost.
    /// A peer that is frozen or cut off gives no such hint.
    fn disconnected(&mut self, _peer: NodeId, _context: &mut Context) {}

    /// A hint that so many more `bytes` have come of a long answer from `peer` to the read with this `id`. It is given
    /// before the answer's checksum has been seen.
    fn answer_is_arriving(&mut self, _peer: NodeId, _id: u64, _bytes: usize, _context: &mut Context) {}

    /// Until this time, messages from other threads of its process need not wake it, because it would not act on
    /// them sooner. It gets a turn then.
    fn ignores_siblings_until(&self) -> Time {
        Time::ZERO
    }

    /// Whether the messages that [may be deferred](Message::may_be_deferred) can wait for the turn that it has asked for, or
    /// for one that another message brings.
    fn may_defer(&self) -> bool {
        false
    }

    /// The newest topology that this node knows. The driver finds its peers' addresses there.
    fn topology(&self) -> Arc<Topology>;

    fn report(&self) -> Report;

    /// Whether a node that has been asked to stop has handed over or finished what it should.
    fn may_stop(&self) -> bool {
        !self.report().leader
    }
}

/// Everything that a node gets from the world, or gives to it.
pub struct Context {
    pub me: NodeId,
    pub now: Time,
    /// How long the turn before this one took.
    pub last_turn: Duration,
    /// How much processor time its thread has used, as of a few milliseconds ago at most.
    pub processor_time: Duration,
    /// For how long it has been ready to run, as of the same moment, and has had to wait for a processor.
    pub processor_wait: Duration,
    pub random: SmallRng,
    /// Asks for a turn from outside one: a finished sync, say, or a client with work to send.
    pub waker: Waker,
    pub outbox: Vec<(NodeId, Message)>,
    /// A node may set this in its tick. Its thread then need not be woken more often, even by its clients.
    pub nap: Duration,
    /// This turn's messages may have been [deferred](Node::may_defer), so it is not known when they came.
    pub was_deferring: bool,
}

impl Context {
    pub fn new(me: NodeId, seed: u64, waker: Waker) -> Context {
        let random = SmallRng::seed_from_u64(seed);
        Context {
            me,
            now: Time::ZERO,
            last_turn: Duration::ZERO,
            processor_time: Duration::ZERO,
            processor_wait: Duration::ZERO,
            random,
            waker,
            outbox: Vec::new(),
            nap: Duration::ZERO,
            was_deferring: false,
        }
    }

    pub fn send(&mut self, to: NodeId, message: impl Into<Message>) {
        self.outbox.push((to, message.into()));
    }
}

/// A node's own clock. It never runs backwards, but may stall or leap. It only decides when to
/// give up or try again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Time {
    pub micros: u64,
}

impl Time {
    pub const ZERO: Time = Time { micros: 0 };
    pub const NEVER: Time = Time { micros: u64::MAX };
}

impl Add<Duration> for Time {
    type Output = Time;

    fn add(self, duration: Duration) -> Time {
        Time { micros: self.micros.saturating_add(duration.as_micros().try_into().unwrap_or(u64::MAX)) }
    }
}

/// Zero if `earlier` is in fact later.
impl Sub for Time {
    type Output = Duration;

    fn sub(self, earlier: Time) -> Duration {
        Duration::from_micros(self.micros.saturating_sub(earlier.micros))
    }
}

/// Why this process must stop: its disk is full, say. The cluster carries on without it.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Fatal(pub String);

/// Why a replica stops whose disk has commits that the cluster went on without. The disks beside it may have them too.
pub const FORKED: &str =
    "this replica has entries that were lost when the cluster was forced to go on without it";

impl Fatal {
    /// For a process that has such commits in its memory. It may start again.
    pub fn saw_lost_commits() -> Fatal {
        Fatal("this process has seen commits that were lost when the cluster was forced to go on".into())
    }
}

impl From<std::io::Error> for Fatal {
    fn from(error: std::io::Error) -> Fatal {
        Fatal(error.to_string())
    }
}

/// What a node says about itself to an operator.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// It has caught up and does its job.
    pub ready: bool,
    /// It leads its Raft group.
    pub leader: bool,
    /// The newest epoch that it has fully applied, if its role follows epochs.
    pub epoch: Option<Epoch>,
    /// Named as Prometheus would have them: counters end in `_total`, the rest are gauges.
    pub metrics: Vec<(String, u64)>,
}

impl Report {
    /// 1 while a replica waits for all its peers because it has been out of touch.
    pub const OUT_OF_TOUCH: &str = "raft_out_of_touch";
    /// The metric that says how much processor time the node's process has used.
    pub const PROCESSOR_TIME: &str = "process_cpu_microseconds_total";
    /// The metric that says for how much longer the node's certificate is valid, if it has one.
    pub const CERTIFICATE_TIME_LEFT: &str = "certificate_remaining_seconds";
    /// The metric that has the `schema_changed` of a sequencer's newest cut.
    pub const SCHEMA_CHANGED: &str = "sequencer_schema_changed_epoch";
    /// The metric that says how late the machine's host has lately woken a sleeping thread, on average.
    /// Only the machine's [lookout](Topology::lookout) reports it.
    pub const LATENESS: &str = "machine_lateness_microseconds";
    /// The metric that is 1 while a replica's disk does not finish a sync.
    pub const DISK_HANGS: &str = "raft_disk_hangs";
    /// The metric that says how long a replica's syncs have lately taken, on average.
    pub const SYNC_TIME: &str = "raft_sync_microseconds";
    /// The metric that gives the newest cut that a node has heard of, which it may not have applied.
    pub const SEEN_EPOCH: &str = "seen_epoch";
    /// The metric that says how often the process has lately stood still for longer than [`timing::STALL`].
    pub const STALLS: &str = "process_recent_stalls";
    /// The metric that says how many of a node's processes in a row have ended unasked, each before it had settled.
    pub const CRASHES: &str = "process_recent_crashes";
    /// The metric that says which [version](crate::ClusterVersion) the cluster has, as far as the process knows.
    pub const CLUSTER_VERSION: &str = "cluster_version";
    /// The metric that says up to which version the process can follow.
    pub const NEWEST_VERSION: &str = "newest_cluster_version";
    /// 1 while nobody reads the process's standard error, and for a while after it has lost a line.
    pub const IS_LOG_FAILING: &str = "stderr_is_failing";
    /// The metric that counts the connections from programs that cannot follow that far.
    pub const OLDER_PEERS: &str = "older_release_connections";
    /// A process that has lived this long has settled, and its crashes are forgotten.
    pub const SETTLING_TIME: Duration = Duration::from_secs(30);
    /// One that has crashed this often is not healthy, although it answers.
    pub const MOST_CRASHES: u32 = 8;
    /// A machine that is this late is *starved*: its host has too little processor time for it.
    pub const STARVED: Duration = Duration::from_micros(400);

    /// The metric by which a storage node says that it needs the first keys of `range` from a peer.
    pub fn missing_range(range: RangeId) -> String {
        format!("storage_range_missing{{range=\"{}\"}}", range.0)
    }

    /// Whether a replica with this [`Self::SYNC_TIME`] has a slow disk, given those of its peers. They hide it only
    /// until one of them fails.
    pub fn is_disk_slow(micros: u64, of_peers: impl IntoIterator<Item = u64>) -> bool {
        const CONTRAST: u64 = 10;
        Duration::from_micros(micros) >= timing::HEARTBEAT
            && of_peers.into_iter().max().is_some_and(|slowest| micros / CONTRAST >= slowest)
    }

    /// The value of the metric with this name.
    pub fn metric(&self, name: &str) -> Option<u64> {
        self.metrics.iter().find(|(known, _)| known == name).map(|(_, value)| *value)
    }

    pub fn lateness(&self) -> Option<Duration> {
        let micros = self.metric(Report::LATENESS)?;
        // It is multiplied and added up, and may be nonsense.
        Some(Duration::from_micros(micros).min(timing::STEP_TIMEOUT))
    }
}
