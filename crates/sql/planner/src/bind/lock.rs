//! FOR UPDATE and its kin.
//!
//! The tables of a view or a subquery are locked by the query that has the clause, above its joins and filters.
//! So only the rows that it returns are locked, unless the subquery has a limit or is sorted again.

use std::rc::Rc;

use catalog::{Oid, PolicyCommand, Privileges};
use parser::{ast, refuse, unpack};
use protocol::LockMode;
use types::{Error, Result};

use super::Binder;
use super::policy::Secured;
use super::set_function::Inlining;
use crate::plan::expression::{Comparison, Expr, Op, Slot, SubqueryKind};
use crate::plan::{JoinKind, Layout, Limit, Lock, LockScope, LockWait, Node, Plan, RowUse, Slots};

/// What a locking clause would lock of a view, a subquery or a join with an alias.
#[derive(Clone, Default)]
pub struct Lockable {
    /// Each with the slot of its first column.
    tables: Vec<(Rc<Layout>, Slot)>,
    /// The tables and views through which they are reached.
    uses: Vec<Use>,
    has_limit: bool,
    /// Some of its rows stand for no single row of a table.
    is_derived: bool,
    has_outer_join: bool,
}

/// A table or a view that is named in FROM, and the role whose rights count there.
#[derive(Clone, Copy)]
pub struct Use {
    pub object: Oid,
    pub role: Option<Oid>,
    /// The first slot of its row, if it is a table.
    pub first: Slot,
}

impl Lockable {
    /// The tables of which each of its rows has one row, with the slots of their first columns.
    pub(super) fn sources(&self) -> &[(Rc<Layout>, Slot)] {
        if self.is_derived || self.has_outer_join { &[] } else { &self.tables }
    }

    pub(super) fn of(plans: &[&Plan], uses: Vec<Use>, inlining: &Inlining) -> Rc<Lockable> {
        let (mut lockable, mut plans) = (Lockable { uses, ..Lockable::default() }, plans.to_vec());
        while let Some(plan) = plans.pop() {
            match &plan.node {
                _ if inlining.is_function(plan) => continue,
                Node::Scan(scan) => lockable.tables.push((scan.layout.clone(), scan.first)),
                Node::Limit(limit) => lockable.has_limit |= !limit.is_barrier(),
                Node::Unit | Node::Values { .. } | Node::Functions { .. } | Node::CteScan { .. } => {}
                Node::Join(join) => lockable.has_outer_join |= join.kind != crate::plan::JoinKind::Inner,
                Node::With { .. } | Node::Filter(_) | Node::Project(_) => {}
                Node::Sort { .. } | Node::Lock(_) => {}
                _ => {
                    lockable.is_derived = true;
                    break;
                }
            }
            plans.extend(&plan.inputs);
        }
        Rc::new(lockable)
    }
}

/// Whether an outer join may give a row without one of the tables that begin at the `locked` slots. A condition above
/// it may rule that out, so a side counts only if none of its slots is `tested` for more than being NULL.
fn may_lack_a_row(plan: &mut Plan, mut tested: Slots, mut locked: Slots, is_strict: bool) -> bool {
    governor::work(1);
    let is_outside_lock = is_strict && locked.is_empty();
    let test = |conjuncts: &[Expr], tested: &mut Slots| {
        let counts =
            |test: &&Expr| !(matches!(test.op, Op::IsNull) || is_outside_lock && stays_outside(test));
        let tests = conjuncts.iter().filter(counts);
        tests.for_each(|conjunct| add_tested(conjunct, tested, is_strict));
    };
    match &plan.node {
        Node::Filter(conjuncts) => test(conjuncts, &mut tested),
        Node::Project(values) => {
            for (slot, value) in values.iter().rev() {
                if tested.contains(slot) {
                    add_tested(value, &mut tested, is_strict);
                }
            }
        }
        Node::Lock(lock) => locked.extend(lock.tables.iter().map(|table| table.1)),
        Node::Join(join) => {
            let first_nullable = match join.kind {
                JoinKind::Full => 0,
                JoinKind::Left => 1,
                _ => 2,
            };
            let mut sides = plan.inputs[first_nullable..].iter_mut().map(Plan::written);
            if sides.any(|side| !side.is_disjoint(&locked) && side.is_disjoint(&tested)) {
                return true;
            }
            test(&join.condition, &mut tested);
        }
        _ => {}
    }
    plan.inputs.iter_mut().any(|input| may_lack_a_row(input, tested.clone(), locked.clone(), is_strict))
}

