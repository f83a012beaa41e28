//! The catalog as rows: one for each object, and one for the rights to each object that has any.
//!
//! Rights are stored by object, although they are kept in memory by role, so that making or granting
//! two objects never writes the same row. The rows of a new cluster are implied until they are
//! overwritten, for the same reason.

mod memory;
mod text_only_sql;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bytes::Bytes;
use catalog::format::{self, tombstone};
use catalog::{Amendment, CATALOG, Catalog, FIRST_OID, NAMES, Object, Oid, RETIRED, Rights, Role, corrupt};
use protocol::message::read::Scan;
use protocol::row::{self, Cell};
use protocol::{Key, KeyRange, TableId};
use transaction::{Reading, Transaction};
use types::{Error, code};

pub use self::memory::Memory;
use self::memory::Sorted;
pub use self::text_only_sql::resolve_text_only_sql;
use crate::failure::Outcome;
use crate::services::oids::counter_in;

/// Those of the catalog's own table.
pub(crate) type Rows = BTreeMap<Key, Bytes>;

const PAGE_ROWS: u32 = 4096;
/// About a megabyte.
const PAGES_WITHIN_ONE_LIMIT: usize = 4;
/// Follows the oid in the key of a row of rights.
const RIGHTS_SUFFIX: u8 = b'r';
/// What the listings of retired rights start with. They may stay for long, so they come after all others.
pub(crate) const RETIRED_RIGHTS: [u8; 9] = [u8::MAX; 9];

/// The catalog of `database` at the transaction's snapshot, with the transaction's own changes.
pub async fn load(transaction: &Transaction, database: Oid) -> Outcome<Catalog> {
    Ok(from_rows(scan_rows(transaction, CATALOG, Reading::Schema).await?, database)?)
}

/// Those of these roles that exist, and all that they are members of, without their rights. It scans nothing.
pub async fn load_roles(
    transaction: &Transaction,
    mut wanted: BTreeSet<Oid>,
) -> Outcome<BTreeMap<Oid, Role>> {
    let (mut roles, mut implied, mut asked) = (BTreeMap::new(), implied_rows(), BTreeSet::new());
    while !wanted.is_empty() {
        let keys = Vec::from_iter(wanted.iter().map(|oid| object_key(*oid)));
        asked.append(&mut wanted);
        for (key, stored) in keys.iter().zip(transaction.get(&keys, Reading::Schema).await?) {
            if let Some(row) = stored.or_else(|| implied.remove(key))
                && let Some(Entry::Object(Object::Role(role))) = decode(key, &row)?
            {
                wanted.extend(role.member_of.difference(&asked));
                roles.insert(role.oid, Role::clone(&role));
            }
        }
    }
    Ok(roles)
}

/// The catalog's rows, for a statement that waits for them. The first pages share that statement's time limit. Each
/// further one has what is left of that, or a very large catalog could never be loaded.
pub(crate) async fn scan_for_statement(transaction: &Transaction) -> Outcome<Rows> {
    let (mut rows, mut sharing_pages) = (BTreeMap::new(), 0..PAGES_WITHIN_ONE_LIMIT);
    let mut rest = Some(KeyRange::with_prefix(Key::new(0, CATALOG, &[])));
    while let Some(range) = rest.take() {
        let scans = [Scan { limit: PAGE_ROWS, ..Scan::whole(range) }];
        let scan = transaction.scan(&scans, Reading::Schema);
        let pages =
            if sharing_pages.next().is_some() { transaction.count_wait_for(scan).await } else { scan.await };
        for page in pages? {
            rows.extend(page.rows);
            rest = page.rest;
        }
    }
    Ok(rows)
}

