//! Materialized views: tables that remember their query, and that only REFRESH writes.
//!
//! A refresh fills new storage and then commits the catalog, so readers never wait, with or without `CONCURRENTLY`.

use std::rc::Rc;

use catalog::{Catalog, Materialized, Object, Table};
use context::client::Completion;
use context::failure::Outcome;
use parser::{Name, ast, refuse, required};
use planner::plan::Layout;
use types::{Error, code};

use super::table::push_column;
use super::{Editor, task};

impl Editor<'_> {
    pub(super) async fn create_materialized_view(
        &mut self,
        create: &ast::CreateTableAsStmt,
    ) -> Outcome<Completion> {
        let (into, without_rows) =
            (required(&create.into)?, Completion { tag: "CREATE MATERIALIZED VIEW", rows: None });
        self.context.check_writable(without_rows.tag)?;
        refuse([(!into.table_space_name.is_empty(), "a tablespace")])?;
        let view = self.resolved_view(required(&into.rel)?, required(&create.query)?, &into.col_names)?;
        let Some(mut table) = self.new_table(required(&into.rel)?, &into.options, create.if_not_exists)?
        else {
            return Ok(without_rows);
        };
        let is_temporary =
            |oid| self.catalog.get(oid).is_some_and(|it| self.catalog.is_temporary(it.identity().1));
        refuse([(
            self.catalog.is_temporary(table.schema) || view.sources().any(|it| is_temporary(it.oid)),
            "a materialized view of temporary tables",
        )])?;
        for column in view.columns {
            self.check_storable(&column)?;
            push_column(&mut table, column)?;
        }
        self.key_by_row_id(&mut table);
        table.materialized = Some(Materialized { query: view.query, is_populated: !into.skip_data });
        let oid = table.oid;
        self.catalog.put(table);
        self.publish().await?;
        Ok(if into.skip_data {
            without_rows
        } else {
            Completion {
                tag: "SELECT",
                rows: Some(self.populate(task::layout_of(self.context, oid)?).await?),
            }
        })
    }

    pub(super) async fn refresh(&mut self, refresh: &ast::RefreshMatViewStmt) -> Outcome<&'static str> {
        const TAG: &str = "REFRESH MATERIALIZED VIEW";
        self.context.check_writable(TAG)?;
        let name = Name::of(required(&refresh.relation)?);
        let is_table = matches!(self.find(name), Some(Object::Table(table)) if table.materialized.is_none());
        refuse([(is_table, "REFRESH of a table")])?;
        let Some(Object::Table(table)) = self.object(ast::ObjectType::ObjectMatview, name)? else {
            return Err(catalog::undefined_relation(name).into());
        };
        let (old, mut table) = (table.clone(), Table::clone(&table));
        let materialized = table.materialized.as_mut().expect("it is of that kind");
        if refresh.concurrent {
            // Nothing here needs these, but a schema that lacked them would not work in PostgreSQL.
            refuse([(
                !materialized.is_populated,
                "CONCURRENTLY for a materialized view that is not populated",
            )])?;
            let is_key =
                |it: &catalog::Index| it.is_unique() && it.predicate.is_none() && it.columns().is_some();
            if refresh.skip_data {
                return Err(parser::syntax_error(
                    "CONCURRENTLY and WITH NO DATA options cannot be used together",
                )
                .into());
            } else if !table.indexes[1..].iter().any(is_key) {
                let error = Error::new(
                    code::OBJECT_NOT_IN_PREREQUISITE_STATE,
                    format!("cannot refresh materialized view \"{name}\" concurrently"),
                );
                return Err(error
                    .with_hint("Create a unique index with no WHERE clause on some of its columns.")
                    .into());
            }
        }
        materialized.is_populated = !refresh.skip_data;
        let oid = table.oid;
        self.catalog.put(table);
        self.give_empty_storage(oid, Default::default());
        self.publish().await?;
        if !refresh.skip_data {
            // Through a view or a routine, the query may read the rows that it replaces.
            let (layout, mut seen) =
                (task::layout_of(self.context, oid)?, Catalog::clone(&self.context.catalog()));
            seen.put(Table::clone(&old));
            let published = std::mem::replace(&mut self.context.state.borrow_mut().catalog, Rc::new(seen));
            let filled = self.populate(layout).await;
            self.context.state.borrow_mut().catalog = published;
            filled?;
        }
        Ok(TAG)
    }

    /// The query runs as the view's owner, so its functions get nothing of the rights of whoever refreshes it.
    async fn populate(&self, layout: Rc<Layout>) -> Outcome<u64> {
        let (context, transaction, oid) = (self.context, self.transaction, layout.table.oid);
        if context.state.borrow().staged.is_dry_run {
            return Ok(0);
        }
        let settings = (context.settings().clone(), context.state.borrow().lasting_settings.clone());
        let _owner = context.act_as_owner_of(oid)?;
        let catalog = context.catalog();
        let query = planner::bind::Binder::new(context, &catalog)
            .refresh(&layout.table.as_view().ok_or_else(parser::malformed)?)?;
        refuse([(query.writes, "a materialized view of a query that locks, or calls a volatile routine,")])?;
        let rows = task::copy_rows(context, transaction, &query, &[], layout, None).await?;
        executor::change_list::note_load(context, transaction, oid, rows, None);
        // Nor does anything that they have set outlast it.
        let mut state = context.state.borrow_mut();
        (state.settings, state.lasting_settings) = settings;
        Ok(rows)
    }
}
