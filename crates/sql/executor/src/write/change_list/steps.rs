//! Turns one statement's changes of one table into steps of the change list.
//!
//! Invariant: after each step, the rows of a published table satisfy its unique indexes and exclusion constraints. A
//! subscriber checks them row by row, whereas a statement here is checked at its end.

use catalog::{Deferral, Object, Table};
use context::{Context, pace};
use planner::plan::Layout;
use protocol::{HashMap, HashSet, Key, TableId};
use transaction::{Following, Transaction};
use types::{Error, Result, Value, code};

use super::{is_watched, note_update, split_updates};
use crate::write::exclusion::Excluder;
use crate::{Change, Changes, unique_violation};

/// A larger statement is not worth putting in order for a table that probably nobody reads.
const MOST_UNWATCHED_ROWS: usize = 1 << 18;
/// About what it takes to put one row in order.
const ORDERING_BYTES: usize = 512;

/// Most updates do, and that is quickly seen.
fn keeps_unique_keys(layout: &Layout, change: &Change) -> bool {
    let [Some(old), Some(new)] = sides(change) else { return matches!(change, Change::Add { .. }) };
    let is_checked = |index: &catalog::Index| index.is_unique() || excludes_at_once(index);
    let mut unique = layout.indexes.iter().zip(&layout.table.indexes).filter(|it| is_checked(it.1));
    unique.all(|(index, _)| {
        index.predicate.is_empty()
            && index.keys.iter().all(|key| key.as_slot().is_some_and(|it| old[it] == new[it]))
    })
}

/// Whether it is that of an exclusion constraint which a subscriber checks after each row.
fn excludes_at_once(index: &catalog::Index) -> bool {
    index.exclusion.as_ref().is_some_and(|rule| rule.deferral == Deferral::NotDeferrable)
}

/// The row before and after. A delta has neither, and changes no key.
fn sides(change: &Change) -> [Option<&[Value]>; 2] {
    match change {
        Change::Row { old, new } => [old.as_deref(), new.as_deref()],
        Change::Add { .. } => [None, None],
    }
}

/// The keys that `row` has in the unique indexes of its table, but for those that cannot be computed. If it needs a new
/// entry for such a one, its write fails.
pub fn unique_keys(context: &Context, layout: &Layout, row: &[Value], scratch: &mut Vec<u8>) -> Vec<Key> {
    let unique = layout.table.indexes.iter().enumerate().filter(|it| it.1.is_unique() && it.1.ready);
    let entries = unique.filter_map(|(index, _)| layout.entry(index, row, context, scratch).ok()?);
    entries.filter(|it| it.unique).map(|it| it.key).collect()
}

/// One statement's changes to one table, on their way into the change list.
pub(super) struct Steps<'a> {
    context: &'a Context,
    transaction: &'a Transaction,
    layout: &'a Layout,
    rows: &'a [Change],
    /// The places of the rows that have been told as deleted, ahead of their own steps.
    deleted: HashSet<usize>,
    has_split: bool,
    scratch: Vec<u8>,
    /// The rows before this place have their steps.
    next: usize,
    /// `None` if no row can have to wait for another.
    hand_overs: Option<HandOvers>,
}

/// The unique values, and the room under exclusion constraints, that rows pass on to each other. Rows go by their places.
struct HandOvers {
    givers: HashMap<Key, usize>,
    taken: HashMap<usize, Vec<Key>>,
    is_begun: Vec<bool>,
    is_done: Vec<bool>,
}

