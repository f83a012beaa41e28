//! Puts the transactions of one epoch in order.
//!
//! They became visible together, and none has read what another wrote. All that orders them is a row that several
//! changed, such as a counter: each value that it takes includes the deltas before it. So any order that agrees with
//! every row's will do, and every prefix of it is a consistent state. Ties go to the lower attempt id.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use protocol::{AttemptId, Key};

#[derive(Default)]
struct Vertex {
    /// Those that changed one of its rows next.
    successors: BTreeSet<AttemptId>,
    predecessors: usize,
}

/// Which transactions must come before which. It grows with those, and not with their keys.
#[derive(Default)]
pub struct Order {
    graph: BTreeMap<AttemptId, Vertex>,
    last: Option<(Key, AttemptId)>,
}

impl Order {
    /// The changes of one key must come together, in commit order.
    pub fn add(&mut self, key: &Key, attempt: AttemptId) {
        let earlier = self.last.replace((key.clone(), attempt)).filter(|last| last.0 == *key);
        let is_new_edge = earlier
            .is_some_and(|(_, earlier)| self.graph.entry(earlier).or_default().successors.insert(attempt));
        self.graph.entry(attempt).or_default().predecessors += usize::from(is_new_edge);
    }

    pub fn finish(self) -> Vec<AttemptId> {
        let mut graph = self.graph;
        let sources = graph.iter().filter(|(_, vertex)| vertex.predecessors == 0);
        let mut ready: BinaryHeap<_> = sources.map(|(attempt, _)| Reverse(*attempt)).collect();
        let mut ordered = Vec::with_capacity(graph.len());
        while let Some(Reverse(attempt)) = ready.pop() {
            for successor in governor::paced(graph.remove(&attempt).expect("each is ready once").successors) {
                let vertex = graph.get_mut(&successor).expect("it has waited for this one");
                vertex.predecessors -= 1;
                if vertex.predecessors == 0 {
                    ready.push(Reverse(successor));
                }
            }
            ordered.push(attempt);
        }
        assert!(graph.is_empty(), "the rows of one epoch order {:?} in a cycle", graph.keys());
        ordered
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::NodeId;

    #[test]
    fn shared_rows_order_transactions_against_their_ids() {
        let mut order = Order::default();
        for (key, number) in [(1u8, 3), (1, 1), (2, 4), (2, 3), (3, 2), (4, 5), (5, 3), (5, 1)] {
            order.add(&Key::from(&[key][..]), AttemptId { gateway: NodeId(1), number });
        }
        assert_eq!(order.finish().iter().map(|attempt| attempt.number).collect::<Vec<_>>(), [2, 4, 3, 1, 5]);
    }
}
