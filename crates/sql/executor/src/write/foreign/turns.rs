//! The actions and checks of foreign keys, and the ends of several writes, where triggers can tell their order.
//!
//! Invariant: as in PostgreSQL, there is one queue. A row's triggers and actions all come before the next row's. The
//! children that an action changes join the end of the queue, and after them their table's triggers for the statement.
//!
//! The queue is worked through in rounds, so that the children of all the rows of one can be read at once.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat_n;
use std::rc::Rc;

use catalog::{Catalog, DeclaredKey, Event, ForeignKey, Generated, Oid, Table};
use context::failure::{Failure, Outcome};
use context::{Side, pace, table_locks};
use protocol::row::Columns;
use protocol::{Epoch, TableId};
use transaction::{Past, Wait};
use types::{Value, code};

use super::{
    Keys, act, act_at_once, children, event_for_children, keep_out_children, key_of, key_of_child,
    lacks_parent, moves_of_children, moves_of_parents, parents_acted_on, stored_moves, verify_for,
    without_hidden_values,
};
use crate::routine::trigger::{Ending, Step};
use crate::{Change, Changes, Execution};

type Row = Vec<Value>;

/// What the statement itself has changed, or else the actions of the round before.
#[derive(Default)]
struct Round {
    /// One for each table.
    changes: Vec<Changes>,
    queue: Vec<Turn>,
}

#[derive(Clone, Copy, PartialEq)]
enum Turn {
    /// The next row of the changes at this place.
    Row(usize),
    Statement(Ending),
}

/// One end of a foreign key, which the rows of that end's table may break.
#[derive(Clone, Copy)]
struct Rule<'a> {
    child: &'a Rc<Table>,
    key: &'a ForeignKey,
    side: Side,
}

/// The children of all the rows of a round, by their table. They are read at once, since each search may be of a whole
/// table. The round's own actions keep them current. A table that anything else may have changed is forgotten.
#[derive(Default)]
struct Children<'a>(BTreeMap<Oid, Known<'a>>);

struct Known<'a> {
    by_key: Vec<(&'a ForeignKey, ByParent)>,
    /// When that was last true.
    snapshot: Epoch,
    past: Past,
}

/// For each parent that is yet to come, its children by their primary keys.
type ByParent = BTreeMap<Row, BTreeMap<Row, Row>>;

/// Whether a trigger could tell when a foreign key acts on `changes` or checks them, or when each write has ended.
pub fn are_needed(statement: &Execution<'_>, changes: &[Changes]) -> bool {
    let catalog = statement.context.catalog();
    let has_actions = |it: &Changes| !actions(statement, &catalog, it).is_empty();
    statement.agenda.has_early_rows()
        || statement.agenda.has_steps() && statement.agenda.has_due()
        || !statement.agenda.is_empty() && changes.iter().any(has_actions)
        || changes.iter().any(|it| may_reach_triggers(statement, &catalog, it))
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
    if statement.agenda.has_steps() {
        round.follow(statement.agenda.take_steps());
    }
    for ending in statement.endings()? {
        if round.queue.contains(&Turn::Statement(ending)) {
            continue;
        }
        let is_its_row = |turn: &Turn| matches!(turn, Turn::Row(place) if round.changes[*place].layout.table.oid == ending.table);
        match round.queue.iter().rposition(is_its_row) {
            Some(last) => {
                let earlier =
                    round.queue[last + 1..].iter().take_while(|it| matches!(it, Turn::Statement(_)));
                round.queue.insert(last + 1 + earlier.count(), Turn::Statement(ending));
            }
            // Its table is in no foreign key. Its rows fire last, and this must follow them.
            None if statement.has_firings(ending.table) => {}
            None => round.queue.push(Turn::Statement(ending)),
        }
    }
    let mut is_broken = false;
    while !is_broken
        && round.is_watched(statement, &catalog)
        && !round.changes.iter().any(|it| hands_keys_on(statement, &catalog, it))
    {
        let next;
        (next, is_broken) = round.play(statement, wait).await?;
        if is_broken {
            check_round(statement, &round.changes, wait).await?;
        }
        changes.extend(std::mem::replace(&mut round, next).changes);
    }
    let done = changes.len();
    changes.extend(round.changes);
    Ok(done)
}

