//! Rewrites a table beside its writers.
//!
//! A rewrite is first tried offline, which is several times cheaper. If it stands alone and loses to a writer, the
//! statement is run twice more. The first run only gives the table a [`Successor`], which writers then
//! keep current while a task copies the old rows. The second makes the change in earnest,
//! under the catalog of that time, and takes the successor's storage instead of filling its own.
//!
//! Invariant: a successor lasts only while its table's definition stays the same, and depends on no other object that a
//! user could change. So both runs come to the same columns and keys, and every writer computes the same copy.

use std::rc::Rc;

use catalog::{Catalog, Index, Oid, Successor, Table};
use context::failure::Outcome;
use context::services::leases;
use executor::successor_values;
use parser::{ast, required, unpack};
use planner::expression::Expr;
use planner::plan::Layout;
use types::{Result, Volatility};

use super::Editor;
use super::task::{Task, given_up};
use super::text::draft;

/// Which run of its statement a rewrite is in.
#[derive(Clone, Copy, PartialEq)]
pub enum Rewriting {
    Offline,
    Beginning,
    /// This successor has every row.
    Finishing(Oid),
}

impl Editor<'_> {
    /// `table` is what a lone `command` makes of `old`. Returns whether this has dealt with it, and put it in the catalog.
    pub(super) fn rewrite_online(
        &mut self,
        statement: &ast::AlterTableStmt,
        command: &ast::AlterTableCmd,
        old: &Layout,
        table: &mut Table,
    ) -> Result<bool> {
        table.successor = None;
        let mut retyped = None;
        if command.subtype() == ast::AlterTableType::AtAlterColumnType {
            let using = unpack!(required(&command.def)?, ColumnDef)?.raw_default.as_deref();
            let (place, mut using) = (table.place_of(&command.name)?, using.map(draft).transpose()?);
            if let Some(using) = &mut using {
                self.resolver()?.row_expression(
                    &old.table,
                    "transform expression",
                    using,
                    &table.columns[place],
                )?;
            }
            retyped = Some((place, using));
        } else if self.rules_to_give(command).is_some() {
            let place = table.place_of(&command.name)?;
            retyped = Some((place, table.columns[place].default.clone()));
        }
        self.resolver()?.table(table)?;
        let (oid, copies) = (self.catalog.allocate_oid(), self.catalog.allocate_oid());
        let successor = Successor { oid, table: Rc::new(table.clone()), retyped, copies };
        let is_possible = self.can_succeed(&old.table, &successor)?;
        match self.rewriting {
            Rewriting::Offline | Rewriting::Beginning if !is_possible => return Ok(false),
            Rewriting::Offline => {
                self.context.could_rewrite_online.set(true);
                return Ok(false);
            }
            Rewriting::Beginning => {
                // Whatever else the command has changed waits for the last run.
                let oids = std::mem::take(&mut self.catalog.oids);
                self.catalog = Catalog::clone(&self.context.catalog());
                (self.catalog.oids, self.catalog.is_private) = (oids, true);
                let (rows, statement) = (table.indexes[0].storage, Box::new(statement.clone()));
                self.catalog.remove(table.oid);
                self.catalog.put(Table { successor: Some(Rc::new(successor)), ..Table::clone(&old.table) });
                self.tasks = vec![Task::Mirror { table: table.oid, successor: oid, rows, statement }];
                self.online = true;
            }
            Rewriting::Finishing(oid) => {
                let filled = old.table.successor.as_ref().filter(|it| it.oid == oid && is_possible);
                let filled = filled.filter(|it| is_stored_alike(it, &successor)).ok_or_else(given_up)?;
                table
                    .indexes
                    .iter_mut()
                    .zip(&filled.table.indexes)
                    .for_each(|(it, own)| it.storage = own.storage);
                self.catalog.put(table.clone());
                self.tasks.clear();
            }
        }
        Ok(true)
    }

    /// Whether any writer could compute the rows of `successor`, and nothing is left to do once it has them.
    fn can_succeed(&self, old: &Table, successor: &Successor) -> Result<bool> {
        let (new, catalog) = (&successor.table, &self.catalog);
        let values = successor_values(&self.binder(), old, successor)?;
        let is_retyped = |place| successor.retyped.as_ref().is_some_and(|(retyped, _)| *retyped == place);
        let is_computable = |(place, value): (usize, &Expr)| {
            let (column, is_added) = (&new.columns[place], place >= old.columns.len());
            let has_users_type = column.user_types().next().is_some();
            !value.waits()
                && !(has_users_type && (is_added || is_retyped(place)))
                && !value.any(&mut |part| {
                    part.op.volatility() != Volatility::Immutable && !(is_added && is_anybodys(part))
                })
        };
        let added = new.columns.iter().skip(old.columns.len()).flat_map(|column| &column.default);
        let using = successor.retyped.iter().flat_map(|(_, using)| using);
        // A built-in text search configuration can be neither changed nor dropped under the rewrite.
        let is_built_in = |oid: &Oid| {
            catalog.search_configuration(*oid).is_some()
                && !catalog.search_configurations().any(|it| it.1.oid == *oid)
        };
        Ok(values.iter().enumerate().all(is_computable)
            && !added.chain(using).any(|sql| !sql.foundations().iter().all(is_built_in) || sql.extensions().next().is_some())
            && self.tasks.is_empty() && !new.has_exclusions()
            && old.indexes.iter().all(|index| index.ready)
            && (old.successor.is_none() || matches!(self.rewriting, Rewriting::Finishing(_)))
            && !catalog.is_temporary(old.schema)
            // A change feed would get the successor's history in an order that might break a unique index.
            && !catalog.is_published(old))
    }
}

