//! Tells whoever has kept others waiting, so that its gateway stops holding it back as background work.

use super::LockTable;
use crate::history::History;
use protocol::message::check::FromChecker;
use protocol::{Context, timing};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

/// Shorter waits are a sale's own, and not worth a message.
const LONG_WAIT: Duration = timing::RETRY_INTERVAL;
/// Each telling looks at every waiter. This keeps that to a few per cent of the thread, however many there are.
const PAUSE_PER_WAITER: Duration = Duration::from_micros(25);

impl LockTable {
    /// It is repeated for as long as the wait lasts, since a message may be lost.
    pub fn tell_awaited_holders(&mut self, history: &History, context: &mut Context) {
        if Rc::strong_count(&self.tickets) == 1 || context.now < self.next_telling {
            return;
        }
        // In a crowd every wait is long.
        let least_pause = if self.is_behind { timing::REVIEW_INTERVAL } else { LONG_WAIT };
        self.next_telling = context.now + least_pause.max(PAUSE_PER_WAITER * self.waiting() as u32);
        let waiting = self.requesters.values().filter_map(|requester| Some(&requester.waiting.as_ref()?.1));
        let (mut seen, mut holders) = (BTreeSet::new(), BTreeSet::new());
        for request in
            waiting.filter(|it| it.waits_from.is_some_and(|from| history.position().since(from) >= LONG_WAIT))
        {
            for slot in request.slots.iter().filter(|slot| seen.insert(Rc::as_ptr(slot))) {
                let queue = slot.queue.borrow();
                let count = Some(queue.holders()).filter(|count| *count < queue.entries.len());
                holders.extend(queue.entries.iter().take(count.unwrap_or(0)).map(|(holder, _)| *holder));
            }
        }
        holders.into_iter().for_each(|holder| context.send(holder.gateway, FromChecker::Awaited(holder)));
    }
}
