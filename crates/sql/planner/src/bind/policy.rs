//! Row security.
//!
//! Invariant: every scan of a table that a client's statement makes gets its policy here, and every write its checks.
//! The scans of foreign keys and of changes of schema do not come by here, and see all rows, as in PostgreSQL.

use std::rc::Rc;

use catalog::{Object, Oid, Policy, PolicyCommand, Sql, Table, denied, security_has_changed};
use types::{Error, Result, Type, code};

use super::scope::{Home, Relation};
use super::{Binder, Output};
use crate::plan::expression::{Expr, Op, Slot};
use crate::plan::{Layout, Node, Plan};

/// A table in a statement, with the first slot of its row and the role whose rights count there.
#[derive(Clone, Copy)]
pub(super) struct Secured<'t> {
    pub table: &'t Table,
    pub first: Slot,
    pub role: Option<Oid>,
}

/// Which of a policy's expressions is wanted.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Judged {
    OldRow,
    NewRow,
}

/// An expression that is true, or fails with `error`.
pub(super) fn assertion(test: Expr, error: Error) -> Expr {
    Expr::test(
        Op::Case,
        vec![test, Expr::constant(true, Type::BOOL), Expr::test(Op::Broken(error), Vec::new())],
    )
}

impl Binder<'_> {
    /// `None` if the role has all rows.
    pub(super) fn policies<'t>(
        &self,
        table: &'t Table,
        role: Option<Oid>,
    ) -> Result<Option<Vec<&'t Policy>>> {
        let Some(role) = role.filter(|_| !self.is_describing && !self.is_noting()) else { return Ok(None) };
        if let Some([then, now]) = self.context.reduction()
            && let (Some(Object::Table(old)), Some(Object::Table(new))) =
                (then.get(table.oid), now.get(table.oid))
            && now.policies_for(role, new).is_some_and(|it| Some(it) != then.policies_for(role, old))
        {
            return Err(security_has_changed(&table.name));
        }
        let policies = self.catalog.policies_for(role, table);
        if policies.is_some()
            && self.context.inquire("current_setting", &["row_security".into()])?.text() != "on"
        {
            return Err(denied(format!(
                "query would be affected by row-level security policy for table \"{}\"",
                table.name
            )));
        }
        Ok(policies)
    }

    /// Due for each view and routine that a statement uses.
    pub(super) fn require_not_withdrawn(&self, object: Oid) -> Result<()> {
        self.role.map_or(Ok(()), |_| self.context.require_not_withdrawn(object))
    }

    /// A scan of the rows that the role may see.
    pub(super) fn read_table(&mut self, layout: Rc<Layout>, name: &str) -> Result<(Plan, Relation)> {
        let (first, relation) = (self.slots.len(), self.table_relation(layout.clone(), name));
        let mut plan = Plan::scan(layout.clone(), first);
        self.restrict(
            &mut plan,
            Secured { table: &layout.table, first, role: self.role },
            PolicyCommand::Select,
        )?;
        Ok((plan, relation))
    }

    /// Keeps the scan of `secured` within `plan` to the rows that `command` may have.
    pub(super) fn restrict(
        &mut self,
        plan: &mut Plan,
        secured: Secured,
        command: PolicyCommand,
    ) -> Result<()> {
        let conjuncts = self.row_filter(secured, &[command])?;
        hide_unless(plan, secured.first, conjuncts);
        Ok(())
    }

    /// What a row must satisfy to be found by a statement that counts as all of these `commands`.
    pub(super) fn row_filter(&mut self, secured: Secured, commands: &[PolicyCommand]) -> Result<Vec<Expr>> {
        let tests = self.policy_tests(secured, commands, Judged::OldRow)?;
        Ok(tests.into_iter().flat_map(|(_, test)| test.into_conjuncts()).collect())
    }

    /// The same as [assertions](assertion), for a row that cannot just be passed over.
    pub(super) fn row_assertions(
        &mut self,
        secured: Secured,
        commands: &[PolicyCommand],
        judged: Judged,
    ) -> Result<Vec<Expr>> {
        let assert = |(policy, test): (Option<&str>, Expr)| {
            let policy = policy.map(|name| format!(" \"{name}\"")).unwrap_or_default();
            let (part, table) =
                (if judged == Judged::OldRow { " (USING expression)" } else { "" }, &secured.table.name);
            assertion(
                test,
                denied(format!(
                    "new row violates row-level security policy{policy}{part} for table \"{table}\""
                )),
            )
        };
        Ok(self.policy_tests(secured, commands, judged)?.into_iter().map(assert).collect())
    }

    /// For each command, a test for its permissive policies together, and one with its name for each restrictive policy.
    fn policy_tests<'t>(
        &mut self,
        secured: Secured<'t>,
        commands: &[PolicyCommand],
        judged: Judged,
    ) -> Result<Vec<(Option<&'t str>, Expr)>> {
        let Some(policies) = self.policies(secured.table, secured.role)? else { return Ok(Vec::new()) };
        let mut groups = Vec::<(Option<&str>, Vec<&Sql>)>::new();
        for &command in commands {
            let part = |policy: &&'t Policy| {
                let check = policy
                    .check
                    .as_ref()
                    .filter(|_| judged == Judged::NewRow && command != PolicyCommand::Select);
                Some((*policy, check.or(policy.using.as_ref())?))
            };
            let meant = policies.iter().filter(|it| [PolicyCommand::All, command].contains(&it.command));
            let (restrictive, permissive): (Vec<_>, Vec<_>) =
                meant.filter_map(part).partition(|it| it.0.is_restrictive);
            let named = restrictive.into_iter().map(|(policy, sql)| (Some(policy.name.as_str()), vec![sql]));
            for group in [(None, permissive.into_iter().map(|it| it.1).collect())].into_iter().chain(named) {
                if !groups.contains(&group) {
                    groups.push(group);
                }
            }
        }
        let test = |(name, group): (Option<&'t str>, Vec<&Sql>)| {
            let mut tests = group
                .into_iter()
                .map(|sql| self.policy_expression(secured, sql))
                .collect::<Result<Vec<_>>>()?;
            Ok((
                name,
                match tests.len() {
                    0 => Expr::constant(false, Type::BOOL),
                    1 => tests.remove(0),
                    _ => Expr::test(Op::Or, tests),
                },
            ))
        };
        groups.into_iter().map(test).collect()
    }

    /// Like a view, it sees nothing of the statement but the row.
    pub(super) fn policy_expression(
        &mut self,
        Secured { table, first, role }: Secured,
        sql: &Sql,
    ) -> Result<Expr> {
        if self.open_policies.contains(&table.oid) && sql.sources().next().is_some() {
            let message = format!("infinite recursion detected in policy for relation \"{}\"", table.name);
            return Err(Error::new(code::INVALID_OBJECT_DEFINITION, message));
        }
        let column = |(place, it): (usize, &catalog::Column)| Output {
            name: it.name.as_str().into(),
            value: Expr::slot(first + place, it.ty),
        };
        let row = Relation {
            name: table.name.as_str().into(),
            home: Some(Home::unwritten(self.catalog.schema_name(table.schema))),
            columns: table.visible().map(column).collect(),
            row_type: Some(Type::composite(table.oid)),
            ..Relation::default()
        };
        let (levels, ctes) = (std::mem::take(&mut self.levels), std::mem::take(&mut self.cte_names));
        let unreadable = std::mem::take(&mut self.column_rights.columns);
        let (within, outer_role, uses) =
            (self.within.take(), std::mem::replace(&mut self.role, role), self.uses.len());
        self.open_policies.push(table.oid);
        let test = self.within_level(|binder| {
            let node = binder.enter_policy(sql, first, row.clone())?;
            binder.add_relation(row)?;
            binder.level().first_slot = first;
            let test = binder.scalar("policy expressions", &node)?;
            binder.coerce_argument(test, Type::BOOL, "POLICY")
        });
        self.open_policies.pop();
        self.uses.truncate(uses);
        (self.levels, self.cte_names, self.within, self.role) = (levels, ctes, within, outer_role);
        self.column_rights.columns = unreadable;
        test.map_err(super::stored::without_position)
    }
}

/// Gives these conditions to the scan within `plan` whose slots begin at `first`.
pub(super) fn hide_unless(plan: &mut Plan, first: Slot, mut conjuncts: Vec<Expr>) {
    if conjuncts.is_empty() {
        return;
    }
    for conjunct in &mut conjuncts {
        conjunct.rewrite(&mut |part| {
            if let Op::Subquery(subquery) = &mut part.op {
                subquery.is_in_policy = true;
            }
        });
    }
    let mut conjuncts = Some(conjuncts);
    plan.walk(&mut |plan| match &mut plan.node {
        Node::Scan(scan) if scan.first == first => {
            scan.hide_unless(conjuncts.take().expect("a slot has one writer"))
        }
        _ => {}
    });
    assert!(conjuncts.is_none(), "no scan begins at slot {first}");
}
