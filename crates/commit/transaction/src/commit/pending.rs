//! Finding out that a transaction which nobody speaks for can no longer commit.
//!
//! An attempt outlives its transaction if the client is told that the outcome is unknown, and outlives its gateway if that
//! dies. But for as long as it can commit, it has intents at a checker of the present generation. No clock is involved.
//!
//! Invariant: a gateway that has left the cluster commits nothing more for its clients. The topology that drops it begins a
//! generation, which voids its earlier attempts, and under that topology it makes no more.

use crate::stream::Stream;
use crate::{Database, Error, Result, Transaction};
use futures_util::future::try_join_all;
use protocol::message::check::{Question, Reply};
use protocol::{AttemptId, ClusterVersion, Generation, NodeId, Role, Topology, TransactionId};
use std::collections::BTreeSet;
use std::time::Duration;

impl Database {
    /// No transaction that has begun by now can commit at any other gateway.
    pub async fn gateways_that_may_commit(&self) -> Result<Vec<NodeId>> {
        Ok(self.current_topology().await?.nodes_in(Role::Gateway).collect())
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
    /// Due before each attempt, which is made under `topology`. The gateway's own work, such as giving back its passes, may go on.
    pub(super) fn require_membership(&self, topology: &Topology) -> Result<()> {
        let has_left =
            self.database.config().subscriber.host.is_some_and(|it| !topology.nodes.contains_key(&it));
        if has_left && !self.is_internal() {
            return Err(Error::Unavailable("the gateway, which has left the cluster"));
        }
        Ok(())
    }
}
