//! Chooses which of the sequencer's replicas to ask for a snapshot. A majority is enough, and asking no more
//! spares the others a wake-up and two packets.

use flow::ReplicaSelector;
use protocol::message::cut::Cut;
use protocol::{NodeId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
pub struct Majority {
    pub selector: ReplicaSelector<NodeId>,
    /// When each replica last pushed us a cut, if that was lately.
    pushed_at: BTreeMap<NodeId, Time>,
}

impl Majority {
    pub fn note_cut_from(&mut self, replica: NodeId, now: Time) {
        self.pushed_at.insert(replica, now);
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
        self.pushed_at.retain(|_, at| now - *at < 2 * Cut::IDLE_INTERVAL);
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
