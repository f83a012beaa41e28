//! Restores a backup of release 0.1 or 0.2, whose catalog and keys differ from today's.
//!
//! The catalog is translated, and each table's rows keep their bytes. Keys and index entries are not copied, but
//! computed again from the rows. So it does not matter that 0.1 had other buckets, or that a function which an index
//! uses has since been corrected.
//!
//! Invariant: every table's definition is bound by this release before anything is written.

mod old_catalog;

use crate::schema::{Schema, plain};
use anyhow::{Context, Result, ensure};
use backup::{Batch, Cluster, LegacyBackup, Release, Rows};
use bytes::Bytes;
use catalog::{Catalog, FOUNDER, KeySource, Oid, Privileges, SEQUENCES};
use planner::bind::{BindContext, Binder};
use planner::plan::{Layout, Statistics};
use protocol::row::{self, Cell};
use protocol::{Key, TableId};
use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::rc::Rc;

/// A backup of an old release that is whole, and whose tables this release can serve.
pub struct Upgrade {
    backup: LegacyBackup,
    catalog_rows: Rows,
}

/// The tables of all databases, by where their rows are.
struct Tables(BTreeMap<TableId, (Rc<Schema>, Rc<Layout>)>);

thread_local! {
    /// A catalog cannot leave its thread, so each of a restore's threads reads the rows for itself.
    static TABLES: OnceCell<Tables> = const { OnceCell::new() };
}

impl Upgrade {
    pub fn check(backup: LegacyBackup) -> Result<Upgrade> {
        backup.check()?;
        let catalog_rows = old_catalog::translate(backup.release, &backup.catalog_rows()?)?;
        Tables::of(&catalog_rows)?;
        Ok(Upgrade { backup, catalog_rows })
    }

    /// Loads it into a new cluster.
    pub fn restore(&self, cluster: &Cluster) -> Result<()> {
        self.backup.restore(cluster, self.catalog_rows.clone(), |rows| {
            TABLES.with(|tables| {
                let tables = tables.get_or_init(|| Tables::of(&self.catalog_rows).expect("it was checked"));
                let mut batch = Batch::default();
                for (key, row) in rows {
                    tables.convert(self.backup.release, &key, row, &mut batch)?;
                }
                Ok(batch)
            })
        })
    }
}

impl Tables {
    fn of(rows: &Rows) -> Result<Tables> {
        let is_of_catalog = |(key, _): &(Key, Bytes)| key.table() == Some(catalog::CATALOG);
        let rows: Rows = rows.iter().filter(|row| is_of_catalog(row)).cloned().collect();
        let mut tables = BTreeMap::new();
        for (_, schema) in Schema::all(&rows)? {
            let schema = Rc::new(schema);
            for table in schema.catalog.tables() {
                let layout = Binder::new(&*schema, &schema.catalog).layout(table).map_err(plain);
                let layout = layout.with_context(|| format!("this release cannot serve {}", table.name))?;
                tables.insert(layout.indexes[0].storage, (schema.clone(), layout));
            }
        }
        Ok(Tables(tables))
    }

    /// Adds what one old row becomes. That is nothing for the catalog, index entries, locks and dropped tables.
    fn convert(&self, release: Release, key: &Key, stored: Bytes, batch: &mut Batch) -> Result<()> {
        if key.table() == Some(SEQUENCES) {
            // 0.1 lacks the last cell, which says that values have been lent to gateways.
            let lent = if release == Release::V0_1 { row::from_cells([Cell::Null]) } else { Bytes::new() };
            let key = Key::new(Key::bucket_for(key.columns()), SEQUENCES, key.columns());
            batch.rows.push((key, [stored, lent].concat().into()));
            return Ok(());
        }
        let Some((schema, layout)) = key.table().and_then(|table| self.0.get(&table)) else { return Ok(()) };
        let (values, mut scratch) = (layout.decode_all(&stored).map_err(plain)?, Vec::new());
        let row_key = layout.row_key(&values, &mut scratch);
        ensure!(row_key.columns() == key.columns(), "the key {key:?} would now be {row_key:?}");
        for (place, index) in layout.table.indexes.iter().enumerate().skip(1).filter(|(_, it)| it.ready) {
            let Some(entry) = layout.entry(place, &values, &**schema, &mut scratch).map_err(plain)? else {
                continue;
            };
            let is_computed = index.predicate.is_some()
                || index.keys.iter().any(|key| matches!(key.source, KeySource::Expression(_)));
            let list = if entry.unique && is_computed { &mut batch.unique } else { &mut batch.rows };
            list.push((
                entry.key,
                Bytes::copy_from_slice(layout.write_entry(place, &row_key, &values, &mut scratch)),
            ));
        }
        batch.rows.push((row_key, stored));
        Ok(())
    }
}

/// Enough to bind a table's own expressions.
impl BindContext for Schema {
    fn catalog(&self) -> Rc<Catalog> {
        Rc::new(self.catalog.clone())
    }

    fn search_path(&self) -> Rc<[String]> {
        Rc::new([])
    }

    fn role(&self) -> Oid {
        FOUNDER
    }

    fn require(&self, _: &Catalog, _: Oid, _: Privileges, _: Oid) -> types::Result<()> {
        Ok(())
    }

    fn require_unnamed(&self, _: &Catalog, _: Privileges, _: Oid) -> types::Result<()> {
        Ok(())
    }

    fn statistics(&self, _: &Layout) -> Option<Rc<Statistics>> {
        None
    }
}
