//! New oids. Each engine reserves a block of them in a transaction of its own, so changes of schema
//! share no counter. When the counter reaches the end a *wraparound* begins, in which the counter passes over every oid
//! that is still mentioned. So no amount of creating and dropping uses the oids up.
//!
//! Invariant: an oid is stored only after a commit has moved the counter past it, and only in that same wraparound.
//! The commit that begins a wraparound changes the catalog as a whole, which fails every change of schema that is
//! under way, and a lease names its wraparound. So nothing can still be about to store an oid that looks free in
//! the new wraparound.

use std::ops::Range;

use catalog::{
    CATALOG, END_OF_OIDS, FIRST_OID, LATE_SHARED_OIDS, LEASES, OID_COUNTER, Oid, OidWraparound, Oids,
    RETIRED, corrupt,
};
use protocol::Key;
use protocol::row::{self, Cell, Columns};
use transaction::{LockMode, Reading, Transaction, Wait};
use types::{Error, code};

use super::Services;
use super::leases::Terms;
use crate::catalog_store::{self, scan_rows, wraparound_key};
use crate::failure::Outcome;

const BLOCK_SIZE: Oid = 256;

impl Services {
    /// Lends all that this engine has of `wraparound`. An edit that overlaps with the borrower's reserves its own.
    pub fn borrow_oids(&self, wraparound: OidWraparound) -> Oids {
        let own = self.unused_oids.take();
        if own.wraparound == wraparound {
            return Oids::new(wraparound, own.unused);
        }
        self.unused_oids.set(own);
        Oids::new(wraparound, 0..0)
    }

    pub fn return_oids(&self, oids: Oids) {
        let others = self.unused_oids.take();
        self.unused_oids.set(std::cmp::max_by_key(others, oids, |it| (it.wraparound, it.unused.len())));
    }

    /// For work that can wait for its oids, and so need not be done twice. `wraparound` is that of its catalog.
    pub async fn draw_oids(&self, count: usize, wraparound: OidWraparound) -> Outcome<Vec<Oid>> {
        loop {
            let mut oids = self.borrow_oids(wraparound);
            let drawn = (oids.unused.len() >= count).then(|| oids.unused.by_ref().take(count).collect());
            self.return_oids(oids);
            match drawn {
                Some(drawn) => return Ok(drawn),
                None => self.reserve_oids(count as Oid, wraparound).await?,
            }
        }
    }

    /// Reserves `needed` oids for the next borrower, and a block beyond them. Fails if `wraparound` is over.
    pub async fn reserve_oids(&self, needed: Oid, wraparound: OidWraparound) -> Outcome<()> {
        let (key, count) = ([Key::new(0, OID_COUNTER, &[])], needed.saturating_add(BLOCK_SIZE));
        let reserved = self.patiently(async |transaction| {
            // A restore will replace the counter, so a block taken meanwhile would be the restored tables' oids.
            let marker = [Key::unfinished_restore()];
            if transaction.get(&marker, Reading::Required(Columns::ALL)).await?[0].is_some() {
                return Err(catalog_store::being_restored().into());
            }
            if present_wraparound(transaction).await? != wraparound {
                return Ok(None);
            }
            let stored = transaction.get(&key, Columns::ALL).await?.remove(0);
            transaction.hint(&key, LockMode::Write, Wait::Forever).await?;
            // After a long wait the commit would fail as too old, and the next try would queue at the back.
            transaction.advance_schema();
            transaction.catch_up_with_schema().await?;
            let next = stored.map_or(Ok(FIRST_OID), |row| counter_in(&row))?;
            let taken = if wraparound == 0 { Vec::new() } else { mentioned_oids(transaction).await? };
            let block = free_block(next, count, &taken);
            if block.is_none() {
                if next == FIRST_OID {
                    return Err(used_up().into());
                }
                transaction
                    .put(wraparound_key(), row::from_cells([Cell::integer((wraparound + 1).into())]))?;
                transaction.change_schema(CATALOG);
            }
            let end = block.as_ref().map_or(FIRST_OID, |block| block.end);
            transaction.put(key[0].clone(), row::from_cells([Cell::integer(end.into())]))?;
            Ok(block)
        });
        let block = reserved.await?.ok_or(transaction::Error::SchemaChanged)?;
        self.return_oids(Oids::new(wraparound, block));
        Ok(())
    }

    pub async fn draw_late_role_oid(&self) -> Outcome<Oid> {
        Ok(self.draw_late_shared_oid(LATE_SHARED_OIDS.end).await?.ok_or_else(used_up)?)
    }

    /// It takes no superuser to create a database, so half are kept for roles.
    pub async fn draw_late_database_oid(&self) -> Outcome<Option<Oid>> {
        self.draw_late_shared_oid(LATE_SHARED_OIDS.start.midpoint(LATE_SHARED_OIDS.end)).await
    }

    /// The next of the [`LATE_SHARED_OIDS`], if that is before `end`.
    async fn draw_late_shared_oid(&self, end: Oid) -> Outcome<Option<Oid>> {
        let key = [Key::new(0, OID_COUNTER, b"shared")];
        self.patiently(async |transaction| {
            let stored = transaction.get(&key, Columns::ALL).await?.remove(0);
            let next = stored.map_or(Ok(LATE_SHARED_OIDS.start), |row| counter_in(&row))?;
            if next >= end {
                return Ok(None);
            }
            transaction.put(key[0].clone(), row::from_cells([Cell::integer((next + 1).into())]))?;
            Ok(Some(next))
        })
        .await
    }
}

fn used_up() -> Error {
    Error::new(code::PROGRAM_LIMIT_EXCEEDED, "the cluster has run out of oids")
}

/// `transaction` cannot commit once the answer has changed.
pub async fn present_wraparound(transaction: &Transaction) -> Outcome<OidWraparound> {
    let stored = transaction.get(&[wraparound_key()], Reading::Required(Columns::ALL)).await?.remove(0);
    Ok(stored.map_or(Ok(0), |row| counter_in(&row))?)
}

pub(crate) fn counter_in(mut row: &[u8]) -> types::Result<u32> {
    match Cell::take(&mut row) {
        Ok(Cell::Number { mantissa, .. }) if let Ok(counter) = mantissa.try_into() => Ok(counter),
        _ => Err(corrupt("the counter of oids cannot be read")),
    }
}

/// The first `count` oids in a row from `next` on that are not among the `taken`, which are sorted.
fn free_block(mut next: Oid, count: Oid, taken: &[Oid]) -> Option<Range<Oid>> {
    for &oid in &taken[taken.partition_point(|&oid| oid < next)..] {
        if oid - next >= count {
            break;
        }
        next = oid + 1;
    }
    Some(next..next.checked_add(count).filter(|&end| end <= END_OF_OIDS)?)
}

/// Every oid that anything stored may still speak of, sorted. A publication or a role may name an object that is gone,
/// and must not come to name another. So any bytes of the catalog that could be an oid count as one, which no
/// new field can escape.
async fn mentioned_oids(transaction: &Transaction) -> Outcome<Vec<Oid>> {
    let mut oids = Vec::new();
    for table in [CATALOG, RETIRED, LEASES] {
        for (key, row) in scan_rows(transaction, table, Reading::Untracked).await? {
            governor::work(row.len());
            oids.extend(key.columns().first_chunk().copied().map(Oid::from_be_bytes));
            if table == LEASES {
                oids.extend(Terms::decode(&row).ok_or_else(|| corrupt("a lease cannot be read"))?.storages);
            }
            oids.extend(catalog::format::possible_oids(&row));
        }
    }
    oids.sort_unstable();
    oids.dedup();
    Ok(oids)
}
