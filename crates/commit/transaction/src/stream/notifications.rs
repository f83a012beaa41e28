//! Notifications: messages that a transaction sends if it commits, to listeners on any gateway.
//!
//! A notification is a key that its transaction touches, and that holds the whole message. So it commits, rolls back
//! and is ordered like any other write, and nothing is stored. A thread with listeners is one more subscriber.
//!
//! Invariant: a listener gets each notification on its channels that commits after it began to listen, exactly once and
//! in the order of the commits, or else an error. It never goes on past a gap.

mod overflow;
mod queue;
#[cfg(test)]
mod tests;

use self::overflow::{Overflow, Place};
use self::queue::Queue;
use crate::state::State;
use crate::{Database, Error, Result, TemporaryFile, Transaction};
use futures_util::future::select;
use protocol::{
    AttemptId, Change, Changes, Epoch, HashMap, Key, KeyRange, Operation, TableId, limits, timing,
};
use std::cell::{Cell, LazyCell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;
use subscriber::{Subscriber, SubscriptionId};

/// A listener whose unread notifications come to more than this fails.
const MOST_UNREAD_BYTES: usize = limits::UNREAD_BYTES;
/// A thread's listeners are held to their [`Room`] whenever one part in this many of it has come for them.
const REVIEWS_PER_ROOM: usize = 16;
/// The allocator hands out no less than this.
const SMALLEST_BLOCK_BYTES: usize = 16;
/// How long [`Listener::catch_up`] waits. It only makes notifications prompt, and none is lost if it gives up.
const CATCH_UP_TIMEOUT: Duration = timing::FAILURE_TIMEOUT;

/// Notifications in different scopes have nothing to do with each other. SQL has one for each database.
pub type Scope = u32;
/// The length of what all of a scope's keys begin with.
const SCOPE_KEY_BYTES: usize = Key::PREFIX_LENGTH + size_of::<Scope>();

#[derive(Debug, PartialEq, Eq)]
pub struct Notification {
    pub channel: String,
    pub payload: String,
    /// Who sent it, in the caller's terms.
    pub sender: i32,
}

impl Notification {
    /// All of a scope's keys are in one bucket, so each listening thread needs only one router.
    fn prefix(scope: Scope) -> Key {
        Key::new(Key::bucket_for(&scope.to_be_bytes()), TableId::NOTIFICATIONS, &scope.to_be_bytes())
    }

    /// Within an epoch the stream is sorted by key, so each transaction's notifications stay together and in their sequence.
    fn key(&self, scope: Scope, transaction: &[u8], sequence: u64) -> Key {
        let mut key = Self::prefix(scope);
        key.extend(&[transaction.len() as u8]);
        key.extend(transaction);
        key.extend(&sequence.to_be_bytes());
        key.extend(&self.sender.to_be_bytes());
        key.extend(self.text().as_bytes());
        key
    }

    fn from_key(key: &[u8]) -> Option<Notification> {
        let (length, rest) = key.get(SCOPE_KEY_BYTES..)?.split_first()?;
        let (sender, text) = rest.get(usize::from(*length) + size_of::<u64>()..)?.split_first_chunk()?;
        let (channel, payload) = std::str::from_utf8(text).ok()?.split_once('\0')?;
        // The process counts what it asks for. Of a short text, that would be a fraction of the block that it gets.
        let owned =
            |text: &str| String::with_capacity(text.len().next_multiple_of(SMALLEST_BLOCK_BYTES)) + text;
        Some(Notification {
            channel: owned(channel),
            payload: owned(payload),
            sender: i32::from_be_bytes(*sender),
        })
    }

    fn text(&self) -> String {
        format!("{}\0{}", self.channel, self.payload)
    }

    fn size_bytes(&self) -> usize {
        size_of::<Notification>() + self.channel.len() + self.payload.len()
    }
}

/// By channel and payload, the key under which a transaction last sent them. A rollback may have undone that.
pub(crate) type Sent = BTreeMap<String, Key>;

impl State {
    /// What tells where the transaction stands among those of its epoch that notify. They all put it under one key, whose
    /// changes are in commit order. The row log keeps it too, so that a slot's consumer gets them in the same order.
    #[inline]
    pub(crate) fn place_among_notifiers(&self, attempt: AttemptId) -> Option<Change<'_>> {
        let sent = self.notifications.values().find(|key| self.writes.get(key).is_some())?;
        Some(Change { key: &sent[..SCOPE_KEY_BYTES], attempt, operation: Operation::Note(&[]) })
    }
}

