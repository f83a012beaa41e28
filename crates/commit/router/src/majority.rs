//! Chooses which of the sequencer's replicas to ask for a snapshot. A majority is enough, and asking no more
//! spares the others a wake-up and two packets.

use flow::ReplicaSelector;
use protocol::message::cut::Cut;
use protocol::{Epoch, NodeId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
pub struct Majority {
    pub selector: ReplicaSelector<NodeId>,
    /// When each replica last pushed us a cut, if that was lately, and that cut's epoch.
    pushed_at: BTreeMap<NodeId, (Time, Epoch)>,
    /// The last two that any has pushed, the newest first.
    newest: [Epoch; 2],
}

impl Majority {
    pub fn note_cut_from(&mut self, replica: NodeId, epoch: Epoch, now: Time) {
        self.pushed_at.insert(replica, (now, epoch));
        if epoch > self.newest[0] {
            self.newest = [epoch, self.newest[0]];
        }
    }

    /// Whether another has pushed two cuts since its last. Its host has probably stalled it, which its silence about a
    /// request would show only much later.
    pub fn is_behind(&self, replica: NodeId) -> bool {
        self.pushed_at.get(&replica).is_some_and(|(_, epoch)| *epoch < self.newest[1])
    }

    /// Whether any of the `replicas` pushes us no cuts, although another does. As a rule that is the leader.
    pub fn has_stranger(&self, replicas: &[NodeId]) -> bool {
        !self.pushed_at.is_empty() && replicas.iter().any(|replica| !self.pushed_at.contains_key(replica))
    }

    /// Whom to send the request with this `number`. Unless they are clearly slower, it prefers the replicas that
    /// push us cuts, since their answers can share those packets. Otherwise askers differ in what they prefer.
    pub fn choose(
        &mut self,
        replicas: &[NodeId],
        number: u64,
        tick: Duration,
        me: NodeId,
        now: Time,
    ) -> Vec<NodeId> {
        self.pushed_at.retain(|_, (at, _)| now - *at < 2 * Cut::IDLE_INTERVAL);
        let mut others = replicas.to_vec();
        others.rotate_left(me.0 as usize % replicas.len().max(1));
        others.sort_by_key(|replica| !self.pushed_at.contains_key(replica));
        // A replica is not slow for letting its answer wait for a cut.
        let excuse = |replica| if self.pushed_at.contains_key(&replica) { tick } else { Duration::ZERO };
        let mut chosen = Vec::new();
        while let Some(next) = self.selector.choose(&others, now) {
            self.selector.sent(next, number, now + excuse(next));
            chosen.push(next);
            if 2 * chosen.len() > replicas.len() {
                if let Some(probed) = self.selector.choose_probe(&others, next, now) {
                    self.selector.probed(probed, number, now + excuse(probed));
                    chosen.push(probed);
                }
                break;
            }
            others.retain(|replica| *replica != next);
        }
        chosen
    }
}
