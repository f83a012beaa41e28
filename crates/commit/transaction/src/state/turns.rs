//! Going through millions of reads and writes without keeping the thread from its other sessions.
//!
//! Invariant: a pass sees one state throughout, since it keeps that borrowed. Meanwhile others may only look at it.

use super::State;
use crate::Transaction;
use governor::Pace;
use protocol::{rarely, timing};
use std::cell::Ref;

const MOST_UNBROKEN_STEPS: usize = 4 * governor::STEPS_PER_TURN;

impl Transaction {
    /// For whatever another session may ask, which can come in the middle of [a pass](Self::in_turns).
    pub(crate) fn observed_state(&self) -> Ref<'_, State> {
        self.state.borrow()
    }

    /// The transaction itself must do nothing else until this returns. `pass` must take no step while it has borrowed a part
    /// of the database.
    #[inline]
    pub(crate) async fn in_turns<T>(&self, pass: impl FnOnce(&State, &Pace) -> T) -> T {
        let steps = {
            let state = self.observed_state();
            state.writes.iter().len() + state.reads.mark()
        };
        let pass = |pace: &Pace| pass(&self.observed_state(), pace);
        if steps <= MOST_UNBROKEN_STEPS {
            return pass(&Pace::default());
        }
        rarely(|| governor::in_turns(|| self.database.sleep(timing::RESOLUTION), pass)).await
    }

    /// For one that has committed, and is about to be dropped. That would free all its writes at once.
    #[inline]
    pub async fn free_many_writes(&self) {
        if self.state().writes.iter().len() > MOST_UNBROKEN_STEPS {
            let free = async || {
                let writes = self.state().writes.take_apart();
                governor::in_turns(
                    || self.database.sleep(timing::RESOLUTION),
                    |pace| pace.over(writes).for_each(drop),
                )
                .await
            };
            rarely(free).await;
        }
    }
}
