//! Tells what a transaction did to the tables that its trail follows.
//!
//! A step knows the row that it found, and the log knows what the transaction left. So the steps are walked backwards.

use std::rc::Rc;

use catalog::{Catalog, Object, Oid, Table, corrupt};
use executor::replication::{Definition, Remark};
use protocol::{Epoch, HashMap, HashSet, Key, TableId, codec, row};
use transaction::{Found, Step, Trail};
use types::Result;

use super::{Change, Event};
use crate::image::{Image, RowChange};

/// One transaction's trail.
pub struct Retracing {
    pub time: i64,
    /// The definitions that the transaction has replaced, in order.
    pub former: Vec<Definition>,
    steps: Vec<Step>,
    /// Each by its last definition.
    followed: HashMap<Oid, Rc<Table>>,
    /// Each storage that a followed table had at some point, with the definition by which its rows are read.
    storages: HashMap<TableId, Rc<Table>>,
}

/// What the transaction found at a key, and what is there at the step that the walk has got back to.
struct Versions {
    committed: Option<Image>,
    present: Option<Image>,
}

fn unreadable<T>(_: T) -> types::Error {
    corrupt("the trail of a transaction cannot be read")
}

impl Retracing {
    /// The catalogs are those that its epoch found and leaves. A table that is in neither is left out.
    pub fn new(trail: &[u8], [earlier, catalog]: [&Catalog; 2]) -> Result<Retracing> {
        let Trail { time, followed, steps } =
            Trail::decode(trail, || governor::work(1)).map_err(unreadable)?;
        let table = |id: TableId| match catalog.get(id.0)? {
            Object::Table(table) => Some(table.clone()),
            _ => None,
        };
        let is_known = |id: &TableId| catalog.get(id.0).or(earlier.get(id.0)).is_some();
        let (known, mut former): (HashSet<_>, _) =
            (followed.into_iter().filter(is_known).collect(), Vec::new());
        for step in governor::paced(&steps) {
            if let Step::Remark(table, remark) = step
                && known.contains(table)
                && let Remark::Redefined(old) = codec::decode(remark).map_err(unreadable)?
            {
                former.push(*old);
            }
        }
        let last = known.into_iter().filter_map(table);
        let tables: Vec<_> = former.iter().map(|it| it.table.clone()).chain(last).collect();
        let followed = tables.iter().map(|table| (table.oid, table.clone())).collect();
        let storages = tables.into_iter().map(|table| (TableId(table.indexes[0].storage), table)).collect();
        Ok(Retracing { time, former, steps, followed, storages })
    }

    pub fn follows(&self, table: &Table) -> bool {
        self.followed.contains_key(&table.oid)
    }

    pub fn has_row_at(&self, key: &Key) -> bool {
        key.table().is_some_and(|storage| self.storages.contains_key(&storage))
    }

    /// `changes` are the transaction's, to the keys at which this [has rows](Self::has_row_at). `staged` is the storage
    /// that it filled ahead of its commit, and `earlier` the catalog that it found.
    pub fn events(
        self,
        changes: Vec<RowChange>,
        staged: &[(Oid, Epoch)],
        earlier: &Catalog,
    ) -> Result<Vec<Event>> {
        let Retracing { mut former, steps, mut followed, mut storages, .. } = self;
        // Should some write have left no step, the consumer still gets its effect. Only a rewrite's rows are not news.
        let is_original = |table: &&Rc<Table>| matches!(earlier.get(table.oid), Some(Object::Table(it)) if it.indexes[0].storage == table.indexes[0].storage);
        let mut originals: Vec<_> = storages.values().filter(is_original).cloned().collect();
        let versions = |it: RowChange| (it.key, Versions { committed: it.before, present: it.after });
        let mut rows: HashMap<Key, Versions> = governor::paced(changes).map(versions).collect();
        let mut events = Vec::with_capacity(steps.len());
        for step in governor::paced(steps.into_iter().rev()) {
            let (old, new) = match step {
                Step::Insert(key) => (None, Some(key)),
                Step::Update(key, found) => (Some((key.clone(), found)), Some(key)),
                Step::Move(old, new, found) => (Some((old, found)), Some(new)),
                Step::Delete(key, found) => (Some((key, found)), None),
                Step::Remark(table, remark) => {
                    let Some(table) = followed.get(&table.0) else { continue };
                    match codec::decode(&remark).map_err(unreadable)? {
                        Remark::Redefined(_) => {
                            let old = former.pop().expect("each has been listed").table;
                            storages.insert(TableId(old.indexes[0].storage), old.clone());
                            followed.insert(old.oid, old);
                        }
                        // Tables that refer to each other can only be truncated together.
                        Remark::Truncated => match events.last_mut() {
                            Some(Event::Truncate(tables)) if tables.iter().any(|it| it.oid == table.oid) => {}
                            Some(Event::Truncate(tables)) => tables.insert(0, table.clone()),
                            _ => events.push(Event::Truncate(vec![table.clone()])),
                        },
                        Remark::Loaded { storage, rows: count } => {
                            let table =
                                storages.get(&TableId(storage)).ok_or_else(|| unreadable(()))?.clone();
                            match staged.iter().find(|it| it.0 == storage) {
                                Some(&(_, began)) => events.push(Event::Load { table, began, rows: count }),
                                None => events.extend(take_back_to_committed(&mut rows, &table)),
                            }
                        }
                    }
                    continue;
                }
            };
            let key = old.as_ref().map(|old| &old.0).or(new.as_ref());
            let Some(table) = key.and_then(|key| storages.get(&key.table()?)).cloned() else { continue };
            let is_moved = old.as_ref().zip(new.as_ref()).is_some_and(|(old, new)| old.0 != *new);
            let after = new.and_then(|key| rows.get_mut(&key)?.present.take());
            let before = old.map(|(key, found)| put_back(rows.get_mut(&key), found)).transpose()?;
            if before.is_some() || after.is_some() {
                events.push(Event::Row(Change { table, before, after, is_moved }));
            }
        }
        rows.retain(|_, versions| versions.present != versions.committed);
        originals.sort_by_key(|table| table.oid);
        originals.iter().for_each(|table| events.extend(take_back_to_committed(&mut rows, table)));
        events.reverse();
        Ok(events)
    }
}

/// Returns the row that a step found, which is then the present one.
fn put_back(versions: Option<&mut Versions>, found: Found) -> Result<Image> {
    let versions = versions.ok_or_else(|| unreadable(()))?;
    let row = match (found, &versions.committed) {
        (Found::Own(row), _) => Image::Held(row),
        (Found::Committed(amounts), Some(row)) if amounts.is_empty() => row.clone(),
        (Found::Committed(amounts), Some(row)) => {
            Image::Held(row::add(&row.read()?, amounts.into_iter()).map_err(unreadable)?.into())
        }
        (Found::Committed(_), None) => return Err(unreadable(())),
    };
    Ok(versions.present.insert(row).clone())
}

/// The changes that lead from the committed rows of `table` to the present ones, last first.
fn take_back_to_committed(rows: &mut HashMap<Key, Versions>, table: &Rc<Table>) -> Vec<Event> {
    let storage = Some(TableId(table.indexes[0].storage));
    let mut changed: Vec<_> =
        rows.extract_if(|key, it| key.table() == storage && it.present != it.committed).collect();
    changed.sort_by(|left, right| right.0.cmp(&left.0));
    let event = |(_, Versions { committed: before, present: after })| {
        Event::Row(Change { table: table.clone(), before, after, is_moved: false })
    };
    changed.into_iter().map(event).collect()
}
