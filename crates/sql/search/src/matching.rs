//! Whether a document matches a query, and where.

use crate::{Node, Operator, Query, Term, Vector};

/// A text, or a stretch of one, in which words can be looked up.
pub(crate) trait Document {
    /// In any order. `None` if the term occurs at places that are unknown.
    fn places(&self, term: &Term) -> Option<Vec<i32>>;

    fn contains(&self, term: &Term) -> bool {
        self.places(term).is_none_or(|places| !places.is_empty())
    }
}

/// Where a part of a phrase matches.
#[derive(Clone, Default)]
pub(crate) struct Matches {
    /// The positions at which it ends, in order.
    pub ends: Vec<i32>,
    /// It matches everywhere except there.
    pub is_inverted: bool,
    /// How far before its end it starts.
    pub width: i32,
}

impl Matches {
    pub fn ending_at(mut ends: Vec<i32>, width: i32) -> Matches {
        governor::work(1 + ends.len());
        ends.sort();
        ends.dedup();
        Matches { ends, is_inverted: false, width }
    }

    pub fn exist(&self) -> bool {
        self.is_inverted || !self.ends.is_empty()
    }

    fn has(&self, end: i32) -> bool {
        self.ends.binary_search(&end).is_ok() != self.is_inverted
    }

    #[inline(never)]
    fn combine(operator: Operator, left: &Matches, right: &Matches) -> Matches {
        let holds = |left, right| if operator == Operator::Or { left || right } else { left && right };
        if !holds(left.exist(), right.exist()) {
            return Matches::default();
        }
        let [left_width, right_width] = [left, right].map(|side| if side.exist() { side.width } else { 0 });
        // The sides of AND and OR start together. A shift says how far a side ends before the whole does.
        let (width, right_shift) = match operator {
            Operator::FollowedBy(distance) => (left_width + i32::from(distance) + right_width, 0),
            _ => (left_width.max(right_width), (left_width - right_width).max(0)),
        };
        let left_shift = width - left_width;
        let is_inverted = holds(left.is_inverted, right.is_inverted);
        let ends = left
            .ends
            .iter()
            .map(|end| end + left_shift)
            .chain(right.ends.iter().map(|end| end + right_shift));
        let ends =
            ends.filter(|end| holds(left.has(end - left_shift), right.has(end - right_shift)) != is_inverted);
        Matches { is_inverted, ..Matches::ending_at(ends.collect(), width) }
    }
}

impl Node<'_> {
    pub(crate) fn is_in(&self, document: &(impl Document + ?Sized)) -> bool {
        governor::work(1);
        match self {
            Node::Term(term) => document.contains(term),
            Node::Not(inner) => !inner.is_in(document),
            Node::Pair(Operator::And, sides) => sides[0].is_in(document) && sides[1].is_in(document),
            Node::Pair(Operator::Or, sides) => sides[0].is_in(document) || sides[1].is_in(document),
            Node::Pair(Operator::FollowedBy(_), _) => self.locate(document).is_some_and(|it| it.exist()),
        }
    }

    /// `None` if that depends on positions that the document lacks.
    pub(crate) fn locate(&self, document: &(impl Document + ?Sized)) -> Option<Matches> {
        match self {
            Node::Term(term) => Some(Matches::ending_at(document.places(term)?, 0)),
            Node::Not(inner) => {
                inner.locate(document).map(|it| Matches { is_inverted: !it.is_inverted, ..it })
            }
            Node::Pair(operator, sides) => {
                let (left, right) = (sides[0].locate(document), sides[1].locate(document));
                if *operator != Operator::Or && left.iter().chain(&right).any(|side| !side.exist()) {
                    return Some(Matches::default());
                }
                Some(Matches::combine(*operator, &left?, &right?))
            }
        }
    }
}

impl Document for Vector<'_> {
    fn places(&self, term: &Term) -> Option<Vec<i32>> {
        let found = self.find(term);
        let accepted = found.iter().flat_map(|it| &it.positions).filter(|it| term.accepts(it.weight));
        governor::paced(found)
            .all(|it| !it.positions.is_empty())
            .then(|| accepted.map(|it| it.place.into()).collect())
    }

    fn contains(&self, term: &Term) -> bool {
        governor::paced(self.find(term))
            .any(|it| it.positions.is_empty() || it.positions.iter().any(|it| term.accepts(it.weight)))
    }
}

impl Query<'_> {
    pub fn matches(&self, vector: &Vector) -> bool {
        self.0.as_ref().is_some_and(|root| root.is_in(vector))
    }
}
