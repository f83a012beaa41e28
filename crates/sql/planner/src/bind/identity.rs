//! Slots that tell the rows of a plan apart, so that a condition can be [tested once for each](super::volatile).
//!
//! Invariant: no two rows have the same values there, and a row has the same ones each time that the plan gives its
//! rows in the same order.

use types::Type;

use super::Binder;
use crate::plan::expression::{Expr, Slot};
use crate::plan::{Frame, FrameEdge, FrameUnit, JoinKind, Node, Plan, Window, WindowFunction};

fn value_of(slot: Slot) -> Expr {
    Expr::slot(slot, Type::UNKNOWN)
}

impl Binder<'_> {
    /// Has the plan number its rows where they have no key.
    pub(super) fn identity_of(&mut self, plan: &mut Plan) -> Vec<Slot> {
        governor::work(1);
        let Plan { node, inputs, .. } = plan;
        let mut of_inputs =
            |binder: &mut Self| inputs.iter_mut().map(|it| binder.identity_of(it)).collect::<Vec<_>>();
        match node {
            Node::Scan(scan) => scan.layout.key_slots(scan.first).collect(),
            Node::Aggregate { keys, .. } | Node::Distinct(keys) => keys.clone(),
            Node::Compare { all: false, union, .. } | Node::Recursive { distinct: true, union, .. } => {
                union.slots.clone()
            }
            Node::Functions { ordinality, .. } => {
                vec![*ordinality.get_or_insert_with(|| self.new_slot("row"))]
            }
            Node::Values { rows, slots } => self.number_lists(rows, slots, &[]),
            Node::Append(union) => {
                let within = of_inputs(self);
                self.number_lists(&mut union.branches, &mut union.slots, &within)
            }
            // One that is being defined has no outputs yet. The others are numbered within, so that they can still be inlined.
            Node::CteScan { cte, slots, .. }
                if !self.ctes[*cte].outputs.is_empty() && !self.ctes[*cte].writes =>
            {
                let mut body = std::mem::take(&mut self.ctes[*cte].plan);
                let within = self.identity_of(&mut body);
                self.ctes[*cte].plan = body;
                let known = self.ctes[*cte].outputs.len();
                self.ctes[*cte].outputs.extend(within.into_iter().map(value_of));
                slots.resize_with(self.ctes[*cte].outputs.len(), || self.new_slot("row"));
                slots[known..].to_vec()
            }
            Node::Join(join) if join.kind != JoinKind::Full => of_inputs(self).concat(),
            Node::Unit
            | Node::With { .. }
            | Node::Filter(_)
            | Node::Project(_)
            | Node::Window(_)
            | Node::Sort { .. }
            | Node::Limit(_)
            | Node::Lock(_) => of_inputs(self).concat(),
            _ => vec![self.number_rows(plan)],
        }
    }

    /// The last resort, since no condition is moved below such a count.
    fn number_rows(&mut self, plan: &mut Plan) -> Slot {
        let (partition, order, arguments, filter) = Default::default();
        let frame = Frame {
            unit: FrameUnit::Rows,
            start: FrameEdge::Unbounded,
            end: FrameEdge::Current,
            excludes_own_row: false,
            excludes_peers: false,
        };
        let (function, slot) = (WindowFunction::RowNumber, self.new_slot("row"));
        let window =
            Window { partition, order, frame, function, arguments, filter, slot, may_be_read_in_part: false };
        *plan = std::mem::take(plan).then(Node::Window(vec![window]));
        slot
    }

    /// Adds to each of the `lists` that fill some `slots` its number, and what tells rows apart `within` it.
    fn number_lists(
        &mut self,
        lists: &mut [Vec<Expr>],
        slots: &mut Vec<Slot>,
        within: &[Vec<Slot>],
    ) -> Vec<Slot> {
        let known = slots.len();
        slots
            .resize_with(known + 1 + within.iter().map(Vec::len).max().unwrap_or(0), || self.new_slot("row"));
        for (number, list) in governor::paced(lists).enumerate() {
            list.push(Expr::constant(number as i64, Type::INT8));
            list.extend(within.get(number).into_iter().flatten().copied().map(value_of));
            list.resize(slots.len(), Expr::null(Type::UNKNOWN));
        }
        slots[known..].to_vec()
    }
}
