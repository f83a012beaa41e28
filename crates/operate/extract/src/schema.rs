//! One database's catalog at a snapshot, and the reading of stored rows by it.

use anyhow::{Result, anyhow, bail};
use backup::{Mark, Rows, TableScan, mark, persist};
use catalog::system::{SYSTEM_SCHEMAS, TABLES};
use catalog::{CATALOG, Catalog, Column, ColumnState, FIRST_DATABASE, Object, Oid, Rules, Table};
use context::misread::Misread;
use parser::{Name, split_identifiers};
use protocol::{Key, KeyRange, TableId};
use std::rc::Rc;
use transaction::Database;
use types::{Enumeration, Environment, Type, Value, quote_identifier};

pub struct Schema {
    pub catalog: Catalog,
    /// A `regclass` and its kin are written as names, and not as the numbers that are stored.
    pub names_objects: bool,
}

/// SQL's errors cannot leave their thread.
pub fn plain(error: types::Error) -> anyhow::Error {
    anyhow!("{}", error.message)
}

/// The catalog's rows in a backup.
pub fn stored_catalog(snapshot: &backup::Snapshot) -> Result<Rows> {
    let mut catalog_rows = Rows::new();
    let gather = async |rows| {
        catalog_rows.extend(rows);
        Ok(())
    };
    runtime::block_on(snapshot.scan(CATALOG, Some(0), gather))?;
    Ok(catalog_rows)
}

/// A fresh snapshot, when it was asked for, and the rows of the catalog's own table at it.
pub async fn living_catalog(database: &Database) -> Result<(Mark, Rows)> {
    let snapshot = persist(database, async || mark(database).await).await?;
    let mut scan =
        TableScan::new(database, snapshot.epoch, KeyRange::with_prefix(Key::new(0, CATALOG, &[]))).await?;
    let mut rows = Rows::new();
    while let Some(page) = scan.next_page().await? {
        rows.extend(page);
    }
    Ok((snapshot, rows))
}

impl Schema {
    /// `rows` are all those of the catalog's own table.
    pub fn of(database: &str, rows: &Rows) -> Result<Schema> {
        let load =
            |database| context::catalog_store::from_rows(rows.iter().cloned(), database).map_err(plain);
        let catalog = load(load(FIRST_DATABASE)?.database_oid(database).map_err(plain)?)?;
        Ok(Schema { catalog, names_objects: false })
    }

    /// Those of all databases, by name.
    pub fn all(rows: &Rows) -> Result<Vec<(String, Schema)>> {
        let first = context::catalog_store::from_rows(rows.clone(), FIRST_DATABASE).map_err(plain)?;
        let names = first
            .objects()
            .filter_map(|it| if let Object::Database(it) = it { Some(&it.name) } else { None });
        names.map(|name| Ok((name.clone(), Schema::of(name, rows)?))).collect()
    }

