//! Gives each lock and each write its [`Recheck`], from its input as that was bound.
//!
//! It follows PostgreSQL. A subquery that is merged into its query there has its conditions tested again. Any other is a
//! *source*, like a table or a function, and keeps the row that it gave. PostgreSQL then also keeps what a source has
//! computed from the old row, and so loses updates. Here the statement starts afresh in that case. It also does
//! where a row's [partners are in doubt](super::partners).

use std::collections::BTreeMap;

use types::{Kind, Text, Type};

use super::partners::{WithQueries, has_varying_outer_join};
use super::row_by_row::has_volatile_expression;
use super::{as_semi_join, each_operator};
use crate::plan::expression::{Expr, Op, Slot};
use crate::plan::recheck::{OuterJoin, Recheck, Step, any_step, sees_rivals};
use crate::plan::{Action, JoinKind, Node, Plan, Program, SetCall, Slots};

pub(crate) fn add_rechecks(program: &mut Program) {
    let mut slot_names = std::mem::take(&mut program.slot_names);
    let ctes = WithQueries::of(&mut program.ctes);
    each_operator(program, &mut |Plan { node, inputs, .. }| {
        let (locked, recheck, is_merge) = match node {
            Node::Lock(lock) => {
                let slots = lock.tables.iter().flat_map(|(layout, first)| layout.slots(*first));
                (slots.collect(), &mut lock.recheck, false)
            }
            Node::Write(write)
                if !matches!(write.action, Action::Insert { .. }) && !write.action.has_deltas() =>
            {
                let is_merge = matches!(write.action, Action::Merge(_));
                (write.layout.slots(write.first).collect(), &mut write.recheck, is_merge)
            }
            _ => return,
        };
        *recheck = Builder::new(locked, &ctes, &mut slot_names).build(&mut inputs[0], is_merge).map(Box::new);
    });
    program.slot_names = slot_names;
}

struct Builder<'a> {
    /// The slots of the locked tables.
    locked: Slots,
    /// Those, and all that the steps so far may change.
    varying: Slots,
    as_found: Vec<(Slot, Slot)>,
    always_due: Slots,
    /// A locked table is within a subquery that is not merged. PostgreSQL tests further conditions after the lock, so
    /// they make no joins here. Nor may they go ahead of a barrier's.
    is_past_subquery: bool,
    /// The slots of the sources that PostgreSQL [reads again](WithQueries::is_read_again), and what is computed from them.
    read_again: Slots,
    ctes: &'a WithQueries,
    slot_names: &'a mut Vec<Text>,
}

/// Where a condition stands, which decides whether PostgreSQL makes a join of a subquery in it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Place {
    /// In the WHERE or an inner join of a query that reads a locked table.
    Query,
    /// Likewise, of a query that reads the locked row only from outside.
    Lateral,
    OuterJoin,
}

impl Place {
    fn of_inner(has_locked_table: bool) -> Place {
        if has_locked_table { Place::Query } else { Place::Lateral }
    }
}

/// The steps of a whole recheck, or of one side of an outer join. Their order spares a row that is hidden or rejected
/// from what could fail for it, as the order of a scan's conditions does.
#[derive(Default)]
struct Block {
    policies: Vec<Step>,
    /// The conditions that read nothing but the columns of its `tables`.
    plain_tests: Vec<Step>,
    steps: Vec<Step>,
    /// They come last in their own query.
    volatile_tests: Vec<Expr>,
    /// The values that no step has needed so far.
    put_off: Vec<(Slot, Expr)>,
    tables: Slots,
    /// See [`OuterJoin::is_only_computed`]. It then needs all of its steps.
    is_only_computed: bool,
    /// Some step is there because partners are in doubt.
    has_doubt: bool,
}

impl Block {
    /// Computes those of the values that were put off which it takes to read these slots.
    fn provide(&mut self, mut read: Slots) {
        for (slot, value) in governor::paced(&self.put_off).rev() {
            if read.contains(slot) {
                value.add_slots_to(&mut read);
            }
        }
        let due = self.put_off.extract_if(.., |(slot, _)| read.contains(slot));
        self.steps.extend(due.map(|(slot, value)| Step::Compute(slot, value)));
    }