/// The keys that act on `changes`, each with the table of its children and what happens to those.
fn actions<'a>(
    statement: &Execution<'_>,
    catalog: &'a Catalog,
    changes: &Changes,
) -> Vec<(&'a Rc<Table>, &'a ForeignKey, Event)> {
    let mut actions = Vec::new();
    for (child, key) in catalog.references_to(changes.layout.table.oid) {
        for is_deleted in [true, false] {
            let occurs = |_: &Event| {
                moves_of_parents(statement, changes, key)
                    .any(|[old, new]| old.is_some() && new.is_none() == is_deleted)
            };
            actions
                .extend(event_for_children(key, is_deleted).filter(occurs).map(|event| (child, key, event)));
        }
    }
    actions
}

/// Whether the actions for `changes`, or those that they call for in turn, could fire a trigger.
fn may_reach_triggers(statement: &Execution<'_>, catalog: &Catalog, changes: &Changes) -> bool {
    let (mut unvisited, mut visited) = (actions(statement, catalog, changes), Vec::new());
    while let Some((table, key, event)) = unvisited.pop() {
        governor::work(1 + visited.len());
        let generated = table.visible().filter(|it| it.1.generated == Generated::Stored).map(|it| it.0);
        let assigned = Vec::from_iter(generated.chain(key.columns.iter().copied()));
        if table.triggers.iter().any(|trigger| trigger.fires_on(event, &assigned)) {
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
fn hands_keys_on(statement: &Execution<'_>, catalog: &Catalog, changes: &Changes) -> bool {
    catalog.references_to(changes.layout.table.oid).any(|(_, key)| {
        let mut to_come = parents_acted_on(statement, changes, key);
        stored_moves(changes, key).any(|[old, new]| {
            old.and_then(|old| to_come.remove(&old)).is_some()
                && new.is_some_and(|new| to_come.contains_key(&new))
        })
    })
}

/// Fails if a parent of `round` has left children behind, whom a later round might remove.
///
/// PostgreSQL fails in that parent's turn, if no action has come first. That depends on the order in which the keys were
/// made, which ours need not follow. But a key that is broken at the end of the round is broken in any order.
pub async fn check_round(statement: &Execution<'_>, round: &[Changes], wait: Option<Wait>) -> Outcome<()> {
    let catalog = statement.context.catalog();
    let has_action = |key: &ForeignKey| [true, false].iter().any(|&it| event_for_children(key, it).is_some());
    for changes in round {
        for (child, key) in catalog.references_to(changes.layout.table.oid) {
            if child.foreign_keys.iter().any(has_action)
                && let Some(breach) =
                    (Rule { child, key, side: Side::Parent }).breach(statement, changes, wait).await?
            {
                return Err(breach);
            }
        }
    }
    Ok(())
}

impl<'a> Rule<'a> {
    /// Those that `changes` break as things stand. A row's own keys do not count if either end is yet to be `acted_on`.
    async fn broken_by(
        statement: &Execution<'_>,
        catalog: &'a Catalog,
        changes: &'a Changes,
        acted_on: &BTreeSet<Oid>,
        wait: Option<Wait>,
    ) -> Outcome<Vec<Rule<'a>>> {
        let (table, mut broken) = (&changes.layout.table, Vec::new());
        for (child, key) in catalog.references_to(table.oid) {
            if let Some(wait) = wait {
                keep_out_children(statement, key, changes, wait).await?;
            }
            let rule = Rule { child, key, side: Side::Parent };
            broken.extend(rule.breach(statement, changes, wait).await?.map(|_| rule));
        }
        for key in &table.foreign_keys {
            let keys = moves_of_children(statement.context, changes, key).filter_map(|[_, new]| new);
            if !(acted_on.contains(&table.oid)
                || acted_on.contains(&key.parent)
                || statement.context.is_deferred(key))
                && lacks_parent(statement, key, keys.collect()).await?
            {
                broken.push(Rule { child: table, key, side: Side::Child });
            }
        }
        Ok(broken)
    }

    /// The error, if `changes` break it as things stand. Deferred keys and the parents that call for an action do not count.
    async fn breach(
        self,
        statement: &Execution<'_>,
        changes: &Changes,
        wait: Option<Wait>,
    ) -> Outcome<Option<Failure>> {
        let Rule { child, key, side } = self;
        let keys = match side {
            _ if statement.context.is_deferred(key) => return Ok(None),
            Side::Child => {
                moves_of_children(statement.context, changes, key).filter_map(|[_, new]| new).collect()
            }
            Side::Parent => {
                let acted_on = parents_acted_on(statement, changes, key);
                let left = moves_of_parents(statement, changes, key).filter_map(|[old, _]| old);
                left.filter(|old| !acted_on.contains_key(old)).collect()
            }
        };
        match verify_for(statement, child, key, side, keys, wait).await {
            Err(Failure::Sql(error)) if error.code == code::FOREIGN_KEY_VIOLATION => {
                Ok(Some(Failure::Sql(error)))
            }
            verified => verified.map(|()| None),
        }
    }

    /// Whether it applies to the one `row` whose turn it is. Not so if that is a child which has lost its key meanwhile.
    async fn applies_to(self, statement: &Execution<'_>, row: &Changes) -> Outcome<bool> {
        let (Side::Child, [Change::Row { new: Some(new), .. }]) = (self.side, &row.rows[..]) else {
            return Ok(self.side == Side::Parent);
        };
        let key = row.layout.row_key(new, &mut Vec::new());
        let Some(stored) = statement.transaction.get(&[key], Columns::ALL).await?.remove(0) else {
            return Ok(false);
        };
        Ok(key_of_child(self.key, &row.layout.decode_all(&stored)?) == key_of_child(self.key, new))
    }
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

    /// Puts the turns in the order of the statement's own `steps`.
    fn follow(&mut self, steps: Vec<Step>) {
        let rows = steps.iter().filter(|step| matches!(step, Step::Row(_))).count();
        assert_eq!(rows, self.queue.len(), "each row has one step");
        let place_of = |table| self.changes.iter().position(|it| it.layout.table.oid == table);
        let turn = |step: &Step| match *step {
            Step::Row(table) => Turn::Row(place_of(table).expect("its change is known")),
            Step::End(ending) => Turn::Statement(ending),
        };
        self.queue = governor::paced(&steps).map(turn).collect();
    }

    /// Whether any trigger may fire in this round or after it.
    fn is_watched(&self, statement: &Execution<'_>, catalog: &Catalog) -> bool {
        self.queue.iter().any(|turn| matches!(turn, Turn::Statement(_)))
            || self.has_watched_rows(statement, catalog)
    }

    fn has_watched_rows(&self, statement: &Execution<'_>, catalog: &Catalog) -> bool {
        let fires = |it: &Changes| {
            statement.has_firings(it.layout.table.oid) || may_reach_triggers(statement, catalog, it)
        };
        self.changes.iter().any(fires)
    }

    /// Fires the triggers, and takes each row's actions among them. Returns the next round, and whether a key was left broken.
    ///
    /// A row that leaves a key broken fails, unless an action of this round may yet mend it (see [`check_round`]). From
    /// such a row on, the triggers that come after the keys stay on the agenda, for after the last check.
    async fn play(&self, statement: &Execution<'_>, wait: Option<Wait>) -> Outcome<(Round, bool)> {
        let (catalog, mut next) = (statement.context.catalog(), Round::default());
        let acted_on =
            self.changes.iter().flat_map(|it| actions(statement, &catalog, it)).map(|(child, ..)| child.oid);
        let acted_on = BTreeSet::from_iter(acted_on);
        // A trigger or an action may yet mend these in time.
        let (mut doubtful, mut is_broken) = (Vec::new(), false);
        for changes in &self.changes {
            doubtful.push(Rule::broken_by(statement, &catalog, changes, &acted_on, wait).await?);
        }
        if let [only] = &self.changes[..]
            && doubtful[0].is_empty()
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
        let (mut tables, mut children) = (Vec::new(), Children::default());
        for changes in &self.changes {
            let mut keys: Vec<_> = catalog.references_to(changes.layout.table.oid).collect();
            // PostgreSQL names the triggers of its keys by their oids.
            keys.sort_by_cached_key(|(table, key)| DeclaredKey::of(&catalog, table, key).key.oid);
            for &(table, key) in &keys {
                children.find(statement, table, key, changes, wait).await?;
            }
            tables.push((changes.rows.iter(), keys, statement.take_firings(changes.layout.table.oid)));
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
            let (rows, keys, [early, late]) = &mut tables[place];
            let change = rows.next().expect("each row has one turn");
            statement.fire_if_next(early, change).await?;
            let parent = Changes { layout: self.changes[place].layout.clone(), rows: vec![change.clone()] };
            for &(table, key) in keys.iter() {
                children.follow(statement, table, key, &parent, &mut next, wait).await?;
            }
            for rule in &doubtful[place] {
                if !is_broken
                    && rule.applies_to(statement, &parent).await?
                    && let Some(breach) = rule.breach(statement, &parent, wait).await?
                {
                    if !acted_on.contains(&rule.child.oid) {
                        return Err(breach);
                    }
                    is_broken = true;
                }
            }
            if !is_broken {
                statement.fire_if_next(late, change).await?;
            }
        }
        tables.into_iter().rev().for_each(|(.., firings)| statement.put_firings_back(firings));
        Ok((next, is_broken))
    }
}

impl<'a> Children<'a> {
    /// Reads those in `table` that `key` acts on.
    async fn find(
        &mut self,
        statement: &Execution<'_>,
        table: &Rc<Table>,
        key: &'a ForeignKey,
        parents: &Changes,
        wait: Option<Wait>,
    ) -> Outcome<()> {
        let Execution { context, transaction, .. } = *statement;
        let moved: Keys = parents_acted_on(statement, parents, key).into_keys().collect();
        if moved.is_empty() {
            return Ok(());
        }
        if wait.is_some() && context.locks_keys() {
            table_locks::lock_for_writing(context, transaction, table.oid).await?;
        }
        let snapshot = transaction.snapshot().await?;
        let (layout, rows) = children(context, transaction, table, key, &moved).await?;
        let mut by_parent: ByParent = moved.into_iter().map(|old| (old, BTreeMap::new())).collect();
        for row in rows {
            by_parent.entry(key_of_child(key, &row)).or_default().insert(key_of(&layout.key, &row), row);
        }
        let nothing = || Known { by_key: Vec::new(), snapshot, past: transaction.past() };
        self.0.entry(table.oid).or_insert_with(nothing).by_key.push((key, by_parent));
        Ok(())
    }

    /// Takes the action of `key` for one parent, and queues what that calls for.
    async fn follow(
        &mut self,
        statement: &Execution<'_>,
        table: &Rc<Table>,
        key: &ForeignKey,
        parent: &Changes,
        next: &mut Round,
        wait: Option<Wait>,
    ) -> Outcome<()> {
        let Some((old, new)) = parents_acted_on(statement, parent, key).pop_first() else { return Ok(()) };
        let (transaction, storage) = (statement.transaction, TableId(table.indexes[0].storage));
        let snapshot = transaction.snapshot().await?;
        let mut known = self.0.remove(&table.oid).filter(|known| {
            known.snapshot == snapshot && !transaction.has_replaced_any_since(&known.past, storage)
        });
        let found = known.as_mut().and_then(|known| known.take(key, &old));
        let writes_before = statement.writes_to(table.oid);
        let changed = act(statement, table, key, parent, found, wait).await;
        let changed = changed.map_err(|failure| without_hidden_values(statement.context, table, failure))?;
        // A BEFORE trigger may have changed other children.
        let own_writes = changed.as_ref().map_or(0, |changed| changed.rows.len());
        if let Some(mut known) =
            known.filter(|_| statement.writes_to(table.oid) - writes_before <= own_writes)
        {
            changed.iter().for_each(|changed| known.apply(changed));
            self.0.insert(table.oid, Known { past: transaction.past(), ..known });
        }
        changed.into_iter().for_each(|changed| next.add(changed));
        if let Some(event) = event_for_children(key, new.is_none()) {
            let catalog = statement.context.catalog();
            let DeclaredKey { table, key } = DeclaredKey::of(&catalog, table, key);
            next.queue.extend(statement.end_again(table.oid, event, &key.columns)?.map(Turn::Statement));
        }
        Ok(())
    }
}

impl Known<'_> {
    fn take(&mut self, key: &ForeignKey, parent: &Row) -> Option<Vec<Row>> {
        let (_, by_parent) = self.by_key.iter_mut().find(|(known, _)| known.oid == key.oid)?;
        Some(by_parent.remove(parent)?.into_values().collect())
    }

    fn apply(&mut self, changes: &Changes) {
        let primary_key = |row: &Row| key_of(&changes.layout.key, row);
        for (key, by_parent) in &mut self.by_key {
            for change in governor::paced(&changes.rows) {
                let Change::Row { old, new } = change else { unreachable!("a cascade makes no deltas") };
                if let Some(old) = old
                    && let Some(rows) = by_parent.get_mut(&key_of_child(key, old))
                {
                    rows.remove(&primary_key(old));
                }
                if let Some(new) = new
                    && let Some(rows) = by_parent.get_mut(&key_of_child(key, new))
                {
                    rows.insert(primary_key(new), new.clone());
                }
            }
        }
    }
}
