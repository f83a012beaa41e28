//! The few times from which every role's timeouts and intervals follow.
//!
//! They describe the machines that a cluster is expected to run on, and so belong together: to suit a slower or a
//! faster fleet, change them here. They decide only how soon something is noticed or tried again, never an answer.
//! Between regions, the limits that end in a failover also allow for the [distance](crate::Topology::distance).

use std::time::Duration;

/// No timer is finer than this, so no timeout or poll is shorter.
pub const RESOLUTION: Duration = Duration::from_millis(1);
/// Between machines, no commit or snapshot is held back for longer, so that it can share a journal's batch, a cut or a request.
pub const LONGEST_BEAT: Duration = Duration::from_millis(4);
/// How often a store passes on the lookups that it [relays](crate::message::read::Relayed). They have a round trip to spare.
pub const RELAYS_BEAT: Duration = Duration::from_millis(3);
/// A round trip between busy machines. To ask again sooner than this would only repeat a request that is on its way.
pub const ROUND_TRIP: Duration = Duration::from_millis(5);
/// A healthy thread is seldom later than this. Whoever has waited longer for one asks another as well.
pub const JITTER: Duration = Duration::from_millis(10);
/// A node whose requests keep waiting this long for its time is congested, and is to be sent less.
pub const LONG_WAIT: Duration = JITTER.saturating_mul(2);
/// How soon to try or look again, where waiting holds up clients and nothing will say when it is time.
pub const RETRY_INTERVAL: Duration = Duration::from_millis(25);
/// A message that its node [does not need yet](crate::Node::may_defer) waits for no longer than this.
pub const LONGEST_DEFERRAL: Duration = HEARTBEAT;
/// How often a node whose silence would be held against it says that it is alive.
pub const HEARTBEAT: Duration = Duration::from_millis(50);
/// The longest that a busy host stalls a healthy machine. A message that is later than this may have been lost.
pub const STALL: Duration = Duration::from_millis(100);
/// A node that has been silent for this long has failed, and its work goes to another. It outlasts a stall of the
/// node, then one of whoever listens, and a heartbeat.
pub const FAILURE_TIMEOUT: Duration = STALL.saturating_add(STALL).saturating_add(HEARTBEAT);
/// How often a control loop looks at what it has measured. One stall does not spoil two such periods.
pub const REVIEW_INTERVAL: Duration = STALL;
/// How often state that would otherwise lapse is renewed, and chores that nobody waits for are done.
pub const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// How long something goes on being sent after it was last wanted, in case it is wanted again.
pub const LINGER: Duration = RENEWAL_INTERVAL;
/// How long one step of a request may take, failovers included. Two of them are what a client's read is allowed.
pub const STEP_TIMEOUT: Duration = Duration::from_secs(1);
/// Even under overload, nothing that works is further behind than this.
pub const MAX_DELAY: Duration = Duration::from_secs(2);
/// A journal or a storage node that nobody has wanted for this long wakes less often.
pub const DOZE_AFTER: Duration = MAX_DELAY;
/// How long work is kept up for a peer that says nothing: until its next renewal would have come, however delayed.
pub const LEASE: Duration = RENEWAL_INTERVAL.saturating_add(MAX_DELAY);
/// What costs little to keep is looked at again, or forgotten, once it has been idle for this long.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long something is kept for a client that may come back for it: an outcome, a snapshot, or the changes for a slot.
pub const CLIENT_ABSENCE: Duration = Duration::from_secs(24 * 3600);

/// How often the readers of one gateway ask for a snapshot, among so many `gateways`. Each beyond the `few` adds a little,
/// since every machine's packets grow with their number.
pub fn readers_cycle(gateways: usize, few: usize) -> Duration {
    (RESOLUTION / 4).saturating_mul(gateways.saturating_sub(few) as u32).min(2 * LONGEST_BEAT)
}

/// About how long a megabyte takes over a round trip of `distance`, since a circuit has only a quarter of that under way.
/// Whoever asks again sooner only puts a second answer in the queue behind the first.
pub fn transfer_time(distance: Duration) -> Duration {
    5 * distance.min(STEP_TIMEOUT)
}
