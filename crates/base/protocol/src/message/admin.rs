//! Between an operator's tools and any node. The driver answers the questions, not the node.

use crate::{Epoch, NodeId, Report, Timeline, Topology, TopologyUpdate};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Admin {
    Inspect,
    Report {
        report: Report,
        pid: u32,
        topology_version: u64,
    },
    /// For those who watch from outside. The driver always answers, whatever the role.
    GetTopology,
    Topology(Arc<Topology>),
    /// The node is to hand over what it leads. The driver then ends the process.
    Stop,
    /// A restarted Raft replica is to rejoin although one of its peers is gone for good.
    StopWaitingForPeers,
    /// The sequencer's leader is to pass the leadership to this replica, if that keeps up, and stay on.
    HandOver(NodeId),
    /// For timing a round trip. The driver answers with the same number.
    Ping(u64),
    Pong(u64),
    /// Like `GetTopology`, for those who have an earlier version.
    GetUpdate {
        known: u64,
    },
    Update(TopologyUpdate),
    /// From a journal that is running out of room, or from the sequencer's leader for a straggler's sake. For the next [`FLUSH_REQUEST_INTERVAL`], storage is to make
    /// whatever it applies durable soon.
    Flush,
    /// Tells apart two processes that stand for one node. The driver answers with a number that it has drawn.
    GetProcessNonce,
    ProcessNonce {
        cluster: u64,
        process_nonce: u64,
    },
    /// The driver calls that node at its address, and passes on its [`Admin::ProcessNonce`] if it gets one.
    GetProcessNonceOf(NodeId),
    /// Asks the sequencer's leader whether a [`Topology::origin`] is of its history. If it has forgotten that cut, it
    /// gives no answer, and raises the alarm in the name of the `witness`, if there is one. A supervisor names one of its
    /// nodes so only from its start until the first answer. That tells a roll call that its machine has restarted.
    CheckOrigin {
        origin: (Timeline, Epoch),
        witness: Option<NodeId>,
    },
    /// `is_kept` is false if an operator's override has dropped the cut.
    OriginChecked {
        is_kept: bool,
    },
    /// A storage node is about to be restarted, and is to save every snapshot that it holds up to this epoch. It answers
    /// with how many are left. From version 9 on.
    SaveSnapshots(Epoch),
    UnsavedSnapshots(u64),
    /// From the sequencer's leader, to a storage node that would take long to catch up. If it is still before this epoch,
    /// which two other replicas of every range have made durable, it is to catch up from them. From version 9 on.
    SkipIfBefore(Epoch),
    /// The sequencer's leader is to end a start of the whole cluster without word from these nodes. From version 10 on.
    StopWaitingFor(Vec<NodeId>),
    /// Whether the node's machine is to refuse the older release for a while. The driver answers whether it does by now.
    /// It is sent only on a connection whose process has reported that it knows version 10.
    Pledge(bool),
    Pledged(bool),
    /// That node is alive, though a long turn may keep it from saying so in its usual way. From version 11 on.
    Busy(NodeId),
}

/// How often a journal that is short of room repeats [`Admin::Flush`].
pub const FLUSH_REQUEST_INTERVAL: Duration = Duration::from_millis(500);
