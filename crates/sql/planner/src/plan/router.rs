//! Which partition a row belongs in, and which partitions may have the rows that a statement wants.

use std::collections::BTreeMap;
use std::rc::Rc;

use catalog::{BoundValue, PartitionBound, PartitionStrategy, Partitioning, literal_value};
use types::{Collation, Environment, Error, Result, Value, code};

use super::Layout;
use super::expression::{Comparison, Expr};

/// One column of a range's bound, or of a row's key. Text that has a collation is its sort key.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Edge {
    Least,
    At(Value),
    Greatest,
}

/// The bounds of one table's partitions, which it knows by their places in [`Partitioning::partitions`].
#[derive(Debug)]
pub struct Router {
    /// Over the table's own columns.
    pub keys: Vec<Expr>,
    pub collations: Vec<Option<Collation>>,
    strategy: PartitionStrategy,
    listed: BTreeMap<Value, usize>,
    /// In order.
    ranges: Vec<(Vec<Edge>, Vec<Edge>, usize)>,
    /// Each after its modulus and its remainder.
    hashed: Vec<(u64, u64, usize)>,
    default: Option<usize>,
}

/// One step of the way from a partition's highest ancestor down to it.
#[derive(Clone, Debug)]
pub struct Membership {
    pub router: Rc<Router>,
    /// The router's, over the partition's own columns.
    pub keys: Vec<Expr>,
    pub place: usize,
}

/// A key compares so with one of these values. With no comparison, it is NULL.
pub type Restriction<'a> = (Option<Comparison>, &'a [Value]);

impl Router {
    /// Fails if two partitions overlap.
    pub(crate) fn new(
        partitioning: &Partitioning,
        keys: Vec<Expr>,
        collations: Vec<Option<Collation>>,
    ) -> Result<Router> {
        let (strategy, (listed, ranges, hashed, default)) = (partitioning.strategy, Default::default());
        let (mut router, mut overlap) =
            (Router { keys, collations, strategy, listed, ranges, hashed, default }, false);
        for (place, (_, bound)) in governor::paced(&partitioning.partitions).enumerate() {
            match bound {
                PartitionBound::Default => overlap |= router.default.replace(place).is_some(),
                PartitionBound::List(values) => {
                    for value in values {
                        let BoundValue::Cell(cell) = value else { continue };
                        let value = literal_value(router.keys[0].ty, cell)?;
                        overlap |= router.listed.insert(value, place).is_some_and(|other| other != place);
                    }
                }
                PartitionBound::Range(from, to) => {
                    router.ranges.push((router.edges(from)?, router.edges(to)?, place))
                }
                &PartitionBound::Hash { modulus, remainder } => {
                    let (modulus, remainder) = (u64::from(modulus), u64::from(remainder));
                    for &(other, its_remainder, _) in governor::paced(&router.hashed) {
                        let least = other.min(modulus);
                        if other.max(modulus) % least != 0 {
                            return Err(invalid(
                                "every hash partition modulus must be a factor of the next larger modulus",
                            ));
                        }
                        overlap |= remainder % least == its_remainder % least;
                    }
                    router.hashed.push((modulus, remainder, place));
                }
            }
        }
        router.ranges.sort();
        if router.ranges.iter().any(|(from, to, _)| from >= to) {
            return Err(invalid("empty range bound specified for partition"));
        } else if overlap || router.ranges.windows(2).any(|pair| pair[0].1 > pair[1].0) {
            return Err(invalid("the partition would overlap another"));
        }
        Ok(router)
    }

    fn edges(&self, bound: &[BoundValue]) -> Result<Vec<Edge>> {
        let edge = |(place, value): (usize, &BoundValue)| match value {
            BoundValue::Least => Ok(Edge::Least),
            BoundValue::Cell(cell) => self.edge(place, &literal_value(self.keys[place].ty, cell)?),
            BoundValue::Greatest => Ok(Edge::Greatest),
        };
        bound.iter().enumerate().map(edge).collect()
    }

    fn edge(&self, place: usize, value: &Value) -> Result<Edge> {
        self.collations[place].map_or_else(|| Ok(value.clone()), |it| it.sort_key(value)).map(Edge::At)
    }

    pub fn route(&self, key: &[Value]) -> Result<Option<usize>> {
        let found = match self.strategy {
            PartitionStrategy::List => self.listed.get(&key[0]).copied(),
            PartitionStrategy::Hash => {
                let hash = types::partition_hash(key);
                self.hashed.iter().find(|(modulus, remainder, _)| hash % modulus == *remainder).map(|it| it.2)
            }
            PartitionStrategy::Range if key.iter().any(Value::is_null) => None,
            PartitionStrategy::Range => {
                let key = key
                    .iter()
                    .enumerate()
                    .map(|(place, it)| self.edge(place, it))
                    .collect::<Result<Vec<_>>>()?;
                let begun = &self.ranges[..self.ranges.partition_point(|range| range.0 <= key)];
                begun.last().filter(|range| key < range.1).map(|range| range.2)
            }
        };
        Ok(found.or(self.default))
    }