    fn test(&mut self, conjunct: Expr) {
        self.provide(slots_of(&conjunct));
        self.steps.push(Step::Test(conjunct));
    }

    /// Has the statement start afresh if one of these slots, by which partners were chosen, has changed.
    fn doubt(&mut self, inputs: Slots) {
        self.provide(inputs.clone());
        self.steps.push(Step::Source { output: None, inputs: Vec::from_iter(inputs), is_volatile: false });
        self.has_doubt = true;
    }

    fn make_volatile_tests(&mut self) {
        std::mem::take(&mut self.volatile_tests).into_iter().for_each(|conjunct| self.test(conjunct));
    }

    fn into_steps(mut self) -> Vec<Step> {
        self.make_volatile_tests();
        self.provide(self.put_off.iter().map(|value| value.0).collect());
        self.policies.into_iter().chain(self.plain_tests).chain(self.steps).collect()
    }
}

impl<'a> Builder<'a> {
    fn new(locked: Slots, ctes: &'a WithQueries, slot_names: &'a mut Vec<Text>) -> Self {
        Builder {
            varying: locked.clone(),
            locked,
            as_found: Vec::new(),
            always_due: Slots::new(),
            is_past_subquery: false,
            read_again: Slots::new(),
            ctes,
            slot_names,
        }
    }

    /// `None` if a locked row does not reach the lock as it is, which leaves nothing but to start afresh.
    fn build(mut self, input: &mut Plan, is_merge: bool) -> Option<Recheck> {
        let mut block = Block::default();
        match &input.node {
            // It only rechecks pairs, and sees for itself to one that no longer matches.
            Node::Join(join) if is_merge => {
                self.add_inner_join(&join.condition, &mut input.inputs, &mut block)?
            }
            _ => self.add(input, &mut block)?,
        }
        Some(Recheck { as_found: self.as_found, steps: block.into_steps(), always_due: self.always_due })
    }

    fn has_locked_table(&self, plan: &mut Plan) -> bool {
        !plan.written().is_disjoint(&self.locked)
    }

    fn varies(&self, expr: &Expr) -> bool {
        expr.reads(|slot| self.varying.contains(&slot))
    }

    fn add(&mut self, plan: &mut Plan, block: &mut Block) -> Option<()> {
        let has_locked_table = self.has_locked_table(plan);
        if !has_locked_table && !block.is_only_computed {
            let inputs = &plan.free(&[]) & &self.varying;
            let is_read_again = self.ctes.is_read_again(plan);
            if is_read_again {
                self.read_again.extend(plan.written());
            }
            let is_settled =
                inputs.is_empty() || is_read_again || has_varying_outer_join(plan, &self.varying);
            if is_settled && !inputs.is_empty() {
                block.doubt(inputs);
            }
            if is_settled && !has_condition_that_sees_rivals(plan) {
                return Some(());
            } else if !is_merged(plan) {
                self.add_source(plan, block);
                return Some(());
            }
        }
        let Plan { node, inputs, is_unmerged, .. } = plan;
        match node {
            Node::Unit => {}
            Node::Scan(scan) => {
                block.tables.extend(scan.slots());
                let tests = scan.policy.iter().filter_map(|conjunct| self.as_after_join(conjunct));
                block.policies.extend(tests.map(Step::Test));
            }
            Node::Functions { calls, .. } => {
                calls.iter().for_each(|it| self.add_value(it.slots[0], &it.call, block))
            }
            Node::Project(values) => {
                self.add(&mut inputs[0], block)?;
                for (slot, value) in values {
                    self.always_due.extend((has_locked_table && sees_rivals(value)).then_some(*slot));
                    self.add_value(*slot, value, block);
                }
            }
            Node::Filter(conjuncts) => {
                self.add(&mut inputs[0], block)?;
                self.add_conditions(conjuncts, Place::of_inner(has_locked_table), block);
            }
            Node::Join(join) => {
                let [left, right] = &mut inputs[..] else { unreachable!("a join has two inputs") };
                // Some condition has ruled out that a locked table has no row.
                match (join.kind, self.has_locked_table(left), self.has_locked_table(right)) {
                    (JoinKind::Left, ..) | (JoinKind::Full, _, false) => {
                        self.add_outer_join(&join.condition, left, right, block)?
                    }
                    (JoinKind::Full, false, _) => self.add_outer_join(&join.condition, right, left, block)?,
                    _ => self.add_inner_join(&join.condition, inputs, block)?,
                }
            }
            Node::With { .. } | Node::Sort { .. } | Node::Lock(_) => self.add(&mut inputs[0], block)?,
            Node::Limit(limit) if limit.is_barrier() => self.add(&mut inputs[0], block)?,
            _ => return None,
        }
        if *is_unmerged {
            // No step of the outer query may see a row that this one hides.
            block.make_volatile_tests();
            self.is_past_subquery = true;
        }
        Some(())
    }

