//! Writes through a partitioned table. The statement works on rows of the [family's shape](planner::plan::Family), and only
//! here do they become those of a leaf: for its triggers and constraints, and when they are gathered.

use std::rc::Rc;

use catalog::{Event, IndexKind, ReferentialAction};
use context::failure::Outcome;
use planner::plan::{Family, Layout, Leaf, OnConflict, Write};
use protocol::{Key, TableId};
use types::{Result, Value};

use super::apply::{Change, Changes, complete_update};
use crate::Execution;
use crate::routine::trigger::Operation;

fn operation(leaf: &Leaf, event: Event, assigned: &[usize]) -> Operation {
    let assigned = assigned.iter().filter_map(|&place| leaf.own_place(place)).collect();
    Operation { layout: leaf.layout.clone(), event, assigned }
}

impl Execution<'_> {
    /// Finds the leaf of a new row, and passes the row through that leaf's BEFORE triggers and all checks.
    pub(super) async fn routed_change(
        &self,
        write: &Write,
        family: &Family,
        old: Option<Vec<Value>>,
        mut new: Vec<Value>,
    ) -> Outcome<Option<Change>> {
        let pass_triggers = async |leaf, event, old: Option<&[Value]>, new: Vec<Value>| -> Outcome<_> {
            let (operation, old) =
                (operation(leaf, event, &write.assigned()), old.map(|old| leaf.own_row(old)));
            Ok(match self.before_row(&operation, old, Some(new), &|_| false, Some(write)).await? {
                Some(Change::Row { new, .. }) => new,
                _ => None,
            })
        };
        let mut placed = None;
        if let Some(old) = &old {
            let leaf = family.leaf_of(old);
            let Some(own) = pass_triggers(leaf, Event::Update, Some(old), leaf.own_row(&new)).await? else {
                return Ok(None);
            };
            if leaf.layout.is_home_of(&own, self.context)? {
                placed = Some((leaf, own));
            } else {
                self.require_movable(&leaf.layout)?;
                new = family.shared_row(leaf, &own);
                if self.deleted_from_leaf(family, old.clone()).await?.is_none() {
                    return Ok(None);
                }
            }
        }
        if placed.is_none() {
            let (leaf, own) = self.place(family, &new)?;
            placed = pass_triggers(leaf, Event::Insert, None, own).await?.map(|own| (leaf, own));
        }
        // As in PostgreSQL, a row that has left its partition is gone if a trigger keeps it out of the next.
        let Some((leaf, mut own)) = placed else {
            return Ok(old.map(|old| Change::Row { old: Some(old), new: None }));
        };
        let (new, checks) =
            (family.shared_row(leaf, &own), write.checks.as_ref().expect("a routed write has checks"));
        self.assert_of(write, &new, if old.is_some() { &checks.updated } else { &checks.inserted }).await?;
        complete_update(&leaf.layout, &mut own, self.context, |_| false, |_| false)?;
        self.assert_of(write, &new, &checks.in_views).await?;
        Ok(Some(Change::Row { old, new: Some(new) }))
    }

    /// The same for a row of `COPY`, to which no policy applies.
    pub(crate) async fn routed_copy(&self, family: &Family, new: Vec<Value>) -> Outcome<Option<Change>> {
        let (leaf, own) = self.place(family, &new)?;
        let operation = operation(leaf, Event::Insert, &[]);
        Ok(match self.before_row(&operation, None, Some(own), &|_| false, None).await? {
            Some(Change::Row { new: Some(own), .. }) => {
                Some(Change::Row { old: None, new: Some(family.shared_row(leaf, &own)) })
            }
            _ => None,
        })
    }

    /// The leaf of a row that is new to it, and the row as that leaf has it.
    fn place<'f>(&self, family: &'f Family, new: &[Value]) -> Result<(&'f Leaf, Vec<Value>)> {
        let leaf = family.route(new, self.context)?;
        let mut own = leaf.own_row(new);
        if leaf.layout.table.indexes[0].kind == IndexKind::RowId {
            own[leaf.layout.key[0]] = self.context.services.row_id();
        }
        Ok((leaf, own))
    }

    /// To its foreign keys a move is a deletion, which must not set off what an update would not.
    fn require_movable(&self, leaf: &Layout) -> Result<()> {
        let acts = |action| !matches!(action, ReferentialAction::NoAction | ReferentialAction::Restrict);
        let has_action =
            leaf.is_referenced
                && self.context.catalog().references_to(leaf.table.oid).any(|(_, key)| {
                    key.parent != leaf.table.oid && (acts(key.on_delete) || acts(key.on_update))
                });
        parser::refuse([(
            has_action,
            "moving a row between partitions to which a foreign key with an action refers",
        )])
    }

    /// `None` if a trigger of its leaf keeps the row.
    pub(super) async fn deleted_from_leaf(
        &self,
        family: &Family,
        old: Vec<Value>,
    ) -> Outcome<Option<Change>> {
        let leaf = family.leaf_of(&old);
        let change = self
            .before_row(
                &operation(leaf, Event::Delete, &[]),
                Some(leaf.own_row(&old)),
                None,
                &|_| false,
                None,
            )
            .await?;
        Ok(change.map(|_| Change::Row { old: Some(old), new: None }))
    }

    #[cold]
    pub(super) fn gather_in_leaves(&self, family: &Family, assigned: &[usize], change: Change) {
        // Its policies and its triggers for the statement have had their say.
        self.transaction.guard_schema(TableId(family.root.layout.table.oid));
        let (old, new) = match change {
            Change::Row { old, new } => (old, new),
            Change::Add { ref key, .. } => return self.gather(&family.leaf_at(key).layout, None, change),
        };
        let gather = |leaf: &Leaf, event, old: Option<&[Value]>, new: Option<&[Value]>| {
            let operation =
                (!leaf.layout.table.triggers.is_empty()).then(|| Rc::new(operation(leaf, event, assigned)));
            let [old, new] = [old, new].map(|row| row.map(|row| leaf.own_row(row)));
            self.gather(&leaf.layout, operation.as_ref(), Change::Row { old, new });
        };
        let [old, new] = [&old, &new].map(|row| row.as_deref().map(|row| (family.leaf_of(row), row)));
        if let (Some((from, old)), Some((to, new))) = (old, new) {
            if std::ptr::eq(from, to) {
                return gather(from, Event::Update, Some(old), Some(new));
            } else if self.context.locks_keys() {
                // Whoever waits for the row follows it, as to any other new key.
                let [from, to] = [(from, old), (to, new)]
                    .map(|(leaf, row)| leaf.layout.row_key(&leaf.own_row(row), &mut Vec::new()));
                self.crossings.borrow_mut().push(self.transaction.begin_crossing(from, to));
            }
        }
        old.inspect(|(leaf, row)| gather(leaf, Event::Delete, Some(row), None));
        new.inspect(|(leaf, row)| gather(leaf, Event::Insert, None, Some(row)));
    }

    /// Must come once all that was gathered for a table has been written. Tells of the rows that came from other partitions.
    #[inline]
    pub(crate) fn end_crossings_to(&self, leaf: &Layout) {
        let mut crossings = self.crossings.borrow_mut();
        if !crossings.is_empty() {
            let arrived = crossings.extract_if(.., |it| it.to.table() == Some(leaf.indexes[0].storage));
            arrived.for_each(|crossing| self.transaction.end_crossing(crossing));
        }
    }

    /// The keys in its leaf's indexes by which an upsert's `row` may conflict.
    pub(super) fn arbiter_keys_in_leaf(
        &self,
        family: &Family,
        clause: &OnConflict,
        row: &[Value],
    ) -> Outcome<Vec<(usize, Key)>> {
        let (leaf, mut keys) = (family.leaf_of(row), Vec::new());
        let own = leaf.own_row(row);
        for (index, definition) in leaf.layout.table.indexes.iter().enumerate() {
            let is_named = clause.arbiters.iter().any(|&arbiter| leaf.indexes[arbiter] == Some(index));
            if definition.is_unique() && (clause.names_no_key || is_named) {
                let entry = leaf.layout.entry(index, &own, self.context, &mut Vec::new())?;
                keys.extend(entry.filter(|entry| entry.unique).map(|entry| (index, entry.key)));
            }
        }
        Ok(keys)
    }
}

/// The row that is `stored` at `key`, in the shape of `layout`.
pub(super) fn decode_found(layout: &Layout, key: &Key, stored: &[u8]) -> Result<Vec<Value>> {
    let Some(family) = &layout.family else { return layout.decode_all(stored) };
    let leaf = family.leaf_at(key);
    Ok(family.shared_row(leaf, &leaf.layout.decode_all(stored)?))
}

/// Those of `changes`, in the family's shape. There are none unless the changes are of one of its leaves.
pub(super) fn new_rows(family: &Family, changes: &Changes) -> Vec<Vec<Value>> {
    let Some(leaf) = family.leaves.iter().find(|it| it.layout.table.oid == changes.layout.table.oid) else {
        return Vec::new();
    };
    let shared = |change: &Change| {
        if let Change::Row { new: Some(row), .. } = change {
            Some(family.shared_row(leaf, row))
        } else {
            None
        }
    };
    governor::paced(&changes.rows).filter_map(shared).collect()
}
