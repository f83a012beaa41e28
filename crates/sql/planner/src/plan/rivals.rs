//! Several ways to the same rows, between which a scan chooses each time that it runs.
//!
//! Which index leads to the fewest rows depends on the parameters and on the data of the moment. So the plan keeps every
//! one that might, and remembers only which was best last time.

use std::cell::Cell;
use std::rc::Rc;

use super::expression::Expr;
use super::{Access, KeyBounds, Scan, SortKey};

/// A favourite that does well enough is still compared with its rivals in one run of this many.
const REVIEW_EVERY: u32 = 64;

#[derive(Clone, Debug, Default)]
pub struct Rivals {
    /// The likeliest first. If there is an `order`, one gives it and is always open.
    pub paths: Vec<Path>,
    /// That in which the scan gives its rows. Those of a path that has another are sorted.
    pub order: Vec<SortKey>,
    /// The place of the path that won last. A lowered plan shares this, and `runs`.
    pub favourite: Rc<Cell<usize>>,
    /// What that cost when it was last compared with the others.
    pub winning_cost: Cell<usize>,
    pub runs: Rc<Cell<u32>>,
}

/// Leads to every row that passes the scan's filter.
#[derive(Clone, Debug)]
pub struct Path {
    /// The rows of any of these, each once. There are several for an OR over different indexes.
    pub parts: Vec<Access>,
    /// The path is closed if one of these is true, as when an optional filter is switched off. They read no column.
    pub unless: Vec<Expr>,
    /// It may well lead to most of the table, so it is taken only if it is seen to end soon.
    pub is_doubtful: bool,
}

impl Rivals {
    /// Whether the next run is one to compare the paths in. A young plan does so more often.
    pub fn is_due_for_review(&self) -> bool {
        self.runs.get().is_multiple_of(REVIEW_EVERY) || self.runs.get().is_power_of_two()
    }

    /// Returns whether it [was due for review](Self::is_due_for_review).
    pub fn count_run(&self) -> bool {
        let was_due = self.is_due_for_review();
        self.runs.update(|runs| runs.wrapping_add(1));
        was_due
    }

    pub(crate) fn expressions(&mut self) -> impl Iterator<Item = &mut Expr> {
        self.paths.iter_mut().flat_map(|Path { parts, unless, .. }| {
            parts.iter_mut().flat_map(|part| &mut part.ranges).flat_map(KeyBounds::expressions).chain(unless)
        })
    }
}

impl Path {
    pub fn is_ordered(&self) -> bool {
        matches!(&self.parts[..], [only] if only.ordered)
    }

    pub fn asks_every_bucket(&self, scan: &Scan) -> bool {
        self.parts.iter().any(|part| part.asks_every_bucket(scan))
    }
}

impl Access {
    /// Has it lead to the rows of `other` as well, which must be of the same index. They then come in no order.
    pub(crate) fn widen_to(&mut self, other: Access) {
        let Access { index, ranges, later_limits, ordered: _, reverse: _ } = other;
        assert_eq!(self.index, index, "only parts of one index can be read together");
        if self.ranges.is_empty() || ranges.is_empty() {
            self.ranges.clear();
        } else {
            self.ranges.extend(ranges);
        }
        self.later_limits.retain(|limit| later_limits.contains(limit));
        (self.ordered, self.reverse) = (false, false);
    }

    /// What all of its rows must [overlap](KeyBounds::overlapped), if it is free to read them backwards.
    #[inline]
    pub fn overlapped(&self) -> Option<&Expr> {
        let first = self.ranges.first()?.overlapped.as_ref().filter(|_| !self.ordered)?;
        self.ranges.iter().all(|range| range.overlapped.as_ref() == Some(first)).then_some(first)
    }

    /// A range of integers with two ends is taken to be short, and so to be read value by value.
    pub fn asks_every_bucket(&self, scan: &Scan) -> bool {
        if scan.layout.indexes[self.index].spread.common_home().is_some() {
            return false;
        }
        let is_short = |range: &KeyBounds| range.limits.len() > 1 && range.limits[0].1.ty.is_integer();
        self.ranges.is_empty() || self.ranges.iter().any(|range| range.prefix.is_empty() && !is_short(range))
    }
}
