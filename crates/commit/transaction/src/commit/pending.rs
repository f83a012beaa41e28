//! Finding out that a transaction which nobody speaks for can no longer commit.
//!
//! An attempt outlives its transaction if the client is told that the outcome is unknown, and outlives its gateway if that
//! dies. But for as long as it can commit, it has intents at a checker of the present generation. No clock is involved.
//!
//! Invariant: no transaction commits that was open while its gateway was out of the topology, or [absent](Topology::absent_gateways).
//! The topology that says so begins a generation, which voids the earlier attempts, and under a later one the gateway makes none.

use crate::stream::Stream;
use crate::{Database, Error, Result, Transaction};
use futures_util::future::try_join_all;
use protocol::message::check::{Question, Reply};
use protocol::{
    AttemptId, ClusterVersion, Generation, Key, Node, NodeId, Role, Topology, TransactionId, timing,
};
use std::collections::BTreeSet;
use std::time::Duration;

impl Database {
    /// No transaction that has begun by now can commit at any other gateway.
    pub async fn gateways_that_may_commit(&self) -> Result<Vec<NodeId>> {
        let topology = self.current_topology().await?;
        Ok(topology.nodes_in(Role::Gateway).filter(|gateway| topology.is_present_gateway(*gateway)).collect())
    }

    /// Takes its gateway off the list of the absent, whenever it is found there. Never returns.
    pub async fn stay_present(self) {
        while let Some(gateway) = self.config().subscriber.host {
            if self.topology().absent_gateways.contains(&gateway) {
                // A failure is met by the next try.
                _ = self.change_topology(|topology| _ = topology.absent_gateways.remove(&gateway)).await;
            }
            self.sleep(timing::REVIEW_INTERVAL).await;
        }
        std::future::pending().await
    }

    /// A topology that was current at some time after this call.
    async fn current_topology(&self) -> Result<std::sync::Arc<Topology>> {
        let (epoch, _) = self.fresh_epoch(Duration::ZERO).await?;
        self.reach(epoch).await?;
        self.assigned_topology().await
    }

    /// Returns once each attempt that has been sent by now is void, or is in every later snapshot. It does not wait for
    /// those of the `open` transactions. Before version 11, checkers cannot be asked.
    pub async fn await_verdicts(&self, open: &BTreeSet<TransactionId>) -> Result<()> {
        let topology = self.current_topology().await?;
        if topology.cluster_version < ClusterVersion::V11 {
            return Ok(());
        }
        let checkers = BTreeSet::from_iter(topology.checkers.values().flatten().map(|owner| owner.node));
        let at = |checker| self.await_verdicts_at(checker, topology.generation, open);
        try_join_all(checkers.into_iter().map(at)).await.map(drop)
    }

    async fn await_verdicts_at(
        &self,
        checker: NodeId,
        generation: Generation,
        open: &BTreeSet<TransactionId>,
    ) -> Result<()> {
        let (mut awaited, mut paused) = (None::<BTreeSet<AttemptId>>, Duration::ZERO);
        let give_up = self.now() + self.config().read_timeout;
        while self.stream(Stream::newest_generation) == generation {
            if let Some(Reply::Pending(pending)) =
                self.ask_checker(checker, Question::Pending(generation)).await
            {
                let others = pending.into_iter().filter(|it| !open.contains(&it.1)).map(|it| it.0);
                let left = others.filter(|attempt| awaited.as_ref().is_none_or(|it| it.contains(attempt)));
                let left = BTreeSet::from_iter(left);
                if awaited.insert(left).is_empty() {
                    break;
                }
            }
            if self.now() >= give_up || self.pause_for_move(&mut paused).await.is_err() {
                return Err(Error::Unavailable("the outcome of another transaction's commit"));
            }
        }
        Ok(())
    }
}

impl Transaction {
    /// For a try that uses numbers which an earlier one has drawn, from the epoch `since` on. Pollers take the gaps of an
    /// absent gateway for final.
    pub fn take_over_numbers(&self, since: protocol::Epoch) {
        self.state().numbers_since = Some(since);
    }

    /// Due before each attempt, which is made under `topology`. The gateway's own work, such as giving back its passes, may go on.
    pub(super) fn require_membership(&self, topology: &Topology) -> Result<()> {
        let Some(gateway) = self.database.config().subscriber.host.filter(|_| !self.is_internal()) else {
            return Ok(());
        };
        let has_been_absent_since = |began| {
            topology.absent_gateways.contains(&gateway)
                || topology.returns.get(&gateway).is_some_and(|epoch| began < *epoch)
        };
        if !topology.nodes.contains_key(&gateway) {
            Err(Error::Unavailable("the gateway, which has left the cluster"))
        } else if self.state().numbers_since.is_some_and(has_been_absent_since) {
            Err(Error::Unavailable("the gateway, which has been out of touch"))
        } else if has_been_absent_since(self.id().began) {
            // Another try may well succeed.
            Err(Error::Conflict(Key::default()))
        } else {
            Ok(())
        }
    }
}
