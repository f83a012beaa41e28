//! FOR UPDATE and its kin.
//!
//! The tables of a view or a subquery are locked by the query that has the clause, above its joins and filters.
//! So only the rows that it returns are locked.

use std::rc::Rc;

use catalog::{Oid, Privileges};
use parser::{ast, refuse, unpack};
use protocol::LockMode;
use types::{Error, Result};

use super::Binder;
use crate::plan::expression::{Comparison, Expr, Op, Slot, SubqueryKind};
use crate::plan::{JoinKind, Layout, Limit, Lock, LockScope, LockWait, Node, Plan, RowUse, SetCall, Slots};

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
}

/// A table or a view that is named in FROM, and the role whose rights count there.
#[derive(Clone, Copy)]
pub struct Use {
    pub object: Oid,
    pub role: Option<Oid>,
}

impl Lockable {
    pub(super) fn of(plans: &[&Plan], uses: Vec<Use>) -> Rc<Lockable> {
        let (mut lockable, mut plans) = (Lockable { uses, ..Lockable::default() }, plans.to_vec());
        while let Some(plan) = plans.pop() {
            match &plan.node {
                Node::Scan(scan) => lockable.tables.push((scan.layout.clone(), scan.first)),
                Node::Limit(_) => lockable.has_limit = true,
                Node::Unit | Node::Values { .. } | Node::Functions { .. } | Node::CteScan { .. } => {}
                Node::With { .. } | Node::Filter(_) | Node::Project(_) | Node::Join(_) => {}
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
    if plan.written().is_disjoint(locked) {
        let is_made_once =
            matches!(&plan.node, Node::Functions { calls, .. } if calls.iter().all(SetCall::is_made_once));
        return is_made_once || !plan.is_volatile();
    }
    matches!(
        plan.node,
        Node::Scan(_) | Node::Filter(_) | Node::Project(_) | Node::Join(_) | Node::Sort { .. }
    ) && plan.inputs.iter_mut().all(|input| may_test_again(input, locked))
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
                    uses.push(Use { object: table.0.table.oid, role });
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
        let locked: Slots = tables.iter().map(|table| table.1).collect();
        self.require_rows_to_lock(&mut plan, locked.clone(), limit.is_some())?;
        for Use { object, role } in uses {
            role.map_or(Ok(()), |role| self.context.require(self.catalog, role, Privileges::UPDATE, object))?;
        }
        self.writes = true;
        self.row_uses.extend(tables.iter().map(|(layout, _)| (layout.table.oid, RowUse::Lock)));
        let (mode, scope) = match clause.strength() {
            ast::LockClauseStrength::LcsForkeyshare => (LockMode::Share, LockScope::Key),
            ast::LockClauseStrength::LcsForshare => (LockMode::Share, LockScope::Contents),
            ast::LockClauseStrength::LcsFornokeyupdate => (LockMode::Update, LockScope::Contents),
            _ => (LockMode::Update, LockScope::Both),
        };
        let (has_calm_input, mut is_ordered) = (!plan.is_volatile(), false);
        plan.walk(&mut |plan| is_ordered |= matches!(plan.node, Node::Sort { .. }));
        let may_test_again = may_test_again(&mut plan, &locked);
        let lock = Lock {
            tables,
            mode,
            scope,
            wait,
            has_calm_input,
            may_test_again,
            draws_numbers,
            is_ordered,
            limit,
        };
        Ok(plan.then(Node::Lock(lock)))
    }
}
