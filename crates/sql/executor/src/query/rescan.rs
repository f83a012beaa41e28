//! A scan that runs once for each outer row, with no index for the outer row's values.
//!
//! From its second run on, its rows are kept in memory, hashed by the columns that must equal outer
//! values. That makes a correlated subquery cost what a hash join would, rather than rows squared.

use std::hash::BuildHasher;
use std::rc::Rc;

use context::failure::Outcome;
use context::pace;
use planner::expression::{Comparison, Expr};
use planner::plan::Scan;
use protocol::codec::{put_bytes, take_bytes};
use types::Value;

use crate::Execution;

/// Rows that would take more than this share of the statement's memory are read again each time.
const MEMORY_SHARE: usize = 4;

/// The kept rows. Storage sends only the columns that are needed, so they are small and many, and are packed.
#[derive(Default)]
pub struct Table {
    /// Each row after its length.
    packed: Vec<u8>,
    /// The hash of each row's key, and the row's offset. Sorted once all rows are in.
    index: Vec<(u32, u32)>,
}

impl Table {
    fn hash(key: &[Value]) -> u32 {
        foldhash::quality::FixedState::default().hash_one(key) as u32
    }

    fn bytes(&self) -> usize {
        self.packed.len() + size_of_val(&self.index[..])
    }

    /// The rows that have `key`, in the order in which they came. A few others may be among them.
    fn candidates(&self, key: &[Value]) -> impl Iterator<Item = &[u8]> + use<'_> {
        let hash = Table::hash(key);
        let entries = &self.index[self.index.partition_point(|entry| entry.0 < hash)..];
        let row = move |&(_, offset): &(u32, u32)| take_bytes(&mut &self.packed[offset as usize..]);
        entries
            .iter()
            .take_while(move |entry| entry.0 == hash)
            .map(move |entry| row(entry).expect("we wrote it"))
    }
}

#[derive(Clone)]
pub enum Rescan {
    RanOnce,
    Kept(Rc<Table>),
    TooLarge,
}

impl Execution<'_> {
    pub(crate) async fn rescan(&self, scan: &Scan) -> Outcome<()> {
        let (columns, outer): (Vec<_>, Vec<_>) =
            scan.filter.iter().filter_map(|conjunct| equated(scan, conjunct)).unzip();
        let known = self.rescans.borrow().get(&std::ptr::from_ref(scan)).cloned();
        let state = match known {
            None => Rescan::RanOnce,
            Some(Rescan::RanOnce) => self.keep_rows(scan, &columns).await?,
            Some(settled) => settled,
        };
        self.rescans.borrow_mut().insert(scan, state.clone());
        let Rescan::Kept(table) = state else { return self.scan(scan, None).await };
        let mut key = Vec::new();
        for value in outer {
            key.push(self.evaluate(value).await?);
        }
        for stored in table.candidates(&key) {
            pace(1);
            self.decode(scan, stored)?;
            if self.passes(&scan.filter).await? {
                self.emit().await;
            }
        }
        Ok(())
    }

    async fn keep_rows(&self, scan: &Scan, columns: &[usize]) -> Outcome<Rescan> {
        let (mut reader, mut table) = (self.reader_through(scan, &scan.access, 1).await?, Table::default());
        let most_bytes =
            (self.context.settings().statement_memory_bytes / MEMORY_SHARE).min(u32::MAX as usize);
        let mut key = Vec::new();
        reader.filters.clear();
        reader.entry_filter = None;
        reader.expect(usize::MAX, 1, self.transaction);
        while reader.advance(self.transaction).await? {
            while let Some(stored) = reader.take_ready() {
                pace(1);
                self.decode(scan, &stored)?;
                key.clear();
                self.save(columns, &mut key);
                table.index.push((Table::hash(&key), table.packed.len() as u32));
                put_bytes(&mut table.packed, &stored);
                if table.bytes() > most_bytes {
                    return Ok(Rescan::TooLarge);
                }
            }
        }
        table.index.sort_unstable_by(|left, right| {
            governor::work(1);
            left.cmp(right)
        });
        self.memory_bytes.set(self.memory_bytes.get() + table.bytes());
        Ok(Rescan::Kept(Rc::new(table)))
    }
}

/// For `column = outer value`, the column's slot and the value.
fn equated<'a>(scan: &Scan, conjunct: &'a Expr) -> Option<(usize, &'a Expr)> {
    let is_own = |slot| scan.slots().contains(&slot);
    let (column, comparison, value) = conjunct.as_comparison(|side| side.as_slot().is_some_and(is_own))?;
    let is_outer = !value.reads(is_own) && !value.is_volatile() && !value.waits();
    Some((column.as_slot()?, value)).filter(|_| comparison == Comparison::Equal && is_outer)
}
