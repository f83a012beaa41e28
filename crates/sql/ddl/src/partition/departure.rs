//! The rows that refer to a partition which is detached or dropped.
//!
//! Invariant: the change commits only if no row refers to a parent that has left. It reads no more of the referring table
//! than could, and requires only that to stay unchanged. So a sale goes on beside it.

use std::rc::Rc;

use catalog::{BoundValue, Catalog, ForeignKey, KeySource, Oid, PartitionBound, Table, literal_value};
use context::Context;
use context::failure::Outcome;
use executor::{Execution, Validation, first_key};
use planner::expression::{Comparison, Expr, Op};
use planner::optimize;
use planner::plan::{Layout, Node, Plan, Program};
use protocol::TableId;
use transaction::{Reading, Transaction};
use types::{Result, Type, Value};

use crate::task::layout_of;

/// How many rows have their parents looked up together.
const BATCH_ROWS: usize = 4096;

/// Some partitions of one table, which have left it.
pub struct Departure {
    /// The table that the key refers to, as it was. It is theirs, or one above that.
    former_parent: Rc<Layout>,
    /// They and all that were below them.
    tables: Vec<Rc<Table>>,
    /// What all their rows have in one column, if that is known.
    span: Option<Span>,
}

struct Span {
    column: String,
    ty: Type,
    /// Each is `None` if there is no such limit.
    least: Option<Value>,
    greatest: Option<Value>,
    /// The greatest value itself is in another partition.
    is_open: bool,
}

impl Departure {
    pub(super) fn of(before: &Catalog, partitions: &[Oid], former_parent: Rc<Layout>) -> Result<Departure> {
        let tables = partitions.iter().flat_map(|&it| before.family(it)).cloned().collect();
        let span = Span::of(before.table(before.table(partitions[0]).ancestors[0]), partitions)?;
        Ok(Departure { former_parent, tables, span })
    }

    pub(crate) async fn require_no_children(
        self,
        context: &Context,
        transaction: &Transaction,
        child: Oid,
        key: Oid,
    ) -> Outcome<()> {
        let layout = layout_of(context, child)?;
        let Some(key) = layout.table.foreign_keys.iter().find(|it| it.oid == key) else { return Ok(()) };
        if self.is_empty(context, transaction).await? {
            return Ok(());
        }
        let column = |place: usize| Expr::slot(place, layout.table.columns[place].ty);
        let conditions =
            self.span.iter().flat_map(|span| span.conditions(&self.former_parent.table, key, &column));
        let plan = Plan::scan(layout.clone(), 0).filter(conditions.collect());
        let outputs = (0..layout.width()).map(|place| match key.columns.contains(&place) {
            true => column(place),
            false => Expr::null(column(place).ty),
        });
        let mut program = Program::internal(plan, outputs.collect(), layout.width());
        optimize::program(&mut program);
        let Node::Scan(scan) = &mut program.plan.node else { unreachable!("the filter moves into the scan") };
        // The commit then has one range to check in each bucket, however many rows there are.
        scan.reading = match scan.access.ranges.is_empty() && scan.rivals.is_none() {
            true => {
                context.require_storage(transaction, layout.indexes[0].storage);
                Reading::Untracked
            }
            false => Reading::Required(key.columns.iter().map(|&place| place as u16).collect()),
        };
        let mut validation = Validation::new(key, false).sparing_orphans_of(self.former_parent.clone());
        let execution = Execution::new(context, transaction, &program, &[]);
        let (mut cursor, mut rows) = (execution.start(), Vec::new());
        while cursor.next().await? {
            execution.output(rows.push_mut(Vec::new())).await?;
            if rows.len() == BATCH_ROWS {
                validation.check(context, transaction, &layout, &std::mem::take(&mut rows)).await?;
            }
        }
        validation.check(context, transaction, &layout, &rows).await
    }

    /// If so, the commit requires them to stay empty. What a dropped table had may no longer be readable.
    async fn is_empty(&self, context: &Context, transaction: &Transaction) -> Outcome<bool> {
        for table in &self.tables {
            let storage = TableId(table.indexes[0].storage);
            if context.catalog().get(table.oid).is_none()
                || first_key(transaction, storage, Reading::Untracked).await?.is_some()
            {
                return Ok(false);
            }
        }
        self.tables
            .iter()
            .for_each(|it| context.require_storage(transaction, TableId(it.indexes[0].storage)));
        Ok(true)
    }
}

impl Span {
    /// One that covers these `partitions` of `table`, by the first column of its key.
    fn of(table: &Table, partitions: &[Oid]) -> Result<Option<Span>> {
        let partitioning = table.partitioning.as_ref().expect("it had partitions");
        let KeySource::Column(place) = partitioning.keys[0] else { return Ok(None) };
        let (column, mut edges) = (&table.columns[place], Vec::new());
        let value = |edge: &BoundValue| match edge {
            BoundValue::Cell(cell) => literal_value(column.ty, cell).map(Some),
            _ => Ok(None),
        };
        let mut is_open = partitioning.keys.len() == 1;
        for (_, bound) in partitioning.partitions.iter().filter(|it| partitions.contains(&it.0)) {
            match bound {
                // An index may have the strings in another order.
                PartitionBound::Range(from, to) if !column.ty.is_collatable() => {
                    edges.push((value(&from[0])?, value(&to[0])?))
                }
                PartitionBound::List(listed) => {
                    is_open = false;
                    for listed in governor::paced(listed) {
                        edges.extend(
                            value(listed)?.filter(|it| !it.is_null()).map(|it| (Some(it.clone()), Some(it))),
                        );
                    }
                }
                _ => return Ok(None),
            }
        }
        let (lower, upper): (Vec<_>, Vec<_>) = edges.into_iter().unzip();
        let least = lower.into_iter().collect::<Option<Vec<_>>>().and_then(|all| all.into_iter().min());
        let greatest = upper.into_iter().collect::<Option<Vec<_>>>().and_then(|all| all.into_iter().max());
        Ok(Some(Span { column: column.name.clone(), ty: column.ty, least, greatest, is_open }))
    }

    /// What holds for each child whose parent is within it. A child has its values in each `column`.
    fn conditions(&self, parent: &Table, key: &ForeignKey, column: &dyn Fn(usize) -> Expr) -> Vec<Expr> {
        let part = key.parent_columns.iter().position(|&place| parent.columns[place].name == self.column);
        let Some(part) = part.filter(|part| !key.padded.contains(part)) else { return Vec::new() };
        let compared = |(comparison, limit): (Comparison, &Option<Value>)| {
            let sides = vec![column(key.columns[part]), Expr::constant(limit.clone()?, self.ty)];
            Some(Expr::test(Op::Compare(comparison), sides))
        };
        let below = if self.is_open { Comparison::Less } else { Comparison::LessOrEqual };
        let limits = match self.least == self.greatest {
            true => vec![(Comparison::Equal, &self.least)],
            false => vec![(Comparison::GreaterOrEqual, &self.least), (below, &self.greatest)],
        };
        limits.into_iter().filter_map(compared).collect()
    }
}
