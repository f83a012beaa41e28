//! How often a volatile expression runs.
//!
//! Invariant: it runs as often as in PostgreSQL, and in the same order. So no step may merge, copy, hoist or prune an
//! expression that [is volatile](Expr::is_volatile), and each asks. Apart from that, the optimizer and the executor go by
//! slots: what reads none that changes may be run once. This module turns "again for each row" into such a reading.

use std::ops::Range;

use parser::ast;
use types::{Result, Type};

use super::window::PendingWindow;
use super::{Binder, Output, Query};
use crate::plan::expression::{Expr, Op, Slot, SubqueryKind};
use crate::plan::{AggregateCall, Cte, JoinKind, Node, Plan, Slots, Window};

impl Binder<'_> {
    /// `plan` as one piece, which joins do not take apart. It counts as reading the slots `reads`, and gives the slot
    /// `run` a new value each time that it starts.
    pub(super) fn sealed(&mut self, plan: Plan, reads: Vec<Slot>, run: Option<Slot>) -> Plan {
        let generation = run.unwrap_or_else(|| self.new_slot("run"));
        self.ctes.push(Cte::default());
        plan.then(Node::With { cte: self.ctes.len() - 1, generation, reads, volatile: false })
    }

    /// Makes a volatile LATERAL subquery run for each outer row that it names, even in a column that nobody reads.
    pub(super) fn keep_lateral(&mut self, mut plan: Plan) -> Plan {
        let outer = if plan.is_volatile() { self.varying_slots(&mut plan, &[]) } else { Vec::new() };
        if outer.is_empty() { plan } else { self.sealed(plan, outer, None) }
    }

    /// Joins the set-returning `calls` of a select list to its `rows`. Volatile ones are made again for each.
    pub(super) fn expand_rows(&mut self, rows: Plan, mut calls: Plan) -> Plan {
        let join = |rows: Plan, calls| rows.join(JoinKind::Inner, calls, Vec::new());
        if !calls.is_volatile() {
            return join(rows, calls);
        }
        let run = self.new_slot("run");
        let (rows, calls) = (self.sealed(rows, Vec::new(), Some(run)), self.sealed(calls, vec![run], None));
        self.sealed(join(rows, calls), Vec::new(), None)
    }

    /// `IS NULL` or `IS NOT NULL` of a row that is written out. Its constants decide first, and then the first field that can.
    pub(super) fn test_each_field(&mut self, row: Expr, wants_null: bool) -> Expr {
        self.needs_literals = true;
        let test = |field| match Expr::test(Op::IsNull, vec![field]) {
            is_null if wants_null => is_null,
            is_null => is_null.negated(),
        };
        let (constants, others): (Vec<_>, _) =
            row.arguments.into_iter().partition(|field| field.as_constant().is_some());
        Expr::test(Op::And, constants.into_iter().chain(others).map(test).collect())
    }

    /// The slots from outside that `plan` and `outputs` read, and whose values can change within a statement.
    pub(super) fn varying_slots(&self, plan: &mut Plan, outputs: &[Expr]) -> Vec<Slot> {
        let is_fixed = |slot: &Slot| self.cte_names.iter().any(|it| it.is_fixed && it.generation == *slot);
        governor::paced(plan.free(outputs)).filter(|slot| !is_fixed(slot)).collect()
    }

    /// Makes a volatile subquery that uses no column of this level run once each time that the level's query does.
    pub(super) fn once_for_each_run(&mut self, subquery: &mut Expr) {
        let first_slot = self.level().first_slot;
        if subquery.is_volatile() && !subquery.reads(|slot| slot >= first_slot) {
            once_for_each(subquery, &[self.run_of_level()]);
        }
    }

    /// Has a volatile `value` that reads no column of this level computed once for each run of this level's query.
    pub(super) fn computed_once(&mut self, value: Expr) -> Expr {
        if !value.is_volatile() {
            return value;
        }
        let ty = value.ty;
        let mut once = self.subquery(SubqueryKind::Scalar, Query::default(), value, ty);
        if let Op::Subquery(subquery) = &mut once.op {
            subquery.volatile = true;
        }
        self.once_for_each_run(&mut once);
        once
    }

    /// Has each volatile conjunct that reads only one relation of a join tested once for a row of that relation, however
    /// many partners the row has. It is still tested after the join, so a row that has none is spared. The join is of
    /// these `sides`, and only the relations in these `places` count.
    pub(super) fn once_for_each_row(
        &mut self,
        conjuncts: &mut [Expr],
        sides: &mut [&mut Plan],
        places: Range<usize>,
    ) {
        let joined: Slots = sides.iter_mut().flat_map(|side| side.written()).collect();
        for conjunct in
            conjuncts.iter_mut().filter(|it| it.is_volatile() && it.reads(|slot| joined.contains(&slot)))
        {
            let mut read = Slots::new();
            conjunct.add_slots_to(&mut read);
            let Some(identity) = self.identity_of_source(&(&read & &joined), sides, places.clone()) else {
                continue;
            };
            self.remember_answers(conjunct, identity);
        }
    }

    /// Has `conjunct` tested once for each value of the slots `identity`, in each run of this level.
    pub(super) fn remember_answers(&mut self, conjunct: &mut Expr, identity: Vec<Slot>) {
        *conjunct = self.subquery(SubqueryKind::Scalar, Query::default(), conjunct.clone(), Type::BOOL);
        let run = self.level().is_query.then(|| Expr::slot(self.run_of_level(), Type::UNKNOWN));
        conjunct.arguments.extend(identity.into_iter().map(|slot| Expr::slot(slot, Type::UNKNOWN)));
        conjunct.arguments.push(run.unwrap_or(Expr::null(Type::UNKNOWN)));
        if let Op::Subquery(subquery) = &mut conjunct.op {
            subquery.keeps_all_answers = true;
        }
    }

    /// What tells apart the rows of the one relation in these `places` that has all the slots which are `read`.
    fn identity_of_source(
        &mut self,
        read: &Slots,
        sides: &mut [&mut Plan],
        places: Range<usize>,
    ) -> Option<Vec<Slot>> {
        let mut relations = self.level().relations[places].iter().filter(|it| it.presence.is_none());
        let of_table = (relations.clone())
            .flat_map(|it| it.table.iter().chain(it.lockable.iter().flat_map(|it| it.sources())))
            .find(|(layout, first)| read.iter().all(|slot| layout.slots(*first).contains(slot)))
            .map(|(layout, first)| layout.key_slots(*first).collect());
        let has_all = |columns: &[Output]| {
            let mut shown = Slots::new();
            columns.iter().for_each(|column| column.value.add_slots_to(&mut shown));
            read.is_subset(&shown)
        };
        if of_table.is_some() || !relations.any(|it| !it.is_join && has_all(&it.columns)) {
            return of_table;
        }
        let joined: Slots = sides.iter_mut().flat_map(|side| side.written()).collect();
        let side = sides.iter_mut().position(|side| read.is_subset(&side.written()))?;
        // A LATERAL one has other rows for each of its partners, and so counts together with those.
        let stands_alone = |plan: &mut Plan| plan.free(&[]).is_disjoint(&joined);
        let (mut source, mut path) = (&mut *sides[side], Vec::new());
        let mut depth = stands_alone(source).then_some(0);
        while let Node::Join(join) = &source.node
            && let kind = join.kind
            && let Some(input) = source.inputs.iter_mut().position(|it| read.is_subset(&it.written()))
            && (kind == JoinKind::Inner || kind == JoinKind::Left && input == 0)
        {
            source = &mut source.inputs[input];
            path.push(input);
            depth = stands_alone(source).then_some(path.len()).or(depth);
        }
        path.truncate(depth.filter(|&depth| depth > 0 || sides.len() > 1)?);
        Some(
            self.identity_of(path.into_iter().fold(&mut *sides[side], |plan, input| &mut plan.inputs[input])),
        )
    }

    /// The WHERE of a query or a write that has these `rows`.
    pub(super) fn where_clause(
        &mut self,
        rows: &mut Plan,
        written: &Option<Box<ast::Node>>,
    ) -> Result<Vec<Expr>> {
        let mut conjuncts = self.condition("WHERE", written)?;
        if matches!(rows.node, Node::Join(_)) {
            let all = 0..self.level().relations.len();
            self.once_for_each_row(&mut conjuncts, &mut [rows], all);
            self.once_for_each_pairing(&mut conjuncts, rows);
        }
        Ok(conjuncts)
    }

    /// The slot that has a new value each time that this level's query runs.
    fn run_of_level(&mut self) -> Slot {
        let run = self.level().run.unwrap_or_else(|| self.new_slot("run"));
        *self.level().run.insert(run)
    }

    /// Each volatile aggregate and each window function is computed on its own, but a `key` that is written like an
    /// output is that output. The level had so many `aggregates` and `windows` before the key was bound.
    pub(super) fn share_with_output(
        &mut self,
        key: Expr,
        (aggregates, windows): (usize, usize),
        outputs: &[Output],
    ) -> Expr {
        let (level, mut twins) = (self.level(), Vec::new());
        let (earlier, added) = level.aggregates.split_at(aggregates);
        let mut is_volatile = added.iter().any(has_volatile_input);
        for call in added {
            let is_twin = |it: &&AggregateCall| **it == AggregateCall { slot: it.slot, ..call.clone() };
            twins.extend(governor::paced(earlier).find(is_twin).map(|twin| (call.slot, twin.slot)));
        }
        let (earlier, added) = level.windows.split_at_mut(windows);
        for added in added {
            is_volatile |= added.expressions().any(|expr| expr.is_volatile());
            let PendingWindow { window, keys, .. } = &*added;
            let is_twin = |it: &&PendingWindow| {
                it.keys == *keys && it.window == Window { slot: it.window.slot, ..window.clone() }
            };
            twins
                .extend(governor::paced(&*earlier).find(is_twin).map(|twin| (window.slot, twin.window.slot)));
        }
        self.needs_literals |= is_volatile;
        if twins.is_empty() {
            return key;
        }
        let mut shared = key.clone();
        shared.rewrite(&mut |part| {
            if let Some((_, twin)) = governor::paced(&twins).find(|it| part.op == Op::Slot(it.0)) {
                part.op = Op::Slot(*twin);
            }
        });
        if !outputs.iter().any(|output| output.value.is_same(&shared)) {
            return key;
        }
        self.level().aggregates.truncate(aggregates);
        self.level().windows.truncate(windows);
        shared
    }

    /// Computes the volatile inputs of this level's aggregates as a part of `rows`, which a filter may spare.
    pub(super) fn compute_aggregates_inputs(&mut self, mut rows: Plan) -> Plan {
        let mut calls = std::mem::take(&mut self.level().aggregates);
        for call in calls.iter_mut().filter(|call| has_volatile_input(call)) {
            if let Some(filter) = &mut call.filter {
                let slot = self.new_slot("filter");
                rows = rows.project(vec![(slot, std::mem::replace(filter, Expr::slot(slot, Type::BOOL)))]);
            }
            let mut computed = Vec::<(Slot, Expr)>::new();
            for argument in call.arguments.iter_mut().filter(|argument| argument.is_volatile()) {
                if share_with_sort_key(argument, &computed) {
                    continue;
                }
                let (slot, ty) = (self.new_slot("argument"), argument.ty);
                let mut value = std::mem::replace(argument, Expr::slot(slot, ty));
                computed.push((slot, value.clone().uncollated()));
                if let Some(filter) = call.filter.clone() {
                    value = Expr::new(Op::Case, vec![filter, value, Expr::null(ty)], ty);
                }
                rows = rows.project(vec![(slot, value)]);
            }
        }
        self.level().aggregates = calls;
        rows
    }

    /// Likewise, but only if a sort key would otherwise repeat the volatile call that it sorts.
    pub(super) fn compute_sorted_inputs(&mut self, rows: Plan) -> Plan {
        let mut arguments = self.level().aggregates.iter().flat_map(|call| &call.arguments);
        let repeats = arguments.any(|it| matches!(it.op, Op::SortKey(_)) && it.is_volatile());
        if repeats { self.compute_aggregates_inputs(rows) } else { rows }
    }

    /// For `rows` that are read several times: makes them once for each run of their query, as a WITH query of the slots `wanted`.
    /// Returns what reads them, and the node that must stand above all readings.
    pub(super) fn made_once(&mut self, mut rows: Plan, mut wanted: Slots) -> (Plan, Node) {
        let written = rows.written();
        wanted.retain(|slot| written.contains(slot));
        let outputs: Vec<_> = wanted.iter().map(|&slot| Expr::slot(slot, Type::UNKNOWN)).collect();
        let mut reads = self.varying_slots(&mut rows, &outputs);
        reads.push(self.run_of_level());
        let (cte, generation) = (self.ctes.len(), self.new_slot("run"));
        self.ctes.push(Cte { plan: rows, outputs, references: 1, ..Cte::default() });
        let scan = Plan::leaf(Node::CteScan { cte, generation, slots: wanted.into_iter().collect() });
        (scan, Node::With { cte, generation, volatile: true, reads })
    }

    /// Computes the volatile outputs from left to right, before whatever uses them.
    pub(super) fn compute_volatile_outputs(&mut self, Query { plan, mut outputs }: Query) -> Query {
        let mut projected = Vec::new();
        for output in outputs.iter_mut().filter(|output| output.value.is_volatile()) {
            let (slot, ty) = (self.slot_like(output), output.value.ty);
            projected.push((slot, std::mem::replace(&mut output.value, Expr::slot(slot, ty))));
        }
        Query { plan: plan.project(projected), outputs }
    }
}

