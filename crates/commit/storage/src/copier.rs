//! Gets from peers what this node is assigned and does not hold: all of it, or only what it has missed.
//!
//! The node follows the live stream for all its assigned keys, held or not. The copier asks for a
//! page at the epoch that the node has just applied, and keeps the epochs that go by until the answer
//! comes. Page plus epochs is the present state of those keys, and from then on the stream keeps them current.
//!
//! So a copy pins nothing at the peer and holds no journal back, however long it takes. Each page
//! may come from another peer, and a crash loses only the pages that were not flushed.

use crate::Config;
use crate::engine::{Engine, Result};
use crate::scan;
use crate::store::{Gap, Replica, Store};
use flow::{ReplicaSelector, TokenBucket};
use protocol::message::probe::{Finding, Probe, Question};
use protocol::message::read::{Lookup, Page, Read, Scan};
use protocol::{Changes, Context, Epoch, KeyRange, KeySet, Message, NodeId, Time, Topology, timing};
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use std::time::Duration;

/// After a refusal, so that peers who cannot help yet are not asked in a tight loop.
const PAUSE: Duration = timing::RETRY_INTERVAL;
/// A page is installed in one go, and reads wait meanwhile. So only one is installed in each turn.
pub const PAGE_ROWS: u32 = 512;
/// Each is about other keys. With only one, the node would stand idle while a peer reads and the page travels.
const MOST_REQUESTS: usize = 8;
/// Small rows cost more processor than disk, so the throttle takes each to be at least this large.
const LEAST_ROW_BYTES: u64 = 64;

pub enum Delivery {
    Rows(Page),
    Finding(Finding),
}

enum Want {
    Rows(KeyRange),
    Changes(Gap),
    Digest { keys: KeyRange, since: Epoch },
}

impl Want {
    fn keys(&self) -> &[KeyRange] {
        match self {
            Want::Rows(keys) | Want::Digest { keys, .. } => std::slice::from_ref(keys),
            Want::Changes(gap) => gap.keys.ranges(),
        }
    }

    fn message(&self, id: u64, snapshot: Epoch) -> Message {
        let question = match self {
            Want::Rows(keys) => {
                let lookup = Lookup::Scan(Scan { limit: PAGE_ROWS, bulk: true, ..Scan::whole(keys.clone()) });
                return Read { id, snapshot, lookup }.into();
            }
            Want::Changes(Gap { keys, from, through }) => {
                Question::Changes { keys: keys.ranges().to_vec(), from: from.clone(), through: *through }
            }
            Want::Digest { keys, since } => Question::Digest { keys: keys.clone(), since: *since },
        };
        Probe { id, snapshot, question }.into()
    }
}

struct Request {
    id: u64,
    peer: NodeId,
    want: Want,
    sent: Time,
    /// Every epoch applied since the one that was asked for. If they grow too many, it is given up.
    missed: Vec<(Epoch, Changes)>,
    missed_bytes: usize,
    delivery: Option<Delivery>,
}

pub struct Copier {
    config: Config,
    /// Oldest first. No two are about the same key.
    requests: Vec<Request>,
    selector: ReplicaSelector<NodeId>,
    /// Ids rise from a random start, so that an answer to an earlier incarnation is not taken for ours.
    last_id: Option<u64>,
    /// Keys whose changes one peer has forgotten. If the next has too, they are copied in full.
    forgotten: KeySet,
    throttle: TokenBucket,
    /// Nothing is asked before this, because nobody could help.
    paused_until: Time,
    /// There was nothing more to ask for, and no request has ended since.
    is_idle: bool,
    pub copied_bytes: u64,
    pub copied_pages: u64,
    pub caught_up_bytes: u64,
}

impl Copier {
    pub fn new(config: Config) -> Copier {
        Copier {
            throttle: TokenBucket::new(config.copy_bytes_per_second),
            config,
            requests: Vec::new(),
            selector: ReplicaSelector::default(),
            last_id: None,
            forgotten: KeySet::default(),
            paused_until: Time::ZERO,
            is_idle: false,
            copied_bytes: 0,
            copied_pages: 0,
            caught_up_bytes: 0,
        }
    }

    /// To be called when the store is erased, skips, or has its assignment changed.
    pub fn reconsider(&mut self) {
        (self.requests, self.forgotten, self.paused_until, self.is_idle) = Default::default();
    }

    pub fn note_applied(&mut self, epoch: Epoch, changes: Changes) {
        for request in &mut self.requests {
            request.missed_bytes += changes.as_bytes().len();
            request.missed.push((epoch, changes.clone()));
        }
    }

    /// `None` is a refusal.
    pub fn receive(&mut self, id: u64, delivery: Option<Delivery>, now: Time) {
        if delivery.is_none() {
            self.give_up(|request| request.id == id, now);
        } else if let Some(request) = self.requests.iter_mut().find(|request| request.id == id) {
            request.delivery = delivery;
            self.selector.answered(request.peer, id, now);
        }
    }

    pub fn disconnected(&mut self, peer: NodeId, now: Time) {
        self.give_up(|request| request.peer == peer, now);
    }

    fn give_up(&mut self, has_failed: impl Fn(&Request) -> bool, now: Time) {
        while let Some(place) = self.requests.iter().position(&has_failed) {
            let peer = self.requests.remove(place).peer;
            self.note_failure(peer, now);
        }
    }

    fn note_failure(&mut self, peer: NodeId, now: Time) {
        self.selector.failed(peer);
        self.paused_until = self.paused_until.max(now + PAUSE);
        self.is_idle = false;
    }

