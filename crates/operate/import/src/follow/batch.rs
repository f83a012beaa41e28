//! The net effect of some changes, and the few statements that have it.
//!
//! Every row that the changes found is deleted, and every row that they left is then copied in. That takes two
//! statements for a table however many rows changed, and no order of them can break a unique index on the way.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::rc::Rc;

use anyhow::{Context, Result, ensure};
use client::Connection;
use client::replication::{ColumnType, Field, Relation};

use super::{Unapplied, size_bytes};
use crate::sql::{self, identifier, literal};
use crate::state;
use crate::target::Columns;

/// Keeps each statement's text short enough to be parsed at once.
const KEYS_PER_STATEMENT: usize = 1000;

type Row = Vec<Field>;
/// Why the stream does not say what became of a table's rows, as the end of a sentence.
pub type Unfollowable = &'static str;

/// A table, as the source's stream last described it. Names are quoted.
#[derive(Clone, PartialEq)]
pub struct Shape {
    /// The name under which it is carried.
    table: String,
    /// The one that the source has given it since.
    pub new_name: Option<String>,
    columns: Vec<String>,
    types: Vec<ColumnType>,
    /// The places of the columns that tell its rows apart. Empty if two rows may be alike in all.
    key: Vec<usize>,
}

impl Shape {
    /// `primary_key` is empty if none is known.
    pub fn new(table: &str, primary_key: &[String], relation: &Relation) -> Shape {
        let columns: Vec<_> = relation.columns.iter().map(|(name, _)| identifier(name)).collect();
        let is_key = |&place: &usize| match relation.has_full_identity {
            true => primary_key.contains(&columns[place]),
            false => relation.columns[place].1,
        };
        let mut key: Vec<_> = (0..columns.len()).filter(is_key).collect();
        // The primary key is that of now, and some of its columns may be younger than these changes.
        if relation.has_full_identity && key.len() < primary_key.len() {
            key.clear();
        }
        let types = relation.columns.iter().map(|(name, _)| relation.types[name]).collect();
        Shape { table: table.into(), new_name: None, key, columns, types }
    }

    /// `name` is what the source calls the table.
    pub fn named(self, name: &str) -> Shape {
        Shape { new_name: (name != self.table).then(|| name.into()), ..self }
    }

    /// With the name that the table has in the target, where the operator may have renamed it too.
    async fn in_target(self: &Rc<Shape>, target: &mut Connection) -> Result<Rc<Shape>> {
        match &self.new_name {
            Some(name)
                if sql::is_true(target, &format!("to_regclass({}) IS NOT NULL", literal(name))).await? =>
            {
                Ok(Rc::new(Shape { table: name.clone(), ..Shape::clone(self) }))
            }
            _ => Ok(self.clone()),
        }
    }

    fn key_of(&self, row: &Row) -> Row {
        self.key.iter().map(|&place| row[place].clone()).collect()
    }
}

/// Consecutive changes of one table in one shape.
struct Changes {
    shape: Rc<Shape>,
    /// These come after a TRUNCATE.
    truncates: bool,
    /// The keys of the target's rows that go.
    removed: Vec<Row>,
    /// The rows that come, by key. Each is with the key of the target's row that has its unchanged fields, if any.
    added: HashMap<Row, (Row, Option<Row>)>,
    /// For a table without a key: how many more there are of each row.
    counts: BTreeMap<Row, i64>,
}

#[derive(Default)]
pub struct Batch {
    /// By table. There are several only if its columns change meanwhile.
    tables: BTreeMap<String, Vec<Changes>>,
    /// The tables that have another name.
    pub altered: BTreeSet<String>,
    pub bytes: usize,
}

impl Batch {
    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    pub fn has(&self, table: &str) -> bool {
        self.tables.contains_key(table)
    }

    /// The source now calls `table` by `name`, which may be the same.
    pub fn rename(&mut self, table: &str, name: &str) {
        for changes in self.tables.get_mut(table).into_iter().flatten().filter(|_| name != table) {
            changes.shape = Rc::new(Shape::clone(&changes.shape).named(name));
            self.altered.insert(table.into());
        }
    }

    fn changes_of(&mut self, shape: &Rc<Shape>) -> &mut Changes {
        let all = self.tables.entry(shape.table.clone()).or_default();
        if all.last().is_none_or(|last| last.shape != *shape) {
            let (removed, added, counts) = Default::default();
            all.push(Changes { shape: shape.clone(), truncates: false, removed, added, counts });
        }
        all.last_mut().expect("there is one now")
    }

