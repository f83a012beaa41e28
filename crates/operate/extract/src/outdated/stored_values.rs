//! Renews generated columns, and finds the rows that the upgrade to 0.4.1 left at odds with their table's definition.
//!
//! That upgrade renewed a generated column without its rows, and a domain or its function without all that casts to it.
//!
//! Invariant: a stored value changes, and a check ceases to be valid, only where the difference between the two rules
//! explains that. A row may also differ from its expression because a function was replaced, and then it stays as it is.

use super::dependents::{Dependents, parts_with_results};
use super::fit::Fit;
use super::validated::{added_again, go_back, origin};
use super::{Renewal, qualified};
use crate::schema::{Schema, plain};
use anyhow::Result;
use catalog::{Catalog, FOUNDER, Holder, Object, Rules, Table};
use context::misread::differ;
use planner::bind::Binder;
use planner::expression::Op;
use planner::plan::Layout;
use std::rc::Rc;
use types::{quote_identifier, quote_literal};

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
            let is_in_doubt = may_have_unexplained(renewal, &schema, &table, place).await?;
            if is_in_doubt && renewal.run(catalog.owner(table.oid), &comparison(&table, place)).await.is_err()
            {
                tell_of_unexplained(renewal, &schema, &table, place)?;
            } else if let Err(error) = compute_again(renewal, &schema, &table, place, Rules::NEWEST).await? {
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
            mend(renewal, &schema, &older, &table, holder).await?;
            schema = renewal.schema().await?;
            older = schema.by_older_rules();
        }
    }
    Ok(())
}

/// Whether some stored value of a generated column, in the table or its partitions, is not known to fit either rules.
async fn may_have_unexplained(
    renewal: &Renewal<'_>,
    schema: &Schema,
    table: &Table,
    place: usize,
) -> Result<bool> {
    let (catalog, name) = (&schema.catalog, &table.columns[place].name);
    for object in catalog.objects() {
        let Object::Table(part) = object else { continue };
        if part.oid != table.oid && !part.ancestors.contains(&table.oid) {
            continue;
        }
        let Some((place, _)) = part.visible().find(|(_, column)| column.name == *name) else { continue };
        let mut renewed = Table::clone(part);
        renewed.columns[place].default.iter_mut().for_each(|sql| sql.read_by(Rules::NEWEST));
        let (was, is) = (layout(schema, catalog, part)?, layout(schema, catalog, &renewed.into())?);
        if Fit::of_rows(renewal.database, schema, [&was, &is], Holder::Default(place)).await?.has_unexplained
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// For a part that may have been renewed without its rows.
async fn mend(
    renewal: &mut Renewal<'_>,
    schema: &Schema,
    older: &Catalog,
    table: &Rc<Table>,
    holder: Holder,
) -> Result<()> {
    let check = table.checks.iter().find(|check| holder == Holder::Check(check.oid));
    if check.is_some_and(|check| !check.validated) {
        return Ok(());
    }
    let (was, is) = (layout(schema, older, older.table(table.oid))?, layout(schema, &schema.catalog, table)?);
    let fit = Fit::of_rows(renewal.database, schema, [&was, &is], holder).await?;
    if !fit.has_misread {
        return Ok(());
    }
    // Nothing records that an older release wrote these rows, and a function's former body could have given the same values.
    if let Holder::Default(place) = holder
        && table.columns[place]
            .default
            .iter()
            .flat_map(|sql| &sql.resolution)
            .any(|it| it.conditions.is_some())
    {
        return tell_of_unexplained(renewal, schema, table, place);
    }
    let described = renewal.describe(qualified(&schema.catalog, table.schema, &table.name));
    if let Some((oid, check)) = check.and_then(|check| origin(&schema.catalog, table, check)) {
        let described = renewal.describe(format_args!("the check {} of {}", check.name, check.holder));
        match renewal.run(FOUNDER, &added_again(oid, false)).await {
            // Only a session knows such things as the time of day.
            Ok(()) if renewal.run(check.owner, &check.validation()).await.is_ok() => {}
            Ok(()) => renewal
                .tell(format!("Old rows break {described}, so it is NOT VALID until you validate it."))?,
            Err(error) => renewal.failures.push(format!("{described}: {error}")),
        }
    } else if restore_old_casts(renewal, schema, table, holder).await? {
        return Ok(());
    } else if let Holder::Default(place) = holder {
        if fit.has_unexplained {
            return tell_of_unexplained(renewal, schema, table, place);
        }
        let Err(error) = compute_again(renewal, schema, table, place, Rules::NEWEST).await? else {
            return Ok(());
        };
        let mut old = Table::clone(table);
        old.columns[place].default.iter_mut().for_each(|sql| sql.read_by(Rules::OfVersion8));
        if !all_rows_fit(renewal, schema, &old.into(), holder).await?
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

/// Fails unless a generated column has the values that its expression gives. A session can compute any expression.
fn comparison(table: &Table, place: usize) -> String {
    let (oid, name) = (table.oid, quote_literal(&table.columns[place].name));
    let block = format!(
        "DECLARE differs bool; BEGIN
           EXECUTE (SELECT format('SELECT EXISTS (SELECT FROM %s WHERE %I::text IS DISTINCT FROM (%s)::%s::text)',
                                  attrelid::regclass, attname, pg_get_expr(adbin, adrelid), format_type(atttypid, atttypmod))
                    FROM pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
                    WHERE attrelid = {oid} AND attname = {name}) INTO differs;
           IF differs THEN RAISE 'its values differ'; END IF;
         END"
    );
    format!(
        "SET extra_float_digits = 1; SET row_security = off; BEGIN READ ONLY; DO {}; COMMIT",
        quote_literal(&block)
    )
}

fn tell_of_unexplained(renewal: &Renewal<'_>, schema: &Schema, table: &Table, place: usize) -> Result<()> {
    let name = qualified(&schema.catalog, table.schema, &table.name);
    let column = quote_identifier(&table.columns[place].name);
    let described = renewal.describe(format_args!("the generated column {column} of {name}"));
    renewal.tell(format!(
        "Note that {described} keeps its values, which an older release may have misread. \
         They may also be from before a function was replaced, so they are not computed again."
    ))
}

async fn all_rows_fit(
    renewal: &Renewal<'_>,
    schema: &Schema,
    table: &Rc<Table>,
    holder: Holder,
) -> Result<bool> {
    let layout = layout(schema, &schema.catalog, table)?;
    Ok(!Fit::of_rows(renewal.database, schema, [&layout, &layout], holder).await?.has_unexplained)
}

fn layout(schema: &Schema, catalog: &Catalog, table: &Rc<Table>) -> Result<Rc<Layout>> {
    Binder::new(schema, catalog).layout(table).map_err(plain)
}
