//! Notifications: messages that a transaction sends if it commits, to listeners on any gateway.
//!
//! A notification is a key that its transaction touches, and that holds the whole message. So it commits, rolls back
//! and is ordered like any other write, and nothing is stored. A thread with listeners is one more subscriber.
//!
//! Invariant: a listener gets each notification on its channels that commits after it began to listen, exactly once and
//! in the order of the stream, or else an error. It never goes on past a gap.

use crate::{Database, Error, Result, Transaction};
use futures_util::future::select;
use protocol::{Changes, Epoch, HashMap, Key, KeyRange, TableId, limits, timing};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;
use subscriber::{Subscriber, SubscriptionId};

/// A listener whose unread notifications come to more than this fails.
const MOST_UNREAD_BYTES: usize = limits::UNREAD_BYTES;
/// A thread's listeners are held to their common bound whenever this much more has come for them.
const BYTES_BETWEEN_REVIEWS: usize = 256 << 10;
/// The allocator hands out no less than this.
const SMALLEST_BLOCK_BYTES: usize = 16;
/// How long [`Listener::catch_up`] waits. It only makes notifications prompt, and none is lost if it gives up.
const CATCH_UP_TIMEOUT: Duration = timing::FAILURE_TIMEOUT;

/// Notifications in different scopes have nothing to do with each other. SQL has one for each database.
pub type Scope = u32;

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

    /// Within an epoch the stream is sorted by key. Transactions that share an epoch were concurrent, so any order
    /// of them will do, as long as each one's notifications stay together and in their sequence.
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
        let (length, rest) = key.get(Key::PREFIX_LENGTH + size_of::<Scope>()..)?.split_first()?;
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

/// Is kept in pieces, none of them empty. The queues of a channel's listeners all grow at the same moment, and would
/// leave much waste behind if each had to move.
#[derive(Default)]
struct Queue(VecDeque<VecDeque<Rc<Notification>>>);

impl Queue {
    const PIECE_LENGTH: usize = 1024;

    fn push_back(&mut self, notification: Rc<Notification>) {
        match self.0.back_mut().filter(|last| last.len() < Self::PIECE_LENGTH) {
            Some(last) => last.push_back(notification),
            None => self.0.push_back([notification].into()),
        }
    }

    fn pop_front(&mut self) -> Option<Rc<Notification>> {
        let first = self.0.front_mut()?;
        let oldest = first.pop_front().expect("no piece is empty");
        if first.is_empty() {
            self.0.pop_front();
        }
        Some(oldest)
    }

    fn retain(&mut self, is_kept: impl Fn(&Rc<Notification>) -> bool) {
        self.0.iter_mut().for_each(|piece| piece.retain(&is_kept));
        self.0.retain(|piece| !piece.is_empty());
    }

    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn iter(&self) -> impl Iterator<Item = &Rc<Notification>> {
        self.0.iter().flatten()
    }

    /// Without the notifications. Where many listeners share short ones, this is the larger part.
    fn size_bytes(&self) -> usize {
        self.0.iter().map(VecDeque::capacity).sum::<usize>() * size_of::<Rc<Notification>>()
    }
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
    fn push(&self, notification: &Rc<Notification>) {
        let bytes = self.unread_bytes.get() + notification.size_bytes();
        if bytes > MOST_UNREAD_BYTES {
            self.fail(Error::NotificationsMissed("too many were left unread"));
        } else if self.failure.borrow().is_none() {
            self.unread_bytes.set(bytes);
            self.unread.borrow_mut().push_back(notification.clone());
            self.waker.take().into_iter().for_each(Waker::wake);
        }
    }

    /// Its part of what it has unread. The listeners of a channel share each notification.
    fn own_bytes(&self) -> usize {
        let parts: usize = self.unread.borrow().iter().map(|it| it.size_bytes() / Rc::strong_count(it)).sum();
        parts + self.unread.borrow().size_bytes()
    }