    /// Unmarks the partitions that can have no row which meets the `restrictions` on each key.
    pub fn prune(&self, restrictions: &[Vec<Restriction>], wanted: &mut [bool]) -> Result<()> {
        let mut keep_only = |kept: Vec<usize>| {
            let kept = std::collections::BTreeSet::from_iter(kept);
            wanted.iter_mut().enumerate().for_each(|(place, wanted)| *wanted &= kept.contains(&place));
        };
        let only_value = |own: &Vec<Restriction>| {
            own.iter().find_map(|it| {
                if let (Some(Comparison::Equal), [value]) = it { Some(value.clone()) } else { None }
            })
        };
        if let Some(key) = restrictions.iter().map(only_value).collect::<Option<Vec<_>>>() {
            keep_only(Vec::from_iter(self.route(&key)?));
            return Ok(());
        }
        for &(comparison, values) in &restrictions[0] {
            let mut kept = Vec::new();
            match comparison {
                None | Some(Comparison::Equal) if self.keys.len() == 1 => {
                    for value in governor::paced(values) {
                        kept.extend(self.route(std::slice::from_ref(value))?);
                    }
                }
                // Under a collation, a comparison of the values themselves is not one in the order of the bounds.
                Some(comparison)
                    if self.strategy != PartitionStrategy::Hash
                        && (self.collations[0].is_none() || !comparison.orders()) =>
                {
                    kept.extend(self.default);
                    for value in values {
                        self.add_those_around(comparison, value, &mut kept)?;
                    }
                }
                _ => continue,
            }
            keep_only(kept);
        }
        if let Some(default) = self.default.filter(|_| self.ranges_cover(&restrictions[0])) {
            wanted[default] = false;
        }
        Ok(())
    }

    /// Whether the only key is held between two values, and the ranges leave no gap there.
    fn ranges_cover(&self, restrictions: &[Restriction]) -> bool {
        use Comparison::*;
        let limit = |wanted: [Comparison; 2]| {
            restrictions.iter().find_map(|it| match *it {
                (Some(comparison), [value]) if wanted.contains(&comparison) => {
                    Some((comparison, Edge::At(value.clone())))
                }
                _ => None,
            })
        };
        let ([None], Some((_, low)), Some((comparison, high))) =
            (&self.collations[..], limit([Greater, GreaterOrEqual]), limit([Less, LessOrEqual]))
        else {
            return false;
        };
        let gap = governor::paced(&self.ranges).fold(&low, |reached, (from, to, _)| {
            if from[0] <= *reached { reached.max(&to[0]) } else { reached }
        });
        high < *gap || high == *gap && comparison == Less
    }

    /// Adds the partitions in which the first key may compare so with `value`.
    fn add_those_around(&self, comparison: Comparison, value: &Value, kept: &mut Vec<usize>) -> Result<()> {
        kept.extend(
            governor::paced(&self.listed).filter(|it| comparison.holds(it.0.cmp(value))).map(|it| *it.1),
        );
        let value = self.edge(0, value)?;
        for (from, to, place) in governor::paced(&self.ranges) {
            // With more keys, the first may equal its upper bound.
            let reaches_it = value < to[0] || value == to[0] && to.len() > 1;
            let may_have = match comparison {
                Comparison::Less => from[0] < value,
                Comparison::LessOrEqual => from[0] <= value,
                Comparison::Greater => value < to[0],
                Comparison::GreaterOrEqual => reaches_it,
                Comparison::Equal => from[0] <= value && reaches_it,
                Comparison::NotEqual => true,
            };
            kept.extend(may_have.then_some(*place));
        }
        Ok(())
    }
}

pub fn key_of(keys: &[Expr], row: &[Value], environment: &dyn Environment) -> Result<Vec<Value>> {
    keys.iter().map(|key| key.compute(row, environment)).collect()
}

impl Layout {
    /// Whether a row belongs in this table, as far as its being a partition goes.
    #[inline]
    pub fn is_home_of(&self, row: &[Value], environment: &dyn Environment) -> Result<bool> {
        for Membership { router, keys, place } in &self.lineage {
            if router.route(&key_of(keys, row, environment)?)? != Some(*place) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

fn invalid(message: impl Into<String>) -> Error {
    Error::new(code::INVALID_OBJECT_DEFINITION, message)
}
