//! Fair queues for contested rows.
//!
//! A place has its turn when no conflicting place is ahead of it and no pending attempt could still
//! change the row. Nothing here bears on safety: any claim may be lost at any time.

use crate::history::History;
use crate::intents::Intents;
use protocol::message::check::{Access, Check, Claim, ClaimMode, FromChecker, Patience, Pick, Reply};
use protocol::{Context, HashMap, Key, Time, TransactionId};
use smallvec::SmallVec;
use std::collections::VecDeque;
use std::time::Duration;

/// A deadlock of more transactions than this goes unnoticed.
const LONGEST_CHAIN: usize = 64;

pub struct Claims {
    lease: Duration,
    /// Past this many claimants, newcomers are let through unqueued, to meet their rivals at commit.
    capacity: usize,
    queues: HashMap<Key, Queue>,
    claimants: HashMap<TransactionId, Claimant>,
    /// Queues in which someone's wait may be over.
    stirred: Vec<Key>,
    next_sweep: Time,
    pub waits: u64,
}

#[derive(Default)]
struct Queue {
    places: VecDeque<(TransactionId, ClaimMode)>,
    stirred: bool,
}

#[derive(Default)]
struct Claimant {
    keys: SmallVec<[Key; 2]>,
    renewed: Time,
    /// Whom it waits for, here or at another checker.
    chain: Vec<TransactionId>,
    /// A claim whose reply is held back.
    waiting: Option<(u64, Claim, Patience)>,
}

impl Queue {
    /// The first that `transaction` has to wait for, from its place or else from the back.
    fn blocker(&self, transaction: TransactionId, mode: ClaimMode) -> Option<TransactionId> {
        let mine = |(other, held): &&(TransactionId, ClaimMode)| {
            *other == transaction && (*held == mode || *held == ClaimMode::Exclusive)
        };
        let mut ahead = self.places.iter().take_while(|place| !mine(place));
        ahead
            .find(|(other, held)| *other != transaction && held.conflicts_with(mode))
            .map(|(other, _)| *other)
    }

    /// Returns whether the transaction is new to this queue.
    fn join(&mut self, transaction: TransactionId, mode: ClaimMode) -> bool {
        let Some(place) = self.places.iter().rposition(|(other, _)| *other == transaction) else {
            self.places.push_back((transaction, mode));
            return true;
        };
        // An upgrade waits only for those who share the row with it, or it would wait for itself.
        let held = self.places[place].1;
        if held != mode && held != ClaimMode::Exclusive {
            let sharers = self.places.range(place..).take_while(|(_, other)| *other == held).count();
            self.places.insert(place + sharers, (transaction, ClaimMode::Exclusive));
        }
        false
    }
}

impl Claims {
    pub fn new(lease: Duration, capacity: usize) -> Claims {
        let (queues, claimants) = Default::default();
        Claims { lease, capacity, queues, claimants, stirred: Vec::new(), next_sweep: Time::ZERO, waits: 0 }
    }

    pub fn len(&self) -> usize {
        self.claimants.len()
    }

    pub fn claim(
        &mut self,
        id: u64,
        claim: Claim,
        wait: Patience,
        history: &History,
        intents: &Intents,
        context: &mut Context,
    ) {
        let reply = self.advance(&claim, wait, history, intents, context.now);
        let (transaction, held_back) = (claim.transaction, reply.is_none());
        match self.claimants.get_mut(&transaction) {
            Some(claimant) => {
                (claimant.renewed, claimant.waiting) = (context.now, held_back.then_some((id, claim, wait)))
            }
            None => return context.send(transaction.gateway, FromChecker::Reply { id, reply: Reply::Turn }),
        }
        self.waits += u64::from(held_back);
        reply
            .into_iter()
            .for_each(|reply| context.send(transaction.gateway, FromChecker::Reply { id, reply }));
    }

    pub fn pick(
        &mut self,
        claim: Claim,
        eligible: u32,
        mut want: u32,
        history: &History,
        intents: &Intents,
        now: Time,
    ) -> Vec<Pick> {
        let mut picks = Vec::with_capacity(claim.keys.len());
        for (index, key) in (0..).zip(&claim.keys) {
            picks.push(
                if self.is_busy(&claim, key, intents) || history.changed_after(key, claim.snapshot).is_some()
                {
                    Pick::Busy
                } else if index < eligible && want > 0 {
                    want -= 1;
                    self.join(&claim, key, now);
                    Pick::Taken
                } else {
                    Pick::Free
                },
            );
        }
        picks
    }

    fn has_room_for(&self, transaction: TransactionId) -> bool {
        self.claimants.len() < self.capacity || self.claimants.contains_key(&transaction)
    }

    fn join(&mut self, claim: &Claim, key: &Key, now: Time) {
        if self.has_room_for(claim.transaction) {
            let claimant = self
                .claimants
                .entry(claim.transaction)
                .or_insert_with(|| Claimant { renewed: now, ..Claimant::default() });
            if self.queues.entry(key.clone()).or_default().join(claim.transaction, claim.mode) {
                claimant.keys.push(key.clone());
            }
        }
    }

    fn blocker(&self, claim: &Claim, key: &Key) -> Option<TransactionId> {
        self.queues.get(key)?.blocker(claim.transaction, claim.mode)
    }

