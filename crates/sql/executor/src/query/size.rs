//! `pg_relation_size` and its relatives: about how much disk one replica of a relation takes.
//!
//! A table's rows are the entries of its first index, so they count as the table, and that index has no size of its own.

use catalog::{Catalog, Oid, Table};
use context::failure::Outcome;
use introspection::TABLESPACE;
use planner::expression::SizeOf;
use protocol::{Key, KeyRange, TableId};
use types::{Error, Value, code};

use crate::Execution;

impl Execution<'_> {
    pub(super) async fn size(&self, what: SizeOf, argument: &Value) -> Outcome<Value> {
        if what == SizeOf::Tablespace {
            return self.size_of_tablespace(argument).await;
        } else if what == SizeOf::Rows {
            return self.estimate_rows(argument.int() as Oid).await;
        }
        let Some(storages) = storages(&self.context.catalog(), self.context.database, what, argument)? else {
            // An error would spoil psql's list of all databases.
            if what == SizeOf::Database {
                self.context.warn(
                    code::FEATURE_NOT_SUPPORTED,
                    "the size of another database is not known, and so is NULL",
                );
            }
            return Ok(Value::Null);
        };
        let mut bytes = 0;
        for storage in storages {
            let in_bucket = |bucket| KeyRange::with_prefix(Key::new(bucket, TableId(storage), &[]));
            bytes += self.transaction.size_bytes((0..=u8::MAX).map(in_bucket).collect()).await?;
        }
        Ok((bytes as i64).into())
    }

    /// Of a table, or of an index's table. As in PostgreSQL, -1 says that there is no estimate.
    async fn estimate_rows(&self, relation: Oid) -> Outcome<Value> {
        let (catalog, services) = (self.context.catalog(), &self.context.services);
        let mut tables = catalog.tables();
        let Some(table) =
            tables.find(|it| it.oid == relation || it.indexes.iter().any(|index| index.oid == relation))
        else {
            return Ok(Value::Int(-1));
        };
        // Release 0.4 left such a table behind if its key could not be bound.
        if table.partitioning.as_ref().is_some_and(|it| it.partitions.is_empty()) {
            return Ok(Value::Int(0));
        }
        let layout = planner::bind::Binder::new(self.context, &catalog).layout(table)?;
        Ok((services.samples.rows(self.transaction, &layout, services.database.now()).await?.round() as i64)
            .into())
    }

    /// The only one holds all that is stored, for all databases.
    async fn size_of_tablespace(&self, tablespace: &Value) -> Outcome<Value> {
        let (oid, name) = TABLESPACE;
        match tablespace {
            Value::Int(other) if *other != i64::from(oid) => return Ok(Value::Null),
            Value::Text(other) if other != name => {
                let message = format!("tablespace \"{other}\" does not exist");
                return Err(Error::new(code::UNDEFINED_OBJECT, message).into());
            }
            _ => {}
        }
        let in_bucket = |bucket| KeyRange::with_prefix(Key::from(&[bucket][..]));
        Ok((self.transaction.size_bytes((0..=u8::MAX).map(in_bucket).collect()).await? as i64).into())
    }
}

/// `None` if there is no such relation, or if the database is another.
fn storages(catalog: &Catalog, database: Oid, what: SizeOf, argument: &Value) -> Outcome<Option<Vec<Oid>>> {
    if what == SizeOf::Database {
        let oid = match argument {
            Value::Int(oid) => *oid as Oid,
            name => catalog.database_oid(name.text())?,
        };
        return Ok((oid == database).then(|| catalog.storages().collect()));
    }
    let oid = argument.int() as Oid;
    let of_table = |table: &Table| {
        let counts = |place: usize| match what {
            SizeOf::Relation => place == 0,
            SizeOf::Indexes => place > 0,
            _ => true,
        };
        table
            .indexes
            .iter()
            .enumerate()
            .filter(|(place, _)| counts(*place))
            .map(|(_, it)| it.storage)
            .collect()
    };
    for table in catalog.tables() {
        if table.oid == oid {
            return Ok(Some(of_table(table)));
        } else if let Some(place) = table.indexes.iter().position(|index| index.oid == oid) {
            let has_size = place > 0 && what != SizeOf::Indexes;
            return Ok(Some(has_size.then_some(table.indexes[place].storage).into_iter().collect()));
        }
    }
    Ok(catalog.exists(oid).then(Vec::new))
}
