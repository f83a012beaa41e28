//! The actions of foreign keys, where triggers can tell in which order they are taken.
//!
//! Invariant: as in PostgreSQL, there is one queue. A row's triggers and actions all come before the next row's. The
//! children that an action changes join the end of the queue, and after them their table's triggers for the statement.
//!
//! The queue is worked through in rounds, so that the children of all the rows of one can be read at once.

use std::collections::BTreeMap;
use std::iter::repeat_n;
use std::rc::Rc;

use catalog::{Catalog, Event, ForeignKey, Table};
use protocol::{Epoch, TableId};
use transaction::{Past, Wait};
use types::{Value, code};

use super::{
    act, act_at_once, children, event_for_children, keep_out_children, key_of, moves, parents_acted_on,
    verify, without_hidden_values,
};
use crate::context::Side;
use crate::execute::trigger::Ending;
use crate::execute::{Changes, Execution, pace};
use crate::failure::{Failure, Outcome};
use crate::table_locks;

type Row = Vec<Value>;

/// What the statement itself has changed, or else the actions of the round before.
#[derive(Default)]
struct Round {
    /// One for each table.
    changes: Vec<Changes>,
    queue: Vec<Turn>,
}

#[derive(Clone, Copy)]
enum Turn {
    /// The next row of the changes at this place.
    Row(usize),
    Statement(Ending),
}

/// The children of all the rows by one key. They are read at once, since each search may be of a whole table.
struct Children<'a> {
    table: &'a Rc<Table>,
    key: &'a ForeignKey,
    /// `None` once anything else may have changed them.
    known: Option<Known>,
}

struct Known {
    by_parent: BTreeMap<Row, Vec<Row>>,
    /// When that was last true.
    snapshot: Epoch,
    past: Past,
}

/// Whether a foreign key acts on `changes`, and a trigger could tell when.
pub fn are_needed(statement: &Execution<'_>, changes: &[Changes]) -> bool {
    let catalog = statement.context.catalog();
    let has_actions = |it: &Changes| !actions(&catalog, it).is_empty();
    !statement.agenda.is_empty() && changes.iter().any(has_actions)
        || changes.iter().any(|it| may_reach_triggers(&catalog, it))
}

/// Takes the actions for `changes`, and adds what those change. Returns how many of them need no more. Once a key is
/// broken or handed on, or no trigger is left to tell, the rest is to be done at once.
pub async fn take(
    statement: &Execution<'_>,
    changes: &mut Vec<Changes>,
    wait: Option<Wait>,
) -> Outcome<usize> {
    let (catalog, mut round) = (statement.context.catalog(), Round::default());
    changes.drain(..).for_each(|own| round.add(own));
    for ending in statement.endings()? {
        let is_its_row = |turn: &Turn| matches!(turn, Turn::Row(place) if round.changes[*place].layout.table.oid == ending.table);
        match round.queue.iter().rposition(is_its_row) {
            Some(last) => {
                let earlier =
                    round.queue[last + 1..].iter().take_while(|it| matches!(it, Turn::Statement(_)));
                round.queue.insert(last + 1 + earlier.count(), Turn::Statement(ending));
            }
            // A WITH query has written a table that is in no foreign key. Its rows fire last, and this must follow them.
            None if statement.has_firings(ending.table) => {}
            None => round.queue.push(Turn::Statement(ending)),
        }
    }
    let mut is_broken = false;
    while !is_broken
        && round.is_watched(statement, &catalog)
        && !round.changes.iter().any(|it| hands_keys_on(&catalog, it))
    {
        let next;
        (next, is_broken) = round.play(statement, wait).await?;
        changes.extend(std::mem::replace(&mut round, next).changes);
    }
    let done = changes.len();
    changes.extend(round.changes);
    Ok(done)
}

/// The keys that act on `changes`, each with the table of its children and what happens to those.
fn actions<'a>(catalog: &'a Catalog, changes: &Changes) -> Vec<(&'a Rc<Table>, &'a ForeignKey, Event)> {
    let mut actions = Vec::new();
    for (child, key) in catalog.references_to(changes.layout.table.oid) {
        for is_deleted in [true, false] {
            let occurs = |_: &Event| {
                moves(changes, &key.parent_columns)
                    .any(|[old, new]| old.is_some() && new.is_none() == is_deleted)
            };
            actions
                .extend(event_for_children(key, is_deleted).filter(occurs).map(|event| (child, key, event)));
        }
    }
    actions
}

