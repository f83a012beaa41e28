//! A session's side of LISTEN: when its channels change, and when it may pass notifications on.
//!
//! Invariant: a session listens on a channel from before its LISTEN commits, so it also hears that very transaction.
//! It passes notifications on only between transactions.

use std::io;
use std::rc::Rc;
use std::task::Poll;

use context::failure::{Failure, Outcome};
use protocol::Epoch;
use transaction::{Listener, Notification, Room};
use types::Result;

use super::Session;

/// Unread notifications may take one part in this many of the memory. See [`Room`].
const MEMORY_SHARE: usize = 4;

impl Session {
    /// Whether it listens on any channel.
    #[inline]
    pub fn is_listening(&self) -> bool {
        self.listener.is_some()
    }

    /// Ready once [`Self::take_notification`] has something to return.
    pub fn poll_notifications(&self, task: &std::task::Context) -> Poll<()> {
        self.idle_listener().map_or(Poll::Pending, |listener| listener.poll(task))
    }

    /// The next notification that may be sent to the client now. An error must end the connection, since the
    /// client has no other way to learn that it has missed some.
    pub fn take_notification(&self) -> Result<Option<Rc<Notification>>> {
        let taken = self.idle_listener().map_or(Ok(None), Listener::take);
        taken.map_err(|error| Failure::from(error).into_error(&self.context))
    }

    fn idle_listener(&self) -> Option<&Listener> {
        self.listener.as_deref().filter(|_| self.status == super::Status::Idle && self.open.is_none())
    }

    /// Starts on the channels that the transaction has added, which is about to commit.
    pub(super) async fn begin_listening(&mut self) -> Outcome<()> {
        let channels = self.context.state.borrow().channels.clone().unwrap_or_default();
        let (database, scope) = (&self.context.services.database, self.context.database);
        let services = Rc::downgrade(&self.context.services);
        database.keep_unread_notifications_in(Room {
            memory_bytes: self.context.services.host.thread_bytes() / MEMORY_SHARE,
            // Three quarters would be too late, since the allocator keeps much of what short ones leave behind.
            is_scarce: governor::process_is_half_full,
            new_file: Box::new(move || {
                services.upgrade().ok_or(io::ErrorKind::NotFound)?.host.temporary_file()
            }),
        });
        let listener = self.listener.get_or_insert_with(|| Box::new(Listener::new(database.clone(), scope)));
        Ok(listener.listen(&channels).await?)
    }

    /// Once a transaction has ended, gives up the channels that it removed, or that it added in vain.
    pub(super) fn settle_channels(&mut self) {
        let channels = self.context.state.borrow().channels.clone();
        match (&mut self.listener, &channels) {
            (Some(listener), Some(channels)) => listener.keep_only(channels),
            _ => self.listener = None,
        }
        self.context.committed_channels.replace(channels);
    }

    /// As in PostgreSQL, a transaction's answer brings the notifications of all that it could see, and its own.
    pub(super) async fn await_notifications(&self, until: Option<Epoch>) {
        if let (Some(listener), Some(epoch)) = (&self.listener, until) {
            listener.catch_up(epoch).await;
        }
    }
}
