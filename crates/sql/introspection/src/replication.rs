//! The system tables and functions about publications, slots and their consumers.

use std::time::Duration;

use catalog::{Excerpt, Generated, IndexKind, Object, Oid, Publication, PublishedAction, Table};
use context::failure::Outcome;
use context::replication::{LogicalSlot, epoch_before, lsn_after};
use types::{Lsn, Result, Value};

use super::{CatalogView, Rows, row};

/// A publication's members have no oids of their own, so they are counted from here.
const FIRST_MEMBER: Oid = 7 << 29;

impl CatalogView<'_> {
    /// The tables and schemas that publications list, each after its oid and its publication.
    pub(super) fn published_members(&self) -> impl Iterator<Item = (Oid, &Publication, &Object)> {
        let members = self.catalog.publications().flat_map(move |publication| {
            let listed = publication.tables.iter().chain(&publication.schemas);
            listed.filter_map(move |&member| Some((publication, self.catalog.get(member)?)))
        });
        (FIRST_MEMBER..).zip(members).map(|(oid, (publication, member))| (oid, publication, member))
    }

    /// `pg_publication_rel` or `pg_publication_namespace`.
    pub(super) fn publication_members(&self, rows: &mut Rows) {
        for (oid, publication, member) in self.published_members() {
            match (rows.table.name, member) {
                ("pg_publication_rel", Object::Table(table)) => {
                    let [columns, filter] = self.excerpt(publication.excerpts.get(&table.oid), table);
                    row!(rows; oid: oid, prpubid: publication.oid, prrelid: table.oid, prattrs: columns, prqual: filter);
                }
                ("pg_publication_namespace", Object::Schema(schema)) => {
                    row!(rows; oid: oid, pnpubid: publication.oid, pnnspid: schema.oid)
                }
                _ => {}
            }
        }
    }

    /// `pg_publication` or `pg_publication_tables`.
    pub(super) fn publications(&self, rows: &mut Rows) {
        for publication in self.catalog.publications() {
            let Publication { oid, ref name, ref actions, .. } = *publication;
            match rows.table.name {
                "pg_publication" => {
                    row!(rows; oid: oid, pubname: name.as_str(), pubowner: self.catalog.owner(oid),
                        puballtables: publication.has_all_tables, pubviaroot: publication.is_via_root);
                    for (action, name) in PublishedAction::ALL {
                        rows.set(&format!("pub{name}"), actions.contains(&action).into());
                    }
                }
                _ => self.tables_in(publication).for_each(|table| {
                    let excerpt = publication.excerpt_of(table);
                    let [_, filter] = self.excerpt(excerpt, table);
                    let sent = table.visible().filter(|(place, column)| column.generated != Generated::Stored && excerpt.is_none_or(|it| it.shows(*place)));
                    row!(rows; pubname: name.as_str(), schemaname: self.schema_name(table.schema), rowfilter: filter,
                        tablename: table.name.as_str(), attnames: Value::from_iter(sent.map(|it| it.1.name.as_str())));
                }),
            }
        }
    }

    /// The numbers of the columns that are sent, and the filter. Each is NULL if there is no such limit.
    fn excerpt(&self, excerpt: Option<&Excerpt>, table: &Table) -> [Value; 2] {
        let Some(Excerpt { columns, filter }) = excerpt else {
            return Default::default();
        };
        let numbers = Value::from_iter(columns.iter().map(|&place| table.attribute_number(place)));
        [
            (!columns.is_empty()).then_some(numbers).into(),
            filter.as_ref().map(|sql| self.condition(table, sql, false)).into(),
        ]
    }

    fn tables_in<'a>(&'a self, publication: &'a Publication) -> impl Iterator<Item = &'a Table> {
        self.catalog
            .tables()
            .map(|table| &**table)
            .filter(|table| publication.names(table) && !self.catalog.is_temporary(table.schema))
    }

    pub(super) fn inquire_about_replication(&self, function: &str, argument: &Value) -> Result<Value> {
        if function == "pg_get_publication_tables" {
            // One record holds the three columns of every row, since an array could not hold arrays.
            let publication = self.catalog.publication(argument.text())?;
            let values = self.tables_in(publication).flat_map(|table| {
                [table.oid.into()].into_iter().chain(self.excerpt(publication.excerpt_of(table), table))
            });
            return Ok(Value::Record(
                values
                    .map(|value| types::Field { name: "".into(), ty: types::Type::UNKNOWN, value })
                    .collect(),
            ));
        }
        let table = match self.catalog.get(argument.int() as Oid) {
            Some(Object::Table(table)) => Some(table),
            _ => None,
        };
        if function == "pg_relation_is_publishable" {
            return Ok(table.is_some_and(|table| !table.options.is_unlogged).into());
        }
        let index = table.filter(|table| !table.has_full_identity).map(|table| &table.indexes[0]);
        Ok(index.filter(|index| index.kind == IndexKind::PrimaryKey).map(|index| index.oid).into())
    }

    /// A slot that is not logical, such as a continuous backup's, is shown as a physical one.
    pub(super) async fn pg_replication_slots(&self, rows: &mut Rows<'_>, time_left: Duration) -> Outcome<()> {
        let services = &self.context.services;
        let slots = services.within(time_left, async { Ok(services.database.slots().await?) }).await?;
        let (uses, have_all_answered) = services.slots_in_use().await;
        if !have_all_answered && !slots.is_empty() {
            self.context
                .warn(types::code::WARNING, "a gateway did not answer, so a slot may be active there");
        }
        for (name, slot) in slots {
            let logical = LogicalSlot::from_topology(&name, &slot);
            let name = logical.as_ref().map_or(name, |logical| logical.name.clone());
            let used = uses.iter().find(|used| logical.is_some() && used.slot == name);
            let is_known = have_all_answered || used.is_some() || logical.is_none();
            let flushed = used.and_then(|used| used.progress).map(|(_, flushed)| Lsn(flushed));
            let confirmed = logical.as_ref().and_then(LogicalSlot::confirmed).max(flushed);
            let is_lost = services.has_lost_log_after(confirmed.map_or(slot.after, epoch_before)).await;
            row!(rows; slot_name: name, slot_type: "physical", temporary: false, two_phase: false,
                active: is_known.then_some(used.is_some()), active_pid: used.map(|used| used.process_id), confirmed_flush_lsn: confirmed,
                restart_lsn: (!is_lost).then(|| lsn_after(slot.after)), wal_status: if is_lost { "lost" } else { "reserved" });
            if let Some(LogicalSlot { state, .. }) = logical {
                row!(rows + slot_type: "logical", plugin: state.plugin, temporary: state.is_temporary,
                    datoid: state.database, database: self.database_name(state.database));
            }
        }
        Ok(())
    }

    pub(super) async fn pg_stat_replication(&self, rows: &mut Rows<'_>) -> Result<()> {
        for used in self.context.services.slots_in_use().await.0 {
            let Some((sent, flushed)) = used.progress else { continue };
            let Some(session) = self.context.sessions(Some(used.process_id)).await.pop() else { continue };
            row!(rows; pid: used.process_id, usesysid: session.role, usename: session.user,
                application_name: session.application);
            if self.may_watch(session.role) {
                row!(rows + state: "streaming", sent_lsn: Lsn(sent), write_lsn: Lsn(flushed), flush_lsn: Lsn(flushed),
                    replay_lsn: Lsn(flushed), sync_priority: 0, sync_state: "async");
                super::activity::describe_client(session.client, session.started, rows)?;
            }
        }
        Ok(())
    }
}