/// Each transaction's part of one epoch's changes in a scope. Those that tell of no [place](State::place_among_notifiers),
/// as those that 0.4.0 logged do not, come first.
fn in_commit_order(changes: &Changes) -> impl Iterator<Item = Changes> {
    let (mut places, mut parts) = (HashMap::default(), Vec::<(AttemptId, Range<usize>)>::new());
    for (offset, Change { key, attempt, .. }) in changes.with_offsets() {
        if key.len() == SCOPE_KEY_BYTES {
            places.insert(attempt, offset);
        } else if parts.last().is_none_or(|last| last.0 != attempt) {
            parts.last_mut().into_iter().for_each(|last| last.1.end = offset);
            parts.push((attempt, offset..changes.as_bytes().len()));
        }
    }
    parts.sort_by_key(|(attempt, _)| places.get(attempt).copied());
    parts.into_iter().map(|(_, offsets)| changes.between(offsets))
}

impl Transaction {
    /// Sends a notification if this transaction commits, unless it is already going to send the same.
    pub async fn notify(&self, scope: Scope, notification: &Notification) -> Result<()> {
        assert!(
            !notification.channel.contains('\0'),
            "the channel {:?} has a zero byte",
            notification.channel
        );
        self.snapshot().await?;
        let (mut state, text) = (self.state(), notification.text());
        if state.notifications.get(&text).is_some_and(|key| state.writes.get(key).is_some()) {
            return Ok(());
        }
        let key = notification.key(scope, &protocol::codec::encode(&state.id), state.writes.mark() as u64);
        state.writes.touch(&key);
        state.notifications.insert(text, key);
        state.check_size()
    }
}

/// Where a thread's listeners may keep what they have not read.
pub struct Room {
    /// Once they have half of this in memory, further notifications go to files. Should those be of no help, the
    /// listeners that have the most fail beyond this, but only while memory [is scarce](Self::is_scarce).
    pub memory_bytes: usize,
    pub is_scarce: fn() -> bool,
    pub new_file: Box<dyn Fn() -> io::Result<Arc<dyn TemporaryFile>>>,
}

/// The notifications that one listener has yet to take.
#[derive(Default)]
struct Inbox {
    unread: RefCell<Queue>,
    unread_bytes: Cell<usize>,
    /// It has missed a notification for this reason, and gets no more.
    failure: RefCell<Option<Error>>,
    waker: Cell<Option<Waker>>,
}

impl Inbox {
    /// Returns how much more memory its queue now takes. `file` is asked for a place only if others are unread.
    fn push(&self, notification: &Rc<Notification>, file: impl FnOnce() -> Option<Place>) -> usize {
        let bytes = self.unread_bytes.get() + notification.size_bytes();
        if bytes > MOST_UNREAD_BYTES {
            self.fail(Error::NotificationsMissed("too many were left unread"));
        }
        if self.failure.borrow().is_some() {
            return 0;
        }
        self.unread_bytes.set(bytes);
        self.waker.take().into_iter().for_each(Waker::wake);
        let unread = &mut *self.unread.borrow_mut();
        unread.push_back(notification, if unread.is_empty() { None } else { file() })
    }

    fn take(&self) -> Result<Option<Rc<Notification>>> {
        let popped = self.unread.borrow_mut().pop_front();
        let Ok(Some(next)) = popped.inspect_err(|_| self.give_up("their file could not be read")) else {
            return self.failure.borrow().clone().map_or(Ok(None), Err);
        };
        self.unread_bytes.update(|bytes| bytes - next.size_bytes());
        Ok(Some(next))
    }

    fn forget(&self, channel: &str) {
        self.unread_bytes.update(|bytes| bytes - self.unread.borrow_mut().forget(channel));
    }

    /// Its part of the memory. The listeners of a channel share each notification.
    fn own_bytes(&self) -> usize {
        self.unread.borrow().size_bytes(|it| it.size_bytes() / Rc::strong_count(it))
    }

    fn give_up(&self, reason: &'static str) {
        self.unread.take();
        self.unread_bytes.set(0);
        self.fail(Error::NotificationsMissed(reason));
    }

    fn fail(&self, error: Error) {
        self.failure.borrow_mut().get_or_insert(error);
        self.waker.take().into_iter().for_each(Waker::wake);
    }
}

/// The subscription to one scope, which lasts while anybody on this thread listens there.
struct Feed {
    subscription: SubscriptionId,
    /// Everything up to here has been delivered.
    position: Epoch,
    /// Each channel's listeners, with the epoch after which each wants notifications.
    channels: HashMap<String, Vec<(Rc<Inbox>, Epoch)>>,
    /// Of those who wait for `position` to advance.
    waiters: Vec<Waker>,
}

