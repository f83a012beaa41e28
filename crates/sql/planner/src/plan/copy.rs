//! Copies of a plan that can run beside the original.

use std::ops::Range;

use super::expression::{Expr, Slot};
use super::{Node, Plan};

impl Plan {
    /// A copy whose `own` slots begin at `first`, with its `outputs`. `None` unless it has only plain operators, and no subquery.
    pub(crate) fn copied_to(
        &self,
        outputs: &[Expr],
        own: Range<Slot>,
        first: Slot,
    ) -> Option<(Plan, Vec<Expr>)> {
        let moved = |slot: Slot| if own.contains(&slot) { slot - own.start + first } else { slot };
        let (mut copy, mut is_plain) = (self.clone(), !outputs.iter().any(Expr::has_subquery));
        copy.walk(&mut |plan| {
            for expr in plan.node.parts().expressions {
                is_plain &= !expr.has_subquery();
                *expr = expr.moved(moved);
            }
            let slots: Vec<&mut Slot> = match &mut plan.node {
                Node::Unit | Node::Filter(_) | Node::Join(_) | Node::Limit(_) => Vec::new(),
                Node::Scan(scan) => vec![&mut scan.first],
                Node::Project(values) => values.iter_mut().map(|value| &mut value.0).collect(),
                Node::Aggregate { keys, calls, .. } => {
                    keys.iter_mut().chain(calls.iter_mut().map(|call| &mut call.slot)).collect()
                }
                Node::Sort { keys, .. } => keys.iter_mut().map(|key| &mut key.slot).collect(),
                Node::Distinct(slots) | Node::Values { slots, .. } => slots.iter_mut().collect(),
                Node::Append(union) => union.slots.iter_mut().collect(),
                _ => return is_plain = false,
            };
            slots.into_iter().for_each(|slot| *slot = moved(*slot));
        });
        is_plain.then(|| (copy, outputs.iter().map(|output| output.moved(moved)).collect()))
    }
}
