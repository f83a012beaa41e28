//! What a gateway looks for several times a second, so that a stop is seen while it lasts.
//!
//! A statement does nothing for this. All is read from what sessions keep anyway.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use protocol::Key;
use transaction::RowLock;

use super::{Listed, Sessions};
use crate::services::advisory;
use crate::survey::{Answer, Holder, SessionReport, Status};
use crate::table_locks::table_of;

/// How many keys of one waiter are told, and how many holders of one key on each thread.
const MOST_AWAITED_KEYS: usize = 32;
const MOST_HOLDERS: usize = 2;

/// A session that has asked for locks, and has not been granted them.
pub struct Waiter {
    pub process_id: i32,
    /// Tells this statement from the session's next.
    pub statement_began: i64,
    pub awaited: Vec<RowLock>,
    /// Under `log_lock_waits`: after how long the wait is to be logged.
    pub logs_after: Option<Duration>,
}

impl Listed {
    fn as_waiter(&self) -> Option<Waiter> {
        let context = &self.context;
        let awaited = Some(self.awaited_locks(MOST_AWAITED_KEYS)).filter(|it| !it.is_empty())?;
        let settings = &context.state.try_borrow().ok()?.settings;
        Some(Waiter {
            process_id: context.process_id,
            statement_began: context.statement_time.get(),
            awaited,
            logs_after: settings.logs_lock_waits.then_some(settings.deadlock_timeout),
        })
    }

    /// When its open transaction or its running statement began. A stream of changes counts as neither.
    fn busy_since(&self) -> Option<i64> {
        let activity = &self.context.activity;
        let is_busy = activity.idle.get().is_none_or(|(status, _)| status == Status::InTransaction);
        activity.transaction_began.get().filter(|_| is_busy && activity.slots.borrow().is_empty())
    }
}

impl Sessions {
    pub fn waiters(&self) -> Vec<Waiter> {
        self.listed.borrow().values().filter_map(Listed::as_waiter).collect()
    }

    /// At `most` so many sessions whose transactions began before `micros`, the oldest first.
    pub fn oldest(&self, micros: i64, most: usize) -> Vec<SessionReport> {
        let listed = self.listed.borrow();
        let old =
            listed.values().filter_map(|it| Some((it.busy_since().filter(|since| *since < micros)?, it)));
        let mut old = Vec::from_iter(old);
        old.sort_unstable_by_key(|it| it.0);
        old.into_iter().take(most).map(|it| it.1.brief_report()).collect()
    }

    pub fn report_of(&self, process_id: i32) -> Option<SessionReport> {
        self.listed.borrow().get(&process_id).map(Listed::brief_report)
    }

    /// What a session waits for when it waits for `key`, in words for an operator.
    pub fn name_lock(&self, process_id: i32, key: &Key) -> String {
        let listed = self.listed.borrow();
        let name = |context: &Rc<crate::Context>| {
            if let Some(arguments) = advisory::arguments(key) {
                return Some(format!("the advisory lock {arguments:?}"));
            }
            let Some(table) = table_of(key) else {
                return context.services.name_row(&key.locked_row()).map(|row| format!("the row {row}"));
            };
            Some(context.state.try_borrow().ok()?.catalog.get(table)?.description())
        };
        listed.get(&process_id).and_then(|it| name(&it.context)).unwrap_or_else(|| "a lock".into())
    }

    /// The sessions that have held each of these keys for longest, as far as the ages of their transactions tell.
    pub(super) fn holders(&self, keys: &[Key]) -> Answer {
        let (listed, keys, mut held) = (self.listed.borrow(), BTreeSet::from_iter(keys), Vec::new());
        for session in listed.values().filter(|it| it.busy_since().is_some() || !it.context.locks.are_none())
        {
            let mut locks = session.awaited_locks(protocol::limits::KEYS_PER_TURN);
            locks.retain(|it| table_of(&it.key).is_some() && keys.contains(&it.key));
            locks.extend(session.granted_locks(Some(&keys), usize::MAX));
            held.extend(locks.into_iter().map(|it| (it, session)));
        }
        held.sort_by_cached_key(|(lock, session)| (lock.key.clone(), lock.is_granted, session.busy_since()));
        let alike = held.chunk_by(|(a, _), (b, _)| (&a.key, a.is_granted) == (&b.key, b.is_granted));
        let holder = |(lock, session): &(RowLock, &Listed)| Holder {
            key: lock.key.clone(),
            mode: lock.mode,
            is_granted: lock.is_granted,
            session: session.brief_report(),
        };
        Answer::Holders(alike.flat_map(|it| it.iter().take(MOST_HOLDERS)).map(holder).collect())
    }
}