    pub fn truncate(&mut self, shape: &Rc<Shape>) {
        self.tables.remove(&shape.table);
        self.changes_of(shape).truncates = true;
    }

    pub fn insert(&mut self, shape: &Rc<Shape>, new: Row) -> Result<(), Unfollowable> {
        self.bytes += size_bytes(&new);
        self.changes_of(shape).add(new, None)
    }

    /// An update, or with no `new` row a delete. `old` may be missing if the key has stayed the same.
    pub fn replace(
        &mut self,
        shape: &Rc<Shape>,
        old: Option<Row>,
        mut new: Option<Row>,
    ) -> Result<(), Unfollowable> {
        self.bytes += old.iter().chain(&new).map(|row| size_bytes(row)).sum::<usize>();
        // Of an old row that is not whole, all but the key is NULL. A field that is unchanged and NULL is sent as NULL.
        if let (Some(old), Some(new)) = (&old, &mut new) {
            fill_unchanged(
                new,
                old.iter().map(|field| if *field == Field::Null { &Field::Unchanged } else { field }),
            );
        }
        let changes = self.changes_of(shape);
        let identity = old.as_ref().or(new.as_ref().filter(|_| !shape.key.is_empty()));
        let identity = identity.ok_or("the source does not say which of its rows were updated")?;
        let mut origin = None;
        if shape.key.is_empty() {
            *changes.counts.entry(identity.clone()).or_default() -= 1;
        } else if let Some((earlier, earlier_origin)) = changes.added.remove(&shape.key_of(identity)) {
            new.iter_mut().for_each(|new| fill_unchanged(new, earlier.iter()));
            origin = earlier_origin;
        } else {
            changes.removed.push(shape.key_of(identity));
            origin = changes.removed.last().cloned();
        }
        new.map_or(Ok(()), |new| changes.add(new, origin))
    }

    pub async fn apply(self, target: &mut Connection) -> Result<()> {
        for table in &self.altered {
            state::note_altered(target, table).await?;
        }
        for changes in self.tables.into_values().flatten() {
            let table = changes.shape.table.clone();
            changes.apply(target).await.context(Unapplied { table })?;
        }
        Ok(())
    }
}

fn fill_unchanged<'a>(row: &mut Row, earlier: impl Iterator<Item = &'a Field>) {
    row.iter_mut()
        .zip(earlier)
        .filter(|(field, _)| **field == Field::Unchanged)
        .for_each(|(field, known)| *field = known.clone());
}

impl Changes {
    fn add(&mut self, row: Row, origin: Option<Row>) -> Result<(), Unfollowable> {
        if self.shape.key.is_empty() {
            *self.counts.entry(row).or_default() += 1;
        } else {
            let origin = origin.filter(|_| row.contains(&Field::Unchanged));
            if self.added.insert(self.shape.key_of(&row), (row, origin)).is_some() {
                return Err("the stream has two of its rows with the same key");
            }
        }
        Ok(())
    }

    async fn apply(mut self, target: &mut Connection) -> Result<()> {
        self.shape = self.shape.in_target(target).await?;
        let Shape { table, columns, .. } = &*self.shape.clone();
        if self.truncates {
            target.run(&format!("TRUNCATE {table}")).await?;
        }
        let (mut rows, present) = (Vec::new(), Columns::of(target, table).await?);
        if !self.removed.is_empty() || self.counts.values().any(|count| *count < 0) {
            let types = present.types(columns)?;
            self.fetch_unchanged(target, &types).await?;
            self.remove_by_key(target, &types).await?;
            self.remove_by_value(target, &types).await?;
        }
        self.require_room(target, &present).await?;
        self.added.values().try_for_each(|(row, _)| write_line(row, &mut rows))?;
        for (row, count) in &self.counts {
            (0..*count).try_for_each(|_| write_line(row, &mut rows))?;
        }
        if !rows.is_empty() {
            let (copy, rows) = present.copy(target, columns, &rows).await?;
            target.copy_in(&copy, &rows).await?;
        }
        Ok(())
    }

    /// The source may have widened a column without a rewrite. A COPY would round its values to fit, with no error.
    async fn require_room(&self, target: &mut Connection, present: &Columns<'_>) -> Result<()> {
        for (place, (column, &given)) in self.shape.columns.iter().zip(&self.shape.types).enumerate() {
            let Some([own, unlimited]) = present.other_limit(column, given) else { continue };
            let counted = self.counts.iter().filter(|(_, count)| **count > 0).map(|(row, _)| row);
            let rows = self.added.values().map(|(row, _)| row).chain(counted);
            for values in Vec::from_iter(rows.map(|row| constant(&row[place]))).chunks(KEYS_PER_STATEMENT) {
                let is_rounded = format!(
                    "EXISTS (SELECT FROM unnest(ARRAY[{}]::text[]) v WHERE v::{own} IS DISTINCT FROM v::{unlimited})",
                    sql::list(values)
                );
                ensure!(
                    !sql::is_true(target, &is_rounded).await?,
                    "the source has a value of {column} that the target's {own} would round"
                );
            }
        }
        Ok(())
    }

