//! Reads and writes the catalog, which is a row for each object and one for the next oid.
//!
//! Invariant: every change of schema writes the next oid, so changes commit one at a time.

use datum::{Error, code};
use protocol::message::read::Scan;
use protocol::row::{self, Cell};
use protocol::{Key, KeyRange, TableId};
use transaction::{Reading, Transaction};

use crate::catalog::{CATALOG, Catalog, ForeignKey, Object, Oid, RETIRED, corrupt};
use crate::failure::Outcome;

/// The row that holds the next oid.
const COUNTER: Oid = 0;

/// The catalog of `database` at the transaction's snapshot.
pub async fn load(transaction: &Transaction, database: Oid) -> Outcome<Catalog> {
    let (mut next_oid, mut objects) = (None, Vec::new());
    let mut rest = Some(KeyRange::with_prefix(Key::new(0, CATALOG, &[])));
    while let Some(range) = rest.take() {
        let scan = Scan { range, reverse: false, limit: 4096, filters: Vec::new() };
        for page in transaction.scan(&[scan], Reading::Untracked).await? {
            for (key, stored) in page.rows {
                if key == Key::unfinished_restore() {
                    return Err(being_restored().into());
                }
                match Cell::take(&mut &stored[..]) {
                    Ok(Cell::Number { mantissa, .. }) => next_oid = Some(mantissa as Oid),
                    Ok(Cell::Bytes(bytes)) if let Ok(object) = postcard::from_bytes(bytes) => {
                        objects.push(object)
                    }
                    _ => return Err(corrupt("the catalog cannot be read").into()),
                }
            }
            rest = page.rest;
        }
    }
    Ok(Catalog::from_stored(database, next_oid, objects)?)
}

fn being_restored() -> Error {
    Error::new(code::CANNOT_CONNECT_NOW, "the cluster is being restored from a backup")
        .with_hint("If the restore was interrupted, run it again.")
}

/// The key that every change of schema writes.
pub fn counter_key() -> Key {
    key(COUNTER)
}

/// Writes how `catalog` differs from `before`.
pub fn save(catalog: &mut Catalog, before: &Catalog, transaction: &Transaction) -> Outcome<()> {
    catalog.allocate_oid();
    transaction.put(key(COUNTER), row::from_cells([Cell::integer(catalog.next_oid().into())]))?;
    save_objects(catalog, before, transaction)
}

/// The transaction must also [`save`] some catalog.
pub fn save_objects(catalog: &Catalog, before: &Catalog, transaction: &Transaction) -> Outcome<()> {
    let stored = if before.is_stored() { before } else { &Catalog::empty(before.database) };
    transaction.change_schema(CATALOG);
    let kept: protocol::HashSet<Oid> = catalog.storages().collect();
    before
        .storages()
        .filter(|storage| !kept.contains(storage))
        .try_for_each(|storage| retire(transaction, storage))?;
    for object in stored.objects().filter(|object| catalog.get(object.oid()) != Some(object)) {
        let oid = object.oid();
        transaction.delete(key(oid))?;
        if let Object::Table(_) = object {
            transaction.change_schema(TableId(oid));
        }
    }
    for object in catalog.objects().filter(|object| stored.get(object.oid()) != Some(object)) {
        let oid = object.oid();
        let bytes = postcard::to_stdvec(object).expect("objects can be serialized");
        transaction.put(key(oid), row::from_cells([Cell::Bytes(&bytes)]))?;
        // Those who write a parent must know of every key that refers to it.
        if let Object::Table(table) = object {
            let known =
                |key: &&ForeignKey| before.references_to(key.parent).any(|(_, old)| old.oid == key.oid);
            let added = table.foreign_keys.iter().filter(|key| !known(key));
            added.for_each(|key| transaction.change_schema(TableId(key.parent)));
        }
    }
    Ok(())
}

fn key(oid: Oid) -> Key {
    Key::new(0, CATALOG, &oid.to_be_bytes())
}

/// Lists `storage` as no longer used, so that it is emptied in the background.
fn retire(transaction: &Transaction, storage: Oid) -> Outcome<()> {
    let listing = Key::new(0, RETIRED, &storage.to_be_bytes());
    Ok(transaction.put(listing, row::from_cells([Cell::integer(storage.into())]))?)
}