    fn add_value(&mut self, slot: Slot, value: &Expr, block: &mut Block) {
        if value.reads(|slot| self.read_again.contains(&slot)) {
            self.read_again.insert(slot);
        }
        if self.varies(value) || block.is_only_computed || self.always_due.contains(&slot) {
            self.varying.insert(slot);
            block.put_off.push((slot, value.clone()));
        }
    }

    fn add_conditions(&mut self, conjuncts: &[Expr], place: Place, block: &mut Block) {
        let makes_joins = place != Place::OuterJoin && !self.is_past_subquery;
        for conjunct in conjuncts {
            if self.varies(conjunct) && conjunct.reads(|slot| self.read_again.contains(&slot)) {
                block.doubt(&slots_of(conjunct) & &self.varying);
            }
            if conjunct.is_volatile() {
                // A join remembers the answer for each row, but that is from before the wait.
                let test = match &conjunct.op {
                    Op::Subquery(memo) if memo.keeps_all_answers => &memo.output,
                    _ => conjunct,
                };
                block.volatile_tests.push(test.clone());
            } else if block.is_only_computed {
                block.test(conjunct.clone());
            } else if !self.varies(conjunct) {
                continue;
            } else if !self.is_past_subquery
                && !conjunct.waits()
                && slots_of(conjunct).is_subset(&block.tables)
            {
                block.plain_tests.push(Step::Test(conjunct.clone()));
            } else if !makes_joins {
                block.test(conjunct.clone());
            } else if self.ctes.has_doubtful_partners(conjunct, &self.varying, place == Place::Lateral) {
                block.doubt(&slots_of(conjunct) & &self.varying);
            } else if let Some(test) = self.as_after_join(conjunct) {
                block.test(test);
            }
        }
    }

    fn add_inner_join(&mut self, condition: &[Expr], inputs: &mut [Plan], block: &mut Block) -> Option<()> {
        let place = Place::of_inner(inputs.iter_mut().any(|input| self.has_locked_table(input)));
        inputs.iter_mut().try_for_each(|input| self.add(input, block))?;
        self.add_conditions(condition, place, block);
        Some(())
    }

    fn add_outer_join(
        &mut self,
        condition: &[Expr],
        kept: &mut Plan,
        nullable: &mut Plan,
        block: &mut Block,
    ) -> Option<()> {
        self.add(kept, block)?;
        let (mut read, varying) = (nullable.free(&[]), self.varying.clone());
        let inputs = Vec::from_iter(read.intersection(&self.varying).copied());
        let is_only_computed = is_only_computed(nullable);
        let mut side = Block { is_only_computed, ..Block::default() };
        self.add(nullable, &mut side)?;
        self.add_conditions(condition, Place::OuterJoin, &mut side);
        let has_doubt = side.has_doubt;
        let steps = side.into_steps();
        if steps.is_empty() {
            return Some(());
        }
        condition.iter().for_each(|conjunct| conjunct.add_slots_to(&mut read));
        // A row that had no partner runs none of the side's steps.
        if has_doubt {
            block.doubt(&read & &varying);
        }
        block.provide(read);
        // A function that gave no row has computed that from the old values too.
        if any_step(&steps, &|step| matches!(step, Step::Source { output: None, .. })) {
            block.steps.push(Step::Source {
                output: None,
                inputs,
                is_volatile: has_volatile_expression(nullable),
            });
        }
        let presence = key_of_each_row(nullable).unwrap_or_else(|| {
            let slot = self.new_slot("present");
            *nullable = std::mem::take(nullable).project(vec![(slot, Expr::constant(true, Type::BOOL))]);
            slot
        });
        let slots = Vec::from_iter(nullable.written());
        self.varying.extend(&slots);
        block.steps.push(Step::OuterJoin(OuterJoin { presence, is_only_computed, steps, slots }));
        Some(())
    }

