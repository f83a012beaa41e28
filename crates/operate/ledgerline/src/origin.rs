//! How a supervisor finds out whether a topology is of the cluster's history.
//!
//! After disks have been put back, a machine's topology file may be of cuts that the sequencer has forgotten, and
//! other machines may learn that topology from it. See journal/a-second-history.md.

use console::Monitor;
use protocol::message::admin::Admin;
use protocol::{Epoch, Message, Node, NodeId, Timeline, timing};
use runtime::{Access, Call};
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// A leader that has forgotten cuts does not answer, so this is also how often it is reminded of them.
const ANSWER_TIME: Duration = Duration::from_secs(3);

/// Returns true if the sequencer has the cut of this [`protocol::Topology::origin`], and false if an override has
/// dropped it. If the cut is forgotten this never returns, and with a `witness` it stops the cluster in that node's name.
pub async fn check(
    origin: (Timeline, Epoch),
    witness: Option<NodeId>,
    monitor: &Monitor,
    access: &Access,
) -> bool {
    loop {
        for leader in monitor.sequencer_leaders() {
            let (topology, again_at) = (monitor.topology(), Instant::now() + timing::RENEWAL_INTERVAL);
            let question = Admin::CheckOrigin { origin, witness };
            let answer = async { Call::dial(&topology, leader, access).await?.ask(question).await };
            match timeout(ANSWER_TIME, answer).await {
                Ok(Ok(Message::Admin(Admin::OriginChecked { is_kept }))) => return is_kept,
                _ => sleep_until(again_at).await,
            }
        }
        sleep(timing::HEARTBEAT).await;
    }
}