    fn is_busy(&self, claim: &Claim, key: &Key, intents: &Intents) -> bool {
        let matters =
            |access: Access| if claim.mode == ClaimMode::Add { access.exclusive } else { access.changes() };
        self.blocker(claim, key).is_some() || intents.is_held(key, claim.transaction, matters)
    }

    /// Joins each queue only on having its turn in the one before, as PostgreSQL locks rows. A place
    /// taken sooner would deadlock with a holder of the first row who goes on to the second.
    fn advance(
        &mut self,
        claim: &Claim,
        wait: Patience,
        history: &History,
        intents: &Intents,
        now: Time,
    ) -> Option<Reply> {
        let changed = || claim.keys.iter().filter_map(|key| history.changed_after(key, claim.snapshot)).max();
        let must_wait = |key: &&Key| {
            self.join(claim, key, now);
            self.is_busy(claim, key, intents)
        };
        let Some(key) = claim.keys.iter().find(must_wait) else {
            return Some(changed().map_or(Reply::Turn, Reply::Changed));
        };
        match wait {
            Patience::UntilTurn => None,
            Patience::UntilChanged => changed().map(Reply::Changed),
            Patience::None => Some(Reply::Blocked { key: key.clone(), chain: self.chain(claim, key) }),
        }
    }

    fn chain(&self, claim: &Claim, key: &Key) -> Vec<TransactionId> {
        let Some(blocker) = self.blocker(claim, key) else { return Vec::new() };
        let beyond = self.claimants.get(&blocker).map_or(&[][..], |claimant| &claimant.chain);
        [blocker].iter().chain(beyond).copied().take(LONGEST_CHAIN).collect()
    }

    /// A key that the attempt changes, and for which others are queued ahead of it.
    pub fn obstacle<'a>(&self, check: &'a Check) -> Option<&'a Key> {
        let blocked = |(key, access): &&(Key, Access)| {
            let mode = if access.exclusive { ClaimMode::Exclusive } else { ClaimMode::Add };
            access.changes()
                && self.queues.get(key).is_some_and(|queue| queue.blocker(check.transaction, mode).is_some())
        };
        // One that could not join the queue must not be sent there, or it would go round for ever.
        check
            .footprint
            .keys
            .iter()
            .find(blocked)
            .filter(|_| self.has_room_for(check.transaction))
            .map(|(key, _)| key)
    }

    /// Notes that the key has changed, or that something no longer stands in its queue's way.
    pub fn stir(&mut self, key: &[u8]) {
        if self.queues.get_mut(key).is_some_and(|queue| !std::mem::replace(&mut queue.stirred, true)) {
            self.stirred.push(key.into());
        }
    }

    pub fn release(&mut self, transaction: TransactionId, keys: Option<Vec<Key>>) {
        let Some(mut claimant) = self.claimants.remove(&transaction) else { return };
        let mut released = keys;
        released.iter_mut().for_each(|keys| keys.sort_unstable());
        claimant.keys.retain(|key| {
            let kept = released.as_ref().is_some_and(|keys| keys.binary_search(key).is_err());
            if !kept {
                self.leave(transaction, key);
            }
            kept
        });
        if !claimant.keys.is_empty() {
            self.claimants.insert(transaction, claimant);
        }
    }

    fn leave(&mut self, transaction: TransactionId, key: &Key) {
        let queue = self.queues.get_mut(key).expect("a claimant is in the queue of each of its keys");
        queue.places.retain(|(other, _)| *other != transaction);
        if queue.places.is_empty() {
            self.queues.remove(key);
        }
        self.stir(key);
    }

    pub fn renew(&mut self, leases: Vec<(TransactionId, Vec<TransactionId>)>, now: Time) {
        for (transaction, chain) in leases {
            if let Some(claimant) = self.claimants.get_mut(&transaction) {
                (claimant.renewed, claimant.chain) = (now, chain);
            }
        }
    }

    /// Sends the replies that are due, and returns when to look for lapsed leases.
    pub fn tick(&mut self, history: &History, intents: &Intents, context: &mut Context) -> Time {
        let now = context.now;
        if now >= self.next_sweep {
            self.next_sweep = now + self.lease / 4;
            let lapsed = self.claimants.iter().filter(|(_, claimant)| now - claimant.renewed >= self.lease);
            let lapsed: Vec<TransactionId> = lapsed.map(|(transaction, _)| *transaction).collect();
            lapsed.into_iter().for_each(|transaction| self.release(transaction, None));
        }
        while let Some(key) = self.stirred.pop() {
            let Some(queue) = self.queues.get_mut(&key) else { continue };
            queue.stirred = false;
            let waiters: SmallVec<[_; 8]> =
                queue.places.iter().map(|(transaction, _)| *transaction).collect();
            waiters
                .into_iter()
                .for_each(|transaction| self.reconsider(transaction, history, intents, context));
        }
        if self.claimants.is_empty() { Time::NEVER } else { self.next_sweep }
    }

    fn reconsider(
        &mut self,
        transaction: TransactionId,
        history: &History,
        intents: &Intents,
        context: &mut Context,
    ) {
        let waiting = self.claimants.get_mut(&transaction).and_then(|claimant| claimant.waiting.take());
        let Some((id, claim, wait)) = waiting else { return };
        match self.advance(&claim, wait, history, intents, context.now) {
            Some(reply) => context.send(transaction.gateway, FromChecker::Reply { id, reply }),
            None => self.claimants.entry(transaction).or_default().waiting = Some((id, claim, wait)),
        }
    }
}
