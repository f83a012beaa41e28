//! Renews generated columns, and finds the rows that the upgrade to 0.4.1 left at odds with their table's definition.
//!
//! That upgrade renewed a generated column without its rows, and a domain or its function without all that casts to it.

use super::dependents::{Dependents, parts_with_results};
use super::validated::{added_again, go_back, origin};
use super::{Renewal, qualified};
use crate::schema::{Schema, keys_of, living_catalog, plain};
use anyhow::Result;
use backup::TableScan;
use catalog::{ColumnState, FOUNDER, Holder, Object, Rules, Table};
use context::misread::differ;
use planner::bind::Binder;
use planner::expression::{Expr, Op};
use planner::plan::Layout;
use std::rc::Rc;
use types::{Value, quote_identifier};

pub async fn renew(renewal: &mut Renewal<'_>) -> Result<()> {
    let mut schema = renewal.schema().await?;
    let mut older = schema.by_older_rules();
    for (table, holder) in parts_with_results(&schema.catalog) {
        let catalog = &schema.catalog;
        let Some(Object::Table(table)) =
            catalog.get(table.oid).filter(|_| !catalog.is_temporary(table.schema)).cloned()
        else {
            continue;
        };
        let object = Object::Table(table.clone());
        if let Holder::Default(place) = holder
            && table.columns[place].default.iter().any(|sql| schema.misread().part(&object, holder, sql))
        {
            if let Err(error) = compute_again(renewal, &schema, &table, place, Rules::NEWEST).await? {
                renewal.tell(format!("That has failed: {error}"))?;
            }
            continue;
        }
        let Ok(is) = Binder::new(&schema, catalog).reading_of(&object, holder) else { continue };
        let casts = is.iter().any(|it| it.any(&mut |part| matches!(part.op, Op::Domain(_))));
        let was = || {
            Binder::new(&schema, &older).reading_of(&Object::Table(older.table(table.oid).clone()), holder)
        };
        if (casts || matches!(holder, Holder::Default(_))) && differ([Ok(is), was()]) {
            mend(renewal, &schema, &table, holder).await?;
            schema = renewal.schema().await?;
            older = schema.by_older_rules();
        }
    }
    Ok(())
}

/// For a part that may have been renewed without its rows.
async fn mend(renewal: &mut Renewal<'_>, schema: &Schema, table: &Rc<Table>, holder: Holder) -> Result<()> {
    let check = table.checks.iter().find(|check| holder == Holder::Check(check.oid));
    if check.is_some_and(|check| !check.validated) || all_rows_fit(renewal, schema, table, holder).await? {
        return Ok(());
    }
    let described = renewal.describe(qualified(&schema.catalog, table.schema, &table.name));
    if let Some((oid, check)) = check.and_then(|check| origin(&schema.catalog, table, check)) {
        let described = renewal.describe(format_args!("the check {} of {}", check.name, check.holder));
        match renewal.run(FOUNDER, &added_again(oid, false)).await {
            Ok(()) => renewal
                .tell(format!("Old rows break {described}, so it is NOT VALID until you validate it."))?,
            Err(error) => renewal.failures.push(format!("{described}: {error}")),
        }
    } else if restore_old_casts(renewal, schema, table, holder).await? {
        return Ok(());
    } else if let Holder::Default(place) = holder {
        let Err(error) = compute_again(renewal, schema, table, place, Rules::NEWEST).await? else {
            return Ok(());
        };
        let mut old = Table::clone(table);
        old.columns[place].default.iter_mut().for_each(|sql| sql.read_by(Rules::OfVersion8));
        if !all_rows_fit(renewal, schema, &Rc::new(old), holder).await?
            || compute_again(renewal, schema, table, place, Rules::OfVersion8).await?.is_err()
        {
            renewal.failures.push(format!("a generated column of {described}: {error}"));
        }
    } else {
        renewal
            .failures
            .push(format!("an index of {described} casts to a domain that an old row breaks. Drop it first"));
    }
    Ok(())
}

/// Undoes the renewal of the domains that a part casts to, and of their functions, if all that rests on them then fits its rows.
async fn restore_old_casts(
    renewal: &mut Renewal<'_>,
    schema: &Schema,
    table: &Rc<Table>,
    holder: Holder,
) -> Result<bool> {
    let (catalog, older, dependents) =
        (&schema.catalog, schema.by_older_rules(), Dependents::of(&schema.catalog));
    let (mut objects, mut changed) = (Vec::new(), Vec::new());
    let mut restored = Schema { catalog: catalog.clone(), names_objects: false };
    for old in older.objects().filter(|it| catalog.get(it.oid()) != Some(it)) {
        let parts = match old {
            Object::Routine(it) if it.standard_body.is_some() => continue,
            Object::Routine(_) | Object::Type(_) => dependents.changed_by(schema, catalog, old.clone()),
            _ => continue,
        };
        if parts.iter().any(|it| (it.0.oid, it.1) == (table.oid, holder)) {
            restored.catalog.put(old.clone());
            objects.push(old);
            changed.extend(parts);
        }
    }
    for (table, holder) in changed.iter().filter(|(_, holder)| !matches!(holder, Holder::Check(_))) {
        if *holder == Holder::PartitionKey || !all_rows_fit(renewal, &restored, table, *holder).await? {
            return Ok(false);
        }
    }
    go_back(renewal, catalog, &objects, &changed).await.map(|()| !objects.is_empty())
}

/// The rewrite goes on beside the table's writers. It tests the table's constraints, and fires no trigger.
async fn compute_again(
    renewal: &Renewal<'_>,
    schema: &Schema,
    table: &Table,
    place: usize,
    rules: Rules,
) -> Result<Result<(), super::Refusal>> {
    let name = qualified(&schema.catalog, table.schema, &table.name);
    let column = quote_identifier(&table.columns[place].name);
    let described = renewal.describe(format_args!("the generated column {column} of {name}"));
    renewal.tell(match rules {
        Rules::NEWEST => format!("Computing {described} again, since an older release misread it."),
        _ => format!("Its rows cannot take the new values, so {described} gets its old meaning back."),
    })?;
    let statement =
        format!("ALTER TABLE {name} ALTER {column} SET ({} = {})", Rules::SETTING, rules.number());
    Ok(renewal.run(schema.catalog.owner(table.oid), &statement).await)
}

/// It reads the rows as they are stored, in no session and so with nobody's rights.
async fn all_rows_fit(
    renewal: &Renewal<'_>,
    schema: &Schema,
    table: &Rc<Table>,
    holder: Holder,
) -> Result<bool> {
    let layout = Binder::new(schema, &schema.catalog).layout(table).map_err(plain)?;
    let epoch = living_catalog(renewal.database).await?.0.epoch;
    for bucket in (0..=u8::MAX).filter(|_| table.partitioning.is_none()) {
        let mut scan = TableScan::new(renewal.database, epoch, keys_of(table, bucket.into())).await?;
        while let Some(page) = scan.next_page().await? {
            for (_, stored) in page {
                if !fits(schema, &layout, holder, &values_of(table, &stored).map_err(plain)?).unwrap_or(false)
                {
                    return Ok(false);
                }
            }
        }
    }
    Ok(true)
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
