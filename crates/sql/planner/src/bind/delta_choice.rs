//! Chooses which updates of a statement become [deltas](super::counter), once all of its parts have been bound.
//!
//! A *part* is a WITH query or the main one. Invariant: an update is a delta only if no part needs the row that it makes.
//! Nor is it one if another part is likely to read the counter, or to draw an ordered number after it. Those would still
//! be right, but only by failing at commit or by starting again, where a lock lets them queue.

use std::collections::BTreeSet;
use std::rc::Rc;

use catalog::{Catalog, Object, Oid};
use types::{Type, Value};

use super::counter::make_deltas;
use super::{Binder, Query};
use crate::optimize::{each_operator_of, looked_at};
use crate::plan::expression::{Effect, Expr, Op, Slot};
use crate::plan::no_delta::NoDelta;
use crate::plan::{Action, Cte, Layout, Node, Plan, Slots, Write};

/// An update that may turn out to be of counters.
pub(super) struct Candidate {
    /// The first slot of its row.
    pub first: Slot,
    /// The conditions of row security that its scan tests.
    pub policy: Vec<Expr>,
}

#[derive(Default)]
struct Part {
    /// The WITH queries that it reads, also through others. A query reads only those before it.
    sources: BTreeSet<usize>,
    draws_in_order: bool,
}

/// What all the parts of a statement do.
#[derive(Default)]
struct Survey {
    /// In step with the WITH queries. The main query is last.
    parts: Vec<Part>,
    /// Each table that is scanned, with the first slot of the scan.
    scans: Vec<(Rc<Layout>, Slot)>,
    /// Likewise each that is written or locked, and whether that needs the values of the rows that others have changed.
    targets: Vec<(Rc<Layout>, Slot, bool)>,
    /// The slots whose values matter.
    read: Slots,
    /// Likewise the columns of WITH queries, each by the place of its query and its own.
    read_columns: BTreeSet<(usize, usize)>,
}

impl Binder<'_> {
    /// Returns whether it has made any. Of each other update it notes what is in the way.
    pub(super) fn choose_deltas(&mut self, query: &mut Query, is_allowed: bool) -> bool {
        let candidates = std::mem::take(&mut self.possible_deltas);
        if candidates.is_empty() {
            return false;
        }
        let has_several_writes = self.ctes.iter().any(|cte| cte.writes);
        let of_statement = self.obstacle_to_all_deltas(has_several_writes);
        let fallback = if self.context.locks_keys() { NoDelta::Level } else { NoDelta::Fallback };
        let mut outputs = query.values();
        let survey = Survey::of(&mut query.plan, &mut outputs, &mut self.ctes, self.catalog);
        let (main, mut has_made) = (self.ctes.len(), false);
        let parts = self.ctes.iter_mut().map(|cte| (&mut cte.plan, &mut cte.outputs));
        for (part, (plan, outputs)) in parts.chain([(&mut query.plan, &mut outputs)]).enumerate() {
            let Some((write, input)) = write_of(plan) else { continue };
            let Some(candidate) = candidates.iter().find(|it| it.first == write.first) else { continue };
            let obstacle = match () {
                _ if tables_of(&write.layout).any(|table| self.shown_tables.contains(&table)) => {
                    Some(NoDelta::RowTrigger)
                }
                _ if survey.may_draw_after(part, write) => Some(NoDelta::Draw),
                _ if has_several_writes && survey.needs_row_of(write) => Some(NoDelta::OtherPart),
                _ => of_statement,
            };
            let mut returned = outputs.clone();
            for (column, value) in returned.iter_mut().enumerate() {
                // Anything but a bare column could fail, even if nobody reads it.
                if part != main && value.as_slot().is_some() && !survey.read_columns.contains(&(part, column))
                {
                    *value = Expr::null(value.ty);
                }
            }
            let observers = returned.iter().chain(&candidate.policy);
            if make_deltas_of(write, input, observers, obstacle.or((!is_allowed).then_some(fallback))) {
                (*outputs, has_made) = (returned, true);
            }
        }
        has_made
    }

    /// Giving up on deltas means starting again, which must come before anything has had an effect.
    fn obstacle_to_all_deltas(&self, has_several_writes: bool) -> Option<NoDelta> {
        if self.notifies || self.takes_advisory_lock || self.sets_a_sequence {
            Some(NoDelta::Effect)
        } else if self.is_interleaved() {
            Some(NoDelta::Routine)
        } else if self.may_reach_a_draw() {
            Some(NoDelta::Draw)
        } else {
            (has_several_writes && self.context.locks_keys()).then_some(NoDelta::Level)
        }
    }
}

/// The write that a part makes, and that write's input.
fn write_of(plan: &mut Plan) -> Option<(&mut Write, &mut Plan)> {
    match &mut plan.node {
        Node::With { .. } => write_of(&mut plan.inputs[0]),
        Node::Write(write) => Some((write, &mut plan.inputs[0])),
        _ => None,
    }
}

