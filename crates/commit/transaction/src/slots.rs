//! Slots, and the readers of the row log that storage keeps for them.
//!
//! A slot is part of the topology. So it is as durable as the order of commits, every storage node learns of it
//! before the first epoch that it covers, and no commit waits for it.

mod questions;
mod reader;

pub(crate) use questions::Questions;
pub use reader::{Arrival, Gather, GatherParts, LogBatch, LogQuery, LogReader, RowChange, resolve};

use crate::{Database, Error, Result};
use bytes::Bytes;
use protocol::message::stream::ToRouter;
use protocol::{Epoch, Node, Role, Slot, SlotScope, Standing, Topology, timing};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// How often a proposer looks whether the topology has changed.
const POLL: Duration = timing::RESOLUTION;

impl Database {
    /// Every slot, as of some moment after this call began.
    pub async fn slots(&self) -> Result<BTreeMap<String, Slot>> {
        self.fresh_topology().await.map(|topology| topology.slots.clone())
    }

    /// Returns the epoch after which all is logged, or `None` if the name is taken. Any snapshot that is taken
    /// afterwards is at that epoch or later.
    pub async fn create_slot(&self, name: &str, state: Bytes) -> Result<Option<Epoch>> {
        self.create_slot_for(None, name, state).await
    }

    /// Likewise, for a reader that wants the [change lists](crate::ChangeList) of its `scope`.
    pub async fn create_slot_for(
        &self,
        scope: Option<SlotScope>,
        name: &str,
        state: Bytes,
    ) -> Result<Option<Epoch>> {
        let new = Slot { id: self.attempt_id(), after: Epoch(0), scope, state };
        let slots = self.change_slots(|slots| _ = slots.entry(name.into()).or_insert(new.clone())).await?;
        Ok(Some(&slots[name]).filter(|slot| slot.id == new.id).map(|slot| slot.after))
    }

    /// Lets go of the log up to `after`, and saves `state`. Returns false if there is no such slot.
    /// Every node hears of this, so do it only every several seconds.
    pub async fn advance_slot(&self, name: &str, after: Epoch, state: Bytes) -> Result<bool> {
        let advance = |slots: &mut BTreeMap<String, Slot>| {
            if let Some(slot) = slots.get_mut(name) {
                (slot.after, slot.state) = (slot.after.max(after), state.clone());
            }
        };
        Ok(self.change_slots(advance).await?.contains_key(name))
    }

    /// Returns false if there is no such slot.
    pub async fn drop_slot(&self, name: &str) -> Result<bool> {
        let Some(doomed) = self.slots().await?.remove(name) else { return Ok(false) };
        self.change_slots(|slots| slots.retain(|_, slot| slot.id != doomed.id)).await.map(|_| true)
    }

    /// Proposes `edit` until it would change nothing more, and returns the slots as they then are.
    pub async fn change_slots(
        &self,
        edit: impl Fn(&mut BTreeMap<String, Slot>),
    ) -> Result<BTreeMap<String, Slot>> {
        self.change_topology(|topology| edit(&mut topology.slots))
            .await
            .map(|topology| topology.slots.clone())
    }

    /// Proposes `edit` until it would change nothing more, and returns the topology as it then is.
    pub async fn change_topology(&self, edit: impl Fn(&mut Topology)) -> Result<Arc<Topology>> {
        let mut current = self.fresh_topology().await?;
        let give_up_at = self.now() + self.config().commit_timeout;
        loop {
            let mut next = Topology::clone(&current);
            edit(&mut next);
            if next == *current {
                return Ok(current);
            }
            if self.now() >= give_up_at {
                return Err(Error::OutcomeUnknown);
            }
            next.version += 1;
            let routers = current.nodes_in(Role::Router).collect();
            self.questions(|questions| questions.tell_any(routers, ToRouter::Propose(Arc::new(next)).into()));
            let repeat_at = self.now() + self.config().ask_again_after;
            while self.topology().version == current.version && self.now() < repeat_at {
                self.sleep(POLL).await;
            }
            current = self.topology();
        }
    }

    /// This only spares the client a wait. It is the sequencer that keeps a sealed cluster from committing.
    pub(crate) fn ensure_unsealed(&self) -> Result<()> {
        if self.topology().standing == Standing::Sealed { Err(Error::Sealed) } else { Ok(()) }
    }

    async fn fresh_topology(&self) -> Result<Arc<Topology>> {
        let (epoch, _) = self.fresh_epoch(Duration::ZERO).await?;
        self.reach(epoch).await?;
        Ok(self.topology())
    }
}
