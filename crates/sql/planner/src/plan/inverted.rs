//! Inverted indexes: their entries, and which of a scan's conditions they can answer. See journal/inverted-indexes.md.
//!
//! A row has an entry for each of its [terms](types::Terms), under `place of the key · term · primary key`. No two rows
//! share an entry, so writers of the same word never conflict.
//!
//! The upper half of an entry's bucket is its row's, and the lower half comes from its term. So a common word is spread
//! over the whole space of keys, a search asks only sixteen buckets, and a row's entries lie near the row.

use protocol::{Key, KeyRange};
use types::{Environment, Function, Result, Terms, Value};

use super::expression::{Expr, Op, Slot};
use super::{IndexLayout, Layout, Pinned, Scan};

/// The bits of an entry's bucket that it takes from its row's.
const ROW_BITS: u8 = 0xf0;

impl IndexLayout {
    #[inline]
    pub fn is_inverted(&self) -> bool {
        !self.terms.is_empty()
    }

    /// Only the term's first byte counts for the bucket, so that all terms with one prefix lie together.
    fn start_of_term(&self, row_bucket: u8, place: usize, term: &[u8]) -> Key {
        let mut key = Key::new(row_bucket & ROW_BITS | term[0] & !ROW_BITS, self.storage, &[place as u8]);
        key.extend(term);
        key
    }

    /// Where the entries are for the terms of one key that start with these bytes.
    pub fn ranges_of_term(&self, place: usize, start: &[u8]) -> Vec<KeyRange> {
        let row_buckets = (0..=u8::MAX).filter(|bucket| bucket & !ROW_BITS == 0);
        row_buckets.map(|bucket| KeyRange::with_prefix(self.start_of_term(bucket, place, start))).collect()
    }
}

impl Layout {
    /// The keys of a row's entries in an inverted index, in order.
    pub fn inverted_keys(
        &self,
        index: usize,
        row: &[Value],
        environment: &dyn Environment,
    ) -> Result<Vec<Key>> {
        let (layout, mut keys) = (&self.indexes[index], Vec::new());
        let pinned =
            layout.settings.as_ref().map(|settings| Pinned { session: environment, settings, catalog: None });
        let environment = pinned.as_ref().map_or(environment, |pinned| pinned);
        if !layout.admits(row, environment)? {
            return Ok(keys);
        }
        let row_key = self.row_key(row, &mut Vec::new());
        for (place, (part, terms)) in layout.keys.iter().zip(&layout.terms).enumerate() {
            for term in governor::paced(terms.of(&part.compute(row, environment)?, environment)?) {
                let mut key = layout.start_of_term(row_key.bucket(), place, &term);
                key.extend(row_key.columns());
                self.check_key_size(index, &key)?;
                keys.push(key);
            }
        }
        keys.sort_unstable();
        keys.dedup();
        Ok(keys)
    }

    /// The entries of an inverted index that a change of a row takes away, and those that it adds.
    pub fn inverted_changes(
        &self,
        index: usize,
        [old, new]: [Option<&[Value]>; 2],
        environment: &dyn Environment,
    ) -> Result<[Vec<Key>; 2]> {
        if old.zip(new).is_some_and(|(old, new)| self.leaves_alone(index, old, new)) {
            return Ok(Default::default());
        }
        let keys =
            |row: Option<_>| row.map_or(Ok(Vec::new()), |row| self.inverted_keys(index, row, environment));
        let (before, after) = (keys(old)?, keys(new)?);
        let only_in = |own: &[Key], other: &[Key]| {
            own.iter().filter(|it| other.binary_search(it).is_err()).cloned().collect()
        };
        Ok([only_in(&before, &after), only_in(&after, &before)])
    }
}

/// The part of a scan's filter that inverted indexes can look up.
pub enum Search<'a> {
    Test(IndexedTest<'a>),
    All(Vec<Search<'a>>),
    Any(Vec<Search<'a>>),
}

/// An operator with an index's key on one side.
pub struct IndexedTest<'a> {
    pub index: usize,
    /// Of the key, in that index.
    pub place: usize,
    pub terms: Terms,
    pub operator: &'a Function,
    /// It is the same for all rows.
    pub other_side: &'a Expr,
}

impl<'a> Search<'a> {
    pub fn tests(&self) -> Vec<&IndexedTest<'a>> {
        match self {
            Search::Test(test) => vec![test],
            Search::All(parts) | Search::Any(parts) => parts.iter().flat_map(Search::tests).collect(),
        }
    }
}

impl Scan {
    /// A scan that knows its leading column is taken to be short, and not worth a search.
    pub fn search(&self) -> Option<Search<'_>> {
        let is_wide = self.access.ranges.iter().all(|range| range.prefix.is_empty());
        if !is_wide || !self.layout.indexes.iter().any(IndexLayout::is_inverted) {
            return None;
        }
        self.search_for_all(&self.filter)
    }

    /// Whether what it looks up depends on an outer row.
    pub fn has_correlated_search(&self) -> bool {
        self.search().is_some_and(|search| search.tests().iter().any(|test| test.other_side.reads(|_| true)))
    }

    /// Whether an index could answer one of the `conjuncts`, given the values of some other slots.
    pub fn may_search_by(&self, conjuncts: &[Expr], is_given: impl Fn(Slot) -> bool + Copy) -> bool {
        self.layout.indexes.iter().any(IndexLayout::is_inverted)
            && self
                .search_for_all(conjuncts)
                .is_some_and(|it| it.tests().iter().any(|test| test.other_side.reads(is_given)))
    }

    fn search_for_all<'a>(&'a self, conjuncts: &'a [Expr]) -> Option<Search<'a>> {
        let parts = Vec::from_iter(conjuncts.iter().filter_map(|conjunct| self.search_for(conjunct)));
        (!parts.is_empty()).then_some(Search::All(parts))
    }

    fn search_for<'a>(&'a self, condition: &'a Expr) -> Option<Search<'a>> {
        match (&condition.op, &condition.arguments[..]) {
            (Op::And, parts) => self.search_for_all(parts),
            (Op::Or, parts) => {
                parts.iter().map(|part| self.search_for(part)).collect::<Option<_>>().map(Search::Any)
            }
            // The term for an element has its marks.
            (Op::Call(operator), sides @ [_, _]) if !operator.ignores_marks => {
                let mut usable = (1..self.layout.indexes.len()).filter(|&index| self.may_search(index));
                usable.find_map(|index| self.test_in(index, operator, sides)).map(Search::Test)
            }
            _ => None,
        }
    }

    fn may_search(&self, index: usize) -> bool {
        let is_implied = |needed: &Expr| self.filter.iter().any(|it| it.is_same(&needed.shifted(self.first)));
        self.layout.indexes[index].is_inverted()
            && self.layout.table.indexes[index].ready
            && !self.unsuited.contains(&index)
            && self.layout.indexes[index].predicate.iter().all(is_implied)
    }

    fn test_in<'a>(
        &self,
        index: usize,
        operator: &'a Function,
        sides: &'a [Expr],
    ) -> Option<IndexedTest<'a>> {
        let layout = &self.layout.indexes[index];
        (0..layout.keys.len()).flat_map(|place| [(place, 0), (place, 1)]).find_map(|(place, side)| {
            let (terms, other_side) = (layout.terms[place], &sides[1 - side]);
            let fits = terms.serve(operator, side)
                && sides[side].is_same(&layout.keys[place].shifted(self.first))
                && !other_side.reads(|slot| self.slots().contains(&slot))
                && !other_side.is_volatile();
            fits.then_some(IndexedTest { index, place, terms, operator, other_side })
        })
    }
}