/// The same, from the `rows` of an earlier version and the keys of those that have `changed` since.
pub(crate) async fn amend_for_statement(
    transaction: &Transaction,
    mut rows: Rc<Rows>,
    mut changed: BTreeSet<Key>,
    memory: &RefCell<Memory>,
) -> Outcome<Rc<Rows>> {
    changed.extend(outlived_objects(&rows).into_iter().map(rights_key));
    let keys = Vec::from_iter(changed);
    let found = transaction.count_wait_for(transaction.get(&keys, Reading::Schema)).await?;
    memory.borrow_mut().release(&rows);
    for (key, row) in keys.into_iter().zip(found) {
        match row {
            // Or it would hold on to the message that brought it.
            Some(row) => Rc::make_mut(&mut rows).insert(key, Bytes::copy_from_slice(&row)),
            None => Rc::make_mut(&mut rows).remove(&key),
        };
    }
    Ok(rows)
}

/// The dropped objects whose rights are still among `rows`. Those are deleted with no announcement.
fn outlived_objects(rows: &Rows) -> Vec<Oid> {
    // An object's row comes just before that of its rights.
    let (mut object, mut outlived) = (None, Vec::new());
    for key in rows.keys() {
        match key.columns().split_first_chunk().map(|(oid, suffix)| (Oid::from_be_bytes(*oid), suffix)) {
            Some((oid, [])) => object = Some(oid),
            Some((oid, [RIGHTS_SUFFIX])) if object != Some(oid) && oid >= FIRST_OID => outlived.push(oid),
            _ => {}
        }
    }
    outlived
}

/// All of one of the tables that have only the first bucket.
pub(crate) async fn scan_rows(
    transaction: &Transaction,
    table: TableId,
    reading: Reading,
) -> Outcome<BTreeMap<Key, Bytes>> {
    scan_first_rows(transaction, table, u32::MAX, reading).await
}

/// Like [`scan_rows`], but stops once it has `enough`. One page would not do: it ends with a range, and may be empty.
pub async fn scan_first_rows(
    transaction: &Transaction,
    table: TableId,
    enough: u32,
    reading: Reading,
) -> Outcome<BTreeMap<Key, Bytes>> {
    scan_first_under(transaction, Key::new(0, table, &[]), enough, reading).await
}

/// The same, for the keys that start with `prefix`.
pub(crate) async fn scan_first_under(
    transaction: &Transaction,
    prefix: Key,
    enough: u32,
    reading: Reading,
) -> Outcome<BTreeMap<Key, Bytes>> {
    let mut rows = Vec::new();
    let mut rest = Some(KeyRange::with_prefix(prefix));
    while let Some(range) = rest.take().filter(|_| rows.len() < enough as usize) {
        let scan = Scan { limit: enough.min(PAGE_ROWS), ..Scan::whole(range) };
        for page in transaction.scan(&[scan], reading).await? {
            rows.extend(page.rows);
            rest = page.rest;
        }
    }
    Ok(BTreeMap::from_iter(rows))
}

/// The catalog of `database`, from all the stored rows of the catalog's own table.
pub fn from_rows(stored: impl IntoIterator<Item = (Key, Bytes)>, database: Oid) -> types::Result<Catalog> {
    from_known_rows(&BTreeMap::from_iter(stored), database, &mut Memory::default())
}

