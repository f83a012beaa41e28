//! FOR UPDATE and its kin.
//!
//! The tables of a view or a subquery are locked by the query that has the clause, above its joins and filters.
//! So only the rows that it returns are locked. The exceptions are PostgreSQL's: a subquery that has a limit, that is
//! sorted again, or that is joined and [not merged](Plan::is_unmerged), locks its own rows.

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

/// As in PostgreSQL, a table that two clauses name is locked once, by the `inner`, and in the stronger way.
fn leave_to_inner_lock(lock: &mut Lock, inner: &mut Lock) {
    let is_named_twice = |table: &mut (_, Slot)| inner.tables.iter().any(|own| own.1 == table.1);
    if lock.tables.extract_if(.., is_named_twice).count() > 0 {
        (inner.scope, inner.wait) = (inner.scope.max(lock.scope), inner.wait.max(lock.wait));
        if lock.mode == LockMode::Update {
            inner.mode = LockMode::Update;
        }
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
            recheck: None,
            draws_numbers,
            is_ordered: false,
            limit,
        };
        // Only a wait can give a row new values to be picked by. A queue that skips would lock all of its jobs in vain.
        let follows_changes = self.context.locks_keys() && wait == LockWait::Wait;
        lock_within_subqueries(&mut plan, &mut lock, false, follows_changes);
        if lock.limit.is_some() {
            lock_below_sort(&mut plan, &mut lock);
        }
        place_lock(&mut plan, lock);
        Ok(plan)
    }
}

/// As in PostgreSQL, all the rows that a subquery's LIMIT and OFFSET take are locked, whatever becomes of them. So are
/// those of any other unmerged subquery that `is_joined`, and a changed row is then joined as it is now. If it
/// `follows_changes`, the same goes for one that is sorted, or is tested by a subquery.
fn lock_within_subqueries(plan: &mut Plan, lock: &mut Lock, is_joined: bool, follows_changes: bool) {
    governor::work(1);
    let are_joined = is_joined
        || match &plan.node {
            Node::Join(_) => true,
            Node::Sort { .. } => follows_changes,
            Node::Filter(conjuncts) => follows_changes && conjuncts.iter().any(|it| it.has_subquery()),
            _ => false,
        };
    plan.inputs.iter_mut().for_each(|input| lock_within_subqueries(input, lock, are_joined, follows_changes));
    match &mut plan.node {
        Node::Lock(inner) => leave_to_inner_lock(lock, inner),
        Node::Limit(limit) if !limit.is_barrier() => {
            let mut inner = split_off(lock, &mut plan.inputs[0], Some(limit.clone()));
            lock_below_sort(&mut plan.inputs[0], &mut inner);
            place_lock(&mut plan.inputs[0], inner);
        }
        _ => {}
    }
    if is_joined && plan.is_unmerged {
        let inner = split_off(lock, plan, None);
        place_lock(plan, inner);
    }
}

/// As in PostgreSQL, the rows of a sorted subquery are locked in its order, before they are sorted again.
fn lock_below_sort(plan: &mut Plan, lock: &mut Lock) {
    let Node::Sort { .. } = plan.node else { return };
    let mut sorted = Vec::new();
    plan.inputs[0].walk(&mut |plan| {
        if let Node::Sort { .. } = plan.node {
            sorted.extend(split_off(lock, plan, None).tables);
        }
    });
    let inner = Lock { tables: sorted, limit: None, draws_numbers: false, ..lock.clone() };
    place_lock(&mut plan.inputs[0], inner);
}

/// Puts `lock` above `plan` if it has any tables, and tells it about that input.
fn place_lock(plan: &mut Plan, mut lock: Lock) {
    if lock.tables.is_empty() {
        return;
    }
    if let Node::Lock(inner) = &mut plan.node {
        // Some of the rows that it gives may now be left out.
        inner.limit = None;
    }
    lock.has_calm_input = !plan.is_volatile();
    plan.walk(&mut |plan| lock.is_ordered |= matches!(plan.node, Node::Sort { .. }));
    *plan = std::mem::take(plan).then(Node::Lock(lock));
}
