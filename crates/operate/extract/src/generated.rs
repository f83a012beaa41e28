//! Generates tables' rows and index entries in key order, from any key on, and loads them as a restore would.
//!
//! Nothing is sorted, and no bucket needs another's rows. An index must begin with the column by which the generator groups
//! its rows. Or else it is a primary key of ids: a row's number then decides its bucket, and the low bits of its id lead there.
//!
//! Invariant: the keys and entries are those that SQL would have written. No constraint is checked, and no trigger runs.

use crate::own_session::{self, Loader};
use crate::schema::{Schema, living_catalog, plain};
use anyhow::{Context, Result, ensure};
use backup::{Cluster, Filler, Filling, Rows, SPAN_BYTES};
use bytes::Bytes;
use planner::bind::Binder;
use planner::plan::Layout;
use protocol::{BUCKETS, Key, TableId};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::rc::Rc;
use types::{Value, parse_text};

/// A row takes as long to make as if it had so many bytes more.
const ROW_BYTES: u64 = 100;
/// A smaller table shares a span with the one before it.
const LEAST_SPAN_BYTES: u64 = SPAN_BYTES / 16;

/// The rows of one table, which are numbered from 0.
pub trait Generator: Sync {
    fn table(&self) -> &str;
    fn rows(&self) -> i64;
    /// The grouping column has the values from 0 up to this.
    fn groups(&self) -> i64;
    fn numbers_in(&self, group: i64) -> Range<i64>;
    /// `None` if the primary key begins with the grouping column. Otherwise that is the first column, an id, and this is
    /// a positive multiple of 2¹⁶ which rises with the number. The row's id differs only in the lower bits.
    fn least_id(&self, _number: i64) -> Option<i64> {
        None
    }
    /// Adds the row as text, with tabs between its columns and no escapes. The columns that it leaves off are null.
    /// Unless it `is_whole`, it may end after those that indexes have. If it has no id, it is given its number for one.
    fn write_row(&self, number: i64, id: i64, is_whole: bool, line: &mut String);
}

/// Makes tables by a `script` unless they are there, and does one part's share of filling them. The database must have no
/// rows in them, nor in any newer table.
pub fn generate(
    cluster: &Cluster,
    database: &str,
    script: &str,
    generators: &[&dyn Generator],
    (part, parts): (usize, usize),
) -> Result<()> {
    let catalog_rows = || {
        let mut rows = cluster.visit(living_catalog)?.1;
        rows.retain(|(key, _)| *key != Key::unfinished_restore());
        anyhow::Ok(rows)
    };
    if !backup::awaits_closing(cluster, part)?
        && Schema::of(database, &catalog_rows()?)?.table(generators[0].table()).is_err()
    {
        own_session::visit(cluster, async |it| {
            let loader = &mut Loader { copy_data: None, rows: 0 };
            let mut session = own_session::open(it, database, loader).await?;
            Ok(session.simple(&format!("SET search_path = public; {script}"), loader).await?)
        })?;
    }
    let mut generated = Generated { generators, catalog_rows: catalog_rows()?, database, identity: 0 };
    let samples = generated.makers()?.iter().map(Maker::check).collect::<Result<Vec<_>>>()?;
    generated.identity = BuildHasherDefault::<DefaultHasher>::new().hash_one(samples);
    backup::generate(cluster, &generated, part, parts)
}

struct Generated<'a> {
    generators: &'a [&'a dyn Generator],
    catalog_rows: Rows,
    database: &'a str,
    identity: u64,
}

/// Makes what one index holds. A table's first has the rows themselves. A catalog cannot leave its thread, so each span has its own.
struct Maker<'a> {
    generator: &'a dyn Generator,
    schema: Rc<Schema>,
    layout: Rc<Layout>,
    index: usize,
}

impl Generated<'_> {
    /// In the order of their keys.
    fn makers(&self) -> Result<Vec<Maker<'_>>> {
        let (schema, mut makers) = (Rc::new(Schema::of(self.database, &self.catalog_rows)?), Vec::new());
        for &generator in self.generators.iter().filter(|it| it.rows() > 0) {
            let layout = Binder::new(&*schema, &schema.catalog)
                .layout(&schema.table(generator.table())?)
                .map_err(plain)?;
            let maker = |index| Maker { generator, schema: schema.clone(), layout: layout.clone(), index };
            makers.extend((0..layout.indexes.len()).map(maker));
        }
        makers.sort_by_key(Maker::first_key);
        Ok(makers)
    }
}

impl Filler for Generated<'_> {
    fn identity(&self) -> u64 {
        self.identity
    }

    fn span_starts(&self) -> Result<Vec<Key>> {
        let makers = self.makers()?;
        let mut starts = vec![makers.first().context("there are no rows")?.first_key()];
        for maker in makers {
            let bytes = (maker.bytes()? + ROW_BYTES * maker.generator.rows() as u64) / BUCKETS as u64;
            let spans = ((bytes / SPAN_BYTES + 1) as i64).min(maker.places());
            if bytes >= LEAST_SPAN_BYTES && maker.first_key() > starts[0] {
                starts.push(maker.first_key());
            }
            starts.extend((1..spans).map(|span| maker.key_at(maker.places() / spans * span, 0)));
        }
        Ok(starts)
    }

    fn table_bytes(&self) -> Result<Vec<(TableId, u64)>> {
        self.makers()?.iter().map(|maker| Ok((maker.first_key().first_table(), maker.bytes()?))).collect()
    }

    fn rows_from(&self, start: &Key) -> Result<Filling<'_>> {
        let (makers, start, first) = (self.makers()?, start.clone(), start.clone());
        let rows = makers.into_iter().filter(move |it| it.first_key().table() >= first.table()).flat_map({
            let start = start.clone();
            move |maker| {
                let (numbers, mut line, mut scratch) =
                    (maker.numbers_from(&start), String::new(), Vec::new());
                numbers.map(move |number| maker.stored(number, maker.index == 0, &mut line, &mut scratch))
            }
        });
        Ok(Box::new(rows.skip_while(move |row| row.as_ref().is_ok_and(|(key, _)| *key < start))))
    }
}

