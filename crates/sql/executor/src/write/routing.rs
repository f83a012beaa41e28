//! Writes through a partitioned table. The statement works on rows of the [family's shape](planner::plan::Family), and only
//! here do they become those of a leaf: for its triggers and constraints, and when they are gathered.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use catalog::{Column, Event, ForeignKey, IndexKind, Oid, ReferentialAction};
use context::failure::Outcome;
use planner::plan::{Action, Family, Layout, Leaf, Write};
use protocol::{Key, Seldom, TableId};
use transaction::Crossing;
use types::{Result, Value};

use super::apply::{Change, complete_update};
use super::foreign::key_of;
use crate::Execution;
use crate::routine::trigger::Operation;

/// The values that a key has after a move, by those that it had before.
type NewKeys = BTreeMap<Vec<Value>, Vec<Value>>;

/// The rows that a statement is moving between partitions.
#[derive(Default)]
pub(crate) struct Crossings {
    /// Those whose deletions have been gathered, while the triggers of their new partitions run.
    departed: RefCell<Seldom<Vec<Crossing>>>,
    /// Those that have yet to be written to their new partitions. They are kept only where keys are locked.
    gathered: RefCell<Seldom<Vec<Crossing>>>,
    /// By the oid of each foreign key that refers to them.
    new_keys: RefCell<BTreeMap<Oid, NewKeys>>,
}

fn key_in(leaf: &Leaf, row: &[Value]) -> Key {
    leaf.layout.row_key(&leaf.own_row(row), &mut Vec::new())
}

fn operation(leaf: &Leaf, event: Event, assigned: &[usize]) -> Operation {
    let assigned =
        leaf.layout.with_generated(assigned.iter().filter_map(|&place| leaf.own_place(place)).collect());
    Operation { layout: leaf.layout.clone(), event, assigned }
}

