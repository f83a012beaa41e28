//! New oids. Each engine reserves a block of them in a transaction of its own, so changes of schema
//! share no counter.
//!
//! Invariant: an oid is stored only after a commit has moved the counter past it, and is never reused.

use catalog::{END_OF_OIDS, FIRST_OID, OID_COUNTER, Oid, Oids, corrupt};
use protocol::Key;
use protocol::row::{self, Cell, Columns};
use transaction::{LockMode, Reading, Wait};
use types::{Error, code};

use super::Services;
use crate::failure::Outcome;

const BLOCK_SIZE: Oid = 256;

impl Services {
    /// Lends all that this engine has. An edit that overlaps with the borrower's reserves its own.
    pub(crate) fn borrow_oids(&self) -> Oids {
        Oids::new(self.unused_oids.take())
    }

    pub(crate) fn return_oids(&self, oids: Oids) {
        let others = self.unused_oids.take();
        self.unused_oids.set(std::cmp::max_by_key(others, oids.into_unused(), ExactSizeIterator::len));
    }

    /// For work that can wait for its oids, and so need not be done twice.
    pub(crate) async fn draw_oids(&self, count: usize) -> Outcome<Vec<Oid>> {
        loop {
            let mut unused = self.unused_oids.take();
            let drawn = (unused.len() >= count).then(|| unused.by_ref().take(count).collect());
            self.unused_oids.set(unused);
            match drawn {
                Some(drawn) => return Ok(drawn),
                None => self.reserve_oids(count as Oid).await?,
            }
        }
    }

    /// Reserves `needed` oids for the next borrower, and a block beyond them.
    pub(crate) async fn reserve_oids(&self, needed: Oid) -> Outcome<()> {
        let key = [Key::new(0, OID_COUNTER, &[])];
        let reserved = self.patiently(async |transaction| {
            // A restore will replace the counter, so a block taken meanwhile would be the restored tables' oids.
            let marker = [Key::unfinished_restore()];
            if transaction.get(&marker, Reading::Required(Columns::ALL)).await?[0].is_some() {
                return Err(crate::catalog_store::being_restored().into());
            }
            let stored = transaction.get(&key, Columns::ALL).await?.remove(0);
            transaction.lock(&key, LockMode::Write, Wait::Forever).await?;
            // After a long wait the commit would fail as too old, and the next try would queue at the back.
            transaction.advance_schema();
            transaction.catch_up_with_schema().await?;
            let first = match stored.as_deref().map(|mut row| Cell::take(&mut row).map(counter_value)) {
                None => FIRST_OID,
                Some(Ok(Some(next))) => next,
                Some(_) => return Err(corrupt("the counter of oids cannot be read").into()),
            };
            let end = first + needed + BLOCK_SIZE;
            if end > END_OF_OIDS {
                return Err(
                    Error::new(code::PROGRAM_LIMIT_EXCEEDED, "the cluster has run out of oids").into()
                );
            }
            transaction.put(key[0].clone(), row::from_cells([Cell::integer(end.into())]))?;
            Ok(first..end)
        });
        self.return_oids(Oids::new(reserved.await?));
        Ok(())
    }
}

fn counter_value(cell: Cell) -> Option<Oid> {
    if let Cell::Number { mantissa, .. } = cell { mantissa.try_into().ok() } else { None }
}