impl<'a> Steps<'a> {
    /// For a table that is followed. `None` if these changes are to leave no steps.
    pub fn of(
        context: &'a Context,
        transaction: &'a Transaction,
        Changes { layout, rows }: &'a Changes,
    ) -> Result<Option<Steps<'a>>> {
        let is_successor = |table: &Table| {
            table
                .successor
                .as_ref()
                .is_some_and(|it| it.table.indexes[0].storage == layout.indexes[0].storage.0)
        };
        if matches!(context.catalog().get(layout.table.oid), Some(Object::Table(table)) if is_successor(table))
        {
            return Ok(None);
        }
        let is_worth_it = || match transaction.following(TableId(layout.table.oid)) {
            Some(Following::WhileItFits) if rows.len() * ORDERING_BYTES < governor::memory_left() => true,
            _ => is_watched(context, transaction, &layout.table),
        };
        if rows.len() > MOST_UNWATCHED_ROWS && !is_worth_it() {
            transaction.stop_following(TableId(layout.table.oid));
            return Ok(None);
        }
        let mut steps = Steps {
            context,
            transaction,
            layout,
            rows,
            deleted: HashSet::default(),
            has_split: false,
            scratch: Vec::new(),
            next: 0,
            hand_overs: None,
        };
        let has = |is_new| rows.iter().any(|change| sides(change)[usize::from(is_new)].is_some());
        if rows.len() > 1
            && has(false)
            && has(true)
            && !rows.iter().all(|change| keeps_unique_keys(layout, change))
        {
            steps.hand_overs = Some(steps.find_hand_overs()?);
        }
        Ok(Some(steps))
    }

    /// Adds the steps that the first `end` rows still lack. A row that takes a unique value, or room under an exclusion
    /// constraint, comes after the one that gives it up, wherever that stands.
    pub fn add_up_to(&mut self, end: usize) -> Result<()> {
        let mut hand_overs = self.hand_overs.take();
        for place in governor::paced(std::mem::replace(&mut self.next, end)..end) {
            match &mut hand_overs {
                Some(hand_overs) => self.add_after_givers(place, hand_overs)?,
                None => self.add(place),
            }
        }
        self.hand_overs = hand_overs;
        Ok(())
    }

    fn add(&mut self, place: usize) {
        let rows = self.rows;
        match &rows[place] {
            Change::Row { new, .. } => self.add_change(place, new.as_deref()),
            Change::Add { key, .. } => note_update(self.transaction, TableId(self.layout.table.oid), key),
        }
    }

    fn add_change(&mut self, place: usize, new: Option<&[Value]>) {
        let (layout, scratch) = (self.layout, &mut self.scratch);
        let old = sides(&self.rows[place])[0].filter(|_| !self.deleted.contains(&place));
        let [old, new] = [old, new].map(|row| row.map(|row| layout.row_key(row, scratch)));
        if old.is_some() || new.is_some() {
            self.transaction.add_step(TableId(layout.table.oid), [old, new], governor::memory_left);
        }
    }

    fn unique_keys(&mut self, row: Option<&[Value]>) -> Vec<Key> {
        row.map_or(Vec::new(), |row| unique_keys(self.context, self.layout, row, &mut self.scratch))
    }

    fn find_hand_overs(&mut self) -> Result<HandOvers> {
        let (rows, mut givers, mut taken) = (self.rows, HashMap::default(), HashMap::default());
        for (place, change) in rows.iter().enumerate() {
            pace(1);
            let [old, new] = sides(change);
            let (old, mut new) = (self.unique_keys(old), self.unique_keys(new));
            givers.extend(old.iter().filter(|key| !new.contains(key)).map(|key| (key.clone(), place)));
            new.retain(|key| !old.contains(key));
            taken.extend(Some((place, new)).filter(|it| !it.1.is_empty()));
        }
        let layout = self.layout;
        for (index, _) in layout.table.indexes.iter().enumerate().filter(|it| excludes_at_once(it.1)) {
            let Some(excluder) = Excluder::new(self.context, self.transaction, layout, index) else {
                continue;
            };
            for (taker, giver) in excluder.hand_overs(&Vec::from_iter(rows.iter().map(sides)))? {
                // It stands for the room that the giver leaves.
                let key = Key::new(0, layout.indexes[index].storage, &giver.to_be_bytes());
                taken.entry(taker).or_default().push(key.clone());
                givers.insert(key, giver);
            }
        }
        Ok(HandOvers { givers, taken, is_begun: vec![false; rows.len()], is_done: vec![false; rows.len()] })
    }

    fn add_after_givers(&mut self, first: usize, hand_overs: &mut HandOvers) -> Result<()> {
        let HandOvers { givers, taken, is_begun, is_done } = hand_overs;
        let mut waiting = Vec::from_iter(Some(first).filter(|_| !is_begun[first]));
        while let Some(&place) = waiting.last() {
            pace(1);
            is_begun[place] = true;
            let Some(key) = taken.get_mut(&place).and_then(Vec::pop) else {
                self.add(place);
                is_done[place] = true;
                waiting.pop();
                continue;
            };
            match givers.get(&key) {
                Some(&giver) if !is_begun[giver] => waiting.push(giver),
                Some(&giver) if !is_done[giver] => self.break_cycle(giver, &key)?,
                _ => {}
            }
        }
        Ok(())
    }

    /// Rows have swapped unique values, so no order will do. The one at `place` gives `key` up by being deleted, and is
    /// inserted again in its turn. That would wipe a subscriber's own columns, so none may be waiting for the table.
    fn break_cycle(&mut self, place: usize, key: &Key) -> Result<()> {
        let (layout, context) = (self.layout, self.context);
        let Some(row) = sides(&self.rows[place])[0].filter(|_| !self.deleted.contains(&place)) else {
            return Ok(());
        };
        if !std::mem::replace(&mut self.has_split, true) {
            let table_event = split_updates(context, self.transaction, &layout.table)
                .ok_or_else(|| refuse_swap(layout, key, row, context))?;
            self.transaction.add_step_before_write(TableId(layout.table.oid), &table_event);
        }
        self.add_change(place, None);
        self.deleted.insert(place);
        Ok(())
    }
}

/// The place of the index that has `key`.
fn index_of(layout: &Layout, key: &Key) -> usize {
    let index = layout.indexes.iter().position(|index| key.table() == Some(index.storage));
    index.expect("the key is of one of the indexes")
}

/// PostgreSQL refuses every such statement.
fn refuse_swap(layout: &Layout, key: &Key, row: &[Value], context: &Context) -> Error {
    let (table, index) = (&layout.table, index_of(layout, key));
    if let catalog::Index { name, exclusion: Some(_), .. } = &table.indexes[index] {
        let message = format!("conflicting key value violates exclusion constraint \"{name}\"");
        let error = context::report::about(Error::new(code::EXCLUSION_VIOLATION, message), table, context);
        return error.with_constraint(name).with_hint(
            "A subscriber cannot swap two rows' places in one step. Move one of them aside first.",
        );
    }
    unique_violation(layout, index, row, context).with_hint(
        "A subscriber cannot swap unique values in one step. Give one of the rows an unused value first.",
    )
}
