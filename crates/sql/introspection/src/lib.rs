//! `pg_catalog` and `information_schema`: tables computed from the catalog, and the functions that
//! describe it. They have the columns of PostgreSQL 15.
//!
//! Invariant: a statement sees them as of its own catalog, so they always agree with what it can query.
//!
//! Invariant: a column tells the truth, or is refused by name. `tests/catalog` compares each one with PostgreSQL's.

mod activity;
mod built_in;
mod classes;
mod definitions;
mod dependencies;
mod identities;
mod index_properties;
mod information_schema;
mod inquiries;
mod names;
mod operator_classes;
mod outline;
mod partitions;
mod pg_catalog;
mod pg_type;
mod policies;
mod privileges;
mod replication;
mod roles;
mod routines;
mod rows;
mod settings;
mod text_search;
mod usual_forms;

use std::rc::Rc;
use std::time::Duration;

use catalog::system::{INFORMATION_SCHEMA, PG_CATALOG, SYSTEM_SCHEMAS, SystemTable, TABLES, relation_oid};
use catalog::{Catalog, Oid};
use context::{Context, Introspection};
use types::{Result, Type, Value};

pub use self::outline::{distinct_labels, expression_label};
use self::rows::{Rows, row};

/// The oid and the name of the only one.
pub const TABLESPACE: (Oid, &str) = (1663, "pg_default");

/// The rows of `table` as this session sees them under `catalog`. The statement has `time_left` to wait.
/// If it `needs_all_writers`, `pg_locks` fails sooner than leave out those of a silent gateway.
/// It may leave out those that lack the value which is `sought` in the column at some place.
pub async fn rows(
    table: &SystemTable,
    sought: Option<(usize, Value)>,
    context: &Context,
    catalog: Rc<Catalog>,
    time_left: Duration,
    needs_all_writers: bool,
) -> Result<Vec<Vec<Value>>> {
    if table.is_always_empty {
        return Ok(Vec::new());
    }
    let mut rows = Rows::new(table)?;
    rows.sought = sought.map(|(place, value)| (table.columns[place].0, value));
    // A view may decide by these rows what its reader sees.
    let tells_rights = table.schema() == INFORMATION_SCHEMA
        || matches!(table.name, "pg_roles" | "pg_user" | "pg_auth_members" | "pg_group");
    let has_lost_some = || {
        [context.role(), context.settings().identity.session]
            .iter()
            .any(|&it| context.rights.are_reduced_for(it))
    };
    let catalog = context
        .rights_then_and_now()
        .filter(|_| tells_rights && has_lost_some())
        .map_or(catalog, |[_, newest]| newest);
    let catalog_view =
        CatalogView { catalog: context.without_discarded_schemas(catalog), ..CatalogView::of(context) };
    match table.name {
        "pg_stat_activity" => context
            .sessions(None)
            .await
            .into_iter()
            .try_for_each(|it| catalog_view.pg_stat_activity(it, &mut rows))?,
        "pg_stat_progress_copy" | "pg_stat_progress_create_index" => {
            context
                .sessions(None)
                .await
                .into_iter()
                .for_each(|it| catalog_view.pg_stat_progress(it, &mut rows));
        }
        // They count work that is never done here.
        "pg_stat_archiver" | "pg_stat_bgwriter" => rows.start(),
        "pg_stat_database_conflicts" => catalog_view.pg_stat_database(None, &mut rows),
        "pg_stat_database" => catalog_view.pg_stat_database(Some(&context.sessions(None).await), &mut rows),
        "pg_stat_statements" => {
            for ((runner, query), costs) in context.statement_costs().await {
                catalog_view.pg_stat_statements(runner, query, costs, &mut rows);
            }
        }
        "pg_replication_slots" => catalog_view
            .pg_replication_slots(&mut rows, time_left)
            .await
            .map_err(|failure| failure.into_error(context))?,
        "pg_sequences" => catalog_view
            .pg_sequences(&mut rows, time_left)
            .await
            .map_err(|failure| failure.into_error(context))?,
        "pg_authid" | "pg_shadow" => catalog_view.pg_authid(&mut rows)?,
        "pg_settings" => catalog_view.pg_settings(&mut rows)?,
        "pg_stat_replication" => catalog_view.pg_stat_replication(&mut rows).await?,
        "pg_locks" => {
            let locks = context.locks_and_holders(needs_all_writers).await;
            activity::pg_locks(locks.map_err(|failure| failure.into_error(context))?, &mut rows)
        }
        _ if table.schema() == PG_CATALOG => catalog_view.pg_catalog(&mut rows),
        _ => catalog_view.information_schema(&mut rows),
    }
    rows.finish()
}

/// The catalog as one session sees it.
pub struct CatalogView<'a> {
    context: &'a Context,
    catalog: Rc<Catalog>,
    path: Rc<[String]>,
}

impl CatalogView<'_> {
    pub fn of(context: &Context) -> CatalogView<'_> {
        CatalogView { context, catalog: context.catalog(), path: context.search_path() }
    }
}

/// Answers the casts and functions that ask about the catalog.
pub struct CatalogFunctions;

impl Introspection for CatalogFunctions {
    fn object_name(&self, context: &Context, ty: Type, oid: u32) -> Option<String> {
        CatalogView::of(context).object_name(ty, oid)
    }

    fn object_oid(&self, context: &Context, ty: Type, name: &str) -> Result<u32> {
        CatalogView::of(context).object_oid(ty, name)
    }

    fn inquire(&self, context: &Context, function: &str, arguments: &[Value]) -> Result<Value> {
        CatalogView::of(context).inquire(function, arguments)
    }
}
