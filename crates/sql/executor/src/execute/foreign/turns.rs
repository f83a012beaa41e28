//! The actions of foreign keys on a table whose rows also fire AFTER triggers.
//!
//! Invariant: as in PostgreSQL, a row's triggers and actions all come before the next row's, and those of the children
//! that they change come after the last row's.

use std::collections::BTreeMap;
use std::rc::Rc;

use catalog::{Catalog, ForeignKey, Table, Timing};
use protocol::{Epoch, TableId};
use transaction::{Past, Wait};
use types::{Value, code};

use super::{
    act, children, keep_out_children, key_of, moves, parents_acted_on, verify, without_hidden_values,
};
use crate::context::Side;
use crate::execute::{Changes, Execution, pace};
use crate::failure::{Failure, Outcome};
use crate::table_locks;

type Row = Vec<Value>;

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

/// Whether any foreign key acts on `changes`.
pub fn has_actions(catalog: &Catalog, changes: &Changes) -> bool {
    catalog.references_to(changes.layout.table.oid).any(|(_, key)| !parents_acted_on(changes, key).is_empty())
}

/// Whether one row takes the key that a later one gives up, as PostgreSQL would not let it. Row by row, its children
/// would be moved twice.
pub fn hands_keys_on(catalog: &Catalog, changes: &Changes) -> bool {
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

/// Fires the triggers of each row, and takes its actions among them. Returns what those have changed, and
/// whether a key was left broken.
///
/// From a row that leaves a key broken, the triggers that come after the keys stay on the agenda, for after the last check.
pub async fn act_in_turns(
    statement: &Execution<'_>,
    changes: &Changes,
    wait: Option<Wait>,
) -> Outcome<(Vec<Changes>, bool)> {
    let (catalog, layout) = (statement.context.catalog(), &changes.layout);
    // A trigger or an action may yet mend a key in time.
    let (is_doubtful, mut is_broken) = (!keys_hold(statement, changes, wait).await?, false);
    let (mut all_children, mut cascaded) = (Vec::new(), Vec::<Changes>::new());
    for (table, key) in catalog.references_to(layout.table.oid) {
        all_children.push(Children::find(statement, table, key, changes, wait).await?);
    }
    let [mut early, mut late] = statement.take_firings(layout.table.oid);
    for change in &changes.rows {
        pace(1);
        statement.fire_if_next(&mut early, change).await?;
        let parent = Changes { layout: layout.clone(), rows: vec![change.clone()] };
        for children in &mut all_children {
            let Some(changed) = children.follow(statement, &parent, wait).await? else { continue };
            match cascaded.iter_mut().find(|known| known.layout.table.oid == children.table.oid) {
                Some(known) => known.rows.extend(changed.rows),
                None => cascaded.push(changed),
            }
        }
        is_broken = is_broken || is_doubtful && !keys_hold(statement, &parent, wait).await?;
        if !is_broken {
            statement.fire_if_next(&mut late, change).await?;
        }
    }
    statement.put_firings_back([early, late]);
    Ok((cascaded, is_broken))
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
        // Such a trigger may change other children in the middle of an action.
        if moved.is_empty() || table.triggers.iter().any(|trigger| trigger.timing == Timing::Before) {
            return Ok(Children { table, key, known: None });
        }
        if wait.is_some() {
            table_locks::lock_for_writing(context, transaction, table.oid).await?;
        }
        let mut by_parent = BTreeMap::<_, Vec<_>>::new();
        let snapshot = transaction.snapshot().await?;
        for row in children(context, transaction, table, key, &moved.into_keys().collect()).await?.1 {
            by_parent.entry(key_of(&key.columns, &row)).or_default().push(row);
        }
        Ok(Children { table, key, known: Some(Known { by_parent, snapshot, past: transaction.past() }) })
    }

    /// Takes the action for one parent.
    async fn follow(
        &mut self,
        statement: &Execution<'_>,
        parent: &Changes,
        wait: Option<Wait>,
    ) -> Outcome<Option<Changes>> {
        let (transaction, storage) = (statement.transaction, TableId(self.table.indexes[0].storage));
        let snapshot = transaction.snapshot().await?;
        self.known.take_if(|known| {
            known.snapshot != snapshot || transaction.has_replaced_any_since(&known.past, storage)
        });
        let old = parents_acted_on(parent, self.key).into_keys().next();
        let found =
            self.known.as_mut().zip(old).map(|(known, old)| known.by_parent.remove(&old).unwrap_or_default());
        let changed = act(statement, self.table, self.key, parent, found, wait).await;
        self.known.iter_mut().for_each(|known| known.past = transaction.past());
        changed.map_err(|failure| without_hidden_values(statement.context, self.table, failure))
    }
}
