//! Whether this store has more to do than it has time for, and telling those who ask it.
//!
//! Only waits for the store's own time count. A read that waits for a stream which has not come says nothing about that.

use flow::Congestion;
use protocol::message::read::Congested;
use protocol::{ClusterVersion, Context, HashSet, Message, NodeId, Time, timing};
use std::time::Duration;

#[derive(Default)]
pub struct Pressure {
    pub congestion: Congestion,
    /// Those who have been told since a time. Bounded by the connections.
    told: (Time, HashSet<NodeId>),
    /// Those who are to be told at the end of this turn.
    to_tell: Vec<NodeId>,
    /// For how long it had been congested when placement last asked.
    reported: Duration,
}

impl Pressure {
    /// Before a turn's reads are served. The oldest in the store's queues has waited so long, and before that it may have
    /// waited unseen for a whole turn.
    pub fn observe(&mut self, wait: Duration, newcomers: impl Iterator<Item = NodeId>, context: &Context) {
        self.congestion.observe(wait.max(context.last_turn), context.now);
        if self.congestion.is_standing() {
            self.to_tell.extend(newcomers);
        }
    }

    /// Says so if it has been congested since placement last asked.
    pub fn tell_placement(&mut self, placement: NodeId, version: ClusterVersion, context: &mut Context) {
        let total = self.congestion.total;
        if std::mem::replace(&mut self.reported, total) < total && version >= ClusterVersion::V11 {
            context.send(placement, Congested);
        }
    }

    /// After the reads have been served. The word then travels in the same packets as the answers.
    pub fn tell(&mut self, version: ClusterVersion, context: &mut Context) {
        if !self.congestion.is_standing() || version < ClusterVersion::V11 {
            return self.to_tell.clear();
        }
        let (since, told) = &mut self.told;
        if context.now - *since >= timing::RETRY_INTERVAL {
            *since = context.now;
            told.clear();
        }
        let answers = context.outbox.iter().filter(|(_, message)| matches!(message, Message::ReadReply(_)));
        self.to_tell.extend(answers.map(|(asker, _)| *asker));
        self.to_tell.drain(..).filter(|it| told.insert(*it)).for_each(|it| context.send(it, Congested));
    }
}
