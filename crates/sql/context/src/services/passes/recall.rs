//! Waiting for the passes that a change has broken, and removing those of processes that have ended.
//!
//! Invariant: a row goes only by its own thread, by a later process in its holder's seat, or by a superuser's word.
//! Silence proves nothing, and neither does a gateway's removal from the topology.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use catalog::pass::Terms;
use catalog::{Oid, corrupt};
use futures_util::future::{Either, select};
use protocol::{Epoch, Key, NodeId, TableId, codec, limits, timing};
use transaction::{Reading, Transaction};

use super::{PassHolder, Services};
use crate::catalog_store::scan_first_under;
use crate::failure::Outcome;
use crate::survey::Question;

/// As long as a commit waits for its own outcome.
const PATIENCE: Duration = Duration::from_secs(5);

/// The rows of some passes.
type Rows = BTreeMap<Key, Bytes>;

/// While this row exists, the transaction with this public id may have committed a REVOKE that is not in force everywhere.
fn key_of_revocation(id: u64) -> Key {
    Key::new(0, TableId::PASSES, &[&[1][..], &id.to_be_bytes()].concat())
}

async fn rows_under(reader: &Transaction, parts: &[u64]) -> Outcome<Rows> {
    scan_first_under(reader, PassHolder::prefix(parts), u32::MAX, Reading::Untracked).await
}

impl Services {
    /// Those that matter, and give more than the present catalog of `database` does.
    async fn broken_passes(&self, database: Oid, matters: &impl Fn(&Terms) -> bool) -> Outcome<Rows> {
        let look = async |reader: &Transaction| {
            let mut broken = Rows::new();
            for (key, row) in governor::paced(rows_under(reader, &[]).await?) {
                let terms: Terms =
                    codec::named::decode(&row).map_err(|_| corrupt("a pass cannot be read"))?;
                if terms.are_broken_in(&*self.catalog(reader, database).await?) && matters(&terms) {
                    broken.insert(key, row);
                }
            }
            Ok(broken)
        };
        self.aside(look).await
    }

    /// Waits until no pass that `matters` is broken. If it gives up, it names a gateway and a process that it has waited for.
    pub(crate) async fn recall_passes(
        &self,
        database: Oid,
        matters: impl Fn(&Terms) -> bool,
    ) -> Result<(), Option<(NodeId, u64)>> {
        let (began, mut awaited) = (self.database.now(), None);
        let patience = self.database.sleep(PATIENCE);
        let wait = async {
            let mut pause = 4 * timing::RESOLUTION;
            loop {
                match self.broken_passes(database, &matters).await {
                    Ok(broken) if broken.is_empty() => return,
                    Ok(broken) => {
                        awaited = broken.keys().find_map(PassHolder::named_in);
                        if self.database.now() - began > timing::STEP_TIMEOUT {
                            self.note_overdue(broken);
                        }
                    }
                    Err(_) => {}
                }
                // Holders also learn of the change from their streams, but a dead one's successor looks only when told.
                let change = self.database.newest_schema_version().unwrap_or(Epoch(0));
                let told = self.host.survey(&Question::Heed { change, topology_version: 0 });
                if let Either::Left((_, rest)) = select(told, pin!(self.database.sleep(pause))).await {
                    rest.await;
                }
                pause = timing::STALL.min(2 * pause);
            }
        };
        let is_done = matches!(select(pin!(wait), pin!(patience)).await, Either::Left(_));
        if is_done { Ok(()) } else { Err(awaited) }
    }

    /// Beyond [`limits::SHORT_LIST`] rows, further ones go unreported.
    fn note_overdue(&self, rows: Rows) {
        let overdue = &mut *self.passes.overdue.borrow_mut();
        overdue.extend(rows.into_iter().take(limits::SHORT_LIST.saturating_sub(overdue.len())));
        self.passes.has_work.raise();
    }

    pub(super) async fn review_overdue_passes(&self) -> Outcome<()> {
        let keys = Vec::from_iter(self.passes.overdue.borrow().keys().cloned());
        if keys.is_empty() {
            return Ok(());
        }
        let rows = self.aside(async |reader| Ok(reader.get(&keys, Reading::Untracked).await?)).await?;
        let overdue = &mut *self.passes.overdue.borrow_mut();
        for (key, row) in keys.iter().zip(rows) {
            if overdue.get(key) != row.as_ref() {
                overdue.remove(key);
            }
        }
        Ok(())
    }

    /// Removes the passes of the processes that had this one's seat before it.
    pub(super) async fn clear_seat(&self, holder: PassHolder) -> Outcome<usize> {
        self.remove_passes(&[holder.gateway.0, holder.seat], |process| process != holder.process).await
    }

    /// Removes those of a process that an operator knows to have ended, and returns how many they were.
    pub(crate) async fn release_passes(&self, ended: u64) -> Outcome<usize> {
        self.remove_passes(&[], |process| process == ended).await
    }

    async fn remove_passes(&self, prefix: &[u64], has_ended: impl Fn(u64) -> bool) -> Outcome<usize> {
        let rows = self.aside(async |reader| rows_under(reader, prefix).await).await?;
        let is_left = |key: &Key| PassHolder::named_in(key).is_some_and(|(_, process)| has_ended(process));
        let keys = Vec::from_iter(rows.into_keys().filter(is_left));
        self.delete_rows(&keys).await.map(|()| keys.len())
    }

    /// Due before a transaction with this public id commits a REVOKE in `database`.
    pub(crate) async fn note_revocation(&self, id: u64, database: Oid) -> Outcome<()> {
        let row = Bytes::from(codec::encode(&database));
        self.aside(async |writer| Ok(writer.put(key_of_revocation(id), row.clone())?)).await
    }

    /// If this fails, [`Self::is_in_force`] does it.
    pub(crate) async fn forget_revocation(&self, id: u64) {
        _ = self.delete_rows(&[key_of_revocation(id)]).await;
    }

    /// Whether no pass outlives what the committed transaction with this public id has revoked.
    pub async fn is_in_force(&self, id: u64) -> Outcome<bool> {
        let keys = [key_of_revocation(id)];
        let read = async |reader: &Transaction| Ok(reader.get(&keys, Reading::Untracked).await?.remove(0));
        let Some(row) = self.aside(read).await? else { return Ok(true) };
        let database = codec::decode(&row).map_err(|_| corrupt("a revocation cannot be read"))?;
        let is_in_force = self.broken_passes(database, &|_| true).await?.is_empty();
        if is_in_force {
            // Otherwise a later REVOKE could take the answer back.
            self.forget_revocation(id).await;
        }
        Ok(is_in_force)
    }
}