impl Execution<'_> {
    /// Finds the leaf of a new row, and passes the row through that leaf's BEFORE triggers and all checks.
    pub(super) async fn routed_change(
        &self,
        write: &Write,
        assigned: &[usize],
        family: &Family,
        old: Option<Vec<Value>>,
        mut new: Vec<Value>,
        is_in_domain: &dyn Fn(usize) -> bool,
    ) -> Outcome<Option<Change>> {
        let may_be_old = |&(place, column): &(usize, &Column)| {
            column.domain.is_some()
                && self.context.catalog().unvalidated_checks(column.domain).next().is_some()
                && !new[place].is_null()
                && is_in_domain(place)
        };
        let old_values = write.layout.table.visible().filter(may_be_old);
        let old_values = Vec::from_iter(old_values.map(|(place, _)| (place, new[place].clone())));
        let pass_triggers = async |leaf, event, old: Option<&[Value]>, new: Vec<Value>| -> Outcome<_> {
            let (operation, old) = (operation(leaf, event, assigned), old.map(|old| leaf.own_row(old)));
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
            if let Some(old) =
                old.as_ref().filter(|_| operation(leaf, Event::Insert, &[]).has_triggers_before_row())
            {
                self.depart(write, family.leaf_of(old), old)?;
            }
            placed = pass_triggers(leaf, Event::Insert, None, own).await?.map(|own| (leaf, own));
        }
        // As in PostgreSQL, a row that has left its partition is gone if a trigger keeps it out of the next.
        let Some((leaf, mut own)) = placed else {
            if let Some(old) = old {
                self.changed.borrow_mut().insert(key_in(family.leaf_of(&old), &old));
                let named = Operation {
                    layout: write.layout.clone(),
                    event: Event::Update,
                    assigned: assigned.to_vec(),
                };
                self.gather(&write.layout, Some(&Rc::new(named)), Change::Row { old: Some(old), new: None });
            }
            return Ok(None);
        };
        let (new, checks) =
            (family.shared_row(leaf, &own), write.checks.as_ref().expect("a routed write has checks"));
        self.assert_of(write, &new, if old.is_some() { &checks.updated } else { &checks.inserted }).await?;
        let has_domains = leaf.layout.table.checks.iter().any(|it| it.from_domain.is_some());
        let kept = old.as_ref().filter(|_| has_domains).map_or(Vec::new(), |old| {
            operation(leaf, Event::Update, assigned).kept_in_domains(Some(&leaf.own_row(old)), &own)
        });
        // A trigger may pass on a value that is older than a check, but cannot make one.
        let copied = Vec::from_iter(old_values.iter().filter_map(|(shared, value)| {
            leaf.own_place(*shared).filter(|place| !kept.contains(place) && own[*place].is_identical(value))
        }));
        let is_copied = |place| copied.contains(&place);
        complete_update(&leaf.layout, &mut own, self.context, is_copied, |it| {
            is_copied(it) || kept.contains(&it)
        })?;
        self.assert_of(write, &new, &checks.in_views).await?;
        Ok(Some(Change::Row { old, new: Some(new) }))
    }

    /// Gathers the deletion of a row ahead of the rest of its move, so that the triggers of its new partition find it gone.
    fn depart(&self, write: &Write, leaf: &Leaf, row: &[Value]) -> Result<()> {
        // It may yet give the change up. PostgreSQL lets it move no row at all.
        let is_upsert = matches!(write.action, Action::Insert { .. });
        parser::refuse([(
            is_upsert,
            "ON CONFLICT DO UPDATE that moves a row to a partition with a BEFORE INSERT trigger",
        )])?;
        // Until it has a new key, it is known by its old one.
        let key = key_in(leaf, row);
        self.crossings.departed.borrow_mut().push(self.transaction.begin_crossing(key.clone(), key));
        self.gather_in_leaf(leaf, Event::Delete, &[], [Some(row), None]);
        Ok(())
    }

    /// As [`Self::routed_change`], for a row of `COPY`, to which no policy applies.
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

    /// A move is written as a deletion, which must not set off what an update would not.
    fn require_movable(&self, leaf: &Layout) -> Result<()> {
        let acts = |action| !matches!(action, ReferentialAction::NoAction | ReferentialAction::Restrict);
        if !leaf.is_referenced {
            return Ok(());
        }
        let catalog = self.context.catalog();
        for (_, key) in catalog.references_to(leaf.table.oid).filter(|(_, key)| key.parent != leaf.table.oid)
        {
            let is_on = |table| self.context.enforces(table, key, context::Side::Parent);
            let refusal = match is_on(&leaf.table) {
                true => (
                    acts(key.on_delete) || acts(key.on_update),
                    "moving a row between partitions to which a foreign key with an action refers",
                ),
                // A move answers to the partitioned table's end of the key.
                false => (
                    is_on(catalog.table(key.parent)),
                    "moving a referenced row out of a partition whose triggers are disabled",
                ),
            };
            parser::refuse([refusal])?;
        }
        Ok(())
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
        let gather = |leaf, event, old, new| self.gather_in_leaf(leaf, event, assigned, [old, new]);
        let [mut old, new] = [&old, &new].map(|row| row.as_deref().map(|row| (family.leaf_of(row), row)));
        if let (Some((from, old)), Some((to, new))) = (old, new)
            && from.layout.is_referenced
            && !std::ptr::eq(from, to)
        {
            self.note_new_keys(from, [old, new].map(|row| from.own_row(row)));
        }
        let departed = old.take_if(|(leaf, row)| self.has_departed(leaf, row));
        let mut crossing = departed.and_then(|_| self.crossings.departed.borrow_mut().pop());
        if let (Some((from, old)), Some((to, new))) = (old, new)
            && std::ptr::eq(from, to)
        {
            return gather(from, Event::Update, Some(old), Some(new));
        }
        if let Some((leaf, row)) =
            new.filter(|_| (old.is_some() || crossing.is_some()) && self.context.locks_keys())
        {
            // Whoever waits for the row follows it, as to any other new key.
            let to = key_in(leaf, row);
            crossing.iter_mut().for_each(|it| it.to = to.clone());
            let begun = old.map(|(leaf, row)| self.transaction.begin_crossing(key_in(leaf, row), to));
            self.crossings.gathered.borrow_mut().extend(crossing.or(begun));
        }
        old.inspect(|(leaf, row)| gather(leaf, Event::Delete, Some(row), None));
        new.inspect(|(leaf, row)| gather(leaf, Event::Insert, None, Some(row)));
    }

    /// A row leaves `leaf`. Only to a foreign key that names the leaf itself is that a deletion.
    fn note_new_keys(&self, leaf: &Leaf, sides: [Vec<Value>; 2]) {
        let (catalog, oid) = (self.context.catalog(), leaf.layout.table.oid);
        for (_, key) in
            catalog.references_to(oid).filter(|(_, it)| it.parent != oid && it.on_update != it.on_delete)
        {
            let [old, new] = sides.each_ref().map(|row| key_of(&key.parent_columns, row));
            self.crossings.new_keys.borrow_mut().entry(key.oid).or_default().insert(old, new);
        }
    }

    /// What has become of the `old` values of a parent of `key`, if it has moved and the key tells that from a deletion.
    pub(super) fn key_after_crossing(&self, key: &ForeignKey, old: &[Value]) -> Option<Vec<Value>> {
        self.crossings.new_keys.borrow().get(&key.oid)?.get(old).cloned()
    }

    fn gather_in_leaf(&self, leaf: &Leaf, event: Event, assigned: &[usize], sides: [Option<&[Value]>; 2]) {
        let operation =
            (!leaf.layout.table.triggers.is_empty()).then(|| Rc::new(operation(leaf, event, assigned)));
        let [old, new] = sides.map(|row| row.map(|row| leaf.own_row(row)));
        self.gather(&leaf.layout, operation.as_ref(), Change::Row { old, new });
    }

    /// Whether `row` is on its way to another partition, and has [left](Self::depart) this `leaf` already.
    pub(super) fn has_departed(&self, leaf: &Leaf, row: &[Value]) -> bool {
        self.crossings.departed.borrow().last().is_some_and(|it| it.to == key_in(leaf, row))
    }

    /// Must come once all that was gathered for a table has been written. Tells of the rows that came from other partitions.
    #[inline]
    pub(crate) fn end_crossings_to(&self, leaf: &Layout) {
        let mut crossings = self.crossings.gathered.borrow_mut();
        if !crossings.is_empty() {
            let arrived = crossings.extract_if(.., |it| it.to.table() == Some(leaf.indexes[0].storage));
            arrived.for_each(|crossing| self.transaction.end_crossing(crossing));
        }
    }
}

/// The row that is `stored` at `key`, in the shape of `layout`.
pub(super) fn decode_found(layout: &Layout, key: &Key, stored: &[u8]) -> Result<Vec<Value>> {
    let Some(family) = &layout.family else { return layout.decode_all(stored) };
    let leaf = family.leaf_at(key);
    Ok(family.shared_row(leaf, &leaf.layout.decode_all(stored)?))
}