/// All the listeners of one thread.
#[derive(Default)]
pub(crate) struct Listeners {
    feeds: BTreeMap<Scope, Feed>,
    room: Option<Room>,
    overflow: Overflow,
    /// What has come since they were last held to their room.
    unreviewed_bytes: usize,
}

impl Listeners {
    fn add(
        &mut self,
        scope: Scope,
        channel: &str,
        inbox: Rc<Inbox>,
        after: Epoch,
        subscriber: &mut Subscriber,
    ) {
        let feed = self.feeds.entry(scope).or_insert_with(|| Feed {
            subscription: subscriber
                .subscribe(vec![KeyRange::with_prefix(Notification::prefix(scope))], Some(after)),
            position: after,
            channels: HashMap::default(),
            waiters: Vec::new(),
        });
        feed.channels.entry(channel.into()).or_default().push((inbox, after));
    }

    fn remove(&mut self, scope: Scope, channel: &str, inbox: &Rc<Inbox>, subscriber: &mut Subscriber) {
        let Some(feed) = self.feeds.get_mut(&scope) else { return };
        let Some(listeners) = feed.channels.get_mut(channel) else { return };
        listeners.retain(|(other, _)| !Rc::ptr_eq(other, inbox));
        if listeners.is_empty() {
            feed.channels.remove(channel);
        }
        if feed.channels.is_empty() {
            subscriber.unsubscribe(feed.subscription);
            self.feeds.remove(&scope);
        }
    }

    pub fn has(&self, subscription: SubscriptionId) -> bool {
        self.feeds.values().any(|feed| feed.subscription == subscription)
    }

    pub fn deliver(&mut self, subscription: SubscriptionId, epochs: &[(Epoch, Changes)], through: Epoch) {
        let Some((&scope, feed)) = self.feeds.iter_mut().find(|(_, feed)| feed.subscription == subscription)
        else {
            return;
        };
        feed.position = through;
        feed.waiters.drain(..).for_each(Waker::wake);
        let transactions =
            epochs.iter().flat_map(|(epoch, all)| in_commit_order(all).map(move |own| (epoch, own)));
        for (epoch, changes) in transactions {
            // A mark repeats the key that it is filed under.
            let touches = changes.iter().filter(|change| change.operation == Operation::Touch);
            touches.for_each(|change| self.deliver_one(scope, *epoch, change.key));
        }
    }

    fn deliver_one(&mut self, scope: Scope, epoch: Epoch, key: &[u8]) {
        let Some(notification) = Notification::from_key(key).map(Rc::new) else { return };
        let Some(listeners) = self.feeds[&scope].channels.get(&notification.channel) else { return };
        let place = LazyCell::new(|| self.overflow.add(scope, key, self.room.as_ref()?));
        let wanting = listeners.iter().filter(|(_, after)| epoch > *after);
        let queued_bytes: usize = wanting.map(|(inbox, _)| inbox.push(&notification, || place.clone())).sum();
        self.unreviewed_bytes =
            self.unreviewed_bytes.saturating_add(queued_bytes + notification.size_bytes());
        // One commit may bring more than there is room for, so this cannot wait for the end of a batch.
        if let Some(Room { memory_bytes, is_scarce, .. }) = self.room
            && self.unreviewed_bytes > memory_bytes / REVIEWS_PER_ROOM
        {
            self.unreviewed_bytes = 0;
            let kept_bytes = self.keep_within(if is_scarce() { memory_bytes } else { usize::MAX });
            self.overflow.is_open = kept_bytes > memory_bytes / 2;
        }
    }

    /// Fails the listeners that take the most memory, until the others take no more than this. Returns what they take.
    fn keep_within(&self, most_bytes: usize) -> usize {
        let listening = self.feeds.values().flat_map(|feed| feed.channels.values().flatten());
        let behind = listening.filter(|(inbox, _)| inbox.unread_bytes.get() > 0);
        let distinct: BTreeMap<_, _> = behind.map(|(inbox, _)| (Rc::as_ptr(inbox), inbox)).collect();
        let mut inboxes = Vec::from_iter(distinct.into_values().map(|inbox| (inbox.own_bytes(), inbox)));
        let mut total: usize = inboxes.iter().map(|(bytes, _)| bytes).sum();
        inboxes.sort_by_key(|(bytes, _)| *bytes);
        while total > most_bytes
            && let Some((_, fullest)) = inboxes.pop()
        {
            let unshared =
                |it: &Rc<Notification>| if Rc::strong_count(it) == 1 { it.size_bytes() } else { 0 };
            total = total.saturating_sub(fullest.unread.borrow().size_bytes(unshared));
            fullest.give_up("too many were left unread, and there was no room on the gateway's disk");
        }
        total
    }