impl<'a> Maker<'a> {
    fn first_key(&self) -> Key {
        Key::new(0, self.layout.indexes[self.index].storage, &[])
    }

    /// Of all its keys and rows, by those of the last.
    fn bytes(&self) -> Result<u64> {
        let rows = self.generator.rows();
        let (key, row) = self.stored(rows - 1, true, &mut String::new(), &mut Vec::new())?;
        Ok(rows as u64 * (key.len() + row.len()) as u64)
    }

    fn is_by_id(&self) -> bool {
        self.index == 0 && self.generator.least_id(0).is_some()
    }

    /// Its keys rise with their *place*, which is a row's number or else its group.
    fn places(&self) -> i64 {
        if self.is_by_id() { self.generator.rows() } else { self.generator.groups() }
    }

    /// It comes after the keys of all earlier places, and not after those of this one.
    fn key_at(&self, place: i64, bucket: u8) -> Key {
        let first = self.generator.least_id(place).filter(|_| self.is_by_id()).unwrap_or(place);
        self.layout.indexes[self.index].key([&Value::Int(first)], &mut Vec::new()).in_bucket(bucket)
    }

    /// Fails unless its entries can be made in order. Returns what tells them from those of other generators and tables.
    fn check(&self) -> Result<(i64, i64, Key, Bytes)> {
        let (Maker { generator, layout, index, .. }, line, scratch) =
            (self, &mut String::new(), &mut Vec::new());
        let (number, definition) = (generator.rows() - 1, &layout.table.indexes[*index]);
        let (key, row) = self.stored(number, true, line, scratch)?;
        let is_last = |group: &i64| generator.numbers_in(*group).contains(&number);
        let fits = match self.is_by_id() {
            true => layout.key == [0],
            false => (0..generator.groups())
                .rfind(is_last)
                .is_some_and(|group| key.starts_with(&self.key_at(group, key.bucket()))),
        };
        let is_plain = layout.router.is_none() && definition.ready && definition.predicate.is_none();
        let is_same =
            *index == 0 || (key.clone(), row.clone()) == self.stored(number, false, line, scratch)?;
        ensure!(
            fits && is_plain && is_same && line.split('\t').count() <= layout.width(),
            "cannot generate the rows of {}: they do not fit it, or its index {}",
            generator.table(),
            definition.name
        );
        Ok((generator.rows(), generator.groups(), key, row))
    }

    /// Those of the rows that have a key in the bucket of `start`, in the order of those keys, from a little before `start`.
    fn numbers_from(&self, start: &Key) -> Box<dyn Iterator<Item = i64> + 'a> {
        let (generator, bucket, mut unknown) = (self.generator, start.bucket(), 0..self.places());
        while unknown.end - unknown.start > 1 {
            let middle = unknown.start.midpoint(unknown.end);
            if self.key_at(middle, bucket) <= *start { unknown.start = middle } else { unknown.end = middle }
        }
        if self.is_by_id() {
            let first = unknown.start - unknown.start % BUCKETS as i64 + i64::from(bucket);
            return Box::new((first..generator.rows()).step_by(BUCKETS));
        }
        let (layout, index, mut scratch) = (self.layout.clone(), self.index, Vec::new());
        let is_here = move |group: &i64| {
            scratch.clear();
            layout.indexes[index].encode(0, &Value::Int(*group), &mut scratch);
            Key::bucket_for(&scratch) == bucket
        };
        Box::new(
            (unknown.start..generator.groups()).filter(is_here).flat_map(|group| generator.numbers_in(group)),
        )
    }

    fn id(&self, number: i64, encoded: &mut Vec<u8>) -> Result<i64> {
        let Some(least) = self.generator.least_id(number) else { return Ok(number) };
        encoded.clear();
        self.layout.indexes[0].encode(0, &Value::Int(least), encoded);
        let (beginning, _) = encoded.split_last_chunk::<2>().expect("the id is at least 2¹⁶");
        let low =
            Key::ending_in_bucket(beginning, number as u8).context("no id leads to the row's bucket")?;
        Ok(least + i64::from(low))
    }

    /// What a row puts in the index.
    fn stored(
        &self,
        number: i64,
        is_whole: bool,
        line: &mut String,
        scratch: &mut Vec<u8>,
    ) -> Result<(Key, Bytes)> {
        let (Maker { generator, layout, index, .. }, schema) = (self, &*self.schema);
        line.clear();
        generator.write_row(number, self.id(number, scratch)?, is_whole, line);
        let mut values = vec![Value::Null; layout.width()];
        for ((value, column), text) in values.iter_mut().zip(&layout.table.columns).zip(line.split('\t')) {
            *value = parse_text(column.ty, text, schema).map_err(plain)?;
        }
        let row_key = layout.row_key(&values, scratch);
        if *index == 0 {
            return Ok((row_key, layout.encode(&values, scratch)));
        }
        let entry = layout.entry(*index, &values, schema, scratch).map_err(plain)?;
        let key = entry.context("an index has no single entry for the row")?.key;
        Ok((key, Bytes::copy_from_slice(layout.write_entry(*index, &row_key, &values, scratch))))
    }
}
