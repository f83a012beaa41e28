//! A lock that is made of several keys, its *stripes*, of which each sharer takes one.
//!
//! Whoever wants them all is granted them one after another. While it waits for one it stands in the queues of all, or
//! later sharers would pass it at the others.
//!
//! Invariant: it does so only while it holds the lock's *gate*, so no two such waiters stand in each other's way.

use super::request::PendingRequest;
use crate::{LockMode, Result, Transaction, Wait};
use protocol::message::check::{Question, QueueMode, WaitLimit};
use protocol::{Key, Node};

impl Transaction {
    /// As [`Self::lock`], for the `stripes` and their `gate`.
    pub async fn lock_stripes(&self, gate: &Key, stripes: &[Key], mode: LockMode, wait: Wait) -> Result<()> {
        self.state().queue_entries.gate = (!stripes.is_empty()).then(|| Box::new(gate.clone()));
        self.lock(&[std::slice::from_ref(gate), stripes].concat(), mode, wait).await
    }

    /// The gate, if the keys that a `statement` locks at once are those of [`Self::lock_stripes`].
    pub(super) fn gate_of<'k>(&self, statement: &'k [Key]) -> Option<&'k Key> {
        statement.first().filter(|&first| self.state().queue_entries.gate.as_deref() == Some(first))
    }

    /// Joins the queue of each of these `stripes` that it does not hold. It asks for the grant when it gets there.
    pub(super) fn queue_at_stripes(&self, stripes: &[Key], mode: QueueMode) {
        let (topology, wanted) = (self.database.topology(), self.still_to_request(stripes, mode, false));
        self.leave_other_queues(&mut self.state(), &wanted);
        for key in wanted {
            let Some(owner) = topology.checkers.get(key).1 else { continue };
            let request = self.enter_queues(owner.node, &[key], mode);
            let question = Question::Lock { request, wait: WaitLimit::None, check: None };
            PendingRequest::default().ask(&self.database, owner.node, question);
        }
    }
}