/// Whether PostgreSQL cannot move a condition into a locking subquery. So it is with `IN (SELECT column …)`, unless
/// that column may be known to equal a constant.
fn stays_outside(conjunct: &Expr) -> bool {
    let conjunct = if conjunct.op == Op::Not { &conjunct.arguments[0] } else { conjunct };
    let (Op::Quantified { .. }, [_, Expr { op: Op::Subquery(set), .. }]) =
        (&conjunct.op, &conjunct.arguments[..])
    else {
        return false;
    };
    let Some(column) = set.output.as_slot().filter(|_| set.kind == SubqueryKind::Set) else { return false };
    let (mut is_read, mut is_equated) = (false, false);
    set.plan.clone().walk(&mut |plan| {
        let is_source = matches!(plan.node, Node::Scan(_));
        let parts = plan.node.parts();
        is_read |= is_source && parts.writes.contains(&column);
        is_equated |= parts.expressions.iter().any(|expr| {
            expr.any(&mut |it| it.op == Op::Compare(Comparison::Equal) && it.reads(|slot| slot == column))
        });
    });
    is_read && !is_equated
}

/// A COALESCE lets NULLs pass, which an earlier release overlooked.
fn add_tested(expr: &Expr, tested: &mut Slots, is_strict: bool) {
    governor::work(1);
    if !(is_strict && expr.op == Op::Coalesce && expr.arguments.len() > 1) {
        tested.extend(expr.as_slot());
        expr.arguments.iter().for_each(|argument| add_tested(argument, tested, is_strict));
    }
}

/// See [`Lock::may_test_again`]. The locked tables begin at the `locked` slots.
fn may_test_again(plan: &mut Plan, locked: &Slots) -> bool {
    let is_beside = plan.written().is_disjoint(locked);
    if is_beside && !plan.is_volatile() {
        return true;
    }
    let is_calm = !plan.node.parts().expressions.iter().any(|expr| expr.is_volatile());
    let suits = match plan.node {
        Node::Scan(_) | Node::Project(_) | Node::Functions { .. } | Node::Sort { .. } => true,
        Node::Filter(_) | Node::Join(_) => is_calm || !is_beside,
        Node::With { volatile, .. } => is_beside && !volatile,
        _ => false,
    };
    suits && plan.inputs.iter_mut().all(|input| may_test_again(input, locked))
}

/// See [`Lock::partners`].
fn add_partners(plan: &mut Plan, locked: &Slots, partners: &mut Vec<Slot>) {
    governor::work(1);
    let is_lateral = !matches!(plan.node, Node::CteScan { .. }) && !plan.free(&[]).is_empty();
    match &plan.node {
        Node::Scan(scan) if locked.contains(&scan.first) => {}
        Node::Scan(scan) => partners.extend(scan.layout.key_slots(scan.first)),
        Node::Aggregate { keys, .. } | Node::Distinct(keys) => {
            partners.extend(keys.iter().filter(|_| !is_lateral))
        }
        Node::Filter(_) | Node::Project(_) | Node::Join(_) | Node::With { .. } => {
            plan.inputs.iter_mut().for_each(|input| add_partners(input, locked, partners))
        }
        _ if is_lateral => {}
        Node::Sort { .. } | Node::Limit(_) | Node::Window(_) => {
            add_partners(&mut plan.inputs[0], locked, partners)
        }
        _ => partners.extend(plan.node.parts().writes),
    }
}