/// If `key` is a sort key of a value that is `computed` already, has it read that one's slot.
fn share_with_sort_key(key: &mut Expr, computed: &[(Slot, Expr)]) -> bool {
    let (Op::SortKey(_), [sorted]) = (&key.op, &mut key.arguments[..]) else { return false };
    let Some((slot, _)) = computed.iter().find(|(_, value)| value.is_same(sorted)) else {
        return share_with_sort_key(sorted, computed);
    };
    *sorted = Expr::slot(*slot, sorted.ty);
    true
}

fn has_volatile_input(call: &AggregateCall) -> bool {
    call.arguments.iter().chain(&call.filter).any(Expr::is_volatile)
}

/// Makes the volatile subqueries in `expr`, and their copies, share one answer for as long as `slots` keep their values.
pub fn once_for_each(expr: &mut Expr, slots: &[Slot]) {
    expr.rewrite(&mut |part| {
        if let Op::Subquery(subquery) = &mut part.op
            && subquery.volatile
        {
            subquery.keeps_answer = true;
            part.arguments.extend(slots.iter().map(|&slot| Expr::slot(slot, Type::UNKNOWN)));
        }
    });
}

/// Keys that are equal are computed once, so this makes each volatile output unlike those before it.
pub fn tell_apart(outputs: &mut [Output]) {
    for place in 1..outputs.len() {
        let (earlier, [Output { value, .. }, ..]) = outputs.split_at_mut(place) else { continue };
        if value.is_volatile() && governor::paced(earlier.iter()).any(|it| it.value == *value) {
            *value =
                Expr::new(Op::Let, vec![Expr::constant(place as i64, Type::INT8), value.clone()], value.ty);
        }
    }
}