/// `observers` look at the updated row, besides the write's own conditions and the table's constraints. With an `obstacle`
/// it makes none, and blames that unless the update has one of its own.
fn make_deltas_of<'e>(
    write: &'e mut Write,
    input: &mut Plan,
    observers: impl Iterator<Item = &'e Expr>,
    obstacle: Option<NoDelta>,
) -> bool {
    let Write { layout, first, action, checks, .. } = write;
    let checks = checks.iter().flat_map(|checks| checks.updated.iter().chain(&checks.in_views));
    let (observers, mut no_filter) = (Vec::from_iter(observers.chain(checks)), Vec::new());
    let (update, filter) = match (action, &mut input.node) {
        (Action::Update(update), Node::Filter(filter)) => (update, filter),
        (Action::Update(update), _) => (update, &mut no_filter),
        (Action::Insert { on_conflict: Some(clause), .. }, _) => match &mut clause.update {
            Some(update) => (update, &mut no_filter),
            None => return false,
        },
        _ => return false,
    };
    let made = match obstacle {
        None => make_deltas(update, filter, layout, *first, &observers),
        Some(obstacle) => make_deltas(&mut update.clone(), &mut filter.clone(), layout, *first, &observers)
            .and(Err(obstacle)),
    };
    let is_number = |(place, _): &(usize, Expr)| {
        let ty = layout.table.columns[*place].ty;
        ty.is_integer() || ty == Type::NUMERIC
    };
    update.no_delta = made.err().filter(|_| update.assignments.iter().any(is_number));
    if made.is_ok() && matches!(&input.node, Node::Filter(filter) if filter.is_empty()) {
        *input = input.inputs.remove(0);
    }
    made.is_ok()
}

/// A table and the partitions that have its rows.
fn tables_of(layout: &Layout) -> impl Iterator<Item = Oid> {
    let leaves = layout.family.iter().flat_map(|family| &family.leaves);
    leaves.map(|leaf| leaf.layout.table.oid).chain([layout.table.oid])
}

fn draws_in_order(expr: &Expr, catalog: &Catalog) -> bool {
    let takes_blocks = |sequence: &Expr| match sequence.as_constant() {
        Some(&Value::Int(oid)) => {
            matches!(catalog.get(oid as Oid), Some(Object::Sequence(sequence)) if sequence.takes_blocks())
        }
        _ => false,
    };
    expr.any(&mut |it| matches!(it.op, Op::Effect(Effect::NextValue)) && !takes_blocks(&it.arguments[0]))
}

impl Survey {
    fn of(plan: &mut Plan, outputs: &mut [Expr], ctes: &mut [Cte], catalog: &Catalog) -> Survey {
        let mut survey = Survey { read: looked_at(plan, outputs, ctes), ..Survey::default() };
        ctes.iter_mut().for_each(|cte| survey.add_part(&mut cte.plan, &mut cte.outputs, catalog));
        survey.add_part(plan, outputs, catalog);
        survey
    }

    fn add_part(&mut self, plan: &mut Plan, outputs: &mut [Expr], catalog: &Catalog) {
        let mut part =
            Part { draws_in_order: outputs.iter().any(|it| draws_in_order(it, catalog)), ..Part::default() };
        each_operator_of(plan, outputs, &mut |plan| {
            part.draws_in_order |= plan.node.parts().expressions.iter().any(|it| draws_in_order(it, catalog));
            match &plan.node {
                Node::CteScan { cte, slots, .. } => {
                    governor::work(self.parts.len());
                    part.sources.extend(self.parts.get(*cte).iter().flat_map(|it| &it.sources).chain([cte]));
                    let read = slots.iter().enumerate().filter(|(_, slot)| self.read.contains(slot));
                    self.read_columns.extend(read.map(|(column, _)| (*cte, column)));
                }
                Node::Scan(scan) => self.scans.push((scan.layout.clone(), scan.first)),
                Node::Lock(lock) => self
                    .targets
                    .extend(lock.tables.iter().map(|(layout, first)| (layout.clone(), *first, true))),
                Node::Write(write) => {
                    // The others tell by its key alone that a row has been changed.
                    let needs_values = write.layout.family.is_some()
                        || matches!(
                            write.action,
                            Action::Merge(_) | Action::Insert { on_conflict: Some(_), .. }
                        );
                    self.targets.push((write.layout.clone(), write.first, needs_values));
                }
                _ => {}
            }
        });
        self.parts.push(part);
    }

    /// Whether an ordered number may be drawn after the `write` of this `part` has changed a row. The main query runs
    /// first, with all that it reads, and then the other writes from last to first.
    ///
    /// This only spares the statement a run in vain. The executor sees to it that no such number follows a delta.
    fn may_draw_after(&self, part: usize, write: &Write) -> bool {
        let main = self.parts.len() - 1;
        let sets_off = |starter: usize, it: usize| starter == it || self.parts[starter].sources.contains(&it);
        let turn = |it: usize| governor::paced(0..main + 1).rev().find(|&starter| sets_off(starter, it));
        let comes_first = |drawer: usize| match drawer == part {
            // An upsert makes all of its rows before it looks for their conflicts.
            true => matches!(write.action, Action::Insert { .. }),
            false => sets_off(part, drawer) || turn(drawer) > turn(part),
        };
        !(0..=main).filter(|&it| self.parts[it].draws_in_order).all(comes_first)
    }

    /// Whether another part may need the values of a row that `write` changes.
    fn needs_row_of(&self, write: &Write) -> bool {
        let (own, assigned) = (BTreeSet::from_iter(tables_of(&write.layout)), write.assigned());
        let overlaps = |layout: &Layout| tables_of(layout).any(|table| own.contains(&table));
        let (mut count, mut needs_values) = (0, false);
        for (.., needs) in governor::paced(&self.targets).filter(|(layout, ..)| overlaps(layout)) {
            (count, needs_values) = (count + 1, needs_values || *needs);
        }
        let reads_counter = |(layout, first): &(Rc<Layout>, Slot)| {
            overlaps(layout)
                && governor::paced(&self.targets).all(|target| target.1 != *first)
                && (layout.table.oid != write.layout.table.oid
                    || assigned.iter().any(|place| self.read.contains(&(first + place))))
        };
        count > 1 && needs_values || self.scans.iter().any(reads_counter)
    }
}
