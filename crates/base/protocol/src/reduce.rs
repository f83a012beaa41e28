//! What a scan may ask storage to make of its rows, so that fewer bytes travel.
//!
//! Invariant: a reduction is only ever an offer. Any row may come back as a row, and the reader then
//! treats it as if nothing had been asked. Storage drops or folds a row only when it is sure.

mod bloom;

pub use bloom::BloomFilter;

use crate::Key;
use crate::codec::Malformed;
use crate::row::{self, Cell, Columns};
use crate::term::{self, Operator, TRUE, Term};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::cmp::Ordering;
use std::sync::Arc;

/// The work that storage may do for a scan.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reduction {
    /// A row for which this is false or NULL is not wanted.
    pub condition: Term,
    /// Nor is one that fails any of these.
    pub join_filters: Vec<BloomFilter>,
    /// All that the terms read, and all that is wanted of a row. Its other cells may be made NULL.
    pub columns: Columns,
    pub goal: Goal,
}

impl Reduction {
    pub fn new(condition: Term, columns: Columns, goal: Goal) -> Arc<Reduction> {
        Arc::new(Reduction { condition, join_filters: Vec::new(), columns, goal })
    }
}

/// What the reader is going to do with the rows.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Goal {
    Rows,
    /// Keep only the first `count` in this order.
    Top {
        order: Vec<Rank>,
        count: u32,
    },
    /// Aggregate those that have the same cells in `keys`.
    Groups {
        keys: Columns,
        measures: Vec<Measure>,
    },
}

/// One key of an order.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rank {
    pub term: Term,
    pub descending: bool,
    pub nulls_first: bool,
}

/// An aggregate of the values of `term` that are not NULL.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Measure {
    pub fold: Fold,
    pub term: Term,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Fold {
    Count,
    Sum,
    Min,
    Max,
}

/// Stands for some rows that satisfy the condition. Other pages may have more of the same group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    /// What any of them looks like with only the key columns.
    pub row: Bytes,
    /// Two cells for each measure: how many values it has had, and their sum or extreme.
    pub partials: Bytes,
}

impl Group {
    /// Takes [`Self::partials`] apart, into a count and a value for each measure.
    pub fn read_partials(partials: &[u8]) -> impl Iterator<Item = Result<(i64, Cell<'_>), Malformed>> {
        let mut cells = row::cells(partials);
        std::iter::from_fn(move || {
            Some(match (cells.next()?, cells.next()) {
                (Ok(Cell::Number { mantissa, .. }), Some(Ok(value))) => Ok((mantissa as i64, value)),
                _ => Err(Malformed),
            })
        })
    }
}

/// What became of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It fails the condition.
    Rejected,
    /// It has been accounted for, and the answer is no longer than it was.
    Absorbed,
    /// The answer has another row or group.
    Added,
}

/// Carries out a reduction for one page. What it makes depends only on the rows that it is given.
#[derive(Default)]
pub struct Reducer {
    rows: Vec<(Key, Bytes)>,
    /// Best first, each after the cells by which it is ranked.
    top: Vec<(Bytes, (Key, Bytes))>,
    /// The place of each group's first partial.
    groups: crate::HashMap<Vec<u8>, usize>,
    partials: Vec<Partial>,
    /// The group of the latest row, and its place. Rows of one group often come together.
    latest: Option<(Vec<u8>, usize)>,
    scratch: Vec<u8>,
}

/// Each rank or measure may copy a cell, and there may be hundreds. So a longer row is handed back.
const LONGEST_REDUCED_BYTES: usize = 16 << 10;
/// A row's ranks or measures may always take this much.
const FREELY_COPIED_BYTES: usize = 512;

type Cells<'a> = SmallVec<[Cell<'a>; 16]>;

#[derive(Clone, Default)]
struct Partial {
    count: i64,
    /// The value so far, as a mantissa and a scale. Without one, it is `bytes`.
    number: Option<(i128, u8)>,
    bytes: Vec<u8>,
}

impl Partial {
    fn value(&self) -> Cell<'_> {
        self.number.map_or(Cell::Bytes(&self.bytes), |(mantissa, scale)| Cell::Number { mantissa, scale })
    }

    /// What `cell` makes the value: NULL to leave it as it is, and `None` if that is undecided.
    #[inline]
    fn next<'a>(&self, fold: Fold, cell: Cell<'a>) -> Option<Cell<'a>> {
        let if_not =
            |worse| Some(if term::compare(cell, self.value())? == worse { Cell::Null } else { cell });
        match fold {
            Fold::Count => Some(Cell::Null),
            _ if self.count == 0 || cell == Cell::Null => Some(cell),
            Fold::Sum => Operator::Add.apply(self.value(), cell, i128::BITS as u8),
            Fold::Min => if_not(Ordering::Greater),
            Fold::Max => if_not(Ordering::Less),
        }
    }
}

impl Reducer {
    /// Takes the next row of the scan.
    pub fn add(&mut self, reduction: &Reduction, key: &[u8], row: &[u8]) -> Fate {
        let (mut cells, mut rest) = (Cells::new(), row);
        while !rest.is_empty() && cells.len() < reduction.columns.width() {
            let Ok(cell) = Cell::take(&mut rest) else {
                self.rows.push((key.into(), Bytes::copy_from_slice(row)));
                return Fate::Added;
            };
            cells.push(cell);
        }
        if !reduction.join_filters.iter().all(|filter| filter.may_pass(&cells)) {
            return Fate::Rejected;
        }
        let fate = match (reduction.condition.evaluate(&cells), &reduction.goal) {
            (Some(verdict), _) if verdict != TRUE => Some(Fate::Rejected),
            (None, _) | (_, Goal::Rows) => None,
            _ if row.len() > LONGEST_REDUCED_BYTES => None,
            (_, Goal::Top { order, count }) => {
                self.rank(order, *count as usize, key, &cells, reduction.columns)
            }
            (_, Goal::Groups { keys, measures }) => self.fold(*keys, measures, &cells),
        };
        fate.unwrap_or_else(|| {
            let row = Bytes::copy_from_slice(project(&cells, reduction.columns, &mut self.scratch));
            self.rows.push((key.into(), row));
            Fate::Added
        })
    }