    pub fn tick<E: Engine>(
        &mut self,
        store: &mut Store<E>,
        topology: &Topology,
        context: &mut Context,
    ) -> Result<Time> {
        let (now, Config { copy_patience, copy_buffer_bytes, .. }) = (context.now, &self.config);
        let (timeout, most_missed_bytes) = (*copy_patience, *copy_buffer_bytes);
        if let Some(place) = self.requests.iter().position(|request| request.delivery.is_some()) {
            let request = self.requests.remove(place);
            self.is_idle = false;
            self.install(request, store, now)?;
        }
        let due = |request: &Request| if request.delivery.is_some() { now } else { request.sent + timeout };
        let is_late =
            |it: &Request| it.delivery.is_none() && (now >= due(it) || it.missed_bytes > most_missed_bytes);
        self.give_up(is_late, now);
        while now >= self.next_request() {
            self.ask(store, topology, context);
        }
        Ok(self.requests.iter().map(due).fold(self.next_request(), Time::min))
    }

    fn next_request(&self) -> Time {
        if self.is_idle || self.requests.len() >= MOST_REQUESTS {
            return Time::NEVER;
        }
        self.paused_until.max(self.throttle.ready_at())
    }

    fn install<E: Engine>(&mut self, request: Request, store: &mut Store<E>, now: Time) -> Result<()> {
        let Request { peer, want, sent, missed, delivery, .. } = request;
        match (want, delivery) {
            (Want::Rows(keys), Some(Delivery::Rows(page))) => {
                let sizes = page.rows.iter().map(|(key, row)| key.len() + row.len());
                self.copied_bytes += self.throttle(sizes, sent);
                self.copied_pages += 1;
                store.install_rows(scan::covered(keys, &page), page.rows, &missed)
            }
            (Want::Changes(gap), Some(Delivery::Finding(Finding::Changed(changed)))) => {
                let sizes =
                    changed.rows.iter().map(|(key, row)| key.len() + row.as_ref().map_or(0, |it| it.len()));
                self.caught_up_bytes += self.throttle(sizes, sent);
                store.narrow_gap(gap, changed, &missed)
            }
            (Want::Changes(gap), Some(Delivery::Finding(Finding::Forgotten(keys)))) => {
                self.note_failure(peer, now);
                let keys = KeySet::from_iter(keys).intersection(&gap.keys);
                let hopeless = keys.intersection(&self.forgotten);
                self.forgotten = self.forgotten.union(&keys);
                if hopeless.is_empty() {
                    return Ok(());
                }
                tracing::warn!(keys = ?hopeless.ranges(), "copying in full, since no peer remembers what changed");
                store.abandon_gap(&hopeless)
            }
            (Want::Digest { keys, .. }, Some(Delivery::Finding(Finding::Digest(digest)))) => {
                store.install_digest(&keys, digest, &missed)
            }
            _ => Ok(()),
        }
    }

    /// Puts off the next request by what rows of these sizes are allowed to take. Returns their sum.
    fn throttle(&mut self, sizes: impl ExactSizeIterator<Item = usize>, sent: Time) -> u64 {
        let (rows, bytes) = (sizes.len() as u64, sizes.sum::<usize>() as u64);
        self.throttle.spend(bytes.max(LEAST_ROW_BYTES * rows), sent);
        bytes
    }

    fn ask<E: Engine>(&mut self, store: &Store<E>, topology: &Topology, context: &mut Context) {
        let Some((replica, want)) = self.next_want(store, context) else {
            self.is_idle = true;
            return;
        };
        let mut peers = topology.ranges.get(&replica.keys.start).1.replicas.clone();
        peers.retain(|node| *node != context.me);
        peers.shuffle(&mut context.random);
        let Some(peer) = self.selector.choose(&peers, context.now) else {
            self.paused_until = context.now + self.config.copy_patience;
            return;
        };
        let id = self.last_id.unwrap_or_else(|| context.random.random::<u64>() >> 1) + 1;
        self.last_id = Some(id);
        self.selector.sent(peer, id, context.now);
        context.send(peer, want.message(id, store.applied()));
        let (missed, missed_bytes, delivery) = Default::default();
        self.requests.push(Request { id, peer, want, sent: context.now, missed, missed_bytes, delivery });
    }

    /// The next thing to ask for, and the range whose peers to ask. Half of the requests are about the first range
    /// that has none, so that ranges are finished one after another. The rest are about any, so that none waits
    /// long for a large one or a stuck one.
    fn next_want<'a, E: Engine>(
        &self,
        store: &'a Store<E>,
        context: &mut Context,
    ) -> Option<(&'a Replica, Want)> {
        let busy: KeySet = self.requests.iter().flat_map(|request| request.want.keys()).cloned().collect();
        let is_wanted = |replica: &&Replica| !store.is_whole(replica) && !busy.overlaps(&replica.keys);
        let mut wanted = store.replicas().iter().filter(is_wanted);
        let replica =
            if context.random.random() { wanted.next() } else { wanted.choose(&mut context.random) }?;
        let Some(missing) = store.held().first_gap(&replica.keys) else {
            return Some((replica, Want::Digest { keys: replica.keys.clone(), since: replica.since }));
        };
        // A gap is asked about as a whole, so that a peer reads its log once for all the ranges that it shares with us.
        let want = match store.gaps().around(&missing.start) {
            Some(gap) => Want::Changes(Gap { keys: gap.keys.without(&busy), ..gap.clone() }),
            None => Want::Rows(store.gaps().keys().first_gap(&missing).expect("its first key is in no gap")),
        };
        Some((replica, want))
    }
}