/// Takes those of the `lock`'s tables that `plan` reads into a lock of their own.
fn split_off(lock: &mut Lock, plan: &mut Plan, limit: Option<Limit>) -> Lock {
    let slots = plan.written();
    let tables = lock.tables.extract_if(.., |table| slots.contains(&table.1)).collect();
    Lock { tables, limit, draws_numbers: false, ..lock.clone() }
}

impl Binder<'_> {
    /// For the tables that begin at the `locked` slots, and those that `plan` locks. A subquery in FROM leaves the
    /// verdict to its query, whose conditions count too unless a limit is in between.
    pub(super) fn require_rows_to_lock(
        &mut self,
        plan: &mut Plan,
        locked: Slots,
        has_limit: bool,
    ) -> Result<()> {
        if !may_lack_a_row(plan, Slots::new(), locked, !self.was_accepted_before()) {
            return Ok(());
        }
        match self.levels.iter_mut().nth_back(1) {
            Some(outer) if outer.is_in_from && outer.clause.is_empty() && !has_limit => {
                outer.has_doubtful_lock = true;
                Ok(())
            }
            _ => {
                let message = "a locking clause cannot be applied to the nullable side of an outer join";
                Err(Error::new(types::code::FEATURE_NOT_SUPPORTED, message))
            }
        }
    }

    pub(super) fn lock(
        &mut self,
        mut plan: Plan,
        clause: &ast::LockingClause,
        limit: Option<Limit>,
        draws_numbers: bool,
    ) -> Result<Plan> {
        let mut named = Vec::new();
        for relation in &clause.locked_rels {
            let found = self.relation(parser::Name::bare(&unpack!(relation, RangeVar)?.relname));
            let is_ambiguous = found.as_ref().is_err_and(|error| error.code == types::code::AMBIGUOUS_ALIAS);
            refuse([(is_ambiguous, "locking one of two tables that have the same name")])?;
            named.push(found?.name.clone());
        }
        let wait = match clause.wait_policy() {
            ast::LockWaitPolicy::LockWaitSkip => LockWait::Skip,
            ast::LockWaitPolicy::LockWaitError => LockWait::Fail,
            _ => LockWait::Wait,
        };
        let (mut tables, mut uses, role) = (Vec::new(), Vec::new(), self.role);
        for relation in &self.level().relations {
            let is_meant = named.is_empty()
                && !relation.is_constant
                && (!relation.is_join || relation.lockable.is_some());
            match (&relation.table, &relation.lockable) {
                _ if !is_meant && !named.contains(&relation.name) => {}
                (Some(table), _) => {
                    uses.push(Use { object: table.0.table.oid, role, first: table.1 });
                    tables.push(table.clone());
                }
                (None, Some(inner)) if is_meant || !relation.is_join => {
                    refuse([
                        (inner.is_derived, "FOR UPDATE with grouping, DISTINCT, windows or a set operation"),
                        (inner.has_limit && wait == LockWait::Skip, "SKIP LOCKED outside a subquery's LIMIT"),
                    ])?;
                    uses.extend(&inner.uses);
                    tables.extend_from_slice(&inner.tables);
                }
                (None, _) => return Err(Error::unsupported("locking anything but tables")),
            }
        }
        if tables.is_empty() {
            return Ok(plan);
        }
        if let Some((view, _)) = tables.iter().find(|it| it.0.table.materialized.is_some()) {
            return Err(Error::new(
                types::code::WRONG_OBJECT_TYPE,
                format!("cannot lock rows in materialized view \"{}\"", view.table.name),
            ));
        }
        let locked: Slots = tables.iter().map(|table| table.1).collect();
        self.require_rows_to_lock(&mut plan, locked.clone(), limit.is_some())?;
        for Use { object, role, first } in uses {
            self.require_on_columns(role, Privileges::UPDATE, (object, false), &[])?;
            if let Some((layout, _)) = tables.iter().find(|it| (it.0.table.oid, it.1) == (object, first)) {
                self.restrict(
                    &mut plan,
                    Secured { table: &layout.table, first, role },
                    PolicyCommand::Update,
                )?;
            }
        }
        self.writes = true;
        self.guarded_views.extend(&self.views);
        self.row_uses.extend(tables.iter().map(|(layout, _)| (layout.table.oid, RowUse::Lock)));
        let (mode, scope) = match clause.strength() {
            ast::LockClauseStrength::LcsForkeyshare => (LockMode::Share, LockScope::Key),
            ast::LockClauseStrength::LcsForshare => (LockMode::Share, LockScope::Contents),
            ast::LockClauseStrength::LcsFornokeyupdate => (LockMode::Update, LockScope::Contents),
            _ => (LockMode::Update, LockScope::Both),
        };
        let mut lock = Lock {
            tables,
            mode,
            scope,
            wait,
            has_calm_input: false,
            may_test_again: false,
            carried: Vec::new(),
            partners: Vec::new(),
            draws_numbers,
            is_ordered: false,
            limit,
        };
        self.lock_within_limits(&mut plan, &mut lock);
        if lock.limit.is_some() {
            self.lock_below_sort(&mut plan, &mut lock);
        }
        self.place_lock(&mut plan, lock);
        Ok(plan)
    }

    /// As in PostgreSQL, all the rows that a subquery's LIMIT and OFFSET take are locked, whatever becomes of them.
    fn lock_within_limits(&mut self, plan: &mut Plan, lock: &mut Lock) {
        governor::work(1);
        plan.inputs.iter_mut().for_each(|input| self.lock_within_limits(input, lock));
        if let Node::Limit(limit) = &plan.node
            && !limit.is_barrier()
        {
            let mut inner = split_off(lock, &mut plan.inputs[0], Some(limit.clone()));
            self.lock_below_sort(&mut plan.inputs[0], &mut inner);
            self.place_lock(&mut plan.inputs[0], inner);
        }
    }

    /// As in PostgreSQL, the rows of a sorted subquery are locked in its order, before they are sorted again.
    fn lock_below_sort(&mut self, plan: &mut Plan, lock: &mut Lock) {
        let Node::Sort { .. } = plan.node else { return };
        let mut sorted = Vec::new();
        plan.inputs[0].walk(&mut |plan| {
            if let Node::Sort { .. } = plan.node {
                sorted.extend(split_off(lock, plan, None).tables);
            }
        });
        let inner = Lock { tables: sorted, limit: None, draws_numbers: false, ..lock.clone() };
        self.place_lock(&mut plan.inputs[0], inner);
    }

    /// Puts `lock` above `plan` if it has any tables, and tells it about that input.
    fn place_lock(&mut self, plan: &mut Plan, mut lock: Lock) {
        if lock.tables.is_empty() {
            return;
        }
        let locked: Slots = lock.tables.iter().map(|table| table.1).collect();
        lock.has_calm_input = !plan.is_volatile();
        plan.walk(&mut |plan| lock.is_ordered |= matches!(plan.node, Node::Sort { .. }));
        lock.may_test_again =
            may_test_again(plan, &locked) && lock.tables.iter().all(|it| it.0.family.is_none());
        if lock.may_test_again && !lock.has_calm_input {
            plan.walk(&mut |plan| self.add_carried(plan, &locked, &mut lock.carried));
        }
        if !lock.carried.is_empty() {
            add_partners(plan, &locked, &mut lock.partners);
        }
        *plan = std::mem::take(plan).then(Node::Lock(lock));
    }

    /// See [`Lock::carried`].
    fn add_carried(&mut self, plan: &mut Plan, locked: &Slots, carried: &mut Vec<Slot>) {
        let is_beside = plan.written().is_disjoint(locked);
        match &mut plan.node {
            Node::Functions { calls, ordinality } if calls.iter().any(|it| it.call.is_volatile()) => {
                carried.extend(calls.iter().flat_map(|call| &call.slots));
                // It tells a row of NULLs from none.
                carried.push(*ordinality.get_or_insert_with(|| self.new_slot("ordinality")));
            }
            Node::Project(values) if is_beside => {
                carried.extend(values.iter().filter(|value| value.1.is_volatile()).map(|value| value.0))
            }
            _ => {}
        }
    }
}
