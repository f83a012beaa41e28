//! Puts the transactions of one epoch in order.
//!
//! They became visible together, and none has read what another wrote. All that orders them is a row that several
//! changed, such as a counter: each value that it takes includes the deltas before it. So any order that agrees with
//! every row's will do, and every prefix of it is a consistent state. Ties go to the lower attempt id.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use protocol::AttemptId;

use crate::image::RowChange;

#[derive(Default)]
struct Vertex {
    changes: Vec<RowChange>,
    /// Those that changed one of its rows next.
    successors: Vec<AttemptId>,
    predecessors: usize,
}

/// `changes` are by key, and for one key in commit order. `others` are transactions that may have none of them.
pub fn by_transaction(
    changes: Vec<RowChange>,
    others: impl Iterator<Item = AttemptId>,
) -> Vec<(AttemptId, Vec<RowChange>)> {
    let mut graph: BTreeMap<AttemptId, Vertex> = others.map(|attempt| (attempt, Vertex::default())).collect();
    for pair in governor::paced(changes.windows(2)).filter(|pair| pair[0].key == pair[1].key) {
        graph.entry(pair[0].attempt).or_default().successors.push(pair[1].attempt);
        graph.entry(pair[1].attempt).or_default().predecessors += 1;
    }
    governor::paced(changes).for_each(|change| graph.entry(change.attempt).or_default().changes.push(change));

    let sources = graph.iter().filter(|(_, vertex)| vertex.predecessors == 0);
    let mut ready: BinaryHeap<_> = sources.map(|(attempt, _)| Reverse(*attempt)).collect();
    let mut ordered = Vec::with_capacity(graph.len());
    while let Some(Reverse(attempt)) = ready.pop() {
        let Vertex { changes, successors, .. } = graph.remove(&attempt).expect("each is ready once");
        for successor in successors {
            let vertex = graph.get_mut(&successor).expect("it has waited for this one");
            vertex.predecessors -= 1;
            if vertex.predecessors == 0 {
                ready.push(Reverse(successor));
            }
        }
        ordered.push((attempt, changes));
    }
    assert!(graph.is_empty(), "the rows of one epoch order {:?} in a cycle", graph.keys());
    ordered
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{Key, NodeId};

    #[test]
    fn shared_rows_order_transactions_against_their_ids() {
        let attempt = |number| AttemptId { gateway: NodeId(1), number };
        let change = |(key, number): (u8, u64)| RowChange {
            key: Key::from(&[key][..]),
            attempt: attempt(number),
            before: None,
            after: None,
        };
        let changes = [(1, 3), (1, 1), (2, 4), (2, 3), (3, 2)].map(change).into();
        let order = by_transaction(changes, [attempt(5)].into_iter());
        assert_eq!(order.iter().map(|(attempt, _)| attempt.number).collect::<Vec<_>>(), [2, 4, 3, 1, 5]);
    }
}