/// Whether the actions for `changes`, or those that they call for in turn, could fire a trigger.
fn may_reach_triggers(catalog: &Catalog, changes: &Changes) -> bool {
    let (mut unvisited, mut visited) = (actions(catalog, changes), Vec::new());
    while let Some((table, key, event)) = unvisited.pop() {
        governor::work(1 + visited.len());
        if table.triggers.iter().any(|trigger| trigger.fires_on(event, &key.columns)) {
            return true;
        } else if visited.contains(&(key.oid, event)) {
            continue;
        }
        visited.push((key.oid, event));
        let is_deleted = event == Event::Delete;
        for (child, next) in catalog.references_to(table.oid) {
            let is_moved = is_deleted || next.parent_columns.iter().any(|place| key.columns.contains(place));
            let event = event_for_children(next, is_deleted).filter(|_| is_moved);
            unvisited.extend(event.map(|event| (child, next, event)));
        }
    }
    false
}

/// Whether one row takes the key that a later one gives up, as PostgreSQL would not let it. Row by row, its children
/// would be moved twice.
fn hands_keys_on(catalog: &Catalog, changes: &Changes) -> bool {
    catalog.references_to(changes.layout.table.oid).any(|(_, key)| {
        let mut to_come = parents_acted_on(changes, key);
        moves(changes, &key.parent_columns).any(|[old, new]| {
            old.and_then(|old| to_come.remove(&old)).is_some()
                && new.is_some_and(|new| to_come.contains_key(&new))
        })
    })
}

/// Whether the keys that take no action, and are not deferred, hold for these parents as things stand.
async fn keys_hold(statement: &Execution<'_>, changes: &Changes, wait: Option<Wait>) -> Outcome<bool> {
    let (Execution { context, transaction, .. }, catalog) = (statement, statement.context.catalog());
    for (child, key) in catalog.references_to(changes.layout.table.oid) {
        if let Some(wait) = wait {
            keep_out_children(statement, key, changes, wait).await?;
        }
        let acted_on = parents_acted_on(changes, key);
        let left = moves(changes, &key.parent_columns).filter_map(|[old, _]| old);
        let left = left.filter(|old| !acted_on.contains_key(old) && !context.is_deferred(key)).collect();
        match verify(context, transaction, child, key, Side::Parent, left, wait).await {
            Err(Failure::Sql(error)) if error.code == code::FOREIGN_KEY_VIOLATION => return Ok(false),
            verified => verified?,
        }
    }
    Ok(true)
}

impl Round {
    fn add(&mut self, changes: Changes) {
        let place = self.changes.iter().position(|known| known.layout.table.oid == changes.layout.table.oid);
        self.queue.extend(repeat_n(Turn::Row(place.unwrap_or(self.changes.len())), changes.rows.len()));
        match place {
            Some(place) => self.changes[place].rows.extend(changes.rows),
            None => self.changes.push(changes),
        }
    }

    /// Whether any trigger may fire in this round or after it.
    fn is_watched(&self, statement: &Execution<'_>, catalog: &Catalog) -> bool {
        self.queue.iter().any(|turn| matches!(turn, Turn::Statement(_)))
            || self.has_watched_rows(statement, catalog)
    }

    fn has_watched_rows(&self, statement: &Execution<'_>, catalog: &Catalog) -> bool {
        let fires =
            |it: &Changes| statement.has_firings(it.layout.table.oid) || may_reach_triggers(catalog, it);
        self.changes.iter().any(fires)
    }