    /// The rows that are to be handed back so far, but for those that compete for the top.
    pub fn rows(&self) -> &[(Key, Bytes)] {
        &self.rows
    }

    /// Among equals the earlier row wins, as in the gateway's sort.
    fn rank(
        &mut self,
        order: &[Rank],
        count: usize,
        key: &[u8],
        cells: &[Cell],
        columns: Columns,
    ) -> Option<Fate> {
        let ranks =
            order.iter().map(|rank| rank.term.evaluate(cells)).collect::<Option<SmallVec<[_; 4]>>>()?;
        within_bounds(ranks.iter(), cells)?;
        let mut place = self.top.len();
        while place > 0 && precedes(order, &ranks, &self.top[place - 1].0)? {
            place -= 1;
        }
        if place < count {
            let row = Bytes::copy_from_slice(project(cells, columns, &mut self.scratch));
            self.top.truncate(count - 1);
            self.top.insert(place, (row::from_cells(ranks), (key.into(), row)));
        }
        Some(Fate::Absorbed)
    }

    /// A row goes into all of its group's partials or into none.
    fn fold(&mut self, keys: Columns, measures: &[Measure], cells: &[Cell]) -> Option<Fate> {
        let key = project(cells, keys, &mut self.scratch);
        let latest =
            self.latest.as_ref().filter(|(latest, _)| latest.iter().eq(key)).map(|(_, first)| *first);
        let (known, empty) = (latest.or_else(|| self.groups.get(key).copied()), Partial::default());
        let mut steps = SmallVec::<[(bool, Cell); 8]>::new();
        for (place, measure) in measures.iter().enumerate() {
            let cell = measure.term.evaluate(cells)?;
            let partial = known.map_or(&empty, |first| &self.partials[first + place]);
            steps.push((cell != Cell::Null, partial.next(measure.fold, cell)?));
        }
        within_bounds(steps.iter().map(|(_, next)| next), cells)?;
        let first = known.unwrap_or(self.partials.len());
        if latest.is_none() {
            let latest = self.latest.get_or_insert_default();
            key.clone_into(&mut latest.0);
            latest.1 = first;
        }
        if known.is_none() {
            self.groups.insert(key.to_vec(), first);
            self.partials.resize(first + measures.len(), empty);
        }
        for (partial, (counts, next)) in self.partials[first..].iter_mut().zip(steps) {
            partial.count += i64::from(counts);
            match next {
                Cell::Null => {}
                Cell::Number { mantissa, scale } => partial.number = Some((mantissa, scale)),
                Cell::Bytes(bytes) => bytes.clone_into(&mut partial.bytes),
            }
        }
        Some(if known.is_none() { Fate::Added } else { Fate::Absorbed })
    }

    /// The rows that remain, and the groups.
    pub fn finish(mut self) -> (Vec<(Key, Bytes)>, Vec<Group>) {
        if !self.top.is_empty() {
            self.rows.extend(self.top.into_iter().map(|(_, row)| row));
            self.rows.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        }
        let measures = self.partials.len() / self.groups.len().max(1);
        let mut groups: Vec<_> = self.groups.into_iter().map(|(row, first)| (first, row)).collect();
        groups.sort_unstable();
        let group = |(first, row): (usize, Vec<u8>)| {
            let partials = self.partials[first..first + measures].iter();
            let cells = partials.flat_map(|partial| [Cell::integer(partial.count), partial.value()]);
            Group { row: row.into(), partials: row::from_cells(cells) }
        };
        (self.rows, groups.into_iter().map(group).collect())
    }
}

/// `None` if the `copies` are much longer than the row that they come from, which is all that a page counts.
#[inline]
fn within_bounds<'a>(copies: impl Iterator<Item = &'a Cell<'a>>, row: &[Cell]) -> Option<()> {
    let length = |cell: &Cell| if let Cell::Bytes(bytes) = cell { bytes.len() } else { 0 };
    let copied: usize = copies.map(length).sum();
    (copied <= FREELY_COPIED_BYTES || copied <= 2 * row.iter().map(length).sum::<usize>()).then_some(())
}

/// The row with only these columns. One that ended early still does, which says that it is older than the rest.
fn project<'a>(cells: &[Cell], columns: Columns, row: &'a mut Vec<u8>) -> &'a [u8] {
    row.clear();
    for (place, cell) in cells.iter().take(columns.width()).enumerate() {
        if columns.overlaps(Columns::only(place as u16)) { *cell } else { Cell::Null }.write(row);
    }
    row
}

fn precedes(order: &[Rank], ranks: &[Cell], other: &[u8]) -> Option<bool> {
    for ((rank, &own), other) in order.iter().zip(ranks).zip(row::cells(other)) {
        match (own, other.ok()?) {
            (Cell::Null, Cell::Null) => {}
            (Cell::Null, _) => return Some(rank.nulls_first),
            (_, Cell::Null) => return Some(!rank.nulls_first),
            (own, other) => match term::compare(own, other)? {
                Ordering::Equal => {}
                ordering => return Some(ordering.is_lt() != rank.descending),
            },
        }
    }
    Some(false)
}
