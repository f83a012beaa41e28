//! Finds out whether some storage is empty.

use context::failure::Outcome;
use protocol::message::read::Scan;
use protocol::{Key, KeyRange, TableId};
use transaction::{Reading, Transaction};

/// The most rows that are asked of one bucket at a time.
const LARGEST_PAGE: u32 = 256;

/// The key of some row in `storage`, unless it is empty.
pub async fn first_key(
    transaction: &Transaction,
    storage: TableId,
    reading: Reading,
) -> Outcome<Option<Key>> {
    let mut ranges: Vec<_> =
        (0..=u8::MAX).map(|bucket| KeyRange::with_prefix(Key::new(bucket, storage, &[]))).collect();
    // Pages grow, since the transaction itself may have deleted many rows.
    let mut limit = 1;
    while !ranges.is_empty() {
        let scans: Vec<_> = ranges.drain(..).map(|range| Scan { limit, ..Scan::whole(range) }).collect();
        for page in transaction.scan(&scans, reading).await? {
            if let Some((key, _)) = page.rows.into_iter().next() {
                return Ok(Some(key));
            }
            ranges.extend(page.rest);
        }
        limit = (2 * limit).min(LARGEST_PAGE);
    }
    Ok(None)
}
