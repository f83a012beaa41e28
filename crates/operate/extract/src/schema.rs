//! One database's catalog at a snapshot, and the reading of stored rows by it.

use anyhow::{Result, anyhow, bail};
use backup::Rows;
use catalog::{Catalog, Column, ColumnState, FIRST_DATABASE, Object, Table};
use parser::{Name, split_identifiers};
use protocol::TableId;
use std::rc::Rc;
use types::{Enumeration, Environment, Type, Value};

pub struct Schema {
    pub catalog: Catalog,
}

/// SQL's errors cannot leave their thread.
pub fn plain(error: types::Error) -> anyhow::Error {
    anyhow!("{}", error.message)
}

impl Schema {
    /// `rows` are all those of the catalog's own table.
    pub fn of(database: &str, rows: &Rows) -> Result<Schema> {
        let load =
            |database| executor::catalog_store::from_rows(rows.iter().cloned(), database).map_err(plain);
        Ok(Schema { catalog: load(load(FIRST_DATABASE)?.database_oid(database).map_err(plain)?)? })
    }

    /// `name` is as in SQL, and in `public` unless it names a schema.
    pub fn table(&self, name: &str) -> Result<Rc<Table>> {
        let parts = split_identifiers(name, '.');
        let parsed =
            Name::from_parts(&parts.iter().map(String::as_str).collect::<Vec<_>>()).map_err(plain)?;
        match self.catalog.find(parsed, &["public".to_owned()]) {
            Some(Object::Table(table)) => Ok(table.clone()),
            _ => bail!("there is no table {name}"),
        }
    }
}

/// Where a table's rows are.
pub fn storage_of(table: &Table) -> TableId {
    TableId(table.indexes[0].storage)
}

/// Hands `each` the columns that SQL can see, with their values in a stored row.
pub fn decode<'a>(
    table: &'a Table,
    mut stored: &'a [u8],
    mut each: impl FnMut(&Column, Value) -> Result<()>,
) -> Result<()> {
    for column in &table.columns {
        let cell = column.take_cell(&mut stored).map_err(plain)?;
        if column.state == ColumnState::Visible {
            each(column, Value::from_cell(cell, column.ty).map_err(plain)?)?;
        }
    }
    Ok(())
}

/// Enough to write values as text, which is then in UTC.
impl Environment for Schema {
    fn transaction_time(&self) -> i64 {
        0
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn enumeration(&self, ty: Type) -> Option<Rc<Enumeration>> {
        let found = self.catalog.user_type(ty.enumeration_id()?)?;
        Some(Rc::new(Enumeration { name: found.name.clone(), labels: found.labels().to_vec() }))
    }
}