    /// Fires the triggers, and takes each row's actions among them. Returns the next round, and whether a key was left broken.
    ///
    /// From a row that leaves a key broken, the triggers that come after the keys stay on the agenda, for after the last check.
    async fn play(&self, statement: &Execution<'_>, wait: Option<Wait>) -> Outcome<(Round, bool)> {
        let (catalog, mut next) = (statement.context.catalog(), Round::default());
        // A trigger or an action may yet mend a key in time.
        let (mut is_doubtful, mut is_broken) = (false, false);
        for changes in &self.changes {
            is_doubtful |= !keys_hold(statement, changes, wait).await?;
        }
        if let [only] = &self.changes[..]
            && !is_doubtful
            && !self.has_watched_rows(statement, &catalog)
            && self.queue[..only.rows.len()].iter().all(|turn| matches!(turn, Turn::Row(_)))
        {
            // Nothing fires between the rows.
            act_at_once(statement, only, wait).await?.into_iter().for_each(|changed| next.add(changed));
            for turn in &self.queue[only.rows.len()..] {
                if let Turn::Statement(ending) = *turn {
                    statement.fire_ending(ending).await?;
                }
            }
            return Ok((next, false));
        }
        let mut tables = Vec::new();
        for changes in &self.changes {
            let (oid, mut all_children) = (changes.layout.table.oid, Vec::new());
            for (table, key) in catalog.references_to(oid) {
                all_children.push(Children::find(statement, table, key, changes, wait).await?);
            }
            // PostgreSQL names the triggers of its keys by their oids.
            all_children.sort_by_key(|children| children.key.oid);
            tables.push((changes.rows.iter(), all_children, statement.take_firings(oid)));
        }
        for turn in &self.queue {
            pace(1);
            let place = match *turn {
                Turn::Row(place) => place,
                Turn::Statement(_) if is_broken => continue,
                Turn::Statement(ending) => {
                    statement.fire_ending(ending).await?;
                    continue;
                }
            };
            let (rows, all_children, [early, late]) = &mut tables[place];
            let change = rows.next().expect("each row has one turn");
            statement.fire_if_next(early, change).await?;
            let parent = Changes { layout: self.changes[place].layout.clone(), rows: vec![change.clone()] };
            for children in all_children {
                children.follow(statement, &parent, &mut next, wait).await?;
            }
            is_broken = is_broken || is_doubtful && !keys_hold(statement, &parent, wait).await?;
            if !is_broken {
                statement.fire_if_next(late, change).await?;
            }
        }
        tables.into_iter().rev().for_each(|(.., firings)| statement.put_firings_back(firings));
        Ok((next, is_broken))
    }
}

impl<'a> Children<'a> {
    async fn find(
        statement: &Execution<'_>,
        table: &'a Rc<Table>,
        key: &'a ForeignKey,
        parents: &Changes,
        wait: Option<Wait>,
    ) -> Outcome<Children<'a>> {
        let Execution { context, transaction, .. } = *statement;
        let moved = parents_acted_on(parents, key);
        if moved.is_empty() {
            return Ok(Children { table, key, known: None });
        }
        if wait.is_some() {
            table_locks::lock_for_writing(context, transaction, table.oid).await?;
        }
        let mut by_parent: BTreeMap<_, _> = moved.keys().map(|old| (old.clone(), Vec::new())).collect();
        let snapshot = transaction.snapshot().await?;
        for row in children(context, transaction, table, key, &moved.into_keys().collect()).await?.1 {
            by_parent.entry(key_of(&key.columns, &row)).or_default().push(row);
        }
        Ok(Children { table, key, known: Some(Known { by_parent, snapshot, past: transaction.past() }) })
    }

    /// Takes the action for one parent, and queues what that calls for.
    async fn follow(
        &mut self,
        statement: &Execution<'_>,
        parent: &Changes,
        next: &mut Round,
        wait: Option<Wait>,
    ) -> Outcome<()> {
        let (table, key, transaction) = (self.table, self.key, statement.transaction);
        let Some((old, new)) = parents_acted_on(parent, key).pop_first() else { return Ok(()) };
        let snapshot = transaction.snapshot().await?;
        self.known.take_if(|known| {
            known.snapshot != snapshot
                || transaction.has_replaced_any_since(&known.past, TableId(table.indexes[0].storage))
        });
        let found = self.known.as_mut().and_then(|known| known.by_parent.remove(&old));
        let writes_before = statement.writes_to(table.oid);
        let changed = act(statement, table, key, parent, found, wait).await;
        let changed = changed.map_err(|failure| without_hidden_values(statement.context, table, failure))?;
        // A BEFORE trigger may have changed other children, or these may have moved to a parent that is yet to come.
        self.known.take_if(|known| {
            let mut new_keys =
                changed.iter().flat_map(|it| moves(it, &key.columns)).filter_map(|[_, new]| new);
            statement.writes_to(table.oid) - writes_before > changed.as_ref().map_or(0, |it| it.rows.len())
                || new_keys.any(|new| known.by_parent.contains_key(&new))
        });
        self.known.iter_mut().for_each(|known| known.past = transaction.past());
        changed.into_iter().for_each(|changed| next.add(changed));
        if let Some(event) = event_for_children(key, new.is_none()) {
            next.queue.extend(statement.end_again(table.oid, event, &key.columns)?.map(Turn::Statement));
        }
        Ok(())
    }
}
