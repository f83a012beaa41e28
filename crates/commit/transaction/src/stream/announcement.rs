//! The key by which a commit tells every gateway which rows of the catalog it writes.
//!
//! It is among the tables' guards, and is longer than those. It has the transaction's id, so no two commits share one.
//! A release that knows nothing of its rows still takes it for a change of schema.

use protocol::{Key, TableId, TransactionId, codec};

/// The name of an announcement without rows begins with as many zeros.
const HAS_ROWS: [u8; size_of::<TableId>()] = [u8::MAX; _];
/// Every bucket has a copy of the name. With more rows, each gateway reads the whole catalog.
const MOST_ROWS: usize = 64;

/// The columns of the key.
pub(crate) fn name<'a>(author: TransactionId, rows: impl Iterator<Item = &'a Key>) -> Vec<u8> {
    let rows = Vec::from_iter(rows.take(MOST_ROWS + 1).map(|key| key.columns().to_vec()));
    match rows.len() <= MOST_ROWS {
        true => [&HAS_ROWS[..], &codec::encode(&(author, rows))].concat(),
        false => [&[0; HAS_ROWS.len()][..], &codec::encode(&author)].concat(),
    }
}

/// `None` for a guard, and for an announcement without rows.
pub(super) fn rows(key: &[u8]) -> Option<Vec<Key>> {
    let (_, rows): (TransactionId, Vec<Vec<u8>>) =
        codec::decode(key[Key::PREFIX_LENGTH..].strip_prefix(&HAS_ROWS)?).ok()?;
    Some(rows.iter().map(|columns| Key::new(0, TableId::CATALOG, columns)).collect())
}