    /// Fails the listeners of a subscription whose history is gone.
    pub fn fail(&mut self, subscription: SubscriptionId) {
        for (_, feed) in self.feeds.extract_if(.., |_, feed| feed.subscription == subscription) {
            let reason = Error::NotificationsMissed("this gateway was out of touch for too long");
            feed.channels.values().flatten().for_each(|(inbox, _)| inbox.fail(reason.clone()));
        }
    }

    fn poll_position(&mut self, scope: Scope, epoch: Epoch, task: &Context) -> Poll<()> {
        let Some(feed) = self.feeds.get_mut(&scope).filter(|feed| feed.position < epoch) else {
            return Poll::Ready(());
        };
        if !feed.waiters.iter().any(|known| known.will_wake(task.waker())) {
            feed.waiters.push(task.waker().clone());
        }
        Poll::Pending
    }
}

impl Database {
    /// Without this, only each listener's own bound holds.
    pub fn keep_unread_notifications_in(&self, room: Room) {
        self.listeners(|listeners, _| listeners.room = Some(room));
    }

    /// The largest share of its bound that a listener of this thread has left unread, and whether they have all been
    /// given what was sent up to `epoch`.
    pub fn fullest_queue(&self, epoch: Epoch) -> (f64, bool) {
        self.listeners(|Listeners { feeds, .. }, _| {
            let listening = feeds.values().flat_map(|feed| feed.channels.values().flatten());
            let bytes = listening.map(|(inbox, _)| inbox.unread_bytes.get()).max().unwrap_or(0);
            (bytes as f64 / MOST_UNREAD_BYTES as f64, feeds.values().all(|feed| feed.position >= epoch))
        })
    }
}

/// One reader of notifications. It stops listening when it is dropped.
pub struct Listener {
    database: Database,
    scope: Scope,
    /// In the order in which they were added.
    channels: Vec<String>,
    inbox: Rc<Inbox>,
}

impl Listener {
    pub fn new(database: Database, scope: Scope) -> Listener {
        Listener { database, scope, channels: Vec::new(), inbox: Rc::default() }
    }

    pub fn channels(&self) -> &[String] {
        &self.channels
    }

    /// Adds to its channels. On those it then gets whatever commits after this returns, and nothing that was
    /// acknowledged before the call.
    pub async fn listen(&mut self, channels: &[String]) -> Result<()> {
        let new: Vec<_> = channels.iter().filter(|channel| !self.channels.contains(channel)).collect();
        if new.is_empty() {
            return Ok(());
        }
        let (after, _) = self.database.fresh_epoch(Duration::ZERO).await?;
        for channel in new {
            self.database.listeners(|listeners, subscriber| {
                listeners.add(self.scope, channel, self.inbox.clone(), after, subscriber);
            });
            self.channels.push(channel.clone());
        }
        Ok(())
    }

    /// Gives up every other channel, with its unread notifications.
    pub fn keep_only(&mut self, kept: &[String]) {
        for channel in self.channels.extract_if(.., |channel| !kept.contains(channel)) {
            self.database.listeners(|listeners, subscriber| {
                listeners.remove(self.scope, &channel, &self.inbox, subscriber);
            });
            self.inbox.forget(&channel);
        }
    }

    /// Waits a short while for the notifications up to `epoch` to arrive.
    pub async fn catch_up(&self, epoch: Epoch) {
        let arrived =
            poll_fn(|task| self.database.listeners(|all, _| all.poll_position(self.scope, epoch, task)));
        select(pin!(arrived), pin!(self.database.sleep(CATCH_UP_TIMEOUT))).await;
    }

    /// Ready once [`Self::take`] has something to return.
    pub fn poll(&self, task: &Context) -> Poll<()> {
        if !self.inbox.unread.borrow().is_empty() || self.inbox.failure.borrow().is_some() {
            return Poll::Ready(());
        }
        self.inbox.waker.set(Some(task.waker().clone()));
        Poll::Pending
    }

    /// The oldest unread notification. It fails, for good, at the first that has been missed.
    pub fn take(&self) -> Result<Option<Rc<Notification>>> {
        self.inbox.take()
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.keep_only(&[]);
    }
}