    /// A list of `keys` as the relation `k`, and the condition that joins it to the table as `t`.
    fn join<'a>(&self, keys: impl Iterator<Item = &'a Row>, types: &[String]) -> String {
        let Shape { columns, key, .. } = &*self.shape;
        let typed = |(field, &place): (&Field, &usize)| format!("{}::{}", constant(field), types[place]);
        let values =
            sql::list(keys.map(|fields| format!("({})", sql::list(fields.iter().zip(key).map(typed)))));
        let equal =
            |(number, &place): (usize, &usize)| format!("t.{} = k.column{}", columns[place], number + 1);
        format!(
            "(VALUES {values}) k WHERE {}",
            key.iter().enumerate().map(equal).collect::<Vec<_>>().join(" AND ")
        )
    }

    /// Gets from the target the long values that updates have left out.
    async fn fetch_unchanged(&mut self, target: &mut Connection, types: &[String]) -> Result<()> {
        let mut added = std::mem::take(&mut self.added);
        for (row, origin) in added.values_mut().filter_map(|(row, origin)| Some((row, origin.as_ref()?))) {
            let columns = sql::list(self.shape.columns.iter().map(|column| format!("t.{column}")));
            let query = format!(
                "SELECT {columns} FROM {} t, {}",
                self.shape.table,
                self.join([origin].into_iter(), types)
            );
            let fill = |found: client::Row| {
                let field = |place| found.text(place).map_or(Field::Null, |text| Field::Text(text.into()));
                fill_unchanged(row, (0..found.columns()).map(field).collect::<Row>().iter());
            };
            target.query(&query, fill).await?;
        }
        self.added = added;
        Ok(())
    }

    async fn remove_by_key(&self, target: &mut Connection, types: &[String]) -> Result<()> {
        for keys in self.removed.chunks(KEYS_PER_STATEMENT) {
            let found = target
                .run(&format!("DELETE FROM {} t USING {}", self.shape.table, self.join(keys.iter(), types)))
                .await?;
            ensure!(
                found == keys.len() as u64,
                "the source changed {} rows, of which the target has {found}",
                keys.len()
            );
        }
        Ok(())
    }

    /// No statement can delete just one of two rows that are alike. So all go, and the others are put back.
    async fn remove_by_value(&mut self, target: &mut Connection, types: &[String]) -> Result<()> {
        let Shape { table, columns, .. } = &*self.shape;
        for (row, count) in self.counts.iter_mut().filter(|(_, count)| **count < 0) {
            // By their output, since some types have no equality, and others hold 1.0 to be 1.00. A cast to text would
            // trim trailing spaces, and a column's collation may ignore case.
            let is_same = |((field, column), ty): ((&Field, &String), &String)| {
                format!("format('%L', {column}) COLLATE \"C\" = format('%L', {}::{ty})", constant(field))
            };
            let condition = row.iter().zip(columns).zip(types).map(is_same).collect::<Vec<_>>().join(" AND ");
            *count += target.run(&format!("DELETE FROM {table} WHERE {condition}")).await? as i64;
            ensure!(*count >= 0, "the source changed a row that the target does not have");
        }
        Ok(())
    }
}

fn constant(field: &Field) -> String {
    if let Field::Text(text) = field { literal(text) } else { "NULL".into() }
}

/// In COPY's text format.
fn write_line(row: &Row, out: &mut Vec<u8>) -> Result<()> {
    for (place, field) in row.iter().enumerate() {
        out.extend((place > 0).then_some(b'\t'));
        ensure!(*field != Field::Unchanged, "the source left out a value that the target does not have");
        let Field::Text(text) = field else {
            out.extend(b"\\N");
            continue;
        };
        for byte in text.bytes() {
            match byte {
                b'\\' => out.extend(b"\\\\"),
                b'\t' => out.extend(b"\\t"),
                b'\n' => out.extend(b"\\n"),
                b'\r' => out.extend(b"\\r"),
                _ => out.push(byte),
            }
        }
    }
    out.push(b'\n');
    Ok(())
}
