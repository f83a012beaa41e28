//! Each operator's expressions and slots, so that a pass over plans need not know every operator.

use super::{Action, FrameEdge, JoinMethod, KeyBounds, KeyValues, Node, OnConflict, Slots, Update};
use crate::plan::expression::{Expr, Slot};

/// What one operator evaluates, and the slots that it reads and writes directly.
#[derive(Default)]
pub struct Parts<'a> {
    pub expressions: Vec<&'a mut Expr>,
    pub reads: Vec<Slot>,
    pub writes: Vec<Slot>,
}

impl Parts<'_> {
    pub fn read(&self) -> Slots {
        let mut slots = self.reads.iter().copied().collect();
        self.expressions.iter().for_each(|expr| expr.add_slots_to(&mut slots));
        slots
    }
}

impl Node {
    pub fn parts(&mut self) -> Parts<'_> {
        governor::work(4);
        let mut parts = Parts::default();
        let Parts { expressions, reads, writes } = &mut parts;
        match self {
            Node::Unit => {}
            Node::Values { rows, slots } => {
                expressions.extend(rows.iter_mut().flatten());
                writes.extend(&*slots);
            }
            Node::Scan(scan) => {
                writes.extend(scan.slots());
                expressions.extend(scan.policy.iter_mut().chain(&mut scan.filter));
                expressions.extend(scan.access.ranges.iter_mut().flat_map(KeyBounds::expressions));
                if let Some(rivals) = &mut scan.rivals {
                    reads.extend(rivals.order.iter().map(|key| key.slot));
                    expressions.extend(rivals.expressions());
                }
            }
            Node::System { table, first, sought } => {
                writes.extend(*first..*first + table.columns.len());
                expressions.extend(sought.as_mut().map(|it| &mut it.1));
            }
            Node::Functions { calls, ordinality } => {
                writes.extend(calls.iter().flat_map(|call| &call.slots).chain(&*ordinality));
                expressions.extend(calls.iter_mut().map(|call| &mut call.call));
            }
            Node::With { generation, reads: outer, .. } => {
                reads.extend(&*outer);
                writes.push(*generation);
            }
            Node::CteScan { generation, slots, .. } => {
                reads.push(*generation);
                writes.extend(&*slots);
            }
            Node::Recursive { generation, union, .. } => {
                writes.extend(union.slots.iter().chain([&*generation]));
                expressions.extend(union.branches.iter_mut().flatten());
            }
            Node::Append(union) | Node::Compare { union, .. } => {
                writes.extend(&union.slots);
                expressions.extend(union.branches.iter_mut().flatten());
            }
            Node::Partitions(it) => {
                writes.extend(it.layout.slots(it.first));
                reads.extend(it.order.iter().map(|key| key.slot));
                reads.extend(
                    it.family.leaves.iter().flat_map(|leaf| leaf.moves()).map(|(_, own)| it.first + own),
                );
                expressions
                    .extend(it.policy.iter_mut().chain(it.tests.iter_mut().map(|test| &mut test.value)));
            }
            Node::Filter(conjuncts) => expressions.extend(conjuncts),
            Node::Project(values) => {
                writes.extend(values.iter().map(|value| value.0));
                expressions.extend(values.iter_mut().map(|value| &mut value.1));
            }
            Node::Join(join) => {
                expressions.extend(&mut join.condition);
                if let JoinMethod::Hash { left, right, .. } = &mut join.method {
                    expressions.extend(left.iter_mut().chain(right));
                }
            }
            Node::Aggregate { keys, calls, .. } => {
                reads.extend(&*keys);
                writes.extend(calls.iter().map(|call| call.slot));
                expressions.extend(
                    calls.iter_mut().flat_map(|call| call.arguments.iter_mut().chain(&mut call.filter)),
                );
            }
            Node::Window(windows) => {
                for window in windows {
                    reads.extend(
                        window.partition.iter().copied().chain(window.order.iter().map(|key| key.slot)),
                    );
                    writes.push(window.slot);
                    expressions.extend(window.arguments.iter_mut().chain(&mut window.filter));
                    for edge in [&mut window.frame.start, &mut window.frame.end] {
                        if let FrameEdge::Offset { offset, .. } = edge {
                            expressions.push(offset);
                        }
                    }
                }
            }
            Node::Sort { keys, .. } => reads.extend(keys.iter().map(|key| key.slot)),
            Node::Distinct(keys) => reads.extend(&*keys),
            Node::Limit(limit) => expressions.extend([&mut limit.count, &mut limit.offset]),
            Node::Lock(lock) => {
                reads.extend(lock.tables.iter().flat_map(|(layout, first)| layout.key_slots(*first)));
                // Where a recheck has effects, it takes all columns to tell whether it is due.
                if lock.recheck.as_ref().is_some_and(|it| lock.draws_numbers || it.is_volatile()) {
                    reads.extend(lock.tables.iter().flat_map(|(layout, first)| layout.slots(*first)));
                }
                expressions
                    .extend(lock.limit.iter_mut().flat_map(|limit| [&mut limit.count, &mut limit.offset]));
                lock.recheck.iter_mut().for_each(|recheck| recheck.add_parts(&mut parts));
            }
            Node::Write(write) => {
                expressions.extend(write.checks.iter_mut().flat_map(|it| it.expressions()));
                match &mut write.action {
                    Action::Insert { values, on_conflict } => {
                        writes.extend(write.layout.slots(write.first));
                        expressions.extend(values);
                        writes.extend(on_conflict.as_ref().map(|clause| clause.xmax));
                        if let Some(OnConflict { excluded, update: Some(update), .. }) = on_conflict {
                            writes.extend(write.layout.slots(*excluded));
                            expressions.extend(update.expressions());
                        }
                    }
                    Action::Update(update) => expressions.extend(update.expressions()),
                    Action::Delete => {}
                    Action::Merge(clauses) => {
                        // The key tells whether a row has matched.
                        reads.extend(write.layout.key_slots(write.first));
                        for clause in clauses {
                            expressions.extend(&mut clause.condition);
                            let Some(write) = &mut clause.write else { continue };
                            expressions.extend(write.checks.iter_mut().flat_map(|it| it.expressions()));
                            match &mut write.action {
                                Action::Insert { values, .. } => expressions.extend(values),
                                Action::Update(update) => expressions.extend(update.expressions()),
                                _ => {}
                            }
                        }
                    }
                }
                write.recheck.iter_mut().for_each(|recheck| recheck.add_parts(&mut parts));
            }
        }
        parts
    }
}

impl KeyBounds {
    pub(crate) fn is_open(&self) -> bool {
        self.prefix.is_empty() && !self.bounds_next_key()
    }

    /// Whether it says anything about the column after its prefix.
    pub(crate) fn bounds_next_key(&self) -> bool {
        !self.limits.is_empty() || self.pattern.is_some() || self.overlapped.is_some()
    }

    pub fn expressions(&mut self) -> impl Iterator<Item = &mut Expr> {
        let prefix = self.prefix.iter_mut().filter_map(|values| match values {
            KeyValues::One(expr) | KeyValues::Any(expr) => Some(expr),
            KeyValues::Null => None,
        });
        let limits = self.limits.iter_mut().map(|limit| &mut limit.1);
        prefix.chain(limits).chain(&mut self.pattern).chain(&mut self.overlapped)
    }
}

impl Update {
    fn expressions(&mut self) -> impl Iterator<Item = &mut Expr> {
        self.assignments.iter_mut().map(|assignment| &mut assignment.1).chain(&mut self.condition)
    }
}
