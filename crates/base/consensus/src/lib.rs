//! A Raft group on a checksummed log, safe with an empty or old disk.
//!
//! The `raft` crate elects leaders and matches logs. Around it, this crate keeps the log, the
//! timers, the membership, and the rule for a replica that comes back. Nothing here reads a clock
//! or touches a socket, and all files are behind [`Disk`], so a simulation runs this same code.
//!
//! In each turn, the owner of a [`Group`]:
//!
//! 1. passes it messages with [`Group::receive`],
//! 2. calls [`Group::poll`], and applies every [`Group::next_event`],
//! 3. calls [`Group::propose`] as it likes,
//! 4. calls [`Group::flush`], which starts one sync and one round of messages for all of that.

mod disk;
mod group;
mod log;

pub use disk::{Bit, Disk, FileDisk, FileId, MemoryDisk, Operation, Witness};
pub use group::{Event, Group, PUT_BACK, REPLACED, SUPERSEDED};

use bytes::Bytes;
use protocol::message::replication::{Content, LogEntry, Members};
use protocol::{Fatal, NodeId, limits, timing};
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Config {
    pub cluster: u64,
    pub me: NodeId,
    pub timing: Timing,
    /// Leadership goes back to the first wanted replica once that has kept up for this long.
    pub return_leadership_after: Option<Duration>,
    /// A group that nobody has wanted for this long sends few heartbeats, until it is [roused](Group::rouse).
    pub doze_after: Option<Duration>,
    /// A replica that has heard no peer for this long takes no part until it has heard them all.
    pub longest_silence: Option<Duration>,
    /// A leader always tells its followers what it has synced, so that they can see what is committed. With this
    /// they also tell each other, and need not wait for their leader's disk. It costs two more messages for each sync.
    pub followers_announce: bool,
    /// The log takes and frees disk space in files of at most about this size.
    pub segment_bytes: u64,
    /// How much of the newest log stays in memory once it is synced.
    pub cache_bytes: u64,
    /// The most log in one message, unless a single entry is larger.
    pub message_bytes: u64,
    /// How many such messages a leader sends a follower ahead of its answers.
    pub messages_in_flight: usize,
}

impl Config {
    pub fn new(cluster: u64, me: NodeId, timing: Timing) -> Config {
        Config {
            cluster,
            me,
            timing,
            return_leadership_after: None,
            doze_after: None,
            longest_silence: None,
            followers_announce: false,
            segment_bytes: 8 << 20,
            cache_bytes: 4 << 20,
            message_bytes: limits::CHUNK_BYTES as u64,
            messages_in_flight: 16,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Timing {
    pub heartbeat: Duration,
    /// How long a leader may be silent before its followers replace it.
    pub election: Duration,
}

impl Timing {
    /// For a group whose silence everyone feels. It still sits out a stall of 100 ms.
    pub const URGENT: Timing = Timing {
        heartbeat: timing::RETRY_INTERVAL,
        election: timing::FAILURE_TIMEOUT.saturating_sub(timing::HEARTBEAT),
    };
    /// For one of many groups that stand in for each other, and should cost little while idle.
    pub const RELAXED: Timing = Timing { heartbeat: timing::HEARTBEAT, election: timing::FAILURE_TIMEOUT };
}

/// Founds a group: called once for each of its first `voters`, with the same `genesis`, which is
/// its first command. A group begins only when it is told to. A replica that is opened on an
/// empty disk waits for its peers, and a replica that joins later must not be formatted.
pub fn format(
    disk: &mut dyn Disk,
    cluster: u64,
    me: NodeId,
    voters: &[NodeId],
    genesis: Bytes,
) -> Result<(), Fatal> {
    if !disk.files()?.is_empty() {
        return Err(Fatal(format!("the disk of {me} already holds a log")));
    }
    let config = Config::new(cluster, me, Timing::RELAXED);
    Ok(disk.execute(log::first_segment(&config, first_entries(voters, genesis)))?)
}

fn first_entries(voters: &[NodeId], genesis: Bytes) -> [LogEntry; 2] {
    let members = Members { version: 0, voters: voters.to_vec(), learners: Vec::new() };
    [Content::Members(members), Content::Command(genesis)].map(|content| LogEntry { term: 1, content })
}
