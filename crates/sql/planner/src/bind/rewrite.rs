//! An UPDATE or a DELETE as a query of its whole table, for when it changes more rows than one commit can hold.

use parser::Syntax;
use types::{Result, Type};

use super::{BindContext, Binder, Output, Query};
use crate::plan::expression::{Expr, Op};
use crate::plan::{Action, Node, Plan, Program, Write};

/// For a statement whose program [may be a rewrite](Program::may_rewrite). The result gives every row of the table:
/// its columns with any assignments made, then the old values at `old_places`, and then whether the statement applies to it.
pub fn compile_rewrite(
    statement: &Syntax,
    parameters: &[Type],
    old_places: &[usize],
    context: &dyn BindContext,
) -> Result<Program> {
    let catalog = context.catalog();
    let mut binder = Binder { parameters: parameters.to_vec(), ..Binder::new(context, &catalog) };
    let query = binder.statement(statement)?;
    let (Write { layout, first, action, .. }, filter) = parts(&query.plan).expect("it was bound so before");
    let (assignments, condition) = match action {
        Action::Update(update) => (&update.assignments[..], &update.condition[..]),
        _ => (&[][..], &[][..]),
    };
    let slot = binder.new_slot("applies");
    let conjuncts = [&[Expr::constant(true, Type::BOOL)], filter, condition].concat();
    let applies = Expr::slot(slot, Type::BOOL);
    let column = |(place, column): (usize, &catalog::Column)| {
        let old = Expr::slot(first + place, column.ty);
        match assignments.iter().find(|assignment| assignment.0 == place) {
            Some((_, new)) => Expr::new(Op::Case, vec![applies.clone(), new.clone(), old], column.ty),
            None => old,
        }
    };
    let old_values =
        old_places.iter().map(|&place| Expr::slot(first + place, layout.table.columns[place].ty));
    let values =
        layout.table.columns.iter().enumerate().map(column).chain(old_values).chain([applies.clone()]);
    let outputs = values.map(|value| Output { name: "".into(), value }).collect();
    let plan = Plan::scan(layout.clone(), *first).project(vec![(slot, Expr::test(Op::And, conjuncts))]);
    binder.finish(Query { plan, outputs }, "SELECT")
}

/// The write and its condition, if its rows come from its table alone.
fn parts(plan: &Plan) -> Option<(&Write, &[Expr])> {
    let (Node::Write(write), [input]) = (&plan.node, &plan.inputs[..]) else { return None };
    let (source, filter) = match &input.node {
        Node::Filter(conjuncts) => (&input.inputs[0], &conjuncts[..]),
        _ => (input, &[][..]),
    };
    let changes_old_rows = matches!(write.action, Action::Update(_) | Action::Delete);
    let has_all_rows = matches!(&source.node, Node::Scan(scan) if !scan.hides_rows && scan.layout.family.is_none())
        && write.checks.is_none();
    (changes_old_rows && has_all_rows).then_some((write, filter))
}

impl Binder<'_> {
    /// Whether nothing but the table's own rows and indexes would notice the statement's changes one by one.
    pub(super) fn may_rewrite(&self, query: &Query) -> bool {
        let Some((write, _)) = parts(&query.plan) else { return false };
        let (layout, assigned) = (&write.layout, write.assigned());
        let changes_a_reference = layout
            .table
            .foreign_keys
            .iter()
            .flat_map(|key| &key.columns)
            .any(|place| assigned.contains(place));
        let changes_a_key = || {
            let indexes = layout.indexes.iter().zip(&layout.table.indexes);
            let mut keys = indexes.filter(|(_, index)| index.is_unique()).flat_map(|(index, _)| &index.keys);
            matches!(write.action, Action::Delete)
                || keys.any(|key| key.reads(|place| assigned.contains(&place)))
        };
        query.outputs.is_empty()
            && layout.table.triggers.is_empty()
            && !layout.table.has_exclusions()
            && !self.calls_volatile()
            && self.ctes.iter().all(|cte| !cte.writes)
            && !changes_a_reference
            && !self.catalog.is_published(&layout.table)
            && !(layout.is_referenced && changes_a_key())
    }
}
