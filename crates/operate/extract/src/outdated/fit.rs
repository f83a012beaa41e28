//! Whether a table's rows fit a generated column, a check or an index, by an older release's rules and by the newest.

use crate::schema::{Schema, keys_of, living_catalog, plain};
use anyhow::Result;
use backup::TableScan;
use catalog::{ColumnState, Holder, Table};
use planner::expression::Expr;
use planner::plan::Layout;
use transaction::Database;
use types::Value;

#[derive(Default)]
pub struct Fit {
    /// Some row fits only the older rules.
    pub has_misread: bool,
    /// Some row fits neither, or its expression cannot be computed outside of a session.
    pub has_unexplained: bool,
}

impl Fit {
    /// It reads the rows as they are stored, in no session and so with nobody's rights.
    pub async fn of_rows(
        database: &Database,
        schema: &Schema,
        [was, is]: [&Layout; 2],
        holder: Holder,
    ) -> Result<Fit> {
        let (mut fit, table, epoch) = (Fit::default(), &is.table, living_catalog(database).await?.0.epoch);
        for bucket in (0..=u8::MAX).filter(|_| table.partitioning.is_none()) {
            let mut scan = TableScan::new(database, epoch, keys_of(table, bucket.into())).await?;
            while let Some(page) = scan.next_page().await? {
                for (_, stored) in page {
                    let row = values_of(table, &stored).map_err(plain)?;
                    let fits = |layout| fits(schema, layout, holder, &row).unwrap_or(false);
                    if !fits(is) {
                        *(if fits(was) { &mut fit.has_misread } else { &mut fit.has_unexplained }) = true;
                    }
                }
                if fit.has_misread && fit.has_unexplained {
                    return Ok(fit);
                }
            }
        }
        Ok(fit)
    }
}

fn values_of<'a>(table: &'a Table, mut stored: &'a [u8]) -> types::Result<Vec<Value>> {
    let value = |column: &'a catalog::Column| {
        let cell = column.take_cell(&mut stored)?;
        if column.state == ColumnState::Visible { Value::from_cell(cell, column.ty) } else { Ok(Value::Null) }
    };
    table.columns.iter().map(value).collect()
}

fn fits(schema: &Schema, layout: &Layout, holder: Holder, row: &[Value]) -> types::Result<bool> {
    let (table, compute) = (&layout.table, |expr: &Expr| expr.compute(row, schema));
    let mut is_fit = true;
    for (place, value) in layout.generated.iter().filter(|it| holder == Holder::Default(it.0)) {
        is_fit &= compute(value)?.is_identical(&row[*place]);
    }
    for (_, test) in table.checks.iter().zip(&layout.checks).filter(|it| holder == Holder::Check(it.0.oid)) {
        is_fit &= compute(test)? != Value::from(false);
    }
    for (_, index) in table.indexes.iter().zip(&layout.indexes).filter(|it| holder == Holder::Index(it.0.oid))
    {
        for condition in &index.predicate {
            if compute(condition)? != Value::from(true) {
                return Ok(true);
            }
        }
        index.keys.iter().try_for_each(|key| compute(key).map(drop))?;
    }
    Ok(is_fit)
}