    fn give_up(&self) {
        self.unread.take();
        self.unread_bytes.set(0);
        self.fail(Error::NotificationsMissed("too many were left unread while memory was scarce"));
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
    /// How much they may now have unread together.
    bound: Option<Box<dyn Fn() -> usize>>,
    /// What has come since they were last held to that.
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
        let Some(feed) = self.feeds.values_mut().find(|feed| feed.subscription == subscription) else {
            return;
        };
        for (epoch, changes) in epochs {
            // A mark repeats the key that it is filed under.
            let touches = changes.iter().filter(|change| change.operation == protocol::Operation::Touch);
            for notification in touches.filter_map(|change| Notification::from_key(change.key)).map(Rc::new) {
                self.unreviewed_bytes += notification.size_bytes();
                let listeners = feed.channels.get(&notification.channel).into_iter().flatten();
                listeners.filter(|(_, after)| epoch > after).for_each(|(inbox, _)| inbox.push(&notification));
            }
        }
        feed.position = through;
        feed.waiters.drain(..).for_each(Waker::wake);
        if self.unreviewed_bytes >= BYTES_BETWEEN_REVIEWS {
            self.unreviewed_bytes = 0;
            self.keep_within(self.bound.as_ref().map_or(usize::MAX, |bound| bound()));
        }
    }

    /// Fails the listeners that have the most unread, until the others have no more than this together.
    fn keep_within(&self, most_bytes: usize) {
        if most_bytes == usize::MAX {
            return;
        }
        let listening = self.feeds.values().flat_map(|feed| feed.channels.values().flatten());
        let distinct: BTreeMap<_, _> = listening.map(|(inbox, _)| (Rc::as_ptr(inbox), inbox)).collect();
        let mut inboxes = Vec::from_iter(distinct.into_values().filter(|inbox| inbox.unread_bytes.get() > 0));
        if inboxes.iter().map(|inbox| inbox.unread_bytes.get()).sum::<usize>() <= most_bytes {
            return;
        }
        let mut total: usize = inboxes.iter().map(|inbox| inbox.own_bytes()).sum();
        inboxes.sort_by_key(|inbox| inbox.unread_bytes.get());
        while total > most_bytes
            && let Some(fullest) = inboxes.pop()
        {
            let unshared =
                |it: &Rc<Notification>| if Rc::strong_count(it) == 1 { it.size_bytes() } else { 0 };
            let freed = fullest.unread.borrow().iter().map(unshared).sum::<usize>()
                + fullest.unread.borrow().size_bytes();
            total = total.saturating_sub(freed);
            fullest.give_up();
        }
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
    /// From now on, `bound` says how many bytes all of this thread's listeners may have unread.
    pub fn bound_unread_notifications(&self, bound: impl Fn() -> usize + 'static) {
        self.listeners(|listeners, _| listeners.bound = Some(Box::new(bound)));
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
            let mut unread = self.inbox.unread.borrow_mut();
            unread.retain(|notification| notification.channel != channel);
            self.inbox.unread_bytes.set(unread.iter().map(|notification| notification.size_bytes()).sum());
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
        let Some(next) = self.inbox.unread.borrow_mut().pop_front() else {
            return self.inbox.failure.borrow().clone().map_or(Ok(None), Err);
        };
        self.inbox.unread_bytes.update(|bytes| bytes - next.size_bytes());
        Ok(Some(next))
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.keep_only(&[]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_keeps_its_order_from_piece_to_piece() {
        let mut queue = Queue::default();
        for sender in 0..4000 {
            queue.push_back(Rc::new(Notification { channel: "c".into(), payload: String::new(), sender }));
        }
        queue.retain(|it| !(1000..3000).contains(&it.sender));
        let senders = Vec::from_iter(std::iter::from_fn(|| queue.pop_front()).map(|it| it.sender));
        assert_eq!(senders, Vec::from_iter((0..1000).chain(3000..4000)));
        assert!(queue.is_empty());
    }

    #[test]
    fn an_inbox_that_overflows_keeps_what_came_before_and_takes_no_more() {
        let large = Rc::new(Notification { channel: "c".into(), payload: "x".repeat(1 << 20), sender: 1 });
        let inbox = Inbox::default();
        (0..100).for_each(|_| inbox.push(&large));
        assert_eq!(inbox.unread.borrow().iter().count(), 63);
        inbox.push(&Rc::new(Notification { channel: "c".into(), payload: String::new(), sender: 1 }));
        assert_eq!(inbox.unread.borrow().iter().count(), 63, "a notification got past a gap");
        assert!(inbox.failure.borrow().is_some());
    }
}