    /// Finds what `source` computes from values that may change. Those by which it only selects or sorts do not count.
    fn add_source(&mut self, source: &mut Plan, block: &mut Block) {
        let (mut computed, mut of_all_rows) = (BTreeMap::<Slot, Slots>::new(), Slots::new());
        source.walk(&mut |Plan { node, .. }| {
            let inputs_of = |read: Slots, computed: &BTreeMap<Slot, Slots>| -> Slots {
                let indirect = read.iter().filter_map(|slot| computed.get(slot)).flatten();
                read.intersection(&self.varying).chain(indirect).copied().collect()
            };
            match node {
                Node::Scan(_) | Node::Lock(_) => {}
                Node::Functions { .. } | Node::Limit(_) => {
                    of_all_rows.extend(inputs_of(node.parts().read(), &computed))
                }
                Node::Project(values) => {
                    for (slot, value) in values {
                        computed.insert(*slot, inputs_of(slots_of(value), &computed));
                    }
                }
                // It comes after the readers of its query.
                Node::With { reads, .. } => {
                    of_all_rows.extend(inputs_of(reads.iter().copied().collect(), &computed))
                }
                _ => {
                    let parts = node.parts();
                    let inputs = inputs_of(parts.read(), &computed);
                    computed.extend(parts.writes.iter().map(|&slot| (slot, inputs.clone())));
                }
            }
        });
        let outputs = computed.into_iter().map(|(slot, inputs)| (Some(slot), inputs));
        let is_volatile = has_volatile_expression(source);
        for (output, inputs) in outputs.chain([(None, of_all_rows)]).filter(|it| !it.1.is_empty()) {
            block.provide(inputs.clone());
            // Whatever uses it then becomes a step, and so it reaches the lock.
            self.varying.extend(output);
            block.steps.push(Step::Source { output, inputs: inputs.into_iter().collect(), is_volatile });
        }
    }

    /// What is left to test of `conjunct`, given that PostgreSQL makes a join of a plain `IN` or `EXISTS`. The row then
    /// needs a partner that fits it both as it was and as it is. If it had none, it gets none.
    fn as_after_join(&mut self, conjunct: &Expr) -> Option<Expr> {
        if let Some(value) = conjunct.joined_to_subquery()
            && let Some(as_found) = self.as_found(value)
        {
            return Some(Expr::test(Op::IsDistinct, vec![value.clone(), as_found]).negated());
        }
        let mut test = conjunct.clone();
        let is_in_policy = conjunct.any(&mut |it| matches!(&it.op, Op::Subquery(it) if it.is_in_policy));
        let Some((kind, mut partners, _)) = as_semi_join(conjunct).filter(|_| !is_in_policy) else {
            return Some(test);
        };
        if !is_plainly_correlated(&mut partners) || is_constant_row(&mut partners, &self.ctes.are_constant) {
            return Some(test);
        } else if kind == JoinKind::Anti {
            return None;
        }
        let (Node::Filter(conjuncts), Op::Subquery(subquery)) = (&mut partners.node, &mut test.op) else {
            unreachable!("it is a plain EXISTS")
        };
        let as_found = Vec::from_iter(conjuncts.iter().filter_map(|it| self.as_found(it)));
        conjuncts.extend(as_found);
        let outer = self.as_found.iter().filter(|pair| conjunct.reads(|slot| slot == pair.1));
        test.arguments.extend(outer.map(|pair| Expr::slot(pair.0, Type::UNKNOWN)));
        (subquery.plan, subquery.output) = (partners, Expr::constant(true, Type::BOOL));
        Some(test)
    }

    /// `expr` for the row as it was found. `None` if that is the same, or if a subquery in it reads the row.
    fn as_found(&mut self, expr: &Expr) -> Option<Expr> {
        if !self.varies(expr) || expr.any(&mut |part| matches!(part.op, Op::Subquery(_)) && self.varies(part))
        {
            return None;
        }
        for slot in &slots_of(expr) & &self.varying {
            if self.as_found.iter().all(|pair| pair.1 != slot) {
                let copy = self.new_slot("as found");
                self.as_found.push((copy, slot));
            }
        }
        Some(expr.moved(|slot| self.as_found.iter().find(|pair| pair.1 == slot).map_or(slot, |pair| pair.0)))
    }

