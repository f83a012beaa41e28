//! A partitioned table as a statement sees it: one table whose rows are stored in its *leaves*.
//!
//! Its layout has the parent's columns, then unused places up to the width of the widest leaf, then the hidden key of a
//! leaf that has no other, and last the oid of the row's leaf. So joins, locks, policies and RETURNING need not know of partitions.

use std::rc::Rc;

use catalog::Oid;
use protocol::Key;
use types::{Environment, Error, Result, Value, code};

use super::expression::{Comparison, Expr, Slot};
use super::router::{Restriction, Router, key_of};
use super::{Layout, SortKey};

#[derive(Debug)]
pub struct Family {
    pub root: Fork,
    /// By oid.
    pub leaves: Vec<Leaf>,
    /// The place of a row's `tableoid`, which is the last.
    pub oid_place: usize,
}

/// A partitioned table within a family.
#[derive(Debug)]
pub struct Fork {
    pub layout: Rc<Layout>,
    pub router: Rc<Router>,
    /// The router's, over the family's places.
    pub keys: Vec<Expr>,
    /// In step with the router's partitions.
    pub branches: Vec<Branch>,
}

#[derive(Debug)]
pub enum Branch {
    /// Its place among the leaves.
    Leaf(usize),
    Fork(Fork),
}

#[derive(Debug)]
pub struct Leaf {
    pub layout: Rc<Layout>,
    /// The place of each value in the family's row, and in the leaf's own.
    pub places: Vec<(usize, usize)>,
    /// Every column has the same place in both.
    pub is_in_place: bool,
    /// For each of the parent's indexes, the place of the leaf's copy.
    pub indexes: Vec<Option<usize>>,
}

/// Gives the rows of its inputs, which scan the leaves of a family into the same slots.
#[derive(Clone, Debug)]
pub struct Partitions {
    pub layout: Rc<Layout>,
    pub family: Rc<Family>,
    pub first: Slot,
    /// As [`super::Scan::policy`].
    pub policy: Vec<Expr>,
    pub tests: Vec<KeyTest>,
    /// Unless this is empty, each input comes in this order, and they are merged.
    pub order: Vec<SortKey>,
}

/// A condition on a partition key, by which leaves are passed over.
#[derive(Clone, Debug)]
pub struct KeyTest {
    /// One of some [`Fork::keys`].
    pub key: Expr,
    /// `None` for IS NULL.
    pub comparison: Option<Comparison>,
    pub value: Expr,
    /// The value is an array, of which any element will do.
    pub is_list: bool,
}

impl Leaf {
    pub fn own_row(&self, row: &[Value]) -> Vec<Value> {
        let mut own = vec![Value::Null; self.layout.width()];
        self.places.iter().for_each(|&(shared, place)| own[place].clone_from(&row[shared]));
        own
    }

    pub fn own_place(&self, shared: usize) -> Option<usize> {
        self.places.iter().find(|it| it.0 == shared).map(|it| it.1)
    }

    /// Those of its `places` that differ.
    pub fn moves(&self) -> impl Iterator<Item = (usize, usize)> {
        self.places.iter().copied().filter(|(shared, own)| shared != own)
    }
}

impl Family {
    pub fn shared_row(&self, leaf: &Leaf, own: &[Value]) -> Vec<Value> {
        let mut row = vec![Value::Null; self.oid_place + 1];
        leaf.places.iter().for_each(|&(shared, place)| row[shared].clone_from(&own[place]));
        row[self.oid_place] = leaf.layout.table.oid.into();
        row
    }

    /// The one that a row says it is in.
    pub fn leaf_of(&self, row: &[Value]) -> &Leaf {
        let oid = row[self.oid_place].int() as Oid;
        &self.leaves[self
            .leaves
            .binary_search_by_key(&oid, |leaf| leaf.layout.table.oid)
            .expect("a row names its leaf")]
    }

    /// The one that stores rows under such a key.
    pub fn leaf_at(&self, key: &Key) -> &Leaf {
        &self.leaves[self.place_at(key).expect("the key is a leaf's")]
    }

    /// The place of that leaf, unless the key is of another table.
    pub fn place_at(&self, key: &Key) -> Option<usize> {
        self.leaves.iter().position(|leaf| key.table() == Some(leaf.layout.indexes[0].storage))
    }

    #[cold]
    pub(super) fn row_key(&self, row: &[Value], scratch: &mut Vec<u8>) -> Key {
        let leaf = self.leaf_of(row);
        leaf.layout.row_key(&leaf.own_row(row), scratch)
    }

    /// The one that a row belongs in.
    pub fn route(&self, row: &[Value], environment: &dyn Environment) -> Result<&Leaf> {
        let mut fork = &self.root;
        loop {
            match fork
                .router
                .route(&key_of(&fork.keys, row, environment)?)?
                .map(|place| &fork.branches[place])
            {
                Some(Branch::Leaf(place)) => return Ok(&self.leaves[*place]),
                Some(Branch::Fork(next)) => fork = next,
                None => {
                    let name = &fork.layout.table.name;
                    return Err(Error::new(
                        code::CHECK_VIOLATION,
                        format!("no partition of relation \"{name}\" found for row"),
                    )
                    .with_table(name));
                }
            }
        }
    }
}

impl Fork {
    /// Itself and all below it.
    pub fn forks(&self) -> Vec<&Fork> {
        let below = self
            .branches
            .iter()
            .flat_map(|it| if let Branch::Fork(fork) = it { fork.forks() } else { Vec::new() });
        [self].into_iter().chain(below).collect()
    }

    /// Adds the places of the leaves that may have rows which pass the `tests`, each of which comes with its values.
    pub fn add_candidates(&self, tests: &[(&KeyTest, Vec<Value>)], leaves: &mut Vec<usize>) -> Result<()> {
        let on_key = |key: &Expr| -> Vec<Restriction> {
            tests
                .iter()
                .filter(|it| it.0.key.is_same(key))
                .map(|(test, values)| (test.comparison, &values[..]))
                .collect()
        };
        let mut wanted = vec![true; self.branches.len()];
        self.router.prune(&Vec::from_iter(self.keys.iter().map(on_key)), &mut wanted)?;
        for (branch, _) in self.branches.iter().zip(wanted).filter(|it| it.1) {
            match branch {
                Branch::Leaf(place) => leaves.push(*place),
                Branch::Fork(fork) => fork.add_candidates(tests, leaves)?,
            }
        }
        Ok(())
    }
}
