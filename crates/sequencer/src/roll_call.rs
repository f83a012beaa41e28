//! The textbook rule: no cut until every journal has reported since the last one. A router calls
//! the roll for us. This exists only so that its cost can be measured.

use protocol::message::cut::FromSequencer;
use protocol::{Context, Epoch, NodeId, Time};
use std::time::Duration;

const REPEAT: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct RollCall {
    called: Option<(Epoch, Time)>,
    answered: Option<Epoch>,
}

impl RollCall {
    pub fn all_present(&mut self, epoch: Epoch) {
        self.answered = self.answered.max(Some(epoch));
    }

    /// Whether every journal has reported since the cut of `last`.
    pub fn is_complete(&mut self, last: Epoch, router: Option<NodeId>, context: &mut Context) -> bool {
        let is_complete = self.answered == Some(last);
        let is_recent = self.called.is_some_and(|(epoch, at)| epoch == last && context.now - at < REPEAT);
        if let Some(router) = router.filter(|_| !is_complete && !is_recent) {
            context.send(router, FromSequencer::CallRoll(last));
            self.called = Some((last, context.now));
        }
        is_complete
    }
}