/// The same, for a thread that has met most of the rows before.
pub(crate) fn from_known_rows(rows: &Rows, database: Oid, memory: &mut Memory) -> types::Result<Catalog> {
    let implied = implied_rows();
    let stored = rows.iter().filter(|(_, row)| format::implies_owner(row)).map(|(key, _)| key);
    let oid_of = |key: &Key| Some(Oid::from_be_bytes(key.columns().try_into().ok()?));
    let mut inherited: Vec<Oid> =
        stored.chain(implied.keys().filter(|key| !rows.contains_key(*key))).filter_map(oid_of).collect();
    if rows.contains_key(&Key::unfinished_restore()) {
        return Err(being_restored());
    }
    let wraparound_key = wraparound_key();
    let wraparound = rows.get(&wraparound_key).map_or(Ok(0), |row| counter_in(row))?;
    let (mut objects, mut rights) = (Vec::new(), Vec::new());
    for (key, row) in implied.iter().filter(|(key, _)| !rows.contains_key(*key)).chain(rows) {
        if let Some(oid) = oid_of(key) {
            objects.push((oid, &row[..]));
        } else if *key != wraparound_key
            && let Some(Entry::Rights(oid, found)) = decode(key, row)?
        {
            rights.push((oid, found));
        }
    }
    objects.sort_by_key(|(oid, _)| *oid);
    rights.sort_by_key(|(oid, _)| *oid);
    let decode_object = |oid, row: &[u8]| {
        Ok(match decode(&object_key(oid), row)? {
            Some(Entry::Object(object)) => Some(object),
            _ => None,
        })
    };
    let Sorted { objects, weights, elsewhere, roles } = memory.sort(&objects, database, decode_object)?;
    let has_owner: BTreeSet<Oid> =
        rights.iter().filter(|(_, it)| it.owner.is_some()).map(|(oid, _)| *oid).collect();
    let mut catalog = Catalog::from_stored(database, objects, rights)?;
    catalog.set_known_weights(weights);
    catalog.add_elsewhere(elsewhere, roles);
    inherited.retain(|oid| !has_owner.contains(oid));
    catalog.add_implied_owners(inherited);
    catalog.wraparound = wraparound;
    resolve_text_only_sql(&mut catalog).map(|()| catalog)
}

/// The same, from an `earlier` catalog of that database and the keys of the rows that have `changed` since. `None` unless
/// those are all of ordinary objects.
pub(crate) fn from_earlier(earlier: &Catalog, changed: &BTreeSet<Key>, rows: &Rows) -> Option<Catalog> {
    let mut oids = earlier.outlived_objects();
    oids.extend(outlived_objects(rows));
    for key in changed {
        oids.insert(oid_in(key).filter(|&oid| *key == object_key(oid) || *key == rights_key(oid))?);
    }
    let amendment = |oid| {
        let mut amendment = Amendment { oid, object: None, rights: None };
        for (key, row) in [object_key(oid), rights_key(oid)].iter().filter_map(|key| rows.get_key_value(key))
        {
            match decode(key, row).ok()? {
                Some(Entry::Object(_)) if format::implies_owner(row) => return None,
                Some(Entry::Object(object)) => amendment.object = Some(object),
                Some(Entry::Rights(_, rights)) => amendment.rights = Some(rights),
                None => {}
            }
        }
        Some(amendment)
    };
    if rows.contains_key(&Key::unfinished_restore()) {
        return None;
    }
    earlier.amended(oids.into_iter().map(amendment).collect::<Option<_>>()?)
}

/// What one row holds.
enum Entry {
    Object(Object),
    Rights(Oid, Rights),
}

/// `None` for a [`tombstone`].
fn decode(key: &Key, row: &[u8]) -> types::Result<Option<Entry>> {
    let (oid, suffix) =
        key.columns().split_first_chunk().ok_or_else(|| corrupt("the catalog has a stray row"))?;
    let oid = Oid::from_be_bytes(*oid);
    let entry = match suffix {
        [] => Object::from_row(row).map(|found| found.map(Entry::Object)),
        [RIGHTS_SUFFIX] => Rights::from_row(row).map(|found| found.map(|it| Entry::Rights(oid, it))),
        _ => Err(corrupt("unknown kind of key")),
    };
    entry.map_err(|cause| format::unreadable(&format!("the catalog's entry for oid {oid}"), &cause))
}

pub(crate) fn being_restored() -> Error {
    Error::new(code::CANNOT_CONNECT_NOW, "the cluster is being restored from a backup")
        .with_hint("If the restore was interrupted, run it again. A standby opens with `ledgerline promote`.")
}

