//! Reads a partitioned table: the leaves that may have the rows, one after another or merged in order.

use std::rc::Rc;

use context::failure::Outcome;
use planner::plan::{Leaf, Partitions, Plan, SortKey};
use types::Value;

use super::sort::compare_by;
use crate::{Cursor, Execution};

impl Execution<'_> {
    pub(crate) async fn partitions(&self, node: &Partitions, inputs: &[Plan]) -> Outcome<()> {
        self.use_definitions(&node.layout);
        let wanted = self.prune(node).await?;
        self.read_leaves(node, inputs, wanted).await
    }

    /// The places of the leaves that may have rows which pass the node's tests.
    pub(crate) async fn prune(&self, node: &Partitions) -> Outcome<Vec<usize>> {
        let (mut tests, mut wanted) = (Vec::new(), Vec::new());
        for test in &node.tests {
            let values = match self.evaluate(&test.value).await? {
                Value::Null if test.comparison.is_some() => Vec::new(),
                list if test.is_list => list.elements(),
                value => vec![value],
            };
            tests.push((test, values));
        }
        node.family.root.add_candidates(&tests, &mut wanted)?;
        if let Some(profile) = &self.profile {
            profile.borrow_mut().leaves.entry(node).or_default().extend(&wanted);
        }
        Ok(wanted)
    }

    async fn read_leaves(&self, node: &Partitions, inputs: &[Plan], wanted: Vec<usize>) -> Outcome<()> {
        if wanted.len() > 1 && !node.order.is_empty() {
            return self.merge_leaves(node, inputs, wanted).await;
        }
        for place in wanted {
            let mut cursor = self.open(&inputs[place]);
            while self.next_in_leaf(node, &node.family.leaves[place], &mut cursor).await? {
                self.emit().await;
            }
        }
        Ok(())
    }

    /// Leaves the row in the frame, in the family's shape.
    async fn next_in_leaf(&self, node: &Partitions, leaf: &Leaf, cursor: &mut Cursor<'_>) -> Outcome<bool> {
        self.within_leaf(node, leaf, cursor.next()).await
    }

    /// The same for any way to get the `next` row of a leaf.
    pub(super) async fn within_leaf(
        &self,
        node: &Partitions,
        leaf: &Leaf,
        next: impl Future<Output = Outcome<bool>>,
    ) -> Outcome<bool> {
        // The leaf's own conditions may read it.
        self.set(node.first + node.family.oid_place, leaf.layout.table.oid.into());
        let has_row = next.await?;
        let moved = Vec::from_iter(leaf.moves().map(|(shared, own)| (shared, self.get(node.first + own))));
        moved.into_iter().for_each(|(shared, value)| self.set(node.first + shared, value));
        Ok(has_row)
    }

    async fn merge_leaves(&self, node: &Partitions, inputs: &[Plan], wanted: Vec<usize>) -> Outcome<()> {
        let order = SortKey::among(&node.order, &Vec::from_iter(node.layout.slots(node.first)));
        let mut unread = Vec::from_iter(
            wanted.into_iter().map(|place| (&node.family.leaves[place], self.open(&inputs[place]))),
        );
        // The next row of each leaf. The first in order is last.
        let mut heads = Vec::<(Rc<[Value]>, _)>::new();
        loop {
            while let Some((leaf, mut cursor)) = unread.pop() {
                if self.next_in_leaf(node, leaf, &mut cursor).await? {
                    let row = Rc::<[Value]>::from(&self.frame.borrow()[node.layout.slots(node.first)]);
                    let place = heads.partition_point(|head| compare_by(&order, &head.0, &row).is_gt());
                    heads.insert(place, (row, (leaf, cursor)));
                }
            }
            let Some((row, source)) = heads.pop() else { return Ok(()) };
            self.set_row(node.first, &row);
            self.emit().await;
            unread.push(source);
        }
    }
}