    fn new_slot(&mut self, name: &str) -> Slot {
        self.slot_names.push(name.into());
        self.slot_names.len() - 1
    }
}

fn slots_of(expr: &Expr) -> Slots {
    let mut slots = Slots::new();
    expr.add_slots_to(&mut slots);
    slots
}

/// For a plan that reads the locked row from outside: whether its top operator is repeated for that row.
fn is_merged(plan: &Plan) -> bool {
    let gives_one_value = |it: &SetCall| match &it.call.op {
        _ if it.spread => false,
        Op::Call(function) => function.kind != Kind::Set,
        Op::Routine(callee) => !callee.routine.returns_set,
        _ => true,
    };
    !plan.is_unmerged
        && match &plan.node {
            Node::Filter(_) | Node::Project(_) | Node::With { .. } => true,
            Node::Join(join) => join.kind == JoinKind::Inner,
            Node::Functions { calls, .. } => calls.iter().all(gives_one_value),
            _ => false,
        }
}

/// Whether a part of `plan` that is merged into its query has a condition that [sees rivals](sees_rivals).
fn has_condition_that_sees_rivals(plan: &Plan) -> bool {
    governor::work(1);
    let conjuncts = match &plan.node {
        Node::Filter(conjuncts) => &conjuncts[..],
        Node::Join(join) => &join.condition,
        _ => &[],
    };
    is_merged(plan)
        && (conjuncts.iter().any(sees_rivals) || plan.inputs.iter().any(has_condition_that_sees_rivals))
}

/// Whether `plan` has nothing but conditions and values, as in `LATERAL (SELECT …)` without a FROM.
fn is_only_computed(plan: &mut Plan) -> bool {
    let mut is_so = !plan.is_volatile();
    plan.walk(&mut |plan| {
        is_so &= matches!(plan.node, Node::Unit) || is_merged(plan) && !plan.inputs.is_empty()
    });
    is_so
}

/// A slot that is NULL in none of the rows of `plan`, if a table supplies one.
fn key_of_each_row(plan: &Plan) -> Option<Slot> {
    governor::work(1);
    match &plan.node {
        Node::Scan(scan) => Some(scan.first + scan.layout.key[0]),
        _ if plan.is_unmerged => None,
        Node::Join(join) if join.kind == JoinKind::Left => key_of_each_row(&plan.inputs[0]),
        _ if is_merged(plan) => plan.inputs.iter().find_map(key_of_each_row),
        _ => None,
    }
}

/// Whether a subquery names the outer row only in its WHERE, and has nothing above that.
pub(super) fn is_plainly_correlated(plan: &mut Plan) -> bool {
    matches!(plan.node, Node::Filter(_))
        && !matches!(plan.inputs[0].node, Node::Aggregate { .. })
        && plan.inputs[0].free(&[]).is_subset(&generations(&mut plan.inputs[0]))
}

/// Whether `plan` has no more than a row of values to select from. PostgreSQL puts those into the conditions, and so
/// is left with no partner to keep.
pub(super) fn is_constant_row(plan: &mut Plan, constant_ctes: &[bool]) -> bool {
    let mut is_so = true;
    plan.walk(&mut |plan| {
        is_so &= match &plan.node {
            Node::Unit | Node::Filter(_) | Node::Project(_) | Node::Join(_) | Node::With { .. } => true,
            Node::Values { rows, .. } => rows.len() == 1,
            Node::Functions { .. } => is_merged(plan),
            Node::CteScan { cte, .. } => constant_ctes.get(*cte) == Some(&true),
            _ => false,
        }
    });
    is_so
}

/// The slots by which `plan` reads WITH queries.
fn generations(plan: &mut Plan) -> Slots {
    let mut slots = Slots::new();
    plan.walk(&mut |plan| {
        if let Node::CteScan { generation, .. } = plan.node {
            slots.insert(generation);
        }
    });
    slots
}