/// Puts rows of the catalog, and deletes those that are `None`.
pub fn write(transaction: &Transaction, rows: BTreeMap<Key, Option<Bytes>>) -> Outcome<()> {
    // Only a restore, or a wraparound of oids, changes the catalog as a whole.
    transaction.guard_schema(CATALOG);
    let implied = implied_rows();
    for (key, row) in rows {
        match row {
            Some(row) => {
                // One row that cannot be read back would keep everybody out, so its statement fails instead.
                decode(&key, &row)
                    .map_err(|cause| Error::new(code::INTERNAL_ERROR, cause.message.clone()))?;
                transaction.put(key, row)?
            }
            None if implied.contains_key(&key) => transaction.put(key, tombstone())?,
            None => transaction.delete(key)?,
        }
    }
    Ok(())
}

/// The rows to store so that a new cluster has the objects of `catalog`, and no others.
pub fn to_rows(catalog: &Catalog) -> Vec<(Key, Bytes)> {
    let mut rows = rows_of(catalog);
    for key in implied_rows().into_keys() {
        rows.entry(key).or_insert_with(tombstone);
    }
    rows.into_iter().collect()
}

fn implied_rows() -> BTreeMap<Key, Bytes> {
    rows_of(&Catalog::default())
}

fn rows_of(catalog: &Catalog) -> BTreeMap<Key, Bytes> {
    let objects = catalog.objects().map(|object| (object_key(object.oid()), object.to_row()));
    let rights = catalog.rights().into_iter().map(|(oid, rights)| (rights_key(oid), rights.to_row()));
    objects.chain(rights).collect()
}

pub fn object_key(oid: Oid) -> Key {
    Key::new(0, CATALOG, &oid.to_be_bytes())
}

/// Of the object that a row of the catalog defines, or gives the rights to.
pub(crate) fn oid_in(key: &Key) -> Option<Oid> {
    key.columns().first_chunk().copied().map(Oid::from_be_bytes)
}

/// The row that says which [`catalog::OidWraparound`] it is, unless that is the first.
pub(crate) fn wraparound_key() -> Key {
    Key::new(0, CATALOG, b"lap")
}

pub fn rights_key(oid: Oid) -> Key {
    let mut key = object_key(oid);
    key.extend(&[RIGHTS_SUFFIX]);
    key
}

/// Lists `storage` as no longer used, so that it is emptied in the background.
pub fn retire(transaction: &Transaction, storage: Oid) -> Outcome<()> {
    let listing = Key::new(0, RETIRED, &storage.to_be_bytes());
    Ok(transaction.put(listing, row::from_cells([Cell::integer(storage.into())]))?)
}

/// Likewise for the position of a sequence's `incarnation`. Others write that row on their own, so a transaction that
/// deleted it would conflict even with its own `nextval`.
pub fn retire_position(transaction: &Transaction, incarnation: u64) -> Outcome<()> {
    let listing = Key::new(0, RETIRED, &incarnation.to_be_bytes());
    let position = crate::sequence::position_key(incarnation);
    Ok(transaction.put(listing, row::from_cells([Cell::Bytes(&position)]))?)
}

/// Likewise for the rights to a dropped `object`, once no snapshot has that any more.
pub fn retire_rights(transaction: &Transaction, object: Oid) -> Outcome<()> {
    let listing = Key::new(0, RETIRED, &[&RETIRED_RIGHTS[..], &object.to_be_bytes()].concat());
    Ok(transaction.put(listing, row::from_cells([Cell::Null]))?)
}

/// The key for `name` within a schema or a database, or among the roles or the databases. It ends in a
/// zero byte, which no name contains, so no name's key starts with another's.
pub fn name_key(scope: Oid, name: &str) -> Key {
    let columns = [&scope.to_be_bytes(), name.as_bytes(), &[0]].concat();
    Key::new(Key::bucket_for(&columns), NAMES, &columns)
}

/// Locked by whoever drops the database, and waited for by a login to it. No commit writes it.
pub fn door_key(database: Oid) -> Key {
    name_key(database, "pg_door")
}