    pub fn misread(&self) -> Misread<'_> {
        Misread { context: self, catalog: &self.catalog }
    }

    /// The catalog as if 0.4.0 had made all of it.
    pub fn by_older_rules(&self) -> Catalog {
        let mut older = self.catalog.clone();
        for mut object in self.catalog.objects().filter(|it| !it.is_shared()).cloned() {
            object.sql_mut().into_iter().for_each(|sql| sql.read_by(Rules::OfVersion8));
            if let Object::Routine(routine) = &mut object {
                Rc::make_mut(routine).rules = Rules::OfVersion8;
            }
            older.put(object);
        }
        older
    }

    /// `name` is as in SQL, and in `public` unless it names a schema.
    pub fn table(&self, name: &str) -> Result<Rc<Table>> {
        let parts = split_identifiers(name, '.');
        let parsed =
            Name::from_parts(&parts.iter().map(String::as_str).collect::<Vec<_>>()).map_err(plain)?;
        match self.catalog.find(catalog::Among::Relations, parsed, &["public".to_owned()]) {
            Some(Object::Table(table)) if is_unfilled(table) => {
                bail!("the materialized view {name} has not been populated")
            }
            Some(Object::Table(table)) => Ok(table.clone()),
            _ => bail!("there is no table {name}"),
        }
    }

    /// As a session with the usual search path writes a `regclass` or one of its kin.
    fn name_of(&self, kind: Type, oid: Oid) -> Option<String> {
        let catalog = &self.catalog;
        let qualified = |schema: &str, name: &str| match schema {
            "public" | "pg_catalog" => quote_identifier(name),
            _ => format!("{}.{}", quote_identifier(schema), quote_identifier(name)),
        };
        let own = |schema: Oid, name: &str| qualified(catalog.schema_name(schema), name);
        let object = |oid| catalog.get(oid).map(|object| own(object.identity().1, object.identity().2));
        let type_name = |ty: Type| match ty.element_or_self().user_id() {
            Some(definer) => Some(object(definer)? + if ty.element().is_some() { "[]" } else { "" }),
            None => Some(ty.to_string()),
        };
        let system_schema = |oid| SYSTEM_SCHEMAS.iter().find(|it| it.0 == oid).map(|it| it.1);
        match kind {
            Type::REGCLASS => object(oid).or_else(|| {
                let mut indexes =
                    catalog.tables().flat_map(|table| table.indexes.iter().map(|it| (table.schema, it)));
                let index =
                    indexes.find(|it| it.1.oid == oid).map(|(schema, index)| own(schema, &index.name));
                let system = TABLES.iter().find(|table| table.oid == oid);
                index.or_else(|| qualified(system_schema(system?.schema())?, system?.name).into())
            }),
            Type::REGTYPE if catalog.domains(Some(oid)).next().is_some() => object(oid),
            Type::REGTYPE => type_name(Type::from_oid(oid)?),
            Type::REGCONFIG | Type::REGDICTIONARY => catalog.search_object_name(kind, oid, &[]),
            Type::REGNAMESPACE | Type::REGROLE => {
                catalog.get(oid).map(|it| it.identity().2).or(system_schema(oid)).map(quote_identifier)
            }
            _ => {
                let routine = catalog.routine(oid)?;
                let inputs: Vec<_> =
                    routine.inputs().map(|input| type_name(input.ty)).collect::<Option<_>>()?;
                let name = own(routine.schema, &routine.name);
                Some(if kind == Type::REGPROCEDURE { format!("{name}({})", inputs.join(",")) } else { name })
            }
        }
    }
}

/// Its kind and its name.
pub fn described(catalog: &Catalog, object: &Object) -> String {
    let name = if let Object::Routine(routine) = object { &routine.name } else { object.identity().2 };
    let is_in_schema = !object.is_shared() && !matches!(object, Object::Schema(_) | Object::Publication(_));
    let name =
        if is_in_schema { qualified(catalog, object.identity().1, name) } else { quote_identifier(name) };
    format!("the {} {name}", object.kind())
}

pub fn qualified(catalog: &Catalog, schema: Oid, name: &str) -> String {
    [catalog.schema_name(schema), name].map(quote_identifier).join(".")
}

/// Whether it is a materialized view `WITH NO DATA`. A copy without rows would pass for its query's answer.
pub fn is_unfilled(table: &Table) -> bool {
    table.materialized.as_ref().is_some_and(|view| !view.is_populated)
}

/// Where a table's rows are.
pub fn storage_of(table: &Table) -> TableId {
    TableId(table.indexes[0].storage)
}

/// Those of its rows in one bucket.
pub fn keys_of(table: &Table, bucket: usize) -> KeyRange {
    KeyRange::with_prefix(Key::new(bucket as u8, storage_of(table), &[]))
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

    fn object_name(&self, kind: Type, oid: u32) -> Option<String> {
        self.names_objects.then(|| self.name_of(kind, oid))?
    }

    fn enumeration(&self, ty: Type) -> Option<Rc<Enumeration>> {
        let found = self.catalog.user_type(ty.enumeration_id()?)?;
        Some(Rc::new(Enumeration { name: found.name.clone(), labels: found.labels().to_vec() }))
    }
}
