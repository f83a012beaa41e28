//! Generates a table's rows and index entries in key order, a bucket at a time, for a restore to load.
//!
//! Nothing is sorted, and no bucket needs another's rows. A row's number decides its bucket, and the low bits of its id are
//! chosen to lead there. An index must begin with the column by which the generator groups its rows.
//!
//! Invariant: the keys and entries are those that SQL would have written. No constraint is checked, and no trigger runs.

use crate::schema::{Schema, plain, stored_catalog};
use anyhow::{Context, Result, ensure};
use backup::{Filler, Filling, Rows, Snapshot};
use bytes::Bytes;
use planner::bind::Binder;
use planner::plan::Layout;
use protocol::{BUCKETS, Key};
use std::ops::Range;
use std::rc::Rc;
use types::{Value, parse_text};

/// Rows that are numbered from 0, and whose first column is an integer id and the primary key.
pub trait Generator: Sync {
    /// See [`Filler::identity`].
    fn identity(&self) -> u64;
    fn rows(&self) -> i64;
    /// A positive multiple of 2¹⁶, which rises with the number. The row's id differs only in the lower bits.
    fn least_id(&self, number: i64) -> i64;
    /// The grouping column has the values from 0 up to this.
    fn groups(&self) -> i64;
    fn numbers_in(&self, group: i64) -> Range<i64>;
    /// Adds the row as text, with tabs between its columns and no escapes. Unless it `is_whole`, it may end after those that indexes have.
    fn write_row(&self, number: i64, id: i64, is_whole: bool, line: &mut String);
}

/// More rows for one table of a backup.
pub struct Generated<G> {
    generator: G,
    catalog_rows: Rows,
    database: String,
    table: String,
}

/// A catalog cannot leave its thread, so each bucket has its own.
struct Maker<'a, G> {
    generator: &'a G,
    schema: Schema,
    layout: Rc<Layout>,
}

impl<G: Generator> Generated<G> {
    /// Fails if the rows do not fit the table.
    pub fn new(snapshot: &Snapshot, database: &str, table: &str, generator: G) -> Result<Generated<G>> {
        let (catalog_rows, database, table) = (stored_catalog(snapshot)?, database.into(), table.into());
        let generated = Generated { generator, catalog_rows, database, table };
        generated
            .maker()?
            .check()
            .with_context(|| format!("cannot generate rows for {}", generated.table))?;
        Ok(generated)
    }

    fn maker(&self) -> Result<Maker<'_, G>> {
        let schema = Schema::of(&self.database, &self.catalog_rows)?;
        let layout =
            Binder::new(&schema, &schema.catalog).layout(&schema.table(&self.table)?).map_err(plain)?;
        Ok(Maker { generator: &self.generator, schema, layout })
    }
}

impl<G: Generator> Filler for Generated<G> {
    fn identity(&self) -> u64 {
        self.generator.identity()
    }

    fn rows_of(&self, bucket: u8) -> Result<Filling<'_>> {
        let maker = Rc::new(self.maker()?);
        let mut indexes = Vec::from_iter(0..maker.layout.indexes.len());
        indexes.sort_by_key(|index| maker.layout.indexes[*index].storage);
        Ok(Box::new(indexes.into_iter().flat_map(move |index| {
            let (maker, mut line, mut scratch) = (maker.clone(), String::new(), Vec::new());
            let numbers = maker.numbers(index, bucket);
            numbers.map(move |number| maker.stored(index, number, index == 0, &mut line, &mut scratch))
        })))
    }
}

impl<'a, G: Generator> Maker<'a, G> {
    fn check(&self) -> Result<()> {
        let (layout, line, scratch) = (&self.layout, &mut String::new(), &mut Vec::new());
        ensure!(
            layout.key == [0] && layout.router.is_none(),
            "it is partitioned, or has another primary key"
        );
        self.stored(0, 0, true, line, scratch)?;
        let (columns, width) = (line.split('\t').count(), layout.width());
        ensure!(columns == width, "it has {width} columns, and the rows have {columns}");
        let group = (0..self.generator.groups()).rfind(|group| !self.generator.numbers_in(*group).is_empty());
        let group = group.context("there are no rows")?;
        let number = self.generator.numbers_in(group).start;
        for (index, definition) in layout.table.indexes.iter().enumerate().skip(1) {
            let entry = self.stored(index, number, true, line, scratch)?;
            let fits = definition.ready
                && definition.predicate.is_none()
                && entry.0.starts_with(&layout.indexes[index].key([&Value::Int(group)], scratch))
                && entry == self.stored(index, number, false, line, scratch)?;
            ensure!(fits, "the entries of its index {} cannot be made in order", definition.name);
        }
        Ok(())
    }

    /// Those of the rows that have a key of `index` in `bucket`, in the order of those keys.
    fn numbers(&self, index: usize, bucket: u8) -> Box<dyn Iterator<Item = i64> + 'a> {
        let (generator, layout, mut scratch) = (self.generator, self.layout.clone(), Vec::new());
        if index == 0 {
            return Box::new((i64::from(bucket)..generator.rows()).step_by(BUCKETS));
        }
        let is_here = move |group: &i64| {
            layout.indexes[index].key([&Value::Int(*group)], &mut scratch).bucket() == bucket
        };
        Box::new((0..generator.groups()).filter(is_here).flat_map(|group| generator.numbers_in(group)))
    }

    fn id(&self, number: i64, encoded: &mut Vec<u8>) -> Result<i64> {
        let least = self.generator.least_id(number);
        encoded.clear();
        self.layout.indexes[0].encode(0, &Value::Int(least), encoded);
        let leads_there = |low: &u16| {
            *encoded.last_chunk_mut().expect("the id is at least 2¹⁶") = low.to_be_bytes();
            Key::bucket_for(encoded) == number as u8
        };
        Ok(least + i64::from((0..=u16::MAX).find(leads_there).context("no id leads to the row's bucket")?))
    }

    /// What a row puts in one of the table's indexes, of which the first has the rows themselves.
    fn stored(
        &self,
        index: usize,
        number: i64,
        is_whole: bool,
        line: &mut String,
        scratch: &mut Vec<u8>,
    ) -> Result<(Key, Bytes)> {
        let Maker { generator, schema, layout } = self;
        line.clear();
        generator.write_row(number, self.id(number, scratch)?, is_whole, line);
        let mut values = vec![Value::Null; layout.width()];
        for ((value, column), text) in values.iter_mut().zip(&layout.table.columns).zip(line.split('\t')) {
            *value = parse_text(column.ty, text, schema).map_err(plain)?;
        }
        let row_key = layout.row_key(&values, scratch);
        if index == 0 {
            return Ok((row_key, layout.encode(&values, scratch)));
        }
        let entry = layout.entry(index, &values, schema, scratch).map_err(plain)?;
        let key = entry.context("an index has no single entry for the row")?.key;
        Ok((key, Bytes::copy_from_slice(layout.write_entry(index, &row_key, &values, scratch))))
    }
}
