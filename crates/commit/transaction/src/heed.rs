//! Telling every gateway of a change of schema before its author returns.
//!
//! A client's statement asks for the present before it runs, or has a pass for which the author waits. But the statements of a routine go by what their gateway
//! has heard. A change such as a REVOKE must stop those too. So its author returns only once every thread has [promised
//! to heed it](Database::heed_change), or the cluster's epoch is a [`LEASE`] beyond it.

use crate::{Database, Error, Result};
use futures_util::future::{Either, select};
use protocol::{Epoch, Node};
use std::pin::pin;
use std::time::Duration;

/// How long a change waits for a gateway that does not answer. It is counted in epochs, and not by a clock.
/// A gateway of 0.4 commits by the rights that it knows until this far beyond its stream's position.
const LEASE: Duration = Duration::from_millis(500);

impl Database {
    /// Returns once no new statement can overlook the changes of schema that have been committed so far.
    ///
    /// `tell_everyone` gets an epoch to [heed](Self::heed_change) and the version of a topology. It returns whether every
    /// thread of every gateway of that topology has been told. It need not return at all.
    pub async fn enforce_changes(&self, tell_everyone: impl AsyncFn(Epoch, u64) -> bool) -> Result<()> {
        let give_up = self.now() + self.config().commit_timeout;
        while self.try_to_enforce(&tell_everyone).await.is_err() {
            if self.now() >= give_up {
                // The commit is durable, but to say so would promise more than that.
                return Err(Error::OutcomeUnknown);
            }
        }
        Ok(())
    }

    async fn try_to_enforce(&self, tell_everyone: &impl AsyncFn(Epoch, u64) -> bool) -> Result<()> {
        let (present, _) = self.fresh_epoch(Duration::ZERO).await?;
        let change = self.schema_log(|log| log.version(present));
        // A gateway that has just left the topology would not be told, and may not know that it has left.
        let knows_everyone = self.stream(|stream| stream.lockers.are_free_from(&[], change, true));
        let told = pin!(tell_everyone(change, self.topology().version));
        match select(told, pin!(self.reach(change.after(LEASE)))).await {
            Either::Left((true, _)) if knows_everyone => Ok(()),
            Either::Left((_, outlasted)) => outlasted.await.map(drop),
            Either::Right((outlasted, _)) => outlasted.map(drop),
        }
    }
}
