//! MERGE: a join of the source to the table, whose rows each take the first clause that fits them.

use std::rc::Rc;

use catalog::{PolicyCommand, Privileges};
use parser::{Syntax, ast, node, refuse, required, syntax_error, unpack};
use types::{Error, Result, code};

use super::policy::Judged;
use super::{Binder, Query};
use crate::plan::expression::Slot;
use crate::plan::{Action, JoinKind, Layout, MergeClause, Node, Plan, RowChecks, RowUse, Update, Write};

impl Binder<'_> {
    pub(super) fn merge(&mut self, merge: &ast::MergeStmt) -> Result<Query> {
        refuse([
            (merge.returning_clause.is_some(), "MERGE with RETURNING"),
            (merge.with_clause.as_ref().is_some_and(|with| with.recursive), "MERGE with a recursive query"),
        ])?;
        self.within_level(|binder| {
            let (layout, first) = binder.target(Privileges::NONE, &merge.relation)?;
            refuse([(binder.level().written_view.is_some(), "MERGE into a view")])?;
            binder.require_up_to_date(&layout.table)?;
            let source = binder.merge_source(required(&merge.source_relation)?)?;
            let condition = binder.condition("JOIN/ON", &merge.join_condition)?;
            let mut clauses = Vec::<MergeClause>::new();
            for written in &merge.merge_when_clauses {
                let clause = binder.merge_clause(unpack!(written, MergeWhenClause)?, &layout, first)?;
                let takes_all =
                    |it: &MergeClause| it.is_for_matches == clause.is_for_matches && it.condition.is_empty();
                if governor::paced(&clauses).any(takes_all) {
                    return Err(syntax_error(
                        "unreachable WHEN clause specified after unconditional WHEN clause",
                    ));
                }
                clauses.push(clause);
            }
            binder.require_select_if_read(&layout.table)?;
            clauses.iter_mut().try_for_each(|clause| binder.guard_merge_clause(clause))?;
            let (mut found, secured) =
                (Plan::scan(layout.clone(), first), binder.secured_target(&layout.table, first));
            if binder.reads_target() || clauses.iter().any(|clause| clause.write.is_none()) {
                binder.restrict(&mut found, secured, PolicyCommand::Select)?;
            }
            let kind =
                if clauses.iter().all(|it| it.is_for_matches) { JoinKind::Inner } else { JoinKind::Left };
            let mut rows = source.join(kind, found, condition);
            binder.once_for_each_pairing(&mut [], &mut rows);
            let write = Write::new(layout, first, Action::Merge(clauses));
            binder.note_triggers(&write)?;
            Ok(Query { plan: rows.then(Node::Write(Box::new(write))), outputs: Vec::new() })
        })
    }

    /// A row that has matched and may not be changed is an error, and is not passed over.
    fn guard_merge_clause(&mut self, clause: &mut MergeClause) -> Result<()> {
        let Some(Write { layout, first, action, checks, .. }) = &mut clause.write else { return Ok(()) };
        let secured = self.secured_target(&layout.table, *first);
        let command = match action {
            Action::Insert { .. } => {
                let inserted = self.row_assertions(secured, &[PolicyCommand::Insert], Judged::NewRow)?;
                *checks = (!inserted.is_empty() || layout.family.is_some())
                    .then(|| Box::new(RowChecks { inserted, ..RowChecks::default() }));
                return Ok(());
            }
            Action::Update(_) => {
                *checks = self.row_checks(&layout.table, *first, &[PolicyCommand::Update])?;
                PolicyCommand::Update
            }
            _ => PolicyCommand::Delete,
        };
        clause.condition.extend(self.row_assertions(secured, &[command], Judged::OldRow)?);
        Ok(())
    }

    /// The source cannot see the table, nor have its name.
    fn merge_source(&mut self, item: &ast::Node) -> Result<Plan> {
        let source = self.hiding(1, |binder| binder.source(item))?;
        let relations = self.level().relations.split_off(1);
        let target = self.level().relations[0].name.clone();
        if relations.iter().any(|relation| relation.name == target) {
            let message = format!("name \"{target}\" specified more than once");
            return Err(Error::new(code::DUPLICATE_ALIAS, message));
        }
        relations.into_iter().try_for_each(|relation| self.add_relation(relation))?;
        Ok(source)
    }

    fn merge_clause(
        &mut self,
        clause: &ast::MergeWhenClause,
        layout: &Rc<Layout>,
        first: Slot,
    ) -> Result<MergeClause> {
        let kind = clause.match_kind();
        refuse([(kind == ast::MergeMatchKind::MergeWhenNotMatchedBySource, "WHEN NOT MATCHED BY SOURCE")])?;
        let (table, is_for_matches) = (&layout.table, kind == ast::MergeMatchKind::MergeWhenMatched);
        // A row that has not matched has no row of the table to look at.
        self.hiding(usize::from(!is_for_matches), |binder| {
            let condition = binder.condition("WHEN", &clause.condition)?;
            let (privilege, action) = match clause.command_type() {
                ast::CmdType::CmdInsert => {
                    binder.row_uses.extend(table.foreign_keys.iter().map(|key| (key.parent, RowUse::Lock)));
                    let values = binder.insert_source(&as_insert(clause), table)?.1;
                    (Privileges::INSERT, Some(Action::Insert { values, on_conflict: None }))
                }
                ast::CmdType::CmdUpdate => {
                    let assignments = binder.assignments(&clause.target_list, table, first)?;
                    (Privileges::UPDATE, Some(Action::Update(Update { assignments, ..Update::default() })))
                }
                ast::CmdType::CmdDelete => (Privileges::DELETE, Some(Action::Delete)),
                _ => (Privileges::SELECT, None),
            };
            binder.require_for_target(privilege, table, &[])?;
            let write = action.map(|action| Write::new(layout.clone(), first, action));
            Ok(MergeClause { is_for_matches, condition, write })
        })
    }
}

/// The INSERT of one row that a clause stands for.
fn as_insert(clause: &ast::MergeWhenClause) -> ast::InsertStmt {
    let row = node(Syntax::List(ast::List { items: clause.values.clone() }));
    let values = ast::SelectStmt { values_lists: vec![row], ..Default::default() };
    ast::InsertStmt {
        cols: clause.target_list.clone(),
        select_stmt: (!clause.values.is_empty())
            .then(|| Box::new(node(Syntax::SelectStmt(Box::new(values))))),
        r#override: clause.r#override,
        ..Default::default()
    }
}