/// Whether it is a call that asks nothing of the session, though it is not immutable. Any writer's value will then do for
/// an added column.
fn is_anybodys(part: &Expr) -> bool {
    let planner::expression::Op::Call(function) = &part.op else { return false };
    let prints_in_one_way = |value: &Expr| {
        let cast = types::Cast::find(value.ty, types::Type::TEXT, types::Coercion::Explicit);
        cast.is_some_and(|it| it.volatility() == Volatility::Immutable)
    };
    let mut constants = part.arguments.iter().filter_map(Expr::as_constant);
    match function.name {
        "random" | "gen_random_uuid" | "clock_timestamp" => true,
        "concat" | "concat_ws" | "format" => part.arguments.iter().all(prints_in_one_way),
        "+" | "-" => constants
            .any(|it| matches!(it, types::Value::Interval(span) if (span.months, span.days) == (0, 0))),
        "extract" | "date_part" => constants.any(|it| *it == "epoch".into()),
        _ => false,
    }
}

fn is_stored_alike(filled: &Successor, wanted: &Successor) -> bool {
    let shapes = |table: &Table| {
        let shape = |index: &Index| Index { oid: 0, storage: 0, name: String::new(), ..index.clone() };
        table.indexes.iter().map(shape).collect::<Vec<_>>()
    };
    filled.retyped == wanted.retyped
        && filled.table.columns == wanted.table.columns
        && shapes(&filled.table) == shapes(&wanted.table)
}

/// Makes the change of `statement`, now that the table's `successor` has all rows. `has_succeeded` says whether a
/// catalog has that successor's storage in use.
pub(super) async fn finish(
    editor: &mut Editor<'_>,
    successor: Oid,
    statement: &ast::AlterTableStmt,
    has_succeeded: impl Fn(&Catalog) -> bool,
) -> Outcome<()> {
    editor.rewriting = Rewriting::Finishing(successor);
    editor.alter_table(statement, true).await?;
    if !has_succeeded(&editor.catalog) {
        return Err(given_up().into());
    }
    editor.publish().await?;
    // A change feed sends the new rows with the commit that ends their lease.
    leases::remove(editor.transaction, &leases::key_of(successor))
}
